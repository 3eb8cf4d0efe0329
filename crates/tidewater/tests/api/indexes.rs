//! The indexes of imported files in the store: what is read of them, what happens without them, and when they go.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::mpsc;
use std::time::Instant;

use tidewater_client::{Error, ImportedFiles};
use tidewater_gateway::Role;
use tidewater_model::{FileIndex, FileVersion, IndexEntry, IndexNode, IndexRun, KnownFile, NodeRef, RowClaim};

use super::admission::Site;
use super::imports::{import_command, relay, write_calls};
use super::overlaps::{OPTIONS, assert_imported, assert_refused, total_weight, write_busy};
use super::*;

/// In the order of their times.
pub fn objects(cluster: &Cluster) -> Vec<PathBuf> {
    let mut paths = super::restore::files(&cluster.dir().join("data/store/indexes"));
    paths.sort();
    paths
}

/// It covers all times.
fn leaf(key: u128) -> IndexNode {
    IndexNode::Leaf {
        latest: u32::MAX,
        entries: [key, u128::MAX].map(|key| IndexEntry { key, row: 0, contents: Default::default() }).into(),
    }
}

/// A record of a file that nobody has, and whose times meet all others.
fn false_file(source: &Source, root: Option<NodeRef>) -> ImportedFiles {
    let claim = |root| RowClaim {
        rows: 1,
        runs: vec![IndexRun { calls: Some(root), ..IndexRun::default() }],
        ..RowClaim::default()
    };
    let file = KnownFile {
        name: "false".into(),
        versions: vec![FileVersion { rows: 1, hash: [0; 2] }],
        provenance: None,
        samples: None,
        index: Some(FileIndex { earliest: 0, latest: u32::MAX, line: 0 }),
        claim: root.map(claim),
    };
    ImportedFiles {
        not_streamed: false,
        span_starts: [].into(),
        span_ends: [].into(),
        based_on: u64::MAX,
        files: [(source.clone(), file)].into(),
    }
}

#[tokio::test]
async fn an_hours_file_reads_only_its_part_of_a_weeks_index_however_that_file_was_sorted() {
    let cluster = start(&OPTIONS).await;
    let rows = 4 * IndexNode::ENTRIES_MAX as u64;
    let mut times = Vec::from_iter(0..rows);
    fastrand::Rng::with_seed(1).shuffle(&mut times);
    write_busy(&cluster, "week", times.into_iter());
    assert_imported(&cluster, &["week"]);
    let leaves = objects(&cluster);
    assert_eq!(leaves.len(), 5);
    [0, 2].into_iter().try_for_each(|leaf| fs::remove_file(&leaves[leaf])).unwrap();
    write_busy(&cluster, "hour", (rows / 3..).take(3_600).chain([rows - 1]));
    assert_refused(&cluster, &["hour"], "3,601 rows are also in week");
    write_busy(&cluster, "hour", 0..1);
    assert_refused(&cluster, &["hour"], "is not in the store");
}

#[tokio::test]
async fn a_file_whose_samples_the_leader_has_forgotten_is_still_known_by_its_rows_and_under_other_options() {
    let cluster = start(&OPTIONS).await;
    write_calls(&cluster, "monday", 1..5_000);
    assert_imported(&cluster, &["monday"]);
    let client = cluster.client();
    for record in 0..KnownFile::SAMPLED_MAX.div_ceil(KnownFile::PER_RECORD_MAX) {
        let versions = vec![FileVersion { rows: 1, hash: [0; 2] }];
        let file =
            KnownFile { name: "later".into(), versions, provenance: None, samples: None, index: None, claim: None };
        let files =
            (0..KnownFile::PER_RECORD_MAX).map(|it| (Source::new(format!("{record}.{it}")).unwrap(), file.clone()));
        client
            .note_files(&ImportedFiles {
                not_streamed: false,
                span_starts: [].into(),
                span_ends: [].into(),
                based_on: u64::MAX,
                files: files.collect(),
            })
            .await
            .unwrap();
    }
    let monday = client.sources(Source::new("import:").ok(), 0).await.unwrap().remove(0).file.unwrap();
    assert_eq!(monday.claim.unwrap().lines.len(), RowClaim::LINES_KEPT);

    write_calls(&cluster, "stretch", (9_000..9_100).chain([2_001]).chain(9_100..9_900));
    assert_refused(&cluster, &["stretch"], "1 row is also in monday");
    write_calls(&cluster, "reversed", (2..4_999).rev());
    assert_refused(&cluster, &["reversed", "--time", "src", "--src", "dst", "--dst", "src"], "also in monday");
}

#[tokio::test]
async fn an_index_that_is_lost_damaged_or_stale_keeps_out_only_files_of_its_times_and_is_mended_by_importing_again() {
    let cluster = start(&OPTIONS).await;
    write_calls(&cluster, "monday", 1..100);
    assert_imported(&cluster, &["monday"]);
    write_calls(&cluster, "monday", 1..200);
    assert_imported(&cluster, &["monday"]);
    let [stale, current] = &objects(&cluster)[..] else { panic!("each version of a small file has one node") };
    let mut damaged = fs::read(current).unwrap();
    damaged[100] ^= 1;
    let write_sound = |name, src| fs::write(cluster.dir().join(name), format!("src,dst,time\n{src},1,50\n")).unwrap();

    for (src, (object, why, remedy)) in (2..).zip([
        (Some(fs::read(stale).unwrap()), "is damaged", "sound"),
        (Some(damaged), "is damaged", "--reindex"),
        (None, "is not in the store", "sound"),
    ]) {
        object.map_or_else(|| fs::remove_file(current), |object| fs::write(current, object)).unwrap();
        write_sound("sound", src);
        assert_refused(&cluster, &["sound"], why);
        assert_refused(&cluster, &["sound", "--same-calls"], why);
        write_calls(&cluster, "later", 1_000 * src..1_000 * src + 10);
        assert_imported(&cluster, &["later"]);
        write_sound("vouched", src + 100);
        assert_imported(&cluster, &["vouched", "--anyway"]);
        assert_imported(&cluster, &[remedy, "monday"]);
        assert_imported(&cluster, &["sound"]);
    }
    assert!(edges(&cluster).await.iter().all(|edge| edge[2] == 1));
}

#[tokio::test]
async fn an_index_that_was_made_again_does_not_have_a_repeated_call_left_out_on_a_guess() {
    let cluster = start(&OPTIONS).await;
    write_calls(&cluster, "monday", [1, 2].into_iter());
    write_calls(&cluster, "tuesday", [2, 3].into_iter());
    assert_imported(&cluster, &["monday", "tuesday", "--same-calls"]);
    objects(&cluster).iter().try_for_each(fs::remove_file).unwrap();
    assert_imported(&cluster, &["monday", "tuesday", "--reindex"]);
    write_calls(&cluster, "wednesday", [2, 2].into_iter());
    assert_refused(&cluster, &["wednesday", "--same-calls"], "no longer says how often");
    write_calls(&cluster, "wednesday", [2, 4].into_iter());
    assert_imported(&cluster, &["wednesday", "--same-calls"]);
    assert_eq!(total_weight(&cluster).await, 4);
}

#[tokio::test]
async fn two_growing_files_that_have_both_lost_their_index_go_in_as_the_refusal_says() {
    let cluster = start(&OPTIONS).await;
    // The later rows of each are among the times of the other's earlier ones.
    let grow = |rows| {
        for (name, first) in [("north", 1), ("south", 2)] {
            write_calls(&cluster, name, (first..=400).step_by(4).chain((first + 2..=400).step_by(4)).take(rows));
        }
    };
    grow(100);
    assert_imported(&cluster, &["north", "south"]);
    objects(&cluster).into_iter().try_for_each(fs::remove_file).unwrap();
    grow(200);
    for file in ["north", "south"] {
        assert_refused(&cluster, &[file], "Give that file to this command too");
    }
    assert_imported(&cluster, &["north", "south"]);
    assert_eq!(total_weight(&cluster).await, 400);
}

#[tokio::test]
async fn the_index_of_a_file_is_not_needed_once_all_its_calls_have_left_the_window() {
    let cluster = start(&[&OPTIONS[..], &["--window", "700s", "--until", "1970-01-01T00:15:00Z"]].concat()).await;
    write_calls(&cluster, "monday", 1..101);
    assert_imported(&cluster, &["monday"]);
    objects(&cluster).into_iter().try_for_each(fs::remove_file).unwrap();
    fs::write(cluster.dir().join("late"), "src,dst,time\n1,2,100\n3,4,899\n").unwrap();
    let advance = async |time: u32| {
        apply(&cluster, &format!("clock.{time}"), &[insert(5, 6, 1, time); 10]).await;
        let end = cluster.client().log_end().await.unwrap().position;
        for client in cluster.client().for_each_gateway() {
            client.status(Wanted::including(end)).await.unwrap();
        }
    };
    // A call may count for up to a seventh longer than the window.
    advance(899).await;
    assert_refused(&cluster, &["late", "--not-streamed"], "is not in the store");
    advance(900).await;
    assert_imported(&cluster, &["late", "--not-streamed"]);
}

/// An index stays for as long as an undo could bring its calls back.
async fn start_without_undos(window: &str) -> Cluster {
    let folder = tempfile::tempdir().unwrap();
    start(&[&OPTIONS[..], &[window, &super::undo::with_settings(&folder, "undo_size = '0B'")]].concat()).await
}

#[tokio::test]
async fn indexes_are_deleted_once_their_calls_have_left_the_window() {
    let cluster = start_without_undos("--window=1000s").await;
    for first in (1..=4).map(|file| file * 100_000) {
        write_calls(&cluster, "calls", first..first + 100);
        assert_imported(&cluster, &["calls"]);
    }
    assert_eq!(edges(&cluster).await.len(), 100);
    await_position(&cluster, cluster.client().log_end().await.unwrap().position).await;
    assert_eq!(cluster.client().index_names().await.unwrap().len(), 1);
    eventually("only one index is left in the store", async || objects(&cluster).len() == 1).await;
    write_calls(&cluster, "again", 400_050..400_051);
    assert_refused(&cluster, &["again"], "1 row is also in calls");
}

#[tokio::test]
async fn a_token_with_no_room_for_an_answer_has_no_segment_fetched() {
    const SHARE_BYTES: u64 = 64 << 20;
    let site = Site::start(&OPTIONS).await;
    let (owner, source) = (site.client(Role::Writer), Source::new("file").unwrap());
    let nodes = [0, 1].map(|key| leaf(key).encode());
    owner.store_index(&source, nodes[0].1.clone()).await.unwrap();
    // One unread answer then takes the whole share.
    fs::File::create(&objects(&site.cluster)[0]).unwrap().set_len(SHARE_BYTES).unwrap();
    let ask = |number: usize| {
        let mut stream = TcpStream::connect(site.cluster.gateways()[0].trim_start_matches("http://")).unwrap();
        let (name, token) = (nodes[number].0.name(&source), site.token(Role::Writer));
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
async fn no_row_is_logged_until_the_store_has_its_index() {
    let cluster = start(&OPTIONS).await;
    let obstacle = cluster.dir().join("data/store/indexes");
    fs::write(&obstacle, "a file where the folder should be").unwrap();
    write_calls(&cluster, "monday", 1..101);
    let (attempted, attempts) = mpsc::channel();
    let url = relay(&cluster, move |request| {
        if request.starts_with(b"POST /v1/imports/indexes") {
            attempted.send(()).ok();
        }
    });
    let mut importer = import_command(&url, cluster.dir(), &["monday"]).stdout(Stdio::null()).spawn().unwrap();
    assert_eq!(attempts.iter().take(3).count(), 3);
    let weight_meanwhile = total_weight(&cluster).await;
    fs::remove_file(obstacle).unwrap();
    assert!(importer.wait().unwrap().success());
    assert_eq!((weight_meanwhile, total_weight(&cluster).await), (0, 100));
}

#[tokio::test]
async fn a_false_file_keeps_no_import_out() {
    let cluster = start(&OPTIONS).await;
    let client = cluster.client();
    let source = Source::new("import:false").unwrap();
    let status = async |root| match client.note_files(&false_file(&source, root)).await {
        Err(Error::Refused(problem)) => problem.status,
        outcome => outcome.map(|_| 200).unwrap(),
    };
    let (leaf, leaf_object) = leaf(0).encode();
    let (branch, branch_object) = IndexNode::Branch(vec![leaf]).encode();
    let forged = NodeRef { first: [0, 1], ..leaf };
    let (liar, liar_object) = IndexNode::Branch(vec![forged]).encode();
    assert_eq!([status(None).await, status(Some(leaf)).await, status(Some(branch)).await], [422, 409, 409]);
    client.store_index(&source, branch_object).await.unwrap();
    assert_eq!(status(Some(branch)).await, 409);
    for object in [leaf_object, liar_object] {
        client.store_index(&source, object).await.unwrap();
    }

    // Whatever the gateway takes, and whether or not its ids are used, it keeps out only rows that it has.
    let disguised = NodeRef { is_leaf: true, ..branch };
    for (root, first) in [branch, forged, liar, disguised].into_iter().zip((1..).step_by(100)) {
        assert_eq!(status(Some(root)).await, 200);
        write_calls(&cluster, "calls", first..first + 100);
        assert_imported(&cluster, &["calls"]);
        apply(&cluster, source.as_str(), &[insert(1, 1, 1, 1)]).await;
    }
    assert_eq!(total_weight(&cluster).await, 400);
}

#[tokio::test]
async fn no_key_of_a_call_outlasts_it_by_more_than_a_step_in_the_store_or_by_a_window_in_the_leader() {
    const DAY: u32 = 86_400;
    let cluster = start_without_undos("--window=7d").await;
    write_busy(&cluster, "month", (0..30 * 24).map(|hour| u64::from(100 * DAY) + hour * 3_600));
    assert_imported(&cluster, &["month"]);
    let earliest_key = || {
        let nodes = objects(&cluster).into_iter().filter_map(|path| IndexNode::decode(&fs::read(path).ok()?).ok());
        nodes.filter(|(node, _)| node.is_leaf).map(|(node, _)| (node.first[0] >> 32) as u32).min()
    };
    eventually("the keys of the first three weeks to go", async || earliest_key() >= Some(121 * DAY)).await;
    let runs = async || {
        let files = cluster.client().sources(Source::new("import:").ok(), 0).await.unwrap();
        files.iter().filter_map(|it| it.file.as_ref()).find(|file| file.name == "month").unwrap().runs().to_vec()
    };
    assert!(runs().await[0].calls.is_some());

    // The leader spares the latest files.
    for first in (0..KnownFile::SAMPLED_MAX).step_by(KnownFile::PER_RECORD_MAX) {
        let file = KnownFile {
            versions: vec![tidewater_model::FileVersion { rows: 1, hash: [0; 2] }],
            ..KnownFile::default()
        };
        let files = (first..first + KnownFile::PER_RECORD_MAX)
            .map(|it| (Source::new(format!("other-{it}")).unwrap(), file.clone()));
        let others = ImportedFiles {
            based_on: u64::MAX,
            files: files.collect(),
            not_streamed: false,
            span_starts: [].into(),
            span_ends: [].into(),
        };
        cluster.client().note_files(&others).await.unwrap();
    }
    write_busy(&cluster, "later", (0..10 * 24).map(|hour| u64::from(130 * DAY) + hour * 3_600));
    assert_imported(&cluster, &["later"]);
    assert_eq!(runs().await, [IndexRun::default()]);
    assert!(assert_imported(&cluster, &["month"]).contains("Imported 0 rows"));
    assert!(assert_imported(&cluster, &["month", "--reindex"]).contains("Imported 0 rows"));
    let grown = (0..30 * 24).map(|hour| u64::from(100 * DAY) + hour * 3_600).chain([u64::from(139 * DAY + 1)]);
    write_busy(&cluster, "month", grown);
    assert!(assert_imported(&cluster, &["month"]).contains("Imported 1 rows"));
}
