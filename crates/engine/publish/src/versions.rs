//! Which superstep a worker answers from.
//!
//! Results are first *staged*, and are *completed* once every worker has staged them and the control log has accepted
//! a record of that. A worker learns it from the closing barrier. If a failure cuts the barrier short, some workers may
//! know and others not; so a reader that has read the record, or been answered from the superstep, carries the proof.
//!
//! The versions outlive epochs. During a recovery the old epoch's table is served, until a whole new one is complete.

use std::sync::Arc;

use tidewater_host::Watched;
use tidewater_model::{Position, Superstep, VertexId};
use tidewater_protocol::memory::{EMPTY_BYTES_MAX, FULL_PERCENT, slots_percent};
use tidewater_protocol::results::{BucketSet, News, Proof, ScoreChanges, Stamp, Summary, VertexResult, WorkerReport};

use super::table::Table;
use crate::limits::publish_versions::STAGED_MAX;

/// One worker's results of one superstep.
#[allow(missing_docs)]
pub struct Published {
    pub summary: Arc<Summary>,
    pub table: Table,
}

impl Published {
    /// A vertex's results, if this worker is its home or that home's backup.
    pub fn get(&self, id: VertexId) -> Option<VertexResult> {
        self.table.get(id)
    }

    /// Word of this superstep, for a reader that has the layout of the `known` one.
    pub fn news(&self, known: Option<Proof>) -> News {
        let has_layout = known.is_some_and(|known| known.has_layout_of(self.proof()));
        News { summary: Arc::clone(&self.summary), layout: (!has_layout).then(|| Arc::clone(self.table.layout())) }
    }

    /// The proof that this superstep is complete.
    pub fn proof(&self) -> Proof {
        Proof::new(&self.table.layout().epoch, self.summary.stamp.superstep)
    }
}

/// The newest completed results, which readers are answered from, and any that are staged.
#[derive(Default)]
pub struct ResultVersions(Watched<State>);

#[derive(Default)]
struct State {
    completed: Option<Arc<Published>>,
    staged: Vec<Arc<Published>>,
}

impl ResultVersions {
    pub(crate) fn stage(&self, published: Arc<Published>) {
        self.0.update(|state| {
            state.staged.push(published);
            state.staged.drain(..state.staged.len().saturating_sub(STAGED_MAX));
        });
    }

    /// Notes that a superstep is complete, and returns the newest that is.
    pub fn complete(&self, proof: Proof) -> Option<Arc<Published>> {
        // The superseded tables are dropped at the end, so that no reader waits for the lock while they are freed.
        let (mut newest, mut superseded) = (None, Vec::new());
        self.0.update_if(|state| {
            let position = state.staged.iter().position(|staged| staged.proof() == proof);
            if let Some(position) = position {
                superseded.extend(state.staged.drain(..=position));
                let completed = superseded.pop();
                superseded.extend(std::mem::replace(&mut state.completed, completed));
            }
            newest = state.completed.clone();
            position.is_some()
        });
        newest
    }

    /// Results that are no older than `proof`, and laid out as its term's are.
    pub fn at_least(&self, proof: Proof) -> Option<Arc<Published>> {
        self.at_least_in_any_term(proof).filter(|newest| newest.proof().has_layout_of(proof))
    }

    /// Results that are no older than `proof`, and of its epoch.
    pub fn at_least_in_any_term(&self, proof: Proof) -> Option<Arc<Published>> {
        self.complete(proof).filter(|newest| newest.proof().epoch == proof.epoch && newest.proof() >= proof)
    }

    /// Whether the newest completed superstep is of this epoch.
    pub fn has_completed_in(&self, epoch: u64) -> bool {
        self.0.with(|state| state.completed.as_ref().is_some_and(|newest| newest.proof().epoch == epoch))
    }

    /// The cutoff of the newest completed superstep.
    pub fn cutoff(&self) -> Option<Position> {
        self.0.with(|state| state.completed.as_ref().map(|newest| newest.summary.stamp.cutoff))
    }

    /// Whether the store was refusing any worker's checkpoint, as of the newest completed superstep.
    pub fn are_checkpoints_failing(&self) -> bool {
        self.0.with(|state| state.completed.as_ref().is_some_and(|newest| newest.summary.are_checkpoints_failing))
    }

    /// The room that the workers of the newest completed superstep need, in percent of one worker's.
    pub fn graph_percent(&self, started_bytes: u64) -> u64 {
        let summary = self.0.with(|state| state.completed.as_ref().map(|newest| Arc::clone(&newest.summary)));
        summary.map_or(0, |summary| graph_percent(&summary.workers, started_bytes))
    }

    /// Waits until it can say what has become of some buckets' scores `after` a superstep. The answer goes `through` a
    /// completed superstep of the same term if it can still tell, and otherwise to the next that is staged or complete.
    pub async fn score_changes(
        &self,
        buckets: &BucketSet,
        after: Proof,
        through: Option<Stamp>,
        limit: usize,
    ) -> ScoreChanges {
        let least = through.map_or(after.superstep.saturating_add(1), |stamp| stamp.superstep);
        let is_fit = |it: &&Arc<Published>| it.proof().has_layout_of(after) && it.proof().superstep >= least;
        let published = self.0.until(|state| state.completed.iter().chain(&state.staged).find(is_fit).cloned()).await;
        let log = published.table.score_log();
        let stamp = through.filter(|stamp| log.reaches_back_to(stamp.superstep)).unwrap_or(published.summary.stamp);
        log.changes(buckets, after.superstep, stamp, limit)
    }

    /// Waits for a completed superstep after this one.
    pub async fn after(&self, superstep: Superstep) -> Arc<Published> {
        self.0.until(|state| state.completed.clone().filter(|newest| newest.proof().superstep > superstep)).await
    }
}

/// Of memory or of slots, whichever is shorter. What a worker takes when it is empty is left out, since that is not
/// passed on to others when it leaves.
fn graph_percent(workers: &[WorkerReport], started_bytes: u64) -> u64 {
    let used_percent = |worker: &WorkerReport| {
        let empty_bytes = if worker.share.vertices == 0 { EMPTY_BYTES_MAX } else { started_bytes };
        let (used, limit) = (worker.resident_bytes(), worker.limit_mebibytes? << 20);
        // With this room, a worker is full at the same percentage of it as of its limit.
        let room = limit.saturating_sub(empty_bytes * 100 / FULL_PERCENT);
        used.saturating_sub(empty_bytes).saturating_mul(100).checked_div(room)
    };
    let memory_percent = workers.iter().filter_map(used_percent).fold(0, u64::saturating_add);
    memory_percent.max(slots_percent(&Vec::from_iter(workers.iter().map(|worker| worker.share))))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::results::{Layout, Stamp};
    use tidewater_protocol::term::Amendment;

    use super::*;

    #[test]
    fn a_reader_that_has_an_earlier_terms_homes_is_not_answered() {
        let earlier = Epoch::on_machines(["a", "b"]);
        let epoch = Arc::new(Amendment::after(&earlier).apply_to(&earlier).unwrap());
        let table = Table::new(&Arc::new(Layout { epoch: Arc::clone(&epoch), schemas: Vec::new() }), 0);
        let summary = Arc::new(Summary { stamp: Stamp { superstep: 2, ..Stamp::default() }, ..Summary::default() });
        let versions = ResultVersions::default();
        versions.stage(Arc::new(Published { summary, table }));
        assert!(versions.at_least(Proof::new(&epoch, 2)).is_some());
        assert!(versions.at_least(Proof::new(&earlier, 1)).is_none());
    }

    #[test]
    fn a_graph_needs_enough_workers_to_number_its_vertices_even_without_a_memory_limit() {
        let workers_needed = |count, vertices, mirrors| {
            let mut worker = WorkerReport::default();
            (worker.share.vertices, worker.share.mirrors) = (vertices, mirrors);
            graph_percent(&vec![worker; count], 0).div_ceil(100)
        };
        assert_eq!(workers_needed(56, 7_000_000, 3_000_000), 5);
        assert_eq!(workers_needed(2, 50_000_000, 45_000_000), 0, "a lone worker has no mirrors");
    }
}
