//! From a Kafka record to its calls. The rules are those of files, in `tidewater_records`.

use rdkafka::Message;
use rdkafka::message::OwnedMessage;
pub(crate) use tidewater_records::{Contents, Flaw};
use tidewater_records::{Decoder, Timestamp};

use crate::Error;
use crate::figures::unix_time;
use crate::schemas::{Registry, Schemas};

/// By how many seconds a producer's clock may be ahead.
const CLOCK_LEAD_MAX: u64 = 60;

/// Which fields of a record make a call.
pub struct Mapping {
    /// How a row is read.
    pub decoder: Decoder,
    /// Whether Kafka's timestamp dates a record that lacks `time`, even if another field looks like its time.
    pub trusts_timestamps: bool,
    /// Where the schemas of Avro and Protobuf records are.
    pub registry: Option<Registry>,
}

impl Mapping {
    pub(crate) async fn read(&self, record: &OwnedMessage) -> Result<Contents, Error> {
        self.read_as_of(record, record.timestamp().to_millis()).await
    }

    /// For a letter, whose record had a timestamp of its own.
    pub(crate) async fn read_as_of(&self, record: &OwnedMessage, milliseconds: Option<i64>) -> Result<Contents, Error> {
        Ok(self.read_by(&self.schemas_of([record].into_iter()).await?, record, milliseconds))
    }

    /// What is needed to read these records without waiting.
    pub(crate) async fn schemas_of(&self, records: impl Iterator<Item = &OwnedMessage>) -> Result<Schemas, Error> {
        match &self.registry {
            Some(registry) => registry.schemas_of(records.filter_map(Message::payload)).await,
            None => Ok(Schemas::default()),
        }
    }

    pub(crate) fn read_by(&self, schemas: &Schemas, record: &OwnedMessage, milliseconds: Option<i64>) -> Contents {
        let timestamp = Timestamp { milliseconds, is_trusted: self.trusts_timestamps };
        let text = schemas.text(record.payload().unwrap_or_default());
        let mut contents = text.map_or_else(Contents::from, |text| self.decoder.contents(&text, timestamp));
        // No record could follow one that is stamped far ahead, so a doubt about it would never end.
        if contents.sent.cast_unsigned() / 1000 > unix_time() + CLOCK_LEAD_MAX {
            contents.sent = 0;
        }
        contents
    }
}
