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
use super::{Layout, Summary, VertexResult};
use crate::compute::RankChange;
use crate::error::EpochError;
use crate::peers::{Channel, Inbox};

const PAGE_RECORDS: usize = 32;
const OWNER_BYTES: usize = size_of::<u16>();

#[derive(Clone)]
pub(crate) struct Table {
    layout: Arc<Layout>,
    index: IdIndex,
    /// A record is the owner, and then each program's packed row.
    pages: Pages<u8>,
    record_bytes: usize,
    /// For each program, where its row lies in a record.
    fields: Vec<Range<usize>>,
    /// For each program, its groups by rank and key. Empty except at the ranking's home and its backup.
    rankings: Vec<RedBlackTreeMapSync<(Reverse<u64>, u64), Row>>,
    history: History,
    digest: RunningDigest,
}

impl Table {
    pub(crate) fn new(layout: &Arc<Layout>, rank: Rank) -> Self {
        let mut record_bytes = OWNER_BYTES;
        let mut field = |schema: &Schema| {
            record_bytes += schema.row_bytes();
            record_bytes - schema.row_bytes()..record_bytes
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
        self.layout.schemas[program].unpack(&self.record(slot)[self.fields[program].clone()])
    }

    /// A way to read one column of any slot, without unpacking its row.
    pub(crate) fn column(&self, program: usize, column: usize) -> Option<impl Fn(Slot) -> u64> {
        let (before, rest) = self.layout.schemas.get(program)?.columns.split_at_checked(column)?;
        let start = self.fields[program].start + before.iter().map(|column| column.bytes).sum::<usize>();
        let end = start + rest.first()?.bytes;
        Some(move |slot| self.record(slot)[start..end].iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    /// This walks the ranking, which is kept in the order of rank.
    pub(crate) fn ranked_group(&self, program: usize, key: u64) -> Option<Row> {
        self.rankings.get(program)?.iter().find(|((_, found), _)| *found == key).map(|(_, summary)| *summary)
    }

    pub(crate) fn ranking(&self, program: usize, limit: usize) -> Vec<Row> {
        self.rankings.get(program).into_iter().flat_map(|ranking| ranking.values()).take(limit).copied().collect()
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
                    let (slot, _) = self.index.insert(id);
                    self.record_mut(slot)[..OWNER_BYTES].copy_from_slice(&(owner as u16).to_le_bytes());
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
                let (_, RankChange { key, old_rank, new_rank, summary }) = item?;
                let before = self.rankings[program].get(&(Reverse(old_rank), key));
                self.digest.note_group(program, key, before, (new_rank > 0).then_some(&summary));
                self.rankings[program].remove_mut(&(Reverse(old_rank), key));
                if new_rank > 0 {
                    self.rankings[program].insert_mut((Reverse(new_rank), key), summary);
                }
            }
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

    #[inline]
    fn write(&mut self, id: VertexId, slot: Slot, program: usize, row: &[u8]) {
        let (page, field) = (slot as usize / PAGE_RECORDS, self.fields[program].clone());
        let before = &self.pages[page][slot as usize % PAGE_RECORDS * self.record_bytes..][field.clone()];
        self.history.note(id, program, before, row);
        self.digest.note_row(program, id, before, row);
        self.record_mut(slot)[field].copy_from_slice(row);
    }

    /// The rows fall to zero, which is also what the slot's next vertex must start from.
    fn remove(&mut self, id: VertexId, slot: Slot) {
        for program in 0..self.fields.len() {
            self.write(id, slot, program, &[0; size_of::<Row>()][..self.fields[program].len()]);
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
