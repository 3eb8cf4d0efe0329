//! What each owned vertex ends with, and where that goes: to its group's home, or straight into its row.

use tidewater_graph::{Graph, Slot};
use tidewater_programs::{Program, Row};
use tidewater_protocol::epoch::Homes;

use super::gather::Changed;
use super::publication::PublicationWriter;
use super::round_table::RoundView;
use super::slot_vec::SlotVec;
use super::wire::Keyed;
use crate::exchange::SendBuffers;

/// Each owned vertex's outcome, which is also the record of the group that it is in.
pub(super) struct Outcomes<P: Program> {
    homes: Homes,
    by_slot: SlotVec<P::Outcome>,
}

/// What the groups' homes have to be told.
#[derive(Default)]
pub(super) struct GroupMessages {
    /// The ids and outcomes of members that have joined or changed.
    pub members: SendBuffers,
    /// The ids of members that have left, and the keys of their former groups.
    pub leavers: SendBuffers,
}

impl<P: Program> Outcomes<P> {
    pub(super) fn new(homes: Homes) -> Self {
        Self { homes, by_slot: SlotVec::new() }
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
    ) -> GroupMessages {
        let (homes, GroupMessages { mut members, mut leavers }) = (&self.homes, GroupMessages::default());
        let mut leave = |key: u64, id| leavers.write_plain(homes.of_group(key), &Keyed { id, data: key });
        for &slot in vanished {
            program.group(self.view().get(slot)).into_iter().for_each(|key| leave(key, graph.id(slot)));
        }
        for Changed { slot, old, new } in changed {
            self.by_slot.set(slot, new);
            let (id, group) = (graph.id(slot), program.group(new));
            if let Some(former) = old.and_then(|old| program.group(old)).filter(|&former| Some(former) != group) {
                leave(former, id);
            }
            match group {
                Some(key) => members.write_plain(homes.of_group(key), &Keyed { id, data: new }),
                None => writer.row(id, &program.row(new, &Row::default())),
            }
        }
        GroupMessages { members, leavers }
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
