//! What every role does before it takes up its own work: open its logs, stores and sockets as the settings say.

pub mod allocator;
pub mod convert;
pub mod seat;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidewater_cluster::control::Control;
use tidewater_cluster::site::SiteError;
use tidewater_command::fatal::fatal;
use tidewater_host::{Address, Host, Lanes, Log, LogName, Runtime};
use tidewater_protocol::site::Site;
use tidewater_quorum::Client;
use tidewater_settings::{Endpoint, LogPlace, Security, Settings, required};
use tidewater_storage::{CompressedLog, StoreSpec, open_cache, open_store};
use tidewater_transport::{Identity, Server, TcpNetwork, Tls, TokioRuntime};
use tokio::runtime::Handle;

use crate::convert::convert_folder;
use crate::seat::Route;
use crate::seat::folder::{Interface, TakenFolder};

/// How long a command that somebody is watching waits for the seats to answer.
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

/// The same for a coordinator, which reads from its own `seat` if it has one.
pub fn host_beside(seat: Option<usize>, settings: &Settings) -> Result<Host> {
    open_host(settings, None, Lanes::in_turn(1), seat)
}

/// The same for a conversion, which reads logs that the settings do not name.
pub fn host_on(settings: &Settings, updates: Arc<dyn Log>, control: Arc<dyn Log>) -> Result<Host> {
    assemble(settings, None, Arc::new(TokioRuntime::new()?), updates, control)
}

fn open_host(settings: &Settings, disk: Option<&Path>, lanes: Lanes, seat: Option<usize>) -> Result<Host> {
    let route = Route::of(settings)?;
    let runtime: Arc<dyn Runtime> = Arc::new(
        TokioRuntime::with_thread_start(crate::allocator::use_first_arena)?
            .with_lanes(lanes)
            .with_reuse(crate::allocator::keep_large_blocks),
    );
    let open = |log| route.client(log, Arc::clone(&runtime)).map(|it| seat.into_iter().fold(it, Client::preferring));
    let (updates, control) = (Arc::new(open(LogName::Updates)?), Arc::new(open(LogName::Control)?));
    assemble(settings, disk, runtime, Arc::new(CompressedLog::new(updates, settings.compresses_log())), control)
}

fn assemble(
    settings: &Settings,
    disk: Option<&Path>,
    runtime: Arc<dyn Runtime>,
    updates: Arc<dyn Log>,
    control: Arc<dyn Log>,
) -> Result<Host> {
    let io = Handle::current();
    let store = open_store(required(&settings.cluster.store, "cluster", "store")?, &io)?;
    Ok(Host {
        network: Arc::new(TcpNetwork::new(identity(settings)?)),
        updates,
        control,
        cache: disk.map_or_else(|| Ok(store.clone()), |disk| open_cache(disk, &io))?,
        runtime,
        store,
    })
}

/// The logs that a command is to fill.
pub struct NewLogs {
    /// Follows the control log, and has the host.
    pub control: Control,
    /// No coordinator need run for logs that are in a folder.
    folder: Option<TakenFolder>,
}

impl NewLogs {
    /// Leaves them to the coordinators, and goes on following them.
    pub async fn leave(self) -> Result<Control> {
        futures::future::try_join_all(self.folder.map(TakenFolder::leave)).await.map(|_| self.control)
    }
}

/// Connects a command that somebody is watching to the logs that it is to fill.
pub async fn connect_to_new_logs(settings: &Settings) -> Result<NewLogs> {
    let (world, mut taken) = (host(settings, None)?, None);
    if let LogPlace::Folder(folder) = settings.cluster.log_place()? {
        convert_folder(settings, &folder, None, false).await?;
        let interface = Interface { address: Ipv4Addr::LOCALHOST.into(), advertised: None };
        taken = TakenFolder::try_take(&folder, &interface, settings, &world, false).await?;
    }
    let connected = tokio::time::timeout(SEATS_PATIENCE, Control::connect(&world)).await;
    let control = connected.context("the log does not answer; start every coordinator on it, with --log-only")??;
    Ok(NewLogs { control, folder: taken })
}

/// Refuses logs that a cluster of another name uses. Its nodes and these would refuse each other, and so take the one
/// log from each other without end. A cluster of the same name is told apart by its place on S3, or it could trim the
/// other's log behind checkpoints that only its own store has, or else by its [`site`].
pub async fn ensure_own_logs(settings: &Settings, control: &Control) -> Result<()> {
    let own = logged_name(settings);
    ensure_same_name(&control.name(&own).await?, &own)
}

/// The same, for the name that some logs are known to have.
pub fn ensure_same_name(logged: &str, own: &str) -> Result<()> {
    if logged != own {
        return Err(fatal(anyhow::anyhow!(
            "these logs belong to the cluster called {logged}, and this one is called {own}. \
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
    if settings.gateway.tokens.is_none() || settings.security.authority.is_some() {
        return Ok(());
    }
    let danger = "tokens keep nobody out without mutual TLS (the [security] that `tidewater certificates` prints)";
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
