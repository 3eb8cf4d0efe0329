//! Trying programs, a model or a release on one replica, comparing it with the others, and promoting it.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use futures::TryStreamExt;
use tidewater_api::{
    BUILT_IN_MODEL, Comparison, ComparisonWanted, LOOKUP_IDS_MAX, OUTCOMES_MAX, Serving, Shadow, ShadowOrder, Trust,
};
use tidewater_cluster::control::Control;
use tidewater_inquiry::Scorers;
use tidewater_programs::{ModelFile, ProgramSpec};
use tidewater_protocol::control::{ControlState, Trial};
use tidewater_records::Numbering;

use crate::cluster::Cluster;
use crate::cluster::orders::{in_time, order_in_time};
use crate::http::{Upload, offload};
use crate::limits::{BATCH_BODY, ORDER_LIMIT};
use crate::programs::ResolvePrograms;
use crate::reads::comparison::Differences;
use crate::reads::verdict::Judge;
use crate::refusal::Refusal;

const COMPARED_BY_DEFAULT: u64 = 1_000_000;
const ALL_LEARNED: &str = "a model was trained on all of these outcomes, so finding them says nothing of how it finds \
    other fraud. Give outcomes that it has not learned from, such as a later week's, or go by the held-out figures that \
    `tidewater train` printed";
const UNKNOWN_EXAMPLES: &str = "does not say which outcomes it was trained on, and it would find those far better than \
    other fraud. Train it again with this release, or give --held-out (in the API, `held_out`) if it learned from none of these";
/// Enough of a model's digest to tell it from any other that a team has.
const DIGEST_DIGITS: usize = 12;

/// Show the served programs and the shadow
#[utoipa::path(get, path = "/v1/admin/shadow", tag = "Administration",
    responses((status = OK, description = "How things stand", body = Serving)),
)]
pub async fn show(State(cluster): State<Arc<Cluster>>) -> Result<Json<Serving>, Refusal> {
    Ok(Json(cluster.own_control().await?.read(describe)))
}

/// Make a replica a shadow
///
/// It starts again with the programs or the model that are given, and no reader is answered from it. It takes the place
/// of any earlier shadow, and waits for as long as it is the last replica in step.
#[utoipa::path(post, path = "/v1/admin/shadow/start", tag = "Administration", request_body = ShadowOrder,
    responses((status = OK, description = "How things now stand", body = Serving)),
)]
pub async fn start(
    Extension(control): Extension<Control>,
    State(resolve_programs): State<Arc<ResolvePrograms>>,
    State(numbering): State<Arc<Numbering>>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Serving>, Refusal> {
    let mut order: ShadowOrder = body.receive(BATCH_BODY).await?.json(&headers)?;
    numbering
        .resolve_sources(&mut order.programs)
        .map_err(|why| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, why))?;
    in_time(control.catch_up()).await?;
    let served = control.read(|state| state.served().programs.clone());
    let replica = order.replica.unwrap_or_else(|| control.read(|state| state.replica_numbers().end - 1));
    let programs = offload(move || programs_to_try(order, served, &*resolve_programs)).await??;
    order_in_time(control.order_trial(Some(Trial { replica, programs, is_automatic: false }))).await??;
    Ok(Json(control.read(describe)))
}

/// The programs that an order names, and then the served ones that it does not drop.
fn programs_to_try(
    order: ShadowOrder,
    mut served: Vec<ProgramSpec>,
    resolve_programs: &ResolvePrograms,
) -> Result<Vec<ProgramSpec>, Refusal> {
    let refuse = |why: String| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, why);
    let resolve = |programs: &[ProgramSpec], model| resolve_programs(programs, model).map_err(refuse);
    let mut named = Vec::from_iter(order.programs.iter().flatten().map(|name| ProgramSpec::from(name.as_str())));
    let has = |programs: &[ProgramSpec], name: &str| programs.iter().any(|spec| spec.name == name);
    if let Some(name) = order.drop.iter().find(|name| !has(&served, name) || has(&named, name)) {
        return Err(refuse(format!(
            "only a served program that is not named can be dropped, and \"{name}\" is not one"
        )));
    }
    served.retain(|spec| !order.drop.contains(&spec.name));
    for spec in &mut named {
        // A program that is served already keeps its model, unless it is given another.
        spec.model = served.extract_if(.., |it| it.name == spec.name).next().and_then(|it| it.model);
    }
    let Some(model) = order.model else { return resolve(&[named, served].concat(), None) };

    // The model is for one of the programs that are named, if any of those takes one.
    let is_for_named = !named.is_empty() && resolve(&named, None)?.iter().any(|spec| spec.model.is_some());
    let (mut takers, others) = if is_for_named { (named, served) } else { ([named, served].concat(), Vec::new()) };
    for spec in takers.iter_mut().filter(|spec| spec.model.is_some()) {
        // A new model may be what mends a program that is off.
        (spec.model, spec.is_off) = (None, false);
    }
    let model = (model != BUILT_IN_MODEL).then(|| ModelFile::new(&model));
    resolve(&[resolve(&takers, model)?, others].concat(), None)
}

/// Have the shadow serve the present programs again
#[utoipa::path(post, path = "/v1/admin/shadow/stop", tag = "Administration",
    responses((status = OK, description = "How things now stand", body = Serving)),
)]
pub async fn stop(Extension(control): Extension<Control>) -> Result<Json<Serving>, Refusal> {
    order_in_time(control.order_trial(None)).await??;
    Ok(Json(control.read(describe)))
}

/// Answer readers from the shadow
///
/// If its programs are new, every superstep above `boundary` has them, and the other replicas start again with them.
/// If they are the served ones, its results must be too.
#[utoipa::path(post, path = "/v1/admin/shadow/promote", tag = "Administration",
    responses((status = OK, description = "How things now stand", body = Serving)),
)]
pub async fn promote(Extension(control): Extension<Control>) -> Result<Json<Serving>, Refusal> {
    order_in_time(control.promote()).await??;
    Ok(Json(control.read(describe)))
}

/// Compare the shadow's results with the served ones
///
/// Both are held at one cutoff, so writers need not stop. Given outcomes, it also says which score finds more of
/// those that neither model has learned from.
#[utoipa::path(post, path = "/v1/admin/shadow/compare", tag = "Administration", request_body = ComparisonWanted,
    responses((status = OK, description = "How they differ", body = Comparison)),
)]
pub async fn compare(
    State(cluster): State<Arc<Cluster>>,
    State(scorers): State<Arc<Scorers>>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Comparison>, Refusal> {
    let ComparisonWanted { subscribers, outcomes, held_out } = body.receive(BATCH_BODY).await?.json(&headers)?;
    let refuse = |why: &str| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, why);
    if outcomes.as_ref().is_some_and(|ids| ids.len() > OUTCOMES_MAX) {
        return Err(refuse(&format!("a comparison takes at most {OUTCOMES_MAX} outcomes")));
    }
    let reader = cluster.reader(ORDER_LIMIT).await?;
    in_time(reader.control().catch_up()).await?;
    let replica = reader.control().read(ControlState::shadow_in_step)?;
    let [served, shadow] = reader.pin_beside_shadow(replica).await?;

    let limit = subscribers.unwrap_or(COMPARED_BY_DEFAULT);
    let mut differences = Differences::between(&served.layout().schemas, &shadow.layout().schemas);
    let [old_specs, new_specs] = [&served, &shadow].map(|pin| &pin.layout().epoch.settings.programs);
    let is_changed = |name: &str| new_specs.iter().any(|spec| spec.name == name && !old_specs.contains(spec));
    let judge = outcomes.map(|ids| Judge::new(ids, &served.layout().schemas, &shadow.layout().schemas, is_changed));
    let mut judge =
        judge.map(|it| it.ok_or_else(|| refuse("outcomes judge scores, and one side has none"))).transpose()?;
    let mut why_no_verdict = None;
    if let Some(judge) = &mut judge {
        let [old, new] = judge.programs();
        for (side, spec) in [("served", &old_specs[old]), ("shadow's", &new_specs[new])] {
            match scorers.examples(spec) {
                Some(examples) => judge.leave_out(examples),
                None if held_out => {}
                None => why_no_verdict = Some(format!("the {side} model {UNKNOWN_EXAMPLES}")),
            }
        }
    }
    judge.take_if(|_| why_no_verdict.is_some());
    let mut pages = served.results();
    while differences.count() < limit
        && let Some(mut page) = pages.try_next().await?
    {
        page.truncate((limit - differences.count()).try_into().unwrap_or(usize::MAX));
        let found = shadow.lookup(&Vec::from_iter(page.iter().map(|result| result.id))).await?;
        for (old, new) in page.iter().zip(found).filter_map(|(old, new)| Some((old, new?))) {
            differences.add(old, &new);
            judge.iter_mut().for_each(|judge| judge.add_sampled(old, &new));
        }
    }
    let (mut verdict, mut learned_outcomes) = (None, 0);
    if let Some(mut judge) = judge {
        for ids in Vec::from_iter(judge.rings().members()).chunks(LOOKUP_IDS_MAX) {
            let (old, new) = futures::try_join!(served.lookup(ids), shadow.lookup(ids))?;
            judge.rings().follow_ties(&served, &Vec::from_iter(old.iter().flatten())).await?;
            old.into_iter()
                .zip(new)
                .filter_map(|(old, new)| old.zip(new))
                .for_each(|(old, new)| judge.add_fraud(&old, &new));
        }
        let (learned, remaining) = judge.learned_and_remaining();
        learned_outcomes = learned;
        verdict = judge.finish(served.stamp().vertices as f64 / differences.count().max(1) as f64);
        if learned > 0 && remaining == 0 {
            why_no_verdict = Some(ALL_LEARNED.into());
        } else if verdict.is_none() {
            return Err(refuse(
                "a verdict needs outcomes that are in the graph and not flagged, and other subscribers to compare with",
            ));
        }
    }
    let [graph, shadow_graph] = [&served, &shadow].map(|pin| (pin.stamp().vertices, pin.summary().edge_checksum));
    let unconverged = [("served", &served), ("shadow's", &shadow)].into_iter().flat_map(|(side, pin)| {
        let schemas = pin.layout().schemas.iter().enumerate();
        let unconverged = schemas.filter(|&(number, _)| !pin.stamp().has_converged(number));
        unconverged.map(move |(_, schema)| format!("the {side} {}", schema.name))
    });
    Ok(Json(Comparison {
        cutoff: served.stamp().cutoff,
        same_graph: graph == shadow_graph,
        vertices: served.stamp().vertices,
        compared: differences.count(),
        columns: differences.finish(),
        unconverged: unconverged.collect(),
        verdict,
        learned_outcomes,
        why_no_verdict,
    }))
}

/// Have a replica served again although its results have differed
///
/// It is served again after a recovery. The others stay halted until a worker of each is restarted, and then start from
/// this one's checkpoints.
#[utoipa::path(post, path = "/v1/admin/trust", tag = "Administration", request_body = Trust,
    responses((status = OK, description = "The order, now in force", body = Trust)),
)]
pub async fn trust(
    Extension(control): Extension<Control>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Trust>, Refusal> {
    let order: Trust = body.json(&headers).await?;
    let outcome = order_in_time(control.trust(order.replica)).await?;
    outcome.map_err(|why| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, why))?;
    Ok(Json(order))
}

fn describe(state: &ControlState) -> Serving {
    let name = |spec: &ProgramSpec| {
        let model = spec.model.as_ref().map(|model| format!(" (model {:.DIGEST_DIGITS$})", model.digest()));
        format!("{spec}{}{}", model.unwrap_or_default(), if spec.is_off { Serving::OFF } else { "" })
    };
    let shadow = state.served().trial.as_ref().map(|trial| Shadow {
        replica: trial.replica,
        programs: trial.programs.iter().map(name).collect(),
        in_step: state.shadow_in_step().is_ok(),
        halted: state.halt_of(trial.replica).map(|halt| halt.reason.clone()),
        agrees: state.does_shadow_agree(),
    });
    Serving {
        orders_revision: state.orders_revision(),
        programs: state.served().programs.iter().map(name).collect(),
        boundary: state.served().boundary,
        shadow,
    }
}
