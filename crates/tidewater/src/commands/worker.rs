//! `tidewater worker`: the threads that compute, and one for everything else.

use std::convert::Infallible;
use std::fs::File;
use std::io::Read;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tidewater_compute::Catalog;
use tidewater_compute::rounds::watch::watch_this_thread;
use tidewater_host::Lanes;
use tidewater_model::hash::checksum;
use tidewater_protocol::epoch::Member;
use tidewater_settings::{self as settings, Settings, Threads, required};
use tidewater_transport::{Pool, Receiver};
use tidewater_worker::{Worker, WorkerConfig, WorkerVitals};
use tokio::sync::oneshot;

use crate::stack_overflow;
use tidewater_node as node;
use tidewater_process::monitoring::{self, gauge};
use tidewater_process::supervisor::{Node, OwnBinary, Supervisor, stop_requested};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    common: settings::CommonFlags,
    #[command(flatten)]
    worker: settings::Worker,
    /// Which of its machine's `--processes` this one is
    #[arg(long, hide = true)]
    ordinal: Option<u16>,
}

pub async fn run(Arguments { common, worker, ordinal }: Arguments, catalog: Catalog) -> Result<()> {
    let settings = common.resolve(Settings { worker, ..Settings::default() })?;
    node::refuse_bypass(&settings)?;
    match (settings.worker.processes, ordinal) {
        (Some(count), None) => supervise(count.get(), required(&settings.worker.dir, "worker", "dir")?).await,
        _ => work(&settings, ordinal, catalog).await,
    }
}

/// Keeps `count` copies of this very command line running.
async fn supervise(count: u16, dir: &Path) -> Result<()> {
    let (stop, binary) = (stop_requested()?, OwnBinary::find()?);
    let mut supervisor = Supervisor::new(None);
    for ordinal in 0..count {
        let binary = binary.clone();
        let launch = move || {
            let mut command = binary.command();
            command.args(std::env::args_os().skip(1)).arg(format!("--ordinal={ordinal}"));
            command
        };
        let (name, dir) = (format!("worker {ordinal}"), dir.join(ordinal.to_string()));
        supervisor.keep(Node {
            name,
            role: "worker",
            replica: None,
            zone: None,
            dir,
            output: None,
            launch: Box::new(launch),
        });
    }
    let outcome = tokio::select! {
        error = supervisor.run() => Err(error),
        () = stop => Ok(()),
    };
    supervisor.stop().await;
    outcome
}

async fn work(settings: &Settings, ordinal: Option<u16>, catalog: Catalog) -> Result<()> {
    let stop = stop_requested()?;
    let own = &settings.worker;
    let machine = own.machine.clone().unwrap_or_else(node::host_name);
    let mut dir = std::path::absolute(required(&own.dir, "worker", "dir")?)?;
    let mut name = own.name.clone().unwrap_or_else(|| default_name(&machine, &dir));
    let mut listen = own.listen.unwrap_or(SocketAddr::from(([127, 0, 0, 1], 0)));
    let mut metrics = own.metrics;
    if let Some(ordinal) = ordinal {
        dir.push(ordinal.to_string());
        name = format!("{name}-{ordinal}");
        for address in [&mut listen].into_iter().chain(&mut metrics).filter(|address| address.port() != 0) {
            address.set_port(address.port().checked_add(ordinal).context("there are not enough ports")?);
        }
    }

    let coordinators = required(&settings.cluster.coordinators, "cluster", "coordinators")?;
    let (server, address) = node::listen(settings, listen, own.advertise.as_deref())?;
    let zone = settings.cluster.zone.as_ref().map(ToString::to_string);
    let config = WorkerConfig {
        member: Member { name: name.clone(), machine, address, incarnation: getrandom::u64()?, zone },
        coordinators: coordinators.iter().map(|coordinator| coordinator.0.clone()).collect(),
        replica: own.replica.unwrap_or(0).into(),
        is_spare: own.spare == Some(true),
        memory_limit: own.memory_limit.as_ref().map(|limit| limit.as_u64()),
        catalog,
        build: own_build().context("cannot read this program's own file")?,
        policy: None,
    };
    let host = node::host_with_lanes(settings, Some(&dir), lanes(own)?)?;
    tidewater_node::allocator::keep_large_blocks(false);
    if let Some(limit) = config.memory_limit {
        tidewater_node::allocator::purge_near_limit(host.runtime.clone(), limit)?;
    }
    #[cfg(target_os = "linux")]
    crate::program_pages::unmap();
    #[cfg(target_os = "linux")]
    crate::huge_pages::collapse_in_background(host.runtime.clone(), config.memory_limit)?;
    let worker = Worker::new(host, config);
    tracing::info!("{name} is listening on {}", server.address());

    let service = worker.service();
    let (vitals, wrong_cluster) = (worker.vitals(), worker.wrong_cluster());
    let metrics = monitoring::serve(metrics, |registry| {
        let WorkerVitals { epoch, is_at_work, resident_bytes, readiness } = vitals();
        gauge(registry, "worker_epoch", "The newest epoch that it has been told of", epoch);
        gauge(registry, "worker_at_work", "1 while it holds a part of the graph", is_at_work.into());
        gauge(registry, "worker_resident_bytes", "Its memory", resident_bytes);
        readiness
    });
    let receiver = Receiver::new(service.clone(), own.shared_memory != Some(false))
        .inspect_err(|error| tracing::info!("all frames will pass through sockets and a second thread: {error}"))
        .ok();
    let server = server.with_receiver(receiver.clone());
    let (alive, died) = oneshot::channel::<()>();
    let watchdog = worker.watchdog(stack_overflow::has_happened);
    std::thread::Builder::new().name("computing".into()).stack_size(stack_overflow::STACK_BYTES).spawn(move || {
        let _alive = alive;
        watch_this_thread();
        guard_stack();
        tidewater_node::allocator::use_first_arena();
        match receiver {
            Some(receiver) => receiver.block_on(worker.run()),
            None => futures::executor::block_on(worker.run()),
        }
    })?;
    tokio::select! {
        () = wrong_cluster => {
            tracing::warn!("this worker has followed a coordinator whose logs are not its own, so it starts again");
            Err(OwnBinary::find()?.command().args(std::env::args_os().skip(1)).exec().into())
        }
        never = server.serve(service) => match never {},
        never = say_what_it_waits_for(&vitals) => match never {},
        // This thread must never go on vouching for a worker that no longer computes.
        _ = died => bail!("the computing thread has panicked"),
        why = watchdog => bail!("only a restart frees the computing thread, since {why}"),
        Err(error) = metrics => Err(error),
        () = stop => Ok(()),
    }
}

/// A lane for each thread. Unless it is told, a worker shares the cores with the other `processes` of its machine.
fn lanes(own: &settings::Worker) -> Result<Lanes> {
    let limit_bytes = own.memory_limit.as_ref().map(|limit| limit.as_u64());
    let threads = match own.threads {
        Some(threads) => threads,
        None => Threads::share_of_cores(own.processes.map_or(1, |count| count.get().into()), limit_bytes)?,
    };
    tracing::info!("it computes on {} lanes", threads.get());
    Ok(Lanes::new(threads.get(), Arc::new(Pool::new(threads.get(), stack_overflow::STACK_BYTES, guard_stack)?)))
}

fn guard_stack() {
    if let Err(error) = stack_overflow::catch_on_this_thread() {
        tracing::warn!("a program that overflows its stack will not be switched off: {error}");
    }
}

/// A coordinator answers only once it has the logs, so this is also how a worker waits for those.
async fn say_what_it_waits_for(vitals: impl Fn() -> WorkerVitals) -> Infallible {
    loop {
        tokio::time::sleep(node::REMINDER_INTERVAL).await;
        if let Err(reason) = vitals().readiness {
            tracing::warn!("waiting, as {reason}");
        }
    }
}

/// A checksum of the very file that this process runs, even if another has taken its name since.
fn own_build() -> std::io::Result<u64> {
    let mut file = File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?))?;
    let (mut sum, mut block) = (0, Vec::new());
    while file.by_ref().take(1 << 16).read_to_end(&mut block)? > 0 {
        sum = checksum(sum, &block);
        block.clear();
    }
    Ok(sum)
}

/// No two workers share both a machine and a folder, and a restart changes neither.
fn default_name(machine: &str, dir: &Path) -> String {
    format!("{machine}-{:08x}", checksum(0, dir.as_os_str().as_encoded_bytes()) >> 32)
}
