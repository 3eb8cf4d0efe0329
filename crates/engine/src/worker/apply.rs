//! Getting each update to the owners of its two ends.
//!
//! An update travels from the leader to its callee's home, on to its caller's home, and from there to both owners,
//! picking up each end's place on the way.
//! All updates of one edge take the same path, so they stay in the order of the log.
//!
//! Whether a call counts after a wave depends only on the stream time that the wave ends with. So the window moves
//! there first, and the wave's updates are applied afterwards.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{EdgeExpiry, Place, VertexRef};
use tidewater_host::{Host, StoreError};
use tidewater_model::format::FormatError;
use tidewater_model::{Change, Edge, Omission};

use super::run::Run;
use super::timing::{Pace, PhaseTimer};
use crate::compute::Programs;
use crate::error::EpochError;
use crate::leader::{AdmittedChunk, Leader, SuperstepPlan, Wave, address};
use crate::peers::{Aggregate, Channel, Inbox, Outbox, SendBuffers};
use crate::publish::Table;
use crate::tasks::RETRY_PAUSE;

/// The workers that the store still fails.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct AwaitingStore {
    workers: u64,
}

impl Aggregate for AwaitingStore {
    const TAG: [u8; 4] = *b"wait";
}

impl Run {
    /// Applies the log up to the next cutoff. On an idle cluster, this is where everyone waits.
    pub(super) async fn apply_updates(&mut self) -> Result<SuperstepPlan, EpochError> {
        let mut is_first = true;
        loop {
            let mut inbox = self.await_wave().await?;
            let wave = inbox.items::<Wave>(Channel::Plan).next();
            let (_, mut wave) = wave.ok_or(EpochError::Inconsistent("the leader gave no plan"))??;
            if std::mem::take(&mut is_first) {
                self.timer = PhaseTimer::start(&self.shared.host.runtime);
                self.shared.note_pace(Pace::begin);
                if wave.is_full_run {
                    // Or it would have to be told of a whole import, change by change.
                    self.finish_compaction().await?;
                    self.forget_results()?;
                }
            }

            if let Some(plan) = wave.plan.take_if(|plan| !plan.has_news) {
                return Ok(plan);
            }
            let mut updates = SendBuffers::default();
            self.place_callees(inbox, &mut updates)?;
            if !wave.chunks.is_empty() {
                let rows = self.read_chunk(wave.chunks.get(self.partition.rank())).await?;
                inbox = self.exchange.exchange(Outbox::of(Channel::Updates, rows)).await?;
                self.place_callees(inbox, &mut updates)?;
            }
            inbox = self.exchange.exchange(Outbox::of(Channel::Updates, updates)).await?;
            let mut outbox = Outbox::of(Channel::Updates, self.place_callers(inbox)?);
            let mut remainders = SendBuffers::default();
            self.partition.advance(wave.times, |owner, remainder| remainders.write(owner, &remainder));
            outbox.post(Channel::Expiries, remainders);
            inbox = self.exchange.exchange(outbox).await?;
            self.apply_expirys(&inbox)?;
            self.change_partition(inbox)?;

            if let Some(plan) = wave.plan {
                if wave.is_full_run {
                    self.fallback = None;
                    Programs::promote_hubs(&mut self.exchange, &mut self.partition, &mut self.directory).await?;
                }
                return Ok(plan);
            }
        }
    }

    /// Makes this superstep a full run: new programs, for which every vertex is new, and a whole new table.
    fn forget_results(&mut self) -> Result<(), EpochError> {
        self.programs = Programs::new(&self.shared.config.catalog, &self.epoch.settings.programs, self.epoch.homes())?;
        self.table = Table::new(&Arc::clone(self.table.layout()), self.partition.rank());
        self.partition.regard_all_as_created();
        self.is_placement_undecided = true;
        Ok(())
    }

    /// The next wave. A replay that stands in for a checkpoint ends the epoch here, once that is quicker to load.
    async fn await_wave(&mut self) -> Result<Inbox, EpochError> {
        let reached = self.leader.as_ref().map(Leader::position);
        let wave = match &mut self.leader {
            Some(leader) => leader.next_wave().await,
            None => Ok(Outbox::default()),
        };
        let Some(fallback) = &self.fallback else { return self.exchange.exchange(wave?).await };
        let mut outbox = wave.map_err(|error| match error {
            EpochError::Trimmed(_) => EpochError::FallbackEnded("the log has been trimmed"),
            error => error,
        })?;
        outbox.add(AwaitingStore { workers: fallback.is_waiting().into() });
        let inbox = self.exchange.exchange(outbox).await?;
        let is_slower = |reached| fallback.is_slower_than_loading(reached, self.shared.host.runtime.now());
        if inbox.sum::<AwaitingStore>().workers == 0 && reached.is_some_and(is_slower) {
            return Err(EpochError::FallbackEnded("the store is back"));
        }
        Ok(inbox)
    }

    async fn read_chunk(&mut self, assignment: Option<&AdmittedChunk>) -> Result<SendBuffers, EpochError> {
        let mut updates = SendBuffers::default();
        if let Some(admitted) = assignment {
            let edges = fetch_chunk(&self.shared.host, admitted).await?;
            admitted.sequence(edges).for_each(|update| address(update, &mut updates, self.epoch.homes()));
        }
        Ok(updates)
    }

    fn place_callees(&mut self, inbox: Inbox, updates: &mut SendBuffers) -> Result<(), FormatError> {
        for batch in inbox.batches::<Change>(Channel::Updates) {
            let (_, batch) = batch?;
            self.directory.prefetch(batch.iter().map(|update| update.ends().1));
            for update in batch {
                let (src, dst) = update.ends();
                if let Some(callee) = self.place(dst, update, None) {
                    updates.write(self.epoch.homes().of(src), &(update, callee));
                }
            }
        }
        Ok(())
    }

    fn place_callers(&mut self, inbox: Inbox) -> Result<SendBuffers, FormatError> {
        let mut updates = SendBuffers::default();
        for batch in inbox.batches::<(Change, Place)>(Channel::Updates) {
            let (_, batch) = batch?;
            self.directory.prefetch(batch.iter().map(|(update, _)| update.ends().0));
            for (update, callee) in batch {
                let Some(caller) = self.place(update.ends().0, update, Some(callee)) else { continue };
                updates.write(caller.owner(), &(update, caller, callee));
                if callee.owner() != caller.owner() {
                    updates.write(callee.owner(), &(update, caller, callee));
                }
            }
        }
        Ok(updates)
    }

    /// Where one end of an update is. `None` if it does not exist and the update would not create it.
    fn place(&mut self, id: u64, change: Change, counterparty: Option<Place>) -> Option<Place> {
        match change {
            Change::Insert(_) | Change::Flag(_) => Some(self.directory.find_or_place(id, counterparty)),
            Change::Expire { .. } | Change::Unflag(_) => self.directory.find(id),
        }
    }

    fn apply_expirys(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        for batch in inbox.batches::<EdgeExpiry>(Channel::Expiries) {
            let (_, batch) = batch?;
            self.partition.prefetch_for_change(batch.iter().flat_map(|edge| [edge.src, edge.dst]));
            if !batch.into_iter().all(|remainder| self.partition.apply_expiry(remainder)) {
                return Err(EpochError::Inconsistent("calls ended that their callee never had"));
            }
        }
        Ok(())
    }

    fn change_partition(&mut self, inbox: Inbox) -> Result<(), FormatError> {
        let partition = &mut self.partition;
        for batch in inbox.batches::<(Change, Place, Place)>(Channel::Updates) {
            let (_, batch) = batch?;
            partition.prefetch_for_change(batch.iter().flat_map(|(update, ..)| <[_; 2]>::from(update.ends())));
            for (change, caller, callee) in batch {
                let (src, dst) = change.ends();
                let (src, dst) = (VertexRef { id: src, place: caller }, VertexRef { id: dst, place: callee });
                match change {
                    Change::Insert(calls) => partition.add_calls(calls, caller, callee),
                    Change::Expire { .. } => partition.remove_edge(src, dst),
                    Change::Flag(_) => partition.set_flag(src, true),
                    Change::Unflag(_) => partition.set_flag(src, false),
                }
            }
        }
        Ok(())
    }
}

/// Waits out an outage of the store, which a new epoch would only meet again. A chunk is part of the log, so one that
/// is missing or damaged is as grave as a damaged record.
async fn fetch_chunk(
    host: &Host,
    AdmittedChunk { chunk, position, .. }: &AdmittedChunk,
) -> Result<Vec<Edge>, EpochError> {
    let key = chunk.key();
    let lost = |reason: String| EpochError::Unreadable(*position, Omission::of_chunk(chunk, reason));
    loop {
        match host.store.get(&key).await {
            Ok(object) => return chunk.unpack(&object).map_err(|error| lost(error.to_string())),
            Err(StoreError::Missing(_)) => return Err(lost("that is missing".into())),
            Err(error) => tracing::warn!("could not read an import, and will try again: {error}"),
        }
        host.runtime.sleep(RETRY_PAUSE).await;
    }
}
