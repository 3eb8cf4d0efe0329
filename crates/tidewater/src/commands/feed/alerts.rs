//! `tidewater feed alerts`.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewater_client::Subscription;
use tidewater_command::connection::Connection;
use tidewater_feed::{AlertFeed, Destination, Figures, Kafka, Watched};
use tidewater_model::hash::checksum;
use tidewater_storage::KafkaSpec;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("watched").required(true).args(["rule", "threshold", "condition"]))]
#[command(group = clap::ArgGroup::new("destination").required(true).args(["topic", "webhook"]))]
pub struct Arguments {
    /// A rule that `tidewater rule create` has stored
    #[arg(long, value_name = "NAME")]
    rule: Option<String>,
    /// The rule that a value has reached this
    #[arg(long, value_name = "VALUE", value_parser = clap::value_parser!(u64).range(1..))]
    threshold: Option<u64>,
    /// Whose results the threshold is for [default: the cluster's first program that gives scores]
    #[arg(long, value_name = "NAME", conflicts_with_all = ["rule", "condition"])]
    program: Option<String>,
    /// Which of its columns [default: its score]
    #[arg(long, value_name = "NAME", conflicts_with_all = ["rule", "condition"])]
    column: Option<String>,
    /// Tell of every change in who meets this condition, such as "hour_unanswered >= 200". No alert stays open
    #[arg(long = "where", value_name = "CONDITION", requires = "name")]
    condition: Option<String>,
    /// That condition's name, which every record has
    #[arg(long, conflicts_with_all = ["rule", "threshold"])]
    name: Option<String>,
    /// Give each alert that opens the reasons for its number's score
    #[arg(long, conflicts_with = "condition")]
    reasons: bool,
    /// The topic to send them to
    #[arg(long, requires = "kafka")]
    topic: Option<String>,
    /// kafka://HOST:PORT[,HOST:PORT...][?properties=FILE], where the file has any settings for TLS and SASL
    #[arg(long, env = "TIDEWATER_KAFKA", value_name = "URL")]
    kafka: Option<KafkaSpec>,
    /// The consumer group in which the feed keeps its place [default: tidewater-feed-TOPIC, and then the rule's name]
    #[arg(long, conflicts_with = "webhook")]
    group: Option<String>,
    /// POST each here instead. TIDEWATER_WEBHOOK_AUTHORIZATION gives the header Authorization
    #[arg(long, value_name = "URL")]
    webhook: Option<String>,
    /// Where a webhook's feed keeps its place and its open alerts [default: a file in ~/.local/state/tidewater]
    #[arg(long, value_name = "FILE", conflicts_with = "topic")]
    state: Option<PathBuf>,
    /// Serve /metrics, /healthz and /readyz here, over plain HTTP and to anyone
    #[arg(long, env = "TIDEWATER_METRICS", value_name = "IP:PORT")]
    pub metrics: Option<SocketAddr>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(arguments: Arguments, figures: &Figures) -> Result<()> {
    let Arguments { rule, threshold, program, column, condition, name, topic, kafka, group, webhook, state, .. } =
        arguments;
    let name = rule.clone().or(name);
    let destination = match topic.zip(kafka) {
        Some((topic, spec)) => {
            let nominal_group = group.clone().unwrap_or_else(|| format!("tidewater-feed-{topic}"));
            let of_rule = || [Some(&nominal_group), name.as_ref()].into_iter().flatten().cloned().collect::<Vec<_>>();
            let group = group.unwrap_or_else(|| of_rule().join("-"));
            Destination::Topic { kafka: Kafka { spec, nominal_group }, topic, group }
        }
        None => {
            let url = webhook.unwrap_or_default();
            let named =
                |threshold| default_state(&serde_json::to_string(&(&url, &name, threshold, &program, &column))?);
            let (state, earlier_states) = match (state, threshold) {
                (Some(state), _) => (state, Vec::new()),
                (None, None) => (named(None)?, Vec::new()),
                (None, Some(own)) => {
                    let others = other_thresholds(&named(None)?.with_extension("thresholds"), own)?;
                    (named(threshold)?, others.into_iter().map(|it| named(Some(it))).collect::<Result<_>>()?)
                }
            };
            tracing::info!("the feed keeps its state in {}", state.display());
            let authorization = std::env::var("TIDEWATER_WEBHOOK_AUTHORIZATION").ok();
            Destination::Webhook { url, authorization, state, earlier_states }
        }
    };
    let watched = match (rule, threshold) {
        (Some(rule), _) => Watched::Rule(rule),
        (_, Some(threshold)) => Watched::Threshold(Subscription { program, column, threshold }),
        _ => Watched::Changes { name: name.unwrap_or_default(), condition: condition.unwrap_or_default() },
    };
    let feed = AlertFeed { watched, destination, has_reasons: arguments.reasons };
    match feed.run(&arguments.connection.client()?, figures).await? {}
}

/// Notes a threshold in the folder that has an empty file for each that a webhook has had, and lists the others.
fn other_thresholds(folder: &Path, own: u64) -> Result<Vec<u64>> {
    let noted = fs::create_dir_all(folder).and_then(|()| fs::write(folder.join(own.to_string()), ""));
    let files = noted.and_then(|()| fs::read_dir(folder));
    let files =
        files.with_context(|| format!("cannot keep the feed's state in {}, so give --state", folder.display()))?;
    Ok(files.filter_map(|file| file.ok()?.file_name().to_str()?.parse().ok()).filter(|&it| it != own).collect())
}

/// The same feed finds the same file, whichever folder it is started in.
fn default_state(identity: &str) -> Result<PathBuf> {
    let given = std::env::var_os("XDG_STATE_HOME").filter(|folder| !folder.is_empty()).map(PathBuf::from);
    let folder = given.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    let name = format!("tidewater/alerts-{:016x}.jsonl", checksum(0, identity.as_bytes()));
    Ok(folder.context("there is no home folder in which to keep the feed's state, so give --state")?.join(name))
}
