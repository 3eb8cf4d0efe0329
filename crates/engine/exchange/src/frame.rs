//! What one worker sends another in one hop of an exchange.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::Rank;
use tidewater_model::format::{Format, FormatError, append, take};
use tidewater_protocol::messages::Hop;

use super::aggregate::Aggregates;
use super::messages::{Channel, Message};

const MESSAGE: Format = Format { name: "frame", tag: *b"TWfr", version: 13 };

#[derive(Debug, Default)]
pub(super) struct Frame {
    pub messages: Vec<Message>,
    pub sums: Aggregates,
}

impl Frame {
    pub(super) fn merge(&mut self, other: Self) {
        self.messages.extend(other.messages);
        self.sums.merge(other.sums);
    }

    /// Merges the contents of a [`Packet::Frame`], straight from their bytes.
    pub(super) fn merge_encoded(&mut self, contents: &Bytes) -> Result<(), FormatError> {
        let mut rest = &contents[..];
        self.sums.merge_encoded(&mut rest)?;
        while !rest.is_empty() {
            let (channel, packed_item_bytes, count): (Channel, u8, usize) = take(&mut rest)?;
            for _ in 0..count {
                let (from, to, length): (Rank, Rank, usize) = take(&mut rest)?;
                let body = contents.slice_ref(rest.split_off(..length).ok_or(FormatError::Malformed(MESSAGE.name))?);
                self.messages.push(Message {
                    channel,
                    from,
                    to: to.checked_sub(1),
                    item_bytes: 0,
                    packed_item_bytes,
                    body,
                });
            }
        }
        Ok(())
    }
}

/// What a frame's receiver must know to tell [how late](super::lateness) its sender was.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Timing {
    /// How long the sender has waited for latecomers in the exchange's earlier legs.
    pub waited_micros: u64,
    /// How many others it sends to in this leg.
    pub receivers: u32,
}

#[derive(Debug)]
pub(super) enum Packet {
    /// The sums and messages have passed the checksum, and are still encoded.
    Frame(Hop, Rank, Timing, Bytes),
    /// The sender has sent every frame up to this hop. One that has not arrived before this message never will.
    Progress(Hop, Rank),
}

#[derive(Serialize, Deserialize)]
enum Header {
    Frame(Hop, Rank, Timing),
    Progress(Hop, Rank),
}

/// Most messages are only a few items, so a run of them of one kind says once what kind that is.
pub(super) fn encode_frame<'a>(
    hop: Hop,
    from: Rank,
    timing: Timing,
    sums: &Aggregates,
    messages: impl Iterator<Item = &'a Message>,
) -> Bytes {
    let kind = |message: &Message| (message.channel, message.packed_item_bytes);
    let mut messages = Vec::from_iter(messages);
    messages.sort_by_key(|message| message.channel);
    let size = messages.iter().map(|message| message.body.len() + 12).sum::<usize>() + sums.size_hint() + 16;
    MESSAGE.seal(size, |bytes| {
        append(bytes, &(Header::Frame(hop, from, timing), sums));
        for run in messages.chunk_by(|first, second| kind(first) == kind(second)) {
            append(bytes, &(kind(run[0]), run.len()));
            for message in run {
                // Zero stands for everyone, which takes a byte less than an option.
                append(bytes, &(message.from, message.to.map_or(0, |to| to + 1), message.body.len()));
                bytes.extend_from_slice(&message.body);
            }
        }
    })
}

pub(super) fn encode_progress(hop: Hop, from: Rank) -> Bytes {
    MESSAGE.encode(&Header::Progress(hop, from))
}

pub(super) fn decode(message: &Bytes) -> Result<Packet, FormatError> {
    let message = &match MESSAGE.open(message)? {
        Cow::Borrowed(payload) => message.slice_ref(payload),
        Cow::Owned(converted) => converted.into(),
    };
    let mut rest = &message[..];
    Ok(match take(&mut rest)? {
        Header::Frame(hop, sender, timing) => Packet::Frame(hop, sender, timing, message.slice_ref(rest)),
        Header::Progress(hop, sender) => Packet::Progress(hop, sender),
    })
}
