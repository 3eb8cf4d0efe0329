//! The constants and formulas of `docs/reference/scoring.md`, shared by the program and the explanation of its scores.

/// A subscriber with more contacts than this is a hub, and none of them is live.
pub const HUB_DEGREE: usize = 1024;
/// A subscriber with more contacts than this is busy.
pub const BUSY_DEGREE: usize = 64;
/// The fewest calls that make a busy subscriber's contact live.
pub const BUSY_CALLS_MIN: u64 = 3;
/// How many contacts away a flag is felt.
pub const RISK_ROUNDS: usize = 3;
/// The value that flagged subscribers hold while risk spreads.
pub const FLAGGED_RISK: u8 = 250;
/// Published risk is this many times that value.
pub const RISK_SCALE: u64 = 4;
/// Dividing by at least this keeps a subscriber with few contacts from looking bad through a single one.
pub const TOTAL_FLOOR: u64 = 32;
/// The highest score.
pub const SCORE_MAX: u64 = 1000;

/// Whether a contact counts, given the larger of the two subscribers' degrees.
pub fn is_live(calls: u64, degree: usize) -> bool {
    degree <= BUSY_DEGREE || (degree <= HUB_DEGREE && calls >= BUSY_CALLS_MIN)
}

/// How much a community's flagged members say against it, out of 1,000.
#[inline]
pub fn evidence(flagged: u64, size: u64) -> u64 {
    16_000 * flagged / (16 * flagged + size + 32)
}

/// How much a community keeps to itself, out of 1,000.
#[inline]
pub fn cohesion(inside: u64, total: u64) -> u64 {
    1000 * inside / total.max(TOTAL_FLOOR)
}

/// What a ring's score adds to that of a member.
#[inline]
pub fn share_of_ring(ring: u64, inside: u64, total: u64) -> u64 {
    ring * inside / total.max(1)
}
