//! Making a failing history smaller for as long as it still fails.

use std::collections::BTreeSet;
use std::mem::discriminant;

use tidewater_model::{Change, Edge};

use crate::case::{Case, Step};
use crate::judge::Finding;

/// A smaller history is taken only if it fails in the same way, so that one mistake is not traded for another.
pub(crate) fn shrink(mut case: Case, mut finding: Finding, find: impl Fn(&Case) -> Option<Finding>) -> (Case, Finding) {
    let kind = discriminant(&finding);
    let mut adopt = |case: &mut Case, smaller: Case| {
        let found = find(&smaller).filter(|found| discriminant(found) == kind);
        found.map(|found| (*case, finding) = (smaller, found)).is_some()
    };
    loop {
        let before = case.clone();
        let mut length = case.steps.len().next_power_of_two();
        while length > 0 {
            // From the end, where whatever follows the failure goes in a few attempts.
            let mut end = case.steps.len();
            while end > 0 {
                let (start, mut smaller) = (end.saturating_sub(length), case.clone());
                smaller.steps.drain(start..end);
                adopt(&mut case, smaller);
                end = start;
            }
            length /= 2;
        }
        for workers in 1..case.workers {
            let smaller = Case { workers, ..case.clone() };
            if adopt(&mut case, smaller) {
                break;
            }
        }
        for index in 0..case.steps.len() {
            for step in simpler(case.steps[index]) {
                let mut smaller = case.clone();
                smaller.steps[index] = step;
                if adopt(&mut case, smaller) {
                    break;
                }
            }
        }
        let ids = BTreeSet::from_iter(case.steps.iter_mut().flat_map(Step::ids).map(|id| *id));
        for (&old, new) in ids.iter().zip(1..).filter(|&(&old, new)| new < old) {
            let mut smaller = case.clone();
            smaller.steps.iter_mut().flat_map(Step::ids).filter(|id| **id == old).for_each(|id| *id = new);
            adopt(&mut case, smaller);
        }
        if case == before {
            return (case, finding);
        }
    }
}

/// The simplest first.
fn simpler(step: Step) -> Vec<Step> {
    let below = |number: u64| {
        [1, number / 2, number - number.div_ceil(8)].into_iter().filter(move |it| (1..number).contains(it))
    };
    match step {
        Step::Crowd { size: 1, .. } | Step::Disperse { size: 1, .. } => {
            step.changes().into_iter().map(Step::Change).collect()
        }
        Step::Change(Change::Insert(edge)) => below(edge.weight.into())
            .map(|weight| Step::Change(Change::Insert(Edge { weight: weight as u32, ..edge })))
            .collect(),
        Step::Crowd { callee, size } => below(size).map(|size| Step::Crowd { callee, size }).collect(),
        Step::Disperse { callee, size } => below(size).map(|size| Step::Disperse { callee, size }).collect(),
        _ => Vec::new(),
    }
}
