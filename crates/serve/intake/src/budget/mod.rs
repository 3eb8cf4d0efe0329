//! What one client may take of a gateway, so that it cannot harm the rest.
//!
//! Each token has an [`Account`]. Whatever a request holds (a connection, memory, a pin) is a [`Lease`] on a
//! [`Resource`], which counts against both the token's share and the gateway's total until it is dropped. Whatever it
//! uses up (the time of the gateway and the workers) is charged to a [`RateLimiter`], which makes the token's next
//! request wait. Whatever it leaves behind for ever is taken from an [`Allowance`].

pub mod connections;
mod handshakes;
mod limiter;
pub mod queue;

use std::collections::HashMap;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;

use self::handshakes::AddressHandshakes;
pub use self::handshakes::Handshakes;
pub use self::limiter::RateLimiter;
use crate::limits::{
    ANONYMOUS_REQUEST_COST, Allowance, RATE_BURST, Resource, SCREENINGS_PER_REQUEST, SMALL_ANSWER_BYTES_MAX,
    UPLOAD_BYTES_PER_SECOND,
};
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
    /// Likewise the bytes that it sends, and the checking of them.
    pub uploads: RateLimiter,
    /// Likewise the workers' time that its long rules take.
    pub searches: RateLimiter,
    /// Only an address has any.
    handshakes: AddressHandshakes,
    /// By [`Allowance`].
    allowances: [RateLimiter; Allowance::ALL.len()],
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

    /// A holder's account, which is opened if it has none.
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
                uploads: RateLimiter::new(!is_trusted),
                searches: RateLimiter::new(!is_trusted),
                handshakes: AddressHandshakes::new(),
                allowances: Allowance::ALL.map(|_| RateLimiter::new(!is_trusted)),
            })
        };
        self.accounts.lock().entry(holder).or_insert_with_key(open).clone()
    }

    /// Forgets the accounts that hold nothing and owe nothing.
    pub fn forget_idle(&self) {
        self.accounts.lock().retain(|_, account| {
            let is_held = Arc::strong_count(account) > 1 || account.share.iter().any(|it| Arc::strong_count(it) > 1);
            let mut limiters =
                [&account.requests, &account.scans, &account.uploads, &account.searches, &account.handshakes.rate]
                    .into_iter()
                    .chain(&account.allowances);
            is_held || !limiters.all(RateLimiter::is_settled)
        });
    }
}

impl Account {
    /// Whose it is.
    pub fn holder(&self) -> &Holder {
        &self.holder
    }

    /// Takes so much of a resource, if it is free now.
    pub fn take(&self, resource: Resource, amount: usize) -> Result<Lease, Refusal> {
        self.take_each(resource, [amount; 2])
    }

    /// The same for the bytes of an answer that is yet to be read.
    pub fn take_for_answer(&self, bytes: usize) -> Result<Lease, Refusal> {
        self.take_each(Resource::AnswerBytes, at_most_all(Resource::AnswerBytes, bytes))
    }

    fn take_each(&self, resource: Resource, [of_share, of_total]: [usize; 2]) -> Result<Lease, Refusal> {
        let take = |of: &Semaphores, amount: usize| {
            of[resource as usize].clone().try_acquire_many_owned(amount.try_into().ok()?).ok()
        };
        let share = take(&self.share, of_share).ok_or_else(|| self.share_spent(resource))?;
        Ok(Lease { share, total: take(&self.total, of_total).ok_or_else(|| total_spent(resource))? })
    }

    /// Waits for one of a resource.
    pub async fn queue_for(&self, resource: Resource) -> Lease {
        self.queue_for_many(resource, 1).await
    }

    /// Waits for so much of a resource. Only a token's share can queue for the gateway's total, so tokens take turns.
    async fn queue_for_many(&self, resource: Resource, amount: usize) -> Lease {
        let [of_share, of_total] = at_most_all(resource, amount);
        let take = async |of: &Semaphores, amount: usize| {
            of[resource as usize].clone().acquire_many_owned(amount as u32).await.expect("it is never closed")
        };
        Lease { share: take(&self.share, of_share).await, total: take(&self.total, of_total).await }
    }

    /// Waits until a part of a stream fits among the unread answers, and only then has it written. It counts there
    /// until it has been sent.
    pub async fn hold_answer(&self, bytes: usize, write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
        let is_small = bytes as u64 <= SMALL_ANSWER_BYTES_MAX;
        let lease = if is_small { None } else { Some(self.queue_for_many(Resource::AnswerBytes, bytes).await) };
        let mut part = Vec::with_capacity(bytes);
        write(&mut part);
        match lease {
            Some(lease) => Bytes::from_owner(Unread { bytes: part.into(), _lease: lease, _deadline: None }),
            None => part.into(),
        }
    }

    /// Waits until this holder's rate allows one more request, and charges for it.
    pub async fn admit_request(&self) {
        self.requests.admit(self.request_cost).await;
    }

    /// The same for a screening, which costs less unless it [makes a home be asked](Self::charge_read_at_home).
    pub async fn admit_screening(&self) {
        let cost = if matches!(self.holder, Holder::Anonymous(_)) { self.request_cost } else { self.screening_cost() };
        if !self.requests.try_charge(cost, RATE_BURST) {
            self.requests.admit(cost).await;
        }
    }

    /// Makes a screening cost what any other request does.
    pub fn charge_read_at_home(&self) {
        self.requests.charge(self.request_cost - self.screening_cost());
    }

    fn screening_cost(&self) -> Duration {
        self.request_cost / SCREENINGS_PER_REQUEST
    }

    /// Charges as much as so many further requests would cost.
    pub fn charge_requests(&self, count: u32) {
        self.requests.charge(self.request_cost * count);
    }

    /// Charges bytes that the gateway has had to take in.
    pub fn charge_upload(&self, bytes: usize) {
        self.uploads.charge(time_for(bytes, UPLOAD_BYTES_PER_SECOND));
    }

    /// Takes bytes from an allowance, if it has that many.
    pub fn spend(&self, allowance: Allowance, bytes: usize) -> Result<(), Refusal> {
        let [cost, burst] =
            [bytes, Allowance::BURST_BYTES as usize].map(|it| time_for(it, Allowance::BYTES_PER_SECOND));
        if self.allowances[allowance as usize].try_charge(cost, burst) {
            return Ok(());
        }
        Err(Refusal::busy(format!(
            "this token has used up its allowance of {}, which is {} MiB and then {} KiB a second",
            allowance.name(),
            Allowance::BURST_BYTES >> 20,
            Allowance::BYTES_PER_SECOND >> 10
        )))
    }

    /// Returns bytes that were not written after all, so that retries against a full disk cost nothing.
    pub fn refund(&self, allowance: Allowance, bytes: usize) {
        self.allowances[allowance as usize].refund(time_for(bytes, Allowance::BYTES_PER_SECOND));
    }

    fn share_spent(&self, resource: Resource) -> Refusal {
        if self.holder == Holder::Everyone {
            return total_spent(resource);
        }
        let budget = resource.budget();
        Refusal::busy(format!("this token has used its budget of {} {} on this gateway", budget.share, budget.unit))
    }
}

/// What an amount takes of a share and of the total. One that is larger than either takes all of that, so that it is
/// not refused for ever.
fn at_most_all(resource: Resource, amount: usize) -> [usize; 2] {
    [resource.budget().share, resource.budget().total].map(|all| amount.min(all))
}

fn time_for(bytes: usize, bytes_per_second: u32) -> Duration {
    Duration::from_secs(bytes as u64) / bytes_per_second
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

/// The bytes of an answer, which count against their account until they have been sent and this is dropped.
#[allow(missing_docs)]
pub struct Unread {
    pub bytes: Bytes,
    pub _lease: Lease,
    pub _deadline: Option<JoinSet<()>>,
}

impl AsRef<[u8]> for Unread {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn all_it_can(account: &Account, resource: Resource) -> Vec<Lease> {
        let step = resource.budget().share.div_ceil(64);
        std::iter::from_fn(|| account.take(resource, step).ok()).collect()
    }

    #[test]
    fn a_token_that_fills_a_log_slows_only_itself() {
        let budgets = Budgets::new(NonZero::<u32>::MIN);
        let spend = |name: &str, bytes: u32| {
            budgets.account(Holder::Token(name.into())).spend(Allowance::AuditLog, bytes as usize)
        };
        let began = std::time::Instant::now();
        assert!(spend("greedy", Allowance::BURST_BYTES).is_ok());
        budgets.forget_idle();
        let granted = (0..1000).filter(|_| spend("greedy", Allowance::BYTES_PER_SECOND).is_ok()).count();
        assert!(granted as u64 <= began.elapsed().as_secs());
        assert!(spend("other", Allowance::BURST_BYTES).is_ok());
    }

    #[test]
    fn a_part_of_a_stream_is_not_written_until_it_has_room() {
        let account = Budgets::new(NonZero::<u32>::MIN).account(Holder::Token("reader".into()));
        let unread = all_it_can(&account, Resource::AnswerBytes);
        let is_written = std::cell::Cell::new(false);
        let mut part = Box::pin(account.hold_answer(1 << 20, |_| is_written.set(true)));
        assert!((&mut part).now_or_never().is_none() && !is_written.get());
        drop(unread);
        assert!(part.now_or_never().is_some() && is_written.get());
    }

    #[test]
    fn an_answer_that_is_larger_than_a_share_counts_in_full_against_the_gateway() {
        let (budgets, half) = (Budgets::new(NonZero::<u32>::MIN), Resource::AnswerBytes.budget().total / 2);
        let unread = ["a", "a", "b", "c"].map(|name| budgets.account(Holder::Token(name.into())).take_for_answer(half));
        assert_eq!(unread.each_ref().map(Result::is_ok), [true, false, true, false]);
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
