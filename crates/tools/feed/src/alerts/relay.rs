//! Following a cluster's crossings to an outlet.
//!
//! Alerts open at crossings, so none is missed however briefly it matched. They close at *reviews*, which ask how the
//! open ones stand. A review, like a catch-up, is of some superstep, and takes effect in that one's turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::Value;
use tidewater_client::{
    AlertEvent, AlertPlace, Alerts, CHECKED_IDS_MAX, Client, ClusterId, Conditions, Interest, Stamped, Standings,
    Wanted,
};
use tidewater_model::hash::checksum;
use tidewater_model::{Position, Superstep, Time, VertexId};

use super::matches::all_matches;
use super::open::{Closing, Entry, Marks, Moment, Stage};
use super::{Alert, AlertFeed, Kept, Outlet, Record, Watched, json, number_of};
use crate::{Error, Figures, persist};

const REVIEW_PAUSE_MIN: Duration = Duration::from_secs(1);
/// New alerts wait for a review, so after this long it leaves the rest of the open ones to the next.
const REVIEW_TIME: Duration = Duration::from_millis(100);
/// However slow they are, reviews take no more than about a tenth of the time.
const REVIEW_PAUSE_FACTOR: u32 = 10;
/// Listing the rules costs an append to the control log.
const RULE_CHECK_EVERY: Duration = Duration::from_secs(10);
const SWITCHED_OFF_PAUSE: Duration = Duration::from_secs(5);
const REASONS_AT_ONCE: usize = 4;
const CONTACTS_OF_A_REASON: usize = 5;
/// Follows the digest beside a place from which the feed has yet to catch up.
const BEHIND: &str = "+behind";

type Review = Stamped<Standings<Alert>>;

pub(super) async fn run(
    feed: &AlertFeed,
    client: &Client,
    outlet: &impl Outlet,
    figures: &Figures,
) -> Result<Infallible, Error> {
    let Kept { mut place, mut is_first, mut entries } = outlet.kept().await?;
    loop {
        let stored = stored_rule(feed, client).await?;
        let interest = match (&feed.watched, &stored) {
            (Watched::Threshold(subscription), _) => subscription.clone().into(),
            (Watched::Changes { condition, .. }, _) => Interest::Rule { condition: condition.clone() },
            (Watched::Rule(_), stored) => {
                Interest::Rule { condition: stored.iter().map(Conditions::opening).collect() }
            }
        };
        let digest = format!("{:016x}", checksum(0, json(&interest).as_bytes()));
        // Those who met another rule or threshold have been told, so a place that was kept for that one is none.
        let (after, note) = place.take().unzip();
        let note = note.flatten().unwrap_or_else(|| digest.clone());
        let after = after.filter(|_| note.trim_end_matches(BEHIND) == digest);
        let (client, must_catch_up) = (client.anew(), after.is_none() || note.ends_with(BEHIND));
        let entries = &mut entries;
        let mut relay = Relay { feed, client, outlet, figures, stored, digest, must_catch_up, told: 0, entries };
        match relay.follow(interest, after, std::mem::take(&mut is_first)).await {
            Ok(()) => tracing::info!("the rule has been replaced, so the feed begins again with a gap"),
            Err(error) if error.is_switched_off() => {
                tracing::warn!("waiting for the program: {error}");
                tokio::time::sleep(SWITCHED_OFF_PAUSE).await;
                Kept { place, entries: *relay.entries, .. } = outlet.kept().await?;
            }
            Err(error) => return Err(error),
        }
    }
}

async fn stored_rule(feed: &AlertFeed, client: &Client) -> Result<Option<Conditions>, Error> {
    let Watched::Rule(name) = &feed.watched else { return Ok(None) };
    let client = client.anew();
    let rule = persist(|| client.rules()).await?.into_iter().find(|rule| rule.name == *name);
    let missing =
        || Error::Stuck(format!("the cluster has no rule {name}; `tidewater rule list` shows those that it has"));
    Ok(Some(rule.ok_or_else(missing)?.conditions))
}

async fn standings(
    client: &Client,
    wanted: Wanted,
    numbers: &[VertexId],
    subject: &Subject,
) -> Result<Option<Review>, Error> {
    unless_restored(persist(|| client.check_rule(&subject.conditions, numbers, wanted)).await)
}

/// `None` if the cluster has been restored meanwhile, so that a gap is on its way.
fn unless_restored<T>(answer: Result<T, tidewater_client::Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(tidewater_client::Error::OtherCluster { .. }) => Ok(None),
        answer => Ok(Some(answer?)),
    }
}

struct Relay<'a, O> {
    feed: &'a AlertFeed,
    /// It keeps to the cluster of the last event, so it is made anew at each gap.
    client: Client,
    outlet: &'a O,
    figures: &'a Figures,
    stored: Option<Conditions>,
    /// Stands for what the feed watches.
    digest: String,
    /// Whether it has yet to send all who match. That is kept with its place, so that a restart needs no gap.
    must_catch_up: bool,
    /// The superstep of the last event.
    told: Superstep,
    entries: &'a mut BTreeMap<VertexId, Entry>,
}

/// What a feed watches, as far as only the cluster can say.
struct Subject {
    conditions: Conditions,
    program: String,
    threshold_column: Option<String>,
    threshold: u64,
}

impl<O: Outlet> Relay<'_, O> {
    /// Returns when its rule has been replaced.
    async fn follow(&mut self, interest: Interest, after: Option<AlertPlace>, is_first: bool) -> Result<(), Error> {
        let after = self.begin(after, is_first).await?;
        tracing::info!("sending the alerts after {after}");
        let mut alerts = self.client.resume_alerts(interest, after);
        let (mut unsent, mut reviews, mut unreviewed) =
            (None::<AlertEvent<Alert>>, VecDeque::<Review>::new(), Vec::new());
        let (mut next_review, mut next_rule_check) = (Instant::now(), Instant::now() + RULE_CHECK_EVERY);
        loop {
            let event = match alerts.next().await {
                Err(error) if error.is_temporary() => {
                    tracing::warn!("waiting for the cluster: {error}");
                    continue;
                }
                event => event?,
            };
            let (place, subject) = (alerts.place(), self.subject(&alerts));
            self.told = place.superstep;
            if matches!(event, AlertEvent::Gap { .. }) {
                (self.must_catch_up, unsent, reviews) = (true, None, VecDeque::new());
                self.client = self.client_of(place);
                self.outlet.keep_place(None).await?;
            }
            let is_delayed = matches!(event, AlertEvent::Delayed { .. });
            let awaited = unsent.iter().map(AlertEvent::superstep).chain(reviews.iter().map(|it| it.superstep)).max();
            let is_quiet = is_delayed || matches!(event, AlertEvent::Progress { .. });
            let covered = if is_quiet && awaited > Some(self.told) { self.last_covered().await? } else { 0 };
            // Among replicas a review may be of this very cutoff and yet bear a lower number than the place.
            self.close(&mut reviews, event.superstep().saturating_sub(1), place.cluster, &subject).await?;
            if let Some(matches) = unsent.take_if(|matches| matches.superstep() <= event.superstep().max(covered)) {
                self.catch_up(matches, place.cluster, &subject).await?;
                self.must_catch_up = false;
            }
            self.tell(event, place.cluster, &subject).await?;
            self.keep_place(place).await?;
            if self.must_catch_up && unsent.is_none() {
                let (client, condition) = (self.client_of(place), subject.conditions.opening());
                unsent = unless_restored(all_matches(&client, self.wanted(), &condition, &subject.program).await)?;
            }
            self.close(&mut reviews, place.superstep.max(covered), place.cluster, &subject).await?;
            // A review would overtake the catch-up, which would then raise again what that had closed.
            if reviews.is_empty() && !is_delayed && !self.must_catch_up && Instant::now() >= next_review {
                let began = Instant::now();
                reviews = self.review(&mut unreviewed, &subject).await?;
                next_review = began + REVIEW_PAUSE_MIN.max(REVIEW_PAUSE_FACTOR * began.elapsed());
            }
            if Instant::now() >= next_rule_check {
                if stored_rule(self.feed, &self.client).await? != self.stored {
                    return Ok(());
                }
                next_rule_check = Instant::now() + RULE_CHECK_EVERY;
            }
            self.figures.note_round();
        }
    }

    /// Returns the place from which to go on.
    async fn begin(&mut self, after: Option<AlertPlace>, is_first: bool) -> Result<AlertPlace, Error> {
        let unsent = self.entries.iter().filter(|(_, entry)| entry.stage == Stage::Unsent).map(|(&id, _)| id);
        self.send_openings(&Vec::from_iter(unsent)).await?;
        self.send_closings(&Vec::from_iter(self.entries.keys().copied())).await?;
        let after = match after {
            Some(after) => after,
            None => {
                self.outlet.keep_place(None).await?;
                self.client = self.client.anew();
                let present = persist(|| self.client.status(Wanted::LATEST)).await?;
                let (cluster, superstep) = (Some(present.value.cluster), present.superstep);
                if !is_first {
                    tracing::warn!("the feed has no place for what it watches, so it begins with a gap");
                    self.tell_gap(&AlertEvent::Gap { after: 0, superstep }, cluster).await?;
                }
                AlertPlace { cluster, superstep }
            }
        };
        self.keep_place(after).await?;
        Ok(after)
    }

    async fn keep_place(&self, place: AlertPlace) -> Result<(), Error> {
        let note = [self.digest.as_str(), if self.must_catch_up { BEHIND } else { "" }].concat();
        self.outlet.keep_place(Some((place, &note))).await
    }

    /// One that has seen nothing, and takes no answer from another cluster.
    fn client_of(&self, place: AlertPlace) -> Client {
        place.cluster.map_or_else(|| self.client.anew(), |cluster| self.client.for_cluster(cluster))
    }

    /// A gateway that is behind would show a number as it was before its alert opened.
    fn wanted(&self) -> Wanted {
        Wanted { min_superstep: self.told, ..Wanted::LATEST }
    }

    /// The last superstep, of any replica, that has nothing which the feed has not been told.
    ///
    /// Replicas give one cutoff different numbers, and events bear those of one replica. In an idle cluster no event
    /// would ever reach the number of another's answer.
    async fn last_covered(&self) -> Result<Superstep, Error> {
        let status = unless_restored(persist(|| self.client.status(self.wanted())).await)?;
        let replicas = status.map(|it| it.value.replicas).unwrap_or_default();
        let serving = replicas.iter().filter(|it| !it.shadow && it.superstep > 0);
        let told_cutoff = serving.clone().filter(|it| it.superstep <= self.told).map(|it| it.cutoff).max();
        Ok(serving.filter(|it| Some(it.cutoff) <= told_cutoff).map(|it| it.superstep).max().unwrap_or(0))
    }

    fn subject(&self, alerts: &Alerts<Alert>) -> Subject {
        let (program, column) = (alerts.program().unwrap_or_default(), alerts.column());
        let when = match &self.feed.watched {
            Watched::Threshold(it) => format!("\"{program}_{}\" >= {}", column.unwrap_or_default(), it.threshold),
            Watched::Changes { condition, .. } => condition.clone(),
            Watched::Rule(_) => String::new(),
        };
        let conditions = self.stored.clone().unwrap_or(Conditions { when, until: None });
        let threshold = if let Watched::Threshold(it) = &self.feed.watched { it.threshold } else { 0 };
        Subject { conditions, program: program.into(), threshold_column: column.map(String::from), threshold }
    }

    async fn tell(
        &mut self,
        event: AlertEvent<Alert>,
        cluster: Option<ClusterId>,
        subject: &Subject,
    ) -> Result<(), Error> {
        match event {
            AlertEvent::Progress { .. } => {}
            AlertEvent::Delayed { health, .. } => tracing::warn!("alerts are delayed; {health}"),
            AlertEvent::Gap { .. } => self.tell_gap(&event, cluster).await?,
            AlertEvent::Alerts { superstep, cutoff, time, alerts, unscored } => {
                let moment = Moment { cluster, superstep, cutoff, time };
                if self.feed.watched.has_open_alerts() {
                    // Whichever way a settled number has crossed, it has ceased to match in between.
                    let crossed = BTreeSet::from_iter(alerts.iter().chain(&unscored).map(number_of));
                    self.forget_settled(crossed.into_iter()).await?;
                    let (rises, others) = alerts.into_iter().partition(|alert| subject.is_rise(alert));
                    self.open(moment, None, rises, subject).await?;
                    self.tell_capped(moment, others).await?;
                } else {
                    self.send("alert", alerts.iter().map(|alert| (moment, alert))).await?;
                }
                self.send("unscored", unscored.iter().map(|alert| (moment, alert))).await?;
            }
        }
        Ok(())
    }

    async fn catch_up(
        &mut self,
        mut matches: AlertEvent<Alert>,
        cluster: Option<ClusterId>,
        subject: &Subject,
    ) -> Result<(), Error> {
        if let AlertEvent::Alerts { superstep, cutoff, time, alerts, .. } = &mut matches
            && self.feed.watched.has_open_alerts()
        {
            let doubtful = Vec::from_iter(alerts.extract_if(.., |alert| alert["matches"] == false));
            let matching = BTreeSet::from_iter(alerts.iter().map(number_of));
            let others = Vec::from_iter(self.entries.keys().copied().filter(|id| !matching.contains(id)));
            self.forget_settled(others.into_iter()).await?;
            for (alert, column) in alerts.iter_mut().zip(subject.threshold_column.iter().cycle()) {
                alert.insert(format!("previous_{column}"), 0.into());
            }
            let moment = Moment { cluster, superstep: *superstep, cutoff: *cutoff, time: *time };
            self.open(moment, Some(SystemTime::now()), std::mem::take(alerts), subject).await?;
            return self.tell_capped(moment, doubtful).await;
        }
        self.tell(matches, cluster, subject).await
    }

    /// Tells of those among some numbers that do not match whom a cap may hide, unless they have an open alert.
    async fn tell_capped(&self, moment: Moment, mut alerts: Vec<Alert>) -> Result<(), Error> {
        let is_capped = |alert: &Alert| alert.get("complete") == Some(&Value::Bool(false));
        alerts.retain(|alert| is_capped(alert) && !self.entries.contains_key(&number_of(alert)));
        self.send("capped", alerts.iter().map(|alert| (moment, alert))).await
    }

    async fn forget_settled(&mut self, numbers: impl Iterator<Item = VertexId>) -> Result<(), Error> {
        let is_settled = |id: &VertexId| self.entries.get(id).is_some_and(|entry| entry.stage == Stage::Settled);
        let settled = Vec::from_iter(numbers.filter(is_settled));
        settled.iter().for_each(|id| drop(self.entries.remove(id)));
        self.keep(&settled).await
    }

    /// Opens the alerts of those numbers that have none. A number crosses once at a cutoff, whichever feed sees that,
    /// but any number of catch-ups may be of one cutoff.
    async fn open(
        &mut self,
        moment: Moment,
        caught_up_at: Option<SystemTime>,
        mut alerts: Vec<Alert>,
        subject: &Subject,
    ) -> Result<(), Error> {
        let occasion = checksum(0, json(&(&self.digest, moment.cluster, moment.cutoff, caught_up_at)).as_bytes());
        alerts.retain(|alert| !self.entries.contains_key(&number_of(alert)));
        let rule = self.feed.watched.name().unwrap_or("threshold");
        for alerts in alerts.chunks(CHECKED_IDS_MAX) {
            let numbers = Vec::from_iter(alerts.iter().map(number_of));
            for (alert, mark) in alerts.iter().zip(self.marks(alerts, subject).await?) {
                self.entries.insert(number_of(alert), Entry::open(rule, occasion, moment, alert.clone(), mark));
            }
            self.keep(&numbers).await?;
            self.send_openings(&numbers).await?;
        }
        Ok(())
    }

    /// They must be known before an alert is sent, since its reader may mark the number at once.
    async fn marks(&self, alerts: &[Alert], subject: &Subject) -> Result<Vec<Marks>, Error> {
        if let Some(marks) = alerts.iter().map(Marks::in_alert).collect() {
            return Ok(marks);
        }
        let (numbers, mut client, mut wanted) =
            (Vec::from_iter(alerts.iter().map(number_of)), self.client.clone(), self.wanted());
        loop {
            if let Some(standings) = standings(&client, wanted, &numbers, subject).await? {
                let later = alerts.iter().zip(&standings.value.numbers);
                return Ok(later.map(|(alert, standing)| Marks::as_of(alert, standing)).collect());
            }
            // These alerts are the old cluster's, and after the gap they are reviewed like any others.
            (client, wanted) = (client.anew(), Wanted::LATEST);
        }
    }

    /// Asks about the next of the open alerts, and once all have had their turn, begins again.
    async fn review(&self, unreviewed: &mut Vec<VertexId>, subject: &Subject) -> Result<VecDeque<Review>, Error> {
        if unreviewed.is_empty() {
            unreviewed.extend(self.entries.iter().filter(|(_, entry)| entry.stage == Stage::Open).map(|(&id, _)| id));
            self.figures.open_alerts.set(unreviewed.len() as i64);
        }
        let (began, mut reviews) = (Instant::now(), VecDeque::new());
        while !unreviewed.is_empty() && began.elapsed() < REVIEW_TIME {
            let numbers = unreviewed.split_off(unreviewed.len().saturating_sub(CHECKED_IDS_MAX));
            reviews.extend(standings(&self.client, self.wanted(), &numbers, subject).await?);
        }
        Ok(reviews)
    }

    async fn send_openings(&mut self, numbers: &[VertexId]) -> Result<(), Error> {
        for numbers in numbers.chunks(CHECKED_IDS_MAX) {
            let explained = stream::iter(numbers).map(|id| self.explained(&self.entries[id]));
            let alerts: Vec<_> = explained.buffered(REASONS_AT_ONCE).try_collect().await?;
            self.send("alert", numbers.iter().map(|id| self.entries[id].opened).zip(&alerts)).await?;
            numbers.iter().for_each(|&id| _ = self.entries.entry(id).and_modify(|entry| entry.stage = Stage::Open));
            self.keep(numbers).await?;
        }
        Ok(())
    }

    /// An alert matters more than its reasons, so it goes without any that the cluster refuses.
    async fn explained(&self, entry: &Entry) -> Result<Alert, Error> {
        let mut alert = entry.alert.clone();
        if self.feed.has_reasons {
            let id = number_of(&alert);
            match persist(|| self.client.reasons(id, None, CONTACTS_OF_A_REASON, Wanted::LATEST)).await {
                Ok(Stamped { superstep, value, .. }) => {
                    alert.insert("reasons".into(), serde_json::json!(value.map(|it| it.reasons).unwrap_or_default()));
                    alert.insert("reasons_superstep".into(), superstep.into());
                }
                Err(error) => tracing::warn!("an alert goes without its reasons: {error}"),
            }
        }
        Ok(alert)
    }

    /// Carries out the reviews up to a superstep.
    async fn close(
        &mut self,
        reviews: &mut VecDeque<Review>,
        through: Superstep,
        cluster: Option<ClusterId>,
        subject: &Subject,
    ) -> Result<(), Error> {
        while let Some(Stamped { superstep, cutoff, value }) = reviews.pop_front_if(|it| it.superstep <= through) {
            let (moment, mut changed) = (Moment { cluster, superstep, cutoff, time: value.time }, Vec::new());
            for standing in &value.numbers {
                let id = number_of(&standing.subscriber);
                let Some(entry) = self.entries.get_mut(&id) else { continue };
                let is_in_doubt = entry.is_in_doubt(&value.undone);
                let must_be_kept = entry.note_calls(standing, value.time, value.window_s)
                    | entry.note_match(standing, cutoff)
                    | is_in_doubt;
                let is_withdrawn = is_in_doubt && !standing.matches;
                let closing = entry.closing(standing, value.time).or(is_withdrawn.then_some(Closing::Undo));
                if let Some(why) = closing {
                    let alert = entry.closing_alert(standing, why, subject.threshold_column.as_deref());
                    let settles = why == Closing::Mark && standing.matches && !standing.until;
                    entry.stage = Stage::Closing { moment, alert, settles };
                }
                changed.extend((must_be_kept || closing.is_some()).then_some(id));
            }
            self.keep(&changed).await?;
            self.send_closings(&changed).await?;
        }
        Ok(())
    }

    /// Sends the closings of those of some numbers that have one.
    async fn send_closings(&mut self, numbers: &[VertexId]) -> Result<(), Error> {
        let mut closings = Vec::new();
        for id in numbers {
            if let Stage::Closing { moment, alert, settles } = &self.entries[id].stage {
                closings.push((*id, *moment, alert.clone(), *settles));
            }
        }
        self.send("alert", closings.iter().map(|(_, moment, alert, _)| (*moment, alert))).await?;
        for &(id, _, _, settles) in &closings {
            match settles {
                true => _ = self.entries.entry(id).and_modify(|entry| entry.stage = Stage::Settled),
                false => _ = self.entries.remove(&id),
            }
        }
        self.keep(&Vec::from_iter(closings.iter().map(|it| it.0))).await
    }

    async fn keep(&self, numbers: &[VertexId]) -> Result<(), Error> {
        if numbers.is_empty() {
            return Ok(());
        }
        self.outlet.keep_entries(&Vec::from_iter(numbers.iter().map(|id| (*id, self.entries.get(id))))).await
    }

    async fn send(&self, r#type: &str, alerts: impl Iterator<Item = (Moment, &Alert)>) -> Result<(), Error> {
        let record = |(Moment { cluster, superstep, cutoff, time }, alert): (Moment, &Alert)| {
            let record = Crossing { r#type, superstep, cutoff, time, alert };
            Record { number: Some(number_of(alert)), text: self.text(record, cluster) }
        };
        let records = Vec::from_iter(alerts.map(record));
        self.outlet.send(&records).await?;
        self.figures.alerts.inc_by(records.len() as u64);
        Ok(())
    }

    async fn tell_gap(&self, gap: &AlertEvent<Alert>, cluster: Option<ClusterId>) -> Result<(), Error> {
        self.outlet.send(&[Record { number: None, text: self.text(gap, cluster) }]).await?;
        self.figures.alert_gaps.inc();
        Ok(())
    }

    fn text(&self, record: impl Serialize, cluster: Option<ClusterId>) -> String {
        json(&OfCluster { record, rule: self.feed.watched.name(), cluster })
    }
}

impl Subject {
    /// Whether a crossing is of a number that has begun to match.
    fn is_rise(&self, alert: &Alert) -> bool {
        let Some(column) = &self.threshold_column else { return alert.get("matches") == Some(&Value::Bool(true)) };
        let level = |field: &str| alert.get(field).and_then(|it| it.as_f64().or(it.as_bool().map(f64::from)));
        // Only counts have caps, so only they can cross while they are below the threshold.
        let is_below = alert.get(column).and_then(Value::as_u64).is_some_and(|count| count < self.threshold);
        !is_below && level(column).zip(level(&format!("previous_{column}"))).is_some_and(|(now, before)| now > before)
    }
}

/// One alert, as a record of its own.
#[derive(Serialize)]
struct Crossing<'a> {
    /// `alert`, or `unscored`, which no reader must take for a fall, or `capped`, which none must take for a rise.
    r#type: &'a str,
    superstep: Superstep,
    cutoff: Position,
    time: Time,
    #[serde(flatten)]
    alert: &'a Alert,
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
