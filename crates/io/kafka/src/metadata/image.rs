//! The brokers, partitions and settings that the controllers' records add up to.
//!
//! The layouts are those in `common/metadata/` of Kafka's `kafka-metadata` jar. Other kinds of record are passed over.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Buf;
use kafka_protocol::messages::TopicName;
use uuid::Uuid;

use crate::REPLICAS_SYNCED_MIN;
use crate::admin::{BROKER_SETTINGS, Partition, Topology, VOTE_KEY, note_key};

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
const COPIES_KEY: &str = "min.insync.replicas";
const NO_LEADER_CHANGE: i32 = -2;

#[derive(Clone, Default)]
pub(crate) struct Image {
    /// How many records have changed it.
    pub revision: u64,
    /// What the broker that registered last supports: each feature's name, and its lowest and highest level.
    pub features: Vec<(String, i16, i16)>,
    /// If it began with a snapshot, the offset after that. A snapshot does not say who was unregistered.
    pub(super) snapshot_end: i64,
    brokers: BTreeMap<i32, Registration>,
    /// For each broker that has been unregistered, the epoch of its last process, or a later one.
    unregistered: BTreeMap<i32, i64>,
    topics: BTreeMap<Uuid, String>,
    partitions: BTreeMap<(Uuid, i32), PartitionState>,
    /// By the kind of their owner, its name, and their key.
    settings: BTreeMap<(i8, String, String), String>,
}

#[derive(Clone)]
struct Registration {
    /// An offset in the controllers' log.
    epoch: i64,
    /// In Kafka's words, not fenced.
    is_alive: bool,
    is_leaving: bool,
    disks: Vec<Uuid>,
    endpoints: Vec<Endpoint>,
    zone: Option<String>,
    /// If it is a placeholder, which has no address, the epoch of the last process that it displaced, or a later one.
    displaced: Option<i64>,
}

/// One of a broker's listeners.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Endpoint {
    pub listener: String,
    pub address: String,
    /// Kafka's number for its security protocol.
    pub protocol: i16,
}

impl Endpoint {
    /// Whether it has neither TLS nor a login.
    pub fn is_plain(&self) -> bool {
        self.protocol == 0
    }
}

impl Registration {
    fn process_epoch(&self) -> i64 {
        self.displaced.unwrap_or(self.epoch)
    }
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
    /// It rises with every change. Kafka calls it the partition's epoch.
    pub version: i32,
    /// It stays the same while no record can be acknowledged and no leader has a follower in sync.
    pub lull: i32,
    pub replicas: Vec<i32>,
    /// That of each replica.
    pub disks: Vec<Uuid>,
    pub in_sync: Vec<i32>,
    /// Those that left `in_sync` after it had become too small to acknowledge anything.
    pub eligible: Vec<i32>,
    /// Those that have synced every acknowledged record: all that have been in sync or eligible since a record could
    /// last be acknowledged. Kafka forgets each as it returns from a crash, and so does a snapshot.
    pub holders: BTreeSet<i32>,
    /// The last epoch in which a record could be acknowledged. A snapshot forgets it, which leaves 0.
    pub writable_epoch: i32,
    /// No record can have been acknowledged under this version, or any later one so far.
    pub unwritable_since: i32,
    /// Whom Kafka elects, whatever its log holds, once nobody is in sync or eligible.
    pub last_leader: Vec<i32>,
}

impl PartitionState {
    /// Also the name of its folder on a broker.
    pub fn name(&self) -> String {
        format!("{}-{}", self.topic, self.index)
    }

    /// The disk on which Kafka expects a replica, if it expects one. The first hundred ids name none.
    fn disk_of(&self, broker: i32) -> Option<Uuid> {
        let disk = self.disks.get(self.replicas.iter().position(|&id| id == broker)?)?;
        Some(*disk).filter(|disk| disk.as_u128() >= 100)
    }

    /// Brings `holders` up to date, for records that are acknowledged when they have this many `copies`.
    fn note_holders(&mut self, copies: usize) {
        if self.in_sync.len() >= copies {
            self.holders.clear();
            (self.writable_epoch, self.unwritable_since) = (self.epoch, self.version + 1);
        }
        self.holders.extend(self.in_sync.iter().chain(&self.eligible));
        self.holders.retain(|id| self.replicas.contains(id));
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
    /// With one partition, which is never compacted and syncs every append.
    #[cfg(test)]
    pub fn of(partition: PartitionState) -> Self {
        let setting = |key: &str, value: &str| ((TOPIC_SETTINGS, partition.topic.clone(), key.into()), value.into());
        let settings = [setting("cleanup.policy", "delete"), setting("flush.messages", "1")].into();
        Self { settings, partitions: [((partition.topic_id, partition.index), partition)].into(), ..Self::default() }
    }

    /// Applies the record with which a process registers, or a placeholder. It is not alive, and supports no feature.
    #[cfg(test)]
    pub fn enter(&mut self, broker: i32, epoch: i64, is_process: bool) {
        let listeners: &[u8] = if is_process { &[2, 1, 1, 0, 0, 0, 0, 0] } else { &[1] };
        let (kind, rest) = ([1, REGISTER_BROKER as u8, 0], [1, 0, 1, 0]);
        self.apply(&[&kind[..], &broker.to_be_bytes(), &[0; 16], &epoch.to_be_bytes(), listeners, &rest].concat())
            .unwrap();
    }

    /// Applies the record with which a broker is unregistered.
    #[cfg(test)]
    pub fn remove(&mut self, broker: i32) {
        self.apply(&[&[1, UNREGISTER_BROKER as u8, 0][..], &broker.to_be_bytes()].concat()).unwrap();
    }

    #[cfg(test)]
    pub fn set_note(&mut self, broker: i32, key: &str, note: &str) {
        self.settings.insert((BROKER_SETTINGS, String::new(), note_key(broker, key)), note.into());
    }

    #[cfg(test)]
    pub fn add(&mut self, partition: PartitionState) {
        self.partitions.insert((partition.topic_id, partition.index), partition);
    }

    /// Applies the record that changes the partition of [`Self::of`].
    #[cfg(test)]
    pub fn change(&mut self, leader: i32, in_sync: &[i32], eligible: &[i32]) {
        let list = |tag, ids: &[i32]| {
            let head = [tag, 1 + 4 * ids.len() as u8, 1 + ids.len() as u8];
            Vec::from_iter(head.into_iter().chain(ids.iter().flat_map(|id| id.to_be_bytes())))
        };
        let leader = if self.partitions().all(|it| it.leader == leader) { NO_LEADER_CHANGE } else { leader };
        let fields = [&[3][..], &list(0, in_sync), &[1, 4], &leader.to_be_bytes(), &list(6, eligible)].concat();
        self.apply(&[&[1, PARTITION_CHANGE as u8, 2][..], &[0; 20], &fields].concat()).unwrap();
    }

    #[cfg(test)]
    pub fn unfence(&mut self, broker: i32) {
        self.apply(&[&[1, UNFENCE_BROKER as u8, 0][..], &broker.to_be_bytes()].concat()).unwrap();
    }

    #[cfg(test)]
    pub fn set_vote(&mut self, watcher: i32, broker: i32, epoch: i64) {
        self.settings.insert((BROKER_SETTINGS, broker.to_string(), note_key(watcher, VOTE_KEY)), epoch.to_string());
    }

    pub fn is_registered(&self, broker: i32) -> bool {
        self.brokers.contains_key(&broker)
    }

    pub fn registered(&self) -> impl Iterator<Item = i32> {
        self.brokers.keys().copied()
    }

    pub fn broker_count(&self) -> usize {
        self.brokers.len()
    }

    pub fn is_alive(&self, broker: i32) -> bool {
        self.brokers.get(&broker).is_some_and(|it| it.is_alive)
    }

    /// Whether a broker is alive, has a process, and has not asked to shut down.
    pub fn is_serving(&self, broker: i32) -> bool {
        self.brokers.get(&broker).is_some_and(|it| it.is_alive && !it.is_leaving && it.displaced.is_none())
    }

    /// A broker's listener of this name, or else its first.
    pub fn endpoint(&self, broker: i32, listener: &str) -> Option<&Endpoint> {
        let endpoints = self.endpoints(broker);
        endpoints.iter().find(|it| it.listener.eq_ignore_ascii_case(listener)).or(endpoints.first())
    }

    pub fn endpoints(&self, broker: i32) -> &[Endpoint] {
        self.brokers.get(&broker).map_or(&[], |it| &it.endpoints)
    }

    /// Negative if it is not registered.
    pub fn broker_epoch(&self, broker: i32) -> i64 {
        self.brokers.get(&broker).map_or(-1, |it| it.epoch)
    }

    /// Whether Kafka would let a replica be in sync and lead, as it is registered now, once it was alive.
    pub fn could_lead(&self, broker: i32, partition: &PartitionState) -> bool {
        let has_disk = |it: &Registration| partition.disk_of(broker).is_none_or(|disk| it.disks.contains(&disk));
        self.brokers.get(&broker).is_some_and(|it| !it.is_leaving && has_disk(it))
    }

    pub fn is_placeholder(&self, broker: i32) -> bool {
        self.brokers.get(&broker).is_some_and(|it| it.displaced.is_some())
    }

    /// Whether a broker is a process that registered at or after this offset, and with this disk if that is known.
    pub fn is_process(&self, broker: i32, since: i64, disk: Option<Uuid>) -> bool {
        let has_disk = |it: &Registration| disk.is_none_or(|disk| it.disks.contains(&disk));
        self.brokers.get(&broker).is_some_and(|it| it.displaced.is_none() && it.epoch >= since && has_disk(it))
    }

    /// Whether a placeholder has displaced a process that registered at or after this offset of the controllers' log.
    pub fn is_displaced(&self, broker: i32, since: i64) -> bool {
        self.brokers.get(&broker).and_then(|it| it.displaced).is_some_and(|epoch| epoch >= since)
    }

    /// Whether a process that registered at or after this offset may have been unregistered, with none in its place.
    pub fn is_unregistered(&self, broker: i32, since: i64) -> bool {
        let epoch = self.unregistered.get(&broker).copied().unwrap_or(self.snapshot_end - 1);
        !self.is_registered(broker) && epoch >= since
    }

    /// Those on which Kafka expects a broker's replicas.
    pub fn disks_in_use(&self, broker: i32) -> Vec<Uuid> {
        BTreeSet::from_iter(self.partitions().filter_map(|partition| partition.disk_of(broker))).into_iter().collect()
    }

    pub fn partitions(&self) -> impl Iterator<Item = &PartitionState> {
        self.partitions.values()
    }

    pub fn held_by(&self, broker: i32) -> impl Iterator<Item = &PartitionState> {
        self.partitions.values().filter(move |partition| partition.replicas.contains(&broker))
    }

    pub fn topology(&self) -> Topology {
        Topology {
            alive: self.brokers.keys().copied().filter(|&id| self.is_alive(id) && !self.is_placeholder(id)).collect(),
            zones: self.brokers.iter().filter_map(|(&id, it)| Some((id, it.zone.clone()?))).collect(),
            partitions: self.partitions.values().map(PartitionState::summary).collect(),
        }
    }

    /// What has been posted about a broker with [`crate::admin::Quorum::post`].
    pub fn note(&self, broker: i32, key: &str) -> Option<&str> {
        self.setting(BROKER_SETTINGS, "", &note_key(broker, key))
    }

    /// The names of the settings that all brokers share.
    pub fn shared_settings(&self) -> impl Iterator<Item = &str> {
        let shared = self.settings.keys().filter(|(kind, owner, _)| *kind == BROKER_SETTINGS && owner.is_empty());
        shared.map(|(_, _, name)| name.as_str())
    }

    /// The epoch of the broker's process that a watcher has [voted](crate::admin::Quorum::vote) against.
    pub fn vote(&self, watcher: i32, broker: i32) -> Option<i64> {
        self.setting(BROKER_SETTINGS, &broker.to_string(), &note_key(watcher, VOTE_KEY))?.parse().ok()
    }

    /// A broker's partitions that are set up as Tidewater's logs are: they sync every append, and have a replica to spare.
    pub fn logs(&self, broker: i32) -> impl Iterator<Item = &PartitionState> {
        let is_synced = |it: &PartitionState| self.setting(TOPIC_SETTINGS, &it.topic, "flush.messages") == Some("1");
        self.held_by(broker).filter(move |it| it.replicas.len() > REPLICAS_SYNCED_MIN && is_synced(it))
    }

    /// How many replicas have a record before it is acknowledged.
    pub fn copies(&self, partition: &PartitionState) -> usize {
        let chosen = self.setting(TOPIC_SETTINGS, &partition.topic, COPIES_KEY).or(self.setting(
            BROKER_SETTINGS,
            "",
            COPIES_KEY,
        ));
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
            UNREGISTER_BROKER => {
                let gone = self.brokers.remove_entry(&record.int()?);
                self.unregistered.extend(gone.map(|(id, registration)| (id, registration.process_epoch())));
            }
            FENCE_BROKER | UNFENCE_BROKER => self.brokers.get_mut(&record.int()?)?.is_alive = kind == UNFENCE_BROKER,
            BROKER_CHANGE => self.change_broker(record)?,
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
                self.change_setting(key, record.text()?);
            }
            _ => return Some(()),
        }
        self.revision += 1;
        Some(())
    }

    fn change_setting(&mut self, key: (i8, String, String), value: Option<String>) {
        let is_about_copies = key.2 == COPIES_KEY;
        match value {
            Some(value) => self.settings.insert(key, value),
            None => self.settings.remove(&key),
        };
        if is_about_copies {
            let copies = Vec::from_iter(self.partitions().map(|partition| self.copies(partition)));
            self.partitions.values_mut().zip(copies).for_each(|(partition, copies)| partition.note_holders(copies));
        }
    }

    fn register(&mut self, mut record: Fields, version: u32) -> Option<()> {
        let id = record.int()?;
        let _migration_and_incarnation = record.take(usize::from(version >= 2) + 16)?;
        let (epoch, listeners) = (record.0.try_get_i64().ok()?, record.count()?);
        let endpoints = (0..listeners).map(|_| record.endpoint()).collect::<Option<_>>()?;
        self.features.clear();
        for _feature in 0..record.count()? {
            self.features.push((record.text()??, record.0.try_get_i16().ok()?, record.0.try_get_i16().ok()?));
            record.tagged()?;
        }
        let (zone, is_alive, is_leaving) = (record.text()?, record.byte()? == 0, version >= 1 && record.byte()? != 0);
        let disks = record.tagged()?.get_mut(&0).and_then(Fields::uuids).unwrap_or_default();
        let before = self.brokers.get(&id).map_or(epoch, Registration::process_epoch);
        let displaced = (listeners == 0).then_some(before);
        self.brokers.insert(id, Registration { epoch, is_alive, is_leaving, disks, endpoints, zone, displaced });
        Some(())
    }

    fn change_broker(&mut self, mut record: Fields) -> Option<()> {
        let (broker, _epoch) = (self.brokers.get_mut(&record.int()?)?, record.take(8)?);
        for (tag, mut value) in record.tagged()? {
            match (tag, value.0) {
                // That is no change, or an empty list.
                (_, [0]) | (2, [1]) => {}
                (0, _) => broker.is_alive = value.byte()? < 0,
                (1, _) => broker.is_leaving = true,
                (2, _) => broker.disks = value.uuids()?,
                _ => {}
            }
        }
        Some(())
    }

    fn add_partition(&mut self, mut record: Fields, version: u32) -> Option<()> {
        let (index, topic_id, replicas, in_sync) = (record.int()?, record.uuid()?, record.ids()?, record.ids()?);
        let _leaving_and_joining = (record.ids()?, record.ids()?);
        let (leader, epoch, changes) = (record.int()?, record.int()?, record.int()?);
        let disks = if version >= 1 { record.uuids()? } else { Vec::new() };
        let mut tagged = record.tagged()?;
        let [eligible, last_leader] = [1, 2].map(|tag| tagged.get_mut(&tag).and_then(Fields::ids).unwrap_or_default());
        let topic = self.topics.get(&topic_id)?.clone();
        let mut state = PartitionState {
            topic,
            topic_id,
            index,
            leader,
            epoch,
            version: changes,
            lull: changes,
            replicas,
            disks,
            in_sync,
            eligible,
            holders: BTreeSet::new(),
            writable_epoch: 0,
            unwritable_since: changes,
            last_leader,
        };
        state.note_holders(self.copies(&state));
        self.partitions.insert((topic_id, index), state);
        Some(())
    }

    fn change_partition(&mut self, mut record: Fields) -> Option<()> {
        let (index, topic_id) = (record.int()?, record.uuid()?);
        let copies = self.copies(self.partitions.get(&(topic_id, index))?);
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
                8 => state.disks = value.uuids()?,
                _ => {}
            }
        }
        state.version += 1;
        state.note_holders(copies);
        let has_real_leader = self.brokers.get(&state.leader).is_some_and(|it| it.displaced.is_none());
        if state.in_sync.len() > 1 || copies == 1 && has_real_leader {
            state.lull = state.version;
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

    fn uuids(&mut self) -> Option<Vec<Uuid>> {
        (0..self.count()?).map(|_| self.uuid()).collect()
    }

    fn endpoint(&mut self) -> Option<Endpoint> {
        let listener = self.text()??;
        let address = format!("{}:{}", self.text()??, self.0.try_get_u16().ok()?);
        let protocol = self.0.try_get_i16().ok()?;
        self.tagged().map(|_| Endpoint { listener, address, protocol })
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
