//! Which of the built-in counters stop at a cap, so that readers can tell a total from the least that it may be.

use tidewater_model::Activity;

use crate::{Counters, RecentActivity, Schema, WindowActivity};

/// A limit on what some columns count. Each list has positions in a row.
#[derive(Clone, Copy, Debug)]
pub struct Cap {
    /// It is reached when these add up to `limit`.
    pub counts: &'static [usize],
    /// From this sum on, something may have been left out.
    pub limit: u64,
    /// These may then be less than the truth.
    pub cuts: &'static [usize],
    /// None of these is ever above `limit`.
    pub bounds: &'static [usize],
}

impl Cap {
    fn is_reached(&self, row: &[u64]) -> bool {
        self.counts.iter().map(|&column| row[column]).sum::<u64>() >= self.limit
    }
}

const fn of_one(column: &'static [usize], limit: usize) -> Cap {
    Cap { counts: column, limit: limit as u64, cuts: column, bounds: column }
}

/// A longer call is kept with the greatest duration. Only a smaller sum of seconds surely has no such call.
const fn of_durations(column: &'static [usize]) -> Cap {
    Cap { bounds: &[], ..of_one(column, u16::MAX as usize) }
}

const WINDOW_FULL: usize = (1 << (8 * WindowActivity::COLUMN_BYTES)) - 1;
const WINDOW_CAPS: [Cap; 7] = [
    of_one(&[0], WINDOW_FULL),
    of_one(&[1], WINDOW_FULL),
    of_one(&[2], WINDOW_FULL),
    of_one(&[3], WINDOW_FULL),
    of_one(&[4], Activity::HANDSETS_MAX),
    of_one(&[5], Activity::CELLS_MAX),
    of_durations(&[2]),
];

const RECENT_FULL: usize = (1 << (8 * RecentActivity::COLUMN_BYTES)) - 1;
const RECENT_CAPS: [Cap; 5] = [
    Cap { counts: &[0, 3], limit: Activity::RECENT_CALLS_MAX as u64, cuts: &[0, 1, 2, 3, 4, 5], bounds: &[0, 1, 3, 4] },
    of_one(&[2], RECENT_FULL),
    of_one(&[5], RECENT_FULL),
    of_durations(&[2]),
    of_durations(&[5]),
];

impl Schema {
    /// The caps on its columns.
    pub fn caps(&self) -> &'static [Cap] {
        if self.is_of::<WindowActivity>() {
            &WINDOW_CAPS
        } else if self.is_of::<RecentActivity>() {
            &RECENT_CAPS
        } else {
            &[]
        }
    }

    /// The most that a column can show, if its truth can be more.
    pub fn ceiling(&self, column: usize) -> Option<u64> {
        self.caps().iter().filter(|cap| cap.bounds.contains(&column)).map(|cap| cap.limit).min()
    }

    /// False if a row has reached a cap.
    pub fn is_complete(&self, row: &[u64]) -> bool {
        !self.caps().iter().any(|cap| cap.is_reached(row))
    }

    /// Whether a row has reached a cap that may have cut this column short.
    pub fn may_be_cut(&self, row: &[u64], column: usize) -> bool {
        self.caps().iter().any(|cap| cap.cuts.contains(&column) && cap.is_reached(row))
    }

    fn is_of<C: Counters>(&self) -> bool {
        self.name == C::NAME && self.columns.iter().map(|column| &column.name).eq(C::COLUMNS)
    }
}
