//! One seat's copy of logs that are being converted, in a folder or through the coordinator that has it.
//!
//! It is written beside its place, and moved there only when every seat has all of it.

use std::fmt::{self, Display};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_host::{Address, Disk, LogName, Network, PerLog, Service};
use tidewater_model::Position;
use tidewater_model::format::Format;
use tidewater_quorum::{SeatReader, SeatWriter, Seating};
use tidewater_storage::{CoordinatorFolder, LogLabel};
use tokio::runtime::Handle;
use tokio::sync::Mutex;

use super::describe;
use crate::seat;

const REQUEST: Format = Format { name: "step of a conversion", tag: *b"TWcq", version: 1 };
const RESPONSE: Format = Format { name: "answer to a step of a conversion", tag: *b"TWca", version: 1 };
const STEP_LIMIT: Duration = Duration::from_secs(120);

/// What a conversion has each seat do, in this order.
#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    /// Gives the note of the witness that had this folder, and changes nothing.
    ShowAnchors,
    /// Fails if the seat has logs already that go beyond these ends, as after it has run on an earlier conversion's.
    EnsureWithin(PerLog<Position>),
    /// Begins a draft, in the place of any that an earlier attempt has left.
    Begin {
        label: String,
        seat: usize,
        seats: usize,
        firsts: PerLog<Position>,
    },
    Append {
        log: LogName,
        payloads: Vec<Bytes>,
    },
    /// Makes the draft whole and durable.
    Finish,
    /// Sets aside whatever is in its place. All seats do so before any installs, so no two have different attempts' logs.
    Clear,
    Install,
}

/// A stopped coordinator's folder, as a conversion writes to it.
pub struct Drafter {
    dir: PathBuf,
    label: LogLabel,
    folder: CoordinatorFolder,
    draft: Mutex<Option<Draft>>,
}

struct Draft {
    /// Tells one attempt from another.
    origin: u64,
    /// `None` once it is finished.
    writers: Option<PerLog<SeatWriter>>,
}

impl Drafter {
    /// Locks the folder for as long as it lives.
    pub async fn open(dir: &Path, label: &LogLabel) -> Result<Self> {
        let folder = seat::lock_dir(dir).await?;
        let folder = folder.with_context(|| format!("{} is in use, or was given twice", dir.display()))?;
        Ok(Self { dir: dir.into(), label: label.clone(), folder, draft: Mutex::default() })
    }

    async fn take(&self, origin: u64, step: Step) -> Result<Bytes> {
        let mut draft = self.draft.lock().await;
        let place = self.label.folder_in(&self.dir);
        let beside = place.with_extension("new");
        let own = draft.as_mut().filter(|draft| draft.origin == origin).map(|draft| &mut draft.writers);
        match (step, own) {
            // A damaged disk has no anchors to show, and the others must do.
            (Step::ShowAnchors, _) => return Ok(self.folder.witness_note().unwrap_or_default()),
            (Step::EnsureWithin(ends), _) if place.exists() => {
                let disk: Arc<dyn Disk> = Arc::new(seat::open_disk(&place, &Handle::current()).await?);
                for log in LogName::BOTH {
                    let Ok(own) = SeatReader::open(disk.clone(), log).await else { continue };
                    // An earlier attempt may have gone a trial further than this one.
                    let has_had_leader = own.end().term > 1;
                    ensure!(
                        !has_had_leader || own.last() <= ends[log],
                        "its voter has {} to position {}",
                        describe(log),
                        own.last()
                    );
                }
            }
            (Step::EnsureWithin(_), _) => {}
            (Step::Begin { label, seat, seats, firsts }, _) => {
                ensure!(label == self.label.as_str(), "its settings have another `log`");
                *draft = None;
                if beside.exists() {
                    fs::remove_dir_all(&beside)?;
                }
                let disk: Arc<dyn Disk> = Arc::new(seat::open_disk(&beside, &Handle::current()).await?);
                let create = |log| SeatWriter::create(disk.clone(), log, Seating { seat, seats, origin }, firsts[log]);
                let (updates, control) = (create(LogName::Updates).await?, create(LogName::Control).await?);
                *draft = Some(Draft { origin, writers: Some(PerLog { updates, control }) });
            }
            (Step::Append { log, payloads }, Some(Some(writers))) => {
                for payload in &payloads {
                    writers[log].append(payload).await?;
                }
            }
            (Step::Finish, Some(writers @ Some(_))) => {
                let PerLog { updates, control } = writers.take().expect("it has just been matched");
                updates.finish().await?;
                control.finish().await?;
            }
            (Step::Clear, Some(None)) if place.exists() => {
                let aside = (1..).map(|number| place.with_extension(format!("old-{number}"))).find(|it| !it.exists());
                self.rename(&place, &aside.expect("the numbers never end"))?;
            }
            (Step::Clear, Some(None)) => {}
            (Step::Install, Some(None)) => self.rename(&beside, &place)?,
            _ => bail!("it has been restarted, or another conversion has begun"),
        }
        Ok(Bytes::new())
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        let renamed = fs::rename(from, to).and_then(|()| File::open(&self.dir)?.sync_all());
        renamed.with_context(|| format!("cannot move {} to {}", from.display(), to.display()))
    }
}

#[async_trait]
impl Service for Drafter {
    fn receive(&self, _: Bytes) {}

    /// To any other node it is a coordinator that is not ready.
    async fn answer(&self, request: Bytes) -> Bytes {
        if !REQUEST.labels(&request) {
            return std::future::pending().await;
        }
        let taking = async {
            let (origin, step) = REQUEST.decode(&request)?;
            let is_last = matches!(step, Step::Install);
            self.take(origin, step).await.inspect(|_| {
                if is_last {
                    tracing::info!(
                        "this voter has the logs; once `tidewater convert` has succeeded, start it as usual"
                    );
                }
            })
        };
        RESPONSE.encode(&taking.await.map_err(|error| format!("{error:#}")))
    }
}

/// Where a seat's folder is.
pub enum Target {
    /// On this machine.
    Folder(Box<Drafter>),
    /// With a coordinator that awaits the conversion.
    #[allow(missing_docs)]
    Coordinator { address: Address, network: Arc<dyn Network> },
}

impl Target {
    /// A stopped coordinator's `dir`.
    pub async fn folder(dir: &Path, label: &LogLabel) -> Result<Self> {
        Ok(Self::Folder(Box::new(Drafter::open(dir, label).await?)))
    }

    pub(super) async fn take(&self, origin: u64, step: Step) -> Result<Bytes> {
        let outcome = match self {
            Self::Folder(drafter) => drafter.take(origin, step).await,
            Self::Coordinator { address, network } => ask(&**network, address, &(origin, step)).await,
        };
        outcome.with_context(|| format!("cannot convert the logs for {self}"))
    }
}

async fn ask(network: &dyn Network, address: &Address, request: &(u64, Step)) -> Result<Bytes> {
    const ADVICE: &str = "start it with --await-conversion";
    let answer = tokio::time::timeout(STEP_LIMIT, network.call(address, REQUEST.encode(request))).await;
    let answer = answer.map_err(|_| anyhow!("it has not answered in {STEP_LIMIT:?}; {ADVICE}"))?;
    let answer = answer.map_err(|error| anyhow!("{}; {ADVICE}", error.reason))?;
    let outcome: Result<Bytes, String> = RESPONSE.decode(&answer).map_err(|_| anyhow!("it is at work; {ADVICE}"))?;
    outcome.map_err(anyhow::Error::msg)
}

impl Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(drafter) => write!(formatter, "the folder {}", drafter.dir.display()),
            Self::Coordinator { address, .. } => write!(formatter, "the coordinator {address}"),
        }
    }
}
