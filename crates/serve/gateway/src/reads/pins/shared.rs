//! One pin for many requests.
//!
//! A pin costs a superstep, and a cluster has few of them. Requests queue while one is being made, and all those for
//! which it is recent enough then share it. None is ever given a superstep older than a point read would have had.
//! While a pin is held, supersteps must copy each page that they change, so it goes as soon as its last user is done.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewater_api::{Suspects, Wanted};
use tidewater_frontend::{Pin, ReadError};
use tidewater_inquiry::{Inquiry, InquiryError, Profile};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::timeout;

use crate::limits::{INQUIRY_ITEMS_MAX, WAIT_MAX};
use crate::refusal::Refusal;

/// Even a request that wants no wait is given the time that another's pin takes.
const QUEUEING_LIMIT_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SharedPins {
    newest: Mutex<Weak<SharedPin>>,
}

/// A shared pin, which is released when its last user is done.
pub struct SharedPin {
    pin: Pin,
    /// By program. Every open console asks for these, and one scan serves all who share the pin.
    suspects: Vec<OnceCell<Suspects<Profile>>>,
}

impl SharedPin {
    pub(super) fn new(pin: Pin) -> Self {
        Self { suspects: vec![OnceCell::new(); pin.layout().schemas.len()], pin }
    }

    pub fn pin(&self) -> &Pin {
        &self.pin
    }

    /// The suspects of an inquiry into this pin.
    pub async fn suspects(&self, inquiry: &Inquiry, limit: usize) -> Result<Suspects<Profile>, InquiryError> {
        let all = self.suspects[inquiry.program()].get_or_try_init(|| inquiry.suspects(INQUIRY_ITEMS_MAX)).await?;
        Ok(Suspects { suspects: all.suspects.iter().take(limit).cloned().collect() })
    }
}

impl SharedPins {
    /// The newest pin if it is recent enough, and otherwise the one that `new_pin` makes.
    pub async fn acquire(
        &self,
        wanted: Wanted,
        new_pin: impl Future<Output = Result<Pin, Refusal>>,
    ) -> Result<Arc<SharedPin>, Refusal> {
        let limit = wanted.wait().clamp(QUEUEING_LIMIT_MIN, WAIT_MAX);
        let mut newest = timeout(limit, self.newest.lock()).await.map_err(|_| ReadError::Unavailable)?;
        if let Some(shared) = newest.upgrade().filter(|shared| shared.pin.stamp().superstep >= wanted.min_superstep) {
            return Ok(shared);
        }
        let shared = Arc::new(SharedPin::new(new_pin.await?));
        *newest = Arc::downgrade(&shared);
        Ok(shared)
    }
}
