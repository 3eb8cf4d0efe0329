//! Telling the other gateways of the room that this one has given to writes which are not logged yet.
//!
//! A gateway tells most coordinators its own sum, and each answers with the others'. Any two majorities share a
//! coordinator, so of two gateways that take the same room at once, at least one hears of the other.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_cluster::control::Control;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::rpc::ask;
use tokio::task::JoinHandle;
use tokio::time::timeout;

/// A write goes on without the coordinators that take longer. It cannot be acknowledged without most of them anyway.
const CALL_LIMIT: Duration = Duration::from_secs(1);
/// How long it waits for one more, once just half of them have answered.
const TIE_WAIT: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Bookings {
    control: Control,
    /// Stands for this run of the gateway.
    gateway: u64,
    sum: Arc<Mutex<Sum>>,
}

#[derive(Default)]
struct Sum {
    bytes: u64,
    revision: u64,
}

/// Room that the other gateways leave alone until this is dropped.
pub struct Booking {
    bookings: Bookings,
    bytes: u64,
}

impl Bookings {
    pub fn new(control: &Control) -> Self {
        Self { control: control.clone(), gateway: RandomState::new().hash_one(()), sum: Arc::default() }
    }

    /// Books so many bytes of each worker. Also returns what the other gateways have booked.
    pub async fn book(&self, bytes: u64) -> (Booking, u64) {
        let calls = self.announce(|sum| sum + bytes);
        let booking = Booking { bookings: self.clone(), bytes };
        // With an even number the store is a witness too, so half of the coordinators may be away.
        let (majority, least) = (calls.len() / 2 + 1, calls.len().div_ceil(2));
        let mut answers = calls.filter_map(|answer| std::future::ready(answer.ok().flatten()));
        let mut elsewhere = 0;
        for heard in 0..majority {
            let wait = if heard < least { CALL_LIMIT } else { TIE_WAIT };
            elsewhere = elsewhere.max(timeout(wait, answers.next()).await.ok().flatten().unwrap_or(0));
        }
        (booking, elsewhere)
    }

    fn announce(&self, change: impl FnOnce(u64) -> u64) -> FuturesUnordered<JoinHandle<Option<u64>>> {
        let mut sum = self.sum.lock();
        *sum = Sum { bytes: change(sum.bytes), revision: sum.revision + 1 };
        let request = to_coordinator::Book { gateway: self.gateway, revision: sum.revision, bytes: sum.bytes };
        drop(sum);
        let tell = |coordinator| {
            let (control, request) = (self.control.clone(), request.clone());
            tokio::spawn(async move { ask(control.host(), &coordinator, &request, CALL_LIMIT).await })
        };
        self.control.read(ControlState::witnesses).into_iter().map(tell).collect()
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        drop(self.bookings.announce(|sum| sum - self.bytes));
    }
}
