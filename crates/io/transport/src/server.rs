//! The listening side: hands each message and call to a [`Service`].

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_host::Service;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use crate::connection::{Connection, Identity, Offer, Purpose};
use crate::error::{Failure, Reporter};
use crate::frame::Frame;
use crate::limits::{ACCEPT_PAUSE, BACKLOG_BYTES, CONCURRENT_CALLS, FRAME_BYTES, LISTEN_BACKLOG};
use crate::outbox::Outbox;
use crate::polling::{Consumer, Receiver};

/// A bound port. Binding comes before serving because a node must know its address before it has a service.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    identity: Identity,
    receiver: Option<Arc<Receiver>>,
}

impl Server {
    /// Listens on `address`, within the current tokio runtime. Port 0 lets the system choose.
    pub fn bind(address: SocketAddr, identity: Identity) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        Ok(Self { address: listener.local_addr()?, listener, identity, receiver: None })
    }

    /// Leaves messages to a receiver. Without one, the runtime's own threads deliver them.
    pub fn with_receiver(self, receiver: Option<Arc<Receiver>>) -> Self {
        Self { receiver, ..self }
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until it is dropped, which closes every connection.
    pub fn serve(self, service: Arc<dyn Service>) -> BoxFuture<'static, Infallible> {
        Box::pin(self.accept_all(service))
    }

    async fn accept_all(self, service: Arc<dyn Service>) -> Infallible {
        let Self { listener, identity, receiver, .. } = self;
        let state =
            ServerState { service, identity, receiver, streams: Mutex::default(), reporter: Reporter::default() };
        let shared = Arc::new(state);
        let mut connections = JoinSet::new();
        if let Some(receiver) = shared.receiver.clone() {
            connections.spawn(async move { match receiver.read_while_busy().await {} });
        }
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok((socket, peer)) => drop(connections.spawn(shared.clone().attend(socket, peer))),
                    Err(error) => {
                        tracing::warn!("cannot accept a connection: {error}");
                        tokio::time::sleep(ACCEPT_PAUSE).await;
                    }
                },
                Some(_) = connections.join_next() => {}
            }
        }
    }
}

struct ServerState {
    service: Arc<dyn Service>,
    identity: Identity,
    receiver: Option<Arc<Receiver>>,
    /// The newest generation of each stream that still has a connection.
    streams: Mutex<HashMap<u64, Weak<Mutex<u64>>>>,
    reporter: Reporter,
}

/// One connection's right to deliver its stream's messages. It lapses when a newer connection is admitted, and so
/// whatever the older one still holds is dropped rather than delivered late.
pub struct Lease {
    generation: u64,
    newest: Arc<Mutex<u64>>,
}

impl Lease {
    pub fn deliver(&self, service: &dyn Service, message: Bytes) -> Result<(), Failure> {
        // The lock is held through the delivery, so that no newer connection can be admitted in between.
        let newest = self.newest.lock();
        if *newest != self.generation {
            return Err(Failure::Superseded);
        }
        service.receive(message);
        Ok(())
    }
}

impl ServerState {
    async fn attend(self: Arc<Self>, socket: TcpStream, peer: SocketAddr) {
        if let Err(failure) = self.accept_and_serve(socket, peer).await {
            self.reporter.report(peer, &failure);
        }
    }

    /// Succeeds only by handing the connection to the receiver.
    async fn accept_and_serve(&self, socket: TcpStream, peer: SocketAddr) -> Result<(), Failure> {
        let admit = |purpose, offer| self.admit(purpose, offer);
        let (connection, admission) = Connection::accept(socket, &self.identity, admit).await?;
        match (admission, &self.receiver) {
            (Some((lease, ring)), Some(receiver)) => {
                Ok(receiver.adopt(peer, connection.into_polled()?, ring, lease)?)
            }
            (Some((lease, _)), None) => match self.deliver_messages(connection, lease).await? {},
            (None, _) => match self.answer_calls(connection).await? {},
        }
    }

    /// What a connection for messages needs to deliver them.
    fn admit(&self, purpose: Purpose, offer: Option<Offer>) -> Option<(Lease, Option<Consumer>)> {
        let Purpose::Messages { stream, generation } = purpose else { return None };
        let ring = self.receiver.as_ref().zip(offer).and_then(|(receiver, offer)| receiver.take_up(&offer));
        Some((self.take_lease(stream, generation), ring))
    }

    fn take_lease(&self, stream: u64, generation: u64) -> Lease {
        let mut streams = self.streams.lock();
        streams.retain(|_, newest| newest.strong_count() > 0);
        let newest = streams.get(&stream).and_then(Weak::upgrade).unwrap_or_default();
        streams.insert(stream, Arc::downgrade(&newest));
        let mut known = newest.lock();
        *known = generation.max(*known);
        Lease { generation, newest: newest.clone() }
    }

    async fn deliver_messages(&self, connection: Connection, lease: Lease) -> Result<Infallible, Failure> {
        let (mut reader, _writer) = connection.split();
        loop {
            lease.deliver(&*self.service, Frame::read(&mut reader, FRAME_BYTES).await?.payload)?;
        }
    }

    async fn answer_calls(&self, connection: Connection) -> Result<Infallible, Failure> {
        let (mut reader, writer) = connection.split();
        let outbox = Arc::new(Outbox::new(BACKLOG_BYTES));
        let places = Arc::new(Semaphore::new(CONCURRENT_CALLS));
        // A call is cancelled by dropping its entry, so the end of the connection cancels them all.
        let awaited = Arc::new(Mutex::new(HashMap::<u64, oneshot::Sender<Infallible>>::new()));
        let hear_requests = async {
            loop {
                let place = places.clone().acquire_owned().await;
                let frame = Frame::read(&mut reader, FRAME_BYTES).await?;
                if let Some(call) = frame.cancels() {
                    awaited.lock().remove(&call);
                    continue;
                }
                let (Frame { call, payload }, (entry, cancelled)) = (frame, oneshot::channel());
                awaited.lock().insert(call, entry);
                let (service, outbox, awaited) =
                    (self.service.clone(), Arc::downgrade(&outbox), Arc::downgrade(&awaited));
                tokio::spawn(async move {
                    let payload = tokio::select! {
                        biased;
                        payload = service.answer(payload) => payload,
                        _ = cancelled => return,
                    };
                    if let Some((outbox, awaited)) = outbox.upgrade().zip(awaited.upgrade()) {
                        awaited.lock().remove(&call);
                        outbox.queue(Frame { call, payload });
                    }
                    drop(place);
                });
            }
        };
        tokio::select! {
            failure = outbox.pump(writer) => Err(failure),
            failure = hear_requests => failure,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::sync::mpsc;

    use super::*;
    use crate::connection::{Reader, Writer};

    struct Inbox(mpsc::UnboundedSender<Bytes>);

    #[async_trait::async_trait]
    impl Service for Inbox {
        fn receive(&self, message: Bytes) {
            self.0.send(message).unwrap();
        }

        async fn answer(&self, request: Bytes) -> Bytes {
            request
        }
    }

    async fn send((_, writer): &mut (Reader, Writer), message: &'static str) {
        let frame = Frame::message(message.into());
        writer.write_all(&[&frame.header()[..], &frame.payload].concat()).await.unwrap();
    }

    #[tokio::test]
    async fn an_old_connection_delivers_nothing_once_a_newer_one_has() {
        let identity = Identity { cluster: "test".into(), tls: None };
        let server = Server::bind(([127, 0, 0, 1], 0).into(), identity.clone()).unwrap();
        let address = server.address().to_string();
        let (sender, mut inbox) = mpsc::unbounded_channel();
        tokio::spawn(server.serve(Arc::new(Inbox(sender))));
        let dial = async |stream, generation| {
            Connection::dial(&address, &identity, Purpose::Messages { stream, generation }).await.unwrap().0.split()
        };

        let mut old = dial(7, 1).await;
        let mut unrelated = dial(8, 0).await;
        let mut new = dial(7, 2).await;
        send(&mut new, "new").await;
        assert_eq!(inbox.recv().await.unwrap(), "new");

        // Not even the newer connection's end gives the older one its lease back.
        drop(new);
        send(&mut old, "late").await;
        tokio::select! {
            message = inbox.recv() => panic!("{message:?} was delivered"),
            closed = Frame::read(&mut old.0, 0) => assert!(closed.is_err()),
        }
        send(&mut unrelated, "unrelated").await;
        assert_eq!(inbox.recv().await.unwrap(), "unrelated");
    }
}
