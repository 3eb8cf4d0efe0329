//! Where Kafka's controllers are, which only the watchers of `tidewater-kafka` tell. They put it in the name of a setting
//! of the brokers.

use std::time::{Duration, Instant};

use futures::executor::block_on;
use parking_lot::Mutex;
use rdkafka::admin::{AdminClient, AdminOptions, NewPartitions, ResourceSpecifier};
use rdkafka::error::RDKafkaErrorCode::{NotController, RequestTimedOut};
use tidewater_host::LogControllers;

use super::Context;

const ROLL_PREFIX: &str = "tidewater.controllers.";
/// For each of two questions in a row, which must both fit into a probe of the cluster's health.
const LIMIT: Duration = Duration::from_secs(1);
/// A controller that is only busy answers again sooner.
const SILENCE_LIMIT: Duration = Duration::from_secs(20);

/// One process's questions about the controllers.
#[derive(Default)]
pub(super) struct Controllers {
    /// Since when no active one has answered, though a broker has.
    silent_since: Mutex<Option<Instant>>,
}

impl Controllers {
    /// Asks a broker, and blocks. `None` if nobody has posted them, this login may not read that, or an answer is late.
    pub fn at_work(&self, admin: &AdminClient<Context>, broker: i32, topic: &str) -> Option<LogControllers> {
        let options = AdminOptions::new().request_timeout(Some(LIMIT));
        let Ok(answers) = block_on(admin.describe_configs([&ResourceSpecifier::Broker(broker)], &options)) else {
            // The last question for the controllers may still be holding the connection up.
            return self.none_if_long_silent();
        };
        let mut names = answers.iter().flatten().flat_map(|settings| &settings.entries).map(|entry| &entry.name);
        let (required, zones) = names.find_map(|name| serde_json::from_str(name.strip_prefix(ROLL_PREFIX)?).ok())?;

        // Without an active controller nobody corrects the roll. Only such a one refuses a topic the partition that it has.
        let options = options.validate_only(true).broker_id(broker);
        let answers = block_on(admin.create_partitions([&NewPartitions::new(topic, 1)], &options)).unwrap_or_default();
        if answers.iter().any(|answer| !matches!(answer, Err((_, NotController | RequestTimedOut)))) {
            *self.silent_since.lock() = None;
            return Some(LogControllers { zones, required });
        }
        self.silent_since.lock().get_or_insert_with(Instant::now);
        self.none_if_long_silent()
    }

    fn none_if_long_silent(&self) -> Option<LogControllers> {
        let since = (*self.silent_since.lock())?;
        (since.elapsed() > SILENCE_LIMIT).then(|| LogControllers { zones: Vec::new(), required: 1 })
    }
}

#[cfg(test)]
mod tests {
    use rdkafka::mocking::MockCluster;

    use super::*;
    use crate::KafkaSpec;

    #[test]
    fn a_slow_broker_tells_nothing_of_the_controllers() {
        let kafka = MockCluster::new(1).unwrap();
        kafka.broker_round_trip_time(1, 2 * LIMIT).unwrap();
        let spec: KafkaSpec = format!("kafka://{}", kafka.bootstrap_servers()).parse().unwrap();
        let admin = spec.client_config().create_with_context(Context::default()).unwrap();
        assert!(Controllers::default().at_work(&admin, 1, "log").is_none());
    }
}
