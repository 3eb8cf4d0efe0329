//! The files that `run` and `train` take, which need no cluster.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use indicatif::HumanCount;
use tidewater_command::fields::{Fields, Region};
use tidewater_command::inputs::{files_in, skipped_lines_note};
use tidewater_command::rejects;
use tidewater_import::{LocalImport, LocalOptions, RowsLeftOut};
use tidewater_model::{Edge, FieldColumn, Inserts, Time, VertexId};
use tidewater_records::FieldMapping;
use tidewater_settings::Window;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct GraphFiles {
    /// The calls: files or folders, in any form that `import` takes. They need no times
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    edges: Vec<PathBuf>,
    /// The numbers that are flagged: a header, and then one a line
    #[arg(long, value_name = "FILE")]
    flags: Option<PathBuf>,
    /// The numbers that are known to be honest, in the same form. They count as that even if they are flagged too
    #[arg(long, value_name = "FILE")]
    cleared: Option<PathBuf>,
    /// Set bad rows aside in this new file, and use the others. The exit code is then 3 if there were any
    #[arg(long, value_name = "FILE")]
    rejects: Option<PathBuf>,
    #[command(flatten)]
    options: LocalOptions,
    #[command(flatten)]
    fields: Fields,
    #[arg(skip)]
    window: Option<Time>,
}

/// What [`GraphFiles`] hold.
pub struct MarkedGraph {
    pub edges: Vec<Edge>,
    pub fields: FieldColumn,
    pub flagged: Vec<VertexId>,
    pub cleared: Vec<VertexId>,
}

/// The sentences about bad rows, with which a command ends once it has done its work without them.
#[must_use]
pub struct BadRows(Vec<String>);

impl BadRows {
    pub fn into_outcome(self) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { bail!(RowsLeftOut(self.0.join("\n"))) }
    }
}

impl GraphFiles {
    /// The same files for a graph that may have a window. Its calls then need times, and may have fields.
    pub fn with_window(self, window: Option<Window>, of_call: FieldMapping) -> Result<Self> {
        ensure!(of_call.is_empty() || window.is_some(), "the fields of calls are counted over a window; give --window");
        let mut fields = self.fields;
        fields.of_call = of_call;
        fields.ignores_times = window.is_none();
        Ok(Self { fields, window: window.map(|window| window.0), ..self })
    }

    pub fn read(&self) -> Result<(MarkedGraph, BadRows)> {
        let [flagged, cleared] = self.read_marks()?;
        let mut calls = Inserts::default();
        let (files, bad_rows) = self.check()?;
        files.for_each_call(|call, fields| calls.push(call, fields))?;
        let Inserts { edges, fields } = calls;
        for (path, ids) in [(&self.flags, &flagged), (&self.cleared, &cleared)] {
            path.iter().for_each(|path| warn_of_numbers_without_calls(path, ids, &edges));
        }
        Ok((MarkedGraph { edges, fields, flagged, cleared }, bad_rows))
    }

    pub fn paths(&self) -> Result<Vec<PathBuf>> {
        Ok(files_in(&self.edges)?.into_iter().chain(self.flags.clone()).chain(self.cleared.clone()).collect())
    }

    pub fn region(&self) -> Region {
        self.fields.region
    }

    /// The flagged numbers, and the cleared ones.
    pub fn read_marks(&self) -> Result<[Vec<VertexId>; 2]> {
        let ids = |path: &Option<PathBuf>| path.as_deref().map_or(Ok(Vec::new()), |path| self.read_ids(path));
        Ok([ids(&self.flags)?, ids(&self.cleared)?])
    }

    /// One number a line, written as those of the calls are.
    pub fn read_ids(&self, path: &Path) -> Result<Vec<VertexId>> {
        self.region().read_numbers(path)
    }

    /// Reads every call once, by the rules of an import, and says what is left out. What these commands write can be made
    /// again, so a last line without its end gets only a note.
    pub fn check(&self) -> Result<(LocalImport, BadRows)> {
        let paths = files_in(&self.edges)?;
        let calls = LocalImport::check(paths, self.fields.clone(), self.window, self.rejects.is_some(), self.options)?;
        for file in calls.files() {
            let summary = file.summary();
            let self_calls = Some(summary.self_calls).filter(|&count| count > 0).map(HumanCount);
            let notes = [
                summary.unfinished_line.map(|place| format!("{place} has no line end, and is taken to be whole.")),
                self_calls
                    .map(|count| format!("{count} rows are calls from a number to itself, which have no effect.")),
                skipped_lines_note(summary.lines_skipped),
                summary.convention.map(|convention| convention.describe().into()),
            ];
            notes.iter().flatten().for_each(|note| eprintln!("{}: {note}", file.path().display()));
        }
        if let repeated @ 1.. = calls.repeated_rows() {
            eprintln!("{} rows are left out, because another file has the same calls.", HumanCount(repeated));
        }
        if let Some(path) = &self.rejects {
            let all = Vec::from_iter(calls.files().iter().map(|file| file.rejects()));
            rejects::ensure_writable(path, &all)?;
            rejects::write(path, &all)?;
        }
        let bad_rows = calls.files().iter().flat_map(|file| file.left_out(self.rejects.as_deref())).collect();
        Ok((calls, BadRows(bad_rows)))
    }
}

/// A mark that meets no call changes nobody else's score, and often means that the two files write numbers differently.
fn warn_of_numbers_without_calls(path: &Path, ids: &[VertexId], edges: &[Edge]) {
    let mut unseen: HashSet<VertexId> = ids.iter().copied().collect();
    let listed = unseen.len();
    for edge in edges {
        if unseen.is_empty() {
            break;
        }
        unseen.remove(&edge.src);
        unseen.remove(&edge.dst);
    }
    if listed == 0 {
        eprintln!("{}: it has no numbers.", path.display());
    } else if let Some(example) = unseen.iter().min() {
        let advice = if unseen.len() == listed { " If they are national numbers, give --region." } else { "" };
        let (unseen, listed) = (HumanCount(unseen.len() as u64), HumanCount(listed as u64));
        eprintln!("{}: {unseen} of its {listed} numbers have no calls, such as {example}.{advice}", path.display());
    }
}
