//! Keeping from the cluster the calls of a mapping that an import would refuse. What a feed has applied cannot be undone.
//!
//! A few records may leave that in doubt. The feed then looks at others in the topic, and if need be waits for more.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_records::{TopicSurvey, Verdict};
use tokio::time::{Instant, sleep};

use crate::inserts::Entry;
use crate::kafka::RETRY_PAUSE;
use crate::sample::Sampler;
use crate::{Error, Kafka, Mapping, Reminder};

/// How long calls wait that are only [odd](Verdict::Odd).
const ODD_WAIT: Duration = Duration::from_secs(10);

/// What is known of how a mapping fits a topic. A feed's records and its letters share one.
pub(crate) struct Scrutiny<'a> {
    kafka: &'a Kafka,
    topic: &'a str,
    mapping: &'a Mapping,
    /// Whether more records may come. Otherwise those that there are get the verdict of a file.
    is_live: bool,
    survey: RefCell<TopicSurvey>,
    odd_since: Cell<Option<Instant>>,
    has_looked_back: Cell<bool>,
}

impl<'a> Scrutiny<'a> {
    pub fn new(kafka: &'a Kafka, topic: &'a str, mapping: &'a Mapping, is_live: bool) -> Self {
        let survey = TopicSurvey::new(&mapping.decoder).into();
        Self { kafka, topic, mapping, is_live, survey, odd_since: Cell::new(None), has_looked_back: Cell::new(false) }
    }

    /// Returns once these records' calls may apply. They begin at `places` in the topic, unless they are letters.
    /// One that seems to have a field under another name, among others that do not, is made a bad record.
    pub async fn admit(&self, entries: &mut [Entry], places: &BTreeMap<i32, u64>) -> Result<(), Error> {
        // Only the topic's own records wait for a call to follow them. Letters have no places.
        let mut is_all_left_out = !places.is_empty();
        for Entry { contents: record, .. } in &*entries {
            self.survey.borrow_mut().add(record);
            is_all_left_out &= record.calls.is_empty();
        }
        if self.survey.borrow().lacks_a_past()
            && places.values().any(|&offset| offset > 0)
            && !self.has_looked_back.replace(true)
        {
            self.look_back(places).await?;
        }
        let selection_doubt = || self.survey.borrow().doubt_of_selection().filter(|_| is_all_left_out);
        let mut reminder = Reminder::default();
        while self.doubt(false)?.or_else(selection_doubt).is_some() {
            self.consult_topic(places, || selection_doubt().is_some()).await?;
            if let Some(why) = self.doubt(true)?.or_else(selection_doubt) {
                if reminder.is_due() {
                    tracing::warn!("holding the calls of {} until more records have come: {why}", self.topic);
                }
                sleep(RETRY_PAUSE).await;
            } else {
                break;
            }
        }
        entries.iter_mut().for_each(|entry| self.survey.borrow().refuse_if_moved(&mut entry.contents));
        Ok(())
    }

    /// A feed that has stopped at a renamed field, and is started again, has none of the records from before the change.
    async fn look_back(&self, places: &BTreeMap<i32, u64>) -> Result<(), Error> {
        let sampler = Sampler::new(self.kafka, self.topic, self.mapping).await?;
        let mut others = TopicSurvey::new(&self.mapping.decoder);
        for (&partition, &offset) in places.iter().filter(|(_, offset)| **offset > 0) {
            sampler.glance_around(partition, offset, |record| others.add(&record.contents)).await?;
        }
        self.survey.borrow_mut().consult(&others);
        Ok(())
    }

    /// Why the calls must wait, if they must. It fails if they must never apply.
    fn doubt(&self, has_consulted: bool) -> Result<Option<String>, Error> {
        let is_last_word = has_consulted && !self.is_live;
        let why = match self.survey.borrow().verdict() {
            Verdict::Sound => {
                self.odd_since.set(None);
                return Ok(None);
            }
            Verdict::Wrong(why) => why,
            Verdict::Unproven { why, is_final } if is_last_word || (has_consulted && is_final) => why,
            Verdict::Odd(_) | Verdict::Unlikely(_) if is_last_word => return Ok(None),
            Verdict::Odd(why) => {
                self.odd_since.update(|since| since.or(Some(Instant::now())));
                return Ok(self.odd_since.get().filter(|since| since.elapsed() < ODD_WAIT).map(|_| why));
            }
            Verdict::Unproven { why, .. } | Verdict::Unlikely(why) => return Ok(Some(why)),
        };
        Err(Error::Stuck(format!(
            "the records of {} do not fit the mapping: {why}. The feed has stopped before them, and --dry-run shows how \
             it reads them",
            self.topic
        )))
    }

    /// The records that follow say most about these. Only then are the latest of each partition looked at.
    async fn consult_topic(
        &self,
        places: &BTreeMap<i32, u64>,
        has_other_doubt: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let sampler = Sampler::new(self.kafka, self.topic, self.mapping).await?;
        let following = Vec::from_iter(places.iter().map(|(&partition, &offset)| (partition, Some(offset))));
        for stretches in [following, sampler.partitions().map(|partition| (partition, None)).collect()] {
            let mut others = TopicSurvey::new(&self.mapping.decoder);
            for (partition, from) in stretches {
                sampler.glance(partition, from, |record| others.add(&record.contents)).await?;
                self.survey.borrow_mut().consult(&others);
                match self.survey.borrow().verdict() {
                    Verdict::Sound if !has_other_doubt() => return Ok(()),
                    Verdict::Wrong(_) => return Ok(()),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}
