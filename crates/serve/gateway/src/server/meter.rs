//! What every request is charged for, whatever its route: its connection, its rate, its wait and its answer.

use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Query, Request};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, CONNECTION};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tidewater_api::Wanted;
use tokio::task::JoinSet;

use super::{SCREENING, SINGLE_READ};
use crate::budget::connections::{Connection, Peer};
use crate::budget::{Account, Unread};
use crate::cluster::Cluster;
use crate::limits::{ANSWER_BYTES_PER_REQUEST, ANSWER_LIMIT, REQUESTS_PER_REFUSAL, Resource, SMALL_ANSWER_BYTES_MAX};
use crate::refusal::Refusal;
use crate::security::Security;

/// Runs a request on its caller's [`Account`], which handlers find among its extensions. This comes before any check of
/// the caller's rights, since being refused costs something too.
pub async fn meter(
    cluster: &Cluster,
    security: &Security,
    route: &str,
    mut request: Request,
    answer: impl AsyncFnOnce(Request) -> Response,
) -> Response {
    let &Peer(address) = request.extensions().get().expect("the server says where a request is from");
    let connection = request.extensions().get::<Arc<Connection>>().expect("and on which connection").clone();
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let account = security.account(header, address);
    if let Err(refusal) = connection.assign(&account) {
        return ([(CONNECTION, "close")], refusal).into_response();
    }
    if let Err(refusal) = connection.place.admit(matches!(route, SINGLE_READ | "/v1/rings")).await {
        return refusal.into_response();
    }
    // A balancer's probes may share an address with every stranger, and cost less than a refusal would.
    if matches!(request.uri().path(), "/healthz" | "/readyz") {
        return answer(request).await;
    }
    match route {
        SCREENING => account.admit_screening().await,
        _ => account.admit_request().await,
    }
    request.extensions_mut().insert(account.clone());
    // Many screenings bring a floor that this gateway is about to hear of. Their handler counts those that wait longer.
    let waiting =
        (route != SCREENING && will_wait(cluster, &request)).then(|| account.take(Resource::Waits, 1)).transpose();
    let response = match waiting {
        Ok(_lease) => hold_until_read(answer(request).await, &account, connection).await.into_response(),
        Err(refusal) => refusal.into_response(),
    };
    charge_refusal(&account, response.status());
    response
}

/// Charges more for an answer with this status, if it refuses a request for its budget or its rights.
pub fn charge_refusal(account: &Account, status: StatusCode) {
    if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::FORBIDDEN) {
        account.charge_requests(REQUESTS_PER_REFUSAL - 1);
    }
}

/// Whether it asks for a superstep that is still to come. Every superstep wakes all such requests.
fn will_wait(cluster: &Cluster, request: &Request) -> bool {
    if request.uri().query().is_none() {
        return false;
    }
    let Ok(Query(wanted)) = Query::<Wanted>::try_from_uri(request.uri()) else { return false };
    cluster.is_yet_to_come(wanted)
}

/// Counts a large answer against the account until its last byte has been sent. Streams count their own parts.
async fn hold_until_read(
    response: Response,
    account: &Account,
    connection: Arc<Connection>,
) -> Result<Response, Refusal> {
    if response.body().size_hint().exact().is_none_or(|bytes| bytes <= SMALL_ANSWER_BYTES_MAX) {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(Refusal::unavailable)?;
    account.charge_requests((bytes.len() / ANSWER_BYTES_PER_REQUEST) as u32);
    let lease = account.take_for_answer(bytes.len())?;
    let mut deadline = JoinSet::new();
    deadline.spawn(async move {
        tokio::time::sleep(ANSWER_LIMIT).await;
        connection.close();
    });
    Ok(Response::from_parts(
        head,
        Body::from(Bytes::from_owner(Unread { bytes, _lease: lease, _deadline: Some(deadline) })),
    ))
}
