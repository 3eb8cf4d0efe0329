//! A forgotten number begins again with nothing, whatever then happens to the cluster.

use tidewater_model::{Fields, GivenFields};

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
