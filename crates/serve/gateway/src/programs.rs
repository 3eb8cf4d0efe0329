//! How a gateway checks and describes programs, though it knows no program itself.

use std::sync::Arc;

use tidewater_frontend::DescribeProgram;
use tidewater_inquiry::Scorers;
use tidewater_programs::{ModelFile, ProgramSpec};

/// Checks a list of programs, gives the model to the one that takes a model, and writes out every default. The error
/// says why the list cannot be run.
pub type ResolvePrograms = dyn Fn(&[ProgramSpec], Option<ModelFile>) -> Result<Vec<ProgramSpec>, String> + Send + Sync;

/// What a binary tells its gateway of the programs that it has. The default knows none.
#[allow(missing_docs)]
pub struct KnownPrograms {
    pub resolve: Arc<ResolvePrograms>,
    pub describe: Arc<DescribeProgram>,
    pub scorers: Scorers,
}

impl Default for KnownPrograms {
    fn default() -> Self {
        Self {
            resolve: Arc::new(|_, _| Err("no other programs can be tried".to_owned())),
            describe: Arc::new(|_| None),
            scorers: Scorers::default(),
        }
    }
}
