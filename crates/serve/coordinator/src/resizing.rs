//! Changing a replica's workers while its epoch goes on.
//!
//! A resize is a series of terms. The first admits the workers that join, and marks those that are to leave as
//! draining. The next ones move buckets, a few at a time, while the workers migrate vertices. The last vacates the
//! drained ranks. Each follows from the control log and the heartbeats alone, so any coordinator can carry on.

use std::time::Duration;

use tidewater_placement::Strategy;
use tidewater_protocol::control::{ControlState, ReplicaState};
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::homes::BUCKETS;
use tidewater_protocol::messages::TermReport;
use tidewater_protocol::term::Amendment;

use crate::bucket_moves::next_moves;
use crate::limits::resizing::TERM_VERTICES_MAX;
use crate::roster::names;
use crate::worker_pool::WorkerPool;

/// The same in buckets, in case the graph has grown since the last heartbeat.
const TERM_BUCKETS_MAX: u64 = BUCKETS as u64 / 8;
const MIGRATION_IS_PAUSED: &str = "migration is paused";

/// The view at one moment of a replica that has recovered, and that nothing has stopped.
pub(crate) struct Resizer<'a> {
    pool: &'a WorkerPool,
    state: &'a ControlState,
    epoch: &'a Epoch,
}

impl<'a> Resizer<'a> {
    /// `None` if only a new epoch can change the replica's workers.
    pub(crate) fn new(pool: &'a WorkerPool, state: &'a ControlState, now: Duration) -> Option<Self> {
        let replica = state.replica(pool.replica());
        let can_go_on = replica.has_recovered()
            && !pool.has_stopped(replica, now)
            && state.halt_of(pool.replica()).is_none()
            && state.required_change(pool.replica()).is_none();
        Some(Self { pool, state, epoch: replica.epoch.as_deref().filter(|_| can_go_on)? })
    }

    /// Whether the last term has completed a superstep, and every worker has been heard lately.
    pub(crate) fn is_ready(&self, now: Duration) -> bool {
        let replica = self.state.replica(self.epoch.replica);
        replica.transition.is_none() && self.pool.is_at_work(replica, now)
    }

    /// The first term of a resize to the `chosen` workers. `None` if they are the present ones, or if one that is to
    /// leave is sick, since that would hold every superstep up for as long as it drained.
    pub(crate) fn begin(&self, chosen: &[Member], reason: &str) -> Option<Amendment> {
        let epoch = self.epoch;
        let present = names(&epoch.members);
        let wanted = names(chosen);
        let is_unwanted = |member: &Member| !wanted.contains(&*member.name);
        let joining = Vec::from_iter(chosen.iter().filter(|member| !present.contains(&*member.name)).cloned());
        let draining = Vec::from_iter(epoch.staying_ranks().filter(|&rank| is_unwanted(epoch.member(rank))));
        let is_any_sick =
            epoch.members.iter().any(|member| is_unwanted(member) && self.pool.sickness(member).is_some());
        let is_change = !joining.is_empty() || !draining.is_empty();
        (is_change && !is_any_sick).then(|| Amendment {
            joining,
            draining,
            resizing: Some(reason.into()),
            ..Amendment::after(epoch)
        })
    }

    /// Why the resize that would begin with this term takes a new epoch instead, if it does.
    pub(crate) fn obstacle(&self, first: &Amendment) -> Option<&'static str> {
        let epoch = self.epoch;
        let staying = epoch.staying_ranks().count() + first.joining.len() - first.draining.len();
        let role = self.state.next_role(epoch.replica, false);
        if first.draining.contains(&epoch.leader()) {
            Some("the leader is leaving")
        } else if epoch.members.len().min(staying) < 2 {
            Some("a lone worker keeps no second copies")
        } else if role.is_some_and(|role| role.settings != epoch.settings)
            || self.state.wanted_change(epoch.replica).is_some()
        {
            Some("the settings have changed too")
        } else if epoch.settings.placement == Strategy::Hash {
            Some("hash placement migrates no vertices")
        } else if !first.draining.is_empty() && is_migration_paused(self.state) {
            Some(MIGRATION_IS_PAUSED)
        } else if self.report_of(epoch.member(epoch.leader())).is_some_and(|report| report.is_memory_full) {
            Some("memory is full")
        } else {
            None
        }
    }

    /// The next term of the resize that is under way, if one is due.
    pub(crate) fn next_term(&self) -> Option<Amendment> {
        let epoch = self.epoch;
        epoch.term.resizing.as_ref()?;
        let vertices = self.report_of(epoch.member(epoch.leader()))?.graph_vertices;
        let buckets_max = (TERM_VERTICES_MAX * BUCKETS as u64 / vertices.max(1)).clamp(1, TERM_BUCKETS_MAX);
        let moves = next_moves(epoch, buckets_max as usize);
        if !moves.is_empty() {
            return Some(Amendment { moves, ..Amendment::after(epoch) });
        }
        // A draining worker that is the home of nothing gets no new vertex, so one that is empty in this term stays so.
        let is_drained =
            |&rank| self.report_of(epoch.member(rank)).is_some_and(|it| it.number == epoch.term.number && it.is_empty);
        let draining = &epoch.term.draining;
        draining.iter().all(is_drained).then(|| Amendment {
            vacated: draining.clone(),
            resizing: None,
            ..Amendment::after(epoch)
        })
    }

    fn report_of(&self, member: &Member) -> Option<TermReport> {
        let heartbeat = self.pool.detector().latest(&member.name)?;
        (heartbeat.member == *member && heartbeat.epoch == self.epoch.number).then_some(heartbeat.term)
    }
}

/// Whether this member is draining, or has been drained.
pub(crate) fn is_leaving(replica: &ReplicaState, member: &Member) -> bool {
    replica.epoch.as_ref().is_some_and(|epoch| epoch.rank_of(member).is_none_or(|rank| epoch.is_draining(rank)))
}

/// Why only a new epoch can finish the resize that is under way, if that is so.
pub(crate) fn impasse(state: &ControlState, replica: usize) -> Option<String> {
    let term = &state.replica(replica).epoch.as_ref()?.term;
    let reason = term.resizing.as_ref().filter(|_| !term.draining.is_empty() && is_migration_paused(state))?;
    Some(with_obstacle(reason, MIGRATION_IS_PAUSED))
}

/// The reason for an epoch that takes the place of a resize.
pub(crate) fn with_obstacle(reason: &str, obstacle: &str) -> String {
    format!("{reason}, which takes a new epoch since {obstacle}")
}

fn is_migration_paused(state: &ControlState) -> bool {
    state.orders().migration_bytes_per_s == Some(0)
}
