//! Sending a vertex's values for all rounds at once: to a worker that starts to mirror it, or to which it moves.

use bytemuck::Pod;
use serde::{Deserialize, Serialize};
use tidewater_graph::{PREFETCH_BATCH, Partition, Slot, prefetch};
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{Program, Vote};

use super::{Incremental, known_slot};
use crate::error::EpochError;
use crate::peers::{Channel, Inbox, Outbox, SendBuffers};

const MALFORMED: FormatError = FormatError::Malformed("message");

/// What only a vertex's owner has.
#[derive(Serialize, Deserialize)]
struct Belongings {
    id: VertexId,
    outcome: Vec<u8>,
    /// By round, each key and amount.
    tallies: Vec<Vec<(u64, u64)>>,
}

impl<P: Program> Incremental<P> {
    /// Writes each vertex's id and then runs of equal values, since most values settle within a round or two.
    pub(super) fn write_all_rounds(&self, mut wanted: Vec<(Slot, Rank)>, partition: &Partition) -> SendBuffers {
        wanted.sort_unstable();
        wanted.dedup();
        let (mut buffers, mut history) = (SendBuffers::default(), Vec::new());
        for (index, &(slot, rank)) in wanted.iter().enumerate() {
            if let Some(&(ahead, _)) = wanted.get(index + PREFETCH_BATCH / 4) {
                partition.index().prefetch_id(ahead);
                self.prefetch_all_rounds(ahead);
            }
            history.clear();
            history.extend(self.values.iter().map(|values| values[slot as usize]));
            buffers.write_plain(rank, &partition.id(slot));
            for run in history.chunk_by(PartialEq::eq) {
                buffers.write_plain(rank, &(run.len() as u8));
                buffers.write_plain(rank, &run[0]);
            }
        }
        buffers
    }

    pub(super) fn read_all_rounds(
        &mut self,
        channel: Channel,
        partition: &Partition,
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        let (rounds, mut ids, mut histories) = (self.values.len(), Vec::new(), Vec::new());
        for (_, mut body) in inbox.messages(channel) {
            while !body.is_empty() {
                ids.push(take_plain::<VertexId>(&mut body)?);
                while histories.len() < ids.len() * rounds {
                    let (length, value): (u8, P::Value) = (take_plain(&mut body)?, take_plain(&mut body)?);
                    histories.extend(std::iter::repeat_n(value, length.into()));
                }
                if histories.len() > ids.len() * rounds {
                    return Err(MALFORMED.into());
                }
                if ids.len() == PREFETCH_BATCH || body.is_empty() {
                    partition.index().prefetch(ids.iter().copied(), |slot| self.prefetch_all_rounds(slot));
                    for (id, history) in ids.drain(..).zip(histories.chunks(rounds)) {
                        let slot = known_slot(partition, id)? as usize;
                        self.values.iter_mut().zip(history).for_each(|(values, value)| values[slot] = *value);
                    }
                    histories.clear();
                }
            }
        }
        Ok(())
    }

    fn prefetch_all_rounds(&self, slot: Slot) {
        self.values.iter().for_each(|values| prefetch(&values[slot as usize]));
    }

    pub(super) fn pack_luggage(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        let (mut wanted, mut belongings) = (Vec::new(), SendBuffers::default());
        for slot in partition.prefetching(departing, |slot| partition.prefetch_place(slot)) {
            let place = partition.place(slot);
            wanted.push((slot, place.owner()));
            if Self::listens(place) {
                // Neighbours that are there already, or on their way there, have their own values.
                let elsewhere =
                    partition.neighbours(slot).filter(|&(other, _)| partition.place(other).owner() != place.owner());
                wanted.extend(elsewhere.map(|(other, _)| (other, place.owner())));
            }
            let outcome = bytemuck::bytes_of(&self.outcomes[slot as usize]).to_vec();
            let tallies = self.tallies.remove(&slot).unwrap_or_default();
            let tallies = tallies.iter().map(|tally| tally.votes().collect()).collect();
            belongings.write(place.owner(), &Belongings { id: partition.id(slot), outcome, tallies });
        }
        outbox.post(Channel::MigratedValues(self.number), self.write_all_rounds(wanted, partition));
        outbox.post(Channel::MigratedState(self.number), belongings);
    }

    pub(super) fn unpack_luggage(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.make_room(partition);
        self.read_all_rounds(Channel::MigratedValues(self.number), partition, inbox)?;
        for item in inbox.items(Channel::MigratedState(self.number)) {
            let (_, Belongings { id, outcome, tallies }) = item?;
            let slot = known_slot(partition, id)?;
            self.outcomes[slot as usize] = take_plain(&mut outcome.as_slice())?;
            self.forget_margins(slot);
            if tallies.len() == self.schema.rounds {
                let tally = |votes: Vec<_>| votes.into_iter().map(|(key, amount)| Vote { key, amount }).collect();
                self.tallies.insert(slot, tallies.into_iter().map(tally).collect());
            }
        }
        Ok(())
    }
}

fn take_plain<T: Pod>(bytes: &mut &[u8]) -> Result<T, FormatError> {
    bytes.split_off(..size_of::<T>()).map(bytemuck::pod_read_unaligned).ok_or(MALFORMED)
}
