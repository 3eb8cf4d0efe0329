//! Starting a leader in the middle of an epoch, after a repair. One that has survived starts again too.

use std::sync::Arc;
use std::time::Duration;

use tidewater_exchange::Peers;
use tidewater_model::Position;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::Summary;

use super::{Leader, Sequencer};
use crate::checkpoint::Loader;
use crate::limits::leader_restart::{PAUSE_MIN, PAUSE_PER_SOURCE};
use crate::own_logs;

/// The sequencer as of a recent superstep that cannot be undone, if this worker led that.
#[derive(Default)]
pub(crate) struct SavedSequencer {
    sequencer: Option<Sequencer>,
    next_save: Duration,
}

impl SavedSequencer {
    /// Every worker must have staged the leader's last superstep.
    pub(crate) fn refresh(&mut self, leader: &Leader) {
        // The log may be trimmed up to about the newest checkpoint, as soon as the next base is saved.
        let at_risk = leader.control.read(|state| state.replica(leader.epoch.replica).saved_cutoff());
        if leader.now() >= self.next_save || self.sequencer.as_ref().map(Sequencer::position) < at_risk {
            let sequencer = self.sequencer.insert(leader.sequencer());
            self.next_save = leader.now() + PAUSE_MIN.max(PAUSE_PER_SOURCE * sequencer.sources().count() as u32);
        }
    }

    pub(crate) fn take(&mut self) -> Option<Sequencer> {
        self.sequencer.take()
    }

    /// A worker that has not led before takes the newest checkpoint's.
    pub(crate) async fn or_checkpointed(&self, peers: &Peers, control: &ControlState) -> Result<Sequencer, EpochError> {
        if let Some(sequencer) = &self.sequencer {
            return Ok(sequencer.clone());
        }
        let loading = async {
            match control.replica(peers.epoch().replica).checkpoints.first() {
                Some(newest) if control.has_undone_rows(newest.cutoff) => None,
                Some(newest) => Loader::new(peers.host(), peers.memory()).sequencer(newest).await.ok(),
                None => Some(Sequencer::default()),
            }
        };
        match futures::join!(own_logs::has_claim(peers.host(), peers.epoch(), control), loading) {
            (false, _) => Err(EpochError::ForeignLogs),
            (true, loaded) => {
                loaded.ok_or(EpochError::CannotRepair("the new leader cannot read the newest checkpoint"))
            }
        }
    }
}

impl Leader {
    /// Reads the log up to the superstep of `term` that the workers have gone back to, whose records had this checksum.
    pub(crate) async fn resume(
        &mut self,
        stable: &Arc<Summary>,
        term: u64,
        log_checksum: u64,
    ) -> Result<(), EpochError> {
        self.pass_over(stable.stamp.cutoff, log_checksum).await?;
        self.control.read(|state| self.scheduler.resume(stable, term, state));
        self.cutoffs.iter_mut().for_each(|cutoffs| _ = cutoffs.note_cutoff(stable.stamp.cutoff));
        Ok(())
    }

    /// The same for a new epoch, whose first superstep is a full run as usual.
    pub(crate) async fn pass_over(&mut self, cutoff: Position, log_checksum: u64) -> Result<(), EpochError> {
        self.applier.pass_over(cutoff).await.map_err(|error| match error {
            // An epoch that starts from a checkpoint may not need these records, and halts if it does.
            EpochError::Trimmed(_) => {
                EpochError::CannotRepair("the log has been trimmed past the leader's copy of the ids")
            }
            _ if error.is_shortfall() => EpochError::CannotRepair("the log seems to have lost its end"),
            _ => error,
        })?;
        let sequencer = self.applier.sequencer();
        if sequencer.log_checksum() != log_checksum {
            return Err(EpochError::CannotRepair("the log has other records than the workers have applied"));
        }
        self.requests.show(sequencer);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_cluster::log::{Prefix, with_whole_log};
    use tidewater_exchange::in_memory;
    use tidewater_model::Record;
    use tidewater_protocol::control::{Chunks, ControlRecord};
    use tidewater_protocol::settings::Settings;

    use super::*;
    use crate::leader::applier::LogApplier;

    /// A leader at the start of a log of three records, with a checkpoint at each of these cutoffs.
    async fn leader(peers: &Peers, saved: &[Position]) -> Result<Leader, EpochError> {
        for _ in 0..3 {
            peers.host().updates.append(Record::Advance(0).encode()).await?;
        }
        let control = tidewater_cluster::control::Control::connect(peers.host()).await?;
        control.propose(&ControlRecord::Claim(Arc::clone(peers.epoch()))).await?;
        for &cutoff in saved {
            control
                .propose(&ControlRecord::Checkpoint { epoch: 1, term: 0, base: cutoff, head: cutoff, cutoff })
                .await?;
        }
        Ok(Leader::new(peers, control.read(ControlState::clone), Sequencer::default(), 0, &Arc::default()))
    }

    #[test]
    fn the_saved_sequencer_is_renewed_before_the_log_can_be_trimmed_past_it_however_long_its_pause() {
        for (saved, position) in [(&[][..], 0), (&[2], 3), (&[1, 2], 3)] {
            let outcome = in_memory(1, Settings::default(), async move |peers| {
                let mut leader = leader(&peers, saved).await?;
                let mut copy = SavedSequencer { sequencer: Some(leader.sequencer()), next_save: Duration::MAX };
                leader.applier.pass_over(3).await?;
                copy.refresh(&leader);
                Ok(copy.take().map(|sequencer| sequencer.position()))
            });
            assert_eq!(outcome.unwrap(), [Some(position)]);
        }
    }

    #[test]
    fn a_sequencer_that_the_log_was_trimmed_past_ends_the_epoch_and_halts_nothing() {
        let outcome = in_memory(1, Settings::default(), async |peers| {
            let mut leader = leader(&peers, &[]).await?;
            let mut state = leader.control.read(ControlState::clone);
            state.apply(state.position() + 1, ControlRecord::Chunks(Chunks { generation: 0, collected: 2 }));
            let prefix = Prefix::of(&state);
            let trimmed = with_whole_log(peers.host(), move || prefix);
            leader.applier = LogApplier::start(&trimmed, peers.epoch(), &state, leader.sequencer(), u64::MAX);
            Ok(leader.pass_over(3, 0).await)
        });
        assert!(matches!(outcome.unwrap()[..], [Err(EpochError::CannotRepair(why))] if why.contains("trimmed")));
    }
}
