//! From a socket to a connection that can be trusted: options, TLS if it is wanted, and the handshake.
//!
//! The dialler says [`Hello`], and sends nothing more until the listener has accepted it.

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tidewater_model::format::Format;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

use crate::error::Failure;
use crate::frame::Frame;
use crate::limits::{CONNECT_TIME, HANDSHAKE_BYTES, HANDSHAKE_TIME, PROBE_INTERVAL, QUIET_TIME, READ_BUFFER_BYTES};
use crate::tls::Tls;

/// Its version covers everything in this crate that goes on the wire.
const HELLO: Format = Format { name: "handshake", tag: *b"TWhi", version: 2 };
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

#[derive(Serialize, Deserialize)]
struct Hello {
    cluster: String,
    purpose: Purpose,
}

type Verdict = Result<(), String>;

pub struct Connection {
    pub reader: Reader,
    pub writer: Writer,
}

impl Connection {
    /// Connects to a node, and returns once it has accepted.
    pub async fn dial(address: &str, identity: &Identity, purpose: Purpose) -> Result<Self, Failure> {
        let socket = timeout(CONNECT_TIME, TcpStream::connect(address)).await;
        let socket = socket.map_err(|_| Failure::Slow("connecting"))??;
        tune(&socket)?;
        within_handshake_time(async {
            let mut connection = match &identity.tls {
                Some(tls) => Self::encrypted(tls.connect(socket).await?),
                None => Self::plain(socket),
            };
            connection.say(HELLO, &Hello { cluster: identity.cluster.clone(), purpose }).await?;
            connection.hear::<Verdict>(VERDICT).await?.map_err(Failure::Refused)?;
            Ok(connection)
        })
        .await
    }

    /// Judges a node that has dialled this one. `admit` runs before that node learns that it may send.
    pub async fn accept<Admission>(
        socket: TcpStream,
        identity: &Identity,
        admit: impl FnOnce(Purpose) -> Admission,
    ) -> Result<(Self, Admission), Failure> {
        tune(&socket)?;
        within_handshake_time(async {
            let mut connection = match &identity.tls {
                Some(tls) => Self::encrypted(tls.accept(socket).await?),
                None => Self::plain(socket),
            };
            let admission = connection.hear(HELLO).await.and_then(|Hello { cluster, purpose }| {
                if cluster != identity.cluster {
                    return Err(Failure::WrongCluster { dialler: cluster, listener: identity.cluster.clone() });
                }
                Ok(admit(purpose))
            });
            let verdict: Verdict = admission.as_ref().map(drop).map_err(Failure::to_string);
            let told = connection.say(VERDICT, &verdict).await;
            admission.and_then(|admission| told.map(|()| (connection, admission)))
        })
        .await
    }

    fn plain(socket: TcpStream) -> Self {
        let (reader, writer) = socket.into_split();
        Self { reader: BufReader::with_capacity(READ_BUFFER_BYTES, Box::new(reader)), writer: Box::new(writer) }
    }

    fn encrypted(stream: TlsStream<TcpStream>) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self { reader: BufReader::with_capacity(READ_BUFFER_BYTES, Box::new(reader)), writer: Box::new(writer) }
    }

    async fn say(&mut self, format: Format, value: &impl Serialize) -> Result<(), Failure> {
        let frame = Frame::message(format.encode(value));
        self.writer.write_all(&[&frame.header()[..], &frame.payload].concat()).await?;
        Ok(self.writer.flush().await?)
    }

    async fn hear<T: DeserializeOwned>(&mut self, format: Format) -> Result<T, Failure> {
        // In TLS 1.3 a client hears that its certificate was refused only when it next reads.
        if self.reader.fill_buf().await.map_err(crate::tls::classify)?.is_empty() {
            return Err(Failure::Closed);
        }
        match Frame::read(&mut self.reader, HANDSHAKE_BYTES).await {
            Ok(frame) => Ok(format.decode(&frame.payload)?),
            // It said something, and that was no frame. A TLS alert is shorter than a header.
            Err(Failure::Oversized { .. } | Failure::Closed) => Err(Failure::Foreign),
            Err(failure) => Err(failure),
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
        let mut dialler = Connection::plain(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        dialler.say(Format { version: 200, ..HELLO }, &"a layout from the future").await.unwrap();

        let identity = Identity { cluster: "test".into(), tls: None };
        assert!(Connection::accept(listener.accept().await.unwrap().0, &identity, drop).await.is_err());
        let reason = dialler.hear::<Verdict>(VERDICT).await.unwrap().unwrap_err();
        assert!(reason.contains("version 200"), "{reason}");
    }
}
