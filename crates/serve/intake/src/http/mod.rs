//! Taking requests apart, with every failure a [`Refusal`].

pub mod background;
pub mod parameters;
pub mod streaming;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use futures::StreamExt;
use serde::de::DeserializeOwned;

use crate::budget::{Account, Lease};
use crate::limits::{BodyLimits, SMALL_BODY};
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

/// A request's media type, in lower case and without parameters.
pub fn media_type(headers: &HeaderMap) -> String {
    let value = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    value.split(';').next().unwrap_or_default().trim().to_ascii_lowercase()
}

/// A request's body, which has yet to arrive.
pub struct Upload {
    body: Body,
    account: Arc<Account>,
}

impl<S: Send + Sync> FromRequest<S> for Upload {
    type Rejection = Infallible;

    async fn from_request(request: Request, _: &S) -> Result<Self, Infallible> {
        let account = request.extensions().get::<Arc<Account>>().expect("every request is metered").clone();
        Ok(Self { body: request.into_body(), account })
    }
}

/// A whole body. It counts against its sender's budget until it is dropped.
pub struct Received {
    /// The whole body.
    pub bytes: Bytes,
    _held: Lease,
}

impl Received {
    /// Reads it as JSON, if the request says that it is.
    pub fn json<T: DeserializeOwned>(&self, headers: &HeaderMap) -> Result<T, Refusal> {
        if media_type(headers) != "application/json" {
            return Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send the body as application/json"));
        }
        serde_json::from_slice(&self.bytes).map_err(|why| Refusal::malformed(format!("{why}; see /openapi.json")))
    }
}

impl Upload {
    /// Waits for the whole body, within these limits.
    pub async fn receive(self, limits: BodyLimits) -> Result<Received, Refusal> {
        self.account.uploads.admit(Duration::ZERO).await;
        let late = || format!("the body did not arrive within {:?}; send less at a time", limits.arrival);
        let whole = tokio::time::timeout(limits.arrival, self.collect(limits)).await;
        whole.map_err(|_| Refusal::new(StatusCode::REQUEST_TIMEOUT, late()))?
    }

    /// Receives a line of JSON.
    pub async fn json<T: DeserializeOwned>(self, headers: &HeaderMap) -> Result<T, Refusal> {
        self.receive(SMALL_BODY).await?.json(headers)
    }

    /// Room is taken as bytes arrive, not as they are promised, so that a slow sender holds only what it has sent.
    /// If there is none, the rest is read and thrown away, since many clients hear no refusal while they are sending.
    async fn collect(self, limits: BodyLimits) -> Result<Received, Refusal> {
        let take = |bytes: usize| self.account.take(limits.resource, bytes);
        let (mut length, mut received) = (0, take(0).map(|held| (Vec::new(), held)));
        let mut parts = self.body.into_data_stream();
        while let Some(part) = parts.next().await {
            let part = part.map_err(|_| Refusal::malformed("the body was cut short"))?;
            length += part.len();
            self.account.charge_upload(part.len());
            if length > limits.bytes_max {
                let detail = format!("the body is larger than {} bytes; split it", limits.bytes_max);
                return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
            }
            received = received.and_then(|(mut bytes, mut held)| {
                held.merge(take(part.len())?);
                bytes.extend_from_slice(&part);
                Ok((bytes, held))
            });
        }
        received.map(|(bytes, held)| Received { bytes: bytes.into(), _held: held })
    }
}

/// Runs a computation where it cannot hold up reads.
pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Refusal> {
    tokio::task::spawn_blocking(work).await.map_err(|_| Refusal::unavailable("this gateway is stopping"))
}
