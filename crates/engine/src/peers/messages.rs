//! What goes into an exchange, and what comes out.

use std::collections::BTreeMap;

use bytemuck::Pod;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_graph::PREFETCH_BATCH;
use tidewater_model::Rank;
use tidewater_model::format::{FormatError, append, take};

/// What a message is about. A number is a program's position in the settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Channel {
    Plan,
    Updates,
    /// What is left of edges whose calls have ended.
    Remainders,
    Places,
    Vanished,
    Introductions(u8),
    Values(u8),
    Votes(u8),
    Members(u8),
    Leavers(u8),
    Owners,
    Rows(u8),
    Ranks(u8),
    Reports,
    Offers,
    Grants,
    Moves,
    Parcels,
    /// The values that moving vertices need.
    Luggage(u8),
    /// Their outcomes and tallies.
    Belongings(u8),
}

/// What bytes between workers were spent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Traffic {
    /// Routing updates to their owners.
    Updates,
    /// The rounds of the programs.
    Values,
    /// Gathering groups, and publishing.
    Results,
    /// Deciding on moves, and making them.
    Migration,
    /// Plans, reports, and the frames around everything.
    Control,
}

impl Traffic {
    /// Every kind, in the order of their numbers.
    pub const ALL: [Self; 5] = [Self::Updates, Self::Values, Self::Results, Self::Migration, Self::Control];

    /// The kind as a word.
    pub fn name(self) -> &'static str {
        ["updates", "values", "results", "migration", "control"][self as usize]
    }
}

impl Channel {
    pub(super) fn traffic(self) -> Traffic {
        match self {
            Self::Updates | Self::Remainders | Self::Places | Self::Vanished => Traffic::Updates,
            Self::Introductions(_) | Self::Values(_) | Self::Votes(_) => Traffic::Values,
            Self::Members(_) | Self::Leavers(_) | Self::Owners | Self::Rows(_) | Self::Ranks(_) => Traffic::Results,
            Self::Offers | Self::Grants | Self::Moves | Self::Parcels | Self::Luggage(_) | Self::Belongings(_) => {
                Traffic::Migration
            }
            Self::Plan | Self::Reports => Traffic::Control,
        }
    }
}

/// A number that is added up over all workers on the way, modulo 2^64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Sum {
    Demotions,
    /// A program, and which of its totals.
    Totals(u8, u8),
    Granted,
    FailedLoads,
    /// Of those, the ones that failed only because the store did not answer; later, the ones that it still fails.
    AwaitingStore,
    EdgesOut,
    EdgesIn,
    OwnersByOwners,
    OwnersByHomes,
    Rows,
    Moves,
    Bytes(Traffic),
    FullWorkers,
    CompactionsDue,
    CompactionsBehind,
    UnsavedDeltas,
    UnsavedBases,
    FailingSaves,
    Gaps,
    WornBases,
    /// The bytes that are left for later instalments of an exchange.
    Unsent,
}

pub(super) type Sums = BTreeMap<Sum, u64>;

pub(super) fn add(sums: &mut Sums, sum: Sum, amount: u64) {
    if amount != 0 {
        let total = sums.entry(sum).or_default();
        *total = total.wrapping_add(amount);
    }
}

#[derive(Clone, Debug)]
pub(super) struct Message {
    pub channel: Channel,
    pub from: Rank,
    /// `None` for everyone.
    pub to: Option<Rank>,
    pub body: Bytes,
}

/// A run of items being written for each worker.
#[derive(Debug, Default)]
pub(crate) struct SendBuffers(Vec<Vec<u8>>);

impl SendBuffers {
    #[inline]
    pub(crate) fn to(&mut self, rank: Rank) -> &mut Vec<u8> {
        if rank >= self.0.len() {
            self.0.resize(rank + 1, Vec::new());
        }
        &mut self.0[rank]
    }

    /// Adds an item in a compact form, for [`Inbox::items`].
    #[inline]
    pub(crate) fn write(&mut self, rank: Rank, item: &impl Serialize) {
        append(self.to(rank), item);
    }

    /// Adds an item just as it is in memory, for [`Inbox::plain_items`].
    #[inline]
    pub(crate) fn write_plain(&mut self, rank: Rank, item: &impl Pod) {
        self.to(rank).extend_from_slice(bytemuck::bytes_of(item));
    }

    /// Gives each worker's buffer to its backup too.
    pub(crate) fn with_copies(self, backups: &[Option<Rank>]) -> Self {
        let mut copied = Self(self.0.clone());
        for (buffer, backup) in self.0.iter().zip(backups) {
            if let Some(backup) = backup {
                copied.to(*backup).extend_from_slice(buffer);
            }
        }
        copied
    }
}

/// What one worker puts into an exchange.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    pub(super) messages: Vec<(Channel, Option<Rank>, Bytes)>,
    pub(super) sums: Sums,
}

impl Outbox {
    pub(crate) fn of(channel: Channel, buffers: SendBuffers) -> Self {
        let mut outbox = Self::default();
        outbox.post(channel, buffers);
        outbox
    }

    pub(crate) fn post(&mut self, channel: Channel, buffers: SendBuffers) {
        let written = buffers.0.into_iter().enumerate().filter(|(_, buffer)| !buffer.is_empty());
        self.messages.extend(written.map(|(rank, buffer)| (channel, Some(rank), buffer.into())));
    }

    /// Sends one item to every worker, this one included.
    pub(crate) fn broadcast(&mut self, channel: Channel, item: &impl Serialize) {
        let mut body = Vec::new();
        append(&mut body, item);
        self.messages.push((channel, None, body.into()));
    }

    pub(crate) fn add(&mut self, sum: Sum, amount: impl Into<u64>) {
        add(&mut self.sums, sum, amount.into());
    }
}

/// What one worker gets out of an exchange. Each channel is in the order of the senders' ranks, and then as written.
#[derive(Debug)]
pub(crate) struct Inbox {
    messages: Vec<Message>,
    sums: Sums,
}

impl Inbox {
    pub(super) fn new(mut messages: Vec<Message>, sums: Sums) -> Self {
        messages.sort_by_key(|message| (message.channel, message.from));
        Self { messages, sums }
    }

    pub(crate) fn sum(&self, sum: Sum) -> u64 {
        self.sums.get(&sum).copied().unwrap_or(0)
    }

    pub(crate) fn messages(&self, channel: Channel) -> impl Iterator<Item = (Rank, &[u8])> {
        let first = self.messages.partition_point(|message| message.channel < channel);
        let messages = self.messages[first..].iter().take_while(move |message| message.channel == channel);
        messages.map(|message| (message.from, &*message.body))
    }

    /// Each item with its sender.
    pub(crate) fn items<T: DeserializeOwned>(
        &self,
        channel: Channel,
    ) -> impl Iterator<Item = Result<(Rank, T), FormatError>> {
        self.messages(channel).flat_map(|(from, body)| pieces(body, move |body| Ok((from, take(body)?))))
    }

    /// A channel's items a few at a time, so that what they refer to can be prefetched. Each batch has one sender.
    pub(crate) fn batches<T: DeserializeOwned>(
        &self,
        channel: Channel,
    ) -> impl Iterator<Item = Result<(Rank, Vec<T>), FormatError>> {
        self.messages(channel).flat_map(|(from, body)| {
            pieces(body, move |body| {
                let mut batch = Vec::with_capacity(PREFETCH_BATCH);
                while !body.is_empty() && batch.len() < PREFETCH_BATCH {
                    batch.push(take(body)?);
                }
                Ok((from, batch))
            })
        })
    }

    /// The items of a channel, a message at a time. They must be packed, so that any address will do.
    pub(crate) fn plain_items<T: Pod>(&self, channel: Channel) -> impl Iterator<Item = Result<&[T], FormatError>> {
        self.messages(channel)
            .map(|(_, body)| bytemuck::try_cast_slice(body).map_err(|_| FormatError::Malformed("message")))
    }
}

/// Reads a message piece by piece, to its end or its first error.
fn pieces<T>(
    mut body: &[u8],
    read: impl Fn(&mut &[u8]) -> Result<T, FormatError>,
) -> impl Iterator<Item = Result<T, FormatError>> {
    std::iter::from_fn(move || (!body.is_empty()).then(|| read(&mut body).inspect_err(|_| body = &[])))
}
