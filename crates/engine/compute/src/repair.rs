//! The computing half of a repair: survivors take in the lost workers' vertices, and compute only those.
//!
//! It is a migration whose sender is a copy. Values are a pure function of the graph, so what the survivors have derived
//! from the lost vertices is right already, and nothing that is a difference may be sent to them again.
//!
//! A repair starts from the last settled superstep, to which [`Shard::undo`] and [`Programs::undo`] go back. It is
//! recorded like any other work, so it can itself be undone if another worker is lost.

use tidewater_graph::Slot;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;

use crate::exchange::Peers;
use crate::protect::ForeignPiece;
use crate::rounds::Programs;
use crate::shard::{Checksums, Shard};

/// What a repair has changed on one worker.
#[derive(Debug)]
pub struct Adoption {
    /// The slots that have come to be owned here.
    pub adopted: Vec<Slot>,
    /// The mirrors of vertices that other workers have adopted.
    pub(crate) moved_mirrors: Vec<Slot>,
    /// Those of the whole graph. They balance, and must equal those of the settled superstep.
    pub checksums: Checksums,
}

/// Adopts the vertices of the workers of `before` whose ranks are vacant in the term that `peers` have just begun. It
/// also hands over the directory's entries and the groups that have another home, and refills those that were lost.
///
/// `before` is the term of the settled superstep. Every worker calls this with its parts, and all the pieces that it
/// holds, as of that superstep. If a piece is missing, or any outcome differs from what it was, they all fail.
pub async fn adopt(
    peers: &mut Peers,
    before: &Epoch,
    pieces: impl Iterator<Item = ForeignPiece>,
    shard: &mut Shard,
    programs: &mut Programs,
) -> Result<Adoption, EpochError> {
    let adoption = shard.adopt(peers, before, pieces).await?;
    programs.adopt(peers, shard, before, &adoption).await?;
    shard.commit();
    Ok(adoption)
}
