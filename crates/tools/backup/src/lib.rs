//! `tidewater backup`: a checkpoint, the log since, and the settings, copied through a gateway while the cluster runs.

// Its `println` and `eprintln` take the place of the standard ones.
#[macro_use]
extern crate tidewater_command;

pub mod archive;
mod checksums;
pub mod disputed;
pub mod hold;
pub mod origin;
pub mod place;
pub mod restore;
mod succession;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use itertools::Itertools;
use tidewater_client::Client;
use tidewater_cluster::log::Segment;
use tidewater_command::connection::Connection;
use tidewater_model::export::as_logged;
use tidewater_model::hash::Digest;
use tidewater_model::{Omission, Position, Record, Time};
use tidewater_past::SavedFile;
use tidewater_protocol::control::{
    BackupsBegun, Choices, Declaration, Held, HoldAnswer, Inheritance, PAST_MARKS, PAST_PREFIX, StoredRules,
};
use tidewater_settings::{self as settings, Written};
use tidewater_storage::StoreSpec;

use self::archive::{
    Archive, BACKUPS_BEGUN, INHERITANCE, LOST_WRITES, MODEL, Manifest, Occupant, SETTINGS, Saved, TIME,
    checkpoint_name, chunk_name, index_name, segment_name,
};
use self::checksums::Checksums;
use self::disputed::fall_back_on_disputed;
use self::hold::{Holding, Unusable, download};
use self::origin::{Exported, Origin, is_trimmed};
use self::succession::{
    ADVICE, better_copy, ensure_lacks_no_more, ensure_may_follow, ensure_same_history, lost_indexes, lost_snapshots,
};

const PATIENCE: Duration = Duration::from_secs(60);
const SEGMENT_BYTES: usize = 8 << 20;
/// A restore puts the list of omissions into one control record. Any further ones still show in the log itself.
const OMISSIONS_LISTED_MAX: usize = 1000;

/// The options of `tidewater backup`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A folder, or s3://BUCKET/PREFIX. It will hold every call, so guard it well
    #[arg(long, value_name = "BACKUP")]
    out: Written<StoreSpec>,
    /// Replace an older backup of this cluster, or the one that it was restored from. That stays whole until the new one is
    #[arg(long)]
    overwrite: bool,
    /// Wait for the log to reach this position
    #[arg(long, default_value_t = 0, value_name = "POSITION")]
    min_cutoff: Position,
    /// Stop at this position, for a log that cannot be read beyond it
    #[arg(long, value_name = "POSITION", conflicts_with = "min_cutoff")]
    up_to: Option<Position>,
    /// Save what can be read, though acknowledged updates or cases may be damaged, lost or out of reach
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Takes a backup, and says what it holds.
pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { out, overwrite, min_cutoff, up_to, accept_loss, connection } = arguments;
    let client = connection.client()?;
    let archive = Archive::create(out.clone())?;
    let replaced = archive.occupant().await?;
    ensure!(
        replaced.digest().is_none() || overwrite,
        "there is a backup in {out} already; choose another --out, or --overwrite"
    );

    let holding = take_hold(&client, accept_loss || up_to.is_some()).await?;
    let answer @ HoldAnswer { held, declared, past, .. } = &holding.answer;
    let (origin, mut held) = (client.with_patience(PATIENCE), held.clone());
    let first_record = async { Origin::log_after(&origin, 0, 1).await?.try_next().await };
    let lacks_beginning = async || first_record.await.is_err_and(|error| is_trimmed(&error));
    fall_back_on_disputed(&mut held, answer.disputed.clone(), accept_loss, lacks_beginning).await?;
    let cutoff = up_to.unwrap_or(held.log_end.max(min_cutoff));
    let plan = Plan {
        id: holding.id,
        held: &held,
        declared: *declared,
        choices: answer.choices,
        rules: &answer.rules,
        lost_writes: &answer.lost_writes,
        past: past.as_ref(),
        backups_begun: &answer.backups_begun,
        inheritance: None,
        cutoff,
        accepts_loss: accept_loss,
    };
    let approve = async |new: &Finished| {
        for occupant in replaced.each() {
            ensure_same_history(&origin, &archive, occupant, answer, new).await?;
        }
        Ok(())
    };
    let manifest = holding.during(write(&origin, &archive, &replaced, plan, approve), |it| Some(it.cutoff)).await?;
    let (Manifest { cluster, cutoff, .. }, saved) = (&manifest, manifest.saved_cutoff());
    let records = cutoff - saved;
    println!(
        "Backed up cluster {cluster} to position {cutoff} in {out}: the graph at {saved}, and {records} records since."
    );
    Ok(())
}

/// Takes a hold that reaches every acknowledged update, or else, if the backup `may_lack_some`, one on what can be read.
async fn take_hold(client: &Client, may_lack_some: bool) -> Result<Holding<'_>> {
    let is_unconfirmed = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(tidewater_client::Error::Refused(problem)) if problem.status == 503);
    match Holding::take(client, true).await {
        Err(error) if is_unconfirmed(&error) && may_lack_some => {
            eprintln!("This backup may lack acknowledged updates: {error}");
            Holding::take(client, false).await
        }
        Err(error) if is_unconfirmed(&error) => bail!(
            "{error}. No backup was made, since it might lack acknowledged updates. Start the coordinators, or give another \
             gateway as --url. If the logs have gone back, `tidewater rebuild` brings those updates back from any newer \
             copies of the voters, and --accept-loss saves the rest without them"
        ),
        holding => holding,
    }
}

/// What a backup is to hold.
#[derive(Clone, Copy)]
pub struct Plan<'a> {
    /// A random number, which names its objects.
    pub id: u64,
    /// The checkpoints, settings and end of the log that the cluster keeps for it.
    pub held: &'a Held,
    /// Has the checksum by which its records are known to be those that were served.
    pub declared: Declaration,
    /// Which settings the operator chose.
    pub choices: Choices,
    /// The rules for alerts.
    pub rules: &'a StoredRules,
    /// The positions at which the log has lost acknowledged writes.
    pub lost_writes: &'a BTreeSet<Position>,
    /// The keys of the cases and snapshots, or why they cannot be listed, if the origin has a place for them.
    pub past: Option<&'a Result<Vec<String>, String>>,
    /// Which earlier backups this cluster is known to have gone on from.
    pub backups_begun: &'a BackupsBegun,
    /// Only a rebuild's backup has one.
    pub inheritance: Option<&'a Inheritance>,
    /// The last position that it holds.
    pub cutoff: Position,
    /// Whether what cannot be read is left out, instead of failing the backup.
    pub accepts_loss: bool,
}

/// A backup that has been written and read back, and that lacks only its manifest.
pub struct Finished {
    manifest: Manifest,
    checksums: Checksums,
    /// The folders of which the cluster could not give every object.
    unread_folders: Vec<String>,
}

/// What the folders of the backup with this id begin with.
fn run_name(id: u64) -> String {
    format!("backup-{id:016x}")
}

/// Writes a backup and reads it back. If `approve` passes it too, it takes the place of what is `replaced`.
pub async fn write(
    origin: &impl Origin,
    archive: &Archive,
    replaced: &Occupant,
    plan: Plan<'_>,
    approve: impl AsyncFnOnce(&Finished) -> Result<()>,
) -> Result<Manifest> {
    replaced.each().try_for_each(|occupant| ensure_may_follow(archive, occupant, plan))?;
    let mut draft = Draft { origin, archive, run: run_name(plan.id), objects: RefCell::default() };
    let writing = async {
        let old: Vec<_> = replaced.each().map(|it| it.sound_manifest(&archive.place)).flatten_ok().try_collect()?;
        let new = draft.write(plan, &old).await?;
        old.iter().try_for_each(|old| ensure_lacks_no_more(archive, old, &new))?;
        approve(&new).await.map(|()| new.manifest)
    };
    match writing.await {
        Ok(manifest) => archive.commit(&manifest, replaced).await.map(|()| manifest),
        Err(error) => {
            archive.discard(&draft.run).await;
            Err(error)
        }
    }
}

/// A restored cluster could not carry out an undo of files that the checkpoint at `saved` has. A hold has no such
/// checkpoint, unless the undo came about as it was taken.
fn omit_undo_of_saved_rows(record: Record, saved: Position) -> Record {
    match &record {
        Record::Source(change) if change.undone_sources().iter().any(|file| file.began <= saved) => {
            let reason =
                "it undoes an import that the checkpoint still has; try again once results show the undo".into();
            Record::Omitted(Omission { reason, may_lose_updates: true, is_accepted: false })
        }
        _ => record,
    }
}

/// A backup that has no manifest yet.
struct Draft<'a, O> {
    origin: &'a O,
    archive: &'a Archive,
    run: String,
    objects: RefCell<BTreeMap<String, Digest>>,
}

impl<O: Origin> Draft<'_, O> {
    async fn write(&mut self, plan: Plan<'_>, old: &[Manifest]) -> Result<Finished> {
        let Plan { held, declared, cutoff, accepts_loss, .. } = plan;
        let saved = self.copy_checkpoint(plan).await?;
        let Held { cluster, settings, superstep, mut skipped, switched_off, time_note, .. } = held.clone();
        skipped.retain(|position, _| *position <= cutoff);
        let after = saved.as_ref().map_or(0, |saved| saved.cutoff);
        self.copy_log(after, cutoff, accepts_loss, &mut skipped).await?;
        let mut unread_folders = Vec::new();
        let keep_index = async |name: &str, object| self.put_better(&index_name(name), object, old).await;
        if !self.origin.copy_indexes(keep_index).await? {
            unread_folders.push(index_name(""));
        } else {
            for old in old {
                self.keep_lost_indexes(old, settings.window).await?;
            }
        }
        if !self.copy_past(plan, old).await? {
            unread_folders.push(PAST_PREFIX.into());
        } else {
            for old in old {
                self.keep_lost_snapshots(old).await?;
            }
        }
        if !plan.lost_writes.is_empty() {
            self.put(LOST_WRITES, serde_json::to_vec(plan.lost_writes)?.into()).await?;
        }
        if let Some(inheritance) = plan.inheritance {
            self.put(INHERITANCE, inheritance.encode()).await?;
            self.put(BACKUPS_BEGUN, serde_json::to_vec(plan.backups_begun)?.into()).await?;
        }

        let mut file = settings::Engine::of(&settings, plan.choices)?.to_file()?;
        file.extend(self.origin.region().await?.map(|region| format!("\n[gateway]\nregion = {region:?}\n")));
        self.put(SETTINGS, file.into()).await?;
        if let Some(model) = settings.programs.iter().find_map(|program| program.model.as_ref()) {
            self.put(MODEL, model.text()?.into()).await?;
        }
        // An earlier graph is wanted in order to undo something, which may be the very move of the window's end.
        if let Some(end) = plan.choices.window_end.filter(|_| cutoff >= held.log_end) {
            self.put(archive::WINDOW_END, serde_json::to_vec(&end)?.into()).await?;
        }
        if !plan.rules.is_empty() {
            self.put(archive::RULES, serde_json::to_vec(plan.rules)?.into()).await?;
        }
        if let Some(note) = time_note {
            self.put(TIME, note.encode()).await?;
        }
        let (run, objects, window) = (self.run.clone(), self.objects.take(), settings.window);
        let switched_off = switched_off.into_iter().map(Into::into).collect();
        let manifest = Manifest { cluster, window, superstep, cutoff, saved, skipped, switched_off, run, objects };

        let checksums = self.archive.check(&manifest).await.context("what was written does not read back")?.checksums;
        if let Some(position) = checksums.contradiction(declared) {
            let what = format!("records up to position {position} are not all those that the cluster acknowledged");
            ensure!(
                accepts_loss,
                "the log's {what}. Try another gateway, put the right log back, or run `tidewater rebuild`. With \
                 --accept-loss they are saved as they are"
            );
            eprintln!("This backup's {what}.");
        }
        Ok(Finished { manifest, checksums, unread_folders })
    }

    /// The newest one that is whole. With none, the log must stand in from its beginning.
    async fn copy_checkpoint(&mut self, Plan { id, held, cutoff, .. }: Plan<'_>) -> Result<Option<Saved>> {
        for (checkpoint, attempt) in held.checkpoints.iter().filter(|it| it.cutoff <= cutoff).zip(1..) {
            let keep = async |name: &str, object| self.put(&checkpoint_name(name), object).await;
            match download(self.origin, checkpoint, keep).await {
                Ok(()) => return Ok(Some(Saved::of(checkpoint))),
                Err(error) if error.is::<Unusable>() => eprintln!("Going back to an older checkpoint: {error}"),
                Err(error) => return Err(error),
            }
            // Checkpoints share names, and a put or a delete may be carried out late.
            self.archive.discard(&std::mem::replace(&mut self.run, format!("{}-{attempt}", run_name(id)))).await;
            self.objects.borrow_mut().clear();
        }
        Ok(None)
    }

    async fn copy_log(
        &self,
        after: Position,
        cutoff: Position,
        accepts_loss: bool,
        skipped: &mut BTreeMap<Position, Omission>,
    ) -> Result<()> {
        if after == cutoff {
            return Ok(());
        }
        let mut log = self.origin.log_after(after, cutoff).await?;
        let mut segment = Segment { first: after + 1, records: Vec::new() };
        let mut segment_bytes = 0;
        for position in after + 1..=cutoff {
            let exported = log.try_next().await?.with_context(|| format!("the log ends before position {position}"))?;
            let Exported { record, object } = exported;
            let mut bytes = as_logged(record);
            match (omit_undo_of_saved_rows(Record::decode(&bytes)?, after), object) {
                (Record::Omitted(omission), _) => {
                    let Omission { reason, may_lose_updates, is_accepted } = &omission;
                    ensure!(
                        *is_accepted || !may_lose_updates || accepts_loss,
                        "position {position} cannot be read: {reason}. With --accept-loss, all the rest is backed up"
                    );
                    println!("Position {position} is left out: {reason}.");
                    let omission = Omission { is_accepted: true, ..omission };
                    bytes = Record::Omitted(omission.clone()).encode();
                    if skipped.len() < OMISSIONS_LISTED_MAX {
                        skipped.insert(position, omission);
                    }
                }
                (Record::Bulk(chunk), Some(object)) => self.put(&chunk_name(&chunk), object).await?,
                _ => {}
            }
            segment_bytes += bytes.len();
            // A copy, since a slice would keep alive the whole buffer that it came in, with any chunk.
            segment.records.push(Bytes::copy_from_slice(&bytes));
            if segment_bytes >= SEGMENT_BYTES || position == cutoff {
                self.put(&segment_name(segment.first), segment.encode()).await?;
                segment = Segment { first: position + 1, records: Vec::new() };
                segment_bytes = 0;
            }
        }
        Ok(())
    }

    /// Returns whether it has copied all cases and snapshots. One may be large, so they go one at a time.
    async fn copy_past(&self, plan: Plan<'_>, old: &[Manifest]) -> Result<bool> {
        let go_without = |why: &dyn std::fmt::Display| {
            ensure!(
                plan.accepts_loss,
                "the cases and snapshots cannot be read: {why}. With --accept-loss, all the rest is backed up"
            );
            eprintln!("Not all cases and snapshots are in this backup: {why}.");
            Ok(false)
        };
        let keys = match plan.past {
            Some(Ok(keys)) => keys,
            Some(Err(why)) => return go_without(why),
            None => return Ok(false),
        };
        for key in keys {
            let name = format!("{PAST_PREFIX}{key}");
            match self.origin.object(&name).await {
                Ok(Some(file)) => {
                    if !key.starts_with(PAST_MARKS)
                        && let Err(why) = SavedFile::check(key, file.clone())
                    {
                        eprintln!("The cluster's {name} cannot be read: {why:#}.");
                    }
                    self.put_better(&name, file, old).await?;
                }
                Ok(None) => eprintln!("{name} is left out: it has just been deleted, or Tidewater did not name it."),
                Err(error) => return go_without(&error),
            }
        }
        Ok(true)
    }

    async fn keep_lost_snapshots(&self, old: &Manifest) -> Result<()> {
        let lost = lost_snapshots(old, &self.objects.borrow());
        for name in &lost {
            let file = self.archive.get(old, name).await;
            self.put(name, file.with_context(|| format!("the old backup's snapshots cannot be kept; {ADVICE}"))?)
                .await?;
        }
        if !lost.is_empty() {
            eprintln!(
                "The gateway's place for snapshots may have been lost, so those of the old backup are kept. Later backups \
                 keep them too, until you copy all of {}/{PAST_PREFIX} in {} to that place.",
                self.run, self.archive.place
            );
        }
        Ok(())
    }

    async fn keep_lost_indexes(&self, old: &Manifest, window: Option<Time>) -> Result<()> {
        let lost = lost_indexes(old, &self.objects.borrow(), window);
        for name in lost {
            let object = self.archive.get(old, name).await;
            self.put(name, object.with_context(|| format!("the old backup's indexes cannot be kept; {ADVICE}"))?)
                .await?;
        }
        Ok(())
    }

    /// Puts the cluster's copy of a case, a snapshot or an index, unless an old backup has a better one.
    async fn put_better(&self, name: &str, own: Bytes, old: &[Manifest]) -> Result<()> {
        let (run, place, mut best) = (&self.run, &self.archive.place, own.clone());
        let digest = Digest::of(&own);
        for old in old.iter().filter(|old| old.objects.get(name).is_some_and(|saved| *saved != digest)) {
            let saved = self.archive.get(old, name).await;
            let saved = saved.with_context(|| format!("{name} has changed, and cannot be compared; {ADVICE}"))?;
            let undecided = || {
                format!(
                    "the cluster's {name} differs from {}/{name} in {place}, and no checksum tells which is sound. If the \
                     backup's is, copy that back. If the cluster's is, {ADVICE}",
                    old.run
                )
            };
            best = better_copy(name, &saved, &best).with_context(undecided)?.clone();
        }
        if best != own {
            eprintln!(
                "The cluster's {name} is damaged, or lacks what the old backup's has, so that is kept. To mend it, copy \
                 {run}/{name} from {place}."
            );
        }
        self.put(name, best).await
    }

    async fn put(&self, name: &str, object: Bytes) -> Result<()> {
        self.objects.borrow_mut().insert(name.into(), Digest::of(&object));
        self.archive.put(&self.run, name, object).await
    }
}
