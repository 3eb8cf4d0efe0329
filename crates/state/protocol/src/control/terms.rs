//! How the control log takes a replica from one term to the next.
//!
//! An amendment counts at once, so the coordinators watch the new term's workers from then on. The leader takes it up
//! after a superstep of its choice. Until it declares a superstep in the new term the old term's records count, and from
//! then on they do not. The next amendment must wait until a superstep of the new term is complete.
//!
//! A repair waits for neither: it may follow any term, and from then on no record of an earlier term counts.
//! One of several replicas is then out of step, until it reaches a consistency check after the repair, where it is compared.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::Rank;

use super::replica::{Declaration, ReplicaState};
use super::state::{ControlRecord, ControlState};
use crate::epoch::{Epoch, Member};
use crate::messages::Heartbeat;
use crate::term::Amendment;

/// A term that has been logged, and has yet to complete a superstep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transition {
    /// How it differs from the term before.
    pub amendment: Amendment,
    /// The workers of the term before, if some of them leave. Those are still needed, and are not free for other work.
    pub former_members: Option<Vec<Member>>,
    /// Whether it has declared a superstep, or is a repair. Either fences the earlier terms.
    pub is_declared: bool,
}

impl ReplicaState {
    /// The number of the newest epoch's newest term.
    pub fn term_number(&self) -> u64 {
        self.epoch.as_ref().map_or(0, |epoch| epoch.term.number)
    }

    /// Whether a repair has begun the newest term, and that has yet to complete a superstep.
    pub fn is_repairing(&self) -> bool {
        self.transition.as_ref().is_some_and(|transition| transition.amendment.is_repair)
    }

    /// Whether this worker joins in a term that has yet to complete a superstep.
    pub fn is_joining(&self, member: &Member) -> bool {
        self.transition.as_ref().is_some_and(|transition| transition.amendment.joining.contains(member))
    }

    /// Whether a coordinator must tell a worker of the newest epoch, or of its present members. A worker that is at
    /// work in an epoch hears of its terms from the leader, unless a repair begins them. One that a repair has left out
    /// is told again when that has ended, if it has kept its share meanwhile.
    pub fn is_news_to(&self, worker: &Heartbeat) -> bool {
        let Some(epoch) = &self.epoch else { return false };
        let is_unled =
            || epoch.term.is_repair() || self.is_joining(&worker.member) || !self.members().contains(&worker.member);
        let keeps_in_vain =
            || worker.term.kept.is_some() && !self.is_repairing() && !self.members().contains(&worker.member);
        epoch.number > worker.epoch
            || (epoch.number == worker.epoch && epoch.term.number >= worker.term.number && keeps_in_vain())
            || (epoch.replica != worker.replica && self.is_joining(&worker.member))
            || (epoch.number == worker.epoch && epoch.term.members_since > worker.term.number && is_unled())
    }

    /// The term of the newest declaration.
    fn declared_term(&self) -> u64 {
        self.term_number() - u64::from(self.transition.as_ref().is_some_and(|transition| !transition.is_declared))
    }
}

impl ControlState {
    /// Whether a later term has let go of the worker that has this rank in `epoch`.
    pub fn has_vacated(&self, epoch: &Epoch, rank: Rank) -> bool {
        let newest = self.replica(epoch.replica).epoch.as_ref();
        newest.is_some_and(|newest| {
            newest.number == epoch.number
                && newest.term.number > epoch.term.number
                && !newest.members.contains(epoch.member(rank))
        })
    }

    /// The declaration that a leader which starts in this term must reach. After a repair that is its own replica's, which
    /// then follows the others' cutoffs as any does that is behind.
    pub fn inherited_by(&self, epoch: &Epoch) -> Declaration {
        if epoch.term.is_repair() && epoch.replicas > 1 { self.replica(epoch.replica).declared } else { self.declared }
    }

    /// Whether a repair has ended this term of an epoch.
    pub fn has_repaired(&self, epoch: &Epoch) -> bool {
        let newest = self.replica(epoch.replica).epoch.as_ref();
        newest.is_some_and(|newest| newest.number == epoch.number && newest.term.last_repair > epoch.term.number)
    }

    pub(super) fn amend(&mut self, amendment: Amendment) {
        let Some(number) = self.replicas.iter().position(|replica| replica.is_running(amendment.epoch)) else { return };
        let is_at_work_elsewhere = |member: &Member| {
            self.replicas.iter().enumerate().any(|(other, it)| other != number && it.has_member(&member.name))
        };
        if amendment.joining.iter().any(is_at_work_elsewhere) {
            return;
        }
        let replica = &mut self.replicas[number];
        let is_repair = amendment.is_repair;
        let is_ready = (is_repair || replica.transition.is_none()) && replica.has_recovered();
        let amended = replica.epoch.as_ref().filter(|_| is_ready).and_then(|epoch| amendment.apply_to(epoch));
        // A worker that is still joining may have no superstep to go back to, so it is no survivor. A returning worker
        // may take the place of its former run.
        let is_sound = |epoch: &Epoch| {
            let is_new = |member: &Member| epoch.members.iter().filter(|it| it.name == member.name).count() == 1;
            amendment.joining.iter().all(is_new)
                && epoch.members.iter().all(|it| !replica.is_joining(it) || amendment.joining.contains(it))
        };
        let Some(amended) = amended.filter(is_sound) else { return };
        self.worker_statuses.retain(|name, _| amendment.joining.iter().all(|member| member.name != *name));
        let former_members = (!is_repair && !amendment.vacated.is_empty()).then(|| replica.members().to_vec());
        replica.transition = Some(Transition { amendment: amendment.clone(), former_members, is_declared: is_repair });
        let amended = Arc::clone(replica.epoch.insert(Arc::new(amended)));
        self.note_amendment(&amendment, &amended);
        self.revision += 1;
    }

    /// Whether a record is from a term whose records count. If so, notes how far that shows a new term to have come.
    pub(super) fn admit_by_term(&mut self, record: &ControlRecord) -> bool {
        let (ControlRecord::Declare { epoch, term, .. }
        | ControlRecord::Complete { epoch, term, .. }
        | ControlRecord::Checkpoint { epoch, term, .. }) = *record
        else {
            return true;
        };
        let Some(replica) = self.replicas.iter_mut().find(|replica| replica.epoch_number() == epoch) else {
            return true;
        };
        let is_newest = term == replica.term_number();
        match (record, &mut replica.transition) {
            // A checkpoint is listed with the newest term's workers, so they must be the ones that saved it.
            (ControlRecord::Checkpoint { .. }, _) => {
                return replica.epoch.as_ref().is_some_and(|epoch| term >= epoch.term.members_since);
            }
            (ControlRecord::Declare { .. }, Some(transition)) if is_newest => transition.is_declared = true,
            (ControlRecord::Complete { .. }, Some(Transition { is_declared: true, amendment, .. })) if is_newest => {
                self.repairs.completed += u64::from(amendment.is_repair);
                if amendment.is_repair {
                    replica.missed = replica.missed.max(replica.met);
                }
                let is_over = amendment.is_repair || amendment.resizing.is_none();
                replica.transition = None;
                self.revision += 1;
                if is_over {
                    self.note_settled(epoch);
                }
                return true;
            }
            _ => {}
        }
        term == replica.declared_term()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::Superstep;

    use super::*;
    use crate::control::{Arrival, EpochEvent};

    fn log(state: &mut ControlState, record: ControlRecord) {
        state.apply(state.position + 1, record);
    }

    fn declare(term: u64, superstep: Superstep) -> ControlRecord {
        ControlRecord::Declare { epoch: 1, term, declaration: Declaration { superstep, ..Declaration::default() } }
    }

    fn admit(term: u64, name: &str) -> ControlRecord {
        let member = Member { name: name.into(), machine: name.into(), ..Epoch::on_machines(["m"]).members.remove(0) };
        ControlRecord::Amend(Box::new(Amendment { epoch: 1, term, joining: vec![member], ..Amendment::default() }))
    }

    /// Two workers that have declared two supersteps, and a third that joins in term 1.
    fn amended() -> ControlState {
        let mut state = ControlState::default();
        let claim = ControlRecord::Claim(Arc::new(Epoch::on_machines(["a", "b"])));
        for record in [claim, declare(0, 1), admit(1, "early"), declare(0, 2), admit(1, "c"), admit(1, "late")] {
            log(&mut state, record);
        }
        assert_eq!(Vec::from_iter(state.members().map(|member| &*member.machine)), ["a", "b", "c"]);
        state
    }

    #[test]
    fn the_old_term_counts_until_the_new_one_declares() {
        let mut state = amended();
        let complete = |term, superstep| ControlRecord::Complete { epoch: 1, term, superstep };
        for (record, declared, completed, term) in [
            (complete(1, 2), 2, 0, 1),
            (complete(0, 2), 2, 2, 1),
            (declare(0, 3), 3, 2, 1),
            (declare(2, 4), 3, 2, 1),
            (declare(1, 4), 4, 2, 1),
            (declare(0, 5), 4, 2, 1),
            (complete(0, 4), 4, 2, 1),
            (admit(2, "d"), 4, 2, 1),
            (complete(1, 4), 4, 4, 1),
            (admit(2, "c"), 4, 4, 1),
            (admit(2, "d"), 4, 4, 2),
        ] {
            log(&mut state, record.clone());
            let found = (state.declared.superstep, state.highest_completed(), state.replica(0).term_number());
            assert_eq!(found, (declared, completed, term), "{record:?}");
        }
    }

    #[test]
    fn a_repair_fences_the_old_term_at_once_and_counts_when_it_completes_or_falls_back() {
        let mut state = ControlState::default();
        let first = Epoch::on_machines("abcde".chars());
        let repair = |state: &ControlState, lost| {
            let epoch = state.replica(0).epoch.as_ref().unwrap();
            ControlRecord::Amend(Box::new(Amendment::repair(epoch, lost, vec![], "").unwrap()))
        };
        let complete = |term, superstep| ControlRecord::Complete { epoch: 1, term, superstep };
        for record in [ControlRecord::Claim(Arc::new(first.clone())), declare(0, 1), declare(0, 2), admit(1, "f")] {
            log(&mut state, record);
        }
        for (lost, term) in [(vec![0], 1), (vec![0, 5], 2)] {
            let record = repair(&state, lost);
            log(&mut state, record);
            assert_eq!(state.replica(0).term_number(), term, "the joining worker must be left out");
        }
        [complete(0, 2), declare(0, 3), declare(1, 3)].into_iter().for_each(|record| log(&mut state, record));
        assert_eq!((state.declared.superstep, state.highest_completed(), state.has_repaired(&first)), (2, 0, true));

        [declare(2, 5), complete(2, 5)].into_iter().for_each(|record| log(&mut state, record));
        let second = ControlRecord::Claim(Arc::new(Epoch { number: 2, reason: "why".into(), ..first }));
        [repair(&state, vec![2]), second].into_iter().for_each(|record| log(&mut state, record));
        let repairs = state.repairs();
        assert_eq!((repairs.completed, repairs.fallbacks, repairs.last_fallback.as_deref()), (1, 1, Some("why")));

        log(&mut state, ControlRecord::Dated { term: 0, event: EpochEvent::Settled(1, 2), unix_ms: 9 });
        let told = state.past_amendments().iter().map(|past| (past.term, &past.epoch));
        let told = told.map(|(term, past)| (term, past.worker_count, past.is_ready, past.ready_ms));
        assert_eq!(Vec::from_iter(told), [(1, 6, false, None), (2, 4, true, Some(9)), (3, 3, false, None)]);
    }

    /// Two replicas that are in step. Each worker is named after its machine.
    fn two_replicas() -> ControlState {
        let replica = |(replica, names): (usize, &str)| {
            let epoch = Epoch {
                number: replica as u64 + 1,
                replica,
                replicas: 2,
                members: named(names),
                ..Epoch::on_machines([0])
            };
            let declared = Declaration { superstep: 2, ..Declaration::default() };
            ReplicaState { epoch: Some(Arc::new(epoch)), declared, declarations: 2, met: 5, ..ReplicaState::default() }
        };
        ControlState::default().assuming_replicas(["abcd", "wxyz"].into_iter().enumerate().map(replica).collect())
    }

    fn named(names: &str) -> Vec<Member> {
        let members = Epoch::on_machines(names.chars()).members.into_iter();
        members.map(|member| Member { name: member.machine.clone(), ..member }).collect()
    }

    /// Logs a repair of replica 0, and returns its workers' names.
    fn refill(state: &mut ControlState, lost: &[Rank], replacements: &str) -> String {
        let repair =
            Amendment::repair(state.replica(0).epoch.as_ref().unwrap(), lost.to_vec(), named(replacements), "");
        log(state, ControlRecord::Amend(Box::new(repair.unwrap())));
        state.replica(0).members().iter().map(|member| &*member.name).collect()
    }

    #[test]
    fn a_replacement_is_at_work_nowhere_else_and_is_named_again_until_it_has_completed_a_superstep() {
        let state = &mut two_replicas();
        assert_eq!([refill(state, &[1], "w"), refill(state, &[1], "c")], ["abcd", "abcd"]);
        assert_eq!(refill(state, &[1], "S"), "aScd");
        assert_eq!(refill(state, &[3], "T"), "aScd", "S has nothing to go back to");
        assert_eq!(refill(state, &[1, 3], "Sd"), "aScd");
        assert_eq!(state.replica(0).term_number(), 2);
    }

    #[test]
    fn a_refilled_replica_is_in_step_only_once_it_has_reached_a_consistency_check_since() {
        let met =
            |cutoff| ControlRecord::Met { cutoff, arrival: Arrival { replica: 0, epoch: 1, superstep: 2, digest: 0 } };
        let state = &mut two_replicas();
        refill(state, &[1], "S");
        // The first is from the old term's leader.
        for record in [met(6), ControlRecord::Complete { epoch: 1, term: 1, superstep: 2 }, met(7)] {
            assert_eq!((state.is_in_step(0), state.is_last_in_step(1)), (false, true), "before {record:?}");
            log(state, record);
        }
        assert!(state.is_in_step(0));
    }

    #[test]
    fn a_checkpoint_is_listed_only_with_the_workers_that_saved_it() {
        let mut state = amended();
        let saved = |term, base| ControlRecord::Checkpoint { epoch: 1, term, base, head: base, cutoff: 0 };
        let complete = ControlRecord::Complete { epoch: 1, term: 1, superstep: 3 };
        for record in [saved(0, 1), declare(1, 3), complete, saved(1, 2), admit(2, "d"), saved(1, 3), saved(2, 4)] {
            log(&mut state, record);
        }
        assert_eq!(Vec::from_iter(state.checkpoints().map(|it| (it.base, it.epoch.members.len()))), [(4, 4), (2, 3)]);
    }
}
