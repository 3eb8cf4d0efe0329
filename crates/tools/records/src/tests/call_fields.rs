use ::parquet::data_type::BoolType;
use tidewater_model::{CallKind, Fields};

use super::*;

const CALL: Fields =
    Fields { duration: 61, kind: CallKind::Voice, is_answered: true, imei: 352_099_001_761_481, cell: 7 };

fn mapping(sms_values: &[&str]) -> Mapping {
    let [duration, kind, answered, imei, cell] = ["secs", "type", "ok", "imei", "cell"].map(|name| Some(name.into()));
    let sms_values = sms_values.iter().copied().map(Into::into).collect();
    Mapping {
        fields: FieldMapping { duration, duration_unit: None, kind, sms_values, answered, imei, cell },
        ..Mapping::default()
    }
}

/// The fields of a file's first row, or the name of the one that is wrong.
fn first_fields(bytes: impl AsRef<[u8]>, mapping: &Mapping) -> Result<Option<Fields>, String> {
    let mut file = CallFile::open(file_of(bytes).path(), mapping, &Layout::default()).map_err(|it| it.to_string())?;
    let row = file.next_row().unwrap().unwrap();
    row.call.map(|_| row.fields).map_err(|flaw| flaw.field().unwrap().into())
}

fn from_csv(cells: &str, mapping: &Mapping) -> Result<Option<Fields>, String> {
    first_fields(format!("src,dst,time,secs,type,ok,imei,cell,weight\n1,2,1800000000,{cells}\n"), mapping)
}

#[test]
fn fields_are_read_as_data_frames_and_spreadsheets_write_them() {
    for cells in [
        "61,voice,true,352099001761481,7,1",
        "61.0, VOICE ,True,352099001761481.0,7.0,",
        "61,,1.0,3.52099001761481E+14,007,",
        "61,,,35-209900-176148-1,7,",
        "00:01:01,,,35209900176148,7,",
        "0:01:01.900,,,35-209900-176148,7,",
        "0 days 00:01:01,,,352099001761480,7,",
        "PT1M1S,,,3520990017614823,7,",
        "1m 1s,,,35 209900 176148 23,7,",
        "61,,,=\"352099001761481\",7,",
    ] {
        assert_eq!(from_csv(cells, &mapping(&[])), Ok(Some(CALL)), "{cells}");
    }
    let json =
        r#"{"src":1,"dst":2,"time":1800000000,"secs":61,"ok":true,"imei":"352099001761481","cell":7,"type":null}"#;
    assert_eq!(first_fields(json, &mapping(&[])), Ok(Some(CALL)));
    let hexadecimal = from_csv(",,,,12E4,", &mapping(&[])).unwrap().unwrap();
    assert_eq!(hexadecimal.cell, Fields::key(b"12E4"));
}

#[test]
fn no_column_is_read_unless_it_is_named_and_empty_ones_make_a_plain_insert() {
    assert_eq!(from_csv("x,x,x,x,x,3", &Mapping::default()), Ok(None));
    assert_eq!(from_csv(",,,,,3", &mapping(&[])), Ok(None));
    assert!(first_fields(CSV, &mapping(&[])).unwrap_err().ends_with("--duration"));
}

#[test]
fn a_bad_value_makes_a_bad_row() {
    for (cells, field) in [
        ("-1,,,,,", "secs"),
        ("1.5.1,,,,,", "secs"),
        ("01:01,,,,,", "secs"),
        ("-00:01:01,,,,,", "secs"),
        ("1 month,,,,,", "secs"),
        (",mms,,,,", "type"),
        (",,maybe,,,", "ok"),
        (",,,3.52099E+14,,", "imei"),
        ("61,,,,,2", "weight"),
    ] {
        assert_eq!(from_csv(cells, &mapping(&[])), Err(field.into()));
    }
}

#[test]
fn listed_values_are_texts_and_all_others_are_voice() {
    let kind = |value| from_csv(&format!(",{value},,,,"), &mapping(&["SMO", "31"])).unwrap().unwrap().kind;
    assert_eq!(["smo", "31", "sms", "MOC"].map(kind), [CallKind::Sms, CallKind::Sms, CallKind::Voice, CallKind::Voice]);
}

#[test]
fn parquet_has_integers_and_booleans() {
    let schema = "message calls { required int64 src; required int64 dst; required int64 time; required int64 secs;
                  required int64 type; required int64 imei; required int64 cell; required boolean ok; }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for value in [1, 2, 1_800_000_000, 61, 30, 352_099_001_761_481, 7] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&[value], None, None).unwrap();
        column.close().unwrap();
    }
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<BoolType>().write_batch(&[false], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    let fields = first_fields(writer.into_inner().unwrap(), &mapping(&["31"]));
    assert_eq!(fields, Ok(Some(Fields { is_answered: false, ..CALL })));
}

#[test]
fn a_duration_counts_the_unit_that_is_given_unless_it_names_its_own() {
    let read = |unit: &str, text: &str| {
        let mut mapping = mapping(&[]);
        mapping.fields.duration_unit = unit.parse().ok();
        from_csv(&format!("{text},,,,,"), &mapping).ok().flatten().map(|it| (it.duration, it.is_answered))
    };
    for (unit, text) in [
        ("minutes", "1.0167"),
        ("seconds", "61.409"),
        ("milliseconds", "61409"),
        ("microseconds", "61409000.5"),
        ("nanoseconds", "61409000000"),
        ("milliseconds", "00:01:01"),
    ] {
        assert_eq!(read(unit, text), Some((61, true)), "{text} {unit}");
    }
    assert_eq!(["409", "0", "61.409"].map(|it| read("milliseconds", it)), [Some((0, true)), Some((0, false)), None]);
    assert_eq!(read("seconds", "00:00:00"), Some((0, false)));
    let previous = Mapping { edition: Edition::Previous, ..mapping(&[]) };
    assert_eq!(from_csv("00:01:01,,,,,", &previous), Err("secs".into()));
}

#[test]
fn a_name_with_quotation_marks_is_the_same_however_csv_escapes_them() {
    for (written, name) in [
        (r#""Mall ""Europa""""#, r#"Mall "Europa""#),
        (r#""Mall \"Europa\", east""#, r#"Mall "Europa", east"#),
        (r#""a\b ""c""""#, r#"a\b "c""#),
        (r#"mast 6"""#, r#"mast 6"""#),
    ] {
        let fields = from_csv(&format!("61,voice,true,{written},{written},1"), &mapping(&[])).unwrap().unwrap();
        assert_eq!([fields.imei, fields.cell], [Fields::key(name.as_bytes()); 2], "{written}");
    }
}
