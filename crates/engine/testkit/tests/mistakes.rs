//! The check passes the programs that ship, and finds each of the mistakes that authors of programs make.
#![cfg(test)]

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_compute::Catalog;
use tidewater_model::{VertexId, Weights};
use tidewater_programs::*;
use tidewater_testkit::{SEEDS, check, search};

/// Label propagation by weight, in groups, with the mistake of this name.
struct Labels {
    mistake: &'static str,
    calls: AtomicU64,
}

impl Program for Labels {
    type Value = VertexId;
    type Outcome = VertexId;

    const HUBS: Hubs = Hubs::Tallied;

    fn schema(&self) -> Schema {
        let bytes = if self.mistake == "narrow column" { 4 } else { 8 };
        let columns = vec![Column::new("label", Meaning::Id, bytes)];
        Schema { name: "mine".into(), rounds: 2, columns, group_columns: vec![Column::new("size", Meaning::Number, 8)] }
    }

    fn start(&self, vertex: &impl Vertex) -> VertexId {
        match self.mistake {
            "state of its own" => vertex.id() ^ self.calls.fetch_add(1, Ordering::Relaxed) & 1,
            "random numbers" => vertex.id() ^ RandomState::new().hash_one(0),
            _ => vertex.id(),
        }
    }

    fn vote(&self, weights: Weights, label: VertexId) -> Vote {
        match self.mistake {
            "overflow" => Vote { key: label, amount: weights.made.strict_add(weights.received).into() },
            _ => Vote { key: label, amount: weights.total() },
        }
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<VertexId>) -> VertexId {
        match self.mistake {
            "ties by order" if vertex.degree() <= HUB_DEGREE => {
                return vertex.neighbours().max_by_key(|(weights, _)| weights.total()).map_or(0, |(_, label)| label);
            }
            "scans a tallied hub" => _ = vertex.neighbours().count(),
            "no neighbours" => _ = vertex.vote_total() / vertex.degree() as u64,
            _ => {}
        }
        let Some(winner) = vertex.winner() else { return vertex.value() };
        vertex.set_margin(winner.margin.saturating_add((self.mistake == "margin one too large").into()));
        winner.key
    }

    fn finish(&self, vertex: &impl VertexContext<VertexId>) -> VertexId {
        self.step(2, vertex)
    }

    fn group(&self, label: VertexId) -> Option<u64> {
        Some(label)
    }

    fn summarise(&self, _key: u64, members: impl Iterator<Item = VertexId>) -> Row {
        row([members.count() as u64])
    }

    fn rank(&self, summary: &Row) -> u64 {
        summary[0] - 1
    }

    fn row(&self, label: VertexId, _summary: &Row) -> Row {
        row([label])
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        if self.mistake == "ignores repeated calls" { before.edges() != after.edges() } else { before != after }
    }

    fn update_margin(&self, _round: usize, label: VertexId, margin: Margin, change: NeighbourChange<u64>) -> Margin {
        let [old, new] = change.map(|weights, label| self.vote(weights, label));
        match self.mistake {
            "margin forgets losses" => Winner { key: label, margin }.margin_after([Vote::default(), new]),
            _ => Winner { key: label, margin }.margin_after([old, new]),
        }
    }

    fn update_outcome(&self, label: &mut VertexId, margin: Margin, change: NeighbourChange<u64>) -> Margin {
        if self.mistake == "outcome never amended" { margin } else { self.update_margin(2, *label, margin, change) }
    }
}

/// The greatest id that calls lead from, with the mistake of this name.
struct Greatest(&'static str);

impl ConvergingProgram for Greatest {
    type Value = VertexId;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("greatest", Meaning::Id, 8)];
        Schema { name: "mine".into(), rounds: ROUND_LIMIT_MAX, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> VertexId {
        vertex.id()
    }

    fn step(&self, vertex: &impl ConvergingContext<VertexId>) -> VertexId {
        let mut callers = vertex.neighbours().filter(|(weights, _)| weights.received > 0).map(|(_, id)| id);
        match self.0 {
            "forgets its own value" => callers.max().unwrap_or(vertex.value()),
            "first caller only" => callers.next().unwrap_or(0).max(vertex.value()),
            _ => callers.fold(vertex.value(), u64::max),
        }
    }

    fn row(&self, greatest: VertexId) -> Row {
        row([greatest])
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        self.0 != "ignores direction" && (before.received > 0) != (after.received > 0)
    }

    fn stands(&self, _previous: VertexId, greatest: VertexId, change: NeighbourChange<VertexId>) -> bool {
        let [before, after] = change.map(|weights, id| if weights.received > 0 { id } else { 0 });
        after < greatest && (before < greatest || self.0 == "stands through a loss")
    }
}

fn labels(mistake: &'static str) -> Catalog {
    Catalog::default().with("mine", move |_| Ok(Labels { mistake, calls: AtomicU64::new(0) }))
}

fn greatest(mistake: &'static str) -> Catalog {
    Catalog::default().with_converging("mine", move |_| Ok(Greatest(mistake)))
}

#[test]
fn without_a_mistake_both_programs_pass() {
    check(&labels("none"), "mine");
    check(&greatest("none"), "mine");
}

#[test]
fn each_mistake_is_shown_in_a_few_steps_with_the_right_advice() {
    const SHORTCUT: &str = "a shortcut promises too much";
    const ORDER: &str = "no particular order";
    let mistakes: [(fn(_) -> _, _, _); 15] = [
        (labels, "margin one too large", SHORTCUT),
        (labels, "margin forgets losses", SHORTCUT),
        (labels, "outcome never amended", SHORTCUT),
        (labels, "ignores repeated calls", SHORTCUT),
        (labels, "ties by order", ORDER),
        (labels, "state of its own", "no state of its own"),
        (labels, "random numbers", "no random numbers"),
        (labels, "narrow column", "does not fit its 4-byte column"),
        (labels, "overflow", "panicked: attempt to add with overflow"),
        (labels, "no neighbours", "panicked: attempt to divide by zero"),
        (labels, "scans a tallied hub", "must declare `Hubs::Scanned`"),
        (greatest, "stands through a loss", "`stands`"),
        (greatest, "ignores direction", SHORTCUT),
        (greatest, "first caller only", ORDER),
        (greatest, "forgets its own value", "still changing after 5000 rounds"),
    ];
    for (catalog, mistake, words) in mistakes {
        let found = search(&catalog(mistake), "mine", SEEDS).unwrap().unwrap_or_else(|| panic!("{mistake} is missed"));
        assert!(found.size() <= 8 && found.to_string().contains(words), "{mistake}: {found}");
    }
}

#[test]
fn the_programs_that_ship_pass() {
    let programs = "fraud suspicion cdlp:3 pagerank:3 wcc bfs:source=447 sssp:source=2:limit=3 kcore lcc";
    for program in programs.split(' ') {
        let found = search(&tidewater_builtin::catalog(), program, 0..100).unwrap();
        assert!(found.is_none(), "{}", found.unwrap());
    }
}
