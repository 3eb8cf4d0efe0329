//! One good row of a file, and the hashes by which it is known.
//!
//! The cluster keeps these hashes for good, so the way in which they are made must never change.

use std::num::NonZero;

use tidewater_model::hash::{mix, mix_all};
use tidewater_model::{Contents, Edge, Fields, FileVersion, IndexEntry, Inserts, SampledLine, Time};
use tidewater_records::Place;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

#[derive(Clone, Copy)]
pub struct GoodRow {
    /// How many good rows come before it.
    pub number: u64,
    pub place: Place,
    pub call: Edge,
    /// A file is the same one whichever of these are read. Only its [contents](Self::contents) differ.
    pub fields: Option<Fields>,
    pub id: Option<u128>,
    /// What an index has for that id if an earlier release made it, if that differs.
    pub earlier_id: Option<NonZero<u128>>,
    /// A hash of the row as it is written.
    pub text: u64,
    /// Whether its call is older than the window.
    pub is_old: bool,
}

impl GoodRow {
    /// Its call's key in an index.
    #[inline]
    pub fn key(&self) -> u128 {
        IndexEntry::key_of(self.call)
    }

    /// A hash of its call with the weight and the fields. That of several rows is the sum of theirs.
    #[inline]
    pub fn contents(&self) -> u32 {
        let Edge { src, dst, weight, time } = self.call;
        let call = mix_all([src, dst, u64::from(weight) << 32 | u64::from(time)]);
        self.fields.map_or(call, |Fields { duration, kind, is_answered, imei, cell }| {
            mix_all([call, u64::from(duration) << 16 | (kind as u64) << 8 | u64::from(is_answered), imei, cell])
        }) as u32
    }

    /// As much of those as an index keeps.
    #[inline]
    pub fn indexed_contents(&self) -> Contents {
        Contents::of(self.call.weight, self.fields)
    }

    /// A row that is left out, or is old, becomes a call from a number to itself. That has no effect but to use up the row's
    /// `seq`, so the source has no gap.
    #[inline]
    pub fn add_to(&self, calls: &mut Inserts, counts: bool) {
        if counts && !self.is_old {
            calls.push(self.call, self.fields)
        } else {
            calls.push(Edge { src: 0, dst: 0, ..self.call }, None)
        }
    }

    /// The ids under which the cluster may have it.
    pub fn ids(&self) -> impl Iterator<Item = u128> {
        self.id.into_iter().chain(self.earlier_id.map(NonZero::get))
    }

    /// Whether another file's line, which is written as this row is, was read as the same record.
    pub fn is_read_like(&self, line: SampledLine) -> bool {
        match self.id.and(line.id) {
            Some(_) => self.ids().any(|id| Self { id: Some(id), ..*self }.as_sampled().id == line.id),
            None => self.as_sampled().call == line.call,
        }
    }

    pub fn as_sampled(&self) -> SampledLine {
        let hash = |key: u128| xxh3_128(&key.to_le_bytes()) as u32;
        SampledLine { text: self.text, call: hash(self.key()), id: self.id.map(hash) }
    }
}

/// 31 bits of a hash of a call, by which to tell two calls apart. It is not stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sketch(pub u32);

impl Sketch {
    /// Of any call that has left the window, whose key an index may no longer have.
    pub const EXPIRED: Self = Self(0);

    /// Of the call with this [key](GoodRow::key), whatever its lowest bits are.
    #[inline]
    pub fn of(key: u128, expired: Option<Time>) -> Self {
        let bits = 1 << 31 | mix((key >> 64) as u64) as u32;
        if Some(IndexEntry::time_of(key)) <= expired { Self::EXPIRED } else { Self(bits) }
    }
}

/// The hash of a file's calls so far, and of their ids if they have any.
#[derive(Default)]
pub struct RunningHash {
    rows: u64,
    hasher: Xxh3Default,
    contents: u32,
}

impl RunningHash {
    #[inline]
    pub fn add(&mut self, row: &GoodRow) {
        let Edge { src, dst, weight, time } = row.call;
        self.rows += 1;
        self.contents = self.contents.wrapping_add(row.contents());
        self.hasher.update([src, dst, u64::from(weight) << 32 | u64::from(time)].map(u64::to_le_bytes).as_flattened());
        if let Some(id) = row.id {
            self.hasher.update(&id.to_le_bytes());
        }
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The sum of the rows' [contents](GoodRow::contents).
    pub fn contents(&self) -> u32 {
        self.contents
    }

    pub fn version(&self) -> FileVersion {
        let hash = self.hasher.digest128();
        FileVersion { rows: self.rows, hash: [(hash >> 64) as u64, hash as u64] }
    }
}
