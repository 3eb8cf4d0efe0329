//! Adding to a feed's run the crossings that only other replicas have seen, since reads may have shown them.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use tidewater_model::{Position, Superstep, VertexId};
use tidewater_programs::Row;

use super::Feed;
use crate::calls::ask;
use crate::protocol::to_worker;
use crate::reader::interleaving::{Interleaving, Step, Strand};
use crate::reader::selector::LAG_MAX;
use crate::reader::trail::{Trail, Untold};
use crate::reader::view::ReplicaView;
use crate::reader::{ReadError, Wanted};
use crate::tasks::race;
use crate::{Crossings, Layout, Threshold};

/// How far a feed has read another replica, which spares it going back to their last common cutoff for every run.
pub(super) struct Bookmark {
    epoch: u64,
    /// The feed's place, with which `untold` compares.
    told: Superstep,
    through: Superstep,
    untold: Untold,
}

/// What another replica has beside one run of the feed's.
struct Beside {
    replica: ReplicaView,
    run: Crossings,
    untold: Option<Untold>,
}

impl Feed {
    /// The run as it is, unless another replica has seen someone cross and come back within it. Then it has every
    /// replica's supersteps, or else is a gap, if the rows for that have been forgotten.
    ///
    /// A run that begins with a move may pass over supersteps of its own replica, so that is read again too.
    pub(super) async fn with_other_replicas(
        &mut self,
        run: Crossings,
        layout: &Arc<Layout>,
        has_moved: bool,
    ) -> Result<Crossings, ReadError> {
        let mut bookmarks = std::mem::take(&mut self.bookmarks);
        if run.after > self.told || !self.is_comparable() {
            return Ok(run);
        }
        let threshold = (self.threshold)(layout)?;
        let place = Trail::at(self.cutoff_of(self.told));
        let trail = self.trail.as_ref().map_or(&place, |(trail, _)| trail);
        let program = &layout.epoch.settings.programs[threshold.program];
        let is_alike =
            |it: &Layout| (self.threshold)(it).is_ok_and(|own| it.epoch.settings.programs[own.program] == *program);
        let replicas = self.view().replicas().filter(|&number| has_moved || number != layout.epoch.replica);
        let reading =
            replicas.filter_map(|number| self.view().shown(number)).filter(|it| is_alike(it.layout())).map(|it| {
                let is_valid = |mark: &mut Bookmark| (mark.epoch, mark.told) == (it.layout().epoch.number, self.told);
                let bookmark = bookmarks.extract_if(.., is_valid).next();
                self.read_beside(&run, trail, it, bookmark)
            });
        let others = Vec::from_iter(join_all(Vec::from_iter(reading)).await.into_iter().flatten());

        let none = Untold::new();
        let mut strands = vec![Strand { run: &run, untold: Some(&none) }];
        strands.extend(others.iter().map(|other| Strand { run: &other.run, untold: other.untold.as_ref() }));
        // Replicas that differ are for the next meeting to judge.
        let Some(mut interleaving) = Interleaving::of(&strands, trail.cutoff()) else { return Ok(run) };
        let run = if interleaving.count() > run.crossings.len() {
            let own = self.view().shown(layout.epoch.replica).filter(|it| it.layout().epoch == layout.epoch);
            let own = own.ok_or(ReadError::Unavailable)?;
            let replicas = [&own].into_iter().chain(others.iter().map(|other| &other.replica));
            for (strand, replica) in Vec::from_iter(replicas).into_iter().enumerate() {
                if !self.fill_in(&mut interleaving.steps, strand, replica).await? {
                    return Ok(Crossings::gap(run.through));
                }
            }
            let crossings = interleaving.crossings(threshold.program, threshold.column);
            let Threshold { column, value, .. } = threshold;
            if crossings.iter().any(|it| (it.before >= value) == (it.after[column] >= value)) {
                // The replicas differ after all.
                return Ok(run);
            }
            tracing::debug!(name: "brief crossings told", told = self.told, "a feed tells what another replica saw");
            Crossings { ends: interleaving.steps.iter().map(|step| step.stamp).collect(), crossings, ..run }
        } else {
            run
        };
        let untold = interleaving.into_untold(&run.crossings, threshold.column);
        let bookmarks = others.iter().zip(untold.into_iter().skip(1)).filter_map(|(other, untold)| {
            let epoch = other.replica.layout().epoch.number;
            Some(Bookmark { epoch, told: run.through, through: other.run.through, untold: untold? })
        });
        self.bookmarks = bookmarks.collect();
        Ok(run)
    }

    /// A replica's crossings up to the last cutoff of the feed's run, or as far as it gives them before it lags or falls
    /// silent. One that lags is not waited for, since all that it completes from then on is a second below the floor.
    async fn read_beside(
        &self,
        own: &Crossings,
        trail: &Trail,
        mut replica: ReplicaView,
        bookmark: Option<Bookmark>,
    ) -> Option<Beside> {
        let (view, number) = (self.view(), replica.number());
        if view.replacement_for(number).now_or_never().is_some() || !self.has_read_claim_of(&replica) {
            return None;
        }
        let (start, end) = (trail.cutoff(), self.cutoff_of(own.through));
        let passed = own.ends.iter().filter(|it| it.cutoff > start).count();
        if end <= start + passed as Position {
            // The run has ended a superstep at every record, so no other can lie between.
            return bookmark.map(|it| Beside { replica, run: Crossings::gap(it.through), untold: Some(it.untold) });
        }
        let after = bookmark.as_ref().map_or(self.last_before(trail.first_cutoff()), |it| it.through);
        let mut run = Crossings::gap(after);
        let reading = async {
            if replica.stamp().cutoff > start {
                self.read_on(&replica, &mut run, end).await?;
            }
            // Until it has reached that cutoff, it may yet end a superstep before it.
            let reached = view.reached(number, Wanted { min_cutoff: end, ..Wanted::default() });
            let reached = self.reader.0.host.runtime.within(LAG_MAX, reached).await;
            replica = reached.filter(|it| it.layout().epoch.number == replica.layout().epoch.number)?;
            self.read_on(&replica, &mut run, end).await
        };
        race(reading.map(drop), view.replacement_for(number)).await;
        let untold = match bookmark {
            Some(bookmark) if run.after <= bookmark.through => Some(bookmark.untold),
            _ => {
                let untold = trail.untold(&run, start, (self.threshold)(replica.layout()).ok()?);
                run.crossings.retain(|crossing| crossing.stamp.cutoff > start);
                untold
            }
        };
        Some(Beside { replica, run, untold })
    }

    /// Adds to a run what the replica has completed up to a cutoff. `None` if it stops short of that.
    async fn read_on(&self, replica: &ReplicaView, run: &mut Crossings, cutoff: Position) -> Option<()> {
        let last = self.last_before(cutoff + 1).min(replica.stamp().superstep);
        while run.through < last {
            let page = self.page_within(replica, run.through, LAG_MAX).await.ok().filter(|page| page.after <= last)?;
            let through = page.through.min(last);
            run.append(page.until(through));
        }
        Some(())
    }

    /// The highest number that a superstep can have whose cutoff is before this one.
    fn last_before(&self, cutoff: Position) -> Superstep {
        self.reader.0.control.read(|state| state.numbering.first_of(cutoff)).saturating_sub(1)
    }

    /// Looks up the rows that one strand's steps lack. Returns whether its homes still know them all.
    async fn fill_in(&self, steps: &mut [Step], strand: usize, replica: &ReplicaView) -> Result<bool, ReadError> {
        let (epoch, program) = (&replica.layout().epoch, (self.threshold)(replica.layout())?.program);
        let lacking =
            steps.iter_mut().filter(|step| step.strand == strand).flat_map(|Step { stamp, crossed, .. }| {
                let superstep = stamp.superstep;
                crossed.iter_mut().filter(|it| it.1.is_none()).map(move |(id, row)| (superstep, *id, row))
            });
        let mut by_home = Vec::from_iter(epoch.members.iter().map(|_| Vec::new()));
        lacking.for_each(|it: (Superstep, VertexId, &mut Option<Row>)| by_home[epoch.homes().of(it.1)].push(it));
        let asking = by_home.into_iter().zip(&epoch.members).map(|(mut lacking, home)| async move {
            for page in lacking.chunks_mut(epoch.settings.limits.page_items_max) {
                let wanted = page.iter().map(|&(superstep, id, _)| (superstep, id)).collect_vec();
                let request = to_worker::PastRows { proof: replica.proof(), program, wanted };
                let answer = ask(&self.reader.0.host, &home.address, &request, LAG_MAX).await.flatten();
                let Some(rows) = answer.ok_or(ReadError::Unavailable)? else { return Ok(false) };
                page.iter_mut().zip(rows).for_each(|(place, row)| *place.2 = Some(row));
            }
            Ok(true)
        });
        let lagging =
            self.view().replacement_for(replica.number()).then(|()| self.reader.0.host.runtime.sleep(LAG_MAX));
        let found = race(try_join_all(Vec::from_iter(asking)), lagging.map(|()| Err(ReadError::Unavailable))).await?;
        let is_allowed = self.view().allows(epoch, replica.stamp().superstep);
        is_allowed.then(|| found.into_iter().all(|is_found| is_found)).ok_or(ReadError::Unavailable)
    }
}
