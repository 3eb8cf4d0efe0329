//! Reading results, for a gateway: always from one completed superstep, and never from an earlier one than before.
//!
//! A reader starts by learning the last superstep that was ever declared, and answers from nothing older, so not even
//! its own restart can take it back. After that its floor is whatever it last answered from.

mod advance;
mod clocks;
mod crossings;
mod pin;
mod sources;
mod time;

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tidewater_host::Host;
use tidewater_model::{Position, Rank, Superstep, VertexId};
use tidewater_programs::Row;

use self::advance::Advance;
use self::clocks::Clocks;
pub use self::clocks::WrongClock;
pub use self::pin::{Pages, Pin};
pub use self::time::Present;
use crate::calls::ask;
use crate::protocol::ToWorker;
use crate::publish::{News, Proof, Stamped};
use crate::semaphore::Semaphore;
use crate::shared_store::SharedStore;
use crate::tasks::{Task, race};
use crate::watched::Watched;
use crate::{Control, ControlError, Epoch, Layout, Stamp, Summary, VertexResult};

const WATCH_LIMIT: Duration = Duration::from_millis(1200);
/// A home that has not answered by now may be frozen, so its backup is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(25);
const READ_LIMIT: Duration = Duration::from_secs(1);
const READ_RETRY_PAUSE: Duration = Duration::from_millis(10);
/// Requests for pins that the leader has yet to answer, whether or not anyone still wants them.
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
#[derive(Clone)]
pub struct Reader {
    shared: Arc<Shared>,
    _watcher: Arc<Task>,
    _clock_reader: Arc<Task>,
}

struct Shared {
    host: Host,
    control: Control,
    first_floor: Superstep,
    store: SharedStore,
    view: Watched<View>,
    pin_requests: Semaphore,
    clocks: Watched<Clocks>,
    advance: Mutex<Advance>,
}

struct View {
    /// No answer may come from before this.
    floor: Superstep,
    newest: Option<Newest>,
}

/// The newest superstep that is known to be complete.
#[derive(Clone)]
struct Newest {
    layout: Arc<Layout>,
    stamp: Stamp,
    /// It can lag `stamp`, since a home may answer from a superstep before word of it has come.
    summary: Arc<Summary>,
}

impl Newest {
    fn proof(&self) -> Proof {
        Proof { epoch: self.layout.epoch.number, superstep: self.stamp.superstep }
    }

    fn answer<T>(self, stamp: Stamp, value: T) -> Answer<T> {
        Answer { stamp, layout: self.layout, value }
    }
}

impl Reader {
    /// Waits, through any outage, until it has caught up with the control log.
    pub async fn connect(host: Host) -> Result<Self, ControlError> {
        let control = Control::connect(&host).await?;
        let view = Watched::new(View { floor: control.read(|state| state.replica.declared.superstep), newest: None });
        let (first_floor, pin_requests) = (view.with(|view| view.floor), Semaphore::new(PIN_REQUESTS_MAX));
        let (clocks, advance) = Default::default();
        let store = SharedStore::following(&host, &control);
        let shared = Arc::new(Shared { host, control, store, first_floor, view, pin_requests, clocks, advance });
        let watcher = Task::spawn(&*shared.host.runtime, Arc::clone(&shared).watch());
        let clock_reader = Task::spawn(&*shared.host.runtime, Arc::clone(&shared).read_clocks());
        Ok(Self { shared, _watcher: Arc::new(watcher), _clock_reader: Arc::new(clock_reader) })
    }

    /// The control log: the settings, whether the cluster has halted, and the operators' orders.
    pub fn control(&self) -> &Control {
        &self.shared.control
    }

    /// The store, for imports. What is put there is in the store that the workers read.
    pub fn store(&self) -> &SharedStore {
        &self.shared.store
    }

    /// The newest summary that has come, without waiting. It is for gauges and back-pressure: unlike an answer, it may
    /// be older than something already read.
    pub fn latest(&self) -> Option<Answer<Arc<Summary>>> {
        let newest = self.shared.view.with(|view| view.newest.clone())?;
        Some(Answer { stamp: newest.summary.stamp, layout: newest.layout, value: newest.summary })
    }

    /// It has nothing to answer from until this superstep or a later one has completed.
    pub(crate) fn first_floor(&self) -> Superstep {
        self.shared.first_floor
    }

    /// A superstep's figures.
    pub async fn summary(&self, wanted: Wanted) -> Result<Answer<Arc<Summary>>, ReadError> {
        let wanted =
            self.shared.view.with(|view| Wanted { min_superstep: wanted.min_superstep.max(view.floor), ..wanted });
        let recent = |view: &mut View| view.newest.clone().filter(|newest| wanted.is_met_by(newest.summary.stamp));
        let newest = self.shared.host.runtime.within(wanted.wait, self.shared.view.until(recent)).await;
        let Newest { layout, summary, .. } = newest.ok_or(ReadError::NotYet)?;
        Ok(Answer { stamp: summary.stamp, layout, value: summary })
    }

    /// One vertex's results; `None` if it is not in the graph. This works through the loss of any one machine.
    pub async fn vertex(&self, id: VertexId, wanted: Wanted) -> Result<Answer<Option<VertexResult>>, ReadError> {
        let question =
            |newest: &Newest| Ok((newest.layout.epoch.homes().of(id), ToWorker::Vertex { proof: newest.proof(), id }));
        self.shared.read(wanted, question).await
    }

    /// The summaries of a program's highest-ranked groups. This too works through the loss of any one machine.
    pub async fn ranking(&self, program: &str, limit: usize, wanted: Wanted) -> Result<Answer<Vec<Row>>, ReadError> {
        let question = |newest: &Newest| {
            let program = newest.layout.program(program).ok_or_else(|| ReadError::UnknownProgram(program.into()))?;
            Ok((newest.layout.epoch.ranking_home(), ToWorker::Ranking { proof: newest.proof(), program, limit }))
        };
        self.shared.read(wanted, question).await
    }
}

impl Wanted {
    fn is_met_by(&self, stamp: Stamp) -> bool {
        stamp.superstep >= self.min_superstep && stamp.cutoff >= self.min_cutoff
    }
}

impl Shared {
    /// Waits for a superstep that is recent enough for both the client and the floor.
    async fn recent(&self, wanted: Wanted, deadline: Duration) -> Result<Newest, ReadError> {
        let recent = |view: &mut View| {
            view.newest.clone().filter(|newest| newest.stamp.superstep >= view.floor && wanted.is_met_by(newest.stamp))
        };
        let limit = deadline.saturating_sub(self.host.runtime.now());
        self.host.runtime.within(limit, self.view.until(recent)).await.ok_or(ReadError::NotYet)
    }

    /// Puts a question to a home or its backup, until one of them answers.
    async fn read<T: DeserializeOwned + Send>(
        &self,
        wanted: Wanted,
        question: impl Fn(&Newest) -> Result<(Rank, ToWorker), ReadError>,
    ) -> Result<Answer<T>, ReadError> {
        let runtime = &self.host.runtime;
        let began = runtime.now();
        loop {
            let newest = self.recent(wanted, began + wanted.wait).await?;
            let (home, request) = question(&newest)?;
            // A backup that has moved on to a later epoch refuses, and a home that is cut off would use up all the time.
            let epoch = &newest.layout.epoch;
            let is_later =
                |view: &mut View| view.newest.as_ref().is_some_and(|it| it.layout.epoch.number > epoch.number);
            let moved_on = self.view.until(|view| is_later(view).then_some(None));
            if let Some((stamp, value)) = race(self.ask_either(epoch, home, &request), moved_on).await {
                self.raise_floor(&newest.layout, stamp);
                return Ok(newest.answer(stamp, value));
            }
            if runtime.now() >= began + wanted.wait.max(READ_LIMIT) {
                return Err(ReadError::Unavailable);
            }
            runtime.sleep(READ_RETRY_PAUSE).await;
        }
    }

    async fn ask_either<T: DeserializeOwned + Send>(
        &self,
        epoch: &Epoch,
        home: Rank,
        request: &ToWorker,
    ) -> Option<Stamped<T>> {
        let ask = |rank: Rank| {
            let address = &epoch.members[rank].address;
            Box::pin(
                async move { ask::<Option<_>>(&self.host, address, request, READ_LIMIT).await.flatten().ok_or(()) },
            )
        };
        let mut primary = ask(home);
        let still_asking = match self.host.runtime.within(HEDGE_DELAY, &mut primary).await {
            Some(Ok(answer)) => return Some(answer),
            Some(Err(())) => None,
            None => Some(primary),
        };
        let asking: Vec<_> = still_asking.into_iter().chain(epoch.backup(home).map(ask)).collect();
        if asking.is_empty() { None } else { select_ok(asking).await.ok().map(|(answer, _)| answer) }
    }

    fn raise_floor(&self, layout: &Layout, stamp: Stamp) {
        self.view.update_if(|view| {
            view.floor = view.floor.max(stamp.superstep);
            let same_epoch = view.newest.as_mut().filter(|newest| newest.layout.epoch.number == layout.epoch.number);
            same_epoch
                .filter(|newest| newest.stamp.superstep < stamp.superstep)
                .map(|newest| newest.stamp = stamp)
                .is_some()
        });
    }

    /// Hears of each completed superstep from one worker of the newest epoch, and moves on to the next if that fails.
    async fn watch(self: Arc<Self>) {
        let mut attempt = 0;
        loop {
            let known = self.view.with(|view| view.newest.clone());
            let claimed = self.control.read(|state| state.replica.epoch.clone());
            let superseded = self.control.epoch_after(claimed.as_ref().map_or(0, |epoch| epoch.number));
            let epochs = claimed.into_iter().chain(known.as_ref().map(|known| Arc::clone(&known.layout.epoch)));
            let Some(epoch) = epochs.max_by_key(|epoch| epoch.number) else {
                superseded.await;
                continue;
            };
            let after = known.as_ref().map_or(0, |known| known.summary.stamp.superstep);
            let request = ToWorker::Watch { after, proof: known.as_ref().map(Newest::proof) };
            let asking = ask(&self.host, &epoch.members[attempt % epoch.members.len()].address, &request, WATCH_LIMIT);
            let interrupted = async {
                superseded.await;
                Some(None)
            };
            match race(asking, interrupted).await {
                Some(Some(news)) => self.learn(news, known),
                // Another worker may have completed a superstep that this one, cut off or restarted, knows nothing of.
                Some(None) => {
                    attempt += usize::from(self.control.read(|state| state.replica.declared.superstep) > after)
                }
                None => {
                    attempt += 1;
                    self.host.runtime.sleep(READ_RETRY_PAUSE).await;
                }
            }
        }
    }

    fn learn(&self, News { summary, layout }: News, known: Option<Newest>) {
        let layout = layout.or(known.map(|known| known.layout));
        let Some(layout) = layout.filter(|layout| !layout.epoch.members.is_empty()) else { return };
        self.view.update(|view| {
            let seen =
                view.newest.as_ref().map(|newest| newest.stamp).filter(|seen| seen.superstep > summary.stamp.superstep);
            view.floor = view.floor.max(summary.stamp.superstep);
            view.newest = Some(Newest { layout, stamp: seen.unwrap_or(summary.stamp), summary });
        });
    }
}
