//! Listing imported files, and undoing them.

use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use tidewater_api::{ImportList, UndoOptions, Undone};

use super::Client;
use crate::Error;

/// A gateway reads the list, looks into the store and logs two records.
const UNDO_LIMIT: Duration = Duration::from_secs(50);

impl Client {
    /// Every file that has been imported, and whether it can be undone.
    pub async fn imports(&self) -> Result<ImportList, Error> {
        self.session
            .persist(UNDO_LIMIT, |at| async move { at.fetch(at.request(Method::GET, "/v1/imports")).await })
            .await
    }

    /// Undoes the file of this name or source. The undo is durable, and results lack the file from the answer's position on.
    pub async fn undo_import(&self, name: &str, mut options: UndoOptions) -> Result<Undone, Error> {
        let path = format!("/v1/imports/{}/undo", utf8_percent_encode(name, NON_ALPHANUMERIC));
        if options.as_of.is_none() && !options.dry_run {
            let trial = UndoOptions { dry_run: true, ..options.clone() };
            options.as_of = Some(self.session.post_json::<Undone>(&path, &trial, UNDO_LIMIT).await?.position);
        }
        self.session.post_json(&path, &options, UNDO_LIMIT).await
    }
}
