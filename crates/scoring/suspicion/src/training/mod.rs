//! Making models: from nothing, from one network's outcomes, or from its flags alone.
//!
//! ```
//! use tidewater_suspicion::{Evidence, Labelled, Model, Network};
//! use tidewater_workload::{Model as Workload, Share, World};
//!
//! let world = World::new(Workload::new(40_000, 1))?;
//! let network = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]);
//! let evidence = Evidence::from(network);
//! let model = evidence.learn(&Model::built_in(), &Model::built_in(), None, &|| {})?.model;
//!
//! let truth = Labelled::new(evidence, |id| world.ring_of(id).is_some());
//! assert!(truth.quality(&model).with_flag.found > Some(0.8));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod activities;
mod blocks;
mod boosting;
mod built_in;
mod cases;
mod fitting;
mod flags;
mod methods;
mod monotone;
mod outcomes;
mod profiles;
mod quality;
mod ranking;
mod sample;
mod table;
mod teacher;

use std::num::NonZeroU64;

use tidewater_model::hash::{Map, mix};
use tidewater_model::{Edge, VertexId};
use tidewater_programs::Prefixes;

pub use self::activities::{Activities, ActivitiesBuilder, Input};
pub use self::built_in::{train_anew, train_for_fields};
pub use self::flags::{Passes, Signs};
pub use self::methods::{FlagRecall, Lesson, Method};
pub use self::outcomes::{Labelled, Start};
pub use self::quality::{Quality, Recall};
pub use self::table::FeatureRow;
use crate::forest::Audience;
use crate::{ALERT_SCORE, Model, Network};

/// A trial divides a network into so many folds, and trains a model without each.
pub const FOLDS: u8 = 3;
/// To drop or to add more than this share of the alerts that there were is worth a warning.
const CHANGED_ALERTS_MAX: f64 = 0.2;

/// A network to learn from, or a [sample](Evidence::sample) of one.
pub struct Evidence {
    network: Network,
    /// For a sample, how many subscribers each stands for. Those at 0 are there only as others' contacts.
    weights: Option<Vec<f32>>,
    /// For each subscriber, a hash of the cells that it has used. It is empty if the calls have no fields.
    sites: Vec<Option<NonZeroU64>>,
}

/// A subscriber who is an alert only since training.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewAlert {
    /// Who it is.
    pub subscriber: VertexId,
    /// By the trained model.
    pub score: u16,
    /// By the model before training.
    pub score_before: u16,
    /// How many suspects are close to it, itself included.
    pub group_size: usize,
}

/// What training did to the alerts on unflagged subscribers.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct AlertChanges {
    /// Alerts by both models.
    pub kept: f64,
    /// Alerts only before training.
    pub dropped: f64,
    /// Alerts only since.
    pub added: f64,
}

impl AlertChanges {
    /// Whether so many have changed that the model may be much worse. Flags cannot tell that from much better.
    pub fn are_many(&self) -> bool {
        self.dropped.max(self.added) > CHANGED_ALERTS_MAX * (self.kept + self.dropped)
    }
}

impl From<Network> for Evidence {
    fn from(network: Network) -> Self {
        Self { network, weights: None, sites: Vec::new() }
    }
}

impl Evidence {
    /// A whole network, without the flagged numbers that have no calls, as blocked ones have not. They would be its
    /// only subscribers without contacts, so a model would find every one of them, and learn that callers are honest.
    pub fn new(edges: Vec<Edge>, flagged: &[VertexId], cleared: &[VertexId]) -> Self {
        let mut has_calls = Map::from_iter(flagged.iter().map(|&id| (id, false)));
        for edge in edges.iter().filter(|edge| edge.src != edge.dst && edge.weight > 0) {
            [edge.src, edge.dst].into_iter().for_each(|id| _ = has_calls.entry(id).and_modify(|has| *has = true));
        }
        let flagged = Vec::from_iter(flagged.iter().copied().filter(|id| has_calls[id]));
        Network::new(edges, &flagged, cleared).into()
    }

    /// The same with the activities of a builder, if there is one. Only a model with these costly ranges may learn from it.
    pub fn with_fields(self, fields: Option<(ActivitiesBuilder, &Prefixes)>) -> Self {
        let Some((builder, costly)) = fields else { return self };
        let activities = builder.finish();
        let site = |&id| NonZeroU64::new(activities.get(id).cells().fold(0, |site, cell| site ^ mix(!cell.value)));
        let sites = self.network.ids().iter().map(site).collect();
        Self { network: self.network.with_activities(costly, |id| activities.get(id)), sites, ..self }
    }

    /// Its calls and marks.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Whether any subscriber has an activity.
    pub fn has_fields(&self) -> bool {
        self.network.activities() > 0
    }

    /// How many subscribers it has, and how many of them are flagged and are cleared.
    pub fn counts(&self) -> [usize; 3] {
        let count = |test: &dyn Fn(usize) -> bool| {
            (0..self.network.ids().len()).filter(|&it| self.weight(it).is_some() && test(it)).count()
        };
        [count(&|_| true), count(&|it| self.network.is_flagged(it)), count(&|it| self.network.is_cleared(it))]
    }

    /// Its flagged subscribers.
    pub fn flagged_ids(&self) -> Vec<VertexId> {
        self.ids_of(|subscriber| self.network.is_flagged(subscriber))
    }

    fn ids_of(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<VertexId> {
        self.network.ids().iter().enumerate().filter(|&(it, _)| is_wanted(it)).map(|(_, &id)| id).collect()
    }

    /// Whether it is a [sample](Evidence::sample). Its weighted counts then give shares, and no network's totals.
    pub fn is_sample(&self) -> bool {
        self.weights.is_some()
    }

    /// How the alerts of two models differ.
    pub fn alert_changes(&self, before: &Model, trained: &Model) -> AlertChanges {
        let [scores_before, scores] = [before, trained].map(|model| self.network.scores(model));
        let mut changes = AlertChanges::default();
        for subscriber in (0..scores.len()).filter(|&it| !self.network.is_flagged(it)) {
            let weight = f64::from(self.weight(subscriber).unwrap_or(0.0));
            match (scores_before[subscriber] >= ALERT_SCORE, scores[subscriber] >= ALERT_SCORE) {
                (true, true) => changes.kept += weight,
                (true, false) => changes.dropped += weight,
                (false, true) => changes.added += weight,
                (false, false) => {}
            }
        }
        changes
    }

    /// One from each group of suspects that training has made into alerts, the least sure group first. It is the
    /// group's surest new alert, so that an analyst's verdict on it speaks for the rest.
    pub fn new_alerts(&self, before: &Model, trained: &Model) -> Vec<NewAlert> {
        let network = &self.network;
        let [scores_before, scores] = [before, trained].map(|model| network.scores(model));
        let is_new = |it: usize| scores[it] >= ALERT_SCORE && scores_before[it] < ALERT_SCORE;
        let unknown = (0..scores.len()).filter(|&it| self.weight(it).is_some() && !network.is_flagged(it));
        let mut candidates = Vec::from_iter(unknown.filter(|&it| is_new(it)));
        candidates.sort_by_key(|&it| scores[it]);
        let (mut is_covered, mut alerts) = (vec![false; scores.len()], Vec::new());
        for it in candidates.into_iter().rev() {
            if !is_covered[it] {
                let group = cases::group_of(network, &scores, it);
                group.iter().for_each(|&member| is_covered[member] = true);
                let (subscriber, group_size) = (network.ids()[it], group.len());
                alerts.push(NewAlert { subscriber, score: scores[it], score_before: scores_before[it], group_size });
            }
        }
        alerts.reverse();
        alerts
    }

    /// A model that knows nothing of subscribers like these. If their calls have no fields, it keeps the trees that
    /// `base` has for those whose calls have some, in its first two rounds and its last. More than three rounds add
    /// next to nothing to a model that is fitted to one network, and each is a barrier in every superstep.
    fn blank(&self, base: &Model) -> Model {
        let audience = if self.has_fields() { Audience::Everyone } else { Audience::WithoutFields };
        let round = |round: usize| {
            let kept = base.trees(round).iter().filter(|it| !self.has_fields() && it.audience == Audience::WithFields);
            kept.cloned().chain([built_in::prior(round - 1, audience)]).collect()
        };
        let model = Model::new(base.version(), [1, 2, base.rounds()].map(|it| round(it.min(base.rounds()))).into());
        model.expect("it is no larger than the base").with_costly(base.costly().clone())
    }

    /// How many subscribers one stands for, unless it is not to be learned from.
    fn weight(&self, subscriber: usize) -> Option<f32> {
        let weight = self.weights.as_ref().map_or(1.0, |weights| weights[subscriber]);
        (weight > 0.0).then_some(weight)
    }
}
