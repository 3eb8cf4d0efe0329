//! One piece at its holder, as of the last complete superstep and of each one since.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_graph::pieces::{ChunkHeader, FoldedPiece, Piece};
use tidewater_model::Superstep;

/// A chunk may have only a record or two, so those of complete supersteps are joined into parts of this size.
const PART_BYTES: usize = 8 << 10;

#[derive(Debug)]
struct PendingChunk {
    superstep: Superstep,
    header: ChunkHeader,
    records: Arc<[u8]>,
}

#[derive(Debug, Default)]
pub(super) struct HeldPiece {
    /// That of the last chunk of a complete superstep.
    header: Option<ChunkHeader>,
    folded: Arc<FoldedPiece>,
    full_parts: Vec<Arc<[u8]>>,
    open_part: Vec<u8>,
    tail_bytes: usize,
    /// The chunks of the supersteps that may yet be undone.
    pending: VecDeque<PendingChunk>,
}

impl HeldPiece {
    pub(super) fn folded_bytes(&self) -> usize {
        self.folded.bytes()
    }

    pub(super) fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    pub(super) fn push(&mut self, superstep: Superstep, header: ChunkHeader, records: &[u8]) {
        self.pending.push_back(PendingChunk { superstep, header, records: records.into() });
    }

    /// Drops the pending chunks, and returns whether any came before them.
    pub(super) fn undo(&mut self) -> bool {
        self.pending.clear();
        self.header.is_some()
    }

    pub(super) fn complete(&mut self, superstep: Superstep) {
        while let Some(chunk) = self.pending.pop_front_if(|chunk| chunk.superstep <= superstep) {
            if chunk.header.is_first {
                *self = Self { pending: std::mem::take(&mut self.pending), ..Self::default() };
            }
            self.header = Some(chunk.header);
            self.tail_bytes += chunk.records.len();
            if self.open_part.len() + chunk.records.len() > PART_BYTES {
                self.close_part();
                self.full_parts.push(chunk.records);
            } else {
                self.open_part.extend_from_slice(&chunk.records);
            }
        }
    }

    /// `None` if the piece was begun after that superstep.
    pub(super) fn at(&self, superstep: Superstep) -> Option<(ChunkHeader, Piece)> {
        let mut header = self.header;
        let mut piece = self.without_open_part();
        piece.tail.push(self.open_part.as_slice().into());
        for chunk in self.pending.iter().take_while(|chunk| chunk.superstep <= superstep) {
            if chunk.header.is_first {
                piece = Piece::default();
            }
            header = Some(chunk.header);
            piece.seal = chunk.header.seal;
            piece.tail.push(Arc::clone(&chunk.records));
        }
        Some((header?, piece))
    }

    /// The piece as of the last complete superstep, for [`HeldPiece::replace`].
    pub(super) fn begin_fold(&mut self) -> Piece {
        self.close_part();
        self.without_open_part()
    }

    /// Takes what a fold has made of `input`, unless the piece has begun anew meanwhile.
    pub(super) fn replace(&mut self, input: &Piece, folded: FoldedPiece) {
        if Arc::ptr_eq(&input.folded, &self.folded) {
            self.folded = Arc::new(folded);
            self.full_parts.drain(..input.tail.len());
            self.tail_bytes -= input.tail_bytes();
        }
    }

    fn without_open_part(&self) -> Piece {
        let seal = self.header.unwrap_or_default().seal;
        Piece { folded: Arc::clone(&self.folded), tail: self.full_parts.clone(), seal }
    }

    fn close_part(&mut self) {
        if !self.open_part.is_empty() {
            self.full_parts.push(self.open_part.as_slice().into());
            self.open_part.clear();
        }
    }
}
