//! Call records from a topic, each applied exactly once.
//!
//! A call has one id, which is its record's partition and offset. Whoever reads it again, after a crash or from a dead
//! letter, sends an update that the cluster has seen. The cluster also says where to resume, since after a restore the
//! group is ahead of it. The group only shares out the partitions.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_client::Client;
use tidewater_model::Imported;

use crate::dates::warn_of_late_letters;
use crate::dead_end::{LETTERS_MAX, ensure_some_call};
use crate::dead_letters::Findings;
use crate::follower::Follower;
use crate::inserts::CallWriter;
use crate::kafka::RETRY_PAUSE;
use crate::ledger::Ledger;
use crate::prefetch::within_memory;
use crate::recovery::{Recovered, Recovery};
use crate::scrutiny::Scrutiny;
use crate::topic::Topic;
use crate::{Error, Figures, Kafka, Mapping};

const MEASURE_LAG_EVERY: Duration = Duration::from_secs(5);

/// A feed of one topic. Several with the same cluster, source and group share its partitions.
pub struct CallFeed {
    /// Where the topic is.
    pub kafka: Kafka,
    /// The call records.
    pub topic: String,
    /// What the cluster knows the topic by. Two topics can never share one, even if one replaces the other.
    pub source: String,
    /// The consumer group.
    pub group: String,
    /// The topic for bad records. It is made if need be.
    pub dead_letters: String,
    /// A partition's dead letters are given up once they leave more gaps than this in its ids, or once all partitions'
    /// do and the cluster's budget of gaps is used up. Otherwise the feed then stops.
    pub give_up_after: Option<u64>,
    /// For each of these partitions, the offset below which the feed goes on without records that Kafka has removed
    /// from the midst of others. It stops at any other.
    pub accept_holes_below: BTreeMap<i32, u64>,
    /// Whether to apply records that the cluster has from another source of the topic. Otherwise the feed stops.
    pub count_again: bool,
    /// What becomes of calls at the times of an imported file. If they are refused, the feed stops.
    pub imported: Imported,
    /// How to read a record.
    pub mapping: Mapping,
}

impl CallFeed {
    /// Goes on through any outage of either side, and through a restore of the cluster.
    pub async fn run(&self, client: &Client, figures: &Arc<Figures>) -> Result<Infallible, Error> {
        if self.dead_letters == self.topic {
            return Err(Error::Setup("dead letters need a topic of their own".into()));
        }
        self.kafka.existing_partitions(&self.topic).await?;
        self.kafka.provide(&self.dead_letters).await?;
        measure_lag(Topic::new(&self.kafka, &self.topic)?, figures);
        loop {
            // A client keeps to one cluster, so nothing that was read for the old one is settled in the new.
            match self.feed(&client.anew().for_feed(), figures).await {
                Err(Error::Cluster(error @ tidewater_client::Error::OtherCluster { .. })) => {
                    tracing::warn!("{error}. The feed will read again whatever it lacks");
                }
                outcome => return outcome,
            }
        }
    }

    async fn feed(&self, client: &Client, figures: &Figures) -> Result<Infallible, Error> {
        let (findings, mut is_first_refusal) = (Findings::default(), true);
        let scrutiny = Scrutiny::new(&self.kafka, &self.topic, &self.mapping, true);
        loop {
            let Err(error) = within_memory(async || self.follow(client, figures, &findings, &scrutiny).await).await;
            if error.is_overtaken() {
                tracing::warn!("beginning again from where the cluster stands: {error}");
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            }
            if !error.is_over_budget() {
                return Err(self.advise(error, &findings));
            }
            if std::mem::take(&mut is_first_refusal) {
                // The mapping may have been mended, and the letters that it can now read make room.
                let tried = try_letters(&mut self.recovery(client, &scrutiny).await?, &findings).await;
                tried.map_err(|error| self.advise(error, &findings))?;
            } else if !self.give_up_for_room(client, &findings).await? {
                return Err(self.advise(error, &findings));
            }
        }
    }

    /// A token's budget of gaps can be used up before any one partition reaches its limit. Returns whether it was made
    /// room for, by giving up the letters of the partitions that have the most.
    async fn give_up_for_room(&self, client: &Client, findings: &Findings) -> Result<bool, Error> {
        let Some(limit) = self.give_up_after.filter(|_| findings.may_give_up()) else { return Ok(false) };
        let (ledger, count) = (Ledger::new(client, &self.source)?, self.kafka.existing_partitions(&self.topic).await?);
        let standings = ledger.standings((0..).take(count)).await?;
        let gaps: u64 = standings.values().map(|it| it.gaps).sum();
        if gaps <= limit {
            return Ok(false);
        }
        for (partition, standing) in standings.into_iter().filter(|(_, it)| it.gaps >= gaps / count as u64) {
            tracing::warn!("giving up the dead letters of partition {partition}, as the budget of gaps is used up");
            ledger.give_up(partition, 0..standing.read_below, standing.has_rows).await?;
        }
        Ok(ledger.standings((0..).take(count)).await?.values().map(|it| it.gaps).sum::<u64>() < gaps)
    }

    /// Follows the topic, and beside it the dead letters, of which an earlier mapping or a backup may have left some.
    async fn follow(
        &self,
        client: &Client,
        figures: &Figures,
        findings: &Findings,
        scrutiny: &Scrutiny<'_>,
    ) -> Result<Infallible, Error> {
        let first = Follower::start(self, client, figures, findings, scrutiny).await?;
        let calls = async {
            first.run().await?;
            loop {
                Follower::start(self, client, figures, findings, scrutiny).await?.run().await?;
            }
        };
        let mut recovery = self.recovery(client, scrutiny).await?;
        let letters = async {
            let tried = try_letters(&mut recovery, findings).await?;
            if tried.unreadable >= LETTERS_MAX && tried.calls + tried.doubtful == 0 {
                ensure_some_call(self).await?;
            }
            self.report(tried);
            loop {
                note(findings, &recovery.try_more().await?);
            }
        };
        tokio::select! {
            outcome = calls => outcome,
            outcome = letters => outcome,
        }
    }

    fn report(&self, Recovered { calls, doubtful, unreadable, old, imported, advice, .. }: Recovered) {
        let (topic, applied) = (&self.dead_letters, calls.saturating_sub(old + imported));
        if old > 0 {
            tracing::warn!("{old} calls in {topic} are older than the cluster's window, and count for nothing");
        }
        if imported > 0 {
            tracing::info!("{imported} calls in {topic} have been left out, since imported files supply their times");
        }
        advice.iter().for_each(|advice| warn_of_late_letters(advice));
        tracing::info!(
            "{topic} holds {applied} calls that are applied, {doubtful} that may have been given up, and {unreadable} \
             other records"
        );
    }

    async fn recovery<'a>(&'a self, client: &'a Client, scrutiny: &'a Scrutiny<'a>) -> Result<Recovery<'a>, Error> {
        let writer = CallWriter { client, imported: self.imported };
        Recovery::open(&self.kafka, &self.dead_letters, &self.mapping, writer, scrutiny, Some(self)).await
    }

    fn advise(&self, error: Error, findings: &Findings) -> Error {
        if !error.is_over_budget() {
            return if error.is_unprocessable() || error.is_foreign() {
                Error::Stuck(error.to_string())
            } else {
                error
            };
        }
        let remedy = findings.lacking_option.get().unwrap_or(match self.give_up_after {
            Some(_) => "a mapping that reads them, or with a lower --give-up-after if they are not calls",
            None => "a mapping that reads them, or with --give-up-after if they are not calls",
        });
        Error::Stuck(format!(
            "{error}. Each record in {} keeps its id open, so that it can still be applied once. Start the feed with \
             {remedy}",
            self.dead_letters
        ))
    }
}

async fn try_letters(recovery: &mut Recovery<'_>, findings: &Findings) -> Result<Recovered, Error> {
    let recovered = recovery.catch_up().await?;
    note(findings, &recovered);
    findings.are_tried.set(true);
    Ok(recovered)
}

fn note(findings: &Findings, recovered: &Recovered) {
    findings.note(recovered.ambiguous > 0, recovered.undated > 0);
    findings.note_moved_field(recovered.renamed > 0);
}

/// On a thread of its own, so that the lag is still measured while the feed waits for the cluster.
fn measure_lag(topic: Topic, figures: &Arc<Figures>) {
    let watched = Arc::downgrade(figures);
    std::thread::spawn(move || {
        while let Some(figures) = watched.upgrade() {
            let partitions = Vec::from_iter(figures.partitions.lock().keys().copied());
            for partition in partitions {
                if let Ok(offsets) = topic.ask_offsets(partition) {
                    figures
                        .partitions
                        .lock()
                        .entry(partition)
                        .and_modify(|it| (it.end, it.end_heard) = (offsets.end, Instant::now()));
                }
            }
            std::thread::sleep(MEASURE_LAG_EVERY);
        }
    });
}
