//! On the engine, a panic in any method of a converging program, or of one that counts triangles, is that program's.
//! The simulator does the same for every method of a program with fixed rounds.
#![cfg(test)]

use tidewater_compute::Catalog;
use tidewater_compute::rehearsal::{Act, rehearse};
use tidewater_model::{Change, Edge, VertexId, Weights};
use tidewater_programs::*;
use tidewater_protocol::control::Cause;
use tidewater_testkit::call;

/// Passes every call on to a program, unless it is to the method of this name.
struct Cracked<P>(P, &'static str);

impl<P> Cracked<P> {
    fn pass(&self, method: &str) -> &P {
        assert!(self.1 != method, "cracked");
        &self.0
    }
}

impl<P: ConvergingProgram> ConvergingProgram for Cracked<P> {
    type Value = P::Value;

    fn schema(&self) -> Schema {
        self.pass("schema").schema()
    }

    fn start(&self, vertex: &impl Vertex) -> P::Value {
        self.pass("start").start(vertex)
    }

    fn step(&self, vertex: &impl ConvergingContext<P::Value>) -> P::Value {
        self.pass("step").step(vertex)
    }

    fn row(&self, value: P::Value) -> Row {
        self.pass("row").row(value)
    }

    fn waking_round(&self, id: VertexId) -> usize {
        self.pass("waking_round").waking_round(id)
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        self.pass("distinguishes").distinguishes(before, after)
    }

    fn stands(&self, previous: P::Value, value: P::Value, change: NeighbourChange<P::Value>) -> bool {
        self.pass("stands").stands(previous, value, change)
    }
}

impl TriangleProgram for Cracked<Lcc> {
    fn schema(&self) -> Schema {
        self.pass("schema").schema()
    }

    fn row(&self, vertex: &impl Vertex, edges_among_neighbours: u64) -> Row {
        let row = self.pass("row").row(vertex, edges_among_neighbours);
        if self.1 == "misfit" { row.map(|_| u64::MAX) } else { row }
    }
}

#[test]
fn each_is_blamed_on_its_program() {
    let chain = (0..100).map(|src| call(src, src + 1)).collect();
    let changes = vec![call(2, 4), Change::Insert(Edge { src: 0, dst: 1, weight: 5, time: 0 })];
    let acts = [chain, changes].map(|changes| Act { changes, ..Act::default() });
    let converging =
        ["schema", "start", "step", "row", "waking_round", "distinguishes", "stands"].map(|it| ("wcc", it));
    for (name, method) in converging.into_iter().chain(["schema", "row", "misfit"].map(|it| ("lcc", it))) {
        let catalog = Catalog::default()
            .with_converging("wcc", move |_| Ok(Cracked(Wcc, method)))
            .with_triangles("lcc", move |_| Ok(Cracked(Lcc, method)));
        let cause = if method == "misfit" { Cause::Misfit } else { Cause::Panic };
        let failure = rehearse(&catalog, &name.into(), 2, &acts).err().and_then(|error| error.failure());
        assert_eq!(failure.map(|it| (it.program, it.cause)), Some((name.into(), cause)), "{method}");
    }
}
