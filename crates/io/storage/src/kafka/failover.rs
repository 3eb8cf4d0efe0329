//! Keeps a client from trusting one broker for ever.
//!
//! A leader that is cut off from the rest of Kafka never hears that it has been replaced. It answers fetches with
//! nothing, and says that it leads to anyone who asks. The library does ask who leads, but only the broker that it
//! spoke to last, which is that same leader.
//! It believes the answer with the highest epoch, so it is enough to make it ask elsewhere.

use std::time::{Duration, Instant};

use rdkafka::ClientContext;
use rdkafka::client::Client;

/// How long a client may get nothing from its leader before it turns to the others.
pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(1);
/// The same, for a producer that nobody is waiting for.
const IDLE_LIMIT: Duration = Duration::from_secs(5);

/// When a producer should ask around who leads.
///
/// A deposed leader can commit nothing, so a log that grows shows that its leader is the true one. Asking all the same would
/// cost the brokers more than the records do.
pub(super) struct Suspicion {
    /// When the log was last seen to grow.
    grown: Instant,
    asked_around: Instant,
    /// The records that Kafka has yet to answer, and since when there have been any.
    unanswered: (usize, Instant),
    /// Whether someone has since been told an end that may be stale, or none.
    is_end_in_doubt: bool,
}

impl Suspicion {
    pub fn new(now: Instant) -> Self {
        Self { grown: now, asked_around: now, unanswered: (0, now), is_end_in_doubt: false }
    }

    pub fn note_sent(&mut self, now: Instant) {
        let (count, since) = self.unanswered;
        self.unanswered = (count + 1, if count == 0 { now } else { since });
    }

    pub fn note_answered(&mut self, is_delivered: bool, now: Instant) {
        self.unanswered.0 -= 1;
        self.note_question(is_delivered, now);
    }

    pub fn note_question(&mut self, has_grown: bool, now: Instant) {
        self.is_end_in_doubt = !has_grown;
        if has_grown {
            self.grown = now;
        }
    }

    /// Whether to ask around now. The caller then does.
    pub fn is_due(&mut self, now: Instant) -> bool {
        let is_stuck = self.unanswered.0 > 0 && now - self.grown.max(self.unanswered.1) >= SILENCE_LIMIT;
        let limit = if self.is_end_in_doubt { SILENCE_LIMIT } else { IDLE_LIMIT };
        let is_due = is_stuck || now - self.grown.max(self.asked_around) >= limit;
        if is_due {
            (self.asked_around, self.is_end_in_doubt) = (now, false);
        }
        is_due
    }
}

/// Speaks to every broker, so that for a second any of them may be asked who leads. It does not wait.
///
/// Listing groups is the one call that the library sends to all brokers.
/// The answers do not matter, and may be refusals.
pub fn contact_all_brokers(client: &Client<impl ClientContext>) {
    drop(client.fetch_group_list(Some("tidewater"), Duration::ZERO));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In which of ten seconds a producer asks around, if this happens at the start of each.
    fn asked(event: impl Fn(&mut Suspicion, u64, Instant)) -> Vec<u64> {
        let start = Instant::now();
        let mut suspicion = Suspicion::new(start);
        let asks = |&second: &u64| {
            let now = start + Duration::from_secs(second);
            event(&mut suspicion, second, now);
            suspicion.is_due(now)
        };
        (1..=10).filter(asks).collect()
    }

    #[test]
    fn a_producer_asks_around_only_while_its_leader_is_in_doubt() {
        assert_eq!(asked(|suspicion, _, now| suspicion.note_question(true, now)), [0; 0]);
        assert_eq!(asked(|suspicion, second, now| suspicion.note_question(second < 8, now)), [8, 9, 10]);
        assert_eq!(asked(|_, _, _| {}), [5, 10]);
        let held_up = |suspicion: &mut Suspicion, second, now| match second {
            2 | 3 => suspicion.note_sent(now),
            6 | 7 => suspicion.note_answered(true, now),
            _ => {}
        };
        assert_eq!(asked(held_up), [3, 4, 5]);
    }
}
