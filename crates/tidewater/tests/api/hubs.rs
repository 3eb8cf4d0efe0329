//! Subscribers with over 1,024 contacts, under models that score them and that do not.

use std::fs;
use std::ops::Range;

use serde_json::json;
use tidewater_client::AlertEvent;

use super::models::ring_and_victims;
use super::*;

/// A member of [`ring_and_victims`], which has so many contacts there.
const MEMBER: u64 = 5;
const CONTACTS: u64 = 211;
const FIRST_VICTIM: u64 = 1_000_000;

/// The calls that take [`MEMBER`] from one number of contacts to another.
fn calls(contacts: Range<u64>) -> Vec<Change> {
    contacts.map(|nth| insert(MEMBER, FIRST_VICTIM + nth, 1, 70)).collect()
}

fn expiries(contacts: Range<u64>) -> Vec<Change> {
    contacts.map(|nth| Change::Expire { src: MEMBER, dst: FIRST_VICTIM + nth }).collect()
}

fn export_warns_of_hubs(cluster: &Cluster) -> bool {
    let mut command = Command::new(BINARY);
    let output = command.args(["export", "subscribers"]).env("TIDEWATER_URL", &cluster.gateways()[0]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap().contains("does not score hubs")
}

#[tokio::test]
async fn a_score_stays_exact_and_an_alert_while_its_subscriber_crosses_the_limits_of_hubs_both_ways() {
    let cluster = start(&["--workers", "3", "--programs", "suspicion"]).await;
    // The score takes it for a hub above 1,024 contacts, and the engine tallies its contacts above 1,280.
    let steps = [
        (1_024, [ring_and_victims(), calls(CONTACTS..1_024)].concat()),
        (1_025, calls(1_024..1_025)),
        (1_025, vec![Change::Flag(1), Change::Flag(2)]),
        (3_000, calls(1_025..3_000)),
        // Only its contacts change: their calls to it, their marks, and their levels.
        (3_000, Vec::from_iter((1_025..1_400).map(|nth| insert(FIRST_VICTIM + nth, MEMBER, 1, 70)))),
        (3_000, Vec::from_iter((0..12).filter(|&id| id != MEMBER).map(Change::Clear))),
        (3_000, Vec::from_iter((0..12).map(Change::Unflag))),
        (3_000, Vec::from_iter((1_025..1_400).map(|nth| Change::Expire { src: FIRST_VICTIM + nth, dst: MEMBER }))),
        (1_025, expiries(1_025..3_000)),
        (1_024, expiries(1_024..1_025)),
    ];
    let mut scores = Vec::new();
    for (number, (degree, changes)) in steps.iter().enumerate() {
        apply(&cluster, &format!("step{number}"), changes).await;
        run(&cluster, &["verify"]).unwrap();
        let explanation = get(&cluster, &format!("/v1/subscribers/{MEMBER}/explanation")).await.json();
        assert_eq!((&explanation["degree"], explanation.get("scored")), (&json!(degree), None), "{explanation}");
        scores.push(explanation["score"].as_u64().unwrap());
    }
    assert!(scores.iter().all(|&score| score >= 500), "{scores:?}");
    assert!(scores[5] < scores[4] && scores[5] < scores[6], "its accomplices made no difference: {scores:?}");
    assert!(!export_warns_of_hubs(&cluster));
}

#[tokio::test]
async fn a_model_of_version_3_says_that_a_hub_is_not_scored_and_never_that_it_has_fallen() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("model.json");
    fs::write(&path, super::models::RELEASED_MODEL).unwrap();
    let cluster = start(&["--workers", "2", "--model", path.to_str().unwrap()]).await;
    apply(&cluster, "ring", &[ring_and_victims(), calls(CONTACTS..1_024)].concat()).await;
    let client = cluster.client();
    let before = client.subscriber(MEMBER, Wanted::LATEST).await.unwrap();
    let subscriber = before.value.unwrap();
    assert!(subscriber.scored && subscriber.score >= 500, "{subscriber:?}");

    let mut feed = client.alerts(500, before.superstep);
    apply(&cluster, "victim", &calls(1_024..1_025)).await;
    let (alerts, unscored) = loop {
        match feed.next().await.unwrap() {
            AlertEvent::Alerts { alerts, unscored, .. } => break (alerts, unscored),
            event => assert!(!matches!(event, AlertEvent::Gap { .. })),
        }
    };
    let told = Vec::from_iter(unscored.iter().map(|it| (it.profile.id, it.profile.scored, it.previous_score)));
    assert_eq!((alerts, told), (Vec::new(), vec![(MEMBER, false, subscriber.score)]));

    for (path, pointer) in [
        (format!("{MEMBER}"), "/scored"),
        (format!("{MEMBER}/explanation"), "/scored"),
        (format!("{MEMBER}/evidence"), "/members/0/scored"),
        (format!("{}/contacts", FIRST_VICTIM + 1_024), "/contacts/0/scored"),
    ] {
        let answer = get(&cluster, &format!("/v1/subscribers/{path}")).await.json();
        assert_eq!(answer.pointer(pointer), Some(&json!(false)), "{path}: {answer}");
    }
    assert_eq!(get(&cluster, &format!("/v1/screen/{MEMBER}")).await.json()["scored"], false);
    let explained = run(&cluster, &["explain", &MEMBER.to_string()]).unwrap();
    assert!(explained.contains("is not scored in") && explained.contains("it has 1025 contacts"), "{explained}");
    let got = run(&cluster, &["get", &MEMBER.to_string()]).unwrap();
    assert!(got.contains("scored") && !got.contains("score "), "{got}");
    assert!(export_warns_of_hubs(&cluster));
    run(&cluster, &["verify"]).unwrap();

    apply(&cluster, "expiry", &expiries(1_024..1_025)).await;
    assert_eq!(client.subscriber(MEMBER, Wanted::LATEST).await.unwrap().value, Some(subscriber));
}
