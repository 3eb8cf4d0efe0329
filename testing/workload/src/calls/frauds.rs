//! The styles of five frauds. The ranges are wide guesses from how each fraud earns its money, and not measurements.

use super::Camouflage;
use super::phone::Talk;
use super::style::{Hours, Origin, Routine, Sharing, Style, Whom};
use crate::people::WEEK;
use crate::rng::Rng;

/// Draws what depends on a fraud's camouflage.
pub(super) struct Care {
    /// From 0 to 1.
    level: f64,
    rng: Rng,
}

impl Care {
    pub fn new(camouflage: Camouflage, rng: Rng) -> Self {
        Self { level: f64::from(camouflage as u8) / 2.0, rng }
    }

    /// Whether it takes up one more disguise.
    fn hides(&mut self) -> bool {
        self.rng.chance(0.05 + 0.7 * self.level)
    }

    /// A value from the first range without camouflage, from the second with the most, and otherwise from between them.
    fn draw(&mut self, bold: (f64, f64), careful: (f64, f64)) -> f64 {
        let blend = |bold: f64, careful: f64| bold * libm::pow(careful / bold, self.level);
        let (low, high) = (blend(bold.0, careful.0), blend(bold.1, careful.1));
        self.rng.log_between(low, high)
    }

    /// A value from this range as a disguise, or else the `plain` one.
    fn feigns(&mut self, (low, high): (f64, f64), plain: f64) -> f64 {
        if self.hides() { self.rng.log_between(low, high) } else { plain }
    }

    /// The cells of equipment that stands in one room, unless it is driven about.
    fn cells(&mut self) -> Option<f64> {
        if !self.hides() {
            return Some(self.rng.between(-1.0, 2.5).max(1.0));
        }
        self.rng.chance(0.7).then_some(self.rng.log_between(2.0, 8.0))
    }

    /// Calls that make a number look like a person's: to other members, and to the same few people.
    fn cover(&mut self, usual: Talk) -> Vec<Routine> {
        let friends = self.rng.pick(&[Whom::Acquaintances, Whom::Strangers]);
        let mut cover = Vec::new();
        for whom in [Whom::Members, friends] {
            if self.hides() && self.rng.chance(0.8) {
                let routine =
                    Routine::mutual(whom, self.rng.log_between(2.0, 9.0), self.rng.log_between(0.4, 6.0), usual);
                cover.push(Routine { incoming: self.rng.between(-0.1, 0.55), ..routine });
            }
        }
        cover
    }
}

fn sizes(rng: &mut Rng) -> (f64, f64) {
    let smallest = rng.log_between(4.0, 14.0);
    (smallest, smallest * rng.log_between(1.3, 4.0))
}

pub(super) fn wangiri(mut care: Care, usual: Talk, rng: &mut Rng) -> Style {
    use Origin::{Abroad, CostlyRange, Customer, OtherNetwork};
    // Some switches record a single ring as a call of a second or two.
    let unanswered = if rng.chance(0.75) { rng.between(0.7, 1.1) } else { rng.between(0.0, 0.7) };
    let talk = Talk { texts: 0.0, unanswered, seconds: care.draw((1.0, 5.0), (1.0, 20.0)), sigma: 0.6 };
    let bursts = [Hours::Burst(1 + rng.below(2)), Hours::Burst(1 + rng.below(6)), Hours::night(rng)];
    let bait = Routine {
        hours: if care.hides() { rng.pick(&[Hours::Waking, Hours::ALWAYS]) } else { rng.pick(&bursts) },
        returned: rng.log_between(0.015, 0.25),
        returned_seconds: rng.log_between(20.0, 300.0),
        ..Routine::new(Whom::Strangers, care.draw((120.0, 2_500.0), (8.0, 150.0)), talk)
    };
    Style {
        origin: rng.pick(&[CostlyRange, CostlyRange, CostlyRange, Abroad, Abroad, Customer, OtherNetwork]),
        handsets: Some(Sharing { handsets_per_sim: 1.0, sims_per_handset: rng.between(-4.0, 6.0) }),
        cells: care.cells(),
        days: care.draw((1.0, 5.0), (1.5, 10.0)) as u32,
        cover: if rng.chance(0.2) { care.cover(usual) } else { Vec::new() },
        ..Style::new((1.0, care.draw((2.0, 6.0), (6.0, 40.0))), vec![bait])
    }
}

pub(super) fn sim_box(mut care: Care, usual: Talk, rng: &mut Rng) -> Style {
    let talk = Talk {
        texts: care.feigns((0.04, 0.4), 0.0),
        unanswered: if rng.chance(0.4) { usual.unanswered } else { rng.between(-0.05, 0.5) },
        seconds: usual.seconds * rng.log_between(0.8, 3.5),
        sigma: rng.between(0.6, 1.2),
    };
    let traffic = Routine {
        parties: rng.chance(0.2).then_some(rng.log_between(100.0, 1_000.0)),
        hours: if care.hides() || rng.chance(0.35) { Hours::Waking } else { Hours::ALWAYS },
        returned: care.feigns((0.01, 0.15), rng.between(-0.03, 0.03)),
        ..Routine::new(Whom::Strangers, care.draw((18.0, 160.0), (3.5, 35.0)), talk)
    };
    let sharing = Sharing {
        handsets_per_sim: if rng.chance(0.3) { 1.0 } else { care.draw((2.0, 12.0), (1.0, 4.0)) },
        sims_per_handset: if rng.chance(0.2) { 1.0 } else { care.draw((3.0, 32.0), (1.5, 8.0)) },
    };
    Style {
        handsets: Some(if care.hides() && rng.chance(0.75) { Sharing::ONE_EACH } else { sharing }),
        cells: care.cells(),
        lives: if rng.chance(0.15) { care.feigns((0.5, 2.0), 0.0) } else { 0.0 },
        days: 2 + rng.below(2 * WEEK),
        cover: care.cover(usual),
        ..Style::new(sizes(rng), vec![traffic])
    }
}

pub(super) fn irsf(mut care: Care, usual: Talk, rng: &mut Rng) -> Style {
    let talk = Talk {
        texts: 0.0,
        unanswered: rng.between(-0.2, 0.2),
        seconds: care.draw((400.0, 3_200.0), (100.0, 1_000.0)),
        sigma: rng.between(0.15, 0.8),
    };
    let bursts = [Hours::Burst(1 + rng.below(10)), Hours::night(rng)];
    let pumping = Routine {
        parties: rng.chance(0.8).then_some(rng.log_between(1.0, 30.0)),
        hours: if care.hides() { Hours::Waking } else { rng.pick(&bursts) },
        ..Routine::new(Whom::Premium { is_known: rng.chance(0.7) }, care.draw((8.0, 120.0), (1.5, 14.0)), talk)
    };
    let style = Style {
        days: care.draw((1.0, 3.5), (1.5, 9.0)) as u32,
        ..Style::new((1.0, rng.log_between(2.0, 10.0)), vec![pumping])
    };
    // A line that was stolen or hacked goes on with its owner's calls, and a thief may move its SIM.
    if rng.chance(0.6) {
        let moved = Sharing { handsets_per_sim: 2.0, sims_per_handset: 1.0 };
        return Style { lives: 1.0, handsets: rng.chance(0.25).then_some(moved), ..style };
    }
    let sharing = Sharing { handsets_per_sim: 1.0, sims_per_handset: rng.between(-3.0, 6.0) };
    Style { handsets: Some(sharing), cells: care.cells(), cover: care.cover(usual), ..style }
}

pub(super) fn subscription_ring(mut care: Care, usual: Talk, rng: &mut Rng) -> Style {
    let own = Talk { texts: rng.between(-0.2, 0.5), seconds: usual.seconds * rng.log_between(0.3, 2.5), ..usual };
    let talk = if care.hides() || rng.chance(0.5) { usual } else { own };
    let inside = Routine::mutual(Whom::Members, rng.log_between(2.0, 14.0), care.draw((0.8, 10.0), (0.2, 4.0)), talk);
    let outside = Routine {
        parties: rng.chance(0.5).then_some(rng.log_between(3.0, 40.0)),
        returned: rng.between(-0.15, 0.3),
        ..Routine::new(
            rng.pick(&[Whom::Strangers, Whom::Strangers, Whom::Listed]),
            care.draw((0.5, 20.0), (0.4, 7.0)),
            talk,
        )
    };
    let whom = rng.pick(&[Whom::Abroad, Whom::Abroad, Whom::Premium { is_known: true }]);
    let long = Talk { seconds: rng.log_between(100.0, 700.0), ..talk };
    let abroad = Routine::new(whom, care.draw((0.4, 8.0), (0.2, 2.0)), long);
    let mut work =
        rng.pick(&[&[inside, outside][..], &[inside, outside], &[inside, outside], &[inside], &[outside]]).to_vec();
    work.extend(rng.chance(0.25).then_some(abroad));
    let sharing = Sharing {
        handsets_per_sim: if rng.chance(0.4) { 1.0 } else { care.draw((1.3, 5.0), (1.1, 3.0)) },
        sims_per_handset: care.draw((3.5, 18.0), (1.8, 5.0)),
    };
    Style {
        lives: if rng.chance(0.6) { care.feigns((0.4, 2.0), 0.0) } else { f64::from(rng.chance(0.4)) },
        handsets: Some(sharing),
        cells: care.cells().filter(|_| rng.chance(0.6)),
        days: 2 + rng.below(3 * WEEK),
        cover: care.cover(usual),
        ..Style::new(sizes(rng), work)
    }
}

pub(super) fn scam_centre(mut care: Care, usual: Talk, rng: &mut Rng) -> Style {
    let talk = Talk {
        texts: care.feigns((0.04, 0.35), rng.between(-1.2, 0.4)),
        unanswered: rng.between(0.15, 0.75),
        seconds: rng.log_between(15.0, 260.0),
        sigma: rng.between(0.7, 1.7),
    };
    let hours = if rng.chance(0.75) { Hours::office(rng) } else { Hours::Waking };
    let daily = care.draw((20.0, 180.0), (5.0, 45.0));
    let has_list = rng.chance(0.25);
    let cold_calls = Routine {
        parties: has_list.then_some(daily * rng.log_between(20.0, 150.0)),
        hours,
        returned: care.feigns((0.02, 0.15), rng.between(-0.03, 0.07)),
        ..Routine::new(if has_list { Whom::Listed } else { Whom::Strangers }, daily, talk)
    };
    let long = Talk { texts: 0.0, unanswered: 0.1, seconds: rng.log_between(400.0, 1_800.0), sigma: 0.6 };
    let hooked = Routine {
        parties: rng.chance(0.5).then_some(rng.log_between(2.0, 20.0)),
        hours,
        incoming: rng.between(-0.3, 0.3),
        ..Routine::new(Whom::Strangers, daily * rng.log_between(0.015, 0.12), long)
    };
    let whom = rng.pick(&[Whom::Members, Whom::Leader]);
    let inside = Routine::mutual(whom, rng.log_between(1.0, 8.0), rng.log_between(0.3, 4.0), usual);
    let sharing = Sharing {
        handsets_per_sim: rng.between(-0.5, 3.5),
        sims_per_handset: if rng.chance(0.25) { 1.0 } else { care.draw((2.0, 8.0), (1.3, 4.0)) },
    };
    let work = [Some(cold_calls), rng.chance(0.65).then_some(hooked), rng.chance(0.45).then_some(inside)];
    Style {
        origin: if rng.chance(0.88) { Origin::Customer } else { rng.pick(&[Origin::OtherNetwork, Origin::Abroad]) },
        lives: if rng.chance(0.2) { care.feigns((0.3, 2.0), 0.0) } else { 0.0 },
        handsets: Some(if rng.chance(0.35) || care.hides() { Sharing::ONE_EACH } else { sharing }),
        cells: care.cells(),
        days: 2 + rng.below(10),
        cover: care.cover(usual),
        ..Style::new(sizes(rng), work.into_iter().flatten().collect())
    }
}
