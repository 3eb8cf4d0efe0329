//! This crate's durations and limits, under the names of the modules that use them.

use std::time::Duration;

pub(crate) mod chunks {
    /// A worker fetches and unpacks so many rows ahead for each lane, which is about three steps of loading,
    pub(crate) const ROWS_AHEAD_PER_LANE: u64 = 750_000;
    /// in at least and at most so many chunks,
    pub(crate) const CHUNKS_AHEAD_MIN: usize = 2;
    pub(crate) const CHUNKS_AHEAD_MAX: usize = 32;
    /// if they take at most one part in this many of the room that it has left.
    pub(crate) const ROOM_PER_BYTE_AHEAD: u64 = 8;
    /// Beside a smaller limit, a second's worth of freed buffers would matter.
    pub(crate) const REUSING_LIMIT_BYTES_MIN: u64 = 2 << 30;
    /// A preview takes in so many rows at a time for each lane.
    pub(crate) const PREVIEWED_ROWS_PER_LANE: u64 = 500_000;
    /// Its chunks are kept for the second reading while they take less than twice what the plan does, and so much more,
    pub(crate) const KEPT_BYTES_MIN: u64 = 64 << 20;
    /// and while a worker has one part in this many of its limit to spare.
    pub(crate) const LIMIT_PER_SPARE_BYTE: u64 = 4;
}

pub(crate) mod alert_searches {
    use super::Duration;

    /// A search then says how far it has come, long before its gateway would give it up.
    pub(crate) const SEARCH_TIME: Duration = Duration::from_millis(400);
}

pub(crate) mod checkpoint_fallback {
    use super::Duration;

    pub(crate) const PROBE_PAUSE: Duration = Duration::from_millis(250);
    /// About what a new epoch takes, besides loading.
    pub(crate) const EPOCH_TIME: Duration = Duration::from_secs(1);
}

pub(crate) mod checkpoint_load {
    use super::Duration;

    /// How long a recovery waits for a store that is down, before it makes do with older checkpoints or the log alone.
    pub(crate) const STORE_PATIENCE: Duration = Duration::from_secs(10);
    /// How long a worker waits for an object from a peer's cache, before it turns to the store.
    pub(crate) const PEER_LIMIT: Duration = Duration::from_secs(3);
}

pub(crate) mod checkpoint_inventory {
    use super::Duration;

    /// A large checkpoint has a hundred thousand objects, so it is listed this rarely.
    pub(crate) const PAUSE: Duration = Duration::from_secs(50);
    /// How often the seats are asked how full their disks are.
    pub(crate) const ROOM_PAUSE: Duration = Duration::from_secs(1);
    /// A store may list a new object late.
    pub(crate) const LISTING_DELAY: Duration = Duration::from_secs(10);
}

pub(crate) mod checkpoint_upload {
    use super::Duration;

    pub(crate) const RETRY_PAUSE_MAX: Duration = Duration::from_secs(5);
    /// A graph with more slots than this rests no longer in all, or a third of its pages would come to exist twice. A worker
    /// of that size has a core to itself, with others to spare.
    pub(crate) const RESTING_SLOTS_MAX: u32 = 2 << 20;
    /// A store that is slow to answer is no reason to take many minutes. Much less would not spare a slow link.
    pub(crate) const REST_MAX: Duration = Duration::from_secs(4);
}

pub(crate) mod checks {
    use super::Duration;

    pub(crate) const PAUSE: Duration = Duration::from_secs(1);
    /// Longer, because a store may charge for each request.
    pub(crate) const STORE_PAUSE: Duration = Duration::from_secs(3);
    pub(crate) const LIMIT: Duration = Duration::from_secs(3);
    pub(crate) const CALLS_MAX: u32 = 4;
    /// Long enough to use up the head start that a scheduler gives to a thread that has been asleep.
    pub(crate) const TRIAL_WORK: Duration = Duration::from_millis(20);
    /// A trial's result stands until the next. With a longer pause, one or two unlucky ones would have a worker left out.
    pub(crate) const TRIAL_PAUSE_MAX: Duration = Duration::from_secs(3);
}

pub(crate) mod heartbeats {
    use super::Duration;

    pub(crate) const LIMIT: Duration = Duration::from_secs(3);
    pub(crate) const STORE_RECHECK_PAUSE: Duration = Duration::from_secs(2);
}

pub(crate) mod leader_applier {
    /// Fewer are no backlog, however small a wave is.
    pub(crate) const BACKLOG_UPDATES_MIN: u64 = 10_000;
    /// A log's end may briefly seem to go back.
    /// One that stays short for this many checks, a second apart, has lost records.
    pub(crate) const SHORT_LOG_CHECKS_MAX: usize = 30;
}

pub(crate) mod leader_cadence {
    use super::Duration;

    /// That fixed cost grows with the number of workers, and so do both the wait and the batch that ends it early.
    pub(crate) const INTERVAL_PER_WORKER: Duration = Duration::from_micros(4_500);
    pub(crate) const INTERVAL_MAX: Duration = Duration::from_millis(72);
    /// However many updates there are. Whatever a quicker superstep saves would otherwise be spent on more of them.
    pub(crate) const INTERVAL_MIN: Duration = Duration::from_millis(20);
}

pub(crate) mod leader_catch_up {
    /// A superstep that is not shorter than the last by one part in this many has found the stream's own pace.
    pub(crate) const DWINDLING_MIN: u32 = 10;
    /// A backlog that has lasted for so many portions, about a minute, puts checkpoints off no longer.
    pub(crate) const PORTIONS_MAX: u32 = 240;
    /// During a backlog, a migration step follows one portion in so many.
    pub(crate) const PORTIONS_PER_STEP: u32 = 8;
}

pub(crate) mod leader_declaring {
    use super::Duration;

    /// How long a completion waits for the next declaration. Sequencing a wave and the vote on it take about half of this.
    pub(crate) const PAIRING_WAIT_MAX: Duration = Duration::from_millis(3);
}

pub(crate) mod leader_import_wait {
    use super::Duration;

    /// An importer that sends no new row for this long is no longer waited for. It is less than the lag at which gateways
    /// refuse other writes.
    pub(crate) const IMPORT_TIMEOUT: Duration = Duration::from_secs(20);
    /// The longest that the results of a graph in use are held back.
    pub(crate) const HOLD_MAX: Duration = Duration::from_secs(15);
    /// An import that outweighs the graph leaves its results saying little, so it is waited for this long,
    pub(crate) const FIRST_HOLD: Duration = Duration::from_secs(300);
    /// and beyond that for as long as it has averaged 50,000 new rows a second.
    pub(crate) const FIRST_HOLD_PER_ROW: Duration = Duration::from_micros(20);
}

pub(crate) mod leader_log_end {
    use super::Duration;

    /// How long a record is waited for that no superstep is known to have taken.
    pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(30);
}

pub(crate) mod leader {
    use super::Duration;

    /// How often an idle leader looks for a reason to run a superstep that brings no updates.
    pub(crate) const IDLE_TICK: Duration = Duration::from_millis(250);
}

pub(crate) mod leader_pacing {
    use super::Duration;

    /// Under a stream a migration step may take as long as the superstep before it, up to this. A longer step makes the
    /// next superstep longer, so without a limit each would feed the other.
    pub(crate) const STEP_TIME_MAX: Duration = Duration::from_millis(170);
    /// But a superstep this short leaves room for a step, whatever is usual.
    pub(crate) const OVERDUE_MIN: Duration = Duration::from_millis(250);
    /// Steps that only plan are quick at any effort, and the first to move vertices must not hold updates up for long.
    pub(crate) const STEADY_EFFORT_MAX: f32 = 0.4;
    /// An update waits for up to two supersteps. If they are longer than this it cannot be fresh within a second anyway.
    pub(crate) const SHORT_SUPERSTEP: Duration = Duration::from_millis(500);
    /// A superstep that is longer by this much earns an effort of 1: a migration step of a tenth to a third of a second.
    pub(crate) const EFFORT_UNIT: Duration = Duration::from_secs(1);
    /// With less, a step would be all exchanges and no work.
    pub(crate) const EFFORT_MIN: f32 = 0.1;
    /// With more, steps would be no fewer, for want of room at the destinations.
    pub(crate) const EFFORT_MAX: f32 = 8.0;
    /// A step moves no more load than fits under every worker's limit at so many bytes a unit. Vertices of one edge take most.
    pub(crate) const MOVED_LOAD_BYTES: u64 = 400;
    /// The first placement moves the whole graph several times over, and a checkpoint of that holds nothing that cannot be done again.
    /// So moves alone call for one only when they stop, or have gone on for this long.
    pub(crate) const UNSAVED_MOVES_MAX: Duration = Duration::from_secs(300);
}

pub(crate) mod leader_portion {
    use super::Duration;

    /// About how long a superstep takes during a backlog.
    pub(crate) const TIME: Duration = Duration::from_millis(250);
    /// What a superstep cost is forgotten after this long, so that one which stalled misleads no longer.
    pub(crate) const MEMORY: Duration = Duration::from_secs(60);
    /// A portion may always have one part in so many of the backlog from which on there may be a full run.
    pub(crate) const PARTS_OF_FULL_RUN_MAX: u64 = 5;
}

pub(crate) mod leader_read_ahead {
    use super::Duration;

    pub(crate) const RECORD_ID_LIMIT: Duration = Duration::from_secs(10);
}

pub(crate) mod leader_replica_lag {
    use super::Duration;

    /// The others are late if none has declared a cutoff of this replica's after this long, nor after one and a half of
    /// its supersteps.
    pub(crate) const LATENESS_MIN: Duration = Duration::from_millis(250);
    /// A slow replica is level for a moment after each declaration, so it must have been punctual for this long.
    pub(crate) const PUNCTUALITY: Duration = Duration::from_secs(3);
    /// Placement waits for the others only for this long, since they may stay slow or down.
    pub(crate) const WAIT_MAX: Duration = Duration::from_secs(120);
    /// It waits this long for its own replica to catch up, since it may be why that is behind.
    pub(crate) const CHASE_MAX: Duration = Duration::from_secs(900);
}

pub(crate) mod leader_restart {
    use super::Duration;

    /// The next wave after a save copies the sources, so saves are this far apart for each source,
    pub(crate) const PAUSE_PER_SOURCE: Duration = Duration::from_micros(50);
    /// and at least this far.
    pub(crate) const PAUSE_MIN: Duration = Duration::from_millis(100);
}

pub(crate) mod leader_shared_cutoffs {
    use super::Duration;

    /// A replica takes in turn as many of the newest cutoffs as it can in this time, and skips over the older ones. If the
    /// quickest replica is lost, reads wait this much longer, and a feed that was less far behind has no gap.
    pub(crate) const CATCH_UP_MAX: Duration = Duration::from_millis(500);
    /// One that is out of step skips by up to so many waves at a time, and by no more than one for each worker.
    pub(crate) const SKIP_WAVES_MAX: u64 = 8;
}

pub(crate) mod node {
    use super::Duration;

    /// How long a starting worker waits to learn whether its store is the cluster's, before it offers itself regardless.
    pub(crate) const STORE_CHECK_LIMIT: Duration = Duration::from_millis(500);
    /// The least time between epochs that run out of memory in a row. More workers, or a restart, end the wait.
    pub(crate) const OUT_OF_MEMORY_PAUSE: Duration = Duration::from_secs(60);
    pub(crate) const CONTROL_LOG_LIMIT: Duration = Duration::from_secs(5);
}

pub(crate) mod log_watch {
    use super::Duration;

    pub(crate) const PAUSE_MIN: Duration = Duration::from_secs(2);
    pub(crate) const PAUSE_MAX: Duration = Duration::from_secs(16);
    /// A log that gives no record for this long has no more, or is not answering.
    pub(crate) const SILENCE: Duration = Duration::from_secs(3);
}

pub(crate) mod own_logs {
    use super::Duration;

    /// While a coordinator is of another cluster, every worker reads the control log this often.
    pub(crate) const RECHECK_PAUSE: Duration = Duration::from_secs(30);
    /// How long a record may take to read before the log is asked whether it has so many.
    pub(crate) const READ_PATIENCE: Duration = Duration::from_secs(2);
}

pub(crate) mod recovery {
    use super::Duration;

    pub(crate) const LOG_LIMIT: Duration = Duration::from_secs(3);
}

pub(crate) mod scans {
    use super::Duration;

    pub(crate) const TURN: Duration = Duration::from_millis(4);
    /// A simulated clock stands still during a turn, so the steps are counted too.
    pub(crate) const TURN_STEPS_MAX: usize = 512;
    /// A page is sent after this long, well before the gateway gives up. It also bounds the work for one that has gone.
    pub(crate) const PAGE_TIME: Duration = Duration::from_secs(1);
    /// A page may take tens of megabytes. Any further scans send theirs after each turn.
    pub(crate) const OPEN_PAGES_MAX: usize = 2;
}

pub(crate) mod service {
    use super::Duration;

    /// How long a watch is held before the reader is told that there is nothing new.
    pub(crate) const WATCH_HOLD: Duration = Duration::from_millis(500);
    /// So many questions about pins may hold excerpts at once, each of a few megabytes.
    pub(crate) const EXCERPTS_MAX: usize = 8;
    /// The same for changes of scores. Every gateway asks every worker for those, so an idle cluster is asked seldom.
    pub(crate) const SCORES_HOLD: Duration = Duration::from_secs(4);
    /// A longer ranking is too much work for the network's thread, which supersteps need.
    pub(crate) const INLINE_RANKING_MAX: usize = 1000;
}

pub(crate) mod status {
    use super::Duration;

    /// A coordinator that is well answers several heartbeats a second.
    pub(crate) const ANSWER_MEMORY: Duration = Duration::from_secs(10);
    /// A worker that wakes to find itself replaced goes on for this long, to stage what its peers staged while it slept.
    pub(crate) const WINDING_UP: Duration = Duration::from_millis(250);
}

pub(crate) mod store_proxy {
    use super::Duration;

    pub(crate) const PROBE_LIMIT: Duration = Duration::from_secs(6);
    /// A peer that is slower than this to reach the store is not chosen.
    pub(crate) const PEER_PROBE_LIMIT: Duration = Duration::from_secs(1);
    pub(crate) const REQUEST_LIMIT: Duration = Duration::from_secs(60);
}

pub(crate) mod timing {
    use super::Duration;

    /// Supersteps that take longer than this are logged as information, and the others only for debugging.
    pub(crate) const SLOW: Duration = Duration::from_millis(500);
}

pub(crate) mod release_0_1 {
    use super::Duration;

    pub(crate) const CALL_LIMIT: Duration = Duration::from_secs(3);
    pub(crate) const PAUSE: Duration = Duration::from_secs(1);
}

pub(crate) mod watchdog {
    use super::Duration;

    pub(crate) const TICK: Duration = Duration::from_millis(250);
    /// Half a minute. The largest hub takes a sound program well under a second.
    pub(crate) const STALL_TICKS: u32 = 120;
    /// So many more for each GiB of the worker's memory, since the engine's own passes over a partition finish no vertex.
    pub(crate) const STALL_TICKS_PER_GIBIBYTE: u32 = 40;
    /// How long a worker that has lost its computing thread waits for the coordinators to act on its report.
    pub(crate) const REPORT_TICKS_MAX: u32 = 40;
}
