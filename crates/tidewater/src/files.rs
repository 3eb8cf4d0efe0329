//! The files that `run` and `train` take, which need no cluster.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_model::{Edge, VertexId};
use tidewater_suspicion::{MODEL_BYTES_MAX, Model};

use crate::commands::read_calls;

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
    /// Count each row as one call, whatever its weight
    #[arg(long)]
    ignore_weights: bool,
}

/// What [`GraphFiles`] hold.
pub struct MarkedGraph {
    pub edges: Vec<Edge>,
    pub flagged: Vec<VertexId>,
    pub cleared: Vec<VertexId>,
}

impl GraphFiles {
    pub fn read(&self) -> Result<MarkedGraph> {
        let ids = |path: &Option<PathBuf>| path.as_deref().map_or(Ok(Vec::new()), read_ids);
        let (flagged, cleared) = (ids(&self.flags)?, ids(&self.cleared)?);
        Ok(MarkedGraph { edges: read_calls(&self.edges, self.ignore_weights)?, flagged, cleared })
    }
}

/// A header, and then one number a line.
pub fn read_ids(path: &Path) -> Result<Vec<VertexId>> {
    let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
    text.and_then(|text| parse_ids(&text)).with_context(|| path.display().to_string())
}

fn parse_ids(text: &str) -> Result<Vec<VertexId>> {
    let mut lines = (1..).zip(text.lines().map(str::trim));
    let has_header = lines.next().is_none_or(|(_, line)| line.parse::<VertexId>().is_err());
    ensure!(has_header, "line 1 must be a header, such as `subscriber`");
    let id = |(number, line): (u64, &str)| {
        line.parse().ok().with_context(|| format!("line {number} is not a subscriber's number"))
    };
    lines.filter(|(_, line)| !line.is_empty()).map(id).collect()
}

/// Reads no more than a model can be, whatever the file is.
pub fn read_model(path: &Path) -> Result<Model> {
    let read = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MODEL_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
        anyhow::Ok(Model::decode(&bytes)?)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_numbers_loses_none_silently() {
        assert_eq!(parse_ids("subscriber\r\n7\r\n\r\n 8\n").unwrap(), [7, 8]);
        assert_eq!(parse_ids("7\n8\n").unwrap_err().to_string(), "line 1 must be a header, such as `subscriber`");
        assert_eq!(parse_ids("id\n7\n8,9\n").unwrap_err().to_string(), "line 3 is not a subscriber's number");
    }
}
