//! Fitting a model to networks whose fraud is known.
//!
//! Rounds are fitted in order, each to the levels that the rounds before it really give.

mod boosting;
mod labelled;
mod quality;

use rayon::prelude::*;
use tidewater_model::hash::mix;

use self::boosting::Example;
pub use self::labelled::Labelled;
pub use self::quality::{Quality, Recall};
use crate::features::Features;
use crate::standing::Standing;
use crate::{Model, ModelError};

/// Of the honest subscribers that look ordinary, about so many stand for the rest in each round.
const ORDINARY_EXAMPLES: usize = 200_000;

/// How much to train.
#[derive(Clone, Copy, Debug)]
pub struct Size<'a> {
    /// How many trees each round has.
    pub trees: &'a [usize],
    /// A model whose trees begin each round, as far as they go.
    pub base: Option<&'a Model>,
    /// Whether to leave out the outcomes that [`Labelled::held_out_quality`] judges by.
    pub holds_out: bool,
}

/// Fits a model, and calls `progress` after each new tree. The same arguments give the same model on any machine.
///
/// ```
/// use tidewater_suspicion::{Labelled, Network, Size, train};
/// use tidewater_workload::{Model, Share, World};
///
/// let world = World::new(Model::new(60_000, 1))?;
/// let network = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]);
/// let networks = [Labelled::new(network, |id| world.ring_of(id).is_some())];
/// let model = train(&networks, Size { trees: &[12, 12], base: None, holds_out: true }, || {})?;
/// assert!(networks[0].held_out_quality(&model).with_flag.found > Some(0.5));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn train(networks: &[Labelled], size: Size, mut progress: impl FnMut()) -> Result<Model, ModelError> {
    // Each network is seen twice, once without its true flags, so that every ring is an example of an unflagged one.
    let both =
        |labelled: &Labelled| [labelled.network.first_standings().to_vec(), labelled.standings_without_true_flags()];
    let mut views: Vec<_> =
        networks.iter().flat_map(|labelled| both(labelled).map(|standings| (labelled, standings))).collect();
    let mut rounds = Vec::new();
    for (round, &count) in (1..).zip(size.trees) {
        let examples = examples(&views, round, size.holds_out);
        let mut trees =
            size.base.filter(|base| round <= base.rounds()).map_or(Vec::new(), |it| it.trees(round).to_vec());
        boosting::boost(&examples, &mut trees, count, &mut progress);
        views.par_iter_mut().for_each(|(labelled, standings)| drop(labelled.network.advance(round, &trees, standings)));
        rounds.push(trees);
    }
    Model::new(rounds)
}

/// All the fraud that a round scores, and a sample of the rest in which the unusual are more likely to be.
fn examples(views: &[(&Labelled, Vec<Standing>)], round: usize, holds_out: bool) -> Vec<Example> {
    let subscribers: usize = views.iter().map(|(_, standings)| standings.len()).sum();
    let sparsest = subscribers.div_ceil(ORDINARY_EXAMPLES) as u64;
    let of_view = |(view, (labelled, standings)): (usize, &(&Labelled, Vec<Standing>))| {
        let example = |subscriber: usize| {
            let truth = labelled.truths[subscriber];
            let features = labelled
                .network
                .features(round, subscriber, standings)
                .filter(|_| !(holds_out && truth.is_held_out))?;
            let one_in = if truth.is_fraud { 1 } else { sparsest.div_ceil(interest(standings[subscriber], &features)) };
            let is_drawn = mix(mix((view << 8 | round) as u64) ^ subscriber as u64).is_multiple_of(one_in);
            is_drawn.then_some(Example { features, is_fraud: truth.is_fraud, weight: one_in as f32 })
        };
        (0..standings.len()).into_par_iter().filter_map(example).collect::<Vec<_>>()
    };
    views.par_iter().enumerate().flat_map(of_view).collect()
}

/// How many times more often than the ordinary an honest subscriber is drawn. Most false alarms are already under
/// suspicion, or have many contacts, or many in common with those.
fn interest(own: Standing, features: &Features) -> u64 {
    let [contacts, _, _, tight] = std::array::from_fn(|kind| u64::from(features[kind]));
    (4 * u64::from(own.level()).pow(2)).max(contacts / 8 + tight / 2).max(16 * u64::from(own.is_flagged())).max(1)
}
