//! What a reader knows to be complete, and the floor below which it answers nothing.

use std::sync::Arc;

use tidewater_model::Superstep;

use super::{Answer, Wanted};
use crate::publish::{News, Proof};
use crate::watched::Watched;
use crate::{Layout, Stamp, Summary};

/// The floor only ever rises: to whatever has been answered from, or heard of.
pub(super) struct View(Watched<Known>);

struct Known {
    floor: Superstep,
    replica: Option<ReplicaView>,
}

/// The newest superstep that a replica is known to have completed, and where its results are.
#[derive(Clone)]
pub(super) struct ReplicaView {
    layout: Arc<Layout>,
    stamp: Stamp,
    /// It can lag `stamp`, since a home may answer from a superstep before word of it has come.
    summary: Arc<Summary>,
}

impl ReplicaView {
    pub(super) fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    pub(super) fn proof(&self) -> Proof {
        Proof { epoch: self.layout.epoch.number, superstep: self.stamp.superstep }
    }

    /// The last superstep whose summary has come.
    pub(super) fn summarised(&self) -> Superstep {
        self.summary.stamp.superstep
    }

    pub(super) fn into_summary(self) -> Answer<Arc<Summary>> {
        Answer { stamp: self.summary.stamp, layout: self.layout, value: self.summary }
    }

    pub(super) fn into_answer<T>(self, stamp: Stamp, value: T) -> Answer<T> {
        Answer { stamp, layout: self.layout, value }
    }
}

impl View {
    pub(super) fn new(floor: Superstep) -> Self {
        Self(Watched::new(Known { floor, replica: None }))
    }

    /// It may be below the floor.
    pub(super) fn latest(&self) -> Option<ReplicaView> {
        self.0.with(|known| known.replica.clone())
    }

    /// Waits for a superstep that is recent enough for both the client and the floor.
    pub(super) async fn recent(&self, wanted: Wanted) -> ReplicaView {
        let recent = |known: &mut Known| {
            known.replica.clone().filter(|it| it.stamp.superstep >= known.floor && wanted.is_met_by(it.stamp))
        };
        self.0.until(recent).await
    }

    /// Waits for a summary that is recent enough for the client, and for the floor as it is now.
    pub(super) async fn recent_summary(&self, wanted: Wanted) -> Answer<Arc<Summary>> {
        let wanted = self.0.with(|known| Wanted { min_superstep: wanted.min_superstep.max(known.floor), ..wanted });
        let recent = |known: &mut Known| known.replica.clone().filter(|it| wanted.is_met_by(it.summary.stamp));
        self.0.until(recent).await.into_summary()
    }

    /// Waits until an epoch after this one has completed a superstep.
    pub(super) async fn epoch_after(&self, number: u64) {
        self.0.until(|known| known.replica.as_ref().filter(|it| it.layout.epoch.number > number).map(drop)).await;
    }

    pub(super) fn raise_floor(&self, superstep: Superstep) {
        self.0.update(|known| known.floor = known.floor.max(superstep));
    }

    /// Notes that a worker of this epoch has answered from a superstep, which is therefore complete.
    pub(super) fn note_answer(&self, epoch: u64, stamp: Stamp) {
        self.0.update_if(|known| {
            known.floor = known.floor.max(stamp.superstep);
            let same_epoch = known.replica.as_mut().filter(|it| it.layout.epoch.number == epoch);
            same_epoch.filter(|it| it.stamp.superstep < stamp.superstep).map(|it| it.stamp = stamp).is_some()
        });
    }

    /// Takes in word of a completed superstep. It comes without a layout if that is the same as `asked_with`'s.
    pub(super) fn note_news(&self, News { summary, layout }: News, asked_with: Option<ReplicaView>) {
        let layout = layout.or(asked_with.map(|it| it.layout));
        let Some(layout) = layout.filter(|layout| !layout.epoch.members.is_empty()) else { return };
        self.0.update(|known| {
            let seen =
                known.replica.as_ref().map(|it| it.stamp).filter(|seen| seen.superstep > summary.stamp.superstep);
            known.floor = known.floor.max(summary.stamp.superstep);
            known.replica = Some(ReplicaView { layout, stamp: seen.unwrap_or(summary.stamp), summary });
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::Epoch;

    fn stamp(superstep: Superstep) -> Stamp {
        Stamp { superstep, ..Stamp::default() }
    }

    fn hear(view: &View, superstep: Superstep) {
        let layout = Layout { epoch: Arc::new(Epoch::on_machines(["m"])), schemas: Vec::new() };
        let summary = Summary { stamp: stamp(superstep), ..Summary::default() };
        view.note_news(News { summary: Arc::new(summary), layout: Some(Arc::new(layout)) }, None);
    }

    /// The supersteps that a read and a request for a summary would be answered from at once.
    fn readable(view: &View) -> [Option<Superstep>; 2] {
        let read = view.recent(Wanted::default()).now_or_never().map(|replica| replica.proof().superstep);
        [read, view.recent_summary(Wanted::default()).now_or_never().map(|answer| answer.stamp.superstep)]
    }

    #[test]
    fn nothing_below_the_first_floor_is_read() {
        let view = View::new(5);
        hear(&view, 4);
        assert_eq!(readable(&view), [None, None]);
        hear(&view, 5);
        assert_eq!(readable(&view), [Some(5), Some(5)]);
    }

    #[test]
    fn late_news_does_not_take_back_an_answer() {
        let view = View::new(0);
        hear(&view, 1);
        view.note_answer(1, stamp(3));
        hear(&view, 2);
        assert_eq!(readable(&view), [Some(3), None]);
    }

    #[test]
    fn an_answer_from_another_epoch_raises_only_the_floor() {
        let view = View::new(0);
        hear(&view, 1);
        view.note_answer(2, stamp(3));
        assert_eq!(readable(&view), [None, None]);
    }
}
