//! From a Kafka record to a call. The rules are those of files, in `tidewater_records`.

use tidewater_model::{Edge, Fields};
use tidewater_records::Decoder;
pub(crate) use tidewater_records::Flaw;

/// An insert, and its fields if it has any.
pub(crate) type Call = (Edge, Option<Fields>);

/// Which fields of a record make a call.
#[derive(Clone, Debug)]
pub struct Mapping(pub Decoder);

impl Mapping {
    /// Kafka's own timestamp stands in for a `time` that the record lacks.
    pub(crate) fn call(&self, payload: &[u8], timestamp_ms: Option<i64>) -> Result<Call, Flaw> {
        self.0.call_with_fields(
            payload,
            timestamp_ms.and_then(|milliseconds| milliseconds.div_euclid(1000).try_into().ok()),
        )
    }
}
