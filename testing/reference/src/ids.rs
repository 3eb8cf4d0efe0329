//! Which ids have been seen: a bit for each one that an update had, and ranges for those that no update may have.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::hash::Map;
use tidewater_model::{FileIndex, Imported, KnownFile, Position, Record, Source, SourceChange, Update, reserved_ids};

use crate::spans::Spans;

#[derive(Clone, Debug, Default)]
pub(crate) struct Ids {
    sources: Map<Source, Numbers>,
    /// The `kafka:NAME` of each topic whose feed has announced itself.
    fed_topics: BTreeSet<String>,
    /// The position at which imported files last changed, and the sources of those whose rows are claimed.
    pub files_changed_at: Position,
    pub claimed_files: BTreeSet<Source>,
    /// By the source of each file that has one.
    pub indexes: BTreeMap<Source, FileIndex>,
    pub spans: Spans,
    pub repeats: u64,
}

#[derive(Clone, Debug, Default)]
struct Numbers {
    /// Bit `seq % 64` of the word at `seq / 64`.
    words: Map<u64, u64>,
    closed_below: u64,
    /// What reservations passed over, and closed runs: the last id of each range, by its first. No two overlap.
    passed_over: BTreeMap<u64, u64>,
    above_highest: u64,
    /// The token of every handover, by its position.
    heirs: BTreeMap<Position, String>,
    /// The last of them that has been completed.
    completed: Option<Position>,
}

impl Ids {
    /// Takes note of an update's id.
    pub(crate) fn is_new(&mut self, source: &Source, seq: u64) -> bool {
        let is_new = match self.sources.get_mut(source) {
            Some(numbers) => numbers.insert(seq),
            None => self.sources.entry(source.clone()).or_default().insert(seq),
        };
        self.repeats += u64::from(!is_new);
        is_new
    }

    /// How many have been seen or closed.
    pub(crate) fn count(&self) -> u64 {
        self.sources.values().map(Numbers::count).fold(0, u64::saturating_add)
    }

    /// Whether a token has lost a source whose ids this record would take.
    pub(crate) fn is_shut_out(&self, token: &str, record: &Record) -> bool {
        takes_ids_of(record, |source| {
            self.sources.get(source).is_some_and(|Numbers { heirs, completed, .. }| {
                completed.is_some_and(|since| !heirs.range(since..).any(|(_, heir)| heir == token))
            })
        })
    }

    /// Whether this record would take ids of a topic whose feed has announced itself.
    pub(crate) fn meets_a_feed(&self, record: &Record) -> bool {
        let is_partition = |rest: &str| match Vec::from_iter(rest.split(':'))[..] {
            ["", partition] | ["", partition, "read" | "last" | "void" | "lost"] => partition.parse::<u32>().is_ok(),
            _ => false,
        };
        takes_ids_of(record, |source| {
            let mut rests = self.fed_topics.iter().filter_map(|topic| source.as_str().strip_prefix(topic));
            rests.any(|rest| rest.is_empty() || is_partition(rest))
        })
    }

    /// Whether this is a batch whose writer has not seen the last change of the files, and whose times meet some file's.
    /// An undo must have seen that change, and lose no skipped call unasked.
    pub(crate) fn is_outdated(&self, record: &Record) -> bool {
        if let Record::Source(SourceChange::Undo(undo) | SourceChange::Replace { undo, .. }) = record {
            let is_relied_on = undo.files.iter().any(|file| self.spans.relied_on.contains(&file.source));
            return undo.based_on < self.files_changed_at || (is_relied_on && !undo.accepts_loss);
        }
        let Record::Batch(batch) = record else { return false };
        batch.based_on.is_some_and(|seen| {
            seen.position < self.files_changed_at
                && self.indexes.values().any(|file| file.earliest.max(seen.earliest) <= file.latest.min(seen.latest))
        })
    }

    /// Whether this record would have a second supplied both by a file and by a stream, and may not.
    pub(crate) fn meets_a_span(&self, record: &Record) -> bool {
        let is_new = |source: &Source, seq| {
            self.spans.is_stream(source) && self.sources.get(source).is_none_or(|numbers| !numbers.contains(seq))
        };
        match record {
            Record::Batch(batch) if batch.imported == Some(Imported::Refuse) => {
                batch.updates.iter().any(|&Update { source, seq, change }| {
                    change.call_time().is_some_and(|time| self.spans.meet_a_file([time; 2]))
                        && is_new(&batch.sources[usize::from(source)], seq)
                })
            }
            Record::Bulk(chunk) => {
                matches!(chunk.imported, Some((Imported::Refuse, times)) if self.spans.meet_a_file(times))
                    && (chunk.seq..chunk.seq + chunk.rows).any(|seq| is_new(&chunk.source, seq))
            }
            Record::Source(SourceChange::FilesWithSpans { spans, .. } | SourceChange::Replace { spans, .. }) => {
                spans.iter().any(|(_, span)| self.spans.meet_streams(*span))
            }
            _ => false,
        }
    }

    /// Takes note of an update whose id is new, in a batch with this rule. Returns false if it is to be left out.
    pub(crate) fn supply(&mut self, source: &Source, update: &Update, rule: Option<Imported>) -> bool {
        let Some((time, rule)) = update.change.call_time().zip(rule) else { return true };
        if self.spans.is_stream(source) {
            if rule == Imported::Skip && self.spans.meet_a_file([time; 2]) {
                return false;
            }
            self.spans.stream([time; 2]);
        }
        true
    }

    fn note_files(&mut self, position: Position, files: &[(Source, KnownFile)]) {
        self.files_changed_at = position;
        for (source, file) in files {
            self.spans.files.insert(source.clone());
            self.indexes.remove(source);
            self.indexes.extend(file.index.map(|index| (source.clone(), index)));
            self.claimed_files.remove(source);
            self.claimed_files.extend(file.claim.is_some().then(|| source.clone()));
        }
    }

    pub(crate) fn close(&mut self, source: &Source, first: u64, last: u64) {
        self.sources.entry(source.clone()).or_default().pass_over(first, last);
    }

    pub(crate) fn apply(&mut self, position: Position, change: &SourceChange) {
        match change {
            SourceChange::Close { source, below } => {
                let numbers = self.sources.entry(source.clone()).or_default();
                if self.claimed_files.contains(source) && numbers.lowest_open() < *below {
                    self.files_changed_at = position;
                }
                numbers.closed_below = numbers.closed_below.max(*below);
                let name = source.as_str();
                let topic = name.strip_suffix(":0:read").or_else(|| name.strip_suffix(":0:lost"));
                self.fed_topics.extend(topic.filter(|topic| topic.starts_with("kafka:")).map(Into::into));
            }
            SourceChange::CloseRuns { source, runs } => {
                let numbers = self.sources.entry(source.clone()).or_default();
                runs.iter().filter(|run| !run.is_empty()).for_each(|run| numbers.pass_over(*run.start(), *run.end()));
            }
            SourceChange::Reserve { source, count } => {
                let (numbers, ids) = (self.sources.entry(source.clone()).or_default(), reserved_ids(position, *count));
                if numbers.above_highest < ids.start {
                    numbers.pass_over(numbers.above_highest, ids.start - 1);
                }
                numbers.insert(ids.end);
            }
            SourceChange::HandOver { source, token } => {
                self.sources.entry(source.clone()).or_default().heirs.insert(position, token.clone());
            }
            SourceChange::HandOverAsOf { source, token, as_of } => {
                let heirs = &mut self.sources.entry(source.clone()).or_default().heirs;
                if heirs.last_key_value().is_none_or(|(last, heir)| last <= as_of || heir == token) {
                    heirs.insert(position, token.clone());
                }
            }
            SourceChange::ShutOut { source, handed_over } => {
                let numbers = self.sources.entry(source.clone()).or_default();
                if numbers.heirs.contains_key(handed_over) {
                    numbers.completed = numbers.completed.max(Some(*handed_over));
                }
            }
            SourceChange::Files { based_on, files } if *based_on >= self.files_changed_at => {
                self.note_files(position, files);
                for (source, file) in files {
                    self.spans.held.remove(source);
                    self.spans.held.extend(file.index.map(|index| (source.clone(), [index.earliest, index.latest])));
                }
            }
            SourceChange::FilesWithSpans { based_on, files, spans } if *based_on >= self.files_changed_at => {
                self.note_files(position, files);
                for (source, span) in spans {
                    let old = *self.spans.held.get(source).unwrap_or(span);
                    self.spans.held.insert(source.clone(), [old[0].min(span[0]), old[1].max(span[1])]);
                }
            }
            SourceChange::Undo(undo) => {
                for file in &undo.files {
                    self.apply(
                        position,
                        &SourceChange::Close { source: file.source.clone(), below: file.closed_below },
                    );
                    self.note_files(
                        position,
                        &[(file.source.clone(), KnownFile::undone("".into(), file.closed_below))],
                    );
                    self.spans.held.remove(&file.source);
                    self.spans.relied_on.remove(&file.source);
                }
            }
            SourceChange::Replace { undo, files, spans } => {
                if undo.files.iter().any(|file| self.spans.relied_on.contains(&file.source)) {
                    self.spans.relied_on.extend(spans.iter().map(|(source, _)| source.clone()));
                }
                self.apply(position, &SourceChange::Undo(undo.clone()));
                self.note_files(position, files);
                self.spans.held.extend(spans.iter().cloned());
                for (source, file) in files.iter().filter(|(_, file)| file.rows() > 0) {
                    self.close(source, 0, file.rows() - 1);
                }
            }
            SourceChange::Claim { .. } | SourceChange::FilesWithSpans { .. } => {}
            SourceChange::BeginImport(_) | SourceChange::EndImport { .. } | SourceChange::Files { .. } => {}
        }
    }
}

fn takes_ids_of(record: &Record, is_meant: impl Fn(&Source) -> bool) -> bool {
    match record {
        Record::Batch(batch) => {
            batch.updates.iter().any(|it| is_meant(&batch.sources[usize::from(it.source)]))
                || batch.closings.iter().flat_map(SourceChange::sources).any(&is_meant)
        }
        Record::Source(change @ (SourceChange::Files { .. } | SourceChange::FilesWithSpans { .. })) => {
            change.sources().into_iter().any(is_meant)
        }
        Record::Bulk(chunk) => is_meant(&chunk.source),
        Record::Source(
            SourceChange::Close { source, .. }
            | SourceChange::CloseRuns { source, .. }
            | SourceChange::Reserve { source, .. },
        ) => is_meant(source),
        _ => false,
    }
}

impl Numbers {
    fn pass_over(&mut self, mut first: u64, mut last: u64) {
        while let Some((&start, &end)) = self.passed_over.range(..=last).next_back().filter(|(_, end)| **end >= first) {
            self.passed_over.remove(&start);
            (first, last) = (first.min(start), last.max(end));
        }
        self.passed_over.insert(first, last);
        self.above_highest = self.above_highest.max(last.saturating_add(1));
    }

    fn count(&self) -> u64 {
        let mut all = Self { passed_over: self.passed_over.clone(), ..Self::default() };
        self.closed_below.checked_sub(1).into_iter().for_each(|last| all.pass_over(0, last));
        let used = self
            .words
            .iter()
            .flat_map(|(at, word)| (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| at * 64 + bit));
        let used = used.filter(|&seq| !all.is_passed_over(seq)).count() as u64;
        all.passed_over.iter().map(|(first, last)| (last - first).saturating_add(1)).fold(used, u64::saturating_add)
    }

    /// `u64::MAX` if there is none.
    fn lowest_open(&self) -> u64 {
        let mut seq = self.closed_below;
        loop {
            let used = self.words.get(&(seq / 64)).map_or(0, |word| (word >> (seq % 64)).trailing_ones());
            let after_range = self.passed_over.range(..=seq).next_back().map_or(0, |(_, last)| last.saturating_add(1));
            match seq.saturating_add(used.into()).max(after_range) {
                next if next == seq => return seq,
                next => seq = next,
            }
        }
    }

    fn is_passed_over(&self, seq: u64) -> bool {
        self.passed_over.range(..=seq).next_back().is_some_and(|(_, &last)| seq <= last)
    }

    fn contains(&self, seq: u64) -> bool {
        let is_used = self.words.get(&(seq / 64)).is_some_and(|word| word >> (seq % 64) & 1 == 1);
        is_used || seq < self.closed_below || self.is_passed_over(seq)
    }

    fn insert(&mut self, seq: u64) -> bool {
        let is_passed_over = self.is_passed_over(seq);
        let (word, bit) = (self.words.entry(seq / 64).or_default(), 1 << (seq % 64));
        let is_new = *word & bit == 0 && seq >= self.closed_below && !is_passed_over;
        *word |= bit;
        self.above_highest = self.above_highest.max(seq.saturating_add(1));
        is_new
    }
}
