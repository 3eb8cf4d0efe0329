//! What the log has said of each source: the ids that it has used, and the token that owns it.
//!
//! This is a pure function of the log, and part of every checkpoint. It refuses nothing that may have been
//! acknowledged. Gateways do the refusing, by the [`Verdict`]s of their own copies.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod closed;
mod feeds;
mod imports;
mod losses;
mod name;
mod outcome;
mod owner_history;
mod sealed;
mod seen;
mod skipped_marks;
mod spent;
mod supply;
#[cfg(test)]
mod tests;
mod timeline;
mod times;
mod undo;
mod unfinished;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{
    BATCH_UPDATES_MAX, KnownFile, Position, ReadAgain, Record, Source, SourceChange, Time, reserved_ids,
};

use self::closed::{ClosedIds, count_ids};
use self::feeds::{
    AnnouncedFeeds, closable_below, partition_of_read_mark, signs_barring, signs_of_a_feed, topic_of_sign,
};
pub use self::imports::{Imports, OpenImport};
pub use self::losses::Losses;
use self::name::Name;
pub use self::outcome::{Outcome, SourcesCopy, Tally, Void, is_among};
use self::owner_history::OwnerHistory;
use self::seen::Seen;
pub use self::skipped_marks::SkippedMarks;
use self::spent::{SpentSources, token_prefix};
pub use self::supply::Supply;
pub use self::timeline::Timeline;
use self::times::Times;
pub use self::undo::{FileHistory, FileStanding, Life};
pub use self::verdict::{Intent, Verdict};

/// A reservation looks at no more of its token's reserved sources than this, since a writer can make any number of them.
const PREDECESSORS_MAX: usize = 256;

/// What writers may make the leader remember.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBudgets {
    /// A source with more gaps than this may open no more. It is at least [`SourceBudgets::GAPS_MIN`].
    pub gaps_per_source: u64,
    /// Writers without a token count as one.
    pub sources_per_token: u64,
}

impl SourceBudgets {
    /// The least budget of gaps. A writer that closes them between batches, as the feed does, never reaches it.
    pub const GAPS_MIN: u64 = 2 * BATCH_UPDATES_MAX as u64;

    /// A token with more gaps than this, in all its sources together, may open no more.
    pub fn gaps_per_token(self) -> u64 {
        self.gaps_per_source.max(1_000_000)
    }
}

impl Default for SourceBudgets {
    fn default() -> Self {
        Self { gaps_per_source: 100_000, sources_per_token: 100_000 }
    }
}

/// All sources as of a cutoff. The counts are of the whole log, and no recovery resets them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceFigures {
    /// How many there are.
    pub count: u64,
    /// How many of them have no owner.
    pub unowned: u64,
    /// Their gaps.
    pub gaps: u64,
    /// The updates that were skipped as seen.
    pub repeats: u64,
    /// How often one was handed over, which is the only way for a token to lose it.
    pub handovers: u64,
    /// Those that have passed their budget of gaps, in order.
    pub over_budget: Vec<Source>,
    /// The tokens that have passed theirs. `None` stands for all writers without one.
    pub tokens_over_budget: Vec<Option<Arc<str>>>,
}

/// One source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceReport {
    /// Its name.
    pub source: Source,
    /// The name of its token.
    pub owner: Option<Arc<str>>,
    /// The position of its last handover.
    pub handed_over: Option<Position>,
    /// The lowest number that would be new, unless there is none.
    pub lowest_open: Option<u64>,
    /// The highest that is seen.
    pub highest: Option<u64>,
    /// The stretches of unseen numbers below that.
    pub gaps: u64,
    /// Its updates that were skipped as seen.
    pub repeats: u64,
    /// The file that it stands for, if an importer has said so.
    pub file: Option<Arc<KnownFile>>,
    /// The first of that file's rows that were lost under ids which are closed.
    pub lost_rows: Option<Range<u64>>,
    /// What the feed of this partition has yet to read again.
    pub read_again: Option<ReadAgain>,
    /// How many rows of its file have come. Unlike its ids, no closing raises this.
    pub rows_sent: u64,
    /// How many runs of that file's index the leader keeps, which is none once it has left the window.
    pub runs_kept: usize,
}

/// A page of the list of sources, which is in the order of their names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourcePage {
    /// Only names that begin with this.
    pub prefix: Option<Source>,
    /// Only names after this.
    pub after: Option<Source>,
    /// Only this token's sources.
    pub owner: Option<Arc<str>>,
    /// The most to list.
    pub limit: usize,
}

/// Each source's ids and owner, and the imports, as the update log has them up to some position.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sources {
    entries: BTreeMap<Name, Entry>,
    by_token: BTreeMap<Arc<str>, Holdings>,
    /// The sources that could be over a budget of gaps, so that no superstep has to look at the rest.
    with_many_gaps: BTreeSet<Source>,
    gaps: u64,
    repeats: u64,
    handovers: u64,
    #[serde(skip)]
    skipped_marks: SkippedMarks,
    imports: Imports,
    owner_history: OwnerHistory,
    feeds: AnnouncedFeeds,
    /// A checkpoint has these at its end, where an earlier build's has nothing.
    #[serde(skip)]
    losses: Losses,
    #[serde(skip)]
    appendix: Appendix,
    #[serde(skip)]
    supply: Supply,
    #[serde(skip)]
    file_history: FileHistory,
    #[serde(skip)]
    timeline: Timeline,
}

/// What a checkpoint has of the sources after their [`Losses`]. One of an earlier build lacks it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Appendix {
    closed: ClosedIds,
    /// The times of the calls that streams sent before there were spans. Gateways keep files out of these too.
    streamed: Times,
    spent: SpentSources,
}

impl Appendix {
    fn new_entry(&mut self, source: &Source) -> Entry {
        Entry { seen: Seen::up_to(self.spent.remove(source)), ..Entry::default() }
    }
}

/// What one token has.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Holdings {
    sources: u64,
    gaps: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Entry {
    owner: Option<Arc<str>>,
    seen: Seen,
    repeats: u64,
}

impl Sources {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// Every run of ids that has been applied or closed, with its source.
    pub fn seen(&self) -> impl Iterator<Item = (Source, RangeInclusive<u64>)> {
        let listed = self.entries.iter().flat_map(|(source, entry)| {
            entry.seen.runs_down_from(u64::MAX).map(move |(first, last)| (source.get().clone(), first..=last))
        });
        listed.chain(self.appendix.spent.iter().map(|(source, highest)| (source, 0..=highest)))
    }

    /// The handovers that still decide whose records count: the source, the position, the token, and whether the earlier
    /// owners have been shut out.
    pub fn handovers(&self) -> impl Iterator<Item = (&Source, Position, &str, bool)> {
        self.owner_history.handovers()
    }

    /// Whether a record of this token's would have no effect if it came next.
    pub fn is_shut_out(&self, token: &str, record: &Record) -> bool {
        self.owner_history.is_shut_out(token, record)
    }

    /// Likewise for a record that yields to feeds.
    pub fn meets_a_feed(&self, record: &Record) -> bool {
        self.feeds.meet(record)
    }

    /// Whether a record would have no effect if it came next, because it is [based on](tidewater_model::Batch::based_on) a list
    /// of files that has changed since, and a file has some of its times.
    fn is_outdated(&self, record: &Record) -> bool {
        matches!(record, Record::Batch(batch) if batch.based_on.is_some_and(|it| self.imports.have_outdated(it)))
    }

    /// The sources by which Kafka feeds have announced themselves.
    pub fn announced_feeds(&self) -> impl Iterator<Item = &Source> {
        self.feeds.signs()
    }

    /// Takes note of the ids of some updates. Returns the numbers that are not new, in order.
    pub fn admit(&mut self, source: &Source, seqs: RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
        let (repeats, count) = self.edit(source, |entry| {
            let repeats = entry.seen.insert(seqs);
            let count: u64 = repeats.iter().map(|run| run.end() - run.start() + 1).sum();
            entry.repeats += count;
            (repeats, count)
        });
        self.repeats += count;
        repeats
    }

    /// Takes note of the marks that the batch at `position` repeated, by their indexes in it.
    pub fn note_skipped_marks(&mut self, position: Position, indexes: Vec<u32>, kept_max: usize) {
        self.skipped_marks.note(position, indexes, kept_max);
    }

    /// The recent flags, clears and unflags that were dropped as duplicates.
    pub fn skipped_marks(&self) -> &SkippedMarks {
        &self.skipped_marks
    }

    /// Takes in the change that the update log has at this position.
    pub fn apply(&mut self, position: Position, change: SourceChange) {
        match change {
            SourceChange::Close { source, below } => {
                self.revoke_claim(position, &source, below);
                self.close(position, &source, below.checked_sub(1).map(|last| 0..=last));
                self.feeds.note_closing(&source);
            }
            SourceChange::CloseRuns { source, runs } => self.close(position, &source, runs),
            SourceChange::Reserve { source, count } => {
                self.edit(&source, |Entry { seen, .. }| {
                    let ids = reserved_ids(position, count);
                    let above_highest = seen.highest().map_or(0, |highest| highest.saturating_add(1));
                    if above_highest < ids.start {
                        seen.insert(above_highest..=ids.start - 1);
                    }
                    seen.insert(ids.end..=ids.end);
                });
                self.put_away_predecessors(&source);
            }
            SourceChange::Claim { token, sources, sources_max } => {
                if let Some(Verdict::Unclaimed(_)) = self.judge_ownership(token.as_deref(), &sources, sources_max) {
                    sources.iter().for_each(|source| self.give(source, token.as_deref()));
                }
            }
            SourceChange::HandOverAsOf { source, token, as_of } if self.is_overtaken(&source, &token, as_of) => {}
            SourceChange::HandOver { source, token } | SourceChange::HandOverAsOf { source, token, .. } => {
                self.give(&source, Some(&token));
                self.handovers += 1;
                self.owner_history.hand_over(source, position, token);
            }
            SourceChange::ShutOut { source, handed_over } => self.owner_history.shut_out(&source, handed_over),
            SourceChange::BeginImport(import) => {
                // Every source that is remembered in any way must count against its token's budget.
                import.sources.iter().for_each(|source| self.give(source, None));
                self.imports.begin(position, import);
                self.imports.forget_surplus(|source| self.entries.get(source)?.owner.as_deref());
            }
            SourceChange::EndImport { began } => self.imports.end(began),
            SourceChange::Files { based_on, files } => {
                for (source, file) in files.iter().filter(|_| self.imports.is_unchanged_since(based_on)) {
                    self.supply.replace(source, file.index.map(|index| [index.earliest, index.latest]));
                }
                self.note_files(position, based_on, files);
            }
            SourceChange::FilesWithSpans { based_on, files, spans } => {
                for (source, span) in spans.iter().filter(|_| self.imports.is_unchanged_since(based_on)) {
                    self.supply.widen(source, *span);
                }
                self.note_files(position, based_on, files);
            }
            SourceChange::Undo(undo) => self.undo(position, undo),
            SourceChange::Replace { undo, files, spans } => self.replace(position, undo, files, spans),
        }
    }

    fn note_files(&mut self, position: Position, based_on: Position, files: Vec<(Source, KnownFile)>) {
        files.iter().for_each(|(source, _)| self.give(source, None));
        for (source, file) in files.iter().filter(|_| self.imports.is_unchanged_since(based_on)) {
            if let Some((old, new)) = self.imports.claim(source).zip(file.claim.as_ref()) {
                self.losses.note_claim(source, old, new);
            }
            self.file_history.note_file(position, source, self.imports.is_known(source));
        }
        self.imports.note_files(position, based_on, files);
    }

    fn close(&mut self, position: Position, source: &Source, runs: impl IntoIterator<Item = RangeInclusive<u64>>) {
        self.give(source, None);
        // A feed closes ids with every batch, and no other writer may use them.
        let is_fed = signs_barring(source).any(|sign| self.entries.contains_key(&sign));
        for run in runs.into_iter().filter(|run| !run.is_empty()) {
            let seen = self.edit(source, |entry| entry.seen.insert(run.clone()));
            if !is_fed {
                self.appendix.closed.note(position, source, &run, &seen);
            }
        }
    }

    /// Frees a token's other reserved sources, if it has used all that it reserved there.
    fn put_away_predecessors(&mut self, source: &Source) {
        let Some(prefix) = token_prefix(source) else { return };
        let names = self.entries.range::<Source, _>(&prefix..).map(|(name, _)| name.get());
        let others = names.take_while(|name| name.as_str().starts_with(prefix.as_str())).filter(|name| *name != source);
        for other in Vec::from_iter(others.take(PREDECESSORS_MAX).cloned()) {
            let Entry { owner, seen, .. } = &self.entries[&other];
            if seen.gaps() == 0
                && self.owner_history.last_handover(&other).is_none()
                && self.imports.file(&other).is_none()
                && self.appendix.closed.of(&other).is_none()
                && seen.highest().is_some_and(|highest| {
                    highest >= reserved_ids(1, 0).start && self.appendix.spent.insert(&other, highest)
                })
            {
                if let Some(holdings) = owner.as_ref().and_then(|owner| self.by_token.get_mut(owner)) {
                    holdings.sources = holdings.sources.saturating_sub(1);
                }
                self.entries.remove(&other);
            }
        }
    }

    /// Who has supplied each second of call time.
    pub fn supply(&self) -> &Supply {
        &self.supply
    }

    /// The spans that keep files out, in order. Those from before there were spans are included, unless a file holds them.
    pub fn streamed(&self) -> Vec<[Time; 2]> {
        self.streamed_times().spans().into()
    }

    fn streamed_times(&self) -> Times {
        let mut all = self.appendix.streamed.common(&self.supply.unheld());
        self.supply.streamed().iter().for_each(|span| all.add(*span));
        all
    }

    /// The spans that files hold, and in which streams may have had calls before there were spans. A file may have rows
    /// there that the cluster has from a file, so only its importer can tell whether it brings any others.
    pub fn contested(&self) -> Vec<[Time; 2]> {
        self.appendix.streamed.common(self.supply.held()).spans().into()
    }

    /// Forgets the index of each file that has no call after this time, which has left the window, and such streamed times.
    pub fn expire_indexes(&mut self, expired: Time) {
        self.imports.expire_indexes(expired);
        self.appendix.streamed.forget_through(expired);
    }

    /// Whether a source has been handed to another token after this position.
    fn is_overtaken(&self, source: &Source, token: &str, as_of: Position) -> bool {
        self.owner_history.last_handover(source) > Some(as_of) && self.entries[source].owner.as_deref() != Some(token)
    }

    /// Keeps a file's rows from passing for applied, now that its ids are about to be closed.
    fn revoke_claim(&mut self, position: Position, source: &Source, below: u64) {
        if let Some((claim, Entry { seen, .. })) = self.imports.claim(source).zip(self.entries.get(source))
            && let Some(lowest_open) = seen.lowest_open().filter(|&lowest_open| lowest_open < below)
        {
            let applied_below = self.losses.note_closing(source, claim, seen, lowest_open..below);
            self.imports.revoke(position, source, applied_below, below);
        }
    }

    /// Takes note that this position was skipped, and may have held a feed's calls.
    pub fn note_skipped_updates(&mut self, position: Position) {
        for (mark, Entry { seen, .. }) in &self.entries {
            if let Some(partition) = partition_of_read_mark(mark.get()) {
                // The mark moves only past open ids. Without any, the calls' own ids say how far the feed has come.
                let places =
                    [seen, self.seen_of(Some(partition.clone()))].map(|it| it.lowest_open().unwrap_or(u64::MAX));
                self.losses.note_skip(partition, position, places[0].max(places[1]));
            }
        }
    }

    /// What a checkpoint must store besides the sources themselves.
    pub fn losses(&self) -> &Losses {
        &self.losses
    }

    /// What it must store after those.
    pub fn appendix(&self) -> &Appendix {
        &self.appendix
    }

    /// Takes these in again, from a checkpoint. One from before there were spans has no `supply`, and
    /// its files get the spans that [their records](SourceChange::Files) give them.
    pub fn restore(&mut self, losses: Losses, appendix: Appendix, supply: Option<Supply>, files: FileHistory) {
        (self.losses, self.appendix, self.file_history) = (losses, appendix, files);
        self.supply = supply.unwrap_or_else(|| {
            let mut supply = Supply::default();
            self.imports.indexed().for_each(|(source, index)| supply.widen(source, [index.earliest, index.latest]));
            supply
        });
    }

    /// For a checkpoint that kept no streamed times, and has no call after `latest`. If anything but files was written,
    /// any second up to then may have been streamed.
    pub fn presume_streamed(&mut self, latest: Time) {
        if self.seen().any(|(source, _)| !self.imports.brings_a_file(&source)) {
            self.appendix.streamed.add_roughly([0, latest]);
        }
    }

    fn seen_of(&self, source: Option<Source>) -> &Seen {
        source.and_then(|source| self.entries.get(&source)).map_or(&Seen::Nothing, |entry| &entry.seen)
    }

    /// The open imports, and the files that have been imported.
    pub fn imports(&self) -> &Imports {
        &self.imports
    }

    /// What [`admit`](Self::admit) would return, without taking note of anything.
    pub fn repeats_among(&self, source: &Source, seqs: &RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
        match self.entries.get(source) {
            Some(entry) => entry.seen.among(seqs),
            None => Seen::up_to(self.appendix.spent.highest(source)).among(seqs),
        }
    }

    /// How many of a write's ids would not be new.
    pub fn repeats_in(&self, intent: &Intent) -> u64 {
        let runs = intent.runs().iter().flat_map(|(source, runs)| runs.iter().map(move |run| (source, run)));
        runs.map(|(source, run)| count_ids(&self.repeats_among(source, run))).fold(0, u64::saturating_add)
    }

    /// The totals that the status shows, measured against these budgets.
    pub fn figures(&self, budgets: SourceBudgets) -> SourceFigures {
        let over_budget =
            self.with_many_gaps.iter().filter(|source| self.entries[*source].seen.gaps() > budgets.gaps_per_source);
        let tokens = self.by_token.keys().cloned().map(Some).chain([None]);
        let tokens_over_budget = tokens.filter(|token| self.held_by(token.as_deref()).gaps > budgets.gaps_per_token());
        SourceFigures {
            count: self.entries.len() as u64,
            unowned: self.held_by(None).sources,
            gaps: self.gaps,
            repeats: self.repeats,
            handovers: self.handovers,
            over_budget: over_budget.cloned().collect(),
            tokens_over_budget: tokens_over_budget.collect(),
        }
    }

    /// One page of the list of sources.
    pub fn list(&self, SourcePage { prefix, after, owner, limit }: &SourcePage) -> Vec<SourceReport> {
        let start = match (prefix, after) {
            (_, Some(name)) if after >= prefix => Bound::Excluded(name),
            _ => prefix.as_ref().map_or(Bound::Unbounded, Bound::Included),
        };
        let prefix = prefix.as_ref().map_or("", Source::as_str);
        let entries =
            self.entries.range::<Source, _>((start, Bound::Unbounded)).map(|(name, entry)| (name.get(), entry));
        let entries = entries.take_while(|(source, _)| source.as_str().starts_with(prefix));
        let reports = entries.filter(|(_, entry)| owner.is_none() || entry.owner == *owner).map(|(source, entry)| {
            let Entry { owner, seen, repeats } = entry.clone();
            let (lowest_open, highest) = (seen.lowest_open(), seen.highest());
            let file = self.imports.file(source);
            let unused = self.appendix.closed.of(source).map_or(0, |unused| unused.count);
            SourceReport {
                source: source.clone(),
                owner,
                handed_over: self.owner_history.last_handover(source),
                lowest_open,
                highest,
                gaps: seen.gaps(),
                repeats,
                file,
                lost_rows: self.losses.rows(source, || self.seen_of(KnownFile::source_of_lost_rows(source))),
                read_again: self.losses.reading(source, || self.seen_of(ReadAgain::mark_of(source))),
                rows_sent: lowest_open.unwrap_or(u64::MAX).saturating_sub(unused),
                runs_kept: self.imports.claim(source).map_or(0, |claim| claim.runs.len()),
            }
        });
        reports.take(*limit).collect()
    }

    /// A source that is over its budget may still repeat itself and fill its gaps, so a retry is never refused.
    pub fn judge(&self, intent: &Intent, budgets: SourceBudgets) -> Verdict {
        if let Some(source) = intent.fed_source(|sign| self.entries.contains_key(sign)) {
            return Verdict::Fed(source.clone());
        }
        let (sources_max, gaps_max) = intent.token_budgets(budgets);
        let ownership = self.judge_ownership(intent.token(), intent.runs().keys(), sources_max);
        if let Some(refusal @ (Verdict::Foreign(_) | Verdict::TooManySources { .. })) = ownership {
            return refusal;
        }
        if let Some((source, closing)) = intent.closing()
            && let Some(below) = closable_below(source, closing, |name| self.seen_of(Source::new(name).ok()))
            && closing.last >= below
        {
            return Verdict::Unread { source: source.clone(), below };
        }
        let token_gaps = self.held_by(intent.token()).gaps;
        let too_many_gaps = intent.runs().iter().find_map(|(source, runs)| {
            let seen = self.entries.get(source).map_or(&Seen::Nothing, |entry| &entry.seen);
            let refusal = if seen.gaps() > budgets.gaps_per_source {
                Verdict::TooManyGaps { source: source.clone(), gaps: seen.gaps() }
            } else if token_gaps > gaps_max {
                Verdict::TooManyGapsInAll { gaps: token_gaps }
            } else {
                return None;
            };
            seen.would_grow(runs).then_some(refusal)
        });
        too_many_gaps.or(ownership).unwrap_or(Verdict::Granted)
    }

    /// `None` if all are the token's already. A gateway without tokens lets anyone write any source.
    fn judge_ownership<'a>(
        &self,
        token: Option<&str>,
        sources: impl IntoIterator<Item = &'a Source>,
        sources_max: u64,
    ) -> Option<Verdict> {
        let mut new = BTreeSet::new();
        for source in sources {
            match (self.entries.get(source).map(|entry| entry.owner.as_deref()), token) {
                (Some(Some(owner)), Some(token)) if owner != token => return Some(Verdict::Foreign(source.clone())),
                (None, _) | (Some(None), Some(_)) => _ = new.insert(source),
                _ => {}
            }
        }
        if let Some(source) = token.and_then(|token| new.iter().find_map(|sign| self.barred_by(sign, token))) {
            return Some(Verdict::Foreign(source.clone()));
        }
        let held = self.held_by(token).sources;
        // A retry under a source that has been put away must not be refused.
        let are_spent = || new.iter().all(|source| self.appendix.spent.highest(source).is_some());
        if new.is_empty() {
            None
        } else if !are_spent() && held + new.len() as u64 > sources_max {
            Some(Verdict::TooManySources { held, new: new.len() as u64 })
        } else {
            Some(Verdict::Unclaimed(new.into_iter().cloned().collect()))
        }
    }

    /// Another token's source that would become a feed's, if this is a feed's sign and this token made it. A topic that
    /// has a sign already bars nobody anew.
    fn barred_by(&self, sign: &Source, token: &str) -> Option<&Source> {
        let topic = Source::new(topic_of_sign(sign)?).ok()?;
        if signs_of_a_feed(&topic)
            .any(|it| topic_of_sign(&it) == Some(topic.as_str()) && self.entries.contains_key(&it))
        {
            return None;
        }
        let partitions = format!("{topic}:");
        let entries = self.entries.range(Source::new(&*partitions).ok()?..);
        let entries = entries.take_while(|(source, _)| source.get().as_str().starts_with(&partitions));
        let entries = self.entries.get_key_value(&topic).into_iter().chain(entries);
        let mut entries = entries.map(|(name, entry)| (name.get(), entry));
        let barred = entries.find(|(source, entry)| {
            entry.owner.as_deref().is_some_and(|owner| owner != token) && signs_of_a_feed(source).any(|it| it == *sign)
        });
        barred.map(|(source, _)| source)
    }

    fn held_by(&self, token: Option<&str>) -> Holdings {
        if let Some(token) = token {
            return self.by_token.get(token).copied().unwrap_or_default();
        }
        let all = Holdings { sources: self.entries.len() as u64, gaps: self.gaps };
        self.by_token.values().fold(all, |rest, owned| Holdings {
            sources: rest.sources.saturating_sub(owned.sources),
            gaps: rest.gaps.saturating_sub(owned.gaps),
        })
    }

    /// Creates the source if need be. Without a token, it keeps any owner that it has.
    fn give(&mut self, source: &Source, token: Option<&str>) {
        let entry = self.entries.entry(Name::new(source.clone())).or_insert_with(|| self.appendix.new_entry(source));
        let Some(token) = token else { return };
        let (holdings, gaps) = (self.by_token.entry(token.into()), entry.seen.gaps());
        let previous = entry.owner.replace(Arc::clone(holdings.key()));
        let holdings = holdings.or_default();
        holdings.sources = holdings.sources.saturating_add(1);
        holdings.gaps = holdings.gaps.saturating_add(gaps);
        self.take_from(previous, gaps);
    }

    /// Leaves a source to the next token that writes it.
    fn disown(&mut self, source: &Source) {
        if let Some(entry) = self.entries.get_mut(source) {
            let (previous, gaps) = (entry.owner.take(), entry.seen.gaps());
            self.take_from(previous, gaps);
        }
    }

    /// Stops counting a source with so many gaps for the token that had it.
    fn take_from(&mut self, previous: Option<Arc<str>>, gaps: u64) {
        if let Some(holdings) = previous.and_then(|previous| self.by_token.get_mut(&previous)) {
            holdings.sources = holdings.sources.saturating_sub(1);
            holdings.gaps = holdings.gaps.saturating_sub(gaps);
            self.by_token.retain(|_, holdings| holdings.sources > 0);
        }
    }

    /// Creates the source if need be, and keeps the count of gaps in step with what `change` does to it.
    fn edit<T>(&mut self, source: &Source, change: impl FnOnce(&mut Entry) -> T) -> T {
        let entry = match self.entries.get_mut(source) {
            Some(entry) => entry,
            None => self.entries.entry(Name::new(source.clone())).or_insert_with(|| self.appendix.new_entry(source)),
        };
        let before = entry.seen.gaps();
        let outcome = change(entry);
        let after = entry.seen.gaps();
        self.gaps = self.gaps.saturating_sub(before).saturating_add(after);
        if before != after
            && let Some(holdings) = entry.owner.as_ref().and_then(|owner| self.by_token.get_mut(owner))
        {
            holdings.gaps = holdings.gaps.saturating_sub(before).saturating_add(after);
        }
        match [before, after].map(|gaps| gaps > SourceBudgets::GAPS_MIN) {
            [false, true] => _ = self.with_many_gaps.insert(source.clone()),
            [true, false] => _ = self.with_many_gaps.remove(source),
            _ => {}
        }
        outcome
    }
}
