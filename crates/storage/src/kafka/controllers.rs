//! Where Kafka's controllers are, which only the watchers of `tidewater-kafka` tell. They put it in the name of a setting
//! of the brokers.

use std::time::Duration;

use futures::executor::block_on;
use rdkafka::admin::{AdminClient, AdminOptions, NewPartitions, ResourceSpecifier};
use rdkafka::error::RDKafkaErrorCode::{NotController, RequestTimedOut};
use tidewater_host::LogControllers;

use super::Context;

const ROLL_PREFIX: &str = "tidewater.controllers.";
/// For each of two questions in a row, which must both fit into a probe of the cluster's health.
const LIMIT: Duration = Duration::from_secs(1);

/// Asks a broker, and blocks. `None` if nobody has posted them, or this login may not read that.
pub(super) fn at_work(admin: &AdminClient<Context>, broker: i32, topic: &str) -> Option<LogControllers> {
    let options = AdminOptions::new().request_timeout(Some(LIMIT));
    let silent = Some(LogControllers { zones: Vec::new(), required: 1 });
    let Ok(answers) = block_on(admin.describe_configs([&ResourceSpecifier::Broker(broker)], &options)) else {
        return silent;
    };
    let mut names = answers.iter().flatten().flat_map(|settings| &settings.entries).map(|entry| &entry.name);
    let (required, zones) = names.find_map(|name| serde_json::from_str(name.strip_prefix(ROLL_PREFIX)?).ok())?;

    // Without an active controller nobody corrects the roll. Only such a one refuses a topic the partition that it has.
    let options = options.validate_only(true).broker_id(broker);
    let answers = block_on(admin.create_partitions([&NewPartitions::new(topic, 1)], &options)).unwrap_or_default();
    let is_active = answers.iter().any(|answer| !matches!(answer, Err((_, NotController | RequestTimedOut))));
    if is_active { Some(LogControllers { zones, required }) } else { silent }
}
