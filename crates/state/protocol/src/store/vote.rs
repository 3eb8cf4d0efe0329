//! Deciding whether the cluster's store holds an object, from what a few nodes see in theirs.
//!
//! The cluster's store is the one that most machines use, provided that no other holds a newer checkpoint. Where the
//! two disagree, nothing counts as saved. A machine has one vote however many nodes it runs, since they share a mount.
//! Between as many machines, the store that the cluster has used is preferred to a copy of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_host::{Store, StoreError};

/// What a voter is asked to look for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Search {
    pub key: String,
    pub checkpoint_keys: Vec<String>,
    /// Whether the object counts only if it has its [seal](seal_key).
    pub needs_seal: bool,
}

/// What it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Finding {
    pub has_object: bool,
    /// How many of the checkpoint keys it lacks before the first that it has.
    pub lag: usize,
}

/// One node's answer, which is `None` while it or its store is silent.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Vote {
    pub machine: String,
    pub finding: Option<Finding>,
}

/// The key of the empty object that vouches for this very one. In a copy of the store the object has another
/// fingerprint, and so no seal. `None` if the store has no fingerprints.
pub async fn seal_key(store: &dyn Store, key: &str) -> Result<Option<String>, StoreError> {
    Ok(store.fingerprint(key).await?.map(|fingerprint| format!("{key}.seal-{fingerprint:016x}")))
}

impl Search {
    /// A search for which any copy of the object will do.
    pub fn new(key: &str, checkpoint_keys: Vec<String>) -> Self {
        Self { key: key.into(), checkpoint_keys, needs_seal: false }
    }

    /// `None` if the store does not answer, or changes meanwhile.
    ///
    /// A share can come or go between two looks. So the checkpoint that tells which store this is must be there
    /// before, during and after the look for the object.
    pub async fn run(&self, store: &dyn Store) -> Option<Finding> {
        let mut lag = 0;
        while lag < self.checkpoint_keys.len() && !store.contains(&self.checkpoint_keys[lag]).await.ok()? {
            lag += 1;
        }
        let mut has_object = match self.checkpoint_keys.get(lag) {
            Some(checkpoint_key) => store.contains_beside(&self.key, checkpoint_key).await.ok()?,
            None => store.contains(&self.key).await.ok()?,
        };
        if has_object && self.needs_seal {
            has_object = store.contains(&seal_key(store, &self.key).await.ok()??).await.ok()?;
        }
        if let Some(checkpoint_key) = self.checkpoint_keys.get(lag)
            && !store.contains(checkpoint_key).await.ok()?
        {
            return None;
        }
        Some(Finding { has_object, lag })
    }
}

/// What most machines find, unless a node holds a newer checkpoint than they do, or one that is silent might.
pub fn decide(votes: &[Vote]) -> Option<Finding> {
    let lag = votes.iter().filter_map(|vote| Some(vote.finding?.lag)).min()?;
    if lag > 0 && votes.iter().any(|vote| vote.finding.is_none()) {
        return None;
    }
    of_most_machines(votes).filter(|finding| finding.lag == lag)
}

/// Whether every node has answered, and no finding is that of most machines.
pub fn is_tied(votes: &[Vote]) -> bool {
    votes.iter().all(|vote| vote.finding.is_some()) && of_most_machines(votes).is_none()
}

/// The votes of those nodes that have found the cluster's mark sealed, if no other has a newer checkpoint.
pub fn without_copies(votes: &[Vote], seals: &[Vote]) -> Option<Vec<Vote>> {
    let seals = seals.iter().map(|vote| vote.finding).collect::<Option<Vec<_>>>()?;
    let sealed = Vec::from_iter(votes.iter().zip(seals).filter(|(_, seal)| seal.has_object).map(|(it, _)| it.clone()));
    let lag = votes.iter().filter_map(|vote| Some(vote.finding?.lag)).min()?;
    (decide(&sealed)?.lag == lag).then_some(sealed)
}

fn of_most_machines(votes: &[Vote]) -> Option<Finding> {
    let mut machines = BTreeMap::<&str, Vec<Option<Finding>>>::new();
    for vote in votes {
        machines.entry(&vote.machine).or_default().push(vote.finding);
    }
    // A machine whose nodes have all answered, and disagree evenly, abstains.
    let voting = machines.values().filter(|nodes| nodes.contains(&None) || majority(nodes).is_some());
    majority(&Vec::from_iter(voting.map(|nodes| majority(nodes))))
}

fn majority(findings: &[Option<Finding>]) -> Option<Finding> {
    let count = |finding: Finding| findings.iter().filter(|other| **other == Some(finding)).count();
    findings.iter().flatten().copied().find(|&finding| count(finding) * 2 > findings.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each voter: `y` or `n`, in capitals if its store lacks the newest checkpoint, or `?`.
    fn outcome(voters: &str) -> Option<bool> {
        by_machine(Vec::from_iter(voters.chars().map(String::from)))
    }

    /// The same, with the letters of each machine's nodes together.
    fn by_machine(machines: impl IntoIterator<Item = impl AsRef<str>>) -> Option<bool> {
        decide(&votes(machines)).map(|finding| finding.has_object)
    }

    fn votes(machines: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<Vote> {
        let finding = |letter: char| Finding { has_object: "yY".contains(letter), lag: letter.is_uppercase().into() };
        let mut votes = Vec::new();
        for (machine, letters) in machines.into_iter().enumerate() {
            let vote =
                |letter| Vote { machine: machine.to_string(), finding: (letter != '?').then(|| finding(letter)) };
            votes.extend(letters.as_ref().chars().map(vote));
        }
        votes
    }

    #[test]
    fn a_tie_goes_to_the_only_sealed_store_unless_that_is_behind() {
        for (found, sealed, outcome) in [
            (["yy", "n"], ["yy", "n"], Some(true)),
            (["yy", "n"], ["nn", "y"], Some(false)),
            (["y", "N"], ["y", "n"], Some(true)),
            (["Y", "n"], ["y", "n"], None),
            (["y", "n"], ["y", "y"], None),
            (["y", "n"], ["n", "n"], None),
            (["y", "n"], ["y", "?"], None),
        ] {
            assert!(is_tied(&votes(found)));
            let decided = without_copies(&votes(found), &votes(sealed)).and_then(|votes| decide(&votes));
            assert_eq!(decided.map(|finding| finding.has_object), outcome, "{found:?} {sealed:?}");
        }
    }

    #[test]
    fn a_machine_has_one_vote_which_most_of_its_nodes_decide() {
        assert_eq!(by_machine(["yyy", "n", "n"]), Some(false));
        assert_eq!(by_machine(["yyyy", "n"]), None);
        assert_eq!(by_machine(["ynnn"]), Some(false));
        assert_eq!(by_machine(["yn", "n"]), Some(false));
        assert_eq!(by_machine(["y?", "n"]), None);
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
