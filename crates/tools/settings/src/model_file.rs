//! Reading the file that the setting `model` names.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tidewater_programs::ModelFile;
use tidewater_suspicion::{MODEL_BYTES_MAX, ModelError};

/// Any program's model. It reads no more than a model can be, whatever the file is.
pub fn read_model_file(path: &Path) -> Result<ModelFile> {
    let read = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MODEL_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() <= MODEL_BYTES_MAX, ModelError::Bytes);
        Ok(ModelFile::new(str::from_utf8(&bytes).context("it is not a model")?))
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}
