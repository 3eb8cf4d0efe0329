//! `memory_limit` is a limit: what is refused to keep to it, and what a worker does when that is not enough.

use std::time::{Duration, Instant};

use tidewater_client::Error;
use tidewater_model::BulkChunk;
use tidewater_model::hash::mix;

use super::replicas::await_in_step;
use super::*;

const LIMIT: [&str; 2] = ["--memory-limit", "128MiB"];
const PEAK_MEBIBYTES_MAX: u64 = 160;
const ROWS: u64 = BATCH_UPDATES_MAX as u64;

/// Calls between numbers that have no others, which take the most memory.
pub fn strangers(batch: u64, time: u32) -> Batch {
    let calls = (batch * ROWS..).take(BATCH_UPDATES_MAX).map(|row| insert(100 + 2 * row, 101 + 2 * row, 1, time));
    Batch::numbered(Source::new("switch").unwrap(), batch * ROWS, calls)
}

#[track_caller]
fn assert_within_limit(cluster: &Cluster) {
    for node in cluster.nodes().iter().filter(|node| node.role == "worker") {
        let peak = mebibytes(node, "VmHWM");
        assert!(peak <= PEAK_MEBIBYTES_MAX, "{} reached {peak} MiB", node.name);
    }
}

#[test]
fn a_limit_that_an_empty_worker_could_fill_is_refused_at_the_start() {
    let folder = tempfile::tempdir().unwrap();
    for command in ["up", "worker"] {
        let mut start = Command::new(BINARY);
        let output = start.args([command, "--memory-limit", "48MiB", "--dir"]).arg(folder.path()).output().unwrap();
        assert!(String::from_utf8(output.stderr).unwrap().contains("at least 128MiB"), "{command}");
    }
}

#[tokio::test]
async fn a_full_cluster_refuses_inserts_but_still_moves_its_window() {
    let cluster = start(&[&["--workers", "2", "--window", "700s"], &LIMIT[..]].concat()).await;
    // The call from 1 to 2 ends a few seconds after the present stream time, and the rest much later.
    let time = tidewater_model::Window::new(700).end(1, 1000) as u32 - 5;
    apply(&cluster, "a", &[insert(1, 2, 1, 1000), insert(3, 4, 1, time), insert(5, 6, 1, time)]).await;
    let began = Instant::now();
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(Duration::ZERO);
    let (mut batches, mut has_expired) = (0, false);
    // A batch that is refused is sent again as it was, with a time that would move nothing.
    let status = loop {
        match client.write(&strangers(batches, time)).await {
            Ok(_) => batches += 1,
            Err(refusal) if refusal.to_string().contains("memory is full") && !has_expired => {
                assert_eq!(post_rows(&cluster, "b,1,expire,3,4,,").await.status, 200);
                has_expired = true;
            }
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
        let status = cluster.client().status(Wanted::LATEST).await.unwrap().value;
        if status.stream_time >= time + 5 {
            break status;
        }
        assert!(batches < 200 && began.elapsed() < PATIENCE, "memory does not fill, or the window does not move");
    };
    assert!(status.stream_time_advanced && u64::from(status.stream_time - time) <= began.elapsed().as_secs());
    assert_within_limit(&cluster);
    let left = edges(&cluster).await;
    assert_eq!((left.len() as u64, &left[0][..3]), (batches * ROWS + 1, &[5, 6, 1][..]));
    run(&cluster, &["verify"]).unwrap();
}

/// Stream time stands at this, a month before the calls that follow the outage.
const BEFORE_OUTAGE: u32 = 1_700_000_000;
const AFTER_OUTAGE: u32 = BEFORE_OUTAGE + 30 * 86_400;

#[tokio::test]
async fn a_full_cluster_whose_calls_are_all_out_of_date_takes_those_that_follow_an_outage() {
    let until = format!("--until={AFTER_OUTAGE}");
    let cluster = start(&[&["--workers", "1", "--window", "7d", &until], &LIMIT[..]].concat()).await;
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(Duration::ZERO);
    let mut batches = 0;
    eventually("memory to fill", async || match client.write(&strangers(batches, BEFORE_OUTAGE)).await {
        Ok(position) => {
            await_position(&cluster, position).await;
            batches += 1;
            false
        }
        Err(refusal) => refusal.to_string().contains("memory is full"),
    })
    .await;
    // With no second attempt, by which some freed memory might have gone back.
    let first = Batch::numbered(Source::new("first").unwrap(), 0, [insert(1, 2, 1, AFTER_OUTAGE)]);
    let position = client.write(&first).await.unwrap();
    let status = cluster.client().status(Wanted::including(position)).await.unwrap().value;
    assert_eq!(status.edges, 1);

    for batch in batches..batches + 3 {
        cluster.client().write(&strangers(batch, AFTER_OUTAGE)).await.unwrap();
    }
    assert_eq!(edges(&cluster).await.len() as u64, 3 * ROWS + 1);
    assert_within_limit(&cluster);
}

#[tokio::test]
async fn most_of_a_large_graph_leaves_the_window_at_once_within_the_limit_and_the_epoch() {
    const SUBSCRIBERS: u64 = 100_000;
    const CALLS: u64 = 1_500_000;
    let mut cluster = start(&["--workers=2", "--window=7d", "--placement=hash"]).await;
    let rows = (0..CALLS).map(|row| {
        let src = row % SUBSCRIBERS;
        format!("{src},{},{}\n", src + 1 + mix(row) % 40, u64::from(BEFORE_OUTAGE) - mix(!row) % (7 * 86_400))
    });
    std::fs::write(cluster.dir().join("week"), "src,dst,time\n".to_owned() + &String::from_iter(rows)).unwrap();
    run(&cluster, &["import", "--bulk", "week"]).unwrap();
    restore::await_checkpoint(&cluster, apply(&cluster, "a", &[Change::Flag(1)]).await).await;
    cluster.supervisor().stop();
    cluster.resume(&[&["--workers=2", "--window=7d", "--placement=hash"], &LIMIT[..]].concat());
    let position = apply(&cluster, "b", &[Change::Flag(2)]).await;
    let before = cluster.client().status(Wanted::including(position)).await.unwrap().value;

    // These are evidence enough for the time jump.
    let position = apply(&cluster, "c", &vec![insert(1, 2, 1, BEFORE_OUTAGE + 6 * 86_400); 30_000]).await;
    let after = cluster.client().status(Wanted::including(position)).await.unwrap().value;
    assert!(after.edges < before.edges / 2, "{} of {} edges are left", after.edges, before.edges);
    assert_eq!(after.epoch, before.epoch);
    assert_within_limit(&cluster);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn a_replica_that_is_short_of_workers_stops_says_so_and_refuses_no_writer_until_it_has_them_again() {
    let options = ["--workers", "12", "--replicas", "2", "--placement", "hash"];
    let cluster = start(&[&options[..], &LIMIT].concat()).await;
    let client = cluster.client();
    shrink_to_one(&cluster, 12).await;
    let await_replica = async |is_so: &dyn Fn(&Value) -> bool| {
        let began = Instant::now();
        loop {
            let replicas = get(&cluster, "/v1/status").await.json()["replicas"].clone();
            if is_so(&replicas[1]) {
                return replicas;
            }
            assert!(began.elapsed() < PATIENCE, "{replicas}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };

    // One worker cannot hold these, and twelve have room to spare.
    let mut position = 0;
    for batch in 0..70 {
        position = client.write(&strangers(batch, 0)).await.unwrap();
        await_position(&cluster, position).await;
    }
    // On starved cores the roomy replica falls out of step for moments too, and then inserts are rightly refused.
    let mut taken_in_a_row = 0;
    eventually("ten inserts in a row are taken while only the roomy replica is in step", async || {
        let replicas = await_replica(&|replica| replica["health"].to_string().contains("out of memory")).await;
        assert_eq!(replicas[1]["in_step"], false);
        let is_taken = replicas[0]["in_step"] == true && post_rows(&cluster, "a,1,insert,1,2,1,0").await.status == 200;
        taken_in_a_row = if is_taken { taken_in_a_row + 1 } else { 0 };
        taken_in_a_row == 10
    })
    .await;
    assert_within_limit(&cluster);

    let roomy = Vec::from_iter((0..12).map(|number| cluster.node(&format!("worker-{number}"))));
    roomy.iter().for_each(|worker| worker.freeze());
    let is_refused = async || post_rows(&cluster, "a,1,insert,1,2,1,0").await.text().contains("no replica is in step");
    eventually("inserts are refused while the only replica that is left cannot take them", is_refused).await;
    roomy.iter().for_each(|worker| worker.thaw());

    // Eight workers are only just enough to load it.
    for number in 13..20 {
        client.retire(&format!("worker-{number}"), false).await.unwrap();
    }
    await_replica(&|replica| replica["in_step"] == true && replica["cutoff"].as_u64() > Some(position)).await;
    assert_within_limit(&cluster);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn a_worker_that_cannot_hold_the_graph_shows_none_of_it_until_it_has_a_higher_limit() {
    let mut cluster = start(&["--workers", "1"]).await;
    let mut position = 0;
    for batch in 0..40 {
        position = cluster.client().write(&strangers(batch, 0)).await.unwrap();
    }
    cluster.crash();
    cluster.resume(&[&["--workers", "1"], &LIMIT[..]].concat());
    let (pid, stops) = (cluster.node("worker-0").pid, || cluster.log("worker-0").matches("out of memory").count());
    tidewater_harness::wait_for("two epochs to run out of memory", || (stops() >= 2).then_some(()));
    assert_eq!(get(&cluster, &format!("/v1/status?wait_ms=0&min_cutoff={position}")).await.status, 503);
    assert_eq!(cluster.node("worker-0").pid, pid);
    assert_within_limit(&cluster);

    cluster.crash();
    cluster.resume(&["--workers", "1", "--memory-limit", "1GiB"]);
    assert_eq!(cluster.client().status(Wanted::including(position)).await.unwrap().value.edges, 40 * ROWS);
}

#[tokio::test]
async fn a_gateway_that_has_heard_of_no_superstep_takes_only_one_batch() {
    let cluster = start(&[&["--workers", "1"], &LIMIT[..]].concat()).await;
    let (worker, gateway) = (cluster.node("worker-0"), cluster.node("gateway-0"));
    worker.freeze();
    gateway.kill();
    cluster.successor(&gateway);
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
    client.write(&strangers(0, 0)).await.unwrap();
    let refusal = client.clone().with_patience(Duration::ZERO).write(&strangers(1, 0)).await.unwrap_err();
    assert!(refusal.to_string().contains("how much room"), "{refusal}");
    assert_eq!(post_rows(&cluster, "a,1,expire,1,2,,").await.status, 200);
    worker.thaw();
    client.write(&strangers(1, 0)).await.unwrap();
}

#[tokio::test]
async fn the_calls_of_one_hub_are_charged_to_one_worker() {
    let cluster = start(&[&["--workers", "8"], &LIMIT[..]].concat()).await;
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(Duration::ZERO);
    await_position(&cluster, 0).await;
    // Spread over eight workers, so many rows would fit with room to spare.
    let calls = Vec::from_iter((0..500_000).map(|row| Edge { src: 1, dst: 100 + row, weight: 1, time: 0 }));
    let (chunk, object) = BulkChunk::pack(Source::new("bulk").unwrap(), 0, &calls);
    let refusal = client.log_chunk(&cluster.client().store_chunk(&chunk, object).await.unwrap()).await.unwrap_err();
    assert!(matches!(&refusal, Error::Refused(problem) if problem.status == 413), "{refusal}");

    let batch = |number: usize| {
        let calls = calls[number * BATCH_UPDATES_MAX..][..BATCH_UPDATES_MAX].iter().copied().map(Change::Insert);
        Batch::numbered(Source::new("switch").unwrap(), number as u64 * ROWS, calls)
    };
    client.write(&batch(0)).await.unwrap();
    let workers = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "worker"));
    workers.iter().for_each(|worker| worker.freeze());
    let mut taken = 1;
    while client.write(&batch(taken)).await.is_ok() {
        taken += 1;
        assert!(taken < 45, "the hub's owner cannot hold what was acknowledged");
    }
    assert!(taken > 10, "only {taken} batches were taken");
}

#[tokio::test]
async fn neither_a_large_chunk_nor_endless_marks_take_the_room_for_inserts() {
    let cluster = start(&[&["--workers", "2"], &LIMIT[..]].concat()).await;
    let client = cluster.client().with_patience(Duration::ZERO);
    let calls = Vec::from_iter((0..500_000).map(|row| Edge { src: 2 * row, dst: 2 * row + 1, weight: 1, time: 0 }));
    let (chunk, object) = BulkChunk::pack(Source::new("bulk").unwrap(), 0, &calls);
    let stored = cluster.client().store_chunk(&chunk, object).await.unwrap();
    let refusal = client.log_chunk(&stored).await.unwrap_err();
    assert!(matches!(&refusal, Error::Refused(problem) if problem.status == 413), "{refusal}");

    let marks = |batch: u64, mark: fn(u64) -> Change| {
        Batch::numbered(Source::new("marks").unwrap(), batch * ROWS, (batch * ROWS..(batch + 1) * ROWS).map(mark))
    };
    let mut batch = 0;
    let refusal = loop {
        match client.write(&marks(batch, [Change::Flag, Change::Clear][batch as usize % 2])).await {
            Ok(position) => await_position(&cluster, position).await,
            Err(refusal) => break refusal.to_string(),
        }
        batch += 1;
        assert!(batch < 20, "there is no end to the marks");
    };
    assert!(refusal.contains("marks that memory_limit allows"), "{refusal}");
    client.write(&strangers(0, 0)).await.unwrap();
    apply(&cluster, "unflags", &Vec::from_iter((0..ROWS).map(Change::Unflag))).await;
    client.write(&marks(batch, Change::Flag)).await.unwrap();
    assert_within_limit(&cluster);
}

#[tokio::test]
async fn marks_are_bounded_without_a_limit_too() {
    let cluster = start(&["--workers", "1"]).await;
    let gateways = Vec::from_iter(cluster.client().with_patience(Duration::ZERO).for_each_gateway());
    let clears = |batch: u64| {
        Batch::numbered(
            Source::new("marks").unwrap(),
            batch * ROWS,
            (batch * ROWS..(batch + 1) * ROWS).map(Change::Clear),
        )
    };
    let mut batch = 0;
    loop {
        match gateways[batch as usize % 2].write(&clears(batch)).await {
            Ok(_) => batch += 1,
            Err(refusal) if refusal.to_string().contains("marks that memory_limit allows") => break,
            Err(refusal) => assert!(refusal.is_temporary(), "{refusal}"),
        }
        assert!(batch <= 105, "there is no end to the marks");
    }
    assert!(batch >= 95, "only {batch} batches were taken");
    apply(&cluster, "room", &Vec::from_iter((0..ROWS).map(Change::Unflag).chain([insert(1, 2, 1, 0)]))).await;
    cluster.client().write(&clears(batch)).await.unwrap();
}

/// Retires all but the first of the second replica's workers at once, and waits until that one is in step alone.
async fn shrink_to_one(cluster: &Cluster, workers: usize) {
    await_in_step(cluster, [true, true]).await;
    // With the active coordinator held up, all the orders count as one.
    let term = |node: &tidewater_harness::Node| {
        cluster.log(&node.name).rsplit_once("active coordinator term=")?.1.lines().next()?.parse::<u64>().ok()
    };
    let active = cluster.coordinators().into_iter().max_by_key(term).unwrap();
    active.freeze();
    let (client, names) =
        (cluster.client(), Vec::from_iter((workers + 1..2 * workers).map(|it| format!("worker-{it}"))));
    let ordering = futures::future::try_join_all(names.iter().map(|name| client.retire(name, true)));
    let thawing = async {
        let retired = async || get(cluster, "/v1/status").await.json()["orders"]["retired"].as_array().unwrap().len();
        eventually("every order is logged", async || retired().await == names.len()).await;
        active.thaw();
    };
    tokio::join!(ordering, thawing).0.unwrap();
    let is_alone = async || {
        let replica = &get(cluster, "/v1/status").await.json()["replicas"][1];
        replica["worker_count"] == 1 && replica["in_step"] == true
    };
    eventually("one worker takes over an empty graph", is_alone).await;
}

#[tokio::test]
async fn an_empty_replica_shrinks_from_eight_workers_to_one_at_once() {
    shrink_to_one(&start(&[&["--workers", "8", "--replicas", "2"], &LIMIT[..]].concat()).await, 8).await;
}

#[tokio::test]
async fn a_replica_that_was_full_when_it_froze_refuses_no_insert() {
    let cluster = start(&[&["--workers", "3", "--replicas", "2", "--placement", "hash"], &LIMIT[..]].concat()).await;
    shrink_to_one(&cluster, 3).await;
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
    let short_replica = async || get(&cluster, "/v1/status").await.json()["replicas"][1].clone();
    let is_full = |replica: &Value| {
        replica["resident_bytes"].as_u64() >= Some((128 << 20) / 100 * 80)
            || replica["health"].to_string().contains("out of memory")
    };
    let mut batch = 0;
    while !is_full(&short_replica().await) {
        let position = client.write(&strangers(batch, 0)).await.unwrap();
        await_position(&cluster, position).await;
        let has_followed = async || {
            let replica = short_replica().await;
            replica["cutoff"].as_u64() >= Some(position) || is_full(&replica)
        };
        eventually("the short replica follows", has_followed).await;
        batch += 1;
        assert!(batch < 70, "the short replica never fills");
    }
    cluster.node("worker-3").freeze();
    await_in_step(&cluster, [true, false]).await;
    client.write(&strangers(batch, 0)).await.unwrap();
    assert!(!client.status(Wanted::LATEST).await.unwrap().value.memory_full);
}

#[tokio::test]
async fn pins_that_fill_a_worker_give_way_to_inserts() {
    const SUBSCRIBERS: u64 = 100_000;
    let cluster = start(&[&["--workers", "1"], &LIMIT[..]].concat()).await;
    let mut seq = 0;
    // The same edges every time, so that the graph does not grow but all of its pages change.
    let mut call_everyone = async |steps: &[u64]| {
        let calls =
            steps.iter().flat_map(|step| (0..SUBSCRIBERS).map(move |id| insert(id, (id + step) % SUBSCRIBERS, 1, 0)));
        for calls in Vec::from_iter(calls).chunks(BATCH_UPDATES_MAX) {
            let batch = Batch::numbered(Source::new("switch").unwrap(), seq, calls.to_vec());
            await_position(&cluster, cluster.client().write(&batch).await.unwrap()).await;
            seq += ROWS;
        }
    };
    call_everyone(&[1, 2, 3, 5, 8, 13]).await;
    let gateways = Vec::from_iter(cluster.client().for_each_gateway());
    let mut pins = Vec::new();
    let is_gone = async |pin: &tidewater_client::Pin| {
        let download = pin.export(Export::Flags, &ExportOptions::default()).await;
        matches!(download, Err(Error::Refused(problem)) if problem.status == 410)
    };
    while pins.is_empty() || !is_gone(&pins[0]).await {
        assert!(pins.len() < 16, "all the pins that two gateways allow have not filled the worker");
        pins.push(gateways[pins.len() % 2].pin(Wanted::LATEST).await.unwrap());
        call_everyone(&[1]).await;
    }
    println!("the first of {} pins gave way", pins.len());
    call_everyone(&[1]).await;
    assert_within_limit(&cluster);
}

#[tokio::test]
async fn a_chain_that_costs_one_program_its_square_switches_that_off_and_stops_no_other() {
    let cluster = start(&[&["--workers", "1", "--programs", "fraud,wcc"], &LIMIT[..]].concat()).await;
    let chain = |ids: &[u64]| Vec::from_iter(ids.windows(2).map(|pair| insert(pair[0], pair[1], 1, 0)));
    apply(&cluster, "honest", &chain(&Vec::from_iter(0..6_000))).await;
    assert_eq!(get(&cluster, "/v1/subscribers/1?program=wcc").await.status, 200);

    // In this order, each number hears of every label that is higher than its own, one after another.
    let mut ids = Vec::from_iter(10_000..16_000);
    ids.sort_by_key(|&id| mix(id));
    apply(&cluster, "crafted", &chain(&ids)).await;
    get(&cluster, "/v1/subscribers/1?program=wcc").await.assert_refused(409, "memory_limit");
    assert_eq!(get(&cluster, "/v1/subscribers/10000").await.status, 200);
    assert_within_limit(&cluster);
}
