//! How the partitioner's nodes are numbered, and how their homes are asked about them.

use bytemuck::{Pod, Zeroable, pod_read_unaligned};
use tidewater_graph::Slot;
use tidewater_model::Rank;

use crate::EpochError;
use crate::peers::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};

/// A vertex or a cluster, by a number that says where it is kept. The first node of each worker has that worker's rank.
pub(super) type Node = u32;

pub(super) const MALFORMED: EpochError = EpochError::Inconsistent("a peer's part of the import's graph does not fit");

/// Between nodes, and their homes and slots.
#[derive(Clone, Copy)]
pub(super) struct Numbering {
    workers: u32,
}

impl Numbering {
    pub(super) fn of(peers: &Peers) -> Self {
        Self { workers: peers.size() as u32 }
    }

    /// `None` if the numbers have run out.
    pub(super) fn node(self, home: Rank, slot: Slot) -> Option<Node> {
        slot.checked_mul(self.workers)?.checked_add(home as u32)
    }

    pub(super) fn home(self, node: Node) -> Rank {
        (node % self.workers) as Rank
    }

    pub(super) fn slot(self, node: Node) -> Slot {
        node / self.workers
    }
}

pub(super) async fn send(peers: &mut Peers, buffers: SendBuffers) -> Result<Inbox, EpochError> {
    peers.exchange(Outbox::of(Channel::Partitioning, buffers)).await
}

/// Each item with its sender.
pub(super) fn received<T: Pod>(inbox: &Inbox) -> impl Iterator<Item = (Rank, T)> {
    let messages = inbox.messages(Channel::Partitioning);
    messages
        .flat_map(|(from, body)| body.chunks_exact(size_of::<T>()).map(move |item| (from, pod_read_unaligned(item))))
}

/// What each worker has replied. Replies are in the order of the questions, so they need not say what they are about.
pub(super) struct Replies<'a>(Vec<&'a [u8]>);

impl<'a> Replies<'a> {
    pub(super) fn new(inbox: &'a Inbox, workers: usize) -> Self {
        let mut bodies = vec![&[][..]; workers];
        inbox.messages(Channel::Partitioning).for_each(|(from, body)| bodies[from] = body);
        Self(bodies)
    }

    #[inline]
    pub(super) fn next<T: Pod>(&mut self, from: Rank) -> Result<T, EpochError> {
        self.0[from].split_off(..size_of::<T>()).map(pod_read_unaligned).ok_or(MALFORMED)
    }
}

/// Takes a number to the home of each of some nodes, and brings one back.
///
/// `answer` is given all the slots and numbers that came here, and replaces each number by its reply. Every slot is
/// below `slots`.
pub(super) async fn ask(
    peers: &mut Peers,
    questions: Vec<(Node, u32)>,
    slots: usize,
    answer: impl FnOnce(&mut [(usize, u32)]),
) -> Result<Vec<u32>, EpochError> {
    let (numbering, mut buffers) = (Numbering::of(peers), SendBuffers::default());
    for &(node, number) in &questions {
        buffers.write_plain(numbering.home(node), &[numbering.slot(node), number]);
    }
    let (inbox, mut buffers) = (send(peers, buffers).await?, SendBuffers::default());
    let mut asked = Vec::from_iter(received::<[u32; 2]>(&inbox).map(|(_, [slot, number])| (slot as usize, number)));
    if asked.iter().any(|&(slot, _)| slot >= slots) {
        return Err(MALFORMED);
    }
    answer(&mut asked);
    received::<[u32; 2]>(&inbox).zip(asked).for_each(|((from, _), (_, reply))| buffers.write_plain(from, &reply));
    drop(inbox);
    let inbox = send(peers, buffers).await?;
    let mut replies = Replies::new(&inbox, peers.size());
    questions.into_iter().map(|(node, _)| replies.next(numbering.home(node))).collect()
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Sum(u64);

impl Aggregate for Sum {
    const TAG: [u8; 4] = *b"part";
}

/// Adds up one number from each worker.
pub(super) async fn sum(peers: &mut Peers, share: u64) -> Result<u64, EpochError> {
    let mut outbox = Outbox::default();
    outbox.add(Sum(share));
    Ok(peers.exchange(outbox).await?.sum::<Sum>().0)
}
