//! What a gateway asks about time before it logs an insert. Stream time never goes back, so inserts from the future
//! would empty a windowed graph.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use tidewater_cluster::control::Control;
use tidewater_host::{Host, RETRY_PAUSE, Watched};
use tidewater_model::{Time, clock_lead_max};
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::epoch::Member;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::{to_coordinator, to_worker};
use tidewater_protocol::rpc::ask;

use super::advance::Advance;
use super::clocks::{Clocks, Node, Reading, WrongClock};
use crate::limits::clock_cluster_clock::{READING_INTERVAL, READING_LIMIT};

/// In a larger cluster, each poll asks a different few.
const WORKERS_PER_POLL: usize = 8;

/// What the times of a write are held against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Present {
    /// The time of an insert that brings none.
    pub now: Time,
    /// The latest time that an insert may have.
    pub time_max: Time,
    /// A later time up to this one is refused only for now, since it is punctual by a machine that may be right.
    pub disputed_max: Time,
}

/// The time that the cluster's clocks agree on, as one gateway has read them.
pub(crate) struct ClusterClock {
    host: Host,
    control: Control,
    clocks: Watched<Clocks>,
    advance: Mutex<Advance>,
}

impl ClusterClock {
    /// It knows no time until [`keep_reading`](Self::keep_reading) is run.
    pub(crate) fn new(host: &Host, control: &Control) -> Self {
        Self { host: host.clone(), control: control.clone(), clocks: Watched::default(), advance: Mutex::default() }
    }

    /// Waits for the cluster to start and, if it has a window, for clocks to agree. `None` if the control log fails.
    pub(crate) async fn present(&self) -> Option<Present> {
        let lead_max = self.control.until(|state| Some(state.cluster_settings()?.clock_lead_max)).await.ok()?;
        let Some(lead_max) = lead_max else {
            // Without a window a wrong time harms nothing else, so no write need wait.
            let own = || self.host.runtime.unix_time().as_secs().try_into().unwrap_or(Time::MAX);
            let now = self.agreed_time().unwrap_or_else(own);
            return Some(Present { now, time_max: Time::MAX, disputed_max: Time::MAX });
        };
        let present = |clocks: &mut Clocks| {
            let now = self.rough_present(clocks, lead_max)?;
            let rival = clocks.rival_present(self.host.runtime.uptime()).unwrap_or(now);
            let [time_max, disputed_max] = [now, rival].map(|time| time.saturating_add(lead_max));
            Some(Present { now, time_max, disputed_max })
        };
        Some(self.clocks.until(present).await)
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
        clocks.rough_present(self.own_reading(), self.host.runtime.uptime(), lead_max / 2)
    }

    pub(crate) fn agreed_time(&self) -> Option<Time> {
        self.clocks.with(|clocks| clocks.present(self.own_reading(), self.host.runtime.uptime()))
    }

    pub(crate) fn is_unproven(&self) -> bool {
        self.clocks.with(|clocks| clocks.is_unproven())
    }

    pub(crate) fn wrong_clocks(&self) -> Vec<WrongClock> {
        self.clocks.with(|clocks| clocks.wrong())
    }

    /// Where to move stream time while inserts are refused, if a move is due.
    pub(crate) fn next_stream_time(&self, stream_time: Time, window: Time) -> Option<Time> {
        // In short steps, so that it stops soon after enough has been freed, or if no news of that comes.
        let present = self.clocks.with(|clocks| self.rough_present(clocks, clock_lead_max(window)))?;
        let limit = present.min(stream_time.saturating_add(clock_lead_max(window).max(1)));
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
        for poll in 0.. {
            if let Some(window) = self.control.read(|state| state.cluster_settings()?.window) {
                let stream_time = stream_time();
                self.clocks.update(|clocks| clocks.note_stream(window, stream_time, self.host.runtime.uptime()));
                self.recall_note();
            }
            self.read_some_clocks(poll).await;
            if self.clocks.with(|clocks| clocks.has_shrunk()) {
                self.ask_workers_wanted().await;
            }
            let is_agreed = self.clocks.with(|clocks| clocks.present(self.own_reading(), Duration::ZERO).is_some());
            self.host.runtime.sleep(if is_agreed { READING_INTERVAL } else { RETRY_PAUSE }).await;
        }
    }

    async fn ask_workers_wanted(&self) {
        let Some(coordinator) = self.control.read(|state| state.coordinator().cloned()) else { return };
        if let Some(count) = ask(&self.host, &coordinator, &to_coordinator::WorkersWanted {}, READING_LIMIT).await {
            self.clocks.update(|clocks| clocks.note_workers_wanted(count));
        }
    }

    async fn read_some_clocks(&self, poll: usize) {
        let (workers, coordinator) =
            self.control.read(|state| (Vec::from_iter(state.members().cloned()), state.coordinator().cloned()));
        let worker = |member: &Member| Node::Worker { machine: member.machine.clone(), name: member.name.clone() };
        let coordinator = coordinator.map(|address| (Node::Coordinator(address.to_string()), address));
        let members: BTreeSet<Node> =
            workers.iter().map(worker).chain(coordinator.iter().map(|(node, _)| node.clone())).collect();

        // Spread over the ranks, those of one poll are unlikely to share a machine.
        let stride = workers.len().div_ceil(WORKERS_PER_POLL).max(1);
        let asked = workers.iter().skip(poll % stride).step_by(stride);
        let asked = asked.map(|member| self.read_worker(worker(member), member));
        let coordinator = coordinator.iter().map(|(node, address)| {
            self.read_clock(node.clone(), ask(&self.host, address, &to_coordinator::UnixTime {}, READING_LIMIT))
        });
        let before = self.own_reading();
        let (readings, last) = futures::join!(join_all(asked), join_all(coordinator));
        let (readings, boots): (Vec<_>, Vec<_>) = readings.into_iter().flatten().unzip();
        self.clocks.update(|clocks| {
            clocks.note_boots(boots);
            clocks.note(before, readings.into_iter().chain(last.into_iter().flatten()), members);
        });
    }

    /// Its clock, and when by that its machine booted.
    async fn read_worker(&self, node: Node, member: &Member) -> Option<((Node, Reading), (Node, Reading))> {
        let mut boot = None;
        let asking = async {
            let pulse = ask(&self.host, &member.address, &to_worker::Probe {}, READING_LIMIT).await?;
            boot = Some(Reading::new(pulse.unix_time, pulse.uptime));
            Some(pulse.unix_time)
        };
        let reading = self.read_clock(node.clone(), asking).await?;
        Some((reading, (node, boot?)))
    }

    async fn read_clock(&self, node: Node, asking: impl Future<Output = Option<Duration>>) -> Option<(Node, Reading)> {
        let asked = self.host.runtime.uptime();
        let unix_time = asking.await?;
        // This process may have been paused with the answer waiting.
        let now = self.host.runtime.uptime();
        (now - asked <= READING_LIMIT).then(|| (node, Reading::new(unix_time, now)))
    }

    fn own_reading(&self) -> Reading {
        Reading::new(self.host.runtime.unix_time(), self.host.runtime.uptime())
    }
}
