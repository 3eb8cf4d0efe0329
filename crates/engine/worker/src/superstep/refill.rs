//! The loading in a repair: each lost share is loaded from the store and its tail, and nothing else is loaded.
//!
//! A replacement loads the share of its rank. A share that no replacement takes is loaded by the holder of its tail, who shares
//! it out. Meanwhile the survivors undo what came after the stable superstep. `journal/refills.md` has the reasons.

use itertools::Itertools;
use tidewater_compute::Shape;
use tidewater_compute::refill::Refill;
use tidewater_exchange::{Channel, Outbox, SendBuffers};
use tidewater_host::Address;
use tidewater_lanes::Store;
use tidewater_model::Rank;
use tidewater_protocol::error::EpochError;
use tidewater_shard::orphans::Loss;

use super::Driver;
use super::repair::Stable;
use crate::checkpoint::{Loader, Share, Tails};
use crate::timing::PhaseTimer;

const NO_TAIL: EpochError = EpochError::CannotRepair("a lost worker's tail was lost too, or has a gap");

/// What one worker has to do with the lost shares.
pub(super) struct Tasks {
    loss: Loss,
    /// That of its own rank, if it is a replacement, after the rank of the worker that has held it.
    inherited: Option<(Rank, Share)>,
    /// Those that it is to share out, by their ranks.
    orphans: Vec<(Rank, Share)>,
}

impl Driver<'_> {
    /// One exchange tells replacements of the stable superstep and of their shares, and everyone of who has which tail.
    pub(super) async fn assign_shares(&mut self, survivors: &[Rank]) -> Result<(Stable, Tasks), EpochError> {
        let (epoch, rank) = (self.peers.epoch(), self.peers.rank());
        let is_lost = |rank: &Rank| !survivors.contains(rank);
        let own = self.settled.as_ref().map(Stable::of);
        let (mut stables, mut shares, mut orphans) = (SendBuffers::default(), SendBuffers::default(), Vec::new());
        let mut outbox = Outbox::default();
        if let Some(stable) = &own {
            epoch.ranks().filter(|it| is_lost(it) && rank == survivors[0]).for_each(|to| stables.write(to, stable));
            for owner in stable.epoch.ranks().filter(is_lost) {
                let Some(share) = self.tails.held_share(owner) else { continue };
                outbox.broadcast(Channel::Reports, &owner);
                if epoch.has_rank(owner) { shares.write(owner, &share) } else { orphans.push((owner, share)) }
            }
        }
        outbox.post(Channel::Plan, stables);
        outbox.post(Channel::Tails, shares);
        let inbox = self.core.serving(self.peers.exchange_in_bulk(outbox)).await?;

        let told = inbox.items(Channel::Plan).next().transpose()?.map(|(_, stable)| stable);
        let stable = own.or(told).ok_or(EpochError::Inconsistent("no survivor has told of the stable superstep"))?;
        let held = inbox.items::<Rank>(Channel::Reports).map_ok(|(holder, owner)| (owner, holder));
        let mut held = Vec::from_iter(held.collect::<Result<Vec<_>, _>>()?.into_iter().sorted());
        if !held.iter().map(|&(owner, _)| owner).eq(stable.epoch.ranks().filter(is_lost)) {
            return Err(NO_TAIL);
        }
        held.retain(|&(owner, _)| !self.peers.epoch().has_rank(owner));
        let loss = Loss { before: stable.epoch.clone(), survivors: survivors.to_vec(), orphans: held };
        let inherited = inbox.items(Channel::Tails).next().transpose()?;
        Ok((stable, Tasks { loss, inherited, orphans }))
    }

    /// Leaves the graph, the programs and the results as they were at the stable superstep, but for who holds what.
    pub(super) async fn refill(
        &mut self,
        tasks: Tasks,
        stable: &Stable,
        timer: &mut PhaseTimer,
    ) -> Result<Refill, EpochError> {
        let Tasks { loss, inherited, orphans } = tasks;
        if !loss.has_lost(self.peers.rank()) {
            self.core.undo(self.peers)?;
            timer.end("undo");
        } else if let Some((holder, share)) = inherited {
            let epoch = self.peers.epoch();
            let holder = Tails::are_cached(epoch).then(|| epoch.member(holder).address.clone());
            let graph = self.load(self.peers.rank(), &share, holder, timer).await?;
            (self.core, self.tails) = (self.worker.cores.open(self.peers, graph), Tails::inheriting(share));
            timer.end("index");
            tracing::debug!(name: "shares that replacements loaded", "loaded the share of its rank");
        }
        self.checkpointer.resume(self.tails.own_share(), self.core.graph())?;
        self.tails.resume(self.core.graph());

        let mut stores = Vec::new();
        for (owner, share) in orphans {
            stores.push(self.load(owner, &share, None, timer).await?);
            tracing::debug!(name: "shares that were shared out", owner, "loaded a share for the survivors");
        }
        let results = self.exchange_results(&loss.survivors, stable).await?;
        timer.end("results");

        let Self { worker, peers, core, publisher, .. } = self;
        let taking = publisher.take_over_aside(results, &*worker.host.runtime);
        let computing = core.refill(peers, &loss, stores, |phase| timer.end(phase));
        let ((), refill) = futures::future::try_join(taking, computing).await.map_err(|error| match error {
            // A new epoch needs less, since it loads no share beside another.
            EpochError::OutOfMemory { .. } => EpochError::CannotRepair("a worker has no room for a refill"),
            _ => error,
        })?;
        timer.end("compute");
        match refill.is_full_run {
            true => {
                tracing::info!(name: "refills that were full runs", "some program could not be undone, so all was computed")
            }
            false => {
                tracing::debug!(name: "refills of the lost vertices alone", "only the lost vertices were computed")
            }
        }
        Ok(refill)
    }

    async fn load(
        &mut self,
        owner: Rank,
        share: &Share,
        holder: Option<Address>,
        timer: &mut PhaseTimer,
    ) -> Result<Store, EpochError> {
        let Self { peers, core, .. } = self;
        let (loader, shape) = (Loader::new(peers.host(), peers.memory()).asking(holder), Shape::of(peers));
        let loading = loader.share(peers.epoch(), owner, share, &shape, |stage| timer.end(stage));
        let loaded = core.serving(loading).await.map_err(|error| {
            tracing::info!(owner, "could not load a lost worker's share: {error}");
            EpochError::CannotRepair("a lost worker's share cannot be loaded")
        })?;
        timer.end("check");
        Ok(loaded)
    }
}
