//! The programs that ship, registered as a user's are.
//!
//! The engine's innermost loops are generic, and are compiled wherever a program is registered. Doing that here
//! compiles them once for the binary and the simulator, in a crate that is small enough to be optimised as a whole.

use tidewater_compute::Catalog;
use tidewater_fraud::Fraud;
use tidewater_inquiry::Scorers;
use tidewater_programs::{
    Cdlp, Counters, Counting, Degrees, KCore, Lcc, PageRank, ParameterError, Parameters, Prefixes, ProgramSpec,
    ROUND_LIMIT_MAX, RecentActivity, ShortestPaths, Wcc, WindowActivity,
};
use tidewater_suspicion::{Model, Suspicion, SuspicionScorer};

/// What a cluster computes unless it is told otherwise.
pub const DEFAULT_PROGRAM: &str = Suspicion::NAME;

const DEFAULT_ROUNDS: usize = 10;
/// One insert that was an hour ahead would end every recent call.
const RECENT_CLOCK_LEAD: u32 = 300;

/// Every program that ships.
///
/// ```
/// let schemas = tidewater_builtin::catalog().schemas(&["fraud".into(), "cdlp:3".into()])?;
/// assert_eq!((schemas[0].rounds, schemas[1].rounds), (6, 3));
/// # Ok::<(), tidewater_protocol::error::CatalogError>(())
/// ```
pub fn catalog() -> Catalog {
    Catalog::default()
        .with(Fraud::NAME, |_| Ok(Fraud))
        .with(Suspicion::NAME, |given| Ok(Suspicion::new(given.model_or(Model::built_in)?)))
        .with("cdlp", |given| Ok(Cdlp { rounds: given.or("rounds", DEFAULT_ROUNDS)? }))
        .with("pagerank", |given| Ok(PageRank { rounds: given.or("rounds", DEFAULT_ROUNDS)? }))
        .with_converging("wcc", |_| Ok(Wcc))
        .with_converging("bfs", |given| shortest_paths(given, false))
        .with_converging("sssp", |given| shortest_paths(given, true))
        .with_converging("kcore", |_| Ok(KCore))
        .with_triangles("lcc", |_| Ok(Lcc))
        .with(Degrees::NAME, |_| Ok(Counting(Degrees)))
        .with(WindowActivity::NAME, |_| Ok(Counting(WindowActivity)))
        .with(RecentActivity::NAME, recent_activity)
}

fn recent_activity(given: &mut Parameters) -> Result<Counting<RecentActivity>, ParameterError> {
    let prefixes = given.or("prefixes", Prefixes::default())?;
    given.within(ProgramSpec::CLOCK_LEAD, 30..=RECENT_CLOCK_LEAD, Some(RECENT_CLOCK_LEAD))?;
    Ok(Counting(RecentActivity { prefixes }))
}

fn shortest_paths(given: &mut Parameters, is_weighted: bool) -> Result<ShortestPaths, ParameterError> {
    Ok(ShortestPaths { source: given.required("source")?, is_weighted, limit: given.or("limit", ROUND_LIMIT_MAX)? })
}

/// The scorers of those that give scores.
pub fn scorers() -> Scorers {
    Scorers::default().with(Fraud).with(SuspicionScorer)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::memory::SCORE_SLOT_BYTES;

    use super::*;

    #[test]
    fn one_score_adds_nothing_to_the_charge_for_a_write_and_many_rounds_do() {
        let bytes = |name: &str| catalog().slot_bytes(&[name.into()]).unwrap();
        assert_eq!(["fraud", "suspicion", "pagerank:40"].map(|it| bytes(it) > SCORE_SLOT_BYTES), [false, false, true]);
    }
}
