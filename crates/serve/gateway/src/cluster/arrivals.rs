//! What this gateway knew when an order reached it, for an order that does not say what its client knew.
//!
//! A client that gets no answer turns to another gateway, and then gives further orders. So an order that has been held
//! up holds only if no other has come since it arrived. It may have lain unread in a socket for as long as the gateway
//! was frozen, and so one that is read just after a pause counts as having arrived before that.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use parking_lot::Mutex;
use tidewater_model::Position;
use tidewater_protocol::control::ControlState;

use super::Cluster;
use crate::refusal::Refusal;

/// No client gives up an attempt sooner than this.
const HELD_UP: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(50);
/// Within so many ticks of running, a gateway has read whatever was waiting for it.
const TICKS_KEPT: usize = 10;

/// The earliest time at which a request may have arrived, and what was known then.
#[derive(Clone, Copy)]
pub struct Arrival {
    uptime: Duration,
    pub orders_revision: u64,
    /// The update log had reached this.
    pub position: Position,
}

/// The last few times at which this gateway is known to have run, oldest first.
pub(super) struct Ticks(Mutex<VecDeque<Arrival>>);

impl Arrival {
    /// Until the gateway has joined its cluster, it knows of no order and no write.
    fn now(cluster: &Cluster) -> Self {
        let known = |state: &ControlState| (state.orders_revision(), state.declared().cutoff.max(state.acknowledged()));
        let (orders_revision, position) = cluster.connected().map_or((0, 0), |reader| reader.control().read(known));
        Self { uptime: cluster.host.runtime.uptime(), orders_revision, position }
    }

    /// Whether its client may have given it up by now.
    pub fn is_held_up(&self, cluster: &Cluster) -> bool {
        cluster.host.runtime.uptime() >= self.uptime + HELD_UP
    }

    /// A client that is still waiting tries again after this, as it would not after a failed condition of its own.
    pub fn overtaken() -> Refusal {
        Refusal::unavailable("this gateway has held the order up, and another has come meanwhile; try again")
    }
}

impl Ticks {
    /// The first must come before the gateway listens.
    pub(super) fn begin(uptime: Duration) -> Self {
        Self(Mutex::new([Arrival { uptime, orders_revision: 0, position: 0 }].into()))
    }

    fn add(&self, cluster: &Cluster) {
        let mut ticks = self.0.lock();
        ticks.push_back(Arrival::now(cluster));
        if ticks.len() > TICKS_KEPT {
            ticks.pop_front();
        }
    }

    /// The last tick before a pause in which a request that is read `now` may have arrived.
    fn before_pause(&self, now: Arrival) -> Option<Arrival> {
        let times = Vec::from_iter(self.0.lock().iter().copied().chain([now]));
        times.windows(2).find(|pair| pair[1].uptime >= pair[0].uptime + HELD_UP).map(|pair| pair[0])
    }
}

pub async fn keep_ticking(cluster: &Cluster) -> Infallible {
    loop {
        cluster.ticks.add(cluster);
        tokio::time::sleep(TICK).await;
    }
}

/// Puts its [`Arrival`] among a request's extensions.
pub async fn note(State(cluster): State<Arc<Cluster>>, mut request: Request) -> Request {
    let now = Arrival::now(&cluster);
    request.extensions_mut().insert(cluster.ticks.before_pause(now).unwrap_or(now));
    request
}

/// Holds an order's answer back until its client's next order cannot be taken for one that arrived before it.
pub async fn outlast_pause(cluster: &Cluster) {
    // A gateway that pauses again and again must answer all the same.
    for _ in 0..2 * TICKS_KEPT {
        if cluster.ticks.before_pause(Arrival::now(cluster)).is_none() {
            return cluster.ticks.add(cluster);
        }
        tokio::time::sleep(TICK).await;
    }
}
