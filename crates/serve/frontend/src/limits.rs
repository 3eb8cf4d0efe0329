//! This crate's durations and limits, under the names of the modules that use them.

use std::time::Duration;

pub(crate) mod clock_clocks {
    /// A note has the boots of so many machines at most.
    pub(crate) const NOTED_BOOTS_MAX: usize = 8;
    /// With fewer machines that are undisturbed since the note, the loss of one would leave none.
    pub(crate) const UNDISTURBED_MIN: usize = 2;
}

pub(crate) mod clock_cluster_clock {
    use super::Duration;

    pub(crate) const READING_INTERVAL: Duration = Duration::from_secs(1);
    /// A reading is behind by as long as its answer took, so a slower one is of no use.
    pub(crate) const READING_LIMIT: Duration = Duration::from_secs(1);
    /// Sound clocks have agreed after so long.
    pub(crate) const AGREEMENT_WAIT: Duration = Duration::from_secs(5);
}

pub(crate) mod health {
    use super::Duration;

    pub(crate) const PROBE_PAUSE: Duration = Duration::from_secs(1);
    pub(crate) const ZONE_PROBE_PAUSE: Duration = Duration::from_secs(5);
    pub(crate) const PROBE_LIMIT: Duration = Duration::from_secs(3);
}

pub(crate) mod health_probe_results {
    use super::Duration;

    /// A record that has waited this long is overdue. Supersteps take tenths of a second.
    pub(crate) const LAG_MAX: Duration = Duration::from_secs(5);
    pub(crate) const UNSTABLE_SPAN: Duration = Duration::from_secs(180);
}

pub(crate) mod read_common_floor {
    use super::Duration;

    /// How long after the control log a worker may take to tell of a superstep, before it is asked.
    pub(crate) const NEWS_PATIENCE: Duration = Duration::from_millis(50);
    pub(crate) const CROWD_PAUSE: Duration = Duration::from_micros(100);
}

pub(crate) mod read_comparison {
    use super::Duration;

    /// Long enough for both leaders to have the request before the consistency check is called.
    pub(crate) const CALL_PAUSE: Duration = Duration::from_millis(500);
    /// Each attempt fails if one of the two was still short of an earlier consistency check.
    pub(crate) const ATTEMPTS_MAX: usize = 5;
    pub(crate) const ATTEMPT_LIMIT: Duration = Duration::from_secs(20);
}

pub(crate) mod read_lookups {
    use super::Duration;

    /// A worker that takes longer than usual may be frozen or short of CPU, so the backups of its buckets are asked too.
    /// That is after this long at least,
    pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(3);
    /// and this long at most.
    pub(crate) const HEDGE_DELAY_MAX: Duration = Duration::from_millis(50);
}

pub(crate) mod read {
    use super::Duration;

    pub(crate) const READ_LIMIT: Duration = Duration::from_secs(1);
    pub(crate) const READ_RETRY_PAUSE: Duration = Duration::from_millis(10);
    /// Requests for pins that one leader has yet to answer, whether or not anyone still wants them.
    pub(crate) const PIN_REQUESTS_MAX: usize = 16;
}

pub(crate) mod read_pin {
    use super::Duration;

    /// The leader answers when the next superstep completes, and that may be a long one.
    pub(crate) const PINNING_LIMIT: Duration = Duration::from_secs(120);
    /// On billions of edges, a full run takes minutes.
    pub(crate) const FULL_RUN_LIMIT: Duration = Duration::from_secs(900);
    pub(crate) const QUERY_LIMIT: Duration = Duration::from_secs(10);
    /// An export asks at least this many workers at once, so that it does not spend its time on round trips.
    pub(crate) const WORKERS_AT_ONCE_MIN: usize = 4;
}

pub(crate) mod read_replica {
    use super::Duration;

    /// For the questions that a worker holds back until it has something to say.
    pub(crate) const LONG_POLL_LIMIT: Duration = Duration::from_millis(1200);
    /// Between two requests to a leader to pass a number.
    pub(crate) const PASS_PAUSE: Duration = Duration::from_millis(50);
    /// A home that has not answered by now may be frozen, so its backup is asked too.
    pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(25);
}

pub(crate) mod read_selector {
    use super::Duration;

    /// A replica that has not answered by now may have lost a machine, so the others are asked even if they are behind.
    pub(crate) const SWITCH_DELAY: Duration = Duration::from_millis(50);
    /// Work that is bound to one replica leaves it once that is this far behind another.
    pub(crate) const LAG_MAX: Duration = Duration::from_secs(1);
}

pub(crate) mod screen {
    use super::Duration;

    /// How long a screening waits for a table that has been keeping up, before it asks the home.
    pub(crate) const TABLE_PATIENCE: Duration = Duration::from_millis(100);
    /// A home whose changes have not come so long after their superstep may be frozen, so its backup is asked too.
    pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(5);
    /// Longer than a worker holds the question back.
    pub(crate) const CHANGES_LIMIT: Duration = Duration::from_secs(5);
    /// The least time between two attempts at one worker.
    pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(250);
    /// How long a table that has given buckets up waits before it takes any on again.
    pub(crate) const GROWTH_PAUSE: Duration = Duration::from_secs(30);
    /// So many changes take about a millisecond.
    pub(crate) const CHANGES_PER_TURN: usize = 2048;
    /// A worker reads its whole index for each page, and a gateway takes one in within milliseconds.
    pub(crate) const PAGE_SCORES: u64 = 1 << 18;
    pub(crate) const PAGES_AT_ONCE: usize = 32;
    pub(crate) const PAGE_HEDGE_DELAY: Duration = Duration::from_secs(1);
    pub(crate) const PAGE_LIMIT: Duration = Duration::from_secs(60);
}

pub(crate) mod subscribe {
    use super::Duration;

    pub(crate) const SEARCH_LIMIT: Duration = Duration::from_secs(5);
    /// A feed that can leave its replica only with a gap waits this long for that replica first.
    pub(crate) const GAP_DELAY: Duration = Duration::from_secs(2);
}

pub(crate) mod write_backlog {
    use std::ops::Range;

    use super::Duration;

    /// Records that come within this time are kept as one.
    pub(crate) const GRAIN: Duration = Duration::from_millis(10);
    /// Supersteps are behind while an update has waited this long. They take a quarter of a second's work at a time.
    pub(crate) const BEHIND: Duration = Duration::from_secs(1);
    /// Their pace is taken over so long.
    pub(crate) const PACE_SPAN: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(10);
    /// They stand still after so long without one, or so many times as long as the quickest of the last few took.
    pub(crate) const STALL: Duration = Duration::from_secs(5);
    pub(crate) const STALL_SUPERSTEPS: u32 = 4;
    /// What a stall has left waiting must be worked off with at least one part in so many of the supersteps' pace.
    pub(crate) const CATCHING_UP_PARTS: u64 = 10;
}

pub(crate) mod write_outcomes {
    use super::Duration;

    /// How long a write waits for the log to be followed, both before and after its record is logged.
    pub(crate) const WAIT: Duration = Duration::from_secs(5);
    /// A gateway that has not read what a superstep had so long ago goes on from the leader's copy of the sources.
    pub(crate) const LAG_MAX: Duration = Duration::from_secs(1);
    /// A store that takes longer over a checkpoint's sources is left for another try at the leader.
    pub(crate) const STORE_LIMIT: Duration = Duration::from_secs(10);
    /// The outcomes of so many records are kept, which is more than are logged while an append waits for its answer.
    pub(crate) const KEPT_MAX: usize = 1 << 16;
    /// So many of the last marks are kept, which is about as far as a feed of alerts can be behind without a gap.
    pub(crate) const MARKS_MAX: usize = 1 << 17;
}

pub(crate) mod write {
    use super::Duration;

    /// How long an append waits for the logs to be found sound.
    pub(crate) const CHECK_LIMIT: Duration = Duration::from_secs(5);
    /// A look into the log takes a reader of its own, and its answer may have a megabyte of later records.
    pub(crate) const LOOK_UPS_MAX: usize = 16;
    pub(crate) const LOOK_UP_LIMIT: Duration = Duration::from_secs(5);
}
