//! Many inserts, with their fields beside them, so that those without fields take no more room.

use serde::{Deserialize, Serialize};

use crate::{Edge, Fields};

/// The fields of some updates, by their positions. It is empty until one of them has any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldColumn(Vec<Option<Fields>>);

impl FieldColumn {
    /// Whether no update has fields.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of one update.
    #[inline]
    pub fn get(&self, position: usize) -> Option<Fields> {
        self.0.get(position).copied().flatten()
    }

    /// Gives an update its fields, if it has any.
    #[inline]
    pub fn add(&mut self, position: usize, fields: Option<Fields>) {
        if fields.is_some() {
            self.0.resize(self.0.len().max(position + 1), None);
            self.0[position] = fields;
        }
    }

    /// The updates that have fields, in order.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Fields)> {
        self.0.iter().enumerate().filter_map(|(position, fields)| Some((position, (*fields)?)))
    }

    /// What it takes in memory.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// Whether all fields belong to inserts that may have them. `insert` gives the one at a position.
    pub(crate) fn suits(&self, insert: impl Fn(usize) -> Option<Edge>) -> bool {
        self.0.last() != Some(&None)
            && self.iter().all(|(position, fields)| insert(position).is_some_and(|insert| fields.suit(insert)))
    }
}

/// The rows of a file or of a bulk chunk.
///
/// ```
/// # use tidewater_model::{Edge, GivenFields, Inserts};
/// let call = Edge { src: 7, dst: 8, weight: 1, time: 1_800_000_000 };
/// let rows = [(call, None), (call, GivenFields { cell: Some(12), ..GivenFields::default() }.resolve()), (call, None)];
/// assert!(Inserts::from_iter(rows).iter().eq(rows));
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Inserts {
    pub edges: Vec<Edge>,
    pub fields: FieldColumn,
}

impl Inserts {
    /// Adds one at the end.
    #[inline]
    pub fn push(&mut self, edge: Edge, fields: Option<Fields>) {
        self.fields.add(self.edges.len(), fields);
        self.edges.push(edge);
    }

    /// Each with its fields.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Edge, Option<Fields>)> {
        self.edges.iter().enumerate().map(|(position, &edge)| (edge, self.fields.get(position)))
    }

    /// Keeps those that pass a test, which is given each in order.
    pub fn retain(&mut self, mut is_kept: impl FnMut(Edge) -> bool) {
        if self.fields.is_empty() {
            self.edges.retain(|&edge| is_kept(edge));
        } else {
            let verdicts = Vec::from_iter(self.edges.iter().map(|&edge| is_kept(edge)));
            if verdicts.contains(&false) {
                *self = self.iter().zip(verdicts).filter_map(|(row, is_kept)| is_kept.then_some(row)).collect();
            }
        }
    }
}

impl From<Vec<Edge>> for Inserts {
    fn from(edges: Vec<Edge>) -> Self {
        Self { edges, fields: FieldColumn::default() }
    }
}

impl FromIterator<(Edge, Option<Fields>)> for Inserts {
    fn from_iter<Rows: IntoIterator<Item = (Edge, Option<Fields>)>>(rows: Rows) -> Self {
        let mut inserts = Self::default();
        rows.into_iter().for_each(|(edge, fields)| inserts.push(edge, fields));
        inserts
    }
}
