//! A log in a folder that the nodes of one machine share, however many of them are coordinators.
//!
//! It has three seats, so that damage is mended. Whoever has the folder's lock hosts all of them, on ports of the system's
//! choosing, and another coordinator takes over when that process ends.
//!
//! | | |
//! |---|---|
//! | `seat-N/` | A seat, laid out as a coordinator's `dir` would be |
//! | `lock` | Held by the host |
//! | `addresses` | Where each seat listens, one on a line |

use std::convert::Infallible;
use std::fs::{self, File, TryLockError};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use tidewater_command::fatal::fatal;
use tidewater_host::{Address, Host, Network, Unreachable};
use tidewater_settings::Settings;
use tidewater_transport::TcpNetwork;
use tokio::time::sleep;

use super::own::{OwnSeats, Placing};
use super::{POLL_INTERVAL, Seat};

/// Each is the name of a seat's folder, and what stands for its address.
pub const SEATS: [&str; 3] = ["seat-0", "seat-1", "seat-2"];
const ADDRESSES_FILE: &str = "addresses";
/// After so long the addresses are read again.
const ADDRESSES_LIFE: Duration = Duration::from_millis(50);

/// The seats' folders, in their order.
pub fn seat_dirs(folder: &Path) -> [PathBuf; 3] {
    SEATS.map(|name| folder.join(name))
}

/// Locks a file in the folder, which is made if need be, unless another process has it.
pub fn try_lock(folder: &Path, name: &str) -> Result<Option<File>> {
    let lock = || {
        fs::create_dir_all(folder)?;
        let file = File::options().append(true).create(true).open(folder.join(name))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    };
    lock().with_context(|| format!("cannot use the log in {}", folder.display()))
}

/// A process that may host a folder's seats.
pub struct FolderHost {
    folder: PathBuf,
    /// Where its ports are to listen, and what others call that.
    interface: (IpAddr, Option<String>),
    hosted: OnceLock<(OwnSeats, File)>,
}

impl FolderHost {
    /// It hosts nothing yet.
    pub fn new(folder: &Path, interface: IpAddr, advertised_host: Option<&str>) -> Self {
        Self { folder: folder.into(), interface: (interface, advertised_host.map(Into::into)), hosted: OnceLock::new() }
    }

    /// Takes the seats and waits for their elections, unless another process has them. Says which.
    pub async fn try_take(&self, settings: &Settings, host: &Host, accepts_loss: bool) -> Result<bool> {
        let Some(lock) = try_lock(&self.folder, "lock")? else { return Ok(false) };
        let (interface, advertise) = (self.interface.0, self.interface.1.as_deref());
        let placings =
            seat_dirs(&self.folder).map(|dir| Placing { dir, listen: SocketAddr::new(interface, 0), advertise });
        let seats = OwnSeats::take(settings, &placings, accepts_loss).await?;
        // In its place, so that a full disk has room for it. A reader that meets half of it reads again in a moment.
        let (path, lines) = (self.folder.join(ADDRESSES_FILE), seats.addresses().join("\n") + "\n");
        fs::write(&path, lines).with_context(|| format!("cannot write {}", path.display()))?;
        let (seats, _) = self.hosted.get_or_init(|| (seats, lock));
        seats.await_leaders(host).await.map_err(fatal).map(|()| true)
    }

    /// Hosts the seats from whenever no other process does.
    pub async fn stand_by(&self, settings: &Settings, host: &Host, accepts_loss: bool) -> Result<Infallible> {
        while !self.try_take(settings, host, accepts_loss).await? {
            sleep(POLL_INTERVAL).await;
        }
        tracing::info!("this coordinator keeps the log in {}", self.folder.display());
        Ok(futures::future::select_all(self.seats().iter().map(|seat| Box::pin(seat.report_trouble()))).await.0)
    }

    /// Those that it hosts, which are all or none.
    pub fn seats(&self) -> &[Seat] {
        self.hosted.get().map_or(&[], |(seats, _)| seats.all())
    }

    /// Returns once another process can take them.
    pub async fn leave(self) -> Result<()> {
        match self.hosted.into_inner() {
            Some((seats, _lock)) => seats.leave().await,
            None => Ok(()),
        }
    }
}

/// Reaches a folder's seats by their names, wherever their host has said that they listen.
pub(super) struct FolderNetwork {
    file: PathBuf,
    network: TcpNetwork,
    /// The file's lines, and when it was read.
    known: Mutex<Option<(Vec<Address>, Instant)>>,
}

impl FolderNetwork {
    pub fn new(folder: &Path, network: TcpNetwork) -> Self {
        Self { file: folder.join(ADDRESSES_FILE), network, known: Mutex::default() }
    }

    fn address_of(&self, seat: &Address) -> Option<Address> {
        let mut known = self.known.lock().expect("no holder panics");
        known.take_if(|(_, read_at)| read_at.elapsed() > ADDRESSES_LIFE);
        let (addresses, _) = known.get_or_insert_with(|| {
            let text = fs::read_to_string(&self.file).unwrap_or_default();
            let whole_lines = text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
            (whole_lines.map(Address::from).collect(), Instant::now())
        });
        addresses.get(SEATS.iter().position(|name| *name == &**seat)?).cloned()
    }
}

#[async_trait]
impl Network for FolderNetwork {
    fn send(&self, to: &Address, message: Bytes) {
        if let Some(address) = self.address_of(to) {
            self.network.send(&address, message);
        }
    }

    async fn call(&self, to: &Address, request: Bytes) -> Result<Bytes, Unreachable> {
        let unhosted = || Unreachable { address: to.clone(), reason: "no coordinator has hosted it".into() };
        self.network.call(&self.address_of(to).ok_or_else(unhosted)?, request).await
    }
}
