//! That a worker's partition, rebuilt from the others' pieces alone, is the one that it has.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_compute::exchange::Peers;
use tidewater_compute::protect::{ForeignPiece, Protector};
use tidewater_graph::Partition;
use tidewater_graph::pieces::PieceVertex;
use tidewater_model::format::append;
use tidewater_model::hash::{checksum, mix};
use tidewater_model::{Rank, Superstep};
use tidewater_worker::PieceInspector;

use crate::world::{Observer, attributing_to};

/// Rebuilding every partition costs more than a superstep, so it is done after one in so many.
const SUPERSTEPS_PER_CHECK: u64 = 16;

/// What has been seen of one partition at one superstep. A digest is a sum over vertices.
#[derive(Default)]
struct Sighting {
    own_digest: Option<u64>,
    piece_count: usize,
    piece_digests: BTreeMap<u8, u64>,
}

/// By replica and owner, for the latest epoch and superstep.
type Sightings = BTreeMap<(usize, Rank), ((u64, Superstep), Sighting)>;

/// What is wrong is logged as an error, for which there is no excuse.
pub(crate) fn inspector(observer: &Arc<Observer>) -> PieceInspector {
    let observer = Arc::clone(observer);
    let sightings = Mutex::default();
    Arc::new(move |peers, superstep, partition, protector| {
        if mix(superstep).is_multiple_of(SUPERSTEPS_PER_CHECK) {
            attributing_to(None, || inspect(&mut sightings.lock(), &observer, peers, superstep, partition, protector));
        }
    })
}

fn inspect(
    sightings: &mut Sightings,
    observer: &Observer,
    peers: &Peers,
    superstep: Superstep,
    partition: &Partition,
    protector: &Protector,
) {
    let moment = (peers.epoch().nonce ^ peers.epoch().term.number, superstep);
    let mut note = |owner: Rank, add: &dyn Fn(&mut Sighting)| {
        let (seen_at, sighting) = sightings.entry((peers.epoch().replica, owner)).or_default();
        if std::mem::replace(seen_at, moment) != moment {
            *sighting = Sighting::default();
        }
        add(sighting);
        if let Some(own) = sighting.own_digest
            && sighting.piece_digests.len() == sighting.piece_count.max(1)
        {
            observer.count("partitions rebuilt from pieces", 1_u64);
            if own != sighting.piece_digests.values().copied().fold(0, u64::wrapping_add) {
                tracing::error!("the pieces of worker {owner} differ from its partition at superstep {superstep}");
            }
        }
    };
    let own = digest(partition.owned().map(|slot| PieceVertex::of(partition, slot)));
    note(peers.rank(), &|sighting| sighting.own_digest = Some(own));
    for ForeignPiece { owner, header, piece } in protector.pieces_at(superstep).expect("it is the latest") {
        match piece.fold().and_then(|folded| folded.vertices()).map(digest) {
            Ok(held) if header.is_complete => note(owner, &|sighting| {
                sighting.piece_count = header.count.into();
                sighting.piece_digests.insert(header.number, held);
            }),
            Ok(_) => observer.count("pieces that were being copied", 1_u64),
            Err(error) => tracing::error!("a piece of worker {owner} cannot be read at superstep {superstep}: {error}"),
        }
    }
}

fn digest(vertices: impl IntoIterator<Item = PieceVertex>) -> u64 {
    let mut bytes = Vec::new();
    vertices.into_iter().fold(0, |sum, vertex| {
        bytes.clear();
        append(&mut bytes, &vertex);
        sum.wrapping_add(checksum(0, &bytes))
    })
}
