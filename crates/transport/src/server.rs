//! The listening side: hands each message and call to a [`Service`].

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_host::Service;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use crate::connection::{Connection, Identity, Purpose, Reader};
use crate::error::{Failure, Reporter};
use crate::frame::Frame;
use crate::limits::{ACCEPT_PAUSE, BACKLOG_BYTES, CONCURRENT_CALLS, FRAME_BYTES, LISTEN_BACKLOG};
use crate::outbox::Outbox;

/// A bound port. Binding comes before serving because a node must know its address before it has a service.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    identity: Identity,
}

impl Server {
    /// Listens on `address`, within the current tokio runtime. Port 0 lets the system choose.
    pub fn bind(address: SocketAddr, identity: Identity) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        Ok(Self { address: listener.local_addr()?, listener, identity })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until it is dropped, which closes every connection.
    pub async fn serve(self, service: Arc<dyn Service>) -> Infallible {
        let Self { listener, identity, .. } = self;
        let shared =
            Arc::new(ServerState { service, identity, streams: Mutex::default(), reporter: Reporter::default() });
        let mut connections = JoinSet::new();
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
    /// The newest generation of each stream that still has a connection.
    streams: Mutex<HashMap<u64, Weak<Mutex<u64>>>>,
    reporter: Reporter,
}

/// One connection's right to deliver its stream's messages. It lapses when a newer connection is admitted, and so
/// whatever the older one still holds is dropped rather than delivered late.
struct Lease {
    generation: u64,
    newest: Arc<Mutex<u64>>,
}

impl ServerState {
    async fn attend(self: Arc<Self>, socket: TcpStream, peer: SocketAddr) {
        let admit = |purpose| match purpose {
            Purpose::Messages { stream, generation } => Some(self.take_lease(stream, generation)),
            Purpose::Calls => None,
        };
        let Err(failure) = match Connection::accept(socket, &self.identity, admit).await {
            Ok((mut connection, Some(lease))) => self.deliver_messages(&mut connection.reader, lease).await,
            Ok((connection, None)) => self.answer_calls(connection).await,
            Err(failure) => Err(failure),
        };
        self.reporter.report(peer, &failure);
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

    async fn deliver_messages(&self, reader: &mut Reader, lease: Lease) -> Result<Infallible, Failure> {
        loop {
            let frame = Frame::read(reader, FRAME_BYTES).await?;
            // Held through the delivery, so that no newer connection can be admitted in between.
            let newest = lease.newest.lock();
            if *newest != lease.generation {
                return Err(Failure::Superseded);
            }
            self.service.receive(frame.payload);
        }
    }

    async fn answer_calls(&self, Connection { mut reader, writer }: Connection) -> Result<Infallible, Failure> {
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
    use bytes::Bytes;
    use tokio::io::AsyncWriteExt;
    use tokio::sync::mpsc;

    use super::*;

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

    async fn send(connection: &mut Connection, message: &'static str) {
        let frame = Frame::message(message.into());
        connection.writer.write_all(&[&frame.header()[..], &frame.payload].concat()).await.unwrap();
    }

    #[tokio::test]
    async fn an_old_connection_delivers_nothing_once_a_newer_one_has() {
        let identity = Identity { cluster: "test".into(), tls: None };
        let server = Server::bind(([127, 0, 0, 1], 0).into(), identity.clone()).unwrap();
        let address = server.address().to_string();
        let (sender, mut inbox) = mpsc::unbounded_channel();
        tokio::spawn(server.serve(Arc::new(Inbox(sender))));
        let dial = |stream, generation| Connection::dial(&address, &identity, Purpose::Messages { stream, generation });

        let mut old = dial(7, 1).await.unwrap();
        let mut unrelated = dial(8, 0).await.unwrap();
        let mut new = dial(7, 2).await.unwrap();
        send(&mut new, "new").await;
        assert_eq!(inbox.recv().await.unwrap(), "new");

        // Not even the newer connection's end gives the older one its lease back.
        drop(new);
        send(&mut old, "late").await;
        tokio::select! {
            message = inbox.recv() => panic!("{message:?} was delivered"),
            closed = Frame::read(&mut old.reader, 0) => assert!(closed.is_err()),
        }
        send(&mut unrelated, "unrelated").await;
        assert_eq!(inbox.recv().await.unwrap(), "unrelated");
    }
}
