//! The feed of alerts, resumed on any gateway whenever its connection ends.

use std::marker::PhantomData;
use std::time::Duration;

use eventsource_stream::{Event, EventStreamError, Eventsource};
use futures::StreamExt;
use futures::stream::BoxStream;
use reqwest::Method;
use serde::de::DeserializeOwned;
use tidewater_api::{Alert, AlertEvent, AlertPlace, Subscription, Wanted};

use crate::Error;
use crate::session::{Session, answer_limit};

/// A gateway says something every few seconds, so one that is silent for this long is gone.
const SILENCE_LIMIT: Duration = Duration::from_secs(15);

/// The values that cross a threshold: each crossing once and in order, or else a gap that covers it.
///
/// Unlike the client that made it, a feed goes on after a restore from a backup. It tells a gap up to the present.
///
/// ```no_run
/// use tidewater_client::{AlertEvent, Client, Wanted};
///
/// # async fn example(client: Client) -> Result<(), tidewater_client::Error> {
/// let present = client.suspects(100, Wanted::LATEST).await?;
/// let mut feed = client.alerts(500, present.superstep);
/// loop {
///     if let AlertEvent::Alerts { alerts, .. } = feed.next().await? {
///         alerts.iter().for_each(|alert| println!("{} scores {}", alert.profile.id, alert.profile.score));
///     }
/// }
/// # }
/// ```
pub struct Alerts<A = Alert> {
    session: Session,
    subscription: Subscription,
    place: AlertPlace,
    events: Option<BoxStream<'static, Result<Event, EventStreamError<reqwest::Error>>>>,
    alert: PhantomData<fn() -> A>,
}

impl<A: DeserializeOwned> Alerts<A> {
    pub(crate) fn new(session: Session, subscription: Subscription, place: AlertPlace) -> Self {
        Self { session, subscription, place, events: None, alert: PhantomData }
    }

    /// Where the last event left it. [`Client::resume_alerts`](crate::Client::resume_alerts) goes on from there.
    pub fn place(&self) -> AlertPlace {
        self.place
    }

    /// Waits for the next event. After an error it can be called again, and goes on where it left off.
    pub async fn next(&mut self) -> Result<AlertEvent<A>, Error> {
        loop {
            let events = match &mut self.events {
                Some(events) => events,
                None => match self.connect().await {
                    Ok(response) => self.events.insert(response.bytes_stream().eventsource().boxed()),
                    // The place still names the old cluster, so the new one opens with a gap.
                    Err(Error::OtherCluster { expected, .. }) => {
                        self.place.cluster.get_or_insert(expected);
                        self.session = self.session.for_cluster(None);
                        continue;
                    }
                    Err(error) => return Err(error),
                },
            };
            let Ok(Some(Ok(Event { data, .. }))) = tokio::time::timeout(SILENCE_LIMIT, events.next()).await else {
                self.events = None;
                continue;
            };
            let event = serde_json::from_str::<AlertEvent<A>>(&data).map_err(|error| {
                self.events = None;
                Error::Unexpected(error.to_string())
            })?;
            self.place = AlertPlace { cluster: self.session.cluster(), superstep: event.superstep() };
            self.session.saw(event.superstep());
            return Ok(event);
        }
    }

    fn connect(&self) -> impl Future<Output = Result<reqwest::Response, Error>> + use<'_, A> {
        let (subscription, place) = (&self.subscription, self.place);
        self.session.persist(answer_limit(Wanted::LATEST), move |gateway| async move {
            let request = gateway.request(Method::GET, "/v1/alerts").query(subscription);
            gateway.send(request.query(&[("after", place.to_string())])).await
        })
    }
}
