//! One log of one voter at work: the tasks that give a [`Node`] its time, its disk and its network.
//!
//! Whatever arrives goes into the node at once, under a lock. Sending and writing are tasks of their own, so each takes
//! all that has gathered since its last turn, and neither waits for the other.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use event_listener::Event;
use fastrand::Rng;
use futures::future::{join, join5};
use parking_lot::Mutex;
use tidewater_host::{Disk, DiskError, LogName, Network, RETRY_PAUSE, Runtime, race};
use tidewater_model::Position;

use crate::config::Config;
use crate::node::Node;
use crate::rules::{Anchoring, PATIENCE_TICKS, Standing};
use crate::status::{Room, Status};
use crate::store::{Store, log_name};
use crate::wire::{Answer, Call, Request};

/// How long a read waits for a record.
pub const POLL_TIME: Duration = Duration::from_secs(1);
const READ_BYTES: u64 = 1 << 20;
const REOPEN_PAUSE: Duration = Duration::from_millis(500);
/// From the beginning of one round of several updates to the next, at least.
const REST_TIME: Duration = Duration::from_millis(1);
const ABSENCE_TICKS: u32 = 2 * PATIENCE_TICKS as u32;
const ROOM_TICKS: u32 = 10;

pub struct Group {
    pub config: Arc<Config>,
    pub log: LogName,
    pub runtime: Arc<dyn Runtime>,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
    /// Or why there is none.
    node: Mutex<Result<Node, String>>,
    may_found: AtomicBool,
    /// No client may have the records from here on deleted.
    pub trim_limit: AtomicU64,
    /// The voter's other log, if it runs both.
    pub sibling: OnceLock<Weak<Group>>,
    /// The first positions of the segments that are known to be damaged.
    pub damaged: Mutex<BTreeSet<Position>>,
    pub found_damage: Event,
    has_messages: Event,
    has_batch: Event,
    has_trimmed: Event,
    wants_frames: Event,
    has_records: Event,
    is_resting: Event,
}

impl Group {
    pub fn new(
        config: Arc<Config>,
        log: LogName,
        runtime: Arc<dyn Runtime>,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
    ) -> Self {
        Self {
            config,
            log,
            runtime,
            network,
            disk,
            node: Mutex::new(Err("it is reading its disk".into())),
            may_found: AtomicBool::new(false),
            trim_limit: AtomicU64::new(Position::MAX),
            sibling: OnceLock::new(),
            damaged: Mutex::default(),
            found_damage: Event::new(),
            has_messages: Event::new(),
            has_batch: Event::new(),
            has_trimmed: Event::new(),
            wants_frames: Event::new(),
            has_records: Event::new(),
            is_resting: Event::new(),
        }
    }

    /// Uses the node, if there is one, and wakes whoever has something to do after that.
    pub fn with<R>(&self, use_node: impl FnOnce(&mut Node) -> R) -> Option<R> {
        let mut guard = self.node.lock();
        let node = guard.as_mut().ok()?;
        let committed = node.committed();
        let result = use_node(node);
        let news = [
            (&self.has_messages, node.has_messages()),
            (&self.has_batch, node.store().has_batch()),
            (&self.has_trimmed, node.store().has_trimmed()),
            (&self.wants_frames, node.store().wanted().get().is_some()),
            (&self.has_records, node.committed() > committed),
            (&self.is_resting, node.is_resting()),
        ];
        drop(guard);
        news.into_iter().filter(|(_, is_due)| *is_due).for_each(|(event, _)| _ = event.notify(usize::MAX));
        Some(result)
    }

    /// Waits until `check` returns something. It is asked again at each `event`.
    async fn until<R>(&self, event: &Event, mut check: impl FnMut(&mut Node) -> Option<R>) -> R {
        loop {
            let listener = event.listen();
            if let Some(result) = self.with(&mut check).flatten() {
                return result;
            }
            listener.await;
        }
    }

    /// After a failed write nothing is known of the files, so the voter starts again from them.
    pub async fn run(&self, seed: u64) {
        let mut random = Rng::with_seed(seed);
        loop {
            let Err(error) = self.run_once(random.u64(1..)).await;
            // Whatever its folder holds from now on, this cluster is not new.
            if self.with(|node| node.origin()).is_some_and(|origin| origin != 0) {
                self.may_found.store(false, Ordering::SeqCst);
            }
            // A longer log that can never lead would keep voters in doubt waiting for good. So they get time without it.
            let is_waited_for = self.with(|node| node.is_waited_for()) == Some(true);
            let problem = format!("its disk fails: {error}");
            if std::mem::replace(&mut *self.node.lock(), Err(problem.clone())).err() != Some(problem) {
                tracing::error!("the voter of the {} log cannot use its disk: {error}", log_name(self.log));
            }
            self.runtime.sleep(if is_waited_for { self.config.tick * ABSENCE_TICKS } else { REOPEN_PAUSE }).await;
        }
    }

    async fn run_once(&self, start: u64) -> Result<Infallible, DiskError> {
        let mut store = Store::open(&*self.disk, self.log, &self.config, start).await?;
        // Twice, so that both of the summary's files have their room, and neither is older than this start.
        for _ in 0..2 {
            store.save_again();
            store.begin_batch().expect("there is a summary to save").write(&*self.disk).await?;
            store.end_batch();
        }
        let mut node = Node::new(self.config.clone(), self.log, store, start);
        node.set_free_bytes(self.disk.free_bytes().await?);
        *self.node.lock() = Ok(node);

        let rest = async {
            join5(
                join(self.send(), self.time_rests()),
                self.watch_room(),
                self.recall_for_followers(),
                self.scrub(),
                self.mend(),
            )
            .await;
            unreachable!("none of them ends")
        };
        // Messages go first, so that the followers' syncs begin no later than the leader's.
        race(race(rest, self.tick()), race(self.write(), self.remove_trimmed())).await
    }

    async fn remove_trimmed(&self) -> Result<Infallible, DiskError> {
        loop {
            self.disk.remove(&self.until(&self.has_trimmed, |node| node.store_mut().take_trimmed()).await).await?;
        }
    }

    async fn write(&self) -> Result<Infallible, DiskError> {
        loop {
            self.until(&self.has_batch, Node::begin_batch).await.write(&*self.disk).await?;
            self.with(Node::end_batch);
        }
    }

    async fn send(&self) {
        loop {
            let messages =
                self.until(&self.has_messages, |node| node.has_messages().then(|| node.take_messages())).await;
            messages.iter().for_each(|(to, envelope)| self.network.send(to, envelope.encode()));
        }
    }

    async fn time_rests(&self) {
        loop {
            self.until(&self.is_resting, |node| node.is_resting().then_some(())).await;
            self.runtime.sleep(REST_TIME).await;
            self.with(Node::end_rest);
        }
    }

    async fn tick(&self) -> Result<Infallible, DiskError> {
        let tick = self.config.tick;
        loop {
            let due = self.runtime.now() + tick;
            self.runtime.sleep(tick).await;
            let late_ticks = self.runtime.now().saturating_sub(due).div_duration_f32(tick) as u64;
            let may_found = self.may_found.load(Ordering::SeqCst) && self.is_founding_in_order();
            self.with(|node| {
                node.set_may_found(may_found);
                node.tick(late_ticks);
            });
            if self.with(|node| node.has_gone_back()) == Some(true) {
                self.disk.set_note(log_name(self.log), &[]);
                return Err(DiskError("the machine has been put back to an earlier state".into()));
            }
        }
    }

    /// The update log is founded first. So beside a control log, one that is empty has been lost, whatever the store says.
    fn is_founding_in_order(&self) -> bool {
        let Some(sibling) = self.sibling.get().and_then(Weak::upgrade) else { return true };
        let is_in_order = |other: &Node| match self.log {
            LogName::Updates => other.origin() == 0 && other.store().last() == 0,
            LogName::Control => other.origin() != 0,
        };
        sibling.node.lock().as_ref().is_ok_and(is_in_order)
    }

    async fn watch_room(&self) {
        loop {
            self.runtime.sleep(self.config.tick * ROOM_TICKS).await;
            if let Ok(free_bytes) = self.disk.free_bytes().await {
                self.with(|node| node.set_free_bytes(free_bytes));
            }
        }
    }

    async fn recall_for_followers(&self) {
        loop {
            let position = self.until(&self.wants_frames, |node| node.store().wanted().take()).await;
            if self.frames_from(position, 1).await.is_ok() {
                self.with(Node::resume_sending);
            } else {
                self.runtime.sleep(RETRY_PAUSE).await;
            }
        }
    }

    pub fn allow_founding(&self) {
        self.may_found.store(true, Ordering::SeqCst);
    }

    pub fn status(&self) -> Status {
        let mut status = match &*self.node.lock() {
            Ok(node) => node.status(),
            Err(problem) => self.status_without_disk(problem),
        };
        if let Some(first) = self.damaged.lock().first() {
            status
                .problem
                .get_or_insert_with(|| format!("its segment from position {first} is damaged, and not yet mended"));
        }
        status
    }

    fn status_without_disk(&self, problem: &str) -> Status {
        Status {
            seat: self.config.seat,
            address: self.config.seats[self.config.seat].clone(),
            zone: self.config.zone.clone(),
            origin: 0,
            standing: Standing::InDoubt,
            anchoring: Anchoring::Unknown,
            awaits_newer_log: false,
            spare_bytes: 0,
            room: Room::Ample,
            is_filling: false,
            term: 0,
            leader: None,
            is_in_office: false,
            first: 1,
            committed: 0,
            last: 0,
            bytes: 0,
            problem: Some(problem.into()),
            refusal: None,
            peers: Vec::new(),
        }
    }

    pub async fn answer(&self, Call { origin, request, .. }: Call) -> Answer {
        let own = self.with(|node| node.origin()).unwrap_or(0);
        let answer = match request {
            Request::Status => Some(Answer::Status(Box::new(self.status()))),
            Request::Vouch => self.with(|node| node.vouch().map_or_else(Answer::Refused, |()| Answer::Done)),
            _ if own == 0 => None,
            _ if origin != 0 && origin != own => Some(Answer::Foreign),
            Request::Trim { before } if before > self.trim_limit.load(Ordering::SeqCst) => None,
            Request::Trim { before } => self.with(|node| node.trim(before)),
            Request::Append(append) => match self.with(|node| node.append(append)) {
                Some(answer) => answer.await.ok(),
                None => None,
            },
            Request::Fetch { after } => Some(self.read(own, after).await),
            Request::Read { after } if self.with(|node| node.serves_readers()) == Some(true) => {
                let has_more = self.until(&self.has_records, |node| (node.committed() > after).then_some(()));
                self.runtime.within(POLL_TIME, has_more).await;
                Some(self.read(own, after).await)
            }
            Request::Read { .. } => None,
        };
        answer.unwrap_or(Answer::Elsewhere)
    }

    async fn read(&self, origin: u64, after: Position) -> Answer {
        match self.with(|node| node.committed()) {
            Some(committed) if committed <= after => Answer::Records { origin, frames: Vec::new(), committed },
            Some(committed) => match self.frames_from(after + 1, READ_BYTES).await {
                Ok(frames) => Answer::Records { origin, frames, committed },
                Err(answer) => answer,
            },
            None => Answer::Elsewhere,
        }
    }
}
