//! Following the crossings of a threshold, from one replica for as long as that keeps up and then from another.
//!
//! A feed's place is a superstep, whose number names its replica and its cutoff. `trail.rs` has what makes a change of
//! replica seamless. A feed that is resumed reads that back from its replica's history, so any gateway can take over.
//! The gateway that it had before needs no history, since it has kept the trail. `other_replicas.rs` adds to each run
//! what crossed and came back unseen by its replica.

mod other_replicas;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidewater_model::{Position, Superstep};

use self::other_replicas::Bookmark;
use super::selector::LAG_MAX;
use super::trail::{LeftTrail, Trail};
use super::view::{ReplicaView, View};
use super::{ReadError, Reader, Wanted};
use crate::calls::ask_all;
use crate::control::Numbering;
use crate::leader::PinMoment;
use crate::protocol::to_worker;
use crate::publish::HISTORY_MEETINGS;
use crate::tasks::race;
use crate::{ControlState, Crossing, Crossings, Layout, REPLICAS_MAX, Threshold};

const SEARCH_LIMIT: Duration = Duration::from_secs(5);
/// A feed that can leave its replica only with a gap waits this long for that replica first.
const GAP_DELAY: Duration = Duration::from_secs(2);

/// The crossings of one threshold, each once and in order, or else a gap that covers it.
pub struct Feed {
    reader: Reader,
    threshold: Box<FindThreshold>,
    /// The client has been told all that there is to tell up to here.
    told: Superstep,
    /// What led there, and the layout that it was last read under. `None` until it has been read back.
    trail: Option<(Trail, Arc<Layout>)>,
    /// Its places in the other replicas.
    bookmarks: Vec<Bookmark>,
    /// The refused epochs of which the client has been told nothing since its last gap.
    past_refusals: BTreeSet<u64>,
    /// Since when it has been unable both to go on and to change replica, and when it last tried.
    stuck: Option<(Duration, Duration)>,
}

type FindThreshold = dyn Fn(&Layout) -> Result<Threshold, ReadError> + Send + Sync;

/// What came of turning to the feed's own replica.
enum Step {
    Recalled(Crossings, Arc<Layout>),
    Advanced(Crossings, Arc<Layout>),
    /// The replica has started its history anew since the feed's place.
    Forgotten,
    /// It lags, may not be shown, or has a home that does not answer.
    Failed,
}

impl Feed {
    /// A feed of what comes after this superstep. The threshold is found by layout, since a program's number can change
    /// with the epoch.
    pub fn new(
        reader: &Reader,
        after: Superstep,
        threshold: impl Fn(&Layout) -> Result<Threshold, ReadError> + Send + Sync + 'static,
    ) -> Self {
        // A place does not say which replicas' crossings led to it, so any that was running then may have been among them.
        let refused = reader.0.selector.view().serving().into_refused_epochs();
        let is_past_them = reader.0.control.read(|state| after > state.refused_through);
        Self {
            reader: reader.clone(),
            threshold: Box::new(threshold),
            told: after,
            trail: None,
            bookmarks: Vec::new(),
            past_refusals: if is_past_them { refused } else { BTreeSet::new() },
            stuck: None,
        }
    }

    /// The superstep that the last run ended with.
    pub fn told(&self) -> Superstep {
        self.told
    }

    /// The replica that the feed is with, if there are several.
    pub fn replica(&self) -> Option<usize> {
        let replicas = self.view().latest().map_or(1, |latest| latest.layout().epoch.replicas);
        (replicas > 1).then(|| Numbering::replica_of(self.told, replicas))
    }

    /// Waits for a later superstep, and gives the crossings since the last run. A run that starts later than that one
    /// ended is a gap. This needs every home of a replica, so with only one it fails in a recovery.
    pub async fn next(&mut self, wait: Duration) -> Result<Crossings, ReadError> {
        let wanted = Wanted { min_superstep: self.told.saturating_add(1), min_cutoff: 0, wait };
        let run = match self.replica() {
            Some(own) => self.next_of_several(own, wanted).await?,
            None => self.next_of_one(wanted).await?,
        };
        // A gap may end beyond the newest superstep that this reader has heard of, and nothing later may seem earlier.
        self.view().raise_floor(run.through);
        // A replica that lags may still complete supersteps, and would otherwise put off the gap with each of them.
        let own = self.replica();
        self.told = run.through;
        let is_still_stuck =
            own == self.replica() && own.is_some_and(|own| self.view().replacement_for(own).now_or_never().is_some());
        if !is_still_stuck {
            self.stuck = None;
        }
        Ok(run)
    }

    async fn next_of_one(&mut self, wanted: Wanted) -> Result<Crossings, ReadError> {
        self.trail = None;
        let replica = self.reader.0.selector.ahead(wanted, self.now()).await?;
        if replica.layout().epoch.replicas > 1 {
            return Err(ReadError::NotYet);
        }
        self.page(&replica, self.told).await
    }

    async fn next_of_several(&mut self, own: usize, wanted: Wanted) -> Result<Crossings, ReadError> {
        if self.trail.is_none() {
            let threshold = |layout: &Layout| (self.threshold)(layout).ok();
            self.trail = self.reader.0.left_trails.take(self.told, self.cutoff_of(self.told), threshold);
        }
        let ((run, layout), has_moved) = loop {
            match race(self.reason_to_leave(own).map(Ok), self.follow(own, wanted)).await? {
                Step::Recalled(run, layout) => {
                    let trail = Trail::of(&run, (self.threshold)(&layout)?.column, self.cutoff_of(self.told));
                    self.trail = Some((trail, layout));
                }
                Step::Advanced(run, layout) => break ((run, layout), false),
                Step::Forgotten => break (self.leave(None).await?, true),
                Step::Failed => break (self.leave(Some(own)).await?, true),
            }
        };
        let run = self.with_other_replicas(run, &layout, has_moved).await?;
        let column = (self.threshold)(&layout)?.column;
        let run = if self.has_new_refusal(&run, &layout).await? { Crossings::gap(run.through) } else { run };
        if has_moved && run.after <= self.told && layout.epoch.replica != own {
            tracing::info!(from = own, to = layout.epoch.replica, "a feed of alerts has changed replica with no gap");
        }
        let mut trail = match self.trail.take() {
            Some((trail, _)) if run.after <= self.told => trail,
            _ => Trail::at(self.cutoff_of(run.after)),
        };
        trail.extend(&run, column, self.cutoff_of(run.through));
        trail.forget_before(self.horizon(trail.cutoff()));
        self.trail = Some((trail, layout));
        Ok(run)
    }

    /// Whether another epoch has been found to have wrong results. Whichever replica the feed is with, it may have told
    /// of that epoch's crossings, and only a gap takes them back.
    ///
    /// A place beyond a refusal must mean that the gap has been told, so the log is first read up to the run's end. Of two
    /// replicas that differ both are refused, and no feed gets past that.
    async fn has_new_refusal(&mut self, run: &Crossings, layout: &Layout) -> Result<bool, ReadError> {
        let control = &self.reader.0.control;
        if layout.epoch.replicas > 2 {
            let reading = control.until(|state| (state.declared.superstep >= run.through).then_some(()));
            let read = self.reader.0.host.runtime.within(LAG_MAX, reading).await;
            read.and_then(Result::ok).ok_or(ReadError::Unavailable)?;
        }
        // The view may be a moment behind the log, and until it refuses an epoch the feed may yet tell of that.
        let refused = self.view().serving().into_refused_epochs();
        let before = std::mem::replace(&mut self.past_refusals, refused);
        Ok(control.read(|state| !state.refused_epochs.is_subset(&before)))
    }

    /// After an attempt to leave has failed, the replica is given some time in peace before the next.
    async fn reason_to_leave(&self, own: usize) -> Step {
        self.view().replacement_for(own).await;
        if let Some((_, tried)) = self.stuck {
            self.reader.0.host.runtime.sleep((tried + LAG_MAX).saturating_sub(self.now())).await;
        }
        Step::Failed
    }

    async fn follow(&self, own: usize, wanted: Wanted) -> Result<Step, ReadError> {
        let wanted = if self.trail.is_some() { wanted } else { Wanted { min_superstep: self.told, ..wanted } };
        let reached = self.reader.0.host.runtime.within(wanted.wait, self.view().reached(own, wanted));
        let replica = reached.await.ok_or(ReadError::NotYet)?;
        if !self.has_read_claim_of(&replica) {
            return Ok(Step::Failed);
        }
        let layout = Arc::clone(replica.layout());
        let step =
            if self.trail.is_some() {
                let run = self.page(&replica, self.told).await;
                run.map(|run| if run.after > self.told { Step::Forgotten } else { Step::Advanced(run, layout) })
            } else {
                let run = self.history(&replica, self.horizon(self.cutoff_of(self.told)), self.told).await;
                run.map(|run| {
                    if run.after > self.told { Step::Forgotten } else { Step::Recalled(run.until(self.told), layout) }
                })
            };
        step.or_else(|error| if error == ReadError::Unavailable { Ok(Step::Failed) } else { Err(error) })
    }

    /// Goes on with any replica but the `failed` one: without a gap if that can be done, and in the end with one.
    async fn leave(&mut self, failed: Option<usize>) -> Result<(Crossings, Arc<Layout>), ReadError> {
        let since = self.stuck.map_or(self.now(), |(since, _)| since);
        let mut gap = None;
        for number in self.view().ranked().into_iter().filter(|&number| Some(number) != failed) {
            let lagging = self.view().replacement_for(number).map(|()| Err(ReadError::Unavailable));
            match race(lagging, self.switch_to(number)).await {
                Ok((run, layout)) if run.after <= self.told => return Ok((run, layout)),
                Ok(found) => _ = gap.get_or_insert(found),
                Err(error @ (ReadError::UnknownProgram(_) | ReadError::SwitchedOff(_))) => return Err(error),
                Err(_) => {}
            }
        }
        self.stuck = Some((since, self.now()));
        // A feed without a trail has just been resumed, so its replica has usually been failing for some time already.
        let delay = if self.trail.is_some() { GAP_DELAY } else { LAG_MAX };
        let is_gap_due = failed.is_none() || self.now() >= since + delay;
        if is_gap_due { gap.ok_or(ReadError::Unavailable) } else { Err(ReadError::Unavailable) }
    }

    /// A run of this replica's that starts where the client is, or else a gap that ends in this replica.
    async fn switch_to(&self, number: usize) -> Result<(Crossings, Arc<Layout>), ReadError> {
        let later = Wanted { min_superstep: self.told.saturating_add(1), min_cutoff: 0, wait: LAG_MAX };
        self.view().need(self.told);
        let reached = self.reader.0.host.runtime.within(later.wait, self.view().reached(number, later));
        let replica = reached.await.filter(|it| self.has_read_claim_of(it)).ok_or(ReadError::Unavailable)?;
        // In a lull a frozen replica does not lag, and a search there would hold up the attempts on the others.
        let epoch = &replica.layout().epoch;
        let pulses =
            ask_all(&self.reader.0.host, &epoch.addresses(0..epoch.members.len()), &to_worker::Probe {}, LAG_MAX).await;
        if pulses.iter().any(Option::is_none) {
            return Err(ReadError::Unavailable);
        }
        let threshold = (self.threshold)(replica.layout())?;
        let place = Trail::at(self.cutoff_of(self.told));
        let trail = self.trail.as_ref().map_or(&place, |(trail, _)| trail);

        let run = self.history(&replica, trail.first_cutoff(), later.min_superstep).await?;
        let first = run.ends.iter().find(|end| end.cutoff >= trail.cutoff()).copied();
        let untold = first.and_then(|first| trail.untold(&run, first.cutoff, threshold));
        let (Some(first), Some(untold), true) = (first, untold, self.is_comparable()) else {
            return Ok((Crossings::gap(replica.stamp().superstep), Arc::clone(replica.layout())));
        };
        let mut crossings = run.crossings;
        crossings.retain(|it| it.stamp.cutoff > first.cutoff || (it.stamp == first && untold.contains_key(&it.id)));
        // History has a vertex's row only where it crossed, so one that went there and back unseen must be looked up.
        let has_every_row = crossings.iter().filter(|it| it.stamp == first).count() == untold.len();
        if !has_every_row || !self.view().allows(&replica.layout().epoch, later.min_superstep) {
            return self.switch_by_pin(&replica, trail, threshold).await;
        }
        Ok((Crossings { after: self.told, crossings, ..run }, Arc::clone(replica.layout())))
    }

    /// Tells everything from the client's place up to a new, pinned superstep as if it had happened in that one.
    async fn switch_by_pin(
        &self,
        replica: &ReplicaView,
        trail: &Trail,
        threshold: Threshold,
    ) -> Result<(Crossings, Arc<Layout>), ReadError> {
        let wanted = Wanted { min_superstep: replica.stamp().superstep, min_cutoff: 0, wait: LAG_MAX };
        let pinning = self.reader.pin_any(replica.number()..replica.number() + 1, wanted, PinMoment::Next);
        let pin = self.reader.0.host.runtime.within(SEARCH_LIMIT, pinning).await.ok_or(ReadError::Unavailable)??;
        let stamp = pin.stamp();
        let is_same_epoch = |it: &ReplicaView| [it.layout(), pin.layout()] == [replica.layout(); 2];
        let replica = self.view().shown(replica.number()).filter(is_same_epoch).ok_or(ReadError::Unavailable)?;
        let run = self.history(&replica, trail.first_cutoff(), stamp.superstep).await?;
        let untold = trail.untold(&run, stamp.cutoff, threshold).ok_or(ReadError::Unavailable)?;
        tracing::debug!(name: "switches by a pin", told = self.told, stamp.superstep, "a feed changes replica by a pin");
        let results = pin.lookup(&Vec::from_iter(untold.keys().copied())).await?;
        let vacant = pin.layout().schemas[threshold.program].vacant_row();
        let crossings = untold.into_iter().zip(results).map(|((id, before), result)| {
            let after = result.map_or(vacant, |result| result.rows[threshold.program]);
            Crossing { stamp, id, before, after, has_converged: stamp.has_converged(threshold.program) }
        });
        let run =
            Crossings { after: self.told, through: stamp.superstep, ends: vec![stamp], crossings: crossings.collect() };
        Ok((run, Arc::clone(replica.layout())))
    }

    /// A reader that is cut off from the control log still hears of new epochs from their workers. But the rule by which
    /// numbers tell cutoffs, or the programs, may have changed before those began, so it must wait for the log.
    fn has_read_claim_of(&self, replica: &ReplicaView) -> bool {
        replica.layout().epoch.number <= self.reader.0.control.read(ControlState::epoch_number)
    }

    /// Whether the client was told of results that every serving replica has too: not of other programs', and not of a
    /// replica that has since been found to differ. Their cutoff must be known too, which it is not once the cluster
    /// has gone down to one replica.
    fn is_comparable(&self) -> bool {
        let is_doubted = |state: &ControlState| {
            self.told <= state.served.boundary.max(state.refused_through)
                || !state.numbering.tells_cutoff_of(self.told)
                || state.replica(Numbering::replica_of(self.told, REPLICAS_MAX)).dispute.is_some()
        };
        !self.reader.0.control.read(is_doubted)
            && self.trail.as_ref().is_none_or(|(_, layout)| self.view().allows(&layout.epoch, self.told))
    }

    /// A replica's crossings from a cutoff up to a superstep at least, or from as early as it knows them all.
    async fn history(&self, replica: &ReplicaView, from: Position, through: Superstep) -> Result<Crossings, ReadError> {
        let start = self.reader.0.control.read(|state| state.numbering.first_of(from));
        let mut run = self.page(replica, start.saturating_sub(1)).await?;
        while run.through < through.min(replica.stamp().superstep) {
            run.append(self.page(replica, run.through).await?);
        }
        Ok(run)
    }

    async fn page(&self, replica: &ReplicaView, after: Superstep) -> Result<Crossings, ReadError> {
        self.page_within(replica, after, SEARCH_LIMIT).await
    }

    async fn page_within(
        &self,
        replica: &ReplicaView,
        after: Superstep,
        limit: Duration,
    ) -> Result<Crossings, ReadError> {
        let request =
            to_worker::Crossings { proof: replica.proof(), threshold: (self.threshold)(replica.layout())?, after };
        let epoch = &replica.layout().epoch;
        let homes = epoch.addresses(0..epoch.members.len());
        let asking = ask_all(&self.reader.0.host, &homes, &request, limit);
        let answers = race(asking, self.view().epoch_after(epoch).map(|()| Vec::new())).await;
        let answers: Option<_> = answers.into_iter().map(Option::flatten).collect();
        let run = answers.and_then(Crossings::merge).ok_or(ReadError::Unavailable)?;
        if self.view().allows(epoch, replica.stamp().superstep) { Ok(run) } else { Err(ReadError::Unavailable) }
    }

    /// How far back a trail that has reached this cutoff must go to have one in common with every replica in step.
    fn horizon(&self, cutoff: Position) -> Position {
        self.reader.0.control.read(|state| {
            let mut passed = state.meetings.iter().rev().map(|meeting| meeting.cutoff).filter(|&it| it <= cutoff);
            passed.nth(HISTORY_MEETINGS - 1).unwrap_or(0)
        })
    }

    fn cutoff_of(&self, superstep: Superstep) -> Position {
        self.reader.0.control.read(|state| state.numbering.cutoff_of(superstep))
    }

    fn view(&self) -> &View {
        self.reader.0.selector.view()
    }

    fn now(&self) -> Duration {
        self.reader.0.host.runtime.now()
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        if let Some((trail, layout)) = self.trail.take()
            && let Ok(threshold) = (self.threshold)(&layout)
        {
            self.reader.0.left_trails.leave(LeftTrail { trail, layout, threshold, told: self.told });
        }
    }
}
