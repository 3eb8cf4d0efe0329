//! What a subscriber shows to its contacts after a round, and who needs to be scored in the next.

use bytemuck::{Pod, Zeroable};
use tidewater_programs::TriangleLimit;

/// The score of even odds.
pub const ALERT_SCORE: u16 = 500;
pub(crate) const SCORE_MAX: u16 = 1_000;
/// So many points multiply the odds by e.
pub(crate) const POINTS_PER_LOG_ODDS: f32 = 80.0;
const POINTS_PER_LEVEL: u16 = 64;
/// Lower levels are shown as 0, so that the values of most honest subscribers never change.
const LEVEL_MIN: u8 = 3;
/// A contact at this level has a subscriber scored again.
pub(crate) const NOTABLE_LEVEL: u8 = 5;
/// Training takes this for notable, and so also learns from those who just miss being scored. Without them its models
/// found a little less, and scoring them costs far more than it finds.
pub(crate) const NOTABLE_LEVEL_IN_TRAINING: u8 = 4;
/// A subscriber at this level is a *suspect*.
pub(crate) const SUSPECT_LEVEL: u8 = 6;
pub(crate) const LEVELS: usize = LEVEL as usize + 1;
pub(crate) const HUB_DEGREE: usize = 1_024;
/// A subscriber with more contacts than this that are busy or hubs is *crowded*.
const CROWD_MAX: usize = 128;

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
    /// The standing before the first round, of a subscriber whom all its contacts have called.
    #[inline]
    pub fn new(degree: usize, is_flagged: bool, is_cleared: bool) -> Self {
        let bit = |bit, is_set| bit * u8::from(is_set);
        Self(bit(FLAGGED, is_flagged) | bit(CLEARED, is_cleared)).sized(TriangleLimit::Neighbours, degree, 0)
    }

    /// The same with the class of these degrees. A subscriber that is no hub, and is in no triangle, is *busy*.
    #[inline]
    pub fn sized(self, limit: TriangleLimit, degree: usize, in_degree: u32) -> Self {
        let class = if degree > HUB_DEGREE { HUB } else { BUSY * u8::from(!limit.admits(degree, in_degree)) };
        Self(self.0 & !(BUSY | HUB) | class)
    }

    /// The standing after a round that gave this score.
    #[inline]
    pub fn after(self, score: u16) -> Self {
        let level = (score / POINTS_PER_LEVEL) as u8;
        self.at_level(if level < LEVEL_MIN { 0 } else { level })
    }

    #[inline]
    pub fn at_level(self, level: u8) -> Self {
        Self(self.0 & !LEVEL | level)
    }

    pub fn unflagged(self) -> Self {
        Self(self.0 & !FLAGGED)
    }

    pub fn uncleared(self) -> Self {
        Self(self.0 & !CLEARED)
    }

    pub fn is_cleared(self) -> bool {
        self.0 & CLEARED != 0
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

    /// Whether it is busy or a hub.
    #[inline]
    pub fn is_large(self) -> bool {
        self.0 & (BUSY | HUB) != 0
    }

    /// Whether it adds nothing to its contacts' features.
    #[inline]
    pub fn is_plain(self) -> bool {
        self.0 & !CLEARED == 0
    }

    /// Whether a subscriber with these contacts is crowded.
    #[inline]
    pub fn is_crowded(self, contacts: impl Iterator<Item = Self>) -> bool {
        let may_be = !self.is_hub() && contacts.size_hint().1.is_none_or(|count| count > CROWD_MAX);
        may_be && contacts.filter(|contact| contact.is_large()).count() > CROWD_MAX
    }

    /// What a contact sees of this. To a crowded one all large subscribers look alike, or else in a ring of a thousand
    /// one flag would have a million contacts read again in each round.
    #[inline]
    pub fn seen(self, is_crowded: bool) -> Self {
        if is_crowded && self.is_large() { Self(BUSY) } else { self }
    }

    #[inline]
    pub fn is_suspect(self) -> bool {
        self.level() >= SUSPECT_LEVEL
    }

    /// What a subscriber's contacts are shown. A hub's level stays its own, or one call could have millions of
    /// subscribers scored again.
    #[inline]
    pub fn shown(self) -> Self {
        if self.is_hub() { self.at_level(0) } else { self }
    }

    /// That of the busy subscriber who stands in for a hub.
    pub fn of_stand_in(self) -> Self {
        Self(self.0 & !HUB | BUSY)
    }

    /// Whether the subscriber shows level 0 whatever its contacts are.
    #[inline]
    pub fn is_exempt(self) -> bool {
        self.0 & (HUB | CLEARED) != 0
    }

    /// Whether a contact with this standing and so many calls has a subscriber at level 0 scored again. A single call
    /// does not, or every victim would be.
    #[inline]
    pub fn is_notable(self, calls: u64) -> bool {
        self.is_repeated_at(NOTABLE_LEVEL, calls)
    }

    /// Whether a round consults its trees. If not, the score is 0. `contacts` gives each one's standing and calls.
    #[inline]
    pub fn is_scored(self, round: usize, contacts: impl Iterator<Item = (Self, u64)>) -> bool {
        self.is_scored_near(NOTABLE_LEVEL, round, contacts)
    }

    /// The same, if contacts were notable from this level on.
    #[inline]
    pub fn is_scored_near(self, level: u8, round: usize, mut contacts: impl Iterator<Item = (Self, u64)>) -> bool {
        !self.is_exempt()
            && (round == 1 || self.level() > 0 || contacts.any(|(it, calls)| it.is_repeated_at(level, calls)))
    }

    #[inline]
    fn is_repeated_at(self, level: u8, calls: u64) -> bool {
        (self.level() >= level) & (calls >= 2)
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
        assert!(!is_scored(plain.after(191), 2, 319, 9));
        assert!(is_scored(plain.after(192), 2, 0, 1));
        assert!(is_scored(plain, 2, 320, 2));
        assert!(!is_scored(plain, 2, SCORE_MAX, 1));
        assert!(!is_scored(Standing::new(3, false, true), 1, SCORE_MAX, 9));
        assert!(!is_scored(Standing::new(HUB_DEGREE + 1, true, false), 1, SCORE_MAX, 9));
    }
}
