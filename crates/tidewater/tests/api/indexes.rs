//! The indexes of imported files, by which any stretch of a file is known again, however large or old that is.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Instant;

use tidewater_client::{Error, ImportedFiles};
use tidewater_gateway::Role;
use tidewater_model::{FileIndex, FileSamples, FileVersion, IndexSegment, KnownFile};

use super::admission::Site;
use super::imports::{import, import_command, write_calls};
use super::*;

const OPTIONS: [&str; 6] = ["--workers", "1", "--placement", "hash", "--programs", "cdlp:1"];

#[track_caller]
fn assert_imported(cluster: &Cluster, arguments: &[&str]) {
    let (code, said) = import(cluster, arguments);
    assert_eq!(code, 0, "{arguments:?}: {said}");
}

#[track_caller]
fn assert_refused(cluster: &Cluster, arguments: &[&str], why: &str) {
    let (code, said) = import(cluster, arguments);
    assert!(code == 1 && said.contains("nothing was imported") && said.contains(why), "{arguments:?}: {said}");
}

fn segments(cluster: &Cluster) -> Vec<PathBuf> {
    super::restore::files(&cluster.dir().join("data/store/indexes"))
}

/// A file of calls among a few subscribers, so that it may be long and the graph stay small.
fn write_busy(cluster: &Cluster, name: &str, times: impl Iterator<Item = u64>) {
    let lines = String::from_iter(times.map(|time| format!("{},{},1,{time}\n", time % 7, 10 + time % 5)));
    fs::write(cluster.dir().join(name), format!("src,dst,weight,time\n{lines}")).unwrap();
}

/// Begins as an importer does, and returns the one segment that is then to be stored.
async fn note_file(client: &Client, source: &Source) -> IndexSegment {
    let (version, index) = (FileVersion { rows: 2, hash: [3, 4] }, FileIndex { earliest: 1, latest: 2, line: 0 });
    let file = KnownFile { name: "calls".into(), versions: vec![version], samples: None, index: Some(index) };
    client.note_files(&ImportedFiles { based_on: u64::MAX, files: [(source.clone(), file)].into() }).await.unwrap();
    IndexSegment { version, number: 0, samples: Some(FileSamples::default()), rows: vec![[0; 4]; 2] }
}

#[tokio::test]
async fn four_rows_from_anywhere_in_a_large_file_are_refused_even_after_a_restore() {
    let old = start(&OPTIONS).await;
    let [monday, tuesday] = ["monday", "tuesday"].map(|name| old.dir().join(name).to_str().unwrap().to_owned());
    let write_tuesday = |shared| write_busy(&old, "tuesday", (300_000..300_100).chain(shared).chain(300_100..300_900));
    let seam = IndexSegment::ROWS as u64;
    write_busy(&old, "monday", 0..seam + 1_000);
    write_tuesday(5_001..5_005);
    assert_refused(
        &old,
        &["monday", "tuesday"],
        "tuesday: line 105: this row and those just before it are also in monday",
    );
    assert_imported(&old, &["monday"]);
    for first in [5_001, seam - 2, seam + 500] {
        write_tuesday(first..first + 4);
        assert_refused(&old, &["tuesday"], "tuesday: line 105: this row and those just before it are also in monday");
    }

    run(&old, &["backup", "--out", "backup"]).unwrap();
    let new = start(&["--workers", "1", "--restore", old.dir().join("backup").to_str().unwrap()]).await;
    assert_refused(&new, &[&tuesday], "just before it are also in monday");
    write_tuesday(5_001..5_004);
    assert_imported(&new, &[&monday, &tuesday]);
    assert_eq!(edges(&new).await.iter().map(|edge| edge[2]).sum::<u64>(), seam + 1_903);
}

#[tokio::test]
async fn exports_whose_times_overlap_a_little_are_refused_however_they_are_sorted() {
    let cluster = start(&OPTIONS).await;
    let write = |name, times: std::ops::Range<u64>| {
        let mut times = Vec::from_iter(times);
        fastrand::Rng::with_seed(times[0]).shuffle(&mut times);
        write_busy(&cluster, name, times.into_iter());
    };
    write("monday", 10_000..20_000);
    write("tuesday", 19_980..30_000);
    write("sunday", 0..10_020);
    assert_refused(&cluster, &["monday", "tuesday"], "overlap in time");
    assert_imported(&cluster, &["monday"]);
    assert_refused(&cluster, &["tuesday"], "earliest calls are also in monday");
    assert_refused(&cluster, &["sunday"], "latest calls are also in monday");
    write("tuesday", 20_000..30_000);
    assert_imported(&cluster, &["tuesday"]);
}

#[tokio::test]
async fn only_the_new_rows_of_a_file_that_grows_are_compared_and_all_of_them_are_known_afterwards() {
    let cluster = start(&OPTIONS).await;
    let tuesday = || (30_000..30_100).chain(5_001..5_005).chain(30_100..40_000);
    write_busy(&cluster, "monday", 0..20_000);
    write_busy(&cluster, "tuesday", tuesday());
    assert_imported(&cluster, &["monday", "tuesday", "--anyway"]);
    // That did not wait for a slow store.
    assert_imported(&cluster, &["monday", "tuesday"]);
    write_busy(&cluster, "tuesday", tuesday().chain(40_000..40_100).chain(7_001..7_005).chain(40_100..50_000));
    assert_refused(&cluster, &["tuesday"], "also in monday");
    write_busy(&cluster, "tuesday", tuesday().chain(40_000..50_000));
    assert_imported(&cluster, &["tuesday"]);
    for first in [35_001, 45_001] {
        write_busy(&cluster, "wednesday", (60_000..60_100).chain(first..first + 4).chain(60_100..61_000));
        assert_refused(&cluster, &["wednesday"], "also in tuesday");
    }
    assert_eq!(segments(&cluster).len(), 2);
}

#[tokio::test]
async fn a_file_whose_samples_the_leader_has_forgotten_is_known_as_well_as_any() {
    let cluster = start(&OPTIONS).await;
    write_calls(&cluster, "monday", 1..5_000);
    assert_imported(&cluster, &["monday"]);
    let client = cluster.client();
    for record in 0..KnownFile::SAMPLED_MAX.div_ceil(KnownFile::PER_RECORD_MAX) {
        let versions = vec![FileVersion { rows: 1, hash: [0; 2] }];
        let file = KnownFile { name: "later".into(), versions, samples: None, index: None };
        let files =
            (0..KnownFile::PER_RECORD_MAX).map(|it| (Source::new(format!("{record}.{it}")).unwrap(), file.clone()));
        client.note_files(&ImportedFiles { based_on: u64::MAX, files: files.collect() }).await.unwrap();
    }
    assert_eq!(client.sources(Source::new("import:").ok(), 0).await.unwrap()[0].file.as_ref().unwrap().samples, None);

    write_calls(&cluster, "stretch", (9_000..9_100).chain(2_001..2_005).chain(9_100..9_900));
    assert_refused(&cluster, &["stretch"], "just before it are also in monday");
    write_calls(&cluster, "reversed", (1..5_000).rev());
    assert_refused(&cluster, &["reversed"], "many others are also in monday");
    assert_refused(
        &cluster,
        &["monday", "--time", "src", "--src", "dst", "--dst", "src"],
        "many others are also in monday",
    );
}

#[tokio::test]
async fn an_index_that_is_lost_damaged_or_stale_keeps_out_only_files_of_its_times_and_is_mended_by_importing_again() {
    let cluster = start(&OPTIONS).await;
    write_calls(&cluster, "monday", 1..100);
    assert_imported(&cluster, &["monday"]);
    let [segment] = &segments(&cluster)[..] else { panic!("a small file has one segment") };
    let stale = fs::read(segment).unwrap();
    write_calls(&cluster, "monday", 1..200);
    assert_imported(&cluster, &["monday"]);
    let mut damaged = fs::read(segment).unwrap();
    damaged[100] ^= 1;
    let write_sound = |name, src| fs::write(cluster.dir().join(name), format!("src,dst,time\n{src},1,50\n")).unwrap();

    for (src, (object, why)) in (2..).zip([
        (Some(stale), "of its latest version"),
        (Some(damaged), "is damaged"),
        (None, "is not in the store"),
    ]) {
        object.map_or_else(|| fs::remove_file(segment), |object| fs::write(segment, object)).unwrap();
        write_sound("sound", src);
        assert_refused(&cluster, &["sound"], why);
        write_calls(&cluster, "later", 1_000 * src..1_000 * src + 10);
        assert_imported(&cluster, &["later"]);
        write_sound("vouched", src + 100);
        assert_imported(&cluster, &["vouched", "--anyway"]);
        assert_imported(&cluster, &["sound", "monday"]);
    }
    assert!(edges(&cluster).await.iter().all(|edge| edge[2] == 1));
}

#[tokio::test]
async fn two_growing_files_that_have_both_lost_their_index_go_in_as_the_refusal_says() {
    let cluster = start(&OPTIONS).await;
    let grow = |end| {
        write_calls(&cluster, "north", (2..end).step_by(2));
        write_calls(&cluster, "south", (1..end).step_by(2));
    };
    grow(200);
    assert_imported(&cluster, &["north", "south"]);
    segments(&cluster).into_iter().try_for_each(fs::remove_file).unwrap();
    grow(400);
    for file in ["north", "south"] {
        assert_refused(&cluster, &[file], "Give that file to this command too");
    }
    assert_imported(&cluster, &["north", "south"]);
    assert_eq!(segments(&cluster).len(), 2);
}

#[tokio::test]
async fn the_index_of_a_file_is_not_needed_once_all_its_calls_have_left_the_window() {
    let cluster = start(&[&OPTIONS[..], &["--window", "700s"]].concat()).await;
    write_calls(&cluster, "monday", 1..101);
    assert_imported(&cluster, &["monday"]);
    segments(&cluster).into_iter().try_for_each(fs::remove_file).unwrap();
    fs::write(cluster.dir().join("late"), "src,dst,time\n1,2,50\n3,4,899\n").unwrap();
    let advance = async |time: u32| {
        apply(&cluster, &format!("clock.{time}"), &[insert(5, 6, 1, time)]).await;
        let end = cluster.client().log_end().await.unwrap().position;
        for client in cluster.client().for_each_gateway() {
            client.status(Wanted::including(end)).await.unwrap();
        }
    };
    // A call may count for up to a seventh longer than the window.
    advance(899).await;
    assert_refused(&cluster, &["late"], "is not in the store");
    advance(900).await;
    assert_imported(&cluster, &["late"]);
}

#[tokio::test]
async fn a_token_with_no_room_for_an_answer_has_no_segment_fetched() {
    const SHARE_BYTES: u64 = 64 << 20;
    let site = Site::start(&OPTIONS).await;
    let (owner, source) = (site.client(Role::Writer), Source::new("file").unwrap());
    owner.store_index(&source, &note_file(&owner, &source).await).await.unwrap();
    // One unread answer then takes the whole share.
    fs::File::create(&segments(&site.cluster)[0]).unwrap().set_len(SHARE_BYTES).unwrap();
    let ask = |number| {
        let mut stream = TcpStream::connect(site.cluster.gateways()[0].trim_start_matches("http://")).unwrap();
        let (name, token) = (IndexSegment::name(&source, number), site.token(Role::Writer));
        let request = format!("GET /v1/imports/indexes?name={name} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        stream.write_all(request.as_bytes()).unwrap();
        let mut status = String::new();
        BufReader::new(&stream).read_line(&mut status).ok();
        (stream, status)
    };
    let began = Instant::now();
    loop {
        // The second is missing, which only the store could say. An answer is not held for ever, hence the loop.
        let [(_unread, _), (_, status)] = [0, 1].map(ask);
        if status.contains("429") {
            break;
        }
        assert!(began.elapsed() < PATIENCE, "{status}");
    }
}

#[tokio::test]
async fn rows_go_in_while_the_store_refuses_their_index_and_the_import_ends_once_it_has_that() {
    let cluster = start(&OPTIONS).await;
    let obstacle = cluster.dir().join("data/store/indexes");
    fs::write(&obstacle, "a file where the folder should be").unwrap();
    write_calls(&cluster, "monday", 1..101);
    let mut command = import_command(&cluster.gateways().join(","), cluster.dir(), &["monday"]);
    let mut importer = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(importer.stderr.take().unwrap()).lines().map(Result::unwrap);
    let is_waiting = said.any(|line| line.contains("Waiting for the store"));
    let rows = edges(&cluster).await.len();
    write_calls(&cluster, "tuesday", 201..301);
    let (code, vouched) = import(&cluster, &["tuesday", "--anyway"]);
    fs::remove_file(obstacle).unwrap();
    assert!(importer.wait().unwrap().success() && is_waiting);
    assert!(code == 0 && vouched.contains("needs --anyway"), "{vouched}");
    assert_eq!((rows, segments(&cluster).len()), (100, 1));
}

#[tokio::test]
async fn an_importer_waits_for_the_index_that_another_has_yet_to_store() {
    let cluster = start(&OPTIONS).await;
    let (rival, source) = (cluster.client(), Source::new("import:rival").unwrap());
    let segment = note_file(&rival, &source).await;
    write_calls(&cluster, "monday", 1..101);
    let mut command = import_command(&cluster.gateways().join(","), cluster.dir(), &["monday"]);
    let mut importer = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(importer.stderr.take().unwrap()).lines().map(Result::unwrap);
    let is_waiting = said.any(|line| line.contains("Waiting for another import"));
    rival.store_index(&source, &segment).await.unwrap();
    assert!(importer.wait().unwrap().success() && is_waiting);
}

#[tokio::test]
async fn the_store_takes_only_the_segments_that_a_record_names_and_only_from_its_owner() {
    let site = Site::start(&OPTIONS).await;
    let (owner, source) = (site.client(Role::Writer), Source::new("file").unwrap());
    let segment = note_file(&owner, &Source::new("file.other").unwrap()).await;
    let status = async |client: &Client, segment: &IndexSegment| match client.store_index(&source, segment).await {
        Err(Error::Refused(problem)) => problem.status,
        outcome => outcome.map(|()| 200).unwrap(),
    };
    assert_eq!(status(&owner, &segment).await, 409);
    note_file(&owner, &source).await;
    assert_eq!(status(&site.client(Role::Admin), &segment).await, 403);
    assert_eq!(status(&owner, &IndexSegment { rows: vec![[0; 4]; 3], ..segment.clone() }).await, 409);
    assert_eq!(status(&owner, &IndexSegment { number: 1, samples: None, ..segment.clone() }).await, 409);
    assert!(segments(&site.cluster).is_empty());
    assert_eq!(status(&owner, &segment).await, 200);
    assert_eq!(owner.index_segment(&IndexSegment::name(&source, 0)).await.unwrap(), segment.encode());
}
