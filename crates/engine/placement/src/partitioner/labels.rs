//! Label propagation under a limit on each label's load. It both finds clusters and refines parts.
//!
//! A label is a node's number, and that node's home keeps its load. A node takes a label only if the home grants it,
//! so the limit holds although all workers choose at once. Loads do not travel with labels. A load matters to a choice
//! only if it is a fair share of the whole graph, and everyone is told of those few as they change.
//!
//! An exchange among many machines takes as long as the slowest one's pause, so a batch's turn has only one. A node takes
//! its new label at once. Its request rides the next turn's exchange and the reply the one after, and if that is a refusal
//! the node goes back. In a large import's plan each turn's labels are also sent a turn early, so that the links and the
//! processors work at the same time.

use std::collections::{BTreeMap, VecDeque};

use bytemuck::Pod;
use fixedbitset::FixedBitSet;
use tidewater_model::format::{append, take};
use tidewater_model::hash::{Map, mix};

use super::arcs::Batching;
use super::board::Board;
use super::level::{Level, Rating, apply_changes};
use super::link::{Link, Mail, Malformed, Messages, Node, items, join, read, split};
use crate::Slot;

/// Everyone knows the load of a cluster that has one part in this many of the graph's.
const HEAVY_RARITY: u64 = 4_096;
/// Modularity's resolution is 1, or one for every so many parts. With less, a growing town swallows others until it
/// fills a part.
const PARTS_PER_RESOLUTION: f64 = 14.0;
/// Labels have converged once a round moves fewer than one node in this many.
const CONVERGED_RARITY: u64 = 500;
/// Clustering may end for want of progress once a round moves fewer than one node in this many.
const STUCK_RARITY: u64 = 25;
/// Labels that are a turn old take a few more rounds to converge, and cost more parts than this a hundredth of their cut.
const LAGGING_PARTS_MAX: usize = 32;
/// Stands for the label of a node that is too heavy to share one, so that its neighbours do not ask in vain.
const ALONE: Node = Node::MAX;

/// What the labels are to be.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    /// Clusters of high modularity, in a graph with this much load in all.
    Clusters { total: u64, resolution: f64 },
    /// One part for each worker, with few edges between them.
    Parts,
}

impl Goal {
    /// What it is worth to a node to be among others, to which it has edges of this weight. It is never more than that.
    #[inline]
    fn score(self, weight: u32, load: u32, others_load: u32) -> f64 {
        match self {
            Self::Clusters { total, resolution } => {
                f64::from(weight) - resolution * f64::from(load) * f64::from(others_load) / total as f64
            }
            Self::Parts => weight.into(),
        }
    }

    /// How much heavier a label may get before a move to it has no gain left.
    fn tolerated_growth(self, gain_per_load: f64) -> u32 {
        match self {
            // The load of a light label was never known, so it may have all that a light one can.
            Self::Clusters { total, resolution } => {
                (gain_per_load * total as f64 / resolution).max((total / HEAVY_RARITY) as f64) as u32
            }
            Self::Parts => u32::MAX,
        }
    }
}

/// What propagation has come to on one worker.
pub(super) struct Labels {
    /// By slot.
    pub labels: Vec<Node>,
    /// The weight of the arcs between different labels, as the last round found it.
    pub cut_weight: u64,
}

/// A node's wish for another label.
struct Move {
    slot: usize,
    from: Node,
    to: Node,
    gain_per_load: f64,
    /// Beyond this load the label would be no better than the node's own. Many choose it at once by an old figure, and
    /// without this they would all rush in, and out again in the next round.
    others_load_max: u32,
}

/// What a worker has for the next exchange, besides labels, and what it is waiting to hear.
#[derive(Default)]
struct Pending {
    /// The moves of the last turn, which have yet to be asked for, and those of the turns before, each with their batch.
    unasked: (usize, Vec<Move>),
    unanswered: VecDeque<(usize, Vec<Move>)>,
    /// To the others' requests.
    replies: Messages,
    /// The old labels of the moves that have been granted, with the loads.
    left: Vec<(Node, u32)>,
}

/// The cluster of each node here. No cluster of several nodes has more than `load_max`, of the graph's `total`.
pub(super) async fn cluster(
    link: &Link,
    level: &Level,
    total: u64,
    load_max: u64,
    rounds_max: u64,
) -> Result<Vec<Node>, Malformed> {
    let node = |slot| link.numbering.node(slot).expect("every node has a number");
    let first_label = |(&load, slot): (&u32, _)| if u64::from(load) < load_max { node(slot) } else { ALONE };
    let labels = level.loads().iter().zip(0..).map(first_label).collect();
    let resolution = (link.numbering.parts as f64 / PARTS_PER_RESOLUTION).max(1.0);
    let mut propagation =
        Propagation::new(level, Goal::Clusters { total, resolution }, load_max, labels, level.loads().to_vec());
    if let Some((board, counts)) = level.board() {
        board.post_own(link, counts).await;
        propagation.unposted = propagation.alone();
    }
    propagation.run(link, rounds_max).await?;
    propagation.alone().into_iter().for_each(|slot| propagation.set_label(slot as usize, node(slot)));
    if let Some((board, _)) = level.board() {
        board.post_some(link, &propagation.labels, &mut propagation.unposted).await?;
    }
    Ok(propagation.labels)
}

/// Improves the part of each node here, which is a worker's rank, and makes no part fuller than `load_max`.
pub(super) async fn refine(
    link: &Link,
    level: &Level,
    parts: Vec<Node>,
    load_max: u64,
    rounds_max: u64,
) -> Result<Labels, Malformed> {
    let mut shares = vec![0_u32; link.numbering.parts];
    for (&part, &load) in parts.iter().zip(level.loads()) {
        let share = shares.get_mut(part as usize).ok_or(Malformed)?;
        *share = share.saturating_add(load);
    }
    let shares = link.tell((0..).zip(shares)).await;
    let load =
        shares.iter().flat_map(|message| items(message)).fold(0, |sum, [_, share]: [u32; 2]| share.saturating_add(sum));
    let mut propagation = Propagation::new(level, Goal::Parts, load_max, parts, vec![load]);
    if link.numbering.parts <= 1 << u8::BITS {
        propagation.narrow_labels = Some(propagation.labels.iter().map(|&part| part as u8).collect());
    }
    match (level.board(), &propagation.narrow_labels) {
        (Some((board, counts)), Some(labels)) => board.post_all(link, counts, labels).await?,
        (Some((board, counts)), None) => board.post_all(link, counts, &propagation.labels).await?,
        (None, _) => {}
    }
    let cut_weight = propagation.run(link, rounds_max).await?;
    Ok(Labels { labels: propagation.labels, cut_weight })
}

struct Propagation<'a> {
    level: &'a Level,
    goal: Goal,
    load_max: u64,
    /// By slot, the label of each node here.
    labels: Vec<Node>,
    /// The same in one byte each, if they are parts and fit.
    narrow_labels: Option<Vec<u8>>,
    /// The nodes that took another label at their last turn. Every batch has had one turn since, and so hears of it once.
    changed: FixedBitSet,
    /// By batch, those that have gone back since their last turn, and so count as changed until the turn after their next.
    refused: Vec<Vec<usize>>,
    /// On the board, those whose labels have changed since any were last posted.
    unposted: Vec<Slot>,
    /// How many moves have been granted to nodes here since that was last told.
    moved: u64,
    /// By slot, the load of each label whose home is here.
    homed_loads: Vec<u32>,
    /// The loads that everyone knows, as last heard. Any other counts as nothing.
    heavy_loads: Map<Node, u32>,
    heavy_load_min: u64,
    /// The labels here that are or were that heavy, and whose loads have changed since they were told.
    untold: Vec<u32>,
}

impl<'a> Propagation<'a> {
    fn new(level: &'a Level, goal: Goal, load_max: u64, labels: Vec<Node>, homed_loads: Vec<u32>) -> Self {
        let (changed, refused) = (FixedBitSet::with_capacity(labels.len()), vec![Vec::new(); level.batch_count()]);
        let heavy_load_min = match goal {
            Goal::Clusters { total, .. } if total / HEAVY_RARITY < load_max => total / HEAVY_RARITY + 1,
            Goal::Clusters { .. } => u64::MAX,
            Goal::Parts => 0,
        };
        let heavy = homed_loads.iter().zip(0..).filter(|&(&load, _)| u64::from(load) >= heavy_load_min);
        let untold = heavy.map(|(_, slot)| slot).collect();
        Self {
            level,
            goal,
            load_max,
            labels,
            narrow_labels: None,
            changed,
            refused,
            unposted: Vec::new(),
            moved: 0,
            homed_loads,
            heavy_loads: Map::default(),
            heavy_load_min,
            untold,
        }
    }

    /// In each round, gives every node one chance to take a better label that has room for it, until few do.
    /// Returns the weight of the cut.
    async fn run(&mut self, link: &Link, rounds_max: u64) -> Result<u64, Malformed> {
        let (nodes, batches) = (self.level.nodes(), self.level.batch_count().max(1));
        let is_import = matches!(self.level.batching(), Batching::Large);
        let lag = usize::from(is_import && self.level.is_large() && link.numbering.parts <= LAGGING_PARTS_MAX);
        let mut pending = Pending { replies: link.blank(), ..Pending::default() };
        let (mut heard, mut cut_weight, mut moved_before) = (vec![Messages::new(); batches], 0, nodes);
        let mut turns = rounds_max as usize * self.level.batch_count();
        let (mut step, board) = (0, self.level.board().map(|(board, _)| board));
        // The last moves are answered so many exchanges after their turn.
        while step < turns + lag + 2 * (1 + lag) {
            let (batch, changed) = (step % batches, (step >= batches).then_some(&self.changed));
            let news = match &self.narrow_labels {
                _ if step >= turns => link.blank(),
                Some(labels) if board.is_some() => Board::changes(link, labels, &mut self.unposted),
                None if board.is_some() => Board::changes(link, &self.labels, &mut self.unposted),
                Some(labels) => self.level.news(batch, labels, changed),
                None => self.level.news(batch, &self.labels, changed),
            };
            let messages = join(self.sections(link, news, batch, &mut pending));
            let received = link.pass(Mail { messages, item_bytes: 0, is_ahead: lag > 0 }).await;
            step += 1;
            let Some(turn) = step.checked_sub(1 + lag) else { continue };
            let [mut news, requests, replies, left, heavy, moved] =
                split(received, 6)?.try_into().or(Err(Malformed))?;
            match (board, self.narrow_labels.is_some()) {
                (Some(board), true) => board.apply::<u8>(link, std::mem::take(&mut news)).await?,
                (Some(board), false) => board.apply::<Node>(link, std::mem::take(&mut news)).await?,
                (None, _) => {}
            }
            self.settle(link, [requests, replies, left, heavy], lag, &mut pending)?;
            let (round, batch) = ((turn / batches) as u64, turn % batches);
            if batch == 0 && round > 0 && turn < turns {
                let moved = all(&moved).fold(0, u64::saturating_add);
                // Some nodes go back and forth for ever, as when two that choose at once take each other's labels.
                let is_stuck =
                    self.goal != Goal::Parts && moved <= nodes / STUCK_RARITY && 10 * moved > 9 * moved_before;
                match is_stuck || moved <= nodes / CONVERGED_RARITY {
                    true => turns = turn,
                    false => (moved_before, cut_weight) = (moved, 0),
                }
            }
            if turn < turns {
                let heard = (&mut heard[batch], news);
                let moves = match self.narrow_labels {
                    Some(_) => self.choose::<u8>(link, (round, batch), heard, &mut cut_weight)?,
                    None => self.choose::<Node>(link, (round, batch), heard, &mut cut_weight)?,
                };
                self.level.slots(batch).for_each(|slot| self.changed.remove(slot));
                self.refused[batch].drain(..).for_each(|slot| self.changed.insert(slot));
                moves.iter().for_each(|wish| self.set_label(wish.slot, wish.to));
                pending.unasked = (batch, moves);
            }
        }
        Ok(cut_weight)
    }

    fn alone(&self) -> Vec<Slot> {
        (0..).zip(&self.labels).filter(|&(_, &label)| label == ALONE).map(|(slot, _)| slot).collect()
    }

    /// What one exchange carries beside the `news` for a batch. With a round's first go the nodes that have moved since the
    /// last, and the loads of parts, by which an overfull one sheds its excess in the course of a round.
    fn sections(&mut self, link: &Link, news: Messages, batch: usize, pending: &mut Pending) -> Vec<Messages> {
        let (mut requests, mut left) = (link.blank(), link.blank());
        // Loads are mostly small, and most requests need no room to be left in their label.
        for &Move { slot, to, others_load_max, .. } in &pending.unasked.1 {
            let room = self.load_max.saturating_sub(others_load_max.into());
            append(link.about(to, &mut requests), &(self.level.loads()[slot], room));
        }
        pending.left.drain(..).for_each(|(label, load)| append(link.about(label, &mut left), &load));
        pending.unanswered.push_back(std::mem::take(&mut pending.unasked));
        let heavy = if batch == 0 || self.goal != Goal::Parts { self.take_untold(link) } else { Vec::new() };
        let moved = Vec::from_iter((batch == 0).then(|| std::mem::take(&mut self.moved)));
        let replies = std::mem::replace(&mut pending.replies, link.blank());
        vec![news, requests, replies, left, link.to_all(&heavy), link.to_all(&moved)]
    }

    /// Takes the moves of earlier turns a step further.
    fn settle(
        &mut self,
        link: &Link,
        [requests, replies, left, heavy]: [Messages; 4],
        lag: usize,
        pending: &mut Pending,
    ) -> Result<(), Malformed> {
        for mut left in left.iter().map(Vec::as_slice) {
            while !left.is_empty() {
                let (label, load) = (read::<Slot>(&mut left)? as usize, take(&mut left).or(Err(Malformed))?);
                self.set_homed_load(label, self.homed_loads.get(label).ok_or(Malformed)?.saturating_sub(load));
            }
        }
        for (mut requests, replies) in requests.iter().map(Vec::as_slice).zip(&mut pending.replies) {
            while !requests.is_empty() {
                let (label, request) = (read::<Slot>(&mut requests)?, take(&mut requests).or(Err(Malformed))?);
                append(replies, &self.grant(label as usize, request).ok_or(Malformed)?);
            }
        }
        for [label, load] in all::<[u32; 2]>(&heavy) {
            match u64::from(load) >= self.heavy_load_min {
                true => self.heavy_loads.insert(label, load),
                false => self.heavy_loads.remove(&label),
            };
        }
        let is_due = pending.unanswered.len() == 2 * (1 + lag);
        let (batch, moves) = pending.unanswered.pop_front_if(|_| is_due).unwrap_or_default();
        let mut replies = Vec::from_iter(replies.iter().map(Vec::as_slice));
        for Move { slot, from, to, .. } in moves {
            match take::<u32>(&mut replies[link.numbering.locate(to).0]).or(Err(Malformed))? {
                0 => {
                    self.set_label(slot, from);
                    self.refused[batch].push(slot);
                }
                load => {
                    self.moved += 1;
                    pending.left.push((from, self.level.loads()[slot]));
                    self.heavy_loads.entry(to).and_modify(|known| *known = load);
                }
            }
        }
        Ok(())
    }

    /// The label's new load, or 0 for a refusal.
    fn grant(&mut self, label: usize, (load, room): (u32, u64)) -> Option<u32> {
        let homed = *self.homed_loads.get(label)?;
        if u64::from(homed).saturating_add(room.max(load.into())) > self.load_max {
            return Some(0);
        }
        self.set_homed_load(label, homed.saturating_add(load));
        Some(self.homed_loads[label])
    }

    #[inline]
    fn set_homed_load(&mut self, label: usize, load: u32) {
        if u64::from(std::mem::replace(&mut self.homed_loads[label], load).max(load)) >= self.heavy_load_min {
            self.untold.push(label as u32);
        }
    }

    #[inline]
    fn set_label(&mut self, slot: usize, label: Node) {
        self.labels[slot] = label;
        self.changed.insert(slot);
        self.unposted.extend(self.level.board().map(|_| slot as Slot));
        if let Some(narrow) = &mut self.narrow_labels {
            narrow[slot] = label as u8;
        }
    }

    fn take_untold(&mut self, link: &Link) -> Vec<[u32; 2]> {
        self.untold.sort_unstable();
        self.untold.dedup();
        let with_load = |slot| Some([link.numbering.node(slot)?, self.homed_loads[slot as usize]]);
        self.untold.drain(..).filter_map(with_load).collect()
    }

    /// The moves that one batch's nodes want, best first. An overfull part also gives up what costs least to lose.
    fn choose<Label: Pod + Into<Node>>(
        &self,
        link: &Link,
        (round, batch): (u64, usize),
        (heard, news): (&mut Messages, Messages),
        cut_weight: &mut u64,
    ) -> Result<Vec<Move>, Malformed> {
        match round {
            0 => *heard = news,
            _ => heard.iter_mut().zip(news).try_for_each(|(old, news)| apply_changes::<Label>(old, &news))?,
        }
        let Self { level, goal, load_max, .. } = *self;
        let seed = mix(round << 32 | link.numbering.rank as u64);
        let load_of = |label: Node| self.heavy_loads.get(&label).copied().unwrap_or(0);
        let emptiest = (0..link.numbering.parts as Node).min_by_key(|&part| load_of(part)).unwrap_or(0);
        let mut moves = Vec::new();
        // For each overfull part, this batch's share of the load that must leave it.
        let mut excess = BTreeMap::<Node, f64>::new();
        let consider = |slot: usize, ratings: &mut [Rating]| {
            let (own, load) = (self.labels[slot], level.loads()[slot]);
            if own == ALONE {
                return;
            }
            let own_weight = ratings.iter().find(|rating| rating.label == own).map_or(0, |rating| rating.weight);
            *cut_weight += ratings.iter().map(|rating| u64::from(rating.weight)).sum::<u64>() - u64::from(own_weight);
            let own_load = load_of(own);
            let staying = goal.score(own_weight, load, own_load.saturating_sub(load));
            let must_shrink = goal == Goal::Parts && u64::from(own_load) > load_max;
            let coin = mix(seed ^ slot as u64);
            // Equal scores are told apart by a toss. Staying wins every toss.
            let mut best = if must_shrink { (0.0, 0) } else { (staying, u64::MAX) };
            let mut to = must_shrink.then_some(emptiest);
            for &Rating { label, weight } in &*ratings {
                if f64::from(weight) < best.0 || label == own || label == ALONE {
                    continue;
                }
                let others_load = load_of(label);
                let merit = (goal.score(weight, load, others_load), mix(coin ^ u64::from(label)));
                if merit > best && u64::from(others_load) + u64::from(load) <= load_max {
                    (best, to) = (merit, Some(label));
                }
            }
            if must_shrink {
                *excess.entry(own).or_default() += f64::from(load) * (1.0 - load_max as f64 / f64::from(own_load));
            }
            if let Some(to) = to {
                let gain_per_load = (best.0 - staying) / f64::from(load);
                let others_load_max = load_of(to).saturating_add(goal.tolerated_growth(gain_per_load));
                moves.push(Move { slot, from: own, to, gain_per_load, others_load_max });
            }
        };
        level.rate::<Label>(batch, heard, consider)?;
        if goal == Goal::Parts {
            moves.sort_by(|one, other| other.gain_per_load.total_cmp(&one.gain_per_load));
            moves.retain(|wish| {
                let Some(excess) = excess.get_mut(&self.labels[wish.slot]) else { return true };
                let load = f64::from(level.loads()[wish.slot]);
                *excess -= load;
                wish.gain_per_load > 0.0 || *excess > -load / 2.0
            });
        }
        Ok(moves)
    }
}

fn all<T: Pod>(messages: &Messages) -> impl Iterator<Item = T> {
    messages.iter().flat_map(|message| items(message))
}
