//! Which nodes are asked what the cluster's store holds, and how a node learns that.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_host::{Address, Host};
use tidewater_model::Position;

use crate::calls::ask;
use crate::checkpoint::identifying_keys;
use crate::protocol::ToCoordinator;
use crate::{Control, ControlState};

const COORDINATOR_LIMIT: Duration = Duration::from_secs(1);

/// Whom to ask, and what about, as of some position of the control log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Voters {
    pub position: Position,
    /// Each replica's leader, and a few workers that are spread over the machines.
    pub workers: Vec<Address>,
    pub coordinator: Option<Address>,
    /// Objects of the kept checkpoints, newest first.
    pub checkpoint_keys: Vec<String>,
    /// Whether the log is trimmed behind those checkpoints, so that no other store can take the place of theirs.
    pub is_only_copy: bool,
}

impl Voters {
    pub(crate) fn of(state: &ControlState) -> Self {
        let is_trimming = state.epochs().any(|epoch| epoch.settings.trim_after.is_some());
        let mut checkpoints = Vec::from_iter(state.checkpoints());
        checkpoints.sort_by_key(|checkpoint| std::cmp::Reverse(checkpoint.cutoff));
        Self {
            position: state.position,
            workers: state.epochs().flat_map(|epoch| epoch.addresses(epoch.sample(&[]))).collect(),
            coordinator: state.coordinator.clone(),
            checkpoint_keys: checkpoints.into_iter().flat_map(identifying_keys).collect(),
            is_only_copy: is_trimming && state.replicas.iter().any(|replica| replica.checkpoints.len() > 1),
        }
    }
}

/// Where a node learns whom to ask.
pub(super) enum VoterSource {
    Log(Control),
    /// Workers do not follow the control log. They keep the newest list that a coordinator has given them.
    Coordinators(Vec<Address>, Arc<Mutex<Voters>>),
}

impl VoterSource {
    pub(super) async fn voters(&self, host: &Host) -> Voters {
        let (coordinators, newest) = match self {
            Self::Log(control) => return control.read(Voters::of),
            Self::Coordinators(coordinators, newest) => (coordinators, newest),
        };
        // The first answer will do. Later ones are kept too, in case the quickest coordinator is behind the log.
        let (answered, mut answers) = futures::channel::mpsc::unbounded();
        for to in coordinators.clone() {
            let (asker, newest, answered) = (host.clone(), Arc::clone(newest), answered.clone());
            host.runtime.spawn(Box::pin(async move {
                if let Some(Some(voters)) =
                    ask::<Option<Voters>>(&asker, &to, &ToCoordinator::Voters, COORDINATOR_LIMIT).await
                {
                    let mut newest = newest.lock();
                    if voters.position > newest.position {
                        *newest = voters;
                    }
                    _ = answered.unbounded_send(());
                }
            }));
        }
        drop(answered);
        answers.next().await;
        newest.lock().clone()
    }
}
