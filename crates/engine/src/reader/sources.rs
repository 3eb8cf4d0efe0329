//! Asking the leader about sources. It answers as soon as it has read far enough, without waiting for the superstep.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tidewater_model::Position;

use super::{READ_RETRY_PAUSE, ReadError, Reader, WATCH_LIMIT};
use crate::calls::ask;
use crate::protocol::ToWorker;
use crate::{Epoch, Intent, SourceBudgets, SourcePage, SourceReport, Verdict};

impl Reader {
    /// Whether a write may be made, as of `position` or later.
    pub async fn judge(
        &self,
        intent: Intent,
        budgets: SourceBudgets,
        position: Position,
        wait: Duration,
    ) -> Result<Verdict, ReadError> {
        Ok(self.ask_leader(ToWorker::Judge { position, intent, budgets }, wait).await?.1)
    }

    /// A page of the list of sources, and the position that it is as of: this one or a later one.
    pub async fn sources(
        &self,
        page: SourcePage,
        position: Position,
        wait: Duration,
    ) -> Result<(Position, Vec<SourceReport>), ReadError> {
        self.ask_leader(ToWorker::Sources { position, page }, wait).await
    }

    async fn ask_leader<T: DeserializeOwned>(
        &self,
        request: ToWorker,
        wait: Duration,
    ) -> Result<(Position, T), ReadError> {
        let host = &self.shared.host;
        let deadline = host.runtime.now() + wait;
        loop {
            if let Some(epoch) = self.control().read(|state| state.replica.epoch.clone())
                && let Some(Some(answer)) =
                    ask(host, &epoch.members[Epoch::LEADER].address, &request, WATCH_LIMIT).await
            {
                return Ok(answer);
            }
            if host.runtime.now() >= deadline {
                return Err(ReadError::Unavailable);
            }
            host.runtime.sleep(READ_RETRY_PAUSE).await;
        }
    }
}
