//! Reading a number as a person wrote it. Clients ask, so that a search and an import cannot disagree.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use tidewater_api::{Number, Region, Wanted};
use tidewater_records::Numbering;
use utoipa::IntoParams;

use crate::cluster::Cluster;
use crate::http::Query;
use crate::reads::floors::Asked;
use crate::reads::numbers::{is_in_graph, read};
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
/// The rules are those by which `tidewater import` reads a file, except that plain digits which are the id of a subscriber
/// in the graph always name that subscriber. A 422 says why a text names nobody.
#[utoipa::path(get, path = "/v1/numbers", tag = "Reads", params(Written, Wanted),
    responses((status = OK, description = "The id", body = Number)),
)]
pub async fn number(
    State(cluster): State<Arc<Cluster>>,
    State(own): State<Arc<Numbering>>,
    Query(Written { text, region }): Query<Written>,
    asked: Asked,
) -> Result<Json<Number>, Refusal> {
    let numbering = region.map_or(Ok(*own), |name| name.parse()).map_err(Refusal::malformed)?;
    let reading = read(numbering, &text)?;
    if let Some(id) = reading.as_printed
        && is_in_graph(&cluster, id, asked.floored_unless(false).await?).await?
    {
        return Ok(Json(Number { id }));
    }
    let unreadable = |why| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, format!("this is not {why}"));
    Ok(Json(Number { id: reading.by_rule.map_err(|flaw| unreadable(flaw.cause()))? }))
}

/// The country in which this gateway reads national numbers
///
/// Unlike the status, it is answered even while no superstep completes.
#[utoipa::path(get, path = "/v1/region", tag = "Reads", responses((status = OK, description = "The region", body = Region)))]
pub async fn region(State(numbering): State<Arc<Numbering>>) -> Json<Region> {
    Json(Region { region: numbering.name() })
}
