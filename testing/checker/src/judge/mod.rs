//! Holds a history against each promise, event by event, so that an hour takes little more memory than a minute.
//!
//! Order, tags, monotonic reads and refusals are judged at once. What a read said is judged at the next export, when
//! the batches around its cutoff have been answered. Every export and every receipt is judged. Recomputing is too slow
//! for every superstep, so other reads are judged at a few cutoffs between exports: those next to a pause in the
//! supersteps, where faults do their harm.

mod advance;
mod alerts;
mod exactness;
mod monotonic;
mod own_cutoffs;
mod positions;
mod progress;
mod receipts;
mod refusals;
mod replay;
mod tags;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::alerts::Alerts;
use self::monotonic::Monotonic;
use self::own_cutoffs::OwnCutoffs;
use self::positions::Positions;
use self::progress::Progress;
use self::replay::Replay;
use self::tags::Tags;
use crate::history::{Answer, Event, Micros, Notice, Question, Read, Tables, Tag};
use crate::{Check, Scoring, Service, Verdict};

/// Between two exports, this many of the most read cutoffs are recomputed, and the one after each.
const PAUSES_RECOMPUTED: usize = 2;
/// While writes are stuck, exports wait for their answers only until there are this many.
const EXPORTS_WAITING_MAX: usize = 4;
/// With several replicas they wait for the feed too, which takes a second or so to change replica.
const EXPORTS_BEFORE_FEED_MAX: usize = 16;
/// Between two exports, alerts are recomputed on about this many edges in all, and at two cutoffs at least.
const EDGES_RECOMPUTED_FOR_ALERTS: usize = 1_000_000;

/// Give it every event of a history, in order, and then ask for the verdict.
///
/// ```
/// use tidewater_checker::history::{Attempt, BatchName, Event};
/// use tidewater_checker::{Check, Judge};
/// use tidewater_model::{Batch, Change, Source};
///
/// let mut judge = Judge::default();
/// let gateways = vec!["http://ash:7400".into()];
/// let (scoring, window, unix_time, edges, flagged, cleared) = Default::default();
/// judge.observe(Event::Start { gateways, scoring, window, replicas: 1, unix_time, cutoff: 5, edges, flagged, cleared });
///
/// // The log had reached position 5, and yet a new batch is told that it is at 3.
/// let name = BatchName { writer: 0, index: 0 };
/// let batch = Batch::numbered(Source::new("switch")?, 0, [Change::Flag(1)]);
/// judge.observe(Event::Sending { name, at: 0, batch });
/// judge.observe(Event::Sent { name, at: 10, attempts: vec![Attempt { gateway: 0, spoiled: false, position: Ok(3) }] });
/// assert!(judge.verdict().broken().contains(&Check::Order));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Judge {
    scoring: Scoring,
    positions: Positions,
    replay: Replay,
    tags: Tags,
    monotonic: Monotonic,
    alerts: Alerts,
    /// Only with several replicas.
    own_cutoffs: Option<OwnCutoffs>,
    /// How many edges the last export had, and when the last read was answered.
    edges: usize,
    now: Micros,
    progress: Progress,
    /// Reads whose content is yet to be judged, by cutoff.
    reads: BTreeMap<u64, Vec<Read>>,
    /// The exports among them.
    exports: VecDeque<Tag>,
    verdict: Verdict,
}

impl Default for Judge {
    fn default() -> Self {
        Self {
            scoring: Scoring::default(),
            positions: Positions::default(),
            replay: Replay::new(None, 0, 0, &[], &[], &[]),
            tags: Tags::default(),
            monotonic: Monotonic::default(),
            alerts: Alerts::default(),
            own_cutoffs: None,
            edges: 0,
            now: 0,
            progress: Progress::default(),
            reads: BTreeMap::new(),
            exports: VecDeque::new(),
            verdict: Verdict::default(),
        }
    }
}

impl Judge {
    /// Takes the history's next event.
    pub fn observe(&mut self, event: Event) {
        match event {
            Event::Start { gateways, scoring, window, replicas, unix_time, cutoff, edges, flagged, cleared } => {
                self.scoring = scoring;
                self.alerts = Alerts::new(replicas > 1);
                self.own_cutoffs = (replicas > 1).then(|| OwnCutoffs::new(scoring));
                self.positions = Positions::starting_at(cutoff);
                self.replay = Replay::new(window, unix_time, cutoff, &edges, &flagged, &cleared);
                self.progress = Progress::new(gateways.len());
            }
            Event::Sending { name, at, batch } => {
                self.positions.sending(name);
                self.progress.sending(name, at, batch.updates.len());
                self.replay.sending(name, at, batch);
            }
            Event::MemoryFull { name } => self.replay.memory_full(name),
            Event::Sent { name, at, attempts } => {
                self.verdict.note(Check::Order, self.positions.sent(name, &attempts));
                attempts.iter().for_each(|attempt| self.verdict.note(Check::Refusals, refusals::check_write(attempt)));
                self.progress.sent(name, at, &attempts);
                self.replay.sent(name, at);
            }
            Event::Read(read) => self.read(read),
            Event::Notice(notice) => {
                if let Notice::Alerts { superstep, cutoff, .. } = notice {
                    self.verdict.note(Check::Tags, self.tags.check(Tag { superstep, cutoff }));
                }
                self.own_cutoffs.iter_mut().for_each(|own| own.notice(&notice));
                self.alerts.notice(notice, &mut self.verdict);
            }
            Event::End { at } => self.progress.end(at),
        }
        while let Some(&Tag { superstep, cutoff }) = self.exports.front()
            && (self.positions.is_settled(cutoff) || self.exports.len() > EXPORTS_WAITING_MAX)
            && (self.own_cutoffs.is_none()
                || self.alerts.has_told(superstep)
                || self.exports.len() > EXPORTS_BEFORE_FEED_MAX)
        {
            self.exports.pop_front();
            self.judge_reads_until(cutoff);
        }
    }

    /// The first few violations of each check, so far.
    pub fn violations(&self) -> &[(Check, String)] {
        &self.verdict.violations
    }

    /// Judges whatever is left.
    pub fn verdict(mut self) -> Verdict {
        self.judge_reads_until(u64::MAX);
        self.verdict.note(Check::Progress, self.progress.check(self.positions.acknowledged()));
        let Service { alert_events, alerts_recomputed, feed_gaps, feed_switches, .. } = self.verdict.service;
        let service = Service { alert_events, alerts_recomputed, feed_gaps, feed_switches, ..self.progress.service() };
        Verdict { service, ..self.verdict }
    }

    fn read(&mut self, read: Read) {
        self.progress.read(&read);
        self.now = self.now.max(read.answered);
        match &read.answer {
            Err(failure) => {
                let blame = |what| format!("{:?} on gateway {} {what}", read.question, read.gateway);
                self.verdict.note(Check::Refusals, refusals::check(failure).map_err(blame));
            }
            &Ok((tag, ref answer)) => {
                if let Answer::Subscribers(subscribers) | Answer::Tables(Tables { subscribers, .. }) = answer {
                    self.alerts.export(tag.superstep, subscribers, &mut self.verdict);
                }
                self.verdict.note(Check::Tags, self.tags.check(tag));
                self.verdict.note(Check::Monotonic, self.monotonic.check(&read, tag));
                self.exports.extend(read.question.is_export().then_some(tag));
                if let Answer::Tables(tables) = answer {
                    self.edges = tables.edges.len();
                }
                self.reads.entry(tag.cutoff).or_default().push(read);
            }
        }
    }

    fn judge_reads_until(&mut self, last: u64) {
        let due: Vec<_> = self.reads.extract_if(..=last, |_, _| true).collect();
        for read in due.iter().flat_map(|(_, reads)| reads) {
            if let (Question::Receipt(name, id), &Ok((tag, Answer::Subscriber(seen)))) = (read.question, &read.answer) {
                let scores = self.scoring.of_lone_flag(id);
                self.verdict.note(Check::Durability, receipts::check(&mut self.positions, name, scores, tag, seen));
            }
        }
        let due = &due[due.partition_point(|(cutoff, _)| *cutoff < self.replay.cutoff())..];
        let read: BTreeMap<_, _> =
            worth_recomputing(due).into_iter().map(|index| (due[index].0, &due[index].1)).collect();
        let affordable = (EDGES_RECOMPUTED_FOR_ALERTS / self.edges.max(1)).max(2);
        let told = self
            .own_cutoffs
            .as_ref()
            .map(|own| own.choose(self.replay.cutoff()..=last, affordable))
            .unwrap_or_default();
        for cutoff in BTreeSet::from_iter(read.keys().chain(&told).copied()) {
            if let Some(reads) = read.get(&cutoff) {
                exactness::check(self.scoring, &mut self.replay, &mut self.positions, cutoff, reads, &mut self.verdict);
            }
            if let Some(own) = &mut self.own_cutoffs
                && told.contains(&cutoff)
            {
                own.check(cutoff, self.replay.possibilities(&self.positions, cutoff, self.now), &mut self.verdict);
            }
        }
        self.own_cutoffs.iter_mut().for_each(|own| drop(own.pass(last)));
    }
}

/// Readers go at a steady pace, so the cutoffs read most are those at which the supersteps paused.
fn worth_recomputing(due: &[(u64, Vec<Read>)]) -> BTreeSet<usize> {
    let mut most_read: Vec<_> = (0..due.len()).collect();
    most_read.sort_by_key(|&index| Reverse(due[index].1.len()));
    let around_pauses = most_read.into_iter().take(PAUSES_RECOMPUTED).flat_map(|index| [index, index + 1]);
    let exported = (0..due.len()).filter(|&index| due[index].1.iter().any(|read| read.question.is_export()));
    around_pauses.chain(exported).filter(|&index| index < due.len()).collect()
}
