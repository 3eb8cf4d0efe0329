//! `tidewater threshold`: the lowest score at which a team gets no more new alerts than it can review.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidewater_client::{Client, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;
use tidewater_model::{Time, VertexId};
use tidewater_past::snapshot::{self, Scored};
use tidewater_settings::Written;
use tidewater_storage::StoreSpec;

use super::history::moments_in;
use super::{Place, score_columns};

const DAY_SECONDS: Time = 86_400;
/// A week has every kind of day, and older snapshots say less about the present.
const MEASURED_SECONDS: Time = 7 * DAY_SECONDS;
/// A feed keeps an alert open until its number has made no call for this long.
const QUIET_SECONDS: Time = DAY_SECONDS;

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
    /// Set if some of that time is known only by its snapshots, which lack the alerts that began and ended between two.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    lacks_short_alerts: bool,
}

/// How often each threshold was reached from below.
#[derive(Default)]
struct Crossings {
    /// For a threshold, how many more there were than for the next higher one.
    steps: BTreeMap<u64, i64>,
    /// Nothing is known of thresholds below this.
    lowest: u64,
    seconds: Time,
    lacks_short_alerts: bool,
}

/// A score that is higher in one snapshot than in the one before.
struct Rise {
    id: VertexId,
    /// No alert is known to have been open at the thresholds above this.
    from: u64,
    to: u64,
    /// Of the later snapshot.
    time: Time,
    /// Whether the cluster has counted it.
    is_counted: bool,
}

impl Rise {
    /// Takes away the thresholds at which an earlier row had an alert: those above the first score, up to the second.
    fn take_open_part(&mut self, earlier: &Scored) -> (u64, u64) {
        let open = if earlier.is_flagged { self.from } else { earlier.score.clamp(self.from, self.to) };
        (std::mem::replace(&mut self.from, open), open)
    }
}

impl Crossings {
    /// So many scores have gone from `before` to `after`.
    fn add(&mut self, before: u64, after: u64, count: i64) {
        if before < after {
            *self.steps.entry(after).or_default() += count;
            *self.steps.entry(before).or_default() -= count;
        }
    }

    /// The same for all that the cluster has counted between two snapshots, by threshold.
    fn add_counted(&mut self, earlier: &[u64], later: &[u64]) {
        for (threshold, count) in later.iter().enumerate().skip(1) {
            let count = count.saturating_sub(earlier.get(threshold).copied().unwrap_or(0));
            self.add(threshold as u64 - 1, threshold as u64, count as i64);
        }
    }

    /// The lowest threshold that keeps to the budget, as all higher ones do. A very low one has few crossings too, but
    /// only because everyone is an alert already.
    fn choose(&self, alerts_a_day: u32) -> Choice {
        let days = f64::from(self.seconds) / f64::from(DAY_SECONDS);
        let lowest = self.lowest.max(1);
        let choice = |threshold, crossings: i64| Choice {
            threshold,
            alerts_a_day: crossings as f64 / days,
            days,
            lacks_short_alerts: self.lacks_short_alerts,
        };
        let mut crossings = 0;
        for (&score, step) in self.steps.range(lowest..).rev() {
            if (crossings + step) as f64 > f64::from(alerts_a_day) * days {
                return choice(score.saturating_add(1), crossings);
            }
            crossings += step;
        }
        choice(lowest, crossings)
    }
}

pub async fn run(Arguments { alerts_a_day, from, output, connection }: Arguments) -> Result<()> {
    let (choice, basis) = match from {
        Some(place) => (measure(&Place::open(place)?, alerts_a_day).await?, "That was counted between snapshots over"),
        None => {
            let choice = estimate(&connection.client()?).await?.choose(alerts_a_day);
            (choice, "That is an estimate, which takes each alert to last")
        }
    };
    output.print(&choice, |Choice { threshold, alerts_a_day, days, lacks_short_alerts }| {
        let lack = " Across a recovery or an upgrade, those that ended before the next snapshot come on top.";
        let lack = if *lacks_short_alerts { lack } else { "" };
        format!("A threshold of {threshold} gives {alerts_a_day:.1} new alerts a day. {basis} {days:.2} days.{lack}")
    })
}

/// By Little's law, the alerts that stand are those that arrive in a day, times the days for which each stands.
async fn estimate(client: &Client) -> Result<Crossings> {
    let status = client.status(Wanted::LATEST).await?.value;
    let (window, [score, flagged]) = (status.window_s, score_columns(&status));
    let seconds =
        window.context("without a window, nothing says how long an alert lasts; take snapshots, and give --from")?;
    let sql =
        &format!(r#"SELECT "{score}", count(*) FROM subscribers WHERE NOT "{flagged}" AND "{score}" > 0 GROUP BY 1"#);
    let mut crossings = Crossings { seconds, ..Crossings::default() };
    for (score, count) in client.query(sql, Wanted::LATEST).await.context("cannot read the scores")?.value.rows {
        crossings.add(0, score, count);
    }
    Ok(crossings)
}

/// Goes back from the newest snapshot, for a week, or as long as the cluster and its model are the same.
///
/// Two snapshots with the same series of counts give every alert between them. Across a recovery, only their scores can
/// be compared. Those may show a burst, but must not dilute the rate of a week that was mostly counted.
///
/// An alert does not flap, so a rise opens none at a threshold that a snapshot of the day before it had reached.
async fn measure(place: &Place, alerts_a_day: u32) -> Result<Choice> {
    let mut moments = moments_in(place).await?.into_iter().rev();
    let newest = moments.next().with_context(|| format!("{} has no snapshot", place.name))?;
    let (present, mut later) = place.read(&newest.key(), snapshot::scores).await?;
    let mut crossings = Crossings { lowest: present.min_score, ..Crossings::default() };
    let mut counted = Crossings { lowest: present.min_score, ..Crossings::default() };
    let mut later_rises = present.rises;
    let mut rises = Vec::new();
    for moment in moments {
        let later_time = newest.time - crossings.seconds;
        // Stream time has gone back since, so this one has calls that were taken back.
        if moment.time > later_time {
            continue;
        }
        if newest.time - moment.time > MEASURED_SECONDS + DAY_SECONDS {
            break;
        }
        let (metadata, earlier) = place.read(&moment.key(), snapshot::scores).await?;
        if (metadata.cluster, &metadata.model) != (present.cluster, &present.model) {
            break;
        }
        let rows = HashMap::<_, _>::from_iter(earlier.iter().map(|row| (row.id, row)));
        let counts = metadata.rises.iter().find_map(|(series, it)| Some((it, later_rises.get(series)?)));
        rises.retain(|rise: &Rise| rise.time - moment.time < QUIET_SECONDS);
        rises.retain_mut(|rise| {
            let Some(row) = rows.get(&rise.id) else { return true };
            let (from, to) = rise.take_open_part(row);
            crossings.add(from, to, -1);
            if rise.is_counted {
                counted.add(from, to, -1);
            }
            !row.is_flagged && rise.from < rise.to
        });
        let new_rises = later.iter().filter(|row| !row.is_flagged).filter_map(|row| {
            let from = rows.get(&row.id).map_or(0, |before| before.score);
            let is_counted = counts.is_some();
            (from < row.score).then_some(Rise { id: row.id, from, to: row.score, time: later_time, is_counted })
        });
        let older_rises = rises.len();
        rises.extend(new_rises);
        if let Some((before, after)) = counts {
            crossings.add_counted(before, after);
            counted.add_counted(before, after);
            counted.seconds += newest.time - moment.time - crossings.seconds;
        } else {
            rises[older_rises..].iter().for_each(|rise| crossings.add(rise.from, rise.to, 1));
            crossings.lacks_short_alerts = true;
        }
        crossings.lowest = crossings.lowest.max(metadata.min_score);
        crossings.seconds = newest.time - moment.time;
        if crossings.seconds >= MEASURED_SECONDS {
            break;
        }
        (later, later_rises) = (earlier, metadata.rises);
    }
    ensure!(
        crossings.seconds > 0,
        "{} needs two snapshots of the newest model, at different stream times within a week",
        place.name
    );
    let of_all = crossings.choose(alerts_a_day);
    let of_counted = (2 * counted.seconds >= crossings.seconds).then(|| counted.choose(alerts_a_day));
    Ok(of_counted
        .filter(|it| (it.threshold, it.alerts_a_day) > (of_all.threshold, of_all.alerts_a_day))
        .unwrap_or(of_all))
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
