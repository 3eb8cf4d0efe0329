//! Which superstep a request is to be answered from: that of a pin which it names, or else a recent one.

use std::sync::Arc;

use axum::extract::{FromRef, FromRequestParts};
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde::Deserialize;
use tidewater_api::Wanted;
use tidewater_frontend::{Pin, ReadError};
use utoipa::IntoParams;

use super::named::NamedPins;
use crate::cluster::Cluster;
use crate::http::Query;
use crate::reads::floors::Asked;
use crate::refusal::Refusal;

/// Which pin, if any.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PinName {
    /// Answer from the superstep that this pin holds.
    pin: Option<String>,
}

/// The superstep that a request wants.
pub struct Moment {
    pin: Option<String>,
    wanted: Wanted,
}

impl Moment {
    pub const LATEST: Self = Self { pin: None, wanted: Wanted::LATEST };

    pub fn including(position: u64) -> Self {
        Self { pin: None, wanted: Wanted::including(position) }
    }

    pub fn wanted(&self) -> Wanted {
        self.wanted
    }

    /// The pin that the request names, which is then kept for a while longer.
    pub fn held_pin(&self, pins: &NamedPins) -> Result<Option<Pin>, Refusal> {
        let Some(name) = &self.pin else { return Ok(None) };
        let pin = pins.renew(name)?;
        if pin.stamp().superstep < self.wanted.min_superstep || pin.stamp().cutoff < self.wanted.min_cutoff {
            return Err(Refusal::malformed("this pin is older than min_superstep or min_cutoff allows"));
        }
        Ok(Some(pin))
    }

    /// A named pin that has been lost does not come back, so its client must not be told to try again.
    pub fn refusal(&self, refusal: Refusal) -> Refusal {
        if self.pin.is_some() && refusal == ReadError::PinLost.into() {
            return Refusal::new(StatusCode::GONE, format!("{}; make a new pin", ReadError::PinLost));
        }
        refusal
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Moment
where
    Arc<Cluster>: FromRef<S>,
{
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let Query(PinName { pin }) = Query::from_request_parts(parts, state).await?;
        let wanted = Asked::from_request_parts(parts, state).await?.floored_unless(pin.is_some()).await?;
        Ok(Self { pin, wanted })
    }
}
