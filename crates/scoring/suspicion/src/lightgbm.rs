//! Making a model of LightGBM's text files, one for each round.
//!
//! Features are bytes, so every threshold carries over exactly. A leaf is then a few answers and a value, and leaves
//! that ask five questions between them share one oblivious tree. The only error is that of rounding to whole points.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use crate::features::{self, FEATURES};
use crate::forest::{Audience, DEPTH, LEAVES, NO_SPLIT, Split, Tree};
use crate::model::{TREES_MAX, Version};
use crate::standing::POINTS_PER_LOG_ODDS;
use crate::{Model, ModelError};

/// The size of the largest file that is read. One that fits into a round is far smaller.
pub const LIGHTGBM_BYTES_MAX: usize = 16 << 20;
/// Only the last round sees these.
const OF_LAST_ROUND: [&str; 2] = ["handset_suspects", "handset_suspect_share"];

/// Why a file cannot become a round.
#[derive(Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ImportError {
    #[error("it is not LightGBM's text file, which `Booster.save_model` writes")]
    Foreign,
    #[error("it is cut short or damaged: {0}")]
    Damaged(String),
    #[error("its objective is {0:?}, and a score needs log odds; fit it with `binary` or `cross_entropy`")]
    Objective(String),
    #[error("it has {0}, which the score cannot run; fit it without")]
    Unsupported(&'static str),
    #[error("it asks about {0:?}, which is no feature; fit it on the named columns of `tidewater export features`")]
    Feature(String),
    #[error("it divides {0:?} at {1}, and that is a byte; fit it on the values as they were exported")]
    Threshold(String, f64),
    #[error("it asks about {0:?}, which is always 0 in its round; check the order of the files, or drop that column")]
    Round(String),
    #[error("a tree asks more than {DEPTH} questions; fit it with max_depth={DEPTH}")]
    Depth,
    #[error(
        "it needs more than the {TREES_MAX} trees of a round; fit fewer trees, or keep num_leaves to 6, which needs one each"
    )]
    Size,
    #[error("a leaf is worth more than {} points", i16::MAX)]
    Leaf,
}

/// One file's trees, as a cluster runs them.
#[derive(Clone, Debug)]
pub struct ImportedRound {
    trees: Vec<Tree>,
    /// How many trees the file has.
    pub trees_read: usize,
    /// By about how many points the sum differs from LightGBM's, if each leaf is as likely as another.
    pub usual_error: f64,
    /// It never differs by more.
    pub error_max: f64,
}

/// Whether each of some features is above a threshold.
type Answers = BTreeMap<(u8, u8), bool>;

/// These answers and one more, with only the narrowest bound on each side of a feature. `None` if no subscriber gives
/// them all: LightGBM also parts missing values from the rest, and values that lie between the same two bytes.
fn narrowed(answers: &Answers, feature: u8, threshold: u8, is_above: bool) -> Option<Answers> {
    let bound = |side| answers.iter().find(|it| it.0.0 == feature && *it.1 == side).map(|it| it.0.1);
    let is_past = |bound: u8| if is_above { threshold >= bound } else { threshold <= bound };
    if bound(!is_above).is_some_and(is_past) {
        return None;
    }
    let mut answers = answers.clone();
    if bound(is_above).is_none_or(is_past) {
        answers.retain(|&(other, _), &mut answer| (other, answer) != (feature, is_above));
        answers.insert((feature, threshold), is_above);
    }
    Some(answers)
}

/// The leaves that share an oblivious tree, each with its points.
#[derive(Default)]
struct Part {
    questions: BTreeSet<(u8, u8)>,
    leaves: Vec<(Answers, f64)>,
}

/// The lines of the form `key=value` in a file's header, or in one of its trees.
struct Section<'a>(BTreeMap<&'a str, &'a str>);

impl<'a> Section<'a> {
    fn new(text: &'a str) -> Self {
        Self(text.lines().map(|line| line.split_once('=').unwrap_or((line, ""))).collect())
    }

    fn list<T: FromStr>(&self, key: &str) -> Result<Vec<T>, ImportError> {
        let values = self.0.get(key).and_then(|it| it.split_whitespace().map(|it| it.parse().ok()).collect());
        values.ok_or_else(|| ImportError::Damaged(format!("`{key}` cannot be read")))
    }

    fn is_set(&self, key: &str) -> bool {
        self.0.get(key).is_some_and(|&value| value != "0")
    }

    /// What a header's trees must be multiplied by to give log odds.
    fn scale(&self) -> Result<f64, ImportError> {
        let objective = self.0.get("objective").copied().unwrap_or("custom");
        match objective.strip_prefix("binary sigmoid:").map(str::parse) {
            Some(Ok(scale)) => Ok(scale),
            _ if objective == "cross_entropy" => Ok(1.0),
            _ => Err(ImportError::Objective(objective.into())),
        }
    }

    /// A tree's leaves. `feature` finds the one that a column has.
    fn leaves(
        &self,
        feature: impl Fn(usize) -> Result<(u8, String), ImportError>,
    ) -> Result<Vec<(Answers, f64)>, ImportError> {
        for (key, what) in [("num_cat", "categorical features"), ("is_linear", "linear trees")] {
            if self.is_set(key) {
                return Err(ImportError::Unsupported(what));
            }
        }
        let values: Vec<f64> = self.list("leaf_value")?;
        let (columns, thresholds) = (self.list::<usize>("split_feature")?, self.list::<f64>("threshold")?);
        let (kinds, children) =
            (self.list::<u8>("decision_type")?, [self.list("left_child")?, self.list("right_child")?]);
        let lengths = [columns.len(), thresholds.len(), kinds.len(), children[0].len(), children[1].len()];
        let damaged = || ImportError::Damaged("a tree's nodes do not fit together".into());
        if lengths.iter().any(|length| length + 1 != values.len()) {
            return Err(damaged());
        }
        let (mut leaves, mut reached) = (Vec::new(), BTreeSet::new());
        // The leaf `n` is called `!n`.
        let mut waiting = vec![(if columns.is_empty() { !0_isize } else { 0 }, Answers::new())];
        while let Some((node, answers)) = waiting.pop() {
            if !reached.insert(node) || node >= columns.len() as isize {
                return Err(damaged());
            }
            let Ok(node) = usize::try_from(node) else {
                leaves.push((answers, *values.get(!node as usize).ok_or_else(damaged)?));
                continue;
            };
            if kinds[node] >> 2 & 3 == 1 {
                return Err(ImportError::Unsupported("zero_as_missing"));
            }
            let (feature, name) = feature(columns[node])?;
            if !(0.0..255.0).contains(&thresholds[node]) {
                return Err(ImportError::Threshold(name, thresholds[node]));
            }
            let threshold = thresholds[node] as u8;
            for (is_above, children) in [false, true].into_iter().zip(&children) {
                let Some(answers) = narrowed(&answers, feature, threshold, is_above) else { continue };
                if answers.len() > DEPTH {
                    return Err(ImportError::Depth);
                }
                waiting.push((children[node], answers));
            }
        }
        Ok(leaves)
    }
}

impl Part {
    fn questions_with(&self, answers: &Answers) -> usize {
        self.questions.len() + answers.keys().filter(|it| !self.questions.contains(it)).count()
    }

    /// The tree, and by how much each of its leaves was rounded.
    fn tree(&self) -> Result<(Tree, [f64; LEAVES]), ImportError> {
        let exact: [f64; LEAVES] = std::array::from_fn(|leaf| {
            let is_above =
                |asked| self.questions.iter().position(|it| it == asked).map(|at| leaf >> (DEPTH - 1 - at) & 1);
            let reached = self
                .leaves
                .iter()
                .filter(|it| it.0.iter().all(|(asked, &answer)| is_above(asked) == Some(answer.into())));
            reached.map(|(_, points)| points).sum()
        });
        if !exact.iter().all(|points| points.abs() <= f64::from(i16::MAX)) {
            return Err(ImportError::Leaf);
        }
        let mut splits = [NO_SPLIT; DEPTH];
        for (split, &(feature, threshold)) in splits.iter_mut().zip(&self.questions) {
            *split = Split { feature, threshold };
        }
        let tree = Tree { audience: Audience::Everyone, splits, leaves: exact.map(|points| points.round() as i16) };
        Ok((tree, exact.map(|points| (points - points.round()).abs())))
    }
}

impl ImportedRound {
    /// Reads the file for one of so many rounds, which count from 1.
    pub fn from_lightgbm(text: &str, round: usize, rounds: usize) -> Result<Self, ImportError> {
        if text.lines().next() != Some("tree") {
            return Err(ImportError::Foreign);
        }
        let unfinished = || ImportError::Damaged("its trees do not end".into());
        let mut sections =
            text.split_once("\nend of trees").ok_or_else(unfinished)?.0.split("\nTree=").map(Section::new);
        let header = sections.next().ok_or_else(unfinished)?;
        let scale = header.scale()? * f64::from(POINTS_PER_LOG_ODDS);
        if header.is_set("average_output") {
            return Err(ImportError::Unsupported("a random forest's average"));
        }
        let (columns, names) = (header.list::<String>("feature_names")?, features::names());
        let feature = |column: usize| {
            let name = columns.get(column).ok_or_else(|| ImportError::Damaged("a feature has no name".into()))?;
            let feature = names.iter().position(|it| it == name).ok_or_else(|| ImportError::Feature(name.clone()))?;
            let needs_levels = name != "unsuspected" && (name.contains("level") || name.contains("suspect"));
            if round == 1 && needs_levels || round < rounds && OF_LAST_ROUND.contains(&name.as_str()) {
                return Err(ImportError::Round(name.clone()));
            }
            const { assert!(FEATURES <= 1 << u8::BITS) };
            Ok((feature as u8, name.clone()))
        };

        let (mut parts, mut trees_read) = (Vec::<Part>::new(), 0);
        for section in sections {
            let mut leaves = section.leaves(feature)?;
            leaves.sort_by_key(|(answers, _)| DEPTH - answers.len());
            for (answers, value) in leaves {
                let with_room = (0..parts.len()).rev().filter(|&it| parts[it].questions_with(&answers) <= DEPTH);
                // Its own tree's parts come first, so that a tree with five questions takes no more than one.
                let known = with_room.min_by_key(|&it| parts[it].questions_with(&answers) - parts[it].questions.len());
                let at = known.unwrap_or(parts.len());
                if at == TREES_MAX {
                    return Err(ImportError::Size);
                }
                parts.resize_with(parts.len().max(at + 1), Part::default);
                parts[at].questions.extend(answers.keys());
                parts[at].leaves.push((answers, scale * value));
            }
            trees_read += 1;
        }
        if trees_read == 0 || header.list::<usize>("tree_sizes").is_ok_and(|sizes| sizes.len() != trees_read) {
            return Err(ImportError::Damaged("some trees are missing".into()));
        }
        let (trees, errors): (Vec<_>, Vec<_>) = parts.iter().map(Part::tree).collect::<Result<_, _>>()?;
        let variance = errors.as_flattened().iter().map(|error| error * error).sum::<f64>() / LEAVES as f64;
        let error_max = errors.iter().map(|errors| errors.iter().copied().fold(0.0, f64::max)).sum();
        Ok(Self { trees, trees_read, usual_error: variance.sqrt(), error_max })
    }

    /// How many oblivious trees it has become.
    pub fn trees(&self) -> usize {
        self.trees.len()
    }
}

impl Model {
    /// A model with these rounds, and with the built-in one's costly ranges.
    pub fn imported(rounds: &[ImportedRound]) -> Result<Self, ModelError> {
        let model = Self::new(Version::Five, rounds.iter().map(|round| round.trees.clone()).collect())?;
        Ok(model.with_costly(Self::built_in().costly().clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::forest;

    /// LightGBM wrote these. `tests/lightgbm/make.py` tells how.
    const FILE: &str = include_str!("../tests/lightgbm/model.txt");
    const PREDICTIONS: &str = include_str!("../tests/lightgbm/predictions.csv");

    #[test]
    fn the_points_are_lightgbms_within_the_error_that_is_reported() {
        let round = ImportedRound::from_lightgbm(FILE, 2, 2).unwrap();
        assert!(round.trees() > round.trees_read && round.usual_error < round.error_max, "{round:?}");
        let mut rows = PREDICTIONS.lines().map(|line| line.split(','));
        let columns = Vec::from_iter(rows.next().unwrap().skip(1));
        let places =
            Vec::from_iter(columns.iter().map(|&it| features::names().iter().position(|name| name == it).unwrap()));
        for mut row in rows {
            let expected = 80.0 * row.next().unwrap().parse::<f64>().unwrap();
            let mut features = [0; FEATURES];
            places.iter().zip(row).for_each(|(&place, value)| features[place] = value.parse().unwrap());
            let error = (f64::from(forest::points(&round.trees, &features)) - expected).abs();
            assert!(error <= round.error_max.min(4.0 * round.usual_error), "{error} for {expected}");
        }
    }

    #[test]
    fn what_cannot_be_run_is_refused_with_the_reason() {
        let refusal = |from: &str, to: &str| {
            assert!(FILE.contains(from), "{from}");
            ImportedRound::from_lightgbm(&FILE.replacen(from, to, 1), 2, 2).unwrap_err()
        };
        assert_eq!(refusal("tree\n", "{\n"), ImportError::Foreign);
        assert_eq!(refusal("binary sigmoid:1", "regression"), ImportError::Objective("regression".into()));
        assert_eq!(refusal("num_cat=0", "num_cat=1"), ImportError::Unsupported("categorical features"));
        assert_eq!(refusal("is_linear=0", "is_linear=1"), ImportError::Unsupported("linear trees"));
        assert_eq!(refusal("decision_type=2", "decision_type=6"), ImportError::Unsupported("zero_as_missing"));
        assert_eq!(refusal("=all.contacts", "=Column_0"), ImportError::Feature("Column_0".into()));
        assert!(matches!(refusal("threshold=", "threshold=999"), ImportError::Threshold(..)));
        assert!(matches!(refusal("left_child=", "left_child=9"), ImportError::Damaged(_)));
        assert!(matches!(refusal("end of trees", ""), ImportError::Damaged(_)));
        assert_eq!(ImportedRound::from_lightgbm(FILE, 1, 1).unwrap_err(), ImportError::Round("level".into()));
    }

    #[test]
    fn a_leaf_that_only_a_fraction_can_reach_counts_for_nobody() {
        // Oversampling makes rows between the exported ones, so that two thresholds can lie between the same bytes.
        for (thresholds, children) in [("3.2 3.7", "-1 -2\nright_child=1 -3"), ("3.7 3.2", "1 -1\nright_child=-3 -2")] {
            let file = format!(
                "tree\nobjective=cross_entropy\nfeature_names=all.contacts\nTree=0\nsplit_feature=0 0\n\
                 threshold={thresholds}\ndecision_type=2 2\nleft_child={children}\nleaf_value=1 2 4\nend of trees"
            );
            let round = ImportedRound::from_lightgbm(&file, 1, 1).unwrap();
            assert_eq!([3, 4].map(|contacts| forest::points(&round.trees, &[contacts; FEATURES])), [80, 320]);
        }
    }

    #[test]
    fn every_subscriber_reaches_one_leaf_whichever_threshold_is_asked_first() {
        for (first, second, is_right) in (0..18_u8).map(|it| (2 + it % 3, 2 + it / 3 % 3, it >= 9)) {
            let children = if is_right { "-1 -2\nright_child=1 -3" } else { "1 -2\nright_child=-1 -3" };
            let file = format!(
                "tree\nobjective=cross_entropy\nfeature_names=all.contacts\nTree=0\nsplit_feature=0 0\n\
                 threshold={first}.5 {second}.5\ndecision_type=2 2\nleft_child={children}\nleaf_value=1 2 4\nend of trees"
            );
            let round = ImportedRound::from_lightgbm(&file, 1, 1).unwrap();
            for contacts in 0..8 {
                let deeper = if contacts > second { 320 } else { 160 };
                let expected = if (contacts > first) == is_right { deeper } else { 80 };
                assert_eq!(forest::points(&round.trees, &[contacts; FEATURES]), expected, "{contacts} in {file}");
            }
        }
    }

    #[test]
    fn no_missing_line_makes_it_panic() {
        let lines = Vec::from_iter(FILE.lines());
        let without = |at: usize| [&lines[..at], &lines[at + 1..]].concat().join("\n");
        let refused = (0..lines.len()).filter(|&at| ImportedRound::from_lightgbm(&without(at), 2, 2).is_err());
        assert!(refused.count() >= 6 * FILE.matches("\nTree=").count());
    }
}
