//! Whether a write's ids are its sender's to use, and within their budgets.
//!
//! Only the leader knows, and an ordinary write must not wait for it. So a gateway asks once for each source, and keeps
//! the grant until a superstep's figures cast doubt on it. A refusal always comes from the leader, and from after a
//! record that was logged for the purpose, so it is never out of date and two tokens cannot both win a source.

use std::collections::HashMap;
use std::time::Duration;

use axum::http::StatusCode;
use parking_lot::Mutex;
use tidewater_engine::{Epoch, Intent, Reader, SourceBudgets, SourceFigures, Verdict};
use tidewater_host::Log;
use tidewater_model::hash::Digest;
use tidewater_model::{Record, Source, SourceChange, Superstep};

use crate::refusal::Refusal;

/// How long a request waits for one answer from the leader.
pub const LEADER_LIMIT: Duration = Duration::from_secs(4);
/// Without tokens there are no owners, so a new source need not wait while the budget is this many times what is used.
const HEADROOM: u64 = 10;
const RESERVED_PREFIX: &str = "reserved:";

#[derive(Default)]
pub struct SourceGrants(Mutex<Cache>);

#[derive(Default)]
struct Cache {
    by_source: HashMap<Source, Grant>,
    /// The grants are as of this many handovers.
    handovers: u64,
}

#[derive(Default)]
struct Grant {
    token: Option<String>,
    /// The most gaps that this gateway's writes may have opened since it heard of this superstep.
    gaps: u64,
    since: Superstep,
}

/// What a gateway can say of a write by itself.
#[derive(Debug, PartialEq, Eq)]
enum LocalCheck {
    Allowed,
    /// Whatever the leader knows already may be enough to allow it.
    AskLeader,
    /// The leader must first catch up with this gateway's own writes.
    TooFarAhead,
}

/// The source under which ids are reserved for the token of this name.
///
/// Reserved ids follow from positions, which a restored cluster uses again. But it does so in epochs of its own.
pub fn reserved_source(token: Option<&str>, epoch: &Epoch) -> Source {
    // The nonce itself would give away the secret by which vertices are placed.
    let name = format!("{}{:.16}", reserved_prefix(token), Digest::of(&epoch.nonce.to_le_bytes()));
    Source::new(name).expect("the name is short and plain")
}

fn reserved_prefix(token: Option<&str>) -> String {
    format!("{RESERVED_PREFIX}{:.16}:", Digest::of(token.unwrap_or_default().as_bytes()))
}

impl SourceGrants {
    /// Refuses a write unless its sender owns its sources, or can claim them, and it passes no budget.
    pub async fn ensure(&self, intent: Intent, reader: &Reader, log: &dyn Log) -> Result<(), Refusal> {
        let (budgets, declared) = reader
            .control()
            .read(|state| (state.newest_epoch().map(|epoch| epoch.settings.source_budgets), state.declared.cutoff));
        let budgets = budgets.ok_or_else(|| Refusal::unavailable("the cluster has not started"))?;
        let latest = reader.latest().map(|latest| latest.value).unwrap_or_default();
        let outcome = self.0.lock().consider(&intent, latest.stamp.superstep, &latest.sources, budgets);
        if outcome == LocalCheck::Allowed {
            return Ok(());
        }
        let own = reserved_prefix(intent.token());
        let is_reserved_for_another =
            |source: &Source| source.as_str().starts_with(RESERVED_PREFIX) && !source.as_str().starts_with(&own);
        if let Some((source, _)) = intent.sources().find(|(source, _)| is_reserved_for_another(source)) {
            return Err(foreign(source));
        }
        let judge = async |position| {
            let verdict = reader.judge(intent.clone(), budgets, position, LEADER_LIMIT).await;
            verdict.map_err(|_| Refusal::unavailable("the workers cannot check this source just now; try again"))
        };
        let known = if outcome == LocalCheck::AskLeader { Some(judge(declared).await?) } else { None };
        let verdict = match known {
            Some(verdict @ Verdict::Granted { .. }) => verdict,
            _ => judge(log.append(claim(&intent, budgets).encode()).await?).await?,
        };
        let handovers = explain(verdict, budgets)?;
        self.0.lock().grant(&intent, handovers);
        Ok(())
    }
}

fn claim(intent: &Intent, budgets: SourceBudgets) -> Record {
    let (token, sources) =
        (intent.token().map(Into::into), intent.sources().map(|(source, _)| source.clone()).collect());
    Record::Source(SourceChange::Claim { token, sources, sources_max: budgets.sources_per_token })
}

/// The count of handovers that a grant is as of, or else the refusal.
fn explain(verdict: Verdict, budgets: SourceBudgets) -> Result<u64, Refusal> {
    let detail = match verdict {
        Verdict::Granted { handovers } => return Ok(handovers),
        Verdict::Unclaimed => return Err(Refusal::unavailable("a source has just been handed over; try again")),
        Verdict::Foreign(source) => return Err(foreign(&source)),
        Verdict::TooManySources { held, new } => format!(
            "this writer has {held} sources, and {new} more would pass its budget of {} (sources_per_token). \
             Number updates under a source that it has, or get ids from /v1/sources/reserve",
            budgets.sources_per_token
        ),
        Verdict::TooManyGaps { source, gaps } => format!(
            "the source {source} has {gaps} gaps in its ids, which passes its budget of {} (gaps_per_source). \
             Count upwards by one, or close the ids that will never come, with /v1/sources/close",
            budgets.gaps_per_source
        ),
    };
    Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, format!("{detail}. Nothing of this batch was applied")))
}

fn foreign(source: &Source) -> Refusal {
    let remedy = "use another name, or have an admin hand it over with `tidewater sources hand-over`";
    Refusal::new(StatusCode::FORBIDDEN, format!("the source {source} belongs to another token; {remedy}"))
}

impl Cache {
    fn consider(
        &mut self,
        intent: &Intent,
        superstep: Superstep,
        figures: &SourceFigures,
        budgets: SourceBudgets,
    ) -> LocalCheck {
        self.note_handovers(figures.handovers);
        let in_use = figures.unowned + (self.by_source.len() + intent.sources().count()) as u64;
        let needs_no_grant = intent.token().is_none() && in_use * HEADROOM <= budgets.sources_per_token;
        let mut outcome = LocalCheck::Allowed;
        for (source, gaps) in intent.sources() {
            if needs_no_grant && !self.by_source.contains_key(source) {
                self.by_source.insert(source.clone(), Grant::default());
            }
            let grant = self.by_source.get_mut(source).filter(|grant| grant.token.as_deref() == intent.token());
            match grant.map(|grant| grant.count(gaps, superstep)) {
                Some(unreported) if unreported > budgets.gaps_per_source => return LocalCheck::TooFarAhead,
                Some(_) if figures.over_budget.binary_search(source).is_err() => {}
                _ => outcome = LocalCheck::AskLeader,
            }
        }
        outcome
    }

    fn grant(&mut self, intent: &Intent, handovers: u64) {
        self.note_handovers(handovers);
        if handovers == self.handovers {
            for (source, _) in intent.sources() {
                self.by_source.entry(source.clone()).or_default().token = intent.token().map(Into::into);
            }
        }
    }

    fn note_handovers(&mut self, handovers: u64) {
        if handovers > self.handovers {
            *self = Self { by_source: HashMap::new(), handovers };
        }
    }
}

impl Grant {
    /// Adds to the gaps that no superstep has reported, and returns how many there were before.
    fn count(&mut self, gaps: u64, superstep: Superstep) -> u64 {
        let before = if superstep > self.since { 0 } else { self.gaps };
        (self.gaps, self.since) = (before + gaps, superstep.max(self.since));
        before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGETS: SourceBudgets = SourceBudgets { gaps_per_source: 1_000, sources_per_token: 30 };

    fn intent(token: Option<&str>, name: &str, runs: u64) -> Intent {
        let source = Source::new(name).unwrap();
        Intent::new(token, (0..runs).map(|run| (&source, 2 * run..=2 * run)))
    }

    #[test]
    fn a_grant_is_one_tokens_and_lasts_until_a_handover() {
        let (mut cache, ours) = (Cache::default(), intent(Some("feed"), "a", 1));
        let consider = |cache: &mut Cache, intent, handovers| {
            cache.consider(intent, 1, &SourceFigures { handovers, ..SourceFigures::default() }, BUDGETS)
        };
        assert_eq!(consider(&mut cache, &ours, 0), LocalCheck::AskLeader);
        cache.grant(&ours, 0);
        assert_eq!(consider(&mut cache, &ours, 0), LocalCheck::Allowed);
        let theirs = intent(Some("other"), "a", 1);
        assert_eq!(consider(&mut cache, &theirs, 0), LocalCheck::AskLeader);
        assert_eq!(consider(&mut cache, &ours, 1), LocalCheck::AskLeader);
        // A verdict from before the handover, which was slow to come.
        cache.grant(&ours, 0);
        assert_eq!(consider(&mut cache, &ours, 1), LocalCheck::AskLeader);
    }

    #[test]
    fn while_supersteps_stand_still_a_gateway_takes_only_so_much_on_trust() {
        let (mut cache, figures) = (Cache::default(), SourceFigures::default());
        let mut consider =
            |name, runs, superstep| cache.consider(&intent(None, name, runs), superstep, &figures, BUDGETS);
        let outcomes = [1, 1, 1, 2].map(|superstep| consider("a", 600, superstep));
        assert_eq!(outcomes, [LocalCheck::Allowed, LocalCheck::Allowed, LocalCheck::TooFarAhead, LocalCheck::Allowed]);
        let outcomes = ["b", "c", "d", "a"].map(|name| consider(name, 1, 2));
        assert_eq!(outcomes, [LocalCheck::Allowed, LocalCheck::Allowed, LocalCheck::AskLeader, LocalCheck::Allowed]);
    }
}
