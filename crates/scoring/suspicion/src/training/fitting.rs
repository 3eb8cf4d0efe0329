//! Fitting the rounds in order, each to the levels that the rounds before it give.

use rayon::prelude::*;
use tidewater_model::hash::mix_all;

use super::boosting::{self, Example, Label, Pace};
use crate::forest::{Audience, Forest};
use crate::network::{Rule, TASK_MIN};
use crate::standing::{NOTABLE_LEVEL_IN_TRAINING, Standing};
use crate::{Model, ModelError, Network, features};

/// An example on which the trees so far are wrong by this much is always drawn.
const ERROR_ALWAYS_DRAWN: f32 = 0.1;
/// A round with fewer examples of fraud gets no new trees.
const FRAUD_MIN: usize = 5;

/// A network with some of its flags hidden, and what there is to learn of each subscriber in it.
pub(super) struct View<'a> {
    pub network: &'a Network,
    pub standings: Vec<Standing>,
    pub label: Box<dyn Fn(usize) -> Option<Label> + Send + Sync + 'a>,
}

/// How much to fit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Recipe<'a> {
    /// How many trees each round gains. The last number serves for any further rounds.
    pub trees: &'a [usize],
    pub pace: Pace,
    /// Of the subscribers that the trees already get right, about so many stand for the rest.
    pub easy_examples: usize,
    /// The examples are drawn again after so many new trees, which will have changed which are hard.
    pub redraws: &'a [usize],
    /// Whom the new trees are for. By default that is everyone, but networks without activities say nothing of
    /// subscribers that have one.
    pub audience: Option<Audience>,
    /// Without fields and with them, every round but the last gives so many points more than were fitted. Trees that know one week well
    /// would otherwise take doubtful cases to 0 early, where they all tie and are never scored again.
    pub head_start: [i16; 2],
}

impl Recipe<'_> {
    /// What the recipes for one team's network have in common.
    pub const TUNING: Self = Self {
        trees: &[],
        pace: Pace::USUAL,
        easy_examples: 20_000,
        redraws: &[12],
        audience: None,
        head_start: [0, 48],
    };
}

/// Is called after each round that has been fitted, from any thread.
pub type Progress<'a> = &'a (dyn Fn() + Sync);

/// Adds trees to each round of a model, and calls `progress` after each round.
pub(super) fn fit(mut views: Vec<View>, base: &Model, recipe: Recipe, progress: Progress) -> Result<Model, ModelError> {
    let rule =
        Rule { notable: NOTABLE_LEVEL_IN_TRAINING, version: base.version(), suspects_round: Some(base.rounds()) };
    let has_fields = views.iter().any(|view| view.network.activities() > 0);
    let audience = recipe.audience.unwrap_or(if has_fields { Audience::Everyone } else { Audience::WithoutFields });
    let mut rounds = Vec::new();
    for round in 1..=base.rounds() {
        let scope = if round < base.rounds() { recipe.pace.scope } else { recipe.pace.scope.in_last_round() };
        let pace = Pace { scope, ..recipe.pace };
        let is_allowed = Vec::from_iter(features::names().iter().map(|it| scope.allows(it)));
        let mut trees = base.trees(round).to_vec();
        let (had, added) = (trees.len(), recipe.trees[round.min(recipe.trees.len()) - 1]);
        for count in recipe.redraws.iter().copied().filter(|&count| count < added).chain((added > 0).then_some(added)) {
            let examples = examples(&views, round, rule, &Forest::new(trees.clone()), audience, recipe.easy_examples);
            if examples.iter().filter(|it| it.label.suggests_fraud()).count() >= FRAUD_MIN {
                boosting::boost(examples, &mut trees, had + count, pace, audience, &is_allowed);
            }
        }
        if round < base.rounds() {
            if let Some(last) = trees[had..].last_mut() {
                last.leaves = last.leaves.map(|points| points + recipe.head_start[usize::from(has_fields)]);
            }
            views.par_iter_mut().for_each(|view| drop(view.network.advance(round, rule, &trees, &mut view.standings)));
        }
        rounds.push(trees);
        progress();
    }
    Ok(Model::new(base.version(), rounds)?.with_costly(base.costly().clone()))
}

/// A sample of those whom a round scores. The more that the trees so far get one wrong, the likelier it is to be drawn.
fn examples(
    views: &[View],
    round: usize,
    rule: Rule,
    forest: &Forest,
    audience: Audience,
    easy_examples: usize,
) -> Vec<Example> {
    let easy_share = easy_examples as f32 / views.iter().map(|view| view.standings.len()).sum::<usize>() as f32;
    let example = |number: usize, view: &View, subscriber: usize| {
        let label = (view.label)(subscriber)?;
        let features = view.network.features(round, rule, subscriber, &view.standings);
        let features = features.filter(|it| audience.includes(features::has_fields(it)))?;
        let points = forest.points(&features);
        let share = (label.interest(points) / ERROR_ALWAYS_DRAWN).max(easy_share).min(1.0);
        let draw =
            mix_all([number, round, forest.trees().len(), subscriber].map(|it| it as u64)) as f32 / u64::MAX as f32;
        (draw <= share).then_some(Example { features, label: Label { weight: label.weight / share, ..label }, points })
    };
    let of_view = |(number, view): (usize, &View)| {
        let subscribers = (0..view.standings.len()).into_par_iter().with_min_len(TASK_MIN);
        subscribers.filter_map(|subscriber| example(number, view, subscriber)).collect::<Vec<_>>()
    };
    views.par_iter().enumerate().flat_map_iter(of_view).collect()
}
