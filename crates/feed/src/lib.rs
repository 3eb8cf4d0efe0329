//! Feeds between a cluster and its users' own Kafka topics: call records in, and alerts out.
//!
//! A feed is an ordinary client of the gateways. Its place is kept outside it, and moves only once the other side has
//! acknowledged everything before it, so a feed may be killed at any moment.

mod alerts;
mod calls;
mod dead_letters;
mod kafka;
mod mapping;
mod progress;

pub use alerts::AlertFeed;
pub use calls::CallFeed;
pub use kafka::Kafka;
pub use mapping::{Encoding, Mapping, TimeUnit};
use rdkafka::error::KafkaError;
use tidewater_storage::kafka::explain;

/// Why a feed has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It was set up wrongly.
    #[error("{0}")]
    Setup(String),
    /// Kafka refused something.
    #[error("Kafka: {0}")]
    Kafka(String),
    /// The cluster refused something.
    #[error(transparent)]
    Cluster(#[from] tidewater_client::Error),
}

impl From<KafkaError> for Error {
    fn from(error: KafkaError) -> Self {
        match error {
            KafkaError::ClientConfig(..) => Self::Setup(explain(error)),
            other => Self::Kafka(other.to_string()),
        }
    }
}

/// A feed has nothing better to do than to wait out an outage, but it says so now and then.
async fn persist<T, Attempt: Future<Output = Result<T, tidewater_client::Error>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T, tidewater_client::Error> {
    loop {
        match attempt().await {
            Err(error) if error.is_temporary() => tracing::warn!("waiting for the cluster: {error}"),
            outcome => return outcome,
        }
    }
}
