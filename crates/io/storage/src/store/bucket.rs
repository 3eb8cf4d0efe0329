//! The objects under one prefix of an S3 bucket.

use std::collections::BTreeSet;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::{Path as Key, PathPart};
use object_store::{Error, GetOptions, GetResult, ObjectMeta, Result};
use tidewater_host::StoreError;

use super::server::Server;
use super::transfer::{in_time, is_missing};

pub(super) struct Bucket {
    client: AmazonS3,
    name: String,
    /// As the operator wrote it.
    prefix: Key,
    /// Where earlier releases put their objects, if that is elsewhere: they escaped `~`, `%`, `#` and more. Objects there
    /// are read, listed and deleted as if they were under the prefix, unless the bucket's policy keeps this node out.
    escaped_prefix: Option<Key>,
}

impl Bucket {
    pub fn new(client: AmazonS3, name: &str, prefix: &str) -> Self {
        let escaped = Key::from(prefix);
        let prefix =
            Key::from_iter(prefix.split('/').map(|part| PathPart::parse(part).unwrap_or_else(|_| part.into())));
        Self { client, name: name.into(), escaped_prefix: (escaped != prefix).then_some(escaped), prefix }
    }

    /// Makes a request under the prefix, and under the escaped one if the object is missing.
    async fn find<T, F: Future<Output = Result<T>>>(&self, key: &Key, request: impl Fn(Key) -> F) -> Result<T> {
        match (request(within(&self.prefix, key)).await, &self.escaped_prefix) {
            (Err(miss), Some(escaped)) if is_missing(&miss) => {
                unless_forbidden(request(within(escaped, key)).await)?.ok_or(miss)
            }
            (outcome, _) => outcome,
        }
    }
}

fn within(prefix: &Key, key: &Key) -> Key {
    prefix.parts().chain(key.parts()).collect()
}

fn unless_forbidden<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::PermissionDenied { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[async_trait]
impl Server for Bucket {
    async fn look(&self, key: &Key) -> Result<ObjectMeta> {
        self.find(key, async |key| match self.client.look(&key).await {
            // An answer to HEAD has no body, so only one to GET tells a missing object from a missing bucket.
            Err(Error::NotFound { .. }) => Ok(self.client.fetch(&key, GetOptions::default()).await?.meta),
            outcome => outcome,
        })
        .await
    }

    async fn fetch(&self, key: &Key, options: GetOptions) -> Result<GetResult> {
        self.find(key, async |key| self.client.fetch(&key, options.clone()).await).await
    }

    async fn save(&self, key: &Key, object: Bytes) -> Result<()> {
        self.client.save(&within(&self.prefix, key), object).await
    }

    async fn remove(&self, key: &Key) -> Result<()> {
        // This one goes first, so that a failure in between never uncovers it.
        if let Some(escaped) = &self.escaped_prefix {
            match self.client.remove(&within(escaped, key)).await {
                Err(error) if is_missing(&error) => {}
                outcome => _ = unless_forbidden(outcome)?,
            }
        }
        self.client.remove(&within(&self.prefix, key)).await
    }

    /// Each page has its own time limit, since a bucket with many deleted versions gives long runs of empty ones.
    async fn keys_under(&self, folder: &Key) -> Result<Vec<String>, StoreError> {
        let mut keys = BTreeSet::new();
        for prefix in [&self.prefix].into_iter().chain(&self.escaped_prefix) {
            let start = Some(within(prefix, folder)).filter(|it| !it.as_ref().is_empty()).map(|it| format!("{it}/"));
            let mut page_token = None;
            loop {
                let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
                let listing = self.client.list_paginated(start.as_deref(), options).map_ok(Some);
                let page = listing.or_else(async |error| match *prefix == self.prefix {
                    true => Err(error),
                    false => unless_forbidden(Err(error)),
                });
                let Some(page) = in_time(page).await? else { break };
                let found = page.result.objects.iter().filter_map(|object| object.location.prefix_match(prefix));
                keys.extend(found.map(|parts| String::from(Key::from_iter(parts))));
                page_token = page.page_token.filter(|token| !token.is_empty());
                if page_token.is_none() {
                    break;
                }
            }
        }
        Ok(keys.into_iter().collect())
    }

    /// Replication keeps an object's time and tag, but goes to another bucket.
    fn name(&self) -> &str {
        &self.name
    }
}
