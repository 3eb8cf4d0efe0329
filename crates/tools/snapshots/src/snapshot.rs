//! `tidewater snapshot`: saves what one superstep serves of the subscribers that matter.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use itertools::iproduct;
use rayon::prelude::*;
use tidewater_client::{Cell, Client, Error, Pin, Status, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::fields::in_graph;
use tidewater_model::VertexId;
use tidewater_past::snapshot::{self, Column, Kind, Metadata, Moment};
use tidewater_programs::{ABSENT, Counters, RecentActivity, WindowActivity};
use tidewater_records::Numbering;
use tidewater_settings::Written;
use tidewater_storage::StoreSpec;
use tokio::time::MissedTickBehavior;

use super::{Place, score_columns};
use tidewater_process::supervisor::stop_requested;

const CAPPED_PROGRAMS: [&str; 2] = [WindowActivity::NAME, RecentActivity::NAME];
const COUNTRY_CODE_DIGITS: [usize; 3] = [1, 2, 3];
/// What may begin a national number that looks like another id. No id begins with 0, and 1 is a country's code too.
const TRUNK_PREFIXES: [&str; 2] = ["", "8"];

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    to: Written<StoreSpec>,
    /// Keep those who reach this score, and all who are flagged
    #[arg(long, default_value_t = 300, value_name = "SCORE")]
    min_score: u64,
    /// Go on taking one this often, such as 1h. Only a failure of the first ends the command
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    every: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { to, min_score, every, connection }: Arguments) -> Result<()> {
    ensure!(every != Some(Duration::ZERO), "--every must be longer than zero");
    let client = connection.client()?;
    let place = Place::create(to)?;
    let Some(period) = every else { return take(&client, &place, min_score).await };
    let stop = stop_requested()?;
    let repeating = async {
        let mut ticks = tokio::time::interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks.tick().await;
        take(&client, &place, min_score).await?;
        loop {
            ticks.tick().await;
            // A new client goes on after a restore.
            if let Err(error) = take(&client.anew(), &place, min_score).await {
                tracing::warn!("a snapshot is missing: {error:#}");
            }
        }
    };
    tokio::select! {
        failure = repeating => failure,
        () = stop => Ok(()),
    }
}

async fn take(client: &Client, place: &Place, min_score: u64) -> Result<()> {
    // No status is of the pinned superstep itself, so the model must be the same before and after it.
    let (pin, status) = loop {
        let before = client.status(Wanted::LATEST).await?.value;
        let pin = client.pin(Wanted::LATEST).await?;
        let after = match client.status_with_rises(Wanted::LATEST).await {
            // During an upgrade, the gateway may be of a release that does not count them.
            Err(Error::Refused(problem)) if problem.status == 400 => client.status(Wanted::LATEST).await?.value,
            outcome => outcome?.value,
        };
        if before.programs.iter().map(|it| &it.model).eq(after.programs.iter().map(|it| &it.model)) {
            break (pin, after);
        }
        pin.release().await;
    };
    let cutoff = pin.stamp.cutoff;
    let outcome = read(&pin, &status, min_score).await;
    pin.release().await;
    let (moment, columns) = outcome?;

    let scoring = status.programs.into_iter().filter(|program| program.columns.iter().any(|name| name == "score"));
    let scorer = scoring.min_by_key(|program| Some(&program.name) != status.score_program.as_ref());
    let region = client.region().await?;
    let namesakes = match &region {
        Some(name) => in_graph(client, &national_forms(name.parse()?, &columns[0].values)).await?.into_iter().collect(),
        None => Vec::new(),
    };
    let region = Some(region.unwrap_or_default());
    let metadata = Metadata {
        cluster: status.cluster,
        cutoff,
        model: scorer.and_then(|it| it.model),
        min_score,
        region,
        namesakes,
        rises: status.rises,
    };
    // A cluster that gets no updates stays in one superstep, and a higher score must not replace that superstep's rows.
    if place.contains(&moment.key()).await?
        && let Ok(saved) = place.read(&moment.key(), snapshot::metadata).await
    {
        ensure!(
            saved.cluster == metadata.cluster,
            "another cluster has saved {} here; give each its own place",
            moment.key()
        );
        if saved.min_score < min_score {
            println!(
                "{} has these subscribers already, and all others from the score {}.",
                moment.key(),
                saved.min_score
            );
            return Ok(());
        }
    }
    place.put(&moment.key(), snapshot::encode(moment, &metadata, &columns)?).await?;
    println!("Saved {} subscribers as {}.", columns[0].values.len(), moment.key());
    Ok(())
}

/// The ids that look just as these subscribers' numbers do without their country's code.
fn national_forms(numbering: Numbering, ids: &[VertexId]) -> Vec<VertexId> {
    let forms = |&id: &VertexId| {
        let digits = id.to_string();
        iproduct!(COUNTRY_CODE_DIGITS, TRUNK_PREFIXES).filter_map(move |(code_digits, prefix)| {
            let reading = numbering.read(format!("{prefix}{}", digits.get(code_digits..)?).as_bytes(), None);
            reading.as_printed.filter(|_| reading.by_rule == Ok(id))
        })
    };
    ids.par_iter().flat_map_iter(forms).collect()
}

async fn read(pin: &Pin, status: &Status, min_score: u64) -> Result<(Moment, Vec<Column>)> {
    let [score, flagged] = score_columns(status);
    // A count that is at its cap must not pass for a total later on.
    let capped = status.programs.iter().filter(|it| CAPPED_PROGRAMS.contains(&&*it.name) && it.switched_off.is_none());
    let mut selection =
        String::from_iter(["*".into()].into_iter().chain(capped.map(|it| format!(", {}_capped", it.name))));
    let sample_of = |selection: &str| format!("SELECT {selection} FROM subscribers LIMIT 1");
    // CSV says nothing of types. A row of JSON says which columns are booleans, and Parquet which are signed.
    let sample = match pin.query::<Vec<Cell>>(&sample_of(&selection)).await {
        // During an upgrade, the gateway may be of a release that does not have those columns.
        Err(Error::Refused(problem)) if problem.status == 400 => {
            selection = "*".into();
            pin.query(&sample_of(&selection)).await?.value
        }
        outcome => outcome?.value,
    };
    let sql = format!(r#"SELECT {selection} FROM subscribers WHERE "{flagged}" OR "{score}" >= {min_score}"#);
    let (mut download, mut typed_sample) = (pin.query_as_parquet(&sample_of(&selection)).await?, Vec::new());
    while let Some(bytes) = download.next_bytes().await? {
        typed_sample.extend_from_slice(&bytes);
    }
    let kinds = snapshot::integer_kinds(typed_sample.into())?;
    let is_boolean = |position| sample.rows.first().is_some_and(|row| matches!(row[position], Cell::Boolean(_)));
    let column = |(position, (name, kind)): (usize, (&String, Kind))| Column {
        name: name.clone(),
        kind: if is_boolean(position) { Kind::Boolean } else { kind },
        has_nulls: false,
        values: Vec::new(),
    };
    let mut columns = Vec::from_iter(sample.columns.iter().zip(kinds).enumerate().map(column));
    // In a snapshot, the bare names are the scoring program's.
    for (bare, qualified) in [("score", score), ("flagged", flagged)] {
        let [taken, own] = [bare, &qualified].map(|name| columns.iter().position(|column| column.name == name));
        let first = status.programs.iter().find(|program| program.columns.iter().any(|name| name == bare));
        let Some(own) = own.filter(|&own| Some(own) != taken) else { continue };
        if let Some((taken, first)) = taken.zip(first) {
            columns[taken].name = format!("{}_{bare}", first.name);
        }
        columns[own].name = bare.into();
    }
    let keep = |row: &[Option<u64>]| {
        for (column, cell) in columns.iter_mut().zip(row) {
            column.has_nulls |= cell.is_none();
            column.values.push(cell.unwrap_or(ABSENT));
        }
    };
    pin.stream_query(&sql).await.context("cannot read the scores")?.for_each_row_with_nulls(keep).await?;
    Ok((Moment { time: sample.stream_time, superstep: pin.stamp.superstep }, columns))
}
