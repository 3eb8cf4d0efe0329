//! The steps of an import, from files that have been checked to rows that are all applied or left out.
//!
//! Each turn of the loop reads what the cluster knows and does the first thing that is still to do. So an import that
//! was killed, overtaken or had its turn taken away goes on by the same path as a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use rayon::prelude::*;
use tidewater_client::{Client, Error, Wanted};
use tidewater_model::{FileSamples, FileVersion, KnownFile, Position, Source, Window};
use tokio::task::block_in_place;

use super::claims::{self, Counts, Horizon};
use super::compare::{SharedRows, compare};
use super::file::CheckedFile;
use super::index::{self, Unusable};
use super::known::{Entry, KnownFiles, Target};
use super::search::Probes;
use super::send::Outbox;
use super::streamed::{Lookout, MaybeStreamed};
use super::{PATIENCE, refusals, released, send, turns};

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

#[derive(Clone, Copy)]
pub struct Options {
    pub equal_rows: EqualRows,
    /// Whether a record may come again with other numbers.
    pub corrected_numbers: bool,
    /// Whether the user has said that no other writer has sent these calls.
    pub not_streamed: bool,
    pub bulk: bool,
    /// Whether the index of each known file is to be made again.
    pub reindex: bool,
}

impl Options {
    fn heeds_streams(self) -> bool {
        self.equal_rows != EqualRows::CountAgain && !self.not_streamed
    }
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
    /// The files whose index has been made again, or may not be.
    reindexed: BTreeSet<Source>,
    /// The unfinished imports that have been waited for in vain, with how far they had come.
    silent: BTreeSet<(Source, u64)>,
    /// Until when to let other imports go first.
    courtesy_ends: Instant,
    horizon: Horizon,
    counts: Counts,
    /// By which all that has been sent is durable.
    position: Position,
}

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
            reindexed: BTreeSet::new(),
            silent: BTreeSet::new(),
            courtesy_ends: Instant::now() + PATIENCE,
            horizon: Horizon::default(),
            counts: Counts::default(),
            position: 0,
        }
    }

    /// Returns what became of the rows, and a position by which all are durable.
    pub async fn run(mut self) -> Result<(Counts, Position)> {
        loop {
            match self.step().await {
                Ok(true) => return Ok((self.counts, self.known.position)),
                Ok(false) => {}
                Err(error) if self.counts.sent == 0 => return Err(error.context(NOTHING_IMPORTED)),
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
            self.known = KnownFiles::read(&self.client, self.position).await?;
        }
        block_in_place(|| self.search(false))?;
        let targets = self.known.assign(&self.files)?;
        // A shorter version of another file would pass for a new one, once the cluster had forgotten it.
        self.files = targets.iter().map(|target| target.file.clone()).collect();

        let is_unfinished = |target: &&Target| !target.unsent_rows().is_empty();
        let unfinished = Vec::from_iter(targets.iter().filter(is_unfinished).cloned());
        if !unfinished.is_empty() {
            return self.finish_claimed(&unfinished).await.map(|()| false);
        }
        let needs_index =
            |entry: &Entry| self.options.reindex || entry.file.claim.is_none() || entry.file.index.is_none();
        let unindexed = targets.iter().filter(|target| self.known.entries.get(&target.source).is_some_and(needs_index));
        let unindexed = Vec::from_iter(unindexed.filter(|target| self.may_reindex(target)).cloned());
        if !unindexed.is_empty() {
            for target in &unindexed {
                self.reindex(target).await?;
            }
            return Ok(false);
        }
        let new = Vec::from_iter(targets.iter().filter(|target| target.has_unclaimed_rows()).cloned());
        if new.is_empty() {
            return Ok(true);
        }
        if !self.let_others_finish(&new).await? {
            self.horizon = self.read_horizon().await?;
            if let Err(error) = self.import(&new).await {
                self.recover(error, &targets).await?;
            }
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

    /// Sends the rows that an earlier import of these files has claimed. They were compared with other files then.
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
        let lookout = self.options.heeds_streams().then_some(Lookout { cleared_at: 0, expired });
        let Self { client, counts, known, .. } = self;
        let resend = async |mut outbox: Outbox<'_>| {
            for target in targets {
                send::resend(client, target, known.position, expired, counts, &mut outbox).await?;
            }
            Ok(())
        };
        let sent = send::send(client, targets, rows, self.options.bulk, lookout, resend).await;
        self.position = self.give_up_if_streamed(sent, targets).await?;
        Ok(())
    }

    fn may_reindex(&self, target: &Target) -> bool {
        !self.reindexed.contains(&target.source) && target.entry.claimed() <= target.rows()
    }

    async fn reindex(&mut self, target: &Target) -> Result<()> {
        let file = claims::reindex(&self.client, &self.known, target, self.read_horizon().await?).await?;
        let files = BTreeMap::from([(target.source.clone(), file)]);
        let is_done = match claims::note(&self.client, &mut self.known, files, std::slice::from_ref(target)).await {
            Ok(outcome) => outcome.has_effect,
            // Another token's file is known all the same, and its index is for that token to make.
            Err(error) if is_forbidden(&error) && !self.options.reindex => true,
            Err(error) => return Err(error),
        };
        if is_done {
            self.recalled.remove(&target.source);
            self.reindexed.insert(target.source.clone());
        }
        Ok(())
    }

    /// Waits for a large import that is under way and meets these files, and says whether there was one. Otherwise each
    /// of its claims would have them compared again.
    async fn let_others_finish(&mut self, targets: &[Target]) -> Result<bool> {
        let is_under_way = |entry: &Entry| (1..entry.file.rows()).contains(&entry.claimed());
        let rival = self.known.entries.iter().find(|&(source, entry)| {
            is_under_way(entry)
                && !self.silent.contains(&(source.clone(), entry.claimed()))
                && targets.iter().all(|own| own.source != *source)
                && targets.iter().any(|own| own.meets(entry))
        });
        let Some((source, entry)) = rival.filter(|_| Instant::now() < self.courtesy_ends) else { return Ok(false) };
        let waiting =
            turns::wait_for(&self.client, source, entry.clone(), self.courtesy_ends, |now| !is_under_way(now));
        self.silent.extend(waiting.await?.map(|silent| (source.clone(), silent.claimed())));
        Ok(true)
    }

    async fn read_horizon(&self) -> Result<Horizon> {
        let status = self.client.status(Wanted::LATEST).await?.value;
        let expired = status.window_s.and_then(|length| Window::new(length).latest_expired(status.stream_time));
        Ok(Horizon { window: status.window_s, expired })
    }

    /// Compares the targets' new rows with the cluster's, and claims and sends as many as no other importer gets in the
    /// way of.
    async fn import(&mut self, targets: &[Target]) -> Result<()> {
        let Some(shared) = self.shared_rows(targets).await? else { return Ok(()) };
        let Self { client, known, counts, horizon, .. } = self;
        let mut lookout = None;
        if self.options.heeds_streams() {
            lookout = Some(Lookout::before_claims(client, known.position, targets, &shared, horizon.expired).await?);
        }
        let rows = targets.iter().map(|target| target.rows() - target.entry.claimed()).sum();
        let claim = async |mut outbox: Outbox<'_>| {
            claims::claim_all(client, known, targets, shared, *horizon, counts, &mut outbox).await?;
            // Only the list shows that no claim was revoked. Once the import has ended, the leader may compute for
            // minutes before it answers.
            outbox.drain().await?;
            *known = KnownFiles::read(client, 0).await?;
            Ok(())
        };
        let sent = send::send(client, targets, rows, self.options.bulk, lookout, claim).await;
        self.position = self.position.max(self.give_up_if_streamed(sent, targets).await?);
        self.is_known_current = self.known.position >= self.position;
        Ok(())
    }

    /// Passes on how the sending of the targets' rows has ended.
    async fn give_up_if_streamed(&self, sent: Result<Position>, targets: &[Target]) -> Result<Position> {
        if sent.as_ref().is_err_and(anyhow::Error::is::<MaybeStreamed>) {
            turns::give_up(&self.client, targets).await?;
        }
        sent
    }

    /// The rows to leave out, or `None` if something has been done that they depend on.
    async fn shared_rows(&mut self, targets: &[Target]) -> Result<Option<Vec<SharedRows>>> {
        let only_ids = self.options.equal_rows == EqualRows::CountAgain;
        if only_ids {
            refusals::ensure_no_copy(&self.known, targets)?;
        } else {
            if self.recall_samples(targets).await? {
                return block_in_place(|| self.search(true)).map(|()| None);
            }
            refusals::ensure_read_alike(&self.known, targets)?;
        }
        let comparison = compare(&self.client, &self.known, targets, only_ids, self.horizon.expired).await?;
        block_in_place(|| {
            refusals::ensure_no_reused_ids(&self.known, targets, &comparison, self.options.corrected_numbers)
        })?;
        block_in_place(|| refusals::ensure_none_released(&self.known, targets, &comparison.maybe_released))?;
        if self.options.equal_rows == EqualRows::Refuse {
            block_in_place(|| refusals::ensure_no_same_calls(&self.known, targets, &comparison.same_calls))?;
        }
        if let Some(source) = comparison.uncertain {
            bail!(
                "a call is repeated here that is also in {}. That file's index was made again, and no longer says how \
                 often the call counts. Import a file without those rows, or give --anyway if all of the new rows are different \
                 calls",
                self.known.entries[&source].describe()
            );
        }
        let Some(rival) = comparison.rival else { return Ok(Some(comparison.shared)) };
        self.position =
            self.position.max(turns::settle(&self.client, &rival, &self.known.entries[&rival], PATIENCE).await?);
        Ok(None)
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
        if let Some(target) = targets.iter().find(|target| target.source == *source && self.may_reindex(target)) {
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

fn is_forbidden(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(problem)) if problem.status == 403)
}
