//! Alerts to a topic, each at least once. A repeat has the same `cluster`, `superstep` and `id` as the first.
//!
//! The place up to which Kafka has them all is noted beside a committed offset, where Kafka lets any text be kept.
//! Kafka forgets that in time, so a feed without a place tells a gap, unless it is the first that its topic has had.

use std::convert::Infallible;

use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::consumer::{CommitMode, Consumer, DefaultConsumerContext, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::producer::{FutureRecord, Producer};
use rdkafka::util::Timeout;
use rdkafka::{Offset, TopicPartitionList};
use serde::Serialize;
use tidewater_client::{AlertEvent, AlertPlace, Client, ClusterId, Interest, Wanted};
use tidewater_model::hash::checksum;
use tidewater_model::{Position, Superstep, Time};

use crate::kafka::{QUESTION_LIMIT, TopicProducer, insist};
use crate::matches::{Alert, all_matches};
use crate::topic::Topic;
use crate::{Error, Figures, Kafka, persist};

const SENDS_AT_ONCE: usize = 10_000;

/// A feed of the values that cross one threshold, or of the changes in who matches one rule. Run only one for each group.
///
/// ```no_run
/// use tidewater_client::{Client, Subscription};
/// use tidewater_feed::{AlertFeed, Figures, Kafka};
///
/// # async fn example(kafka: Kafka, client: Client) -> Result<(), tidewater_feed::Error> {
/// let interest = Subscription::at(500).into();
/// let feed = AlertFeed { kafka, topic: "alerts".into(), group: "alerts".into(), interest, rule_name: None };
/// match feed.run(&client, &Figures::default()).await? {}
/// # }
/// ```
pub struct AlertFeed {
    /// Where the topic is.
    pub kafka: Kafka,
    /// It is made if need be.
    pub topic: String,
    /// The consumer group in which the feed keeps its place. Nothing else may use it.
    pub group: String,
    /// The threshold or the rule.
    pub interest: Interest,
    /// What each record has as its `rule`.
    pub rule_name: Option<String>,
}

/// One crossing, as a record of its own.
#[derive(Serialize)]
struct Crossing<'a> {
    /// `alert`, or `unscored`, which no reader must take for a fall.
    r#type: &'static str,
    superstep: Superstep,
    cutoff: Position,
    time: Time,
    #[serde(flatten)]
    alert: &'a Alert,
}

/// The records of one superstep.
fn crossings<'a>(
    superstep: Superstep,
    cutoff: Position,
    time: Time,
    alerts: &'a [Alert],
    unscored: &'a [Alert],
) -> impl Iterator<Item = Crossing<'a>> {
    let of = move |r#type, list: &'a [Alert]| {
        list.iter().map(move |alert| Crossing { r#type, superstep, cutoff, time, alert })
    };
    of("alert", alerts).chain(of("unscored", unscored))
}

/// Superstep numbers repeat after a restore, so every record says whose they are.
#[derive(Serialize)]
struct OfCluster<'a, T> {
    #[serde(flatten)]
    record: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    rule: Option<&'a str>,
    cluster: Option<ClusterId>,
}

impl AlertFeed {
    /// Goes on through any outage of either side. A group without a place starts at the present, and a rule's
    /// then sends all who match it already.
    pub async fn run(&self, client: &Client, figures: &Figures) -> Result<Infallible, Error> {
        self.kafka.provide(&self.topic).await?;
        let (producer, group) = (self.kafka.producer()?, self.kafka.consumer(&self.group, DefaultConsumerContext)?);
        let is_first = self.is_first().await;
        let mut must_catch_up = false;
        let after = if let Some(place) = insist(|| self.place(&group)).await? {
            place
        } else {
            let present = persist(|| client.status(Wanted::LATEST)).await?;
            let (cluster, superstep) = (Some(present.value.cluster), present.superstep);
            if !is_first {
                tracing::warn!("Kafka has no place for the group {}, so the feed begins with a gap", self.group);
                self.publish(&producer, &AlertEvent::Gap { after: 0, superstep }, cluster).await?;
                figures.alert_gaps.inc();
            }
            must_catch_up = self.condition().is_some();
            AlertPlace { cluster, superstep }
        };
        insist(|| self.keep_place(&group, (!must_catch_up).then_some(after))).await?;
        tracing::info!("sending the alerts after {after} to {}", self.topic);

        // The consumer reads no records, but its reports pile up unless they are taken.
        let reports = group.stream().for_each(async |_| ());
        tokio::select! {
            outcome = self.relay(client, after, must_catch_up, &producer, &group, figures) => outcome,
            () = reports => Err(Error::Kafka("the consumer has closed".into())),
        }
    }

    /// Whether no feed has ever sent to the topic. That it is empty proves nothing, as there may have been nothing to
    /// tell. So the first feed makes another topic, which stays empty and which Kafka never forgets.
    async fn is_first(&self) -> bool {
        let made = self.kafka.provide(&format!("{}-started", self.topic)).await;
        let is_empty = async {
            let topic = Topic::new(&self.kafka, &self.topic)?;
            for partition in (0..).take(self.kafka.existing_partitions(&self.topic).await?) {
                if topic.offsets(partition).await?.end > 0 {
                    return Ok(false);
                }
            }
            Ok::<_, Error>(true)
        };
        made.unwrap_or(false) && is_empty.await.unwrap_or(false)
    }

    /// At first and after a gap, a rule's feed sends every match of some superstep, in that superstep's turn among the alerts.
    /// Until then it keeps no place, so that a feed which is restarted meanwhile catches up too.
    async fn relay(
        &self,
        client: &Client,
        after: AlertPlace,
        mut must_catch_up: bool,
        producer: &TopicProducer,
        group: &StreamConsumer,
        figures: &Figures,
    ) -> Result<Infallible, Error> {
        let mut alerts = client.resume_alerts(self.interest.clone(), after);
        let mut unsent = None::<AlertEvent<Alert>>;
        loop {
            let event = match alerts.next().await {
                Err(error) if error.is_temporary() => {
                    tracing::warn!("waiting for the cluster: {error}");
                    continue;
                }
                event => event?,
            };
            let place = alerts.place();
            if matches!(event, AlertEvent::Gap { .. }) && self.condition().is_some() {
                (must_catch_up, unsent) = (true, None);
                insist(|| self.keep_place(group, None)).await?;
            }
            if let Some(matches) = unsent.take_if(|matches| matches.superstep() <= event.superstep()) {
                self.publish(producer, &matches, place.cluster).await?;
                must_catch_up = false;
            }
            self.publish(producer, &event, place.cluster).await?;
            if !must_catch_up {
                insist(|| self.keep_place(group, Some(place))).await?;
            } else if let (None, Some(condition), Some(program)) = (&unsent, self.condition(), alerts.program()) {
                // The cluster may have been restored, and then the feed's next event is a gap, which discards these.
                unsent = Some(all_matches(&client.anew(), condition, program).await?);
            }
            match event {
                AlertEvent::Alerts { alerts, .. } => _ = figures.alerts.inc_by(alerts.len() as u64),
                AlertEvent::Gap { .. } => _ = figures.alert_gaps.inc(),
                AlertEvent::Progress { .. } | AlertEvent::Delayed { .. } => {}
            }
            figures.note_round();
        }
    }

    /// A subscriber's alerts share a partition, and so stay in order. A gap concerns the readers of every partition.
    async fn publish(
        &self,
        producer: &TopicProducer,
        event: &AlertEvent<Alert>,
        cluster: Option<ClusterId>,
    ) -> Result<(), Error> {
        let rule = self.rule_name.as_deref();
        let records: Vec<_> = match *event {
            AlertEvent::Progress { .. } => Vec::new(),
            AlertEvent::Delayed { ref health, .. } => {
                tracing::warn!("alerts are delayed; {health}");
                Vec::new()
            }
            AlertEvent::Alerts { superstep, cutoff, time, ref alerts, ref unscored } => {
                let record = |crossing: Crossing| {
                    (None, json(&crossing.alert.get("id")), json(&OfCluster { record: crossing, rule, cluster }))
                };
                crossings(superstep, cutoff, time, alerts, unscored).map(record).collect()
            }
            AlertEvent::Gap { .. } => {
                let metadata = insist(|| producer.client().fetch_metadata(Some(&self.topic), QUESTION_LIMIT)).await?;
                let partitions = metadata.topics().first().map_or(0, |topic| topic.partitions().len()).max(1);
                let gap = json(&OfCluster { record: event, rule, cluster });
                (0..).take(partitions).map(|partition| (Some(partition), "gap".into(), gap.clone())).collect()
            }
        };
        let sends = stream::iter(&records).map(|(partition, key, payload)| {
            let record = FutureRecord { partition: *partition, ..FutureRecord::to(&self.topic) };
            producer.send(record.key(key).payload(payload), Timeout::Never)
        });
        sends.buffered(SENDS_AT_ONCE).map_ok(drop).map_err(|(error, _)| error.into()).try_collect().await
    }

    fn condition(&self) -> Option<&str> {
        if let Interest::Rule { condition } = &self.interest { Some(condition) } else { None }
    }

    fn place(&self, group: &StreamConsumer) -> Result<Option<AlertPlace>, KafkaError> {
        let mut wanted = TopicPartitionList::new();
        wanted.add_partition(&self.topic, 0);
        let committed = group.committed_offsets(wanted, QUESTION_LIMIT)?;
        let Some(note) = committed.find_partition(&self.topic, 0) else { return Ok(None) };
        note.error()?;
        // Those who met another rule or threshold have been told, so a place that was kept for that one is none.
        let mut words = note.metadata().split(' ');
        let place = words.next().and_then(|place| place.parse().ok());
        Ok(place.filter(|_| words.next().is_none_or(|digest| digest == self.digest())))
    }

    /// Stands for what the feed watches.
    fn digest(&self) -> String {
        format!("{:016x}", checksum(0, json(&self.interest).as_bytes()))
    }

    fn keep_place(&self, group: &StreamConsumer, place: Option<AlertPlace>) -> Result<(), KafkaError> {
        let mut offsets = TopicPartitionList::new();
        let mut note = offsets.add_partition(&self.topic, 0);
        note.set_offset(Offset::Offset(0))?;
        note.set_metadata(place.map_or("none".into(), |place| format!("{place} {}", self.digest())));
        group.commit(&offsets, CommitMode::Sync)
    }
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("plain data always serialises")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_that_is_not_scored_has_a_record_of_its_own_type() {
        let [alerts, unscored] = [1, 2].map(|id| [Alert::from([("id".into(), id.into())])]);
        assert_eq!(
            Vec::from_iter(crossings(9, 4, 70, &alerts, &unscored).map(|record| json(&record))),
            [
                r#"{"type":"alert","superstep":9,"cutoff":4,"time":70,"id":1}"#,
                r#"{"type":"unscored","superstep":9,"cutoff":4,"time":70,"id":2}"#
            ]
        );
    }
}
