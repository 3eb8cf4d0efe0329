//! One level of the multilevel graph, spread over the workers.
//!
//! Nodes are spread by hash, so nearly every neighbour is remote, and mirrors would take more memory than the edges.
//! There are none. A worker tells each peer once which nodes it will want to hear of, arc by arc. From then on the peer
//! sends bare labels in that order, and an arc need only say whose message to read next. While labels are being
//! propagated, those messages are kept, and peers send only what has changed in them.

use bytemuck::Pod;
use fixedbitset::FixedBitSet;

use super::arcs::{Arcs, Batching, Weights};
use super::link::{Link, Malformed, Messages, Node, Readers, items, read, write};
use crate::Slot;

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
    /// Every worker has the same number of these.
    batches: Vec<Batch>,
    batching: Batching,
}

/// The arcs of the nodes that take their turn together.
struct Batch {
    /// For each arc, the home of its other end, and its weight.
    homes: Vec<u16>,
    weights: Vec<u8>,
    /// For each worker, the nodes here to which the arcs of its own batch lead.
    wanted: Vec<Vec<Slot>>,
}

impl Level {
    /// The finest level. Loads are as a partition counts them.
    pub(super) async fn of_vertices(link: &Link, count: usize, arcs: Arcs) -> Result<Self, Malformed> {
        let mut level = Self::new(link, vec![1; count], arcs).await?;
        for (number, batch) in level.batches.iter().enumerate() {
            let mut weights = batch.weights.iter().copied().map(u32::from);
            for slot in level.batching.slots(number, count) {
                level.loads[slot] += weights.by_ref().take(level.degrees[slot] as usize).sum::<u32>();
            }
        }
        Ok(level)
    }

    async fn new(link: &Link, loads: Vec<u32>, mut arcs: Arcs) -> Result<Self, Malformed> {
        let nodes_max = link.gather(&[loads.len() as Slot]).await.into_iter().max().unwrap_or(0);
        let mut level = Self { degrees: vec![0; loads.len()], loads, batches: Vec::new(), batching: arcs.batching() };
        for batch in 0..level.batching.count(nodes_max as usize) {
            let arcs = arcs.take(batch);
            let slots = Vec::from_iter(level.slots(batch));
            let mut homes = Vec::with_capacity(arcs.len());
            let mut messages = link.blank();
            for arc in &arcs {
                let (home, slot) = link.numbering.locate(arc.other());
                write(&mut messages[home], slot);
                homes.push(home as u16);
                level.degrees[*slots.get(arc.position()).ok_or(Malformed)?] += 1;
            }
            let weights = arcs.iter().map(|arc| arc.weight()).collect();
            drop(arcs);
            let received = link.exchange(messages).await;
            let wanted: Vec<Vec<Slot>> = received.iter().map(|message| items(message).collect()).collect();
            if wanted.iter().flatten().any(|&slot| slot as usize >= level.loads.len()) {
                return Err(Malformed);
            }
            level.batches.push(Batch { homes, weights, wanted });
        }
        Ok(level)
    }

    /// By slot.
    pub(super) fn loads(&self) -> &[u32] {
        &self.loads
    }

    pub(super) fn batch_count(&self) -> usize {
        self.batches.len()
    }

    /// The slots of the nodes that take their turn in a batch.
    pub(super) fn slots(&self, batch: usize) -> impl Iterator<Item = usize> {
        self.batching.slots(batch, self.loads.len())
    }

    /// Shows `visit` the slot of each node of a batch that has arcs, and its edges to each of its neighbours' labels.
    /// A label travels in whatever type it has here.
    pub(super) async fn rate<Label: Pod + Into<Node>>(
        &self,
        link: &Link,
        batch: usize,
        labels: &[Label],
        visit: impl FnMut(usize, &mut [Rating]),
    ) -> Result<(), Malformed> {
        self.rate_by::<Label>(batch, &self.hear(link, batch, labels).await, visit)
    }

    /// The same, given what was `heard` for this batch the last time, if anything, and the nodes here that have had
    /// another label since.
    pub(super) async fn rate_again<Label: Pod + Into<Node>>(
        &self,
        link: &Link,
        batch: usize,
        (labels, changed): (&[Label], &FixedBitSet),
        heard: &mut Option<Messages>,
        visit: impl FnMut(usize, &mut [Rating]),
    ) -> Result<(), Malformed> {
        let heard = match heard {
            Some(heard) => {
                let news = self.batches[batch].wanted.iter().map(|slots| write_changes(slots, labels, changed));
                for (old, news) in heard.iter_mut().zip(link.exchange(news.collect()).await) {
                    apply_changes::<Label>(old, &news)?;
                }
                heard
            }
            None => heard.insert(self.hear(link, batch, labels).await),
        };
        self.rate_by::<Label>(batch, heard, visit)
    }

    /// From each worker, the label at the far end of each of a batch's arcs that lead there.
    async fn hear<Label: Pod>(&self, link: &Link, batch: usize, labels: &[Label]) -> Messages {
        let labels_of = |slots: &Vec<Slot>| {
            bytemuck::cast_slice(&Vec::from_iter(slots.iter().map(|&slot| labels[slot as usize]))).to_vec()
        };
        link.exchange(self.batches[batch].wanted.iter().map(labels_of).collect()).await
    }

    fn rate_by<Label: Pod + Into<Node>>(
        &self,
        batch: usize,
        heard: &Messages,
        mut visit: impl FnMut(usize, &mut [Rating]),
    ) -> Result<(), Malformed> {
        let Batch { homes, weights, .. } = &self.batches[batch];
        let mut readers = Readers::new(heard);
        let mut ratings = Ratings::default();
        let mut first = 0;
        for slot in self.slots(batch).filter(|&slot| self.degrees[slot] > 0) {
            let arcs = first..first + self.degrees[slot] as usize;
            first = arcs.end;
            ratings.reset(arcs.len());
            for (&home, &weight) in homes[arcs.clone()].iter().zip(&weights[arcs]) {
                ratings.add(readers.next::<Label>(home.into())?.into(), weight.into());
            }
            visit(slot, &mut ratings.list);
        }
        Ok(())
    }

    /// The level that has a node for each cluster, and that node for each of the nodes here.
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
        drop((clusters, coarse_slots));

        let mut arcs = Arcs::new(Weights::Counts, self.batching);
        for batch in 0..self.batches.len() {
            // A node's arcs follow its parent's slot, and each has its weight first. A weight of 0 ends them.
            let mut messages = link.blank();
            let forward = |slot: usize, ratings: &mut [Rating]| {
                let (home, coarse_slot) = numbering.locate(parents[slot]);
                let message = &mut messages[home];
                write(message, coarse_slot);
                for &Rating { label, weight } in ratings.iter().filter(|rating| rating.label != parents[slot]) {
                    for left in (1..=weight).rev().step_by(u8::MAX.into()) {
                        write(message, u8::try_from(left).unwrap_or(u8::MAX));
                        write(message, label);
                    }
                }
                write(message, 0_u8);
            };
            self.rate(link, batch, &parents, forward).await?;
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
        Ok((Self::new(link, loads, arcs).await?, parents))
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
fn apply_changes<Label: Pod>(old: &mut [u8], mut news: &[u8]) -> Result<(), Malformed> {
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
