//! The graph as of a cutoff: the log's records, applied one update at a time.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use rayon::prelude::*;
use tidewater_model::time_jump::TimeJumpState;
use tidewater_model::{
    ActivityContents, Attributed, Change, Dating, Edge, Fields, Forget, Forgetting, Inserts, Mark, MarkNote, Position,
    Record, Source, SourceChange, Time, VertexId,
};

use crate::Snapshot;
use crate::callers::{Callers, Edit};
use crate::fraud::hash;
use crate::ids::Ids;
use crate::time_jumps::TimeJumps;

/// A whole graph in one machine's memory.
#[derive(Clone, Debug)]
pub struct Graph {
    window: Window,
    callers: Callers,
    marks: BTreeMap<VertexId, Mark>,
    notes: BTreeMap<VertexId, MarkNote>,
    /// The time before which each forgotten number's calls are ignored.
    forgotten: BTreeMap<VertexId, Time>,
    /// Those of the record that is being applied.
    forgets: Vec<Forget>,
    ids: Ids,
    /// From the first dated record on, if there is a window.
    time_jumps: Option<TimeJumps>,
    /// Of the last record applied.
    position: Position,
    /// What it was told is undone, and what the records so far have said is.
    withheld: Vec<Undone>,
    undone: Vec<Undone>,
    /// The latest call so far of each source that is withheld.
    withheld_until: BTreeMap<String, Time>,
}

/// A source, and the positions at which its inserts count for nothing once the last of them has been reached. A stage
/// also has the time of its file's latest call.
pub type Undone = (Source, Range<Position>, Time);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    seconds: Option<u32>,
    stream_time: Time,
}

impl Window {
    /// The stream time at which a call stops counting: its caller's first turn that is at least a window later.
    pub(crate) fn end(self, src: VertexId, time: Time) -> u64 {
        let Some(seconds) = self.seconds.map(u64::from) else { return u64::MAX };
        let (step, earliest) = (seconds.div_ceil(7), u64::from(time) + seconds);
        earliest + (hash(src) % step + step - earliest % step) % step
    }

    /// Every end that a caller's calls can have and that may not have been reached.
    pub(crate) fn ends(self, src: VertexId) -> impl Iterator<Item = u64> {
        let (step, count) = self.seconds.map_or((0, 1), |seconds| (seconds.div_ceil(7), 8));
        (0..count).map(move |steps| self.end(src, self.stream_time.saturating_sub(step.saturating_mul(steps))))
    }

    pub(crate) fn has_reached(self, end: u64) -> bool {
        u64::from(self.stream_time) >= end
    }

    /// A call's time as a cluster gives it back: the start of its minute, or the earliest time that has the same end.
    pub(crate) fn rounded(self, src: VertexId, time: Time) -> Time {
        let Some(seconds) = self.seconds.map(u64::from) else { return time - time % 60 };
        (self.end(src, time) + 1).saturating_sub(seconds + seconds.div_ceil(7)) as Time
    }
}

impl Graph {
    /// An empty graph. Without a window, only an expiry removes an edge.
    pub fn new(window_seconds: Option<u32>) -> Self {
        Self {
            window: Window { seconds: window_seconds, stream_time: 0 },
            callers: Callers::new(),
            marks: BTreeMap::new(),
            notes: BTreeMap::new(),
            forgotten: BTreeMap::new(),
            forgets: Vec::new(),
            ids: Ids::default(),
            time_jumps: None,
            position: 0,
            withheld: Vec::new(),
            undone: Vec::new(),
            withheld_until: BTreeMap::new(),
        }
    }

    /// The same graph, which is to leave these inserts out. It is a cutoff's only once it has reached their undos.
    pub fn withholding(self, withheld: Vec<Undone>) -> Self {
        Self { withheld, ..self }
    }

    /// All that the records so far have undone, if it has applied any of that. The log must then be applied again, to a
    /// graph that is [withholding](Self::withholding) those.
    pub fn outdated_by(&self) -> Option<Vec<Undone>> {
        (self.undone.len() > self.withheld.len()).then(|| self.undone.clone())
    }

    /// Takes over the files within whose spans streams had skipped calls where the log was [skipped](Self::skip_to) to.
    pub fn note_relied_on<'a>(&mut self, files: impl Iterator<Item = &'a Source>) {
        self.ids.spans.relied_on.extend(files.cloned());
    }

    fn is_withheld(&self, source: &Source) -> bool {
        let is_undone =
            self.withheld.iter().any(|(file, positions, _)| file == source && positions.contains(&self.position));
        // Staged rows count once a replacement has ended their stage, until their file is undone.
        match source.as_str().strip_prefix("staged:").filter(|file| file.starts_with("import:")) {
            Some(staged) => !is_undone || self.withheld.iter().any(|(file, ..)| file.as_str() == staged),
            None => is_undone,
        }
    }

    fn note_withheld(&mut self, source: &Source, time: Option<Time>) {
        let latest = self.withheld_until.entry(source.as_str().into()).or_default();
        *latest = time.unwrap_or(0).max(*latest);
    }

    /// The latest call of what takes a file's place after this position. It is 0 if the file is just undone.
    fn latest_in_place_of(&self, file: &str, after: Position) -> Time {
        let undos =
            self.withheld.iter().filter(|(source, positions, _)| source.as_str() == file && positions.end > after);
        let Some(undo) = undos.map(|(_, positions, _)| positions.end).min() else { return Time::MAX };
        let stages = self.withheld.iter().filter(|(_, positions, _)| positions.end == undo);
        let latest = |(stage, _, time): &Undone| {
            Some(self.latest_in_place_of(stage.as_str().strip_prefix("staged:")?, undo).min(*time))
        };
        stages.filter_map(latest).max().unwrap_or(0)
    }

    /// Skips the log up to `position`, where stream time was `time` and these ids had been seen. The graph as of there
    /// must be given through [`Graph::change`].
    pub fn skip_to<'a>(
        &mut self,
        position: Position,
        time: Time,
        seen: impl IntoIterator<Item = (&'a Source, RangeInclusive<u64>)>,
    ) {
        self.position = position;
        self.advance(time);
        seen.into_iter().for_each(|(source, run)| self.ids.close(source, *run.start(), *run.end()));
    }

    /// Takes over the calls that waited where the log was [skipped](Self::skip_to) to, and the counts that judge them.
    pub fn note_time_jump_state(&mut self, state: Option<TimeJumpState>) {
        self.time_jumps = self.window.seconds.zip(state).map(|(window, state)| TimeJumps::resume(window, state));
    }

    /// Takes over the numbers that had been forgotten there. Their calls that still counted must have been given already.
    pub fn note_forgotten(&mut self, times: impl Iterator<Item = (VertexId, Time)>) {
        self.forgotten.extend(times);
    }

    /// Takes over a caller's activity as it was there.
    pub fn note_activity(&mut self, caller: VertexId, contents: ActivityContents) {
        self.callers.resume_activity(caller, contents);
    }

    /// Takes over the note of a mark as it was there.
    pub fn resume_note(&mut self, id: VertexId, note: MarkNote) {
        self.notes.insert(id, note);
    }

    /// Takes note of a handover in the part of the log that was [skipped](Self::skip_to).
    pub fn note_handover(&mut self, source: &Source, position: Position, token: &str, is_completed: bool) {
        self.ids.apply(position, &SourceChange::HandOver { source: source.clone(), token: token.into() });
        if is_completed {
            self.ids.apply(position, &SourceChange::ShutOut { source: source.clone(), handed_over: position });
        }
    }

    /// Takes note that a feed announced itself there, by closing this mark.
    pub fn note_feed(&mut self, mark: &Source) {
        self.ids.apply(self.position, &SourceChange::Close { source: mark.clone(), below: 0 });
    }

    /// Takes over when the imported files last changed there, and the sources of those that have a claim.
    pub fn note_claims<'a>(&mut self, (changed_at, claimed): (Position, impl Iterator<Item = &'a Source>)) {
        (self.ids.files_changed_at, self.ids.claimed_files) = (changed_at, claimed.cloned().collect());
    }

    /// Takes over the times of a file that was imported there.
    pub fn note_index(&mut self, source: &Source, index: tidewater_model::FileIndex) {
        self.ids.indexes.insert(source.clone(), index);
    }

    /// Takes over the sources of the files that were imported there, the spans that they hold, and the streamed times.
    pub fn note_spans<'a>(
        &mut self,
        files: impl Iterator<Item = &'a Source>,
        held: impl Iterator<Item = (&'a Source, [Time; 2])>,
        streamed: &[[Time; 2]],
    ) {
        let spans = &mut self.ids.spans;
        spans.files.extend(files.cloned());
        spans.held.extend(held.map(|(source, span)| (source.clone(), span)));
        streamed.iter().for_each(|span| spans.stream(*span));
    }

    /// Whether a record would have no effect if it came next: a handover or a feed has shut its writer out, an import has
    /// outdated it, or it meets a span.
    pub fn is_void(&self, Attributed { record, token, yields_to_feeds, .. }: &Attributed) -> bool {
        token.as_ref().is_some_and(|token| self.ids.is_shut_out(token, record))
            || (*yields_to_feeds && self.ids.meets_a_feed(record))
            || self.ids.is_outdated(record)
            || self.ids.meets_a_span(record)
    }

    /// [Applies](Self::apply) a record, unless it is [void](Self::is_void).
    pub fn apply_attributed(&mut self, attributed: &Attributed, chunk_rows: &Inserts) {
        if self.is_void(attributed) {
            self.position += 1;
        } else {
            self.apply_dated(&attributed.record, attributed.dating, chunk_rows);
        }
    }

    /// Applies the log's next record. `chunk_edges` is what a [`Record::Bulk`] names, and empty for other records.
    pub fn apply(&mut self, record: &Record, chunk_edges: &[Edge]) {
        self.apply_dated(record, None, &chunk_edges.to_vec().into());
    }

    fn apply_dated(&mut self, record: &Record, dating: Option<Dating>, chunk_rows: &Inserts) {
        self.position += 1;
        if let Some((window, Dating { sender, .. })) = self.window.seconds.zip(dating) {
            let (now, is_new) = (self.window.stream_time, self.time_jumps.is_none());
            self.time_jumps
                .get_or_insert_with(|| TimeJumps::new(window, now))
                .begin(sender, now, is_new, || self.ids.count());
        }
        match record {
            Record::Batch(batch) => {
                let mut skipped = Vec::new();
                for (position, update) in batch.updates.iter().enumerate() {
                    let fields = batch.fields.get(position);
                    let source = &batch.sources[usize::from(update.source)];
                    if !self.ids.is_new(source, update.seq) {
                        continue;
                    }
                    let is_withheld = matches!(update.change, Change::Insert(_)) && self.is_withheld(source);
                    if is_withheld {
                        self.note_withheld(source, update.change.call_time());
                    }
                    if !self.ids.supply(source, update, batch.imported) {
                        skipped.extend(update.change.call_time());
                    } else if !is_withheld && self.admit(update.change, fields, dating) {
                        match update.change {
                            Change::Insert(call) => self.insert(call, fields),
                            change if change.is_mark() => self.mark(change, batch.note.as_deref()),
                            change => self.change(change),
                        }
                    }
                }
                self.ids.spans.skip(&skipped);
                batch.closings.iter().for_each(|closing| self.ids.apply(self.position, closing));
            }
            Record::Bulk(chunk) => {
                assert_eq!(chunk.rows, chunk_rows.edges.len() as u64, "a chunk must be given its edges");
                let (mut new_rows, counts) = (0, !self.is_withheld(&chunk.source));
                for ((edge, fields), seq) in chunk_rows.iter().zip(chunk.seq..=u64::MAX) {
                    if self.ids.is_new(&chunk.source, seq) {
                        if counts {
                            self.insert(edge, fields);
                        }
                        new_rows += 1;
                    }
                }
                if !counts && new_rows > 0 {
                    self.note_withheld(&chunk.source, chunk.latest);
                }
                if let Some((_, times)) =
                    chunk.imported.filter(|_| new_rows > 0 && self.ids.spans.is_stream(&chunk.source))
                {
                    self.ids.spans.stream(times);
                }
                if let Some(time_jumps) = self.time_jumps.as_mut().filter(|_| dating.is_some() && counts) {
                    time_jumps.count_chunk(self.window.stream_time, new_rows, &chunk.slices);
                }
            }
            Record::Advance(time) => self.advance(*time),
            Record::Omitted(_) | Record::ConsistencyCheck | Record::Restored => {}
            Record::Source(change) => {
                for file in change.undone_sources() {
                    let latest = self.withheld_until.remove(file.source.as_str());
                    let staged = file.source.as_str().strip_prefix("staged:");
                    self.withheld_until.extend(staged.map(String::from).zip(latest));
                    let time = staged.map_or(0, |_| file.closed_below as Time);
                    self.undone.push((file.source, file.began..self.position, time));
                }
                self.ids.apply(self.position, change);
            }
        }
        let released = self.time_jumps.as_mut().map(|time_jumps| time_jumps.release(self.window.stream_time, dating));
        released.into_iter().flatten().for_each(|(call, fields)| self.insert(call, fields));
        self.finish_forgets(if let Record::Batch(batch) = record { batch.forgetting } else { None });
    }

    /// Drops the calls of the numbers that a record has forgotten. Without a rule it is an earlier release's, which dropped
    /// the step that has the time too, and remembered only the 100,000 numbers with the latest times.
    fn finish_forgets(&mut self, rule: Option<Forgetting>) {
        let forgets = std::mem::take(&mut self.forgets);
        if forgets.is_empty() {
            return;
        }
        let (now, step) = (self.window.stream_time, self.window.seconds.map_or(60, |seconds| seconds.div_ceil(7)));
        let whole_steps = |forget: &Forget| match rule {
            Some(_) if forget.before <= now => Forget { before: forget.before.saturating_sub(step - 1), ..*forget },
            _ => *forget,
        };
        self.callers.forget(&Vec::from_iter(forgets.iter().map(whole_steps)), self.window, rule.is_some());
        // A file that is replaced still dates them, but no later than its replacement would have.
        let files = self.withheld_until.iter().filter(|(source, _)| !source.starts_with("staged:"));
        let now =
            files.map(|(file, &time)| self.latest_in_place_of(file, self.position).min(time)).fold(now, Time::max);
        for Forget { id, mut before, keeps_later } in forgets {
            if rule == Some(Forgetting::ByCalls) && !keeps_later && now < before {
                before = now + 1;
            }
            self.forgotten.insert(id, before.max(self.forgotten.get(&id).copied().unwrap_or(0)));
        }
        if rule.is_some() {
            return;
        }
        let mut times = Vec::from_iter(self.forgotten.iter().map(|(&id, &before)| (before, id)));
        times.sort_unstable();
        times.iter().rev().skip(100_000).for_each(|(_, id)| _ = self.forgotten.remove(id));
    }

    /// Whether a new update applies at once. If not, it waits.
    fn admit(&mut self, change: Change, fields: Option<Fields>, dating: Option<Dating>) -> bool {
        let Some(time_jumps) = &mut self.time_jumps else { return true };
        match (change, dating) {
            (Change::Insert(call), Some(dating)) if call.src != call.dst => {
                return time_jumps.admit(call, fields, self.window.stream_time, dating);
            }
            (Change::Expire { src, dst }, _) => time_jumps.expire(src, dst),
            _ => {}
        }
        true
    }

    /// A mark that changes takes the note of its batch. So does one that is set again with a reason.
    fn mark(&mut self, change: Change, note: Option<&MarkNote>) {
        let id = change.ends().0;
        let before = self.marks.get(&id).copied();
        match change {
            Change::Forget(forget) => {
                self.forgets.push(forget);
                self.change(Change::Unflag(id));
            }
            change => self.change(change),
        }
        let after = self.marks.get(&id).copied();
        let is_refused = matches!(change, Change::MarkIf { expected, .. } if expected != before);
        if before != after || (!is_refused && note.is_some_and(|note| note.reason.is_some())) {
            self.notes.remove(&id);
            self.notes.extend(after.and(note).map(|note| (id, note.clone())));
        }
    }

    /// Applies a change that has no id.
    pub fn change(&mut self, change: Change) {
        match change {
            Change::Insert(edge) => self.insert(edge, None),
            Change::Expire { src, dst } => self.callers.edit(Edit::Expire { src, dst }, self.window),
            Change::Flag(id) => _ = self.marks.insert(id, Mark::Flagged),
            Change::Clear(id) => _ = self.marks.insert(id, Mark::Cleared),
            Change::Unflag(id) => _ = self.marks.remove(&id),
            Change::MarkIf { id, expected, .. } if self.marks.get(&id).copied() != expected => {}
            Change::MarkIf { id, mark: Some(mark), .. } => _ = self.marks.insert(id, mark),
            Change::MarkIf { id, mark: None, .. } => _ = self.marks.remove(&id),
            Change::Forget(_) => {
                self.mark(change, None);
                self.finish_forgets(None);
            }
        }
    }

    /// The greatest time of any insert or advance applied, or 0.
    pub fn stream_time(&self) -> Time {
        self.window.stream_time
    }

    /// The calls that are too far ahead of stream time to count yet.
    pub fn waiting(&self) -> &[(Edge, Option<Fields>)] {
        self.time_jumps.as_ref().map_or(&[], TimeJumps::waiting)
    }

    /// How many updates have been skipped, because their ids were seen before.
    pub fn repeats(&self) -> u64 {
        self.ids.repeats
    }

    /// The graph as it is now, laid out for programs to run on.
    pub fn snapshot(&self) -> Snapshot {
        let mut edges = self.callers.calls_at(self.window);
        edges.par_sort_unstable();
        edges.dedup_by(|calls, edge| {
            let is_same = (calls.src, calls.dst) == (edge.src, edge.dst);
            if is_same {
                (edge.weight, edge.time) = (edge.weight.saturating_add(calls.weight), edge.time.max(calls.time));
            }
            is_same
        });
        let activities = self.callers.activities_at(self.window);
        let standing = activities.iter().filter(|(_, activity)| !activity.forgotten.is_empty()).map(|(&id, _)| id);
        Snapshot::new(edges, &self.marks, standing)
            .with_notes(self.notes.clone())
            .with_activities(self.window.seconds, activities)
    }

    /// Applies an insert that has no id. Its fields count only if there is a window.
    pub fn insert(&mut self, call: Edge, fields: Option<Fields>) {
        if call.src != call.dst {
            self.advance(call.time);
            if [call.src, call.dst].iter().any(|id| self.forgotten.get(id).is_some_and(|&before| call.time < before)) {
                return;
            }
            self.callers.edit(Edit::Insert(call, fields.filter(|_| self.window.seconds.is_some())), self.window);
        }
    }

    /// Makes the same changes as `change` does by itself, on all cores. It must not take a snapshot meanwhile.
    pub fn on_all_cores<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        self.callers.set_deferring(true);
        let outcome = change(self);
        self.callers.set_deferring(false);
        outcome
    }

    fn advance(&mut self, time: Time) {
        self.window.stream_time = self.window.stream_time.max(time);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::{Batch, BulkChunk};

    use super::*;

    fn edge(src: VertexId, dst: VertexId, weight: u32, time: Time) -> Edge {
        Edge { src, dst, weight, time }
    }

    fn source() -> Source {
        Source::new("switch").unwrap()
    }

    fn send(graph: &mut Graph, seq: u64, change: Change) {
        graph.apply(&Record::Batch(Batch::numbered(source(), seq, [change])), &[]);
    }

    #[test]
    fn a_retried_insert_does_not_revive_an_expired_edge() {
        let mut graph = Graph::new(None);
        send(&mut graph, 7, Change::Insert(edge(5, 6, 1, 0)));
        send(&mut graph, 8, Change::Expire { src: 5, dst: 6 });
        send(&mut graph, 7, Change::Insert(edge(5, 6, 1, 0)));
        assert!(graph.snapshot().vertices().is_empty());
    }

    #[test]
    fn a_clearance_replaces_a_flag_and_is_remembered_without_making_a_vertex() {
        let mut graph = Graph::new(None);
        [Change::Flag(1), Change::Clear(1), Change::Clear(2), Change::Unflag(2)]
            .into_iter()
            .for_each(|it| graph.change(it));
        assert!(graph.snapshot().vertices().is_empty());
        graph.change(Change::Insert(edge(1, 2, 1, 0)));
        assert_eq!([graph.snapshot().flagged(), graph.snapshot().cleared()], [[false, false], [true, false]]);
    }

    #[test]
    fn weights_saturate_and_times_only_rise() {
        let mut graph = Graph::new(None);
        graph.change(Change::Insert(edge(0, u64::MAX, u32::MAX, 129)));
        graph.change(Change::Insert(edge(0, u64::MAX, 7, 3)));
        assert_eq!(graph.snapshot().edges(), [edge(0, u64::MAX, u32::MAX, 120)]);
    }

    #[test]
    fn each_call_counts_until_its_callers_first_turn_a_window_later() {
        // The step is 10 s, and the hash of 0 ends in 5.
        let mut graph = Graph::new(Some(70));
        for insert in [edge(0, 2, 1, 105), edge(0, 2, u32::MAX, 104), edge(0, 2, 4, 106), edge(9, 9, 1, 500)] {
            graph.change(Change::Insert(insert));
        }
        let mut at = |time| {
            graph.apply(&Record::Advance(time), &[]);
            graph.snapshot().edges().to_vec()
        };
        assert_eq!(at(174), [edge(0, 2, u32::MAX, 106)]);
        assert_eq!(at(175), [edge(0, 2, 4, 106)]);
        assert_eq!(at(184), [edge(0, 2, 4, 106)]);
        assert_eq!(at(185), []);
        graph.change(Change::Insert(edge(0, 2, 1, 115)));
        graph.change(Change::Insert(edge(0, 3, 1, 120)));
        assert_eq!(graph.snapshot().edges(), [edge(0, 3, 1, 116)], "a call may have ended before it arrives");
    }

    #[test]
    fn the_rows_of_a_chunk_have_the_ids_of_updates() {
        let mut graph = Graph::new(None);
        let edges = [edge(1, 2, 1, 0), edge(1, 2, 2, 0), edge(1, 2, 4, 0)];
        send(&mut graph, 4, Change::Insert(edges[1]));
        let chunk = Record::Bulk(BulkChunk::pack(source(), 3, &edges).0);
        graph.apply(&chunk, &edges);
        graph.apply(&chunk, &edges);
        send(&mut graph, 5, Change::Flag(8));
        send(&mut graph, 6, Change::Flag(9));
        assert_eq!(graph.snapshot().edges(), [edge(1, 2, 7, 0)]);
        assert_eq!(graph.snapshot().vertices(), [1, 2, 9]);
    }
}
