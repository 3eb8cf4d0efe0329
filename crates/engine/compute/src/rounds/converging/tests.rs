//! What an update costs. The simulator checks what it gives.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_exchange::in_memory;
use tidewater_model::{Change, Edge, VertexId};
use tidewater_programs::{
    ConvergingContext, ConvergingProgram, NeighbourChange, ProgramSpec, ROUND_LIMIT_MAX, Row, Schema, ShortestPaths,
    Vertex, Wcc,
};
use tidewater_protocol::results::{ProgramSet, Traffic};
use tidewater_protocol::settings::Settings;
use tidewater_shard::apply::Shard;

use crate::rounds::Programs;
use crate::rounds::catalog::Catalog;

const SIZE: VertexId = 2_000;
const SEARCH: ShortestPaths = ShortestPaths { source: 0, is_weighted: false, limit: ROUND_LIMIT_MAX };

/// Counts the neighbours of every vertex that steps.
struct Counted<P>(P, Arc<AtomicU64>);

impl<P: ConvergingProgram<Value = u64>> ConvergingProgram for Counted<P> {
    type Value = u64;

    fn schema(&self) -> Schema {
        Schema { name: "counted".into(), ..self.0.schema() }
    }

    fn start(&self, vertex: &impl Vertex) -> u64 {
        self.0.start(vertex)
    }

    fn step(&self, vertex: &impl ConvergingContext<u64>) -> u64 {
        self.1.fetch_add(vertex.degree() as u64, Ordering::Relaxed);
        self.0.step(vertex)
    }

    fn row(&self, value: u64) -> Row {
        self.0.row(value)
    }

    fn waking_round(&self, id: VertexId) -> usize {
        self.0.waking_round(id)
    }

    fn stands(&self, previous: u64, value: u64, change: NeighbourChange<u64>) -> bool {
        self.0.stands(previous, value, change)
    }
}

fn insert((src, dst): (VertexId, VertexId)) -> Change {
    Change::Insert(Edge { src, dst, weight: 1, time: 0 })
}

fn chain() -> Vec<Change> {
    (0..SIZE).map(|id| insert((id, id + 1))).collect()
}

/// For each superstep on three workers, the neighbours that were stepped over, and the bytes of the leader's frames,
/// which grow with the number of exchanges.
fn costs(program: impl ConvergingProgram<Value = u64> + Copy, supersteps: &[Vec<Change>]) -> Vec<[u64; 2]> {
    let work = Arc::new(AtomicU64::new(0));
    let counter = Arc::clone(&work);
    let catalog = Catalog::default().with_converging("counted", move |_| Ok(Counted(program, Arc::clone(&counter))));
    let by_worker = in_memory(3, Settings::default(), async |mut peers| {
        let mut programs = Programs::new(&catalog, &["counted".into()], &peers)?;
        let (mut shard, mut costs) = (Shard::empty(&peers), Vec::new());
        for changes in supersteps {
            let submitted = if peers.is_leader() { changes.clone() } else { Vec::new() };
            shard.apply_changes(&mut peers, submitted).await?;
            let bytes_before = peers.bytes_sent(Traffic::Control);
            programs.run(&mut peers, &mut shard).await?;
            shard.commit();
            let work = if peers.is_leader() { work.swap(0, Ordering::Relaxed) } else { 0 };
            costs.push([work, peers.bytes_sent(Traffic::Control) - bytes_before]);
        }
        Ok(costs)
    });
    by_worker.unwrap().remove(0)
}

#[test]
fn a_change_at_the_far_end_of_a_chain_skips_the_rounds_before_it() {
    let supersteps = [chain(), vec![insert((SIZE, SIZE + 1))], vec![Change::Expire { src: SIZE, dst: SIZE + 1 }]];
    for costs in [costs(SEARCH, &supersteps), costs(Wcc, &supersteps)] {
        let [first_work, first_bytes] = costs[0];
        assert!(first_work < 50 * SIZE, "a chain in ascending order must not cost its square: {costs:?}");
        assert!(costs[1..].iter().all(|&[work, bytes]| work < 50 && bytes < first_bytes / 50), "{costs:?}");
    }
}

#[test]
fn a_hub_is_not_scanned_when_contacts_that_it_does_not_depend_on_come_and_go() {
    let star = (0..SIZE).filter(|&id| id != 1).flat_map(|id| [(id, 1), (1, id)]).map(insert).collect();
    let churn = vec![insert((1, SIZE + 1)), Change::Expire { src: 5, dst: 1 }, Change::Expire { src: 1, dst: 5 }];
    let supersteps = [star, churn];
    for costs in [costs(SEARCH, &supersteps), costs(Wcc, &supersteps)] {
        assert!(costs[0][0] > SIZE && costs[1][0] < 50, "{costs:?}");
    }
}

#[test]
fn a_program_that_reaches_its_limit_is_named_by_its_number_though_an_earlier_one_is_off() {
    let catalog = Catalog::default()
        .with_converging("wcc", |_| Ok(Wcc))
        .with_converging("bfs", |_| Ok(ShortestPaths { limit: 5, ..SEARCH }));
    let specs = [ProgramSpec { is_off: true, .."wcc".into() }, "bfs".into()];
    let by_worker = in_memory(2, Settings::default(), async |mut peers| {
        let (mut programs, mut shard) = (Programs::new(&catalog, &specs, &peers)?, Shard::empty(&peers));
        let mut unconverged = Vec::new();
        for changes in [chain(), vec![Change::Expire { src: 4, dst: 5 }], vec![insert((4, 5))]] {
            let submitted = if peers.is_leader() { changes } else { Vec::new() };
            shard.apply_changes(&mut peers, submitted).await?;
            programs.run(&mut peers, &mut shard).await?;
            shard.commit();
            unconverged.push(programs.unconverged());
        }
        Ok(unconverged)
    });
    let second = ProgramSet::from_iter([1]);
    assert_eq!(by_worker.unwrap(), [[second, ProgramSet::default(), second]; 2]);
}
