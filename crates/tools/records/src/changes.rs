//! Noticing that a topic's producer has changed: it has renamed a field or a value, or counts durations in a smaller unit.
//!
//! Each shows as records that are odd, and that no ordinary one follows. Sound topics have odd records too, so only a
//! [`Streak`] that is far longer than any before raises a doubt. Partitions are read in no order, so "follows" goes by
//! the records' timestamps.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewater_model::hash::{Map, checksum};

use crate::members::{Member, Presence};
use crate::survey::HOURS_LONG;
use crate::{Contents, FieldMapping};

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

/// Looks out for records that have no value for a field, and have one in a member that may have taken its place.
///
/// A missed call has no duration either, and may have members of its own. But its schema is that of the other calls, or
/// those members are named after a failure.
#[derive(Default)]
pub(crate) struct NameWatch {
    /// Which field of the mapping, and which of a call, if it is one.
    index: usize,
    of_call: Option<usize>,
    /// The members of the records that have the field, and their [schemas](schema_name).
    known: Map<u64, Known>,
    /// The sum of the last such record's.
    last_shape: u64,
    /// How many members that has.
    width: usize,
    streak: Streak,
    /// How many records in a row have rightly lacked the field. If it is seldom filled, a streak says little.
    lull: usize,
    early: Early,
    /// Whether the early records had another name for it.
    was_renamed: bool,
}

#[derive(Clone, Copy)]
struct Known {
    /// Whether the first records with the field lacked it.
    is_late: bool,
    /// Whether it has had a value beside the field's, and another one.
    is_other: bool,
}

/// The records before the first with the field.
#[derive(Clone, Default)]
struct Early {
    count: u64,
    /// The names of the members that all of them fill, and the last one's schema.
    common: Vec<u64>,
    schema: Option<u32>,
    /// Whether any has the field's name, though with no value.
    has_member: bool,
    /// How many [seem to have it](NameWatch::has_stand_in) under another name.
    stand_ins: u64,
}

impl NameWatch {
    pub(crate) fn new(index: usize, of_call: Option<usize>) -> Self {
        Self { index, of_call, ..Self::default() }
    }

    pub(crate) fn of_call(&self) -> Option<usize> {
        self.of_call
    }

    pub(crate) fn add(&mut self, record: &Contents) {
        let presence = record.presences[self.index];
        // Without a schema, a null is how a producer that knows the field says that this call has none.
        let may_be_other_shape = presence == Presence::Absent || record.schema.is_some();
        let filled = record.members.iter().filter(|it| it.value.is_some() && !it.is_of_failure);
        if let Presence::Filled(value) = presence {
            let members = record.members.iter().map(|it| (it.name, it.value.is_some_and(|other| other != value)));
            let members = members.chain(record.schema.map(|id| (schema_name(id), true)));
            let shape =
                members.clone().fold(0, |sum, (name, is_other)| (name >> u32::from(is_other)).wrapping_add(sum));
            let is_first = self.known.is_empty();
            if std::mem::replace(&mut self.last_shape, shape) != shape {
                members.for_each(|(name, is_other)| self.learn(name, Known { is_late: !is_first, is_other }));
            }
            self.width = record.members.len();
            self.was_renamed |= is_first && self.had_other_name();
            self.streak.add_ordinary(record.sent);
            self.streak.longest = self.streak.longest.max(std::mem::take(&mut self.lull));
        } else if self.known.is_empty() {
            self.early.stand_ins += u64::from(self.has_stand_in(record));
            if may_be_other_shape {
                self.early.has_member |= presence != Presence::Absent;
                let Early { count, common, schema, .. } = &mut self.early;
                let names = filled.map(|it| it.name);
                match *count {
                    0 => common.extend(names),
                    _ if names.clone().eq(common.iter().copied()) => {}
                    _ => common.retain(|name| record.members.iter().any(|it| it.name == *name)),
                }
                (*count, *schema) = (*count + 1, record.schema);
            }
        } else {
            let is_new_shape = may_be_other_shape
                && !self.knows(record.schema)
                && (presence == Presence::Absent || self.is_extended_by(record));
            let may_replace = |member: &Member| match self.known.get(&member.name) {
                None => is_new_shape,
                Some(known) => known.is_late && member.is_telling && self.is_like(member),
            };
            if self.has_stand_in(record) || filled.into_iter().any(may_replace) {
                self.streak.add_odd(record.sent);
            } else if presence == Presence::Vacant {
                self.lull += 1;
            }
        }
    }

    /// Whether a record has no value for the field, and has one under a name that the field could have, and that is not
    /// known to mean something else. That tells even if ordinary records follow.
    pub(crate) fn has_stand_in(&self, record: &Contents) -> bool {
        let stands_in = |member: &Member| {
            member.is_telling && self.is_like(member) && self.known.get(&member.name).is_none_or(|it| !it.is_other)
        };
        !matches!(record.presences[self.index], Presence::Filled(_)) && record.members.iter().any(stands_in)
    }

    /// Whether it has seen records, and none with a value for the field, so that it has nothing to hold them against.
    pub(crate) fn lacks_a_past(&self) -> bool {
        self.known.is_empty() && self.early.count + self.early.stand_ins > 0
    }

    /// How many records are in doubt.
    pub(crate) fn suspects(&self) -> u64 {
        match self.was_renamed {
            true => self.early.count,
            false if self.known.is_empty() => self.early.stand_ins,
            false => self.streak.surprise(),
        }
    }

    pub(crate) fn consult(&mut self, other: &Self) {
        let is_first = self.known.is_empty();
        // A stranger stays one, unless it proves to be something else.
        for (&name, &known) in other.known.iter().filter(|(_, known)| is_first || known.is_other) {
            self.learn(name, known);
        }
        if !is_first {
            return self.streak.consult(&other.streak);
        }
        let stand_ins = self.early.stand_ins;
        if self.early.count > 0 && other.early.count > self.early.count {
            self.early.clone_from(&other.early);
        }
        self.early.stand_ins = if stand_ins > 0 { stand_ins.max(other.early.stand_ins) } else { 0 };
        self.streak.clone_from(&other.streak);
        // If such records also come among those with the field, they are merely of another kind.
        let are_mixed = other.streak.longest > 0 || !other.streak.odd.is_empty();
        self.was_renamed = !self.known.is_empty() && !are_mixed && self.had_other_name();
    }

    fn learn(&mut self, name: u64, seen: Known) {
        if self.known.len() < NAMES_MAX {
            self.known.entry(name).or_insert(seen).is_other |= seen.is_other;
        }
    }

    /// Whether a record's schema may be the next version of one with the field, and not that of another kind of record.
    /// A kind and an answer are left at their defaults by most calls, so nothing is made of that.
    fn is_extended_by(&self, record: &Contents) -> bool {
        let is_mostly_default =
            self.of_call.is_some_and(|field| matches!(FieldMapping::OPTIONS[field], "kind" | "answered"));
        !is_mostly_default && record.members.iter().filter(|it| self.known.contains_key(&it.name)).count() >= self.width
    }

    fn is_like(&self, member: &Member) -> bool {
        self.of_call.is_some_and(|field| member.is_like[field])
    }

    fn knows(&self, schema: Option<u32>) -> bool {
        schema.is_some_and(|id| self.known.contains_key(&schema_name(id)))
    }

    fn had_other_name(&self) -> bool {
        let Early { count, common, schema, has_member, .. } = &self.early;
        *count >= ENOUGH_CALLS
            && !has_member
            && !self.knows(*schema)
            && common.iter().any(|name| !self.known.contains_key(name))
    }
}

/// No member has the depth 0.
fn schema_name(id: u32) -> u64 {
    checksum(0, &id.to_be_bytes())
}
