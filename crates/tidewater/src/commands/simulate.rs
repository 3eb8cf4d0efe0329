//! `tidewater simulate`: a synthetic call graph and its stream, as files.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_workload::{Share, Written, write_folder};

use crate::workload;

/// Each is a source with its own numbering.
const SWITCHES: u32 = 4;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder for base.csv, flags.csv, stream.csv, rings.csv and outcomes.csv
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How long the stream lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    duration: u32,
    #[command(flatten)]
    workload: workload::Options,
}

pub fn run(Arguments { out, duration, workload }: Arguments) -> Result<()> {
    let (world, traffic) = (workload.world(None)?, workload.traffic()?);
    let substreams =
        Share::WHOLE.split(SWITCHES).map(|substream| world.stream(traffic, substream)).collect::<Result<_, _>>()?;
    let Written { edges, flags, updates } =
        write_folder(&out, &world, substreams, Duration::from_secs(duration.into()))
            .with_context(|| format!("cannot write to {}", out.display()))?;
    eprintln!("Wrote {edges} edges, {flags} flags and {updates} updates to {}", out.display());
    Ok(())
}
