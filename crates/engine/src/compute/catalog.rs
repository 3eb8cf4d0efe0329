//! The programs that a binary knows, by name.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_programs::{Program, ROW_COLUMNS_MAX, Schema};

use super::Computation;
use super::incremental::Incremental;
use crate::epoch::Homes;

const ROUNDS_MAX: usize = u8::MAX as usize;

/// Makes a program's computation from any rounds named after the colon, its position in the settings, and the homes.
type Maker = dyn Fn(Option<usize>, u8, Homes) -> Box<dyn Computation> + Send + Sync;

/// The programs that can be named in the settings, as `name` or `name:rounds`. It starts empty.
///
/// ```
/// use tidewater_engine::{Catalog, CatalogError};
/// use tidewater_programs::Cdlp;
///
/// let catalog = Catalog::default().with(|rounds| Cdlp { rounds: rounds.unwrap_or(10) });
/// assert_eq!(catalog.schemas(&["cdlp".into()])?[0].rounds, 10);
/// assert_eq!(catalog.schemas(&["cdlp:3".into()])?[0].rounds, 3);
///
/// let refusal = catalog.schemas(&["wcc".into()]).unwrap_err();
/// assert_eq!(refusal.to_string(), r#"there is no program "wcc"; this binary has cdlp"#);
/// # Ok::<(), CatalogError>(())
/// ```
#[derive(Clone, Default)]
pub struct Catalog(BTreeMap<String, Arc<Maker>>);

/// Why a list of programs cannot be run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CatalogError {
    #[error("there is no program \"{name}\"; this binary has {known}")]
    Unknown { name: String, known: String },
    #[error("\"{0}\" asks for a number of rounds that the program cannot run")]
    Rounds(String),
    #[error("the program \"{0}\" is named twice")]
    Repeated(String),
    #[error("name at least one program")]
    Empty,
}

impl Catalog {
    /// Adds a program, under the name in its schema. `make` is given the number of rounds, if the settings name one.
    pub fn with<P: Program>(mut self, make: impl Fn(Option<usize>) -> P + Send + Sync + 'static) -> Self {
        let schema = make(None).schema();
        assert!(schema.columns.len().max(schema.group_columns.len()) <= ROW_COLUMNS_MAX, "a row has too many columns");
        let maker = move |rounds, number, homes| {
            Box::new(Incremental::new(make(rounds), number, homes)) as Box<dyn Computation>
        };
        self.0.insert(schema.name, Arc::new(maker));
        self
    }

    /// Checks a list of programs, and describes their results.
    pub fn schemas(&self, programs: &[String]) -> Result<Vec<Schema>, CatalogError> {
        Ok(self.instantiate(programs, Homes::SINGLE)?.iter().map(|computation| computation.schema().clone()).collect())
    }

    pub(super) fn instantiate(
        &self,
        programs: &[String],
        homes: Homes,
    ) -> Result<Vec<Box<dyn Computation>>, CatalogError> {
        let mut made: Vec<Box<dyn Computation>> = Vec::new();
        for (program, number) in programs.iter().zip(0..=u8::MAX) {
            let (name, rounds) = program.split_once(':').map_or((&**program, None), |(name, rest)| (name, Some(rest)));
            let known = || self.0.keys().cloned().collect::<Vec<_>>().join(", ");
            let make = self.0.get(name).ok_or_else(|| CatalogError::Unknown { name: name.into(), known: known() })?;
            let bad_rounds = || CatalogError::Rounds(program.clone());
            let parse = |text: &str| text.parse().ok().filter(|rounds| (1..=ROUNDS_MAX).contains(rounds));
            let rounds = rounds.map(|text| parse(text).ok_or_else(bad_rounds)).transpose()?;
            let computation = make(rounds, number, homes);
            let schema = computation.schema();
            if !(1..=ROUNDS_MAX).contains(&schema.rounds) || rounds.is_some_and(|rounds| rounds != schema.rounds) {
                return Err(bad_rounds());
            }
            if made.iter().any(|earlier| earlier.schema().name == name) {
                return Err(CatalogError::Repeated(name.into()));
            }
            made.push(computation);
        }
        if made.is_empty() { Err(CatalogError::Empty) } else { Ok(made) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compute::fixture::ByDegree;

    #[test]
    fn a_list_that_cannot_be_run_is_refused_with_the_reason() {
        let catalog = Catalog::default().with(|_| ByDegree);
        let check = |names: &[&str]| catalog.schemas(&names.iter().map(ToString::to_string).collect::<Vec<_>>()).err();
        assert_eq!(check(&["by-degree:1"]), None);
        assert_eq!(check(&[]), Some(CatalogError::Empty));
        assert_eq!(check(&["by-degree", "by-degree:1"]), Some(CatalogError::Repeated("by-degree".into())));
        for name in ["by-degree:0", "by-degree:2", "by-degree:256", "by-degree:x"] {
            assert_eq!(check(&[name]), Some(CatalogError::Rounds(name.into())));
        }
    }
}
