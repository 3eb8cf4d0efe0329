//! A partition's [pieces](crate::pieces).

use super::Partition;
use crate::pieces::{Chunk, PieceWriter};

impl Partition {
    /// What records its changes by piece.
    pub fn pieces(&mut self) -> &mut PieceWriter {
        &mut self.pieces
    }

    /// What has changed in each piece since the last call. This committed partition first copies about `budget` vertices
    /// and edge pairs that are in no piece yet. `None` if the pieces' seals do not add up to the partition's.
    pub fn take_chunks(&mut self, budget: u64) -> Option<Vec<Chunk>> {
        self.pieces.take_chunks(&self.graph, &self.counts, budget)
    }
}
