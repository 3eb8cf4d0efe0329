//! How senders wake a receiving thread, once for all of the messages that it waits for.
//!
//! The bell is a countdown in shared memory. Each message takes one off, and at zero a wake-up is *due*. Any sender
//! may then make the one system call. The receiver sets the countdown anew before every sleep, so damage to it lasts no
//! longer than one sleep.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Relaxed, Release};

use rustix::event::{EventfdFlags, eventfd};

use super::region::Region;

const COUNTDOWN: usize = 0;
const IS_DUE: usize = 1;
const WORDS: usize = 2;

pub struct Doorbell {
    region: Region,
    event: OwnedFd,
}

impl Doorbell {
    /// A new bell, and the descriptor of its countdown.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let (region, file) = Region::create(WORDS)?;
        Ok((Self { region, event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)? }, file))
    }

    /// Another process's bell.
    pub fn open(countdown: &OwnedFd, event: OwnedFd) -> io::Result<Self> {
        Ok(Self { region: Region::open(countdown, WORDS)?, event })
    }

    /// What the receiver sleeps on.
    pub fn event(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }

    /// Counts a message that the receiver can already see. [`wake_if_due`](Self::wake_if_due) must follow.
    pub fn count_message(&self) {
        if self.countdown().fetch_sub(1, AcqRel) == 1 {
            self.region.words()[IS_DUE].store(1, Release);
        }
    }

    /// Wakes the receiver if the countdown has ended, and nobody has done so yet.
    pub fn wake_if_due(&self) {
        let is_due = &self.region.words()[IS_DUE];
        // A load leaves the cache line shared among all who look.
        if is_due.load(Relaxed) != 0 && is_due.swap(0, AcqRel) != 0 {
            self.wake();
        }
    }

    /// Wakes the receiver, whatever it waits for.
    pub fn wake(&self) {
        // The write fails only after 2^64 of them.
        let _ = rustix::io::write(&self.event, &1_u64.to_ne_bytes());
    }

    /// Starts counting anew. The receiver does this before it looks for messages, so any that it misses is counted.
    pub fn reset(&self) {
        self.countdown().swap(0, AcqRel);
    }

    /// Asks to be woken by the last of so many messages since the reset. Returns false if they have all come.
    pub fn arm(&self, messages: usize) -> bool {
        let counted = self.countdown().fetch_add(messages as u64, AcqRel).wrapping_neg();
        counted < messages as u64
    }

    fn countdown(&self) -> &AtomicU64 {
        &self.region.words()[COUNTDOWN]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whichever_sender_looks_first_makes_the_system_call() {
        let (receiver, countdown) = Doorbell::create().unwrap();
        let open = |()| Doorbell::open(&countdown, receiver.event().try_clone_to_owned().unwrap()).unwrap();
        let [early, late] = [(); 2].map(open);
        let wakes = |sender: &Doorbell| {
            sender.wake_if_due();
            rustix::io::read(receiver.event(), &mut [0; 8]).is_ok()
        };
        assert!(receiver.arm(2));
        early.count_message();
        assert!(!wakes(&early));
        late.count_message();
        assert_eq!([wakes(&early), wakes(&late)], [true, false]);
    }

    #[test]
    fn only_the_last_awaited_message_makes_a_system_call() {
        let (receiver, countdown) = Doorbell::create().unwrap();
        let sender = Doorbell::open(&countdown, receiver.event().try_clone_to_owned().unwrap()).unwrap();
        let send = || {
            sender.count_message();
            sender.wake_if_due();
            rustix::io::read(receiver.event(), &mut [0; 8]).is_ok()
        };
        assert!(!send());
        assert!(receiver.arm(3));
        assert_eq!([send(), send(), send()], [false, true, false]);

        receiver.reset();
        assert!(!send());
        assert!(!receiver.arm(1));
    }
}
