//! Label propagation, components or breadth-first search in Tidewater, differential dataflow and a plain loop,
//! on the same cores.
//!
//! Each contender runs alone, in a process of its own under `taskset`. Their results must agree after every phase.

mod cluster;
mod differential;
mod figures;
mod iterate;
mod plain;
mod task;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, ValueEnum};
use tidewater_workload::{Model, World};

use crate::figures::Figures;
use crate::task::{Algorithm, PHASES, ROUNDS, Task};

/// The one contender whose results are not compared.
const IDLE: &str = "tidewater-idle";

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Graph algorithms under change in Tidewater, differential dataflow and a plain loop, on the same cores.
#[derive(Parser)]
struct Arguments {
    /// What to compute, separated by commas
    #[arg(long, value_delimiter = ',', default_value = "cdlp")]
    algorithms: Vec<Algorithm>,
    /// A binary of Tidewater, in place of a release build of this repository
    #[arg(long)]
    binary: Option<PathBuf>,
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
    DifferentialTuned,
    TidewaterIdle,
    Plain,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let binary = arguments.binary.clone().map_or_else(build, Ok)?;
    match arguments.contender.zip(arguments.task.as_deref()) {
        Some((contender, task)) => contend(contender, Task::open(task)?, &binary, &arguments.placement),
        None => arguments.algorithms.iter().try_for_each(|&algorithm| compare(algorithm, &binary, &arguments)),
    }
}

fn build() -> Result<PathBuf> {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let build = ["build", "--release", "--package=tidewater", "--target-dir=target"];
    ensure!(
        Command::new(env!("CARGO")).args(build).current_dir(&repository).status()?.success(),
        "Tidewater did not build"
    );
    Ok(repository.join("target/release/tidewater"))
}

fn compare(algorithm: Algorithm, binary: &Path, arguments: &Arguments) -> Result<()> {
    let task = Task::generate(algorithm, &World::new(Model::new(arguments.subscribers, arguments.seed))?);
    let file = tempfile::NamedTempFile::new()?;
    task.save(file.path())?;

    let run = |&name: &&'static str| {
        eprintln!("Running {name}.");
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &arguments.cores]).arg(std::env::current_exe()?).arg("--binary").arg(binary);
        command.args(["--placement", &arguments.placement, "--contender", name, "--task"]).arg(file.path());
        let output = command.stderr(Stdio::inherit()).output().context("cannot run taskset")?;
        ensure!(output.status.success(), "{name} failed");
        Ok((name, serde_json::from_slice::<Vec<Figures>>(&output.stdout)?))
    };
    let names: &[&str] = match algorithm {
        Algorithm::Cdlp => &["tidewater", "differential", "differential-hubs", "plain"],
        Algorithm::Wcc | Algorithm::Bfs => &["tidewater", IDLE, "differential", "differential-tuned", "plain"],
    };
    let results = names.iter().map(run).collect::<Result<Vec<_>>>()?;

    println!("\n{algorithm:?}: {} edges, seed {}, on cores {}\n", task.base.len(), arguments.seed, arguments.cores);
    tabulate(&results, task.phases.len())
}

fn tabulate(results: &[(&str, Vec<Figures>)], phases: usize) -> Result<()> {
    let row = |title: &str, name: &str, Figures { latency, cpu, user_cpu, memory_bytes, digest }| {
        let [latency, cpu, user] = [latency, cpu, user_cpu].map(|time| time.as_secs_f64() * 1e3);
        println!(
            "{title:<18}{name:<19}{latency:>12.1}{cpu:>12.1}{user:>12.1}{:>12}  {digest:016x}",
            memory_bytes >> 20
        );
    };
    println!("{:<37}{:>12}{:>12}{:>12}{:>12}  results", "", "latency ms", "CPU ms", "user ms", "memory MiB");
    let [(name, tidewater), .., (_, plain)] = results else { bail!("contenders are missing") };
    let titles = ["from nothing".into()].into_iter().chain(PHASES.map(|(size, _)| format!("{size} changes")));
    for (phase, title) in titles.chain(["root cut off".into(), "root put back".into()]).take(1 + phases).enumerate() {
        for (position, (name, figures)) in results.iter().enumerate() {
            row(if position == 0 { &title } else { "" }, name, figures[phase]);
            ensure!(*name == IDLE || figures[phase].digest == tidewater[phase].digest, "the results differ");
        }
    }

    let (restart, rerun) = (tidewater[1 + phases], plain[phases]);
    row("restart", name, restart);
    ensure!(restart.digest == rerun.digest, "the results differ after the restart");
    if let Some(&one_round) = tidewater.get(2 + phases) {
        row("restart, 1 round", name, one_round);
        let rounds = restart.cpu.saturating_sub(one_round.cpu).mul_f64(ROUNDS as f64 / (ROUNDS - 1) as f64);
        println!(
            "\nA restart takes {:.1} times the plain loop's CPU, and its rounds alone about {:.1} times.",
            restart.cpu.div_duration_f64(rerun.cpu),
            rounds.div_duration_f64(rerun.cpu)
        );
    }
    println!("\nAll results are equal.");
    Ok(())
}

fn contend(contender: Contender, task: Task, binary: &Path, placement: &str) -> Result<()> {
    let cores = std::thread::available_parallelism()?.get();
    let figures = match contender {
        Contender::Tidewater | Contender::TidewaterIdle => {
            let options = ["--workers", &cores.to_string(), "--placement", placement];
            let run = cluster::run(&task, binary, &options, matches!(contender, Contender::TidewaterIdle));
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(run)
        }
        Contender::Differential => differential::run(task, cores, false),
        Contender::DifferentialHubs | Contender::DifferentialTuned => differential::run(task, cores, true),
        Contender::Plain => plain::run(&task),
    };
    println!("{}", serde_json::to_string(&figures?)?);
    Ok(())
}
