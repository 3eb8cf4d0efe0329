//! What is left of the sources under which earlier epochs reserved ids, once all of those have been used.
//!
//! An id applies once however late it comes again, so something must stay. But three numbers are enough.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_graph::CrossChecked;
use tidewater_model::{RESERVED_PREFIX, Source};

/// The highest id, by the two numbers in the source's name. Every lower id is seen too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SpentSources(BTreeMap<[CrossChecked; 2], CrossChecked>);

impl SpentSources {
    /// Returns false if no gateway would give a source this name.
    pub(super) fn insert(&mut self, source: &Source, highest: u64) -> bool {
        numbers_in(source).map(|numbers| self.0.insert(numbers, CrossChecked::new(highest))).is_some()
    }

    pub(super) fn highest(&self, source: &Source) -> Option<u64> {
        Some(self.0.get(&numbers_in(source)?)?.get())
    }

    pub(super) fn remove(&mut self, source: &Source) -> Option<u64> {
        Some(self.0.remove(&numbers_in(source)?)?.get())
    }

    /// Each source with its highest id.
    pub(super) fn iter(&self) -> impl Iterator<Item = (Source, u64)> {
        self.0.iter().map(|([token, epoch], highest)| (name_of(token.get(), epoch.get()), highest.get()))
    }
}

/// What the names of all of one token's reserved sources begin with, if this is one of them.
pub(super) fn token_prefix(source: &Source) -> Option<Source> {
    numbers_in(source)?;
    Source::new(source.as_str().rsplit_once(':')?.0).ok()
}

fn numbers_in(source: &Source) -> Option<[CrossChecked; 2]> {
    let (token, epoch) = source.as_str().strip_prefix(RESERVED_PREFIX)?.split_once(':')?;
    let (token, epoch) = (u64::from_str_radix(token, 16).ok()?, u64::from_str_radix(epoch, 16).ok()?);
    (name_of(token, epoch) == *source).then(|| [token, epoch].map(CrossChecked::new))
}

fn name_of(token: u64, epoch: u64) -> Source {
    Source::new(format!("{RESERVED_PREFIX}{token:016x}:{epoch:016x}")).expect("the name is short and plain")
}
