//! The analysts' reads. A `limit` is from 1 to 1,024, and an unknown subscriber or label gives `None`.

use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::de::DeserializeOwned;
use tidewater_api::{
    Community, Contacts, Explanation, Found, Lookup, Neighbourhoods, Profile, Stamped, Suspects, Wanted,
};
use tidewater_model::VertexId;

use crate::reads::answer_limit;
use crate::{Client, Error};

impl Client {
    /// Up to 10,000 subscribers, all from one superstep.
    pub async fn lookup(&self, ids: &[VertexId], wanted: Wanted) -> Result<Stamped<Found>, Error> {
        self.ask_about(ids, "/v1/lookup", wanted).await
    }

    /// The degrees of up to 10,000 subscribers, and the first `limit` contacts of each, which may be 0.
    /// The ids times the limit must not be over [`NEIGHBOURS_MAX`](tidewater_api::NEIGHBOURS_MAX).
    pub async fn neighbourhoods(
        &self,
        ids: &[VertexId],
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Neighbourhoods>, Error> {
        self.ask_about(ids, &format!("/v1/neighbourhoods?limit={limit}"), wanted).await
    }

    /// The unflagged subscribers with the highest scores.
    pub async fn suspects(&self, limit: usize, wanted: Wanted) -> Result<Stamped<Vec<Profile>>, Error> {
        let answer = self.read::<Suspects>("/v1/suspects", &[("limit", &limit.to_string())], wanted).await?;
        Ok(answer.map(|list| list.suspects))
    }

    /// A page of a subscriber's contacts. The first is `from` 0, and each says where the next starts.
    pub async fn contacts(
        &self,
        id: VertexId,
        from: VertexId,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Contacts>>, Error> {
        let query = [("from", &*from.to_string()), ("limit", &*limit.to_string())];
        self.find(&format!("/v1/subscribers/{id}/contacts"), &query, wanted).await
    }

    /// The parts of a subscriber's score, with the `limit` contacts that contribute most.
    pub async fn explain(
        &self,
        id: VertexId,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Explanation>>, Error> {
        self.find(&format!("/v1/subscribers/{id}/explanation"), &[("limit", &limit.to_string())], wanted).await
    }

    /// The members of the community with this label, and the calls among them.
    pub async fn ring(
        &self,
        label: VertexId,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Community>>, Error> {
        self.find(&format!("/v1/rings/{label}"), &[("limit", &limit.to_string())], wanted).await
    }

    /// The same for the community that a subscriber is in, whatever its label has become.
    pub async fn ring_of(
        &self,
        id: VertexId,
        limit: usize,
        wanted: Wanted,
    ) -> Result<Stamped<Option<Community>>, Error> {
        self.find(&format!("/v1/subscribers/{id}/ring"), &[("limit", &limit.to_string())], wanted).await
    }

    async fn ask_about<T: DeserializeOwned>(
        &self,
        ids: &[VertexId],
        path: &str,
        wanted: Wanted,
    ) -> Result<Stamped<T>, Error> {
        let body = serde_json::to_vec(&Lookup { ids: ids.into() }).map_err(|error| Error::Setup(error.to_string()))?;
        let body = &bytes::Bytes::from(body);
        let answer = self.persist(answer_limit(wanted), |gateway| async move {
            let request = gateway.request(Method::POST, path).query(&self.not_behind(wanted));
            gateway.fetch(request.header(CONTENT_TYPE, "application/json").body(body.clone())).await
        });
        let answer: Stamped<T> = answer.await?;
        self.saw(answer.superstep);
        Ok(answer)
    }
}
