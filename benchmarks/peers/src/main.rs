//! Ten rounds of label propagation (LDBC's CDLP) in Tidewater, differential dataflow and a plain loop,
//! on the same cores.
//!
//! Each contender runs alone, in a process of its own under `taskset`. Their labels must agree after every phase.

mod cluster;
mod differential;
mod figures;
mod plain;
mod task;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, ValueEnum};
use tidewater_workload::{Model, World};

use crate::figures::Figures;
use crate::task::{PHASES, ROUNDS, Task};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Ten rounds of label propagation in Tidewater, differential dataflow and a plain loop, on the same cores.
#[derive(Parser)]
struct Arguments {
    /// The size of the synthetic call graph
    #[arg(long, default_value_t = 1_000_000)]
    subscribers: u32,
    /// Decides the graph and its changes
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The cores that everything runs on, as `taskset` takes them. Each gets one thread or one worker
    #[arg(long, default_value = "0-7")]
    cores: String,
    /// Tidewater's placement
    #[arg(long, default_value = "adaptive")]
    placement: String,
    #[arg(long, hide = true, requires = "task")]
    contender: Option<Contender>,
    #[arg(long, hide = true)]
    task: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Contender {
    Tidewater,
    Differential,
    DifferentialHubs,
    Plain,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match arguments.contender.zip(arguments.task.as_deref()) {
        Some((contender, task)) => contend(contender, Task::open(task)?, &arguments.placement),
        None => compare(&arguments),
    }
}

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn compare(arguments: &Arguments) -> Result<()> {
    let build = ["build", "--release", "--package=tidewater", "--target-dir=target"];
    ensure!(
        Command::new(env!("CARGO")).args(build).current_dir(repository()).status()?.success(),
        "Tidewater did not build"
    );
    let (task, file) = (
        Task::generate(&World::new(Model::new(arguments.subscribers, arguments.seed))?),
        tempfile::NamedTempFile::new()?,
    );
    task.save(file.path())?;

    let run = |name: &'static str| {
        eprintln!("Running {name}.");
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &arguments.cores]).arg(std::env::current_exe()?);
        command.args(["--placement", &arguments.placement, "--contender", name, "--task"]).arg(file.path());
        let output = command.stderr(Stdio::inherit()).output().context("cannot run taskset")?;
        ensure!(output.status.success(), "{name} failed");
        Ok((name, serde_json::from_slice::<Vec<Figures>>(&output.stdout)?))
    };
    let results = [run("tidewater")?, run("differential")?, run("differential-hubs")?, run("plain")?];

    println!("{} edges, seed {}, on cores {}\n", task.base.len(), arguments.seed, arguments.cores);
    tabulate(&results)
}

fn tabulate(results: &[(&str, Vec<Figures>); 4]) -> Result<()> {
    let row = |title: &str, name: &str, Figures { latency, cpu, memory_bytes, digest }| {
        let [latency, cpu] = [latency, cpu].map(|time| time.as_secs_f64() * 1e3);
        println!("{title:<18}{name:<19}{latency:>12.1}{cpu:>12.1}{:>12}  {digest:016x}", memory_bytes >> 20);
    };
    println!("{:<37}{:>12}{:>12}{:>12}  labels", "", "latency ms", "CPU ms", "memory MiB");
    let titles = ["from nothing".into()].into_iter().chain(PHASES.map(|(size, _)| format!("{size} changes")));
    for (phase, title) in titles.enumerate() {
        for ((name, figures), title) in results.iter().zip([title.as_str(), "", "", ""]) {
            row(title, name, figures[phase]);
        }
        ensure!(results.iter().all(|it| it.1[phase].digest == results[0].1[phase].digest), "the labels differ");
    }

    let [(name, tidewater), .., (_, plain)] = results;
    let (&[.., restart, one_round], &[.., rerun]) = (&tidewater[..], &plain[..]) else { bail!("phases are missing") };
    row("restart", name, restart);
    row("restart, 1 round", name, one_round);
    ensure!(restart.digest == rerun.digest, "the labels differ after the restart");
    let rounds = restart.cpu.saturating_sub(one_round.cpu).mul_f64(ROUNDS as f64 / (ROUNDS - 1) as f64);
    println!(
        "\nAll labels are equal. A restart takes {:.1} times the plain loop's CPU, and its rounds alone about {:.1} times.",
        restart.cpu.div_duration_f64(rerun.cpu),
        rounds.div_duration_f64(rerun.cpu)
    );
    Ok(())
}

fn contend(contender: Contender, task: Task, placement: &str) -> Result<()> {
    let cores = std::thread::available_parallelism()?.get();
    let figures = match contender {
        Contender::Tidewater => {
            let (binary, workers) = (repository().join("target/release/tidewater"), cores.to_string());
            let options = ["--workers", &workers, "--placement", placement];
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?
                .block_on(cluster::run(&task, &binary, &options))
        }
        Contender::Differential => differential::run(task, cores, false),
        Contender::DifferentialHubs => differential::run(task, cores, true),
        Contender::Plain => plain::run(&task),
    };
    println!("{}", serde_json::to_string(&figures?)?);
    Ok(())
}
