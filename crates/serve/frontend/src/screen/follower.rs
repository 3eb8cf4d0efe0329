//! Keeping one replica's table of scores up to date.
//!
//! Each home is asked for the changes of its next superstep, and answers as soon as it has staged that. So they are at
//! hand by the time that the superstep is complete. The table shows it only if every home's tally is then its own.
//! Where one is not, that home's buckets are fetched whole. That is how a table starts, and how it gets over a gap, a
//! full run or another model, so none of those needs a rule of its own.

use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use tidewater_host::{Host, Watched, race};
use tidewater_model::{Rank, Superstep};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::homes::{BUCKETS, Holders};
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::results::{BucketSet, Layout, Proof, ScoreChanges, ScoreColumn, Stamp};
use tidewater_protocol::rpc::{Request, ask};

use super::Tables;
use super::table::ScoreTable;
use crate::limits::screen::{
    CHANGES_LIMIT, CHANGES_PER_TURN, GROWTH_PAUSE, HEDGE_DELAY, PAGE_HEDGE_DELAY, PAGE_LIMIT, PAGE_SCORES,
    PAGES_AT_ONCE, RETRY_PAUSE, TABLE_PATIENCE,
};
use crate::read::{Reader, View};

pub(super) struct Follower {
    reader: Reader,
    tables: Arc<Tables>,
    replica: usize,
    /// For all replicas together.
    scores_max: u64,
    /// The table has had the changes up to this superstep.
    applied: Option<Superstep>,
    /// Some of it may be as recent as this one, so it can show none before.
    least: Superstep,
    /// How often it has fetched parts whole since it last showed a superstep. That is dear, so it backs off.
    reloads: u32,
    /// When the table last changed how many buckets it holds.
    resized_at: Duration,
}

/// The buckets that have the same home and backup.
struct Part {
    holders: Holders,
    buckets: BucketSet,
}

impl Follower {
    pub(super) fn new(reader: &Reader, tables: &Arc<Tables>, replica: usize, scores_max: u64) -> Self {
        Self {
            reader: reader.clone(),
            tables: Arc::clone(tables),
            replica,
            scores_max,
            applied: None,
            least: 0,
            reloads: 0,
            resized_at: Duration::ZERO,
        }
    }

    /// It never ends.
    pub(super) async fn run(mut self) {
        let (selector, replica) = (Arc::clone(&self.reader.0.selector), self.replica);
        loop {
            selector.view().until_counted(replica, true).await;
            let layout = Arc::clone(selector.view().summarised(replica, 0).await.layout());
            let (later_term, dropping) =
                (selector.view().epoch_after(&layout.epoch), selector.view().until_counted(replica, false));
            race(race(later_term.boxed(), dropping.boxed()), self.follow_term(&layout).boxed()).await;
            if !selector.view().replicas().contains(&replica) {
                self.drop_table();
            }
        }
    }

    /// It never ends, and may be dropped wherever it waits.
    async fn follow_term(&mut self, layout: &Arc<Layout>) {
        if ScoreColumn::kept(layout).is_none() {
            self.drop_table();
            return pending().await;
        }
        self.tables.tables[self.replica].write().get_or_insert_with(|| ScoreTable::new(layout)).begin_term(layout);
        (self.least, self.reloads) = (0, 0);
        loop {
            let parts = parts_of(&layout.epoch, self.with_table(|table| table.held()));
            while self.advance(&layout.epoch, &parts).await {}
        }
    }

    /// Tries to show one more superstep. Returns whether the table still holds the same buckets.
    async fn advance(&mut self, epoch: &Epoch, parts: &[Part]) -> bool {
        let newest = self.completed(epoch, self.least).await;
        let is_level = self.with_table(|table| table.shown()).is_some_and(|it| it.superstep >= newest.superstep);
        let after = self.applied.unwrap_or(newest.superstep);
        let answers = self.gather(epoch, parts, after, (!is_level).then_some(newest)).await;
        let stamp = answers.iter().map(|answer| answer.stamp).max_by_key(|stamp| stamp.superstep).unwrap_or(newest);
        self.least = self.least.max(stamp.superstep);
        if answers.iter().any(|answer| answer.stamp != stamp) {
            return true;
        }
        self.until_complete(Proof::new(epoch, stamp.superstep)).await;

        let count = answers.iter().map(|answer| answer.tally.count).fold(0, u64::saturating_add);
        let held = self.with_table(|table| table.held());
        let fitting = buckets_that_fit(held, count, self.room(epoch));
        let now = self.host().runtime.now();
        if fitting < held || (fitting > held && now >= self.resized_at + GROWTH_PAUSE) {
            self.resized_at = now;
            self.with_table(|table| table.hold(fitting));
            return false;
        }
        self.apply(&answers).await;
        self.applied = Some(stamp.superstep);
        let differs =
            |table: &ScoreTable, (part, answer): &(&Part, &ScoreChanges)| table.tally(&part.buckets) != answer.tally;
        let wrong = self.with_table(|table| Vec::from_iter(parts.iter().zip(&answers).filter(|it| differs(table, it))));
        if wrong.is_empty() {
            self.with_table(|table| table.show(stamp));
            self.set_in_step(true);
            self.reloads = 0;
        } else {
            self.set_in_step(false);
            self.host().runtime.sleep(RETRY_PAUSE * self.reloads.min(4)).await;
            self.reloads += 1;
            self.reload(epoch, stamp, &wrong).await;
        }
        true
    }

    /// Every part's changes, `through` a completed superstep or else through the next that is staged.
    async fn gather(
        &self,
        epoch: &Epoch,
        parts: &[Part],
        after: Superstep,
        through: Option<Stamp>,
    ) -> Vec<ScoreChanges> {
        let (runtime, is_late) = (&self.host().runtime, &Watched::new(false));
        let (after, limit) = (Proof::new(epoch, after), self.room(epoch) as usize / 4 / parts.len());
        let asking = parts.iter().map(|part| async move {
            let request = to_worker::ScoreChanges { buckets: part.buckets.clone(), after, through, limit };
            let lateness = is_late.until(|is_late| is_late.then_some(()));
            ask_holders(self.host(), epoch, part.holders, &request, CHANGES_LIMIT, lateness).await
        });
        let timing = async {
            if through.is_none() {
                self.until_complete(Proof { superstep: after.superstep + 1, ..after }).await;
            }
            runtime.sleep(HEDGE_DELAY).await;
            is_late.update(|is_late| *is_late = true);
            runtime.sleep(TABLE_PATIENCE).await;
            self.set_in_step(false);
            pending().await
        };
        race(join_all(asking), timing).await
    }

    async fn apply(&self, answers: &[ScoreChanges]) {
        let mut applied = 0;
        for answer in answers {
            for changes in answer.changes.chunks(CHANGES_PER_TURN) {
                if applied >= CHANGES_PER_TURN {
                    applied = 0;
                    give_way().await;
                }
                self.with_table(|table| changes.iter().for_each(|&(id, score)| table.set(id, score)));
                applied += changes.len();
            }
        }
    }

    /// Fetches some parts whole, as of this superstep or later ones.
    async fn reload(&mut self, epoch: &Epoch, stamp: Stamp, parts: &[(&Part, &ScoreChanges)]) {
        tracing::debug!(name: "scores fetched whole", parts = parts.len(), "a gateway's copy of the scores is behind");
        let mut pages = Vec::new();
        for (part, answer) in parts {
            let buckets = Vec::from_iter(part.buckets.iter());
            self.with_table(|table| buckets.iter().for_each(|&bucket| table.replace(bucket, &[])));
            let length = buckets.len().div_ceil(answer.tally.count.div_ceil(PAGE_SCORES).max(1) as usize);
            let of_part = buckets.chunks(length).map(|page| BucketSet::from_iter(page.iter().copied()));
            pages.extend(of_part.enumerate().map(|(number, page)| (number, part.holders, page)));
        }
        // A worker makes one page at a time.
        pages.sort_by_key(|&(number, ..)| number);
        let (host, proof) = (&self.host().clone(), Proof::new(epoch, stamp.superstep));
        let fetch = |(_, holders, buckets)| async move {
            let request = to_worker::Scores { proof, buckets, limit: 2 * PAGE_SCORES };
            let lateness = host.runtime.sleep(PAGE_HEDGE_DELAY);
            (ask_holders(host, epoch, holders, &request, PAGE_LIMIT, lateness).await, request.buckets)
        };
        let mut pages = stream::iter(pages).map(fetch).buffer_unordered(PAGES_AT_ONCE).boxed();
        while let Some(((superstep, scores), buckets)) = pages.next().await {
            self.least = self.least.max(superstep);
            for (bucket, scores) in buckets.iter().zip(&scores) {
                self.with_table(|table| table.replace(bucket, scores));
            }
            // The scores have grown since they were counted, and fewer buckets will be held.
            if self.with_table(|table| table.count()) > self.room(epoch) {
                return;
            }
        }
    }

    /// Waits for word of a superstep of this term that is at least so high, and returns the newest.
    async fn completed(&self, epoch: &Epoch, least: Superstep) -> Stamp {
        let known = self.view().summarised(self.replica, least).await;
        if known.layout().epoch.version() != epoch.version() {
            return pending().await;
        }
        known.into_summary().stamp
    }

    /// Waits until this superstep of this term, or a later one, is complete. The control log tells first, but only of the
    /// replica that is ahead.
    async fn until_complete(&self, proof: Proof) {
        let covers = |complete: Proof| complete.has_layout_of(proof) && complete >= proof;
        let logged = async {
            if self.reader.control().until(|state| covers(state.completed()?.proof()).then_some(())).await.is_err() {
                pending().await
            }
        };
        let heard = async {
            if !self.view().summarised(self.replica, proof.superstep).await.proof().has_layout_of(proof) {
                pending().await
            }
        };
        race(logged, heard).await;
    }

    /// How many scores this table may hold.
    fn room(&self, epoch: &Epoch) -> u64 {
        self.scores_max / epoch.replicas.max(1) as u64
    }

    fn with_table<T>(&self, work: impl FnOnce(&mut ScoreTable) -> T) -> T {
        work(self.tables.tables[self.replica].write().as_mut().expect("a term that is followed has a table"))
    }

    fn drop_table(&mut self) {
        let table = self.tables.tables[self.replica].write().take();
        drop(table);
        self.applied = None;
        self.set_in_step(false);
    }

    fn set_in_step(&self, is_in_step: bool) {
        self.tables.is_in_step.update(|replicas| replicas[self.replica] = is_in_step);
    }

    fn host(&self) -> &Host {
        &self.reader.0.host
    }

    fn view(&self) -> &View {
        self.reader.0.selector.view()
    }
}

fn parts_of(epoch: &Epoch, held: usize) -> Vec<Part> {
    let (table, mut parts) = (epoch.buckets(), BTreeMap::<Holders, BucketSet>::new());
    (0..held).for_each(|bucket| parts.entry(table.holders(bucket)).or_default().push(bucket));
    parts.into_iter().map(|(holders, buckets)| Part { holders, buckets }).collect()
}

/// How many buckets to hold, if `held` of them have `count` scores. Taking on more is dear, so it waits for ample room.
fn buckets_that_fit(held: usize, count: u64, room: u64) -> usize {
    if count <= room && (held == BUCKETS || count.saturating_add(1) > room / 2) {
        return held;
    }
    let fitting = u128::from(room) * held as u128 * 7 / 8 / u128::from(count.max(1));
    fitting.clamp(1, BUCKETS as u128) as usize
}

/// Asks a home until it answers, and its backup too once it is late.
async fn ask_holders<T>(
    host: &Host,
    epoch: &Epoch,
    holders: Holders,
    request: &impl Request<Response = Option<T>>,
    limit: Duration,
    lateness: impl Future<Output = ()>,
) -> T {
    let keep_asking = |rank: Rank| async move {
        loop {
            let again_at = host.runtime.now() + RETRY_PAUSE;
            match ask(host, &epoch.member(rank).address, request, limit).await.flatten() {
                Some(answer) => return answer,
                None => host.runtime.sleep(again_at.saturating_sub(host.runtime.now())).await,
            }
        }
    };
    let backup = async {
        lateness.await;
        match holders.backup {
            Some(backup) => keep_asking(backup).await,
            None => pending().await,
        }
    };
    race(keep_asking(holders.home), backup).await
}

/// Lets the other tasks of this thread run.
async fn give_way() {
    let mut has_waited = false;
    let waiting = poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    });
    waiting.await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_buckets_that_are_held_settle_where_their_scores_fit() {
        for (room, total) in [(1000, 0), (1000, 1000), (1000, 1001), (1000, 400_000), (1 << 27, 400_000_000)] {
            for mut held in [1, 100, BUCKETS] {
                let count = |held: usize| total * held as u64 / BUCKETS as u64;
                (0..4).for_each(|_| held = buckets_that_fit(held, count(held), room));
                assert_eq!(buckets_that_fit(held, count(held), room), held);
                assert!(count(held) <= room && (held == BUCKETS || count(held) >= room / 2), "{held} for {total}");
            }
        }
    }
}
