//! Random histories of one topic and one cluster: dead letters, changed mappings, recoveries, crashes and restores.
//! Whatever happens, the graph never has a call twice, and in the end it has every call.
//!
//! Set `TIDEWATER_FEED_SEEDS` to `FIRST..END` for other histories than the usual ones.

use std::collections::BTreeMap;

use rdkafka::producer::Producer;
use tidewater_model::hash::mix_all;

use super::*;

const STEPS: u64 = 40;
/// Producers write the caller under either of the first two names, or both. The last is a slip of the hand.
const FIELDS: [&str; 3] = ["caller", "origin", "calller"];

#[tokio::test(flavor = "multi_thread")]
async fn every_call_counts_once_whatever_happens_to_its_feed() {
    let seeds = std::env::var("TIDEWATER_FEED_SEEDS").unwrap_or("0..4".into());
    let [first, end] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|seed| seed.parse::<u64>().unwrap());
    let kafka = &Kafka::start();
    for seed in (first..end).step_by(4) {
        in_parallel(seed..end.min(seed + 4), async |seed| History::begin(kafka, seed).await.play().await);
    }
}

struct History<'a> {
    kafka: &'a Kafka,
    seed: u64,
    draws: u64,
    topic: String,
    cluster: Cluster,
    /// More than one may run, with different mappings.
    feeds: Vec<Process>,
    /// The fields under which each committed call can be read, by its caller. No two calls have the same caller.
    calls: BTreeMap<u64, &'static [&'static str]>,
    backups: u64,
    steps: Vec<String>,
}

impl<'a> History<'a> {
    async fn begin(kafka: &'a Kafka, seed: u64) -> Self {
        let topic = format!("history-{seed}");
        kafka.create(&topic, PARTITIONS).await;
        kafka.create(&format!("{topic}-dead-letters"), 1).await;
        let cluster = start(&["--workers", "1"]).await;
        let (feeds, calls, steps) = Default::default();
        Self { kafka, seed, draws: 0, topic, cluster, feeds, calls, backups: 0, steps }
    }

    async fn play(mut self) {
        self.back_up();
        for _ in 0..STEPS {
            let field = FIELDS[self.draw(3) as usize];
            let step = match self.draw(16) {
                0..4 => self.produce().await,
                4..7 => {
                    self.feeds.clear();
                    self.feed(field).await
                }
                7 => self.feed(field).await,
                8 => format!("kill {}", std::mem::take(&mut self.feeds).len()),
                9..11 => self.recover(field),
                11..13 => self.back_up(),
                13 => self.restore().await,
                _ => self.settle().await,
            };
            self.steps.push(step);
            self.applied().await;
        }
        // A feed applies by itself all that its mapping can read, and a recovery adds the rest.
        self.feeds.clear();
        self.feed(FIELDS[0]).await;
        self.settle().await;
        self.recover(FIELDS[1]);
        assert_eq!(self.applied().await, self.calls.keys().copied().collect(), "{}", self.account());
    }

    fn draw(&mut self, bound: u64) -> u64 {
        self.draws += 1;
        mix_all([self.seed, self.draws]) % bound
    }

    fn account(&self) -> String {
        format!("seed {}: {}", self.seed, self.steps.join(", "))
    }

    /// The callers in the graph, which must each have made their one call.
    async fn applied(&mut self) -> BTreeSet<u64> {
        let ended = Vec::from_iter(self.feeds.iter_mut().filter_map(Process::last_words));
        assert!(ended.is_empty(), "a feed {} after {}", ended.join(", and "), self.account());
        let edges = edges(&self.cluster).await;
        for edge in &edges {
            assert!(edge[2] == 1 && self.calls.contains_key(&edge[0]), "{edge:?} in {}", self.account());
        }
        edges.iter().map(|edge| edge[0]).collect()
    }

    /// One transaction, so that markers and aborted records leave offsets without calls.
    async fn produce(&mut self) -> String {
        let producer: FutureProducer = self.kafka.config().set("transactional.id", &self.topic).create().unwrap();
        producer.init_transactions(PATIENCE).unwrap();
        producer.begin_transaction().unwrap();
        let is_aborted = self.draw(5) == 0;
        let mut records = Vec::new();
        for _ in 0..=self.draw(30) {
            let fields = [&FIELDS[..1], &FIELDS[1..2], &FIELDS[..2], &[]][self.draw(4) as usize];
            let mut record = json!({"dst": 0});
            fields.iter().for_each(|&field| record[field] = self.draws.into());
            if !is_aborted && !fields.is_empty() {
                self.calls.insert(self.draws, fields);
            }
            records.push((self.draw(PARTITIONS as u64) as i32, record.to_string()));
        }
        let sends = records.iter().map(|(partition, record)| {
            producer.send(FutureRecord::<(), _>::to(&self.topic).partition(*partition).payload(record), PATIENCE)
        });
        try_join_all(sends).await.unwrap();
        if is_aborted { producer.abort_transaction(PATIENCE) } else { producer.commit_transaction(PATIENCE) }.unwrap();
        format!("produce {}{}", records.len(), if is_aborted { " and abort" } else { "" })
    }

    /// Starts a feed, in a group of its own so that it need not wait for a dead one's session to end.
    async fn feed(&mut self, field: &str) -> String {
        let (topic, group) = (&self.topic, self.draws);
        let arguments = format!("calls --topic {topic} --src {field} --group {topic}-{group}-{}", self.steps.len());
        self.feeds.push(self.kafka.feed(&self.cluster, &arguments));
        let readable = self.calls.iter().filter(|(_, fields)| fields.contains(&field));
        let readable = BTreeSet::from_iter(readable.map(|(caller, _)| *caller));
        let began = Instant::now();
        while !self.applied().await.is_superset(&readable) {
            assert!(began.elapsed() < PATIENCE, "a feed of {field} leaves calls out after {}", self.account());
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        format!("feed {field}")
    }

    /// Waits until the cluster knows that every record has been read, if a feed is running.
    async fn settle(&mut self) -> String {
        let consumer: StreamConsumer = self.kafka.config().create().unwrap();
        for partition in (0..PARTITIONS).take_while(|_| !self.feeds.is_empty()) {
            // A feed learns of a marker only once it has had a record, so each partition is given one to end on.
            let junk = FutureRecord::<(), _>::to(&self.topic).partition(partition).payload("junk");
            self.kafka.config().create::<FutureProducer>().unwrap().send(junk, PATIENCE).await.unwrap();
        }
        for partition in (0..PARTITIONS).take_while(|_| !self.feeds.is_empty()) {
            let end = consumer.fetch_watermarks(&self.topic, partition, PATIENCE).unwrap().1 as u64;
            let prefix = Source::new(format!("kafka:{}:{partition}", self.topic)).unwrap();
            eventually(&self.account(), async || {
                let sources = self.cluster.client().sources(Some(prefix.clone()), 0).await.unwrap();
                let mut places =
                    sources.iter().filter(|it| it.source == prefix || it.source.as_str().ends_with(":read"));
                places.any(|it| it.lowest_open >= Some(end))
            })
            .await;
        }
        "settle".into()
    }

    fn recover(&self, field: &str) -> String {
        let arguments = format!("calls --topic {}-dead-letters --src {field} --recover", self.topic);
        let mut recovery = self.kafka.feed(&self.cluster, &arguments);
        recovery.wait();
        assert!(recovery.output().contains("letters are calls"), "{}", self.account());
        format!("recover {field}")
    }

    fn back_up(&mut self) -> String {
        run(&self.cluster, &["backup", "--out", &format!("backup-{}", self.backups)]).unwrap();
        self.backups += 1;
        format!("back up {}", self.backups - 1)
    }

    /// From any earlier backup, under whatever feeds are running.
    async fn restore(&mut self) -> String {
        let backup = self.draw(self.backups);
        restore_under(&self.feeds, &mut self.cluster, &format!("backup-{backup}"));
        format!("restore {backup}")
    }
}
