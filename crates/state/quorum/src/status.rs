//! What a voter reports of itself.

use serde::{Deserialize, Serialize};
use tidewater_host::{Address, LogName};
use tidewater_model::Position;

use crate::config::SMALL_RECORD_BYTES;
use crate::rules::{Anchoring, Point, Standing};

/// One voter's view of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Its seat.
    pub seat: usize,
    /// Where it listens.
    pub address: Address,
    /// Its zone.
    pub zone: Option<String>,
    /// The random number that tells this log from any other, or 0 if the voter does not know it yet.
    pub origin: u64,
    /// What it knows of its disk.
    pub standing: Standing,
    /// Whether its log has the store's anchor.
    pub anchoring: Anchoring,
    /// Whether it waits for a log that has the anchor, of which it sees none.
    pub awaits_newer_log: bool,
    /// How full its disk is.
    pub room: Room,
    /// What it has free beyond its margin.
    pub spare_bytes: u64,
    /// Whether the log takes over half of the room that it can have, or nears the margin, and a trim could free some.
    pub is_filling: bool,
    /// Raft's term, which tells [how many elections](crate::rules::elections) there have been.
    pub term: u64,
    /// The seat that it takes to be leading.
    pub leader: Option<usize>,
    /// Whether it leads, and has committed all that earlier leaders did.
    pub is_in_office: bool,
    /// The first position that it holds.
    pub first: Position,
    /// The last position that it knows to be committed.
    pub committed: Position,
    /// The last position that it holds.
    pub last: Position,
    /// The size of its segments.
    pub bytes: u64,
    /// What is wrong with it, in words for an operator.
    pub problem: Option<String>,
    /// Why it refuses updates, if it leads.
    pub refusal: Option<String>,
    /// Every seat as this voter sees it, its own too. It is empty while the voter cannot use its disk.
    pub peers: Vec<VoterStatus>,
}

/// One seat, as some voter sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    /// Where it was last heard from, or is looked for.
    pub address: Address,
    /// Its zone.
    pub zone: Option<String>,
    /// Whether it has been heard from just now.
    pub is_live: bool,
    /// Whether it is live and sure, and has what was committed a second or two ago.
    pub is_in_sync: bool,
    /// The seat's last marker in the log of the voter that reports.
    pub marker: Point,
}

/// How much of its margin a disk has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    /// All of it.
    Ample,
    /// Half or more. The voter takes what a leader sends, and leads only if no other can.
    Short,
    /// A sixteenth or more. It takes only control records and small ones.
    Low,
    /// Less. It takes nothing, and still votes and trims.
    Full,
}

impl Room {
    pub(crate) fn of(free_bytes: u64, margin_bytes: u64) -> Self {
        match free_bytes {
            free if free >= margin_bytes => Self::Ample,
            free if free >= margin_bytes / 2 => Self::Short,
            free if free >= margin_bytes / 16 => Self::Low,
            _ => Self::Full,
        }
    }

    pub(crate) fn takes(self, log: LogName, record_bytes: usize) -> bool {
        match self {
            Self::Ample | Self::Short => true,
            Self::Low => log == LogName::Control || record_bytes <= SMALL_RECORD_BYTES,
            Self::Full => false,
        }
    }
}
