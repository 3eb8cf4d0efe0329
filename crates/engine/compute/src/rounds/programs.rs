//! The loop of rounds, whose exchanges all programs share.

use std::hash::Hash;

use itertools::Itertools;
use tidewater_exchange::slices::{Waiting, roomy_slice_vertices, slice_vertices};
use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Channel, Inbox, Outbox, Peers};
use tidewater_host::Lanes;
use tidewater_lanes::check::CrcHasher;
use tidewater_lanes::ensure_parity;
use tidewater_lanes::{CannotUndo, Slot, Store, Tie, UndoStep, flag};
use tidewater_programs::{ProgramSpec, Schema};
use tidewater_protocol::error::{CatalogError, EpochError};
use tidewater_protocol::memory::MemoryGuard;
use tidewater_protocol::results::ProgramSet;
use tidewater_publish::Publication;
use tidewater_shard::apply::Shard;
use tidewater_shard::moves::Cargo;

use super::hubs::{self, Reclassified};
use super::phases::containing;
use super::{Computation, Refillable, Step};
use crate::refill::Refilled;
use crate::rounds::common::{CommonNeighbours, Counting};
use crate::rounds::handsets::ReportedUses;
use crate::rounds::hubs::Demotions;
use crate::rounds::open_ended::{Allowance, Effort};
use crate::rounds::watch::Computations;
use crate::rounds::{Catalog, HandsetUsers};

/// Every program's state on one worker. The default has no programs.
#[derive(Default)]
pub struct Programs {
    computations: Computations<dyn Computation>,
    /// The numbers of the programs that are switched off, and so have no computation.
    switched_off: Vec<usize>,
    /// Only if some program reads them.
    common: Option<CommonNeighbours>,
    /// Of the programs' settings and models, as they were made.
    settings_crc: CrcHasher,
    allowance: Allowance,
    is_started: bool,
}

impl Programs {
    /// The named programs with no values yet, so in their first superstep every vertex must count as created.
    pub fn new(catalog: &Catalog, specs: &[ProgramSpec], peers: &Peers) -> Result<Self, CatalogError> {
        let mut computations = catalog.instantiate(specs, &peers.homes(), &containing(peers.lanes()))?;
        computations.iter_mut().any(|computation| computation.take_loud_bits());
        let limit = computations.iter().find_map(|computation| computation.triangle_limit());
        let switched_off: Vec<usize> = specs.iter().positions(|spec| spec.is_off).collect();
        Ok(Self {
            settings_crc: settings_crc(&computations, &switched_off),
            computations: Computations::new(computations),
            switched_off,
            allowance: Allowance::default(),
            is_started: true,
            common: limit.map(|limit| CommonNeighbours::new(limit, peers.lanes())),
        })
    }

    /// Brings every program up to date with the shard's changes. Returns the results that changed, by program.
    pub async fn run(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<Vec<Publication>, EpochError> {
        shard.conclude();
        let is_full_run = shard.is_everything();
        let vertices = slice_vertices(shard.store().used_count(), peers);
        self.allowance = Allowance::new(self.efforts(), shard.store().used_count(), is_full_run);
        self.computations.iter_mut().for_each(|mut computation| computation.begin(vertices, shard));
        if is_full_run {
            self.run_in_full(peers, shard).await?;
        } else {
            self.run_changes(peers, shard).await?;
        }
        // No fixed round is left, so the other programs do nothing in these exchanges.
        let beyond =
            Step { round: self.last_round() + 1, slice: Some(0..vertices / peers.lanes().count()), is_refill: false };
        for exchanges in 0.. {
            Allowance::ensure_histories_fit(self.efforts(), peers.memory())?;
            self.allowance.ensure_scores_go_on(self.efforts(), exchanges)?;
            if !self.efforts().any(|(_, effort)| effort.is_unfinished) {
                break;
            }
            self.step(&beyond, Outbox::default(), None, peers, shard).await?;
        }
        ensure_parity(settings_crc(&self.computations, &self.switched_off) == self.settings_crc);
        let mut results = Vec::new();
        for mut computation in self.computations.iter_mut() {
            peers.memory().ensure_room_for_step(shard.created_count())?;
            results.push(computation.finish(is_full_run)?);
        }
        self.switched_off.iter().for_each(|&number| results.insert(number, Publication::default()));
        Ok(results)
    }

    /// Makes the present state the one to which [`Programs::undo`] goes back. No superstep may be under way.
    pub fn settle(&mut self, memory: &MemoryGuard) {
        let is_refillable = self.computations.unwatched().iter_mut().all(|it| it.refillable().is_some());
        let step = UndoStep::Settle { bytes_max: if is_refillable { memory.undo_bytes_max() } else { 0 } };
        let step = step.shared_by(self.computations.len());
        self.refillables().for_each(|program| program.undo_step(step).expect("only undoing can fail"));
    }

    /// Goes back to the state that was last settled, wherever the work since then was dropped.
    pub fn undo(&mut self) -> Result<(), CannotUndo> {
        let mut programs = self.computations.unwatched().iter_mut().map(|it| it.refillable());
        programs.try_for_each(|program| program.ok_or(CannotUndo::Program)?.undo_step(UndoStep::Undo))
    }

    /// Whether these were made by [`Programs::new`], and are not the default.
    pub fn is_started(&self) -> bool {
        self.is_started
    }

    /// Computes the vertices that have been refilled, and nothing else. No result changes, so none is returned.
    pub(crate) async fn refill(
        &mut self,
        peers: &mut Peers,
        shard: &mut Shard,
        refilled: &Refilled<'_>,
    ) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        self.refillables().for_each(|program| program.send_border(refilled, shard.store(), &mut outbox));
        let counting = self.common.as_mut().map(|common| common.begin_refill(peers, shard, refilled, &mut outbox));
        let inbox = shard.store().serving(peers.exchange_in_bulk(outbox)).await?;
        self.refillables().try_for_each(|program| program.absorb_border(refilled, shard.store_mut(), &inbox))?;
        self.count_in_full(counting, inbox, peers, shard).await?;
        self.run_in_slices(true, peers, shard).await?;

        let mut outbox = Outbox::default();
        self.refillables().for_each(|program| program.send_outcomes(refilled, shard.store(), &mut outbox));
        let inbox = shard.store().serving(peers.exchange_in_bulk(outbox)).await?;
        self.refillables().try_for_each(|program| program.absorb_outcomes(&inbox))?;
        self.computations.iter_mut().try_for_each(|mut computation| computation.finish(false).map(drop))
    }

    fn refillables(&mut self) -> impl Iterator<Item = &mut dyn Refillable> {
        self.computations.unwatched().iter_mut().filter_map(|computation| computation.refillable())
    }

    /// About what they keep between them for each slot.
    pub fn slot_bytes(&self) -> u64 {
        self.computations.iter().map(|computation| computation.slot_bytes()).sum()
    }

    /// The programs that reached their limits on rounds in the last run, while values were still changing.
    pub fn unconverged(&self) -> ProgramSet {
        let numbers = (0..).filter(|number| !self.switched_off.contains(number));
        numbers.zip(self.efforts()).filter(|(_, (_, it))| it.is_unconverged).map(|(number, _)| number).collect()
    }

    /// The users of the handsets whose home this worker is. There are none unless some program reads shared handsets.
    /// While a copy is kept, each change to them costs more.
    pub fn handset_users(&self) -> Option<HandsetUsers> {
        self.computations.iter().find_map(|computation| computation.handset_users())
    }

    /// Goes by a new term's homes from now on, and sends the groups and handsets whose home this worker no longer is.
    pub fn send_buckets(&mut self, peers: &Peers, outbox: &mut Outbox) {
        self.computations.iter_mut().for_each(|mut computation| computation.send_buckets(peers, outbox));
    }

    /// Takes in what [`Programs::send_buckets`] sent.
    pub fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.computations.iter_mut().try_for_each(|mut computation| computation.take_over(inbox))
    }

    fn efforts(&self) -> impl Iterator<Item = (&Schema, Effort)> + Clone {
        self.computations.iter().map(|computation| (computation.schema(), computation.effort()))
    }

    fn last_round(&self) -> usize {
        self.computations.iter().map(|computation| computation.fixed_rounds()).max().unwrap_or(1)
    }

    async fn run_changes(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        let Reclassified { demoted, promoted } = Reclassified::of(shard, peers.lanes());
        let mut outbox = hubs::announce(&demoted, peers.size());
        outbox.add(Demotions { count: demoted.len() as u64 });
        let counting = self.common.as_mut().map(|common| common.begin(peers, shard, &mut outbox));
        self.step(&Step::of_changes(0), outbox, counting, peers, shard).await?;
        shard.sweep();

        let last = self.last_round();
        for round in 1..last {
            self.step(&Step::of_changes(round), Outbox::default(), None, peers, shard).await?;
        }

        let mut outbox = hubs::announce(&promoted, peers.size());
        shard.post_vanished(&mut outbox);
        self.step(&Step::of_changes(last), outbox, None, peers, shard).await.map(drop)
    }

    /// There are no values yet to keep in step, so it is settled first who the hubs are.
    async fn run_in_full(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        shard.sweep();
        let lanes = peers.lanes().clone();
        forget_bits(shard.store_mut(), &lanes);
        let Reclassified { demoted, promoted } = Reclassified::of(shard, &lanes);
        let mut outbox = hubs::announce(&[demoted, promoted].concat(), peers.size());
        shard.post_vanished(&mut outbox);
        let counting = self.common.as_mut().map(|common| common.begin(peers, shard, &mut outbox));
        let inbox = shard.store().serving(peers.exchange(outbox)).await?;
        shard.absorb_places(Channel::Places, &inbox)?;
        self.count_in_full(counting, inbox, peers, shard).await?;
        self.run_in_slices(false, peers, shard).await
    }

    /// Goes on with a counting of common neighbours that began in the exchange which brought `inbox`.
    async fn count_in_full(
        &mut self,
        counting: Option<Counting>,
        mut inbox: Inbox,
        peers: &mut Peers,
        shard: &mut Shard,
    ) -> Result<(), EpochError> {
        if let Some((common, mut counting)) = self.common.as_mut().zip(counting) {
            common.absorb(&mut counting, shard.store_mut(), &inbox)?;
            while Counting::is_unfinished(&inbox) {
                let mut outbox = Outbox::default();
                common.advance(&mut counting, shard.store(), &inbox, &mut outbox)?;
                inbox = shard.store().serving(peers.exchange_in_bulk(outbox)).await?;
                common.absorb(&mut counting, shard.store_mut(), &inbox)?;
            }
            common.end(counting, shard.store_mut());
        }
        Ok(())
    }

    async fn run_in_slices(&mut self, is_refill: bool, peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        let lanes = peers.lanes().clone();
        let slots = shard.store().lanes().iter().map(|lane| lane.heads().len()).max().unwrap_or(0);
        let length = roomy_slice_vertices(slots * lanes.count(), peers).div_ceil(lanes.count());
        for round in 0..=self.last_round() {
            for start in (0..).step_by(length) {
                let (step, mut outbox) =
                    (Step { round, slice: Some(start..start + length), is_refill }, Outbox::default());
                outbox.add(Waiting(slots.saturating_sub(start + length) as u64));
                if self.step(&step, outbox, None, peers, shard).await? == 0 {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Computes a round or a slice of one, makes its exchange, and then any that have to follow before the next.
    /// Returns how many vertices wait for a later slice, on all workers together.
    async fn step(
        &mut self,
        step: &Step,
        mut outbox: Outbox,
        mut counting: Option<Counting>,
        peers: &mut Peers,
        shard: &mut Shard,
    ) -> Result<u64, EpochError> {
        self.allowance.ensure_scores_go_on(self.efforts(), 0)?;
        let vertices = step.slice.as_ref().map_or_else(|| shard.created_count(), |it| it.len() * peers.lanes().count());
        let is_first = step.round == 0 && !step.is_refill && step.slice.as_ref().is_some_and(|slice| slice.start == 0);
        for mut computation in self.computations.iter_mut() {
            let new_slots = if is_first { u64::from(shard.store().slot_count()) } else { 0 };
            peers.memory().ensure_room_unless_small(new_slots * computation.table_bytes())?;
            peers.memory().ensure_room_for_step(vertices)?;
            computation.compute(step, shard, &mut outbox);
        }
        let mut inbox = if step.slice.is_some() {
            shard.store().serving(peers.exchange_in_bulk(outbox)).await?
        } else {
            shard.store().serving(peers.exchange(outbox)).await?
        };
        let waiting = inbox.sum::<Waiting>().0;
        let has_places = inbox.bytes(Channel::Places) + inbox.bytes(Channel::Vanished) > 0;
        let reclassified = if has_places { shard.absorb_places(Channel::Places, &inbox)? } else { Vec::new() };
        for mut computation in self.computations.iter_mut() {
            computation.reclassify(&reclassified, shard.store());
            peers.memory().ensure_room_unless_small(computation.growth_bytes(&inbox))?;
            let (store, changes) = shard.parts_mut();
            computation.absorb(step, store, changes, &inbox)?;
        }

        let mut former_hubs = if step.round == 0 { reclassified } else { Vec::new() };
        loop {
            let mut counting = self.common.as_mut().zip(counting.as_mut());
            if let Some((common, counting)) = &mut counting {
                common.absorb(counting, shard.store_mut(), &inbox)?;
            }
            let follows_up = inbox.sum::<Demotions>().count + inbox.sum::<ReportedUses>().0 > 0;
            if !follows_up && !Counting::is_unfinished(&inbox) {
                break;
            }
            let mut outbox = Outbox::default();
            if let Some((common, counting)) = counting {
                common.advance(counting, shard.store(), &inbox, &mut outbox)?;
            }
            for mut computation in self.computations.iter_mut().filter(|_| follows_up) {
                computation.follow_up(&inbox, &former_hubs, shard.store(), &mut outbox)?;
            }
            inbox = shard.store().serving(peers.exchange(outbox)).await?;
            for mut computation in self.computations.iter_mut().filter(|_| follows_up) {
                computation.absorb_follow_up(step, &former_hubs, shard.store_mut(), &inbox)?;
            }
            former_hubs.clear();
        }
        if let Some((common, counting)) = self.common.as_mut().zip(counting) {
            let recounts = common.end(counting, shard.store_mut());
            self.computations.iter_mut().for_each(|mut computation| computation.note_recounts(&recounts));
        }
        Ok(waiting)
    }
}

impl Cargo for Programs {
    fn pack(&mut self, departing: &[Slot], shard: &mut Shard, outbox: &mut Outbox) -> Result<(), EpochError> {
        self.common.iter().for_each(|common| common.pack(departing, shard.store(), outbox));
        self.computations.iter_mut().for_each(|mut computation| computation.pack(departing, shard.store(), outbox));
        Ok(())
    }

    fn unpack(&mut self, _arrived: &[Slot], shard: &mut Shard, inbox: &Inbox) -> Result<(), EpochError> {
        self.common.iter().try_for_each(|common| common.unpack(shard.store_mut(), inbox))?;
        self.computations.iter_mut().try_for_each(|mut computation| computation.unpack(shard.store_mut(), inbox))
    }
}

/// Clears what earlier programs have kept in the heads and the ties.
fn forget_bits(store: &mut Store, lanes: &Lanes) {
    let flags = flag::ROUNDS.into_iter().fold(0, |all, flag| all | flag);
    lanes.each(store.lanes_mut(), |_, lane| {
        Vec::from_iter(lane.slots_with(flags)).into_iter().for_each(|slot| lane.set_flags(slot, flags, 0));
        for [far, now] in staged(&Vec::from_iter(lane.owned()), 8) {
            far.into_iter().for_each(|&slot| lane.fetch_ties(slot));
            let has_any = |&&slot: &&Slot| lane.ties(slot).iter().any(|tie| tie.common() > 0 || tie.has(Tie::LOUD));
            if let Some(&slot) = now.filter(has_any) {
                lane.set_all_common_and_bits(slot, |_, _| (0, 0));
            }
        }
    });
}

fn settings_crc(computations: &[Box<dyn Computation>], switched_off: &[usize]) -> CrcHasher {
    let mut state = CrcHasher::default();
    computations.iter().for_each(|computation| computation.hash_settings(&mut state));
    switched_off.hash(&mut state);
    state
}
