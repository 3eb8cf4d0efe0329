//! Stream time as the log has it, and the forgotten numbers, whose dates may follow from it.
//!
//! Whatever depends on stream time is worked out here, at a record's own position. Files' calls are kept apart from the
//! others, so that after an undo all is as if the file had never come. The leader gets there by replaying the log, and a
//! gateway, which cannot, by [dating the forgets again](Timeline::date_again).

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{Forget, Forgetting, Forgotten, KnownFile, Position, Source, Time, VertexId};

/// Earlier releases remembered only so many numbers, and their records keep that meaning.
const RELEASED_NUMBERS_MAX: usize = 100_000;

/// How far calls have come, by who has brought them, and the numbers whose earlier calls are ignored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// The latest time of all that no undo can take back: streams' calls, and advances.
    streamed: Option<Time>,
    /// The time of each file's latest call, from each of these positions on. Only a forget asks for an earlier one, so
    /// there is one between any two forgets.
    files: BTreeMap<Source, Vec<(Position, Time)>>,
    /// The greatest of those.
    imported: Option<Time>,
    /// The position of the last provisional forget.
    last_provisional: Position,
    /// These two are copied on write.
    provisional: Arc<BTreeMap<VertexId, Provisional>>,
    /// From the first forget on. A checkpoint has it where earlier releases' have.
    #[serde(skip)]
    forgotten: Option<Arc<Forgotten>>,
}

/// A forget that has its date from a file's call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Provisional {
    position: Position,
    /// The number's date if no file had ever come,
    earliest: Time,
    /// and the clock's, which it never passes.
    latest: Time,
}

impl Timeline {
    /// For a checkpoint that has none, from its stream time, its files' latest calls and its streams'.
    pub(super) fn presumed(time: Time, files: impl Iterator<Item = (Source, Time)>, streamed: Option<Time>) -> Self {
        let mut timeline = Self::default();
        files.for_each(|(file, latest)| timeline.note_call(0, Some(file), latest.min(time)));
        let has_other_cause = time > timeline.imported.unwrap_or(0);
        timeline.streamed = if has_other_cause { Some(time) } else { streamed.map(|latest| latest.min(time)) };
        timeline
    }

    /// The latest time of any call that counts, or of an advance. `None` if there is neither.
    pub fn latest(&self) -> Option<Time> {
        self.streamed.max(self.imported)
    }

    /// The same, or 0.
    pub fn stream_time(&self) -> Time {
        self.latest().unwrap_or(0)
    }

    /// The time below which no undo can take it.
    pub fn lasting_time(&self) -> Time {
        self.streamed.unwrap_or(0)
    }

    /// The numbers whose late calls are ignored, if any has ever been forgotten.
    pub fn forgotten(&self) -> Option<&Arc<Forgotten>> {
        self.forgotten.as_ref()
    }

    pub(super) fn with_forgotten(self, forgotten: Option<Arc<Forgotten>>) -> Self {
        Self { forgotten, ..self }
    }

    /// Takes note of a logged move of stream time.
    pub fn advance(&mut self, time: Time) {
        self.streamed = self.streamed.max(Some(time).filter(|&time| time > 0));
    }

    /// Takes back the time of calls that an earlier release has left waiting beyond this stream time.
    pub fn hold_at(&mut self, stream_time: Time) {
        self.streamed = self.streamed.min(Some(stream_time));
    }

    /// Takes note of the latest of some new calls, which this file has brought, or else a stream.
    pub(super) fn note_call(&mut self, position: Position, file: Option<Source>, time: Time) {
        let Some(file) = file else { return self.streamed = self.streamed.max(Some(time)) };
        self.imported = self.imported.max(Some(time).filter(|_| KnownFile::staged_under(&file).is_none()));
        let steps = self.files.entry(file).or_default();
        match steps.last_mut() {
            Some((_, latest)) if *latest >= time => {}
            Some((since, latest)) if *since > self.last_provisional => *latest = time,
            _ => steps.push((position, time)),
        }
    }

    /// Takes in the new forgets of the batch at this position, as they were logged.
    pub fn forget(&mut self, position: Position, forgets: &[Forget], rule: Option<Forgetting>, stream_time: Time) {
        if forgets.is_empty() {
            return;
        }
        let (lasting_time, forgotten) = (self.lasting_time(), Arc::make_mut(self.forgotten.get_or_insert_default()));
        for &forget @ Forget { id, before: latest, .. } in forgets {
            let (dated, lasting) = (forget.dated(rule, stream_time), forget.dated(rule, lasting_time).before);
            let earlier = self.provisional.get(&id).copied();
            let earliest = earlier.map_or(forgotten.time_of(id), |it| it.earliest).max(lasting);
            let own = (dated.before > lasting).then_some(Provisional { position, earliest, latest });
            if let Some(provisional) = own.or(earlier) {
                Arc::make_mut(&mut self.provisional).insert(id, Provisional { earliest, ..provisional });
                self.last_provisional = position;
            }
            forgotten.add(&[dated]);
        }
        if rule.is_none() {
            forgotten.truncate(RELEASED_NUMBERS_MAX);
        }
    }

    pub(super) fn undo(&mut self, file: &Source) {
        self.files.remove(file);
        self.imported = self.counted_steps().map(|step| step.1).max();
    }

    /// Has the calls that were staged for a file count, from the positions at which they were logged.
    pub(super) fn end_stage(&mut self, file: &Source) {
        let steps = KnownFile::stage_of(file).and_then(|stage| self.files.remove(&stage));
        self.files.extend(steps.map(|steps| (file.clone(), steps)));
        self.imported = self.counted_steps().map(|step| step.1).max();
    }

    /// The time of a file's latest call, or 0.
    pub fn latest_of(&self, file: &Source) -> Time {
        self.steps_of(file).map(|step| step.1).max().unwrap_or(0)
    }

    pub(super) fn steps_of(&self, file: &Source) -> impl Iterator<Item = (Position, Time)> {
        self.files.get(file).into_iter().flatten().copied()
    }

    /// Has a file date the forgets that those which it replaces have dated, but no later than its own latest call.
    pub(super) fn inherit(&mut self, file: &Source, replaced: &[(Position, Time)]) {
        let own = self.latest_of(file);
        let Some(steps) = self.files.get_mut(file) else { return };
        steps.extend(replaced.iter().map(|&(position, time)| (position, time.min(own))));
        accumulate(steps);
    }

    fn counted_steps(&self) -> impl Iterator<Item = (Position, Time)> {
        let counted = self.files.iter().filter(|(source, _)| KnownFile::staged_under(source).is_none());
        counted.flat_map(|(_, steps)| steps).copied()
    }

    /// Gives each forget the date that it would have had without the files that have been undone.
    pub(super) fn date_again(&mut self) {
        let mut steps = Vec::from_iter(self.counted_steps());
        let Some(forgotten) = self.forgotten.as_mut().filter(|_| !self.provisional.is_empty()) else { return };
        accumulate(&mut steps);
        let forgotten = Arc::make_mut(forgotten);
        for (&id, &Provisional { position, earliest, latest }) in self.provisional.iter() {
            let imported = steps[..steps.partition_point(|step| step.0 < position)].last().map_or(0, |step| step.1);
            let dated = Forget { before: latest, ..Forget::all(id) }.dated(Some(Forgetting::ByCalls), imported);
            forgotten.set(id, dated.before.max(earliest));
        }
    }

    /// Lets go of the numbers whose times have left the window, which ignores such calls by itself.
    pub fn expire(&mut self, latest_expired: Time) {
        let Some(forgotten) = self.forgotten.as_mut().map(Arc::make_mut) else { return };
        forgotten.expire(latest_expired);
        Arc::make_mut(&mut self.provisional).retain(|&id, _| forgotten.time_of(id) > 0);
    }
}

/// Puts steps in order, each with the latest time so far.
fn accumulate(steps: &mut [(Position, Time)]) {
    steps.sort_unstable();
    (1..steps.len()).for_each(|at| steps[at].1 = steps[at].1.max(steps[at - 1].1));
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;

    #[derive(Clone, Copy)]
    enum Event {
        Call { file: Option<u64>, time: Time },
        Forget(Forget, Forgetting),
        Undo(u64),
    }

    fn play(events: impl Iterator<Item = (Position, Event)>) -> (Option<Time>, Vec<(VertexId, Time)>) {
        let (mut timeline, source) = (Timeline::default(), |file: u64| Source::new(file.to_string()).unwrap());
        for (position, event) in events {
            match event {
                Event::Call { file, time } => timeline.note_call(position, file.map(source), time),
                Event::Forget(forget, rule) => timeline.forget(position, &[forget], Some(rule), timeline.stream_time()),
                Event::Undo(file) => {
                    timeline.undo(&source(file));
                    timeline.date_again();
                }
            }
        }
        (timeline.latest(), timeline.forgotten().map_or(Vec::new(), |it| it.iter().collect()))
    }

    #[test]
    fn any_history_with_undone_files_is_that_history_without_them() {
        for seed in 0..3_000 {
            let mut draws = (0..).map(|number| mix(seed * 1_000 + number));
            let mut draw = |below: u64| draws.next().unwrap() % below;
            let history = Vec::from_iter((1..=seed % 30).map(|position| {
                let (time, id) = (draw(100) as Time, draw(3));
                let whole = Forget { before: 60 + position as Time, ..Forget::all(id) };
                let event = match draw(10) {
                    0 => Event::Call { file: None, time: time / 2 },
                    1..=4 => Event::Call { file: Some(id), time },
                    5 => Event::Forget(Forget::before(id, time / 2), Forgetting::ByClock),
                    6 | 7 => Event::Forget(whole, Forgetting::ByCalls),
                    _ => Event::Undo(id),
                };
                (position, event)
            }));
            let is_undone =
                |file, at| history.iter().any(|it| it.0 > at && matches!(it.1, Event::Undo(it) if it == file));
            let without = history.iter().copied().filter(|&(at, event)| match event {
                Event::Call { file, .. } => !file.is_some_and(|file| is_undone(file, at)),
                event => !matches!(event, Event::Undo(_)),
            });
            assert_eq!(play(history.iter().copied()), play(without), "seed {seed}");
        }
    }
}
