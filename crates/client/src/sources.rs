//! Sources: their gaps, their owners, and ids for a writer that keeps no count.

use reqwest::Method;
use tidewater_api::{
    Acknowledgement, Closing, HandOver, IdsWanted, ReservedIds, SourceList, SourceQuery, SourceStatus,
};
use tidewater_model::{Position, Source};

use crate::gateways::ANSWER_LIMIT;
use crate::{Client, Error};

impl Client {
    /// Makes every `seq` below `below` count as seen, for good. Wait for the acknowledgements of those that were sent.
    pub async fn close(&self, source: Source, below: u64) -> Result<Position, Error> {
        let answer: Acknowledgement =
            self.post_json("/v1/sources/close", &Closing { source, below }, ANSWER_LIMIT).await?;
        Ok(answer.position)
    }

    /// Gets so many ids that nothing else has had. Any that are left unused stay a gap.
    pub async fn reserve(&self, count: u32) -> Result<ReservedIds, Error> {
        self.post_json("/v1/sources/reserve", &IdsWanted { count }, ANSWER_LIMIT).await
    }

    /// Gives a source to the token of this name.
    pub async fn hand_over(&self, source: Source, token: &str) -> Result<Position, Error> {
        let order = HandOver { source, token: token.into() };
        let answer: Acknowledgement = self.post_json("/v1/admin/hand-over", &order, ANSWER_LIMIT).await?;
        Ok(answer.position)
    }

    /// The sources whose names begin with `prefix`, as of the position `min_cutoff` or later.
    pub async fn sources(&self, prefix: Option<Source>, min_cutoff: Position) -> Result<Vec<SourceStatus>, Error> {
        let (mut query, mut sources) = (SourceQuery { prefix, after: None, min_cutoff }, Vec::new());
        loop {
            let asked = &query;
            let page = self.persist(ANSWER_LIMIT, |gateway| async move {
                gateway.fetch(gateway.request(Method::GET, "/v1/sources").query(asked)).await
            });
            let page: SourceList = page.await?;
            sources.extend(page.sources);
            if page.next.is_none() {
                return Ok(sources);
            }
            query.after = page.next;
        }
    }
}
