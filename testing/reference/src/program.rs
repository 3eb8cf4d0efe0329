//! The references by name, with their results in the engine's columns.

use std::str::FromStr;

use tidewater_model::VertexId;

use crate::{Search, Snapshot, Trees, cdlp, clustering, components, cores, counters, fraud, pagerank, suspicion};

const ROUNDS_DEFAULT: usize = 10;

/// A program that has a reference, written `fraud`, `suspicion`, `cdlp[:rounds=N]`, `pagerank[:rounds=N]`, `wcc`,
/// `bfs:source=ID[:limit=N]`, `sssp:source=ID[:limit=N]`, `lcc`, `kcore`, `degrees`, `activity` or
/// `recent[:prefixes=A+B]`.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Program {
    Fraud,
    Suspicion(Trees),
    Cdlp { rounds: usize },
    PageRank { rounds: usize },
    Wcc,
    Paths(Search),
    Lcc,
    KCore,
    Degrees,
    Activity,
    Recent { prefixes: Vec<String> },
}

/// A name that is not a [`Program`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no reference for the program {0}")]
pub struct UnknownProgram(String);

impl FromStr for Program {
    type Err = UnknownProgram;

    fn from_str(text: &str) -> Result<Self, UnknownProgram> {
        let (name, rounds) = text
            .split_once(':')
            .map_or((text, Ok(ROUNDS_DEFAULT)), |(name, n)| (name, n.trim_start_matches("rounds=").parse()));
        match (name, rounds) {
            _ if text == "fraud" => Ok(Self::Fraud),
            _ if text == "suspicion" => Ok(Self::Suspicion(Trees::built_in())),
            _ if text == "wcc" => Ok(Self::Wcc),
            _ if text == "lcc" => Ok(Self::Lcc),
            _ if text == "kcore" => Ok(Self::KCore),
            _ if text == "degrees" => Ok(Self::Degrees),
            _ if text == "activity" => Ok(Self::Activity),
            ("recent", _) => {
                let prefixes = text.split(':').find_map(|part| part.strip_prefix("prefixes=")).unwrap_or_default();
                Ok(Self::Recent { prefixes: prefixes.split_terminator('+').map(String::from).collect() })
            }
            ("bfs" | "sssp", _) => search(text, name == "sssp").map(Self::Paths).ok_or(UnknownProgram(text.into())),
            ("cdlp", Ok(rounds)) => Ok(Self::Cdlp { rounds }),
            ("pagerank", Ok(rounds)) => Ok(Self::PageRank { rounds }),
            _ => Err(UnknownProgram(text.into())),
        }
    }
}

fn search(text: &str, is_weighted: bool) -> Option<Search> {
    let (mut source, mut limit) = (None, u64::MAX);
    for parameter in text.split(':').skip(1) {
        match parameter.split_once('=')? {
            ("source", value) => source = Some(value.parse().ok()?),
            ("limit", value) => limit = value.parse().ok()?,
            _ => return None,
        }
    }
    Some(Search { source: source?, is_weighted, limit })
}

impl Program {
    /// The names of a row's values.
    pub fn columns(&self) -> &'static [&'static str] {
        match self {
            Self::Fraud => &["community", "risk", "score", "flagged"],
            Self::Suspicion(trees) if trees.scores_hubs() => &["community", "score", "flagged", "cleared", "level"],
            Self::Suspicion(_) => &["community", "score", "flagged", "cleared", "level", "unscored"],
            Self::Cdlp { .. } => &["label"],
            Self::PageRank { .. } => &["rank"],
            Self::Wcc => &["component"],
            Self::Paths(Search { is_weighted: false, .. }) => &["depth"],
            Self::Paths(Search { is_weighted: true, .. }) => &["distance"],
            Self::Lcc => &["clustering"],
            Self::KCore => &["core"],
            Self::Degrees => &["degree", "out_degree", "in_degree"],
            Self::Activity => &["voice_calls", "unanswered", "seconds", "texts", "handsets", "cells"],
            Self::Recent { .. } => {
                &["hour_calls", "hour_unanswered", "hour_seconds", "hour_texts", "hour_callees", "hour_prefix_seconds"]
            }
        }
    }

    /// Computes from scratch.
    pub fn run(&self, graph: &Snapshot) -> Results {
        let mut has_converged = true;
        let (values, rings) = match self {
            Self::Fraud => {
                let found = fraud(graph);
                let rows = found.subscribers.iter().map(|it| [it.community, it.risk, it.score, it.flagged.into()]);
                let rings = found.rings.iter().map(|it| [it.label, it.score, it.size, it.flagged, it.inside, it.total]);
                (rows.flatten().collect(), rings.collect())
            }
            Self::Suspicion(trees) => {
                let found = suspicion(graph, trees);
                let rows = found.iter().enumerate().flat_map(|(v, it)| {
                    let (flagged, cleared) = (graph.flagged()[v], graph.cleared()[v]);
                    let unscored = graph.contacts(v).len() > 1024 && !cleared;
                    let row =
                        [it.community, it.score, flagged.into(), cleared.into(), it.earlier_level, unscored.into()];
                    row.into_iter().take(self.columns().len())
                });
                let padded = |[label, score, size, flagged]: [u64; 4]| [label, score, size, flagged, 0, 0];
                (rows.collect(), suspicion::rings(graph, &found).into_iter().map(padded).collect())
            }
            Self::Cdlp { rounds } => (cdlp(graph, *rounds), Vec::new()),
            Self::PageRank { rounds } => (pagerank(graph, *rounds), Vec::new()),
            Self::Wcc => (components(graph), Vec::new()),
            Self::Paths(search) => {
                let distances;
                (distances, has_converged) = search.run(graph);
                (distances, Vec::new())
            }
            Self::Lcc => (clustering(graph), Vec::new()),
            Self::KCore => (cores(graph), Vec::new()),
            Self::Degrees => (counters::degrees(graph).into_flattened(), Vec::new()),
            Self::Activity => (counters::activity(graph).into_flattened(), Vec::new()),
            Self::Recent { prefixes } => (counters::recent(graph, prefixes).into_flattened(), Vec::new()),
        };
        Results { vertices: graph.vertices().to_vec(), width: self.columns().len(), values, rings, has_converged }
    }
}

/// A row of [`Program::columns`] for each vertex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Results {
    vertices: Vec<VertexId>,
    width: usize,
    values: Vec<u64>,
    rings: Vec<[u64; 6]>,
    has_converged: bool,
}

impl Results {
    /// False if the program reached its limit on rounds.
    pub fn has_converged(&self) -> bool {
        self.has_converged
    }

    /// The row of `id`, if it is a vertex.
    pub fn get(&self, id: VertexId) -> Option<&[u64]> {
        self.vertices.binary_search(&id).ok().map(|index| &self.values[index * self.width..][..self.width])
    }

    /// All rows, by ascending id.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = (VertexId, &[u64])> {
        self.vertices.iter().copied().zip(self.values.chunks_exact(self.width))
    }

    /// The ring list, if the program has one: label, score, size, flagged, and `fraud`'s inside and total or two zeros.
    pub fn ranking(&self) -> impl ExactSizeIterator<Item = [u64; 6]> {
        self.rings.iter().copied()
    }
}
