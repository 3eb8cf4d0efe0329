//! Who has supplied each second of call time: files, or streams.
//!
//! A call is its id, and a file's rows have other ids than the same calls from a stream. So only their times can keep the
//! two from counting one call twice.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_model::{Source, Time};

use super::times::Times;

/// The spans that files hold, and the times at which streams have had calls.
///
/// Both decide what is applied, so nothing is ever forgotten by the window, which a gateway's copy knows nothing of.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Supply {
    by_file: BTreeMap<Source, [Time; 2]>,
    /// All of those together.
    held: Times,
    /// Only of the records that have a [rule](tidewater_model::Batch::imported). Released builds' checkpoints differ in
    /// what they kept of the others.
    streamed: Times,
}

impl Supply {
    /// The span of each file that holds one.
    pub fn files(&self) -> impl Iterator<Item = (&Source, [Time; 2])> {
        self.by_file.iter().map(|(source, span)| (source, *span))
    }

    /// The spans that keep files out, in order.
    pub fn streamed(&self) -> &[[Time; 2]] {
        self.streamed.spans()
    }

    /// Whether a file holds any second of this span.
    #[inline]
    pub fn is_held(&self, span: [Time; 2]) -> bool {
        self.held.within(span).is_some()
    }

    /// A file that does, with its own span.
    pub(super) fn holder(&self, [first, last]: [Time; 2]) -> Option<(&Source, [Time; 2])> {
        self.files().find(|(_, held)| held[0] <= last && first <= held[1])
    }

    pub(super) fn held(&self) -> &[[Time; 2]] {
        self.held.spans()
    }

    /// The spans that no file holds.
    pub(super) fn unheld(&self) -> Vec<[Time; 2]> {
        let held = self.held.spans();
        let firsts = [Some(0)].into_iter().chain(held.iter().map(|span| span[1].checked_add(1)));
        let lasts = held.iter().map(|span| span[0].checked_sub(1)).chain([Some(Time::MAX)]);
        firsts.zip(lasts).filter_map(|(first, last)| Some([first?, last?])).collect()
    }

    pub(super) fn streamed_within(&self, span: [Time; 2]) -> Option<[Time; 2]> {
        self.streamed.within(span)
    }

    #[inline]
    pub(super) fn note_streamed(&mut self, span: [Time; 2]) {
        self.streamed.add_roughly(span);
    }

    /// Widens a file's span to include this one.
    pub(super) fn widen(&mut self, file: &Source, [first, last]: [Time; 2]) {
        let held = self.by_file.entry(file.clone()).or_insert([first, last]);
        *held = [held[0].min(first), held[1].max(last)];
        self.held.add(*held);
    }

    /// Gives a file just this span, or none.
    pub(super) fn replace(&mut self, file: &Source, span: Option<[Time; 2]>) {
        let is_kept = |old: [Time; 2]| span.is_some_and(|new| new[0] <= old[0] && old[1] <= new[1]);
        if self.by_file.remove(file).is_some_and(|old| !is_kept(old)) {
            self.held = Times::default();
            self.by_file.values().for_each(|span| self.held.add(*span));
        }
        span.into_iter().for_each(|span| self.widen(file, span));
    }
}
