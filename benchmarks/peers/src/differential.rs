//! Differential dataflow, as fast as we know how to make it.
//!
//! The rounds are laid out one after another, not in a loop, so timestamps stay plain integers. One arrangement of the
//! graph serves every round, each round's labels are produced already arranged for the next, and the first round reads
//! the graph itself, since a neighbour's first label is its id.

use std::sync::Barrier;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Error, Result};
use differential_dataflow::input::InputSession;
use differential_dataflow::operators::arrange::{Arranged, TraceAgent};
use differential_dataflow::trace::implementations::{ValBuilder, ValSpine};
use procfs::process::Process;
use timely::dataflow::ProbeHandle;
use timely::worker::Worker;

use crate::figures::{Figures, resident_bytes, timed};
use crate::task::{Delta, ROUNDS, Rank, Task, digest};

type Spine = ValSpine<Rank, Rank, u32, i32>;
type ByVertex<'scope> = Arranged<'scope, TraceAgent<Spine>>;

static DIGEST: AtomicU64 = AtomicU64::new(0);

pub fn run(task: Task, threads: usize) -> Result<Vec<Figures>> {
    // Each thread takes its part and frees it once it is fed, so that the input does not count as memory.
    let parts: Vec<_> = (0..threads).map(|thread| std::sync::Mutex::new(part_of(&task, thread, threads))).collect();
    drop(task);
    let together = Barrier::new(threads);
    let workers = timely::execute(timely::Config::process(threads), move |worker| {
        let phases = std::mem::take(&mut *parts[worker.index()].lock().expect("no thread has panicked"));
        let mut dataflow = Dataflow::new(worker);
        let measure = |batches: Vec<Vec<Delta>>| {
            let commit = |batch| {
                together.wait();
                timed(|| dataflow.commit(worker, batch))
            };
            let (latencies, cpu): (Vec<_>, Vec<_>) = batches.into_iter().map(commit).unzip();
            let (memory, digest) = (resident_bytes(&Process::myself()?)?, DIGEST.load(Ordering::SeqCst));
            Ok(Figures::new(latencies, cpu.into_iter().sum::<Duration>(), memory, digest))
        };
        phases.into_iter().map(measure).collect()
    });
    workers.map_err(Error::msg)?.join().swap_remove(0).map_err(Error::msg)?
}

/// One thread's share of every batch, with the base graph as a first phase.
fn part_of(task: &Task, thread: usize, threads: usize) -> Vec<Vec<Vec<Delta>>> {
    let base = task.base.iter().skip(thread).step_by(threads).map(|&edge| (edge, 1)).collect();
    let share = |batch: &Vec<Delta>| batch.iter().skip(thread).step_by(threads).copied().collect();
    [vec![base]].into_iter().chain(task.phases.iter().map(|batches| batches.iter().map(share).collect())).collect()
}

struct Dataflow {
    edges: InputSession<u32, (Rank, Rank), i32>,
    done: ProbeHandle<u32>,
}

impl Dataflow {
    fn new(worker: &mut Worker) -> Self {
        let (mut edges, done) = (InputSession::new(), ProbeHandle::new());
        worker.dataflow(|scope| {
            let graph = edges.to_collection(scope).flat_map(|(src, dst)| [(src, dst), (dst, src)]).arrange_by_key();
            let labels = (1..ROUNDS).fold(commonest(graph.clone()), |labels, _| {
                commonest(graph.clone().join_core(labels, |_, &hearer, &label| [(hearer, label)]).arrange_by_key())
            });
            let digests = labels.as_collection(|&vertex, &label| digest(vertex, label));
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

/// For each vertex, the label that it heard most often. Labels arrive in order, and the smallest wins a draw.
fn commonest(heard: ByVertex<'_>) -> ByVertex<'_> {
    heard.reduce_abelian::<_, ValBuilder<_, _, _, _>, Spine, _, _>(
        "Commonest",
        |_, tallies, winner| {
            winner.extend(tallies.iter().rev().max_by_key(|(_, votes)| *votes).map(|(label, _)| (**label, 1)))
        },
        |batch, &vertex, changes| {
            batch.clear();
            batch.extend(changes.drain(..).map(|(label, time, sign)| ((vertex, label), time, sign)));
        },
    )
}
