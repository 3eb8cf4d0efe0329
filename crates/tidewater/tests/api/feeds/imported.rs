//! A call that is both in a file and in a topic counts once, whichever comes first, or else the second is refused.

use super::*;
use crate::gate::Gate;
use crate::imports::{import_command, relay};
use crate::overlaps::{assert_imported, assert_refused, total_weight};
use crate::released::Release;

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_stops_at_an_imported_call_until_it_is_told_what_that_is() {
    let (kafka, cluster) = (Kafka::start(), start(&["--workers", "1"]).await);
    kafka.create("calls", PARTITIONS).await;
    let write = |name, times: Range<u64>| {
        let rows = String::from_iter(times.map(|time| format!("{},0,{time}\n", 1 + time % 100)));
        fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
    };
    let send = async |times: Range<u64>| {
        let records = times.map(|time| json!({"src": 1 + time % 100, "dst": 0, "time": time}).to_string());
        kafka.send("calls", "none", records).await;
    };
    let mut feed = kafka.feed(&cluster, "calls --topic calls");
    send(200_000..200_010).await;
    await_calls(&cluster, 10).await;
    write("fed", 200_005..200_020);
    assert_refused(&cluster, &["fed"], "a feed or another writer may have sent");

    write("history", 1_000..71_000);
    assert_imported(&cluster, &["history"]);
    send(70_970..71_030).await;
    assert_eq!(feed.wait().code(), Some(78));
    assert!(feed.output().contains("is also in the imported file history"), "{}", feed.output());

    let feed = kafka.feed(&cluster, "calls --topic calls --same-calls");
    await_calls(&cluster, 70_040).await;
    assert_eq!(total_weight(&cluster).await, 70_040);
    drop(feed);
    send(1_000..1_003).await;
    let _feed = kafka.feed(&cluster, "calls --topic calls --anyway");
    assert_eq!(await_calls(&cluster, 70_043).await, 70_043);
}

/// A cluster with a running feed, and a file of [`Scene::ROWS`] calls that is yet to be imported.
struct Scene<'a> {
    kafka: &'a Kafka,
    topic: String,
    cluster: Cluster,
    /// The feed's.
    gate: Gate,
    feed: Process,
}

impl<'a> Scene<'a> {
    const ROWS: u64 = 100;
    /// The calls of the topic alone. Each partition has one before the file's, and one after.
    const OTHERS: u64 = 2 * PARTITIONS as u64;

    async fn start(kafka: &'a Kafka, topic: String, options: &str) -> Self {
        kafka.create(&topic, PARTITIONS).await;
        let cluster = start(&["--workers", "1"]).await;
        let rows = String::from_iter((1..=Self::ROWS).map(|src| format!("{src},0,1000\n")));
        fs::write(cluster.dir().join("history"), format!("src,dst,time\n{rows}")).unwrap();
        let gate = Gate::to(&cluster);
        let feed = kafka.feed(&cluster, format!("calls --topic {topic} --url {} {options}", gate.url).trim());
        kafka.send(&topic, "none", Self::others()).await;
        await_calls(&cluster, PARTITIONS as u64).await;
        Self { kafka, topic, cluster, gate, feed }
    }

    fn others() -> impl Iterator<Item = String> {
        (0..PARTITIONS).map(|_| json!({"src": 500, "dst": 501, "time": 9_000}).to_string())
    }

    async fn send_the_files_calls(&self) {
        let calls = (1..=Self::ROWS).map(|src| json!({"src": src, "dst": 0, "time": 1_000}).to_string());
        self.kafka.send(&self.topic, "none", calls.chain(Self::others())).await;
    }

    /// An importer that has come as far as a request which begins so.
    async fn import_up_to(&self, request: &'static str) -> (Process, Gate) {
        let gate = Gate::to(&self.cluster);
        gate.hold(request);
        let importer = Process::spawn(&mut import_command(&gate.url, self.cluster.dir(), &["history"]));
        gate.await_request().await;
        (importer, gate)
    }

    async fn await_topics_end(&self) {
        let has_ended = async || edges(&self.cluster).await.iter().any(|it| it[..3] == [500, 501, Self::OTHERS]);
        eventually("the topic's last calls", has_ended).await;
    }

    async fn assert_each_counts_once(&self) {
        self.await_topics_end().await;
        assert_eq!(total_weight(&self.cluster).await, Self::ROWS + Self::OTHERS);
    }

    async fn fed_after_the_importers_look(self) {
        let (mut importer, gate) = self.import_up_to("POST /v1/imports/files").await;
        self.send_the_files_calls().await;
        self.await_topics_end().await;
        gate.open();
        assert_eq!(importer.wait().code(), Some(1), "{}", importer.output());
        assert!(importer.output().contains("line 2: a feed or another writer may have sent"), "{}", importer.output());
        self.assert_each_counts_once().await;

        // No claim is left behind for the feed to wait at.
        self.send_the_files_calls().await;
        await_calls(&self.cluster, 2 * Self::ROWS + Self::OTHERS).await;
    }

    async fn imported_after_the_feeds_look(mut self, is_told: bool) {
        self.gate.hold("POST /v1/updates");
        self.send_the_files_calls().await;
        self.gate.await_request().await;
        assert_imported(&self.cluster, &["history"]);
        self.gate.open();
        if !is_told {
            stops::assert_stops(&mut self.feed, "is also in the imported file history");
            self.feed = self.kafka.feed(&self.cluster, &format!("calls --topic {} --same-calls", self.topic));
        }
        self.assert_each_counts_once().await;
        run(&self.cluster, &["verify"]).unwrap();
    }

    async fn imported_while_the_feed_hears_nothing(self) {
        self.gate.hold("GET /v1/imports/overlap");
        assert_imported(&self.cluster, &["history"]);
        self.send_the_files_calls().await;
        self.gate.await_request().await;
        // The feed goes on to write, or else it is making sure of its earlier calls. It must end right either way.
        tokio::time::sleep(Duration::from_secs(2)).await;
        self.gate.open();
        self.assert_each_counts_once().await;
    }

    async fn claimed_by_an_importer_that_dies(mut self, is_run_again: bool) {
        self.import_up_to("POST /v1/imports/begin").await.0.crash();
        self.send_the_files_calls().await;
        let advice = wait_for("the feed to say what it waits for", || {
            assert_eq!(self.feed.ended(), None, "{}", self.feed.output());
            Some(self.feed.output().split_once("`tidewater sources close ")?.1.split_once('`')?.0.to_owned())
        });
        if is_run_again {
            assert_imported(&self.cluster, &["history"]);
        } else {
            run(&self.cluster, &Vec::from_iter(["sources", "close"].into_iter().chain(advice.split(' ')))).unwrap();
        }
        self.assert_each_counts_once().await;
        assert_eq!(self.feed.ended(), None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_counts_once_however_the_steps_of_a_feed_and_an_import_fall() {
    let kafka = Kafka::start();
    in_parallel(0..6, async |number| {
        let scene =
            Scene::start(&kafka, format!("calls-{number}"), if number == 1 { "" } else { "--same-calls" }).await;
        match number {
            0 => scene.fed_after_the_importers_look().await,
            1 | 2 => scene.imported_after_the_feeds_look(number == 2).await,
            3 => scene.imported_while_the_feed_hears_nothing().await,
            _ => scene.claimed_by_an_importer_that_dies(number == 4).await,
        }
    });
}

/// A way to the cluster on which a new file, of one call at this time, is imported before each batch.
fn relay_among_imports(cluster: &Cluster, time: u32) -> String {
    let (url, folder, files) = (cluster.gateways()[0].clone(), cluster.dir().to_owned(), std::sync::Mutex::new(0));
    relay(cluster, move |piece| {
        if piece.starts_with(b"POST /v1/updates") {
            let mut files = files.lock().unwrap();
            *files += 1;
            let name = format!("file-{files}");
            // The cluster may be gone by now.
            if fs::write(folder.join(&name), format!("src,dst,time\n{},7,{time}\n", 1_000 + *files)).is_ok() {
                import_command(&url, &folder, &[&name]).output().unwrap();
            }
        }
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_goes_on_though_a_file_of_other_times_is_imported_before_each_of_its_batches() {
    let (kafka, cluster) = (Kafka::start(), start(&["--workers", "1"]).await);
    kafka.create("calls", PARTITIONS).await;
    let url = relay_among_imports(&cluster, 1_000);
    kafka.send_to("calls", 0, [1_001, 2_000].map(|time| json!({"src": 1, "dst": 2, "time": time}).to_string())).await;
    let _feed = kafka.feed(&cluster, &format!("calls --topic calls --url {url}"));
    eventually("the feed's calls", async || edges(&cluster).await.iter().any(|it| it[..3] == [1, 2, 2])).await;
    assert!(edges(&cluster).await.iter().any(|it| it[..3] == [1_001, 7, 1]));
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic = "is held up"]
async fn open_bug_a_feed_is_held_up_while_a_file_of_its_times_is_imported_before_each_of_its_batches() {
    let (kafka, cluster) = (Kafka::start(), start(&["--workers", "1"]).await);
    kafka.create("calls", PARTITIONS).await;
    let url = relay_among_imports(&cluster, 1_000);
    kafka.send_to("calls", 0, [json!({"src": 1, "dst": 2, "time": 1_000}).to_string()]).await;
    let _feed = kafka.feed(&cluster, &format!("calls --topic calls --url {url}"));
    let has_edge_from = async |src| edges(&cluster).await.iter().any(|it| it[0] == src);
    eventually("the call or a third file", async || has_edge_from(1).await || has_edge_from(1_003).await).await;
    assert!(has_edge_from(1).await, "the feed is held up");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_of_other_times_does_not_overtake_one_that_has_had_no_effect() {
    let kafka = Kafka::start();
    let scene = Scene::start(&kafka, "calls".into(), "").await;
    let send =
        async |src, time| kafka.send_to("calls", 0, [json!({"src": src, "dst": 0, "time": time}).to_string()]).await;
    let has_edge_from = async |src| edges(&scene.cluster).await.iter().any(|it| it[0] == src);
    scene.gate.hold("POST /v1/updates");
    send(600, 1_000).await;
    scene.gate.await_request().await;
    assert_imported(&scene.cluster, &["history"]);
    send(700, 9_000).await;
    scene.gate.hold("GET /v1/imports/overlap");
    scene.gate.await_request().await;
    // The feed goes on to write, or else it is making sure of the first call. The second must wait either way.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!has_edge_from(700).await || has_edge_from(600).await);
    scene.gate.open();
    eventually("both calls", async || has_edge_from(600).await && has_edge_from(700).await).await;
    assert_eq!(total_weight(&scene.cluster).await, Scene::ROWS + PARTITIONS as u64 + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_stops_at_an_index_that_it_cannot_read_until_that_is_made_again() {
    let kafka = Kafka::start();
    in_parallel(0..2, async |number| {
        let mut scene = Scene::start(&kafka, format!("calls-{number}"), "--same-calls").await;
        assert_imported(&scene.cluster, &["history"]);
        let [leaf] = &indexes::objects(&scene.cluster)[..] else { panic!("a small file has one leaf") };
        let mut bytes = fs::read(leaf).unwrap();
        bytes[100] ^= 1;
        if number == 0 { fs::write(leaf, bytes) } else { fs::remove_file(leaf) }.unwrap();
        scene.send_the_files_calls().await;
        stops::assert_stops(&mut scene.feed, "--reindex");
        assert_imported(&scene.cluster, &["history", "--reindex"]);
        scene.feed = kafka.feed(&scene.cluster, &format!("calls --topic {} --same-calls", scene.topic));
        scene.assert_each_counts_once().await;
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_needs_no_index_of_calls_that_have_left_the_window() {
    const START: u32 = 1_600_000_000;
    let (kafka, cluster) = (Kafka::start(), start(&["--workers", "1", "--window", "7d"]).await);
    kafka.create("calls", PARTITIONS).await;
    let later = START + 30 * 86_400;
    fs::write(cluster.dir().join("history"), format!("src,dst,time\n1,2,{START}\n3,4,{later}\n")).unwrap();
    assert_imported(&cluster, &["history"]);
    let is_kept = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(&START.to_string());
    eventually("the old leaf to be deleted", async || !indexes::objects(&cluster).iter().any(is_kept)).await;
    let calls = [(1, 2, START), (3, 4, later), (5, 6, later)];
    let records = calls.map(|(src, dst, time)| json!({"src": src, "dst": dst, "time": time}).to_string());
    kafka.send_to("calls", 0, records).await;
    let _feed = kafka.feed(&cluster, "calls --topic calls --same-calls");
    eventually("the last call", async || edges(&cluster).await.iter().any(|edge| edge[0] == 5)).await;
    assert_eq!(total_weight(&cluster).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_stops_within_the_times_of_a_file_of_the_first_release_until_that_is_given_again() {
    let (kafka, release) = (Kafka::start(), Release::unpack());
    kafka.create("calls", PARTITIONS).await;
    let cluster = start(&["--workers", "2", "--restore", &release.path("backup")]).await;
    let (before, plain) = (total_weight(&cluster).await, release.path("plain.csv"));
    let text = fs::read_to_string(&plain).unwrap();
    let row = text.lines().skip(1).max_by_key(|row| row.rsplit(',').next()).unwrap();
    let time = row.rsplit(',').next().unwrap();
    kafka.send_to("calls", 0, [row.into(), format!("1,2,1,{time}")]).await;
    let follow = || kafka.feed(&cluster, "calls --topic calls --csv src,dst,weight,time --same-calls");
    stops::assert_stops(&mut follow(), "of release 0.1.0");
    assert_imported(&cluster, &[&plain, &release.path("bulk.csv"), "--reindex"]);
    let _feed = follow();
    eventually("the last call", async || edges(&cluster).await.iter().any(|edge| edge[..2] == [1, 2])).await;
    assert_eq!(total_weight(&cluster).await, before + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_leaves_a_call_out_only_as_often_as_files_have_it() {
    let kafka = Kafka::start();
    let scene = Scene::start(&kafka, "calls".into(), "--same-calls").await;
    fs::write(scene.cluster.dir().join("twice"), "src,dst,time\n1,0,1000\n1,0,1000\n").unwrap();
    assert_imported(&scene.cluster, &["history"]);
    assert_imported(&scene.cluster, &["twice", "--anyway"]);
    for round in 1..=4 {
        scene.send_the_files_calls().await;
        let others = (round + 1) * PARTITIONS as u64;
        let has_ended = async || edges(&scene.cluster).await.iter().any(|it| it[..3] == [500, 501, others]);
        eventually("the round's last calls", has_ended).await;
        assert_eq!(total_weight(&scene.cluster).await, round.max(3) + round * (Scene::ROWS - 1) + others);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic = "has dropped the second"]
async fn open_bug_a_feed_that_restarts_between_two_equal_calls_leaves_out_both_for_one_row() {
    let (kafka, cluster) = (Kafka::start(), start(&["--workers", "1"]).await);
    kafka.create("calls", PARTITIONS).await;
    fs::write(cluster.dir().join("history"), "src,dst,time\n1,2,1000\n").unwrap();
    assert_imported(&cluster, &["history"]);
    for last in [10, 20] {
        let records = [1, last].map(|src| json!({"src": src, "dst": 2, "time": 1_000}).to_string());
        kafka.send_to("calls", 0, records).await;
        let _feed = kafka.feed(&cluster, &format!("calls --topic calls --same-calls --group group-{last}"));
        eventually("the last call", async || edges(&cluster).await.iter().any(|edge| edge[0] == last)).await;
    }
    assert_eq!(total_weight(&cluster).await, 4, "the feed has dropped the second call");
}
