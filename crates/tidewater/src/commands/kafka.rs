//! `tidewater kafka`: a Kafka cluster on several machines, one node at a time, with the settings that `up` uses.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use tidewater_command::fatal::fatal;
use tidewater_kafka::{Error, Jars, Keeper, Mandate, Node, Voter, Watcher, zone_setting};
use tidewater_settings::Security;

use crate::node::refuse_exposure;
use crate::supervisor::stop_requested;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A broker cannot hand over while the controllers are down, and is then killed.
const HANDOVER_LIMIT: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Fetch Kafka if need be, and print the folder of its jars, to copy to machines that have no Maven
    Jars,
    /// Run one controller or broker in the foreground
    Node(Box<NodeArguments>),
    /// Beside each controller of a Kafka of your own: have a failed broker fenced at once. `node` does that by itself
    Watch(WatchArguments),
}

#[derive(Debug, clap::Args)]
pub struct WatchArguments {
    /// The id of the controller that it runs beside
    #[arg(long)]
    id: i32,
    /// All the controllers
    #[arg(long, required = true, value_name = "ID@HOST:PORT,...", value_delimiter = ',')]
    controllers: Vec<Voter>,
    /// A folder of its own, for the files of the Java process that speaks to secured listeners
    #[arg(long)]
    dir: PathBuf,
    /// A folder of Kafka's jars [default: fetched with Maven]
    #[arg(long, value_name = "DIR")]
    jars: Option<PathBuf>,
    /// Kafka's settings for the listeners' names, TLS and logins, with one KEY=VALUE on each line
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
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
    /// Its zone. With five brokers in three zones, at most two in each, the logs survive the loss of any zone
    #[arg(long, env = "TIDEWATER_ZONE", value_name = "NAME", value_parser = |name: &str| setting(&zone_setting(name)))]
    zone: Option<String>,
    /// The Kafka cluster's name
    #[arg(long, default_value = "tidewater")]
    cluster: String,
    /// A folder of Kafka's jars [default: fetched with Maven]
    #[arg(long, value_name = "DIR")]
    jars: Option<PathBuf>,
    /// Format the disk if it is empty. The node then catches up before it leads or votes
    #[arg(long)]
    new: bool,
    /// Take over from the member with this id, whose disk is lost. A broker needs an id that has never been used
    #[arg(long, value_name = "ID")]
    replaces: Option<i32>,
    /// When several disks are lost: trust this one without comparing it, though acknowledged records may be lost
    #[arg(long)]
    lead_anyway: bool,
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
        Arguments::Watch(arguments) => watch(arguments).await,
    }
}

async fn watch(arguments: WatchArguments) -> Result<()> {
    let WatchArguments { id, controllers, dir, jars, settings } = arguments;
    let own = controllers.iter().find(|voter| voter.id == id).and_then(|voter| voter.address.rsplit_once(':'));
    let (host, port) = own.ok_or_else(|| fatal(anyhow!("--id {id} is not among the --controllers")))?;
    let controller = Node {
        cluster: String::new(),
        id,
        host: host.into(),
        port: port.parse()?,
        folder: std::path::absolute(dir)?,
        settings: settings.as_deref().map(read_settings).transpose().map_err(fatal)?.unwrap_or_default(),
        controllers,
    };
    let jars = jars.map_or_else(Jars::fetch, |folder| Jars::in_folder(&folder))?;
    let stop = stop_requested()?;
    let _watcher = Watcher::start(controller, &jars);
    tracing::info!("watching the brokers beside controller {id}");
    stop.await;
    Ok(())
}

async fn run_node(arguments: NodeArguments) -> Result<()> {
    let NodeArguments {
        id,
        host,
        port,
        controllers,
        dir,
        zone,
        cluster,
        jars,
        new,
        replaces,
        lead_anyway,
        settings,
        set,
        insecure,
    } = arguments;
    let is_secret =
        |key: &&str| ["password", "jaas.config", "keystore.key", "secret"].iter().any(|it| key.ends_with(it));
    for key in set.iter().filter_map(|it| it.split('=').next()).filter(is_secret) {
        tracing::warn!("every account on this machine can read {key} in the list of processes; move it to --settings");
    }
    let from_file = settings.as_deref().map(read_settings).transpose().map_err(fatal)?.unwrap_or_default();
    let settings = from_file.into_iter().chain(zone).chain(set).collect();
    let node = Node { cluster, controllers, id, host, port, folder: std::path::absolute(dir)?, settings };
    if node.role() == tidewater_kafka::Role::Broker && replaces == Some(id) {
        bail!("a broker cannot replace itself; give it an --id that has never been used");
    }
    for address in node.unguarded_addresses() {
        refuse_exposure(
            &Security { insecure, ..Security::default() },
            address,
            Some("TLS and a login (see docs/kafka.md)"),
        )?;
    }
    let jars = jars.map_or_else(Jars::fetch, |folder| Jars::in_folder(&folder))?;
    let mut stop = std::pin::pin!(stop_requested()?);
    let mandate = Mandate { may_format: new, replaces, leads_anyway: lead_anyway, trusts_settings: false };
    let keeper = Keeper::start(node, jars, mandate)?;
    while tokio::time::timeout(POLL_INTERVAL, &mut stop).await.is_err() {
        match keeper.check() {
            Err(error @ Error::Hopeless(_)) => return Err(fatal(error)),
            outcome => outcome?,
        }
    }
    hand_over(&keeper).await
}

/// A broker that is killed stalls writes until the controllers miss it, which takes seconds.
async fn hand_over(keeper: &Keeper) -> Result<()> {
    tracing::info!("handing over to the other nodes");
    keeper.ask_to_stop()?;
    let began = Instant::now();
    while !keeper.has_stopped() && began.elapsed() < HANDOVER_LIMIT {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
