//! `tidewater kafka`: starts Kafka's nodes, to try a feed on, or to convert the logs that an earlier release kept there.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use tidewater_command::fatal::fatal;
use tidewater_kafka::{Jars, Node, Process, Voter};
use tidewater_settings::Security;

use tidewater_node::refuse_exposure;
use tidewater_process::supervisor::stop_requested;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A broker cannot hand over while the controllers are down, and is then killed.
const SHUTDOWN_LIMIT: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Fetch Kafka if need be, and print the folder of its jars, to copy to machines that have no Maven
    Jars,
    /// Run one controller or broker in the foreground
    Node(Box<NodeArguments>),
}

#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    /// Its id. One that is listed in --controllers is a controller, and any other a broker
    #[arg(long, value_parser = clap::value_parser!(i32).range(0..))]
    id: i32,
    /// The name or address at which it listens and is reached. Beyond loopback, set up TLS and a login with --settings
    #[arg(long)]
    host: String,
    /// Its port
    #[arg(long, default_value_t = 9092)]
    port: u16,
    /// All the controllers, written alike on every node
    #[arg(long, required = true, value_name = "ID@HOST:PORT,...", value_delimiter = ',')]
    controllers: Vec<Voter>,
    /// Its own disk
    #[arg(long)]
    dir: PathBuf,
    /// Its zone, which Kafka calls a rack
    #[arg(long, env = "TIDEWATER_ZONE", value_name = "NAME", value_parser = |name: &str| setting(&format!("broker.rack={name}")))]
    zone: Option<String>,
    /// The Kafka cluster's name
    #[arg(long, default_value = "tidewater")]
    cluster: String,
    /// A folder of Kafka's jars [default: fetched with Maven]
    #[arg(long, value_name = "DIR")]
    jars: Option<PathBuf>,
    /// Format the disk if it is empty. Give it only for a new cluster: Kafka may elect an empty disk, and erase the others
    #[arg(long)]
    new: bool,
    /// A file that overrides Kafka's settings, with one KEY=VALUE on each line. Passwords belong here
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    /// Override one more. Every account on the machine can see it in the list of processes
    #[arg(long, value_name = "KEY=VALUE", value_parser = setting)]
    set: Vec<String>,
    /// Listen beyond loopback without TLS and a login. Whoever can reach it can read and change the graph
    #[arg(long, env = "TIDEWATER_INSECURE", num_args = 0, default_missing_value = "true")]
    insecure: Option<bool>,
}

/// Java has other ways to write a setting, in which a listener would go unnoticed.
fn setting(text: &str) -> Result<String, &'static str> {
    let is_plain = |key: &str| key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    let is_sound = text.split_once('=').is_some_and(|(key, value)| is_plain(key) && !value.contains(['\n', '\r']));
    if is_sound { Ok(text.into()) } else { Err("a setting is written KEY=VALUE, on one line") }
}

/// A bad line is named by its number alone, since it may hold a password.
fn read_settings(file: &Path) -> Result<Vec<String>> {
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    lines
        .map(|(line, number)| setting(line).map_err(|why| anyhow!("line {number} of {}: {why}", file.display())))
        .collect()
}

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Jars => Jars::fetch().map(|jars| println!("{}", jars.folder().display())).map_err(Into::into),
        Arguments::Node(arguments) => run_node(*arguments).await,
    }
}

async fn run_node(arguments: NodeArguments) -> Result<()> {
    let NodeArguments { id, host, port, controllers, dir, zone, cluster, jars, new, settings, set, insecure } =
        arguments;
    let is_secret =
        |key: &&str| ["password", "jaas.config", "keystore.key", "secret"].iter().any(|it| key.ends_with(it));
    for key in set.iter().filter_map(|it| it.split('=').next()).filter(is_secret) {
        tracing::warn!("every account on this machine can read {key} in the list of processes; move it to --settings");
    }
    let from_file = settings.as_deref().map(read_settings).transpose().map_err(fatal)?.unwrap_or_default();
    let settings = from_file.into_iter().chain(zone).chain(set).collect();
    let node = Node { cluster, controllers, id, host, port, folder: std::path::absolute(dir)?, settings };
    for address in node.unguarded_addresses() {
        refuse_exposure(
            &Security { insecure, ..Security::default() },
            address,
            Some("TLS and a login (see docs/operating/kafka.md)"),
        )?;
    }
    let jars = jars.map_or_else(Jars::fetch, |folder| Jars::in_folder(&folder))?;
    let mut stop = std::pin::pin!(stop_requested()?);
    if new && !node.is_formatted() {
        node.format(&jars, true)?;
    }
    let mut process = node.start(&jars).map_err(fatal)?;
    tracing::info!("Kafka is starting on {}", node.address());
    while tokio::time::timeout(POLL_INTERVAL, &mut stop).await.is_err() {
        if let Some(status) = process.ended()? {
            bail!("Kafka ended ({status}); see kafka.log and stderr.log in {}", node.folder.display());
        }
    }
    shut_down(&mut process).await
}

/// A broker that is killed stalls writes until the controllers miss it, which takes seconds.
async fn shut_down(process: &mut Process) -> Result<()> {
    process.ask_to_stop()?;
    let began = Instant::now();
    while process.ended()?.is_none() && began.elapsed() < SHUTDOWN_LIMIT {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
