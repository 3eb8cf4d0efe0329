//! No call's date ends a call that counts, by any way in, and whoever sends one that is out of bounds is told what to do.

use std::time::{SystemTime, UNIX_EPOCH};

use fastrand::Rng;
use serde_json::json;
use tidewater_client::{Error, Importer};
use tidewater_model::{BATCH_UPDATES_MAX, BulkChunk, Import, Time, Until, date};
use tidewater_testkit::dates::{WEEK, with_wrong_dates};

use super::*;

const DAY: Time = 86_400;
const START: Time = 1_600_000_000;
const CALLS: u64 = 5_040;
const OPTIONS: [&str; 3] = ["--workers=1", "--window=7d", "--take-old-calls=false"];

#[derive(Clone, Copy, Debug)]
enum Way {
    Batches,
    DeclaredBatches,
    Chunk,
    File,
    BulkFile,
}

const WAYS: [Way; 5] = [Way::Batches, Way::DeclaredBatches, Way::Chunk, Way::File, Way::BulkFile];

/// Every call of it counts at its end.
fn week() -> Vec<Time> {
    (START + 1..START + WEEK).step_by(WEEK as usize / CALLS as usize).collect()
}

/// Sends a call at each time, each an edge of its own to `callee`. The error is what a refusal said.
async fn send(cluster: &Cluster, way: Way, callee: u64, times: &[Time]) -> Result<(), String> {
    let (client, name) = (cluster.client(), format!("calls-{callee}"));
    let source = Source::new(&*name).unwrap();
    let calls = Vec::from_iter(times.iter().zip(100..).map(|(&time, src)| Edge { src, dst: callee, weight: 1, time }));
    let batches = calls.chunks(BATCH_UPDATES_MAX).zip((0..).step_by(BATCH_UPDATES_MAX));
    let batches =
        batches.map(|(calls, seq)| Batch::numbered(source.clone(), seq, calls.iter().copied().map(Change::Insert)));
    let import = |options: &[&str]| {
        let rows = String::from_iter(calls.iter().map(|call| format!("{},{callee},{}\n", call.src, call.time)));
        std::fs::write(cluster.dir().join(&name), format!("src,dst,time\n{rows}")).unwrap();
        drop(std::fs::remove_file(cluster.dir().join("rejects")));
        run(cluster, &[&["import", &name, "--rejects", "rejects"], options].concat()).map(drop)
    };
    let sending = async {
        match way {
            Way::File => return Ok(import(&[])),
            Way::BulkFile => return Ok(import(&["--bulk"])),
            Way::Batches => {
                for batch in batches {
                    client.write(&batch).await?;
                }
            }
            Way::DeclaredBatches => {
                let import = Import { sources: vec![source.clone()], rows: calls.len() as u64, latest: None };
                let importer = Importer::new(&client, import);
                for batch in batches {
                    importer.write(&batch).await?;
                }
                importer.end().await?;
            }
            Way::Chunk => {
                let (chunk, object) = BulkChunk::pack(source.clone(), 0, &calls);
                client.log_chunk(&client.store_chunk(&chunk, object).await?).await?;
            }
        }
        Ok::<_, Error>(Ok(()))
    };
    sending.await.map_err(|error| error.to_string())?
}

fn now() -> Time {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as Time
}

/// A cluster for the [`week`].
async fn start_for_history(more: &[&str]) -> Cluster {
    start(&[&OPTIONS[..2], more, &["--until", &date(START + WEEK).to_string()]].concat()).await
}

async fn calls_to(cluster: &Cluster, callee: u64) -> u64 {
    edges(cluster).await.iter().filter(|edge| edge[1] == callee).count() as u64
}

/// The arguments of the first command that a message names.
fn advice(said: &str) -> Vec<&str> {
    let command = said.split_once("`tidewater ").and_then(|(_, rest)| rest.split_once('`')).expect(said).0;
    command.split(' ').collect()
}

pub(super) fn follow_advice(cluster: &Cluster, said: &str) {
    run(cluster, &advice(said)).unwrap();
}

#[tokio::test]
async fn no_pattern_of_wrong_dates_ends_one_call_by_any_way_in() {
    for old_calls in ["--take-old-calls=false", "--take-old-calls=true"] {
        send_wrong_dates(start_for_history(&[old_calls]).await).await;
    }
}

async fn send_wrong_dates(cluster: Cluster) {
    // Streams and files each keep to their own half of the week.
    let week = week();
    let (streamed, imported) = week.split_at(week.len() / 2);
    send(&cluster, Way::Batches, 1, streamed).await.unwrap();
    for (way, callee) in WAYS.into_iter().cycle().zip(2..17) {
        let is_file = matches!(way, Way::File | Way::BulkFile);
        let wrong = with_wrong_dates(&week, &mut Rng::with_seed(callee)).into_iter().filter(|&it| it > START + WEEK);
        let right = if is_file { imported } else { streamed }[callee as usize];
        let times = Vec::from_iter([right].into_iter().chain(wrong).chain([START + WEEK + 1]));
        let said = send(&cluster, way, callee, &times).await.unwrap_err();
        assert!(said.contains("tidewater advance"), "{way:?}: {said}");
        assert_eq!(calls_to(&cluster, callee).await, u64::from(is_file), "{way:?}: {said}");
    }
    post_rows(&cluster, "live,0,insert,1,2,1,").await.assert_refused(422, "`tidewater advance now`");
    assert_eq!(calls_to(&cluster, 1).await, CALLS / 2);
}

#[tokio::test]
async fn history_is_refused_by_an_empty_cluster_with_the_one_command_that_lets_it_in() {
    for way in WAYS {
        let cluster = start(&OPTIONS).await;
        // Neither a mark nor a self-call keeps the window from going back.
        apply(&cluster, "desk", &[Change::Flag(7), insert(8, 8, 1, now())]).await;
        follow_advice(&cluster, &send(&cluster, way, 1, &week()).await.unwrap_err());
        send(&cluster, way, 1, &week()).await.unwrap();
        assert_eq!(calls_to(&cluster, 1).await, CALLS, "{way:?}");
    }
}

#[tokio::test]
async fn history_after_a_trial_call_is_refused_by_every_way_in_and_the_window_does_not_go_back() {
    let cluster = start(&OPTIONS).await;
    assert_eq!(post_rows(&cluster, "trial,0,insert,1,2,1,").await.status, 200);
    for (way, callee) in WAYS.into_iter().zip(3..) {
        for times in [&week()[..], &[START]] {
            let said = send(&cluster, way, callee, times).await.unwrap_err();
            assert!(said.contains("tidewater up --until"), "{way:?}: {said}");
        }
    }
    assert!(run(&cluster, &["advance", "2020-09-20"]).unwrap_err().contains("cannot go back"));
    assert!(run(&cluster, &["advance", "2100-01-01"]).unwrap_err().contains("in the future"));
    assert_eq!(edges(&cluster).await.len(), 1);

    let said = send(&cluster, Way::Batches, 1, &week()).await.unwrap_err();
    let ["up", options @ .., "--dir", _] = &advice(&said)[..] else { panic!("it would resume this cluster: {said}") };
    let new = start(&[options, &["--workers=1", "--take-old-calls=false"]].concat()).await;
    send(&new, Way::Batches, 1, &week()).await.unwrap();
}

#[tokio::test]
async fn no_format_lets_in_a_date_that_is_out_of_bounds_for_a_loader_that_trusts_its_times() {
    let cluster = start_for_history(&OPTIONS[2..]).await;
    let bodies = |time: Time| {
        let call = json!({"source": "json", "seq": time, "op": "insert", "src": 1, "dst": 2, "time": time});
        let csv = format!("source,seq,op,src,dst,weight,time\ncsv,{time},insert,1,2,1,{time}\n");
        [("application/json", json!({"updates": [call]}).to_string()), ("text/csv", csv)]
    };
    let (old, early) = (START - 30 * DAY, START + WEEK + 1);
    for (query, time, status) in [
        ("trust_times=true", old, 422),
        ("trust_times=true", early, 422),
        ("take_old_calls=true", early, 422),
        ("take_old_calls=true", old, 200),
    ] {
        for (format, body) in bodies(time) {
            let answer = post(&cluster, &format!("/v1/updates?{query}"), format, body).await;
            assert_eq!(answer.status, status, "{query} at {time}: {}", answer.text());
        }
    }
}

#[tokio::test]
async fn a_write_of_more_than_a_window_is_not_told_to_move_it_back_and_forth() {
    let cluster = start(&OPTIONS).await;
    for (way, callee) in WAYS[..3].iter().zip(1..) {
        run(&cluster, &["advance", "now"]).unwrap();
        let times = [START - 30 * DAY, START];
        follow_advice(&cluster, &send(&cluster, *way, callee, &times).await.unwrap_err());
        let said = send(&cluster, *way, callee, &times).await.unwrap_err();
        assert!(said.contains("without such calls") && !said.contains("`tidewater"), "{way:?}: {said}");
    }
}

#[tokio::test]
async fn one_stray_row_in_a_file_of_history_does_not_decide_where_its_window_is_to_end() {
    let cluster = start(&OPTIONS).await;
    let times = [&week()[..], &[START + 200 * DAY]].concat();
    follow_advice(&cluster, &send(&cluster, Way::File, 1, &times).await.unwrap_err());
    let outcome = send(&cluster, Way::File, 1, &times).await;
    assert_eq!(calls_to(&cluster, 1).await, CALLS);
    assert!(outcome.unwrap_err().contains("after the window's end"));
}

#[tokio::test]
async fn a_batch_that_was_taken_can_be_sent_again_when_its_calls_have_become_old_and_no_other_can() {
    let cluster = start_for_history(&OPTIONS[2..]).await;
    for (way, callee) in [(Way::Batches, 1), (Way::Chunk, 2)] {
        send(&cluster, way, callee, &week()).await.unwrap();
    }
    // The order goes through the other gateway, and ends no call by itself.
    Client::new(&cluster.gateways()[1..]).unwrap().with_patience(PATIENCE).advance(Until::Now).await.unwrap();
    for (way, callee) in [(Way::Batches, 1), (Way::Chunk, 2)] {
        send(&cluster, way, callee, &week()).await.unwrap();
        assert!(send(&cluster, way, callee + 2, &week()).await.unwrap_err().contains("would count for nothing"));
    }
    assert_eq!(edges(&cluster).await.len() as u64, 2 * CALLS);
    apply(&cluster, "live", &[insert(1, 2, 1, now())]).await;
    assert_eq!(edges(&cluster).await.len(), 1);
}

#[tokio::test]
async fn a_replay_takes_old_calls_but_no_later_ones_and_only_while_its_setting_says_so() {
    let mut cluster = start_for_history(&["--take-old-calls"]).await;
    send(&cluster, Way::Batches, 1, &[START - 100 * DAY]).await.unwrap();
    send(&cluster, Way::Batches, 2, &[START + WEEK + 1]).await.unwrap_err();
    assert_eq!(edges(&cluster).await.len(), 1);
    cluster.crash();
    cluster.resume(&OPTIONS);
    await_position(&cluster, 0).await;
    send(&cluster, Way::Batches, 3, &[START - 100 * DAY]).await.unwrap_err();
}

#[tokio::test]
async fn a_live_call_ends_no_replay_that_was_given_no_end_until_an_operator_says_so() {
    let mut cluster = start(&OPTIONS[..2]).await;
    let said = send(&cluster, Way::Batches, 1, &[START, now()]).await.unwrap_err();
    assert!(said.contains("would end every call of the replay"), "{said}");
    send(&cluster, Way::Batches, 1, &week()).await.unwrap();
    cluster.crash();
    cluster.resume(&OPTIONS[..2]);
    await_position(&cluster, 0).await;
    send(&cluster, Way::Chunk, 2, &[now()]).await.unwrap_err();
    let said = send(&cluster, Way::Batches, 3, &[now()]).await.unwrap_err();
    assert_eq!(calls_to(&cluster, 1).await, CALLS);
    follow_advice(&cluster, &said);
    send(&cluster, Way::Batches, 3, &[now()]).await.unwrap();
    assert_eq!(edges(&cluster).await.len(), 1);
}

#[tokio::test]
async fn a_stray_row_of_a_file_ends_no_replay_unless_it_is_imported_by_itself() {
    let cluster = start(&OPTIONS[..2]).await;
    let mut kept = 0;
    // The first comes to an empty cluster, and the last is no live call.
    for (way, callee, rows, stray) in
        [(Way::File, 1, 2, now()), (Way::BulkFile, 2, 500, now()), (Way::File, 3, 20, START + 200 * DAY)]
    {
        let said = send(&cluster, way, callee, &[&[stray], &week()[..rows]].concat()).await.unwrap_err();
        assert!(said.contains("would end every call of the replay") && said.contains("line 2"), "{said}");
        kept += rows;
        assert_eq!(edges(&cluster).await.len(), kept);
    }
    let said = run(&cluster, &["import", "calls-3"]).unwrap_err();
    assert!(said.contains("nothing was imported") && said.contains("--rejects"), "{said}");
    send(&cluster, Way::File, 4, &[now()]).await.unwrap();
    assert_eq!(edges(&cluster).await.len(), 1);
}

#[tokio::test]
async fn no_stray_date_takes_a_replay_on_by_over_a_window_but_a_file_may() {
    let (cluster, right) = (start(&OPTIONS[..2]).await, week());
    let (stray, scattered) = (START + 40 * DAY, (1..30).map(|days| START + WEEK + days * DAY));
    send(&cluster, Way::Batches, 1, &[&right[..], &[stray]].concat()).await.unwrap_err();
    send(&cluster, Way::Batches, 1, &right).await.unwrap();
    let among_others = Vec::from_iter(right.iter().copied().chain(scattered));
    for (way, times) in [(Way::Batches, &[stray][..]), (Way::Chunk, &[stray; 20]), (Way::Batches, &among_others)] {
        let said = send(&cluster, way, 2, times).await.unwrap_err();
        assert!(said.contains("would end every call of the replay"), "{said}");
    }
    assert_eq!(edges(&cluster).await.len() as u64, CALLS);
    send(&cluster, Way::Batches, 3, &[START + WEEK + 3 * DAY]).await.unwrap();
    send(&cluster, Way::File, 4, &[stray]).await.unwrap();
    send(&cluster, Way::Batches, 5, &[stray + 1]).await.unwrap();
    assert_eq!(edges(&cluster).await.len(), 2);
}

#[tokio::test]
async fn a_files_stray_rows_end_no_replay_though_no_gap_of_a_window_sets_them_off() {
    let cluster = start(&OPTIONS[..2]).await;
    let scattered = week().into_iter().chain((1..10).map(|days| START + WEEK + days * DAY));
    let next_hour = (1..=100).map(|second| START + WEEK + second).chain([START + WEEK + 6 * DAY]);
    for (callee, times, kept) in [(1, Vec::from_iter(scattered), CALLS), (2, Vec::from_iter(next_hour), 100)] {
        let said = send(&cluster, Way::File, callee, &times).await.unwrap_err();
        assert!(said.contains("would end every call of the replay"), "{said}");
        assert_eq!(calls_to(&cluster, callee).await, kept);
    }
}

#[tokio::test]
async fn one_row_of_today_shuts_no_history_out_and_an_undo_frees_the_window() {
    let cluster = start(&OPTIONS).await;
    let said = send(&cluster, Way::File, 1, &[&week()[..], &[now()]].concat()).await.unwrap_err();
    assert!(said.contains("only 1 are not") && said.contains("--before"), "{said}");
    send(&cluster, Way::File, 2, &[now()]).await.unwrap();
    assert!(run(&cluster, &advice(&said)).unwrap_err().contains("cannot go back"));
    run(&cluster, &["imports", "undo", "calls-2"]).unwrap();
    follow_advice(&cluster, &send(&cluster, Way::File, 3, &week()).await.unwrap_err());
    send(&cluster, Way::File, 3, &week()).await.unwrap();
    assert_eq!(calls_to(&cluster, 3).await, CALLS);
}

#[tokio::test]
async fn a_replay_is_guarded_again_once_the_file_that_ended_it_is_undone() {
    let cluster = start(&OPTIONS[..2]).await;
    send(&cluster, Way::File, 1, &week()).await.unwrap();
    send(&cluster, Way::File, 2, &[now() - DAY]).await.unwrap();
    run(&cluster, &["imports", "undo", "calls-2"]).unwrap();
    send(&cluster, Way::Batches, 3, &[now()]).await.unwrap_err();
    assert_eq!(calls_to(&cluster, 1).await, CALLS);
}

#[tokio::test]
async fn a_replay_that_catches_up_goes_on_with_live_calls_by_itself() {
    let cluster = start(&OPTIONS[..2]).await;
    for (callee, days) in (1..).zip([40, 20, 11, 5, 0]) {
        send(&cluster, Way::Batches, callee, &[now() - days * DAY]).await.unwrap();
    }
    assert_eq!(edges(&cluster).await.len(), 2);
}

#[tokio::test]
async fn the_windows_end_outlasts_a_crash_a_rebuild_and_a_restore_but_an_earlier_graph_gets_its_own() {
    let mut cluster = start_for_history(&[]).await;
    let position = apply(&cluster, "a", &[insert(1, 2, 1, START + DAY)]).await;
    run(&cluster, &["advance", "2020-10-01"]).unwrap();
    let end = async |cluster: &Cluster| cluster.client().bounds().await.unwrap().map(|it| (it.until, it.has_calls));
    let advanced = end(&cluster).await;
    assert_eq!(advanced, Some((1_601_510_400, true)));
    run(&cluster, &["backup", "--out", "whole"]).unwrap();
    run(&cluster, &["backup", "--out", "earlier", "--up-to", &position.to_string()]).unwrap();
    assert_eq!(end(&start_restored(&cluster, "whole", &OPTIONS).await).await, advanced);
    assert_eq!(end(&start_restored(&cluster, "earlier", &OPTIONS).await).await, Some((START + DAY, true)));
    for is_rebuilt in [false, true] {
        cluster.crash();
        if is_rebuilt {
            run(&cluster, &["rebuild", "--dir", "."]).unwrap();
        }
        cluster.resume(&["--workers=1", "--until=2020-09-20"]);
        assert_eq!(end(&cluster).await, advanced);
        let said = cluster.supervisor().output();
        assert!(said.contains("--until is only for a new cluster") && !said.contains("tidewater advance"), "{said}");
    }
}

#[tokio::test]
async fn what_cannot_apply_or_has_been_replaced_says_so() {
    let mut cluster = start(&["--workers=1"]).await;
    assert!(run(&cluster, &["advance", "2020-09-20"]).unwrap_err().contains("has no window"));
    assert!(run(&cluster, &["confirm-time", "--json"]).unwrap_err().contains("`tidewater advance now`"));
    post(&cluster, "/v1/admin/confirm-time", "application/json", "").await.assert_refused(410, "/v1/admin/advance");
    cluster.crash();
    let mut refused = cluster.attempt(&["--workers=1", "--until=2020-09-20"]);
    assert!(!refused.wait().success() && refused.output().contains("give --window too"), "{}", refused.output());
}
