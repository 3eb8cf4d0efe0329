//! From a subscriber's number, however it is written, to one vertex: the digits of its E.164 form.

use std::str::FromStr;

use rlibphonenumber::{NumberLengthType, PHONE_NUMBER_UTIL, PhoneNumber, PhoneNumberFormat, Region};
use tidewater_model::VertexId;

use crate::strict::whole_number;

/// How to read a number that does not begin with a plus. One that does is always a phone number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Numbering {
    /// Digits are an id as they stand. A leading zero is refused, since it marks a national number, which would
    /// otherwise become a second vertex for the same subscriber.
    #[default]
    Ids,
    /// The same, where leading zeros are only padding.
    PaddedIds,
    /// It is a phone number, as it would be dialled in this region.
    National(Region),
}

/// A name that is no [`Numbering`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("a region is a country's two-letter code, such as GB, or `none`")]
pub struct UnknownRegion;

impl FromStr for Numbering {
    type Err = UnknownRegion;

    fn from_str(name: &str) -> Result<Self, UnknownRegion> {
        if name == "none" {
            return Ok(Self::PaddedIds);
        }
        let region = Region::from_code(&name.to_ascii_uppercase()).map_err(|_| UnknownRegion)?;
        PHONE_NUMBER_UTIL.get_country_code_for_region(region).map(|_| Self::National(region)).ok_or(UnknownRegion)
    }
}

impl Numbering {
    /// The name that it is parsed from. The default has none.
    pub fn name(self) -> Option<String> {
        match self {
            Self::Ids => None,
            Self::PaddedIds => Some("none".into()),
            Self::National(region) => Some(region.as_region_str().to_string()),
        }
    }

    /// The vertex, or else what the text should have been.
    #[inline]
    pub fn parse(self, text: &[u8]) -> Result<VertexId, &'static str> {
        match (self, whole_number(text)) {
            (Self::Ids, Some(_)) if text.len() > 1 && text[0] == b'0' => Err(
                "an id, since it begins with 0 (give --region for national numbers, or `--region none` for padded ids)",
            ),
            (Self::Ids | Self::PaddedIds, Some(id)) => Ok(id),
            (Self::Ids | Self::PaddedIds, None) => phone_number(text, None).ok_or(
                "a whole number from 0 to 2^64-1, or a phone number with its + (give --region for national ones)",
            ),
            (Self::National(region), _) => {
                // pandas writes whole numbers so if one is missing. No phone number is long enough to have been rounded.
                let digits = text.strip_suffix(b".0").filter(|digits| whole_number(digits).is_some());
                phone_number(digits.unwrap_or(text), Some(region)).ok_or("a whole phone number")
            }
        }
    }
}

fn phone_number(text: &[u8], region: Option<Region>) -> Option<VertexId> {
    let text = str::from_utf8(text).ok()?;
    let text = text.strip_prefix("tel:").unwrap_or(text);
    // The library finds a number in almost anything, such as the 4.47701E+11 of a spreadsheet.
    let is_punctuated = text.chars().all(|c| c.is_ascii_digit() || c.is_whitespace() || "+-()./".contains(c));
    if !is_punctuated || text.matches('.').count() == 1 {
        return None;
    }
    let dialled = PhoneNumber::parse(text, region).ok();
    // Switches often write a foreign number with its country's code and no plus.
    let may_be_foreign = region.is_some() && !text.starts_with('0') && whole_number(text.as_bytes()).is_some();
    let foreign = if may_be_foreign && !dialled.as_ref().is_some_and(PhoneNumber::is_valid) {
        PhoneNumber::parse(format!("+{text}"), None).ok().filter(PhoneNumber::is_valid)
    } else {
        None
    };
    // Only the length is checked, since ranges are assigned faster than any library learns of them.
    let number = foreign.or(dialled).filter(|it| it.is_possible_with_reason() == Ok(NumberLengthType::IsPossible))?;
    whole_number(number.format_as(PhoneNumberFormat::E164).strip_prefix('+')?.as_bytes())
}
