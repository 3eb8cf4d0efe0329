//! How an answer says which superstep it comes from.

use axum::Json;
use axum::http::{HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tidewater_api::{CUTOFF_HEADER, SUPERSTEP_HEADER, Stamped};
use tidewater_model::{Position, Superstep};
use tidewater_protocol::results::Stamp;

/// The headers that name a superstep and its cutoff.
pub fn stamp_headers(superstep: Superstep, cutoff: Position) -> [(HeaderName, HeaderValue); 2] {
    [(SUPERSTEP_HEADER, superstep), (CUTOFF_HEADER, cutoff)]
        .map(|(name, number)| (HeaderName::from_static(name), number.into()))
}

/// A JSON answer that names its superstep, in the headers and in the body.
pub fn stamped(Stamp { superstep, cutoff, .. }: Stamp, value: impl Serialize) -> Response {
    (stamp_headers(superstep, cutoff), Json(Stamped { superstep, cutoff, value })).into_response()
}
