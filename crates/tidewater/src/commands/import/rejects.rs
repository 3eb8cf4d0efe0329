//! The file in which bad rows are set aside.

use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;
use tidewater_records::{Flaw, Place};

use super::file::CheckedFile;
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
        Ok(rows.lock().expect("a panic aborts").write_record(fields)?)
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// Its place, its flaw and its text.
    pub fn first(&self) -> Option<&str> {
        self.first.as_deref()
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

/// An existing file is never replaced, since it may hold the only copy of an earlier day's bad rows.
pub fn ensure_writable(path: &Path, files: &[CheckedFile]) -> Result<()> {
    if are_any(files) {
        ensure!(!path.exists(), "there are bad rows, and {} exists already; give --rejects a new name", path.display());
        temporary_beside(path)?;
    }
    Ok(())
}

/// Makes no file if there is no bad row.
pub fn write(path: &Path, files: &[CheckedFile]) -> Result<()> {
    if !are_any(files) {
        return Ok(());
    }
    let write = || {
        let mut output = BufWriter::new(temporary_beside(path)?);
        output.write_all(HEADER.as_bytes())?;
        files.iter().try_for_each(|file| file.rejects().copy_to(&mut output))?;
        anyhow::Ok(output.into_inner()?.persist_noclobber(path)?.sync_all()?)
    };
    write().with_context(|| format!("the bad rows were left out, and could not be written to {}", path.display()))
}

fn are_any(files: &[CheckedFile]) -> bool {
    files.iter().any(|file| file.rejects().count() > 0)
}

fn temporary_beside(path: &Path) -> Result<NamedTempFile> {
    let folder = std::path::absolute(path)?.with_file_name("");
    NamedTempFile::new_in(folder).with_context(|| format!("cannot write {}", path.display()))
}
