//! Answers that are too long to hold. One that cannot be finished breaks its connection, so it never looks complete.

use std::io;

use axum::body::Body;
use axum::http::{StatusCode, Version};
use bytes::Bytes;
use futures::stream;
use tokio::sync::mpsc;

use crate::budget::Lease;
use crate::limits::EXPORT_LIFE;
use crate::refusal::Refusal;

/// Where an export's bytes go. It holds the producer to the client's pace.
pub struct BodySender(mpsc::Sender<Option<Bytes>>);

/// Refuses a version of HTTP in which a stream that breaks off looks complete.
pub fn ensure_framed(version: Version) -> Result<(), Refusal> {
    let why = "exports need HTTP/1.1, since in HTTP/1.0 a broken connection looks like the end";
    if version < Version::HTTP_11 { Err(Refusal::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, why)) } else { Ok(()) }
}

/// A body that ends well only if `produce` says that it has. Any other end, even its being dropped, is an error.
pub fn stream<Production>(lease: Lease, produce: impl FnOnce(BodySender) -> Production) -> Body
where
    Production: Future<Output = Result<(), Refusal>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(2);
    let production = produce(BodySender(sender.clone()));
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            () = tokio::time::sleep(EXPORT_LIFE) => tracing::warn!("an export was cut short after {EXPORT_LIFE:?}"),
            outcome = production => match outcome {
                Ok(()) => drop(sender.send(None).await),
                Err(refusal) => tracing::warn!(why = refusal.detail, "an export was cut short"),
            },
        }
        drop(lease);
    });
    Body::from_stream(stream::poll_fn(move |context| {
        receiver.poll_recv(context).map(|sent| match sent {
            Some(bytes_or_end) => bytes_or_end.map(Ok),
            None => Some(Err(io::Error::other("the export could not be finished"))),
        })
    }))
}

impl BodySender {
    /// Waits until there is room for these bytes. It fails if the client has gone.
    pub async fn send(&self, bytes: Bytes) -> Result<(), Refusal> {
        self.0.send(Some(bytes)).await.map_err(|_| Refusal::unavailable("the client has gone"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::{Budgets, Holder};
    use crate::limits::{Resource, TOKEN_REQUEST_RATE};

    #[tokio::test]
    async fn only_a_finished_export_ends_well() {
        for outcome in [Ok(()), Err(Refusal::unavailable("a worker died"))] {
            let finished = outcome.is_ok();
            let lease = Budgets::new(TOKEN_REQUEST_RATE).account(Holder::Everyone).take(Resource::Exports, 1).unwrap();
            let body = stream(lease, async move |sender| {
                sender.send("id\n".into()).await?;
                outcome
            });
            assert_eq!(axum::body::to_bytes(body, usize::MAX).await.is_ok(), finished);
        }
    }
}
