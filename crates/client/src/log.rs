//! The update log, record by record. A long download outlasts gateways, so it carries on wherever it was broken off.

use bytes::Bytes;
use reqwest::Method;
use tidewater_model::format::FormatError;
use tidewater_model::{Edge, Position, Record};

use crate::gateways::ANSWER_LIMIT;
use crate::{Client, Download, Error};

/// The log on its way, from its beginning up to a cutoff.
pub struct Log {
    client: Client,
    cutoff: Position,
    /// The last position that was handed out.
    position: Position,
    download: Download,
}

/// One position of the log.
pub struct LogEntry {
    /// What it says.
    pub record: Record,
    /// The record as it was logged.
    pub bytes: Bytes,
    /// The object that it names, if it is a bulk chunk.
    pub object: Option<Bytes>,
}

impl Client {
    /// Starts to download the log from its beginning up to `cutoff`.
    pub async fn log(&self, cutoff: Position) -> Result<Log, Error> {
        Ok(Log { client: self.clone(), cutoff, position: 0, download: self.download_log(0, cutoff).await? })
    }

    async fn download_log(&self, after: Position, cutoff: Position) -> Result<Download, Error> {
        self.persist(ANSWER_LIMIT, |gateway| async move {
            let request = gateway.request(Method::GET, "/v1/log").query(&[("after", after), ("cutoff", cutoff)]);
            Ok(Download::new(gateway.url(), gateway.send(request).await?))
        })
        .await
    }
}

impl Log {
    /// The next record, with the inserts that it names if it is a bulk chunk, or `None` after the cutoff.
    pub async fn next_record(&mut self) -> Result<Option<(Record, Vec<Edge>)>, Error> {
        let Some(LogEntry { record, object, .. }) = self.next_entry().await? else { return Ok(None) };
        let edges = match (&record, object) {
            (Record::Bulk(chunk), Some(object)) => chunk.unpack(&object).map_err(malformed)?,
            _ => Vec::new(),
        };
        Ok(Some((record, edges)))
    }

    /// The next position, or `None` after the cutoff. It fails if the download breaks off twice at the same one.
    pub async fn next_entry(&mut self) -> Result<Option<LogEntry>, Error> {
        if self.position == self.cutoff {
            return Ok(None);
        }
        let entry = match self.receive().await {
            Err(error) if error.is_temporary() => {
                self.download = self.client.download_log(self.position, self.cutoff).await?;
                self.receive().await?
            }
            entry => entry?,
        };
        self.position += 1;
        Ok(Some(entry))
    }

    async fn receive(&mut self) -> Result<LogEntry, Error> {
        let bytes = self.download.next_frame().await?;
        let record = Record::decode(&bytes).map_err(malformed)?;
        let object = if let Record::Bulk(_) = record { Some(self.download.next_frame().await?) } else { None };
        Ok(LogEntry { record, bytes, object })
    }
}

fn malformed(error: FormatError) -> Error {
    Error::Unexpected(error.to_string())
}
