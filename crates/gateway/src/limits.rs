//! Every bound on what a client can make a gateway hold or wait for.
//!
//! Writes, bulk imports, exports and inquiries each have a budget of their own, and point reads need none of them, so
//! that no kind of request can starve another.

use std::time::Duration;

use tidewater_api::CHUNK_ROWS_MAX;

/// Open connections.
pub const CONNECTIONS_MAX: usize = 16_384;
/// Open connections from one address.
pub const PEER_CONNECTIONS_MAX: usize = CONNECTIONS_MAX / 4;
/// The time for a TLS handshake, and for the head of a request. It therefore also ends idle connections.
pub const HEAD_LIMIT: Duration = Duration::from_secs(30);
/// A connection's buffer, and so the head of a request.
pub const HEAD_BYTES_MAX: usize = 128 << 10;
/// How long a client may take none of its answer.
pub const SEND_STALL_LIMIT: Duration = Duration::from_secs(30);

/// The bounds on one kind of request body.
#[derive(Clone, Copy)]
pub struct BodyLimits {
    /// One body.
    pub bytes_max: usize,
    /// All bodies of this kind, from their first byte until they are answered.
    pub held_bytes_max: usize,
    /// The time for a whole body to arrive.
    pub arrival: Duration,
}

/// Batches of updates. The largest one fits even as indented JSON.
pub const BATCH_BODY: BodyLimits =
    BodyLimits { bytes_max: 4 << 20, held_bytes_max: 256 << 20, arrival: Duration::from_secs(10) };
/// Chunks of bulk imports. An insert takes at most 30 bytes.
pub const CHUNK_BODY: BodyLimits =
    BodyLimits { bytes_max: 32 * CHUNK_ROWS_MAX, held_bytes_max: 256 << 20, arrival: Duration::from_secs(60) };
/// The ids of a lookup.
pub const LOOKUP_BODY: BodyLimits =
    BodyLimits { bytes_max: 512 << 10, held_bytes_max: 32 << 20, arrival: Duration::from_secs(10) };
/// Everything else, which is a line of JSON.
pub const SMALL_BODY: BodyLimits =
    BodyLimits { bytes_max: 4 << 10, held_bytes_max: 4 << 20, arrival: Duration::from_secs(10) };

/// A batch up to this size is parsed in less time than it takes to hand it to another thread.
pub const INLINE_PARSE_BYTES_MAX: usize = 16 << 10;
/// Chunks being unpacked at once.
pub const CHUNK_CHECKS_MAX: usize = 4;

/// Writes are refused once one that this gateway acknowledged has waited this long for a superstep,
pub const LAG_MAX: Duration = Duration::from_secs(30);
/// or once this many updates are waiting.
pub const LAG_UPDATES_MAX: u64 = 16_000_000;
/// Chunks wait in the store, and are best applied all at once.
/// They are refused only once this many rows for each worker are waiting,
pub const LAG_ROWS_PER_WORKER_MAX: u64 = 4_000_000;
/// or once those of all gateways would fill the workers' memory, if each took this much of it. That is what a row with
/// two new vertices takes at the peak. A call graph's rows take a quarter of it, which the next superstep shows.
pub const ROW_BYTES: u64 = 1024;

/// The longest that a read waits, whatever it asks for.
pub const WAIT_MAX: Duration = Duration::from_secs(600);
/// A ring list longer than this counts as an export.
pub const INLINE_RINGS_MAX: usize = 1000;
/// Exports in progress.
pub const EXPORTS_MAX: usize = 16;
/// How much of the log an export gathers before it sends it.
pub const LOG_PIECE_BYTES: usize = 256 << 10;
/// Pins held for clients. Each makes workers keep an old view of the graph.
pub const PINS_MAX: usize = 8;
/// How long a pin outlives its last use.
pub const PIN_IDLE_LIMIT: Duration = Duration::from_secs(120);

/// The analysts' reads in progress.
pub const INQUIRIES_MAX: usize = 64;
/// The pins that they share.
pub const INQUIRY_PINS_MAX: usize = 4;
/// The longest list in their answers. It has room for all the contacts of anyone but a hub.
pub const INQUIRY_ITEMS_MAX: usize = tidewater_programs::HUB_DEGREE;
/// The ties that are read to explain one score.
pub const EXPLANATION_TIES_MAX: usize = 250_000;

/// What one token may add to the audit trail at once, which is about a million flags,
pub const AUDIT_BURST_BYTES: u64 = 128 << 20;
/// and from then on.
pub const AUDIT_BYTES_PER_SECOND: u64 = 4 << 10;
/// How often the audit trail gets a caller's counts. A gateway that is killed loses this much of them.
pub const AUDIT_COUNT_PERIOD: Duration = Duration::from_secs(10);
/// The counts that are kept apart by address. Beyond this, they are kept by token and route alone.
pub const AUDIT_COUNTS_MAX: usize = 1024;

/// Open feeds of alerts.
pub const FEEDS_MAX: usize = 64;
/// The pause between one feed's questions to the workers.
pub const FEED_PAUSE: Duration = Duration::from_millis(100);
/// How long a feed runs before its client must resume it.
pub const FEED_LIFE: Duration = Duration::from_secs(300);
