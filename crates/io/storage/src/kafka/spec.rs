//! Which Kafka, and how its clients are set up.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use rdkafka::ClientConfig;
use rdkafka::error::KafkaError;

use crate::OpenError;

/// An empty value stands for the library's default.
const SASL_MECHANISMS: [&str; 6] = ["", "GSSAPI", "PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512", "OAUTHBEARER"];

/// A frozen broker keeps its connections open. With the library's defaults, a client waits a minute for it.
const EVERY_CLIENT: &[(&str, &str)] = &[
    ("client.id", "tidewater"),
    ("allow.auto.create.topics", "false"),
    ("enable.metrics.push", "false"),
    ("socket.nagle.disable", "true"),
    ("socket.timeout.ms", "1500"),
    ("socket.connection.setup.timeout.ms", "1000"),
    ("api.version.request.timeout.ms", "1000"),
    ("topic.metadata.refresh.interval.ms", "500"),
    // Left alone, this would be three of those intervals, and one slow answer would empty the cache.
    ("metadata.max.age.ms", "60000"),
    ("retry.backoff.ms", "20"),
    ("retry.backoff.max.ms", "200"),
    ("reconnect.backoff.ms", "20"),
    ("reconnect.backoff.max.ms", "500"),
];

const PRODUCER_FIXED: &[(&str, &str)] = &[("acks", "all"), ("enable.idempotence", "true")];

/// The library's other names for settings. It also takes any setting of a topic with `topic.` before its name.
const ALIASES: &[(&str, &str)] = &[
    ("request.required.acks", "acks"),
    ("max.in.flight.requests.per.connection", "max.in.flight"),
    ("delivery.timeout.ms", "message.timeout.ms"),
    ("message.send.max.retries", "retries"),
    ("auto.commit.enable", "enable.auto.commit"),
    ("metadata.broker.list", "bootstrap.servers"),
];

const CONSUMER: &[(&str, &str)] = &[
    // The library wants a group, though a reader that is assigned its partition never joins one.
    ("group.id", "tidewater"),
    // A waiting fetch is answered as soon as there is a record, so this adds no delay.
    ("fetch.wait.max.ms", "250"),
    ("fetch.queue.backoff.ms", "2"),
    ("fetch.error.backoff.ms", "50"),
    // A reader that is behind holds both of these all the time, and any export of the log is such a reader. A batch of
    // records that is larger still comes whole.
    ("max.partition.fetch.bytes", "524288"),
    ("queued.max.messages.kbytes", "1024"),
    ("check.crcs", "true"),
];

const CONSUMER_FIXED: &[(&str, &str)] = &[
    ("enable.auto.commit", "false"),
    // A reader whose place has gone must hear of it, not be moved quietly to another.
    ("auto.offset.reset", "error"),
    // Otherwise a stray transaction would hide every later record while it is open, and its own once it is aborted.
    ("isolation.level", "read_uncommitted"),
];

/// A Kafka cluster, written `kafka://HOST:PORT[,HOST:PORT...][/PREFIX][?properties=FILE]`.
///
/// ```
/// let spec: tidewater_storage::KafkaSpec = "kafka://ash:9092,birch:9092/fraud".parse()?;
/// assert_eq!((&*spec.brokers, &*spec.prefix), ("ash:9092,birch:9092", "fraud"));
/// assert_eq!(spec.producer_config().get("acks"), Some("all"));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, PartialEq, Eq)]
pub struct KafkaSpec {
    /// Some of its brokers, separated by commas.
    pub brokers: String,
    /// An earlier release's logs are the topics `PREFIX-updates` and `PREFIX-control`. It is `tidewater` unless given.
    pub prefix: String,
    /// Further librdkafka properties, for TLS and SASL above all. The file has one `KEY=VALUE` on each line.
    pub properties: BTreeMap<String, String>,
}

impl KafkaSpec {
    /// Settings for any client of this cluster, tuned to get past a failed broker in a few seconds.
    pub fn client_config(&self) -> ClientConfig {
        self.config(&[], &[])
    }

    /// Settings for a consumer that is assigned its partitions and keeps its own place.
    pub fn consumer_config(&self) -> ClientConfig {
        self.config(CONSUMER, CONSUMER_FIXED)
    }

    /// Settings for a producer whose acknowledgements mean that a record is durable.
    pub fn producer_config(&self) -> ClientConfig {
        // A log's end is asked through a producer, and must not stop short at an open transaction.
        self.config(&[], &[PRODUCER_FIXED, &[("isolation.level", "read_uncommitted")]].concat())
    }

    pub(super) fn topic(&self, name: &str) -> String {
        format!("{}-{name}", self.prefix)
    }

    fn config(&self, tuned: &[(&str, &str)], fixed: &[(&str, &str)]) -> ClientConfig {
        self.layered_config(&[EVERY_CLIENT, tuned].concat(), fixed)
    }

    /// The user's properties override what is `tuned`, but not what is `fixed`, on which promises rest.
    pub fn layered_config(&self, tuned: &[(&str, &str)], fixed: &[(&str, &str)]) -> ClientConfig {
        let own = self.properties.iter().map(|(key, value)| (key.as_str(), value.as_str()));
        // The library is given its settings in no fixed order, so no second name for a fixed one may reach it.
        let fixed = [fixed, &[("bootstrap.servers", &self.brokers)]].concat();
        let own = own.filter(|(key, _)| fixed.iter().all(|(name, _)| usual_name(name) != usual_name(key)));
        let mut config = ClientConfig::new();
        for (key, value) in tuned.iter().copied().chain(own).chain(fixed.iter().copied()) {
            config.set(key, value);
        }
        config
    }
}

fn usual_name(key: &str) -> &str {
    let key = key.strip_prefix("topic.").unwrap_or(key);
    ALIASES.iter().find(|(alias, _)| *alias == key).map_or(key, |(_, name)| name)
}

impl FromStr for KafkaSpec {
    type Err = OpenError;

    fn from_str(text: &str) -> Result<Self, OpenError> {
        let wrong = |why: String| OpenError::new(format!("{text:?}"), why);
        let (rest, file) = text.split_once("?properties=").map_or((text, None), |(rest, file)| (rest, Some(file)));
        let rest = rest.strip_prefix("kafka://").unwrap_or_default();
        let (brokers, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let has_port = |broker: &str| broker.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        let fits_a_topic = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
        if !brokers.split(',').all(has_port) || !prefix.chars().all(fits_a_topic) {
            return Err(wrong("write it as kafka://HOST:PORT[,HOST:PORT...][/PREFIX][?properties=FILE]".into()));
        }
        let properties = file.map(read_properties).transpose().map_err(wrong)?.unwrap_or_default();
        let prefix = if prefix.is_empty() { "tidewater" } else { prefix };
        Ok(Self { brokers: brokers.into(), prefix: prefix.into(), properties })
    }
}

fn read_properties(file: &str) -> Result<BTreeMap<String, String>, String> {
    let text = std::fs::read_to_string(file).map_err(|error| format!("{file}: {error}"))?;
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    let parse = |(line, number): (&str, u32)| match line.split_once('=') {
        Some((key, value)) if is_property(key.trim(), value.trim()) => Ok((key.trim().into(), value.trim().into())),
        Some(_) => Err(format!("line {number} of {file} is not one of librdkafka's properties with a valid value")),
        None => Err(format!("line {number} of {file} is not KEY=VALUE")),
    };
    lines.map(parse).collect()
}

/// The library repeats a name or a value that it cannot use. In a badly written line either may hold a password.
fn is_property(key: &str, value: &str) -> bool {
    let has_swallowed_a_line = [".password=", ".password:", ".password "].iter().any(|sign| value.contains(sign));
    // The library looks at a mechanism only when it makes a client.
    let is_unknown_mechanism = matches!(key, "sasl.mechanism" | "sasl.mechanisms") && !SASL_MECHANISMS.contains(&value);
    !has_swallowed_a_line && !is_unknown_mechanism && ClientConfig::new().set(key, value).create_native_config().is_ok()
}

/// The properties are left out, since they hold passwords.
impl fmt::Display for KafkaSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "kafka://{}/{}", self.brokers, self.prefix)
    }
}

impl fmt::Debug for KafkaSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// An error in words that are safe to log.
/// The library's own repeat the value of a bad property, which may be a password.
pub fn explain(error: KafkaError) -> String {
    match error {
        KafkaError::ClientConfig(_, description, _, _) => description,
        other => other.to_string(),
    }
}
