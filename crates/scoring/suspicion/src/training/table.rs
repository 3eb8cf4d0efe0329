//! The features of one round, for those who fit their own trees.

use tidewater_model::VertexId;

use super::Evidence;
use crate::Model;
use crate::features::{self, FEATURES};
use crate::model::Version;
use crate::network::Rule;
use crate::standing::NOTABLE_LEVEL;

/// A subscriber that a round scores.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FeatureRow {
    /// Who it is.
    pub id: VertexId,
    /// How many subscribers it stands for.
    pub weight: f32,
    /// Whether it has a flag, hidden or not.
    pub is_flagged: bool,
    /// A cleared number has the features that it would have without its mark.
    pub is_cleared: bool,
    /// In the order of [`FeatureRow::names`].
    pub features: [u8; FEATURES],
}

impl FeatureRow {
    /// What model files call the features.
    pub fn names() -> Vec<String> {
        features::names()
    }
}

impl Evidence {
    /// What a model's last round would see if it came after the first `rounds` of `earlier`, which must have so many.
    pub fn feature_rows(&self, earlier: &Model, rounds: usize, hides_flags: bool) -> impl Iterator<Item = FeatureRow> {
        let (network, round) = (&self.network, rounds + 1);
        let rule = Rule { notable: NOTABLE_LEVEL, version: Version::Four, suspects_round: Some(round) };
        let mut standings = network.standings(|_| hides_flags);
        for round in 1..=rounds {
            network.advance(round, rule, earlier.trees(round), &mut standings);
            // On a cluster, a cleared number shows level 0.
            let cleared = standings.iter_mut().enumerate().filter(|&(it, _)| round < rounds && network.is_cleared(it));
            cleared.for_each(|(_, standing)| *standing = standing.at_level(0));
        }
        let cleared =
            Vec::from_iter((0..standings.len()).filter(|&it| network.is_cleared(it)).map(|it| (it, standings[it])));
        cleared.iter().for_each(|&(it, standing)| standings[it] = standing.at_level(0));
        (0..standings.len()).filter_map(move |it| {
            let weight = self.weight(it)?;
            let shown = standings[it];
            if let Ok(at) = cleared.binary_search_by_key(&it, |&(it, _)| it) {
                standings[it] = cleared[at].1;
            }
            let features = network.features(round, rule, it, &standings);
            standings[it] = shown;
            let (is_flagged, is_cleared) = (network.is_flagged(it), network.is_cleared(it));
            Some(FeatureRow { id: network.ids()[it], weight, is_flagged, is_cleared, features: features? })
        })
    }
}
