//! The index of an imported file, which has a key for every row that the file brought.
//!
//! A file is indexed a *run* of rows at a time. A run's entries are sorted by key and cut into leaves, and a run with
//! several leaves has a branch that lists them. Each node is an object in the store, named by its content, and the
//! file's [`RowClaim`](crate::RowClaim) in the log refers to the roots. So an importer reads only the leaves whose keys
//! matter to it, and notices any that is missing or damaged.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::format::{Format, FormatError};
use crate::hash::{Digest, mix_all};
use crate::{Edge, Fields, Source, Time};

const LEAF: Format = Format { name: "leaf of a file's index", tag: *b"TWil", version: 3 };
/// The same without the byte after its time, and without fingerprints.
const SECOND_LEAF: Format = LEAF.at_version(2);
/// Likewise, with no row's [`Contents`] known.
const FIRST_LEAF: Format = LEAF.at_version(1);
const BRANCH: Format = Format { name: "branch of a file's index", tag: *b"TWib", version: 1 };

const ENTRY_BYTES: usize = size_of::<u128>() + size_of::<u32>();
/// Those of an entry's last word that are its row's number. The others are the summary of its contents.
const ROW_BITS: u32 = IndexRun::ROWS.ilog2();

/// The index of [`IndexRun::ROWS`] consecutive rows of a file, or of fewer at its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexRun {
    /// The calls of the rows that were not left out. In a file with ids the others are here too, under marked keys.
    pub calls: Option<NodeRef>,
    /// The ids that these rows were the first to have, if the file has ids.
    pub ids: Option<NodeRef>,
    /// Whether any row was left out.
    pub has_left_out: bool,
}

impl IndexRun {
    /// How many rows a run has.
    pub const ROWS: u64 = 1 << 21;

    /// The root of each of its trees.
    pub fn roots(&self) -> impl Iterator<Item = &NodeRef> {
        self.calls.iter().chain(&self.ids)
    }
}

/// One row in an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexEntry {
    /// What identifies its call, or its id.
    pub key: u128,
    /// Its number within its run.
    pub row: u32,
    /// What its key leaves out.
    pub contents: Contents,
}

/// A call's weight or fields. A call with fields has the weight 1, so it never needs both.
///
/// The low eleven bits are a summary, which is all that earlier releases kept. The others are a fingerprint: the weight
/// itself, a hash of the fields, or 0 if it is not known. They are stored, so the way in which they are made must never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contents(pub u64);

impl Contents {
    /// Of an entry that the first releases made.
    pub const UNKNOWN: Self = Self(0);
    const SUMMARY_BITS: u32 = u32::BITS - ROW_BITS;
    /// Smaller summaries are weights, and the others are hashes of fields.
    const FIRST_HASH: u16 = 1 << 10;

    /// Those of a call.
    #[inline]
    pub fn of(weight: u32, fields: Option<Fields>) -> Self {
        let Some(Fields { duration, kind, is_answered, imei, cell }) = fields else {
            return Self::new(1 + (weight.wrapping_sub(1) % u32::from(Self::FIRST_HASH - 1)) as u16, weight.into());
        };
        // No two durations that are under 17 minutes apart have one summary.
        let others = mix_all([(kind as u64) << 8 | u64::from(is_answered), imei, cell]);
        let summary = Self::FIRST_HASH + (others as u16).wrapping_add(duration) % Self::FIRST_HASH;
        Self::new(summary, mix_all([others, duration.into()]) | 1)
    }

    /// Whether the call has fields.
    pub fn has_fields(self) -> bool {
        self.summary() >= Self::FIRST_HASH
    }

    /// Those of the same call without its fields.
    pub fn without_fields(self) -> Self {
        if self.has_fields() { Self::of(1, None) } else { self }
    }

    /// Whether a call with the `other` contents may have these, as far as they are known.
    pub fn may_equal(self, other: Self) -> bool {
        self == other || self == Self::new(other.summary(), 0) || self == Self::UNKNOWN
    }

    fn new(summary: u16, fingerprint: u64) -> Self {
        Self(fingerprint << Self::SUMMARY_BITS | u64::from(summary))
    }

    fn summary(self) -> u16 {
        (self.0 % (1 << Self::SUMMARY_BITS)) as u16
    }

    /// Those that a small weight with this summary has.
    fn implied_by(summary: u16) -> Self {
        Self::new(summary, summary.into())
    }
}

impl IndexEntry {
    const TIME_SHIFT: u32 = u128::BITS - Time::BITS;

    /// A call's time, and then 96 bits of a hash of its ends, so that an index is in the order of time. It leaves the
    /// weight out, since `--ignore-weights` does not make it another call. Keys are stored, so this must never change.
    #[inline]
    pub fn key_of(Edge { src, dst, time, .. }: Edge) -> u128 {
        u128::from(time) << Self::TIME_SHIFT | xxh3_128([src, dst].map(u64::to_le_bytes).as_flattened()) >> Time::BITS
    }

    /// The key of a call between the same two numbers at another time.
    #[inline]
    pub fn key_at(key: u128, time: Time) -> u128 {
        u128::from(time) << Self::TIME_SHIFT | key << Time::BITS >> Time::BITS
    }

    /// The time of the call that has this key.
    #[inline]
    pub fn time_of(key: u128) -> Time {
        (key >> Self::TIME_SHIFT) as Time
    }
}

/// One object of an index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexNode {
    /// Entries in order, of rows that have no time after `latest`.
    #[allow(missing_docs)]
    Leaf { latest: Time, entries: Vec<IndexEntry> },
    /// Leaves in order.
    Branch(Vec<NodeRef>),
}

/// Names a node, and says enough about it for most importers to know that they need not read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRef {
    /// Of its object.
    pub digest: Digest,
    /// Whether it has entries, and not other nodes.
    pub is_leaf: bool,
    /// The high and the low half of its least key.
    pub first: [u64; 2],
    /// Likewise its greatest.
    pub last: [u64; 2],
    /// None of its rows has a later time, so it is of no use once this has left the window.
    pub latest: Time,
}

impl IndexNode {
    /// The most entries that a leaf has.
    pub const ENTRIES_MAX: usize = 1 << 15;
    /// The most leaves that a branch has.
    pub const LEAVES_MAX: usize = Self::leaves_max(IndexRun::ROWS);
    /// No object is larger.
    pub const BYTES_MAX: usize = 1 << 20;

    /// The most leaves that so many rows take. Calls are cut at each step of the window too, so that they leave with it.
    pub const fn leaves_max(rows: u64) -> usize {
        const CUTS_MAX: u64 = 10;
        let leaves = rows.div_ceil(Self::ENTRIES_MAX as u64) + CUTS_MAX;
        (if rows < leaves { rows } else { leaves }) as usize
    }

    /// Its object, and the reference to that. A node is never empty.
    pub fn encode(&self) -> (NodeRef, Bytes) {
        let object = match self {
            Self::Leaf { latest, entries } => Self::encode_leaf(*latest, entries),
            Self::Branch(leaves) => BRANCH.encode(leaves),
        };
        (self.reference(&object).expect("a node is not empty"), object)
    }

    /// Whole contents follow the entries, unless their summaries say it all, as in most files that have no fields.
    fn encode_leaf(latest: Time, entries: &[IndexEntry]) -> Bytes {
        let has_contents = entries.iter().any(|it| it.contents != Contents::implied_by(it.contents.summary()));
        LEAF.seal(size_of::<Time>() + 1 + entries.len() * (ENTRY_BYTES + size_of::<Contents>()), |bytes| {
            bytes.extend(latest.to_le_bytes());
            bytes.push(has_contents.into());
            for entry in entries {
                bytes.extend(entry.key.to_le_bytes());
                bytes.extend((u32::from(entry.contents.summary()) << ROW_BITS | entry.row).to_le_bytes());
            }
            entries.iter().filter(|_| has_contents).for_each(|entry| bytes.extend(entry.contents.0.to_le_bytes()));
        })
    }

    /// Checks an object and reads it. The reference follows from the object alone.
    pub fn decode(object: &[u8]) -> Result<(NodeRef, Self), FormatError> {
        let (format, node) = if object.starts_with(&BRANCH.tag) {
            let leaves: Vec<NodeRef> = BRANCH.decode(object)?;
            let is_sound = leaves.len() <= Self::LEAVES_MAX && leaves.iter().all(|leaf| leaf.is_leaf);
            (BRANCH, is_sound.then_some(Self::Branch(leaves)))
        } else {
            let earlier = [FIRST_LEAF, SECOND_LEAF].into_iter().find(|format| format.labels(object));
            let is_earlier = earlier.is_some();
            (LEAF, Self::leaf(&earlier.unwrap_or(LEAF).open(object)?, is_earlier))
        };
        node.and_then(|node| Some((node.reference(object)?, node))).ok_or(FormatError::Malformed(format.name))
    }

    fn leaf(payload: &[u8], is_earlier: bool) -> Option<Self> {
        let (latest, rest) = payload.split_first_chunk()?;
        let (entries, whole) = match rest {
            _ if is_earlier => (rest, &[][..]),
            [0, rest @ ..] => (rest, &[][..]),
            [1, rest @ ..] => rest.split_at(rest.len() / (ENTRY_BYTES + size_of::<Contents>()) * ENTRY_BYTES),
            _ => return None,
        };
        let ((entries, []), (whole, [])) = (entries.as_chunks::<ENTRY_BYTES>(), whole.as_chunks()) else { return None };
        let entry = |(number, &[key @ .., a, b, c, d]): (usize, &[u8; ENTRY_BYTES])| {
            let word = u32::from_le_bytes([a, b, c, d]);
            let contents = match whole.get(number) {
                Some(&whole) => Contents(u64::from_le_bytes(whole)),
                None if is_earlier => Contents::new((word >> ROW_BITS) as u16, 0),
                None => Contents::implied_by((word >> ROW_BITS) as u16),
            };
            IndexEntry { key: u128::from_le_bytes(key), row: word % (1 << ROW_BITS), contents }
        };
        let entries = Vec::from_iter(entries.iter().enumerate().map(entry));
        let is_sound = entries.len() <= Self::ENTRIES_MAX && entries.is_sorted();
        is_sound.then_some(Self::Leaf { latest: Time::from_le_bytes(*latest), entries })
    }

    fn reference(&self, object: &[u8]) -> Option<NodeRef> {
        let halves = |entry: &IndexEntry| [(entry.key >> 64) as u64, entry.key as u64];
        let (first, last, latest) = match self {
            Self::Leaf { latest, entries } => (halves(entries.first()?), halves(entries.last()?), *latest),
            Self::Branch(leaves) => {
                (leaves.first()?.first, leaves.last()?.last, leaves.iter().map(|leaf| leaf.latest).max()?)
            }
        };
        Some(NodeRef { digest: Digest::of(object), is_leaf: matches!(self, Self::Leaf { .. }), first, last, latest })
    }
}

impl NodeRef {
    /// From its least key to its greatest.
    pub fn keys(&self) -> std::ops::RangeInclusive<u128> {
        let join = |[high, low]: [u64; 2]| u128::from(high) << 64 | u128::from(low);
        join(self.first)..=join(self.last)
    }

    /// Whether all of its calls are gone for good, given the [latest time](crate::Window::latest_expired) that is.
    pub fn has_expired(&self, expired: Option<Time>) -> bool {
        Some(self.latest) <= expired
    }

    /// What it is called in the [folder of indexes](crate::FileIndex::folder), as a node of this source's file.
    pub fn name(&self, source: &Source) -> String {
        format!("{:010}-{:.16}-{:.32}", self.latest, Digest::of(source.as_str().as_bytes()), self.digest)
    }

    /// The latest time of the node that has this name, unless no node could have it.
    pub fn latest_in_name(name: &str) -> Option<Time> {
        let is_hex = |part: &str, digits| part.len() == digits && part.bytes().all(|byte| byte.is_ascii_hexdigit());
        let [latest, source, digest] = Vec::from_iter(name.split('-'))[..] else { return None };
        (is_hex(latest, 10) && is_hex(source, 16) && is_hex(digest, 32)).then(|| latest.parse().ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaf(keys: &[u128]) -> IndexNode {
        IndexNode::Leaf {
            latest: 9,
            entries: keys.iter().map(|&key| IndexEntry { key, row: 3, contents: Contents::UNKNOWN }).collect(),
        }
    }

    #[test]
    fn a_leaf_keeps_its_rows_contents_and_one_of_the_first_version_knows_none() {
        let entry = IndexEntry { key: 5, row: IndexRun::ROWS as u32 - 1, contents: Contents(2047) };
        let node = IndexNode::Leaf { latest: 9, entries: vec![entry] };
        assert_eq!(IndexNode::decode(&node.encode().1).unwrap().1, node);
        let first = FIRST_LEAF.seal(0, |bytes| bytes.extend([&[9, 0, 0, 0, 5][..], &[0; 15], &[3, 0, 0, 0]].concat()));
        assert_eq!(IndexNode::decode(&first).unwrap().1, leaf(&[5]));
        assert_eq!([1, 1023, 1024, u32::MAX].map(|weight| Contents::of(weight, None).summary()), [1, 1023, 1, 3]);
    }

    #[test]
    fn any_change_of_a_weight_or_a_field_shows_and_the_second_version_knows_only_summaries() {
        let fields = |cell| Fields { duration: 60, kind: crate::CallKind::Voice, is_answered: true, imei: 7, cell };
        let all = (1..3_000).flat_map(|it| [Contents::of(it, None), Contents::of(1, Some(fields(it.into())))]);
        let entries = Vec::from_iter((0..).zip(all).map(|(row, contents)| IndexEntry { key: 5, row, contents }));
        for one in &entries {
            assert_eq!(entries.iter().filter(|other| other.contents.may_equal(one.contents)).count(), 1);
        }
        for entries in [entries[..1].to_vec(), entries] {
            let node = IndexNode::Leaf { latest: 9, entries };
            assert_eq!(IndexNode::decode(&node.encode().1).unwrap().1, node);
        }
        let second = SECOND_LEAF.seal(0, |bytes| bytes.extend([&[9, 0, 0, 0][..], &[0; 16], &[0, 0, 32, 0]].concat()));
        let IndexNode::Leaf { entries, .. } = IndexNode::decode(&second).unwrap().1 else { panic!("it is a leaf") };
        assert_eq!([1, 2, 1024].map(|it| entries[0].contents.may_equal(Contents::of(it, None))), [true, false, true]);
    }

    #[test]
    fn a_node_keeps_its_layout_and_its_name() {
        let (reference, object) = leaf(&[5]).encode();
        assert_eq!(*LEAF.open(&object).unwrap(), [&[9, 0, 0, 0, 0, 5][..], &[0; 15], &[3, 0, 0, 0]].concat());
        let name = reference.name(&Source::new("abc").unwrap());
        assert_eq!(name, format!("0000000009-ba7816bf8f01cfea-{:.32}", Digest::of(&object)));
        assert_eq!([&name, &format!("{name}/..")].map(|name| NodeRef::latest_in_name(name)), [Some(9), None]);

        let branch = IndexNode::Branch(vec![reference, leaf(&[7, u128::MAX]).encode().0]);
        let (reference, object) = branch.encode();
        assert_eq!(reference.keys(), 5..=u128::MAX);
        assert_eq!(IndexNode::decode(&object), Ok((reference, branch)));
    }

    #[test]
    fn a_node_that_an_importer_could_not_use_is_refused() {
        let branch = IndexNode::Branch(vec![leaf(&[1]).encode().0]).encode().0;
        for object in [
            leaf(&[2, 1]).encode().1,
            leaf(&vec![1; IndexNode::ENTRIES_MAX + 1]).encode().1,
            IndexNode::Branch(vec![branch]).encode().1,
            BRANCH.encode(&Vec::<NodeRef>::new()),
            LEAF.seal(0, |bytes| bytes.extend([0; 5])),
            LEAF.seal(0, |bytes| bytes.extend([0; 26])),
        ] {
            assert!(IndexNode::decode(&object).is_err());
        }
    }
}
