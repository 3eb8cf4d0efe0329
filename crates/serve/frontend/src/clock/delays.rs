//! A clock is read at some moment between the question and the answer, so a reading is behind by up to that long.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use super::clocks::{Node, Reading};

/// What each node's clock may really read, by all its answers since it was last set.
#[derive(Default)]
pub(super) struct Delays(BTreeMap<Node, RangeInclusive<Reading>>);

impl Delays {
    /// Takes in what one answer allows, and returns the earliest reading that is left. So a slow answer spoils no quick one.
    pub(super) fn narrow(&mut self, node: &Node, allowed: RangeInclusive<Reading>) -> Reading {
        let shared =
            self.0.get(node).map(|known| *known.start().max(allowed.start())..=*known.end().min(allowed.end()));
        let left = shared.filter(|shared| !shared.is_empty()).unwrap_or(allowed);
        let earliest = *left.start();
        self.0.insert(node.clone(), left);
        earliest
    }

    pub(super) fn keep_only(&mut self, members: &BTreeSet<Node>) {
        self.0.retain(|node, _| members.contains(node));
    }

    /// By how much any of those readings may be behind.
    pub(super) fn longest(&self) -> Duration {
        self.0.values().map(|allowed| allowed.start().distance_to(*allowed.end())).max().unwrap_or_default()
    }
}
