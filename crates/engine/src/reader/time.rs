//! What a gateway asks about time before it logs an insert. Stream time never goes back, so an insert from the future
//! would empty a windowed graph for good.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tidewater_host::{Address, LogError};
use tidewater_model::{Record, Time, clock_lead_max};

use super::clocks::{Node, Reading, WrongClock};
use super::{Reader, Shared};
use crate::Member;
use crate::calls::ask;
use crate::protocol::{ToCoordinator, ToWorker};
use crate::tasks::RETRY_PAUSE;

const READING_INTERVAL: Duration = Duration::from_secs(1);
/// A reading is behind by as long as its answer took, so a slower one is of no use.
const READING_LIMIT: Duration = Duration::from_secs(1);
/// In a larger cluster, workers take turns.
const WORKERS_PER_ROUND: usize = 8;

/// What the times of a write are held against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Present {
    /// The time of an insert that brings none.
    pub now: Time,
    /// The latest time that an insert may have.
    pub time_max: Time,
}

impl Reader {
    /// `None` if the cluster has not started, or has a window and too few clocks that agree, even after `wait`.
    pub async fn present(&self, wait: Duration) -> Option<Present> {
        let shared = &self.shared;
        let present = async {
            let window =
                shared.control.until(|state| Some(state.replica.epoch.as_ref()?.settings.window)).await.ok()?;
            let Some(window) = window else {
                // Without a window a wrong time harms nothing else, so no write need wait.
                let own = || shared.host.runtime.unix_time().as_secs().try_into().unwrap_or(Time::MAX);
                return Some(Present { now: self.agreed_time().unwrap_or_else(own), time_max: Time::MAX });
            };
            let now = shared.clocks.until(|clocks| clocks.present(shared.own_reading(), shared.host.runtime.now()));
            let now = now.await;
            Some(Present { now, time_max: now.saturating_add(clock_lead_max(window)) })
        };
        shared.host.runtime.within(wait, present).await?
    }

    /// The time that the cluster's clocks agree on, if they do.
    pub fn agreed_time(&self) -> Option<Time> {
        let shared = &self.shared;
        shared.clocks.with(|clocks| clocks.present(shared.own_reading(), shared.host.runtime.now()))
    }

    /// Which of the workers, the active coordinator and this node differ from it.
    pub fn wrong_clocks(&self) -> Vec<WrongClock> {
        self.shared.clocks.with(|clocks| clocks.wrong())
    }

    /// To be called when an insert is refused for want of memory. It moves the window on in the insert's stead, no
    /// faster than real time and never past the present.
    pub async fn advance_window(&self) -> Result<(), LogError> {
        let due = || {
            let latest = self.latest().filter(|latest| latest.value.is_memory_full)?;
            let (window, time) = (latest.layout.epoch.settings.window?, latest.value.stream_time.time);
            // In short steps, so that it stops soon after enough has been freed, or if no news of that comes.
            let limit = self.agreed_time()?.min(time.saturating_add(clock_lead_max(window).max(1)));
            self.shared.advance.lock().due(time, limit, self.shared.host.runtime.now())
        };
        match due() {
            Some(time) => self.shared.host.updates.append(Record::Advance(time).encode()).await.map(drop),
            None => Ok(()),
        }
    }
}

impl Shared {
    pub(super) async fn read_clocks(self: Arc<Self>) {
        self.control.epoch_after(0).await;
        for round in 0.. {
            self.read_some_clocks(round).await;
            let is_agreed = self.clocks.with(|clocks| clocks.present(self.own_reading(), Duration::ZERO).is_some());
            self.host.runtime.sleep(if is_agreed { READING_INTERVAL } else { RETRY_PAUSE }).await;
        }
    }

    async fn read_some_clocks(&self, round: usize) {
        let (epoch, coordinator) = self.control.read(|state| (state.replica.epoch.clone(), state.coordinator.clone()));
        let workers = epoch.as_ref().map_or(&[][..], |epoch| &epoch.members);
        let worker = |member: &Member| Node::Worker { machine: member.machine.clone(), name: member.name.clone() };
        let coordinator = coordinator.map(|address| (Node::Coordinator(address.to_string()), address));
        let members: BTreeSet<Node> =
            workers.iter().map(worker).chain(coordinator.iter().map(|(node, _)| node.clone())).collect();

        // Spread over the ranks, those of one round are unlikely to share a machine.
        let turns = workers.len().div_ceil(WORKERS_PER_ROUND).max(1);
        let asked = workers.iter().skip(round % turns).step_by(turns);
        let asked = asked.map(|member| self.read_clock(worker(member), member.address.clone(), ToWorker::UnixTime));
        let coordinator = coordinator.map(|(node, address)| self.read_clock(node, address, ToCoordinator::UnixTime));
        let before = self.own_reading();
        let (readings, last) = futures::join!(join_all(asked), join_all(coordinator));
        let readings = readings.into_iter().chain(last).flatten();
        self.clocks.update(|clocks| clocks.note(before, readings, |node| members.contains(node)));
    }

    async fn read_clock(&self, node: Node, at: Address, request: impl Serialize + Sync) -> Option<(Node, Reading)> {
        let asked = self.host.runtime.now();
        let unix_time = ask(&self.host, &at, &request, READING_LIMIT).await?;
        // This process may have been paused with the answer waiting.
        let now = self.host.runtime.now();
        (now - asked <= READING_LIMIT).then(|| (node, Reading::new(unix_time, now)))
    }

    fn own_reading(&self) -> Reading {
        Reading::new(self.host.runtime.unix_time(), self.host.runtime.now())
    }
}
