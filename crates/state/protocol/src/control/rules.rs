//! The rules that a cluster keeps by name, for feeds of alerts to follow. No result depends on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::state::{ControlRecord, ControlState};

/// Each rule makes every snapshot of the control log larger.
pub const RULES_MAX: usize = 100;

/// Two conditions in SQL on a subscriber's results.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRule {
    /// What opens an alert.
    pub when: String,
    /// What closes one.
    pub until: Option<String>,
}

/// Every rule, by its name.
pub type StoredRules = BTreeMap<String, StoredRule>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rules {
    /// Counts the changes.
    revision: u64,
    by_name: StoredRules,
}

impl Rules {
    pub(super) fn set(&mut self, revision: u64, name: String, rule: Option<StoredRule>) {
        if revision == self.revision + 1 {
            self.revision = revision;
            match rule {
                Some(rule) => self.by_name.insert(name, rule),
                None => self.by_name.remove(&name),
            };
        }
    }
}

impl ControlState {
    /// The stored rules.
    pub fn rules(&self) -> &StoredRules {
        &self.rules.by_name
    }

    /// The record that stores a rule, or drops one, among this state's rules and no later ones.
    pub fn setting_rule(&self, name: &str, rule: Option<StoredRule>) -> ControlRecord {
        ControlRecord::Rule { revision: self.rules.revision + 1, name: name.into(), rule }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_arrives_late_does_not_bring_a_dropped_rule_back() {
        let mut state = ControlState::default();
        let creation = state.setting_rule("a", Some(StoredRule { when: "flagged".into(), until: None }));
        state.apply(1, creation.clone());
        assert_eq!(state.rules().len(), 1);
        state.apply(2, state.setting_rule("a", None));
        state.apply(3, creation);
        assert!(state.rules().is_empty());
    }
}
