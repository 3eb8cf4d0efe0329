//! What load balancers ask. None of it names a subscriber, so none of it needs a token.

use std::sync::Arc;

use axum::extract::State;
use tidewater_api::Wanted;

use crate::refusal::Refusal;
use crate::security::tokens::TokenFault;
use crate::state::Shared;

/// Whether this process is alive
#[utoipa::path(get, path = "/healthz", tag = "Operations", security(()),
    responses((status = OK, description = "It is")),
)]
pub async fn alive() -> &'static str {
    "ok\n"
}

/// Whether this gateway knows a completed superstep of a running cluster
#[utoipa::path(get, path = "/readyz", tag = "Operations", security(()),
    responses((status = OK, description = "It does")),
)]
pub async fn ready(State(shared): State<Arc<Shared>>) -> Result<String, Refusal> {
    shared.ensure_running()?;
    shared.read(Wanted { wait_ms: 500, ..Wanted::LATEST }, |reader, wanted| reader.summary(wanted)).await?;
    match shared.token_fault() {
        None => Ok("ok\n".into()),
        // Every gateway has the same file, so one slip in it must not take them all out of service.
        Some(fault @ TokenFault::BadLines { .. }) => Ok(format!("ok, but {fault}\n")),
        Some(fault @ TokenFault::Unreadable(_)) => Err(Refusal::unavailable(fault)),
    }
}
