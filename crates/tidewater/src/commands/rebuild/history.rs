//! What the voters and the store hold of a cluster, as the makings of a backup.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::stream::{self, LocalBoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use tidewater_backup::Plan;
use tidewater_backup::archive::persist;
use tidewater_backup::disputed::fall_back_on_disputed;
use tidewater_backup::origin::{Exported, Origin};
use tidewater_cluster::log::{BeforeTimeJumps, Prefix, with_whole_log};
use tidewater_cluster::site::has_trace_of_cluster;
use tidewater_gateway::ExportedLog;
use tidewater_host::{Entry, Host, LogError, LogName, PerLog, StoreError};
use tidewater_model::{ClusterId, FileIndex, Omission, Position, Record};
use tidewater_protocol::anchor::{Anchors, LogRange};
use tidewater_protocol::control::{BackupsBegun, Checkpoint, ControlState, Held, Inheritance};
use tidewater_protocol::store::{Voters, checkpoint_keys};
use tidewater_storage::CompressedLog;
use tidewater_worker::checkpoint::unlogged;

use super::salvage::{Copies, SeatFolder};

/// A cluster as far as some of its voters have seen it.
pub struct History {
    /// Its logs are the voters' history.
    pub host: Host,
    pub held: Held,
    state: ControlState,
    accepts_loss: bool,
    inheritance: Inheritance,
    backups_begun: BackupsBegun,
    lost_writes: BTreeSet<Position>,
    region: Option<String>,
}

impl History {
    /// Fails unless these folders are sure to have every acknowledged update.
    pub async fn gather(
        host: &Host,
        folders: &[SeatFolder],
        region: Option<String>,
        accepts_loss: bool,
    ) -> Result<Self> {
        let control = Copies::of(LogName::Control, folders, accepts_loss).await?;
        let updates = Copies::of(LogName::Updates, folders, accepts_loss).await?;
        let stored = stored_anchors(host).await?;
        let (control, state) = control.control_log(&stored).await?;
        let updates = updates.update_log(&stored, &state).await;
        let (prefix, end) = (Prefix::of(&state), updates.end() + state.restored_cutoff());
        let (updates, control) = (Arc::new(CompressedLog::new(Arc::new(updates), false)), Arc::new(control));
        let host = with_whole_log(&Host { updates, control, ..host.clone() }, move || prefix);

        let begun = state.held_for_rebuild().zip(Inheritance::of(&state));
        let (mut held, inheritance) =
            begun.context("the cluster had not begun its first epoch, so it has no updates")?;
        ensure!(
            accepts_loss || may_be_own_store(&host, &state).await?,
            "the store has nothing of cluster {}: is the share mounted, and `store` right in the settings? Nothing has been \
             changed. If the store is gone for good, give --accept-loss",
            held.cluster
        );
        let lacks_beginning = async || end > 0 && host.updates.read_after(0).next().await.is_err();
        fall_back_on_disputed(&mut held, state.disputed_checkpoints(), accepts_loss, lacks_beginning).await?;
        // A checkpoint stands in for records that the voters have lost.
        let end = end.max(held.checkpoints.first().map_or(0, |newest| newest.cutoff));
        let lost_writes = BTreeSet::from_iter(state.lost_writes().accepted().map(|write| write.position));
        let notes = persist(async || host.store.list(&BackupsBegun::folder(held.cluster)).await).await?;
        let backups_begun = BackupsBegun::of(&notes, held.cluster, &state).after_rebuild(held.cluster, accepts_loss);
        let held = Held { log_end: end, ..held };
        let mut history = Self { host, held, state, accepts_loss, inheritance, backups_begun, lost_writes, region };
        if let Some(&(log, position)) = history.lacking().await?.first() {
            let name = if log == LogName::Updates { "update" } else { "control" };
            let lacking = format!("these voters lack what the {name} log once had at position {position}");
            ensure!(
                accepts_loss,
                "{lacking}, so their disks may be old. Give every coordinator's newest disk, or give --accept-loss"
            );
            eprintln!("Going on though {lacking}.");
            history.take_newer_checkpoint().await?;
            let lost = history.lacking().await?.into_iter().filter(|(log, _)| *log == LogName::Updates);
            history.lost_writes.extend(lost.map(|(_, position)| position));
            history.lost_writes.extend(history.state.lost_writes().open().map(|write| write.position));
        }
        Ok(history)
    }

    /// A control log that has gone back does not name the store's newest checkpoints, and its own may have been deleted.
    async fn take_newer_checkpoint(&mut self) -> Result<()> {
        let Self { host, held, state, .. } = self;
        let keys = persist(async || host.store.list(checkpoint_keys::FOLDER).await).await;
        let keys = BTreeSet::from_iter(keys.context("cannot read the store")?);
        let known = held.checkpoints.iter().filter(|it| state.is_whole_in(it, &keys)).map(|it| it.cutoff).max();
        let disputed = Vec::from_iter(state.replicas().iter().filter_map(|it| Some(it.dispute.as_ref()?.epoch)));
        let is_wanted = |found: &Checkpoint| {
            Some(found.cutoff) > known
                && !state.has_undone_rows(found.cutoff)
                && !disputed.contains(&found.epoch.number)
        };
        let get = async |key: &str| persist(async || host.store.get(key).await).await;
        let found = unlogged::newest(held.cluster, &keys, held.settings.window, get, is_wanted).await;
        if let Some(found) = found.context("cannot read the store")? {
            eprintln!("The store has the graph at position {}, and the rebuild goes on from that.", found.cutoff);
            held.log_end = held.log_end.max(found.cutoff);
            held.checkpoints.retain(|older| older.cutoff < found.cutoff);
            held.checkpoints.insert(0, found);
        }
        Ok(())
    }

    /// The positions that the store, or the control log itself, knows of and that these logs lack.
    pub async fn lacking(&self) -> Result<Vec<(LogName, Position)>> {
        let (stored, mut lacking) = (stored_anchors(&self.host).await?, Vec::new());
        let binding = stored.iter().filter(|anchors| anchors.binds(&self.state));
        let anchored = binding.flat_map(|anchors| LogName::BOTH.map(|log| (log, anchors.ranges[log])));
        let lost = self.state.lost_writes().open().map(|write| (LogName::Updates, LogRange::of(write)));
        let served = (LogName::Updates, LogRange::empty(self.state.declared().cutoff));
        let saved = self.held.checkpoints.first().map_or(0, |newest| newest.cutoff);
        let ends = PerLog { updates: self.held.log_end, control: self.state.position() };
        for (log, range) in anchored.chain(lost).chain([served]).sorted().dedup() {
            let is_saved = log == LogName::Updates && range.until <= saved;
            if range.until > ends[log] || (!is_saved && range.is_in(&**log.of(&self.host)).await == Ok(false)) {
                lacking.push((log, range.until));
            }
        }
        Ok(lacking)
    }

    /// A backup of all of it.
    pub fn plan(&self) -> Result<Plan<'_>> {
        Ok(Plan {
            id: getrandom::u64()?,
            held: &self.held,
            declared: self.state.declared(),
            choices: self.state.choices(),
            rules: self.state.rules(),
            lost_writes: &self.lost_writes,
            // Cases and snapshots stay where they are.
            past: None,
            backups_begun: &self.backups_begun,
            inheritance: Some(&self.inheritance),
            cutoff: self.held.log_end,
            accepts_loss: self.accepts_loss,
        })
    }

    pub fn has_operators_trial(&self) -> bool {
        self.state.served().trial.as_ref().is_some_and(|trial| !trial.is_automatic)
    }

    pub fn positions_before_time_jumps(&self) -> Vec<Position> {
        self.state.ways_back().map(|way| way.last).filter(|&position| position < self.held.log_end).collect()
    }

    fn cluster(&self) -> ClusterId {
        self.held.cluster
    }
}

impl Origin for History {
    async fn region(&self) -> Result<Option<String>> {
        Ok(self.region.clone())
    }

    async fn object(&self, key: &str) -> Result<Option<Bytes>> {
        match persist(async || self.host.store.get(key).await).await {
            Err(StoreError::Missing(_)) => Ok(None),
            object => Ok(Some(object?)),
        }
    }

    async fn log_after(&self, after: Position, cutoff: Position) -> Result<LocalBoxStream<'_, Result<Exported>>> {
        let saved = self.held.checkpoints.first().map_or(0, |newest| newest.cutoff);
        let reader = BeforeTimeJumps(self.cluster()).read_after(&self.host, after);
        let entries = stream::try_unfold((reader, after + 1), move |(mut reader, position)| async move {
            if position > cutoff {
                return Ok(None);
            }
            let entry = match reader.next().await {
                // None that a checkpoint has is left out: an empty graph is no stand-in for a store that cannot be read.
                Err(LogError::Untrustworthy(reason)) if position > saved => {
                    let omission = Omission { reason, may_lose_updates: true, is_accepted: false };
                    Entry { position, payload: Record::Omitted(omission).encode() }
                }
                outcome => outcome.context("no checkpoint can be read that holds what the voters cannot give")?,
            };
            anyhow::Ok(Some((entry, (reader, position + 1))))
        });
        let exported = Arc::new(ExportedLog::new(&self.host, self.cluster(), &self.state));
        let export = move |entry| {
            let exported = Arc::clone(&exported);
            async move {
                let frames = exported.frames(entry, &*self.host.store).await;
                let (record, object) = frames.map_err(|refusal| anyhow!(refusal.detail))?;
                Ok(Exported { record, object })
            }
        };
        Ok(entries.and_then(export).boxed_local())
    }

    async fn copy_indexes(&self, keep: impl AsyncFn(&str, Bytes) -> Result<()>) -> Result<bool> {
        let folder = FileIndex::folder(self.cluster());
        for key in persist(async || self.host.store.list(&folder).await).await? {
            if let Some(object) = self.object(&key).await? {
                keep(&key[folder.len() + 1..], object).await?;
            }
        }
        Ok(true)
    }
}

async fn stored_anchors(host: &Host) -> Result<Vec<Anchors>> {
    persist(async || Anchors::list(&*host.store).await).await.context("cannot read the store")
}

/// A cluster that has saved no checkpoint need have left nothing in its store.
async fn may_be_own_store(host: &Host, state: &ControlState) -> Result<bool> {
    let voters = Voters::of(state);
    let looking = persist(async || has_trace_of_cluster(&*host.store, &voters).await);
    Ok(voters.checkpoint_keys.is_empty() || looking.await.context("cannot read the store")?)
}
