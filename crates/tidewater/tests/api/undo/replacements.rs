//! A command that takes a file out takes just the one that was named, and a replacement leaves the old file or the new one.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use fastrand::Rng;

use super::*;

const START: u32 = 1_600_000_000;
const DAY: u32 = 86_400;
const REPLAY: [&str; 4] = ["--workers=1", "--window=7d", "--until=2020-12-01", "--take-old-calls"];

/// Its caller, its callee and its time.
type Call = (u64, u64, u32);

/// Each of these callers calls once on that day. Another `edition` has other callees.
fn calls(day: u32, callers: Range<u64>, edition: u64) -> Vec<Call> {
    callers.map(|it| (1_000 * u64::from(day + 1) + it, 900_000 + edition, START + day * DAY + 10 * it as u32)).collect()
}

fn write(cluster: &Cluster, path: &str, calls: &[Call]) {
    let path = cluster.dir().join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let rows = String::from_iter(calls.iter().map(|(src, dst, time)| format!("{src},{dst},{time}\n")));
    fs::write(path, format!("src,dst,time\n{rows}")).unwrap();
}

fn import(cluster: &Cluster, path: &str, calls: &[Call], more: &[&str]) -> Result<String, String> {
    write(cluster, path, calls);
    run(cluster, &[&["import", path], more].concat())
}

fn weights<'a>(calls: impl IntoIterator<Item = &'a Call>) -> BTreeMap<(u64, u64), u64> {
    let mut weights = BTreeMap::new();
    calls.into_iter().for_each(|&(src, dst, _)| *weights.entry((src, dst)).or_default() += 1);
    weights
}

async fn graph(cluster: &Cluster) -> BTreeMap<(u64, u64), u64> {
    edges(cluster).await.iter().map(|edge| ((edge[0], edge[1]), edge[2])).collect()
}

async fn assert_graph(cluster: &Cluster, files: &[&[Call]]) {
    assert_eq!(graph(cluster).await, weights(files.iter().copied().flatten()));
}

async fn stream(cluster: &Cluster, source: &str, calls: &[Call], imported: Imported) -> Result<u64, String> {
    let inserts = calls.iter().map(|&(src, dst, time)| insert(src, dst, 1, time));
    let batch = Batch::numbered(Source::new(source).unwrap(), 0, inserts);
    let client = cluster.client().with_patience(Duration::ZERO);
    let written = client.write_with(&batch, WriteOptions { imported, ..WriteOptions::default() }).await;
    written.map(|it| it.imported).map_err(|error| error.to_string())
}

/// An import that is held up just before the first request that `is_held`, unless it ends without one.
struct HeldImport {
    importer: std::process::Child,
    release: mpsc::Sender<bool>,
}

impl HeldImport {
    fn start(cluster: &Cluster, arguments: &[&str], is_held: impl Fn(&[u8]) -> bool + Send + Sync + 'static) -> Self {
        let ((held, has_stopped), (release, released)) = (mpsc::channel(), mpsc::channel());
        let released = Mutex::new(Some(released));
        let url = relay(cluster, move |sent| {
            let released = released.lock().unwrap().take_if(|_| is_held(sent));
            if let Some(released) = released {
                held.send(()).ok();
                // The request of an importer that was killed never arrives.
                while released.recv() != Ok(true) {
                    std::thread::park();
                }
            }
        });
        let mut command = import_command(&url, cluster.dir(), arguments);
        let mut importer = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        while has_stopped.recv_timeout(Duration::from_millis(20)).is_err() && importer.try_wait().unwrap().is_none() {}
        Self { importer, release }
    }

    /// Before the request that would undo the old file. Those that only ask come before any row or index is sent.
    fn before_the_swap(cluster: &Cluster, arguments: &[&str]) -> Self {
        let rows = AtomicUsize::new(0);
        Self::start(cluster, arguments, move |sent| {
            rows.fetch_add(usize::from(sent.starts_with(b"POST /v1/updates")), Ordering::SeqCst) > 0
                && sent.starts_with(b"POST /v1/imports/import")
        })
    }

    fn kill(mut self) {
        self.importer.kill().unwrap();
        self.importer.wait().unwrap();
    }

    fn succeeds(mut self) -> bool {
        self.release.send(true).ok();
        self.importer.wait().unwrap().success()
    }
}

#[tokio::test]
async fn a_file_that_begins_with_another_goes_without_that_ones_calls() {
    let cluster = start(&["--workers=1"]).await;
    let (monday, wrong, right) = (calls(0, 0..50, 0), calls(1, 0..50, 0), calls(1, 0..50, 1));
    import(&cluster, "monday", &monday, &[]).unwrap();
    let said = import(&cluster, "tuesday", &[&monday[..], &wrong].concat(), &["--anyway"]).unwrap();
    assert!(said.contains("Imported 50 rows") && said.contains("50 rows had been imported before"), "{said}");
    assert!(run(&cluster, &["imports", "undo", "monday"]).unwrap_err().contains("left out of \"tuesday\""));
    let mended = [&monday[..], &right].concat();
    assert!(import(&cluster, "tuesday", &mended, &["--same-calls"]).unwrap_err().contains("it is an edit of tuesday"));
    assert_graph(&cluster, &[&monday, &wrong]).await;

    import(&cluster, "tuesday", &mended, &["--replaces=tuesday"]).unwrap();
    // It can still grow.
    import(&cluster, "tuesday", &[mended, calls(1, 50..60, 1)].concat(), &[]).unwrap();
    assert_graph(&cluster, &[&monday, &calls(1, 0..60, 1)]).await;
    let said = run(&cluster, &["imports", "undo", "tuesday"]).unwrap();
    assert!(said.contains("Undid tuesday (110 rows), with calls from 2020-09-13"), "{said}");
    assert_graph(&cluster, &[&monday]).await;
}

#[tokio::test]
async fn a_name_never_stands_for_a_file_of_another_folder_or_with_another_end() {
    let cluster = start(&["--workers=1"]).await;
    let (south, north, long) = (calls(0, 0..20, 0), calls(0, 20..40, 0), |day| format!("{}-{day}", "x".repeat(100)));
    import(&cluster, "south/cdr", &south, &[]).unwrap();
    import(&cluster, &long(1), &calls(1, 0..5, 0), &[]).unwrap();
    for path in ["north/cdr", "cdr"] {
        let replacing = import(&cluster, path, &north, &["--replaces", path]).unwrap_err();
        for said in [replacing, run(&cluster, &["imports", "undo", path]).unwrap_err()] {
            assert!(said.contains("name it by its source: import:"), "{said}");
        }
    }
    assert!(run(&cluster, &["imports", "undo", &long(2)]).unwrap_err().contains("no imported file"));
    post(&cluster, "/v1/imports/north%2Fcdr/undo", "", "").await.assert_refused(404, "(20 rows, from");

    run(&cluster, &["import", "north/cdr"]).unwrap();
    fs::remove_dir_all(cluster.dir().join("north")).unwrap();
    for words in ["Undid cdr", "was undone before"] {
        assert!(run(&cluster, &["imports", "undo", "north/cdr", &long(1)]).unwrap().contains(words));
    }
    assert_graph(&cluster, &[&south]).await;
}

#[tokio::test]
async fn a_replacement_that_is_run_again_spares_a_later_file_of_the_name() {
    let cluster = start(&["--workers=1"]).await;
    let (mended, tuesday) = (calls(0, 0..20, 1), calls(1, 0..20, 0));
    import(&cluster, "cdr", &calls(0, 0..20, 0), &[]).unwrap();
    import(&cluster, "mended", &mended, &["--replaces=cdr"]).unwrap();
    import(&cluster, "cdr", &tuesday, &[]).unwrap();
    assert!(import(&cluster, "mended", &mended, &["--replaces=cdr"]).unwrap().contains("cdr was replaced before"));
    assert!(import(&cluster, "mended", &calls(0, 0..30, 1), &["--replaces=cdr"]).unwrap_err().contains("a later file"));
    assert_graph(&cluster, &[&mended, &tuesday]).await;
    run(&cluster, &["imports", "undo", "mended"]).unwrap();
    assert!(import(&cluster, "mended", &mended, &["--replaces=cdr"]).unwrap_err().contains("a later file"));
    assert_graph(&cluster, &[&tuesday]).await;
}

#[tokio::test]
async fn other_options_make_a_real_replacement() {
    let cluster = start(&["--workers=1"]).await;
    let (first, second) = (calls(0, 0..50, 0), [calls(0, 40..50, 0), calls(1, 0..50, 0)].concat());
    import(&cluster, "first", &first, &[]).unwrap();
    import(&cluster, "second", &second, &["--anyway"]).unwrap();
    for (option, undoes, from) in [("--same-calls", true, 10), ("--same-calls", false, 10), ("--anyway", true, 0)] {
        assert_eq!(
            import(&cluster, "second", &second, &[option, "--replaces=second"]).unwrap().contains("Undid"),
            undoes
        );
        assert_graph(&cluster, &[&first, &second[from..]]).await;
    }
}

#[tokio::test]
async fn the_old_file_and_its_span_stay_until_the_swap_whatever_comes_between() {
    let cluster = start(&["--workers=1"]).await;
    let (old, new) = (calls(0, 0..50, 0), calls(0, 0..60, 1));
    import(&cluster, "old", &old, &[]).unwrap();
    write(&cluster, "new", &new);

    // A stream skips a call meanwhile, and then another file brings some of the new one's.
    let refused = HeldImport::before_the_swap(&cluster, &["new", "--replaces=old"]);
    assert_eq!(stream(&cluster, "switch", &old[..1], Imported::Skip).await, Ok(1));
    assert!(!refused.succeeds());
    assert_graph(&cluster, &[&old]).await;
    let overtaken = HeldImport::before_the_swap(&cluster, &["new", "--replaces=old", "--accept-loss", "--same-calls"]);
    import(&cluster, "other", &[&new[55..], &calls(1, 0..20, 0)].concat(), &[]).unwrap();
    assert!(overtaken.succeeds());
    assert_graph(&cluster, &[&new, &calls(1, 0..20, 0)]).await;
    assert!(run(&cluster, &["imports", "undo", "new"]).unwrap_err().contains("a stream has skipped"));
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));
}

#[tokio::test]
async fn what_was_left_out_for_a_file_is_not_lost_with_the_one_that_replaces_it() {
    let cluster = start(&["--workers=1"]).await;
    import(&cluster, "monday", &calls(0, 0..50, 0), &[]).unwrap();
    let tuesday = [calls(0, 45..50, 0), calls(1, 0..50, 0)].concat();
    import(&cluster, "tuesday", &tuesday, &["--same-calls"]).unwrap();
    let said = import(&cluster, "tuesday", &tuesday, &["--replaces=monday", "--accept-loss"]).unwrap_err();
    assert!(said.contains("name it by its source") || said.contains("without some of its rows"), "{said}");
    import(&cluster, "mended", &calls(0, 1..50, 0), &["--replaces=monday", "--accept-loss"]).unwrap();
    assert!(run(&cluster, &["imports", "undo", "mended"]).unwrap_err().contains("left out of \"tuesday\""));
    run(&cluster, &["import", "tuesday"]).unwrap();

    run(&cluster, &["imports", "undo", "mended", "--accept-loss"]).unwrap();
    assert!(run(&cluster, &["import", "tuesday"]).unwrap_err().contains("those calls are missing"));
    run(&cluster, &["import", "tuesday", "--replaces=tuesday"]).unwrap();
    assert_graph(&cluster, &[&tuesday]).await;
}

#[tokio::test]
async fn files_are_compared_in_the_times_that_a_wrong_date_has_ended() {
    let cluster = start(&REPLAY).await;
    let monday = calls(0, 0..50, 0);
    let tuesday = [&monday[40..], &calls(1, 0..50, 0)].concat();
    let wednesday = [&tuesday[50..], &calls(2, 0..50, 0)].concat();
    import(&cluster, "monday", &monday, &[]).unwrap();
    import(&cluster, "wednesday", &calls(30, 0..50, 0), &["--wait"]).unwrap();
    assert!(import(&cluster, "tuesday", &tuesday, &[]).unwrap_err().contains("--same-calls"));
    import(&cluster, "tuesday", &tuesday, &["--same-calls"]).unwrap();
    import(&cluster, "wednesday", &wednesday, &["--same-calls", "--replaces=wednesday"]).unwrap();
    assert_graph(&cluster, &[&monday, &tuesday[10..], &wednesday[10..]]).await;
    for call in [tuesday[20], wednesday[20]] {
        assert!(stream(&cluster, "switch", &[call], Imported::Refuse).await.unwrap_err().contains("409"));
    }
}

#[tokio::test]
async fn no_call_is_skipped_for_a_file_that_has_rows_left_to_claim() {
    let cluster = start(&["--workers=1"]).await;
    let (client, monday) = (cluster.client(), calls(0, 0..50, 0));
    import(&cluster, "monday", &monday[..30], &[]).unwrap();
    // A file that is killed between two runs has more rows than it has claimed, and holds the span of all.
    let (based_on, sources) = client.sources_as_of(Source::new("import:").ok(), 0).await.unwrap();
    let (source, mut file) = (sources[0].source.clone(), sources[0].file.clone().unwrap());
    file.versions.push(tidewater_model::FileVersion { rows: 50, hash: [1, 2] });
    file.index.as_mut().unwrap().latest = monday[49].2;
    let files = [(source.clone(), file)].into();
    let noted = tidewater_client::ImportedFiles {
        based_on,
        files,
        not_streamed: false,
        span_starts: [].into(),
        span_ends: BTreeMap::new(),
    };
    client.note_files(&noted).await.unwrap();
    let unfinished_below = async || client.import_spans(0).await.unwrap().files[0].unfinished_below;
    assert_eq!(unfinished_below().await, Some(50));
    assert!(stream(&cluster, "switch", &monday[40..], Imported::Skip).await.unwrap_err().contains("has not finished"));

    // Only an operator gives the rest up, and not an importer that takes the file's turn.
    client.close(source.clone(), 1 << 34).await.unwrap();
    client.close(source, unfinished_below().await.unwrap()).await.unwrap();
    assert_eq!(unfinished_below().await, None);
    assert_eq!(stream(&cluster, "switch", &monday[40..], Imported::Skip).await, Ok(10));
}

#[tokio::test]
async fn a_span_has_all_the_seconds_that_a_files_times_stand_for_and_none_of_a_stray_row() {
    let options = ["--workers=1", "--window=7d", "--until=2020-10-26T12:00:00Z"];
    let (hour, day) = (1_603_540_800, 1_603_576_800);
    for cluster in [start(&options).await, start(&[&options[..], &["--take-old-calls=false"]].concat()).await] {
        for (number, (times, option, span)) in [
            (["2000-01-01 01:00:00", "2020-10-24 14:00:00"], "--finished", [hour, hour]),
            (["2020-10-24 14:01", "2020-10-24 14:02"], "--finished", [hour + 60, hour + 179]),
            (["2020-10-24 14:04", "2020-10-24 14:04:10"], "--finished", [hour + 240, hour + 250]),
            (["2020-10-24 14:05", "2020-10-24 14:06"], "--before=1603541190", [hour + 300, hour + 389]),
            // The clocks went back on that day.
            (["2020-10-25", "2020-10-25"], "--finished", [day, day + 25 * 3_600 - 1]),
        ]
        .into_iter()
        .enumerate()
        {
            let (name, rows) = (number.to_string(), times.map(|time| format!("{number},9,{time}\n")).concat());
            fs::write(cluster.dir().join(&name), format!("src,dst,time\n{rows}")).unwrap();
            run(&cluster, &["import", &name, "--time-zone=Europe/Berlin", option]).unwrap();
            let spans = cluster.client().import_spans(0).await.unwrap().files;
            assert_eq!(spans.iter().find(|it| it.name == name).map(|it| [it.first, it.last]), Some(span));
        }
    }
}

#[tokio::test]
async fn a_file_inherits_no_row_that_was_left_out_for_the_one_that_it_replaces() {
    let cluster = start(&["--workers=1"]).await;
    import(&cluster, "morning", &calls(0, 0..15, 0), &[]).unwrap();
    import(&cluster, "day", &calls(0, 5..25, 0), &["--same-calls"]).unwrap();
    let said = import(&cluster, "day", &calls(0, 5..30, 0), &["--replaces=morning", "--accept-loss"]).unwrap_err();
    assert!(said.contains("edit of day") && said.contains("Give --replaces"), "{said}");
    run(&cluster, &["import", "day", "--replaces=morning", "--replaces=day"]).unwrap();
    assert_graph(&cluster, &[&calls(0, 5..30, 0)]).await;
}

#[tokio::test]
async fn a_stray_date_in_a_replacement_is_judged_without_the_old_file() {
    let cluster = start(&["--workers=1", "--window=7d"]).await;
    import(&cluster, "first", &calls(0, 0..200, 0), &["--wait"]).unwrap();
    import(&cluster, "second", &calls(62, 0..200, 0), &["--wait"]).unwrap();
    let mended = [calls(1, 0..199, 0), calls(62, 199..200, 0)].concat();
    assert!(import(&cluster, "mended", &mended, &["--replaces=second"]).unwrap_err().contains("would end every call"));
}

#[tokio::test]
async fn a_lost_index_of_ended_calls_refuses_a_file_only_if_one_file_alone_has_ended_them() {
    let cluster = start(&REPLAY).await;
    import(&cluster, "first", &calls(0, 0..50, 0), &[]).unwrap();
    stored(&cluster, "/indexes/").iter().for_each(|node| fs::remove_file(node).unwrap());
    import(&cluster, "second", &calls(20, 0..50, 0), &["--wait"]).unwrap();
    import(&cluster, "with-a-late-row", &[calls(0, 7..8, 1), calls(20, 0..9, 1)].concat(), &[]).unwrap();
    import(&cluster, "late", &calls(0, 10..19, 1), &[]).unwrap();
    run(&cluster, &["imports", "undo", "with-a-late-row"]).unwrap();
    assert!(import(&cluster, "later", &calls(0, 20..29, 1), &[]).unwrap_err().contains("--reindex"));
}

#[tokio::test]
async fn a_file_goes_on_relying_on_the_first_when_the_one_between_them_is_replaced() {
    let cluster = start(&["--workers=1"]).await;
    for (name, rows) in [("first", 10), ("second", 20), ("third", 30)] {
        import(&cluster, name, &calls(0, 0..rows, 0), &[]).unwrap();
    }
    import(&cluster, "own-rows", &calls(0, 10..20, 0), &["--replaces=second", "--accept-loss"]).unwrap();
    assert!(run(&cluster, &["imports", "undo", "first"]).unwrap_err().contains("left out of \"third\""));
}

#[tokio::test]
async fn a_repeat_takes_other_options_and_brings_no_superseded_file_back() {
    let cluster = start(&["--workers=1"]).await;
    import(&cluster, "monday", &calls(0, 0..20, 0), &[]).unwrap();
    import(&cluster, "tuesday", &calls(0, 20..30, 0), &[]).unwrap();
    for option in ["--anyway", "--same-calls", "--same-calls"] {
        import(&cluster, "mended", &calls(0, 15..40, 0), &["--replaces=tuesday", option]).unwrap();
    }
    assert_graph(&cluster, &[&calls(0, 0..40, 0)]).await;
    import(&cluster, "right-day", &calls(1, 0..20, 0), &["--replaces=mended"]).unwrap();
    let said = run(&cluster, &["import", "mended", "--replaces=tuesday", "--same-calls"]).unwrap_err();
    assert!(said.contains("has been made before"), "{said}");
    assert_graph(&cluster, &[&calls(0, 0..20, 0), &calls(1, 0..20, 0)]).await;
}

/// What a cluster should have: each day's file by its path, and the calls of streams.
#[derive(Clone, Default)]
struct Model {
    files: BTreeMap<u32, ModelFile>,
    streamed: Vec<Call>,
}

#[derive(Clone)]
struct ModelFile {
    path: String,
    /// The rows of earlier days that it begins with.
    earlier: Vec<Call>,
    own: Vec<Call>,
}

impl ModelFile {
    fn rows(&self) -> Vec<Call> {
        [&self.earlier[..], &self.own].concat()
    }
}

impl Model {
    fn weights(&self) -> BTreeMap<(u64, u64), u64> {
        weights(self.files.values().flat_map(|file| &file.own).chain(&self.streamed))
    }

    /// Whether the next day's file has left out this one's calls.
    fn is_leaned_on(&self, day: u32) -> bool {
        self.files.get(&(day + 1)).is_some_and(|next| !next.earlier.is_empty())
    }
}

/// One seeded history. After every step the graph is the model's.
async fn follow_the_model(seed: u64) {
    let options = ["--workers=1", "--checkpoint-interval=100ms"];
    let (mut cluster, mut rng, mut model) = (start(&options).await, Rng::with_seed(seed), Model::default());
    let mut finished = Vec::<(u32, Vec<String>)>::new();
    for step in 0..24 {
        let (day, bulk) = (rng.u32(0..4), if rng.bool() { &["--bulk"][..] } else { &[] });
        let own = calls(day, 0..rng.u64(20..40), step);
        let what = match (model.files.get(&day).cloned(), rng.u32(0..10)) {
            (None, 0) => {
                let path = format!("day-{day}/cdr");
                assert!(
                    run(&cluster, &["imports", "undo", &path]).is_err() || graph(&cluster).await == model.weights()
                );
                "an undo of nothing"
            }
            (None, _) => {
                let appended_to = day.checked_sub(1).and_then(|it| model.files.get(&it)).filter(|_| rng.bool());
                let earlier = appended_to.map_or_else(Vec::new, ModelFile::rows);
                let file = ModelFile { path: format!("day-{day}/cdr"), earlier, own };
                import(&cluster, &file.path, &file.rows(), bulk).unwrap();
                model.files.insert(day, file);
                "an import"
            }
            (Some(old), 0..=4) => {
                let new = ModelFile { path: format!("day-{day}/mended-{step}"), own, ..old.clone() };
                write(&cluster, &new.path, &new.rows());
                let arguments = [&[&*new.path, "--replaces", &old.path], bulk].concat();
                let mut replaced = model.clone();
                replaced.files.insert(day, new.clone());
                let (requests, last) = (Arc::new(AtomicUsize::new(0)), rng.usize(1..9));
                let is_last =
                    move |sent: &[u8]| sent.starts_with(b"POST") && requests.fetch_add(1, Ordering::SeqCst) == last;
                HeldImport::start(&cluster, &arguments, is_last).kill();
                if rng.u32(0..4) == 0 {
                    cluster.crash();
                    cluster.resume(&options);
                }
                let left = graph(&cluster).await;
                assert!(
                    left == model.weights() || left == replaced.weights(),
                    "seed {seed}, step {step}: neither file"
                );
                if left != model.weights() || rng.u32(0..4) > 0 {
                    let outcome = run(&cluster, &[&["import"], &arguments[..]].concat());
                    assert_eq!(outcome.is_err(), model.is_leaned_on(day), "seed {seed}, step {step}: {outcome:?}");
                    if outcome.is_ok() {
                        finished.push((day, ["import"].iter().chain(&arguments).map(|&it| it.into()).collect()));
                        model = replaced;
                    }
                }
                "a replacement"
            }
            (Some(old), 5 | 6) => {
                let outcome = run(&cluster, &["imports", "undo", &old.path]);
                assert_eq!(outcome.is_err(), model.is_leaned_on(day), "seed {seed}, step {step}: {outcome:?}");
                if outcome.is_ok() {
                    model.files.remove(&day);
                }
                "an undo"
            }
            (Some(old), 7) => {
                assert!(stream(&cluster, "refused", &old.own, Imported::Refuse).await.is_err());
                let live = calls(9, 0..5, step);
                stream(&cluster, &format!("switch-{step}"), &live, Imported::Refuse).await.unwrap();
                model.streamed.extend(live);
                "a stream"
            }
            (Some(_), _) => {
                let is_current = |(day, command): &&(u32, Vec<String>)| {
                    model.files.get(day).is_some_and(|file| file.path == command[1])
                };
                for (_, command) in finished.iter().filter(is_current) {
                    run(&cluster, &Vec::from_iter(command.iter().map(String::as_str))).unwrap();
                }
                "repeats"
            }
        };
        assert_eq!(graph(&cluster).await, model.weights(), "seed {seed}, step {step}: after {what}");
    }
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    assert_eq!(graph(&start_restored(&cluster, "backup", &["--workers=1"]).await).await, model.weights());
}

#[tokio::test]
async fn any_history_of_imports_replacements_undos_streams_and_kills_leaves_the_calls_of_a_plain_model() {
    for seed in 0..3 {
        follow_the_model(seed).await;
    }
}

#[tokio::test]
async fn as_many_rows_on_far_more_edges_do_not_take_a_worker_past_its_memory() {
    const ROWS: u64 = 1_500_000;
    let cluster = start(&[&REPLAY[..], &["--memory-limit=128MiB", "--threads=1"]].concat()).await;
    let calling = |callees: u64| Vec::from_iter((0..ROWS).map(|row| (row % 100, 1_000 + row % callees, START)));
    let few = calling(7);
    import(&cluster, "cdr", &few, &[]).unwrap();
    let refusal = import(&cluster, "cdr", &calling(ROWS), &["--replaces=cdr"]).unwrap_err();
    assert!(refusal.contains("memory_limit"), "{refusal}");
    assert_graph(&cluster, &[&few]).await;
}
