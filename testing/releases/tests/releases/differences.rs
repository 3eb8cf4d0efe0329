//! One replica really computes a wrong result.

use std::fs;

use tidewater_client::{AlertEvent, State, Subscription};

use super::*;

/// A cluster in which subscriber 0 has made one call.
async fn start(replicas: usize) -> Cluster {
    let cluster =
        Cluster::start(BINARY, &["--workers", "2", "--replicas", &replicas.to_string(), "--programs", "degree"]);
    call(&cluster.client(), 1).await;
    all_in_step(&cluster, &vec![0; replicas]).await;
    cluster
}

fn set_faulty(cluster: &Cluster, replica: usize, is_faulty: bool) {
    let file = cluster.dir().join(format!("fault-in-replica-{replica}"));
    if is_faulty { fs::write(file, "") } else { fs::remove_file(file) }.unwrap();
}

/// Waits until the active coordinator, which may be any of them, has logged these words.
async fn await_log(cluster: &Cluster, words: &str) {
    eventually(words, async || cluster.coordinators().iter().any(|node| cluster.log(&node.name).contains(words))).await;
}

/// Waits until readers are told that an operator must decide.
async fn await_halt(cluster: &Cluster) {
    let impatient = cluster.client().with_patience(Duration::ZERO);
    eventually("the halt", async || {
        let at_once = Wanted { wait_ms: 0, ..Wanted::LATEST };
        impatient.subscriber(0, at_once).await.is_err_and(|error| error.to_string().contains("tidewater trust"))
    })
    .await;
}

#[tokio::test]
async fn a_majority_goes_on_and_the_odd_one_out_is_served_again_once_it_agrees() {
    let cluster = start(3).await;
    let client = cluster.client();
    let before = all_in_step(&cluster, &[0; 3]).await;
    set_faulty(&cluster, 2, true);
    let position = call(&client, 2).await;
    // Each cutoff has a thousand numbers, and the last digit is the replica's.
    let faulty_superstep = client.status(Wanted::including(position)).await.unwrap().superstep / 1000 * 1000 + 2;
    // It recomputes, is still wrong, and halts.
    eventually("the halt", async || status(&cluster).await.replicas[2].health.state == State::Halted).await;
    await_log(&cluster, "results differ").await;
    for number in 3..10 {
        assert_eq!(degree(&client, call(&client, number).await).await.unwrap(), number);
    }

    set_faulty(&cluster, 2, false);
    cluster.node("worker-4").kill();
    all_in_step(&cluster, &[0, 0, before[2]]).await;

    // The faulty replica told its client that subscriber 0 had reached 3, which the others cannot put right.
    let subscription = Subscription { program: Some("degree".into()), ..Subscription::at(3) };
    let mut feed = client.alerts_for::<serde::de::IgnoredAny>(subscription, faulty_superstep);
    assert!(matches!(feed.next().await.unwrap(), AlertEvent::Progress { .. }));
    let event = feed.next().await.unwrap();
    assert!(matches!(event, AlertEvent::Gap { .. }), "{event:?}");
}

#[tokio::test]
async fn two_that_differ_twice_halt_until_an_operator_trusts_one() {
    let cluster = start(2).await;
    assert!(run(&cluster, &["trust", "0"]).unwrap_err().contains("is not disputed"));
    set_faulty(&cluster, 1, true);
    let position = call(&cluster.client(), 2).await;
    await_log(&cluster, "its results differed from another replica's").await;

    await_halt(&cluster).await;
    assert!(degree(&cluster.client().with_patience(Duration::ZERO), position).await.is_err());

    // The operator first chooses the wrong one.
    run(&cluster, &["trust", "1"]).unwrap();
    assert_eq!(degree(&cluster.client(), position).await.unwrap(), 3);
    run(&cluster, &["trust", "0"]).unwrap();
    assert_eq!(degree(&cluster.client(), position).await.unwrap(), 2);
    assert_eq!(status(&cluster).await.replicas[1].health.state, State::Halted);
    set_faulty(&cluster, 1, false);
    cluster.node("worker-2").kill();
    all_in_step(&cluster, &[0, 0]).await;
}

#[tokio::test]
async fn two_that_have_halted_are_backed_up_and_rebuilt_though_the_log_lacks_its_beginning() {
    let first = start(2).await;
    let [old, new] = ["old", "new"].map(|name| first.dir().join(name).display().to_string());
    let has_checkpoint =
        || !run(&first, &["backup", "--out", &old, "--overwrite"]).unwrap().contains("the graph at 0,");
    eventually("a checkpoint", async || has_checkpoint()).await;
    let options = ["--workers=1", "--replicas=2", "--programs=degree"];
    let mut cluster = Cluster::start(BINARY, &[&options[..], &["--restore", &old]].concat());
    all_in_step(&cluster, &[0, 0]).await;
    set_faulty(&cluster, 1, true);
    let position = call(&cluster.client(), 2).await;
    await_halt(&cluster).await;

    // Whether a checkpoint from before the difference is still kept depends on their pace.
    let insist = |cluster: &Cluster, command: &[&str]| {
        if let Err(refusal) = run(cluster, command) {
            assert!(refusal.contains("after they last agreed"), "{refusal}");
            run(cluster, &[command, &["--accept-loss"]].concat()).unwrap();
        }
    };
    insist(&cluster, &["backup", "--out", &new]);
    let restored = Cluster::start(BINARY, &["--workers=1", "--restore", &new]);
    assert_eq!(degree(&restored.client(), position).await.unwrap(), 2);

    cluster.crash();
    insist(&cluster, &["rebuild", "--dir", cluster.dir().to_str().unwrap()]);
    set_faulty(&cluster, 1, false);
    cluster.resume(&options);
    assert_eq!(degree(&cluster.client(), position).await.unwrap(), 2);
}

#[tokio::test]
async fn a_faulty_release_on_a_shadow_harms_nobody_and_cannot_be_promoted() {
    let cluster = start(2).await;
    let client = cluster.client();
    assert!(run(&cluster, &["shadow", "start"]).unwrap().contains("Replica 1 is a shadow"));
    let before = all_in_step(&cluster, &[0, 0]).await;
    set_faulty(&cluster, 1, true);
    for number in 2..10 {
        assert_eq!(degree(&client, call(&client, number).await).await.unwrap(), number);
    }
    let comparison = client.compare_shadow(None).await.unwrap();
    assert_eq!((comparison.same_graph, comparison.compared), (true, 10));
    // Subscriber 1 has had no call since the fault began, so it need not have been computed again.
    assert!(comparison.columns[0].different >= 9, "{comparison:?}");
    eventually("the digests", async || client.serving().await.unwrap().shadow.unwrap().agrees == Some(false)).await;
    assert!(run(&cluster, &["shadow", "promote"]).unwrap_err().contains("its results differ"));
    assert!(run(&cluster, &["shadow", "stop"]).is_err_and(|why| why.contains("restart its workers")));

    set_faulty(&cluster, 1, false);
    cluster.node("worker-2").kill();
    let mended = all_in_step(&cluster, &[0, before[1]]).await;
    run(&cluster, &["shadow", "stop"]).unwrap();
    assert_eq!(all_in_step(&cluster, &[0, mended[1]]).await[0], before[0]);
}

/// See journal/bugs/wrong-replica-is-served-until-the-next-comparison.md.
#[tokio::test]
#[should_panic = "a wrong result was served"]
async fn limit_a_wrong_replica_is_served_while_the_other_is_silent() {
    let cluster = start(2).await;
    let client = cluster.client();
    set_faulty(&cluster, 1, true);
    cluster.node("worker-0").freeze();
    let served = degree(&client, call(&client, 2).await).await.ok();
    drop(cluster);
    assert!(served.is_none_or(|degree| degree == 2), "a wrong result was served");
}
