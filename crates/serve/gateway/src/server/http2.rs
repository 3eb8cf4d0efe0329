//! HTTP/2, by which a browser's tabs or a proxy's callers share one connection.
//!
//! Every budget that binds a connection binds a stream too, since each is given a [`Connection`] of its own. So streams
//! count against their token's share, strangers' are evicted, and a revoked token's are broken off while the others go on.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::HOST;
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
use crate::limits::{HEAD_LIMIT, HTTP2_HEAD_BYTES_MAX, HTTP2_STREAMS_MAX, SEND_STALL_LIMIT};

tokio::task_local! {
    /// The stream that this task serves.
    static STREAM: Arc<Stream>;
}

struct Stream {
    connection: Arc<Connection>,
    /// Since when a part of its answer has waited for the client to make room.
    stalled_since: Mutex<Option<Instant>>,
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
) -> Result<axum::response::Response, Infallible> {
    let stream = STREAM.with(Arc::clone);
    // A gateway without tokens answers only to its own name, which HTTP/2 gives apart from the headers.
    if let Some(host) = request.uri().authority().and_then(|authority| authority.as_str().parse().ok()) {
        request.headers_mut().insert(HOST, host);
    }
    request.extensions_mut().insert(peer);
    request.extensions_mut().insert(Arc::clone(&stream.connection));
    let response = router.answer(request.map(Body::new)).await;
    Ok(response.map(|body| stream.watch(body)))
}

impl Stream {
    /// The next part of a body is asked for only when the last has been sent, so the time in between is the client's.
    fn watch(self: Arc<Self>, body: Body) -> Body {
        *self.stalled_since.lock() = Some(Instant::now());
        if body.size_hint().exact().is_some() {
            return body;
        }
        let mut parts = body.into_data_stream();
        Body::from_stream(stream::poll_fn(move |context| {
            let part = parts.poll_next_unpin(context);
            *self.stalled_since.lock() = part.is_ready().then(Instant::now);
            part
        }))
    }

    async fn stalled(&self) {
        while self.stalled_since.lock().is_none_or(|since| since.elapsed() < SEND_STALL_LIMIT) {
            sleep(SEND_STALL_LIMIT / 4).await;
        }
    }
}

impl<Work: Future<Output = ()> + Send + 'static> Executor<Work> for Streams {
    fn execute(&self, work: Work) {
        let stream =
            Arc::new(Stream { connection: Arc::new(self.connection.open_stream()), stalled_since: Mutex::default() });
        let open = self.open.clone();
        open.send_modify(|count| *count += 1);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = stream.connection.closed() => {}
                () = STREAM.scope(Arc::clone(&stream), work) => {}
                () = stream.stalled() => {}
            }
            open.send_modify(|count| *count -= 1);
        });
    }
}
