//! The suspects around each flagged or cleared number.

use tidewater_model::hash::Map;

use crate::Network;
use crate::features::is_warm;

/// Only those who score so much join a case, and only a mark on one who scores so much begins one.
const MEMBER_SCORE: u16 = 480;
const MARK_SCORE: u16 = 384;
const HOPS_MAX: usize = 4;

/// What analysts have said of a case's members.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Case {
    /// The mark that began it.
    pub first: usize,
    pub flags: usize,
    pub cleared: usize,
}

/// Groups of suspects, each with at least one mark.
#[derive(Default)]
pub(super) struct Cases {
    firsts: Map<usize, usize>,
    by_first: Map<usize, Case>,
}

impl Cases {
    /// Around the marks of those who are `is_taught`.
    pub fn new(network: &Network, scores: &[u16], is_taught: impl Fn(usize) -> bool) -> Self {
        let mut cases = Self::default();
        let is_marked = |subscriber| network.is_flagged(subscriber) || network.is_cleared(subscriber);
        for mark in (0..scores.len()).filter(|&it| scores[it] >= MARK_SCORE && is_marked(it) && is_taught(it)) {
            let first = cases.firsts.get(&mark).copied().unwrap_or(mark);
            group_of(network, scores, mark).into_iter().for_each(|it| _ = cases.firsts.entry(it).or_insert(first));
            let case = cases.by_first.entry(first).or_insert(Case { first, ..Case::default() });
            case.flags += usize::from(network.is_flagged(mark));
            case.cleared += usize::from(network.is_cleared(mark));
        }
        cases
    }

    pub fn of(&self, subscriber: usize) -> Option<Case> {
        self.firsts.get(&subscriber).map(|first| self.by_first[first])
    }
}

/// A subscriber and the suspects near it. Only each one's closest contacts and its handsets are followed, since a
/// chance call between two groups would make them one.
pub(super) fn group_of(network: &Network, scores: &[u16], first: usize) -> Vec<usize> {
    let (mut group, mut hops) = (vec![first], Map::from_iter([(first, 0)]));
    let mut visited = 0;
    while let Some(&member) = group.get(visited)
        && hops[&member] < HOPS_MAX
    {
        let suspects = || network.links(member).iter().filter(|link| scores[link.other()] >= MEMBER_SCORE);
        let most = suspects().map(|link| link.common).max().unwrap_or(0);
        let closest = suspects().filter(|link| (link.common > 0 || is_warm(link.weights())) && link.common >= most / 2);
        let mates = network.handset_mates(member).filter(|&mate| scores[mate] >= MEMBER_SCORE);
        for other in closest.map(|link| link.other()).chain(mates) {
            if !hops.contains_key(&other) {
                hops.insert(other, hops[&member] + 1);
                group.push(other);
            }
        }
        visited += 1;
    }
    group
}
