//! Which rows an import sends, against a stand-in for the cluster's memory. The API's tests use a real cluster.

use std::collections::BTreeMap;
use std::fmt::Write;

use clap::Parser;
use tempfile::TempDir;
use tidewater_client::SourceStatus;
use tidewater_model::{BATCH_UPDATES_MAX, Edge, FileVersion};

use super::sample::hashes_of;
use super::send::read_part;
use super::*;

const HEADER: &str = "src,dst,weight,time\n";

#[derive(Parser)]
struct Options {
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    fields: Fields,
}

/// The files that a cluster knows, and how many rows of each it has.
#[derive(Clone, Default)]
struct Memory(BTreeMap<Source, (KnownFile, u64)>);

impl Memory {
    fn known(&self) -> KnownFiles {
        let status = |(source, (file, applied)): (Source, _)| SourceStatus {
            source,
            owner: None,
            lowest_open: Some(applied),
            highest: None,
            gaps: 0,
            repeats: 0,
            file: Some(file),
        };
        KnownFiles::of(self.0.clone().into_iter().map(status).collect())
    }

    /// How many rows an import of these files sends.
    fn import(&mut self, texts: &[&str], options: &str) -> Result<u64, String> {
        let (_folder, paths) = write(texts);
        let Options { anyway, fields } = Options::parse_from(["import"].into_iter().chain(options.split_whitespace()));
        let known = self.known();
        let plan = check(paths, &rules(fields), &known).and_then(|files| known.plan(&files, anyway));
        let (parts, changes) = plan.map_err(|error| format!("{error:#}"))?;
        for (source, file) in changes {
            assert!(file.is_well_formed());
            let applied = self.0.get(&source).map_or(0, |(_, applied)| *applied);
            self.0.insert(source, (file, applied));
        }
        parts.iter().for_each(|part| self.0.get_mut(&part.source).unwrap().1 = part.rows.end);
        Ok(parts.iter().map(|part| part.rows.end - part.rows.start).sum())
    }
}

fn rules(fields: Fields) -> Rules {
    Rules { fields, time_max: None, is_finished: false, keeps_rejects: false }
}

fn write(texts: &[&str]) -> (TempDir, Vec<PathBuf>) {
    let folder = TempDir::new().unwrap();
    let paths = Vec::from_iter((0..texts.len()).map(|number| folder.path().join(format!("calls-{number}"))));
    paths.iter().zip(texts).for_each(|(path, text)| std::fs::write(path, text).unwrap());
    (folder, paths)
}

fn checked(text: &str) -> (TempDir, CheckedFile) {
    let (folder, paths) = write(&[text]);
    (folder, check(paths, &rules(Options::parse_from(["import"]).fields), &KnownFiles::default()).unwrap().remove(0))
}

/// A file with one call for each of these numbers.
fn calls(numbers: impl IntoIterator<Item = u64>) -> String {
    numbers.into_iter().fold(HEADER.into(), |mut text, number| {
        writeln!(text, "{number},{},2,{number}", number + 1).unwrap();
        text
    })
}

fn after(text: &str) -> Memory {
    let mut memory = Memory::default();
    memory.import(&[text], "").unwrap();
    memory
}

#[test]
fn a_file_that_grows_adds_its_new_rows_and_is_remembered_in_bounded_space() {
    let mut memory = Memory::default();
    for rows in 1..30 {
        assert_eq!(memory.import(&[&calls(0..rows * 10)], ""), Ok(10));
    }
    assert_eq!([10, 280, 290].map(|rows| memory.import(&[&calls(0..rows)], "")), [Ok(0), Ok(0), Ok(0)]);
    assert_eq!(memory.import(&[&calls(0..300), &calls(0..300), &calls(0..310)], ""), Ok(20));
    assert_eq!(memory.0.len(), 1);
    let branch = calls((0..10).chain(1_000..9_000));
    assert!(memory.import(&[&branch], "").unwrap_err().contains("its first 10 rows are those of calls-2"));
}

#[test]
fn a_file_that_shares_many_rows_in_any_other_way_is_refused_unless_that_is_overridden() {
    let original = calls(0..5_000);
    let first_day = calls(9_000..9_100);
    for (what, text, options) in [
        ("first row mended", calls([7_777].into_iter().chain(1..5_000)), ""),
        ("last row mended", calls((0..4_999).chain([7_777])), ""),
        ("edited, and ten times as long", calls((1..4_999).chain(10_000..60_000)), ""),
        ("newest first, with new rows", calls((0..5_100).rev()), ""),
        ("its oldest day gone", calls(700..5_700), ""),
        ("an export that overlaps the last by a little", calls(4_930..9_000), ""),
        ("its head", calls(0..70), ""),
        ("one day of a month", calls(2_000..2_166), ""),
        ("every fifth row", calls((1..5_000).step_by(5)), ""),
        ("appended to another file", calls((9_000..9_100).chain(0..5_000)), ""),
        ("written otherwise, with other weights", original.replace(",2,", ", 3,"), ""),
        ("without weights", original.clone(), "--ignore-weights"),
        ("mapped otherwise", original.clone(), "--src dst --dst src"),
    ] {
        let mut memory = after(&first_day);
        if options.is_empty() {
            assert!(memory.import(&[&original, &text], "").unwrap_err().contains("calls-1: line "), "{what}");
        }
        assert_eq!(memory.import(&[&original], ""), Ok(5_000));
        let error = memory.import(&[&text], options).expect_err(what);
        assert!(error.contains("calls-0: line ") && error.contains("(5,000 rows)"), "{what}: {error}");
        assert!(memory.import(&[&text], &format!("{options} --anyway")).unwrap() > 0, "{what}");
        assert_eq!(memory.import(&[&text], options), Ok(0), "{what}");
    }
}

#[test]
fn exports_that_overlap_where_they_meet_are_refused_however_few_rows_they_share() {
    let (known, day) = (calls(1_000..2_000), calls(9_000..9_100));
    let memory = after(&known);
    for shared in 1..=64 {
        let (later, earlier) = (calls(2_000 - shared..3_000), calls(0..1_000 + shared));
        // Calls of the same second may come in another order.
        let reordered = calls((2_000 - shared..2_000).rev().chain(2_000..3_000));
        for text in [&later, &earlier, &reordered] {
            assert!(memory.clone().import(&[text], "").unwrap_err().contains("count twice"), "{shared}");
        }
        assert!(Memory::default().import(&[&later, &known], "").is_err(), "{shared}");
        let mut memory = memory.clone();
        assert_eq!(memory.import(&[&day], ""), Ok(100));
        assert!(memory.import(&[&calls((9_000..9_100).chain(2_000 - shared..3_000))], "").is_err(), "{shared}");
    }
    let overlapping = calls(1_999..3_000);
    assert_eq!(memory.clone().import(&[&overlapping], "--anyway"), Ok(1_001));
    assert_eq!(memory.clone().import(&[&calls(0..1_000), &calls(2_000..3_000)], ""), Ok(2_000));
}

#[test]
fn a_new_file_goes_in_even_if_a_few_rows_are_equal() {
    let memory = after(&calls(0..5_000));
    let scattered = calls((10..5_000).step_by(25).chain(5_000..10_000));
    let near_the_ends = calls((0..20).step_by(2).chain((4_979..4_999).step_by(2)).chain(5_000..10_000));
    let three_together = calls((2_000..2_100).filter(|number| number % 4 > 0).chain(5_000..10_000));
    for text in [calls(5_000..10_000), near_the_ends, three_together, scattered, calls([1])] {
        assert_eq!(memory.clone().import(&[&text], ""), Ok(text.lines().count() as u64 - 1));
    }
}

#[test]
fn consecutive_rows_from_anywhere_in_a_known_file_are_refused_wherever_they_come_again() {
    for (rows, shared) in [(1_000, 4), (10_000, 19), (20_000, 20_000 / 500 + 4)] {
        let known = calls(0..rows);
        let memory = after(&known);
        let with = |first| calls((50_000..50_200).chain(first..first + shared).chain(60_000..63_000));
        for first in (rows / 2..).take(shared as usize + 1).chain([0, rows - shared]) {
            assert!(memory.clone().import(&[&with(first)], "").unwrap_err().contains("count twice"), "{first}");
        }
        let text = with(rows / 3);
        assert!(memory.clone().import(&[&text], "").unwrap_err().contains("in the same order"));
        assert!(Memory::default().import(&[&known, &text], "").unwrap_err().contains("in the same order"));
        let mut memory = memory.clone();
        assert_eq!(memory.import(&[&text], "--anyway"), Ok(3_200 + shared));
        let grown = format!("{text}1,1,1,1\n");
        assert_eq!(memory.import(&[&grown], ""), Ok(1));
    }
}

#[test]
fn consecutive_rows_that_two_sorted_files_may_share_by_chance_do_not_keep_one_out() {
    let file = |shared: &str, first: u64, time: u64| {
        let others = |first: u64| (first..first + 400).map(move |src| format!("{src},1,1,{time}\n"));
        String::from_iter(
            [HEADER.into()].into_iter().chain(others(first)).chain([shared.into()]).chain(others(first + 400)),
        )
    };
    for (what, shared, time) in [
        ("no times", "1,2,1,0\n3,4,1,0\n5,6,1,0\n7,8,1,0\n", 0),
        ("one caller's day", "1,2,1,0\n1,3,1,0\n1,4,1,0\n1,5,1,0\n", 86_400),
        ("two calls, each made twice", "1,2,1,0\n1,2,1,0\n1,2,1,7\n1,2,1,7\n", 86_400),
    ] {
        assert_eq!(after(&file(shared, 1_000, time)).import(&[&file(shared, 2_000, time)], ""), Ok(804), "{what}");
    }
}

#[test]
fn the_same_calls_are_the_same_file_in_any_format() {
    let mut memory = after(&format!("{HEADER}1,2,3,4\n"));
    assert_eq!(memory.import(&[r#"{"src": 1, "dst": "2", "weight": 3, "time": "1970-01-01T00:00:04Z"}"#], ""), Ok(0));
}

#[test]
fn a_call_from_the_future_is_refused_with_its_line_before_anything_is_sent() {
    let (_folder, paths) = write(&[&format!("{HEADER}1,2,1,100\n1,2,1,101\n")]);
    let Options { fields, .. } = Options::parse_from(["import"]);
    let outcome = check(paths, &Rules { time_max: Some(100), ..rules(fields) }, &KnownFiles::default());
    let error = format!("{:#}", outcome.err().unwrap());
    assert!(error.contains("line 3") && error.contains("too far ahead"), "{error}");
}

#[test]
fn a_file_whose_samples_are_forgotten_is_still_known_whole_or_grown() {
    let mut memory = after(&calls(0..100));
    memory.0.values_mut().for_each(|(file, _)| file.samples = None);
    assert_eq!([100, 150].map(|rows| memory.import(&[&calls(0..rows)], "")), [Ok(0), Ok(50)]);
}

#[test]
fn nothing_is_sent_from_a_batch_that_changed_after_the_check() {
    let text = format!("{HEADER}{}", "1,2,3,4\n".repeat(BATCH_UPDATES_MAX + 1));
    let shrunk = text.strip_suffix("1,2,3,4\n").unwrap();
    let whole = (true, BATCH_UPDATES_MAX + 1);
    let one_batch = (false, BATCH_UPDATES_MAX);
    for (changed, expected) in
        [(format!("{text}5,6,7,8\n"), whole), (format!("{shrunk}1,2,3,5\n"), one_batch), (shrunk.into(), one_batch)]
    {
        let (_folder, file) = checked(&text);
        let (parts, _) = KnownFiles::default().plan(std::slice::from_ref(&file), false).unwrap();
        std::fs::write(file.path(), changed).unwrap();
        let mut sent = Vec::<Edge>::new();
        let outcome = read_part(&file, &parts[0], BATCH_UPDATES_MAX, |block| {
            sent.extend(block.calls);
            Ok(())
        });
        assert_eq!((outcome.is_ok(), sent.len()), expected);
    }
}

/// A cluster would take a known file for a new one if any of these changed.
#[test]
fn a_file_keeps_its_hashes() {
    let known = checked(&calls(0..100)).1.describe();
    assert_eq!(
        known.versions,
        [FileVersion { rows: 100, hash: [5_851_571_409_829_869_540, 6_252_019_861_473_492_618] }]
    );
    assert_eq!(tidewater_model::hash::mix_all(known.runs().iter().copied()), 10_980_130_064_951_079_244);
    assert_eq!(tidewater_model::hash::mix_all(hashes_of(&known.samples.unwrap())), 13_164_817_537_434_076_902);
}
