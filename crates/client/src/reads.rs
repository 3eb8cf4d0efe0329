//! Reads. Each asks for at least the latest superstep seen, so that none goes back, whichever gateway answers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use reqwest::Method;
use serde::de::DeserializeOwned;
use tidewater_api::{Export, ExportOptions, Pinned, Ring, Rings, Stamp, Stamped, Status, Subscriber, Wanted};
use tidewater_model::{Superstep, VertexId};

use crate::gateways::{ANSWER_LIMIT, Gateways};
use crate::{Client, Download, Error};

/// Pinning takes a superstep of its own, which may be a long one.
const PINNING_LIMIT: Duration = Duration::from_secs(30);
const PINNED_PATIENCE: Duration = Duration::from_secs(3);

/// One superstep, held still by one gateway until [`Pin::release`], or until it has gone unused for some minutes.
pub struct Pin {
    client: Client,
    name: String,
    /// The superstep that it holds.
    pub stamp: Stamp,
}

impl Client {
    /// What the fraud program says of a subscriber, if the graph has it.
    pub async fn subscriber(&self, id: VertexId, wanted: Wanted) -> Result<Stamped<Option<Subscriber>>, Error> {
        self.results(id, Some("fraud"), wanted).await
    }

    /// What any program says of a vertex, by default the cluster's first. `T` has the program's columns as fields.
    pub async fn results<T: DeserializeOwned>(
        &self,
        id: VertexId,
        program: Option<&str>,
        wanted: Wanted,
    ) -> Result<Stamped<Option<T>>, Error> {
        let query = program.map(|name| ("program", name));
        self.find(&format!("/v1/subscribers/{id}"), query.as_slice(), wanted).await
    }

    /// The head of the ring list.
    pub async fn rings(&self, limit: usize, wanted: Wanted) -> Result<Stamped<Vec<Ring>>, Error> {
        let answer = self.read::<Rings>("/v1/rings", &[("limit", &limit.to_string())], wanted).await?;
        Ok(answer.map(|list| list.rings))
    }

    /// The state of the cluster.
    pub async fn status(&self, wanted: Wanted) -> Result<Stamped<Status>, Error> {
        self.read("/v1/status", &[], wanted).await
    }

    /// The same, with each worker's figures.
    pub async fn status_by_worker(&self, wanted: Wanted) -> Result<Stamped<Status>, Error> {
        self.read("/v1/status", &[("workers", "true")], wanted).await
    }

    /// Starts to download a table of one superstep.
    pub async fn export(&self, table: Export, options: &ExportOptions, wanted: Wanted) -> Result<Download, Error> {
        let path = &format!("/v1/export/{}", table.name());
        let download = self.persist(answer_limit(wanted) + PINNING_LIMIT, |gateway| async move {
            let wanted = if options.pin.is_some() { wanted } else { self.not_behind(wanted) };
            let request = gateway.request(Method::GET, path).query(options).query(&wanted);
            Ok(Download::new(gateway.url(), gateway.send(request).await?))
        });
        let download = download.await?;
        self.saw(download.stamp()?.superstep);
        Ok(download)
    }

    /// Holds a superstep still, so that several exports agree.
    pub async fn pin(&self, wanted: Wanted) -> Result<Pin, Error> {
        let pin = self.persist(answer_limit(wanted) + PINNING_LIMIT, |gateway| async move {
            let request = gateway.request(Method::POST, "/v1/pins").query(&self.not_behind(wanted));
            let Stamped { superstep, cutoff, value: Pinned { pin } } = gateway.fetch(request).await?;
            self.saw(superstep);
            // A pin that was lost with a worker or with its gateway does not come back, so waiting long is no use.
            let gateways = Arc::new(Gateways::only(gateway));
            let client = Self { gateways, patience: self.patience.min(PINNED_PATIENCE), ..self.clone() };
            Ok(Pin { client, name: pin, stamp: Stamp { superstep, cutoff } })
        });
        pin.await
    }

    /// Reads something that a superstep may not have.
    pub(crate) async fn find<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
        wanted: Wanted,
    ) -> Result<Stamped<Option<T>>, Error> {
        match self.read(path, query, wanted).await {
            Ok(answer) => Ok(answer.map(Some)),
            Err(Error::Refused(problem)) => match problem.superstep.zip(problem.cutoff) {
                Some((superstep, cutoff)) if problem.status == 404 => {
                    self.saw(superstep);
                    Ok(Stamped { superstep, cutoff, value: None })
                }
                _ => Err(Error::Refused(problem)),
            },
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn read<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
        wanted: Wanted,
    ) -> Result<Stamped<T>, Error> {
        let answer = self.persist(answer_limit(wanted), |gateway| async move {
            gateway.fetch(gateway.request(Method::GET, path).query(query).query(&self.not_behind(wanted))).await
        });
        let answer: Stamped<T> = answer.await?;
        self.saw(answer.superstep);
        Ok(answer)
    }

    pub(crate) fn not_behind(&self, wanted: Wanted) -> Wanted {
        Wanted { min_superstep: wanted.min_superstep.max(self.latest_seen.load(Ordering::SeqCst)), ..wanted }
    }

    pub(crate) fn saw(&self, superstep: Superstep) {
        self.latest_seen.fetch_max(superstep, Ordering::SeqCst);
    }
}

pub(crate) fn answer_limit(wanted: Wanted) -> Duration {
    wanted.wait().saturating_add(ANSWER_LIMIT)
}

impl Pin {
    /// Starts to download a table of this superstep.
    pub async fn export(&self, table: Export, options: &ExportOptions) -> Result<Download, Error> {
        let options = ExportOptions { pin: Some(self.name.clone()), ..options.clone() };
        self.client.export(table, &options, Wanted::LATEST).await
    }

    /// Lets the cluster free the superstep. If the gateway cannot be told, the pin lapses by itself.
    pub async fn release(self) {
        let path = &format!("/v1/pins/{}", self.name);
        let once = self.client.with_patience(Duration::ZERO);
        let told = once.persist(ANSWER_LIMIT, |at| async move { at.send(at.request(Method::DELETE, path)).await });
        told.await.ok();
    }
}
