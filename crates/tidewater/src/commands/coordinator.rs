//! `tidewater coordinator`: decides which workers make up the cluster, or stands by to.

use std::net::SocketAddr;
use std::num::NonZero;
use std::time::Duration;

use anyhow::Result;
use tidewater_engine::{Catalog, Coordinator, CoordinatorConfig, REPLICAS_MAX};

use crate::fatal::fatal;
use crate::node;
use crate::settings::{self, Settings};
use crate::supervisor::stop_requested;

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    common: settings::CommonFlags,
    #[command(flatten)]
    coordinator: settings::Coordinator,
    #[command(flatten)]
    engine: settings::Engine,
}

pub async fn run(Arguments { common, coordinator, engine }: Arguments, catalog: &Catalog) -> Result<()> {
    let stop = stop_requested()?;
    let settings = common.resolve(Settings { coordinator, engine, ..Settings::default() })?;
    let own = &settings.coordinator;
    let is_possible = |count: u8| (1..=REPLICAS_MAX).contains(&count.into());
    if !own.replicas.is_none_or(is_possible) {
        return Err(fatal(anyhow::anyhow!("`replicas` is from 1 to {REPLICAS_MAX}")));
    }
    let listen = own.listen.unwrap_or(SocketAddr::from(([127, 0, 0, 1], 7402)));
    let (server, address) = node::listen(&settings, listen, own.advertise.as_deref())?;
    let config = CoordinatorConfig {
        address,
        replicas: own.replicas.map_or(1, usize::from),
        expected_workers: own.workers.map_or(1, NonZero::get),
        failure_timeout: own.failure_timeout.as_ref().map_or(FAILURE_TIMEOUT, |timeout| timeout.0),
        settings: settings.engine.resolve(catalog).map_err(fatal)?,
        seed: getrandom::u64()?,
    };
    let coordinator = Coordinator::new(node::host(&settings, None)?, config);
    tracing::info!("listening on {}", server.address());
    tokio::select! {
        never = server.serve(coordinator.service()) => match never {},
        Err(error) = coordinator.run() => Err(fatal(error)),
        () = stop => Ok(()),
    }
}
