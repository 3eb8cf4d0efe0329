//! Stopping a feed whose records all become dead letters. It would otherwise look well while no call arrives.
//!
//! A letter can be tried again, so this is judged after the records have been dealt with, and holds up no call.

use std::time::Duration;

use tidewater_model::Edge;
use tokio::time::Instant;

use crate::mapping::{Contents, Flaw};
use crate::sample::{Sampled, sample};
use crate::{CallFeed, Error};

/// So many letters with no call after them stop a feed.
pub(crate) const LETTERS_MAX: u64 = 100;
/// How long a topic that has had calls is given for the next, so that a burst of other records does not stop its feed.
const CALL_WAIT: Duration = Duration::from_secs(20);

/// The letters that no call has followed. Partitions are read in no order, so that goes by the records' timestamps.
#[derive(Default)]
pub(crate) struct DeadEnd {
    latest_call: Option<i64>,
    run: Option<Run>,
}

struct Run {
    letters: u64,
    first_sent: i64,
    flaw: Flaw,
    /// Once it is long enough, when the wait for a call ends.
    deadline: Option<Instant>,
}

impl DeadEnd {
    /// Takes in a record that has been dealt with, and its timestamp.
    pub fn note(&mut self, contents: &Contents, sent: i64) {
        if !contents.calls.is_empty() {
            (self.latest_call, self.run) = (self.latest_call.max(Some(contents.sent)), None);
        } else if let Some(flaw) = contents.flaw.as_ref().filter(|_| Some(sent) > self.latest_call) {
            let first = || Run { letters: 0, first_sent: sent, flaw: flaw.clone(), deadline: None };
            self.run.get_or_insert_with(first).letters += 1;
        }
    }

    /// Fails if the feed must stop. The cluster takes no call that `is_refused`.
    pub async fn check(&mut self, feed: &CallFeed, is_refused: impl Fn(Edge) -> bool) -> Result<(), Error> {
        // That option says that the topic steadily holds other records.
        let are_expected = |latest_call: Option<i64>| feed.give_up_after.is_some() && latest_call.is_some();
        let is_due = |run: &&mut Run| run.letters >= LETTERS_MAX && run.deadline.is_none_or(|at| at <= Instant::now());
        let Some(run) = self.run.as_mut().filter(is_due).filter(|_| !are_expected(self.latest_call)) else {
            return Ok(());
        };
        let note = |Sampled { contents, .. }| {
            let has_call = contents.calls.iter().any(|call| !is_refused(call.edge));
            self.latest_call = self.latest_call.max(has_call.then_some(contents.sent));
        };
        sample(&feed.kafka, &feed.topic, &feed.mapping, note).await?;
        if self.latest_call >= Some(run.first_sent) || are_expected(self.latest_call) {
            self.run = None;
        } else if self.latest_call.is_some() && run.deadline.is_none() {
            tracing::warn!(
                "the latest records are all dead letters, so the feed stops unless a call comes in {CALL_WAIT:?}"
            );
            run.deadline = Some(Instant::now() + CALL_WAIT);
        } else {
            return Err(stop(feed, run.letters, &run.flaw));
        }
        Ok(())
    }
}

/// For a feed that can read none of its many letters, and may have been started again with the options that made them.
pub(crate) async fn ensure_some_call(feed: &CallFeed) -> Result<(), Error> {
    let (mut has_call, mut letters, mut first_flaw) = (false, 0, None);
    let note = |Sampled { contents, .. }| {
        has_call |= !contents.calls.is_empty();
        letters += u64::from(contents.flaw.is_some());
        first_flaw = first_flaw.take().or(contents.flaw);
    };
    sample(&feed.kafka, &feed.topic, &feed.mapping, note).await?;
    first_flaw.filter(|_| !has_call && letters >= LETTERS_MAX).map_or(Ok(()), |flaw| Err(stop(feed, letters, &flaw)))
}

fn stop(CallFeed { topic, dead_letters, .. }: &CallFeed, letters: u64, flaw: &Flaw) -> Error {
    Error::Stuck(format!(
        "{letters} records of {topic} in a row are dead letters, the first because {flaw}. Nothing is lost: correct the \
         options with --dry-run and start the feed again, and it applies the calls in {dead_letters}. If the topic \
         rightly has such records, leave them out with --where, or give --give-up-after"
    ))
}
