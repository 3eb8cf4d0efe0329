//! Which program a read means if it names none.

use std::sync::Arc;

use parking_lot::RwLock;
use tidewater_programs::{ProgramSpec, Schema};
use tidewater_protocol::results::{Layout, ProgramSet};

/// The columns that a program has while it is on. `None` if it cannot be made.
pub type DescribeProgram = dyn Fn(&ProgramSpec) -> Option<Schema> + Send + Sync;

type Described = (ProgramSpec, Option<Schema>);

/// Finds the first program of some kind, so that the answer is the same whichever are switched off.
///
/// A layout has no columns for a program that is off, since workers run none of its code. So it is described here, once.
#[derive(Clone)]
pub struct DefaultProgram {
    describe: Arc<DescribeProgram>,
    described: Arc<RwLock<Vec<Described>>>,
}

impl DefaultProgram {
    /// `describe` is asked only about programs that are switched off.
    pub fn new(describe: Arc<DescribeProgram>) -> Self {
        Self { describe, described: Arc::default() }
    }

    /// The number of the first program that fits, be it on or off. One that is off and cannot be described is taken to
    /// fit, since another's results must not be passed off as its own.
    pub fn first(&self, layout: &Layout, fits: impl Fn(&Schema) -> bool) -> Option<usize> {
        (0..layout.schemas.len()).find(|&program| self.with_schema(layout, program, &fits).unwrap_or(true))
    }

    /// What `read` makes of the schema that a program has while it is on. `None` if that is not known.
    pub fn with_schema<T>(&self, layout: &Layout, program: usize, read: impl FnOnce(&Schema) -> T) -> Option<T> {
        let Some(spec) = layout.epoch.settings.programs.get(program).filter(|spec| spec.is_off) else {
            return Some(read(&layout.schemas[program]));
        };
        if let Some((_, schema)) = self.described.read().iter().find(|(known, _)| known == spec) {
            return schema.as_ref().map(read);
        }
        let schema = (self.describe)(&ProgramSpec { is_off: false, ..spec.clone() });
        let outcome = schema.as_ref().map(read);
        let mut described = self.described.write();
        described.insert(0, (spec.clone(), schema));
        described.truncate(ProgramSet::CAPACITY);
        outcome
    }
}

/// It can describe no program.
impl Default for DefaultProgram {
    fn default() -> Self {
        Self::new(Arc::new(|_| None))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tidewater_protocol::epoch::Epoch;

    use super::*;

    #[test]
    fn a_program_that_is_off_is_passed_over_only_if_it_is_known_not_to_fit() {
        static ASKED: AtomicUsize = AtomicUsize::new(0);
        let schema =
            |name: &str, rounds| Schema { name: name.into(), rounds, columns: Vec::new(), group_columns: Vec::new() };
        let default = DefaultProgram::new(Arc::new(move |spec| {
            ASKED.fetch_add(1, Ordering::Relaxed);
            Some(schema(&spec.name, spec.name.parse().ok().filter(|_| !spec.is_off)?))
        }));
        let first_of_two_rounds = |off: &str| {
            let mut epoch = Epoch::on_machines(["m"]);
            epoch.settings.programs = vec![ProgramSpec { is_off: true, ..off.into() }, "on".into()];
            let layout = Layout { epoch: Arc::new(epoch), schemas: vec![schema(off, 0), schema("on", 2)] };
            default.first(&layout, |schema| schema.rounds == 2)
        };
        for _ in 0..2 {
            assert_eq!(["1", "2", "unknown"].map(first_of_two_rounds), [Some(1), Some(0), Some(0)]);
        }
        assert_eq!(ASKED.load(Ordering::Relaxed), 3);
    }
}
