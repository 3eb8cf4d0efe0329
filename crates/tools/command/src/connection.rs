//! How a command finds a running cluster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tidewater_client::{Client, Credentials};

/// The gateways, and what they may ask for.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Cluster")]
pub struct Connection {
    /// A gateway. Give several, separated by commas, to share the load and to fail over
    #[arg(long, env = "TIDEWATER_URL", default_value = "http://127.0.0.1:7400", value_delimiter = ',')]
    url: Vec<String>,
    /// A bearer token. Prefer the environment variable, which other users cannot see
    #[arg(long, env = "TIDEWATER_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The certificate authority that signed the gateways' certificates, as PEM
    #[arg(long, env = "TIDEWATER_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

/// Long enough to ride out a failover, and short enough that a wrong URL does not seem to hang.
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(8);

impl Connection {
    /// False only for a command that takes the default away.
    pub fn has_url(&self) -> bool {
        !self.url.is_empty()
    }

    /// The gateways' addresses.
    pub fn urls(&self) -> &[String] {
        &self.url
    }

    /// The token and the certificate authority that were given.
    pub fn credentials(&self) -> Result<Credentials> {
        let read = |file: &PathBuf| std::fs::read(file).with_context(|| format!("cannot read {}", file.display()));
        Ok(Credentials { token: self.token.clone(), authorities: self.ca.as_ref().map(read).transpose()? })
    }

    /// A client for these gateways.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::with_credentials(&self.url, &self.credentials()?)?.with_patience(PATIENCE))
    }
}
