//! What a [teacher](super::teacher) sees of each subscriber: far more than a cluster could afford to keep fresh.

use std::ops::Range;

use rayon::prelude::*;
use tidewater_model::hash::Map;

use super::Evidence;
use crate::features::{self, FEATURES, Features, is_warm};
use crate::fields::scaled;
use crate::network::{Link, Rule, TASK_MIN};

pub(super) const WIDTH: usize = 256;

/// The first round's features with no flag in sight, then the mean habits of each [`Circle`], and last its marks.
pub(super) type Profile = [u8; WIDTH];

/// Others who are around a subscriber in some way.
#[derive(Clone, Copy)]
enum Circle {
    HandsetMates,
    WarmContacts,
    Callees,
    Callers,
    /// Those who have used exactly the same cells, as the lines of one box or one office have.
    Site,
}

const CIRCLES: [Circle; 5] =
    [Circle::HandsetMates, Circle::WarmContacts, Circle::Callees, Circle::Callers, Circle::Site];
const HABITS: [&str; 16] = [
    "all.contacts",
    "cold_out.contacts",
    "cold_in.contacts",
    "out_share",
    "mutual_share",
    "closed_share",
    "mean_digits",
    "has_fields",
    "voice_calls",
    "text_share",
    "unanswered_share",
    "mean_seconds",
    "cells",
    "span_days",
    "abroad_share",
    "handset_sims",
];
/// Each circle's size and habits, and then how far the handsets' users are also contacts, and share a site.
const SHAPE_COLUMNS: usize = FEATURES + CIRCLES.len() * (1 + HABITS.len()) + 3;
/// The columns that depend on others' marks. None depends on the subscriber's own.
pub(super) const MARK_COLUMNS: Range<usize> = SHAPE_COLUMNS..SHAPE_COLUMNS + 3 * (CIRCLES.len() + 1);
const _: () = assert!(MARK_COLUMNS.end <= WIDTH);

/// What some subscribers add up to.
#[derive(Clone, Copy, Default)]
struct Sums {
    count: u32,
    flagged: u32,
    cleared: u32,
    habits: [u32; HABITS.len()],
}

impl Sums {
    fn combined(self, other: Self, combine: impl Fn(u32, u32) -> u32) -> Self {
        Self {
            count: combine(self.count, other.count),
            flagged: combine(self.flagged, other.flagged),
            cleared: combine(self.cleared, other.cleared),
            habits: std::array::from_fn(|habit| combine(self.habits[habit], other.habits[habit])),
        }
    }

    fn plus(self, other: Self) -> Self {
        self.combined(other, u32::saturating_add)
    }

    fn minus(self, other: Self) -> Self {
        self.combined(other, u32::saturating_sub)
    }

    fn shape(self) -> impl Iterator<Item = u8> {
        let means = self.habits.map(|sum| (2 * u64::from(sum) / u64::from(self.count.max(1))).min(255) as u8);
        [scaled(self.count.into())].into_iter().chain(means)
    }

    fn marks(self) -> [u8; 3] {
        [scaled(self.flagged.into()), percent(self.flagged as usize, self.count as usize), scaled(self.cleared.into())]
    }
}

fn percent(part: usize, whole: usize) -> u8 {
    (100 * part).div_ceil(whole.max(1)) as u8
}

/// Everyone's, in the network's order.
pub(super) fn of(evidence: &Evidence) -> Vec<Profile> {
    let network = &evidence.network;
    let everyone = || (0..network.ids().len()).into_par_iter().with_min_len(TASK_MIN);
    let standings = network.standings(|_| true);
    let own = |it| network.features(1, Rule::FIRST_ROUND, it, &standings).expect("the first round scores everyone");
    let features: Vec<Features> = everyone().map(own).collect();
    let names = features::names();
    let places = HABITS.map(|habit| names.iter().position(|it| it == habit).expect("a habit is a feature"));
    let habits = Vec::from_iter(features.iter().map(|features| places.map(|place| features[place])));
    let one = |it: usize| Sums {
        count: 1,
        flagged: network.is_flagged(it).into(),
        cleared: network.is_cleared(it).into(),
        habits: habits[it].map(u32::from),
    };
    let site_of = |it: usize| evidence.sites.get(it).copied().flatten();
    let mut sites = Map::<_, Sums>::default();
    for (site, it) in (0..features.len()).filter_map(|it| Some((site_of(it)?, it))) {
        let sums = sites.entry(site).or_default();
        *sums = sums.plus(one(it));
    }
    let contacts = |it: usize, test: fn(&Link) -> bool| {
        let links = network.links(it).iter().filter(move |link| test(link));
        links.map(Link::other).filter(|&other| !standings[other].is_hub())
    };
    let sums = |it: usize, circle| {
        let of_contacts = |test| contacts(it, test).map(one).fold(Sums::default(), Sums::plus);
        match circle {
            Circle::HandsetMates => network.handset_mates(it).map(one).fold(Sums::default(), Sums::plus),
            Circle::WarmContacts => of_contacts(|link| is_warm(link.weights())),
            Circle::Callees => of_contacts(|link| link.weights().made > 0),
            Circle::Callers => of_contacts(|link| link.weights().received > 0),
            Circle::Site => site_of(it).map_or(Sums::default(), |site| sites[&site].minus(one(it))),
        }
    };
    let is_repeated = |link: &Link| link.weights().total() >= 2;
    let marks_of_contacts = |it| {
        let each = contacts(it, is_repeated).map(one);
        each.fold([0; 3], |[count, flagged, cleared], it| [count + 1, flagged + it.flagged, cleared + it.cleared])
    };
    let near: Vec<[u32; 3]> = everyone().map(marks_of_contacts).collect();

    let profile = |it: usize| {
        let circles = CIRCLES.map(|circle| sums(it, circle));
        let mates = || network.handset_mates(it);
        let is_contact = |&mate: &usize| network.links(it).binary_search_by_key(&mate, Link::other).is_ok();
        let is_at_site = |&other: &usize| site_of(it).is_some() && site_of(other) == site_of(it);
        let overlaps = [
            percent(mates().filter(is_contact).count(), mates().count()),
            percent(mates().filter(is_at_site).count(), mates().count()),
            scaled(contacts(it, |_| true).filter(is_at_site).count() as u64),
        ];
        // Those who keep ringing the same numbers as this one, such as a fraud's costly ones.
        let of_contact = |other: usize| {
            let [count, flagged, cleared] = near[other];
            let sums = Sums { count, flagged, cleared, ..Sums::default() };
            if standings[it].is_hub() { sums } else { sums.minus(one(it)) }
        };
        let two_hops = contacts(it, is_repeated).map(of_contact).fold(Sums::default(), Sums::plus);
        let shape = features[it].into_iter().chain(circles.into_iter().flat_map(Sums::shape)).chain(overlaps);
        let mut profile = [0; WIDTH];
        let values = shape.chain(circles.into_iter().chain([two_hops]).flat_map(Sums::marks));
        profile.iter_mut().zip(values).for_each(|(column, value)| *column = value);
        profile
    };
    everyone().map(profile).collect()
}
