//! A program of one's own has columns called `score` and `matches`, and reads activities as it starts.

use tidewater_client::{AlertEvent, Interest};

use super::*;

#[derive(Debug, PartialEq, serde::Deserialize)]
struct Match {
    matches: bool,
    namesake_matches: u64,
}

#[tokio::test]
async fn they_hide_neither_a_suspect_from_a_snapshot_nor_whether_a_rule_matches() {
    let cluster = Cluster::start(BINARY, &["--workers", "1", "--programs", "namesake,suspicion"]);
    let client = cluster.client();
    let before = client.status(Wanted::LATEST).await.unwrap().superstep;
    for number in 1..=40 {
        client.status(Wanted::including(call(&client, number).await)).await.unwrap();
    }
    let score = client.suspects(1, Wanted::LATEST).await.unwrap().value[0].score;
    let place = cluster.dir().join("snapshots").display().to_string();
    run(&cluster, &["snapshot", "--to", &place]).unwrap();
    let history = run(&cluster, &["history", "0", "--from", &place, "--json"]).unwrap().replace(' ', "");
    assert!(history.contains(&format!("\"score\":{score}")) && history.contains("\"namesake_score\":0"), "{history}");

    let mut feed = client.alerts_for::<Match>(Interest::Rule { condition: "matches > 0".into() }, before);
    loop {
        if let AlertEvent::Alerts { alerts, .. } = feed.next().await.unwrap() {
            break assert_eq!(alerts[0], Match { matches: true, namesake_matches: 7 });
        }
    }
}

#[tokio::test]
async fn a_starting_value_follows_its_activity() {
    let cluster = Cluster::start(BINARY, &["--workers", "2", "--window", "7d", "--programs", "namesake"]);
    for calls in 1..=3 {
        let file = cluster.dir().join(format!("{calls}.csv"));
        std::fs::write(&file, format!("src,dst,time,seconds\n5,0,{},9\n", 1_700_000_000 + calls)).unwrap();
        run(&cluster, &["import", file.to_str().unwrap(), "--duration", "seconds"]).unwrap();
        let position = cluster.client().write(&Batch::default()).await.unwrap();
        assert_eq!(degree(&cluster.client(), position).await.unwrap(), calls);
    }
}
