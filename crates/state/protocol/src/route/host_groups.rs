//! Workers that share their dealings with the rest: a *host group*, which is usually a machine, and its few *relays*.

use std::ops::Range;

use tidewater_model::Rank;

use crate::epoch::Member;
use crate::limits::route_host_groups::MACHINE_WORKERS_MIN;

/// A division of the workers into runs of ranks.
#[derive(Debug)]
pub(super) struct HostGroups(Vec<Range<Rank>>);

impl HostGroups {
    /// Whether there are several machines, with enough workers on them to make groups.
    pub(super) fn are_machines(members: &[Member]) -> bool {
        (2..=members.len() / MACHINE_WORKERS_MIN).contains(&machine_sizes(members).len())
    }

    /// Frames are fewest with about as many groups as each has workers, so a very large machine is split.
    pub(super) fn new(members: &[Member]) -> Self {
        let (count, root) = (members.len(), members.len().isqrt());
        let (machines, size_max) =
            if Self::are_machines(members) { (machine_sizes(members), 2 * root) } else { (vec![count], root) };
        let (mut groups, mut first) = (Vec::new(), 0);
        for size in machines {
            let parts = size.div_ceil(size_max);
            groups.extend((0..parts).map(|part| first + size * part / parts..first + size * (part + 1) / parts));
            first += size;
        }
        Self(groups)
    }

    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn worker_count(&self) -> usize {
        self.0.last().map_or(0, |last| last.end)
    }

    /// The group that a worker is in.
    pub(super) fn of(&self, rank: Rank) -> usize {
        self.0.partition_point(|group| group.end <= rank)
    }

    pub(super) fn workers(&self, group: usize) -> Range<Rank> {
        self.0[group].clone()
    }

    /// Each relay more costs two frames for every worker of the group, and takes a share of the messages off the others.
    /// They are the group's last workers, since the leader is the first.
    pub(super) fn relays(&self, group: usize) -> Range<Rank> {
        let workers = self.workers(group);
        workers.end - workers.len().isqrt().min(self.count())..workers.end
    }

    /// The worker of `group` that sends to the `other` group, and hears from it.
    pub(super) fn relay(&self, group: usize, other: usize) -> Rank {
        let relays = self.relays(group);
        relays.start + other % relays.len()
    }
}

fn machine_sizes(members: &[Member]) -> Vec<usize> {
    members.chunk_by(|first, second| first.machine == second.machine).map(<[_]>::len).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::epoch::Epoch;

    /// So many workers on each machine.
    pub(crate) fn members(machines: &[usize]) -> Vec<Member> {
        Epoch::on_machines(machines.iter().enumerate().flat_map(|(machine, &size)| vec![machine; size])).members
    }

    fn sizes(machines: &[usize]) -> Vec<usize> {
        HostGroups::new(&members(machines)).0.iter().map(Range::len).collect()
    }

    #[test]
    fn a_host_group_is_a_machine_unless_machines_are_very_small_or_very_large() {
        assert_eq!(sizes(&[8, 8, 1, 7]), [8, 8, 1, 7]);
        assert_eq!(sizes(&[1; 25]), [5; 5]);
        assert_eq!(sizes(&[60, 4]), [15, 15, 15, 15, 4]);
    }
}
