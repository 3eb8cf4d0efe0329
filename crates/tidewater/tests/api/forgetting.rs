//! A forgotten number begins again with nothing, whatever then happens to the cluster.

use tidewater_client::WriteOptions;
use tidewater_model::{Fields, GivenFields, Imported};

use super::audited_marks::audited;
use super::call_fields::exported;
use super::*;

const NOW: u32 = 1_700_000_000;
const DAY: u32 = 86_400;
const RECYCLED: u64 = 447_400_123_456;
const ACCOMPLICE: u64 = 447_400_123_457;
const GANGS_HANDSET: u64 = 352_099_001_761_481;
const OPTIONS: [&str; 3] = ["--workers=3", "--window=7d", "--until=1700000000"];

fn call(src: u64, dst: u64, days_ago: u32, imei: u64) -> (Edge, Option<Fields>) {
    let fields = GivenFields { duration: Some(5), imei: Some(imei), ..GivenFields::default() };
    (Edge { src, dst, weight: 1, time: NOW - days_ago * DAY }, fields.resolve())
}

async fn send(cluster: &Cluster, source: &str, calls: &[(Edge, Option<Fields>)]) {
    let batch = Batch::of_calls(Source::new(source).unwrap(), 0, calls.to_vec());
    await_position(cluster, cluster.client().write_with(&batch, counting()).await.unwrap().position).await;
}

/// All that a cluster shows of its graph.
async fn contents(cluster: &Cluster) -> Vec<Vec<String>> {
    let mut tables = Vec::new();
    for table in ["edges", "activity", "flags", "subscribers"] {
        tables.push(exported(cluster, &[table]).await);
    }
    let links = run(cluster, &["query", "SELECT * FROM links", "--json"]).unwrap();
    tables.push(vec![links.parse::<Value>().unwrap()["rows"].to_string()]);
    tables
}

#[tokio::test]
async fn a_new_owner_has_the_results_of_a_number_that_never_had_another_after_a_refill_a_restart_and_a_restore() {
    let of_old_owner = (0..60).flat_map(|victim| {
        [call(RECYCLED, victim, 5, GANGS_HANDSET), call(ACCOMPLICE, RECYCLED + 9, 5, GANGS_HANDSET)]
    });
    let (of_old_owner, others): (Vec<_>, Vec<_>) = of_old_owner.partition(|(call, _)| call.src == RECYCLED);
    let of_new_owner = [call(RECYCLED, 7, 0, 99), call(8, RECYCLED, 0, 98)];
    let late = [call(RECYCLED, 100, 4, GANGS_HANDSET), call(101, RECYCLED, 4, 97)];

    let untouched = start(&OPTIONS).await;
    send(&untouched, "switch", &[&others[..], &of_new_owner].concat()).await;
    let expected = contents(&untouched).await;
    drop(untouched);

    let mut cluster = start(&OPTIONS).await;
    send(&cluster, "switch", &[&of_old_owner[..], &others, &of_new_owner].concat()).await;
    apply(&cluster, "desk", &[insert(ACCOMPLICE, RECYCLED, 3, NOW - 5 * DAY), Change::Flag(RECYCLED)]).await;
    assert_ne!(contents(&cluster).await, expected);
    run(&cluster, &["forget", &RECYCLED.to_string(), "--before", &(NOW - 3 * DAY).to_string()]).unwrap();
    assert_eq!(contents(&cluster).await, expected);

    let stays_forgotten = async |cluster: &Cluster, source: &str| {
        send(cluster, source, &late).await;
        assert_eq!(contents(cluster).await, expected, "{source}");
        run(cluster, &["verify"]).unwrap();
    };
    refill_after_a_kill(&cluster, "worker-0").await;
    stays_forgotten(&cluster, "refilled").await;
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    cluster.crash();
    cluster.resume(&OPTIONS);
    stays_forgotten(&cluster, "restarted").await;
    stays_forgotten(&start_restored(&cluster, "backup", &OPTIONS).await, "restored").await;
}

#[tokio::test]
async fn in_a_replay_a_forget_hides_no_later_call_and_it_outlasts_the_undo_of_an_import() {
    let cluster = start(&OPTIONS).await;
    let pairs = async || Vec::from_iter(edges(&cluster).await.iter().map(|edge| [edge[0], edge[1]]));
    let import = |name: &str, rows: String| {
        std::fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
        run(&cluster, &["import", name, "--wait"]).unwrap();
    };
    import("wrong.csv", format!("1,2,{0}\n8,9,{0}\n", NOW - 3 * DAY));
    apply(&cluster, "switch", &[insert(3, 1, 1, NOW - DAY), insert(3, 4, 1, NOW - DAY)]).await;
    run(&cluster, &["forget", "id:1"]).unwrap();
    import("late.csv", format!("1,5,{0}\n5,6,{0}\n", NOW - 2 * DAY));
    apply(&cluster, "new", &[insert(1, 7, 1, NOW - DAY + 1)]).await;
    assert_eq!(pairs().await, [[1, 7], [3, 4], [5, 6], [8, 9]]);

    run(&cluster, &["imports", "undo", "wrong.csv"]).unwrap();
    assert_eq!(pairs().await, [[1, 7], [3, 4], [5, 6]]);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn a_forget_applies_once_is_audited_and_is_refused_ahead_of_its_time_or_among_calls() {
    let cluster = start(&["--workers=2"]).await;
    apply(&cluster, "switch", &[insert(1, 2, 1, 60), insert(3, 1, 1, 60), insert(2, 3, 1, 60)]).await;
    post_rows(&cluster, "crm,0,forget,1,,,4000000000").await.assert_refused(422, "has not come yet");
    post_rows(&cluster, "crm,0,forget,1,,,\ncrm,1,insert,1,9,,").await.assert_refused(422, "cannot insert or expire");
    post_rows(&cluster, "crm,0,forget,1,2,,").await.assert_refused(422, "`dst` does not apply");
    assert_eq!(edges(&cluster).await.len(), 3);

    let lines = audited(&cluster, "crm,0,forget,1,,,\ncrm,1,forget,9,,,120").await;
    let told = Vec::from_iter(lines.iter().map(|it| format!("{} {} {}", it["action"], it["subscriber"], it["before"])));
    assert_eq!(told, [r#""forget" 1 null"#, r#""forget" 9 120"#, r#""applied" null null"#]);
    assert_eq!(edges(&cluster).await, [[2, 3, 1, 60]]);

    // The new owner's call has no time, and so is dated now. It outlasts the forget's being sent again.
    assert_eq!(post_rows(&cluster, "crm,2,insert,1,4,,\ncrm,3,insert,1,5,,60").await.status, 200);
    assert_eq!(post_rows(&cluster, "crm,0,forget,1,,,").await.json()["repeats"], 1);
    assert_eq!(Vec::from_iter(edges(&cluster).await.iter().map(|edge| [edge[0], edge[1]])), [[1, 4], [2, 3]]);
}

async fn pairs(cluster: &Cluster) -> Vec<[u64; 3]> {
    Vec::from_iter(edges(cluster).await.iter().map(|edge| [edge[0], edge[1], edge[2]]))
}

fn import(cluster: &Cluster, name: &str, calls: &[(u64, u64, u32)], options: &[&str]) -> String {
    let rows = String::from_iter(calls.iter().map(|(src, dst, time)| format!("{src},{dst},{time}\n")));
    std::fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
    run(cluster, &[&["import", name], options].concat()).unwrap()
}

#[tokio::test]
async fn after_an_undo_a_forgets_date_and_every_count_are_those_of_a_cluster_that_never_had_the_file() {
    let options = [&OPTIONS[..], &["--programs=degrees,recent"]].concat();
    let mut told = Vec::new();
    for has_wrong_file in [false, true] {
        let mut cluster = start(&options).await;
        import(&cluster, "monday.csv", &[(1, 2, NOW - 6 * DAY), (3, 4, NOW - 5 * DAY)], &[]);
        if has_wrong_file {
            import(&cluster, "wrong.csv", &[(8, 9, NOW - DAY)], &[]);
        }
        assert_eq!(post_rows(&cluster, "desk,0,forget,1,,,").await.status, 200);
        if has_wrong_file {
            run(&cluster, &["imports", "undo", "wrong.csv"]).unwrap();
        }
        let mut counts = Vec::new();
        for source in ["first", "restarted"] {
            let calls = [call(1, 5, 4, 1), call(1, 6, 5, 1), call(7, 1, 6, 1), call(3, 7, 6, 1)];
            let batch = Batch::of_calls(Source::new(source).unwrap(), 0, calls);
            let written = cluster.client().write_with(&batch, counting()).await.unwrap();
            counts.push([written.forgotten, written.too_late_for_rules]);
            await_position(&cluster, written.position).await;
            run(&cluster, &["verify"]).unwrap();
            cluster.crash();
            cluster.resume(&options);
        }
        told.push((counts, pairs(&cluster).await));
    }
    assert_eq!(told[0], (vec![[2, 3]; 2], vec![[1, 5, 2], [3, 4, 1], [3, 7, 2]]));
    assert_eq!(told[1], told[0]);
}

#[tokio::test]
async fn a_replacement_brings_no_forgotten_number_back_and_takes_a_wrong_date_off_its_forget() {
    let cluster = start(&OPTIONS).await;
    import(&cluster, "a.csv", &[(1, 2, NOW - DAY), (3, 4, NOW - DAY + 9)], &[]);
    run(&cluster, &["forget", "id:1"]).unwrap();
    for (name, old, time) in [("b.csv", "a.csv", NOW - 4 * DAY), ("c.csv", "b.csv", NOW - 5 * DAY)] {
        import(&cluster, name, &[(1, 2, time), (3, 5, time + 9)], &["--replaces", old]);
        assert_eq!(pairs(&cluster).await, [[3, 5, 1]]);
        run(&cluster, &["verify"]).unwrap();
    }
    let send_both = async |source: &str| {
        let calls = [insert(1, 6, 1, NOW - 6 * DAY), insert(1, 7, 1, NOW - 4 * DAY - 9)];
        let batch = Batch::numbered(Source::new(source).unwrap(), 0, calls);
        cluster.client().write_with(&batch, counting()).await.unwrap().forgotten
    };
    assert_eq!((send_both("first").await, pairs(&cluster).await), (1, vec![[1, 7, 1], [3, 5, 1]]));
    run(&cluster, &["imports", "undo", "c.csv"]).unwrap();
    assert_eq!((send_both("second").await, pairs(&cluster).await), (0, vec![[1, 6, 2], [1, 7, 2]]));
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn a_forget_with_a_time_is_refused_while_an_undo_could_bring_back_calls_that_it_cannot_place() {
    let cluster = start(&[&OPTIONS[..], &["--take-old-calls"]].concat()).await;
    let handover = NOW - 40 * DAY;
    let forget = |id, time: u32| run(&cluster, &["forget", id, "--before", &time.to_string()]);
    import(&cluster, "first.csv", &[(1, 2, handover - 1), (1, 3, handover)], &["--wait"]);
    import(&cluster, "wrong.csv", &[(8, 9, NOW - DAY)], &["--wait"]);
    assert!(forget("id:1", handover).unwrap_err().contains("an undo"));
    // No call was ever near this time.
    forget("id:4", handover - 9 * DAY).unwrap();
    // And after a stream's call, no undo can take stream time back.
    apply(&cluster, "switch", &[insert(6, 7, 1, NOW)]).await;
    forget("id:1", handover).unwrap();
    run(&cluster, &["imports", "undo", "wrong.csv"]).unwrap();
    assert_eq!(pairs(&cluster).await, [[6, 7, 1]]);
}

#[tokio::test]
async fn a_forget_that_races_a_later_call_gets_no_4xx_once_it_has_applied() {
    let cluster = start(&OPTIONS).await;
    for number in 1..=20 {
        let (id, time) = (u64::from(number), NOW - 1_000 + 10 * number);
        apply(&cluster, &format!("old-{id}"), &[insert(id, 90, 1, time - 3 * DAY), insert(id, 91, 1, time - 1)]).await;
        let (later, forget) = (format!("live,{id},insert,80,81,1,{time}"), format!("crm,{id},forget,{id},,,{time}"));
        let (_, answer) = tokio::join!(post_rows(&cluster, &later), post_rows(&cluster, &forget));
        let left = pairs(&cluster).await.iter().filter(|pair| pair[0] == id).count();
        match answer.status {
            200 => assert_eq!(left, 0),
            400..500 => assert_eq!(left, 2),
            _ => assert!(answer.json()["detail"].to_string().contains("applied") || answer.status == 503),
        }
    }
}

#[tokio::test]
async fn a_forget_is_dated_by_the_calls_before_it_in_the_log_though_no_superstep_has_shown_them() {
    let cluster = start(&OPTIONS).await;
    apply(&cluster, "first", &[insert(3, 4, 1, NOW - 6 * DAY)]).await;
    let workers = ["worker-0", "worker-1", "worker-2"];
    workers.iter().for_each(|name| cluster.node(name).freeze());
    for rows in [format!("a,0,insert,5,6,1,{NOW}"), "a,1,forget,1,,,".into()] {
        assert_eq!(post_rows(&cluster, &rows).await.status, 200);
    }
    let answer = post_rows(&cluster, &format!("a,2,insert,1,2,1,{}", NOW - DAY)).await.json();
    workers.iter().for_each(|name| cluster.node(name).thaw());
    assert_eq!((pairs(&cluster).await, &answer["forgotten"]), (vec![[3, 4, 1], [5, 6, 1]], &1.into()));
}

#[tokio::test]
async fn a_forgotten_numbers_calls_are_counted_by_every_way_in_and_again_for_a_retry() {
    let cluster = start(&OPTIONS).await;
    run(&cluster, &["forget", "id:1", "--before", &(NOW - DAY).to_string()]).unwrap();
    for (name, time, options) in [("a.csv", NOW - 6 * DAY, &[][..]), ("b.csv", NOW - 5 * DAY, &["--bulk"])] {
        let said = import(&cluster, name, &[(1, 2, time), (2, 1, time + 1), (3, 4, time + 2)], options);
        assert!(said.contains("Imported 1 rows") && said.contains("2 rows were left out"), "{said}");
    }
    let calls = [insert(1, 2, 1, NOW - DAY - 1), insert(1, 2, 1, NOW - DAY), insert(5, 6, 1, NOW - 6 * DAY + 1)];
    let batch = Batch::numbered(Source::new("switch").unwrap(), 0, calls);
    let skipping = WriteOptions { imported: Imported::Skip, ..WriteOptions::default() };
    for expected in [[1, 1, 0, 0], [1, 0, 1, 3]] {
        let it = cluster.client().write_with(&batch, skipping).await.unwrap();
        assert_eq!([it.forgotten, it.imported, it.imported_repeats, it.repeats], expected);
    }
    assert_eq!(pairs(&cluster).await, [[1, 2, 1], [3, 4, 2]]);
}

#[tokio::test]
async fn a_forget_with_a_time_drops_just_the_earlier_calls_or_is_refused_and_changes_nothing() {
    let handover = NOW - 3 * DAY;
    let (old, new) = (handover - 2 * DAY, handover + 2 * DAY);
    for options in [&OPTIONS[..], &OPTIONS[..1]] {
        let (cluster, has_window) = (start(options).await, options.len() > 1);
        let forget =
            |id: u64, time: u32| run(&cluster, &["forget", &format!("id:{id}"), "--before", &time.to_string()]);
        let calls = [
            [insert(1, 11, 1, old), insert(12, 1, 1, new)],
            [insert(2, 21, 1, old), insert(2, 21, 1, new)],
            [insert(3, 31, 1, handover - 1), insert(3, 31, 1, handover)],
            [insert(41, 4, 1, handover - 1), insert(41, 4, 1, handover)],
            [insert(5, 51, 1, new - 1), insert(52, 5, 1, new)],
        ];
        apply(&cluster, "switch", calls.as_flattened()).await;
        forget(1, handover).unwrap();
        assert_eq!(forget(2, handover).is_ok(), has_window);
        for id in [3, 4] {
            let said = forget(id, handover).unwrap_err();
            assert!(said.contains("cannot be told from the later ones") && said.contains("whole"), "{said}");
        }
        // No call is that late, so all are the old owner's. Nor can a second forget find an earlier one.
        forget(5, new + 1).unwrap();
        apply(&cluster, "new", &[insert(5, 53, 2, new + 1), insert(3, 32, 1, old)]).await;
        forget(5, new + 1).unwrap();
        let left = [[2, 21, 2 - u64::from(has_window)], [3, 31, 2], [3, 32, 1], [5, 53, 2], [12, 1, 1], [41, 4, 2]];
        assert_eq!(pairs(&cluster).await, left);
        run(&cluster, &["verify"]).unwrap();
    }
}

#[tokio::test]
async fn no_forgotten_number_is_let_go_and_a_forget_that_has_no_room_is_refused() {
    let cluster = start(&["--workers=1", "--programs=degrees", "--memory-limit=192MiB"]).await;
    apply(&cluster, "switch", &[insert(1, 2, 1, 60)]).await;
    let forget = async |first: u64| {
        let forgets = (first..first + 10_000).map(|id| Change::Forget(tidewater_model::Forget::all(id)));
        cluster.client().write(&Batch::numbered(Source::new("crm").unwrap(), first, forgets)).await
    };
    for first in (10..150_000).step_by(10_000) {
        forget(first).await.unwrap();
    }
    let said = forget(150_010).await.unwrap_err().to_string();
    assert!(said.contains("has room for") && said.contains("memory_limit"), "{said}");
    forget(10).await.unwrap();
    apply(&cluster, "late", &[insert(10, 2, 1, 60), insert(150_009, 2, 1, 60), insert(150_010, 2, 1, 60)]).await;
    assert_eq!(pairs(&cluster).await, [[1, 2, 1], [150_010, 2, 1]]);
}

#[tokio::test]
async fn the_calls_that_a_forget_has_taken_hide_none_that_came_without_fields() {
    let cluster = start(&OPTIONS).await;
    send(&cluster, "switch", &[call(1, 9, 0, 7), call(1, 9, 0, 7), call(2, 9, 0, 8), call(2, 3, 0, 8)]).await;
    apply(&cluster, "plain", &[insert(1, 3, 1, NOW)]).await;
    run(&cluster, &["forget", "id:9"]).unwrap();
    let is_doubted = |src: u64| {
        let sql = format!("SELECT count(*) FROM calls WHERE src = {src} AND time > stream_time() - 3600");
        let answer = run(&cluster, &["query", &sql, "--json"]).unwrap_or_else(|said| said);
        answer.contains("without fields") || answer.replace(' ', "").contains(r#""complete":false"#)
    };
    assert_eq!([1, 2].map(is_doubted), [true, false]);
}

#[tokio::test]
async fn whoever_rang_only_a_forgotten_number_keeps_its_row_while_it_has_those_calls() {
    let options = [&OPTIONS[..2], &["--until=1701000000", "--programs=suspicion,fraud,activity,recent"]].concat();
    let mut cluster = start(&options).await;
    let tallies = |cluster: &Cluster| {
        run(cluster, &["verify"]).unwrap();
        let rows = run(cluster, &["query", "SELECT id, hour_seconds FROM subscribers ORDER BY id", "--json"]).unwrap();
        rows.parse::<Value>().unwrap()["rows"].to_string()
    };
    send(&cluster, "switch", &[call(1, 9, 0, 7), call(1, 9, 0, 7), call(2, 9, 0, 7), call(9, 3, 0, 8)]).await;
    run(&cluster, &["forget", "id:9"]).unwrap();
    assert_eq!(tallies(&cluster), "[[1,10],[2,5]]");
    refill_after_a_kill(&cluster, "worker-0").await;
    cluster.crash();
    cluster.resume(&options);
    assert_eq!(tallies(&cluster), "[[1,10],[2,5]]");
    apply(&cluster, "later", &[insert(4, 5, 1, NOW + 9 * DAY)]).await;
    assert_eq!(tallies(&cluster), "[[4,0],[5,0]]");
}
