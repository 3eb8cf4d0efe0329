//! Background work that ends with its owner.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{AbortHandle, Either, abortable, select};

use crate::Runtime;

/// How long to wait before trying a log or a store again.
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A background task, which is stopped when this is dropped. That is how nothing of an epoch outlives it.
#[derive(Debug)]
pub struct Task(AbortHandle);

impl Task {
    /// Starts `work` on the runtime.
    pub fn spawn(runtime: &dyn Runtime, work: impl Future<Output = ()> + Send + 'static) -> Self {
        let (work, handle) = abortable(work);
        runtime.spawn(work.map(drop).boxed());
        Self(handle)
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The output of whichever finishes first, and of `first` if both have.
pub async fn race<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> T {
    match select(std::pin::pin!(first), std::pin::pin!(second)).await {
        Either::Left((output, _)) | Either::Right((output, _)) => output,
    }
}
