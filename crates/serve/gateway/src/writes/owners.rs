//! Whether a write's ids are its sender's to use, and within their budgets.
//!
//! A gateway judges by its own copy of the sources, which [follows the log](tidewater_frontend::Outcomes). That may be a
//! moment old, so the log's order has the last word: a new source is won by a logged claim, and an old owner's record that
//! comes after a handover is void. A refusal is always as of the log's end.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::http::StatusCode;
use parking_lot::Mutex;
use tidewater_model::{Position, RESERVED_PREFIX, Record, Source, SourceChange};
use tidewater_protocol::sources::{Intent, SourceBudgets, Sources, Verdict};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::reserved::reserved_prefix;
use crate::cluster::{Cluster, START_WAIT};
use crate::limits::{FREE_RUNS_MAX, JUDGED_RUN_COST, JUDGED_SOURCE_COST, RUNS_UNDER_WAY_MAX};
use crate::refusal::Refusal;
use crate::security::Caller;

/// Without tokens there are no owners, so a new source needs no claim while the budget is this many times what is used.
const HEADROOM: u64 = 10;

/// What a gateway has let through that its copy of the sources does not show yet.
#[derive(Default)]
pub struct Owners {
    /// By the token's name, which is empty for writers without one.
    runs_under_way: Mutex<HashMap<String, Arc<Semaphore>>>,
    /// The new sources that have gone without a claim.
    unclaimed: AtomicU64,
}

impl Owners {
    /// Waits until few enough of the token's runs of ids are on their way to the log, since each may open a gap that no
    /// verdict has seen. The turn must be held until the write's outcome is known.
    pub async fn take_turn(&self, intent: &Intent) -> Option<OwnedSemaphorePermit> {
        let runs = Some(intent.sources().map(|(_, runs)| runs.max(1)).sum::<u64>()).filter(|it| *it > FREE_RUNS_MAX)?;
        let new = || Arc::new(Semaphore::new(RUNS_UNDER_WAY_MAX as usize));
        let turns =
            self.runs_under_way.lock().entry(intent.token().unwrap_or_default().into()).or_insert_with(new).clone();
        turns.acquire_many_owned(runs.min(RUNS_UNDER_WAY_MAX) as u32).await.ok()
    }

    /// Refuses a write unless its sender owns its sources, or can claim them, and it passes no budget. Returns the
    /// claim, if one must first be logged and [confirmed](confirm).
    pub async fn ensure(
        &self,
        caller: &Caller,
        intent: &Intent,
        cluster: &Cluster,
        budgets: SourceBudgets,
    ) -> Result<Option<Record>, Refusal> {
        // No later record would make these void, so an old copy must not let them through.
        let is_final = intent.may_meet_a_feed() || intent.closes_a_partition();
        let mut judged = None;
        if !is_final {
            judged = Some(judge(caller, intent, cluster, 0, budgets).await?).filter(|it| !is_refusal(caller, &it.0));
        }
        let (verdict, in_use) = match judged {
            Some(judged) => judged,
            None => judge(caller, intent, cluster, cluster.confirmed_end().await?, budgets).await?,
        };
        let Verdict::Unclaimed(sources) = verdict else {
            return explain(caller, intent, verdict, budgets).map(|()| None);
        };
        if let Some(source) = sources.iter().find(|source| !may_claim(caller, source)) {
            return Err(foreign(caller, source));
        }
        let within_headroom = |unclaimed| {
            Some(unclaimed + sources.len() as u64)
                .filter(|it| (in_use + it) * HEADROOM <= intent.token_budgets(budgets).0)
        };
        if intent.token().is_none()
            && self.unclaimed.fetch_update(Ordering::Relaxed, Ordering::Relaxed, within_headroom).is_ok()
        {
            return Ok(None);
        }
        let token = intent.token().map(Into::into);
        Ok(Some(Record::Source(SourceChange::Claim { token, sources, sources_max: budgets.sources_per_token })))
    }
}

/// Refuses a write unless the claim at `position` has won its sources.
pub async fn confirm(
    caller: &Caller,
    intent: &Intent,
    cluster: &Cluster,
    position: Position,
    budgets: SourceBudgets,
) -> Result<(), Refusal> {
    explain(caller, intent, judge(caller, intent, cluster, position, budgets).await?.0, budgets)
}

pub async fn budgets(cluster: &Cluster) -> Result<SourceBudgets, Refusal> {
    let control = cluster.reader(START_WAIT).await?.control();
    let budgets = control.read(|state| state.cluster_settings().map(|cluster| cluster.source_budgets));
    budgets.ok_or_else(|| Refusal::unavailable("the cluster has not started"))
}

/// The verdict as of this position or a later one, at the caller's expense, and how many sources there are by then.
async fn judge(
    caller: &Caller,
    intent: &Intent,
    cluster: &Cluster,
    position: Position,
    budgets: SourceBudgets,
) -> Result<(Verdict, u64), Refusal> {
    let cost = intent.sources().map(|(_, runs)| JUDGED_SOURCE_COST + JUDGED_RUN_COST * runs as u32).sum();
    caller.account.uploads.admit(cost).await;
    let judge = |sources: &Sources| (sources.judge(intent, budgets), sources.count() as u64);
    Ok(cluster.outcomes().await?.look(position, judge).await?.1)
}

fn is_refusal(caller: &Caller, verdict: &Verdict) -> bool {
    match verdict {
        Verdict::Granted => false,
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

fn explain(caller: &Caller, intent: &Intent, verdict: Verdict, budgets: SourceBudgets) -> Result<(), Refusal> {
    let detail = match verdict {
        Verdict::Granted => return Ok(()),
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
