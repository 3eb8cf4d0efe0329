//! Noticing that a topic's producer has changed: it has renamed a field or a value, or counts durations in a smaller unit.
//!
//! Each shows as records that are odd, and that no ordinary one follows. Sound topics have odd records too, so only a
//! [`Streak`] that is far longer than any before raises a doubt. Partitions are read in no order, so "follows" goes by
//! the records' timestamps.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewater_model::hash::{Map, checksum};

use crate::survey::HOURS_LONG;

/// Most calls last for fewer seconds than this, and for more milliseconds.
pub(crate) const LONG_DURATION: u16 = 1_000;
/// So many calls settle any doubt.
pub(crate) const ENOUGH_CALLS: u64 = 100;
const STREAK_MAX: usize = 100_000;
/// Some records use values as names.
const NAMES_MAX: usize = 65_536;

/// The odd records that no ordinary one has followed.
#[derive(Clone, Default)]
pub(crate) struct Streak {
    /// When each was sent.
    odd: BinaryHeap<Reverse<i64>>,
    last_ordinary: Option<i64>,
    /// The most that one ordinary record has followed.
    longest: usize,
}

impl Streak {
    pub(crate) fn add_odd(&mut self, sent: i64) {
        if self.odd.len() < STREAK_MAX {
            self.odd.push(Reverse(sent));
        }
    }

    pub(crate) fn add_ordinary(&mut self, sent: i64) {
        self.last_ordinary = self.last_ordinary.max(Some(sent));
        let before = self.odd.len();
        while self.odd.peek().is_some_and(|&Reverse(odd)| odd <= sent) {
            self.odd.pop();
        }
        self.longest = self.longest.max(before - self.odd.len());
    }

    /// Its length if that is unusual, and otherwise 0.
    pub(crate) fn surprise(&self) -> u64 {
        if self.odd.len() > 2 * self.longest { self.odd.len() as u64 } else { 0 }
    }

    /// Takes in that of other records, which may include these.
    pub(crate) fn consult(&mut self, other: &Self) {
        if let Some(sent) = other.last_ordinary {
            let has_later_twin = other.odd.iter().any(|&Reverse(odd)| odd == sent);
            self.add_ordinary(sent - i64::from(has_later_twin));
        }
        self.longest = self.longest.max(other.longest);
        if !self.odd.is_empty() && other.odd.len() > self.odd.len() {
            self.odd.clone_from(&other.odd);
        }
    }
}

/// Looks out for durations that have begun to last for hours, as milliseconds do.
#[derive(Default)]
pub(crate) struct UnitWatch {
    streak: Streak,
    /// Grows with each duration since the last one of hours, and faster with a short one.
    calm: u32,
}

impl UnitWatch {
    /// Two short durations in a row, or six of under hours, are rare among milliseconds.
    const CALM_ENOUGH: u32 = 6;

    pub(crate) fn add(&mut self, duration: u16, sent: i64) {
        self.calm = match duration {
            0 => return,
            1..LONG_DURATION => self.calm + Self::CALM_ENOUGH / 2,
            LONG_DURATION..HOURS_LONG => self.calm + 1,
            HOURS_LONG.. => 0,
        }
        .min(Self::CALM_ENOUGH);
        match self.calm {
            0 => self.streak.add_odd(sent),
            Self::CALM_ENOUGH => self.streak.add_ordinary(sent),
            _ => {}
        }
    }

    /// How many of the latest calls are in doubt.
    pub(crate) fn suspects(&self) -> u64 {
        self.streak.surprise()
    }

    pub(crate) fn consult(&mut self, other: &Self) {
        self.streak.consult(&other.streak);
    }
}

/// Looks out for records that lack a field, and have a member which no record with that field has had.
#[derive(Default)]
pub(crate) struct NameWatch {
    /// The [names](member_names) in the records that have the field.
    known: Map<u64, ()>,
    /// The sum of the last such record's.
    last_shape: u64,
    streak: Streak,
    /// How many records came before the first with the field, and the names that all of them have.
    early: (u64, Vec<u64>),
    /// Whether those had another name for it.
    was_renamed: bool,
}

impl NameWatch {
    pub(crate) fn add(&mut self, has_field: bool, names: &[u64], sent: i64) {
        if has_field {
            let (is_first, shape) = (self.known.is_empty(), names.iter().fold(0, |sum, it| it.wrapping_add(sum)));
            if std::mem::replace(&mut self.last_shape, shape) != shape {
                self.learn(names.iter().copied());
            }
            self.was_renamed |= is_first && self.had_other_name();
            self.streak.add_ordinary(sent);
        } else if self.known.is_empty() {
            let (count, common) = &mut self.early;
            match *count {
                0 => *common = names.into(),
                _ if common == names => {}
                _ => common.retain(|name| names.contains(name)),
            }
            *count += 1;
        } else if self.has_stranger(names) {
            self.streak.add_odd(sent);
        }
    }

    /// How many records are in doubt.
    pub(crate) fn suspects(&self) -> u64 {
        if self.was_renamed { self.early.0 } else { self.streak.surprise() }
    }

    pub(crate) fn consult(&mut self, other: &Self) {
        if !self.known.is_empty() {
            return self.streak.consult(&other.streak);
        }
        if self.early.0 > 0 && other.early.0 > self.early.0 {
            self.early.clone_from(&other.early);
        }
        self.learn(other.known.keys().copied());
        self.streak.clone_from(&other.streak);
        // If such records also come among those with the field, they are merely of another kind.
        let are_mixed = other.streak.longest > 0 || !other.streak.odd.is_empty();
        self.was_renamed = !self.known.is_empty() && !are_mixed && self.had_other_name();
    }

    fn learn(&mut self, names: impl Iterator<Item = u64>) {
        let room = NAMES_MAX.saturating_sub(self.known.len());
        self.known.extend(names.take(room).map(|name| (name, ())));
    }

    fn has_stranger(&self, names: &[u64]) -> bool {
        names.iter().any(|name| !self.known.contains_key(name))
    }

    fn had_other_name(&self) -> bool {
        self.early.0 >= ENOUGH_CALLS && self.has_stranger(&self.early.1)
    }
}

/// A hash of the name of each of a row's first members, at any depth, with that depth.
pub(crate) fn member_names(json: &[u8]) -> Vec<u64> {
    const MEMBERS_MAX: usize = 256;
    let (mut names, mut depth, mut text, mut at) = (Vec::with_capacity(16), 0_u64, &json[..0], 0);
    while let Some(&byte) = json.get(at).filter(|_| names.len() < MEMBERS_MAX) {
        at += 1;
        match byte {
            b'{' => depth += 1,
            b'}' => depth = depth.saturating_sub(1),
            b':' => names.push(checksum(depth, text)),
            b'"' => {
                let start = at;
                while let Some(&byte) = json.get(at).filter(|&&byte| byte != b'"') {
                    at += if byte == b'\\' { 2 } else { 1 };
                }
                (text, at) = (json.get(start..at).unwrap_or_default(), at + 1);
            }
            _ => {}
        }
    }
    names
}
