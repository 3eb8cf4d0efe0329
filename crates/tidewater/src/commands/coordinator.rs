//! `tidewater coordinator`: decides which workers make up the cluster, or stands by to.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_cluster::site;
use tidewater_command::fatal::{Fatal, fatal};
use tidewater_compute::Catalog;
use tidewater_coordinator::{Coordinator, CoordinatorConfig, CoordinatorVitals, DateSettings, FAILURE_TIMEOUT_MIN};
use tidewater_host::{Address, Host, Service, Watched, race};
use tidewater_protocol::control::REPLICAS_MAX;
use tidewater_records::Numbering;
use tidewater_settings::{self as settings, LogPlace, Settings};
use tidewater_storage::CoordinatorFolder;

use tidewater_node as node;
use tidewater_node::convert::{Drafter, convert_folder};
use tidewater_node::seat::folder::{FolderHost, Interface};
use tidewater_node::seat::{self, Seat, SeatThreads};
use tidewater_process::monitoring::{self, gauge};
use tidewater_process::supervisor::stop_requested;

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    common: settings::CommonFlags,
    #[command(flatten)]
    coordinator: settings::Coordinator,
    #[command(flatten)]
    engine: settings::Engine,
    /// The country by which the source of a search is read [default: the gateways', in the settings file]
    #[arg(long, env = "TIDEWATER_REGION", value_name = "COUNTRY")]
    region: Option<settings::Written<Numbering>>,
    /// If too few voters are left to confirm this one's disk, take it as it is, though it may lack acknowledged writes
    ///
    /// Give it for one start only, to every coordinator. The longest of their logs then counts.
    #[arg(long)]
    accept_loss: bool,
    /// Keep the log, and do nothing else. `tidewater restore` and `rebuild` need that for their new logs
    #[arg(long, conflicts_with = "await_conversion")]
    log_only: bool,
    /// Let `tidewater convert` write this coordinator's copy of the log, and do nothing else
    #[arg(long)]
    await_conversion: bool,
    /// Take the voter along if the rest fails. That suits `up`, which then ends the whole cluster and says why
    #[arg(long, hide = true)]
    end_on_failure: bool,
}

pub async fn run(arguments: Arguments, catalog: &Catalog) -> Result<()> {
    let Arguments { common, coordinator, engine, region, accept_loss, log_only, await_conversion, end_on_failure } =
        arguments;
    let mut stop = std::pin::pin!(stop_requested()?);
    let gateway = settings::Gateway { region, ..settings::Gateway::default() };
    let settings = common.resolve(Settings { coordinator, engine, gateway, ..Settings::default() })?;
    node::refuse_bypass(&settings)?;
    let own = &settings.coordinator;
    let is_possible = |count: u8| (1..=REPLICAS_MAX).contains(&count.into());
    if !own.replicas.is_none_or(is_possible) {
        return Err(fatal(anyhow::anyhow!("`replicas` is from 1 to {REPLICAS_MAX}")));
    }
    let failure_timeout = own.failure_timeout.as_ref().map_or(FAILURE_TIMEOUT, |timeout| timeout.0);
    if failure_timeout < FAILURE_TIMEOUT_MIN {
        return Err(fatal(anyhow::anyhow!(
            "`failure_timeout` must be at least {FAILURE_TIMEOUT_MIN:?}: with less, a coordinator could not tell a \
             worker's silence from a pause of its own, and would never replace one"
        )));
    }
    settings.engine.ensure_window_to_end().map_err(fatal)?;
    let listen = own.listen.unwrap_or(SocketAddr::from(([127, 0, 0, 1], 7402)));
    let place = settings.cluster.log_place()?;
    let threads = match &place {
        LogPlace::Coordinators(_) => (!await_conversion).then(SeatThreads::start).transpose()?,
        LogPlace::Folder(_) if await_conversion => {
            return Err(fatal(anyhow::anyhow!("--await-conversion needs settings without a folder as their `log`")));
        }
        LogPlace::Folder(_) => None,
    };
    let (server, address) = match &threads {
        Some(threads) => threads.listen(&settings, listen, own.advertise.as_deref())?,
        None => node::listen(&settings, listen, own.advertise.as_deref())?,
    };
    let dir = own.dir.clone().unwrap_or_else(|| default_dir(&settings, &address));
    let (seat_number, folder) = match &place {
        LogPlace::Coordinators(_) => (Some(settings.cluster.seat_of(&address)?), None),
        LogPlace::Folder(folder) => {
            tokio::select! {
                outcome = convert_folder(&settings, folder, Some((&address, &dir)), accept_loss) => outcome?,
                () = &mut stop => return Ok(()),
            }
            let advertised = address.rsplit_once(':').map(|(host, _port)| host.into());
            (None, Some(FolderHost::new(folder, Interface { address: listen.ip(), advertised })?))
        }
    };
    if let (LogPlace::Coordinators(label), true) = (&place, await_conversion) {
        let drafter = Arc::new(Drafter::open(&dir, label).await?);
        tracing::info!("waiting on {} for `tidewater convert`", server.address());
        tokio::select! {
            never = server.serve(drafter) => match never {},
            () = stop => return Ok(()),
        }
    }
    let engine = settings.engine_with_ids().and_then(|engine| engine.resolve(catalog)).map_err(fatal)?;
    let config = CoordinatorConfig {
        zone: settings.cluster.zone.as_ref().map(ToString::to_string),
        address: address.clone(),
        machine: own.machine.clone().unwrap_or_else(node::host_name),
        replicas: own.replicas.map_or(1, usize::from),
        expected_workers: own.workers.map_or(1, NonZero::get),
        failure_timeout,
        programs_as_written: settings.engine.programs_as_written(&engine.programs),
        repairs: settings.engine.repairs.unwrap_or(true),
        is_trim_after_given: settings.engine.trim_after.is_some(),
        settings: tidewater_protocol::settings::Settings { trim_after: settings.trim_after(), ..engine },
        seed: getrandom::u64()?,
    };
    settings.announce_trimming();
    if let LogPlace::Folder(folder) = &place {
        tracing::warn!(
            "every copy of the log is in {}, and none in a coordinator's `dir`: it survives crashes, but not the loss of \
             that disk. See docs/operating/log.md for more copies",
            folder.display()
        );
    }
    let disk = open_disk(&dir).await?;
    let host = node::host_beside(seat_number, &settings)?;
    let dates = DateSettings {
        until: settings.engine.until.as_ref().map(|until| until.0),
        take_old_calls: settings.engine.take_old_calls.unwrap_or(false),
    };
    let coordinator = Coordinator::new(host.clone(), config).with_dates(dates);
    let service = Arc::new(Port::default());
    let (vitals, trim_limits) = (coordinator.vitals(), coordinator.trim_limits());
    tracing::info!("listening on {}", server.address());
    let (seat, server) = match threads.zip(seat_number) {
        Some((threads, number)) => {
            let seat = Seat::take(threads, &settings, number, &dir).await?;
            seat.serve(server, Some(service.clone()));
            if log_only {
                seat.voter().allow_founding();
            }
            if accept_loss {
                seat.vouch();
            }
            (Some(seat), None)
        }
        None => (None, Some(server)),
    };
    let idleness = Watched::new(log_only.then(|| "it was started with --log-only".to_string()));
    let coordinating = async {
        if log_only {
            return std::future::pending().await;
        }
        let keeps_seat = seat.is_some() && !end_on_failure;
        let Err(error) = coordinate(coordinator, &settings, &host, &service, keeps_seat).await;
        if !keeps_seat {
            return error;
        }
        // The others may need this voter for every write, and so may whoever mends the cause.
        tracing::error!("{error:#}. Until it is restarted, this coordinator only keeps its copy of the log");
        service.pass_to(None);
        idleness.update(|why| *why = Some(format!("it only keeps its copy of the log: {error:#}")));
        std::future::pending().await
    };
    let serving = async {
        match (&seat, server) {
            (Some(seat), _) => {
                race(race(seat.found_if_new(&host), seat.allow_trims(trim_limits)), seat.report_trouble()).await
            }
            (None, server) => server.expect("only a voter takes it").serve(service.clone()).await,
        }
    };
    let hosting = async {
        match &folder {
            Some(folder) => folder.stand_by(&settings, &host, accept_loss).await,
            None => std::future::pending().await,
        }
    };
    let metrics = monitoring::serve(own.metrics, |registry| {
        let CoordinatorVitals { is_active, workers_heard, control_position, is_collection_failing, readiness } =
            vitals();
        gauge(registry, "coordinator_active", "1 while it is the one that decides", is_active.into());
        gauge(registry, "coordinator_workers_heard", "The workers whose heartbeats reach it", workers_heard as u64);
        gauge(registry, "coordinator_control_position", "How far it has read the control log", control_position);
        let failing = is_collection_failing.into();
        gauge(registry, "coordinator_collection_failing", "1 while it is active and can collect nothing", failing);
        let (size, free) = disk.size_and_free();
        gauge(registry, "coordinator_disk_bytes", "The size of the disk that has its `dir`", size);
        gauge(registry, "coordinator_disk_free_bytes", "The free room on the disk that has its `dir`", free);
        let of_seat = Seat::describe(folder.as_ref().map_or(seat.as_slice(), FolderHost::seats), registry);
        idleness.with(|it| it.clone()).map_or(of_seat.and(readiness), Err)
    });
    tokio::select! {
        Err(error) = metrics => Err(error),
        Err(error) = hosting => Err(error),
        never = serving => match never {},
        error = coordinating => Err(error),
        () = stop => Ok(()),
    }
}

async fn coordinate(
    coordinator: Coordinator,
    settings: &Settings,
    host: &Host,
    port: &Port,
    keeps_seat: bool,
) -> Result<Infallible> {
    port.pass_to(Some(coordinator.service()));
    let site = node::site(settings)?;
    let settle = async || {
        let control = Control::connect(host).await?;
        node::ensure_own_logs(settings, &control).await?;
        site::settle(&site, &control).await.map_err(node::site_failure)
    };
    while let Err(error) = settle().await {
        // Any other process would end, and be started again.
        if error.is::<Fatal>() || !keeps_seat {
            return Err(error);
        }
        tracing::warn!("trying again: {error:#}");
        tokio::time::sleep(node::REMINDER_INTERVAL).await;
    }
    coordinator.at_site(site).run().await.map_err(fatal)
}

/// No two coordinators of a cluster have one address, so none share this folder, and each finds its own after a restart.
/// Under systemd the working directory is `/`, and `STATE_DIRECTORY` lists the folders that a service may write.
fn default_dir(settings: &Settings, address: &Address) -> PathBuf {
    let parent = std::env::var_os("STATE_DIRECTORY").and_then(|folders| std::env::split_paths(&folders).next());
    let name = format!("tidewater-coordinator-{}-{address}", node::cluster_name(settings));
    parent.unwrap_or_default().join(name.replace([':', '/'], "-"))
}

async fn open_disk(dir: &Path) -> Result<CoordinatorFolder> {
    let opened = seat::lock_dir(dir).await.context("a coordinator needs a folder that it can write; give --dir")?;
    let path = std::path::absolute(dir)?;
    opened.with_context(|| format!("another process uses {}; give each coordinator its own --dir", path.display()))
}

/// What comes to a coordinator's port and is not for its voter.
#[derive(Default)]
struct Port(Watched<Option<Arc<dyn Service>>>);

impl Port {
    /// While there is none, requests wait, so that workers can tell that no coordinator is ready for them.
    fn pass_to(&self, coordinator: Option<Arc<dyn Service>>) {
        self.0.update(|present| *present = coordinator);
    }
}

#[async_trait]
impl Service for Port {
    /// Coordinators take only calls.
    fn receive(&self, _: Bytes) {}

    async fn answer(&self, request: Bytes) -> Bytes {
        self.0.until(|present| present.clone()).await.answer(request).await
    }
}
