//! Whether a token may make a write, as far as its ids go.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidewater_model::{BATCH_UPDATES_MAX, Batch, Source, SourceChange};

use super::SourceBudgets;
use super::closed::count_ids;
use super::feeds::{signs_barring, topic_of_partition};

const RATIONED_SOURCES: u64 = 1_000;

/// The ids that a writer means to use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Intent {
    token: Option<String>,
    /// In order, and no two touch.
    runs: BTreeMap<Source, Vec<RangeInclusive<u64>>>,
    is_rationed: bool,
    keeps_off_feeds: bool,
    closing: Option<Closing>,
}

/// Says that the ids of an intent's one source are to be closed, and not used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Closing {
    pub last: u64,
    /// Whether all below that are meant, and not just some runs.
    pub is_from_zero: bool,
}

/// What the sources say to an [`Intent`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Verdict {
    /// The sources are the token's.
    Granted,
    /// These must be claimed first, and nothing else stands in the way.
    Unclaimed(Vec<Source>),
    /// This one is another token's.
    Foreign(Source),
    /// The token has so many, and no room for so many new ones.
    TooManySources { held: u64, new: u64 },
    /// This one has passed its budget, and the write would open more gaps.
    TooManyGaps { source: Source, gaps: u64 },
    /// The token's sources together have passed its budget, and the write would open more gaps.
    TooManyGapsInAll { gaps: u64 },
    /// This one is a feed's, and the writer is no feed.
    Fed(Source),
    /// This one is a feed's, which has accounted only for the ids below this, and the write would close others.
    Unread { source: Source, below: u64 },
}

impl Intent {
    /// `token` is the name of the writer's token, if the gateway uses any.
    pub fn new<'a>(token: Option<&str>, ids: impl IntoIterator<Item = (&'a Source, RangeInclusive<u64>)>) -> Self {
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for (source, seqs) in ids {
            by_source.entry(source).or_default().push(seqs);
        }
        let runs = by_source.into_iter().map(|(source, runs)| (source.clone(), merged(runs)));
        Self { runs: runs.collect(), ..Self::without_ids(token, []) }
    }

    /// Of a batch's updates and closings. `None` if it closes over twice as many runs as a batch may have updates, or the ids of a
    /// partition, which are held against the marks that the log has [before them](Verdict::Unread).
    pub fn of_batch(token: Option<&str>, batch: &Batch) -> Option<Self> {
        let mut closed = Vec::new();
        for closing in &batch.closings {
            match closing {
                SourceChange::CloseRuns { source, runs } => {
                    closed.extend(runs.iter().filter(|run| !run.is_empty()).map(|run| (source, run.clone())));
                }
                SourceChange::Close { source, below } => closed.extend(below.checked_sub(1).map(|it| (source, 0..=it))),
                _ => return None,
            }
        }
        let sources = || batch.closings.iter().flat_map(SourceChange::sources);
        if closed.len().max(batch.closings.len()) > 2 * BATCH_UPDATES_MAX
            || sources().any(|it| topic_of_partition(it).is_some())
        {
            return None;
        }
        let mut intent = Self::new(token, batch.runs().map(|(source, seqs, _)| (source, seqs)).chain(closed));
        sources().for_each(|source| _ = intent.runs.entry(source.clone()).or_default());
        Some(intent)
    }

    /// Of something that only a source's owner may do, and that opens no gap.
    pub fn without_ids(token: Option<&str>, sources: impl IntoIterator<Item = Source>) -> Self {
        let runs = sources.into_iter().map(|source| (source, Vec::new()));
        Self {
            token: token.map(Into::into),
            runs: runs.collect(),
            is_rationed: false,
            keeps_off_feeds: false,
            closing: None,
        }
    }

    /// Of closing all ids below this one.
    pub fn to_close_below(token: Option<&str>, source: &Source, below: u64) -> Self {
        let closing = below.checked_sub(1).map(|last| Closing { last, is_from_zero: true });
        Self { closing, ..Self::without_ids(token, [source.clone()]) }
    }

    /// Of closing these runs. They can open gaps as well as fill them, so they are held to the budget as updates are.
    pub fn to_close_runs(token: Option<&str>, source: &Source, runs: &[RangeInclusive<u64>]) -> Self {
        let closing = runs.iter().map(|run| *run.end()).max().map(|last| Closing { last, is_from_zero: false });
        Self { closing, ..Self::new(token, runs.iter().map(|run| (source, run.clone()))) }
    }

    /// Whether it closes ids of a source that is named like a feed's partition.
    pub fn closes_a_partition(&self) -> bool {
        self.closing().is_some_and(|(source, _)| topic_of_partition(source).is_some())
    }

    pub(super) fn closing(&self) -> Option<(&Source, Closing)> {
        self.runs.keys().next().zip(self.closing)
    }

    /// How many different ids it has.
    pub fn id_count(&self) -> u64 {
        count_ids(self.runs.values().flatten())
    }

    /// Holds it to the least budgets, because the leader is short of memory for ids.
    pub fn ration(&mut self) {
        self.is_rationed = true;
    }

    /// Whether it is held to the least budgets.
    pub fn is_rationed(&self) -> bool {
        self.is_rationed
    }

    /// Bars it from the sources of feeds, because its writer is not one.
    pub fn keep_off_feeds(&mut self) {
        self.keeps_off_feeds = true;
    }

    /// Whether it is barred from the sources of feeds, and has one that is named like them.
    pub fn may_meet_a_feed(&self) -> bool {
        self.fed_source(|_| true).is_some()
    }

    /// A source that it is barred from, given which sources exist. Nor may it make a feed's sign, which would be there
    /// for good once it was claimed.
    pub(super) fn fed_source(&self, exists: impl Fn(&Source) -> bool) -> Option<&Source> {
        let is_fed = |source: &&Source| signs_barring(source).any(|sign| sign == **source || exists(&sign));
        self.runs.keys().filter(|_| self.keeps_off_feeds).find(is_fed)
    }

    /// The most sources and gaps that its token may have.
    pub fn token_budgets(&self, budgets: SourceBudgets) -> (u64, u64) {
        if self.is_rationed {
            (budgets.sources_per_token.min(RATIONED_SOURCES), SourceBudgets::GAPS_MIN)
        } else {
            (budgets.sources_per_token, budgets.gaps_per_token())
        }
    }

    /// The name of the writer's token.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    pub(super) fn runs(&self) -> &BTreeMap<Source, Vec<RangeInclusive<u64>>> {
        &self.runs
    }

    /// Each source, with the most gaps that the write can open in it.
    pub fn sources(&self) -> impl Iterator<Item = (&Source, u64)> {
        self.runs.iter().map(|(source, runs)| (source, runs.len() as u64))
    }
}

fn merged(mut runs: Vec<RangeInclusive<u64>>) -> Vec<RangeInclusive<u64>> {
    runs.sort_unstable_by_key(|seqs| *seqs.start());
    runs.dedup_by(|next, run| {
        let touches = *next.start() <= run.end().saturating_add(1);
        if touches {
            *run = *run.start()..=*run.end().max(next.end());
        }
        touches
    });
    runs
}
