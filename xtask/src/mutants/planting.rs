//! Puts every bug into one copy of the source, each behind a switch, since a build for each would take hours.

use std::cmp::Reverse;
use std::ops::Range;

use anyhow::{Context, Result, ensure};

/// The environment variable with the name of the one bug that is on.
pub const SWITCH: &str = "TIDEWATER_PLANTED_BUG";
const IS_ON: &str = "IS_ON";

pub struct Bug {
    pub name: &'static str,
    /// What is tried first: a scenario, the crate with the unit tests, or the tests of repairs.
    pub caught_in: &'static str,
    pub file: &'static str,
    /// It must occur once in the file, within a function.
    pub find: &'static str,
    /// The function gets a second body with this. One that returns `impl Trait` cannot have two, so its bug says
    /// `IS_ON` where it reads its switch.
    pub replace: &'static str,
}

impl Bug {
    /// A part of `code`, and what takes its place.
    fn edit(&self, code: &str) -> Result<(Range<usize>, String)> {
        let start = code.find(self.find).context("its place is gone")?;
        ensure!(code.matches(self.find).count() == 1, "it has several places");
        let is_on = format!(
            "({{ static IS_ON: std::sync::LazyLock<bool> = \
             std::sync::LazyLock::new(|| std::env::var({SWITCH:?}).is_ok_and(|name| name == {:?})); *IS_ON }})",
            self.name
        );
        if self.replace.contains(IS_ON) {
            return Ok((start..start + self.find.len(), self.replace.replace(IS_ON, &is_on)));
        }
        let body = body_around(code, start).context("its place is in no function")?;
        let faulty = code[body.clone()].replace(self.find, self.replace);
        Ok((body.start..body.start, format!("if {is_on} {{ return {{ {faulty} \n}}; }}")))
    }
}

/// The code of one file, with these bugs.
pub fn plant<'a>(code: &str, bugs: impl Iterator<Item = &'a Bug>) -> Result<String> {
    let edits = bugs.map(|bug| bug.edit(code).with_context(|| format!("{}: {}", bug.file, bug.name)));
    let mut edits = edits.collect::<Result<Vec<_>>>()?;
    edits.sort_by_key(|(part, _)| Reverse(part.start));
    let mut planted = code.to_owned();
    edits.into_iter().for_each(|(part, text)| planted.replace_range(part, &text));
    Ok(planted)
}

/// What is between the braces of the innermost function around an offset. Rustfmt indents a function's last line as its
/// first.
fn body_around(code: &str, offset: usize) -> Option<Range<usize>> {
    code[..offset].rmatch_indices("fn ").find_map(|(keyword, _)| {
        let line = code[..keyword].rsplit('\n').next()?;
        let indent = &line[..line.len() - line.trim_start().len()];
        let start = keyword + code[keyword..].find("{\n")? + 1;
        let end = start + code[start..].find(&format!("\n{indent}}}"))?;
        (!line.contains("//") && (start..end).contains(&offset)).then_some(start..end)
    })
}
