//! HTTP/2, by which a browser's tabs or a proxy's callers share one connection.
//!
//! Every budget that binds a connection binds a stream too, since each is given a [`Connection`] of its own. So streams
//! count against their token's share, strangers' are evicted, and a revoked token's are broken off while the others go on.

use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::header::HOST;
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use hyper::body::Incoming;
use hyper::rt::Executor;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Answerer;
use crate::budget::connections::{Connection, Peer};
use crate::limits::{
    HEAD_LIMIT, HTTP2_CLOSING_LIMIT, HTTP2_HEAD_BYTES_MAX, HTTP2_STREAMS_MAX, SEND_STALL_LIMIT, SMALL_ANSWER_BYTES_MAX,
};

tokio::task_local! {
    /// The stream that this task serves.
    static STREAM: Arc<Stream>;
}

struct Stream {
    connection: Arc<Connection>,
    /// Since when a part of its answer has waited for the client to make room.
    stalled_since: Mutex<Option<Instant>>,
    /// It has a receiver for as long as a small answer has not been sent.
    unsent: watch::Sender<()>,
}

/// A small answer. hyper is done with its stream once the client has room for the first byte, and then only the number of
/// streams bounds it. So the stream goes on counting until this is dropped.
struct Unsent {
    bytes: Bytes,
    _held: watch::Receiver<()>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Gives each stream a task, and ends that when the stream is to be closed.
#[derive(Clone)]
struct Streams {
    connection: Arc<Connection>,
    open: watch::Sender<usize>,
}

pub async fn serve(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    peer: Peer,
    connection: Arc<Connection>,
    router: Arc<impl Answerer>,
) {
    let (open, mut count) = watch::channel(0);
    let mut http = http2::Builder::new(Streams { connection, open });
    http.timer(TokioTimer::new()).max_concurrent_streams(HTTP2_STREAMS_MAX).max_header_list_size(HTTP2_HEAD_BYTES_MAX);
    let service = service_fn(move |request| answer(Arc::clone(&router), peer, request));
    let mut serving = std::pin::pin!(http.serve_connection(TokioIo::new(socket), service));
    let idling = async { while timeout(HEAD_LIMIT, count.changed()).await.is_ok() || *count.borrow() > 0 {} };
    let outcome = tokio::select! {
        outcome = &mut serving => outcome,
        () = idling => {
            // A request that is on its way is either answered, or known to its sender not to have been taken.
            serving.as_mut().graceful_shutdown();
            timeout(HEAD_LIMIT, serving).await.unwrap_or(Ok(()))
        }
    };
    if let Err(error) = outcome {
        tracing::debug!(%error, "a connection ended badly");
    }
}

async fn answer(
    router: Arc<impl Answerer>,
    peer: Peer,
    mut request: Request<Incoming>,
) -> Result<Response, axum::Error> {
    let stream = STREAM.with(Arc::clone);
    // A gateway without tokens answers only to its own name, which HTTP/2 gives apart from the headers.
    if let Some(host) = request.uri().authority().and_then(|authority| authority.as_str().parse().ok()) {
        request.headers_mut().insert(HOST, host);
    }
    request.extensions_mut().insert(peer);
    request.extensions_mut().insert(Arc::clone(&stream.connection));
    let (head, body) = router.answer(request.map(Body::new)).await.into_parts();
    Ok(Response::from_parts(head, stream.watch(body).await?))
}

impl Stream {
    /// The next part of a body is asked for only when the last has been sent, so the time in between is the client's.
    async fn watch(self: Arc<Self>, body: Body) -> Result<Body, axum::Error> {
        *self.stalled_since.lock() = Some(Instant::now());
        match body.size_hint().exact() {
            Some(1..=SMALL_ANSWER_BYTES_MAX) => {
                let bytes = to_bytes(body, usize::MAX).await?;
                return Ok(Bytes::from_owner(Unsent { bytes, _held: self.unsent.subscribe() }).into());
            }
            Some(_) => return Ok(body),
            None => {}
        }
        let mut parts = body.into_data_stream();
        Ok(Body::from_stream(stream::poll_fn(move |context| {
            let part = parts.poll_next_unpin(context);
            *self.stalled_since.lock() = part.is_ready().then(Instant::now);
            part
        })))
    }

    /// Runs hyper's work on it, and waits until its answer has been sent, unless it is to be closed first.
    async fn serve(self: &Arc<Self>, work: impl Future<Output = ()>) {
        let sending = async {
            self.connection.place.counting(STREAM.scope(Arc::clone(self), work)).await;
            self.unsent.closed().await;
        };
        tokio::select! {
            biased;
            () = self.connection.closed() => {}
            () = sending => return,
            () = self.stalled() => {}
        }
        // Dropping the work has reset the stream, unless hyper was done with it.
        if timeout(HTTP2_CLOSING_LIMIT, self.unsent.closed()).await.is_err() {
            self.connection.close();
        }
    }

    async fn stalled(&self) {
        while self.stalled_since.lock().is_none_or(|since| since.elapsed() < SEND_STALL_LIMIT) {
            sleep(SEND_STALL_LIMIT / 4).await;
        }
    }
}

impl<Work: Future<Output = ()> + Send + 'static> Executor<Work> for Streams {
    fn execute(&self, work: Work) {
        let (connection, (stalled_since, unsent)) = (Arc::new(self.connection.open_stream()), Default::default());
        let (stream, open) = (Arc::new(Stream { connection, stalled_since, unsent }), self.open.clone());
        open.send_modify(|count| *count += 1);
        tokio::spawn(async move {
            stream.serve(work).await;
            open.send_modify(|count| *count -= 1);
        });
    }
}
