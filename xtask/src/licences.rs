//! Every crate that is built must be usable under permissive licences alone, so that nothing copyleft gets in.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use spdx::{Expression, ParseMode};
use xshell::{Shell, cmd};

const PERMISSIVE: &[&str] = &[
    "0BSD",
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "CDLA-Permissive-2.0",
    "ISC",
    "MIT",
    "MIT-0",
    "Unicode-3.0",
    "Unlicense",
    "Zlib",
];

pub fn check(shell: &Shell) -> Result<()> {
    let format = "{p}|{l}|";
    let tree = cmd!(shell, "cargo tree --workspace --locked --prefix none --format {format}").read()?;
    let crates: BTreeSet<_> = tree.lines().filter_map(|line| line.rsplit_once('|')?.0.split_once('|')).collect();
    ensure!(!crates.is_empty(), "cargo listed no crates");
    let refused: Vec<_> = crates.iter().filter(|(_, licence)| !is_permissive(licence)).collect();
    ensure!(refused.is_empty(), "these licences are not known to be permissive: {refused:#?}");
    eprintln!("{} crates, all under permissive licences", crates.len());
    Ok(())
}

fn is_permissive(licence: &str) -> bool {
    let allows = |term: &spdx::LicenseReq| term.license.id().is_some_and(|id| PERMISSIVE.contains(&id.name));
    Expression::parse_mode(licence, ParseMode::LAX).is_ok_and(|expression| expression.evaluate(allows))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copyleft_passes_only_where_there_is_another_choice() {
        assert!(
            ["MIT/Apache-2.0", "MIT OR LGPL-2.1-or-later", "ISC AND (Apache-2.0 OR ISC)"]
                .into_iter()
                .all(is_permissive)
        );
        assert!(!["", "MPL-2.0", "MIT AND GPL-3.0-only", "home-made"].into_iter().any(is_permissive));
    }
}
