//! A source's name as a key with parity. If one changed in memory unnoticed, all its ids would count as new.

use std::borrow::Borrow;
use std::cmp::Ordering;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_graph::ensure_parity;
use tidewater_model::Source;

/// It compares and is serialised as the source alone, and each of those checks it. A search for the name that it had
/// still leads to it, so a map does not deny that.
#[derive(Clone, Debug)]
pub(super) struct Name {
    source: Source,
    parity: u8,
}

impl Name {
    pub(super) fn new(source: Source) -> Self {
        Self { parity: parity(&source), source }
    }

    #[inline]
    pub(super) fn get(&self) -> &Source {
        ensure_parity(parity(&self.source) == self.parity);
        &self.source
    }
}

#[inline]
fn parity(source: &Source) -> u8 {
    source.as_str().bytes().fold(0, |all, byte| all ^ byte)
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
        let [sound, spoilt] = ["switch-2", "switch-3"].map(|name| Source::new(name).unwrap());
        let names = BTreeSet::from([Name { source: spoilt, ..Name::new(sound.clone()) }]);
        assert!(names.contains(&sound));
    }
}
