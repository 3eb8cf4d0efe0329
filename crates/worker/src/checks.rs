//! The checks that a worker makes of itself, over and over, for its heartbeats. It draws no conclusion from them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join4;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_cluster::log::find_fault;
use tidewater_cluster::store::SharedStore;
use tidewater_compute::publish::ResultVersions;
use tidewater_host::{Address, Host};
use tidewater_model::hash::{below, checksum};
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::log_fault::LogFault;
use tidewater_protocol::memory::EMPTY_BYTES_MAX;
use tidewater_protocol::messages::{to_coordinator, to_worker};
use tidewater_protocol::rpc::{ask, ask_all};
use tidewater_protocol::sickness::{CheckResults, FAILED, SLOW_CHECK, WRITE_REFUSED};
use tidewater_protocol::store::checkpoint_keys::probe_key;

use crate::WorkerState;
use crate::status::EpochStatus;

const PAUSE: Duration = Duration::from_secs(1);
/// Longer, because a store may charge for each request.
const STORE_PAUSE: Duration = Duration::from_secs(3);
const LIMIT: Duration = Duration::from_secs(3);
/// Nothing is stored under this name. To be told so is an answer.
const STORE_PROBE: &str = "probe";
const PEERS_ASKED: usize = 4;
const CALLS_MAX: u32 = 4;

/// Together they are one [`PAUSE`]. They are uneven so that no regular stopping of the process keeps step with them.
const SLEEPS_MS: [u64; 4] = [130, 190, 290, 390];
/// Long enough to use up the head start that a scheduler gives to a thread that has been asleep.
const TRIAL_WORK: Duration = Duration::from_millis(20);
/// Where a machine has more workers than this, they space out their trials so as to take no more of it than these do.
const TRIALS_AT_FULL_RATE: usize = 32;
/// A trial's result stands until the next. With a longer pause, one or two unlucky ones would have a worker left out.
const TRIAL_PAUSE_MAX: Duration = Duration::from_secs(3);

pub(crate) struct SelfChecks {
    host: Host,
    store: Arc<SharedStore>,
    member: Member,
    coordinators: Vec<Address>,
    status: Arc<EpochStatus>,
    versions: Arc<ResultVersions>,
    /// What this process took before it had any of the graph.
    started_bytes: u64,
    results: Mutex<CheckResults>,
}

impl SelfChecks {
    pub(crate) fn new(worker: &WorkerState) -> Self {
        Self {
            host: worker.host.clone(),
            store: Arc::clone(&worker.store),
            member: worker.config.member.clone(),
            coordinators: worker.config.coordinators.clone(),
            status: Arc::clone(&worker.status),
            versions: Arc::clone(&worker.versions),
            started_bytes: worker.host.runtime.resident_bytes().min(EMPTY_BYTES_MAX),
            results: Mutex::default(),
        }
    }

    pub(crate) async fn run(self: Arc<Self>) {
        match join4(self.check_processor(), self.check_network(), self.check_store(), self.check_logs()).await.0 {}
    }

    /// The latest result of each check. A first import fills some machines' links and cores more than others' for many
    /// minutes, and a new epoch would begin it again. So only failures are reported meanwhile.
    pub(crate) fn results(&self) -> CheckResults {
        let results =
            CheckResults { graph_percent: self.versions.graph_percent(self.started_bytes), ..*self.results.lock() };
        if self.status.is_importing() { results.without_slowness() } else { results }
    }

    fn note_check(&self, note: impl FnOnce(&mut CheckResults)) {
        note(&mut self.results.lock());
    }

    /// Waking late shows a process that is being stopped. A sleeper is woken promptly on a crowded processor, so that
    /// shows only in a trial, which is the same work on every worker.
    async fn check_processor(&self) -> Infallible {
        let (runtime, me) = (&self.host.runtime, &self.member);
        let (mut late, mut waited) = (Duration::ZERO, Duration::ZERO);
        let mut next_trial = Duration::ZERO;
        loop {
            self.note_check(|checks| checks.processor = Some(late + waited));
            late = Duration::ZERO;
            for sleep in SLEEPS_MS.map(Duration::from_millis) {
                let due = runtime.now() + sleep;
                runtime.sleep(sleep).await;
                late += runtime.now().saturating_sub(due);
            }
            let (epoch, is_asked) = (self.status.epoch(), self.status.take_trial_request());
            let members = epoch.as_ref().map_or(&[][..], |epoch| &epoch.members);
            // One that has been left out has no supersteps to go by, and tries until it does well.
            let is_due = if members.contains(me) { is_asked } else { waited >= SLOW_CHECK / 2 };
            let workers_here = members.iter().filter(|member| member.machine == me.machine).count();
            match trial_pause(workers_here).filter(|_| is_due) {
                None => waited = Duration::ZERO,
                Some(pause) if runtime.now() >= next_trial => {
                    waited = runtime.wait_while_computing(TRIAL_WORK).await;
                    next_trial = runtime.now() + pause;
                }
                Some(_) => {}
            }
        }
    }

    /// Only the quickest peer counts, so a fault at the other end is not taken for one here.
    async fn check_network(&self) -> Infallible {
        loop {
            let epoch = self.status.await_epoch().await;
            let peers = peers_to_ask(&self.member, &epoch.members);
            let timings: FuturesUnordered<_> = peers.iter().map(|peer| self.time_calls(&peer.address)).collect();
            let quickest = timings.filter_map(std::future::ready).next().await;
            self.note_check(|checks| checks.network = quickest.or(Some(result(!peers.is_empty()))));
            self.host.runtime.sleep(PAUSE).await;
        }
    }

    /// How long it takes to call a peer and be called back. Delays vary, so unless that is quick it is a mean of several.
    async fn time_calls(&self, peer: &Address) -> Option<Duration> {
        let (me, began) = (&self.member, self.host.runtime.now());
        let request = to_worker::CallBack { asker: me.address.clone(), incarnation: me.incarnation };
        let mut mean = Duration::ZERO;
        for count in 1..=CALLS_MAX {
            ask(&self.host, peer, &request, LIMIT).await?.then_some(())?;
            mean = (self.host.runtime.now() - began) / count;
            if mean < SLOW_CHECK / 8 {
                break;
            }
        }
        Some(mean)
    }

    /// Writes cost more, so they are tried only while checkpoints fail. Then every member tries, so that they can be
    /// compared, and one that is refused goes on until it is not.
    async fn check_store(&self) -> Infallible {
        let (runtime, mut was_refused) = (&self.host.runtime, false);
        loop {
            let answer = runtime.within(LIMIT * 2, self.host.store.contains(STORE_PROBE)).await;
            let has_failed = !matches!(answer, Some(Ok(_)));
            if let Some(epoch) = self.status.epoch().filter(|_| !has_failed)
                && (was_refused || (self.versions.are_checkpoints_failing() && epoch.members.contains(&self.member)))
            {
                was_refused = runtime.within(LIMIT * 2, self.store.takes_write(&probe_key(&epoch))).await != Some(true);
            }
            let outcome = if was_refused && !has_failed { WRITE_REFUSED } else { result(has_failed) };
            self.note_check(|checks| checks.store = Some(outcome));
            runtime.sleep(STORE_PAUSE).await;
        }
    }

    /// Other workers do not connect to the logs, so a leader that fails has a few of them try, to compare itself with.
    async fn check_logs(&self) -> Infallible {
        let mut has_failed = false;
        let is_led_here = |epoch: &Arc<Epoch>| epoch.members.get(Epoch::LEADER) == Some(&self.member);
        loop {
            self.note_check(|checks| checks.logs = Some(result(has_failed)));
            let (cutoff, had_failed) = (self.versions.cutoff(), has_failed);
            self.host.runtime.sleep(PAUSE * 2).await;
            has_failed = match self.status.epoch().filter(is_led_here) {
                // A cutoff that moves shows that both logs work, so a busy leader asks nothing.
                Some(_) if self.versions.cutoff() != cutoff => false,
                Some(epoch) => match find_fault(&self.host).await {
                    Some(fault) => self.is_any_peer_free_of(fault, &epoch).await,
                    None => false,
                },
                None => had_failed && find_fault(&self.host).await.is_some(),
            };
            if has_failed && !had_failed {
                tracing::warn!("this leader cannot reach the logs or append to them, though its peers can");
            }
        }
    }

    /// A leader that works alone asks the coordinators, since a spare could take its place.
    async fn is_any_peer_free_of(&self, fault: LogFault, epoch: &Epoch) -> bool {
        let sample = epoch.addresses(epoch.sample(&[Epoch::LEADER]));
        let answers = match sample.is_empty() {
            true => ask_all(&self.host, &self.coordinators, &to_coordinator::IsFreeOf { fault }, LIMIT).await,
            false => ask_all(&self.host, &sample, &to_worker::IsFreeOf { fault }, LIMIT).await,
        };
        answers.contains(&Some(true))
    }
}

/// `None` if a machine has too many workers for each to make trials often enough to be judged by them.
fn trial_pause(workers_here: usize) -> Option<Duration> {
    Some(PAUSE * (workers_here / TRIALS_AT_FULL_RATE) as u32).filter(|&pause| pause <= TRIAL_PAUSE_MAX)
}

fn result(has_failed: bool) -> Duration {
    if has_failed { FAILED } else { Duration::ZERO }
}

/// Whether that run of a worker answers at the address. A wrong address may well be some other worker's.
pub(crate) async fn call_back(host: &Host, asker: &Address, incarnation: u64) -> bool {
    ask(host, asker, &to_worker::Probe {}, LIMIT).await.is_some_and(|pulse| pulse.incarnation == incarnation)
}

/// A few members on other machines, since a slow machine's workers still reach each other quickly. If there is only one
/// other machine its fault could not be told from this one's, so then this machine's members count too.
fn peers_to_ask<'a>(me: &Member, members: &'a [Member]) -> Vec<&'a Member> {
    let others: Vec<&Member> = members.iter().filter(|member| member.name != me.name).collect();
    let mut machines: Vec<&[&Member]> = others.chunk_by(|one, next| one.machine == next.machine).collect();
    let is_elsewhere = |machine: &&[&Member]| machine[0].machine != me.machine;
    if machines.iter().copied().filter(is_elsewhere).count() >= 2 {
        machines.retain(is_elsewhere);
    }
    let (start, count) = (below(checksum(0, me.name.as_bytes()), 1 << 16), machines.len());
    let picks = (start..start + PEERS_ASKED).filter(|_| count > 0);
    let mut peers: Vec<&Member> =
        picks.map(|pick| machines[pick % count][pick / count % machines[pick % count].len()]).collect();
    peers.sort_by_key(|peer| &peer.name);
    peers.dedup();
    peers
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The machines of the peers that the first worker asks, given each worker's machine.
    fn asked(machines: &str) -> String {
        let mut members = Epoch::on_machines(machines.chars()).members;
        members.iter_mut().enumerate().for_each(|(rank, member)| member.name = rank.to_string());
        peers_to_ask(&members[0], &members).iter().map(|peer| &*peer.machine).collect()
    }

    #[test]
    fn the_peers_that_are_asked_are_on_two_machines_or_more_if_there_are_that_many() {
        assert_eq!(asked("aabbbbbbc"), "bbc");
        assert_eq!(asked("aabbccddee"), "bcde");
        assert_eq!(asked("aab"), "ab");
        assert_eq!(asked("aaaaaaa"), "aaaa");
        assert_eq!(asked("a"), "");
    }

    /// Ten seconds of bad results make a worker sick.
    #[test]
    fn however_crowded_its_machine_a_worker_is_not_judged_by_one_or_two_trials() {
        assert!((1..=1000).filter_map(trial_pause).all(|pause| (pause + PAUSE) * 2 < Duration::from_secs(10)));
        assert!(trial_pause(100).is_some());
    }
}
