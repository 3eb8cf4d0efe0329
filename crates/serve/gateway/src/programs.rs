//! How a gateway checks the names of programs, though it knows no program itself.

use tidewater_programs::{ModelFile, ProgramSpec};

/// Checks a list of programs, gives the model to the one that takes a model, and writes out every default. The error
/// says why the list cannot be run.
pub type ResolvePrograms = dyn Fn(&[ProgramSpec], Option<ModelFile>) -> Result<Vec<ProgramSpec>, String> + Send + Sync;
