//! Where the logs end, for every answer that a client takes as final: a backup, a list, or a refusal other than 503.

use tidewater_cluster::log::WitnessedEnds;
use tidewater_host::RETRY_PAUSE;
use tidewater_model::Position;
use tokio::time::{sleep, timeout};

use super::{Cluster, START_WAIT};
use crate::refusal::Refusal;

impl Cluster {
    /// A position at or after every write that any gateway has acknowledged, and every record that this one can read.
    pub async fn confirmed_end(&self) -> Result<Position, Refusal> {
        let writer = self.writer(START_WAIT).await?;
        let (ends, hint) = tokio::try_join!(writer.witnessed_ends(), writer.log().end_hint())?;
        Ok(ends.updates.until.max(hint))
    }

    /// Waits until this gateway can read both logs as far as most witnesses have, and says how far that is.
    pub async fn catch_up_with_witnesses(&self) -> Result<WitnessedEnds, Refusal> {
        let writer = self.writer(START_WAIT).await?;
        let ends = writer.witnessed_ends().await?;
        let reaching = async {
            writer.control().read_until(ends.control).await.map_err(Refusal::unavailable)?;
            while writer.log().end_hint().await? < ends.updates.until {
                sleep(RETRY_PAUSE).await;
            }
            Ok(ends)
        };
        let short = "this gateway's logs end before the witnesses' do: it is cut off, or they have gone back";
        timeout(START_WAIT, reaching).await.map_err(|_| Refusal::unavailable(short))?
    }
}
