//! The steps of an import, from files that have been checked to rows that are all applied or left out.
//!
//! Each turn of the loop reads what the cluster knows and takes the next [`Step`]. So an import that was killed, overtaken
//! or had its turn taken away goes on by the same path as a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use rayon::prelude::*;
use tidewater_client::{Client, Error, Wanted};
use tidewater_model::{FileSamples, FileVersion, IndexRun, KnownFile, Position, Provenance, Source, Time, Window};
use tokio::task::block_in_place;

use super::claims::{self, Counts, Horizon, Terms};
use super::compare::{Comparison, Holder, compare};
use super::file::CheckedFile;
use super::index::{self, Unusable};
use super::known::{Entry, KnownFiles, Target, Versions};
use super::replace::{InDoubt, Replacement};
use super::search::Probes;
use super::send::Outbox;
use super::step::{Step, Tried};
use super::{PATIENCE, contested, edits, lost_contents, misread, refusals, rejects, released, send, shifted, turns};

pub const NOTHING_IMPORTED: &str = "nothing was imported";

/// What to do with a row whose call another file has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EqualRows {
    Refuse,
    LeaveOut,
    CountAgain,
}

impl EqualRows {
    /// By the options of these names.
    pub fn of(same_calls: bool, anyway: bool) -> Self {
        match (same_calls, anyway) {
            (true, _) => Self::LeaveOut,
            (_, true) => Self::CountAgain,
            _ => Self::Refuse,
        }
    }
}

pub struct Options {
    pub equal_rows: EqualRows,
    /// Where bad rows are set aside, if they are.
    pub rejects: Option<PathBuf>,
    /// The latest time of which all calls are left out as old.
    pub too_old: Option<Time>,
    /// Whether the user has said that no other writer has sent these calls.
    pub not_streamed: bool,
    pub bulk: bool,
    /// Whether the index of each known file is to be made again.
    pub reindex: bool,
}

/// What an import has done.
#[derive(Default)]
pub struct Report {
    pub counts: Counts,
    /// By which all of its rows are durable.
    pub position: Position,
    /// The files in which it has found more bad rows, by their paths.
    pub rechecked: BTreeMap<PathBuf, CheckedFile>,
    /// A sentence for each file that had weights or fields for calls which the cluster has with others.
    pub contents_left_out: BTreeSet<String>,
}

pub struct Session {
    client: Client,
    options: Options,
    known: KnownFiles,
    /// Whether that was read after the last row was sent.
    is_known_current: bool,
    files: Vec<CheckedFile>,
    /// The latest version of each file that `files` have been searched for.
    searched: BTreeSet<FileVersion>,
    /// The samples of files of release 0.1.0 that the leader has forgotten, and that were read from their indexes.
    recalled: BTreeMap<Source, Option<FileSamples>>,
    tried: Tried,
    /// Until when to let other imports go first.
    courtesy_ends: Instant,
    horizon: Horizon,
    report: Report,
    /// By which all that has been sent is durable.
    position: Position,
    /// Until it has been carried out, `known` is as if its old files were gone.
    replacement: Option<Replacement>,
    /// Those of the last step.
    targets: Vec<Target>,
}

/// An admin has undone a file of this import. To go on would bring it back.
#[derive(Debug, thiserror::Error)]
#[error("{}: it was undone while it was being imported, so none of its rows count. Any other files may be incomplete", .0.display())]
struct UndoneMeanwhile(PathBuf);

impl Session {
    /// The files have been checked against `known`.
    pub fn new(client: Client, options: Options, known: KnownFiles, files: Vec<CheckedFile>) -> Self {
        Self {
            client,
            options,
            searched: latest_versions(known.files()),
            known,
            is_known_current: false,
            files,
            recalled: BTreeMap::new(),
            tried: Tried::default(),
            courtesy_ends: Instant::now() + PATIENCE,
            horizon: Horizon::default(),
            report: Report::default(),
            position: 0,
            replacement: None,
            targets: Vec::new(),
        }
    }

    /// The same, in place of these files.
    pub fn replacing(self, replacement: Option<Replacement>) -> Self {
        Self { replacement, ..self }
    }

    pub async fn run(mut self) -> Result<Report> {
        loop {
            match self.step().await {
                Ok(true) => return Ok(Report { position: self.known.position, ..self.report }),
                Ok(false) => {}
                Err(error) if error.is::<UndoneMeanwhile>() => return Err(error),
                Err(error) if self.report.counts.sent == 0 && !error.is::<InDoubt>() => {
                    return Err(error.context(NOTHING_IMPORTED));
                }
                Err(error) => {
                    return Err(
                        error.context("the import stopped part way; run it again, and each row will apply once")
                    );
                }
            }
        }
    }

    /// Says whether there is nothing left to do.
    async fn step(&mut self) -> Result<bool> {
        if !std::mem::take(&mut self.is_known_current) {
            let known = KnownFiles::read(&self.client, self.position).await?;
            self.known = self.replacement.iter().fold(known, |known, replacement| replacement.leave_out_of(known));
        }
        if let Some(undone) = self.targets.iter().find(|target| self.known.has_undone(target)) {
            bail!(UndoneMeanwhile(undone.file.path().into()));
        }
        block_in_place(|| self.search(false))?;
        let versions = self.replacement.as_ref().map_or(Versions::OfOnePath, Replacement::versions);
        let targets = self.known.assign(&self.files, versions)?;
        if self.replacement.is_none() {
            self.targets.clone_from(&targets);
        }
        // A shorter version of another file would pass for a new one, once the cluster had forgotten it.
        self.files = targets.iter().map(|target| target.file.clone()).collect();

        self.tried.has_waited_enough = Instant::now() >= self.courtesy_ends;
        match Step::next(&self.known, &targets, &self.tried, self.options.reindex) {
            Step::Resend(unfinished) => self.finish_claimed(&unfinished).await?,
            Step::Reindex(unindexed) => {
                for target in &unindexed {
                    self.reindex(target).await?;
                }
            }
            Step::WaitFor(rival) => self.let_finish(rival).await?,
            Step::Claim(new) => {
                self.horizon = self.read_horizon().await?;
                if let Err(error) = self.import(&new).await {
                    self.recover(error, &targets).await?;
                }
            }
            Step::Done => match self.replacement.take() {
                Some(replacement) => self.position = self.position.max(replacement.only_undo(&self.client).await?),
                None => return Ok(true),
            },
        }
        Ok(false)
    }

    /// Reads the files that have new rows again, if there is anything that they have not been searched for.
    fn search(&mut self, has_new_samples: bool) -> Result<()> {
        for (source, samples) in &self.recalled {
            self.known.entries.entry(source.clone()).and_modify(|entry| entry.file.samples.clone_from(samples));
        }
        let new = Vec::from_iter(self.files.iter_mut().filter(|file| self.known.lacks(file)));
        let own = Vec::from_iter(new.iter().map(|file| KnownFile { claim: None, index: None, ..file.describe() }));
        let wanted = || self.known.files().chain(own.iter().filter(|_| own.len() > 1));
        if let [only] = &own[..] {
            self.searched.extend(&only.versions);
        }
        if has_new_samples || !latest_versions(wanted()).is_subset(&self.searched) {
            let probes = Probes::of(wanted());
            new.into_par_iter().try_for_each(|file| file.search(&probes, &ProgressBar::hidden()))?;
            self.searched.extend(latest_versions(wanted()));
        }
        Ok(())
    }

    /// Sends the rows that an earlier import of these files has claimed.
    async fn finish_claimed(&mut self, targets: &[Target]) -> Result<()> {
        let expired = self.read_horizon().await?.expired;
        for Target { source, entry, .. } in targets {
            // Without a record of the rows that were left out, the rest must be claimed anew.
            if !index::tells_left_out(&self.client, source, entry, expired).await? {
                self.position = self.position.max(turns::settle(&self.client, source, entry, PATIENCE).await?);
                return Ok(());
            }
        }
        let rows = targets.iter().map(Target::unsent_rows).map(|rows| rows.end - rows.start).sum();
        let Self { client, report: Report { counts, .. }, .. } = self;
        let resend = async |mut outbox: Outbox| {
            for target in targets {
                send::resend(client, target, expired, counts, &mut outbox).await?;
            }
            Ok(())
        };
        self.position = send::send(client, targets, sources_of(targets), rows, self.options.bulk, resend).await?;
        Ok(())
    }

    async fn reindex(&mut self, target: &Target) -> Result<()> {
        let file = claims::reindex(&self.client, &self.known, target, self.read_horizon().await?).await?;
        let files = BTreeMap::from([(target.source.clone(), file)]);
        // An index that is made again brings no row, and so takes no span.
        let noting = claims::note(&self.client, &mut self.known, files, std::slice::from_ref(target), true);
        let is_done = match noting.await {
            Ok(outcome) => outcome.has_effect,
            // Another token's file is known all the same, and its index is for that token to make.
            Err(error) if is_forbidden(&error) && !self.options.reindex => true,
            Err(error) => return Err(error),
        };
        if is_done {
            self.recalled.remove(&target.source);
            self.tried.reindexed.insert(target.source.clone());
        }
        Ok(())
    }

    async fn let_finish(&mut self, source: Source) -> Result<()> {
        let entry = self.known.entries[&source].clone();
        let silent =
            turns::wait_for(&self.client, &source, entry, self.courtesy_ends, |now| !now.is_under_way()).await?;
        self.tried.silent.extend(silent.map(|silent| (source, silent.claimed())));
        Ok(())
    }

    async fn read_horizon(&self) -> Result<Horizon> {
        let status = self.client.status(Wanted::LATEST).await?.value;
        let expired_by = |time| status.window_s.and_then(|length| Window::new(length).latest_expired(time));
        let expired_now = expired_by(status.stream_time);
        let unfinished = self.files.iter().filter(|file| !self.known.has_applied(file));
        let mut expired = expired_now;
        if let Some(earliest) = unfinished.filter_map(|file| file.summary().span).map(|[first, _]| first).min()
            && Some(earliest) <= expired_now
        {
            // A file with wrong dates may be all that has ended these rows, and that file may yet be undone.
            let settled = self.client.imports().await?.settled_time;
            // That doubt is worth a refusal only if one file alone has ended them.
            let confirmed = self.known.latest_times().nth(1).filter(|_| self.tried.lacks_old_index);
            expired = expired_by(settled.max(confirmed.unwrap_or(0))).max(earliest.checked_sub(1)).min(expired_now);
        }
        Ok(Horizon { window: status.window_s, expired, expired_now })
    }

    /// Compares the targets' new rows with the cluster's, and claims and sends as many as no other importer gets in the
    /// way of.
    async fn import(&mut self, targets: &[Target]) -> Result<()> {
        let Some(comparison) = self.compare(targets).await? else { return Ok(()) };
        if !self.options.not_streamed {
            let spans = self.client.import_spans(self.known.position).await?;
            refusals::ensure_unstreamed(&self.known, targets, &spans.streamed, self.horizon.expired)?;
            contested::ensure_none(&self.client, targets, &comparison.shared, &spans.contested).await?;
        }
        let targets = &self.note_leanings(targets, &comparison);
        let shared = comparison.shared;
        let Self { client, known, report: Report { counts, .. }, horizon, .. } = self;
        let terms = Terms { horizon: *horizon, not_streamed: self.options.not_streamed };
        if let Some(replacement) = &mut self.replacement {
            if let Some((position, sent)) =
                replacement.carry_out(client, known, targets, shared, terms, self.options.bulk).await?
            {
                *counts += sent;
                (self.position, self.replacement, self.targets) = (self.position.max(position), None, targets.clone());
            }
            return Ok(());
        }
        let rows = targets.iter().map(|target| target.rows() - target.logged_rows()).sum();
        let claim = async |mut outbox: Outbox| {
            claims::claim_all(client, known, targets, shared, terms, counts, &mut outbox).await?;
            // Only the list shows that no claim was revoked. Once the import has ended, the leader may compute for
            // minutes before it answers.
            outbox.drain().await?;
            *known = KnownFiles::read(client, 0).await?;
            Ok(())
        };
        self.position =
            self.position.max(send::send(client, targets, sources_of(targets), rows, self.options.bulk, claim).await?);
        self.is_known_current = self.known.position >= self.position;
        Ok(())
    }

    /// Finds the rows to leave out, and refuses what the user has not agreed to. Returns `None` if something has been done
    /// that the answer depends on.
    async fn compare(&mut self, targets: &[Target]) -> Result<Option<Comparison>> {
        let equal_rows = self.options.equal_rows;
        let only_ids = equal_rows == EqualRows::CountAgain;
        if !only_ids {
            if self.recall_samples(targets).await? {
                return block_in_place(|| self.search(true)).map(|()| None);
            }
            refusals::ensure_read_alike(&self.known, targets)?;
        }
        let expired = self.horizon.expired.max(self.options.too_old);
        let is_forgotten = |entry: &Entry| {
            let is_met = |index| targets.iter().filter_map(|it| it.file.index()).any(|own| own.meets(index));
            entry.file.index.is_some_and(|index| Some(index.latest) <= self.horizon.expired_now && is_met(index))
                && entry.file.runs().contains(&IndexRun::default())
        };
        if let Some((source, _)) = self.known.holders(expired).find(|(_, entry)| !only_ids && is_forgotten(entry)) {
            bail!(Unusable::new(source, "has left the window"));
        }
        let comparison = compare(&self.client, &self.known, targets, only_ids, expired).await?;
        if !comparison.reused_ids.is_empty() && self.options.rejects.is_some() {
            return block_in_place(|| self.reject_reused_ids(targets, &comparison)).map(|()| None);
        }
        let Self { client, known, .. } = &*self;
        block_in_place(|| refusals::ensure_no_reused_ids(known, targets, &comparison.reused_ids))?;
        edits::ensure_none(client, known, targets, &comparison, equal_rows, expired).await?;
        if only_ids {
            refusals::ensure_no_copy(known, targets)?;
        } else {
            misread::ensure_none(client, known, targets, &comparison, expired).await?;
            shifted::ensure_none(client, known, targets, &comparison, expired).await?;
        }
        block_in_place(|| refusals::ensure_none_released(known, targets, &comparison.maybe_released))?;
        if equal_rows != EqualRows::LeaveOut {
            block_in_place(|| refusals::ensure_no_same_calls(known, targets, &comparison.same_calls))?;
            block_in_place(|| refusals::ensure_no_same_ids(known, targets, &comparison.same_ids))?;
        }
        if let Some(source) = comparison.uncertain {
            bail!(
                "a call is repeated here that is also in {}. That file's index was made again, and no longer says how \
                 often the call counts. Import a file without those rows, or give --anyway if all of the new rows are different \
                 calls",
                self.known.entries[&source].describe()
            );
        }
        let Some(rival) = comparison.rival.clone() else { return Ok(Some(comparison)) };
        self.position =
            self.position.max(turns::settle(&self.client, &rival, &self.known.entries[&rival], PATIENCE).await?);
        Ok(None)
    }

    /// Makes bad rows of those whose ids belong to other calls. Each later import of the file finds them again.
    fn reject_reused_ids(&mut self, targets: &[Target], comparison: &Comparison) -> Result<()> {
        let probes = Probes::of(self.known.files());
        for (target, shared) in targets.iter().zip(&comparison.shared).filter(|(_, it)| !it.reused_ids.is_clear()) {
            let file = target.file.without_reused_ids(&shared.reused_ids, &probes)?;
            self.options
                .rejects
                .iter()
                .try_for_each(|path| rejects::ensure_writable(path, std::slice::from_ref(&file)))?;
            self.files.iter_mut().filter(|it| it.path() == file.path()).for_each(|it| *it = file.clone());
            self.report.rechecked.insert(file.path().into(), file);
        }
        self.searched = latest_versions(self.known.files());
        Ok(())
    }

    /// The targets, each with the files for which it leaves rows out.
    fn note_leanings(&mut self, targets: &[Target], comparison: &Comparison) -> Vec<Target> {
        let mut noted = targets.to_vec();
        for (number, Target { file, source, entry, .. }) in noted.iter_mut().enumerate() {
            let leans_on_unlisted = entry.provenance_so_far().leans_on_unlisted;
            let provenance =
                entry.file.provenance.get_or_insert_with(|| Provenance { leans_on_unlisted, ..file.provenance() });
            for holder in comparison.holders_of(number) {
                let (other, known) = match holder {
                    Holder::Known(other) => (other, &self.known.entries[other]),
                    Holder::Target(other) => (&targets[*other].source, &targets[*other].entry),
                };
                if other != source {
                    provenance.lean_on(other);
                }
                let lost = lost_contents::describe(file, known, comparison, (number, holder.clone()));
                self.report.contents_left_out.extend(lost);
            }
        }
        noted
    }

    /// Reads the samples that the leader has forgotten of those files of release 0.1.0 whose times meet a target's.
    /// Says whether there were any.
    async fn recall_samples(&mut self, targets: &[Target]) -> Result<bool> {
        let before = self.recalled.len();
        for (source, entry) in &self.known.entries {
            let is_forgotten = entry.file.claim.is_none() && entry.file.samples.is_none();
            let has_index = entry.file.index.is_some_and(|index| Some(index.latest) > self.horizon.expired);
            if is_forgotten && has_index && targets.iter().any(|own| own.meets(entry)) {
                let first = pin!(released::segments(&self.client, source, &entry.file, 1)).try_next().await?;
                self.recalled.insert(source.clone(), first.and_then(|segment| segment.samples));
            }
        }
        Ok(self.recalled.len() > before)
    }

    /// Passes the error on, unless it is about an index that can be made again or is no longer needed.
    async fn recover(&mut self, error: anyhow::Error, targets: &[Target]) -> Result<()> {
        let Some(Unusable { file: source, flaw }) = error.downcast_ref() else { return Err(error) };
        let entry = self.known.entries.get(source).context("an index is read only of a known file")?;
        let now = KnownFiles::read_under(&self.client, source.clone(), 0).await?;
        if now.changed_since(&self.known).next().is_some() || self.read_horizon().await?.expired > self.horizon.expired
        {
            return Ok(());
        }
        if self.horizon.expired < self.horizon.expired_now && !std::mem::replace(&mut self.tried.lacks_old_index, true)
        {
            return Ok(());
        }
        if let Some(target) = targets.iter().find(|target| target.source == *source && self.tried.may_reindex(target)) {
            return self.reindex(target).await;
        }
        let without_ids = if entry.has_ids() { " and no --id" } else { "" };
        Err(anyhow!(
            "it is not known whether these calls are also in {}, because that file's index {flaw}. Give that file to this \
             command too, or import it with --reindex, with the token that imported it. That stores its index and counts \
             no row twice. Or give --anyway{without_ids} if all of these are different calls",
            entry.describe()
        ))
    }
}

fn latest_versions<'a>(files: impl Iterator<Item = &'a KnownFile>) -> BTreeSet<FileVersion> {
    files.filter_map(|file| file.versions.last().copied()).collect()
}

fn sources_of(targets: &[Target]) -> Vec<Source> {
    targets.iter().map(|target| target.source.clone()).collect()
}

fn is_forbidden(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(problem)) if problem.status == 403)
}
