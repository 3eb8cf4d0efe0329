//! Each second is supplied by files or by feeds. Whichever comes second is refused, until it is told what to do.

use super::stops::assert_stops;
use super::*;
use crate::gate::Gate;
use crate::imports::{import_command, relay};
use crate::overlaps::{assert_imported, assert_refused, total_weight};
use crate::released::Release;

/// The files' calls are dated within ten seconds of this.
const TIME: u64 = 1_700_000_000;
const ROWS: u64 = 100;

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_is_in_a_file_and_in_a_topic_counts_once() {
    let kafka = Kafka::start();
    in_parallel(0..9, async |scene| match scene {
        0 => as_a_feed_stops_at_a_files_times_until_it_is_told_what_to_do(&kafka).await,
        1 => if_it_is_fed_while_the_file_is_being_checked(&kafka).await,
        2 => if_it_is_imported_while_its_batch_is_on_its_way(&kafka).await,
        3 => if_its_importer_dies(&kafka, "run-again").await,
        4 => and_no_import_beside_a_feed_holds_that_up(&kafka).await,
        5 => after_a_restore_that_forgets_the_skip_and_its_group(&kafka).await,
        6 => if_its_importer_dies(&kafka, "given-up").await,
        7 => if_its_importer_dies(&kafka, "gone").await,
        _ => if_the_first_release_imported_it(&kafka).await,
    });
}

fn call(src: u64, time: u64) -> String {
    json!({"src": src, "dst": 0, "time": time}).to_string()
}

fn calls_of_the_file() -> impl Iterator<Item = String> {
    (1..=ROWS).map(|src| call(src, TIME + src % 10))
}

/// A cluster with the file `history`, which is yet to be imported.
async fn beside_a_file(kafka: &Kafka, topic: &str) -> Cluster {
    kafka.create(topic, 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let rows = String::from_iter((1..=ROWS).map(|src| format!("{src},0,{}\n", TIME + src % 10)));
    fs::write(cluster.dir().join("history"), format!("src,dst,time\n{rows}")).unwrap();
    cluster
}

/// Sends a later call from this number, and waits for it. All that came before it has then been dealt with.
async fn total_after(kafka: &Kafka, topic: &str, cluster: &Cluster, src: u64) -> u64 {
    kafka.send_to(topic, 0, [call(src, TIME + 10)]).await;
    eventually("the last call", async || edges(cluster).await.iter().any(|edge| edge[0] == src)).await;
    total_weight(cluster).await
}

async fn as_a_feed_stops_at_a_files_times_until_it_is_told_what_to_do(kafka: &Kafka) {
    let cluster = beside_a_file(kafka, "told").await;
    let feed = |run: &str| kafka.feed(&cluster, &format!("calls --topic told --group {run}"));
    assert_imported(&cluster, &["history"]);
    kafka.send_to("told", 0, [call(500, TIME - 1)].into_iter().chain(calls_of_the_file())).await;
    let mut plain = feed("plain");
    assert_stops(&mut plain, "--skip-imported-times");
    assert!(plain.output().contains("history"), "{}", plain.output());
    let mut outdated = feed("outdated --same-calls");
    assert!(!outdated.wait().success() && outdated.output().contains("--skip-imported-times"));

    // What is left out depends on a call's time alone, so a restart between two equal calls changes nothing.
    for restart in 1..=2 {
        let skipping = feed(&format!("skipping-{restart} --skip-imported-times"));
        kafka.send_to("told", 0, [call(1, TIME + 1), call(1, TIME + 10)]).await;
        assert_eq!(total_after(kafka, "told", &cluster, 600 + restart).await, ROWS + 1 + 2 * restart);
        let report = format!("{} calls have been left out", if restart == 1 { ROWS + 1 } else { 1 });
        wait_for("its report", || skipping.output().contains(&report).then_some(()));
    }
    let _counting = feed("counting --anyway");
    kafka.send_to("told", 0, calls_of_the_file()).await;
    assert_eq!(total_after(kafka, "told", &cluster, 700).await, 2 * ROWS + 6);
    run(&cluster, &["verify"]).unwrap();
}

/// An importer that has come as far as a request which begins so.
async fn import_up_to(cluster: &Cluster, request: &'static str) -> (Process, Gate) {
    let gate = Gate::to(cluster);
    gate.hold(request);
    let importer = Process::spawn(&mut import_command(&gate.url, cluster.dir(), &["history"]));
    gate.await_request().await;
    (importer, gate)
}

async fn if_it_is_fed_while_the_file_is_being_checked(kafka: &Kafka) {
    let cluster = beside_a_file(kafka, "first").await;
    let _feed = kafka.feed(&cluster, "calls --topic first");
    let (mut importer, gate) = import_up_to(&cluster, "POST /v1/imports/files").await;
    kafka.send_to("first", 0, calls_of_the_file()).await;
    await_calls(&cluster, ROWS).await;
    gate.open();
    assert_eq!(importer.wait().code(), Some(1), "{}", importer.output());
    assert_refused(&cluster, &["history"], "--not-streamed");

    // No span is left behind for the feed to stop at.
    kafka.send_to("first", 0, [call(500, TIME)]).await;
    assert_eq!(total_after(kafka, "first", &cluster, 600).await, ROWS + 2);
}

async fn if_it_is_imported_while_its_batch_is_on_its_way(kafka: &Kafka) {
    let cluster = beside_a_file(kafka, "overtaken").await;
    let gate = Gate::to(&cluster);
    gate.hold("POST /v1/updates");
    kafka.send_to("overtaken", 0, [call(500, TIME - 1)].into_iter().chain(calls_of_the_file())).await;
    let mut feed = kafka.feed(&cluster, &format!("calls --topic overtaken --url {}", gate.url));
    gate.await_request().await;
    assert_imported(&cluster, &["history"]);
    gate.open();
    assert_stops(&mut feed, "--skip-imported-times");
    let _told = kafka.feed(&cluster, "calls --topic overtaken --group overtaken --skip-imported-times");
    assert_eq!(total_after(kafka, "overtaken", &cluster, 600).await, ROWS + 2);
    run(&cluster, &["verify"]).unwrap();
}

/// No call is left out for rows that the cluster lacks, unless an operator gives those up.
async fn if_its_importer_dies(kafka: &Kafka, sequel: &str) {
    let cluster = beside_a_file(kafka, sequel).await;
    let feed = |options: &str| kafka.feed(&cluster, &format!("calls --topic {sequel} --group {sequel}-{options}"));
    import_up_to(&cluster, "POST /v1/imports/begin").await.0.crash();
    kafka.send_to(sequel, 0, calls_of_the_file()).await;
    assert_stops(&mut feed("plain"), "--skip-imported-times");
    let mut told = feed("told --skip-imported-times");
    let closing = || Some(told.output().split_once("`tidewater ")?.1.split_once('`')?.0.to_owned());
    let closing = wait_for("the feed to say what it waits for", closing);
    match sequel {
        "run-again" => _ = assert_imported(&cluster, &["history"]),
        "given-up" => _ = run(&cluster, &Vec::from_iter(closing.split(' '))).unwrap(),
        _ => {
            told.crash();
            told = feed("counting --anyway");
        }
    }
    assert_eq!(total_after(kafka, sequel, &cluster, 600).await, if sequel == "given-up" { 1 } else { ROWS + 1 });
    assert_eq!(told.ended(), None);
}

/// A new file of other calls is imported before each of the feed's batches, at the very time of the feed's own.
async fn and_no_import_beside_a_feed_holds_that_up(kafka: &Kafka) {
    let cluster = beside_a_file(kafka, "beside").await;
    let (gateway, folder, files) = (cluster.gateways()[0].clone(), cluster.dir().to_owned(), std::sync::Mutex::new(0));
    let url = relay(&cluster, move |piece| {
        if piece.starts_with(b"POST /v1/updates") {
            let mut files = files.lock().unwrap();
            *files += 1;
            let name = format!("file-{files}");
            // The cluster may be gone by now.
            if fs::write(folder.join(&name), format!("src,dst,time\n{},7,{}\n", 1_000 + *files, TIME + 10)).is_ok() {
                import_command(&gateway, &folder, &[&name, "--not-streamed"]).output().unwrap();
            }
        }
    });
    let _feed = kafka.feed(&cluster, &format!("calls --topic beside --url {url}"));
    assert_eq!(total_after(kafka, "beside", &cluster, 600).await, 2);
}

/// The backup has the file, and lacks the closing by which the feed then skipped its calls. Nor does any group remember.
async fn after_a_restore_that_forgets_the_skip_and_its_group(kafka: &Kafka) {
    let mut cluster = beside_a_file(kafka, "forgotten").await;
    kafka.send_to("forgotten", 0, calls_of_the_file()).await;
    assert_imported(&cluster, &["history"]);
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    run(&cluster, &["sources", "close", "kafka:forgotten:0:read", "--below", &ROWS.to_string()]).unwrap();
    let first = kafka.feed(&cluster, "calls --topic forgotten");
    assert_eq!(total_after(kafka, "forgotten", &cluster, 600).await, ROWS + 1);
    drop(first);

    restore_under(&[], &mut cluster, "backup");
    assert_stops(&mut kafka.feed(&cluster, "calls --topic forgotten --group new"), "--skip-imported-times");
    let _told = kafka.feed(&cluster, "calls --topic forgotten --group newer --skip-imported-times");
    assert_eq!(total_after(kafka, "forgotten", &cluster, 601).await, ROWS + 2);
}

async fn if_the_first_release_imported_it(kafka: &Kafka) {
    kafka.create("released", 1).await;
    let release = Release::unpack();
    let cluster = start(&["--workers", "2", "--restore", &release.path("backup")]).await;
    let (before, text) = (total_weight(&cluster).await, fs::read_to_string(release.path("plain.csv")).unwrap());
    let row = text.lines().skip(1).max_by_key(|row| row.rsplit(',').next()).unwrap();
    kafka.send_to("released", 0, [row.into()]).await;
    let feed =
        |run: &str| kafka.feed(&cluster, &format!("calls --topic released --csv src,dst,weight,time --group {run}"));
    assert_stops(&mut feed("released"), "--skip-imported-times");
    let told = feed("released-told --skip-imported-times");
    wait_for("its report", || told.output().contains("1 calls have been left out").then_some(()));
    assert_eq!(total_weight(&cluster).await, before);
}
