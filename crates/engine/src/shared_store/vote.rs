//! Deciding whether the cluster's store holds an object, from what a few nodes see in theirs.
//!
//! The cluster's store is the one that most witnesses use, provided that no other holds a newer checkpoint. Where the
//! two disagree, nothing counts as saved.

use serde::{Deserialize, Serialize};
use tidewater_host::{Address, Store};
use tidewater_model::Position;

use crate::ControlState;
use crate::checkpoint::identifying_keys;

/// Whom to ask, and what about, as of some position of the control log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Panel {
    pub position: Position,
    /// The leader, and a few workers that are spread over the machines.
    pub workers: Vec<Address>,
    pub coordinator: Option<Address>,
    /// Objects of the kept checkpoints, newest first.
    pub landmarks: Vec<String>,
    /// Whether the log is trimmed behind those checkpoints, so that no other store can take the place of theirs.
    pub is_only_copy: bool,
}

impl Panel {
    pub(crate) fn of(state: &ControlState) -> Self {
        let witnesses = state.replica.epoch.iter().flat_map(|epoch| epoch.sample(&[]).map(|rank| &epoch.members[rank]));
        let is_trimming = state.replica.epoch.as_ref().is_some_and(|epoch| epoch.settings.trim_after.is_some());
        Self {
            position: state.position,
            workers: witnesses.map(|member| member.address.clone()).collect(),
            coordinator: state.coordinator.clone(),
            landmarks: state.replica.checkpoints.iter().flat_map(identifying_keys).collect(),
            is_only_copy: is_trimming && state.replica.checkpoints.len() > 1,
        }
    }
}

/// What a witness is asked to look for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Search {
    pub key: String,
    pub landmarks: Vec<String>,
}

/// What it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Finding {
    pub has_object: bool,
    /// How many of the landmarks it lacks before the first that it has.
    pub lag: usize,
}

impl Search {
    /// `None` if the store does not answer.
    pub(crate) async fn run(&self, store: &dyn Store) -> Option<Finding> {
        let lag = async {
            let mut lag = 0;
            while lag < self.landmarks.len() && !store.contains(&self.landmarks[lag]).await? {
                lag += 1;
            }
            Ok(lag)
        };
        let (has_object, lag) = futures::try_join!(store.contains(&self.key), lag).ok()?;
        Some(Finding { has_object, lag })
    }
}

/// What most witnesses find, unless one holds a newer checkpoint than they do, or one that is silent might.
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

    /// A letter for each witness: `y` or `n`, in capitals if its store lacks the newest checkpoint, or `?`.
    fn outcome(witnesses: &str) -> Option<bool> {
        let finding = |letter: char| Finding { has_object: "yY".contains(letter), lag: letter.is_uppercase().into() };
        let findings: Vec<_> = witnesses.chars().map(|letter| (letter != '?').then(|| finding(letter))).collect();
        decide(&findings).map(|finding| finding.has_object)
    }

    #[test]
    fn most_witnesses_decide() {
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
    fn silent_witnesses_are_waited_for_only_if_they_matter() {
        assert_eq!(outcome("?yy?y"), Some(true));
        assert_eq!(outcome("?yy?n"), None);
        assert_eq!(outcome("??"), None);
    }
}
