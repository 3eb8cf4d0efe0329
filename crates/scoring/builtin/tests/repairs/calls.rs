//! A stream in which every kind of state keeps changing.

use std::ops::Range;

use tidewater_model::hash::mix_all;
use tidewater_model::{CallRecord, Change, Edge, GivenFields, Superstep, Time, VertexId};

const SECONDS_PER_SUPERSTEP: Time = 400;
pub const WINDOW: Time = 14 * SECONDS_PER_SUPERSTEP;
const SUBSCRIBERS: u64 = 360;
const COMMUNITY: u64 = 12;
/// These have about as many neighbours as a vertex in a triangle may.
const BUSY: Range<VertexId> = 0..3;
pub const HUB: VertexId = 9_000;

/// How stream time moves in a superstep.
pub fn times(superstep: Superstep) -> Range<Time> {
    superstep as Time * SECONDS_PER_SUPERSTEP..(superstep as Time + 1) * SECONDS_PER_SUPERSTEP
}

pub fn changes(seed: u64, superstep: Superstep) -> Vec<Change> {
    let mut changes = Vec::from_iter((0..130).map(|number| change(seed, superstep, number)));
    // Some of the last superstep's edges go, and half of those come back at once.
    for number in 40..52 {
        let earlier = change(seed, superstep.saturating_sub(1), number);
        let (src, dst) = earlier.ends();
        changes.extend([Change::Expire { src, dst }, Change::Expire { src: dst, dst: src }]);
        changes.extend((number % 2 == 0).then_some(earlier));
    }
    // The hub is made, and later shrinks.
    let time = times(superstep).end;
    match superstep % 13 {
        2 => changes.extend((0..1_300).map(|src| Change::Insert(Edge { src, dst: HUB, weight: 1, time }))),
        9 => changes.extend((40..1_300).map(|src| Change::Expire { src, dst: HUB })),
        _ => {}
    }
    changes.retain(|change| !matches!(change, Change::Insert(call) if call.src == call.dst));
    changes
}

fn change(seed: u64, superstep: Superstep, number: u64) -> Change {
    let draw = |what: u64, bound: u64| mix_all([seed, superstep, number, what]) % bound;
    let subscriber = draw(0, SUBSCRIBERS);
    let stranger = 5_000 + draw(1, 200);
    let marked = if draw(2, 2) == 0 { subscriber } else { 5_000 + stranger % 12 };
    let weight = if draw(3, 20) == 0 { 70_000 } else { 1 + draw(4, 3) as u32 };
    let call = |src, dst| Change::Insert(Edge { src, dst, weight, time: times(superstep).end - draw(5, 300) as Time });
    match number {
        0 => Change::Flag(marked),
        1 => Change::Clear(marked),
        2..8 => Change::Unflag(marked),
        8..22 => call(BUSY.start + draw(6, BUSY.end), subscriber),
        22..28 => call(stranger, subscriber),
        28..32 => call(subscriber, stranger),
        32..36 => call(subscriber, HUB),
        _ => call(subscriber, subscriber - subscriber % COMMUNITY + (subscriber + 1 + draw(7, 11)) % COMMUNITY),
    }
}

/// Two calls in three have fields.
pub fn record_of(change: &Change) -> Option<CallRecord> {
    let Change::Insert(call) = *change else { return None };
    let draw = mix_all([call.src, call.dst, call.time.into()]);
    let given = GivenFields {
        duration: Some(draw % 200),
        imei: Some(350_000_000_000_000 + call.src / 3 + draw % 2),
        cell: Some(1 + draw % 50),
        ..GivenFields::default()
    };
    (call.dst != HUB && !draw.is_multiple_of(3)).then(|| CallRecord::new(call, given.resolve().unwrap()))
}
