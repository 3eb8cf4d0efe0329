//! What a reader knows to be complete, and the floor below which it answers nothing.

use std::sync::Arc;

use tidewater_model::{Position, Superstep};

use super::{Answer, Wanted};
use crate::publish::{News, Proof};
use crate::watched::Watched;
use crate::{Epoch, Layout, REPLICAS_MAX, Stamp, Summary};

/// The floor only ever rises: to whatever has been answered from, or heard of.
pub(super) struct View(Watched<Known>);

struct Known {
    floor: Superstep,
    /// By their numbers.
    replicas: [Option<ReplicaView>; REPLICAS_MAX],
    /// The highest superstep that a request has had to wait for, among those that are known to have been declared.
    needed: Superstep,
}

impl Known {
    fn views(&self) -> impl Iterator<Item = &ReplicaView> {
        self.replicas.iter().flatten()
    }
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

    pub(super) fn number(&self) -> usize {
        self.layout.epoch.replica
    }

    pub(super) fn stamp(&self) -> Stamp {
        self.stamp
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
        Self(Watched::new(Known { floor, replicas: Default::default(), needed: floor }))
    }

    /// The replica whose summary is the newest. It may be below the floor.
    pub(super) fn latest(&self) -> Option<ReplicaView> {
        self.0.with(|known| known.views().max_by_key(|it| it.summarised()).cloned())
    }

    pub(super) fn of(&self, replica: usize) -> Option<ReplicaView> {
        self.0.with(|known| known.replicas[replica].clone())
    }

    /// What a request that begins now must be answered from, by whichever replica.
    pub(super) fn with_floor(&self, wanted: Wanted) -> Wanted {
        self.0.with(|known| Wanted { min_superstep: wanted.min_superstep.max(known.floor), ..wanted })
    }

    /// Waits for a superstep that is recent enough for both the client and the floor, in the replica that is ahead.
    pub(super) async fn recent(&self, wanted: Wanted) -> ReplicaView {
        let recent = |known: &mut Known| {
            let ahead = known.views().max_by_key(|it| it.stamp.superstep);
            ahead.filter(|it| it.stamp.superstep >= known.floor && wanted.is_met_by(it.stamp)).cloned()
        };
        self.0.until(recent).await
    }

    /// Waits until this replica has what is wanted, whatever the floor.
    pub(super) async fn reached(&self, replica: usize, wanted: Wanted) -> ReplicaView {
        self.0.until(|known| known.replicas[replica].clone().filter(|it| wanted.is_met_by(it.stamp))).await
    }

    /// Waits for a summary that is recent enough for the client, and for the floor as it is now.
    pub(super) async fn recent_summary(&self, wanted: Wanted) -> Answer<Arc<Summary>> {
        let wanted = self.with_floor(wanted);
        let recent = |known: &mut Known| {
            known.views().max_by_key(|it| it.summarised()).filter(|it| wanted.is_met_by(it.summary.stamp)).cloned()
        };
        self.0.until(recent).await.into_summary()
    }

    /// Waits until a later epoch of the same replica has completed a superstep.
    pub(super) async fn epoch_after(&self, epoch: &Epoch) {
        let is_later = |it: &&ReplicaView| it.layout.epoch.number > epoch.number;
        self.0.until(|known| known.replicas[epoch.replica].as_ref().filter(is_later).map(drop)).await;
    }

    /// Waits until any replica but this one has passed a cutoff, and returns the highest superstep of theirs.
    pub(super) async fn another_past(&self, replica: usize, cutoff: Position) -> Superstep {
        let past = |known: &mut Known| {
            let others = known.views().filter(|it| it.number() != replica && it.stamp.cutoff > cutoff);
            others.map(|it| it.stamp.superstep).max()
        };
        self.0.until(past).await
    }

    /// Notes that a request is waiting for a superstep that some replica has declared.
    pub(super) fn need(&self, superstep: Superstep) {
        self.0.update_if(|known| {
            let is_higher = superstep > known.needed;
            known.needed = known.needed.max(superstep);
            is_higher
        });
    }

    /// Waits until this replica is below a superstep that has been needed. Returns its epoch, and that superstep.
    pub(super) async fn shortfall(&self, replica: usize) -> (Arc<Epoch>, Superstep) {
        let short = |known: &mut Known| {
            let view = known.replicas[replica].as_ref().filter(|it| it.summarised() < known.needed)?;
            (view.layout.epoch.replicas > 1).then(|| (Arc::clone(&view.layout.epoch), known.needed))
        };
        self.0.until(short).await
    }

    pub(super) fn raise_floor(&self, superstep: Superstep) {
        self.0.update(|known| known.floor = known.floor.max(superstep));
    }

    /// Notes that a worker of this epoch has answered from a superstep, which is therefore complete.
    pub(super) fn note_answer(&self, epoch: u64, stamp: Stamp) {
        self.0.update_if(|known| {
            known.floor = known.floor.max(stamp.superstep);
            let same_epoch = known.replicas.iter_mut().flatten().find(|it| it.layout.epoch.number == epoch);
            same_epoch.filter(|it| it.stamp.superstep < stamp.superstep).map(|it| it.stamp = stamp).is_some()
        });
    }

    /// Takes in word of a superstep that a replica has completed. It comes without a layout if that is the same as
    /// `asked_with`'s. Returns whether it was of that replica: a spare may still have another's results.
    pub(super) fn note_news(&self, replica: usize, news: News, asked_with: Option<ReplicaView>) -> bool {
        let (summary, layout) = (news.summary, news.layout.or(asked_with.map(|it| it.layout)));
        let is_own = |layout: &Arc<Layout>| layout.epoch.replica == replica && !layout.epoch.members.is_empty();
        let Some(layout) = layout.filter(is_own) else { return false };
        self.0.update(|Known { floor, replicas, .. }| {
            let seen =
                replicas[replica].as_ref().map(|it| it.stamp).filter(|seen| seen.superstep > summary.stamp.superstep);
            *floor = summary.stamp.superstep.max(*floor);
            replicas[replica] = Some(ReplicaView { layout, stamp: seen.unwrap_or(summary.stamp), summary });
        });
        true
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn stamp(superstep: Superstep) -> Stamp {
        Stamp { superstep, ..Stamp::default() }
    }

    fn hear(view: &View, superstep: Superstep) {
        let layout = Layout { epoch: Arc::new(Epoch::on_machines(["m"])), schemas: Vec::new() };
        let summary = Summary { stamp: stamp(superstep), ..Summary::default() };
        view.note_news(0, News { summary: Arc::new(summary), layout: Some(Arc::new(layout)) }, None);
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
