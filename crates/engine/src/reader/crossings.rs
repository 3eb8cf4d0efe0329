//! Following a threshold from one superstep to the next. This needs every home, so it fails in a recovery.

use futures::future::join_all;
use tidewater_model::Superstep;

use super::{READ_LIMIT, ReadError, Reader, Wanted};
use crate::calls::ask;
use crate::protocol::ToWorker;
use crate::{Crossings, Layout, Threshold};

impl Reader {
    /// Waits for a superstep later than `after`, and gives the crossings since, as far as the homes still know them.
    ///
    /// The threshold is chosen by layout, since a program's number can change with the epoch.
    pub async fn crossings(
        &self,
        after: Superstep,
        wanted: Wanted,
        threshold: impl FnOnce(&Layout) -> Result<Threshold, ReadError>,
    ) -> Result<Crossings, ReadError> {
        let (host, min_superstep) = (&self.shared.host, wanted.min_superstep.max(after.saturating_add(1)));
        let newest = self.shared.recent(Wanted { min_superstep, ..wanted }, host.runtime.now() + wanted.wait).await?;
        let request = ToWorker::Crossings { proof: newest.proof(), threshold: threshold(&newest.layout)?, after };
        let asking = newest.layout.epoch.members.iter().map(|home| ask(host, &home.address, &request, READ_LIMIT * 5));
        let answers: Option<_> = join_all(asking).await.into_iter().map(Option::flatten).collect();
        let crossings = answers.and_then(Crossings::merge).ok_or(ReadError::Unavailable)?;
        // A gap may end beyond the newest superstep that this reader has heard of, and nothing later may seem earlier.
        self.shared.view.update(|view| view.floor = view.floor.max(crossings.through));
        Ok(crossings)
    }
}
