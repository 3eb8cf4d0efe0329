//! The update log, record by record. A long download outlasts gateways, so it carries on wherever it was broken off.

use tidewater_model::export::{Decoder, LogEntry};
use tidewater_model::format::FormatError;
use tidewater_model::{Edge, Position, Record};

use crate::session::Session;
use crate::{Download, Error};

/// The log on its way, from some position up to a cutoff.
pub struct Log {
    session: Session,
    cutoff: Position,
    /// The last position that was handed out.
    position: Position,
    download: Download,
    decoder: Decoder,
}

impl Log {
    pub(crate) async fn open(session: Session, after: Position, cutoff: Position) -> Result<Self, Error> {
        let download = session.download_log(after, cutoff).await?;
        Ok(Self { session, cutoff, position: after, download, decoder: Decoder::default() })
    }

    /// The next record, with the inserts that it names if it is a bulk chunk, or `None` after the cutoff.
    pub async fn next_record(&mut self) -> Result<Option<(Record, Vec<Edge>)>, Error> {
        let Some(entry) = self.next_entry().await? else { return Ok(None) };
        let edges = entry.inserts().map_err(malformed)?.edges;
        Ok(Some((entry.record, edges)))
    }

    /// The next position, or `None` after the cutoff. It fails if the download breaks off twice at the same one.
    pub async fn next_entry(&mut self) -> Result<Option<LogEntry>, Error> {
        if self.position == self.cutoff {
            return Ok(None);
        }
        let entry = match self.receive().await {
            Err(error) if error.is_temporary() => {
                self.download = self.session.download_log(self.position, self.cutoff).await?;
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
