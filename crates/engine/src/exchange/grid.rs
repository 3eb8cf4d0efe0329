//! Who sends frames to whom.
//!
//! Sent directly, one exchange is a frame for every pair of workers, which takes half a second among 600 even when they
//! are empty. Laid out in a grid, a worker sends along its row and then along its column: 48 frames, not 599, though most
//! bytes travel twice. A direct exchange is the grid with one row.

use serde::{Deserialize, Serialize};
use tidewater_model::Rank;

/// Up to this many workers, the second hop costs more than the frames that it saves. See `docs/benchmarks.md`.
const DIRECT_WORKERS_MAX: usize = 16;

/// How workers reach each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Route {
    /// Whichever suits the number of workers.
    #[default]
    Auto,
    /// One hop.
    Direct,
    /// Two hops.
    Grid,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Grid {
    count: usize,
    width: usize,
}

impl Grid {
    pub(super) fn new(count: usize, route: Route) -> Self {
        let is_direct = route == Route::Direct || (route == Route::Auto && count <= DIRECT_WORKERS_MAX);
        Self { count, width: if is_direct { count } else { (count - 1).isqrt() + 1 } }
    }

    pub(super) fn has_second_hop(self) -> bool {
        self.width < self.count
    }

    pub(super) fn row_of(self, rank: Rank) -> usize {
        rank / self.width
    }

    pub(super) fn column_of(self, rank: Rank) -> usize {
        rank % self.width
    }

    /// For each column, who passes on what `from` sends there. Where the last row is short, the row above stands in.
    pub(super) fn relays(self, from: Rank) -> Vec<Rank> {
        let first = self.row_of(from) * self.width;
        (first..first + self.width).map(|rank| if rank < self.count { rank } else { rank - self.width }).collect()
    }

    /// Those for whom `relay` passes things on.
    pub(super) fn clients(self, relay: Rank) -> Vec<Rank> {
        let first = self.row_of(relay) * self.width;
        let rows = if relay + self.width < self.count { 1 } else { 2 };
        (first..self.count.min(first + rows * self.width)).collect()
    }

    /// The workers in the same column, by row.
    pub(super) fn column(self, rank: Rank) -> Vec<Rank> {
        (self.column_of(rank)..self.count).step_by(self.width).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_worker_hears_from_every_other_exactly_once() {
        for (count, route) in (1..=70).flat_map(|count| [(count, Route::Direct), (count, Route::Grid)]) {
            let grid = Grid::new(count, route);
            for to in 0..count {
                let heard: Vec<Rank> = grid.column(to).into_iter().flat_map(|relay| grid.clients(relay)).collect();
                assert_eq!(heard, (0..count).collect::<Vec<_>>());
                assert!(grid.clients(to).iter().all(|&client| grid.relays(client)[grid.column_of(to)] == to));
            }
        }
    }
}
