//! What the audit file says became of each mark.

use std::collections::{BTreeMap, BTreeSet};

use super::*;

fn lines(cluster: &Cluster) -> Vec<Value> {
    let text = std::fs::read_to_string(cluster.dir().join("data/gateway-0.audit")).unwrap();
    text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

/// Sends a batch, and returns the lines of its request once they include its outcome.
async fn audited(cluster: &Cluster, rows: &str) -> Vec<Value> {
    let position = post_rows(cluster, rows).await.json()["position"].clone();
    let outcome =
        || lines(cluster).into_iter().find(|line| line["action"] == "applied" && line["position"] == position);
    eventually("the outcome", async || outcome().is_some()).await;
    let request = outcome().unwrap()["request"].clone();
    lines(cluster).into_iter().filter(|line| line["request"] == request).collect()
}

#[tokio::test]
async fn the_marks_that_took_effect_by_the_manuals_rule_are_those_with_a_new_id_and_a_condition_that_held() {
    let cluster = start(&["--workers=3"]).await;
    let (mut rng, mut seen, mut states) = (fastrand::Rng::with_seed(1), BTreeSet::new(), BTreeMap::new());
    let ops = [("flag", "flagged"), ("clear", "cleared"), ("unflag", "unmarked")];
    for batch in 0..12 {
        let (mut marks, mut rows, mut expected) = (Vec::new(), Vec::new(), Vec::new());
        for row in 1..=30_u64 {
            let condition = rng.choice(ops).filter(|_| rng.bool()).map(|(_, state)| state);
            let new = (rng.u64(..60 * (batch + 1)), rng.u64(100..106), rng.choice(ops).unwrap(), condition);
            let mark @ (seq, id, (op, after), condition) =
                rng.choice(&marks).copied().filter(|_| rng.u8(..5) == 0).unwrap_or(new);
            let suffix = condition.map(|state| format!("_if_{state}")).unwrap_or_default();
            rows.push(format!("desk,{seq},{op}{suffix},{id},,,"));
            marks.push(mark);
            let state = states.entry(id).or_insert("unmarked");
            if seen.insert(seq) && condition.is_none_or(|condition| condition == *state) {
                *state = after;
                expected.push(row);
            }
        }
        let lines = audited(&cluster, &rows.join("\n")).await;
        let is_skipped = |row: &u64| lines.iter().any(|line| line["action"] == "skipped" && line["row"] == *row);
        let told = Vec::from_iter(lines.iter().filter_map(|line| line["row"].as_u64()).filter(|row| !is_skipped(row)));
        assert_eq!(told, expected, "{rows:#?}");
        assert_eq!(lines.last().unwrap()["marks"], expected.len());
    }
}

#[tokio::test]
#[should_panic = "a mark has no outcome"]
async fn expected_failure_a_gateway_that_is_killed_before_it_hears_a_marks_outcome_never_writes_it() {
    let mut cluster = start(&["--workers=1"]).await;
    audited(&cluster, "desk,1,flag,100,,,").await;
    cluster.node("worker-0").freeze();
    assert_eq!(post_rows(&cluster, "desk,2,flag,101,,,").await.status, 200);
    cluster.crash();
    cluster.resume(&["--workers=1"]);
    audited(&cluster, "desk,3,flag,102,,,").await;
    assert_eq!(lines(&cluster).iter().filter(|line| line["action"] == "applied").count(), 3, "a mark has no outcome");
}
