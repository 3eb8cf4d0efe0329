//! The rows that recent supersteps changed at one home, each as it was and as it became.
//!
//! A superstep only appends them to a buffer, while it has them in hand anyway. Looking for crossings of a threshold is
//! left to whoever asks. A row in which only ids changed cannot cross one, and most rows are such,
//! so they are left out.
//!
//! The history is published with its table, so it holds completed supersteps and nothing else.
//! It starts anew with each table, and forgets its oldest supersteps when it is full; an answer says what it covers.

use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use tidewater_model::{Rank, Superstep, VertexId};
use tidewater_programs::{Meaning, Row, Schema};

use super::{Layout, Stamp};
use crate::Limits;

/// What it takes to keep a superstep, besides its changes.
const ENTRY_BYTES: usize = 200;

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

/// A vertex's passing from one side of a threshold to the other. One that is not in the graph has a row of zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    /// The superstep in which it crossed.
    pub stamp: Stamp,
    /// The vertex.
    pub id: VertexId,
    /// Its row in the superstep before.
    pub before: Row,
    /// Its row in this one.
    pub after: Row,
}

/// Every crossing in a run of supersteps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossings {
    /// The run starts after this superstep. If that is later than was asked for, those between are not known.
    pub after: Superstep,
    /// It ends with this one.
    pub through: Superstep,
    /// By superstep.
    pub crossings: Vec<Crossing>,
}

#[derive(Clone)]
pub(crate) struct History {
    layout: Arc<Layout>,
    rank: Rank,
    /// Every change after this superstep is kept. `None` during a table's first, which has nothing to compare with.
    complete_after: Option<Superstep>,
    past: RedBlackTreeMapSync<Superstep, (Stamp, Changes)>,
    past_bytes: usize,
    present: Changes,
    present_bytes: usize,
}

/// For each program, a run of: an id, the packed row before, and the packed row after.
type Changes = Vec<Vec<u8>>;

impl History {
    pub(crate) fn new(layout: &Arc<Layout>, rank: Rank) -> Self {
        let (past, present) = (RedBlackTreeMapSync::new_sync(), vec![Vec::new(); layout.schemas.len()]);
        Self { layout: Arc::clone(layout), rank, complete_after: None, past, past_bytes: 0, present, present_bytes: 0 }
    }

    /// Second copies are left out: once a home is lost, so is its epoch.
    #[inline]
    pub(crate) fn note(&mut self, id: VertexId, program: usize, before: &[u8], after: &[u8]) {
        let has_room = self.complete_after.is_some() && self.present_bytes <= self.bytes_max();
        let is_homed = self.layout.epoch.homes().of(id) == self.rank;
        if has_room && is_homed && changes_level(&self.layout.schemas[program], before, after) {
            for part in [&id.to_le_bytes(), before, after] {
                self.present[program].extend_from_slice(part);
                self.present_bytes += part.len();
            }
        }
    }

    /// Ends a superstep. One that ran out of room is over the limit by itself, and so is forgotten at once.
    pub(crate) fn close(&mut self, stamp: Stamp) {
        self.complete_after.get_or_insert(stamp.superstep);
        if self.present_bytes > 0 {
            let changes = self.present.iter_mut().map(|run| Box::<[u8]>::from(std::mem::take(run)).into()).collect();
            self.past.insert_mut(stamp.superstep, (stamp, changes));
            self.past_bytes += ENTRY_BYTES + std::mem::take(&mut self.present_bytes);
        }
        while self.past_bytes > self.bytes_max()
            && let Some((&oldest, (_, changes))) = self.past.first()
        {
            self.past_bytes -= ENTRY_BYTES + changes.iter().map(Vec::len).sum::<usize>();
            self.past.remove_mut(&oldest);
            self.complete_after = Some(oldest);
        }
    }

    /// As much of the wanted run as is known, and as fits in about a page. `None` if there is no such column.
    pub(crate) fn crossings(&self, threshold: Threshold, after: Superstep, through: Superstep) -> Option<Crossings> {
        let Threshold { program, column, value } = threshold;
        let schema = self.layout.schemas.get(program)?;
        schema.columns.get(column).filter(|column| column.meaning != Meaning::Id)?;
        let (row_bytes, after) = (schema.row_bytes(), after.max(self.complete_after?));
        let mut found = Crossings { after, through: through.max(after), crossings: Vec::new() };
        for (&superstep, (stamp, changes)) in self.past.range((Excluded(after), Included(found.through))) {
            let items = changes[program].chunks(size_of::<VertexId>() + 2 * row_bytes);
            for (id, rows) in items.filter_map(<[u8]>::split_first_chunk) {
                let (before, after) = (schema.unpack(rows), schema.unpack(&rows[row_bytes..]));
                if (before[column] >= value) != (after[column] >= value) {
                    found.crossings.push(Crossing { stamp: *stamp, id: VertexId::from_le_bytes(*id), before, after });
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
        self.limits().history_bytes_max
    }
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
        let through = homes.iter().map(|home| home.through).min()?.max(after);
        let all = homes.into_iter().flat_map(|home| home.crossings);
        let mut crossings = Vec::from_iter(all.filter(|it| (after + 1..=through).contains(&it.stamp.superstep)));
        crossings.sort_unstable_by_key(|crossing| (crossing.stamp.superstep, crossing.id));
        Some(Self { after, through, crossings })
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
        let settings = Settings { limits, ..Settings::default() };
        let epoch = Arc::new(Epoch { settings, ..Epoch::on_machines(["m"]) });
        let columns = vec![Column::new("level", Meaning::Number, 1), Column::new("label", Meaning::Id, 1)];
        let schemas = vec![Schema { name: "levels".into(), rounds: 1, columns, group_columns: Vec::new() }];
        let mut history = History::new(&Arc::new(Layout { epoch, schemas }), 0);
        for (&count, superstep) in [7].iter().chain(risers).zip(1..) {
            (0..count).for_each(|id| history.note(id, 0, &[4, 0], &[5, 0]));
            (0..1000).for_each(|id| history.note(id, 0, &[5, 0], &[5, 1]));
            history.note(u64::MAX, 0, &[5, 0], &[6, 0]);
            history.close(Stamp { superstep, ..Stamp::default() });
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
    fn what_is_forgotten_or_never_fitted_is_left_out_of_the_run() {
        let limits = Limits { history_bytes_max: 1000, ..Limits::default() };
        assert_eq!(outline(&ask(&history(&[1, 2, 3, 4], limits), 0)), (1, 5, 10));
        assert_eq!(outline(&ask(&history(&[1, 2, 3, 4], limits), 3)), (3, 5, 7));
        assert_eq!(outline(&ask(&history(&[20, 20, 20, 20], limits), 1)), (3, 5, 40));
        assert_eq!(outline(&ask(&history(&[1, 1, 500, 1], limits), 1)), (4, 5, 1));
        assert_eq!(outline(&ask(&history(&[1, 1, 1, 1, 500], limits), 1)), (6, 6, 0));
    }

    #[test]
    fn a_merged_run_holds_only_supersteps_that_every_home_gave_whole() {
        let paged = ask(&history(&[1, 2, 3, 4], Limits { page_items_max: 5, ..Limits::default() }), 1);
        let forgetful = ask(&history(&[20, 20, 20, 20], Limits { history_bytes_max: 1000, ..Limits::default() }), 1);
        assert_eq!(outline(&paged), (1, 4, 6));
        assert_eq!(outline(&Crossings::merge(vec![paged, forgetful]).unwrap()), (3, 4, 23));
    }
}
