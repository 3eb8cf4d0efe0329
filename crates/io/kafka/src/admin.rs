//! The few questions and orders that mending a cluster takes, in Kafka's own protocol.
//!
//! The client library has none of these calls, and Kafka's command-line tools start a JVM for each.

use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    AddRaftVoterRequest, AlterPartitionReassignmentsRequest, BrokerHeartbeatRequest, DescribeQuorumRequest,
    DescribeQuorumResponse, EndQuorumEpochRequest, IncrementalAlterConfigsRequest, ListPartitionReassignmentsRequest,
    MetadataRequest, RemoveRaftVoterRequest, TopicName, UnregisterBrokerRequest, add_raft_voter_request,
    alter_partition_reassignments_request as reassign, describe_quorum_request, describe_quorum_response::ReplicaState,
    end_quorum_epoch_request, incremental_alter_configs_request as alter,
};
use kafka_protocol::protocol::{Encodable, Request};
use uuid::Uuid;

use crate::wire::Wire;
use crate::{Error, Node, Voter, listeners};

pub(crate) const METADATA_TOPIC: &str = "__cluster_metadata";
pub(crate) const BROKER_SETTINGS: i8 = 4;

/// Short, because the next node can be asked instead and the caller has processes to watch.
const QUESTION_LIMIT: Duration = Duration::from_millis(500);
pub(crate) const ORDER_LIMIT: Duration = Duration::from_secs(3);
pub(crate) const VOTE_KEY: &str = "suspects";
const DELETE_SETTING: i8 = 1;
const DESCRIBE_QUORUM_VERSION: i16 = 2;
/// How the refusal begins that comes from a controller's stand-in, in the first format of what follows.
const STAND_IN: &str = "tidewater1 waits with ";

/// One broker's view of the brokers and partitions. It may be out of date.
pub(crate) struct Topology {
    pub alive: Vec<i32>,
    /// The zone of each broker that is known to have one.
    pub zones: BTreeMap<i32, String>,
    pub partitions: Vec<Partition>,
}

#[derive(Clone)]
pub(crate) struct Partition {
    pub topic: TopicName,
    pub index: i32,
    pub has_leader: bool,
    pub leader: i32,
    /// During a move, both those that are coming and those that are going.
    pub replicas: Vec<i32>,
    pub in_sync: Vec<i32>,
}

/// The brokers that a partition is being moved to, and how many it will leave once they are in sync.
pub(crate) struct Reassignment {
    pub joining: Vec<i32>,
    pub leaving: usize,
}

impl Partition {
    /// Also the name of its folder on a broker.
    pub fn name(&self) -> String {
        format!("{}-{}", self.topic.as_str(), self.index)
    }
}

impl Topology {
    pub fn ask(wire: &Wire, broker: &str) -> Result<Self, Error> {
        let answer = wire.call(broker, 12, &MetadataRequest::default().with_topics(None), QUESTION_LIMIT)?;
        let partitions = answer.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|partition| Partition {
                topic: topic.name.clone().unwrap_or_default(),
                index: partition.partition_index,
                has_leader: *partition.leader_id >= 0,
                leader: *partition.leader_id,
                replicas: partition.replica_nodes.iter().map(|id| id.0).collect(),
                in_sync: partition.isr_nodes.iter().map(|id| id.0).collect(),
            })
        });
        Ok(Self {
            alive: answer.brokers.iter().map(|broker| *broker.node_id).collect(),
            zones: answer.brokers.iter().filter_map(|it| Some((*it.node_id, it.rack.as_ref()?.to_string()))).collect(),
            partitions: partitions.collect(),
        })
    }
}

/// One line on which brokers are alive, and which lead and follow each partition, as `broker` sees it.
pub fn describe_topics(broker: &str) -> Result<String, Error> {
    let Topology { alive, partitions, .. } = Topology::ask(&Wire::default(), broker)?;
    let describe = |it: &Partition| format!("; {} led by {}, in sync {:?}", it.name(), it.leader, it.in_sync);
    Ok(format!("alive {alive:?}{}", String::from_iter(partitions.iter().map(describe))))
}

/// The controllers, and the way to them.
pub(crate) struct Controllers {
    pub wire: Wire,
    /// The last leader comes first.
    voters: Vec<Voter>,
}

/// What a controller says of itself.
pub(crate) enum Answer {
    Leads(Quorum),
    Follows,
    /// Kafka is not running there, and its stand-in says this.
    Waits(String),
}

impl Controllers {
    pub fn new(wire: Wire, voters: Vec<Voter>) -> Self {
        Self { wire, voters }
    }

    pub fn quorum(&mut self) -> Result<Quorum, Error> {
        let mut complaints = String::new();
        for index in 0..self.voters.len() {
            match self.ask(&self.voters[index]) {
                Ok(Answer::Leads(quorum)) => {
                    self.voters.swap(0, index);
                    return Ok(quorum);
                }
                Ok(_) => {}
                Err(Error::NotReady(why)) => complaints = format!("{complaints}; {why}"),
                Err(error) => return Err(error),
            }
        }
        Err(Error::NotReady(format!("the controllers have no leader{complaints}")))
    }

    pub fn ask(&self, controller: &Voter) -> Result<Answer, Error> {
        let log = describe_quorum_request::TopicData::default()
            .with_topic_name(TopicName(METADATA_TOPIC.into()))
            .with_partitions(vec![Default::default()]);
        let question = DescribeQuorumRequest::default().with_topics(vec![log]);
        let answer = self.wire.call(&controller.address, DESCRIBE_QUORUM_VERSION, &question, QUESTION_LIMIT)?;
        if let Some(words) = answer.error_message.as_ref().and_then(|message| message.strip_prefix(STAND_IN)) {
            return Ok(Answer::Waits(words.into()));
        }
        accepted([answer.error_code])?;
        let log = answer.topics.iter().flat_map(|topic| &topic.partitions).find(|log| log.error_code == 0);
        let Some(log) = log else { return Ok(Answer::Follows) };
        let seat = |it: &ReplicaState| Seat {
            id: *it.replica_id,
            disk: it.replica_directory_id,
            end: it.log_end_offset,
            fetched_ms: it.last_fetch_timestamp,
        };
        let caught_up = log.observers.iter().filter(|observer| observer.last_caught_up_timestamp > 0);
        Ok(Answer::Leads(Quorum {
            voters: log.current_voters.iter().map(seat).collect(),
            candidates: caught_up.map(seat).collect(),
            ..Quorum::led_by(&self.wire, controller, log.leader_epoch)
        }))
    }
}

/// Tells a controller, in its leader's name, that the leader resigns. The controller then stands for election at once.
///
/// Only a follower heeds that, and one that has stood in vain waits out the election's limit. But Kafka follows a leader
/// again as soon as it hears of more listeners of that. So each `attempt` names one more, all with the leader's address.
pub(crate) fn end_epoch(wire: &Wire, controller: &Node, leader: &Voter, epoch: i32, attempt: u32) -> Result<(), Error> {
    let successor = end_quorum_epoch_request::ReplicaInfo::default().with_candidate_id(controller.id.into());
    let log = end_quorum_epoch_request::PartitionData::default()
        .with_leader_id(leader.id.into())
        .with_leader_epoch(epoch)
        .with_preferred_candidates(vec![successor]);
    let (host, port) = leader.address.rsplit_once(':').unwrap_or_default();
    let listener = |name: String| {
        let listener = end_quorum_epoch_request::LeaderEndpoint::default().with_name(name.into());
        listener.with_host(host.to_owned().into()).with_port(port.parse().unwrap_or_default())
    };
    let own_name = listeners::for_controllers(&controller.properties()).unwrap_or_default().0;
    let names = std::iter::once(own_name).chain((1..=attempt).map(|number| format!("AGAIN_{number}")));
    // With none, Kafka keeps those that it knows.
    let listeners = names.filter(|_| attempt > 0).map(listener).collect();
    let topic = end_quorum_epoch_request::TopicData::default().with_topic_name(TopicName(METADATA_TOPIC.into()));
    let order = EndQuorumEpochRequest::default().with_topics(vec![topic.with_partitions(vec![log])]);
    accepted([wire.call(&controller.address(), 1, &order.with_leader_endpoints(listeners), QUESTION_LIMIT)?.error_code])
}

/// What a stand-in sends, after the request's number, for [`Controllers::ask`] to hear these words.
pub(crate) fn stand_in_answer(words: String) -> Vec<u8> {
    let refusal = DescribeQuorumResponse::default()
        .with_error_code(ResponseError::NotController.code())
        .with_error_message(Some(format!("{STAND_IN}{words}").into()));
    // The header ends by saying that it has no optional fields.
    let mut answer = vec![0];
    refusal.encode(&mut answer, DESCRIBE_QUORUM_VERSION).expect("this version has a message");
    answer
}

/// The controllers, as their leader sees them.
pub(crate) struct Quorum {
    wire: Wire,
    leader: String,
    /// How long the leader has to answer an order.
    pub limit: Duration,
    pub epoch: i32,
    pub voters: Vec<Seat>,
    /// Those that follow the voters' log without a vote, and have caught up with it.
    pub candidates: Vec<Seat>,
}

/// Kafka knows a controller by its id and its disk together.
pub(crate) struct Seat {
    pub id: i32,
    pub disk: Uuid,
    /// Where its log ends.
    pub end: i64,
    /// When it last fetched, by the leader's clock. For the leader itself that is now.
    pub fetched_ms: i64,
}

impl Quorum {
    /// The way to a leader that has not been asked for its voters.
    pub fn led_by(wire: &Wire, leader: &Voter, epoch: i32) -> Self {
        let leader = leader.address.clone();
        Self { wire: wire.clone(), leader, limit: ORDER_LIMIT, epoch, voters: Vec::new(), candidates: Vec::new() }
    }

    /// Keeps a note about a broker among the settings of all brokers, since one that is not registered can have none
    /// of its own. Kafka passes over a key that it does not know.
    pub fn post(&self, broker: i32, key: &str, note: &str) -> Result<(), Error> {
        self.alter_settings(String::new(), [(note_key(broker, key), Some(note.into()))])
    }

    pub fn withdraw(&self, broker: i32, key: &str) -> Result<(), Error> {
        self.alter_settings(String::new(), [(note_key(broker, key), None)])
    }

    /// Posts a watcher's vote against the broker's process with this epoch, or withdraws it. The vote goes among that
    /// broker's own settings, since the others would reload all of theirs just when they have to take over.
    pub fn vote(&self, watcher: i32, broker: i32, epoch: Option<i64>) -> Result<(), Error> {
        self.alter_settings(broker.to_string(), [(note_key(watcher, VOTE_KEY), epoch.map(|epoch| epoch.to_string()))])
    }

    /// Sets each key to its value, or deletes it, all at once.
    pub fn alter_settings(
        &self,
        owner: String,
        changes: impl IntoIterator<Item = (String, Option<String>)>,
    ) -> Result<(), Error> {
        let setting = |(key, value): (String, Option<String>)| {
            let setting = alter::AlterableConfig::default().with_name(key.into());
            match value {
                Some(value) => setting.with_value(Some(value.into())),
                None => setting.with_config_operation(DELETE_SETTING),
            }
        };
        let owner = alter::AlterConfigsResource::default().with_resource_name(owner.into());
        let owner = owner.with_resource_type(BROKER_SETTINGS).with_configs(changes.into_iter().map(setting).collect());
        let order = IncrementalAlterConfigsRequest::default().with_resources(vec![owner]);
        accepted(self.order(1, &order)?.responses.iter().map(|response| response.error_code))
    }

    /// Sends a heartbeat in the name of a broker that has read the metadata before `offset`. Returns Kafka's error code.
    pub fn heartbeat(&self, broker: i32, epoch: i64, offset: i64, wants_fence: bool) -> Result<i16, Error> {
        let order = BrokerHeartbeatRequest::default().with_broker_id(broker.into()).with_broker_epoch(epoch);
        let order = order.with_current_metadata_offset(offset - 1).with_want_fence(wants_fence);
        Ok(self.wire.call(&self.leader, 0, &order, ORDER_LIMIT)?.error_code)
    }

    pub fn remove_voter(&self, &Seat { id, disk, .. }: &Seat) -> Result<(), Error> {
        let order = RemoveRaftVoterRequest::default().with_cluster_id(None).with_voter_id(id);
        accepted([self.order(0, &order.with_voter_directory_id(disk))?.error_code])
    }

    pub fn add_voter(&self, node: &Node, disk: Uuid) -> Result<(), Error> {
        let name = listeners::for_controllers(&node.properties()).unwrap_or_default().0;
        let listener = add_raft_voter_request::Listener::default()
            .with_name(name.into())
            .with_host(node.host.clone().into())
            .with_port(node.port);
        let order = AddRaftVoterRequest::default()
            .with_cluster_id(None)
            .with_timeout_ms(ORDER_LIMIT.as_millis() as i32)
            .with_voter_id(node.id)
            .with_voter_directory_id(disk)
            .with_listeners(vec![listener]);
        accepted([self.order(0, &order)?.error_code])
    }

    /// Kafka stops waiting for a broker that it has been told will not return.
    pub fn unregister(&self, broker: i32) -> Result<(), Error> {
        let code = self.order(0, &UnregisterBrokerRequest::default().with_broker_id(broker.into()))?.error_code;
        accepted(Some(code).filter(|&code| code != ResponseError::BrokerIdNotRegistered.code()))
    }

    /// Kafka drops an old replica only once the new ones are in sync.
    pub fn reassign(&self, partition: &Partition, replicas: &[i32]) -> Result<(), Error> {
        self.alter_reassignment(partition, Some(replicas))
    }

    /// Drops the replicas that a partition is being moved to, and keeps those that it was to leave.
    pub fn cancel_reassignment(&self, partition: &Partition) -> Result<(), Error> {
        self.alter_reassignment(partition, None)
    }

    /// The move that a partition is in the middle of, which is empty if there is none.
    pub fn reassignment(&self, partition: &Partition) -> Result<Reassignment, Error> {
        let answer = self.order(0, &ListPartitionReassignmentsRequest::default().with_topics(None))?;
        accepted([answer.error_code])?;
        let moves = answer.topics.iter().filter(|topic| topic.name == partition.topic).flat_map(|it| &it.partitions);
        let own = moves.filter(|it| it.partition_index == partition.index);
        Ok(Reassignment {
            joining: own.clone().flat_map(|it| &it.adding_replicas).map(|id| id.0).collect(),
            leaving: own.map(|it| it.removing_replicas.len()).sum(),
        })
    }

    fn alter_reassignment(&self, partition: &Partition, replicas: Option<&[i32]>) -> Result<(), Error> {
        let target = reassign::ReassignablePartition::default()
            .with_partition_index(partition.index)
            .with_replicas(replicas.map(|ids| ids.iter().map(|&id| id.into()).collect()));
        let topic = reassign::ReassignableTopic::default().with_name(partition.topic.clone());
        let order =
            AlterPartitionReassignmentsRequest::default().with_topics(vec![topic.with_partitions(vec![target])]);
        let answer = self.order(0, &order)?;
        let partitions = answer.responses.iter().flat_map(|topic| &topic.partitions);
        accepted(partitions.map(|partition| partition.error_code).chain([answer.error_code]))
    }

    pub fn order<R: Request>(&self, version: i16, request: &R) -> Result<R::Response, Error> {
        self.wire.call(&self.leader, version, request, self.limit)
    }
}

pub(crate) fn note_key(broker: i32, key: &str) -> String {
    format!("tidewater.{broker}.{key}")
}

pub(crate) fn accepted(codes: impl IntoIterator<Item = i16>) -> Result<(), Error> {
    let refusal = codes.into_iter().find_map(ResponseError::try_from_code);
    refusal.map_or(Ok(()), |refusal| Err(Error::NotReady(format!("the controller answered {refusal}"))))
}
