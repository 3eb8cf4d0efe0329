//! Every bound on what a client can make a gateway hold or wait for.
//!
//! Each kind of request has a budget of its own, so that none can starve another, and each token a share of it.

use std::num::NonZero;
use std::time::Duration;

use tidewater_api::CHUNK_ROWS_MAX;
use tidewater_model::{BATCH_UPDATES_MAX, IndexNode};
use tidewater_query::SQL_BYTES_MAX;

/// Something that requests hold, of which a gateway has only so much.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Resource {
    /// Those that have shown a token.
    Connections,
    /// Reads of a superstep that is still to come.
    Waits,
    /// Bodies count from their first byte until they are answered.
    BatchBytes,
    ChunkBytes,
    QuestionBytes,
    /// Answers that their clients have yet to read.
    AnswerBytes,
    /// Each of the next three makes workers keep an old view of the graph.
    Inquiries,
    Exports,
    Pins,
    Feeds,
    /// Feeds that are fetching their next events, whose size is not known until they have come.
    AlertSearches,
    /// Inquiries that are gathering evidence, which takes 300 MiB for a clique of a thousand.
    Evidence,
    /// Readings of snapshots and cases.
    PastFiles,
    /// Queries that hold more than a few MiB, up to what their [`Memory`](tidewater_query::Memory) allows.
    LargeQueries,
}

/// How much there is of a [`Resource`].
#[derive(Clone, Copy)]
pub struct Budget {
    /// For one token.
    pub share: usize,
    /// For all together.
    pub total: usize,
    /// What the amounts count.
    pub unit: &'static str,
}

impl Resource {
    /// Every kind.
    pub const ALL: [Self; 14] = [
        Self::Connections,
        Self::Waits,
        Self::BatchBytes,
        Self::ChunkBytes,
        Self::QuestionBytes,
        Self::AnswerBytes,
        Self::Inquiries,
        Self::Exports,
        Self::Pins,
        Self::Feeds,
        Self::AlertSearches,
        Self::Evidence,
        Self::PastFiles,
        Self::LargeQueries,
    ];

    /// How much of it there is.
    pub const fn budget(self) -> Budget {
        let (share, total, unit) = match self {
            Self::Connections => (2048, 16_384, "connections"),
            Self::Waits => (256, 4096, "reads that wait for a superstep"),
            Self::BatchBytes => (128 << 20, 256 << 20, "bytes of batches"),
            Self::ChunkBytes => (128 << 20, 256 << 20, "bytes of chunks"),
            Self::QuestionBytes => (8 << 20, 64 << 20, "bytes of questions"),
            Self::AnswerBytes => (64 << 20, 512 << 20, "bytes of unread answers"),
            Self::Inquiries => (4, 64, "inquiries in progress"),
            Self::Exports => (4, 16, "exports"),
            Self::Pins => (2, 8, "pins"),
            Self::Feeds => (16, 64, "feeds of alerts"),
            Self::AlertSearches => (2, 16, "searches for alerts"),
            Self::Evidence => (1, 2, "gatherings of evidence"),
            Self::PastFiles => (1, 2, "readings of snapshots and cases"),
            Self::LargeQueries => (1, 2, "large queries"),
        };
        Budget { share, total, unit }
    }
}

/// The requests that one token may make in a second, unless the settings say otherwise. They take about a core, and
/// through two gateways they allow one client 20,000 reads a second.
pub const TOKEN_REQUEST_RATE: NonZero<u32> = NonZero::new(12_000).unwrap();
/// So many screenings count as one request. A token may then make 240,000 a second, which is what several cores answer.
pub const SCREENINGS_PER_REQUEST: u32 = 20;
/// Each so many bytes of an answer count as one more request.
pub const ANSWER_BYTES_PER_REQUEST: usize = 4 << 10;
/// A request that is refused for its budget or its rights counts as this many. It does nobody any good, and a client
/// that ignores refusals would otherwise keep a core busy with them.
pub const REQUESTS_PER_REFUSAL: u32 = 60;
/// What a request costs of the time of an address that shows no token, which makes 2,000 a second.
pub const ANONYMOUS_REQUEST_COST: Duration = Duration::from_micros(500);
/// What a TLS handshake costs of its address's time, which makes 500 a second, and of one of the gateway's cores. It takes
/// a quarter to a half of this, with the keys of `tidewater certificates`.
pub const HANDSHAKE_COST: Duration = Duration::from_millis(2);
/// What opening a feed of alerts costs: every worker may have to search all the changes that it remembers.
pub const FEED_COST: Duration = Duration::from_millis(50);
/// What a new pin costs besides the work that is done with it: supersteps must copy each page that they change.
pub const PIN_COST: Duration = Duration::from_millis(20);
/// How far a token's costs may run ahead of the clock before its requests wait.
pub const RATE_BURST: Duration = Duration::from_millis(50);

/// The bytes of bodies and chunks that one token may make a gateway take in each second. Beyond that its uploads wait.
/// A stream of 200,000 updates a second as JSON is a twentieth of it.
pub const UPLOAD_BYTES_PER_SECOND: u32 = 512 << 20;
/// What it costs of that second to judge one source of a write, for which all other writes wait,
pub const JUDGED_SOURCE_COST: Duration = Duration::from_micros(5);
/// and one run of its ids.
pub const JUDGED_RUN_COST: Duration = Duration::from_nanos(500);
/// The runs of ids that one token's writes may have on their way to the log. Its budgets of gaps can be passed by as many.
pub const RUNS_UNDER_WAY_MAX: u64 = 2 * BATCH_UPDATES_MAX as u64;
/// A write with no more than these is not counted, since connections are bounded too.
pub const FREE_RUNS_MAX: u64 = 8;
/// What a page of the list of sources costs: the leader may have to pass over all of them.
pub const SOURCE_PAGE_COST: Duration = Duration::from_millis(2);

/// Something that is kept for ever, of which a token may add much at once and then only a trickle.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Allowance {
    AuditLog,
    /// It binds analysts, and everyone's orders. Writers are otherwise trusted with the log's disk, since calls must
    /// never be turned away.
    UpdateLog,
    Cases,
}

impl Allowance {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::AuditLog, Self::UpdateLog, Self::Cases];
    /// What a token may add to each at once, which is about a million flags,
    pub const BURST_BYTES: u32 = 128 << 20;
    /// and from then on.
    pub const BYTES_PER_SECOND: u32 = 16 << 10;

    /// The kind as a word.
    pub const fn name(self) -> &'static str {
        match self {
            Self::AuditLog => "the audit log",
            Self::UpdateLog => "the update log",
            Self::Cases => "the cases",
        }
    }
}

/// What a log keeps for each record besides its payload, at most.
pub const RECORD_OVERHEAD_BYTES: usize = 80;
/// What the end of an import, a handover or a backup's marker costs of that allowance. No backlog holds these back, so
/// a token may give only 8,192 at once, and then one a second.
pub const ORDER_BYTES: usize = 16 << 10;
/// The chunks that a token may have stored and not logged. `tidewater import` has six on their way.
pub const UNLOGGED_CHUNKS_MAX: usize = 64;
/// How long one counts.
pub const UNLOGGED_CHUNK_SECONDS: u32 = 24 * 3600;
/// The index that a token may have stored for rows that it has not sent. `tidewater import` is a tenth of that ahead.
pub const UNSENT_INDEX_BYTES_MAX: u64 = 2 << 30;
/// The least that one of its nodes counts as.
pub const NODE_BYTES_MIN: u64 = 128 << 10;

/// A queue is long if it would take over this long to work off,
pub const QUEUE_LIMIT: Duration = Duration::from_millis(5);
/// and has at least so many connections in it.
pub const LONG_QUEUE_MIN: i64 = 128;
/// A gateway is overloaded once most requests have met one in two windows of this length.
pub const OVERLOAD_WINDOW: Duration = Duration::from_millis(100);
/// The least time between two of one connection's refusals for that, which is what `Retry-After` asks for.
pub const REFUSAL_PAUSE: Duration = Duration::from_secs(1);
/// The memory for scores, unless the settings say otherwise. It holds 89 million that are above 0.
pub const SCREENING_BYTES: u64 = 1 << 30;
/// A connection moves to the fast path after so many like screenings in a row. Moving there and back costs about as much.
pub const STREAK_MIN: u32 = 4;
/// The room for a request there,
pub const FAST_HEAD_BYTES_MAX: usize = 2 << 10;
/// the headers that it may have,
pub const FAST_HEADERS_MAX: usize = 24;
/// and the answers that are sent together.
pub const FAST_ANSWER_BYTES_MAX: usize = 8 << 10;

/// Connections that have shown no token.
pub const ANONYMOUS_CONNECTIONS_MAX: usize = 4096;
/// The time for a TLS handshake, and for the head of a request. It therefore also ends idle connections.
pub const HEAD_LIMIT: Duration = Duration::from_secs(30);
/// A caller's first TLS message. An ordinary one has a tenth of this at most.
pub const GREETING_BYTES_MAX: usize = 32 << 10;
/// A connection's buffer, and so the head of a request.
pub const HEAD_BYTES_MAX: usize = 128 << 10;
/// The same in HTTP/2, where a connection may have many heads at once,
pub const HTTP2_HEAD_BYTES_MAX: u32 = 32 << 10;
/// one for each of so many streams.
pub const HTTP2_STREAMS_MAX: u32 = 256;
/// How long a client may take none of its answer.
pub const SEND_STALL_LIMIT: Duration = Duration::from_secs(30);
/// How long a small answer may yet take once its stream of HTTP/2 is to be closed, before the whole connection is.
pub const HTTP2_CLOSING_LIMIT: Duration = Duration::from_secs(1);
/// An answer up to this size is bounded well enough by the number of connections.
pub const SMALL_ANSWER_BYTES_MAX: u64 = 4 << 10;
/// How long a client may take over the whole of a larger one, streams aside.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(120);

/// The bounds on one kind of request body.
#[derive(Clone, Copy)]
pub struct BodyLimits {
    /// One body.
    pub bytes_max: usize,
    /// The budget that it counts against.
    pub resource: Resource,
    /// The time for a whole body to arrive.
    pub arrival: Duration,
}

/// Batches of updates. The largest one fits even as indented JSON.
pub const BATCH_BODY: BodyLimits =
    BodyLimits { bytes_max: 4 << 20, resource: Resource::BatchBytes, arrival: Duration::from_secs(10) };
/// Chunks of bulk imports. An insert takes at most 30 bytes.
pub const CHUNK_BODY: BodyLimits =
    BodyLimits { bytes_max: 32 * CHUNK_ROWS_MAX, resource: Resource::ChunkBytes, arrival: Duration::from_secs(60) };
/// Nodes of files' indexes.
pub const INDEX_BODY: BodyLimits = BodyLimits { bytes_max: IndexNode::BYTES_MAX, ..CHUNK_BODY };
/// The ids of a lookup, or the runs of a closing.
pub const LOOKUP_BODY: BodyLimits =
    BodyLimits { bytes_max: 512 << 10, resource: Resource::QuestionBytes, arrival: Duration::from_secs(10) };
/// Well over the longest query, so that the sender of a longer one has finished, and hears why it is refused.
pub const QUERY_BODY: BodyLimits = BodyLimits { bytes_max: 32 * SQL_BYTES_MAX, ..LOOKUP_BODY };
/// A stored rule's two conditions together. Every snapshot of the control log has them.
pub const RULE_BYTES_MAX: usize = 4096;
/// Everything else, which is a line of JSON.
pub const SMALL_BODY: BodyLimits =
    BodyLimits { bytes_max: 4 << 10, resource: Resource::QuestionBytes, arrival: Duration::from_secs(10) };

/// A batch up to this size is parsed in less time than it takes to hand it to another thread.
pub const INLINE_PARSE_BYTES_MAX: usize = 16 << 10;
/// Chunks being unpacked at once: one for each core, within these bounds. Each takes up to 80 MB.
pub const CHUNK_CHECKS_MIN: usize = 4;
/// The upper of those bounds.
pub const CHUNK_CHECKS_MAX: usize = 8;
/// So many chunks that have been stored are logged without being unpacked again, if that is within this time.
pub const DESCRIPTIONS_MAX: usize = 16;
/// That time.
pub const DESCRIPTION_AGE_MAX: Duration = Duration::from_secs(5);
/// About what a row of a chunk takes on a disk.
pub const STORED_ROW_BYTES: u64 = 10;

/// A stream's writes are refused once the supersteps need this long for those that wait, beyond what a stall has left.
pub const DRAIN_MAX: Duration = Duration::from_secs(30);
/// An import's are refused sooner.
pub const IMPORT_DRAIN_MAX: Duration = Duration::from_secs(5);
/// The batches of one gateway that may wait, in bytes of the log. That is about 20 minutes of 200,000 calls a second.
pub const LAG_BYTES_MAX: u64 = 8 << 30;
/// So many imported rows may wait in any cluster.
pub const LAG_ROWS_MIN: u64 = 16_000_000;
/// A gateway counts the room that others' writes take once they have waited about this long for a superstep.
pub const COUNTING_PAUSE: Duration = Duration::from_millis(500);
/// A write is refused once others have taken its room so often, just as it was to be logged.
pub const QUOTA_ATTEMPTS_MAX: usize = 8;
/// Chunks wait in the store, and are best applied all at once.
/// They are refused only once more rows are waiting than the graph has edges, and this many for each worker.
pub const LAG_ROWS_PER_WORKER_MAX: u64 = 4_000_000;
/// An import that declares more rows than the graph has edges is a first import, and is best taken as a whole. So its
/// batches count as chunks do, and it may run ahead by as many rows as the largest worker would hold.
pub const FIRST_IMPORT_ROWS_PER_WORKER_MAX: u64 = 2_000_000_000;

/// The longest that a read waits, whatever it asks for.
pub const WAIT_MAX: Duration = Duration::from_secs(600);
/// Even a screening that wants no wait is given so long to reach a superstep which is known to be complete.
pub const FLOOR_WAIT_MIN: Duration = Duration::from_millis(250);
/// How long each step of an operator's order may take.
pub const ORDER_LIMIT: Duration = Duration::from_secs(8);
/// How long an undo may take to read the files, to look into the store, or to be logged.
pub const UNDO_STEP_LIMIT: Duration = Duration::from_secs(15);
/// A file that is wrong is usually noticed on the next working day.
pub const UNDO_FOR: Duration = Duration::from_hours(48);
/// It holds a checkpoint of 4M subscribers and two days of 2,000 updates a second. At the full rate that would be 1.3 TB.
pub const UNDO_BYTES: u64 = 16 << 30;
/// A ring list longer than this counts as an inquiry.
pub const INLINE_RINGS_MAX: usize = 1000;
/// The threads that inquiries and exports share.
pub const BACKGROUND_THREADS: usize = 4;
/// The longest that an export or a pin lasts, however it is used.
pub const EXPORT_LIFE: Duration = Duration::from_secs(6 * 3600);
/// How much of the log an export gathers before it sends it.
pub const LOG_BUFFER_BYTES: usize = 256 << 10;
/// How long a pin outlives its last use.
pub const PIN_IDLE_LIMIT: Duration = Duration::from_secs(120);

/// How long an inquiry or an export may wait for its token's earlier ones.
pub const QUEUEING_LIMIT: Duration = Duration::from_secs(5);
/// How long an inquiry may work once it has its superstep.
pub const INQUIRY_LIMIT: Duration = Duration::from_secs(30);
/// The longest list in its answer.
pub const INQUIRY_ITEMS_MAX: usize = 1024;
/// The snapshots that one request for a number's history may read.
pub const HISTORY_ENTRIES_MAX: usize = 200;
/// One snapshot or case. At 400 million subscribers and the default `--min-score`, a snapshot has about a third of this.
pub const PAST_FILE_BYTES_MAX: u64 = 128 << 20;

/// The longest way of writing a subscriber's number.
pub const WRITTEN_NUMBER_BYTES_MAX: usize = 100;

/// The marks whose outcome a gateway waits for. Those beyond it get no line about theirs.
pub const AUDIT_MARKS_AWAITED_MAX: usize = 250_000;
/// How often the audit log gets a caller's counts. A gateway that is killed loses this much of them.
pub const AUDIT_COUNT_PERIOD: Duration = Duration::from_secs(10);
/// The counts that are kept apart by address. Beyond this, they are kept by token and route alone.
pub const AUDIT_COUNTS_MAX: usize = 1024;
/// The same for requests that were refused for want of a token.
pub const AUDIT_STRANGER_COUNTS_MAX: usize = 128;
/// How many notes on marks are written at once. Each keeps a thread for as long as the disk hangs.
pub const AUDIT_NOTES_AT_ONCE: usize = 64;
/// How long a request waits for its line, and after how long one write counts as a stall.
pub const AUDIT_WRITE_LIMIT: Duration = Duration::from_secs(10);

/// The pause between one feed's questions to the workers.
pub const FEED_PAUSE: Duration = Duration::from_millis(100);
/// The time of a long search counts so many times, so that a token's rules take at most half a core of each worker.
pub const SEARCH_COST_FACTOR: u32 = 2;
/// An unfinished search may hold so many crossings without one of the [`Resource::AlertSearches`].
pub const FREE_CROSSINGS_MAX: usize = 16_384;
/// How long a feed runs before its client must resume it.
pub const FEED_LIFE: Duration = Duration::from_secs(300);
