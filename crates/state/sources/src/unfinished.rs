//! The files that hold a span, and have yet to bring some of its calls.

use tidewater_model::{Batch, Source, Time};

use super::Sources;

impl Sources {
    /// If a file has rows that have been neither applied nor given up, the id below which all its rows are.
    pub fn unfinished_below(&self, source: &Source) -> Option<u64> {
        let (claim, rows) = (self.imports.claim(source)?, self.imports.rows_of(source));
        // To close the ids that follow the claimed rows gives up all the rest.
        let next = claim.seq_offset.saturating_add(claim.rows);
        let is_closed = self.appendix.closed.of(source).is_some_and(|it| it.through.saturating_add(1) >= next);
        let is_given_up =
            is_closed && !claim.has_lost_its_turn() && self.has_seen(source, claim.seq_offset, claim.rows);
        (!is_given_up && !self.has_seen(source, claim.seq_offset, rows)).then(|| claim.seq_offset.saturating_add(rows))
    }

    /// Whether so many ids from `first` on have all been used or closed.
    pub fn has_seen(&self, source: &Source, first: u64, count: u64) -> bool {
        let ids = count.checked_sub(1).map(|rest| first..=first.saturating_add(rest));
        ids.is_none_or(|ids| self.repeats_among(source, &ids) == [ids])
    }

    /// The files that hold a span and are unfinished, with that span.
    fn unfinished(&self) -> impl Iterator<Item = (&Source, [Time; 2])> {
        self.supply.files().filter(|(source, _)| self.unfinished_below(source).is_some())
    }

    /// An unfinished file within whose span this batch has a new call from a stream.
    pub fn unfinished_met_by(&self, batch: &Batch) -> Option<&Source> {
        let has_new_call = |[first, last]: [_; 2]| {
            batch.updates.iter().any(|update| {
                let source = &batch.sources[usize::from(update.source)];
                update.change.call_time().is_some_and(|time| (first..=last).contains(&time))
                    && !self.has_seen(source, update.seq, 1)
                    && !self.imports.brings_a_file(source)
            })
        };
        self.unfinished().find(|(_, span)| has_new_call(*span)).map(|(source, _)| source)
    }
}
