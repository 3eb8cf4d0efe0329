//! Turns at TLS handshakes, which cost a signature each and come before any token.
//!
//! Only the address is known by then. So addresses take turns at the gateway's total, and each has a rate of its own
//! too. A load balancer's address stands for many callers, so that rate is waived while a token is connected from it.

use std::num::NonZero;
use std::time::Duration;

use super::{Account, RateLimiter};
use crate::limits::HANDSHAKE_COST;

/// A gateway's budget of handshakes.
pub struct Handshakes {
    total: RateLimiter,
    /// What each takes of the total.
    cost: Duration,
}

/// One address's part in that.
pub(super) struct AddressHandshakes {
    /// Only its holder queues for the total, so an address has one place there however many connections it opens.
    turn: tokio::sync::Mutex<()>,
    pub rate: RateLimiter,
}

impl AddressHandshakes {
    pub fn new() -> Self {
        Self { turn: tokio::sync::Mutex::default(), rate: RateLimiter::new(true) }
    }
}

impl Handshakes {
    /// The total is one address's rate for each core.
    pub fn new(cores: NonZero<usize>) -> Self {
        Self { total: RateLimiter::new(true), cost: HANDSHAKE_COST.div_f64(cores.get() as f64) }
    }

    /// Waits until the address of this account may have one more.
    pub async fn admit(&self, account: &Account, has_token_connected: impl FnOnce() -> bool) {
        let _turn = account.handshakes.turn.lock().await;
        if !has_token_connected() {
            account.handshakes.rate.admit(HANDSHAKE_COST).await;
        }
        self.total.admit(self.cost).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::sync::Arc;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;
    use crate::budget::{Budgets, Holder};

    const HOUR: Duration = Duration::from_secs(3600);

    fn address(budgets: &Budgets, number: u8) -> Arc<Account> {
        budgets.account(Holder::Anonymous([10, 0, 0, number].into()))
    }

    #[tokio::test]
    async fn an_address_that_is_ahead_waits_alone_and_not_while_a_token_is_connected_from_it() {
        let (handshakes, budgets) = (Handshakes::new(NonZero::<usize>::MIN), Budgets::new(NonZero::<u32>::MIN));
        let is_admitted = |number, has_token: bool| {
            handshakes.admit(&address(&budgets, number), || has_token).now_or_never().is_some()
        };
        address(&budgets, 1).handshakes.rate.charge(HOUR);
        budgets.forget_idle();
        assert_eq!([is_admitted(1, false), is_admitted(2, false), is_admitted(1, true)], [false, true, true]);
        handshakes.total.charge(HOUR);
        assert_eq!([is_admitted(3, false), is_admitted(3, true)], [false, false]);
    }

    #[tokio::test]
    async fn a_newcomer_waits_for_one_handshake_of_an_address_that_has_queued_many() {
        let (handshakes, budgets) = (Handshakes::new(NonZero::<usize>::MIN), Budgets::new(NonZero::<u32>::MIN));
        let order = RefCell::new(Vec::new());
        let shake = async |number| {
            handshakes.admit(&address(&budgets, number), || true).await;
            order.borrow_mut().push(number);
        };
        // The first holds the rest back until all have queued.
        handshakes.total.charge(HOUR);
        let mut waiting = [0, 1, 1, 1, 1, 2].map(|number| Box::pin(shake(number)));
        assert!(waiting.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        handshakes.total.refund(HOUR);
        let [first, rest @ ..] = waiting;
        drop(first);
        join_all(rest).await;
        assert_eq!(*order.borrow(), [1, 2, 1, 1, 1]);
    }
}
