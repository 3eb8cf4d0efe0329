//! Reaching Kafka, as a feed does, and reading the logs that earlier releases kept there.
//!
//! Such a log is a topic with one partition. A position is Kafka's offset plus 1.

mod batches;
mod log;
mod markers;
mod openssl;
mod reader;
mod spec;
mod stopped;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rdkafka::ClientContext;
use rdkafka::client::Client;
use rdkafka::consumer::ConsumerContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use tidewater_host::LogError;

pub(crate) use log::KafkaLog;
pub use spec::{KafkaSpec, explain};
pub use stopped::StoppedTopic;

/// How long one question to a broker may take.
const QUESTION_LIMIT: Duration = Duration::from_secs(2);

/// Speaks to every broker, so that for a second any of them may be asked who leads. It does not wait.
///
/// A leader that is cut off from the rest of Kafka never hears that it has been replaced. The library asks who leads only
/// of the broker that it spoke to last, which is that same one. It believes the answer with the highest epoch, so it is
/// enough to make it ask elsewhere. Listing groups is the one call that it sends to all brokers.
pub fn contact_all_brokers(client: &Client<impl ClientContext>) {
    drop(client.fetch_group_list(Some("tidewater"), Duration::ZERO));
}

/// Keeps the library's running commentary out of the log, but remembers what an operator would need to hear.
#[derive(Clone, Default)]
struct Context {
    refusal: Arc<Mutex<Option<String>>>,
}

impl ClientContext for Context {
    fn log(&self, _: rdkafka::config::RDKafkaLogLevel, facility: &str, message: &str) {
        tracing::debug!("{facility}: {message}");
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if matches!(error.rdkafka_error_code(), Some(RDKafkaErrorCode::Authentication | RDKafkaErrorCode::SSL)) {
            *self.refusal.lock() = Some(reason.into());
        }
    }
}

impl ConsumerContext for Context {}

fn unavailable(error: KafkaError) -> LogError {
    LogError::Unavailable(error.to_string())
}

fn misconfigured(error: KafkaError) -> LogError {
    LogError::Untrustworthy(explain(error))
}
