//! What a feed has applied cannot be undone, so it applies nothing that an import would refuse, and drops nothing unsaid.

use super::stops::assert_stops;
use super::*;

const WINDOWED: &[&str] = &["--workers", "1", "--window", "7d", "--programs", "activity"];

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_judges_records_as_an_import_judges_rows() {
    let kafka = Kafka::start();
    in_parallel(0..12, async |scene| match scene {
        0 => each_mistake_stops_it_before_any_call_and_fails_a_dry_run(&kafka).await,
        1 => a_few_doubtful_records_wait_for_more(&kafka).await,
        2 => letters_are_judged_too(&kafka).await,
        3 => old_calls_are_left_out_and_counted(&kafka).await,
        4 => a_date_of_1970_is_set_aside_even_in_a_replay(&kafka).await,
        5 => calls_with_an_unread_time_are_never_given_up(&kafka).await,
        6 => old_letters_wait_for_the_window_too(&kafka, "own").await,
        7 => old_letters_wait_for_the_window_too(&kafka, "recovered").await,
        8 => a_topic_may_begin_before_the_window_and_end_after_it(&kafka).await,
        9 => a_change_of_its_producer_stops_it(&kafka, "renamed", json!({"length": 60}), "secs,length").await,
        10 => {
            let remedy = "secs --duration-unit milliseconds";
            a_change_of_its_producer_stops_it(&kafka, "scaled", json!({"secs": 60_409}), remedy).await
        }
        _ => history_waits_for_the_window_to_be_moved(&kafka).await,
    });
}

fn now() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// A call from this number, which has these members too.
fn call(src: u64, mut members: Value) -> String {
    (members["src"], members["dst"]) = (src.into(), 0.into());
    members.to_string()
}

async fn value(cluster: &Cluster, sql: &str) -> Value {
    let answer: Value = run(cluster, &["query", sql, "--json"]).unwrap().parse().unwrap();
    answer["rows"][0][0].clone()
}

fn await_words(feed: &Process, words: &str) {
    wait_for(words, || feed.output().contains(words).then_some(()));
}

async fn each_mistake_stops_it_before_any_call_and_fails_a_dry_run(kafka: &Kafka) {
    kafka.create("mistaken", 1).await;
    let (cluster, began) = (start(WINDOWED).await, now() - 60);
    let record = |src| call(src, json!({"began": began, "ms": 1_000 * src + 409, "imei": "handset", "cell": "A7"}));
    kafka.send_to("mistaken", 0, (1..=200).map(record)).await;
    let feed = |options: &str| kafka.feed(&cluster, &format!("calls --topic mistaken {options}"));
    let right = "--time began --duration ms --duration-unit milliseconds --imei imei";

    let mut trial = feed(&format!("{right} --dry-run"));
    assert!(trial.wait().success() && trial.output().contains("200 in all, have 200 calls"), "{}", trial.output());
    let mut unread = feed("--time began --src caller --dry-run");
    assert!(unread.wait().code() == Some(3) && unread.output().contains("200 records would be dead letters"));
    assert!(cluster.client().sources(None, 0).await.unwrap().is_empty());
    let topics = kafka.admin().inner().fetch_metadata(None, PATIENCE).unwrap();
    assert!(topics.topics().iter().all(|topic| topic.name() != "mistaken-dead-letters"));

    for (run, (options, words)) in [
        ("--imei imei", "`began` is not read"),
        ("--time began --duration duration", "`duration`"),
        ("--time began --imei imei --cell mast", "`mast`"),
        ("--time began --duration ms", "--duration-unit"),
    ]
    .into_iter()
    .enumerate()
    {
        let mut trial = feed(&format!("{options} --dry-run"));
        assert!(trial.wait().code() == Some(1) && trial.output().contains(words), "{}", trial.output());
        assert_stops(&mut feed(&format!("{options} --group mistaken-{run}")), words);
    }
    let _mended = feed(right);
    assert_eq!(await_calls(&cluster, 200).await, 200);
    assert_eq!(value(&cluster, "SELECT sum(seconds) FROM subscribers").await, 200 * 201 / 2);
}

/// A text has no duration, and a call may really be left open for a day. Neither stops a feed for good, or a restarted one.
async fn a_few_doubtful_records_wait_for_more(kafka: &Kafka) {
    kafka.create("sparse", 1).await;
    let cluster = start(WINDOWED).await;
    let feed = |run| kafka.feed(&cluster, &format!("calls --topic sparse --duration secs --group sparse-{run}"));
    let send = async |src, members| kafka.send_to("sparse", 0, [call(src, members)]).await;
    let first = feed(1);
    send(1, json!({})).await;
    await_words(&first, "holding the calls");
    send(2, json!({"secs": 86_400})).await;
    assert!(edges(&cluster).await.is_empty());
    for src in 3..=4 {
        send(src, json!({"secs": 60})).await;
    }
    await_calls(&cluster, 4).await;
    drop(first);

    let second = feed(2);
    send(5, json!({})).await;
    await_calls(&cluster, 5).await;
    assert!(!second.output().contains("holding"), "{}", second.output());
}

async fn a_change_of_its_producer_stops_it(kafka: &Kafka, topic: &str, changed: Value, remedy: &str) {
    kafka.create(topic, 1).await;
    let cluster = start(WINDOWED).await;
    let feed = |run, duration| {
        kafka.feed(&cluster, &format!("calls --topic {topic} --group {topic}-{run} --duration {duration}"))
    };
    kafka.send_to(topic, 0, (1..=1_900).map(|src| call(src, json!({"secs": 60})))).await;
    let mut running = feed(1, "secs");
    await_calls(&cluster, 1_900).await;
    kafka.send_to(topic, 0, (1_901..=1_905).map(|src| call(src, changed.clone()))).await;
    await_words(&running, "holding the calls");
    kafka.send_to(topic, 0, (1_906..=2_000).map(|src| call(src, changed.clone()))).await;
    assert_stops(&mut running, "do not fit the mapping");
    assert_stops(&mut feed(2, "secs"), "do not fit the mapping");
    let _mended = feed(3, remedy);
    await_calls(&cluster, 2_000).await;
    assert_eq!(value(&cluster, "SELECT sum(seconds) FROM subscribers").await, 2_000 * 60);
}

async fn letters_are_judged_too(kafka: &Kafka) {
    kafka.create("lettered", 1).await;
    let cluster = start(WINDOWED).await;
    let feed = |options: &str| kafka.feed(&cluster, &format!("calls --topic {options}"));
    kafka.send_to("lettered", 0, (1..=20).map(|src| call(src, json!({"ms": 95_000 + src})))).await;
    let mistaken = feed("lettered --src caller --group lettered");
    let is_read = async || super::remedies::closed_below(&cluster, "kafka:lettered:0:read").await == Some(20);
    eventually("the letters", is_read).await;
    drop(mistaken);
    assert_stops(&mut feed("lettered --duration ms"), "--duration-unit");
    assert_stops(&mut feed("lettered-dead-letters --recover --duration millis"), "`millis`");
    assert!(feed("lettered-dead-letters --recover --duration ms --duration-unit milliseconds").wait().success());
    assert_eq!(await_calls(&cluster, 20).await, 20);
    assert_eq!(value(&cluster, "SELECT sum(seconds) FROM subscribers").await, 20 * 95);
}

async fn old_calls_are_left_out_and_counted(kafka: &Kafka) {
    kafka.create("backlog", 1).await;
    let cluster = start(&[WINDOWED, &["--take-old-calls=false"]].concat()).await;
    kafka.send_to("backlog", 0, (1..=50).map(|src| call(src, json!({"time": now() - 30 * 86_400})))).await;
    let unset = call(60, json!({"time": "1970-01-01T00:00:00Z"}));
    kafka.send_to("backlog", 0, [unset, call(61, json!({"time": now() + 86_400})), call(62, json!({}))]).await;
    let (producer, in_seconds) = (kafka.config().create::<FutureProducer>().unwrap(), call(63, json!({})));
    let record = FutureRecord::<(), _>::to("backlog").payload(&in_seconds).timestamp(now().cast_signed());
    producer.send(record, PATIENCE).await.unwrap();

    let feed = kafka.feed(&cluster, "calls --topic backlog");
    await_words(&feed, "50 calls have been left out");
    await_calls(&cluster, 2).await;
    assert_eq!(Vec::from_iter(edges(&cluster).await.iter().map(|edge| edge[0])), [62, 63]);
    let next = kafka.reader("backlog-dead-letters");
    for src in [60, 61] {
        assert_eq!(serde_json::from_slice::<Value>(next().await.payload().unwrap()).unwrap()["src"], src);
    }
}

async fn a_date_of_1970_is_set_aside_even_in_a_replay(kafka: &Kafka) {
    kafka.create("replay", 1).await;
    let cluster = start(WINDOWED).await;
    kafka.send_to("replay", 0, [1_700_000_000, 0].map(|time| call(1, json!({"time": time})))).await;
    await_words(&kafka.feed(&cluster, "calls --topic replay"), "misread or never set");
}

async fn calls_with_an_unread_time_are_never_given_up(kafka: &Kafka) {
    kafka.create("two-kinds", 1).await;
    let cluster = start(&["--workers", "1"]).await;
    let feed = |options: &str| kafka.feed(&cluster, &format!("calls --topic two-kinds --group {options}"));
    let record = |src| call(src, if src % 2 == 0 { json!({}) } else { json!({"began": now()}) });
    kafka.send_to("two-kinds", 0, (1..=20).map(record).chain(["junk".into(), record(22)])).await;
    let ports = Ports::reserve();
    let metrics = format!("127.0.0.1:{}", ports.at(0));
    let hasty = feed(&format!("hasty --give-up-after 2 --metrics {metrics}"));
    await_page(&metrics, "/metrics", "open_letters{partition=\"0\"} 11");
    drop(hasty);
    let _told = feed("told --kafka-time");
    assert_eq!(await_calls(&cluster, 21).await, 21);
}

async fn history_waits_for_the_window_to_be_moved(kafka: &Kafka) {
    kafka.create("history", 1).await;
    let cluster = start(&[WINDOWED, &["--take-old-calls=false"]].concat()).await;
    let stray = call(999, json!({"time": 1_710_000_000}));
    kafka.send_to("history", 0, history(1..=200).chain([stray])).await;
    let feed = kafka.feed(&cluster, "calls --topic history");
    advance_as_told(&cluster, &feed);
    assert_eq!(await_calls(&cluster, 200).await, 200);
}

/// A call a second, from 2023-11-14T22:13:20Z.
fn history(callers: std::ops::RangeInclusive<u64>) -> impl Iterator<Item = String> {
    callers.map(|src| call(src, json!({"time": 1_700_000_000 + src})))
}

fn advance_as_told(cluster: &Cluster, feed: &Process) {
    let advised = || Some(feed.output().split_once("`tidewater advance ")?.1.split_once('`')?.0.to_owned());
    run(cluster, &["advance", &wait_for("its advice", advised)]).unwrap();
}

async fn old_letters_wait_for_the_window_too(kafka: &Kafka, topic: &str) {
    kafka.create(topic, 1).await;
    let cluster = start(&[WINDOWED, &["--take-old-calls=false"]].concat()).await;
    kafka.send_to(topic, 0, history(1..=20)).await;
    let mistaken = kafka.feed(&cluster, &format!("calls --topic {topic} --src caller --group {topic}"));
    let mark = format!("kafka:{topic}:0:read");
    eventually("the letters", async || super::remedies::closed_below(&cluster, &mark).await == Some(20)).await;
    drop(mistaken);
    let options = if topic == "own" { "" } else { "-dead-letters --recover" };
    let mended = || kafka.feed(&cluster, &format!("calls --topic {topic}{options}"));
    let first = mended();
    advance_as_told(&cluster, &first);
    let _again = (topic != "own").then(mended);
    assert_eq!(await_calls(&cluster, 20).await, 20);
}

/// Its first batch has only an old call, and its latest records are after the window.
async fn a_topic_may_begin_before_the_window_and_end_after_it(kafka: &Kafka) {
    kafka.create("spanning", 1).await;
    let options = ["--take-old-calls=false", "--until", "2023-11-14T22:13:30Z"];
    let cluster = start(&[WINDOWED, &options].concat()).await;
    let feed = |run: u32| kafka.feed(&cluster, &format!("calls --topic spanning --group spanning-{run}"));
    kafka.send_to("spanning", 0, [call(999, json!({"time": 1_600_000_000}))]).await;
    let first = feed(1);
    await_words(&first, "holding 1 old calls");
    kafka.send_to("spanning", 0, history(11..=30)).await;
    await_words(&first, "1 calls have been left out");
    kafka.send_to("spanning", 0, history(1..=10)).await;
    assert_eq!(await_calls(&cluster, 10).await, 10);
    drop(first);

    advance_as_told(&cluster, &feed(2));
    let _third = feed(3);
    assert_eq!(await_calls(&cluster, 30).await, 30);
}
