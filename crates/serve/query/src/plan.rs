//! From the tree of a `SELECT` to a source of rows, and a pipeline for them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::sync::Arc;

use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, SelectItem};
use tidewater_frontend::Pin;
use tidewater_model::{Time, VertexId};
use tidewater_protocol::results::ResultColumn;
use tidewater_scan::{Aggregate, Expr, Grouping, Output, Pipeline, ROWS_MAX, SortKey, Texts, Value};

use crate::bind::{Binder, FIRST_AGGREGATE, Typed, position_or_push, refuse_aggregates};
use crate::dictionary::Dictionary;
use crate::doubts::{self, Parts, Probe, Select};
use crate::error::{Result, invalid};
use crate::literal::{Comparison, subscriber};
use crate::marks::{Marks, Need};
use crate::memory::Memory;
use crate::order::RoundedOrder;
use crate::overflow;
use crate::syntax::{DEPTH_MAX, SQL_BYTES_MAX, on_large_stack, parse_query, too_deep};
use crate::tables::{Catalog, Naming, Table, Type, mark_columns};
use crate::walk::{LOOKUP_IDS_MAX, Walk};

/// The most columns of an answer or of a group. With [`ROWS_MAX`], it bounds a query's memory.
const COLUMNS_MAX: usize = 64;
/// A query has fewer terms than bytes, unless aliases multiply them.
const TERMS_MAX: usize = 2 * SQL_BYTES_MAX;
/// A column is named after its expression if that has at most this many terms. Printing a tree is recursive.
const NAMING_TERMS_MAX: usize = 16;
/// The longest text that a statement may put in each of any number of rows.
const TEXT_BYTES_MAX: usize = 64;

/// A query that is ready to be answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub(crate) source: Source,
    /// It lacks its sets. Its output may go on beyond `columns`, with values that only order the rows.
    pub(crate) pipeline: Pipeline,
    pub(crate) sets: Vec<Set>,
    /// So many of the pipeline's first rows are skipped.
    pub(crate) offset: usize,
    pub(crate) probes: Vec<Probe>,
    pub(crate) rounded_order: Option<RoundedOrder>,
    columns: Vec<Column>,
    /// A subquery has them only if it reads the marks.
    texts: Arc<Texts>,
    pub(crate) marks: Arc<Marks>,
    /// What the whole statement reads of the marks.
    need: Need,
    time_resolution: Option<Time>,
    /// The digits that the whole statement takes for ids, though they are national numbers too.
    doubtful_ids: Vec<VertexId>,
}

/// One column of an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Column {
    pub name: String,
    pub shown_as: Type,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Table(Table),
    Walk(Walk),
}

/// What follows an `IN`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Set {
    Listed(Vec<Value>),
    Selected(Box<Plan>),
}

/// What the `SELECT`s of one query share.
pub(crate) struct Planner<'a> {
    pub(crate) catalog: &'a Catalog,
    pub(crate) dictionary: &'a Dictionary,
    need: Cell<Need>,
    depth: Cell<usize>,
    programs_read: RefCell<BTreeSet<usize>>,
    doubtful_ids: RefCell<BTreeSet<VertexId>>,
}

/// A parameter of a function that gives rows: its name, its default and its range. Only a subscriber has no default.
type Parameter = (&'static str, Option<u64>, RangeInclusive<u64>);

impl Plan {
    /// Plans a query of a pinned superstep. As on every route, digits that are also a national number are
    /// an id only if it has a call or a mark. Any marks that it reads are fetched now, and charged to `memory`.
    pub async fn of(sql: &str, pin: &Pin, naming: &Naming, memory: &Memory) -> Result<Self> {
        let mut catalog = Catalog::of(pin, naming);
        let plan = Self::new(sql, &catalog).await?;
        for ids in plan.doubtful_ids.chunks(LOOKUP_IDS_MAX) {
            catalog.absent_ids.extend(pin.unknown_among(ids).await?);
        }
        if plan.need > Need::Nothing {
            catalog.marks = Arc::new(Marks::read(pin, plan.need, memory).await?);
        } else if catalog.absent_ids.is_empty() {
            return Ok(plan);
        }
        Self::new(sql, &catalog).await
    }

    /// Plans a query. One that reads a program which has not converged gets one more column, `converged`, which is false.
    pub async fn new(sql: &str, catalog: &Catalog) -> Result<Self> {
        let (sql, catalog) = (sql.to_owned(), catalog.clone());
        on_large_stack(move || Self::on_this_thread(&sql, &catalog)).await
    }

    pub(crate) fn on_this_thread(sql: &str, catalog: &Catalog) -> Result<Self> {
        let query = parse_query(sql)?;
        Dictionary::plan_with(sql, &catalog.marks, |dictionary| Planner::new(catalog, dictionary).statement(&query))
    }

    /// The columns of its answer.
    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    /// What the values of its columns of [text](Type::Text) stand for.
    pub fn texts(&self) -> &Arc<Texts> {
        &self.texts
    }

    /// If its answer shows times that are rounded down, the seconds by which they may be early.
    pub fn time_resolution(&self) -> Option<Time> {
        self.time_resolution
    }
}

impl Set {
    pub(crate) fn listed(values: BTreeSet<Value>) -> Self {
        Self::Listed(Vec::from_iter(values))
    }

    /// A value that is selected twice counts once against the budget, unless that would change what a limit keeps.
    pub(crate) fn selected(mut plan: Plan) -> Self {
        let output = &mut plan.pipeline.output;
        if output.limit.is_none() && plan.offset == 0 {
            *output = Output { columns: output.columns[..1].to_vec(), is_distinct: true, ..Output::default() };
            plan.rounded_order = None;
        }
        Self::Selected(Box::new(plan))
    }
}

impl<'a> Planner<'a> {
    pub(crate) fn new(catalog: &'a Catalog, dictionary: &'a Dictionary) -> Self {
        Self {
            catalog,
            dictionary,
            need: Cell::default(),
            depth: Cell::new(0),
            programs_read: RefCell::default(),
            doubtful_ids: RefCell::default(),
        }
    }

    pub(crate) fn nested<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let depth = self.depth.replace(self.depth.get() + 1);
        let outcome = if depth < DEPTH_MAX { work() } else { too_deep() };
        self.depth.set(depth);
        outcome
    }

    pub(crate) fn spend(&self, terms: usize) -> Result<()> {
        self.dictionary.terms.set(self.dictionary.terms.get() + terms);
        if self.dictionary.terms.get() > TERMS_MAX {
            return invalid(format!(
                "the query is too long: it has over {TERMS_MAX} terms once aliases are written out"
            ));
        }
        Ok(())
    }

    /// Repeats an expression that an alias or a position stands for.
    pub(crate) fn copy(&self, typed: &Typed) -> Result<Typed> {
        self.spend(typed.expr.terms()).map(|()| typed.clone())
    }

    /// One of the statement's texts as a value.
    pub(crate) fn text(&self, text: &str) -> Typed {
        Typed::new(Expr::Constant(self.dictionary.value(text)), Type::Text)
    }

    /// The same for one that an answer may show.
    pub(crate) fn shown_text(&self, text: &str) -> Result<Typed> {
        if text.len() > TEXT_BYTES_MAX {
            return invalid(format!("a text that is used as a value may have at most {TEXT_BYTES_MAX} bytes"));
        }
        Ok(self.text(text))
    }

    pub(crate) fn need(&self, need: Need) {
        self.need.set(self.need.get().max(need));
    }

    pub(crate) fn note_result_column(&self, number: usize) {
        if let ResultColumn::Published { program, .. } = ResultColumn::numbered(number) {
            self.programs_read.borrow_mut().insert(program);
        }
    }

    /// Whether digits that are also a national number stand for this id.
    pub(crate) fn takes_as_id(&self, id: VertexId) -> bool {
        self.doubtful_ids.borrow_mut().insert(id);
        !self.catalog.absent_ids.contains(&id)
    }

    fn statement(self, query: &ast::Query) -> Result<Plan> {
        let mut plan = self.query(query, false)?;
        (plan.texts, plan.need) = (Arc::clone(self.dictionary.texts()), self.need.get());
        plan.doubtful_ids.extend(self.doubtful_ids.take());
        if self.programs_read.take().into_iter().any(|program| !self.catalog.programs[program].has_converged) {
            let Output { columns, order, .. } = &mut plan.pipeline.output;
            columns.insert(plan.columns.len(), Expr::Constant(0));
            order.iter_mut().for_each(|key| key.column += usize::from(key.column >= plan.columns.len()));
            plan.columns.push(Column { name: "converged".into(), shown_as: Type::Boolean });
        }
        Ok(plan)
    }

    pub(crate) fn query(&self, query: &ast::Query, is_subquery: bool) -> Result<Plan> {
        let ast::SetExpr::Select(select) = &*query.body else {
            return invalid("a query is one SELECT, with no parentheses around it");
        };
        let (source, own_condition, table_name) = self.source(&select.from)?;
        let table = if let Source::Table(table) = source { table } else { Table::Reached };
        let mut binder = Binder::new(self, Some((table, &table_name)));
        let (names, selected) = self.projection(&mut binder, table, &select.projection)?;
        let mut filter = conjuncts(select.selection.as_ref().map(|tree| binder.condition(tree)).transpose()?);
        filter.extend(own_condition);
        filter.iter().try_for_each(|condition| refuse_aggregates(condition, "WHERE"))?;

        let ast::GroupByExpr::Expressions(group_by, _) = &select.group_by else {
            return invalid("GROUP BY ALL is not supported; list the columns");
        };
        let keys = group_by.iter().map(|tree| self.key(&mut binder, tree, &selected));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        keys.iter().try_for_each(|key| refuse_aggregates(key, "GROUP BY"))?;
        let is_grouped = |binder: &Binder| !keys.is_empty() || !binder.aggregates.is_empty() || select.having.is_some();
        binder.keys = is_grouped(&binder).then(|| keys.clone());
        let mut having = conjuncts(select.having.as_ref().map(|tree| binder.condition(tree)).transpose()?);

        let mut columns = Vec::from_iter(selected.iter().map(|typed| typed.expr.clone()));
        let order = self.order(&mut binder, query.order_by.as_ref(), &selected, &mut columns)?;
        let is_distinct = matches!(select.distinct, Some(ast::Distinct::Distinct));
        if is_distinct && columns.len() > selected.len() {
            return invalid("with DISTINCT, whatever is in ORDER BY must be selected too");
        }
        if columns.len().max(keys.len() + binder.aggregates.len()) > COLUMNS_MAX {
            return invalid(format!("a query may have at most {COLUMNS_MAX} columns, and as many keys and aggregates"));
        }
        let (limit, offset) = self.limit(query.limit_clause.as_ref())?;
        let operands = binder.aggregates.iter().filter_map(Aggregate::operand);
        let written = Vec::from_iter(filter.iter().chain(&keys).chain(operands).chain(&having).chain(&columns));
        written.iter().try_for_each(|it| doubts::refuse_beyond_caps(self.catalog, table, it, &binder.sets, false))?;
        let parts = Parts { filter: &filter, keys: &keys, aggregates: &binder.aggregates, having: &having };
        let spans = if table == Table::Calls { parts.spans(&columns, is_distinct) } else { Vec::new() };
        let mut grouping = None;
        if is_grouped(&binder) {
            columns.iter_mut().chain(&mut having).try_for_each(|expr| self.read_from_groups(expr, &keys, table))?;
            grouping = Some(Grouping { keys, aggregates: binder.aggregates, having });
        }
        let output = Output { columns, is_distinct, order, limit };
        let mut pipeline = Pipeline { filter, grouping, output, sets: Vec::new() };
        let mut probes = Select { catalog: self.catalog, table, pipeline: &pipeline, is_subquery, spans }.probes();
        let rounded_order = RoundedOrder::of(self.catalog, table, &mut pipeline.output);
        doubts::drop_bounds(&mut pipeline);
        probes.extend(overflow::probes(self.catalog, table, &pipeline));
        let shows_rounded_times = selected.iter().any(|it| table.is_rounded(&it.expr));
        Ok(Plan {
            source,
            pipeline,
            sets: binder.sets,
            offset,
            probes,
            rounded_order,
            texts: if table == Table::Marks { Arc::clone(self.dictionary.texts()) } else { Arc::default() },
            marks: Arc::clone(&self.catalog.marks),
            need: Need::Nothing,
            time_resolution: shows_rounded_times.then(|| self.catalog.time_resolution()),
            doubtful_ids: Vec::new(),
            columns: names.into_iter().zip(selected).map(|(name, it)| Column { name, shown_as: it.shown_as }).collect(),
        })
    }

    /// The source of rows, any condition that its name implies, and what the query calls it.
    fn source(&self, from: &[ast::TableWithJoins]) -> Result<(Source, Option<Expr>, String)> {
        const ID: RangeInclusive<u64> = 0..=u64::MAX;
        const MAX_DEGREE: Parameter = ("max_degree", Some(1024), 0..=u64::MAX);
        let [ast::TableWithJoins { relation: ast::TableFactor::Table { name, alias, args, .. }, .. }] = from else {
            return invalid(
                "a query needs FROM and one table or function; joins, and subqueries there, are not supported",
            );
        };
        if alias.as_ref().is_some_and(|alias| !alias.columns.is_empty()) {
            return invalid("renaming a table's columns is not supported; use AS after each");
        }
        let name = name.to_string().trim_matches('"').to_ascii_lowercase();
        let source = match (&*name, args) {
            ("subscribers", None) => Source::Table(Table::Subscribers),
            ("edges", None) => Source::Table(Table::Edges),
            ("calls", None) => Source::Table(Table::Calls),
            ("links", None) => Source::Table(Table::Links),
            ("marks" | "flags", None) => {
                self.need(Need::Numbers);
                Source::Table(Table::Marks)
            }
            ("neighbours", Some(given)) => {
                let parameters = [("id", None, ID), ("hops", Some(2), 1..=4), MAX_DEGREE];
                let [start, hops, max_degree] = self.arguments(&name, &given.args, parameters)?;
                Source::Walk(Walk { start, end: None, hops, max_degree })
            }
            ("path", Some(given)) => {
                let parameters = [("a", None, ID), ("b", None, ID), ("max_hops", Some(6), 1..=100), MAX_DEGREE];
                let [start, end, hops, max_degree] = self.arguments(&name, &given.args, parameters)?;
                Source::Walk(Walk { start, end: Some(end), hops, max_degree })
            }
            _ => {
                let known = "subscribers, edges, calls, links, marks, flags, neighbours(id) and path(a, b)";
                return invalid(format!("there is no such table or function as {name}; there are {known}"));
            }
        };
        let condition = (name == "flags").then_some(Expr::Column(mark_columns::STATE));
        Ok((source, condition, alias.as_ref().map_or(name, |alias| alias.name.value.clone())))
    }

    fn arguments<const N: usize>(
        &self,
        function: &str,
        given: &[FunctionArg],
        parameters: [Parameter; N],
    ) -> Result<[u64; N]> {
        let mut trees = [None; N];
        for (position, argument) in given.iter().enumerate() {
            let (position, argument) = match argument {
                FunctionArg::Unnamed(argument) => (Some(position), argument),
                FunctionArg::Named { name, arg, .. } => {
                    (parameters.iter().position(|(known, ..)| known.eq_ignore_ascii_case(&name.value)), arg)
                }
                FunctionArg::ExprNamed { arg, .. } => (None, arg),
            };
            match (position.and_then(|position| trees.get_mut(position)), argument) {
                (Some(place @ None), FunctionArgExpr::Expr(tree)) => *place = Some(tree),
                _ => return invalid(format!("{function} takes {}, once each", parameters.map(|it| it.0).join(", "))),
            }
        }
        let mut values = [0; N];
        for ((value, tree), (name, default, range)) in values.iter_mut().zip(trees).zip(parameters) {
            *value = match (tree, default) {
                (Some(tree), None) if let Some(id) = subscriber(self, tree, Comparison::Equality)? => id,
                (Some(tree), _) => self.constant(tree, &format!("{name} of {function}"), range)?,
                (None, Some(default)) => default,
                (None, None) => return invalid(format!("{function} needs the argument {name}")),
            };
        }
        Ok(values)
    }

    pub(crate) fn constant<T>(&self, tree: &ast::Expr, name: &str, range: RangeInclusive<T>) -> Result<T>
    where
        T: TryFrom<Value> + PartialOrd + Display,
    {
        match Binder::new(self, None).whole_number(tree)? {
            Expr::Constant(value)
                if let Ok(value) = T::try_from(value)
                    && range.contains(&value) =>
            {
                Ok(value)
            }
            _ => invalid(format!("{name} must be a number from {} to {}", range.start(), range.end())),
        }
    }

    /// The names and expressions of the selected columns. Their aliases are in scope afterwards.
    fn projection(&self, binder: &mut Binder, table: Table, items: &[SelectItem]) -> Result<(Vec<String>, Vec<Typed>)> {
        let mut columns = Vec::new();
        let mut aliases = Vec::new();
        for item in items.iter().take(COLUMNS_MAX + 1) {
            match item {
                SelectItem::Wildcard(_) => {
                    columns.extend(self.catalog.fields(table).iter().map(|it| (it.name.clone(), binder.field(it))));
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    columns.push((alias.value.clone(), binder.bind(expr)?));
                    aliases.extend(columns.last().cloned());
                }
                SelectItem::UnnamedExpr(tree) => {
                    let terms_before = self.dictionary.terms.get();
                    let typed = binder.bind(tree)?;
                    let name = match tree {
                        ast::Expr::Identifier(name) => name.value.clone(),
                        ast::Expr::CompoundIdentifier(parts) => parts[parts.len() - 1].value.clone(),
                        _ if self.dictionary.terms.get() - terms_before <= NAMING_TERMS_MAX => tree.to_string(),
                        _ => format!("column{}", columns.len() + 1),
                    };
                    columns.push((name.to_ascii_lowercase(), typed));
                }
                _ => return invalid("only expressions, with or without AS, and a plain * can be selected"),
            }
        }
        binder.aliases = aliases;
        Ok(columns.into_iter().unzip())
    }

    /// An item of `GROUP BY` or `ORDER BY`, where a bare number is a selected column's position.
    fn key(&self, binder: &mut Binder, tree: &ast::Expr, selected: &[Typed]) -> Result<Expr> {
        if let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(..), .. }) = tree {
            let position = self.constant(tree, "a column's position", 1..=selected.len() as u64)?;
            return Ok(self.copy(&selected[position as usize - 1])?.expr);
        }
        Ok(binder.bind(tree)?.expr)
    }

    /// The keys of the order. Any that is not among `columns` is added to them.
    fn order(
        &self,
        binder: &mut Binder,
        order_by: Option<&ast::OrderBy>,
        selected: &[Typed],
        columns: &mut Vec<Expr>,
    ) -> Result<Vec<SortKey>> {
        let items = match order_by.map(|order_by| &order_by.kind) {
            None => return Ok(Vec::new()),
            Some(ast::OrderByKind::Expressions(items)) if items.len() <= COLUMNS_MAX => items,
            Some(_) => return invalid(format!("ORDER BY takes a list of at most {COLUMNS_MAX} expressions")),
        };
        let keys = items.iter().map(|item| {
            let alias = if let ast::Expr::Identifier(name) = &item.expr { binder.alias(&name.value)? } else { None };
            let expr = alias.map_or_else(|| self.key(binder, &item.expr, selected), |alias| Ok(alias.expr))?;
            let is_descending = matches!(item.options.sort, Some(ast::OrderBySort::Desc));
            Ok(SortKey { column: position_or_push(columns, expr), is_descending })
        });
        keys.collect()
    }

    /// How many rows are needed, and how many of those are skipped. Any limit over the budget acts as one that is just
    /// over it: an answer that reaches it is refused.
    fn limit(&self, clause: Option<&ast::LimitClause>) -> Result<(Option<usize>, usize)> {
        let (limit, offset) = match clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(_) => return invalid("LIMIT takes one number"),
        };
        let rows = |tree, name| Ok(self.constant(tree, name, 0..=u64::MAX)?.min(ROWS_MAX as u64 + 1) as usize);
        let offset = offset.map_or(Ok(0), |tree| rows(tree, "OFFSET"))?;
        let limit = limit.map(|tree| -> Result<usize> { rows(tree, "LIMIT") }).transpose()?;
        Ok((limit.map(|limit| (offset + limit).min(ROWS_MAX + 1)), offset))
    }

    /// Rewrites an expression over the table's rows and aggregates as one over the groups' rows.
    fn read_from_groups(&self, expr: &mut Expr, keys: &[Expr], table: Table) -> Result<()> {
        let column = match (keys.iter().position(|key| key == expr), &*expr) {
            (Some(key), _) => key,
            (None, &Expr::Column(aggregate @ FIRST_AGGREGATE..)) => keys.len() + aggregate - FIRST_AGGREGATE,
            (None, &Expr::Column(number)) => {
                let field = self.catalog.fields(table).into_iter().find(|field| field.number == number);
                let name = field.map_or("every column".into(), |field| field.name);
                return invalid(format!("{name} must be in GROUP BY, or within an aggregate"));
            }
            (None, _) => {
                return expr.operands_mut().iter_mut().try_for_each(|it| self.read_from_groups(it, keys, table));
            }
        };
        *expr = Expr::Column(column);
        Ok(())
    }
}

/// The conditions that `AND` joins.
fn conjuncts(condition: Option<Expr>) -> Vec<Expr> {
    match condition {
        Some(Expr::All(conditions)) => conditions.into_iter().flat_map(|it| conjuncts(Some(it))).collect(),
        other => Vec::from_iter(other),
    }
}
