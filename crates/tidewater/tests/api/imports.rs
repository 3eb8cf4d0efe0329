//! Files of calls as they are in practice: growing, half written, edited, and imported again and again.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, mpsc};

use fastrand::Rng;
use tidewater_client::{ImportedFiles, Importer};
use tidewater_model::{Import, KnownFile, Record, SourceChange};

use super::*;

const HEADER: &str = "src,dst,weight,time,cell\n";
const ROWS_LEFT_OUT: i32 = 3;

pub fn import_command(url: &str, folder: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["import", "--url", url]).args(arguments).current_dir(folder);
    command
}

/// The exit code, and all that was printed.
pub fn import(cluster: &Cluster, arguments: &[&str]) -> (i32, String) {
    let output = import_command(&cluster.gateways().join(","), cluster.dir(), arguments).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// The URL of a relay to the first gateway. It shows what it is sent to `before`, a piece at a time, and passes that on.
pub fn relay(cluster: &Cluster, before: impl Fn(&[u8]) + Send + Sync + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let address = cluster.gateways()[0].trim_start_matches("http://").to_owned();
    let before = Arc::new(before);
    std::thread::spawn(move || {
        for mut importer in listener.incoming().map(Result::unwrap) {
            // The cluster may be stopped for a while.
            let Ok(mut gateway) = TcpStream::connect(&address) else { continue };
            let (mut answers, mut back) = (gateway.try_clone().unwrap(), importer.try_clone().unwrap());
            std::thread::spawn(move || (std::io::copy(&mut answers, &mut back), back.shutdown(Shutdown::Both)));
            let before = Arc::clone(&before);
            std::thread::spawn(move || {
                let mut buffer = [0; 1024];
                while let Ok(length @ 1..) = importer.read(&mut buffer) {
                    before(&buffer[..length]);
                    gateway.write_all(&buffer[..length]).ok();
                }
            });
        }
    });
    url
}

/// Kills the importer once it has sent about so many bytes, unless it has finished by then.
fn import_until(cluster: &Cluster, arguments: &[&str], bytes: i64) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let gateway = cluster.gateways()[0].trim_start_matches("http://").to_owned();
    let (cut, was_cut) = mpsc::channel();
    let bytes_left = Arc::new(AtomicI64::new(bytes));
    std::thread::spawn(move || {
        for mut importer in listener.incoming().map(Result::unwrap) {
            let mut gateway = TcpStream::connect(&gateway).unwrap();
            let (mut answers, mut back) = (gateway.try_clone().unwrap(), importer.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut answers, &mut back));
            let (cut, bytes_left) = (cut.clone(), Arc::clone(&bytes_left));
            std::thread::spawn(move || {
                let mut buffer = [0; 1024];
                while let Ok(length @ 1..) = importer.read(&mut buffer) {
                    if bytes_left.fetch_sub(length as i64, Ordering::SeqCst) <= 0 {
                        cut.send(()).ok();
                        break;
                    }
                    gateway.write_all(&buffer[..length]).ok();
                }
                gateway.shutdown(Shutdown::Both).ok();
            });
        }
    });
    let mut command = import_command(&url, cluster.dir(), arguments);
    let mut importer = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    while importer.try_wait().unwrap().is_none() {
        if was_cut.recv_timeout(std::time::Duration::from_millis(5)).is_ok() {
            importer.kill().ok();
        }
    }
}

/// A file that someone keeps changing. Every call has two subscribers of its own, so its edge shows how often it counts.
struct Export {
    rng: Rng,
    next_call: u64,
    name: String,
    /// Each call, and whether its line has a stray quotation mark.
    rows: Vec<(u64, bool)>,
    /// The next call, whose line is cut off in the middle of the callee's number.
    half_written: Option<u64>,
    /// The good rows and the options of each of today's imports that was not refused.
    imported: Vec<(Vec<u64>, &'static [&'static str])>,
}

impl Export {
    fn new_call(&mut self) -> u64 {
        self.next_call += 1;
        self.next_call
    }

    fn grow(&mut self, least: usize) {
        self.rows.extend(self.half_written.take().map(|call| (call, false)));
        for _ in 0..least + self.rng.usize(..[3, 100, 100, 100, 100, 30_000][self.next_call as usize % 6]) {
            let call = self.new_call();
            self.rows.push((call, false));
        }
    }

    fn begin_day(&mut self) {
        self.rows.clear();
        self.imported.clear();
        self.grow(40);
    }

    fn change(&mut self) {
        let row = self.rng.usize(..self.rows.len());
        match self.rng.u8(..20) {
            0..8 => self.grow(0),
            8..11 if self.half_written.is_none() => self.half_written = Some(self.new_call()),
            11 | 12 => self.name = format!("renamed-{row}"),
            13 => self.rows[[0, row][row % 2]] = (self.new_call(), false),
            14 => self.rows.reverse(),
            15 => self.rng.shuffle(&mut self.rows),
            16 => _ = self.rows.drain(..self.rows.len() / 20),
            17 => self.rows[row].1 = true,
            18 => self.rows.iter_mut().for_each(|(_, has_stray_quote)| *has_stray_quote = false),
            _ => {}
        }
    }

    fn text(&self) -> String {
        let time = |call: u64| 1_700_000_000 + call;
        let line = |&(call, has_stray_quote)| {
            format!("{},{}Old Mill,3,{call}0,{call}1\n", time(call), if has_stray_quote { "\"" } else { "" })
        };
        let mut text = String::from("time,cell,weight,src,dst\n");
        text.extend(self.rows.iter().map(line));
        text.extend(self.half_written.map(|call| format!("{},Old Mill,3,{call}0,9", time(call))));
        text
    }

    fn good_rows(&self) -> Vec<u64> {
        self.rows.iter().filter(|(_, has_stray_quote)| !has_stray_quote).map(|&(call, _)| call).collect()
    }
}

/// The calls in the graph, each of which must be one that was made, and must count once.
async fn calls_in(cluster: &Cluster) -> BTreeMap<u64, u64> {
    let mut calls = BTreeMap::new();
    for edge in edges(cluster).await {
        let call = edge[0] / 10;
        assert_eq!([edge[0].min(edge[1]), edge[0].max(edge[1])], [10 * call, 10 * call + 1], "nobody made this call");
        // It has a weight of 3, or of 1 if that was ignored. No sum of two is either.
        assert!(matches!(edge[2], 1 | 3) && calls.insert(call, edge[2]).is_none(), "the call {call} counts twice");
    }
    calls
}

#[tokio::test]
async fn whatever_becomes_of_a_file_each_whole_row_counts_once_or_the_import_says_why_not() {
    const OPTIONS: [&[&str]; 3] = [&[], &["--ignore-weights"], &["--src", "dst", "--dst", "src"]];
    // Under hash placement nothing is previewed, so the importers that are killed hold back no results.
    let cluster = start(&["--workers", "2", "--placement", "hash", "--programs", "cdlp:1"]).await;
    let seed = std::env::var("TIDEWATER_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut rng = Rng::with_seed(seed);
    let mut file = Export {
        rng: rng.fork(),
        next_call: 0,
        name: "calls".into(),
        rows: vec![],
        half_written: None,
        imported: vec![],
    };
    let mut outcomes = BTreeMap::<_, u32>::new();
    for step in 0..120 {
        if step % 8 == 0 {
            file.begin_day();
        }
        file.change();
        fs::write(cluster.dir().join(&file.name), file.text()).unwrap();
        let options = OPTIONS[rng.usize(..12).saturating_sub(9)];
        let rejects = format!("rejects-{step}");
        let sets_aside = rng.bool();
        let mut arguments = [&[file.name.as_str()], options].concat();
        arguments.extend(if sets_aside { vec!["--rejects", &rejects] } else { vec![] });
        arguments.extend((rng.u8(..3) == 0).then_some("--bulk"));
        let rows = file.good_rows();
        if rng.u8(..4) == 0 {
            import_until(&cluster, &arguments, rng.i64(0..5_000 + 14 * rows.len() as i64));
            file.imported.push((rows, options));
            continue;
        }

        let before = calls_in(&cluster).await;
        let (code, printed) = import(&cluster, &arguments);
        let after = calls_in(&cluster).await;
        let bad_rows = file.rows.len() - rows.len();
        *outcomes.entry(code).or_default() += 1;
        if code == 1 {
            let has_only_grown =
                file.imported.iter().all(|(earlier, with)| rows.starts_with(earlier) && *with == options);
            assert!(!has_only_grown || (bad_rows > 0 && !sets_aside), "step {step}: {printed}");
            assert!(printed.contains(&format!("{}: ", file.name)) && before == after, "step {step}: {printed}");
            continue;
        }
        assert_eq!(code, if bad_rows > 0 || file.half_written.is_some() { ROWS_LEFT_OUT } else { 0 }, "{printed}");
        assert!(rows.iter().all(|call| after.contains_key(call)), "step {step} left a row out: {printed}");
        assert_eq!(after.len(), before.len() + rows.iter().filter(|call| !before.contains_key(call)).count());
        let set_aside = fs::read_to_string(cluster.dir().join(rejects)).map_or(0, |text| text.lines().count() - 1);
        assert_eq!(set_aside, bad_rows);
        file.imported.push((rows, options));
    }
    assert!([0, 1, ROWS_LEFT_OUT].iter().all(|code| outcomes[code] >= 5), "{outcomes:?}");
}

#[tokio::test]
async fn a_stray_quote_or_a_half_written_line_spoils_only_its_own_row() {
    let cluster = start(&["--workers", "1"]).await;
    let write = |rows: &str| fs::write(cluster.dir().join("calls"), format!("{HEADER}{rows}")).unwrap();
    write("1,2,1,0,a\n3,4,1,0,\"Old Mill\n5,6,1,0,b\n");
    let (code, printed) = import(&cluster, &["calls"]);
    assert!(code == 1 && printed.contains("calls: line 3: the quotation mark"), "{printed}");
    assert_eq!(import(&cluster, &["calls", "--dry-run"]).0, ROWS_LEFT_OUT);
    assert_eq!(import(&cluster, &["calls", "--rejects", "calls"]).0, 1);
    assert!(edges(&cluster).await.is_empty());
    assert_eq!(import(&cluster, &["calls", "--rejects", "bad"]).0, ROWS_LEFT_OUT);
    let rejects = fs::read_to_string(cluster.dir().join("bad")).unwrap();
    assert!(rejects.contains("\ncalls,3,,") && rejects.ends_with("\"3,4,1,0,\"\"Old Mill\"\n"), "{rejects}");

    for (rows, options, expected) in [
        ("7,8,1,0,a\n9,10,1,0,", &[][..], ROWS_LEFT_OUT),
        ("7,8,1,0,a\n9,10,1,0,a\n11,12,1,0,a", &["--finished"], 0),
        ("7,8,1,0,a\n9,10,1,0,a\n11,12,1,0,a\n", &[], 0),
    ] {
        write(rows);
        assert_eq!(import(&cluster, &[&["calls"], options].concat()).0, expected);
    }
    assert_eq!(edges(&cluster).await, [1, 5, 7, 9, 11].map(|src| [src, src + 1, 1, 0]));
}

#[tokio::test]
async fn an_operators_own_columns_and_numbers_reach_the_graph() {
    let cluster = start(&["--workers", "1"]).await;
    let rows = "A party;B party;Start\n07400 123456;+44 7400 123457;1970-01-01 01:01:00\n\
                447400123456;07400123457;1970-01-01T00:01:00Z\n";
    fs::write(cluster.dir().join("calls"), rows).unwrap();
    fs::write(cluster.dir().join("flags"), "\u{feff}07400 123456\n").unwrap();
    let fields =
        ["--src", "A party", "--dst", "b party", "--time", "start", "--utc-offset", "+01:00", "--region", "GB"];
    let dry_run = run(&cluster, &[&["import", "calls", "--dry-run"], &fields[..]].concat()).unwrap();
    assert!(dry_run.contains("447400123457") && edges(&cluster).await.is_empty(), "{dry_run}");
    run(&cluster, &[&["import", "calls"], &fields[..]].concat()).unwrap();
    assert_eq!(edges(&cluster).await, [[447_400_123_456, 447_400_123_457, 2, 60]]);
    run(&cluster, &["flag", "--file", "flags", "--region", "GB"]).unwrap();
    edges(&cluster).await;
    assert!(run(&cluster, &["get", "+44 7400 123456"]).unwrap().contains("1000"));
    let offline = ["run", "--edges", "calls", "--flags", "flags", "--programs", "fraud", "--out", "scores"];
    run(&cluster, &[&offline[..], &fields].concat()).unwrap();
    assert_eq!(fs::read_to_string(cluster.dir().join("scores")).unwrap().lines().count(), 3);
}

#[tokio::test]
async fn a_cluster_that_is_restored_from_a_checkpoint_knows_the_files_that_the_backup_has() {
    let old = start(&["--workers", "2", "--checkpoint-interval", "50ms"]).await;
    let import_into = |cluster: &Cluster, calls: std::ops::Range<u64>| {
        let lines = String::from_iter(calls.map(|call| format!("{call}0,{call}1,3,0,a\n")));
        fs::write(cluster.dir().join("calls"), format!("{HEADER}{lines}")).unwrap();
        import(cluster, &["calls"]).0
    };
    assert_eq!([import_into(&old, 1..101), import_into(&old, 1..201)], [0, 0]);
    // The backup then holds none of the import's records, just as a trimmed log would not.
    super::restore::await_checkpoint(&old, apply(&old, "later", &[Change::Flag(1)]).await).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    assert_eq!(import_into(&old, 1..301), 0);

    let new = start(&["--workers", "3", "--restore", old.dir().join("backup").to_str().unwrap()]).await;
    assert_eq!([import_into(&new, 2..301), import_into(&new, 1..301)], [1, 0]);
    assert_eq!(calls_in(&new).await.len(), 300);
}

#[tokio::test]
async fn importers_that_race_with_versions_of_one_file_count_each_row_once() {
    let cluster = start(&["--workers", "2"]).await;
    let spawn = |rows: u64| {
        let name = format!("calls-{rows}");
        let lines = String::from_iter((1..=rows).map(|call| format!("{call}0,{call}1,3,0,a\n")));
        fs::write(cluster.dir().join(&name), format!("{HEADER}{lines}")).unwrap();
        let mut command = import_command(&cluster.gateways().join(","), cluster.dir(), &[&name]);
        command.stdout(Stdio::null()).stderr(Stdio::null());
        (rows, command)
    };
    let importers =
        [4_000, 4_001, 4_002, 4_003, 4_004, 4_005].map(spawn).map(|(rows, mut it)| (rows, it.spawn().unwrap()));
    // A version that comes after a longer one is refused.
    let accepted = importers.map(|(rows, mut importer)| if importer.wait().unwrap().success() { rows } else { 0 });
    assert_eq!((calls_in(&cluster).await.len(), accepted[5]), (4_005, 4_005));
}

/// Leaves the known files as an earlier release would have, which did not keep how they were imported.
pub async fn forget_provenance(cluster: &Cluster) {
    let client = cluster.client();
    let end = client.log_end().await.unwrap().position;
    let files = client.sources(None, end).await.unwrap().into_iter().filter_map(|it| Some((it.source, it.file?)));
    let files = files.map(|(source, file)| (source, KnownFile { provenance: None, ..file })).collect();
    let position = client
        .note_files(&ImportedFiles {
            based_on: u64::MAX,
            files,
            not_streamed: false,
            span_starts: [].into(),
            span_ends: [].into(),
        })
        .await
        .unwrap();
    client.sources(None, position).await.unwrap();
}

pub fn write_calls(cluster: &Cluster, name: &str, numbers: impl Iterator<Item = u64>) {
    let lines = String::from_iter(numbers.map(|call| format!("{call}0,{call}1,1,{call},a\n")));
    fs::write(cluster.dir().join(name), format!("{HEADER}{lines}")).unwrap();
}

#[tokio::test]
async fn rows_from_the_middle_of_a_file_are_known_again_after_a_recovery() {
    let options = ["--workers", "1", "--checkpoint-interval", "100ms"];
    let mut cluster = start(&options).await;
    write_calls(&cluster, "monday", 1..10_000);
    write_calls(&cluster, "tuesday", (5_000..5_030).chain(10_000..20_000));
    assert_eq!(import(&cluster, &["monday"]).0, 0);
    super::restore::await_checkpoint(&cluster, cluster.client().log_end().await.unwrap().position).await;
    cluster.crash();
    cluster.resume(&options);
    let (code, said) = import(&cluster, &["tuesday"]);
    assert!(code == 1 && said.contains("30 rows are also in monday"), "{said}");
}

#[tokio::test]
async fn a_small_file_that_gets_in_while_a_large_one_is_checked_is_looked_for_in_that() {
    let cluster = start(&["--workers", "1"]).await;
    write_calls(&cluster, "large", 1..20_000);
    write_calls(&cluster, "small", 5_000..5_030);
    // The large file's importer is heard through a relay, which imports the small one just before it names its own.
    let url = cluster.gateways()[0].clone();
    let folder = cluster.dir().to_owned();
    let relay = relay(&cluster, move |request| {
        if request.starts_with(b"POST /v1/imports/files") {
            import_command(&url, &folder, &["small"]).output().unwrap();
        }
    });
    let output = import_command(&relay, cluster.dir(), &["large"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains("also in small"), "{said}");
    assert_eq!(calls_in(&cluster).await.len(), 30);
}

#[tokio::test]
async fn a_first_import_shows_as_a_whole_and_holds_up_no_question_about_sources() {
    let cluster = start(&["--workers", "2"]).await;
    let client = cluster.client();
    let sources = ["monday", "tuesday"].map(|name| Source::new(name).unwrap());
    let importer = Importer::new(&client, Import { sources: sources.to_vec(), rows: 20_000, latest: None });
    let mut position = 0;
    for (source, day) in sources.iter().zip(1..) {
        let calls = (0..10_000).map(|call| insert(call, call + day, 1, 0));
        position = importer.write(&Batch::numbered(source.clone(), 0, calls)).await.unwrap();
        // The leader answers this, as it does a token's claim, and must do so while it waits for the import.
        assert_eq!(client.sources(Some(source.clone()), position).await.unwrap()[0].highest, Some(9_999));
        assert_eq!(client.status(Wanted::LATEST).await.unwrap().value.edges, 0);
    }
    importer.end().await.unwrap();
    assert_eq!(client.status(Wanted::including(position)).await.unwrap().value.edges, 20_000);
}

#[tokio::test]
async fn a_first_import_whose_graph_fits_is_taken_whole_however_many_rows_it_has() {
    const ROWS: u64 = 1_000_000;
    let cluster = start(&["--workers", "2", "--memory-limit", "128MiB", "--programs", "cdlp:1"]).await;
    fs::write(cluster.dir().join("calls"), format!("{HEADER}{}", "1,2,1,0,a\n".repeat(ROWS as usize))).unwrap();
    assert_eq!(import(&cluster, &["calls"]).0, 0);
    assert_eq!(edges(&cluster).await, [[1, 2, ROWS, 0]]);
    assert_eq!(rows_before_an_end(&cluster).await, ROWS);
}

#[tokio::test]
async fn an_import_that_is_held_back_for_room_does_not_keep_the_leader_waiting() {
    const ROWS: u64 = 1_000_000;
    let options = ["--workers", "2", "--memory-limit", "128MiB", "--programs", "cdlp:1", "--placement", "hash"];
    let cluster = start(&options).await;
    fs::write(cluster.dir().join("calls"), format!("{HEADER}{}", "1,2,1,0,a\n".repeat(ROWS as usize))).unwrap();
    // An import that is not placed is charged as if every row were a new edge, so these fit neither as one chunk nor all
    // at once.
    // Only a full run waits for an import. Batches begin one only if the leader falls behind, but this chunk always does.
    fs::write(cluster.dir().join("first"), format!("{HEADER}{}", "3,4,1,1,a\n".repeat(60_000))).unwrap();
    assert_eq!(import(&cluster, &["first", "calls", "--bulk"]).0, 0);
    assert_eq!(edges(&cluster).await, [[1, 2, ROWS, 0], [3, 4, 60_000, 0]]);
    let rows = rows_before_an_end(&cluster).await;
    assert!((1..ROWS).contains(&rows), "{rows}");
}

async fn rows_before_an_end(cluster: &Cluster) -> u64 {
    let client = cluster.client();
    let mut log = client.log(client.log_end().await.unwrap().position).await.unwrap();
    let mut rows_before_an_end = 0;
    while let Some((record, _)) = log.next_record().await.unwrap()
        && !matches!(record, Record::Source(SourceChange::EndImport { .. }))
    {
        rows_before_an_end += record.updates();
    }
    rows_before_an_end
}
