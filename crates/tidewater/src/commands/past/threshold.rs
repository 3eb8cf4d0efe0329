//! `tidewater threshold`: the lowest score at which a team gets no more new alerts than it can review.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidewater_client::{Client, Wanted};
use tidewater_model::Time;
use tidewater_past::snapshot::{self, Moment};
use tidewater_storage::StoreSpec;

use super::Place;
use crate::connection::Connection;
use crate::output::Output;
use crate::settings::Written;

const DAY_SECONDS: Time = 86_400;
/// A week has every kind of day, and older snapshots say less about the present.
const MEASURED_SECONDS: Time = 7 * DAY_SECONDS;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// How many new alerts on unflagged numbers the team can review in a day
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    alerts_a_day: u32,
    /// Count the alerts between the last week's snapshots here. Otherwise they are estimated from the cluster's present
    /// scores, as if each alert lasted for one window
    #[arg(long, value_name = "PLACE")]
    from: Option<Written<StoreSpec>>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Debug, PartialEq, Serialize)]
struct Choice {
    threshold: u64,
    alerts_a_day: f64,
    /// The stream time over which that was counted or estimated.
    days: f64,
}

/// How often each threshold was reached from below.
#[derive(Default)]
struct Crossings {
    /// For a threshold, how many more there were than for the next higher one.
    steps: BTreeMap<u64, i64>,
    /// Nothing is known of thresholds below this.
    lowest: u64,
    seconds: Time,
}

impl Crossings {
    /// So many scores have gone from `before` to `after`.
    fn add(&mut self, before: u64, after: u64, count: i64) {
        if before < after {
            *self.steps.entry(after).or_default() += count;
            *self.steps.entry(before).or_default() -= count;
        }
    }

    /// The lowest threshold that keeps to the budget, as all higher ones do. A very low one has few crossings too, but
    /// only because everyone is an alert already.
    fn choose(&self, alerts_a_day: u32) -> Choice {
        let days = f64::from(self.seconds) / f64::from(DAY_SECONDS);
        let lowest = self.lowest.max(1);
        let mut crossings = 0;
        for (&score, step) in self.steps.range(lowest..).rev() {
            if (crossings + step) as f64 > f64::from(alerts_a_day) * days {
                return Choice { threshold: score.saturating_add(1), alerts_a_day: crossings as f64 / days, days };
            }
            crossings += step;
        }
        Choice { threshold: lowest, alerts_a_day: crossings as f64 / days, days }
    }
}

pub async fn run(Arguments { alerts_a_day, from, output, connection }: Arguments) -> Result<()> {
    let (crossings, basis) = match from {
        Some(place) => (
            measure(&Place::open(place)?).await?,
            "Those that ended before the next snapshot come on top. That was counted between snapshots over",
        ),
        None => (estimate(&connection.client()?).await?, "That is an estimate, which takes each alert to last"),
    };
    output.print(&crossings.choose(alerts_a_day), |Choice { threshold, alerts_a_day, days }| {
        format!("A threshold of {threshold} gives {alerts_a_day:.1} new alerts a day. {basis} {days:.2} days.")
    })
}

/// By Little's law, the alerts that stand are those that arrive in a day, times the days for which each stands.
async fn estimate(client: &Client) -> Result<Crossings> {
    let window = client.status(Wanted::LATEST).await?.value.window_s;
    let seconds =
        window.context("without a window, nothing says how long an alert lasts; take snapshots, and give --from")?;
    let sql = "SELECT score, count(*) FROM subscribers WHERE NOT flagged AND score > 0 GROUP BY score";
    let mut crossings = Crossings { seconds, ..Crossings::default() };
    for (score, count) in client.query(sql, Wanted::LATEST).await.context("cannot read the scores")?.value.rows {
        crossings.add(0, score, count);
    }
    Ok(crossings)
}

/// Goes back from the newest snapshot, for a week, or as long as the cluster and its model are the same.
async fn measure(place: &Place) -> Result<Crossings> {
    let keys = place.list(snapshot::FOLDER).await?;
    let mut moments = Moment::among(&keys).rev();
    let newest = moments.next().with_context(|| format!("{} has no snapshot", place.name))?;
    let (present, mut later) = place.read(&newest.key(), snapshot::scores).await?;
    let mut crossings = Crossings { lowest: present.min_score, ..Crossings::default() };
    for moment in moments {
        // An alert that came and went between two snapshots is in neither, so a longer time would only dilute the count.
        if newest.time - moment.time > MEASURED_SECONDS + DAY_SECONDS {
            break;
        }
        let (metadata, earlier) = place.read(&moment.key(), snapshot::scores).await?;
        if (metadata.cluster, &metadata.model) != (present.cluster, &present.model) {
            break;
        }
        let before = HashMap::<_, _>::from_iter(earlier.iter().map(|row| (row.id, row.score)));
        for row in later.iter().filter(|row| !row.is_flagged) {
            crossings.add(before.get(&row.id).copied().unwrap_or(0), row.score, 1);
        }
        crossings.lowest = crossings.lowest.max(metadata.min_score);
        crossings.seconds = newest.time - moment.time;
        if crossings.seconds >= MEASURED_SECONDS {
            break;
        }
        later = earlier;
    }
    ensure!(
        crossings.seconds > 0,
        "{} needs two snapshots of the newest model, at different stream times within a week",
        place.name
    );
    Ok(crossings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_scores_that_rise_to_a_threshold_count_against_the_budget() {
        let mut crossings = Crossings { lowest: 300, seconds: 2 * DAY_SECONDS, ..Crossings::default() };
        for (before, after, count) in [(0, 900, 4), (600, 700, 6), (0, 500, 2), (950, 950, 99), (800, 400, 99)] {
            crossings.add(before, after, count);
        }
        let choices = [1, 2, 4, 5].map(|budget| crossings.choose(budget)).map(|it| (it.threshold, it.alerts_a_day));
        assert_eq!(choices, [(901, 0.0), (701, 2.0), (701, 2.0), (300, 3.0)]);
    }
}
