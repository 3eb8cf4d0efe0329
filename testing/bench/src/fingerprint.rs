//! A graph in two numbers. Both are sums over its edges, so parts add up, and a change costs only what it touches.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, Sub};
use std::str::FromStr;

use rayon::prelude::*;
use tidewater_graph::edge_checksum;
use tidewater_model::Edge;
use tidewater_workload::{Share, World};

const SLICES: u32 = 256;

/// How many edges there are, and a checksum of their ends and weights. It is written `EDGES:CHECKSUM`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint {
    pub(crate) edges: u64,
    pub(crate) checksum: u64,
}

impl Fingerprint {
    /// Generates the whole graph that comes before the stream, on all cores.
    pub fn of_base(world: &World) -> Self {
        slices().map(|slice| Self::of(world.base(slice))).sum()
    }

    pub(crate) fn of(edges: impl Iterator<Item = Edge>) -> Self {
        edges.map(|edge| Self { edges: 1, checksum: edge_checksum(edge.src, edge.dst, edge.weight) }).sum()
    }
}

pub(crate) fn slices() -> impl ParallelIterator<Item = Share> {
    Share::WHOLE.split(SLICES).collect::<Vec<_>>().into_par_iter()
}

impl Add for Fingerprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { edges: self.edges.wrapping_add(other.edges), checksum: self.checksum.wrapping_add(other.checksum) }
    }
}

impl Sub for Fingerprint {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { edges: self.edges.wrapping_sub(other.edges), checksum: self.checksum.wrapping_sub(other.checksum) }
    }
}

impl Sum for Fingerprint {
    fn sum<Parts: Iterator<Item = Self>>(parts: Parts) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{:016x}", self.edges, self.checksum)
    }
}

impl FromStr for Fingerprint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (edges, checksum) = text.split_once(':')?;
            Some(Self { edges: edges.parse().ok()?, checksum: u64::from_str_radix(checksum, 16).ok()? })
        };
        parse().ok_or("write a fingerprint as EDGES:CHECKSUM, the way that --fingerprint-only prints it")
    }
}
