//! `tidewater export`: a whole table of one superstep.

mod features;

use std::io::{ErrorKind, Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use tempfile::NamedTempFile;
use tidewater_client::{Download, Export, ExportFormat, ExportOptions, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;

/// The one table that is made here, and not by a gateway.
const FEATURES: &str = "features";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What to export
    #[arg(value_parser = PossibleValuesParser::new(Export::ALL.map(Export::name).into_iter().chain([FEATURES])))]
    table: String,
    /// The file to write: Parquet if its name ends in .parquet, and otherwise CSV. By default, CSV on standard output
    #[arg(long, value_name = "FILE", required_if_eq("json", "true"))]
    out: Option<PathBuf>,
    /// Whose results to export. By default those of the cluster's first program
    #[arg(long)]
    program: Option<String>,
    /// Give every column that the program publishes, as the integer that it computed
    #[arg(long)]
    raw: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    features: features::Options,
}

pub async fn run(Arguments { table, out, program, raw, output, connection, features }: Arguments) -> Result<()> {
    let Some(table) = Export::named(&table) else {
        ensure!(program.is_none() && !raw, "features are the learned score's, and take neither --program nor --raw");
        let out = out.context("features are written as Parquet, so give --out FILE.parquet")?;
        let (stamp, rows) = features::export(&connection.client()?, features, &out).await?;
        let report =
            format!("Wrote the features of {rows} subscribers in superstep {} to {}.", stamp.superstep, out.display());
        return output.print(&stamp, |_| report);
    };
    ensure!(features == features::Options::default(), "only `export features` takes those options");
    let format = if out.as_deref().is_some_and(is_parquet) { ExportFormat::Parquet } else { ExportFormat::Csv };
    let options = ExportOptions { program, format, raw, caps: table == Export::Activity, ..ExportOptions::default() };
    let download = connection.client()?.export(table, &options, Wanted::LATEST).await?;
    let stamp = download.stamp()?;
    if let Some(seconds) = download.time_resolution_s() {
        eprintln!("Exact times are not kept: an edge's latest call was at its time, or less than {seconds} s later.");
    }
    if !download.is_complete() {
        eprintln!("Warning: the rows in which `complete` is 0 have reached a cap, so their true counts may be higher.");
    }
    if download.leaves_hubs_unscored() {
        eprintln!("Warning: this model does not score hubs, so a 0 says nothing of anyone with over 1,024 contacts.");
    }
    let Some(out) = out else { return copy(download, &mut stdout()).await };
    save(download, &out).await?;
    output
        .print(&stamp, |_| format!("Wrote the {} of superstep {} to {}.", table.name(), stamp.superstep, out.display()))
}

pub(super) fn is_parquet(file: &Path) -> bool {
    file.extension().is_some_and(|extension| extension == "parquet")
}

/// The file gets its name only once it is whole.
pub(super) async fn save(download: Download, out: &Path) -> Result<()> {
    let cannot_write = || format!("cannot write {}", out.display());
    let folder = out.parent().with_context(cannot_write)?;
    let mut file = NamedTempFile::new_in(folder).with_context(cannot_write)?;
    copy(download, &mut file).await?;
    file.persist(out).with_context(cannot_write).map(drop)
}

pub(super) async fn copy(mut download: Download, to: &mut impl Write) -> Result<()> {
    while let Some(bytes) = download.next_bytes().await.context("the export was cut short; run it again")? {
        match to.write_all(&bytes) {
            // The reader has seen enough, as `head` does.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
            written => written.context("cannot write the export")?,
        }
    }
    Ok(to.flush()?)
}
