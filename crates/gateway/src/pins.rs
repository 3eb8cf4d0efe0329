//! The pins that this gateway holds on behalf of clients, under names that cannot be guessed.

use std::collections::HashMap;
use std::time::Instant;

use axum::http::StatusCode;
use parking_lot::Mutex;
use tidewater_engine::Pin;

use crate::limits::{PIN_IDLE_LIMIT, PINS_MAX};
use crate::refusal::Refusal;
use crate::security::Caller;

/// Each pin, when it was last used, and who made it.
/// An export has its own clone, so it outlasts the release of its pin.
#[derive(Default)]
pub struct Pins(Mutex<HashMap<String, (Pin, Instant, Caller)>>);

impl Pins {
    pub fn hold(&self, pin: Pin, holder: Caller) -> Result<String, Refusal> {
        let mut secret = [0; 16];
        getrandom::fill(&mut secret).map_err(Refusal::unavailable)?;
        let mut pins = self.0.lock();
        if pins.len() >= PINS_MAX {
            return Err(Refusal::busy(format!("this gateway holds {PINS_MAX} pins")));
        }
        pins.insert(hex::encode(secret), (pin, Instant::now(), holder));
        Ok(hex::encode(secret))
    }

    /// Finds a pin, and keeps it for a while longer.
    pub fn renew(&self, name: &str) -> Result<Pin, Refusal> {
        let gone = || Refusal::new(StatusCode::GONE, "this pin has lapsed, or is another gateway's; make a new one");
        let mut pins = self.0.lock();
        let (pin, used_at, _) = pins.get_mut(name).ok_or_else(gone)?;
        *used_at = Instant::now();
        Ok(pin.clone())
    }

    pub fn release(&self, name: &str) {
        self.0.lock().remove(name);
    }

    /// Releases the pins that have lapsed, and those of revoked tokens.
    pub fn release_idle(&self, now: Instant) {
        self.0.lock().retain(|_, (_, used_at, holder)| now - *used_at < PIN_IDLE_LIMIT && !holder.is_revoked());
    }
}
