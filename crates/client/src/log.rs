//! The update log, record by record. A long download outlasts gateways, so it carries on wherever it was broken off.

use reqwest::Method;
use tidewater_api::LogEnd;
use tidewater_model::export::{Decoder, LogEntry};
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
    decoder: Decoder,
}

impl Client {
    /// Starts to download the log from its beginning up to `cutoff`.
    pub async fn log(&self, cutoff: Position) -> Result<Log, Error> {
        let download = self.download_log(0, cutoff).await?;
        Ok(Log { client: self.clone(), cutoff, position: 0, download, decoder: Decoder::default() })
    }

    /// Where the log ends, whether or not supersteps have got that far.
    pub async fn log_end(&self) -> Result<LogEnd, Error> {
        self.persist(ANSWER_LIMIT, |at| async move { at.fetch(at.request(Method::GET, "/v1/log/end")).await }).await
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
        let Some(entry) = self.next_entry().await? else { return Ok(None) };
        let edges = entry.edges().map_err(malformed)?;
        Ok(Some((entry.record, edges)))
    }

    /// The next position, or `None` after the cutoff. It fails if the download breaks off twice at the same one.
    pub async fn next_entry(&mut self) -> Result<Option<LogEntry>, Error> {
        if self.position == self.cutoff {
            return Ok(None);
        }
        let entry = match self.receive().await {
            Err(error) if error.is_temporary() => {
                self.download = self.client.download_log(self.position, self.cutoff).await?;
                self.decoder = Decoder::default();
                self.receive().await?
            }
            entry => entry?,
        };
        self.position += 1;
        Ok(Some(entry))
    }

    async fn receive(&mut self) -> Result<LogEntry, Error> {
        loop {
            if let Some(entry) = self.decoder.entry().map_err(malformed)? {
                return Ok(entry);
            }
            let bytes = self.download.next_bytes().await?;
            self.decoder.feed(&bytes.ok_or_else(|| Error::Unexpected("the log ends before its cutoff".into()))?);
        }
    }
}

fn malformed(error: FormatError) -> Error {
    Error::Unexpected(error.to_string())
}
