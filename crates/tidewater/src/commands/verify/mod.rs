//! `tidewater verify`: one superstep, recomputed from the log on this machine and compared with what the cluster says.

mod compare;
mod observed;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidewater_client::{Client, Error, ProgramInfo, Recomputation, Status, Wanted};
use tidewater_model::{Edge, Position, Record};
use tidewater_reference::{Graph, Program, Snapshot};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

pub use self::compare::Verdict;
use self::observed::Observed;
use crate::connection::Connection;
use crate::output::Output;

const PATIENCE: Duration = Duration::from_secs(120);
const PIN_GONE_STATUS: u16 = 410;
/// Waking the thread that replays the log costs more than replaying a small record, so it is given many at once.
const UPDATES_PER_HANDOVER: u64 = 1 << 15;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Wait for a superstep that includes this position of the log
    #[arg(long, default_value_t = 0, value_name = "POSITION", conflicts_with = "cutoff")]
    min_cutoff: Position,
    /// Compare nothing, but recompute the results of the past superstep that had this cutoff
    #[arg(long, requires = "out", value_name = "POSITION")]
    cutoff: Option<Position>,
    /// Where to write those results, as CSV
    #[arg(long, requires = "cutoff", value_name = "FILE")]
    out: Option<PathBuf>,
    /// Whose results to write. By default those of the cluster's first program
    #[arg(long, requires = "cutoff")]
    program: Option<String>,
    /// For a graph too large for this machine: have the cluster itself compute from scratch, and compare digests.
    /// Stop the writers first
    #[arg(long, conflicts_with_all = ["cutoff", "min_cutoff"])]
    full_run: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.client()?;
    if let Some((cutoff, out)) = arguments.cutoff.zip(arguments.out) {
        return recompute(&client, cutoff, arguments.program.as_deref(), &out).await;
    }
    if arguments.full_run {
        let both = client.recompute().await?;
        arguments.output.print(&both, |Recomputation { cutoff, incremental_digest, full_run_digest }| {
            format!("At cutoff {cutoff} the results' digest was {incremental_digest}, and from scratch it is {full_run_digest}.")
        })?;
        ensure!(both.incremental_digest == both.full_run_digest, "the incremental results were wrong");
        return Ok(());
    }
    let verdict = verify(&client, Wanted::including(arguments.min_cutoff)).await?;
    arguments.output.print(&verdict, ToString::to_string)?;
    ensure!(!verdict.is_wrong(), "superstep {} is not what the log says it should be", verdict.superstep);
    Ok(())
}

/// Checks every result, edge, ring and owner of the latest superstep that satisfies `wanted`.
///
/// An error means that the check could not be made. Whether it passed is in the verdict.
pub async fn verify(client: &Client, wanted: Wanted) -> Result<Verdict> {
    let status = client.status(wanted).await?.value;
    let client = client.with_patience(PATIENCE);
    // All of the superstep is downloaded before the long replay, so that it is pinned only briefly.
    let observed = observe(&client, &status.programs, wanted).await?;
    let (graph, skipped) = replay(&client, &status, observed.stamp.cutoff).await?;
    Ok(spawn_blocking(move || compare::compare(&graph, skipped, observed)).await?)
}

/// A recovery ends every pin, so a download that was cut short begins again with a new one. Nothing else is retried.
async fn observe(client: &Client, programs: &[ProgramInfo], wanted: Wanted) -> Result<Observed> {
    let is_interruption = |error: &Error| {
        error.is_temporary() || matches!(error, Error::Refused(problem) if problem.status == PIN_GONE_STATUS)
    };
    let began = Instant::now();
    loop {
        let pin = client.pin(wanted).await?;
        let observed = Observed::download(&pin, programs).await;
        pin.release().await;
        match observed {
            Err(error) if error.downcast_ref().is_some_and(is_interruption) && began.elapsed() < PATIENCE => {
                eprintln!("Beginning again: {error:#}");
            }
            observed => return observed,
        }
    }
}

/// The graph as of `cutoff`, from the log alone, and the positions that operators have skipped in it.
async fn replay(client: &Client, status: &Status, cutoff: Position) -> Result<(Snapshot, Vec<Position>)> {
    let (sender, mut receiver) = mpsc::channel::<Vec<(Record, Vec<Edge>)>>(2);
    let mut graph = Graph::new(status.window_s);
    let snapshot = spawn_blocking(move || {
        while let Some(records) = receiver.blocking_recv() {
            records.iter().for_each(|(record, chunk_edges)| graph.apply(record, chunk_edges));
        }
        graph.snapshot()
    });
    let mut log = client.log(cutoff).await.context("cannot read the log")?;
    let (mut records, mut updates, mut position, mut skipped) = (Vec::new(), 0, 0, Vec::new());
    while let Some((record, chunk_edges)) = log.next_record().await.context("cannot read the log")? {
        position += 1;
        if let Record::Omitted(omission) = &record {
            ensure!(omission.is_accepted, "cannot read position {position} of the log: {}", omission.reason);
            skipped.push(position);
        }
        updates += record.updates().max(1);
        records.push((record, chunk_edges));
        if updates >= UPDATES_PER_HANDOVER {
            sender.send(std::mem::take(&mut records)).await?;
            updates = 0;
        }
    }
    sender.send(records).await?;
    drop(sender);
    Ok((snapshot.await?, skipped))
}

fn reference_for(program: &ProgramInfo) -> Option<Program> {
    [format!("{}:{}", program.name, program.rounds), program.name.clone()].iter().find_map(|name| name.parse().ok())
}

async fn recompute(client: &Client, cutoff: Position, name: Option<&str>, out: &Path) -> Result<()> {
    let status = client.status(Wanted::LATEST).await?.value;
    let found = status.programs.iter().find(|program| name.is_none_or(|name| program.name == name));
    let program =
        found.and_then(reference_for).context("name a program that this cluster runs and that has a reference")?;
    let (graph, skipped) = replay(client, &status, cutoff).await?;
    skipped.iter().for_each(|position| println!("Position {position} of the log was skipped, and is left out."));
    let results = spawn_blocking(move || program.run(&graph)).await?;
    let write = || {
        let mut file = BufWriter::new(File::create(out)?);
        writeln!(file, "id,{}", program.columns().join(","))?;
        for (id, row) in results.rows() {
            write!(file, "{id}")?;
            row.iter().try_for_each(|value| write!(file, ",{value}"))?;
            writeln!(file)?;
        }
        file.flush()
    };
    write().with_context(|| format!("cannot write {}", out.display()))?;
    println!("Wrote {} rows as of cutoff {cutoff} to {}.", HumanCount(results.rows().len() as u64), out.display());
    Ok(())
}
