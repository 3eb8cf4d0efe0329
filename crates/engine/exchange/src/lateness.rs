//! Who comes last to the exchanges, and how long the others wait for it.
//!
//! Workers' clocks are never compared, and one that has lost its core cannot tell. So each receiver charges the last of a
//! leg's senders with the time since half of them had come. A relay says how long it has had to wait itself, and is not
//! charged with that. The charges reach their workers with the next commit.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_model::Rank;
use tidewater_model::format::FormatError;

use super::frame::Timing;
use super::mailbox::Arrival;
use super::{Channel, Inbox, Outbox, SendBuffers};

/// One worker's charges against others, and theirs against it.
#[derive(Default)]
pub struct Lateness {
    unsent: BTreeMap<Rank, Duration>,
    own_milliseconds: u64,
}

impl Lateness {
    /// How long others have waited for this worker in this epoch.
    pub fn own_milliseconds(&self) -> u64 {
        self.own_milliseconds
    }

    /// Tells each worker of the whole milliseconds that it has been waited for here since it was last told.
    pub fn report(&mut self, outbox: &mut Outbox) {
        let mut buffers = SendBuffers::default();
        for (&rank, time) in self.unsent.iter_mut().filter(|(_, time)| time.as_millis() > 0) {
            let milliseconds = time.as_millis() as u64;
            buffers.write(rank, &milliseconds);
            *time -= Duration::from_millis(milliseconds);
        }
        outbox.post(Channel::Lateness, buffers);
    }

    /// Takes in what [`Lateness::report`] sent.
    pub fn absorb(&mut self, inbox: &Inbox) -> Result<(), FormatError> {
        for item in inbox.items(Channel::Lateness) {
            self.own_milliseconds = self.own_milliseconds.saturating_add(item?.1);
        }
        Ok(())
    }

    /// Ranks may go to other workers in a new term.
    pub(super) fn begin_term(&mut self) {
        self.unsent.clear();
    }

    /// Takes note of a leg's frames, which this worker began to wait for at some time. It may be among the senders too.
    /// Returns how long the last has kept it waiting.
    pub(super) fn note_leg(&mut self, began: Duration, is_sender: bool, frames: &BTreeMap<Rank, Arrival>) -> Duration {
        let Some((&sender, last)) = frames.iter().max_by_key(|(_, frame)| frame.time) else { return Duration::ZERO };
        let mut times = Vec::from_iter(frames.values().map(|frame| frame.time).chain(is_sender.then_some(began)));
        let middle = (times.len() - 1) / 2;
        let wait = last.time.saturating_sub(began.max(*times.select_nth_unstable(middle).1));
        let Timing { waited_micros, receivers } = last.timing;
        // Its other receivers have waited at the same time.
        let share = wait.saturating_sub(Duration::from_micros(waited_micros)) / receivers.max(1);
        *self.unsent.entry(sender).or_default() += share;
        wait
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::route::Route;
    use tidewater_protocol::settings::Settings;

    use super::*;
    use crate::in_memory;

    #[test]
    fn on_every_route_only_the_worker_that_comes_last_is_charged_and_only_once() {
        // Rank 5 is a relay, and 4 sends by way of it.
        for (route, late) in itertools::iproduct!([Route::Auto, Route::Direct, Route::Relays], [4, 5]) {
            let charged = in_memory(9, Settings { route, ..Settings::default() }, async |mut peers| {
                for _ in 0..2 {
                    let delay = Duration::from_millis(if peers.rank() == late { 80 } else { 0 });
                    peers.host().runtime.sleep(delay).await;
                    peers.exchange(Outbox::default()).await?;
                }
                let mut outbox = Outbox::default();
                peers.lateness().report(&mut outbox);
                let inbox = peers.exchange(outbox).await?;
                peers.lateness().absorb(&inbox)?;
                Ok(peers.lateness().own_milliseconds())
            });
            let expected = Vec::from_iter((0..9).map(|rank| if rank == late { 160 } else { 0 }));
            assert_eq!(charged.unwrap(), expected, "{route:?}");
        }
    }
}
