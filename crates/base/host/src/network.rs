//! Messages and calls between nodes.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

/// Where a node listens, as `host:port`.
pub type Address = Arc<str>;

/// A call that got no answer. It may have been carried out all the same.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no answer from {address}: {reason}")]
#[allow(missing_docs)]
pub struct Unreachable {
    pub address: Address,
    pub reason: String,
}

/// The sending side of a node. It may be used from any thread.
#[async_trait]
pub trait Network: Send + Sync {
    /// Queues a message and returns at once. Messages to one address may be lost when a connection breaks, but those
    /// that arrive do so in the order sent.
    fn send(&self, to: &Address, message: Bytes);

    /// The same, except that the receiver may sleep on until [`wake`](Self::wake) is called for it.
    fn send_without_waking(&self, to: &Address, message: Bytes) {
        self.send(to, message);
    }

    /// Wakes a receiver if all the messages that it awaits have come, whoever sent the last.
    fn wake(&self, _receiver: &Address) {}

    /// Asks and waits for the answer; a frozen peer makes that wait endless, so callers set their own limit by dropping
    /// the future. Calls do not queue behind messages or behind each other's answers being worked out.
    async fn call(&self, to: &Address, request: Bytes) -> Result<Bytes, Unreachable>;
}

/// The receiving side of a node.
///
/// ```
/// # use bytes::Bytes;
/// # use futures::FutureExt;
/// # use tidewater_host::Service;
/// struct Echo;
///
/// #[async_trait::async_trait]
/// impl Service for Echo {
///     fn receive(&self, _: Bytes) {}
///
///     async fn answer(&self, request: Bytes) -> Bytes {
///         request
///     }
/// }
///
/// assert_eq!(Echo.answer("hello".into()).now_or_never().unwrap(), "hello");
/// ```
#[async_trait]
pub trait Service: Send + Sync {
    /// Takes a message from [`Network::send`]. It never blocks.
    fn receive(&self, message: Bytes);

    /// How many more messages must come before any of them is of use, or 0 if nothing waits for one. A network may put
    /// off delivering until there are so many.
    fn messages_awaited(&self) -> usize {
        1
    }

    /// Answers a [`Network::call`]. It may wait for seconds, but never blocks its thread. If the caller gives up,
    /// the future may be dropped wherever it waits.
    async fn answer(&self, request: Bytes) -> Bytes;
}
