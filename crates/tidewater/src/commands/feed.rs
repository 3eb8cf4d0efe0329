//! `tidewater feed`: between a cluster and the user's own Kafka topics.

use anyhow::Result;
use tidewater_client::Subscription;
use tidewater_feed::{AlertFeed, CallFeed, Encoding, Kafka, Mapping, TimeUnit};
use tidewater_storage::KafkaSpec;

use crate::connection::Connection;
use crate::supervisor::stop_requested;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Apply the call records in a topic, each exactly once
    Calls(Calls),
    /// Send a record to a topic whenever a score crosses a threshold
    Alerts(Alerts),
}

#[derive(Debug, clap::Args)]
pub struct Calls {
    #[command(flatten)]
    ends: Ends,
    /// The topic for records that are not calls. It is made if need be [default: TOPIC-dead-letters]
    #[arg(long, value_name = "TOPIC")]
    dead_letters: Option<String>,
    /// The name in the records' ids. Give a new one for a topic that was made anew under an old name [default: TOPIC]
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    /// The topic holds another feed's dead letters. Count each once, however often it was set aside
    #[arg(long)]
    recover: bool,
    /// Each record is a line of CSV with these columns, and not a JSON object
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', help_heading = "Fields")]
    csv: Option<Vec<String>>,
    /// The caller. In JSON, a dot leads into a nested object
    #[arg(long, value_name = "FIELD", default_value = "src", help_heading = "Fields")]
    src: String,
    /// The one called
    #[arg(long, value_name = "FIELD", default_value = "dst", help_heading = "Fields")]
    dst: String,
    /// The number of calls [default: `weight` if it is there, or else 1]
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    weight: Option<String>,
    /// Unix seconds or an RFC 3339 time [default: `time` if it is there, or else the record's timestamp]
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    time: Option<String>,
    /// That field counts milliseconds
    #[arg(long, help_heading = "Fields")]
    milliseconds: bool,
}

#[derive(Debug, clap::Args)]
pub struct Alerts {
    /// Tell of values that reach this, and of those that fall below it again
    #[arg(long, value_name = "VALUE", value_parser = clap::value_parser!(u64).range(1..))]
    threshold: u64,
    /// Whose results to watch [default: the cluster's first program that gives scores]
    #[arg(long, value_name = "NAME")]
    program: Option<String>,
    /// Which of its columns [default: its score]
    #[arg(long, value_name = "NAME")]
    column: Option<String>,
    #[command(flatten)]
    ends: Ends,
}

#[derive(Debug, clap::Args)]
struct Ends {
    /// kafka://HOST:PORT[,HOST:PORT...][?properties=FILE], where the file has any settings for TLS and SASL
    #[arg(long, env = "TIDEWATER_KAFKA", value_name = "URL")]
    kafka: KafkaSpec,
    /// The topic
    #[arg(long)]
    topic: String,
    /// The consumer group in which the feed keeps its place [default: tidewater-feed-TOPIC]
    #[arg(long)]
    group: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Ends {
    fn kafka(&self) -> Kafka {
        Kafka(self.kafka.clone())
    }

    fn group(&self) -> String {
        self.group.clone().unwrap_or_else(|| format!("tidewater-feed-{}", self.topic))
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let stop = stop_requested()?;
    let feed = async {
        match arguments {
            Arguments::Calls(calls) => follow_calls(calls).await,
            Arguments::Alerts(alerts) => send_alerts(alerts).await,
        }
    };
    tokio::select! {
        outcome = feed => outcome,
        () = stop => Ok(()),
    }
}

async fn follow_calls(calls: Calls) -> Result<()> {
    let Calls { ends, dead_letters, source, recover, csv, src, dst, weight, time, milliseconds } = calls;
    let time_unit = if milliseconds { TimeUnit::Milliseconds } else { TimeUnit::Seconds };
    let feed = CallFeed {
        kafka: ends.kafka(),
        group: ends.group(),
        source: source.unwrap_or_else(|| ends.topic.clone()),
        dead_letters: dead_letters.unwrap_or_else(|| format!("{}-dead-letters", ends.topic)),
        mapping: Mapping { encoding: csv.map_or(Encoding::Json, Encoding::Csv), src, dst, weight, time, time_unit },
        topic: ends.topic,
        is_recovery: recover,
    };
    match feed.run(&ends.connection.client()?).await? {}
}

async fn send_alerts(Alerts { threshold, program, column, ends }: Alerts) -> Result<()> {
    let subscription = Subscription { program, column, threshold };
    let feed = AlertFeed { kafka: ends.kafka(), group: ends.group(), topic: ends.topic, subscription };
    match feed.run(&ends.connection.client()?).await? {}
}
