//! Sharing out a checkpoint among workers that need not be the ones that saved it.

use tidewater_graph::Graph;
use tidewater_model::hash::Map;
use tidewater_model::{Rank, VertexId};
use tidewater_placement::Strategy;

use super::Loader;
use crate::leader::Sequencer;
use crate::peers::{Peers, SendBuffers};
use crate::{Checkpoint, EpochError, Member};

/// What one worker reads from a checkpoint.
pub(crate) struct Restored {
    /// The vertices that stay with it.
    pub graph: Graph,
    /// The ones that it read on behalf of others, addressed to their new owners.
    pub reassigned: SendBuffers,
    /// Only meaningful on the leader.
    pub sequencer: Sequencer,
}

impl Restored {
    /// `end_stage` is told as each stage ends.
    pub(crate) async fn read(
        loader: &Loader<'_>,
        checkpoint: &Checkpoint,
        peers: &Peers,
        mut end_stage: impl FnMut(&'static str),
    ) -> Result<Self, EpochError> {
        let (epoch, homes) = (peers.epoch(), peers.homes());
        let successors = successors(&checkpoint.epoch.members, &epoch.members);
        // Hash placement has no other way to give new workers their share, or to undo what another strategy did.
        let is_rehashed = epoch.settings.placement == Strategy::Hash
            && (peers.size() > successors.len() || checkpoint.epoch.settings.placement != Strategy::Hash);
        let new_owner = |id: VertexId, old_owner: Rank| match successors.get(old_owner) {
            _ if is_rehashed => homes.of(id),
            Some(&Some(successor)) => successor,
            // Not by their homes: a partition that was placed by hash would land on one or two workers.
            _ => homes.of(id ^ epoch.nonce),
        };
        let (mut graph, mut reassigned) = (Graph::new(peers.rank()), SendBuffers::default());
        let mut readers_of_leftovers = (0..peers.size()).rev().cycle();
        for (old_rank, &successor) in successors.iter().enumerate() {
            if successor.or_else(|| readers_of_leftovers.next()) != Some(peers.rank()) {
                continue;
            }
            let stored = loader.partition(checkpoint, old_rank).await?;
            end_stage("fetch");
            let mut loaded = stored.into_graph(&mut end_stage)?;
            loaded.reassign(successor, new_owner, |leaving| reassigned.write(leaving.vertex.place.owner(), &leaving));
            end_stage("check");
            if successor.is_some() {
                graph = loaded;
            }
        }
        let sequencer = if peers.is_leader() { loader.sequencer(checkpoint).await? } else { Sequencer::default() };
        Ok(Self { graph, reassigned, sequencer })
    }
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
        let member = |name: char| Member { name: name.into(), machine: "m".into(), address: "".into(), incarnation: 0 };
        let [old, new] = ["abcd", "cxa"].map(|names| names.chars().map(member).collect::<Vec<_>>());
        assert_eq!(successors(&old, &new), [Some(2), Some(1), Some(0), None]);
    }
}
