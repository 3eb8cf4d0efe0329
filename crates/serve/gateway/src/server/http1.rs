//! HTTP/1.1, by hyper. A connection that brings one screening after another is lent to the [fast path](super::fast_path).

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use axum::body::Body;
use axum::extract::Request;
use bytes::{Buf, BytesMut};
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Answerer;
use super::fast_path::{FastPath, Pass, Streak};
use super::wire::{Transport, Wire};
use crate::budget::connections::{Connection, Peer};
use crate::limits::{HEAD_BYTES_MAX, HEAD_LIMIT};

pub async fn serve(
    stream: impl Transport,
    peer: Peer,
    connection: Arc<Connection>,
    router: Arc<impl Answerer>,
    fast_path: &FastPath,
) {
    let mut wire = Wire { stream, unread: BytesMut::new() };
    while let Some(pass) = serve_until_streak(&mut wire, peer, &connection, &*router).await
        && let Some(returned) = fast_path.serve(wire, pass).await
    {
        wire = returned;
    }
}

/// Returns when the connection has ended, or between two requests, with everything sent and nothing lost of what has come.
async fn serve_until_streak(
    wire: &mut Wire<impl Transport>,
    peer: Peer,
    connection: &Arc<Connection>,
    router: &impl Answerer,
) -> Option<Pass> {
    let (streak, is_flushed) = (&Mutex::new(Streak::default()), &AtomicBool::new(false));
    let service = service_fn(|mut request: Request<Incoming>| {
        streak.lock().note_request(&request);
        request.extensions_mut().insert(peer);
        request.extensions_mut().insert(connection.clone());
        router.answer(request.map(Body::new)).map(|mut response| {
            streak.lock().note_answer(&mut response);
            Ok::<_, Infallible>(response)
        })
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_LIMIT).max_buf_size(HEAD_BYTES_MAX).title_case_headers(true);
    let mut serving = http.serve_connection(TokioIo::new(Observed { wire, is_flushed }), service);
    let polling = poll_fn(|context| match serving.poll_unpin(context) {
        Poll::Ready(outcome) => Poll::Ready(outcome.map(|()| None)),
        Poll::Pending if is_flushed.load(Relaxed) => {
            streak.lock().take_pass().map_or(Poll::Pending, |pass| Poll::Ready(Ok(Some(pass))))
        }
        Poll::Pending => Poll::Pending,
    });
    let pass = polling.await.inspect_err(|error| tracing::debug!(%error, "a connection ended badly")).ok()??;
    let parts = serving.into_parts();
    let wire = parts.io.into_inner().wire;
    wire.unread = BytesMut::from(&[&parts.read_buf[..], &wire.unread[..]].concat()[..]);
    Some(pass)
}

/// A wire as hyper sees it. hyper flushes it only once its own buffer is empty, and tries to before it waits for anything.
struct Observed<'a, Stream> {
    wire: &'a mut Wire<Stream>,
    /// Whether nothing has been written since the last flush ended.
    is_flushed: &'a AtomicBool,
}

impl<Stream: Transport> Observed<'_, Stream> {
    fn for_writing(&mut self) -> Pin<&mut Stream> {
        self.is_flushed.store(false, Relaxed);
        Pin::new(&mut self.wire.stream)
    }
}

impl<Stream: Transport> AsyncRead for Observed<'_, Stream> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Wire { stream, unread } = &mut *self.get_mut().wire;
        if unread.is_empty() {
            return Pin::new(stream).poll_read(context, buffer);
        }
        let count = unread.len().min(buffer.remaining());
        buffer.put_slice(&unread[..count]);
        unread.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl<Stream: Transport> AsyncWrite for Observed<'_, Stream> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.for_writing().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.for_writing().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.wire.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let outcome = self.for_writing().poll_flush(context);
        self.is_flushed.store(outcome.is_ready(), Relaxed);
        outcome
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.for_writing().poll_shutdown(context)
    }
}
