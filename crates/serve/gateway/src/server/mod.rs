//! Connections: accepting them, how slow they may be, and TLS. [`front`] is the middleware that every request passes.

mod fast_path;
pub mod front;
mod greeting;
mod http1;
mod http2;
mod identity;
mod meter;
mod wire;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::response::Response;
use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpStream};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;

use self::fast_path::FastPath;
use self::greeting::Greeting;
use crate::budget::connections::{Connection, Connections, Peer};
use crate::limits::{HEAD_LIMIT, SEND_STALL_LIMIT};
use crate::security::Security;
use crate::state::GatewayState;

/// The routes that are asked for every call.
pub const SCREENING: &str = "/v1/screen/{id}";
pub const SINGLE_READ: &str = "/v1/subscribers/{id}";
const SCREENING_PREFIX: &str = "/v1/screen/";

/// What answers the requests of all connections.
pub trait Answerer: Send + Sync + 'static {
    /// The request has its [`Peer`] and its [`Connection`] among its extensions.
    fn answer(&self, request: Request) -> BoxFuture<'_, Response>;
}

pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    state: &GatewayState,
    router: Arc<impl Answerer>,
) -> Infallible {
    let (connections, fast_path) = (Connections::default(), Arc::new(FastPath::new(state)));
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok((stream, address)) => (stream, address.ip()),
            Err(error) => {
                // Most likely there are no file descriptors left, and anonymous callers must not keep them.
                tracing::warn!(%error, "cannot accept a connection");
                connections.evict_anonymous();
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            }
        };
        let (connection, tls, router) = (Arc::new(connections.admit(peer)), tls.clone(), router.clone());
        let (security, fast_path) = (state.security().clone(), fast_path.clone());
        tokio::spawn(async move {
            let serving = serve_connection(stream, Peer(peer), connection.clone(), tls, &security, router, &fast_path);
            tokio::select! {
                () = connection.place.counting(serving) => {}
                () = connection.closed() => {}
            }
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    peer: Peer,
    connection: Arc<Connection>,
    tls: Option<TlsAcceptor>,
    security: &Security,
    router: Arc<impl Answerer>,
    fast_path: &FastPath,
) {
    stream.set_nodelay(true).ok();
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(SEND_STALL_LIMIT));
    let mut stream = Box::pin(stream);
    match tls {
        None => http1::serve(stream, peer, connection, router, fast_path).await,
        Some(tls) => {
            let handshake = async {
                // The turn comes after the greeting, or a caller could save up turns and spend them all at once.
                let greeting = Greeting::read(&mut stream).await?;
                security.admit_handshake(peer.0, &connection).await;
                greeting.answer(&tls, stream).await
            };
            let Ok(Ok(stream)) = Box::pin(tokio::time::timeout(HEAD_LIMIT, handshake)).await else { return };
            match stream.get_ref().1.alpn_protocol() {
                Some(b"h2") => Box::pin(http2::serve(stream, peer, connection, router)).await,
                _ => Box::pin(http1::serve(Box::new(stream), peer, connection, router, fast_path)).await,
            }
        }
    }
}
