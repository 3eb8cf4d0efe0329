//! A call's duration, kind, answer, handset and cell, which mean what they do in a file.

use tidewater_model::Fields;
use tidewater_records::FieldMapping;

use super::{Fault, quoted};

const NAMES: [&str; 5] = FieldMapping::OPTIONS;

/// Those five as text. One that was left out is empty.
#[derive(Clone, Copy, Default)]
pub(super) struct CallFields<'a>(pub [&'a [u8]; NAMES.len()]);

impl CallFields<'_> {
    /// The name of the first that is given.
    #[inline]
    pub(super) fn first_given(self) -> Option<&'static str> {
        (0..NAMES.len()).find(|&index| !FieldMapping::is_absent(index, self.0[index])).map(|index| NAMES[index])
    }

    pub(super) fn read(self) -> Result<Option<Fields>, Fault> {
        FieldMapping::read_sent(self.0).map_err(|(index, expected)| Fault::CallField {
            field: NAMES[index],
            found: quoted(self.0[index]),
            expected,
        })
    }
}
