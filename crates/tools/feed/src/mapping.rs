//! From a Kafka record to its calls. The rules are those of files, in `tidewater_records`.

use rdkafka::Message;
use rdkafka::message::OwnedMessage;
pub(crate) use tidewater_records::{Contents, Flaw};
use tidewater_records::{Decoder, Timestamp};

use crate::Error;
use crate::figures::unix_time;
use crate::schemas::{Registry, Schemas, schema_id};

/// By how many seconds a producer's clock may be ahead.
const CLOCK_LEAD_MAX: u64 = 60;
pub(crate) const LEFT_OUT: Flaw = Flaw::Unreadable("one that --where and --each keep");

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
    /// `topic` is the one that it was first sent to.
    pub(crate) async fn read(&self, topic: &str, record: &OwnedMessage) -> Result<Contents, Error> {
        Ok(self.read_by(&self.schemas_of(topic, [record].into_iter()).await?, record, record.timestamp().to_millis()))
    }

    /// For a letter, whose record had a timestamp of its own. What the condition leaves out and may be a call makes a flaw,
    /// so that its id stays open.
    pub(crate) async fn read_letter(
        &self,
        topic: &str,
        letter: &OwnedMessage,
        milliseconds: Option<i64>,
    ) -> Result<Contents, Error> {
        let schemas = self.schemas_of(topic, [letter].into_iter()).await?;
        let mut contents = self.read_by(&schemas, letter, milliseconds);
        let text = || schemas.text(letter.payload().unwrap_or_default());
        if contents.left_out > 0 && text().is_ok_and(|text| self.decoder.leaves_out_a_party(&text)) {
            contents.flaw.get_or_insert(LEFT_OUT);
        }
        Ok(contents)
    }

    /// What is needed to read these records without waiting.
    pub(crate) async fn schemas_of(
        &self,
        topic: &str,
        records: impl Iterator<Item = &OwnedMessage>,
    ) -> Result<Schemas, Error> {
        match &self.registry {
            Some(registry) => registry.schemas_of(topic, records.filter_map(Message::payload)).await,
            None => Ok(Schemas::default()),
        }
    }

    pub(crate) fn read_by(&self, schemas: &Schemas, record: &OwnedMessage, milliseconds: Option<i64>) -> Contents {
        self.read_with(schemas, record, milliseconds, |text, timestamp| self.decoder.contents(text, timestamp))
    }

    /// Reads the rows with these numbers, whatever the condition says.
    pub(crate) fn read_among(
        &self,
        schemas: &Schemas,
        record: &OwnedMessage,
        milliseconds: Option<i64>,
        is_wanted: impl Fn(u32) -> bool,
    ) -> Contents {
        self.read_with(schemas, record, milliseconds, |text, timestamp| {
            self.decoder.contents_among(text, timestamp, is_wanted)
        })
    }

    fn read_with(
        &self,
        schemas: &Schemas,
        record: &OwnedMessage,
        milliseconds: Option<i64>,
        read: impl FnOnce(&[u8], Timestamp) -> Contents,
    ) -> Contents {
        let timestamp = Timestamp { milliseconds, is_trusted: self.trusts_timestamps };
        let payload = record.payload().unwrap_or_default();
        let mut contents = schemas.text(payload).map_or_else(Contents::from, |text| read(&text, timestamp));
        contents.schema = schema_id(payload);
        // No record could follow one that is stamped far ahead, so a doubt about it would never end.
        if contents.sent.cast_unsigned() / 1000 > unix_time() + CLOCK_LEAD_MAX {
            contents.sent = 0;
        }
        contents
    }
}
