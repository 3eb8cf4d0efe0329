//! The feed of alerts, resumed on any gateway whenever its connection ends.

use std::marker::PhantomData;
use std::time::Duration;

use eventsource_stream::{Event, EventStreamError, Eventsource};
use futures::StreamExt;
use futures::stream::BoxStream;
use reqwest::Method;
use serde::de::DeserializeOwned;
use tidewater_api::{Alert, AlertEvent, Subscription, Wanted};
use tidewater_model::Superstep;

use crate::Error;
use crate::session::{Session, answer_limit};

/// A gateway says something every few seconds, so one that is silent for this long is gone.
const SILENCE_LIMIT: Duration = Duration::from_secs(15);

/// The values that cross a threshold: each crossing once and in order, or else a gap that covers it.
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
    after: Superstep,
    events: Option<BoxStream<'static, Result<Event, EventStreamError<reqwest::Error>>>>,
    alert: PhantomData<fn() -> A>,
}

impl<A: DeserializeOwned> Alerts<A> {
    pub(crate) fn new(session: Session, subscription: Subscription, after: Superstep) -> Self {
        Self { session, subscription, after, events: None, alert: PhantomData }
    }

    /// Waits for the next event. After an error it can be called again, and goes on where it left off.
    pub async fn next(&mut self) -> Result<AlertEvent<A>, Error> {
        loop {
            let events = match &mut self.events {
                Some(events) => events,
                None => self.events.insert(self.connect().await?.bytes_stream().eventsource().boxed()),
            };
            let Ok(Some(Ok(Event { data, .. }))) = tokio::time::timeout(SILENCE_LIMIT, events.next()).await else {
                self.events = None;
                continue;
            };
            let event = serde_json::from_str::<AlertEvent<A>>(&data).map_err(|error| {
                self.events = None;
                Error::Unexpected(error.to_string())
            })?;
            self.after = event.superstep();
            self.session.saw(self.after);
            return Ok(event);
        }
    }

    fn connect(&self) -> impl Future<Output = Result<reqwest::Response, Error>> + use<'_, A> {
        let (subscription, after) = (&self.subscription, [("after", self.after)]);
        self.session.persist(answer_limit(Wanted::LATEST), move |gateway| async move {
            gateway.send(gateway.request(Method::GET, "/v1/alerts").query(subscription).query(&after)).await
        })
    }
}
