//! How a node reaches the seats of its log.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use tidewater_host::{Address, LogName, Network, Runtime};
use tidewater_quorum::Client;
use tidewater_settings::{LogPlace, Settings};
use tidewater_storage::LogLabel;
use tidewater_transport::{Identity, TcpNetwork};

use super::folder::{self, FolderNetwork};

/// The seats that some settings name.
pub struct Route {
    /// Tells their logs from those that they have replaced.
    pub label: LogLabel,
    /// What the voters and their clients call each.
    pub seats: Vec<Address>,
    /// If they are in one, it knows where they listen.
    folder: Option<PathBuf>,
    identity: Identity,
}

impl Route {
    /// Fails if the settings name no sound set of seats.
    pub fn of(settings: &Settings) -> Result<Self> {
        let (label, seats, folder) = match settings.cluster.log_place()? {
            LogPlace::Coordinators(label) => (label, settings.cluster.seats()?, None),
            LogPlace::Folder(path) => (LogLabel::default(), folder::SEATS.map(Address::from).into(), Some(path)),
        };
        Ok(Self { label, seats, folder, identity: crate::identity(settings)? })
    }

    /// New connections to them, on the current tokio runtime.
    pub fn network(&self) -> Arc<dyn Network> {
        let network = TcpNetwork::new(self.identity.clone());
        match &self.folder {
            Some(folder) => Arc::new(FolderNetwork::new(folder, network)),
            None => Arc::new(network),
        }
    }

    /// A client with connections of its own, so that no heartbeat and no control record waits behind updates.
    pub fn client(&self, log: LogName, runtime: Arc<dyn Runtime>) -> Result<Client> {
        Ok(Client::new(self.label.as_str(), self.seats.clone(), log, runtime, self.network(), getrandom::u64()?))
    }
}
