//! The rules for a call's duration, kind, answer, handset and cell.

use tidewater_model::{CallKind, Fields, GivenFields};
use tidewater_records::{links, strict};

use super::{Fault, quoted};

const NAMES: [&str; 5] = ["duration", "kind", "answered", "imei", "cell"];

/// Those five as text. One that was left out is empty.
#[derive(Clone, Copy, Default)]
pub(super) struct CallFields<'a>(pub [&'a [u8]; NAMES.len()]);

impl CallFields<'_> {
    /// The name of the first that is given.
    #[inline]
    pub(super) fn first_given(self) -> Option<&'static str> {
        self.0.iter().position(|text| !text.is_empty()).map(|index| NAMES[index])
    }

    pub(super) fn read(self) -> Result<Option<Fields>, Fault> {
        let given = GivenFields {
            duration: self.field(0, strict::duration, "a whole number of seconds")?,
            kind: self.field(1, CallKind::named, "voice or sms")?,
            answered: self.field(2, strict::boolean, "true, false, 1 or 0")?,
            imei: self.field(3, links::handset, links::HANDSET)?,
            cell: Some(self.0[4]).filter(|text| !text.is_empty()).map(links::key),
        };
        Ok(given.resolve())
    }

    fn field<T>(self, index: usize, read: fn(&[u8]) -> Option<T>, expected: &'static str) -> Result<Option<T>, Fault> {
        let text = self.0[index];
        let fault = || Fault::CallField { field: NAMES[index], found: quoted(text), expected };
        if text.is_empty() { Ok(None) } else { read(text).map(Some).ok_or_else(fault) }
    }
}
