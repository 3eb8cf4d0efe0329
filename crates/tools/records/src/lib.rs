//! The one reader of call records, for `import`, the feed, `run` and `train`.
//!
//! A [`Mapping`] says which fields make a call and how they are written. A [`Decoder`] applies it to one line of CSV or
//! JSON, and a [`CallFile`] to a whole file, which may also be compressed or Parquet. Each row yields a call or a
//! [`Flaw`], so a row is never left out unless the caller chooses that.
//!
//! ```
//! use tidewater_records::{Decoder, Encoding, Mapping};
//!
//! let mapping = Mapping { src: "caller".into(), numbering: "GB".parse()?, ..Mapping::default() };
//! let decoder = Decoder::new(mapping, Encoding::csv(["cell", "caller", "dst", "time"]))?;
//! let call = decoder.call(b"7,07700 900123,+44 7700 900456,2024-05-01T12:00:00Z", None)?;
//! assert_eq!((call.src, call.dst, call.time), (447_700_900_123, 447_700_900_456, 1_714_564_800));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod absent;
mod arrow_schema;
mod call_fields;
mod changes;
mod condition;
mod convention;
mod csv;
mod decimal;
mod decoder;
mod duration;
mod edition;
mod error;
mod file;
mod first_times;
mod json;
mod lines;
pub mod links;
mod list;
mod mapping;
mod marked;
mod members;
mod notation;
mod number_cache;
mod numbering;
mod parquet;
mod partition;
mod preamble;
mod read_ahead;
mod record_id;
mod search_source;
pub mod strict;
mod survey;
#[cfg(test)]
mod tests;
mod text;
mod time;
mod topic_survey;
mod zone;

pub use call_fields::FieldMapping;
pub use condition::Condition;
pub use convention::Convention;
pub use decoder::{Contents, Decoder, Encoding, RECORD_ROWS_MAX, Rows, Selector, Timestamp, TopicCall};
pub use duration::DurationUnit;
pub use edition::Edition;
pub use error::{Error, Flaw};
pub use file::{CallFile, Layout, Place, Row, is_blank_file};
pub use lines::Charset;
pub use list::{List, Listed, read_numbers};
pub use mapping::{Mapping, Weight};
pub use marked::{TYPE_MEMBER, marked, undecoded};
pub use numbering::{NumberFlaw, Numbering, Preference, Reading, UnknownRegion};
pub use partition::Partition;
pub use search_source::{UnreadableSource, with_source_as_id, with_source_marked_as_id};
pub use time::{Epoch, PLAUSIBLE_TIME_MIN, TimeFormat, TimePattern, TimeUnit};
pub use topic_survey::{TopicSurvey, Verdict};
pub use zone::Zone;
