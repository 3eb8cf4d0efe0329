//! One superstep, from top to bottom. Every worker runs this same function, and they meet at each exchange.

use std::sync::Arc;

use super::run::Run;
use crate::Summary;
use crate::error::EpochError;
use crate::leader::Agenda;
use crate::peers::{Inbox, Outbox};

impl Run {
    pub(super) async fn superstep(&mut self) -> Result<(), EpochError> {
        let agenda = self.apply_updates().await?;
        self.laps.end("apply");

        if agenda.has_news {
            self.compute_rounds().await?;
        }
        self.laps.end("compute");

        let (summary, inbox) = self.account(&agenda).await?;
        self.laps.end("account");
        self.renumber(&agenda, &inbox).await?;
        self.laps.end("renumber");
        self.publish(&agenda, &summary, inbox).await?;
        self.laps.end("publish");

        let placing = self.migrate(&agenda, &summary).await?;
        self.lead.iter_mut().for_each(|lead| lead.note_placement(placing));
        self.laps.end("migrate");

        self.laps.log(&agenda);
        Ok(())
    }

    /// Sends the changed results to their homes, and with them every worker's books, which must balance.
    async fn account(&mut self, agenda: &Agenda) -> Result<(Arc<Summary>, Inbox), EpochError> {
        let mut outbox = self.address_results()?;
        self.tidy();
        self.save(agenda);
        self.report(&mut outbox);
        self.report_on_renumbering(&mut outbox);
        let inbox = self.exchange.exchange(outbox).await?;
        Ok((Arc::new(self.balance_books(agenda, &inbox)?), inbox))
    }

    /// Makes the results readable, once everyone has them and the control log has the superstep's declaration.
    async fn publish(&mut self, agenda: &Agenda, summary: &Arc<Summary>, inbox: Inbox) -> Result<(), EpochError> {
        let published = self.take_in_results(summary, &inbox)?;
        self.shared.shelf.stage(Arc::clone(&published));
        self.tend_pins(agenda, &published);
        if let Some(lead) = &mut self.lead {
            lead.confirm().await?;
        }
        let mut barrier = Outbox::default();
        self.count_rows(&mut barrier);
        let counts = self.exchange.exchange(barrier).await?;
        self.balance_rows(summary, &counts)?;
        self.shared.shelf.complete(published.proof());

        self.recycle_superseded(published);
        self.lead.iter_mut().for_each(|lead| lead.conclude(summary, &inbox));
        Ok(())
    }
}
