//! What one client may take of a gateway, so that it cannot harm the rest.
//!
//! Each token has an [`Account`]. Whatever a request holds (a connection, memory, a pin) is a [`Lease`] on a
//! [`Resource`], which counts against both the token's share and the gateway's total until it is dropped. Whatever it
//! uses up (the time of the gateway and the workers) is charged to a [`RateLimiter`], which makes the token's next
//! request wait.

mod limiter;
mod meter;

use std::collections::HashMap;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::limiter::RateLimiter;
pub use self::meter::meter;
use crate::limits::{ANONYMOUS_REQUEST_COST, Resource};
use crate::refusal::Refusal;

/// Whom a request is charged to.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Holder {
    /// All tokens of this name.
    Token(Arc<str>),
    /// Whoever calls from this address without a valid token.
    Anonymous(IpAddr),
    /// Every caller of a gateway that has no tokens. They are all trusted, so only the gateway's totals bind them.
    Everyone,
}

/// By [`Resource`].
type Semaphores = [Arc<Semaphore>; Resource::ALL.len()];

/// A gateway's totals, and the accounts that are in use.
pub struct Budgets {
    token_request_cost: Duration,
    total: Arc<Semaphores>,
    accounts: Mutex<HashMap<Holder, Arc<Account>>>,
}

/// One holder's share.
pub struct Account {
    holder: Holder,
    share: Semaphores,
    total: Arc<Semaphores>,
    request_cost: Duration,
    /// Every request is charged to this,
    requests: RateLimiter,
    /// and inquiries and exports to this as well, so that a long one does not hold up the token's other requests.
    pub scans: RateLimiter,
}

/// Some of a resource, until this is dropped.
pub struct Lease {
    share: OwnedSemaphorePermit,
    total: OwnedSemaphorePermit,
}

impl Budgets {
    /// Budgets that allow each token so many requests a second.
    pub fn new(token_request_rate: NonZero<u32>) -> Self {
        let token_request_cost = Duration::from_secs(1) / token_request_rate.get();
        let total = Resource::ALL.map(|resource| Arc::new(Semaphore::new(resource.budget().total)));
        Self { token_request_cost, total: Arc::new(total), accounts: Mutex::default() }
    }

    pub fn account(&self, holder: Holder) -> Arc<Account> {
        let open = |holder: &Holder| {
            let is_trusted = *holder == Holder::Everyone;
            let budgets = Resource::ALL.map(Resource::budget);
            Arc::new(Account {
                holder: holder.clone(),
                share: budgets.map(|it| Arc::new(Semaphore::new(if is_trusted { it.total } else { it.share }))),
                total: self.total.clone(),
                request_cost: match holder {
                    Holder::Anonymous(_) => ANONYMOUS_REQUEST_COST,
                    _ => self.token_request_cost,
                },
                requests: RateLimiter::new(!is_trusted),
                scans: RateLimiter::new(!is_trusted),
            })
        };
        self.accounts.lock().entry(holder).or_insert_with_key(open).clone()
    }

    /// Forgets the accounts that hold nothing and owe nothing.
    pub fn forget_idle(&self) {
        self.accounts.lock().retain(|_, account| {
            let is_held = Arc::strong_count(account) > 1 || account.share.iter().any(|it| Arc::strong_count(it) > 1);
            is_held || !account.requests.is_settled() || !account.scans.is_settled()
        });
    }
}

impl Account {
    pub fn holder(&self) -> &Holder {
        &self.holder
    }

    /// Takes so much of a resource, if it is free now.
    pub fn take(&self, resource: Resource, amount: usize) -> Result<Lease, Refusal> {
        let take = |of: &Semaphores| of[resource as usize].clone().try_acquire_many_owned(amount.try_into().ok()?).ok();
        let share = take(&self.share).ok_or_else(|| self.share_spent(resource))?;
        Ok(Lease { share, total: take(&self.total).ok_or_else(|| total_spent(resource))? })
    }

    /// Waits for one of a resource. Only a token's share can queue for the gateway's total, so tokens take turns.
    pub async fn queue_for(&self, resource: Resource) -> Lease {
        let take =
            async |of: &Semaphores| of[resource as usize].clone().acquire_owned().await.expect("it is never closed");
        Lease { share: take(&self.share).await, total: take(&self.total).await }
    }

    fn share_spent(&self, resource: Resource) -> Refusal {
        if self.holder == Holder::Everyone {
            return total_spent(resource);
        }
        let budget = resource.budget();
        Refusal::busy(format!("this token has used its budget of {} {} on this gateway", budget.share, budget.unit))
    }
}

fn total_spent(resource: Resource) -> Refusal {
    let budget = resource.budget();
    Refusal::busy(format!("this gateway has used its budget of {} {}", budget.total, budget.unit))
}

impl Lease {
    /// Adds another lease on the same account and resource.
    pub fn merge(&mut self, other: Self) {
        self.share.merge(other.share);
        self.total.merge(other.total);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all_it_can(account: &Account, resource: Resource) -> Vec<Lease> {
        let step = resource.budget().share.div_ceil(64);
        std::iter::from_fn(|| account.take(resource, step).ok()).collect()
    }

    #[test]
    fn no_token_can_take_all_of_anything_and_all_together_take_no_more_than_the_total() {
        for resource in Resource::ALL {
            let (budgets, budget) = (Budgets::new(NonZero::<u32>::MIN), resource.budget());
            let account = |number: usize| budgets.account(Holder::Token(number.to_string().into()));
            let first = all_it_can(&account(0), resource);
            budgets.forget_idle();
            assert!(account(0).take(resource, 1).err().unwrap().detail.contains("this token"), "{resource:?}");
            let others = Vec::from_iter((1..budget.total / budget.share).map(|it| all_it_can(&account(it), resource)));
            assert!(!others.is_empty() && others.iter().all(|leases| leases.len() == first.len()), "{resource:?}");
            assert!(account(999).take(resource, 1).err().unwrap().detail.starts_with("this gateway"), "{resource:?}");
            drop((first, others));
            budgets.forget_idle();
            assert!(budgets.accounts.lock().is_empty());
            assert!(budgets.account(Holder::Everyone).take(resource, budget.total).is_ok());
        }
    }
}
