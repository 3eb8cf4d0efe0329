//! Differential dataflow, as fast as we know how to make it. `iterate.rs` has the algorithms that need a loop.
//!
//! For label propagation, the rounds are laid out one after another, not in a loop, so timestamps stay plain integers. One arrangement of the
//! graph serves every round, each round's labels are produced already arranged for the next, and the first round reads
//! the graph itself, since a neighbour's first label is its id.
//!
//! A reduction reads all of a key's input whenever any of it changes, which is costly for hubs. So a second variant is
//! told in advance who they are. It divides their votes by label among 63 boxes, whose winners go to a final. That
//! saves CPU on small batches, but doubles the exchanges, so neither variant is always the better.

use std::sync::Barrier;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Error, Result, ensure};
use differential_dataflow::VecCollection;
use differential_dataflow::input::{Input, InputSession};
use differential_dataflow::operators::arrange::{Arranged, TraceAgent};
use differential_dataflow::trace::implementations::{ValBuilder, ValSpine};
use timely::dataflow::ProbeHandle;
use timely::worker::Worker;

use crate::figures::{Figures, measure};
use crate::iterate::spread;
use crate::task::{Algorithm, Delta, ROUNDS, Rank, Task};

/// For label propagation, a rank, shifted left past a bit that marks hubs. For a hub's box, the box's number from 1 is above that.
type Key = u32;
type Spine = ValSpine<Key, Key, u32, i32>;
type ByKey<'scope> = Arranged<'scope, TraceAgent<Spine>>;

const VERTEX_BITS: u32 = 26;
const VERTEX_MASK: Key = (1 << VERTEX_BITS) - 1;
const HUB_EDGES_MIN: u32 = 1_000;

static DIGEST: AtomicU64 = AtomicU64::new(0);

pub fn run(task: Task, threads: usize, is_tuned: bool) -> Result<Vec<Figures>> {
    let (algorithm, source, vertices) = (task.algorithm, task.source, task.ids.len() as Rank);
    ensure!(task.ids.len() <= (VERTEX_MASK >> 1) as usize, "too many vertices for 32-bit keys");
    let mut degrees = vec![0; task.ids.len()];
    task.base.iter().flat_map(|&(src, dst)| [src, dst]).for_each(|end| degrees[end as usize] += 1);
    let key = |rank: Rank| match algorithm {
        Algorithm::Cdlp => rank << 1 | Key::from(is_tuned && degrees[rank as usize] >= HUB_EDGES_MIN),
        Algorithm::Wcc | Algorithm::Bfs => rank,
    };
    // Each thread takes its part and frees it once it is fed, so that the input does not count as memory.
    let parts: Vec<_> =
        (0..threads).map(|thread| std::sync::Mutex::new(part_of(&task, key, thread, threads))).collect();
    drop((task, degrees));
    let together = Barrier::new(threads);
    let workers = timely::execute(timely::Config::process(threads), move |worker| {
        let phases = std::mem::take(&mut *parts[worker.index()].lock().expect("no thread has panicked"));
        let mine = (0..vertices).skip(worker.index()).step_by(threads);
        let seeds = match algorithm {
            Algorithm::Cdlp => Vec::new(),
            Algorithm::Wcc => mine.map(|rank| (rank, rank)).collect(),
            Algorithm::Bfs => mine.filter(|&rank| rank == source).map(|rank| (rank, 0)).collect(),
        };
        let mut dataflow = Dataflow::new(worker, algorithm, is_tuned, seeds);
        let phase = |batches: Vec<Vec<Delta>>| {
            together.wait();
            measure(batches, |batch| dataflow.commit(worker, batch), || DIGEST.load(Ordering::SeqCst))
        };
        phases.into_iter().map(phase).collect()
    });
    workers.map_err(Error::msg)?.join().swap_remove(0).map_err(Error::msg)?
}

/// One thread's share of every batch, with the base graph as a first phase.
fn part_of(task: &Task, key: impl Fn(Rank) -> Key, thread: usize, threads: usize) -> Vec<Vec<Vec<Delta>>> {
    let keyed = |((src, dst), sign): Delta| ((key(src), key(dst)), sign);
    let base = task.base.iter().skip(thread).step_by(threads).map(|&edge| keyed((edge, 1))).collect();
    let share = |batch: &Vec<Delta>| batch.iter().skip(thread).step_by(threads).copied().map(keyed).collect();
    [vec![base]].into_iter().chain(task.phases.iter().map(|batches| batches.iter().map(share).collect())).collect()
}

struct Dataflow {
    edges: InputSession<u32, (Key, Key), i32>,
    done: ProbeHandle<u32>,
}

impl Dataflow {
    fn new(worker: &mut Worker, algorithm: Algorithm, is_tuned: bool, seeds: Vec<(Rank, u32)>) -> Self {
        let (mut edges, done) = (InputSession::new(), ProbeHandle::new());
        worker.dataflow(|scope| {
            let edges = edges.to_collection(scope);
            let digests = if algorithm == Algorithm::Cdlp {
                propagate_labels(edges, is_tuned)
            } else {
                let (_, seeds) = scope.new_collection_from_raw(seeds.into_iter().map(|seed| (seed, 0, 1)));
                spread(algorithm, is_tuned, edges, seeds).map(move |(vertex, result)| algorithm.digest(vertex, result))
            };
            let add_up = digests.inspect_batch(|_, changes| {
                let terms = changes.iter().map(|&(term, _, sign)| term.wrapping_mul(i64::from(sign) as u64));
                DIGEST.fetch_add(terms.fold(0, u64::wrapping_add), Ordering::SeqCst);
            });
            add_up.probe_with(&done);
        });
        Self { edges, done }
    }

    fn commit(&mut self, worker: &mut Worker, batch: Vec<Delta>) {
        batch.into_iter().for_each(|(edge, sign)| self.edges.update(edge, sign));
        let next = self.edges.time() + 1;
        self.edges.advance_to(next);
        self.edges.flush();
        worker.step_or_park_while(None, || self.done.less_than(&next));
    }
}

/// Returns each vertex's part of the digest.
fn propagate_labels(
    edges: VecCollection<'_, u32, (Key, Key), i32>,
    splits_hubs: bool,
) -> VecCollection<'_, u32, u64, i32> {
    let graph = edges.flat_map(|(src, dst)| [(src, dst), (dst, src)]).arrange_by_key();
    let first = (commonest(graph.clone()), None);
    let (labels, hub_labels) = (1..ROUNDS).fold(first, |(labels, hub_labels), _| {
        let vote = |_: &Key, &hearer: &Key, &label: &Key| Some((ballot_box(hearer, label), label));
        let cast = |labels| ByKey::join_core(graph.clone(), labels, vote);
        let votes = hub_labels.map(cast).into_iter().fold(cast(labels), |all, more| all.concat(more));
        let winners = commonest(votes.arrange_by_key());
        let finalist = |&key: &Key, &label: &Key| (key > VERTEX_MASK).then_some((key & VERTEX_MASK, label));
        let finals = splits_hubs.then(|| commonest(winners.clone().flat_map_ref(finalist).arrange_by_key()));
        (winners, finals)
    });
    let term = |&key: &Key, &label: &Key| (key <= VERTEX_MASK).then(|| Algorithm::Cdlp.digest(key >> 1, label >> 1));
    hub_labels.into_iter().fold(labels.flat_map_ref(term), |all, hubs| all.concat(hubs.flat_map_ref(term)))
}

fn ballot_box(hearer: Key, label: Key) -> Key {
    if hearer & 1 == 0 { hearer } else { hearer | (1 + (label >> 1) % (Key::MAX >> VERTEX_BITS)) << VERTEX_BITS }
}

/// For each key, the label that it heard most often. Labels arrive in order, and the smallest wins a draw.
/// The winner in one of a hub's boxes keeps its number of votes.
fn commonest(heard: ByKey<'_>) -> ByKey<'_> {
    heard.reduce_abelian::<_, ValBuilder<_, _, _, _>, Spine, _, _>(
        "Commonest",
        |&key, tallies, winner| {
            let most = tallies.iter().rev().max_by_key(|(_, votes)| *votes);
            winner.extend(most.map(|&(&label, votes)| (label, if key > VERTEX_MASK { votes } else { 1 })));
        },
        |batch, &key, changes| {
            batch.clear();
            batch.extend(changes.drain(..).map(|(label, time, sign)| ((key, label), time, sign)));
        },
    )
}
