//! `tidewater query`: the answer to one `SELECT`.

use std::io::stdout;
use std::path::PathBuf;

use anyhow::Result;
use tidewater_client::{QueryFormat, QueryOptions, Statement, Wanted};
use tidewater_command::connection::Connection;
use tidewater_model::Position;

use super::export::{copy, is_parquet, save};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// One SELECT, such as "SELECT id, score FROM neighbours(447400123456) ORDER BY score DESC LIMIT 10"
    sql: String,
    /// Give the answer as JSON, with its superstep, instead of CSV
    #[arg(long, conflicts_with = "stream")]
    json: bool,
    /// The file to write: Parquet if its name ends in .parquet. By default, standard output
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Give any number of rows, in no order. It allows no aggregates, DISTINCT, ORDER BY, LIMIT or OFFSET
    #[arg(long)]
    stream: bool,
    /// Wait for a superstep that includes this position of the log
    #[arg(long, value_name = "POSITION")]
    min_cutoff: Option<Position>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { sql, json, out, stream, min_cutoff, connection }: Arguments) -> Result<()> {
    let format = match out.as_deref() {
        Some(out) if is_parquet(out) => QueryFormat::Parquet,
        _ if json => QueryFormat::Json,
        _ => QueryFormat::Csv,
    };
    let options = QueryOptions { format: Some(format), pin: None };
    let wanted = min_cutoff.map_or(Wanted::LATEST, Wanted::including);
    let download = connection.client()?.download_query(&Statement { sql, stream }, &options, wanted).await?;
    let stamp = download.stamp()?;
    if let Some(seconds) = download.time_resolution_s() {
        eprintln!("Exact times are not kept: each was the one that is shown, or less than {seconds} s later.");
    }
    if !download.is_complete() {
        eprintln!(
            "Warning: the answer may not be complete. A caller keeps only 16 handsets, 8 cells and 1,024 calls, each \
             call for an hour and only if it came with fields. A duration stops at 65,535 s, and a walk at max_degree."
        );
    }
    match &out {
        Some(out) => save(download, out).await?,
        None => copy(download, &mut stdout()).await?,
    }
    if json && out.is_none() {
        // The reader may have gone, as `head` does.
        std::io::Write::write_all(&mut stdout(), b"\n").ok();
    } else {
        eprintln!("The answer is of superstep {}, with cutoff {}.", stamp.superstep, stamp.cutoff);
    }
    Ok(())
}
