//! How the scores are spread, and how fast alerts come, so that a model's drift shows in the metrics.
//!
//! A census scans every result. So it is taken only every few minutes, and only by a gateway that is being scraped.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tidewater_api::Wanted;
use tidewater_inquiry::Scorers;
use tidewater_model::VertexId;
use tidewater_protocol::results::Selection;
use tidewater_query::{Memory, Naming, Plan};
use tidewater_records::Numbering;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::reads::pins::in_time;
use crate::refusal::Refusal;

const FIRST_DELAY: Duration = Duration::from_secs(60);
const INTERVAL: Duration = Duration::from_secs(300);
const BANDS: usize = 10;
/// With more alerts than this, the new ones are not told from the old.
const ALERTS_MAX: u64 = 100_000;

/// The unflagged subscribers of one superstep.
struct Count {
    taken: Instant,
    /// How many have each tenth of the scale. An alert has one of the upper five.
    bands: [u64; BANDS],
    /// In order, unless there are too many.
    alerts: Option<Vec<VertexId>>,
}

/// The latest count, with the alerts an hour that were new since the one before.
#[derive(Default)]
pub struct Census {
    is_wanted: AtomicBool,
    latest: Mutex<Option<(Count, Option<f64>)>>,
}

impl Census {
    pub async fn keep_taking(&self, cluster: &Cluster, scorers: &Scorers, numbering: Numbering) -> Infallible {
        sleep(FIRST_DELAY).await;
        loop {
            let is_wanted = self.is_wanted.swap(false, Ordering::Relaxed);
            // Health has metrics of its own, and old figures would pass for a steady model.
            self.note(if is_wanted { in_time(count(cluster, scorers, numbering)).await.ok().flatten() } else { None });
            sleep(INTERVAL).await;
        }
    }

    fn note(&self, count: Option<Count>) {
        let mut latest = self.latest.lock();
        let rate = |count: &Count| {
            let (earlier, _) = latest.as_ref()?;
            let known = earlier.alerts.as_ref()?;
            let new = count.alerts.as_ref()?.iter().filter(|id| known.binary_search(id).is_err()).count();
            Some(new as f64 * 3_600.0 / (count.taken - earlier.taken).as_secs_f64())
        };
        let rate = count.as_ref().and_then(rate);
        *latest = count.map(|count| (count, rate));
    }

    /// It also asks for the next census.
    pub fn describe(&self, registry: &mut Registry) {
        self.is_wanted.store(true, Ordering::Relaxed);
        let Some((count, rate)) = &*self.latest.lock() else { return };
        let bands = Family::<[(&str, usize); 1], Gauge>::default();
        for (tenth, &subscribers) in count.bands.iter().enumerate() {
            bands.get_or_create(&[("tenth", tenth)]).set(subscribers.cast_signed());
        }
        registry.register("scores", "Unflagged subscribers by the tenth of the scale that their score is in", bands);
        if let &Some(rate) = rate {
            let help = "Unflagged subscribers that have come into the upper half since the last count, by the hour";
            registry.register("new_alerts_per_hour", help, ConstGauge::new(rate));
        }
    }
}

/// A subscriber without a score, whose cell has the least of all values, is in the lowest band.
fn band_of(score: i128, score_max: i128) -> usize {
    (score.max(0) * BANDS as i128 / score_max.max(1)).min(BANDS as i128 - 1) as usize
}

/// `None` if no program gives scores.
async fn count(cluster: &Cluster, scorers: &Scorers, numbering: Numbering) -> Result<Option<Count>, Refusal> {
    let pin = cluster.read(Wanted::LATEST, |reader, wanted| reader.pin(wanted)).await?;
    let (taken, program) = (Instant::now(), scorers.choose(pin.layout(), None)?);
    let schema = &pin.layout().schemas[program];
    let Some(names) = scorers.schema(&schema.name) else { return Ok(None) };
    let (Some(order_by), Some(mark)) = (schema.column(names.score), schema.column(names.mark)) else { return Ok(None) };
    let [score, flag] = [names.score, names.mark].map(|column| format!("{}_{column}", names.program));
    let sql = format!("SELECT {score}, count(*) FROM subscribers WHERE NOT {flag} GROUP BY {score}");
    let memory = Memory::new(async {});
    let plan = Plan::of(&sql, &pin, &Naming { numbering, ..Naming::default() }, &memory).await?;
    let mut bands = [0; BANDS];
    for row in tidewater_query::answer(&plan, &pin, &memory).await?.cells.chunks(2) {
        bands[band_of(row[0], names.score_max.into())] += row[1] as u64;
    }
    let alerts = match bands[BANDS / 2..].iter().sum() {
        limit @ ..=ALERTS_MAX => {
            let highest = pin.select(Selection { program, matching: Some((mark, 0)), order_by, limit: limit as usize });
            let mut ids = Vec::from_iter(highest.await?.iter().map(|result| result.id));
            ids.sort_unstable();
            Some(ids)
        }
        _ => None,
    };
    Ok(Some(Count { taken, bands, alerts }))
}

#[cfg(test)]
mod tests {
    use prometheus_client::encoding::text::encode_registry;

    use super::*;

    #[test]
    fn every_score_has_a_band_and_so_has_none() {
        assert_eq!([i128::MIN, 0, 99, 100, 999, 1_000].map(|score| band_of(score, 1_000)), [0, 0, 0, 1, 9, 9]);
    }

    #[test]
    fn only_alerts_that_the_last_count_lacked_are_new_and_a_failed_count_shows_nothing() {
        let (census, began) = (Census::default(), Instant::now());
        let shown_after = |count: Option<(u64, &[VertexId])>| {
            census.note(count.map(|(minutes, alerts)| Count {
                taken: began + Duration::from_secs(60 * minutes),
                bands: [alerts.len() as u64; BANDS],
                alerts: Some(alerts.to_vec()),
            }));
            let (mut registry, mut text) = (Registry::default(), String::new());
            census.describe(&mut registry);
            encode_registry(&mut text, &registry).map(|()| text).unwrap()
        };
        let first = shown_after(Some((0, &[1, 2, 3])));
        assert!(first.contains("scores{tenth=\"9\"} 3") && !first.contains("new_alerts"), "{first}");
        assert!(shown_after(Some((5, &[2, 4, 5]))).contains("\nnew_alerts_per_hour 24.0"));
        assert_eq!(shown_after(None), "");
    }
}
