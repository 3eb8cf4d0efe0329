//! Each section of the settings file is also a group of flags and of environment variables.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tidewater_client::BUILT_IN_MODEL;
use tidewater_compute::Catalog;
use tidewater_placement::Strategy;
use tidewater_programs::{ModelFile, ProgramSpec};
use tidewater_protocol::control::{Choices, Configuration};
use tidewater_protocol::route::Route;
use tidewater_protocol::settings::Settings;
use tidewater_protocol::sources::SourceBudgets;
use tidewater_records::Numbering;
use tidewater_storage::{LogSpec, StoreSpec};

use super::Written;
use super::trimming::{DEFAULT_TRIM_AFTER, TrimAfter};
use super::values::{Endpoint, Name, Period, Threads, Until, Window, by_name};
use crate::read_model_file;

/// `[cluster]`: how a node finds the rest.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Cluster")]
pub struct Cluster {
    /// The cluster's name. Nodes refuse peers that have another [default: tidewater]
    #[arg(id = "cluster", long, value_name = "NAME", env = "TIDEWATER_CLUSTER")]
    pub name: Option<Written<Name>>,
    /// Where all the coordinators listen, in the same order for every node
    #[arg(long, env = "TIDEWATER_COORDINATORS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub coordinators: Option<Vec<Written<Endpoint>>>,
    /// Leave it out, and each coordinator keeps a copy of the log in its `dir`. Give replicated://LABEL for new logs beside
    /// those, or, on one machine, a folder that is to have all copies
    #[arg(long, env = "TIDEWATER_LOG")]
    pub log: Option<Written<LogSpec>>,
    /// Allow fewer than five coordinators, which acknowledge a write with fewer than three copies
    #[arg(long, env = "TIDEWATER_FEWER_COPIES", num_args = 0, default_missing_value = "true")]
    pub fewer_copies: Option<bool>,
    /// Where checkpoints are kept: s3://BUCKET/PREFIX or a folder that all nodes share
    #[arg(long, env = "TIDEWATER_STORE")]
    pub store: Option<Written<StoreSpec>>,
    /// This node's zone: a group of machines that may all be lost at once
    #[arg(long, env = "TIDEWATER_ZONE", value_name = "NAME")]
    pub zone: Option<Written<Name>>,
}

/// `[engine]`: what is computed, and how. Coordinators read it, and tell the workers.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Engine")]
#[allow(
    rustdoc::broken_intra_doc_links,
    reason = "these comments are the help, in which brackets mark what is optional"
)]
pub struct Engine {
    /// What to compute: suspicion, fraud, degrees, activity, recent[:prefixes=A+B], cdlp[:ROUNDS], pagerank[:ROUNDS],
    /// wcc, bfs:source=ID, sssp:source=ID, lcc, kcore [default: what was served, or suspicion]
    #[arg(long, env = "TIDEWATER_PROGRAMS", value_name = "NAME,...", value_delimiter = ',')]
    pub programs: Option<Vec<String>>,
    /// A model that `train` made, or `built-in`. Only coordinators read the file [default: what was served, or built-in]
    #[arg(long, env = "TIDEWATER_MODEL", value_name = "FILE")]
    pub model: Option<PathBuf>,
    /// Forget calls older than this, as in 7d or 600s. It is fixed for the life of a cluster
    #[arg(long, env = "TIDEWATER_WINDOW", value_name = "DURATION")]
    pub window: Option<Written<Window>>,
    /// Where a new cluster's window ends, as in 2026-04-01 for the history before that day. Later calls are refused, until
    /// `tidewater advance` moves it on [default: now]
    #[arg(long, env = "TIDEWATER_UNTIL", value_name = "DATE|now")]
    pub until: Option<Written<Until>>,
    /// Take calls that will have left the window by its end, as in a replay of a long history [default: false]
    #[arg(long, env = "TIDEWATER_TAKE_OLD_CALLS", value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub take_old_calls: Option<bool>,
    /// How vertices are placed: adaptive, hash (never move) or frozen (settle, then stop) [default: adaptive]
    #[arg(long, env = "TIDEWATER_PLACEMENT")]
    pub placement: Option<Written<Strategy>>,
    /// How workers reach each other:
    /// direct, grid (in two legs), relays (in three) or auto (by their number) [default: auto]
    #[arg(long, env = "TIDEWATER_ROUTE", value_parser = by_name::<Route>)]
    pub route: Option<Route>,
    /// Whether only a lost worker's share is loaded again, and not the whole graph. It costs some CPU, memory and disk
    /// [default: true]
    #[arg(long, env = "TIDEWATER_REPAIRS", value_name = "BOOL")]
    pub repairs: Option<bool>,
    /// How often a changing graph is checkpointed. A recovery replays about this much of the log [default: 3s]
    #[arg(long, env = "TIDEWATER_CHECKPOINT_INTERVAL", value_name = "DURATION")]
    pub checkpoint_interval: Option<Written<Period>>,
    /// Delete updates once a checkpoint this old holds them, or never. The store then has the only copy
    /// [default: 1h if the log is on one disk or the store is Amazon S3 across zones, and otherwise never]
    #[arg(long, env = "TIDEWATER_TRIM_AFTER", value_name = "DURATION")]
    pub trim_after: Option<Written<TrimAfter>>,
    /// The gaps in its ids from which a source may open no more. Under 20000 counts as that [default: 100000]
    #[arg(long, env = "TIDEWATER_GAPS_PER_SOURCE", value_name = "N")]
    pub gaps_per_source: Option<u64>,
    /// The most sources that one token may ever write [default: 100000]
    #[arg(long, env = "TIDEWATER_SOURCES_PER_TOKEN", value_name = "N")]
    pub sources_per_token: Option<u64>,
}

impl Engine {
    /// These settings over the engine's defaults, provided that `catalog` has their programs.
    pub fn resolve(&self, catalog: &Catalog) -> anyhow::Result<Settings> {
        let default = Settings::default();
        let gaps_per_source = self.gaps_per_source.unwrap_or(default.source_budgets.gaps_per_source);
        Ok(Settings {
            window: self.window.as_ref().map(|window| window.0),
            programs: self.programs(catalog)?,
            placement: self.placement.as_deref().copied().unwrap_or(default.placement),
            route: self.route.unwrap_or(default.route),
            checkpoint_interval: self.checkpoint_interval.as_ref().map_or(default.checkpoint_interval, |time| time.0),
            trim_after: self.trim_after.as_ref().and_then(|time| time.0),
            source_budgets: SourceBudgets {
                gaps_per_source: gaps_per_source.max(SourceBudgets::GAPS_MIN),
                sources_per_token: self.sources_per_token.unwrap_or(default.source_budgets.sources_per_token),
            },
            limits: default.limits,
        })
    }

    /// The inverse of [`Engine::resolve`], without the model, which is a file of its own.
    pub fn of(settings: &Settings, choices: Choices) -> anyhow::Result<Self> {
        Ok(Self {
            programs: Some(settings.programs.iter().map(ToString::to_string).collect()),
            model: None,
            window: settings.window.map(|seconds| Written::of(format!("{seconds}s"))).transpose()?,
            until: None,
            take_old_calls: choices.take_old_calls.then_some(true),
            placement: Some(Written::of(settings.placement)?),
            route: Some(settings.route),
            repairs: choices.are_repairs_off.then_some(false),
            checkpoint_interval: Some(Written::of(humantime::format_duration(settings.checkpoint_interval))?),
            trim_after: match settings.trim_after {
                // The default depends on the store, and a restored cluster may have another.
                Some(DEFAULT_TRIM_AFTER) if !choices.is_trim_after_given => None,
                Some(time) => Some(Written::of(humantime::format_duration(time))?),
                None => Some(Written::of("never")?),
            },
            gaps_per_source: Some(settings.source_budgets.gaps_per_source),
            sources_per_token: Some(settings.source_budgets.sources_per_token),
        })
    }

    /// Refuses an `until` that would do nothing.
    pub fn ensure_window_to_end(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.until.is_none() || self.window.is_some(),
            "--until says where a window ends; give --window too"
        );
        Ok(())
    }

    /// A settings file that has this section alone.
    pub fn to_file(&self) -> anyhow::Result<String> {
        Ok(format!("[engine]\n{}", toml::to_string(self)?))
    }

    /// The programs, with the model and every default written out.
    pub fn programs(&self, catalog: &Catalog) -> anyhow::Result<Vec<ProgramSpec>> {
        let named = match &self.programs {
            Some(names) => names.iter().map(|name| name.as_str().into()).collect(),
            None => vec![tidewater_builtin::DEFAULT_PROGRAM.into()],
        };
        Ok(catalog.resolve(&named, self.model.as_deref().map(read_model_option).transpose()?.flatten())?)
    }

    /// The programs and the model that were named, without any of this release's defaults. `resolved` is what they became.
    pub fn programs_as_written(&self, resolved: &[ProgramSpec]) -> String {
        let model = resolved.iter().find_map(|spec| spec.model.as_ref()).filter(|_| self.model.is_some());
        let names = self.programs.iter().flatten().cloned();
        let is_built_in = self.model.as_ref().is_some_and(|path| path.as_os_str() == BUILT_IN_MODEL);
        let mark = if is_built_in { Configuration::BUILT_IN } else { "" };
        Vec::from_iter(names.chain(model.map(|model| format!("{}{mark}", model.digest())))).join(",")
    }
}

/// The file that a `--model` names, or `None` if it asks for the built-in model.
pub fn read_model_option(path: &Path) -> anyhow::Result<Option<ModelFile>> {
    (path.as_os_str() != BUILT_IN_MODEL).then(|| read_model_file(path)).transpose()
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
    /// Allow addresses beyond loopback without TLS and tokens, and tokens without mutual TLS.
    /// Whoever can reach those ports can read and change the graph
    #[arg(long, env = "TIDEWATER_INSECURE", num_args = 0, default_missing_value = "true")]
    pub insecure: Option<bool>,
}

/// `[worker]`
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Worker")]
pub struct Worker {
    /// A name that no other worker has, kept over restarts [default: from its machine and folder]
    #[arg(long, env = "TIDEWATER_NAME")]
    pub name: Option<String>,
    /// Where to listen for other nodes. With port 0 the system chooses [default: 127.0.0.1:0]
    #[arg(long, env = "TIDEWATER_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Where other nodes reach this one, if not where it listens
    #[arg(long, env = "TIDEWATER_ADVERTISE", value_name = "HOST[:PORT]")]
    pub advertise: Option<String>,
    /// Serve /metrics, /healthz and /readyz here, over plain HTTP and to anyone
    #[arg(long, env = "TIDEWATER_METRICS", value_name = "IP:PORT")]
    pub metrics: Option<SocketAddr>,
    /// Workers with the same machine name may fail together, so they keep no copies for each other [default: host name]
    #[arg(long, env = "TIDEWATER_MACHINE", value_name = "NAME")]
    pub machine: Option<String>,
    /// This worker's own disk. It only speeds up recovery, and may be lost
    #[arg(long, env = "TIDEWATER_DIR")]
    pub dir: Option<PathBuf>,
    /// The replica that it works for, from 0. Give all of a machine's workers the same [default: 0]
    #[arg(long, env = "TIDEWATER_REPLICA", value_name = "N")]
    pub replica: Option<u8>,
    /// Stand by until another worker is lost, in any replica
    #[arg(long, env = "TIDEWATER_SPARE", num_args = 0, default_missing_value = "true")]
    pub spare: Option<bool>,
    /// The memory that one worker may use, as in 4GiB. Near it, inserts are refused
    #[arg(long, env = "TIDEWATER_MEMORY_LIMIT", value_name = "SIZE")]
    pub memory_limit: Option<Written<ByteSize>>,
    /// How many threads it computes on, up to 32 [default: its share of the machine's cores]
    #[arg(long, env = "TIDEWATER_THREADS", value_name = "N")]
    pub threads: Option<Threads>,
    /// Take messages from this machine's workers through shared memory. Turn it off to shape or capture them on
    /// loopback [default: true]
    #[arg(long, env = "TIDEWATER_SHARED_MEMORY", value_name = "BOOL")]
    pub shared_memory: Option<bool>,
    /// Run this many workers, which share the cores, and restart any that dies.
    /// Each takes the next port, for metrics too, and a folder of its own
    #[arg(long, env = "TIDEWATER_PROCESSES", value_name = "N")]
    pub processes: Option<NonZero<u16>>,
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
    /// Serve /metrics, /healthz and /readyz here, over plain HTTP and to anyone
    #[arg(long, env = "TIDEWATER_METRICS", value_name = "IP:PORT")]
    pub metrics: Option<SocketAddr>,
    /// Nodes with the same machine name have one vote between them on what the store holds [default: host name]
    #[arg(long, env = "TIDEWATER_MACHINE", value_name = "NAME")]
    pub machine: Option<String>,
    /// This coordinator's own disk, for its copy of the log. Keep it over restarts
    /// [default: a folder named after its cluster and address, in $STATE_DIRECTORY or else the working directory]
    #[arg(long, env = "TIDEWATER_COORDINATOR_DIR")]
    pub dir: Option<PathBuf>,
    /// How many whole sets of workers the cluster has, from 1 to 10 [default: 1]
    #[arg(long, env = "TIDEWATER_REPLICAS", value_name = "N")]
    pub replicas: Option<u8>,
    /// How many workers each replica should have. More are welcome, and spares make up for fewer [default: 1]
    #[arg(long, env = "TIDEWATER_WORKERS", value_name = "N")]
    pub workers: Option<NonZero<usize>>,
    /// How long a worker may be silent before the cluster goes on without it; at least 500ms [default: 2s]
    #[arg(long, env = "TIDEWATER_FAILURE_TIMEOUT", value_name = "DURATION")]
    pub failure_timeout: Option<Written<Period>>,
}

/// `[gateway]`
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Gateway")]
pub struct Gateway {
    /// Where to listen for clients [default: 127.0.0.1:7400]
    #[arg(long, env = "TIDEWATER_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Serve HTTPS with this certificate
    #[arg(long, env = "TIDEWATER_CERTIFICATE", value_name = "PEM")]
    pub certificate: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, env = "TIDEWATER_KEY", value_name = "PEM")]
    pub key: Option<PathBuf>,
    /// Admit only the bearer tokens whose hashes are in this file
    #[arg(long, env = "TIDEWATER_TOKENS", value_name = "FILE")]
    pub tokens: Option<PathBuf>,
    /// How many requests one token may make in a second. Further ones wait [default: 12000]
    #[arg(long, env = "TIDEWATER_TOKEN_REQUEST_RATE", value_name = "COUNT")]
    pub token_request_rate: Option<NonZero<u32>>,
    /// The memory for a gateway's copy of the scores, at 12 bytes for each above 0 in each replica. Numbers that do not fit
    /// are screened by the workers [default: 1GiB]
    #[arg(long, env = "TIDEWATER_SCREENING_MEMORY", value_name = "SIZE")]
    pub screening_memory: Option<Written<ByteSize>>,
    /// Whether a log that is trimmed keeps no copy of bulk imports. Their rows are then only as safe as the store, as after
    /// trimming [default: for imports of a million rows or more]
    #[arg(long, env = "TIDEWATER_IMPORTS_IN_STORE_ONLY", value_name = "BOOL")]
    pub imports_in_store_only: Option<bool>,
    /// Take a first import whole even if it fits only because it divides as a call graph does. One that does not then stops
    /// the workers until there are more [default: false]
    #[arg(long, env = "TIDEWATER_IMPORTS_HAVE_COMMUNITIES", value_name = "BOOL")]
    pub imports_have_communities: Option<bool>,
    /// For how long an imported file can be undone. The store keeps a checkpoint from before it, and the log since [default: 2d]
    #[arg(long, env = "TIDEWATER_UNDO_FOR", value_name = "DURATION")]
    pub undo_for: Option<Written<Period>>,
    /// The most that those may take of the store. Beyond it the oldest files can no longer be undone, and with 0 none can
    /// [default: 16GiB]
    #[arg(long, env = "TIDEWATER_UNDO_SIZE", value_name = "SIZE")]
    pub undo_size: Option<Written<ByteSize>>,
    /// Compress what goes into a replicated log. That saves two fifths of its disks and links, and costs every reader
    /// some CPU [default: true, unless all coordinators are on loopback]
    #[arg(long, env = "TIDEWATER_COMPRESS_LOG", value_name = "BOOL")]
    pub compress_log: Option<bool>,
    /// Has no effect
    #[arg(long, env = "TIDEWATER_POLL_FOR_FLOOR", value_name = "BOOL", hide = true)]
    pub poll_for_floor: Option<bool>,
    /// Where reads, flags and administration are recorded [default: tidewater-audit.log]
    #[arg(long, env = "TIDEWATER_AUDIT", value_name = "FILE")]
    pub audit: Option<PathBuf>,
    /// Where the console finds snapshots and keeps cases: a folder or s3://BUCKET/PREFIX that all gateways share
    #[arg(long, env = "TIDEWATER_PAST", value_name = "PLACE")]
    pub past: Option<Written<StoreSpec>>,
    /// The country whose national numbers the console shows and finds, such as GB, or `none` if ids are no phone numbers
    #[arg(long, env = "TIDEWATER_REGION", value_name = "COUNTRY")]
    pub region: Option<Written<Numbering>>,
}
