//! What every score's reasons have in common.

use std::fmt::Display;

use tidewater_api::Reason;

/// The most contacts that a scorer should read to explain one score.
pub const EXPLAINED_CONTACTS_MAX: usize = 250_000;

/// Ends some reasons with one that has the points which they lack, or have too many, so that all add up to the score.
/// `text` says where those come from. No list stays empty.
///
/// ```
/// use tidewater_api::Reason;
/// use tidewater_inquiry::balance;
///
/// let flag = Reason { text: "An analyst has flagged it.".into(), points: 1200, contacts: Vec::new() };
/// let reasons = balance(vec![flag], 1000, "No score is above 1000.");
/// assert_eq!(reasons[1].points, -200);
/// assert_eq!(balance(reasons, 1000, "Nothing is left.").len(), 2);
/// ```
pub fn balance(mut reasons: Vec<Reason>, score: u64, text: impl Into<String>) -> Vec<Reason> {
    let points = score as i64 - reasons.iter().map(|reason| reason.points).sum::<i64>();
    if points != 0 || reasons.is_empty() {
        reasons.push(Reason { text: text.into(), points, contacts: Vec::new() });
    }
    reasons
}

/// A count with its noun, as in "1 contact" and "2 contacts".
pub fn counted<Count: Display + PartialEq + From<u8>>(count: Count, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1.into() { "" } else { "s" })
}
