//! Operators' orders, and the time that a request may wait for the control log.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tidewater_api::ORDERS_REVISION_HEADER;
use tidewater_cluster::control::Control;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::error::ControlError;

use super::Cluster;
use super::arrivals::{Arrival, outlast_pause};
use crate::limits::ORDER_LIMIT;
use crate::refusal::Refusal;

/// Carries out an operator's order, unless a later one has overtaken it.
///
/// The handler is given the [`Control`] to order through, which heeds the request's condition, or else its [`Arrival`].
pub async fn await_order(
    State(cluster): State<Arc<Cluster>>,
    Extension(arrival): Extension<Arrival>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let writer = cluster.writer(ORDER_LIMIT).await?;
    writer.ensure_own_control_log().await?;
    let control = writer.control();
    if let Some(value) = request.headers().get(ORDERS_REVISION_HEADER) {
        let given = value.to_str().ok().and_then(|text| text.parse::<u64>().ok());
        let given = given.ok_or_else(|| Refusal::malformed("Tidewater-Orders-Revision must be a number"))?;
        return carry_out(&cluster, control, move |revision| revision == given, request, next).await;
    }
    let clock = Arc::clone(&cluster);
    let is_current = move |revision| revision == arrival.orders_revision || !arrival.is_held_up(&clock);
    let response = carry_out(&cluster, control, is_current, request, next).await.into_response();
    if response.status() == StatusCode::PRECONDITION_FAILED { Err(Arrival::overtaken()) } else { Ok(response) }
}

async fn carry_out(
    cluster: &Cluster,
    control: &Control,
    is_current: impl Fn(u64) -> bool + Send + Sync + 'static,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let control = in_time(control.unless_overtaken(is_current)).await?;
    let revision = control.read(ControlState::orders_revision);
    request.extensions_mut().insert(control.clone());
    let response = next.run(request).await;
    if response.status().is_success() {
        // An order that has left the revision as it was must overtake the earlier ones all the same.
        if control.read(ControlState::orders_revision) == revision {
            in_time(control.change_orders(|_| ())).await.map_err(Refusal::in_doubt)?;
        }
        outlast_pause(cluster).await;
    }
    Ok(response)
}

/// The same as [`in_time`] for an order, which may be logged though it fails, unless it was overtaken.
pub async fn order_in_time<T>(order: impl Future<Output = Result<T, ControlError>>) -> Result<T, Refusal> {
    let judge = |why: Refusal| if why.status == StatusCode::PRECONDITION_FAILED { why } else { why.in_doubt() };
    in_time(order).await.map_err(judge)
}

/// The control log's clients wait through any outage, and a request should not.
pub async fn in_time<T>(work: impl Future<Output = Result<T, ControlError>>) -> Result<T, Refusal> {
    let outcome = tokio::time::timeout(ORDER_LIMIT, work).await;
    let outcome = outcome.map_err(|_| Refusal::unavailable("the control log does not answer; try again"))?;
    outcome.map_err(|error| match error {
        ControlError::Overtaken => Refusal::new(StatusCode::PRECONDITION_FAILED, error),
        _ => Refusal::unavailable(error),
    })
}
