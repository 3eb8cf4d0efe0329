//! The file in which bad rows are set aside.

use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tempfile::NamedTempFile;
use tidewater_records::{Flaw, Place};

use crate::fields::describe_row;

const HEADER: &str = "file,line,field,problem,row\n";

/// The bad rows of one file. They wait in a temporary file, since every row may be bad.
#[derive(Clone, Default)]
pub struct Rejects {
    count: u64,
    first: Option<String>,
    rows: Option<Arc<Mutex<csv::Writer<File>>>>,
}

impl Rejects {
    /// Sets one row aside.
    pub fn add(&mut self, path: &Path, place: Place, flaw: &Flaw, text: &str) -> Result<()> {
        self.count += 1;
        self.first.get_or_insert_with(|| describe_row(place, flaw, text));
        let rows = match &self.rows {
            Some(rows) => rows,
            None => self.rows.insert(Arc::new(Mutex::new(csv::Writer::from_writer(tempfile::tempfile()?)))),
        };
        let (Place::Line(number) | Place::Row(number)) = place;
        let fields =
            [&path.to_string_lossy(), &*number.to_string(), flaw.field().unwrap_or(""), &flaw.to_string(), text];
        let fields = fields.map(as_text);
        Ok(rows.lock().expect("a panic aborts").write_record(fields)?)
    }

    /// What to say of the bad rows of the file at `path`, if it has any.
    pub fn describe(&self, path: &Path, set_aside_in: Option<&Path>) -> Option<String> {
        let set_aside = set_aside_in.map_or(String::new(), |file| format!(", and are set aside in {}", file.display()));
        let (path, count) = (path.display(), HumanCount(self.count));
        Some(format!("{path}: {count} bad rows are left out{set_aside}. The first is {}", self.first.as_ref()?))
    }

    fn copy_to(&self, output: &mut impl Write) -> Result<()> {
        let Some(rows) = &self.rows else { return Ok(()) };
        let mut rows = rows.lock().expect("a panic aborts");
        rows.flush()?;
        let mut file = rows.get_ref();
        file.rewind()?;
        std::io::copy(&mut file, output)?;
        Ok(())
    }
}

/// A cell that no spreadsheet takes for a formula: an apostrophe comes before any sign that could begin one. Some
/// spreadsheets also divide a line at semicolons or tabs, so what follows those is treated as a cell too.
fn as_text(cell: &str) -> String {
    let is_formula = |part: &str| part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']);
    let parts = cell.split_inclusive([';', '\t', '\r']);
    parts.flat_map(|part| [if is_formula(part) { "'" } else { "" }, part]).collect()
}

/// An existing file is never replaced, since it may hold the only copy of an earlier day's bad rows.
pub fn ensure_writable(path: &Path, files: &[&Rejects]) -> Result<()> {
    if are_any(files) {
        ensure!(!path.exists(), "there are bad rows, and {} exists already; give --rejects a new name", path.display());
        temporary_beside(path)?;
    }
    Ok(())
}

/// Makes no file if there is no bad row.
pub fn write(path: &Path, files: &[&Rejects]) -> Result<()> {
    if !are_any(files) {
        return Ok(());
    }
    let write = || {
        let mut output = BufWriter::new(temporary_beside(path)?);
        output.write_all(HEADER.as_bytes())?;
        files.iter().try_for_each(|file| file.copy_to(&mut output))?;
        anyhow::Ok(output.into_inner()?.persist_noclobber(path)?.sync_all()?)
    };
    write().with_context(|| format!("the bad rows were left out, and could not be written to {}", path.display()))
}

fn are_any(files: &[&Rejects]) -> bool {
    files.iter().any(|file| file.count > 0)
}

fn temporary_beside(path: &Path) -> Result<NamedTempFile> {
    let folder = std::path::absolute(path)?.with_file_name("");
    NamedTempFile::new_in(folder).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cell_is_a_formula_and_no_text_is_lost() {
        let mut rejects = Rejects::default();
        for row in ["=2+2,anonymous", "+447700900203,voicemail", "Desk;@SUM(1);x\t -1", "a=b,7"] {
            rejects.add(Path::new("-calls.csv"), Place::Line(2), &Flaw::Missing("=dst".into()), row).unwrap();
        }
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("rejects.csv");
        write(&path, &[&rejects]).unwrap();
        let records = Vec::from_iter(csv::Reader::from_path(path).unwrap().records().map(Result::unwrap));
        let rows = Vec::from_iter(records.iter().map(|record| &record[4]));
        assert_eq!(rows, ["'=2+2,anonymous", "'+447700900203,voicemail", "Desk;'@SUM(1);x\t' -1", "a=b,7"]);
        assert_eq!((&records[0][0], &records[0][2]), ("'-calls.csv", "'=dst"));
    }
}
