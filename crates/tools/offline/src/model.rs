//! `tidewater model`: models for the learned score that were fitted elsewhere.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_command::output::table;
use tidewater_programs::Prefixes;
use tidewater_settings::read_model_file;
use tidewater_suspicion::{ImportError, ImportedRound, LIGHTGBM_BYTES_MAX, Model};

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Make a model of LightGBM's files, which were fitted to the rows of `export features`
    Import {
        /// The text files of `Booster.save_model`: one for each round, in order
        #[arg(required = true, value_name = "FILE")]
        rounds: Vec<PathBuf>,
        /// The file to write
        #[arg(long, value_name = "MODEL")]
        out: PathBuf,
        /// The costly ranges by which the features were exported, as in 371209+88216 [default: the built-in model's]
        #[arg(long, value_name = "DIGITS+...")]
        costly: Option<Prefixes>,
    },
}

pub fn run(Arguments::Import { rounds: files, out, costly }: Arguments) -> Result<()> {
    let is_out = |file: &PathBuf| file.canonicalize().is_ok_and(|file| out.canonicalize().is_ok_and(|out| out == file));
    ensure!(!files.iter().any(is_out), "{} would be read and then overwritten", out.display());
    let round = |(file, round): (&PathBuf, usize)| {
        read_round(file, round, files.len()).with_context(|| format!("cannot use {} for round {round}", file.display()))
    };
    let rounds = files.iter().zip(1..).map(round).collect::<Result<Vec<_>>>()?;
    let model = costly.into_iter().fold(Model::imported(&rounds).context("cannot make a model")?, Model::with_costly);
    std::fs::write(&out, model.encode()).with_context(|| format!("cannot write {}", out.display()))?;

    let line = |(round, number): (&ImportedRound, usize)| {
        let [number, read, trees] = [number, round.trees_read, round.trees()].map(|count| count.to_string());
        [number, read, trees, format!("{:.1}", round.usual_error), format!("{:.1}", round.error_max)]
    };
    let heads = ["Round", "LightGBM's trees", "Trees here", "Usual rounding error, in points", "At most"];
    println!("{}", table(heads, rounds.iter().zip(1..).map(line)));
    println!("Wrote the model {} to {}. Try it on a shadow before you serve it.", model.digest(), out.display());
    Ok(())
}

fn read_round(file: &Path, round: usize, rounds: usize) -> Result<ImportedRound> {
    let mut bytes = Vec::new();
    File::open(file)?.take(LIGHTGBM_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= LIGHTGBM_BYTES_MAX, "it has over {LIGHTGBM_BYTES_MAX} bytes, which no round can hold");
    let text = str::from_utf8(&bytes).map_err(|_| ImportError::Foreign)?;
    Ok(ImportedRound::from_lightgbm(&text.replace("\r\n", "\n"), round, rounds)?)
}

/// The model in a file, or else the built-in one.
pub fn read(file: Option<&Path>) -> Result<Model> {
    let Some(file) = file else { return Ok(Model::built_in()) };
    let parse = || Ok::<Model, anyhow::Error>(read_model_file(file)?.text()?.parse()?);
    parse().with_context(|| format!("{} is no model of the learned score", file.display()))
}
