//! One seat's voter, for both logs.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Disk, LogName, Network, PerLog, Runtime, Service, Task};
use tidewater_model::Position;
use tidewater_model::hash::mix_all;

use crate::client::CALL_TIME;
use crate::config::{Config, SEATS_MAX};
use crate::group::Group;
use crate::rules::{Anchoring, Point};
use crate::status::Status;
use crate::wire::{Answer, CALL, Call, ENVELOPE, Envelope, cluster_tag};

/// One seat's voter. It runs until it is dropped, and takes its messages and calls as a [`Service`].
///
/// The two logs are two Raft groups, so control records do not queue behind updates, and each is trimmed by itself.
pub struct Voter {
    cluster: u64,
    pub(crate) groups: PerLog<Arc<Group>>,
    _tasks: Vec<Task>,
}

impl Voter {
    /// Starts to read the disk and to look for the other seats. No two starts may ever have the same `seed`.
    ///
    /// Panics unless the number of seats is 1, 3, 5 or 7, and this voter's is one of them.
    pub fn start(
        config: Config,
        runtime: Arc<dyn Runtime>,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        seed: u64,
    ) -> Self {
        Self::start_some(&LogName::BOTH, config, runtime, network, disk, seed)
    }

    pub(crate) fn start_some(
        logs: &[LogName],
        config: Config,
        runtime: Arc<dyn Runtime>,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        seed: u64,
    ) -> Self {
        let seats = config.seats.len();
        assert!(seats % 2 == 1 && seats <= SEATS_MAX && config.seat < seats, "voter {} of {seats}", config.seat);
        let config = Arc::new(config);
        let groups = PerLog::from_fn(|log| {
            Arc::new(Group::new(config.clone(), log, runtime.clone(), network.clone(), disk.clone()))
        });
        if let [first, second] = *logs {
            for (log, other) in [(first, second), (second, first)] {
                groups[log].sibling.get_or_init(|| Arc::downgrade(&groups[other]));
            }
        }
        let run = |log: &LogName| {
            let (group, seed) = (groups[*log].clone(), mix_all([seed, *log as u64]));
            Task::spawn(&*runtime, async move { group.run(seed).await })
        };
        Self { cluster: cluster_tag(&config.cluster), _tasks: logs.iter().map(run).collect(), groups }
    }

    /// Lets this voter found a new log with others whose disks are empty too: four of five, or all of three.
    ///
    /// Voters alone cannot tell a new cluster from one that has lost that many disks. So call this once nothing else,
    /// such as the store, shows that the cluster has a past.
    pub fn allow_founding(&self) {
        LogName::BOTH.into_iter().for_each(|log| self.groups[log].allow_founding());
    }

    /// Has this voter count as sure, on an operator's word, until it restarts or has caught up. If its disk does lack
    /// something that was committed, that may be lost.
    pub fn vouch(&self) -> Result<(), String> {
        LogName::BOTH.into_iter().try_for_each(|log| self.vouch_for(log))
    }

    pub(crate) fn vouch_for(&self, log: LogName) -> Result<(), String> {
        self.groups[log].with(|node| node.vouch()).unwrap_or_else(|| Err("the voter cannot use its disk yet".into()))
    }

    /// Tells it how its copy of a log stood to the store's anchor when that copy ended at `end`. It forgets this if it has to
    /// read its disk again, so a host looks again whenever the [`Status`] is not [`Anchoring::Holds`], or has no leader.
    pub fn note_anchoring(&self, log: LogName, end: Point, anchoring: Anchoring) {
        self.groups[log].with(|node| node.note_anchoring(end, anchoring));
    }

    /// From now on it takes a client's trim only up to `before`. A host that reads what the cluster has decided can so keep
    /// one wrong request from trimming every copy.
    pub fn limit_trims(&self, log: LogName, before: Position) {
        self.groups[log].trim_limit.store(before, Ordering::SeqCst);
    }

    /// How one log is doing here.
    pub fn status(&self, log: LogName) -> Status {
        self.groups[log].status()
    }
}

/// Passes a call on for one hop. A record that arrives by two ways is appended once, as any repeat is.
async fn relay(group: &Group, seat: usize, call: Call) -> Bytes {
    let passing = async {
        let address = group.status().peers.into_iter().nth(seat)?.address;
        group.network.call(&address, Call { relay_to: None, ..call }.encode()).await.ok()
    };
    group.runtime.within(CALL_TIME, passing).await.flatten().unwrap_or_else(|| Answer::Elsewhere.encode())
}

#[async_trait]
impl Service for Voter {
    fn receive(&self, message: Bytes) {
        if let Ok(envelope) = ENVELOPE.decode::<Envelope>(&message) {
            self.groups[envelope.log].with(|node| node.receive(envelope));
        }
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        let answer = match CALL.decode::<Call>(&request) {
            Ok(call) if call.cluster == self.cluster => match call.relay_to {
                Some(seat) => return relay(&self.groups[call.log], seat, call).await,
                None => self.groups[call.log].answer(call).await,
            },
            Ok(_) => Answer::Refused("this voter belongs to a cluster of another name".into()),
            Err(error) => Answer::Refused(error.to_string()),
        };
        answer.encode()
    }
}
