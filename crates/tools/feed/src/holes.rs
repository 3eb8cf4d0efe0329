//! Telling the offsets that transactions leave without a record from those that Kafka has emptied.
//!
//! A consumer is shown nothing at either. But Kafka gives out offsets without leaving any out, so one that has neither a
//! marker nor an aborted record is a *hole*: what was there has been removed, whatever the topic's policy says by now.

use std::cell::Cell;
use std::iter::Peekable;

use crate::walker::{Step, Walker};
use crate::{CallFeed, Error};

/// What a partition has at some offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    /// Each has a record or a marker.
    Whole,
    /// This is the first that has nothing.
    Hole(u64),
    /// This one could not be read.
    Unknown(u64),
}

pub(crate) struct Holes<'a> {
    feed: &'a CallFeed,
    /// A topic without transactions never needs one.
    walker: Cell<Option<Walker>>,
}

impl<'a> Holes<'a> {
    pub fn new(feed: &'a CallFeed) -> Self {
        Self { feed, walker: Cell::new(None) }
    }

    /// Whether the operator has agreed to go on without whatever was at this offset.
    pub fn is_accepted(&self, partition: i32, offset: u64) -> bool {
        self.feed.accept_holes_below.get(&partition).is_some_and(|&below| offset < below)
    }

    /// The offsets must rise. It reads all that lies between them.
    pub async fn search(&self, partition: i32, offsets: impl Iterator<Item = u64>) -> Result<Finding, Error> {
        let (mut wanted, mut kept) = (offsets.peekable(), self.walker.take());
        kept.iter().for_each(Walker::serve_reports);
        while let Some(&first) = wanted.peek() {
            let is_new = kept.is_none();
            let mut walker = kept.take().map_or_else(|| Walker::new(&self.feed.kafka, &self.feed.topic), Ok)?;
            let walk = walker.walk(partition, first);
            let finding = tick_off(&mut wanted, async || walk.next().await).await;
            drop(walk);
            // What an earlier walk left, or a damaged batch on the way, can mislead. So only the first step of a new
            // walker is believed to have passed an offset.
            match finding {
                Finding::Whole => kept = Some(walker),
                _ if is_new && wanted.peek() == Some(&first) => return Ok(finding),
                _ => {}
            }
        }
        self.walker.set(kept);
        Ok(Finding::Whole)
    }
}

/// Takes offsets from `wanted` for as long as the steps come upon each.
async fn tick_off(wanted: &mut Peekable<impl Iterator<Item = u64>>, mut step: impl AsyncFnMut() -> Step) -> Finding {
    while let Some(&next) = wanted.peek() {
        match step().await {
            Step::Taken(offset) | Step::Blocked(offset) if offset > next => return Finding::Hole(next),
            Step::Taken(offset) => _ = wanted.next_if_eq(&offset),
            Step::Blocked(_) | Step::Failed => return Finding::Unknown(next),
        }
    }
    Finding::Whole
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_offset_is_whole_only_if_a_step_comes_upon_it() {
        use Step::{Blocked, Failed, Taken};
        for (steps, expected) in [
            (&[Taken(1), Taken(1), Taken(2), Taken(3), Taken(5)][..], Finding::Whole),
            (&[Taken(1), Taken(3)], Finding::Hole(2)),
            (&[Taken(1), Taken(2), Blocked(6)], Finding::Hole(5)),
            (&[Taken(1), Taken(2), Blocked(5)], Finding::Unknown(5)),
            (&[Taken(1), Failed], Finding::Unknown(2)),
        ] {
            let (mut wanted, mut steps) = ([1, 2, 5].into_iter().peekable(), steps.iter());
            assert_eq!(tick_off(&mut wanted, async || *steps.next().unwrap()).await, expected);
        }
    }
}
