//! Call records from a topic, each applied exactly once.
//!
//! A call has one id, which is its record's partition and offset. Whoever reads it again, after a crash or from a dead
//! letter, sends an update that the cluster has seen. The cluster also says where to resume, since after a restore the
//! group is ahead of it. The group only shares out the partitions.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidewater_client::Client;

use crate::follower::Follower;
use crate::recovery::{Recovered, Recovery};
use crate::topic::Topic;
use crate::{Error, Figures, Kafka, Mapping};

const MEASURE_LAG_EVERY: Duration = Duration::from_secs(5);

/// A feed of one topic. Several with the same group share its partitions.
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
    /// A partition's dead letters are given up once they leave more gaps than this in its ids. Otherwise the feed
    /// stops when the cluster's budget of gaps is used up.
    pub give_up_after: Option<u64>,
    /// For each of these partitions, the offset below which the feed goes on without records that Kafka has removed
    /// from the midst of others. It stops at any other.
    pub accept_holes_below: BTreeMap<i32, u64>,
    /// How to read a record.
    pub mapping: Mapping,
}

impl CallFeed {
    /// Goes on through any outage of either side, and through a restore of the cluster.
    pub async fn run(&self, client: &Client, figures: &Arc<Figures>) -> Result<Infallible, Error> {
        if self.dead_letters == self.topic {
            return Err(Error::Setup("dead letters need a topic of their own".into()));
        }
        self.kafka.existing_partitions(&self.topic)?;
        self.kafka.provide(&self.dead_letters).await?;
        measure_lag(Topic::new(&self.kafka, &self.topic)?.with_uncommitted(&self.kafka)?, figures);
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
        let has_tried_letters = Cell::new(false);
        let Err(error) = self.follow(client, figures, &has_tried_letters).await;
        if !error.is_over_budget() {
            return Err(error);
        }
        // The mapping may have been mended, and the letters that it can now read make room.
        self.recovery(client)?.catch_up().await.map_err(|error| self.advise(error))?;
        has_tried_letters.set(true);
        self.follow(client, figures, &has_tried_letters).await.map_err(|error| self.advise(error))
    }

    /// Follows the topic, and beside it the dead letters, of which an earlier mapping or a backup may have left some.
    async fn follow(
        &self,
        client: &Client,
        figures: &Figures,
        has_tried_letters: &Cell<bool>,
    ) -> Result<Infallible, Error> {
        let follower = Follower::start(self, client, figures, has_tried_letters).await?;
        let mut recovery = self.recovery(client)?;
        let letters = async {
            let Recovered { calls, doubtful, unreadable, .. } = recovery.catch_up().await?;
            has_tried_letters.set(true);
            tracing::info!(
                "{} holds {calls} calls that are applied, {doubtful} that may have been given up, and {unreadable} \
                 other records",
                self.dead_letters
            );
            loop {
                recovery.try_more().await?;
            }
        };
        tokio::select! {
            outcome = follower.run() => outcome,
            outcome = letters => outcome,
        }
    }

    fn recovery<'a>(&'a self, client: &'a Client) -> Result<Recovery<'a>, Error> {
        Recovery::open(&self.kafka, &self.dead_letters, &self.mapping, client, Some(&self.source))
    }

    fn advise(&self, error: Error) -> Error {
        if !error.is_over_budget() {
            return error;
        }
        Error::Stuck(format!(
            "{error}. Each record in {} keeps its id open, so that it can still be applied once. Start the feed with a \
             mapping that reads them, or with --give-up-after if they are not calls",
            self.dead_letters
        ))
    }
}

/// On a thread of its own, so that the lag is still measured while the feed waits for the cluster.
fn measure_lag(topic: Topic, figures: &Arc<Figures>) {
    let watched = Arc::downgrade(figures);
    std::thread::spawn(move || {
        while let Some(figures) = watched.upgrade() {
            let partitions = Vec::from_iter(figures.partitions.lock().keys().copied());
            for partition in partitions {
                if let Ok(offsets) = topic.ask_offsets(partition) {
                    figures.partitions.lock().entry(partition).and_modify(|figures| figures.end = offsets.end);
                }
            }
            std::thread::sleep(MEASURE_LAG_EVERY);
        }
    });
}
