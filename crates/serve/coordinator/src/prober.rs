//! Noticing a lone replica's lost workers long before the failure timeout, in an epoch that can be repaired. Among
//! several replicas another hides the wait, and most freezes end sooner than a refill would.
//!
//! The active coordinator keeps a call open to every member, which fails as soon as that process dies. A frozen one is
//! suspected when its heartbeat is late. A suspect is lost only if peers that do answer cannot reach it either.
//! Probes that time out prove no more than its silence does, which counts for less on a host that is starved.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tidewater_cluster::control::Control;
use tidewater_host::{Host, race};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::rpc::{ask, ask_all};

use crate::TICK;
use crate::limits::prober::{CALM, HOLD, PATIENCE_FACTOR_MAX};
use crate::repairing::protected_workers;
use crate::service::CoordinatorState;

pub(crate) async fn keep_probing(
    control: &Control,
    state: &CoordinatorState,
    is_active: impl Fn() -> bool,
) -> Infallible {
    let host = control.host();
    let mut prober = Prober { host, state, patience_factor: 1, last_freeze: Duration::ZERO };
    let repairable =
        |state: &ControlState| state.replica(0).epoch.clone().filter(|epoch| epoch.replicas == 1 && epoch.can_refill());
    let members_of = |epoch: &Arc<Epoch>| (epoch.number, epoch.term.members_since);
    loop {
        let epoch = control.until_claimed(repairable).await;
        if is_active() {
            let has_changed =
                |state: &ControlState| repairable(state).as_ref().map(members_of) != Some(members_of(&epoch));
            let change = control.until_claimed(|state| has_changed(state).then_some(None));
            if let Some(suspect) = race(change, prober.next_suspect(&epoch, &is_active)).await {
                prober.examine(&epoch, suspect).await;
            }
        }
        host.runtime.sleep(TICK).await;
    }
}

struct Prober<'a> {
    host: &'a Host,
    state: &'a CoordinatorState,
    patience_factor: u32,
    last_freeze: Duration,
}

/// What the probes of one member have shown.
enum Outcome {
    /// It has answered somebody, or no peer confirms that it does not.
    Reached,
    /// The call failed before its time was up, which no lack of processor time explains.
    Refused,
    TimedOut,
}

impl Prober<'_> {
    /// Waits until a member's call fails or its heartbeat is late. `None` once this coordinator is no longer active.
    async fn next_suspect<'e>(&self, epoch: &'e Epoch, is_active: impl Fn() -> bool) -> Option<&'e Member> {
        let call = |member: &'e Member| async move {
            while ask(self.host, &member.address, &to_worker::Hold { time: HOLD }, HOLD * 2).await.is_some() {}
            member
        };
        let mut calls = FuturesUnordered::from_iter(epoch.members.iter().map(call));
        let limit = self.state.heartbeat_hold() + TICK / 2;
        let overdue = async {
            while is_active() {
                let late = self.state.with_pool(0, |pool, now| {
                    epoch.members.iter().find(|member| pool.detector().is_overdue(&member.name, limit, now))
                });
                if late.is_some() {
                    return late;
                }
                self.host.runtime.sleep(TICK).await;
            }
            None
        };
        race(calls.next(), overdue).await
    }

    /// Probes a suspect and the others of its machine, so that one repair leaves out all that were lost together.
    async fn examine(&mut self, epoch: &Epoch, suspect: &Member) {
        let began = self.host.runtime.now();
        if began > self.last_freeze + CALM {
            self.patience_factor = 1;
        }
        let patience = self.state.heartbeat_hold() * self.patience_factor;
        let beside = Vec::from_iter(epoch.members.iter().filter(|member| member.machine == suspect.machine));
        let outcomes = join_all(beside.iter().map(|member| self.probe(epoch, member, patience))).await;
        // Probes wait for the slowest peer. A member may have been heard meanwhile, or this coordinator held up.
        let is_lost = |(member, outcome): &(&Member, Outcome)| match outcome {
            Outcome::Reached => false,
            Outcome::Refused => true,
            Outcome::TimedOut => {
                self.state.with_pool(0, |pool, now| pool.detector().is_overdue(&member.name, patience, now))
            }
        };
        let lost = Vec::from_iter(beside.into_iter().zip(outcomes).filter(is_lost).map(|(member, _)| member));
        if lost.is_empty() {
            return;
        }
        let is_freeze = self.host.runtime.now() >= began + patience;
        if is_freeze {
            // A short freeze ends sooner than a recovery would, so it is not worth a repair that might fall back.
            let protected = self.state.with_pool(0, |pool, _| protected_workers(pool, epoch).min());
            if protected < Some(epoch.members.len() as u64) {
                return;
            }
            self.patience_factor = PATIENCE_FACTOR_MAX.min(self.patience_factor * 2);
            self.last_freeze = began;
        }
        self.state.note_unreachable(&lost, !is_freeze);
    }

    async fn probe(&self, epoch: &Epoch, member: &Member, patience: Duration) -> Outcome {
        if member.answers(self.host, patience / 8).await {
            return Outcome::Reached;
        }
        let beside = Vec::from_iter(epoch.ranks().filter(|&rank| epoch.member(rank).machine == member.machine));
        let parties = if beside.len() < epoch.members.len() { beside } else { Vec::from_iter(epoch.rank_of(member)) };
        let peers = epoch.addresses(epoch.sample(&parties));
        let request = to_worker::Reach { member: member.clone(), limit: patience };
        let deadline = self.host.runtime.now() + patience;
        let own = async {
            match member.answers(self.host, patience).await {
                true => Outcome::Reached,
                false if self.host.runtime.now() < deadline => Outcome::Refused,
                false => Outcome::TimedOut,
            }
        };
        let (own, opinions) = futures::join!(own, ask_all(self.host, &peers, &request, patience * 2));
        if opinions.contains(&Some(false)) && !opinions.contains(&Some(true)) { own } else { Outcome::Reached }
    }
}
