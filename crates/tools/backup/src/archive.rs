//! A backup where it is kept: in a folder, or under a prefix on S3.
//!
//! | | |
//! |---|---|
//! | `manifests/NUMBER-RUN/manifest` | What the backup is, and the SHA-256 of each of its objects. It is written last |
//! | `backup-RUN/checkpoint/` | The graph and the ids seen |
//! | `backup-RUN/records/`, `backup-RUN/imports/` | The log since, and the chunks that it names |
//! | `backup-RUN/indexes/` | The indexes of imported files |
//! | `backup-RUN/settings.toml`, `backup-RUN/model.json` | The `[engine]` settings, and the model if there is one |
//! | `backup-RUN/time` | With a window, the last time that the cluster's clocks agreed on |
//! | `backup-RUN/window-end.json` | With a window, where that ended, unless the backup stops short of the log's end |
//! | `backup-RUN/rules.json` | The stored rules, if there are any |
//! | `backup-RUN/past/` | The gateway's cases and snapshots |
//! | `backup-RUN/lost-writes.json` | The positions at which the log has lost acknowledged writes, if it has |
//! | `backup-RUN/inheritance` | In a rebuild's backup, what the new control log takes over |
//! | `backup-RUN/backups-begun.json` | There too, which backups the rebuilt cluster's may replace |
//!
//! No name is ever given two contents, and the manifest with the highest number counts. So a backup that is being replaced
//! stays whole until the new one is, and a request that a frozen server carries out late spoils nothing.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_cluster::log::Segment;
use tidewater_host::{Store, StoreError};
use tidewater_model::format::{Format, FormatError};
use tidewater_model::hash::{Digest, checksum};
use tidewater_model::{BulkChunk, ClusterId, Omission, Position, Record, Superstep, Time};
use tidewater_protocol::control::{Cause, Checkpoint, PAST_PREFIX, SwitchOff};
use tidewater_settings::Written;
use tidewater_storage::{StoreSpec, open_store};
use tidewater_worker::Sequencer;
use tidewater_worker::checkpoint::portable;

use super::checksums::Checksums;
use super::succession::ADVICE;

const MANIFEST: Format = Format { name: "backup's manifest", tag: *b"TWbk", version: 3 };
const MANIFESTS: &str = "manifests";
/// Where earlier releases put every manifest.
const UNNUMBERED_MANIFEST: &str = "manifest";
/// The object with the `[engine]` settings.
pub const SETTINGS: &str = "settings.toml";
/// The object with the stored rules.
pub const RULES: &str = "rules.json";
/// The object that says where the window ended.
pub const WINDOW_END: &str = "window-end.json";
/// The object with the model, if the cluster had one.
pub const MODEL: &str = "model.json";
/// The object with the last time that the clocks agreed on.
pub const TIME: &str = "time";
/// The object with the positions at which the log had lost acknowledged writes, if it had.
pub const LOST_WRITES: &str = "lost-writes.json";
/// The object with what a rebuilt cluster's control log takes over.
pub const INHERITANCE: &str = "inheritance";
pub(crate) const BACKUPS_BEGUN: &str = "backups-begun.json";
pub(crate) const OBJECTS_AT_ONCE: usize = 8;
const ATTEMPTS: u32 = 5;

/// It has none of the engine's own types, so that a change to those leaves old backups readable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The cluster that it was taken of.
    pub cluster: ClusterId,
    /// The same log makes another graph under another window, so a restore must have the same one.
    pub window: Option<Time>,
    /// The highest superstep when it was begun.
    pub superstep: Superstep,
    /// The last position that it holds.
    pub cutoff: Position,
    /// Without one, its log begins at position 1.
    pub saved: Option<Saved>,
    /// The positions that it lacks.
    pub skipped: BTreeMap<Position, Omission>,
    /// The programs that the cluster had switched off.
    pub switched_off: Vec<SwitchedOff>,
    /// The folder that its objects are in.
    pub run: String,
    /// The digest of each object, by its name in that folder.
    pub objects: BTreeMap<String, Digest>,
}

/// A program that is off, and why.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwitchedOff {
    program: String,
    cause: String,
    detail: String,
}

impl From<SwitchOff> for SwitchedOff {
    fn from(SwitchOff { program, cause, detail }: SwitchOff) -> Self {
        Self { program, cause: cause.name().into(), detail }
    }
}

impl From<&SwitchedOff> for SwitchOff {
    fn from(off: &SwitchedOff) -> Self {
        let cause = Cause::ALL.into_iter().find(|cause| cause.name() == off.cause);
        Self { program: off.program.clone(), cause: cause.unwrap_or(Cause::Order), detail: off.detail.clone() }
    }
}

/// A backup's checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    workers: Vec<String>,
    base: u64,
    head: u64,
    /// The last position that it holds.
    pub cutoff: Position,
}

impl Saved {
    pub(crate) fn of(checkpoint @ Checkpoint { base, head, cutoff, .. }: &Checkpoint) -> Self {
        let workers = checkpoint.names_by_rank();
        Self { workers, base: *base, head: *head, cutoff: *cutoff }
    }

    pub(crate) fn in_cluster(&self, cluster: ClusterId) -> Checkpoint {
        Checkpoint::restored(cluster, &self.workers, self.base..=self.head, self.cutoff)
    }
}

pub(crate) fn checkpoint_name(name: &str) -> String {
    format!("checkpoint/{name}")
}

pub(crate) fn segment_name(first: Position) -> String {
    format!("records/{first}")
}

pub(crate) fn chunk_name(chunk: &BulkChunk) -> String {
    format!("imports/{}", chunk.digest)
}

pub(crate) fn index_name(name: &str) -> String {
    format!("indexes/{name}")
}

/// The manifests that a place had at one time.
#[derive(Default)]
pub struct Occupant {
    /// In order. All but the last are left over from replacements that were interrupted, or were written late.
    keys: Vec<String>,
    /// The last as it is stored, sound or not.
    stored: Option<Bytes>,
    /// The digest of the one that an earlier release wrote. Whichever replaces that has it in its name.
    unnumbered: Option<Digest>,
    /// The last numbered one, if an earlier release has written after it. That release has not seen it, so it stands too.
    unseen: Option<Box<Occupant>>,
}

impl Occupant {
    /// `None` if there is no backup.
    pub fn digest(&self) -> Option<Digest> {
        self.stored.as_deref().map(Digest::of)
    }

    /// Each backup that a new one would delete and that no other has replaced, last first.
    pub fn each(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.unseen.as_deref())
    }

    /// `None` if no build could restore from the place.
    pub fn sound_manifest(&self, place: &Written<StoreSpec>) -> Result<Option<Manifest>> {
        match self.stored.as_deref().map(|stored| MANIFEST.decode(stored)) {
            Some(Ok(manifest)) => Ok(Some(manifest)),
            None | Some(Err(FormatError::Foreign(_) | FormatError::Checksum(_))) => Ok(None),
            Some(Err(error)) => bail!(
                "the backup in {place} is whole, and may hold updates that this one would lack, but {error}; {ADVICE}"
            ),
        }
    }

    pub(crate) fn is_of_earlier_release(&self) -> bool {
        self.keys.last().is_some_and(|key| key == UNNUMBERED_MANIFEST)
    }

    /// The clock puts it above a failed run's manifest too, which may yet arrive.
    fn next_key(&self, run: &str) -> String {
        let last = self.keys.iter().filter_map(|key| number_of(key)).max().unwrap_or(0);
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let replaces = self.unnumbered.map(|digest| format!("-replaces-{digest}")).unwrap_or_default();
        format!("{MANIFESTS}/{:020}-{run}{replaces}/{UNNUMBERED_MANIFEST}", now.max(last + 1))
    }
}

/// `None` for a file that is no numbered manifest, such as one that a file manager has left.
fn number_of(key: &str) -> Option<u128> {
    let [MANIFESTS, name, UNNUMBERED_MANIFEST] = Vec::from_iter(key.split('/'))[..] else { return None };
    name.split_once('-')?.0.parse().ok()
}

/// A place for one backup.
pub struct Archive {
    store: Arc<dyn Store>,
    /// As the user wrote it.
    pub place: Written<StoreSpec>,
}

impl Archive {
    /// A folder is made if need be, for its owner alone, since a backup holds every call.
    pub fn create(place: Written<StoreSpec>) -> Result<Self> {
        if let StoreSpec::Folder(folder) = &*place {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
            made.with_context(|| format!("cannot use {place} as the folder of a backup"))?;
        }
        Self::open(place)
    }

    /// A place that exists already.
    pub fn open(place: Written<StoreSpec>) -> Result<Self> {
        if let StoreSpec::Folder(folder) = &*place {
            ensure!(folder.is_dir(), "there is no backup in {place}, which is not a folder");
        }
        Ok(Self { store: open_store(&place, &tokio::runtime::Handle::current())?, place })
    }

    /// What is here now.
    pub async fn occupant(&self) -> Result<Occupant> {
        let look = async || {
            let unnumbered = match self.store.contains(UNNUMBERED_MANIFEST).await? {
                true => Some(Digest::of(&self.store.get(UNNUMBERED_MANIFEST).await?)),
                false => None,
            };
            let keys = self.manifest_keys(unnumbered).await?;
            let Some(last) = keys.last() else { return Ok(Occupant::default()) };
            let unseen = match keys.iter().nth_back(1).filter(|_| last == UNNUMBERED_MANIFEST) {
                Some(key) => {
                    let stored = Some(self.store.get(key).await?);
                    Some(Box::new(Occupant { keys: vec![key.clone()], stored, ..Occupant::default() }))
                }
                None => None,
            };
            Ok(Occupant { stored: Some(self.store.get(last).await?), keys, unnumbered, unseen })
        };
        persist(look).await.with_context(|| format!("cannot read {}", self.place))
    }

    async fn manifest_keys(&self, unnumbered: Option<Digest>) -> Result<Vec<String>, StoreError> {
        let mut keys = self.store.list(MANIFESTS).await?;
        keys.retain(|key| number_of(key).is_some());
        keys.sort();
        if let Some(digest) = unnumbered {
            // An earlier release does not see numbered manifests, so it may have written after them.
            let is_later = keys.last().is_none_or(|numbered| !numbered.contains(&digest.to_string()));
            keys.insert(if is_later { keys.len() } else { 0 }, UNNUMBERED_MANIFEST.into());
        }
        Ok(keys)
    }

    pub(crate) async fn put(&self, run: &str, name: &str, object: Bytes) -> Result<()> {
        let key = format!("{run}/{name}");
        let outcome = persist(async || self.store.put(&key, object.clone()).await).await;
        outcome.with_context(|| format!("cannot write to {}", self.place))
    }

    /// Makes these objects the backup that is here, and then deletes those that it has `replaced`.
    pub async fn commit(&self, manifest: &Manifest, replaced: &Occupant) -> Result<()> {
        let (place, key, stored) = (&self.place, replaced.next_key(&manifest.run), MANIFEST.encode(manifest));
        if self.occupant().await?.keys.last().is_some_and(|last| !replaced.keys.contains(last)) {
            self.discard(&manifest.run).await;
            bail!("another backup has been written to {place} meanwhile");
        }
        // A put that seems to have failed may yet be carried out, so from here on the run's objects stay.
        let putting = async || {
            self.store.put(&key, stored.clone()).await?;
            self.store.get(&key).await
        };
        let found = persist(putting).await.with_context(|| format!("cannot write to {place}"))?;
        ensure!(found == stored, "the manifest in {place} did not read back as it was written");
        for key in &replaced.keys {
            let Ok(old) = self.store.get(key).await else { continue };
            if let (Ok(()), Ok(old)) = (self.store.delete(key).await, MANIFEST.decode::<Manifest>(&old)) {
                self.discard(&old.run).await;
            }
        }
        Ok(())
    }

    /// Deletes the objects of a run that no manifest which counts will ever name, as far as it can.
    pub async fn discard(&self, run: &str) {
        let keys = stream::iter(self.store.list(run).await.unwrap_or_default());
        keys.for_each_concurrent(OBJECTS_AT_ONCE, async |key| drop(self.store.delete(&key).await)).await;
    }

    /// The backup that is here, once all of it has been read and found sound.
    pub async fn read(self) -> Result<Backup> {
        let place = self.place.clone();
        let stored = self.occupant().await?.stored;
        let stored = stored.with_context(|| format!("there is no finished backup in {place}: it has no manifest"))?;
        let checking = async {
            let manifest = MANIFEST.decode(&stored)?;
            let log = self.check(&manifest).await?;
            anyhow::Ok(Backup { archive: self, digest: Digest::of(&stored), manifest, log })
        };
        checking.await.with_context(|| format!("the backup in {place} cannot be used"))
    }

    /// Reads every object, and finds that together they are a checkpoint and each record after it.
    pub(crate) async fn check(&self, manifest: &Manifest) -> Result<LogParts> {
        let mut sequencer = Sequencer::default();
        if let Some(saved) = &manifest.saved {
            let checkpoint = saved.in_cluster(manifest.cluster);
            let get = async |name: &str| self.get(manifest, &checkpoint_name(name)).await;
            let check =
                async |name: &str| anyhow::Ok(portable::take_in(&checkpoint, name, &get(name).await?).map(drop)?);
            stream::iter(manifest.checkpoint_names().map(Ok)).try_for_each_concurrent(OBJECTS_AT_ONCE, check).await?;
            sequencer = portable::read_sequencer(&checkpoint, &get(&checkpoint.sequencer_name()).await?)?;
        }
        let mut position = manifest.saved_cutoff();
        let mut log =
            LogParts { checksums: Checksums::after(position, sequencer.log_checksum()), ..LogParts::default() };
        while position < manifest.cutoff {
            let first = position + 1;
            log.segments.push(first);
            for bytes in Segment::decode(first, &self.get(manifest, &segment_name(first)).await?)?.records {
                position += 1;
                let checksum = checksum(0, &bytes);
                sequencer.reach(position, checksum);
                let record = Record::decode(&bytes)?;
                log.checksums.push((!matches!(record, Record::Omitted(_))).then_some(checksum));
                if let Record::Bulk(chunk) = record {
                    chunk.unpack(&self.get(manifest, &chunk_name(&chunk)).await?)?;
                    log.chunks.push(chunk);
                }
            }
        }
        log.checksum = sequencer.log_checksum();
        // Those in no folder are not listed by name, so that a new one cannot be forgotten.
        for name in manifest.objects.keys().filter(|name| !name.contains('/') || name.starts_with(PAST_PREFIX)) {
            self.get(manifest, name).await?;
        }
        let check = async |name| self.get(manifest, &index_name(name)).await.map(drop);
        stream::iter(manifest.index_names().map(Ok)).try_for_each_concurrent(OBJECTS_AT_ONCE, check).await?;
        Ok(log)
    }

    pub(crate) async fn get(&self, manifest: &Manifest, name: &str) -> Result<Bytes> {
        let key = format!("{}/{name}", manifest.run);
        let digest = manifest.objects.get(name).with_context(|| format!("its manifest does not list {key}"))?;
        let object = match persist(async || self.store.get(&key).await).await {
            Err(StoreError::Missing(_)) => anyhow::bail!("{key} is missing"),
            object => object?,
        };
        ensure!(Digest::of(&object) == *digest, "{key} is damaged: its checksum does not match");
        Ok(object)
    }
}

impl Manifest {
    /// The cutoff of its checkpoint, or 0 if it has none.
    pub fn saved_cutoff(&self) -> Position {
        self.saved.as_ref().map_or(0, |saved| saved.cutoff)
    }

    /// What the store calls the segments of files' indexes.
    pub fn index_names(&self) -> impl Iterator<Item = &str> {
        self.objects.keys().filter_map(|name| name.strip_prefix(&index_name("")))
    }

    /// What the checkpoint itself calls its objects.
    pub fn checkpoint_names(&self) -> impl Iterator<Item = &str> {
        self.objects.keys().filter_map(|name| name.strip_prefix(&checkpoint_name("")))
    }
}

/// What a backup's log is made of.
#[derive(Default)]
pub(crate) struct LogParts {
    /// The first position of each segment.
    pub segments: Vec<Position>,
    pub chunks: Vec<BulkChunk>,
    /// The running checksum that a leader will have at its end.
    pub checksum: u64,
    pub checksums: Checksums,
}

/// A backup that has been checked.
pub struct Backup {
    archive: Archive,
    /// Of the manifest, and so of everything.
    pub digest: Digest,
    /// What it holds.
    pub manifest: Manifest,
    pub(crate) log: LogParts,
}

impl Backup {
    /// It is checked again, in case the backup has changed since.
    pub async fn get(&self, name: &str) -> Result<Bytes> {
        let outcome = self.archive.get(&self.manifest, name).await;
        outcome.with_context(|| format!("the backup in {} cannot be used", self.archive.place))
    }

    /// The same for an object that not every backup has.
    pub async fn get_if_listed(&self, name: &str) -> Result<Option<Bytes>> {
        if self.manifest.objects.contains_key(name) { self.get(name).await.map(Some) } else { Ok(None) }
    }
}

/// Rides out a brief outage of a store.
pub async fn persist<T>(call: impl AsyncFn() -> Result<T, StoreError>) -> Result<T, StoreError> {
    for attempt in 1..ATTEMPTS {
        match call().await {
            Err(StoreError::Unavailable(_)) => tokio::time::sleep(Duration::from_millis(100 << attempt)).await,
            outcome => return outcome,
        }
    }
    call().await
}
