//! Making a model from nothing, which needs hundreds of different networks. The same arguments give the same model on
//! any machine.

use super::Labelled;
use super::boosting::Pace;
use super::fitting::{Progress, Recipe, View, fit};
use super::monotone::Scope;
use crate::forest::{Audience, DEPTH, LEAVES, Split, Tree};
use crate::model::Version;
use crate::{Model, ModelError};

/// Before its first tree, a new model gives everyone these points in the first round, and in the later ones.
const PRIOR_POINTS: [i16; 2] = [-400, -240];

/// Makes a model for calls without fields, with so many trees in each round, and calls `progress` after each round.
///
/// The model scores hubs but does not learn from them, since the few in such networks are all honest.
pub fn train_anew(networks: &[Labelled], trees: &[usize], progress: Progress) -> Result<Model, ModelError> {
    let base = Model::new(
        Version::Three,
        (0..trees.len()).map(|round| vec![prior(round, Audience::WithoutFields)]).collect(),
    )?;
    let recipe = Recipe {
        trees: &beyond_prior(trees),
        pace: Pace { rate: 0.45, depth: DEPTH, ridge: 60.0, scope: Scope::MassCallers, ..Pace::USUAL },
        easy_examples: 300_000,
        redraws: &[4, 24],
        ..Recipe::TUNING
    };
    Ok(fit(views(networks, 0.4), &base, recipe, progress)?.issued_as(Version::Five))
}

/// Gives a model new trees for the subscribers that have an activity, and keeps its others. They are fitted as if
/// nobody else had a level, so either half of a model can be made again without the other.
pub fn train_for_fields(
    plain: &Model,
    networks: &[Labelled],
    trees: &[usize],
    progress: Progress,
) -> Result<Model, ModelError> {
    let priors = |round| vec![prior(0, Audience::WithoutFields), prior(round, Audience::WithFields)];
    let base = Model::new(plain.version(), (0..plain.rounds()).map(priors).collect())?;
    let recipe = Recipe {
        trees: &beyond_prior(trees),
        pace: Pace { rate: 0.4, depth: DEPTH, ridge: 100.0, scope: Scope::Everyone, ..Pace::USUAL },
        easy_examples: 100_000,
        redraws: &[4, 24],
        audience: Some(Audience::WithFields),
        head_start: [0; 2],
    };
    let fitted = fit(views(networks, 0.0), &base, recipe, progress)?;
    let rounds = (1..=plain.rounds()).map(|round| {
        let kept = plain.trees(round).iter().filter(|tree| tree.audience == Audience::WithoutFields);
        kept.chain(&fitted.trees(round)[1..]).cloned().collect()
    });
    Ok(Model::new(plain.version(), rounds.collect())?.with_costly(plain.costly().clone()))
}

/// Rounds count from 0.
pub(super) fn prior(round: usize, audience: Audience) -> Tree {
    Tree { audience, splits: [Split::default(); DEPTH], leaves: [PRIOR_POINTS[round.min(1)]; LEAVES] }
}

fn beyond_prior(trees: &[usize]) -> Vec<usize> {
    trees.iter().map(|count| count.saturating_sub(1)).collect()
}

fn views(networks: &[Labelled], unflagged_weight: f32) -> Vec<View<'_>> {
    networks.iter().flat_map(|labelled| labelled.views(unflagged_weight, &|_| true)).collect()
}
