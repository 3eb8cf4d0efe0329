//! Which nodes are asked what the cluster's store holds.

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::{ClusterId, Position};

use crate::control::ControlState;
use crate::epoch::Member;
use crate::store::checkpoint_keys::identifying_keys;

/// The most workers of one replica that are asked. Five machines keep a majority if the store fails any two.
const WORKERS_ASKED: usize = 5;

/// Whom to ask, and what about, as of some position of the control log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Voters {
    pub position: Position,
    pub cluster: Option<ClusterId>,
    /// A few workers of each replica that is in step, on as many machines as possible.
    pub workers: Vec<Member>,
    pub coordinator: Option<Address>,
    /// Objects of the kept checkpoints, newest first.
    pub checkpoint_keys: Vec<String>,
    /// Whether the log is trimmed behind those checkpoints, so that no other store can take the place of theirs.
    pub is_only_copy: bool,
}

impl Voters {
    /// The voters as of this state of the control log.
    pub fn of(state: &ControlState) -> Self {
        let is_trimmed = state.retention().due() > 0 || state.restoration().is_some_and(|it| it.saved > 0);
        let mut checkpoints = Vec::from_iter(state.checkpoints());
        checkpoints.sort_by_key(|checkpoint| std::cmp::Reverse(checkpoint.cutoff));
        // One of two replicas is half of the machines, so the other could save nothing if it had to vote while it is down.
        let is_any_in_step = state.replica_numbers().any(|replica| state.is_in_step(replica));
        let voting = state.epochs().filter(|epoch| !is_any_in_step || state.is_in_step(epoch.replica));
        Self {
            position: state.position(),
            cluster: state.cluster(),
            workers: voting.flat_map(|epoch| sample(&epoch.members)).collect(),
            coordinator: state.coordinator().cloned(),
            checkpoint_keys: checkpoints.into_iter().flat_map(identifying_keys).collect(),
            is_only_copy: is_trimmed && state.checkpoints().next().is_some(),
        }
    }
}

/// Where there are few machines, several workers of each are asked, so that one with a wrong setting does not speak for it.
fn sample(members: &[Member]) -> Vec<Member> {
    let machines = Vec::from_iter(members.chunk_by(|one, next| one.machine == next.machine));
    let from_each = (WORKERS_ASKED / machines.len()).max(1);
    let count = machines.len().min(WORKERS_ASKED);
    let asked = (0..count).map(|index| machines[index * machines.len() / count]);
    asked.flat_map(|workers| workers.iter().take(from_each)).cloned().collect()
}
