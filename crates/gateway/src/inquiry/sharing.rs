//! One pin for many requests.
//!
//! A pin costs a superstep, and a cluster has few of them. Requests queue while one is being made, and all those for
//! which it is recent enough then share it. None is ever given a superstep older than a point read would have had.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::Wanted;
use tidewater_engine::{Pin, ReadError};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Inquiry;
use crate::limits::{INQUIRIES_MAX, INQUIRY_PINS_MAX, WAIT_MAX};
use crate::refusal::Refusal;
use crate::state::Shared;

/// Even a request that wants no wait is given the time that another's pin takes.
const QUEUEING_LIMIT_MIN: Duration = Duration::from_secs(1);

pub struct SharedPins {
    newest: Mutex<Option<Arc<Lent>>>,
    pins: Arc<Semaphore>,
    inquiries: Semaphore,
}

/// A pin that counts against the gateway's limit until its last user is done.
pub(super) struct Lent {
    pub pin: Pin,
    _room: OwnedSemaphorePermit,
}

impl Default for SharedPins {
    fn default() -> Self {
        let pins = Arc::new(Semaphore::new(INQUIRY_PINS_MAX));
        Self { newest: Mutex::default(), pins, inquiries: Semaphore::new(INQUIRIES_MAX) }
    }
}

impl SharedPins {
    /// Lets go of the newest pin, since it makes workers keep every page that has changed since.
    pub fn release_idle(&self) {
        if let Ok(mut newest) = self.newest.try_lock() {
            *newest = None;
        }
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
        newest.take_if(|lent| lent.pin.stamp().superstep < wanted.min_superstep);
        if let Some(lent) = &*newest {
            return Ok(Arc::clone(lent));
        }
        let room = timeout(limit, Arc::clone(pins).acquire_owned()).await.ok().and_then(Result::ok);
        let room = room.ok_or_else(|| Refusal::busy("slow inquiries are holding this gateway's pins"))?;
        let pin = self.read(wanted, |reader, wanted| reader.pin(wanted)).await?;
        Ok(Arc::clone(newest.insert(Arc::new(Lent { pin, _room: room }))))
    }
}
