//! Taking requests apart, with every failure a [`Refusal`].

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use futures::StreamExt;
use serde::de::DeserializeOwned;
use tidewater_model::VertexId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::limits::BodyLimits;
use crate::refusal::Refusal;

/// The query string, or the part of it that `T` names.
pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        match axum::extract::Query::try_from_uri(&parts.uri) {
            Ok(axum::extract::Query(query)) => Ok(Self(query)),
            Err(why) => {
                Err(Refusal::malformed(format!("{why}. Numbers are whole and not negative; see /openapi.json")))
            }
        }
    }
}

/// The one parameter in a route's path.
pub struct Segment(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Segment {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(Refusal::malformed)
    }
}

/// The same, where it is a subscriber's number.
pub struct Id(pub VertexId);

impl<S: Send + Sync> FromRequestParts<S> for Id {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let not_an_id =
            |_| Refusal::malformed(format!("a subscriber's id is a whole number from 0 to {}", VertexId::MAX));
        Segment::from_request_parts(parts, state).await?.0.parse().map(Self).map_err(not_an_id)
    }
}

/// A request's media type, in lower case and without parameters.
pub fn media_type(headers: &HeaderMap) -> String {
    let value = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    value.split(';').next().unwrap_or_default().trim().to_ascii_lowercase()
}

/// Receives bodies of one kind within its limits.
pub struct Intake {
    limits: BodyLimits,
    room: Semaphore,
}

/// A whole body. It counts against its [`Intake`] until it is dropped.
pub struct Received<'a> {
    pub bytes: Bytes,
    _held: SemaphorePermit<'a>,
}

impl Received<'_> {
    pub fn json<T: DeserializeOwned>(&self, headers: &HeaderMap) -> Result<T, Refusal> {
        if media_type(headers) != "application/json" {
            return Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send the body as application/json"));
        }
        serde_json::from_slice(&self.bytes).map_err(|why| Refusal::malformed(format!("{why}; see /openapi.json")))
    }
}

impl Intake {
    pub fn new(limits: BodyLimits) -> Self {
        Self { limits, room: Semaphore::new(limits.held_bytes_max) }
    }

    pub async fn receive(&self, body: Body) -> Result<Received<'_>, Refusal> {
        let late = || format!("the body did not arrive within {:?}; send less at a time", self.limits.arrival);
        let whole = tokio::time::timeout(self.limits.arrival, self.collect(body)).await;
        whole.map_err(|_| Refusal::new(StatusCode::REQUEST_TIMEOUT, late()))?
    }

    pub async fn receive_json<T: DeserializeOwned>(&self, headers: &HeaderMap, body: Body) -> Result<T, Refusal> {
        self.receive(body).await?.json(headers)
    }

    /// Room is taken as bytes arrive, not as they are promised, so that a slow sender holds only what it has sent.
    async fn collect(&self, body: Body) -> Result<Received<'_>, Refusal> {
        let take = |bytes: usize| {
            let room = self.room.try_acquire_many(bytes as u32);
            room.map_err(|_| Refusal::busy("this gateway is holding too many requests"))
        };
        let (mut bytes, mut held) = (Vec::new(), take(0)?);
        let mut parts = body.into_data_stream();
        while let Some(part) = parts.next().await {
            let part = part.map_err(|_| Refusal::malformed("the body was cut short"))?;
            if bytes.len() + part.len() > self.limits.bytes_max {
                let detail = format!("the body is larger than {} bytes; split it", self.limits.bytes_max);
                return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
            }
            held.merge(take(part.len())?);
            bytes.extend_from_slice(&part);
        }
        Ok(Received { bytes: bytes.into(), _held: held })
    }
}

/// Runs a computation where it cannot hold up reads.
pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Refusal> {
    tokio::task::spawn_blocking(work).await.map_err(|_| Refusal::unavailable("this gateway is stopping"))
}
