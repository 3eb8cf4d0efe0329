//! Everyone who matches a rule in one superstep, with which a feed begins, and catches up after a gap.

use std::collections::BTreeSet;

use serde_json::Value;
use tidewater_client::{AlertEvent, Client, Error, Pin, Stamp, Wanted};

use super::Alert;
use crate::persist;

/// The most rows that a query may give.
const PAGE_ROWS: usize = 100_000;
const CAPPED_PROGRAMS: [&str; 2] = ["activity", "recent"];

/// Runs a rule on the columns of `program` as a query, through any outage. Each alert also has `catch_up`. Those whom a
/// cap may hide come last, and do not match.
pub(crate) async fn all_matches(
    client: &Client,
    wanted: Wanted,
    condition: &str,
    program: &str,
) -> Result<AlertEvent<Alert>, Error> {
    let attempt = || async {
        let programs = client.status(wanted).await?.value.programs;
        let columns = programs.iter().filter(|it| it.name == program).flat_map(|it| &it.columns);
        let columns = String::from_iter(columns.map(|name| format!("\"{program}_{name}\" AS \"{name}\", ")));
        // The condition may end in a comment, so it has its line to itself.
        let (meets, fails) = (format!("({condition}\n)"), format!("CASE WHEN ({condition}\n) THEN 0 ELSE 1 END = 1"));
        let select = |matches: bool, filter: &str| {
            format!("SELECT id, {columns}{matches} AS matches, true AS catch_up FROM subscribers WHERE {filter}")
        };
        let pin = client.pin(wanted).await?;
        let outcome = async {
            let mut found = in_pages(&pin, &select(true, &meets), program).await?;
            let mut causes = Vec::new();
            for name in CAPPED_PROGRAMS.into_iter().filter(|name| programs.iter().any(|it| it.name == *name)) {
                let sql = format!("SELECT count(*) FROM subscribers WHERE {name}_capped AND {meets}");
                causes.extend((!pin.query::<(u64,)>(&sql).await?.value.complete).then(|| format!("{name}_capped")));
            }
            if let AlertEvent::Alerts { alerts, .. } = &mut found
                && !causes.is_empty()
                && let filter = format!("({}) AND {fails}", causes.join(" OR "))
                && let AlertEvent::Alerts { alerts: mut doubtful, .. } =
                    in_pages(&pin, &select(false, &filter), program).await?
            {
                doubtful.iter_mut().for_each(|alert| _ = alert.insert("complete".into(), false.into()));
                alerts.append(&mut doubtful);
            }
            Ok::<_, Error>(found)
        };
        let outcome = outcome.await;
        pin.release().await;
        outcome
    };
    loop {
        match persist(attempt).await {
            Err(Error::Refused(problem)) if problem.status == 410 => tracing::warn!("{}", problem.detail),
            outcome => return outcome,
        }
    }
}

async fn in_pages(pin: &Pin, sql: &str, program: &str) -> Result<AlertEvent<Alert>, Error> {
    let mut alerts = Vec::<Alert>::new();
    loop {
        let last = alerts.last().and_then(|alert| alert.get("id")).map_or("-1".into(), |id| format!("'id:{id}'"));
        let next_rows = async |only: &str| {
            let sql = format!("{sql}{only} AND id > {last} ORDER BY id LIMIT {PAGE_ROWS}");
            pin.query::<Vec<Value>>(&sql).await.map(|answer| answer.value)
        };
        let page = next_rows("").await?;
        let capped = match page.complete {
            true => Vec::new(),
            // The cap may be another program's, and this one have no such column.
            false => match next_rows(&format!(" AND {program}_capped")).await {
                Err(Error::Refused(problem)) if problem.status == 400 => Vec::new(),
                capped => capped?.rows,
            },
        };
        let capped = BTreeSet::from_iter(capped.iter().map(|row| row[0].as_u64()));
        let is_last = page.rows.len() < PAGE_ROWS;
        alerts.extend(page.rows.into_iter().map(|row| {
            let incomplete = capped.contains(&row[0].as_u64()).then(|| ("complete".into(), false.into()));
            page.columns.iter().cloned().zip(row).chain(incomplete).collect()
        }));
        if is_last {
            let Stamp { superstep, cutoff } = pin.stamp;
            return Ok(AlertEvent::Alerts { superstep, cutoff, time: page.stream_time, alerts, unscored: Vec::new() });
        }
    }
}
