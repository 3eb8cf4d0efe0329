//! Deciding whether the cluster's store holds an object, from what a few nodes see in theirs.
//!
//! The cluster's store is the one that most voters use, provided that no other holds a newer checkpoint. Where the
//! two disagree, nothing counts as saved.

use serde::{Deserialize, Serialize};
use tidewater_host::Store;

/// What a voter is asked to look for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Search {
    pub key: String,
    pub checkpoint_keys: Vec<String>,
}

/// What it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Finding {
    pub has_object: bool,
    /// How many of the checkpoint keys it lacks before the first that it has.
    pub lag: usize,
}

impl Search {
    /// `None` if the store does not answer.
    pub(crate) async fn run(&self, store: &dyn Store) -> Option<Finding> {
        let lag = async {
            let mut lag = 0;
            while lag < self.checkpoint_keys.len() && !store.contains(&self.checkpoint_keys[lag]).await? {
                lag += 1;
            }
            Ok(lag)
        };
        let (has_object, lag) = futures::try_join!(store.contains(&self.key), lag).ok()?;
        Some(Finding { has_object, lag })
    }
}

/// What most voters find, unless one holds a newer checkpoint than they do, or one that is silent might.
pub(super) fn decide(findings: &[Option<Finding>]) -> Option<Finding> {
    let lag = findings.iter().flatten().map(|finding| finding.lag).min()?;
    if lag > 0 && findings.contains(&None) {
        return None;
    }
    let votes = |finding: Finding| findings.iter().filter(|vote| **vote == Some(finding)).count();
    [true, false].map(|has_object| Finding { has_object, lag }).into_iter().find(|&it| votes(it) * 2 > findings.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each voter: `y` or `n`, in capitals if its store lacks the newest checkpoint, or `?`.
    fn outcome(voters: &str) -> Option<bool> {
        let finding = |letter: char| Finding { has_object: "yY".contains(letter), lag: letter.is_uppercase().into() };
        let findings: Vec<_> = voters.chars().map(|letter| (letter != '?').then(|| finding(letter))).collect();
        decide(&findings).map(|finding| finding.has_object)
    }

    #[test]
    fn most_voters_decide() {
        assert_eq!(outcome("ynn"), Some(false));
        assert_eq!(outcome("Nyy"), Some(true));
        assert_eq!(outcome("NYY"), Some(true));
        assert_eq!(outcome("ynny"), None);
    }

    /// Either most of them have a stale copy, or the one has a fresh copy of a store that has since lost an object.
    #[test]
    fn nothing_is_decided_between_a_majority_and_the_newest_checkpoint() {
        assert_eq!(outcome("YYYYn"), None);
        assert_eq!(outcome("NNy"), None);
        assert_eq!(outcome("YYYY?"), None);
    }

    #[test]
    fn silent_voters_are_waited_for_only_if_they_matter() {
        assert_eq!(outcome("?yy?y"), Some(true));
        assert_eq!(outcome("?yy?n"), None);
        assert_eq!(outcome("??"), None);
    }
}
