//! Reads of one thing at a time. They take no pin, and go on through the loss of any one machine.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewater_api::{Rings, Stamped, Subscriber, Wanted};
use tidewater_frontend::Answer;
use tidewater_inquiry::{InquiryError, Scorers};
use tidewater_model::VertexId;
use utoipa::IntoParams;

use crate::budget::Account;
use crate::cluster::Cluster;
use crate::http::Query;
use crate::http::background;
use crate::limits::{INLINE_RINGS_MAX, Resource};
use crate::reads::floors::Floored;
use crate::reads::numbers::Id;
use crate::reads::pins::Pins;
use crate::reads::view::View;
use crate::refusal::Refusal;
use crate::stamps::stamped;

/// Which results.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Choice {
    /// Whose results. By default those of the cluster's first program, or its first that finds rings.
    program: Option<String>,
    /// Give every column that the program publishes, as the integer that it computed.
    #[serde(default)]
    raw: bool,
}

#[derive(Serialize)]
struct Identified<T> {
    id: VertexId,
    #[serde(flatten)]
    results: T,
    /// Left out unless it is false.
    #[serde(skip_serializing_if = "Clone::clone")]
    converged: bool,
    /// The same.
    #[serde(skip_serializing_if = "Clone::clone")]
    scored: bool,
    /// The same.
    #[serde(skip_serializing_if = "Clone::clone")]
    complete: bool,
}

/// One subscriber's results
///
/// The fields after `id` are the program's columns, and `"converged": false` if it has reached its limit on rounds.
/// A hub has `"scored": false` under a model that does not score hubs, and a number whose counts have reached a cap
/// `"complete": false`. A 404 also names its superstep.
#[utoipa::path(get, path = "/v1/subscribers/{id}", tag = "Reads", params(("id" = u64, Path), Choice, Wanted),
    responses((status = OK, description = "The results", body = Stamped<Subscriber>)),
)]
pub async fn subscriber(
    State(cluster): State<Arc<Cluster>>,
    State(scorers): State<Arc<Scorers>>,
    Id(id): Id,
    Query(Choice { program, raw }): Query<Choice>,
    Floored(wanted): Floored,
) -> Result<Response, Refusal> {
    let Answer { stamp, layout, value } = cluster.read(wanted, |reader, wanted| reader.vertex(id, wanted)).await?;
    let control = cluster.reader(wanted.wait()).await?.control();
    let view = View::of_vertices(control, &layout, stamp, &scorers, program.as_deref(), raw)?;
    let found = value.ok_or(InquiryError::UnknownSubscriber(stamp))?;
    let row = &found.rows[view.program];
    let (results, schema) = (view.object(row), &layout.schemas[view.program]);
    let (scored, complete) = (schema.is_scored(row), schema.is_complete(row));
    Ok(stamped(stamp, Identified { id, results, converged: stamp.has_converged(view.program), scored, complete }))
}

/// How much of the list.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Head {
    /// How many rings, at most.
    #[param(default = 100)]
    limit: Option<usize>,
}

#[derive(Serialize)]
struct Listed<T> {
    rings: Vec<T>,
}

/// The head of the ring list
#[utoipa::path(get, path = "/v1/rings", tag = "Reads", params(Head, Choice, Wanted),
    responses((status = OK, description = "The rings", body = Stamped<Rings>)),
)]
pub async fn rings(
    State(cluster): State<Arc<Cluster>>,
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Query(Head { limit }): Query<Head>,
    Query(choice): Query<Choice>,
    Floored(wanted): Floored,
) -> Result<Response, Refusal> {
    let limit = limit.unwrap_or(100);
    if limit <= INLINE_RINGS_MAX {
        return list_rings(&cluster, &scorers, choice, limit, wanted).await;
    }
    // A very long list is an inquiry in all but name.
    let listing = async move {
        let _lease = pins.admit_scan(&account, Resource::Inquiries, wanted).await?;
        let _timer = account.scans.timer();
        list_rings(&cluster, &scorers, choice, limit, wanted).await
    };
    background::run(listing).await
}

async fn list_rings(
    cluster: &Cluster,
    scorers: &Scorers,
    choice: Choice,
    limit: usize,
    wanted: Wanted,
) -> Result<Response, Refusal> {
    let name = &match choice.program {
        Some(name) => name,
        None => cluster.ring_program(&cluster.read(wanted, |reader, wanted| reader.summary(wanted)).await?.layout),
    };
    let Answer { stamp, layout, value } =
        cluster.read(wanted, |reader, wanted| reader.ranking(name, limit, wanted)).await?;
    let control = cluster.reader(wanted.wait()).await?.control();
    let view = View::of_groups(control, &layout, stamp, scorers, name, choice.raw)?;
    Ok(stamped(stamp, Listed { rings: value.iter().map(|row| view.object(row)).collect() }))
}
