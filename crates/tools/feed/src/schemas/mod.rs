//! Records behind a schema registry. Each is written out as JSON, and then read like any other.
//!
//! Such a record begins with a zero and four bytes of its schema's id. The schema of an id never changes.

mod avro;
mod json;
mod protobuf;
mod registry;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use self::avro::Avro;
use self::protobuf::Protobuf;
pub use self::registry::Registry;
use crate::mapping::Flaw;

/// What a registry has said of an id.
enum Schema {
    Avro(Box<Avro>),
    Protobuf(Protobuf),
    Json,
    Unusable,
    Unknown,
}

/// The schemas that some records name.
#[derive(Default)]
pub(crate) struct Schemas(BTreeMap<u32, Arc<Schema>>);

impl Schemas {
    /// Whether a record names a schema that the registry lacks, if only for now.
    pub fn lack_that_of(&self, record: &[u8]) -> bool {
        schema_id(record).and_then(|id| self.0.get(&id)).is_some_and(|schema| matches!(**schema, Schema::Unknown))
    }

    /// A record as text. One that names none of these schemas stays as it is.
    pub fn text<'a>(&self, record: &'a [u8]) -> Result<Cow<'a, [u8]>, Flaw> {
        let Some((schema, body)) = unframe(record).and_then(|(id, body)| Some((self.0.get(&id)?, body))) else {
            return Ok(record.into());
        };
        let text = match &**schema {
            Schema::Avro(schema) => schema.json(body).map(Cow::from).ok_or("Avro of the schema that it names"),
            Schema::Protobuf(schema) => schema.json(body).map(Cow::from).ok_or("Protobuf of the schema that it names"),
            Schema::Json => Ok(body.into()),
            Schema::Unusable => Err("of a schema that can be read, as the feed's log explains"),
            Schema::Unknown => Err("of a schema that the registry has"),
        };
        text.map_err(Flaw::Unreadable)
    }
}

/// The id of the schema that a record names, if it names one.
pub(crate) fn schema_id(record: &[u8]) -> Option<u32> {
    unframe(record).map(|(id, _)| id)
}

fn unframe(record: &[u8]) -> Option<(u32, &[u8])> {
    let (id, body) = record.strip_prefix(&[0])?.split_first_chunk()?;
    Some((u32::from_be_bytes(*id), body))
}
