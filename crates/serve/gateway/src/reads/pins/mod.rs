//! Pinned supersteps, and the budgets of the requests that need them.

mod moment;
mod named;
mod shared;

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use tidewater_api::Wanted;
use tidewater_frontend::Pin;
use tidewater_protocol::results::Stamp;
use tokio::time::timeout;

pub use self::moment::{Moment, PinName};
use self::named::NamedPins;
pub use self::shared::SharedPin;
use self::shared::SharedPins;
use crate::budget::{Account, Lease};
use crate::cluster::Cluster;
use crate::limits::{INQUIRY_LIMIT, PIN_COST, QUEUEING_LIMIT, Resource};
use crate::refusal::Refusal;

/// Every pin that this gateway holds.
pub struct Pins {
    cluster: Arc<Cluster>,
    named: NamedPins,
    shared: SharedPins,
}

impl Pins {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, named: NamedPins::default(), shared: SharedPins::default() }
    }

    /// Those that clients have asked for.
    pub fn named(&self) -> &NamedPins {
        &self.named
    }

    /// Works out an answer from one superstep. If its workers fail it and there are other replicas, it starts again,
    /// unless the request has named its pin.
    pub async fn inquire<T>(
        &self,
        account: &Account,
        moment: Moment,
        work: impl AsyncFnOnce(Arc<SharedPin>) -> Result<T, Refusal> + Clone,
    ) -> Result<T, Refusal> {
        let held = moment.held_pin(&self.named)?;
        let (_lease, recent) = self.admit_scan(account, Resource::Inquiries, moment.wanted()).await?;
        if let Some(pin) = held {
            let _timer = account.scans.timer();
            return in_time(work(Arc::new(SharedPin::new(pin)))).await.map_err(|refusal| moment.refusal(refusal));
        }
        let wanted = Wanted { min_superstep: recent.superstep, ..moment.wanted() };
        let shared = self.shared.acquire(wanted, self.new_pin(account, wanted)).await?;
        let _timer = account.scans.timer();
        let working = async {
            let is_broken = |refusal: &Refusal| refusal.status == StatusCode::SERVICE_UNAVAILABLE;
            if let Some(outcome) = shared.pin().unless_replaced(work.clone()(Arc::clone(&shared)), is_broken).await {
                return outcome;
            }
            // A later pin can only come from a replica that still completes supersteps.
            let later = Wanted { min_superstep: shared.pin().stamp().superstep + 1, ..wanted };
            drop(shared);
            work(self.shared.acquire(later, self.new_pin(account, wanted)).await?).await
        };
        in_time(working).await
    }

    /// Waits for the wanted superstep, and only then for the account's budget, so that requests for the far future
    /// cannot use that up.
    pub async fn admit_scan(
        &self,
        account: &Account,
        resource: Resource,
        wanted: Wanted,
    ) -> Result<(Lease, Stamp), Refusal> {
        let recent = self.cluster.read(wanted, |reader, wanted| reader.summary(wanted)).await?.stamp;
        let admission = async {
            // Inquiries are soon over, so they are worth queueing for. Exports and pins are not.
            let lease = match resource {
                Resource::Inquiries => account.queue_for(resource).await,
                _ => account.take(resource, 1)?,
            };
            account.scans.admit(Duration::ZERO).await;
            Ok((lease, recent))
        };
        timeout(QUEUEING_LIMIT, admission)
            .await
            .map_err(|_| Refusal::busy("earlier inquiries and exports have used up the budget"))?
    }

    pub async fn new_pin_of(&self, replica: usize, account: &Account, wanted: Wanted) -> Result<Pin, Refusal> {
        if replica >= self.cluster.replicas().len() {
            return Err(Refusal::malformed(format!(
                "there is no replica {replica}; /v1/status lists those that there are"
            )));
        }
        account.scans.charge(PIN_COST);
        self.cluster.read(wanted, |reader, wanted| reader.pin_of(replica, wanted)).await
    }

    pub async fn new_pin(&self, account: &Account, wanted: Wanted) -> Result<Pin, Refusal> {
        account.scans.charge(PIN_COST);
        self.cluster.read(wanted, |reader, wanted| reader.pin(wanted)).await
    }
}

/// Gives up on work that takes longer than an inquiry may.
pub async fn in_time<T>(work: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    let late = |_| Refusal::unavailable(format!("this inquiry took over {INQUIRY_LIMIT:?}; ask for less"));
    timeout(INQUIRY_LIMIT, work).await.map_err(late)?
}
