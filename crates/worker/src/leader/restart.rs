//! Starting a leader in the middle of an epoch, after a repair. One that has survived starts again too.

use std::time::Duration;

use tidewater_compute::exchange::Peers;
use tidewater_compute::publish::Published;
use tidewater_model::Position;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::error::EpochError;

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
        if leader.now() >= self.next_save {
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
    /// Reads the log up to the superstep that the workers have gone back to, whose records had this checksum.
    pub(crate) async fn resume(&mut self, stable: &Published, log_checksum: u64) -> Result<(), EpochError> {
        self.pass_over(stable.summary.stamp.cutoff, log_checksum).await?;
        self.scheduler.resume(&stable.summary, stable.proof().term);
        Ok(())
    }

    /// The same for a new epoch, whose first superstep is a full run as usual.
    pub(crate) async fn pass_over(&mut self, cutoff: Position, log_checksum: u64) -> Result<(), EpochError> {
        self.applier.pass_over(cutoff).await?;
        let sequencer = self.applier.sequencer();
        if sequencer.log_checksum() != log_checksum {
            return Err(EpochError::CannotRepair("the log has other records than the workers have applied"));
        }
        self.requests.show(sequencer, self.epoch.settings.window);
        Ok(())
    }
}
