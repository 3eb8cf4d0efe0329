//! Getting the fields of each call to its caller's owner.
//!
//! The insert travels as any other does. Its fields go straight to the caller's home, wait there until the insert has
//! come by and placed the caller, and go on to the owner in the same exchange as the insert.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{PREFETCH_BATCH, Partition};
use tidewater_model::format::FormatError;
use tidewater_model::{CallRecord, Fields, Rank, Time, VertexId};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{CALL_RECORD_BYTES, MemoryGuard};

use super::directory::Directory;
use crate::exchange::{Channel, Inbox, SendBuffers};

/// So many calls are sorted by caller together. They take a few MiB.
const CALLS_AT_ONCE: usize = 1 << 16;

/// A [`CallRecord`] as it travels.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct RoutedCall {
    src: VertexId,
    dst: VertexId,
    imei: u64,
    cell: u64,
    time: Time,
    outcome_bits: u32,
}

impl From<RoutedCall> for CallRecord {
    #[inline]
    fn from(RoutedCall { src, dst, imei, cell, time, outcome_bits }: RoutedCall) -> Self {
        Self { src, dst, time, fields: Fields::from_outcome_bits(outcome_bits, imei, cell) }
    }
}

/// Addresses a call's fields for [`Channel::CallRecords`]. The leader sends them to the caller's home.
#[inline]
pub fn send_call_record(CallRecord { src, dst, time, fields }: CallRecord, to: Rank, buffers: &mut SendBuffers) {
    let Fields { imei, cell, .. } = fields;
    buffers.write_plain(to, &RoutedCall { src, dst, imei, cell, time, outcome_bits: fields.outcome_bits() });
}

/// Those that have reached their callers' home.
pub(super) fn received(inbox: &Inbox) -> Result<Vec<RoutedCall>, FormatError> {
    Ok(inbox.plain_batches::<RoutedCall>(Channel::CallRecords)?.flatten().collect())
}

pub(super) fn address_to_owners(directory: &Directory, calls: Vec<RoutedCall>) -> Result<SendBuffers, EpochError> {
    let mut to_owners = SendBuffers::default();
    for batch in calls.chunks(PREFETCH_BATCH) {
        directory.prefetch(batch.iter().map(|call| call.src));
        for call in batch {
            to_owners.write_plain(directory.find(call.src).ok_or_else(without_insert)?.owner(), call);
        }
    }
    Ok(to_owners)
}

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

fn without_insert() -> EpochError {
    EpochError::Inconsistent("a call's fields came without their insert")
}
