//! The analysts' reads. Like exports they need every worker, and so answer 503 during a recovery.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use serde::Deserialize;
use tidewater_api::{
    ACTIVITY_IDS_MAX, Activities, Community, Contacts, Explanation, Found, LOOKUP_IDS_MAX, Lookup, Marked,
    NEIGHBOURS_MAX, Neighbourhoods, REVIEW_ITEMS_USUAL, Review, Stamped, Suspects, Wanted,
};
use tidewater_inquiry::{self as inquiry, Inquiry, Scorers};
use utoipa::IntoParams;

use crate::budget::Account;
use crate::http::{Query, Upload};
use crate::limits::{INQUIRY_ITEMS_MAX, LOOKUP_BODY};
use crate::reads::numbers::{Label, Named};
use crate::reads::pins::{Moment, PinName, Pins, SharedPin};
use crate::refusal::Refusal;
use crate::stamps::stamped;

/// Which score.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Score {
    /// Whose. By default the first of the cluster's programs that gives scores. The answer has that program's columns.
    program: Option<String>,
}

impl Score {
    pub fn open(&self, scorers: &Scorers, shared: &SharedPin) -> Result<Inquiry, Refusal> {
        Ok(Inquiry::new(shared.pin().clone(), scorers, self.program.as_deref())?)
    }
}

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

/// Which of the subscribers.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Membership {
    /// Leave out those that are members of no community, even if they have one's label.
    members_only: Option<bool>,
}

/// Many subscribers at once
#[utoipa::path(post, path = "/v1/lookup", tag = "Reads", params(Score, Membership, PinName, Wanted), request_body = Lookup,
    responses((status = OK, description = "Their results", body = Stamped<Found>)),
)]
pub async fn lookup(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Query(score): Query<Score>,
    Query(Membership { members_only }): Query<Membership>,
    moment: Moment,
    headers: HeaderMap,
    body: Upload,
) -> Result<Response, Refusal> {
    let received = body.receive(LOOKUP_BODY).await?;
    let ids = at_most(LOOKUP_IDS_MAX, received.json(&headers)?)?;
    let answer = async |shared: Arc<SharedPin>| {
        let ids = match members_only {
            Some(true) => {
                score.open(&scorers, &shared)?.labels(&ids, true).await?.into_iter().map(|(id, _)| id).collect()
            }
            _ => ids.clone(),
        };
        let program = scorers.choose(shared.pin().layout(), score.program.as_deref())?;
        Ok(stamped(shared.pin().stamp(), inquiry::lookup(shared.pin(), program, &ids).await?))
    };
    pins.inquire(&account, moment, answer).await
}

/// How many contacts of each subscriber.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Breadth {
    /// How many to list for each, at most. With 0, only the degrees are given.
    #[param(default = 100)]
    limit: Option<usize>,
}

/// The contacts of many subscribers at once
///
/// For walking the graph. The number of ids times `limit` may be up to 1,048,576.
#[utoipa::path(post, path = "/v1/neighbourhoods", tag = "Reads", params(Breadth, PinName, Wanted), request_body = Lookup,
    responses((status = OK, description = "Their contacts", body = Stamped<Neighbourhoods>)),
)]
pub async fn neighbourhoods(
    State(pins): State<Arc<Pins>>,
    Extension(account): Extension<Arc<Account>>,
    Query(Breadth { limit }): Query<Breadth>,
    moment: Moment,
    headers: HeaderMap,
    body: Upload,
) -> Result<Response, Refusal> {
    let (received, limit) = (body.receive(LOOKUP_BODY).await?, limit.unwrap_or(100).min(NEIGHBOURS_MAX));
    let ids = at_most(LOOKUP_IDS_MAX.min(NEIGHBOURS_MAX / limit.max(1)), received.json(&headers)?)?;
    let answer = async |shared: Arc<SharedPin>| {
        Ok(stamped(shared.pin().stamp(), inquiry::neighbourhoods(shared.pin(), &ids, limit).await?))
    };
    pins.inquire(&account, moment, answer).await
}

/// The activities of many subscribers at once
///
/// For checking scores, and for finding who shares a handset. There may be up to 256 ids.
#[utoipa::path(post, path = "/v1/activities", tag = "Reads", params(PinName, Wanted), request_body = Lookup,
    responses((status = OK, description = "Their activities", body = Stamped<Activities>)),
)]
pub async fn activities(
    State(pins): State<Arc<Pins>>,
    Extension(account): Extension<Arc<Account>>,
    moment: Moment,
    headers: HeaderMap,
    body: Upload,
) -> Result<Response, Refusal> {
    let received = body.receive(LOOKUP_BODY).await?;
    let ids = at_most(ACTIVITY_IDS_MAX, received.json(&headers)?)?;
    let answer = async |shared: Arc<SharedPin>| {
        Ok(stamped(shared.pin().stamp(), inquiry::activities(shared.pin(), &ids).await?))
    };
    pins.inquire(&account, moment, answer).await
}

fn at_most(ids_max: usize, Lookup { ids }: Lookup) -> Result<Vec<u64>, Refusal> {
    if ids.len() > ids_max {
        let detail = format!("this request takes at most {ids_max} ids; split it");
        return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
    }
    Ok(ids)
}

/// A number's mark: who set it, when and why
#[utoipa::path(get, path = "/v1/subscribers/{id}/mark", tag = "Reads", params(("id" = u64, Path), PinName, Wanted),
    responses((status = OK, description = "The mark, or null", body = Stamped<Marked>)),
)]
pub async fn mark(
    State(pins): State<Arc<Pins>>,
    Extension(account): Extension<Arc<Account>>,
    number: Named,
    moment: Moment,
) -> Result<Response, Refusal> {
    let answer = async |shared: Arc<SharedPin>| {
        let id = number.within(&shared).await?;
        let mark = inquiry::marks(shared.pin(), &[id]).await?.remove(&id);
        Ok(stamped(shared.pin().stamp(), Marked { id, mark }))
    };
    pins.inquire(&account, moment, answer).await
}

/// The unflagged subscribers with the highest scores
#[utoipa::path(get, path = "/v1/suspects", tag = "Reads", params(Length, Score, PinName, Wanted),
    responses((status = OK, description = "The suspects", body = Stamped<Suspects>)),
)]
pub async fn suspects(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Query(length): Query<Length>,
    Query(score): Query<Score>,
    moment: Moment,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    let answer = async |shared: Arc<SharedPin>| {
        Ok(stamped(shared.pin().stamp(), shared.suspects(&score.open(&scorers, &shared)?, limit).await?))
    };
    pins.inquire(&account, moment, answer).await
}

/// How long a queue is.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct QueueLength {
    /// How many to list, at most.
    #[param(default = 200, minimum = 1, maximum = 1024)]
    limit: Option<usize>,
}

/// The unmarked subscribers to review next
///
/// A third have the highest scores, a third are doubtful, and a third are drawn from the other alerts. Flag or clear
/// each: `tidewater train` learns from both.
#[utoipa::path(get, path = "/v1/review", tag = "Reads", params(QueueLength, Score, PinName, Wanted),
    responses((status = OK, description = "The queue", body = Stamped<Review>)),
)]
pub async fn review(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Query(QueueLength { limit }): Query<QueueLength>,
    Query(score): Query<Score>,
    moment: Moment,
) -> Result<Response, Refusal> {
    let limit = Length { limit: limit.or(Some(REVIEW_ITEMS_USUAL)) }.checked()?;
    let answer = async |shared: Arc<SharedPin>| {
        Ok(stamped(shared.pin().stamp(), score.open(&scorers, &shared)?.review(limit).await?))
    };
    pins.inquire(&account, moment, answer).await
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
    params(("id" = u64, Path), Start, Length, Score, PinName, Wanted),
    responses((status = OK, description = "The page", body = Stamped<Contacts>)),
)]
pub async fn contacts(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    number: Named,
    Query(Start { from }): Query<Start>,
    Query(length): Query<Length>,
    Query(score): Query<Score>,
    moment: Moment,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    let answer = async |shared: Arc<SharedPin>| {
        let id = number.within(&shared).await?;
        Ok(stamped(shared.pin().stamp(), score.open(&scorers, &shared)?.contacts(id, from, limit).await?))
    };
    pins.inquire(&account, moment, answer).await
}

/// Why a subscriber's score is what it is
///
/// All divisions round down. With `limit=1024` every live contact is listed, and their parts add up to the totals.
#[utoipa::path(get, path = "/v1/subscribers/{id}/explanation", tag = "Reads",
    params(("id" = u64, Path), Length, Score, PinName, Wanted),
    responses((status = OK, description = "The score's parts", body = Stamped<Explanation>)),
)]
pub async fn explanation(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    number: Named,
    Query(length): Query<Length>,
    Query(score): Query<Score>,
    moment: Moment,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    let answer = async |shared: Arc<SharedPin>| {
        let id = number.within(&shared).await?;
        Ok(stamped(shared.pin().stamp(), score.open(&scorers, &shared)?.explain(id, limit).await?))
    };
    pins.inquire(&account, moment, answer).await
}

/// The community that a subscriber is in
///
/// Use this to follow a case, since a label can change while its ring lives on.
#[utoipa::path(get, path = "/v1/subscribers/{id}/ring", tag = "Reads",
    params(("id" = u64, Path), Length, Score, PinName, Wanted),
    responses((status = OK, description = "Its members, and the calls among them", body = Stamped<Community>)),
)]
pub async fn ring_of(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    number: Named,
    Query(length): Query<Length>,
    Query(score): Query<Score>,
    moment: Moment,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    let answer = async |shared: Arc<SharedPin>| {
        let id = number.within(&shared).await?;
        Ok(stamped(shared.pin().stamp(), score.open(&scorers, &shared)?.community_of(id, limit).await?))
    };
    pins.inquire(&account, moment, answer).await
}

/// The community with a label
#[utoipa::path(get, path = "/v1/rings/{label}", tag = "Reads", params(("label" = u64, Path), Length, Score, PinName, Wanted),
    responses((status = OK, description = "Its members, and the calls among them", body = Stamped<Community>)),
)]
pub async fn ring(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Label(label): Label,
    Query(length): Query<Length>,
    Query(score): Query<Score>,
    moment: Moment,
) -> Result<Response, Refusal> {
    let limit = length.checked()?;
    let answer = async |shared: Arc<SharedPin>| {
        Ok(stamped(shared.pin().stamp(), score.open(&scorers, &shared)?.community(label, limit).await?))
    };
    pins.inquire(&account, moment, answer).await
}
