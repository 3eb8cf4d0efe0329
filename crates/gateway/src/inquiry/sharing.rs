//! One pin for many requests.
//!
//! A pin costs a superstep, and a cluster has few of them. Requests queue while one is being made, and all those for
//! which it is recent enough then share it. None is ever given a superstep older than a point read would have had.
//! While a pin is held, supersteps must copy each page that they change, so it goes as soon as its last user is done.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewater_api::Wanted;
use tidewater_engine::{Pin, ReadError, VertexResult};
use tokio::sync::{Mutex, OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Inquiry;
use crate::limits::{INQUIRIES_MAX, INQUIRY_PINS_MAX, WAIT_MAX};
use crate::refusal::Refusal;
use crate::state::Shared;

/// Even a request that wants no wait is given the time that another's pin takes.
const QUEUEING_LIMIT_MIN: Duration = Duration::from_secs(1);

pub struct SharedPins {
    newest: Mutex<Weak<Lent>>,
    pins: Arc<Semaphore>,
    inquiries: Semaphore,
}

/// A pin that counts against the gateway's limit until its last user is done.
pub(super) struct Lent {
    pub pin: Pin,
    /// Every open console asks for these, and one scan serves all who share the pin.
    pub suspects: OnceCell<Vec<VertexResult>>,
    _room: OwnedSemaphorePermit,
}

impl Default for SharedPins {
    fn default() -> Self {
        let pins = Arc::new(Semaphore::new(INQUIRY_PINS_MAX));
        Self { newest: Mutex::default(), pins, inquiries: Semaphore::new(INQUIRIES_MAX) }
    }
}

impl Shared {
    /// Works out an answer from one superstep.
    pub async fn inquire<T>(
        &self,
        wanted: Wanted,
        work: impl AsyncFnOnce(Inquiry) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        // Waiting for a superstep takes no turn, so that requests for the far future cannot use them up.
        let recent = self.read(wanted, |reader, wanted| reader.summary(wanted)).await?.stamp;
        let busy = |_| Refusal::busy(format!("this gateway is working on {INQUIRIES_MAX} inquiries"));
        let _turn = self.shared_pins.inquiries.try_acquire().map_err(busy)?;
        let lent = self.lend_pin(Wanted { min_superstep: recent.superstep, ..wanted }).await?;
        work(Inquiry::new(lent)?).await
    }

    async fn lend_pin(&self, wanted: Wanted) -> Result<Arc<Lent>, Refusal> {
        let (SharedPins { newest, pins, .. }, limit) =
            (&self.shared_pins, wanted.wait().clamp(QUEUEING_LIMIT_MIN, WAIT_MAX));
        let mut newest = timeout(limit, newest.lock()).await.map_err(|_| ReadError::Unavailable)?;
        if let Some(lent) = newest.upgrade().filter(|lent| lent.pin.stamp().superstep >= wanted.min_superstep) {
            return Ok(lent);
        }
        let room = timeout(limit, Arc::clone(pins).acquire_owned()).await.ok().and_then(Result::ok);
        let room = room.ok_or_else(|| Refusal::busy("slow inquiries are holding this gateway's pins"))?;
        let pin = self.read(wanted, |reader, wanted| reader.pin(wanted)).await?;
        let lent = Arc::new(Lent { pin, suspects: OnceCell::new(), _room: room });
        *newest = Arc::downgrade(&lent);
        Ok(lent)
    }
}
