//! A call's duration, kind, answer, handset and cell, from each way in to the columns and the export.

use std::fs;
use std::time::SystemTime;

use itertools::Itertools;
use serde_json::json;
use tidewater_client::CHUNK_ROWS_WITH_FIELDS_MAX;
use tidewater_model::{BulkChunk, CallKind, GivenFields, Inserts};

use super::restore::await_checkpoint;
use super::*;

const PROGRAMS: &str = "--programs=suspicion,degrees,activity,recent:prefixes=371209+88216";
const FIELD_OPTIONS: [&str; 5] = ["--duration=secs", "--kind=type", "--answered=ok", "--imei=imei", "--cell=cell"];
const NOW: u32 = 1_700_000_000;

/// A callee, a time and the five fields. The first call ended over an hour before the last, and the second did not.
const CALLS: [(u64, u32, &str); 5] = [
    (37_120_912_345, NOW - 7_000, "100,voice,,350000000000001,7"),
    (37_120_912_345, NOW - 7_000, "4000,,,350000000000002,234-15-7"),
    (900, NOW - 10, "0,VOICE,,0,7"),
    (900, NOW, "30,sms,false,,"),
    (901, NOW, ",,,,"),
];

/// A table's lines in order, without the column that names a worker, once every write so far shows.
pub(super) async fn exported(cluster: &Cluster, arguments: &[&str]) -> Vec<String> {
    await_position(cluster, cluster.client().write(&Batch::default()).await.unwrap()).await;
    let table = run(cluster, &[&["export"], arguments].concat()).unwrap();
    let has_worker = arguments[0] == "subscribers";
    table.lines().map(|line| if has_worker { line.rsplit_once(',').unwrap().0 } else { line }.into()).sorted().collect()
}

#[tokio::test]
async fn fields_count_once_and_alike_from_writes_and_files() {
    let cluster = start(&["--workers=3", "--window=7d", PROGRAMS]).await;
    let lines = |prefix: &dyn Fn(usize) -> String| {
        let line = |(seq, (dst, time, fields))| format!("{},{dst},1,{time},{fields}\n", prefix(seq));
        CALLS.into_iter().enumerate().map(line).join("")
    };
    let csv = lines(&|seq| format!("csv,{seq},insert,1"));
    let csv = format!("source,seq,op,src,dst,weight,time,duration,kind,answered,imei,cell\n{csv}");
    let mut updates = [
        json!({"duration": 100, "kind": "voice", "imei": 350_000_000_000_001_u64, "cell": 7}),
        json!({"duration": 4000, "imei": "350000000000002", "cell": "234-15-7"}),
        json!({"duration": 0, "cell": "7"}),
        json!({"kind": "SMS", "answered": false}),
        json!({"cell": null}),
    ];
    for (seq, (update, (dst, time, _))) in updates.iter_mut().zip(CALLS).enumerate() {
        let rest = json!({"source": "json", "seq": seq, "op": "insert", "src": 2, "dst": dst, "time": time});
        update.as_object_mut().unwrap().extend(rest.as_object().unwrap().clone());
    }
    for (name, src) in [("batches.csv", "3"), ("bulk.csv", "4")] {
        let file = format!("src,dst,weight,time,secs,type,ok,imei,cell\n{}", lines(&|_| src.into()));
        fs::write(cluster.dir().join(name), file).unwrap();
    }
    let with_fields = |arguments: &[&str]| run(&cluster, &[arguments, &FIELD_OPTIONS].concat());
    assert!(with_fields(&["import", "--dry-run", "bulk.csv"]).unwrap().contains("350000000000002"));
    for is_repeat in [false, true] {
        for (media_type, body) in
            [("text/csv", csv.clone()), ("application/json", json!({"updates": updates}).to_string())]
        {
            let reply = post(&cluster, "/v1/updates", media_type, body).await;
            assert_eq!(reply.status, 200, "{}", reply.text());
        }
        for import in [&["import", "batches.csv"][..], &["import", "--bulk", "bulk.csv"]] {
            let said = with_fields(&[import, &["--not-streamed"]].concat()).unwrap();
            assert_eq!(said.contains("none were added"), is_repeat);
        }
    }

    let activities = exported(&cluster, &["activity"]).await;
    assert_eq!(activities[4..], ["id,voice_calls,unanswered,seconds,texts,handsets,cells,days,busiest_day"]);
    assert!((1..=4).all(|id| activities[id - 1].starts_with(&format!("{id},3,1,4100,1,2,2,"))), "{activities:?}");
    for (program, expected) in
        [("degrees", "3,3,0"), ("activity", "3,1,4100,1,2,2"), ("recent:prefixes=371209", "2,1,4000,1,2,4000")]
    {
        let rows = exported(&cluster, &["subscribers", "--program", program.split(':').next().unwrap()]).await;
        assert!((1..=4).all(|id| rows.contains(&format!("{id},{expected}"))), "{rows:?}");
        let alone = ["run", "--edges", "batches.csv", "--window=7d", "--programs", program, "--out=alone.csv"];
        with_fields(&alone).unwrap();
        assert!(fs::read_to_string(cluster.dir().join("alone.csv")).unwrap().contains(&format!("\n3,{expected}\n")));
    }
    assert!(with_fields(&["run", "--edges=batches.csv", "--out=alone.csv"]).unwrap_err().contains("give --window"));
    assert!(run(&cluster, &["verify"]).unwrap().contains("all of degrees, all of activity, all of recent"));

    // One such insert would end every recent call.
    let ahead = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3_000;
    post_rows(&cluster, &format!("fast,0,insert,5,6,1,{ahead}\n")).await.assert_refused(422, "over 300 s ahead");
}

#[tokio::test]
async fn a_cluster_without_a_window_refuses_fields_and_keeps_none_of_their_calls() {
    let cluster = start(&["--workers=1"]).await;
    let update = json!({"source": "s", "seq": 0, "op": "insert", "src": 1, "dst": 2, "duration": 5});
    let reply = post(&cluster, "/v1/updates", "application/json", json!({"updates": [update]}).to_string()).await;
    reply.assert_refused(422, "--window");
    // A feed takes a refusal that names a row for a wrong time, and would set the call aside.
    assert_eq!(reply.json()["row"], Value::Null);

    let rows = calls(0..1);
    let (chunk, object) = BulkChunk::pack_with_fields(Source::new("s").unwrap(), 0, &rows.edges, &rows.fields);
    assert!(cluster.client().store_chunk(&chunk, object).await.unwrap_err().to_string().contains("--window"));
    fs::write(cluster.dir().join("calls.csv"), format!("src,dst,time,secs\n1,2,{NOW},5\n")).unwrap();
    assert!(run(&cluster, &["import", "calls.csv", "--duration=secs"]).unwrap_err().contains("no --window"));
    assert!(edges(&cluster).await.is_empty());
}

/// Calls that are three seconds apart.
fn calls(numbers: std::ops::Range<u64>) -> Inserts {
    let call = |number: u64| {
        let given = GivenFields {
            duration: Some(number % 7 * 100),
            kind: number.is_multiple_of(5).then_some(CallKind::Sms),
            answered: None,
            imei: Some(number % 19),
            cell: Some(number % 11),
        };
        (Edge { src: number % 101, dst: number % 103, weight: 1, time: NOW + 3 * number as u32 }, given.resolve())
    };
    numbers.map(call).collect()
}

#[tokio::test]
async fn activities_are_exact_after_a_trim_a_resize_and_a_restore() {
    let options = ["--window=3h", PROGRAMS, "--trim-after=10ms", "--checkpoint-interval=100ms"];
    let mut cluster = start(&[&options[..], &["--workers=3"]].concat()).await;
    let mut sent = 0;
    let mut send = async |cluster: &Cluster, count: u64| {
        let rows = calls(sent..sent + count);
        let (chunk, object) = BulkChunk::pack_with_fields(Source::new("s").unwrap(), sent, &rows.edges, &rows.fields);
        sent += count;
        let client = cluster.client();
        // Generations of chunks are closed many times a second here, so one may be gone before it is logged.
        match client.log_chunk(&client.store_chunk(&chunk, object).await.unwrap()).await {
            Ok(position) => position,
            Err(_) => client.write(&Batch::of_calls(chunk.source, chunk.seq, rows.iter())).await.unwrap(),
        }
    };
    send(&cluster, 5_000).await;
    eventually("the log to be trimmed", async || {
        await_position(&cluster, send(&cluster, 50).await).await;
        run(&cluster, &["verify"]).unwrap().contains("taken on trust")
    })
    .await;

    await_checkpoint(&cluster, send(&cluster, 50).await).await;
    let expected = exported(&cluster, &["activity"]).await;
    assert_eq!(expected.len(), 1 + 101);
    cluster.crash();
    cluster.resume(&[&options[..], &["--workers=2"]].concat());
    assert_eq!(exported(&cluster, &["activity"]).await, expected);
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    let restored = start_restored(&cluster, "backup", &["--workers=1"]).await;
    assert_eq!(exported(&restored, &["activity"]).await, expected);
    send(&restored, 1_000).await;
    assert_ne!(exported(&restored, &["activity"]).await, expected);
    assert!(run(&restored, &["verify"]).unwrap().contains("is exact"));
}

#[tokio::test]
async fn a_chunk_with_fields_has_fewer_rows_and_an_import_keeps_to_that() {
    let cluster = start(&["--workers=2", "--window=7d", "--programs=activity"]).await;
    let count = CHUNK_ROWS_WITH_FIELDS_MAX + 1;
    let rows = calls(0..count as u64);
    let (chunk, object) = BulkChunk::pack_with_fields(Source::new("s").unwrap(), 0, &rows.edges, &rows.fields);
    assert!(cluster.client().store_chunk(&chunk, object).await.unwrap_err().to_string().contains("at most 500000"));

    let lines = (0..count).map(|row| format!("1,2,{NOW},{}\n", row % 2)).join("");
    fs::write(cluster.dir().join("calls.csv"), format!("src,dst,time,secs\n{lines}")).unwrap();
    run(&cluster, &["import", "--bulk", "calls.csv", "--duration=secs"]).unwrap();
    assert_eq!(exported(&cluster, &["activity"]).await[0], "1,500001,250001,250000,0,0,0,1,500001,0");
    assert!(cluster.client().write(&Batch::default()).await.unwrap() < 50, "it was sent in batches");
}

#[tokio::test]
async fn an_import_of_several_hours_warns_of_the_calls_that_a_rule_may_not_see() {
    let cluster = start(&["--workers=1", "--window=7d", PROGRAMS]).await;
    run(&cluster, &["rule", "create", "rings", "--when", "hour_unanswered >= 50"]).unwrap();
    let warnings = |name: &str, calls: &[(u32, u32)]| {
        let rows = calls.iter().map(|(time, secs)| format!("1,2,{time},{secs}\n")).join("");
        std::fs::write(cluster.dir().join(name), format!("src,dst,time,secs\n{rows}")).unwrap();
        let mut command = Command::new(BINARY);
        command.args(["import", name, "--duration=secs", "--url", &cluster.gateways()[0]]).current_dir(cluster.dir());
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let said = warnings("day.csv", &[(NOW - 9_000, 0), (NOW - 8_000, 9), (NOW - 7_000, 5_000), (NOW, 0)]);
    assert!(said.contains("2 calls ended over an hour before the last one"), "{said}");
    let said = warnings("hour.csv", &[(NOW + 1_000, 5_000), (NOW + 7_000, 0)]);
    assert!(!said.contains("recent"), "{said}");
}
