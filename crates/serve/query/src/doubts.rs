//! Whether an answer depends on what the cluster has not kept: exact times, calls of over an hour ago, or what lies
//! beyond a cap.
//!
//! A column that is rounded or capped is bound as its two bounds. A *probe* is a scan of the same pin for one row whose
//! part in the answer those bounds leave open. So a query is refused or marked only if its own rows give cause.

use tidewater_model::RecentCall;
use tidewater_protocol::results::{ResultColumn, ScannedTable};
use tidewater_scan::{Aggregate, Batch, Expr, Grouping, Operator, Output, Pipeline, Value};

use crate::bind::FIRST_AGGREGATE;
use crate::error::{Result, invalid};
use crate::plan::Set;
use crate::tables::{Catalog, Table, call_columns, link_columns};

/// The columns of [`ScannedTable::OmittedCalls`] after the caller.
const IS_CAPPED: Expr = Expr::Column(1);
const LATEST: Expr = Expr::Column(2);
const CALL_TIME: Expr = Expr::Column(call_columns::TIME);

/// A search for one row that casts doubt on an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    pub(crate) doubt: Doubt,
    /// Without this, it reads the query's own rows.
    pub(crate) omissions: Option<ScannedTable>,
    /// It has the query's sets.
    pub(crate) pipeline: Pipeline,
}

/// What follows if a probe finds a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    Refusal(String),
    /// The answer is given, and says that it is not complete.
    Cap,
}

/// One `SELECT`, while its columns still have their bounds.
pub(crate) struct Select<'a> {
    pub(crate) catalog: &'a Catalog,
    pub(crate) table: Table,
    pub(crate) pipeline: &'a Pipeline,
    /// How many of the output's columns the client sees.
    pub(crate) shown: usize,
    pub(crate) offset: usize,
    /// What [`spans`] has found.
    pub(crate) spans: Vec<Expr>,
}

impl Select<'_> {
    pub(crate) fn probes(&self) -> Vec<Probe> {
        let omitted = match self.table {
            Table::Calls => self.of_omitted_calls(),
            Table::Links => vec![self.of_omitted_links()],
            _ => Vec::new(),
        };
        self.of_bounds().into_iter().chain(omitted).collect()
    }

    fn of_bounds(&self) -> Vec<Probe> {
        let Pipeline { filter, grouping, output, .. } = self.pipeline;
        let doubt = || match self.table.has_results() {
            true => Doubt::Cap,
            false => Doubt::Refusal(self.rounding()),
        };
        let probe = |filter, grouping| Probe { doubt: doubt(), omissions: None, pipeline: search(filter, grouping) };
        let columns = output.columns.iter().enumerate().filter(|&(at, _)| !self.is_only_shown(at)).map(|(_, it)| it);
        let Some(Grouping { keys, aggregates, having }) = grouping else {
            return Vec::from_iter(unsettled(filter, columns).map(|filter| probe(filter, None)));
        };
        let of_rows = unsettled(filter, keys.iter().chain(aggregates.iter().filter_map(Aggregate::operand)));
        let of_groups = unsettled(having, columns).map(|having| {
            probe(filter.clone(), Some(Grouping { keys: keys.clone(), aggregates: aggregates.clone(), having }))
        });
        of_rows.map(|filter| probe(filter, None)).into_iter().chain(of_groups).collect()
    }

    /// Whether a column is a rounded time that is shown as such, and does not decide which rows there are.
    fn is_only_shown(&self, column: usize) -> bool {
        let Output { columns, is_distinct, order, limit } = &self.pipeline.output;
        let picks_rows = (limit.is_some() || self.offset > 0) && order.iter().any(|key| key.column == column);
        let is_time = !self.table.has_results() && matches!(columns[column], Expr::Within(_));
        is_time && column < self.shown && !is_distinct && !picks_rows
    }

    fn rounding(&self) -> String {
        let others =
            if self.table == Table::Edges { ", and first_time_min and first_time_max those of first_time" } else { "" };
        format!(
            "the answer depends on exact times, and those of edges and links are rounded down, by less than {} s. \
             time_min and time_max are the bounds of time{others}: time_min >= T finds what is surely that late, and \
             time_max >= T what may be. The table calls has exact times, for the last hour",
            self.catalog.time_resolution()
        )
    }

    fn of_omitted_links(&self) -> Probe {
        let unknown = |part: &Expr| match part {
            Expr::Within(_) | Expr::Column(link_columns::VALUE..) => Some(Expr::within(0, u64::MAX.into())),
            _ => None,
        };
        let filter = self.pipeline.filter.iter().map(|it| may_hold(it.replacing(&unknown))).collect();
        Probe { doubt: Doubt::Cap, omissions: Some(ScannedTable::OmittedLinks), pipeline: search(filter, None) }
    }

    /// A query that names no time asks about the calls that the table has, and one that does, about all of that time.
    /// A call of no length is gone exactly an hour after it began. That one second only marks an answer, or the
    /// plainest way to ask for the last hour would be refused.
    fn of_omitted_calls(&self) -> Vec<Probe> {
        let hour_ago = Value::from(self.catalog.stream_time.unwrap_or(0)) - Value::from(RecentCall::SECONDS);
        let probe = |doubt, first: &dyn Fn(Expr) -> Expr, latest: Expr| {
            let omitted = |expr: &Expr| expr.replacing(&|part| omitted_call(part, &latest, hour_ago));
            let is_asked_for = Expr::Any(self.spans.iter().map(|span| may_hold(omitted(span))).collect());
            let conditions = self.pipeline.filter.iter().map(|it| may_hold(omitted(it)));
            let pipeline = search([first(is_asked_for)].into_iter().chain(conditions).collect(), None);
            Probe { doubt, omissions: Some(ScannedTable::OmittedCalls), pipeline }
        };
        let of_caps = probe(Doubt::Cap, &|is_asked_for| Expr::Any(vec![IS_CAPPED, is_asked_for]), LATEST);
        if self.spans.is_empty() {
            return vec![of_caps];
        }
        let why = "the query reaches back to calls that the table calls no longer has: it keeps each for an hour after \
                   its end. Keep to time >= stream_time() - 3600. For the whole window there are edges, and the columns \
                   of the program activity";
        let is_old = |is_asked_for| Expr::All(vec![Expr::Is(Box::new(IS_CAPPED), 0), is_asked_for]);
        let latest = Expr::binary(Operator::Least, LATEST, Expr::Constant((hour_ago - 1).max(0)));
        vec![probe(Doubt::Refusal(why.into()), &is_old, latest), of_caps]
    }
}

/// What is known of a part of an expression, for a call that `calls` lacks.
fn omitted_call(part: &Expr, latest: &Expr, hour_ago: Value) -> Option<Expr> {
    use call_columns::{DURATION, SRC, TIME};
    let up_to = |high| Some(Expr::Within(Box::new([Expr::Constant(0), high])));
    match (part, part.operands()) {
        (Expr::Column(SRC), _) => None,
        (Expr::Column(TIME), _) => up_to(latest.clone()),
        (Expr::Column(DURATION), _) => up_to(Expr::Constant(u16::MAX.into())),
        (Expr::Column(FIRST_AGGREGATE..), _) => Some(Expr::within(-Value::MAX, Value::MAX)),
        (Expr::Column(column), _) => up_to(Expr::Constant(if *column > DURATION { 1 } else { u64::MAX.into() })),
        (
            Expr::Binary(Operator::Add, _),
            [Expr::Column(TIME), Expr::Column(DURATION)] | [Expr::Column(DURATION), Expr::Column(TIME)],
        ) => up_to(Expr::Case(vec![IS_CAPPED, Expr::Constant(u64::MAX.into()), Expr::Constant(hour_ago.max(0))])),
        _ => None,
    }
}

/// The conditions by which a query of `calls` names a span of time, anywhere in its `expressions`. If its filter reads
/// the time, or it groups by that, it asks about every call that passes the filter.
pub(crate) fn spans(expressions: &[&Expr], filter: &[Expr], keys: &[Expr], aggregates: &[Aggregate]) -> Vec<Expr> {
    let reads_time = |expr: &Expr| expr.contains(&|part| *part == CALL_TIME);
    if filter.iter().chain(keys).any(reads_time) {
        return vec![Expr::Constant(1)];
    }
    let of_time = Vec::from_iter(aggregates.iter().map(|it| match it {
        Aggregate::Min(operand) | Aggregate::Max(operand) => reads_time(operand),
        _ => false,
    }));
    let is_time = |part: &Expr| match part {
        Expr::Column(column @ FIRST_AGGREGATE..) => of_time[column - FIRST_AGGREGATE],
        _ => *part == CALL_TIME,
    };
    // Only a call that meets a condition on the latest time can change its outcome.
    let latest = aggregates.iter().position(|it| *it == Aggregate::Max(CALL_TIME));
    let latest = latest.map(|position| Expr::Column(FIRST_AGGREGATE + position));
    let as_time = |part: &Expr| (Some(part) == latest.as_ref()).then_some(CALL_TIME);
    let of_time = expressions.iter().flat_map(|expr| comparisons(expr)).filter(|it| it.contains(&is_time));
    of_time.map(|comparison| comparison.replacing(&as_time)).collect()
}

/// Refuses a comparison that only a count beyond its cap could meet, as no row would ever be seen to. A rule cannot say
/// that it is not complete, so it may also have none that only such a count could fail.
pub(crate) fn refuse_beyond_caps(catalog: &Catalog, expr: &Expr, sets: &[Set], is_rule: bool) -> Result<()> {
    let capped = |part: &Expr| match (part, part.operands()) {
        (Expr::Within(_), [Expr::Column(number), _]) => match ResultColumn::numbered(*number) {
            ResultColumn::Published { program, column } => Some((&catalog.programs[program].schema, column)),
            _ => None,
        },
        _ => None,
    };
    let ceiling = |part: &Expr| match (part, part.operands()) {
        (Expr::Binary(Operator::Add, _), [first, second]) => {
            let ((schema, first), (other, second)) = capped(first).zip(capped(second))?;
            let counts_both =
                |counts: &[usize]| schema == other && [[first, second], [second, first]].iter().any(|it| it == counts);
            schema.caps().iter().find(|cap| counts_both(cap.counts)).map(|cap| cap.limit)
        }
        _ => capped(part).and_then(|(schema, column)| schema.ceiling(column)),
    };
    for comparison in comparisons(expr).into_iter().filter(|it| has_bounds(it)) {
        let (comparison, sets) = match comparison {
            Expr::In(member, set) if let Set::Listed(values) = &sets[*set] => {
                (Expr::In(member.clone(), 0), std::slice::from_ref(values))
            }
            Expr::In(..) => continue,
            _ => (comparison.clone(), &[][..]),
        };
        let can_be = |outcome, is_capped: bool| {
            let any_row = comparison.replacing(&|part| match (ceiling(part), part) {
                (Some(limit), _) => Some(Expr::within(0, if is_capped { limit.into() } else { Value::MAX })),
                (_, Expr::Column(_)) => Some(Expr::within(-Value::MAX, Value::MAX)),
                _ => None,
            });
            may_hold(Expr::Is(Box::new(any_row), outcome)).evaluate(&Batch::new(1, Vec::new()), sets)[0] > 0
        };
        let outcomes = if is_rule { &[1, 0][..] } else { &[1] };
        if outcomes.iter().any(|&outcome| can_be(outcome, false) && !can_be(outcome, true))
            && let Some(part) = find(&comparison, &|part| ceiling(part).is_some())
            && let Some(limit) = ceiling(part)
        {
            let counts = if capped(part).is_some() { std::slice::from_ref(part) } else { part.operands() };
            let names = counts.iter().filter_map(capped).map(|(schema, column)| &*schema.columns[column].name);
            let name = Vec::from_iter(names).join(" + ");
            return invalid(format!(
                "{name} stops counting at {limit}, so a comparison with more cannot be answered; \
                 {name} >= {limit} finds all who have reached the cap"
            ));
        }
    }
    Ok(())
}

/// Leaves a pipeline only the values that are kept.
pub(crate) fn drop_bounds(pipeline: &mut Pipeline) {
    let grouped = pipeline.grouping.iter_mut().flat_map(|Grouping { keys, aggregates, having }| {
        keys.iter_mut().chain(aggregates.iter_mut().filter_map(Aggregate::operand_mut)).chain(having)
    });
    pipeline.filter.iter_mut().chain(grouped).chain(&mut pipeline.output.columns).for_each(|it| it.replace(&as_kept));
}

pub(crate) fn as_kept(part: &Expr) -> Option<Expr> {
    if let Expr::Within(bounds) = part { Some(bounds[0].clone()) } else { None }
}

fn has_bounds(expr: &Expr) -> bool {
    expr.contains(&|part| matches!(part, Expr::Within(_)))
}

/// A condition without bounds stays as it is, since one that names ids saves reading the others.
fn may_hold(condition: Expr) -> Expr {
    if has_bounds(&condition) { Expr::MayHold(Box::new(condition)) } else { condition }
}

/// The filter for rows that may meet some conditions, and for which it is open whether they do, or what one of some
/// values is. `None` if nothing has bounds.
fn unsettled<'a>(conditions: &[Expr], values: impl Iterator<Item = &'a Expr>) -> Option<Vec<Expr>> {
    let (open, exact): (Vec<_>, Vec<_>) = conditions.iter().cloned().partition(has_bounds);
    let outcomes = open.iter().map(|condition| Expr::Is(Box::new(condition.clone()), 1));
    let needed = outcomes.chain(values.filter(|value| has_bounds(value)).cloned());
    let needed = Vec::from_iter(needed.map(|it| Expr::IsUnsettled(Box::new(it))));
    let possible = exact.into_iter().chain(open.into_iter().map(may_hold));
    (!needed.is_empty()).then(|| possible.chain([Expr::Any(needed)]).collect())
}

fn search(filter: Vec<Expr>, grouping: Option<Grouping>) -> Pipeline {
    let output = Output { columns: vec![Expr::Constant(1)], limit: Some(1), ..Output::default() };
    Pipeline { filter, grouping, output, sets: Vec::new() }
}

/// The comparisons in an expression that hold no others.
fn comparisons(expr: &Expr) -> Vec<&Expr> {
    let is_comparison = match expr {
        Expr::Within(_) => return Vec::new(),
        Expr::Binary(operator, _) => operator.is_comparison(),
        _ => matches!(expr, Expr::Between(_) | Expr::In(..) | Expr::StartsWith(..) | Expr::Like(..)),
    };
    let within = Vec::from_iter(expr.operands().iter().flat_map(comparisons));
    if within.is_empty() && is_comparison { vec![expr] } else { within }
}

fn find<'a>(expr: &'a Expr, test: &impl Fn(&Expr) -> bool) -> Option<&'a Expr> {
    if test(expr) { Some(expr) } else { expr.operands().iter().find_map(|operand| find(operand, test)) }
}
