//! A history to run a program through, and how one is made up.

use std::fmt;

use fastrand::Rng;
use itertools::Itertools;
use tidewater_compute::rehearsal::Act;
use tidewater_model::{Change, Edge, Mark, Rank, VertexId};
use tidewater_programs::{HUB_DEGREE, TRIANGLE_DEGREE_MAX};

/// The first number of those that call in crowds.
const CROWD: VertexId = 1_000_000;
/// Enough callers to put a vertex in no triangle, and enough to make it a hub.
const CROWD_SIZES: [u64; 2] = [TRIANGLE_DEGREE_MAX as u64, HUB_DEGREE as u64 * 3 / 2];
/// Ids that a program would lose by narrowing them, or take for "none".
const LARGE_IDS: [VertexId; 3] = [447_700_900_123, 1 << 63, u64::MAX];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Case {
    pub workers: usize,
    /// The last superstep ends with the list.
    pub steps: Vec<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Change(Change),
    /// So many other numbers each call this one.
    Crowd {
        callee: VertexId,
        size: u64,
    },
    /// Those calls expire.
    Disperse {
        callee: VertexId,
        size: u64,
    },
    /// This superstep computes everything anew.
    FullRun,
    /// The vertex migrates once this superstep is over.
    Move {
        id: VertexId,
        to: Rank,
    },
    EndOfSuperstep,
}

impl Step {
    /// The numbers that it names.
    pub(crate) fn ids(&mut self) -> Vec<&mut VertexId> {
        match self {
            Self::Change(Change::Insert(Edge { src, dst, .. }) | Change::Expire { src, dst }) => vec![src, dst],
            Self::Change(Change::Flag(id) | Change::Clear(id) | Change::Unflag(id) | Change::MarkIf { id, .. })
            | Self::Move { id, .. } => vec![id],
            Self::Crowd { callee, .. } | Self::Disperse { callee, .. } => vec![callee],
            Self::Change(Change::Forget(_)) => unreachable!("no history has forgets"),
            Self::FullRun | Self::EndOfSuperstep => Vec::new(),
        }
    }

    pub(crate) fn changes(self) -> Vec<Change> {
        match self {
            Self::Change(change) => vec![change],
            Self::Crowd { callee, size } => (CROWD..CROWD + size).map(|src| crate::call(src, callee)).collect(),
            Self::Disperse { callee: dst, size } => {
                (CROWD..CROWD + size).map(|src| Change::Expire { src, dst }).collect()
            }
            Self::FullRun | Self::Move { .. } | Self::EndOfSuperstep => Vec::new(),
        }
    }
}

impl Case {
    /// Few vertices, so that changes meet, and a first superstep that builds a graph for the later ones to disturb.
    pub(crate) fn draw(seed: u64, named: &[VertexId]) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let workers = rng.usize(1..=4);
        let mut ids = Vec::from_iter((0..rng.u64(3..=14)).chain(named.iter().copied()).unique());
        if rng.u8(..4) == 0 {
            ids.extend(LARGE_IDS);
        }
        let heaviest = [1, 3, 3, 300, u32::MAX][rng.usize(..5)];
        let crowd = [CROWD_SIZES[0], CROWD_SIZES[0], CROWD_SIZES[1]].get(rng.usize(..24)).copied();
        let mut writer = Writer { rng, ids, heaviest, edges: Vec::new() };

        let mut steps = Vec::new();
        let popular = writer.id();
        for superstep in 0..writer.rng.usize(2..=12) {
            let changes =
                if superstep == 0 { writer.rng.usize(..=3 * writer.ids.len()) } else { writer.rng.usize(1..=4) };
            steps.extend((0..changes).map(|_| Step::Change(writer.change(superstep == 0))));
            match (crowd, writer.rng.u8(..4)) {
                (Some(size), 0 | 1) => steps.push(Step::Crowd { callee: popular, size }),
                (Some(size), 2) => steps.push(Step::Disperse { callee: popular, size }),
                _ => {}
            }
            if writer.rng.u8(..10) == 0 {
                steps.push(Step::FullRun);
            }
            let moves = if workers > 1 { writer.rng.usize(..4) } else { 0 };
            steps.extend((0..moves).map(|_| Step::Move { id: writer.id(), to: writer.rng.usize(..workers) }));
            steps.push(Step::EndOfSuperstep);
        }
        steps.pop();
        Self { workers, steps }
    }

    /// Its steps, not counting the ends of supersteps.
    pub(crate) fn size(&self) -> usize {
        self.supersteps().map(<[Step]>::len).sum()
    }

    pub(crate) fn acts(&self) -> Vec<Act> {
        let act = |steps: &[Step]| {
            let mut act = Act::default();
            for &step in steps {
                match step {
                    Step::FullRun => act.is_full_run = true,
                    Step::Move { id, to } => _ = act.moves.insert(id, to % self.workers),
                    _ => act.changes.extend(step.changes()),
                }
            }
            act
        };
        self.supersteps().map(act).collect()
    }

    fn supersteps(&self) -> impl Iterator<Item = &[Step]> {
        self.steps.split(|step| *step == Step::EndOfSuperstep)
    }
}

/// Makes up changes among a few vertices.
struct Writer<'a> {
    rng: &'a mut Rng,
    ids: Vec<VertexId>,
    heaviest: u32,
    /// Every edge that there has been.
    edges: Vec<(VertexId, VertexId)>,
}

impl Writer<'_> {
    fn id(&mut self) -> VertexId {
        self.ids[self.rng.usize(..self.ids.len())]
    }

    fn change(&mut self, is_building: bool) -> Change {
        let known = self.rng.choice(self.edges.iter().copied());
        let (src, dst) = match (self.rng.u8(..if is_building { 12 } else { 20 }), known) {
            (0 | 1, _) => return Change::Flag(self.id()),
            (2, _) => return Change::Clear(self.id()),
            (3, Some(repeated)) => repeated,
            (4, Some((src, dst))) => (dst, src),
            (12, _) => return Change::Unflag(self.id()),
            (13 | 14, Some(repeated)) => repeated,
            (15.., Some((src, dst))) => return Change::Expire { src, dst },
            _ => (self.id(), self.id()),
        };
        self.edges.push((src, dst));
        let weight = if self.rng.bool() { 1 } else { self.rng.u32(1..=self.heaviest) };
        Change::Insert(Edge { src, dst, weight, time: 0 })
    }
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "  workers: {}", self.workers)?;
        for (steps, number) in self.supersteps().zip(1..) {
            writeln!(formatter, "  superstep {number}: {}", steps.iter().format("; "))?;
        }
        Ok(())
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Change(Change::Insert(Edge { src, dst, weight: 1, .. })) => write!(out, "{src} calls {dst}"),
            Self::Change(Change::Insert(Edge { src, dst, weight, .. })) => {
                write!(out, "{src} calls {dst} {weight} times")
            }
            Self::Change(Change::Expire { src, dst }) => write!(out, "the calls of {src} to {dst} expire"),
            Self::Change(Change::Flag(id)) => write!(out, "{id} is flagged"),
            Self::Change(Change::Clear(id)) => write!(out, "{id} is cleared"),
            Self::Change(Change::Forget(_)) => unreachable!("no history has forgets"),
            Self::Change(Change::Unflag(id)) => write!(out, "{id} loses its mark"),
            Self::Change(Change::MarkIf { id, expected, mark }) => {
                write!(out, "{id} becomes {} if it is {}", Mark::state_name(mark), Mark::state_name(expected))
            }
            Self::Crowd { callee, size } => write!(out, "{size} numbers from {CROWD} up call {callee}"),
            Self::Disperse { callee, size } => {
                write!(out, "the calls of {size} numbers from {CROWD} up to {callee} expire")
            }
            Self::FullRun => out.write_str("everything is computed anew"),
            Self::Move { id, to } => write!(out, "afterwards {id} moves to worker {to}"),
            Self::EndOfSuperstep => Ok(()),
        }
    }
}
