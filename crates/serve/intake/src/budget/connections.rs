//! Who has the open connections.
//!
//! Until it shows a token, a connection is anonymous. Those have a limit of their own, and a new one is always let in:
//! the oldest from the address that has most is evicted. So silent connections shut nobody out, even behind a load
//! balancer that gives all callers one address. With a token, a connection moves to that token's budget.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};

use super::queue::{Place, Queue};
use super::{Account, Holder, Lease};
use crate::limits::{ANONYMOUS_CONNECTIONS_MAX, Resource};
use crate::refusal::Refusal;

/// Where a request came from.
#[derive(Clone, Copy)]
pub struct Peer(pub IpAddr);

/// A gateway's connections.
#[derive(Clone, Default)]
pub struct Connections {
    anonymous: Arc<Mutex<AnonymousConnections>>,
    /// How many each address has that are not anonymous.
    known: Arc<Mutex<HashMap<IpAddr, usize>>>,
    queue: Arc<Queue>,
}

/// One connection's entry, until it is dropped.
pub struct Connection {
    /// Its place in the queue for threads.
    pub place: Arc<Place>,
    all: Connections,
    /// If this is a stream of HTTP/2, the connection that carries it.
    carrier: Option<Arc<Connection>>,
    address: IpAddr,
    number: u64,
    closing: Arc<Notify>,
    revocation: watch::Sender<Option<Arc<SetOnce<()>>>>,
    lease: Mutex<Option<(Holder, Lease)>>,
}

#[derive(Default)]
struct AnonymousConnections {
    arrivals: u64,
    count: usize,
    /// The means to close each connection, in their order of arrival.
    by_address: HashMap<IpAddr, BTreeMap<u64, Arc<Notify>>>,
    /// How many each address has, the greatest last.
    by_count: BTreeSet<(usize, IpAddr)>,
}

impl Connections {
    /// Counts a new connection as anonymous, and closes another such if there are too many.
    pub fn admit(&self, address: IpAddr) -> Connection {
        let (mut anonymous, closing) = (self.anonymous.lock(), Arc::<Notify>::default());
        if anonymous.count >= ANONYMOUS_CONNECTIONS_MAX {
            anonymous.close_one();
        }
        anonymous.arrivals += 1;
        let number = anonymous.arrivals;
        anonymous.change(address, |connections| connections.insert(number, closing.clone()));
        Connection {
            place: Place::new(&self.queue),
            all: self.clone(),
            carrier: None,
            address,
            number,
            closing,
            revocation: watch::Sender::default(),
            lease: Mutex::default(),
        }
    }

    /// Closes an anonymous connection, if there is one.
    pub fn evict_anonymous(&self) {
        self.anonymous.lock().close_one();
    }
}

impl AnonymousConnections {
    fn close_one(&mut self) {
        let Some(&(_, address)) = self.by_count.last() else { return };
        self.change(address, BTreeMap::pop_first).inspect(|(_, closing)| closing.notify_one());
    }

    fn change<T>(&mut self, address: IpAddr, change: impl FnOnce(&mut BTreeMap<u64, Arc<Notify>>) -> T) -> T {
        let mut connections = self.by_address.remove(&address).unwrap_or_default();
        self.by_count.remove(&(connections.len(), address));
        self.count -= connections.len();
        let outcome = change(&mut connections);
        self.count += connections.len();
        if !connections.is_empty() {
            self.by_count.insert((connections.len(), address));
            self.by_address.insert(address, connections);
        }
        outcome
    }
}

impl Connection {
    /// An entry for one of its streams, which counts as another connection.
    pub fn open_stream(self: &Arc<Self>) -> Self {
        let mut stream = self.all.admit(self.address);
        stream.carrier = Some(Arc::clone(self));
        stream
    }

    /// Counts the connection against the account of its latest request, unless that is anonymous.
    pub fn assign(&self, account: &Account) -> Result<(), Refusal> {
        self.carrier.iter().try_for_each(|carrier| carrier.assign(account))?;
        let (mut lease, holder) = (self.lease.lock(), account.holder());
        if !matches!(holder, Holder::Anonymous(_)) && lease.as_ref().is_none_or(|(present, _)| present != holder) {
            let earlier = lease.replace((holder.clone(), account.take(Resource::Connections, 1)?));
            if earlier.is_none() {
                *self.all.known.lock().entry(self.address).or_default() += 1;
            }
            self.leave_anonymous();
        }
        Ok(())
    }

    /// Whether any open connection from its address has shown a token.
    pub fn shares_address_with_a_token(&self) -> bool {
        self.all.known.lock().contains_key(&self.address)
    }

    /// Drops whatever has been written to it and not read. That of a stream lies with its carrier.
    pub fn close(&self) {
        self.carrier.as_deref().unwrap_or(self).closing.notify_one();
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

    fn leave_anonymous(&self) {
        self.all.anonymous.lock().change(self.address, |connections| connections.remove(&self.number));
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.leave_anonymous();
        if self.lease.get_mut().is_some()
            && let Entry::Occupied(mut count) = self.all.known.lock().entry(self.address)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::budget::Budgets;
    use crate::limits::TOKEN_REQUEST_RATE;

    fn is_closed(connection: &Connection) -> bool {
        connection.closed().now_or_never().is_some()
    }

    #[test]
    fn anonymous_connections_evict_only_each_other_and_the_address_with_most_goes_first() {
        let (greedy, other) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let (connections, budgets) = (Connections::default(), Budgets::new(TOKEN_REQUEST_RATE));
        let (known, elsewhere) = (connections.admit(greedy), connections.admit(other));
        known.assign(&budgets.account(Holder::Token("feed".into()))).unwrap();
        let many = Vec::from_iter((0..3 * ANONYMOUS_CONNECTIONS_MAX).map(|_| connections.admit(greedy)));
        many.iter().for_each(|connection| connection.assign(&budgets.account(Holder::Anonymous(greedy))).unwrap());
        assert!(!is_closed(&known) && !is_closed(&elsewhere));
        let (old, new) = many.split_at(2 * ANONYMOUS_CONNECTIONS_MAX + 1);
        assert!(old.iter().all(is_closed) && !new.iter().any(is_closed));
        drop((many, elsewhere));
        assert!(connections.anonymous.lock().by_address.is_empty() && connections.anonymous.lock().by_count.is_empty());
    }

    #[test]
    fn a_connection_that_a_proxy_shares_goes_with_the_token_of_its_latest_answer() {
        let connection = Connections::default().admit(IpAddr::from([10, 0, 0, 1]));
        let [earlier, latest] = [(); 2].map(|()| Arc::new(SetOnce::new()));
        connection.close_on(Some(earlier.clone()));
        connection.close_on(Some(latest.clone()));
        earlier.set(()).unwrap();
        assert!(!is_closed(&connection));
        latest.set(()).unwrap();
        assert!(is_closed(&connection));
    }

    #[test]
    fn an_address_has_a_token_until_the_last_connection_that_showed_one_is_closed() {
        let (connections, budgets) = (Connections::default(), Budgets::new(TOKEN_REQUEST_RATE));
        let [stranger, first, second, elsewhere] = [1, 1, 1, 2].map(|it| connections.admit([10, 0, 0, it].into()));
        stranger.assign(&budgets.account(Holder::Anonymous(stranger.address))).unwrap();
        assert!(!stranger.shares_address_with_a_token());
        for (connection, name) in [(&first, "feed"), (&second, "feed"), (&second, "reader")] {
            connection.assign(&budgets.account(Holder::Token(name.into()))).unwrap();
        }
        drop(first);
        assert!(stranger.shares_address_with_a_token() && !elsewhere.shares_address_with_a_token());
        drop(second);
        assert!(!stranger.shares_address_with_a_token());
    }

    #[test]
    fn one_token_cannot_take_every_connection() {
        let (connections, budgets, address) =
            (Connections::default(), Budgets::new(TOKEN_REQUEST_RATE), IpAddr::from([10, 0, 0, 1]));
        let connect = |name: &str| {
            let connection = connections.admit(address);
            connection.assign(&budgets.account(Holder::Token(name.into()))).ok().map(|()| connection)
        };
        let mut greedy = Vec::from_iter(std::iter::from_fn(|| connect("greedy")));
        assert_eq!(greedy.len(), Resource::Connections.budget().share);
        assert!(connect("other").is_some());
        greedy.pop();
        assert!(connect("greedy").is_some());
    }
}
