//! The results that one worker keeps: for the vertices whose home it is, and as the second copy of another home's.
//!
//! A table is copied on write. Publishing is a clone, so a read takes no lock and sees one superstep by construction.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use tidewater_graph::{IdIndex, Slot};
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{Row, Schema};

use super::history::History;
use super::{Layout, VertexResult};
use crate::computation::RankChange;
use crate::error::EpochError;
use crate::exchange::{Inbox, Lane};

const PAGE_RECORDS: usize = 128;
const OWNER_BYTES: usize = size_of::<u16>();

#[derive(Clone)]
pub(crate) struct Table {
    layout: Arc<Layout>,
    index: IdIndex,
    /// A record is the owner, and then each program's packed row.
    pages: Vec<Arc<[u8]>>,
    record_bytes: usize,
    /// For each program, where its row lies in a record.
    fields: Vec<Range<usize>>,
    /// For each program, its groups by rank and key. Empty except at the ranking's home and its backup.
    rankings: Vec<RedBlackTreeMapSync<(Reverse<u64>, u64), Row>>,
    pub history: History,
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
            pages: Vec::new(),
            record_bytes,
            fields,
            rankings,
            history: History::new(layout, rank),
        }
    }

    pub(crate) fn layout(&self) -> &Arc<Layout> {
        &self.layout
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

    /// This walks the ranking, which is kept in the order of rank.
    pub(crate) fn ranked_group(&self, program: usize, key: u64) -> Option<Row> {
        self.rankings.get(program)?.iter().find(|((_, found), _)| *found == key).map(|(_, summary)| *summary)
    }

    pub(crate) fn ranking(&self, program: usize, limit: usize) -> Vec<Row> {
        self.rankings.get(program).into_iter().flat_map(|ranking| ranking.values()).take(limit).copied().collect()
    }

    /// Takes in a superstep's changes. A vertex is in the table for as long as some worker says that it holds it.
    pub(crate) fn absorb(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        for item in inbox.items(Lane::Owners) {
            match item? {
                (owner, (id, true)) => {
                    let (slot, _) = self.index.insert(id);
                    self.record_mut(slot)[..OWNER_BYTES].copy_from_slice(&(owner as u16).to_le_bytes());
                }
                (_, (id, false)) => self.index.slot(id).into_iter().for_each(|slot| self.remove(id, slot)),
            }
        }
        for (program, field) in self.fields.clone().into_iter().enumerate() {
            for (_, body) in inbox.letters(Lane::Rows(program as u8)) {
                for item in body.chunks(size_of::<VertexId>() + field.len()) {
                    let item = item.split_first_chunk().filter(|(_, row)| row.len() == field.len());
                    let (id, row) = item.ok_or(FormatError::Malformed("letter"))?;
                    let slot = self.index.slot(VertexId::from_le_bytes(*id));
                    let slot = slot.ok_or(EpochError::Inconsistent("a result came for a vertex that nobody holds"))?;
                    self.write(VertexId::from_le_bytes(*id), slot, program, row);
                }
            }
            for item in inbox.items(Lane::Ranks(program as u8)) {
                let (_, RankChange { key, old_rank, new_rank, summary }) = item?;
                self.rankings[program].remove_mut(&(Reverse(old_rank), key));
                if new_rank > 0 {
                    self.rankings[program].insert_mut((Reverse(new_rank), key), summary);
                }
            }
        }
        Ok(())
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
        let page = Arc::make_mut(&mut self.pages[slot as usize / PAGE_RECORDS]);
        &mut page[slot as usize % PAGE_RECORDS * self.record_bytes..][..self.record_bytes]
    }
}
