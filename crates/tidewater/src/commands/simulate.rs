//! `tidewater simulate`: a synthetic call graph and its stream, as files.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_workload::{Background, Share, Society, Written, write_folder};

use crate::workload;

/// Each is a source with its own numbering.
const SWITCHES: u32 = 4;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder for base.csv, flags.csv, stream.csv, rings.csv and outcomes.csv, and with --fields for roles.csv
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How long the stream lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    duration: u32,
    /// Write one week of a society, with no stream: the seed draws its people, its fraud and its honest look-alikes from
    /// far more kinds than --varied does. BACKGROUND is towns, communities, clans, villages, campus, suburbs, cities,
    /// growth, gatherings, firms, market or scattered, or else the seed chooses
    #[arg(long, value_name = "BACKGROUND", conflicts_with_all = ["duration", "varied", "sparse", "rate"])]
    society: Option<Option<Background>>,
    /// Which week of the society to write. Each has the same people and styles of fraud, and other fraudsters
    #[arg(long, value_name = "N", default_value_t = 0, requires_all = ["society", "fields"])]
    week: u32,
    #[command(flatten)]
    workload: workload::Options,
}

pub fn run(Arguments { out, duration, society, week, workload }: Arguments) -> Result<()> {
    if let Some(background) = society.filter(|_| workload.fields) {
        let records = workload.records(background, week)?;
        let summary =
            format!("{} calls of {} and {} flags", records.calls.len(), records.background, records.flags.len());
        records.write_folder(&out).with_context(|| format!("cannot write to {}", out.display()))?;
        eprintln!("Wrote {summary} to {}", out.display());
        return Ok(());
    }
    if let Some(background) = society {
        let society = workload.society(background)?;
        society.write_folder(&out).with_context(|| format!("cannot write to {}", out.display()))?;
        let Society { background, edges, flags, rings } = &society;
        let [edges, flags, rings] = [edges.len(), flags.len(), rings.len()];
        eprintln!("Wrote {edges} edges of {background}, {flags} flags and {rings} rings to {}", out.display());
        return Ok(());
    }
    let (world, traffic) = (workload.world_in_zones(workload.assumed_window(), 1)?, workload.traffic()?);
    let substreams =
        Share::WHOLE.split(SWITCHES).map(|substream| world.stream(traffic, substream)).collect::<Result<_, _>>()?;
    let Written { edges, flags, updates } =
        write_folder(&out, &world, substreams, Duration::from_secs(duration.into()))
            .with_context(|| format!("cannot write to {}", out.display()))?;
    eprintln!("Wrote {edges} edges, {flags} flags and {updates} updates to {}", out.display());
    Ok(())
}
