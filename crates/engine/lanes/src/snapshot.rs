//! Reading a store as it was, from other threads, while it goes on changing.
//!
//! The lanes are edited in place and have no locks, so no other thread may look at them. A reader asks for an
//! [`Excerpt`] instead, and the thread that owns the store copies that out whenever it chooses to [serve](Store::serve).
//! So it alone decides how much time readers get. A store that is dropped leaves its lanes to the readers.

mod excerpt;
mod frozen;
mod pacing;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};

use futures::channel::oneshot;
use parking_lot::Mutex;
use tidewater_model::Rank;

use self::excerpt::Job;
pub use self::excerpt::{Excerpt, ExcerptVertex, Request, Vertices, Wanted};
pub use self::frozen::FrozenTies;
use crate::{Clock, Lane, Slot, Store};

/// What a snapshot's reader may still ask for. Nothing else is copied for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Needs {
    /// The first slot whose ties it may read.
    pub ties_from: Slot,
    /// The same for notes and activities.
    pub stored_from: Slot,
    /// Whether it reads counts of common neighbours.
    pub common: bool,
}

impl Needs {
    /// Those of a reader that may ask for anything.
    pub const ALL: Self = Self { ties_from: 0, stored_from: 0, common: true };

    fn and(self, other: Self) -> Self {
        Self {
            ties_from: self.ties_from.min(other.ties_from),
            stored_from: self.stored_from.min(other.stored_from),
            common: self.common || other.common,
        }
    }
}

/// Those of no reader.
impl Default for Needs {
    fn default() -> Self {
        Self { ties_from: Slot::MAX, stored_from: Slot::MAX, common: false }
    }
}

/// A store as it was at one moment. It costs a copy of whatever changes, until its last clone is dropped.
///
/// ```
/// use futures::FutureExt;
/// use tidewater_lanes::{Needs, Place, Request, Store, Vertices, Wanted};
///
/// let mut store = Store::new(0, 1, None);
/// let (slot, _) = store.lane_of_id_mut(7).find_or_insert(7, Place::new(1, false));
/// let snapshot = store.snapshot(Needs::ALL);
/// store.lane_mut(slot).free(slot);
///
/// let asked = snapshot.ask(Request { vertices: Vertices::Used, first: 0, wanted: Wanted::HEADS, items_max: 100 });
/// store.serve(1_000);
/// let excerpt = asked.now_or_never().unwrap().finish();
/// assert_eq!(excerpt.vertices()[0].head.id(), 7);
/// ```
#[derive(Clone)]
pub struct Snapshot(Arc<Open>);

struct Open {
    number: u64,
    rank: Rank,
    clock: Clock,
    slot_count: Slot,
    used_count: usize,
    needs: Mutex<Needs>,
    queue: Arc<Mutex<Queue>>,
}

/// What a store shares with its readers.
#[derive(Default)]
struct Queue {
    jobs: VecDeque<(Job, oneshot::Sender<Answer>)>,
    /// Whether a snapshot has been dropped, or needs less, since the lanes were last told.
    has_news: bool,
    server: Option<Waker>,
    /// The lanes, once the store has been dropped.
    left: Option<Arc<[Lane]>>,
}

/// A store's side of its snapshots.
#[derive(Default)]
pub(crate) struct Snapshots {
    taken: u64,
    open: Vec<(u64, Weak<Open>)>,
    pace: Option<pacing::Pace>,
    queue: Arc<Mutex<Queue>>,
}

/// An excerpt, or the rest of the work of making it.
pub struct Answer {
    job: Job,
    left: Option<Arc<[Lane]>>,
}

impl Answer {
    /// The excerpt. This takes a while if the store has been dropped, and so is for a background thread.
    pub fn finish(mut self) -> Excerpt {
        if let Some(lanes) = &self.left {
            self.job.advance(lanes, &mut { usize::MAX });
        }
        self.job.into_excerpt()
    }
}

impl Queue {
    fn wake(&mut self) {
        self.server.take().into_iter().for_each(Waker::wake);
    }
}

impl Snapshot {
    /// Whose store it is.
    pub fn rank(&self) -> Rank {
        self.0.rank
    }

    /// The window, and stream time as it was.
    pub fn clock(&self) -> Clock {
        self.0.clock
    }

    /// A number above every slot.
    pub fn slot_count(&self) -> Slot {
        self.0.slot_count
    }

    /// How many vertices and mirrors it has.
    pub fn used_count(&self) -> usize {
        self.0.used_count
    }

    /// Promises that no clone will ask for more than this from now on.
    pub fn need_only(&self, needs: Needs) {
        *self.0.needs.lock() = needs;
        self.0.queue.lock().has_news = true;
    }

    /// Asks at once. The work is given up if the future is dropped.
    pub fn ask(&self, request: Request) -> impl Future<Output = Answer> + Send + use<> {
        let (job, (sender, receiver)) = (Job::new(self.clone(), request), oneshot::channel());
        let mut queue = self.0.queue.lock();
        if let Some(left) = queue.left.clone() {
            drop(queue);
            drop(sender.send(Answer { job, left: Some(left) }));
        } else {
            queue.jobs.push_back((job, sender));
            queue.wake();
        }
        async {
            match receiver.await {
                Ok(answer) => answer,
                // Only a panic of the server drops a job, and that ends the process.
                Err(oneshot::Canceled) => std::future::pending().await,
            }
        }
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        queue.has_news = true;
        queue.wake();
    }
}

impl Store {
    /// Holds the store as it is now. No tie may be gone.
    pub fn snapshot(&mut self, needs: Needs) -> Snapshot {
        self.snapshots.taken += 1;
        let open = Arc::new(Open {
            number: self.snapshots.taken,
            rank: self.rank(),
            clock: self.clock(),
            slot_count: self.slot_count(),
            used_count: self.used_count(),
            needs: Mutex::new(needs),
            queue: Arc::clone(&self.snapshots.queue),
        });
        self.snapshots.open.push((open.number, Arc::downgrade(&open)));
        self.lanes_mut().iter_mut().for_each(|lane| lane.begin_generation(open.number));
        self.snapshots.queue.lock().has_news = true;
        self.release_copies();
        Snapshot(open)
    }

    /// Frees the copies that no snapshot needs any longer, and stops making such. It is quick if there is nothing to do.
    pub fn release_copies(&mut self) {
        if !std::mem::take(&mut self.snapshots.queue.lock().has_news) {
            return;
        }
        let (mut needs, mut ended) = (Needs::default(), Vec::new());
        self.snapshots.open.retain(|(number, open)| {
            let open = open.upgrade().inspect(|open| needs = needs.and(*open.needs.lock()));
            ended.extend(open.is_none().then_some(*number));
            open.is_some()
        });
        for lane in self.lanes_mut() {
            ended.iter().for_each(|&number| lane.end_generation(number));
            lane.set_needs(needs);
        }
    }

    /// Works on the readers' requests in turn, until it has copied about so many heads and ties. It may be called at any
    /// moment, even within a superstep. Returns whether any request is left.
    pub fn serve(&self, mut work: usize) -> bool {
        let queue = &self.snapshots.queue;
        while work > 0 {
            // No job is dropped under the lock, since its snapshot may go with it.
            let Some((mut job, reader)) = queue.lock().jobs.pop_front() else { return false };
            if reader.is_canceled() {
                continue;
            }
            if job.advance(self.lanes(), &mut work) {
                drop(reader.send(Answer { job, left: None }));
            } else {
                queue.lock().jobs.push_back((job, reader));
            }
        }
        !queue.lock().jobs.is_empty()
    }

    /// Completes when there is something for [`Store::serve`] or [`Store::release_copies`] to do.
    async fn wait_for_readers(&self) {
        self.snapshots.wait_until(|queue| queue.has_news || !queue.jobs.is_empty()).await;
    }
}

impl Snapshots {
    fn wait_until(&self, is_ready: fn(&Queue) -> bool) -> impl Future<Output = ()> {
        std::future::poll_fn(move |context| {
            let mut queue = self.queue.lock();
            if is_ready(&queue) {
                return Poll::Ready(());
            }
            queue.server = Some(context.waker().clone());
            Poll::Pending
        })
    }

    pub(crate) fn leave(&self, lanes: Vec<Lane>) {
        let left = Arc::<[Lane]>::from(lanes);
        let jobs = {
            let mut queue = self.queue.lock();
            queue.left = Some(Arc::clone(&left));
            std::mem::take(&mut queue.jobs)
        };
        jobs.into_iter().for_each(|(job, reader)| drop(reader.send(Answer { job, left: Some(Arc::clone(&left)) })));
    }
}
