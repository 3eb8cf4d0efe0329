//! The table in ARCHITECTURE.md must list every crate, each below all that it depends on.

use anyhow::{Context, Result, ensure};
use xshell::Shell;

pub fn check(shell: &Shell) -> Result<()> {
    let page = shell.read_file("ARCHITECTURE.md")?;
    let table = page.lines().skip_while(|line| !line.starts_with("| Crate")).take_while(|line| line.starts_with('|'));
    let listed: Vec<_> = table.filter_map(|line| Some(line.strip_prefix("| `")?.split_once('`')?.0)).collect();
    let mut folders = [shell.read_dir("crates")?, shell.read_dir("testing")?].concat();
    for group in shell.read_dir("crates")? {
        folders.extend(shell.read_dir(group)?);
    }
    folders.retain(|folder| folder.join("Cargo.toml").exists());
    ensure!(folders.len() == listed.len(), "ARCHITECTURE.md lists {} crates of {}", listed.len(), folders.len());
    for folder in folders {
        let row = listed.iter().position(|name| folder.ends_with(name));
        let row = row.with_context(|| format!("ARCHITECTURE.md lacks {}", folder.display()))?;
        let (name, manifest) = (listed[row], shell.read_file(folder.join("Cargo.toml"))?);
        let outside_tests = manifest.lines().take_while(|&line| line != "[dev-dependencies]");
        for needed in outside_tests.filter_map(|line| line.strip_prefix("tidewater-")?.split(['.', ' ']).next()) {
            ensure!(listed[..row].contains(&needed), "{name} needs {needed}, which is not above it in ARCHITECTURE.md");
        }
    }
    Ok(())
}
