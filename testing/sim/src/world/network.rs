//! Messages that keep their order but may be lost, and calls that may be carried out long after their caller gave up.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use futures::future::{Either, select};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidewater_host::{Address, Network, Service, Unreachable};

use super::observer::attributed;
use super::scheduler::Thread;
use super::{Channel, Parties, World};

/// Who listens where.
#[derive(Default)]
pub(super) struct Sockets(Mutex<BTreeMap<Address, Socket>>);

#[derive(Clone)]
struct Socket {
    party: Parties,
    /// `None` once its process has died.
    listener: Option<Listener>,
}

#[derive(Clone)]
struct Listener {
    node: usize,
    thread: Thread,
    service: Arc<dyn Service>,
    inbox: mpsc::UnboundedSender<Bytes>,
}

impl Sockets {
    pub(super) fn listen(&self, world: &World, address: &Address, at: (usize, Thread), service: Arc<dyn Service>) {
        let ((node, thread), (inbox, messages), receiver) = (at, mpsc::unbounded(), Arc::clone(&service));
        let receive = move |message| receiver.receive(message);
        world.scheduler.spawn(thread, attributed(node, messages.map(receive).collect().boxed()));
        let listener = Some(Listener { node, thread, service, inbox });
        self.0.lock().insert(address.clone(), Socket { party: Parties::node(node), listener });
    }

    pub(super) fn hang_up(&self, party: Parties) {
        self.0.lock().values_mut().filter(|socket| socket.party == party).for_each(|socket| socket.listener = None);
    }

    pub(super) fn clear(&self) {
        self.0.lock().clear();
    }

    fn party(&self, address: &Address) -> Parties {
        self.0.lock().get(address).map_or(Parties::NONE, |socket| socket.party)
    }

    fn listener(&self, address: &Address) -> Option<Listener> {
        self.0.lock().get(address)?.listener.clone()
    }
}

/// A connection: messages, each with the time before which it cannot arrive.
type Connection = mpsc::UnboundedSender<(Duration, Bytes)>;

/// One process's connections.
pub(super) struct SimNetwork {
    world: Arc<World>,
    party: Parties,
    /// Whom faults take the other end for, if not for its node.
    others: Option<Parties>,
    /// The log's voters talk all the time, and a fault that waits for activity is not aimed at that.
    is_activity: bool,
    connections: Mutex<BTreeMap<Address, (Parties, Connection)>>,
}

impl SimNetwork {
    pub(super) fn new(world: &Arc<World>, party: Parties) -> Self {
        Self { world: Arc::clone(world), party, others: None, is_activity: true, connections: Mutex::default() }
    }

    /// For a voter of the real log, or a client of it.
    pub(super) fn of_log(world: &Arc<World>, party: Parties, others: Option<Parties>) -> Arc<Self> {
        Arc::new(Self { others, is_activity: false, ..Self::new(world, party) })
    }

    fn connect(&self, address: &Address) -> (Parties, Connection) {
        let (world, address, from) = (Arc::clone(&self.world), address.clone(), self.party);
        let (to, (connection, mut messages)) = (world.sockets.party(&address), mpsc::unbounded::<(Duration, _)>());
        self.world.spawn(async move {
            while let Some((arrival, message)) = messages.next().await {
                world.sleep(arrival.saturating_sub(world.now())).await;
                if world.link_faults.passage(from, to, world.rng()).await
                    && let Some(listener) = world.sockets.listener(&address)
                {
                    drop(listener.inbox.unbounded_send(message));
                }
            }
        });
        (to, connection)
    }
}

#[async_trait]
impl Network for SimNetwork {
    fn send(&self, address: &Address, message: Bytes) {
        let (world, mut connections) = (&self.world, self.connections.lock());
        let (to, connection) = connections.entry(address.clone()).or_insert_with(|| self.connect(address));
        let arrival = world.now() + world.link_faults.latency(self.party, *to, &mut world.rng());
        drop(connection.unbounded_send((arrival, world.mutator.pass(Channel::Frames, message))));
        if self.is_activity {
            world.activity.notify(usize::MAX);
        }
    }

    async fn call(&self, address: &Address, request: Bytes) -> Result<Bytes, Unreachable> {
        let (reply, response) = oneshot::channel();
        let (_waiting, gave_up) = oneshot::channel();
        let calling = carry_call(Arc::clone(&self.world), (self.party, self.others), address.clone(), request, gave_up);
        self.world.spawn(calling.map(|response| drop(reply.send(response))));
        let response = response.await.ok().flatten();
        response.ok_or_else(|| Unreachable { address: address.clone(), reason: String::new() })
    }
}

async fn carry_call(
    world: Arc<World>,
    (from, to): (Parties, Option<Parties>),
    address: Address,
    request: Bytes,
    gave_up: oneshot::Receiver<Infallible>,
) -> Option<Bytes> {
    let to = to.unwrap_or_else(|| world.sockets.party(&address));
    world.travel(from, to).await.then_some(())?;
    let (request, (reply, response)) = (world.mutator.pass(Channel::Requests, request), oneshot::channel());
    let answering = world.sockets.listener(&address).map(|Listener { node, thread, service, .. }| {
        let network = Arc::clone(&world);
        // Word that the caller has given up travels like any other, and may be lost.
        let cancelled = async move {
            let Err(oneshot::Canceled) = gave_up.await;
            if !network.travel(from, to).await {
                std::future::pending::<()>().await;
            }
        };
        let answering = async move {
            if let Either::Left((response, _)) = select(service.answer(request), pin!(cancelled)).await {
                drop(reply.send(response));
            }
        };
        world.scheduler.spawn(thread, attributed(node, answering.boxed()));
        response
    });
    let response = answering?.await.ok().map(|response| world.mutator.pass(Channel::Responses, response));
    world.travel(to, from).await.then_some(response?)
}
