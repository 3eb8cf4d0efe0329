//! What becomes of a history when the term changes.
//!
//! A feed asks every worker and merges the answers, so changes may stay with the worker that was their home when they
//! were made. Only a worker that leaves the epoch passes its changes on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_exchange::{Channel, Inbox, Outbox, SendBuffers};
use tidewater_model::Superstep;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::homes::BUCKETS;
use tidewater_protocol::results::Layout;

use super::changes::Changes;
use super::{History, id_of, item_bytes};

#[derive(Serialize, Deserialize)]
enum Item {
    /// The sender has forgotten one program's changes up to this superstep.
    CompleteAfter { program: usize, superstep: Superstep },
    /// Some of one superstep's changes to one program's rows.
    Changes { program: usize, changes: Changes },
}

impl History {
    /// Notes changes as this term's home from now on.
    pub(crate) fn begin_term(&mut self, layout: &Arc<Layout>) {
        self.layout = Arc::clone(layout);
        let before = std::mem::replace(&mut self.homes, layout.epoch.homes());
        // The term that closes a repair moves no row, and must cost no feed a second gap.
        if (0..BUCKETS).any(|bucket| before.of_bucket(bucket) != self.homes.of_bucket(bucket)) {
            self.rows_moved = self.last;
        }
        // A worker that has just joined was the home of nothing, so it has missed no change.
        self.programs.iter_mut().for_each(|program| program.forget_through(0));
    }

    /// Sends every change to its vertex's present home, which spreads them as the buckets were spread.
    pub(crate) fn pass_on(&self, outbox: &mut Outbox) {
        let mut buffers = SendBuffers::default();
        for (program, (history, schema)) in self.programs.iter().zip(&self.layout.schemas).enumerate() {
            for changes in history.between(0, Superstep::MAX) {
                let home = |item: &&[u8]| self.homes.of(id_of(item));
                let mut items = Vec::from_iter(changes.items.chunks(item_bytes(schema)));
                items.sort_by_cached_key(home);
                for items in items.chunk_by(|item, next| home(item) == home(next)) {
                    let changes = Changes { items: items.concat(), ..*changes };
                    buffers.write(home(&items[0]), &Item::Changes { program, changes });
                }
            }
        }
        outbox.post(Channel::History, buffers);
        for (program, history) in self.programs.iter().enumerate() {
            if let Some(superstep) = history.complete_after() {
                outbox.broadcast(Channel::History, &Item::CompleteAfter { program, superstep });
            }
        }
    }

    /// Takes in what [`History::pass_on`] sent.
    pub(crate) fn adopt(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        let fits = |program: usize, items: &[u8]| {
            self.layout.schemas.get(program).is_some_and(|schema| items.len().is_multiple_of(item_bytes(schema)))
        };
        for item in inbox.items(Channel::History) {
            match item?.1 {
                Item::CompleteAfter { program, superstep } if fits(program, &[]) => {
                    self.programs[program].forget_through(superstep)
                }
                Item::Changes { program, changes } if fits(program, &changes.items) => {
                    self.programs[program].add(changes)
                }
                _ => return Err(EpochError::Inconsistent("a history does not fit the programs")),
            }
        }
        Ok(())
    }
}
