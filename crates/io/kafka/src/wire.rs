//! Carries requests to Kafka's nodes, and answers on a controller's port while Kafka itself is not yet there.
//!
//! A listener without TLS or a login takes a bare socket, and one with Tidewater's own [`Keys`] needs no more than TLS.
//! Any other is left to Kafka's own classes, in a [`Relay`].

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{DescribeQuorumRequest, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use parking_lot::Mutex;
use tidewater_transport::Tls;

use crate::connections::Connections;
use crate::metadata::Endpoint;
use crate::relay::Relay;
use crate::{Error, Jars, Keys, Node, listeners};

const ACCEPT_INTERVAL: Duration = Duration::from_millis(10);
const CALLER_LIMIT: Duration = Duration::from_millis(200);
/// Java is slow to shake hands, so each of these callers has a thread of its own.
const SECURED_CALLER_LIMIT: Duration = Duration::from_secs(3);
const SECURED_CALLERS_MAX: usize = 256;
const QUESTION_BYTES_MAX: u32 = 1024;
const QUESTIONS_KEPT_MAX: usize = 1024;

/// A way to Kafka's nodes. The default is for those that listen without TLS or a login.
#[derive(Clone, Default)]
pub(crate) struct Wire {
    /// Its process is started only once a request takes that route.
    relay: Option<Arc<Relay>>,
    route: Route,
    /// How the client names itself in each request.
    pub name: String,
}

#[derive(Clone, Default)]
enum Route {
    /// A bare socket for each request.
    #[default]
    Plain,
    Kept(Arc<Connections>),
    /// Through the relay, to this listener of a broker, or else to the controllers'.
    Relayed(Option<Endpoint>),
}

impl Route {
    fn kept(tls: Option<Tls>) -> Self {
        Self::Kept(Arc::new(Connections::new(tls)))
    }
}

impl Wire {
    /// The way in which this node reaches the controllers.
    pub fn of(node: &Node, jars: &Jars) -> Self {
        let is_plain = listeners::are_controllers_plain(&node.properties());
        let route = if is_plain { Route::Plain } else { Route::Relayed(None) };
        Self { relay: Some(Arc::new(Relay::new(node.clone(), jars.clone()))), route, ..Self::default() }
    }

    /// The way to any node of a local cluster, which may have keys.
    pub fn secured(keys: Option<&Keys>) -> Self {
        Self { route: keys.map_or(Route::Plain, |keys| Route::kept(Some(keys.tls.clone()))), ..Self::default() }
    }

    /// The same way for a caller that asks often, and so keeps connections of its own.
    pub fn with_own_connections(&self) -> Self {
        let is_relayed = matches!(self.route, Route::Relayed(_));
        Self { route: if is_relayed { self.route.clone() } else { Route::kept(self.tls()) }, ..self.clone() }
    }

    /// The way from the same node to a broker's listener, which may be secured otherwise than the controllers'.
    pub fn to_broker(&self, endpoint: &Endpoint) -> Self {
        let is_relayed = self.relay.is_some() && !endpoint.is_plain();
        let route = if is_relayed { Route::Relayed(Some(endpoint.clone())) } else { Route::kept(self.tls()) };
        Self { route, ..self.clone() }
    }

    fn tls(&self) -> Option<Tls> {
        if let Route::Kept(connections) = &self.route { connections.tls.clone() } else { None }
    }

    pub fn call<R: Request>(
        &self,
        address: &str,
        version: i16,
        request: &R,
        limit: Duration,
    ) -> Result<R::Response, Error> {
        let failed = |error: &dyn std::fmt::Display| Error::NotReady(format!("{address}: {error}"));
        let mut body = Vec::new();
        let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
        let header = header.with_client_id(Some(self.name.clone().into()));
        header.encode(&mut body, R::header_version(version)).map_err(|error| failed(&error))?;
        request.encode(&mut body, version).map_err(|error| failed(&error))?;

        let answer = match (&self.route, &self.relay) {
            (Route::Relayed(broker), Some(relay)) => relay.call(address, broker.as_ref(), &body, limit)?,
            (Route::Kept(kept), _) => kept.exchange(address, &body, limit).map_err(|error| error.to_string()),
            _ => exchange(address, &body, limit).map_err(|error| error.to_string()),
        };
        let mut answer = Bytes::from(answer.map_err(|error| failed(&error))?);
        ResponseHeader::decode(&mut answer, R::Response::header_version(version)).map_err(|error| failed(&error))?;
        R::Response::decode(&mut answer, version).map_err(|error| failed(&error))
    }

    /// Gives this `answer` to every `DescribeQuorum` on a controller's port, and hangs up on any other request.
    pub fn stand_in(&self, node: &Node, answer: Vec<u8>) -> Result<StandIn, Error> {
        let address = listeners::for_controllers(&node.properties()).map_or_else(|| node.address(), |it| it.1);
        let failed = |cause: &dyn std::fmt::Display| Error::NotReady(format!("cannot listen on {address}: {cause}"));
        if let (Route::Relayed(_), Some(relay)) = (&self.route, &self.relay) {
            relay.listen(&address, &answer)?.map_err(|cause| failed(&cause))?;
            return Ok(StandIn::Relayed(relay.clone()));
        }
        let listener = TcpListener::bind(&address).map_err(|cause| failed(&cause))?;
        listener.set_nonblocking(true).map_err(|cause| failed(&cause))?;
        let desk = Arc::new(Desk { answer, tls: self.tls(), ..Desk::default() });
        let shared = desk.clone();
        let thread = std::thread::spawn(move || {
            while !shared.is_closed.load(Ordering::Relaxed) {
                match listener.accept() {
                    Ok((caller, _)) => drop(shared.receive(caller)),
                    Err(_) => std::thread::sleep(ACCEPT_INTERVAL),
                }
            }
        });
        Ok(StandIn::Direct(desk, Some(thread)))
    }
}

/// Holds a controller's port until it is dropped.
pub(crate) enum StandIn {
    Direct(Arc<Desk>, Option<JoinHandle<()>>),
    Relayed(Arc<Relay>),
}

impl StandIn {
    /// The names of the clients that have asked since the last call.
    pub fn callers(&self) -> Result<Vec<String>, Error> {
        let requests = match self {
            Self::Direct(desk, _) => std::mem::take(&mut *desk.requests.lock()),
            Self::Relayed(relay) => relay.requests()?,
        };
        let name = |request: Vec<u8>| RequestHeader::decode(&mut Bytes::from(request), 1).ok()?.client_id;
        Ok(requests.into_iter().filter_map(name).map(|name| name.to_string()).collect())
    }
}

impl Drop for StandIn {
    fn drop(&mut self) {
        match self {
            Self::Direct(desk, thread) => {
                desk.is_closed.store(true, Ordering::Relaxed);
                drop(thread.take().map(JoinHandle::join));
            }
            Self::Relayed(relay) => relay.stop_listening(),
        }
    }
}

pub(crate) fn connect(address: &str, limit: Duration) -> io::Result<TcpStream> {
    let socket = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let stream = TcpStream::connect_timeout(&socket, limit)?;
    stream.set_read_timeout(Some(limit))?;
    stream.set_write_timeout(Some(limit))?;
    Ok(stream)
}

fn exchange(address: &str, request: &[u8], limit: Duration) -> io::Result<Vec<u8>> {
    let mut stream = connect(address, limit)?;
    write_frame(&mut stream, request)?;
    read_frame(&mut stream, u32::MAX)
}

/// What the threads of a stand-in in this process share with its owner.
#[derive(Default)]
pub(crate) struct Desk {
    answer: Vec<u8>,
    tls: Option<Tls>,
    is_closed: AtomicBool,
    requests: Mutex<Vec<Vec<u8>>>,
}

impl Desk {
    fn receive(self: &Arc<Self>, caller: TcpStream) -> io::Result<()> {
        caller.set_nonblocking(false)?;
        let Some(tls) = self.tls.clone() else {
            caller.set_read_timeout(Some(CALLER_LIMIT))?;
            return self.reply(caller);
        };
        caller.set_read_timeout(Some(SECURED_CALLER_LIMIT))?;
        caller.set_nodelay(true)?;
        if Arc::strong_count(self) < SECURED_CALLERS_MAX {
            let desk = self.clone();
            std::thread::Builder::new().spawn(move || desk.reply(tls.accept_blocking(caller)?))?;
        }
        Ok(())
    }

    fn reply(&self, mut caller: impl Read + Write) -> io::Result<()> {
        let request = read_frame(&mut caller, QUESTION_BYTES_MAX)?;
        let is_question = request.len() >= 8 && request[..2] == DescribeQuorumRequest::KEY.to_be_bytes();
        if is_question && !self.is_closed.load(Ordering::Relaxed) {
            write_frame(&mut caller, &[&request[4..8], &self.answer].concat())?;
            caller.flush()?;
            let mut requests = self.requests.lock();
            requests.truncate(QUESTIONS_KEPT_MAX);
            requests.push(request);
        }
        Ok(())
    }
}

pub(crate) fn write_frame(to: &mut impl Write, body: &[u8]) -> io::Result<()> {
    to.write_all(&[&(body.len() as u32).to_be_bytes()[..], body].concat())
}

pub(crate) fn read_frame(from: &mut impl Read, bytes_max: u32) -> io::Result<Vec<u8>> {
    let (mut length, mut body) = ([0; 4], Vec::new());
    from.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length);
    from.take(length.min(bytes_max).into()).read_to_end(&mut body)?;
    if body.len() == length as usize { Ok(body) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}
