//! Following the crossings of a threshold, from one replica for as long as that keeps up and then from another.
//!
//! A feed's place is a superstep, whose number names its replica. Replicas share their cutoffs (`control/cutoffs.rs`), so
//! any of them can go on from there, unless it has skipped over the next cutoff or forgotten it. If none can, the feed has a gap.

mod searches;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use tidewater_host::race;
use tidewater_model::Superstep;
use tidewater_protocol::control::{ControlState, Numbering, REPLICAS_MAX};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::results::{Crossings, Layout, Trigger};
use tidewater_protocol::rpc::ask_all;

use self::searches::Searches;
use crate::limits::subscribe::GAP_DELAY;
use crate::read::{LAG_MAX, ReadError, Reader, ReplicaView, View, Wanted};

/// The crossings of one threshold or rule, each once and in order, or else a gap that covers it.
pub struct Subscription {
    reader: Reader,
    trigger: Box<FindTrigger>,
    /// The client has been told all that there is to tell up to here.
    told: Superstep,
    /// Whether the feed has told a run since it was opened.
    has_begun: bool,
    /// The refused epochs of which the client has been told nothing since its last gap.
    past_refusals: BTreeSet<u64>,
    /// Since when it has been unable both to go on and to change replica, and when it last tried.
    stuck: Option<(Duration, Duration)>,
    searches: Searches,
}

type FindTrigger = dyn Fn(&Layout) -> Result<Trigger, ReadError> + Send + Sync;

impl Subscription {
    /// A feed of what comes after this superstep. The trigger is found by layout, since a program's number can change
    /// with the epoch.
    pub fn new<T: Into<Trigger>>(
        reader: &Reader,
        after: Superstep,
        trigger: impl Fn(&Layout) -> Result<T, ReadError> + Send + Sync + 'static,
    ) -> Self {
        // A place does not say which replicas' crossings led to it, so any that was running then may have been among them.
        let refused = reader.0.selector.view().serving().into_refused_epochs();
        let is_past_them = reader.0.control.read(|state| after > state.refused_through());
        Self {
            reader: reader.clone(),
            trigger: Box::new(move |layout| trigger(layout).map(T::into)),
            told: after,
            has_begun: false,
            past_refusals: if is_past_them { refused } else { BTreeSet::new() },
            stuck: None,
            searches: Searches::default(),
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

    /// The time that long searches have taken of the busiest home, since this was last asked.
    pub fn take_time_spent(&mut self) -> Duration {
        self.searches.take_spent()
    }

    /// How many crossings it holds of a search that is unfinished, if one is.
    pub fn crossings_held(&self) -> Option<usize> {
        self.searches.crossings_held()
    }

    /// Waits for a later superstep, and gives the crossings since the last run. A run that starts later than that one
    /// ended is a gap. This needs every home of a replica, so with only one it fails in a recovery.
    ///
    /// A long search takes several calls, of which all but the last give [`ReadError::NotYet`].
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
        self.has_begun = true;
        self.searches.forget();
        let is_still_stuck =
            own == self.replica() && own.is_some_and(|own| self.view().replacement_for(own).now_or_never().is_some());
        if !is_still_stuck {
            self.stuck = None;
        }
        Ok(run)
    }

    async fn next_of_one(&mut self, wanted: Wanted) -> Result<Crossings, ReadError> {
        let replica = self.reader.0.selector.ahead(wanted, self.now()).await?;
        if replica.layout().epoch.replicas > 1 {
            return Err(ReadError::NotYet);
        }
        self.page(&replica, self.told).await
    }

    async fn next_of_several(&mut self, own: usize, wanted: Wanted) -> Result<Crossings, ReadError> {
        let run = match race(self.reason_to_leave(own).map(|()| Ok(None)), self.follow(own, wanted)).await? {
            Some(run) if run.after <= self.told => run,
            gap => self.leave(own, gap).await?,
        };
        Ok(if self.has_new_refusal(&run).await? { Crossings::gap(run.through) } else { run })
    }

    /// Whether another epoch has been found to have wrong results. Whichever replica the feed is with, it may have told
    /// of that epoch's crossings, and only a gap takes them back.
    ///
    /// A place beyond a refusal must mean that the gap has been told, so the log is first read up to the run's end. Of two
    /// replicas that differ both are refused, and no feed gets past that.
    async fn has_new_refusal(&mut self, run: &Crossings) -> Result<bool, ReadError> {
        let control = &self.reader.0.control;
        if self.view().replicas().len() > 2 {
            let reading = control.until(|state| (state.declared().superstep >= run.through).then_some(()));
            let read = self.reader.0.host.runtime.within(LAG_MAX, reading).await;
            read.and_then(Result::ok).ok_or(ReadError::Unavailable)?;
        }
        // The view may be a moment behind the log, and until it refuses an epoch the feed may yet tell of that.
        let refused = self.view().serving().into_refused_epochs();
        let before = std::mem::replace(&mut self.past_refusals, refused);
        Ok(control.read(|state| !state.refused_epochs().is_subset(&before)))
    }

    /// After an attempt to leave has failed, the replica is given some time in peace before the next.
    async fn reason_to_leave(&self, own: usize) {
        self.view().replacement_for(own).await;
        if let Some((_, tried)) = self.stuck {
            self.reader.0.host.runtime.sleep((tried + LAG_MAX).saturating_sub(self.now())).await;
        }
    }

    /// The next run of the feed's own replica. `None` if that has a home which does not answer, or may not be shown.
    async fn follow(&self, own: usize, wanted: Wanted) -> Result<Option<Crossings>, ReadError> {
        let reached = self.reader.0.host.runtime.within(wanted.wait, self.view().reached(own, wanted));
        match self.run_of(&reached.await.ok_or(ReadError::NotYet)?).await {
            Err(ReadError::Unavailable) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Goes on with another replica than `own`, which has failed or has only this gap. If every replica has a gap, the
    /// shortest is taken.
    async fn leave(&mut self, own: usize, own_gap: Option<Crossings>) -> Result<Crossings, ReadError> {
        let since = self.stuck.map_or(self.now(), |(since, _)| since);
        let has_failed = own_gap.is_none();
        let mut gaps = Vec::from_iter(own_gap);
        for number in self.view().ranked().into_iter().filter(|&number| number != own) {
            let lagging = self.view().replacement_for(number).map(|()| Err(ReadError::Unavailable));
            match race(lagging, self.switch_to(number)).await {
                Ok(run) if run.after <= self.told => {
                    tracing::info!(from = own, to = number, "a feed of alerts has changed replica with no gap");
                    return Ok(run);
                }
                Ok(gap) => gaps.push(gap),
                Err(error @ (ReadError::NotYet | ReadError::UnknownProgram(_) | ReadError::SwitchedOff(_))) => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        self.stuck = Some((since, self.now()));
        // If a feed has just been resumed, its replica has usually been failing for some time already.
        let delay = if self.has_begun { GAP_DELAY } else { LAG_MAX };
        let is_gap_due = !has_failed || self.now() >= since + delay;
        gaps.into_iter().min_by_key(|gap| gap.after).filter(|_| is_gap_due).ok_or(ReadError::Unavailable)
    }

    /// A run of this replica's that starts where the client is, or else one that begins with a gap.
    async fn switch_to(&self, number: usize) -> Result<Crossings, ReadError> {
        let later = Wanted { min_superstep: self.told.saturating_add(1), min_cutoff: 0, wait: LAG_MAX };
        self.view().need(self.told);
        let reached = self.reader.0.host.runtime.within(later.wait, self.view().reached(number, later));
        let replica = reached.await.ok_or(ReadError::Unavailable)?;
        // In a lull a frozen replica does not lag, and a search there would hold up the attempts on the others.
        let epoch = &replica.layout().epoch;
        let pulses = ask_all(&self.reader.0.host, &epoch.addresses(epoch.ranks()), &to_worker::Probe {}, LAG_MAX).await;
        if pulses.iter().any(Option::is_none) {
            return Err(ReadError::Unavailable);
        }
        let run = self.run_of(&replica).await?;
        Ok(if self.is_comparable() { run } else { Crossings::gap(replica.stamp().superstep) })
    }

    /// What a replica that is past the client's place has after it. Its supersteps at the client's own cutoff are left
    /// out, since the client has been told that cutoff's crossings already.
    async fn run_of(&self, replica: &ReplicaView) -> Result<Crossings, ReadError> {
        if !self.has_read_claim_of(replica) {
            return Err(ReadError::Unavailable);
        }
        let after = match replica.layout().epoch.replicas > 1 && self.is_comparable() {
            true => Numbering::last_of_same_cutoff(self.told).min(replica.stamp().superstep),
            false => self.told,
        };
        let run = self.page(replica, after).await?;
        Ok(if run.after <= after { Crossings { after: self.told, ..run } } else { run })
    }

    /// A reader that is cut off from the control log still hears of new epochs from their workers. But the programs
    /// may have changed before those began, so it must wait for the log.
    fn has_read_claim_of(&self, replica: &ReplicaView) -> bool {
        replica.layout().epoch.number <= self.reader.0.control.read(ControlState::epoch_number)
    }

    /// Whether the client was told of results that every serving replica has too: not of other programs', and not of a
    /// replica that has since been found to differ.
    fn is_comparable(&self) -> bool {
        self.reader.0.control.read(|state| {
            self.told > state.served().boundary.max(state.refused_through())
                && state.replica(Numbering::replica_of(self.told, REPLICAS_MAX)).dispute.is_none()
        })
    }

    /// Homes answer only in their newest term. So if the epoch has a later one, they are asked again once it is known.
    async fn page(&self, replica: &ReplicaView, after: Superstep) -> Result<Crossings, ReadError> {
        let mut replica = replica.clone();
        loop {
            let outcome = self.page_in_term(&replica, after).await;
            let epoch = &replica.layout().epoch;
            let is_amended = |later: &Epoch| later.number == epoch.number && later.term.number > epoch.term.number;
            let is_logged = self.reader.0.control.read(|state| state.epochs().any(|later| is_amended(later)));
            if outcome != Err(ReadError::Unavailable) || !is_logged {
                return outcome;
            }
            self.reader.0.host.runtime.within(LAG_MAX, self.view().epoch_after(epoch)).await;
            match self.view().shown(replica.number()).filter(|later| is_amended(&later.layout().epoch)) {
                Some(later) => replica = later,
                None => return outcome,
            }
        }
    }

    async fn page_in_term(&self, replica: &ReplicaView, after: Superstep) -> Result<Crossings, ReadError> {
        let epoch = &replica.layout().epoch;
        let search = self.searches.advance(&self.reader.0.host, replica, (self.trigger)(replica.layout())?, after);
        let run = race(search, self.view().epoch_after(epoch).map(|()| Err(ReadError::Unavailable))).await?;
        if self.view().allows(epoch, replica.stamp().superstep) { Ok(run) } else { Err(ReadError::Unavailable) }
    }

    fn view(&self) -> &View {
        self.reader.0.selector.view()
    }

    fn now(&self) -> Duration {
        self.reader.0.host.runtime.now()
    }
}
