//! Testing a vertex program of one's own, with one call in a unit test.
//!
//! [`check`] makes up small graphs, and histories of changes to them. It runs the program through each on the real
//! engine, with several workers and with vertices moving between them, and after every superstep compares the results
//! with a [plain run](tidewater_programs::plain) from scratch. A history that fails is shrunk before it is shown.
//!
//! ```
//! use tidewater_compute::Catalog;
//! use tidewater_programs::Cdlp;
//!
//! let catalog = Catalog::default().with("cdlp", |given| Ok(Cdlp { rounds: given.or("rounds", 10)? }));
//! tidewater_testkit::check(&catalog, "cdlp:rounds=2");
//! ```
//!
//! This shows that a cluster will compute what the program says. Whether the program says what its author meant is
//! for tests of [`results`] on graphs whose answers are known.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod case;
pub mod dates;
mod example_cluster;
mod judge;
mod shrink;

use std::fmt;
use std::ops::Range;

use tidewater_compute::Catalog;
use tidewater_model::{Change, Edge, VertexId};
use tidewater_programs::ProgramSpec;
use tidewater_programs::plain::{Graph, Results};
use tidewater_protocol::containment;
use tidewater_protocol::error::CatalogError;

use self::case::Case;
use self::judge::{Finding, Judge};
pub use example_cluster::example_cluster;

/// The seeds of the histories that [`check`] tries. They are fixed, so a test that passes once passes always.
pub const SEEDS: Range<u64> = 0..400;

/// Panics, with a small history that shows it, if the engine and a plain run of this program can differ, or if the
/// program can panic or return what does not fit. `program` is written as in `--programs`.
#[track_caller]
pub fn check(catalog: &Catalog, program: &str) {
    match search(catalog, program, SEEDS) {
        Ok(None) => {}
        Ok(Some(counterexample)) => panic!("{counterexample}"),
        Err(refusal) => panic!("{refusal}"),
    }
}

/// The same for other seeds, or more of them. It returns what it finds.
pub fn search(catalog: &Catalog, program: &str, seeds: Range<u64>) -> Result<Option<Counterexample>, CatalogError> {
    let judge = Judge::new(catalog, program)?;
    // A parameter may name a vertex, as a source does, and that vertex must then be in the graphs.
    let named =
        Vec::from_iter(ProgramSpec::from(program).parameters.iter().filter_map(|(_, value)| value.parse().ok()));
    let shrunk = |seed| {
        let case = Case::draw(seed, &named);
        let finding = judge.find(&case)?;
        let drawn_size = case.size();
        let (case, finding) = shrink::shrink(case, finding, |case| judge.find(case));
        Some(Counterexample {
            program: program.into(),
            seed,
            drawn_size,
            advice: judge.advise(&case, &finding),
            case,
            finding,
        })
    };
    Ok(containment::quietly(|| seeds.into_iter().find_map(shrunk)))
}

/// A plain run of this program on the graph that these changes make. It panics if there is none.
#[track_caller]
pub fn results(catalog: &Catalog, program: &str, changes: impl IntoIterator<Item = Change>) -> Results {
    match catalog.run_plainly(&program.into(), &Graph::of(changes), judge::PATIENCE) {
        Ok(results) => results,
        Err(error) => panic!("{error}"),
    }
}

/// One call, for [`results`].
pub fn call(src: VertexId, dst: VertexId) -> Change {
    Change::Insert(Edge { src, dst, weight: 1, time: 0 })
}

/// A history on which a program fails, and from which nothing more could be taken away. It is meant to be displayed.
#[derive(Debug)]
pub struct Counterexample {
    /// The seed of the history that it was shrunk from.
    pub seed: u64,
    /// How many changes and moves that had.
    pub drawn_size: usize,
    program: String,
    case: Case,
    finding: Finding,
    advice: &'static str,
}

impl Counterexample {
    /// How many changes and moves it has.
    pub fn size(&self) -> usize {
        self.case.size()
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, drawn_size, program, case, finding, advice } = self;
        writeln!(formatter, "{program} fails on this history (seed {seed}, shrunk from {drawn_size} steps):")?;
        write!(formatter, "{case}{finding}.\n{advice}")
    }
}
