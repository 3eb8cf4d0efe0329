//! A source's name as a key with a checksum. If one changed in memory unnoticed, all its ids would count as new.
//! No scrub or digest reads names, so a parity, in which two changed bits can cancel, is not enough.

use std::borrow::Borrow;
use std::cmp::Ordering;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_graph::ensure_parity;
use tidewater_model::Source;
use tidewater_model::hash::checksum;

/// It compares and is serialised as the source alone, and each of those checks it. A search for the name that it had
/// still leads to it, so a map does not deny that.
#[derive(Clone, Debug)]
pub(super) struct Name {
    source: Source,
    checksum: u64,
}

impl Name {
    pub(super) fn new(source: Source) -> Self {
        Self { checksum: checksum_of(&source), source }
    }

    #[inline]
    pub(super) fn get(&self) -> &Source {
        ensure_parity(checksum_of(&self.source) == self.checksum);
        &self.source
    }
}

#[inline]
fn checksum_of(source: &Source) -> u64 {
    checksum(0, source.as_str().as_bytes())
}

impl Borrow<Source> for Name {
    #[inline]
    fn borrow(&self) -> &Source {
        self.get()
    }
}

impl PartialEq for Name {
    fn eq(&self, other: &Self) -> bool {
        self.get() == other.get()
    }
}

impl Eq for Name {}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Name {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get().cmp(other.get())
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Source::deserialize(deserializer).map(Self::new)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    #[should_panic = "has changed in memory"]
    fn a_source_whose_name_has_changed_is_not_taken_for_a_new_one() {
        look_up_after_change("switch-2", "switch-3");
    }

    #[test]
    #[should_panic = "has changed in memory"]
    fn two_changed_bits_of_a_name_do_not_cancel() {
        look_up_after_change("noticed-aa", "noticed-cc");
    }

    fn look_up_after_change(sound: &str, changed: &str) {
        let [sound, changed] = [sound, changed].map(|name| Source::new(name).unwrap());
        let names = BTreeSet::from([Name { source: changed, ..Name::new(sound.clone()) }]);
        assert!(names.contains(&sound));
    }
}
