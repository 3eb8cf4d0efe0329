//! Reading results, for a gateway: always from one completed superstep, and never from an earlier one than before.
//!
//! A reader starts by learning the last superstep that was ever declared, and answers from nothing older, so not even
//! its own restart can take it back. After that its floor is whatever it last answered from.
//!
//! All replicas share that one floor. A question goes to the one that is ahead, and if that is silent, to any other as
//! soon as it has passed the floor.

mod advance;
mod clocks;
mod cluster_clock;
mod pin;
mod replica;
mod view;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{join, join_all, pending, select_ok};
use serde::de::DeserializeOwned;
use tidewater_host::{Host, LogError};
use tidewater_model::{Position, Rank, Record, Superstep, Time, VertexId};
use tidewater_programs::Row;

pub use self::clocks::WrongClock;
use self::cluster_clock::ClusterClock;
pub use self::cluster_clock::Present;
pub use self::pin::{Pages, Pin};
use self::view::{ReplicaView, View};
use crate::calls::ask_all;
use crate::control::Numbering;
use crate::protocol::ToWorker;
use crate::semaphore::Semaphore;
use crate::tasks::{Task, race};
use crate::{
    Control, ControlError, ControlState, Crossings, Declaration, Intent, Layout, REPLICAS_MAX, SharedStore,
    SourceBudgets, SourcePage, SourceReport, Stamp, Summary, Threshold, Verdict, VertexResult,
};

const READ_LIMIT: Duration = Duration::from_secs(1);
const READ_RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A replica that has not answered by now may have lost a machine, so the others are asked too.
const SWITCH_DELAY: Duration = Duration::from_millis(50);
/// A feed of alerts leaves its replica once that has told nothing for this long, though another has a later cutoff.
const FEED_LAG_MAX: Duration = Duration::from_secs(1);
/// Requests for pins that one leader has yet to answer, whether or not anyone still wants them.
const PIN_REQUESTS_MAX: usize = 16;

/// How recent an answer must be.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wanted {
    /// Its least superstep.
    pub min_superstep: Superstep,
    /// Its least cutoff.
    pub min_cutoff: Position,
    /// How long to wait for such a superstep, or for the workers that have it.
    pub wait: Duration,
}

impl Wanted {
    fn is_met_by(&self, stamp: Stamp) -> bool {
        stamp.superstep >= self.min_superstep && stamp.cutoff >= self.min_cutoff
    }
}

/// Something read from one completed superstep.
#[derive(Clone, Debug)]
pub struct Answer<T> {
    /// The superstep.
    pub stamp: Stamp,
    /// The programs and workers that it had.
    pub layout: Arc<Layout>,
    /// What was read.
    pub value: T,
}

/// Why there is no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The wait ran out before there was a superstep as recent as was wanted.
    #[error("no superstep that recent has completed yet")]
    NotYet,
    /// The workers that have the answer did not give it.
    #[error("the workers that hold these results cannot be reached, or are recovering")]
    Unavailable,
    /// A worker no longer holds the pinned superstep.
    #[error("a worker has let go of this superstep, because it restarted or its memory is short")]
    PinLost,
    /// The cluster does not run this program.
    #[error("this cluster does not run the program \"{0}\"")]
    UnknownProgram(String),
}

/// One gateway's way of reading. Clones share its floor.
///
/// ```
/// use std::time::Duration;
/// use tidewater_engine::{Reader, Wanted, example_cluster};
/// use tidewater_model::{Batch, Change, Edge, Record, Source};
///
/// let cluster = example_cluster(3);
/// let host = cluster.host();
/// let insert = Change::Insert(Edge { src: 1, dst: 2, weight: 1, time: 0 });
/// let record = Record::Batch(Batch::numbered(Source::new("example")?, 0, [insert]));
/// let position = cluster.block_on(host.updates.append(record.encode()))?;
///
/// // To read one's own write, ask for a superstep whose cutoff has reached it.
/// let reader = cluster.block_on(Reader::connect(host))?;
/// let wanted = Wanted { min_cutoff: position, wait: Duration::from_secs(10), ..Wanted::default() };
/// let answer = cluster.block_on(reader.vertex(2, wanted))?;
/// assert_eq!((answer.stamp.vertices, answer.value.map(|vertex| vertex.id)), (2, Some(2)));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Reader(Arc<ReaderState>);

struct ReaderState {
    host: Host,
    control: Control,
    store: SharedStore,
    first_floor: Declaration,
    view: Arc<View>,
    clock: Arc<ClusterClock>,
    pin_requests: [Semaphore; REPLICAS_MAX],
    /// They keep `view` and `clock` up to date.
    _tasks: [Task; 2],
}

impl Reader {
    /// Waits, through any outage, until it has caught up with the control log.
    pub async fn connect(host: Host) -> Result<Self, ControlError> {
        let control = Control::connect(&host).await?;
        let first_floor = control.read(|state| state.declared);
        let (view, clock) = (Arc::new(View::new(first_floor.superstep)), Arc::new(ClusterClock::new(&host, &control)));
        let _tasks = [
            Task::spawn(&*host.runtime, follow_replicas(host.clone(), control.clone(), Arc::clone(&view))),
            Task::spawn(&*host.runtime, Arc::clone(&clock).keep_reading()),
        ];
        let (store, pin_requests) =
            (SharedStore::following(&host, &control), std::array::from_fn(|_| Semaphore::new(PIN_REQUESTS_MAX)));
        Ok(Self(Arc::new(ReaderState { host, control, store, first_floor, view, clock, pin_requests, _tasks })))
    }

    /// The control log: the settings, whether the cluster has halted, and the operators' orders.
    pub fn control(&self) -> &Control {
        &self.0.control
    }

    /// The store, for imports. What is put there is in the store that the workers read.
    pub fn store(&self) -> &SharedStore {
        &self.0.store
    }

    /// The newest summary that has come, without waiting. It is for gauges and back-pressure: unlike an answer, it may
    /// be older than something already read.
    pub fn latest(&self) -> Option<Answer<Arc<Summary>>> {
        self.0.view.latest().map(ReplicaView::into_summary)
    }

    /// The same for one replica, unless that is from before anything that this reader may answer from.
    pub fn latest_of(&self, replica: usize) -> Option<Answer<Arc<Summary>>> {
        let (latest, first) = (self.0.view.of(replica)?.into_summary(), self.0.first_floor);
        // One of several can be asked to pass a number whose cutoff it has.
        let can_pass = latest.layout.epoch.replicas > 1 && latest.stamp.cutoff >= first.cutoff;
        (can_pass || latest.stamp.superstep >= first.superstep).then_some(latest)
    }

    /// A superstep's figures.
    pub async fn summary(&self, wanted: Wanted) -> Result<Answer<Arc<Summary>>, ReadError> {
        let recent = race(self.0.view.recent_summary(wanted), self.hasten(wanted));
        self.0.host.runtime.within(wanted.wait, recent).await.ok_or(ReadError::NotYet)
    }

    /// One vertex's results; `None` if it is not in the graph. This works through the loss of any one machine.
    pub async fn vertex(&self, id: VertexId, wanted: Wanted) -> Result<Answer<Option<VertexResult>>, ReadError> {
        let question = |replica: &ReplicaView| {
            Ok((replica.layout().epoch.homes().of(id), ToWorker::Vertex { proof: replica.proof(), id }))
        };
        self.read(wanted, question).await
    }

    /// The summaries of a program's highest-ranked groups. This too works through the loss of any one machine.
    pub async fn ranking(&self, program: &str, limit: usize, wanted: Wanted) -> Result<Answer<Vec<Row>>, ReadError> {
        let question = |replica: &ReplicaView| {
            let program = replica.layout().program(program).ok_or_else(|| ReadError::UnknownProgram(program.into()))?;
            Ok((replica.layout().epoch.ranking_home(), ToWorker::Ranking { proof: replica.proof(), program, limit }))
        };
        self.read(wanted, question).await
    }

    /// Waits for a superstep later than `after`, and gives the crossings since, as far as the homes still know them.
    /// This needs every home, so it fails in a recovery.
    ///
    /// Replicas end their supersteps at different cutoffs, so one's crossings do not follow on from another's. They
    /// come from the replica that `after` is of. If that falls silent, the answer is a gap that ends in another.
    ///
    /// The threshold is chosen by layout, since a program's number can change with the epoch.
    pub async fn crossings(
        &self,
        after: Superstep,
        wanted: Wanted,
        threshold: impl FnOnce(&Layout) -> Result<Threshold, ReadError>,
    ) -> Result<Crossings, ReadError> {
        let wanted = Wanted { min_superstep: wanted.min_superstep.max(after.saturating_add(1)), ..wanted };
        let (runtime, view, replicas) = (&self.0.host.runtime, &self.0.view, self.replicas().len());
        if replicas == 1 {
            return self.crossings_in(self.recent(wanted, runtime.now()).await?, after, threshold).await;
        }
        let own = Numbering::replica_of(after, replicas);
        let following = async {
            let replica = runtime.within(wanted.wait, view.reached(own, wanted)).await.ok_or(ReadError::NotYet)?;
            let outcome = self.crossings_in(replica, after, threshold).await;
            if outcome == Err(ReadError::Unavailable) {
                // Long enough to leave it, if another has gone further.
                runtime.sleep(FEED_LAG_MAX * 3 / 2).await;
            }
            outcome
        };
        let leaving = async {
            let cutoff = self.0.control.read(|state| state.numbering.cutoff_of(after));
            view.another_past(own, cutoff).await;
            runtime.sleep(FEED_LAG_MAX).await;
            let through = view.another_past(own, cutoff).await;
            Ok(Crossings { after: through, through, crossings: Vec::new() })
        };
        race(following, leaving).await
    }

    async fn crossings_in(
        &self,
        replica: ReplicaView,
        after: Superstep,
        threshold: impl FnOnce(&Layout) -> Result<Threshold, ReadError>,
    ) -> Result<Crossings, ReadError> {
        // The number of replicas may just have changed.
        if Numbering::replica_of(after, replica.layout().epoch.replicas) != replica.number() {
            return Err(ReadError::Unavailable);
        }
        let host = &self.0.host;
        let request = ToWorker::Crossings { proof: replica.proof(), threshold: threshold(replica.layout())?, after };
        let epoch = &replica.layout().epoch;
        let answers = ask_all(host, &epoch.addresses(0..epoch.members.len()), &request, READ_LIMIT * 5).await;
        let answers: Option<_> = answers.into_iter().map(Option::flatten).collect();
        let crossings = answers.and_then(Crossings::merge).ok_or(ReadError::Unavailable)?;
        // A gap may end beyond the newest superstep that this reader has heard of, and nothing later may seem earlier.
        self.0.view.raise_floor(crossings.through);
        Ok(crossings)
    }

    /// Has the workers run a superstep, and keep it.
    pub async fn pin(&self, wanted: Wanted) -> Result<Pin, ReadError> {
        self.pin_any(self.replicas(), wanted, false).await
    }

    /// Like [`Reader::pin`], but that superstep is computed from scratch, as a check on the incremental ones.
    pub async fn pin_full_run(&self, wanted: Wanted) -> Result<Pin, ReadError> {
        // A full run holds up the replica that makes it, so it is asked of one that has just shown that it works.
        let replica = if self.replicas().len() > 1 { self.pin(wanted).await?.layout().epoch.replica } else { 0 };
        self.pin_any(replica..replica + 1, wanted, true).await
    }

    /// Whether a write may be made, as of `position` or later. The leader answers as soon as it has read that far,
    /// without waiting for the superstep.
    pub async fn judge(
        &self,
        intent: Intent,
        budgets: SourceBudgets,
        position: Position,
        wait: Duration,
    ) -> Result<Verdict, ReadError> {
        Ok(self.ask_leader(ToWorker::Judge { position, intent, budgets }, wait).await?.1)
    }

    /// A page of the list of sources, and the position that it is as of: this one or a later one.
    pub async fn sources(
        &self,
        page: SourcePage,
        position: Position,
        wait: Duration,
    ) -> Result<(Position, Vec<SourceReport>), ReadError> {
        self.ask_leader(ToWorker::Sources { position, page }, wait).await
    }

    /// `None` if the cluster has not started, or has a window and too few clocks that agree, even after `wait`.
    pub async fn present(&self, wait: Duration) -> Option<Present> {
        self.0.host.runtime.within(wait, self.0.clock.present()).await?
    }

    /// The time that the cluster's clocks agree on, if they do.
    pub fn agreed_time(&self) -> Option<Time> {
        self.0.clock.agreed_time()
    }

    /// Which of the workers, the active coordinator and this node differ from it.
    pub fn wrong_clocks(&self) -> Vec<WrongClock> {
        self.0.clock.wrong_clocks()
    }

    /// To be called when an insert is refused for want of memory. It moves the window on in the insert's stead, no
    /// faster than real time and never past the present.
    pub async fn advance_window(&self) -> Result<(), LogError> {
        let due = self.latest().filter(|latest| latest.value.is_memory_full).and_then(|latest| {
            self.0.clock.next_stream_time(latest.value.stream_time.time, latest.layout.epoch.settings.window?)
        });
        match due {
            Some(time) => self.0.host.updates.append(Record::Advance(time).encode()).await.map(drop),
            None => Ok(()),
        }
    }

    /// Waits for a recent enough superstep, for what is left of the wait of a request that `began` then.
    async fn recent(&self, wanted: Wanted, began: Duration) -> Result<ReplicaView, ReadError> {
        let runtime = &self.0.host.runtime;
        let limit = (began + wanted.wait).saturating_sub(runtime.now());
        runtime.within(limit, race(self.0.view.recent(wanted), self.hasten(wanted))).await.ok_or(ReadError::NotYet)
    }

    /// Runs beside a wait for a superstep, and never ends. The replica that declared it may never complete it, so after
    /// a while the others are asked to pass it. An undeclared one is left alone, or long polls would drive supersteps.
    async fn hasten<T>(&self, wanted: Wanted) -> T {
        if self.replicas().len() > 1 {
            let superstep = self.0.view.with_floor(wanted).min_superstep;
            if self.0.control.until(|state| (state.declared.superstep >= superstep).then_some(())).await.is_ok() {
                self.0.host.runtime.sleep(SWITCH_DELAY).await;
                self.0.view.need(superstep);
            }
        }
        pending().await
    }

    fn replicas(&self) -> Range<usize> {
        self.0.control.read(ControlState::replica_numbers)
    }

    /// The first answer from any replica. All but `first` are asked only after a while.
    async fn first_answer<T, Asking: Future<Output = Option<T>>>(
        &self,
        first: usize,
        ask: impl Fn(usize) -> Asking,
    ) -> Option<T> {
        let others = self.replicas().filter(|&replica| replica != first);
        let attempts = [first].into_iter().chain(others).map(|replica| {
            let asking = ask(replica);
            Box::pin(async move {
                if replica != first {
                    self.0.host.runtime.sleep(SWITCH_DELAY).await;
                }
                asking.await.ok_or(())
            })
        });
        select_ok(attempts).await.ok().map(|(answer, _)| answer)
    }

    /// Pauses before another attempt, unless a request that `began` then has had its time.
    async fn back_off(&self, wanted: Wanted, began: Duration, pause: Duration) -> Result<(), ReadError> {
        if self.0.host.runtime.now() >= began + wanted.wait.max(READ_LIMIT) {
            return Err(ReadError::Unavailable);
        }
        self.0.host.runtime.sleep(pause).await;
        Ok(())
    }

    /// Puts a question to a home or its backup, until one of them answers.
    async fn read<T: DeserializeOwned + Send>(
        &self,
        wanted: Wanted,
        question: impl Fn(&ReplicaView) -> Result<(Rank, ToWorker), ReadError>,
    ) -> Result<Answer<T>, ReadError> {
        let ReaderState { host, view, .. } = &*self.0;
        let (began, least) = (host.runtime.now(), view.with_floor(wanted));
        loop {
            let ahead = self.recent(wanted, began).await?;
            question(&ahead)?;
            let (first, question) = (&ahead, &question);
            let ask = |number| async move {
                let replica = if number == first.number() {
                    first.clone()
                } else {
                    view.need(least.min_superstep.min(first.stamp().superstep));
                    host.runtime.within(READ_LIMIT, view.reached(number, least)).await?
                };
                let ((home, request), epoch) = (question(&replica).ok()?, &replica.layout().epoch);
                let (stamp, value) = replica::ask_home(host, epoch, home, &request).await?;
                view.note_answer(epoch.number, stamp);
                Some(replica.into_answer(stamp, value))
            };
            // A backup that has moved on to a later epoch refuses, and a home that is cut off would use up all the time.
            let moved_on = view.epoch_after(&ahead.layout().epoch).map(|()| None);
            if let Some(answer) = race(self.first_answer(ahead.number(), ask), moved_on).await {
                return Ok(answer);
            }
            self.back_off(wanted, began, READ_RETRY_PAUSE).await?;
        }
    }

    /// Asks all of these replicas at once, since a pin waits for a superstep. The pins that come later are released.
    async fn pin_any(&self, replicas: Range<usize>, wanted: Wanted, is_full_run: bool) -> Result<Pin, ReadError> {
        let (began, least) = (self.0.host.runtime.now(), self.0.view.with_floor(wanted));
        self.recent(wanted, began).await?;
        let attempts = replicas.map(|replica| {
            Box::pin(async move {
                loop {
                    match self.request_pin(replica, is_full_run).await {
                        Some(pin) if least.is_met_by(pin.stamp()) => return Ok(pin),
                        _ => self.back_off(wanted, began, READ_RETRY_PAUSE * 5).await?,
                    }
                }
            })
        });
        select_ok(attempts).await.map(|(pin, _)| pin)
    }

    async fn request_pin(&self, replica: usize, is_full_run: bool) -> Option<Pin> {
        let layout = Arc::clone(self.0.view.of(replica)?.layout());
        let (permit, (sender, outcome)) = (self.0.pin_requests[replica].acquire().await, oneshot::channel());
        // A request that has been sent is seen through even if this is dropped, so that its pin is released at once.
        let state = Arc::clone(&self.0);
        self.0.host.runtime.spawn(Box::pin(async move {
            let pin = Pin::request(&state.host, &state.control, &state.view, layout, is_full_run).await;
            drop((sender.send(pin), permit));
        }));
        outcome.await.ok()?
    }

    /// What a leader says follows from the log alone, so any replica's will do.
    async fn ask_leader<T: DeserializeOwned>(
        &self,
        request: ToWorker,
        wait: Duration,
    ) -> Result<(Position, T), ReadError> {
        let ask = |replica| replica::ask_leader(&self.0.host, &self.0.control, replica, &request, wait);
        let ahead = self.0.view.latest().map_or(0, |latest| latest.number());
        self.first_answer(ahead, ask).await.ok_or(ReadError::Unavailable)
    }
}

/// Keeps the view up to date, for every replica that the cluster has or may come to have.
async fn follow_replicas(host: Host, control: Control, view: Arc<View>) {
    let follow =
        |number| join(replica::watch(&host, &control, &view, number), replica::keep_above_floor(&host, &view, number));
    join_all((0..REPLICAS_MAX).map(follow)).await;
}
