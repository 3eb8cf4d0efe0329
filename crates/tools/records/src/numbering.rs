//! From a subscriber's number, however it is written, to one vertex: the digits of its E.164 form.
//!
//! Digits with neither a plus nor a leading zero have two readings in a region: a national number, and an international
//! one without its plus, which is how switches write numbers and how Tidewater prints ids. [`choose`] decides between them.

use std::str::FromStr;

use rlibphonenumber::{NumberLengthType, PHONE_NUMBER_UTIL, PhoneNumber, PhoneNumberFormat, PhoneNumberType, Region};
use tidewater_model::VertexId;

use crate::Edition;
use crate::convention::Clue;
use crate::notation::{Unwrapped, look_alike, unwrap};
use crate::strict::{plain_id, whole_number};

/// ANONYMOUS, RESTRICTED, UNAVAILABLE, UNKNOWN, BLOCKED, PRIVATE and WITHHELD, as carriers spell them on a keypad.
const KEYPAD_WORDS: [&str; 7] = ["266696687", "7378742833", "86282452253", "8656696", "2562533", "7748283", "94844353"];
/// Short codes have at most six digits.
const SHORT_CODE_DIGITS_MAX: usize = 6;
/// Mexico's code, and how many numbers of ten digits can follow it.
const MEXICO: i32 = 52;
const MEXICAN_NUMBERS: u64 = 10_000_000_000;

/// How to read a number that does not begin with a plus. One that does is always a phone number, and `id:7` is always
/// the id 7.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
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

/// Which reading to take of digits that are as good a national number as an international one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Preference {
    National,
    International,
}

/// Why a text names no subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NumberFlaw {
    /// It begins with a zero, and there is no region.
    LeadingZero,
    /// It is neither an id nor an international number, and there is no region.
    NoRegion,
    /// It has two readings.
    Ambiguous,
    /// It is a national number, in a file that looks like one of Tidewater's exports.
    MayBeId,
    /// It stands in for a number that was withheld.
    Filler,
    /// Many people dial it, and nobody has it.
    ShortCode,
    /// A spreadsheet has dropped its last digits.
    Rounded,
    /// It is an IP address, a MAC address or a date, whose digits would pass for a number.
    LookAlike,
    /// It begins with the octet that gives its type in signalling.
    Undecoded,
    /// It is fifteen bare digits, which no subscriber has in the country that they would be of.
    Imsi,
    /// It is no phone number.
    Other,
}

impl NumberFlaw {
    /// The same as [`Self::expected`], for those who have no command line and so no options to give.
    pub fn cause(self) -> &'static str {
        let expected = self.expected();
        expected.split_once(" (give ").map_or(expected, |(cause, _)| cause)
    }

    /// What the text should have been, to follow "is not".
    pub fn expected(self) -> &'static str {
        match self {
            Self::LeadingZero => {
                "an id, since it begins with 0, and no region is set for national numbers (give --region, or `--region none` for padded ids)"
            }
            Self::NoRegion => {
                "a whole number from 0 to 2^64-1, or a phone number with its + (give --region for national ones)"
            }
            Self::Ambiguous => {
                "one number: it is ambiguous, and could be either a national number or one that begins with its \
                 country's code. Write it with a + and its country's code (give --if-ambiguous national or \
                 international to read all such numbers one way)"
            }
            Self::MayBeId => {
                "one number: it is a national one, but this file looks like an export, where it would be the id of a \
                 foreign one (give `--region none` if its numbers are ids, or else --if-ambiguous national)"
            }
            Self::Filler => "a subscriber, but a filler for a withheld number",
            Self::ShortCode => {
                "a whole phone number, but a short code or a part of one (give `--region none` if these are plain ids)"
            }
            Self::Rounded => {
                "a whole number any more: a spreadsheet has rounded it to scientific notation (export the column as text)"
            }
            Self::LookAlike => "a phone number, but an IP address, a MAC address or a date",
            Self::Undecoded => {
                "a phone number, but an undecoded address: the octet 91 or 81 for its type of number, and then BCD digits. \
                 Decode it first, or write it with a + if it is a number"
            }
            Self::Imsi => {
                "a phone number, since it is too long for its country, as an IMSI would be. Write it with a + if it is one"
            }
            Self::Other => "a whole phone number",
        }
    }
}

/// A number as it is read by those who can ask the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    /// What [`Numbering::parse`] makes of it.
    pub by_rule: Result<VertexId, NumberFlaw>,
    /// The id that its digits are as they stand, if that is something else. Tidewater prints ids so, and therefore this
    /// reading wins if the graph has such a subscriber.
    pub as_printed: Option<VertexId>,
}

impl Reading {
    /// Whether it is plain digits that the rule takes for a national number.
    pub fn is_national(self) -> bool {
        self.by_rule.is_ok() && self.as_printed.is_some()
    }

    /// Of digits that a program sent as an id: that id, if a file would take them for another subscriber or a filler.
    pub fn doubtful_id(self) -> Option<VertexId> {
        self.as_printed.filter(|_| matches!(self.by_rule, Ok(_) | Err(NumberFlaw::Filler)))
    }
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

impl FromStr for Preference {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "national" => Ok(Self::National),
            "international" => Ok(Self::International),
            _ => Err("it is national or international"),
        }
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

    /// The subscriber that a text names. Without a `preference`, one that has two readings is refused.
    #[inline]
    pub fn parse(self, text: &[u8], preference: Option<Preference>) -> Result<VertexId, NumberFlaw> {
        self.parse_id(text).unwrap_or_else(|| self.parse_by(Edition::Present, text, preference))
    }

    /// The same by any edition's rules, for a text that is no [id](Self::parse_id).
    pub(crate) fn parse_by(
        self,
        edition: Edition,
        text: &[u8],
        preference: Option<Preference>,
    ) -> Result<VertexId, NumberFlaw> {
        let parsed = self.parse_written(text, preference);
        if edition != Edition::Present {
            return parsed;
        }
        let Ok(Unwrapped { text: written, .. }) = unwrap(text) else { return parsed };
        // Danes and Norwegians write their numbers in pairs, which may have dots between them.
        let is_in_pairs = || written.split('.').all(|group| group.len() == 2);
        match parsed {
            _ if look_alike(&written) && !(is_in_pairs() && parsed.is_ok_and(is_valid)) => Err(NumberFlaw::LookAlike),
            _ if matches!(self, Self::National(_)) && is_undecoded(&written) => Err(NumberFlaw::Undecoded),
            Ok(id) if matches!(self, Self::National(_)) && is_short_and_undecoded(&written, id) => {
                Err(NumberFlaw::Undecoded)
            }
            Ok(id) if matches!(self, Self::National(_)) && is_imsi(&written, id) => Err(NumberFlaw::Imsi),
            parsed => parsed,
        }
    }

    /// `None` unless the text is digits that this numbering takes as they stand.
    #[inline]
    pub(crate) fn parse_id(self, text: &[u8]) -> Option<Result<VertexId, NumberFlaw>> {
        match self {
            Self::Ids if matches!(text, [b'0', _, ..]) => whole_number(text).map(|_| Err(NumberFlaw::LeadingZero)),
            Self::Ids | Self::PaddedIds => whole_number(text).map(Ok),
            Self::National(_) => None,
        }
    }

    /// What [`Self::parse`] gives, with the other reading that plain digits may have.
    #[inline]
    pub fn read(self, text: &[u8], preference: Option<Preference>) -> Reading {
        let by_rule = self.parse(text, preference);
        // Whoever says how to read digits that fit both readings means that, whichever subscribers the graph has.
        let is_settled = || preference.is_some() && self.parse(text, None) == Err(NumberFlaw::Ambiguous);
        Reading { by_rule, as_printed: plain_id(text).filter(|&id| by_rule != Ok(id) && !is_settled()) }
    }

    /// The same for a number that a program sent, where plain digits are an id unless they are doubtful.
    ///
    /// A parse takes a hundred times as long as reading an id, so the region's own code with a mobile's length after it
    /// is taken as it stands.
    #[inline]
    pub fn read_sent(self, text: &[u8]) -> Reading {
        match self {
            Self::National(region) if is_plainly_own(text, region) => Self::Ids.read(text, None),
            Self::National(region) => match self.read(text, None) {
                reading @ Reading { by_rule: Err(NumberFlaw::Ambiguous), as_printed: Some(id) } => {
                    let national = || self.parse(text, Some(Preference::National));
                    if is_only_a_national_mobile(id, region) {
                        Reading { by_rule: national(), ..reading }
                    } else {
                        reading
                    }
                }
                reading => reading,
            },
            _ => self.read(text, None),
        }
    }

    /// Whether the region's own people write some number with just these digits.
    pub(crate) fn is_usual_national(self, digits: &str) -> bool {
        let Self::National(region) = self else { return false };
        possible(digits, Some(region)).is_some_and(|number| is_usual_form(digits, &number, region))
    }

    /// What a number shows of how its writer writes bare digits, if it shows anything.
    pub(crate) fn clue(self, written: &[u8]) -> Option<Clue> {
        let Self::National(region) = self else { return None };
        let digits = unwrap(written).ok()?.text;
        let Some(as_printed) = plain_id(digits.as_bytes()) else { return Some(Clue::NotPrinted) };
        match phone_number(&digits, Some(region), None) {
            _ if digits.len() <= SHORT_CODE_DIGITS_MAX => None,
            Err(NumberFlaw::Ambiguous) => Some(Clue::Ambiguous),
            Err(_) => None,
            // A forged caller in a national file is often valid abroad by chance, and so shows nothing.
            Ok(id) if id == as_printed => (!self.is_usual_national(&digits)).then_some(Clue::OnlyInternational(id)),
            Ok(id) if has_old_mexican_prefix(&digits, id) => Some(Clue::NotPrinted),
            Ok(id) => Some(match possible(&format!("+{digits}"), None) {
                None => Clue::OnlyNational(id),
                Some(abroad) if id_of(&abroad, &abroad.get_national_significant_number()) == Some(as_printed) => {
                    Clue::LikelyNational(id)
                }
                Some(_) => Clue::Prefixed(id),
            }),
        }
    }

    fn parse_written(self, written: &[u8], preference: Option<Preference>) -> Result<VertexId, NumberFlaw> {
        if let Some(digits) = written.strip_prefix(b"id:") {
            return plain_id(digits).ok_or(NumberFlaw::Other);
        }
        if let Self::National(region) = self {
            return phone_number(&unwrap(written)?.text, Some(region), preference);
        }
        let parsed = unwrap(written).and_then(|Unwrapped { text, is_address }| match whole_number(text.as_bytes()) {
            Some(_) if is_address => phone_number(&format!("+{text}"), None, None),
            Some(_) => self.parse(text.as_bytes(), None),
            None => phone_number(&text, None, None),
        });
        parsed.map_err(|flaw| match flaw {
            NumberFlaw::Other | NumberFlaw::ShortCode => NumberFlaw::NoRegion,
            _ => flaw,
        })
    }
}

fn phone_number(text: &str, region: Option<Region>, preference: Option<Preference>) -> Result<VertexId, NumberFlaw> {
    let digits: String = text.chars().filter(char::is_ascii_digit).collect();
    let is_short = digits.len() <= SHORT_CODE_DIGITS_MAX;
    if KEYPAD_WORDS.contains(&digits.as_str()) || (!is_short && is_one_digit_repeated(&digits) && !text.contains('+')) {
        return Err(NumberFlaw::Filler);
    }
    let number = match region {
        Some(region) if !text.contains('+') && !digits.starts_with('0') => choose(text, &digits, region, preference),
        _ => possible(text, region).ok_or(NumberFlaw::Other),
    };
    let number = number.map_err(|flaw| if is_short && !digits.is_empty() { NumberFlaw::ShortCode } else { flaw })?;
    // Ranges are assigned faster than any library learns of them, so only a number that looks odd has to be valid.
    let significant = number.get_national_significant_number();
    if significant.len() <= SHORT_CODE_DIGITS_MAX && !number.is_valid() {
        return Err(NumberFlaw::ShortCode);
    }
    if (is_one_digit_repeated(&significant) || is_made_up(&digits)) && !number.is_valid() {
        return Err(NumberFlaw::Filler);
    }
    id_of(&number, &significant).ok_or(NumberFlaw::Other)
}

fn id_of(number: &PhoneNumber, significant: &str) -> Option<VertexId> {
    whole_number(format!("{}{significant}", number.country_code).as_bytes())
}

/// The better reading of a number with neither a plus nor a leading zero. A valid one is better than one that only has a
/// possible length, and so is one that begins with the region's own code.
fn choose(text: &str, digits: &str, region: Region, preference: Option<Preference>) -> Result<PhoneNumber, NumberFlaw> {
    let as_national = || {
        // A short code would often pass for a national number that has lost its zero.
        let national = possible(text, Some(region));
        national.filter(|number| digits.len() > SHORT_CODE_DIGITS_MAX || is_national_form(digits, number))
    };
    let international = possible(&format!("+{digits}"), None).filter(|_| digits.len() > SHORT_CODE_DIGITS_MAX);
    let Some(international) = international else { return as_national().ok_or(NumberFlaw::Other) };
    if international.country_code == MEXICO && !digits.ends_with(&format!("{MEXICO}{}", international.national_number))
    {
        // The old prefix is only a last resort, so it changes no number that has another reading.
        return Ok(as_national().unwrap_or(international));
    }
    let has_own_code = PHONE_NUMBER_UTIL.get_country_code_for_region(region) == Some(international.country_code);
    let is_valid_abroad = international.is_valid();
    if has_own_code && is_valid_abroad {
        // Some Italian mobiles begin with 390, as a fixed line does after its country's code.
        let national = with_code(international.country_code, digits.as_bytes())
            .filter(|national| national.is_valid() && is_usual_form(digits, national, region));
        return match (national, preference) {
            (Some(national), Some(Preference::National)) => Ok(national),
            (Some(_), None) => Err(NumberFlaw::Ambiguous),
            _ => Ok(international),
        };
    }
    let Some(national) = as_national().filter(|national| *national != international) else { return Ok(international) };
    let better = match (national.is_valid(), is_valid_abroad) {
        (false, true) => Some(Preference::International),
        (false, false) if has_own_code => Some(Preference::International),
        (true, false) if is_national_form(digits, &national) => Some(Preference::National),
        // The national reading supposes a lost zero, so it does not beat what may be a foreign mobile of a new range.
        (true, false) if !has_own_code && !has_mobile_length(&international) => Some(Preference::National),
        (true, false) if has_own_code && national.get_type() == PhoneNumberType::Mobile => Some(Preference::National),
        (true, false) if has_own_code && has_mobile_length(&international) => Some(Preference::International),
        // Neither a switch nor Tidewater groups the digits of an international number and leaves out its plus.
        _ if text != digits && is_national_form(digits, &national) => Some(Preference::National),
        _ => preference,
    };
    match better.ok_or(NumberFlaw::Ambiguous)? {
        Preference::National => Ok(national),
        Preference::International => Ok(international),
    }
}

fn is_valid(id: VertexId) -> bool {
    possible(&format!("+{id}"), None).is_some_and(|number| number.is_valid())
}

/// The octets 91 and 81 are also the codes of India and Japan, whose subscribers have ten digits at most. Only their
/// service numbers are longer.
fn is_undecoded(written: &str) -> bool {
    const SUBSCRIBER_DIGITS_MAX: u32 = 12;
    let digits = || whole_number(&Vec::from_iter(written.bytes().filter(u8::is_ascii_digit)));
    (written.starts_with("91") || written.starts_with("81"))
        && digits().is_some_and(|id| id.ilog10() >= SUBSCRIBER_DIGITS_MAX && !is_valid(id))
}

/// An address of a subscriber's length shows itself only by being no valid number, and one once it is decoded.
fn is_short_and_undecoded(written: &str, id: VertexId) -> bool {
    let Some(octets) = written.strip_prefix("91").or(written.strip_prefix("81")) else { return false };
    let digits = Vec::from_iter(octets.bytes().filter(u8::is_ascii_digit));
    let (pairs, []) = digits.as_chunks() else { return false };
    let decoded = || String::from_iter(pairs.iter().flat_map(|&[high, low]| [low, high].map(char::from)));
    !is_valid(id) && possible(&format!("+{}", decoded()), None).is_some_and(|number| number.is_valid())
}

/// An IMSI begins with a country code of another kind, which is often some other country's for calls.
fn is_imsi(written: &str, id: VertexId) -> bool {
    const IMSI_DIGITS: usize = 15;
    let fits_no_line = |number: PhoneNumber| {
        let kind = PhoneNumberType::FixedLineOrMobile;
        PHONE_NUMBER_UTIL.is_possible_number_for_type_with_reason(&number, kind).is_err() && !number.is_valid()
    };
    written.len() == IMSI_DIGITS
        && plain_id(written.as_bytes()) == Some(id)
        && possible(&format!("+{id}"), None).is_some_and(fits_no_line)
}

/// Whether the digits are a valid mobile of the region that has lost its zero, and no valid number after a plus.
fn is_only_a_national_mobile(digits: u64, region: Region) -> bool {
    possible(&digits.to_string(), Some(region)).is_some_and(|national| national.get_type() == PhoneNumberType::Mobile)
        && !possible(&format!("+{digits}"), None).is_some_and(|foreign| foreign.is_valid())
}

fn is_plainly_own(text: &[u8], region: Region) -> bool {
    let own = || {
        let code = PHONE_NUMBER_UTIL.get_country_code_for_region(region)?;
        let (start, rest) = text.split_at_checked(code.ilog10() as usize + 1)?;
        let has_code = plain_id(start) == u64::try_from(code).ok();
        let is_filler = is_one_digit_repeated(str::from_utf8(rest).ok()?);
        // A national number may begin with its country's code too, but is then of a mobile's length as a whole.
        let may_be_national = || with_code(code, text).is_none_or(|national| has_mobile_length(&national));
        with_code(code, rest).filter(|own| has_code && !is_filler && has_mobile_length(own) && !may_be_national())
    };
    own().is_some()
}

fn possible(text: &str, region: Option<Region>) -> Option<PhoneNumber> {
    let mut number = PhoneNumber::parse(text, region).ok()?;
    if number.country_code == MEXICO && number.national_number / MEXICAN_NUMBERS == 1 {
        let digits = String::from_iter(text.chars().filter(char::is_ascii_digit));
        // Without the country's code, a 1 and ten digits are North American.
        if digits.ends_with(&format!("{MEXICO}{}", number.national_number)) {
            number.national_number %= MEXICAN_NUMBERS;
        }
    }
    (number.is_possible_with_reason() == Ok(NumberLengthType::IsPossible)).then_some(number)
}

/// Whether these digits name that subscriber with the 1 that Mexican mobiles had after their country's code until 2019.
pub(crate) fn has_old_mexican_prefix(digits: &str, id: VertexId) -> bool {
    id / MEXICAN_NUMBERS == MEXICO as u64 && digits.contains(&format!("{MEXICO}1{:010}", id % MEXICAN_NUMBERS))
}

/// The number with this country's code and these digits after it, which begin with no zero. Nothing is checked.
fn with_code(country_code: i32, digits: &[u8]) -> Option<PhoneNumber> {
    let national_number = plain_id(digits)?;
    Some(PhoneNumber { country_code, national_number, ..PhoneNumber::default() })
}

fn has_mobile_length(number: &PhoneNumber) -> bool {
    PHONE_NUMBER_UTIL.is_possible_number_for_type_with_reason(number, PhoneNumberType::Mobile)
        == Ok(NumberLengthType::IsPossible)
}

/// Whether the digits are all that the number is written with in its own country, where it may have no prefix.
fn is_national_form(digits: &str, number: &PhoneNumber) -> bool {
    number.format_as(PhoneNumberFormat::National).chars().filter(char::is_ascii_digit).eq(digits.chars())
}

/// Whether the region's own people write the number with just these digits. Indians leave out the zero that the library
/// prints, and the library does not say where that is so.
fn is_usual_form(digits: &str, number: &PhoneNumber, region: Region) -> bool {
    const INDIAN_DIGITS: usize = 10;
    let has_no_prefix = number.get_national_significant_number() == digits;
    has_no_prefix && (is_national_form(digits, number) || (region == Region::IN && digits.len() == INDIAN_DIGITS))
}

/// Whether the digits count upwards, or are zeros but for the last, as people make up a number for a field that needs one.
fn is_made_up(digits: &str) -> bool {
    "01234567890".contains(digits) || digits.trim_start_matches('0').len() == 1
}

fn is_one_digit_repeated(digits: &str) -> bool {
    digits.as_bytes().windows(2).all(|pair| pair[0] == pair[1])
}
