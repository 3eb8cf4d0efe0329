//! Whether a token may make a write, as far as its ids go.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::Source;

use super::{SourceBudgets, Sources};

/// The ids that a writer means to use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    token: Option<String>,
    /// In order, and no two touch.
    runs: BTreeMap<Source, Vec<RangeInclusive<u64>>>,
}

/// What the leader says to an [`Intent`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Verdict {
    /// The sources are the token's, and stay so for as long as the count of handovers is this.
    Granted { handovers: u64 },
    /// Some of them must be claimed first.
    Unclaimed,
    /// This one is another token's.
    Foreign(Source),
    /// The token has so many, and no room for so many new ones.
    TooManySources { held: u64, new: u64 },
    /// This one has passed its budget, and the write would open more gaps.
    TooManyGaps { source: Source, gaps: u64 },
}

impl Intent {
    /// `token` is the name of the writer's token, if the gateway uses any.
    pub fn new<'a>(token: Option<&str>, ids: impl IntoIterator<Item = (&'a Source, RangeInclusive<u64>)>) -> Self {
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for (source, seqs) in ids {
            by_source.entry(source).or_default().push(seqs);
        }
        let runs = by_source.into_iter().map(|(source, runs)| (source.clone(), merged(runs)));
        Self { token: token.map(Into::into), runs: runs.collect() }
    }

    /// Of something that only a source's owner may do, and that opens no gap.
    pub fn without_ids(token: Option<&str>, source: Source) -> Self {
        Self { token: token.map(Into::into), runs: [(source, Vec::new())].into() }
    }

    /// The name of the writer's token.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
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

impl Sources {
    /// A source that is over its budget may still repeat itself and fill its gaps, so a retry is never refused.
    pub(crate) fn judge(&self, intent: &Intent, budgets: SourceBudgets) -> Verdict {
        let too_gappy = intent.runs.iter().find_map(|(source, runs)| {
            let seen = &self.entries.get(source)?.seen;
            (seen.gaps() > budgets.gaps_per_source && seen.would_grow(runs))
                .then(|| Verdict::TooManyGaps { source: source.clone(), gaps: seen.gaps() })
        });
        let ownership = self.judge_ownership(intent.token(), intent.runs.keys(), budgets.sources_per_token);
        ownership.or(too_gappy).unwrap_or(Verdict::Granted { handovers: self.handovers })
    }

    /// `None` if all are the token's already. A gateway without tokens lets anyone write any source.
    pub(super) fn judge_ownership<'a>(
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
        let (held, new) = (self.held_by(token), new.len() as u64);
        (new > 0).then_some(if held + new > sources_max {
            Verdict::TooManySources { held, new }
        } else {
            Verdict::Unclaimed
        })
    }
}
