//! One pin for many requests.
//!
//! A pin costs a superstep, and a cluster has few of them. Requests queue while one is being made, and all those for
//! which it is recent enough then share it. None is ever given a superstep older than a point read would have had.
//! While a pin is held, supersteps must copy each page that they change, so it goes as soon as its last user is done.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewater_api::Wanted;
use tidewater_engine::{Pin, ReadError, VertexResult};
use tokio::sync::{Mutex, OnceCell, OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::limits::{INQUIRIES_MAX, INQUIRY_PINS_MAX, WAIT_MAX};
use crate::refusal::Refusal;

/// Even a request that wants no wait is given the time that another's pin takes.
const QUEUEING_LIMIT_MIN: Duration = Duration::from_secs(1);

pub struct SharedPins {
    newest: Mutex<Weak<Lent>>,
    pins: Arc<Semaphore>,
    inquiries: Semaphore,
}

/// A pin that counts against the gateway's limit until its last user is done.
pub struct Lent {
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

impl SharedPins {
    /// Room for one more inquiry.
    pub fn turn(&self) -> Result<SemaphorePermit<'_>, Refusal> {
        let busy = |_| Refusal::busy(format!("this gateway is working on {INQUIRIES_MAX} inquiries"));
        self.inquiries.try_acquire().map_err(busy)
    }

    /// The newest pin if it is recent enough, and otherwise the one that `new_pin` makes.
    pub async fn lend(
        &self,
        wanted: Wanted,
        new_pin: impl Future<Output = Result<Pin, Refusal>>,
    ) -> Result<Arc<Lent>, Refusal> {
        let limit = wanted.wait().clamp(QUEUEING_LIMIT_MIN, WAIT_MAX);
        let mut newest = timeout(limit, self.newest.lock()).await.map_err(|_| ReadError::Unavailable)?;
        if let Some(lent) = newest.upgrade().filter(|lent| lent.pin.stamp().superstep >= wanted.min_superstep) {
            return Ok(lent);
        }
        let room = timeout(limit, Arc::clone(&self.pins).acquire_owned()).await.ok().and_then(Result::ok);
        let room = room.ok_or_else(|| Refusal::busy("slow inquiries are holding this gateway's pins"))?;
        let lent = Arc::new(Lent { pin: new_pin.await?, suspects: OnceCell::new(), _room: room });
        *newest = Arc::downgrade(&lent);
        Ok(lent)
    }
}
