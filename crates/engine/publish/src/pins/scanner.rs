//! One worker's part of a query: it reads a pinned superstep's rows into batches, and feeds them to a pipeline.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidewater_lanes::{Clock, Excerpt, Request, Slot, Vertices, Wanted};
use tidewater_model::{Activity, CallKind, RecentCall, Time, Window};
use tidewater_programs::ABSENT;
use tidewater_protocol::results::{Cursor, ResultColumn, Scan, ScanPage, ScannedTable, edge_columns};
use tidewater_scan::{Batch, Execution, Expr, OverBudget, Value};

use super::graph::{PinnedGraph, Vertex};
use super::{Fetched, Pinned};
use crate::limits::publish_pins::EXCERPT_PAGES;

/// A page is full when it has this many values for each item of an export's page.
const VALUES_PER_ITEM: usize = 4;
/// The same for groups or the first rows of an order. Each page starts those anew, so a larger one saves traffic.
const REDUCED_VALUES_PER_ITEM: usize = 32;
/// A wider pipeline reads fewer rows in a step, since its memory is counted only between steps.
const FULL_BATCH_WIDTH_MAX: usize = 6;
/// How many batches' worth of one vertex's rows a step may read.
const VERTEX_BATCHES_MAX: usize = 16;

/// A row of any table that is kept with the graph's vertices, followed by zeros.
type GraphRow = [u64; 6];

/// A scan in progress. It goes in short steps, between which the worker may rest, and holds no pin meanwhile.
pub struct Scanner {
    scan: Scan,
    columns: Vec<usize>,
    /// The filter's conditions that read only the vertex's id. A vertex that fails them has its rows left unread.
    vertex_filter: Vec<Expr>,
    /// Whether each group has the rows of only one vertex, and so can be finished here.
    has_local_groups: bool,
    batch_rows: usize,
    execution: Execution,
    /// Where the page starts.
    first: Cursor,
    /// Where the next step starts, if there are more rows.
    next: Result<Option<Cursor>, OverBudget>,
    /// What it reads of a graph in lanes, and how many excerpts it has had.
    excerpt: Option<Arc<Excerpt>>,
    excerpt_count: usize,
}

impl Scanner {
    /// A scan that starts at `cursor`.
    pub fn new(scan: Scan, cursor: Cursor) -> Self {
        let vertex_column = scan.table.vertex_column();
        let reads_only_vertex = |condition: &&Expr| Expr::columns_of([*condition]) == [vertex_column];
        let batch_rows = Batch::ROWS / scan.pipeline.width().div_ceil(FULL_BATCH_WIDTH_MAX);
        Self {
            batch_rows: batch_rows.min(scan.pipeline.step_rows().div_ceil(VERTEX_BATCHES_MAX / 2)),
            columns: scan.pipeline.columns(),
            vertex_filter: scan.pipeline.filter.iter().filter(reads_only_vertex).cloned().collect(),
            has_local_groups: scan.pipeline.groups_by(vertex_column),
            execution: Execution::new(&scan.pipeline),
            first: cursor,
            next: Ok(Some(cursor)),
            excerpt: None,
            excerpt_count: 0,
            scan,
        }
    }

    /// Whether it must be given more of the graph before its next step.
    pub fn is_waiting(&self) -> bool {
        let is_beyond =
            |cursor: Cursor| self.excerpt.as_ref().is_none_or(|it| it.next().is_some_and(|end| cursor.0 >= end));
        !matches!(self.scan.table, ScannedTable::Subscribers)
            && !self.is_closing()
            && matches!(self.next, Ok(Some(cursor)) if is_beyond(cursor))
    }

    /// Gets that, if it is waiting. Excerpts grow, so that a scan which soon ends has wasted little.
    pub fn fetch(&self, pinned: &Pinned) -> impl Future<Output = Fetched> + use<> {
        let cursor = self.next.as_ref().ok().copied().flatten().filter(|_| self.is_waiting());
        let request = cursor.map(|Cursor(first, _)| Request {
            vertices: self.scan.only.clone().map_or(Vertices::Owned, Vertices::Listed),
            first,
            wanted: match self.scan.table {
                ScannedTable::EdgesByCaller | ScannedTable::EdgesByCallee => Wanted::CONTACTS,
                ScannedTable::PlainCalls => Wanted { stored: true, ..Wanted::CONTACTS },
                _ => Wanted::STORED,
            },
            items_max: pinned.page_items_max().saturating_mul(EXCERPT_PAGES.min(1 + 2 * self.excerpt_count)),
        });
        pinned.last_excerpt.fetch(&pinned.graph, request)
    }

    /// Takes what has been fetched. This may take a while.
    pub fn supply(&mut self, pinned: &Pinned, fetched: Fetched) {
        if let Some(excerpt) = pinned.last_excerpt.open(fetched, |excerpt| excerpt.next().is_some()) {
            (self.excerpt, self.excerpt_count) = (Some(excerpt), self.excerpt_count + 1);
        }
    }

    /// Reads one batch, or goes on with the groups of the last. Returns whether there is more to do, and the page has
    /// room for it.
    pub fn step(&mut self, pinned: &Pinned) -> bool {
        if self.is_closing() {
            self.execution.continue_closing();
        } else if let Ok(Some(cursor)) = self.next {
            self.read_batch(pinned, cursor);
        }
        let values_per_item = if self.scan.pipeline.is_reducing() { REDUCED_VALUES_PER_ITEM } else { VALUES_PER_ITEM };
        let is_full = self.execution.size() >= self.scan.page_values_max.min(values_per_item * pinned.page_items_max());
        self.is_closing() || (matches!(self.next, Ok(Some(_))) && !(is_full && self.can_end_page()))
    }

    fn read_batch(&mut self, pinned: &Pinned, cursor: Cursor) {
        let size = self.batch_rows.min(pinned.page_items_max());
        let (batch, next) = match self.scan.table {
            ScannedTable::Subscribers => self.read_results(pinned, cursor, size),
            _ => {
                let excerpt = self.excerpt.as_deref().expect("a scan that is waiting takes no step");
                self.read_graph(pinned, &PinnedGraph(excerpt), pinned.graph.slot_count(), cursor, size)
            }
        };
        self.next = self.execution.push(batch).map(|()| next);
        if self.has_local_groups && self.next.is_ok() && self.can_end_page() {
            self.execution.close_groups();
        }
    }

    /// Whether all that is left of the last vertex is to turn its groups into rows.
    pub fn is_closing(&self) -> bool {
        self.execution.is_closing()
    }

    /// False in the middle of a vertex whose groups are to be finished here.
    pub fn can_end_page(&self) -> bool {
        !(self.is_closing() || self.has_local_groups && matches!(self.next, Ok(Some(Cursor(_, 1..)))))
    }

    /// The memory that the page holds.
    pub fn heap_bytes(&self) -> usize {
        self.execution.heap_bytes()
    }

    /// Has the page, and so its query, fail for lack of memory.
    pub fn give_up(&mut self) {
        self.next = Err(OverBudget::Memory);
    }

    /// Whether it has given up.
    pub fn lacks_memory(&self) -> bool {
        matches!(self.next, Err(OverBudget::Memory))
    }

    /// Frees the page, and begins it again.
    pub fn restart(self) -> Self {
        Self::new(self.scan, self.first)
    }

    /// What has been made of the rows so far.
    pub fn into_page(self) -> ScanPage {
        assert!(self.can_end_page(), "a group is not split between pages");
        self.next.map(|next| (self.execution.into_partial(), next))
    }

    fn read_results(&self, pinned: &Pinned, Cursor(first, _): Cursor, size: usize) -> (Batch, Option<Cursor>) {
        let table = &pinned.published.table;
        let homes = table.layout().epoch.homes();
        let end = table.index().slot_count().min(first + size as Slot);
        let mut records = Vec::with_capacity(size);
        records.extend(table.records(first..end).filter(|&(id, _)| homes.of(id) == pinned.rank));
        let batch = Batch::of_columns(records.len(), &self.columns, |number| match ResultColumn::numbered(number) {
            ResultColumn::Id => records.iter().map(|&(id, _)| id.into()).collect(),
            ResultColumn::Hops => vec![0; records.len()],
            ResultColumn::Published { program, column } => {
                let read = table.column_of_record(program, column);
                records.iter().map(|(_, record)| read(record).into()).collect()
            }
        });
        (batch, (end < table.index().slot_count()).then_some(Cursor(end, 0)))
    }

    /// A batch ends with a vertex's last row, unless that vertex has many batches' worth.
    fn read_graph(
        &self,
        pinned: &Pinned,
        graph: &PinnedGraph<'_>,
        slot_count: Slot,
        cursor: Cursor,
        size: usize,
    ) -> (Batch, Option<Cursor>) {
        let count = self.scan.only.as_ref().map_or(slot_count, |ids| ids.len() as Slot);
        // A vertex has about eight rows.
        let end = graph.horizon().unwrap_or(count).min(cursor.0.saturating_add(size.div_ceil(8) as Slot));
        let (places, slots) = self.vertices(graph, cursor.0..end);
        let mut next = (end < count).then_some(Cursor(end, 0));
        let mut rows = Vec::with_capacity(2 * size);
        for (slot, place) in slots.into_iter().zip(places) {
            if rows.len() >= 2 * size {
                next = Some(Cursor(place, 0));
                break;
            }
            let skipped = if place == cursor.0 { cursor.1 } else { 0 };
            let wanted = skipped..skipped + VERTEX_BATCHES_MAX * size;
            let before = rows.len();
            self.read_vertex(pinned, graph, slot, wanted.clone(), &mut rows);
            if rows.len() - before == wanted.len() {
                next = Some(Cursor(place, wanted.end));
                break;
            }
        }
        let read = |column: usize| rows.iter().map(|row| row[column].into()).collect();
        (Batch::of_columns(rows.len(), &self.columns, read), next)
    }

    /// The owned vertices at some places of the scan that pass the vertex filter: their places, and their slots.
    fn vertices(&self, graph: &PinnedGraph<'_>, places: Range<Slot>) -> (Vec<Slot>, Vec<Vertex>) {
        let mut vertices = match &self.scan.only {
            Some(_) => {
                let listed = places.filter_map(|place| Some((place, graph.listed(place)?)));
                Vec::from_iter(listed.filter(|&(_, vertex)| graph.owns(vertex)))
            }
            None => Vec::from_iter(graph.owned_in(places)),
        };
        for condition in &self.vertex_filter {
            let ids = |_| vertices.iter().map(|&(_, slot)| Value::from(graph.id(slot))).collect();
            let batch = Batch::of_columns(vertices.len(), &[self.scan.table.vertex_column()], ids);
            let outcomes = condition.evaluate(&batch, &self.scan.pipeline.sets);
            let mut outcomes = outcomes.iter();
            vertices.retain(|_| outcomes.next() != Some(&0));
        }
        vertices.into_iter().unzip()
    }

    /// Appends the `wanted` of one vertex's rows.
    fn read_vertex(
        &self,
        pinned: &Pinned,
        graph: &PinnedGraph<'_>,
        slot: Vertex,
        wanted: Range<usize>,
        rows: &mut Vec<GraphRow>,
    ) {
        let id = graph.id(slot);
        let last_column = self.columns.last().copied().unwrap_or(0);
        match self.scan.table {
            ScannedTable::Subscribers => unreachable!("results are not kept with the graph"),
            ScannedTable::Calls => {
                rows.extend(graph.activity(slot).recent().skip(wanted.start).take(wanted.len()).map(|call| {
                    let is_voice = call.kind == CallKind::Voice;
                    [id, call.dst, call.time.into(), call.duration.into(), is_voice.into(), call.is_answered.into()]
                }));
            }
            ScannedTable::Links => {
                let activity = graph.activity(slot);
                let links = activity.cells().map(|cell| (0, cell)).chain(activity.handsets().map(|imei| (1, imei)));
                let links = links.skip(wanted.start).take(wanted.len());
                rows.extend(links.map(|(kind, link)| [id, kind, link.value, link.time.into(), 0, 0]));
            }
            ScannedTable::OmittedCalls => {
                let omitted = omitted_calls(graph.activity(slot), pinned.published.summary.stream_time.time);
                let omitted = omitted.skip(wanted.start).take(wanted.len());
                rows.extend(omitted.map(|(is_capped, latest)| [id, is_capped.into(), latest.into(), 0, 0, 0]));
            }
            ScannedTable::OmittedLinks => {
                let activity = graph.activity(slot);
                let kinds = [(0, activity.has_all_cells()), (1, activity.has_all_handsets())];
                let capped = kinds.into_iter().filter(|(_, has_all)| !has_all).skip(wanted.start).take(wanted.len());
                rows.extend(capped.map(|(kind, _)| [id, kind, 0, 0, 0, 0]));
            }
            ScannedTable::PlainCalls => {
                let latest = latest_plain_call(pinned, graph, slot).into_iter().skip(wanted.start).take(wanted.len());
                rows.extend(latest.map(|latest| [id, 1, latest.into(), 0, 0, 0]));
            }
            ScannedTable::EdgesByCallee => {
                let callers = graph.neighbours(slot).filter(|(_, weights)| weights.received > 0);
                let callers = callers.skip(wanted.start).take(wanted.len());
                rows.extend(callers.map(|(other, weights)| [other.0, id, weights.received.into(), 0, 0, 0]));
            }
            ScannedTable::EdgesByCaller if last_column < edge_columns::TIME => {
                let callees = graph.neighbours(slot).filter(|(_, weights)| weights.made > 0);
                let callees = callees.skip(wanted.start).take(wanted.len());
                rows.extend(callees.map(|(other, weights)| [id, other.0, weights.made.into(), 0, 0, 0]));
            }
            ScannedTable::EdgesByCaller => {
                let (clock, is_first_read) = (graph.clock(), last_column == edge_columns::FIRST_TIME);
                let callees = graph.edge_pairs(slot).filter(|(_, edges)| edges.weights().made > 0);
                rows.extend(callees.skip(wanted.start).take(wanted.len()).map(|(other, edges)| {
                    let time = clock.latest(id, edges.made).expect("calls were made");
                    // Without a window, only the latest call's time is kept.
                    let first = (is_first_read && clock.window.is_some()).then(|| clock.calls(id, edges.made)[0].1);
                    [id, other.0, edges.made.weight().into(), time.into(), first.map_or(ABSENT, u64::from), 0]
                }));
            }
        }
    }
}

/// The rows of [`ScannedTable::OmittedCalls`]. Buckets count every call by its hour of the day, so what they have beyond
/// the recent calls is what those lack.
fn omitted_calls(activity: Activity<'_>, now: Time) -> impl Iterator<Item = (bool, Time)> {
    const HOUR: Time = 3600;
    let (window, hour_of_day) = (activity.window(), |time: Time| (time / HOUR % 24) as usize);
    let tick = |time| window.last_tick(activity.caller(), time);
    let latest_in_each = activity.buckets().filter_map(|(start, bucket)| {
        let mut omitted = bucket.records_by_hour;
        for call in activity.recent().filter(|call| tick(call.time) == tick(start)) {
            omitted[hour_of_day(call.time)] = omitted[hour_of_day(call.time)].saturating_sub(1);
        }
        let end = start.saturating_add(window.step() - 1).min(now);
        let ends_of_hours = std::iter::successors(Some(end), |time| (time / HOUR * HOUR).checked_sub(1));
        ends_of_hours.take(omitted.len()).find(|&time| omitted[hour_of_day(time)] > 0)
    });
    let latest = latest_in_each.max();
    let capped = latest.filter(|_| !activity.has_all_recent()).map(|latest| (true, latest));
    let aged = latest.zip(now.checked_sub(RecentCall::SECONDS)).map(|(latest, limit)| (false, latest.min(limit)));
    capped.into_iter().chain(aged)
}

/// The time of a caller's latest call without fields, rounded down: its edges then count more than its bucket does,
/// less the calls that forgets have taken from them.
fn latest_plain_call(pinned: &Pinned, graph: &PinnedGraph<'_>, slot: Vertex) -> Option<Time> {
    let now = pinned.published.summary.stream_time.time;
    let activity = graph.activity(slot);
    let forgotten = |start| activity.forgotten().find(|it| it.0 == start).map_or(0, |(_, calls)| calls);
    let records =
        || activity.buckets().map(|(start, bucket)| (start, bucket.records().saturating_sub(forgotten(start))));
    let made: u64 = graph.neighbours(slot).map(|(_, weights)| u64::from(weights.made)).sum();
    if made <= records().map(|(_, count)| count).sum() {
        return None;
    }
    let window = pinned.published.table.layout().epoch.settings.window.map(Window::new);
    let mut plain = BTreeMap::<Time, u64>::new();
    for (weight, time) in
        graph.edge_pairs(slot).flat_map(|(_, edges)| Clock { window, now }.calls(graph.id(slot), edges.made))
    {
        *plain.entry(time).or_default() += u64::from(weight);
    }
    for (start, count) in records() {
        plain.entry(start).and_modify(|calls| *calls = calls.saturating_sub(count));
    }
    plain.into_iter().rfind(|&(_, calls)| calls > 0).map(|(time, _)| time)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use tidewater_exchange::in_memory;
    use tidewater_model::{Change, Edge, VertexId};
    use tidewater_protocol::results::Summary;
    use tidewater_protocol::settings::{Limits, Settings};
    use tidewater_scan::{Aggregate, Grouping, Operator, Output, Pipeline};
    use tidewater_shard::Shard;

    use super::*;
    use crate::Publisher;

    /// Two workers' pins of some edges, in pages so small that hubs are split between batches and between pages.
    fn pins(edges: &[[VertexId; 2]]) -> Vec<Pinned> {
        let settings = Settings { limits: Limits { page_items_max: 2, ..Limits::default() }, ..Settings::default() };
        let outcome = in_memory(2, settings, async |mut peers| {
            let mut shard = Shard::empty(&peers);
            let inserts = edges.iter().map(|&[src, dst]| Change::Insert(Edge { src, dst, weight: 1, time: 0 }));
            shard.apply_changes(&mut peers, inserts).await?;
            let mut publisher = Publisher::new(&peers, Vec::new(), &Arc::default());
            let inbox = peers.exchange(publisher.address(shard.ownership_changes(&[]), Vec::new())).await?;
            shard.commit();
            let published = publisher.stage(&Arc::new(Summary::default()), &inbox)?;
            Ok(Pinned {
                published,
                rank: peers.rank(),
                graph: shard.store_mut().snapshot(tidewater_lanes::Needs::ALL),
                last_excerpt: Default::default(),
                handset_users: Default::default(),
                replaced: None,
            })
        });
        outcome.unwrap()
    }

    /// A hurried worker ends each page as soon as it may.
    fn answer(pins: &[Pinned], scan: &Scan, is_hurried: bool) -> Vec<Value> {
        let mut merged = Execution::new(&scan.pipeline);
        for pinned in pins {
            let mut next = Some(Cursor::default());
            while let Some(cursor) = next {
                let mut scanner = Scanner::new(scan.clone(), cursor);
                loop {
                    // The stores have gone, so nobody has to serve this.
                    let fetched = futures::FutureExt::now_or_never(scanner.fetch(pinned)).unwrap();
                    scanner.supply(pinned, fetched);
                    if !scanner.step(pinned) || (is_hurried && scanner.can_end_page()) {
                        break;
                    }
                }
                let page = scanner.into_page().unwrap();
                merged.merge(page.0).unwrap();
                next = page.1;
            }
        }
        merged.finish().unwrap()
    }

    #[test]
    fn no_row_is_missed_or_repeated_and_no_group_split_wherever_pages_end() {
        // A batch takes 32 rows of one vertex, so these hubs end before, at and after the end of one.
        let spokes = [31, 32, 33, 64, 150].into_iter().flat_map(|hub| (200..200 + hub).map(move |other| [hub, other]));
        let edges = Vec::from_iter(spokes.flat_map(|[hub, other]| [[hub, other], [other + 7, hub]]));
        let pins = pins(&edges);
        let tables = [ScannedTable::EdgesByCaller, ScannedTable::EdgesByCallee];
        let subsets: [Option<Arc<[VertexId]>>; 2] = [None, Some([5, 32, 33, 150, 210].into())];
        for (table, only, is_hurried) in itertools::iproduct!(tables, subsets, [false, true]) {
            let end = table.vertex_column();
            let is_wanted = |edge: &&[VertexId; 2]| edge[end] != 33 && only.iter().all(|ids| ids.contains(&edge[end]));
            let rows = Vec::from_iter(edges.iter().filter(is_wanted).map(|edge| edge.map(Value::from)).sorted());
            let run = |grouping| {
                let filter = vec![Expr::binary(Operator::NotEqual, Expr::Column(end), Expr::Constant(33))];
                let output = Output { columns: vec![Expr::Column(0), Expr::Column(1)], ..Output::default() };
                let pipeline = Arc::new(Pipeline { filter, grouping, output, sets: Vec::new() });
                answer(&pins, &Scan { table, pipeline, only: only.clone(), page_values_max: usize::MAX }, is_hurried)
            };
            assert_eq!(run(None), rows.concat());
            for key in [0, 1] {
                let counts = rows.iter().map(|row| row[key]).sorted().dedup_with_count();
                let grouping =
                    Grouping { keys: vec![Expr::Column(key)], aggregates: vec![Aggregate::Count], having: Vec::new() };
                assert_eq!(run(Some(grouping)), Vec::from_iter(counts.flat_map(|(count, id)| [id, count as Value])));
            }
        }
    }
}
