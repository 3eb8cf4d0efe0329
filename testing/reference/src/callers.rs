//! The calls and activities of all callers. No caller's depend on another's, so they are kept in shards that can be
//! changed side by side.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tidewater_model::hash::Map;
use tidewater_model::{ActivityContents, Edge, Fields, Forget, Time, VertexId};

use crate::activity::Activities;
use crate::fraud::hash;
use crate::graph::Window;

const SHARDS: usize = 128;
/// Edits that are deferred are made once there are this many.
const DEFERRED_MAX: usize = 1 << 20;
/// Fewer calls or edits than this stay on the calling thread, which keeps tiny graphs cheap.
const PARALLEL_ITEMS_MIN: usize = 1 << 14;

/// A change to one caller.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Edit {
    Insert(Edge, Option<Fields>),
    Expire { src: VertexId, dst: VertexId },
}

#[derive(Clone, Debug)]
pub(crate) struct Callers {
    shards: Vec<Shard>,
    /// How many edits the shards have yet to make. `None` while each is made at once.
    deferred: Option<usize>,
}

#[derive(Clone, Debug, Default)]
struct Shard {
    /// Weight and latest time, by caller, callee and end. Calls that have ended linger until a purge.
    calls: Map<(VertexId, VertexId, u64), (u32, Time)>,
    calls_after_purge: usize,
    activities: Activities,
    /// Each with the window as it was then.
    deferred: Vec<(Edit, Window)>,
}

impl Callers {
    pub(crate) fn new() -> Self {
        Self { shards: vec![Shard::default(); SHARDS], deferred: None }
    }

    pub(crate) fn edit(&mut self, edit: Edit, window: Window) {
        let (Edit::Insert(Edge { src, .. }, _) | Edit::Expire { src, .. }) = edit;
        let Some(deferred) = self.deferred else { return self.shard_of(src).edit(edit, window) };
        self.shard_of(src).deferred.push((edit, window));
        self.deferred = Some(deferred + 1);
        if deferred >= DEFERRED_MAX {
            self.set_deferring(true);
        }
    }

    /// Makes the edits that have been deferred, and says whether to defer later ones.
    pub(crate) fn set_deferring(&mut self, is_deferring: bool) {
        let deferred = std::mem::replace(&mut self.deferred, is_deferring.then_some(0));
        self.shards.par_iter_mut().with_min_len(shards_per_task(deferred.unwrap_or(0))).for_each(|shard| {
            std::mem::take(&mut shard.deferred).into_iter().for_each(|(edit, window)| shard.edit(edit, window));
        });
    }

    /// Drops the calls from and to some numbers, and their activities, by the times that a cluster gives back.
    pub(crate) fn forget(&mut self, forgets: &[Forget], window: Window, keeps_callers: bool) {
        self.set_deferring(self.deferred.is_some());
        let mut by_number = BTreeMap::<VertexId, Vec<Forget>>::new();
        forgets.iter().for_each(|&forget| by_number.entry(forget.id).or_default().push(forget));
        let drops = |id, time| by_number.get(&id).into_iter().flatten().any(|it| !it.keeps_later || time < it.before);
        let calls = self.shards.iter().map(|shard| shard.calls.len()).sum();
        self.shards.par_iter_mut().with_min_len(shards_per_task(calls)).for_each(|shard| {
            shard.calls.retain(|&(src, dst, end), &mut (weight, time)| {
                let is_dropped = |id| by_number.contains_key(&id) && drops(id, window.rounded(src, time));
                let stays = !is_dropped(src) && !is_dropped(dst);
                if !stays && keeps_callers && !window.has_reached(end) {
                    shard.activities.count_forgotten(src, window.rounded(src, time), weight);
                }
                stays
            });
        });
        for &id in by_number.keys() {
            self.shard_of(id).activities.forget(window, id, |time| drops(id, window.rounded(id, time)));
        }
    }

    pub(crate) fn resume_activity(&mut self, caller: VertexId, contents: ActivityContents) {
        self.shard_of(caller).activities.resume(caller, contents);
    }

    /// The calls that count at the window's stream time, in no order. A pair has one for each end.
    pub(crate) fn calls_at(&self, window: Window) -> Vec<Edge> {
        let calls = self.each_shard().flat_map_iter(|shard| &shard.calls);
        let counting = calls.filter(|((.., end), _)| !window.has_reached(*end));
        counting
            .map(|(&(src, dst, _), &(weight, time))| Edge { src, dst, weight, time: window.rounded(src, time) })
            .collect()
    }

    pub(crate) fn activities_at(&self, window: Window) -> BTreeMap<VertexId, ActivityContents> {
        self.each_shard().flat_map_iter(|shard| shard.activities.at(window)).collect()
    }

    fn each_shard(&self) -> impl ParallelIterator<Item = &Shard> {
        assert!(self.deferred.is_none(), "a graph is not read while edits are deferred");
        self.shards.par_iter().with_min_len(shards_per_task(self.shards.iter().map(|shard| shard.calls.len()).sum()))
    }

    fn shard_of(&mut self, caller: VertexId) -> &mut Shard {
        &mut self.shards[(hash(caller) >> 32) as usize % SHARDS]
    }
}

fn shards_per_task(items: usize) -> usize {
    if items < PARALLEL_ITEMS_MIN { SHARDS } else { 1 }
}

impl Shard {
    fn edit(&mut self, edit: Edit, window: Window) {
        match edit {
            Edit::Insert(edge @ Edge { src, dst, weight, time }, fields) => {
                let calls = self.calls.entry((src, dst, window.end(src, time))).or_default();
                *calls = (calls.0.saturating_add(weight), calls.1.max(time));
                fields.into_iter().for_each(|fields| self.activities.add(window, edge, fields));
            }
            Edit::Expire { src, dst } => window.ends(src).for_each(|end| _ = self.calls.remove(&(src, dst, end))),
        }
        if self.calls.len() > 2 * self.calls_after_purge {
            self.calls.retain(|&(.., end), _| !window.has_reached(end));
            self.calls_after_purge = self.calls.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::{CallKind, Change};

    use super::*;
    use crate::Graph;

    #[test]
    fn changes_on_all_cores_leave_the_same_graph_as_one_at_a_time() {
        let fill = |graph: &mut Graph| {
            for step in 0..(DEFERRED_MAX + 2 * PARALLEL_ITEMS_MIN) as u64 {
                let [src, dst] = [hash(step) % 2_000, hash(!step) % 20];
                let fields = Fields { duration: 5, kind: CallKind::Voice, is_answered: true, imei: dst, cell: 1 };
                match step % 8 {
                    0 => graph.change(Change::Expire { src, dst }),
                    rest => {
                        graph.insert(Edge { src, dst, weight: 1, time: step as Time }, (rest == 1).then_some(fields))
                    }
                }
            }
        };
        let [mut plain, mut parallel] = [(); 2].map(|()| Graph::new(Some(70_000)));
        fill(&mut plain);
        parallel.on_all_cores(fill);
        let [plain, parallel] = [plain, parallel].map(|graph| graph.snapshot());
        assert!(plain.edges().len() > PARALLEL_ITEMS_MIN && plain.activities().len() > 1_000);
        assert!(plain.edges() == parallel.edges() && plain.activities() == parallel.activities());
    }
}
