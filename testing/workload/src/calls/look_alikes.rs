//! The styles of honest callers whom a simple rule would take for fraud.

use super::phone::Talk;
use super::style::{Hours, Origin, Routine, Sharing, Style, Whom};
use crate::rng::Rng;

/// Short calls to many strangers, as a scam has, but from all over town.
pub(super) fn drivers(rng: &mut Rng) -> Style {
    let talk = Talk {
        texts: rng.between(-0.15, 0.4),
        unanswered: rng.between(0.05, 0.4),
        seconds: rng.log_between(12.0, 120.0),
        sigma: rng.between(0.5, 1.1),
    };
    let shift = Hours::Shift { start: rng.pick(&[6, 7, 8, 9, 11, 18]), length: 8 + rng.below(6) };
    let customers = Routine {
        hours: rng.pick(&[shift, Hours::Waking]),
        incoming: rng.between(-0.4, 0.4),
        returned: rng.between(-0.1, 0.35),
        ..Routine::new(Whom::Strangers, rng.log_between(4.0, 50.0), talk)
    };
    let dispatcher = Routine::mutual(Whom::Leader, 1.0, rng.log_between(0.5, 5.0), talk);
    Style {
        lives: rng.between(0.0, 5.0),
        cells: rng.chance(0.85).then_some(rng.log_between(6.0, 40.0)),
        days: 5 + rng.below(4),
        cover: Vec::from_iter(rng.chance(0.3).then_some(dispatcher)),
        ..Style::new((3.0, 25.0), vec![customers])
    }
}

/// Lines that mostly stay on their desks, on this network or on another.
fn desks(sizes: (f64, f64), work: Vec<Routine>, rng: &mut Rng) -> Style {
    use Origin::{Abroad, Customer, OtherNetwork};
    let chat = Talk { texts: 0.0, unanswered: 0.2, seconds: 90.0, sigma: 1.0 };
    let colleagues = Routine::mutual(rng.pick(&[Whom::Members, Whom::Leader]), 4.0, rng.log_between(0.3, 3.0), chat);
    Style {
        origin: if rng.chance(0.82) { Customer } else { rng.pick(&[OtherNetwork, OtherNetwork, OtherNetwork, Abroad]) },
        lives: f64::from(rng.chance(0.3)),
        handsets: rng.chance(0.6).then_some(Sharing::ONE_EACH),
        cells: rng.chance(0.8).then_some(rng.between(-3.0, 2.5).max(1.0)),
        days: if rng.chance(0.9) { 5 + rng.below(4) } else { 2 + rng.below(3) },
        cover: Vec::from_iter(rng.chance(0.15).then_some(colleagues)),
        ..Style::new(sizes, work)
    }
}

/// Long calls with many strangers, as a SIM box has, but by day, and many of them come in.
pub(super) fn call_centre(usual: Talk, rng: &mut Rng) -> Style {
    let talk = Talk {
        texts: rng.between(-0.6, 0.25),
        unanswered: rng.between(0.03, 0.45),
        seconds: rng.log_between(60.0, 400.0),
        ..usual
    };
    let customers = Routine {
        parties: rng.chance(0.4).then_some(rng.log_between(100.0, 2_000.0)),
        hours: if rng.chance(0.75) { Hours::office(rng) } else { Hours::Waking },
        incoming: rng.between(-0.3, 0.95),
        returned: rng.between(-0.05, 0.3),
        ..Routine::new(Whom::Strangers, rng.log_between(15.0, 250.0), talk)
    };
    desks((1.0, rng.log_between(2.0, 20.0)), vec![customers], rng)
}

/// Little but their handsets, and their lack of very long calls, tells these from a scam centre.
pub(super) fn telemarketers(rng: &mut Rng) -> Style {
    let talk = Talk {
        texts: rng.between(-0.6, 0.3),
        unanswered: rng.between(0.2, 0.75),
        seconds: rng.log_between(18.0, 150.0),
        sigma: rng.between(0.6, 1.2),
    };
    let cold_calls = Routine {
        parties: rng.chance(0.3).then_some(rng.log_between(200.0, 2_000.0)),
        hours: if rng.chance(0.85) { Hours::office(rng) } else { Hours::Waking },
        returned: rng.between(-0.05, 0.12),
        ..Routine::new(Whom::Strangers, rng.log_between(12.0, 300.0), talk)
    };
    desks((1.0, rng.log_between(2.0, 20.0)), vec![cold_calls], rng)
}

/// Several SIMs in one box that never moves or texts, but with regular customers who call back.
pub(super) fn office_gateway(usual: Talk, rng: &mut Rng) -> Style {
    let talk = Talk { texts: 0.0, seconds: usual.seconds * rng.log_between(0.7, 2.0), ..usual };
    let daily = rng.log_between(8.0, 200.0);
    let hours = if rng.chance(0.85) { Hours::office(rng) } else { Hours::Waking };
    let customers = Routine {
        parties: rng.chance(0.6).then_some(daily * rng.log_between(1.0, 12.0)),
        hours,
        incoming: rng.between(-0.4, 0.5),
        returned: rng.between(-0.1, 0.3),
        ..Routine::new(rng.pick(&[Whom::Listed, Whom::Strangers]), daily, talk)
    };
    let partners = Routine { whom: Whom::Abroad, daily: daily * rng.log_between(0.01, 0.15), ..customers };
    let work = [customers].into_iter().chain(rng.chance(0.35).then_some(partners)).collect();
    let sharing = Sharing { handsets_per_sim: rng.between(-8.0, 4.0), sims_per_handset: rng.between(-4.0, 16.0) };
    Style { handsets: Some(sharing), ..desks((1.0, rng.log_between(3.0, 20.0)), work, rng) }
}

/// Nearly any amount of calling, from an ordinary phone.
pub(super) fn businesses(usual: Talk, rng: &mut Rng) -> Style {
    let talk = Talk {
        texts: usual.texts * rng.between(-0.3, 1.6),
        seconds: usual.seconds * rng.log_between(0.4, 2.5),
        ..usual
    };
    let daily = rng.log_between(2.0, 45.0);
    let customers = Routine {
        parties: rng.chance(0.6).then_some(daily * rng.log_between(0.7, 15.0)),
        hours: if rng.chance(0.5) { Hours::office(rng) } else { Hours::Waking },
        incoming: rng.between(-0.2, 0.7),
        returned: rng.between(-0.05, 0.4),
        ..Routine::new(Whom::Strangers, daily, talk)
    };
    Style {
        lives: rng.between(0.3, 4.0),
        cells: rng.chance(0.2).then_some(1.0),
        ..Style::new((2.0, 20.0), vec![customers])
    }
}

pub(super) fn shared_phone(usual: Talk, rng: &mut Rng) -> Style {
    if rng.chance(0.02) {
        let shop = Sharing { handsets_per_sim: rng.between(0.5, 2.0), sims_per_handset: rng.log_between(4.0, 30.0) };
        return Style { lives: 1.0, handsets: Some(shop), ..Style::new((5.0, 30.0), Vec::new()) };
    }
    let sharing = Sharing { handsets_per_sim: rng.between(0.3, 2.0), sims_per_handset: rng.between(2.0, 4.0) };
    let inside = Routine::mutual(Whom::Members, 3.0, rng.log_between(0.2, 3.0), usual);
    let spare = Routine::mutual(Whom::Strangers, rng.log_between(1.0, 10.0), rng.log_between(0.2, 3.0), usual);
    let work = [rng.chance(0.4).then_some(inside), rng.chance(0.4).then_some(spare)].into_iter().flatten().collect();
    Style { lives: rng.between(0.4, 2.0), handsets: Some(sharing), ..Style::new((2.0, rng.between(3.0, 5.5)), work) }
}

/// A sudden run of calls abroad, as IRSF has, but of ordinary length.
pub(super) fn travellers(usual: Talk, rng: &mut Rng) -> Style {
    let talk = Talk { seconds: usual.seconds * rng.log_between(0.6, 3.0), ..usual };
    let abroad = Routine {
        incoming: rng.between(-0.3, 0.4),
        ..Routine::mutual(
            rng.pick(&[Whom::Homeland, Whom::Abroad]),
            rng.log_between(2.0, 12.0),
            rng.log_between(0.7, 7.0),
            talk,
        )
    };
    let cells = rng.chance(0.7).then_some(rng.log_between(5.0, 20.0));
    Style { lives: 1.0, cells, days: 1 + rng.below(6), ..Style::new((3.0, 20.0), vec![abroad]) }
}

/// Hours of calls abroad, as IRSF has, but week in and week out, with people who mostly call too.
pub(super) fn expatriates(usual: Talk, rng: &mut Rng) -> Style {
    let long = Talk { texts: usual.texts * rng.unit(), seconds: rng.log_between(250.0, 1_300.0), ..usual };
    let family = Routine {
        incoming: rng.between(-0.3, 0.5),
        hours: if rng.chance(0.85) { Hours::Waking } else { Hours::night(rng) },
        ..Routine::mutual(Whom::Homeland, rng.log_between(1.0, 6.0), rng.log_between(0.4, 3.0), long)
    };
    let trade = Routine {
        incoming: rng.between(-0.2, 0.5),
        hours: Hours::office(rng),
        ..Routine::mutual(
            Whom::Abroad,
            rng.log_between(4.0, 40.0),
            rng.log_between(1.5, 20.0),
            Talk { seconds: rng.log_between(100.0, 500.0), ..long },
        )
    };
    Style { lives: rng.between(0.8, 2.0), ..Style::new((3.0, 20.0), vec![rng.pick(&[family, family, trade])]) }
}

pub(super) fn machines(usual: Talk, rng: &mut Rng) -> Style {
    let texts = Talk { texts: 1.0, ..usual };
    if rng.chance(0.35) {
        let spoken = Talk { texts: rng.unit(), unanswered: 0.3, seconds: rng.log_between(15.0, 40.0), sigma: 0.3 };
        let talk = rng.pick(&[texts, texts, texts, spoken]);
        let reminders = Routine::new(Whom::Strangers, rng.log_between(20.0, 600.0), talk);
        return desks((1.0, 3.0), vec![Routine { returned: rng.between(-0.05, 0.1), ..reminders }], rng);
    }
    let reports = Routine {
        hours: Hours::ALWAYS,
        incoming: rng.between(-0.3, 0.3),
        ..Routine::mutual(
            rng.pick(&[Whom::Leader, Whom::Listed, Whom::Strangers]),
            1.0,
            rng.log_between(1.0, 40.0),
            texts,
        )
    };
    // A batch of modems may have been given one id.
    let sharing = Sharing { handsets_per_sim: 1.0, sims_per_handset: rng.pick(&[1.0, 1.0, 1.0, 60.0]) };
    Style {
        handsets: Some(sharing),
        cells: Some(rng.pick(&[1.0, 1.0, 12.0])),
        ..Style::new((5.0, 50.0), vec![reports])
    }
}
