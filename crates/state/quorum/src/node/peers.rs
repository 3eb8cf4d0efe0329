//! Whom a voter is talking to in each of the other seats.
//!
//! Several starts may claim a seat: one that has ended and whose messages are late, or an old machine and its
//! replacement. A voter talks to one at a time. Which it chooses matters only to progress.

use tidewater_host::Address;

use crate::rules::{Point, Standing};
use crate::wire::{Envelope, Profile};

/// A peer that has not shown for this long that it hears us is taken to be gone.
pub const SILENCE_TICKS: u64 = 50;

pub struct Peer {
    pub profile: Profile,
    /// Our clock when we began to talk to this start.
    pub known_at: u64,
    /// Where it reaches each seat.
    pub reached: Vec<Option<Address>>,
    /// The latest of our ticks that it has heard of.
    pub echo: u64,
}

impl Peer {
    pub fn new(envelope: &Envelope, now: u64) -> Self {
        Self { profile: envelope.from.clone(), known_at: now, reached: Vec::new(), echo: envelope.echo }
    }

    pub fn hear(&mut self, envelope: &Envelope) {
        self.echo = self.echo.max(envelope.echo);
        if envelope.from.clock >= self.profile.clock {
            self.profile = envelope.from.clone();
        }
        if !envelope.reached.is_empty() {
            self.reached.clone_from(&envelope.reached);
        }
    }

    /// Whether messages have lately gone both ways.
    pub fn is_live(&self, now: u64, slack_ticks: u64) -> bool {
        now <= self.echo + SILENCE_TICKS + slack_ticks
    }

    /// Whether to talk to the sender instead, who is another start in the same seat.
    pub fn yields_to(&self, envelope: &Envelope, last_marker: Point) -> bool {
        // A newcomer comes before the seat's holder, and the holder before one whom it has replaced.
        let claim = |profile: &Profile| match profile.standing {
            Standing::Sure { marker } => marker.cmp(&last_marker),
            _ => std::cmp::Ordering::Greater,
        };
        if envelope.from.address == self.profile.address {
            envelope.echo >= self.echo
        } else if claim(&envelope.from) > claim(&self.profile) {
            envelope.echo + SILENCE_TICKS > self.echo
        } else {
            envelope.echo > self.echo + SILENCE_TICKS
        }
    }
}
