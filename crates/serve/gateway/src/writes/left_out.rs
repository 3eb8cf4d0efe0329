//! The calls of a logged write that count for nothing for their numbers or their times, be their ids new or not.
//!
//! A retry is told of them as its first try was, whose answer may have been lost.

use tidewater_model::{Change, Edge, Record, Time};
use tidewater_protocol::sources::Sources;

use super::Logged;
use crate::cluster::Cluster;
use crate::http::offload;
use crate::refusal::Refusal;

impl Logged {
    /// The calls of its batch.
    pub fn read_calls(&self) -> impl FnOnce() -> Vec<Edge> + Send + use<> {
        let bytes = self.bytes.clone();
        move || {
            let Ok(Record::Batch(batch)) = Record::decode(&bytes) else { return Vec::new() };
            let call = |change| if let Change::Insert(call) = change { Some(call) } else { None };
            batch.updates.iter().filter_map(|update| call(update.change)).collect()
        }
    }

    /// How many of its calls are a forgotten number's from before its time. They are read only if the earliest may be.
    /// A forget that has followed the record may count too, and has dropped just such calls.
    pub async fn count_forgotten(
        &self,
        cluster: &Cluster,
        earliest: Option<Time>,
        read_calls: impl FnOnce() -> Vec<Edge> + Send + 'static,
    ) -> Result<u64, Refusal> {
        let look = |sources: &Sources| {
            sources.timeline().forgotten().filter(|it| earliest.is_some_and(|time| it.may_ignore(time))).cloned()
        };
        let Some(forgotten) = self.look(cluster, look).await? else { return Ok(0) };
        let count = move || read_calls().into_iter().filter(|&it| it.src != it.dst && forgotten.ignores(it)).count();
        Ok(offload(count).await.map_err(Refusal::in_doubt)? as u64)
    }

    /// How many of its batch's repeats are a stream's calls within files' spans.
    pub async fn count_imported_repeats(&self, cluster: &Cluster) -> Result<u64, Refusal> {
        let has_spans = |sources: &Sources| sources.supply().is_held([0, Time::MAX]);
        if self.tally.repeats == 0 || !self.look(cluster, has_spans).await? {
            return Ok(0);
        }
        let Ok(Record::Batch(batch)) = Record::decode(&self.bytes) else { return Ok(0) };
        let count = |sources: &Sources| {
            let streamed = batch.runs().filter(|(source, ..)| !sources.imports().brings_a_file(source));
            let times = streamed.flat_map(|(.., run)| run).filter_map(|update| update.change.call_time());
            times.filter(|&time| sources.supply().is_held([time; 2])).count() as u64
        };
        Ok(self.look(cluster, count).await?.saturating_sub(self.tally.imported))
    }

    async fn look<T>(&self, cluster: &Cluster, look: impl Fn(&Sources) -> T) -> Result<T, Refusal> {
        let looking = cluster.outcomes().await?.look(self.record.position, look).await;
        Ok(looking.map_err(|why| Refusal::from(why).in_doubt())?.1)
    }
}
