//! The workers' memory that gateways have given to writes which are not logged yet.

use std::collections::BTreeMap;
use std::time::Duration;

/// For how long the last word of a gateway counts. It may have died.
const BOOKING_LIFE: Duration = Duration::from_secs(15);

/// By the run of a gateway.
#[derive(Default)]
pub(crate) struct Bookings(BTreeMap<u64, Booking>);

struct Booking {
    revision: u64,
    bytes: u64,
    heard: Duration,
}

impl Bookings {
    /// Takes note of one gateway's sum, unless a later one has overtaken it, and returns the sum of the others.
    pub(crate) fn book(&mut self, gateway: u64, revision: u64, bytes: u64, now: Duration) -> u64 {
        self.0.retain(|_, booking| now < booking.heard + BOOKING_LIFE);
        if self.0.get(&gateway).is_none_or(|known| known.revision < revision) {
            self.0.insert(gateway, Booking { revision, bytes, heard: now });
        }
        self.0.iter().filter(|(other, _)| **other != gateway).map(|(_, it)| it.bytes).fold(0, u64::saturating_add)
    }
}
