//! Following a cluster's crossings to an outlet.
//!
//! Alerts open at crossings, so none is missed however briefly it matched, and close at those that prove a mark or an
//! `until`. So a feed that is behind tells what it would have told at once. Other closings come from *reviews*, which ask
//! how the open alerts stand. A review, like a catch-up, is of some superstep, and takes effect in that one's turn.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tidewater_client::{
    AlertEvent, AlertPlace, CHECKED_IDS_MAX, Client, ClusterId, Conditions, Interest, RuleCheck, Stamped, Standings,
    Wanted,
};
use tidewater_model::hash::checksum;
use tidewater_model::{Position, Superstep, Time, VertexId};

use super::marks::{MarkLog, Marks, noted};
use super::matches::{CatchUp, all_matches};
use super::note::Note;
use super::open::{Closing, Entry, Moment, Stage, Verdict};
use super::subject::Subject;
use super::{Alert, AlertFeed, Kept, Outlet, Record, Watched, json, number_of};
use crate::{Error, Figures, persist};

const REVIEW_PAUSE_MIN: Duration = Duration::from_secs(1);
/// New alerts wait for a review, so after this long it leaves the rest of the open ones to the next.
const REVIEW_TIME: Duration = Duration::from_millis(100);
/// Slow reviews take about a tenth of the time.
const REVIEW_PAUSE_FACTOR: u32 = 9;
/// A review that would need a longer pause has waited for the cluster, which is no work.
const REVIEW_PAUSE_MAX: Duration = Duration::from_secs(5);
/// A feed that hears nothing for so long, or whose destination holds it up, has been away as if it were down.
const ABSENCE: Duration = Duration::from_secs(10);
/// Listing the rules costs an append to the control log.
const RULE_CHECK_EVERY: Duration = Duration::from_secs(10);
const SWITCHED_OFF_PAUSE: Duration = Duration::from_secs(5);
const REASONS_AT_ONCE: usize = 4;
const CONTACTS_OF_A_REASON: usize = 5;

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
        let (watched, interest) = interests(&feed.watched, stored.as_ref());
        let digest = format!("{:016x}", checksum(0, json(&watched).as_bytes()));
        let (after, note) = place.take().unzip();
        let note = Note::read(&note.flatten().unwrap_or_else(|| digest.clone()));
        // Those who met another rule or threshold have been told, so a place that was kept for that one is none.
        let after = after.filter(|_| note.digest == digest);
        // An alert is kept before its place, and all the crossings before it have been heard.
        let later = entries.values().filter(|it| after.is_some_and(|after| it.opened.superstep > after.superstep));
        let later = later.filter(|it| after.is_some_and(|after| it.opened.cluster == after.cluster));
        let note = Note { digest, time: later.map(|it| it.opened.time).fold(note.time, Time::max), ..note };
        let (client, entries, was_away) = (client.anew(), &mut entries, Cell::new(true));
        let mut relay = Relay { feed, client, outlet, figures, stored, note, told: 0, was_away, entries };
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

/// What a feed watches, and what it asks the cluster for, which tells it more.
fn interests(watched: &Watched, stored: Option<&Conditions>) -> (Interest, Interest) {
    let rule = |condition| Interest::Rule { condition };
    match (watched, stored.cloned()) {
        (Watched::Threshold(it), _) => {
            (it.clone().into(), Interest::ThresholdAsRule { subscription: it.clone(), as_rule: true })
        }
        (Watched::Changes { condition, .. }, _) => (rule(condition.clone()), rule(condition.clone())),
        (Watched::Rule(_), stored) => {
            let stored = stored.expect("a feed of a rule has read it");
            let opening = rule(stored.opening());
            match stored.until {
                Some(until) => (opening, Interest::RuleUntil { condition: stored.when, until }),
                None => (opening, rule(stored.when)),
            }
        }
    }
}

fn pause_after_review(took: Duration) -> Duration {
    (REVIEW_PAUSE_FACTOR * took).clamp(REVIEW_PAUSE_MIN, REVIEW_PAUSE_MAX)
}

async fn standings(
    client: &Client,
    wanted: Wanted,
    (ids, marks_after): (Vec<VertexId>, Option<Position>),
    subject: &Subject,
) -> Result<Option<Review>, Error> {
    let check = RuleCheck { rule: subject.conditions.clone(), ids, marks_after };
    unless_restored(persist(|| client.standings(&check, wanted)).await)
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
    note: Note,
    /// The superstep of the last event.
    told: Superstep,
    /// Whether it has been down or held up since it last took an event.
    was_away: Cell<bool>,
    entries: &'a mut BTreeMap<VertexId, Entry>,
}

impl<O: Outlet> Relay<'_, O> {
    /// Returns when its rule has been replaced.
    async fn follow(&mut self, interest: Interest, after: Option<AlertPlace>, is_first: bool) -> Result<(), Error> {
        let after = self.begin(after, is_first).await?;
        tracing::info!("sending the alerts after {after}");
        let mut alerts = self.client.resume_alerts(interest, after);
        let (mut unsent, mut reviews, mut unreviewed) = (None::<CatchUp>, VecDeque::<Review>::new(), Vec::new());
        let (mut next_review, mut next_rule_check) = (Instant::now(), Instant::now() + RULE_CHECK_EVERY);
        let (mut kept_at, mut gap_end) = (Instant::now(), 0);
        loop {
            let asked = Instant::now();
            let event = loop {
                match alerts.next().await {
                    Err(error) if error.is_temporary() => tracing::warn!("waiting for the cluster: {error}"),
                    event => break event?,
                }
            };
            let (place, subject) = (alerts.place(), Subject::new(&self.feed.watched, self.stored.as_ref(), &alerts));
            self.told = place.superstep;
            if self.was_away.take() || asked.elapsed() >= ABSENCE {
                reviews.clear();
                self.entries.values_mut().for_each(|entry| entry.note_absence(self.note.time));
            }
            if matches!(event, AlertEvent::Gap { .. }) {
                (unsent, reviews, gap_end) = (None, VecDeque::new(), 0);
                self.client = self.client_of(place);
                self.outlet.keep_place(None).await?;
            }
            let is_delayed = matches!(event, AlertEvent::Delayed { .. });
            let awaited =
                unsent.iter().map(|it| it.moment.superstep).chain(reviews.iter().map(|it| it.superstep)).max();
            let is_quiet = is_delayed || matches!(event, AlertEvent::Progress { .. });
            let covered = if is_quiet && awaited > Some(self.told) { self.last_covered().await? } else { 0 };
            // Among replicas a review may be of this very cutoff and yet bear a lower number than the place.
            self.close(&mut reviews, event.superstep().saturating_sub(1), place.cluster, &subject).await?;
            if let Some((CatchUp { moment, .. }, after)) = unsent.as_ref().zip(self.note.behind_since)
                && gap_end < moment.superstep
                && self.escapes_catch_up(&event, *moment, &subject)
            {
                gap_end = moment.superstep;
                self.tell_gap(after, gap_end, place.cluster).await?;
            }
            let due = unsent.take_if(|it| it.moment.superstep <= event.superstep().max(covered));
            let has_news = due.is_some() || !self.is_about_others(&event);
            if let Some(due) = due {
                self.catch_up(due, &subject).await?;
                self.note.behind_since = None;
            }
            self.tell(event, place.cluster, &subject).await?;
            // An `until` begins to hold for some number in most supersteps, and keeping the place takes time.
            if has_news || kept_at.elapsed() >= REVIEW_PAUSE_MIN {
                self.keep_place(place).await?;
                kept_at = Instant::now();
            }
            let is_behind = self.note.behind_since.is_some();
            if is_behind && unsent.is_none() {
                let client = self.client_of(place);
                unsent =
                    unless_restored(all_matches(&client, place.cluster, self.wanted(), &subject.conditions).await)?;
            }
            self.close(&mut reviews, place.superstep.max(covered), place.cluster, &subject).await?;
            // A review would overtake the catch-up, which would then raise again what that had closed.
            if reviews.is_empty() && !is_delayed && !is_behind && Instant::now() >= next_review {
                let began = Instant::now();
                reviews = self.review(&mut unreviewed, place.cluster, &subject).await?;
                next_review = Instant::now() + pause_after_review(began.elapsed());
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
                    self.tell_gap(0, superstep, cluster).await?;
                }
                self.note.behind_since = Some(superstep);
                AlertPlace { cluster, superstep }
            }
        };
        self.keep_place(after).await?;
        Ok(after)
    }

    async fn keep_place(&self, place: AlertPlace) -> Result<(), Error> {
        self.outlet.keep_place(Some((place, &self.note.to_string()))).await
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

    /// Whether an event shows a number that may have matched without an alert, and has ceased to before a catch-up. Its
    /// results of that time are gone, so only a gap can tell of it.
    fn escapes_catch_up(&self, event: &AlertEvent<Alert>, catch_up: Moment, subject: &Subject) -> bool {
        let AlertEvent::Alerts { superstep, cutoff, alerts, unscored, .. } = event else { return false };
        let has_escaped = |alert| !subject.is_met(alert) && !self.entries.contains_key(&number_of(alert));
        self.feed.watched.has_open_alerts()
            && (*superstep <= catch_up.superstep || *cutoff <= catch_up.cutoff)
            && alerts.iter().chain(unscored).any(has_escaped)
    }

    /// Whether an event only ends numbers that have no alert.
    fn is_about_others(&self, event: &AlertEvent<Alert>) -> bool {
        let AlertEvent::Alerts { alerts, unscored, ended, .. } = event else { return false };
        alerts.is_empty() && unscored.is_empty() && !ended.iter().any(|it| self.entries.contains_key(&number_of(it)))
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
            AlertEvent::Gap { after, superstep } => {
                // Whoever a catch-up would have found may cease to match within the gap that cuts it short.
                let after = self.note.behind_since.replace(superstep).map_or(after, |since| since.min(after));
                self.tell_gap(after, superstep, cluster).await?;
            }
            AlertEvent::Alerts { superstep, cutoff, time, alerts, unscored, ended } => {
                let moment = Moment { cluster, superstep, cutoff, time };
                if self.feed.watched.has_open_alerts() {
                    // Whichever way a settled number has crossed, it has ceased to match in between.
                    let crossed = BTreeSet::from_iter(alerts.iter().chain(&unscored).map(number_of));
                    self.forget_settled(crossed.into_iter()).await?;
                    let (rises, others): (_, Vec<_>) = alerts.into_iter().partition(|alert| subject.is_met(alert));
                    let falls = others.iter().chain(&unscored).map(|alert| (alert, None));
                    let ended = ended.iter().map(|alert| (alert, Some(Closing::Until)));
                    self.note_falls(moment, ended.chain(falls), subject).await?;
                    self.open(moment, None, rises, subject).await?;
                    self.tell_capped(moment, others).await?;
                } else {
                    self.send("alert", alerts.iter().map(|alert| (moment, alert))).await?;
                }
                self.send("unscored", unscored.iter().map(|alert| (moment, alert))).await?;
                self.note.time = time;
            }
        }
        Ok(())
    }

    /// Takes in some numbers that open no alert, each with any reason that its crossing gives to close one.
    async fn note_falls(
        &mut self,
        moment: Moment,
        falls: impl Iterator<Item = (&Alert, Option<Closing>)>,
        subject: &Subject,
    ) -> Result<(), Error> {
        let mut changed = BTreeSet::new();
        for (alert, why) in falls {
            let id = number_of(alert);
            let Some(entry) = self.entries.get_mut(&id).filter(|it| it.is_open_before(moment)) else { continue };
            let why = entry.marks.are_refuted_by(alert).then_some(Closing::Mark).or(why);
            if let Some(why) = why {
                let verdict = Verdict { why, moment, matches: subject.is_met(alert), settles: false };
                entry.close(verdict, alert, subject.threshold_column.as_deref());
            }
            changed.extend((entry.note_match(false, moment.cutoff) || why.is_some()).then_some(id));
        }
        self.keep_and_close(&Vec::from_iter(changed)).await
    }

    async fn catch_up(&mut self, catch_up: CatchUp, subject: &Subject) -> Result<(), Error> {
        let CatchUp { moment, mut matches, capped } = catch_up;
        if !self.feed.watched.has_open_alerts() {
            return self.send("alert", matches.iter().chain(&capped).map(|alert| (moment, alert))).await;
        }
        let matching = BTreeSet::from_iter(matches.iter().map(number_of));
        let others = Vec::from_iter(self.entries.keys().copied().filter(|id| !matching.contains(id)));
        self.forget_settled(others.into_iter()).await?;
        self.note_restore(moment, &matches, subject).await?;
        matches.retain(|alert| !self.entries.contains_key(&number_of(alert)));
        for (alert, column) in matches.iter_mut().zip(subject.threshold_column.iter().cycle()) {
            alert.insert(format!("previous_{column}"), 0.into());
        }
        self.open(moment, Some(SystemTime::now()), matches, subject).await?;
        self.tell_capped(moment, capped).await
    }

    /// Looks again at the marks of those matches whose alerts are another cluster's.
    async fn note_restore(&mut self, moment: Moment, matches: &[Alert], subject: &Subject) -> Result<(), Error> {
        let is_foreign = |entry: &Entry| entry.marks_known_at(moment.cluster).is_none();
        let foreign = matches.iter().filter(|alert| self.entries.get(&number_of(alert)).is_some_and(is_foreign));
        for alerts in Vec::from_iter(foreign.cloned()).chunks(CHECKED_IDS_MAX) {
            let numbers = Vec::from_iter(alerts.iter().map(number_of));
            for (id, (marks, _)) in numbers.iter().zip(self.marks(moment, alerts, subject).await?) {
                if self.entries.get_mut(id).is_some_and(|entry| !entry.outlasts_restore(marks, moment)) {
                    self.entries.remove(id);
                }
            }
            self.keep(&numbers).await?;
        }
        Ok(())
    }

    /// Tells of those among some numbers that do not match whom a cap may hide, unless they have an open alert.
    async fn tell_capped(&self, moment: Moment, mut alerts: Vec<Alert>) -> Result<(), Error> {
        alerts.retain(|alert| noted(alert, "complete") == Some(false) && !self.entries.contains_key(&number_of(alert)));
        self.send("capped", alerts.iter().map(|alert| (moment, alert))).await
    }

    async fn forget_settled(&mut self, numbers: impl Iterator<Item = VertexId>) -> Result<(), Error> {
        let is_settled = |id: &VertexId| self.entries.get(id).is_some_and(|entry| entry.stage == Stage::Settled);
        let settled = Vec::from_iter(numbers.filter(is_settled));
        settled.iter().for_each(|id| drop(self.entries.remove(id)));
        self.keep(&settled).await
    }

    /// Opens the alerts of those numbers that have none, or whose last a mark has closed meanwhile. A number crosses once
    /// at a cutoff, whichever feed sees that, but any number of catch-ups may be of one cutoff.
    async fn open(
        &mut self,
        moment: Moment,
        caught_up_at: Option<SystemTime>,
        mut alerts: Vec<Alert>,
        subject: &Subject,
    ) -> Result<(), Error> {
        let occasion = checksum(0, json(&(&self.note.digest, moment.cluster, moment.cutoff, caught_up_at)).as_bytes());
        alerts.retain(|alert| self.entries.get(&number_of(alert)).is_none_or(|entry| entry.is_open_before(moment)));
        let rule = self.feed.watched.name().unwrap_or("threshold");
        for alerts in alerts.chunks(CHECKED_IDS_MAX) {
            let (marks, mut changed) = (self.marks(moment, alerts, subject).await?, Vec::new());
            for (alert, &(_, was_marked)) in alerts.iter().zip(&marks) {
                let Some(entry) = self.entries.get_mut(&number_of(alert)) else { continue };
                if was_marked {
                    // A flag raises a score, and is no cause for another alert.
                    let settles = noted(alert, "flagged") == Some(true) && !entry.marks.flagged;
                    let verdict = Verdict { why: Closing::Mark, moment, matches: true, settles };
                    entry.close(verdict, alert, subject.threshold_column.as_deref());
                }
                changed.extend((entry.note_match(true, moment.cutoff) || was_marked).then_some(number_of(alert)));
            }
            self.keep_and_close(&changed).await?;
            let mut opened = Vec::new();
            for (alert, (marks, _)) in alerts.iter().zip(marks) {
                self.entries.entry(number_of(alert)).or_insert_with(|| {
                    opened.push(number_of(alert));
                    Entry::open(rule, occasion, moment, alert.clone(), marks)
                });
            }
            self.keep(&opened).await?;
            self.send_openings(&opened).await?;
        }
        Ok(())
    }

    /// Each number's marks at a moment, and whether they have changed since any alert that it has opened. They must be
    /// known before an alert is sent, since its reader may mark the number at once.
    async fn marks(&self, moment: Moment, alerts: &[Alert], subject: &Subject) -> Result<Vec<(Marks, bool)>, Error> {
        let entry = |alert| self.entries.get(&number_of(alert));
        let shown = |alert| Marks::in_alert(alert).map(|now| (now, entry(alert).is_some_and(|it| it.marks != now)));
        if let Some(marks) = alerts.iter().map(shown).collect() {
            return Ok(marks);
        }
        let numbers = Vec::from_iter(alerts.iter().map(number_of));
        let after = self.marks_known_at(&numbers, moment.cluster).map_or(moment.cutoff, |it| it.min(moment.cutoff));
        let (mut client, mut wanted, mut after) = (self.client.clone(), self.wanted(), Some(after));
        loop {
            if let Some(mut later) = standings(&client, wanted, (numbers.clone(), after), subject).await? {
                let log = MarkLog::take_from(&mut later.value);
                let marks = alerts.iter().zip(&later.value.numbers).map(|(alert, standing)| {
                    let was_marked = |it: &Entry| it.marks.are_refuted_by(alert) || it.was_marked(&log, moment);
                    (log.marks_at(moment.cutoff, alert, standing), entry(alert).is_some_and(was_marked))
                });
                return Ok(marks.collect());
            }
            // These alerts are the old cluster's, and after the gap they are reviewed like any others.
            (client, wanted, after) = (client.anew(), Wanted::LATEST, None);
        }
    }

    /// The earliest cutoff after which the marks of some numbers' alerts may have changed.
    fn marks_known_at(&self, numbers: &[VertexId], cluster: Option<ClusterId>) -> Option<Position> {
        numbers.iter().filter_map(|id| self.entries.get(id)?.marks_known_at(cluster)).min()
    }

    /// Asks about the next of the open alerts, and once all have had their turn, begins again.
    async fn review(
        &self,
        unreviewed: &mut Vec<VertexId>,
        cluster: Option<ClusterId>,
        subject: &Subject,
    ) -> Result<VecDeque<Review>, Error> {
        if unreviewed.is_empty() {
            unreviewed.extend(self.entries.iter().filter(|(_, entry)| entry.stage == Stage::Open).map(|(&id, _)| id));
            self.figures.open_alerts.set(unreviewed.len() as i64);
        }
        let (began, mut reviews) = (Instant::now(), VecDeque::new());
        while !unreviewed.is_empty() && began.elapsed() < REVIEW_TIME {
            let numbers = unreviewed.split_off(unreviewed.len().saturating_sub(CHECKED_IDS_MAX));
            let marks_after = self.marks_known_at(&numbers, cluster);
            reviews.extend(standings(&self.client, self.wanted(), (numbers, marks_after), subject).await?);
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
        while let Some(Stamped { superstep, cutoff, mut value }) = reviews.pop_front_if(|it| it.superstep <= through) {
            let (moment, mut changed) = (Moment { cluster, superstep, cutoff, time: value.time }, Vec::new());
            let log = MarkLog::take_from(&mut value);
            for standing in &value.numbers {
                let id = number_of(&standing.subscriber);
                let Some(entry) = self.entries.get_mut(&id).filter(|it| it.stage == Stage::Open) else { continue };
                let (closing, must_be_kept) = entry.review(standing, (&value, &log), moment);
                if let Some(why) = closing {
                    let settles = why == Closing::Mark && standing.matches && !standing.until;
                    let verdict = Verdict { why, moment, matches: standing.matches, settles };
                    entry.close(verdict, &standing.subscriber, subject.threshold_column.as_deref());
                }
                changed.extend((must_be_kept || closing.is_some()).then_some(id));
            }
            self.keep_and_close(&changed).await?;
            self.note.time = value.time;
        }
        Ok(())
    }

    async fn keep_and_close(&mut self, numbers: &[VertexId]) -> Result<(), Error> {
        self.keep(numbers).await?;
        self.send_closings(numbers).await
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
        let (records, began) = (Vec::from_iter(alerts.map(record)), Instant::now());
        self.outlet.send(&records).await?;
        self.was_away.update(|was_away| was_away || began.elapsed() >= ABSENCE);
        self.figures.alerts.inc_by(records.len() as u64);
        Ok(())
    }

    async fn tell_gap(&self, after: Superstep, superstep: Superstep, cluster: Option<ClusterId>) -> Result<(), Error> {
        let gap = AlertEvent::<Alert>::Gap { after, superstep };
        self.outlet.send(&[Record { number: None, text: self.text(gap, cluster) }]).await?;
        self.figures.alert_gaps.inc();
        Ok(())
    }

    fn text(&self, record: impl Serialize, cluster: Option<ClusterId>) -> String {
        json(&OfCluster { record, rule: self.feed.watched.name(), cluster })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_review_puts_off_the_next_but_one_that_waits_out_an_outage_does_so_only_by_seconds() {
        let pauses = [1, 400, 360_000].map(|took| pause_after_review(Duration::from_millis(took)).as_millis());
        assert_eq!(pauses, [1_000, 3_600, 5_000]);
    }
}
