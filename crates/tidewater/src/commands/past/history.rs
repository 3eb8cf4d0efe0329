//! `tidewater history`: what the snapshots say of one number.

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tidewater_model::Time;
use tidewater_past::snapshot::{self, Entry, History, Moment};
use tidewater_records::TimeFormat;
use tidewater_storage::StoreSpec;

use super::Place;
use crate::fields::Region;
use crate::output::{Output, utc};
use crate::settings::Written;

const FILES_AT_ONCE: usize = 4;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The subscriber's number
    number: String,
    /// Where `tidewater snapshot` has written
    #[arg(long, value_name = "PLACE")]
    from: Written<StoreSpec>,
    /// Show only the last snapshot up to this stream time: Unix seconds, or such as 2026-03-17T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = |text: &str| TimeFormat::default().parse(text.as_bytes()))]
    at: Option<Time>,
    #[command(flatten)]
    region: Region,
    #[command(flatten)]
    output: Output,
}

pub async fn run(Arguments { number, from, at, region, output }: Arguments) -> Result<()> {
    let id = region.parse(&number)?;
    let place = &Place::open(from)?;
    let keys = place.list(snapshot::FOLDER).await?;
    let moments = Moment::among(&keys);
    let moments = match at {
        Some(at) => Vec::from_iter(moments.rev().find(|moment| moment.time <= at)),
        None => moments.collect(),
    };
    if moments.is_empty() {
        bail!("{} has no snapshot{}", place.name, at.map(|at| format!(" up to {}", utc(at))).unwrap_or_default());
    }
    let entries = stream::iter(moments).map(|moment| async move {
        let (metadata, row) = place.read(&moment.key(), |file| snapshot::find(file, id)).await?;
        anyhow::Ok(Entry { moment, metadata, row })
    });
    let history = entries.buffered(FILES_AT_ONCE).try_collect().await?;
    output.print(&History { id, history }, |found| found.history.iter().map(describe).join("\n"))
}

fn describe(entry: &Entry) -> String {
    let results = match &entry.row {
        Some(row) => row.iter().filter(|(name, _)| *name != "id").map(|(name, it)| format!("{name} {it}")).join(", "),
        None => format!("below {}, or not in the graph", entry.metadata.min_score),
    };
    format!("{}  {results}", utc(entry.moment.time))
}
