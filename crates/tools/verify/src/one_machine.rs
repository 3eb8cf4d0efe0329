//! Computing a program from scratch on this machine, for `run` and `verify`.
//!
//! A program that ships has a reference, which shares no code with it. Any other is run plainly, which checks all that
//! the engine does with it, but takes the program itself on trust.

use anyhow::Result;
use tidewater_compute::Catalog;
use tidewater_model::{Change, VertexId, Window};
use tidewater_programs::{ProgramSpec, Row, Schema, plain};
use tidewater_reference as reference;
use tidewater_reference::{Snapshot, Trees};

/// One program, ready to be computed.
#[derive(Clone)]
pub struct OneMachine {
    /// What the program publishes.
    pub schema: Schema,
    way: Way,
}

#[derive(Clone)]
enum Way {
    Reference(reference::Program),
    Plain(Catalog, ProgramSpec),
}

/// What it comes to.
#[allow(missing_docs)]
pub enum Computed {
    /// Each with the number of columns that readers are shown.
    Reference(reference::Results, usize),
    Plain(plain::Results, usize),
}

impl OneMachine {
    /// Finds how to run the program that `spec` names.
    pub fn new(catalog: &Catalog, spec: ProgramSpec) -> Result<Self> {
        let resolved = catalog.resolve(&[spec], None)?;
        let (schema, spec) = (catalog.schemas(&resolved)?.remove(0), &resolved[0]);
        // A user's program may have taken the name of one that ships.
        let is_shipped = catalog.type_of(&spec.name) == tidewater_builtin::catalog().type_of(&spec.name);
        let way = match (spec.to_string().parse(), &spec.model) {
            (Ok(reference::Program::Suspicion(_)), Some(model)) if is_shipped => {
                Way::Reference(reference::Program::Suspicion(Trees::parse(&model.text()?)?))
            }
            (Ok(program), _) if is_shipped => Way::Reference(program),
            _ => Way::Plain(catalog.clone(), spec.clone()),
        };
        Ok(Self { schema, way })
    }

    /// The names of its results.
    pub fn columns(&self) -> Vec<&str> {
        self.schema.shown_columns().iter().map(|column| column.name.as_str()).collect()
    }

    /// Computes every vertex of the graph.
    pub fn run(&self, graph: &Snapshot) -> Result<Computed> {
        let width = self.schema.shown_columns().len();
        let (catalog, spec) = match &self.way {
            Way::Reference(program) => return Ok(Computed::Reference(program.run(graph), width)),
            Way::Plain(catalog, spec) => (catalog, spec),
        };
        let marks = graph.vertices().iter().enumerate().filter_map(|(index, &id)| {
            graph.flagged()[index].then_some(Change::Flag(id)).or(graph.cleared()[index].then_some(Change::Clear(id)))
        });
        let changes = graph.edges().iter().copied().map(Change::Insert).chain(marks);
        let mut whole = plain::Graph::including(graph.vertices().iter().copied(), changes);
        if let Some(window) = graph.window().map(Window::new) {
            whole = whole.with_activities(window, |id| Some(graph.activities().get(&id)?.pack(id, window)));
        }
        Ok(Computed::Plain(catalog.run_plainly(spec, &whole, usize::MAX)?, width))
    }
}

impl Computed {
    /// By ascending id.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = (VertexId, &[u64])> {
        let (&Self::Reference(_, width) | &Self::Plain(_, width)) = self;
        self.whole_rows().map(move |(id, row)| (id, &row[..width]))
    }

    /// How many subscribers a program with this schema has left without a score.
    pub fn unscored(&self, schema: &Schema) -> usize {
        self.whole_rows().filter(|(_, row)| !schema.is_scored(row)).count()
    }

    fn whole_rows(&self) -> Box<dyn ExactSizeIterator<Item = (VertexId, &[u64])> + '_> {
        match self {
            Self::Reference(results, _) => Box::new(results.rows()),
            Self::Plain(results, _) => Box::new(results.rows.iter().map(|(&id, row)| (id, &row[..]))),
        }
    }

    /// The summaries of the ranked groups, highest first.
    pub fn ranking(&self) -> Vec<Row> {
        match self {
            Self::Reference(results, _) => results.ranking().collect(),
            Self::Plain(results, _) => results.ranking.clone(),
        }
    }

    /// Whether another round would change nothing.
    pub fn has_converged(&self) -> bool {
        match self {
            Self::Reference(results, _) => results.has_converged(),
            Self::Plain(results, _) => results.has_converged,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_programs::{ConvergingContext, ConvergingProgram, Vertex, Wcc, row};

    use super::*;

    struct OwnWcc;

    impl ConvergingProgram for OwnWcc {
        type Value = u8;

        fn schema(&self) -> Schema {
            Wcc.schema()
        }

        fn start(&self, _: &impl Vertex) -> u8 {
            0
        }

        fn step(&self, _: &impl ConvergingContext<u8>) -> u8 {
            0
        }

        fn row(&self, _: u8) -> Row {
            row([42])
        }
    }

    #[test]
    fn a_users_program_is_not_mistaken_for_the_shipped_one_whose_name_it_has() {
        let mut graph = reference::Graph::new(None);
        graph.change(Change::Flag(7));
        let shipped = tidewater_builtin::catalog();
        for (catalog, label) in [(shipped.clone(), 7), (shipped.with_converging("wcc", |_| Ok(OwnWcc)), 42)] {
            let computed = OneMachine::new(&catalog, "wcc".into()).unwrap().run(&graph.snapshot()).unwrap();
            assert_eq!(Vec::from_iter(computed.rows()), [(7, &[label][..])]);
            assert_eq!(matches!(computed, Computed::Reference(..)), label == 7);
        }
    }
}
