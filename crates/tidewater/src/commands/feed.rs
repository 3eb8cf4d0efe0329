//! `tidewater feed`: between a cluster and the user's own Kafka topics.

mod alerts;
mod dry_run;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tidewater_command::call_fields::CallFields;
use tidewater_command::connection::Connection;
use tidewater_command::fatal::fatal;
use tidewater_command::fields::Fields;
use tidewater_feed::{CallFeed, Figures, Kafka, Mapping, Recovered, Registry};
use tidewater_model::Imported;
use tidewater_records::{Condition, Decoder};
use tidewater_storage::KafkaSpec;

use tidewater_process::monitoring;
use tidewater_process::supervisor::stop_requested;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Apply the call records in a topic, each exactly once
    Calls(Box<Calls>),
    /// Tell a topic or a webhook as the alerts of a rule or a threshold open and close
    Alerts(Box<alerts::Arguments>),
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
    /// Give up a partition's dead letters whenever they leave more gaps than this in its ids, instead of stopping once
    /// the cluster's budget of gaps is used up
    #[arg(long, value_name = "GAPS")]
    give_up_after: Option<u64>,
    /// Go on without the records that Kafka has removed, as compaction does, from these partitions below these offsets
    #[arg(long, value_name = "PARTITION:OFFSET", value_delimiter = ',', value_parser = parse_place)]
    accept_holes_below: Vec<(i32, u64)>,
    /// Apply records even if the cluster has them from another --source of this topic, so that they count once for each
    #[arg(long)]
    count_again: bool,
    /// The imported files have all calls of their times. Leave out the topic's calls at those times
    #[arg(long, conflicts_with = "anyway")]
    skip_imported_times: bool,
    /// The topic's calls at the times of an imported file are other calls. Count them too
    #[arg(long)]
    anyway: bool,
    #[arg(long, hide = true)]
    same_calls: bool,
    /// Show how the oldest and the latest records would be read, and exit. Nothing is changed, in Kafka or the cluster
    #[arg(long, conflicts_with = "recover")]
    dry_run: bool,
    /// The topic holds dead letters that their own feed's mapping cannot read. Apply those that this one can, and exit
    #[arg(long, conflicts_with_all = ["dead_letters", "source", "give_up_after", "accept_holes_below", "count_again"])]
    recover: bool,
    #[command(flatten)]
    reading: Reading,
}

/// How the records are read.
#[derive(Debug, clap::Args)]
struct Reading {
    /// The schema registry of records in Avro or Protobuf. The URL may have a user and a password, or
    /// TIDEWATER_REGISTRY_AUTHORIZATION gives the header Authorization
    #[arg(long, value_name = "URL", conflicts_with = "csv", help_heading = "Fields")]
    registry: Option<String>,
    /// Only the rows that meet this condition are calls, as in "type = 'MOC'". A changed condition also takes what
    /// the earlier ones left out
    #[arg(long = "where", value_name = "CONDITION", help_heading = "Fields")]
    condition: Option<Condition>,
    /// Each element of this array in a record is a call, whose members are named as in --dst FIELD.callee
    #[arg(long, value_name = "FIELD", conflicts_with = "csv", help_heading = "Fields")]
    each: Option<String>,
    /// Date a record that has no `time` by Kafka's timestamp, even if another of its fields looks like a time
    #[arg(long, conflicts_with = "time", help_heading = "Fields")]
    kafka_time: bool,
    #[command(flatten)]
    fields: Fields,
    #[command(flatten)]
    call_fields: CallFields,
}

impl Reading {
    fn mapping(&self) -> Result<Mapping> {
        let mut fields = self.fields.clone();
        fields.of_call = self.call_fields.clone().into();
        let decoder = self.each.iter().cloned().fold(fields.decoder()?, Decoder::for_each_in);
        let decoder = self.condition.iter().cloned().try_fold(decoder, Decoder::only_where)?;
        let authorization = std::env::var("TIDEWATER_REGISTRY_AUTHORIZATION").ok();
        let registry = self.registry.as_ref().map(|url| Registry::new(url, authorization.as_deref())).transpose()?;
        Ok(Mapping { decoder, trusts_timestamps: self.kafka_time, registry })
    }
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
    /// Serve /metrics, /healthz and /readyz here, over plain HTTP and to anyone
    #[arg(long, env = "TIDEWATER_METRICS", value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    connection: Connection,
}

impl Ends {
    fn kafka(&self) -> Kafka {
        Kafka { spec: self.kafka.clone(), nominal_group: self.group() }
    }

    fn group(&self) -> String {
        self.group.clone().unwrap_or_else(|| format!("tidewater-feed-{}", self.topic))
    }
}

fn parse_place(text: &str) -> Result<(i32, u64), &'static str> {
    let place = text.split_once(':').and_then(|(partition, offset)| partition.parse().ok().zip(offset.parse().ok()));
    place.ok_or("write it as PARTITION:OFFSET")
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let stop = stop_requested()?;
    let figures = Arc::new(Figures::default());
    let (address, describe): (_, fn(&Figures, &mut _)) = match &arguments {
        Arguments::Calls(calls) => (calls.ends.metrics, Figures::describe_calls),
        Arguments::Alerts(alerts) => (alerts.metrics, Figures::describe_alerts),
    };
    // A feed blocks its own task while it asks Kafka something, and that is just when its health is of interest.
    let watched = Arc::clone(&figures);
    let runtime = tokio::runtime::Handle::current();
    let (failed, failure) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        let Err(error) = runtime.block_on(monitoring::serve(address, |registry| {
            describe(&watched, registry);
            watched.health()
        }));
        drop(failed.send(error));
    });
    let feed = async {
        match arguments {
            Arguments::Calls(calls) => follow_calls(*calls, &figures).await,
            Arguments::Alerts(alerts) => alerts::run(*alerts, &figures).await,
        }
    };
    tokio::select! {
        outcome = feed => outcome.map_err(|error| match error.downcast_ref() {
            Some(tidewater_feed::Error::Stuck(_)) => fatal(error),
            _ => error,
        }),
        Ok(error) = failure => Err(error),
        () = stop => Ok(()),
    }
}

async fn follow_calls(calls: Calls, figures: &Arc<Figures>) -> Result<()> {
    let Calls {
        ends,
        dead_letters,
        source,
        give_up_after,
        accept_holes_below,
        count_again,
        skip_imported_times,
        anyway,
        same_calls,
        dry_run,
        recover,
        mut reading,
    } = calls;
    ensure!(
        !same_calls,
        "a feed no longer compares its calls with the rows of files, so it has no --same-calls. Give \
         --skip-imported-times to leave out its calls from each file's first row to its last"
    );
    // Options that cannot work are refused without waiting for the cluster.
    reading.mapping()?;
    let client = ends.connection.client()?;
    if dry_run {
        return dry_run::run(&ends.kafka(), &ends.topic, reading, &client).await;
    }
    while let Err(error) = reading.fields.region.default_to_clusters(&client).await {
        ensure!(error.downcast_ref().is_some_and(tidewater_client::Error::is_temporary), error);
        tracing::warn!("waiting for the cluster: {error}");
    }
    let mapping = reading.mapping()?;
    let imported = match (skip_imported_times, anyway) {
        (true, _) => Imported::Skip,
        (_, true) => Imported::Count,
        _ => Imported::Refuse,
    };
    if recover {
        return recover_letters(&ends, &mapping, imported).await;
    }
    let feed = CallFeed {
        kafka: ends.kafka(),
        group: ends.group(),
        source: source.unwrap_or_else(|| ends.topic.clone()),
        dead_letters: dead_letters.unwrap_or_else(|| format!("{}-dead-letters", ends.topic)),
        mapping,
        topic: ends.topic,
        give_up_after,
        count_again,
        imported,
        accept_holes_below: accept_holes_below.into_iter().collect(),
    };
    match feed.run(&ends.connection.client()?, figures).await? {}
}

async fn recover_letters(ends: &Ends, mapping: &Mapping, imported: Imported) -> Result<()> {
    let kafka = Kafka { nominal_group: ends.group.clone().unwrap_or("tidewater-feed".into()), ..ends.kafka() };
    let Recovered {
        calls,
        doubtful,
        unreadable,
        ambiguous,
        undated,
        renamed,
        needless,
        old,
        imported,
        foreign,
        advice,
    } = tidewater_feed::recover(&kafka, &ends.topic, mapping, &ends.connection.client()?, imported).await?;
    let applied = calls.saturating_sub(old + imported);
    println!("{applied} letters are calls, and the cluster has each of them once.");
    if old > 0 {
        println!("{old} more are older than the cluster's window, and count for nothing.");
    }
    if imported > 0 {
        println!("{imported} more were left out, since imported files supply their times.");
    }
    if needless > 0 {
        println!(
            "{needless} more were left out, since the cluster's own feed reads their records or has skipped them."
        );
    }
    ensure!(
        doubtful == 0,
        "{doubtful} more are calls that a feed may have given up. The cluster lacks any that it had not applied by then"
    );
    if let Some(advice) = advice {
        anyhow::bail!("some letters are outside the window, and the latest is {advice}. Run this again after that");
    }
    ensure!(ambiguous == 0, "{ambiguous} letters have a number that fits two readings. Give --if-ambiguous");
    ensure!(undated == 0, "{undated} letters seem to have a time that is not read. Give --time or --kafka-time");
    ensure!(renamed == 0, "{renamed} letters seem to have a field under another name. Give both, as in secs,length");
    ensure!(unreadable == 0, "{unreadable} letters are not calls by this mapping. Another may still read them");
    ensure!(foreign == 0, "{foreign} records are not dead letters of a topic that this cluster is fed from");
    Ok(())
}
