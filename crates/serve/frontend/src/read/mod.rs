//! Reading results, for a gateway: always from one completed superstep, and never from an earlier one than before.
//!
//! A reader starts by learning the last superstep that was ever declared, and answers from nothing older, so not even
//! its own restart can take it back. After that its floor is whatever it last answered from. A read that brings no floor
//! of its own gets one that holds across gateways, from `common_floor.rs`.
//!
//! All replicas share that one floor. `selector.rs` chooses among them, and `serving.rs` says which may be shown at all.

mod common_floor;
mod comparison;
mod default_program;
mod lookups;
mod pin;
mod replica;
mod rises;
mod selector;
mod serving;
mod view;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{join, join_all, join3};
use parking_lot::Mutex;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::LogCheck;
use tidewater_host::{Host, LogError, Semaphore, Task};
use tidewater_model::{Position, Superstep, Time, VertexId};
use tidewater_programs::Row;
use tidewater_protocol::control::{REPLICAS_MAX, SwitchOff};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::homes::RANKING_BUCKET;
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::results::{Digests, Layout, PinMoment, Stamp, Summary, VertexResult};
use tidewater_protocol::rpc::Request;
use tidewater_protocol::sources::{SkippedMarks, SourcePage, SourceReport, Sources};

use self::common_floor::{CommonFloor, keep_up_with_completions};
pub use self::default_program::{DefaultProgram, DescribeProgram};
use self::lookups::Lookups;
pub use self::pin::{Pages, Pin};
pub(crate) use self::selector::LAG_MAX;
use self::selector::ReplicaSelector;
pub(crate) use self::view::{ReplicaView, View};
use crate::clock::{ClusterClock, Present, WrongClock};
use crate::limits::read::{PIN_REQUESTS_MAX, READ_LIMIT, READ_RETRY_PAUSE};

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
    pub(crate) fn is_met_by(&self, stamp: Stamp) -> bool {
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
    /// The control log's end could not be found in time.
    #[error(
        "the control log does not confirm that no other gateway has answered from a later superstep, and this read \
         brought no min_superstep (0 takes whatever this gateway has)"
    )]
    Unconfirmed,
    /// The end of a control log that is not the cluster's says nothing of what other gateways have shown.
    #[error("{0}. This read brought no min_superstep (0 takes whatever this gateway has)")]
    UnverifiedLogs(#[from] LogError),
    /// The workers that have the answer did not give it.
    #[error("the workers that hold these results cannot be reached, or are recovering")]
    Unavailable,
    /// A worker no longer holds the pinned superstep.
    #[error("this superstep is no longer held, because a worker was lost or its memory is short")]
    PinLost,
    /// The cluster does not run this program.
    #[error("this cluster does not run the program \"{0}\"")]
    UnknownProgram(String),
    /// A screening has named a program that gives no scores, or the cluster runs none that does.
    #[error("a screening needs a program with a column of whole numbers named score")]
    NoScore,
    /// The cluster has switched this program off.
    #[error("{0}, and is switched off")]
    SwitchedOff(SwitchOff),
}

/// Refuses the program with this number if it is switched off. Whoever shows a program's results asks this first.
pub fn ensure_on(control: &Control, layout: &Layout, program: usize) -> Result<(), ReadError> {
    let why = layout.epoch.settings.programs.get(program).and_then(|spec| control.read(|state| state.why_off(spec)));
    why.map_or(Ok(()), |why| Err(ReadError::SwitchedOff(why)))
}

/// One gateway's way of reading. Clones share its floor.
///
/// ```
/// use std::time::Duration;
/// use tidewater_frontend::{Frontend, Wanted};
/// use tidewater_testkit::example_cluster;
/// use tidewater_model::{Batch, Change, Edge, Record, Source};
///
/// let cluster = example_cluster(3);
/// let host = cluster.host();
/// let insert = Change::Insert(Edge { src: 1, dst: 2, weight: 1, time: 0 });
/// let record = Record::Batch(Batch::numbered(Source::new("example")?, 0, [insert]));
/// let position = cluster.block_on(host.updates.append(record.encode()))?;
///
/// // To read one's own write, ask for a superstep whose cutoff has reached it.
/// let reader = cluster.block_on(Frontend::connect(host))?.reader;
/// let wanted = Wanted { min_cutoff: position, wait: Duration::from_secs(10), ..Wanted::default() };
/// let answer = cluster.block_on(reader.vertex(2, wanted))?;
/// assert_eq!((answer.stamp.vertices, answer.value.map(|vertex| vertex.id)), (2, Some(2)));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Reader(pub(crate) Arc<ReaderState>);

pub(crate) struct ReaderState {
    pub(crate) host: Host,
    pub(crate) control: Control,
    pub(crate) selector: Arc<ReplicaSelector>,
    pub(crate) clock: Arc<ClusterClock>,
    lookups: Lookups,
    pin_requests: [Semaphore; REPLICAS_MAX],
    /// Reads take no floor from a control log that is not known to be the cluster's.
    pub(crate) check: Arc<LogCheck>,
    common_floor: Arc<CommonFloor>,
    _tasks: [Task; 3],
}

impl Reader {
    pub(crate) fn start(control: &Control, check: Arc<LogCheck>) -> Self {
        let host = control.host();
        let selector = Arc::new(ReplicaSelector::new(&host.runtime, control));
        let clock = Arc::new(ClusterClock::new(host, control));
        let common_floor = Arc::new(CommonFloor::default());
        let stream_time = {
            let selector = Arc::clone(&selector);
            move || Some(selector.view().latest()?.into_summary().value.stream_time.time)
        };
        let _tasks = [
            Task::spawn(&*host.runtime, Arc::clone(&common_floor).keep_searching(control.clone())),
            Task::spawn(&*host.runtime, follow_replicas(host.clone(), control.clone(), Arc::clone(&selector))),
            Task::spawn(&*host.runtime, Arc::clone(&clock).keep_reading(stream_time)),
        ];
        let pin_requests = std::array::from_fn(|_| Semaphore::new(PIN_REQUESTS_MAX));
        let (host, control, lookups) = (host.clone(), control.clone(), Lookups::new(host));
        Self(Arc::new(ReaderState {
            host,
            control,
            selector,
            clock,
            lookups,
            pin_requests,
            check,
            common_floor,
            _tasks,
        }))
    }

    /// The control log: the settings, whether the cluster has halted, and the operators' orders.
    pub fn control(&self) -> &Control {
        &self.0.control
    }

    /// The newest summary that has come, without waiting. It is for gauges and back-pressure: unlike an answer, it may
    /// be older than something already read.
    pub fn latest(&self) -> Option<Answer<Arc<Summary>>> {
        self.0.selector.view().latest().map(ReplicaView::into_summary)
    }

    /// The same from the first replica that keeps up. Replicas overtake each other all the time, and each has counters
    /// of its own, so a series of figures must not come from whichever is ahead.
    pub fn steady(&self) -> Option<Answer<Arc<Summary>>> {
        self.0.selector.view().steady().map(ReplicaView::into_summary)
    }

    /// The same for one replica, unless that is from before anything that this reader may answer from.
    pub fn latest_of(&self, replica: usize) -> Option<Answer<Arc<Summary>>> {
        self.0.selector.latest_of(replica)
    }

    /// One replica's newest summary, however old. No answer may come from it, but its figures are better than none.
    pub fn last_heard_of(&self, replica: usize) -> Option<Answer<Arc<Summary>>> {
        self.0.selector.view().of(replica).map(ReplicaView::into_summary)
    }

    /// What a read that brings no floor must want, so that it is no older than any gateway's earlier answers. It has
    /// what is left of the wait.
    pub async fn with_common_floor(&self, wanted: Wanted) -> Result<Wanted, ReadError> {
        let ReaderState { host, selector, .. } = &*self.0;
        let began = host.runtime.now();
        let left_of = |limit: Duration| (began + limit).saturating_sub(host.runtime.now());
        let floor = self.common_floor(wanted.wait).await?;
        // Even a read that wants no wait is given time to hear of a superstep that is complete.
        let least = Wanted { min_superstep: floor, min_cutoff: 0, wait: left_of(READ_LIMIT) };
        if selector.view().recent_summary(least).now_or_never().is_none() {
            drop(Box::pin(selector.summary(least)).await);
        }
        Ok(Wanted { min_superstep: wanted.min_superstep.max(floor), wait: left_of(wanted.wait), ..wanted })
    }

    /// That floor alone. It is looked for even if `wait` leaves no time for that.
    pub async fn common_floor(&self, wait: Duration) -> Result<Superstep, ReadError> {
        let ReaderState { host, common_floor, check, .. } = &*self.0;
        let limit = wait.max(READ_LIMIT);
        let (floor, checked) = join(host.runtime.within(limit, common_floor.find()), check.await_own(limit)).await;
        let floor = floor.ok_or(ReadError::Unconfirmed)?;
        checked?;
        Ok(floor)
    }

    /// A superstep's figures.
    pub async fn summary(&self, wanted: Wanted) -> Result<Answer<Arc<Summary>>, ReadError> {
        self.0.selector.summary(wanted).await
    }

    /// One vertex's results; `None` if it is not in the graph. This works through the loss of any one machine.
    pub async fn vertex(&self, id: VertexId, wanted: Wanted) -> Result<Answer<Option<VertexResult>>, ReadError> {
        let ReaderState { selector, lookups, .. } = &*self.0;
        // Nearly every read is answered by its home in time, and so needs none of the timers by which it would fail over.
        let mut late = None;
        if let Some(replica) = selector.view().recent(wanted).now_or_never() {
            match lookups.find_at_home(&replica.layout().epoch, replica.proof(), id).await {
                Ok(Some((stamp, value))) if selector.view().note_answer(&replica.layout().epoch, stamp) => {
                    return Ok(replica.into_answer(stamp, value));
                }
                outcome => late = outcome.err(),
            }
        }
        let late = &Mutex::new(late);
        let ask = |replica: &ReplicaView| {
            let epoch = Arc::clone(&replica.layout().epoch);
            let proof = replica.proof();
            Ok(async move {
                let earlier = late.lock().take();
                lookups.find(&epoch, proof, id, earlier).await
            })
        };
        Box::pin(selector.read(wanted, ask)).await
    }

    /// The summaries of a program's highest-ranked groups. This too works through the loss of any one machine.
    pub async fn ranking(&self, program: &str, limit: usize, wanted: Wanted) -> Result<Answer<Vec<Row>>, ReadError> {
        let ask = |replica: &ReplicaView| {
            let program = replica.layout().program(program).ok_or_else(|| ReadError::UnknownProgram(program.into()))?;
            ensure_on(&self.0.control, replica.layout(), program)?;
            let request = to_worker::Ranking { proof: replica.proof(), program, limit };
            let epoch = Arc::clone(&replica.layout().epoch);
            Ok(async move { replica::ask_home(&self.0.host, &epoch, RANKING_BUCKET, &request).await })
        };
        self.0.selector.read(wanted, ask).await
    }

    /// Has the workers run a superstep, and keep it.
    pub async fn pin(&self, wanted: Wanted) -> Result<Pin, ReadError> {
        self.pin_any(self.0.selector.view().replicas(), wanted, PinMoment::Next).await
    }

    /// The same from one replica, for a check of that one.
    pub async fn pin_of(&self, replica: usize, wanted: Wanted) -> Result<Pin, ReadError> {
        self.pin_any(replica..replica + 1, wanted, PinMoment::Next).await
    }

    /// Has a replica compute its last superstep again from scratch. Returns the cutoff, and the digests of the results
    /// that it was serving and of the new ones. It asks only once, since a second run would find nothing wrong.
    pub async fn recompute(&self, replica: usize) -> Result<(Position, [Digests; 2]), ReadError> {
        let layout = Arc::clone(self.0.selector.view().shown(replica).ok_or(ReadError::Unavailable)?.layout());
        let (stamp, pin) = self.request_pin(layout, PinMoment::FullRun).await.ok_or(ReadError::Unavailable)?;
        let replaced = pin.replaced_digest().await?.ok_or(ReadError::Unavailable)?;
        Ok((stamp.cutoff, [replaced, pin.digest().await?]))
    }

    /// Like [`Reader::pin`], but that superstep is computed from scratch, as a check on the incremental ones.
    pub async fn pin_full_run(&self, wanted: Wanted) -> Result<Pin, ReadError> {
        // A full run holds up the replica that makes it, so it is asked of one that has just shown that it works.
        let is_alone = self.0.selector.view().replicas().len() == 1;
        let replica = if is_alone { 0 } else { self.pin(wanted).await?.layout().epoch.replica };
        self.pin_any(replica..replica + 1, wanted, PinMoment::FullRun).await
    }

    /// Pins a serving replica and this shadow at one cutoff, and returns them in that order.
    pub async fn pin_beside_shadow(&self, shadow: usize) -> Result<[Pin; 2], ReadError> {
        comparison::pin_both(&self.0, shadow).await
    }

    /// Whether the leader has seen each of these updates' ids. It knows at least those of every completed superstep.
    pub async fn has_seen(
        &self,
        ids: Vec<(tidewater_model::Source, u64)>,
        wait: Duration,
    ) -> Result<Vec<bool>, ReadError> {
        Ok(self.ask_leader(to_worker::HasSeen { ids }, wait).await?.1)
    }

    /// All that a leader knows of the sources, and the position that it is as of.
    pub(crate) async fn copy_sources(&self, wait: Duration) -> Result<(Position, Sources), ReadError> {
        let (position, copy) = self.ask_leader(to_worker::CopySources {}, wait).await?;
        Ok((position, copy.restore()))
    }

    /// A page of the list of sources, and the position that it is as of: this one or a later one.
    pub async fn sources(
        &self,
        page: SourcePage,
        position: Position,
        wait: Duration,
    ) -> Result<(Position, Vec<SourceReport>), ReadError> {
        self.ask_leader(to_worker::Sources { position, page }, wait).await
    }

    /// The marks in these records that were skipped as seen, once the leader has read them all.
    pub async fn skipped_marks(
        &self,
        positions: RangeInclusive<Position>,
        wait: Duration,
    ) -> Result<SkippedMarks, ReadError> {
        Ok(self.ask_leader(to_worker::SkippedIn { positions }, wait).await?.1)
    }

    /// Which of these records' conditional marks with new ids had no effect, once a superstep has had them all.
    pub async fn unmet_conditions(
        &self,
        positions: RangeInclusive<Position>,
        wait: Duration,
    ) -> Result<SkippedMarks, ReadError> {
        Ok(self.ask_leader(to_worker::UnmetIn { positions }, wait).await?.1)
    }

    /// `None` if the cluster has not started, or the clocks give no time that can be trusted, even after `wait`.
    pub async fn present(&self, wait: Duration) -> Option<Present> {
        self.0.host.runtime.within(wait, self.0.clock.present()).await?
    }

    /// The latest time that an insert may have while there is no [present](Self::present). `None` without a window.
    pub fn safe_time_max(&self) -> Option<Time> {
        self.0.clock.safe_time_max(self.stream_time())
    }

    /// The time that the cluster's clocks agree on, if they do.
    pub fn agreed_time(&self) -> Option<Time> {
        self.0.clock.agreed_time()
    }

    /// That, or else the time that most of the other nodes tell. It dates what moves no window, such as a mark.
    pub fn likely_time(&self) -> Option<Time> {
        self.0.clock.likely_time()
    }

    /// Whether the present is not known only because the clocks have had but a moment to be read, or to agree again.
    pub fn is_present_awaited(&self) -> bool {
        self.0.clock.is_awaited()
    }

    /// Takes an operator's word that the clocks are right, for every gateway. Returns their time, if they agree on one.
    pub async fn confirm_time(&self) -> Result<Option<Time>, ControlError> {
        self.0.clock.confirm().await
    }

    /// Which of the workers, the active coordinator and this node differ from it.
    pub fn wrong_clocks(&self) -> Vec<WrongClock> {
        self.0.clock.wrong_clocks()
    }

    /// The pins that come later than the first are released.
    pub(crate) async fn pin_any(
        &self,
        replicas: Range<usize>,
        wanted: Wanted,
        moment: PinMoment,
    ) -> Result<Pin, ReadError> {
        let ask = |replica: &ReplicaView| self.request_pin(Arc::clone(replica.layout()), moment);
        self.0.selector.race_among(replicas, wanted, ask).await
    }

    async fn request_pin(&self, layout: Arc<Layout>, moment: PinMoment) -> Option<(Stamp, Pin)> {
        let permit = self.0.pin_requests[layout.epoch.replica].acquire().await;
        let (sender, outcome) = oneshot::channel();
        // A request that has been sent is seen through even if this is dropped, so that its pin is released at once.
        let state = Arc::clone(&self.0);
        self.0.host.runtime.spawn(Box::pin(async move {
            let pin = Pin::request(&state.host, &state.control, &state.selector, layout, moment).await;
            drop((sender.send(pin), permit));
        }));
        outcome.await.ok()?.map(|pin| (pin.stamp(), pin))
    }

    /// What a leader says follows from the log alone, so any replica's will do.
    async fn ask_leader<T>(
        &self,
        request: impl Request<Response = Option<(Position, T)>>,
        wait: Duration,
    ) -> Result<(Position, T), ReadError> {
        let ask = |replica| replica::ask_leader(&self.0.host, &self.0.control, replica, &request, wait);
        self.0.selector.ask_any(ask).await
    }
}

/// Keeps the selector up to date, for every replica that the cluster has or may come to have.
async fn follow_replicas(host: Host, control: Control, selector: Arc<ReplicaSelector>) {
    let view = selector.view();
    let follow =
        |number| join(replica::watch(&host, &control, view, number), replica::keep_above_floor(&host, view, number));
    let completions = keep_up_with_completions(&control, view);
    join3(selector.keep_judging(), completions, join_all((0..REPLICAS_MAX).map(follow))).await;
}
