//! What the clients have in common: the gateways, the history, and how far things have come.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::Sender;
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use tidewater_model::{Source, Time};

use super::Plan;
use super::clock::Clock;
use super::http::Gateway;
use super::load::Load;
use super::writer::SentUpdates;
use crate::Judge;
use crate::Scoring;
use crate::history::{Answer, Attempt, BatchName, Event, Failure, Micros, Question, Read, Tag};

/// While this many events wait for the judge, no export is added to them.
const BACKLOG_MAX: usize = 200;

/// How far a recording has come. Tests wait on these figures, rather than on the time.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The greatest position acknowledged.
    pub acknowledged: u64,
    /// How many writes got 429.
    pub throttled: usize,
    /// For each writer, the position of its latest acknowledged batch.
    pub written: Vec<u64>,
    /// For each gateway, the greatest cutoff that it has answered from.
    pub cutoffs: Vec<u64>,
    /// The cutoff of the latest export of all tables.
    pub exported: u64,
    /// How many vertices have moved, by the latest status.
    pub moves: u64,
    /// The first few violations of each check, so far.
    pub violations: Vec<String>,
}

impl Progress {
    /// Whether a position has been exported, and seen on every gateway.
    pub fn has_shown(&self, position: u64) -> bool {
        self.exported >= position && self.cutoffs.iter().all(|&cutoff| cutoff >= position)
    }
}

pub struct RecorderState {
    plan: Plan,
    gateways: Vec<Gateway>,
    load: Load,
    /// One for each writer.
    sources: Vec<Source>,
    clock: Mutex<Clock>,
    relay_lock: Mutex<()>,
    sent_updates: Mutex<SentUpdates>,
    /// The batch that was acknowledged last, and its position.
    latest: Mutex<(BatchName, u64)>,
    progress: Mutex<Progress>,
    events: Sender<Event>,
    backlog: AtomicUsize,
    started: Instant,
    writing: AtomicBool,
    closing_cutoff: OnceLock<u64>,
    over: AtomicBool,
}

impl RecorderState {
    pub fn new(
        plan: Plan,
        gateways: Vec<Gateway>,
        scoring: Scoring,
        window: Option<u32>,
        now: Time,
        events: Sender<Event>,
    ) -> Self {
        let run = fastrand::u64(..);
        let source = |writer| Source::new(format!("checker:{run:x}:{writer}")).expect("a valid name");
        Self {
            load: Load {
                run,
                subscribers: plan.subscribers,
                writers: plan.writers,
                window,
                has_rings: scoring == Scoring::Suspicion,
            },
            sources: (0..plan.writers).map(source).collect(),
            clock: Mutex::new(Clock::new(now, plan.writers)),
            relay_lock: Mutex::default(),
            sent_updates: Mutex::default(),
            latest: Mutex::default(),
            progress: Mutex::new(Progress {
                written: vec![0; plan.writers],
                cutoffs: vec![0; gateways.len()],
                ..Progress::default()
            }),
            events,
            backlog: AtomicUsize::new(0),
            started: Instant::now(),
            writing: AtomicBool::new(true),
            closing_cutoff: OnceLock::new(),
            over: AtomicBool::new(false),
            plan,
            gateways,
        }
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn gateways(&self) -> &[Gateway] {
        &self.gateways
    }

    pub fn load(&self) -> &Load {
        &self.load
    }

    pub fn sources(&self) -> &[Source] {
        &self.sources
    }

    pub fn progress(&self) -> Progress {
        self.progress.lock().clone()
    }

    pub fn latest_acknowledged(&self) -> (BatchName, u64) {
        *self.latest.lock()
    }

    /// The time for the calls of a writer's next batch.
    pub fn next_time(&self, writer: usize) -> Time {
        self.clock.lock().next(writer)
    }

    /// The right to change relayed edges and flags, unless another writer has it.
    pub fn try_lock_relayed(&self) -> Option<MutexGuard<'_, ()>> {
        self.relay_lock.try_lock()
    }

    pub fn sent_updates(&self) -> MutexGuard<'_, SentUpdates> {
        self.sent_updates.lock()
    }

    pub fn now(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros
    }

    pub fn record(&self, event: Event) {
        self.backlog.fetch_add(1, SeqCst);
        // The judge leaves only after the end.
        drop(self.events.send(event));
    }

    pub fn acknowledged(&self, name: BatchName, position: u64) {
        *self.latest.lock() = (name, position);
        self.progress.lock().written[name.writer] = position;
    }

    /// Sends a gateway some updates, once.
    pub fn write(&self, gateway: usize, csv: &str, spoiled: bool) -> Attempt {
        let position = self.gateways[gateway].write(csv);
        let mut progress = self.progress.lock();
        progress.acknowledged = progress.acknowledged.max(*position.as_ref().unwrap_or(&0));
        progress.throttled += usize::from(matches!(position, Err(Failure::Refused { status: 429, .. })));
        Attempt { gateway, spoiled, position }
    }

    /// Asks a gateway, and records how it went.
    pub fn read(&self, gateway: usize, question: Question, at_least: Option<Tag>) -> Option<Tag> {
        let asked = self.now();
        let answer = self.gateways[gateway].read(question, at_least);
        let (has_floor, at_least) = (at_least.is_some(), at_least.unwrap_or_default());
        let read = Read { gateway, asked, answered: self.now(), at_least, has_floor, question, answer };
        if let Ok((tag, answer)) = &read.answer {
            let mut progress = self.progress.lock();
            progress.cutoffs[gateway] = progress.cutoffs[gateway].max(tag.cutoff);
            match answer {
                Answer::Tables(_) => progress.exported = tag.cutoff,
                Answer::Status { moves, .. } => progress.moves = *moves,
                _ => {}
            }
        }
        let tag = read.tag();
        self.record(Event::Read(read));
        tag
    }

    pub fn judged(&self, judge: &Judge) {
        self.backlog.fetch_sub(1, SeqCst);
        let mut progress = self.progress.lock();
        let known = progress.violations.len();
        progress.violations.extend(judge.violations()[known..].iter().map(|(check, what)| format!("{check}: {what}")));
    }

    pub fn judge_is_behind(&self) -> bool {
        self.backlog.load(SeqCst) > BACKLOG_MAX
    }

    pub fn is_writing(&self) -> bool {
        self.writing.load(SeqCst)
    }

    pub fn stop_writing(&self) {
        self.writing.store(false, SeqCst);
    }

    /// Asks for a last export, of everything acknowledged, and gives the cutoff that it needs.
    pub fn close(&self) -> u64 {
        *self.closing_cutoff.get_or_init(|| self.progress.lock().acknowledged)
    }

    pub fn closing_cutoff(&self) -> Option<u64> {
        self.closing_cutoff.get().copied()
    }

    pub fn is_over(&self) -> bool {
        self.over.load(SeqCst)
    }

    pub fn stop(&self) {
        self.stop_writing();
        self.over.store(true, SeqCst);
    }
}
