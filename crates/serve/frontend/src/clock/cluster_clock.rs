//! What a gateway asks about time before it logs an insert. Stream time never goes back, so inserts from the future
//! would empty a windowed graph.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use tidewater_cluster::control::Control;
use tidewater_host::{Address, Host, RETRY_PAUSE, Watched};
use tidewater_model::time_jump::stride;
use tidewater_model::{Time, clock_lead_max};
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::epoch::Member;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::{to_coordinator, to_worker};
use tidewater_protocol::rpc::ask;

use super::advance::Advance;
use super::clocks::{Clocks, Node, Reading, WrongClock};
use super::delays::Delays;
use super::runs::Run;
use crate::limits::clock_cluster_clock::{AGREEMENT_WAIT, READING_INTERVAL, READING_LIMIT};

/// In a larger cluster, each poll asks a different few.
const WORKERS_PER_POLL: usize = 8;
/// A reading and the time that it is carried on to are each in whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(3);

/// What the times of a write are held against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Present {
    /// The time of an insert that brings none.
    pub now: Time,
    /// The latest time that an insert may have.
    pub time_max: Time,
    /// A later time up to this one is refused only for now, since it is punctual by a machine that may be right.
    pub disputed_max: Time,
    /// Whether most machines have outvoted the clock that the cluster went by, and nothing has borne them out yet. Senders
    /// may do that, so `now` is then no date for a call.
    pub is_unproven: bool,
}

/// What one node has said of its clocks.
struct Answer {
    node: Node,
    reading: Reading,
    /// When its machine booted, by that clock.
    boot: Reading,
    machine: (String, Run),
}

/// The time that the cluster's clocks agree on, as one gateway has read them.
pub(crate) struct ClusterClock {
    host: Host,
    control: Control,
    clocks: Watched<Clocks>,
    delays: Mutex<Delays>,
    advance: Mutex<Advance>,
    /// When a poll last left the present known, or else when the first began.
    known_at: Mutex<Option<Duration>>,
}

impl ClusterClock {
    /// It knows no time until [`keep_reading`](Self::keep_reading) is run.
    pub(crate) fn new(host: &Host, control: &Control) -> Self {
        let (clocks, delays, advance, known_at) = Default::default();
        Self { host: host.clone(), control: control.clone(), clocks, delays, advance, known_at }
    }

    /// Waits for the cluster to start, and for its clocks to give a time. `None` if the control log fails.
    pub(crate) async fn present(&self) -> Option<Present> {
        let lead_max = self.control.until(|state| Some(state.cluster_settings()?.clock_lead_max)).await.ok()?;
        Some(self.clocks.until(|clocks| self.present_by(clocks, lead_max)).await)
    }

    fn present_by(&self, clocks: &Clocks, lead_max: Option<Time>) -> Option<Present> {
        let Some(lead_max) = lead_max else {
            // Without a window a wrong time harms nothing else, so no write need wait for agreement.
            let now = self.likely_by(clocks)?;
            return Some(Present { now, time_max: Time::MAX, disputed_max: Time::MAX, is_unproven: false });
        };
        let now = self.rough_present(clocks, lead_max)?;
        let rival = clocks.rival_present(self.host.runtime.uptime()).unwrap_or(now);
        let [time_max, disputed_max] = [now, rival].map(|time| time.saturating_add(lead_max));
        Some(Present { now, time_max, disputed_max, is_unproven: clocks.is_unproven() })
    }

    fn known_present(&self) -> Option<Present> {
        let lead_max = self.lead_max();
        self.clocks.with(|clocks| self.present_by(clocks, lead_max))
    }

    /// For a window that ends now: a time that has come, the latest that an insert may have, and the latest that may yet
    /// prove right.
    pub(crate) fn limits(&self, stream_time: Time) -> Option<(Time, Time, Time)> {
        let Some(Present { now, time_max, disputed_max, is_unproven }) = self.known_present() else {
            let time_max = self.safe_time_max(stream_time)?;
            return Some((time_max.saturating_sub(self.lead_max()?), time_max, Time::MAX));
        };
        Some((if is_unproven { stream_time.min(now) } else { now }, time_max, disputed_max))
    }

    pub(crate) fn is_awaited(&self) -> bool {
        let known_at = *self.known_at.lock();
        self.known_present().is_none() && known_at.is_none_or(|at| self.host.runtime.now() < at + AGREEMENT_WAIT)
    }

    pub(crate) fn likely_time(&self) -> Option<Time> {
        self.clocks.with(|clocks| self.likely_by(clocks))
    }

    pub(crate) async fn await_likely_time(&self) -> Time {
        self.clocks.until(|clocks| self.likely_by(clocks)).await
    }

    fn likely_by(&self, clocks: &Clocks) -> Option<Time> {
        self.to_the_second(|own, now| clocks.likely(own, now))
    }

    /// Near the turn of a second, readings of other clocks cannot tell which side of it they are on. This node's own clock
    /// then decides, if it says either.
    fn to_the_second(&self, time_at: impl Fn(Reading, Duration) -> Option<Time>) -> Option<Time> {
        let (unix_time, now) = (self.host.runtime.unix_time(), self.host.runtime.uptime());
        let time_at = |uptime| time_at(Reading::new(unix_time, now), uptime);
        let possible = time_at(now.saturating_sub(ROUNDING))?..=time_at(now + self.delays.lock().longest() + ROUNDING)?;
        Time::try_from(unix_time.as_secs()).ok().filter(|own| possible.contains(own)).or_else(|| time_at(now))
    }

    /// The latest time that an insert may have while [`present`](Self::present) is not known. It takes no more off the
    /// window than an early sender may at any time.
    pub(crate) fn safe_time_max(&self, stream_time: Time) -> Option<Time> {
        let lead_max = self.lead_max()?;
        let reached = self.clocks.with(|clocks| clocks.surely_reached(stream_time, self.host.runtime.uptime()));
        Some(reached.saturating_add(lead_max).max(stream_time))
    }

    fn lead_max(&self) -> Option<Time> {
        self.control.read(|state| state.cluster_settings()?.clock_lead_max)
    }

    /// The earlier of two clocks is taken, and a call that is punctual by the other must still be allowed.
    fn rough_present(&self, clocks: &Clocks, lead_max: Time) -> Option<Time> {
        self.to_the_second(|own, now| clocks.rough_present(own, now, lead_max / 2))
    }

    pub(crate) fn agreed_time(&self) -> Option<Time> {
        self.clocks.with(|clocks| clocks.present(self.own_reading(), self.host.runtime.uptime()))
    }

    pub(crate) fn wrong_clocks(&self) -> Vec<WrongClock> {
        self.clocks.with(|clocks| clocks.wrong())
    }

    /// Where to move stream time while inserts are refused, if a move is due.
    pub(crate) fn next_stream_time(&self, stream_time: Time, window: Time) -> Option<Time> {
        // In short steps, so that it stops soon after enough has been freed, or if no news of that comes.
        let present = self.clocks.with(|clocks| self.rough_present(clocks, clock_lead_max(window)))?;
        let limit = present.min(stream_time.saturating_add(stride(window).min(3600)));
        self.advance.lock().due(stream_time, limit, self.host.runtime.now())
    }

    /// Logs that the time which the clocks agree on is right. `None` if they do not agree.
    pub(crate) async fn confirm(&self) -> Result<Option<Time>, ControlError> {
        loop {
            self.recall_note();
            let Some(note) = self.clocks.with(|clocks| clocks.draft_note(self.host.runtime.uptime())) else {
                return Ok(None);
            };
            self.control.propose(&ControlRecord::Time(note.clone())).await?;
            if self.control.read(|state| state.time_note() == Some(&note)) {
                self.recall_note();
                return Ok(Some(note.time));
            }
        }
    }

    pub(crate) async fn keep_reading(self: Arc<Self>, stream_time: impl Fn() -> Option<Time>) {
        self.control.epoch_after(0).await;
        join(self.keep_polling(stream_time), self.keep_noting()).await;
    }

    fn recall_note(&self) {
        let note = self.control.read(|state| state.time_note().cloned());
        self.clocks.update(|clocks| clocks.recall(note, self.host.runtime.uptime()));
    }

    /// It ends if the control log fails, and the gateway ends on that too.
    async fn keep_noting(&self) {
        loop {
            let note = self.clocks.until(|clocks| clocks.due_note(self.host.runtime.uptime())).await;
            if self.control.propose(&ControlRecord::Time(note)).await.is_err() {
                return;
            }
            self.recall_note();
            self.host.runtime.sleep(READING_INTERVAL).await;
        }
    }

    async fn keep_polling(&self, stream_time: impl Fn() -> Option<Time>) {
        *self.known_at.lock() = Some(self.host.runtime.now());
        for poll in 0.. {
            if let Some(window) = self.control.read(|state| state.cluster_settings()?.window) {
                let stream_time = stream_time();
                self.clocks.update(|clocks| clocks.note_stream(window, stream_time, self.host.runtime.uptime()));
                self.recall_note();
            }
            self.read_some_clocks(poll).await;
            if self.known_present().is_some() {
                *self.known_at.lock() = Some(self.host.runtime.now());
            }
            let is_agreed = self.clocks.with(|clocks| clocks.present(self.own_reading(), Duration::ZERO).is_some());
            self.host.runtime.sleep(if is_agreed { READING_INTERVAL } else { RETRY_PAUSE }).await;
        }
    }

    async fn read_some_clocks(&self, poll: usize) {
        let (workers, workers_wanted) =
            self.control.read(|state| (Vec::from_iter(state.members().cloned()), state.workers_wanted()));
        let active = self.control.read(|state| state.coordinator().cloned());
        let coordinators =
            BTreeSet::from_iter(self.control.read(ControlState::coordinators).into_iter().chain(active.clone()));

        // Spread over the ranks, those of one poll are unlikely to share a machine.
        let stride = workers.len().div_ceil(WORKERS_PER_POLL).max(1);
        let asked = workers.iter().skip(poll % stride).step_by(stride).map(|member| self.read_worker(member));
        let before = self.own_reading();
        let (first, second) =
            join(join_all(asked), join_all(coordinators.iter().map(|it| self.read_coordinator(it)))).await;
        let answers = || first.iter().chain(&second).flatten();
        self.clocks.update(|clocks| {
            // A standby that has never been heard is not waited for.
            let counts = |it: &&Address| Some(*it) == active.as_ref() || clocks.has_read(&coordinator_node(it));
            let known = workers.iter().map(worker_node).chain(coordinators.iter().filter(counts).map(coordinator_node));
            let members = known.chain(answers().map(|it| it.node.clone())).collect();
            self.delays.lock().keep_only(&members);
            clocks.note_workers_wanted(workers_wanted);
            clocks.note_boots(first.iter().flatten().map(|it| (it.node.clone(), it.boot)));
            clocks.note_runs(answers().map(|it| (it.node.clone(), it.machine.clone())));
            clocks.note(before, answers().map(|it| (it.node.clone(), it.reading)), members);
        });
    }

    async fn read_worker(&self, member: &Member) -> Option<Answer> {
        let asking = async {
            let pulse = ask(&self.host, &member.address, &to_worker::Probe {}, READING_LIMIT).await?;
            Some((member.machine.clone(), pulse.unix_time, pulse.uptime))
        };
        self.read_clock(worker_node(member), asking).await
    }

    async fn read_coordinator(&self, address: &Address) -> Option<Answer> {
        let asking = async {
            let clock = ask(&self.host, address, &to_coordinator::Clock {}, READING_LIMIT).await?;
            Some((clock.machine, clock.unix_time, clock.uptime))
        };
        self.read_clock(coordinator_node(address), asking).await
    }

    /// `asking` gives the name of the node's machine, its Unix time and its uptime.
    async fn read_clock(
        &self,
        node: Node,
        asking: impl Future<Output = Option<(String, Duration, Duration)>>,
    ) -> Option<Answer> {
        let asked = self.host.runtime.uptime();
        let (name, unix_time, uptime) = asking.await?;
        // This process may have been paused with the answer waiting.
        let heard_at = self.host.runtime.uptime();
        (heard_at - asked <= READING_LIMIT).then(|| Answer {
            reading: self
                .delays
                .lock()
                .narrow(&node, Reading::new(unix_time, heard_at)..=Reading::new(unix_time, asked)),
            node,
            boot: Reading::new(unix_time, uptime),
            machine: (name, Run { uptime, heard_at }),
        })
    }

    fn own_reading(&self) -> Reading {
        Reading::new(self.host.runtime.unix_time(), self.host.runtime.uptime())
    }
}

fn worker_node(member: &Member) -> Node {
    Node::Worker { machine: member.machine.clone(), name: member.name.clone() }
}

fn coordinator_node(address: &Address) -> Node {
    Node::Coordinator(address.to_string())
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use bytes::Bytes;
    use futures::FutureExt;
    use tidewater_host::{Network, Unreachable, race};
    use tidewater_testkit::example_cluster;

    use super::*;

    /// That of a node which is slow to hear its answers.
    struct Slow(Host, Duration);

    #[async_trait]
    impl Network for Slow {
        fn send(&self, to: &Address, message: Bytes) {
            self.0.network.send(to, message);
        }

        async fn call(&self, to: &Address, request: Bytes) -> Result<Bytes, Unreachable> {
            let answer = self.0.network.call(to, request).await;
            self.0.runtime.sleep(self.1).await;
            answer
        }
    }

    #[test]
    fn the_time_is_right_to_the_second_however_late_the_clocks_answers_come() {
        for delay in [0, 1_700, 300_000, 990_000].map(Duration::from_micros) {
            let cluster = example_cluster(3);
            let host = Host { network: Arc::new(Slow(cluster.host(), delay)), ..cluster.host() };
            let clock = Arc::new(ClusterClock::new(&host, &cluster.block_on(Control::connect(&host)).unwrap()));
            let checking = async {
                clock.await_likely_time().await;
                for _ in 0..10_000 {
                    host.runtime.sleep(Duration::from_micros(397)).await;
                    let now = host.runtime.unix_time();
                    let told = [clock.likely_time(), clock.known_present().map(|present| present.now)];
                    assert_eq!(told, [Some(now.as_secs() as Time); 2], "at {now:?}, with answers {delay:?} late");
                }
            };
            cluster.block_on(race(checking, Arc::clone(&clock).keep_reading(|| None).map(|()| unreachable!())));
        }
    }
}
