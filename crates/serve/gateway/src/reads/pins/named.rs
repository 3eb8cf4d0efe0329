//! The pins that this gateway holds on behalf of clients, under names that cannot be guessed.

use std::collections::HashMap;
use std::time::Instant;

use axum::http::StatusCode;
use parking_lot::Mutex;
use tidewater_frontend::Pin;

use crate::budget::Lease;
use crate::limits::{EXPORT_LIFE, PIN_IDLE_LIMIT};
use crate::refusal::Refusal;
use crate::security::Caller;

/// An export has its own clone, so it outlasts the release of its pin.
#[derive(Default)]
pub struct NamedPins(Mutex<HashMap<String, Held>>);

struct Held {
    pin: Pin,
    made_at: Instant,
    used_at: Instant,
    maker: Caller,
    _lease: Lease,
}

impl NamedPins {
    pub fn hold(&self, pin: Pin, maker: Caller, lease: Lease) -> Result<String, Refusal> {
        let mut secret = [0; 16];
        getrandom::fill(&mut secret).map_err(Refusal::unavailable)?;
        let now = Instant::now();
        self.0.lock().insert(hex::encode(secret), Held { pin, made_at: now, used_at: now, maker, _lease: lease });
        Ok(hex::encode(secret))
    }

    /// Finds a pin, and keeps it for a while longer.
    pub fn renew(&self, name: &str) -> Result<Pin, Refusal> {
        let gone = || Refusal::new(StatusCode::GONE, "this pin has lapsed, or is another gateway's; make a new one");
        let mut pins = self.0.lock();
        let Held { pin, used_at, .. } = pins.get_mut(name).ok_or_else(gone)?;
        *used_at = Instant::now();
        Ok(pin.clone())
    }

    pub fn release(&self, name: &str) {
        self.0.lock().remove(name);
    }

    /// Releases the pins that have lapsed, and those of revoked tokens.
    pub fn release_idle(&self, now: Instant) {
        self.0.lock().retain(|_, held| {
            now - held.used_at < PIN_IDLE_LIMIT && now - held.made_at < EXPORT_LIFE && !held.maker.is_revoked()
        });
    }
}
