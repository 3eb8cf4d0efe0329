//! What a voter is told when it starts.

use std::sync::Arc;
use std::time::Duration;

use tidewater_host::{Address, LogName};
use tidewater_model::Position;

/// The most seats that a log can have.
pub(crate) const SEATS_MAX: usize = 7;
/// A record of this size or less carries no updates to speak of. The cluster needs such records to make room.
pub(crate) const SMALL_RECORD_BYTES: usize = 64;

/// A voter's settings.
#[derive(Clone)]
pub struct Config {
    /// The cluster's name. A message under another is dropped.
    pub cluster: String,
    /// Where each seat is. This voter tells the others its own, so they find a replacement at a new address.
    pub seats: Vec<Address>,
    /// This voter's place in `seats`.
    pub seat: usize,
    /// For reports.
    pub zone: Option<String>,
    /// The unit of all the voters' timing. A leader is replaced after 15 of them.
    pub tick: Duration,
    /// A file is closed at this size. It is the unit of trimming, scrubbing and reading old records.
    pub segment_bytes: u64,
    /// How much of each log's end stays in memory.
    pub cache_bytes: u64,
    /// With less free room than this, a disk is [`Room::Short`](crate::Room::Short).
    pub margin_bytes: u64,
    /// The pause between reading one segment for damage and the next.
    pub scrub_pause: Duration,
    /// Whether its host will [hold its log against the store's anchor](crate::Voter::note_anchoring).
    pub is_anchored: bool,
    /// What the leader asks before it appends a record.
    pub admit: Admit,
}

impl Config {
    /// The defaults, for the voter at `seats[seat]`.
    pub fn new(cluster: &str, seats: Vec<Address>, seat: usize) -> Self {
        Self {
            cluster: cluster.into(),
            seats,
            seat,
            zone: None,
            tick: Duration::from_millis(10),
            segment_bytes: 8 << 20,
            cache_bytes: 32 << 20,
            margin_bytes: 256 << 20,
            scrub_pause: Duration::from_secs(1),
            is_anchored: false,
            admit: Arc::new(admit_while_there_is_room),
        }
    }
}

/// A pure function that takes a record, or refuses it with a reason for its writer. The leader calls it in the order of
/// the log, and not for a repeat of a record that it has.
pub type Admit = Arc<dyn Fn(&Proposal<'_>) -> Result<(), String> + Send + Sync>;

/// A record that the leader is about to append.
#[derive(Clone, Copy, Debug)]
pub struct Proposal<'a> {
    /// To which log.
    pub log: LogName,
    /// Where it would be.
    pub position: Position,
    /// The record.
    pub payload: &'a [u8],
    /// Whether the leader is within its margin, or so many others that the rest are no quorum.
    pub is_short_of_room: bool,
}

/// Keeps the disks' margin for control records and small ones, by which a checkpoint is taken and the log is trimmed.
pub fn admit_while_there_is_room(proposal: &Proposal<'_>) -> Result<(), String> {
    if proposal.is_short_of_room && proposal.log == LogName::Updates && proposal.payload.len() > SMALL_RECORD_BYTES {
        return Err(NO_ROOM.into());
    }
    Ok(())
}

pub(crate) const NO_ROOM: &str = "the coordinators' disks have no room for more of the log";
