//! Learning from networks whose fraud is all known.

use rayon::prelude::*;
use tidewater_model::VertexId;

use super::blocks::Blocks;
use super::boosting::{Label, Pace};
use super::fitting::{Progress, Recipe, View, fit};
use super::quality::{Quality, Tally};
use super::{Evidence, FOLDS};
use crate::forest::DEPTH;
use crate::{Model, ModelError};

/// What one network's outcomes add to a model.
const TUNING: Recipe = Recipe {
    trees: &[96, 48, 24, 24, 96],
    pace: Pace { depth: DEPTH, ridge: 10.0, draws_thresholds: true, ..Pace::USUAL },
    redraws: &[6, 24, 56],
    head_start: [64, 128],
    ..Recipe::TUNING
};
const FROM_NOTHING: Recipe = Recipe { trees: &[200, 64, 224], pace: Pace { rate: 0.25, ..TUNING.pace }, ..TUNING };

/// Where learning from outcomes begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// With a model's trees, which know frauds that one network may lack.
    Trees,
    /// With none, and with three rounds. Added trees cannot take back what a model gives for more calls, so that may do better.
    Nothing,
}

/// A network with its outcomes. Its *rings* are the connected parts of the graph of its fraud.
pub struct Labelled {
    evidence: Evidence,
    is_fraud: Vec<bool>,
}

impl Labelled {
    /// `is_fraud` gives each subscriber's outcome, except that a cleared number is honest.
    pub fn new(evidence: impl Into<Evidence>, is_fraud: impl Fn(VertexId) -> bool) -> Self {
        let evidence = evidence.into();
        let ids = evidence.network.ids().iter().enumerate();
        Self { is_fraud: ids.map(|(s, &id)| is_fraud(id) && !evidence.network.is_cleared(s)).collect(), evidence }
    }

    /// Its calls and marks.
    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    /// How many of its subscribers are fraud.
    pub fn fraud(&self) -> usize {
        self.is_fraud.iter().filter(|&&is_fraud| is_fraud).count()
    }

    /// Who they are.
    pub fn fraud_ids(&self) -> Vec<VertexId> {
        self.evidence.ids_of(|subscriber| self.is_fraud[subscriber])
    }

    /// How well a model does here. That says nothing of a model that was trained here.
    pub fn quality(&self, model: &Model) -> Quality {
        self.quality_of(&self.scores(model))
    }

    /// How well [`Labelled::tune`] does on groups that it has not been told about. Each fold of the network is scored
    /// by a model that learned from the others. It calls `progress` after each round of each of [`FOLDS`] models.
    pub fn trial(&self, base: &Model, start: Start, progress: Progress) -> Result<Quality, ModelError> {
        let blocks = Blocks::new(&self.evidence.network, |subscriber| self.is_fraud[subscriber]);
        let folds = blocks.folds(FOLDS);
        let without = |fold: u8| {
            let is_taught = |subscriber: usize| folds[subscriber] != fold;
            Ok(self.scores(&self.fit(base, start, &is_taught, progress)?))
        };
        let by_fold = (0..FOLDS).into_par_iter().map(without).collect::<Result<Vec<_>, ModelError>>()?;
        let scores = Vec::from_iter(folds.iter().enumerate().map(|(it, &fold)| by_fold[usize::from(fold)][it]));
        Ok(self.quality_of(&scores))
    }

    /// Fits a model, and calls `progress` after each round.
    pub fn tune(&self, base: &Model, start: Start, progress: Progress) -> Result<Model, ModelError> {
        self.fit(base, start, &|_| true, progress)
    }

    fn fit(
        &self,
        base: &Model,
        start: Start,
        is_taught: &(dyn Fn(usize) -> bool + Sync),
        progress: Progress,
    ) -> Result<Model, ModelError> {
        match start {
            Start::Trees => fit(self.views(1.0, is_taught), base, TUNING, progress),
            Start::Nothing => fit(self.views(1.0, is_taught), &self.evidence.blank(base), FROM_NOTHING, progress),
        }
    }

    /// The network as it is, and with some weight as it would be without its true flags, where every ring is an
    /// example of an unflagged one.
    pub(super) fn views<'a>(
        &'a self,
        unflagged_weight: f32,
        is_taught: &'a (dyn Fn(usize) -> bool + Sync),
    ) -> Vec<View<'a>> {
        let network = &self.evidence.network;
        let view = |(hides_flags, weight): (bool, f32)| View {
            network,
            standings: network.standings(|subscriber| hides_flags && self.is_fraud[subscriber]),
            label: Box::new(move |subscriber| {
                let weight = weight * self.evidence.weight(subscriber)?;
                is_taught(subscriber).then_some(Label::certain(self.is_fraud[subscriber], weight))
            }),
        };
        [(false, 1.0), (true, unflagged_weight)].into_iter().filter(|&(_, weight)| weight > 0.0).map(view).collect()
    }

    fn scores(&self, model: &Model) -> Vec<u16> {
        self.evidence.network.scores_from(model, self.evidence.network.standings(|_| false))
    }

    fn quality_of(&self, scores: &[u16]) -> Quality {
        let (network, has_flag) = (&self.evidence.network, self.members_of_flagged_rings());
        let [mut honest, mut with_flag, mut without_flag] = std::array::from_fn(|_| Tally::default());
        for (subscriber, &score) in scores.iter().enumerate().filter(|&(it, _)| !network.is_flagged(it)) {
            let tally = match (self.is_fraud[subscriber], has_flag[subscriber]) {
                (false, _) => &mut honest,
                (true, true) => &mut with_flag,
                (true, false) => &mut without_flag,
            };
            tally.add(score, self.evidence.weight(subscriber));
        }
        Quality::new(&honest, &with_flag, &without_flag)
    }

    fn members_of_flagged_rings(&self) -> Vec<bool> {
        let network = &self.evidence.network;
        let mut is_reached = vec![false; self.is_fraud.len()];
        let mut waiting = Vec::from_iter((0..is_reached.len()).filter(|&it| network.is_flagged(it)));
        while let Some(subscriber) = waiting.pop() {
            if self.is_fraud[subscriber] && !std::mem::replace(&mut is_reached[subscriber], true) {
                waiting.extend(network.links(subscriber).iter().map(|link| link.other()));
            }
        }
        is_reached
    }
}
