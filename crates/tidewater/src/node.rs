//! What every role does before it takes up its own work: open its logs, stores and sockets as the settings say.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidewater_cluster::control::Control;
use tidewater_cluster::site::SiteError;
use tidewater_command::fatal::{Fatal, fatal};
use tidewater_host::{Address, Host, Lanes, Log, LogError, LogName, MemoryWitnessDisk, Runtime};
use tidewater_protocol::site::Site;
use tidewater_quorum::Client;
use tidewater_settings::{Endpoint, Security, Settings, required};
use tidewater_storage::{CompressedLog, LogSpec, StoreSpec, open_cache, open_log, open_store};
use tidewater_transport::{Identity, Server, TcpNetwork, Tls, TokioRuntime};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

/// How long a command that somebody is watching waits for Kafka to answer.
pub const KAFKA_PATIENCE: Duration = Duration::from_secs(30);
/// The same for the seats of a replicated log.
const SEATS_PATIENCE: Duration = Duration::from_secs(30);
/// How often a node that waits says what for.
pub const REMINDER_INTERVAL: Duration = Duration::from_secs(10);

/// A node's world, on the current tokio runtime. Only workers have a `disk` for their cache.
pub fn host(settings: &Settings, disk: Option<&Path>) -> Result<Host> {
    host_with_lanes(settings, disk, Lanes::in_turn(1))
}

/// The same for a worker, which may compute on several threads.
pub fn host_with_lanes(settings: &Settings, disk: Option<&Path>, lanes: Lanes) -> Result<Host> {
    open_host(settings, disk, lanes, None)
}

/// The same for a coordinator, which reads from its own `seat` if the log is replicated.
pub fn host_beside(seat: Option<usize>, settings: &Settings) -> Result<Host> {
    open_host(settings, None, Lanes::in_turn(1), seat)
}

fn open_host(settings: &Settings, disk: Option<&Path>, lanes: Lanes, seat: Option<usize>) -> Result<Host> {
    let io = Handle::current();
    let store = open_store(required(&settings.cluster.store, "cluster", "store")?, &io)?;
    let runtime: Arc<dyn Runtime> =
        Arc::new(TokioRuntime::with_thread_start(crate::allocator::use_first_arena)?.with_lanes(lanes));
    let open = |name: LogName, folder: &str| -> Result<Arc<dyn Log>> {
        let log = required(&settings.cluster.log, "cluster", "log")?;
        let LogSpec::Replicated(label) = &**log else { return Ok(open_log(log, folder, &io)?) };
        // With connections of its own, no heartbeat and no control record waits behind updates.
        let (seats, network) = (settings.cluster.seats()?, Arc::new(TcpNetwork::new(identity(settings)?)));
        let client = Client::new(label.as_str(), seats, name, Arc::clone(&runtime), network, getrandom::u64()?);
        let client = Arc::new(seat.into_iter().fold(client, Client::preferring));
        Ok(match name {
            LogName::Updates => Arc::new(CompressedLog::new(client, settings.compresses_log())),
            LogName::Control => client,
        })
    };
    Ok(Host {
        network: Arc::new(TcpNetwork::new(identity(settings)?)),
        updates: open(LogName::Updates, "updates")?,
        control: open(LogName::Control, "control")?,
        cache: disk.map_or_else(|| Ok(store.clone()), |disk| open_cache(disk, &io))?,
        witness: Arc::new(MemoryWitnessDisk::default()),
        runtime,
        store,
    })
}

/// Waits for as long as it takes to [`prepare`] the log.
///
/// A thousand workers need not all ask Kafka the same thing. They do nothing until a coordinator has.
pub async fn await_log(settings: &Settings) -> Result<()> {
    let mut waited = Duration::ZERO;
    loop {
        let log = required(&settings.cluster.log, "cluster", "log")?.clone();
        match spawn_blocking(move || prepare(&log, REMINDER_INTERVAL)).await? {
            Err(error) if !error.is::<Fatal>() => {
                waited += REMINDER_INTERVAL;
                tracing::warn!("waiting for Kafka, for over {waited:?} now: {error}");
            }
            outcome => return outcome,
        }
    }
}

/// Connects a command that somebody is watching to the logs that it is to fill.
pub async fn connect_to_new_logs(settings: &Settings) -> Result<Control> {
    let host = host(settings, None)?;
    if !matches!(settings.cluster.log.as_deref(), Some(LogSpec::Replicated(_))) {
        return Ok(Control::connect(&host).await?);
    }
    let connected = tokio::time::timeout(SEATS_PATIENCE, Control::connect(&host)).await;
    Ok(connected.context("the replicated log does not answer; start every coordinator on it, with --log-only")??)
}

/// Makes Kafka's topics if they are new, and refuses any that could lose updates. It blocks.
pub fn prepare(log: &LogSpec, patience: Duration) -> Result<()> {
    let LogSpec::Kafka(kafka) = log else { return Ok(()) };
    if kafka.is_exposed() {
        tracing::warn!("{kafka} is used without TLS: whoever can reach it can read and change the graph");
    }
    kafka.prepare(patience).map_err(|error| match error {
        LogError::Unavailable(_) => error.into(),
        _ => fatal(error),
    })
}

/// Refuses logs that a cluster of another name uses. Its nodes and these would refuse each other, and so take the one
/// log from each other without end. A cluster of the same name is told apart by its place on S3, or it could trim the
/// other's log behind checkpoints that only its own store has, or else by its [`site`].
pub async fn ensure_own_topics(settings: &Settings, control: &Control) -> Result<()> {
    let logs = match &**required(&settings.cluster.log, "cluster", "log")? {
        LogSpec::Kafka(topics) => format!("the topics at {topics}"),
        LogSpec::Folder(folder) => format!("the logs in {}", folder.display()),
        LogSpec::Replicated(_) => "the coordinators' logs".into(),
    };
    let own = logged_name(settings);
    let logged = control.name(&own).await?;
    if logged != own {
        return Err(fatal(anyhow::anyhow!(
            "{logs} belong to the cluster called {logged}, and this one is called {own}. \
             Give it logs of its own, or if it is the same cluster, correct `name` or `store` under [cluster]"
        )));
    }
    Ok(())
}

/// Where these settings say that the rest of the cluster is.
pub fn site(settings: &Settings) -> Result<Site> {
    let coordinator = |endpoint @ Endpoint(address): &Endpoint| {
        if endpoint.is_loopback() { format!("{address} on {}", host_name()) } else { address.to_string() }
    };
    let store = match &**required(&settings.cluster.store, "cluster", "store")? {
        StoreSpec::Folder(folder) => std::path::absolute(folder)?.display().to_string(),
        StoreSpec::S3 { endpoints, .. } => format!("on S3 at [{}]", endpoints.join(", ")),
    };
    Ok(Site { coordinators: settings.cluster.coordinators.iter().flatten().map(|it| coordinator(it)).collect(), store })
}

/// Whether a [`site`] has a coordinator that only this machine can reach.
pub fn is_on_this_machine(site: &Site) -> bool {
    let here = host_name();
    site.coordinators.iter().any(|coordinator| coordinator.split_once(" on ").is_some_and(|(_, host)| host == here))
}

/// Starting again does not help a node of another cluster.
pub fn site_failure(error: SiteError) -> anyhow::Error {
    match error {
        SiteError::Control(error) => error.into(),
        SiteError::Namesake(_) => fatal(error),
    }
}

/// What the control log calls a cluster with these settings.
pub fn logged_name(settings: &Settings) -> String {
    match settings.cluster.store.as_deref() {
        Some(StoreSpec::S3 { bucket, prefix, .. }) => {
            format!("{} with the store s3://{bucket}/{}", cluster_name(settings), prefix.trim_matches('/'))
        }
        // Machines may mount one folder under different paths.
        _ => cluster_name(settings),
    }
}

/// The cluster's name, out of what [`ensure_own_topics`] has logged.
pub fn name_in(logged: &str) -> &str {
    logged.split_once(' ').map_or(logged, |(name, _store)| name)
}

/// The name that the settings give, or the default.
pub fn cluster_name(settings: &Settings) -> String {
    settings.cluster.name.as_ref().map_or("tidewater".into(), ToString::to_string)
}

/// What a node's machine is called, unless the settings say.
pub fn host_name() -> String {
    gethostname::gethostname().to_string_lossy().into()
}

/// Opens a port for other nodes, and says where they will find it.
pub fn listen(settings: &Settings, address: SocketAddr, advertise: Option<&str>) -> Result<(Server, Address)> {
    let identity = identity(settings)?;
    let remedy = "mutual TLS (see `tidewater certificates`)";
    refuse_exposure(&settings.security, address, identity.tls.is_none().then_some(remedy))?;
    let server = Server::bind(address, identity).with_context(|| format!("cannot listen on {address}"))?;
    let advertised = advertised(server.address(), advertise).map_err(fatal)?;
    Ok((server, advertised))
}

/// Keeps a port that is `lacking` some protection on loopback, unless the operator insists.
pub fn refuse_exposure(security: &Security, address: SocketAddr, lacking: Option<&str>) -> Result<()> {
    match lacking {
        Some(lacking) if !address.ip().to_canonical().is_loopback() => {
            if security.insecure != Some(true) {
                let reason =
                    format!("refusing to listen on {address} without {lacking}; set that up, or give --insecure");
                return Err(fatal(anyhow::Error::msg(reason)));
            }
            tracing::warn!("listening on {address} without {lacking}: whoever can reach it is trusted");
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Refuses settings that have tokens and leave a way round them, even on loopback, unless the operator insists.
pub fn refuse_bypass(settings: &Settings) -> Result<()> {
    let lacking = match settings.cluster.log.as_deref() {
        _ if settings.gateway.tokens.is_none() => return Ok(()),
        _ if settings.security.authority.is_none() => {
            "mutual TLS (the [security] that `tidewater certificates` prints)"
        }
        Some(LogSpec::Kafka(kafka)) if !kafka.has_login() => "a login for Kafka (see docs/kafka.md)",
        _ => return Ok(()),
    };
    let danger = format!("tokens keep nobody out without {lacking}");
    if settings.security.insecure != Some(true) {
        return Err(fatal(anyhow::anyhow!("{danger}; set that up, or set `insecure` under [security]")));
    }
    tracing::warn!("{danger}");
    Ok(())
}

fn advertised(bound: SocketAddr, advertise: Option<&str>) -> Result<Address> {
    let Some(advertise) = advertise else {
        ensure!(!bound.ip().is_unspecified(), "other nodes cannot dial {}; give --advertise", bound.ip());
        return Ok(bound.to_string().into());
    };
    let endpoint = match advertise.parse() {
        Ok(ip) => SocketAddr::new(ip, bound.port()).to_string(),
        Err(_) if advertise.contains(':') => advertise.into(),
        Err(_) => format!("{advertise}:{}", bound.port()),
    };
    Ok(endpoint.parse::<Endpoint>().map_err(anyhow::Error::msg).context("cannot use --advertise")?.0)
}

/// What a node shows others, and asks of them.
pub fn identity(settings: &Settings) -> Result<Identity> {
    Ok(Identity { cluster: cluster_name(settings), tls: tls(&settings.security).map_err(fatal)? })
}

fn tls(security: &Security) -> Result<Option<Tls>> {
    let read = |path: &PathBuf| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    match (&security.authority, &security.node_certificate, &security.node_key) {
        (None, None, None) => Ok(None),
        (Some(authority), Some(certificate), Some(key)) => {
            Ok(Some(Tls::new(&read(authority)?, &read(certificate)?, &read(key)?).context("cannot set up TLS")?))
        }
        _ => bail!("mutual TLS needs all three of --authority, --node-certificate and --node-key"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_advertised_host_takes_the_bound_port() {
        let everywhere = "0.0.0.0:4100".parse().unwrap();
        for (given, expected) in
            [("ash", "ash:4100"), ("ash:9", "ash:9"), ("::1", "[::1]:4100"), ("[::1]:9", "[::1]:9")]
        {
            assert_eq!(&*advertised(everywhere, Some(given)).unwrap(), expected);
        }
        assert!(advertised(everywhere, Some("http://ash")).is_err());
        assert!(advertised(everywhere, None).is_err());
    }
}
