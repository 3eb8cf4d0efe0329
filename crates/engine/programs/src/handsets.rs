//! What a program sees of the other vertices that have called from one of a vertex's handsets.

use bytemuck::{Pod, Zeroable};

/// A handset with more users than this is *junk*: an id that many phones report. It counts as shared with nobody, so a
/// change to one of its users costs the others nothing. Results depend on this limit.
pub const HANDSET_USERS_MAX: usize = 1024;

/// A count keeps so many leading binary digits, so that one more user of a busy handset seldom changes it.
const DIGITS_KEPT: u32 = 4;

/// Counts of some users of one handset.
///
/// ```
/// use tidewater_programs::UserCounts;
///
/// let flagged = UserCounts::one(true, false);
/// let all: UserCounts = std::iter::repeat_n(UserCounts::one(false, true), 19).chain([flagged]).sum();
/// assert_eq!(all.seen_by(flagged), UserCounts { sims: 18, flagged: 0, suspects: 18 });
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct UserCounts {
    /// How many users there are.
    pub sims: u16,
    /// How many of them are flagged.
    pub flagged: u16,
    /// How many of them are [suspects](crate::Program::is_suspect).
    pub suspects: u16,
}

impl UserCounts {
    /// The counts of a single user.
    #[inline]
    pub fn one(is_flagged: bool, is_suspect: bool) -> Self {
        Self { sims: 1, flagged: is_flagged.into(), suspects: is_suspect.into() }
    }

    /// What one of these users sees of the others. Each count is rounded down to four significant binary digits.
    #[inline]
    pub fn seen_by(self, user: Self) -> Self {
        let rounded = |count: u16| {
            let dropped = (u16::BITS - count.leading_zeros()).saturating_sub(DIGITS_KEPT);
            count >> dropped << dropped
        };
        Self {
            sims: rounded(self.sims - user.sims),
            flagged: rounded(self.flagged - user.flagged),
            suspects: rounded(self.suspects - user.suspects),
        }
    }
}

impl std::iter::Sum for UserCounts {
    #[inline]
    fn sum<Users: Iterator<Item = Self>>(users: Users) -> Self {
        users.fold(Self::default(), |sum, user| Self {
            sims: sum.sims + user.sims,
            flagged: sum.flagged + user.flagged,
            suspects: sum.suspects + user.suspects,
        })
    }
}
