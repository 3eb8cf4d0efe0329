//! Indexing new rows, claiming them in the log, and only then handing them on to be sent.
//!
//! The three go on side by side, a run of rows at a time, so an import's memory does not grow with its size. A claim
//! has an effect only if no other has had one since the importer last read the log, so of two importers with the same
//! row, one always learns of the other before it sends that.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tidewater_client::{Client, ImportedFiles};
use tidewater_model::{IndexRun, Inserts, KnownFile, RowClaim, Source, Time};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::compare::SharedRows;
use super::index::{self, Omission, RunBuilder, Unusable};
use super::known::{Entry, KnownFiles, Target};
use super::row::GoodRow;
use super::send::{Block, Outbox};

/// How many rows were claimed, by what is to become of them.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub sent: u64,
    pub same_ids: u64,
    pub same_calls: u64,
}

impl Counts {
    /// Counts a row that is claimed. Old ones are counted when their file is checked.
    #[inline]
    pub fn add_row(&mut self, row: &GoodRow, omission: Option<Omission>) {
        *match omission {
            _ if row.is_old => return,
            None => &mut self.sent,
            Some(Omission::SameId) => &mut self.same_ids,
            Some(Omission::SameCall) => &mut self.same_calls,
        } += 1;
    }
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.sent += other.sent;
        self.same_ids += other.same_ids;
        self.same_calls += other.same_calls;
    }
}

/// Which calls the cluster keeps.
#[derive(Clone, Copy, Default)]
pub struct Horizon {
    pub window: Option<Time>,
    /// The latest time whose calls have all left the window, and cannot come back beside this import's.
    pub expired: Option<Time>,
    /// The same, unless an undo takes stream time back.
    pub expired_now: Option<Time>,
}

/// What rows are claimed on.
#[derive(Clone, Copy)]
pub struct Terms {
    pub horizon: Horizon,
    /// Whether their files take no span.
    pub not_streamed: bool,
}

/// The rows of one claim: a run of one file, or those of several small files.
#[derive(Default)]
struct Group {
    files: BTreeMap<Source, KnownFile>,
    objects: Vec<(Source, Bytes)>,
    blocks: Vec<Block>,
    counts: Counts,
    /// Whether it leaves out rows that an earlier file of this import may bring, and so must wait until that has.
    waits: bool,
}

/// Claims the targets' rows and gives them to `outbox`. It stops early if another importer has got in between with a
/// file that the rest must be compared with.
pub async fn claim_all(
    client: &Client,
    known: &mut KnownFiles,
    targets: &[Target],
    shared: Vec<SharedRows>,
    Terms { horizon, not_streamed }: Terms,
    counts: &mut Counts,
    outbox: &mut Outbox,
) -> Result<()> {
    let (mut groups, reading) = read_groups(client, targets, shared, horizon);
    while let Some(group) = groups.recv().await {
        index::store(client, group.objects).await?;
        if group.waits {
            outbox.drain().await?;
        }
        let Outcome { has_effect, is_overtaken } = note(client, known, group.files, targets, not_streamed).await?;
        if has_effect {
            outbox.send(group.blocks).await?;
            *counts += group.counts;
        }
        if is_overtaken {
            return Ok(());
        }
    }
    reading.await?
}

/// Stores the index of the targets' rows, and gives them to `outbox` under their stages. Returns what is to be claimed.
pub async fn stage_all(
    client: &Client,
    targets: &[Target],
    shared: Vec<SharedRows>,
    horizon: Horizon,
    outbox: &mut Outbox,
) -> Result<(BTreeMap<Source, KnownFile>, Counts)> {
    let (mut groups, reading) = read_groups(client, targets, shared, horizon);
    let (mut files, mut counts) = (BTreeMap::new(), Counts::default());
    while let Some(mut group) = groups.recv().await {
        index::store(client, group.objects).await?;
        for block in &mut group.blocks {
            block.source = KnownFile::stage_of(&block.source).context("the source is too long")?;
        }
        outbox.send(group.blocks).await?;
        files.append(&mut group.files);
        counts += group.counts;
    }
    reading.await?.map(|()| (files, counts))
}

fn read_groups(
    client: &Client,
    targets: &[Target],
    shared: Vec<SharedRows>,
    horizon: Horizon,
) -> (mpsc::Receiver<Group>, JoinHandle<Result<()>>) {
    let (sender, groups) = mpsc::channel(1);
    let mut grouper = Grouper { client: client.clone(), horizon, group: Group::default(), rows: 0, sender };
    let work = Vec::from_iter(targets.iter().cloned().zip(shared));
    let reading = spawn_blocking(move || {
        work.iter().enumerate().try_for_each(|(number, (target, shared))| grouper.read(target, shared, number > 0))?;
        grouper.flush()
    });
    (groups, reading)
}

/// What is said of some of the targets' files, as of the position 0.
pub fn describe(files: BTreeMap<Source, KnownFile>, targets: &[Target], not_streamed: bool) -> ImportedFiles {
    let noted = targets.iter().filter(|target| files.contains_key(&target.source));
    let spans = noted.filter_map(|target| Some((&target.source, target.file.summary().span?)));
    let [span_starts, span_ends] =
        [0, 1].map(|end| spans.clone().map(|(source, span)| (source.clone(), span[end])).collect());
    ImportedFiles { based_on: 0, files, not_streamed, span_starts, span_ends }
}

/// Whether the targets must be compared again, now that this file has changed.
pub fn is_in_the_way(targets: &[Target], source: &Source, entry: &Entry) -> bool {
    // Nothing is left to tell whether a file that has been undone met a target.
    targets.iter().any(|own| own.source == *source || own.meets(entry) || entry.file.is_undone())
}

pub struct Outcome {
    pub has_effect: bool,
    /// Whether another importer has changed a target's file, or one that meets it.
    is_overtaken: bool,
}

/// Logs what is known of some files, and reads the list again. It tries until it has an effect or is overtaken.
pub async fn note(
    client: &Client,
    known: &mut KnownFiles,
    files: BTreeMap<Source, KnownFile>,
    targets: &[Target],
    not_streamed: bool,
) -> Result<Outcome> {
    let mut record = describe(files, targets, not_streamed);
    loop {
        record.based_on = known.position;
        let now = KnownFiles::read(client, client.note_files(&record).await?).await?;
        let is_as_noted = |source: &Source| {
            now.entries.get(source).zip(record.files.get(source)).is_some_and(|(now, own)| now.is_alike(own))
        };
        let has_effect = record.files.keys().all(is_as_noted);
        let is_overtaken = (now.changed_since(known))
            .any(|(source, entry)| !(has_effect && is_as_noted(source)) && is_in_the_way(targets, source, entry));
        *known = now;
        if has_effect || is_overtaken {
            return Ok(Outcome { has_effect, is_overtaken });
        }
    }
}

/// Reads the targets, on a thread of its own, and makes the groups.
struct Grouper {
    client: Client,
    horizon: Horizon,
    group: Group,
    /// How many the group has.
    rows: u64,
    sender: mpsc::Sender<Group>,
}

impl Grouper {
    fn read(&mut self, target: &Target, shared: &SharedRows, follows_another: bool) -> Result<()> {
        let Target { file, source, entry, .. } = target;
        let mut described = entry.file.clone();
        let mut claim = RowClaim { rows: target.logged_rows(), ..described.claim.take().unwrap_or_default() };
        let as_inherited = if entry.has_ids() { Omission::SameId } else { Omission::SameCall };
        ensure!(
            claim.runs.len() as u64 == claim.rows.div_ceil(IndexRun::ROWS),
            "{}: it goes on from {}, and only the token that imported that may continue it",
            file.path().display(),
            entry.file.name.escape_debug()
        );
        let mut builder = RunBuilder::default();
        if let Some(&run) = claim.runs.get((claim.rows / IndexRun::ROWS) as usize) {
            let resuming =
                RunBuilder::resume(&self.client, source, run, claim.rows % IndexRun::ROWS, self.horizon.expired);
            builder = Handle::current().block_on(resuming)?;
        }
        let mut calls = Inserts::default();
        let mut counts = Counts::default();
        file.read_batches(|batch| {
            for row in batch.iter().filter(|row| row.number >= target.logged_rows()) {
                let is_inherited = row.number < entry.claimed();
                let omission = if is_inherited { Some(as_inherited) } else { shared.omission(row.number) };
                builder.add(row, omission);
                if !is_inherited {
                    counts.add_row(row, omission);
                }
                row.add_to(&mut calls, omission.is_none());
                let end = row.number + 1;
                if end.is_multiple_of(IndexRun::ROWS) || end == target.rows() {
                    let (run, objects) = std::mem::take(&mut builder).finish(self.horizon.window);
                    let first_seq = claim.rows + claim.seq_offset;
                    claim.runs.truncate((claim.rows / IndexRun::ROWS) as usize);
                    claim.runs.push(run);
                    claim.rows = end;
                    let block = Block { source: source.clone(), first_seq, calls: std::mem::take(&mut calls) };
                    let file = KnownFile { claim: Some(claim.clone()), ..described.clone() };
                    self.add(file, objects, block, std::mem::take(&mut counts), follows_another)?;
                }
            }
            Ok(())
        })
    }

    fn add(
        &mut self,
        file: KnownFile,
        objects: Vec<Bytes>,
        block: Block,
        counts: Counts,
        follows_another: bool,
    ) -> Result<()> {
        let rows = block.calls.edges.len() as u64;
        let waits = follows_another && counts.sent < rows;
        if waits || self.rows + rows > IndexRun::ROWS {
            self.flush()?;
        }
        self.rows += rows;
        let group = &mut self.group;
        group.waits |= waits;
        group.counts += counts;
        group.objects.extend(objects.into_iter().map(|object| (block.source.clone(), object)));
        group.files.insert(block.source.clone(), file);
        group.blocks.push(block);
        if self.rows >= IndexRun::ROWS || group.files.len() == KnownFile::PER_RECORD_MAX {
            self.flush()
        } else {
            Ok(())
        }
    }

    fn flush(&mut self) -> Result<()> {
        if std::mem::take(&mut self.rows) == 0 {
            return Ok(());
        }
        self.sender.blocking_send(std::mem::take(&mut self.group)).ok().context("the import has stopped")
    }
}

/// Makes and stores the index of a known file's claimed rows anew, and returns what is then to be known of it.
///
/// Only the index says which rows were left out. So a run with such rows is kept if it is whole, and otherwise the new
/// one has them too.
pub async fn reindex(
    client: &Client,
    known: &KnownFiles,
    target: &Target,
    Horizon { window, expired, .. }: Horizon,
) -> Result<KnownFile> {
    let entry = &known.entries[&target.source];
    let file = target.file.clone();
    let rows = entry.claimed();
    let (sender, mut built) = mpsc::channel(1);
    let reading = spawn_blocking(move || {
        let mut builder = RunBuilder::default();
        file.read_batches(|batch| {
            for row in batch.iter().filter(|row| row.number < rows) {
                builder.add(row, None);
                if (row.number + 1).is_multiple_of(IndexRun::ROWS) || row.number + 1 == rows {
                    sender
                        .blocking_send(std::mem::take(&mut builder).finish(window))
                        .ok()
                        .context("the import has stopped")?;
                }
            }
            Ok(())
        })
    });
    let mut runs = Vec::new();
    let mut has_surplus = entry.has_surplus();
    while let Some((run, objects)) = built.recv().await {
        if let Some(&old) = entry.file.runs().get(runs.len()).filter(|old| old.has_left_out) {
            match RunBuilder::resume(client, &target.source, old, 0, expired).await {
                Ok(_) => {
                    runs.push(old);
                    continue;
                }
                Err(error) if error.is::<Unusable>() => has_surplus = true,
                Err(error) => return Err(error),
            }
        }
        index::store(client, objects.into_iter().map(|object| (target.source.clone(), object)).collect()).await?;
        runs.push(run);
    }
    reading.await??;
    let described = target.file.describe();
    let claim =
        described.claim.map(|claim| RowClaim { rows, seq_offset: entry.seq_offset(), has_surplus, runs, ..claim });
    Ok(KnownFile { samples: None, index: described.index, claim, ..entry.file.clone() })
}
