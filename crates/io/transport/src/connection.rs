//! From a socket to a connection that can be trusted: options, TLS if it is wanted, and the handshake.
//!
//! The dialler says [`Hello`], and sends nothing more until the listener has accepted it.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tidewater_model::format::Format;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;
use tokio_rustls::rustls::{ServerConnection, StreamOwned};

use crate::error::Failure;
use crate::frame::Frame;
use crate::limits::{CONNECT_TIME, HANDSHAKE_BYTES, HANDSHAKE_TIME, PROBE_INTERVAL, QUIET_TIME, READ_BUFFER_BYTES};
use crate::polling::{Outlet, PendingOffer};
use crate::tls::Tls;

/// Its version covers everything in this crate that goes on the wire.
const HELLO: Format = Format { name: "handshake", tag: *b"TWhi", version: 3 };
const VERDICT: Format = Format { name: "handshake reply", tag: *b"TWok", version: 1 };

pub type Reader = BufReader<Box<dyn AsyncRead + Send + Unpin>>;
pub type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// What two nodes must share before they talk.
#[derive(Clone)]
pub struct Identity {
    /// The cluster's name. It guards against accidents, such as a port that another cluster has since taken.
    pub cluster: String,
    /// Mutual TLS, which guards against intruders.
    pub tls: Option<Tls>,
}

/// What a connection will carry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// Messages of one `stream`. Of a stream's connections, the one with the highest `generation` is the newest.
    Messages { stream: u64, generation: u64 },
    /// Requests one way, and their answers the other.
    Calls,
}

/// The two ends of a connection, as one of them sees them. Through a proxy the other sees different ones.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ends([(IpAddr, u16); 2]);

impl Ends {
    pub fn new(dialler: SocketAddr, listener: SocketAddr) -> Self {
        Self([dialler, listener].map(|end| (end.ip().to_canonical(), end.port())))
    }

    fn are_on_one_host(self) -> bool {
        let [(dialler, _), (listener, _)] = self.0;
        dialler == listener || listener.is_loopback()
    }
}

/// A dialler's offer to share memory: where it waits for the descriptors, and what must come with them.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub ends: Ends,
    pub name: [u8; 16],
    pub secret: [u8; 16],
}

#[derive(Serialize, Deserialize)]
struct Hello {
    cluster: String,
    purpose: Purpose,
    offer: Option<Offer>,
}

type Verdict = Result<(), String>;

trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub enum Connection {
    Plain(TcpStream),
    Encrypted(Box<TlsStream<TcpStream>>),
}

impl Connection {
    /// Connects to a node, and returns once it has accepted, with the memory that it shares if it does.
    pub async fn dial(address: &str, identity: &Identity, purpose: Purpose) -> Result<(Self, Option<Outlet>), Failure> {
        let socket = timeout(CONNECT_TIME, TcpStream::connect(address)).await;
        let socket = socket.map_err(|_| Failure::Slow("connecting"))??;
        tune(&socket)?;
        let ends = Ends::new(socket.local_addr()?, socket.peer_addr()?);
        within_handshake_time(async {
            let mut connection = match &identity.tls {
                Some(tls) => Self::Encrypted(tls.connect(socket).await?.into()),
                None => Self::Plain(socket),
            };
            let may_share = matches!(purpose, Purpose::Messages { .. }) && ends.are_on_one_host();
            let (pending, offer) = may_share.then(|| PendingOffer::new(ends).ok()).flatten().unzip();
            connection.say(HELLO, &Hello { cluster: identity.cluster.clone(), purpose, offer }).await?;
            connection.hear::<Verdict>(VERDICT).await?.map_err(Failure::Refused)?;
            Ok((connection, pending.and_then(|pending| Outlet::open(pending).ok())))
        })
        .await
    }

    /// Judges a node that has dialled this one. `admit` runs before that node learns that it may send.
    pub async fn accept<Admission>(
        socket: TcpStream,
        identity: &Identity,
        admit: impl FnOnce(Purpose, Option<Offer>) -> Admission,
    ) -> Result<(Self, Admission), Failure> {
        tune(&socket)?;
        let ends = Ends::new(socket.peer_addr()?, socket.local_addr()?);
        within_handshake_time(async {
            let mut connection = match &identity.tls {
                Some(tls) => Self::Encrypted(tls.accept(socket).await?.into()),
                None => Self::Plain(socket),
            };
            let admission = connection.hear(HELLO).await.and_then(|Hello { cluster, purpose, offer }| {
                if cluster != identity.cluster {
                    return Err(Failure::WrongCluster { dialler: cluster, listener: identity.cluster.clone() });
                }
                // Whoever has put a proxy between two nodes expects their messages to pass through it.
                Ok(admit(purpose, offer.filter(|offer| offer.ends == ends)))
            });
            let verdict: Verdict = admission.as_ref().map(drop).map_err(Failure::to_string);
            let told = connection.say(VERDICT, &verdict).await;
            admission.and_then(|admission| told.map(|()| (connection, admission)))
        })
        .await
    }

    pub fn split(self) -> (Reader, Writer) {
        let buffered = |reader: Box<dyn AsyncRead + Send + Unpin>| BufReader::with_capacity(READ_BUFFER_BYTES, reader);
        match self {
            Self::Plain(socket) => {
                let (reader, writer) = socket.into_split();
                (buffered(Box::new(reader)), Box::new(writer))
            }
            Self::Encrypted(stream) => {
                let (reader, writer) = tokio::io::split(stream);
                (buffered(Box::new(reader)), Box::new(writer))
            }
        }
    }

    /// Takes an accepted connection away from tokio, so that its data no longer wakes the I/O thread.
    pub fn into_polled(self) -> io::Result<PolledStream> {
        Ok(match self {
            Self::Plain(socket) => PolledStream::Plain(socket.into_std()?),
            Self::Encrypted(stream) => {
                let TlsStream::Server(stream) = *stream else { unreachable!("only accepted connections are polled") };
                let (socket, session) = stream.into_inner();
                PolledStream::Encrypted(StreamOwned::new(session, socket.into_std()?).into())
            }
        })
    }

    fn stream(&mut self) -> &mut dyn Duplex {
        match self {
            Self::Plain(socket) => socket,
            Self::Encrypted(stream) => stream,
        }
    }

    async fn say(&mut self, format: Format, value: &impl Serialize) -> Result<(), Failure> {
        let frame = Frame::message(format.encode(value));
        self.stream().write_all(&[&frame.header()[..], &frame.payload].concat()).await?;
        Ok(self.stream().flush().await?)
    }

    async fn hear<T: DeserializeOwned>(&mut self, format: Format) -> Result<T, Failure> {
        let mut first = [0];
        // In TLS 1.3 a client hears that its certificate was refused only when it next reads.
        if self.stream().read(&mut first).await.map_err(crate::tls::classify)? == 0 {
            return Err(Failure::Closed);
        }
        match Frame::read(&mut AsyncReadExt::chain(&first[..], self.stream()), HANDSHAKE_BYTES).await {
            Ok(frame) => Ok(format.decode(&frame.payload)?),
            // It said something, and that was no frame. A TLS alert is shorter than a header.
            Err(Failure::Oversized { .. } | Failure::Closed) => Err(Failure::Foreign),
            Err(failure) => Err(failure),
        }
    }
}

/// A connection whose reads fail with [`io::ErrorKind::WouldBlock`] where they would wait.
pub enum PolledStream {
    Plain(std::net::TcpStream),
    Encrypted(Box<StreamOwned<ServerConnection, std::net::TcpStream>>),
}

impl PolledStream {
    #[cfg(target_os = "linux")]
    pub fn socket(&self) -> &std::net::TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Encrypted(stream) => &stream.sock,
        }
    }
}

impl Read for PolledStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(socket) => socket.read(buffer),
            Self::Encrypted(stream) => stream.read(buffer),
        }
    }
}

async fn within_handshake_time<T>(handshake: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    // Boxed, or the kilobytes of a TLS handshake would stay in every connection's task for as long as it lives.
    timeout(HANDSHAKE_TIME, Box::pin(handshake)).await.map_err(|_| Failure::Slow("the handshake"))?
}

/// Left alone, the kernel holds small writes back, and keeps a connection to a vanished machine for a quarter hour.
fn tune(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(crate::limits::UNACKNOWLEDGED_TIME))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(QUIET_TIME).with_interval(PROBE_INTERVAL))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_node_of_another_version_is_told_so() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut dialler = Connection::Plain(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        dialler.say(Format { version: 200, ..HELLO }, &"a layout from the future").await.unwrap();

        let identity = Identity { cluster: "test".into(), tls: None };
        assert!(Connection::accept(listener.accept().await.unwrap().0, &identity, |_, _| ()).await.is_err());
        let reason = dialler.hear::<Verdict>(VERDICT).await.unwrap().unwrap_err();
        assert!(reason.contains("version 200"), "{reason}");
    }
}
