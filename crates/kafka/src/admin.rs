//! The few questions and orders that mending a cluster takes, in Kafka's own protocol.
//!
//! The client library has none of these calls, and Kafka's command-line tools start a JVM for each.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    AddRaftVoterRequest, AlterPartitionReassignmentsRequest, DescribeQuorumRequest, ElectLeadersRequest,
    MetadataRequest, RemoveRaftVoterRequest, RequestHeader, ResponseHeader, TopicName, UnregisterBrokerRequest,
    add_raft_voter_request, alter_partition_reassignments_request as reassign, describe_quorum_request,
    describe_quorum_response::ReplicaState, elect_leaders_request,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use uuid::Uuid;

use crate::{Error, Node, Voter};

/// Short, because the next node can be asked instead and the caller has processes to watch.
const QUESTION_LIMIT: Duration = Duration::from_millis(500);
const ORDER_LIMIT: Duration = Duration::from_secs(3);
const UNCLEAN_ELECTION: i8 = 1;

/// One broker's view of the brokers and partitions. It may be out of date.
pub(crate) struct Topology {
    pub alive: Vec<i32>,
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

impl Partition {
    /// Also the name of its folder on a broker.
    pub fn name(&self) -> String {
        format!("{}-{}", self.topic.as_str(), self.index)
    }
}

impl Topology {
    pub fn ask(broker: &str) -> Result<Self, Error> {
        let answer = call(broker, 12, &MetadataRequest::default().with_topics(None), QUESTION_LIMIT)?;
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
            partitions: partitions.collect(),
        })
    }
}

/// One line on which brokers are alive, and which lead and follow each partition, as `broker` sees it.
pub fn describe_topics(broker: &str) -> Result<String, Error> {
    let Topology { alive, partitions } = Topology::ask(broker)?;
    let describe = |it: &Partition| format!("; {} led by {}, in sync {:?}", it.name(), it.leader, it.in_sync);
    Ok(format!("alive {alive:?}{}", String::from_iter(partitions.iter().map(describe))))
}

/// The controllers, as their leader sees them.
pub(crate) struct Quorum {
    leader: String,
    /// Each voter's id and disk.
    pub voters: Vec<(i32, Uuid)>,
    /// Those that follow the voters' log without a vote, and have caught up with it.
    pub candidates: Vec<(i32, Uuid)>,
}

impl Quorum {
    pub fn find(controllers: &[Voter]) -> Result<Self, Error> {
        let found = controllers.iter().find_map(|voter| Self::ask(&voter.address).ok());
        found.ok_or_else(|| Error::NotReady("the controllers have no leader".into()))
    }

    fn ask(controller: &str) -> Result<Self, Error> {
        let log = describe_quorum_request::TopicData::default()
            .with_topic_name(TopicName("__cluster_metadata".into()))
            .with_partitions(vec![Default::default()]);
        let answer = call(controller, 2, &DescribeQuorumRequest::default().with_topics(vec![log]), QUESTION_LIMIT)?;
        let log = answer.topics.iter().flat_map(|topic| &topic.partitions).find(|log| log.error_code == 0);
        let log = log.ok_or_else(|| Error::NotReady(format!("{controller} does not lead")))?;
        let identity = |replica: &ReplicaState| (*replica.replica_id, replica.replica_directory_id);
        let caught_up = log.observers.iter().filter(|observer| observer.last_caught_up_timestamp > 0);
        Ok(Self {
            leader: controller.into(),
            voters: log.current_voters.iter().map(identity).collect(),
            candidates: caught_up.map(identity).collect(),
        })
    }

    pub fn remove_voter(&self, (id, disk): (i32, Uuid)) -> Result<(), Error> {
        let order = RemoveRaftVoterRequest::default().with_cluster_id(None).with_voter_id(id);
        accepted([self.order(0, &order.with_voter_directory_id(disk))?.error_code])
    }

    pub fn add_voter(&self, node: &Node, disk: Uuid) -> Result<(), Error> {
        let listener = add_raft_voter_request::Listener::default()
            .with_name("CONTROLLER".into())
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
        let target = reassign::ReassignablePartition::default()
            .with_partition_index(partition.index)
            .with_replicas(Some(replicas.iter().map(|&id| id.into()).collect()));
        let topic = reassign::ReassignableTopic::default().with_name(partition.topic.clone());
        let order =
            AlterPartitionReassignmentsRequest::default().with_topics(vec![topic.with_partitions(vec![target])]);
        let answer = self.order(0, &order)?;
        let partitions = answer.responses.iter().flat_map(|topic| &topic.partitions);
        accepted(partitions.map(|partition| partition.error_code).chain([answer.error_code]))
    }

    /// Gives a leaderless partition to *any* live replica, whose log then replaces the others'.
    pub fn force_election(&self, partition: &Partition) -> Result<(), Error> {
        let topic = elect_leaders_request::TopicPartitions::default()
            .with_topic(partition.topic.clone())
            .with_partitions(vec![partition.index]);
        let order = ElectLeadersRequest::default().with_election_type(UNCLEAN_ELECTION);
        let answer = self.order(2, &order.with_topic_partitions(Some(vec![topic])))?;
        let results = answer.replica_election_results.iter().flat_map(|topic| &topic.partition_result);
        let codes = results.map(|result| result.error_code).chain([answer.error_code]);
        accepted(codes.filter(|&code| code != ResponseError::ElectionNotNeeded.code()))
    }

    fn order<R: Request>(&self, version: i16, request: &R) -> Result<R::Response, Error> {
        call(&self.leader, version, request, ORDER_LIMIT)
    }
}

fn accepted(codes: impl IntoIterator<Item = i16>) -> Result<(), Error> {
    let refusal = codes.into_iter().find_map(ResponseError::try_from_code);
    refusal.map_or(Ok(()), |refusal| Err(Error::NotReady(format!("the controller answered {refusal}"))))
}

fn call<R: Request>(address: &str, version: i16, request: &R, limit: Duration) -> Result<R::Response, Error> {
    let exchange = || -> Result<R::Response, Box<dyn std::error::Error>> {
        let mut body = Vec::new();
        let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
        header.encode(&mut body, R::header_version(version))?;
        request.encode(&mut body, version)?;

        let socket = address.to_socket_addrs()?.next().ok_or(io::Error::from(io::ErrorKind::NotFound))?;
        let mut stream = TcpStream::connect_timeout(&socket, limit)?;
        stream.set_read_timeout(Some(limit))?;
        stream.write_all(&[&(body.len() as u32).to_be_bytes()[..], &body].concat())?;

        let (mut length, mut answer) = ([0; 4], Vec::new());
        stream.read_exact(&mut length)?;
        stream.take(u32::from_be_bytes(length).into()).read_to_end(&mut answer)?;
        let mut answer = Bytes::from(answer);
        ResponseHeader::decode(&mut answer, R::Response::header_version(version))?;
        Ok(R::Response::decode(&mut answer, version)?)
    };
    exchange().map_err(|error| Error::NotReady(format!("{address}: {error}")))
}
