//! What the witnesses and the store hold of a cluster, as the makings of a backup.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, LocalBoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use tidewater_backup::Plan;
use tidewater_backup::archive::persist;
use tidewater_backup::disputed::fall_back_on_disputed;
use tidewater_backup::origin::{Exported, Origin};
use tidewater_cluster::log::{Segment, Spilled};
use tidewater_cluster::site::has_trace_of_cluster;
use tidewater_gateway::ExportedLog;
use tidewater_host::{Entry, Host, LogName, PerLog, StoreError};
use tidewater_model::hash::checksum;
use tidewater_model::{ClusterId, FileIndex, Omission, Position, Record};
use tidewater_protocol::anchor::{Anchors, LogRange};
use tidewater_protocol::control::{BackupsBegun, ControlState, CopiedLog, Held, Inheritance, Vouched};
use tidewater_protocol::store::Voters;

use super::disks::{Damaged, Disk};
use super::merge::{Merge, MergedUpdates, Witness, Witnesses};

/// A cluster as far as its witnesses have seen it.
pub struct History {
    pub witnesses: Arc<Witnesses>,
    /// Its update log is the witnesses' history.
    pub host: Host,
    pub state: ControlState,
    pub held: Held,
    inheritance: Inheritance,
    backups_begun: BackupsBegun,
    lost_writes: BTreeSet<Position>,
    region: Option<String>,
}

impl History {
    /// Asks these disks of `listed` witnesses, and fails unless they are sure to have every acknowledged update.
    pub async fn gather(
        host: &Host,
        disks: Vec<Disk>,
        listed: usize,
        region: Option<String>,
        accepts_loss: bool,
    ) -> Result<Self> {
        let (newest, mut heard) = hear(disks, listed, accepts_loss).await?;
        let stored = persist(async || Anchors::list(&*host.store).await).await.context("cannot read the store")?;
        let stored = stored.into_iter().filter(|it| is_of_same_history(it, &newest)).collect_vec();
        if listed.is_multiple_of(2) {
            for witness in &mut heard {
                witness.seconded = seconded(&witness.disk, &stored).await?;
            }
        }
        let spilled = Spilled::of(&newest).map(|spilled| (spilled, Arc::clone(&host.store)));
        let witnesses = Arc::new(Witnesses { heard, listed, accepts_loss, spilled });

        let state = fold_control_log(&witnesses).await?;
        ensure!(
            state.witnesses().len() <= listed || accepts_loss,
            "the cluster had the coordinators [{}]; list them all in `coordinators`",
            state.witnesses().join(", ")
        );
        let begun = state.held_for_rebuild().zip(Inheritance::of(&state));
        let (mut held, inheritance) =
            begun.context("the cluster had not begun its first epoch, so it has no updates")?;
        ensure!(
            accepts_loss || may_be_own_store(host, &state).await?,
            "the store has nothing of cluster {}: is the share mounted, and `store` right in the settings? Nothing has been \
             changed. If the store is gone for good, give --accept-loss",
            held.cluster
        );
        let (first, last) = restored(&state).into_inner();
        let lacks_beginning =
            async || first > 1 || Merge::after(&witnesses, LogName::Updates, last).next().await.is_err();
        fall_back_on_disputed(&mut held, state.disputed_checkpoints(), accepts_loss, lacks_beginning).await?;
        let saved = held.checkpoints.first().map_or(0, |newest| newest.cutoff);
        let end = end_of_updates(&witnesses, saved.max(last)).await?;
        // The store's anchors are one witness's, so they need not have been acknowledged. But that one must be heard.
        let reached = witnesses.heard.iter().map(|witness| witness.ends.updates).max().unwrap_or(0).max(end);
        if let Some(beyond) = stored.iter().map(|it| it.ranges.updates.until).filter(|&until| until > reached).max() {
            ensure!(
                accepts_loss,
                "the store shows that a witness had position {beyond}, and these end at {reached}, so one of their disks \
                 may be old. Start every coordinator with its newest disk, or give --accept-loss"
            );
        }
        let host = Host { updates: Arc::new(MergedUpdates(Arc::clone(&witnesses), end)), ..host.clone() };
        let lost_writes = state.lost_writes().missing_from_copy(end);
        let notes = persist(async || host.store.list(&BackupsBegun::folder(held.cluster)).await).await?;
        let backups_begun = BackupsBegun::of(&notes, held.cluster, &state).after_rebuild(held.cluster, accepts_loss);
        let held = Held { log_end: end, ..held };
        Ok(Self { witnesses, host, held, state, inheritance, backups_begun, lost_writes, region })
    }

    /// A backup of all of it.
    pub fn plan(&self) -> Result<Plan<'_>> {
        Ok(Plan {
            id: getrandom::u64()?,
            held: &self.held,
            vouched: Vouched { declared: self.state.declared(), ..Vouched::default() },
            choices: self.state.choices(),
            rules: self.state.rules(),
            lost_writes: &self.lost_writes,
            // Cases and snapshots stay where they are.
            past: None,
            backups_begun: &self.backups_begun,
            inheritance: Some(&self.inheritance),
            cutoff: self.held.log_end,
            accepts_loss: self.witnesses.accepts_loss,
        })
    }

    pub fn has_operators_trial(&self) -> bool {
        self.state.served().trial.as_ref().is_some_and(|trial| !trial.is_automatic)
    }

    pub fn positions_before_leaps(&self) -> Vec<Position> {
        self.state.ways_back().map(|way| way.last).filter(|&position| position < self.held.log_end).collect()
    }

    fn cluster(&self) -> ClusterId {
        self.held.cluster
    }

    /// The records after `after` that came with a backup, which witnesses never read.
    fn restored_records(&self, after: Position) -> impl stream::Stream<Item = Result<Entry>> {
        let (first, last) = restored(&self.state).into_inner();
        let segments = stream::try_unfold(first, move |first| async move {
            if first > last || after >= last {
                return Ok(None);
            }
            let key = Segment::key(self.cluster(), first);
            let object = self.object(&key).await?.with_context(|| format!("the store has lost {key}"))?;
            let records = Segment::decode(first, &object)?.records;
            let next = first + records.len() as Position;
            let entries = records.into_iter().zip(first..).map(|(payload, position)| Entry { position, payload });
            anyhow::Ok(Some((stream::iter(entries.filter(move |entry| entry.position > after).map(Ok)), next)))
        });
        segments.try_flatten()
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

    async fn log_after(&self, after: Position, _cutoff: Position) -> Result<LocalBoxStream<'_, Result<Exported>>> {
        let saved = self.held.checkpoints.first().map_or(0, |newest| newest.cutoff);
        let witnessed = updates_after(&self.witnesses, after.max(*restored(&self.state).end()), saved);
        let exported = Arc::new(ExportedLog::new(&self.host, self.cluster(), &self.state));
        let export = move |entry| {
            let exported = Arc::clone(&exported);
            async move {
                let frames = exported.frames(entry, &*self.host.store).await;
                let (record, object) = frames.map_err(|refusal| anyhow!(refusal.detail))?;
                Ok(Exported { record, object })
            }
        };
        Ok(self.restored_records(after).chain(witnessed).and_then(export).boxed_local())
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

/// A cluster that has saved no checkpoint need have left nothing in its store.
async fn may_be_own_store(host: &Host, state: &ControlState) -> Result<bool> {
    let voters = Voters::of(state);
    let looking = persist(async || has_trace_of_cluster(&*host.store, &voters).await);
    Ok(voters.checkpoint_keys.is_empty() || looking.await.context("cannot read the store")?)
}

/// The disks that hold the cluster's newest history, with the anchors of one. A majority must have it.
async fn hear(disks: Vec<Disk>, listed: usize, accepts_loss: bool) -> Result<(Anchors, Vec<Witness>)> {
    let mut found = Vec::new();
    let mut absences = Vec::new();
    let summaries = join_all(disks.iter().map(Disk::summary)).await;
    for (disk, mut summary) in disks.into_iter().zip(summaries) {
        // Such a disk is no part of a majority, but may have what damage has taken from the others.
        let is_cut_short = summary.as_ref().is_err_and(anyhow::Error::is::<Damaged>);
        if let (true, Err(damage)) = (is_cut_short, &summary)
            && let Ok(remains) = disk.remains().await
        {
            absences.push(format!("the last records of {disk}: {damage}"));
            summary = Ok(remains);
        }
        match summary.map(|(id, summary)| (id, Anchors::of_note(&summary.note), summary.anchors)) {
            Ok((id, Some(anchors), last)) if anchors.cluster.is_some() => {
                let ends = PerLog { updates: last.updates.position, control: last.control.position };
                found.push((id, anchors, Witness { disk, ends, is_cut_short, seconded: PerLog::default() }));
            }
            Ok(_) => absences.push(format!("{disk}: it has no records")),
            Err(error) => absences.push(format!("{disk}: {error:#}")),
        }
    }
    let mut found = found.into_iter().unique_by(|(id, ..)| *id).collect_vec();
    let shares = |anchors: &Anchors| found.iter().filter(|(_, other, _)| other.cluster == anchors.cluster).count();
    let newest = found.iter().map(|(_, anchors, _)| *anchors).max_by_key(|it| (shares(it), it.losses_accepted));
    let is_rival =
        |other: &Anchors| newest.is_some_and(|it| it.cluster != other.cluster && shares(&it) == shares(other));
    ensure!(
        !(accepts_loss && found.iter().any(|(_, other, _)| is_rival(other))),
        "these disks are of different clusters, as when one is from before a restore. Leave out the older: {}",
        found
            .iter()
            .map(|(_, anchors, witness)| format!("{} is of {}", witness.disk, anchors.cluster.unwrap_or_default()))
            .join(", ")
    );
    for (.., witness) in found.extract_if(.., |(_, own, _)| newest.is_none_or(|it| !is_of_same_history(own, &it))) {
        absences.push(format!("{}: its records are of an earlier cluster, or have been given up", witness.disk));
    }
    let needed = if accepts_loss { 1 } else { listed / 2 + 1 };
    let counted = found.iter().filter(|(.., witness)| accepts_loss || !witness.is_cut_short).count();
    let Some(newest) = newest.filter(|_| counted >= needed) else {
        bail!(
            "it takes the disks of {needed} of the {listed} coordinators to be sure of every acknowledged update, and {} \
             can be read. Nothing has been changed. Start the others, or give their folders with --witness, or if they \
             are gone for good, give --accept-loss or restore a backup{}",
            counted,
            absences.iter().map(|absence| format!("\n  {absence}")).join("")
        );
    };
    absences.iter().for_each(|absence| eprintln!("Going on without {absence}"));
    Ok((newest, found.into_iter().map(|(.., witness)| witness).collect()))
}

fn is_of_same_history(one: &Anchors, other: &Anchors) -> bool {
    (one.cluster, one.losses_accepted) == (other.cluster, other.losses_accepted)
}

/// How far the store's anchors end in records that this disk has.
async fn seconded(disk: &Disk, stored: &[Anchors]) -> Result<PerLog<Position>> {
    let mut seconded = PerLog::<Position>::default();
    for (anchors, log) in stored.iter().cartesian_product(LogName::BOTH) {
        let LogRange { until, last, .. } = anchors.ranges[log];
        let records = disk.read_after(log, until.saturating_sub(1)).await?.unwrap_or_default();
        if records.first().is_some_and(|it| it.anchor.position == until && checksum(0, &it.payload) == last) {
            seconded[log] = seconded[log].max(until);
        }
    }
    Ok(seconded)
}

/// The state at the end of the witnesses' control log, from its beginning or from its last snapshot.
async fn fold_control_log(witnesses: &Arc<Witnesses>) -> Result<ControlState> {
    let mut merge = Merge::after(witnesses, LogName::Control, 0);
    let mut copy = CopiedLog::default();
    while let Some(entry) = merge.next_held().await? {
        copy.push(&entry)?;
    }
    copy.fold().map_err(|missing| anyhow!("no witness has position {missing} of the control log"))
}

async fn end_of_updates(witnesses: &Arc<Witnesses>, saved: Position) -> Result<Position> {
    updates_after(witnesses, saved, saved).try_fold(saved, async |_, entry| Ok(entry.position)).await
}

/// The updates after a position. If a loss is accepted, those that no witness has are omitted, but none that are `saved`
/// in a checkpoint: an empty graph is no stand-in for a store that cannot be read.
fn updates_after(
    witnesses: &Arc<Witnesses>,
    after: Position,
    saved: Position,
) -> impl stream::Stream<Item = Result<Entry>> + use<> {
    let (merge, accepts_loss) = (Merge::after(witnesses, LogName::Updates, after), witnesses.accepts_loss);
    let omit = |position| {
        let omission = Omission { reason: "no witness has it".into(), may_lose_updates: true, is_accepted: true };
        Entry { position, payload: Record::Omitted(omission).encode() }
    };
    let stretches = stream::try_unfold((merge, after), move |(mut merge, last)| async move {
        let next = if accepts_loss && last >= saved { merge.next_held().await? } else { merge.next().await? };
        anyhow::Ok(next.map(|entry @ Entry { position, .. }| {
            (stream::iter((last + 1..position).map(omit).chain([entry]).map(Ok)), (merge, position))
        }))
    });
    stretches.try_flatten()
}

/// The positions that the cluster has from a backup, and keeps in the store.
fn restored(state: &ControlState) -> std::ops::RangeInclusive<Position> {
    let (saved, cutoff) = state.restoration().map_or((0, 0), |it| (it.saved, it.declared.cutoff));
    saved + 1..=cutoff
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::control::ControlRecord;

    use super::super::merge::tests::witness;
    use super::*;

    #[tokio::test]
    async fn a_gap_after_the_newest_checkpoint_is_left_out_only_if_the_loss_is_accepted() {
        for (accepts_loss, saved, omitted) in [(true, 1, Some(vec![2, 3])), (true, 2, None), (false, 1, None)] {
            let folder = tempfile::tempdir().unwrap();
            let kept = [1, 4].into_iter().map(|position| (Record::Advance(0).encode(), position));
            let heard = vec![witness(folder.path(), LogName::Updates, kept).await];
            let updates =
                updates_after(&Arc::new(Witnesses { heard, listed: 1, accepts_loss, spilled: None }), 0, saved);
            let is_omitted = |entry: &Entry| matches!(Record::decode(&entry.payload), Ok(Record::Omitted(_)));
            let entries = updates.try_collect::<Vec<_>>().await.ok();
            assert_eq!(entries.map(|it| it.into_iter().filter(is_omitted).map(|it| it.position).collect()), omitted);
        }
    }

    #[tokio::test]
    async fn the_control_log_is_folded_from_its_last_snapshot_with_the_records_that_came_before_that_was_logged() {
        let take_over = |term| ControlRecord::TakeOver { term, coordinator: "a".into() };
        let mut earlier = ControlState::default();
        earlier.apply(10, take_over(1));
        let records = [ControlRecord::Marker, take_over(2), ControlRecord::Snapshot(Box::new(earlier)), take_over(3)];
        for (first, outcome) in [(0, Ok(3)), (1, Ok(3)), (2, Err("no witness has position 11 of the control log"))] {
            let folder = tempfile::tempdir().unwrap();
            let kept = records.iter().map(ControlRecord::encode).zip(10..).skip(first);
            let heard = vec![witness(folder.path(), LogName::Control, kept).await];
            let state =
                fold_control_log(&Arc::new(Witnesses { heard, listed: 1, accepts_loss: false, spilled: None })).await;
            assert_eq!(
                state.map(|state| state.term()).map_err(|error| error.to_string()),
                outcome.map_err(String::from)
            );
        }
    }
}
