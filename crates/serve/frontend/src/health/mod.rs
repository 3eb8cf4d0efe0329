//! Whether results are keeping up, as one gateway sees it. Every report of the cluster's state comes from here.
//!
//! Silence looks the same from an idle cluster as from a dead one, and coordinators may be as dead as the rest. So a
//! [`Monitor`] takes nobody's word: it asks both logs where they end and whether they take appends, and every worker
//! whether it is at work.
//! `probe_results.rs` turns the answers into a [`Health`]. No promise rests on any of it, and no decision
//! of the engine's. Each replica has a health of its own, and the cluster's is the best of those that are not shadows.

mod probe_results;
mod zones;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, join5};
use parking_lot::Mutex;
use tidewater_host::{Host, LogName, LogVoter, PerLog, Task};
use tidewater_protocol::anchor::Doubt;
use tidewater_protocol::control::{ControlState, REPLICAS_MAX};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::log_fault::{LogFault, probe};
use tidewater_protocol::messages::{to_coordinator, to_worker};
use tidewater_protocol::rpc::ask_all;

use self::probe_results::{Known, ProbeResults, Reach, WorkerProbe};
use self::zones::ZoneLayout;
pub use self::zones::{ZoneHarm, ZoneLoss};
use crate::limits::health::{PROBE_LIMIT, PROBE_PAUSE, ZONE_PROBE_PAUSE};
use crate::read::Reader;

/// The state of the cluster and of the way to it. Where several of these hold, the first is reported.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Health {
    /// It has stopped until an operator acts.
    Halted(String),
    /// This gateway reaches no worker, or cannot reach or append to a log that workers can. Or it is cut off from the
    /// logs and the coordinators together with one of several replicas.
    CutOff(Dependency),
    /// Its results have differed from another replica's, so nobody is answered from them.
    Disputed,
    /// This gateway has no superstep to answer from yet, or none from logs that the coordinators have confirmed.
    Starting,
    /// An epoch has been claimed, and has completed no superstep yet.
    Recovering { epoch: u64, reason: String },
    /// A log does not answer this gateway or refuses its appends, and is not known to serve anyone else.
    LogDown(Dependency),
    /// A worker is not at work or does not answer, and has not been replaced.
    WorkerDown { name: String, why: String },
    /// An update has waited this long for a superstep.
    Stale(Duration),
    /// It runs, but has needed so many epochs lately that it will hardly last.
    Unstable { epochs: usize, reason: String },
    /// None of the above.
    Running,
}

/// Something that a gateway needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Dependency {
    Workers,
    UpdateLog,
    ControlLog,
    Coordinators,
}

impl Health {
    /// Whether clients should be sent to this gateway.
    ///
    /// Trouble that all gateways share, and through which they still answer, leaves them ready. Otherwise a load
    /// balancer would drop them all at once, and turn every recovery into an outage.
    pub fn is_ready(&self) -> bool {
        !matches!(self, Self::Halted(_) | Self::CutOff(_) | Self::Starting)
    }

    /// Whether reads show every update that is more than a moment old.
    pub fn is_up_to_date(&self) -> bool {
        matches!(self, Self::Running | Self::Unstable { .. })
    }

    /// Whether results wait for an epoch because the one before it ran out of memory.
    pub fn is_out_of_memory(&self) -> bool {
        matches!(self, Self::Recovering { reason, .. } if reason.contains(tidewater_protocol::error::OUT_OF_MEMORY))
    }

    /// Its place in the list of states.
    fn soundness(&self) -> u8 {
        match self {
            Self::Halted(_) => 0,
            Self::CutOff(_) => 1,
            Self::Disputed => 2,
            Self::Starting => 3,
            Self::Recovering { .. } => 4,
            Self::LogDown(_) => 5,
            Self::WorkerDown { .. } => 6,
            Self::Stale(_) => 7,
            Self::Unstable { .. } => 8,
            Self::Running => 9,
        }
    }
}

impl fmt::Display for Health {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Halted(reason) => write!(out, "the cluster has halted: {reason}"),
            Self::CutOff(Dependency::Workers) => write!(out, "this gateway can reach no worker"),
            Self::CutOff(Dependency::Coordinators) => {
                write!(out, "this gateway is cut off from the logs, the coordinators and another replica")
            }
            Self::CutOff(log) => write!(out, "this gateway cannot reach {log} or write to it, though workers can"),
            Self::Disputed => write!(out, "replicas' results have differed, and are withheld until two agree again"),
            Self::Starting => write!(out, "this gateway has no superstep to answer from yet"),
            Self::Recovering { epoch, reason } => write!(out, "results wait for epoch {epoch}, because {reason}"),
            Self::LogDown(log) => {
                write!(out, "{log} does not answer, or takes no writes, as when too few coordinators answer")
            }
            Self::WorkerDown { name, why } => write!(out, "{name} {why}, and has not been replaced"),
            Self::Stale(behind) => write!(out, "an update has waited {} s for a superstep", behind.as_secs()),
            Self::Unstable { epochs, reason } => write!(out, "{epochs} epochs began lately, the last because {reason}"),
            Self::Running => write!(out, "results are up to date"),
        }
    }
}

impl fmt::Display for Dependency {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Workers => "the workers",
            Self::UpdateLog => "the update log",
            Self::ControlLog => "the control log",
            Self::Coordinators => "the coordinators",
        })
    }
}

/// Keeps a [`Health`] at hand, so that asking for it never waits and never loads the cluster.
///
/// ```
/// use tidewater_frontend::{Frontend, Health, Monitor, Wanted};
/// use tidewater_testkit::example_cluster;
///
/// let cluster = example_cluster(2);
/// let reader = cluster.block_on(Frontend::connect(cluster.host()))?.reader;
/// let monitor = Monitor::start(&cluster.host(), &reader);
/// assert_eq!(monitor.health(), Health::Starting);
///
/// let wanted = Wanted { wait: std::time::Duration::from_secs(10), ..Wanted::default() };
/// cluster.block_on(reader.summary(wanted))?;
/// assert_eq!(monitor.health(), Health::Running);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Monitor {
    prober: Arc<Prober>,
    _probes: Task,
}

struct Prober {
    host: Host,
    reader: Reader,
    /// By replica.
    results: Mutex<[ProbeResults; REPLICAS_MAX]>,
    zone_losses: Mutex<Vec<ZoneLoss>>,
    voters: Mutex<Option<PerLog<Vec<LogVoter>>>>,
}

impl Monitor {
    /// Starts to probe the cluster that `reader` reads.
    pub fn start(host: &Host, reader: &Reader) -> Self {
        let prober = Arc::new(Prober {
            host: host.clone(),
            reader: reader.clone(),
            results: Mutex::default(),
            zone_losses: Mutex::default(),
            voters: Mutex::default(),
        });
        let probing = Arc::clone(&prober);
        let probes = Task::spawn(&*host.runtime, async move {
            let updates = probing.probe_log(Dependency::UpdateLog, LogName::Updates);
            let control = probing.probe_log(Dependency::ControlLog, LogName::Control);
            let of_replica = |replica| join(probing.probe_workers(replica), probing.count_epochs(replica));
            let replicas = join_all((0..REPLICAS_MAX).map(of_replica));
            join5(updates, control, replicas, probing.probe_zones(), probing.probe_voters()).await;
        });
        Self { prober, _probes: probes }
    }

    /// The state just now. It can lag the truth by a probe: about a second, or four if the probe goes unanswered.
    pub fn health(&self) -> Health {
        self.serving(self.replicas()).max_by_key(Health::soundness).unwrap_or(Health::Starting)
    }

    /// The state of each replica, as if it were the only one.
    pub fn replicas(&self) -> Vec<Health> {
        self.prober.conclude(ProbeResults::judge)
    }

    /// How long the oldest update that no superstep has is known to have been in the log, whoever wrote it.
    pub fn behind(&self) -> Duration {
        self.serving(self.prober.conclude(ProbeResults::behind)).min().unwrap_or_default()
    }

    /// What the loss of each zone would cost, as of a few seconds ago. It is empty until some worker has had a zone.
    pub fn zone_losses(&self) -> Vec<ZoneLoss> {
        self.prober.zone_losses.lock().clone()
    }

    /// The voters of both logs as of a second ago, if the coordinators replicate them.
    pub fn voters(&self) -> Option<PerLog<Vec<LogVoter>>> {
        self.prober.voters.lock().clone()
    }

    /// Leaves out what concerns a shadow, since however well that is, no reader gains from it.
    fn serving<T>(&self, by_replica: Vec<T>) -> impl Iterator<Item = T> {
        let is_shadow = |replica| self.prober.reader.control().read(|state| state.replica(replica).is_shadow());
        by_replica.into_iter().enumerate().filter(move |(replica, _)| !is_shadow(*replica)).map(|(_, value)| value)
    }
}

impl Prober {
    fn conclude<T>(&self, conclusion: fn(&ProbeResults, &Known, Duration) -> T) -> Vec<T> {
        let (known, now) = (self.known_of_all(), self.host.runtime.now());
        self.results.lock().iter().zip(&known).map(|(results, known)| conclusion(results, known, now)).collect()
    }

    fn known_of_all(&self) -> Vec<Known> {
        self.reader.control().read(ControlState::replica_numbers).map(|replica| self.known(replica)).collect()
    }

    fn known(&self, replica: usize) -> Known {
        let latest = self.reader.latest_of(replica);
        let doubt = self.reader.0.check.doubt();
        let found_loss = if let Some(Doubt::Closed(reason) | Doubt::WentBack(reason)) = &doubt {
            Some(reason.clone())
        } else {
            None
        };
        self.reader.control().read(|state| Known {
            completed_epoch: latest.as_ref().map(|latest| latest.layout.epoch.number),
            cutoff: latest.as_ref().map_or(0, |latest| latest.stamp.cutoff),
            claimed: state.replica(replica).epoch.clone(),
            halted: state.halt_of(replica).map(|halt| halt.reason.clone()).or(found_loss),
            has_confirmed_logs: doubt.is_none(),
            is_disputed: state.replica(replica).dispute.is_some(),
            control_position: state.position(),
        })
    }

    async fn probe_log(&self, which: Dependency, log: LogName) {
        let (runtime, mut last_failure) = (&self.host.runtime, Reach::Down);
        loop {
            let outcome = probe(self.reader.control().host(), log).await;
            let reach = match outcome {
                _ if self.reader.0.check.doubt() == Some(Doubt::Foreign) => Reach::CutOff,
                Ok(end) => Reach::EndsAt(end),
                // Failing both before and after a worker's success is what tells this from an outage that just ended.
                Err(_) => last_failure,
            };
            let known = self.known_of_all();
            for (results, known) in self.results.lock().iter_mut().zip(&known) {
                results.note_log(which, reach, known, runtime.now());
            }
            let second_opinion = async {
                let Err(fault) = outcome else { return Reach::Down };
                let epochs = Vec::from_iter(known.iter().filter_map(|known| known.claimed.as_deref()));
                self.explain(fault, &epochs).await
            };
            (last_failure, ()) = join(second_opinion, runtime.sleep(PROBE_PAUSE)).await;
        }
    }

    /// Whether a log that has failed this gateway is down for all, as far as workers and coordinators can tell.
    async fn explain(&self, fault: LogFault, epochs: &[&Epoch]) -> Reach {
        let ask_workers = async |epoch: &Epoch| {
            ask_all(&self.host, &epoch.addresses(epoch.sample(&[])), &to_worker::IsFreeOf { fault }, PROBE_LIMIT).await
        };
        // With one replica, no gateway that this one is cut off from could have newer results.
        let is_in_minority = async { epochs.len() > 1 && !self.reaches_most_coordinators().await };
        let (replicas, is_in_minority) =
            join(join_all(epochs.iter().map(|epoch| ask_workers(epoch))), is_in_minority).await;
        let unheard = replicas.iter().filter(|answers| answers.iter().all(Option::is_none)).count();
        if replicas.iter().any(|answers| answers.contains(&Some(true))) {
            Reach::CutOff
        } else if is_in_minority && (1..epochs.len()).contains(&unheard) {
            Reach::Isolated
        } else {
            Reach::Down
        }
    }

    async fn reaches_most_coordinators(&self) -> bool {
        let coordinators = self.reader.control().read(ControlState::coordinators);
        let answers = ask_all(&self.host, &coordinators, &to_coordinator::Clock {}, PROBE_LIMIT).await;
        answers.iter().flatten().count() * 2 > coordinators.len()
    }

    async fn probe_workers(&self, replica: usize) {
        loop {
            self.reader.control().until_claimed(|state| state.replica_numbers().contains(&replica).then_some(())).await;
            let Known { claimed, completed_epoch, .. } = self.known(replica);
            if let Some(epoch) = claimed {
                let everyone = epoch.addresses(epoch.ranks());
                let pulses = ask_all(&self.host, &everyone, &to_worker::Probe {}, PROBE_LIMIT).await;
                let answers = self.reader.control().read(|state| {
                    // A worker that is just joining, or has just left, is not at work and is not missed.
                    let is_excused =
                        |rank| state.replica(replica).is_joining(epoch.member(rank)) || state.has_vacated(&epoch, rank);
                    let excuse = |rank, why| if is_excused(rank) { Ok(()) } else { Err(why) };
                    let answers = epoch.ranks().zip(pulses);
                    answers.map(|(rank, pulse)| Some(pulse?.at_work.or_else(|why| excuse(rank, why)))).collect()
                });
                self.results.lock()[replica].note_worker_probe(WorkerProbe::new(&epoch, completed_epoch, answers));
            }
            self.host.runtime.sleep(PROBE_PAUSE).await;
        }
    }

    async fn probe_zones(&self) {
        let control = self.reader.control();
        control.until_claimed(|state| state.members().any(|member| member.zone.is_some()).then_some(())).await;
        loop {
            let layout = ZoneLayout::probe(control).await;
            *self.zone_losses.lock() = layout.losses();
            self.host.runtime.sleep(ZONE_PROBE_PAUSE).await;
        }
    }

    async fn probe_voters(&self) {
        while let (Some(updates), Some(control)) = join(self.host.updates.voters(), self.host.control.voters()).await {
            *self.voters.lock() = Some(PerLog { updates, control });
            self.host.runtime.sleep(PROBE_PAUSE).await;
        }
    }

    async fn count_epochs(&self, replica: usize) {
        let control = self.reader.control();
        let newer_than = |known| {
            control.until_claimed(move |state| {
                Some(state.replica(replica).epoch_number()).filter(|&number| number > known)
            })
        };
        // The first epoch is no recovery, and of those before this gateway started, the times are not known.
        let mut known = newer_than(0).await;
        loop {
            known = newer_than(known).await;
            self.results.lock()[replica].note_epoch(self.host.runtime.now());
        }
    }
}
