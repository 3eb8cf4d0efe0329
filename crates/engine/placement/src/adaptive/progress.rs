//! All that the workers' policies tell each other, beyond their loads and cuts.

use crate::Signal;

/// One worker's [`Signal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Progress {
    /// It has not finished the current pass.
    pub(super) is_busy: bool,
    /// Maintenance has yet to look at some of its changed vertices.
    pub(super) has_backlog: bool,
    /// The vertices that maintenance would like to move.
    pub(super) misplaced: u32,
    /// The edges that its last plan might uncut.
    pub(super) expected_gain: u64,
    /// The load of its hubs, as of its last pass.
    pub(super) hub_load: u64,
    /// For [`Signal::passes`].
    pub(super) passes: u64,
}

impl From<Progress> for Signal {
    fn from(progress: Progress) -> Self {
        let state =
            u64::from(progress.misplaced) << 2 | u64::from(progress.has_backlog) << 1 | u64::from(progress.is_busy);
        Self { figures: [state, progress.expected_gain, progress.hub_load], passes: progress.passes }
    }
}

impl From<Signal> for Progress {
    fn from(Signal { figures: [state, expected_gain, hub_load], passes }: Signal) -> Self {
        let (is_busy, has_backlog, misplaced) = (state & 1 != 0, state & 2 != 0, (state >> 2) as u32);
        Self { is_busy, has_backlog, misplaced, expected_gain, hub_load, passes }
    }
}
