//! The results that one worker keeps: for the vertices whose home it is, and perhaps a second copy of another home's.
//!
//! A table is copied on write. Publishing is a clone, so a read takes no lock and sees one superstep by construction.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use tidewater_graph::{IdIndex, PREFETCH_BATCH, Pages, Slot, prefetch_all};
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{Row, Schema};

use super::digest::RunningDigest;
use super::history::History;
use super::seal::{Seal, Sealer};
use super::{Layout, Summary, VertexResult};
use crate::compute::RankChange;
use crate::error::EpochError;
use crate::peers::{Channel, Inbox};

const PAGE_RECORDS: usize = 32;
const OWNER_BYTES: usize = size_of::<u16>();

type Ranking = RedBlackTreeMapSync<(Reverse<u64>, u64), (Row, Seal)>;

#[derive(Clone)]
pub(crate) struct Table {
    layout: Arc<Layout>,
    index: IdIndex,
    /// A record is the owner, and then each program's packed row with its seal.
    pages: Pages<u8>,
    record_bytes: usize,
    /// For each program, where its row lies in a record.
    fields: Vec<Range<usize>>,
    /// For each program, its groups by rank and key. Empty except at the ranking's home and its backup.
    rankings: Vec<Ranking>,
    history: History,
    digest: RunningDigest,
    sealer: Sealer,
}

impl Table {
    pub(crate) fn new(layout: &Arc<Layout>, rank: Rank) -> Self {
        let (mut record_bytes, sealer) = (OWNER_BYTES, Sealer::new(&layout.epoch));
        let mut field = |schema: &Schema| {
            let field = record_bytes..record_bytes + schema.row_bytes();
            record_bytes = field.end + sealer.bytes();
            field
        };
        let fields = layout.schemas.iter().map(&mut field).collect();
        let rankings = vec![RedBlackTreeMapSync::new_sync(); layout.schemas.len()];
        Self {
            layout: Arc::clone(layout),
            index: IdIndex::default(),
            pages: Pages::default(),
            record_bytes,
            fields,
            rankings,
            history: History::new(layout, rank),
            digest: RunningDigest::new(&layout.epoch, rank),
            sealer,
        }
    }

    /// Becomes a clone of a later table of the same epoch, at a cost that depends on how much has changed.
    pub(crate) fn catch_up(&mut self, source: &Self) {
        self.index.catch_up(&source.index);
        self.pages.catch_up(&source.pages);
        self.rankings.clone_from(&source.rankings);
        self.history.clone_from(&source.history);
    }

    pub(crate) fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    pub(crate) fn history(&self) -> &History {
        &self.history
    }

    /// This worker's share of the digest of all results.
    pub(super) fn digest(&self) -> u64 {
        self.digest.sum()
    }

    pub(crate) fn index(&self) -> &IdIndex {
        &self.index
    }

    pub(crate) fn get(&self, id: VertexId) -> Option<VertexResult> {
        self.index.slot(id).map(|slot| self.result(slot))
    }

    pub(crate) fn result(&self, slot: Slot) -> VertexResult {
        let owner = Rank::from(u16::from_le_bytes([self.record(slot)[0], self.record(slot)[1]]));
        let rows = (0..self.fields.len()).map(|program| self.row(slot, program)).collect();
        VertexResult { id: self.index.id(slot), owner, rows }
    }

    pub(crate) fn row(&self, slot: Slot, program: usize) -> Row {
        self.layout.schemas[program].unpack(self.packed_row(slot, program))
    }

    /// A way to read one column of any slot, without unpacking its row.
    pub(crate) fn column(&self, program: usize, column: usize) -> Option<impl Fn(Slot) -> u64> {
        let (before, rest) = self.layout.schemas.get(program)?.columns.split_at_checked(column)?;
        let start = before.iter().map(|column| column.bytes).sum::<usize>();
        let end = start + rest.first()?.bytes;
        let bytes = move |slot| &self.packed_row(slot, program)[start..end];
        Some(move |slot| bytes(slot).iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    /// This walks the ranking, which is kept in the order of rank.
    pub(crate) fn ranked_group(&self, program: usize, key: u64) -> Option<Row> {
        let (_, group) = self.rankings.get(program)?.iter().find(|((_, found), _)| *found == key)?;
        Some(self.summary(key, group))
    }

    pub(crate) fn ranking(&self, program: usize, limit: usize) -> Vec<Row> {
        let groups = self.rankings.get(program).into_iter().flatten().take(limit);
        groups.map(|(&(_, key), group)| self.summary(key, group)).collect()
    }

    /// Takes in the last of a superstep's changes.
    pub(crate) fn absorb(&mut self, inbox: &Inbox, summary: &Summary) -> Result<(), EpochError> {
        self.absorb_some(inbox)?;
        self.shrink();
        self.history.close(summary.stamp, summary.is_meeting);
        Ok(())
    }

    /// Makes room for this worker's share of the results of so many vertices.
    pub(super) fn reserve(&mut self, vertices: u64) {
        let epoch = &self.layout.epoch;
        self.index.reserve(vertices as usize * epoch.result_copies() / epoch.members.len());
    }

    /// Takes in some changes. A vertex is in the table for as long as some worker says that it holds it.
    pub(super) fn absorb_some(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        for batch in inbox.batches::<(VertexId, bool)>(Channel::Owners) {
            let (owner, batch) = batch?;
            self.prefetch(batch.iter().map(|&(id, _)| id));
            for (id, is_held) in batch {
                if is_held {
                    self.hold(id, owner);
                } else if let Some(slot) = self.index.slot(id) {
                    self.remove(id, slot);
                }
            }
        }
        for program in 0..self.fields.len() {
            for (_, body) in inbox.messages(Channel::Rows(program as u8)) {
                self.absorb_rows(program, body)?;
            }
            for item in inbox.items(Channel::Ranks(program as u8)) {
                self.rank(program, item?.1);
            }
        }
        Ok(())
    }

    fn hold(&mut self, id: VertexId, owner: Rank) {
        let (slot, is_new) = self.index.insert(id);
        self.record_mut(slot)[..OWNER_BYTES].copy_from_slice(&(owner as u16).to_le_bytes());
        if is_new && self.sealer.bytes() > 0 {
            (0..self.fields.len()).for_each(|program| self.put(id, slot, program, self.zeros(program)));
        }
    }

    fn rank(&mut self, program: usize, RankChange { key, old_rank, new_rank, summary }: RankChange) {
        let before = self.rankings[program].get(&(Reverse(old_rank), key)).map(|it| self.summary(key, it));
        self.digest.note_group(program, key, before.as_ref(), (new_rank > 0).then_some(&summary));
        self.rankings[program].remove_mut(&(Reverse(old_rank), key));
        if new_rank > 0 {
            let seal = self.sealer.seal(key, bytemuck::bytes_of(&summary));
            self.rankings[program].insert_mut((Reverse(new_rank), key), (summary, seal));
        }
    }

    fn shrink(&mut self) {
        let Some(old_slots) = self.index.shrink() else { return };
        let page = |slots: &[Slot]| {
            let mut page = slots.iter().map(|&slot| self.record(slot)).collect::<Vec<_>>().concat();
            page.resize(PAGE_RECORDS * self.record_bytes, 0);
            page.into()
        };
        self.pages = old_slots.chunks(PAGE_RECORDS).map(page).collect();
    }

    fn absorb_rows(&mut self, program: usize, body: &[u8]) -> Result<(), EpochError> {
        let item_bytes = size_of::<VertexId>() + self.fields[program].len();
        if !body.len().is_multiple_of(item_bytes) {
            return Err(FormatError::Malformed("message").into());
        }
        for batch in body.chunks(item_bytes * PREFETCH_BATCH) {
            let items = batch.chunks(item_bytes).filter_map(<[u8]>::split_first_chunk);
            self.prefetch(items.clone().map(|(id, _)| VertexId::from_le_bytes(*id)));
            for (id, row) in items {
                let slot = self.index.slot(VertexId::from_le_bytes(*id));
                let slot = slot.ok_or(EpochError::Inconsistent("a result came for a vertex that nobody holds"))?;
                self.write(VertexId::from_le_bytes(*id), slot, program, row);
            }
        }
        Ok(())
    }

    fn prefetch(&self, ids: impl Iterator<Item = VertexId> + Clone) {
        // Readers nearly always share the page, so all of it will be copied.
        self.index.prefetch(ids, |slot| prefetch_all(&self.pages[slot as usize / PAGE_RECORDS]));
    }

    fn record(&self, slot: Slot) -> &[u8] {
        &self.pages[slot as usize / PAGE_RECORDS][slot as usize % PAGE_RECORDS * self.record_bytes..]
            [..self.record_bytes]
    }

    /// Every read of a vertex's results comes through here.
    #[inline]
    fn packed_row(&self, slot: Slot, program: usize) -> &[u8] {
        let (record, field) = (self.record(slot), &self.fields[program]);
        if self.sealer.bytes() > 0 {
            self.sealer.check(self.index.id(slot), &record[field.clone()], &record[field.end..][..self.sealer.bytes()]);
        }
        &record[field.clone()]
    }

    /// And every read of a group's through here.
    fn summary(&self, key: u64, (summary, seal): &(Row, Seal)) -> Row {
        self.sealer.check(key, bytemuck::bytes_of(summary), seal);
        *summary
    }

    #[inline]
    fn write(&mut self, id: VertexId, slot: Slot, program: usize, row: &[u8]) {
        let (page, field) = (slot as usize / PAGE_RECORDS, self.fields[program].clone());
        let record = &self.pages[page][slot as usize % PAGE_RECORDS * self.record_bytes..];
        let before = &record[field.clone()];
        // A spoilt row would otherwise pass into the history, and might raise an alert or hide one.
        self.sealer.check(id, before, &record[field.end..][..self.sealer.bytes()]);
        self.history.note(id, program, before, row);
        self.digest.note_row(program, id, before, row);
        self.put(id, slot, program, row);
    }

    #[inline]
    fn put(&mut self, id: VertexId, slot: Slot, program: usize, row: &[u8]) {
        let (sealer, field) = (self.sealer, self.fields[program].clone());
        let record = self.record_mut(slot);
        if sealer.bytes() > 0 {
            record[field.end..][..size_of::<Seal>()].copy_from_slice(&sealer.seal(id, row));
        }
        record[field].copy_from_slice(row);
    }

    fn zeros(&self, program: usize) -> &'static [u8] {
        &[0; size_of::<Row>()][..self.fields[program].len()]
    }

    /// The rows fall to zero, which is also what the slot's next vertex must start from.
    fn remove(&mut self, id: VertexId, slot: Slot) {
        for program in 0..self.fields.len() {
            self.write(id, slot, program, self.zeros(program));
        }
        self.index.remove(slot);
    }

    fn record_mut(&mut self, slot: Slot) -> &mut [u8] {
        if slot as usize / PAGE_RECORDS == self.pages.len() {
            self.pages.push(vec![0; PAGE_RECORDS * self.record_bytes].into());
        }
        let page = self.pages.edit(slot as usize / PAGE_RECORDS);
        &mut page[slot as usize % PAGE_RECORDS * self.record_bytes..][..self.record_bytes]
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use tidewater_programs::{Column, Meaning, row};

    use super::*;
    use crate::Epoch;

    /// One of two replicas, with two programs. The second has a result for vertex 7, in slot 0, and ranks group 9.
    fn table() -> Table {
        let epoch = Arc::new(Epoch { replicas: 2, ..Epoch::on_machines(["m"]) });
        let columns = vec![Column::new("label", Meaning::Id, 1), Column::new("level", Meaning::Number, 1)];
        let schema = Schema { name: "levels".into(), rounds: 1, columns, group_columns: Vec::new() };
        let mut table = Table::new(&Arc::new(Layout { epoch, schemas: vec![schema; 2] }), 0);
        table.hold(7, 0);
        table.write(7, 0, 1, &[3, 4]);
        table.rank(1, RankChange { key: 9, old_rank: 0, new_rank: 5, summary: row([9, 5]) });
        table
    }

    fn assert_noticed(spoil: impl Fn(&mut Table), uses: &[fn(&mut Table)]) {
        for (number, use_it) in uses.iter().enumerate() {
            use_it(&mut table());
            let mut spoilt = table();
            spoil(&mut spoilt);
            let panic = catch_unwind(AssertUnwindSafe(|| use_it(&mut spoilt))).expect_err(&format!("use {number}"));
            assert!(panic.downcast_ref::<&str>().is_some_and(|message| message.contains("has changed in memory")));
        }
    }

    #[test]
    fn a_row_that_is_spoilt_in_memory_is_neither_read_nor_replaced() {
        let uses: [fn(&mut Table); 4] = [
            |table| _ = table.get(7),
            |table| _ = table.column(1, 1).unwrap()(0),
            |table| table.write(7, 0, 1, &[3, 5]),
            |table| table.remove(7, 0),
        ];
        for byte in table().fields[1].start..table().record_bytes {
            assert_noticed(|table| table.record_mut(0)[byte] ^= 1, &uses);
        }
        assert_noticed(|table| table.record_mut(0).fill(0), &uses);
    }

    #[test]
    fn a_group_that_is_spoilt_in_memory_is_neither_read_nor_replaced() {
        let uses: [fn(&mut Table); 3] = [
            |table| _ = table.ranking(1, 1),
            |table| _ = table.ranked_group(1, 9),
            |table| table.rank(1, RankChange { key: 9, old_rank: 5, new_rank: 0, summary: Row::default() }),
        ];
        assert_noticed(|table| table.rankings[1].get_mut(&(Reverse(5), 9)).unwrap().0[1] ^= 1, &uses);
    }

    #[test]
    fn seals_stay_whole_when_slots_are_used_again_or_numbered_anew() {
        let mut table = table();
        table.remove(7, 0);
        (100..200).for_each(|id| table.hold(id, 0));
        assert_eq!(table.get(100).unwrap().rows, [Row::default(); 2]);
        table.write(199, 99, 1, &[1, 2]);
        (100..199).zip(0..).for_each(|(id, slot)| table.remove(id, slot));
        table.shrink();
        table.hold(199, 0);
        assert_eq!((table.index.slot_count(), table.get(199).unwrap().rows), (1, vec![Row::default(), row([1, 2])]));
    }
}
