//! How long silent workers are waited for. One that was only frozen or cut off comes back with its graph, and then nothing
//! is loaded at all. So the wait goes by what it would take to do without them, which for a small graph is nothing.

use std::time::Duration;

use tidewater_protocol::epoch::Member;

use crate::limits::patience::{LONG_RELOAD, RETURN_SPREAD, WAIT_MAX};
use crate::roster::Roster;
use crate::worker_pool::WorkerPool;

/// How long to wait before the graph is reloaded by so many workers, or shared among them.
pub(crate) fn with_silent(pool: &WorkerPool, roster: &Roster, workers: usize) -> Duration {
    let (reload, whole) = (pool.reload_time(workers), roster.members().len().min(roster.wanted()));
    let (is_short, is_minority) = (workers < whole, workers * 2 < whole);
    let wait = match roster.is_covered() {
        _ if !is_short && roster.has_lost_graph() => Duration::ZERO,
        // Without a `memory_limit`, nothing else says that they could not hold it.
        true if is_minority && reload >= LONG_RELOAD => return Duration::MAX,
        true if is_short => reload,
        true => reload / 4,
        false if is_minority => reload / 2,
        // Readers are waiting too, and have been for the failure timeout. They would wait for fewer workers to be slower.
        false => {
            let slowing = reload.saturating_sub(pool.reload_time(whole));
            slowing.clamp(reload / 10, reload / 2).saturating_sub(pool.detector().failure_timeout())
        }
    };
    wait.min(WAIT_MAX)
}

/// The same for a recovery that has `taken` so long, all of which a new one would do again. Its workers wait as long.
pub(crate) fn in_recovery(pool: &WorkerPool, roster: &Roster, taken: Duration) -> Duration {
    let is_at_stake = !roster.has_recovered() && !roster.has_lost_graph();
    if is_at_stake { WAIT_MAX.min(taken.min(pool.reload_time(roster.members().len())) / 2) } else { Duration::ZERO }
}

/// How long after one of so many members has come back from a silence the next may still be expected.
pub(crate) fn between_returns(pool: &WorkerPool, members: usize) -> Duration {
    RETURN_SPREAD.min(pool.reload_time(members) / 10)
}

/// Whether most `members` have just come back from a silence, and the rest are likely to follow. That silence may well
/// have been this coordinator's own.
pub(crate) fn are_coming_back(pool: &WorkerPool, members: &[Member], now: Duration) -> bool {
    let (detector, spread) = (pool.detector(), between_returns(pool, members.len()));
    let back = members.iter().filter(|member| detector.has_returned_within(&member.name, spread, now)).count();
    back * 2 >= members.len() && members.iter().any(|member| !detector.is_responsive(&member.name, now))
}

/// Whether a recovery that has taken so long is on so few of the `available` workers that a new one would end well before it.
pub(crate) fn is_overtaken(pool: &WorkerPool, workers: usize, available: usize, taken: Duration) -> bool {
    available >= 2 * workers && pool.reload_time(workers) > pool.reload_time(available) + taken + LONG_RELOAD
}
