//! An executor for a computing thread, which receives that thread's messages whenever its future waits.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::retry_on_intr;
use tidewater_host::Service;

use super::doorbell::Doorbell;
use super::inlet::Inlet;
use super::offer::send_files;
use super::ring::Consumer;
use crate::connection::{Offer, PolledStream};
use crate::error::{Failure, Reporter};
use crate::limits::{BULK_READ_INTERVAL, BULK_READ_TIME, BUSY_READ_INTERVAL};
use crate::server::Lease;

/// The doorbell's key among the events. A socket's is its descriptor.
const DOORBELL: u64 = u64::MAX;
const EVENTS_PER_SLEEP: usize = 128;

/// Delivers a [`Server`](crate::Server)'s messages on the thread that waits for them.
///
/// The thread sleeps until the last of the [messages that it awaits](Service::messages_awaited) is in shared memory, a
/// socket has data, or its future is woken. It never spins.
pub struct Receiver {
    service: Arc<dyn Service>,
    doorbell: Doorbell,
    /// What senders map to ring the doorbell, or `None` if memory is not to be shared.
    countdown: Option<OwnedFd>,
    epoll: OwnedFd,
    inlets: Mutex<BTreeMap<u64, Inlet>>,
    is_woken: AtomicBool,
    is_asleep: AtomicBool,
    reporter: Reporter,
}

impl Receiver {
    /// A receiver for [`Server::with_receiver`](crate::Server::with_receiver). Unless it `shares_memory`, all messages
    /// come through sockets.
    pub fn new(service: Arc<dyn Service>, shares_memory: bool) -> io::Result<Arc<Self>> {
        let (doorbell, countdown) = Doorbell::create()?;
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        // Every write to the event is a new edge, so it never has to be read.
        epoll::add(&epoll, doorbell.event(), EventData::new_u64(DOORBELL), EventFlags::IN | EventFlags::ET)?;
        Ok(Arc::new(Self {
            service,
            doorbell,
            countdown: shares_memory.then_some(countdown),
            epoll,
            inlets: Mutex::default(),
            is_woken: AtomicBool::new(false),
            is_asleep: AtomicBool::new(false),
            reporter: Reporter::default(),
        }))
    }

    /// Runs a future on this thread. Only one thread at a time may do so.
    pub fn block_on<T>(self: &Arc<Self>, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        let waker = Waker::from(Arc::clone(self));
        let mut events = Vec::with_capacity(EVENTS_PER_SLEEP);
        loop {
            if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
                return output;
            }
            self.receive_until_woken(&mut events);
        }
    }

    fn receive_until_woken(&self, events: &mut Vec<Event>) {
        loop {
            self.doorbell.reset();
            self.drain(|key| events.iter().any(|event| event.data.u64() == key));
            events.clear();
            if self.is_woken.swap(false, SeqCst) {
                return;
            }
            let awaited = self.service.messages_awaited();
            if awaited == 0 || self.doorbell.arm(awaited) {
                self.sleep(events);
            }
        }
    }

    fn sleep(&self, events: &mut Vec<Event>) {
        self.is_asleep.store(true, SeqCst);
        if !self.is_woken.load(SeqCst) {
            retry_on_intr(|| epoll::wait(&self.epoll, spare_capacity(events), None)).expect("the arguments are valid");
        }
        self.is_asleep.store(false, SeqCst);
    }

    /// Delivers what is in every ring and in the sockets that are ready, and closes the connections that fail.
    fn drain(&self, is_ready: impl Fn(u64) -> bool) {
        let drain = |key: u64, inlet: &mut Inlet| -> Result<(), Failure> {
            if is_ready(key) {
                inlet.drain_socket(&*self.service)?;
            }
            inlet.drain_ring(&*self.service)
        };
        self.inlets.lock().retain(|&key, inlet| {
            drain(key, inlet).inspect_err(|failure| self.reporter.report(inlet.peer, failure)).is_ok()
        });
    }

    /// Gives a ring to the node that has made this offer, if that can be done.
    pub(crate) fn take_up(&self, offer: &Offer) -> Option<Consumer> {
        let countdown = self.countdown.as_ref()?;
        let shared = Consumer::create().and_then(|(ring, file)| {
            send_files(offer, [file.as_fd(), countdown.as_fd(), self.doorbell.event()]).map(|()| ring)
        });
        shared.inspect_err(|error| tracing::debug!("a connection shares no memory: {error}")).ok()
    }

    /// Takes over a connection that has been accepted.
    pub(crate) fn adopt(
        &self,
        peer: SocketAddr,
        stream: PolledStream,
        ring: Option<Consumer>,
        lease: Lease,
    ) -> io::Result<()> {
        let key = stream.socket().as_raw_fd() as u64;
        let mut inlets = self.inlets.lock();
        epoll::add(&self.epoll, stream.socket(), EventData::new_u64(key), EventFlags::IN)?;
        inlets.insert(key, Inlet::new(peer, stream, ring, lease));
        drop(inlets);
        // The ring may already hold messages that the doorbell has counted.
        self.doorbell.wake();
        Ok(())
    }

    /// Reads the sockets now and then while the thread computes, since a peer gives up on one that stays full. Dropping
    /// this future closes every connection.
    pub(crate) async fn read_while_busy(&self) -> Infallible {
        let _closing = Closing(self);
        let mut bulk_until = Instant::now();
        loop {
            tokio::time::sleep(if Instant::now() < bulk_until { BULK_READ_INTERVAL } else { BUSY_READ_INTERVAL }).await;
            // The lock is taken only while the thread is reading for itself.
            let Some(mut inlets) = self.inlets.try_lock() else { continue };
            if inlets.values_mut().fold(false, |any, inlet| std::mem::take(&mut inlet.has_bulk) | any) {
                bulk_until = Instant::now() + BULK_READ_TIME;
            }
            drop(inlets);
            if !self.is_asleep.load(SeqCst) {
                self.drain(|_| true);
                // The thread may have begun to wait meanwhile, for more messages than are now to come.
                self.doorbell.wake();
            }
        }
    }
}

impl Wake for Receiver {
    fn wake(self: Arc<Self>) {
        if !self.is_woken.swap(true, SeqCst) && self.is_asleep.load(SeqCst) {
            self.doorbell.wake();
        }
    }
}

struct Closing<'a>(&'a Receiver);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.inlets.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidewater_host::{Address, Network, Watched};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::task::{spawn_blocking, yield_now};

    use super::*;
    use crate::limits::RING_BYTES;
    use crate::{Authority, Identity, Server, TcpNetwork, Tls};

    /// The messages that have come, and how many are wanted.
    #[derive(Default)]
    struct Inbox(Watched<(Vec<Bytes>, usize)>);

    impl Inbox {
        async fn take(&self, count: usize) -> Vec<Bytes> {
            self.0.with(|(_, wanted)| *wanted = count);
            self.0.until(|(messages, _)| (messages.len() >= count).then(|| messages.drain(..count).collect())).await
        }
    }

    #[async_trait::async_trait]
    impl Service for Inbox {
        fn receive(&self, message: Bytes) {
            self.0.update_if(|(messages, wanted)| {
                messages.push(message);
                messages.len() >= *wanted
            });
        }

        fn messages_awaited(&self) -> usize {
            self.0.with(|(messages, wanted)| wanted.saturating_sub(messages.len()))
        }

        async fn answer(&self, request: Bytes) -> Bytes {
            request
        }
    }

    #[derive(Clone)]
    struct Node {
        address: Address,
        inbox: Arc<Inbox>,
        receiver: Arc<Receiver>,
    }

    impl Node {
        fn start(identity: &Identity, shares_memory: bool) -> Self {
            let inbox = Arc::new(Inbox::default());
            let receiver = Receiver::new(inbox.clone(), shares_memory).unwrap();
            let server = Server::bind(([127, 0, 0, 1], 0).into(), identity.clone()).unwrap();
            let address = server.address().to_string().into();
            tokio::spawn(server.with_receiver(Some(receiver.clone())).serve(inbox.clone()));
            Self { address, inbox, receiver }
        }

        /// Connects, and then sees whether a message arrives while no socket is read.
        async fn is_reached_by_ring(&self, network: &TcpNetwork) -> bool {
            network.send(&self.address, "first".into());
            self.inbox.take(1).await;
            network.send(&self.address, "second".into());
            self.receiver.drain(|_| false);
            let has_come = self.inbox.0.with(|(messages, _)| !messages.is_empty());
            assert_eq!(self.inbox.take(1).await, ["second"]);
            has_come
        }
    }

    fn plain() -> Identity {
        Identity { cluster: "test".into(), tls: None }
    }

    /// With and without TLS, and with and without shared memory.
    fn all_kinds() -> [(Identity, bool); 4] {
        let authority = Authority::new(std::time::Duration::from_secs(3_600)).unwrap();
        let own = authority.node().unwrap();
        let tls = Tls::new(authority.certificate().as_bytes(), own.certificate.as_bytes(), own.key.as_bytes());
        let secure = Identity { tls: Some(tls.unwrap()), ..plain() };
        [(plain(), true), (plain(), false), (secure.clone(), true), (secure, false)]
    }

    #[tokio::test]
    async fn messages_keep_their_order_whether_they_fit_the_ring_or_not() {
        let length = |number: usize| if number.is_multiple_of(61) { 2 * RING_BYTES } else { number % 700 };
        let sent = Vec::from_iter((0..3_000).map(|number| Bytes::from(vec![number as u8; length(number)])));
        for (identity, shares_memory) in all_kinds() {
            let node = Node::start(&identity, shares_memory);
            let network = TcpNetwork::new(identity);
            assert_eq!(node.is_reached_by_ring(&network).await, shares_memory);
            for burst in sent.chunks(30) {
                let Node { address, inbox, receiver } = node.clone();
                let receiving = spawn_blocking(move || receiver.block_on(inbox.take(30)));
                burst.iter().for_each(|message| network.send(&address, message.clone()));
                assert!(receiving.await.unwrap() == burst);
            }
        }
    }

    #[tokio::test]
    async fn no_wake_up_is_lost_in_thousands_of_barriers() {
        // In the second case, node 0 reaches node 1 by a socket and the rest by rings.
        for has_proxy in [false, true] {
            let nodes = [(); 4].map(|()| Node::start(&plain(), true));
            let mut threads = Vec::new();
            for (rank, node) in nodes.iter().cloned().enumerate() {
                let mut others = Vec::from_iter(nodes.iter().map(|other| other.address.clone()));
                others.remove(rank);
                if has_proxy && rank == 0 {
                    others[0] = proxy(others[0].clone()).await;
                }
                let network = TcpNetwork::new(plain());
                let barriers = async move {
                    for _ in 0..3_000 {
                        others.iter().for_each(|other| network.send(other, "here".into()));
                        assert_eq!(node.inbox.take(3).await, ["here"; 3]);
                    }
                    network
                };
                threads.push(spawn_blocking(move || node.receiver.block_on(barriers)));
            }
            futures::future::try_join_all(threads).await.unwrap();
        }
    }

    async fn proxy(to: Address) -> Address {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string().into();
        tokio::spawn(async move {
            let mut near = listener.accept().await?.0;
            let mut far = TcpStream::connect(&*to).await?;
            far.set_nodelay(true)?;
            tokio::io::copy_bidirectional(&mut near, &mut far).await
        });
        address
    }

    #[tokio::test]
    async fn no_memory_is_shared_around_a_proxy() {
        let mut node = Node::start(&plain(), true);
        node.address = proxy(node.address).await;
        assert!(!node.is_reached_by_ring(&TcpNetwork::new(plain())).await);
    }

    #[tokio::test]
    async fn the_sockets_of_a_thread_that_never_waits_are_read_all_the_same() {
        let node = Node::start(&plain(), true);
        let network = TcpNetwork::new(plain());
        network.send(&node.address, vec![7; 8 * RING_BYTES].into());
        assert!(node.inbox.take(1).await == [vec![7; 8 * RING_BYTES]]);
    }

    #[tokio::test]
    async fn a_sender_that_has_gone_leaves_its_last_message_and_no_memory() {
        let node = Node::start(&plain(), true);
        let network = TcpNetwork::new(plain());
        assert!(node.is_reached_by_ring(&network).await);
        network.send(&node.address, "last".into());
        drop(network);
        while !node.receiver.inlets.lock().is_empty() {
            yield_now().await;
        }
        assert_eq!(node.inbox.take(1).await, ["last"]);
    }

    #[tokio::test]
    async fn a_connection_whose_ring_is_damaged_is_replaced() {
        let node = Node::start(&plain(), true);
        let network = TcpNetwork::new(plain());
        assert!(node.is_reached_by_ring(&network).await);
        network.send(&node.address, "damaged".into());
        node.receiver.inlets.lock().values().for_each(|inlet| inlet.ring().unwrap().damage_next_record());
        node.receiver.drain(|_| false);
        assert!(node.receiver.inlets.lock().is_empty());
        while node.receiver.inlets.lock().is_empty() {
            network.send(&node.address, "again".into());
            yield_now().await;
        }
        assert_eq!(node.inbox.take(1).await, ["again"]);
    }
}
