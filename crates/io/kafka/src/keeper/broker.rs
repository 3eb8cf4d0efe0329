//! A broker that has been restarted leads nothing until it has caught up, or has been shown to have everything.
//!
//! Kafka forgets that a broker was in sync when it returns from a crash, so every return is made to look like one. That
//! leaves one way in which Kafka would still trust its disk: a partition with no leader is given to its last one. So a
//! broker of such a partition posts the outline of its log among Kafka's settings, where the controllers keep it for the
//! others to read. Each judges itself by all the outlines, and one that is safe has itself elected: see [`handover`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::date_watch::DateWatch;
use super::manifest::Manifest;
use super::scrubber::Scrubber;
use super::testimony::Testimony;
use super::{Damage, Duty, Post, Restart, full_stop, last_write, registration};
use crate::admin::Quorum;
use crate::election::{Evidence, Fitness, LastWrites, Replica, fitness};
use crate::ending::LogMark;
use crate::handover::Standoff;
use crate::history::History;
use crate::metadata::{Follower, Image, PartitionState};
use crate::{Error, Process, REPLICAS_SYNCED_MIN, at, handover, inventory, repair};

/// How long a safe replica leaves the election to a better one.
const DEFERENCE: Duration = Duration::from_secs(10);
/// How long a replica may stay away, when the others cannot do without its word, before it counts as lost.
const ABSENCE_LIMIT: Duration = Duration::from_secs(30);
/// How long a broker with nothing to do lets the controllers wait for news, which costs them less than to be asked again.
const NEWS_PATIENCE: Duration = Duration::from_millis(1500);
/// Longer than Kafka tries to register. One that has given up cannot end while it is held at its gate, and may not say so.
const REGISTRATION_LIMIT: Duration = Duration::from_secs(60);
const START_KEY: &str = "start";
/// Kafka would believe these over the segments, which are all that is compared. The first says that the broker has what
/// it had. The second says, with no checksum, how far each log is trimmed, and followers trim as far as their leader.
const UNTRUSTED_FILES: [&str; 2] = [".kafka_cleanshutdown", "log-start-offset-checkpoint"];

/// What a broker had of a partition while that had no leader.
#[derive(Default, Serialize, Deserialize)]
struct Outline {
    epoch: i32,
    /// Nothing, if the disk is new or the log has lost files.
    log: Option<History>,
    /// The partition's holders, for keepers that have only a later snapshot of the controllers' log.
    #[serde(default)]
    holders: BTreeSet<i32>,
    /// The same for the last epoch in which a record could be acknowledged.
    #[serde(default)]
    writable_epoch: i32,
}

/// One lull of a partition, from when it has no leader. A leader who comes and goes alone, as an usher does, has nothing
/// acknowledged, so a broker that had everything before still has.
struct Vacancy {
    lull: i32,
    outline: Outline,
    /// It falls only if the log changes.
    fitness: Fitness,
    /// The most replicas that have posted at once, and since when.
    heard: (usize, Instant),
    standoff: Standoff,
}

pub(super) struct Broker {
    id: i32,
    metadata: Follower,
    /// Whoever reads it back has read all that the controllers had decided when this start began.
    token: String,
    /// Once Kafka may start, how far the controllers' log reached then.
    admitted: Option<i64>,
    /// From then on, Kafka's name for the disk.
    disk: Option<Uuid>,
    /// Where this start's process begins to write in `kafka.log`.
    mark: LogMark,
    /// When Kafka was first seen at its gate.
    loaded: Option<Instant>,
    /// Whether Kafka has been seen to have registered, and to know it, while this was the latest start under its id.
    has_registered: bool,
    /// By the key of the partition's outlines.
    vacancies: BTreeMap<String, Vacancy>,
    /// Until Kafka starts, the name of each log that has been inspected, and whether it has lost files.
    incomplete: BTreeMap<String, bool>,
    /// Until Kafka has loaded them, what those logs had.
    manifest: Manifest,
    scrubber: Option<Scrubber>,
    /// The revision of the metadata that was last noted on the disk.
    witnessed: u64,
    date_watch: DateWatch,
}

impl Duty for Broker {
    fn admit(&mut self, post: &mut Post) -> Result<(), Error> {
        if post.mandate.may_format && !post.node.is_formatted() {
            post.node.format(&post.jars, false)?;
        }
        let quorum = self.catch_up(post, Duration::ZERO)?;
        if self.metadata.image.note(self.id, START_KEY) != Some(&self.token) {
            quorum.post(self.id, START_KEY, &self.token)?;
            self.metadata.catch_up(&quorum)?;
        }
        let image = &self.metadata.image;
        if image.is_alive(self.id) {
            full_stop::keep_all_eligible(&quorum, image, self.id)?;
        }
        if image.note(self.id, START_KEY) != Some(&self.token) || image.is_alive(self.id) {
            return Err(Error::NotReady("the controllers have not yet missed the last process with this id".into()));
        }
        self.deny_loss(&quorum)?;
        self.discard_damage(post)?;
        let incomplete = self.discard_incomplete(post)?;
        self.judge(post, &quorum)?;
        // Kafka must not see such a log, or it would pass for a trimmed one from then on.
        if let Some(name) = incomplete.filter(|_| !post.mandate.leads_anyway) {
            return Err(Error::NotReady(format!(
                "its copy of {name} has lost files, and there is no leader to fetch another from; \
                 start the others, or see docs/kafka.md"
            )));
        }

        let (mut unfit, mut is_needed) = (None, false);
        for partition in self.metadata.image.held_by(self.id) {
            let Some(vacancy) = self.vacancy(partition) else { continue };
            let would_be_elected = partition.last_leader.contains(&self.id) || partition.in_sync.contains(&self.id);
            if would_be_elected && !vacancy.may_lead() {
                return Err(vacancy.complaint(partition));
            }
            is_needed |= vacancy.may_lead() || vacancy.heard.1.elapsed() > DEFERENCE && self.follows_any();
            unfit = unfit.or((vacancy.fitness == Fitness::Unproven).then(|| vacancy.complaint(partition)));
        }
        // A broker that starts is no longer eligible, which may be the evidence that another needs.
        if let Some(complaint) = unfit.filter(|_| !is_needed) {
            return Err(complaint);
        }
        // An usher becomes the last leader, so this one must be none from now until Kafka has registered.
        let is_unproven = |it: &&PartitionState| !self.vacancy(it).is_some_and(Vacancy::may_lead);
        if self.metadata.image.partitions().filter(is_unproven).any(|it| it.eligible.contains(&self.id)) {
            handover::forfeit(&quorum, &mut self.metadata, self.id)?;
            return Err(Error::NotReady("it may have become a last leader just now".into()));
        }
        self.incomplete.clear();
        self.seal_manifest(post);
        (self.admitted, self.disk) = (Some(self.metadata.reach.1), post.node.disk_id());
        let paths = UNTRUSTED_FILES.map(|name| post.node.data().join(name));
        paths.iter().try_for_each(|path| unless_missing(fs::remove_file(path)).map_err(at(path)))
    }

    fn needs_gate(&self) -> bool {
        true
    }

    fn attend(&mut self, post: &mut Post) -> Result<Option<Restart>, Error> {
        // The controllers will have no news of Kafka's hearing their answer.
        let is_about_to_hear = !self.has_registered && self.is_known();
        let is_quiet = self.vacancies.is_empty() && post.mandate.replaces.is_none() && !is_about_to_hear;
        let quorum = self.catch_up(post, if is_quiet { NEWS_PATIENCE } else { Duration::ZERO });
        // The check that opens the gate must have begun after the logs were loaded.
        let is_at_gate = post.shared.process.lock().as_ref().is_some_and(Process::is_at_gate);
        if let Some(name) = self.manifest.shortfalls(&post.node.folder).pop() {
            return Ok(Some(Restart::Because(format!("its copy of {name} has lost files since it was inspected"))));
        }
        if self.may_pass(is_at_gate)
            && let Some(process) = post.shared.process.lock().as_mut()
        {
            process.open_gate();
        }
        self.date_watch.note(SystemTime::now(), Instant::now(), quorum.is_ok() && self.is_out());
        let quorum = quorum?;
        if let Some(why) = self.is_in_the_way() {
            return Ok(Some(Restart::Because(why)));
        }
        // Until the controllers count it as alive, it may not know that its leaders are gone, and go on copying.
        if !self.metadata.image.is_alive(self.id) {
            return Ok(None);
        }
        self.judge(post, &quorum)?;
        self.elect(post, &quorum, Instant::now())?;
        self.deny_loss(&quorum)?;

        let image = &self.metadata.image;
        if self.is_known() {
            last_write::note(post, &quorum, image)?;
        }
        // On a full disk Kafka cannot say what it has loaded.
        if image.held_by(self.id).any(|it| it.in_sync.contains(&self.id) && it.in_sync.len() >= REPLICAS_SYNCED_MIN) {
            self.manifest.settle(&post.node.folder);
        }
        post.mandate.leads_anyway &= !self.vacancies.is_empty();
        let is_in_sync = |partition: &&PartitionState| partition.in_sync.contains(&self.id);
        let novice_mark = image.held_by(self.id).all(|it| is_in_sync(&it)).then(|| post.node.novice_mark());
        let refetch_marks = image.held_by(self.id).filter(is_in_sync).map(|it| post.node.refetch_mark(&it.name()));
        for mark in refetch_marks.chain(novice_mark) {
            unless_missing(fs::remove_file(&mark)).map_err(at(&mark))?;
        }

        let scrubber = self.scrubber.get_or_insert_with(|| Scrubber::start(post.node.data()));
        let damaged = scrubber.watch(image.held_by(self.id).map(|it| (it.name(), image.is_dense(it))).collect());
        // A follower's damage hinders nobody yet, so its repair waits until that will not stop writes.
        let is_due = |it: &&PartitionState| self.can_be_spared(it, usize::from(it.leader == self.id));
        if let Some(partition) = image.held_by(self.id).filter(is_due).find(|it| damaged.contains(&it.name())) {
            return Ok(Some(Restart::Damaged(partition.name())));
        }

        if let Some(lost) = post.mandate.replaces
            && repair::take_over(&quorum, image, lost)?
        {
            post.note_taken_over();
        }
        repair::spread_logs(&quorum, image, self.id)?;
        let mut complaints = image.held_by(self.id).filter_map(|it| Some(self.vacancy(it)?.complaint(it)));
        complaints.next().map_or(Ok(None), Err)
    }
}

impl Broker {
    pub fn new(post: &mut Post) -> Self {
        let node = &post.node;
        post.controllers.wire.name = Testimony::recall(node).words();
        let (metadata, token) = (Follower::new(Some(node.cluster_id())), Uuid::new_v4().to_string());
        let lost = Manifest::recall(&node.folder).shortfalls(&node.folder);
        let incomplete = lost.into_iter().map(|name| (name, true)).collect();
        let (vacancies, manifest) = Default::default();
        Self {
            id: node.id,
            metadata,
            token,
            admitted: None,
            disk: None,
            mark: LogMark::new(&node.folder),
            loaded: None,
            has_registered: false,
            vacancies,
            incomplete,
            manifest,
            scrubber: None,
            witnessed: 0,
            date_watch: DateWatch::default(),
        }
    }

    fn catch_up(&mut self, post: &mut Post, patience: Duration) -> Result<Quorum, Error> {
        let quorum = post.controllers.quorum()?;
        self.metadata.await_news(&quorum, patience)?;
        if self.witnessed != self.metadata.image.revision {
            let testimony = Testimony::new(&post.node, self.metadata.reach, self.metadata.image.broker_count());
            post.controllers.wire.name = testimony.words();
            // A full disk must not keep this broker from its part in an election.
            _ = testimony.note(&post.node).inspect_err(|error| tracing::warn!("{}: {error}", post.name()));
            self.witnessed = self.metadata.image.revision;
        }
        if let Some(lost) = post.mandate.replaces.filter(|&id| self.metadata.image.note(id, repair::LOST_KEY).is_none())
        {
            repair::declare_lost(&quorum, lost)?;
        }
        Ok(quorum)
    }

    /// A broker that was given up for lost and is there is a member again, unless its replacement is still at work.
    fn deny_loss(&self, quorum: &Quorum) -> Result<(), Error> {
        let note = self.metadata.image.note(self.id, repair::LOST_KEY);
        note.map_or(Ok(()), |_| quorum.withdraw(self.id, repair::LOST_KEY))
    }

    fn vacancy(&self, partition: &PartitionState) -> Option<&Vacancy> {
        self.vacancies.get(&outline_key(partition)).filter(|it| it.outline.epoch == partition.epoch)
    }

    /// Whether the controllers have registered this start's process.
    fn is_known(&self) -> bool {
        is_own(&self.metadata.image, self.id, &self.token, self.admitted, self.disk)
    }

    /// Whether Kafka may pass its gate. Once it knows that it has registered it never asks again, so no other process
    /// has its id without ending its claim.
    fn may_pass(&mut self, is_at_gate: bool) -> bool {
        if !self.has_registered && self.is_known() {
            let epoch = self.metadata.image.broker_epoch(self.id);
            self.has_registered = !registration::is_unanswered(&self.mark.since(), self.id, epoch);
        }
        self.loaded = self.loaded.or(is_at_gate.then(Instant::now));
        // With no log left to check, the gate can be open before Kafka comes to it.
        self.has_registered && (is_at_gate || self.manifest.is_empty())
    }

    /// Says why, if only a new process can take its part.
    fn is_in_the_way(&self) -> Option<String> {
        let image = &self.metadata.image;
        if self.admitted.is_some_and(|since| image.is_displaced(self.id, since)) {
            return Some("it was taken for absent, and Kafka does not register twice".into());
        }
        // Registered later, this process would inherit whatever the other has become by then, such as a last leader.
        if !self.has_registered && image.note(self.id, START_KEY) != Some(&self.token) {
            return Some("another start under its id has been noted before it could register".into());
        }
        let is_over =
            |since: Instant| since.elapsed() > REGISTRATION_LIMIT || registration::has_given_up(&self.mark.since());
        if !self.has_registered && self.loaded.is_some_and(is_over) {
            return Some("it has loaded its logs, but has not registered".into());
        }
        if self.date_watch.is_stalled() {
            return Some("its date was set back, and Kafka may not reconnect until that has caught up".into());
        }
        // That order names no epoch, so it may have been meant for an earlier process.
        let is_replaced = image.note(self.id, repair::LOST_KEY).is_some() && image.held_by(self.id).next().is_none();
        if !is_replaced && self.admitted.is_some_and(|since| image.is_unregistered(self.id, since)) {
            return Some("it was unregistered, and Kafka does not register twice".into());
        }
        let is_wanted = image.held_by(self.id).any(|it| self.vacancy(it).is_some_and(Vacancy::may_lead));
        if is_wanted && image.note(self.id, START_KEY) != Some(&self.token) {
            return Some("it is fit to lead, but another start under its id has been noted since its own".into());
        }
        let mut stuck = image.partitions().filter(|it| it.leader < 0 && handover::usher(it).is_none());
        let awaiting = stuck.find(|it| it.eligible.contains(&self.id)).filter(|_| image.is_alive(self.id))?;
        Some(format!("{} waits for it, though it has been moved away", awaiting.name()))
    }

    /// Whether it is fenced, or else has fallen behind in one log and is not needed for another.
    fn is_out(&self) -> bool {
        let held = || self.metadata.image.held_by(self.id);
        let is_in_sync = |partition: &PartitionState| partition.in_sync.contains(&self.id);
        let is_behind = held().any(|it| it.leader >= 0 && !is_in_sync(it));
        !self.metadata.image.is_alive(self.id)
            || is_behind && held().all(|it| !is_in_sync(it) || self.can_be_spared(it, 0))
    }

    fn follows_any(&self) -> bool {
        self.metadata.image.held_by(self.id).any(|partition| partition.leader >= 0)
    }

    /// Whether the others in sync are enough to take writes, or no more than `shortfall` too few.
    fn can_be_spared(&self, partition: &PartitionState, shortfall: usize) -> bool {
        let others = partition.in_sync.iter().filter(|&&id| id != self.id).count();
        let needed = self.metadata.image.copies(partition).min(partition.replicas.len() - 1);
        partition.leader >= 0 && others > 0 && others + shortfall >= needed
    }

    fn discard_damage(&mut self, post: &mut Post) -> Result<(), Error> {
        let mut held = self.metadata.image.held_by(self.id);
        match post.damage.clone() {
            Damage::Log(name) => {
                let Some(partition) = held.find(|it| it.name() == name && self.can_be_spared(it, 1)) else {
                    return Ok(());
                };
                discard(post, &name, false)?;
                self.vacancies.entry(outline_key(partition)).and_modify(|vacancy| vacancy.note(None));
                self.incomplete.remove(&name);
                post.damage = Damage::None;
                Ok(())
            }
            Damage::Disk if held.all(|partition| self.can_be_spared(partition, 0)) => {
                self.incomplete.clear();
                self.vacancies.clear();
                post.start_afresh()
            }
            _ => Ok(()),
        }
    }

    /// Discards each log that has lost files, if it has a leader to be fetched from. Names one that has none.
    fn discard_incomplete(&mut self, post: &Post) -> Result<Option<String>, Error> {
        let (image, mut leaderless) = (&self.metadata.image, None);
        for partition in image.held_by(self.id).filter(|it| image.is_dense(it) && it.replicas.len() > 1) {
            let name = partition.name();
            let is_incomplete = self.incomplete.entry(name.clone()).or_insert_with(|| {
                self.manifest.add(&post.node.folder, &name);
                inventory::is_incomplete(&post.node.data().join(&name))
            });
            *is_incomplete |= self.manifest.misses(&post.node.folder, &name);
            if !*is_incomplete {
                continue;
            }
            if partition.leader < 0 {
                self.manifest.add(&post.node.folder, &name);
                leaderless = Some(name);
                continue;
            }
            tracing::warn!("{}: its copy of {name} has lost files; it will fetch another", post.name());
            // Waiting for more to be in sync could take for ever, if they have lost files too.
            discard(post, &name, !self.can_be_spared(partition, 1))?;
            self.incomplete.remove(&name);
            self.manifest.add(&post.node.folder, &name);
            // This leader may be alone, and then the lull goes on.
            self.vacancies.entry(outline_key(partition)).and_modify(|vacancy| vacancy.note(None));
        }
        Ok(leaderless)
    }

    fn seal_manifest(&mut self, post: &Post) {
        for partition in self.metadata.image.held_by(self.id) {
            if let Some(end) = self.vacancy(partition).and_then(|it| it.outline.log.as_ref()).map(History::end) {
                self.manifest.promise(&partition.name(), end);
            }
        }
        // On a full disk it is still held against this process.
        _ = self.manifest.seal(&post.node.folder).inspect_err(|error| tracing::warn!("{}: {error}", post.name()));
    }

    /// Posts this broker's outline of each partition that has no leader, and compares it with the others'.
    fn judge(&mut self, post: &Post, quorum: &Quorum) -> Result<(), Error> {
        let (image, mut vacancies) = (&self.metadata.image, BTreeMap::new());
        let mut unposted = Vec::new();
        for partition in image.held_by(self.id) {
            let key = outline_key(partition);
            let known = self.vacancies.remove(&key).filter(|vacancy| vacancy.lull == partition.lull);
            if partition.leader >= 0 {
                vacancies.extend(known.map(|vacancy| (key, vacancy)));
                continue;
            }
            let mut vacancy = match known {
                Some(mut vacancy) => {
                    // The leader in between may have been a real one.
                    let may_have_changed = vacancy.outline.epoch != partition.epoch && self.admitted.is_some();
                    if may_have_changed && vacancy.outline.log.is_some() {
                        vacancy.note(outline(post, image, partition)?.log);
                    }
                    vacancy.outline.epoch = partition.epoch;
                    vacancy
                }
                None => Vacancy::new(partition, outline(post, image, partition)?),
            };
            if self.incomplete.get(&partition.name()) == Some(&true) {
                vacancy.outline.log = None;
            }
            if vacancy.outline.log.is_none() && partition.replicas.len() > 1 {
                vacancy.fitness = Fitness::Unproven;
            }
            vacancy.outline.holders.extend(holders(image, partition));
            vacancy.outline.writable_epoch = vacancy.outline.writable_epoch.max(last_writes(image, partition).epoch);
            let outline = serde_json::to_string(&vacancy.outline).expect("an outline is plain data");
            if image.note(self.id, &key) == Some(&outline) {
                vacancy.judge(self.id, image, partition);
            } else {
                unposted.push((key.clone(), outline));
            }
            if post.mandate.leads_anyway {
                vacancy.fitness = Fitness::Best;
            }
            vacancies.insert(key, vacancy);
        }
        self.vacancies = vacancies;
        unposted.iter().try_for_each(|(key, outline)| quorum.post(self.id, key, outline))
    }

    /// Has this broker elected in a partition that it may lead, and in any others that have the same usher.
    fn elect(&mut self, post: &Post, quorum: &Quorum, now: Instant) -> Result<(), Error> {
        let (id, token, admitted, disk) = (self.id, &self.token, self.admitted, self.disk);
        let is_fit = |vacancies: &BTreeMap<String, Vacancy>, image: &Image, partition: &PartitionState| {
            let vacancy = vacancies.get(&outline_key(partition)).filter(|vacancy| vacancy.lull == partition.lull);
            let is_own = is_own(image, id, token, admitted, disk);
            vacancy.is_some_and(Vacancy::may_lead) && is_own && image.could_lead(id, partition)
        };
        let image = &self.metadata.image;
        let Some(vacant) = image.held_by(id).find(|it| it.leader < 0 && is_fit(&self.vacancies, image, it)).cloned()
        else {
            return Ok(());
        };
        let vacancy = self.vacancies.get_mut(&outline_key(&vacant));
        if let Some(usher) = vacancy.and_then(|vacancy| vacancy.standoff.attempt(image, &vacant, now)) {
            tracing::warn!(
                "{}: broker {usher} neither leads {} nor lets it, so it is unregistered",
                post.name(),
                vacant.name()
            );
            quorum.unregister(usher)?;
            self.metadata.catch_up(quorum)?;
        }
        let is_fit = |image: &Image, partition: &PartitionState| is_fit(&self.vacancies, image, partition);
        for name in handover::hand_over(quorum, &mut self.metadata, &vacant, id, is_fit)? {
            tracing::info!("{name} had no leader; {} is fit to lead, and has been elected", post.name());
        }
        Ok(())
    }
}

impl Vacancy {
    fn new(partition: &PartitionState, outline: Outline) -> Self {
        let (heard, standoff) = ((0, Instant::now()), Standoff::default());
        Self { lull: partition.lull, outline, fitness: Fitness::Unproven, heard, standoff }
    }

    /// What was shown of one log says nothing of another.
    fn note(&mut self, log: Option<History>) {
        if log != self.outline.log {
            (self.outline.log, self.fitness, self.heard) = (log, Fitness::Unproven, (0, Instant::now()));
        }
    }

    fn judge(&mut self, id: i32, image: &Image, partition: &PartitionState) {
        let replicas = replicas(image, partition);
        let heard = replicas.iter().filter(|replica| !matches!(replica.evidence, Evidence::Awaited)).count();
        if heard > self.heard.0 {
            self.heard = (heard, Instant::now());
        }
        // Each posts again in a new epoch, and one that has yet to is not absent.
        let has_waited = heard == self.heard.0 && self.heard.1.elapsed() > ABSENCE_LIMIT;
        let last = last_writes(image, partition);
        self.fitness = self.fitness.max(fitness(id, &replicas, image.copies(partition), last, has_waited));
    }

    fn may_lead(&self) -> bool {
        self.fitness == Fitness::Best || self.fitness == Fitness::Safe && self.heard.1.elapsed() > DEFERENCE
    }

    fn complaint(&self, partition: &PartitionState) -> Error {
        Error::NotReady(format!(
            "{} has no leader, {} of its brokers {:?} are accounted for, and this one may not have every record; \
             start the others, or see docs/kafka.md",
            partition.name(),
            self.heard.0,
            partition.replicas
        ))
    }
}

/// Whether the process that Kafka knows by this id is that of this start. Another machine may have been given the id too.
fn is_own(image: &Image, id: i32, token: &str, admitted: Option<i64>, disk: Option<Uuid>) -> bool {
    image.note(id, START_KEY) == Some(token) && admitted.is_some_and(|since| image.is_process(id, since, disk))
}

/// The first format of outlines. A topic that is made anew has another id.
fn outline_key(partition: &PartitionState) -> String {
    format!("outline1.{}.{}", partition.topic_id.simple(), partition.index)
}

fn outline(post: &Post, image: &Image, partition: &PartitionState) -> Result<Outline, Error> {
    let (folder, id) = (post.node.data().join(partition.name()), BASE64_URL_SAFE_NO_PAD.encode(partition.topic_id));
    let is_foreign =
        fs::read_to_string(folder.join("partition.metadata")).is_ok_and(|text| !text.is_empty() && !text.contains(&id));
    let log = History::read(&folder, image.is_dense(partition), || !post.shared.is_stopping());
    let log = log.ok_or_else(|| Error::NotReady("it is stopping".into()))?;
    let is_new = post.node.novice_mark().exists() || post.node.refetch_mark(&partition.name()).exists();
    // No checksum covers an epoch, and one that has not come yet would outrank every true one.
    let is_true = !is_new && !is_foreign && log.reach().0 <= partition.epoch;
    Ok(Outline { epoch: partition.epoch, log: is_true.then_some(log), ..Outline::default() })
}

/// What a broker has posted since the partition last lost its leader.
fn posted(image: &Image, partition: &PartitionState, id: i32) -> Option<Outline> {
    let outline = serde_json::from_str::<Outline>(image.note(id, &outline_key(partition))?).ok()?;
    (outline.epoch == partition.epoch).then_some(outline)
}

/// All that any keeper knows to have synced every acknowledged record.
fn holders(image: &Image, partition: &PartitionState) -> BTreeSet<i32> {
    let outlines = partition.replicas.iter().filter_map(|&id| posted(image, partition, id));
    outlines.flat_map(|outline| outline.holders).chain(partition.holders.iter().copied()).collect()
}

fn last_writes(image: &Image, partition: &PartitionState) -> LastWrites {
    let outlines = partition.replicas.iter().filter_map(|&id| posted(image, partition, id));
    let epoch = outlines.map(|outline| outline.writable_epoch).fold(partition.writable_epoch, i32::max);
    LastWrites { epoch, reach: last_write::reach(image, partition) }
}

fn replicas(image: &Image, partition: &PartitionState) -> Vec<Replica> {
    let holders = holders(image, partition);
    let replica = |&id: &i32| {
        let evidence = match posted(image, partition, id) {
            Some(outline) => outline.log.map_or(Evidence::Lost, Evidence::Log),
            // One that is merely unregistered may return with all that it had.
            None if image.note(id, repair::LOST_KEY).is_some() => Evidence::Lost,
            None => Evidence::Awaited,
        };
        Replica { id, evidence, is_holder: holders.contains(&id) }
    };
    partition.replicas.iter().map(replica).collect()
}

/// A log goes at a stroke, since Kafka would take its remains for a log that was trimmed.
fn discard(post: &Post, name: &str, keeps_a_copy: bool) -> Result<(), Error> {
    let (log, aside) = (post.node.data().join(name), post.node.folder.join(format!("discarded-{name}")));
    // The remains of an earlier one may be all that there is.
    if !log.exists() {
        return Ok(());
    }
    // The broker may be a holder, and what it lacks from now on must not pass for unacknowledged.
    let mark = post.node.refetch_mark(name);
    fs::write(&mark, "").and_then(|()| fs::File::open(&post.node.folder)?.sync_all()).map_err(at(&mark))?;
    let delete = || unless_missing(fs::remove_dir_all(&aside));
    delete().and_then(|()| unless_missing(fs::rename(&log, &aside))).map_err(at(&log))?;
    if keeps_a_copy { Ok(()) } else { delete().map_err(at(&aside)) }
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests;
