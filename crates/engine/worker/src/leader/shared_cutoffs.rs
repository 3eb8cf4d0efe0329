//! Where one of several replicas ends its supersteps: only at the cutoffs that the control log lists.
//!
//! A replica that has reached the newest cutoff proposes the next, so the quickest waits for no other. The others take
//! the listed cutoffs in turn, and *skip* over some if they fall too far behind.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tidewater_cluster::control::Control;
use tidewater_host::race;
use tidewater_model::Position;
use tidewater_protocol::control::{ControlRecord, ControlState, Cutoffs, Turns};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;

use crate::limits::leader_shared_cutoffs::{CATCH_UP_MAX, SKIP_WAVES_MAX};

/// The pace is the median of this many supersteps, so that one stall does not cause a skip.
const SUPERSTEPS_TIMED: usize = 5;

/// One leader's way along the list of cutoffs.
pub(super) struct SharedCutoffs {
    epoch: Arc<Epoch>,
    control: Control,
    /// The cutoff of this epoch's last superstep.
    last: Option<Position>,
    /// The cutoff that was last agreed on, and its numbers. The list may have moved on by the time that it is declared.
    agreed: Option<(Position, Turns)>,
    /// When the present superstep was given a new cutoff.
    began: Option<Duration>,
    /// How long the last such supersteps took.
    durations: VecDeque<Duration>,
}

impl SharedCutoffs {
    /// `None` for a lone replica, which ends its supersteps where it likes.
    pub(super) fn new(epoch: &Arc<Epoch>, control: &Control) -> Option<Self> {
        (epoch.replicas > 1).then(|| Self {
            epoch: Arc::clone(epoch),
            control: control.clone(),
            last: None,
            agreed: control.read(|state| state.turns_of(0)).map(|turns| (0, turns)),
            began: None,
            durations: VecDeque::new(),
        })
    }

    /// Waits until another replica has listed a cutoff that this one has yet to take.
    pub(super) async fn await_listed(&self) {
        // The control log remembers a failure, and the next proposal reports it.
        drop(self.control.until(|state| (Some(state.cutoffs().newest()) > self.last).then_some(())).await);
    }

    /// The cutoff for a superstep that starts after `position`, with the log read as far as `read`. If none is listed,
    /// it proposes `wanted`.
    pub(super) async fn next(
        &mut self,
        position: Position,
        wanted: Position,
        read: Position,
        now: Duration,
    ) -> Result<Position, EpochError> {
        self.began = Some(now);
        let in_turn = self.steps_in_turn();
        // Nobody waits for a superstep of a replica that is out of step, and a larger one costs less for each update.
        let is_in_step = self.control.read(|state| state.is_in_step(self.epoch.replica));
        let waves = if is_in_step { 1 } else { SKIP_WAVES_MAX.min(self.epoch.members.len() as u64) };
        let reach = position + read.saturating_sub(position) * waves;
        self.agree(wanted, |cutoffs| choose(cutoffs, position, reach, in_turn)).await
    }

    /// The cutoff for a superstep that has already taken the log up to `position`, as a full run does.
    pub(super) async fn at_or_after(&mut self, position: Position) -> Result<Position, EpochError> {
        if self.agreed.is_some_and(|(cutoff, _)| cutoff == position) {
            return Ok(position);
        }
        self.agree(position, |cutoffs| cutoffs.from(position).next()).await
    }

    /// The numbers of the present superstep's cutoff.
    pub(super) fn turns(&self, cutoff: Position) -> Turns {
        self.agreed
            .filter(|&(agreed, _)| agreed == cutoff)
            .expect("a superstep ends at the cutoff that was agreed on")
            .1
    }

    /// Takes note of a superstep's cutoff. Returns whether the superstep skips.
    pub(super) fn note_cutoff(&mut self, cutoff: Position) -> bool {
        let last = self.last.replace(cutoff).filter(|&last| last < cutoff);
        let skips_cutoffs =
            last.is_some_and(|last| !self.control.read(|state| state.cutoffs().are_consecutive(last, cutoff)));
        if skips_cutoffs {
            tracing::debug!(name: "skips of cutoffs", last, cutoff, "this replica has fallen behind, and passes over cutoffs");
        }
        skips_cutoffs
    }

    /// Takes note that the last superstep is over, and its migration too.
    pub(super) fn note_idle(&mut self, now: Duration) {
        self.durations.extend(self.began.take().map(|began| now - began));
        if self.durations.len() > SUPERSTEPS_TIMED {
            self.durations.pop_front();
        }
    }

    fn steps_in_turn(&self) -> usize {
        let median = self.durations.iter().sorted().nth(self.durations.len() / 2);
        median.map_or(1, |&pace| CATCH_UP_MAX.div_duration_f64(pace).ceil() as usize)
    }

    /// Proposes `wanted` until `find` has a listed cutoff, which may be another replica's.
    async fn agree(
        &mut self,
        wanted: Position,
        find: impl Fn(&Cutoffs) -> Option<Position>,
    ) -> Result<Position, EpochError> {
        let verdict = |state: &ControlState| match state.has_superseded(&self.epoch) {
            true => Some(Err(EpochError::Superseded)),
            false => find(state.cutoffs()).map(|cutoff| Ok((cutoff, state.turns_of(cutoff)))),
        };
        let proposing = async {
            loop {
                let turn = |state: &ControlState| {
                    state.may_propose_cutoffs(self.epoch.replica).then(|| state.cutoffs().newest())
                };
                let after = self.control.until(turn).await?;
                self.control
                    .propose(&ControlRecord::Cutoff { epoch: self.epoch.number, after, cutoff: wanted })
                    .await?;
                if let Some(outcome) = self.control.read(verdict) {
                    return Ok(outcome);
                }
            }
        };
        let (cutoff, turns) = match self.control.read(verdict) {
            Some(outcome) => outcome,
            None => race(self.control.until(verdict), proposing).await?,
        }?;
        self.agreed = turns.map(|turns| (cutoff, turns));
        Ok(cutoff)
    }
}

/// The next listed cutoff after `position`. If more than `in_turn` are waiting, it is a later one, but only within
/// `reach`, which keeps the superstep's size bounded.
fn choose(cutoffs: &Cutoffs, position: Position, reach: Position, in_turn: usize) -> Option<Position> {
    let mut waiting = cutoffs.from(position + 1);
    let next = waiting.next()?;
    let surplus = (waiting.len() + 1).saturating_sub(in_turn);
    Some(waiting.take(surplus).take_while(|&cutoff| cutoff <= reach).last().unwrap_or(next))
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_protocol::control::ReplicaState;

    use super::*;

    #[test]
    fn a_replica_skips_only_over_the_oldest_cutoffs_and_no_further_than_it_has_read() {
        let mut cutoffs = Cutoffs::default();
        (0..5).for_each(|step| cutoffs.propose(10 * step, 10 * step + 10));
        for (position, read, in_turn, chosen) in [
            (10, 99, 4, Some(20)),
            (10, 99, 3, Some(30)),
            (10, 99, 1, Some(50)),
            (10, 45, 1, Some(40)),
            (10, 11, 1, Some(20)),
            (50, 99, 1, None),
        ] {
            assert_eq!(choose(&cutoffs, position, read, in_turn), chosen);
        }
    }

    #[test]
    fn a_replica_that_is_out_of_step_skips_by_a_wave_for_each_worker() {
        for (workers, met, chosen) in [(3, 0, 40), (20, 0, 90), (20, 1, 20)] {
            let epoch = Arc::new(Epoch { replicas: 2, ..Epoch::on_machines(0..workers) });
            let replica = ReplicaState { epoch: Some(Arc::clone(&epoch)), declarations: 2, met, ..Default::default() };
            let mut state = ControlState::default();
            state.apply(1, ControlRecord::Claim(Arc::clone(&epoch)));
            state = state.assuming_replicas(vec![replica, ReplicaState::default()]);
            for step in 0..20 {
                state.apply(2 + step, ControlRecord::Cutoff { epoch: 1, after: 10 * step, cutoff: 10 * step + 10 });
            }
            let cluster = MemoryCluster::default();
            let mut cutoffs = SharedCutoffs::new(&epoch, &Control::resume(&cluster.host(), state)).unwrap();
            assert_eq!(cluster.block_on(cutoffs.next(10, 20, 20, Duration::ZERO)).unwrap(), chosen);
        }
    }
}
