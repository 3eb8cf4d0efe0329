//! What a gateway tells the taker of a hold: what is held, and what a copy of it can be checked against.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::Position;
use tidewater_model::format::{Format, FormatError};

use super::backups::Held;
use super::backups_begun::BackupsBegun;
use super::disputes::DisputedCheckpoints;
use super::replica::Declaration;
use super::rules::StoredRules;
use super::state::ControlState;
use super::window_end::WindowEnd;

const HOLD_ANSWER: Format = Format { name: "answer to a hold", tag: *b"TWha", version: 3 };

/// What a backup, and a request for an object, put before the key of a case or a snapshot.
pub const PAST_PREFIX: &str = "past/";

/// The folder, among cases and snapshots, of an empty object with a random name. It outlasts them, and so tells a place
/// from which they have been deleted from one that has been lost or is not mounted.
pub const PAST_MARKS: &str = "identity";

/// What operators have set, of that which the engine's own settings do not show.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Choices {
    pub are_repairs_off: bool,
    pub is_trim_after_given: bool,
    pub take_old_calls: bool,
    pub window_end: Option<WindowEnd>,
}

impl ControlState {
    /// Those that a backup passes on.
    pub fn choices(&self) -> Choices {
        // Coordinators of earlier releases have not logged it. Then it shows only in the epochs of a lone replica.
        let by_epoch = || self.newest_epoch().is_some_and(|epoch| epoch.replicas == 1 && !epoch.is_repairable);
        Choices {
            are_repairs_off: self.supervision().map_or_else(by_epoch, |supervision| !supervision.repairs),
            is_trim_after_given: self.supervision().is_some_and(|supervision| supervision.is_trim_after_given),
            take_old_calls: self.takes_old_calls(),
            window_end: self.window_end(),
        }
    }
}

/// A gateway's answer to a hold. It is never stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HoldAnswer {
    pub held: Held,
    pub disputed: DisputedCheckpoints,
    /// Its checksum covers every record up to its cutoff.
    pub declared: Declaration,
    pub backups_begun: BackupsBegun,
    pub choices: Choices,
    pub rules: StoredRules,
    /// The positions at which the log has lost acknowledged writes.
    pub lost_writes: BTreeSet<Position>,
    /// The keys of the cases and snapshots, or why they cannot be listed. `None` if the gateway has no place for them.
    pub past: Option<Result<Vec<String>, String>>,
}

impl HoldAnswer {
    /// As a gateway sends it.
    pub fn encode(&self) -> Bytes {
        HOLD_ANSWER.encode(self)
    }

    /// The inverse of [`HoldAnswer::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        HOLD_ANSWER.decode(bytes)
    }
}
