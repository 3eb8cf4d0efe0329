//! A model, and its file.

use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_model::VertexId;
use tidewater_programs::{Prefixes, TriangleLimit};

use crate::examples::Examples;
use crate::features::{self, CONTACT_FEATURES, FEATURES, Features};
use crate::fields::SHARED_FEATURES;
use crate::forest::{self, Audience, DEPTH, Forest, LEAVES, Split, Tree};

/// The size of the largest file that can be a model.
pub const MODEL_BYTES_MAX: usize = 1 << 20;
const ROUNDS_MAX: usize = 8;
pub(crate) const TREES_MAX: usize = 256;
/// The digests of the models that earlier releases came with, which clusters go on running. They saw no real number.
const RELEASED_MODELS: [&str; 3] = [
    "bebfba96210daf5dad0ff69a7639a2eb62dd06f690095da4e74b449a3bf72856",
    "21e74a0648b3cc8819aa4eccf4b4b4950230265c44fccaf11818610a46036dd2",
    "7953de02dd05a3fc3b0d37428c556df0945ddba4b09ce84236c383ef85b0a2dc",
];

/// It covers the meaning of the features and the rule for who is scored, as well as the form of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Version {
    /// Hubs are not scored.
    Three = 3,
    /// Hubs are scored by their [stand-ins](crate::stand_in), counts of those called are capped, and trees may ask
    /// about [fields](crate::fields). A subscriber is busy by its callers, more than by those whom it called.
    Four = 4,
    /// The same scores. A [bridge](crate::program) passes labels between the suspects around it.
    Five = 5,
}

impl Version {
    #[inline]
    pub fn scores_hubs(self) -> bool {
        self != Self::Three
    }

    #[inline]
    pub fn has_bridges(self) -> bool {
        self == Self::Five
    }

    /// Who is busy, and so in no triangle.
    #[inline]
    pub fn triangle_limit(self) -> TriangleLimit {
        match self {
            Self::Three => TriangleLimit::Neighbours,
            Self::Four | Self::Five => TriangleLimit::Callers,
        }
    }

    /// What trees of this version see of the features that were counted.
    #[inline]
    pub fn seen(self, features: Features) -> Features {
        match self {
            Self::Three => features,
            Self::Four | Self::Five => features::with_reach_capped(features),
        }
    }
}

/// The trees of every round. Its size is bounded, and so therefore is the work of scoring a subscriber.
///
/// ```
/// use tidewater_suspicion::Model;
///
/// let model = Model::built_in();
/// assert_eq!(Model::decode(model.encode().as_bytes())?.digest(), model.digest());
///
/// let refusal = Model::decode(br#"{"version": 4, "rounds": []}"#).unwrap_err();
/// assert_eq!(refusal.to_string(), "it has 0 rounds, and a model has from 1 to 8");
/// # Ok::<(), tidewater_suspicion::ModelError>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Model {
    version: Version,
    /// The ranges of numbers that are costly to call.
    costly: Prefixes,
    /// The fraud that it was trained on, if its file says. No score depends on it.
    examples: Option<Examples>,
    rounds: Vec<Forest>,
    reads_fields: bool,
    reads_shared_handsets: bool,
}

/// Why a file is not a model.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ModelError {
    #[error("it is larger than a model may be, which is {MODEL_BYTES_MAX} bytes")]
    Bytes,
    #[error("it is not a model: {0}")]
    Malformed(serde_json::Error),
    #[error("it is a model of version {0}, and this binary reads versions 3 to 5")]
    Version(u32),
    #[error("it has {0} rounds, and a model has from 1 to {ROUNDS_MAX}")]
    Rounds(usize),
    #[error("a round has {0} trees for one subscriber, and may have at most {TREES_MAX}")]
    Trees(usize),
    #[error("there is no feature {0:?}")]
    Feature(String),
    #[error("its trees depend on the fields of calls, which needs version 4 or later")]
    Fields,
    #[error("its `costly` cannot be read: {0}")]
    Costly(String),
}

#[derive(Deserialize)]
struct Header {
    version: u32,
}

#[derive(Deserialize)]
struct Body {
    #[serde(default)]
    costly: String,
    examples: Option<Examples>,
    rounds: Vec<Vec<WrittenTree>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenTree {
    /// Whether it is only for the subscribers with an activity, or only for those without.
    #[serde(skip_serializing_if = "Option::is_none")]
    fields: Option<bool>,
    splits: [(String, u8); DEPTH],
    leaves: [i16; LEAVES],
}

impl Model {
    /// The model that ships. `examples/default_model.rs` makes it.
    pub fn built_in() -> Self {
        static MODEL: LazyLock<Model> = LazyLock::new(|| {
            Model::decode(include_bytes!("../default-model.json")).expect("the built-in model is well formed")
        });
        MODEL.clone()
    }

    pub(crate) fn new(version: Version, rounds: Vec<Vec<Tree>>) -> Result<Self, ModelError> {
        if !(1..=ROUNDS_MAX).contains(&rounds.len()) {
            return Err(ModelError::Rounds(rounds.len()));
        }
        let asked =
            |trees: &Vec<Tree>| [false, true].map(|has| trees.iter().filter(|it| it.audience.includes(has)).count());
        if let Some(trees) = rounds.iter().flat_map(asked).find(|&trees| trees > TREES_MAX) {
            return Err(ModelError::Trees(trees));
        }
        let trees = || rounds.iter().flatten();
        let asks_from = |first: usize| trees().flat_map(|tree| tree.splits).any(|it| usize::from(it.feature) >= first);
        Ok(Self {
            version,
            costly: Prefixes::default(),
            examples: None,
            reads_fields: asks_from(CONTACT_FEATURES) || trees().any(|tree| tree.audience != Audience::Everyone),
            reads_shared_handsets: asks_from(FEATURES - SHARED_FEATURES),
            rounds: rounds.into_iter().map(Forest::new).collect(),
        })
    }

    /// The same trees, for which these ranges of numbers are the costly ones.
    pub fn with_costly(self, costly: Prefixes) -> Self {
        Self { costly, ..self }
    }

    /// The same trees, whose file says that they have learned to find these numbers.
    pub fn with_examples(self, fraud: &[VertexId]) -> Self {
        Self { examples: Some(Examples::new(fraud)), ..self }
    }

    /// `None` for a trained model whose file does not say what it learned from.
    pub(crate) fn examples(&self) -> Option<Examples> {
        let is_built_in = || *self == Self::built_in() || RELEASED_MODELS.contains(&self.digest().as_str());
        self.examples.clone().or_else(|| is_built_in().then(|| Examples::new(&[])))
    }

    /// The ranges of numbers that it takes to be costly to call.
    #[inline]
    pub fn costly(&self) -> &Prefixes {
        &self.costly
    }

    /// Whether any score depends on the fields of calls.
    #[inline]
    pub fn reads_fields(&self) -> bool {
        self.reads_fields
    }

    /// Whether any tree asks about shared handsets.
    #[inline]
    pub fn reads_shared_handsets(&self) -> bool {
        self.reads_shared_handsets
    }

    /// Reads a file's bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self, ModelError> {
        if bytes.len() > MODEL_BYTES_MAX {
            return Err(ModelError::Bytes);
        }
        let Header { version } = serde_json::from_slice(bytes).map_err(ModelError::Malformed)?;
        let version = match version {
            3 => Version::Three,
            4 => Version::Four,
            5 => Version::Five,
            other => return Err(ModelError::Version(other)),
        };
        let Body { costly, examples, rounds } = serde_json::from_slice(bytes).map_err(ModelError::Malformed)?;
        let names = features::names();
        let tree = |written: WrittenTree| {
            let mut splits = [Split::default(); DEPTH];
            for (split, (name, threshold)) in splits.iter_mut().zip(written.splits) {
                let feature = names.iter().position(|known| *known == name).ok_or(ModelError::Feature(name))?;
                *split = Split { feature: feature as u8, threshold };
            }
            let audience = match written.fields {
                None => Audience::Everyone,
                Some(true) => Audience::WithFields,
                Some(false) => Audience::WithoutFields,
            };
            Ok(Tree { audience, splits, leaves: written.leaves })
        };
        let rounds = rounds.into_iter().map(|trees| trees.into_iter().map(tree).collect());
        let model = Self::new(version, rounds.collect::<Result<_, _>>()?)?;
        if model.reads_fields && version == Version::Three {
            return Err(ModelError::Fields);
        }
        Ok(Self { examples, ..model }.with_costly(costly.parse().map_err(ModelError::Costly)?))
    }

    /// The file: JSON, with a line for each tree.
    pub fn encode(&self) -> String {
        let names = features::names();
        let line = |tree: &Tree| {
            let splits = tree.splits.map(|split| (names[usize::from(split.feature)].clone(), split.threshold));
            let fields = (tree.audience != Audience::Everyone).then_some(tree.audience == Audience::WithFields);
            serde_json::to_string(&WrittenTree { fields, splits, leaves: tree.leaves }).expect("a tree is plain data")
        };
        let round = |trees: &[Tree]| format!("[\n{}\n]", trees.iter().map(line).collect::<Vec<_>>().join(",\n"));
        let rounds: Vec<_> = self.rounds.iter().map(Forest::trees).map(round).collect();
        let costly =
            if self.costly == Prefixes::default() { String::new() } else { format!("\"costly\":\"{}\",", self.costly) };
        let examples = self.examples.as_ref().map(|it| serde_json::to_string(it).expect("a filter is plain data"));
        let examples = examples.map(|text| format!(",\n\"examples\":{text}")).unwrap_or_default();
        format!("{{\"version\":{},{costly}\"rounds\":[{}]{examples}}}\n", self.version as u32, rounds.join(","))
    }

    /// The SHA-256 of [`Model::encode`], in hexadecimal. It does not depend on how a file was laid out.
    pub fn digest(&self) -> String {
        hex::encode(Sha256::digest(self.encode()))
    }

    /// Whether it scores subscribers with over 1,024 contacts. Models of version 3 do not.
    #[inline]
    pub fn scores_hubs(&self) -> bool {
        self.version.scores_hubs()
    }

    #[inline]
    pub(crate) fn version(&self) -> Version {
        self.version
    }

    /// The same trees under another version.
    pub(crate) fn issued_as(self, version: Version) -> Self {
        Self { version, ..self }
    }

    /// How many rounds it has.
    pub fn rounds(&self) -> usize {
        self.rounds.len()
    }

    /// How many trees each round has.
    pub fn trees_by_round(&self) -> impl Iterator<Item = usize> {
        self.rounds.iter().map(|forest| forest.trees().len())
    }

    /// Rounds count from 1.
    #[inline]
    pub(crate) fn trees(&self, round: usize) -> &[Tree] {
        self.rounds[round - 1].trees()
    }

    /// The score that a round gives for these features.
    #[inline]
    pub(crate) fn score(&self, round: usize, features: &Features) -> u16 {
        forest::score(self.rounds[round - 1].points(features))
    }
}

impl FromStr for Model {
    type Err = ModelError;

    fn from_str(file: &str) -> Result<Self, ModelError> {
        Self::decode(file.as_bytes())
    }
}

impl fmt::Display for Model {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.encode())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_no_model_is_refused_with_the_reason() {
        let refusal = |text: String| Model::decode(text.as_bytes()).unwrap_err();
        let tree = Tree { audience: Audience::Everyone, splits: Default::default(), leaves: [7; LEAVES] };
        let file = |rounds, trees| {
            let sound = Model::new(Version::Four, vec![Vec::new()]).unwrap();
            Model { rounds: vec![Forest::new(vec![tree.clone(); trees]); rounds], ..sound }.encode()
        };
        assert!(Model::decode(file(ROUNDS_MAX, TREES_MAX).as_bytes()).is_ok());

        assert!(matches!(refusal(file(ROUNDS_MAX + 1, 1)), ModelError::Rounds(9)));
        assert!(matches!(refusal(file(1, TREES_MAX + 1)), ModelError::Trees(257)));
        assert!(matches!(refusal(file(1, 1) + &" ".repeat(MODEL_BYTES_MAX)), ModelError::Bytes));
        assert!(matches!(refusal(r#"{"version": 1, "rounds": 3}"#.into()), ModelError::Version(1)));
        assert!(matches!(refusal(file(1, 1).replace("all.contacts", "age")), ModelError::Feature(_)));
        assert!(matches!(
            refusal(file(1, 1).replace("all.contacts", "texts").replace(":4,", ":3,")),
            ModelError::Fields
        ));
        assert!(matches!(refusal(file(1, 1).replace(":4,", r#":4,"costly":"00881","#)), ModelError::Costly(_)));
        assert!(matches!(refusal(file(1, 1).replacen("7,", "", 1)), ModelError::Malformed(_)));
        assert!(matches!(refusal(file(1, 1).replacen("7,", "40000,", 1)), ModelError::Malformed(_)));
    }
}
