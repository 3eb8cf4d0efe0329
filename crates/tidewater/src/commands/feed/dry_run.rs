//! `tidewater feed calls --dry-run`: how a topic's records would be read.

use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::HumanCount;
use tidewater_client::Client;
use tidewater_command::output::utc;
use tidewater_command::preview::{ROWS_SHOWN, Shown, preview};
use tidewater_feed::{Kafka, Sampled, advice, sample};
use tidewater_import::RowsLeftOut;
use tidewater_model::{Bounds, OutOfBounds, Time};
use tidewater_records::{FieldMapping, TopicSurvey, Verdict};
use tokio::time::timeout;

use super::Reading;

/// A dry run is of use before there is a cluster, so it does not wait for one.
const CLUSTER_LIMIT: Duration = Duration::from_secs(3);

/// What the records come to.
#[derive(Default)]
struct Summary {
    first_rows: Vec<Shown>,
    records: u64,
    calls: u64,
    filtered: u64,
    self_calls: u64,
    with_fields: u64,
    times: Option<(Time, Time)>,
    bad_records: u64,
    first_flaw: Option<String>,
    /// The times of the calls that the cluster would not take.
    old: Vec<Time>,
    after: Vec<Time>,
}

pub async fn run(kafka: &Kafka, topic: &str, mut reading: Reading, client: &Client) -> Result<()> {
    let asking = async {
        reading.fields.region.default_to_clusters(client).await?;
        anyhow::Ok(client.bounds().await?)
    };
    let answer = timeout(CLUSTER_LIMIT, asking).await.unwrap_or_else(|_| bail!("it has not answered"));
    let bounds = answer.as_ref().ok().copied().flatten();
    let (mapping, has_fields) = (reading.mapping()?, !FieldMapping::from(reading.call_fields).is_empty());
    let (mut survey, mut summary) = (TopicSurvey::new(&mapping.decoder), Summary::default());
    let visit = |record: Sampled| {
        survey.add(&record.contents);
        summary.add(record, bounds);
    };
    sample(kafka, topic, &mapping, visit).await?;

    let Summary {
        first_rows,
        records,
        calls,
        filtered,
        self_calls,
        with_fields,
        times,
        bad_records,
        first_flaw,
        old,
        after,
    } = summary;
    println!("{topic}\n{}", preview(first_rows, has_fields));
    let times = times.map_or(String::new(), |(first, last)| format!(", from {} to {}", utc(first), utc(last)));
    println!(
        "The oldest and the latest records, {} in all, have {} calls{times}. {} are from a number to itself, and have no \
         effect.",
        HumanCount(records),
        HumanCount(calls),
        HumanCount(self_calls)
    );
    if has_fields {
        println!("{} have fields.", HumanCount(with_fields));
    }
    if reading.condition.is_some() {
        println!("{} other rows do not meet --where, and would be left out.", HumanCount(filtered));
    }
    if let Err(error) = answer {
        println!("The cluster's region and window are not known, so give --region if it has one: {error}");
    }
    println!("Nothing was applied, and the calls were not compared with the times of imported files.");

    match survey.verdict() {
        Verdict::Sound if records == 0 => bail!("{topic} has no records to try the options on"),
        Verdict::Sound => {}
        Verdict::Odd(why) => println!("Warning: {why}"),
        Verdict::Unlikely(why) | Verdict::Unproven { why, .. } | Verdict::Wrong(why) => bail!(why),
    }
    let bad = first_flaw.map(|flaw| format!("{} records would be dead letters, first {flaw}", HumanCount(bad_records)));
    // Among newer calls the old ones are a backlog, and no reason to move the window.
    let is_backlog = calls - self_calls > old.len() as u64;
    let outside = [(OutOfBounds::Old, old, "left out"), (OutOfBounds::After, after, "dead letters")];
    let outside = outside.into_iter().filter_map(|(why, times, fate)| {
        let count = HumanCount(times.len() as u64);
        let advice = advice(bounds?, why, times)?;
        Some(match why {
            OutOfBounds::Old if is_backlog => format!("{count} calls would be {fate}, as older than the window"),
            _ => format!("{count} calls would be {fate}, and the latest is {advice}"),
        })
    });
    let left_out = Vec::from_iter(bad.into_iter().chain(outside));
    if left_out.is_empty() { Ok(()) } else { bail!(RowsLeftOut(left_out.join("\n"))) }
}

impl Summary {
    fn add(&mut self, Sampled { partition, offset, contents }: Sampled, bounds: Option<Bounds>) {
        let place = || format!("partition {partition}, offset {offset}");
        let rows = contents.calls.iter().map(|call| Ok((call.edge, call.fields))).chain(contents.flaw.clone().map(Err));
        self.first_rows.extend(rows.take(ROWS_SHOWN - self.first_rows.len()).map(|row| (place(), row)));
        self.records += 1;
        self.filtered += u64::from(contents.left_out);
        if let Some(flaw) = contents.flaw {
            self.bad_records += 1;
            self.first_flaw.get_or_insert_with(|| format!("{}: {flaw}", place()));
        }
        for call in contents.calls {
            let time = call.edge.time;
            self.calls += 1;
            self.self_calls += u64::from(call.edge.src == call.edge.dst);
            self.with_fields += u64::from(call.fields.is_some());
            self.times = Some(self.times.map_or((time, time), |(first, last)| (first.min(time), last.max(time))));
            if let Some(Err(why)) = bounds.map(|bounds| bounds.judge(call.edge)) {
                if why == OutOfBounds::Old { &mut self.old } else { &mut self.after }.push(time);
            }
        }
    }
}
