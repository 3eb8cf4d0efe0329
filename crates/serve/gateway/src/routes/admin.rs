//! Operators' orders. They go to the control log, and coordinators and workers take them from there.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use tidewater_api::{MigrationCap, Orders, ProgramSwitch, Recomputation, Retirement, Skip, Skipped};
use tidewater_cluster::control::Control;
use tidewater_frontend::ReadError;
use tidewater_model::Omission;
use tidewater_protocol::control::ControlState;

use crate::cluster::Cluster;
use crate::cluster::orders::order_in_time;
use crate::http::Upload;
use crate::limits::ORDER_LIMIT;
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};

/// How long a replica that has made a full run may take to be in step again, before the next is left unchecked.
const CATCHING_UP_LIMIT: Duration = Duration::from_secs(120);

pub fn describe(orders: &tidewater_protocol::control::Orders) -> Orders {
    let retired = orders.retired.iter().cloned().collect();
    Orders { retired, migration_bytes_per_s: orders.migration_bytes_per_s }
}

/// Retire a worker, or let it back in
///
/// The others take over its vertices. It may be switched off once `left_out` of `/v1/status` has it as `retired`.
/// While exports or pins still read from it, it is `retiring`. One that is left out already can be retired too.
#[utoipa::path(post, path = "/v1/admin/retire", tag = "Administration", request_body = Retirement,
    responses((status = OK, description = "The orders now in force", body = Orders)),
)]
pub async fn retire(
    Extension(control): Extension<Control>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Orders>, Refusal> {
    let Retirement { worker, retired } = body.json(&headers).await?;
    if retired {
        control.read(|state| may_retire(&worker, state))?;
    }
    security.audit().record(&caller, vec![Action::Retire { worker: &worker, retired }]).await?;
    match retired {
        true => Ok(Json(describe(&order_retirement(&control, &worker).await?))),
        false => change_orders(&control, |orders| orders.reinstate(&worker)).await,
    }
}

/// It is judged again as it is logged, since another request may have retired the last worker but one meanwhile.
async fn order_retirement(control: &Control, worker: &str) -> Result<tidewater_protocol::control::Orders, Refusal> {
    order_in_time(control.try_change_orders(|state, orders| {
        may_retire(worker, state).map(|is_at_work| orders.retire(worker, is_at_work))
    }))
    .await?
}

/// Returns whether the worker is one of those that its replica is to have at work. One that another has replaced is not.
fn may_retire(worker: &str, state: &ControlState) -> Result<bool, Refusal> {
    let refuse = |why| Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, why));
    let own = state.epochs().find(|epoch| epoch.members.iter().any(|member| member.name == worker));
    let names = own.into_iter().flat_map(|epoch| &epoch.members).map(|member| member.name.as_str());
    let working: Vec<_> = names.filter(|name| !state.orders().retired.contains(*name)).collect();
    if state.orders().retired.contains(worker) || state.left_out().any(|(name, _)| name == worker) {
        Ok(false)
    } else if !working.contains(&worker) {
        refuse(format!("no worker called {worker} is known; `tidewater status --workers` lists those that are"))
    } else if working.len() == 1 {
        refuse(format!("{worker} is the last worker; add another first"))
    } else {
        Ok(state.supervision().is_none_or(|supervision| working.len() <= supervision.workers))
    }
}

/// Pause, cap or free migration
#[utoipa::path(post, path = "/v1/admin/migration", tag = "Administration", request_body = MigrationCap,
    responses((status = OK, description = "The orders now in force", body = Orders)),
)]
pub async fn migration(
    Extension(control): Extension<Control>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Orders>, Refusal> {
    let MigrationCap { bytes_per_s } = body.json(&headers).await?;
    security.audit().record(&caller, vec![Action::CapMigration { bytes_per_s }]).await?;
    change_orders(&control, |orders| orders.migration_bytes_per_s = bytes_per_s).await
}

/// Switch a program off, or on again
///
/// Switching off costs the other programs one recovery. A program that is switched on is computed from scratch, by a
/// shadow if there are several replicas, and `/v1/status` says when it is on, or why it has failed again.
#[utoipa::path(post, path = "/v1/admin/program", tag = "Administration", request_body = ProgramSwitch,
    responses((status = OK, description = "The order, now logged", body = ProgramSwitch)),
)]
pub async fn program(
    Extension(control): Extension<Control>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<ProgramSwitch>, Refusal> {
    let order: ProgramSwitch = body.json(&headers).await?;
    security.audit().record(&caller, vec![Action::SwitchProgram { program: &order.program, on: order.on }]).await?;
    let outcome = order_in_time(control.switch(&order.program, order.on)).await?;
    outcome.map_err(|why| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, why))?;
    Ok(Json(order))
}

/// Skip the record on which the cluster has halted
///
/// That position counts as empty from then on: in every recovery, in the log's export, and so in backups.
#[utoipa::path(post, path = "/v1/admin/skip", tag = "Administration", request_body = Skip,
    responses((status = OK, description = "All that has been skipped", body = Vec<Skipped>)),
)]
pub async fn skip(
    Extension(control): Extension<Control>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Vec<Skipped>>, Refusal> {
    let Skip { position, accept_loss } = body.json(&headers).await?;
    security.audit().record(&caller, vec![Action::Skip { position, accept_loss }]).await?;
    let outcome = order_in_time(control.skip(position, accept_loss)).await?;
    outcome.map_err(|why| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, why))?;
    Ok(Json(control.read(skipped)))
}

/// Every position that an operator has given up: the records that could not be read, and the writes that the log lost.
pub fn skipped(state: &ControlState) -> Vec<Skipped> {
    let describe =
        |(position, Omission { reason, may_lose_updates, .. })| Skipped { position, reason, may_lose_updates };
    let reason = "the log lost the write that was acknowledged here, and perhaps others around it".into();
    let loss = Omission { reason, may_lose_updates: true, is_accepted: true };
    let mut omissions = state.skipped().clone();
    omissions.extend(state.lost_writes().accepted().map(|write| (write.position, loss.clone())));
    omissions.into_iter().map(describe).collect()
}

/// Recompute everything from scratch, and compare
///
/// A check for graphs too large for one machine. Each serving replica in turn computes its last superstep again, and its
/// results pause as in a recovery.
#[utoipa::path(post, path = "/v1/admin/recompute", tag = "Administration",
    responses((status = OK, description = "The digests before and after", body = Recomputation)),
)]
pub async fn recompute(State(cluster): State<Arc<Cluster>>) -> Result<Json<Recomputation>, Refusal> {
    cluster.figures().await?;
    let reader = cluster.reader(ORDER_LIMIT).await?;
    if reader.control().read(|state| state.replica_numbers().any(|replica| state.is_last_in_step(replica))) {
        return Err(Refusal::unavailable("only one replica is in step and serving, and a full run would hold it up"));
    }
    let (mut last, mut unchecked_replicas) = (None, Vec::new());
    for replica in cluster.replicas().into_iter().filter(|it| !it.shadow && !it.disputed).map(|it| it.replica) {
        let is_covered = reader.control().until(|state| (!state.is_last_in_step(replica)).then_some(()));
        let outcome = match tokio::time::timeout(CATCHING_UP_LIMIT, is_covered).await {
            Ok(_) => reader.recompute(replica).await.ok(),
            Err(_) => None,
        };
        let Some((cutoff, [before, after])) = outcome else {
            unchecked_replicas.push(replica);
            continue;
        };
        let checked = last.insert(Recomputation {
            replica,
            cutoff,
            incremental_digest: format!("{:016x}", before.homes),
            full_run_digest: format!("{:016x}", after.homes),
            copies_agree: before.do_copies_agree() && after.do_copies_agree(),
            unchecked_replicas: Vec::new(),
        });
        // The run has replaced what was wrong, so nothing more may come between that and the answer.
        if checked.is_wrong() {
            break;
        }
    }
    Ok(Json(Recomputation { unchecked_replicas, ..last.ok_or(ReadError::Unavailable)? }))
}

async fn change_orders(
    control: &Control,
    change: impl Fn(&mut tidewater_protocol::control::Orders),
) -> Result<Json<Orders>, Refusal> {
    Ok(Json(describe(&order_in_time(control.change_orders(change)).await?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Neither gateway has heard of the other's order when it judges its own.
    #[tokio::test]
    async fn two_requests_at_once_do_not_retire_the_last_two_workers() {
        let cluster = tidewater_testkit::example_cluster(2);
        let controls = [(); 2].map(|()| cluster.block_on(Control::connect(&cluster.host())).unwrap());
        let names = |state: &ControlState| <[_; 2]>::try_from(Vec::from_iter(state.members().cloned())).ok();
        let [workers, _] = controls.each_ref().map(|control| cluster.block_on(control.until(names)).unwrap());
        let requests = controls.iter().zip(&workers).map(|(control, worker)| order_retirement(control, &worker.name));
        let outcomes = cluster.block_on(futures::future::join_all(requests));
        assert_eq!(Vec::from_iter(outcomes.iter().map(Result::is_ok)), [true, false]);
        assert_eq!(controls[1].read(|state| state.orders().retired.len()), 1);
    }
}
