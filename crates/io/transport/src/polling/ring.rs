//! A ring buffer of messages, from one process to one other.
//!
//! Neither end waits for the other or holds a lock that the other needs, and a record is published only once it is
//! whole. So a process that is killed or frozen at any instruction has merely stopped. Each end keeps its own position
//! in private memory, and checks whatever it reads from the shared one.
//!
//! A record is a word of length, a word of checksum, and the message. Positions count words and never wrap.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use bytes::Bytes;
use tidewater_model::hash::checksum;

use super::region::{Region, WORD_BYTES};
use crate::error::Failure;
use crate::limits::{RING_BYTES, RING_WARM_BYTES};

/// Where the producer publishes its position.
const WRITTEN: usize = 0;
/// Where the consumer publishes its own, two cache lines further on.
const READ: usize = 16;
/// Where the consumer counts the messages that it has delivered from the socket.
const BYPASSED: usize = READ + 1;
const FIRST_RECORD: usize = 32;
const WORDS: usize = RING_BYTES / WORD_BYTES;
const CAPACITY: usize = WORDS - FIRST_RECORD;
const HEADER_WORDS: usize = 2;
/// In place of a length, it says that the record is at the start of the ring.
const WRAP: u64 = u64::MAX;

fn offset(position: u64) -> usize {
    (position % CAPACITY as u64) as usize
}

pub struct Producer {
    region: Region,
    written: u64,
    /// The consumer's figures when they were last looked at. A look costs a cache miss.
    read: u64,
    bypassed: u64,
}

impl Producer {
    pub fn open(file: &OwnedFd) -> io::Result<Self> {
        Ok(Self { region: Region::open(file, WORDS)?, written: 0, read: 0, bypassed: 0 })
    }

    /// Whether the consumer has delivered so many messages from the socket.
    pub fn has_delivered(&mut self, bypassed: u64) -> bool {
        if self.bypassed != bypassed {
            self.bypassed = self.region.words()[BYPASSED].load(Acquire);
        }
        self.bypassed == bypassed
    }

    /// Returns whether there was room.
    pub fn push(&mut self, message: &[u8]) -> bool {
        let is_written = self.write(message);
        self.region.words()[WRITTEN].store(self.written, Release);
        is_written
    }

    /// Writes a record without publishing it.
    fn write(&mut self, message: &[u8]) -> bool {
        let size = HEADER_WORDS + message.len().div_ceil(WORD_BYTES);
        let Some(start) = self.find_room(size) else { return false };
        let records = &self.region.words()[FIRST_RECORD..];
        if start != self.written {
            records[offset(self.written)].store(WRAP, Relaxed);
        }
        let (header, body) = records[offset(start)..][..size].split_at(HEADER_WORDS);
        header[0].store(message.len() as u64, Relaxed);
        // The seed is where the previous record ended, so only the very next record passes: not one of an earlier lap,
        // and not a later one that a false `WRAP` leads to.
        header[1].store(checksum(self.written, message), Relaxed);
        let (whole, rest) = message.as_chunks();
        body.iter().zip(whole).for_each(|(word, &bytes)| word.store(u64::from_le_bytes(bytes), Relaxed));
        if let Some(last) = body.get(whole.len()) {
            last.store(rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)), Relaxed);
        }
        self.written = start + size as u64;
        true
    }

    /// The position for a record of so many words. It goes back to the start early if that leaves ample room, so that
    /// small messages keep to a few pages.
    fn find_room(&mut self, size: usize) -> Option<u64> {
        let here = offset(self.written);
        let is_free = |start: u64, size: usize, read: u64| start + size as u64 - read <= CAPACITY as u64;
        if here + size <= RING_WARM_BYTES / WORD_BYTES && is_free(self.written, size, self.read) {
            return Some(self.written);
        }
        self.read = self.region.words()[READ].load(Acquire).clamp(self.read, self.written);
        let next_lap = self.written + (CAPACITY - here) as u64;
        let fits_here = here + size <= CAPACITY && is_free(self.written, size, self.read);
        let room_wanted = if fits_here { (3 * size).max(here / 2) } else { size };
        if is_free(next_lap, room_wanted, self.read) { Some(next_lap) } else { fits_here.then_some(self.written) }
    }
}

pub struct Consumer {
    region: Region,
    read: u64,
    bypassed: u64,
}

impl Consumer {
    /// An empty ring, and the descriptor for its [`Producer`].
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let (region, file) = Region::create(WORDS)?;
        Ok((Self { region, read: 0, bypassed: 0 }, file))
    }

    /// Tells the producer that one more message from the socket has been delivered.
    pub fn count_bypassed(&mut self) {
        self.bypassed += 1;
        self.region.words()[BYPASSED].store(self.bypassed, Release);
    }

    /// A copy of the next message. The copy is what is checked, so nothing can change it afterwards.
    pub fn pop(&mut self) -> Result<Option<Bytes>, Failure> {
        let written = self.region.words()[WRITTEN].load(Acquire);
        if written == self.read {
            return Ok(None);
        }
        let (message, end) = self.next_record().filter(|&(_, end)| end <= written).ok_or(Failure::DamagedRing)?;
        self.read = end;
        self.region.words()[READ].store(end, Release);
        Ok(Some(message))
    }

    #[cfg(test)]
    pub fn damage_next_record(&self) {
        self.region.words()[FIRST_RECORD + offset(self.read) + HEADER_WORDS].fetch_xor(1, Relaxed);
    }

    /// The next record's message and the position after it, unless the record is damaged.
    fn next_record(&self) -> Option<(Bytes, u64)> {
        let records = &self.region.words()[FIRST_RECORD..];
        let here = offset(self.read);
        let start = self.read + if records[here].load(Relaxed) == WRAP { (CAPACITY - here) as u64 } else { 0 };
        let ([length, sum], rest) = records[offset(start)..].split_first_chunk::<HEADER_WORDS>()?;
        let length = usize::try_from(length.load(Relaxed)).ok()?;
        let body = rest.get(..length.div_ceil(WORD_BYTES))?;
        let mut message = Vec::from_iter(body.iter().map(|word| word.load(Relaxed).to_le_bytes())).into_flattened();
        message.truncate(length);
        let end = start + (HEADER_WORDS + body.len()) as u64;
        (checksum(self.read, &message) == sum.load(Relaxed)).then(|| (message.into(), end))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn ring() -> (Producer, Consumer) {
        let (consumer, file) = Consumer::create().unwrap();
        (Producer::open(&file).unwrap(), consumer)
    }

    fn message(number: usize, length: usize) -> Bytes {
        (0..length).map(|index| (index * 7 + number) as u8).collect()
    }

    proptest! {
        #[test]
        fn what_is_accepted_comes_out_whole_and_in_order(
            steps in vec((prop_oneof![0..40_usize, 0..RING_WARM_BYTES, 0..RING_BYTES + 9], 0..3), 0..80),
        ) {
            let (mut producer, mut consumer) = ring();
            let mut expected = VecDeque::new();
            for (number, (length, pops)) in steps.into_iter().enumerate() {
                let message = message(number, length);
                if producer.push(&message) {
                    expected.push_back(message);
                } else {
                    prop_assert!(!expected.is_empty() || length > RING_BYTES / 3);
                }
                for _ in 0..pops {
                    prop_assert_eq!(consumer.pop().unwrap(), expected.pop_front());
                }
            }
        }

        #[test]
        fn damage_gives_an_error_and_never_a_wrong_message(
            steps in vec((0..2_000_usize, 0..3), 1..60),
            damages in vec(
                (
                    0..60_usize,
                    prop_oneof![Just(WRITTEN), Just(READ), Just(FIRST_RECORD), 0..2 * RING_WARM_BYTES / WORD_BYTES],
                    prop_oneof![Just(0), Just(WRAP), 0..3 * WORDS as u64, any::<u64>()],
                ),
                1..20,
            ),
        ) {
            let (mut producer, mut consumer) = ring();
            let mut expected = VecDeque::new();
            for (number, (length, pops)) in steps.into_iter().enumerate() {
                expected.extend(Some(message(number, length)).filter(|message| producer.push(message)));
                for &(_, word, value) in damages.iter().filter(|(step, ..)| *step == number) {
                    producer.region.words()[word].store(value, Relaxed);
                }
                for popped in (0..pops).filter_map(|_| consumer.pop().ok().flatten()) {
                    prop_assert_eq!(Some(popped), expected.pop_front());
                }
            }
        }
    }

    #[test]
    fn a_length_that_is_damaged_into_a_wrap_skips_no_message() {
        let (mut producer, mut consumer) = ring();
        let long = message(0, RING_WARM_BYTES - 8 * WORD_BYTES);
        assert!(producer.push(&long));
        assert_eq!(consumer.pop().unwrap().unwrap(), long);
        assert!(producer.push(b"the last of its lap") && producer.push(&message(1, 500)));
        assert!(producer.written > CAPACITY as u64);
        producer.region.words()[FIRST_RECORD + offset(consumer.read)].store(WRAP, Relaxed);
        assert!(matches!(consumer.pop(), Err(Failure::DamagedRing)));
    }

    #[test]
    fn a_producer_that_stops_in_mid_write_leaves_only_whole_messages() {
        let (mut producer, mut consumer) = ring();
        assert!(producer.push(b"whole"));
        assert!(producer.write(b"never published"));
        drop(producer);
        assert_eq!(consumer.pop().unwrap().unwrap(), "whole");
        assert_eq!(consumer.pop().unwrap(), None);
    }

    #[test]
    fn small_messages_keep_to_the_first_pages() {
        let (mut producer, mut consumer) = ring();
        for number in 0..1_000 {
            assert!(producer.push(&message(number, 500)));
            consumer.pop().unwrap().unwrap();
        }
        let cold = &producer.region.words()[FIRST_RECORD + RING_WARM_BYTES / WORD_BYTES + 1..];
        assert!(cold.iter().all(|word| word.load(Relaxed) == 0));
    }
}
