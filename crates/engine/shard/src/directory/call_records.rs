//! Getting the fields of each call to its caller's owner.
//!
//! The insert travels as any other does. Its fields go straight to the caller's home, wait there until the insert has
//! come by and placed the caller, and go on to the owner in the same exchange as the insert.

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::SendBuffers;
use tidewater_exchange::sorting::ahead;
use tidewater_model::{CallRecord, Fields, Rank, Time, VertexId};
use tidewater_protocol::error::EpochError;

use super::part::Part;

/// A [`CallRecord`] as it travels.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct RoutedCall {
    src: VertexId,
    dst: VertexId,
    imei: u64,
    cell: u64,
    time: Time,
    outcome_bits: u32,
}

impl RoutedCall {
    #[inline]
    pub(crate) fn src(&self) -> VertexId {
        self.src
    }
}

impl From<RoutedCall> for CallRecord {
    #[inline]
    fn from(RoutedCall { src, dst, imei, cell, time, outcome_bits }: RoutedCall) -> Self {
        Self { src, dst, time, fields: Fields::from_outcome_bits(outcome_bits, imei, cell) }
    }
}

/// Addresses a call's fields for [`Channel::CallRecords`](tidewater_exchange::Channel::CallRecords). The leader sends them to the caller's home.
#[inline]
pub fn send_call_record(CallRecord { src, dst, time, fields }: CallRecord, to: Rank, buffers: &mut SendBuffers) {
    let Fields { imei, cell, .. } = fields;
    buffers.write_plain(to, &RoutedCall { src, dst, imei, cell, time, outcome_bits: fields.outcome_bits() });
}

pub(super) fn address_to_owners<'a>(
    part: &Part,
    calls: impl Iterator<Item = &'a RoutedCall> + Clone,
) -> Result<SendBuffers, EpochError> {
    let mut to_owners = SendBuffers::default();
    for (call, next) in ahead(calls) {
        next.into_iter().for_each(|next| part.prefetch(next.src));
        let Some(call) = call else { continue };
        to_owners.write_plain(part.find(call.src).ok_or_else(without_insert)?.owner(), call);
    }
    Ok(to_owners)
}

pub(crate) fn without_insert() -> EpochError {
    EpochError::Inconsistent("a call's fields came without their insert")
}
