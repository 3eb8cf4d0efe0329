//! How much index a gateway takes from a token before it lists that token's [markers](super::unsent_nodes) again.
//!
//! A listing costs as much as there are markers, so one for each node would make an import's cost the square of its size.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;

/// A listing pays for one further node for so many markers,
const MARKERS_PER_NODE: usize = 8;
/// and for one part in so many of the room that was left. Other gateways may be using that room too.
const SHARES_OF_ROOM: u64 = 16;

/// By the folder of each token's markers.
#[derive(Default)]
pub struct UnsentCredits(Mutex<HashMap<String, Credit>>);

struct Credit {
    /// The nodes that had markers, or have been given them since.
    names: HashSet<String>,
    nodes: usize,
    bytes: u64,
}

impl UnsentCredits {
    /// Takes note of a listing, which has left so many bytes of the budget.
    pub(super) fn renew(&self, folder: &str, names: HashSet<String>, room: u64) {
        let credit = Credit { nodes: names.len() / MARKERS_PER_NODE, bytes: room / SHARES_OF_ROOM, names };
        self.0.lock().insert(folder.into(), credit);
    }

    /// Whether a node needs a marker, if it may be stored without a listing.
    pub(super) fn spend(&self, folder: &str, name: &str, bytes: u64) -> Option<bool> {
        let mut credits = self.0.lock();
        let credit = credits.get_mut(folder)?;
        (credit.nodes, credit.bytes) = (credit.nodes.checked_sub(1)?, credit.bytes.checked_sub(bytes)?);
        Some(credit.names.insert(name.into()))
    }
}
