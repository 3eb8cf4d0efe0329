//! `tidewater import --dry-run`: how the files would be read.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use indicatif::HumanCount;
use tidewater_command::inputs::{skipped_lines_note, time_warning};
use tidewater_command::output::utc;
use tidewater_command::preview::{ROWS_SHOWN, preview};

use super::file::{CheckedFile, Rules, Summary};
use super::search::Probes;
use super::{RowsLeftOut, progress_bar};

pub fn run(paths: &[PathBuf], rules: Rules) -> Result<()> {
    // Bad rows are counted to the end, and not only the first reported.
    let rules = Rules { keeps_rejects: true, ..rules };
    let mut left_out = Vec::new();
    for path in paths {
        let first_rows = first_rows(path, &rules).with_context(|| path.display().to_string())?;
        println!("{}\n{first_rows}", path.display());
        let progress =
            progress_bar(path.metadata()?.len(), "Checking  {wide_bar} {bytes} of {total_bytes}, {eta} left")?;
        let file = CheckedFile::check(path.clone(), &rules, &Probes::default(), &progress)?;
        drop(progress);
        let Summary { rows, self_calls, rows_with_fields, lines_skipped, times, convention, .. } = file.summary();
        let warning = times.and_then(|(first, _)| time_warning(first)).map(String::from);
        let times = times.map_or(String::new(), |(first, last)| format!(", from {} to {}", utc(first), utc(last)));
        println!(
            "{} good rows{times}. {} are calls from a number to itself, which have no effect.",
            HumanCount(rows),
            HumanCount(self_calls)
        );
        if let rows @ 1.. = file.summary().rows_cut_off {
            println!("{} more are not dated before the time of --before.", HumanCount(rows));
        }
        if !rules.fields.of_call.is_empty() {
            println!("{} have fields.", HumanCount(rows_with_fields));
        }
        skipped_lines_note(lines_skipped).iter().chain(&warning).for_each(|note| println!("{note}"));
        convention.iter().for_each(|convention| println!("{}", convention.describe()));
        println!();
        left_out.extend(file.left_out(None));
    }
    if !rules.fields.region.is_given() {
        println!(
            "Numbers were read without a region. An import takes the cluster's, so give --region if that has one."
        );
    }
    println!("Nothing was imported, and the files were not compared with any that a cluster has had.");
    if left_out.is_empty() { Ok(()) } else { bail!(RowsLeftOut(left_out.join("\n"))) }
}

fn first_rows(path: &Path, rules: &Rules) -> Result<String> {
    let mut file = rules.fields.open(path)?;
    let mut rows = Vec::new();
    while rows.len() < ROWS_SHOWN
        && let Some(row) = file.next_row()?
    {
        rows.push((row.place.to_string(), row.call.map(|call| (call, row.fields))));
    }
    Ok(preview(rows, !rules.fields.of_call.is_empty()))
}
