//! Whether a program fails on one history, and where its author should look.

use std::fmt;

use itertools::Itertools;
use tidewater_compute::Catalog;
use tidewater_compute::rehearsal::{Act, rehearse};
use tidewater_programs::plain::{Graph, Results};
use tidewater_programs::{ABSENT, Column, Meaning, ProgramSpec, Row, Schema};
use tidewater_protocol::error::CatalogError;

use crate::case::Case;

/// On graphs this small, a program that is still changing after so many rounds is taken never to stop.
pub(crate) const PATIENCE: usize = 5_000;

pub(crate) struct Judge<'a> {
    catalog: &'a Catalog,
    program: ProgramSpec,
    schema: Schema,
}

#[derive(Debug)]
pub(crate) enum Finding {
    /// A plain run gave no results after this superstep.
    PlainFailure(usize, String),
    /// Two plain runs differ, between which only the order of neighbours has changed.
    Unsteady(usize, Difference),
    /// The engine gave no results.
    EngineFailure(String),
    /// The engine's results differ from a plain run's.
    Inexact(usize, Difference),
}

/// One thing, as a plain run has it and as another run does.
#[derive(Debug)]
pub(crate) struct Difference {
    what: String,
    plain: String,
    other: String,
}

impl<'a> Judge<'a> {
    pub(crate) fn new(catalog: &'a Catalog, program: &str) -> Result<Self, CatalogError> {
        let program = ProgramSpec::from(program);
        let schema = catalog.schemas(std::slice::from_ref(&program))?.remove(0);
        Ok(Self { catalog, program, schema })
    }

    /// The plain runs come first, since nothing stops the engine from running a restless program to its limit.
    pub(crate) fn find(&self, case: &Case) -> Option<Finding> {
        let acts = case.acts();
        let mut due = Vec::new();
        for superstep in 1..=acts.len() {
            let graph = graph_after(&acts[..superstep]);
            match self.run(&graph).and_then(|first| Ok((first, self.run(&graph.reversed())?))) {
                Err(failure) => return Some(Finding::PlainFailure(superstep, failure)),
                Ok((first, second)) => match self.difference(&first, &second) {
                    Some(difference) => return Some(Finding::Unsteady(superstep, difference)),
                    None => due.push(first),
                },
            }
        }
        match rehearse(self.catalog, &self.program, case.workers, &acts) {
            Err(failure) => Some(Finding::EngineFailure(failure.to_string())),
            Ok(shown) => due.iter().zip(&shown).zip(1..).find_map(|((due, shown), superstep)| {
                self.difference(due, shown).map(|difference| Finding::Inexact(superstep, difference))
            }),
        }
    }

    pub(crate) fn advise(&self, case: &Case, finding: &Finding) -> &'static str {
        const IMPURE: &str = "Two plain runs on one graph differ. A program may use nothing but what it is given: no \
                              clock, no random numbers, no order of a `HashMap`, and no state of its own.";
        let acts = case.acts();
        let graph = graph_after(&acts);
        let is_pure = (0..8).map(|_| self.run(&graph)).all_equal();
        let at_once = || {
            let changes = acts.iter().flat_map(|act| act.changes.clone()).collect();
            let full_run = Act { changes, is_full_run: true, ..Act::default() };
            rehearse(self.catalog, &self.program, case.workers, &[full_run]).ok()?.pop()
        };
        match finding {
            Finding::PlainFailure(..) => "A cluster would switch it off, or if it never settles, stop making progress.",
            _ if !is_pure => IMPURE,
            Finding::Unsteady(..) => {
                "Neighbours come in no particular order, so no result may depend on it. Settle ties by value or by id, \
                 and add up whole numbers, since sums of floats depend on their order."
            }
            _ if at_once() == self.run(&graph).ok() => {
                "From scratch the engine agrees with the plain run, so a shortcut promises too much. Look at \
                 `distinguishes`, and at `set_margin`, `update_margin` and `update_outcome`, or at `stands`."
            }
            _ => {
                "The engine fails from scratch too. Look at the constants that the program declares, such as `HUBS`, \
                 and make sure that it keeps no state of its own. In a converging program, look at `stands` too."
            }
        }
    }

    fn run(&self, graph: &Graph) -> Result<Results, String> {
        self.catalog.run_plainly(&self.program, graph, PATIENCE).map_err(|error| error.to_string())
    }

    fn difference(&self, plain: &Results, other: &Results) -> Option<Difference> {
        let differ = |what, [plain, other]: [String; 2]| Some(Difference { what, plain, other });
        let both = [plain, other];
        if plain == other {
            None
        } else if let Some(id) =
            plain.rows.keys().merge(other.rows.keys()).find(|id| plain.rows.get(id) != other.rows.get(id))
        {
            differ(format!("the row of {id}"), both.map(|it| describe(&self.schema.columns, it.rows.get(id))))
        } else if let Some(place) =
            (0..=plain.ranking.len()).find(|&place| plain.ranking.get(place) != other.ranking.get(place))
        {
            let summaries = both.map(|it| describe(&self.schema.group_columns, it.ranking.get(place)));
            differ(format!("place {} in the ranking", place + 1), summaries)
        } else {
            differ("whether it has converged".into(), both.map(|it| it.has_converged.to_string()))
        }
    }
}

fn graph_after(acts: &[Act]) -> Graph {
    Graph::of(acts.iter().flat_map(|act| &act.changes).copied())
}

fn describe(columns: &[Column], row: Option<&Row>) -> String {
    let Some(row) = row else { return "missing".into() };
    let cell = |(column, &value): (&Column, &u64)| match column.meaning {
        Meaning::Optional if value == ABSENT => format!("{}=absent", column.name),
        _ => format!("{}={value}", column.name),
    };
    columns.iter().zip(row).map(cell).join(" ")
}

impl fmt::Display for Finding {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::PlainFailure(superstep, failure) => {
                write!(out, "In a plain run after superstep {superstep}, {failure}")
            }
            Self::Unsteady(superstep, Difference { what, plain, other }) => write!(
                out,
                "After superstep {superstep}, {what} is {plain} in a plain run, but {other} with the neighbours in reverse"
            ),
            Self::EngineFailure(failure) => write!(out, "On the engine, {failure}"),
            Self::Inexact(superstep, Difference { what, plain, other }) => {
                write!(out, "After superstep {superstep}, {what} is {other} on the engine, but {plain} in a plain run")
            }
        }
    }
}
