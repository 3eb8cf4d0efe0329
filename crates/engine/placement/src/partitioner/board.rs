//! Every node's label on one level, as one worker's partitioners know it together.
//!
//! A level that has more arcs on each worker than it has nodes in all is cheaper to copy than to ask about. Each worker then
//! hears of a change once, and not once for each arc that leads to the node.

use std::sync::Arc;

use bytemuck::Pod;
use parking_lot::{RwLock, RwLockReadGuard};
use tidewater_model::Rank;

use super::link::{Link, Malformed, Messages, Node, Numbering, items, read, write};
use crate::Slot;

/// So many of each partitioner's labels are posted in one exchange.
const POSTED_LABELS_MAX: usize = 1 << 20;

/// By partitioner and slot. Each partitioner writes those of its own share, from every worker. It does so just after a stop,
/// and meets the others before anyone reads, so no lock is ever waited for.
#[derive(Clone)]
pub struct Board(Arc<[RwLock<Vec<Node>>]>);

/// All labels, for a time between two stops.
pub(super) struct Reading<'a>(Vec<RwLockReadGuard<'a, Vec<Node>>>);

impl Board {
    /// For one worker, where all workers together run so many partitioners.
    pub fn new(partitioners: usize) -> Self {
        Self((0..partitioners).map(|_| RwLock::default()).collect())
    }

    pub(super) fn read(&self) -> Reading<'_> {
        Reading(self.0.iter().map(RwLock::read).collect())
    }

    /// Makes each node its own label. Each partitioner has so many.
    pub(super) async fn post_own(&self, link: &Link, counts: &[usize]) {
        link.meet().await;
        for rank in same_share(link) {
            let numbering = Numbering { rank, ..link.numbering };
            let own = (0..counts[rank] as Slot).map(|slot| numbering.node(slot).unwrap_or_default());
            *self.0[rank].write() = Vec::new();
            self.0[rank].write().extend(own);
        }
        link.meet().await;
    }

    /// Posts the label of every node here.
    pub(super) async fn post_all<Label: Pod + Into<Node>>(
        &self,
        link: &Link,
        counts: &[usize],
        labels: &[Label],
    ) -> Result<(), Malformed> {
        link.meet().await;
        for rank in same_share(link) {
            *self.0[rank].write() = Vec::with_capacity(counts[rank]);
        }
        let mut pieces = labels.chunks(POSTED_LABELS_MAX);
        for _ in 0..counts.iter().max().unwrap_or(&0).div_ceil(POSTED_LABELS_MAX) {
            let received =
                link.exchange(to_workers(link, bytemuck::cast_slice(pieces.next().unwrap_or_default()))).await;
            for rank in same_share(link) {
                self.0[rank].write().extend(items::<Label>(&received[rank]).map(Into::<Node>::into));
            }
        }
        if same_share(link).any(|rank| self.0[rank].read().len() != counts[rank]) {
            return Err(Malformed);
        }
        link.meet().await;
        Ok(())
    }

    /// Posts the labels of some nodes here.
    pub(super) async fn post_some(&self, link: &Link, labels: &[Node], slots: &mut Vec<Slot>) -> Result<(), Malformed> {
        let received = link.exchange(Self::changes(link, labels, slots)).await;
        self.apply::<Node>(link, received).await
    }

    /// The messages for [`Board::apply`] that post the labels of these slots, which are then forgotten. Each label follows
    /// the gap from the slot before.
    pub(super) fn changes<Label: Pod>(link: &Link, labels: &[Label], slots: &mut Vec<Slot>) -> Messages {
        slots.sort_unstable();
        let (mut message, mut last) = (Vec::with_capacity(slots.len() * (2 + size_of::<Label>())), 0);
        for slot in slots.drain(..) {
            let short = u8::try_from(slot - last).unwrap_or(u8::MAX);
            message.push(short);
            if short == u8::MAX {
                write(&mut message, slot - last);
            }
            write(&mut message, labels[slot as usize]);
            last = slot;
        }
        to_workers(link, &message)
    }

    pub(super) async fn apply<Label: Pod + Into<Node>>(
        &self,
        link: &Link,
        received: Messages,
    ) -> Result<(), Malformed> {
        for rank in same_share(link) {
            let (mut labels, message, mut slot) = (self.0[rank].write(), &mut &*received[rank], 0);
            while !message.is_empty() {
                slot += match read::<u8>(message)? {
                    u8::MAX => read::<Slot>(message)? as usize,
                    gap => gap.into(),
                };
                *labels.get_mut(slot).ok_or(Malformed)? = read::<Label>(message)?.into();
            }
        }
        drop(received);
        link.meet().await;
        Ok(())
    }
}

impl Reading<'_> {
    /// The labels of these nodes, each given by its home and its slot.
    pub(super) fn labels(&self, nodes: impl Iterator<Item = (Rank, Slot)>) -> Result<Vec<Node>, Malformed> {
        let by_home = Vec::from_iter(self.0.iter().map(|labels| labels.as_slice()));
        let mut is_whole = true;
        // Nothing in this loop waits for a label, so many are fetched at once.
        let label = |(home, slot): (Rank, Slot)| {
            let found = by_home[home].get(slot as usize).copied();
            is_whole &= found.is_some();
            found.unwrap_or_default()
        };
        let labels = nodes.map(label).collect();
        if is_whole { Ok(labels) } else { Err(Malformed) }
    }
}

/// One partitioner of each worker.
fn same_share(link: &Link) -> std::ops::Range<Rank> {
    let Numbering { rank, parts, .. } = link.numbering;
    rank / parts * parts..(rank / parts + 1) * parts
}

fn to_workers(link: &Link, message: &[u8]) -> Messages {
    let mut messages = link.blank();
    messages[same_share(link)].fill(message.to_vec());
    messages
}
