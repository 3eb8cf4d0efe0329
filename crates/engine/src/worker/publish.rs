//! Closing a superstep's work: as an owner, sending results to their homes; as a home, making a table of them.

use std::sync::Arc;

use super::run::Run;
use crate::Summary;
use crate::compute::Publication;
use crate::error::EpochError;
use crate::leader::{Leader, SuperstepPlan};
use crate::peers::{Channel, Inbox, Outbox, SendBuffers};
use crate::publish::{Footprint, Published};

impl Run {
    /// The changed results, addressed to their homes and those homes' backups.
    pub(super) fn address_results(&mut self, publications: Vec<Publication>) -> Outbox {
        let mut outbox = Outbox::of(Channel::Owners, self.holdings().with_copies(&self.backups));
        for (Publication { rows, ranks }, number) in publications.into_iter().zip(0..) {
            let mut ranking = SendBuffers::default();
            ranks.iter().for_each(|change| ranking.write(self.epoch.ranking_home(), change));
            outbox.post(Channel::Rows(number), rows.with_copies(&self.backups));
            outbox.post(Channel::Ranks(number), ranking.with_copies(&self.backups));
        }
        outbox
    }

    /// This worker's own account of the vertices that it has come to hold, and of those that have ceased to exist.
    fn holdings(&mut self) -> SendBuffers {
        let (partition, mut buffers) = (&self.partition, SendBuffers::default());
        let changes = partition.changes();
        let gained = changes.created.as_slice().iter().chain(&self.arrived).filter(|&&slot| partition.exists(slot));
        let vanished = changes.touched.as_slice().iter().filter(|&&slot| !partition.exists(slot));
        for &slot in gained.chain(vanished) {
            let id = partition.id(slot);
            buffers.write(self.epoch.homes().of(id), &(id, partition.exists(slot)));
        }
        self.arrived = Vec::new();
        buffers
    }

    /// Frees what this superstep's updates left unused, and tells the policy where to look.
    pub(super) fn tidy(&mut self) {
        let mut changed = self.partition.commit();
        changed.extend(std::mem::take(&mut self.stirred).into_iter().filter(|&slot| self.partition.owns(slot)));
        self.policy.notice(&self.partition, &changed);
    }

    pub(super) fn save(&mut self, plan: &SuperstepPlan) {
        if let Some(cut) = plan.cut {
            self.saver.cut(cut, &mut self.partition, self.leader.as_ref().map(Leader::sequencer));
        }
        self.saver.clear_cache_before(plan.committed_base);
    }

    /// Brings this home's table up to date, and returns a copy for readers.
    pub(super) fn take_in_results(
        &mut self,
        summary: &Arc<Summary>,
        inbox: &Inbox,
    ) -> Result<Arc<Published>, EpochError> {
        self.table.absorb(inbox)?;
        self.table.history.close(summary.stamp);
        let mut table = self.recycled.take().unwrap_or_else(|| self.table.clone());
        table.catch_up(&self.table);
        Ok(Arc::new(Published { summary: Arc::clone(summary), table }))
    }

    /// Lets go of the pins that memory is too short for, and makes those that the plan asks for.
    pub(super) fn tend_pins(&self, plan: &SuperstepPlan, published: &Arc<Published>) {
        let (shared, summary) = (&self.shared, &published.summary);
        let resident_bytes = summary.workers[self.partition.rank()].resident_mebibytes << 20;
        let now = Footprint { at: shared.host.runtime.now(), cutoff: plan.cutoff, resident_bytes };
        if let Some(limit) = shared.config.memory_limit {
            let costly = shared.pins.take_costly(now, limit, summary.is_memory_full);
            if !costly.is_empty() {
                tracing::info!(pins = costly.len(), "memory is short, so the reads of some pinned supersteps end");
            }
            shared.free(costly);
        }
        shared.pins.add(&plan.pins, published, &self.partition, now);
    }

    /// Keeps the table of the superstep before, unless a reader still has it, to make the next copy from.
    pub(super) fn recycle_superseded(&mut self, published: Arc<Published>) {
        self.recycled = self.published.replace(published).and_then(Arc::into_inner).map(|superseded| superseded.table);
        // At once, so that an idle worker does not hold on to the superseded pages.
        self.recycled.iter_mut().for_each(|table| table.catch_up(&self.table));
    }
}
