//! The feed of alerts, resumed on any gateway whenever its connection ends.

use std::convert::Infallible;
use std::marker::PhantomData;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use eventsource_stream::{Event, EventStreamError, Eventsource};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use reqwest::Method;
use serde::de::DeserializeOwned;
use tidewater_api::{Alert, AlertEvent, AlertPlace, COLUMN_HEADER, Interest, PROGRAM_HEADER, Wanted};

use crate::Error;
use crate::session::{Session, answer_limit};

/// A gateway says something every few seconds, so one that is silent for this long is gone.
const SILENCE_LIMIT: Duration = Duration::from_secs(15);

type Events = BoxStream<'static, Result<Event, EventStreamError<Infallible>>>;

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
    interest: Interest,
    program: Option<String>,
    column: Option<String>,
    place: AlertPlace,
    events: Option<Events>,
    alert: PhantomData<fn() -> A>,
}

impl<A: DeserializeOwned> Alerts<A> {
    pub(crate) fn new(session: Session, interest: Interest, place: AlertPlace) -> Self {
        Self { session, interest, program: None, column: None, place, events: None, alert: PhantomData }
    }

    /// Where the last event left it. [`Client::resume_alerts`](crate::Client::resume_alerts) goes on from there.
    pub fn place(&self) -> AlertPlace {
        self.place
    }

    /// The program that the last event came from.
    pub fn program(&self) -> Option<&str> {
        self.program.as_deref()
    }

    /// The same for the column of a threshold.
    pub fn column(&self) -> Option<&str> {
        self.column.as_deref()
    }

    /// Waits for the next event. After an error it can be called again, and goes on where it left off.
    pub async fn next(&mut self) -> Result<AlertEvent<A>, Error> {
        loop {
            let events = match &mut self.events {
                Some(events) => events,
                None => match self.connect().await {
                    Ok(response) => {
                        let header = |name| Some(response.headers().get(name)?.to_str().ok()?.to_owned());
                        [self.program, self.column] = [PROGRAM_HEADER, COLUMN_HEADER].map(header);
                        self.events.insert(events(response.bytes_stream(), SILENCE_LIMIT))
                    }
                    // The place still names the old cluster, so the new one opens with a gap.
                    Err(Error::OtherCluster { expected, .. }) => {
                        self.place.cluster.get_or_insert(expected);
                        self.session = self.session.for_cluster(None);
                        continue;
                    }
                    Err(error) => return Err(error),
                },
            };
            let Some(Ok(Event { data, id, .. })) = events.next().await else {
                self.events = None;
                continue;
            };
            let event = serde_json::from_str::<AlertEvent<A>>(&data).map_err(|error| {
                self.events = None;
                Error::Unexpected(error.to_string())
            })?;
            self.place =
                id.parse().unwrap_or(AlertPlace { cluster: self.session.cluster(), superstep: event.superstep() });
            self.session.saw(self.place.superstep, 0);
            return Ok(event);
        }
    }

    fn connect(&self) -> impl Future<Output = Result<reqwest::Response, Error>> + use<'_, A> {
        let (interest, place) = (&self.interest, self.place);
        self.session.persist(answer_limit(Wanted::LATEST), move |gateway| async move {
            let request = gateway.request(Method::GET, "/v1/alerts").query(interest);
            gateway.send(request.query(&[("after", place.to_string())])).await
        })
    }
}

/// The events end at an error, or when no byte has come for so long. One event may take any time while it arrives.
fn events<E: 'static>(body: impl Stream<Item = Result<Bytes, E>> + Send + 'static, silence_limit: Duration) -> Events {
    let lines = stream::unfold(body.boxed(), move |mut body| async move {
        // The parser reads an unfinished line anew with every piece that it is given, and a line may have megabytes.
        let mut text = BytesMut::new();
        loop {
            let piece = tokio::time::timeout(silence_limit, body.next()).await.ok()??.ok()?;
            text.extend_from_slice(&piece);
            if piece.contains(&b'\n') {
                return Some((Ok(text), body));
            }
        }
    });
    lines.fuse().eventsource().boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_event_may_take_longer_than_the_limit_on_silence_while_its_bytes_arrive() {
        const LIMIT: Duration = Duration::from_millis(100);
        // Each piece takes real time, and yet is there when it is asked for again, so no slowness can look like silence.
        let pieces = stream::iter(["data: ", "a", "b", "c", "\n\n", "data: unfinished"]).then(async |piece| {
            tokio::task::yield_now().await;
            std::thread::sleep(LIMIT / 2);
            Ok::<_, Infallible>(Bytes::from(piece))
        });
        let told: Vec<_> = events(pieces.chain(stream::pending()), LIMIT).map(|it| it.unwrap().data).collect().await;
        assert_eq!(told, ["abc"]);
    }
}
