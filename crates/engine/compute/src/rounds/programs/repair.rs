//! The programs' part in a [repair](crate::repair).

use tidewater_graph::{CannotUndo, Partition, UndoStep};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;

use super::Programs;
use crate::exchange::{Outbox, Peers};
use crate::repair::Adoption;
use crate::rounds::adoption::{Adopted, Repairable, StateDigest};
use crate::shard::Shard;

impl Programs {
    /// Whether every program can be undone, and computed for adopted vertices alone. Those with fixed rounds can.
    pub fn can_repair(&self) -> bool {
        self.computations.iter().all(|computation| computation.repairable().is_some())
    }

    /// Makes the present state the one to which [`Programs::undo`] goes back. No superstep may be under way.
    pub fn settle(&mut self, memory: &MemoryGuard) {
        self.settle_within(if self.can_repair() { memory.undo_bytes_max() } else { 0 });
    }

    /// Frees the undo records, and makes none until the next [`Programs::settle`].
    pub fn stop_recording(&mut self) {
        self.settle_within(0);
    }

    /// Goes back to the state that was last settled, wherever the work since then was dropped.
    pub fn undo(&mut self) -> Result<(), CannotUndo> {
        if self.can_repair() { self.undo_step(UndoStep::Undo) } else { Err(CannotUndo::Program) }
    }

    /// Hashes all that the programs with fixed rounds keep between supersteps, for tests.
    pub fn digest(&self, partition: &Partition) -> StateDigest {
        let programs = self.computations.iter().filter_map(|it| Some(it.repairable()?.digest(partition)));
        programs.chain(self.common.iter().map(|common| common.digest(partition))).sum()
    }

    /// Computes the vertices that the shards have just adopted, in one exchange more than a superstep has rounds. It
    /// includes [`Programs::hand_over`]. No result changes, so none is published.
    pub(crate) async fn adopt(
        &mut self,
        peers: &mut Peers,
        shard: &mut Shard,
        before: &Epoch,
        adoption: &Adoption,
    ) -> Result<(), EpochError> {
        if !self.can_repair() {
            return Err(CannotUndo::Program.into());
        }
        let adopted = Adopted::new(adoption, shard.partition(), before, peers.epoch());
        let mut outbox = Outbox::default();
        self.hand_over(peers, &mut outbox);
        self.repairables().for_each(|program| program.backfill_adopted(&adopted, shard.partition(), &mut outbox));
        self.common.iter_mut().for_each(|common| common.begin_adoption(&adopted, shard.partition(), &mut outbox));
        let inbox = peers.exchange_in_bulk(outbox).await?;
        self.take_over(&inbox)?;
        self.computations.iter_mut().try_for_each(|mut program| program.absorb_backfill(shard.partition(), &inbox))?;
        self.common.iter_mut().try_for_each(|common| common.finish_adoption(&adopted, shard, &inbox))?;
        drop(inbox);

        let partition = shard.partition();
        for round in 0..=self.last_round() {
            peers.memory().ensure_room_for_step(adopted.vertices.len(), 0)?;
            let mut outbox = Outbox::default();
            self.repairables().for_each(|program| program.compute_adopted(round, &adopted, partition, &mut outbox));
            let inbox = peers.exchange(outbox).await?;
            self.repairables().try_for_each(|program| program.absorb_adopted(round, &adopted, partition, &inbox))?;
            if let Some(answers) = self.answer_uses(&inbox, peers).await? {
                self.repairables().try_for_each(|program| program.refill_other_users(&answers))?;
            }
        }
        Ok(())
    }

    fn settle_within(&mut self, bytes_max: usize) {
        self.undo_step(UndoStep::Settle { bytes_max }).expect("only undoing can fail");
    }

    fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.common.iter_mut().try_for_each(|common| common.undo_step(step))?;
        let step = step.shared_by(self.computations.len());
        self.repairables().try_for_each(|program| program.undo_step(step))
    }

    fn repairables(&mut self) -> impl Iterator<Item = &mut dyn Repairable> {
        self.computations.unwatched().iter_mut().filter_map(|computation| computation.repairable_mut())
    }
}
