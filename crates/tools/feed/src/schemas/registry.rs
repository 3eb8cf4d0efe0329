//! Asking a schema registry, by the API of Confluent's. Only its word that it has no such schema makes a record a dead
//! letter: an outage is waited out, and any other refusal stops the feed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use serde::Deserialize;

use super::{Avro, Protobuf, Schema, Schemas, unframe};
use crate::kafka::RETRY_PAUSE;
use crate::{Error, Reminder, http};

const QUESTIONS_AT_ONCE: usize = 8;
/// For so long an id that the registry lacks is not asked about again.
const UNKNOWN_FOR: Duration = Duration::from_secs(10);
/// Its codes for a subject, a version and a schema that it lacks. A 404 without one is some other server's.
const NOT_FOUND: [u32; 3] = [40401, 40402, 40403];
const REFERENCES_MAX: usize = 1_000;

/// A schema registry, and what it has said.
pub struct Registry {
    http: reqwest::Client,
    url: Url,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    known: BTreeMap<u32, Arc<Schema>>,
    /// The ids that it has lacked, and since when these have been collected.
    unknown: Option<(BTreeSet<u32>, Instant)>,
    outage: Reminder,
}

/// A schema as a registry serves it.
#[derive(Deserialize)]
pub(super) struct Document {
    pub schema: String,
    #[serde(rename = "schemaType")]
    format: Option<String>,
    references: Option<Vec<Reference>>,
}

#[derive(Deserialize)]
struct Reference {
    name: String,
    subject: String,
    version: i64,
}

#[derive(Deserialize)]
struct Refusal {
    error_code: u32,
}

impl Registry {
    /// The URL may have a user and a password. `authorization` is the header `Authorization`.
    pub fn new(url: &str, authorization: Option<&str>) -> Result<Self, Error> {
        let (http, url) = http::client("the schema registry", url, authorization)?;
        Ok(Self { http, url, memory: Mutex::default() })
    }

    /// The schemas that these records name. It waits through any outage.
    pub(crate) async fn schemas_of(&self, records: impl Iterator<Item = &[u8]>) -> Result<Schemas, Error> {
        let ids = BTreeSet::from_iter(records.filter_map(unframe).map(|(id, _)| id));
        let found = stream::iter(ids).map(async |id| Ok((id, self.schema(id).await?)));
        found.buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await.map(Schemas)
    }

    async fn schema(&self, id: u32) -> Result<Arc<Schema>, Error> {
        let has_lacked_others = {
            let mut memory = self.memory.lock();
            memory.unknown.take_if(|(_, since)| since.elapsed() >= UNKNOWN_FOR);
            match (memory.known.get(&id), &memory.unknown) {
                (Some(schema), _) => return Ok(Arc::clone(schema)),
                (None, Some((ids, _))) if ids.contains(&id) => return Ok(Schema::Unknown.into()),
                (None, unknown) => unknown.is_some(),
            }
        };
        let path = ["schemas", "ids", &id.to_string()];
        let mut document = self.get(&path).await?;
        // One server of a registry may hear of a schema after its producer has. But junk may name any number of ids.
        if document.is_none() && !has_lacked_others {
            tokio::time::sleep(RETRY_PAUSE).await;
            document = self.get(&path).await?;
        }
        let Some(document) = document else {
            self.memory.lock().unknown.get_or_insert_with(|| (BTreeSet::new(), Instant::now())).0.insert(id);
            return Ok(Schema::Unknown.into());
        };
        let schema = self.compile(&document).await?.unwrap_or_else(|why| {
            tracing::warn!("the schema {id} cannot be read, so its records are dead letters: {why:.500}");
            Schema::Unusable
        });
        Ok(Arc::clone(self.memory.lock().known.entry(id).or_insert(schema.into())))
    }

    /// The inner error says what is wrong with the schema itself.
    async fn compile(&self, own: &Document) -> Result<Result<Schema, String>, Error> {
        if own.format.as_deref() == Some("JSON") {
            return Ok(Ok(Schema::Json));
        }
        let (mut referenced, mut seen) = (Vec::new(), BTreeSet::new());
        self.gather(own, &mut seen, &mut referenced).await?;
        Ok(match own.format.as_deref().unwrap_or("AVRO") {
            "AVRO" => Avro::new(own, &referenced).map(Box::new).map(Schema::Avro).map_err(|error| error.to_string()),
            "PROTOBUF" => Protobuf::new(own, &referenced).map(Schema::Protobuf).map_err(|error| error.to_string()),
            other => Err(format!("it is of the type {other}")),
        })
    }

    /// Fetches all that a schema refers to, each after what that refers to. Parsing finds out if one is missing.
    async fn gather(
        &self,
        document: &Document,
        seen: &mut BTreeSet<String>,
        referenced: &mut Vec<(String, Document)>,
    ) -> Result<(), Error> {
        for Reference { name, subject, version } in document.references.iter().flatten() {
            if seen.len() < REFERENCES_MAX
                && seen.insert(name.clone())
                && let Some(found) = self.get(&["subjects", subject, "versions", &version.to_string()]).await?
            {
                Box::pin(self.gather(&found, seen, referenced)).await?;
                referenced.push((name.clone(), found));
            }
        }
        Ok(())
    }

    async fn get(&self, path: &[&str]) -> Result<Option<Document>, Error> {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(path);
        if path[0] == "subjects" {
            // Records outlive the deletion of their schemas' versions.
            url.query_pairs_mut().append_pair("deleted", "true");
        }
        loop {
            let asking = async {
                let response = self.http.get(url.clone()).send().await?;
                Ok::<_, reqwest::Error>((response.status(), response.bytes().await?))
            };
            let why = match asking.await {
                Ok((status, _)) if http::is_passing(status) => status.to_string(),
                Ok((status, body)) => return read_answer(status, &body),
                Err(error) => format!("{:?}", error.without_url()),
            };
            if self.memory.lock().outage.is_due() {
                tracing::warn!("waiting for the schema registry: {why}");
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

fn read_answer(status: StatusCode, body: &[u8]) -> Result<Option<Document>, Error> {
    let is_lacking = || serde_json::from_slice(body).is_ok_and(|it: Refusal| NOT_FOUND.contains(&it.error_code));
    let remedy = match status {
        StatusCode::OK if let Ok(document) = serde_json::from_slice(body) => return Ok(Some(document)),
        StatusCode::NOT_FOUND if is_lacking() => return Ok(None),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => {
            "Give its user and password in the URL, or a header in TIDEWATER_REGISTRY_AUTHORIZATION"
        }
        _ => "Give --registry the URL under which it has /schemas/ids",
    };
    Err(Error::Stuck(format!("the schema registry has answered {status}, with no schema. {remedy}")))
}
