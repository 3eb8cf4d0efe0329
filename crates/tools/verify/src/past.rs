//! `tidewater verify --cutoff`: the results of a past superstep, by the program and the model that were served then.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::HumanCount;
use tidewater_backup::hold::holding;
use tidewater_client::Client;
use tidewater_compute::Catalog;
use tidewater_model::{Position, Superstep};
use tidewater_programs::ProgramSpec;
use tidewater_protocol::control::{Held, PastError};
use tidewater_settings::read_model_option;
use tokio::task::spawn_blocking;

use super::replay::{Replayed, replay};
use crate::one_machine::OneMachine;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Where to write those results, as CSV
    #[arg(long, requires = "cutoff", value_name = "FILE")]
    out: Option<PathBuf>,
    /// Whose results to write. By default those of the first program
    #[arg(long, requires = "cutoff")]
    program: Option<String>,
    /// That superstep's number, which is needed only if the programs or the model changed at its cutoff
    #[arg(long, requires = "cutoff", value_name = "N", conflicts_with = "rescore")]
    superstep: Option<Superstep>,
    /// Score that cutoff's graph with today's program and model, whatever was served then
    #[arg(long, requires = "cutoff")]
    rescore: bool,
    /// With --rescore, another model than today's: a file, or `built-in`
    #[arg(long, requires = "rescore", value_name = "FILE")]
    model: Option<PathBuf>,
}

impl Options {
    fn program(&self, held: &Held, cutoff: Position) -> Result<ProgramSpec> {
        let name = self.program.as_deref();
        if !self.rescore {
            return held.past_programs.program_at(cutoff, self.superstep, name).map_err(|why| {
                let remedy = match why {
                    PastError::Ambiguous(last) => {
                        format!("Pass --superstep {last} for before, or {} for after", last + 1)
                    }
                    _ => "--rescore uses today's program instead, with today's model or the one in --model".into(),
                };
                anyhow!("cannot score cutoff {cutoff} as it was served: {why}. {remedy}")
            });
        }
        let found = held.settings.programs.iter().find(|spec| name.is_none_or(|name| spec.name == name));
        let mut spec = ProgramSpec { is_off: false, ..found.context("name a program that this cluster runs")?.clone() };
        if let Some(path) = &self.model {
            spec.model = read_model_option(path)?;
        }
        Ok(spec)
    }
}

pub async fn recompute(client: &Client, catalog: &Catalog, cutoff: Position, options: Options) -> Result<()> {
    let out = options.out.clone().context("--cutoff needs --out")?;
    let gathering = async |held: Held| {
        let spec = options.program(&held, cutoff)?;
        ensure!(catalog.type_of(&spec.name).is_some(), "this binary lacks the program; use the cluster's own");
        let model = spec.model.as_ref().map(|model| format!(" with the model {}", model.digest()));
        let description = format!("{spec}{}", model.unwrap_or_default());
        Ok((OneMachine::new(catalog, spec)?, description, replay(client, &held, cutoff).await?))
    };
    let (program, description, Replayed { graph, trusted, skipped }) = holding(client, gathering).await?;
    trusted.inspect(|saved| println!("The log is trimmed, so the checkpoint at position {saved} is taken on trust."));
    skipped.iter().for_each(|position| println!("Position {position} of the log was skipped, and is left out."));
    let columns = program.columns().join(",");
    let results = spawn_blocking(move || program.run(&graph)).await??;
    let write = || {
        let mut file = BufWriter::new(File::create(&out)?);
        writeln!(file, "id,{columns}")?;
        for (id, row) in results.rows() {
            write!(file, "{id}")?;
            row.iter().try_for_each(|value| write!(file, ",{value}"))?;
            writeln!(file)?;
        }
        file.flush()
    };
    write().with_context(|| format!("cannot write {}", out.display()))?;
    println!("Wrote {} rows as of cutoff {cutoff} to {}.", HumanCount(results.rows().len() as u64), out.display());
    println!("They were computed by {description}.");
    Ok(())
}
