//! A second copy of a partition, in *pieces* that other workers can hold, and adopt side by side if it is lost.
//!
//! A piece is a set of owned vertices, with their edges, marks and activities. It names vertices by id and has no
//! owners, so neither a compaction nor a neighbour's move changes it.
//!
//! - A [`PieceWriter`] lives in the partition, and turns each superstep's changes into a [`Chunk`] for each piece.
//! - A holder appends the chunks to the piece's *tail*.
//! - [`Piece::fold`] merges a tail into a sorted [`FoldedPiece`], and checks that against the owner's seal.
//!
//! ```
//! # use tidewater_graph::{Graph, Partition, Place, pieces::Piece};
//! # use tidewater_model::Edge;
//! let mut partition = Partition::new(Graph::new(0), None);
//! partition.add_calls(Edge { src: 7, dst: 8, weight: 3, time: 0 }, Place::new(0, false), Place::new(1, false));
//! partition.commit();
//! partition.pieces().restart(1, 1 << 20);
//! let chunk = partition.take_chunks(1_000).expect("the seals agree").remove(0);
//!
//! let piece = Piece { tail: vec![chunk.records.into()], seal: chunk.header.seal, ..Piece::default() };
//! let vertices = piece.fold()?.vertices()?;
//! assert_eq!((vertices[0].id, vertices[0].neighbours[0].0), (7, 8));
//! # Ok::<(), tidewater_model::format::FormatError>(())
//! ```

mod fold;
mod order;
mod records;
#[cfg(test)]
mod tests;
mod writer;

use serde::{Deserialize, Serialize};
use tidewater_model::{Mark, VertexId};

pub use self::fold::{FoldedPiece, Piece};
pub use self::writer::PieceWriter;
use crate::{EdgePair, Graph, Slot};

/// The most pieces that a partition has.
pub const PIECES_MAX: usize = 64;

/// What one superstep adds to a piece.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct Chunk {
    pub header: ChunkHeader,
    pub records: Vec<u8>,
}

/// What the owner says of a piece, as of the end of a chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkHeader {
    /// Which piece it is.
    pub number: u8,
    /// How many the partition has.
    pub count: u8,
    /// Whether the piece begins anew, and was empty before this chunk.
    pub is_first: bool,
    /// Whether every owned vertex is in some piece.
    pub is_complete: bool,
    /// This piece's share of the partition's running checksums.
    pub seal: u32,
}

/// A vertex as a piece has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct PieceVertex {
    pub id: VertexId,
    pub is_hub: bool,
    pub mark: Option<Mark>,
    pub activity: Vec<u8>,
    /// In the order of their ids.
    pub neighbours: Vec<(VertexId, EdgePair)>,
}

impl PieceVertex {
    /// What a piece should have of an owned vertex.
    pub fn of(graph: &Graph, slot: Slot) -> Self {
        let packed = graph.pack_vertex(slot);
        let mut neighbours = Vec::from_iter(packed.neighbours.into_iter().map(|(other, edges)| (other.id, edges)));
        neighbours.sort_unstable_by_key(|&(id, _)| id);
        let is_hub = packed.vertex.place.is_hub();
        Self { id: packed.vertex.id, is_hub, mark: packed.mark, activity: packed.activity, neighbours }
    }
}
