//! What one worker sends another in one hop of an exchange.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::Rank;
use tidewater_model::format::{Format, FormatError, append, take};

use super::aggregate::Aggregates;
use super::messages::{Channel, Message};
use crate::protocol::Hop;

const MESSAGE: Format = Format { name: "frame", tag: *b"TWfr", version: 5 };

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
}

#[derive(Debug)]
pub(super) enum Packet {
    Frame(Hop, Rank, Frame),
    /// The sender has sent every frame up to this hop. One that has not arrived before this message never will.
    Progress(Hop, Rank),
}

#[derive(Serialize, Deserialize)]
enum Header {
    Frame(Hop, Rank, Aggregates),
    Progress(Hop, Rank),
}

pub(super) fn encode_frame<'a>(
    hop: Hop,
    from: Rank,
    sums: &Aggregates,
    messages: impl Iterator<Item = &'a Message> + Clone,
) -> Bytes {
    let size = messages.clone().map(|message| message.body.len() + 12).sum::<usize>() + sums.size_hint() + 16;
    MESSAGE.seal(size, |bytes| {
        append(bytes, &Header::Frame(hop, from, sums.clone()));
        for message in messages {
            append(bytes, &(message.channel, message.from, message.to, message.body.len()));
            bytes.extend_from_slice(&message.body);
        }
    })
}

pub(super) fn encode_progress(hop: Hop, from: Rank) -> Bytes {
    MESSAGE.encode(&Header::Progress(hop, from))
}

pub(super) fn decode(message: &Bytes) -> Result<Packet, FormatError> {
    let mut rest = MESSAGE.open(message)?;
    let (hop, sender, sums) = match take(&mut rest)? {
        Header::Frame(hop, sender, sums) => (hop, sender, sums),
        Header::Progress(hop, sender) => return Ok(Packet::Progress(hop, sender)),
    };
    let mut messages = Vec::new();
    while !rest.is_empty() {
        let (channel, from, to, length): (Channel, Rank, Option<Rank>, usize) = take(&mut rest)?;
        let body = rest.split_off(..length).ok_or(FormatError::Malformed(MESSAGE.name))?;
        messages.push(Message { channel, from, to, body: message.slice_ref(body) });
    }
    Ok(Packet::Frame(hop, sender, Frame { messages, sums }))
}
