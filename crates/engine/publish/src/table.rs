//! The results that one worker keeps: for the vertices whose home it is, and perhaps a second copy of another home's.
//!
//! A table is copied on write. Publishing is a clone, so a read takes no lock and sees one superstep by construction.

mod terms;

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use tidewater_exchange::{Channel, Inbox};
use tidewater_graph::{CheckedIndex, IdIndex, PREFETCH_BATCH, Pages, Slot, prefetch_all};
use tidewater_model::format::FormatError;
use tidewater_model::hash::mix_all;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{Row, Schema};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::homes::BUCKETS;
use tidewater_protocol::results::{BucketScores, BucketSet, Layout, PackedScore, Summary, VertexResult};

use self::terms::BucketFilter;
use super::digest::RunningDigest;
use super::history::History;
use super::scores::ScoreLog;
use super::seal::{Seal, ensure_whole, seal};
use crate::RankChange;

const PAGE_RECORDS: usize = 32;
const OWNER_BYTES: usize = size_of::<u16>();

/// A group's rank and its key.
type Standing = (Reverse<u64>, u64);
type Ranking = RedBlackTreeMapSync<Standing, (Row, Seal)>;

#[derive(Clone)]
pub struct Table {
    layout: Arc<Layout>,
    filter: BucketFilter,
    index: CheckedIndex,
    /// A record is the owner, each program's packed row, and the seal of those and the id. A free slot's is all zeros.
    pages: Pages<u8>,
    record_bytes: usize,
    /// For each program, where its row lies in a record.
    fields: Vec<Range<usize>>,
    /// For each program, its groups by rank and key. Empty except at the ranking's home and its backup.
    rankings: Vec<Ranking>,
    history: History,
    scores: ScoreLog,
    digest: RunningDigest,
}

impl Table {
    pub(crate) fn new(layout: &Arc<Layout>, rank: Rank) -> Self {
        let mut record_bytes = OWNER_BYTES;
        let mut field = |schema: &Schema| {
            let field = record_bytes..record_bytes + schema.row_bytes();
            record_bytes = field.end;
            field
        };
        let fields = layout.schemas.iter().map(&mut field).collect();
        let rankings = vec![RedBlackTreeMapSync::new_sync(); layout.schemas.len()];
        Self {
            layout: Arc::clone(layout),
            filter: BucketFilter::new(&layout.epoch, rank),
            index: CheckedIndex::default(),
            pages: Pages::default(),
            record_bytes: record_bytes + size_of::<Seal>(),
            fields,
            rankings,
            history: History::new(layout, rank),
            scores: ScoreLog::new(layout),
            digest: RunningDigest::new(&layout.epoch, rank),
        }
    }

    /// Becomes a clone of a later table of the same epoch, at a cost that depends on how much has changed.
    pub(crate) fn catch_up(&mut self, source: &Self) {
        self.layout.clone_from(&source.layout);
        self.index.catch_up(&source.index);
        self.pages.catch_up(&source.pages);
        self.rankings.clone_from(&source.rankings);
        self.history.clone_from(&source.history);
        self.scores.clone_from(&source.scores);
    }

    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    pub(super) fn score_log(&self) -> &ScoreLog {
        &self.scores
    }

    /// The scores of some buckets, or of the first that have `limit` between them. This reads the whole index.
    pub fn scores(&self, buckets: &BucketSet, limit: u64) -> BucketScores {
        let mut count = 0;
        let fitting = buckets.iter().take_while(|&bucket| {
            let fits = count <= limit;
            count += self.scores.tally(bucket).count;
            fits
        });
        let (homes, mut places, mut scores) = (self.layout.epoch.homes(), vec![None; BUCKETS], Vec::new());
        for bucket in fitting {
            places[bucket] = Some(scores.len() as u16);
            scores.push(Vec::new());
        }
        for slot in self.index.slots_from(0) {
            let id = self.index.id(slot);
            if let Some(place) = places[homes.bucket(id)] {
                let score = self.score_in(self.checked_record(slot));
                scores[usize::from(place)].extend((!score.is_zero()).then_some((id, score)));
            }
        }
        scores.iter_mut().for_each(|scores| scores.sort_unstable());
        scores
    }

    fn score_in(&self, record: &[u8]) -> PackedScore {
        self.scores.program().map(|program| self.scores.read(&record[self.fields[program].clone()])).unwrap_or_default()
    }

    /// This worker's share of the digest of all results.
    pub(super) fn digest(&self) -> u64 {
        self.digest.sum()
    }

    pub(crate) fn index(&self) -> &IdIndex {
        &self.index
    }

    pub fn get(&self, id: VertexId) -> Option<VertexResult> {
        self.index.find(id).map(|slot| self.result(slot))
    }

    /// The slots in use, from `first` upwards. Those that are passed over are checked too, and so is each id, since a
    /// scan may leave a slot out for that alone.
    pub fn slots_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        (first..self.index.slot_count()).filter(|&slot| self.scanned_record(slot).is_some())
    }

    /// The ids and records in some slots, checked in the same way.
    pub(crate) fn records(&self, slots: Range<Slot>) -> impl Iterator<Item = (VertexId, &[u8])> {
        slots.filter_map(|slot| self.scanned_record(slot))
    }

    #[inline]
    fn scanned_record(&self, slot: Slot) -> Option<(VertexId, &[u8])> {
        let id = self.index.is_used(slot).then(|| self.index.id(slot));
        let record = self.record(slot);
        ensure_whole(id.map_or_else(|| is_vacant(record), |id| is_sealed(id, record)));
        Some((id?, record))
    }

    /// A way to read one column of any record, without unpacking its row.
    pub(crate) fn column_of_record(&self, program: usize, column: usize) -> impl Fn(&[u8]) -> u64 {
        let read = self.layout.schemas[program].column_reader(column);
        let start = self.fields[program].start;
        move |record| read(&record[start..])
    }

    pub fn result(&self, slot: Slot) -> VertexResult {
        let record = self.checked_record(slot);
        let owner = Rank::from(u16::from_le_bytes([record[0], record[1]]));
        let rows = self.layout.schemas.iter().zip(&self.fields).map(|(schema, it)| schema.unpack(&record[it.clone()]));
        VertexResult { id: self.index.id(slot), owner, rows: rows.collect() }
    }

    /// A way to read one column of any slot, without unpacking its row.
    pub(crate) fn column(&self, program: usize, column: usize) -> Option<impl Fn(Slot) -> u64> {
        self.layout.schemas.get(program)?.columns.get(column)?;
        let read = self.column_of_record(program, column);
        Some(move |slot| read(self.checked_record(slot)))
    }

    /// This walks the ranking, which is kept in the order of rank.
    pub(crate) fn ranked_group(&self, program: usize, key: u64) -> Option<Row> {
        let mut groups = self.rankings.get(program)?.iter().map(|group| (group.0.1, checked_summary(group)));
        groups.find(|&(found, _)| found == key).map(|(_, summary)| summary)
    }

    pub fn ranking(&self, program: usize, limit: usize) -> Vec<Row> {
        let groups = self.rankings.get(program).into_iter().flatten().take(limit);
        groups.map(checked_summary).collect()
    }

    /// Takes in the last of a superstep's changes.
    pub(crate) fn absorb(&mut self, inbox: &Inbox, summary: &Summary) -> Result<(), EpochError> {
        self.absorb_some(inbox)?;
        self.shrink();
        self.history.close(summary);
        self.scores.close(summary.stamp.superstep);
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
                if !self.filter.passes(id) {
                    continue;
                }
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
            let has_rankings = self.filter.passes_rankings();
            for item in inbox.items(Channel::Ranks(program as u8)).filter(|_| has_rankings) {
                self.rank(program, item?.1)?;
            }
        }
        Ok(())
    }

    fn hold(&mut self, id: VertexId, owner: Rank) {
        let (slot, is_new) = self.index.insert(id);
        let record = self.record_mut(slot);
        ensure_whole(if is_new { is_vacant(record) } else { is_sealed(id, record) });
        put(id, record, 0..OWNER_BYTES, &(owner as u16).to_le_bytes());
    }

    fn rank(&mut self, program: usize, change: RankChange) -> Result<(), EpochError> {
        let RankChange { key, old_rank, new_rank, summary } = change;
        let (ranking, old, new) = (&mut self.rankings[program], (Reverse(old_rank), key), (Reverse(new_rank), key));
        let before = ranking.get_key_value(&old).map(checked_summary);
        if before.is_none() && old_rank > 0 {
            return Err(EpochError::Inconsistent("a group is not in the ranking where it was put"));
        }
        self.digest.note_group(program, key, before.as_ref(), (new_rank > 0).then_some(&summary));
        ranking.remove_mut(&old);
        if new_rank > 0 {
            // A search that a corrupt rank leads astray ends beside that group, which a short list might never reach.
            let beside = [ranking.range(..new).next_back(), ranking.range(new..).next()];
            beside.into_iter().flatten().for_each(|group| _ = checked_summary(group));
            ranking.insert_mut(new, (summary, group_seal(new, &summary)));
        }
        Ok(())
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
                if !self.filter.passes(VertexId::from_le_bytes(*id)) {
                    continue;
                }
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
    fn checked_record(&self, slot: Slot) -> &[u8] {
        let record = self.record(slot);
        ensure_whole(is_sealed(self.index.id(slot), record));
        record
    }

    #[inline]
    fn write(&mut self, id: VertexId, slot: Slot, program: usize, row: &[u8]) {
        let (page, field) = (self.pages.edit(slot as usize / PAGE_RECORDS), self.fields[program].clone());
        let record = &mut page[slot as usize % PAGE_RECORDS * self.record_bytes..][..self.record_bytes];
        // A corrupt row would otherwise pass into the history, and the rest of the record would get a new seal.
        ensure_whole(is_sealed(id, record));
        self.history.note(id, program, &record[field.clone()], row);
        self.scores.note(id, program, &record[field.clone()], row);
        self.digest.note_row(program, id, &record[field.clone()], row);
        put(id, record, field, row);
    }

    fn zeros(&self, program: usize) -> &'static [u8] {
        &[0; size_of::<Row>()][..self.fields[program].len()]
    }

    /// The rows fall to zero, which is also what the slot's next vertex must start from.
    fn remove(&mut self, id: VertexId, slot: Slot) {
        for program in 0..self.fields.len() {
            self.write(id, slot, program, self.zeros(program));
        }
        self.record_mut(slot).fill(0);
        self.index.remove(id, slot);
    }

    fn record_mut(&mut self, slot: Slot) -> &mut [u8] {
        if slot as usize / PAGE_RECORDS == self.pages.len() {
            self.pages.push(vec![0; PAGE_RECORDS * self.record_bytes].into());
        }
        let page = self.pages.edit(slot as usize / PAGE_RECORDS);
        &mut page[slot as usize % PAGE_RECORDS * self.record_bytes..][..self.record_bytes]
    }
}

#[inline]
fn is_sealed(id: VertexId, record: &[u8]) -> bool {
    record.split_last_chunk().is_some_and(|(contents, found)| seal(id, contents) == *found)
}

fn is_vacant(record: &[u8]) -> bool {
    record.iter().all(|&byte| byte == 0)
}

/// Changes one field of a record, and seals it again.
#[inline]
fn put(id: VertexId, record: &mut [u8], field: Range<usize>, bytes: &[u8]) {
    let (contents, place) = record.split_last_chunk_mut().expect("a record ends in its seal");
    contents[field].copy_from_slice(bytes);
    *place = seal(id, contents);
}

fn group_seal((Reverse(rank), key): Standing, summary: &Row) -> Seal {
    seal(mix_all([rank, key]), bytemuck::bytes_of(summary))
}

/// Every read of a group comes through here.
fn checked_summary((&standing, (summary, found)): (&Standing, &(Row, Seal))) -> Row {
    ensure_whole(group_seal(standing, summary) == *found);
    *summary
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use tidewater_programs::{Column, Meaning, row};
    use tidewater_protocol::epoch::Epoch;

    use super::*;

    /// A lone replica's, with two programs. The second has a result for vertex 7, in slot 0, and ranks group 9.
    fn table() -> Table {
        let epoch = Arc::new(Epoch::on_machines(["m"]));
        let columns = vec![Column::new("label", Meaning::Id, 1), Column::new("level", Meaning::Number, 1)];
        let schema = Schema { name: "levels".into(), rounds: 1, columns, group_columns: Vec::new() };
        let mut table = Table::new(&Arc::new(Layout { epoch, schemas: vec![schema; 2] }), 0);
        table.hold(7, 0);
        table.write(7, 0, 1, &[3, 4]);
        table.rank(1, RankChange { key: 9, old_rank: 0, new_rank: 5, summary: row([9, 5]) }).unwrap();
        table
    }

    fn assert_noticed(spoil: impl Fn(&mut Table), uses: &[fn(&mut Table)]) {
        for (number, use_it) in uses.iter().enumerate() {
            use_it(&mut table());
            let mut corrupt = table();
            spoil(&mut corrupt);
            let panic = catch_unwind(AssertUnwindSafe(|| use_it(&mut corrupt))).expect_err(&format!("use {number}"));
            assert!(panic.downcast_ref::<&str>().is_some_and(|message| message.contains("has changed in memory")));
        }
    }

    #[test]
    fn a_row_that_is_corrupt_in_memory_is_neither_read_nor_replaced() {
        let uses: [fn(&mut Table); 7] = [
            |table| _ = table.slots_from(0).count(),
            |table| table.hold(7, 1),
            |table| table.write(7, 0, 0, &[3, 5]),
            |table| _ = table.get(7),
            |table| _ = table.column(1, 1).unwrap()(0),
            |table| table.write(7, 0, 1, &[3, 5]),
            |table| table.remove(7, 0),
        ];
        for byte in 0..table().record_bytes {
            assert_noticed(|table| table.record_mut(0)[byte] ^= 1, &uses);
        }
        assert_noticed(|table| table.record_mut(0).fill(0), &uses);
    }

    #[test]
    fn a_group_that_is_corrupt_in_memory_is_neither_read_nor_replaced() {
        let uses: [fn(&mut Table); 3] = [
            |table| _ = table.ranking(1, 1),
            |table| _ = table.ranked_group(1, 9),
            |table| _ = table.rank(1, RankChange { key: 9, old_rank: 5, new_rank: 0, summary: Row::default() }),
        ];
        assert_noticed(|table| table.rankings[1].get_mut(&(Reverse(5), 9)).unwrap().0[1] ^= 1, &uses);
    }

    #[test]
    fn a_group_whose_rank_or_key_is_corrupt_is_not_denied_and_misplaces_no_other() {
        for (rank, key) in [(5 | 1 << 40, 9), (1, 9), (5, 8)] {
            let spoil = |table: &mut Table| {
                let group = table.rankings[1][&(Reverse(5), 9)];
                table.rankings[1] = Ranking::from_iter([((Reverse(rank), key), group)]);
            };
            let uses: [fn(&mut Table); 2] = [
                |table| _ = table.ranked_group(1, 9),
                |table| _ = table.rank(1, RankChange { key: 3, old_rank: 0, new_rank: 4, summary: row([3, 4]) }),
            ];
            assert_noticed(spoil, &uses);
            let mut corrupt = table();
            spoil(&mut corrupt);
            let leaving = RankChange { key: 9, old_rank: 5, new_rank: 0, summary: Row::default() };
            assert!(corrupt.rank(1, leaving).is_err(), "it would have stayed in the ranking");
        }
    }

    #[test]
    fn a_scan_notices_a_slot_that_has_come_to_look_free_or_used() {
        let scan: fn(&mut Table) = |table| _ = table.slots_from(0).count();
        assert_noticed(|table| table.index.remove(7, 0), &[scan, |table| table.hold(8, 0)]);
        let revive = |table: &mut Table| {
            table.remove(7, 0);
            table.index.insert(7);
        };
        assert_noticed(revive, &[scan, |table| _ = table.get(7)]);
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
