//! A kept-alive HTTP connection that makes one single read at a time, and looks only at each answer's head.
//!
//! The full client takes more CPU for a read than a gateway does, and would crowd out the cluster that it measures.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use reqwest::Url;
use rustls_platform_verifier::BuilderVerifierExt;
use tidewater_client::{CUTOFF_HEADER, Credentials, SUPERSTEP_HEADER, Stamp};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

use super::ScheduledRead;

const HEADERS_MAX: usize = 64;
/// Room for the whole of an ordinary answer.
const BUFFER_BYTES: usize = 1024;

trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<Socket: AsyncRead + AsyncWrite + Unpin> Stream for Socket {}

/// How to reach one gateway.
#[derive(Clone)]
pub(super) struct Endpoint {
    /// Looked up once. A lookup outlives the read that began it, so after one stall they would pile up for good.
    addresses: Vec<SocketAddr>,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    path: String,
    headers: String,
}

impl Endpoint {
    pub(super) fn new(url: &str, credentials: &Credentials) -> io::Result<Self> {
        let url = Url::parse(url).map_err(io::Error::other)?;
        let host = url.host_str().unwrap_or_default();
        let address = format!("{host}:{}", url.port_or_known_default().unwrap_or_default());
        let tls = if url.scheme() == "https" {
            let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
            Some((Arc::new(tls_config(credentials).map_err(io::Error::other)?).into(), name))
        } else {
            None
        };
        let token = credentials.token.as_ref().map(|token| format!("Authorization: Bearer {}\r\n", token.trim()));
        let headers = format!("Host: {address}\r\n{}", token.unwrap_or_default());
        let addresses = url.socket_addrs(|| None)?;
        Ok(Self { addresses, tls, path: format!("{}/v1", url.path().trim_end_matches('/')), headers })
    }

    pub(super) async fn connect(&self) -> io::Result<Connection> {
        let socket = TcpStream::connect(self.addresses.as_slice()).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> = match &self.tls {
            Some((connector, name)) => Box::new(Box::pin(connector.connect(name.clone(), socket)).await?),
            None => Box::new(socket),
        };
        Ok(Connection { stream, buffer: Vec::with_capacity(BUFFER_BYTES) })
    }
}

fn tls_config(credentials: &Credentials) -> Result<ClientConfig, rustls::Error> {
    let builder =
        ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions()?;
    let Some(pem) = &credentials.authorities else {
        return Ok(builder.with_platform_verifier()?.with_no_client_auth());
    };
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(CertificateDer::pem_slice_iter(pem).flatten());
    Ok(builder.with_root_certificates(authorities).with_no_client_auth())
}

pub(super) struct Connection {
    stream: Box<dyn Stream>,
    buffer: Vec<u8>,
}

/// How a gateway has answered.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Outcome {
    /// The superstep that the answer comes from, whether or not it knows the number, or `None` for a refusal.
    pub stamp: Option<Stamp>,
    /// A gateway closes the connection after some refusals.
    pub is_closing: bool,
}

impl Connection {
    pub(super) async fn read(
        &mut self,
        endpoint: &Endpoint,
        read: &ScheduledRead,
        floor: Stamp,
    ) -> io::Result<Outcome> {
        self.buffer.clear();
        let route = if read.is_screening { "screen" } else { "subscribers" };
        write!(self.buffer, "GET {}/{route}/{}", endpoint.path, read.id)?;
        if read.has_floor {
            let Stamp { superstep, cutoff } = floor;
            write!(self.buffer, "?min_superstep={superstep}&min_cutoff={cutoff}")?;
        }
        write!(self.buffer, " HTTP/1.1\r\n{}\r\n", endpoint.headers)?;
        self.stream.write_all(&self.buffer).await?;
        self.stream.flush().await?;
        self.buffer.clear();
        loop {
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if let httparse::Status::Complete(outcome) = parse_answer(&self.buffer)? {
                return Ok(outcome);
            }
        }
    }
}

fn parse_answer(bytes: &[u8]) -> io::Result<httparse::Status<Outcome>> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_bytes) = head.parse(bytes).map_err(io::Error::other)? else {
        return Ok(httparse::Status::Partial);
    };
    let number = |name: &str| -> Option<u64> {
        let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
        str::from_utf8(header.value).ok()?.parse().ok()
    };
    let body_bytes = number("content-length").ok_or_else(|| io::Error::other("the answer has no Content-Length"))?;
    if ((bytes.len() - head_bytes) as u64) < body_bytes {
        return Ok(httparse::Status::Partial);
    }
    let stamp = number(SUPERSTEP_HEADER).zip(number(CUTOFF_HEADER)).filter(|_| matches!(head.code, Some(200 | 404)));
    let is_closing = head.headers.iter().any(|it| it.name.eq_ignore_ascii_case("connection") && it.value == b"close");
    let stamp = stamp.map(|(superstep, cutoff)| Stamp { superstep, cutoff });
    Ok(httparse::Status::Complete(Outcome { stamp, is_closing }))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use httparse::Status::{Complete, Partial};

    use super::*;

    /// The runtime looks a name up on a thread of its own.
    #[test]
    fn connecting_looks_up_no_name() {
        static HAS_STARTED_THREAD: AtomicBool = AtomicBool::new(false);
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://localhost:{}", listener.local_addr().unwrap().port());
        let endpoint = Endpoint::new(&url, &Credentials::default()).unwrap();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_io().on_thread_start(|| HAS_STARTED_THREAD.store(true, Ordering::SeqCst));
        builder.build().unwrap().block_on(endpoint.connect()).unwrap();
        assert!(!HAS_STARTED_THREAD.load(Ordering::SeqCst));
    }

    #[test]
    fn an_unknown_number_is_answered_and_a_refusal_is_not() {
        let stamp = "Tidewater-Superstep: 7\r\nTidewater-Cutoff: 9\r\n";
        let answered = Some(Stamp { superstep: 7, cutoff: 9 });
        for (status, headers, expected) in
            [(200, stamp, answered), (404, stamp, answered), (404, "", None), (503, "", None)]
        {
            let answer = format!("HTTP/1.1 {status} \r\n{headers}Content-Length: 2\r\n\r\n{{}}").into_bytes();
            assert_eq!(parse_answer(&answer).unwrap(), Complete(Outcome { stamp: expected, is_closing: false }));
            assert!((0..answer.len()).all(|length| parse_answer(&answer[..length]).unwrap() == Partial));
        }
    }
}
