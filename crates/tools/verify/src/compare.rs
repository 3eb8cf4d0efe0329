//! Holds what the cluster says against what the log says.

use std::fmt::{self, Debug};

use indicatif::HumanCount;
use itertools::{EitherOrBoth, Itertools};
use rayon::prelude::*;
use serde::Serialize;
use tidewater_model::Position;
use tidewater_reference::Snapshot;

use super::observed::{Observed, padded};

/// The outcome of checking one superstep.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Verdict {
    pub superstep: u64,
    pub cutoff: u64,
    pub vertices: u64,
    pub edges: u64,
    /// The programs whose every value was compared.
    pub checked: Vec<String>,
    /// Those of them that reached their limits on rounds, so that their values are right but not final.
    pub unconverged: Vec<String>,
    /// Those that this binary lacks.
    pub unchecked: Vec<String>,
    /// The replicas that were compared, in turn. The superstep is that of the last.
    pub replicas: Vec<usize>,
    /// Those that may answer reads, and could not be compared.
    pub unchecked_replicas: Vec<usize>,
    /// The positions of the log that an operator had left out, and that the comparison lacks too.
    pub skipped: Vec<Position>,
    /// Where the log is trimmed, the cutoff of the checkpoint whose calls, marks and ids seen were taken on trust.
    pub trusted: Option<Position>,
    /// One line for each table that is wrong.
    pub differences: Vec<String>,
}

impl Verdict {
    /// Whether anything that was compared differs.
    pub fn is_wrong(&self) -> bool {
        !self.differences.is_empty()
    }

    /// Whether everything was compared, and is equal.
    pub fn is_exact(&self) -> bool {
        !self.is_wrong() && self.unchecked.is_empty() && self.unchecked_replicas.is_empty() && self.skipped.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { superstep, cutoff, vertices, edges, .. } = *self;
        let (vertices, edges) = (HumanCount(vertices), HumanCount(edges));
        let word = match (self.is_exact(), self.is_wrong()) {
            (true, _) => "exact",
            (_, true) => "WRONG",
            _ => "only PARTLY checked, with no difference found",
        };
        write!(formatter, "Superstep {superstep} (cutoff {cutoff}) is {word}. ")?;
        write!(formatter, "Compared {vertices} vertices and their owners, {edges} edges")?;
        self.checked.iter().try_for_each(|name| write!(formatter, ", all of {name}"))?;
        write!(formatter, ".")?;
        match &self.replicas[..] {
            [] | [0] => {}
            [.., last] if self.is_wrong() => write!(formatter, " It is of replica {last}.")?,
            all => write!(formatter, " Replicas compared, each at its own superstep: {}.", all.iter().join(", "))?,
        }
        for replica in &self.unchecked_replicas {
            write!(formatter, "\n  not checked, since it did not hold a superstep still: replica {replica}")?;
        }
        if let Some(saved) = self.trusted {
            let what = "the calls, marks and ids seen";
            write!(
                formatter,
                "\n  taken on trust, since the log is trimmed: {what} in the checkpoint at position {saved}"
            )?;
        }
        self.unconverged.iter().try_for_each(|name| write!(formatter, "\n  not converged within its limit: {name}"))?;
        self.unchecked
            .iter()
            .try_for_each(|name| write!(formatter, "\n  not checked, since this binary lacks it: {name}"))?;
        self.skipped
            .iter()
            .try_for_each(|position| write!(formatter, "\n  skipped in the log: position {position}"))?;
        self.differences.iter().try_for_each(|difference| write!(formatter, "\n  {difference}"))
    }
}

pub fn compare(graph: &Snapshot, skipped: Vec<Position>, mut observed: Observed) -> Verdict {
    let edges = graph.edges().iter().map(|edge| ((edge.src, edge.dst), (edge.weight, edge.time)));
    let held = observed.owners.iter().map(|&(id, _)| (id, ())).collect();
    observed.owners.par_sort_unstable();
    let mut differences = vec![
        difference("edges (weight, time)", edges, observed.edges),
        difference("activities", graph.exported_activities(), observed.activities),
        difference("marks (state, checksum of who set it, when and why)", graph.exported_marks(), observed.marks),
        difference("vertices that workers hold", graph.vertices().iter().map(|&id| (id, ())), held),
        difference("owners that homes have on record", observed.owners.into_iter(), observed.directory),
        (!observed.copies_agree).then(|| "the second copies of the results differ from the first".into()),
    ];
    let checked = observed.programs.iter().map(|program| program.name.clone()).collect();
    let mut unconverged = Vec::new();
    for program in observed.programs {
        let results = match program.reference.run(graph) {
            Ok(results) => results,
            Err(failure) => {
                differences.push(Some(format!("the cluster has results, but here {failure}")));
                continue;
            }
        };
        let what = format!("results of {} ({})", program.name, program.reference.columns().join(", "));
        differences.push(difference(&what, results.rows().map(|(id, row)| (id, padded(row))), program.rows));
        if program.has_converged != results.has_converged() {
            differences.push(Some(format!("{} is wrong about whether it has converged", program.name)));
        } else if !program.has_converged {
            unconverged.push(program.name);
        }
        let places = (1..).zip(program.ranking).collect();
        // A summary may hold more than its program publishes.
        let width = program.reference.schema.group_columns.len();
        let ranking = if width > 0 { results.ranking() } else { Vec::new() };
        let due = ranking.into_iter().map(|summary| padded(&summary[..width]));
        differences.push(difference("places in the ring list", (1_u64..).zip(due), places));
    }
    Verdict {
        superstep: observed.stamp.superstep,
        cutoff: observed.stamp.cutoff,
        vertices: graph.vertices().len() as u64,
        edges: graph.edges().len() as u64,
        checked,
        unconverged,
        unchecked: observed.unchecked,
        replicas: Vec::new(),
        unchecked_replicas: Vec::new(),
        trusted: None,
        skipped,
        differences: differences.into_iter().flatten().collect(),
    }
}

/// How two tables differ, if they do. `expected` comes in order of key.
fn difference<K: Ord + Debug + Send, V: Ord + Debug + Send>(
    what: &str,
    expected: impl Iterator<Item = (K, V)>,
    mut found: Vec<(K, V)>,
) -> Option<String> {
    found.par_sort_unstable();
    let pairs = expected.merge_join_by(found, |expected, found| expected.0.cmp(&found.0));
    let mut wrong = pairs.filter(|pair| pair.as_ref().both().is_none_or(|(expected, found)| expected != found));
    let first = match wrong.next()? {
        EitherOrBoth::Both((key, expected), (_, found)) => format!("{key:?} is {found:?}, and should be {expected:?}"),
        EitherOrBoth::Left((key, _)) => format!("{key:?} is missing"),
        EitherOrBoth::Right((key, _)) => format!("{key:?} is there once too often"),
    };
    Some(format!("{what}: {} wrong; {first}", HumanCount(1 + wrong.count() as u64)))
}

#[cfg(test)]
mod tests {
    use tidewater_client::Stamp;
    use tidewater_model::{Change, Edge, Mark};
    use tidewater_reference::Graph;

    use super::super::observed::Published;
    use super::*;
    use crate::one_machine::OneMachine;

    /// Two rings, and all that a faultless cluster would say of them.
    fn honest() -> (Snapshot, Observed) {
        let mut graph = Graph::new(None);
        for (src, dst) in [(1, 2), (2, 3), (3, 1), (5, 6)] {
            graph.change(Change::Insert(Edge { src, dst, weight: 4, time: 60 }));
        }
        [1, 5].into_iter().for_each(|id| graph.change(Change::Flag(id)));
        let graph = graph.snapshot();
        let publish = |name: &str| {
            let reference = OneMachine::new(&tidewater_builtin::catalog(), name.into()).unwrap();
            let results = reference.run(&graph).unwrap();
            let rows = results.rows().map(|(id, row)| (id, padded(row))).collect();
            Published { name: name.into(), reference, rows, ranking: results.ranking(), has_converged: true }
        };
        let owners: Vec<_> = graph.vertices().iter().rev().map(|&id| (id, id % 2)).collect();
        let observed = Observed {
            stamp: Stamp { superstep: 1, cutoff: 1 },
            edges: graph.edges().iter().map(|edge| ((edge.src, edge.dst), (edge.weight, edge.time))).collect(),
            activities: graph.exported_activities().collect(),
            marks: graph.exported_marks().collect(),
            directory: owners.clone(),
            owners,
            programs: ["fraud", "cdlp", "pagerank"].map(publish).into(),
            copies_agree: true,
            unchecked: Vec::new(),
        };
        (graph, observed)
    }

    #[test]
    fn nothing_is_called_exact_if_any_of_it_was_left_out() {
        let (graph, observed) = honest();
        let with_own_program = Observed { unchecked: vec!["hops".into()], ..observed.clone() };
        let without_a_replica =
            Verdict { unchecked_replicas: vec![1], ..compare(&graph, Vec::new(), observed.clone()) };
        for verdict in
            [without_a_replica, compare(&graph, vec![3], observed), compare(&graph, Vec::new(), with_own_program)]
        {
            assert!(!verdict.is_wrong() && !verdict.to_string().contains("exact"), "{verdict}");
        }
    }

    #[test]
    fn every_kind_of_fault_is_found() {
        type Fault = fn(&mut Observed);
        let faults: [(Fault, &str); 16] = [
            (|it| it.marks[0].1.1 = 9, "1 is (Flagged, 9), and should be (Flagged, 0)"),
            (|it| it.marks[0].1.0 = Mark::Cleared, "1 is (Cleared, 0)"),
            (|it| it.marks.truncate(1), "when and why): 1 wrong; 5 is missing"),
            (|it| it.activities.push((2, [1; 8])), "activities: 1 wrong; 2 is there once too often"),
            (|it| it.copies_agree = false, "the second copies"),
            (|it| it.edges[0].1.0 += 1, "(1, 2) is (5, 60), and should be (4, 60)"),
            (|it| it.edges.truncate(3), "(5, 6) is missing"),
            (|it| it.edges.push(it.edges[0]), "(1, 2) is there once too often"),
            (|it| [&mut it.owners, &mut it.directory].into_iter().for_each(|it| it.push((3, 0))), "hold: 1 wrong; 3"),
            (|it| [&mut it.owners, &mut it.directory].into_iter().for_each(|it| it.truncate(4)), "hold: 1 wrong; 1"),
            (|it| it.directory[0].1 = 7, "on record: 1 wrong; 6 is 7"),
            (|it| it.programs[0].rows[1].1[2] += 1, "results of fraud"),
            (|it| it.programs[1].rows.push((99, [0; 6])), "results of cdlp"),
            (|it| it.programs[2].rows[4].1[0] -= 1, "results of pagerank"),
            (|it| it.programs[0].ranking.swap(0, 1), "ring list: 2 wrong"),
            (|it| it.programs[0].ranking.truncate(1), "ring list: 1 wrong; 2 is missing"),
        ];
        let (graph, observed) = honest();
        assert!(compare(&graph, Vec::new(), observed.clone()).is_exact());
        for (fault, expected) in faults {
            let mut observed = observed.clone();
            fault(&mut observed);
            let verdict = compare(&graph, Vec::new(), observed);
            assert!(verdict.is_wrong() && verdict.to_string().contains(expected), "{expected}: {verdict}");
        }
    }
}
