//! `tidewater kafka`: a Kafka cluster on several machines, one node at a time, with the settings that `up` uses.

use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use tidewater_kafka::{Ending, Jars, LogMark, Node, Process, Voter};

use crate::fatal::fatal;
use crate::node::refuse_exposure;
use crate::settings::Security;
use crate::supervisor::stop_requested;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A broker cannot hand over while the controllers are down, and is then killed.
const HANDOVER_LIMIT: Duration = Duration::from_secs(20);
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// Longer than a broker tries to register, so that one which keeps giving up does not count as having worked.
const SETTLED_AFTER: Duration = Duration::from_secs(120);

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
    /// The name or address at which it listens and is reached. Beyond loopback, --set up TLS and a login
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
    /// The Kafka cluster's name
    #[arg(long, default_value = "tidewater")]
    cluster: String,
    /// A folder of Kafka's jars [default: fetched with Maven]
    #[arg(long, value_name = "DIR")]
    jars: Option<PathBuf>,
    /// Format the disk first. Give it once in an id's life: a broker that returns empty can erase the others
    #[arg(long)]
    new: bool,
    /// Take over from the member with this id, whose disk is lost. A broker needs an id that has never been used
    #[arg(long, value_name = "ID")]
    replaces: Option<i32>,
    /// Override one of Kafka's settings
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

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Jars => Jars::fetch().map(|jars| println!("{}", jars.folder().display())).map_err(Into::into),
        Arguments::Node(arguments) => run_node(*arguments).await,
    }
}

async fn run_node(arguments: NodeArguments) -> Result<()> {
    let NodeArguments { id, host, port, controllers, dir, cluster, jars, new, mut replaces, set, insecure } = arguments;
    let node = Node { cluster, controllers, id, host, port, folder: std::path::absolute(dir)?, settings: set };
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
    if new {
        node.format(&jars, replaces.is_none())?;
    }
    let mut stop = std::pin::pin!(stop_requested()?);
    let (log, mut pause) = (node.folder.join("kafka.log"), PAUSE_MIN);
    loop {
        let (mark, started) = (LogMark::new(&node.folder), Instant::now());
        let mut process = node.start(&jars)?;
        tracing::info!("{} {id} is starting on {}, and logs to {}", node.role().name(), node.address(), log.display());
        let status = tokio::select! {
            status = attend(&node, &mut process, &mut replaces) => status?,
            () = &mut stop => return hand_over(process).await,
        };

        let Ending { reason, is_final } = mark.ending();
        let ended = format!("Kafka ended ({status}){}", reason.map(|reason| format!(": {reason}")).unwrap_or_default());
        if is_final {
            return Err(fatal(anyhow!("{ended}; see {}", log.display())));
        }
        if started.elapsed() > SETTLED_AFTER {
            pause = PAUSE_MIN;
        }
        // The controllers may count it as a member already, and the cluster would go on a broker short, unnoticed.
        tracing::warn!("{ended}; starting it again in {pause:?}");
        if tokio::time::timeout(pause, &mut stop).await.is_ok() {
            return Ok(());
        }
        pause = PAUSE_MAX.min(pause * 2);
    }
}

/// Waits for a process to end, and meanwhile has it take over from the member that it `replaces`.
async fn attend(node: &Node, process: &mut Process, replaces: &mut Option<i32>) -> Result<ExitStatus> {
    loop {
        if let Some(status) = process.ended()? {
            return Ok(status);
        }
        if let Some(lost) = *replaces {
            match node.take_over_from(lost) {
                Ok(true) => {
                    tracing::info!("{} {} has taken over from {lost}", node.role().name(), node.id);
                    *replaces = None;
                }
                Ok(false) => {}
                Err(error) => tracing::debug!("{error}"),
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A broker that is killed stalls writes until the controllers miss it, which takes seconds.
async fn hand_over(mut process: Process) -> Result<()> {
    tracing::info!("handing over to the other nodes");
    process.ask_to_stop()?;
    let began = Instant::now();
    while process.ended()?.is_none() && began.elapsed() < HANDOVER_LIMIT {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
