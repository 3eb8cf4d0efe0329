//! Queries in SQL, and other questions to a pin.

use std::time::Duration;

use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_api::{QueryOptions, Rows, Stamp, Stamped, Statement, Wanted};

use super::{Client, PINNING_LIMIT};
use crate::gateways::Gateway;
use crate::session::answer_limit;
use crate::{Download, Error};

/// A gateway may pin a superstep, and then work at a query for 30 s.
pub(super) const QUERY_LIMIT: Duration = PINNING_LIMIT.saturating_add(Duration::from_secs(30));

impl Client {
    /// Answers a `SELECT` from one superstep. `Row` is a tuple of the columns' types, or a list of
    /// [`Cell`](tidewater_api::Cell)s.
    ///
    /// ```no_run
    /// # use tidewater_client::{Client, Error, Wanted};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let sql = "SELECT id, flagged FROM neighbours(447400123456)";
    /// for (id, is_flagged) in client.query::<(u64, bool)>(sql, Wanted::LATEST).await?.value.rows {
    ///     println!("{id} {is_flagged}");
    /// }
    /// # Ok(())
    /// # }
    /// ```
    pub async fn query<Row: DeserializeOwned>(
        &self,
        sql: &str,
        wanted: Wanted,
    ) -> Result<Stamped<Rows<Vec<Row>>>, Error> {
        self.query_on(None, sql, wanted).await
    }

    pub(crate) async fn query_on<T: DeserializeOwned>(
        &self,
        pin: Option<String>,
        sql: &str,
        wanted: Wanted,
    ) -> Result<Stamped<T>, Error> {
        let statement = &Statement { sql: sql.into(), stream: false };
        let options = &QueryOptions { format: None, pin };
        let fetching = self.session.persist(answer_limit(wanted) + QUERY_LIMIT, |gateway| async move {
            gateway.fetch_bytes(self.query_request(&gateway, statement, options, wanted)).await
        });
        let json = fetching.await?;
        // The stamp is read apart from the rows, since serde cannot read 128-bit numbers within a flattened field.
        let unexpected = |error: serde_json::Error| Error::Unexpected(error.to_string());
        let Stamp { superstep, cutoff } = serde_json::from_slice(&json).map_err(unexpected)?;
        self.session.saw(superstep, cutoff);
        Ok(Stamped { superstep, cutoff, value: serde_json::from_slice(&json).map_err(unexpected)? })
    }

    /// Starts to download a query's answer, in any format. Only a streamed one may have any length.
    pub async fn download_query(
        &self,
        statement: &Statement,
        options: &QueryOptions,
        wanted: Wanted,
    ) -> Result<Download, Error> {
        let download = self.session.persist(answer_limit(wanted) + QUERY_LIMIT, |gateway| async move {
            let request = self.query_request(&gateway, statement, options, wanted);
            let response = gateway.send(request).await?;
            Ok(Download::of_query(gateway, response))
        });
        self.noted(download.await?)
    }

    /// Makes an inquiry that names a pin, and so needs no floor.
    pub(crate) async fn read_pinned<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
    ) -> Result<T, Error> {
        self.session
            .persist(QUERY_LIMIT, |at| async move { at.fetch(at.request(Method::GET, path).query(query)).await })
            .await
    }

    /// The same for one that has a body.
    pub(crate) async fn ask_pinned<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
        question: &impl Serialize,
    ) -> Result<T, Error> {
        let body = &serde_json::to_vec(question).expect("plain data always serialises");
        let asking = self.session.persist(QUERY_LIMIT, |at| async move {
            let request = at.request(Method::POST, path).query(query);
            at.fetch(request.header(CONTENT_TYPE, "application/json").body(body.clone())).await
        });
        asking.await
    }

    fn query_request(
        &self,
        gateway: &Gateway,
        statement: &Statement,
        options: &QueryOptions,
        wanted: Wanted,
    ) -> RequestBuilder {
        let wanted = if options.pin.is_some() { wanted } else { self.session.not_behind(wanted) };
        let body = serde_json::to_vec(statement).expect("plain data always serialises");
        let request = gateway.request(Method::POST, "/v1/query").query(options).query(&wanted);
        request.header(CONTENT_TYPE, "application/json").body(body)
    }
}
