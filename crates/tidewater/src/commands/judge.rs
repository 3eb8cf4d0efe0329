//! `tidewater judge`: holds the reports of a drill against its targets.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use tidewater_bench::{Record, Verdict};
use tidewater_command::output::Output;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What `bench --out` wrote, on each machine that sent the load
    #[arg(required = true, value_name = "REPORT")]
    reports: Vec<PathBuf>,
    /// CSV with the columns began_s and ended_s (Unix seconds), loss (destroyed, cut-off, frozen or powered-off), role
    /// and machine
    #[arg(long, value_name = "FILE")]
    faults: PathBuf,
    /// For the cost: CSV with a line for each machine and second, and the columns time, machine, role, cores, busy_ms,
    /// resident_mib, stored_mib and sent_kib
    #[arg(long, value_name = "FILE", num_args = 1..)]
    usage: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let records = arguments.reports.iter().map(|path| read(path, report)).collect::<Result<_>>()?;
    let usage = arguments.usage.iter().map(|path| read(path, rows)).collect::<Result<Vec<_>>>()?;
    let verdict = Verdict::of(records, read(&arguments.faults, rows)?, &usage.concat())?;
    arguments.output.print(&verdict, Verdict::to_string)?;
    ensure!(verdict.missed().is_empty(), "the drill missed: {}", verdict.missed().join("; "));
    Ok(())
}

fn read<T>(path: &Path, parse: fn(&Path) -> Result<T>) -> Result<T> {
    parse(path).with_context(|| format!("cannot read {}", path.display()))
}

fn report(path: &Path) -> Result<Record> {
    serde_json::from_slice(&std::fs::read(path)?).context("it is no report of this release's `bench --out`")
}

fn rows<Row: DeserializeOwned>(path: &Path) -> Result<Vec<Row>> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path)?;
    Ok(reader.deserialize().collect::<Result<_, _>>()?)
}
