//! Keeping each worker's partition as [pieces](tidewater_graph::pieces) on other workers, and holding theirs.
//!
//! A superstep's chunks ride its commit exchange, so they are in place before it is complete. The pieces as of a
//! superstep are the partition at its commit, before the migration that follows.

mod held;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use futures::FutureExt;
use futures::future::BoxFuture;
use tidewater_graph::pieces::{Chunk, ChunkHeader, FoldedPiece, Piece};
use tidewater_model::format::{FormatError, take};
use tidewater_model::{Rank, Superstep};
use tidewater_protocol::epoch::Member;
use tidewater_protocol::error::EpochError;

use self::held::HeldPiece;
use crate::exchange::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::shard::Shard;

/// A superstep copies one vertex or edge pair for each so many bytes of an instalment, which takes a few milliseconds.
const INSTALMENT_BYTES_PER_COPIED: usize = 128;
/// No tail is folded before it has this share of an instalment.
const INSTALMENT_BYTES_PER_TAIL_BYTE: usize = 128;

/// How far all workers are with their pieces.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Protection {
    /// The workers whose whole partitions are in pieces on others.
    protected: u64,
    /// Those that need more supersteps for that.
    copying: u64,
    /// Those that have no memory for pieces. While there is one, nobody has any.
    short: u64,
    /// Those that have dropped theirs for a full run, so that all must begin again.
    emptied: u64,
}

impl Aggregate for Protection {
    const TAG: [u8; 4] = *b"prot";
}

/// Another worker's piece, as of some superstep.
#[derive(Clone, Debug)]
pub struct ForeignPiece {
    /// Whose it is.
    pub owner: Rank,
    /// The owner's partition can be rebuilt if all of its pieces are found, and say that they are complete.
    pub header: ChunkHeader,
    /// Its contents.
    pub piece: Piece,
}

/// One worker's part in the protection of all partitions.
///
/// ```
/// use tidewater_compute::exchange::{Outbox, in_memory};
/// use tidewater_compute::{protect::Protector, shard::Shard};
/// use tidewater_model::{Change, Edge};
///
/// let held = in_memory(3, Default::default(), async |mut peers| {
///     let mut shard = Shard::empty(&peers);
///     let mut protector = Protector::default();
///     let src = peers.rank() as u64;
///     shard.apply_changes(&mut peers, [Change::Insert(Edge { src, dst: 9, weight: 1, time: 0 })]).await?;
///     shard.commit();
///
///     let mut outbox = Outbox::default();
///     protector.send(&peers, &mut shard, &mut outbox)?;
///     let inbox = peers.exchange(outbox).await?;
///     protector.receive(&peers, &mut shard, 1, &inbox)?;
///     protector.complete(&peers, 1)?;
///
///     let mut vertices = 0;
///     for foreign in protector.pieces_at(1).expect("no later superstep is complete") {
///         vertices += foreign.piece.fold()?.vertices()?.len();
///     }
///     Ok(vertices)
/// })?;
/// assert_eq!(held.iter().sum::<usize>(), 4);
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
#[derive(Default)]
pub struct Protector {
    /// The term for which the holders were chosen.
    term: Option<u64>,
    /// Who holds each of this worker's pieces.
    holders: Vec<(Rank, Member)>,
    /// By owner, of whose pieces a worker holds at most one.
    held: BTreeMap<Rank, HeldPiece>,
    /// The term by which `held` was last rid of the pieces that are held elsewhere now.
    pruned_in: u64,
    /// The chunks that have been sent in a superstep that may yet be undone.
    unsettled: Vec<Chunk>,
    completed: Superstep,
    fold: Option<Fold>,
    is_suspended: bool,
    /// Whether this worker has dropped its pieces, and has yet to tell the others.
    has_made_way: bool,
}

/// A tail that is being folded in the background.
struct Fold {
    owner: Rank,
    input: Piece,
    work: BoxFuture<'static, Result<FoldedPiece, FormatError>>,
}

impl Protector {
    /// Sends what has changed since the last call. The shard must have just been committed.
    pub fn send(&mut self, peers: &Peers, shard: &mut Shard, outbox: &mut Outbox) -> Result<(), EpochError> {
        self.follow_term(peers, shard);
        let is_short = !peers.memory().can_hold_pieces(shard.partition(), self.held_bytes(), self.is_suspended);
        if is_short || self.is_suspended || self.has_made_way {
            outbox.add(Protection {
                protected: 0,
                copying: (!is_short).into(),
                short: is_short.into(),
                emptied: self.has_made_way.into(),
            });
            return Ok(());
        }
        let budget = peers.epoch().settings.limits.instalment_bytes_max.div_ceil(INSTALMENT_BYTES_PER_COPIED).max(64);
        let mut buffers = SendBuffers::default();
        self.unsettled = shard.take_chunks(budget as u64)?;
        for chunk in &self.unsettled {
            let (holder, _) = self.holders[usize::from(chunk.header.number)];
            buffers.write(holder, &chunk.header);
            buffers.to(holder).extend_from_slice(&chunk.records);
        }
        outbox.post(Channel::Tails, buffers);
        if !self.holders.is_empty() {
            let is_complete = shard.pieces().copied_vertices() == shard.partition().counts().owned_slots;
            outbox.add(Protection {
                protected: is_complete.into(),
                copying: (!is_complete).into(),
                short: 0,
                emptied: 0,
            });
        }
        Ok(())
    }

    /// Takes in what every worker has sent in this superstep.
    pub fn receive(
        &mut self,
        peers: &Peers,
        shard: &mut Shard,
        superstep: Superstep,
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        if inbox.sum::<Protection>().is_suspended() {
            if !self.is_suspended && peers.is_leader() {
                tracing::info!("a worker is short of memory, so the workers keep no pieces of each other's partitions");
            }
            self.stop(shard);
            self.is_suspended = true;
            return Ok(());
        }
        self.is_suspended = false;
        for (owner, mut body) in inbox.messages(Channel::Tails) {
            let header: ChunkHeader = take(&mut body)?;
            if !header.is_first && !self.held.contains_key(&owner) {
                return Err(EpochError::Inconsistent("a tail has come without its piece"));
            }
            self.held.entry(owner).or_default().push(superstep, header, body);
        }
        Ok(())
    }

    /// Drops all pieces, this worker's and the others'.
    pub fn stop(&mut self, shard: &mut Shard) {
        shard.pieces().restart(0, 0);
        *self = Self { completed: self.completed, ..Self::default() };
    }

    /// Drops all pieces at once if a full run may need their memory, since it will not come to a commit before that.
    pub fn make_way_for_full_run(&mut self, peers: &Peers, shard: &mut Shard) {
        if !self.held.is_empty() && !peers.memory().can_run_fully_beside_pieces() {
            self.stop(shard);
            self.has_made_way = true;
        }
    }

    /// Goes back to the last superstep that every worker staged. The shard must be undone afterwards, which records the
    /// changes that correct the pieces.
    pub fn undo(&mut self, shard: &mut Shard) -> Result<(), EpochError> {
        if self.is_suspended {
            return Err(EpochError::CannotRepair("memory is too short to keep pieces"));
        }
        self.held.retain(|_, held| held.undo());
        shard.pieces().put_back(std::mem::take(&mut self.unsettled));
        Ok(())
    }

    /// Notes that every worker has staged a superstep, so that no earlier one will be asked for, and goes on with folding.
    pub fn complete(&mut self, peers: &Peers, superstep: Superstep) -> Result<(), EpochError> {
        self.completed = superstep;
        self.unsettled.clear();
        // A repair needs the pieces of the term before, until a superstep of its own term is settled.
        let epoch = peers.epoch();
        if self.term == Some(epoch.term.number)
            && std::mem::replace(&mut self.pruned_in, epoch.term.number) != epoch.term.number
        {
            self.held.retain(|&owner, _| epoch.has_rank(owner) && epoch.piece_holders(owner).contains(&peers.rank()));
        }
        self.held.values_mut().for_each(|held| held.complete(superstep));
        if self.fold.is_none() {
            self.fold = self.next_fold(peers);
        }
        // The work starts when it is first polled.
        let result = self.fold.as_mut().and_then(|fold| fold.work.as_mut().now_or_never());
        if let Some((folded, fold)) = result.and_then(|result| Some((result, self.fold.take()?))) {
            let folded = folded.map_err(|_| EpochError::Inconsistent("a piece differs from its owner's seal"))?;
            self.held.entry(fold.owner).and_modify(|held| held.replace(&fold.input, folded));
        }
        Ok(())
    }

    /// The pieces that are held here, as of a superstep that has been received. `None` if a later one is complete.
    pub fn pieces_at(&self, superstep: Superstep) -> Option<impl Iterator<Item = ForeignPiece>> {
        let pieces = self.held.iter().filter_map(move |(&owner, held)| {
            held.at(superstep).map(|(header, piece)| ForeignPiece { owner, header, piece })
        });
        (superstep >= self.completed).then_some(pieces)
    }

    /// The size of the pieces that are held here, as of the last complete superstep.
    pub fn held_bytes(&self) -> u64 {
        self.held.values().map(|held| (held.folded_bytes() + held.tail_bytes()) as u64).sum()
    }

    /// A piece stays with its holder for as long as that is among those that the term gives this worker.
    fn follow_term(&mut self, peers: &Peers, shard: &mut Shard) {
        let epoch = peers.epoch();
        if self.term.replace(epoch.term.number) == Some(epoch.term.number) {
            return;
        }
        let ranks = epoch.piece_holders(peers.rank());
        let wanted = Vec::from_iter(ranks.into_iter().map(|rank| (rank, epoch.member(rank).clone())));
        if self.holders.is_empty() {
            let chunks_bytes_max =
                epoch.settings.limits.journal_bytes_min.min(peers.memory().buffer_bytes_max() as usize);
            shard.pieces().restart(wanted.len(), chunks_bytes_max / wanted.len().max(1));
            self.holders = wanted;
            return;
        }
        while let Some(number) = self.holders.iter().position(|holder| !wanted.contains(holder)) {
            self.holders.swap_remove(number);
            shard.pieces().remove(number);
        }
        for holder in wanted {
            if !self.holders.contains(&holder) {
                self.holders.push(holder);
                shard.pieces().add();
            }
        }
    }

    /// Folding the longest tail whenever all have half the size of their pieces spreads the folds out evenly. Each then
    /// comes when a tail is about as long as its piece.
    fn next_fold(&mut self, peers: &Peers) -> Option<Fold> {
        let tail_bytes: usize = self.held.values().map(HeldPiece::tail_bytes).sum();
        let least = peers.epoch().settings.limits.instalment_bytes_max.div_ceil(INSTALMENT_BYTES_PER_TAIL_BYTE);
        if 3 * (tail_bytes as u64) < self.held_bytes() {
            return None;
        }
        let long = self.held.iter_mut().filter(|(_, held)| held.tail_bytes() >= least.max(held.folded_bytes() / 2));
        let (&owner, held) = long.max_by_key(|(_, held)| 100 * held.tail_bytes() / (held.folded_bytes() + 1))?;
        if !peers.memory().can_fold(held.folded_bytes() as u64, held.tail_bytes() as u64) {
            return None;
        }
        let input = held.begin_fold();
        let runtime = Arc::clone(&peers.host().runtime);
        let piece = input.clone();
        Some(Fold { owner, input, work: async move { runtime.offload(move || piece.fold()).await }.boxed() })
    }
}

impl Protection {
    /// How many workers could be rebuilt from the others' pieces.
    pub fn protected(&self) -> u64 {
        if self.is_suspended() { 0 } else { self.protected }
    }

    /// Whether more supersteps would protect more workers.
    pub fn is_pending(&self) -> bool {
        self.copying > 0 && self.short == 0
    }

    fn is_suspended(&self) -> bool {
        self.short + self.emptied > 0
    }
}
