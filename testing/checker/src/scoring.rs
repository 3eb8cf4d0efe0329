//! The two scores that can be judged, and what one machine makes of a graph by each.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tidewater_model::{Change, VertexId};
use tidewater_reference::{Graph, Program, Snapshot, Trees};

use crate::history::{Ring, Scores};

/// The program that a cluster answers with, which is the first in its list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scoring {
    /// The simple score.
    #[default]
    Fraud,
    /// The learned one, with the built-in model.
    Suspicion,
}

impl Scoring {
    /// Every subscriber's scores by id, and the ring list.
    pub(crate) fn run(self, graph: &Snapshot) -> (Vec<Scores>, Vec<Ring>) {
        static SUSPICION: LazyLock<Program> = LazyLock::new(|| Program::Suspicion(Trees::built_in()));
        let program = if self == Self::Fraud { &Program::Fraud } else { &*SUSPICION };
        let results = program.run(graph);
        let columns =
            ["community", "risk", "level", "score"].map(|name| program.columns().iter().position(|&it| it == name));
        let scores = results.rows().map(|(id, row)| {
            let [community, risk, level, score] = columns.map(|column| column.map_or(0, |column| row[column]));
            Scores { id, community, risk, level, score }
        });
        let rings = results.ranking().map(|[label, score, size, flagged, ..]| Ring { label, score, size, flagged });
        (scores.collect(), rings.collect())
    }

    /// The scores of a flagged subscriber who has no contacts.
    pub(crate) fn of_lone_flag(self, id: VertexId) -> Scores {
        static SCORES: LazyLock<[Scores; 2]> = LazyLock::new(|| {
            let mut graph = Graph::new(None);
            graph.change(Change::Flag(0));
            [Scoring::Fraud, Scoring::Suspicion].map(|scoring| scoring.run(&graph.snapshot()).0[0])
        });
        Scores { id, community: id, ..SCORES[self as usize] }
    }
}
