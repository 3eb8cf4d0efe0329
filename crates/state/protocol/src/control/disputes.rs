//! What follows when serving replicas have different digests at a consistency check.
//!
//! One of them is wrong, and only a majority can say which. Every replica outside the majority is *disputed*: readers
//! refuse it, and it recomputes from its own checkpoint. It is served again once it agrees with another at a later
//! consistency check, and it halts if it differs a second time.

use std::cmp::Reverse;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use super::consistency_checks::{Arrival, ConsistencyCheck};
use super::replica::{Checkpoint, Dismissal, Halt, ReplicaState};
use super::state::ControlState;

/// A replica's results have differed from another's, and it has not agreed with any since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    /// The epoch whose results differed.
    pub epoch: u64,
    /// The consistency check at which they did.
    pub cutoff: Position,
    /// Whether that epoch was itself a recomputation after an earlier difference.
    pub is_repeated: bool,
}

/// The checkpoints of disputed replicas, newest first. They are copied only if nothing else has the graph.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DisputedCheckpoints {
    /// Those from before a consistency check at which their replica still agreed with another.
    pub agreed: Vec<Checkpoint>,
    /// The rest, whose graphs may be wrong.
    pub doubtful: Vec<Checkpoint>,
}

/// Why an operator's word is not taken for a replica.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TrustError {
    #[error("replica {0} is not disputed; see `tidewater status`")]
    NotDisputed(usize),
    #[error("other replicas have agreed against replica {0}; restart one of its workers, and it starts from theirs")]
    Outvoted(usize),
}

/// Whether the epoch that saved a checkpoint went on to agree with another replica at this consistency check.
fn vouches_for(consistency_check: &ConsistencyCheck, checkpoint: &Checkpoint) -> bool {
    let majority = consistency_check.majority().filter(|_| consistency_check.arrivals.len() >= 2);
    let agrees = |arrival: &Arrival| arrival.epoch == checkpoint.epoch.number && Some(arrival.digest) == majority;
    checkpoint.cutoff <= consistency_check.cutoff && consistency_check.arrivals.iter().any(agrees)
}

impl ControlState {
    pub(super) fn note_arrival(&mut self, cutoff: Position, arrival: Arrival) {
        let is_shadow = self.replica(arrival.replica).is_shadow();
        let Some(replica) = self.replicas.get_mut(arrival.replica).filter(|it| it.is_running(arrival.epoch)) else {
            return;
        };
        replica.met = replica.met.max(cutoff);
        // An epoch that is known to differ would otherwise count against the other side's recomputation.
        if !self.refused_epochs.contains(&arrival.epoch)
            && let Some(consistency_check) = self.consistency_checks.note(cutoff, arrival, is_shadow).cloned()
            && consistency_check.arrivals.len() > 1
        {
            self.compare(&consistency_check);
            let kept = self.checkpoints().filter(|checkpoint| vouches_for(&consistency_check, checkpoint));
            self.agreed = kept.chain(&self.agreed).max_by_key(|checkpoint| checkpoint.cutoff).cloned();
        }
        self.stop_disputed_epochs();
    }

    fn compare(&mut self, consistency_check: &ConsistencyCheck) {
        let majority = consistency_check.majority();
        let cutoff = consistency_check.cutoff;
        for &Arrival { replica, epoch, digest, .. } in &consistency_check.arrivals {
            let Some(replica) = self.replicas.get_mut(replica) else { continue };
            let before = replica.dispute;
            if Some(digest) != majority {
                self.refused_through = self.declared.superstep;
                if self.refused_epochs.insert(epoch) && before.is_none_or(|before| before.epoch < epoch) {
                    replica.dispute = Some(Dispute { epoch, cutoff, is_repeated: before.is_some() });
                }
            } else if before.is_some_and(|before| (before.epoch, before.cutoff) == (epoch, cutoff)) {
                // A third replica has broken the tie in its favour.
                self.refused_epochs.remove(&epoch);
                replica.dispute = None;
            } else if before.is_some_and(|before| before.epoch < epoch && before.cutoff < cutoff) {
                replica.dispute = None;
            }
            self.revision += u64::from(replica.dispute != before);
        }
    }

    /// A disputed epoch runs on, unread, for as long as another replica may yet arrive and take its side.
    pub(super) fn stop_disputed_epochs(&mut self) {
        for number in 0..self.replicas.len() {
            let Some(Dispute { epoch, cutoff, is_repeated }) = self.replicas[number].dispute else { continue };
            let is_awaited = self.serving().any(|(_, other)| other.epoch.is_some() && other.may_reach(cutoff));
            let replica = &mut self.replicas[number];
            if is_awaited || !replica.is_running(epoch) {
                continue;
            }
            if is_repeated {
                let reason = format!(
                    "the results of replica {number} differ from another's at position {cutoff}, though it has \
                     computed them anew; see `tidewater trust --help`"
                );
                replica.halted = Some(Halt { reason, unreadable: None, is_shared: false });
            } else {
                replica.dismissal = Some(Dismissal::Disputed);
            }
        }
    }

    /// What a backup falls back on while every replica is disputed.
    pub fn disputed_checkpoints(&self) -> DisputedCheckpoints {
        let is_agreed = |it: &Checkpoint| {
            self.agreed.as_ref() == Some(it)
                || self.consistency_checks.iter().any(|consistency_check| vouches_for(consistency_check, it))
        };
        let disputed = self.replicas.iter().filter(|replica| replica.dispute.is_some());
        let mut checkpoints = Vec::from_iter(disputed.flat_map(|replica| &replica.checkpoints));
        let given_up = self.agreed.as_ref().filter(|agreed| !checkpoints.is_empty() && !checkpoints.contains(agreed));
        checkpoints.extend(given_up);
        let checkpoints = Vec::from_iter(self.without_outdated(checkpoints.iter().copied()));
        let (agreed, doubtful) =
            checkpoints.into_iter().sorted_by_key(|it| Reverse(it.cutoff)).cloned().partition(is_agreed);
        DisputedCheckpoints { agreed, doubtful }
    }

    /// Whether two serving replicas are in step, and so agree with each other.
    pub(super) fn has_majority(&self) -> bool {
        self.serving().filter(|&(number, _)| self.is_in_step(number)).count() > 1
    }

    /// The newest epoch of this replica, if it is in a dispute that no other replica can settle.
    pub fn may_trust(&self, replica: usize) -> Result<u64, TrustError> {
        let state = self.replica(replica);
        if state.dispute.is_none() {
            Err(TrustError::NotDisputed(replica))
        } else if self.has_majority() || !state.holds_log() {
            Err(TrustError::Outvoted(replica))
        } else {
            Ok(state.epoch_number())
        }
    }

    /// An operator's word ends such a dispute. The others may then borrow the trusted replica's checkpoints.
    ///
    /// One that was trusted before is overruled. It would otherwise be served alongside, and lend its graph to the
    /// replica that was chosen against it.
    pub(super) fn trust(&mut self, epoch: u64) {
        let Some(trusted) = self.replica_numbers().find(|&number| self.may_trust(number) == Ok(epoch)) else { return };
        let is_served = |it: &&mut ReplicaState| it.epoch.is_some() && it.dispute.is_none() && !it.is_shadow();
        for overruled in self.replicas.iter_mut().filter(is_served) {
            let epoch = overruled.epoch_number();
            let reason = format!("an operator has trusted replica {trusted} against it; restart one of its workers");
            overruled.dispute =
                Some(Dispute { epoch, cutoff: self.consistency_checks.newest_cutoff(), is_repeated: true });
            overruled.halted = Some(Halt { reason, unreadable: None, is_shared: false });
            self.refused_epochs.insert(epoch);
            self.refused_through = self.declared.superstep;
        }
        // The trusted replica may yet reach a consistency check at which an overruled one has left its digest.
        self.consistency_checks.forget_arrivals();
        self.replicas[trusted].dispute = None;
        self.replicas[trusted].dismiss(Dismissal::Trusted);
        self.revision += 1;
    }
}
