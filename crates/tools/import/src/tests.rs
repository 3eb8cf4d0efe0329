//! How files are read and known again. Comparing their rows takes a cluster, and is among the API's tests.

use std::fmt::Write;

use clap::Parser;
use tempfile::TempDir;
use tidewater_command::fields::Fields;
use tidewater_model::{BATCH_UPDATES_MAX, FileVersion, KnownFile, Window};

use super::known::{Entry, Versions};
use super::*;

const HEADER: &str = "src,dst,weight,time\n";

#[derive(Parser)]
struct Reading {
    #[command(flatten)]
    fields: Fields,
}

fn rules() -> Rules {
    Rules::new(Reading::parse_from(["import"]).fields)
}

fn write(texts: &[&str]) -> (TempDir, Vec<PathBuf>) {
    let folder = TempDir::new().unwrap();
    let paths = Vec::from_iter((0..texts.len()).map(|number| folder.path().join(format!("calls-{number}"))));
    paths.iter().zip(texts).for_each(|(path, text)| std::fs::write(path, text).unwrap());
    (folder, paths)
}

fn checked(text: &str, known: &KnownFiles) -> (TempDir, CheckedFile) {
    let (folder, paths) = write(&[text]);
    (folder, check(paths, &rules(), known).unwrap().remove(0))
}

/// Notes a file as imported, and says how many of its rows its source did not have.
fn import(known: &mut KnownFiles, text: &str) -> u64 {
    let target = known.assign(&[checked(text, known).1], Versions::OfAnyPath).unwrap().remove(0);
    let new_rows = target.rows().saturating_sub(target.entry.claimed());
    let mut file = target.entry.file;
    file.claim.as_mut().unwrap().rows += new_rows;
    known.entries.insert(target.source, Entry { applied: file.rows(), file, has_gaps: false, lost_below: None });
    new_rows
}

/// A file with one call for each of these numbers.
fn calls(numbers: impl IntoIterator<Item = u64>) -> String {
    numbers.into_iter().fold(HEADER.into(), |mut text, number| {
        writeln!(text, "{number},{},2,{number}", number + 1).unwrap();
        text
    })
}

#[test]
fn a_file_that_grows_adds_its_new_rows_and_is_remembered_in_bounded_space() {
    let mut known = KnownFiles::default();
    for rows in 1..30 {
        assert_eq!(import(&mut known, &calls(0..rows * 10)), 10);
    }
    assert_eq!([10, 280, 290].map(|rows| import(&mut known, &calls(0..rows))), [0; 3]);
    assert_eq!(Vec::from_iter(known.files().map(|file| file.versions.len())), [KnownFile::VERSIONS_MAX]);
    // One that goes on otherwise is a new file, all of whose rows are compared.
    assert_eq!(import(&mut known, &calls((0..10).chain(1_000..9_000))), 8_010);
}

#[test]
fn the_same_calls_are_the_same_file_in_any_format() {
    let mut known = KnownFiles::default();
    import(&mut known, &format!("{HEADER}1,2,3,4\n"));
    assert_eq!(import(&mut known, r#"{"src": 1, "dst": "2", "weight": 3, "time": "1970-01-01T00:00:04Z"}"#), 0);
}

#[test]
fn a_call_from_the_future_is_refused_with_its_line_before_anything_is_sent() {
    let (_folder, paths) = write(&[&format!("{HEADER}1,2,1,100\n1,2,1,101\n")]);
    let bounds = Some(Bounds::at(Window::new(600), 100));
    let files = check(paths, &Rules { bounds, ..rules() }, &KnownFiles::default()).unwrap();
    let error = describe_early(&files, bounds).unwrap();
    assert!(error.contains("line 3") && error.contains("tidewater advance 1970-01-01T00:01:41Z"), "{error}");
}

#[test]
fn a_file_whose_samples_are_forgotten_is_still_known_whole_or_grown() {
    let mut known = KnownFiles::default();
    import(&mut known, &calls(0..100));
    known.entries.values_mut().for_each(|entry| entry.file.forget_samples());
    assert_eq!([100, 150].map(|rows| import(&mut known, &calls(0..rows))), [0, 50]);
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
        let (_folder, file) = checked(&text, &KnownFiles::default());
        std::fs::write(file.path(), changed).unwrap();
        let mut delivered = 0;
        let outcome = file.read_batches(|batch| {
            delivered += batch.len();
            Ok(())
        });
        assert_eq!((outcome.is_ok(), delivered), expected);
    }
}

/// A cluster would take a known file or row for a new one if any of these changed.
#[test]
fn a_file_keeps_its_hashes() {
    let (_folder, file) = checked(&calls(0..100), &KnownFiles::default());
    let version = FileVersion { rows: 100, hash: [5_851_571_409_829_869_540, 6_252_019_861_473_492_618] };
    assert_eq!(file.version(), Some(version));
    let hashes = file.lines().iter().flat_map(|line| [line.text, line.call.into()]);
    assert_eq!(tidewater_model::hash::mix_all(hashes), 3_711_064_305_856_836_116);
    let call = tidewater_model::Edge { src: 1, dst: 1, weight: 1, time: 1 };
    assert_eq!(released::key_of_tag(released::hash_of_call(call) as u32), 134_070_608);
}
