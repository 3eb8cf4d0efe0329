//! Reading a topic's partitions into one cluster, from where that cluster says.
//!
//! Every few seconds the feed *settles*: it makes sure that the topic is the same, closes the ids
//! of offsets that have no record, and tells the cluster how far it has read. Wherever going on would drop a call, it
//! stops instead.

mod retaking;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::consumer::{CommitMode, Consumer, StreamConsumer};
use rdkafka::message::{BorrowedMessage, OwnedMessage};
use rdkafka::{Message, Offset, TopicPartitionList};
use tidewater_client::Client;
use tidewater_model::{ReadAgain, SourceChange};
use tokio::sync::{Mutex, watch};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};

use crate::beginning::begin;
use crate::dates::{Dates, warn_of_late_letters};
use crate::dead_end::DeadEnd;
use crate::dead_letters::{DeadLetters, Findings};
use crate::figures::unix_time;
use crate::fingerprint::{Change, Fingerprint, find_change};
use crate::group::{Group, Places};
use crate::holes::{Finding, Holes};
use crate::inserts::{CallWriter, Entry, Ids, Outcome, batch_ranges, extend_runs};
use crate::kafka::{RETRY_PAUSE, Rebalances, is_lost_place, leader_epoch_of, next_arrivals, server_of, sift};
use crate::ledger::{CLOSINGS_AT_ONCE, Ledger, Standing, Standings};
use crate::parallel::map_beside;
use crate::probe::Probe;
use crate::progress::Progress;
use crate::record_ids::{RecordIds, ensure_used_by_letters};
use crate::rereading::first_calls;
use crate::retake::Retaker;
use crate::scrutiny::Scrutiny;
use crate::succession::Succession;
use crate::topic::{Topic, TopicId};
use crate::{CallFeed, Error, Figures, Reminder};

/// A successor reads again at most what came in this time.
const SETTLE_EVERY: Duration = Duration::from_secs(5);

/// The partitions that a feed has.
type Partitions = BTreeMap<i32, Progress>;

/// A record, with what only the library's own copy of it tells.
struct Served {
    record: OwnedMessage,
    broker: i32,
    leader_epoch: Option<u32>,
}

pub(crate) struct Follower<'a> {
    feed: &'a CallFeed,
    figures: &'a Figures,
    findings: &'a Findings,
    ledger: Ledger<'a>,
    topic: Topic,
    topic_id: TopicId,
    holes: Holes<'a>,
    ids: RecordIds<'a>,
    scrutiny: &'a Scrutiny<'a>,
    dates: Mutex<Dates<'a>>,
    dead_end: RefCell<DeadEnd>,
    writer: CallWriter<'a>,
    /// How many old and imported calls the feed has said that it left out.
    reported: Cell<[u64; 2]>,
    left_out: RefCell<Reminder>,
    late_dates: RefCell<Reminder>,
    /// How far each partition's ids were used when the feed last resumed, and found them to be its own.
    judged_below: RefCell<BTreeMap<i32, u64>>,
    /// How many partitions the topic had when the feed started. More may be added.
    claimed: i32,
    group: Group<'a>,
    /// The name of the consumer's group.
    joined: String,
    consumer: Arc<StreamConsumer<Rebalances>>,
    rebalances: watch::Receiver<()>,
}

impl<'a> Follower<'a> {
    /// Claims the topic's sources, and makes sure that they are this very topic's.
    pub async fn start(
        feed: &'a CallFeed,
        client: &'a Client,
        figures: &'a Figures,
        findings: &'a Findings,
        scrutiny: &'a Scrutiny<'a>,
    ) -> Result<Self, Error> {
        let ledger = Ledger::new(client, &feed.source)?;
        let (topic, holes) = (Topic::new(&feed.kafka, &feed.topic)?, Holes::new(feed));
        let topic_id = topic.id().await?;
        let claimed = feed.kafka.existing_partitions(&feed.topic).await? as i32;
        if ledger.bound_topic().await?.is_some_and(|bound| bound != topic_id) {
            return Err(made_anew(feed));
        }
        let group = Group::new(feed, ledger.cluster()?, topic_id, claimed)?;
        let succession = Succession { feed, ledger: &ledger, topic: &topic, topic_id, holes: &holes };
        if !begin(&succession, &group, &Vec::from_iter(0..claimed)).await? {
            return Err(made_anew(feed));
        }
        let joined = group.choose(&places(&ledger, &topic, claimed).await?).await?;
        let ids = RecordIds::find(feed, &ledger, topic_id, claimed).await?;
        let (notifier, rebalances) = watch::channel(());
        let consumer = feed.kafka.call_consumer(&joined, notifier)?;
        Ok(Self {
            feed,
            figures,
            findings,
            ledger,
            topic,
            topic_id,
            holes,
            ids,
            scrutiny,
            dates: Mutex::new(Dates::new(client)),
            dead_end: RefCell::default(),
            writer: CallWriter { client, imported: feed.imported },
            reported: Cell::default(),
            left_out: RefCell::default(),
            late_dates: RefCell::default(),
            judged_below: RefCell::default(),
            claimed,
            group,
            joined,
            consumer,
            rebalances,
        })
    }

    /// Returns when the feed must go on in another group.
    pub async fn run(mut self) -> Result<(), Error> {
        let mut dead_letters = DeadLetters::new(self.feed, self.ledger.cluster()?, self.topic_id)?;
        self.figures.partitions.lock().clear();
        self.consumer.subscribe(&[&self.feed.topic])?;
        tracing::info!("following {} in the group {}", self.feed.topic, self.joined);

        let consumer = Arc::clone(&self.consumer);
        let mut arrivals = consumer.stream();
        let (mut resumed, mut retaker) = (Some(Partitions::new()), None::<Retaker<'_>>);
        let [mut deadline, mut next_look, mut next_retake] = [Instant::now(); 3];
        let keep = |record: BorrowedMessage<'_>| Served {
            record: record.detach(),
            broker: server_of(&record),
            leader_epoch: leader_epoch_of(&record),
        };
        loop {
            let (mut served, mut is_blocked) = (Vec::new(), false);
            let retake = resumed.as_ref().and_then(retaking::next_segment).filter(|_| Instant::now() >= next_retake);
            tokio::select! {
                mut arrived = next_arrivals(&mut arrivals, |arrival| arrival.map(keep)) => {
                    let lost = arrived.extract_if(.., |arrival| arrival.as_ref().is_err_and(is_lost_place)).count();
                    (served, is_blocked) = sift(arrived)?;
                    // The library may lose its place at a damaged batch, which must be set aside before the feed resumes.
                    if lost > 0 && !is_blocked {
                        resumed = None;
                    }
                }
                _ = self.rebalances.changed() => resumed = None,
                () = sleep_until(deadline) => {}
                () = std::future::ready(()), if retake.is_some() => {}
            }
            if self.rebalances.borrow_and_update().has_changed() {
                resumed = None;
            }
            // This comes before the records, since after a long wait they may be another topic's.
            if let Some(partitions) = &mut resumed
                && (Instant::now() >= deadline || partitions.values().any(Progress::has_many_gaps))
            {
                resumed = self.settle(std::mem::take(partitions)).await?;
                if Instant::now() >= next_look {
                    next_look = Instant::now() + SETTLE_EVERY;
                    match self.group.must_leave(&self.joined, places(&self.ledger, &self.topic, self.claimed)).await? {
                        Some(true) => return Ok(()),
                        Some(false) => self.figures.note_round(),
                        None => {}
                    }
                }
                deadline = Instant::now() + SETTLE_EVERY;
            }
            if let Some(partitions) = &mut resumed {
                let stop = self.cut_at_other_header(&mut served);
                if !self.apply(&served, &mut dead_letters, partitions).await? {
                    resumed = None;
                } else if let Some(stop) = stop {
                    return Err(stop);
                } else if is_blocked {
                    self.set_unreadable_aside(&mut dead_letters, std::mem::take(partitions)).await?;
                    resumed = None;
                } else {
                    self.note_progress(&served, partitions)?;
                    if let Some(next) = retake
                        && !self.retake(&mut retaker, next, &mut dead_letters, partitions).await?
                    {
                        next_retake = deadline;
                    }
                }
            }
            if resumed.is_none() {
                // Whatever has arrived came from the group's offsets, and will come again if it is needed.
                (resumed, retaker) = (Some(self.resume().await?), None);
                deadline = Instant::now();
            }
            let is_refused = self.dates.lock().await.refusals();
            self.dead_end.get_mut().check(self.feed, is_refused).await?;
        }
    }

    /// Moves to where the cluster stands in each partition that the consumer has.
    async fn resume(&self) -> Result<Partitions, Error> {
        let topic = &self.feed.topic;
        let assigned = Vec::from_iter(self.consumer.assignment()?.elements().iter().map(|it| it.partition()));
        self.ledger.claim(&Vec::from_iter(assigned.iter().copied().filter(|&it| it >= self.claimed))).await?;
        let standings = self.ledger.close_skipped(assigned.into_iter(), Some(&self.topic)).await?;
        self.ensure_same_topic().await?;
        let mut kept = Vec::new();
        for (&partition, standing) in &standings {
            kept.push(self.topic.offsets_reaching(partition, standing.read_below).await?);
        }
        // The topic may have been made anew while those were asked for.
        self.ensure_same_topic().await?;
        let (mut losses, mut unmarked) = (Vec::new(), Vec::new());
        for ((&partition, &standing @ Standing { read_below, .. }), offsets) in standings.iter().zip(kept) {
            if read_below > offsets.end {
                return Err(self.cut_short(partition, offsets.end, read_below).await?);
            }
            if read_below < offsets.start {
                self.ledger.note_deleted(partition, standing, offsets.start).await?;
                losses.push((partition, read_below, offsets.start));
            }
            if standing.has_unmarked_ids && standing.seen_below > offsets.start {
                unmarked.push((partition, standing.seen_below));
            }
        }
        self.ensure_none_deleted(&losses)?;
        self.ensure_none_replaced(&standings).await?;
        for (partition, seen_below) in unmarked {
            ensure_used_by_letters(self.feed, &self.ledger, partition, seen_below).await?;
        }
        let mut places = TopicPartitionList::new();
        for (&partition, standing) in &standings {
            self.read_again(partition, *standing).await?;
            places.add_partition_offset(topic, partition, Offset::Offset(standing.read_below.cast_signed()))?;
        }
        // Without partitions it may be waiting for some, and the library would take this for the answer.
        if !standings.is_empty() {
            block_in_place(|| self.consumer.assign(&places))?;
        }
        {
            let mut figures = self.figures.partitions.lock();
            figures.retain(|partition, _| standings.contains_key(partition));
            for (&partition, &Standing { read_below, .. }) in &standings {
                figures.entry(partition).or_default().read_below = read_below;
            }
        }
        self.judged_below.replace(standings.iter().map(|(&partition, it)| (partition, it.seen_below)).collect());
        let start = |(partition, standing): (i32, Standing)| (partition, Progress::resuming(standing));
        let mut partitions = Partitions::from_iter(standings.into_iter().map(start));
        self.enter_stretches(&mut partitions).await?;
        Ok(partitions)
    }

    /// Sends the calls again that a skipped position may have held, as far as Kafka still has them.
    async fn read_again(&self, partition: i32, standing: Standing) -> Result<(), Error> {
        let Some(ReadAgain { skipped, mut from }) = standing.read_again else { return Ok(()) };
        tracing::warn!(
            "the cluster has skipped position {skipped}, so partition {partition} is read again from {from}"
        );
        let source = self.ledger.calls(partition);
        while from < standing.read_below {
            let (probe, offsets) = (Probe::new(&self.feed.kafka, &self.feed.topic)?, from..standing.read_below);
            let (mut entries, next) =
                first_calls(&probe, &self.topic, (&self.ids, &self.feed.mapping), (partition, &source), offsets)
                    .await?;
            if entries.is_empty() || self.is_of_this_topic(&probe.servers())? {
                self.scrutiny.admit(&mut entries, &[(partition, from)].into()).await?;
                self.dates.lock().await.leave_out_old(&mut entries).await?;
                self.writer.write(&mut entries).await?;
                from = next;
            } else {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
        self.ledger.note_read_again(partition, skipped).await
    }

    /// Whether what these brokers have served is known to be this very topic's. It fails if that is another's.
    fn is_of_this_topic(&self, servers: &BTreeSet<i32>) -> Result<bool, Error> {
        match self.topic.was_served_as(self.topic_id, servers) {
            Some(false) => Err(made_anew(self.feed)),
            answer => Ok(answer.is_some()),
        }
    }

    /// Gives the partitions back, unless they must be read again: the cluster has lost calls, a gap is in doubt, or
    /// someone else has taken the cluster further, as an operator does who skips history.
    async fn settle(&self, mut partitions: Partitions) -> Result<Option<Partitions>, Error> {
        self.report_left_out();
        self.ensure_same_topic().await?;
        let standings = self.ledger.standings(partitions.keys().copied()).await?;
        for (&partition, progress) in &partitions {
            // Only a cluster whose folder was put back from a copy does this and keeps its identity.
            let Standing { read_below, last_record, .. } = standings[&partition];
            if read_below < progress.settled_below() || last_record < progress.last_record() {
                tracing::warn!("the cluster has gone back in partition {partition}");
                return Ok(None);
            }
        }
        self.ensure_none_compacted(&partitions).await?;
        if !self.are_gaps_harmless(&partitions).await? {
            return Ok(None);
        }
        let closings = stream::iter(&mut partitions).map(Ok);
        let closed = closings.try_for_each_concurrent(CLOSINGS_AT_ONCE, |(&partition, progress)| {
            self.close(partition, progress, standings[&partition])
        });
        closed.await?;
        self.commit(partitions.iter());
        let must_resume = |(partition, standing): (&i32, &Standing)| {
            standing.has_skip_to_note()
                || standing.read_again.is_some()
                || standing.read_below > partitions[partition].read_below()
                || (standing.has_unmarked_ids && standing.seen_below > self.judged_below.borrow()[partition])
        };
        Ok((!standings.iter().any(must_resume)).then_some(partitions))
    }

    async fn close(&self, partition: i32, progress: &mut Progress, standing: Standing) -> Result<(), Error> {
        let read_below = progress.read_below();
        progress.has_rows |= standing.has_rows;
        if progress.ends_with_gap() {
            if let Some(stretches) = &progress.stretches {
                self.ledger.note([stretches.end_at(read_below)].into_iter()).await?;
            }
            self.ledger.note_void(partition, read_below).await?;
        }
        // Gaps that this feed has yet to reach may be markers that its predecessor had no time to close.
        let are_counted = read_below >= standing.seen_below;
        let mut open_letters = standing.gaps.saturating_sub(progress.gaps().len() as u64);
        let limit = self.feed.give_up_after.filter(|_| are_counted && self.findings.may_give_up());
        // Older letters may be calls by this mapping, so they are kept until it has been tried on them.
        let first = if self.findings.are_tried.get() { 0 } else { progress.first() };
        if limit.is_some_and(|limit| open_letters > limit) && first < read_below {
            tracing::warn!("giving up the dead letters from offset {first} to {read_below} of partition {partition}");
            self.ledger.give_up(partition, first..read_below, progress.has_rows).await?;
            if first == 0 {
                open_letters = 0;
            }
        } else {
            self.ledger.close_gaps(partition, progress.gaps(), progress.has_rows).await?;
        }
        self.ledger.close_runs(&self.ledger.read_mark(partition), &progress.unmarked(standing.marked_below)).await?;
        progress.settle();
        if are_counted {
            self.figures.partitions.lock().entry(partition).and_modify(|figures| figures.open_letters = open_letters);
        }
        Ok(())
    }

    /// If a record is a header with other columns, keeps only those that were sent before it, and says why the feed must
    /// stop after them.
    fn cut_at_other_header(&self, served: &mut Vec<Served>) -> Option<Error> {
        let sent = |record: &OwnedMessage| record.timestamp().to_millis();
        let is_header =
            |record: &&OwnedMessage| self.feed.mapping.decoder.changes_columns(record.payload().unwrap_or_default());
        let header = served.iter().map(|it| &it.record).filter(is_header).min_by_key(|it| sent(it))?;
        let (partition, offset, header_sent, mut ended) =
            (header.partition(), header.offset(), sent(header), BTreeSet::new());
        served.retain(|Served { record, .. }| {
            if is_header(&record) || (record.partition() != partition && sent(record) >= header_sent) {
                ended.insert(record.partition());
            }
            !ended.contains(&record.partition())
        });
        Some(Error::Stuck(format!(
            "offset {offset} of partition {partition} of {} has a header with other columns than --csv, so the records \
             after it would be misread. Start the feed with that header as --csv. Or if it says nothing of them, \
             run:\n  tidewater sources close {} --below {}",
            self.feed.topic,
            self.ledger.read_mark(partition),
            offset + 1
        )))
    }

    /// Writes each record, or sets it aside. Returns false, having done neither, if they must be fetched again.
    async fn apply(
        &self,
        served: &[Served],
        dead_letters: &mut DeadLetters<'_>,
        partitions: &mut Partitions,
    ) -> Result<bool, Error> {
        let advancing = BTreeSet::from_iter(served.iter().map(|it| it.record.partition()));
        self.ensure_still_as_resumed(advancing.iter().map(|partition| (*partition, &partitions[partition]))).await?;
        let sources =
            BTreeMap::from_iter(partitions.keys().map(|&partition| (partition, self.ledger.calls(partition))));
        let (mut entries, mut places) = (Vec::new(), BTreeMap::new());
        let servers = BTreeSet::from_iter(served.iter().map(|it| it.broker));
        let (ids, schemas) =
            (&self.ids, self.feed.mapping.schemas_of(&self.feed.topic, served.iter().map(|it| &it.record)).await?);
        let read = |Served { record, .. }: &Served| ids.entry(record, &sources[&record.partition()], &schemas);
        let (read, is_of_this_topic) = block_in_place(|| map_beside(served, read, || self.is_of_this_topic(&servers)));
        for (Served { record, .. }, entry) in served.iter().zip(read) {
            let (partition, offset) = (record.partition(), record.offset().cast_unsigned());
            let progress = progress_of(partitions, partition);
            if offset < progress.read_below() {
                self.ensure_same_topic().await?;
                return Err(self.cut_short(partition, offset, progress.read_below()).await?);
            }
            progress.note_record(offset);
            places.entry(partition).or_insert(offset);
            let is_own = entry.source == sources[&partition];
            progress.has_rows |= is_own && entry.has_rows();
            entries.push(Entry { ids: Ids::of_source(is_own && progress.has_rows), ..entry });
        }
        // The library goes on in a topic that was made anew, whose calls would be applied again under its new source.
        if !is_of_this_topic? {
            return Ok(false);
        }
        self.scrutiny.admit(&mut entries, &places).await?;
        self.dates.lock().await.await_window(self.feed, &entries).await?;
        for batch in batch_ranges(&entries) {
            let marks = self.marks(&served[batch.clone()], partitions);
            self.write(&served[batch.clone()], &mut entries[batch], &marks, dead_letters).await?;
        }

        let (mut figures, now) = (self.figures.partitions.lock(), unix_time());
        for (Served { record, .. }, Entry { contents, .. }) in served.iter().zip(&entries) {
            if let Some((call, figures)) = contents.calls.last().zip(figures.get_mut(&record.partition())) {
                figures.newest_call = u64::from(call.edge.time).min(now);
            }
            self.dead_end.borrow_mut().note(contents, record.timestamp().to_millis().unwrap_or(0));
            self.figures.filtered_rows.inc_by(contents.left_out.into());
            if let Some(flaw) = &contents.flaw {
                self.findings.note_flaw(flaw);
                progress_of(partitions, record.partition()).note_letter();
                self.figures.dead_letters.inc();
            }
        }
        self.figures.records.inc_by(served.len() as u64);
        Ok(true)
    }

    /// The closings that say that these records have been read. They are logged in one record with the calls, so no
    /// cluster has the one without the other, whatever copy it has gone back to.
    fn marks(&self, served: &[Served], partitions: &mut Partitions) -> Vec<SourceChange> {
        let (mut runs, mut last_records) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for served @ Served { record, .. } in served {
            extend_runs(runs.entry(record.partition()).or_default(), record.offset().cast_unsigned());
            last_records.insert(record.partition(), served);
        }
        let mut marks = Vec::new();
        for (partition, runs) in runs {
            let Served { record, leader_epoch, .. } = last_records[&partition];
            if let Some(fingerprint) = Fingerprint::of(record) {
                let last = progress_of(partitions, partition).note_last_record(fingerprint, *leader_epoch);
                marks.extend(self.ledger.last_record_marks(partition, last));
            }
            marks.extend(
                partitions[&partition].stretches.as_ref().map(|it| it.end_at(record.offset().cast_unsigned() + 1)),
            );
            marks.push(SourceChange::CloseRuns { source: self.ledger.read_mark(partition), runs });
        }
        marks
    }

    /// The marks say that all these records have been dealt with, so Kafka must have the letters first.
    async fn write(
        &self,
        served: &[Served],
        entries: &mut [Entry],
        marks: &[SourceChange],
        dead_letters: &mut DeadLetters<'_>,
    ) -> Result<(), Error> {
        let mut dates = self.dates.lock().await;
        let old = dates.leave_out_old(entries).await?;
        let advice = dates.advice_on_late(entries);
        let mut have_letters = vec![false; entries.len()];
        loop {
            let flawed = served.iter().zip(&*entries).zip(&mut have_letters).filter_map(|((it, entry), has_letter)| {
                let flaw = entry.contents.flaw.as_ref()?;
                (!std::mem::replace(has_letter, true)).then_some((&it.record, &entry.source, flaw))
            });
            dead_letters.send(&Vec::from_iter(flawed)).await?;
            match self.writer.try_write(entries, marks).await? {
                Outcome::Written { imported } => {
                    self.figures.old_calls.inc_by(old);
                    self.figures.imported_calls.inc_by(imported);
                    // The feed may be killed before its next round.
                    if old + imported > 0 && self.left_out.borrow_mut().is_due() {
                        self.report_left_out();
                    }
                    return Ok(());
                }
                Outcome::TooLate => {
                    if let Some(advice) = advice.as_ref().filter(|_| self.late_dates.borrow_mut().is_due()) {
                        warn_of_late_letters(advice);
                    }
                }
            }
        }
    }

    fn report_left_out(&self) {
        let counts @ [old, imported] = [self.figures.old_calls.get(), self.figures.imported_calls.get()];
        let [reported_old, reported_imported] = self.reported.replace(counts);
        if old > reported_old {
            tracing::warn!("{old} calls have been left out, since they are older than the cluster's window");
        }
        if imported > reported_imported {
            tracing::info!("{imported} calls have been left out, since imported files supply their times");
        }
    }

    /// The library notices that a partition has lost its end only once it has had a record, with its leader's epoch. So
    /// the first record after a resumption, however long after, is taken only if it still follows the last that was read.
    async fn ensure_still_as_resumed(&self, partitions: impl Iterator<Item = (i32, &Progress)>) -> Result<(), Error> {
        let quiet = Vec::from_iter(partitions.filter(|(_, it)| !it.has_had_record()).map(|(partition, _)| partition));
        if quiet.is_empty() {
            return Ok(());
        }
        let standings = self.ledger.standings(quiet.into_iter()).await?;
        self.ensure_none_replaced(&standings).await?;
        self.succession().ensure_none_repeated(&standings).await
    }

    /// Only for when every record that the consumer has delivered has been applied, the last of which are these.
    fn note_progress(&self, served: &[Served], partitions: &mut Partitions) -> Result<(), Error> {
        for element in self.consumer.position()?.elements() {
            if let (Offset::Offset(offset), Some(progress)) =
                (element.offset(), partitions.get_mut(&element.partition()))
            {
                progress.note_position(offset.cast_unsigned());
            }
        }
        for (partition, figures) in &mut *self.figures.partitions.lock() {
            figures.read_below = progress_of(partitions, *partition).read_below();
        }
        let advanced = BTreeSet::from_iter(served.iter().map(|it| it.record.partition()));
        self.commit(partitions.iter().filter(|(partition, _)| advanced.contains(partition)));
        Ok(())
    }

    /// Gets each partition past the batches that come next in it and cannot be unpacked, and tells the cluster.
    async fn set_unreadable_aside(
        &self,
        dead_letters: &mut DeadLetters<'_>,
        mut partitions: Partitions,
    ) -> Result<(), Error> {
        let probe = Probe::new(&self.feed.kafka, &self.feed.topic)?;
        for (&partition, progress) in &mut partitions {
            while !progress.has_many_gaps()
                && let next = progress.read_below()
                && let Some(batch) = probe.unreadable_batch(partition, Offset::Offset(next.cast_signed())).await?
            {
                let offsets = next.max(*batch.start())..=next.max(*batch.end());
                self.ensure_still_as_resumed([(partition, &*progress)].into_iter()).await?;
                if let Some(last) = Fingerprint::of_unreadable(*offsets.end()) {
                    self.ledger
                        .note(self.ledger.last_record_marks(partition, progress.note_last_record(last, None)))
                        .await?;
                }
                let own = self.ledger.calls(partition);
                let id_source = self.ids.of_pointer(partition, *offsets.start()).unwrap_or(&own);
                dead_letters.send_unreadable(partition, offsets.clone(), id_source).await?;
                progress.note_unreadable(offsets);
                self.figures.dead_letters.inc();
            }
        }
        self.settle(partitions).await.map(drop)
    }

    fn commit<'p>(&self, partitions: impl Iterator<Item = (&'p i32, &'p Progress)>) {
        let places = Places::from_iter(partitions.map(|(&partition, progress)| (partition, progress.place())));
        if !places.is_empty()
            && let Err(error) = self.group.offsets(&places).and_then(|it| self.consumer.commit(&it, CommitMode::Async))
        {
            tracing::debug!("could not commit, so the group may seem further behind than it is: {error}");
        }
    }

    fn succession(&self) -> Succession<'_> {
        let Self { feed, ledger, topic, topic_id, holes, .. } = self;
        Succession { feed, ledger, topic, topic_id: *topic_id, holes }
    }

    async fn ensure_same_topic(&self) -> Result<(), Error> {
        if self.topic.id().await? == self.topic_id { Ok(()) } else { Err(made_anew(self.feed)) }
    }

    async fn ensure_none_replaced(&self, standings: &Standings) -> Result<(), Error> {
        if standings.values().all(|standing| standing.last_record.is_none()) {
            return Ok(());
        }
        let probe = Probe::new(&self.feed.kafka, &self.feed.topic)?;
        for (&partition, &Standing { read_below, last_record, void_below, .. }) in standings {
            if let Some(known) = last_record
                && let Some(change) =
                    find_change(&probe, &self.topic, &self.holes, partition, known, void_below).await?
            {
                self.ensure_same_topic().await?;
                return Err(match change {
                    Change::Replaced(offset) => self.cut_short(partition, offset, read_below).await?,
                    Change::Removed(offset) => self.removed(partition, offset).await?,
                });
            }
        }
        Ok(())
    }

    /// Each loss is a partition, the offset that is needed, and the oldest that Kafka has.
    fn ensure_none_deleted(&self, losses: &[(i32, u64, u64)]) -> Result<(), Error> {
        if losses.is_empty() {
            return Ok(());
        }
        let remedies = losses.iter().map(|&(partition, needed, oldest)| {
            let mark = self.ledger.read_mark(partition);
            format!("\n  tidewater sources close {mark} --below {oldest}    # offsets {needed} to {}", oldest - 1)
        });
        Err(Error::Stuck(format!(
            "Kafka has deleted records of {} that the cluster lacks. Use --recover first on any dead letters of theirs. \
             To go on without their calls, run:{}",
            self.feed.topic,
            String::from_iter(remedies)
        )))
    }

    /// An offset without a record is harmless if a transaction left it. In a compacted topic it may have had a call.
    async fn ensure_none_compacted(&self, partitions: &Partitions) -> Result<(), Error> {
        let first_gap = partitions.iter().find_map(|(partition, progress)| Some((partition, progress.gaps().first()?)));
        let ensure_same = async || self.ensure_same_topic().await;
        match first_gap {
            Some((partition, gap)) if self.topic.is_compacted(ensure_same).await? => Err(Error::Stuck(format!(
                "{} is compacted, and has no record at offset {} of partition {partition}, so Kafka may have removed calls \
                 that the cluster lacks. Set the topic's cleanup.policy to delete, and the feed will tell whether it has",
                self.feed.topic,
                gap.start()
            ))),
            _ => Ok(()),
        }
    }

    /// Whether transactions are known to have left every gap. A topic's policy may have been another a moment ago.
    async fn are_gaps_harmless(&self, partitions: &Partitions) -> Result<bool, Error> {
        for (&partition, progress) in partitions {
            let offsets = progress.gaps().iter().cloned().flatten();
            match self.holes.search(partition, offsets.filter(|&it| !self.holes.is_accepted(partition, it))).await? {
                Finding::Whole => {}
                Finding::Hole(offset) => {
                    self.ensure_same_topic().await?;
                    return Err(self.removed(partition, offset).await?);
                }
                Finding::Unknown(offset) => {
                    tracing::warn!("cannot tell why offset {offset} of partition {partition} has no record");
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// One hole seldom comes alone, so the remedy covers all that the topic has now, and nothing that comes later.
    async fn removed(&self, partition: i32, offset: u64) -> Result<Error, Error> {
        let (topic, mut ends) = (&self.feed.topic, Vec::new());
        for partition in (0..).take(self.feed.kafka.existing_partitions(topic).await?) {
            ends.push(format!("{partition}:{}", self.topic.offsets(partition).await?.end));
        }
        Ok(Error::Stuck(format!(
            "Kafka has removed what was at offset {offset} of partition {partition} of {topic}, as compaction does, so the \
             cluster may lack calls. Make sure that the topic's cleanup.policy is delete. To go on without those calls, \
             start the feed with:\n  --accept-holes-below {}",
            ends.join(",")
        )))
    }

    async fn cut_short(&self, partition: i32, offset: u64, read_below: u64) -> Result<Error, Error> {
        Ok(Error::Stuck(format!(
            "partition {partition} of {} has gone back to offset {offset} or below, but all ids below {read_below} are used, so \
             new records would be taken for repeats. {}",
            self.feed.topic,
            self.succession().remedy().await?
        )))
    }
}

impl Drop for Follower<'_> {
    fn drop(&mut self) {
        self.report_left_out();
    }
}

fn made_anew(CallFeed { topic, source, .. }: &CallFeed) -> Error {
    Error::Stuck(format!(
        "the cluster knows another topic as {source}: {topic} was made anew, or is in another Kafka. Its records would \
         be taken for repeats, so give it a new --source. If it has copies of records that the cluster has applied, as \
         a mirror does, first close each partition's `:read` in that source below the first record that is no copy"
    ))
}

/// Where the cluster stands in all of so many partitions.
async fn places(ledger: &Ledger<'_>, topic: &Topic, partitions: i32) -> Result<Places, Error> {
    Ok(ledger
        .close_skipped(0..partitions, Some(topic))
        .await?
        .into_iter()
        .map(|(partition, it)| (partition, it.into()))
        .collect())
}

fn progress_of(partitions: &mut Partitions, partition: i32) -> &mut Progress {
    partitions.get_mut(&partition).expect("records come only from assigned partitions")
}
