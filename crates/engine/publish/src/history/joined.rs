//! The changes to some programs' rows, as if those were one row.
//!
//! A history keeps each program's changes apart. What another program's row was at the time follows from its present row,
//! by undoing every later change. So a rule on several programs costs nothing until a feed asks.

use std::borrow::Cow;
use std::collections::BTreeMap;

use itertools::Either;
use tidewater_model::{Superstep, VertexId};
use tidewater_programs::{Meaning, ROW_COLUMNS_MAX, Row, Schema};

use super::changes::{Changes, ProgramHistory};
use super::{History, id_of, item_bytes};
use crate::limits::publish_history::TURN_WORK_MAX;

/// Finding a vertex's present rows costs about as much as so many terms of a rule.
const CHANGE_WORK: usize = 64;

pub(super) struct Joined<'a> {
    history: &'a History,
    parts: Vec<Part<'a>>,
}

/// One program's share.
struct Part<'a> {
    program: usize,
    schema: &'a Schema,
    changes: &'a ProgramHistory,
    /// Where its row begins in the joined one.
    start: usize,
}

impl<'a> Joined<'a> {
    /// `None` unless these programs have all those columns, as a rule numbers them, and none holds ids.
    pub(super) fn new(history: &'a History, programs: &[usize], columns: &[usize]) -> Option<Self> {
        let mut joined = Self { history, parts: Vec::new() };
        for &program in programs {
            let (schema, changes) = (history.layout.schemas.get(program)?, &history.programs[program]);
            joined.parts.push(Part { program, schema, changes, start: joined.row_bytes() });
        }
        for column in columns {
            let found = joined.parts.get(column / ROW_COLUMNS_MAX)?.schema.columns.get(column % ROW_COLUMNS_MAX);
            found.filter(|it| it.meaning != Meaning::Id)?;
        }
        Some(joined)
    }

    pub(super) fn row_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.schema.row_bytes()).sum()
    }

    pub(super) fn column_reader(&self, column: usize) -> impl Fn(&[u8]) -> u64 {
        let Part { schema, start, .. } = self.parts[column / ROW_COLUMNS_MAX];
        let read = schema.column_reader(column % ROW_COLUMNS_MAX);
        #[inline]
        move |row| read(&row[start..])
    }

    /// Every change after this superstep is known.
    pub(super) fn complete_after(&self) -> Option<Superstep> {
        let earliest = if self.parts.len() > 1 { self.history.rows_moved } else { 0 };
        self.parts.iter().try_fold(earliest, |latest, part| Some(latest.max(part.changes.complete_after()?)))
    }

    /// The supersteps of a run that is known, oldest first. Each poll does one short turn of the work.
    pub(super) async fn between(
        &self,
        after: Superstep,
        through: Superstep,
        present_rows: impl Fn(VertexId) -> Option<Vec<Row>>,
    ) -> impl Iterator<Item = Cow<'a, Changes>> {
        if let [only] = &self.parts[..] {
            return Either::Left(only.changes.between(after, through).map(Cow::Borrowed));
        }
        let mut supersteps = BTreeMap::<_, Vec<_>>::new();
        for part in &self.parts {
            for changes in part.changes.between(after, Superstep::MAX) {
                supersteps.entry(changes.stamp.superstep).or_default().push((part, changes));
            }
        }
        let (mut rows, mut joined, mut work) = (BTreeMap::new(), Vec::new(), 0);
        for (superstep, parts) in supersteps.into_iter().rev() {
            let mut new_rows = BTreeMap::new();
            for (part, changes) in &parts {
                // A row may change twice in one superstep, if its vertex goes and comes again.
                for item in changes.items.chunks(item_bytes(part.schema)).rev() {
                    let (id, bytes) = (id_of(item), part.schema.row_bytes());
                    let row = rows.entry(id).or_insert_with(|| self.pack(present_rows(id)));
                    if superstep <= through {
                        new_rows.entry(id).or_insert_with(|| row.clone());
                    }
                    row[part.start..][..bytes].copy_from_slice(&item[size_of::<VertexId>()..][..bytes]);
                    work += CHANGE_WORK;
                    if work >= TURN_WORK_MAX {
                        work = 0;
                        futures::pending!();
                    }
                }
            }
            let mut items = Vec::new();
            for (id, new) in new_rows {
                [&id.to_le_bytes(), &rows[&id][..], &new].into_iter().for_each(|it| items.extend_from_slice(it));
            }
            joined.extend((superstep <= through).then_some(Cow::Owned(Changes { items, ..*parts[0].1 })));
        }
        Either::Right(joined.into_iter().rev())
    }

    /// The joined row of a vertex with these rows by program, or of one that is not in the graph.
    fn pack(&self, rows: Option<Vec<Row>>) -> Vec<u8> {
        let Some(rows) = rows else { return vec![0; self.row_bytes()] };
        let mut packed = Vec::new();
        for Part { program, schema, .. } in &self.parts {
            schema.pack(&rows[*program], &mut packed).expect("it has just been unpacked");
        }
        packed
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use tidewater_programs::{Column, row};
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::results::{Layout, Rule, Stamp, Summary, Trigger};
    use tidewater_scan::{Expr, Operator};

    use super::*;

    const VERTICES: usize = 20;
    const SUPERSTEPS: Superstep = 30;

    /// Three programs whose levels change at random, with every vertex's levels after each superstep.
    fn random_history(seed: u64) -> (History, Vec<[[u8; 3]; VERTICES]>) {
        let columns = vec![Column::new("level", Meaning::Number, 1)];
        let schemas = vec![Schema { name: "levels".into(), rounds: 1, columns, group_columns: Vec::new() }; 3];
        let layout = Arc::new(Layout { epoch: Arc::new(Epoch::on_machines(["m"])), schemas });
        let (mut history, mut states) = (History::new(&layout, 0), vec![[[0; 3]; VERTICES]]);
        let mut draws = (0..).map(|number| tidewater_model::hash::mix_all([seed, number]) as usize);
        for superstep in 1..=SUPERSTEPS {
            let mut state = states[states.len() - 1];
            for draw in draws.by_ref().take(25) {
                let (id, program, level) = (draw % VERTICES, (draw >> 16) % 3, (draw >> 32) as u8 % 3);
                history.note(id as u64, program, &[std::mem::replace(&mut state[id][program], level)], &[level]);
            }
            history.close(&Summary { stamp: Stamp { superstep, ..Stamp::default() }, ..Summary::default() });
            states.push(state);
        }
        (history, states)
    }

    /// The crossings of "the third program's level is above the first's", and where their run begins.
    fn search(history: &History, present: &[[u8; 3]], run: [Superstep; 2]) -> (Superstep, Vec<[u64; 4]>) {
        let condition = Expr::binary(Operator::Greater, Expr::Column(0), Expr::Column(ROW_COLUMNS_MAX));
        let rule = Trigger::Rule(Arc::new(Rule { program: 2, others: vec![0], condition, sets: Vec::new() }));
        let rows =
            |id| Some(present[id as usize]).filter(|it| *it != [0; 3]).map(|it| it.map(|it| row([it.into()])).into());
        let mut search = std::pin::pin!(history.crossings(&rule, (run[0], None), run[1], || false, rows));
        let found = std::iter::repeat_with(|| search.as_mut().now_or_never()).flatten().next().unwrap().unwrap().found;
        (found.after, found.crossings.iter().map(|it| [it.stamp.superstep, it.id, it.before, it.after[0]]).collect())
    }

    #[test]
    fn a_rule_on_two_programs_crosses_just_where_its_outcome_changed_however_far_behind_its_feed_is() {
        for (seed, run) in (0..20).flat_map(|seed| [[1, SUPERSTEPS], [1, 2], [7, 19], [29, 30]].map(|it| (seed, it))) {
            let (history, states) = random_history(seed);
            let holds =
                |superstep: u64, id: usize| states[superstep as usize][id][2] > states[superstep as usize][id][0];
            let all = (run[0] + 1..=run[1]).flat_map(|superstep| (0..VERTICES).map(move |id| (superstep, id)));
            let expected = all.filter(|&(at, id)| holds(at - 1, id) != holds(at, id));
            let expected =
                expected.map(|(at, id)| [at, id as u64, holds(at - 1, id).into(), states[at as usize][id][2].into()]);
            assert_eq!(search(&history, &states[SUPERSTEPS as usize], run), (run[0], expected.collect()));
        }
    }

    #[test]
    fn it_is_a_gap_before_buckets_moved_or_where_either_program_has_forgotten() {
        let (mut history, states) = random_history(1);
        history.programs[0].forget_through(9);
        assert_eq!(search(&history, &states[SUPERSTEPS as usize], [1, SUPERSTEPS]).0, 9);
        history.begin_term(&Arc::clone(&history.layout));
        assert_eq!(search(&history, &states[SUPERSTEPS as usize], [1, SUPERSTEPS]).0, 9, "this term moves nothing");
        history.homes = tidewater_protocol::epoch::Epoch::on_machines(["a", "b", "c", "d", "e"]).homes();
        history.begin_term(&Arc::clone(&history.layout));
        assert_eq!(search(&history, &states[SUPERSTEPS as usize], [1, SUPERSTEPS]), (SUPERSTEPS, Vec::new()));
    }
}
