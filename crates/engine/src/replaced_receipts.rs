//! Deleting the receipts that later ones have replaced.
//!
//! A later write says nothing of an earlier one: the log may have lost that in between, and given its position to another
//! gateway. A leader that is reading the log notices, but one that has stopped is not missed at once. So a receipt stays
//! until a superstep has taken its position. Once no leader is known to be at work, the gateway reads its writes back
//! instead, and keeps the receipt of one which is lost, for the next leader to halt on.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_host::{Host, Log, LogError};

use crate::receipt::Receipt;
use crate::tasks::race;
use crate::watched::Watched;
use crate::{Control, ControlState, Landmark, Member, ReplicaState, WorkerStatus};

/// Writes that come within this long share a reader.
const PAUSE: Duration = Duration::from_secs(1);
/// A log that takes longer is not waited for, or receipts would pile up.
const READING_LIMIT: Duration = Duration::from_secs(4);
/// A leader has little time to list them, and an import's superstep may take an hour.
const HELD_MAX: usize = 256;

/// Those that are still in the store, in the order of the log.
#[derive(Default)]
pub(crate) struct ReplacedReceipts {
    /// These wait for a superstep, from a leader that is not known to have stopped.
    held: Watched<VecDeque<Receipt>>,
    /// These wait to be read back.
    unread: Watched<Vec<Receipt>>,
}

impl ReplacedReceipts {
    pub(crate) fn add(&self, control: &Control, receipt: Receipt) {
        self.held.update(|held| held.push_back(receipt));
        self.release(control);
    }

    pub(crate) async fn keep_checking(&self, control: &Control) -> Infallible {
        race(self.keep_releasing(control), self.keep_reading(control.host())).await
    }

    async fn keep_releasing(&self, control: &Control) -> Infallible {
        loop {
            let first = self.held.until(|held| held.front().copied()).await;
            let is_due = |state: &ControlState| first.write.position <= state.declared.cutoff || is_leaderless(state);
            if control.until(|state| is_due(state).then_some(())).await.is_err() {
                return std::future::pending().await;
            }
            self.release(control);
        }
    }

    fn release(&self, control: &Control) {
        let (cutoff, is_leaderless) = control.read(|state| (state.declared.cutoff, is_leaderless(state)));
        self.held.with(|held| {
            while let Some(taken) = held.pop_front_if(|receipt| receipt.write.position <= cutoff) {
                delete(control.host(), taken);
            }
            if is_leaderless && !held.is_empty() {
                self.unread.update(|unread| unread.extend(held.drain(..)));
            }
            held.drain(..held.len().saturating_sub(HELD_MAX)).for_each(|receipt| delete(control.host(), receipt));
        });
    }

    async fn keep_reading(&self, host: &Host) -> Infallible {
        loop {
            self.unread.until(|unread| (!unread.is_empty()).then_some(())).await;
            host.runtime.sleep(PAUSE).await;
            let (receipts, mut lost) = (self.unread.update(std::mem::take), Vec::new());
            host.runtime.within(READING_LIMIT, find_lost(&*host.updates, &receipts, &mut lost)).await;
            receipts.into_iter().filter(|receipt| !lost.contains(receipt)).for_each(|receipt| delete(host, receipt));
        }
    }
}

/// Whether supersteps have begun, and every replica is known to have stopped or to be recovering.
fn is_leaderless(state: &ControlState) -> bool {
    let is_silent = |member: &Member| state.worker_statuses.get(&member.name) == Some(&WorkerStatus::Silent);
    let is_at_work = |replica: &ReplicaState| {
        replica.is_running(replica.epoch_number())
            && replica.has_recovered()
            && !replica.members().iter().any(is_silent)
    };
    state.declared.superstep > 0 && !state.replicas.iter().any(is_at_work)
}

async fn find_lost(log: &dyn Log, receipts: &[Receipt], lost: &mut Vec<Receipt>) -> Result<(), LogError> {
    let Some(first) = receipts.first() else { return Ok(()) };
    let mut reader = log.read_after(first.write.position - 1);
    let (mut position, mut payload) = (0, Bytes::new());
    for receipt in receipts {
        while position < receipt.write.position {
            let entry = reader.next().await?;
            (position, payload) = (entry.position, entry.payload);
        }
        if Landmark::new(position, &payload) != receipt.write {
            lost.push(*receipt);
        }
    }
    Ok(())
}

fn delete(host: &Host, receipt: Receipt) {
    let store = Arc::clone(&host.store);
    host.runtime.spawn(Box::pin(async move { drop(store.delete(&receipt.key()).await) }));
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use tidewater_host::MemoryCluster;
    use tidewater_model::Position;

    use super::*;
    use crate::{ControlRecord, Declaration, Epoch};

    #[test]
    fn a_receipt_stays_until_a_superstep_has_taken_its_write_or_that_has_been_read_back() {
        const LAST: Position = HELD_MAX as Position + 1;
        let (cluster, replaced) = (MemoryCluster::default(), ReplacedReceipts::default());
        let epoch = |number| Arc::new(Epoch { number, ..Epoch::on_machines(["m"]) });
        let declare = |superstep, cutoff| ControlRecord::Declare {
            epoch: 1,
            declaration: Declaration { superstep, cutoff, ..Declaration::default() },
        };
        let control = cluster.block_on(Control::connect(&cluster.host())).unwrap();
        let host = control.host();
        let left_after = async |record| {
            control.propose(&record).await.unwrap();
            host.runtime.sleep(PAUSE + READING_LIMIT).await;
            Receipt::list(&*host.store).await.unwrap().iter().map(|it| it.write.position).sorted().collect_vec()
        };
        let writing = async {
            left_after(ControlRecord::Claim(epoch(1))).await;
            left_after(declare(1, 0)).await;
            left_after(declare(2, 0)).await;
            for position in 1..=LAST {
                host.updates.append(if position == 9 { "rival" } else { "write" }.into()).await.unwrap();
                let receipt = Receipt { cluster: epoch(1).cluster, write: Landmark::new(position, b"write") };
                host.store.put(&receipt.key(), Bytes::new()).await.unwrap();
                replaced.add(&control, receipt);
            }
            assert_eq!(left_after(ControlRecord::Marker).await, Vec::from_iter(2..=LAST));
            assert_eq!(left_after(declare(3, 5)).await, Vec::from_iter(6..=LAST));
            assert_eq!(left_after(ControlRecord::Claim(epoch(2))).await, [9]);
        };
        cluster.block_on(race(writing, async { match replaced.keep_checking(&control).await {} }));
    }
}
