//! `tidewater history`: what the snapshots say of one number.

use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tidewater_command::fields::Region;
use tidewater_command::output::{Output, utc};
use tidewater_model::{Time, VertexId};
use tidewater_past::snapshot::{self, Entry, History, Moment};
use tidewater_records::{Numbering, TimeFormat};
use tidewater_settings::Written;
use tidewater_storage::StoreSpec;

use super::Place;

const FILES_AT_ONCE: usize = 4;
/// The lengths that national numbers have, in any region, where they begin with no zero.
const NATIONAL_DIGITS: RangeInclusive<usize> = 5..=11;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The subscriber's number, read by default in the region of the cluster that the snapshots are of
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
    let place = &Place::open(from)?;
    let all = moments_in(place).await?;
    let wanted = match at {
        Some(at) => Vec::from_iter(all.iter().copied().rfind(|moment| moment.time <= at)),
        None => all.clone(),
    };
    let (Some(newest), false) = (all.last(), wanted.is_empty()) else {
        bail!("{} has no snapshot{}", place.name, at.map(|at| format!(" up to {}", utc(at))).unwrap_or_default());
    };
    let saved_region = place.read(&newest.key(), snapshot::metadata).await?.region;
    let lacks_region = !region.is_given() && saved_region.is_none();
    let numbering = saved_region.filter(|name| !name.is_empty()).map(|name| name.parse::<Numbering>()).transpose()?;
    let id = subscriber(place, &all, &number, region.or(numbering)).await?;
    ensure!(
        !(lacks_region && may_be_national(&number)) || is_in_any(place, &all, id).await?,
        "no snapshot has the id {id}, and they do not say in which region it would be a national number; write it with a + \
         and its country's code, or give --region"
    );
    output.print(&history_of(place, &wanted, id).await?, |found| {
        format!("Subscriber {id}\n{}", found.history.iter().map(describe).join("\n"))
    })
}

/// Oldest first. One that cannot be read keeps its place by stream time, and fails whoever needs its rows.
pub(crate) async fn moments_in(place: &Place) -> Result<Vec<Moment>> {
    let cluster_of =
        |moment: Moment| async move { Some(place.read(&moment.key(), snapshot::metadata).await.ok()?.cluster) };
    Ok(Moment::in_order(&place.list(snapshot::FOLDER).await?, cluster_of).await)
}

/// Reads a number as a route does, with the snapshots in the graph's place. They do not know every id, so it says when
/// digits have another reading.
async fn subscriber(place: &Place, moments: &[Moment], number: &str, region: Region) -> Result<VertexId> {
    match (region.parse(number), region.as_printed(number)) {
        (Ok(national), Some(id)) if !is_in_any(place, moments, id).await? => {
            // Only a snapshot with the national number's row has looked for the id, and the newest of those knows best.
            let newest = history_of(place, moments, national).await?.history.into_iter().rfind(|it| it.row.is_some());
            if newest.is_some_and(|entry| entry.metadata.namesakes.contains(&id)) {
                eprintln!("{id} is read as an id, which the graph had. For the phone number, write +{national}.");
                return Ok(id);
            }
            eprintln!(
                "{id} is read as the phone number +{national}. For the id, which no snapshot has, write id:{id}."
            );
            Ok(national)
        }
        (by_rule, as_printed) => as_printed.map_or(by_rule, Ok),
    }
}

async fn history_of(place: &Place, moments: &[Moment], id: VertexId) -> Result<History> {
    let entries = stream::iter(moments).map(|&moment| async move {
        let (metadata, row) = place.read(&moment.key(), |file| snapshot::find(file, id)).await?;
        anyhow::Ok(Entry { moment, metadata, row })
    });
    Ok(History { id, history: entries.buffered(FILES_AT_ONCE).try_collect().await? })
}

async fn is_in_any(place: &Place, moments: &[Moment], id: VertexId) -> Result<bool> {
    Ok(history_of(place, moments, id).await?.history.iter().any(|entry| entry.row.is_some()))
}

fn may_be_national(number: &str) -> bool {
    let digits = number.trim();
    NATIONAL_DIGITS.contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit())
}

fn describe(entry: &Entry) -> String {
    let results = match &entry.row {
        Some(row) => row.iter().filter(|(name, _)| *name != "id").map(|(name, it)| format!("{name} {it}")).join(", "),
        None => format!("below {}, or not in the graph", entry.metadata.min_score),
    };
    format!("{}  {results}", utc(entry.moment.time))
}
