//! Snapshots, a number's history, and cases.

use std::fs;
use std::path::PathBuf;

use serde_json::json;

use super::*;

pub const RELEASED_SNAPSHOT: &str = "snapshots/70-13.parquet";
const RELEASED_CASE: &str = "cases/380abecd8b95.json";
/// A snapshot's `min_score`, up to the first digit of 30.
pub const MIN_SCORE_30: &str = "min_score\x18\x023";

/// Gives a cluster's place the files that the last release without checksums saved of a ring of three.
pub fn copy_released_past(cluster: &Cluster) -> PathBuf {
    let (samples, place) = (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/past/."), cluster.dir().join("past"));
    assert!(Command::new("cp").args(["-r", samples]).arg(&place).status().unwrap().success());
    place
}

/// Changes the last byte of a word in a file, which can then still be parsed.
pub fn with_changed_bit(file: &[u8], word: &str) -> Vec<u8> {
    let mut changed = file.to_vec();
    changed[file.windows(word.len()).position(|it| it == word.as_bytes()).unwrap() + word.len() - 1] ^= 1;
    changed
}

fn json_of(cluster: &Cluster, command: &str) -> Value {
    let arguments = Vec::from_iter(command.split(' ').chain(["--json"]));
    serde_json::from_str(&run(cluster, &arguments).unwrap()).unwrap()
}

fn pairs(ids: &[u64]) -> impl Iterator<Item = (u64, u64)> {
    ids.iter().flat_map(|&src| ids.iter().map(move |&dst| (src, dst))).filter(|(src, dst)| src != dst)
}

#[tokio::test]
async fn history_tells_what_each_snapshot_served_and_nothing_of_those_below_its_score() {
    const FIRST: u32 = 1_700_000_000;
    let cluster = start(&["--workers", "2", "--programs", "suspicion,bfs:source=5"]).await;
    let model = cluster.client().status(Wanted::LATEST).await.unwrap().value.programs.remove(0).model.unwrap();
    let mut expected = Vec::new();
    for (step, mark, min_score) in [(0, Change::Flag(2), 1001), (1, Change::Unflag(2), 1001), (2, Change::Clear(2), 0)]
    {
        let time = FIRST + 3600 * step;
        let cutoff = apply(&cluster, &format!("step{step}"), &[insert(2, 3, 1, time), mark]).await;
        run(&cluster, &["snapshot", "--to", "past", "--min-score", &min_score.to_string()]).unwrap();
        let mut served = get(&cluster, "/v1/subscribers/2?raw=true").await.json();
        let row = json!({
            "id": 2, "community": served["community"].take(), "score": served["score"].take(),
            "level": served["level"].take(), "flagged": step == 0, "cleared": step == 2, "depth": null,
        });
        let row = (step != 1).then_some(row);
        expected.push(json!({ "time": time, "cutoff": cutoff, "model": model, "min_score": min_score, "row": row }));
    }
    let mut history = json_of(&cluster, "history 2 --from past");
    let second = history["history"][1].clone();
    assert_eq!(get(&cluster, "/v1/subscribers/2/history").await.json(), history);
    assert_eq!(get(&cluster, "/v1/subscribers/2/history?skip=1&limit=1").await.json()["history"], json!([second]));
    for entry in history["history"].as_array_mut().unwrap() {
        let superstep = entry.as_object_mut().unwrap().remove("superstep").unwrap();
        assert!(cluster.dir().join(format!("past/snapshots/{}-{superstep}.parquet", entry["time"])).is_file());
    }
    assert_eq!(history, json!({ "id": 2, "history": expected }));
    for at in ["1700003600", "2023-11-15T01:13:19+01:00"] {
        assert_eq!(json_of(&cluster, &format!("history 2 --from past --at {at}"))["history"], json!([second]));
    }
    assert!(
        run(&cluster, &["history", "2", "--from", "past", "--at", "1699999999"]).unwrap_err().contains("no snapshot")
    );
    assert!(run(&cluster, &["history", "2", "--from", "past"]).unwrap().contains("below 1001"));
    fs::write(cluster.dir().join("past/snapshots/1-1.parquet"), "torn").unwrap();
    assert!(run(&cluster, &["history", "2", "--from", "past"]).unwrap_err().contains("1-1.parquet"));
    get(&cluster, "/v1/subscribers/2/history").await.assert_refused(422, "1-1.parquet");
    fs::File::create(cluster.dir().join("past/snapshots/1-1.parquet")).unwrap().set_len(1 << 30).unwrap();
    get(&cluster, "/v1/subscribers/2/history").await.assert_refused(422, "up to 128 MiB");
}

#[tokio::test]
async fn a_threshold_keeps_the_new_alerts_within_a_days_budget() {
    const FIRST: u32 = 1_700_000_000;
    let cluster = start(&["--workers", "2", "--window", "20d", "--programs", "suspicion"]).await;
    // A trial, long before the week that counts.
    apply(&cluster, "trial", &[insert(9_998, 9_999, 1, FIRST - 15 * 86_400)]).await;
    run(&cluster, &["snapshot", "--to", "past"]).unwrap();
    apply(&cluster, "after", &[Change::Expire { src: 9_998, dst: 9_999 }]).await;
    // Each day, twenty more numbers ring forty strangers each.
    for day in 0..3 {
        let calls =
            (0..800).map(|call| insert(20 * day + call % 20, 1_000 * (day + 1) + call, 1, FIRST + 86_400 * day as u32));
        apply(&cluster, &format!("day{day}"), &Vec::from_iter(calls)).await;
        run(&cluster, &["snapshot", "--to", "past"]).unwrap();
        let measured = run(&cluster, &["threshold", "--alerts-a-day", "5", "--from", "past"]);
        assert_eq!(measured.is_err_and(|why| why.contains("needs two snapshots")), day == 0);
    }
    let score = get(&cluster, "/v1/subscribers/0").await.json()["score"].as_u64().unwrap();
    let choice = |options: &str| json_of(&cluster, &format!("threshold --alerts-a-day {options}"));
    assert_eq!(choice("20 --from past"), json!({ "threshold": 300, "alerts_a_day": 20.0, "days": 2.0 }));
    assert_eq!(choice("19 --from past"), json!({ "threshold": score + 1, "alerts_a_day": 0.0, "days": 2.0 }));
    assert_eq!(choice("3")["alerts_a_day"], 3.0);
    assert_eq!(choice("2"), json!({ "threshold": score + 1, "alerts_a_day": 0.0, "days": 20.0 }));
}

#[tokio::test]
async fn a_threshold_counts_the_alerts_that_end_between_snapshots_and_a_recovery_does_not_dilute_them() {
    const FIRST: u32 = 1_700_000_000;
    let options = ["--workers=2", "--replicas=2", "--window=20d", "--programs=suspicion"];
    let mut cluster = start(&options).await;
    // Each day, twenty numbers ring forty strangers each, and an analyst has dealt with them by the evening.
    for day in 0..4 {
        if day == 3 {
            cluster.crash();
            cluster.resume(&options);
        }
        eventually("both replicas", async || {
            let replicas = cluster.client().status(Wanted::LATEST).await.unwrap().value.replicas;
            replicas.iter().all(|replica| replica.in_step)
        })
        .await;
        let calls =
            (0..800).map(|call| insert(20 * day + call % 20, 1_000 * (day + 1) + call, 1, FIRST + 86_400 * day as u32));
        apply(&cluster, &format!("day{day}"), &Vec::from_iter(calls)).await;
        let marks = (20 * day..20 * day + 20).map(|id| if id % 2 == 0 { Change::Clear(id) } else { Change::Flag(id) });
        let position = apply(&cluster, &format!("desk{day}"), &Vec::from_iter(marks)).await;
        eventually("both replicas to have the day", async || {
            let replicas = get(&cluster, "/v1/status").await.json()["replicas"].take();
            replicas.as_array().unwrap().iter().all(|replica| replica["cutoff"].as_u64() >= Some(position))
        })
        .await;
        run(&cluster, &["snapshot", "--to", "past"]).unwrap();
    }
    let choice = |budget: u32| json_of(&cluster, &format!("threshold --alerts-a-day {budget} --from past"));
    assert_eq!(choice(20), json!({ "threshold": 300, "alerts_a_day": 20.0, "days": 2.0 }));
    assert!(choice(19)["threshold"].as_u64() > Some(500));
}

#[tokio::test]
async fn a_threshold_counts_no_rise_of_a_number_whose_alert_is_still_open() {
    const FIRST: u32 = 1_700_000_000;
    let cluster = start(&["--workers=1", "--window=20d", "--programs=suspicion"]).await;
    // Ten numbers become suspects three times within a day, and once more after two quiet days.
    for (turn, hour) in [0, 4, 8, 12, 16, 20, 24, 72].into_iter().enumerate() {
        let (time, pairs) = (FIRST + 3_600 * hour, (0..400).map(|call| (call % 10, 1_000 + call)));
        let change = |(src, dst)| if turn % 2 == 1 { insert(src, dst, 1, time) } else { Change::Expire { src, dst } };
        let changes = Vec::from_iter(pairs.map(change).chain([insert(9_998, 9_999, 1, time)]));
        apply(&cluster, &format!("turn{turn}"), &changes).await;
        run(&cluster, &["snapshot", "--to", "past"]).unwrap();
    }
    let choice = json_of(&cluster, "threshold --alerts-a-day 100 --from past");
    assert_eq!(choice, json!({ "threshold": 300, "alerts_a_day": 20.0 / 3.0, "days": 3.0 }));
}

#[tokio::test]
async fn history_ends_with_the_last_snapshot_after_an_undo_and_in_a_new_cluster() {
    const FIRST: u32 = 1_700_000_000;
    let options = ["--workers=1", "--programs=suspicion"];
    let cluster = start(&options).await;
    let place = cluster.dir().join("past").to_str().unwrap().to_owned();
    let import_and_save = |cluster: &Cluster, name: &str, time: u32| {
        fs::write(cluster.dir().join(name), format!("src,dst,time\n1,{time},{time}\n")).unwrap();
        run(cluster, &["import", name, "--wait"]).unwrap();
        run(cluster, &["snapshot", "--to", &place]).unwrap();
    };
    let times = |history: Value| {
        Vec::from_iter(
            history["history"].as_array().unwrap().iter().map(|it| it["time"].as_u64().unwrap() as u32 - FIRST),
        )
    };
    import_and_save(&cluster, "first.csv", FIRST);
    import_and_save(&cluster, "wrong.csv", FIRST + 7_200);
    run(&cluster, &["imports", "undo", "wrong.csv"]).unwrap();
    import_and_save(&cluster, "right.csv", FIRST + 3_600);
    assert_eq!(times(json_of(&cluster, "history 1 --from past")), [0, 7_200, 3_600]);
    assert_eq!(times(json_of(&cluster, "history 1 --from past --at 1700009000")), [3_600]);
    assert_eq!(json_of(&cluster, "threshold --alerts-a-day 9 --from past")["days"], 1.0 / 24.0);

    // Its supersteps begin anew.
    import_and_save(&start(&options).await, "later.csv", FIRST + 9_000);
    assert_eq!(times(get(&cluster, "/v1/subscribers/1/history").await.json()), [0, 7_200, 3_600, 9_000]);
}

#[tokio::test]
async fn a_snapshot_has_the_scores_while_an_earlier_program_is_off() {
    let cluster = start(&["--workers=1", "--programs=wcc,fraud"]).await;
    run(&cluster, &["program", "off", "wcc"]).unwrap();
    apply(&cluster, "calls", &test_vector()).await;
    run(&cluster, &["snapshot", "--to", "past"]).unwrap();
    assert_eq!(json_of(&cluster, "history 1 --from past")["history"][0]["row"]["score"], 1000);
}

#[tokio::test]
async fn a_case_survives_a_change_of_label_and_dissolves_with_its_ring() {
    let cluster = start(&["--workers", "2", "--programs", "fraud"]).await;
    let clique = |ids: &[u64]| Vec::from_iter(pairs(ids).map(|(src, dst)| insert(src, dst, 9, 70)));
    let ended = |ids: &[u64]| Vec::from_iter(pairs(ids).map(|(src, dst)| Change::Expire { src, dst }));
    let originals = [1, 2, 3, 4, 5];
    apply(&cluster, "ring", &clique(&originals)).await;
    let opened = run(&cluster, &["case", "open", "3", "--in", "past", "--note", "SIM box, \"Leeds\""]).unwrap();
    let id = opened.trim();
    let show = || json_of(&cluster, &format!("case show {id} --in past"));
    let outline = |shown: &Value| json!([shown["state"], shown["kept"], shown["joined"], shown["left"]]);
    let first = show();
    assert_eq!(outline(&first), json!(["continues", originals, [], []]));

    // A ring is named after a member, so it gets another label when that one leaves.
    let namesake = first["label"].as_u64().unwrap();
    let kept = Vec::from_iter(originals.into_iter().filter(|&id| id != namesake));
    let later = [&kept[..], &[6]].concat();
    apply(&cluster, "change", &[ended(&originals), clique(&later)].concat()).await;
    let second = show();
    assert_eq!(outline(&second), json!(["continues", kept, [6], [namesake]]));
    assert_ne!(second["label"], first["label"]);
    assert_eq!(outline(&get(&cluster, &format!("/v1/cases/{id}")).await.json()), outline(&second));

    apply(&cluster, "shrink", &[ended(&later), clique(&later[2..])].concat()).await;
    assert_eq!([&show()["state"], &show()["kept"]], [&json!("dissolved"), &json!(kept[2..])]);
    apply(&cluster, "end", &ended(&later)).await;
    assert_eq!((outline(&show()), &show()["label"]), (json!(["dissolved", [], [], originals]), &Value::Null));

    let listed = json_of(&cluster, "case list --in past");
    assert_eq!(
        listed,
        json!([{ "case": id, "superstep": listed[0]["superstep"], "size": 5, "note": "SIM box, \"Leeds\"" }])
    );
    assert!(run(&cluster, &["case", "show", "0123456789ab", "--in", "past"]).unwrap_err().contains("0123456789ab"));
}

#[tokio::test]
async fn a_case_that_a_gateway_opens_is_the_command_lines_too_and_no_other_replaces_its_note() {
    let cluster = start(&["--workers", "1", "--programs", "fraud"]).await;
    apply(&cluster, "ring", &Vec::from_iter(pairs(&[1, 2, 3]).map(|(src, dst)| insert(src, dst, 9, 70)))).await;
    let pin = post(&cluster, "/v1/pins", "application/json", "").await.json();
    let path = format!("/v1/cases/open?pin={}", pin["pin"].as_str().unwrap());
    let open = |note| post(&cluster, &path, "application/json", json!({ "id": 2, "note": note }).to_string());
    let opened = open("first").await.json();
    assert_eq!(open("first").await.json(), opened);
    let listed = json_of(&cluster, "case list --in past");
    assert_eq!([&listed[0]["case"], &listed[0]["note"]], [&opened["case"], &json!("first")]);
    assert_eq!(get(&cluster, "/v1/cases").await.json()["cases"][0]["case"], opened["case"]);

    // The cluster is still, so all of these are of one ring in one superstep.
    let mut confirmed = vec![(opened["case"].clone(), "first"), (open("second").await.json()["case"].take(), "second")];
    for note in ["third", "fourth"] {
        let printed = run(&cluster, &["case", "open", "3", "--in", "past", "--note", note]).unwrap();
        confirmed.push((printed.trim().into(), note));
    }
    let listed = json_of(&cluster, "case list --in past");
    for (case, note) in confirmed {
        assert!(
            listed.as_array().unwrap().iter().any(|it| it["case"] == case && it["note"] == note),
            "{note}: {listed}"
        );
    }
    get(&cluster, "/v1/cases/0123456789ab").await.assert_refused(404, "no case 0123456789ab");
    get(&cluster, "/v1/cases/..%2Fcluster").await.assert_refused(400, "12 hex digits");
}

#[tokio::test]
async fn neither_a_note_nor_a_damaged_file_hides_another_case() {
    const NOTE: &str = "a\u{1b}[1A\u{9b}2K\r\u{202e}é";
    let cluster = start(&["--workers", "1", "--programs", "fraud"]).await;
    apply(&cluster, "call", &[insert(1, 2, 9, 70)]).await;
    let open = |note| run(&cluster, &["case", "open", "1", "--in", "past", "--note", note]).unwrap();
    let [noted, damaged] = [NOTE, "other"].map(|note| open(note).trim().to_owned());
    let table = run(&cluster, &["case", "list", "--in", "past"]).unwrap();
    assert!(table.contains(r"a\u001b[1A\u009b2K\u000d\u202eé"), "{table:?}");
    let json = run(&cluster, &["case", "list", "--in", "past", "--json"]).unwrap();
    assert!(!json.contains(['\u{9b}', '\u{202e}']));
    assert!(serde_json::from_str::<Vec<Value>>(&json).unwrap().iter().any(|case| case["note"] == NOTE));

    fs::write(cluster.dir().join(format!("past/cases/{damaged}.json")), "{").unwrap();
    let error = run(&cluster, &["case", "list", "--in", NOTE]).unwrap_err();
    assert!(error.contains(r"a\u001b[1A"), "{error:?}");
    let listed = get(&cluster, "/v1/cases").await.json();
    assert_eq!(listed["cases"][0]["case"], noted);
    assert!(listed["unreadable"][0].as_str().unwrap().contains(&damaged));
    let output =
        Command::new(BINARY).args(["case", "list", "--in", "past"]).current_dir(cluster.dir()).output().unwrap();
    let [table, error] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(!output.status.success() && table.contains(&noted) && error.contains(&damaged), "{table}{error}");
}

#[tokio::test]
async fn a_case_keeps_nobody_who_is_no_longer_a_suspect() {
    // Everyone is a suspect in two rounds, and in the last only those with several contacts are.
    let round = |if_alone: i16| json!([{ "splits": vec![("all.contacts", 1); 5], "leaves": ([[if_alone; 16], [200; 16]].concat()) }]);
    let model = tempfile::NamedTempFile::new().unwrap();
    fs::write(&model, json!({ "version": 4, "rounds": ([200, 200, -200].map(round)) }).to_string()).unwrap();
    let cluster =
        start(&["--workers", "2", "--programs", "suspicion", "--model", model.path().to_str().unwrap()]).await;
    let mut ring = Vec::from_iter(1..=10);
    ring.sort_by_key(|&id| tidewater_model::hash::mix(id));
    let calls = pairs(&ring).map(|(src, dst)| insert(src, dst, 20, 70));
    apply(&cluster, "ring", &Vec::from_iter(calls.chain(ring[7..].iter().copied().map(Change::Flag)))).await;
    let case = run(&cluster, &["case", "open", &ring[9].to_string(), "--in", "past"]).unwrap();
    let assert_left = async |left: Value| {
        assert_eq!(json_of(&cluster, &format!("case show {} --in past", case.trim()))["left"], left);
        assert_eq!(get(&cluster, &format!("/v1/cases/{}", case.trim())).await.json()["left"], left);
    };

    // The ring's namesake keeps one contact, so it is a suspect only in the early rounds, and the ring keeps its label.
    let ended = pairs(&ring[..9]).filter(|&(src, dst)| src == ring[0] || dst == ring[0]);
    apply(&cluster, "leave", &Vec::from_iter(ended.map(|(src, dst)| Change::Expire { src, dst }))).await;
    assert_eq!(get(&cluster, &format!("/v1/subscribers/{}", ring[9])).await.json()["community"], ring[0]);
    assert_left(json!([ring[0]])).await;
    apply(&cluster, "clear", &Vec::from_iter((1..=10).map(Change::Clear))).await;
    assert_left((1..=10).collect()).await;

    let of_one = run(&cluster, &["case", "open", "7", "--in", "past"]).unwrap();
    assert_eq!(json_of(&cluster, &format!("case show {} --in past", of_one.trim()))["kept"], json!([7]));
    assert_eq!(get(&cluster, &format!("/v1/cases/{}", of_one.trim())).await.json()["kept"], json!([7]));
}

#[tokio::test]
async fn history_reads_a_number_as_its_cluster_did_and_no_snapshot_replaces_a_fuller_one() {
    const HOME: u64 = 12_025_550_100;
    /// In Singapore, and also a national number of the US.
    const ABROAD: u64 = 6_598_765_432;
    let cluster = start(&["--workers", "1", "--programs", "fraud", "--region", "US"]).await;
    apply(&cluster, "calls", &[insert(HOME, ABROAD, 1, 70), insert(HOME, 447_400_123_456, 1, 70)]).await;
    // Requests share a superstep for as long as one of them holds it.
    post(&cluster, "/v1/pins", "application/json", "").await.json();
    for min_score in ["0", "1001"] {
        run(&cluster, &["snapshot", "--to", "past", "--min-score", min_score]).unwrap();
    }
    for (written, id) in [
        ("2025550100", HOME),
        ("202-555-0100", HOME),
        ("12025550100", HOME),
        ("4407400123456", 447_400_123_456),
        ("6598765432", ABROAD),
    ] {
        let found = json_of(&cluster, &format!("history {written} --from past"));
        assert_eq!(found["history"][0]["row"]["id"], id, "{written}");
        assert_eq!(get(&cluster, &format!("/v1/subscribers/{written}/history")).await.json(), found);
    }
}

#[tokio::test]
async fn history_does_not_give_an_id_with_a_low_score_the_flag_of_its_national_namesake() {
    for (region, abroad, home) in [("US", 3_546_538_582, 13_546_538_582), ("RU", 89_161_234_567, 79_161_234_567)] {
        let cluster = start(&["--workers", "1", "--programs", "fraud", "--region", region]).await;
        apply(&cluster, "calls", &[insert(1, abroad, 1, 70), Change::Flag(home), Change::Flag(home + 1)]).await;
        run(&cluster, &["snapshot", "--to", "past"]).unwrap();
        for (written, meant) in [(abroad, abroad), (abroad + 1, home + 1)] {
            let found = json_of(&cluster, &format!("history {written} --from past"));
            assert_eq!(found["id"], meant);
            assert_eq!(get(&cluster, &format!("/v1/subscribers/{written}/history")).await.json(), found);
        }
    }
}

#[tokio::test]
async fn a_snapshot_neither_replaces_nor_stands_for_another_clusters() {
    let cluster = start(&["--workers", "1", "--programs", "fraud"]).await;
    apply(&cluster, "calls", &[insert(1, 2, 1, 70)]).await;
    post(&cluster, "/v1/pins", "application/json", "").await.json();
    run(&cluster, &["snapshot", "--to", "past"]).unwrap();
    let path = fs::read_dir(cluster.dir().join("past/snapshots")).unwrap().next().unwrap().unwrap().path();
    let own = cluster.client().status(Wanted::LATEST).await.unwrap().value.cluster.to_string();
    let saved = fs::read(&path).unwrap();
    let foreign = regex::bytes::Regex::new(&own).unwrap().replace(&saved, b"00ff00ff00ff00ff");
    fs::write(&path, &foreign).unwrap();
    let outcome = run(&cluster, &["snapshot", "--to", "past"]);
    let is_of_later_superstep = fs::read_dir(path.parent().unwrap()).unwrap().count() == 2;
    assert!(is_of_later_superstep || outcome.unwrap_err().contains("another cluster"));
    assert!(fs::read(&path).unwrap() == *foreign);
}

#[tokio::test]
async fn released_files_say_the_same_once_they_have_checksums_and_then_every_reader_refuses_a_changed_bit() {
    let cluster = start(&["--workers", "1", "--programs", "fraud"]).await;
    apply(&cluster, "ring", &Vec::from_iter(pairs(&[1, 2, 3]).map(|(src, dst)| insert(src, dst, 9, 70)))).await;
    let place = copy_released_past(&cluster);
    let said = || ["history id:3 --from past", "case list --in past"].map(|command| json_of(&cluster, command));
    let checksum = || run(&cluster, &["checksum", "--in", "past"]);
    let released = said();
    assert_eq!([&released[0]["history"][0]["row"]["score"], &released[1][0]["note"]], [&json!(1000), &json!("sound")]);
    assert!(checksum().unwrap().contains("checksums: 0. Given one now: 2."));
    assert!(checksum().unwrap().contains("checksums: 2. Given one now: 0."));
    assert_eq!(said(), released);

    for (key, word) in [(RELEASED_SNAPSHOT, MIN_SCORE_30), (RELEASED_CASE, "sound")] {
        fs::write(place.join(key), with_changed_bit(&fs::read(place.join(key)).unwrap(), word)).unwrap();
    }
    for command in [
        "history id:3 --from past",
        "threshold --alerts-a-day 5 --from past",
        "case show 380abecd8b95 --in past",
        "case list --in past",
        "checksum --in past",
    ] {
        let said = run(&cluster, &Vec::from_iter(command.split(' '))).unwrap_err();
        assert!(said.contains("checksum does not match"), "{command}: {said}");
    }
    for path in ["/v1/subscribers/3/history", "/v1/cases/380abecd8b95", "/v1/cases/380abecd8b95/members"] {
        get(&cluster, path).await.assert_refused(422, "checksum does not match");
    }
    assert_eq!(get(&cluster, "/v1/cases").await.json()["cases"], json!([]));
}

#[tokio::test]
async fn a_case_that_is_opened_again_is_not_confirmed_on_the_strength_of_a_damaged_file() {
    let cluster = start(&["--workers", "1", "--programs", "fraud"]).await;
    apply(&cluster, "call", &[insert(1, 2, 9, 70)]).await;
    let request = json!({ "id": 1, "idempotency_key": "once" }).to_string();
    let open = async || post(&cluster, "/v1/cases/open", "application/json", request.clone()).await.json();
    let id = open().await["case"].as_str().unwrap().to_owned();
    fs::write(cluster.dir().join(format!("past/cases/{id}.json")), "{").unwrap();
    assert_eq!(open().await["case"], id);
    assert_eq!(get(&cluster, &format!("/v1/cases/{id}")).await.json()["opened"]["case"], id);
}
