//! Hubs stay where they are, since moving one touches every worker. A worker makes room for its hubs by giving up other
//! vertices. Only when its hubs *alone* are too much for it does one of them have to go.

use super::market::Market;
use super::report::Report;
use crate::{LocalGraph, MigrationStep, Offer, Request, Slot};

/// The score that tells a hub from a group.
const EVICTION: f32 = f32::INFINITY;

/// Offers one of these hubs to the worker that has least of them, if they overload this worker and that would help.
pub(super) fn evict(
    graph: &impl LocalGraph,
    hubs: &mut Vec<Slot>,
    market: &Market,
    round: MigrationStep<'_>,
) -> Option<Offer> {
    hubs.retain(|&slot| graph.owner(slot) == Some(round.rank));
    let hub_load: u64 = hubs.iter().map(|&slot| graph.load(slot)).sum();
    if hub_load <= market.capacity() {
        return None;
    }
    let burden = |rank: usize| (Report::from(round.loads[rank].signal).hub_load, round.loads[rank].load);
    let to = (0..round.loads.len()).filter(|&rank| rank != round.rank).min_by_key(|&rank| burden(rank))?;
    let hub = hubs.iter().copied().min_by_key(|&slot| graph.load(slot))?;
    let load = graph.load(hub);
    let helps = hubs.len() > 1 && burden(to).0 + load < hub_load && load <= round.load_allowance;
    helps.then(|| Offer { to, vertices: vec![hub], request: Request { load, score: EVICTION } })
}

/// If a hub is asking, it is the only one let in, room or no room: this worker can give up small vertices afterwards,
/// and the sender cannot.
pub(super) fn admit(requests: &[Request]) -> Option<Vec<bool>> {
    let hub = requests.iter().position(|request| request.score == EVICTION)?;
    Some((0..requests.len()).map(|index| index == hub).collect())
}
