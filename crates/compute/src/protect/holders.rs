//! Who holds a worker's pieces. Every worker works this out alike from the term.

use tidewater_graph::pieces::PIECES_MAX;
use tidewater_model::Rank;
use tidewater_model::hash::mix_all;
use tidewater_protocol::epoch::Epoch;

/// Workers of other machines, or of its own if there is no other, that are not draining. They are chosen by rendezvous
/// hashing, so a worker that comes or goes changes at most one, and the workers of a machine have different holders.
pub(super) fn of(epoch: &Epoch, owner: Rank) -> Vec<Rank> {
    let others = epoch.staying_ranks().filter(|&rank| rank != owner);
    let (near, far): (Vec<Rank>, Vec<Rank>) =
        others.partition(|&rank| epoch.member(rank).machine == epoch.member(owner).machine);
    let mut holders = if far.is_empty() { near } else { far };
    holders.sort_by_cached_key(|&rank| mix_all([owner as u64, rank as u64]));
    holders.truncate(PIECES_MAX);
    holders
}
