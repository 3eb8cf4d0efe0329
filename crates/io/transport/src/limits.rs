//! Every size and time that bounds the transport.

use std::time::Duration;

/// The longest message, request or answer.
pub const FRAME_BYTES: usize = 2 << 30;
/// The longest frame from a peer that has not yet been accepted.
pub const HANDSHAKE_BYTES: usize = 1 << 10;
/// How much of a frame must arrive before its claimed length is believed.
pub const UNPROVEN_BYTES: usize = 1 << 20;
/// A connection that has more than this waiting to be written is given up.
pub const BACKLOG_BYTES: usize = 2 << 30;
/// How much one connection reads or writes before the others get their turn.
pub const TURN_BYTES: usize = 256 << 10;
/// Small, because a machine may hold a hundred thousand connections. Long frames bypass it.
pub const READ_BUFFER_BYTES: usize = 8 << 10;
/// The shared memory of one connection. It counts as resident at both ends, and a longer message costs more in
/// computing than it does in a socket.
#[cfg(target_os = "linux")]
pub const RING_BYTES: usize = 64 << 10;
/// The part of a ring that small messages keep to.
#[cfg(target_os = "linux")]
pub const RING_WARM_BYTES: usize = 7 << 10;

/// The calls from one connection that are being answered at once. Further ones wait in the socket.
pub const CONCURRENT_CALLS: usize = 1 << 16;
/// Connections not yet accepted. Every worker of a cluster may dial a coordinator in the same instant.
pub const LISTEN_BACKLOG: u32 = 4096;

/// Short, because the kernel's retries grow further apart, and a fresh attempt notices a healed partition sooner.
pub const CONNECT_TIME: Duration = Duration::from_millis(3500);
/// Long, because it includes waiting for a busy peer to be scheduled.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(15);
/// A connection whose data or probes go unacknowledged for this long is dead.
#[cfg(target_os = "linux")]
pub const UNACKNOWLEDGED_TIME: Duration = Duration::from_secs(8);
/// How often the I/O thread reads the sockets of a computing thread that is busy.
#[cfg(target_os = "linux")]
pub const BUSY_READ_INTERVAL: Duration = Duration::from_millis(250);
/// It reads them this often instead for so long after a frame that a socket could not have held, so that an import's
/// messages keep coming while the lanes work.
#[cfg(target_os = "linux")]
pub const BULK_READ_INTERVAL: Duration = Duration::from_millis(4);
#[cfg(target_os = "linux")]
pub const BULK_READ_TIME: Duration = Duration::from_secs(2);
/// A connection that has been quiet for this long is probed.
pub const QUIET_TIME: Duration = Duration::from_secs(20);
/// The time between those probes.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after failing to accept, usually for want of file descriptors.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// The least time between two warnings about refused connections.
pub const WARNING_INTERVAL: Duration = Duration::from_secs(10);

const _: () = assert!(FRAME_BYTES <= u32::MAX as usize && HANDSHAKE_BYTES <= UNPROVEN_BYTES);
