//! Several exports and queries of one superstep.

use serde::de::DeserializeOwned;
use tidewater_api::{
    Community, Export, ExportOptions, Found, Lookup, Matches, MatchesWanted, QueryFormat, QueryOptions, Rows, Stamp,
    Stamped, Statement, Wanted,
};

use crate::{Client, Download, Error};

/// One superstep, held still by one gateway until [`Pin::release`], or until it has gone unused for some minutes.
pub struct Pin {
    client: Client,
    name: String,
    /// The superstep that it holds.
    pub stamp: Stamp,
}

impl Pin {
    pub(crate) fn new(client: Client, name: String, stamp: Stamp) -> Self {
        Self { client, name, stamp }
    }

    /// Starts to download a table of this superstep.
    pub async fn export(&self, table: Export, options: &ExportOptions) -> Result<Download, Error> {
        let options = ExportOptions { pin: Some(self.name.clone()), ..options.clone() };
        self.client.export(table, &options, Wanted::LATEST).await
    }

    /// Answers a `SELECT` from this superstep, as [`Client::query`] does from the latest.
    pub async fn query<Row: DeserializeOwned>(&self, sql: &str) -> Result<Stamped<Rows<Vec<Row>>>, Error> {
        self.client.query_on(Some(self.name.clone()), sql, Wanted::LATEST).await
    }

    /// Starts to download any number of this superstep's rows, as CSV and in no order.
    pub async fn stream_query(&self, sql: &str) -> Result<Download, Error> {
        let options = QueryOptions { format: None, pin: Some(self.name.clone()) };
        self.client.download_query(&Statement { sql: sql.into(), stream: true }, &options, Wanted::LATEST).await
    }

    /// A query's answer as Parquet, which alone says what type each column has.
    pub async fn query_as_parquet(&self, sql: &str) -> Result<Download, Error> {
        let options = QueryOptions { format: Some(QueryFormat::Parquet), pin: Some(self.name.clone()) };
        self.client.download_query(&Statement { sql: sql.into(), stream: false }, &options, Wanted::LATEST).await
    }

    /// Up to 1,024 members of one of a program's communities. `P` and `R` have its columns, and its ring's, as fields.
    pub async fn ring<P: DeserializeOwned, R: DeserializeOwned>(
        &self,
        label: u64,
        program: &str,
    ) -> Result<Community<P, R>, Error> {
        let query = [("pin", &*self.name), ("program", program), ("limit", "1024")];
        self.client.read_pinned(&format!("/v1/rings/{label}"), &query).await
    }

    /// A program's results for up to 10,000 subscribers, or only for those that are members of its communities.
    pub async fn lookup<P: DeserializeOwned>(
        &self,
        ids: &[u64],
        program: &str,
        members_only: bool,
    ) -> Result<Vec<P>, Error> {
        let query = [("pin", &*self.name), ("program", program), ("members_only", &members_only.to_string())];
        let found: Found<P> = self.client.ask_pinned("/v1/lookup", &query, &Lookup { ids: ids.to_vec() }).await?;
        Ok(found.subscribers)
    }

    /// Up to [`MATCHES_MAX`](tidewater_api::MATCHES_MAX) of a rule's matches. `A` has the fields of its alerts.
    pub async fn matches<A: DeserializeOwned>(&self, wanted: &MatchesWanted) -> Result<Matches<A>, Error> {
        self.client.ask_pinned("/v1/rules/matches", &[("pin", &self.name)], wanted).await
    }

    /// Lets the cluster free the superstep. If the gateway cannot be told, the pin lapses by itself.
    pub async fn release(self) {
        self.client.release(&self.name).await;
    }
}
