//! What load balancers ask. None of it names a subscriber, so none of it needs a token.

use std::sync::Arc;

use axum::extract::State;
use serde::Deserialize;
use tidewater_frontend::Health;
use utoipa::IntoParams;

use crate::cluster::Cluster;
use crate::cluster::health::describe;
use crate::http::Query;
use crate::refusal::Refusal;
use crate::security::Security;
use crate::security::tokens::TokenFault;

/// Whether this process is alive
#[utoipa::path(get, path = "/healthz", tag = "Operations", security(()),
    responses((status = OK, description = "It is")),
)]
pub async fn alive() -> &'static str {
    "ok\n"
}

/// How much to ask of the cluster.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Standard {
    /// Answer 503 in every state but `running`. That suits a monitor, and not a load balancer.
    #[serde(default)]
    strict: bool,
}

/// Whether clients should be sent to this gateway
///
/// Not while it is starting or cut off, or the cluster has halted. Trouble that every gateway shares, such as a
/// recovery, leaves it ready, since reads and writes go on. Either way the answer names the state, as the status does.
#[utoipa::path(get, path = "/readyz", tag = "Operations", security(()), params(Standard),
    responses((status = OK, description = "They should. The state, and why", body = String)),
)]
pub async fn ready(
    State(cluster): State<Arc<Cluster>>,
    State(security): State<Arc<Security>>,
    Query(Standard { strict }): Query<Standard>,
) -> Result<String, Refusal> {
    let health = cluster.health();
    let is_well = if strict { health == Health::Running } else { health.is_ready() };
    let mut health = describe(&health);
    health.detail.extend(cluster.log_status().and_then(|log| log.warning).map(|warning| format!("; {warning}")));
    match security.token_fault() {
        _ if !is_well => Err(Refusal::unavailable(health)),
        None => Ok(format!("{health}\n")),
        // Every gateway has the same file, so one slip in it must not take them all out of service.
        Some(fault @ TokenFault::BadLines { .. }) if !strict => Ok(format!("{health}, but {fault}\n")),
        Some(fault) => Err(Refusal::unavailable(fault)),
    }
}
