//! Checking and dating the forgets of a batch.

use tidewater_model::{Batch, Change, Time, Until, date};

use crate::cluster::Cluster;
use crate::parse::{CLOCKS_ADVICE, CLOCKS_IN_DOUBT};
use crate::refusal::Refusal;

/// A sender's clock may be so far ahead of the cluster's.
const CLOCK_LEAD_SECONDS_MAX: Time = 300;

/// The stream time of a cluster whose window ends in the past. Its new calls are all older than the clock.
pub fn replayed_time(cluster: &Cluster) -> Option<Time> {
    let dates = cluster.connected()?.dates()?;
    let shown = cluster.latest().map_or(0, |latest| latest.value.stream_time.time);
    (dates.until != Until::Now).then_some(shown.max(dates.bounds.stream_time))
}

/// Gives the present time to the forgets that have none, or in a replay the second after its latest call. One that is dated
/// ahead is refused, since the number's live calls would be ignored until then. Returns whether the batch has any.
pub fn date_forgets(batch: &mut Batch, now: Option<Time>, replayed: Option<Time>) -> Result<bool, Refusal> {
    if !batch.has_forgets() {
        return Ok(false);
    }
    let in_doubt =
        || Refusal::unavailable(format!("{CLOCKS_IN_DOUBT}, so no number can be forgotten; {CLOCKS_ADVICE}"));
    let now = now.ok_or_else(in_doubt)?;
    for (row, update) in (1..).zip(&mut batch.updates) {
        match &mut update.change {
            Change::Forget(forget) if !forget.keeps_later => {
                forget.before = replayed.map_or(now, |time| now.min(time.saturating_add(1)))
            }
            Change::Forget(forget) if forget.before > now.saturating_add(CLOCK_LEAD_SECONDS_MAX) => {
                let why = format!("{} has not come yet; forget the number once it has", date(forget.before));
                return Err(Refusal::bad_row(row, why));
            }
            change if change.is_mark() => {}
            // Calls go at the end of their record, so the order of these rows would not be kept.
            _ => return Err(Refusal::bad_row(row, "a batch that forgets a number cannot insert or expire; split it")),
        }
    }
    Ok(true)
}
