//! Has the workers run a plan's pipeline over their rows, and merges what they send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tidewater_frontend::Pin;
use tidewater_model::{Rank, VertexId};
use tidewater_protocol::results::edge_columns::{DST, SRC};
use tidewater_protocol::results::{Cursor, ResultColumn, Scan, ScannedTable};
use tidewater_scan::{Batch, Execution, Expr, Output, OverBudget, Partial, Pipeline, ROWS_MAX, Value};

use crate::access::{can_read_callees, named_ids, prefers_callees, simplify_counts_of_edges};
use crate::error::{QueryError, Result, invalid};
use crate::plan::{Plan, Set, Source};
use crate::tables::Table;
use crate::walk::{LOOKUP_IDS_MAX, Reached};

/// The most values in all the sets of one `SELECT`, which every worker is sent.
const SET_VALUES_MAX: usize = 5 * ROWS_MAX;
/// How many workers are asked at once, which bounds the pages that the gateway holds.
const WORKERS_AT_ONCE: usize = 64;
/// Likewise for a stream, whose pages are full, and wait for the client.
const STREAMING_WORKERS_AT_ONCE: usize = 16;

/// What the workers make of their rows, in no order. After an error the rest are missing.
type Partials = BoxStream<'static, Result<Partial>>;

/// The cells of a query's answer, row after row.
pub fn answer<'a>(plan: &'a Plan, pin: &'a Pin) -> BoxFuture<'a, Result<Vec<Value>>> {
    let answering = async move {
        let run = Run::new(plan, pin, WORKERS_AT_ONCE).await?;
        let mut outcome = run.merge(run.partials(plan.source).await?).await;
        // Groups by one end that are too many to merge can still be finished at the owners of that end.
        if plan.source == Source::Table(Table::Edges) && matches!(outcome, Err(QueryError::OverBudget(_))) {
            let has_read_callees = prefers_callees(&run.pipeline);
            if has_read_callees && run.pipeline.groups_by(SRC) {
                outcome = run.merge(run.edges_by_caller().await?).await;
            } else if !has_read_callees && run.pipeline.groups_by(DST) && can_read_callees(&run.pipeline) {
                outcome = run.merge(run.scan(ScannedTable::EdgesByCallee).await?).await;
            }
        }
        let mut cells = outcome?;
        let mut columns = (0..run.pipeline.output.columns.len()).cycle();
        cells.retain(|_| columns.next().is_some_and(|column| column < plan.columns().len()));
        Ok(cells)
    };
    answering.boxed()
}

/// The same in pages of whole rows, in no order and with no bound on their number.
pub async fn stream(plan: &Plan, pin: &Pin) -> Result<BoxStream<'static, Result<Vec<Value>>>> {
    let Pipeline { grouping, output, .. } = &plan.pipeline;
    if grouping.is_some() || output.is_distinct || !output.order.is_empty() || output.limit.is_some() {
        return invalid("a streamed query cannot have aggregates, GROUP BY, DISTINCT, ORDER BY or LIMIT");
    }
    let run = Run::new(plan, pin, STREAMING_WORKERS_AT_ONCE).await?;
    Ok(run.partials(plan.source).await?.map_ok(Partial::into_cells).boxed())
}

/// A pipeline whose subqueries have been answered, and the superstep that it reads.
#[derive(Clone)]
struct Run {
    pin: Pin,
    pipeline: Arc<Pipeline>,
    workers_at_once: usize,
}

impl Run {
    async fn new(plan: &Plan, pin: &Pin, workers_at_once: usize) -> Result<Self> {
        let mut pipeline = plan.pipeline.clone();
        for set in &plan.sets {
            pipeline.sets.push(match set {
                Set::Listed(values) => values.clone(),
                Set::Selected(subquery) => values_of(subquery, pin).await?,
            });
            if pipeline.sets.iter().map(Vec::len).sum::<usize>() > SET_VALUES_MAX {
                return Err(QueryError::TooLarge(format!("the subqueries have over {SET_VALUES_MAX} values in all")));
            }
        }
        if plan.source == Source::Table(Table::Edges) {
            simplify_counts_of_edges(&mut pipeline);
        }
        Ok(Self { pin: pin.clone(), pipeline: Arc::new(pipeline), workers_at_once })
    }

    async fn merge(&self, mut partials: Partials) -> Result<Vec<Value>> {
        let mut execution = Execution::new(&self.pipeline);
        while let Some(partial) = partials.try_next().await? {
            execution.merge(partial)?;
        }
        Ok(execution.finish()?)
    }

    async fn partials(&self, source: Source) -> Result<Partials> {
        match source {
            Source::Walk(walk) => Ok(self.look_up(walk.run(&self.pin).await?)),
            Source::Table(Table::Subscribers | Table::Reached) => {
                Ok(match named_ids(&self.pipeline, [ResultColumn::Id.number()]) {
                    Some([ids]) => self.look_up(ids.into_iter().map(|id| Reached { id, hops: 0 }).collect()),
                    None => self.scan_all(ScannedTable::Subscribers),
                })
            }
            Source::Table(Table::Edges) if prefers_callees(&self.pipeline) => {
                self.scan(ScannedTable::EdgesByCallee).await
            }
            Source::Table(Table::Edges) => self.edges_by_caller().await,
            Source::Table(Table::Calls) => self.scan(ScannedTable::Calls).await,
            Source::Table(Table::Links) => self.scan(ScannedTable::Links).await,
        }
    }

    /// If the filter names callees, their callers are found first, so that only those need be read.
    async fn edges_by_caller(&self) -> Result<Partials> {
        let table = ScannedTable::EdgesByCaller;
        let Some([mut callers, callees]) = named_ids(&self.pipeline, [SRC, DST]) else {
            return Ok(self.scan_all(table));
        };
        if callees.is_empty() {
            return self.scan_only(table, callers).await;
        }
        let pipeline = Pipeline {
            output: Output { columns: vec![Expr::Column(SRC)], is_distinct: true, ..Output::default() },
            ..Pipeline::default()
        };
        let search = Self { pipeline: Arc::new(pipeline), ..self.clone() };
        match search.merge(search.scan_only(ScannedTable::EdgesByCallee, callees).await?).await {
            Ok(found) => callers.extend(found.into_iter().map(|id| id as VertexId)),
            Err(QueryError::OverBudget(_)) => return self.scan(table).await,
            Err(error) => return Err(error),
        }
        self.scan_only(table, Vec::from_iter(BTreeSet::from_iter(callers))).await
    }

    /// Reads a table that is kept with the graph: only the vertices that the filter names, if it names any.
    async fn scan(&self, table: ScannedTable) -> Result<Partials> {
        match named_ids(&self.pipeline, [table.vertex_column()]) {
            Some([ids]) => self.scan_only(table, ids).await,
            None => Ok(self.scan_all(table)),
        }
    }

    fn scan_all(&self, table: ScannedTable) -> Partials {
        self.ask(table, self.pin.ranks().into_iter().map(|rank| (rank, None)).collect())
    }

    /// The ids must be distinct.
    async fn scan_only(&self, table: ScannedTable, ids: Vec<VertexId>) -> Result<Partials> {
        let mut by_owner = BTreeMap::<Rank, Vec<VertexId>>::new();
        for ids in ids.chunks(LOOKUP_IDS_MAX) {
            for result in self.pin.lookup(ids).await?.into_iter().flatten() {
                by_owner.entry(result.owner).or_default().push(result.id);
            }
        }
        // An activity may outlive its vertex, and then no result names its owner.
        let is_any_missing = by_owner.values().map(Vec::len).sum::<usize>() < ids.len();
        if is_any_missing && matches!(table, ScannedTable::Calls | ScannedTable::Links) {
            let ids = Arc::<[VertexId]>::from(ids);
            return Ok(self.ask(table, self.pin.ranks().into_iter().map(|rank| (rank, Some(ids.clone()))).collect()));
        }
        Ok(self.ask(table, by_owner.into_iter().map(|(owner, ids)| (owner, Some(ids.into()))).collect()))
    }

    /// Asks each of some workers for page after page.
    fn ask(&self, table: ScannedTable, workers: Vec<(Rank, Option<Arc<[VertexId]>>)>) -> Partials {
        let pages_of = |(rank, only)| {
            let scan = Scan { table, pipeline: Arc::clone(&self.pipeline), only };
            let first = (self.pin.clone(), scan, Some(Cursor::default()));
            let pages = stream::try_unfold(first, move |(pin, scan, cursor)| async move {
                let Some(cursor) = cursor else { return Ok(None) };
                let (partial, next) = pin.scan(rank, scan.clone(), cursor).await??;
                Ok(Some((partial, (pin, scan, next))))
            });
            pages.boxed()
        };
        let streams: Vec<Partials> = workers.into_iter().map(pages_of).collect();
        stream::iter(streams).flatten_unordered(self.workers_at_once).boxed()
    }

    /// Fetches the results of some subscribers, and runs the pipeline over them here.
    fn look_up(&self, subscribers: Vec<Reached>) -> Partials {
        let run = self.clone();
        let parts = stream::iter(subscribers).chunks(LOOKUP_IDS_MAX);
        parts.then(move |part| run.clone().partial_of(part)).boxed()
    }

    async fn partial_of(self, subscribers: Vec<Reached>) -> Result<Partial> {
        let ids: Vec<_> = subscribers.iter().map(|reached| reached.id).collect();
        let results = self.pin.lookup(&ids).await?;
        let rows =
            Vec::from_iter(subscribers.iter().zip(&results).filter_map(|(it, result)| Some((it, result.as_ref()?))));
        let mut execution = Execution::new(&self.pipeline);
        execution.push(Batch::of_columns(rows.len(), &self.pipeline.columns(), |number| {
            let cells = rows.iter().map(|(reached, result)| match ResultColumn::numbered(number) {
                ResultColumn::Id => reached.id,
                ResultColumn::Hops => reached.hops,
                ResultColumn::Published { program, column } => result.rows[program][column],
            });
            cells.map(Value::from).collect()
        }))?;
        if self.pipeline.groups_by(ResultColumn::Id.number()) {
            execution.close_groups();
        }
        Ok(execution.into_partial())
    }
}

/// A subquery's values, sorted.
async fn values_of(subquery: &Plan, pin: &Pin) -> Result<Vec<Value>> {
    match answer(subquery, pin).await {
        Ok(values) => Ok(Vec::from_iter(BTreeSet::from_iter(values))),
        Err(QueryError::OverBudget(OverBudget::Rows)) => {
            Err(QueryError::TooLarge(format!("a subquery has over {ROWS_MAX} values; add a condition or a LIMIT")))
        }
        Err(error) => Err(error),
    }
}
