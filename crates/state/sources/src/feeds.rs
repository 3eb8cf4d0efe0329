//! The names under which a feed of calls keeps a topic: `kafka:NAME`, `kafka:NAME:PARTITION`, and that with a mark's suffix.
//!
//! Owners cannot tell a feed from another writer that has its token, or in a cluster that has none. So two marks of the
//! first partition are a feed's *signs*. Gateways refuse other writers once one exists. A write may be on its way by then,
//! so once a sign has been closed, the log's order decides too.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_model::{FINGERPRINT_HASH_BITS, Record, Source};

use super::seen::Seen;
use super::verdict::Closing;

const MARKS: [&str; 4] = [":read", ":last", ":void", ":lost"];
/// Only gateways keep other writers off these, since a stored log may have records that use such names.
const ADMITTED_MARKS: [&str; 13] =
    [":term", ":skip", ":fed", ":from", ":redo", ":used", ":rows", ":key", ":beg", ":end", ":did", ":ids", ":sql"];
/// A feed closes the first before it looks for used ids, and the second when it has found none.
const SIGNS: [&str; 2] = [":0:lost", ":0:read"];

/// The signs that have been closed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct AnnouncedFeeds(BTreeSet<Source>);

impl AnnouncedFeeds {
    pub(super) fn note_closing(&mut self, source: &Source) {
        if topic_of_sign(source).is_some() {
            self.0.insert(source.clone());
        }
    }

    /// Whether a record uses a source of one of them.
    pub(super) fn meet(&self, record: &Record) -> bool {
        record.sources().into_iter().flat_map(signs_of_a_feed).any(|sign| self.0.contains(&sign))
    }

    pub(super) fn signs(&self) -> impl Iterator<Item = &Source> {
        self.0.iter()
    }
}

/// The `kafka:NAME` of the topic whose sign this is, if it is one.
pub(super) fn topic_of_sign(source: &Source) -> Option<&str> {
    SIGNS.iter().find_map(|sign| source.as_str().strip_suffix(sign)).filter(|topic| topic.starts_with("kafka:"))
}

/// The source of a partition's calls, if this is the mark that says how far that has been read.
pub(super) fn partition_of_read_mark(mark: &Source) -> Option<Source> {
    Source::new(mark.as_str().strip_suffix(":read").filter(|name| name.starts_with("kafka:"))?).ok()
}

/// The sources of which one exists if this one is a feed's. They can be of two topics, since a topic's name may itself
/// end like a partition.
pub(super) fn signs_of_a_feed(source: &Source) -> impl Iterator<Item = Source> {
    let name = source.as_str().strip_prefix("kafka:");
    let topic = name.and_then(|name| {
        let unmarked = MARKS.iter().find_map(|mark| name.strip_suffix(mark)).unwrap_or(name);
        let (topic, partition) = unmarked.rsplit_once(':')?;
        partition.parse::<u32>().is_ok().then_some(topic)
    });
    let signs = name.into_iter().chain(topic).flat_map(|topic| SIGNS.map(|sign| format!("kafka:{topic}{sign}")));
    signs.filter_map(|sign| Source::new(sign).ok())
}

/// The same for a write that has yet to be admitted.
pub(super) fn signs_barring(source: &Source) -> impl Iterator<Item = Source> {
    let unmarked = ADMITTED_MARKS.iter().find_map(|mark| source.as_str().strip_suffix(mark));
    let topic = unmarked.and_then(|it| it.rsplit_once(':')).map(|it| it.0).filter(|it| it.starts_with("kafka:"));
    let signs = topic.into_iter().flat_map(|topic| SIGNS.map(|sign| Source::new(format!("{topic}{sign}"))));
    signs_of_a_feed(source).chain(signs.flatten())
}

/// The `kafka:NAME` of the topic, if this is the source of a partition's calls.
pub(super) fn topic_of_partition(source: &Source) -> Option<&str> {
    let (topic, partition) = source.as_str().rsplit_once(':')?;
    (topic.starts_with("kafka:") && partition.parse::<u32>().is_ok()).then_some(topic)
}

/// The id that a closing must stay below, if the source is a partition of a topic that a feed has begun to read.
///
/// A feed closes only what its marks say that it has passed, and a whole range only where they say that it has given the
/// dead letters up. Any other closing would have it drop calls, whoever sends that.
pub(super) fn closable_below<'a>(source: &Source, closing: Closing, seen_of: impl Fn(&str) -> &'a Seen) -> Option<u64> {
    topic_of_partition(source).filter(|topic| seen_of(topic).lowest_open() != Some(0))?;
    let mark = |suffix: &str| seen_of(&format!("{source}{suffix}")).highest().map(|it| it.saturating_add(1));
    let after_last_record = mark(":last").map(|fingerprint| (fingerprint >> FINGERPRINT_HASH_BITS) + 1);
    let passed = after_last_record.max(mark(":void")).max(mark(":read"));
    let marked = if closing.is_from_zero { passed.min(mark(":lost")) } else { passed };
    Some(marked.unwrap_or(0).max(seen_of(source.as_str()).lowest_open()?))
}
