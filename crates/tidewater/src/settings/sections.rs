//! Each section of the settings file is also a group of flags and of environment variables.

use std::net::SocketAddr;
use std::path::PathBuf;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tidewater_placement::Strategy;
use tidewater_storage::{LogSpec, StoreSpec};

use super::Written;
use super::values::{Endpoint, Name, Window};

/// `[cluster]`: how a node finds the rest.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Cluster")]
pub struct Cluster {
    /// The cluster's name. Nodes refuse peers that have another [default: tidewater]
    #[arg(long = "cluster", env = "TIDEWATER_CLUSTER")]
    pub name: Option<Written<Name>>,
    /// Where all the coordinators listen
    #[arg(long, env = "TIDEWATER_COORDINATORS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub coordinators: Option<Vec<Written<Endpoint>>>,
    /// Where updates are kept: kafka://HOST:PORT,... or, on one machine, a folder
    #[arg(long, env = "TIDEWATER_LOG")]
    pub log: Option<Written<LogSpec>>,
    /// Where checkpoints are kept: s3://BUCKET/PREFIX or a folder that all nodes share
    #[arg(long, env = "TIDEWATER_STORE")]
    pub store: Option<Written<StoreSpec>>,
}

/// `[engine]`: what is computed, and how.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Engine")]
pub struct Engine {
    /// What to compute: fraud, cdlp[:ROUNDS], pagerank[:ROUNDS] [default: fraud]
    #[arg(long, env = "TIDEWATER_PROGRAMS", value_name = "NAME,...", value_delimiter = ',')]
    pub programs: Option<Vec<String>>,
    /// Forget edges older than this, as in 7d or 600s. It is fixed for the life of a cluster
    #[arg(long, env = "TIDEWATER_WINDOW", value_name = "DURATION")]
    pub window: Option<Written<Window>>,
    /// How vertices are placed: adaptive, hash (never move) or frozen (settle, then stop) [default: adaptive]
    #[arg(long, env = "TIDEWATER_PLACEMENT")]
    pub placement: Option<Written<Strategy>>,
    /// The memory that one worker may use, as in 4GiB. Near it, inserts are refused
    #[arg(long, env = "TIDEWATER_MEMORY_LIMIT", value_name = "SIZE")]
    pub memory_limit: Option<Written<ByteSize>>,
}

/// `[security]`: mutual TLS between nodes.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Security")]
pub struct Security {
    /// The certificate of the authority that all nodes' certificates come from
    #[arg(long, env = "TIDEWATER_AUTHORITY", value_name = "PEM")]
    pub authority: Option<PathBuf>,
    /// The certificate that this node shows other nodes
    #[arg(long, env = "TIDEWATER_NODE_CERTIFICATE", value_name = "PEM")]
    pub node_certificate: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, env = "TIDEWATER_NODE_KEY", value_name = "PEM")]
    pub node_key: Option<PathBuf>,
    /// Allow addresses beyond loopback without TLS and tokens. Whoever can reach them can read and change the graph
    #[arg(long, env = "TIDEWATER_INSECURE", num_args = 0, default_missing_value = "true")]
    pub insecure: Option<bool>,
}

/// `[worker]`
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Worker")]
pub struct Worker {
    /// Where to listen for other nodes. With port 0 the system chooses [default: 127.0.0.1:0]
    #[arg(long, env = "TIDEWATER_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Where other nodes reach this one, if not where it listens
    #[arg(long, env = "TIDEWATER_ADVERTISE", value_name = "HOST[:PORT]")]
    pub advertise: Option<String>,
    /// Workers with the same machine name may fail together, so they keep no copies for each other [default: host name]
    #[arg(long, env = "TIDEWATER_MACHINE", value_name = "NAME")]
    pub machine: Option<String>,
    /// This worker's own disk. It only speeds up recovery, and may be lost
    #[arg(long, env = "TIDEWATER_DIR")]
    pub dir: Option<PathBuf>,
    /// Stand by until another worker is lost
    #[arg(long, env = "TIDEWATER_SPARE", num_args = 0, default_missing_value = "true")]
    pub spare: Option<bool>,
}

/// `[coordinator]`
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Coordinator")]
pub struct Coordinator {
    /// Where to listen for workers [default: 127.0.0.1:7402]
    #[arg(long, env = "TIDEWATER_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Where other nodes reach this one, if not where it listens
    #[arg(long, env = "TIDEWATER_ADVERTISE", value_name = "HOST[:PORT]")]
    pub advertise: Option<String>,
}

/// `[gateway]`
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Gateway")]
pub struct Gateway {
    /// Where to listen for clients [default: 127.0.0.1:7400]
    #[arg(long, env = "TIDEWATER_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
}
