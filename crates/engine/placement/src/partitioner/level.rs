//! One level of the multilevel graph, spread over the workers.
//!
//! Nodes are spread by hash, so nearly every neighbour is remote, and mirrors would take more memory than the edges.
//! There are none. A worker tells each peer once which nodes it will want to hear of, arc by arc. From then on the peer
//! sends bare labels in that order, and an arc need only say whose message to read next. While labels are being
//! propagated, those messages are kept, and peers send only what has changed in them.
//!
//! An import's level that has few nodes for its arcs is instead on a [`Board`], where each arc finds its label.

use std::ops::Range;

use bytemuck::Pod;
use fixedbitset::FixedBitSet;

use super::arcs::{Arc, Arcs, Batching, Weights};
use super::board::Board;
use super::link::{Link, Malformed, Messages, Node, Readers, items, read, write};
use crate::Slot;

/// Room for the short sections that may follow the labels in a message.
const SPARE_BYTES: usize = 256;

/// A level is on the board if each worker has two arcs for every so many nodes of all. That takes about as much memory.
const BOARD_NODES_PER_TWO_ARCS: usize = 3;

/// The edges from one node to those that have one label.
#[derive(Clone, Copy)]
pub(super) struct Rating {
    pub label: Node,
    pub weight: u32,
}

/// The nodes of one level whose home is this worker.
pub(super) struct Level {
    /// By slot.
    loads: Vec<u32>,
    degrees: Vec<u32>,
    /// How many nodes each worker has.
    counts: Vec<usize>,
    board: Board,
    is_on_board: bool,
    /// Every worker has the same number of these.
    batches: Vec<Batch>,
    batching: Batching,
    /// How many batches share an exchange, where none depends on another.
    batches_at_once: usize,
}

/// The arcs of the nodes that take their turn together.
struct Batch {
    /// For each arc, the home of its other end, and its weight.
    homes: Vec<u16>,
    weights: Vec<u8>,
    /// For each worker, the nodes here to which the arcs of its own batch lead.
    wanted: Vec<Vec<Slot>>,
    /// On the board, each arc has the slot of its other end instead.
    slots: Vec<Slot>,
}

impl Level {
    /// The finest level. Loads are as a partition counts them.
    pub(super) async fn of_vertices(link: &Link, count: usize, arcs: Arcs, board: Board) -> Result<Self, Malformed> {
        let mut level = Self::new(link, vec![1; count], arcs, board, false).await?;
        for (number, batch) in level.batches.iter().enumerate() {
            let mut weights = batch.weights.iter().copied().map(u32::from);
            for slot in level.batching.slots(number, count) {
                level.loads[slot] += weights.by_ref().take(level.degrees[slot] as usize).sum::<u32>();
            }
        }
        Ok(level)
    }

    /// If it `is_renamed`, the arcs lead to nodes of the finer level, whose labels on the board are those of this one.
    async fn new(
        link: &Link,
        loads: Vec<u32>,
        mut arcs: Arcs,
        board: Board,
        is_renamed: bool,
    ) -> Result<Self, Malformed> {
        let sizes = link.gather(&[[loads.len(), arcs.len()].map(|size| size as u64)]).await;
        if sizes.len() != link.numbering.workers || sizes.iter().any(|&[nodes, _]| nodes > Slot::MAX.into()) {
            return Err(Malformed);
        }
        let counts = Vec::from_iter(sizes.iter().map(|&[nodes, _]| nodes as usize));
        let arcs_max = sizes.iter().map(|&[_, arcs]| arcs as usize).max().unwrap_or(0);
        let (batching, degrees) = (arcs.batching(), vec![0; loads.len()]);
        let count = batching.count(counts.iter().copied().max().unwrap_or(0));
        let batches_at_once = (batching.arcs_at_once() * count / arcs_max.max(1)).clamp(1, count.max(1));
        let all_arcs = sizes.iter().map(|&[_, arcs]| arcs as usize).fold(0, usize::saturating_add);
        let is_on_board = matches!(batching, Batching::Large)
            && counts.iter().sum::<usize>() <= all_arcs / link.numbering.parts / 2 * BOARD_NODES_PER_TWO_ARCS;
        let batches = Vec::new();
        let mut level = Self { degrees, loads, counts, board, is_on_board, batches, batching, batches_at_once };
        for batches in level.groups(count) {
            let sections = batches.clone().map(|batch| level.add_batch(link, arcs.take(batch), is_renamed));
            let sections = sections.collect::<Result<_, _>>()?;
            if is_on_board {
                continue;
            }
            for (batch, received) in batches.zip(link.exchange_together(sections).await?) {
                let wanted: Vec<Vec<Slot>> = received.iter().map(|message| items(message).collect()).collect();
                if wanted.iter().flatten().any(|&slot| slot as usize >= level.loads.len()) {
                    return Err(Malformed);
                }
                level.batches[batch].wanted = wanted;
            }
        }
        Ok(level)
    }

    /// Returns which of each worker's nodes it will want to hear of.
    fn add_batch(&mut self, link: &Link, arcs: Vec<Arc>, is_renamed: bool) -> Result<Messages, Malformed> {
        let own_slots = Vec::from_iter(self.slots(self.batches.len()));
        let others = arcs.iter().map(|arc| arc.other());
        let others = match is_renamed {
            true => self.board.read().labels(others.map(|other| link.numbering.locate(other)))?,
            false => others.collect(),
        };
        let (mut homes, mut messages) = (Vec::with_capacity(arcs.len()), link.blank());
        let mut slots = Vec::with_capacity(if self.is_on_board { arcs.len() } else { 0 });
        for (arc, other) in arcs.iter().zip(others) {
            let (home, slot) = link.numbering.locate(other);
            if self.is_on_board {
                slots.push(slot)
            } else {
                write(&mut messages[home], slot)
            }
            homes.push(home as u16);
            self.degrees[*own_slots.get(arc.position()).ok_or(Malformed)?] += 1;
        }
        let weights = arcs.iter().map(|arc| arc.weight()).collect();
        self.batches.push(Batch { homes, weights, wanted: Vec::new(), slots });
        Ok(messages)
    }

    /// The board, if this level is on it, and how many nodes each worker has.
    pub(super) fn board(&self) -> Option<(&Board, &[usize])> {
        self.is_on_board.then_some((&self.board, &self.counts))
    }

    /// So many batches, in the runs that share an exchange.
    fn groups(&self, count: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let length = self.batches_at_once;
        (0..count).step_by(length).map(move |first| first..count.min(first + length))
    }

    /// How many nodes all workers have.
    pub(super) fn nodes(&self) -> u64 {
        self.counts.iter().sum::<usize>() as u64
    }

    /// By slot.
    pub(super) fn loads(&self) -> &[u32] {
        &self.loads
    }

    pub(super) fn batching(&self) -> Batching {
        self.batching
    }

    /// Whether its arcs are too many for one exchange.
    pub(super) fn is_large(&self) -> bool {
        self.batches_at_once < self.batches.len()
    }

    pub(super) fn batch_count(&self) -> usize {
        self.batches.len()
    }

    /// The slots of the nodes that take their turn in a batch.
    pub(super) fn slots(&self, batch: usize) -> impl Iterator<Item = usize> {
        self.batching.slots(batch, self.loads.len())
    }

    /// Shows `visit` the slot of each node that has arcs, and its edges to each of its neighbours' labels.
    pub(super) async fn rate_all(
        &self,
        link: &Link,
        labels: &[Node],
        mut visit: impl FnMut(usize, &mut [Rating]),
    ) -> Result<(), Malformed> {
        if let Some((board, counts)) = self.board() {
            board.post_all(link, counts, labels).await?;
        }
        for batches in self.groups(self.batches.len()) {
            self.rate_group(link, batches, labels, &mut visit).await?;
        }
        Ok(())
    }

    /// On the board, the labels must have been posted.
    async fn rate_group(
        &self,
        link: &Link,
        mut batches: Range<usize>,
        labels: &[Node],
        mut visit: impl FnMut(usize, &mut [Rating]),
    ) -> Result<(), Malformed> {
        if self.is_on_board {
            return batches.try_for_each(|batch| self.rate::<Node>(batch, &Messages::new(), &mut visit));
        }
        let heard =
            link.exchange_together(batches.clone().map(|batch| self.news(batch, labels, None)).collect()).await?;
        batches.zip(heard).try_for_each(|(batch, heard)| self.rate::<Node>(batch, &heard, &mut visit))
    }

    /// For each worker, the label at the far end of each of its batch's arcs that lead here. A label travels in whatever
    /// type it has. If the batch has heard before, it gets only those that have `changed` since, for [`apply_changes`].
    pub(super) fn news<Label: Pod>(&self, batch: usize, labels: &[Label], changed: Option<&FixedBitSet>) -> Messages {
        let news_of = |slots: &Vec<Slot>| {
            if let Some(changed) = changed {
                return write_changes(slots, labels, changed);
            }
            let mut news = Vec::with_capacity(slots.len() * size_of::<Label>() + SPARE_BYTES);
            slots.iter().for_each(|&slot| write(&mut news, labels[slot as usize]));
            news
        };
        self.batches[batch].wanted.iter().map(news_of).collect()
    }

    /// Shows `visit` the nodes of one batch, given the [news](Self::news) that it has heard, or else the board.
    pub(super) fn rate<Label: Pod + Into<Node>>(
        &self,
        batch: usize,
        heard: &Messages,
        mut visit: impl FnMut(usize, &mut [Rating]),
    ) -> Result<(), Malformed> {
        let Batch { homes, weights, slots, .. } = &self.batches[batch];
        let homes = homes.iter().map(|&home| usize::from(home));
        let labels = if self.is_on_board {
            self.board.read().labels(homes.zip(slots.iter().copied()))?
        } else {
            let (mut readers, mut labels) = (Readers::new(heard), Vec::with_capacity(weights.len()));
            for home in homes {
                labels.push(readers.next::<Label>(home)?.into());
            }
            labels
        };
        let mut ratings = Ratings::default();
        let mut first = 0;
        for slot in self.slots(batch).filter(|&slot| self.degrees[slot] > 0) {
            let arcs = first..first + self.degrees[slot] as usize;
            first = arcs.end;
            ratings.reset(arcs.len());
            for (&label, &weight) in labels[arcs.clone()].iter().zip(&weights[arcs]) {
                ratings.add(label, weight.into());
            }
            visit(slot, &mut ratings.list);
        }
        Ok(())
    }

    /// The level that has a node for each cluster, and that node for each of the nodes here. On the board, the
    /// clusters must have been posted.
    pub(super) async fn contract(&self, link: &Link, clusters: Vec<Node>) -> Result<(Self, Vec<Node>), Malformed> {
        let numbering = link.numbering;
        let mut loads = Vec::<u32>::new();
        let mut coarse_slots = vec![Slot::MAX; self.loads.len()];
        let number = |cluster: usize, load: u32| {
            let slot = coarse_slots.get_mut(cluster)?;
            if *slot == Slot::MAX {
                *slot = loads.len() as Slot;
                loads.push(0);
            }
            loads[*slot as usize] = loads[*slot as usize].saturating_add(load);
            numbering.node(*slot)
        };
        let members = clusters.iter().copied().zip(self.loads.iter().copied());
        let parents = link.ask(members, number).await?;
        // The board keeps the clusters' old names until all arcs have gone to their parents.
        let (names, coarse_slots) = if self.is_on_board { (&clusters, coarse_slots) } else { (&parents, Vec::new()) };

        let mut arcs = Arcs::new(Weights::Counts, self.batching);
        for batches in self.groups(self.batches.len()) {
            // A node's arcs follow its parent's slot, and each has its weight first. A weight of 0 ends them.
            let mut messages = link.blank();
            let forward = |slot: usize, ratings: &mut [Rating]| {
                let (home, coarse_slot) = numbering.locate(parents[slot]);
                let message = &mut messages[home];
                write(message, coarse_slot);
                for &Rating { label, weight } in ratings.iter().filter(|rating| rating.label != names[slot]) {
                    for left in (1..=weight).rev().step_by(u8::MAX.into()) {
                        write(message, u8::try_from(left).unwrap_or(u8::MAX));
                        write(message, label);
                    }
                }
                write(message, 0_u8);
            };
            self.rate_group(link, batches, names, forward).await?;
            for message in link.exchange(messages).await {
                let message = &mut &*message;
                while !message.is_empty() {
                    let slot: Slot = read(message)?;
                    if slot as usize >= loads.len() {
                        return Err(Malformed);
                    }
                    while let weight @ 1.. = read::<u8>(message)? {
                        arcs.add(slot, read(message)?, weight);
                    }
                }
            }
        }
        drop(clusters);
        if self.is_on_board {
            let mut used = Vec::from_iter((0..).zip(&coarse_slots).filter(|it| *it.1 != Slot::MAX).map(|it| it.0));
            let nodes = Vec::from_iter(coarse_slots.into_iter().map(|slot| numbering.node(slot).unwrap_or_default()));
            self.board.post_some(link, &nodes, &mut used).await?;
        }
        Ok((Self::new(link, loads, arcs, self.board.clone(), self.is_on_board).await?, parents))
    }
}

/// For every 32 of `slots`, a bit for each that has changed, and then their labels.
fn write_changes<Label: Pod>(slots: &[Slot], labels: &[Label], changed: &FixedBitSet) -> Vec<u8> {
    let mut news = Vec::new();
    for group in slots.chunks(u32::BITS as usize) {
        let bits = group.iter().rfold(0, |bits, &slot| bits << 1 | u32::from(changed.contains(slot as usize)));
        write(&mut news, bits);
        ones(bits).for_each(|position| write(&mut news, labels[group[position] as usize]));
    }
    news
}

/// Brings a message of bare labels up to date with what [`write_changes`] wrote.
pub(super) fn apply_changes<Label: Pod>(old: &mut [u8], mut news: &[u8]) -> Result<(), Malformed> {
    for group in old.chunks_mut(u32::BITS as usize * size_of::<Label>()) {
        for position in ones(read(&mut news)?) {
            let label = group.chunks_exact_mut(size_of::<Label>()).nth(position).ok_or(Malformed)?;
            label.copy_from_slice(bytemuck::bytes_of(&read::<Label>(&mut news)?));
        }
    }
    Ok(())
}

/// The positions of the bits that are set.
#[inline]
fn ones(bits: u32) -> impl Iterator<Item = usize> {
    let lower = std::iter::successors(Some(bits), |&bits| Some(bits & bits.wrapping_sub(1)));
    lower.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
}

/// Adds up one node's weights by label. A library's map takes several times as long to empty and to go through.
#[derive(Default)]
struct Ratings {
    list: Vec<Rating>,
    /// Open addressing. An entry is a position in the list, counted from 1.
    table: Vec<u32>,
}

impl Ratings {
    #[inline]
    fn reset(&mut self, arcs: usize) {
        self.list.clear();
        self.table.clear();
        self.table.resize((4 * arcs).next_power_of_two(), 0);
    }

    #[inline]
    fn add(&mut self, label: Node, weight: u32) {
        let mut bucket = (u64::from(label).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        loop {
            bucket &= self.table.len() - 1;
            let Some(position) = self.table[bucket].checked_sub(1) else { break };
            let rating = &mut self.list[position as usize];
            if rating.label == label {
                rating.weight = rating.weight.saturating_add(weight);
                return;
            }
            bucket += 1;
        }
        self.list.push(Rating { label, weight });
        self.table[bucket] = self.list.len() as u32;
    }
}
