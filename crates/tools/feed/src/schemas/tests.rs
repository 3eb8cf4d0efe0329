//! Records that are put together byte by byte, as the formats' specifications say, and a registry that serves a table.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use parking_lot::Mutex;
use prost_reflect::prost::encoding::encode_varint;
use serde_json::{Value, json};
use tidewater_records::{Decoder, Encoding, Mapping, TYPE_MEMBER, Timestamp, marked, undecoded};

use super::*;
use crate::Error;

const BEGAN: i64 = 1_778_746_520;

/// Answers for each path, with or without the topic's subject, of which the last is repeated. It also gives the heads of the requests.
fn serve(answers: Vec<(&'static str, u16, Value)>) -> (Registry, Arc<Mutex<Vec<String>>>) {
    let (listener, heads) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Vec::new())));
    let registry = Registry::new(&format!("http://ann:secret@{}/api/", listener.local_addr().unwrap()), None).unwrap();
    let (noted, mut answers) = (Arc::clone(&heads), answers);
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let head = Vec::from_iter(lines).join("\n");
            let is_asked = |answer: &(&str, _, _)| {
                ["", "?subject=calls-value"]
                    .iter()
                    .any(|query| head.starts_with(&format!("GET /api{}{query} ", answer.0)))
            };
            let (_, status, body) = match answers.iter().position(is_asked) {
                Some(first) if answers[first + 1..].iter().any(is_asked) => answers.remove(first),
                Some(only) => answers[only].clone(),
                None => ("", 404, json!({"error_code": 40403})),
            };
            noted.lock().push(head);
            drop(write!(stream, "HTTP/1.1 {status} X\r\nconnection: close\r\n\r\n{body}"));
        }
    });
    (registry, heads)
}

fn varint(number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_varint(number, &mut bytes);
    bytes
}

fn long(number: i64) -> Vec<u8> {
    varint(((number << 1) ^ (number >> 63)).cast_unsigned())
}

fn sized(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&long(bytes.as_ref().len() as i64), bytes.as_ref()].concat()
}

fn number(field: u64, value: u64) -> Vec<u8> {
    [varint(field << 3), varint(value)].concat()
}

fn inner(field: u64, bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&varint(field << 3 | 2), &varint(bytes.as_ref().len() as u64), bytes.as_ref()].concat()
}

/// Without the name of the record's own type.
async fn read(registry: &Registry, id: u8, body: &[u8]) -> Result<Result<Value, String>, Error> {
    let mut found = read_whole(registry, id, body).await?;
    found.iter_mut().filter_map(Value::as_object_mut).for_each(|members| _ = members.remove(TYPE_MEMBER));
    Ok(found)
}

async fn read_whole(registry: &Registry, id: u8, body: &[u8]) -> Result<Result<Value, String>, Error> {
    let record = [&[0, 0, 0, 0, id], body].concat();
    let text = registry.schemas_of("calls", [&record[..]].into_iter()).await?.text(&record);
    Ok(text.map(|text| serde_json::from_slice(&text).unwrap()).map_err(|flaw| flaw.to_string()))
}

fn avro(fields: &[(&str, Value)]) -> Value {
    let fields = Vec::from_iter(fields.iter().map(|(name, kind)| json!({"name": name, "type": kind})));
    json!({"schema": json!({"type": "record", "name": "Call", "namespace": "cdr", "fields": fields}).to_string()})
}

fn logical(kind: &str, name: &str) -> Value {
    json!({"type": kind, "logicalType": name})
}

#[tokio::test]
async fn avro_is_read_with_its_unions_logical_types_and_references() {
    let decimal = json!({"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 3});
    let party = json!({"type": "record", "name": "cdr.Party", "fields": [{"name": "number", "type": decimal}]});
    let number = (447_700_900_100_000_i64).to_be_bytes();
    let fields = [
        ("from", json!("Party"), sized(number), json!({"number": "447700900100"})),
        ("to", json!(["null", "cdr.Party"]), [long(1), sized([0x30, 0x39])].concat(), json!({"number": "12.345"})),
        ("cell", json!(["null", "string"]), long(0), Value::Null),
        ("id", json!("long"), long(i64::MAX), json!(i64::MAX)),
        ("kind", json!({"type": "enum", "name": "Kind", "symbols": ["VOICE", "SMS"]}), long(1), json!("SMS")),
        ("at", logical("long", "timestamp-millis"), long(BEGAN * 1000 + 5), json!("2026-05-14T08:15:20.005Z")),
        ("fine", logical("long", "timestamp-micros"), long(BEGAN * 1_000_000), json!("2026-05-14T08:15:20Z")),
        ("local", logical("long", "local-timestamp-millis"), long(BEGAN * 1000), json!("2026-05-14T08:15:20")),
        ("never", logical("long", "timestamp-millis"), long(i64::MAX), json!("out of range")),
        ("day", logical("int", "date"), long(BEGAN / 86_400), json!("2026-05-14")),
        ("clock", logical("int", "time-millis"), long(336_000), json!("00:05:36")),
        ("packed", json!("bytes"), sized([0x44, 0x97]), json!(undecoded("0x4497"))),
        ("rounded", json!("float"), 447_700_900_123_f32.to_le_bytes().into(), json!("4.477009e11")),
        (
            "tags",
            json!({"type": "map", "values": "boolean"}),
            [long(1), sized("a"), vec![1, 0]].concat(),
            json!({"a": true}),
        ),
        ("legs", json!({"type": "array", "items": "int"}), [2, 7, -8, 0].map(long).concat(), json!([7, -8])),
    ];
    let mut own = avro(&Vec::from_iter(fields.iter().map(|it| (it.0, it.1.clone()))));
    own["references"] = json!([{"name": "cdr.Party", "subject": "a/party", "version": 2}]);
    let (registry, heads) = serve(vec![
        ("/schemas/ids/1", 200, own),
        ("/subjects/a%2Fparty/versions/2?deleted=true", 200, json!({"schema": party.to_string()})),
    ]);
    let body = Vec::from_iter(fields.iter().flat_map(|it| it.2.clone()));
    let found = read(&registry, 1, &body).await.unwrap().unwrap();
    assert_eq!(found, Value::from_iter(fields.map(|(name, _, _, expected)| (name, expected))));
    for length in 0..body.len() {
        assert!(read(&registry, 1, &body[..length]).await.unwrap().is_err(), "{length}");
    }
    assert!(read(&registry, 1, &[&body[..], &[0]].concat()).await.unwrap().is_err());
    assert_eq!(heads.lock().len(), 3, "the schema, the contexts and the reference");
    assert!(heads.lock().iter().all(|head| head.contains("authorization: Basic YW5uOnNlY3JldA==")));

    let call = |src: &str| {
        let mapping = Mapping { src: src.into(), dst: "id".into(), time: Some("at".into()), ..Mapping::default() };
        let stamp = Timestamp { milliseconds: None, is_trusted: false };
        let contents = Decoder::new(mapping, Encoding::Json).unwrap().contents(found.to_string().as_bytes(), stamp);
        contents.calls.first().map(|call| (call.edge.src, i64::from(call.edge.time)))
    };
    assert_eq!(["from.number", "packed", "rounded"].map(call), [Some((447_700_900_100, BEGAN)), None, None]);
}

#[tokio::test]
async fn protobuf_is_read_with_its_defaults_known_types_and_imports() {
    let own = r#"syntax = "proto3"; package cdr;
        import "confluent/meta.proto"; import "google/type/date.proto"; import "party.proto";
        import "google/protobuf/timestamp.proto"; import "google/protobuf/duration.proto";
        import "google/protobuf/wrappers.proto";
        option java_package = "cdr";
        message First { string note = 1; }
        message Outer {
          map<string, int32> counts = 1;
          message Call {
            option (confluent.message_meta) = { doc: "a call" };
            enum Kind { option allow_alias = true; VOICE = 0; SMS = 1; TEXT = 1; }
            Party from = 1 [(confluent.field_meta) = { params: [{ key: "a", value: "b" }] }];
            uint64 dst_number = 2; int32 secs = 3; Kind kind = 4; optional string cell = 5;
            google.protobuf.Timestamp began = 6; google.protobuf.Duration length = 7;
            google.protobuf.BoolValue answered = 8; google.type.Date day = 9; repeated sint32 legs = 10;
            map<string, Kind> tags = 11; oneof route { string trunk = 12; int32 port = 13; }
          }
        }"#;
    let party = "syntax = 'proto2'; package cdr; message Party { optional string number = 1; optional int32 plan = 2 [default = 4]; }";
    let references = json!([{"name": "party.proto", "subject": "party", "version": 1}]);
    let (registry, _) = serve(vec![
        ("/schemas/ids/1", 200, json!({"schemaType": "PROTOBUF", "schema": own, "references": references})),
        ("/subjects/party/versions/1?deleted=true", 200, json!({"schemaType": "PROTOBUF", "schema": party})),
    ]);
    assert_eq!(read(&registry, 1, &[0]).await.unwrap(), Ok(json!({"note": ""})));
    let body = [
        [2, 1, 0].map(long).concat(),
        inner(1, inner(1, "+447700900123")),
        number(2, u64::MAX),
        inner(6, number(1, BEGAN.cast_unsigned())),
        inner(7, [number(1, 336), number(2, 500_000_000)].concat()),
        inner(8, []),
        inner(10, [3, 4]),
        inner(11, [inner(1, "a"), number(2, 1)].concat()),
        number(13, 0),
    ];
    let expected = json!({
        "from": {"number": "+447700900123", "plan": 4}, "dst_number": u64::MAX, "cell": null,
        "secs": marked(false, ["0"]), "kind": marked(false, ["VOICE"]),
        "began": "2026-05-14T08:15:20Z", "length": "PT5M36.5S", "answered": false, "day": null, "legs": [-2, 2],
        "tags": {"a": marked(true, ["SMS", "TEXT"])}, "trunk": null, "port": 0,
    });
    assert_eq!(read(&registry, 1, &body.concat()).await.unwrap(), Ok(expected));
    let counting_maps = [[2, 1, 1].map(long).concat(), body[1..].concat()].concat();
    assert_eq!(read(&registry, 1, &counting_maps).await.unwrap(), read(&registry, 1, &body.concat()).await.unwrap());
    for body in [&[][..], &[2, 4], &[4, 2, 4], &[1], &[0, 0x0a, 9, b'a']] {
        assert!(read(&registry, 1, body).await.unwrap().is_err(), "{body:?}");
    }
}

#[tokio::test]
async fn a_schema_and_its_references_are_those_of_the_subjects_context() {
    let party = |field: &str| {
        let fields = json!([{"name": field, "type": "int"}]);
        json!({"schema": json!({"type": "record", "name": "cdr.Party", "fields": fields}).to_string()})
    };
    let mut own = avro(&[("party", json!("Party"))]);
    own["references"] = json!([{"name": "cdr.Party", "subject": "party", "version": 1}]);
    let lacking = json!({"error_code": 40402});
    let (registry, _) = serve(vec![
        ("/schemas/ids/1?subject=calls-value", 200, own.clone()),
        ("/contexts", 200, json!([".roaming", "."])),
        ("/schemas/ids/1?subject=%3A.%3A", 200, avro(&[("other", json!("int"))])),
        ("/schemas/ids/1?subject=%3A.roaming%3A", 200, own),
        ("/subjects/party/versions/1?deleted=true", 200, party("dst")),
        // The reference reaches this server late.
        ("/subjects/:.roaming:party/versions/1?deleted=true", 404, lacking),
        ("/subjects/:.roaming:party/versions/1?deleted=true", 200, party("src")),
    ]);
    assert_eq!(read(&registry, 1, &long(7)).await.unwrap(), Ok(json!({"party": {"src": 7}})));
}

#[tokio::test]
async fn names_and_defaults_that_a_registry_takes_refuse_no_record() {
    let kind = json!({"type": "enum", "name": "2g-kind", "symbols": ["SMS-MO"], "default": "none"});
    let fields = json!([
        {"name": "durée", "type": "int", "default": "", "aliases": ["a b"], "order": "any"},
        {"name": "trunk", "type": logical("string", "uuid"), "default": null},
        {"name": "kind", "type": kind},
        {"name": "last kind", "type": ["null", "billing-db.public.2g-kind"], "default": 5},
    ]);
    let schema = json!({"type": "record", "name": "Value", "namespace": "billing-db.public", "fields": fields});
    let (registry, _) = serve(vec![("/schemas/ids/1", 200, json!({"schema": schema.to_string()}))]);
    let found = read(&registry, 1, &[long(60), sized("T1"), long(0), long(1), long(0)].concat()).await.unwrap();
    assert_eq!(found, Ok(json!({"durée": 60, "trunk": "T1", "kind": "SMS-MO", "last kind": "SMS-MO"})));
}

#[tokio::test]
async fn a_condition_tells_types_with_the_same_fields_apart() {
    let fields = json!([{"name": "src", "type": "int"}, {"name": "dst", "type": "int"}]);
    let halves =
        ["Moc", "Mtc"].map(|name| json!({"type": "record", "name": name, "namespace": "cdr", "fields": fields}));
    let messages = "syntax = 'proto3'; package cdr; message Moc { int32 src = 1; int32 dst = 2; }
        message Mtc { int32 src = 1; int32 dst = 2; }";
    let (registry, _) = serve(vec![
        ("/schemas/ids/1", 200, json!({"schema": json!(halves).to_string()})),
        ("/schemas/ids/2", 200, avro(&[("leg", json!(halves))])),
        ("/schemas/ids/3", 200, json!({"schemaType": "PROTOBUF", "schema": messages})),
    ]);
    for (id, path) in [(1, ""), (2, "leg."), (3, "")] {
        let mapping = Mapping { src: format!("{path}src"), dst: format!("{path}dst"), ..Mapping::default() };
        let condition = format!(r#"{path}"$type" = 'Moc' AND {path}"$type" = 'cdr.Moc'"#).parse().unwrap();
        let decoder = Decoder::new(mapping, Encoding::Json).unwrap().only_where(condition).unwrap();
        for half in 0..2 {
            let body = if id == 3 {
                [long(1), long(half), number(1, 1), number(2, 2)].concat()
            } else {
                [half, 1, 2].map(long).concat()
            };
            let text = read_whole(&registry, id, &body).await.unwrap().unwrap().to_string();
            let found =
                decoder.contents(text.as_bytes(), Timestamp { milliseconds: Some(BEGAN * 1000), is_trusted: true });
            assert_eq!((found.calls.len() as i64, i64::from(found.left_out)), (1 - half, half), "{text}");
        }
    }
}

#[tokio::test]
async fn a_built_in_type_is_decoded_or_is_no_value() {
    let own = r#"syntax = "proto3"; import "confluent/type/decimal.proto"; import "google/type/money.proto";
        message Call { repeated confluent.type.Decimal imei = 1; google.type.Money price = 2; bytes cell = 3; }"#;
    let (registry, _) = serve(vec![("/schemas/ids/1", 200, json!({"schemaType": "PROTOBUF", "schema": own}))]);
    let imei = [inner(1, &352_099_001_761_481_u64.to_be_bytes()[1..]), number(2, 15)].concat();
    let decimals = [imei, inner(1, [0]), [inner(1, [125]), number(3, 1)].concat(), Vec::new()].map(|it| inner(1, it));
    let body = [vec![0], decimals.concat(), inner(2, inner(1, "EUR")), inner(3, [0])].concat();
    let expected = json!({"imei": ["352099001761481", "0", "12.5", "0"], "price": {}, "cell": undecoded("\0")});
    assert_eq!(read(&registry, 1, &body).await.unwrap(), Ok(expected));
}

#[tokio::test]
async fn a_small_record_that_stands_for_too_much_is_only_a_dead_letter() {
    let padding = String::from_iter((2..200).map(|field| format!("string a_long_name_for_field_{field} = {field};")));
    let message = format!("syntax = 'proto3'; message Call {{ repeated Call more = 1; {padding} }}");
    let (registry, _) = serve(vec![
        ("/schemas/ids/1", 200, avro(&[("nulls", json!({"type": "array", "items": "null"}))])),
        ("/schemas/ids/2", 200, avro(&[("next", json!(["null", "Call"]))])),
        ("/schemas/ids/3", 200, json!({"schemaType": "PROTOBUF", "schema": message})),
    ]);
    let deep = (0..1_000).fold(Vec::new(), |bytes, _| inner(1, bytes));
    for (id, body) in [
        (1, [long(1 << 40), long(0)].concat()),
        (2, [vec![2; 100_000], vec![0]].concat()),
        (3, [vec![0], deep].concat()),
        (3, [vec![0], inner(1, []).repeat(20_000)].concat()),
    ] {
        assert!(read(&registry, id, &body).await.unwrap().is_err(), "{id}");
    }
}

#[tokio::test]
async fn only_a_registrys_word_that_it_lacks_a_schema_makes_a_dead_letter() {
    let schema = avro(&[("src", json!("int"))]);
    let (registry, heads) = serve(vec![
        ("/schemas/ids/1", 503, Value::Null),
        ("/schemas/ids/1", 404, json!({"error_code": 40403})),
        ("/schemas/ids/1", 200, schema),
        ("/schemas/ids/2", 401, Value::Null),
        ("/schemas/ids/3", 404, json!("no such page")),
        ("/schemas/ids/4", 200, json!("a login page")),
        ("/schemas/ids/5", 200, json!({"schema": "{"})),
        ("/schemas/ids/6", 200, json!({"schemaType": "JSON", "schema": "{}"})),
    ]);
    assert_eq!(read(&registry, 1, &long(-62)).await.unwrap(), Ok(json!({"src": -62})), "it begins like an object");
    for (id, words) in [(2, "password"), (3, "/schemas/ids"), (4, "/schemas/ids")] {
        let outcome = read(&registry, id, &[]).await;
        assert!(matches!(outcome, Err(Error::Stuck(why)) if why.contains(words) && !why.contains("secret")), "{id}");
    }
    assert!(read(&registry, 5, &[]).await.unwrap().unwrap_err().contains("can be read"));
    assert_eq!(read(&registry, 6, b"{}").await.unwrap(), Ok(json!({})));
    assert!(read(&registry, 7, &[]).await.unwrap().unwrap_err().contains("the registry has"));
    let asked = heads.lock().len();
    assert_eq!(registry.schemas_of("calls", [&b"{}"[..]].into_iter()).await.unwrap().text(b"{}").unwrap(), &b"{}"[..]);
    assert_eq!(heads.lock().len(), asked);
}
