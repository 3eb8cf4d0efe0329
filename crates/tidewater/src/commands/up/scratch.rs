//! A cluster for the length of one command:
//! `tidewater up` as a child process, in a temporary folder unless told otherwise.

use std::ffi::OsString;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use tempfile::TempDir;
use tidewater_client::{Client, Credentials, Wanted};
use tidewater_gateway::{Role, issue_token};
use tidewater_settings::{Window, Written};
use tokio::process::Child;

use super::{Arguments, POLL_INTERVAL, REPORT_FILE};
use tidewater_process::supervisor::{self, OwnBinary};

const START_PATIENCE: Duration = Duration::from_secs(600);
/// Enough for the gateways and the coordinators.
const BLOCK_PORTS: u16 = 50;

/// All of `up`'s options, checked and then kept as they were written, so that a new one needs no code here.
#[derive(Clone, Debug)]
pub struct Options {
    /// Only if it was given.
    pub dir: Option<PathBuf>,
    /// In seconds, if it was given.
    pub window: Option<u32>,
    has_port: bool,
    /// The others that were given.
    pub flags: Vec<OsString>,
}

impl Options {
    /// These options with `programs`, unless they, the environment or a settings file may say what to compute.
    pub fn with_programs_unless_chosen(&self, programs: &str) -> Self {
        let mut options = self.clone();
        if !["programs", "model", "config", "restore"].into_iter().any(|name| self.is_given(name)) {
            options.flags.push(format!("--programs={programs}").into());
        }
        options
    }

    /// These options for a cluster that replays history, so that no live call ends its graph.
    pub fn replaying(&self) -> Self {
        let mut options = self.clone();
        options.flags.extend((!self.is_given("take-old-calls")).then(|| "--take-old-calls".into()));
        options
    }

    fn is_given(&self, name: &str) -> bool {
        std::env::var_os(format!("TIDEWATER_{}", name.to_uppercase().replace('-', "_"))).is_some()
            || self.flags.iter().any(|flag| flag.as_encoded_bytes().starts_with(format!("--{name}").as_bytes()))
    }
}

impl Args for Options {
    fn augment_args(command: Command) -> Command {
        Arguments::augment_args(command.next_help_heading("The cluster to start"))
            .mut_arg("dir", |dir| {
                dir.hide_default_value(true).help("Keep the cluster here, and not in a temporary folder")
            })
            .mut_arg("port", |port| {
                port.hide_default_value(true).help("The first gateway's port [default: the first free from 7400]")
            })
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for Options {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let is_given = |id: &str| matches.value_source(id) == Some(ValueSource::CommandLine);
        let (up, mut flags) = (Arguments::augment_args(Command::new("up")), Vec::new());
        for argument in up.get_arguments().filter(|it| it.get_id() != "dir" && is_given(it.get_id().as_str())) {
            let takes_value =
                argument.get_action().takes_values() && argument.get_num_args().is_none_or(|it| it.takes_values());
            for value in matches.get_raw(argument.get_id().as_str()).into_iter().flatten() {
                let mut flag = OsString::from(format!("--{}", argument.get_long().unwrap_or_default()));
                if takes_value {
                    flag.extend(["=".as_ref(), value]);
                }
                flags.push(flag);
            }
        }
        Ok(Self {
            dir: matches.get_one("dir").filter(|_| is_given("dir")).cloned(),
            window: matches.get_one::<Written<Window>>("window").map(|window| window.0),
            has_port: is_given("port"),
            flags,
        })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|options| *self = options)
    }
}

/// A cluster that ends with this process, even if this process is killed.
pub struct Scratch {
    supervisor: Child,
    dir: PathBuf,
    /// Has the supervisor's output, and by default the cluster too.
    temporary: TempDir,
    /// An admin's, if it has tokens.
    credentials: Credentials,
}

impl Scratch {
    /// Starts the processes. Call it on the main thread: they are tied to the thread that starts them.
    pub fn start(options: &Options) -> Result<Self> {
        Self::start_in(temporary_folder()?, options, Credentials::default())
    }

    /// The same with tokens, so that its clients can be told apart. It also gives a reader's.
    pub fn start_with_tokens(options: &Options) -> Result<(Self, Credentials)> {
        let has_config = options.flags.iter().any(|flag| flag.as_encoded_bytes().starts_with(b"--config"));
        ensure!(!has_config, "this cluster gets tokens of its own, so it takes no --config; start it yourself");
        let (temporary, mut options) = (temporary_folder()?, options.clone());
        let [tokens, settings] = ["tokens", "settings.toml"].map(|name| temporary.path().join(name));
        let issue = |role: Role| {
            issue_token(&tokens, &role.to_string(), role)
                .map(|token| Credentials { token: Some(token), authorities: None })
        };
        fs::write(&settings, format!("[gateway]\ntokens = {tokens:?}\n"))?;
        options.flags.extend(["--config".into(), settings.into()]);
        let (admin, reader) = (issue(Role::Admin)?, issue(Role::Reader)?);
        Ok((Self::start_in(temporary, &options, admin)?, reader))
    }

    fn start_in(temporary: TempDir, options: &Options, credentials: Credentials) -> Result<Self> {
        let dir = options.dir.clone().unwrap_or_else(|| temporary.path().join("cluster"));
        let output = File::create(temporary.path().join("up.log"))?;
        let mut command = OwnBinary::find()?.command();
        command.arg("up").arg("--dir").arg(&dir).args(&options.flags);
        if !options.has_port {
            command.arg(format!("--port={}", free_ports()?));
        }
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        Ok(Self {
            supervisor: supervisor::spawn(command).context("cannot start a cluster")?,
            dir,
            temporary,
            credentials,
        })
    }

    /// The path of its `cluster.json`.
    pub fn listing(&self) -> PathBuf {
        self.dir.join(REPORT_FILE)
    }

    /// Waits until it answers, and gives its gateways' URLs and a client of them.
    pub async fn ready(&mut self) -> Result<(Vec<String>, Client)> {
        #[derive(serde::Deserialize)]
        struct Listing {
            gateways: Vec<String>,
        }
        let (listing, started) = (self.listing(), fs::metadata(self.temporary.path())?.modified()?);
        let credentials = self.credentials.clone();
        let answering = async {
            // A folder that was used before may still have its last listing.
            while !fs::metadata(&listing).and_then(|it| it.modified()).is_ok_and(|written| written >= started) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let Listing { gateways } = serde_json::from_slice(&fs::read(&listing)?)?;
            // A client takes a certificate that it cannot verify for an outage, and would wait it out.
            ensure!(
                !gateways.iter().any(|url| url.starts_with("https:")),
                "these settings turn TLS on, and this command cannot reach a cluster of its own through that. Leave the \
                 certificate out, or start the cluster with `tidewater up`, and load it with `tidewater bench --url`"
            );
            let client = Client::with_credentials(&gateways, &credentials)?;
            client.with_patience(START_PATIENCE).status(Wanted::LATEST).await?;
            Ok((gateways, client))
        };
        self.during(answering).await
    }

    /// Does some work, but fails at once, in the cluster's own words, if the cluster ends first.
    pub async fn during<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            outcome = work => return outcome,
            ended = self.supervisor.wait() => ended?,
        };
        let output = fs::read_to_string(self.temporary.path().join("up.log"))?;
        let last_words = output.rsplit_once("error: ").map_or(output.as_str(), |(_, words)| words);
        // If they point to a node's log, it must still be there to read.
        self.temporary.disable_cleanup(last_words.contains(&*self.temporary.path().to_string_lossy()));
        bail!("the cluster stopped: {}", last_words.trim())
    }

    /// Stops every node, and then deletes what was temporary.
    pub async fn stop(self) {
        supervisor::stop(self.supervisor).await;
    }
}

fn temporary_folder() -> Result<TempDir> {
    TempDir::with_prefix("tidewater-").context("cannot make a temporary folder")
}

fn free_ports() -> Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let mut blocks = (7_400..10_000).step_by(BLOCK_PORTS.into());
    blocks.find(|&first| (first..first + BLOCK_PORTS).all(is_free)).context("found no free ports; give --port")
}
