//! The styles of lawful services that ring many strangers. Each shares some sign with a fraud, so that a model learns
//! that no volume of calls, and no single sign, is sure.

use super::phone::Talk;
use super::style::{Hours, Origin, Routine, Sharing, Style, Whom};
use crate::rng::Rng;

pub(super) fn any(usual: Talk, rng: &mut Rng) -> Style {
    let styles = [dialler, dialler, agents, agents, depot, trunk, foreign_desk, call_shop, campaign];
    rng.pick(&styles)(usual, rng)
}

/// Lines that stay in one place, mostly on every working day.
fn lines(size_max: f64, work: Routine, rng: &mut Rng) -> Style {
    Style {
        origin: if rng.chance(0.75) { Origin::Customer } else { Origin::OtherNetwork },
        handsets: Some(Sharing::ONE_EACH),
        cells: Some(rng.between(-2.0, 3.0).max(1.0)),
        days: 5 + rng.below(4),
        ..Style::new((1.0, rng.log_between(2.0, size_max)), vec![work])
    }
}

fn daytime(rng: &mut Rng) -> Hours {
    let long = Hours::Shift { start: 6 + rng.below(6), length: 10 + rng.below(7) };
    let office = Hours::office(rng);
    rng.pick(&[office, office, long, Hours::Waking])
}

fn to_strangers(daily: (f64, f64), talk: Talk, returned_max: f64, rng: &mut Rng) -> Routine {
    let daily = rng.log_between(daily.0, daily.1);
    Routine {
        parties: rng.chance(0.3).then_some(daily * rng.log_between(2.0, 40.0)),
        hours: daytime(rng),
        returned: rng.between(-0.3, 1.0) * returned_max,
        ..Routine::new(Whom::Strangers, daily, talk)
    }
}

fn voice(unanswered: (f64, f64), seconds: (f64, f64), rng: &mut Rng) -> Talk {
    Talk {
        texts: rng.between(-1.0, 0.4),
        unanswered: rng.between(unanswered.0, unanswered.1),
        seconds: rng.log_between(seconds.0, seconds.1),
        sigma: rng.between(0.3, 1.2),
    }
}

/// Reminders, codes and debt collection: brief and often unanswered, as wangiri is.
fn dialler(usual: Talk, rng: &mut Rng) -> Style {
    let spoken = voice((0.2, 0.85), (8.0, 70.0), rng);
    let talk = rng.pick(&[spoken, spoken, spoken, Talk { texts: 1.0, ..usual }]);
    let mut calls = to_strangers((6.0, 400.0), talk, 0.15, rng);
    if rng.chance(0.15) {
        calls.hours = Hours::ALWAYS;
    }
    let sharing = Sharing { handsets_per_sim: 1.0, sims_per_handset: rng.between(-8.0, 5.0) };
    Style { handsets: Some(sharing), ..lines(8.0, calls, rng) }
}

/// Polls, sales and recruiting, by people who may know each other and use their own phones, as a scam's agents do.
fn agents(usual: Talk, rng: &mut Rng) -> Style {
    let calls = to_strangers((4.0, 150.0), voice((0.2, 0.7), (25.0, 260.0), rng), 0.15, rng);
    let colleagues = Routine::mutual(Whom::Members, rng.log_between(1.0, 5.0), rng.log_between(0.2, 2.0), usual);
    Style {
        lives: rng.between(-1.0, 1.5),
        cells: rng.chance(0.7).then_some(rng.log_between(1.0, 6.0)),
        cover: Vec::from_iter(rng.chance(0.35).then_some(colleagues)),
        ..lines(16.0, calls, rng)
    }
}

/// Deliveries and repairs. The phones may pass from shift to shift.
fn depot(usual: Talk, rng: &mut Rng) -> Style {
    let calls = to_strangers((4.0, 60.0), voice((0.1, 0.45), (15.0, 90.0), rng), 0.25, rng);
    let colleagues = Routine::mutual(Whom::Members, rng.log_between(1.0, 5.0), rng.log_between(0.3, 3.0), usual);
    let sharing = Sharing { handsets_per_sim: 1.0, sims_per_handset: rng.between(-2.0, 4.0) };
    Style {
        origin: Origin::Customer,
        handsets: Some(sharing),
        cells: Some(rng.log_between(4.0, 30.0)),
        cover: Vec::from_iter(rng.chance(0.5).then_some(colleagues)),
        ..lines(16.0, calls, rng)
    }
}

/// The gateway of a hotel, a hospital or a firm, which carries others' calls as a SIM box does. No SIM changes its slot.
fn trunk(usual: Talk, rng: &mut Rng) -> Style {
    let talk = Talk { texts: 0.0, seconds: usual.seconds * rng.log_between(0.7, 2.0), ..usual };
    let calls = to_strangers((4.0, 120.0), talk, 0.2, rng);
    let hours = rng.pick(&[calls.hours, Hours::Waking, Hours::Shift { start: 6, length: 19 }]);
    let calls = Routine { hours, incoming: rng.between(-0.5, 0.5), ..calls };
    let sharing = Sharing { handsets_per_sim: 1.0, sims_per_handset: rng.between(-6.0, 9.0) };
    Style { handsets: Some(sharing), days: 7, ..lines(12.0, calls, rng) }
}

/// Support from abroad, or a service that verifies a number by ringing it once.
fn foreign_desk(_: Talk, rng: &mut Rng) -> Style {
    let calls = to_strangers((4.0, 150.0), voice((0.2, 1.0), (12.0, 200.0), rng), 0.04, rng);
    let calls = Routine { hours: rng.pick(&[calls.hours, Hours::ALWAYS]), ..calls };
    Style { origin: Origin::Abroad, ..lines(6.0, calls, rng) }
}

/// A call shop or an exporter: hours of calls abroad, as IRSF has, but to ever new numbers and on every day.
fn call_shop(_: Talk, rng: &mut Rng) -> Style {
    let talk = Talk { texts: 0.0, sigma: 1.0, ..voice((0.1, 0.4), (120.0, 600.0), rng) };
    let calls = Routine { whom: Whom::Abroad, ..to_strangers((2.0, 30.0), talk, 0.1, rng) };
    Style { origin: Origin::Customer, ..lines(4.0, calls, rng) }
}

/// An election, a recall or a school's closing: everyone is rung within a few days.
fn campaign(usual: Talk, rng: &mut Rng) -> Style {
    let spoken = voice((0.2, 0.6), (15.0, 90.0), rng);
    let calls = to_strangers((15.0, 300.0), rng.pick(&[spoken, spoken, Talk { texts: 1.0, ..usual }]), 0.1, rng);
    let brief = Hours::Shift { start: 9 + rng.below(9), length: 1 + rng.below(4) };
    let hours = rng.pick(&[calls.hours, brief]);
    Style { days: 1 + rng.below(4), lives: rng.between(-1.0, 1.0), ..lines(5.0, Routine { hours, ..calls }, rng) }
}
