//! `tidewater gateway`: the HTTP API.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use tidewater_cluster::control::Control;
use tidewater_cluster::site;
use tidewater_command::fatal::fatal;
use tidewater_compute::Catalog;
use tidewater_gateway::{Gateway, GatewayConfig, KnownPrograms, TlsFiles};
use tidewater_host::LogError;
use tidewater_inquiry::Scorers;
use tidewater_protocol::error::ControlError;
use tidewater_settings::{self as settings, Settings};
use tidewater_worker::checkpoint::portable::read_sources;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Notify;

use tidewater_node as node;
use tidewater_process::supervisor::{start_again, stop_requested};

const LISTEN_BACKLOG: u32 = 4096;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    common: settings::CommonFlags,
    #[command(flatten)]
    gateway: settings::Gateway,
}

pub async fn run(Arguments { common, gateway }: Arguments, catalog: Catalog, scorers: Scorers) -> Result<()> {
    let stop = stop_requested()?;
    let settings = common.resolve(Settings { gateway, ..Settings::default() })?;
    let address = settings.gateway.listen.unwrap_or(SocketAddr::from(([127, 0, 0, 1], 7400)));
    let config = config(settings.gateway.clone(), settings.security.insecure == Some(true))?;
    let is_protected = config.tls.is_some() && config.tokens_file.is_some();
    node::refuse_exposure(&settings.security, address, (!is_protected).then_some("--certificate and --tokens"))?;
    node::refuse_bypass(&settings)?;

    let host = node::host(&settings, None)?;
    let past = settings.gateway.past.clone().map(tidewater_backup::place::create_store).transpose().map_err(fatal)?;
    let gateway =
        Gateway::new(host.clone(), past, &config, known_programs(catalog, scorers), read_sources).map_err(fatal)?;
    tidewater_process::open_files::reserve_descriptors();
    let listener = listen(address).with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!("listening on {}", listener.local_addr()?);
    let admission = Notify::new();
    let checking = async {
        let control = Control::connect(&host).await?;
        node::ensure_own_logs(&settings, &control).await?;
        site::join(&node::site(&settings)?, &control).await.map_err(node::site_failure).map(|()| admission.notify_one())
    };
    tokio::select! {
        error = gateway.serve(listener, Box::pin(admission.notified())) => match error {
            // It was frozen for so long that the log moved on without it. A new process starts from a snapshot.
            ControlError::Log(LogError::Trimmed(_)) => Err(error.into()),
            ControlError::Exchanged => Err(start_again(error)),
            _ => Err(fatal(error)),
        },
        Err(error) = checking => Err(error),
        () = stop => Ok(()),
    }
}

fn known_programs(catalog: Catalog, scorers: Scorers) -> KnownPrograms {
    let resolver = catalog.clone();
    KnownPrograms {
        resolve: Arc::new(move |programs, model| resolver.resolve(programs, model).map_err(|why| why.to_string())),
        describe: Arc::new(move |spec| catalog.schemas(std::slice::from_ref(spec)).ok()?.pop()),
        scorers,
    }
}

/// A connection that finds the kernel's queue full waits a second to try again, so a burst of others' must fit in it.
fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn config(settings: settings::Gateway, insecure: bool) -> Result<GatewayConfig> {
    let tls = match (settings.certificate, settings.key) {
        (Some(certificate), Some(key)) => Some(TlsFiles { certificate, key }),
        (None, None) => None,
        _ => return Err(fatal(anyhow!("HTTPS needs both --certificate and --key"))),
    };
    let audit_file = settings.audit.unwrap_or("tidewater-audit.log".into());
    if settings.poll_for_floor == Some(true) {
        tracing::warn!("poll_for_floor has no effect, since it could let a read go back; remove it from the settings");
    }
    Ok(GatewayConfig {
        tls,
        tokens_file: settings.tokens,
        token_request_rate: settings.token_request_rate,
        screening_bytes: settings.screening_memory.map(|size| size.as_u64()),
        audit_file,
        insecure,
        imports_in_store_only: settings.imports_in_store_only,
        imports_have_communities: settings.imports_have_communities == Some(true),
        undo_for: settings.undo_for.map(|period| period.0),
        undo_bytes: settings.undo_size.map(|size| size.as_u64()),
        numbering: settings.region.as_deref().copied().unwrap_or_default(),
    })
}
