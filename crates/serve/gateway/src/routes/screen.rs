//! Screening a call as it is set up.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use tidewater_api::{Screening, Stamped, Wanted};
use utoipa::IntoParams;

use crate::budget::connections::Connection;
use crate::cluster::Cluster;
use crate::http::Query;
use crate::reads::floors::Asked;
use crate::reads::numbers::Dialled;
use crate::reads::screening;
use crate::refusal::Refusal;
use crate::security::Caller;
use crate::stamps::stamp_headers;

/// Which score.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Choice {
    /// By default the cluster's first program that gives scores. Any other's are asked of the workers.
    program: Option<String>,
}

/// One number's score, from the gateway's own memory
///
/// This is the read to make for every call. The number is as it was dialled, or `id:` and an id. One that is not in the
/// graph has a score of 0. A hub has `"scored": false` under a model that does not score hubs.
#[utoipa::path(get, path = "/v1/screen/{id}", tag = "Reads", params(("id" = String, Path), Choice, Wanted),
    responses((status = OK, description = "The score", body = Stamped<Screening>)),
)]
pub async fn screen(
    State(cluster): State<Arc<Cluster>>,
    Extension(caller): Extension<Caller>,
    Extension(connection): Extension<Arc<Connection>>,
    Dialled(id): Dialled,
    Query(Choice { program }): Query<Choice>,
    asked: Asked,
) -> Result<Response, Refusal> {
    let answer = screening::screen(&cluster, &caller.account, &connection.place, id, program.as_deref(), asked).await?;
    Ok((stamp_headers(answer.superstep, answer.cutoff), Extension(caller), Json(answer)).into_response())
}
