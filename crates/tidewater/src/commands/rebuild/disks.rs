//! Reading a witness's disk, in a folder or through the coordinator that has it.
//!
//! A coordinator answers for its disk whatever state its logs are in, so these requests do not pass through the engine.

use std::fmt::{self, Display};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_host::{
    Address, LogError, LogName, Network, Service, Watched, WitnessDisk, WitnessSummary, WitnessedRecord,
};
use tidewater_model::Position;
use tidewater_model::format::Format;
use tidewater_storage::FolderWitnessDisk;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

const REQUEST: Format = Format { name: "request for a witness's disk", tag: *b"TWdq", version: 1 };
const RESPONSE: Format = Format { name: "answer from a witness's disk", tag: *b"TWda", version: 1 };
const SUMMARY_LIMIT: Duration = Duration::from_secs(10);
const READ_LIMIT: Duration = Duration::from_secs(120);
/// A coordinator that was killed a moment ago may let go of its port, or of the folder of `up`, before its own.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
enum Request {
    Summary,
    Read { log: LogName, after: Position },
    Seal,
    Remains,
}

#[derive(Serialize, Deserialize)]
enum Response {
    /// The id tells one coordinator that is listed under two addresses.
    Summary {
        id: u64,
        summary: WitnessSummary,
    },
    Records(Vec<WitnessedRecord>),
    Damaged(String),
    Failed(String),
}

/// Answers for a disk, and leaves everything else to a coordinator.
pub struct DiskService {
    disk: Arc<FolderWitnessDisk>,
    id: u64,
    coordinator: Watched<Option<Arc<dyn Service>>>,
}

impl DiskService {
    pub fn new(disk: Arc<FolderWitnessDisk>) -> Result<Self> {
        Ok(Self { disk, id: getrandom::u64()?, coordinator: Watched::new(None) })
    }

    /// While there is none, other requests wait, so that workers can tell that no coordinator is ready for them.
    pub fn pass_others_to(&self, coordinator: Option<Arc<dyn Service>>) {
        self.coordinator.update(|present| *present = coordinator);
    }

    async fn respond(&self, request: Request) -> Response {
        let summarised = |summary| Response::Summary { id: self.id, summary };
        let outcome = match request {
            Request::Summary => self.disk.summary().await.map(summarised),
            Request::Read { log, after } => self.disk.read_after(log, after).await.map(Response::Records),
            Request::Remains => self.disk.remains().await.map(summarised),
            Request::Seal => self.disk.seal().await.map(summarised),
        };
        outcome.unwrap_or_else(|error| match error {
            LogError::Untrustworthy(why) => Response::Damaged(why),
            _ => Response::Failed(error.to_string()),
        })
    }
}

#[async_trait]
impl Service for DiskService {
    fn receive(&self, message: Bytes) {
        if let Some(coordinator) = self.coordinator.with(|it| it.clone()) {
            coordinator.receive(message);
        }
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        if !REQUEST.labels(&request) {
            return self.coordinator.until(|present| present.clone()).await.answer(request).await;
        }
        RESPONSE.encode(&match REQUEST.decode(&request) {
            Ok(request) => self.respond(request).await,
            Err(error) => Response::Failed(error.to_string()),
        })
    }
}

/// Opens a witness's folder. `None` if another process has it, and does not let go soon.
pub async fn open(dir: &Path) -> Result<Option<Arc<FolderWitnessDisk>>> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match FolderWitnessDisk::open(dir, &Handle::current())? {
            None if Instant::now() < deadline => sleep(LOCK_POLL_INTERVAL).await,
            disk => return Ok(disk.map(Arc::new)),
        }
    }
}

/// A disk that cannot tell how far it had come.
#[derive(Debug, thiserror::Error)]
#[error("it is damaged: {0}")]
pub struct Damaged(String);

/// Where a witness's disk is.
pub enum Disk {
    Folder { path: String, service: DiskService },
    Coordinator { address: Address, network: Arc<dyn Network> },
}

impl Disk {
    /// Its summary, and an id that no other disk gives.
    pub async fn summary(&self) -> Result<(u64, WitnessSummary)> {
        self.summarise(Request::Summary).await
    }

    /// The same for a damaged disk, as far as it can be read.
    pub async fn remains(&self) -> Result<(u64, WitnessSummary)> {
        self.summarise(Request::Remains).await
    }

    /// Has it take no more records of this cluster, and returns what it has.
    pub async fn seal(&self) -> Result<WitnessSummary> {
        Ok(self.summarise(Request::Seal).await.with_context(|| format!("cannot seal {self}"))?.1)
    }

    /// `None` if the disk is damaged there.
    pub async fn read_after(&self, log: LogName, after: Position) -> Result<Option<Vec<WitnessedRecord>>> {
        let response = self.ask(Request::Read { log, after }, READ_LIMIT).await;
        match response.with_context(|| format!("cannot read {self}; run this again"))? {
            Response::Records(records) => Ok(Some(records)),
            Response::Damaged(why) => {
                eprintln!("Going on without {self}, which is damaged: {why}");
                Ok(None)
            }
            _ => bail!("{self} has answered another question"),
        }
    }

    async fn summarise(&self, request: Request) -> Result<(u64, WitnessSummary)> {
        match self.ask(request, SUMMARY_LIMIT).await? {
            Response::Summary { id, summary } => Ok((id, summary)),
            Response::Damaged(why) => bail!(Damaged(why)),
            _ => bail!("it has answered another question"),
        }
    }

    async fn ask(&self, request: Request, limit: Duration) -> Result<Response> {
        let response = match self {
            Self::Folder { service, .. } => service.respond(request).await,
            Self::Coordinator { address, network } => {
                let answer = tokio::time::timeout(limit, network.call(address, REQUEST.encode(&request))).await;
                let answer = answer.map_err(|_| anyhow!("it has not answered in {limit:?}"))??;
                RESPONSE.decode(&answer).context("it runs another version of Tidewater")?
            }
        };
        match response {
            Response::Failed(why) => bail!(why),
            response => Ok(response),
        }
    }
}

impl Display for Disk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder { path, .. } => write!(formatter, "the folder {path}"),
            Self::Coordinator { address, .. } => write!(formatter, "the coordinator {address}"),
        }
    }
}
