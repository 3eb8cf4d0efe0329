//! Consistency checks: the cutoffs at which every replica ends a superstep, so that their progress and results can be compared.
//!
//! The active coordinator puts a [`Record::ConsistencyCheck`](tidewater_model::Record::ConsistencyCheck) into the update log. Each leader
//! ends a superstep at it, and reports that superstep's digest to the control log.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, Superstep};

/// How many consistency checks the control state remembers.
const CONSISTENCY_CHECKS_KEPT: usize = 16;

/// A leader's report that it has completed a superstep at a consistency check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The leader's replica.
    pub replica: usize,
    /// The leader's epoch.
    pub epoch: u64,
    /// The superstep.
    pub superstep: Superstep,
    /// A digest of its graph and all its results. It does not depend on the workers or on placement.
    pub digest: u64,
}

/// One consistency check, which at least one replica has reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsistencyCheck {
    /// Its position in the update log.
    pub cutoff: Position,
    /// The serving replicas that have reached it with the programs that are served now, in the order of arrival.
    pub arrivals: Vec<Arrival>,
    /// The shadow, if it has reached it.
    pub shadow: Option<Arrival>,
}

impl ConsistencyCheck {
    /// The digest that more replicas have than any other. A tie has no majority.
    pub(super) fn majority(&self) -> Option<u64> {
        let votes = |digest| self.arrivals.iter().filter(|arrival| arrival.digest == digest).count();
        let mut digests = self.arrivals.iter().map(|arrival| arrival.digest);
        let first = digests.clone().max_by_key(|&digest| votes(digest))?;
        digests.all(|other| other == first || votes(other) < votes(first)).then_some(first)
    }
}

/// The last few consistency checks, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsistencyChecks(VecDeque<ConsistencyCheck>);

impl ConsistencyChecks {
    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &ConsistencyCheck> + Clone {
        self.0.iter()
    }

    /// The cutoff of the newest, or 0.
    pub fn newest_cutoff(&self) -> Position {
        self.0.back().map_or(0, |newest| newest.cutoff)
    }

    /// The cutoff of the newest that a serving replica has reached, or 0.
    pub fn newest_served_cutoff(&self) -> Position {
        self.iter().rfind(|consistency_check| !consistency_check.arrivals.is_empty()).map_or(0, |newest| newest.cutoff)
    }

    /// Notes an arrival, and returns its consistency check. A replica counts once at each, however many of its epochs get there.
    pub(super) fn note(&mut self, cutoff: Position, arrival: Arrival, is_shadow: bool) -> Option<&ConsistencyCheck> {
        if let Err(place) = self.0.binary_search_by_key(&cutoff, |consistency_check| consistency_check.cutoff) {
            self.0.insert(place, ConsistencyCheck { cutoff, arrivals: Vec::new(), shadow: None });
            self.0.drain(..self.0.len().saturating_sub(CONSISTENCY_CHECKS_KEPT));
        }
        let consistency_check = self.0.iter_mut().find(|consistency_check| consistency_check.cutoff == cutoff)?;
        if is_shadow {
            consistency_check.shadow = Some(arrival);
        } else if consistency_check.arrivals.iter().all(|earlier| earlier.replica != arrival.replica) {
            consistency_check.arrivals.push(arrival);
        }
        Some(consistency_check)
    }

    /// Digests of other programs, or of overruled replicas, say nothing about later ones and must not be compared.
    pub(super) fn forget_arrivals(&mut self) {
        self.0.iter_mut().for_each(|consistency_check| consistency_check.arrivals.clear());
    }

    /// Whether this shadow epoch had the serving replicas' digest, at the newest consistency check that both reached.
    pub(super) fn does_shadow_agree(&self, epoch: u64) -> Option<bool> {
        self.iter().rev().find_map(|consistency_check| {
            let shadow = consistency_check.shadow.filter(|shadow| shadow.epoch == epoch)?;
            Some(shadow.digest == consistency_check.majority()?)
        })
    }
}
