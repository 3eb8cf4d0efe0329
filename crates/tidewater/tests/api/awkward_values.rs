//! A value means the same by every way in, or is refused.

use std::fs::{self, File};
use std::sync::Arc;

use parquet::data_type::ByteArrayType;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::json;

use super::*;

const NOW: u32 = 1_700_000_000;
const IMEI: &str = "352099001761481";

/// A field, a value as JSON has it, and its plainest form, or `None` if every way must refuse it. Files must read all
/// the others. Writes must too, but for other forms of a duration or an answer.
const VALUES: [(&str, &str, Option<&str>); 31] = [
    ("imei", r#""\\N""#, Some("")),
    ("imei", r#""NULL""#, Some("")),
    ("imei", r#""n/a""#, Some("")),
    ("imei", r#"" ""#, Some("")),
    ("imei", "-1", Some("")),
    ("imei", r#""35-209900-176148-1""#, Some(IMEI)),
    ("imei", r#""352099001761481.0""#, Some(IMEI)),
    ("imei", "35209900176148", Some(IMEI)),
    ("imei", "352099001761480", Some(IMEI)),
    ("imei", r#""35 209900 176148 23""#, Some(IMEI)),
    ("imei", r#""imeisv-3520990017614823""#, Some(IMEI)),
    ("imei", r#""0132630012345607""#, Some("01326300123456")),
    ("imei", r#""3.52099E+14""#, None),
    ("imei", r#"{"string": "352099001761481"}"#, None),
    ("imei", "false", None),
    ("cell", r#""None""#, Some("")),
    ("cell", r#""-""#, Some("")),
    ("cell", r#""7.0""#, Some("7")),
    ("cell", r#"" A7 ""#, Some("A7")),
    ("cell", r#""1.2345678E7""#, Some("12345678")),
    ("cell", r#""2.62011E+14""#, None),
    ("cell", "[7]", None),
    ("duration", r#""\\N""#, Some("")),
    ("duration", r#""NaN""#, Some("")),
    ("duration", "136.298", Some("136")),
    ("duration", r#""1,234""#, None),
    ("duration", "-1", None),
    ("kind", r#""NULL""#, Some("")),
    ("answered", r#""f""#, Some("false")),
    ("answered", r#""null""#, Some("")),
    ("answered", "2", None),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    CsvWrite,
    JsonWrite,
    Csv,
    JsonLines,
    Parquet,
}

pub async fn rows_of(cluster: &Cluster, sql: &str) -> Vec<Value> {
    await_position(cluster, cluster.client().write(&Batch::default()).await.unwrap()).await;
    let reply = post(cluster, "/v1/query", "application/json", json!({"sql": sql}).to_string()).await;
    assert_eq!(reply.status, 200, "{}", reply.text());
    reply.json()["rows"].as_array().unwrap().clone()
}

fn write_parquet(file: File, cells: [(&str, &str); 4]) {
    let columns = cells.map(|(name, _)| format!("required binary {name} (string);")).concat();
    let schema = Arc::new(parse_message_type(&format!("message calls {{ {columns} }}")).unwrap());
    let mut writer = SerializedFileWriter::new(file, schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for (_, text) in cells {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<ByteArrayType>().write_batch(&[text.into()], None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
}

/// Sends one call of `src`, and says whether it was taken. `run` must take the same files, and leaves its result beside.
async fn send(cluster: &Cluster, way: Way, src: usize, field: &str, value: &Value) -> bool {
    let text = value.as_str().map_or(value.to_string(), Into::into);
    let mut call = json!({"src": src, "dst": 0, "time": NOW, field: value});
    let name = format!("calls-{src}");
    let path = cluster.dir().join(&name);
    let write = async |media_type, body: String| {
        let reply = post(cluster, "/v1/updates", media_type, body).await;
        assert!([200, 422].contains(&reply.status), "{}", reply.text());
        reply.status == 200
    };
    match way {
        Way::CsvWrite => {
            let names = ["duration", "kind", "answered", "imei", "cell"];
            let cells = names.map(|name| if name == field { format!("\"{text}\"") } else { String::new() }).join(",");
            let header = format!("{},{}", CSV_HEADER.trim(), names.join(","));
            return write("text/csv", format!("{header}\ns,{src},insert,{src},0,1,{NOW},{cells}\n")).await;
        }
        Way::JsonWrite => {
            (call["source"], call["seq"], call["op"]) = ("s".into(), src.into(), "insert".into());
            return write("application/json", json!({"updates": [call]}).to_string()).await;
        }
        Way::Csv => fs::write(path, format!("src,dst,time,{field}\n{src},0,{NOW},\"{text}\"\n")).unwrap(),
        Way::JsonLines => fs::write(path, format!("{call}\n")).unwrap(),
        Way::Parquet => write_parquet(
            File::create(path).unwrap(),
            [("src", &src.to_string()), ("dst", "0"), ("time", &NOW.to_string()), (field, &text)],
        ),
    }
    let (option, out) = (format!("--{field}={field}"), format!("--out=run-{src}"));
    let imported = run(cluster, &["import", "--not-streamed", &name, &option]);
    let alone = run(cluster, &["run", "--edges", &name, &option, "--window=7d", "--programs=activity", &out]);
    assert_eq!(imported.is_ok(), alone.is_ok(), "{imported:?}, {alone:?}");
    imported.inspect_err(|why| assert!(why.contains(&format!("`{field}`")), "{why}")).is_ok()
}

#[tokio::test]
async fn a_field_means_the_same_in_every_format_command_and_route_or_is_refused() {
    let cluster = start(&["--workers=1", "--window=7d", "--programs=activity"]).await;
    let mut taken = Vec::new();
    for (plain_src, (field, written, plainest)) in (10..).step_by(10).zip(VALUES) {
        let value: Value = serde_json::from_str(written).unwrap();
        assert!(send(&cluster, Way::CsvWrite, plain_src, field, &plainest.unwrap_or_default().into()).await);
        let ways = [Way::JsonWrite, Way::JsonLines, Way::CsvWrite, Way::Csv, Way::Parquet];
        let ways = if value.is_object() || value.is_array() { &ways[..2] } else { &ways };
        for (src, &way) in (plain_src + 1..).zip(ways) {
            let is_write = [Way::CsvWrite, Way::JsonWrite].contains(&way);
            let is_strict = is_write && ["duration", "answered"].contains(&field) && plainest != Some("");
            let is_taken = send(&cluster, way, src, field, &value).await;
            let case = format!("{field} {written} by {way:?}");
            assert_eq!(is_taken, plainest.is_some() && !is_strict, "{case}");
            taken.extend(is_taken.then_some((src, plain_src, is_write, case)));
        }
    }
    let calls = rows_of(&cluster, "SELECT src, duration, kind, answered FROM calls").await;
    let links = rows_of(&cluster, "SELECT subscriber, kind, value FROM links").await;
    let served = super::call_fields::exported(&cluster, &["subscribers"]).await;
    let kept_of = |src: usize| {
        Vec::from_iter(calls.iter().chain(&links).filter(|row| row[0] == src).map(|row| &row.as_array().unwrap()[1..]))
    };
    assert!(!calls.is_empty() && !links.is_empty());
    for (src, plain_src, is_write, case) in taken {
        assert_eq!(kept_of(src), kept_of(plain_src), "{case}");
        if !is_write {
            let alone = fs::read_to_string(cluster.dir().join(format!("run-{src}"))).unwrap();
            assert!(alone.lines().count() == 3 && alone.lines().all(|line| served.contains(&line.into())), "{case}");
        }
    }
}

#[tokio::test]
async fn a_searchs_source_is_read_by_the_region_in_settings_orders_and_run() {
    let cluster = start(&["--workers=1", "--replicas=2", "--region=US", "--programs=bfs:source=2025550111"]).await;
    fs::write(cluster.dir().join("calls"), format!("src,dst,time\n2025550111,2025550112,{NOW}\n")).unwrap();
    run(&cluster, &["import", "calls"]).unwrap();
    let depths = super::call_fields::exported(&cluster, &["subscribers"]).await;
    assert_eq!(depths, ["12025550111,0", "12025550112,1", "id,depth"]);
    run(&cluster, &["run", "--edges=calls", "--region=US", "--programs=bfs:source=2025550111", "--out=alone"]).unwrap();
    assert_eq!(fs::read_to_string(cluster.dir().join("alone")).unwrap(), "id,depth\n12025550111,0\n12025550112,1\n");

    let order = |source: &str| run(&cluster, &["shadow", "start", &format!("--programs=sssp:source={source}")]);
    assert!(order("6598765432").unwrap_err().contains("ambiguous"));
    assert!(order("(202) 555-0112").unwrap().contains("sssp:source=12025550112"));
}

#[tokio::test]
async fn digits_with_two_readings_are_flagged_as_the_option_says_though_the_graph_has_the_other() {
    let cluster = start(&["--workers=1", "--region=US"]).await;
    apply(&cluster, "calls", &[insert(6_598_765_432, 6_598_765_431, 1, NOW)]).await;
    fs::write(cluster.dir().join("list"), "6598765432\n").unwrap();
    run(&cluster, &["flag", "6598765431", "--file=list", "--if-ambiguous=national"]).unwrap();
    let flagged = rows_of(&cluster, "SELECT id FROM subscribers WHERE flagged ORDER BY id").await;
    assert_eq!(flagged, [json!([16_598_765_431_u64]), json!([16_598_765_432_u64])]);
}

#[tokio::test]
async fn a_stray_quotation_mark_refuses_its_batch_and_an_escape_in_json_does_not() {
    let cluster = start(&["--workers=1", "--window=7d"]).await;
    let header = format!("{},duration,kind,answered,imei,cell", CSV_HEADER.trim());
    for last in ["Mill", "Mill\""] {
        let body = format!("{header}\ns,0,insert,1,2,1,,,,,,\"Old\ns,1,insert,3,4,1,,,,,,{last}\n");
        post(&cluster, "/v1/updates", "text/csv", body).await.assert_refused(422, "quotation mark");
    }
    let body = r#"{"updates": [{"source": "s", "seq": 0, "op": "insert", "src": "\u002B447400123456", "dst": 2}]}"#;
    assert_eq!(post(&cluster, "/v1/updates", "application/json", body).await.status, 200);
    assert_eq!(rows_of(&cluster, "SELECT src FROM edges").await, [json!([447_400_123_456_u64])]);
}

#[tokio::test]
async fn a_mobile_without_its_zero_is_refused_but_the_retry_of_an_applied_update_is_not() {
    let cluster = start(&["--workers=1", "--region=DE"]).await;
    post_rows(&cluster, "s,0,insert,17612345678,id:2,1,\n").await.assert_refused(422, "4917612345678");
    apply(&cluster, "forged", &[insert(17_612_345_678, 2, 1, NOW)]).await;
    for _ in 0..2 {
        assert_eq!(post_rows(&cluster, "s,0,expire,17612345678,id:2,,\n").await.status, 200);
        assert!(rows_of(&cluster, "SELECT src FROM edges").await.is_empty());
    }
    post_rows(&cluster, "s,1,expire,17612345678,id:2,,\n").await.assert_refused(422, "4917612345678");
}
