//! The generated pages of `docs/reference` say what the binary does. `cargo xtask reference` writes them anew.
#![cfg(test)]

mod commands;
mod metrics;
mod routes;
mod settings;

use std::path::Path;

use itertools::Itertools;

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");

fn assert_current(page: &str, blocks: &[String]) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/reference").join(page);
    let blocks = blocks.iter().filter(|block| !block.is_empty()).join("\n\n");
    let expected = format!("<!-- `cargo xtask reference` writes this page. Do not edit it. -->\n\n{blocks}\n");
    if std::env::var_os("WRITE_REFERENCE").is_some() {
        return std::fs::write(path, expected).unwrap();
    }
    let found = std::fs::read_to_string(path).unwrap();
    let difference =
        found.lines().zip_longest(expected.lines()).find(|pair| pair.clone().left() != pair.clone().right());
    assert_eq!(difference, None, "{page} is out of date; run `cargo xtask reference`");
}

/// A table in Markdown, or nothing if it has no rows.
fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let cell = |text: String| text.split_whitespace().join(" ").replace('|', "\\|");
    let rows = rows.into_iter().map(|row| format!("| {} |", row.map(cell).join(" | "))).join("\n");
    if rows.is_empty() { rows } else { format!("| {} |\n|{}\n{rows}", header.join(" | "), "---|".repeat(N)) }
}

/// Text from the help or a description, which may lack its full stop.
fn sentence(text: impl ToString) -> String {
    let text = text.to_string();
    let text = text.trim();
    if text.is_empty() || text.ends_with(['.', '?', ']']) { text.into() } else { format!("{text}.") }
}

fn fetch(url: &str) -> Option<String> {
    ureq::get(url).call().ok()?.body_mut().read_to_string().ok()
}
