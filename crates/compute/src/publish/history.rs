//! The rows that recent supersteps changed at one home, each as it was and as it became.
//!
//! A superstep only appends them to a buffer, while it has them in hand anyway. Looking for crossings of a threshold is
//! left to whoever asks. A row in which only ids changed cannot cross one, and most rows are such,
//! so they are left out.
//!
//! The history is published with its table, so it holds completed supersteps and nothing else.
//! It starts anew with each table, and forgets its oldest supersteps when it is full; an answer says what it covers.
//! No answer spans a superstep that leapt, since another replica may have shown crossings within it.

mod terms;

use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use tidewater_model::hash::{checksum, mix_all};
use tidewater_model::{Rank, Superstep, VertexId};
use tidewater_programs::{Meaning, Schema};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::results::{Crossing, Crossings, HISTORY_MEETINGS, Layout, Stamp, Summary, Threshold};
use tidewater_protocol::settings::Limits;

use super::seal::ensure_whole;

/// What it takes to keep a superstep, besides its changes.
const ENTRY_BYTES: usize = 200;
/// For that it may grow to this many times its usual size.
const GROWTH_MAX: usize = 8;
/// Over a minute of the shortest supersteps, if every one of them leaps.
const LEAPS_MAX: usize = 8192;

#[derive(Clone)]
pub struct History {
    layout: Arc<Layout>,
    homes: Homes,
    rank: Rank,
    /// Every change after this superstep is kept. `None` during a table's first, which has nothing to compare with.
    complete_after: Option<Superstep>,
    /// Each with its [seal](seal_of).
    past: RedBlackTreeMapSync<Superstep, (Stamp, Changes, u64)>,
    past_bytes: usize,
    /// For each recent superstep that leapt, the superstep before it.
    leaps: RedBlackTreeMapSync<Superstep, Superstep>,
    /// The last superstep that was closed.
    last: Superstep,
    /// The supersteps of the last meetings, oldest first.
    meetings: [Superstep; HISTORY_MEETINGS],
    present: Changes,
    present_bytes: usize,
}

/// For each program, a run of: an id, the packed row before, and the packed row after.
type Changes = Vec<Vec<u8>>;

impl History {
    pub(crate) fn new(layout: &Arc<Layout>, rank: Rank) -> Self {
        Self {
            layout: Arc::clone(layout),
            homes: layout.epoch.homes(),
            rank,
            complete_after: None,
            past: RedBlackTreeMapSync::new_sync(),
            past_bytes: 0,
            leaps: RedBlackTreeMapSync::new_sync(),
            last: 0,
            meetings: [0; HISTORY_MEETINGS],
            present: vec![Vec::new(); layout.schemas.len()],
            present_bytes: 0,
        }
    }

    /// Second copies are left out: once a home is lost, so is its epoch.
    #[inline]
    pub(crate) fn note(&mut self, id: VertexId, program: usize, before: &[u8], after: &[u8]) {
        let has_room = self.complete_after.is_some() && self.present_bytes <= self.bytes_max();
        let is_homed = self.homes.of(id) == self.rank;
        if !has_room || !is_homed {
            return;
        }
        if changes_level(&self.layout.schemas[program], before, after) {
            for part in [&id.to_le_bytes(), before, after] {
                self.present[program].extend_from_slice(part);
                self.present_bytes += part.len();
            }
        }
    }

    /// Ends a superstep. One that ran out of room is over the limit by itself, and so is forgotten at once.
    pub(crate) fn close(&mut self, summary: &Summary) {
        let stamp = summary.stamp;
        if summary.is_meeting {
            self.meetings.rotate_left(1);
            self.meetings[HISTORY_MEETINGS - 1] = stamp.superstep;
        }
        self.complete_after.get_or_insert(stamp.superstep);
        let previous = std::mem::replace(&mut self.last, stamp.superstep);
        if summary.is_leap {
            self.note_leap(stamp.superstep, previous);
        }
        if self.present_bytes > 0 {
            let runs = self.present.iter_mut().map(|run| Box::<[u8]>::from(std::mem::take(run)).into());
            let changes: Changes = runs.collect();
            let seal = seal_of(stamp.superstep, &stamp, &changes);
            self.past.insert_mut(stamp.superstep, (stamp, changes, seal));
            self.past_bytes += ENTRY_BYTES + std::mem::take(&mut self.present_bytes);
        }
        while self.past_bytes > self.limits().history_bytes_max
            && let Some((&oldest, (_, changes, _))) = self.past.first()
            && (oldest <= self.meetings[0] || self.past_bytes > self.bytes_max())
        {
            self.past_bytes -= ENTRY_BYTES + changes.iter().map(Vec::len).sum::<usize>();
            self.past.remove_mut(&oldest);
            self.complete_after = self.complete_after.max(Some(oldest));
        }
    }

    fn note_leap(&mut self, superstep: Superstep, previous: Superstep) {
        self.leaps.insert_mut(superstep, previous);
        if self.leaps.size() > LEAPS_MAX
            && let Some((&oldest, _)) = self.leaps.first()
        {
            self.leaps.remove_mut(&oldest);
            self.complete_after = self.complete_after.max(Some(oldest));
        }
    }

    /// The first part of a run that has no leap in it, as its `after` and its `through`.
    fn without_leaps(&self, mut after: Superstep, through: Superstep) -> (Superstep, Superstep) {
        for (&leap, &previous) in self.leaps.range((Excluded(after), Included(through.max(after)))) {
            if previous > after {
                return (after, previous);
            }
            after = leap;
        }
        (after, through.max(after))
    }

    /// As much of the wanted run as is known, and as fits in about a page. `None` if there is no such column.
    pub fn crossings(&self, threshold: Threshold, after: Superstep, through: Superstep) -> Option<Crossings> {
        let Threshold { program, column, value } = threshold;
        let schema = self.layout.schemas.get(program)?;
        schema.columns.get(column).filter(|column| column.meaning != Meaning::Id)?;
        let row_bytes = schema.row_bytes();
        let (after, through) = self.without_leaps(after.max(self.complete_after?), through);
        let mut found = Crossings { after, through, crossings: Vec::new() };
        for (&superstep, (stamp, changes, seal)) in self.past.range((Excluded(after), Included(found.through))) {
            ensure_whole(seal_of(superstep, stamp, changes) == *seal);
            let items = changes[program].chunks(size_of::<VertexId>() + 2 * row_bytes);
            for (id, rows) in items.filter_map(<[u8]>::split_first_chunk) {
                let (before, after) = (schema.unpack(rows)[column], schema.unpack(&rows[row_bytes..]));
                if (before >= value) != (after[column] >= value) {
                    let (id, has_converged) = (VertexId::from_le_bytes(*id), stamp.has_converged(program));
                    found.crossings.push(Crossing { stamp: *stamp, id, before, after, has_converged });
                }
            }
            if found.crossings.len() * self.layout.epoch.members.len() >= self.limits().page_items_max {
                found.through = superstep;
                break;
            }
        }
        Some(found)
    }

    fn limits(&self) -> &Limits {
        &self.layout.epoch.settings.limits
    }

    fn bytes_max(&self) -> usize {
        self.limits().history_bytes_max * if self.layout.epoch.replicas > 1 { GROWTH_MAX } else { 1 }
    }
}

/// Of the changes that are kept under a superstep's number.
fn seal_of(number: Superstep, stamp: &Stamp, changes: &Changes) -> u64 {
    let seed = mix_all([number, stamp.superstep, stamp.cutoff, stamp.vertices, stamp.unconverged.0]);
    changes.iter().fold(seed, |seed, run| checksum(seed, run))
}

/// Whether two packed rows differ in more than ids.
#[inline]
fn changes_level(schema: &Schema, before: &[u8], after: &[u8]) -> bool {
    let mut end = 0;
    schema.columns.iter().any(|column| {
        let start = end;
        end += column.bytes;
        column.meaning != Meaning::Id && before[start..end].iter().ne(&after[start..end])
    })
}

#[cfg(test)]
mod tests {
    use tidewater_programs::Column;
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::settings::Settings;

    use super::*;

    /// In superstep 1 the table is made.
    /// In each later one, so many vertices rise, and many more change only their label.
    fn history(risers: &[u64], limits: Limits) -> History {
        history_among(1, risers, &[], limits)
    }

    /// With several replicas, every superstep is a meeting.
    fn history_among(replicas: usize, risers: &[u64], leaps: &[Superstep], limits: Limits) -> History {
        let settings = Settings { limits, ..Settings::default() };
        let epoch = Arc::new(Epoch { settings, replicas, ..Epoch::on_machines(["m"]) });
        let columns = vec![Column::new("level", Meaning::Number, 1), Column::new("label", Meaning::Id, 1)];
        let schemas = vec![Schema { name: "levels".into(), rounds: 1, columns, group_columns: Vec::new() }];
        let mut history = History::new(&Arc::new(Layout { epoch, schemas }), 0);
        for (&count, superstep) in [7].iter().chain(risers).zip(1..) {
            (0..count).for_each(|id| history.note(id, 0, &[4, 0], &[5, 0]));
            (0..1000).for_each(|id| history.note(id, 0, &[5, 0], &[5, 1]));
            history.note(u64::MAX, 0, &[5, 0], &[6, 0]);
            let stamp = Stamp { superstep, cutoff: superstep, ..Stamp::default() };
            let is_leap = leaps.contains(&superstep);
            history.close(&Summary { stamp, is_meeting: replicas > 1, is_leap, ..Summary::default() });
        }
        history
    }

    fn ask(history: &History, after: Superstep) -> Crossings {
        history.crossings(Threshold { program: 0, column: 0, value: 5 }, after, 5).unwrap()
    }

    fn outline(found: &Crossings) -> (Superstep, Superstep, usize) {
        (found.after, found.through, found.crossings.len())
    }

    #[test]
    #[should_panic = "has changed in memory"]
    fn a_change_that_is_spoilt_in_memory_neither_raises_an_alert_nor_hides_one() {
        let mut history = history(&[1], Limits::default());
        history.past.get_mut(&2).unwrap().1[0][size_of::<VertexId>()] ^= 1;
        ask(&history, 0);
    }

    #[test]
    fn what_is_forgotten_or_never_fitted_is_left_out_of_the_run() {
        let limits = Limits { history_bytes_max: 1000, ..Limits::default() };
        assert_eq!(outline(&ask(&history(&[1, 2, 3, 4], limits), 0)), (1, 5, 10));
        assert_eq!(outline(&ask(&history(&[1, 2, 3, 4], limits), 3)), (3, 5, 7));
        assert_eq!(outline(&ask(&history(&[20, 20, 20, 20], limits), 1)), (3, 5, 40));
        assert_eq!(outline(&ask(&history(&[1, 1, 500, 1], limits), 1)), (4, 5, 1));
        assert_eq!(outline(&ask(&history(&[1, 1, 1, 1, 500], limits), 1)), (6, 6, 0));
    }

    #[test]
    fn among_replicas_it_grows_to_reach_back_over_the_last_meetings_but_only_so_far() {
        let limits = Limits { history_bytes_max: 1000, ..Limits::default() };
        let found = ask(&history_among(2, &[100, 100, 100, 100], &[], limits), 1);
        assert_eq!(outline(&found), (3, 5, 200));
        assert_eq!(outline(&ask(&history_among(2, &[400, 400, 400, 400], &[], limits), 1)), (4, 5, 400));
    }

    #[test]
    fn a_run_ends_before_a_leap_or_begins_after_it() {
        let history = history_among(2, &[1, 2, 3, 4], &[3, 4], Limits::default());
        assert_eq!(
            [1, 2, 3, 4].map(|after| outline(&ask(&history, after))),
            [(1, 2, 1), (4, 5, 4), (4, 5, 4), (4, 5, 4)]
        );
    }

    #[test]
    fn a_run_that_starts_beyond_another_homes_page_is_a_gap() {
        let first = ask(&history(&[1, 2, 3, 4], Limits { page_items_max: 1, ..Limits::default() }), 1);
        assert_eq!(outline(&first), (1, 2, 1));
        assert_eq!(Crossings::merge(vec![first, Crossings::gap(4)]), Some(Crossings::gap(4)));
    }

    #[test]
    fn a_merged_run_holds_only_supersteps_that_every_home_gave_whole() {
        let paged = ask(&history(&[1, 2, 3, 4], Limits { page_items_max: 5, ..Limits::default() }), 1);
        let forgetful = ask(&history(&[20, 20, 20, 20], Limits { history_bytes_max: 1000, ..Limits::default() }), 1);
        assert_eq!(outline(&paged), (1, 4, 6));
        assert_eq!(outline(&Crossings::merge(vec![paged, forgetful]).unwrap()), (3, 4, 23));
    }
}
