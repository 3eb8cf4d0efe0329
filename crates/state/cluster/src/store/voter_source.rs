//! Which nodes are asked what the cluster's store holds, and how a node learns that.

use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use tidewater_host::{Address, Host};
use tidewater_model::ClusterId;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::rpc::ask;
use tidewater_protocol::store::Voters;

use crate::control::Control;
use crate::limits::store_voter_source::COORDINATOR_LIMIT;

/// Where a node learns whom to ask.
pub(super) enum VoterSource {
    Log(Control),
    /// Workers do not follow the control log. They keep the newest list that a coordinator has given them.
    Coordinators(Vec<Address>, Arc<Mutex<Newest>>),
}

#[derive(Default)]
pub(super) struct Newest {
    voters: Voters,
    /// The node's own cluster, once that is known. Positions in another's log say nothing.
    cluster: Option<ClusterId>,
}

impl VoterSource {
    pub(super) fn belong_to(&self, cluster: ClusterId) {
        let Self::Coordinators(_, newest) = self else { return };
        let mut newest = newest.lock();
        newest.cluster = Some(cluster);
        if newest.voters.cluster.is_some_and(|other| other != cluster) {
            newest.voters = Voters::default();
        }
    }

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
                if let Some(Some(voters)) = ask(&asker, &to, &to_coordinator::Voters {}, COORDINATOR_LIMIT).await {
                    let mut newest = newest.lock();
                    if voters.position > newest.voters.position
                        && newest.cluster.is_none_or(|it| voters.cluster == Some(it))
                    {
                        newest.voters = voters;
                    }
                    _ = answered.unbounded_send(());
                }
            }));
        }
        drop(answered);
        answers.next().await;
        newest.lock().voters.clone()
    }
}
