//! Summaries by key. A group lives at the home of its key, which keeps every member's outcome.
//!
//! That home can therefore finish its members' rows by itself. Sending sums there and summaries back would take one
//! more exchange, and would make groups something that migration has to carry.

use std::marker::PhantomData;

use bytemuck::Pod;
use tidewater_exchange::SendBuffers;
use tidewater_graph::{CannotUndo, Checked, PREFETCH_BATCH, UndoLog, UndoStep};
use tidewater_model::hash::Map;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::Program;
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;
use tidewater_publish::{PublicationWriter, RankChange};

use super::members::Members;
use super::wire::Keyed;

/// The groups whose home is this worker, each with its members in the order of their ids.
pub(crate) struct Groups<P: Program> {
    by_key: Map<Checked<u64>, Members>,
    /// The members that groups had, of which a new group had none.
    undo: UndoLog<(Checked<u64>, Members)>,
    program: PhantomData<P>,
}

/// A member's new outcome, or its leaving.
pub(crate) struct MemberChange<Outcome> {
    key: u64,
    id: VertexId,
    outcome: Option<Outcome>,
}

impl<Outcome: Pod> MemberChange<Outcome> {
    /// What some messages say: the ids of leavers with their former keys, and those of members with their outcomes.
    pub(crate) fn all<'a, P: Program<Outcome = Outcome>>(
        program: &P,
        leavers: impl Iterator<Item = &'a Keyed<u64>>,
        members: impl Iterator<Item = &'a Keyed<Outcome>>,
    ) -> Result<Vec<Self>, EpochError> {
        let mut changes = Vec::from_iter(leavers.map(|&Keyed { id, data: key }| Self { key, id, outcome: None }));
        for &Keyed { id, data } in members {
            let Some(key) = program.group(data) else {
                return Err(EpochError::Inconsistent("a member of no group"));
            };
            changes.push(Self { key, id, outcome: Some(data) });
        }
        Ok(changes)
    }
}

/// A member, and the outcome that it had if it was a member before.
type Merged<Outcome> = (Keyed<Outcome>, Option<Outcome>);

impl<P: Program> Groups<P> {
    pub(crate) fn new() -> Self {
        Self { by_key: Map::default(), undo: UndoLog::default(), program: PhantomData }
    }

    pub(crate) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.undo = std::mem::take(&mut self.undo).step(step, |(key, members)| match members.as_bytes() {
            [] => _ = self.by_key.remove(&key),
            _ => _ = self.by_key.insert(key, members),
        })?;
        Ok(())
    }

    /// The same for so many members.
    pub(crate) fn growth_bytes_for(&self, arriving: usize) -> u64 {
        let groups = self.by_key.len() + arriving;
        // The table has a power of two of buckets, at most seven eighths of them full, and a control byte for each.
        let buckets = if groups > self.by_key.capacity() { (groups * 8 / 7).next_power_of_two() } else { 0 };
        (buckets * (size_of::<(Checked<u64>, Members)>() + 1)) as u64
    }

    /// Gives up the groups that have another home now, and addresses their members to it, for [`Groups::absorb`].
    pub(crate) fn send_buckets(&mut self, homes: &Homes, rank: Rank) -> SendBuffers {
        let mut buffers = SendBuffers::default();
        let mut members = Vec::<Keyed<P::Outcome>>::new();
        let mut scratch = Vec::new();
        for (key, packed) in self.by_key.extract_if(|key, _| homes.of_group(key.get()) != rank) {
            packed.unpack(&mut members, &mut scratch);
            let home = homes.of_group(key.get());
            members.iter().for_each(|member| buffers.write_plain(home, member));
            self.undo.record_with_heap(packed.as_bytes().len(), || (key, packed));
        }
        buffers
    }

    /// Writes every member's row and every group's rank, as if all were new.
    pub(crate) fn publish_all(&self, program: &P, writer: &mut PublicationWriter) {
        let (mut members, mut merged, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        let mut ahead = self.by_key.values().skip(PREFETCH_BATCH / 4);
        for (key, packed) in &self.by_key {
            ahead.next().into_iter().for_each(Members::prefetch);
            packed.unpack(&mut members, &mut buffer);
            merged.clear();
            merged.extend(members.iter().map(|&member| (member, None)));
            publish(program, key.get(), &[], &merged, writer);
        }
    }

    pub(crate) fn apply(
        &mut self,
        program: &P,
        mut changes: Vec<MemberChange<P::Outcome>>,
        mut writer: Option<&mut PublicationWriter>,
    ) {
        changes.sort_unstable_by_key(|change| (change.key, change.id));
        let by_group: Vec<_> = changes.chunk_by(|first, second| first.key == second.key).collect();
        let (mut members, mut merged, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        for batch in by_group.chunks(PREFETCH_BATCH) {
            batch
                .iter()
                .filter_map(|changes| self.by_key.get(&Checked::new(changes[0].key)))
                .for_each(Members::prefetch);
            for &changes in batch {
                let key = changes[0].key;
                let packed = self.by_key.entry(Checked::new(key)).or_default();
                packed.unpack(&mut members, &mut buffer);
                self.undo.record_with_heap(packed.as_bytes().len(), || (Checked::new(key), std::mem::take(packed)));
                merge(&members, changes, &mut merged);
                if let Some(writer) = &mut writer {
                    publish(program, key, &members, &merged, writer);
                }
                if merged.is_empty() {
                    self.by_key.remove(&Checked::new(key));
                } else {
                    packed.pack(merged.iter().map(|(member, _)| *member), &mut buffer);
                }
            }
        }
        if self.by_key.len() < self.by_key.capacity() / 4 {
            self.by_key.shrink_to_fit();
        }
    }
}

fn merge<Outcome: Copy>(
    members: &[Keyed<Outcome>],
    changes: &[MemberChange<Outcome>],
    merged: &mut Vec<Merged<Outcome>>,
) {
    let mut members = members.iter().copied().peekable();
    let unchanged = |member: Keyed<Outcome>| (member, Some(member.data));
    merged.clear();
    for &MemberChange { id, outcome, .. } in changes {
        merged.extend(std::iter::from_fn(|| members.next_if(|member| { member.id } < id)).map(unchanged));
        let old = members.next_if(|member| { member.id } == id).map(|member| member.data);
        merged.extend(outcome.map(|data| (Keyed { id, data }, old)));
    }
    merged.extend(members.map(unchanged));
}

fn publish<P: Program>(
    program: &P,
    key: u64,
    old: &[Keyed<P::Outcome>],
    new: &[Merged<P::Outcome>],
    writer: &mut PublicationWriter,
) {
    let before = (!old.is_empty()).then(|| program.summarise(key, old.iter().map(|member| member.data)));
    let after = (!new.is_empty()).then(|| program.summarise(key, new.iter().map(|(member, _)| member.data)));
    let [old_rank, new_rank] = [before, after].map(|summary| summary.map_or(0, |summary| program.rank(&summary)));
    let (before, summary) = (before.unwrap_or_default(), after.unwrap_or_default());
    if (old_rank > 0 || new_rank > 0) && (old_rank, before) != (new_rank, summary) {
        writer.rank(RankChange { key, old_rank, new_rank, summary });
    }
    for &(Keyed { id, data }, old) in new {
        let row = program.row(data, &summary);
        if old.is_none_or(|old| program.row(old, &before) != row) {
            writer.row(id, &row);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::{ByDegree, rows};

    #[test]
    fn only_the_rows_and_ranks_that_change_are_written() {
        let (mut groups, mut writer) = (Groups::new(), PublicationWriter::new(ByDegree.schema(), Homes::SINGLE));
        let mut apply = |changes: &[(VertexId, Option<u64>)]| {
            let changes = changes.iter().map(|&(id, outcome)| MemberChange { key: 5, id, outcome }).collect();
            groups.apply(&ByDegree, changes, Some(&mut writer));
            let mut publication = writer.take().unwrap();
            let ranks: Vec<_> = publication.ranks.iter().map(|change| (change.old_rank, change.new_rank)).collect();
            (rows(publication.rows.to(0)), ranks)
        };
        assert_eq!(apply(&[(3, Some(5)), (1, Some(5))]), (vec![(1, 2), (3, 2)], vec![(0, 2)]));
        assert_eq!(apply(&[(3, None), (2, Some(5))]), (vec![(2, 2)], vec![]), "the size is what it was");
        assert_eq!(apply(&[(1, None)]), (vec![(2, 1)], vec![(2, 1)]));
        assert_eq!(apply(&[(2, None)]), (vec![], vec![(1, 0)]));
        assert!(groups.by_key.is_empty());
    }
}
