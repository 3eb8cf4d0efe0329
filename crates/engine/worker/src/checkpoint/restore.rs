//! Sharing out a checkpoint among workers that need not be the ones that saved it.

use tidewater_compute::Shape;
use tidewater_exchange::Peers;
use tidewater_lanes::{Store, VertexRef};
use tidewater_model::Rank;
use tidewater_model::hash::Map;
use tidewater_placement::Strategy;
use tidewater_protocol::control::Checkpoint;
use tidewater_protocol::epoch::Member;
use tidewater_protocol::error::EpochError;
use tidewater_shard::orphans::Line;

use super::load::Loader;
use super::redistribution::Redistribution;
use crate::leader::Sequencer;

/// What one worker reads from a checkpoint.
pub(crate) struct Restored {
    /// The partition that it takes over whole.
    pub graph: Store,
    /// Those that it has read on behalf of others. Every worker has this if any partition is to be shared out.
    pub redistribution: Option<Redistribution>,
    /// Only meaningful on the leader.
    pub sequencer: Sequencer,
}

impl Restored {
    /// `end_stage` is told as each stage ends.
    pub(crate) async fn read(
        loader: &Loader<'_>,
        checkpoint: &Checkpoint,
        peers: &Peers,
        shape: &Shape,
        mut end_stage: impl FnMut(&'static str),
    ) -> Result<Self, EpochError> {
        let (epoch, homes) = (peers.epoch(), peers.homes());
        let successors = successors(&checkpoint.epoch.members, &epoch.members);
        let leftovers = Vec::from_iter((0..successors.len()).filter(|&old| successors[old].is_none()));
        let readers = readers(&successors, peers.size());
        // Hash placement has no other way to give new workers their share, or to undo what another strategy did.
        let is_rehashed = epoch.settings.placement == Strategy::Hash
            && (peers.size() > successors.len() || checkpoint.epoch.settings.placement != Strategy::Hash);
        // The lists above leave out the ranks that were vacant.
        let position_of = |old_rank| checkpoint.epoch.position(old_rank);
        let reader_of = |old_rank| readers.get(position_of(old_rank)).copied();
        let new_owner = |mirror: VertexRef| match successors.get(position_of(mirror.place.owner())) {
            Some(&Some(successor)) if !is_rehashed => successor,
            // Where a vertex of a partition that is left over goes instead, the redistribution tells.
            _ => homes.of(mirror.id),
        };

        let mut graph = shape.empty(peers.rank());
        let mut redistribution = Redistribution::default();
        for old_rank in checkpoint.epoch.ranks().filter(|&old_rank| reader_of(old_rank) == Some(peers.rank())) {
            let leftover = leftovers.binary_search(&position_of(old_rank));
            let mut loaded = loader.graph(checkpoint, old_rank, shape, &mut end_stage).await?;
            match leftover {
                _ if is_rehashed => redistribution.add_by_homes(loaded, &homes),
                Ok(position) => {
                    let line = Line { position, partitions: leftovers.len(), workers: peers.size() };
                    redistribution.add_in_runs(loaded, line, reader_of, new_owner);
                }
                Err(_) => {
                    loaded.reassign(peers.rank(), new_owner);
                    graph = loaded;
                }
            }
            peers.memory().check()?;
            end_stage("check");
        }
        let sequencer = if peers.is_leader() { loader.sequencer(checkpoint).await? } else { Sequencer::default() };
        Ok(Self { graph, redistribution: (is_rehashed || !leftovers.is_empty()).then_some(redistribution), sequencer })
    }
}

/// For each old partition, who reads it. Those that are left over are spread over the ranks, and so over the machines,
/// starting as far from the leader as can be.
fn readers(successors: &[Option<Rank>], workers: usize) -> Vec<Rank> {
    let leftovers = successors.iter().filter(|successor| successor.is_none()).count();
    let mut spread = (0..leftovers).map(|position| workers - 1 - position * workers / leftovers);
    successors.iter().filter_map(|successor| successor.or_else(|| spread.next())).collect()
}

/// For each old partition, who takes it over whole: the worker of the same name, which has it cached, or else a
/// newcomer. A partition that is left over is shared among everyone.
fn successors(old: &[Member], new: &[Member]) -> Vec<Option<Rank>> {
    let mut ranks: Map<&str, Rank> = new.iter().enumerate().map(|(rank, member)| (&*member.name, rank)).collect();
    let namesakes: Vec<Option<Rank>> = old.iter().map(|member| ranks.remove(&*member.name)).collect();
    let mut newcomers = (0..new.len()).filter(|&rank| ranks.contains_key(&*new[rank].name));
    namesakes.into_iter().map(|namesake| namesake.or_else(|| newcomers.next())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_goes_to_its_namesake_or_a_newcomer_or_else_to_everyone() {
        let member = |name: char| Member {
            name: name.into(),
            machine: "m".into(),
            address: "".into(),
            incarnation: 0,
            zone: None,
        };
        let [old, new] = ["abcd", "cxa"].map(|names| names.chars().map(member).collect::<Vec<_>>());
        assert_eq!(successors(&old, &new), [Some(2), Some(1), Some(0), None]);
    }

    #[test]
    fn the_partitions_that_are_left_over_are_read_far_apart() {
        let successors = Vec::from_iter((0..8).map(Some).chain([None; 2]));
        assert_eq!(readers(&successors, 8)[8..], [7, 3]);
        assert_eq!(readers(&[None, Some(0), None], 1), [0; 3]);
    }
}
