//! Which seconds of call time files hold, and at which streams have had calls.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::{Source, Time};

/// With more stretches of streamed seconds than this, those with no more than the median gap between them become one.
const STRETCHES_MAX: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(crate) struct Spans {
    /// The sources of all imported files.
    pub files: BTreeSet<Source>,
    pub held: BTreeMap<Source, [Time; 2]>,
    /// The files within whose spans a stream has skipped calls.
    pub relied_on: BTreeSet<Source>,
    /// The last second of each stretch, by its first.
    streamed: BTreeMap<Time, Time>,
}

impl Spans {
    pub(crate) fn is_stream(&self, source: &Source) -> bool {
        let name = source.as_str().strip_prefix("lost:").unwrap_or(source.as_str());
        let is_file = name.starts_with("import:") && Source::new(name).is_ok_and(|file| self.files.contains(&file));
        !is_file && !source.as_str().starts_with("staged:import:")
    }

    pub(crate) fn meet_a_file(&self, [first, last]: [Time; 2]) -> bool {
        self.held.values().any(|held| held[0].max(first) <= held[1].min(last))
    }

    /// Takes note that one batch has skipped calls at these times.
    pub(crate) fn skip(&mut self, times: &[Time]) {
        if let Some((first, last)) = times.iter().min().zip(times.iter().max()) {
            let met = self.held.iter().filter(|(_, held)| held[0].max(*first) <= held[1].min(*last));
            self.relied_on.extend(met.map(|(source, _)| source.clone()));
        }
    }

    pub(crate) fn meet_streams(&self, [first, last]: [Time; 2]) -> bool {
        self.streamed.range(..=last).next_back().is_some_and(|(_, &end)| end >= first)
    }

    pub(crate) fn stream(&mut self, [mut first, mut last]: [Time; 2]) {
        while let Some((&start, &end)) = self.streamed.range(..=last.saturating_add(1)).next_back()
            && end.saturating_add(1) >= first
        {
            if start <= first && last <= end {
                return;
            }
            self.streamed.remove(&start);
            (first, last) = (first.min(start), last.max(end));
        }
        self.streamed.insert(first, last);
        if self.streamed.len() > STRETCHES_MAX {
            let ends_and_starts = self.streamed.values().zip(self.streamed.keys().skip(1));
            let mut gaps = Vec::from_iter(ends_and_starts.map(|(end, start)| start - end));
            gaps.sort_unstable();
            for (start, end) in std::mem::take(&mut self.streamed) {
                match self.streamed.last_entry() {
                    Some(mut before) if start - before.get() <= gaps[STRETCHES_MAX / 2] => _ = before.insert(end),
                    _ => _ = self.streamed.insert(start, end),
                }
            }
        }
    }
}
