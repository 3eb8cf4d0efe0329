//! A gateway's last write, noted in the store before it is acknowledged, so that an update log which loses it is found out.
//!
//! The note cannot be made beside the append. One that had no record behind it would be what any crash leaves.
//! Like a [milestone](crate::Milestone), a receipt is an empty object whose name says everything.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use tidewater_host::{Store, StoreError};
use tidewater_model::ClusterId;

use crate::replaced_receipts::ReplacedReceipts;
use crate::tasks::race;
use crate::watched::Watched;
use crate::{Control, ControlState, Landmark, Milestone};

const FOLDER: &str = "receipts";
/// Writes wait for no put that has taken longer than this.
const PUT_LIMIT: Duration = Duration::from_millis(500);
/// A put that has failed is repeated after this long, unless a later write comes first.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Receipt {
    pub(crate) cluster: ClusterId,
    pub(crate) write: Landmark,
}

impl Receipt {
    /// All that a store holds, of any cluster.
    pub(crate) async fn list(store: &dyn Store) -> Result<Vec<Self>, StoreError> {
        Ok(store.list(FOLDER).await?.iter().filter_map(|key| Self::from_key(key)).collect())
    }

    /// The same, with what shows whether the store is that of another copy of the cluster.
    pub(crate) async fn list_with_milestones(store: &dyn Store) -> Result<StoredReceipts, StoreError> {
        let (receipts, milestones) = try_join(Self::list(store), Milestone::list(store)).await?;
        Ok(StoredReceipts { receipts, milestones })
    }

    fn from_key(key: &str) -> Option<Self> {
        let name = key.strip_prefix(FOLDER)?.strip_prefix('/')?;
        let [cluster, position, checksum] = Vec::from_iter(name.split('-'))[..] else { return None };
        let write = Landmark { position: position.parse().ok()?, checksum: u64::from_str_radix(checksum, 16).ok()? };
        Some(Self { cluster: cluster.parse().ok()?, write })
    }

    pub(crate) fn key(&self) -> String {
        format!("{FOLDER}/{}-{}-{:016x}", self.cluster, self.write.position, self.write.checksum)
    }
}

/// The receipts in a store that may not be the cluster's.
#[derive(Default)]
pub(crate) struct StoredReceipts {
    receipts: Vec<Receipt>,
    milestones: Vec<Milestone>,
}

impl StoredReceipts {
    /// Those that are the cluster's. One node's wrong `store` must halt nobody, so there are none if that has been
    /// used by a copy of the cluster which has gone another way.
    pub(crate) fn vouched_by(mut self, state: &ControlState) -> Vec<Receipt> {
        let is_own = !self.milestones.iter().any(|milestone| state.lacks(milestone));
        self.receipts.retain(|receipt| is_own && state.cluster == Some(receipt.cluster));
        self.receipts
    }
}

/// One gateway's receipts. Writes that come together share one.
#[derive(Default)]
pub(crate) struct Receipts(Watched<Known>);

#[derive(Default)]
struct Known {
    wanted: Option<Receipt>,
    /// The last that the store has taken.
    stored: Option<Receipt>,
    /// Whether the last put has failed or is overdue.
    is_store_out: bool,
}

impl Receipts {
    /// Returns once the store has this receipt or a later one, however long that takes.
    pub(crate) async fn save(&self, receipt: Receipt) {
        self.0.update(|known| known.wanted = known.wanted.max(Some(receipt)));
        self.0.until(|known| (known.stored >= Some(receipt)).then_some(())).await;
    }

    /// Whether the store has the receipt for this write or a later one.
    pub(crate) fn has_saved(&self, write: Landmark) -> bool {
        self.0.with(|known| known.stored.is_some_and(|stored| stored.write >= write))
    }

    /// Returns once the store should no longer be waited for.
    pub(crate) async fn await_outage(&self) {
        self.0.until(|known| known.is_store_out.then_some(())).await;
    }

    /// Whatever this leaves behind, the coordinator collects.
    pub(crate) async fn keep_saving(&self, control: &Control) -> Infallible {
        let replaced = ReplacedReceipts::default();
        race(self.keep_putting(control, &replaced), replaced.keep_checking(control)).await
    }

    async fn keep_putting(&self, control: &Control, replaced: &ReplacedReceipts) -> Infallible {
        let host = control.host();
        loop {
            let newest = self.0.until(|known| known.wanted.filter(|_| known.wanted != known.stored)).await;
            let key = newest.key();
            let mut putting = host.store.put(&key, Bytes::new());
            let timely = host.runtime.within(PUT_LIMIT, &mut putting).await;
            let is_store_out = timely != Some(Ok(()));
            self.0.update(|known| known.is_store_out = is_store_out);
            let outcome = if let Some(outcome) = timely { outcome } else { putting.await };
            if outcome.is_err() {
                let next = self.0.until(|known| (known.wanted != Some(newest)).then_some(()));
                race(next, host.runtime.sleep(RETRY_PAUSE)).await;
            } else if let Some(older) = self.0.update(|known| known.stored.replace(newest)) {
                replaced.add(control, older);
            }
        }
    }
}
