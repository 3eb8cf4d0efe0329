//! Answers that are too long to hold. One that cannot be finished breaks its connection, so it never looks complete.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{StatusCode, Version};
use bytes::Bytes;
use futures::stream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::limits::EXPORTS_MAX;
use crate::refusal::Refusal;

/// The exports that a gateway has room for.
pub struct Slots(Arc<Semaphore>);

/// Room for one export.
pub struct Slot(OwnedSemaphorePermit);

/// Where an export's bytes go. It holds the producer to the client's pace.
pub struct Outlet(mpsc::Sender<Option<Bytes>>);

pub fn ensure_framed(version: Version) -> Result<(), Refusal> {
    let why = "exports need HTTP/1.1, since in HTTP/1.0 a broken connection looks like the end";
    if version < Version::HTTP_11 { Err(Refusal::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, why)) } else { Ok(()) }
}

impl Default for Slots {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(EXPORTS_MAX)))
    }
}

impl Slots {
    pub fn take(&self) -> Result<Slot, Refusal> {
        let permit = self.0.clone().try_acquire_owned();
        permit.map(Slot).map_err(|_| Refusal::busy(format!("this gateway is serving {EXPORTS_MAX} exports")))
    }
}

impl Slot {
    /// A body that ends well only if `produce` says that it has. Any other end, even its being dropped, is an error.
    pub fn stream<Production>(self, produce: impl FnOnce(Outlet) -> Production) -> Body
    where
        Production: Future<Output = Result<(), Refusal>> + Send + 'static,
    {
        let (sender, mut receiver) = mpsc::channel(2);
        let production = produce(Outlet(sender.clone()));
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                outcome = production => match outcome {
                    Ok(()) => drop(sender.send(None).await),
                    Err(refusal) => tracing::warn!(why = refusal.detail, "an export was cut short"),
                },
            }
            drop(self.0);
        });
        Body::from_stream(stream::poll_fn(move |context| {
            receiver.poll_recv(context).map(|sent| match sent {
                Some(bytes_or_end) => bytes_or_end.map(Ok),
                None => Some(Err(io::Error::other("the export could not be finished"))),
            })
        }))
    }
}

impl Outlet {
    pub async fn send(&self, bytes: Bytes) -> Result<(), Refusal> {
        self.0.send(Some(bytes)).await.map_err(|_| Refusal::unavailable("the client has gone"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_finished_export_ends_well() {
        for outcome in [Ok(()), Err(Refusal::unavailable("a worker died"))] {
            let finished = outcome.is_ok();
            let body = Slots::default().take().unwrap().stream(async move |outlet| {
                outlet.send("id\n".into()).await?;
                outcome
            });
            assert_eq!(axum::body::to_bytes(body, usize::MAX).await.is_ok(), finished);
        }
    }
}
