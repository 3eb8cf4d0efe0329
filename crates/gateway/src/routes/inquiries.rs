//! The analysts' reads. Like exports they need every worker, and so answer 503 during a recovery.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use serde::Deserialize;
use tidewater_api::{Community, Contacts, Explanation, Found, LOOKUP_IDS_MAX, Lookup, Stamped, Suspects, Wanted};
use utoipa::IntoParams;

use crate::http::{Id, Query, stamped};
use crate::limits::INQUIRY_ITEMS_MAX;
use crate::refusal::Refusal;
use crate::state::Shared;

/// How long a list may be.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Length {
    /// How many to list, at most.
    #[param(default = 100, minimum = 1, maximum = 1024)]
    limit: Option<usize>,
}

impl Length {
    fn checked(self) -> Result<usize, Refusal> {
        match self.limit.unwrap_or(100) {
            limit @ 1..=INQUIRY_ITEMS_MAX => Ok(limit),
            _ => Err(Refusal::malformed(format!("limit is from 1 to {INQUIRY_ITEMS_MAX}; for more, use an export"))),
        }
    }
}

/// Many subscribers at once
#[utoipa::path(post, path = "/v1/lookup", tag = "Reads", params(Wanted), request_body = Lookup,
    responses((status = OK, description = "Their results", body = Stamped<Found>)),
)]
pub async fn lookup(
    State(shared): State<Arc<Shared>>,
    Query(wanted): Query<Wanted>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let received = shared.lookups.receive(body).await?;
    let Lookup { ids } = received.json(&headers)?;
    if ids.len() > LOOKUP_IDS_MAX {
        let detail = format!("a lookup takes at most {LOOKUP_IDS_MAX} ids; split it");
        return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
    }
    shared.inquire(wanted, async |inquiry| Ok(stamped(inquiry.stamp(), inquiry.lookup(&ids).await?))).await
}

/// The unflagged subscribers with the highest scores
#[utoipa::path(get, path = "/v1/suspects", tag = "Reads", params(Length, Wanted),
    responses((status = OK, description = "The suspects", body = Stamped<Suspects>)),
)]
pub async fn suspects(
    State(shared): State<Arc<Shared>>,
    Query(length): Query<Length>,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    shared.inquire(wanted, async |inquiry| Ok(stamped(inquiry.stamp(), inquiry.suspects(limit).await?))).await
}

/// Where a page starts.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Start {
    /// The lowest number to list: the `next` of the page before.
    #[serde(default)]
    from: u64,
}

/// A page of a subscriber's contacts
///
/// Pages go by number. They may come from different supersteps, but none repeats a contact or skips one who stayed.
#[utoipa::path(get, path = "/v1/subscribers/{id}/contacts", tag = "Reads",
    params(("id" = u64, Path), Start, Length, Wanted),
    responses((status = OK, description = "The page", body = Stamped<Contacts>)),
)]
pub async fn contacts(
    State(shared): State<Arc<Shared>>,
    Id(id): Id,
    Query(Start { from }): Query<Start>,
    Query(length): Query<Length>,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    shared.inquire(wanted, async |inquiry| Ok(stamped(inquiry.stamp(), inquiry.contacts(id, from, limit).await?))).await
}

/// Why a subscriber's score is what it is
///
/// All divisions round down. With `limit=1024` every live contact is listed, and their parts add up to the totals.
#[utoipa::path(get, path = "/v1/subscribers/{id}/explanation", tag = "Reads",
    params(("id" = u64, Path), Length, Wanted),
    responses((status = OK, description = "The score's parts", body = Stamped<Explanation>)),
)]
pub async fn explanation(
    State(shared): State<Arc<Shared>>,
    Id(id): Id,
    Query(length): Query<Length>,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    shared.inquire(wanted, async |inquiry| Ok(stamped(inquiry.stamp(), inquiry.explain(id, limit).await?))).await
}

/// The community that a subscriber is in
///
/// Use this to follow a case, since a label can change while its ring lives on.
#[utoipa::path(get, path = "/v1/subscribers/{id}/ring", tag = "Reads", params(("id" = u64, Path), Length, Wanted),
    responses((status = OK, description = "Its members, and the calls among them", body = Stamped<Community>)),
)]
pub async fn ring_of(
    State(shared): State<Arc<Shared>>,
    Id(id): Id,
    Query(length): Query<Length>,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    shared.inquire(wanted, async |inquiry| Ok(stamped(inquiry.stamp(), inquiry.community_of(id, limit).await?))).await
}

/// The community with a label
#[utoipa::path(get, path = "/v1/rings/{label}", tag = "Reads", params(("label" = u64, Path), Length, Wanted),
    responses((status = OK, description = "Its members, and the calls among them", body = Stamped<Community>)),
)]
pub async fn ring(
    State(shared): State<Arc<Shared>>,
    Id(label): Id,
    Query(length): Query<Length>,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    shared.inquire(wanted, async |inquiry| Ok(stamped(inquiry.stamp(), inquiry.community(label, limit).await?))).await
}
