//! The manual stays short enough to be read. History and the finer rules belong in the journal.

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

const WORDS_MAX: usize = 33_000;

pub fn check(shell: &Shell) -> Result<()> {
    let mut words = 0;
    for page in cmd!(shell, "git ls-files *.md :!journal").read()?.lines() {
        words += shell.read_file(page)?.split_whitespace().count();
    }
    ensure!(words <= WORDS_MAX, "the pages outside journal/ have {words} words, and may have {WORDS_MAX}");
    Ok(())
}
