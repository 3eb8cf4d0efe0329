//! One thread's connections to the gateways. As with a load balancer, a read goes to the gateway that has the fewest
//! under way, so a frozen one soon gets none.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use tidewater_client::Stamp;
use tidewater_model::VertexId;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::connection::{Connection, Endpoint};

/// A read that has had no answer for this long is sent to another gateway too.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How long a gateway is avoided once it has refused a read, or a connection to it has failed.
const AVOIDANCE: Duration = Duration::from_millis(100);
/// Shorter than a gateway's own limit, so that no read is sent on a connection that is about to close.
const IDLE_LIMIT: Duration = Duration::from_secs(20);

pub(super) struct Balancer {
    gateways: Vec<Gateway>,
    /// Breaks ties, so that reads which come one at a time go round all gateways.
    next: Cell<usize>,
}

struct Gateway {
    endpoint: Endpoint,
    /// One for each connection that it may have. Further reads queue, and their wait counts.
    turns: Semaphore,
    /// Each with the time of its last use, the latest last.
    idle: RefCell<Vec<(Connection, Instant)>>,
    /// The reads that are on a connection or waiting for one.
    under_way: Cell<usize>,
    avoided_until: Cell<Instant>,
}

impl Balancer {
    pub(super) fn new(endpoints: Vec<Endpoint>, connections_per_gateway: usize) -> Self {
        let gateways = endpoints.into_iter().map(|endpoint| Gateway {
            endpoint,
            turns: Semaphore::new(connections_per_gateway),
            idle: RefCell::default(),
            under_way: Cell::new(0),
            avoided_until: Cell::new(Instant::now()),
        });
        Self { gateways: gateways.collect(), next: Cell::new(0) }
    }

    /// The superstep that a gateway has answered from. A second is asked if the first fails, refuses or is slow.
    pub(super) async fn read(&self, id: VertexId, floor: Option<Stamp>) -> Option<Stamp> {
        let first = self.choose(None)?;
        let ask_another = async || self.choose(Some(first))?.read(id, floor).await;
        let hedge = async {
            sleep(HEDGE_DELAY).await;
            Box::pin(ask_another()).await
        };
        let answer = tokio::select! {
            biased;
            answer = first.read(id, floor) => answer,
            Some(stamp) = hedge => Some(stamp),
        };
        if answer.is_some() { answer } else { Box::pin(ask_another()).await }
    }

    fn choose(&self, tried: Option<&Gateway>) -> Option<&Gateway> {
        let now = Instant::now();
        let (later, earlier) = self.gateways.split_at(self.next.replace((self.next.get() + 1) % self.gateways.len()));
        let untried = earlier.iter().chain(later).filter(|&gateway| tried.is_none_or(|it| !std::ptr::eq(it, gateway)));
        untried.min_by_key(|gateway| (gateway.avoided_until.get() > now, gateway.under_way.get()))
    }
}

impl Gateway {
    async fn read(&self, id: VertexId, floor: Option<Stamp>) -> Option<Stamp> {
        let _counted = UnderWay::count(&self.under_way);
        let _turn = self.turns.acquire().await;
        let stamp = self.read_on_any_connection(id, floor).await.unwrap_or_else(|error| {
            tracing::debug!("a read failed: {error}");
            self.idle.take();
            None
        });
        if stamp.is_none() {
            self.avoided_until.set(Instant::now() + AVOIDANCE);
        }
        stamp
    }

    async fn read_on_any_connection(&self, id: VertexId, floor: Option<Stamp>) -> std::io::Result<Option<Stamp>> {
        let idle = self.idle.borrow_mut().pop().filter(|(_, used)| used.elapsed() < IDLE_LIMIT);
        let mut connection = match idle {
            Some((connection, _)) => connection,
            None => Box::pin(self.endpoint.connect()).await?,
        };
        let stamp = connection.read(&self.endpoint, id, floor).await?;
        // A gateway closes the connection after some refusals.
        if stamp.is_some() {
            self.idle.borrow_mut().push((connection, Instant::now()));
        }
        Ok(stamp)
    }
}

/// Counts a read until it ends or is given up.
struct UnderWay<'a>(&'a Cell<usize>);

impl<'a> UnderWay<'a> {
    fn count(reads: &'a Cell<usize>) -> Self {
        reads.update(|count| count + 1);
        Self(reads)
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.update(|count| count - 1);
    }
}
