//! Text files as switches, databases, spreadsheets and graph collections save them.

use super::*;

const ROWS: &str = "18446744073709551615,447700900123,5,7\n3,4,6,8\n";

fn read(bytes: impl AsRef<[u8]>) -> Result<Vec<Edge>, String> {
    calls_in(bytes, &Mapping::default(), &Layout::default())
}

fn utf16(text: &str, to_bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(to_bytes).collect()
}

fn with_names(header: &str, names: [&str; 2], separator: &str) -> String {
    let rows = ROWS.lines().zip(names).map(|(row, name)| format!("{name}{separator}{}\n", row.replace(',', separator)));
    [header.replace(',', separator), "\n".into()].into_iter().chain(rows).collect()
}

#[test]
fn a_saved_file_gives_the_calls_of_the_clean_one() {
    let marked = format!("\u{feff}{}", CSV.replace(',', "\t").replace('\n', "\r\n"));
    let named = "name,src,dst,weight,time";
    let files: [Vec<u8>; 15] = [
        utf16(&marked, u16::to_le_bytes),
        utf16(&marked, u16::to_be_bytes),
        zstd::encode_all(CSV.as_bytes(), 1).unwrap(),
        CSV.replace('\n', "\r").into(),
        format!("Calls in May,,,\nExported by \"Billing\", 14 May\n,,,\n{CSV},,,\n,,,\n").into(),
        format!("# {CSV}").into(),
        format!("src,dst,weight,time,,\n{ROWS}").into(),
        CSV.replace("\n3,", "\n\u{feff}src,dst,weight,time\n3,").into(),
        format!(" src | dst | weight | time\n-----+-----+---+---\n{}(2 rows)\n", ROWS.replace(',', " | ")).into(),
        CSV.replace(',', "   ").into(),
        CSV.replace(",5,", ",5.0,").replace("\n3,", "\n3.0,").into(),
        with_names(named, ["\"Front desk\" <101>", "\"Stores"], "\t").into(),
        with_names(named, [r#""\"Desk\", left <101>""#, r#""C:\""#], ",").into(),
        with_names(named, ["#1 Taxis", "\"# 2\""], ";").into(),
        [b"caf\xe9,".as_slice(), with_names("src,dst,weight,time", ["a", "b"], ",").as_bytes()].concat(),
    ];
    for bytes in files {
        assert_eq!(read(&bytes), Ok(CALLS.into()), "{}", String::from_utf8_lossy(&bytes));
    }
}

#[test]
fn lines_that_are_no_rows_are_counted_and_no_call_is_among_them() {
    let file = file_of(format!("Calls in May\n{CSV}{CSV},,,\n# 07700900123,4,6,8\n"));
    let mut file = CallFile::open(file.path(), &Mapping::default(), &Layout::default()).unwrap();
    let rows = Vec::from_iter(std::iter::from_fn(|| file.next_row().unwrap()).map(|row| row.call.is_ok()));
    assert_eq!((rows, file.lines_skipped()), (vec![true, true, true, true, false], 3));
    // A header below rows would hide them.
    assert!(read(format!("{ROWS}{CSV}")).unwrap_err().contains("--csv"));
}

#[test]
fn a_refusal_names_its_cause() {
    for (bytes, cause) in [
        (b"PK\x03\x04\x14\0".as_slice(), "workbook"),
        (b"\xd0\xcf\x11\xe0\xa1\xb1", "Excel"),
        (b"BZh91AY&SY", "bzip2"),
        (b"\xfd7zXZ\0", "xz"),
        (b"Obj\x01\x04", "Avro"),
        (b"src;appel\xe9;time\n1;2;3\n", "--encoding"),
        (b"+447700900101,+447700900102,2026-05-14T08:15:20Z\n", "--csv"),
        (b"# A graph, with a comment\n0\t1\n", "--csv"),
        (b"Calls of the month of May\ncaller,callee,time\n1,2,3\n", "among caller, callee, time"),
        (b"{\n  \"src\": 1\n}\n", "one object a line"),
        (b"src,dst,time\n4.47701E+11,2,3\n", "scientific"),
        (br#"{"src": 4.47701E+11, "dst": 2, "time": 3}"#, "scientific"),
    ] {
        let error = read(bytes).unwrap_err();
        assert!(error.contains(cause), "{cause}: {error}");
    }
}

#[test]
fn a_named_encoding_finds_an_accented_column() {
    let mapping = Mapping { dst: "appelé".into(), ..Mapping::default() };
    let layout = Layout { charset: "windows-1252".parse().ok(), columns: None };
    assert_eq!(calls_in(b"src;APPEL\xc9;weight;time\n3;4;6;8\n", &mapping, &layout), Ok(vec![CALLS[1]]));
}

#[test]
fn a_plain_list_of_edges_is_read_where_no_time_is_needed() {
    let mapping = Mapping { needs_times: false, ..Mapping::default() };
    let named = Layout { columns: Some(vec!["src".into(), "dst".into()]), charset: None };
    let edges = [(0, 1), (1, 2)].map(|(src, dst)| Edge { src, dst, weight: 1, time: 0 });
    for (text, layout) in [
        ("src,dst\n0,1\n1,2\n", &Layout::default()),
        ("src,dst\n0,1\n1,2\n", &named),
        ("# A network\n# 3 vertices, 2 edges\n# from\tto\n0\t1\n1\t2\n", &named),
        ("% sym unweighted\n0 1\n% the last\n 1   2 \n", &named),
    ] {
        assert_eq!(calls_in(text, &mapping, layout), Ok(edges.into()), "{text}");
    }
    assert!(read("src,dst\n0,1\n").unwrap_err().contains("no column `time`"));
}

#[test]
fn a_record_of_a_topic_may_have_a_schemas_frame_or_any_separator() {
    let call = Ok(Edge { src: 1, dst: 2, weight: 1, time: 7 });
    let objects = json(Mapping::default());
    assert_eq!(objects.call(b"\0\0\0\0\x2a{\"src\": 1, \"dst\": 2}", Some(7)), call);
    assert!(objects.call(b"\0\0\0\0\x2a\x02\x04", Some(7)).unwrap_err().to_string().contains("Avro"));
    let lines = csv(Mapping::default()).unwrap();
    for record in ["a;b,2,1,1", "a,b;2;1;1", "a b\t2\t1\t1", "|2|1|"] {
        assert_eq!(lines.call(record.as_bytes(), Some(7)), call, "{record}");
    }
}
