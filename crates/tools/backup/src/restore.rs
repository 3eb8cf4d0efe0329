//! A new cluster from a backup, before any node runs.
//!
//! One control record says that a restore has begun, and no epoch can be claimed after it. All of the backup is then put
//! into the store under the new identity, and a second record adopts it. The update log gets one record, which
//! says that it is not a whole history.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use std::convert::Infallible;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::{Segment, first_appended};
use tidewater_compute::Catalog;
use tidewater_host::{LogError, Store, StoreError};
use tidewater_model::{ClusterId, FileIndex, Position, Record, Time};
use tidewater_past::better_copy;
use tidewater_programs::ModelFile;
use tidewater_protocol::control::{
    BackupsBegun, ControlRecord, ControlState, Declaration, Inheritance, PAST_PREFIX, Restoration, StoredRules,
    TimeNote,
};
use tidewater_protocol::store::checkpoint_keys;
use tidewater_records::with_source_marked_as_id;
use tidewater_settings::{Settings, Written};
use tidewater_storage::StoreSpec;
use tidewater_worker::checkpoint::portable;

use crate::archive::{
    BACKUPS_BEGUN, Backup, INHERITANCE, LOST_WRITES, MODEL, OBJECTS_AT_ONCE, SETTINGS, TIME, checkpoint_name,
    chunk_name, index_name, persist, segment_name,
};

const USED: &str = "this cluster has been used, and a restore never replaces data; \
                    give it empty logs (a new --dir, or new topics), or start the cluster as it is";

/// A backup's settings. Each search there has the id of its source, which must not be read by a region again.
pub fn settings_to_reuse(stored: &[u8]) -> String {
    String::from_utf8_lossy(stored).split('"').map(with_source_marked_as_id).join("\"")
}

/// Refuses a window that was given and is not the backup's.
pub fn ensure_window(backup: &Backup, given: Option<Time>) -> Result<()> {
    let wanted = backup.manifest.window.map_or("no --window".into(), |seconds| format!("--window {seconds}s"));
    ensure!(given.is_none() || given == backup.manifest.window, "this backup needs a cluster with {wanted}");
    Ok(())
}

/// Passes logs on which nothing has run, and those that hold this very backup and no update since.
pub async fn ensure_unused(control: &Control, backup: &Backup) -> Result<()> {
    let (term, begun) = control.read(|state| (state.term(), state.restoration().cloned()));
    let is_same = begun.as_ref().is_some_and(|begun| begun.backup == backup.digest);
    ensure!(is_same || (term == 0 && begun.as_ref().is_none_or(|begun| !begun.is_complete)), USED);
    let restored = begun.map_or(0, |begun| begun.declared.cutoff);
    ensure!(!has_updates_after(control, restored).await?, USED);
    Ok(())
}

/// The records that a cluster logs by itself do not count.
async fn has_updates_after(control: &Control, position: Position) -> Result<bool> {
    let log = &control.host().updates;
    let mut reader = log.read_after(position);
    for _ in position..log.end_hint().await? {
        match reader.next().await.map(|entry| Record::decode(&entry.payload)) {
            Ok(Ok(Record::Advance(0) | Record::ConsistencyCheck | Record::Restored)) => {}
            Ok(_) | Err(LogError::Trimmed(_)) => return Ok(true),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(false)
}

/// Whether workers have saved a checkpoint of their own, which they can only have made from the backup.
pub fn has_loaded(state: &ControlState) -> bool {
    state.checkpoints().any(|checkpoint| checkpoint.epoch.number > 0)
}

/// Puts a backup in place, or whatever of it an earlier attempt has left undone. Returns the new cluster's identity.
///
/// Its cases and snapshots go to `past`, the gateways' place for them.
pub async fn restore(control: &Control, backup: &Backup, past: Option<&Written<StoreSpec>>) -> Result<ClusterId> {
    ensure_unused(control, backup).await?;
    let manifest = &backup.manifest;
    for (position, omission) in &manifest.skipped {
        tracing::warn!("position {position} was left out of this backup: {}", omission.reason);
    }
    let earlier = control.read(|state| state.restoration().cloned());
    let cluster = match &earlier {
        Some(earlier) if earlier.backup == backup.digest => earlier.cluster,
        _ => ClusterId::from_seed(getrandom::u64()?),
    };
    let mut restoration = Restoration {
        cluster,
        backup: backup.digest,
        window: manifest.window,
        checkpoint: manifest.saved.as_ref().map(|saved| saved.in_cluster(cluster)),
        saved: manifest.saved_cutoff(),
        declared: Declaration {
            superstep: manifest.superstep,
            cutoff: manifest.cutoff,
            log_checksum: backup.log.checksum,
            record_id: None,
        },
        skipped: manifest.skipped.clone(),
        switched_off: manifest.switched_off.iter().map(Into::into).collect(),
        generation: backup.log.chunks.iter().map(|chunk| chunk.generation).max().unwrap_or(0),
        is_complete: false,
    };
    let overtaken = "a coordinator, or another restore, has taken these logs meanwhile";
    ensure!(control.restore(&restoration).await?, overtaken);
    let store = &*control.host().store;
    if let Some(abandoned) = earlier.filter(|earlier| earlier.cluster != cluster) {
        discard(store, abandoned.cluster).await?;
    }
    if !control.read(has_loaded) {
        copy(backup, &restoration, store).await.context("the restore stopped part way; run it again")?;
        copy_past(backup, past).await.context("the restore stopped part way; run it again")?;
    }
    let log = &control.host().updates;
    if matches!(first_appended(&**log, manifest.cutoff).await, Ok(None) | Err(LogError::Unavailable(_))) {
        log.append(Record::Restored.encode()).await.context("the restore stopped part way; run it again")?;
    }
    // From its completion on the control log is the new cluster's own, whose operators may have changed all of this.
    if !control.read(|state| state.restoration().is_some_and(|it| it.is_complete)) {
        restore_control(control, backup, cluster).await?;
    }
    restoration.is_complete = true;
    ensure!(control.restore(&restoration).await?, overtaken);
    Ok(cluster)
}

/// Logs what the backup has of the old control log, such as the window's end and the rules.
async fn restore_control(control: &Control, backup: &Backup, cluster: ClusterId) -> Result<()> {
    let store = &*control.host().store;
    if let Some(note) = backup.get_if_listed(TIME).await? {
        control.restore_time_note(TimeNote::decode(&note)?).await?;
    }
    if let Some(end) = backup.get_if_listed(crate::archive::WINDOW_END).await? {
        control.begin_window_at(serde_json::from_slice(&end)?).await?;
    }
    if let Some(rules) = backup.get_if_listed(crate::archive::RULES).await? {
        for (name, rule) in serde_json::from_slice::<StoredRules>(&rules)? {
            let Ok(()) = control.set_rule(&name, Some(rule), |_| Ok::<_, Infallible>(())).await?;
        }
    }
    if let Some(lost) = backup.get_if_listed(LOST_WRITES).await? {
        let positions = serde_json::from_slice(&lost)?;
        tracing::warn!("this backup lacks the writes that the log had lost at {positions:?}");
        control.propose(&ControlRecord::InheritLosses { cluster, positions }).await?;
    }
    if let Some(inheritance) = backup.get_if_listed(INHERITANCE).await? {
        inherit(control, &Inheritance::decode(&inheritance)?).await?;
    }
    if let Some(notes) = backup.get_if_listed(BACKUPS_BEGUN).await? {
        let begun: BackupsBegun = serde_json::from_slice(&notes)?;
        let keys = stream::iter(control.read(|state| begun.keys(cluster, state))).map(Ok);
        let put = async |key: String| persist(async || store.put(&key, Bytes::new()).await).await;
        keys.try_for_each_concurrent(OBJECTS_AT_ONCE, put)
            .await
            .context("the restore stopped part way; run it again")?;
    }
    Ok(())
}

/// Has unused logs serve the backup's programs and model, until a coordinator is given others.
pub async fn inherit_served(control: &Control, backup: &Backup, catalog: &Catalog) -> Result<()> {
    let engine = Settings::parse(&settings_to_reuse(&backup.get(SETTINGS).await?))?.engine_with_ids()?;
    let mut settings = engine.resolve(catalog).context("this build cannot serve what the backup's cluster did")?;
    if let Some(model) = backup.get_if_listed(MODEL).await? {
        settings.programs = catalog.resolve(&settings.programs, Some(ModelFile::new(str::from_utf8(&model)?)))?;
    }
    inherit(control, &Inheritance::of_served(settings)).await
}

/// Has logs that are being rebuilt go on with the old ones' programs, settings and orders.
pub async fn inherit(control: &Control, inheritance: &Inheritance) -> Result<()> {
    for record in inheritance.records()? {
        control.propose(&record).await?;
    }
    Ok(())
}

/// The place may have outlived the old cluster, so a file in it is replaced only by a better one.
async fn copy_past(backup: &Backup, place: Option<&Written<StoreSpec>>) -> Result<()> {
    let keys = Vec::from_iter(backup.manifest.objects.keys().filter_map(|name| name.strip_prefix(PAST_PREFIX)));
    if keys.is_empty() {
        return Ok(());
    }
    let Some(place) = place else {
        println!(
            "The settings have no `past` under [gateway], so copy the cases and snapshots from {}/{PAST_PREFIX} in the backup \
             to the gateways' --past, unless that still has them.",
            backup.manifest.run
        );
        return Ok(());
    };
    let store = crate::place::create_store(place.clone())?;
    for key in keys {
        let file = backup.get(&format!("{PAST_PREFIX}{key}")).await?;
        let is_wanted = match persist(async || store.get(key).await).await {
            Err(StoreError::Missing(_)) => true,
            Err(error) => return Err(error).with_context(|| format!("cannot read {key} in {place}")),
            Ok(found) => {
                let better = better_copy(key, &found, &file);
                if better.is_none() {
                    eprintln!(
                        "{key} in {place} differs from {}/{PAST_PREFIX}{key} in the backup, and no checksum tells which is \
                         sound. It is left as it is, so keep the backup until you know.",
                        backup.manifest.run
                    );
                }
                better.is_some_and(|better| *better != found)
            }
        };
        if is_wanted {
            let outcome = persist(async || store.put(key, file.clone()).await).await;
            outcome.with_context(|| format!("cannot write {key} in {place}"))?;
        }
    }
    Ok(())
}

async fn copy(backup: &Backup, restoration: &Restoration, store: &dyn Store) -> Result<()> {
    let cluster = restoration.cluster;
    let put = async |key: String, object: Bytes| {
        persist(async || store.put(&key, object.clone()).await).await?;
        ensure!(persist(async || store.get(&key).await).await? == object, "{key} did not read back as it was written");
        Ok(())
    };
    if let Some(checkpoint) = &restoration.checkpoint {
        let copy = async |name: &str| {
            put(
                checkpoint.key_of(name),
                portable::take_in(checkpoint, name, &backup.get(&checkpoint_name(name)).await?)?,
            )
            .await
        };
        stream::iter(backup.manifest.checkpoint_names()).map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, copy).await?;
    }
    for chunk in &backup.log.chunks {
        put(chunk.marker_key(cluster), Bytes::new()).await?;
    }
    let segments = backup.log.segments.iter().map(|&first| (segment_name(first), Segment::key(cluster, first)));
    let chunks = backup.log.chunks.iter().map(|chunk| (chunk_name(chunk), chunk.key(cluster)));
    let folder = FileIndex::folder(cluster);
    let indexes = backup.manifest.index_names().map(|name| (index_name(name), format!("{folder}/{name}")));
    let copy = async |(name, key): (String, String)| put(key, backup.get(&name).await?).await;
    stream::iter(segments.chain(chunks).chain(indexes)).map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, copy).await
}

/// Deletes what an unfinished restore of another backup has left. Nothing can have run under that identity.
async fn discard(store: &dyn Store, abandoned: ClusterId) -> Result<()> {
    let mut keys = store.list(checkpoint_keys::FOLDER).await?;
    keys.retain(|key| checkpoint_keys::is_key_of(abandoned, key));
    keys.extend(store.list(&FileIndex::folder(abandoned)).await?);
    for key in keys.into_iter().chain(store.list(&format!("log/{abandoned}")).await?) {
        store.delete(&key).await?;
    }
    Ok(())
}
