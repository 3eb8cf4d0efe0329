//! Taking a phone number out of what switches, spreadsheets and clipboards put around it.

use crate::NumberFlaw;
use crate::decimal::{exact_whole_number, is_rounded};

/// A number without its wrapping.
pub(crate) struct Unwrapped {
    /// ASCII digits and the punctuation of phone numbers.
    pub text: String,
    /// Whether it came from a `sip:` or `tel:` address, whose digits are never a plain id.
    pub is_address: bool,
}

/// The phone library finds a number in almost any text, so only digits and their punctuation get past this function.
pub(crate) fn unwrap(written: &[u8]) -> Result<Unwrapped, NumberFlaw> {
    let plain: String = str::from_utf8(written).map_err(|_| NumberFlaw::Other)?.chars().filter_map(plain).collect();
    // Exports write '+44… or ="0770…", so that a spreadsheet keeps the number as text.
    let text = plain.trim().trim_start_matches('=').trim_matches(['\'', '"']).trim_end_matches('.');
    let user = user_of_address(text)?;
    let is_address = user.is_some();
    let text = user.unwrap_or(text);
    if let Some(number) = exact_whole_number(text) {
        return Ok(Unwrapped { text: number.to_string(), is_address });
    }
    if is_rounded(text) {
        return Err(NumberFlaw::Rounded);
    }
    let text = text.replacen("%2B", "+", 1);
    let is_punctuated = text.bytes().all(|byte| byte.is_ascii_digit() || b" +-()./".contains(&byte));
    if !is_punctuated || text.starts_with('-') || has_decimal_point(&text) {
        return Err(NumberFlaw::Other);
    }
    Ok(Unwrapped { text, is_address })
}

/// Whether digits and punctuation are an IPv4 address, a MAC address or a date. RADIUS gives the first two for a caller
/// who has no number.
pub(crate) fn look_alike(text: &str) -> bool {
    let address = text.split_once('/').map_or(text, |(address, _)| address);
    let octets = || address.split('.');
    // A national number's zero begins no octet, unless all are padded.
    let is_ip_address = octets().count() == 4
        && octets().all(|octet| octet.len() <= 3 && !octet.starts_with('+') && octet.parse::<u8>().is_ok())
        && (!address.starts_with('0') || octets().all(|octet| octet.len() == 3));
    let lengths = || text.split('-').map(str::len);
    let is_grouped = text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-');
    let is_date = || lengths().eq([4, 2, 2]) && text.starts_with("20") && text.parse::<chrono::NaiveDate>().is_ok();
    is_ip_address || (is_grouped && (lengths().eq([2; 6]) || is_date()))
}

/// A character's ASCII twin, or nothing for one that cannot be seen.
fn plain(character: char) -> Option<char> {
    let from = |first: char, ascii: char| char::from_u32(u32::from(character) - u32::from(first) + u32::from(ascii));
    match character {
        '\u{AD}' | '\u{61C}' | '\u{200B}'..='\u{200F}' | '\u{202A}'..='\u{202E}' | '\u{2060}'..='\u{2069}' => None,
        '\u{FEFF}' => None,
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        '\u{2018}' | '\u{2019}' => Some('\''),
        // Full-width forms, and the two sets of Arabic digits.
        '\u{FF01}'..='\u{FF5E}' => from('\u{FF01}', '!'),
        '\u{660}'..='\u{669}' => from('\u{660}', '0'),
        '\u{6F0}'..='\u{6F9}' => from('\u{6F0}', '0'),
        _ if character.is_whitespace() => Some(' '),
        _ => Some(character),
    }
}

/// The number in `sip:NUMBER@host`, `tel:NUMBER;parameters` or `Name <either>`.
fn user_of_address(text: &str) -> Result<Option<&str>, NumberFlaw> {
    // A caller chooses the name, which may imitate an address, so the last brackets count.
    let address = text.rsplit_once('<').and_then(|(_, rest)| rest.split_once('>')).map_or(text, |(inside, _)| inside);
    let Some((scheme, rest)) = address.split_once(':') else { return Ok(None) };
    let user = match scheme.to_ascii_lowercase().as_str() {
        "sip" | "sips" => rest.split_once('@').ok_or(NumberFlaw::Other)?.0,
        "tel" => rest,
        _ => return Ok(None),
    };
    let (number, parameters) = user.split_once(';').unwrap_or((user, ""));
    // Such a number is only the end of one, whose beginning is in the parameter.
    if parameters.contains("phone-context=+") && !number.starts_with('+') {
        return Err(NumberFlaw::Other);
    }
    Ok(Some(number))
}

/// Dots also group digits, as in `202.555.0111` and `+44.7700900101`.
fn has_decimal_point(text: &str) -> bool {
    let follows_country_code = text.starts_with('+') && text.find('.').is_some_and(|index| index <= 4);
    text.matches('.').count() == 1 && !follows_country_code
}
