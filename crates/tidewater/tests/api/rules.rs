//! Stored rules, and their alerts at a webhook.

mod proof;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::mpsc::{Receiver, channel};

use serde_json::json;
use tidewater_client::{AlertEvent, AlertPlace, Conditions, Interest};
use tidewater_harness::{Process, wait_for};

use super::*;

const MARCH: u32 = 1_709_251_200;
const HOUR: u32 = 3_600;
/// The status of a proxy that has passed a request on, and has lost the answer.
const ANSWER_LOST: u16 = 504;

/// A case system, which answers every request with one status, and has those that it has not refused.
struct Webhook {
    url: String,
    status: Arc<AtomicU16>,
    received: Receiver<Value>,
    seen: Vec<Value>,
}

impl Webhook {
    fn start() -> Self {
        let (listener, (sender, received)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
        let (url, status) =
            (format!("http://{}/secret", listener.local_addr().unwrap()), Arc::new(AtomicU16::new(200)));
        let answered = Arc::clone(&status);
        let serve = move |stream: TcpStream| {
            let mut reader = BufReader::new(&stream);
            let headers = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let mut body = vec![0; headers.iter().find_map(|it| it.strip_prefix("content-length: "))?.parse().ok()?];
            reader.read_exact(&mut body).ok()?;
            let is_known = headers.iter().any(|it| it == "authorization: Bearer cases");
            let status = if is_known { answered.load(Ordering::SeqCst) } else { 401 };
            if [200, ANSWER_LOST].contains(&status) {
                sender.send(serde_json::from_slice(&body).unwrap()).ok()?;
            }
            write!(&stream, "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").ok()
        };
        std::thread::spawn(move || listener.incoming().flatten().for_each(|stream| _ = serve(stream)));
        Self { url, status, received, seen: Vec::new() }
    }

    fn feed(&self, cluster: &Cluster, watched: &str) -> Process {
        self.feed_at(&cluster.gateways().join(","), cluster, watched)
    }

    fn feed_at(&self, gateways: &str, cluster: &Cluster, watched: &str) -> Process {
        let mut command = Command::new(BINARY);
        command.args(["feed", "alerts", "--webhook", &self.url]).args(watched.split(' '));
        command.env("TIDEWATER_URL", gateways).env("XDG_STATE_HOME", cluster.dir());
        let feed = Process::spawn(command.env("TIDEWATER_WEBHOOK_AUTHORIZATION", "Bearer cases"));
        wait_for("the feed to begin", || feed.output().contains("sending the alerts").then_some(()));
        feed
    }

    /// The next record that is no repeat.
    fn next(&mut self) -> Value {
        loop {
            let record = self.received.recv_timeout(PATIENCE).unwrap();
            let identity = json!([record["alert_id"], record["alert_state"]]);
            if record["type"] == "gap" || !self.seen.contains(&identity) {
                self.seen.push(identity);
                return record;
            }
        }
    }

    #[track_caller]
    fn expect(&mut self, id: u64, closed_by: Option<&str>) -> Value {
        let (record, state) = (self.next(), if closed_by.is_some() { "closed" } else { "open" });
        assert_eq!(
            json!([record["id"], record["alert_state"], record["closed_by"]]),
            json!([id, state, closed_by]),
            "{record}"
        );
        record
    }
}

fn calls(src: u64, callees: std::ops::Range<u64>, time: u32) -> Vec<Change> {
    callees.map(|dst| insert(src, dst, 1, time)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alert_outlasts_dips_and_restarts_and_closes_for_a_mark_its_until_or_a_quiet_day() {
    follow_alerts(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alert_outlasts_a_refill() {
    follow_alerts(true).await;
}

async fn follow_alerts(has_repairs: bool) {
    let repairs = format!("--repairs={has_repairs}");
    let cluster = start(&[
        "--workers",
        "2",
        "--programs",
        "suspicion,degrees",
        "--window",
        "7d",
        "--until",
        "2024-04-01",
        &repairs,
    ])
    .await;
    let when = "out_degree >= 3 AND in_degree <> 1 AND NOT cleared";
    run(&cluster, &["rule", "create", "busy", "--when", when, "--until", "in_degree = 2 -- rung back"]).unwrap();
    let old = async |source: &str, changes: Vec<Change>| {
        let batch = Batch::numbered(Source::new(source).unwrap(), 0, changes);
        let options = WriteOptions { take_old_calls: true, ..WriteOptions::default() };
        await_position(&cluster, cluster.client().write_with(&batch, options).await.unwrap().position).await;
    };
    old("before", calls(1, 100..103, MARCH)).await;
    assert_eq!(run(&cluster, &["rule", "test", "busy"]).unwrap().lines().nth(1), Some("1"));
    let mut webhook = Webhook::start();
    let mut feed = webhook.feed(&cluster, "--rule busy --reasons");
    let first = webhook.expect(1, None);
    assert!(first["catch_up"] == true && first["reasons"].is_array() && first["alert_time"] == MARCH, "{first}");

    // It dips, and rises again, while the feed is dead and while it is not.
    old("dip", calls(50, 1..2, MARCH)).await;
    feed.crash();
    old("rise", [51, 52].map(|src| insert(src, 1, 1, MARCH)).into()).await;
    webhook.status.store(503, Ordering::SeqCst);
    old("second", calls(2, 100..103, MARCH)).await;
    let mut feed = webhook.feed(&cluster, "--rule busy --reasons");
    wait_for("a refusal", || feed.output().contains("waiting for the webhook").then_some(()));
    assert!(!feed.output().contains("secret"), "{}", feed.output());
    feed.crash();
    webhook.status.store(200, Ordering::SeqCst);
    let mut feed = webhook.feed(&cluster, "--rule busy --reasons");
    webhook.expect(2, None);

    apply(&cluster, "verdict", &[Change::Flag(1)]).await;
    assert_eq!(webhook.expect(1, Some("mark"))["alert_id"], first["alert_id"]);
    old("back", [51, 52].map(|src| insert(src, 2, 1, MARCH)).into()).await;
    webhook.expect(2, Some("until"));

    // The flagged number still matches, and a catch-up must not raise it again.
    outlast_a_kill(&cluster, "worker-1", has_repairs).await;
    old("third", calls(3, 100..103, MARCH)).await;
    let third = std::iter::repeat_with(|| webhook.next()).find(|record| record["type"] != "gap").unwrap();
    assert_eq!([&third["id"], &third["alert_state"]], [&json!(3), &json!("open")]);
    old("lapse", [calls(50, 3..4, MARCH), calls(3, 100..101, MARCH + 20 * HOUR)].concat()).await;
    old("fourth", calls(4, 100..103, MARCH + 43 * HOUR)).await;
    webhook.expect(4, None);
    apply(&cluster, "acquittal", &[Change::Clear(4)]).await;
    webhook.expect(4, Some("mark"));
    old("later", calls(60, 61..62, MARCH + 68 * HOUR)).await;
    assert_eq!(webhook.expect(3, Some("quiet"))["alert_id"], third["alert_id"]);

    run(&cluster, &["rule", "create", "busy", "--replace", "--when", "in_degree = 1 AND degree = 1"]).unwrap();
    assert_eq!(webhook.next()["type"], "gap");
    webhook.expect(61, None);
    run(&cluster, &["rule", "drop", "busy"]).unwrap();
    assert!(feed.wait().code() == Some(78) && feed.output().contains("no rule busy"), "{}", feed.output());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undo_withdraws_the_alerts_that_its_file_has_raised_and_no_other() {
    let (cluster, mut webhook) = (start(&["--workers", "1", "--programs", "degrees"]).await, Webhook::start());
    let mut feed = webhook.feed(&cluster, "--threshold 2 --column out_degree");
    std::fs::write(cluster.dir().join("wrong"), "src,dst,time\n1,100,50\n1,101,50\n").unwrap();
    run(&cluster, &["import", "wrong"]).unwrap();
    let mut next = || std::iter::repeat_with(|| webhook.next()).find(|record| record["type"] != "gap").unwrap();
    let raised = next();
    apply(&cluster, "true", &calls(2, 100..102, 60)).await;
    assert_eq!([&raised["id"], &next()["id"]], [1, 2]);
    feed.crash();
    run(&cluster, &["imports", "undo", "wrong"]).unwrap();
    let _feed = webhook.feed(&cluster, "--threshold 2 --column out_degree");
    let mut next = || std::iter::repeat_with(|| webhook.next()).find(|record| record["type"] != "gap").unwrap();
    let withdrawn = next();
    assert_eq!([&withdrawn["alert_id"], &withdrawn["closed_by"]], [&raised["alert_id"], &json!("undo")]);
    apply(&cluster, "verdict", &[Change::Flag(2)]).await;
    let last = next();
    assert_eq!(json!([last["id"], last["closed_by"]]), json!([2, "mark"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_threshold_is_such_a_rule_and_a_webhook_that_refuses_loses_nothing() {
    let (cluster, mut webhook) = (start(&["--workers", "1", "--programs", "degrees"]).await, Webhook::start());
    let mut feed = webhook.feed(&cluster, "--threshold 3 --column out_degree");
    webhook.status.store(404, Ordering::SeqCst);
    apply(&cluster, "rise", &calls(1, 100..103, 0)).await;
    assert!(feed.wait().code() == Some(78) && feed.output().contains("404"), "{}", feed.output());
    webhook.status.store(200, Ordering::SeqCst);
    apply(&cluster, "fall", &[Change::Expire { src: 1, dst: 100 }]).await;
    apply(&cluster, "again", &calls(1, 103..105, 0)).await;
    let _feed = webhook.feed(&cluster, "--threshold 3 --column out_degree");
    while webhook.next()["id"] != 1 {}
    apply(&cluster, "verdict", &[Change::Flag(1)]).await;
    let closing = std::iter::repeat_with(|| webhook.next()).find(|record| record["type"] != "gap").unwrap();
    assert_eq!(
        json!([closing["closed_by"], closing["previous_out_degree"], closing["out_degree"]]),
        json!(["mark", 3, 4])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_gets_a_new_alert_after_any_closing_that_its_reader_may_have_heard_of() {
    let (cluster, mut webhook) = (start(&["--workers", "1", "--programs", "degrees"]).await, Webhook::start());
    let store = |until| {
        run(&cluster, &["rule", "create", "busy", "--replace", "--when", "out_degree >= 3", "--until", until]).unwrap()
    };
    store("in_degree = 1");
    apply(&cluster, "rise", &calls(1, 100..103, 0)).await;
    let mut feed = webhook.feed(&cluster, "--rule busy");
    webhook.expect(1, None);
    apply(&cluster, "other", &calls(2, 100..103, 0)).await;
    webhook.expect(2, None);

    webhook.status.store(ANSWER_LOST, Ordering::SeqCst);
    apply(&cluster, "back", &calls(50, 1..2, 0)).await;
    webhook.expect(1, Some("until"));
    feed.crash();
    apply(&cluster, "again", &calls(51, 1..2, 0)).await;
    apply(&cluster, "last", &calls(3, 100..103, 0)).await;
    webhook.status.store(200, Ordering::SeqCst);
    let mut feed = webhook.feed(&cluster, "--rule busy");
    webhook.expect(1, None);
    webhook.expect(3, None);

    // Whoever tries a rule out changes it back and forth, while no calls arrive.
    for until in ["in_degree = 2", "in_degree = 1"].repeat(2) {
        feed.crash();
        store(until);
        feed = webhook.feed(&cluster, "--rule busy");
        assert_eq!(webhook.next()["type"], "gap");
        webhook.expect(1, until.ends_with('2').then_some("until"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_thresholds_that_a_number_passes_at_once_give_it_two_alerts() {
    let (cluster, webhook) = (start(&["--workers", "1", "--programs", "degrees"]).await, Webhook::start());
    let _feeds = [2, 3].map(|it| webhook.feed(&cluster, &format!("--threshold {it} --column out_degree")));
    apply(&cluster, "rise", &calls(1, 100..103, 0)).await;
    let [one, other] = [(); 2].map(|()| webhook.received.recv_timeout(PATIENCE).unwrap());
    assert_eq!([&one["id"], &other["id"]], [1, 1]);
    assert_ne!(one["alert_id"], other["alert_id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mark_closes_an_alert_if_it_came_later_though_the_rules_program_does_not_show_it() {
    let (cluster, mut webhook) = (start(&["--workers", "1", "--programs", "fraud,degrees"]).await, Webhook::start());
    let store = |when| run(&cluster, &["rule", "create", "busy", "--replace", "--when", when]).unwrap();
    store("score > 999 OR out_degree >= 3");
    apply(&cluster, "cleared", &[calls(1, 100..103, 0), vec![Change::Clear(1)]].concat()).await;
    let mut feed = webhook.feed(&cluster, "--rule busy");
    webhook.expect(1, None);
    apply(&cluster, "second", &calls(2, 200..203, 0)).await;
    webhook.expect(2, None);
    apply(&cluster, "verdict", &[Change::Clear(2)]).await;
    webhook.expect(2, Some("mark"));

    feed.crash();
    store("out_degree >= 4 AND NOT flagged");
    let mut feed = webhook.feed(&cluster, "--rule busy");
    assert_eq!(webhook.next()["type"], "gap");
    // The feed has a place only after its catch-up, which may come as late as with the third of these.
    for id in [3, 4, 6, 7] {
        apply(&cluster, &format!("rise-{id}"), &calls(id, 300..304, 0)).await;
        webhook.expect(id, None);
    }
    feed.crash();
    apply(&cluster, "unseen", &calls(5, 500..504, 0)).await;
    apply(&cluster, "found", &[Change::Flag(5)]).await;
    let _feed = webhook.feed(&cluster, "--rule busy");
    webhook.expect(5, None);
    webhook.expect(5, Some("mark"));
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_left_a_short_window_while_the_feed_was_down_keep_an_alert_open() {
    let cluster = start(&["--workers", "1", "--programs", "degrees", "--window", "1h", "--until", "2024-04-01"]).await;
    let old = async |src, hours| {
        let source = Source::new(format!("hour-{hours}")).unwrap();
        let batch = Batch::numbered(source, 0, calls(src, 100..103, MARCH + hours * HOUR));
        let options = WriteOptions { take_old_calls: true, ..WriteOptions::default() };
        await_position(&cluster, cluster.client().write_with(&batch, options).await.unwrap().position).await;
    };
    let (mut webhook, watched) = (Webhook::start(), "--threshold 3 --column out_degree");
    let mut feed = webhook.feed(&cluster, watched);
    old(1, 0).await;
    webhook.expect(1, None);
    feed.crash();
    let batch = Batch::numbered(Source::new("unseen").unwrap(), 0, calls(1, 100..101, MARCH + 22 * HOUR));
    cluster
        .client()
        .write_with(&batch, WriteOptions { take_old_calls: true, ..WriteOptions::default() })
        .await
        .unwrap();
    old(2, 25).await;
    let _feed = webhook.feed(&cluster, watched);
    let mut next = || std::iter::repeat_with(|| webhook.next()).find(|record| record["type"] != "gap").unwrap();
    assert_eq!(next()["id"], 2);
    apply(&cluster, "verdict", &[Change::Flag(2)]).await;
    let closing = next();
    assert_eq!(json!([closing["id"], closing["closed_by"]]), json!([2, "mark"]));
    apply(&cluster, "acquittal", &[Change::Clear(1)]).await;
    let closing = next();
    assert_eq!(json!([closing["id"], closing["closed_by"]]), json!([1, "mark"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn rules_are_checked_as_they_are_stored_and_outlast_a_restart_and_a_restore() {
    let options = ["--workers", "1", "--programs", "fraud,degrees"];
    let mut cluster = start(&options).await;
    let create = |name, when, more: &[&str]| run(&cluster, &[&["rule", "create", name, "--when", when], more].concat());
    create("high", "score > 500 AND degree > 2", &["--until", "score < 100"]).unwrap();
    create("high", "score > 500 AND degree > 2", &["--until", "score < 100"]).unwrap();
    for (name, when, more, fault) in [
        ("high", "flagged", &[][..], "another rule"),
        ("a b", "flagged", &[], "name"),
        ("low", "score < 5", &[], "not in the graph"),
        ("odd", "colour = 1", &[], "colour"),
        ("torn", "flagged) OR (flagged", &[], ")"),
        ("torn", "flagged", &["--until", "flagged) OR (flagged"], ")"),
    ] {
        let refusal = create(name, when, more).unwrap_err();
        assert!(refusal.contains(fault), "{when}: {refusal}");
    }
    assert!(run(&cluster, &["rule", "drop", "hihg"]).unwrap_err().contains("no rule hihg"));
    let rules = cluster.client().rules().await.unwrap();
    let conditions = Conditions { when: "score > 500 AND degree > 2".into(), until: Some("score < 100".into()) };
    assert_eq!(rules, [tidewater_client::Rule { name: "high".into(), conditions, fault: None }]);

    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    assert_eq!(start_restored(&cluster, "backup", &options).await.client().rules().await.unwrap(), rules);
    assert!(cluster.supervisor().stop().success());
    cluster.resume(&["--workers", "1", "--programs", "fraud"]);
    let has_fault =
        async || cluster.client().rules().await.unwrap()[0].fault.as_ref().is_some_and(|it| it.contains("degree"));
    eventually("the rule to lack a program", has_fault).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_and_the_later_alerts_of_a_rule_on_two_programs_add_up_to_a_later_query() {
    let cluster = start(&["--workers", "3", "--programs", "fraud,degrees"]).await;
    let (client, condition, mut random) =
        (cluster.client(), "score > 0 AND degree % 2 = 1", fastrand::Rng::with_seed(5));
    let (start, mut expected) = (client.status(Wanted::LATEST).await.unwrap().superstep, Vec::new());
    for step in 0..40 {
        let changes = Vec::from_iter((0..12).map(|_| match (random.u8(..8), random.u64(..14), random.u64(..14)) {
            (0, id, _) => Change::Flag(id),
            (1, id, _) => Change::Unflag(id),
            (2..5, src, dst) => insert(src, dst, 9, 0),
            (_, src, dst) => Change::Expire { src, dst },
        }));
        let cutoff = apply(&cluster, &format!("step-{step}"), &changes).await;
        let sql = format!("SELECT id FROM subscribers WHERE {condition} ORDER BY id");
        expected.push((cutoff, client.query::<(u64,)>(&sql, Wanted::including(cutoff)).await.unwrap().value.rows));
    }
    let last = apply(&cluster, "last", &[Change::Flag(99), insert(99, 98, 1, 0)]).await;
    let mut feed = client.alerts_for::<Value>(Interest::Rule { condition: condition.into() }, start);
    let (mut matching, mut expected) = (std::collections::BTreeSet::new(), expected.into_iter().peekable());
    while expected.peek().is_some() {
        let event = feed.next().await.unwrap();
        assert!(!matches!(event, AlertEvent::Gap { .. }), "{event:?}");
        let AlertEvent::Alerts { cutoff, alerts, .. } = event else { continue };
        while let Some((_, ids)) = expected.next_if(|(at, _)| *at < cutoff) {
            assert_eq!(Vec::from_iter(matching.iter().map(|&id| (id,))), ids, "before {cutoff} of {last}");
        }
        for alert in alerts {
            let id = alert["id"].as_u64().unwrap();
            assert!(if alert["matches"] == true { matching.insert(id) } else { matching.remove(&id) }, "{alert}");
            assert!(alert["community"].is_null() && (alert["matches"] == false || alert["score"] != 0), "{alert}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_threshold_and_a_stored_rule_tell_of_a_caller_whom_a_cap_may_hide() {
    let cluster = start(&["--workers=2", "--programs=degrees,recent", "--window=7d", "--until=2024-04-01"]).await;
    let call = |src: u64, count: u64, seconds: u32| {
        let rows = (0..count).map(|number| format!("{src},{},{MARCH},{seconds}\n", 100 + number));
        std::fs::write(cluster.dir().join(format!("{src}")), format!("src,dst,time,secs\n{}", String::from_iter(rows)))
            .unwrap();
        run(&cluster, &["import", &src.to_string(), "--duration=secs", "--duration-unit=seconds"]).unwrap();
    };
    run(&cluster, &["rule", "create", "long", "--when", "out_degree > 0 AND hour_seconds >= 80000"]).unwrap();
    call(1, 1_100, 1);
    let mut webhooks = [(); 2].map(|()| Webhook::start());
    let watched = ["--rule long", "--program recent --column hour_seconds --threshold 80000"];
    let _feeds = [0, 1].map(|number| webhooks[number].feed(&cluster, watched[number]));
    let mut expect = |id: u64, kind: &str| {
        for webhook in &mut webhooks {
            let record = webhook.received.recv_timeout(PATIENCE).unwrap();
            assert_eq!(json!([record["id"], record["type"]]), json!([id, kind]), "{record}");
            assert!(kind == "alert" || record["complete"] == false, "{record}");
        }
    };
    expect(1, "capped");
    for (src, count, seconds, kind) in [(2, 1_100, 1, "capped"), (3, 1, 90_000, "capped"), (4, 2, 50_000, "alert")] {
        call(src, count, seconds);
        expect(src, kind);
    }
    for (src, is_complete) in [(3, false), (100, true)] {
        let sql = format!("SELECT hour_seconds FROM subscribers WHERE id = {src}");
        assert_eq!(cluster.client().query::<(u64,)>(&sql, Wanted::LATEST).await.unwrap().value.complete, is_complete);
    }
    let rows = super::call_fields::exported(&cluster, &["activity"]).await;
    assert!(rows.iter().any(|row| row.starts_with("3,1,0,65535,") && row.ends_with(",0")), "{rows:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn any_id_can_have_an_alert_though_it_is_no_phone_number_or_another_with_a_plus() {
    let (cluster, mut webhook) = (start(&["--workers", "1", "--programs", "degrees"]).await, Webhook::start());
    let (ids, when) = ([0, 5_215_512_345_678, u64::MAX], "out_degree > 0");
    apply(&cluster, "calls", &ids.map(|src| insert(src, 7, 1, 100))).await;
    let rule = Conditions { when: when.into(), until: None };
    let standings = cluster.client().check_rule::<Value>(&rule, &ids, Wanted::LATEST).await.unwrap().value;
    assert!(standings.numbers.iter().all(|it| it.matches && it.calls.is_some()));
    run(&cluster, &["rule", "create", "busy", "--when", when]).unwrap();
    let _feed = webhook.feed(&cluster, "--rule busy");
    ids.into_iter().for_each(|id| drop(webhook.expect(id, None)));
    apply(&cluster, "verdict", &[Change::Flag(0)]).await;
    webhook.expect(0, Some("mark"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_is_killed_amid_its_first_matches_goes_on_without_a_gap() {
    let (cluster, mut hook) = (start(&["--workers", "1"]).await, Webhook::start());
    apply(&cluster, "before", &[Change::Flag(1)]).await;
    hook.status.store(ANSWER_LOST, Ordering::SeqCst);
    let first = hook.feed(&cluster, "--threshold 900");
    assert_eq!(hook.expect(1, None)["catch_up"], true);
    drop(first);

    hook.status.store(200, Ordering::SeqCst);
    apply(&cluster, "rise", &[Change::Flag(2)]).await;
    apply(&cluster, "fall", &[Change::Unflag(2)]).await;
    let _second = hook.feed(&cluster, "--threshold 900");
    hook.expect(2, None);
    hook.expect(2, Some("mark"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alert_closes_in_an_idle_cluster_whichever_replica_its_feed_is_with() {
    // A checkpoint would take a superstep.
    let cluster = start(&["--workers", "1", "--replicas", "2", "--checkpoint-interval", "1h"]).await;
    let mut hook = Webhook::start();
    let state = cluster.dir().join("state");
    let watched = format!("--threshold 900 --state {}", state.display());
    let first = hook.feed(&cluster, &watched);
    apply(&cluster, "flag", &[Change::Flag(1)]).await;
    hook.expect(1, None);
    let last_place = || {
        let text = std::fs::read_to_string(&state).unwrap();
        text.lines().rev().find_map(|line| line.parse::<Value>().ok()?.get("place").cloned()).unwrap()
    };
    wait_for("the feed to catch up", || (!last_place()[1].as_str()?.contains('+')).then_some(()));
    drop(first);

    // Once the replicas have compared the last write, neither has another cutoff.
    let (position, client) = (apply(&cluster, "unflag", &[Change::Unflag(1)]).await, cluster.client());
    let status = async || client.status(Wanted::LATEST).await.unwrap().value;
    let is_idle = async || status().await.replicas.iter().all(|it| it.agreed_cutoff > Some(position));
    eventually("the replicas to agree", is_idle).await;
    let idle = status().await;
    let place = AlertPlace { cluster: Some(idle.cluster), superstep: idle.replicas[0].superstep }.to_string();
    let kept = std::fs::read_to_string(&state).unwrap();
    let whole_lines = &kept[..=kept.rfind('\n').unwrap()];
    std::fs::write(&state, format!("{whole_lines}{}\n", json!({"place": [place, last_place()[1]]}))).unwrap();

    let _second = hook.feed_at(&reviewing_by_replica_1(&cluster), &cluster, &watched);
    hook.expect(1, Some("mark"));
}

/// The URL of a gateway at which the second replica is always the first to answer a review.
fn reviewing_by_replica_1(cluster: &Cluster) -> String {
    let (listener, gateway) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.gateways()[0].replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let relay = move |mut feed: TcpStream| {
        let mut request = BufReader::new(feed.try_clone().ok()?);
        let mut head = Vec::from_iter(request.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
        if head.first()?.contains("/v1/rules/check") {
            let mut pinning = TcpStream::connect(&gateway).ok()?;
            write!(pinning, "POST /v1/pins?check_replica=1 HTTP/1.0\r\n\r\n").ok()?;
            let pinned: Value = std::io::read_to_string(pinning).ok()?.split_once("\r\n\r\n")?.1.parse().ok()?;
            head[0] = format!("POST /v1/rules/check?pin={} HTTP/1.1", pinned["pin"].as_str()?);
        }
        let mut onward = TcpStream::connect(&gateway).ok()?;
        write!(onward, "{}\r\nconnection: close\r\n\r\n", head.join("\r\n")).ok()?;
        let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        std::io::copy(&mut request.take(length.unwrap_or(0)), &mut onward).ok()?;
        std::io::copy(&mut onward, &mut feed).ok()
    };
    std::thread::spawn(move || {
        std::thread::scope(|threads| listener.incoming().flatten().for_each(|it| _ = threads.spawn(|| relay(it))))
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_waits_while_its_program_is_switched_off_and_then_catches_up() {
    let (cluster, mut hook) = (start(&["--workers", "1", "--programs", "fraud,degrees"]).await, Webhook::start());
    run(&cluster, &["rule", "create", "wide", "--when", "out_degree >= 3"]).unwrap();
    let mut feed = hook.feed(&cluster, "--rule wide");
    apply(&cluster, "before", &calls(1, 10..13, 0)).await;
    hook.expect(1, None);
    run(&cluster, &["program", "off", "degrees"]).unwrap();
    wait_for("the feed to notice", || feed.output().contains("switched off").then_some(()));
    apply(&cluster, "meanwhile", &calls(2, 10..13, 0)).await;
    assert_eq!(feed.ended(), None);
    run(&cluster, &["program", "on", "degrees"]).unwrap();
    let alert = std::iter::repeat_with(|| hook.next()).find(|record| record["type"] != "gap").unwrap();
    assert_eq!(json!([alert["id"], alert["alert_state"]]), json!([2, "open"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_is_repeated_leaves_the_rules_as_they_have_become() {
    let old = start(&["--workers", "1"]).await;
    for name in ["dropped", "replaced"] {
        run(&old, &["rule", "create", name, "--when", "score > 500"]).unwrap();
    }
    run(&old, &["backup", "--out", "backup"]).unwrap();
    let mut new = start_restored(&old, "backup", &["--workers", "1"]).await;
    run(&new, &["rule", "drop", "dropped"]).unwrap();
    run(&new, &["rule", "create", "replaced", "--when", "score > 900", "--replace"]).unwrap();
    let ordered = new.client().rules().await.unwrap();

    assert!(new.supervisor().stop().success());
    new.resume(&["--workers", "1", "--restore", old.dir().join("backup").to_str().unwrap()]);
    assert_eq!(new.client().rules().await.unwrap(), ordered);
}
