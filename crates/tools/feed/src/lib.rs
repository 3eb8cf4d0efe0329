//! Feeds between a cluster and its users' own Kafka topics: call records in, and alerts out, to a topic or a webhook.
//!
//! A feed is an ordinary client of the gateways. Its place is kept outside it, and moves only once the other side has
//! acknowledged everything before it, so a feed may be killed at any moment.

mod alerts;
mod beginning;
mod calls;
mod dates;
mod dead_end;
mod dead_letters;
mod figures;
mod fingerprint;
mod follower;
mod group;
mod gzip;
mod holes;
mod http;
mod inserts;
mod kafka;
mod ledger;
mod mapping;
mod parallel;
mod prefetch;
mod probe;
mod progress;
mod record_ids;
mod recovery;
mod rereading;
mod retake;
mod sample;
mod schemas;
mod scrutiny;
mod stretches;
mod succession;
mod topic;
mod walker;
mod zstd;

use std::time::{Duration, Instant};

pub use alerts::{AlertFeed, Destination, Watched};
pub use calls::CallFeed;
pub use dates::advice;
pub use figures::Figures;
pub use kafka::Kafka;
pub use mapping::Mapping;
use rdkafka::error::KafkaError;
pub use recovery::{Recovered, recover};
pub use sample::{Sampled, sample};
pub use schemas::Registry;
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
    /// Going on would drop calls. It says what an operator can do.
    #[error("{0}")]
    Stuck(String),
    /// The cluster refused something.
    #[error(transparent)]
    Cluster(#[from] tidewater_client::Error),
}

impl Error {
    /// A feed's requests are well formed, so this is a refusal of what they mean, which no restart mends.
    fn is_unprocessable(&self) -> bool {
        matches!(self, Self::Cluster(tidewater_client::Error::Refused(problem)) if problem.status == 422)
    }

    fn is_over_budget(&self) -> bool {
        matches!(self, Self::Cluster(tidewater_client::Error::Refused(problem)) if problem.status == 422 && problem.detail.contains("gaps"))
    }

    /// The cluster's marks are behind what the feed was closing, so it has gone back or another feed has come between.
    fn is_overtaken(&self) -> bool {
        matches!(self, Self::Cluster(tidewater_client::Error::Refused(problem)) if problem.status == 409 && problem.detail.contains("belongs to a feed"))
    }

    /// A program that alerts need has failed, or an operator has stopped it. It may be switched on again.
    fn is_switched_off(&self) -> bool {
        matches!(self, Self::Cluster(tidewater_client::Error::Refused(problem)) if problem.status == 409 && problem.detail.contains("switched off"))
    }

    fn is_foreign(&self) -> bool {
        matches!(self, Self::Cluster(tidewater_client::Error::Refused(problem)) if problem.status == 403 && problem.detail.contains("another token"))
    }
}

impl From<KafkaError> for Error {
    fn from(error: KafkaError) -> Self {
        match error {
            KafkaError::ClientConfig(..) => Self::Setup(explain(error)),
            other => Self::Kafka(other.to_string()),
        }
    }
}

/// Spaces out the warnings about something that goes on.
#[derive(Default)]
struct Reminder(Option<Instant>);

impl Reminder {
    const EVERY: Duration = Duration::from_secs(10);

    fn is_due(&mut self) -> bool {
        let is_due = self.0.is_none_or(|at| at.elapsed() >= Self::EVERY);
        if is_due {
            self.0 = Some(Instant::now());
        }
        is_due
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
