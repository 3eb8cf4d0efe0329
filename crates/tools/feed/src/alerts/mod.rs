//! Alerts to a topic or a webhook, each at least once. A repeat has the same `cluster`, `superstep` and `id` as the first.
//!
//! | Module | Job |
//! |---|---|
//! | `relay` | Following the cluster's crossings, and catching up after a gap |
//! | `open` | Which alerts are open, and when each closes |
//! | `marks` | Which marks came after an alert opened |
//! | `subject`, `matches` | What the feed watches, and everyone who matches that at present |
//! | `note` | What it keeps beside its place |
//! | `topic`, `webhook` | The two [`Outlet`]s, each of which also keeps the feed's state |

mod marks;
mod matches;
mod note;
mod open;
mod relay;
mod subject;
mod topic;
mod webhook;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;

use serde::Serialize;
use serde_json::Value;
use tidewater_client::{AlertPlace, Client, Subscription};
use tidewater_model::VertexId;

use self::open::Entry;
use self::topic::TopicOutlet;
use self::webhook::WebhookOutlet;
use crate::{Error, Figures, Kafka};

/// The fields of an alert of any program, in the gateway's order.
type Alert = indexmap::IndexMap<String, Value>;

/// A feed of alerts. Run only one for each group or file of state.
///
/// ```no_run
/// use tidewater_client::Client;
/// use tidewater_feed::{AlertFeed, Destination, Figures, Kafka, Watched};
///
/// # async fn example(kafka: Kafka, client: Client) -> Result<(), tidewater_feed::Error> {
/// let destination = Destination::Topic { kafka, topic: "alerts".into(), group: "alerts".into() };
/// let feed = AlertFeed { watched: Watched::Rule("wangiri".into()), destination, has_reasons: false };
/// match feed.run(&client, &Figures::default()).await? {}
/// # }
/// ```
pub struct AlertFeed {
    /// What it tells of.
    pub watched: Watched,
    /// Whom it tells.
    pub destination: Destination,
    /// Whether each alert that opens has the reasons for its number's score.
    pub has_reasons: bool,
}

/// What a feed of alerts tells of.
pub enum Watched {
    /// The stored rule of this name, whose alerts open and close.
    Rule(String),
    /// A threshold, as such a rule.
    Threshold(Subscription),
    /// Every change in who meets a condition.
    Changes {
        /// What each record has as its `rule`.
        name: String,
        /// In SQL.
        condition: String,
    },
}

/// Where alerts go.
pub enum Destination {
    /// A record for each.
    Topic {
        /// Where the topic is.
        kafka: Kafka,
        /// It is made if need be.
        topic: String,
        /// The consumer group in which the feed keeps its place. Nothing else may use it.
        group: String,
    },
    /// A `POST` for each.
    Webhook {
        /// HTTP or HTTPS.
        url: String,
        /// The header `Authorization`.
        authorization: Option<String>,
        /// The file in which the feed keeps its place and its open alerts.
        state: PathBuf,
        /// Its files under other thresholds. While `state` has nothing, it takes over the one that no feed is using.
        earlier_states: Vec<PathBuf>,
    },
}

impl AlertFeed {
    /// Goes on through any outage of either side. A feed without a place starts at the present, with all who match.
    pub async fn run(&self, client: &Client, figures: &Figures) -> Result<Infallible, Error> {
        match &self.destination {
            Destination::Topic { kafka, topic, group } => {
                let outlet = TopicOutlet::open(kafka, topic, group, self.watched.has_open_alerts()).await?;
                tokio::select! {
                    outcome = relay::run(self, client, &outlet, figures) => outcome,
                    error = outlet.drain_reports() => Err(error),
                }
            }
            Destination::Webhook { url, authorization, state, earlier_states } => {
                webhook::take_over(state, earlier_states)?;
                relay::run(self, client, &WebhookOutlet::open(url, authorization.as_deref(), state)?, figures).await
            }
        }
    }
}

impl Watched {
    fn name(&self) -> Option<&str> {
        match self {
            Self::Rule(name) | Self::Changes { name, .. } => Some(name),
            Self::Threshold(_) => None,
        }
    }

    fn has_open_alerts(&self) -> bool {
        !matches!(self, Self::Changes { .. })
    }
}

/// One message, in JSON.
struct Record {
    /// Whom it is about. A gap concerns all.
    number: Option<VertexId>,
    text: String,
}

/// What an outlet has kept for a feed.
struct Kept {
    /// The place up to which all has been delivered, with its [note](note::Note), if it has one.
    place: Option<(AlertPlace, Option<String>)>,
    /// Whether no feed has ever sent here, so that having no place is no gap.
    is_first: bool,
    entries: BTreeMap<VertexId, Entry>,
}

/// Where alerts go, and where the feed's state lies. Each method returns once its work is durable, through any outage.
trait Outlet {
    async fn kept(&self) -> Result<Kept, Error>;

    /// No two of the records are about one number.
    async fn send(&self, records: &[Record]) -> Result<(), Error>;

    /// Keeps these numbers' entries, or forgets them.
    async fn keep_entries(&self, entries: &[(VertexId, Option<&Entry>)]) -> Result<(), Error>;

    async fn keep_place(&self, place: Option<(AlertPlace, &str)>) -> Result<(), Error>;
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("plain data always serialises")
}

fn number_of(alert: &Alert) -> VertexId {
    alert.get("id").and_then(Value::as_u64).unwrap_or_default()
}
