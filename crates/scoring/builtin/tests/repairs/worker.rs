//! One worker's computing parts, driven in the order in which a real worker drives them.

use std::sync::Arc;

use tidewater_compute::exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_compute::migrate::Migrator;
use tidewater_compute::protect::ForeignPiece;
use tidewater_compute::rounds::{Programs, StateDigest};
use tidewater_compute::shard::{Checksums, CompactionVotes, Shard, address, send_call_record};
use tidewater_graph::pieces::Piece;
use tidewater_graph::{Graph, Partition};
use tidewater_model::hash::{checksum, mix_all};
use tidewater_model::{Rank, Superstep, Window};
use tidewater_placement::{LoadReport, MigrationStep, Offer, Policy, Request};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::homes::{BUCKETS, BucketRun, Holders};

use crate::calls;

pub struct Worker {
    pub shard: Shard,
    pub programs: Programs,
    migrator: Migrator,
    settled_digest: (u64, StateDigest),
    /// A sum over the rows that the last superstep published.
    rows_digest: u64,
}

impl Worker {
    pub fn empty(peers: &Peers) -> Result<Self, EpochError> {
        let mut worker = Self {
            shard: Shard::empty(peers),
            programs: Programs::new(&tidewater_builtin::catalog(), &peers.epoch().settings.programs, peers.homes())?,
            migrator: Migrator::new(Box::new(AtRandom(0))),
            settled_digest: Default::default(),
            rows_digest: 0,
        };
        worker.settle(peers);
        Ok(worker)
    }

    /// The first exchange of a planned term.
    pub async fn hand_over(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        self.shard.hand_over(peers, &mut outbox);
        self.programs.hand_over(peers, &mut outbox);
        let inbox = peers.exchange(outbox).await?;
        self.shard.take_over(&inbox)?;
        self.programs.take_over(&inbox)
    }

    pub async fn migrate(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        let loads = vec![LoadReport::default(); peers.size()];
        let step = MigrationStep { rank: peers.rank(), loads: &loads, load_allowance: 1, effort: 1.0 };
        self.migrator.step(peers, &mut self.shard, &mut self.programs, step).await.map(drop)
    }

    /// Applies, computes and commits. Returns the inbox of the commit's exchange.
    pub async fn superstep(&mut self, peers: &mut Peers, seed: u64, number: Superstep) -> Result<Inbox, EpochError> {
        let homes = peers.homes();
        let mut updates = SendBuffers::default();
        let mut records = SendBuffers::default();
        for change in if peers.is_leader() { calls::changes(seed, number) } else { Vec::new() } {
            address(change, &mut updates, &homes);
            calls::record_of(&change).into_iter().for_each(|it| send_call_record(it, homes.of(it.src), &mut records));
        }
        let mut outbox = Outbox::of(Channel::Updates, updates);
        outbox.post(Channel::CallRecords, records);
        let inbox = peers.exchange(outbox).await?;
        self.shard.apply(peers, inbox, None, calls::times(number)).await?;

        let results = self.programs.run(peers, &mut self.shard).await?;
        let schemas = tidewater_builtin::catalog().schemas(&peers.epoch().settings.programs)?;
        self.rows_digest = 0;
        for ((mut result, schema), program) in results.into_iter().zip(schemas).zip(0..) {
            for home in 0..peers.size() {
                let rows = result.rows.to(home).chunks(size_of::<u64>() + schema.row_bytes());
                self.rows_digest = rows.map(|row| checksum(program, row)).fold(self.rows_digest, u64::wrapping_add);
            }
        }

        self.shard.commit();
        let mut outbox = Outbox::default();
        self.shard.report(false, &mut outbox);
        if !self.programs.continue_compaction(self.shard.partition(), &peers.epoch().settings.limits) {
            outbox.add(CompactionVotes::FOLLOWING);
        }
        let inbox = peers.exchange(outbox).await?;
        inbox.sum::<Checksums>().verify().map(|()| inbox)
    }

    pub fn settle(&mut self, peers: &Peers) {
        self.shard.settle();
        self.programs.settle(peers.memory());
        self.migrator.settle();
        self.settled_digest = self.digest();
    }

    /// Returns whether a compacted copy was adopted.
    pub async fn compact(&mut self, votes: CompactionVotes) -> Result<bool, EpochError> {
        let Some(renumbering) = self.shard.compact(votes).await? else { return Ok(false) };
        self.programs.compact(renumbering, self.shard.partition());
        self.settled_digest = self.digest();
        Ok(true)
    }

    pub fn undo(&mut self, policy_seed: u64) -> Result<(), EpochError> {
        self.shard.undo()?;
        self.programs.undo()?;
        self.migrator.undo(Box::new(AtRandom(policy_seed)));
        assert_eq!(self.digest(), self.settled_digest, "undoing gives the settled state");
        assert_eq!(self.shard.partition().scrub(0, u64::MAX), Some(0), "the seals follow");
        Ok(())
    }

    /// This worker's shares of sums that do not depend on placement, as of the settled superstep.
    pub fn shares(&self) -> [u64; 5] {
        let counts = self.shard.partition().counts();
        let state = self.settled_digest.1.results;
        [counts.vertices, counts.checksum_out, counts.checksum_activities, state, self.rows_digest]
    }

    fn digest(&self) -> (u64, StateDigest) {
        (self.shard.undo_digest(), self.programs.digest(self.shard.partition()))
    }
}

/// The piece of a lost graph that this worker would hold, if each worker of its term held one.
pub fn piece_of(graph: &Graph, peers: &Peers) -> ForeignPiece {
    let mut partition = Partition::new(graph.clone(), peers.epoch().settings.window.map(Window::new));
    partition.pieces().restart(peers.worker_count(), usize::MAX);
    let chunk = partition.take_chunks(u64::MAX).unwrap().remove(peers.position());
    let piece = Piece { tail: vec![chunk.records.into()], seal: chunk.header.seal, ..Piece::default() };
    ForeignPiece { owner: graph.rank(), header: chunk.header, piece }
}

/// A term of `first` without some of its ranks, whose buckets are dealt among the others.
pub fn term_without(first: &Epoch, number: u64, vacant: &[Rank]) -> Arc<Epoch> {
    let left = Vec::from_iter(first.ranks().filter(|rank| !vacant.contains(rank)));
    let mut epoch = first.clone();
    epoch.members = left.iter().map(|&rank| first.member(rank).clone()).collect();
    epoch.term.vacant = first.ranks().filter(|rank| vacant.contains(rank)).collect();
    epoch.term.number = number;
    epoch.term.members_since = number;
    let holders = |bucket: usize| {
        let usual = bucket * first.rank_count() / BUCKETS;
        Holders { home: if vacant.contains(&usual) { left[bucket / 256 % left.len()] } else { usual }, backup: None }
    };
    epoch.term.buckets = BucketRun::join((0..BUCKETS).map(|bucket| (bucket, holders(bucket)))).try_into().ok();
    Arc::new(epoch)
}

/// Moves a tenth of the vertices in every step, and the hub more often.
struct AtRandom(u64);

impl Policy<Partition> for AtRandom {
    fn wants_step(&mut self, _: &[LoadReport]) -> bool {
        self.0 += 1;
        true
    }

    fn offer(&mut self, graph: &Partition, step: MigrationStep) -> Vec<Offer> {
        let workers = step.loads.len();
        let target = |id| mix_all([self.0, id]) as usize % (workers * if id == calls::HUB { 2 } else { 10 });
        let vertices = |to| graph.owned().filter(|&slot| target(graph.id(slot)) == to).collect();
        let others = (0..workers).filter(|&to| to != step.rank);
        others.map(|to| Offer { to, vertices: vertices(to), request: Request { load: 1, score: 1.0 } }).collect()
    }

    fn grant(&mut self, requests: &[Request], _: MigrationStep) -> Vec<bool> {
        vec![true; requests.len()]
    }
}
