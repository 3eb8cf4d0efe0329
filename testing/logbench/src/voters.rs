//! Voters as processes on this machine's loopback.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tidewater_host::{Address, LogName};
use tidewater_quorum::{Client, Config, Voter};
use tidewater_storage::FolderDisk;
use tidewater_transport::{Identity, Server, TcpNetwork, TokioRuntime};

const CLUSTER: &str = "logbench";

fn identity() -> Identity {
    Identity { cluster: CLUSTER.into(), tls: None }
}

/// Runs one voter until its parent closes its input.
pub async fn serve(seats: Vec<Address>, seat: usize, folder: &Path) -> Result<()> {
    let server = Server::bind(seats[seat].parse()?, identity())?;
    let disk = FolderDisk::open(folder, &tokio::runtime::Handle::current())?.context("the folder is in use")?;
    let (runtime, network) = (Arc::new(TokioRuntime::new()?), Arc::new(TcpNetwork::new(identity())));
    let voter = Voter::start(Config::new(CLUSTER, seats, seat), runtime, network, Arc::new(disk), getrandom::u64()?);
    voter.allow_founding();
    tokio::spawn(server.serve(Arc::new(voter)));
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await?;
    Ok(())
}

pub struct Voters {
    addresses: Vec<Address>,
    children: Vec<Child>,
    folder: tempfile::TempDir,
}

impl Voters {
    pub fn start(seats: usize, within: &Path) -> Result<Self> {
        let ports = (0..seats).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
        let addresses = ports.into_iter().map(|it| Ok(it.local_addr()?.to_string().into())).collect::<Result<_>>()?;
        let mut voters = Self { addresses, children: Vec::new(), folder: tempfile::tempdir_in(within)? };
        for seat in 0..seats {
            voters.children.push(voters.spawn(seat)?);
        }
        Ok(voters)
    }

    fn folder_of(&self, seat: usize) -> PathBuf {
        self.folder.path().join(seat.to_string())
    }

    fn spawn(&self, seat: usize) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["--serve", &seat.to_string(), "--at", &self.addresses.join(","), "--dir"]);
        Ok(command.arg(self.folder_of(seat)).stdin(Stdio::piped()).spawn()?)
    }

    /// With connections of its own.
    pub fn client(&self) -> Result<Arc<Client>> {
        let (runtime, network) = (Arc::new(TokioRuntime::new()?), Arc::new(TcpNetwork::new(identity())));
        let seats = self.addresses.clone();
        Ok(Arc::new(Client::new(CLUSTER, seats, LogName::Updates, runtime, network, getrandom::u64()?)))
    }

    pub fn signal(&self, seat: usize, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.children[seat]), signal)?)
    }

    /// Starts a voter that has been killed again.
    pub fn restart(&mut self, seat: usize, is_wiped: bool) -> Result<()> {
        self.children[seat].wait()?;
        if is_wiped {
            std::fs::remove_dir_all(self.folder_of(seat))?;
        }
        self.children[seat] = self.spawn(seat)?;
        Ok(())
    }

    /// The processor time of those that run now, as far as the system tells.
    pub fn cpu_time(&self) -> Duration {
        let time_of = |child: &Child| {
            let stat = std::fs::read_to_string(format!("/proc/{}/stat", child.id())).ok()?;
            let hundredths = stat.rsplit(')').next()?.split_whitespace().skip(11).take(2);
            hundredths.map(|it| Some(Duration::from_millis(10) * it.parse().ok()?)).sum::<Option<Duration>>()
        };
        self.children.iter().filter_map(time_of).sum()
    }
}

impl Drop for Voters {
    fn drop(&mut self) {
        for child in &mut self.children {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}
