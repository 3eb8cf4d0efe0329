//! Every question about a pin has one answer, whatever has happened to the graph since.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use itertools::Itertools;
use tidewater_exchange::{Channel, Outbox, Peers, SendBuffers, in_memory};
use tidewater_host::{Address, Host, Lanes, Network, Unreachable};
use tidewater_model::hash::{checksum, mix};
use tidewater_model::{CallRecord, Change, Edge, GivenFields, Time, VertexId};
use tidewater_programs::TriangleLimit;
use tidewater_protocol::results::{Cursor, Page, PinId};
use tidewater_protocol::results::{Scan, ScannedTable, Summary, pinned_query};
use tidewater_protocol::rpc::{Request, ask, serve};
use tidewater_protocol::settings::{Limits, Settings};
use tidewater_publish::Publisher;
use tidewater_publish::{Pinned, Pins, Published, Scanner};
use tidewater_scan::{Execution, Expr, Output, Pipeline};
use tidewater_shard::directory::{address, send_call_record};

use crate::Catalog;
use crate::rounds::tests::probe::Probe;
use crate::{Core, CoreMaker};

const VERTICES: VertexId = 400;
const DAY: Time = 86_400;

/// A worker's service, as far as one pin goes.
struct Service(Arc<Pinned>);

#[async_trait]
impl Network for Service {
    fn send(&self, _: &Address, _: Bytes) {}

    async fn call(&self, _: &Address, request: Bytes) -> Result<Bytes, Unreachable> {
        Ok(serve(request, |query| self.0.fetch(&query).map(|fetched| self.0.answer(query, fetched))).await)
    }
}

struct Reader {
    host: Host,
    pinned: Arc<Pinned>,
}

impl Reader {
    async fn ask<T>(&self, query: impl Request<Response = Option<T>>) -> T {
        ask(&self.host, &"".into(), &query, Duration::from_secs(60)).await.flatten().expect("the pin answers")
    }

    /// In no order of the core's own.
    async fn pages<T: std::fmt::Debug, Query>(&self, query: fn(Cursor) -> Query) -> String
    where
        Query: Request<Response = Option<Page<T>>>,
    {
        let (mut items, mut next) = (Vec::new(), Some(Cursor::default()));
        while let Some(cursor) = next {
            let page = self.ask(query(cursor)).await;
            items.extend(page.0.iter().map(|item| format!("{item:?}")));
            next = page.1;
        }
        items.iter().sorted().join(" ")
    }

    async fn scan(&self, table: ScannedTable, only: Option<Arc<[VertexId]>>) -> String {
        let output = Output { columns: (0..5).map(Expr::Column).collect(), ..Output::default() };
        let pipeline = Arc::new(Pipeline { filter: Vec::new(), grouping: None, output, sets: Vec::new() });
        let (mut merged, mut next) = (Execution::new(&pipeline), Some(Cursor::default()));
        let scan = Scan { table, pipeline, only, page_values_max: usize::MAX };
        while let Some(cursor) = next {
            let mut scanner = Scanner::new(scan.clone(), cursor);
            loop {
                let fetched = scanner.fetch(&self.pinned).await;
                scanner.supply(&self.pinned, fetched);
                if !scanner.step(&self.pinned) {
                    break;
                }
            }
            let page = scanner.into_page().unwrap();
            merged.merge(page.0).unwrap();
            next = page.1;
        }
        merged.finish().unwrap().chunks(5).sorted().map(|row| format!("{row:?}")).join(" ")
    }

    async fn everything(&self) -> Vec<String> {
        use ScannedTable::*;
        let ids = || Vec::from_iter((0..VERTICES + 20).rev());
        let mut answers = vec![
            self.pages(|cursor| pinned_query::Edges { cursor }).await,
            self.pages(|cursor| pinned_query::Owners { cursor }).await,
            self.pages(|cursor| pinned_query::Marked { is_cleared: false, cursor }).await,
            self.pages(|cursor| pinned_query::Marked { is_cleared: true, cursor }).await,
            self.pages(|cursor| pinned_query::Activities { cursor }).await,
            self.pages(|cursor| pinned_query::PackedActivities { cursor }).await,
            format!("{:?}", self.ask(pinned_query::WholeActivities { ids: ids() }).await),
            format!("{:?}", self.ask(pinned_query::LastCalls { callers: ids(), callee: 0 }).await),
            format!("{:?}", self.ask(pinned_query::Cleared { ids: ids() }).await),
            format!("{:?}", self.ask(pinned_query::Marks { ids: ids() }).await),
        ];
        for (from, limit) in [(0, 0), (0, 5), (200, usize::MAX)] {
            let mut contacts = Vec::new();
            while contacts.len() < ids().len() {
                contacts.extend(
                    self.ask(pinned_query::Contacts { ids: ids().split_off(contacts.len()), from, limit }).await,
                );
            }
            answers.push(format!("{contacts:?}"));
        }
        for table in [EdgesByCaller, EdgesByCallee, Calls, Links, OmittedCalls, PlainCalls] {
            answers.push(self.scan(table, None).await);
            answers.push(self.scan(table, Some((0..VERTICES + 20).step_by(2).collect())).await);
        }
        answers
    }
}

/// One day's calls, a third of them with a hub, some heavy and most with fields, and a few marks.
async fn superstep(core: &mut Core, publisher: &mut Publisher, peers: &mut Peers, day: Time) -> Arc<Published> {
    let (mut updates, mut records, homes) = (SendBuffers::default(), SendBuffers::default(), peers.homes());
    for number in (0..1_500).filter(|_| peers.is_leader()) {
        let draw = |what: u64, count: u64| mix(mix(u64::from(day) << 32 | number) ^ what) % count;
        let [src, dst] = [0, 1].map(|end| if draw(2, 6) == end { 0 } else { draw(end, VERTICES / u64::from(day)) });
        let weight = if draw(3, 20) == 0 { 100 } else { 1 };
        let call = Edge { src, dst, weight, time: day * DAY - draw(4, 7_200) as Time };
        let change = match draw(5, 40) {
            0 => Change::Flag(src),
            1 => Change::Clear(src),
            _ if src == dst => Change::Unflag(src),
            _ => Change::Insert(call),
        };
        address(change, &mut updates, &homes);
        if change == Change::Insert(call) && weight == 1 {
            let fields =
                GivenFields { duration: Some(draw(6, 99)), cell: Some(1 + draw(7, 9)), ..GivenFields::default() };
            send_call_record(CallRecord::new(call, fields.resolve().unwrap()), homes.of(src), &mut records);
        }
    }
    let mut outbox = Outbox::of(Channel::Updates, updates);
    outbox.post(Channel::CallRecords, records);
    let inbox = peers.exchange(outbox).await.unwrap();
    core.apply(peers, inbox, None, (day - 1) * DAY..day * DAY).await.unwrap();
    core.end_waves().unwrap();
    if core.is_full_run() {
        core.forget_results(peers).unwrap();
        publisher.clear();
    }
    let results = core.compute(peers).await.unwrap();
    let outbox = core.commit(peers, publisher, results).await.unwrap();
    let mut summary = Summary { workers: vec![Default::default(); peers.size()], ..Summary::default() };
    (summary.stamp.superstep, summary.stream_time.time) = (day.into(), day * DAY);
    publisher.stage(&Arc::new(summary), &peers.exchange(outbox).await.unwrap()).unwrap()
}

/// Each worker's answers about the second day, when `last_day` has come, and again when the core has gone.
fn answers(lane_count: usize, page_items_max: usize, last_day: Time) -> Vec<Vec<String>> {
    let limits = Limits { page_items_max, ..Limits::default() };
    let limit = TriangleLimit::Neighbours;
    let catalog = Catalog::default()
        .with("probe", move |_| Ok(Probe::<true, 1> { name: "probe", rounds: 1, has_totals: false, limit }));
    let programs = vec!["probe".parse().unwrap()];
    let settings = Settings { limits, programs, window: Some(2 * DAY), ..Settings::default() };
    let maker = CoreMaker { catalog, ..CoreMaker::default() };
    let outcome = in_memory(2, settings, async |peers| {
        let mut peers = peers.with_lanes(Lanes::shuffled(lane_count, 1));
        let schemas = maker.catalog.schemas(&peers.epoch().settings.programs)?;
        let (mut core, mut publisher) = (maker.empty(&peers), Publisher::new(&peers, schemas, &Arc::default()));
        let (pins, id) = (Pins::new(&peers.host().runtime, None), PinId { epoch: 1, number: 1 });
        core.forget_results(&peers)?;
        for day in 1..=last_day {
            let staged = superstep(&mut core, &mut publisher, &mut peers, day).await;
            core.update_pins(&pins, if day == 2 { std::slice::from_ref(&id) } else { &[] }, &staged, None);
        }
        let pinned = pins.renew(id).unwrap();
        let reader =
            Reader { host: Host { network: Arc::new(Service(Arc::clone(&pinned))), ..peers.host().clone() }, pinned };
        let answers = core.serving(reader.everything()).await;
        drop(core);
        assert_eq!(reader.everything().await, answers);
        Ok(answers)
    });
    outcome.unwrap()
}

#[test]
fn the_answers_are_the_same_on_any_lanes_however_the_graph_has_changed_since() {
    let expected = answers(1, 1_000, 2);
    // A separate implementation, which read a whole graph and no excerpts, gave answers with this checksum.
    assert_eq!(checksum(0, expected.concat().concat().as_bytes()), 11_480_247_807_952_330_694);
    for question in 0..expected[0].len() {
        assert!(expected.iter().any(|of_worker| of_worker[question].len() > 20), "question {question} finds nothing");
    }
    for (lane_count, page_items_max, last_day) in [(1, 1_000, 2), (3, 2, 3), (4, 40, 6), (5, 100_000, 4)] {
        let found = answers(lane_count, page_items_max, last_day);
        for (question, (found, expected)) in found.iter().flatten().zip(expected.iter().flatten()).enumerate() {
            assert_eq!(found, expected, "question {question}, with {lane_count} lanes");
        }
    }
}
