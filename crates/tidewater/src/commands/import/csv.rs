//! Calls as CSV. Columns are found by name, and others are ignored.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use csv::{ByteRecord, ReaderBuilder};
use tidewater_model::Edge;

use super::file::Rules;

pub fn read(input: impl Read, rules: Rules, visit: &mut dyn FnMut(Edge) -> Result<()>) -> Result<()> {
    let mut reader = ReaderBuilder::new().flexible(true).from_reader(input);
    let names: Vec<String> =
        reader.byte_headers()?.iter().map(|name| String::from_utf8_lossy(name).trim().into()).collect();
    let columns = rules.locate(&names).context("line 1")?;
    let edge = |record: &ByteRecord| {
        ensure!(record.len() == names.len(), "it has {} fields, and the header has {}", record.len(), names.len());
        let mut values = [1; 4];
        for (value, column) in values.iter_mut().zip(columns) {
            if let Some((name, index)) = column {
                *value = integer(&record[index]).with_context(|| not_a_number(name, &record[index]))?;
            }
        }
        rules.edge(values)
    };
    let mut record = ByteRecord::new();
    while reader.read_byte_record(&mut record)? {
        visit(edge(&record).with_context(|| format!("line {}", record.position().map_or(0, csv::Position::line)))?)?;
    }
    Ok(())
}

fn integer(text: &[u8]) -> Option<i128> {
    let text = str::from_utf8(text.trim_ascii()).ok()?;
    // The first way is much quicker, and serves every good row.
    text.parse::<u64>().map(i128::from).or_else(|_| text.parse()).ok()
}

fn not_a_number(name: &str, text: &[u8]) -> String {
    format!("`{name}` is {:?}, but must be a whole number", String::from_utf8_lossy(&text[..text.len().min(40)]))
}
