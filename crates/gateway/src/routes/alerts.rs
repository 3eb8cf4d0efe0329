//! Alerts, as server-sent events.
//!
//! A feed is nothing but a threshold and the last superstep that it has told of. It asks the homes for what came after,
//! at its client's pace, so the gateway buffers nothing and any other gateway can take over.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{self, Sse};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tidewater_api::{self as api, Subscription, Wanted};
use tidewater_engine::{self as engine, Crossings, Health, ReadError, Reader};
use tidewater_inquiry::{Alert, Scorers};
use tidewater_model::Superstep;
use utoipa::IntoParams;

use crate::budget::{Account, Lease};
use crate::cluster::Cluster;
use crate::health::describe;
use crate::http::Query;
use crate::limits::{FEED_COST, FEED_LIFE, FEED_PAUSE, Resource};
use crate::refusal::Refusal;
use crate::watch::Watch;

type Event = api::AlertEvent<Alert>;

/// A quiet feed reports its progress about this often, by which a client tells it from a dead connection.
const QUIET_LIMIT: Duration = Duration::from_secs(2);

/// Where a feed starts.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Resumption {
    /// Start after this superstep, and not after the newest. The header `Last-Event-ID` overrides it.
    after: Option<u64>,
}

/// A feed of the scores, or other results, that cross a threshold
///
/// Each event's id is a superstep, after which the feed can be resumed on any gateway. It ends after five minutes,
/// and clients then resume it. It also ends, and is refused, while this gateway cannot hear from every worker, so
/// that clients try another.
#[utoipa::path(get, path = "/v1/alerts", tag = "Reads",
    params(Subscription, Resumption, ("Last-Event-ID" = Option<u64>, Header), Wanted),
    responses((status = OK, description = "The events", content((api::AlertEvent = "text/event-stream")))),
)]
pub async fn alerts(
    State(cluster): State<Arc<Cluster>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Query(subscription): Query<Subscription>,
    Query(Resumption { after }): Query<Resumption>,
    Query(wanted): Query<Wanted>,
    headers: HeaderMap,
) -> Result<Response, Refusal> {
    let after = last_event_id(&headers)?.or(after);
    let wanted = Wanted { min_superstep: wanted.min_superstep.max(after.unwrap_or(0)), ..wanted };
    let newest = cluster.read(wanted, |reader, wanted| reader.summary(wanted)).await?;
    let watch = Watch::new(&subscription, &newest.layout, &scorers)?;
    let health = cluster.health();
    if !can_follow(&health) {
        return Err(Refusal::unavailable(health));
    }
    let lease = account.take(Resource::Feeds, 1)?;
    account.scans.admit(FEED_COST).await;
    let feed = Feed {
        _lease: lease,
        reader: cluster.reader(wanted.wait()).await?.clone(),
        cluster: Arc::clone(&cluster),
        watch,
        told: after.unwrap_or(newest.stamp.superstep),
        opened: Instant::now(),
    };
    let opening = [Event::Progress { superstep: feed.told }].into_iter().chain(feed.delay(&health)).collect();
    let rest = stream::unfold(feed, |mut feed| async move { Some((feed.next().await?, feed)) });
    let events = stream::iter([opening]).chain(rest).flat_map(stream::iter);
    let frame =
        |event: Event| sse::Event::default().event(event.name()).id(event.superstep().to_string()).json_data(event);
    Ok(Sse::new(events.map(frame)).into_response())
}

fn last_event_id(headers: &HeaderMap) -> Result<Option<Superstep>, Refusal> {
    let Some(value) = headers.get("last-event-id") else { return Ok(None) };
    let superstep = value.to_str().ok().and_then(|text| text.parse().ok());
    superstep.map(Some).ok_or_else(|| Refusal::malformed("Last-Event-ID is the number of a superstep"))
}

/// Crossings need every home. If one is out of this gateway's reach, it may not be out of another's.
fn can_follow(health: &Health) -> bool {
    health.is_ready() && !matches!(health, Health::WorkerDown { .. })
}

struct Feed {
    cluster: Arc<Cluster>,
    reader: Reader,
    watch: Watch,
    /// The client has been told all that there is to tell up to here.
    told: Superstep,
    opened: Instant,
    _lease: Lease,
}

impl Feed {
    /// The next events, or `None` at the end. A recovery only makes it wait.
    async fn next(&mut self) -> Option<Vec<Event>> {
        let began = Instant::now();
        let wanted = engine::Wanted { wait: QUIET_LIMIT, ..engine::Wanted::default() };
        while self.opened.elapsed() < FEED_LIFE {
            tokio::time::sleep(FEED_PAUSE).await;
            let outcome = self.reader.crossings(self.told, wanted, |layout| self.watch.threshold(layout)).await;
            let events = match &outcome {
                Ok(run) => self.tell(run),
                Err(ReadError::NotYet | ReadError::Unavailable | ReadError::PinLost) => Vec::new(),
                Err(ReadError::UnknownProgram(_)) => return None,
            };
            if !events.is_empty() {
                return Some(events);
            }
            if began.elapsed() >= QUIET_LIMIT {
                let health = Some(self.cluster.health()).filter(can_follow)?;
                // Homes that withhold their crossings are no sign of progress, whatever the probes have found so far.
                let progress = || Event::Progress { superstep: self.told };
                let is_heard = !matches!(outcome, Err(ReadError::Unavailable));
                return self.delay(&health).or_else(|| is_heard.then(progress)).map(|event| vec![event]);
            }
        }
        None
    }

    fn delay(&self, health: &Health) -> Option<Event> {
        (*health != Health::Running).then(|| Event::Delayed { superstep: self.told, health: describe(health) })
    }

    fn tell(&mut self, run: &Crossings) -> Vec<Event> {
        let gap = (run.after > self.told).then_some(Event::Gap { after: self.told, superstep: run.after });
        self.told = run.through;
        let supersteps = run.crossings.chunk_by(|first, second| first.stamp == second.stamp).map(|crossings| {
            let engine::Stamp { superstep, cutoff, .. } = crossings[0].stamp;
            Event::Alerts { superstep, cutoff, alerts: crossings.iter().map(|it| self.watch.alert(it)).collect() }
        });
        gap.into_iter().chain(supersteps).collect()
    }
}
