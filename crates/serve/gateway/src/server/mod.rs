//! Connections: accepting them, how slow they may be, and TLS. [`front`] is the middleware that every request passes.

pub mod front;
mod greeting;
mod http2;
mod identity;
mod meter;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;

use self::greeting::Greeting;
use crate::budget::connections::{Connection, Connections, Peer};
use crate::limits::{HEAD_BYTES_MAX, HEAD_LIMIT, SEND_STALL_LIMIT};
use crate::security::Security;

/// The routes that are asked for every call.
pub const SCREENING: &str = "/v1/screen/{id}";
pub const SINGLE_READ: &str = "/v1/subscribers/{id}";

/// What answers the requests of all connections.
pub trait Answerer: Send + Sync + 'static {
    /// The request has its [`Peer`] and its [`Connection`] among its extensions.
    fn answer(&self, request: Request) -> BoxFuture<'_, Response>;
}

pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    security: &Arc<Security>,
    router: Arc<impl Answerer>,
) -> Infallible {
    let connections = Connections::default();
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
        let security = security.clone();
        tokio::spawn(async move {
            let serving = serve_connection(stream, Peer(peer), connection.clone(), tls, &security, router);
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
) {
    stream.set_nodelay(true).ok();
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(SEND_STALL_LIMIT));
    let mut stream = Box::pin(stream);
    match tls {
        None => serve_http(stream, peer, connection, router).await,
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
                _ => Box::pin(serve_http(stream, peer, connection, router)).await,
            }
        }
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: Peer,
    connection: Arc<Connection>,
    router: Arc<impl Answerer>,
) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_LIMIT).max_buf_size(HEAD_BYTES_MAX).title_case_headers(true);
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(peer);
        request.extensions_mut().insert(connection.clone());
        router.answer(request.map(Body::new)).map(Ok::<_, Infallible>)
    });
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "a connection ended badly");
    }
}
