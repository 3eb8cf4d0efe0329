//! The rows that recent supersteps changed at one home, each as it was and as it became.
//!
//! A superstep only appends them to a buffer, while it has them in hand anyway. Looking for crossings of a threshold is
//! left to whoever asks. A row in which only ids changed cannot cross one, and most rows are such,
//! so they are left out.
//!
//! The history is published with its table, so it holds completed supersteps and nothing else.
//! It starts anew with each table, and forgets its oldest supersteps when it is full; an answer says what it covers.
//! No answer spans a superstep that skipped, since another replica may have shown crossings within it.

mod changes;
mod joined;
mod rises;
mod terms;

use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use tidewater_model::{Rank, Superstep, VertexId};
use tidewater_programs::{ABSENT, Meaning, Row, Schema};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::results::{
    CROSSINGS_MAX, Crossing, CrossingSearch, Crossings, HISTORY_CONSISTENCY_CHECKS, Layout, Rule, RuleChange, Summary,
    Threshold, Trigger,
};
use tidewater_protocol::settings::Limits;
use tidewater_scan::{Batch, Expr, Value};

use self::changes::ProgramHistory;
use self::joined::Joined;
use self::rises::Rises;
use crate::limits::publish_history::{GROWTH_MAX, SEARCH_WORK_MAX, SKIPS_MAX, TURN_WORK_MAX};

#[derive(Clone)]
pub struct History {
    layout: Arc<Layout>,
    homes: Homes,
    rank: Rank,
    programs: Vec<ProgramHistory>,
    /// For each recent superstep that skipped, the superstep before it.
    skips: RedBlackTreeMapSync<Superstep, Superstep>,
    /// The last superstep that was closed.
    last: Superstep,
    /// The supersteps of the last consistency checks, oldest first.
    consistency_checks: [Superstep; HISTORY_CONSISTENCY_CHECKS],
    /// The first superstep that was closed.
    first: Option<Superstep>,
    /// The last superstep before buckets last moved. Changes up to there may be of vertices whose rows are now elsewhere.
    rows_moved: Superstep,
    /// By program.
    rises: Vec<Option<Rises>>,
}

impl History {
    pub(crate) fn new(layout: &Arc<Layout>, rank: Rank) -> Self {
        Self {
            layout: Arc::clone(layout),
            homes: layout.epoch.homes(),
            rank,
            programs: vec![ProgramHistory::default(); layout.schemas.len()],
            skips: RedBlackTreeMapSync::new_sync(),
            last: 0,
            consistency_checks: [0; HISTORY_CONSISTENCY_CHECKS],
            first: None,
            rows_moved: 0,
            rises: layout.schemas.iter().map(Rises::new).collect(),
        }
    }

    /// Second copies are left out, so the loss of a home leaves a gap.
    #[inline]
    pub(crate) fn note(&mut self, id: VertexId, program: usize, before: &[u8], after: &[u8]) {
        let schema = &self.layout.schemas[program];
        let has_earlier_rows = self.programs[program].complete_after().is_some();
        if !has_earlier_rows || self.homes.of(id) != self.rank || !changes_level(schema, before, after) {
            return;
        }
        if let Some(rises) = &mut self.rises[program] {
            rises.note(schema, before, after);
        }
        if self.programs[program].has_room(room(&self.layout, schema, true)) {
            self.programs[program].note([&id.to_le_bytes(), before, after]);
        }
    }

    /// Ends a superstep. One that ran out of room is over the limit by itself, and so is forgotten at once.
    pub(crate) fn close(&mut self, summary: &Summary) {
        let stamp = summary.stamp;
        self.first.get_or_insert(stamp.superstep);
        if summary.is_consistency_check {
            self.consistency_checks.rotate_left(1);
            self.consistency_checks[HISTORY_CONSISTENCY_CHECKS - 1] = stamp.superstep;
        }
        let previous = std::mem::replace(&mut self.last, stamp.superstep);
        if summary.skips_cutoffs {
            self.note_skip(stamp.superstep, previous);
        }
        for (program, schema) in self.programs.iter_mut().zip(&self.layout.schemas) {
            program.close(stamp, summary.stream_time.time);
            program.trim(|oldest| room(&self.layout, schema, oldest > self.consistency_checks[0]));
        }
    }

    /// The superstep since which it has counted, and by threshold, how often an unflagged vertex's score has risen to it.
    pub fn rises(&self, program: usize) -> Option<(Superstep, Vec<u64>)> {
        Some((self.first?, self.rises.get(program)?.as_ref()?.counts()))
    }

    fn note_skip(&mut self, superstep: Superstep, previous: Superstep) {
        self.skips.insert_mut(superstep, previous);
        if self.skips.size() > SKIPS_MAX
            && let Some((&oldest, _)) = self.skips.first()
        {
            self.skips.remove_mut(&oldest);
            self.programs.iter_mut().for_each(|program| program.forget_through(oldest));
        }
    }

    /// The first part of a run that has no skip in it, as its `after` and its `through`.
    fn without_skips(&self, mut after: Superstep, through: Superstep) -> (Superstep, Superstep) {
        for (&skip, &previous) in self.skips.range((Excluded(after), Included(through.max(after)))) {
            if previous > after {
                return (after, previous);
            }
            after = skip;
        }
        (after, through.max(after))
    }

    /// As much of the wanted run as is known, and as fits in about a page. `None` if there is no such column.
    ///
    /// It waits for nothing. Each poll does one short turn of the work, so that searches can take turns on one thread.
    /// It stops after a turn if it `is_late`, and can be resumed with the changes that it has `searched` by then.
    /// Only a rule on several programs asks for the `present_rows` of vertices, in the table that has this history.
    pub async fn crossings(
        &self,
        trigger: &Trigger,
        (after, searched): (Superstep, Option<usize>),
        through: Superstep,
        is_late: impl Fn() -> bool,
        present_rows: impl Fn(VertexId) -> Option<Vec<Row>>,
    ) -> Option<CrossingSearch> {
        let through = if searched.is_some() { through.min(after.saturating_add(1)) } else { through };
        let (programs, watched, sets, level) = match trigger {
            &Trigger::Threshold(Threshold { program, column, value })
            | &Trigger::ThresholdAsRule(Threshold { program, column, value }) => {
                (vec![program], &Expr::Column(column), &[][..], Some(Value::from(value)))
            }
            Trigger::Rule(rule) => (rule.programs().collect(), &rule.condition, &rule.sets[..], None),
        };
        let columns = Expr::columns_of([watched]);
        let joined = Joined::new(self, &programs, &columns)?;
        let row_starts = [size_of::<VertexId>(), size_of::<VertexId>() + joined.row_bytes()];
        let item_bytes = row_starts[1] + joined.row_bytes();
        let (after, through) = self.without_skips(after.max(joined.complete_after()?), through);
        let supersteps = joined.between(after, through, present_rows).await;
        let mut found = Crossings { after, through, crossings: Vec::new() };
        let (mut work, mut work_before_turn, terms) = (0, 0, watched.terms());
        let rows = (TURN_WORK_MAX / terms).clamp(Batch::ROWS / 16, Batch::ROWS);
        let mut previous = None;
        let schema = &self.layout.schemas[programs[0]];
        let has_caps = !schema.caps().is_empty();
        let is_optional = || schema.columns[columns[0]].meaning == Meaning::Optional;
        let empty = (matches!(trigger, Trigger::ThresholdAsRule(_)) && is_optional()).then_some(Value::from(ABSENT));
        // As with a rule, it is a crossing when a cap begins or ceases to leave it open whether a level is reached.
        let side = |value, level, row: &[u8]| match value >= level {
            false if has_caps && schema.may_be_cut(&schema.unpack(row), columns[0]) => Rule::OPEN,
            true if Some(value) == empty => 0,
            is_reached => is_reached.into(),
        };
        for changes in supersteps {
            let mut searched = searched.unwrap_or(0);
            let rest = changes.items.get(searched.checked_mul(item_bytes)?..)?;
            for items in rest.chunks(rows * item_bytes) {
                if work - work_before_turn >= TURN_WORK_MAX {
                    if is_late() {
                        found.through = changes.stamp.superstep;
                        return Some(CrossingSearch { found, stopped_at: Some(searched) });
                    }
                    work_before_turn = work;
                    futures::pending!();
                }
                let items = items.chunks(item_bytes);
                searched += items.len();
                let batches = row_starts.map(|start| {
                    Batch::of_columns(items.len(), &columns, |column| {
                        let read = joined.column_reader(column);
                        items.clone().map(|item| read(&item[start..]).into()).collect()
                    })
                });
                let [old, new] = batches.each_ref().map(|batch| watched.evaluate(batch, sets));
                work += items.len().max(Batch::ROWS / 16) * terms;
                for (item, (&old, &new)) in items.zip(old.iter().zip(&*new)) {
                    let [old_row, new_row] = row_starts.map(|start| &item[start..]);
                    let before = match level {
                        Some(level) => (side(old, level, old_row) != side(new, level, new_row)).then_some(old as u64),
                        None => RuleChange::between(old, new).map(RuleChange::pack),
                    };
                    if let Some(before) = before {
                        found.crossings.push(Crossing {
                            stamp: changes.stamp,
                            stream_time: changes.stream_time,
                            id: id_of(item),
                            before,
                            after: schema.unpack(new_row),
                            has_converged: programs.iter().all(|&it| changes.stamp.has_converged(it)),
                        });
                    }
                }
                if found.crossings.len() * self.layout.epoch.members.len() > CROSSINGS_MAX {
                    // The supersteps before this one are told first, and then it has a run to itself.
                    let Some(through) = previous else { return Some(Crossings::gap(changes.stamp.superstep).into()) };
                    found.crossings.retain(|crossing| crossing.stamp.superstep <= through);
                    return Some(Crossings { through, ..found }.into());
                }
            }
            previous = Some(changes.stamp.superstep);
            let is_full = found.crossings.len() * self.layout.epoch.members.len() >= self.limits().page_items_max;
            if is_full || work >= SEARCH_WORK_MAX {
                found.through = changes.stamp.superstep;
                break;
            }
        }
        Some(CrossingSearch { found, stopped_at: None })
    }

    fn limits(&self) -> &Limits {
        &self.layout.epoch.settings.limits
    }
}

/// The bytes that one program's history may take. Several plain numbers are counters, which most calls change.
#[inline]
fn room(layout: &Layout, schema: &Schema, is_since_last_consistency_checks: bool) -> usize {
    let is_counters = schema.columns.len() > 1 && schema.columns.iter().all(|column| column.meaning == Meaning::Number);
    let may_grow = is_counters || (is_since_last_consistency_checks && layout.epoch.replicas > 1);
    layout.epoch.settings.limits.history_bytes_max * if may_grow { GROWTH_MAX } else { 1 }
}

/// The size of one change: an id, and two packed rows.
fn item_bytes(schema: &Schema) -> usize {
    size_of::<VertexId>() + 2 * schema.row_bytes()
}

fn id_of(item: &[u8]) -> VertexId {
    VertexId::from_le_bytes(*item.first_chunk().expect("a change begins with its id"))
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
    use futures::FutureExt;
    use tidewater_programs::Column;
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::results::{Rule, Stamp};
    use tidewater_protocol::settings::Settings;
    use tidewater_scan::Operator;

    use super::*;

    /// In superstep 1 the table is made.
    /// In each later one, so many vertices rise, and many more change only their label.
    fn history(risers: &[u64], limits: Limits) -> History {
        history_among(1, risers, &[], limits)
    }

    /// With several replicas, every superstep is a consistency check.
    fn history_among(replicas: usize, risers: &[u64], skips: &[Superstep], limits: Limits) -> History {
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
            let skips_cutoffs = skips.contains(&superstep);
            history.close(&Summary { stamp, is_consistency_check: replicas > 1, skips_cutoffs, ..Summary::default() });
        }
        history
    }

    fn ask(history: &History, after: Superstep) -> Crossings {
        search(history, &Threshold { program: 0, column: 0, value: 5 }.into(), after).0
    }

    /// What a search finds, and in how many turns.
    fn search(history: &History, trigger: &Trigger, after: Superstep) -> (Crossings, usize) {
        let mut search = std::pin::pin!(history.crossings(trigger, (after, None), 5, || false, |_| None));
        (1..).find_map(|turns| Some((search.as_mut().now_or_never()?.unwrap().found, turns))).unwrap()
    }

    #[test]
    fn a_long_rule_gives_way_within_one_superstep_and_finds_the_same() {
        let history = history(&[0, 0, 0, 10_000], Limits::default());
        let term = Expr::Binary(Operator::Equal, Box::new([Expr::Column(0), Expr::Constant(5)]));
        let rule = |terms| {
            Trigger::Rule(
                Rule {
                    program: 0,
                    others: Vec::new(),
                    condition: Expr::Any(vec![term.clone(); terms]),
                    sets: Vec::new(),
                }
                .into(),
            )
        };
        let [(short, few), (long, many)] = [1, 1000].map(|terms| search(&history, &rule(terms), 4));
        assert_eq!([outline(&short), outline(&long)], [(4, 5, 10_001); 2]);
        assert!(few == 1 && many >= 50, "{few} and {many} turns");
    }

    #[test]
    fn a_superstep_with_more_crossings_than_a_gateway_should_hold_is_a_gap_and_no_other_is() {
        let history = history(&[1, 2, 1_100_000, 4], Limits { history_bytes_max: 1 << 30, ..Limits::default() });
        assert_eq!([1, 3, 4].map(|after| outline(&ask(&history, after))), [(1, 3, 3), (4, 4, 0), (4, 5, 4)]);
    }

    #[test]
    fn a_search_that_is_always_late_goes_on_where_it_stopped_or_tells_a_gap() {
        let term = Expr::Binary(Operator::Equal, Box::new([Expr::Column(0), Expr::Constant(5)]));
        let rule = Trigger::Rule(
            Rule { program: 0, others: Vec::new(), condition: Expr::Any(vec![term; 1000]), sets: Vec::new() }.into(),
        );
        let one_turn = |history: &History, from| history.crossings(&rule, from, 5, || true, |_| None).now_or_never()?;
        let forgetful = history(&[0, 3, 1000, 1], Limits { history_bytes_max: 1000, ..Limits::default() });
        let history = history(&[0, 3, 1000, 1], Limits::default());
        let mut resumed = one_turn(&history, (2, None)).unwrap();
        while let Some((after, searched)) = resumed.rest() {
            let mut forgotten = resumed.clone();
            forgotten.extend(one_turn(&forgetful, (after, Some(searched))).unwrap());
            assert_eq!(forgotten, CrossingSearch { found: Crossings::gap(4), stopped_at: None });
            resumed.extend(one_turn(&history, (after, Some(searched))).unwrap());
        }
        assert_eq!(outline(&resumed.found), (2, 4, 1005));
        assert_eq!(resumed.found.crossings, search(&history, &rule, 2).0.crossings[..1005]);
    }

    fn outline(found: &Crossings) -> (Superstep, Superstep, usize) {
        (found.after, found.through, found.crossings.len())
    }

    #[test]
    #[should_panic = "has changed in memory"]
    fn a_change_that_is_corrupt_in_memory_neither_raises_an_alert_nor_hides_one() {
        let mut history = history(&[1], Limits::default());
        history.programs[0].flip_bit(2, size_of::<VertexId>());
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
    fn counters_have_more_room_and_do_not_push_out_another_programs_changes() {
        let mut layout = Layout::clone(&history(&[], Limits { history_bytes_max: 1000, ..Limits::default() }).layout);
        let columns = ["calls", "texts"].map(|name| Column::new(name, Meaning::Number, 1)).into();
        layout.schemas.push(Schema { columns, ..layout.schemas[0].clone() });
        let mut history = History::new(&Arc::new(layout), 0);
        for superstep in 1..=5 {
            (0..300).for_each(|id| history.note(id, 1, &[3, 3], &[(id % 100) as u8, 97]));
            history.note(7, 0, &[4, 0], &[5, 0]);
            history.close(&Summary { stamp: Stamp { superstep, ..Stamp::default() }, ..Summary::default() });
        }
        assert_eq!(outline(&ask(&history, 0)), (1, 5, 4));
        let condition = Expr::binary(Operator::Greater, Expr::Column(0), Expr::Column(1));
        let rule = Trigger::Rule(Arc::new(Rule { program: 1, others: Vec::new(), condition, sets: Vec::new() }));
        assert_eq!(outline(&search(&history, &rule, 0).0), (3, 5, 12));
    }

    #[test]
    fn among_replicas_it_grows_to_reach_back_over_the_last_consistency_checks_but_only_so_far() {
        let limits = Limits { history_bytes_max: 1000, ..Limits::default() };
        let found = ask(&history_among(2, &[100, 100, 100, 100], &[], limits), 1);
        assert_eq!(outline(&found), (3, 5, 200));
        assert_eq!(outline(&ask(&history_among(2, &[400, 400, 400, 400], &[], limits), 1)), (4, 5, 400));
    }

    #[test]
    fn a_run_ends_before_a_skip_or_begins_after_it() {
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
