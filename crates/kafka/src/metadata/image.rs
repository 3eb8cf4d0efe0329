//! The brokers, partitions and settings that the controllers' records add up to.
//!
//! The layouts are those in `common/metadata/` of Kafka's `kafka-metadata` jar. Other kinds of record are passed over.

use std::collections::BTreeMap;

use bytes::Buf;
use kafka_protocol::messages::TopicName;
use uuid::Uuid;

use crate::REPLICAS_SYNCED_MIN;
use crate::admin::{BROKER_SETTINGS, Partition, Topology, note_key};

const REGISTER_BROKER: u32 = 0;
const UNREGISTER_BROKER: u32 = 1;
const TOPIC: u32 = 2;
const PARTITION: u32 = 3;
const SETTING: u32 = 4;
const PARTITION_CHANGE: u32 = 5;
const FENCE_BROKER: u32 = 7;
const UNFENCE_BROKER: u32 = 8;
const REMOVE_TOPIC: u32 = 9;
const BROKER_CHANGE: u32 = 17;

const TOPIC_SETTINGS: i8 = 2;
const NO_LEADER_CHANGE: i32 = -2;

#[derive(Clone, Default)]
pub(crate) struct Image {
    /// How many records have changed it.
    pub revision: u64,
    /// Each registered broker, and whether it is alive: in Kafka's words, not fenced.
    brokers: BTreeMap<i32, bool>,
    topics: BTreeMap<Uuid, String>,
    partitions: BTreeMap<(Uuid, i32), PartitionState>,
    /// By the kind of their owner, its name, and their key.
    settings: BTreeMap<(i8, String, String), String>,
}

#[derive(Clone, Default)]
pub(crate) struct PartitionState {
    pub topic: String,
    pub topic_id: Uuid,
    pub index: i32,
    /// Negative if it has none.
    pub leader: i32,
    /// It also rises when the partition loses its leader.
    pub epoch: i32,
    pub replicas: Vec<i32>,
    pub in_sync: Vec<i32>,
    /// Those that left `in_sync` after it had become too small to acknowledge anything.
    pub eligible: Vec<i32>,
    /// Whom Kafka elects, whatever its log holds, once nobody is in sync or eligible.
    pub last_leader: Vec<i32>,
}

impl PartitionState {
    /// Also the name of its folder on a broker.
    pub fn name(&self) -> String {
        format!("{}-{}", self.topic, self.index)
    }

    pub fn summary(&self) -> Partition {
        Partition {
            topic: TopicName(self.topic.clone().into()),
            index: self.index,
            has_leader: self.leader >= 0,
            leader: self.leader,
            replicas: self.replicas.clone(),
            in_sync: self.in_sync.clone(),
        }
    }
}

impl Image {
    pub fn is_registered(&self, broker: i32) -> bool {
        self.brokers.contains_key(&broker)
    }

    pub fn broker_count(&self) -> usize {
        self.brokers.len()
    }

    pub fn is_alive(&self, broker: i32) -> bool {
        self.brokers.get(&broker) == Some(&true)
    }

    pub fn held_by(&self, broker: i32) -> impl Iterator<Item = &PartitionState> {
        self.partitions.values().filter(move |partition| partition.replicas.contains(&broker))
    }

    pub fn topology(&self) -> Topology {
        Topology {
            alive: self.brokers.keys().copied().filter(|&id| self.is_alive(id)).collect(),
            partitions: self.partitions.values().map(PartitionState::summary).collect(),
        }
    }

    /// What has been posted about a broker with [`crate::admin::Quorum::post`].
    pub fn note(&self, broker: i32, key: &str) -> Option<&str> {
        self.setting(BROKER_SETTINGS, "", &note_key(broker, key))
    }

    /// How many replicas have a record before it is acknowledged.
    pub fn copies(&self, partition: &PartitionState) -> usize {
        let key = "min.insync.replicas";
        let chosen = self.setting(TOPIC_SETTINGS, &partition.topic, key).or(self.setting(BROKER_SETTINGS, "", key));
        chosen.and_then(|text| text.parse().ok()).unwrap_or(REPLICAS_SYNCED_MIN).min(partition.replicas.len())
    }

    /// Whether its offsets are sure to have no gaps.
    pub fn is_dense(&self, partition: &PartitionState) -> bool {
        self.setting(TOPIC_SETTINGS, &partition.topic, "cleanup.policy") == Some("delete")
    }

    fn setting(&self, kind: i8, owner: &str, key: &str) -> Option<&str> {
        self.settings.get(&(kind, owner.into(), key.into())).map(String::as_str)
    }

    /// Gives nothing if the record cannot be understood.
    pub(super) fn apply(&mut self, record: &[u8]) -> Option<()> {
        let mut record = Fields(record);
        let (_frame, kind, version) = (record.varint()?, record.varint()?, record.varint()?);
        match kind {
            REGISTER_BROKER => self.register(record, version)?,
            UNREGISTER_BROKER => _ = self.brokers.remove(&record.int()?),
            FENCE_BROKER | UNFENCE_BROKER => _ = self.brokers.insert(record.int()?, kind == UNFENCE_BROKER),
            BROKER_CHANGE => {
                let (id, _epoch) = (record.int()?, record.take(8)?);
                if let Some(change) = record.tagged()?.get_mut(&0).and_then(Fields::byte).filter(|&it| it != 0) {
                    self.brokers.insert(id, change < 0);
                }
            }
            TOPIC => {
                let name = record.text()??;
                self.topics.insert(record.uuid()?, name);
            }
            REMOVE_TOPIC => {
                let id = record.uuid()?;
                let name = self.topics.remove(&id)?;
                self.partitions.retain(|(topic, _), _| *topic != id);
                self.settings.retain(|(kind, owner, _), _| (*kind, owner) != (TOPIC_SETTINGS, &name));
            }
            PARTITION => self.add_partition(record, version)?,
            PARTITION_CHANGE => self.change_partition(record)?,
            SETTING => {
                let key = (record.byte()?, record.text()??, record.text()??);
                match record.text()? {
                    Some(value) => self.settings.insert(key, value),
                    None => self.settings.remove(&key),
                };
            }
            _ => return Some(()),
        }
        self.revision += 1;
        Some(())
    }

    fn register(&mut self, mut record: Fields, version: u32) -> Option<()> {
        let id = record.int()?;
        let _migration_incarnation_and_epoch = record.take(usize::from(version >= 2) + 16 + 8)?;
        for _listener in 0..record.count()? {
            let _name_host_port_and_protocol = (record.text()?, record.text()?, record.take(4)?, record.tagged()?);
        }
        for _feature in 0..record.count()? {
            let _name_and_versions = (record.text()?, record.take(4)?, record.tagged()?);
        }
        let (_rack, is_fenced) = (record.text()?, record.byte()? != 0);
        self.brokers.insert(id, !is_fenced);
        Some(())
    }

    fn add_partition(&mut self, mut record: Fields, version: u32) -> Option<()> {
        let (index, topic_id, replicas, in_sync) = (record.int()?, record.uuid()?, record.ids()?, record.ids()?);
        let _leaving_and_joining = (record.ids()?, record.ids()?);
        let (leader, epoch, _partition_epoch) = (record.int()?, record.int()?, record.int()?);
        if version >= 1 {
            let disks = record.count()?;
            record.take(16 * disks)?;
        }
        let mut tagged = record.tagged()?;
        let [eligible, last_leader] = [1, 2].map(|tag| tagged.get_mut(&tag).and_then(Fields::ids).unwrap_or_default());
        let topic = self.topics.get(&topic_id)?.clone();
        let state = PartitionState { topic, topic_id, index, leader, epoch, replicas, in_sync, eligible, last_leader };
        self.partitions.insert((topic_id, index), state);
        Some(())
    }

    fn change_partition(&mut self, mut record: Fields) -> Option<()> {
        let (index, topic_id) = (record.int()?, record.uuid()?);
        let state = self.partitions.get_mut(&(topic_id, index))?;
        for (tag, mut value) in record.tagged()? {
            match tag {
                0 => state.in_sync = value.ids()?,
                1 => match value.int()? {
                    NO_LEADER_CHANGE => {}
                    leader => (state.leader, state.epoch) = (leader, state.epoch + 1),
                },
                2 => state.replicas = value.ids()?,
                6 => state.eligible = value.ids()?,
                7 => state.last_leader = value.ids()?,
                _ => {}
            }
        }
        Some(())
    }
}

/// What is left of a record, in the compact encoding of Kafka's protocol.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn take(&mut self, bytes: usize) -> Option<&'a [u8]> {
        self.0.split_off(..bytes)
    }

    fn byte(&mut self) -> Option<i8> {
        self.0.try_get_i8().ok()
    }

    fn int(&mut self) -> Option<i32> {
        self.0.try_get_i32().ok()
    }

    fn uuid(&mut self) -> Option<Uuid> {
        Uuid::from_slice(self.take(16)?).ok()
    }

    fn varint(&mut self) -> Option<u32> {
        let length = self.0.iter().take(5).position(|byte| byte & 0x80 == 0)? + 1;
        Some(self.take(length)?.iter().rev().fold(0, |number, byte| number << 7 | u32::from(byte & 0x7f)))
    }

    fn count(&mut self) -> Option<usize> {
        Some(self.varint()?.saturating_sub(1) as usize)
    }

    fn ids(&mut self) -> Option<Vec<i32>> {
        (0..self.count()?).map(|_| self.int()).collect()
    }

    /// A string, which may be null.
    fn text(&mut self) -> Option<Option<String>> {
        let Some(length) = self.varint()?.checked_sub(1) else { return Some(None) };
        Some(Some(String::from_utf8_lossy(self.take(length as usize)?).into()))
    }

    /// The optional fields with which every structure ends. Those that have their default value are left out.
    fn tagged(&mut self) -> Option<BTreeMap<u32, Self>> {
        let field = |this: &mut Self| {
            let (tag, length) = (this.varint()?, this.varint()?);
            Some((tag, Self(this.take(length as usize)?)))
        };
        (0..self.varint()?).map(|_| field(self)).collect()
    }
}
