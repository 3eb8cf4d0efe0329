//! An answer that breaks off when its token is revoked, whichever route it comes from.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use hyper::body::{Frame, SizeHint};
use tokio::sync::SetOnce;

pub fn until_revoked(body: Body, revoked: Arc<SetOnce<()>>) -> Body {
    Body::new(Revocable { body, revocation: async move { *revoked.wait().await }.boxed().fuse() })
}

struct Revocable {
    body: Body,
    revocation: Fuse<BoxFuture<'static, ()>>,
}

impl HttpBody for Revocable {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.revocation.is_terminated() || self.revocation.poll_unpin(context).is_ready() {
            // An error breaks the connection, so that what was sent never looks complete.
            return Poll::Ready(Some(Err(axum::Error::new("the token has been revoked"))));
        }
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
