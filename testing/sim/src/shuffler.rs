//! A placement policy that moves vertices at random, and most eagerly those for which a move is hardest to get right.

use std::sync::Arc;

use fastrand::Rng;
use tidewater_engine::PolicyMaker;
use tidewater_graph::{Partition, Slot, SlotSet};
use tidewater_model::hash::{Map, mix_all};
use tidewater_model::{Rank, VertexId};
use tidewater_placement::{LoadReport, MigrationStep, Offer, Policy, Request};

use crate::world::Witness;

pub(crate) struct Shuffler {
    witness: Arc<Witness>,
    /// The same on every worker, as long as all of them draw alike.
    shared_dice: Rng,
    dice: Rng,
    /// The vertices that were just created, or just gained or lost a tie.
    changed: SlotSet,
    /// For the vertices that were seen here, whether they were hubs.
    hubs: Map<VertexId, bool>,
}

impl Shuffler {
    pub(crate) fn maker(witness: &Arc<Witness>) -> PolicyMaker {
        let witness = Arc::clone(witness);
        Arc::new(move |rank, seed| {
            let (shared_dice, dice) = (Rng::with_seed(seed), Rng::with_seed(mix_all([seed, rank as u64])));
            let (changed, hubs) = Default::default();
            Box::new(Self { witness: Arc::clone(&witness), shared_dice, dice, changed, hubs })
        })
    }
}

impl Policy<Partition> for Shuffler {
    fn notice(&mut self, graph: &Partition, changed: &[Slot]) {
        self.changed.take_sorted();
        for &slot in changed {
            assert!(graph.owns(slot), "a policy is told only of owned vertices");
            self.changed.insert(slot);
            let is_hub = graph.place(slot).is_hub();
            if self.hubs.insert(graph.id(slot), is_hub) == Some(!is_hub) {
                self.witness.count(if is_hub { "hubs promoted" } else { "hubs demoted" }, 1_u64);
            }
        }
    }

    fn forget_slots(&mut self) {
        self.changed.take_sorted();
        self.witness.count("compactions", 1_u64);
    }

    fn wants_step(&mut self, loads: &[LoadReport]) -> bool {
        loads.len() > 1 && self.shared_dice.u8(..5) < 3
    }

    fn offer(&mut self, graph: &Partition, round: MigrationStep<'_>) -> Vec<Offer> {
        let worker_count = round.loads.len();
        let percent = [0, 3, 3, 30, 100][self.shared_dice.usize(..5)];
        // Everything piling onto one worker empties the others, which makes them compact their slots.
        let herd = Some(self.shared_dice.usize(..worker_count * 4)).filter(|&to| to < worker_count);
        let mut offers: Vec<Offer> = Vec::new();
        for slot in graph.owned() {
            let is_delicate = self.changed.contains(slot) || graph.degree(slot) > 64;
            let to: Rank = herd.unwrap_or_else(|| self.dice.usize(..worker_count));
            if self.dice.u8(..100) >= percent.max(30 * u8::from(is_delicate)) || to == round.rank {
                continue;
            }
            self.witness.count("hubs offered", graph.place(slot).is_hub());
            match offers.last_mut().filter(|last| last.to == to && self.dice.bool()) {
                Some(last) => last.vertices.push(slot),
                None => offers.push(Offer { to, vertices: vec![slot], request: Request { load: 1, score: 0.0 } }),
            }
        }
        offers
    }

    fn grant(&mut self, requests: &[Request], _: MigrationStep<'_>) -> Vec<bool> {
        requests.iter().map(|_| self.dice.u8(..10) > 0).collect()
    }
}
