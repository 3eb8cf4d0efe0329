//! Whether the cluster caught up in the end, and how well it served on the way.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Service;
use crate::history::{Answer, Attempt, BatchName, Failure, Micros, Question, Read, Tag};

#[derive(Default)]
pub struct Progress {
    service: Service,
    /// When each batch that has no acknowledgement was first sent.
    unacknowledged: BTreeMap<BatchName, Micros>,
    /// The same, by position, for those that no read has shown yet.
    unseen: BTreeMap<u64, Micros>,
    /// The greatest cutoff of each gateway.
    cutoffs: Vec<u64>,
    exported: Option<u64>,
    last_answer: Micros,
}

impl Progress {
    pub fn new(gateways: usize) -> Self {
        let service = Service { plain_reads: vec![(0, 0); gateways], ..Service::default() };
        Self { service, cutoffs: vec![0; gateways], ..Self::default() }
    }

    pub fn sending(&mut self, name: BatchName, at: Micros, updates: usize) {
        self.unacknowledged.insert(name, at);
        self.service.batches += 1;
        self.service.updates += updates;
    }

    pub fn sent(&mut self, name: BatchName, at: Micros, attempts: &[Attempt]) {
        for attempt in attempts.iter().filter(|attempt| !attempt.spoiled) {
            match &attempt.position {
                Ok(position) => {
                    let Some(began) = self.unacknowledged.remove(&name) else { continue };
                    stretch(&mut self.service.longest_write, began, at);
                    if self.cutoffs.iter().all(|cutoff| cutoff < position) {
                        self.unseen.insert(*position, began);
                    }
                }
                Err(failure) => {
                    self.service.failed_writes += 1;
                    self.service.throttled_writes +=
                        usize::from(matches!(failure, Failure::Refused { status: 429, .. }));
                }
            }
        }
    }

    pub fn read(&mut self, read: &Read) {
        let count = |(asked, answered): &mut (usize, usize)| {
            *asked += 1;
            *answered += usize::from(read.answer.is_ok());
        };
        if read.question.is_export() {
            count(&mut self.service.exports);
        } else if read.question.outlasts_a_loss() && read.at_least == Tag::default() {
            count(&mut self.service.plain_reads[read.gateway]);
        }
        let Ok((tag, answer)) = &read.answer else { return };
        self.cutoffs[read.gateway] = self.cutoffs[read.gateway].max(tag.cutoff);
        for (_, began) in self.unseen.extract_if(..=tag.cutoff, |_, _| true) {
            stretch(&mut self.service.longest_stall, began, read.answered);
        }
        match (read.question, answer) {
            (Question::Tables, _) => self.exported = self.exported.max(Some(tag.cutoff)),
            (_, Answer::Status { moves, .. }) => self.service.moves = self.service.moves.max(*moves),
            (question, _) if !question.outlasts_a_loss() => {}
            _ => {
                stretch(&mut self.service.longest_silence, self.last_answer, read.answered);
                self.last_answer = self.last_answer.max(read.answered);
            }
        }
    }

    pub fn end(&mut self, at: Micros) {
        self.service.elapsed = Duration::from_micros(at);
        stretch(&mut self.service.longest_silence, self.last_answer, at);
        for &began in self.unseen.values().chain(self.unacknowledged.values()) {
            stretch(&mut self.service.longest_stall, began, at);
        }
    }

    /// Checks the end of a history whose greatest position was `last`.
    pub fn check(&self, last: u64) -> Result<(), String> {
        if !self.unacknowledged.is_empty() {
            return Err(format!("{:?} never got an acknowledgement", self.unacknowledged.keys()));
        }
        if self.exported < Some(last) {
            return Err(format!("the last export had cutoff {:?}, short of position {last}", self.exported));
        }
        match self.cutoffs.iter().position(|&cutoff| cutoff < last) {
            Some(gateway) => Err(format!("gateway {gateway} got to {}, short of {last}", self.cutoffs[gateway])),
            None => Ok(()),
        }
    }

    pub fn service(self) -> Service {
        self.service
    }
}

fn stretch(longest: &mut Duration, from: Micros, to: Micros) {
    *longest = Duration::from_micros(to.saturating_sub(from)).max(*longest);
}
