//! The table in ARCHITECTURE.md must list every crate, each below all that it depends on.

use anyhow::{Result, ensure};
use xshell::Shell;

pub fn check(shell: &Shell) -> Result<()> {
    let page = shell.read_file("ARCHITECTURE.md")?;
    let listed: Vec<_> = page.lines().filter_map(|line| Some(line.strip_prefix("| `")?.split_once('`')?.0)).collect();
    for folder in shell.read_dir("crates")? {
        ensure!(listed.iter().any(|name| folder.ends_with(name)), "ARCHITECTURE.md lacks {}", folder.display());
    }
    for (row, name) in listed.iter().enumerate() {
        let manifest = shell.read_file(format!("crates/{name}/Cargo.toml"))?;
        let outside_tests = manifest.lines().take_while(|&line| line != "[dev-dependencies]");
        for needed in outside_tests.filter_map(|line| line.strip_prefix("tidewater-")?.split(['.', ' ']).next()) {
            ensure!(listed[..row].contains(&needed), "{name} needs {needed}, which is not above it in ARCHITECTURE.md");
        }
    }
    Ok(())
}
