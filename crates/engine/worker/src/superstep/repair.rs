//! Going on without lost workers, in the same epoch. `journal/repairs.md` has the reasons.
//!
//! A repair ends a term wherever its workers are. The *stable* superstep is the last that all survivors have staged.
//! Nobody passes the barrier after staging until everybody has staged, so each survivor either has that superstep
//! staged or is within the next, which it undoes. Only a staged superstep is ever shown, so none that was shown is undone.

use std::sync::Arc;

use itertools::Itertools;
use tidewater_compute::exchange::{Channel, Outbox};
use tidewater_compute::migrate::Moves;
use tidewater_compute::publish::Published;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{Proof, Traffic};

use super::Driver;
use super::terms::BytesSent;
use crate::checkpoint::Checkpointer;
use crate::kept_graph::{Kept, KeptGraph, Point};
use crate::leader::Leader;
use crate::timing::PhaseTimer;
use crate::waves::Waves;

const UNRECORDED: EpochError = EpochError::CannotRepair("it was in a full run, or kept no pieces");

/// A superstep that this worker has staged.
#[derive(Clone)]
pub(super) struct Staged {
    pub results: Arc<Published>,
    pub log_checksum: u64,
}

impl Staged {
    fn point(&self) -> Point {
        let Self { results, log_checksum } = self;
        let epoch = Arc::clone(&results.table.layout().epoch);
        Point { epoch, proof: results.proof(), cutoff: results.summary.stamp.cutoff, log_checksum: *log_checksum }
    }
}

/// An epoch may end at any await, or by a program's panic, and the next may have a use for the graph.
impl Drop for Driver<'_> {
    fn drop(&mut self) {
        let graph = match (&self.settled, self.core.as_paged()) {
            (None, _) => None,
            (_, Some(core)) => Some(Kept::Paged(Box::new(core.take_shard(self.peers)))),
            // Nobody would serve the readers of pins while the graph is waiting.
            _ if !self.is_between_supersteps || self.worker.pins.count() > 0 => None,
            _ => {
                let seal = self.core.counts().seal();
                self.core.take_store(self.peers).map(|store| Kept::Lanes(store, seal))
            }
        };
        *self.worker.kept_graph.lock() = self
            .settled
            .as_ref()
            .zip(graph)
            .map(|(settled, graph)| KeptGraph {
                graph,
                staged: self.staged.as_ref().map(Staged::point),
                settled: settled.point(),
                sequencer: self.saved_sequencer.take(),
            })
            .filter(|kept| kept.sequencer.is_some() == self.peers.is_leader())
            .map(Box::new);
    }
}

impl Driver<'_> {
    /// Notes that every worker has staged the superstep that this one has, so that it will never be undone.
    pub(super) fn settle(&mut self) -> Result<(), EpochError> {
        let Some(staged) = self.staged.take() else { return Ok(()) };
        let summary = &staged.results.summary;
        let Some(core) = self.core.as_paged() else {
            self.settled = Some(staged);
            return Ok(());
        };
        core.complete(self.peers, summary.stamp.superstep)?;
        if summary.protected_workers > 0 || summary.is_copying_pieces {
            core.settle(self.peers, self.worker.config.piece_inspector.is_some());
            self.settled = Some(staged);
        } else {
            self.stop_recording();
        }
        Ok(())
    }

    /// No repair is possible from now until the next superstep is settled.
    pub(super) fn stop_recording(&mut self) {
        if let Some(core) = self.core.as_paged() {
            core.stop_recording();
        }
        self.settled = None;
        self.worker.status.note_unprotected();
    }

    /// Begins the term of a repair. Another repair may drop this future too, at any await.
    pub(super) async fn repair(&mut self, epoch: &Arc<Epoch>, control: ControlState) -> Result<(), EpochError> {
        let mut timer = PhaseTimer::start(&self.worker.host.runtime);
        self.leader = None;
        self.worker.leader_requests.open_for(None);
        self.completing = None;
        self.waves = Waves::new(None);
        self.checkpointer = Checkpointer::new(self.peers);
        self.enter_term(epoch);

        let Staged { results: stable, log_checksum } = self.return_to_stable().await?;
        self.publisher.go_back_to(&stable);
        self.tell_parts_of_term();
        timer.end("undo");

        // The leader's readers start now, and fetch the log while the vertices are being adopted.
        if self.peers.is_leader() {
            let sequencer = self.saved_sequencer.or_checkpointed(self.peers, &control).await?;
            let edges = stable.summary.edges();
            self.leader = Some(Leader::new(self.peers, control, sequencer, edges, &self.worker.leader_requests));
            timer.end("sequencer");
        }
        let adopted = self.adopt_lost_vertices(&stable).await?;
        timer.end("adopt");

        // After the adoption, so that a fallback names a missing piece if there is one too.
        if !has_all_results(epoch, &stable.table.layout().epoch) {
            return Err(EpochError::CannotRepair("both copies of some results were lost before they had moved"));
        }
        let mut outbox = Outbox::default();
        self.publisher.hand_over(self.peers, &[], &mut outbox);
        self.publisher.take_over(&self.peers.exchange_in_bulk(outbox).await?)?;
        timer.end("results");

        if let Some(leader) = &mut self.leader {
            leader.resume(&stable, log_checksum).await?;
            timer.end("log");
        }
        timer.log_repair(epoch, stable.summary.stamp.superstep, adopted);
        Ok(())
    }

    /// Agrees with the other survivors on the stable superstep, and settles it or undoes all that came after it.
    async fn return_to_stable(&mut self) -> Result<Staged, EpochError> {
        let proof = |staged: &Staged| staged.results.proof();
        let mut outbox = Outbox::default();
        outbox.broadcast(Channel::Plan, &self.staged.as_ref().or(self.settled.as_ref()).map(proof));
        outbox.add(BytesSent::of(self.peers));
        self.core.report_moves(&mut outbox);
        let inbox = self.peers.exchange(outbox).await?;
        let newest: Vec<Option<Proof>> = inbox.items(Channel::Plan).map_ok(|(_, proof)| proof).try_collect()?;
        let agreed = newest.into_iter().min().flatten().ok_or(UNRECORDED)?;

        if self.staged.as_ref().map(proof) == Some(agreed) {
            self.settle()?;
        } else {
            self.staged = None;
            self.core.as_paged().ok_or(UNRECORDED)?.undo(self.peers)?;
        }
        let stable = self.settled.clone().filter(|settled| proof(settled) == agreed).ok_or(UNRECORDED)?;

        // The leader takes over the lost workers' counts, so that the epoch's totals do not fall.
        if self.peers.is_leader() {
            let summary = &stable.results.summary;
            let BytesSent(sent) = inbox.sum();
            self.peers.adopt_bytes_sent(
                Traffic::ALL.map(|kind| summary.bytes_sent[kind as usize].saturating_sub(sent[kind as usize])),
            );
            self.core.adopt_moves(bytemuck::cast(summary.moves.saturating_sub(inbox.sum::<Moves>().into())));
        }
        Ok(stable)
    }

    /// Returns how many of them came to this worker.
    async fn adopt_lost_vertices(&mut self, stable: &Published) -> Result<usize, EpochError> {
        let (summary, core) = (&stable.summary, self.core.as_paged().ok_or(UNRECORDED)?);
        let (checksums, adopted) =
            core.adopt(self.peers, &stable.table.layout().epoch, summary.stamp.superstep).await?;
        if [checksums.edges(), checksums.activities()] != [summary.edge_checksum, summary.activity_checksum] {
            return Err(EpochError::Inconsistent("the repaired graph is not the one that was lost"));
        }
        Ok(adopted)
    }
}

/// Whether every bucket has a holder of the `stable` term among the `survivors`. A coordinator goes by the last term that
/// it logged, whose handover may have been undone. Lost rows would be missed later, but a lost ranking would not.
fn has_all_results(survivors: &Epoch, stable: &Epoch) -> bool {
    stable.buckets().runs().iter().all(|run| run.holders.ranks().any(|rank| survivors.has_rank(rank)))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::homes::{BUCKETS, BucketRun, Holders, RANKING_BUCKET};
    use tidewater_protocol::term::Amendment;

    use super::*;

    #[test]
    fn a_ranking_that_was_only_about_to_leave_the_lost_workers_is_lost() {
        let moved = |epoch: &Epoch, buckets, home, backup| {
            let moves = vec![BucketRun { buckets, holders: Holders { home, backup: Some(backup) } }];
            Amendment { moves, ..Amendment::after(epoch) }.apply_to(epoch).unwrap()
        };
        let earlier = moved(&Epoch::on_machines("abcd".chars()), 0..BUCKETS, 2, 3);
        let stable = moved(&earlier, 0..RANKING_BUCKET, 0, 1);
        let logged = moved(&stable, RANKING_BUCKET..BUCKETS, 0, 1);
        let survivors = Amendment::repair(&logged, vec![2, 3], vec![], "lost").unwrap().apply_to(&logged).unwrap();
        assert!(has_all_results(&survivors, &logged) && !has_all_results(&survivors, &stable));
    }
}
