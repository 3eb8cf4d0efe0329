//! Whether an answer depends on what the cluster has not kept: exact times, calls of over an hour ago, or what lies
//! beyond a cap.
//!
//! A column that is rounded or capped is bound as its two bounds. A *probe* is a scan of the same pin for one row whose
//! part in the answer those bounds leave open. So a query is refused or marked only if its own rows give cause.

use tidewater_model::RecentCall;
use tidewater_protocol::results::{ResultColumn, ScannedTable};
use tidewater_scan::{Aggregate, Batch, Expr, Grouping, NULL, Operator, Output, Pipeline, Value};

use crate::bind::{FIRST_AGGREGATE, position_or_push};
use crate::error::{Result, invalid};
use crate::plan::Set;
use crate::tables::{Catalog, Table, call_columns, link_columns};

/// The columns of [`ScannedTable::OmittedCalls`] and [`ScannedTable::PlainCalls`] after the caller.
const IS_CAPPED: Expr = Expr::Column(1);
const LATEST: Expr = Expr::Column(2);
const CALL_TIME: Expr = Expr::Column(call_columns::TIME);
const ZERO: Expr = Expr::Constant(0);
const CALL_DURATION: Expr = Expr::Column(call_columns::DURATION);

pub(crate) const NO_FIELDS: &str = "the calls of that span came without fields, and the table calls has only those with \
                                    fields. Send them with one, such as --duration, to a cluster with a window, or ask edges";

/// A search for one row that casts doubt on an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    pub(crate) doubt: Doubt,
    /// Without this, it reads the query's own rows.
    pub(crate) table: Option<ScannedTable>,
    /// It has the query's sets.
    pub(crate) pipeline: Pipeline,
}

/// What follows if a probe finds a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    Refusal(String),
    /// The answer is given, and says that it is not complete.
    Cap,
    /// The same, unless `calls` has no rows at all. What is left then is no answer, and it is refused.
    NoFields,
}

impl Probe {
    pub(crate) fn of_any_call() -> Self {
        Self { doubt: Doubt::NoFields, table: Some(ScannedTable::Calls), pipeline: search(Vec::new(), None) }
    }
}

/// One `SELECT`, while its columns still have their bounds.
pub(crate) struct Select<'a> {
    pub(crate) catalog: &'a Catalog,
    pub(crate) table: Table,
    pub(crate) pipeline: &'a Pipeline,
    pub(crate) is_subquery: bool,
    /// What [`Parts::spans`] has found.
    pub(crate) spans: Vec<Expr>,
}

impl Select<'_> {
    pub(crate) fn probes(&self) -> Vec<Probe> {
        let omitted = match self.table {
            Table::Calls => self.of_omitted_calls().into_iter().chain(self.of_long_calls()).collect(),
            Table::Links => vec![self.of_omitted_links()],
            _ => Vec::new(),
        };
        self.of_bounds().into_iter().chain(omitted).collect()
    }

    fn of_bounds(&self) -> Vec<Probe> {
        let Pipeline { filter, grouping, output, .. } = self.pipeline;
        let doubt = || match self.table.has_results() {
            true => Doubt::Cap,
            false => Doubt::Refusal(self.catalog.rounding(self.table)),
        };
        let probe = |filter, grouping| Probe { doubt: doubt(), table: None, pipeline: search(filter, grouping) };
        let columns = output.columns.iter().enumerate().filter(|&(at, _)| !self.may_be_rounded(at)).map(|(_, it)| it);
        let Some(Grouping { keys, aggregates, having }) = grouping else {
            return Vec::from_iter(unsettled(filter, columns).map(|filter| probe(filter, None)));
        };
        let of_rows = unsettled(filter, self.pipeline.row_values().into_iter());
        let of_groups = unsettled(having, columns).map(|having| {
            probe(filter.clone(), Some(Grouping { keys: keys.clone(), aggregates: aggregates.clone(), having }))
        });
        of_rows.map(|filter| probe(filter, None)).into_iter().chain(of_groups).collect()
    }

    /// Whether a column is a rounded time that is only shown as such or sorted by. The order has a check of its own.
    fn may_be_rounded(&self, column: usize) -> bool {
        let Output { columns, is_distinct, .. } = &self.pipeline.output;
        self.table.is_rounded(&columns[column]) && !is_distinct && !(self.is_subquery && column == 0)
    }

    /// A longer call is stored with the greatest duration.
    fn of_long_calls(&self) -> Option<Probe> {
        let (longest, pipeline) = (Value::from(u16::MAX), self.pipeline);
        let bounded =
            |it: &Expr| it.replacing(&|part| (*part == CALL_DURATION).then(|| Expr::within(longest, u32::MAX.into())));
        let values = Vec::from_iter(pipeline.row_values().into_iter().map(bounded));
        let mut filter = unsettled(&Vec::from_iter(pipeline.filter.iter().map(bounded)), values.iter())?;
        filter.insert(0, Expr::Is(Box::new(CALL_DURATION), longest));
        Some(Probe { doubt: Doubt::Cap, table: None, pipeline: search(filter, None) })
    }

    fn of_omitted_links(&self) -> Probe {
        let unknown = |part: &Expr| match part {
            Expr::Within(_) | Expr::Column(link_columns::VALUE..) => Some(Expr::within(0, u64::MAX.into())),
            _ => None,
        };
        let filter = self.pipeline.filter.iter().map(|it| may_hold(it.replacing(&unknown))).collect();
        Probe { doubt: Doubt::Cap, table: Some(ScannedTable::OmittedLinks), pipeline: search(filter, None) }
    }

    /// A query that names no time asks about the calls that the table has, and one that does, about all of that time.
    /// A call of no length is gone exactly an hour after it began. That one second only marks an answer, or the
    /// plainest way to ask for the last hour would be refused.
    fn of_omitted_calls(&self) -> Vec<Probe> {
        let hour_ago = Value::from(self.catalog.stream_time.unwrap_or(0)) - Value::from(RecentCall::SECONDS);
        let probe = |doubt: Doubt, first: &dyn Fn(Expr) -> Expr, latest: Expr| {
            let omitted = |expr: &Expr| expr.replacing(&|part| omitted_call(part, &latest, hour_ago));
            let is_asked_for = Expr::Any(self.spans.iter().map(|span| may_hold(omitted(span))).collect());
            let conditions = self.pipeline.filter.iter().map(|it| may_hold(omitted(it)));
            let pipeline = search([first(is_asked_for)].into_iter().chain(conditions).collect(), None);
            let table = if doubt == Doubt::NoFields { ScannedTable::PlainCalls } else { ScannedTable::OmittedCalls };
            Probe { doubt, table: Some(table), pipeline }
        };
        let of_caps = probe(Doubt::Cap, &|is_asked_for| Expr::Any(vec![IS_CAPPED, is_asked_for]), LATEST);
        if self.spans.is_empty() {
            return vec![of_caps];
        }
        let why = "the query reaches back to calls that the table calls no longer has: it keeps each for an hour after \
                   its end. Keep to time > stream_time() - 3600. For the whole window there are edges, and the columns \
                   of the program activity";
        let is_old = |is_asked_for| Expr::All(vec![Expr::Is(Box::new(IS_CAPPED), 0), is_asked_for]);
        let latest = Expr::binary(Operator::Least, LATEST, Expr::Constant((hour_ago - 1).max(0)));
        let of_plain_calls = probe(Doubt::NoFields, &|is_asked_for| is_asked_for, self.catalog.latest(LATEST));
        vec![probe(Doubt::Refusal(why.into()), &is_old, latest), of_caps, of_plain_calls]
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

/// The parts of a query of `calls`, while its aggregates are still columns from [`FIRST_AGGREGATE`] up.
pub(crate) struct Parts<'a> {
    pub(crate) filter: &'a [Expr],
    pub(crate) keys: &'a [Expr],
    pub(crate) aggregates: &'a [Aggregate],
    pub(crate) having: &'a [Expr],
}

impl Parts<'_> {
    /// The conditions by which it names a span of time: it asks about each call that passes its filter and meets one.
    pub(crate) fn spans(&self, columns: &[Expr], is_distinct: bool) -> Vec<Expr> {
        let reads_time = |expr: &Expr| expr.contains(&|part| *part == CALL_TIME);
        let compares_time = |expr: &Expr| comparisons(expr).into_iter().any(reads_time);
        let divides_time = |expr: &Expr| *expr != CALL_TIME && reads_time(expr);
        if self.filter.iter().chain(self.keys).any(reads_time) || (is_distinct && columns.iter().any(divides_time)) {
            return vec![Expr::Constant(1)];
        }
        // It is what a call adds that counts, since the comparison may be negated or have an ELSE.
        let of_operands = self.aggregates.iter().filter_map(|aggregate| {
            let is_grouping = |it| matches!(aggregate, Aggregate::CountDistinct(_)) && divides_time(it);
            let operand = aggregate.operand().filter(|&it| compares_time(it) || is_grouping(it))?.clone();
            Some(match aggregate {
                Aggregate::Sum(_) | Aggregate::Max(_) => Expr::binary(Operator::NotEqual, operand, ZERO),
                _ => Expr::binary(Operator::Equal, Expr::Is(Box::new(operand), NULL), ZERO),
            })
        });
        let of_time = Vec::from_iter(self.aggregates.iter().map(|it| match it {
            Aggregate::Min(operand) | Aggregate::Max(operand) => reads_time(operand) && !compares_time(operand),
            _ => false,
        }));
        let is_time = |part: &Expr| match part {
            Expr::Column(column @ FIRST_AGGREGATE..) => of_time[column - FIRST_AGGREGATE],
            _ => *part == CALL_TIME,
        };
        // Only a call that meets a condition on the latest time can change its outcome.
        let latest = self.aggregates.iter().position(|it| *it == Aggregate::Max(CALL_TIME));
        let latest = latest.map(|position| Expr::Column(FIRST_AGGREGATE + position));
        let as_time = |part: &Expr| (Some(part) == latest.as_ref()).then_some(CALL_TIME);
        let compared = self.having.iter().chain(columns).flat_map(comparisons);
        let of_time = self.having.iter().chain(compared).filter(|it| it.contains(&is_time));
        of_time.map(|condition| condition.replacing(&as_time)).chain(of_operands).collect()
    }
}

/// Refuses a comparison that only a count beyond its cap could meet, as no row would ever be seen to. A rule may
/// also have none that only such a count could fail.
pub(crate) fn refuse_beyond_caps(
    catalog: &Catalog,
    table: Table,
    expr: &Expr,
    sets: &[Set],
    is_rule: bool,
) -> Result<()> {
    let capped = |part: &Expr| match (part, part.operands()) {
        (Expr::Within(_), [Expr::Column(number), _]) if table.has_results() => match ResultColumn::numbered(*number) {
            ResultColumn::Published { program, column } => Some((&catalog.programs[program].schema, column)),
            _ => None,
        },
        _ => None,
    };
    let ceiling = |part: &Expr| match (part, part.operands()) {
        _ if table == Table::Calls => (*part == CALL_DURATION).then_some(u16::MAX.into()),
        (Expr::Binary(Operator::Add, _), [first, second]) => {
            let ((schema, first), (other, second)) = capped(first).zip(capped(second))?;
            let counts_both =
                |counts: &[usize]| schema == other && [[first, second], [second, first]].iter().any(|it| it == counts);
            schema.caps().iter().find(|cap| counts_both(cap.counts)).map(|cap| cap.limit)
        }
        _ => capped(part).and_then(|(schema, column)| schema.ceiling(column)),
    };
    for comparison in comparisons(expr).into_iter().filter(|it| it.contains(&|part| ceiling(part).is_some())) {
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
            let name = if table == Table::Calls { "duration".into() } else { Vec::from_iter(names).join(" + ") };
            return invalid(format!(
                "{name} stops counting at {limit}, so a comparison with more cannot be answered; \
                 {name} >= {limit} finds all who have reached the cap"
            ));
        }
    }
    Ok(())
}

/// Why no row can meet a condition, if that is for a column which the cluster never fills.
pub(crate) fn idle_cause(catalog: &Catalog, condition: &Expr, sets: &[Vec<Value>]) -> Option<&'static str> {
    let cause = |column: &usize| catalog.idle_columns.iter().find(|(idle, _)| idle == column).map(|&(_, why)| why);
    let why = Expr::columns_of([condition]).iter().find_map(cause)?;
    let any_row = condition.replacing(&as_kept).replacing(&|part| match part {
        Expr::Column(column) => Some(cause(column).map_or(Expr::within(0, u64::MAX.into()), |_| ZERO)),
        _ => None,
    });
    (may_hold(any_row).evaluate(&Batch::new(1, Vec::new()), sets)[0] <= 0).then_some(why)
}

/// Leaves a pipeline only the values that are kept.
pub(crate) fn drop_bounds(pipeline: &mut Pipeline) {
    let grouped = pipeline.grouping.iter_mut().flat_map(|Grouping { keys, aggregates, having }| {
        keys.iter_mut().chain(aggregates.iter_mut().filter_map(Aggregate::operand_mut)).chain(having)
    });
    pipeline.filter.iter_mut().chain(grouped).chain(&mut pipeline.output.columns).for_each(|it| it.replace(&as_kept));
}

/// Whether a condition has values that are not known exactly, and may hold. The first is cheap and seldom so, and spares
/// the second.
pub(crate) fn may_hold_unseen(condition: &Expr) -> Expr {
    fn gather<'a>(expr: &'a Expr, found: &mut Vec<&'a Expr>) {
        match expr {
            Expr::Within(_) => _ = position_or_push(found, expr),
            _ => expr.operands().iter().for_each(|operand| gather(operand, found)),
        }
    }
    let mut bounded = Vec::new();
    gather(condition, &mut bounded);
    let is_open = |it: &Expr| Expr::binary(Operator::Less, it.operands()[0].clone(), it.operands()[1].clone());
    Expr::All(vec![Expr::Any(bounded.into_iter().map(is_open).collect()), may_hold(condition.clone())])
}

pub(crate) fn as_kept(part: &Expr) -> Option<Expr> {
    if let Expr::Within(bounds) = part { Some(bounds[0].clone()) } else { None }
}

pub(crate) fn has_bounds(expr: &Expr) -> bool {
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

pub(crate) fn search(filter: Vec<Expr>, grouping: Option<Grouping>) -> Pipeline {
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
