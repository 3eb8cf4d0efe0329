//! Asking a schema registry, by the API of Confluent's. Only its word that it has no such schema makes a record a dead
//! letter: an outage is waited out, and any other refusal stops the feed.
//!
//! Ids are unique only within a *context*. The registry finds the right one by the subject, which is named after the topic.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;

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
    /// By subject and id.
    known: BTreeMap<(String, u32), Arc<Schema>>,
    /// The ids that it has lacked, and since when these have been collected.
    unknown: Option<(BTreeSet<(String, u32)>, Instant)>,
    outage: Reminder,
}

/// A schema as a registry serves it.
#[derive(Deserialize, PartialEq)]
pub(super) struct Document {
    pub schema: String,
    #[serde(rename = "schemaType")]
    format: Option<String>,
    references: Option<Vec<Reference>>,
}

#[derive(Deserialize, PartialEq)]
struct Reference {
    name: String,
    subject: String,
    version: i64,
}

/// What a schema refers to.
#[derive(Default)]
struct Referenced {
    names: BTreeSet<String>,
    documents: Vec<(String, Document)>,
    /// One that the registry lacks. It may be of a built-in type, and so not be needed.
    missing: Option<String>,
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

    /// The schemas that these records of a topic name. It waits through any outage.
    pub(crate) async fn schemas_of(&self, topic: &str, records: impl Iterator<Item = &[u8]>) -> Result<Schemas, Error> {
        let ids = BTreeSet::from_iter(records.filter_map(unframe).map(|(id, _)| id));
        let found = stream::iter(ids).map(async |id| Ok((id, self.schema((format!("{topic}-value"), id)).await?)));
        found.buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await.map(Schemas)
    }

    async fn schema(&self, key: (String, u32)) -> Result<Arc<Schema>, Error> {
        let has_lacked_others = {
            let mut memory = self.memory.lock();
            memory.unknown.take_if(|(_, since)| since.elapsed() >= UNKNOWN_FOR);
            match (memory.known.get(&key), &memory.unknown) {
                (Some(schema), _) => return Ok(Arc::clone(schema)),
                (None, Some((ids, _))) if ids.contains(&key) => return Ok(Schema::Unknown.into()),
                (None, unknown) => unknown.is_some(),
            }
        };
        let (subject, id) = (&*key.0, key.1);
        let mut document = self.by_id(id, Some(subject)).await?;
        // One server of a registry may hear of a schema after its producer has. But junk may name any number of ids.
        if document.is_none() && !has_lacked_others {
            tokio::time::sleep(RETRY_PAUSE).await;
            document = self.by_id(id, Some(subject)).await?;
        }
        // A producer may name its subjects after its records, and some registries then find nothing under the topic's.
        if document.is_none() {
            document = self.by_id(id, None).await?;
        }
        let Some(document) = document else {
            self.memory.lock().unknown.get_or_insert_with(|| (BTreeSet::new(), Instant::now())).0.insert(key);
            return Ok(Schema::Unknown.into());
        };
        let schema = self.compile(&document, subject, id).await?.unwrap_or_else(|why| {
            tracing::warn!("the schema {id} cannot be read, so its records are dead letters: {why:.500}");
            Schema::Unusable
        });
        Ok(Arc::clone(self.memory.lock().known.entry(key).or_insert(schema.into())))
    }

    /// The inner error says what is wrong with the schema itself.
    async fn compile(&self, own: &Document, subject: &str, id: u32) -> Result<Result<Schema, String>, Error> {
        if own.format.as_deref() == Some("JSON") {
            return Ok(Ok(Schema::Json));
        }
        let context = self.context_of(own, subject, id).await?;
        loop {
            let mut found = Referenced::default();
            self.gather(own, &context, &mut found).await?;
            let compiled = match own.format.as_deref().unwrap_or("AVRO") {
                "AVRO" => Avro::new(own, &found.documents).map(Box::new).map(Schema::Avro),
                "PROTOBUF" => Protobuf::new(own, &found.documents).map(Schema::Protobuf),
                other => return Ok(Err(format!("it is of the type {other}"))),
            };
            // A registry takes no schema without its references, so that one is late, or is to be put back.
            let missing = match (compiled.map_err(|error| error.to_string()), found.missing) {
                (Err(_), Some(missing)) => missing,
                (outcome, _) => return Ok(outcome),
            };
            if self.memory.lock().outage.is_due() {
                tracing::warn!(
                    "waiting for the schema registry to have {missing:.300}, which the schema {id} refers to"
                );
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// What goes before the subjects that a schema refers to, which are those of its own context.
    async fn context_of(&self, own: &Document, subject: &str, id: u32) -> Result<String, Error> {
        if own.references.as_ref().is_none_or(Vec::is_empty) {
            return Ok(String::new());
        }
        // Many registries have no contexts, and refuse the question in a way of their own.
        let mut contexts: Vec<String> = self.get(&["contexts"], None).await.ok().flatten().unwrap_or_default();
        if contexts.iter().all(|it| it == ".") {
            return Ok(String::new());
        }
        contexts.sort_unstable();
        let mut first = None;
        for context in contexts.iter().map(|it| format!(":{it}:")) {
            if self.by_id(id, Some(&context)).await?.as_ref() == Some(own) {
                let prefix = if context == ":.:" { String::new() } else { context };
                // Linked registries may have the same text under the same id.
                if self.by_version(&format!("{prefix}{subject}"), "latest").await?.is_some() {
                    return Ok(prefix);
                }
                first.get_or_insert(prefix);
            }
        }
        Ok(first.unwrap_or_default())
    }

    /// Fetches all that a schema refers to, each after what that refers to.
    async fn gather(&self, document: &Document, context: &str, found: &mut Referenced) -> Result<(), Error> {
        for Reference { name, subject, version } in document.references.iter().flatten() {
            if found.names.len() >= REFERENCES_MAX || !found.names.insert(name.clone()) {
                continue;
            }
            let (context, subject) = match subject.strip_prefix(":.").and_then(|rest| rest.find(':')) {
                Some(end) => subject.split_at(end + 3),
                None => (context, &**subject),
            };
            match self.by_version(&format!("{context}{subject}"), &version.to_string()).await? {
                Some(document) => {
                    Box::pin(self.gather(&document, context, found)).await?;
                    found.documents.push((name.clone(), document));
                }
                None => found.missing = Some(format!("version {version} of {context}{subject}")),
            }
        }
        Ok(())
    }

    async fn by_id(&self, id: u32, subject: Option<&str>) -> Result<Option<Document>, Error> {
        self.get(&["schemas", "ids", &id.to_string()], subject.map(|subject| ("subject", subject))).await
    }

    /// Records outlive the deletion of their schemas' versions.
    async fn by_version(&self, subject: &str, version: &str) -> Result<Option<Document>, Error> {
        self.get(&["subjects", subject, "versions", version], Some(("deleted", "true"))).await
    }

    async fn get<T: DeserializeOwned>(&self, path: &[&str], query: Option<(&str, &str)>) -> Result<Option<T>, Error> {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(path);
        if let Some((name, value)) = query {
            url.query_pairs_mut().append_pair(name, value);
        }
        loop {
            let asking = async {
                let response = self.http.get(url.clone()).send().await?;
                Ok::<_, reqwest::Error>((response.status(), response.bytes().await?))
            };
            let why = match asking.await {
                Ok((status, _)) if http::is_passing(status) && status != StatusCode::NOT_IMPLEMENTED => {
                    status.to_string()
                }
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

fn read_answer<T: DeserializeOwned>(status: StatusCode, body: &[u8]) -> Result<Option<T>, Error> {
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
