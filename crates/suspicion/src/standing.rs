//! What a subscriber shows to its contacts after a round, and who needs to be scored in the next.

use bytemuck::{Pod, Zeroable};

/// The score of even odds.
pub const ALERT_SCORE: u16 = 500;
pub(crate) const SCORE_MAX: u16 = 1_000;
/// So many points multiply the odds by e.
pub(crate) const POINTS_PER_LOG_ODDS: f64 = 80.0;
const POINTS_PER_LEVEL: u16 = 64;
/// Lower levels are shown as 0, so that the values of most honest subscribers never change.
const LEVEL_MIN: u8 = 2;
/// A contact at this level has a subscriber scored again.
const NOTABLE_LEVEL: u8 = 4;
/// A subscriber at this level is a *suspect*.
const SUSPECT_LEVEL: u8 = 6;
const BUSY_DEGREE: usize = 64;
pub(crate) const HUB_DEGREE: usize = 1_024;

const LEVEL: u8 = 0x0f;
const FLAGGED: u8 = 0x10;
const CLEARED: u8 = 0x20;
const BUSY: u8 = 0x40;
const HUB: u8 = 0x80;

/// A subscriber's level of suspicion, marks and class of degree, in one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Standing(u8);

impl Standing {
    /// The standing before the first round.
    #[inline]
    pub fn new(degree: usize, is_flagged: bool, is_cleared: bool) -> Self {
        let bit = |bit, is_set| bit * u8::from(is_set);
        let class = if degree > HUB_DEGREE { HUB } else { bit(BUSY, degree > BUSY_DEGREE) };
        Self(class | bit(FLAGGED, is_flagged) | bit(CLEARED, is_cleared))
    }

    /// The standing after a round that gave this score.
    #[inline]
    pub fn after(self, score: u16) -> Self {
        let level = (score / POINTS_PER_LEVEL) as u8;
        Self(self.0 & !LEVEL | if level < LEVEL_MIN { 0 } else { level })
    }

    pub fn unflagged(self) -> Self {
        Self(self.0 & !FLAGGED)
    }

    #[inline]
    pub fn level(self) -> u8 {
        self.0 & LEVEL
    }

    #[inline]
    pub fn is_flagged(self) -> bool {
        self.0 & FLAGGED != 0
    }

    #[inline]
    pub fn is_busy(self) -> bool {
        self.0 & BUSY != 0
    }

    #[inline]
    pub fn is_hub(self) -> bool {
        self.0 & HUB != 0
    }

    #[inline]
    pub fn is_suspect(self) -> bool {
        self.level() >= SUSPECT_LEVEL
    }

    /// Whether the subscriber scores 0 whatever its contacts are.
    #[inline]
    pub fn is_exempt(self) -> bool {
        self.0 & (HUB | CLEARED) != 0
    }

    /// Whether a contact with this standing and so many calls has a subscriber at level 0 scored again. A single call
    /// does not, or every victim would be.
    #[inline]
    pub fn is_notable(self, calls: u64) -> bool {
        (self.level() >= NOTABLE_LEVEL) & (calls >= 2)
    }

    /// Whether a round consults its trees. If not, the score is 0. `contacts` gives each one's standing and calls.
    #[inline]
    pub fn is_scored(self, round: usize, mut contacts: impl Iterator<Item = (Self, u64)>) -> bool {
        !self.is_exempt() && (round == 1 || self.level() > 0 || contacts.any(|(it, calls)| it.is_notable(calls)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_the_first_round_only_those_near_suspicion_are_scored() {
        let plain = Standing::new(3, false, false);
        let is_scored =
            |own: Standing, round, score, calls| own.is_scored(round, [(plain.after(score), calls)].into_iter());
        assert!(is_scored(plain, 1, 0, 1));
        assert!(!is_scored(plain.after(127), 2, 255, 9));
        assert!(is_scored(plain.after(128), 2, 0, 1));
        assert!(is_scored(plain, 2, 256, 2));
        assert!(!is_scored(plain, 2, SCORE_MAX, 1));
        assert!(!is_scored(Standing::new(3, false, true), 1, SCORE_MAX, 9));
        assert!(!is_scored(Standing::new(HUB_DEGREE + 1, true, false), 1, SCORE_MAX, 9));
    }
}
