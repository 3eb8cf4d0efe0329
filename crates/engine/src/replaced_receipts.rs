//! Deleting the receipts that later ones have replaced.
//!
//! A later write says nothing of an earlier one: the log may have lost that in between, and given its position to another
//! gateway. A leader that is reading the log notices. While none is, the gateway reads its writes back before their
//! receipts go, and keeps that of one which is lost, for the next leader to halt on.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_host::{Host, Log, LogError};

use crate::receipt::Receipt;
use crate::watched::Watched;
use crate::{Control, ControlState, Landmark, Member, ReplicaState, WorkerStatus};

/// Writes that come within this long share a reader.
const PAUSE: Duration = Duration::from_secs(1);
/// A log that takes longer is not waited for, or receipts would pile up.
const READING_LIMIT: Duration = Duration::from_secs(4);

/// Those that wait to be read back, in the order of the log.
#[derive(Default)]
pub(crate) struct ReplacedReceipts(Watched<Vec<Receipt>>);

impl ReplacedReceipts {
    pub(crate) fn add(&self, control: &Control, receipt: Receipt) {
        if control.read(|state| receipt.write.position > state.declared.cutoff && is_leaderless(state)) {
            self.0.update(|waiting| waiting.push(receipt));
        } else {
            delete(control.host(), receipt);
        }
    }

    pub(crate) async fn keep_checking(&self, host: &Host) -> Infallible {
        loop {
            self.0.until(|waiting| (!waiting.is_empty()).then_some(())).await;
            host.runtime.sleep(PAUSE).await;
            let (receipts, mut lost) = (self.0.update(std::mem::take), Vec::new());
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
