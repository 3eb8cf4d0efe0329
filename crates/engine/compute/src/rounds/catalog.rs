//! The programs that a binary knows, by name.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use tidewater_host::Lanes;
use tidewater_programs::{
    ConvergingProgram, ModelFile, ParameterError, Parameters, Program, ProgramSpec, ROW_COLUMNS_MAX, Schema,
    TriangleProgram, plain,
};
use tidewater_protocol::containment;
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::CatalogError;
use tidewater_protocol::results::ProgramSet;

use super::blamed::Blamed;
use super::converging::Converging;
use super::triangles::Triangles;
use crate::rounds::{BySlots, Computation, Fixed};

/// Makes a program's computation from its parameters, its position in the settings, the homes and the lanes.
type Maker = dyn Fn(&mut Parameters, u8, Homes, &Lanes) -> Result<Box<dyn Computation>, ParameterError> + Send + Sync;

/// Makes a program from its parameters, and runs it plainly on a graph with some patience.
type Runner = dyn Fn(&mut Parameters, &plain::Graph, usize) -> Result<PlainOutcome, ParameterError> + Send + Sync;
type PlainOutcome = Result<plain::Results, plain::RunError>;

#[derive(Clone)]
struct Entry {
    program: TypeId,
    maker: Arc<Maker>,
    runner: Arc<Runner>,
}

/// The programs that can be named in the settings. It starts empty.
///
/// ```
/// use tidewater_compute::Catalog;
/// use tidewater_protocol::error::CatalogError;
/// use tidewater_programs::Cdlp;
///
/// let catalog = Catalog::default().with("cdlp", |given| Ok(Cdlp { rounds: given.or("rounds", 10)? }));
/// assert_eq!(catalog.schemas(&["cdlp:3".into()])?[0].rounds, 3);
/// assert_eq!(catalog.resolve(&["cdlp".into()], None)?[0].to_string(), "cdlp:rounds=10");
///
/// let refusal = catalog.schemas(&["wcc".into()]).unwrap_err();
/// assert_eq!(refusal.to_string(), r#"there is no program "wcc"; this binary has cdlp"#);
/// # Ok::<(), CatalogError>(())
/// ```
#[derive(Clone, Default)]
pub struct Catalog(BTreeMap<&'static str, Entry>);

impl Catalog {
    /// Adds a program, which `make` builds from its parameters. `name` must be the name in its schema.
    pub fn with<P: Program>(
        self,
        name: &'static str,
        make: impl Fn(&mut Parameters) -> Result<P, ParameterError> + Send + Sync + 'static,
    ) -> Self {
        let plainly = |program: &_, graph: &_, _| plain::run(program, graph);
        self.with_entry(
            name,
            make,
            |program, number, homes, lanes| Box::new(Fixed::new(program, number, homes, lanes)),
            plainly,
        )
    }

    /// The same for a program that runs until nothing changes.
    pub fn with_converging<P: ConvergingProgram>(
        self,
        name: &'static str,
        make: impl Fn(&mut Parameters) -> Result<P, ParameterError> + Send + Sync + 'static,
    ) -> Self {
        let plainly = plain::run_converging;
        self.with_entry(
            name,
            make,
            |program, number, homes, _| Box::new(BySlots::new(Converging::new(program, number, homes))),
            plainly,
        )
    }

    /// The same for one that counts triangles.
    pub fn with_triangles<P: TriangleProgram>(
        self,
        name: &'static str,
        make: impl Fn(&mut Parameters) -> Result<P, ParameterError> + Send + Sync + 'static,
    ) -> Self {
        let plainly = |program: &_, graph: &_, _| plain::run_triangles(program, graph);
        self.with_entry(
            name,
            make,
            |program, number, homes, _| Box::new(BySlots::new(Triangles::new(program, number, homes))),
            plainly,
        )
    }

    fn with_entry<P: 'static>(
        mut self,
        name: &'static str,
        make: impl Fn(&mut Parameters) -> Result<P, ParameterError> + Send + Sync + 'static,
        incrementally: fn(Blamed<P>, u8, Homes, &Lanes) -> Box<dyn Computation>,
        plainly: fn(&Blamed<P>, &plain::Graph, usize) -> PlainOutcome,
    ) -> Self {
        let make = Arc::new(move |given: &mut Parameters| make(given).map(|program| Blamed::new(name, program)));
        let make_again = Arc::clone(&make);
        let entry = Entry {
            program: TypeId::of::<P>(),
            maker: Arc::new(move |given, number, homes, lanes| Ok(incrementally(make(given)?, number, homes, lanes))),
            runner: Arc::new(move |given, graph, patience| Ok(plainly(&make_again(given)?, graph, patience))),
        };
        self.0.insert(name, entry);
        self
    }

    /// The type that is registered under this name.
    pub fn type_of(&self, name: &str) -> Option<TypeId> {
        self.0.get(name).map(|entry| entry.program)
    }

    /// Computes a program from scratch on this thread. [`plain::run_converging`] says what `patience` is.
    pub fn run_plainly(
        &self,
        spec: &ProgramSpec,
        graph: &plain::Graph,
        patience: usize,
    ) -> Result<plain::Results, CatalogError> {
        // The schema is checked as for a cluster.
        self.make(spec, 0, &Homes::SINGLE, &Lanes::in_turn(1))?;
        let (name, Entry { runner, .. }) = self.entry(spec)?;
        let outcome = containment::call(name, || runner(&mut Parameters::new(spec.clone()), graph, patience))?;
        let outcome = outcome.map_err(|reason| CatalogError::Parameters { program: spec.to_string(), reason })?;
        outcome.map_err(|reason| CatalogError::NoResults { program: spec.name.clone(), reason })
    }

    /// Checks a list of programs, gives `model` to the one that takes a model, and writes out every default, built-in
    /// models included. The result then means the same to every worker, whatever its release's defaults are.
    pub fn resolve(
        &self,
        programs: &[ProgramSpec],
        model: Option<ModelFile>,
    ) -> Result<Vec<ProgramSpec>, CatalogError> {
        let made = programs.iter().zip(self.try_out(programs)?);
        let mut resolved =
            Vec::from_iter(made.map(|(given, made)| made.map_or_else(|| given.clone(), |(spec, _)| spec)));
        let Some(model) = model else { return Ok(resolved) };
        let takers = resolved.iter_mut().filter_map(|spec| spec.model.as_mut());
        *takers.exactly_one().map_err(|takers| CatalogError::ModelTakers(takers.count()))? = model;
        self.resolve(&resolved, None)
    }

    /// Checks a list of programs, and describes their results. One that is switched off has no columns.
    pub fn schemas(&self, programs: &[ProgramSpec]) -> Result<Vec<Schema>, CatalogError> {
        let describe = |(spec, made): (&ProgramSpec, Option<Made>)| match made {
            Some((_, computation)) => computation.schema().clone(),
            None => Schema { name: spec.name.clone(), rounds: 0, columns: Vec::new(), group_columns: Vec::new() },
        };
        Ok(programs.iter().zip(self.try_out(programs)?).map(describe).collect())
    }

    /// About what some programs keep between them for each vertex or mirror.
    pub fn slot_bytes(&self, programs: &[ProgramSpec]) -> Result<u64, CatalogError> {
        Ok(self.try_out(programs)?.iter().flatten().map(|(_, computation)| computation.slot_bytes()).sum())
    }

    /// The computations of those that are on.
    pub(crate) fn instantiate(
        &self,
        programs: &[ProgramSpec],
        homes: &Homes,
        lanes: &Lanes,
    ) -> Result<Vec<Box<dyn Computation>>, CatalogError> {
        Ok(self.make_all(programs, homes, lanes)?.into_iter().flatten().map(|(_, computation)| computation).collect())
    }

    /// Makes programs only to check them, and to ask them about themselves.
    fn try_out(&self, programs: &[ProgramSpec]) -> Result<Vec<Option<Made>>, CatalogError> {
        self.make_all(programs, &Homes::SINGLE, &Lanes::in_turn(1))
    }

    /// None of the code of a program that is switched off is run, not even that which makes it.
    fn make_all(
        &self,
        programs: &[ProgramSpec],
        homes: &Homes,
        lanes: &Lanes,
    ) -> Result<Vec<Option<Made>>, CatalogError> {
        if programs.is_empty() {
            return Err(CatalogError::Empty);
        }
        if programs.len() > ProgramSet::CAPACITY {
            return Err(CatalogError::TooMany);
        }
        let mut names = programs.iter().map(|spec| &spec.name).sorted().tuple_windows();
        if let Some((name, _)) = names.find(|(name, next)| name == next) {
            return Err(CatalogError::Repeated(name.clone()));
        }
        let make = |(spec, number): (&ProgramSpec, u8)| (!spec.is_off).then(|| self.make(spec, number, homes, lanes));
        let made: Vec<_> = programs.iter().zip(0..=u8::MAX).map(make).map(Option::transpose).try_collect()?;
        let limits = made.iter().flatten().filter_map(|(spec, it)| Some((spec.name.clone(), it.triangle_limit()?)));
        if let Some((one, other)) = limits.tuple_windows().find(|(one, next)| one.1 != next.1) {
            return Err(CatalogError::TriangleLimits(one.0, other.0));
        }
        Ok(made)
    }

    fn entry(&self, spec: &ProgramSpec) -> Result<(&'static str, &Entry), CatalogError> {
        let unknown = || CatalogError::Unknown { name: spec.name.clone(), known: self.0.keys().join(", ") };
        self.0.get_key_value(spec.name.as_str()).map(|(&name, entry)| (name, entry)).ok_or_else(unknown)
    }

    fn make(&self, spec: &ProgramSpec, number: u8, homes: &Homes, lanes: &Lanes) -> Result<Made, CatalogError> {
        let refused = |reason| CatalogError::Parameters { program: spec.to_string(), reason };
        let (name, Entry { maker, .. }) = self.entry(spec)?;
        let mut parameters = Parameters::new(spec.clone());
        let computation =
            containment::call(name, || maker(&mut parameters, number, homes.clone(), lanes))?.map_err(refused)?;
        let schema = computation.schema();
        if let Some(rule) = broken_rule(schema, name) {
            return Err(CatalogError::Schema { program: spec.to_string(), rule });
        }
        let rounds_max = computation.rounds_max();
        if !(1..=rounds_max).contains(&schema.rounds) {
            return Err(CatalogError::Rounds { program: spec.to_string(), rounds_max });
        }
        Ok((parameters.finish().map_err(refused)?, computation))
    }
}

/// What answers, exports and alerts put beside a program's columns. A column with such a name would hide it.
const RESERVED_COLUMNS: [&str; 11] =
    ["id", "worker", "converged", "scored", "superstep", "cutoff", "time", "cluster", "type", "rule", "catch_up"];

fn broken_rule(schema: &Schema, name: &str) -> Option<String> {
    let [columns, group_columns] = [&schema.columns, &schema.group_columns];
    let [names, group_names] = [columns, group_columns].map(|columns| columns.iter().map(|it| it.name.as_str()));
    let is_plain = |name: &str| !name.is_empty() && name.chars().all(|it| it.is_alphanumeric() || "_-".contains(it));
    if schema.name != name {
        Some(format!("its schema calls it \"{}\", and it must be registered under that name", schema.name))
    } else if columns.len().max(group_columns.len()) > ROW_COLUMNS_MAX {
        Some(format!("a row has at most {ROW_COLUMNS_MAX} columns"))
    } else if columns.iter().chain(group_columns).any(|column| !(1..=8).contains(&column.bytes)) {
        Some("a column has 1 to 8 bytes".into())
    } else if let Some(name) = names.clone().chain(group_names.clone()).find(|name| !is_plain(name)) {
        Some(format!("a column's name is made of letters, digits, _ and -, and {name:?} is not"))
    } else if let Some(name) = names.chain(RESERVED_COLUMNS).duplicates().chain(group_names.duplicates()).next() {
        let reserved = RESERVED_COLUMNS.join(", ");
        Some(format!("the name \"{name}\" is taken; each column needs its own, other than {reserved}"))
    } else {
        None
    }
}

/// A computation, and all that it was made from.
type Made = (ProgramSpec, Box<dyn Computation>);

#[cfg(test)]
mod tests {
    use tidewater_programs::{Cdlp, Column, Meaning};

    use super::*;
    use crate::rounds::fixture::ByDegree;

    fn resolve(names: &[&str], model: Option<&str>) -> Result<Vec<ProgramSpec>, CatalogError> {
        let catalog = Catalog::default()
            .with("by-degree", |given| given.model_or(|| 0_u8).map(|_| ByDegree))
            .with("cdlp", |given| Ok(Cdlp { rounds: given.or("rounds", 2)? }));
        catalog.resolve(&Vec::from_iter(names.iter().copied().map(ProgramSpec::from)), model.map(ModelFile::new))
    }

    #[test]
    fn a_list_that_cannot_be_run_is_refused_with_the_reason() {
        let check = |names: &[&str]| resolve(names, None).err();
        assert_eq!(check(&["by-degree", "cdlp:255"]), None);
        assert_eq!(check(&[]), Some(CatalogError::Empty));
        assert_eq!(check(&["cdlp", "by-degree", "cdlp:1"]), Some(CatalogError::Repeated("cdlp".into())));
        for name in ["cdlp:rounds=0", "cdlp:rounds=256"] {
            assert_eq!(check(&[name]), Some(CatalogError::Rounds { program: name.into(), rounds_max: 255 }));
        }
        for name in ["by-degree:2", "cdlp:x", "cdlp:source=1"] {
            assert!(matches!(check(&[name]), Some(CatalogError::Parameters { .. })), "{name}");
        }
    }

    #[test]
    fn a_column_may_not_hide_another_or_spoil_the_header_of_an_export() {
        let is_sound = |names: &[&str]| {
            let columns = names.iter().map(|name| Column::new(name, Meaning::Number, 1)).collect();
            broken_rule(&Schema { name: "mine".into(), rounds: 1, columns, group_columns: Vec::new() }, "mine")
                .is_none()
        };
        assert!(is_sound(&["depth", "second_depth"]));
        for names in [&["converged"][..], &["depth", "id"], &["depth", "depth"], &["a,b"], &[""]] {
            assert!(!is_sound(names), "{names:?}");
        }
        for field_of_an_alert in ["time", "rule", "catch_up", "scored"] {
            assert!(!is_sound(&[field_of_an_alert]), "{field_of_an_alert}");
        }
    }

    #[test]
    fn a_model_goes_to_the_one_program_that_takes_one() {
        let models = resolve(&["cdlp", "by-degree"], Some("5")).unwrap().into_iter().map(|spec| spec.model);
        assert_eq!(Vec::from_iter(models), [None, Some(ModelFile::new("5"))]);
        let built_in = resolve(&["by-degree"], None).unwrap().remove(0).model;
        assert_eq!(built_in, Some(ModelFile::new("0")), "or each worker would use that of its own release");
        assert_eq!(resolve(&["cdlp"], Some("5")), Err(CatalogError::ModelTakers(0)));
        assert!(matches!(resolve(&["by-degree"], Some("five")), Err(CatalogError::Parameters { .. })));
    }
}
