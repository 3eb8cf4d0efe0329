//! A number's history, and cases: what `tidewater history` and `tidewater case` give, from the gateway's own place.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewater_api::{Stamped, Wanted};
use tidewater_inquiry::{Inquiry, Profile, Scorers};
use tidewater_past::case::{CaseId, CaseSummary, Standing, encode};
use tidewater_past::snapshot::History;
use utoipa::{IntoParams, ToSchema};

use super::evidence::gather;
use super::inquiries::Score;
use crate::budget::Account;
use crate::http::{Query, Segment, Upload};
use crate::limits::{Allowance, HISTORY_ENTRIES_MAX, INQUIRY_ITEMS_MAX, Resource, SMALL_BODY};
use crate::reads::numbers::Id;
use crate::reads::past::Past;
use crate::reads::pins::{Moment, PinName, Pins, SharedPin, in_time};
use crate::refusal::Refusal;
use crate::security::{Caller, Security};
use crate::stamps::stamped;

/// Which snapshots.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Snapshots {
    /// How many of the latest to read.
    #[param(default = 24, minimum = 1, maximum = 200)]
    limit: Option<usize>,
    /// How many of the very latest to pass over first.
    skip: Option<usize>,
}

/// A number's past
///
/// Its row in each of the latest snapshots that `tidewater snapshot` has written to the gateway's `--past`.
#[utoipa::path(get, path = "/v1/subscribers/{id}/history", tag = "Reads", params(("id" = u64, Path), Snapshots),
    responses((status = OK, description = "Its rows", body = History)),
)]
pub async fn history(
    State(past): State<Arc<Past>>,
    Extension(account): Extension<Arc<Account>>,
    Id(id): Id,
    Query(Snapshots { limit, skip }): Query<Snapshots>,
) -> Result<Json<History>, Refusal> {
    let limit @ 1..=HISTORY_ENTRIES_MAX = limit.unwrap_or(24) else {
        return Err(Refusal::malformed(format!("limit is from 1 to {HISTORY_ENTRIES_MAX}; for more, use skip")));
    };
    in_turn(&account, past.history(id, skip.unwrap_or(0), limit)).await.map(Json)
}

/// Every case.
#[derive(Serialize, ToSchema)]
pub struct Cases {
    /// Newest first.
    cases: Vec<CaseSummary>,
    /// What is wrong with each case's file that cannot be read.
    unreadable: Vec<String>,
}

/// The cases
#[utoipa::path(get, path = "/v1/cases", tag = "Reads", responses((status = OK, description = "The list", body = Cases)))]
pub async fn cases(
    State(past): State<Arc<Past>>,
    Extension(account): Extension<Arc<Account>>,
) -> Result<Json<Cases>, Refusal> {
    let (cases, unreadable) = in_turn(&account, past.cases()).await?;
    Ok(Json(Cases { cases, unreadable }))
}

/// A case as it was, and as it is.
#[derive(Serialize, ToSchema)]
pub struct FollowedCase {
    opened: CaseSummary,
    #[serde(flatten)]
    standing: Standing,
}

/// What has become of a case's ring
#[utoipa::path(get, path = "/v1/cases/{case}", tag = "Reads", params(("case" = String, Path), PinName, Wanted),
    responses((status = OK, description = "The case", body = Stamped<FollowedCase>)),
)]
pub async fn case(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    State(past): State<Arc<Past>>,
    Extension(account): Extension<Arc<Account>>,
    Segment(id): Segment,
    moment: Moment,
) -> Result<Response, Refusal> {
    let id: CaseId = id.parse().map_err(Refusal::malformed)?;
    let case = in_turn(&account, past.case(&id)).await?;
    let answer = async |shared: Arc<SharedPin>| {
        let inquiry = Inquiry::new(shared.pin().clone(), &scorers, Some(&case.program))?;
        let mut standing = case.standing(inquiry.labels(&case.originals(), case.is_of_group()).await?);
        if let Some(label) = standing.label {
            let ring = inquiry.community(label, INQUIRY_ITEMS_MAX).await?;
            standing.add_members(ring.members.iter().map(Profile::id), ring.truncated);
        }
        Ok(stamped(inquiry.stamp(), FollowedCase { opened: case.summary(), standing }))
    };
    pins.inquire(&account, moment, answer).await
}

/// A case as it was opened.
#[derive(Serialize, ToSchema)]
pub struct SavedCase {
    opened: CaseSummary,
    /// In the order of their ids.
    members: Vec<u64>,
}

/// A case's members when it was opened
///
/// It needs only the case's file, so it answers even if the case's program no longer runs.
#[utoipa::path(get, path = "/v1/cases/{case}/members", tag = "Reads", params(("case" = String, Path)),
    responses((status = OK, description = "The case", body = SavedCase)),
)]
pub async fn case_members(
    State(past): State<Arc<Past>>,
    Extension(account): Extension<Arc<Account>>,
    Segment(id): Segment,
) -> Result<Json<SavedCase>, Refusal> {
    let id: CaseId = id.parse().map_err(Refusal::malformed)?;
    let case = in_turn(&account, past.case(&id)).await?;
    Ok(Json(SavedCase { opened: case.summary(), members: case.originals() }))
}

/// Which ring to make a case of.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCase {
    /// Any member.
    id: u64,
    /// What the case is about.
    note: Option<String>,
    /// Any text. A request that is repeated with it opens no second case, though the results have moved on.
    idempotency_key: Option<String>,
}

/// A case that has been saved.
#[derive(Serialize, ToSchema)]
pub struct OpenedCase {
    /// Its id.
    case: String,
}

/// Open a case
///
/// Saves the evidence of a subscriber's ring, under an id that outlasts the ring's label.
#[utoipa::path(post, path = "/v1/cases/open", tag = "Writes", params(Score, PinName, Wanted), request_body = NewCase,
    responses((status = OK, description = "Saved", body = Stamped<OpenedCase>)),
)]
pub async fn open_case(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    State(security): State<Arc<Security>>,
    State(past): State<Arc<Past>>,
    Extension(caller): Extension<Caller>,
    Query(score): Query<Score>,
    moment: Moment,
    headers: HeaderMap,
    body: Upload,
) -> Result<Response, Refusal> {
    let NewCase { id, note, idempotency_key } = body.receive(SMALL_BODY).await?.json(&headers)?;
    past.store()?;
    let gathering = async |shared: Arc<SharedPin>| {
        let inquiry = score.open(&scorers, &shared)?;
        let value = gather(&inquiry, inquiry.community_of(id, INQUIRY_ITEMS_MAX), &security, &caller).await?;
        let stamp = inquiry.stamp();
        Ok((stamp, json!(Stamped { superstep: stamp.superstep, cutoff: stamp.cutoff, value })))
    };
    let (stamp, evidence) = pins.inquire(&caller.account, moment, gathering).await?;
    let request = idempotency_key.as_deref().map(|key| (id, key));
    let (case, file) = encode(evidence, note.as_deref(), request)
        .map_err(|why| Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, why))?;
    caller.account.spend(Allowance::Cases, file.len())?;
    in_turn(&caller.account, past.save(&case, file)).await?;
    Ok(stamped(stamp, OpenedCase { case: case.to_string() }))
}

/// Each file is read whole, so a gateway reads only a few at once.
async fn in_turn<T>(account: &Account, work: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    in_time(async {
        let _turn = account.queue_for(Resource::PastFiles).await;
        work.await
    })
    .await
}
