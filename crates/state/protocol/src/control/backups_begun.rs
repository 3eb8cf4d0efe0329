//! The store's memory of which backups were begun in this history, by which `backup --overwrite` knows its own.
//!
//! Each note is an empty object. A cold copy keeps the cluster's identity, but its store lacks the notes of later backups.
//! An accepted loss of writes begins another history too, so each such count has a folder of its own. A rebuild changes
//! the identity and not the history, so it takes the notes along.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_model::{ClusterId, Position};

use super::state::ControlState;

/// What the note of how far earlier releases' backups went begins with.
const RELEASED: &str = "released-";
const REBUILT_FROM: &str = "rebuilt-from-";

/// The backups that were begun in this history, as far as the store tells.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BackupsBegun {
    /// The ids of their holds.
    pub ids: BTreeSet<u64>,
    /// How far those of earlier releases went, which have no ids.
    pub released_through: Option<Position>,
    /// The identities that the cluster had before its rebuilds.
    pub rebuilt_from: BTreeSet<ClusterId>,
}

impl BackupsBegun {
    /// The folder of all of a cluster's notes.
    pub fn folder(cluster: ClusterId) -> String {
        format!("backups-begun/{cluster}")
    }

    /// What the `keys` in that folder say.
    pub fn of(keys: &[String], cluster: ClusterId, state: &ControlState) -> Self {
        let prefix = prefix(cluster, state);
        let names = keys.iter().filter_map(|key| key.strip_prefix(&prefix));
        // Until the first note, only earlier releases have made backups. The control log forgets those at the next.
        let unnoted = state.last_backup().filter(|_| keys.is_empty()).map(|last| last.cutoff);
        let released = names.clone().filter_map(|name| name.strip_prefix(RELEASED)?.parse().ok());
        Self {
            ids: names.clone().filter_map(|name| name.parse().ok()).collect(),
            released_through: released.chain(unnoted).min(),
            rebuilt_from: names.filter_map(|name| name.strip_prefix(REBUILT_FROM)?.parse().ok()).collect(),
        }
    }

    /// The inverse of [`BackupsBegun::of`], in the order in which they are to be put.
    pub fn keys(&self, cluster: ClusterId, state: &ControlState) -> Vec<String> {
        let prefix = prefix(cluster, state);
        let released = self.released_through.iter().map(|cutoff| format!("{prefix}{RELEASED}{cutoff}"));
        let earlier = self.rebuilt_from.iter().map(|earlier| format!("{prefix}{REBUILT_FROM}{earlier}"));
        released.chain(earlier).chain(self.ids.iter().map(|id| format!("{prefix}{id}"))).collect()
    }

    /// What goes on to the logs that are rebuilt from this cluster's. If they `may_lack_updates`, no backup is vouched for.
    pub fn after_rebuild(mut self, cluster: ClusterId, may_lack_updates: bool) -> Self {
        self.rebuilt_from.insert(cluster);
        if may_lack_updates { Self { rebuilt_from: self.rebuilt_from, ..Self::default() } } else { self }
    }
}

fn prefix(cluster: ClusterId, state: &ControlState) -> String {
    format!("{}/{}/", BackupsBegun::folder(cluster), state.lost_writes().accepted_count())
}
