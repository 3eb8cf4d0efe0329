//! Reading a number as a person wrote it. Clients ask, so that a search and an import cannot disagree.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use tidewater_api::Number;
use tidewater_records::Numbering;
use utoipa::IntoParams;

use crate::http::Query;
use crate::limits::WRITTEN_NUMBER_BYTES_MAX;
use crate::refusal::Refusal;

/// A number, and where it would be dialled.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Written {
    /// Such as `+44 7400 123456`, or `07400 123456` in the region `GB`.
    text: String,
    /// The country of a number without a +. By default the gateway's.
    region: Option<String>,
}

/// The id of a number, however it is written
///
/// The rules are those by which `tidewater import` reads a file.
#[utoipa::path(get, path = "/v1/numbers", tag = "Reads", params(Written),
    responses((status = OK, description = "The id", body = Number)),
)]
pub async fn number(
    State(own): State<Arc<Numbering>>,
    Query(Written { text, region }): Query<Written>,
) -> Result<Json<Number>, Refusal> {
    if text.len() > WRITTEN_NUMBER_BYTES_MAX {
        return Err(Refusal::malformed(format!("a number is written in at most {WRITTEN_NUMBER_BYTES_MAX} bytes")));
    }
    let numbering = region.map_or(Ok(*own), |name| name.parse()).map_err(Refusal::malformed)?;
    let unreadable = |expected| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, format!("this is not {expected}"));
    Ok(Json(Number { id: numbering.parse(text.trim().as_bytes()).map_err(unreadable)? }))
}
