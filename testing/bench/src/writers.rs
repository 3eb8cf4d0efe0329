//! One substream's way to the cluster: a thread that generates ahead, and a task that sends whatever has fallen due.
//!
//! Like a switch, it does not wait for one batch's acknowledgement before it sends the next. Batches on their way
//! together may be logged in any order,
//! so one that touches an edge or a flag again waits for the batch that touched it before.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::RemoteHandle;
use tidewater_model::hash::TableKey;
use tidewater_model::{BATCH_UPDATES_MAX, Batch, FieldColumn, Source, Update, VertexId};
use tidewater_workload::{Sent, Share};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::recorder::DueTimes;
use crate::state::SessionState;
use crate::{Error, Plan};

/// A substream sends no more often than this, unless it is behind. The wait counts against the cluster.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// Due times are rounded down to this, so that there are few to keep.
const DUE_STEP_MICROS: u64 = 100;
const CHUNK_UPDATES: usize = 1_024;
const CHUNKS_AHEAD: usize = 128;

pub(crate) struct Writer {
    source: Source,
    in_flight: usize,
    chunks: mpsc::Receiver<Vec<Sent>>,
    ready: VecDeque<Sent>,
    generator: JoinHandle<()>,
    /// The updates taken from the generator, not counting retries.
    taken: u64,
    /// How long the generator kept the cluster waiting.
    pub starved: Duration,
}

impl Writer {
    /// Returns once the generator is as far ahead as it goes.
    pub async fn prepare(plan: &Plan, substream: Share) -> Result<Self, Error> {
        let (offset, (sender, chunks)) = (plan.offset(), mpsc::channel(CHUNKS_AHEAD));
        let mut updates = plan
            .history(substream)?
            .filter_map(move |sent| Some(Sent { at: sent.at.checked_sub(offset)?, ..sent }))
            .fuse();
        let generator = tokio::task::spawn_blocking(move || {
            loop {
                let chunk: Vec<_> = updates.by_ref().take(CHUNK_UPDATES).collect();
                if chunk.is_empty() || sender.blocking_send(chunk).is_err() {
                    return;
                }
            }
        });
        while chunks.capacity() > 0 && !generator.is_finished() {
            sleep(RETRY_PAUSE).await;
        }
        let name = format!("bench-{}-lane-{}-of-{}", plan.world.model().seed, substream.index(), substream.count());
        let source = Source::new(name).expect("the name is short and plain");
        Ok(Self {
            source,
            in_flight: plan.in_flight.get(),
            chunks,
            ready: VecDeque::new(),
            generator,
            taken: 0,
            starved: Duration::ZERO,
        })
    }

    /// Sends the whole substream, with its first moment at `start`.
    pub async fn run(&mut self, state: &Arc<SessionState>, start: Duration) -> Result<(), Error> {
        let (mut under_way, mut earliest) = (UnderWay::default(), start);
        while let Some(first) = self.peek(state, start).await {
            under_way.await_fewer_than(self.in_flight).await?;
            state.sleep_until(earliest.max(start + first.at)).await;
            let now = state.now();
            let (mut updates, mut due_times) = (Vec::new(), DueTimes::new());
            let mut fields = FieldColumn::default();
            while updates.len() < BATCH_UPDATES_MAX
                && let Some(sent) = self.peek(state, start).await.filter(|sent| start + sent.at <= now)
            {
                self.ready.pop_front();
                fields.add(updates.len(), sent.fields);
                updates.push(Update { source: 0, seq: sent.seq, change: sent.change });
                if !sent.is_retry {
                    self.taken += 1;
                    let due =
                        start + Duration::from_micros(sent.at.as_micros() as u64 / DUE_STEP_MICROS * DUE_STEP_MICROS);
                    match due_times.last_mut() {
                        Some((last, count)) if *last == due => *count += 1,
                        _ => due_times.push((due, 1)),
                    }
                }
            }
            earliest = if updates.len() == BATCH_UPDATES_MAX { now } else { now + BATCH_INTERVAL };
            under_way
                .send(
                    state,
                    Batch { sources: vec![self.source.clone()], updates, fields, ..Batch::default() },
                    due_times,
                )
                .await?;
        }
        under_way.await_fewer_than(1).await
    }

    /// How many updates the substream had in all, sent or not.
    pub async fn planned(mut self) -> u64 {
        let count = |sent: &Sent| u64::from(!sent.is_retry);
        let mut planned = self.taken + self.ready.iter().map(count).sum::<u64>();
        while let Some(chunk) = self.chunks.recv().await {
            planned += chunk.iter().map(count).sum::<u64>();
        }
        crate::joined(self.generator).await;
        planned
    }

    async fn peek(&mut self, state: &SessionState, start: Duration) -> Option<Sent> {
        if self.ready.is_empty() {
            let waiting_since = self.chunks.is_empty().then(|| state.now());
            self.ready = self.chunks.recv().await?.into();
            if let Some(since) = waiting_since {
                self.starved += state.now().saturating_sub(since.max(start + self.ready[0].at));
            }
        }
        self.ready.front().copied()
    }
}

/// The batches that may not have been acknowledged yet, oldest first. Dropping it abandons them.
#[derive(Default)]
struct UnderWay {
    batches: VecDeque<RemoteHandle<Result<Batch, Error>>>,
    touched: HashSet<(VertexId, VertexId), TableKey>,
}

impl UnderWay {
    async fn await_fewer_than(&mut self, count: usize) -> Result<(), Error> {
        while self.batches.len() >= count {
            self.await_oldest().await?;
        }
        Ok(())
    }

    async fn send(&mut self, state: &Arc<SessionState>, batch: Batch, due_times: DueTimes) -> Result<(), Error> {
        for update in &batch.updates {
            while self.touched.contains(&update.change.ends()) {
                self.await_oldest().await?;
            }
        }
        self.touched.extend(batch.updates.iter().map(|update| update.change.ends()));
        let (sending, handle) = send_until_acknowledged(state.clone(), batch, due_times).remote_handle();
        tokio::spawn(sending);
        self.batches.push_back(handle);
        Ok(())
    }

    async fn await_oldest(&mut self) -> Result<(), Error> {
        let batch = self.batches.pop_front().expect("some batch is under way").await?;
        batch.updates.iter().for_each(|update| _ = self.touched.remove(&update.change.ends()));
        Ok(())
    }
}

/// Gives the batch back once it is acknowledged. It retries here rather than in the client, to count the refusals.
async fn send_until_acknowledged(state: Arc<SessionState>, batch: Batch, due_times: DueTimes) -> Result<Batch, Error> {
    let client = state.client().with_patience(Duration::ZERO);
    let sent = state.now();
    let position = loop {
        match client.write_taking_old_calls(&batch).await {
            Err(error) if error.is_temporary() => state.recorder().second(state.now()).refused_writes += 1,
            outcome => break outcome?,
        }
        sleep(RETRY_PAUSE).await;
    };
    let at = state.now();
    let mut recorder = state.recorder();
    recorder.wrote(sent, at);
    recorder.acknowledged(position, due_times, at);
    Ok(batch)
}
