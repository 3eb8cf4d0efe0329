//! `tidewater run`: one program on one machine, with no cluster.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidewater_model::Change;
use tidewater_reference::{Graph, Program, RANK_ONE, Results, Trees};

use crate::files::{GraphFiles, MarkedGraph, read_model};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    graph: GraphFiles,
    /// What to compute: suspicion, fraud, cdlp[:ROUNDS] or pagerank[:ROUNDS]
    #[arg(long, value_name = "NAME", default_value = "suspicion")]
    programs: Program,
    /// A model that `train` made, in place of the built-in one
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// The CSV file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn run(Arguments { graph, programs: program, model, out }: Arguments) -> Result<()> {
    ensure!(model.is_none() || program == Program::Suspicion, "only `suspicion` takes a model");
    let trees = model.map(|path| anyhow::Ok(Trees::parse(&read_model(&path)?.encode())?)).transpose()?;
    let MarkedGraph { edges, flagged, cleared } = graph.read()?;
    let marks = flagged.into_iter().map(Change::Flag).chain(cleared.into_iter().map(Change::Clear));
    let mut graph = Graph::new(None);
    edges.into_iter().map(Change::Insert).chain(marks).for_each(|change| graph.change(change));
    let graph = graph.snapshot();
    let results = trees.map_or_else(|| program.run(&graph), |trees| Results::of_suspicion(&graph, &trees));

    let written = File::create(&out).and_then(|file| write(program, &results, BufWriter::new(file)));
    written.with_context(|| format!("cannot write {}", out.display()))?;
    eprintln!("Wrote {} subscribers to {}.", HumanCount(results.rows().len() as u64), out.display());
    Ok(())
}

/// The columns are those of a cluster's export.
fn write(program: Program, results: &Results, mut file: impl Write) -> std::io::Result<()> {
    let columns = program.columns().strip_suffix(&["flagged"]).filter(|_| program == Program::Fraud);
    let columns = columns.unwrap_or(program.columns());
    let whole_rank = RANK_ONE as f64 * results.rows().len() as f64;
    writeln!(file, "id,{}", columns.join(","))?;
    for (id, values) in results.rows() {
        write!(file, "{id}")?;
        for &value in &values[..columns.len()] {
            match program {
                Program::PageRank { .. } => write!(file, ",{}", value as f64 / whole_rank),
                _ => write!(file, ",{value}"),
            }?;
        }
        writeln!(file)?;
    }
    file.flush()
}
