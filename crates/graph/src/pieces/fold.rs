//! The holder's side: merging a tail into its piece.
//!
//! Replaying a tail into a graph would cost what the owner paid to apply it. So the tail is sorted instead, and merged
//! with the sorted piece in one pass.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::format::{FormatError, append, take};
use tidewater_model::hash::Map;
use tidewater_model::{Mark, VertexId};

use super::PieceVertex;
use super::order::{self, key};
use super::records::{self, Attribute, Code, Ends, MALFORMED, Rare, RecordWriter};
use crate::activities::StoredActivity;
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
    /// Their share of the seal. A fold hashes only the pairs that change, and checks the others by their bytes.
    edges_seal: u32,
    edges_crc: u32,
    /// The [`Attributes`] of the vertices that have any, in order.
    attributes: Box<[u8]>,
    /// The ends of the last record that was folded, from which the next one's differ.
    last: Ends,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Attributes {
    id: VertexId,
    is_hub: bool,
    mark: Option<Mark>,
    activity: Vec<u8>,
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
        if crc(0, &self.folded.edges) != self.folded.edges_crc {
            return Err(FormatError::Checksum("piece"));
        }
        let (edges, seal_change) = merge_edges(&self.folded.edges, &tail)?;
        let edges_seal = self.folded.edges_seal.wrapping_add(seal_change);
        let mut counts = Counts::default();
        let attributes = merge_attributes(&self.folded.attributes, &tail, &mut counts)?;
        if counts.sum().wrapping_add(edges_seal) != self.seal {
            return Err(FormatError::Checksum("piece"));
        }
        let edges_crc = crc(0, &edges);
        Ok(FoldedPiece { edges: edges.into(), edges_seal, edges_crc, attributes: attributes.into(), last: tail.last })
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

    /// Its vertices, in the order of their ids.
    pub fn vertices(&self) -> Result<Vec<PieceVertex>, FormatError> {
        let mut vertices = BTreeMap::new();
        let mut attributes = &*self.attributes;
        while !attributes.is_empty() {
            let Attributes { id, is_hub, mark, activity } = take(&mut attributes)?;
            vertices.insert(id, PieceVertex { id, is_hub, mark, activity, neighbours: Vec::new() });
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

/// Also returns what the tail adds to the seal.
fn merge_edges(old: &[u8], tail: &SortedTail) -> Result<(Vec<u8>, u32), FormatError> {
    let mut merged = MergedEdges { records: RecordWriter::default(), counts: Counts::default() };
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
    Ok((merged.records.bytes, merged.counts.sum()))
}

fn merge_attributes(mut old: &[u8], tail: &SortedTail, counts: &mut Counts) -> Result<Vec<u8>, FormatError> {
    let mut merged = Vec::with_capacity(old.len());
    let mut changes = tail.attributes.iter().peekable();
    let mut next_old: Option<Attributes> = None;
    loop {
        while next_old.is_none() && !old.is_empty() {
            next_old = Some(take::<Attributes>(&mut old)?).filter(|vertex| !tail.gone.contains_key(&vertex.id));
        }
        let ids = next_old.iter().map(|vertex| vertex.id).chain(changes.peek().map(|(id, _)| *id));
        let Some(id) = ids.min() else { return Ok(merged) };
        let mut vertex =
            next_old.take_if(|vertex| vertex.id == id).unwrap_or(Attributes { id, ..Attributes::default() });
        while let Some((_, change)) = changes.next_if(|(changed, _)| *changed == id) {
            match change {
                Attribute::Mark(mark) => vertex.mark = *mark,
                Attribute::IsHub(is_hub) => vertex.is_hub = *is_hub,
                Attribute::Activity(patch) => vertex.activity = patch.apply(&vertex.activity).ok_or(MALFORMED)?,
            }
        }
        if vertex != (Attributes { id, ..Attributes::default() }) {
            counts.count_mark(Sign::ADD, id, vertex.mark);
            counts.count_activity(Sign::ADD, id, StoredActivity::of(&vertex.activity));
            append(&mut merged, &vertex);
        }
    }
}
