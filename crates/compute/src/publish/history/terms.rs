//! What becomes of a history when the term changes.
//!
//! A feed asks every worker and merges the answers, so changes may stay with the worker that was their home when they
//! were made. Only a worker that leaves the epoch passes its changes on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{Superstep, VertexId};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{Layout, Stamp};

use super::{ENTRY_BYTES, History, ensure_whole, seal_of};
use crate::exchange::{Channel, Inbox, Outbox, SendBuffers};

#[derive(Serialize, Deserialize)]
enum Item {
    /// The sender has forgotten its changes up to this superstep.
    CompleteAfter(Option<Superstep>),
    /// Some of one superstep's changes to one program's rows.
    Changes { stamp: Stamp, program: usize, run: Vec<u8> },
}

impl History {
    /// Notes changes as this term's home from now on.
    pub(in crate::publish) fn begin_term(&mut self, layout: &Arc<Layout>) {
        self.layout = Arc::clone(layout);
        self.homes = layout.epoch.homes();
        // A worker that has just joined was the home of nothing, so it has missed no change.
        self.complete_after.get_or_insert(0);
    }

    /// Sends every change to its vertex's present home, which spreads them as the buckets were spread.
    pub(in crate::publish) fn pass_on(&self, outbox: &mut Outbox) {
        let mut buffers = SendBuffers::default();
        for (&superstep, (stamp, changes, seal)) in &self.past {
            ensure_whole(seal_of(superstep, stamp, changes) == *seal);
            for (program, (run, schema)) in changes.iter().zip(&self.layout.schemas).enumerate() {
                let home =
                    |item: &&[u8]| item.first_chunk().map_or(0, |id| self.homes.of(VertexId::from_le_bytes(*id)));
                let mut items = Vec::from_iter(run.chunks(size_of::<VertexId>() + 2 * schema.row_bytes()));
                items.sort_by_cached_key(home);
                for items in items.chunk_by(|item, next| home(item) == home(next)) {
                    buffers.write(home(&items[0]), &Item::Changes { stamp: *stamp, program, run: items.concat() });
                }
            }
        }
        outbox.post(Channel::History, buffers);
        outbox.broadcast(Channel::History, &Item::CompleteAfter(self.complete_after));
    }

    /// Takes in what [`History::pass_on`] sent.
    pub(in crate::publish) fn adopt(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        for item in inbox.items(Channel::History) {
            match item?.1 {
                Item::CompleteAfter(superstep) => self.complete_after = self.complete_after.max(superstep),
                Item::Changes { stamp, program, run } => self.add_past(stamp, program, &run)?,
            }
        }
        Ok(())
    }

    fn add_past(&mut self, stamp: Stamp, program: usize, run: &[u8]) -> Result<(), EpochError> {
        let item_bytes = self.layout.schemas.get(program).map(|schema| size_of::<VertexId>() + 2 * schema.row_bytes());
        if !item_bytes.is_some_and(|bytes| run.len().is_multiple_of(bytes)) {
            return Err(EpochError::Inconsistent("a history does not fit the programs"));
        }
        let mut changes = vec![Vec::new(); self.layout.schemas.len()];
        match self.past.get(&stamp.superstep) {
            Some((own_stamp, own, seal)) => {
                ensure_whole(seal_of(stamp.superstep, own_stamp, own) == *seal);
                changes.clone_from(own);
            }
            None => self.past_bytes += ENTRY_BYTES,
        }
        changes[program].extend_from_slice(run);
        self.past_bytes += run.len();
        let seal = seal_of(stamp.superstep, &stamp, &changes);
        self.past.insert_mut(stamp.superstep, (stamp, changes, seal));
        Ok(())
    }
}
