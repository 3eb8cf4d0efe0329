//! Alerts, as server-sent events.
//!
//! A feed's place is the last superstep that it has told of. It asks the homes for what came after, at its client's
//! pace, so the gateway buffers nothing and any other gateway can take over.

use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize, Serializer};
use tidewater_api as api;
use tidewater_api::{AlertPlace, COLUMN_HEADER, PROGRAM_HEADER, Subscription, Wanted};
use tidewater_frontend::{Health, ReadError};
use tidewater_inquiry::Scorers;
use tidewater_model::{ClusterId, Superstep};
use tidewater_protocol::control::Numbering;
use tidewater_protocol::results::{Crossing, Crossings};
use utoipa::IntoParams;

use crate::budget::{Account, Lease};
use crate::cluster::Cluster;
use crate::cluster::health::describe;
use crate::http::Query;
use crate::limits::{FEED_COST, FEED_LIFE, FEED_PAUSE, FREE_CROSSINGS_MAX, Resource, SEARCH_COST_FACTOR};
use crate::reads::floors::Asked;
use crate::reads::watch::Watch;
use crate::refusal::Refusal;

type Event<'a> = api::AlertEvent<Told<'a>>;

/// An alert that is made only while it is written, since one superstep may have millions.
struct Told<'a>(&'a Watch, &'a Crossing, Telling);

/// What an alert makes of its crossing, if that has such an alert.
type Telling = fn(&Watch, &Crossing) -> Option<Crossing>;

impl Serialize for Told<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.2(self.0, self.1).map(|told| self.0.alert(&told)).serialize(serializer)
    }
}

/// Counts what is written to it.
struct Length(usize);

impl Write for Length {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A quiet feed reports its progress about this often, by which a client tells it from a dead connection.
const QUIET_LIMIT: Duration = Duration::from_secs(2);

/// A threshold or a rule.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Watched {
    /// Whose results to watch. By default the first of the cluster's programs that gives scores, or else its first.
    program: Option<String>,
    /// Which column. By default the program's score, or else its first column that holds no ids.
    column: Option<String>,
    /// Tell of values that reach this, and of those that fall below it again. It is an integer as `raw` shows them.
    #[param(minimum = 1)]
    threshold: Option<u64>,
    /// Read the threshold as a rule would: alerts show integers, and an empty value is below it.
    #[serde(default)]
    as_rule: bool,
    /// In place of a threshold, a condition in SQL on a subscriber's results. Each alert says whether it now `matches`.
    #[serde(rename = "where")]
    condition: Option<String>,
    /// With `where`, a condition under which no subscriber matches. Events list those for whom it begins to hold as `ended`.
    until: Option<String>,
}

enum Interest<'a> {
    Threshold(Subscription),
    Rule(&'a str),
}

impl Watched {
    fn interest(&self) -> Result<Interest<'_>, Refusal> {
        match (self.threshold, &self.condition) {
            (Some(threshold), None) if self.until.is_none() => {
                let (program, column) = (self.program.clone(), self.column.clone());
                Ok(Interest::Threshold(Subscription { program, column, threshold }))
            }
            (None, Some(condition)) if self.column.is_none() => Ok(Interest::Rule(condition)),
            _ => Err(Refusal::malformed(
                "give either `threshold`, and perhaps `column`, or a rule as `where`, and perhaps `until`",
            )),
        }
    }
}

/// Where a feed starts.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Resumption {
    /// Start after this event's id or this superstep, and not after the newest. The header `Last-Event-ID` overrides it.
    after: Option<String>,
}

/// A feed of the scores, or other results, that cross a threshold or change whether they match a rule
///
/// Each event's id names the cluster and a superstep, after which the feed can be resumed on any gateway. An id from
/// another cluster, or from before a restore, gets a gap up to the present. A feed ends after five minutes,
/// and clients then resume it. It also ends, and is refused, while this gateway cannot hear from every worker, so
/// that clients try another.
#[utoipa::path(get, path = "/v1/alerts", tag = "Reads",
    params(Watched, Resumption, ("Last-Event-ID" = Option<String>, Header), Wanted),
    responses((status = OK, description = "The events", content((api::AlertEvent = "text/event-stream")))),
)]
pub async fn alerts(
    State(cluster): State<Arc<Cluster>>,
    State(scorers): State<Arc<Scorers>>,
    Extension(account): Extension<Arc<Account>>,
    Query(watched): Query<Watched>,
    Query(Resumption { after }): Query<Resumption>,
    asked: Asked,
    headers: HeaderMap,
) -> Result<Response, Refusal> {
    let interest = watched.interest()?;
    // Before any wait, so that feeds which start from a future superstep count too.
    let lease = account.take(Resource::Feeds, 1)?;
    let own = cluster.started_epoch().await?.cluster;
    let place = resumed_place(&headers, after)?;
    let is_foreign = place.is_some_and(|place| place.cluster.is_some_and(|named| named != own));
    let after = if is_foreign { None } else { place.map(|place| place.superstep) };
    let wanted = asked.floored_unless(after.is_some()).await?;
    let wanted = Wanted { min_superstep: wanted.min_superstep.max(after.unwrap_or(0)), ..wanted };
    let newest = cluster.read(wanted, |reader, wanted| reader.summary(wanted)).await?;
    let reader = cluster.reader(wanted.wait()).await?;
    // Before the rule is planned, which takes time even if it is then refused.
    account.scans.admit(FEED_COST).await;
    let watch = match interest {
        Interest::Threshold(subscription) => {
            Watch::new(&subscription, watched.as_rule, &newest.layout, &scorers, reader.control())?
        }
        Interest::Rule(condition) => {
            let (named, programs) = (watched.program.as_deref(), cluster.default_program());
            Watch::of_rule((condition, watched.until.as_deref()), named, &newest.layout, reader.control(), programs)
                .await?
        }
    };
    let program = [(PROGRAM_HEADER, watch.program().to_owned())];
    let column = watch.column().map(|column| [(COLUMN_HEADER, column.to_owned())]);
    let health = cluster.health();
    if !can_follow(&health) {
        return Err(Refusal::unavailable(health));
    }
    let watched = watch.clone();
    let feed = Feed {
        _lease: lease,
        source: tidewater_frontend::Subscription::new(reader, after.unwrap_or(newest.stamp.superstep), move |it| {
            watched.trigger(it)
        }),
        cluster: Arc::clone(&cluster),
        watch,
        opened: Instant::now(),
        account,
        cluster_id: own,
        turn: None,
        is_costly: false,
    };
    let superstep = feed.source.told();
    let first = if is_foreign { Event::Gap { after: 0, superstep } } else { Event::Progress { superstep } };
    let opening = Bytes::from(feed.encode([first].into_iter().chain(feed.delay(&health))));
    let rest = stream::unfold(feed, |mut feed| async move { Some((feed.next().await?, feed)) });
    let body = Body::from_stream(stream::iter([opening]).chain(rest).map(Ok::<_, Infallible>));
    Ok(([(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-cache")], program, column, body).into_response())
}

fn resumed_place(headers: &HeaderMap, after: Option<String>) -> Result<Option<AlertPlace>, Refusal> {
    let last_event_id = headers.get("last-event-id").map(|value| value.to_str().unwrap_or_default());
    last_event_id.or(after.as_deref()).map(str::parse).transpose().map_err(Refusal::malformed)
}

/// Crossings need every home. If one is out of this gateway's reach, it may not be out of another's.
fn can_follow(health: &Health) -> bool {
    health.is_ready() && !matches!(health, Health::WorkerDown { .. })
}

struct Feed {
    cluster: Arc<Cluster>,
    source: tidewater_frontend::Subscription,
    watch: Watch,
    opened: Instant,
    account: Arc<Account>,
    cluster_id: ClusterId,
    /// Kept from one request to the next only by a search that has found much.
    turn: Option<Lease>,
    /// Whether its last request was charged for.
    is_costly: bool,
    _lease: Lease,
}

impl Feed {
    /// The next events, or `None` at the end. A recovery only makes it wait.
    async fn next(&mut self) -> Option<Bytes> {
        let began = Instant::now();
        // A feed that is resumed would begin its search again.
        while self.opened.elapsed() < FEED_LIFE || (self.is_costly && self.source.crossings_held().is_some()) {
            tokio::time::sleep(FEED_PAUSE).await;
            let told = self.source.told();
            let replica = self.source.replica();
            // One superstep may have any number of crossings, so a token's feeds take turns to fetch them.
            let news = Wanted {
                min_superstep: told.saturating_add(1),
                wait_ms: QUIET_LIMIT.as_millis() as u64,
                ..Wanted::LATEST
            };
            let has_news = self.cluster.read(news, |reader, wanted| reader.summary(wanted)).await.is_ok();
            let outcome = self.search(has_news).await;
            let _turn = self.turn.take_if(|_| self.source.crossings_held() <= Some(FREE_CROSSINGS_MAX));
            let events = match &outcome {
                Ok(run) => self.tell(told, run, replica.and(self.source.replica()).is_some()),
                Err(
                    ReadError::NotYet
                    | ReadError::Unconfirmed
                    | ReadError::UnverifiedLogs(_)
                    | ReadError::Unavailable
                    | ReadError::PinLost,
                ) => Vec::new(),
                Err(ReadError::UnknownProgram(_) | ReadError::NoScore | ReadError::SwitchedOff(_)) => return None,
            };
            if !events.is_empty() {
                let mut length = Length(0);
                self.write(&events, &mut length);
                return Some(self.account.hold_answer(length.0, |text| self.write(&events, text)).await);
            }
            // A client that resumes from a replica that has been lost may get a gap, so it is told its new place at once.
            if self.source.replica() != replica {
                return Some(self.encode([self.progress()]).into());
            }
            if began.elapsed() >= QUIET_LIMIT {
                let health = Some(self.cluster.health()).filter(can_follow)?;
                // Homes that withhold their crossings are no sign of progress, whatever the probes have found so far.
                let is_heard = !matches!(outcome, Err(ReadError::Unavailable));
                return self
                    .delay(&health)
                    .or_else(|| is_heard.then(|| self.progress()))
                    .map(|event| self.encode([event]).into());
            }
        }
        None
    }

    /// Asks the homes once, and charges for their time. Only costly feeds wait for that, so a token's others are not late.
    async fn search(&mut self, has_news: bool) -> Result<Crossings, ReadError> {
        if self.is_costly {
            let admission = tokio::time::timeout(QUIET_LIMIT, self.account.searches.admit(Duration::ZERO));
            admission.await.map_err(|_| ReadError::NotYet)?;
        }
        if has_news && self.turn.is_none() {
            self.turn = Some(self.account.queue_for(Resource::AlertSearches).await);
        }
        let outcome = self.source.next(if has_news { QUIET_LIMIT } else { Duration::ZERO }).await;
        let spent = self.source.take_time_spent();
        self.account.searches.charge(spent * SEARCH_COST_FACTOR);
        self.is_costly = !spent.is_zero();
        outcome
    }

    fn encode<'a>(&self, events: impl IntoIterator<Item = Event<'a>>) -> Vec<u8> {
        let mut text = Vec::new();
        self.write(&Vec::from_iter(events.into_iter().map(|event| (event.superstep(), event))), &mut text);
        text
    }

    /// Each event comes with the superstep of its id.
    fn write(&self, events: &[(Superstep, Event)], text: &mut impl Write) {
        let written: io::Result<()> = events.iter().try_for_each(|&(superstep, ref event)| {
            let place = AlertPlace { cluster: Some(self.cluster_id), superstep };
            write!(text, "event: {}\nid: {place}\ndata: ", event.name())?;
            serde_json::to_writer(&mut *text, event)?;
            text.write_all(b"\n\n")
        });
        written.expect("plain data always serialises into memory");
    }

    fn progress(&self) -> Event<'static> {
        Event::Progress { superstep: self.source.told() }
    }

    fn delay(&self, health: &Health) -> Option<Event<'static>> {
        (!health.is_up_to_date()).then(|| Event::Delayed { superstep: self.source.told(), health: describe(health) })
    }

    /// Replicas have different numbers for one cutoff, and any of them may have shown its crossings in a read. So alerts
    /// bear the lowest, whichever replica tells them, and only their id says where the feed is to go on.
    fn tell<'a>(&'a self, told: Superstep, run: &'a Crossings, has_replicas: bool) -> Vec<(Superstep, Event<'a>)> {
        let gap = (run.after > told).then_some((run.after, Event::Gap { after: told, superstep: run.after }));
        let mut place = told.max(run.after);
        let supersteps = run.crossings.chunk_by(|first, second| first.stamp == second.stamp).map(|crossings| {
            let tidewater_protocol::results::Stamp { superstep, cutoff, .. } = crossings[0].stamp;
            let told = |telling: Telling| {
                let told = crossings.iter().filter(move |it| telling(&self.watch, it).is_some());
                told.map(move |it| Told(&self.watch, it, telling))
            };
            let (unscored, alerts) = told(Watch::change).partition(|it| self.watch.is_unscored(it.1));
            let ended = told(Watch::ending).collect();
            let previous = std::mem::replace(&mut place, superstep);
            let superstep =
                if has_replicas { Numbering::first_of_same_cutoff(superstep).max(previous + 1) } else { superstep };
            (place, Event::Alerts { superstep, cutoff, time: crossings[0].stream_time, alerts, unscored, ended })
        });
        gap.into_iter().chain(supersteps).collect()
    }
}
