//! The programs that ship, registered as a user's are.
//!
//! The engine's innermost loops are generic, and are compiled wherever a program is registered. Doing that here
//! compiles them once for the binary and the simulator, in a crate that is small enough to be optimised as a whole.

use tidewater_engine::Catalog;
use tidewater_fraud::Fraud;
use tidewater_inquiry::Scorers;
use tidewater_programs::{Cdlp, PageRank};
use tidewater_suspicion::{Model, Suspicion};

/// What a cluster computes unless it is told otherwise.
pub const DEFAULT_PROGRAM: &str = Fraud::NAME;

const DEFAULT_ROUNDS: usize = 10;

/// Every program that ships.
///
/// ```
/// let schemas = tidewater_builtin::catalog().schemas(&["fraud".into(), "cdlp:3".into()])?;
/// assert_eq!((schemas[0].rounds, schemas[1].rounds), (6, 3));
/// # Ok::<(), tidewater_engine::CatalogError>(())
/// ```
pub fn catalog() -> Catalog {
    Catalog::default()
        .with(|_| Fraud)
        .with(|_| Suspicion::new(Model::built_in()))
        .with(|rounds| Cdlp { rounds: rounds.unwrap_or(DEFAULT_ROUNDS) })
        .with(|rounds| PageRank { rounds: rounds.unwrap_or(DEFAULT_ROUNDS) })
}

/// The scorers of those that give scores.
pub fn scorers() -> Scorers {
    Scorers::default().with(Fraud)
}
