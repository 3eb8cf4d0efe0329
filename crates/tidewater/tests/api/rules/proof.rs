//! No match goes without an alert, and no alert closes without proof, whenever the feed was down.

use std::collections::BTreeMap;
use std::time::Instant;

use super::*;

impl Webhook {
    /// The next record that is no repeat and no gap.
    fn alert(&mut self) -> Value {
        std::iter::repeat_with(|| self.next()).find(|record| record["type"] != "gap").unwrap()
    }

    #[track_caller]
    fn expect_past_gaps(&mut self, id: u64, closed_by: Option<&str>) -> Value {
        let record = self.alert();
        assert_eq!(json!([record["id"], record["closed_by"]]), json!([id, closed_by]), "{record}");
        record
    }

    /// The other alerts that come until a review of all open ones has been told. For that a new number gets an alert and
    /// a flag, and then another gets an alert. The rule's first program must not show marks.
    async fn up_to_a_review(&mut self, cluster: &Cluster, first: u64, time: u32) -> Vec<Value> {
        let mut records = Vec::new();
        for (witness, state) in [(first, "open"), (first, "closed"), (first + 1_000, "open")] {
            let changes = if state == "open" { calls(witness, 100..103, time) } else { vec![Change::Flag(witness)] };
            write(cluster, &format!("{witness}-{state}"), changes).await;
            let is_before = |record: &Value| record["id"] != witness || record["alert_state"] != state;
            records.extend(std::iter::repeat_with(|| self.alert()).take_while(is_before));
        }
        records
    }
}

async fn write(cluster: &Cluster, source: &str, changes: Vec<Change>) -> Position {
    let batch = Batch::numbered(Source::new(source).unwrap(), 0, changes);
    let options = WriteOptions { take_old_calls: true, ..counting() };
    let position = cluster.client().write_with(&batch, options).await.unwrap().position;
    await_position(cluster, position).await;
    position
}

fn expiries(src: u64, callees: std::ops::Range<u64>) -> Vec<Change> {
    callees.map(|dst| Change::Expire { src, dst }).collect()
}

fn import(cluster: &Cluster, name: &str, header: &str, rows: impl Iterator<Item = String>, options: &[&str]) {
    std::fs::write(cluster.dir().join(name), format!("{header}\n{}\n", Vec::from_iter(rows).join("\n"))).unwrap();
    run(cluster, &[&["import", name, "--wait"], options].concat()).unwrap();
}

/// One number, and what the manual says of its alerts under `out_degree >= 2 AND NOT flagged` until `out_degree = 0`.
#[derive(Default)]
struct Model {
    degree: u64,
    /// 0 for none, 1 for a flag and 2 for a clearance.
    mark: u8,
    is_open: bool,
}

impl Model {
    fn matches(&self) -> bool {
        self.degree >= 2 && self.mark != 1
    }

    /// A random change, and whether it opens an alert.
    fn step(&mut self, id: u64, random: &mut fastrand::Rng) -> (Vec<Change>, bool) {
        let (matched, mark, degree) = (self.matches(), self.mark, self.degree);
        let changes = if random.u8(..3) == 0 {
            self.mark = random.u8(..3);
            vec![[Change::Unflag(id), Change::Flag(id), Change::Clear(id)][usize::from(self.mark)]]
        } else {
            self.degree = (degree + random.u64(1..3)) % 3;
            [calls(id, 100 + degree..100 + self.degree, 0), expiries(id, 100 + self.degree..100 + degree)].concat()
        };
        self.is_open &= self.mark == mark && self.degree > 0;
        let opens = self.matches() && !matched && !self.is_open;
        self.is_open |= opens;
        (changes, opens)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_is_killed_at_random_opens_and_closes_what_one_that_runs_throughout_does() {
    let cluster = start(&["--workers", "2", "--programs", "degrees,fraud"]).await;
    let when = "out_degree >= 2 AND NOT flagged";
    run(&cluster, &["rule", "create", "busy", "--when", when, "--until", "out_degree = 0"]).unwrap();
    let mut hooks = [(); 2].map(|()| Webhook::start());
    let (_steady, mut fitful) = (hooks[0].feed(&cluster, "--rule busy"), Some(hooks[1].feed(&cluster, "--rule busy")));
    // Both have caught up once the first alert has closed.
    write(&cluster, "first", calls(50, 100..102, 0)).await;
    hooks.iter_mut().for_each(|hook| drop(hook.expect(50, None)));
    write(&cluster, "verdict", vec![Change::Flag(50)]).await;
    hooks.iter_mut().for_each(|hook| drop(hook.expect(50, Some("mark"))));

    let (mut random, mut models, mut openings) = (fastrand::Rng::with_seed(3), [(); 4].map(|()| Model::default()), 0);
    let mut expected = BTreeMap::<u64, Vec<(Position, bool)>>::new();
    for step in 0..160 {
        if random.u8(..16) == 0 {
            fitful = if fitful.take().is_some() { None } else { Some(hooks[1].feed(&cluster, "--rule busy")) };
        }
        let id = random.u64(..4);
        let (changes, opens) = models[id as usize].step(id, &mut random);
        let (cutoff, alerts) =
            (write(&cluster, &format!("step-{step}"), changes).await, expected.entry(id).or_default());
        alerts.extend(opens.then_some((cutoff, true)));
        alerts.last_mut().into_iter().for_each(|last| last.1 = models[id as usize].is_open);
        alerts.iter_mut().rev().skip(1).for_each(|earlier| earlier.1 = false);
        openings += usize::from(opens);
    }
    assert!(openings > 15, "{openings}");
    let _fitful = fitful.unwrap_or_else(|| hooks[1].feed(&cluster, "--rule busy"));
    for (hook, witness) in hooks.iter_mut().zip([60, 61]) {
        let mut told = BTreeMap::<u64, Vec<(Position, bool)>>::new();
        for record in
            hook.up_to_a_review(&cluster, witness, 0).await.into_iter().filter(|it| it["id"].as_u64() < Some(50))
        {
            let (alerts, opens) =
                (told.entry(record["id"].as_u64().unwrap()).or_default(), record["alert_state"] == "open");
            assert_ne!(alerts.last().is_some_and(|last| last.1), opens, "{record}");
            match opens {
                true => alerts.push((record["cutoff"].as_u64().unwrap(), true)),
                false => alerts.last_mut().unwrap().1 = false,
            }
        }
        assert_eq!(told, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mark_from_a_feeds_downtime_closes_an_alert_only_if_it_came_after_the_match() {
    let (cluster, mut hook) = (start(&["--workers", "1", "--programs", "degrees"]).await, Webhook::start());
    let mut feed = hook.feed(&cluster, "--threshold 3 --column out_degree");
    assert_eq!(hook.up_to_a_review(&cluster, 50, 0).await, [] as [Value; 0]);
    feed.crash();
    write(&cluster, "old", vec![Change::Clear(1), Change::Flag(2), Change::Clear(5)]).await;
    write(&cluster, "rise", (1..=5).flat_map(|id| calls(id, 100..103, 0)).collect()).await;
    write(&cluster, "fall", [expiries(1, 100..101), expiries(2, 100..101)].concat()).await;
    write(&cluster, "new", vec![Change::Flag(3), Change::Clear(4), Change::Clear(5)]).await;
    let _feed = hook.feed(&cluster, "--threshold 3 --column out_degree");
    let records = hook.up_to_a_review(&cluster, 51, 0).await;
    let mut closed = Vec::from_iter(records.iter().filter(|it| it["closed_by"] == "mark").map(|it| it["id"].as_u64()));
    closed.sort_unstable();
    assert_eq!((records.len(), closed), (7, vec![Some(3), Some(4)]), "{records:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_reaches_as_far_as_a_match_that_began_in_it_and_ceased_before_the_catch_up() {
    let cluster = start(&["--workers", "2", "--programs", "degrees", "--repairs=false"]).await;
    let mut hook = Webhook::start();
    let mut feed = hook.feed(&cluster, "--threshold 3 --column out_degree");
    hook.up_to_a_review(&cluster, 50, 0).await;
    feed.crash();
    write(&cluster, "rise", calls(1, 100..103, 0)).await;
    recover_from_a_kill(&cluster, "worker-1").await;
    let position = write(&cluster, "other", calls(2, 100..101, 0)).await;
    let matched = cluster.client().status(Wanted::including(position)).await.unwrap().superstep;
    write(&cluster, "fall", expiries(1, 100..103)).await;
    let _feed = hook.feed(&cluster, "--threshold 3 --column out_degree");
    write(&cluster, "last", calls(3, 100..103, 0)).await;
    let records = Vec::from_iter(std::iter::repeat_with(|| hook.next()).take_while(|it| it["id"] != 3));
    let tells = |it: &Value| it["id"] == 1 || (it["type"] == "gap" && it["superstep"].as_u64() >= Some(matched));
    assert!(records.iter().any(tells), "{records:?} and {matched}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_match_gets_a_new_alert_if_a_restore_has_lost_the_mark_that_closed_its_last() {
    let options = ["--workers", "1", "--programs", "degrees"];
    let (old, mut hook) = (start(&options).await, Webhook::start());
    let watched = format!("--threshold 3 --column out_degree --state {}", old.dir().join("state").display());
    let mut feed = hook.feed(&old, &watched);
    for id in [1, 2] {
        write(&old, &format!("rise-{id}"), calls(id, 100..103, 0)).await;
        hook.expect(id, None);
        if id == 2 {
            run(&old, &["backup", "--out", "backup"]).unwrap();
        }
        write(&old, &format!("flag-{id}"), vec![Change::Flag(id)]).await;
        hook.expect(id, Some("mark"));
    }
    feed.crash();
    let new = start_restored(&old, "backup", &options).await;
    let _feed = hook.feed(&new, &watched);
    assert_eq!(hook.expect_past_gaps(2, None)["catch_up"], true);
    assert_eq!(hook.up_to_a_review(&new, 50, 0).await, [] as [Value; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_count_at_its_cap_proves_no_until() {
    let cluster = start(&["--workers=1", "--programs=recent", "--window=7d", "--until=2024-04-01"]).await;
    let (when, until) = ("hour_unanswered >= 50", "hour_unanswered < 10");
    run(&cluster, &["rule", "create", "wangiri", "--when", when, "--until", until]).unwrap();
    let ring = |name, src: u64, count: u64, time: u32, seconds: u32| {
        let rows = (0..count).map(|it| format!("{src},{},{time},{seconds}", 100 + it));
        import(&cluster, name, "src,dst,time,secs", rows, &["--duration=secs", "--duration-unit=seconds"]);
    };
    ring("burst", 1, 60, MARCH, 0);
    let mut hook = Webhook::start();
    let _feed = hook.feed(&cluster, "--rule wangiri");
    hook.expect(1, None);
    ring("cover", 1, 1_100, MARCH + 60, 1);
    let rule = Conditions { when: when.into(), until: Some(until.into()) };
    let standing =
        cluster.client().check_rule::<Value>(&rule, &[1], Wanted::LATEST).await.unwrap().value.numbers.remove(0);
    assert_eq!((&standing.subscriber["hour_unanswered"], standing.until), (&json!(0), false));
    ring("witness", 2, 60, MARCH + 120, 0);
    hook.expect_past_gaps(2, None);
    write(&cluster, "verdict", vec![Change::Flag(2)]).await;
    hook.expect_past_gaps(2, Some("mark"));
    write(&cluster, "later", calls(3, 100..101, MARCH + 2 * HOUR)).await;
    hook.expect_past_gaps(1, Some("until"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undo_in_a_feeds_downtime_closes_what_its_file_caused_and_not_what_had_lapsed() {
    let (cluster, mut hook) = (start(&["--workers", "1", "--programs", "degrees"]).await, Webhook::start());
    run(&cluster, &["rule", "create", "busy", "--when", "out_degree >= 3 AND in_degree <> 1"]).unwrap();
    import(&cluster, "wrong", "src,dst,time", (100..103).map(|dst| format!("1,{dst},50")), &[]);
    let mut feed = hook.feed(&cluster, "--rule busy");
    hook.expect(1, None);
    write(&cluster, "true", calls(2, 100..103, 600)).await;
    hook.expect(2, None);
    // The file's number dips, and matches again.
    for (src, witness) in [(10, 50), (11, 51)] {
        write(&cluster, &format!("back-{src}"), calls(src, 1..2, 600)).await;
        assert_eq!(hook.up_to_a_review(&cluster, witness, 600).await, [] as [Value; 0]);
    }
    feed.crash();
    write(&cluster, "lapse", calls(10, 2..3, HOUR)).await;
    run(&cluster, &["imports", "undo", "wrong"]).unwrap();
    let _feed = hook.feed(&cluster, "--rule busy");
    let records = hook.up_to_a_review(&cluster, 52, HOUR).await;
    assert_eq!(Vec::from_iter(records.iter().map(|it| json!([it["id"], it["closed_by"]]))), [json!([1, "undo"])]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_threshold_is_read_as_a_rule_in_every_record_so_in_integers_and_with_empty_values_below_it() {
    let cluster = start(&["--workers", "1", "--programs", "lcc,bfs:source=1"]).await;
    let triangle = |first: u64| Vec::from_iter((0..3).map(|it| insert(first + it, first + (it + 1) % 3, 1, 0)));
    write(&cluster, "before", triangle(10)).await;
    let [mut tight, mut far] = [(); 2].map(|()| Webhook::start());
    let _feeds =
        [tight.feed(&cluster, "--threshold 1000 --program lcc"), far.feed(&cluster, "--threshold 2 --program bfs")];
    let first = [(); 3].map(|()| tight.alert())[0]["clustering"].clone();
    write(&cluster, "after", triangle(20)).await;
    assert!(first.is_u64() && [(); 3].map(|()| tight.alert()).iter().all(|it| it["clustering"] == first), "{first}");

    for (last, changes) in [(3, vec![insert(1, 2, 1, 0), insert(2, 3, 1, 0)]), (4, vec![insert(3, 4, 1, 0)])] {
        write(&cluster, &format!("chain-{last}"), changes).await;
        assert_eq!(far.expect_past_gaps(last, None)["depth"], last - 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_is_refused_if_it_can_never_hold_and_is_otherwise_followed() {
    let cluster = start(&["--workers=1", "--programs=degrees,recent", "--window=7d", "--until=2024-04-01"]).await;
    let create = |name: &str, when: &str| run(&cluster, &["rule", "create", name, "--when", when]);
    let refusal = create("idle", "hour_prefix_seconds >= 3000 AND out_degree > 0").unwrap_err();
    assert!(refusal.contains("recent:prefixes="), "{refusal}");
    write(&cluster, "calls", calls(1, 100..130, MARCH)).await;
    for (name, when) in [
        ("either", "hour_prefix_seconds >= 3000 OR out_degree IN (30, 31)".into()),
        ("long", ["out_degree"; 63].join(" + ") + " > 100"),
        ("large", format!("out_degree{} > 100", " * 4000000000000000000".repeat(3))),
    ] {
        create(name, &when).unwrap();
        let mut hook = Webhook::start();
        let _feed = hook.feed(&cluster, &format!("--rule {name}"));
        hook.expect(1, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rules_matches_come_in_pages() {
    let cluster = start(&["--workers", "2", "--programs", "degrees"]).await;
    let count = tidewater_client::MATCHES_MAX as u64 + 2;
    apply(&cluster, "calls", &Vec::from_iter((0..count).map(|src| insert(src, count + src, 1, 0)))).await;
    let page = async |from: u64| {
        let wanted = json!({"rule": {"when": "out_degree > 0"}, "from": from}).to_string();
        let answer = post(&cluster, "/v1/rules/matches", "application/json", wanted).await.json();
        Vec::from_iter(answer["numbers"].as_array().unwrap().iter().map(|it| it["id"].as_u64().unwrap()))
    };
    assert!(page(0).await.into_iter().eq(0..count - 2));
    assert_eq!(page(count - 2).await, [count - 2, count - 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_whose_threshold_is_changed_keeps_its_open_alerts() {
    let (cluster, mut hook) = (start(&["--workers", "1", "--programs", "degrees"]).await, Webhook::start());
    write(&cluster, "rise", calls(1, 100..105, 0)).await;
    let mut feed = hook.feed(&cluster, "--column out_degree --threshold 3");
    let opened = hook.expect(1, None);
    for threshold in [4, 3] {
        feed.crash();
        feed = hook.feed(&cluster, &format!("--column out_degree --threshold {threshold}"));
        assert_eq!(hook.next()["type"], "gap");
    }
    write(&cluster, "verdict", vec![Change::Flag(1)]).await;
    assert_eq!(hook.expect_past_gaps(1, Some("mark"))["alert_id"], opened["alert_id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_webhook_is_left_in_peace_for_as_long_as_it_asks() {
    let (cluster, listener) = (start(&["--workers", "1"]).await, TcpListener::bind("127.0.0.1:0").unwrap());
    apply(&cluster, "flag", &[Change::Flag(1)]).await;
    let hook = Webhook { url: format!("http://{}", listener.local_addr().unwrap()), ..Webhook::start() };
    let _feed = hook.feed(&cluster, "--threshold 900");
    let (refused, _) = listener.accept().unwrap();
    BufReader::new(&refused).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).for_each(drop);
    let began = Instant::now();
    write!(&refused, "HTTP/1.1 429 X\r\nretry-after: 2\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
    listener.accept().unwrap();
    assert!(began.elapsed() >= Duration::from_secs(2), "{:?}", began.elapsed());
}
