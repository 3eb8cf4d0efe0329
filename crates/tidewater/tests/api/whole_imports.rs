//! An import that exits 0 has every call of its files, and none twice, whatever was imported before and how.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use fastrand::Rng;
use itertools::Itertools;
use parquet::data_type::Int64Type;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::imports::{forget_provenance, import};
use super::overlaps::{OPTIONS, assert_imported, assert_refused, total_weight};
use super::*;

fn write(cluster: &Cluster, name: &str, rows: &str) {
    fs::write(cluster.dir().join(name), format!("id,src,dst,time\n{rows}")).unwrap();
}

#[tokio::test]
async fn a_field_that_different_calls_share_is_refused_as_an_id() {
    let cluster = start(&OPTIONS).await;
    write(&cluster, "cut", &String::from_iter((1..4).map(|src| format!("202603020000000000,{src},9,10\n"))));
    assert_refused(&cluster, &["cut", "--id=id"], "line 3 on: 2 rows have the ids of other calls in this file");
    write(&cluster, "monday", "1,1,2,10\n2,3,4,11\n");
    write(&cluster, "tuesday", "1,5,6,86410\n2,7,8,86411\n");
    assert_refused(&cluster, &["monday", "tuesday", "--id=id"], "2 rows have the ids of other calls in monday");
    assert_imported(&cluster, &["monday", "--id=id"]);
    assert_refused(&cluster, &["tuesday", "--id=id", "--anyway"], "2 rows have the ids of other calls in monday");
    assert_imported(&cluster, &["tuesday"]);
    write(&cluster, "other-switch", "1,5,6,10\n2,7,8,11\n");
    assert_refused(&cluster, &["other-switch", "--id=id"], "2 rows have the ids of other calls in monday");
    write(&cluster, "monday", "1,1,2,10\n2,3,4,11\n1,1,9,10\n3,3,4,12\n");
    for option in ["--finished", "--same-calls", "--anyway"] {
        assert_refused(&cluster, &["monday", "--id=id", option], "set them aside with --rejects");
    }
    assert!(import(&cluster, &["monday", "--id=id", "--corrected-numbers"]).1.contains("--rejects FILE"));
    // A file that has such a record in its middle goes on growing.
    for (rejects, rows, weight) in [("first", "", 5), ("second", "", 5), ("third", "4,3,4,13\n", 6)] {
        write(&cluster, "monday", &format!("1,1,2,10\n2,3,4,11\n1,1,9,10\n3,3,4,12\n{rows}"));
        let (code, said) = import(&cluster, &["monday", "--id=id", "--rejects", rejects]);
        assert_eq!((code, total_weight(&cluster).await), (3, weight), "{said}");
        assert!(fs::read_to_string(cluster.dir().join(rejects)).unwrap().ends_with("\"1,1,9,10\"\n"));
    }
}

/// A record comes again with each of its parts changed or not, in its own file or another, and under every option.
#[tokio::test]
async fn a_known_id_leaves_a_row_out_only_if_its_call_is_the_same_and_the_user_says_so() {
    let cluster = start(&OPTIONS).await;
    write(&cluster, "first", "1,1,2,1000\n");
    assert_imported(&cluster, &["first", "--id=id"]);
    for again in ["1,9,2,1000", "1,1,9,1000", "1,1,2,1001", "1,1,2,173800", "1,2,1,1000", "1,1,2,1000"] {
        write(&cluster, "other", &format!("2,5,6,1000\n{again}\n"));
        write(&cluster, "first", &format!("1,1,2,1000\n{again}\n"));
        for (file, option) in
            ["other", "first"].into_iter().cartesian_product(["--finished", "--anyway", "--same-calls"])
        {
            match (again, option) {
                ("1,1,2,1000", "--same-calls") => _ = assert_imported(&cluster, &[file, "--id=id", option]),
                ("1,1,2,1000", _) => assert_refused(&cluster, &[file, "--id=id", option], "with the same id"),
                _ => assert_refused(&cluster, &[file, "--id=id", option], "has the id of another call"),
            }
        }
    }
    assert_eq!(total_weight(&cluster).await, 2);
}

/// One call that was exported twice makes the same files, so only the user can tell.
#[tokio::test]
async fn two_calls_with_one_id_between_the_same_numbers_do_not_pass_for_one() {
    let cluster = start(&OPTIONS).await;
    write(&cluster, "one-switch", "1,1,2,10\n2,3,4,11\n");
    write(&cluster, "other-switch", "1,1,2,10\n3,5,6,12\n");
    assert_refused(&cluster, &["one-switch", "other-switch", "--id=id"], "with --anyway and without --id");
    assert_imported(&cluster, &["one-switch", "other-switch", "--anyway"]);
    assert_eq!(total_weight(&cluster).await, 4);
}

#[tokio::test]
async fn an_id_of_a_call_that_has_left_the_window_excuses_no_call_within_it() {
    let cluster = start(&["--workers=1", "--window=1h", "--programs=degrees"]).await;
    let rows = tidewater_model::IndexNode::ENTRIES_MAX + 10_000;
    write(&cluster, "february", &String::from_iter((0..rows).map(|id| format!("{id},1,2,{}\n", 1_700_000_000 + id))));
    assert_imported(&cluster, &["february", "--id=id"]);
    assert_ne!(total_weight(&cluster).await, 0);
    write(&cluster, "march", &format!("0,3,4,{}\n", 1_700_000_000 + rows));
    assert_refused(&cluster, &["march", "--id=id"], "the id of another call in february");
}

#[tokio::test]
async fn rows_that_were_set_aside_and_mended_count_once_and_such_rows_that_are_new_go_in() {
    let cluster = start(&["--workers=1", "--window=7d", "--programs=degrees"]).await;
    let job = |name, rows: &str| {
        write(&cluster, name, rows);
        import(&cluster, &[name, "--duration=id", "--anyway"]).0
    };
    let good = "1,1,2,10\n1,3,4,10\n";
    assert_eq!([job("calls", good), job("mended", "7,5,6,10\n")], [0, 0]);
    forget_provenance(&cluster).await;
    assert_eq!([job("calls", &format!("7.5,5,6,10\n{good}")), job("calls", &format!("{good}7.5,5,6,10\n"))], [3, 3]);
    assert_eq!(job("calls", &format!("{good}NULL,7,8,10\n")), 0);
    assert_eq!(total_weight(&cluster).await, 4);
}

/// Exports of a few calls with many ids each, which come with and without `--id`, grow and are indexed again.
#[tokio::test]
async fn a_call_that_came_without_an_id_stands_for_just_one_id() {
    const CALLS: u64 = 2;
    let cluster = start(&OPTIONS).await;
    let mut rng = Rng::with_seed(1);
    // For each call: how often it counts, how many of those have no id yet, and the ids that it has had.
    let mut model = BTreeMap::<u64, (u64, u64, BTreeSet<u64>)>::new();
    for round in 0..8 {
        let mut files = [const { Vec::new() }; 5];
        for step in 0..7 {
            let number = if step == 0 { 0 } else { rng.usize(..files.len()) };
            let (file, has_ids) = (&mut files[number], number > 1);
            for _ in 0..rng.usize(1..4) {
                let (call, id) = (round * CALLS + rng.u64(1..=CALLS), rng.u64(..4));
                file.push((call, id));
                let (weight, unnamed, ids) = model.entry(call).or_default();
                if !has_ids && file.iter().filter(|row| row.0 == call).count() as u64 > *weight {
                    (*weight, *unnamed) = (*weight + 1, *unnamed + 1);
                } else if has_ids && ids.insert(id) {
                    (*weight, *unnamed) = (*weight + u64::from(*unnamed == 0), unnamed.saturating_sub(1));
                }
            }
            // No other file begins with this row, which has no effect.
            let name = format!("calls-{round}-{number}");
            let rows = String::from_iter(file.iter().map(|(call, id)| format!("{call}-{id},{call},0,9\n")));
            write(&cluster, &name, &format!("{name},0,0,1{round}{number}\n{rows}"));
            let options = [has_ids.then_some("--id=id"), (rng.u8(..4) == 0).then_some("--reindex")];
            let arguments = Vec::from_iter([&name, "--same-calls"].into_iter().chain(options.into_iter().flatten()));
            assert_imported(&cluster, &arguments);
            let weights = Vec::from_iter(edges(&cluster).await.iter().map(|edge| (edge[0], edge[2])));
            assert_eq!(
                weights,
                Vec::from_iter(model.iter().map(|(&call, it)| (call, it.0))),
                "{arguments:?}: {files:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_second_equal_call_goes_in_after_a_reindex_or_is_refused_if_the_index_was_lost() {
    let cluster = start(&OPTIONS).await;
    for (time, (is_lost, grown)) in (1..).zip([(false, 0), (false, 1), (true, 0), (true, 1)]) {
        let names = [format!("earlier-{time}"), format!("later-{time}")];
        let rows = |file, copies| format!(",1{file},3,{time}\n{}", format!(",1,2,{time}\n").repeat(copies));
        (0..2).for_each(|file| write(&cluster, &names[file], &rows(file, 1)));
        assert_imported(&cluster, &[&names[0], &names[1], "--same-calls"]);
        if is_lost {
            super::restore::files(&cluster.dir().join("data/store/indexes"))
                .iter()
                .try_for_each(fs::remove_file)
                .unwrap();
        }
        assert_imported(&cluster, &[&names[0], &names[1], "--reindex"]);
        write(&cluster, &names[grown], &rows(grown, 2));
        if is_lost {
            assert_refused(&cluster, &[&names[grown], "--same-calls"], "--anyway");
        }
        assert_imported(&cluster, &[&names[grown], if is_lost { "--anyway" } else { "--same-calls" }]);
        assert_eq!(total_weight(&cluster).await, 4 * time);
    }
}

/// The earlier import is of the same lines without those that were bad then, or with options that read them as then.
#[tokio::test]
async fn a_file_that_was_imported_under_the_earlier_rules_counts_once() {
    let cluster = start(&["--workers=1", "--window=7d", "--programs=degrees"]).await;
    let cases = [
        (r#""src":1,"secs":"\\N""#, None),
        (r#""src":1,"secs":1.5"#, None),
        (r#""src":"+5215555550101""#, None),
        (r#""src":1,"Weight":5"#, Some("--ignore-weights")),
        (r#""src":1,"imei":{"string":"7"}"#, Some("--duration=secs")),
    ];
    for (case, (members, as_then)) in (1..).zip(cases) {
        let name = format!("calls-{case}");
        let line = |members, dst| format!("{{{members},\"dst\":{dst},\"time\":170000000{case}}}\n");
        let plain = |dst| line(r#""src":1,"secs":5,"imei":7"#, dst);
        let write = |lines: &[String]| fs::write(cluster.dir().join(&name), lines.concat()).unwrap();
        write(&[plain(2), as_then.map(|_| line(members, 3)).unwrap_or_default(), plain(4)]);
        assert_imported(&cluster, &[&name, as_then.unwrap_or("--duration=secs")]);
        forget_provenance(&cluster).await;
        let before = total_weight(&cluster).await;
        let again = |option| {
            fs::remove_file(cluster.dir().join("bad")).ok();
            import(&cluster, &[&name, "--duration=secs", "--imei=imei", "--rejects=bad", option])
        };

        write(&[plain(2), line(members, 3), plain(4)]);
        for option in ["--finished", "--anyway", "--reindex"] {
            let (code, said) = again(option);
            assert_eq!(code, if as_then.is_some() { 0 } else { 3 }, "{members} {option}: {said}");
        }
        write(&[plain(2), line(members, 3), plain(4), plain(5)]);
        let (code, said) = again("--anyway");
        assert!(code == 1 && said.contains("--same-calls"), "{members}: {said}");
        assert_eq!(total_weight(&cluster).await, before, "{members}");

        assert_ne!(again("--same-calls").0, 1, "{members}");
        write(&[plain(2), line(members, 3), plain(4), plain(5), plain(6)]);
        assert_ne!(again("--anyway").0, 1, "{members}");
        assert_eq!(total_weight(&cluster).await, before + 2 + u64::from(as_then.is_none()), "{members}");
    }
}

#[tokio::test]
async fn the_same_lines_with_other_good_rows_do_not_count_again_even_with_anyway() {
    let cluster = start(&["--workers=1", "--window=7d", "--programs=degrees"]).await;
    write(&cluster, "calls", "1,1,2,10\nlong,3,4,10\n1,5,?,10\n1,7,8,10\n");
    assert_eq!(import(&cluster, &["calls", "--anyway", "--rejects=first"]).0, 3);
    assert_refused(&cluster, &["calls", "--anyway", "--rejects=second", "--duration=id"], "is an edit");
    write(&cluster, "calls", "1,1,2,10\nlong,3,4,10\n1,5,6,10\n1,7,8,10\n");
    assert_refused(&cluster, &["calls", "--anyway"], "the very lines");
    assert_imported(&cluster, &["calls", "--same-calls"]);
    assert_eq!(total_weight(&cluster).await, 4);
}

#[tokio::test]
async fn an_id_is_the_same_however_a_format_writes_it() {
    const UUID: &str = "0a1b2c3d-0000-4000-8000-00000000abcd";
    let cluster = start(&OPTIONS).await;
    fs::write(cluster.dir().join("typed"), include_bytes!("../../../tools/records/samples/uuid.parquet")).unwrap();
    assert_imported(&cluster, &["typed", "--id=id"]);
    write(&cluster, "text", "7,1,2,10\n");
    assert_imported(&cluster, &["text", "--id=id"]);
    for id in [UUID, &UUID.to_uppercase(), "7", "007", "7.0"] {
        write(&cluster, "other", &format!("{id},3,4,20\n"));
        assert_refused(&cluster, &["other", "--id=id"], "has the id of another call");
    }
    assert_eq!(total_weight(&cluster).await, 2);
}

#[tokio::test]
async fn a_file_that_left_rows_out_brings_back_what_a_skip_has_lost() {
    import_again_after_a_skip(false).await;
}

/// Another importer closes the ids of one that is silent.
#[tokio::test]
async fn a_file_whose_ids_were_closed_brings_back_what_a_skip_has_lost() {
    import_again_after_a_skip(true).await;
}

async fn import_again_after_a_skip(closes_ids: bool) {
    let settings = tempfile::NamedTempFile::new().unwrap();
    fs::write(&settings, "[gateway]\nimports_in_store_only = true").unwrap();
    let options = ["--workers=1", "--checkpoint-interval=100ms", "--config", settings.path().to_str().unwrap()];
    let mut cluster = start(&options).await;
    write(&cluster, "monday", ",1,2,10\n,3,4,10\n");
    assert_imported(&cluster, &["monday"]);
    write(&cluster, "tuesday", ",3,4,10\n,5,6,10\n");
    assert_imported(&cluster, &["tuesday", "--same-calls", "--bulk"]);
    let lost = super::restore::files(&cluster.dir().join("data/store/log"));
    if closes_ids {
        for file in cluster.client().sources_as_of(None, 0).await.unwrap().1 {
            await_position(&cluster, cluster.client().close(file.source, 1 << 40).await.unwrap()).await;
        }
    }
    write(&cluster, "tuesday", ",3,4,10\n,5,6,10\n,7,8,10\n");
    assert_imported(&cluster, &["tuesday"]);

    cluster.supervisor().stop();
    lost.iter().try_for_each(fs::remove_file).unwrap();
    for folder in ["data/store/checkpoints", "nodes"] {
        fs::remove_dir_all(cluster.dir().join(folder)).ok();
    }
    cluster.resume(&options);
    let halt = regex::Regex::new(r"position (\d+) of the update log").unwrap();
    let mut position = None;
    eventually("it halts", async || {
        let Ok(reply) = request(&cluster, Method::GET, "/readyz").send().await else { return false };
        position = halt.captures(&reply.text().await.unwrap()).map(|found| found[1].to_owned());
        position.is_some()
    })
    .await;
    run(&cluster, &["skip", &position.unwrap(), "--accept-loss"]).unwrap();
    assert_eq!(total_weight(&cluster).await, 3);
    assert_imported(&cluster, &["tuesday"]);
    assert_eq!(Vec::from_iter(edges(&cluster).await.iter().map(|edge| edge[2])), [1; 4], "the lost call is back");
}

#[tokio::test]
async fn a_parquet_file_that_was_read_as_utc_and_has_grown_is_refused_in_another_zone() {
    let cluster = start(&OPTIONS).await;
    let export = |rows: i64| {
        let schema =
            "message calls { required int64 src; required int64 dst; required int64 time (TIMESTAMP(MILLIS,false)); }";
        let (file, schema) =
            (fs::File::create(cluster.dir().join("july")).unwrap(), parse_message_type(schema).unwrap());
        let mut writer = SerializedFileWriter::new(file, schema.into(), std::sync::Arc::default()).unwrap();
        let mut group = writer.next_row_group().unwrap();
        for first in [1, 1_000, 1_782_900_000_000] {
            let mut column = group.next_column().unwrap().unwrap();
            column.typed::<Int64Type>().write_batch(&Vec::from_iter(first..first + rows), None, None).unwrap();
            column.close().unwrap();
        }
        group.close().unwrap();
        writer.close().unwrap();
    };
    export(10);
    assert_imported(&cluster, &["july", "--utc-offset=+00:00"]);
    export(15);
    for option in ["--finished", "--same-calls", "--anyway"] {
        assert_refused(&cluster, &["july", "--time-zone=Europe/London", option], "read as UTC");
    }
    assert_imported(&cluster, &["july", "--utc-offset=+00:00"]);
    assert_eq!(total_weight(&cluster).await, 15);
}
