//! A table's part in a change of term: giving up buckets, and taking them over.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, SendBuffers};
use tidewater_graph::PREFETCH_BATCH;
use tidewater_model::format::FormatError;
use tidewater_model::{Rank, VertexId};
use tidewater_protocol::epoch::{Epoch, Homes};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::homes::{BUCKETS, Bucket, RANKING_BUCKET};
use tidewater_protocol::results::{Layout, PackedScore};

use super::{Ranking, Table, checked_summary, is_sealed};
use crate::RankChange;
use crate::history::History;

/// The buckets that a worker holds, if it is the backup of only some of a home's. It is sent all that the home is, so
/// that senders need not divide their messages, and passes over the rest.
#[derive(Clone)]
pub(super) struct BucketFilter(Option<(Homes, Arc<[bool]>)>);

impl BucketFilter {
    pub(super) fn new(epoch: &Epoch, rank: Rank) -> Self {
        let is_needed = epoch.backups().iter().any(|backups| backups.len() > 1 && backups.contains(&rank));
        let is_held = |bucket| epoch.holders(bucket).contains(rank);
        Self(is_needed.then(|| (epoch.homes(), (0..BUCKETS).map(is_held).collect())))
    }

    #[inline]
    pub(super) fn passes(&self, id: VertexId) -> bool {
        self.0.as_ref().is_none_or(|(homes, is_held)| is_held[homes.bucket(id)])
    }

    pub(super) fn passes_rankings(&self) -> bool {
        self.0.as_ref().is_none_or(|(_, is_held)| is_held[RANKING_BUCKET])
    }
}

/// The shares of the running digest that the leaving workers have.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct LeftShares(u64);

impl Aggregate for LeftShares {
    const TAG: [u8; 4] = *b"left";
}

impl Table {
    /// Goes by a new term from now on. A bucket's old home, or its backup if that is lost, sends its results to each new
    /// holder and to any that is `emptied`, and a worker that no longer holds a bucket drops them.
    /// No result changes by this, so the history and the digest note nothing.
    pub(crate) fn send_buckets(&mut self, epoch: &Arc<Epoch>, rank: Rank, emptied: &[Rank], outbox: &mut Outbox) {
        let before = self.layout.epoch.buckets();
        let after = epoch.buckets();
        let receivers = |bucket: Bucket| {
            let before = before.holders(bucket);
            let has_results = move |&holder: &Rank| before.contains(holder) && !emptied.contains(&holder);
            let is_due = before.ranks().filter(has_results).find(|&holder| epoch.has_rank(holder)) == Some(rank);
            after.holders(bucket).ranks().filter(move |holder| is_due && !has_results(holder))
        };
        let homes = epoch.homes();
        let is_moving = Vec::from_iter((0..BUCKETS).map(|bucket| {
            let is_dropped = before.holders(bucket).contains(rank) && !after.holders(bucket).contains(rank);
            is_dropped || receivers(bucket).next().is_some()
        }));
        let first = if is_moving.contains(&true) { 0 } else { self.index.slot_count() };
        let moving = self.index.slots_from(first).filter(|&slot| is_moving[homes.bucket(self.index.id(slot))]);

        let mut rows = SendBuffers::default();
        for slot in Vec::from_iter(moving) {
            let id = self.index.id(slot);
            let bucket = homes.bucket(id);
            let record = self.checked_record(slot);
            for receiver in receivers(bucket) {
                rows.to(receiver).extend(id.to_le_bytes().iter().chain(record));
            }
            if !after.holders(bucket).contains(rank) {
                self.scores.recount(id, self.score_in(record), PackedScore::default());
                self.record_mut(slot).fill(0);
                self.index.remove(id, slot);
            }
        }
        outbox.post(Channel::BucketRows, rows);

        receivers(RANKING_BUCKET).for_each(|receiver| self.send_rankings(receiver, outbox));
        if !after.holders(RANKING_BUCKET).contains(rank) {
            self.rankings.fill(Ranking::new_sync());
        }
        self.layout = Arc::new(Layout { epoch: Arc::clone(epoch), ..Layout::clone(&self.layout) });
        self.filter = BucketFilter::new(epoch, rank);
        match epoch.term.is_repair() {
            // A lost home's recent changes had no second copy, so feeds are told of a gap.
            true => self.history = History::new(&self.layout, rank),
            false => self.history.begin_term(&self.layout),
        }
        self.digest.begin_term(epoch);
    }

    /// Takes in what [`Table::send_buckets`] sent.
    pub(crate) fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        let item_bytes = size_of::<VertexId>() + self.record_bytes;
        if self.index.slot_count() == 0 {
            self.index.reserve(inbox.bytes(Channel::BucketRows) as usize / item_bytes);
        }
        for batch in inbox.messages(Channel::BucketRows).flat_map(|(_, body)| body.chunks(PREFETCH_BATCH * item_bytes))
        {
            let ids = batch.chunks(item_bytes).filter_map(|item| Some(VertexId::from_le_bytes(*item.first_chunk()?)));
            self.prefetch(ids);
            for item in batch.chunks(item_bytes) {
                let (id, record) = item.split_first_chunk().ok_or(FormatError::Malformed("message"))?;
                let id = VertexId::from_le_bytes(*id);
                if record.len() != self.record_bytes || !is_sealed(id, record) || self.index.slot(id).is_some() {
                    return Err(EpochError::Inconsistent("a result was handed over damaged, or twice"));
                }
                let (slot, _) = self.index.insert(id);
                self.record_mut(slot).copy_from_slice(record);
                self.scores.recount(id, PackedScore::default(), self.score_in(record));
            }
        }
        let digest = self.digest.clone();
        for program in 0..self.rankings.len() {
            for item in inbox.items(Channel::Ranks(program as u8)) {
                self.rank(program, item?.1)?;
            }
        }
        self.digest = digest;
        if self.layout.epoch.term.is_repair() && self.digest.is_kept() {
            self.recount_digest();
        }
        Ok(())
    }

    /// The lost workers' shares are gone, and no share is that of its worker's present rows, so all are taken anew.
    fn recount_digest(&mut self) {
        let mut digest = self.digest.emptied();
        for (id, record) in self.records(0..self.index.slot_count()) {
            for (program, field) in self.fields.iter().enumerate() {
                digest.note_row(program, id, self.zeros(program), &record[field.clone()]);
            }
        }
        for (program, ranking) in self.rankings.iter().enumerate() {
            ranking.iter().for_each(|group| digest.note_group(program, group.0.1, None, Some(&checked_summary(group))));
        }
        self.digest = digest;
    }

    /// Sends what a worker that holds no buckets still has, before it leaves the epoch.
    pub(crate) fn pass_on_rest(&self, outbox: &mut Outbox) {
        self.history.pass_on(outbox);
        outbox.add(LeftShares(self.digest.sum()));
    }

    /// Takes in what [`Table::pass_on_rest`] sent.
    pub(crate) fn adopt_rest(&mut self, inbox: &Inbox, rank: Rank) -> Result<(), EpochError> {
        if rank == self.layout.epoch.leader() {
            self.digest.add(inbox.sum::<LeftShares>().0);
        }
        self.history.adopt(inbox)
    }

    fn send_rankings(&self, receiver: Rank, outbox: &mut Outbox) {
        for (ranking, program) in self.rankings.iter().zip(0..) {
            let mut buffers = SendBuffers::default();
            for group @ (&(rank, key), _) in ranking {
                let summary = checked_summary(group);
                buffers.write(receiver, &RankChange { key, old_rank: 0, new_rank: rank.0, summary });
            }
            outbox.post(Channel::Ranks(program), buffers);
        }
    }
}
