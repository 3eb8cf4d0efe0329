//! Fields that are only in the names of a file's folders.

use std::path::Path;

use super::*;

const MAY_14: u32 = 1_778_716_800;

fn rows_at(folder: &Path, name: &str, bytes: impl AsRef<[u8]>, mapping: &Mapping) -> Result<Vec<Row>, Error> {
    let path = folder.join(name);
    std::fs::create_dir_all(path.with_file_name("")).unwrap();
    std::fs::write(&path, bytes).unwrap();
    let mut file = CallFile::open(&path, mapping, &Layout::default())?;
    std::iter::from_fn(|| file.next_row().transpose()).collect()
}

fn in_utc() -> Mapping {
    let time_format = TimeFormat { zone: Zone::at_offset("+00:00").ok(), ..TimeFormat::default() };
    let fields = FieldMapping { cell: Some("cell".into()), ..FieldMapping::default() };
    Mapping { time_format, fields, ..Mapping::default() }
}

#[test]
fn any_field_in_any_format_may_be_a_folders_name() {
    let folder = tempfile::tempdir().unwrap();
    let all = [("src", 11), ("dst", 12), ("weight", 1), ("time", 1_800_000_000), ("cell", 7)];
    for (name, value) in all {
        let rest = || all.into_iter().filter(|(other, _)| *other != name);
        let join = |cells: Vec<String>| cells.join(",");
        let header = join(rest().map(|(name, _)| name.into()).collect());
        let csv = format!("{header}\n{}\n{header}\n", join(rest().map(|(_, it)| it.to_string()).collect()));
        let json = format!("{{{}}}\n", join(rest().map(|(name, it)| format!("\"{name}\":{it}")).collect()));
        for bytes in [gzip(&csv), json.into(), parquet_of(rest().map(|(name, it)| (name, "", it)))] {
            let path = format!("{}={value}/other=1/batch/part", name.to_uppercase());
            let rows = rows_at(folder.path(), &path, bytes, &in_utc()).unwrap();
            let read = Vec::from_iter(rows.into_iter().map(|row| (row.call, row.fields.map(|it| it.cell))));
            assert_eq!(read, [(Ok(Edge { src: 11, dst: 12, weight: 1, time: 1_800_000_000 }), Some(7))], "{name}");
        }
    }
}

#[test]
fn a_files_own_column_comes_first_and_earlier_editions_take_no_weight() {
    let folder = tempfile::tempdir().unwrap();
    let weight = |text: &str, edition| {
        let rows = rows_at(folder.path(), "weight=3/part", text, &Mapping { edition, ..Mapping::default() });
        rows.unwrap().remove(0).call.unwrap().weight
    };
    assert_eq!(weight("src,dst,time\n1,2,9\n", Edition::Present), 3);
    assert_eq!(weight("src,dst,time,weight\n1,2,9,\n", Edition::Present), 1);
    assert_eq!(weight(r#"{"src":1,"dst":2,"time":9,"weight":4}"#, Edition::Present), 4);
    assert_eq!(Edition::FORMER.map(|edition| weight("src,dst,time\n1,2,9\n", edition)), [1, 1]);
}

#[test]
fn the_same_line_under_another_day_is_another_row_and_a_part_of_a_date_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let mapping = Mapping { time: Some("day".into()), ..in_utc() };
    for bytes in [b"src,dst,cell\n1,2,3\n".to_vec(), parquet_of([("src", "", 1), ("dst", "", 2), ("cell", "", 3)])] {
        let row = |day| rows_at(folder.path(), &format!("day={day}/part"), &bytes, &mapping).map(|it| it[0].clone());
        let [first, second] = ["2026-05-14", "2026-05-15 00%3A01%3A00"].map(|day| row(day).unwrap());
        assert_ne!(first.fingerprint, second.fingerprint);
        assert_eq!([first, second].map(|row| row.call.unwrap().time), [MAY_14, MAY_14 + 86_460]);
        assert_eq!(row("__HIVE_DEFAULT_PARTITION__").unwrap().call, Err(Flaw::Missing("day".into())));
        assert!(row("14").unwrap_err().to_string().contains("only a part"));
    }
}
