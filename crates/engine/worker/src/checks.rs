//! The checks that a worker makes of itself, over and over, for its heartbeats.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join4};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_cluster::log::find_fault;
use tidewater_cluster::store::SharedStore;
use tidewater_exchange::Mailbox;
use tidewater_host::{Address, Host};
use tidewater_model::hash::{below, checksum};
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::log_fault::LogFault;
use tidewater_protocol::memory::EMPTY_BYTES_MAX;
use tidewater_protocol::messages::{to_coordinator, to_worker};
use tidewater_protocol::rpc::{ask, ask_all};
use tidewater_protocol::sickness::{CheckResults, FAILED, SLOW_CHECK, THROUGH_PEER, WRITE_REFUSED};
use tidewater_protocol::store::checkpoint_keys::probe_key;
use tidewater_publish::ResultVersions;

use crate::WorkerState;
use crate::limits::checks::{CALLS_MAX, LIMIT, PAUSE, STORE_PAUSE, TRIAL_PAUSE_MAX, TRIAL_WORK};
use crate::status::EpochStatus;
use crate::store_proxy::StoreProxy;

/// A link between two well workers is slow if a check takes this long, and [`LINK_TIMES_SLOWER`] times their others.
const SLOW_LINK: Duration = SLOW_CHECK.saturating_mul(2);
const LINK_TIMES_SLOWER: u32 = 4;
/// A worker that is left out for a slow link stops timing it after so many checks in a row have not found it slow.
const CLEARING_CHECKS: u32 = 5;
const PEERS_ASKED: usize = 4;

/// Together they are one [`PAUSE`]. They are uneven so that no regular stopping of the process keeps step with them.
const SLEEPS_MS: [u64; 4] = [130, 190, 290, 390];
/// Where a machine has more workers than this, they space out their trials so as to take no more of it than these do.
const TRIALS_AT_FULL_RATE: usize = 32;

/// What a worker's checks have found.
#[derive(Default)]
pub(crate) struct Findings {
    results: CheckResults,
    slow_link: Option<SlowLink>,
    /// A peer whose link to this worker or its machine has been found slow. This end may never wait for it, and yet be the one to give way.
    slow_asker: Option<Member>,
}

struct SlowLink {
    peer: Member,
    /// How long the check took, if this is the end that gives way.
    blamed_time: Option<Duration>,
}

impl Findings {
    /// Whether the worker has peers, and none of those that it last asked has answered.
    pub(crate) fn is_isolated(&self) -> bool {
        self.results.network == Some(FAILED)
    }

    pub(crate) fn exchange(&mut self, slow_asker: Option<Member>) -> (CheckResults, Option<Member>) {
        self.slow_asker = slow_asker.or(self.slow_asker.take());
        (self.results, self.slow_link.as_ref().map(|link| link.peer.clone()))
    }
}

pub(crate) struct SelfChecks {
    host: Host,
    store: Arc<SharedStore>,
    store_proxy: Arc<StoreProxy>,
    mailbox: Arc<Mailbox>,
    member: Member,
    coordinators: Vec<Address>,
    status: Arc<EpochStatus>,
    versions: Arc<ResultVersions>,
    /// What this process took before it had any of the graph.
    started_bytes: u64,
    findings: Arc<Mutex<Findings>>,
}

impl SelfChecks {
    pub(crate) fn new(worker: &WorkerState) -> Self {
        Self {
            host: worker.host.clone(),
            store: Arc::clone(&worker.store),
            store_proxy: Arc::clone(&worker.store_proxy),
            mailbox: Arc::clone(&worker.mailbox),
            member: worker.config.member.clone(),
            coordinators: worker.config.coordinators.clone(),
            status: Arc::clone(&worker.status),
            versions: Arc::clone(&worker.versions),
            started_bytes: worker.host.runtime.resident_bytes().min(EMPTY_BYTES_MAX),
            findings: Arc::clone(&worker.findings),
        }
    }

    pub(crate) async fn run(self: Arc<Self>) {
        let network = join(self.check_network(), self.check_links());
        match join4(self.check_processor(), network, self.check_store(), self.check_logs()).await.0 {}
    }

    /// The latest result of each check. A first import fills some machines' links and cores more than others' for many
    /// minutes, and a new epoch would begin it again. So only failures are reported meanwhile.
    pub(crate) fn results(&self) -> CheckResults {
        let graph_percent = self.versions.graph_percent(self.started_bytes);
        let Findings { results, slow_link, .. } = &*self.findings.lock();
        let network = results.network.max(slow_link.as_ref().and_then(|link| link.blamed_time));
        let results = CheckResults { graph_percent, network, ..*results };
        if self.status.is_importing() { results.without_slowness() } else { results }
    }

    fn note_check(&self, note: impl FnOnce(&mut CheckResults)) {
        note(&mut self.findings.lock().results);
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

    /// Times the link to a peer that supersteps wait for, and keeps to one that is slow. That needs no table of all pairs.
    async fn check_links(&self) -> Infallible {
        let mut suspect = None;
        let mut last_slow: Option<(Member, u32)> = None;
        loop {
            self.host.runtime.sleep(PAUSE).await;
            let epoch = self.status.await_epoch().await;
            let straggler = self.mailbox.take_straggler().filter(|&rank| epoch.has_rank(rank));
            let slow_asker = self.findings.lock().slow_asker.take();
            let peer = suspect.take().or(slow_asker).or_else(|| Some(epoch.member(straggler?).clone()));
            let mut slow_link = None;
            if let Some(peer) = peer.filter(|peer| *peer != self.member && epoch.rank_of(peer).is_some())
                && let Some(time) = self.time_calls(&peer.address).await
                && let request = (to_worker::Checks { slow_asker: (time >= SLOW_LINK).then(|| self.member.clone()) })
                && let Some((theirs, their_suspect)) = ask(&self.host, &peer.address, &request, LIMIT).await
            {
                if is_link_at_fault(time, [self.findings.lock().results, theirs]) {
                    let blamed_time = gives_way(&self.member, &peer, &epoch).then_some(time);
                    if blamed_time.is_some() && last_slow.as_ref().is_none_or(|(last, _)| *last != peer) {
                        self.tell_own_machine(&peer, &epoch).await;
                    }
                    slow_link = Some(SlowLink { peer: peer.clone(), blamed_time });
                    suspect = Some(peer);
                } else if peer.machine == self.member.machine {
                    // A machine's workers share its links, and would take over from a relay one after another.
                    suspect = their_suspect;
                }
            }
            // One that is left out has no supersteps to name its peer again, so one lucky check must not clear the link.
            last_slow = match &slow_link {
                Some(link) => Some((link.peer.clone(), 0)),
                None => last_slow.map(|(peer, clear)| (peer, clear + 1)).filter(|(_, clear)| *clear < CLEARING_CHECKS),
            };
            if suspect.is_none() && epoch.rank_of(&self.member).is_none() {
                suspect = last_slow.as_ref().map(|(peer, _)| peer.clone());
            }
            self.findings.lock().slow_link = slow_link;
        }
    }

    /// Has this machine's other workers time their links to a peer too. They share this one's, though no route may use theirs.
    async fn tell_own_machine(&self, peer: &Member, epoch: &Epoch) {
        let me = &self.member;
        let others =
            epoch.members.iter().filter(|it| it.machine == me.machine && it.machine != peer.machine && *it != me);
        let addresses = Vec::from_iter(others.map(|member| member.address.clone()));
        ask_all(&self.host, &addresses, &to_worker::Checks { slow_asker: Some(peer.clone()) }, LIMIT).await;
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
            let has_failed = !self.store_proxy.probe().await;
            if let Some(epoch) = self.status.epoch().filter(|_| !has_failed)
                && (was_refused || (self.versions.are_checkpoints_failing() && epoch.members.contains(&self.member)))
            {
                was_refused = runtime.within(LIMIT * 2, self.store.takes_write(&probe_key(&epoch))).await != Some(true);
            }
            let outcome = match self.store_proxy.peer() {
                Some(_) if !self.versions.are_checkpoints_failing() => THROUGH_PEER,
                _ if was_refused && !has_failed => WRITE_REFUSED,
                _ => result(has_failed),
            };
            self.note_check(|checks| checks.store = Some(outcome));
            let choosing = async {
                if let Some(epoch) = self.status.epoch().filter(|_| has_failed) {
                    let own_rank = Vec::from_iter(epoch.rank_of(&self.member));
                    self.store_proxy.choose_peer(&epoch.addresses(epoch.sample(&own_rank))).await;
                }
            };
            join(choosing, runtime.sleep(STORE_PAUSE)).await;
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
        let sample = epoch.addresses(epoch.sample(&[epoch.leader()]));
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

/// Whether a check that took `time` shows a slow link, and not a fault of one of its `ends`.
fn is_link_at_fault(time: Duration, ends: [CheckResults; 2]) -> bool {
    let is_well = |end: &CheckResults| {
        end.processor.is_some_and(|wait| wait < SLOW_CHECK)
            && end.network.is_some_and(|quickest| quickest.saturating_mul(LINK_TIMES_SLOWER) < time)
    };
    time >= SLOW_LINK && ends.iter().all(is_well)
}

/// Whether `me` is the end of a slow link that is left out. Every link between two machines takes the same one's
/// workers, and never the leader's.
fn gives_way(me: &Member, peer: &Member, epoch: &Epoch) -> bool {
    let leader = epoch.member(epoch.leader());
    let [own, theirs] = [me, peer].map(|end| (end.machine != leader.machine, &end.machine, end != leader, &end.name));
    epoch.rank_of(me).is_none() || own > theirs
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
