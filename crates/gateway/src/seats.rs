//! Who has the open connections.
//!
//! Until it shows a token, a connection is a stranger's. Strangers have seats of their own, and a newcomer always gets
//! one: the oldest connection from the address that has most makes way. So silent connections shut nobody out, even
//! behind a load balancer that gives all callers one address. With a token, a connection moves to that token's budget.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};

use crate::budget::{Account, Holder, Lease};
use crate::limits::{Resource, STRANGERS_MAX};
use crate::refusal::Refusal;

/// A gateway's connections.
#[derive(Default)]
pub struct Seats(Arc<Mutex<Strangers>>);

/// One connection's place, until it is dropped.
pub struct Seat {
    strangers: Arc<Mutex<Strangers>>,
    address: IpAddr,
    number: u64,
    closing: Arc<Notify>,
    revocation: watch::Sender<Option<Arc<SetOnce<()>>>>,
    lease: Mutex<Option<(Holder, Lease)>>,
}

#[derive(Default)]
struct Strangers {
    arrivals: u64,
    count: usize,
    /// The means to close each connection, in their order of arrival.
    by_address: HashMap<IpAddr, BTreeMap<u64, Arc<Notify>>>,
    /// How many each address has, the greatest last.
    by_count: BTreeSet<(usize, IpAddr)>,
}

impl Seats {
    pub fn admit(&self, address: IpAddr) -> Seat {
        let (mut strangers, closing) = (self.0.lock(), Arc::<Notify>::default());
        if strangers.count >= STRANGERS_MAX {
            strangers.close_one();
        }
        strangers.arrivals += 1;
        let number = strangers.arrivals;
        strangers.change(address, |seats| seats.insert(number, closing.clone()));
        Seat {
            strangers: self.0.clone(),
            address,
            number,
            closing,
            revocation: watch::Sender::default(),
            lease: Mutex::default(),
        }
    }

    /// Closes a stranger's connection, if there is one.
    pub fn make_way(&self) {
        self.0.lock().close_one();
    }
}

impl Strangers {
    fn close_one(&mut self) {
        let Some(&(_, address)) = self.by_count.last() else { return };
        self.change(address, BTreeMap::pop_first).inspect(|(_, closing)| closing.notify_one());
    }

    fn change<T>(&mut self, address: IpAddr, change: impl FnOnce(&mut BTreeMap<u64, Arc<Notify>>) -> T) -> T {
        let mut seats = self.by_address.remove(&address).unwrap_or_default();
        self.by_count.remove(&(seats.len(), address));
        self.count -= seats.len();
        let outcome = change(&mut seats);
        self.count += seats.len();
        if !seats.is_empty() {
            self.by_count.insert((seats.len(), address));
            self.by_address.insert(address, seats);
        }
        outcome
    }
}

impl Seat {
    /// Counts the connection against the account of its latest request, unless that is a stranger's.
    pub fn assign(&self, account: &Account) -> Result<(), Refusal> {
        let (mut lease, holder) = (self.lease.lock(), account.holder());
        if !matches!(holder, Holder::Stranger(_)) && lease.as_ref().is_none_or(|(present, _)| present != holder) {
            *lease = Some((holder.clone(), account.take(Resource::Connections, 1)?));
            self.leave_strangers();
        }
        Ok(())
    }

    pub fn close(&self) {
        self.closing.notify_one();
    }

    /// Has the connection closed when this token is revoked, in place of any earlier one.
    pub fn close_on(&self, revocation: Option<Arc<SetOnce<()>>>) {
        self.revocation.send_replace(revocation);
    }

    /// Completes when the connection is to be closed.
    pub async fn closed(&self) {
        let mut revocations = self.revocation.subscribe();
        loop {
            let revocation = revocations.borrow_and_update().clone();
            tokio::select! {
                biased;
                () = self.closing.notified() => return,
                _ = revocations.changed() => {}
                Some(_) = OptionFuture::from(revocation.as_deref().map(SetOnce::wait)) => return,
            }
        }
    }

    fn leave_strangers(&self) {
        self.strangers.lock().change(self.address, |seats| seats.remove(&self.number));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave_strangers();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::budget::Budgets;
    use crate::limits::TOKEN_REQUEST_RATE;

    fn is_closed(seat: &Seat) -> bool {
        seat.closed().now_or_never().is_some()
    }

    #[test]
    fn strangers_take_only_each_others_seats_and_the_greediest_address_makes_way() {
        let (greedy, other) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let (seats, budgets) = (Seats::default(), Budgets::new(TOKEN_REQUEST_RATE));
        let (known, elsewhere) = (seats.admit(greedy), seats.admit(other));
        known.assign(&budgets.account(Holder::Token("feed".into()))).unwrap();
        let flood = Vec::from_iter((0..3 * STRANGERS_MAX).map(|_| seats.admit(greedy)));
        flood.iter().for_each(|seat| seat.assign(&budgets.account(Holder::Stranger(greedy))).unwrap());
        assert!(!is_closed(&known) && !is_closed(&elsewhere));
        let (old, new) = flood.split_at(2 * STRANGERS_MAX + 1);
        assert!(old.iter().all(is_closed) && !new.iter().any(is_closed));
        drop((flood, elsewhere));
        assert!(seats.0.lock().by_address.is_empty() && seats.0.lock().by_count.is_empty());
    }

    #[test]
    fn a_connection_that_a_proxy_shares_goes_with_the_token_of_its_latest_answer() {
        let seat = Seats::default().admit(IpAddr::from([10, 0, 0, 1]));
        let [earlier, latest] = [(); 2].map(|()| Arc::new(SetOnce::new()));
        seat.close_on(Some(earlier.clone()));
        seat.close_on(Some(latest.clone()));
        earlier.set(()).unwrap();
        assert!(!is_closed(&seat));
        latest.set(()).unwrap();
        assert!(is_closed(&seat));
    }

    #[test]
    fn one_token_cannot_take_every_connection() {
        let (seats, budgets, address) =
            (Seats::default(), Budgets::new(TOKEN_REQUEST_RATE), IpAddr::from([10, 0, 0, 1]));
        let connect = |name: &str| {
            let seat = seats.admit(address);
            seat.assign(&budgets.account(Holder::Token(name.into()))).ok().map(|()| seat)
        };
        let mut greedy = Vec::from_iter(std::iter::from_fn(|| connect("greedy")));
        assert_eq!(greedy.len(), Resource::Connections.budget().share);
        assert!(connect("other").is_some());
        greedy.pop();
        assert!(connect("greedy").is_some());
    }
}
