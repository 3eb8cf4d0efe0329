//! Where readers ask the leader for a pinned superstep, and about sources.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::channel::oneshot;
use tidewater_host::Watched;
use tidewater_model::{Position, Superstep};
use tidewater_protocol::results::{PinId, PinMoment, Summary};
use tidewater_protocol::sources::{SkippedMarks, Sources};
use tidewater_publish::PINS_MAX;

use super::conditions::UnmetConditions;
use super::sequencer::Sequencer;

pub(super) struct PinRequest {
    pub moment: PinMoment,
    pub reply: oneshot::Sender<(PinId, Arc<Summary>)>,
}

/// What a worker's service shares with its leader. It outlives epochs, but takes requests only for the one that this
/// worker leads.
#[derive(Default)]
pub struct LeaderRequests {
    pins: Watched<(Option<u64>, Vec<PinRequest>)>,
    /// The highest number of another replica's that a reader has needed this one to pass.
    to_pass: Watched<Superstep>,
    /// As of a position, which may be past the last cutoff: they follow from the log, whatever becomes of the epoch.
    sources: Watched<Option<(Position, Arc<Sources>)>>,
    unmet: Watched<UnmetConditions>,
}

impl LeaderRequests {
    /// Refuses whatever is waiting, and from now on takes requests for `epoch`.
    pub(crate) fn open_for(&self, epoch: Option<u64>) {
        self.pins.with(|pins| *pins = (epoch, Vec::new()));
        self.withdraw_sources();
    }

    pub(super) fn show(&self, sequencer: &Sequencer) {
        self.sources.update(|shown| *shown = Some((sequencer.position(), Arc::clone(sequencer.sources()))));
    }

    pub(super) fn update_unmet(&self, change: impl FnOnce(&mut UnmetConditions)) {
        self.unmet.update(change);
    }

    /// Waits until a superstep has had these records, and says which of their marks' conditions failed.
    pub(crate) async fn unmet_in(&self, positions: &RangeInclusive<Position>) -> (Position, SkippedMarks) {
        self.unmet.until(|unmet| unmet.part(positions)).await
    }

    /// Lets the leader change the sources without making a copy.
    pub(super) fn withdraw_sources(&self) {
        self.sources.with(|shown| *shown = None);
    }

    /// Waits until the leader has taken in the log up to `position`, and looks at the sources.
    pub(crate) async fn consult<T>(&self, position: Position, look: impl Fn(&Sources) -> T) -> (Position, T) {
        let look =
            |(reached, sources): &(Position, Arc<Sources>)| (*reached >= position).then(|| (*reached, look(sources)));
        self.sources.until(|shown| shown.as_ref().and_then(look)).await
    }

    /// Waits for the next superstep to complete with a pin. `pins_held` counts against the limit.
    pub(crate) async fn pin(&self, epoch: u64, moment: PinMoment, pins_held: usize) -> Option<(PinId, Arc<Summary>)> {
        let (reply, outcome) = oneshot::channel();
        self.pins.update(|(open_for, requests)| {
            if *open_for == Some(epoch) && pins_held + requests.len() < PINS_MAX {
                requests.push(PinRequest { moment, reply });
            }
        });
        outcome.await.ok()
    }

    pub(crate) fn ask_to_pass(&self, superstep: Superstep) {
        self.to_pass.update(|highest| *highest = superstep.max(*highest));
    }

    /// Waits until a reader needs a number to be passed for which `is_due` holds.
    pub(super) async fn await_passing(&self, is_due: impl Fn(Superstep) -> bool) {
        self.to_pass.until(|highest| is_due(*highest).then_some(())).await;
    }

    pub(super) async fn wait(&self) {
        self.pins.until(|(_, requests)| (!requests.is_empty()).then_some(())).await;
    }

    /// Requests for a full run are left for a later superstep, if this one `must_take_records`.
    pub(super) fn take(&self, must_take_records: bool) -> Vec<PinRequest> {
        let is_due = |request: &mut PinRequest| !must_take_records || request.moment != PinMoment::FullRun;
        self.pins.with(|(_, requests)| requests.extract_if(.., is_due).filter(|it| !it.reply.is_canceled()).collect())
    }
}
