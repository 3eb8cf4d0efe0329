//! The declarations of the imports whose rows come through this gateway.
//!
//! An importer spreads its writes over all gateways, and only one of them has logged its declaration. So each write
//! names that record by its position, and the others read it from the log once.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::StatusCode;
use tidewater_host::Log;
use tidewater_model::{Import, Position, Record, SourceChange};
use tokio::sync::Mutex;

use crate::cluster::entries::next_entry;
use crate::refusal::Refusal;

/// An older one is read from the log again if it is still in use.
const KEPT_MAX: usize = 64;

#[derive(Default)]
pub struct Declarations(Mutex<BTreeMap<Position, Arc<Import>>>);

impl Declarations {
    /// The import that was declared at `position`, unless the log cannot say. Its rows are then taken as anyone's are.
    pub async fn get(&self, position: Position, log: &dyn Log) -> Result<Option<Arc<Import>>, Refusal> {
        // Held while the log is read, so that a writer who makes up positions has only one reader at a time.
        let mut known = self.0.lock().await;
        if let Some(import) = known.get(&position) {
            return Ok(Some(Arc::clone(import)));
        }
        let unknown = || Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, "`import` is not what /v1/imports/begin gave");
        if position == 0 {
            return Err(unknown());
        }
        if position > log.end_hint().await? {
            return Ok(None);
        }
        // A long import may outlast the part of the log that is kept.
        let Ok(entry) = next_entry(&mut *log.read_after(position - 1)).await else { return Ok(None) };
        let Ok(Record::Source(SourceChange::BeginImport(import))) = Record::decode(&entry.payload) else {
            return Err(unknown());
        };
        if known.len() == KEPT_MAX {
            known.pop_first();
        }
        Ok(Some(Arc::clone(known.entry(position).or_insert(Arc::new(import)))))
    }
}
