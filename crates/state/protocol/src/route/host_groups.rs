//! Workers that share their dealings with the rest: a *host group*, which is usually a machine, and its few *relays*.

use std::ops::Range;

use tidewater_model::Rank;

use crate::epoch::{Epoch, Member};
use crate::limits::route_host_groups::{LUMPED_WORKERS_PER_RELAY, MACHINE_WORKERS_MIN};

/// A division of the workers into runs of positions, each with its relays.
#[derive(Debug)]
pub struct HostGroups {
    groups: Vec<Range<Rank>>,
    /// By group, ascending.
    relays: Vec<Vec<Rank>>,
    are_machines: bool,
}

impl HostGroups {
    /// Those for small exchanges. Where a relay is another machine than its workers, each one more costs packets and
    /// may be late, so there are few.
    pub fn new(members: &[Member]) -> Self {
        let mut all = Self::for_bulk(members);
        for (relays, workers) in all.relays.iter_mut().zip(&all.groups).filter(|_| !all.are_machines) {
            relays.drain(..relays.len().saturating_sub(1 + workers.len() / LUMPED_WORKERS_PER_RELAY));
        }
        all
    }

    /// Frames are fewest with about as many groups as each has workers, so a very large machine is split.
    ///
    /// Each relay more costs two frames for every worker of its group, and takes a share of the bytes off the others.
    /// They are the group's last workers, since the leader is the first.
    pub fn for_bulk(members: &[Member]) -> Self {
        let (count, root, sizes) = (members.len(), members.len().isqrt(), machine_sizes(members));
        let are_machines = (2..=count / MACHINE_WORKERS_MIN).contains(&sizes.len());
        let (machines, size_max) = if are_machines { (sizes, 2 * root) } else { (vec![count], root) };
        let (mut groups, mut first) = (Vec::new(), 0);
        for size in machines {
            let parts = size.div_ceil(size_max);
            groups.extend((0..parts).map(|part| first + size * part / parts..first + size * (part + 1) / parts));
            first += size;
        }
        let last = |workers: &Range<Rank>| workers.end - workers.len().isqrt().min(groups.len())..workers.end;
        Self { relays: groups.iter().map(|workers| last(workers).collect()).collect(), groups, are_machines }
    }

    /// Whether there are several machines, with enough workers on them to make groups.
    pub fn are_machines(&self) -> bool {
        self.are_machines
    }

    /// Every group's relays.
    pub fn all_relays(&self) -> impl Iterator<Item = Rank> {
        self.relays.iter().flatten().copied()
    }

    /// The workers that could take a relay's place. The leader has enough to do.
    pub fn substitutes(&self, relay: Rank) -> impl Iterator<Item = Rank> {
        let group = self.of(relay);
        self.workers(group).filter(move |worker| *worker != Epoch::LEADER && !self.relays[group].contains(worker))
    }

    /// Has one of its [substitutes](Self::substitutes) take a relay's place.
    pub fn replace(&mut self, relay: Rank, substitute: Rank) {
        let group = self.of(relay);
        let relays = &mut self.relays[group];
        relays.iter_mut().filter(|it| **it == relay).for_each(|it| *it = substitute);
        relays.sort_unstable();
    }

    pub(super) fn count(&self) -> usize {
        self.groups.len()
    }

    pub(super) fn worker_count(&self) -> usize {
        self.groups.last().map_or(0, |last| last.end)
    }

    /// The group that a worker is in.
    pub(super) fn of(&self, rank: Rank) -> usize {
        self.groups.partition_point(|group| group.end <= rank)
    }

    pub(super) fn workers(&self, group: usize) -> Range<Rank> {
        self.groups[group].clone()
    }

    pub(super) fn relays(&self, group: usize) -> &[Rank] {
        &self.relays[group]
    }

    /// The worker of `group` that sends to the `other` group, and hears from it.
    pub(super) fn relay(&self, group: usize, other: usize) -> Rank {
        let relays = self.relays(group);
        relays[other % relays.len()]
    }
}

fn machine_sizes(members: &[Member]) -> Vec<usize> {
    members.chunk_by(|first, second| first.machine == second.machine).map(<[_]>::len).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// So many workers on each machine.
    pub(crate) fn members(machines: &[usize]) -> Vec<Member> {
        Epoch::on_machines(machines.iter().enumerate().flat_map(|(machine, &size)| vec![machine; size])).members
    }

    fn sizes(machines: &[usize]) -> Vec<usize> {
        HostGroups::new(&members(machines)).groups.iter().map(Range::len).collect()
    }

    #[test]
    fn a_host_group_is_a_machine_unless_machines_are_very_small_or_very_large() {
        assert_eq!(sizes(&[8, 8, 1, 7]), [8, 8, 1, 7]);
        assert_eq!(sizes(&[1; 25]), [5; 5]);
        assert_eq!(sizes(&[60, 4]), [15, 15, 15, 15, 4]);
    }

    #[test]
    fn workers_with_a_machine_each_have_fewer_relays_for_small_exchanges() {
        let relays = |machines: &[usize]| {
            [HostGroups::new, HostGroups::for_bulk].map(|groups| groups(&members(machines)).all_relays().count())
        };
        assert_eq!([relays(&[1; 100]), relays(&[1; 600]), relays(&[9; 9])], [[10, 30], [50, 100], [27, 27]]);
    }
}
