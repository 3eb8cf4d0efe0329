//! What each owned vertex ends with, and where that goes: to its group's home, or straight into its row.

use bytemuck::{Pod, Zeroable, bytes_of};
use tidewater_graph::{CannotUndo, Checked, Graph, Slot, UndoStep};
use tidewater_model::VertexId;
use tidewater_model::hash::{checksum, mix_all};
use tidewater_programs::{Program, Row};
use tidewater_protocol::epoch::Homes;

use super::gather::Changed;
use super::publication::PublicationWriter;
use super::round_table::RoundView;
use super::slot_vec::SlotVec;
use super::wire::Keyed;
use crate::exchange::{Aggregate, SendBuffers};

/// A wrapping sum over vertices and their outcomes, or a change in one. A repair must come to the sum that it started with.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct OutcomesChecksum(pub u64);

impl Aggregate for OutcomesChecksum {
    const TAG: [u8; 4] = *b"outc";
}

impl OutcomesChecksum {
    #[inline]
    fn replace<Outcome: Pod>(&mut self, id: VertexId, old: Option<Outcome>, new: Option<Outcome>) {
        let hash = |outcome: Outcome| mix_all([id, checksum(0, bytes_of(&outcome))]);
        self.0 = self.0.wrapping_sub(old.map_or(0, hash)).wrapping_add(new.map_or(0, hash));
    }
}

/// Each owned vertex's outcome, which is also the record of the group that it is in.
pub(super) struct Outcomes<P: Program> {
    homes: Homes,
    by_slot: SlotVec<P::Outcome>,
    /// Over the whole graph, and so the same on every worker.
    checksum: Checked<OutcomesChecksum>,
    settled_checksum: Checked<OutcomesChecksum>,
}

/// What other workers have to be told.
#[derive(Default)]
pub(super) struct OutcomeMessages {
    /// The ids and outcomes of members that have joined or changed.
    pub members: SendBuffers,
    /// The ids of members that have left, and the keys of their former groups.
    pub leavers: SendBuffers,
    pub checksum_change: OutcomesChecksum,
}

impl<P: Program> Outcomes<P> {
    pub(super) fn new(homes: Homes) -> Self {
        Self { homes, by_slot: SlotVec::new(), checksum: Checked::default(), settled_checksum: Checked::default() }
    }

    pub(super) fn set_homes(&mut self, homes: &Homes) {
        self.homes = homes.clone();
    }

    #[inline]
    pub(super) fn view(&self) -> RoundView<'_, P::Outcome> {
        RoundView::Packed(self.by_slot.view())
    }

    /// For a vertex that has moved in. Its group need not hear of that.
    pub(super) fn adopt(&mut self, slot: Slot, outcome: P::Outcome) {
        self.by_slot.set(slot, outcome);
    }

    pub(super) fn checksum(&self) -> OutcomesChecksum {
        self.checksum.get()
    }

    pub(super) fn set_checksum(&mut self, checksum: OutcomesChecksum) {
        self.checksum = Checked::new(checksum);
    }

    /// Takes in the change that all workers' updates have made.
    pub(super) fn add_to_checksum(&mut self, change: OutcomesChecksum) {
        self.checksum.update(|checksum| OutcomesChecksum(checksum.0.wrapping_add(change.0)));
    }

    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        match step {
            UndoStep::Settle { .. } => self.settled_checksum = self.checksum,
            UndoStep::Undo => self.checksum = self.settled_checksum,
        }
        self.by_slot.undo_step(step)
    }

    /// Reads every outcome. Returns the members of the groups whose keys are `is_wanted`, addressed to their homes, and
    /// this worker's share of the checksum.
    pub(super) fn scan(
        &self,
        program: &P,
        graph: &Graph,
        is_wanted: impl Fn(u64) -> bool,
    ) -> (SendBuffers, OutcomesChecksum) {
        let mut members = SendBuffers::default();
        let mut found = OutcomesChecksum::default();
        let outcomes = self.by_slot.view();
        for slot in graph.owned().filter(|&slot| graph.exists(slot)) {
            let member = Keyed { id: graph.id(slot), data: outcomes.get(slot) };
            found.replace(member.id, None, Some(member.data));
            if let Some(key) = program.group(member.data).filter(|&key| is_wanted(key)) {
                members.write_plain(self.homes.of_group(key), &member);
            }
        }
        (members, found)
    }

    /// For following a compaction.
    pub(super) fn column(&mut self) -> &mut SlotVec<P::Outcome> {
        &mut self.by_slot
    }

    /// Stores the changed outcomes, and writes the rows of the vertices that are in no group.
    pub(super) fn update(
        &mut self,
        program: &P,
        changed: Vec<Changed<P::Outcome>>,
        vanished: &[Slot],
        graph: &Graph,
        writer: &mut PublicationWriter,
    ) -> OutcomeMessages {
        let homes = &self.homes;
        let OutcomeMessages { mut members, mut leavers, mut checksum_change } = OutcomeMessages::default();
        let mut leave = |key: u64, id| leavers.write_plain(homes.of_group(key), &Keyed { id, data: key });
        for &slot in vanished {
            checksum_change.replace(graph.id(slot), Some(self.view().get(slot)), None);
            program.group(self.view().get(slot)).into_iter().for_each(|key| leave(key, graph.id(slot)));
        }
        for Changed { slot, old, new } in changed {
            self.by_slot.set(slot, new);
            let (id, group) = (graph.id(slot), program.group(new));
            checksum_change.replace(id, old, Some(new));
            if let Some(former) = old.and_then(|old| program.group(old)).filter(|&former| Some(former) != group) {
                leave(former, id);
            }
            match group {
                Some(key) => members.write_plain(homes.of_group(key), &Keyed { id, data: new }),
                None => writer.row(id, &program.row(new, &Row::default())),
            }
        }
        OutcomeMessages { members, leavers, checksum_change }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::{ByDegree, Fixture, rows};

    #[test]
    fn a_vertex_leaves_its_group_when_it_changes_groups_has_none_or_vanishes() {
        let graph = Fixture::settled([(1, 2), (3, 4)]);
        let (mut outcomes, mut writer) =
            (Outcomes::new(Homes::SINGLE), PublicationWriter::new(ByDegree.schema(), Homes::SINGLE));
        outcomes.adopt(graph.slot(4), 9);
        let changed = [(1, None, 5), (2, Some(6), 7), (3, Some(8), 1)];
        let changed = changed.map(|(id, old, new)| Changed { slot: graph.slot(id), old, new });
        let mut messages = outcomes.update(&ByDegree, changed.into(), &[graph.slot(4)], &graph, &mut writer);
        assert_eq!(rows(messages.members.to(0)), [(1, 5), (2, 7)]);
        assert_eq!(rows(messages.leavers.to(0)), [(4, 9), (2, 6), (3, 8)]);
        assert_eq!(rows(writer.take().unwrap().rows.to(0)), [(3, 0)]);
    }
}
