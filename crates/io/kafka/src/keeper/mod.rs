//! Keeps one node running, and lets it start only when its disk can do no harm, whatever is on it.
//!
//! Kafka trusts a node to have what it had, and nothing on a disk can show that it does. So every start waits until the
//! disk has been compared with the others, or until they are known to do without it: see [`broker`] and [`controller`].

mod broker;
mod controller;
mod date_watch;
mod demand;
mod full_stop;
mod last_write;
mod manifest;
mod registration;
mod scrubber;
mod testimony;

use std::fs;
use std::net::TcpListener;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::admin::Controllers;
use crate::ending::{Ending, LogMark};
use crate::gate::Gate;
use crate::wire::Wire;
use crate::{Error, Jars, Node, Process, Role, at, disk};

const WAITING_TICK: Duration = Duration::from_millis(100);
const RUNNING_TICK: Duration = Duration::from_millis(250);
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// Longer than a broker tries to register, so that one which keeps giving up does not count as having worked.
const SETTLED_AFTER: Duration = Duration::from_secs(120);
/// After this many in a row, the disk is blamed.
const FAILURES_MAX: u32 = 3;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// What a [`Keeper`] may do besides running its node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mandate {
    /// Format the disk if it is empty.
    pub may_format: bool,
    /// Take over from the member with this id.
    pub replaces: Option<i32>,
    /// At its first start, wait for no comparison with the others, though records may be lost.
    pub leads_anyway: bool,
    /// The settings are known to be right, so a node that refuses to start has a damaged disk.
    pub trusts_settings: bool,
}

/// Runs a node on a thread of its own, and starts it again when it ends. Dropping it kills the node.
pub struct Keeper {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    process: Mutex<Option<Process>>,
    /// Whether that process has been allowed to start.
    is_released: AtomicBool,
    is_stopping: AtomicBool,
    failure: Mutex<Option<Error>>,
}

impl Keeper {
    /// Fails if the disk is empty and may not be formatted.
    pub fn start(node: Node, jars: Jars, mandate: Mandate) -> Result<Self, Error> {
        Self::start_over(Wire::of(&node, &jars), node, jars, mandate)
    }

    pub(crate) fn start_over(wire: Wire, node: Node, jars: Jars, mandate: Mandate) -> Result<Self, Error> {
        let shared = Arc::<Shared>::default();
        let controllers = Controllers::new(wire, node.controllers.clone());
        let mut post =
            Post { node, jars, mandate, controllers, shared: shared.clone(), damage: Damage::None, is_afresh: false };
        post.hold()?;
        let thread = std::thread::spawn(move || {
            let failure = post.run().err();
            *post.shared.failure.lock() = failure;
        });
        Ok(Self { shared, thread: Some(thread) })
    }

    /// The id of the node's process, which it has from before it is allowed to start.
    pub fn pid(&self) -> Option<u32> {
        self.shared.process.lock().as_ref().map(Process::pid)
    }

    pub(crate) fn has_started(&self) -> bool {
        self.shared.is_released.load(Ordering::SeqCst)
    }

    /// Reports, once, that the node will not be started again.
    pub fn check(&self) -> Result<(), Error> {
        if self.thread.as_ref().is_some_and(JoinHandle::is_finished) && !self.shared.is_stopping() {
            let failure = self.shared.failure.lock().take();
            return Err(failure.unwrap_or_else(|| Error::NotReady("the node's keeper has ended".into())));
        }
        Ok(())
    }

    /// Asks the node to hand over whatever it leads and then end for good.
    pub fn ask_to_stop(&self) -> std::io::Result<()> {
        self.shared.is_stopping.store(true, Ordering::SeqCst);
        self.shared.process.lock().as_ref().map_or(Ok(()), Process::ask_to_stop)
    }

    /// Whether it has.
    pub fn has_stopped(&self) -> bool {
        self.shared.ended().is_some() || self.pid().is_none()
    }

    /// Kills the node for good, without waiting for the thread.
    pub fn kill(&self) {
        self.shared.is_stopping.store(true, Ordering::SeqCst);
        *self.shared.process.lock() = None;
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.kill();
        drop(self.thread.take().map(JoinHandle::join));
    }
}

impl Shared {
    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::SeqCst)
    }

    /// How the process ended, if it just has. It is then forgotten, since its id may become a stranger's.
    fn ended(&self) -> Option<ExitStatus> {
        let mut process = self.process.lock();
        let status = process.as_mut()?.ended().ok()??;
        *process = None;
        Some(status)
    }
}

/// What is known to be wrong with the disk.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Damage {
    None,
    /// The log in the folder of this name.
    Log(String),
    /// Something that keeps Kafka from running.
    Disk,
}

/// A run of Kafka that has ended by itself.
struct Run {
    status: ExitStatus,
    lasted: Duration,
    /// Whether the disk was full at about that time, which explains any ending.
    lacked_room: bool,
}

/// Why a running node must be started again.
enum Restart {
    /// The log in the folder of this name is damaged, and the others can replace it.
    Damaged(String),
    /// For the reason given.
    Because(String),
}

/// What a role has to do around one run of Kafka.
trait Duty {
    /// Succeeds when the node may start. [`Error::NotReady`] says what it waits for.
    fn admit(&mut self, post: &mut Post) -> Result<(), Error>;
    /// Whether the node that has just been admitted must wait at a [`Gate`], which [`Self::attend`] opens.
    fn needs_gate(&self) -> bool {
        false
    }
    /// Takes the next step of whatever the running node has to do.
    fn attend(&mut self, post: &mut Post) -> Result<Option<Restart>, Error>;
}

/// What outlasts a run of Kafka.
struct Post {
    node: Node,
    jars: Jars,
    mandate: Mandate,
    controllers: Controllers,
    shared: Arc<Shared>,
    damage: Damage,
    /// Whether a new disk has been tried since Kafka last worked. If that failed too, the disk was not to blame.
    is_afresh: bool,
}

impl Post {
    fn run(&mut self) -> Result<(), Error> {
        let (mut pause, mut failures) = (PAUSE_MIN, 0);
        while !self.shared.is_stopping() {
            let mark = LogMark::new(&self.node.folder);
            let outcome = self.run_once()?.map(|run| (run, mark.ending()));
            // The next process is made at once, so that the node always has one.
            self.hold_when_there_is_room()?;
            let Some((run, Ending { reason, is_final, is_impatience })) = outcome else { continue };
            let Run { status, lasted, lacked_room } = run;

            let reason = if lacked_room { Some("its disk is full".into()) } else { reason };
            let ended = format!("Kafka ended ({status}){}", reason.map(|it| format!(": {it}")).unwrap_or_default());
            let has_lost_identity = self.node.is_formatted() && self.node.disk_id().is_none();
            if is_final && !self.mandate.trusts_settings && !lacked_room && !has_lost_identity {
                return Err(Error::Hopeless(format!("{ended}; see {}", self.node.folder.join("kafka.log").display())));
            }
            if lasted > SETTLED_AFTER {
                (pause, failures, self.is_afresh) = (PAUSE_MIN, 0, false);
            }
            let has_failed = status.code() == Some(1);
            if lacked_room {
                failures = 0;
            } else if has_failed && !is_impatience && TcpListener::bind(self.node.address()).is_ok() {
                failures += 1;
                if failures >= FAILURES_MAX && !self.is_afresh {
                    self.damage = Damage::Disk;
                }
            }
            // The controllers may count it as a member already, and the cluster would go on a broker short, unnoticed.
            tracing::warn!("{}: {ended}; starting it again in {pause:?}", self.name());
            self.rest(pause);
            pause = if has_failed { PAUSE_MAX.min(pause * 2) } else { PAUSE_MIN };
        }
        Ok(())
    }

    fn rest(&self, pause: Duration) {
        let began = Instant::now();
        while began.elapsed() < pause && !self.shared.is_stopping() {
            std::thread::sleep(WAITING_TICK);
        }
    }

    /// Gives nothing unless Kafka got as far as running, and was not ended from here.
    fn run_once(&mut self) -> Result<Option<Run>, Error> {
        let mut duty: Box<dyn Duty> = match self.node.role() {
            Role::Broker => Box::new(broker::Broker::new(self)),
            Role::Controller => Box::<controller::Controller>::default(),
        };
        let (mut complained, mut started) = (Instant::now(), None::<Instant>);
        let mut seen_full = None;
        while !self.shared.is_stopping() {
            let ended = self.shared.ended();
            let is_full = if ended.is_some() { self.node.is_full() } else { disk::is_short(&self.node.data()) };
            seen_full = is_full.then(Instant::now).or(seen_full);
            // Room may have been made between a write's failure and what comes of it.
            let lacked_room = seen_full.is_some_and(|seen| seen.elapsed() < SETTLED_AFTER);
            if let Some(status) = ended {
                return Ok(started.map(|started| Run { status, lasted: started.elapsed(), lacked_room }));
            }
            let outcome = match started {
                None => {
                    let released = duty.admit(self).and_then(|()| self.release(duty.needs_gate()));
                    released.map(|()| started = Some(Instant::now()))
                }
                Some(_) => match duty.attend(self) {
                    // A write that found no room leaves part of a record, which Kafka cuts off as it starts.
                    Ok(Some(Restart::Damaged(_))) if lacked_room => {
                        tracing::warn!("{} must start again: its disk has been full", self.name());
                        break;
                    }
                    Ok(Some(Restart::Damaged(log))) => {
                        tracing::warn!("{}: its copy of {log} is damaged; it will fetch another", self.name());
                        self.damage = Damage::Log(log);
                        break;
                    }
                    Ok(Some(Restart::Because(why))) => {
                        tracing::warn!("{} must start again: {why}", self.name());
                        break;
                    }
                    outcome => outcome.map(drop),
                },
            };
            let outcome = outcome.map_err(|error| match error {
                Error::Io { .. } | Error::Tool { .. } if error.is_for_lack_of_room() || self.node.is_full() => {
                    Error::NotReady(format!("its disk is full: {error}"))
                }
                error => error,
            });
            match outcome {
                Ok(()) => complained = Instant::now(),
                Err(Error::NotReady(why)) if complained.elapsed() > COMPLAINT_INTERVAL => {
                    let doing = if started.is_some() { "is held up" } else { "waits to start" };
                    tracing::warn!("{} {doing}: {why}", self.name());
                    complained = Instant::now();
                }
                Err(Error::NotReady(why)) => tracing::debug!("{}: {why}", self.name()),
                Err(error) if started.is_some() => tracing::warn!("{}: {error}", self.name()),
                Err(error) => return Err(error),
            }
            std::thread::sleep(if started.is_some() { RUNNING_TICK } else { WAITING_TICK });
        }
        Ok(None)
    }

    fn hold_when_there_is_room(&mut self) -> Result<(), Error> {
        loop {
            match self.hold() {
                Err(error) if error.is_for_lack_of_room() => tracing::warn!("{} waits to start: {error}", self.name()),
                outcome => return outcome,
            }
            self.rest(PAUSE_MAX);
        }
    }

    /// Kills any process that the node has, and makes the next.
    fn hold(&mut self) -> Result<(), Error> {
        let mut process = self.shared.process.lock();
        if !self.shared.is_stopping() {
            *process = None;
            self.shared.is_released.store(false, Ordering::SeqCst);
            if !self.mandate.may_format {
                self.node.require_disk()?;
            }
            *process = Some(self.node.hold(&self.jars)?);
        }
        Ok(())
    }

    fn release(&mut self, is_gated: bool) -> Result<(), Error> {
        self.node.require_disk()?;
        if is_gated {
            // A full disk must not keep this broker from its part in an election.
            _ = Gate::install(&self.node.log_settings())
                .inspect_err(|error| tracing::warn!("{}: {error}", self.name()));
        }
        self.mandate.may_format = false;
        // Whatever is still wrong will be found again.
        self.damage = Damage::None;
        if let Some(process) = self.shared.process.lock().as_mut() {
            process.release(is_gated);
            self.shared.is_released.store(true, Ordering::SeqCst);
        }
        let log = self.node.folder.join("kafka.log");
        tracing::info!("{} is starting on {}, and logs to {}", self.name(), self.node.address(), log.display());
        Ok(())
    }

    /// Moves the data aside and formats the disk anew. The others must have all that it had.
    fn start_afresh(&mut self) -> Result<(), Error> {
        let (data, aside) = (self.node.data(), self.node.folder.join("damaged"));
        if self.node.is_full() {
            return Err(Error::NotReady("its disk is full".into()));
        }
        tracing::warn!("{} starts afresh, and leaves its damaged data in {}", self.name(), aside.display());
        if aside.exists() {
            fs::remove_dir_all(&aside).map_err(at(&aside))?;
        }
        fs::rename(&data, &aside).map_err(at(&data))?;
        // A format that fails is tried again as that of an empty disk.
        (self.damage, self.is_afresh, self.mandate.may_format) = (Damage::None, true, true);
        self.node.format(&self.jars, false)
    }

    fn note_taken_over(&mut self) {
        if let Some(lost) = self.mandate.replaces.take() {
            tracing::info!("{} has taken over from {lost}", self.name());
        }
    }

    fn name(&self) -> String {
        format!("{} {}", self.node.role().name(), self.node.id)
    }
}
