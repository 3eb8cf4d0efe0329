//! The rules that a cluster keeps in its control log, and checking numbers against a rule.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use axum::{Extension, Json};
use tidewater_api::{
    CHECKED_IDS_MAX, CallsMade, Conditions, LOOKUP_IDS_MAX, LoggedMark, MATCHES_MAX, Matches, MatchesWanted, Rule,
    RuleCheck, RuleCreation, RuleName, Rules, Stamped, Standing, Standings, Wanted,
};
use tidewater_cluster::control::Control;
use tidewater_frontend::Pin;
use tidewater_inquiry::{Alert, Profile};
use tidewater_model::hash::mix_all;
use tidewater_model::{Change, Mark, Position, VertexId};
use tidewater_protocol::control::{RULES_MAX, StoredRule, StoredRules};
use tidewater_protocol::results::{self, Crossing};
use tidewater_query::{
    Catalog, Memory, Naming, Plan, QueryError, SQL_BYTES_MAX, first_matches, plan_condition, plan_rule,
};

use super::query::memory;
use crate::budget::Account;
use crate::cluster::Cluster;
use crate::cluster::orders::order_in_time;
use crate::http::Upload;
use crate::limits::{FEED_COST, QUERY_BODY, RULE_BYTES_MAX};
use crate::reads::pins::{Moment, PinName, Pins, SharedPin};
use crate::reads::watch::Watch;
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};
use crate::stamps::stamped;

const NAME_BYTES_MAX: usize = 64;
/// So many ids of twenty digits fit one query.
const IDS_OF_A_QUERY: usize = SQL_BYTES_MAX / 24;

/// The stored rules
#[utoipa::path(get, path = "/v1/rules", tag = "Reads",
    responses((status = OK, description = "Every rule that has been stored", body = Rules)),
)]
pub async fn list(
    State(cluster): State<Arc<Cluster>>,
    Extension(account): Extension<Arc<Account>>,
) -> Result<Json<Rules>, Refusal> {
    account.scans.admit(FEED_COST).await;
    let control = cluster.own_control().await?;
    let (catalog, mut rules) = (newest_catalog(&cluster, control).await?, Vec::new());
    let (stored, revision) = control.read(|state| (state.rules().clone(), state.orders_revision()));
    for (name, StoredRule { when, until }) in stored {
        let conditions = Conditions { when, until };
        let fault = plan_opening(&conditions, &catalog).await.err().map(|fault| fault.to_string());
        rules.push(Rule { name, conditions, fault });
    }
    Ok(Json(Rules { rules, orders_revision: Some(revision) }))
}

/// Store a rule
///
/// It is refused as a query's condition would be, with 422 if a feed could not follow it, and with 409 if another rule
/// has that name and `replace` is not given.
#[utoipa::path(post, path = "/v1/rules/create", tag = "Writes", request_body = RuleCreation,
    responses((status = OK, description = "The rule, now stored", body = Rule)),
)]
pub async fn create(
    State(cluster): State<Arc<Cluster>>,
    State(security): State<Arc<Security>>,
    (Extension(control), Extension(caller)): (Extension<Control>, Extension<Caller>),
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Rule>, Refusal> {
    let RuleCreation { name, when, until, replace } = body.receive(QUERY_BODY).await?.json(&headers)?;
    check_name(&name)?;
    let conditions = Conditions { when, until };
    caller.account.scans.admit(FEED_COST).await;
    let catalog = newest_catalog(&cluster, &control).await?;
    plan(&conditions, &catalog).await?;
    let (when, until) = (conditions.when.clone(), conditions.until.clone());
    let action = Action::CreateRule { rule: &name, when: &when, until: until.as_deref() };
    security.audit().record(&caller, vec![action]).await?;
    let judge = |rules: &StoredRules| match rules.contains_key(&name) {
        true if !replace => Err(Refusal::new(
            StatusCode::CONFLICT,
            format!("there is another rule called {name}; choose a new name, or say to replace it"),
        )),
        false if rules.len() >= RULES_MAX => Err(Refusal::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            format!("a cluster keeps at most {RULES_MAX} rules; drop one first"),
        )),
        _ => Ok(()),
    };
    order_in_time(control.set_rule(&name, Some(StoredRule { when, until }), judge)).await??;
    Ok(Json(Rule { name, conditions, fault: None }))
}

/// Drop a rule
///
/// Its feeds stop. To drop one that is not there does nothing, so the request can be repeated.
#[utoipa::path(post, path = "/v1/rules/drop", tag = "Writes", request_body = RuleName,
    responses((status = OK, description = "The name, which no rule now has", body = RuleName)),
)]
pub async fn remove(
    State(security): State<Arc<Security>>,
    (Extension(control), Extension(caller)): (Extension<Control>, Extension<Caller>),
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<RuleName>, Refusal> {
    let RuleName { name } = body.json(&headers).await?;
    check_name(&name)?;
    caller.account.scans.admit(FEED_COST).await;
    security.audit().record(&caller, vec![Action::DropRule { rule: &name }]).await?;
    order_in_time(control.set_rule(&name, None, |_| Ok::<_, Refusal>(()))).await??;
    Ok(Json(RuleName { name }))
}

/// Hold numbers against a rule
///
/// It tells all that a feed needs to know to close their alerts. A number that is not in the graph has zeros.
#[utoipa::path(post, path = "/v1/rules/check", tag = "Reads", params(PinName, Wanted), request_body = RuleCheck,
    responses((status = OK, description = "How each stands", body = Stamped<Standings<tidewater_api::Profile>>)),
)]
pub async fn check(
    State(cluster): State<Arc<Cluster>>,
    State(pins): State<Arc<Pins>>,
    Extension(account): Extension<Arc<Account>>,
    moment: Moment,
    headers: HeaderMap,
    body: Upload,
) -> Result<Response, Refusal> {
    let RuleCheck { rule, ids, marks_after } = body.receive(QUERY_BODY).await?.json(&headers)?;
    if ids.len() > CHECKED_IDS_MAX {
        return Err(Refusal::malformed(format!("at most {CHECKED_IDS_MAX} numbers can be checked at once")));
    }
    let answer = async |shared: Arc<SharedPin>| {
        let pin = shared.pin();
        let catalog = Catalog::for_rules(pin.control(), pin.layout(), cluster.default_program());
        let mut standings = standings(pin, &catalog, &rule, &ids, memory(&account)).await?;
        if let Some(after) = marks_after {
            let ids = BTreeSet::from_iter(ids.iter().copied());
            let marks = cluster.outcomes().await?.marks([after, pin.stamp().cutoff], &ids).await;
            standings.marks = marks.map(|marks| marks.into_iter().map(logged_mark).collect());
        }
        Ok(stamped(pin.stamp(), standings))
    };
    pins.inquire(&account, moment, answer).await
}

fn logged_mark((position, change): (Position, Change)) -> LoggedMark {
    let (mark, expected) = match change {
        Change::Flag(_) => (Some(Mark::Flagged), None),
        Change::Clear(_) => (Some(Mark::Cleared), None),
        Change::MarkIf { expected, mark, .. } => (mark, Some(expected)),
        _ => (None, None),
    };
    let name = |mark| Mark::state_name(mark).to_owned();
    LoggedMark { id: change.ends().0, position, state: name(mark), expected: expected.map(name) }
}

/// Who matches a rule
///
/// It is decided as for the stream of alerts, so a feed catches up by this. For more, ask again under the same pin, from
/// after the last id. The audit log keeps the rule.
#[utoipa::path(post, path = "/v1/rules/matches", tag = "Reads", params(PinName, Wanted), request_body = MatchesWanted,
    responses((status = OK, description = "The first matches", body = Stamped<Matches<tidewater_api::Alert>>)),
)]
pub async fn matches(
    State(cluster): State<Arc<Cluster>>,
    State(pins): State<Arc<Pins>>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    moment: Moment,
    headers: HeaderMap,
    body: Upload,
) -> Result<Response, Refusal> {
    let MatchesWanted { rule, from } = body.receive(QUERY_BODY).await?.json(&headers)?;
    let answer = async |shared: Arc<SharedPin>| {
        let pin = shared.pin();
        let catalog = Catalog::for_rules(pin.control(), pin.layout(), cluster.default_program());
        let opening = plan_opening(&rule, &catalog).await?;
        let sql = format!("SELECT * FROM subscribers WHERE {}", rule.opening());
        security.audit().record(&caller, vec![Action::Query { sql: &sql, superstep: pin.stamp().superstep }]).await?;
        let memory = memory(&caller.account);
        let ids = first_matches(&opening, from, MATCHES_MAX, pin, &memory).await?;
        // Each is held once as it is, and once as a text of about that size.
        let mut charge = memory.charge();
        charge.set(2 * ids.len() * size_of::<Alert>()).await?;
        Ok(stamped(pin.stamp(), as_alerts(pin, opening, &ids).await?))
    };
    pins.inquire(&caller.account, moment, answer).await
}

async fn as_alerts(pin: &Pin, rule: results::Rule, ids: &[VertexId]) -> Result<Matches<Alert>, Refusal> {
    let (stamp, stream_time) = (pin.stamp(), pin.summary().stream_time.time);
    let has_converged = rule.programs().all(|it| stamp.has_converged(it));
    let (watch, mut numbers) = (Watch::of_planned(rule.clone(), pin.layout(), pin.control()), Vec::new());
    for ids in ids.chunks(LOOKUP_IDS_MAX) {
        numbers.extend(pin.lookup(ids).await?.into_iter().flatten().map(|found| {
            let (before, after) = (results::Rule::shown(rule.outcome(&found.rows)), found.rows[rule.program]);
            watch.alert(&Crossing { stamp, stream_time, id: found.id, before, after, has_converged })
        }));
    }
    Ok(Matches { time: stream_time, numbers })
}

/// A rule as it opens alerts, and its `when` by itself.
struct Planned {
    opening: results::Rule,
    when: results::Rule,
}

async fn plan(conditions: &Conditions, catalog: &Catalog) -> Result<Planned, Refusal> {
    let Conditions { when, until } = conditions;
    if when.len() + until.as_ref().map_or(0, String::len) > RULE_BYTES_MAX {
        return Err(Refusal::malformed(format!("a rule's conditions may have {RULE_BYTES_MAX} bytes between them")));
    }
    Ok(Planned { when: plan_condition(when, catalog).await?, opening: plan_opening(conditions, catalog).await? })
}

async fn plan_opening(Conditions { when, until }: &Conditions, catalog: &Catalog) -> Result<results::Rule, QueryError> {
    plan_rule(when, until.as_deref(), catalog).await
}

async fn standings(
    pin: &Pin,
    catalog: &Catalog,
    rule: &Conditions,
    ids: &[VertexId],
    memory: Memory,
) -> Result<Standings<Profile>, Refusal> {
    let Planned { opening, when } = plan(rule, catalog).await?;
    let (program, has_converged) = (opening.program, opening.programs().all(|it| pin.stamp().has_converged(it)));
    let watch = Watch::of_planned(opening.clone(), pin.layout(), pin.control());
    let marks = BTreeMap::from_iter(pin.marks(ids).await?.into_iter().map(|(id, mark, _)| (id, mark)));
    let calls = calls_made(pin, ids, &memory).await?;
    let numbers = ids.iter().zip(pin.lookup(ids).await?).map(|(id, found)| {
        let rows = found.map_or_else(|| catalog.vacant_rows(), |found| found.rows);
        let outcome = when.outcome(&rows);
        Standing {
            subscriber: watch.profile(*id, rows[program], has_converged),
            matches: outcome == 1,
            may_match: outcome == results::Rule::OPEN,
            until: rule.until.is_some() && opening.outcome(&rows) >= results::Rule::ENDED,
            flagged: marks.get(id) == Some(&Mark::Flagged),
            cleared: marks.get(id) == Some(&Mark::Cleared),
            calls: calls.get(id).copied(),
        }
    });
    let window_s = pin.control().read(|state| state.cluster_settings()?.window);
    let undone = pin.control().read(|state| {
        let shown = state.undos().iter().filter(|undo| undo.record.position <= pin.stamp().cutoff);
        shown.map(|undo| [undo.began(), undo.record.position]).collect()
    });
    Ok(Standings { time: pin.summary().stream_time.time, window_s, undone, marks: None, numbers: numbers.collect() })
}

/// Calls end a whole step of the window at a time. So a new one raises their count, or else the first time moves too.
async fn calls_made(pin: &Pin, ids: &[VertexId], memory: &Memory) -> Result<BTreeMap<VertexId, CallsMade>, QueryError> {
    let mut made = BTreeMap::new();
    for ids in ids.chunks(IDS_OF_A_QUERY) {
        let ids = Vec::from_iter(ids.iter().map(VertexId::to_string)).join(",");
        let sql = format!(
            "SELECT src, max(time_max), max(time_min), min(first_time_min), sum(weight) FROM edges WHERE src IN ({ids}) \
             GROUP BY src"
        );
        let plan = Plan::of(&sql, pin, &Naming::default(), memory).await?;
        let cells = tidewater_query::answer(&plan, pin, memory).await?.cells;
        for &[id, latest_max, last, first, calls] in cells.as_chunks().0 {
            let checksum = mix_all([last, first, calls].map(|it| it as u64)) as u32;
            let (latest_max, count, earliest_min) = (latest_max as u32, calls as u64, first as u32);
            made.insert(id as VertexId, CallsMade { latest_max, checksum, count, earliest_min });
        }
    }
    Ok(made)
}

async fn newest_catalog(cluster: &Cluster, control: &Control) -> Result<Catalog, Refusal> {
    let newest = cluster.read(Wanted::LATEST, |reader, wanted| reader.summary(wanted)).await?;
    Ok(Catalog::for_rules(control, &newest.layout, cluster.default_program()))
}

/// A name goes into alerts' ids, and into the names of groups and files.
fn check_name(name: &str) -> Result<(), Refusal> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_plain && name.len() <= NAME_BYTES_MAX && name.starts_with(|first: char| first.is_ascii_alphanumeric()) {
        return Ok(());
    }
    Err(Refusal::malformed(format!(
        "a rule's name has up to {NAME_BYTES_MAX} letters, digits, `-`, `_` and `.`, and begins with a letter or digit"
    )))
}
