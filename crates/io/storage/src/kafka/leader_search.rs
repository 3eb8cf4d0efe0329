//! Gets a client away from a leader that has failed, as soon as Kafka has fenced it.
//!
//! A frozen leader keeps its connections open, and the library would wait over a second for its request to time out. But
//! the library hangs up on any broker that an answer about the topic no longer lists, and sends its requests to the new
//! leader under the same sequence numbers. So while the leader is overdue, the other replicas are asked about the topic.
//!
//! A log has several clients, which one write uses in turn. The first to find a new leader tells the others, or each would
//! wait for the old one by itself.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rdkafka::client::Client;

use super::Context;
use super::description::{Description, Question, describe};

/// No broker is fenced sooner than this after it fell silent.
const OVERDUE_MIN: Duration = Duration::from_millis(100);
const QUESTION_PAUSE_MIN: Duration = Duration::from_millis(20);
/// A longer wait is that of an idle log, or is left to [the slower search](super::failover).
const SEARCH_LIMIT: Duration = Duration::from_secs(4);
/// How often the list of replicas is read anew in calm.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
const REFRESH_RETRY: Duration = Duration::from_secs(1);

/// Asks on one client's behalf, on a thread of its own, which ends with the client.
pub(super) struct LeaderSearch(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    waits: Waits,
    /// The last answer, and when its question was sent.
    known: Option<(Description, Instant)>,
}

/// The latest change of leader that any client of one log has found. Clones share it.
#[derive(Clone, Default)]
pub(super) struct LeaderNews(Arc<(Mutex<Option<LeaderChange>>, Condvar)>);

#[derive(Clone, Copy, PartialEq)]
struct LeaderChange {
    /// A broker that knows of it. Others may not yet.
    told_by: i32,
    found_at: Instant,
}

impl LeaderNews {
    fn publish(&self, told_by: i32) {
        let (latest, changed) = &*self.0;
        *latest.lock() = Some(LeaderChange { told_by, found_at: Instant::now() });
        changed.notify_all();
    }

    /// Waits until the deadline for a change other than the one `seen`.
    fn await_change(&self, seen: Option<LeaderChange>, deadline: Instant) -> Option<LeaderChange> {
        let (latest, changed) = &*self.0;
        let mut latest = latest.lock();
        changed.wait_while_until(&mut latest, |latest| *latest == seen, deadline);
        latest.filter(|&change| Some(change) != seen)
    }
}

/// A wait for the leader, which ends when this is dropped.
pub(super) struct Wait(Arc<Mutex<State>>);

impl LeaderSearch {
    pub fn start<T: Send + Sync + 'static>(
        owner: &Arc<T>,
        client: fn(&T) -> &Client<Context>,
        topic: &str,
        news: &LeaderNews,
    ) -> Self {
        let state = Arc::<Mutex<State>>::default();
        let searcher = Searcher {
            owner: Arc::downgrade(owner),
            client,
            topic: topic.into(),
            state: state.clone(),
            news: news.clone(),
        };
        let seen = news.await_change(None, Instant::now());
        std::thread::spawn(move || searcher.run(seen));
        Self(state)
    }

    pub fn begin_wait(&self) -> Wait {
        self.0.lock().waits.begin(Instant::now());
        Wait(self.0.clone())
    }

    /// The leader, if a question asked after `since` has shown that `broker` is no longer in sync.
    pub fn successor_of(&self, broker: i32, since: Instant) -> Option<i32> {
        let state = self.0.lock();
        let (topic, asked) = state.known.as_ref()?;
        topic.leader.filter(|_| *asked >= since && !topic.in_sync.contains(&broker))
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.0.lock().waits.end(Instant::now());
    }
}

struct Searcher<T> {
    owner: Weak<T>,
    client: fn(&T) -> &Client<Context>,
    topic: String,
    state: Arc<Mutex<State>>,
    news: LeaderNews,
}

impl<T> Searcher<T> {
    fn run(&self, mut seen: Option<LeaderChange>) {
        let mut refresh_due = Instant::now();
        let mut turn: usize = 0;
        while self.owner.strong_count() > 0 {
            let now = Instant::now();
            let step = self.state.lock().waits.next_step(now);
            match (step, self.follower(turn)) {
                (Step::Ask(patience), Some(follower)) => {
                    turn += 1;
                    self.search_at(follower, patience);
                }
                _ if now >= refresh_due => {
                    refresh_due = now + if self.ask(Question::to(None)) { REFRESH_INTERVAL } else { REFRESH_RETRY };
                }
                _ => {}
            }
            let (Step::Ask(length) | Step::Rest(length)) = step;
            self.rest(&mut seen, now + length);
        }
    }

    fn search_at(&self, follower: i32, patience: Duration) {
        let leader = || self.state.lock().known.as_ref().and_then(|(topic, _)| topic.leader);
        let overdue = leader();
        self.ask(Question { patience, ..Question::to(Some(follower)) });
        if leader() != overdue {
            self.news.publish(follower);
        }
    }

    /// Sleeps until the deadline, unless a client finds a new leader. This one then hears of it from the same broker.
    fn rest(&self, seen: &mut Option<LeaderChange>, deadline: Instant) {
        if let Some(change) = self.news.await_change(*seen, deadline) {
            *seen = Some(change);
            self.ask(Question { patience: OVERDUE_MIN, ..Question::to(Some(change.told_by)) });
        }
    }

    /// The followers take turns, since any of them may have failed with the leader.
    fn follower(&self, turn: usize) -> Option<i32> {
        let state = self.state.lock();
        let (topic, _) = state.known.as_ref()?;
        let followers = Vec::from_iter(topic.replicas.iter().copied().filter(|&id| Some(id) != topic.leader));
        Some(followers[turn.checked_rem(followers.len())?])
    }

    /// Says whether an answer came in time.
    fn ask(&self, question: Question) -> bool {
        let asked = Instant::now();
        let answer = self.owner.upgrade().and_then(|owner| describe((self.client)(&owner), &self.topic, question));
        answer.map(|topic| self.state.lock().known = Some((topic, asked))).is_some()
    }
}

/// What to do next, and for how long.
#[derive(Clone, Copy)]
enum Step {
    Ask(Duration),
    Rest(Duration),
}

/// Decides when a leader is overdue. Waits that are usually long, as on an idle log or a starved machine, cost few questions.
#[derive(Default)]
struct Waits {
    open: usize,
    /// When the first open wait began, or a wait last ended.
    since: Option<Instant>,
    /// About the longest of the last ten waits.
    usual: Duration,
}

impl Waits {
    fn begin(&mut self, now: Instant) {
        self.open += 1;
        self.since.get_or_insert(now);
    }

    fn end(&mut self, now: Instant) {
        let waited = self.since.map_or(Duration::ZERO, |since| now - since);
        self.usual = waited.min(SEARCH_LIMIT).max(self.usual * 9 / 10);
        self.open -= 1;
        self.since = (self.open > 0).then_some(now);
    }

    fn next_step(&self, now: Instant) -> Step {
        let waited = self.since.map_or(Duration::ZERO, |since| now - since);
        match self.usual.max(OVERDUE_MIN).checked_sub(waited) {
            Some(left) if !left.is_zero() => Step::Rest(left.min(OVERDUE_MIN)),
            _ if waited >= SEARCH_LIMIT => Step::Rest(OVERDUE_MIN),
            _ => Step::Ask(QUESTION_PAUSE_MIN.max(waited / 10).max(self.usual / 4)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rdkafka::admin::AdminClient;
    use rdkafka::mocking::MockCluster;

    use super::*;
    use crate::KafkaSpec;

    #[test]
    fn a_client_that_waits_for_nothing_hears_of_the_leader_that_another_has_found() {
        let kafka = MockCluster::new(3).unwrap();
        kafka.create_topic("log", 1, 3).unwrap();
        kafka.partition_leader("log", 0, Some(1)).unwrap();
        let spec: KafkaSpec = format!("kafka://{}", kafka.bootstrap_servers()).parse().unwrap();
        let clients: [Arc<AdminClient<Context>>; 2] =
            std::array::from_fn(|_| Arc::new(spec.client_config().create_with_context(Context::default()).unwrap()));
        let news = LeaderNews::default();
        let [waiting, idle] = clients.each_ref().map(|client| Searcher {
            owner: Arc::downgrade(client),
            client: AdminClient::inner,
            topic: "log".into(),
            state: Arc::default(),
            news: news.clone(),
        });
        // On a busy machine a question may time out.
        let comes_to_know = |searcher: &Searcher<_>, leader: i32, step: &dyn Fn()| {
            let began = Instant::now();
            while searcher.state.lock().known.as_ref().is_none_or(|(topic, _)| topic.leader != Some(leader)) {
                assert!(began.elapsed() < Duration::from_secs(300), "it never heard that broker {leader} leads");
                step();
            }
        };
        for searcher in [&waiting, &idle] {
            comes_to_know(searcher, 1, &|| _ = searcher.ask(Question::to(Some(3))));
        }
        kafka.partition_leader("log", 0, Some(2)).unwrap();
        comes_to_know(&waiting, 2, &|| waiting.search_at(3, SEARCH_LIMIT));
        comes_to_know(&idle, 2, &|| idle.rest(&mut None, Instant::now() + OVERDUE_MIN));
    }

    /// The times of the questions during the last of these waits. All are in milliseconds.
    fn questions(lengths: &[u64]) -> Vec<u128> {
        let mut waits = Waits::default();
        let mut began = Instant::now();
        let mut asked = Vec::new();
        for length in lengths.iter().copied().map(Duration::from_millis) {
            asked.clear();
            waits.begin(began);
            let mut waited = Duration::ZERO;
            while waited < length {
                let step = waits.next_step(began + waited);
                asked.extend(matches!(step, Step::Ask(_)).then_some(waited.as_millis()));
                let (Step::Ask(pause) | Step::Rest(pause)) = step;
                waited += pause;
            }
            began += length;
            waits.end(began);
        }
        asked
    }

    #[test]
    fn followers_are_asked_only_while_the_leader_is_overdue() {
        assert_eq!(questions(&[10, 70, 99]), [0; 0]);
        assert_eq!(questions(&[10, 70, 190]), [100, 120, 140, 160, 180]);
    }

    #[test]
    fn a_log_that_is_usually_quiet_costs_few_questions_until_it_is_busy_again() {
        assert_eq!(questions(&[1000, 1000]), [0; 0]);
        assert_eq!(questions(&[1000, 5, 1000]), [900]);
        assert_eq!(questions(&[60_000, 5, 60_000]), [3600]);
        assert_eq!(questions(&[&[60_000][..], &[10; 60], &[130]].concat()), [100, 120]);
    }
}
