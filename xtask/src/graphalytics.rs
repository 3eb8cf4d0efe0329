//! LDBC Graphalytics' expected outputs, which live outside this repository. The test says where to get them.

use std::path::PathBuf;

use anyhow::Result;
use xshell::{Shell, cmd};

const USUAL_FOLDER: &str = "../shared/data/graphalytics";

pub fn folder(shell: &Shell) -> PathBuf {
    shell.current_dir().join(shell.var_os("GRAPHALYTICS").unwrap_or(USUAL_FOLDER.into()))
}

pub fn run(shell: &Shell) -> Result<()> {
    Ok(cmd!(shell, "cargo test --workspace --locked --test graphalytics").env("GRAPHALYTICS", folder(shell)).run()?)
}
