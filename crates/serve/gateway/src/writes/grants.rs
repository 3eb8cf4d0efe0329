//! Whether a write's ids are its sender's to use, and within their budgets.
//!
//! Only the leader knows, and an ordinary write must not wait for it. So a gateway asks once for each source, and keeps
//! the grant until a superstep's figures or a [handover](super::handovers) cast doubt on it. A refusal always comes from
//! the leader, as of the end of the log, so it is never out of date. A new source is won by a logged claim, so two
//! tokens cannot both win it.

use std::collections::HashMap;
use std::time::Duration;

use axum::http::StatusCode;
use parking_lot::Mutex;
use tidewater_frontend::Reader;
use tidewater_host::Log;
use tidewater_model::{Position, RESERVED_PREFIX, Record, Source, SourceChange, Superstep};
use tidewater_protocol::sources::{Intent, SourceBudgets, SourceFigures, Verdict};

use super::handovers::Handovers;
use super::logged_gaps::LoggedGaps;
use super::reserved::reserved_prefix;
use crate::cluster::{Cluster, START_WAIT};
use crate::limits::{JUDGED_RUN_COST, JUDGED_SOURCE_COST};
use crate::refusal::Refusal;
use crate::security::Caller;

/// How long a request waits for one answer from the leader.
pub const LEADER_LIMIT: Duration = Duration::from_secs(4);
/// Without tokens there are no owners, so a new source need not wait while the budget is this many times what is used.
const HEADROOM: u64 = 10;
/// Between two supersteps, a gateway lets a token open one part in so many of its budget of gaps without asking.
const TRUSTED_SHARES_OF_GAPS: u64 = 4;
/// Beyond one part in so many of either budget, it first counts what other gateways have logged.
const UNCOUNTED_SHARES_OF_GAPS: u64 = 16;

#[derive(Default)]
pub struct SourceGrants {
    cache: Mutex<Cache>,
    handovers: Handovers,
    logged_gaps: LoggedGaps,
}

#[derive(Default)]
struct Cache {
    by_source: HashMap<Source, Grant>,
    /// By the token's name, which is empty for writers without one.
    by_token: HashMap<String, Unreported>,
    /// The grants are as of this many handovers.
    handovers: u64,
    /// They are as of this position too, or a later one.
    horizon: Position,
}

#[derive(Default)]
struct Grant {
    token: Option<String>,
    unreported: Unreported,
}

/// The most gaps that this gateway's writes may have opened since it heard of a superstep.
#[derive(Default)]
struct Unreported {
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

impl SourceGrants {
    /// A position that every acknowledged handover has reached. Without tokens there are no owners, and so there is none.
    pub async fn horizon(&self, intent: &Intent, reader: &Reader, log: &dyn Log) -> Result<Option<Position>, Refusal> {
        if intent.token().is_none() {
            return Ok(None);
        }
        self.handovers.horizon(reader.control(), log).await.map(Some)
    }

    /// Fails for a write that was granted as of this horizon and logged at this position, if its token may have been shut out first.
    pub async fn ensure_still(
        &self,
        horizon: Position,
        logged: Position,
        reader: &Reader,
        log: &dyn Log,
    ) -> Result<(), Refusal> {
        if self.handovers.horizon_at(logged, reader.control(), log).await? == horizon {
            return Ok(());
        }
        Err(Refusal::unavailable("a source may have been handed over while this write was on its way; try again"))
    }

    /// Refuses a write unless its sender owns its sources, or can claim them, and it passes no budget. Returns the
    /// claim, if one must first be logged and [confirmed](Self::confirm).
    pub async fn ensure(
        &self,
        caller: &Caller,
        intent: &Intent,
        cluster: &Cluster,
        budgets: SourceBudgets,
    ) -> Result<Option<Record>, Refusal> {
        let (reader, log) = (cluster.reader(START_WAIT).await?, cluster.update_log().await?);
        let horizon = self.horizon(intent, reader, log).await?.unwrap_or(0);
        self.cache.lock().note_horizon(horizon);
        let latest = reader.latest().map(|latest| latest.value).unwrap_or_default();
        let mut outcome = self.cache.lock().consider(intent, latest.stamp.superstep, &latest.sources, budgets);
        if outcome != LocalCheck::TooFarAhead && self.cache.lock().must_count(intent, budgets) {
            // A gateway that has heard of no superstep must not read the log from its start.
            let declared = reader.control().read(|state| state.declared().cutoff);
            let cutoff = reader.latest().map_or(declared, |latest| latest.stamp.cutoff);
            if self.logged_gaps.pass_budget(intent, budgets, cutoff, log).await? {
                outcome = LocalCheck::TooFarAhead;
            }
        }
        let declared = || reader.control().read(|state| state.declared().cutoff).max(horizon);
        if outcome == LocalCheck::Allowed {
            // A feed may claim a source at any time, and no figure reports that.
            if intent.may_meet_a_feed()
                && let verdict @ Verdict::Fed(_) = judge(caller, intent, reader, declared(), budgets).await?
            {
                explain(caller, intent, verdict, budgets)?;
            }
            return Ok(None);
        }
        let declared = declared();
        let known = if outcome == LocalCheck::AskLeader {
            Some(judge(caller, intent, reader, declared, budgets).await?)
        } else {
            None
        };
        let (verdict, as_of) = if let Some(verdict @ Verdict::Granted { .. }) = known {
            (verdict, declared)
        } else {
            let end = log.end_hint().await?.max(horizon);
            match judge(caller, intent, reader, end, budgets).await? {
                verdict if is_refusal(caller, &verdict) => match cluster.confirmed_end().await? {
                    later if later > end => (judge(caller, intent, reader, later, budgets).await?, later),
                    _ => (verdict, end),
                },
                verdict => (verdict, end),
            }
        };
        let Verdict::Unclaimed(sources) = verdict else {
            return self.accept(caller, intent, verdict, as_of, budgets).map(|()| None);
        };
        if let Some(source) = sources.iter().find(|source| !may_claim(caller, source)) {
            return Err(foreign(caller, source));
        }
        let token = intent.token().map(Into::into);
        Ok(Some(Record::Source(SourceChange::Claim { token, sources, sources_max: budgets.sources_per_token })))
    }

    /// Drops what is known of the records up to a superstep's cutoff.
    pub fn forget_until(&self, cutoff: Position) {
        self.logged_gaps.forget_until(cutoff);
    }

    /// Refuses a write unless the claim at `position` has won its sources.
    pub async fn confirm(
        &self,
        caller: &Caller,
        intent: &Intent,
        reader: &Reader,
        position: Position,
        budgets: SourceBudgets,
    ) -> Result<(), Refusal> {
        self.accept(caller, intent, judge(caller, intent, reader, position, budgets).await?, position, budgets)
    }

    fn accept(
        &self,
        caller: &Caller,
        intent: &Intent,
        verdict: Verdict,
        as_of: Position,
        budgets: SourceBudgets,
    ) -> Result<(), Refusal> {
        let handovers = explain(caller, intent, verdict, budgets)?;
        self.cache.lock().grant(intent, handovers, as_of);
        Ok(())
    }
}

pub fn budgets(reader: &Reader) -> Result<SourceBudgets, Refusal> {
    let budgets = reader.control().read(|state| state.cluster_settings().map(|cluster| cluster.source_budgets));
    budgets.ok_or_else(|| Refusal::unavailable("the cluster has not started"))
}

/// Asks the leader, at the caller's expense.
async fn judge(
    caller: &Caller,
    intent: &Intent,
    reader: &Reader,
    position: Position,
    budgets: SourceBudgets,
) -> Result<Verdict, Refusal> {
    charge_for_judging(caller, intent).await;
    let verdict = reader.judge(intent.clone(), budgets, position, LEADER_LIMIT).await;
    verdict.map_err(|_| Refusal::unavailable("the workers cannot check this source just now; try again"))
}

async fn charge_for_judging(caller: &Caller, intent: &Intent) {
    let cost = intent.sources().map(|(_, runs)| JUDGED_SOURCE_COST + JUDGED_RUN_COST * runs as u32).sum();
    caller.account.uploads.admit(cost).await;
}

fn is_refusal(caller: &Caller, verdict: &Verdict) -> bool {
    match verdict {
        Verdict::Granted { .. } => false,
        Verdict::Unclaimed(sources) => sources.iter().any(|source| !may_claim(caller, source)),
        _ => true,
    }
}

/// Reserved sources are for the token that they are named for. An analyst may take no other source but those that bear
/// its name, or it could take a switch's or a feed's before its first write, and use up its ids.
fn may_claim(caller: &Caller, source: &Source) -> bool {
    let (token, name) = (caller.name.as_deref(), source.as_str());
    if name.starts_with(RESERVED_PREFIX) {
        return name.starts_with(&reserved_prefix(token));
    }
    let rest = token.and_then(|token| name.strip_prefix(token));
    !caller.is_analyst() || rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
}

/// The count of handovers that a grant is as of, or else the refusal.
fn explain(caller: &Caller, intent: &Intent, verdict: Verdict, budgets: SourceBudgets) -> Result<u64, Refusal> {
    let detail = match verdict {
        Verdict::Granted { handovers } => return Ok(handovers),
        Verdict::Unclaimed(_) => return Err(Refusal::unavailable("a source has just been handed over; try again")),
        Verdict::Foreign(source) => return Err(foreign(caller, &source)),
        Verdict::Fed(source) if caller.is_analyst() => return Err(foreign(caller, &source)),
        Verdict::Fed(source) => {
            let detail = format!(
                "the source {source} belongs to a feed, which would drop the calls whose ids were used here; use another \
                 name. To have a feed pass over records, close the partition's `:read` mark with `tidewater sources close`"
            );
            return Err(Refusal::new(StatusCode::FORBIDDEN, detail));
        }
        Verdict::Unread { source, below } => {
            let detail = format!(
                "the source {source} belongs to a feed, which may need its ids from {below} on and would drop their \
                 calls. To have it pass over records, close {source}:read with `tidewater sources close`"
            );
            return Err(Refusal::new(StatusCode::CONFLICT, detail));
        }
        Verdict::TooManySources { .. } | Verdict::TooManyGapsInAll { .. } if intent.is_rationed() => {
            let (sources, gaps) = intent.token_budgets(budgets);
            return Err(Refusal::busy(format!(
                "sources and their gaps have taken their share of the leader's memory (memory_limit), so a token's \
                 budget is {sources} sources and {gaps} gaps. Close the ids that will never come, with /v1/sources/close"
            )));
        }
        Verdict::TooManySources { held, new } => format!(
            "this writer has {held} sources, and {new} more would pass its budget of {} (sources_per_token). \
             Number updates under a source that it has, get ids from /v1/sources/reserve, or raise the budget and restart \
             the coordinators",
            budgets.sources_per_token
        ),
        Verdict::TooManyGaps { source, gaps } => format!(
            "the source {source} has {gaps} gaps in its ids, which passes its budget of {} (gaps_per_source). \
             Count upwards by one, or close the ids that will never come, with /v1/sources/close",
            budgets.gaps_per_source
        ),
        Verdict::TooManyGapsInAll { gaps } => format!(
            "this writer's sources have {gaps} gaps in their ids, which passes its budget of {} gaps for a token. \
             Count upwards by one, or close the ids that will never come, with /v1/sources/close",
            budgets.gaps_per_token()
        ),
    };
    Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, format!("{detail}. Nothing of this batch was applied")))
}

/// An analyst is not told whether the source exists.
fn foreign(caller: &Caller, source: &Source) -> Refusal {
    if caller.is_analyst() {
        let detail = format!(
            "the source {source} is not this token's. An analyst gets ids from /v1/sources/reserve, or uses its token's \
             name as a source, alone or followed by a full stop and more"
        );
        return Refusal::new(StatusCode::FORBIDDEN, detail);
    }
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
        let gaps = intent.sources().map(|(_, gaps)| gaps).sum();
        let unreported = self.by_token.entry(intent.token().unwrap_or_default().into()).or_default();
        if unreported.count(gaps, superstep) > intent.token_budgets(budgets).1 / TRUSTED_SHARES_OF_GAPS {
            return LocalCheck::TooFarAhead;
        }
        let is_over_budget = figures.tokens_over_budget.iter().any(|token| token.as_deref() == intent.token());
        let mut outcome = if is_over_budget || intent.is_rationed() || intent.closes_a_partition() {
            LocalCheck::AskLeader
        } else {
            LocalCheck::Allowed
        };
        for (source, gaps) in intent.sources() {
            if needs_no_grant && !self.by_source.contains_key(source) {
                self.by_source.insert(source.clone(), Grant::default());
            }
            let grant = self.by_source.get_mut(source).filter(|grant| grant.token.as_deref() == intent.token());
            match grant.map(|grant| grant.unreported.count(gaps, superstep)) {
                Some(unreported) if unreported > budgets.gaps_per_source => return LocalCheck::TooFarAhead,
                Some(_) if figures.over_budget.binary_search(source).is_err() => {}
                _ => outcome = LocalCheck::AskLeader,
            }
        }
        outcome
    }

    /// Whether a write that has been [considered](Self::consider) takes this gateway past what it may leave uncounted.
    fn must_count(&self, intent: &Intent, budgets: SourceBudgets) -> bool {
        let is_past = |unreported: &Unreported, budget: u64| unreported.gaps > budget / UNCOUNTED_SHARES_OF_GAPS;
        let of_token = self.by_token.get(intent.token().unwrap_or_default());
        let mut grants = intent.sources().filter_map(|(source, _)| self.by_source.get(source));
        of_token.is_some_and(|all| {
            is_past(all, intent.token_budgets(budgets).1)
                || (is_past(all, budgets.gaps_per_source)
                    && grants.any(|it| is_past(&it.unreported, budgets.gaps_per_source)))
        })
    }

    fn grant(&mut self, intent: &Intent, handovers: u64, as_of: Position) {
        self.note_handovers(handovers);
        if handovers == self.handovers && as_of >= self.horizon {
            for (source, _) in intent.sources() {
                self.by_source.entry(source.clone()).or_default().token = intent.token().map(Into::into);
            }
        }
    }

    fn note_handovers(&mut self, handovers: u64) {
        if handovers > self.handovers {
            *self = Self { handovers, horizon: self.horizon, ..Self::default() };
        }
    }

    fn note_horizon(&mut self, horizon: Position) {
        if horizon > self.horizon {
            *self = Self { handovers: self.handovers, horizon, ..Self::default() };
        }
    }
}

impl Unreported {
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
        cache.grant(&ours, 0, 0);
        assert_eq!(consider(&mut cache, &ours, 0), LocalCheck::Allowed);
        let theirs = intent(Some("other"), "a", 1);
        assert_eq!(consider(&mut cache, &theirs, 0), LocalCheck::AskLeader);
        assert_eq!(consider(&mut cache, &ours, 1), LocalCheck::AskLeader);
        // A verdict from before the handover, which was slow to come.
        cache.grant(&ours, 0, 0);
        assert_eq!(consider(&mut cache, &ours, 1), LocalCheck::AskLeader);
    }

    #[test]
    fn a_grant_from_before_the_horizon_counts_for_nothing_whenever_it_comes() {
        let (mut cache, ours) = (Cache::default(), intent(Some("feed"), "a", 1));
        cache.grant(&ours, 0, 4);
        cache.note_horizon(5);
        let outcomes = [4, 5].map(|as_of| {
            cache.grant(&ours, 0, as_of);
            cache.consider(&ours, 1, &SourceFigures::default(), BUDGETS)
        });
        assert_eq!(outcomes, [LocalCheck::AskLeader, LocalCheck::Allowed]);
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
