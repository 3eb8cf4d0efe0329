//! What the leader tells every worker.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_model::{Forget, Forgotten, Position, Superstep, Time};
use tidewater_protocol::results::{PinId, StreamTime};
use tidewater_protocol::sources::SourceFigures;
use tidewater_protocol::term::Amendment;

use super::sequencer::AdmittedChunk;
use crate::checkpoint::Barrier;

/// A superstep's updates come in waves of bounded size, each with one of these. Most supersteps have one wave.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Wave {
    pub purpose: Purpose,
    /// Whether this superstep computes everything from scratch, as it must after a recovery and had better after an import.
    pub is_full_run: bool,
    /// They are dealt out to the workers in turn. Each reads its own a few at a time, so there may be any number.
    pub chunks: Vec<AdmittedChunk>,
    /// The numbers whose late calls are left out of those.
    pub forgotten: Option<Arc<Forgotten>>,
    /// Those of the wave's last record. They take effect after all else.
    pub forgets: Vec<Forget>,
    /// Whether the callers of those numbers stay vertices, as they did not in earlier releases.
    pub keeps_callers: bool,
    /// Stream time before the wave, and after it.
    pub times: Range<Time>,
    /// Comes with the last wave.
    pub plan: Option<SuperstepPlan>,
}

/// What a wave is for. A superstep that brings a first import begins with a preview of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Its edges are for the partitioner, and will come again.
    Preview,
    /// It is empty, and the next is to be applied.
    EndPreview { is_worth_placing: bool },
    /// Its updates are to be applied.
    Apply,
}

/// What to do once the updates are applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SuperstepPlan {
    pub superstep: Superstep,
    pub cutoff: Position,
    /// How many the records since the last cutoff have.
    pub updates: u64,
    /// The running checksum of the log up to there.
    pub log_checksum: u64,
    pub sources: SourceFigures,
    pub stream_time: StreamTime,
    /// Whether there is anything to apply or compute. If not, the exchanges for that are left out.
    pub has_news: bool,
    /// Whether it brings an import large enough for a full run, beside which a stall of seconds would go unnoticed.
    pub has_import: bool,
    /// Whether it ends at a consistency check.
    pub is_consistency_check: bool,
    /// Whether it passes over a cutoff that another replica may show.
    pub skips_cutoffs: bool,
    pub pins: Vec<PinId>,
    pub barrier: Option<Barrier>,
    /// The base of this epoch's newest committed checkpoint, or 0.
    pub committed_base: u64,
    /// The most load that a worker may offer to move after this superstep. At 0 there is no migration step.
    pub load_allowance: u64,
    /// How much work that step may be.
    pub effort: f32,
    /// Whether to leave that step out just now. Unlike with no allowance, placement keeps any plan that it has.
    pub is_placement_paused: bool,
    /// It is left out in the same way if some worker has taken longer than this to apply and compute.
    pub overdue_after: Option<Duration>,
    /// Set if it is the last superstep of its term.
    pub amendment: Option<Amendment>,
}
