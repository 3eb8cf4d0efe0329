//! The log that a local cluster runs on.

use std::str::FromStr;
use std::time::Duration;

use anyhow::Result;
use tidewater_kafka::{Jars, LocalKafka, LocalOptions};
use tidewater_settings::{Settings, Written};
use tidewater_storage::LogSpec;
use tokio::task::spawn_blocking;

use super::folder::Folder;
use super::rebuilt::Rebuilds;
use super::{converted, kafka, security};
use crate::node;

/// A Kafka that was started here cannot have a wrong address or password. If it is silent, the machine is busy.
const OWN_KAFKA_PATIENCE: Duration = Duration::from_secs(300);

/// What `--log` may say.
#[derive(Clone, Debug)]
pub enum LogChoice {
    /// A folder inside the cluster's.
    Local,
    /// A copy in each coordinator's folder.
    Replicated,
    /// A Kafka cluster started here.
    Kafka,
    /// One that somebody else runs.
    External(Written<LogSpec>),
}

impl FromStr for LogChoice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "local" => Ok(Self::Local),
            "replicated" => Ok(Self::Replicated),
            "kafka" => Ok(Self::Kafka),
            _ if text.starts_with("kafka://") => text.parse().map(Self::External),
            _ => Err("give local, replicated, kafka or kafka://HOST:PORT,...".into()),
        }
    }
}

/// What a log is provided in.
pub struct Surroundings<'a> {
    pub folder: &'a Folder,
    /// The first gateway's.
    pub port: u16,
    pub has_zones: bool,
    pub accepts_loss: bool,
    pub rebuilds: &'a Rebuilds,
}

impl LogChoice {
    /// Makes the log ready for use, and says where nodes find it. A Kafka that it starts is left in `started`,
    /// and admits only the nodes if the cluster has tokens.
    pub async fn provide(
        self,
        around: &Surroundings<'_>,
        settings: &Settings,
        started: &mut Option<LocalKafka>,
    ) -> Result<Written<LogSpec>> {
        let &Surroundings { folder, port, has_zones, rebuilds, .. } = around;
        let log: Written<LogSpec> = match self {
            Self::Replicated => return converted::provide_seats(around, settings).await,
            Self::Local => {
                folder.insist_on_log("local")?;
                Written::of(folder.join("data/log").display())?
            }
            Self::Kafka => {
                // A machine that cannot run Kafka should leave the folder free for another log.
                let jars = spawn_blocking(Jars::fetch).await??;
                folder.insist_on_log("kafka")?;
                let has_tokens = settings.gateway.tokens.is_some();
                let (keys, login) = has_tokens.then(|| security::for_kafka(folder)).transpose()?.unzip();
                let options = LocalOptions { keys, has_zones };
                let kafka = started.insert(kafka::start(folder, port, jars, options, rebuilds.pending_number()).await?);
                let login = login.map(|file| format!("?properties={}", file.display())).unwrap_or_default();
                Written::of(format!("kafka://{}{login}", kafka.brokers()))?
            }
            Self::External(log) => folder.insist_on_log("kafka://...").map(|()| log)?,
        };
        await_ready(rebuilds.current(log)?, started.is_some()).await
    }
}

/// Returns the log once it has its topics, if it is Kafka's.
pub async fn await_ready(log: Written<LogSpec>, is_started_here: bool) -> Result<Written<LogSpec>> {
    let patience = if is_started_here { OWN_KAFKA_PATIENCE } else { node::KAFKA_PATIENCE };
    spawn_blocking(move || node::prepare(&log, patience).map(|()| log)).await?
}
