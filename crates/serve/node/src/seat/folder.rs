//! A log in a folder that the nodes of one machine share, however many of them are coordinators.
//!
//! It has three seats, so that damage is mended. Whoever has the folder's lock hosts all of them, on ports of the system's
//! choosing, and another coordinator takes over when that process ends. A lock outlives a freeze, so a coordinator keeps
//! only one seat in its own process, and starts a *keeper* for each of the others.
//!
//! | | |
//! |---|---|
//! | `seat-N/` | A seat, laid out as a coordinator's `dir` would be |
//! | `seat-N.address` | Where it listens |
//! | `lock` | Held by the host |

use std::convert::Infallible;
use std::fs::{self, File, TryLockError};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{select_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidewater_command::fatal::fatal;
use tidewater_host::{Address, Host, Network, Unreachable};
use tidewater_process::supervisor::{Node, OwnBinary, Supervisor, stop_requested};
use tidewater_settings::{LogPlace, Settings};
use tidewater_transport::TcpNetwork;
use tokio::time::sleep;

use super::own::{OwnSeats, Placing};
use super::{POLL_INTERVAL, Seat};

/// Each is the name of a seat's folder, and what stands for its address.
pub const SEATS: [&str; 3] = ["seat-0", "seat-1", "seat-2"];
/// After so long the addresses are read again.
const ADDRESSES_LIFE: Duration = Duration::from_millis(50);
/// The hidden command that runs [`keep_seat`].
pub const KEEPER_COMMAND: &str = "keep-seat";
/// It has the [`Keeper`].
const KEEPER_VARIABLE: &str = "TIDEWATER_KEEPER";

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

/// Where seats listen.
#[derive(Clone, Serialize, Deserialize)]
pub struct Interface {
    /// The system chooses the ports.
    pub address: IpAddr,
    /// What others call it, if not the same.
    pub advertised: Option<String>,
}

impl Interface {
    fn placing(&self, dir: PathBuf) -> Placing<'_> {
        Placing { dir, listen: SocketAddr::new(self.address, 0), advertise: self.advertised.as_deref() }
    }
}

/// All of a folder's seats, in this process.
pub struct TakenFolder {
    seats: OwnSeats,
    lock: File,
}

impl TakenFolder {
    /// Takes the seats and waits for their elections, unless another process has them.
    pub async fn try_take(
        folder: &Path,
        interface: &Interface,
        settings: &Settings,
        host: &Host,
        accepts_loss: bool,
    ) -> Result<Option<Self>> {
        let Some(lock) = try_lock(folder, "lock")? else { return Ok(None) };
        let dirs = seat_dirs(folder);
        let seats = OwnSeats::take(settings, &dirs.clone().map(|dir| interface.placing(dir)), accepts_loss).await?;
        dirs.iter().zip(seats.addresses()).try_for_each(|(dir, address)| write_address(dir, address))?;
        seats.await_leaders(host).await.map_err(fatal)?;
        Ok(Some(Self { seats, lock }))
    }

    /// Returns once another process can take them.
    pub async fn leave(self) -> Result<()> {
        self.seats.leave().await
    }
}

/// A coordinator that may host a folder's seats.
pub struct FolderHost {
    folder: PathBuf,
    interface: Interface,
    binary: OwnBinary,
    own: OnceLock<Seat>,
}

impl FolderHost {
    /// It hosts nothing yet.
    pub fn new(folder: &Path, interface: Interface) -> Result<Self> {
        Ok(Self { folder: folder.into(), interface, binary: OwnBinary::find()?, own: OnceLock::new() })
    }

    /// Hosts the seats from whenever no other process does. Use it on the main thread, with which the keepers end.
    pub async fn stand_by(&self, settings: &Settings, host: &Host, accepts_loss: bool) -> Result<Infallible> {
        let TakenFolder { seats, lock: _lock } = loop {
            match TakenFolder::try_take(&self.folder, &self.interface, settings, host, accepts_loss).await? {
                Some(taken) => break taken,
                None => sleep(POLL_INTERVAL).await,
            }
        };
        tracing::info!("this coordinator keeps the log in {}", self.folder.display());
        let mut others = seats.into_seats();
        let own = self.own.get_or_init(|| others.remove(0));
        let all = || others.iter().chain([own]);
        // A seat that counts still does in another process, so a keeper needs nobody's word for its disk.
        let soundness = async {
            while all().any(|seat| seat.trouble().is_some()) {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = soundness => {}
            (never, ..) = select_all(all().map(|seat| Box::pin(seat.report_trouble()))) => match never {},
        }
        try_join_all(others.into_iter().map(Seat::stop)).await?;

        let mut keepers = Supervisor::new(None);
        for number in 1..SEATS.len() {
            keepers.keep(self.keeper(number, settings)?);
        }
        tokio::select! {
            error = keepers.run() => Err(error),
            never = own.report_trouble() => Ok(never),
        }
    }

    /// The one in its own process, while it is the host.
    pub fn seats(&self) -> &[Seat] {
        self.own.get().map_or(&[], std::slice::from_ref)
    }

    fn keeper(&self, number: usize, settings: &Settings) -> Result<Node> {
        let (cluster, security) = (settings.cluster.clone(), settings.security.clone());
        let settings = Settings { cluster, security, ..Settings::default() };
        let keeper = toml::to_string(&Keeper { number, interface: self.interface.clone(), settings })?;
        let binary = self.binary.clone();
        let launch = Box::new(move || {
            let mut command = binary.command();
            command.arg(KEEPER_COMMAND).env(KEEPER_VARIABLE, &keeper);
            command
        });
        let (name, dir) = (format!("the keeper of {}", SEATS[number]), self.folder.join(SEATS[number]));
        Ok(Node { name, role: "keeper", replica: None, zone: None, dir, output: None, launch })
    }
}

/// What a keeper is told. It does not read the settings' file, which may have changed since its coordinator did.
#[derive(Serialize, Deserialize)]
struct Keeper {
    number: usize,
    interface: Interface,
    settings: Settings,
}

/// Keeps the one seat that a [`FolderHost`] has started this process for.
pub async fn keep_seat() -> Result<()> {
    let stop = stop_requested()?;
    let told = std::env::var(KEEPER_VARIABLE).context("only a coordinator starts this")?;
    let Keeper { number, interface, settings } = toml::from_str(&told)?;
    let (LogPlace::Folder(folder), Some(name)) = (settings.cluster.log_place()?, SEATS.get(number)) else {
        bail!("no folder has such a voter");
    };
    let placing = interface.placing(folder.join(name));
    let (seat, address) = placing.take(&settings, number).await?;
    write_address(&placing.dir, &address)?;
    tokio::select! {
        never = seat.report_trouble() => match never {},
        () = stop => Ok(()),
    }
}

fn address_file(seat_dir: &Path) -> PathBuf {
    seat_dir.with_extension("address")
}

/// In its place, so that a full disk has room for it. A reader that meets half of it reads again in a moment.
fn write_address(seat_dir: &Path, address: &Address) -> Result<()> {
    let file = address_file(seat_dir);
    fs::write(&file, format!("{address}\n")).with_context(|| format!("cannot write {}", file.display()))
}

/// Reaches a folder's seats by their names, wherever they have said that they listen.
pub(super) struct FolderNetwork {
    files: [PathBuf; 3],
    network: TcpNetwork,
    /// What the files say, and when they were read.
    known: Mutex<Option<(Addresses, Instant)>>,
}

type Addresses = [Option<Address>; 3];

impl FolderNetwork {
    pub fn new(folder: &Path, network: TcpNetwork) -> Self {
        Self { files: seat_dirs(folder).map(|dir| address_file(&dir)), network, known: Mutex::default() }
    }

    fn address_of(&self, seat: &Address) -> Option<Address> {
        let mut known = self.known.lock().expect("no holder panics");
        known.take_if(|(_, read_at)| read_at.elapsed() > ADDRESSES_LIFE);
        let read = |file: &PathBuf| fs::read_to_string(file).ok()?.strip_suffix('\n').map(Address::from);
        let (addresses, _) = known.get_or_insert_with(|| (self.files.each_ref().map(read), Instant::now()));
        addresses[SEATS.iter().position(|name| *name == &**seat)?].clone()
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
