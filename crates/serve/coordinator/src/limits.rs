//! This crate's durations and limits, under the names of the modules that use them.

use std::time::Duration;

/// How long a record that the log is known to have is waited for. Its reader would wait through any outage.
pub(crate) const LOOK_LIMIT: Duration = Duration::from_secs(4);

pub(crate) mod anchors {
    use super::Duration;

    /// How often the logs are compared with the store, and the active coordinator stores anchors.
    pub(crate) const INTERVAL: Duration = Duration::from_secs(1);
    /// How many records an anchor covers, since the last few may be ones that any log could have.
    pub(crate) const RECORDS_MAX: u64 = 64;
    pub(crate) const RECORDS_MIN: u64 = 4;
    pub(crate) const BYTES_MAX: u64 = 1 << 20;
    /// More than a cluster's gateways name in a second.
    pub(crate) const FOUND_MAX: usize = 128;
    /// A log's reader waits through any outage.
    pub(crate) const READ_LIMIT: Duration = Duration::from_secs(10);
    pub(crate) const ANSWER_LIMIT: Duration = Duration::from_secs(2);
    pub(crate) const WARN_EVERY: Duration = Duration::from_secs(30);
}

pub(crate) mod backoff {
    use super::Duration;

    pub(crate) const PAUSE_MIN: Duration = Duration::from_millis(200);
    pub(crate) const PAUSE_MAX: Duration = Duration::from_secs(4);
}

pub(crate) mod chunk_collector {
    use super::Duration;

    /// A generation lasts as long as the log is kept, within these bounds. An importer has that long to log a chunk.
    pub(crate) const GENERATION_MIN: Duration = Duration::from_secs(10);
    pub(crate) const GENERATION_MAX: Duration = Duration::from_secs(3600);
}

pub(crate) mod diagnosis {
    use super::Duration;

    /// How long a member's results must be bad. It outlasts what the logs' clients take to get over the loss of a server.
    pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
    /// The same for failing to reach a store that seems to be at fault itself, even through a peer. Supersteps do not need
    /// the store meanwhile.
    pub(crate) const SUSPECT_STORE_PATIENCE: Duration = Duration::from_secs(120);
    /// The same for a processor that is only somewhat slow. A busy machine keeps any worker waiting now and then.
    pub(crate) const LAGGING_PATIENCE: Duration = Duration::from_secs(60);
    /// A worker must do well for [`PATIENCE`] to come back, and twice as long after each relapse, up to this.
    pub(crate) const PROBATION_MAX: Duration = Duration::from_secs(3600);
    /// One that has lagged starts with this, since any worker looks well once it is idle.
    pub(crate) const LAGGING_PROBATION_MIN: Duration = Duration::from_secs(600);
}

pub(crate) mod failure_detector {
    use super::Duration;

    /// Workers that have been silent for this long are forgotten.
    pub(crate) const MEMORY: Duration = Duration::from_secs(600);
    /// The longest grace, in failure timeouts.
    pub(crate) const GRACE_TIMEOUTS_MAX: u32 = 3;
    /// A superstep that takes this long is slow.
    pub(crate) const SLOW_SUPERSTEP: Duration = Duration::from_millis(500);
}

pub(crate) mod garbage_collector {
    use super::Duration;

    /// A large cluster keeps some hundred thousand objects, so the store is listed when a new base or epoch has made
    /// garbage. Otherwise it is listed this rarely, for what deposed workers wrote late.
    pub(crate) const RELISTING: Duration = Duration::from_secs(60);
    /// The most that one run adds to the log's wait, in case even monotonic time has jumped.
    pub(crate) const COUNTED_MAX: Duration = Duration::from_secs(60);
    /// However soon the log is to be trimmed, a replica may be down for this long and keep its own checkpoints.
    pub(crate) const DOWNTIME_MIN: Duration = Duration::from_secs(30);
    /// A hold that is not renewed for this long is taken to be that of a command which has died.
    pub(crate) const HOLD_LEASE: Duration = Duration::from_secs(300);
}

pub(crate) mod time_jump_copier {
    pub(crate) const SEGMENT_BYTES: usize = 8 << 20;
    /// One collection copies at most so many segments for a time jump, so that its other work does not wait long.
    pub(crate) const SEGMENTS_PER_RUN_MAX: usize = 16;
}

pub(crate) mod undo_points {
    use super::Duration;

    /// A collection waits this long for a superstep, and otherwise leaves the closed points to the next.
    pub(crate) const FENCE_WAIT: Duration = Duration::from_secs(1);
    /// The points' time is logged this often, or sooner if so many ticks would not fit in the time that one has left. A
    /// file can be undone for up to one tick less than was asked.
    pub(crate) const TICK_SECONDS_MAX: u32 = 60;
    pub(crate) const TICKS_MIN: u32 = 64;
}

pub(crate) mod node {
    use super::Duration;

    pub(crate) const TICK: Duration = Duration::from_millis(50);
    pub(crate) const TRIAL_PAUSE: Duration = Duration::from_secs(1);
    pub(crate) const CONSISTENCY_CHECK_TICK: Duration = Duration::from_millis(100);
    pub(crate) const COLLECTION_INTERVAL: Duration = Duration::from_secs(5);
    pub(crate) const STATUS_INTERVAL: Duration = Duration::from_secs(1);
}

pub(crate) mod recall {
    use super::Duration;

    /// How long a coordinator waits for the others to name their lists, and between its questions.
    pub(crate) const ROLL_CALL_LIMIT: Duration = Duration::from_secs(1);
    /// Those that have the logged list must all be gone for this long, which is more than a restart of them takes.
    pub(crate) const DESERTION: Duration = Duration::from_secs(10);
}

pub(crate) mod stuck_trials {
    use super::Duration;

    /// A replica that has been stopped for this long is not about to get a new epoch.
    pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
}

pub(crate) mod consistency_check_scheduler {
    use super::Duration;

    /// Results that change are compared this often. More consistency checks cost freshness, since each cuts a superstep short.
    pub(crate) const CONSISTENCY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
    /// The interval while a replica is at work and needs a consistency check to show that it is in step.
    pub(crate) const HURRIED_INTERVAL: Duration = Duration::from_millis(1500);
    /// A replica is late if it reaches a consistency check this long after the first serving replica.
    pub(crate) const LATENESS_MAX: Duration = Duration::from_secs(1);
}

pub(crate) mod membership {
    use super::Duration;

    /// Before the first epoch nobody is being served, and a busy machine can take seconds to start a worker.
    pub(crate) const FIRST_GATHERING: Duration = Duration::from_secs(10);
    /// A coordinator that was frozen needs this long to learn whether another has taken over, and has ordered a repair.
    pub(crate) const WAKING: Duration = Duration::from_millis(250);
    /// While some workers have come back and others have not, each one's return starts a wait of this long for the rest.
    pub(crate) const STRAGGLERS_WAIT: Duration = Duration::from_secs(30);
    /// A recovery that has been held up for this long may need the workers that are being left out.
    pub(crate) const HOLD_UP_MAX: Duration = Duration::from_secs(300);
    /// So may one that takes this long with nothing known to hold it up. The largest graphs load in minutes.
    pub(crate) const RECOVERY_MAX: Duration = Duration::from_secs(3600);
    /// A recovery without the store may replay the whole log. One that took longer than this is not repeated for a worker.
    pub(crate) const REPEATED_RECOVERY_MAX: Duration = Duration::from_secs(120);
    /// About how long results stall for each vertex of one worker's share, in a recovery and in a repair.
    pub(crate) const RECOVERY_PER_VERTEX: Duration = Duration::from_micros(300);
    pub(crate) const REPAIR_PER_VERTEX: Duration = Duration::from_micros(15);
    /// After a repair the survivors work off a backlog, and resizing waits this long for that.
    pub(crate) const CATCHING_UP: Duration = Duration::from_secs(2);
}

pub(crate) mod patience {
    use super::Duration;

    /// The longest wait for silent workers, however large the graph.
    pub(crate) const WAIT_MAX: Duration = Duration::from_secs(600);
    /// Workers that were cut off together are all heard again within this time of each other.
    pub(crate) const RETURN_SPREAD: Duration = Duration::from_secs(30);
    /// A graph that takes this long to reload is not entrusted to a few workers while another replica serves.
    pub(crate) const LONG_RELOAD: Duration = Duration::from_secs(60);
}

pub(crate) mod prober {
    use super::Duration;

    /// How long a worker holds the open call before it answers, and is called again.
    pub(crate) const HOLD: Duration = Duration::from_secs(10);
    /// A worker that answers too late may only be starved, and a repair would add to the load. So each such verdict doubles
    /// the patience for the next, up to this factor, at which the failure timeout comes first.
    pub(crate) const PATIENCE_FACTOR_MAX: u32 = 8;
    /// The patience is back to its least after this long without one.
    pub(crate) const CALM: Duration = Duration::from_secs(60);
}

pub(crate) mod processor_trials {
    use super::Duration;

    /// Trials go on for this long after their cause.
    pub(crate) const PERIOD: Duration = Duration::from_secs(5);
    /// A worker is a cause once it has been waited for this much longer than its share of the time.
    pub(crate) const LATENESS_MAX: Duration = Duration::from_secs(2);
    /// If its processor turns out to be well, the next look is this much later.
    pub(crate) const PAUSE: Duration = Duration::from_secs(120);
}

pub(crate) mod provenance {
    use super::Duration;

    pub(crate) const RETRY_PAUSE: Duration = Duration::from_secs(1);
    pub(crate) const WARN_EVERY: Duration = Duration::from_secs(30);
}

pub(crate) mod quarantine {
    use super::Duration;

    /// How many epochs in a row a worker may end before it is left out.
    pub(crate) const FAILURES_MAX: u32 = 3;
    /// An epoch that lasts this long has been of some use, so the failures before it are forgotten.
    pub(crate) const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
    /// How long a worker is left out before it gets another chance. It doubles with each chance that is wasted.
    pub(crate) const LENGTH_MIN: Duration = Duration::from_secs(30);
    pub(crate) const LENGTH_MAX: Duration = Duration::from_secs(3600);
}

pub(crate) mod repairing {
    use super::Duration;

    /// How long a refill waits for workers that have ended, and that nobody could stand in for. A supervisor restarts one sooner.
    pub(crate) const RETURN_WAIT: Duration = Duration::from_millis(750);
    /// The same for any loss while another replica serves.
    pub(crate) const COVERED_RETURN_WAIT: Duration = Duration::from_secs(5);
}

pub(crate) mod resizing {
    /// About how many vertices' results, directory entries and groups one worker hands over or takes over as a term begins.
    /// Updates wait meanwhile.
    pub(crate) const TERM_VERTICES_MAX: u64 = 20_000;
}

pub(crate) mod roster {
    use super::Duration;

    /// Fewer workers need fewer mirrors, and load a compact graph. That may divide its need by this much.
    pub(crate) const OVERESTIMATE_MAX: usize = 2;
    /// Workers that would do only in that case wait this long for the missing ones.
    pub(crate) const DOUBTFUL_WAIT: Duration = Duration::from_secs(90);
}

pub(crate) mod service {
    use super::Duration;

    /// A worker repeats that its store is foreign after each new look at it, which may wait for a vote.
    pub(crate) const FOREIGN_STORE_MEMORY: Duration = Duration::from_secs(30);
}

pub(crate) mod settings {
    use super::Duration;

    /// Coordinators that are started together have logged their settings within this time.
    pub(crate) const START_PATIENCE: Duration = Duration::from_secs(5);
    pub(crate) const REMINDER_PAUSE: Duration = Duration::from_secs(20);
}

pub(crate) mod worker_pool {
    use super::Duration;

    /// Workers that start together are given this long to turn up, so that they cause one epoch and not one each.
    pub(crate) const GATHERING: Duration = Duration::from_secs(1);
    /// For each vertex of a large share, from a recovery of 40M subscribers on three machines.
    pub(crate) const RELOAD_PER_VERTEX: Duration = Duration::from_micros(30);
    /// However long it would take to be rid of a slow worker, that is put off for no longer than this.
    pub(crate) const SLOWNESS_BORNE_MAX: Duration = Duration::from_secs(300);
}
