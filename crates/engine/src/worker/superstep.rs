//! One superstep, from top to bottom. Every worker runs this same function, and they meet at each exchange.

use std::sync::Arc;
use std::time::Duration;

use tidewater_graph::{Partition, Slot};
use tidewater_model::Rank;
use tidewater_placement::Policy;

use super::Node;
use super::directory::Directory;
use super::laps::Laps;
use super::renumber::Renumbering;
use crate::checkpoint::Saver;
use crate::computation::Computation;
use crate::error::EpochError;
use crate::exchange::{Exchange, Outbox};
use crate::lead::{Lead, Order};
use crate::results::{Published, Table};
use crate::{Epoch, Summary};

/// One worker's state in one epoch. None of it survives a failure, and none of it needs to.
pub(super) struct Run {
    pub node: Arc<Node>,
    pub epoch: Arc<Epoch>,
    pub exchange: Exchange,
    /// Only on worker 0.
    pub lead: Option<Lead>,

    /// As an owner: the vertices, each program's values for them, and their checkpoints.
    pub partition: Partition,
    pub computations: Vec<Box<dyn Computation>>,
    pub saver: Saver,
    pub renumbering: Option<Renumbering>,

    /// As a home: who owns each vertex, the published results, and where each home's second copy goes.
    pub directory: Directory,
    pub table: Table,
    /// The last published results, and a recycled table from which the next are made.
    pub published: Option<Arc<Published>>,
    pub recycled: Option<Table>,
    pub backups: Vec<Option<Rank>>,

    pub policy: Box<dyn Policy<Partition>>,
    pub is_placing: bool,
    /// The vertices that came in the last round of placement, and the others whose neighbours moved in it.
    pub arrived: Vec<Slot>,
    pub stirred: Vec<Slot>,
    pub moves: u64,

    /// Only for reports.
    pub epoch_began: Duration,
    pub laps: Laps,
}

impl Run {
    pub(super) async fn superstep(&mut self) -> Result<(), EpochError> {
        let order = self.apply_updates().await?;
        self.laps.end("apply");
        if order.has_news {
            self.compute_rounds().await?;
        }
        self.laps.end("compute");

        let mut outbox = self.address_results();
        self.tidy();
        self.save(&order);
        self.report(&mut outbox);
        self.report_on_renumbering(&mut outbox);
        let inbox = self.exchange.exchange(outbox).await?;
        let summary = Arc::new(self.audit(&order, &inbox)?);
        self.laps.end("account");

        self.table.absorb(&inbox)?;
        self.table.history.close(summary.stamp);
        self.publish(&order, &summary).await?;
        if let Some(lead) = &mut self.lead {
            lead.conclude(&summary, &inbox);
        }
        self.laps.end("publish");

        self.renumber(&order, &inbox).await?;
        self.laps.end("renumber");
        drop(inbox);
        let placing = self.migrate(&order, &summary).await?;
        self.lead.iter_mut().for_each(|lead| lead.note_placement(placing));
        self.laps.end("migrate");
        self.laps.log(&order);
        Ok(())
    }

    /// Frees what this superstep's updates left unused, and tells the policy where to look.
    fn tidy(&mut self) {
        let mut changed = self.partition.tidy();
        changed.extend(std::mem::take(&mut self.stirred).into_iter().filter(|&slot| self.partition.owns(slot)));
        self.policy.notice(&self.partition, &changed);
    }

    fn save(&mut self, order: &Order) {
        if let Some(cut) = order.cut {
            self.saver.cut(cut, &mut self.partition, self.lead.as_mut().map(Lead::save_sequencer));
        }
        self.saver.note_unhurried(order.is_unhurried);
        self.saver.clear_cache_before(order.committed_base);
    }

    /// Makes the results readable, once everyone has them and the control log has the superstep's declaration.
    async fn publish(&mut self, order: &Order, summary: &Arc<Summary>) -> Result<(), EpochError> {
        let mut table = self.recycled.take().unwrap_or_else(|| self.table.clone());
        table.catch_up(&self.table);
        let published = Arc::new(Published { summary: Arc::clone(summary), table });
        self.node.shelf.stage(Arc::clone(&published));
        self.node.pins.add(&order.pins, &published, &self.partition, self.node.host.runtime.now());
        if let Some(lead) = &mut self.lead {
            lead.confirm().await?;
        }
        let mut barrier = Outbox::default();
        self.count_rows(&mut barrier);
        let inbox = self.exchange.exchange(barrier).await?;
        self.audit_rows(summary, &inbox)?;
        self.node.shelf.complete(published.proof());

        self.recycled = self.published.replace(published).and_then(Arc::into_inner).map(|superseded| superseded.table);
        // At once, so that an idle worker does not hold on to the superseded pages.
        self.recycled.iter_mut().for_each(|table| table.catch_up(&self.table));
        Ok(())
    }
}
