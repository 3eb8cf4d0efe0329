//! Has Kafka fence a failed broker in a tenth of a second, where Kafka's own session takes three seconds to end.
//!
//! A [`Watcher`] runs beside each controller, and [probes](probe) every broker. It posts its votes in the controllers'
//! log, so the watchers need no port or login of their own. Only the active controller's watcher gives orders, one at a
//! time and on fresh metadata, so that two orders cannot together leave a log short of copies.
//!
//! An order is a heartbeat in the broker's name that asks to be fenced. Kafka then does what it does when a session
//! ends: it drops the broker from the in-sync sets, and elects cleanly. So no acknowledged record depends on a watcher
//! being right, and a sound broker undoes the fence with its next heartbeat.

mod detector;
mod probe;
mod rules;
mod silence;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{JoinHandle, sleep};
use std::time::{Duration, Instant};

use crate::admin::{ORDER_LIMIT, Quorum, accepted, end_epoch};
use crate::metadata::{self, Follower};
use crate::roll_call::RollCall;
use crate::wire::Wire;
use crate::{Error, Jars, Node, listeners};
use detector::{Backoff, Detector, Symptom};
use probe::{Prober, Target};
use rules::Opinion;
use silence::Silence;

/// How long the active controller may hold a request for news, in calm and while a probe is late.
const CALM_TICK: Duration = Duration::from_millis(50);
const ALERT_TICK: Duration = Duration::from_millis(5);
/// The controller answers at once while it has a record that is not yet committed, so the loop needs a pause of its own.
const LOOP_PAUSE: Duration = Duration::from_millis(2);
const SEARCH_PAUSE: Duration = Duration::from_millis(20);
/// The pause while the watcher's own controller does not answer.
const ABSENT_PAUSE: Duration = Duration::from_millis(250);
/// How long the active controller may be silent before the first of the others calls an election.
const CONTROLLER_LIMIT: Duration = Duration::from_millis(200);
/// Each further controller waits this much longer, since two that stand at once split the vote.
const CONTROLLER_STAGGER: Duration = Duration::from_millis(100);
/// However many false alarms there have been, this much counts as a silence.
const CONTROLLER_LIMIT_MAX: Duration = Duration::from_secs(1);
/// After this much silence an election is called though no broker needs fencing. Each recent silence doubles it, the
/// present one too, so that a controller which is only short of CPU is left to Kafka's own limit.
const VACANCY_LIMIT: Duration = Duration::from_secs(1);
/// How long an order that was not answered may still take effect. No other is given meanwhile.
const ORDER_LIFE: Duration = Duration::from_secs(3);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);

/// Watches the brokers on behalf of one controller, on a thread of its own, until it is dropped.
pub struct Watcher {
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Watcher {
    /// Watches beside a controller that somebody else runs. A [`crate::Keeper`] starts its controller's watcher itself.
    pub fn start(controller: Node, jars: &Jars) -> Self {
        Self::start_over(&Wire::of(&controller, jars), controller, None)
    }

    pub(crate) fn start_over(wire: &Wire, controller: Node, cluster_id: Option<String>) -> Self {
        let is_stopping = Arc::<AtomicBool>::default();
        let stop = is_stopping.clone();
        let mut watch = Watch::new(wire.with_own_connections(), controller, cluster_id);
        let thread = std::thread::spawn(move || {
            while !stop.load(Ordering::Relaxed) {
                sleep(watch.step());
            }
        });
        Self { is_stopping, thread: Some(thread) }
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        drop(self.thread.take().map(JoinHandle::join));
    }
}

/// The active controller, as a watcher's own controller has named it.
struct Active {
    id: i32,
    address: String,
    quorum: Quorum,
    /// When it last answered in this epoch.
    heard: Option<Instant>,
}

/// The state of a watcher's thread.
struct Watch {
    controller: Node,
    /// The ids of the other controllers.
    peers: Vec<i32>,
    /// The name of the listener on which brokers hear each other.
    listener: String,
    wire: Wire,
    active: Option<Active>,
    silence: Option<Silence>,
    controller_backoff: Backoff,
    metadata: Follower,
    /// How far the metadata reached when the probers were last matched to it.
    matched_at: (i32, i64),
    probers: BTreeMap<i32, Prober>,
    detector: Detector,
    /// The brokers that this watcher votes against.
    accused: BTreeSet<i32>,
    unanswered_order: Option<Instant>,
    roll_call: RollCall,
    /// When a step last succeeded, or its failure was last reported.
    worked: Instant,
}

impl Watch {
    fn new(wire: Wire, controller: Node, cluster_id: Option<String>) -> Self {
        Self {
            peers: controller.controllers.iter().map(|voter| voter.id).filter(|&id| id != controller.id).collect(),
            listener: listeners::between_brokers(&controller.properties()),
            roll_call: RollCall::new(&wire, &controller),
            controller,
            wire,
            active: None,
            silence: None,
            controller_backoff: Backoff::default(),
            metadata: Follower::new(cluster_id),
            matched_at: (0, 0),
            probers: BTreeMap::new(),
            detector: Detector::default(),
            accused: BTreeSet::new(),
            unanswered_order: None,
            worked: Instant::now(),
        }
    }

    /// Reads the news, and acts on it. Says how long to pause before the next step.
    fn step(&mut self) -> Duration {
        if let Some(silence) = self.silence.take() {
            return self.step_in_silence(silence);
        }
        let mut active = match self.active.take().map_or_else(|| self.find_active(), |active| Ok(Some(active))) {
            Ok(Some(active)) => active,
            outcome => {
                self.complain(outcome.as_ref().err());
                self.judge();
                return if outcome.is_ok() && !self.accused.is_empty() { SEARCH_PAUSE } else { ABSENT_PAUSE };
            }
        };
        active.quorum.limit = self.silence_limit(&active);
        let asked = Instant::now();
        let tick = if self.detector.is_alert(asked) { ALERT_TICK } else { CALM_TICK };
        if let Err(error) = self.metadata.await_news(&active.quorum, tick) {
            self.complain(Some(&error));
            self.note_silence(&active, asked);
            return SEARCH_PAUSE;
        }
        active.heard = Some(Instant::now());
        self.match_probers();
        let suspects = self.judge();
        let outcome = self.fence_next(&active, &suspects).and_then(|()| self.post_votes(&active));
        let is_active = active.id == self.controller.id;
        let outcome = outcome.and_then(|()| self.roll_call.step(&active.quorum, &self.metadata.image, is_active));
        self.complain(outcome.as_ref().err());
        self.active = Some(active);
        LOOP_PAUSE
    }

    /// Tells an operator of an error once every step has failed for a long time.
    fn complain(&mut self, error: Option<&Error>) {
        match error {
            Some(error) if self.worked.elapsed() < COMPLAINT_INTERVAL => return tracing::debug!("watcher: {error}"),
            Some(error) => tracing::warn!("the watcher of controller {} cannot work: {error}", self.controller.id),
            None => {}
        }
        self.worked = Instant::now();
    }

    /// Asks only this watcher's own controller, since any other may be the one that is frozen.
    fn find_active(&self) -> Result<Option<Active>, Error> {
        let (id, epoch) = metadata::known_leader(&self.wire, &self.controller.address())?;
        let leader = self.controller.controllers.iter().find(|voter| voter.id == id);
        Ok(leader.map(|leader| Active {
            id,
            address: leader.address.clone(),
            quorum: Quorum::led_by(&self.wire, leader, epoch),
            heard: None,
        }))
    }

    fn silence_limit(&self, active: &Active) -> Duration {
        if active.id == self.controller.id {
            return ORDER_LIMIT;
        }
        self.controller_backoff.apply(CONTROLLER_LIMIT, Instant::now())
    }

    fn note_silence(&mut self, silent: &Active, asked: Instant) {
        // A newly elected controller refuses requests for a moment, which is no silence.
        let timed_out = (asked.elapsed() >= silent.quorum.limit).then_some(asked);
        let Some(heard) = silent.heard.or(timed_out).filter(|_| silent.id != self.controller.id) else { return };
        sleep(silent.quorum.limit.min(CONTROLLER_LIMIT_MAX).saturating_sub(heard.elapsed()));
        self.controller_backoff.raise(Instant::now());
        tracing::info!("controller {} does not answer the watcher of controller {}", silent.id, self.controller.id);
        let (wire, folder) = (self.wire.clone(), self.controller.folder.clone());
        self.silence =
            Some(Silence::begin(wire, silent.id, silent.address.clone(), silent.quorum.epoch, heard, folder));
    }

    /// Has this watcher's controller stand for election, as soon as a broker needs fencing while the active one is silent,
    /// or the silence has lasted long.
    ///
    /// That only cuts a timer short. Kafka's pre-vote keeps the leader unless most controllers have given up on it.
    fn step_in_silence(&mut self, mut silence: Silence) -> Duration {
        let named = self.find_active().ok().flatten();
        if silence.is_over() || named.is_none_or(|active| active.quorum.epoch != silence.epoch) {
            return Duration::ZERO;
        }
        self.judge();
        let is_urgent = self.accused.iter().any(|&broker| rules::is_waited_for(&self.metadata.image, broker));
        let earlier = self.peers.iter().filter(|&&id| id != silence.controller && id < self.controller.id).count();
        let is_needed =
            is_urgent || silence.heard.elapsed() > self.controller_backoff.apply(VACANCY_LIMIT, Instant::now());
        if is_needed
            && let Some(leader) = self.controller.controllers.iter().find(|voter| voter.id == silence.controller)
            && let Some(attempt) = silence.due_attempt(CONTROLLER_STAGGER * earlier as u32)
        {
            tracing::info!("controller {} calls an election", self.controller.id);
            let outcome = end_epoch(&self.wire, &self.controller, leader, silence.epoch, attempt);
            self.complain(outcome.as_ref().err());
        }
        self.silence = Some(silence);
        SEARCH_PAUSE
    }

    /// Keeps one prober for each broker that holds a log, from when its process first serves.
    fn match_probers(&mut self) {
        if std::mem::replace(&mut self.matched_at, self.metadata.reach) == self.metadata.reach {
            return;
        }
        let image = &self.metadata.image;
        for broker in BTreeSet::from_iter(image.registered().chain(self.probers.keys().copied())) {
            let wanted = Target::of(image, broker, &self.listener);
            let present = self.probers.get(&broker).map(|prober| &prober.target);
            if wanted.as_ref() == present {
                continue;
            }
            if wanted.as_ref().map(|it| it.epoch) != present.map(|it| it.epoch) {
                self.detector.forget(broker);
                self.probers.remove(&broker);
            }
            if let Some(target) = wanted.filter(|_| image.is_serving(broker)) {
                self.probers.insert(broker, Prober::start(self.wire.to_broker(&target.endpoint), target));
            }
        }
    }

    /// Brings this watcher's votes up to date with its probes, and returns all that it suspects.
    fn judge(&mut self) -> BTreeMap<i32, Symptom> {
        // The time is read first, so that a pause of this thread is not taken for a broker's silence.
        let now = Instant::now();
        for (&broker, prober) in &self.probers {
            prober.events().for_each(|(event, at)| self.detector.note(broker, event, at));
        }
        let symptoms = self.detector.suspects(now);
        let suspects = BTreeSet::from_iter(symptoms.keys().copied());
        self.accused.retain(|broker| suspects.contains(broker));
        for &broker in &suspects {
            if rules::deserves_vote(&self.metadata.image, broker, &suspects) && self.accused.insert(broker) {
                self.detector.note_vote(broker);
            }
        }
        symptoms
    }

    /// The active controller's watcher counts its own votes without posting them.
    fn post_votes(&self, active: &Active) -> Result<(), Error> {
        let image = &self.metadata.image;
        let own = self.controller.id;
        for broker in image.registered() {
            let wanted = (self.accused.contains(&broker) && active.id != own).then(|| image.broker_epoch(broker));
            if image.vote(own, broker) != wanted {
                active.quorum.vote(own, broker, wanted)?;
            }
        }
        Ok(())
    }

    fn fence_next(&mut self, active: &Active, symptoms: &BTreeMap<i32, Symptom>) -> Result<(), Error> {
        if active.id != self.controller.id || self.unanswered_order.is_some_and(|at| at.elapsed() < ORDER_LIFE) {
            return Ok(());
        }
        let image = &self.metadata.image;
        let suspects = BTreeSet::from_iter(symptoms.keys().copied());
        let opinion = Opinion { peers: &self.peers, accused: &self.accused, suspects: &suspects };
        let Some(broker) = rules::next_to_fence(image, &opinion) else { return Ok(()) };
        let answer = active.quorum.heartbeat(broker, image.broker_epoch(broker), self.metadata.reach.1, true);
        accepted([answer.inspect_err(|_| self.unanswered_order = Some(Instant::now()))?])?;
        if rules::is_waited_for(image, broker) {
            let is_slow = symptoms.get(&broker) == Some(&Symptom::Slow);
            let why = if is_slow { "is far slower than the others" } else { "does not answer" };
            tracing::warn!("broker {broker} {why}, so it is fenced until it recovers");
        }
        Ok(())
    }
}
