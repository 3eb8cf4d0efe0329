//! A network together with what turned out to be true of it.

use tidewater_model::VertexId;
use tidewater_model::hash::mix;

use super::Quality;
use crate::standing::Standing;
use crate::{ALERT_SCORE, Model, Network};

/// One ring in so many is held out, and one honest subscriber in so many.
const HELD_OUT_ONE_IN: u64 = 4;

/// A network to learn from. Its *rings* are the connected parts of the graph of its fraud.
pub struct Labelled {
    pub(super) network: Network,
    pub(super) truths: Vec<Truth>,
}

/// What is known of one subscriber.
#[derive(Clone, Copy)]
pub(super) struct Truth {
    pub is_fraud: bool,
    pub is_held_out: bool,
    ring_has_flag: bool,
}

impl Labelled {
    /// `is_fraud` gives each subscriber's outcome.
    pub fn new(network: Network, is_fraud: impl Fn(VertexId) -> bool) -> Self {
        let is_fraud: Vec<_> = network.ids().iter().map(|&id| is_fraud(id)).collect();
        let truths = truths(&network, &is_fraud);
        Self { network, truths }
    }

    /// For want of outcomes, takes as fraud the rings that a model finds, if they have a flag.
    pub fn guessed(network: Network, model: &Model) -> Self {
        let alerts: Vec<_> = network.scores(model).iter().map(|&score| score >= ALERT_SCORE).collect();
        let is_fraud: Vec<_> = truths(&network, &alerts).iter().map(|truth| truth.ring_has_flag).collect();
        let truths = truths(&network, &is_fraud);
        Self { network, truths }
    }

    /// How many of its subscribers are fraud.
    pub fn fraud(&self) -> usize {
        self.truths.iter().filter(|truth| truth.is_fraud).count()
    }

    /// How well a model does on the rings and the honest subscribers that training can hold out.
    pub fn held_out_quality(&self, model: &Model) -> Quality {
        let (mut honest, mut with_flag, mut without_flag) = (Vec::new(), Vec::new(), Vec::new());
        let subscribers = self.truths.iter().zip(self.network.first_standings()).zip(self.network.scores(model));
        for ((truth, _), score) in subscribers.filter(|((truth, own), _)| truth.is_held_out && !own.is_flagged()) {
            match (truth.is_fraud, truth.ring_has_flag) {
                (false, _) => honest.push(score),
                (true, true) => with_flag.push(score),
                (true, false) => without_flag.push(score),
            }
        }
        Quality::new(&honest, &with_flag, &without_flag)
    }

    /// The standings before the first round, had none of the fraud been flagged.
    pub(super) fn standings_without_true_flags(&self) -> Vec<Standing> {
        let standings = self.network.first_standings().iter().zip(&self.truths);
        standings.map(|(&standing, truth)| if truth.is_fraud { standing.unflagged() } else { standing }).collect()
    }
}

fn truths(network: &Network, is_fraud: &[bool]) -> Vec<Truth> {
    let honest =
        |&id| Truth { is_fraud: false, is_held_out: mix(id).is_multiple_of(HELD_OUT_ONE_IN), ring_has_flag: false };
    let mut truths: Vec<_> = network.ids().iter().map(honest).collect();
    for first in 0..truths.len() {
        if !is_fraud[first] || std::mem::replace(&mut truths[first].is_fraud, true) {
            continue;
        }
        let (mut ring, mut visited) = (vec![first], 0);
        while let Some(&member) = ring.get(visited) {
            let fraud = network.contacts(member).filter(|&other| is_fraud[other]);
            ring.extend(fraud.filter(|&other| !std::mem::replace(&mut truths[other].is_fraud, true)));
            visited += 1;
        }
        let ring_has_flag = ring.iter().any(|&member| network.first_standings()[member].is_flagged());
        let truth = Truth { ring_has_flag, ..truths[first] };
        ring.into_iter().for_each(|member| truths[member] = truth);
    }
    truths
}

#[cfg(test)]
mod tests {
    use tidewater_model::Edge;

    use super::*;

    #[test]
    fn a_ring_is_held_out_whole() {
        // A path, on which every tenth subscriber is honest.
        let edges = (0..400).map(|src| Edge { src, dst: src + 1, weight: 1, time: 0 }).collect();
        let labelled = Labelled::new(Network::new(edges, &[15, 20], &[]), |id| id % 10 != 0);
        let rings: Vec<_> = labelled.truths[1..].chunks(10).map(|chunk| &chunk[..9]).collect();
        for (number, ring) in rings.iter().enumerate() {
            assert!(ring.iter().all(|it| it.is_held_out == ring[0].is_held_out && it.ring_has_flag == (number == 1)));
        }
        assert!((4..20).contains(&rings.iter().filter(|ring| ring[0].is_held_out).count()));
    }
}
