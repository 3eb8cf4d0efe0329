//! The references by name, with their results in the engine's columns.

use std::str::FromStr;

use tidewater_model::VertexId;

use crate::{Ring, Snapshot, Trees, cdlp, fraud, pagerank, suspicion};

const ROUNDS_DEFAULT: usize = 10;

/// A program that has a reference, written `fraud`, `suspicion`, `cdlp[:rounds]` or `pagerank[:rounds]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Program {
    Fraud,
    /// With the built-in model.
    Suspicion,
    Cdlp {
        rounds: usize,
    },
    PageRank {
        rounds: usize,
    },
}

/// A name that is not a [`Program`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no reference for the program {0}")]
pub struct UnknownProgram(String);

impl FromStr for Program {
    type Err = UnknownProgram;

    fn from_str(text: &str) -> Result<Self, UnknownProgram> {
        let (name, rounds) = text.split_once(':').map_or((text, Ok(ROUNDS_DEFAULT)), |(name, n)| (name, n.parse()));
        match (name, rounds) {
            _ if text == "fraud" => Ok(Self::Fraud),
            _ if text == "suspicion" => Ok(Self::Suspicion),
            ("cdlp", Ok(rounds)) => Ok(Self::Cdlp { rounds }),
            ("pagerank", Ok(rounds)) => Ok(Self::PageRank { rounds }),
            _ => Err(UnknownProgram(text.into())),
        }
    }
}

impl Program {
    /// The names of a row's values.
    pub fn columns(self) -> &'static [&'static str] {
        match self {
            Self::Fraud => &["community", "risk", "score", "flagged"],
            Self::Suspicion => &["community", "score", "flagged"],
            Self::Cdlp { .. } => &["label"],
            Self::PageRank { .. } => &["rank"],
        }
    }

    /// Computes from scratch.
    pub fn run(self, graph: &Snapshot) -> Results {
        let (values, rings) = match self {
            Self::Fraud => {
                let found = fraud(graph);
                let rows = found.subscribers.iter().map(|it| [it.community, it.risk, it.score, it.flagged.into()]);
                (rows.flatten().collect(), found.rings)
            }
            Self::Suspicion => return Results::of_suspicion(graph, &Trees::built_in()),
            Self::Cdlp { rounds } => (cdlp(graph, rounds), Vec::new()),
            Self::PageRank { rounds } => (pagerank(graph, rounds), Vec::new()),
        };
        Results { vertices: graph.vertices().to_vec(), width: self.columns().len(), values, rings }
    }
}

/// A row of [`Program::columns`] for each vertex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Results {
    vertices: Vec<VertexId>,
    width: usize,
    values: Vec<u64>,
    rings: Vec<Ring>,
}

impl Results {
    /// Those of [`Program::Suspicion`], with any model.
    pub fn of_suspicion(graph: &Snapshot, trees: &Trees) -> Self {
        let suspects = suspicion(graph, trees).into_iter().zip(graph.flagged());
        let values = suspects.flat_map(|(it, &flagged)| [it.community, it.score, flagged.into()]).collect();
        Self {
            vertices: graph.vertices().to_vec(),
            width: Program::Suspicion.columns().len(),
            values,
            rings: Vec::new(),
        }
    }

    /// The row of `id`, if it is a vertex.
    pub fn get(&self, id: VertexId) -> Option<&[u64]> {
        self.vertices.binary_search(&id).ok().map(|index| &self.values[index * self.width..][..self.width])
    }

    /// All rows, by ascending id.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = (VertexId, &[u64])> {
        self.vertices.iter().copied().zip(self.values.chunks_exact(self.width))
    }

    /// The ring list as label, score, size, flagged, inside and total. Only `fraud` has one.
    pub fn ranking(&self) -> impl ExactSizeIterator<Item = [u64; 6]> {
        self.rings.iter().map(|ring| [ring.label, ring.score, ring.size, ring.flagged, ring.inside, ring.total])
    }
}
