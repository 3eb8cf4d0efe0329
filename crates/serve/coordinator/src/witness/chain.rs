//! The checksums of the last records that a witness has read from one log.

use std::collections::VecDeque;

use tidewater_host::Anchor;
use tidewater_model::Position;
use tidewater_protocol::anchor::{LogRange, Objection};
use tidewater_protocol::record_id::RecordId;

pub(super) use crate::limits::witness_chain::RECORDS_MAX;

/// Consecutive records, each with the running checksum that includes it.
#[derive(Default)]
pub(super) struct Chain {
    /// The position before the first link, and the running checksum there.
    origin: Anchor,
    links: VecDeque<Link>,
    /// The last position that could not be read. Running checksums across it mean nothing.
    last_hole: Position,
}

#[derive(Clone, Copy)]
struct Link {
    sum: u64,
    /// The record's own checksum, or 0 if it could not be read.
    checksum: u64,
}

impl Chain {
    pub(super) fn after(origin: Anchor) -> Self {
        Self { origin, links: VecDeque::with_capacity(RECORDS_MAX), last_hole: 0 }
    }

    /// The position before the first that it remembers.
    pub(super) fn start(&self) -> Position {
        self.origin.position
    }

    pub(super) fn end(&self) -> Position {
        self.origin.position + self.links.len() as Position
    }

    /// Takes a record beyond the end, and returns the running checksum there.
    pub(super) fn push(&mut self, record: RecordId) -> Anchor {
        self.skip_to(record.position - 1);
        let sum = self.sum_at(self.end()).wrapping_add(LogRange::of(record).sum);
        self.push_link(Link { sum, checksum: record.checksum });
        Anchor { position: record.position, checksum: sum }
    }

    /// Passes over the records up to `position`, which are trimmed or damaged.
    pub(super) fn skip_to(&mut self, position: Position) {
        self.skip_to_anchor(Anchor { position, checksum: self.sum_at(self.end()) });
    }

    /// The same, for records after which the running checksum is known.
    pub(super) fn skip_to_anchor(&mut self, Anchor { position, checksum: sum }: Anchor) {
        if position.saturating_sub(self.end()) >= RECORDS_MAX as Position {
            *self = Self::after(Anchor { position, checksum: sum });
        }
        while self.end() < position {
            self.push_link(Link { sum, checksum: 0 });
            self.last_hole = self.end();
        }
    }

    /// The record that it has read at a position, if it remembers one.
    pub(super) fn record(&self, position: Position) -> Option<RecordId> {
        let link = self.link(position).filter(|link| link.checksum != 0)?;
        Some(RecordId { position, checksum: link.checksum })
    }

    /// The records after `position`, or as many of the last as it can vouch for.
    pub(super) fn range_after(&self, position: Position) -> LogRange {
        let until = self.end();
        let after = position.max(self.exact_after()).min(until);
        let last = self.record(until).map_or(0, |record| record.checksum);
        LogRange { until, after, sum: self.sum_at(until).wrapping_sub(self.sum_at(after)), last }
    }

    /// Whether it has read these very records. `None` until it has read that far.
    pub(super) fn compare(&self, range: LogRange) -> Option<Result<(), Objection>> {
        if range.until > self.end() {
            return None;
        }
        let is_same = if range.after >= range.until {
            true
        } else if range.after >= self.exact_after() {
            self.sum_at(range.until).wrapping_sub(self.sum_at(range.after)) == range.sum
        } else if let Some(record) = self.record(range.until) {
            record == range.last_record()
        } else {
            return Some(Err(Objection::TooOld));
        };
        Some(if is_same { Ok(()) } else { Err(Objection::Differs) })
    }

    /// Whether [`compare`](Self::compare) would pass over some of these records, and go by the last alone.
    pub(super) fn lacks_start_of(&self, range: LogRange) -> bool {
        range.after < self.exact_after() && range.after + 1 < range.until
    }

    fn exact_after(&self) -> Position {
        self.origin.position.max(self.last_hole)
    }

    fn link(&self, position: Position) -> Option<Link> {
        self.links.get(usize::try_from(position.checked_sub(self.origin.position + 1)?).ok()?).copied()
    }

    fn sum_at(&self, position: Position) -> u64 {
        self.link(position).map_or(self.origin.checksum, |link| link.sum)
    }

    fn push_link(&mut self, link: Link) {
        if self.links.len() == RECORDS_MAX
            && let Some(first) = self.links.pop_front()
        {
            self.origin = Anchor { position: self.origin.position + 1, checksum: first.sum };
        }
        self.links.push_back(link);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chain(after: Position, payloads: &str) -> Chain {
        let mut chain = Chain::after(Anchor { position: after, checksum: after });
        for (payload, position) in payloads.bytes().zip(after + 1..) {
            match payload {
                b'?' => chain.skip_to(position),
                _ => _ = chain.push(RecordId::new(position, &[payload])),
            }
        }
        chain
    }

    #[test]
    fn a_range_covers_every_record_in_it_wherever_each_witness_began() {
        let range = chain(0, "abcde").range_after(2);
        assert_eq!(chain(1, "bcdef").compare(range), Some(Ok(())));
        assert_eq!(chain(1, "bxdef").compare(range), Some(Err(Objection::Differs)));
        assert_eq!(chain(1, "bdcef").compare(range), Some(Err(Objection::Differs)));
        assert_eq!(chain(1, "bcd").compare(range), None);
    }

    #[test]
    fn a_witness_that_lacks_the_start_of_a_range_goes_by_its_last_record() {
        let range = chain(0, "abcde").range_after(0);
        for (after, payloads, outcome) in [
            (3, "de", Ok(())),
            (0, "a?cde", Ok(())),
            (3, "dx", Err(Objection::Differs)),
            (0, "abcd?f", Err(Objection::TooOld)),
            (5, "f", Err(Objection::TooOld)),
        ] {
            assert_eq!(chain(after, payloads).compare(range), Some(outcome), "{payloads}");
        }
        assert_eq!(chain(0, "abcde").compare(chain(0, "a?cde").range_after(0)), Some(Ok(())));
    }

    #[test]
    fn it_forgets_its_oldest_records_and_still_compares_the_rest() {
        let long = chain(0, &"r".repeat(RECORDS_MAX + 2));
        assert_eq!((long.start(), long.record(2)), (2, None));
        assert_eq!(long.compare(chain(2, "rrr").range_after(0)), Some(Ok(())));
        assert_eq!(long.compare(chain(2, "xrr").range_after(0)), Some(Err(Objection::Differs)));
    }
}
