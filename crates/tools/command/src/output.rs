//! What commands print: tables for people, JSON for scripts.

use std::io::{ErrorKind, Write, stdout};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;
use tidewater_model::Time;

use crate::terminal::harmless;

/// Who is reading.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Output {
    /// Print JSON, for scripts
    #[arg(long)]
    pub json: bool,
}

impl Output {
    /// Prints `value` as JSON, or as `for_people` puts it.
    pub fn print<T: Serialize>(self, value: &T, for_people: impl FnOnce(&T) -> String) -> Result<()> {
        let text = if self.json { serde_json::to_string(value)? } else { for_people(value) };
        match writeln!(stdout(), "{}", harmless(&text)) {
            // The reader has seen enough, as `head` does.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            written => Ok(written?),
        }
    }
}

/// Columns of numbers under headings.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(headings).add_rows(rows);
    table.column_iter_mut().for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}

/// A time in UTC, as RFC 3339 writes it.
pub fn utc(time: Time) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(time.into())).to_string()
}

/// Names and their values, one a line.
pub fn listing<'a>(entries: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(entries.into_iter().map(|(name, value)| [name.into(), value]));
    table.trim_fmt()
}
