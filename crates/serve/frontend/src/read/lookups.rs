//! Looking vertices up at their homes, with one call for all the reads that are waiting for the same worker.
//!
//! Each worker has one call under way at most, and the reads that come meanwhile share the next. So a lone read never
//! waits, and the busier a gateway is, the less a read costs. `journal/single-reads.md` has the figures.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use parking_lot::Mutex;
use tidewater_host::{Address, Host, Watched};
use tidewater_model::VertexId;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::results::{Proof, Stamped, VertexResult};
use tidewater_protocol::rpc::ask;

use super::READ_LIMIT;
use crate::limits::read_lookups::{HEDGE_DELAY, HEDGE_DELAY_MAX};

type Found = Stamped<Option<VertexResult>>;

/// One gateway's calls for single vertices. Clones share them.
#[derive(Clone)]
pub(super) struct Lookups(Arc<Shared>);

struct Shared {
    host: Host,
    /// Only for the workers that have a call under way.
    queues: Mutex<BTreeMap<Address, Queue>>,
    round_trip: Mutex<RoundTrip>,
}

/// How long calls have been taking, with any queue at either end, as TCP estimates it. A fixed delay would have a busy
/// gateway, or one in another zone, ask for everything twice.
#[derive(Default)]
struct RoundTrip {
    mean: Duration,
    deviation: Duration,
}

impl RoundTrip {
    fn note(&mut self, took: Duration) {
        let took = took.min(HEDGE_DELAY_MAX);
        self.deviation = (self.deviation * 7 + self.mean.abs_diff(took)) / 8;
        self.mean = (self.mean * 15 + took) / 16;
    }

    fn hedge_delay(&self) -> Duration {
        (self.mean * 3 / 2 + self.deviation * 4).clamp(HEDGE_DELAY, HEDGE_DELAY_MAX)
    }
}

#[derive(Default)]
struct Queue {
    /// There are several only while the layout changes.
    unsent: VecDeque<(to_worker::Vertices, Arc<Watched<Progress>>)>,
    has_sender: bool,
    /// The calls that are late, and no longer hold up the next.
    late_calls: usize,
}

/// How far one call has come.
enum Progress {
    Awaited,
    /// This call, or an earlier one to the same worker, is late.
    Late,
    Ended(Option<Stamped<Vec<Option<VertexResult>>>>),
}

/// One read's part in a call.
pub(super) struct Ticket {
    call: Arc<Watched<Progress>>,
    index: usize,
    proof: Proof,
}

impl Lookups {
    pub(super) fn new(host: &Host) -> Self {
        Self(Arc::new(Shared { host: host.clone(), queues: Mutex::default(), round_trip: Mutex::default() }))
    }

    /// Asks only a vertex's home. As soon as that is late, it fails with the ticket by which to go on waiting.
    pub(super) async fn find_at_home(
        &self,
        epoch: &Epoch,
        proof: Proof,
        id: VertexId,
    ) -> Result<Option<Found>, Ticket> {
        self.enqueue_at_home(epoch, proof, id).answer_in_time().await
    }

    /// Asks a vertex's home, unless an `earlier` ticket of this read has, and its backup too if the home is late or has
    /// no answer.
    pub(super) async fn find(
        &self,
        epoch: &Epoch,
        proof: Proof,
        id: VertexId,
        earlier: Option<Ticket>,
    ) -> Option<Found> {
        let earlier = earlier.filter(|ticket| ticket.proof.has_layout_of(proof));
        let late = match earlier.unwrap_or_else(|| self.enqueue_at_home(epoch, proof, id)).answer_in_time().await {
            Ok(Some(found)) => return Some(found),
            Ok(None) => None,
            Err(ticket) => Some(ticket),
        };
        let home = async { late?.answer().await };
        let Some(backup) = epoch.holders(epoch.homes().bucket(id)).backup else { return home.await };
        let backup = self.enqueue(&epoch.member(backup).address, proof, id);
        match select(home.boxed(), backup.answer().boxed()).map(Either::into_inner).await {
            (None, other) => other.await,
            (found, _) => found,
        }
    }

    fn enqueue_at_home(&self, epoch: &Epoch, proof: Proof, id: VertexId) -> Ticket {
        let homes = epoch.homes();
        self.enqueue(&epoch.member(homes.of_bucket(homes.bucket(id))).address, proof, id)
    }

    fn enqueue(&self, worker: &Address, proof: Proof, id: VertexId) -> Ticket {
        let mut queues = self.0.queues.lock();
        let queue = match queues.get_mut(worker) {
            Some(queue) => queue,
            None => queues.entry(worker.clone()).or_default(),
        };
        let ticket = queue.add(proof, id);
        let had_sender = std::mem::replace(&mut queue.has_sender, true);
        drop(queues);
        if !had_sender {
            self.0.host.runtime.spawn(Arc::clone(&self.0).send_all(worker.clone()).boxed());
        }
        ticket
    }
}

impl Shared {
    /// Makes one worker's calls in turn, until no read waits.
    async fn send_all(self: Arc<Self>, worker: Address) {
        while let Some((request, progress)) = self.change_queue(&worker, Queue::take_next) {
            let mut call = Arc::clone(&self).call(worker.clone(), request, Arc::clone(&progress)).boxed();
            let hedge_delay = self.round_trip.lock().hedge_delay();
            if self.host.runtime.within(hedge_delay, &mut call).await.is_none() {
                progress.update(|progress| *progress = Progress::Late);
                self.change_queue(&worker, Queue::note_late_call);
                let shared = Arc::clone(&self);
                let worker = worker.clone();
                let ending = call.map(move |()| shared.change_queue(&worker, |queue| queue.late_calls -= 1));
                self.host.runtime.spawn(ending.boxed());
            }
        }
    }

    async fn call(self: Arc<Self>, worker: Address, request: to_worker::Vertices, progress: Arc<Watched<Progress>>) {
        let began = self.host.runtime.now();
        let answer = ask(&self.host, &worker, &request, READ_LIMIT).await.flatten();
        if answer.is_some() {
            self.round_trip.lock().note(self.host.runtime.now() - began);
        }
        let answer = answer.filter(|(_, results)| results.len() == request.ids.len());
        progress.update(|progress| *progress = Progress::Ended(answer));
    }

    fn change_queue<T>(&self, worker: &Address, change: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(worker).expect("a queue outlasts its sender and its late calls");
        let outcome = change(queue);
        if !queue.has_sender && queue.late_calls == 0 {
            queues.remove(worker);
        }
        outcome
    }
}

impl Queue {
    /// A call brings the latest proof of its reads, so its answer is recent enough for each.
    fn add(&mut self, proof: Proof, id: VertexId) -> Ticket {
        let shared = self.unsent.iter().position(|(request, _)| request.proof.has_layout_of(proof));
        let position = shared.unwrap_or_else(|| {
            let progress = if self.late_calls > 0 { Progress::Late } else { Progress::Awaited };
            self.unsent.push_back((to_worker::Vertices { proof, ids: Vec::new() }, Arc::new(Watched::new(progress))));
            self.unsent.len() - 1
        });
        let (request, call) = &mut self.unsent[position];
        request.proof = request.proof.max(proof);
        request.ids.push(id);
        Ticket { call: Arc::clone(call), index: request.ids.len() - 1, proof }
    }

    fn take_next(&mut self) -> Option<(to_worker::Vertices, Arc<Watched<Progress>>)> {
        self.has_sender = !self.unsent.is_empty();
        self.unsent.pop_front()
    }

    fn note_late_call(&mut self) {
        self.late_calls += 1;
        self.unsent.iter().for_each(|(_, call)| call.update(|progress| *progress = Progress::Late));
    }
}

impl Ticket {
    /// Gives the ticket back as soon as the worker is late.
    async fn answer_in_time(self) -> Result<Option<Found>, Self> {
        let unless_late = |progress: &mut Progress| match progress {
            Progress::Late => Some(None),
            _ => self.outcome(progress).map(Some),
        };
        self.call.until(unless_late).await.ok_or(self)
    }

    async fn answer(self) -> Option<Found> {
        self.call.until(|progress| self.outcome(progress)).await
    }

    fn outcome(&self, progress: &mut Progress) -> Option<Option<Found>> {
        let Progress::Ended(answer) = progress else { return None };
        Some(answer.as_mut().map(|(stamp, results)| (*stamp, results[self.index].take())))
    }
}
