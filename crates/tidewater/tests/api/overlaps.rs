//! Files that share rows: each is found, and counts again or is left out only at the user's word.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock, mpsc};

use fastrand::Rng;
use tidewater_model::IndexRun;

use super::imports::{import, import_command, relay, write_calls};
use super::*;

pub const OPTIONS: [&str; 6] = ["--workers", "1", "--placement", "hash", "--programs", "cdlp:1"];

#[track_caller]
pub fn assert_imported(cluster: &Cluster, arguments: &[&str]) -> String {
    let (code, said) = import(cluster, arguments);
    assert_eq!(code, 0, "{arguments:?}: {said}");
    said
}

#[track_caller]
pub fn assert_refused(cluster: &Cluster, arguments: &[&str], why: &str) {
    let (code, said) = import(cluster, arguments);
    assert!(code == 1 && said.contains("nothing was imported") && said.contains(why), "{arguments:?}: {said}");
}

/// A file of calls among a few subscribers, so that it may be long and the graph stay small.
pub fn write_busy(cluster: &Cluster, name: &str, times: impl Iterator<Item = u64>) {
    let lines = String::from_iter(times.map(|time| format!("{},{},1,{time}\n", time % 7, 10 + time % 5)));
    fs::write(cluster.dir().join(name), format!("src,dst,weight,time\n{lines}")).unwrap();
}

pub async fn total_weight(cluster: &Cluster) -> u64 {
    edges(cluster).await.iter().map(|edge| edge[2]).sum()
}

/// How often each call of [`write_calls`] counts.
async fn counts(cluster: &Cluster) -> BTreeMap<u64, u64> {
    edges(cluster).await.iter().map(|edge| (edge[0] / 10, edge[2])).collect()
}

fn once_each(calls: impl Iterator<Item = u64>) -> BTreeMap<u64, u64> {
    calls.map(|call| (call, 1)).collect()
}

#[tokio::test]
async fn rows_from_the_middle_of_a_file_are_refused_however_few_or_scattered_even_after_a_restore() {
    let old = start(&OPTIONS).await;
    let write_tuesday = |shared: &[u64]| {
        write_calls(&old, "tuesday", (1..101).chain(shared.iter().copied()).chain(10_000..20_000));
    };
    write_calls(&old, "monday", 101..10_000);
    write_tuesday(&[5_000]);
    assert_refused(&old, &["monday", "tuesday"], "tuesday: from line 102 on: 1 row is also in monday");
    assert_imported(&old, &["monday"]);
    for (shared, why) in [
        (vec![5_000], "1 row is also in monday"),
        (vec![5_000, 5_001, 5_002], "3 rows are also in monday"),
        (Vec::from_iter((5_000..5_060).step_by(2)), "30 rows are also in monday"),
    ] {
        write_tuesday(&shared);
        assert_refused(&old, &["tuesday"], why);
    }
    assert_eq!(counts(&old).await, once_each(101..10_000));

    run(&old, &["backup", "--out", "backup"]).unwrap();
    let new = start_restored(&old, "backup", &["--workers", "1"]).await;
    let tuesday = old.dir().join("tuesday").to_str().unwrap().to_owned();
    assert_refused(&new, &[&tuesday], "30 rows are also in monday");
    let said = assert_imported(&new, &[&tuesday, "--same-calls"]);
    assert!(said.contains("Imported 10,100 rows") && said.contains("30 rows were left out"), "{said}");
    assert_imported(&new, &[&tuesday]);
    assert_eq!(counts(&new).await, once_each(1..20_000));
}

/// Files over so few calls that they repeat and share many, against a model of the rule.
#[tokio::test]
async fn equal_rows_are_counted_as_a_multiset_whichever_way_files_come_and_grow() {
    let cluster = start(&OPTIONS).await;
    let mut rng = Rng::with_seed(1);
    let mut model = BTreeMap::<u64, u64>::new();
    let mut files = Vec::<Vec<u64>>::new();
    let mut outcomes = BTreeMap::<_, u32>::new();
    for step in 0..60 {
        let option = [None, None, Some("--same-calls"), Some("--same-calls"), Some("--anyway")][rng.usize(..5)];
        let mut next_model = model.clone();
        let mut next_files = files.clone();
        let mut names = Vec::new();
        let mut shared = 0;
        for _ in 0..rng.usize(1..=2) {
            let mut number = next_files.len().saturating_sub(rng.usize(..4));
            if number == next_files.len() || names.contains(&format!("calls-{number}")) {
                number = next_files.len();
                // No other file begins with this row.
                next_files.push(vec![1_000 + 2 * step + names.len() as u64]);
                next_model.insert(next_files[number][0], 1);
            }
            let file = &mut next_files[number];
            for _ in 0..rng.usize(1..4) {
                let call = 1 + step / 2 + rng.u64(..6);
                file.push(call);
                let count = next_model.entry(call).or_default();
                let is_shared = file.iter().filter(|&&other| other == call).count() as u64 <= *count;
                shared += u64::from(is_shared);
                *count += u64::from(!is_shared || option == Some("--anyway"));
            }
            names.push(format!("calls-{number}"));
            write_calls(&cluster, &names[names.len() - 1], file.iter().copied());
        }
        let arguments = Vec::from_iter(names.iter().map(String::as_str).chain(option));
        if shared > 0 && option.is_none() {
            assert_refused(&cluster, &arguments, "would count twice");
        } else {
            assert_imported(&cluster, &arguments);
            model = next_model;
            files = next_files;
        }
        assert_eq!(counts(&cluster).await, model, "step {step}: {arguments:?}");
        *outcomes.entry((option, shared > 0)).or_default() += 1;
    }
    let wanted = [(None, false), (None, true), (Some("--same-calls"), true), (Some("--anyway"), true)];
    assert!(wanted.iter().all(|outcome| outcomes[outcome] >= 5), "{outcomes:?}");
}

#[tokio::test]
async fn a_copy_that_is_edited_or_read_with_other_options_is_refused() {
    let cluster = start(&OPTIONS).await;
    write_calls(&cluster, "monday", 1..5_000);
    assert_imported(&cluster, &["monday"]);
    let rewritten = fs::read_to_string(cluster.dir().join("monday")).unwrap().replace(",1,", ", 3,");
    fs::write(cluster.dir().join("rewritten"), &rewritten).unwrap();
    assert_refused(&cluster, &["rewritten", "--same-calls"], "with other fields or weights");
    write_calls(&cluster, "reversed", (1..5_000).rev());
    assert_refused(&cluster, &["reversed"], "4,999 rows are also in monday");
    assert_imported(&cluster, &["reversed", "--same-calls", "--bulk"]);
    write_calls(&cluster, "edited", (1_000..6_000).rev());
    for options in [&["--src", "dst", "--dst", "src"][..], &["--time", "dst", "--same-calls"]] {
        for file in ["monday", "edited"] {
            assert_refused(&cluster, &[&[file], options].concat(), "It was read with other options");
        }
    }
    assert_eq!(counts(&cluster).await, once_each(1..5_000));
}

#[tokio::test]
async fn a_record_with_an_id_counts_once_and_equal_calls_with_other_ids_need_no_question() {
    let cluster = start(&OPTIONS).await;
    let write =
        |name: &str, rows: &str| fs::write(cluster.dir().join(name), format!("ref,cell,src,dst,time\n{rows}")).unwrap();
    write("monday", "1,a,1,2,10\nx-2,b,1,2,10\n1,c,1,2,10\n");
    assert!(assert_imported(&cluster, &["monday", "--id", "ref", "--same-calls"]).contains("1 rows were left out"));
    // The same calls under other ids are not the same file.
    write("tuesday", "3,a,1,2,10\n4,b,1,2,10\n5,c,1,2,10\n");
    write("wednesday", "x-2,a,1,2,99999\n5,a,7,8,10\n6,a,3,4,20\n");
    assert_refused(&cluster, &["tuesday", "wednesday", "--id", "ref"], "1 row has the id of another call in tuesday");
    let (code, said) = import(&cluster, &["tuesday", "wednesday", "--id", "ref", "--rejects", "corrections"]);
    assert!(code == 3 && said.contains("2 bad rows"), "{said}");
    write("wednesday", "x-2,a,1,2,99999\n5,a,7,8,10\n6,a,3,4,20\n6,a,3,4,21\n7,a,3,4,20\n");
    assert_eq!(import(&cluster, &["wednesday", "--id", "ref", "--anyway", "--rejects", "more"]).0, 3);
    write("another", "x-2,a,7,8,99999\n");
    assert_refused(&cluster, &["another", "--id", "ref", "--same-calls"], "the id of another call in monday");
    assert_eq!(edges(&cluster).await, [[1, 2, 5, 0], [3, 4, 2, 0]]);

    // Where either file has no ids, only the calls can be compared.
    assert_refused(&cluster, &["monday"], "3 rows are also in");
    assert_refused(&cluster, &["monday", "--id", "cell"], "It was read with other options");
    write("thursday", "8,a,5,6,30\n");
    assert_imported(&cluster, &["thursday"]);
    assert_refused(&cluster, &["thursday", "--id", "ref"], "1 row is also in thursday");
    assert_imported(&cluster, &["thursday", "--id", "ref", "--same-calls"]);
    write("friday", "9,b,7,8,31\n8,b,5,6,30\n");
    assert_imported(&cluster, &["friday", "--id", "ref", "--same-calls"]);
    assert_eq!(total_weight(&cluster).await, 9);
}

#[tokio::test]
async fn importers_that_race_with_overlapping_files_count_each_row_once() {
    let cluster = start(&OPTIONS).await;
    for (first, option) in [(1, ["--same-calls", "--bulk"]), (10_001, ["--same-calls", "--id=src"])] {
        let importers = Vec::from_iter((0..5).map(|number| {
            let name = format!("calls-{first}-{number}");
            write_calls(&cluster, &name, (first + 1_000 * number..).take(6_000));
            let mut command = import_command(&cluster.gateways().join(","), cluster.dir(), &[&name]);
            command.args(option).stdout(Stdio::null()).stderr(Stdio::piped());
            command
        }));
        for importer in Vec::from_iter(importers.into_iter().map(|mut command| command.spawn().unwrap())) {
            let output = importer.wait_with_output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
    }
    assert_eq!(counts(&cluster).await, once_each(1..20_001));
}

/// Returns once an importer has sent so many batches. Its others are held up on their way until the gate is set.
fn import_held_up(cluster: &Cluster, arguments: &[&str], batches_passed: u32) -> (Child, Arc<OnceLock<()>>) {
    let (held, is_held) = mpsc::channel();
    let gate = Arc::new(OnceLock::new());
    let opened = Arc::clone(&gate);
    let batches = AtomicU32::new(0);
    let url = relay(cluster, move |request| {
        if request.starts_with(b"POST /v1/updates") && batches.fetch_add(1, Ordering::SeqCst) >= batches_passed {
            held.send(()).ok();
            opened.wait();
        }
    });
    let importer = import_command(&url, cluster.dir(), arguments).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
    is_held.recv_timeout(PATIENCE).expect("the importer sends that batch");
    (importer.unwrap(), gate)
}

#[tokio::test]
async fn an_import_that_was_killed_while_it_left_rows_out_leaves_them_out_when_it_is_run_again() {
    let cluster = start(&OPTIONS).await;
    let end = 2 * BATCH_UPDATES_MAX as u64;
    write_calls(&cluster, "monday", (1..end).step_by(2));
    write_calls(&cluster, "tuesday", 1..end);
    assert_imported(&cluster, &["monday"]);
    let (mut importer, _gate) = import_held_up(&cluster, &["tuesday", "--same-calls"], 1);
    importer.kill().unwrap();
    importer.wait().unwrap();
    assert!(assert_imported(&cluster, &["tuesday", "--same-calls"]).contains("Imported 4,999 rows"));
    // Rows whose ids had been closed could not be sent again if a skip lost them.
    let (_, sources) = cluster.client().sources_as_of(None, 0).await.unwrap();
    assert!(sources.iter().all(|source| source.highest < Some(end)), "{sources:?}");
    assert_eq!(counts(&cluster).await, once_each(1..end));
}

#[tokio::test]
async fn a_silent_importer_loses_its_turn_and_its_late_rows_have_no_effect() {
    let cluster = start(&OPTIONS).await;
    let batch = BATCH_UPDATES_MAX as u64;
    write_calls(&cluster, "monday", 1..=2 * batch + 10);
    let (monday, gate) = import_held_up(&cluster, &["monday"], 1);

    write_calls(&cluster, "applied", batch..=batch + 1);
    assert_refused(&cluster, &["applied"], "1 row is also in monday");
    write_calls(&cluster, "tuesday", batch + 1..=batch + 5);
    assert!(assert_imported(&cluster, &["tuesday"]).contains("Waiting for another import"));
    gate.set(()).unwrap();
    let output = monday.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains("5 rows are also in tuesday"), "{said}");
    assert_eq!(counts(&cluster).await, once_each(1..=batch + 5));
    assert_imported(&cluster, &["monday", "--same-calls"]);
    assert_eq!(counts(&cluster).await, once_each(1..=2 * batch + 10));
}

#[tokio::test]
async fn a_file_that_grows_into_a_second_run_is_known_throughout() {
    let cluster = start(&OPTIONS).await;
    let seam = IndexRun::ROWS;
    write_busy(&cluster, "monday", 0..100);
    assert_imported(&cluster, &["monday"]);
    write_busy(&cluster, "monday", 0..seam + 100);
    assert_imported(&cluster, &["monday", "--bulk"]);
    write_busy(&cluster, "tuesday", [50, 100, seam / 2, seam - 1, seam, seam + 99, seam + 100].into_iter());
    assert!(assert_imported(&cluster, &["tuesday", "--same-calls"]).contains("6 rows were left out"));
    assert_eq!(total_weight(&cluster).await, seam + 101);
}
