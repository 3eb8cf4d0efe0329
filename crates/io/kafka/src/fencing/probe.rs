//! A thread that keeps asking one broker a question, and reports when each was sent and answered.
//!
//! The question is `DescribeProducers`. Leaders and followers both answer it under the lock of each log, which an append
//! holds while it syncs. So a hung or slow disk shows as a frozen or slow process does.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use kafka_protocol::messages::{DescribeProducersRequest, TopicName, describe_producers_request::TopicRequest};

use super::detector::Event;
use crate::metadata::{Endpoint, Image};
use crate::wire::Wire;

const PAUSE: Duration = Duration::from_millis(40);
/// After this long a probe takes a new connection, since TCP is slow to find that a network has healed.
const LIMIT: Duration = Duration::from_secs(2);
/// The pause while a broker has never answered. Each attempt may cost it a handshake.
const FIRST_CONTACT_PAUSE: Duration = Duration::from_millis(500);
/// After this many attempts without any answer, an operator is told.
const FIRST_CONTACT_ATTEMPTS: u32 = 120;

/// One process of a broker, and the logs that it is asked about.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Target {
    broker: i32,
    pub epoch: i64,
    pub endpoint: Endpoint,
    /// Each one's topic and partition.
    logs: Vec<(String, i32)>,
}

impl Target {
    /// `None` if the broker has no address or no log. It is reached at its first listener, unless it has the named one.
    pub fn of(image: &Image, broker: i32, listener: &str) -> Option<Self> {
        let endpoint = image.endpoint(broker, listener)?;
        let logs = Vec::from_iter(image.logs(broker).map(|log| (log.topic.clone(), log.index)));
        (!logs.is_empty()).then(|| Self { broker, epoch: image.broker_epoch(broker), endpoint: endpoint.clone(), logs })
    }
}

/// Dropping it ends the thread, once any probe that is out has come back.
pub(super) struct Prober {
    pub target: Target,
    events: Receiver<(Event, Instant)>,
}

impl Prober {
    pub fn start(wire: Wire, target: Target) -> Self {
        let (reports, events) = mpsc::channel();
        let probed = target.clone();
        std::thread::spawn(move || keep_probing(&wire, &probed, &reports));
        Self { target, events }
    }

    /// What has happened since the last call.
    pub fn events(&self) -> impl Iterator<Item = (Event, Instant)> {
        self.events.try_iter()
    }
}

fn keep_probing(wire: &Wire, target: &Target, reports: &Sender<(Event, Instant)>) {
    let topic = |(name, index): &(String, i32)| {
        TopicRequest::default().with_name(TopicName(name.clone().into())).with_partition_indexes(vec![*index])
    };
    let question = DescribeProducersRequest::default().with_topics(target.logs.iter().map(topic).collect());
    let mut has_answered = false;
    let mut attempts: u32 = 0;
    while reports.send((Event::Sent, Instant::now())).is_ok() {
        let outcome = wire.call(&target.endpoint.address, 0, &question, LIMIT);
        _ = reports.send((if outcome.is_ok() { Event::Answered } else { Event::Failed }, Instant::now()));
        has_answered |= outcome.is_ok();
        attempts = attempts.saturating_add(1);
        if let (Err(error), false, FIRST_CONTACT_ATTEMPTS) = (outcome, has_answered, attempts) {
            tracing::warn!(
                "broker {} has never answered this controller's probes, so its failure would stall writes for seconds; \
                 see docs/kafka.md ({error})",
                target.broker
            );
        }
        std::thread::sleep(if has_answered { PAUSE } else { FIRST_CONTACT_PAUSE });
    }
}
