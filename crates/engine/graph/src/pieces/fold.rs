//! The holder's side: merging a tail into its piece.
//!
//! Replaying a tail into a graph would cost what the owner paid to apply it. So the tail is sorted instead, and merged
//! with the sorted piece in one pass.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_model::format::{FormatError, append, take};
use tidewater_model::hash::Map;
use tidewater_model::{Mark, VertexId};

use super::PieceVertex;
use super::order::{self, key};
use super::records::{self, Attribute, Code, Ends, MALFORMED, Rare, RecordWriter};
use crate::activities::{ActivityPatch, StoredActivity};
use crate::check::crc;
use crate::counts::Sign;
use crate::{Counts, EdgePair};

/// A piece as of one superstep. A clone is cheap, and can be read on any thread.
#[derive(Clone, Debug, Default)]
pub struct Piece {
    /// What has been folded.
    pub folded: Arc<FoldedPiece>,
    /// The records of every chunk since, in order. A part has whole chunks.
    pub tail: Vec<Arc<[u8]>>,
    /// That of the last chunk.
    pub seal: u32,
}

/// A piece without a tail.
#[derive(Debug, Default)]
pub struct FoldedPiece {
    /// A record for each edge pair, in [order].
    edges: Box<[u8]>,
    /// The [`Attributes`] of the vertices that have any, in order.
    attributes: Box<[u8]>,
    /// A fold works out only how its tail changes the seal, and checks the rest by the CRC of its bytes.
    seal: u32,
    crc: u32,
    /// The ends of the last record that was folded, from which the next one's differ.
    last: Ends,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Attributes<'a> {
    id: VertexId,
    is_hub: bool,
    mark: Option<Mark>,
    activity: &'a [u8],
}

impl<'a> Attributes<'a> {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Result<Self, FormatError> {
        let (id, is_hub, mark, length): (_, _, _, usize) = take(bytes)?;
        Ok(Self { id, is_hub, mark, activity: bytes.split_off(..length).ok_or(MALFORMED)? })
    }

    fn append_to(self, bytes: &mut Vec<u8>) {
        append(bytes, &(self.id, self.is_hub, self.mark, self.activity.len()));
        bytes.extend_from_slice(self.activity);
    }

    fn count(self, sign: Sign, counts: &mut Counts) {
        counts.count_mark(sign, self.id, self.mark);
        counts.count_activity(sign, self.id, StoredActivity::of(self.activity));
    }
}

/// A [`Code`] with this bit is a position among [`SortedTail::large`].
const LARGE: u64 = 1 << 63;

/// What a tail comes to.
#[derive(Default)]
struct SortedTail {
    /// The last word on each edge pair.
    edges: Vec<(Ends, Code)>,
    large: Vec<EdgePair>,
    /// By vertex, and then as they were written.
    attributes: Vec<(VertexId, Attribute)>,
    /// The vertices that have left, if only to return, with how many edges and attributes had been read by then.
    gone: Map<VertexId, [usize; 2]>,
    last: Ends,
}

impl Piece {
    /// The same piece without a tail. It fails unless that has the owner's seal.
    pub fn fold(&self) -> Result<FoldedPiece, FormatError> {
        let tail = self.sort_tail()?;
        let mut change = Counts::default();
        let old = &*self.folded;
        let edges = merge_edges(&old.edges, &tail, &mut change)?;
        let attributes = merge_attributes(&old.attributes, &tail, &mut change)?;
        if crc(crc(0, &old.edges), &old.attributes) != old.crc || old.seal.wrapping_add(change.sum()) != self.seal {
            return Err(FormatError::Checksum("piece"));
        }
        let crc = crc(crc(0, &edges), &attributes);
        Ok(FoldedPiece { edges: edges.into(), attributes: attributes.into(), seal: self.seal, crc, last: tail.last })
    }

    /// The size of the tail.
    pub fn tail_bytes(&self) -> usize {
        self.tail.iter().map(|part| part.len()).sum()
    }

    fn sort_tail(&self) -> Result<SortedTail, FormatError> {
        let mut tail = SortedTail { last: self.folded.last, ..SortedTail::default() };
        let SortedTail { edges, large, attributes, gone, last } = &mut tail;
        edges.reserve(self.tail_bytes() / 8);
        for part in &self.tail {
            records::read(
                part,
                last,
                #[inline(always)]
                |ends, body| {
                    match body {
                        Ok(code) => edges.push((ends, code)),
                        Err(rare) => match *rare {
                            Rare::Edges(pair) => {
                                edges.push((ends, Code(LARGE | large.len() as u64)));
                                large.push(pair);
                            }
                            Rare::Gone => _ = gone.insert(ends[0], [edges.len(), attributes.len()]),
                            Rare::Attribute(attribute) => attributes.push((ends[0], attribute)),
                        },
                    }
                    Ok(())
                },
            )?;
        }
        if !gone.is_empty() {
            let mut positions = [0..usize::MAX, 0..usize::MAX];
            let mut stands = |kind: usize, id: VertexId| positions[kind].next() >= gone.get(&id).map(|read| read[kind]);
            edges.retain(|(ends, _)| stands(0, ends[0]));
            attributes.retain(|(id, _)| stands(1, *id));
            let resets =
                || [Attribute::Mark(None), Attribute::IsHub(false), Attribute::Activity(ActivityPatch::whole(&[]))];
            attributes.splice(..0, gone.keys().flat_map(|&id| resets().map(|reset| (id, reset))));
        }
        *edges = order::latest(edges);
        attributes.sort_by_key(|&(id, _)| id);
        Ok(tail)
    }
}

impl FoldedPiece {
    /// Its size.
    pub fn bytes(&self) -> usize {
        self.edges.len() + self.attributes.len()
    }

    /// How much of that is marks, notes and activities.
    pub fn attribute_bytes(&self) -> usize {
        self.attributes.len()
    }

    /// Its vertices, in the order of their ids.
    pub fn vertices(&self) -> Result<Vec<PieceVertex>, FormatError> {
        let mut vertices = BTreeMap::new();
        let mut attributes = &*self.attributes;
        while !attributes.is_empty() {
            let Attributes { id, is_hub, mark, activity } = Attributes::take(&mut attributes)?;
            vertices.insert(id, PieceVertex { id, is_hub, mark, activity: activity.into(), neighbours: Vec::new() });
        }
        // A vertex's edge pairs nearly always come in one run, so its list is looked up and allocated once.
        let mut end_run = |id: VertexId, run: &mut Vec<_>| {
            if !run.is_empty() {
                vertices
                    .entry(id)
                    .or_insert_with(|| PieceVertex { id, ..PieceVertex::default() })
                    .neighbours
                    .append(run);
            }
        };
        let mut run = Vec::new();
        let mut run_id = 0;
        records::read(&self.edges, &mut Ends::default(), |[id, other], body| {
            if id != run_id {
                end_run(std::mem::replace(&mut run_id, id), &mut run);
            }
            run.push((other, body.map(Code::edges).or_else(|rare| large_pair(&rare))?));
            Ok(())
        })?;
        end_run(run_id, &mut run);
        vertices.values_mut().for_each(|vertex| vertex.neighbours.sort_unstable_by_key(|&(id, _)| id));
        Ok(vertices.into_values().collect())
    }
}

fn large_pair(rare: &Rare) -> Result<EdgePair, FormatError> {
    if let Rare::Edges(pair) = rare { Ok(*pair) } else { Err(MALFORMED) }
}

/// Writes the edge pairs that are left, and counts the difference from the old ones.
struct MergedEdges {
    records: RecordWriter,
    counts: Counts,
}

impl MergedEdges {
    #[inline(always)]
    fn push(&mut self, ends: Ends, code: Code, large: &[EdgePair]) {
        if code.0 >= LARGE {
            self.push_large(ends, large[(code.0 - LARGE) as usize]);
        } else if code.0 != 0 {
            self.records.code(ends, code);
            self.counts.count_edges(Sign::ADD, ends[0], ends[1], code.edges(), false);
        }
    }

    #[cold]
    fn push_large(&mut self, ends: Ends, pair: EdgePair) {
        self.records.edges(ends, pair);
        self.counts.count_edges(Sign::ADD, ends[0], ends[1], pair, false);
    }
}

fn merge_edges(old: &[u8], tail: &SortedTail, change: &mut Counts) -> Result<Vec<u8>, FormatError> {
    let mut merged = MergedEdges { records: RecordWriter::default(), counts: *change };
    merged.records.bytes.reserve(old.len() + 4 * tail.edges.len());
    let mut changes = &tail.edges[..];
    records::read(
        old,
        &mut Ends::default(),
        #[inline(always)]
        |ends, body| {
            let mut is_replaced = !tail.gone.is_empty() && tail.gone.contains_key(&ends[0]);
            while let [(changed, code), rest @ ..] = changes
                && key(*changed) <= key(ends)
            {
                changes = rest;
                merged.push(*changed, *code, &tail.large);
                is_replaced |= *changed == ends;
            }
            match body {
                _ if is_replaced => {
                    let old = body.map(Code::edges).or_else(|rare| large_pair(&rare))?;
                    merged.counts.count_edges(Sign::REMOVE, ends[0], ends[1], old, false);
                }
                Ok(code) => merged.records.code(ends, code),
                Err(rare) => merged.records.edges(ends, large_pair(&rare)?),
            }
            Ok(())
        },
    )?;
    changes.iter().for_each(|&(ends, code)| merged.push(ends, code, &tail.large));
    *change = merged.counts;
    Ok(merged.records.bytes)
}

fn merge_attributes(mut old: &[u8], tail: &SortedTail, change: &mut Counts) -> Result<Vec<u8>, FormatError> {
    let mut merged = Vec::with_capacity(old.len() + old.len() / 4);
    for changes in tail.attributes.chunk_by(|one, next| one.0 == next.0) {
        let id = changes[0].0;
        let mut vertex = Attributes { id, ..Attributes::default() };
        while !old.is_empty() {
            let mut rest = old;
            let next = Attributes::take(&mut rest)?;
            match next.id.cmp(&id) {
                Ordering::Less => merged.extend_from_slice(&old[..old.len() - rest.len()]),
                Ordering::Equal => vertex = next,
                Ordering::Greater => break,
            }
            old = rest;
        }
        vertex.count(Sign::REMOVE, change);
        let mut activity = Cow::Borrowed(vertex.activity);
        for (_, attribute) in changes {
            match attribute {
                Attribute::Mark(mark) => vertex.mark = *mark,
                Attribute::IsHub(is_hub) => vertex.is_hub = *is_hub,
                Attribute::Activity(patch) => activity = patch.apply(&activity).ok_or(MALFORMED)?.into(),
            }
        }
        let vertex = Attributes { activity: &activity, ..vertex };
        vertex.count(Sign::ADD, change);
        if vertex != (Attributes { id, ..Attributes::default() }) {
            vertex.append_to(&mut merged);
        }
    }
    merged.extend_from_slice(old);
    Ok(merged)
}
