//! The files that `run` and `train` take, which need no cluster.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_model::{Edge, VertexId};
use tidewater_programs::ModelFile;
use tidewater_suspicion::{MODEL_BYTES_MAX, ModelError};

use crate::fields::Fields;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct GraphFiles {
    /// The calls, in any form that `import` takes
    #[arg(long, value_name = "FILE")]
    edges: PathBuf,
    /// The numbers that are flagged: a header, and then one a line
    #[arg(long, value_name = "FILE")]
    flags: Option<PathBuf>,
    /// The numbers that are known to be honest, in the same form. They count as that even if they are flagged too
    #[arg(long, value_name = "FILE")]
    cleared: Option<PathBuf>,
    #[command(flatten)]
    fields: Fields,
}

/// What [`GraphFiles`] hold.
pub struct MarkedGraph {
    pub edges: Vec<Edge>,
    pub flagged: Vec<VertexId>,
    pub cleared: Vec<VertexId>,
}

impl GraphFiles {
    pub fn read(&self) -> Result<MarkedGraph> {
        let [flagged, cleared] = self.read_marks()?;
        let mut edges = Vec::new();
        self.for_each_call(|call| edges.push(call))?;
        Ok(MarkedGraph { edges, flagged, cleared })
    }

    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.edges].into_iter().chain(&self.flags).chain(&self.cleared)
    }

    /// The flagged numbers, and the cleared ones.
    pub fn read_marks(&self) -> Result<[Vec<VertexId>; 2]> {
        let ids = |path: &Option<PathBuf>| path.as_deref().map_or(Ok(Vec::new()), |path| self.read_ids(path));
        Ok([ids(&self.flags)?, ids(&self.cleared)?])
    }

    pub fn for_each_call(&self, visit: impl FnMut(Edge)) -> Result<()> {
        self.fields.for_each_call(&self.edges, visit)
    }

    /// One number a line, written as those of the calls are.
    pub fn read_ids(&self, path: &Path) -> Result<Vec<VertexId>> {
        self.fields.region.read_numbers(path)
    }
}

/// Any program's model. It reads no more than a model can be, whatever the file is.
pub fn read_model_file(path: &Path) -> Result<ModelFile> {
    let read = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MODEL_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() <= MODEL_BYTES_MAX, ModelError::Bytes);
        Ok(ModelFile::new(str::from_utf8(&bytes).context("it is not a model")?))
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}
