//! The rows that recent supersteps changed at one home, each as it was and as it became.
//!
//! A superstep only appends them to a buffer, while it has them in hand anyway. Looking for crossings of a threshold is
//! left to whoever asks. A row in which only ids changed cannot cross one, and most rows are such,
//! so they are left out, or with several replicas left to `relabellings.rs`.
//!
//! The history is published with its table, so it holds completed supersteps and nothing else.
//! It starts anew with each table, and forgets its oldest supersteps when it is full; an answer says what it covers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use tidewater_model::hash::{checksum, mix_all};
use tidewater_model::{Rank, Superstep, VertexId};
use tidewater_programs::{Meaning, Row, Schema};

use super::relabellings::Relabellings;
use super::seal::ensure_whole;
use super::{Layout, Stamp};
use crate::Limits;

/// What it takes to keep a superstep, besides its changes.
pub(super) const ENTRY_BYTES: usize = 200;
/// With several replicas a history reaches back over this many meetings, so that a feed can change replica.
pub(crate) const HISTORY_MEETINGS: usize = 3;
/// For that it may grow to this many times its usual size.
const GROWTH_MAX: usize = 8;
/// About a minute of the shortest supersteps.
const ENDS_MAX: usize = 8192;

/// A level in one column of a program's results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Threshold {
    /// The program's number.
    pub program: usize,
    /// The column's position. It must not hold ids.
    pub column: usize,
    /// The lowest value that counts as above it.
    pub value: u64,
}

/// A vertex's passing from one side of a threshold to the other. One that is not in the graph has the
/// [vacant row](Schema::vacant_row).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    /// The superstep in which it crossed.
    pub stamp: Stamp,
    /// The vertex.
    pub id: VertexId,
    /// The watched column's value in the superstep before.
    pub before: u64,
    /// Its row in this one.
    pub after: Row,
    /// False if the program reached its limit on rounds in this one.
    pub has_converged: bool,
}

/// Every crossing in a run of supersteps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossings {
    /// The run starts after this superstep. If that is later than was asked for, those between are not known.
    pub after: Superstep,
    /// It ends with this one.
    pub through: Superstep,
    /// With several replicas, the first superstep of each cutoff that the run passes through, as far back as is known.
    pub ends: Vec<Stamp>,
    /// By superstep.
    pub crossings: Vec<Crossing>,
}

#[derive(Clone)]
pub(crate) struct History {
    layout: Arc<Layout>,
    rank: Rank,
    /// Every change after this superstep is kept. `None` during a table's first, which has nothing to compare with.
    complete_after: Option<Superstep>,
    /// Each with its [seal](seal_of).
    past: RedBlackTreeMapSync<Superstep, (Stamp, Changes, u64)>,
    past_bytes: usize,
    /// The first superstep of each recent cutoff. Every home has the same, so only the first keeps them.
    ends: RedBlackTreeMapSync<Superstep, Stamp>,
    /// The supersteps of the last meetings, oldest first.
    meetings: [Superstep; HISTORY_MEETINGS],
    present: Changes,
    present_bytes: usize,
    relabellings: Relabellings,
}

/// For each program, a run of: an id, the packed row before, and the packed row after.
type Changes = Vec<Vec<u8>>;

impl History {
    pub(crate) fn new(layout: &Arc<Layout>, rank: Rank) -> Self {
        Self {
            layout: Arc::clone(layout),
            rank,
            complete_after: None,
            past: RedBlackTreeMapSync::new_sync(),
            past_bytes: 0,
            ends: RedBlackTreeMapSync::new_sync(),
            meetings: [0; HISTORY_MEETINGS],
            present: vec![Vec::new(); layout.schemas.len()],
            present_bytes: 0,
            relabellings: Relabellings::new(layout.schemas.len(), layout.epoch.settings.limits.history_bytes_max),
        }
    }

    /// Second copies are left out: once a home is lost, so is its epoch.
    #[inline]
    pub(crate) fn note(&mut self, id: VertexId, program: usize, before: &[u8], after: &[u8]) {
        let has_room = self.complete_after.is_some() && self.present_bytes <= self.bytes_max();
        let is_homed = self.layout.epoch.homes().of(id) == self.rank;
        if !has_room || !is_homed {
            return;
        }
        if changes_level(&self.layout.schemas[program], before, after) {
            for part in [&id.to_le_bytes(), before, after] {
                self.present[program].extend_from_slice(part);
                self.present_bytes += part.len();
            }
        } else if self.layout.epoch.replicas > 1 && before != after {
            self.relabellings.note(id, program, before);
        }
    }

    /// Ends a superstep. One that ran out of room is over the limit by itself, and so is forgotten at once.
    pub(crate) fn close(&mut self, stamp: Stamp, is_meeting: bool) {
        if is_meeting {
            self.meetings.rotate_left(1);
            self.meetings[HISTORY_MEETINGS - 1] = stamp.superstep;
        }
        self.complete_after.get_or_insert(stamp.superstep);
        self.note_end(stamp);
        self.relabellings.close(stamp.superstep);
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
            self.complete_after = Some(oldest);
        }
    }

    fn note_end(&mut self, stamp: Stamp) {
        let is_new = self.ends.last().is_none_or(|(_, last)| last.cutoff < stamp.cutoff);
        if is_new && self.rank == 0 && self.layout.epoch.replicas > 1 {
            self.ends.insert_mut(stamp.superstep, stamp);
        }
        if self.ends.size() > ENDS_MAX
            && let Some((&oldest, _)) = self.ends.first()
        {
            self.ends.remove_mut(&oldest);
        }
    }

    /// As much of the wanted run as is known, and as fits in about a page. `None` if there is no such column.
    pub(crate) fn crossings(&self, threshold: Threshold, after: Superstep, through: Superstep) -> Option<Crossings> {
        let Threshold { program, column, value } = threshold;
        let schema = self.layout.schemas.get(program)?;
        schema.columns.get(column).filter(|column| column.meaning != Meaning::Id)?;
        let (row_bytes, after) = (schema.row_bytes(), after.max(self.complete_after?));
        let mut found = Crossings { after, through: through.max(after), ..Crossings::gap(after) };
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
        let first = self.ends.range(..=after).next_back().map_or(after, |(&superstep, _)| superstep);
        found.ends = self.ends.range(first..=found.through).map(|(_, &end)| end).collect();
        Some(found)
    }

    /// Each row as its superstep had it: as the next change found it, or else as it is at `present`. `None` unless every
    /// change since then is known, which takes several replicas.
    pub(super) fn past_rows(
        &self,
        program: usize,
        wanted: &[(Superstep, VertexId)],
        present: impl Fn(VertexId) -> Row,
    ) -> Option<Vec<Row>> {
        let (schema, after) = (self.layout.schemas.get(program)?, wanted.iter().map(|it| it.0).min()?);
        if self.layout.epoch.replicas == 1 || after < self.complete_after? {
            return None;
        }
        let changes = self.past.range((Excluded(after), Unbounded)).map(|(&superstep, (stamp, changes, seal))| {
            ensure_whole(seal_of(superstep, stamp, changes) == *seal);
            (superstep, &changes[program][..], 2)
        });
        let relabellings = self.relabellings.after(after, program)?.map(|(superstep, run)| (superstep, run, 1));
        let (ids, mut rows_before) = (BTreeSet::from_iter(wanted.iter().map(|it| it.1)), BTreeMap::new());
        for (superstep, run, rows_each) in changes.chain(relabellings) {
            let items = run.chunks(size_of::<VertexId>() + rows_each * schema.row_bytes());
            for (id, rows) in items.filter_map(<[u8]>::split_first_chunk) {
                if let Some(&id) = ids.get(&VertexId::from_le_bytes(*id)) {
                    rows_before.entry((id, superstep)).or_insert_with(|| schema.unpack(rows));
                }
            }
        }
        let row = |&(superstep, id): &(Superstep, VertexId)| {
            let mut later = rows_before.range((Excluded((id, superstep)), Included((id, Superstep::MAX))));
            later.next().map_or_else(|| present(id), |(_, &row)| row)
        };
        Some(wanted.iter().map(row).collect())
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

impl Crossings {
    /// The run that every home's answer covers.
    pub(crate) fn merge(homes: Vec<Self>) -> Option<Self> {
        let after = homes.iter().map(|home| home.after).max()?;
        let through = homes.iter().map(|home| home.through).min()?;
        if through < after {
            // The first home's last cutoff may be an earlier one than that of `after`, and must not pass for it.
            return Some(Self::gap(after));
        }
        let mut run = Self { through, ..Self::gap(after) };
        run.crossings.reserve_exact(homes.iter().map(|home| home.crossings.len()).sum());
        for home in homes {
            run.ends.extend(home.ends);
            run.crossings.extend(home.crossings.into_iter().filter(|it| it.stamp.superstep > after));
        }
        run.ends.drain(..run.ends.partition_point(|end| end.superstep <= after).saturating_sub(1));
        run.crossings.sort_unstable_by_key(|crossing| (crossing.stamp.superstep, crossing.id));
        Some(run.until(through))
    }

    /// An empty run, before which nothing is known.
    pub(crate) fn gap(through: Superstep) -> Self {
        Self { after: through, through, ends: Vec::new(), crossings: Vec::new() }
    }

    /// The part up to this superstep.
    pub(crate) fn until(mut self, through: Superstep) -> Self {
        self.ends.retain(|end| end.superstep <= through);
        self.crossings.retain(|crossing| crossing.stamp.superstep <= through);
        Self { through, ..self }
    }

    /// Adds the next page. If something between them has been forgotten meanwhile, only that page is left.
    pub(crate) fn append(&mut self, page: Self) {
        if page.after > self.through {
            *self = page;
        } else {
            self.ends.extend(page.ends.into_iter().filter(|end| end.superstep > self.through));
            self.crossings.extend(page.crossings);
            self.through = page.through;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_programs::Column;

    use super::*;
    use crate::{Epoch, Settings};

    /// In superstep 1 the table is made.
    /// In each later one, so many vertices rise, and many more change only their label.
    fn history(risers: &[u64], limits: Limits) -> History {
        history_among(1, risers, limits)
    }

    /// With several replicas, every superstep is a meeting.
    fn history_among(replicas: usize, risers: &[u64], limits: Limits) -> History {
        let settings = Settings { limits, ..Settings::default() };
        let epoch = Arc::new(Epoch { settings, replicas, ..Epoch::on_machines(["m"]) });
        let columns = vec![Column::new("level", Meaning::Number, 1), Column::new("label", Meaning::Id, 1)];
        let schemas = vec![Schema { name: "levels".into(), rounds: 1, columns, group_columns: Vec::new() }];
        let mut history = History::new(&Arc::new(Layout { epoch, schemas }), 0);
        for (&count, superstep) in [7].iter().chain(risers).zip(1..) {
            (0..count).for_each(|id| history.note(id, 0, &[4, 0], &[5, 0]));
            (0..1000).for_each(|id| history.note(id, 0, &[5, 0], &[5, 1]));
            history.note(u64::MAX, 0, &[5, 0], &[6, 0]);
            history.close(Stamp { superstep, cutoff: superstep, ..Stamp::default() }, replicas > 1);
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
        let found = ask(&history_among(2, &[100, 100, 100, 100], limits), 1);
        assert_eq!(outline(&found), (3, 5, 200));
        assert_eq!(Vec::from_iter(found.ends.iter().map(|end| end.cutoff)), [3, 4, 5]);
        assert_eq!(outline(&ask(&history_among(2, &[400, 400, 400, 400], limits), 1)), (4, 5, 400));
    }

    #[test]
    fn a_past_row_has_the_ids_that_it_had_then_or_is_not_given() {
        let past = |bytes_max, wanted: &[_]| {
            let history = history_among(2, &[0, 1], Limits { history_bytes_max: bytes_max, ..Limits::default() });
            let rows = history.past_rows(0, wanted, |_| tidewater_programs::row([7, 7]))?;
            Some(Vec::from_iter(rows.iter().map(|row| (row[0], row[1]))))
        };
        assert_eq!(past(1 << 20, &[(1, 0), (2, 0), (2, 9), (3, 9)]), Some(vec![(5, 0), (4, 0), (5, 0), (7, 7)]));
        assert_eq!(past(1 << 20, &[(0, 9)]), None);
        assert_eq!([1, 2].map(|superstep| past(15_000, &[(superstep, 9)])), [None, Some(vec![(5, 0)])]);
    }

    #[test]
    fn a_run_that_starts_beyond_the_first_homes_page_claims_none_of_its_cutoffs() {
        let first = ask(&history_among(2, &[1, 2, 3, 4], Limits { page_items_max: 1, ..Limits::default() }), 1);
        assert_eq!((first.through, first.ends.len()), (2, 2));
        // Another home has started its history anew, so crossings since those cutoffs are not known.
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
