//! What a reader knows to be complete, and the floor below which it answers nothing.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use tidewater_host::Watched;
use tidewater_model::{Position, Superstep};
use tidewater_protocol::control::REPLICAS_MAX;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::results::{Layout, News, Proof, Stamp, Summary};

use super::serving::Serving;
use super::{Answer, Wanted};

/// The floor only ever rises: to whatever has been answered from, or heard of and may be shown.
pub(crate) struct View(Watched<Known>);

struct Known {
    floor: Superstep,
    serving: Serving,
    /// By their numbers.
    replicas: [Option<ReplicaView>; REPLICAS_MAX],
    /// Whether each was late for the last cutoff of another's that it was timed against.
    is_lagging: [bool; REPLICAS_MAX],
    /// The highest superstep that a request has had to wait for, among those that are known to have been declared.
    needed: Superstep,
}

impl Known {
    /// The replicas whose results may be shown.
    fn shown(&self) -> impl Iterator<Item = &ReplicaView> {
        self.replicas.iter().flatten().filter(|it| self.serving.allows(&it.layout.epoch, it.summarised()))
    }

    fn shown_of(&self, replica: usize) -> Option<&ReplicaView> {
        self.shown().find(|it| it.number() == replica)
    }

    fn raise_floor_to_shown(&mut self) {
        self.floor = self.shown().map(|it| it.stamp.superstep).fold(self.floor, Superstep::max);
    }
}

/// The newest superstep that a replica is known to have completed, and where its results are.
#[derive(Clone)]
pub(crate) struct ReplicaView {
    layout: Arc<Layout>,
    stamp: Stamp,
    /// It can lag `stamp`, since a home may answer from a superstep before word of it has come.
    summary: Arc<Summary>,
}

impl ReplicaView {
    pub(crate) fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    pub(crate) fn number(&self) -> usize {
        self.layout.epoch.replica
    }

    pub(crate) fn stamp(&self) -> Stamp {
        self.stamp
    }

    pub(crate) fn proof(&self) -> Proof {
        Proof::new(&self.layout.epoch, self.stamp.superstep)
    }

    /// The last superstep whose summary has come.
    pub(super) fn summarised(&self) -> Superstep {
        self.summary.stamp.superstep
    }

    pub(crate) fn into_summary(self) -> Answer<Arc<Summary>> {
        Answer { stamp: self.summary.stamp, layout: self.layout, value: self.summary }
    }

    pub(super) fn into_answer<T>(self, stamp: Stamp, value: T) -> Answer<T> {
        Answer { stamp, layout: self.layout, value }
    }
}

impl View {
    pub(super) fn new(floor: Superstep, serving: Serving) -> Self {
        let is_lagging = [false; REPLICAS_MAX];
        Self(Watched::new(Known { floor, serving, replicas: Default::default(), is_lagging, needed: floor }))
    }

    pub(crate) fn serving(&self) -> Serving {
        self.0.with(|known| known.serving.clone())
    }

    pub(super) fn set_serving(&self, serving: Serving) {
        self.0.update(|known| {
            known.serving = serving;
            known.raise_floor_to_shown();
        });
    }

    pub(crate) fn replicas(&self) -> Range<usize> {
        self.0.with(|known| known.serving.replicas())
    }

    /// Whether this superstep of this epoch may be shown.
    pub(crate) fn allows(&self, epoch: &Epoch, superstep: Superstep) -> bool {
        self.0.with(|known| known.serving.allows(epoch, superstep))
    }

    /// Of the replicas that may be shown, the one whose summary is the newest. It may be below the floor.
    pub(crate) fn latest(&self) -> Option<ReplicaView> {
        self.0.with(|known| known.shown().max_by_key(|it| it.summarised()).cloned())
    }

    /// The first of them that does not lag, or else the first.
    pub(super) fn steady(&self) -> Option<ReplicaView> {
        self.0.with(|known| {
            let is_dropped = |it: &ReplicaView| !known.serving.replicas().contains(&it.number());
            known.shown().min_by_key(|it| (is_dropped(it), known.is_lagging[it.number()])).cloned()
        })
    }

    /// A replica, if its results may be shown.
    pub(crate) fn shown(&self, replica: usize) -> Option<ReplicaView> {
        self.0.with(|known| known.shown_of(replica).cloned())
    }

    /// A replica, whether or not they may.
    pub(super) fn of(&self, replica: usize) -> Option<ReplicaView> {
        self.0.with(|known| known.replicas[replica].clone())
    }

    /// What a request that begins now must be answered from, by whichever replica.
    pub(crate) fn with_floor(&self, wanted: Wanted) -> Wanted {
        self.0.with(|known| Wanted { min_superstep: wanted.min_superstep.max(known.floor), ..wanted })
    }

    /// Waits for a superstep that is recent enough for both the client and the floor, in the replica that is ahead.
    pub(crate) async fn recent(&self, wanted: Wanted) -> ReplicaView {
        let recent = |known: &mut Known| {
            let ahead = known.shown().max_by_key(|it| it.stamp.superstep);
            ahead.filter(|it| it.stamp.superstep >= known.floor && wanted.is_met_by(it.stamp)).cloned()
        };
        self.0.until(recent).await
    }

    /// Waits until this replica may be shown and has what is wanted, whatever the floor.
    pub(crate) async fn reached(&self, replica: usize, wanted: Wanted) -> ReplicaView {
        self.0.until(|known| known.shown_of(replica).filter(|it| wanted.is_met_by(it.stamp)).cloned()).await
    }

    /// Waits for a summary that is recent enough for the client, and for the floor as it is now.
    pub(super) async fn recent_summary(&self, wanted: Wanted) -> Answer<Arc<Summary>> {
        let wanted = self.with_floor(wanted);
        let recent = |known: &mut Known| {
            known.shown().max_by_key(|it| it.summarised()).filter(|it| wanted.is_met_by(it.summary.stamp)).cloned()
        };
        self.0.until(recent).await.into_summary()
    }

    /// Waits until this replica's summary is of at least this superstep, whether or not it may be shown.
    pub(crate) async fn summarised(&self, replica: usize, least: Superstep) -> ReplicaView {
        self.0.until(|known| known.replicas[replica].as_ref().filter(|it| it.summarised() >= least).cloned()).await
    }

    /// Waits until the cluster has a replica with this number, or until it has none.
    pub(crate) async fn until_counted(&self, replica: usize, is_counted: bool) {
        self.0.until(|known| (known.serving.replicas().contains(&replica) == is_counted).then_some(())).await;
    }

    /// Waits until a later epoch or term of the same replica has completed a superstep.
    pub(crate) async fn epoch_after(&self, epoch: &Epoch) {
        let is_later = |it: &&ReplicaView| it.layout.epoch.version() > epoch.version();
        self.0.until(|known| known.replicas[epoch.replica].as_ref().filter(is_later).map(drop)).await;
    }

    /// The numbers of the replicas that may be shown, starting with the one that is ahead.
    pub(crate) fn ranked(&self) -> Vec<usize> {
        self.0.with(|known| {
            known.shown().sorted_by_key(|it| Reverse(it.stamp.superstep)).map(ReplicaView::number).collect()
        })
    }

    /// Waits until another replica has a later cutoff than this one has, and returns that cutoff.
    pub(super) async fn outpaced(&self, replica: usize) -> Position {
        let outpaced = |known: &mut Known| {
            let own = known.replicas[replica].as_ref().map_or(0, |it| it.stamp.cutoff);
            let highest = known.shown().map(|it| it.stamp.cutoff).max()?;
            let is_outpaced = highest > own && known.serving.replicas().contains(&replica);
            known.is_lagging[replica] &= is_outpaced;
            is_outpaced.then_some(highest)
        };
        self.0.until(outpaced).await
    }

    /// Waits until this replica has reached a cutoff, whether or not it may be shown.
    pub(super) async fn has_cutoff(&self, replica: usize, cutoff: Position) {
        self.0.until(|known| known.replicas[replica].as_ref().filter(|it| it.stamp.cutoff >= cutoff).map(drop)).await;
    }

    pub(super) fn set_lagging(&self, replica: usize, is_lagging: bool) {
        self.0.update_if(|known| std::mem::replace(&mut known.is_lagging[replica], is_lagging) != is_lagging);
    }

    /// Waits until work should leave this replica, because it lags or may not be shown, and another can take the work.
    pub(crate) async fn replacement_for(&self, replica: usize) {
        let replacement = |known: &mut Known| {
            let best = known.shown().filter(|it| it.number() != replica).max_by_key(|it| it.stamp.superstep)?;
            let is_fit = |own: &ReplicaView| !known.is_lagging[replica] || own.stamp.cutoff >= best.stamp.cutoff;
            let is_kept = match &known.replicas[replica] {
                Some(_) => known.shown_of(replica).is_some_and(is_fit),
                // A reader that has just started hears from the replicas in any order.
                None => !known.is_lagging[replica] && known.serving.replicas().contains(&replica),
            };
            (!is_kept).then_some(())
        };
        self.0.until(replacement).await;
    }

    /// Notes that a request is waiting for a superstep that some replica has declared.
    pub(crate) fn need(&self, superstep: Superstep) {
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

    pub(crate) fn raise_floor(&self, superstep: Superstep) {
        self.0.update(|known| known.floor = known.floor.max(superstep));
    }

    /// Notes that a worker of this epoch has answered from a superstep, which is therefore complete. Returns whether
    /// the answer may be shown.
    pub(crate) fn note_answer(&self, epoch: &Epoch, stamp: Stamp) -> bool {
        let mut is_allowed = false;
        self.0.update_if(|known| {
            is_allowed = known.serving.allows(epoch, stamp.superstep);
            if is_allowed {
                known.floor = known.floor.max(stamp.superstep);
            }
            // A pin may be granted in a later term than it was asked for in, and the stamp must keep up with the floor.
            let same_epoch = known.replicas[epoch.replica].as_mut().filter(|it| it.layout.epoch.number == epoch.number);
            same_epoch.filter(|it| it.stamp.superstep < stamp.superstep).map(|it| it.stamp = stamp).is_some()
        });
        is_allowed
    }

    /// Takes in word of a superstep that a replica has completed. It comes without a layout if that is the same as
    /// `asked_with`'s. Returns whether it was of that replica: a spare may still have another's results.
    pub(super) fn note_news(&self, replica: usize, news: News, asked_with: Option<ReplicaView>) -> bool {
        if news.layout.as_ref().is_some_and(|layout| !layout.epoch.is_coherent()) {
            return false;
        }
        let (summary, layout) = (news.summary, news.layout.or(asked_with.map(|it| it.layout)));
        let is_own = |layout: &Arc<Layout>| layout.epoch.replica == replica;
        let Some(layout) = layout.filter(is_own) else { return false };
        self.0.update(|known| {
            // News comes by two ways, and one may overtake the other.
            if known.replicas[replica].as_ref().is_some_and(|it| it.summarised() > summary.stamp.superstep) {
                return;
            }
            let seen = known.replicas[replica].as_ref().map(|it| it.stamp);
            let stamp = seen.filter(|seen| seen.superstep > summary.stamp.superstep).unwrap_or(summary.stamp);
            known.replicas[replica] = Some(ReplicaView { layout, stamp, summary });
            known.raise_floor_to_shown();
        });
        true
    }
}

#[cfg(test)]
impl View {
    /// Takes in word of a superstep, whose last digit is its replica and whose thousands are its cutoff.
    pub(super) fn hear(&self, superstep: Superstep) {
        let replica = (superstep % 10) as usize;
        let epoch = Arc::new(Epoch { replica, replicas: 2, number: 1 + replica as u64, ..Epoch::on_machines(["m"]) });
        let stamp = Stamp { superstep, cutoff: superstep / 1000, ..Stamp::default() };
        let summary = Arc::new(Summary { stamp, ..Summary::default() });
        self.note_news(replica, News { summary, layout: Some(Arc::new(Layout { epoch, schemas: Vec::new() })) }, None);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidewater_protocol::term::Amendment;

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
        let view = View::new(5, Serving::example(1, &[]));
        hear(&view, 4);
        assert_eq!(readable(&view), [None, None]);
        hear(&view, 5);
        assert_eq!(readable(&view), [Some(5), Some(5)]);
    }

    #[test]
    fn late_news_does_not_take_back_an_answer() {
        let view = View::new(0, Serving::example(1, &[]));
        hear(&view, 1);
        view.note_answer(&Epoch { number: 1, ..Epoch::on_machines(["m"]) }, stamp(3));
        hear(&view, 2);
        assert_eq!(readable(&view), [Some(3), None]);
    }

    #[test]
    fn a_pin_that_was_asked_for_in_an_earlier_term_holds_no_read_up() {
        let view = View::new(0, Serving::example(1, &[]));
        let asked_in = Epoch::on_machines(["m"]);
        let epoch = Arc::new(Amendment::after(&asked_in).apply_to(&asked_in).unwrap());
        let summary = Arc::new(Summary { stamp: stamp(2), ..Summary::default() });
        view.note_news(0, News { summary, layout: Some(Arc::new(Layout { epoch, schemas: Vec::new() })) }, None);
        view.note_answer(&asked_in, stamp(3));
        assert_eq!(readable(&view)[0], Some(3));
    }

    #[test]
    fn an_answer_from_another_epoch_raises_only_the_floor() {
        let view = View::new(0, Serving::example(1, &[]));
        hear(&view, 1);
        view.note_answer(&Epoch { number: 2, ..Epoch::on_machines(["m"]) }, stamp(3));
        assert_eq!(readable(&view), [None, None]);
    }
}
