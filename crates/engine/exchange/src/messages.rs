//! What goes into an exchange, and what comes out.

use std::any::TypeId;
use std::collections::BTreeMap;

use bytemuck::Pod;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_graph::PREFETCH_BATCH;
use tidewater_host::Lanes;
use tidewater_model::Rank;
use tidewater_model::format::{FormatError, append, take};
use tidewater_protocol::results::Traffic;

use super::aggregate::{Aggregate, Aggregates};
use crate::packing;

/// Room for the items of most messages. Growing from nothing would take several copies for each.
const FIRST_BUFFER_BYTES: usize = 256;
/// Packing so many bytes takes about as long as waking a thread for them.
const PART_BYTES: usize = 32 << 10;

/// What a message is about. A number is a program's position in the settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Channel {
    /// What the leader tells every worker.
    Plan,
    /// Updates, on their way to the owners of their ends.
    Updates,
    /// The weights that are left on edges after calls have left the window.
    Expiries,
    /// Vertices' owners, and whether they are hubs.
    Places,
    /// Vertices that have ceased to exist.
    Vanished,
    /// Every round's values, for new mirrors.
    Backfill(u8),
    /// One round's changed values, for mirrors.
    Values(u8),
    /// Changes to hubs' tallies.
    Votes(u8),
    /// Outcomes, for their groups' homes.
    Members(u8),
    /// Vertices that have left their groups.
    Leavers(u8),
    /// Which vertices a worker has gained or lost, for the published results.
    Owners,
    /// Changed results, for their homes.
    Rows(u8),
    /// Changes to a ranking.
    Ranks(u8),
    /// Every worker's load and memory.
    Reports,
    /// How long their senders have waited for their receivers.
    Lateness,
    /// Vertices that their owners offer to move.
    Offers,
    /// The offers that are accepted.
    Grants,
    /// The new places of migrating vertices.
    Moves,
    /// Their marks and edges.
    MigratedEdges,
    /// The values that they need.
    MigratedValues(u8),
    /// Their outcomes and tallies.
    MigratedState(u8),
    /// Vertices that have or had too many neighbours to be in triangles, for the workers that may not know.
    Crossings,
    /// The neighbours of one end of each edge pair that came or went, for the other end.
    Neighbours,
    /// Changes to counts of common neighbours.
    Common,
    /// Whatever the partitioner sends, as it makes a plan.
    Partitioning,
    /// How many of those bytes are for each of the receiver's partitioners.
    PartitioningLengths,
    /// How many neighbours the ends of changed edge pairs have, for a program that counts triangles.
    Sizes(u8),
    /// The neighbours of the end that has fewer, for the other end.
    Lists(u8),
    /// Changes to that program's counts.
    Credits(u8),
    /// Which neighbours of migrating vertices have too many neighbours to be in triangles.
    MigratedEligibility,
    /// The rows of bulk chunks, and questions and answers about the places of their ends.
    Imported,
    /// What every worker knows of a program's whole graph, for those that join an epoch.
    Totals(u8),
    /// The results in buckets that change hands.
    BucketRows,
    /// The recent changes of results, from a home that leaves its epoch.
    History,
    /// The fields of calls, on their way to their callers' owners.
    CallRecords,
    /// The notes of a wave's marks, from the leader to everyone.
    MarkNotes,
    /// The numbers of the conditional marks that took effect, for the leader.
    MetConditions,
    /// Vertices' uses of handsets, for the handsets' homes.
    HandsetUses(u8),
    /// Counts of the other users of vertices' handsets, for the vertices' owners.
    OtherUsers(u8),
    /// What a superstep has added to a worker's tail, for the tail's holder.
    Tails,
    /// A leading piece of a message that is too long for one frame. No inbox has these.
    Pieces,
    /// The ids of new mirrors whose values are all zeros.
    Zeros(u8),
    /// The places of refilled vertices and of their neighbours, for the workers that mirror them.
    Border,
    /// The ends of imported rows, for their homes,
    PlaceQuestions,
    /// and where those say that they are.
    PlaceAnswers,
}

impl Channel {
    pub(super) fn traffic(self) -> Traffic {
        match self {
            Self::Updates | Self::Imported | Self::Expiries | Self::Places | Self::Vanished => Traffic::Updates,
            Self::CallRecords | Self::MarkNotes | Self::MetConditions => Traffic::Updates,
            Self::PlaceQuestions | Self::PlaceAnswers => Traffic::Updates,
            Self::Backfill(_) | Self::Values(_) | Self::Votes(_) => Traffic::Values,
            Self::Zeros(_) | Self::Crossings | Self::Neighbours | Self::Common => Traffic::Values,
            Self::HandsetUses(_) | Self::OtherUsers(_) => Traffic::Values,
            Self::Sizes(_) | Self::Lists(_) | Self::Credits(_) => Traffic::Values,
            Self::Members(_) | Self::Leavers(_) | Self::Owners | Self::Rows(_) | Self::Ranks(_) => Traffic::Results,
            Self::Offers
            | Self::Grants
            | Self::Moves
            | Self::MigratedEdges
            | Self::MigratedValues(_)
            | Self::MigratedState(_)
            | Self::MigratedEligibility
            | Self::Totals(_)
            | Self::Border
            | Self::BucketRows
            | Self::History
            | Self::PartitioningLengths
            | Self::Partitioning => Traffic::Migration,
            Self::Tails => Traffic::Tails,
            Self::Plan | Self::Reports | Self::Lateness | Self::Pieces => Traffic::Control,
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Message {
    pub channel: Channel,
    pub from: Rank,
    /// `None` for everyone.
    pub to: Option<Rank>,
    /// The size of its items, if they have one. Only its sender knows this.
    pub item_bytes: u8,
    /// The size of the items that have been [packed](packing) into the body, or 0 if it is as it was written.
    pub packed_item_bytes: u8,
    pub body: Bytes,
}

impl Message {
    pub(super) fn is_to_be_packed(&self) -> bool {
        self.item_bytes > 0 && self.to != Some(self.from)
    }

    pub(super) fn pack(&mut self) {
        if let Some(packed) = packing::pack(&self.body, self.item_bytes) {
            (self.packed_item_bytes, self.body) = (self.item_bytes, packed.into());
        }
    }

    pub(super) fn unpack(&mut self) -> Result<(), FormatError> {
        if self.packed_item_bytes > 0 {
            self.body = packing::unpack(&self.body, std::mem::take(&mut self.packed_item_bytes))?.into();
        }
        Ok(())
    }
}

/// A message that has yet to leave its sender.
#[derive(Clone, Debug)]
pub(super) struct Posted {
    channel: Channel,
    pub to: Option<Rank>,
    item_bytes: u8,
    pub body: Bytes,
}

impl Posted {
    /// Takes whole items from the front, up to `bytes_max`.
    pub(super) fn split_off_piece(&mut self, bytes_max: usize) -> Self {
        let body = self.body.split_to(bytes_max - bytes_max % usize::from(self.item_bytes.max(1)));
        Self { channel: Channel::Pieces, body, ..*self }
    }

    pub(super) fn into_message(self, from: Rank) -> Message {
        let Self { channel, to, item_bytes, body } = self;
        Message { channel, from, to, item_bytes, packed_item_bytes: 0, body }
    }
}

/// Does something to each of these messages, on all lanes if they are long enough to be worth a phase.
pub(super) fn edit_each(
    lanes: &Lanes,
    messages: &mut [Message],
    is_due: impl Fn(&Message) -> bool,
    edit: impl Fn(&mut Message) -> Result<(), FormatError> + Sync,
) -> Result<(), FormatError> {
    let bytes: usize = messages.iter().filter(|it| is_due(it)).map(|message| message.body.len()).sum();
    let mut due = messages.iter_mut().filter(|it| is_due(it));
    if lanes.count() == 1 || bytes < PART_BYTES {
        return due.try_for_each(edit);
    }
    let (mut shares, mut passed) = (Vec::from_iter((0..lanes.count()).map(|_| Vec::new())), 0);
    for message in due {
        let lane = (passed * lanes.count() / bytes).min(lanes.count() - 1);
        passed += message.body.len();
        shares[lane].push(message);
    }
    lanes.try_each(shares, |_, share| share.into_iter().try_for_each(&edit))
}

/// A run of items being written for each worker.
#[derive(Debug, Default)]
pub struct SendBuffers {
    by_rank: Vec<Vec<u8>>,
    /// The size of every item, if they have one. A wrong guess only makes the messages longer.
    item_bytes: usize,
}

impl SendBuffers {
    /// The bytes for one worker.
    #[inline]
    pub fn to(&mut self, rank: Rank) -> &mut Vec<u8> {
        if rank >= self.by_rank.len() {
            self.by_rank.resize(rank + 1, Vec::new());
        }
        let buffer = &mut self.by_rank[rank];
        if buffer.capacity() == 0 {
            buffer.reserve(FIRST_BUFFER_BYTES);
        }
        buffer
    }

    /// Adds what has been written to other buffers, whose items are of the same kind.
    pub fn append(&mut self, other: Self) {
        self.item_bytes = self.item_bytes.max(other.item_bytes);
        self.by_rank.resize(self.by_rank.len().max(other.by_rank.len()), Vec::new());
        for (buffer, more) in self.by_rank.iter_mut().zip(other.by_rank) {
            if buffer.is_empty() { *buffer = more } else { buffer.extend_from_slice(&more) }
        }
    }

    /// Says that what was written is items of this size, so that they travel packed, or with 0 that their sizes vary.
    pub fn with_item_bytes(self, item_bytes: usize) -> Self {
        Self { item_bytes, ..self }
    }

    /// Adds an item in a compact form, for [`Inbox::items`].
    #[inline]
    pub fn write(&mut self, rank: Rank, item: &impl Serialize) {
        append(self.to(rank), item);
    }

    /// Adds an item just as it is in memory, for [`Inbox::plain_items`]. The bytes that items share are not sent.
    #[inline]
    pub fn write_plain(&mut self, rank: Rank, item: &impl Pod) {
        self.item_bytes = size_of_val(item);
        self.to(rank).extend_from_slice(bytemuck::bytes_of(item));
    }
}

/// What one worker puts into an exchange.
#[derive(Debug, Default)]
pub struct Outbox {
    pub(super) messages: Vec<Posted>,
    pub(super) sums: Aggregates,
    /// Two aggregates with one tag would be added to each other.
    tags: BTreeMap<[u8; 4], TypeId>,
}

impl Outbox {
    /// An outbox with one channel's messages.
    pub fn of(channel: Channel, buffers: SendBuffers) -> Self {
        let mut outbox = Self::default();
        outbox.post(channel, buffers);
        outbox
    }

    pub(super) fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.sums.size_hint() == 0
    }

    /// Sends each worker its buffer, unless that is empty.
    pub fn post(&mut self, channel: Channel, buffers: SendBuffers) {
        let written = buffers.by_rank.into_iter().enumerate().filter(|(_, buffer)| !buffer.is_empty());
        let item_bytes = buffers.item_bytes.try_into().unwrap_or(0);
        self.messages.extend(written.map(|(to, body)| Posted { channel, to: Some(to), item_bytes, body: body.into() }));
    }

    /// The same for [plain items](SendBuffers::write_plain) of one type. A long buffer goes as several messages, so that
    /// the lanes at both ends can share the work of packing it.
    pub fn post_in_parts(&mut self, channel: Channel, buffers: SendBuffers) {
        let first = self.messages.len();
        self.post(channel, buffers);
        for mut rest in self.messages.split_off(first) {
            while rest.item_bytes > 0 && rest.body.len() > 2 * PART_BYTES {
                self.messages.push(Posted { channel, ..rest.split_off_piece(PART_BYTES) });
            }
            self.messages.push(rest);
        }
    }

    /// The same for each lane's buffers. They arrive in the order of the lanes.
    pub fn post_all(&mut self, channel: Channel, buffers: impl IntoIterator<Item = SendBuffers>) {
        buffers.into_iter().for_each(|buffers| self.post(channel, buffers));
    }

    /// Sends all that has been posted so far to each addressee's backups too. They share the bytes.
    pub fn copy_to(&mut self, backups: &[Vec<Rank>]) {
        let mut copies = Vec::new();
        for posted in &self.messages {
            let backups = posted.to.iter().flat_map(|&to| &backups[to]);
            copies.extend(backups.map(|&backup| Posted { to: Some(backup), ..posted.clone() }));
        }
        self.messages.extend(copies);
    }

    /// Sends one item to every worker, this one included.
    pub fn broadcast(&mut self, channel: Channel, item: &impl Serialize) {
        let mut body = Vec::new();
        append(&mut body, item);
        self.broadcast_bytes(channel, body);
    }

    /// The same for bytes as they are, which [`Inbox::messages`] gives.
    pub fn broadcast_bytes(&mut self, channel: Channel, body: Vec<u8>) {
        self.messages.push(Posted { channel, to: None, item_bytes: 0, body: body.into() });
    }

    /// Adds this worker's share to an aggregate.
    pub fn add(&mut self, amounts: impl Aggregate) {
        self.add_for(0, amounts);
    }

    /// The same, for an aggregate of which there are several instances, such as one for each program.
    pub fn add_for<A: Aggregate>(&mut self, instance: u8, amounts: A) {
        let owner = *self.tags.entry(A::TAG).or_insert(TypeId::of::<A>());
        assert!(owner == TypeId::of::<A>(), "each aggregate has a tag of its own");
        self.sums.add(instance, amounts);
    }

    /// Proposes a number, for [`Inbox::least`]. Each program has an instance of its own.
    pub fn propose_least(&mut self, instance: u8, number: u32) {
        self.sums.propose_least(instance, number);
    }
}

/// What one worker gets out of an exchange. Each channel is in the order of the senders' ranks, and then as written.
#[derive(Debug, Default)]
pub struct Inbox {
    messages: Vec<Message>,
    sums: Aggregates,
}

impl Inbox {
    pub(super) fn new(mut messages: Vec<Message>, sums: Aggregates) -> Self {
        messages.sort_by_key(|message| (message.channel, message.from));
        Self { messages, sums }
    }

    /// What all workers together gave to [`Outbox::add`].
    pub fn sum<A: Aggregate>(&self) -> A {
        self.sum_for(0)
    }

    /// What all workers together gave to [`Outbox::add_for`].
    pub fn sum_for<A: Aggregate>(&self, instance: u8) -> A {
        self.sums.sum(instance)
    }

    /// The least number that any worker gave to [`Outbox::propose_least`].
    pub fn least(&self, instance: u8) -> Option<u32> {
        self.sums.least(instance)
    }

    /// Frees all but one channel's messages.
    pub fn into_channel(mut self, channel: Channel) -> Self {
        self.messages.retain(|message| message.channel == channel);
        self
    }

    /// The size of a channel's messages.
    pub fn bytes(&self, channel: Channel) -> u64 {
        self.messages(channel).map(|(_, body)| body.len() as u64).sum()
    }

    /// Each message's bytes, with its sender.
    pub fn messages(&self, channel: Channel) -> impl Iterator<Item = (Rank, &[u8])> {
        let first = self.messages.partition_point(|message| message.channel < channel);
        let messages = self.messages[first..].iter().take_while(move |message| message.channel == channel);
        messages.map(|message| (message.from, &*message.body))
    }

    /// Each item with its sender.
    pub fn items<T: DeserializeOwned>(&self, channel: Channel) -> impl Iterator<Item = Result<(Rank, T), FormatError>> {
        self.messages(channel).flat_map(|(from, body)| pieces(body, move |body| Ok((from, take(body)?))))
    }

    /// A channel's items a few at a time, so that what they refer to can be prefetched. Each batch has one sender.
    pub fn batches<T: DeserializeOwned>(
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
    pub fn plain_items<T: Pod>(&self, channel: Channel) -> impl Iterator<Item = Result<&[T], FormatError>> {
        self.messages(channel)
            .map(|(_, body)| bytemuck::try_cast_slice(body).map_err(|_| FormatError::Malformed("message")))
    }

    /// The same a few at a time, so that what they refer to can be prefetched. A batch spans messages, since among many
    /// workers each has only a few items.
    pub fn plain_batches<T: Pod>(&self, channel: Channel) -> Result<impl Iterator<Item = Vec<T>>, FormatError> {
        let messages = self.plain_items(channel).collect::<Result<Vec<&[T]>, _>>()?;
        let mut items = messages.into_iter().flatten().peekable();
        Ok(std::iter::from_fn(move || {
            items.peek()?;
            let mut batch = Vec::with_capacity(PREFETCH_BATCH);
            batch.extend(items.by_ref().take(PREFETCH_BATCH));
            Some(batch)
        }))
    }

    /// One lane's share of a channel's messages, about as long as any other's. The shares follow each other in the order
    /// of the lanes, so mail that the lanes write from them keeps the channel's order.
    pub fn shared_messages(&self, channel: Channel, lanes: &Lanes, lane: usize) -> impl Iterator<Item = (Rank, &[u8])> {
        let (share, mut passed) = (lanes.share(lane, self.bytes(channel) as usize), 0);
        self.messages(channel).filter(move |(_, body)| {
            passed += body.len();
            share.contains(&(passed - body.len().div_ceil(2)))
        })
    }

    /// The items of [`Inbox::shared_messages`], each with its sender.
    pub fn shared_items<T: DeserializeOwned>(
        &self,
        channel: Channel,
        lanes: &Lanes,
        lane: usize,
    ) -> impl Iterator<Item = Result<(Rank, T), FormatError>> {
        let messages = self.shared_messages(channel, lanes, lane);
        messages.flat_map(|(from, body)| pieces(body, move |body| Ok((from, take(body)?))))
    }

    /// The same for items that all have one size, among which even a single message can be shared. Each run of whole
    /// items comes with its sender.
    pub fn shared_runs(
        &self,
        channel: Channel,
        item_bytes: usize,
        lanes: &Lanes,
        lane: usize,
    ) -> impl Iterator<Item = Result<(Rank, &[u8]), FormatError>> {
        let (share, mut passed) = (lanes.share(lane, self.bytes(channel) as usize / item_bytes), 0);
        self.messages(channel).filter_map(move |(from, body)| {
            if !body.len().is_multiple_of(item_bytes) {
                return Some(Err(FormatError::Malformed("message")));
            }
            let first = passed;
            passed += body.len() / item_bytes;
            let [start, end] = [share.start, share.end].map(|item| (item.clamp(first, passed) - first) * item_bytes);
            (start < end).then(|| Ok((from, &body[start..end])))
        })
    }

    /// [`Inbox::shared_runs`] of plain items. They must be packed, so that any address will do.
    pub fn shared_plain_items<T: Pod>(
        &self,
        channel: Channel,
        lanes: &Lanes,
        lane: usize,
    ) -> impl Iterator<Item = Result<(Rank, &[T]), FormatError>> {
        self.shared_runs(channel, size_of::<T>(), lanes, lane).map(|run| {
            let (from, run) = run?;
            Ok((from, bytemuck::try_cast_slice(run).map_err(|_| FormatError::Malformed("message"))?))
        })
    }
}

/// Reads a message piece by piece, to its end or its first error.
fn pieces<T>(
    mut body: &[u8],
    read: impl Fn(&mut &[u8]) -> Result<T, FormatError>,
) -> impl Iterator<Item = Result<T, FormatError>> {
    std::iter::from_fn(move || (!body.is_empty()).then(|| read(&mut body).inspect_err(|_| body = &[])))
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Aggregate for [u64; 1] {
        const TAG: [u8; 4] = <[u64; 3]>::TAG;
    }

    #[test]
    fn the_lanes_shares_make_up_a_channel_in_its_order() {
        let mut numbers = 0..=u8::MAX;
        let message = |(from, items): (Rank, usize)| {
            let body = Bytes::from_iter(numbers.by_ref().take(3 * items));
            Message { channel: Channel::Updates, from, to: None, item_bytes: 0, packed_item_bytes: 0, body }
        };
        let messages = [(0, 1), (0, 40), (1, 2), (3, 1), (3, 17)].map(message);
        let inbox = Inbox::new(messages.to_vec(), Aggregates::default());
        let whole = Vec::from_iter(inbox.items::<[u8; 3]>(Channel::Updates).map(Result::unwrap));
        for lanes in [1, 2, 5, 32].map(Lanes::in_turn) {
            let shares = (0..lanes.count()).flat_map(|lane| inbox.shared_items(Channel::Updates, &lanes, lane));
            assert_eq!(Vec::from_iter(shares.map(Result::unwrap)), whole);
            for lane in 0..lanes.count() {
                let runs = inbox.shared_plain_items(Channel::Updates, &lanes, lane).map(Result::unwrap);
                let items = runs.flat_map(|(from, run)| run.iter().map(move |&item| (from, item)));
                assert_eq!(Vec::from_iter(items), whole[lanes.share(lane, whole.len())]);
            }
        }
        assert!(inbox.shared_runs(Channel::Updates, 2, &Lanes::in_turn(1), 0).any(|run| run.is_err()));
    }

    #[test]
    #[should_panic = "each aggregate has a tag of its own"]
    fn two_aggregates_cannot_share_a_tag() {
        let mut outbox = Outbox::default();
        outbox.add([1_u64; 3]);
        outbox.add([1_u64; 1]);
    }
}
