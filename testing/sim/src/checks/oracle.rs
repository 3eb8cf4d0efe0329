//! What one machine makes of the update log.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_model::{Attributed, Inserts, Omission, Position, Record, Time};
use tidewater_programs::{ProgramSpec, Row, row};
use tidewater_reference::{Graph, Program, Snapshot, Trees};

use crate::brittle::Brittle;
use crate::cluster::Cluster;
use crate::echo::Echo;
use crate::poll::Poll;
use crate::world::Logged;

/// Goes through the log forwards, and begins again at each undo.
pub(crate) struct Oracle {
    log: Vec<Logged>,
    objects: BTreeMap<String, Bytes>,
    skips: BTreeSet<Position>,
    window: Option<Time>,
    graph: Graph,
    position: Position,
    truth: Truth,
}

/// The graph as of one cutoff, and the results of the programs that have been asked about.
pub(crate) struct Truth {
    pub graph: Snapshot,
    /// The updates that were skipped as seen.
    pub repeats: u64,
    results: BTreeMap<String, Results>,
}

pub(super) struct Results {
    /// In the order of the graph's vertices.
    pub rows: Vec<Row>,
    pub ranking: Vec<Row>,
    pub has_converged: bool,
}

impl Oracle {
    pub(crate) fn new(cluster: &Cluster) -> Self {
        let window = cluster.setup.lock().settings.window;
        let graph = Graph::new(window);
        let (log, objects) = (cluster.world.updates.records(), cluster.history.objects.lock().clone());
        Self {
            log,
            objects,
            skips: cluster.history.skips.lock().clone(),
            truth: Truth::of(&graph),
            window,
            graph,
            position: 0,
        }
    }

    pub(crate) fn as_of(&mut self, cutoff: Position) -> &mut Truth {
        if cutoff > self.position {
            self.apply_through(cutoff);
            self.truth = Truth::of(&self.graph);
        }
        &mut self.truth
    }

    /// How many of the updates at a later position are repeats, unless its record is void. This leaves the truth behind.
    pub(crate) fn repeats_at(&mut self, position: Position) -> Option<u64> {
        self.apply_through(position - 1);
        let (is_void, before) = (self.graph.is_void(&self.logged_at(position)), self.graph.repeats());
        self.apply_through(position);
        (!is_void).then(|| self.graph.repeats() - before)
    }

    fn apply_through(&mut self, cutoff: Position) {
        while self.position < cutoff {
            self.position += 1;
            let logged = self.logged_at(self.position);
            let edges = match &logged.record {
                Record::Bulk(chunk) => {
                    chunk.unpack(&self.objects[&chunk.digest.to_string()]).expect("and sound chunks")
                }
                _ => Inserts::default(),
            };
            self.graph.apply_attributed(&logged, &edges);
            if let Some(undone) = self.graph.outdated_by() {
                (self.graph, self.position) = (Graph::new(self.window).withholding(undone), 0);
            }
        }
    }

    fn logged_at(&self, position: Position) -> Attributed {
        if self.skips.contains(&position) {
            return Record::Omitted(Omission { reason: String::new(), may_lose_updates: true, is_accepted: true })
                .into();
        }
        Attributed::decode(&self.log[position as usize - 1].payload).expect("clients send sound records")
    }
}

impl Truth {
    fn of(graph: &Graph) -> Self {
        Self { graph: graph.snapshot(), repeats: graph.repeats(), results: BTreeMap::new() }
    }

    /// Only `suspicion` takes a model.
    pub(super) fn results_of(&mut self, spec: &ProgramSpec) -> &Results {
        let Some(model) = &spec.model else { return self.results(&spec.to_string()) };
        let trees = || Trees::parse(&model.text().expect("the model is whole")).expect("the model is well formed");
        self.computed(&model.digest().to_string(), || Some(Program::Suspicion(trees())))
    }

    pub(super) fn results(&mut self, program: &str) -> &Results {
        let program = if program == Brittle::NAME { "fraud" } else { program };
        self.computed(program, || program.parse().ok())
    }

    fn computed(&mut self, program: &str, reference: impl FnOnce() -> Option<Program>) -> &Results {
        self.results.entry(program.into()).or_insert_with(|| match reference() {
            Some(program) => {
                let results = program.run(&self.graph);
                let padded = |values: &[u64]| std::array::from_fn(|column| values.get(column).copied().unwrap_or(0));
                let rows = results.rows().map(|(_, values)| padded(values)).collect();
                Results { rows, ranking: results.ranking().collect(), has_converged: results.has_converged() }
            }
            None => {
                let values = match program {
                    Poll::NAME => Poll::reference(&self.graph),
                    Echo::BY_CALLERS => Echo::reference(&self.graph, 255),
                    _ => Echo::reference(&self.graph, 64),
                };
                let rows = values.into_iter().map(|value| row([value])).collect();
                Results { rows, ranking: Vec::new(), has_converged: true }
            }
        })
    }
}
