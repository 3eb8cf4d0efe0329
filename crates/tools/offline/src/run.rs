//! `tidewater run`: one program on one machine, with no cluster.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use indicatif::HumanCount;
use itertools::Itertools;
use rayon::prelude::*;
use tidewater_command::call_fields::CallFields;
use tidewater_compute::Catalog;
use tidewater_inquiry::Scorers;
use tidewater_model::{Change, VertexId};
use tidewater_programs::{ABSENT, Column, Meaning, ProgramSpec, Schema};
use tidewater_records::with_source_as_id;
use tidewater_reference::Graph;
use tidewater_settings::Window;
use tidewater_settings::read_model_file;

use crate::activity_file::ActivityFile;
use crate::files::{GraphFiles, MarkedGraph};
use tidewater_verify::one_machine::{Computed, OneMachine};

/// So many rows are put into words side by side, and then written.
const ROWS_AT_ONCE: usize = 1 << 18;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    graph: GraphFiles,
    /// What to compute: any one program of this binary's with its parameters, such as fraud, wcc or bfs:source=7
    #[arg(long, value_name = "NAME", default_value = tidewater_builtin::DEFAULT_PROGRAM)]
    programs: String,
    /// A model that `train` made, in place of the built-in one
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// The CSV file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Forget calls that are older than this by the time of the latest, as in 7d. The calls then need times
    #[arg(long, value_name = "DURATION")]
    window: Option<Window>,
    #[command(flatten)]
    activity: ActivityFile,
    #[command(flatten)]
    call_fields: CallFields,
}

pub fn run(arguments: Arguments, catalog: &Catalog, scorers: &Scorers) -> Result<()> {
    let Arguments { graph, programs, model, out, window, activity, call_fields } = arguments;
    let graph = graph.with_window(window, call_fields.into())?;
    let programs = ProgramSpec::from(&*with_source_as_id(&programs, |number| graph.region().read(number).by_rule)?);
    let program = match model {
        Some(path) => OneMachine::new(catalog, ProgramSpec { model: Some(read_model_file(&path)?), ..programs })
            .with_context(|| format!("with the model in {}", path.display()))?,
        None => OneMachine::new(catalog, programs)?,
    };
    let (MarkedGraph { edges, fields, flagged, cleared }, bad_rows) = graph.read()?;
    let marks = flagged.into_iter().map(Change::Flag).chain(cleared.into_iter().map(Change::Clear));
    let mut graph = Graph::new(window.map(|window| window.0));
    graph.on_all_cores(|graph| edges.into_iter().zip(0..).for_each(|(call, row)| graph.insert(call, fields.get(row))));
    marks.for_each(|mark| graph.change(mark));
    let results = program.run(&activity.add_to(graph.snapshot())?)?;

    let mut columns = program.schema.shown_columns().to_vec();
    columns.truncate(scorers.schema(&program.schema.name).map_or(usize::MAX, |score| score.plain_columns));
    let written = File::create(&out).and_then(|file| write(&program.schema, &columns, &results, BufWriter::new(file)));
    written.with_context(|| format!("cannot write {}", out.display()))?;
    eprintln!("Wrote {} subscribers to {}.", HumanCount(results.rows().len() as u64), out.display());
    if let unscored @ 1.. = results.unscored(&program.schema) {
        eprintln!("Warning: this model does not score hubs, so the 0 of {unscored} of them says nothing.");
    }
    bad_rows.into_outcome()
}

/// As in a cluster's export.
fn write(schema: &Schema, columns: &[Column], results: &Computed, mut file: impl Write) -> std::io::Result<()> {
    let vertices = results.rows().len() as f64;
    let (warning_name, warning) = if results.has_converged() { ("", "") } else { (",converged", ",0") };
    let is_capped = !schema.caps().is_empty() && results.rows().any(|(_, values)| !schema.is_complete(values));
    let complete_name = if is_capped { ",complete" } else { "" };
    writeln!(file, "id,{}{warning_name}{complete_name}", columns.iter().map(|column| &column.name).format(","))?;
    let write_row = |mut text: Vec<u8>, (id, values): (VertexId, &[u64])| {
        write!(text, "{id}")?;
        for (column, &value) in columns.iter().zip(values) {
            match column.meaning {
                Meaning::Share { one } => write!(text, ",{}", value as f64 / (one as f64 * vertices)),
                Meaning::Fraction { one } => write!(text, ",{}", value as f64 / one as f64),
                Meaning::Optional if value == ABSENT => write!(text, ","),
                Meaning::Optional | Meaning::Id | Meaning::Number | Meaning::Boolean | Meaning::Unscored => {
                    write!(text, ",{value}")
                }
            }?;
        }
        write!(text, "{warning}")?;
        if is_capped {
            write!(text, ",{}", u8::from(schema.is_complete(values)))?;
        }
        writeln!(text).map(|()| text)
    };
    for rows in &results.rows().chunks(ROWS_AT_ONCE) {
        let parts: Vec<_> = Vec::from_iter(rows).into_par_iter().try_fold(Vec::new, write_row).collect();
        parts.into_iter().try_for_each(|part| file.write_all(&part?))?;
    }
    file.flush()
}
