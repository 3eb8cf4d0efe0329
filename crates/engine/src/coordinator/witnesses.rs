//! What the store and the workers have told a coordinator of how far the cluster had got.

use std::collections::BTreeMap;

use crate::{ControlState, Milestone};

#[derive(Default)]
pub(super) struct Witnesses {
    /// Whether the control log has been compared with the store, and with what some worker remembers.
    is_store_compared: bool,
    has_worker_agreed: bool,
    /// Whether the store has had its chance to disagree. It may know of writes that no worker does.
    was_store_asked: bool,
    /// Whether supersteps have been declared since this coordinator started. It is then too late to refuse the log.
    is_under_way: bool,
    /// By worker, the milestones that the control log lacks as far as it has been read.
    doubts: BTreeMap<String, Vec<Milestone>>,
    /// One that it still lacked at its true end.
    disproved: BTreeMap<String, Milestone>,
    /// By worker, a write that it was entrusted with, until the control log's note of that is seen or it has been checked.
    unnoted: BTreeMap<String, Milestone>,
    /// The last that was checked against the update log.
    checked: BTreeMap<String, Milestone>,
}

impl Witnesses {
    /// Notes what a worker remembers. Returns false if that has been disproved.
    pub(super) fn hear(&mut self, worker: &str, milestones: &[Milestone], state: &ControlState) -> bool {
        let is_news = |it: &&Milestone| is_unnoted(it, state) && self.checked.get(worker) != Some(it);
        if let Some(&write) = milestones.iter().find(is_news) {
            self.unnoted.entry(worker.into()).or_insert(write);
        }
        if self.disproved.get(worker).is_some_and(|disproved| milestones.contains(disproved)) {
            return false;
        }
        self.disproved.remove(worker);
        self.has_worker_agreed |= milestones.iter().any(|it| state.cluster == Some(it.cluster) && !state.lacks(it));
        // Before the log has been read, nothing can be told. Later the first doubt is kept, or a coordinator that always
        // reads a little behind would never be done with it.
        let doubts: Vec<_> = milestones.iter().copied().filter(|it| state.position == 0 || state.lacks(it)).collect();
        if !doubts.is_empty() {
            self.doubts.entry(worker.into()).or_insert(doubts);
        }
        true
    }

    pub(super) fn note_store_compared(&mut self) {
        self.is_store_compared = true;
    }

    pub(super) fn note_store_asked(&mut self) {
        self.was_store_asked = true;
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    pub(super) fn note_under_way(&mut self) {
        self.is_under_way = true;
    }

    /// Whether someone who knows how far the cluster had got has agreed with the control log, and nobody disagrees.
    pub(super) fn agree(&self, state: &ControlState) -> bool {
        let is_doubted = !self.is_under_way && self.doubts.values().flatten().any(|it| state.lacks(it));
        (self.is_store_compared || (self.was_store_asked && self.has_worker_agreed)) && !is_doubted
    }

    /// The doubts that reading on has not ended.
    pub(super) fn doubts(&mut self, state: &ControlState) -> Vec<(String, Milestone)> {
        let lacking = |milestones: &[Milestone]| milestones.iter().copied().find(|it| state.lacks(it));
        self.doubts.retain(|_, milestones| lacking(milestones).is_some());
        self.doubts.iter().filter_map(|(worker, milestones)| Some((worker.clone(), lacking(milestones)?))).collect()
    }

    /// Has this worker count for nothing, for as long as it remembers that.
    pub(super) fn disprove(&mut self, worker: String, milestone: Milestone) {
        self.doubts.remove(&worker);
        self.disproved.insert(worker, milestone);
    }

    pub(super) fn disproved(&self) -> impl Iterator<Item = &String> {
        self.disproved.keys()
    }

    /// The writes that workers remember, and of which the control log has no note as far as it has been read.
    pub(super) fn unnoted_writes(&mut self, state: &ControlState) -> Vec<Milestone> {
        self.unnoted.retain(|_, milestone| is_unnoted(milestone, state));
        self.unnoted.values().copied().collect()
    }

    pub(super) fn note_checked(&mut self, milestone: Milestone) {
        self.checked.extend(self.unnoted.extract_if(.., |_, unnoted| *unnoted == milestone));
    }
}

fn is_unnoted(milestone: &Milestone, state: &ControlState) -> bool {
    state.cluster == Some(milestone.cluster) && milestone.write().is_some_and(|it| !state.waiting_writes.contains(it))
}
