//! The gaps that the log has gained since the last superstep, through whichever gateway.

use std::collections::HashMap;

use tidewater_host::Log;
use tidewater_model::{Attributed, Position, Record, SourceChange};
use tidewater_protocol::sources::{Intent, SourceBudgets, Sources};
use tokio::sync::Mutex;

use super::log_tail::LogTail;
use crate::refusal::Refusal;

#[derive(Default)]
pub struct LoggedGaps(Mutex<Count>);

#[derive(Default)]
struct Count {
    cutoff: Position,
    counted: Position,
    /// The ids of the records between those two, by the name of their token.
    ids: HashMap<Option<String>, Sources>,
    tail: LogTail,
}

impl LoggedGaps {
    /// Whether the records after this cutoff alone pass a budget that the write is held to.
    pub async fn pass_budget(
        &self,
        intent: &Intent,
        budgets: SourceBudgets,
        cutoff: Position,
        log: &dyn Log,
    ) -> Result<bool, Refusal> {
        let end = log.end_hint().await?;
        let count = &mut *self.0.lock().await;
        count.forget_until(cutoff);
        while count.counted < end {
            let entry = count.tail.entry_after(count.counted, log).await?;
            count.counted = entry.position;
            // One that cannot be read is never applied.
            if let Ok(Attributed { record, token, .. }) = Attributed::decode(&entry.payload) {
                note_ids(count.ids.entry(token).or_default(), entry.position, record);
            }
        }
        let Some(ids) = count.ids.get(&intent.token().map(String::from)) else { return Ok(false) };
        let figures = ids.figures(budgets);
        Ok(figures.gaps > intent.token_budgets(budgets).1
            || intent.sources().any(|(source, _)| figures.over_budget.contains(source)))
    }

    /// Drops the count, once a superstep has made it out of date.
    pub fn forget_until(&self, cutoff: Position) {
        if let Ok(mut count) = self.0.try_lock() {
            count.forget_until(cutoff);
        }
    }
}

impl Count {
    fn forget_until(&mut self, cutoff: Position) {
        if cutoff > self.cutoff {
            *self = Self { cutoff, counted: cutoff, ..Self::default() };
        }
    }
}

fn note_ids(ids: &mut Sources, position: Position, record: Record) {
    match record {
        Record::Batch(batch) => {
            batch.runs().for_each(|(source, seqs, _)| drop(ids.admit(source, seqs)));
            batch.closings.into_iter().for_each(|closing| ids.apply(position, closing));
        }
        Record::Bulk(chunk) if chunk.rows > 0 => {
            drop(ids.admit(&chunk.source, chunk.seq..=chunk.seq + (chunk.rows - 1)))
        }
        Record::Source(
            change @ (SourceChange::Close { .. } | SourceChange::CloseRuns { .. } | SourceChange::Reserve { .. }),
        ) => {
            ids.apply(position, change);
        }
        _ => {}
    }
}
