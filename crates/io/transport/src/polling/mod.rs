//! Messages that reach a computing thread without passing through another, and through shared memory where they can.
//!
//! A connection between two processes of one user in one network namespace gets a [ring](ring) beside its socket. The
//! socket still tells each end when the other has gone, and carries the messages that *bypass* the ring because they do
//! not fit. Two rules keep all of them in order:
//!
//! 1. The receiver empties the ring before it delivers a message from the socket.
//! 2. The sender uses the ring only while every message that it gave the socket has been delivered.

mod doorbell;
mod inlet;
mod offer;
mod receiver;
mod region;
mod ring;

use std::io;

use self::doorbell::Doorbell;
pub use self::offer::PendingOffer;
pub use self::receiver::Receiver;
pub use self::ring::Consumer;
use self::ring::Producer;

/// The sending end of a connection's shared memory.
pub struct Outlet {
    ring: Producer,
    doorbell: Doorbell,
}

impl Outlet {
    /// Fails if the listener has not taken up the offer.
    pub fn open(offer: PendingOffer) -> io::Result<Self> {
        let [ring, countdown, event] = offer.receive_files()?;
        Ok(Self { ring: Producer::open(&ring)?, doorbell: Doorbell::open(&countdown, event)? })
    }

    /// Sends a message after so many have `bypassed` the ring. Returns false if this one must bypass it too.
    pub fn send(&mut self, message: &[u8], bypassed: u64) -> bool {
        let is_sent = self.ring.has_delivered(bypassed) && self.ring.push(message);
        if is_sent {
            self.doorbell.count_message();
        }
        is_sent
    }

    /// Wakes the receiver if all the messages that it awaits have come, and nobody else has done so.
    pub fn wake_if_due(&self) {
        self.doorbell.wake_if_due();
    }
}
