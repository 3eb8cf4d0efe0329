//! Adding the fields of calls to their callers' activities.

use tidewater_graph::Partition;
use tidewater_model::CallRecord;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{CALL_RECORD_BYTES, MemoryGuard};

use crate::directory::{RoutedCall, without_insert};
use crate::exchange::{Channel, Inbox};

/// So many calls are sorted by caller together. They take a few MiB.
const CALLS_AT_ONCE: usize = 1 << 16;

/// Adds those that have reached their callers' owner, whose inserts have been applied.
pub(super) fn apply(partition: &mut Partition, inbox: &Inbox, memory: &MemoryGuard) -> Result<(), EpochError> {
    let mut calls = inbox.plain_batches::<RoutedCall>(Channel::CallRecords)?.flatten().peekable();
    while calls.peek().is_some() {
        let some = Vec::from_iter(calls.by_ref().take(CALLS_AT_ONCE).map(CallRecord::from));
        memory.ensure_room_unless_small(some.len() as u64 * CALL_RECORD_BYTES)?;
        if !partition.add_call_records(&some) {
            return Err(without_insert());
        }
    }
    Ok(())
}
