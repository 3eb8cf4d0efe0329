//! Going on without lost workers, in the same epoch. `journal/repairs.md` and `journal/refills.md` have the reasons.
//!
//! A repair ends a term wherever its workers are. The *stable* superstep is the last that all survivors have staged.
//! Nobody changes its graph after staging until everybody has staged, so each survivor either has that superstep
//! staged or is within the next, which it undoes. Only a staged superstep is ever shown, so none that was shown is undone.
//!
//! A worker that was replaced while it was frozen or cut off may be called back. It has no say in which superstep is
//! stable, since the others may have settled that meanwhile. If it has that one it is a survivor, and otherwise a replacement.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidewater_compute::refill::Refill;
use tidewater_exchange::{Channel, Inbox, Outbox};
use tidewater_model::Rank;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::messages::KeptShare;
use tidewater_protocol::results::{Summary, Traffic};
use tidewater_publish::Published;
use tidewater_shard::migrate::Moves;

use super::Driver;
use super::terms::BytesSent;
use crate::checkpoint::Checkpointer;
use crate::kept_graph::{KeptGraph, Point};
use crate::leader::Leader;
use crate::timing::PhaseTimer;
use crate::waves::Waves;

const UNRECORDED: EpochError = EpochError::CannotRepair("no survivor has staged a superstep");

/// A superstep that this worker has staged.
#[derive(Clone)]
pub(super) struct Staged {
    pub results: Arc<Published>,
    pub log_checksum: u64,
}

/// What every worker must know of the stable superstep.
#[derive(Serialize, Deserialize)]
pub(super) struct Stable {
    /// In that superstep's term.
    pub epoch: Arc<Epoch>,
    summary: Arc<Summary>,
    log_checksum: u64,
}

impl Stable {
    pub(super) fn of(Staged { results, log_checksum }: &Staged) -> Self {
        let (epoch, summary) = (Arc::clone(&results.table.layout().epoch), Arc::clone(&results.summary));
        Self { epoch, summary, log_checksum: *log_checksum }
    }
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
        let graph = self.settled.is_some().then(|| self.core.take_shard(self.peers));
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
    pub(super) fn settle(&mut self) {
        let Some(staged) = self.staged.take() else { return };
        self.peers.note_recovering(false);
        self.core.settle(self.peers);
        self.tails.settle(self.peers);
        self.settled = Some(staged);
    }

    /// Whether this worker could go on if another took the place of a silent one.
    pub(super) fn can_be_refilled(&self) -> bool {
        self.settled.is_some() && self.peers.epoch().can_refill()
    }

    /// Keeps its graph until the coordinators order a repair that names it, or something else.
    pub(super) async fn await_repair(&mut self) -> (Arc<Epoch>, ControlState) {
        self.stop();
        self.core.serving(self.worker.status.next_repair()).await
    }

    /// Stops leading, and tells the coordinators what it has.
    fn stop(&mut self) -> KeptShare {
        self.leader = None;
        self.worker.leader_requests.open_for(None);
        let [staged, settled] = [&self.staged, &self.settled].map(|it| it.as_ref().map(|it| it.results.proof()));
        let kept = KeptShare { rank: self.peers.rank(), staged, settled };
        self.worker.status.note_kept(Some(kept));
        kept
    }

    /// Begins the term of a repair. Another repair may drop this future too, at any await.
    pub(super) async fn repair(&mut self, epoch: &Arc<Epoch>, control: ControlState) -> Result<(), EpochError> {
        let mut timer = PhaseTimer::start_aloud(&self.worker.host.runtime, "a repair");
        let (kept, is_joining) = (self.stop(), control.replica(epoch.replica).is_joining(&self.worker.config.member));
        if is_joining {
            // The leader counts them already, or is about to.
            self.peers.forget_bytes_sent();
        }
        self.completing = None;
        self.waves = Waves::new(None);
        self.checkpointer = Checkpointer::new(self.peers);
        self.enter_term(epoch);

        let survivors = self.agree_on_stable(kept, is_joining).await?;
        let (stable, tasks) = self.assign_shares(&survivors).await?;
        self.settled.iter().for_each(|settled| self.publisher.go_back_to(&settled.results));
        self.tell_parts_of_term();
        timer.end("agree");

        // The leader's readers start now, and fetch the log while the vertices are being adopted.
        if self.peers.is_leader() {
            let sequencer = self.saved_sequencer.or_checkpointed(self.peers, &control).await?;
            let edges = stable.summary.edges();
            self.leader = Some(Leader::new(self.peers, control, sequencer, edges, &self.worker.leader_requests));
            timer.end("sequencer");
        }
        let Refill { checksums, adopted, .. } = self.refill(tasks, &stable, &mut timer).await?;
        let Stable { epoch: before, summary, log_checksum } = &stable;
        if [checksums.edges(), checksums.activities()] != [summary.edge_checksum, summary.activity_checksum] {
            return Err(EpochError::Inconsistent("the repaired graph is not the one that was lost"));
        }
        if let Some(leader) = &mut self.leader {
            self.core.serving(leader.resume(summary, before.term.number, *log_checksum)).await?;
            timer.end("log");
        }
        self.worker.status.note_kept(None);
        timer.log_repair(epoch, summary.stamp.superstep, adopted.len());
        Ok(())
    }

    /// Agrees with the others on the stable superstep, and settles it or gives up what came after it. Returns the
    /// *survivors*, who have that superstep. Any other worker is left with nothing.
    async fn agree_on_stable(&mut self, own: KeptShare, is_joining: bool) -> Result<Vec<Rank>, EpochError> {
        let mut outbox = Outbox::default();
        outbox.broadcast(Channel::Plan, &(own, is_joining));
        let inbox = self.core.serving(self.peers.exchange(outbox)).await?;
        let all: Vec<(KeptShare, bool)> = inbox.items(Channel::Plan).map_ok(|(_, told)| told).try_collect()?;
        let deciding = all.iter().filter(|(_, is_joining)| !is_joining).map(|&(share, _)| share);
        let agreed = KeptShare::stable(deciding).ok_or(UNRECORDED)?;

        match own.has(agreed) {
            _ if !is_joining || own.settled.is_none() => {}
            true => {
                tracing::info!(name: "workers that came back with their shares", "going on with the share in memory")
            }
            false => tracing::info!(name: "workers that came back too late", "the share in memory is out of date"),
        }
        if own.staged == Some(agreed) {
            self.settle();
        } else if own.settled == Some(agreed) {
            // The core undoes later, while the lost shares are being loaded.
            self.staged = None;
        } else {
            (self.staged, self.settled, self.tails) = Default::default();
            (self.core, self.saved_sequencer) = (self.worker.cores.empty(self.peers), Default::default());
        }
        Ok(all.iter().filter(|(share, _)| share.has(agreed)).map(|(share, _)| share.rank).sorted().collect())
    }

    /// Sends every bucket of results to the holders that lack it, and returns what the publisher is to take over. The
    /// leader takes over the lost workers' counts, so that the epoch's totals do not fall.
    pub(super) async fn exchange_results(&mut self, survivors: &[Rank], stable: &Stable) -> Result<Inbox, EpochError> {
        if !has_all_results(survivors, &stable.epoch) {
            return Err(EpochError::CannotRepair("both copies of some results were lost before they had moved"));
        }
        let emptied = Vec::from_iter(self.peers.epoch().ranks().filter(|rank| !survivors.contains(rank)));
        let (stable, mut outbox) = (&stable.summary, Outbox::default());
        self.publisher.send_buckets(self.peers, &emptied, &mut outbox);
        outbox.add(BytesSent::of(self.peers));
        self.core.report_moves(&mut outbox);
        let inbox = self.core.serving(self.peers.exchange_in_bulk(outbox)).await?;
        if self.peers.is_leader() {
            let BytesSent(sent) = inbox.sum();
            self.peers.adopt_bytes_sent(
                Traffic::ALL.map(|kind| stable.bytes_sent[kind as usize].saturating_sub(sent[kind as usize])),
            );
            self.core.adopt_moves(bytemuck::cast(stable.moves.saturating_sub(inbox.sum::<Moves>().into())));
        }
        Ok(inbox)
    }
}

/// Whether every bucket has a holder of the `stable` term among the `survivors`. A coordinator goes by the last term that
/// it logged, whose transfer may have been undone. Lost rows would be missed later, but a lost ranking would not.
fn has_all_results(survivors: &[Rank], stable: &Epoch) -> bool {
    stable.buckets().runs().iter().all(|run| run.holders.ranks().any(|rank| survivors.contains(&rank)))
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
        let survivors = Vec::from_iter(survivors.ranks());
        assert!(has_all_results(&survivors, &logged) && !has_all_results(&survivors, &stable));
    }
}
