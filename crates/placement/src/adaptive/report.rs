//! All that the workers' policies tell each other, beyond their loads and cuts.

use crate::Signal;

/// One worker's [`Signal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Report {
    /// It has not finished the current pass.
    pub(super) is_busy: bool,
    /// Upkeep has yet to look at some of its changed vertices.
    pub(super) has_backlog: bool,
    /// The vertices that upkeep would like to move.
    pub(super) restless: u32,
    /// The edges that its last plan might uncut.
    pub(super) prospect: u64,
    /// The load of its hubs, as of its last pass.
    pub(super) hub_load: u64,
    /// For [`Signal::passes`].
    pub(super) passes: u64,
}

impl From<Report> for Signal {
    fn from(report: Report) -> Self {
        let state = u64::from(report.restless) << 2 | u64::from(report.has_backlog) << 1 | u64::from(report.is_busy);
        Self { figures: [state, report.prospect, report.hub_load], passes: report.passes }
    }
}

impl From<Signal> for Report {
    fn from(Signal { figures: [state, prospect, hub_load], passes }: Signal) -> Self {
        let (is_busy, has_backlog, restless) = (state & 1 != 0, state & 2 != 0, (state >> 2) as u32);
        Self { is_busy, has_backlog, restless, prospect, hub_load, passes }
    }
}
