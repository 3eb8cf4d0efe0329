//! The crossings of several replicas, as one sequence in the order of their cutoffs. It does no I/O.
//!
//! A value can cross a threshold and come back between two supersteps of one replica, while another ends a superstep
//! in between and shows it. From a cutoff that two replicas have in common, their crossings say at every later
//! superstep of either who is on different sides in the two, and so who crosses from one superstep to the next.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::{Position, VertexId};
use tidewater_programs::Row;

use super::trail::Untold;
use crate::{Crossing, Crossings, Stamp};

/// One replica's part.
pub(super) struct Strand<'a> {
    pub run: &'a Crossings,
    /// Who, where the run starts, is not on the client's side. `None` if they have had no cutoff in common.
    pub untold: Option<&'a Untold>,
}

/// A superstep of the sequence.
pub(super) struct Step {
    /// The index of its strand.
    pub strand: usize,
    pub stamp: Stamp,
    /// Who has crossed since the step before. History has a row only for those who crossed in this step's own replica.
    pub crossed: Vec<(VertexId, Option<Row>)>,
}

pub(super) struct Interleaving {
    pub steps: Vec<Step>,
    /// For everyone who appears, a value on the side where the client had them at the start.
    known: BTreeMap<VertexId, u64>,
    /// For each strand, who is on the other side at its end than at the end of the sequence, if that is known.
    apart: Vec<Option<BTreeSet<VertexId>>>,
}

impl Interleaving {
    /// The first strand is the feed's own, and no other goes beyond its last cutoff. The client is at `start`.
    /// `None` if two replicas differ at the same cutoff.
    pub(super) fn of(strands: &[Strand], start: Position) -> Option<Self> {
        let mut visits = BTreeMap::<_, (Stamp, Vec<&Crossing>)>::new();
        for (index, Strand { run, .. }) in strands.iter().enumerate() {
            let key = |stamp: Stamp| (stamp.cutoff, index, stamp.superstep);
            let ends = run.ends.iter().filter(|end| end.superstep > run.after && end.cutoff > start);
            visits.extend(ends.map(|&end| (key(end), (end, Vec::new()))));
            for crossing in &run.crossings {
                visits.entry(key(crossing.stamp)).or_insert((crossing.stamp, Vec::new())).1.push(crossing);
            }
        }
        let untold = strands.iter().map(|strand| strand.untold);
        let mut known = BTreeMap::from_iter(untold.clone().flatten().flatten().map(|(&id, &value)| (id, value)));
        let mut apart = Vec::from_iter(untold.map(|it| it.map(|it| BTreeSet::from_iter(it.keys().copied()))));
        let (mut steps, mut reached) = (Vec::new(), start);
        for ((cutoff, strand, _), (stamp, crossings)) in visits {
            let Some(own_apart) = &mut apart[strand] else {
                apart[strand] = (cutoff == reached).then(BTreeSet::new);
                continue;
            };
            for crossing in &crossings {
                known.entry(crossing.id).or_insert(crossing.before);
                toggle(own_apart, crossing.id);
            }
            if strand > 0 && cutoff <= reached {
                if cutoff == reached && !own_apart.is_empty() {
                    return None;
                }
                continue;
            }
            let crossed = std::mem::take(own_apart);
            for (_, other) in apart.iter_mut().enumerate().filter(|&(index, _)| index != strand) {
                other.iter_mut().for_each(|other| crossed.iter().for_each(|&id| toggle(other, id)));
            }
            let rows = BTreeMap::from_iter(crossings.iter().map(|crossing| (crossing.id, crossing.after)));
            let crossed = crossed.into_iter().map(|id| (id, rows.get(&id).copied())).collect();
            steps.push(Step { strand, stamp, crossed });
            reached = reached.max(cutoff);
        }
        Some(Self { steps, known, apart })
    }

    pub(super) fn count(&self) -> usize {
        self.steps.iter().map(|step| step.crossed.len()).sum()
    }

    /// The whole sequence, once every row has been filled in.
    pub(super) fn crossings(&self, program: usize, column: usize) -> Vec<Crossing> {
        let (mut known, mut crossings) = (self.known.clone(), Vec::new());
        for &Step { stamp, ref crossed, .. } in &self.steps {
            for &(id, row) in crossed {
                let after = row.expect("the rows have been filled in");
                let before = known.insert(id, after[column]).expect("whoever crosses has appeared in a strand");
                crossings.push(Crossing { stamp, id, before, after, has_converged: stamp.has_converged(program) });
            }
        }
        crossings
    }

    /// What each strand's next run starts from, once the client has been told these crossings.
    pub(super) fn into_untold(mut self, told: &[Crossing], column: usize) -> Vec<Option<Untold>> {
        self.known.extend(told.iter().map(|crossing| (crossing.id, crossing.after[column])));
        let with_values = |apart: BTreeSet<_>| apart.into_iter().map(|id| (id, self.known[&id])).collect();
        self.apart.into_iter().map(|apart| apart.map(with_values)).collect()
    }
}

fn toggle(set: &mut BTreeSet<VertexId>, id: VertexId) {
    if !set.remove(&id) {
        set.insert(id);
    }
}

#[cfg(test)]
mod tests {
    use super::super::trail::tests::run;
    use super::*;

    /// Each crossing's cutoff and vertex, and whether history has its row.
    fn outline(values: &[&[u64]], cutoffs: [&[Position]; 2], is_known: bool) -> Vec<(Position, VertexId, bool)> {
        let ([own, other], none) = (cutoffs.map(|cutoffs| run(values, cutoffs)), Untold::new());
        let strands =
            [Strand { run: &own, untold: Some(&none) }, Strand { run: &other, untold: is_known.then_some(&none) }];
        let steps = Interleaving::of(&strands, 0).unwrap().steps;
        let crossed =
            |step: &Step| Vec::from_iter(step.crossed.iter().map(|it| (step.stamp.cutoff, it.0, it.1.is_some())));
        steps.iter().flat_map(crossed).collect()
    }

    #[test]
    fn what_either_replica_alone_has_seen_is_told_there_and_back() {
        let values: [&[u64]; 3] = [&[0, 9, 0, 0, 0], &[0, 0, 9, 0, 0], &[0, 9, 9, 9, 9]];
        let expected = [(1, 0, true), (1, 2, true), (2, 0, false), (2, 1, true), (3, 1, false)];
        assert_eq!(outline(&values, [&[0, 2, 4], &[0, 1, 3]], true), expected);
    }

    #[test]
    fn a_replica_counts_only_from_the_first_cutoff_in_common() {
        let values: [&[u64]; 1] = [&[0, 9, 0, 9, 0]];
        assert_eq!(outline(&values, [&[0, 2, 4], &[0, 1, 2, 3]], false), [(3, 0, true), (4, 0, false)]);
    }

    #[test]
    fn replicas_that_differ_at_one_cutoff_are_not_interleaved() {
        let (runs, none) = ([run(&[&[0, 0, 0]], &[0, 2]), run(&[&[0, 9, 9]], &[0, 1, 2])], Untold::new());
        assert!(Interleaving::of(&runs.each_ref().map(|run| Strand { run, untold: Some(&none) }), 0).is_none());
    }
}
