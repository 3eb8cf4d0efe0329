//! One worker's computing parts, driven in the order in which a real worker drives them.

use std::sync::Arc;

use futures::FutureExt;
use tidewater_compute::Shape;
use tidewater_compute::refill::refill;
use tidewater_compute::rounds::Programs;
use tidewater_exchange::{Channel, Outbox, Peers, SendBuffers};
use tidewater_lanes::{BaseEncoder, Counts, Slot, Store};
use tidewater_model::hash::{checksum, mix_all};
use tidewater_model::{Rank, Superstep};
use tidewater_placement::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Request};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::homes::{BUCKETS, BucketRun, Holders};
use tidewater_shard::Shard;
use tidewater_shard::directory::{Checksums, address, send_call_record};
use tidewater_shard::migrate::Migrator;
use tidewater_shard::orphans::Loss;

use crate::calls;

/// A share as a checkpoint has it.
pub type Base = Vec<Vec<u8>>;

pub struct Worker {
    pub shard: Shard,
    pub programs: Programs,
    migrator: Migrator,
    settled_digest: (Counts, u64),
    /// A sum over the rows that the last superstep published.
    rows_digest: u64,
}

fn start(peers: &Peers) -> Result<Programs, EpochError> {
    Ok(Programs::new(&tidewater_builtin::catalog(), &peers.epoch().settings.programs, peers)?)
}

impl Worker {
    pub fn empty(peers: &Peers) -> Result<Self, EpochError> {
        Ok(Self {
            shard: Shard::empty(peers),
            programs: start(peers)?,
            migrator: Migrator::new(Box::new(AtRandom(0))),
            settled_digest: Default::default(),
            rows_digest: 0,
        })
    }

    /// The first exchange of a planned term.
    pub async fn send_buckets(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        self.shard.send_buckets(peers, &mut outbox);
        self.programs.send_buckets(peers, &mut outbox);
        let inbox = peers.exchange(outbox).await?;
        self.shard.take_over(&inbox)?;
        self.programs.take_over(&inbox)
    }

    pub async fn migrate(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        let loads = vec![LoadReport::default(); peers.size()];
        let step = MigrationStep { rank: peers.rank(), loads: &loads, load_allowance: 1, effort: 1.0 };
        self.migrator.step(peers, &mut self.shard, &mut self.programs, step).await.map(drop)
    }

    /// Applies, computes and commits.
    pub async fn superstep(&mut self, peers: &mut Peers, seed: u64, number: Superstep) -> Result<(), EpochError> {
        let homes = peers.homes();
        let mut updates = SendBuffers::default();
        let mut records = SendBuffers::default();
        for change in if peers.is_leader() { calls::changes(seed, number) } else { Vec::new() } {
            address(change, &mut updates, &homes);
            // Without a window, gateways refuse fields.
            let record = peers.epoch().settings.window.and(calls::record_of(&change));
            record.into_iter().for_each(|it| send_call_record(it, homes.of(it.src), &mut records));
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
        self.shard.report(&mut outbox);
        peers.exchange(outbox).await?.sum::<Checksums>().verify()
    }

    pub fn settle(&mut self, peers: &Peers) {
        self.shard.settle();
        self.programs.settle(peers.memory());
        self.migrator.settle();
        self.settled_digest = self.digest();
    }

    pub fn save(&mut self) -> Base {
        let store = self.shard.store_mut();
        let (mut encoder, mut parts) = (BaseEncoder::new(store, 1 << 20), Vec::new());
        while let Some(asked) = encoder.request().map(|request| encoder.snapshot().ask(request)) {
            store.serve(usize::MAX);
            parts.extend(encoder.add(&asked.now_or_never().unwrap().finish()));
        }
        drop(encoder);
        store.release_copies();
        parts
    }

    /// Goes back to the settled superstep, or to nothing if it has none, and shares out the lost shares that it holds.
    /// Returns the vertices that have come here.
    pub async fn repair(&mut self, peers: &mut Peers, loss: &Loss, lost: &[Base]) -> Result<Vec<Slot>, EpochError> {
        if loss.has_lost(peers.rank()) {
            *self = Self { programs: Programs::default(), ..Self::empty(peers)? };
        } else {
            assert!(self.shard.undo()?, "what programs keep in the graph comes back too");
            self.programs.undo()?;
            assert_eq!(self.digest(), self.settled_digest, "undoing gives the settled state");
            assert!(self.shard.store_mut().lanes_mut().iter_mut().all(|lane| lane.scrub(u64::MAX)));
        }
        self.migrator.undo(Box::new(AtRandom(peers.epoch().term.number << 16)));
        let held = loss.orphans.iter().zip(lost).filter(|((_, reader), _)| *reader == peers.rank());
        let stores = held.map(|(&(owner, _), base)| Shape::of(peers).read(base)?.finish(owner));
        let stores = stores.collect::<Result<_, _>>()?;
        let done = refill(peers, loss, (&mut self.shard, &mut self.programs), stores, start, drop).await?;
        assert!(!done.is_full_run, "a full run would hide what undoing had left wrong");
        Ok(done.adopted)
    }

    /// This worker's shares of sums that do not depend on placement, as of the settled superstep.
    pub fn shares(&self) -> [u64; 5] {
        let (counts, store) = (self.shard.counts(), self.shard.store());
        let common = |slot| {
            let ties = store.lane(slot).ties(slot).iter();
            ties.map(move |tie| mix_all([store.id(slot), store.id(tie.other), tie.common().into()]))
        };
        let common = store.owned().flat_map(common).fold(0, u64::wrapping_add);
        [counts.vertices, counts.checksum_out, counts.checksum_activities, common, self.rows_digest]
    }

    /// The counts, and a sum over stream time and every slot's id, place, mark and ties.
    fn digest(&self) -> (Counts, u64) {
        let store = self.shard.store();
        let of_slot = |slot| {
            let (lane, head) = (store.lane(slot), store.head(slot));
            let ties = lane.ties(slot).iter().map(|tie| mix_all([tie.other.into(), tie.common().into()]));
            let others = ties.chain(lane.tied(slot).iter().map(|&it| mix_all([it.into()]))).fold(0, u64::wrapping_add);
            let mark = head.mark().map_or(0, |mark| 1 + mark as u64);
            mix_all([slot.into(), head.id(), head.place().to_bits().into(), mark, others])
        };
        let slots = store.lanes().iter().flat_map(|lane| lane.slots());
        (self.shard.counts(), slots.map(of_slot).fold(store.now().into(), u64::wrapping_add))
    }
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

impl Policy<Store> for AtRandom {
    fn wants_step(&mut self, _: &[LoadReport]) -> bool {
        self.0 += 1;
        true
    }

    fn offer(&mut self, graph: &Store, step: MigrationStep) -> Vec<Offer> {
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
