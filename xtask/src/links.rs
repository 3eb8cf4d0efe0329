//! Every relative link in a Markdown file must lead to a file, and to a heading in it if it names one. So must
//! every page of the manual that code or a message names.

use std::path::Path;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

pub fn check(shell: &Shell) -> Result<()> {
    let mut broken = Vec::new();
    for page in cmd!(shell, "git ls-files *.md").read()?.lines().map(Path::new) {
        let text = shell.read_file(page)?;
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.into() } else { page.with_file_name(file) };
            let has_anchor = |text: String| text.lines().filter_map(anchor_of).any(|found| found == anchor);
            if !shell.path_exists(&target) || !(anchor.is_empty() || shell.read_file(&target).is_ok_and(has_anchor)) {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    let page = r"\bdocs/[a-z/-]+\.md";
    for mention in cmd!(shell, "git grep -IoE {page} -- :!*.md").read()?.lines() {
        if mention.rsplit_once(':').is_some_and(|(_, page)| !shell.path_exists(page)) {
            broken.push(mention.into());
        }
    }
    ensure!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
    Ok(())
}

/// The name that GitHub gives a line, if it is a heading.
fn anchor_of(line: &str) -> Option<String> {
    let mut title = line.strip_prefix('#')?.trim_start_matches('#').trim().to_lowercase();
    title.retain(|letter| letter.is_alphanumeric() || " -_".contains(letter));
    Some(title.replace(' ', "-"))
}
