//! Parquet has no type for a length of time. pandas, Polars and Arrow write one as a plain count, and note its unit only
//! in a schema of their own, among the file's metadata.

use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::errors::ParquetError;
use parquet::file::metadata::FileMetaData;
use polars_arrow_format::ipc::planus::ReadAsRoot;
use polars_arrow_format::ipc::{MessageHeaderRef, MessageRef, TimeUnit, TypeRef};

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// If the column with this index holds durations, how many of their last digits are the fraction of a second.
pub(crate) fn duration_scale(metadata: &FileMetaData, column: usize) -> Result<Option<u32>, ParquetError> {
    let entry = metadata.key_value_metadata().into_iter().flatten().find(|entry| entry.key == "ARROW:schema");
    let Some(schema) = entry.and_then(|entry| entry.value.as_deref()) else { return Ok(None) };
    scale_at(schema, metadata.schema_descr().column(column).path().parts()).map_err(ParquetError::External)
}

fn scale_at(schema: &str, path: &[String]) -> Result<Option<u32>, Failure> {
    let bytes = BASE64_STANDARD.decode(schema)?;
    // A message follows its length, and since Arrow 0.15 a marker before that.
    let message = bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..).unwrap_or_default();
    let Some(MessageHeaderRef::Schema(schema)) = MessageRef::read_as_root(message)?.header()? else {
        return Err("its ARROW:schema is no schema".into());
    };
    let (mut fields, mut kind) = (schema.fields()?, None);
    for name in path {
        let is_named = |field: &polars_arrow_format::ipc::FieldRef<'_>| field.name().is_ok_and(|it| it == Some(name));
        let Some(field) = fields.into_iter().flatten().flatten().find(is_named) else { return Ok(None) };
        (fields, kind) = (field.children()?, field.type_()?);
    }
    let Some(TypeRef::Duration(duration)) = kind else { return Ok(None) };
    Ok(Some(match duration.unit()? {
        TimeUnit::Second => 0,
        TimeUnit::Millisecond => 3,
        TimeUnit::Microsecond => 6,
        TimeUnit::Nanosecond => 9,
    }))
}
