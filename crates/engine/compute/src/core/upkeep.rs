//! What is done for a store between supersteps.

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use tidewater_host::{Runtime, race};
use tidewater_lanes::Store;
use tidewater_protocol::error::EpochError;

use super::scrubber::Scrubber;

/// What the computing thread does for a store besides supersteps: it copies excerpts for readers, and it scrubs.
pub(super) struct Upkeep {
    scrubber: Scrubber,
    /// The lane that is being scrubbed.
    scrubbed: usize,
}

impl Upkeep {
    /// It goes by this clock, and so does the store from now on.
    pub(super) fn new(runtime: &Arc<dyn Runtime>, store: &mut Store) -> Self {
        store.pace_readers(runtime);
        Self { scrubber: Scrubber::new(runtime), scrubbed: 0 }
    }

    /// Gives readers their share of the time, and frees what they are done with.
    pub(super) fn serve(&mut self, store: &mut Store) {
        store.release_copies();
        store.serve_share();
    }

    /// Serves and scrubs until it is dropped. What has changed in memory causes a panic.
    pub(super) async fn idle(&mut self, store: &mut Store) -> Result<Infallible, EpochError> {
        loop {
            let is_due = race(self.scrubber.turn().map(|()| true), store.serve_while_idle().map(|()| false)).await;
            if is_due && store.lanes_mut()[self.scrubbed].scrub(Scrubber::WORK) {
                self.scrubbed = (self.scrubbed + 1) % store.lanes().len();
            }
        }
    }
}
