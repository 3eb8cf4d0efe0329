//! From a Kafka record to its calls. The rules are those of files, in `tidewater_records`.

use rdkafka::Message;
use rdkafka::message::OwnedMessage;
pub(crate) use tidewater_records::{Contents, Flaw};
use tidewater_records::{Decoder, Timestamp};

use crate::figures::unix_time;

/// By how many seconds a producer's clock may be ahead.
const CLOCK_LEAD_MAX: u64 = 60;

/// Which fields of a record make a call.
#[derive(Clone, Debug)]
pub struct Mapping {
    /// How a row is read.
    pub decoder: Decoder,
    /// Whether Kafka's timestamp dates a record that lacks `time`, even if another field looks like its time.
    pub trusts_timestamps: bool,
}

impl Mapping {
    pub(crate) fn read(&self, record: &OwnedMessage) -> Contents {
        self.read_as_of(record, record.timestamp().to_millis())
    }

    /// For a letter, whose record had a timestamp of its own.
    pub(crate) fn read_as_of(&self, record: &OwnedMessage, milliseconds: Option<i64>) -> Contents {
        let timestamp = Timestamp { milliseconds, is_trusted: self.trusts_timestamps };
        let mut contents = self.decoder.contents(record.payload().unwrap_or_default(), timestamp);
        // No record could follow one that is stamped far ahead, so a doubt about it would never end.
        if contents.sent.cast_unsigned() / 1000 > unix_time() + CLOCK_LEAD_MAX {
            contents.sent = 0;
        }
        contents
    }
}
