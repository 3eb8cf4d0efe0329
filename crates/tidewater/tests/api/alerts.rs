//! The feed of alerts, and the gateway's timeline.

use std::collections::BTreeMap;

use serde_json::json;
use tidewater_client::{Alert, AlertEvent, Alerts, Profile, Subscription};
use tokio::time::timeout;

use super::inquiries::{expected, town};
use super::replicas::await_in_step;
use super::*;

const THRESHOLD: u64 = 150;

/// The crossings between two graphs, by the reference.
fn crossings(before: &[Change], after: &[Change]) -> Vec<Alert> {
    let by_id = |changes| BTreeMap::from_iter(expected(changes).1.into_iter().map(|profile| (profile.id, profile)));
    let (before, mut after) = (by_id(before), by_id(after));
    for &id in before.keys() {
        after.entry(id).or_insert(Profile {
            id,
            community: 0,
            risk: 0,
            score: 0,
            flagged: false,
            cleared: false,
            scored: true,
        });
    }
    let previous_score = |id| before.get(&id).map_or(0, |profile| profile.score);
    let changes = after.into_values().map(|profile| Alert { profile, previous_score: previous_score(profile.id) });
    changes.filter(|it| (it.previous_score >= THRESHOLD) != (it.profile.score >= THRESHOLD)).collect()
}

async fn news(feed: &mut Alerts) -> AlertEvent {
    let first_news = async {
        loop {
            match feed.next().await.unwrap() {
                AlertEvent::Progress { .. } | AlertEvent::Delayed { .. } => {}
                event => return event,
            }
        }
    };
    timeout(PATIENCE, first_news).await.unwrap()
}

async fn superstep(cluster: &Cluster) -> u64 {
    cluster.client().status(Wanted::LATEST).await.unwrap().superstep
}

async fn superstep_at_a_shared_cutoff(cluster: &Cluster) -> u64 {
    let level = async {
        loop {
            let status = cluster.client().status(Wanted::LATEST).await.unwrap();
            if status.value.replicas.iter().all(|replica| replica.cutoff == status.cutoff) {
                return status.superstep;
            }
        }
    };
    timeout(PATIENCE, level).await.unwrap()
}

#[tokio::test]
async fn every_crossing_is_told_once_whether_live_resumed_or_through_another_gateway() {
    let cluster = start(&["--workers", "3", "--programs", "cdlp:1,fraud"]).await;
    let mut graph = town();
    apply(&cluster, "town", &graph).await;
    let began = superstep(&cluster).await;
    let (mut live, mut told) = (cluster.client().alerts(THRESHOLD, began), Vec::new());
    for step in 0..12 {
        // A loner comes, and the one before goes and leaves its place in the table to a later one.
        let loners = [Change::Flag(5000 + step), Change::Unflag(4999 + step)];
        let (circle, before) = (600 + 12 * step, graph.clone());
        graph.extend(loners.into_iter().chain([0, 1, 2].map(|member| Change::Flag(circle + member))));
        graph.extend((circle - 120..circle - 108).chain([circle - 12, circle - 11]).map(Change::Unflag));
        let position = apply(&cluster, &format!("step-{step}"), &graph[before.len()..]).await;
        let event = news(&mut live).await;
        let AlertEvent::Alerts { cutoff, alerts, .. } = &event else { panic!("{event:?}") };
        assert_eq!((*cutoff, alerts), (position, &crossings(&before, &graph)));
        told.push(event);
        if step == 3 || step == 7 {
            let gateway = cluster.node(&format!("gateway-{}", step / 4));
            gateway.kill();
            cluster.successor(&gateway);
        }
    }

    let mut late = cluster.client().alerts(THRESHOLD, began);
    for event in &told {
        assert_eq!(&news(&mut late).await, event);
    }
    let resuming = request(&cluster, Method::GET, &format!("/v1/alerts?threshold={THRESHOLD}&after={began}"));
    let mut response = resuming.header("last-event-id", told[10].superstep()).send().await.unwrap();
    assert_eq!(response.headers()["content-type"], "text/event-stream");
    let mut text = String::new();
    while !text.contains("previous_score") {
        text += str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
    }
    let (_, first_alerts) = text.split_once("event: alerts\n").unwrap();
    let own = late.place().cluster.unwrap();
    assert!(first_alerts.starts_with(&format!("id: {own}:{}\n", told[11].superstep())), "{text}");
    get(&cluster, "/v1/alerts?threshold=0").await.assert_refused(400, "from 1 to 1000");
    for parameters in ["", "where=flagged&threshold=1", "where=flagged&column=score"] {
        get(&cluster, &format!("/v1/alerts?{parameters}")).await.assert_refused(400, "either");
    }
}

#[tokio::test]
async fn a_feed_has_no_gap_when_its_replica_is_lost_whether_it_is_open_or_is_resumed_afterwards() {
    let cluster = start(&["--workers", "1", "--replicas", "2"]).await;
    let mut graph = town();
    apply(&cluster, "town", &graph).await;
    for step in 0..4 {
        await_in_step(&cluster, [true, true]).await;
        let told = superstep_at_a_shared_cutoff(&cluster).await;
        let gateway = Client::new([&cluster.gateways()[step as usize / 2]]).unwrap().with_patience(PATIENCE);
        let mut feed = gateway.alerts(THRESHOLD, told);
        if step % 2 == 0 {
            feed.next().await.unwrap();
        }
        // With its only worker frozen, the replica that the feed is with cannot recover.
        let worker = cluster.node(&format!("worker-{}", told % 10));
        worker.freeze();
        let before = graph.clone();
        graph.extend([0, 1, 2].map(|member| Change::Flag(600 + 12 * step + member)));
        apply(&cluster, &format!("step-{step}"), &graph[before.len()..]).await;
        let event = news(&mut feed).await;
        let AlertEvent::Alerts { superstep, alerts, .. } = event else { panic!("{event:?}") };
        assert_eq!(alerts, crossings(&before, &graph));
        assert_ne!(feed.place().superstep % 10, told % 10);
        assert_eq!(
            superstep,
            feed.place().superstep / 1000 * 1000,
            "every replica tells it under its cutoff's first number"
        );
        worker.thaw();
    }
}

#[tokio::test]
async fn the_first_program_answers_plain_reads_and_alerts_watch_any_program_and_column() {
    let cluster = start(&["--workers", "2", "--programs", "cdlp:1,pagerank:1,fraud"]).await;
    let began = superstep(&cluster).await;
    apply(&cluster, "a", &[Change::Flag(7)]).await;
    let plain = get(&cluster, "/v1/subscribers/7").await.json();
    assert_eq!((&plain["label"], plain.get("score")), (&json!(7), None));
    assert_eq!(get(&cluster, "/v1/rings").await.json()["rings"], json!([]));

    let first_alert = async |program: &str, column: Option<&str>| {
        let subscription = Subscription { program: Some(program.into()), column: column.map(Into::into), threshold: 1 };
        let mut feed = cluster.client().alerts_for::<serde_json::Value>(subscription, began);
        loop {
            if let AlertEvent::Alerts { mut alerts, .. } = feed.next().await.unwrap() {
                return alerts.remove(0);
            }
        }
    };
    let flag =
        json!({"id": 7, "community": 7, "risk": 1000, "score": 1000, "flagged": true, "previous_flagged": false});
    assert_eq!(timeout(PATIENCE, first_alert("fraud", Some("flagged"))).await.unwrap(), flag);
    let rank = &get(&cluster, "/v1/subscribers/7?program=pagerank&raw=true").await.json()["rank"];
    let rise = json!({"id": 7, "rank": rank, "previous_rank": 0});
    assert_eq!(timeout(PATIENCE, first_alert("pagerank", None)).await.unwrap(), rise);

    get(&cluster, "/v1/alerts?threshold=1&program=cdlp").await.assert_refused(400, "ids cross no threshold");
    get(&cluster, "/v1/alerts?threshold=1&column=rank").await.assert_refused(400, "fraud has no column");
    get(&cluster, "/v1/alerts?threshold=2&column=flagged").await.assert_refused(400, "from 1 to 1");
    get(&cluster, "/v1/suspects?program=pagerank").await.assert_refused(400, "gives no scores");
}

#[tokio::test]
async fn a_place_in_another_cluster_gets_a_gap_and_then_the_present() {
    let mut cluster = start(&["--workers", "1"]).await;
    for id in 0..20 {
        apply(&cluster, &format!("flag-{id}"), &[Change::Flag(id)]).await;
    }
    let client = cluster.client();
    let mut running = client.alerts(1000, superstep(&cluster).await);
    running.next().await.unwrap();
    let saved = running.place();

    assert!(cluster.supervisor().stop().success());
    std::fs::remove_dir_all(cluster.dir().join("data")).unwrap();
    cluster.resume(&["--workers", "1"]);
    let mut feeds = [running, cluster.client().resume_alerts(Subscription::at(1000), saved)];
    for feed in &mut feeds {
        assert!(matches!(news(feed).await, AlertEvent::Gap { after: 0, superstep } if superstep < saved.superstep));
    }
    apply(&cluster, "new", &[Change::Flag(77)]).await;
    for feed in &mut feeds {
        assert!(matches!(news(feed).await, AlertEvent::Alerts { alerts, .. } if alerts[0].profile.id == 77));
        assert_ne!(feed.place().cluster, saved.cluster);
    }
}

#[tokio::test]
async fn a_recovery_leaves_a_gap_in_the_feed_and_its_reason_in_the_timeline() {
    let cluster = start(&["--workers", "3", "--repairs", "false"]).await;
    apply(&cluster, "a", &test_vector()).await;
    let began = superstep(&cluster).await;
    let mut feed = cluster.client().alerts(1000, began);
    feed.next().await.unwrap();
    cluster.node("worker-1").kill();
    assert!(
        matches!(news(&mut feed).await, AlertEvent::Gap { after, superstep } if began <= after && after < superstep)
    );

    // There may be a second recovery, if the first went ahead without the worker.
    for id in 100.. {
        apply(&cluster, &format!("flag-{id}"), &[Change::Flag(id)]).await;
        if let AlertEvent::Alerts { alerts, .. } = news(&mut feed).await {
            assert!(alerts.iter().all(|alert| alert.profile.id >= 100 && alert.previous_score == 0));
            break;
        }
    }
    let timeline = get(&cluster, "/v1/timeline").await.json();
    let epochs = timeline["epochs"].as_array().unwrap();
    assert!(epochs.iter().any(|epoch| epoch["reason"].as_str().unwrap().contains("worker-1")), "{epochs:?}");
}
