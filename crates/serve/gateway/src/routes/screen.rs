//! Screening a call as it is set up.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use tidewater_api::{Screening, Stamped, Wanted};
use tidewater_frontend::Answer;
use utoipa::IntoParams;

use crate::budget::Account;
use crate::cluster::Cluster;
use crate::http::Query;
use crate::limits::Resource;
use crate::reads::floors::Asked;
use crate::reads::numbers::Dialled;
use crate::refusal::Refusal;
use crate::stamps::stamped;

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
    Extension(account): Extension<Arc<Account>>,
    Dialled(id): Dialled,
    Query(Choice { program }): Query<Choice>,
    asked: Asked,
) -> Result<Response, Refusal> {
    let (program, wanted) = (program.as_deref(), asked.with_floor_alone().await?);
    let screener = cluster.screener(wanted.wait()).await?;
    let from_memory =
        cluster.read(wanted, async |_, wanted| Ok(screener.screen_from_memory(id, program, wanted).await));
    let at_home = async {
        account.charge_read_at_home();
        let _waiting = cluster.is_yet_to_come(wanted).then(|| account.take(Resource::Waits, 1)).transpose()?;
        cluster.read(wanted, |_, wanted| screener.screen_at_home(id, program, wanted)).await
    };
    let Answer { stamp, layout: _, value: score } = match from_memory.await? {
        Some(answer) => answer,
        None => Box::pin(at_home).await?,
    };
    Ok(stamped(stamp, Screening { id, score: score.value, scored: score.is_scored }))
}
