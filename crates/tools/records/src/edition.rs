//! The rules by which files that a cluster already has may have been read.
//!
//! A cluster knows a file by a hash of its good rows' ends, weights, times and ids. A change in which rows are good, or in
//! those values, would make an imported file a new one. So each such change leaves the old rule here, or behind a test of
//! the [`Edition`].

use tidewater_model::{CallKind, Edge};

use crate::call_fields::field;
use crate::decimal::{exact_whole_number, is_rounded};
use crate::mapping::{FIELDS, Value};
use crate::numbering::has_old_mexican_prefix;
use crate::{FieldMapping, links, strict};

/// Which rules a file is read by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Edition {
    /// The only ones whose calls may be used.
    #[default]
    Present,
    /// Only for knowing a file again. An IP address or an undecoded one may be a subscriber, a day among Unix times is a
    /// second of 1970, a folder's name gives no weight, a date's lost zero is not restored, and neither a zone's abbreviation nor a duration like `00:05:36`
    /// is read.
    Previous,
    /// The same, and its calls have no fields. Members of JSON must be spelt exactly and may be
    /// objects, no row may end with a spare separator, and fewer files have a convention.
    Earlier,
}

impl Edition {
    /// All but the present one, the latest first.
    pub const FORMER: [Self; 2] = [Self::Previous, Self::Earlier];
}

/// Which field made a row bad under the earlier rules, given that its call can be read.
pub(crate) fn field_refused_earlier(fields: &FieldMapping, values: [Value<'_>; FIELDS], edge: Edge) -> Option<usize> {
    let was_refused = |value, id: u64| {
        let digits = match value {
            Value::Text(text) => {
                String::from_iter(text.iter().filter(|it| it.is_ascii_digit()).map(|&it| char::from(it)))
            }
            Value::Integer(number) => number.to_string(),
            Value::Missing | Value::Timestamp { .. } => String::new(),
        };
        has_old_mexican_prefix(&digits, id)
    };
    if let Some(end) = values.into_iter().zip([edge.src, edge.dst]).position(|(value, id)| was_refused(value, id)) {
        return Some(end);
    }
    let first = FIELDS - FieldMapping::COUNT;
    let was_read = |index, text: &[u8]| match index {
        0 => strict::duration(text).or_else(|| exact_whole_number(str::from_utf8(text).ok()?)).is_some(),
        1 => !fields.sms_values.is_empty() || CallKind::named(text).is_some(),
        2 => strict::boolean(text).is_some(),
        3 => !links::is_doubtful_imei(text),
        _ => !(text.contains(&b'+') && is_rounded(&String::from_utf8_lossy(text))),
    };
    (0..FieldMapping::COUNT).find_map(|index| {
        match field(values[first + index], |_| false, |text| was_read(index, text).then_some(())) {
            None => Some(first + index),
            Some(given) => given.filter(|()| edge.weight != 1).map(|()| first + index),
        }
    })
}
