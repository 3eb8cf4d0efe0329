//! Changes bytes on their way, for fuzzing. Real traffic reaches far deeper into a decoder than random bytes do.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_model::hash::checksum;

const CHECKSUM_BYTES: usize = size_of::<u64>();

/// A kind of bytes that a node reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Between workers.
    Frames,
    /// To workers and coordinators.
    Requests,
    /// From them.
    Responses,
    /// From the store and from workers' disks.
    Checkpoints,
}

/// One change to one item of a channel.
#[derive(Clone, Debug)]
pub struct Mutation {
    /// How many items go by unharmed first.
    pub spared: usize,
    /// Where the change is, modulo the item's length.
    pub offset: usize,
    /// How many bytes it removes there, at most.
    pub removed: usize,
    /// What it puts in their place.
    pub inserted: Vec<u8>,
}

/// What to do to a channel.
#[derive(Clone, Debug)]
pub struct Fuzz {
    /// Which one.
    pub channel: Channel,
    /// In order.
    pub mutations: VecDeque<Mutation>,
    /// Whether the checksum is made to fit, as only a forger or a bug would.
    pub is_resealed: bool,
}

#[derive(Default)]
pub(crate) struct Mutator(Mutex<Option<Fuzz>>);

impl Mutator {
    pub(crate) fn set(&self, fuzz: Option<Fuzz>) {
        *self.0.lock() = fuzz;
    }

    pub(super) fn pass(&self, channel: Channel, item: Bytes) -> Bytes {
        let mut fuzz = self.0.lock();
        let Some(fuzz) = fuzz.as_mut().filter(|fuzz| fuzz.channel == channel) else { return item };
        // Most frames are empty and most requests are heartbeats, so a long item uses up more of the wait.
        let is_due = |next: &mut Mutation| {
            next.spared = next.spared.saturating_sub(item.len().ilog2().saturating_sub(4).pow(2).max(1) as usize);
            next.spared == 0
        };
        let Some(Mutation { offset, removed, inserted, .. }) = fuzz.mutations.pop_front_if(is_due) else { return item };
        let mut bytes = item[..item.len() - if fuzz.is_resealed { CHECKSUM_BYTES } else { 0 }].to_vec();
        let start = offset % bytes.len();
        bytes.splice(start..bytes.len().min(start.saturating_add(removed)), inserted);
        if fuzz.is_resealed {
            bytes.extend(checksum(0, &bytes).to_le_bytes());
        }
        bytes.into()
    }
}
