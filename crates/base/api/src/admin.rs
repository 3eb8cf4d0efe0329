//! What operators can ask of a running cluster.

use serde::{Deserialize, Serialize};
use tidewater_model::Until;
use utoipa::ToSchema;

/// The orders in force. They are kept in the control log, so they outlast any restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Orders {
    /// The workers that are to be left out.
    pub retired: Vec<String>,
    /// About how much each worker may spend on migration. 0 pauses it, and null leaves it to the placement policy.
    pub migration_bytes_per_s: Option<u64>,
}

/// Leaves a worker out, or lets it back in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// The worker's name.
    pub worker: String,
    /// False lets it back in.
    pub retired: bool,
}

/// Switches a program off, or on again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProgramSwitch {
    /// The program's name, without its parameters.
    pub program: String,
    /// False switches it off.
    pub on: bool,
}

/// Pauses, caps or frees migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrationCap {
    /// About how much each worker may spend. 0 pauses migration, and null lifts the cap.
    pub bytes_per_s: Option<u64>,
}

/// Has a halted cluster go on without the position of the log that it cannot read. It cannot be undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Skip {
    /// The position that the reason for the halt names.
    pub position: u64,
    /// Needed unless the record is one that Tidewater never wrote.
    #[serde(default)]
    pub accept_loss: bool,
}

/// A position of the log that an operator has skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Skipped {
    /// The position.
    pub position: u64,
    /// Why it could not be read.
    pub reason: String,
    /// Whether it may have held acknowledged updates.
    pub may_lose_updates: bool,
}

/// Takes or renews a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    /// Any random number. The same one renews the hold.
    pub id: u64,
    /// For a backup: have most coordinators confirm how far the update log goes, and append an empty record there.
    #[serde(default)]
    pub mark_end: bool,
}

/// Ends a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldEnd {
    /// The hold's number.
    pub id: u64,
    /// The last position of the backup that was made with it, if one was.
    pub backed_up: Option<u64>,
}

/// The backup that goes furthest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LastBackup {
    /// The last position that it holds.
    pub cutoff: u64,
    /// When it was finished, in Unix seconds.
    pub time: u32,
}

/// Where the log ends, which takes no superstep to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogEnd {
    /// The last position of the log.
    pub position: u64,
    /// The window under which the log is applied, in seconds.
    pub window_s: Option<u32>,
}

/// A superstep's results, and those of a run from scratch on the same graph. Of several replicas, it is of the first that
/// was wrong, or else of the last that was checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recomputation {
    /// The replica that made both.
    pub replica: usize,
    /// The cutoff of both.
    pub cutoff: u64,
    /// A checksum of every result and ranking as it was being served, in hexadecimal.
    pub incremental_digest: String,
    /// The same of the run from scratch. It must be equal.
    pub full_run_digest: String,
    /// Whether the second copies, which answer reads too, were the same as the first, before and after.
    pub copies_agree: bool,
    /// The replicas that answer reads, and could not be checked.
    pub unchecked_replicas: Vec<usize>,
}

impl Recomputation {
    /// Whether anything that was compared differs.
    pub fn is_wrong(&self) -> bool {
        self.incremental_digest != self.full_run_digest || !self.copies_agree
    }
}

/// Moves the end of the window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Advance {
    /// Unix seconds, or `"now"`.
    pub until: UntilJson,
    /// Also frees the graphs that an earlier release has kept from before jumps of stream time.
    #[serde(default)]
    pub forget_leaps: bool,
}

/// Unix seconds, or `"now"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "`until` is Unix seconds, or \"now\"")]
#[allow(missing_docs)]
pub enum UntilJson {
    Date(u32),
    Now(Now),
}

/// The word `now`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum Now {
    Now,
}

impl From<Until> for UntilJson {
    fn from(until: Until) -> Self {
        match until {
            Until::Now | Until::NowOnceReplayed => Self::Now(Now::Now),
            Until::Date(date) => Self::Date(date),
        }
    }
}

impl From<UntilJson> for Until {
    fn from(until: UntilJson) -> Self {
        match until {
            UntilJson::Now(_) => Self::Now,
            UntilJson::Date(date) => Self::Date(date),
        }
    }
}

/// Where the window ends after an [`Advance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Advanced {
    /// In Unix seconds.
    pub until: u32,
    /// Whether that is what the cluster's clocks said, and moves on with them.
    pub is_now: bool,
    /// If an earlier release has left calls waiting, those that are dated up to `until` count from this position on.
    pub position: Option<u64>,
}
