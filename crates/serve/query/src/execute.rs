//! Has the workers run a plan's pipeline over their rows, and merges what they send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tidewater_frontend::Pin;
use tidewater_model::{Rank, VertexId};
use tidewater_protocol::results::edge_columns::{DST, SRC};
use tidewater_protocol::results::{Cursor, ResultColumn, Scan, ScannedTable};
use tidewater_scan::{Batch, Execution, Expr, Output, OverBudget, Partial, Pipeline, ROWS_MAX, Texts, Value};

use crate::access::{can_read_callees, named_ids, prefers_callees, simplify_counts_of_edges};
use crate::doubts::{Doubt, NO_FIELDS, Probe};
use crate::error::{QueryError, Result, invalid};
use crate::marks::Marks;
use crate::memory::{Charge, Memory};
use crate::plan::{Plan, Set, Source};
use crate::tables::{Table, mark_columns};
use crate::walk::{LOOKUP_IDS_MAX, Reached, result_bytes};

/// The most values in all the sets of one `SELECT`, which every worker is sent.
const SET_VALUES_MAX: usize = 5 * ROWS_MAX;
/// How many workers are asked at once.
const WORKERS_AT_ONCE: usize = 64;
/// Likewise for a stream, whose pages are full, and wait for the client.
const STREAMING_WORKERS_AT_ONCE: usize = 16;
/// Fewer are asked if their requests, each of which has all the sets, would take more than this.
const REQUEST_BYTES_MAX: usize = 64 << 20;
/// A stream's page of marks then has a few MiB, even if every value is the longest reason.
const MARK_VALUES_AT_ONCE: usize = 8_192;

/// What the workers make of their rows, in no order. After an error the rest are missing.
type Partials = BoxStream<'static, Result<Partial>>;

/// A query's answer.
#[derive(Debug)]
pub struct Answer<Cells = Vec<Value>> {
    /// Row after row.
    pub cells: Cells,
    /// False if it may depend on what a cap has left out.
    pub is_complete: bool,
}

/// Pages of whole rows.
type Pages = BoxStream<'static, Result<Vec<Value>>>;

/// Answers a query.
pub fn answer<'a>(plan: &'a Plan, pin: &'a Pin, memory: &'a Memory) -> BoxFuture<'a, Result<Answer>> {
    let answering = async move {
        let Answer { cells: (run, _sets), is_complete } = Run::new(plan, pin, memory, WORKERS_AT_ONCE).await?;
        let mut outcome = run.merge(run.partials().await?).await;
        // Groups by one end that are too many to merge can still be finished at the owners of that end.
        if plan.source == Source::Table(Table::Edges) && outcome.as_ref().is_err_and(is_too_large) {
            let has_read_callees = prefers_callees(&run.pipeline);
            if has_read_callees && run.pipeline.groups_by(SRC) {
                outcome = run.merge(run.edges_by_caller().await?).await;
            } else if !has_read_callees && run.pipeline.groups_by(DST) && can_read_callees(&run.pipeline) {
                outcome = run.merge(run.scan(ScannedTable::EdgesByCallee).await?).await;
            }
        }
        let (mut cells, width) = (outcome?, run.pipeline.output.columns.len());
        if let Some(order) = &plan.rounded_order {
            order.check(&run.pipeline.output, plan.offset, &mut cells)?;
        }
        let mut places = 0..;
        cells
            .retain(|_| places.next().is_some_and(|at| at / width >= plan.offset && at % width < plan.columns().len()));
        Ok(Answer { cells, is_complete })
    };
    answering.boxed()
}

/// The same in no order, and with no bound on the number of rows. Only its subqueries, its walk and its probes need
/// the `memory`, so a slow client keeps no other query waiting, unless its plan holds very many marks.
pub async fn stream(plan: &Plan, pin: &Pin, memory: Memory) -> Result<Answer<Pages>> {
    let Pipeline { grouping, output, .. } = &plan.pipeline;
    if grouping.is_some() || output.is_distinct || !output.order.is_empty() || output.limit.is_some() || plan.offset > 0
    {
        return invalid("a streamed query cannot have aggregates, GROUP BY, DISTINCT, ORDER BY, LIMIT or OFFSET");
    }
    let Answer { cells: (run, _sets), is_complete } = Run::new(plan, pin, &memory, STREAMING_WORKERS_AT_ONCE).await?;
    let run = Run { memory: Memory::new(async {}), ..run };
    run.memory.become_large().await;
    let held = (plan.marks.len() > 0).then_some(memory);
    let pages = run.partials().await?.map_ok(move |partial| {
        let _until_the_last_page = &held;
        partial.into_cells()
    });
    Ok(Answer { cells: pages.boxed(), is_complete })
}

/// Whether a query's answer would be complete, without fetching it.
pub async fn is_complete(plan: &Plan, pin: &Pin, memory: &Memory) -> Result<bool> {
    Ok(Run::new(plan, pin, memory, WORKERS_AT_ONCE).await?.is_complete)
}

/// A pipeline whose subqueries have been answered, and the rows that it reads.
#[derive(Clone)]
struct Run {
    pin: Pin,
    table: Table,
    /// What a walk has found.
    reached: Arc<[Reached]>,
    marks: Arc<Marks>,
    texts: Arc<Texts>,
    pipeline: Arc<Pipeline>,
    memory: Memory,
    workers_at_once: usize,
}

impl Run {
    /// It comes with the charge for its sets, once the plan's probes have found no reason to refuse it.
    async fn new(plan: &Plan, pin: &Pin, memory: &Memory, workers_max: usize) -> Result<Answer<(Self, Charge)>> {
        let (mut pipeline, mut charge, mut is_complete) = (plan.pipeline.clone(), memory.charge(), true);
        let mut workers_at_once = workers_max.min(pin.ranks().len());
        for set in &plan.sets {
            pipeline.sets.push(match set {
                Set::Listed(values) => values.clone(),
                Set::Selected(subquery) => {
                    let values = values_of(subquery, pin, memory).await?;
                    is_complete &= values.is_complete;
                    values.cells
                }
            });
            let values: usize = pipeline.sets.iter().map(Vec::len).sum();
            if values > SET_VALUES_MAX {
                return Err(QueryError::TooLarge(format!("the subqueries have over {SET_VALUES_MAX} values in all")));
            }
            let bytes = values * size_of::<Value>();
            workers_at_once = workers_at_once.min(REQUEST_BYTES_MAX / bytes.max(1));
            charge.set(bytes * (1 + usize::from(!plan.probes.is_empty()) + workers_at_once)).await?;
        }
        let (table, reached) = match plan.source {
            Source::Table(table) => (table, Vec::new()),
            Source::Walk(walk) => {
                let found = walk.run(pin, memory).await?;
                is_complete &= found.is_complete;
                (Table::Reached, found.rows)
            }
        };
        if table == Table::Edges {
            simplify_counts_of_edges(&mut pipeline);
        }
        let (pin, memory) = (pin.clone(), memory.clone());
        let (marks, texts, pipeline) = (Arc::clone(&plan.marks), Arc::clone(plan.texts()), Arc::new(pipeline));
        let run = Self { pin, table, reached: reached.into(), marks, texts, pipeline, memory, workers_at_once };
        for probe in &plan.probes {
            match &probe.doubt {
                Doubt::Refusal(why) if run.finds(probe).await? => return Err(QueryError::NotKept(why.clone())),
                Doubt::Refusal(_) => {}
                Doubt::NoFields if !run.finds(probe).await? => {}
                Doubt::NoFields if run.finds(&Probe::of_any_call()).await? => is_complete = false,
                Doubt::NoFields => return Err(QueryError::NotKept(NO_FIELDS.into())),
                Doubt::Cap => is_complete = is_complete && !run.finds(probe).await?,
            }
        }
        Ok(Answer { cells: (run, charge), is_complete })
    }

    /// Whether a probe has any row.
    async fn finds(&self, probe: &Probe) -> Result<bool> {
        let pipeline = Arc::new(Pipeline { sets: self.pipeline.sets.clone(), ..probe.pipeline.clone() });
        let run = Self { pipeline, ..self.clone() };
        let partials = match probe.table {
            Some(table) => run.scan(table).await?,
            None => run.partials().await?,
        };
        match run.pipeline.grouping {
            Some(_) => Ok(!run.merge(partials).await?.is_empty()),
            None => partials.try_any(|partial| std::future::ready(partial.size() > 0)).await,
        }
    }

    async fn merge(&self, mut partials: Partials) -> Result<Vec<Value>> {
        let (mut execution, mut charge) = (Execution::new(&self.pipeline), self.memory.charge());
        while let Some(partial) = partials.try_next().await? {
            // Each small page would bring the same groups again.
            if self.pipeline.is_reducing() && partial.size() >= page_values_max(&self.memory, self.workers_at_once) {
                self.memory.become_large().await;
            }
            execution.merge(partial)?;
            charge.set(execution.peak_bytes()).await?;
            give_way().await;
        }
        execution.close_groups();
        while execution.is_closing() {
            give_way().await;
            execution.continue_closing();
        }
        Ok(execution.into_answer()?)
    }

    async fn partials(&self) -> Result<Partials> {
        match self.table {
            Table::Reached => Ok(self.look_up(self.reached.to_vec())),
            Table::Subscribers => Ok(match named_ids(&self.pipeline, [ResultColumn::Id.number()]) {
                Some([ids]) => self.look_up(ids.into_iter().map(|id| Reached { id, hops: 0 }).collect()),
                None => self.scan_all(ScannedTable::Subscribers),
            }),
            Table::Edges if prefers_callees(&self.pipeline) => self.scan(ScannedTable::EdgesByCallee).await,
            Table::Edges => self.edges_by_caller().await,
            Table::Calls => self.scan(ScannedTable::Calls).await,
            Table::Links => self.scan(ScannedTable::Links).await,
            Table::Marks => Ok(self.read_marks()),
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
            Err(error) if is_too_large(&error) => return self.scan(table).await,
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
        if is_any_missing && !matches!(table, ScannedTable::EdgesByCaller | ScannedTable::EdgesByCallee) {
            let ids = Arc::<[VertexId]>::from(ids);
            return Ok(self.ask(table, self.pin.ranks().into_iter().map(|rank| (rank, Some(ids.clone()))).collect()));
        }
        Ok(self.ask(table, by_owner.into_iter().map(|(owner, ids)| (owner, Some(ids.into()))).collect()))
    }

    /// Asks each of some workers for page after page.
    fn ask(&self, table: ScannedTable, workers: Vec<(Rank, Option<Arc<[VertexId]>>)>) -> Partials {
        let pages_of = |(rank, only)| {
            let first = (self.clone(), only, Some(Cursor::default()));
            let pages = stream::try_unfold(first, move |(run, only, cursor)| async move {
                let Some(cursor) = cursor else { return Ok(None) };
                let page_values_max = page_values_max(&run.memory, run.workers_at_once);
                let scan =
                    Scan { table, pipeline: Arc::clone(&run.pipeline), only: Option::clone(&only), page_values_max };
                let (partial, next) = run.pin.scan(rank, scan, cursor).await??;
                Ok(Some((partial, (run, only, next))))
            });
            pages.boxed()
        };
        let streams: Vec<Partials> = workers.into_iter().map(pages_of).collect();
        stream::iter(streams).flatten_unordered(self.workers_at_once).boxed()
    }

    /// Runs the pipeline over the marks, which the plan has brought here.
    fn read_marks(&self) -> Partials {
        let (run, columns) = (self.clone(), self.pipeline.columns());
        let rows = (MARK_VALUES_AT_ONCE / self.pipeline.width()).min(self.pipeline.step_rows());
        let partial_from = move |first| {
            let mut execution = Execution::new(&run.pipeline);
            execution.push(run.marks.batch(first, rows, &columns, &run.texts))?;
            if run.pipeline.groups_by(mark_columns::ID) {
                execution.close_groups();
            }
            Ok(execution.into_partial())
        };
        let firsts = stream::iter((0..self.marks.len()).step_by(rows));
        firsts.then(|first| give_way().map(move |()| first)).map(partial_from).boxed()
    }

    /// Fetches the results of some subscribers, and runs the pipeline over them here.
    fn look_up(&self, subscribers: Vec<Reached>) -> Partials {
        let run = self.clone();
        let parts = stream::iter(subscribers).chunks(LOOKUP_IDS_MAX);
        parts.then(move |part| run.clone().partial_of(part)).boxed()
    }

    async fn partial_of(self, subscribers: Vec<Reached>) -> Result<Partial> {
        let ids: Vec<_> = subscribers.iter().map(|reached| reached.id).collect();
        let mut charge = self.memory.charge();
        charge.set(ids.len() * (result_bytes(&self.pin) + self.pipeline.width() * size_of::<Value>())).await?;
        let results = self.pin.lookup(&ids).await?;
        let rows =
            Vec::from_iter(subscribers.iter().zip(&results).filter_map(|(it, result)| Some((it, result.as_ref()?))));
        let mut execution = Execution::new(&self.pipeline);
        let mut batch = Batch::of_columns(rows.len(), &self.pipeline.columns(), |number| {
            let cells = rows.iter().map(|(reached, result)| match ResultColumn::numbered(number) {
                ResultColumn::Id => reached.id,
                ResultColumn::Hops => reached.hops,
                ResultColumn::Published { program, column } => result.rows[program][column],
            });
            cells.map(Value::from).collect()
        });
        let step_rows = self.pipeline.step_rows();
        while batch.rows() > 0 {
            execution.push(batch.take_last(step_rows))?;
            if self.pipeline.groups_by(ResultColumn::Id.number()) {
                execution.close_groups();
            }
            give_way().await;
        }
        Ok(execution.into_partial())
    }
}

/// Whether another way of reading the same rows may yet succeed.
fn is_too_large(error: &QueryError) -> bool {
    matches!(error, QueryError::OverBudget(_) | QueryError::Memory { .. })
}

fn page_values_max(memory: &Memory, workers_at_once: usize) -> usize {
    memory.page_bytes_max() / size_of::<Value>() / workers_at_once
}

/// Lets the thread serve other requests. Only here, and while it waits for workers, can a query be given up.
async fn give_way() {
    let mut has_yielded = false;
    let yield_once = |context: &mut std::task::Context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    };
    std::future::poll_fn(yield_once).await;
}

/// A subquery's values, sorted.
async fn values_of(subquery: &Plan, pin: &Pin, memory: &Memory) -> Result<Answer> {
    match answer(subquery, pin, memory).await {
        Ok(values) => Ok(Answer { cells: Vec::from_iter(BTreeSet::from_iter(values.cells)), ..values }),
        Err(QueryError::OverBudget(OverBudget::Rows)) => {
            Err(QueryError::TooLarge(format!("a subquery has over {ROWS_MAX} values; add a condition or a LIMIT")))
        }
        Err(error) => Err(error),
    }
}
