//! The readers, one for each way that a client may read.

use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::RecorderState;
use crate::history::{BatchName, Event, Question, RECEIPT_BATCHES, Tag};

const READ_EVERY: Duration = Duration::from_millis(15);

/// Stays on one gateway and passes a floor of 0, so that only the gateway keeps it from going back.
pub fn stay(state: &RecorderState, gateway: usize, mut rng: Rng) {
    repeat(state, || _ = state.read(gateway, question(state, &mut rng), Some(Tag::default())));
}

/// Goes from gateway to gateway with no floor at all, as `curl` behind a load balancer does.
pub fn wander(state: &RecorderState, mut rng: Rng) {
    repeat(state, || {
        for gateway in 0..state.gateways().len() {
            let lookup = Question::Lookup(state.load().anyone(&mut rng));
            state.read(gateway, if rng.u8(..20) == 0 { lookup } else { question(state, &mut rng) }, None);
        }
    });
}

/// Hops between gateways, passing the last superstep that it saw.
pub fn hop(state: &RecorderState, mut rng: Rng) {
    let mut superstep = 0;
    repeat(state, || {
        let gateway = rng.usize(..state.gateways().len());
        let tag = state.read(gateway, question(state, &mut rng), Some(Tag { superstep, cutoff: 0 }));
        superstep = tag.map_or(superstep, |tag| tag.superstep);
    });
}

/// Asks any gateway for the receipt of the latest acknowledged batch, passing its position.
pub fn read_own_writes(state: &RecorderState, mut rng: Rng) {
    repeat(state, || {
        let (name, cutoff) = state.latest_acknowledged();
        let question = Question::Receipt(name, state.load().receipt(name));
        state.read(rng.usize(..state.gateways().len()), question, Some(Tag { superstep: 0, cutoff }));
    });
}

/// Asks what analysts ask. Those answers come from pins, which is another way to go back.
pub fn investigate(state: &RecorderState, mut rng: Rng) {
    repeat(state, || {
        let (lookup, suspects) = (Question::Lookup(state.load().anyone(&mut rng)), Question::Suspects { limit: 20 });
        state.read(
            rng.usize(..state.gateways().len()),
            if rng.bool() { lookup } else { suspects },
            Some(Tag::default()),
        );
        thread::sleep(10 * READ_EVERY);
    });
}

/// Screens calls as a switch does: on any gateway, with no floor, or with one that only its gateway must keep.
pub fn screen(state: &RecorderState, mut rng: Rng) {
    repeat(state, || {
        // A receipt's score comes and goes with its flag, and so shows a table that is off by a single batch.
        let BatchName { writer, index } = state.latest_acknowledged().0;
        let receipt = state.load().receipt(BatchName { writer, index: (index + 1).saturating_sub(rng.usize(..3)) });
        let id = if rng.bool() { receipt } else { state.load().anyone(&mut rng) };
        state.read(rng.usize(..state.gateways().len()), Question::Screening(id), rng.bool().then(Tag::default));
    });
}

/// Follows the feed of alerts, resuming it on one gateway after another.
pub fn follow(state: &RecorderState, mut rng: Rng) {
    let mut after = None;
    repeat(state, || {
        for notice in state.gateways()[rng.usize(..state.gateways().len())].alerts(after) {
            after = Some(notice.superstep());
            state.record(Event::Notice(notice));
        }
    });
}

/// Exports from each gateway in turn. It never goes back, so the judge needs only one copy of the graph.
pub fn export(state: &RecorderState, mut rng: Rng) {
    let (mut superstep, mut gateway, mut due) = (0, 0, Instant::now());
    repeat(state, || {
        let closing = state.closing_cutoff();
        if (closing.is_none() && Instant::now() < due) || state.judge_is_behind() {
            return;
        }
        gateway = (gateway + 1) % state.gateways().len();
        let question = if closing.is_none() && rng.u8(..4) == 0 { Question::Subscribers } else { Question::Tables };
        if let Some(tag) = state.read(gateway, question, Some(Tag { superstep, cutoff: closing.unwrap_or(0) })) {
            (superstep, due) = (tag.superstep, Instant::now() + state.plan().export_every);
        }
    });
}

fn question(state: &RecorderState, rng: &mut Rng) -> Question {
    match rng.u8(..10) {
        0 => Question::Status,
        1 => Question::Rings { limit: rng.usize(1..=50) },
        2..=4 => {
            // One that is just appearing, or just lapsing, shows a cutoff that is off by a single batch.
            let BatchName { writer, index } = state.latest_acknowledged().0;
            let back = rng.usize(..4) + if rng.bool() { RECEIPT_BATCHES } else { 0 };
            let name = BatchName { writer, index: (index + 2).saturating_sub(back) };
            Question::Receipt(name, state.load().receipt(name))
        }
        _ => Question::Subscriber(state.load().anyone(rng)),
    }
}

fn repeat(state: &RecorderState, mut read: impl FnMut()) {
    while !state.is_over() {
        read();
        thread::sleep(READ_EVERY);
    }
}
