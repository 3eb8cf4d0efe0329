//! One superstep, from top to bottom. Every worker runs this same function, and they meet at each exchange.

use std::sync::Arc;

use super::run::Run;
use crate::Summary;
use crate::compute::Publication;
use crate::error::EpochError;
use crate::leader::SuperstepPlan;
use crate::peers::{Inbox, Outbox};

impl Run {
    pub(super) async fn superstep(&mut self) -> Result<(), EpochError> {
        let plan = self.apply_updates().await?;
        self.timer.end("apply");

        let mut publications = Vec::new();
        if plan.has_news {
            publications = self.programs.run(&mut self.exchange, &mut self.partition, &mut self.directory).await?;
        }
        self.timer.end("compute");

        let (summary, inbox) = self.account(&plan, publications).await?;
        self.timer.end("account");
        self.compact(&plan, &inbox).await?;
        self.timer.end("compact");
        self.publish(&plan, &summary, inbox).await?;
        self.timer.end("publish");

        let placing = self.migrate(&plan, &summary).await?;
        self.leader.iter_mut().for_each(|leader| leader.note_placement(placing));
        self.timer.end("migrate");

        self.timer.log(&plan);
        Ok(())
    }

    /// Sends the changed results to their homes, and with them every worker's books, which must balance.
    async fn account(
        &mut self,
        plan: &SuperstepPlan,
        publications: Vec<Publication>,
    ) -> Result<(Arc<Summary>, Inbox), EpochError> {
        let mut outbox = self.address_results(publications);
        self.tidy();
        self.save(plan);
        self.report(&mut outbox);
        self.report_on_compaction(&mut outbox);
        let inbox = self.exchange.exchange(outbox).await?;
        Ok((Arc::new(self.balance_books(plan, &inbox)?), inbox))
    }

    /// Makes the results readable, once everyone has them and the control log has the superstep's declaration.
    async fn publish(&mut self, plan: &SuperstepPlan, summary: &Arc<Summary>, inbox: Inbox) -> Result<(), EpochError> {
        let published = self.take_in_results(summary, &inbox)?;
        self.shared.versions.stage(Arc::clone(&published));
        self.tend_pins(plan, &published);
        if let Some(leader) = &mut self.leader {
            leader.confirm().await?;
        }
        let mut barrier = Outbox::default();
        self.count_rows(&mut barrier);
        let counts = self.exchange.exchange(barrier).await?;
        self.balance_rows(summary, &counts)?;
        self.shared.versions.complete(published.proof());

        self.recycle_superseded(published);
        self.leader.iter_mut().for_each(|leader| leader.conclude(summary, &inbox));
        Ok(())
    }
}
