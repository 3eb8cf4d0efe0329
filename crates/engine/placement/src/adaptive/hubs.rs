//! Hubs stay where they are, since moving one touches every worker. A worker makes room for its hubs by giving up other
//! vertices. Only when its hubs *alone* are too much for it does one of them have to go.

use super::cost_model::CostModel;
use super::progress::Progress;
use crate::{LocalGraph, MigrationStep, Offer, Request, Slot};

/// The score that tells a hub from a cluster.
const EVICTION: f32 = f32::INFINITY;

/// Offers one of these hubs to the worker that has least of them, if they overload this worker and that would help.
pub(super) fn evict(
    graph: &impl LocalGraph,
    hubs: &mut Vec<Slot>,
    costs: &CostModel,
    step: MigrationStep<'_>,
) -> Option<Offer> {
    hubs.retain(|&slot| graph.owner(slot) == Some(step.rank));
    let hub_load: u64 = hubs.iter().map(|&slot| graph.load(slot)).sum();
    if hub_load <= costs.capacity() {
        return None;
    }
    let loads_of = |rank: usize| (Progress::from(step.loads[rank].signal).hub_load, step.loads[rank].load);
    let others = (0..step.loads.len()).filter(|&rank| rank != step.rank && !step.loads[rank].is_vacant);
    let to = others.min_by_key(|&rank| loads_of(rank))?;
    let hub = hubs.iter().copied().min_by_key(|&slot| graph.load(slot))?;
    let load = graph.load(hub);
    let helps = hubs.len() > 1 && loads_of(to).0 + load < hub_load && load <= step.load_allowance;
    helps.then(|| Offer { to, vertices: vec![hub], request: Request { load, score: EVICTION } })
}

/// If a hub is asking, it is the only one let in, room or no room: this worker can give up small vertices afterwards,
/// and the sender cannot.
pub(super) fn grant(requests: &[Request]) -> Option<Vec<bool>> {
    let hub = requests.iter().position(|request| request.score == EVICTION)?;
    Some((0..requests.len()).map(|index| index == hub).collect())
}
