//! Loading imported rows in a full run, where no program needs to know what has changed.
//!
//! Rows only add calls, so their order does not matter. They pass through a pipeline: the worker that has read them asks
//! the homes where their ends are, and sends them to the owners. Each step is one exchange, which carries the questions
//! about some rows, the answers for earlier ones, and yet earlier rows themselves. The lanes work on the last exchange's
//! while this one's are on the links. `journal/bulk-imports.md` has the figures.

mod owning;
mod reading;
mod source;
mod staging;
mod wire;

use std::collections::VecDeque;
use std::pin::pin;

use futures::future::{maybe_done, poll_immediate};
use tidewater_exchange::{Channel, Inbox, Outbox, Peers};
use tidewater_lanes::Store;
use tidewater_model::{Inserts, VertexId};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::CHUNK_ROW_BYTES;

use self::owning::Owner;
use self::reading::Asked;
pub use self::source::RowSource;
use super::Shard;
use crate::directory::Unfinished;
use crate::limits::bulk::{ROOM_PER_STEP_BYTE, STEP_ROWS_PER_LANE};

const TO_HOMES: Channel = Channel::PlaceQuestions;
const TO_READERS: Channel = Channel::PlaceAnswers;
const TO_OWNERS: Channel = Channel::Imported;
/// A question travels for a step, is answered in the next, and its answer travels for a third.
const STEPS_UNTIL_ANSWERED: usize = 4;

struct Pipeline {
    /// The rows of the last few steps, oldest first.
    asked: VecDeque<Asked>,
    owner: Owner,
}

impl Shard {
    /// Adds every worker's rows at the present stream time. It must be a [full run](Self::is_everything). `serve` is
    /// called after each step, for the store's readers.
    pub async fn import(
        &mut self,
        peers: &mut Peers,
        rows: &mut dyn RowSource,
        mut serve: impl FnMut(&mut Store) + Send,
    ) -> Result<(), EpochError> {
        assert!(self.is_everything(), "only a full run can do without an account of the changes");
        let mut pipeline = Pipeline { asked: VecDeque::new(), owner: Owner::new(&self.lanes) };
        let mut inbox = Inbox::default();
        let chunks = self.take_rows(rows, &pipeline).await?;
        let mut outbox = pipeline.step(self, chunks, &inbox, rows.is_empty())?;
        loop {
            let mut exchange = pin!(maybe_done(peers.exchange_in_bulk(outbox)));
            poll_immediate(&mut exchange).await;
            let chunks = self.take_rows(rows, &pipeline).await?;
            outbox = pipeline.step(self, chunks, &std::mem::take(&mut inbox), rows.is_empty())?;
            serve(&mut self.store);
            self.store.serving(&mut exchange).await;
            inbox = exchange.take_output().expect("it has been awaited")?;
            if inbox.sum::<Unfinished>().0 == 0 {
                break;
            }
        }
        pipeline.owner.receive(self, &inbox)?;
        self.is_concluded = false;
        pipeline.owner.write_ties(self)
    }

    /// A worker that is short of room has only one chunk in the pipeline, which is what gateways admit an import by.
    async fn take_rows(&mut self, rows: &mut dyn RowSource, pipeline: &Pipeline) -> Result<Vec<Inserts>, EpochError> {
        let fitting = self.memory.room_bytes().map_or(u64::MAX, |room| room / ROOM_PER_STEP_BYTE / CHUNK_ROW_BYTES);
        if rows.next_rows().is_none_or(|next| next > fitting && !pipeline.is_empty()) {
            return Ok(Vec::new());
        }
        self.store.serving(rows.take(fitting.min(STEP_ROWS_PER_LANE * self.lanes.count() as u64))).await
    }
}

impl Pipeline {
    fn is_empty(&self) -> bool {
        self.asked.iter().all(Asked::is_empty)
    }

    /// Takes new rows in, and moves everything that the last exchange has brought on to its next stage.
    fn step(
        &mut self,
        shard: &mut Shard,
        chunks: Vec<Inserts>,
        inbox: &Inbox,
        is_last: bool,
    ) -> Result<Outbox, EpochError> {
        let (mut outbox, clock) = (Outbox::default(), shard.store.clock());
        let Shard { lanes, directory, .. } = shard;
        if self.asked.len() == STEPS_UNTIL_ANSWERED
            && let Some(asked) = self.asked.pop_front()
        {
            asked.send(inbox, (lanes, directory.homes(), clock), &mut outbox)?;
        }
        self.asked.push_back(Asked::ask(chunks, lanes, directory.homes(), clock, &mut outbox));
        outbox.post_all(TO_READERS, directory.place_all(inbox, TO_HOMES)?);
        self.owner.receive(shard, inbox)?;
        outbox.add(Unfinished((!is_last || !self.is_empty()).into()));
        Ok(outbox)
    }
}

/// What has been found out about the last few vertices. Rows that lie together often share their ends.
struct Recent<T>([Option<(VertexId, T)>; 256]);

impl<T: Copy> Default for Recent<T> {
    fn default() -> Self {
        Self([None; 256])
    }
}

impl<T: Copy> Recent<T> {
    #[inline(always)]
    fn get_or_insert_with(&mut self, id: VertexId, find: impl FnOnce() -> T) -> T {
        match &mut self.0[(id.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56) as usize] {
            Some((known, found)) if *known == id => *found,
            entry => entry.insert((id, find())).1,
        }
    }
}
