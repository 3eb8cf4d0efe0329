//! What the audit file says became of each mark.

use std::collections::{BTreeMap, BTreeSet};

use super::*;

fn lines(cluster: &Cluster) -> Vec<Value> {
    let text = std::fs::read_to_string(cluster.dir().join("data/gateway-0.audit")).unwrap();
    text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

/// Sends a batch, and returns the lines of its request once they include its outcome.
pub(super) async fn audited(cluster: &Cluster, rows: &str) -> Vec<Value> {
    lines_about(cluster, &post_rows(cluster, rows).await.json()["position"]).await
}

async fn lines_about(cluster: &Cluster, position: &Value) -> Vec<Value> {
    let outcome =
        || lines(cluster).into_iter().find(|line| line["action"] == "applied" && line["position"] == *position);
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
async fn the_successor_of_a_gateway_that_was_killed_writes_the_outcomes_that_it_had_not_heard() {
    let options = ["--workers=1", "--checkpoint-interval=1h"];
    let mut cluster = start(&options).await;
    audited(&cluster, "desk,1,flag,100,,,").await;
    cluster.node("worker-0").freeze();
    let rows = "desk,1,flag,100,,,\ndesk,2,flag,101,,,\ndesk,3,clear_if_unmarked,100,,,";
    let position = post_rows(&cluster, rows).await.json()["position"].clone();
    cluster.crash();
    cluster.resume(&options);
    let actions = Vec::from_iter(lines_about(&cluster, &position).await.iter().map(|line| line["action"].clone()));
    assert_eq!(actions[..6], ["flag", "flag", "clear", "skipped", "skipped", "applied"]);
    let notes = cluster.dir().join("data/gateway-0.audit.pending/0");
    eventually("the notes to go", async || notes.read_dir().unwrap().next().is_none()).await;
}

/// No kill can be aimed between a line and the removal of its note, so the notes are put back.
#[tokio::test]
async fn a_successor_repeats_no_line_that_is_in_the_file_or_in_one_that_was_rotated() {
    let options = ["--workers=1", "--checkpoint-interval=1h"];
    let mut cluster = start(&options).await;
    let [file, rotated, notes] =
        ["", ".1", ".pending/0"].map(|suffix| cluster.dir().join(format!("data/gateway-0.audit{suffix}")));
    let has_no_notes = async || notes.read_dir().unwrap().next().is_none();
    cluster.node("worker-0").freeze();
    post_rows(&cluster, "desk,1,flag,100,,,\ndesk,2,flag,101,,,").await;
    post_rows(&cluster, "desk,1,flag,100,,,\ndesk,2,flag,101,,,\ndesk,3,flag,102,,,").await;
    let paths = notes.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let saved = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
    cluster.node("worker-0").thaw();
    eventually("the outcomes", has_no_notes).await;
    cluster.crash();

    saved.iter().for_each(|(note, path)| std::fs::write(path, note).unwrap());
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, &text[..text.rfind("skipped").unwrap()]).unwrap();
    std::fs::rename(&file, rotated).unwrap();
    cluster.resume(&options);
    eventually("the outcomes that were owed", has_no_notes).await;
    let added = lines(&cluster).into_iter().filter(|line| line["request"].is_string());
    let added = Vec::from_iter(added.map(|line| format!("{} {} {}", line["action"], line["row"], line["marks"])));
    assert_eq!(added, [r#""skipped" 2 null"#, r#""applied" null 1"#]);
}

#[tokio::test]
async fn a_successor_gives_a_request_and_each_retry_of_it_the_outcome_of_its_own_record() {
    let options = ["--workers=1", "--checkpoint-interval=1h"];
    let mut cluster = start(&options).await;
    // No superstep then comes between the requests, and at least two of them share a second.
    cluster.node("worker-0").freeze();
    let send = async |_| post_rows(&cluster, "desk,1,flag,100,,,").await.json()["position"].as_u64().unwrap();
    let mut positions = futures::future::join_all((0..4).map(send)).await;
    positions.sort_unstable();
    cluster.crash();
    cluster.resume(&options);
    let outcomes = || Vec::from_iter(lines(&cluster).into_iter().filter(|line| line["action"] == "applied"));
    eventually("the outcomes", async || outcomes().len() == 4).await;
    let mut told =
        Vec::from_iter(outcomes().iter().map(|line| ["position", "marks"].map(|it| line[it].as_u64().unwrap())));
    told.sort_unstable();
    assert_eq!(told, Vec::from_iter(positions.into_iter().zip([1, 0, 0, 0]).map(<[u64; 2]>::from)));
}
