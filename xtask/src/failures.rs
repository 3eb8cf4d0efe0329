//! Why each Rust test failed. Often only the end of a run's output is kept, and other stages print after nextest has.

use std::fmt::Write;

use anyhow::Result;
use serde::Deserialize;

/// A test that plays scenes on several threads may panic on each, and the first says most.
const PANICS_SHOWN: usize = 3;
const LINES_OF_A_PANIC: usize = 4;
/// A test often gives up waiting only because a process of its own has ended with an error.
const ERRORS_SHOWN: usize = 3;
const LINE_CHARACTERS_MAX: usize = 500;

#[derive(Deserialize)]
struct Report {
    #[serde(default)]
    testsuite: Vec<Suite>,
}

#[derive(Deserialize)]
struct Suite {
    #[serde(default)]
    testcase: Vec<Case>,
}

#[derive(Deserialize)]
struct Case {
    #[serde(rename = "@name")]
    name: String,
    #[serde(rename = "@time", default)]
    seconds: f64,
    #[serde(alias = "error")]
    failure: Option<Failure>,
    #[serde(rename = "system-err", default)]
    stderr: String,
}

#[derive(Deserialize)]
struct Failure {
    #[serde(rename = "@type", default)]
    kind: String,
}

/// A few lines for each test that has failed, from nextest's report in JUnit's format.
pub fn describe(report: &str) -> Result<String> {
    let mut text = String::new();
    for case in quick_xml::de::from_str::<Report>(report)?.testsuite.into_iter().flat_map(|it| it.testcase) {
        let Case { name, seconds, failure: Some(Failure { kind }), stderr } = case else { continue };
        writeln!(text, "--- {name}: {kind} after {seconds:.0} s")?;
        let lines = Vec::from_iter(stderr.lines());
        let panics = (0..lines.len()).filter(|&at| lines[at].contains(" panicked at ")).take(PANICS_SHOWN);
        let messages = panics.flat_map(|at| {
            let is_message =
                |line: &&&str| !["note: ", "--- ", "stack backtrace"].iter().any(|it| line.starts_with(it));
            lines[at..].iter().take(LINES_OF_A_PANIC).take_while(is_message)
        });
        let errors = lines.iter().filter(|line| line.starts_with("error: ") || line.contains(" ERROR "));
        for line in messages.chain(errors.take(ERRORS_SHOWN)) {
            writeln!(text, "    {line:.LINE_CHARACTERS_MAX$}")?;
        }
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_failure_is_told_by_its_panic_and_the_errors_of_its_processes() {
        let report = r#"<?xml version="1.0" encoding="UTF-8"?>
<testsuites name="nextest-run"><testsuite name="api">
<testcase name="passes" time="1.0"></testcase>
<testcase name="feeds::fails" time="205.2"><failure type="test failure">x</failure><system-out>running</system-out>
<system-err>chatter
thread &apos;feeds::fails&apos; panicked at feeds.rs:1:2:
gave up waiting for &lt;a feed&gt;
note: run with `RUST_BACKTRACE=1`
--- process 7
error: no such topic
</system-err></testcase></testsuite></testsuites>"#;
        let expected = "--- feeds::fails: test failure after 205 s\n    thread 'feeds::fails' panicked at feeds.rs:1:2:\n    \
                        gave up waiting for <a feed>\n    error: no such topic\n";
        assert_eq!(super::describe(report).unwrap(), expected);
    }
}
