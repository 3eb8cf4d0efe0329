//! Makes Tidewater's topics, and refuses any that could lose an acknowledged record.

use std::time::{Duration, Instant};

use futures::executor::block_on;
use rdkafka::admin::{AdminClient, ConfigResource, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::metadata::MetadataPartition;
use tidewater_host::LogError;

use super::failover::contact_all_brokers;
use super::spec::BATCH_BYTES_MAX;
use super::{Context, KafkaSpec, QUESTION_LIMIT, admin_options, misconfigured, unavailable};

const LOGS: [&str; 2] = ["updates", "control"];
/// Three must have a record before it is acknowledged. The fourth lets writes go on while one is down.
const REPLICAS: usize = 4;
pub(super) const IN_SYNC_MIN: usize = 3;
/// Nothing reads a record's timestamp, and Kafka refuses a writer's own if its clock is an hour fast. No promise rests
/// on this setting, so a topic without it is not refused.
const BROKERS_TIMESTAMPS: (&str, &str) = ("message.timestamp.type", "LogAppendTime");

enum Need {
    Exactly(&'static str),
    AtLeast(usize),
}

/// Each setting, the value that it needs, and what would happen without.
const SETTINGS: [(&str, Need, &str); 7] = [
    ("min.insync.replicas", Need::AtLeast(IN_SYNC_MIN), "a record could be acknowledged with fewer than three copies"),
    ("flush.messages", Need::Exactly("1"), "a power cut could lose acknowledged records"),
    ("unclean.leader.election.enable", Need::Exactly("false"), "a replica that is behind could erase the others"),
    ("retention.ms", Need::Exactly("-1"), "Kafka would delete old records"),
    ("retention.bytes", Need::Exactly("-1"), "Kafka would delete old records"),
    ("cleanup.policy", Need::Exactly("delete"), "Kafka would compact the log"),
    ("max.message.bytes", Need::AtLeast(BATCH_BYTES_MAX), "large batches would be refused"),
];

impl Need {
    fn value(&self) -> String {
        match self {
            Self::Exactly(value) => (*value).into(),
            Self::AtLeast(least) => least.to_string(),
        }
    }

    fn is_met_by(&self, found: &str) -> bool {
        match self {
            Self::Exactly(value) => found == *value,
            Self::AtLeast(least) => found.parse().is_ok_and(|found: usize| found >= *least),
        }
    }
}

pub(super) fn prepare(spec: &KafkaSpec, patience: Duration) -> Result<(), LogError> {
    let started = Instant::now();
    let admin = spec.client_config().create_with_context(Context::default()).map_err(misconfigured)?;
    let topics = Topics { admin, names: LOGS.map(|log| spec.topic(log)) };
    loop {
        match topics.prepare() {
            Err(LogError::Unavailable(reason)) if started.elapsed() > patience => {
                return Err(LogError::Unavailable(format!("{spec}: {}", refusal(spec).unwrap_or(reason))));
            }
            Err(LogError::Unavailable(_)) => {
                contact_all_brokers(topics.admin.inner());
                std::thread::sleep(Duration::from_millis(100));
            }
            outcome => return outcome,
        }
    }
}

/// Why the brokers turn us away, if they do. Calls just time out then, and only a client that is polled hears why.
fn refusal(spec: &KafkaSpec) -> Option<String> {
    let client: BaseConsumer<_> = spec.client_config().create_with_context(Context::default()).ok()?;
    client.fetch_metadata(None, QUESTION_LIMIT).err()?;
    while client.poll(Duration::from_millis(10)).is_some() {}
    client.context().refusal.lock().take()
}

struct Topics {
    admin: AdminClient<Context>,
    names: [String; 2],
}

impl Topics {
    fn prepare(&self) -> Result<(), LogError> {
        for name in &self.names {
            let metadata = self.admin.inner().fetch_metadata(Some(name), QUESTION_LIMIT).map_err(unavailable)?;
            let topic = metadata.topics().first().ok_or_else(|| LogError::Unavailable(format!("no word of {name}")))?;
            match topic.error().map(RDKafkaErrorCode::from) {
                None => self.check(name, topic.partitions())?,
                Some(RDKafkaErrorCode::UnknownTopicOrPartition) => return self.create(name),
                Some(code) => return Err(LogError::Unavailable(format!("{name}: {code}"))),
            }
        }
        Ok(())
    }

    /// Always fails, so that the topic is checked like any other on the next try.
    fn create(&self, name: &str) -> Result<(), LogError> {
        let in_use = |other: &&String| {
            *other != name
                && self.admin.inner().fetch_watermarks(other, 0, QUESTION_LIMIT).is_ok_and(|(_, end)| end > 0)
        };
        if let Some(other) = self.names.iter().find(in_use) {
            return Err(LogError::Unavailable(format!("the topic {name} is missing, though {other} has records")));
        }
        let values = SETTINGS.map(|(key, need, _)| (key, need.value()));
        let topic = NewTopic::new(name, 1, TopicReplication::Fixed(REPLICAS as i32));
        let topic = topic.set(BROKERS_TIMESTAMPS.0, BROKERS_TIMESTAMPS.1);
        let topic = values.iter().fold(topic, |topic, (key, value)| topic.set(key, value));
        let results = block_on(self.admin.create_topics([&topic], &admin_options())).map_err(unavailable)?;
        Err(after_creation(name, results.into_iter().find_map(Result::err).map(|(_, code)| code)))
    }

    fn check(&self, name: &str, partitions: &[MetadataPartition]) -> Result<(), LogError> {
        let refuse = |problem: String| Err(LogError::Untrustworthy(format!("the topic {name} has {problem}")));
        let [partition] = partitions else {
            return refuse(format!("{} partitions, and needs 1 so that updates have one order", partitions.len()));
        };
        let replicas = partition.replicas().len();
        if replicas < REPLICAS {
            return refuse(format!("replication.factor={replicas}, and needs {REPLICAS} to go on when a broker fails"));
        }
        check_settings(name, block_on(ask_for_settings(&self.admin, name, None))?.as_ref())
    }
}

/// Why a topic cannot be used just after it was asked for. Waiting would not change a service's policy.
fn after_creation(name: &str, refusal: Option<RDKafkaErrorCode>) -> LogError {
    LogError::Unavailable(match refusal {
        None | Some(RDKafkaErrorCode::TopicAlreadyExists) => format!("{name} is new and not yet ready"),
        Some(RDKafkaErrorCode::InvalidReplicationFactor) => format!("{name} needs {REPLICAS} live brokers"),
        Some(code @ (RDKafkaErrorCode::PolicyViolation | RDKafkaErrorCode::InvalidConfig)) => {
            let settings = SETTINGS.map(|(key, need, _)| format!("{key}={}", need.value())).join(", ");
            return LogError::Untrustworthy(format!(
                "this Kafka cannot hold the logs, as it refuses a topic with {REPLICAS} replicas and {settings}: {code}. \
                 Use one that allows those, such as `tidewater kafka node`; feeds can still use this one"
            ));
        }
        Some(code) => format!("cannot create {name}: {}", KafkaError::AdminOp(code)),
    })
}

/// Asks this broker, or else any.
pub(super) async fn ask_for_settings(
    admin: &AdminClient<Context>,
    name: &str,
    broker: Option<i32>,
) -> Result<Option<ConfigResource>, LogError> {
    let options = admin_options().broker_id(broker);
    let answer = admin.describe_configs([&ResourceSpecifier::Topic(name)], &options).await;
    Ok(answer.map_err(unavailable)?.into_iter().flatten().next())
}

/// Fails as untrustworthy if the topic has a setting with which it could lose records.
pub(super) fn check_settings(name: &str, config: Option<&ConfigResource>) -> Result<(), LogError> {
    for (key, need, harm) in SETTINGS {
        // A broker that has not yet heard of the topic, or may not tell us, lists nothing.
        let found = config.and_then(|config| config.get(key)?.value.as_deref());
        let found = found.ok_or_else(|| LogError::Unavailable(format!("cannot read {key} of {name}")))?;
        if !need.is_met_by(found) {
            let problem = format!("{key}={found}, so {harm}; set it to {}", need.value());
            return Err(LogError::Untrustworthy(format!("the topic {name} has {problem}")));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_by_policy_is_final_and_names_what_the_logs_need() {
        let by_policy = after_creation("updates", Some(RDKafkaErrorCode::PolicyViolation));
        assert!(matches!(by_policy, LogError::Untrustworthy(words) if words.contains("flush.messages=1")));
        let short_of_brokers = after_creation("updates", Some(RDKafkaErrorCode::InvalidReplicationFactor));
        assert!(matches!(short_of_brokers, LogError::Unavailable(_)));
    }
}
