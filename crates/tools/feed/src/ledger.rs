//! What a feed of calls keeps in the cluster. It is all in sources, so a backup holds it as of the same moment as the
//! calls themselves.
//!
//! | Source | What its seen ids say |
//! |---|---|
//! | `kafka:NAME:PARTITION` | The call at this offset has been applied, or there is none. A dead letter's id stays open |
//! | `kafka:NAME:PARTITION:rows` | The same for each row of a record that has several. It exists once one has |
//! | `kafka:NAME:PARTITION:read` | This offset has been dealt with, so if its id is still open it is a dead letter's. A batch closes its own |
//! | `kafka:NAME:PARTITION:lost` | Dead letters below here may have been given up, so a seen id does not prove a call |
//! | `kafka:NAME:PARTITION:last` | The lowest open id is the [`Fingerprint`] of the last record that was read, noted as its id is used |
//! | `kafka:NAME:PARTITION:void` | Between that record and here there was no other |
//! | `kafka:NAME:PARTITION:term` | The highest is the epoch of the leader that wrote that record |
//! | `kafka:NAME:PARTITION:skip` | An operator had the feed skip records up to here, and their ids are closed |
//! | `kafka:NAME:PARTITION:from` | The same, for all that was skipped before the first record |
//! | `kafka:NAME:PARTITION:redo` | The records that this skipped position of the log may have held have been read again |
//! | `kafka:NAME:PARTITION:used` | An operator has accepted that another writer used ids below here |
//! | `kafka:NAME:CLUSTER:fed` | It exists if a feed ran while the cluster had an identity that begins so |
//! | `kafka:NAME` | The lowest open id is the topic's own, by which one that is made anew is known |
//!
//! A feed with a condition keeps [more](crate::stretches).
//!
//! Once the first partition has its `:lost` or `:read` mark, the cluster lets nothing but a feed use any of these.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, ClusterId, SourceStatus};
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Position, ReadAgain, Source, SourceChange};
use tidewater_records::RECORD_ROWS_MAX;

use crate::fingerprint::Fingerprint;
use crate::topic::{Topic, TopicId};
use crate::{Error, persist};

/// No topic has more partitions.
pub(crate) const PARTITION_MAX: i32 = 999_999;
pub(crate) const CLOSINGS_AT_ONCE: usize = 16;
/// That leaves room for any partition and mark.
pub(crate) const NAME_LENGTH_MAX: usize = 46;

/// The sources of one topic.
pub(crate) struct Ledger<'a> {
    client: &'a Client,
    topic: Source,
}

/// What the cluster has of one partition.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Standing {
    /// Every record below this has been applied or set aside.
    pub read_below: u64,
    /// The stretches of open ids below the highest that is seen.
    pub gaps: u64,
    pub last_record: Option<Fingerprint>,
    /// No record came after that one and below this, though those offsets' ids may be closed.
    pub void_below: u64,
    /// How far `:read` is closed, by a feed or an operator.
    pub marked_below: u64,
    /// No id from here on has been seen.
    pub seen_below: u64,
    /// Whether ids are used beyond all that the marks say a feed has read, and no skipped position can have held a mark.
    pub has_unmarked_ids: bool,
    /// That of the last record.
    pub leader_epoch: Option<u32>,
    /// `None` while a feed that kept no such mark may have left dead letters after the last record.
    pub skipped_below: Option<u64>,
    /// Where an operator has had the source begin. It has applied no record below this.
    pub beginning: u64,
    pub read_again: Option<ReadAgain>,
    /// Whether its [rows](rows_of) are in use.
    pub has_rows: bool,
}

pub(crate) type Standings = BTreeMap<i32, Standing>;

/// What a feed tells the cluster of the last record that it has read from a partition.
pub(crate) struct LastRecord {
    pub fingerprint: Fingerprint,
    /// The one that it told before, unless it has resumed since.
    pub previous: Option<Fingerprint>,
    /// `None` if the cluster has been told.
    pub leader_epoch: Option<u32>,
}

impl Standing {
    /// How far calls have been applied, which is beyond `read_below` if a feed ended between two rounds.
    pub fn applied_below(&self) -> u64 {
        self.read_below.max(self.seen_below.min(self.after_last_record()))
    }

    /// The offsets that an operator has marked as read, and whose ids no feed has dealt with.
    pub fn newly_skipped(&self) -> Range<u64> {
        self.after_last_record().max(self.void_below).max(self.skipped_below.unwrap_or(0))..self.marked_below
    }

    /// The offsets at which this source may have applied letters ahead of its feed, as after a restore, and which a
    /// source that succeeds it reads too. Only under this one's ids do those calls count once.
    pub fn ahead_of(&self, successor: &Self) -> Range<u64> {
        let is_succeeded = self.applied_below() <= successor.skipped_below.unwrap_or(0);
        self.applied_below()..if is_succeeded { self.seen_below } else { 0 }
    }

    /// Whether [`Ledger::close_skipped`] has anything to do.
    pub fn has_skip_to_note(&self) -> bool {
        self.skipped_below.is_some() != self.newly_skipped().is_empty()
    }

    fn after_last_record(&self) -> u64 {
        self.last_record.map_or(0, |last| last.offset() + 1)
    }
}

impl<'a> Ledger<'a> {
    pub fn new(client: &'a Client, name: &str) -> Result<Self, Error> {
        if ends_like_a_partition(name) {
            let why = format!("kafka:{name} is a source of another topic's partition; give a name without that colon");
            return Err(Error::Setup(why));
        }
        let unfit =
            |_| Error::Setup("give the topic a source name of at most 46 letters, digits, dots or dashes".into());
        Source::new(format!("kafka:{name}:{PARTITION_MAX}:read")).map_err(unfit)?;
        Ok(Self { client, topic: Source::new(format!("kafka:{name}")).map_err(unfit)? })
    }

    /// The ledger of another name in the same cluster.
    pub fn of_source(&self, name: &str) -> Result<Self, Error> {
        Self::new(self.client, name)
    }

    /// The identity of the cluster, which must have answered.
    pub fn cluster(&self) -> Result<ClusterId, Error> {
        Ok(self.client.cluster().ok_or_else(|| tidewater_client::Error::Unexpected("it names no cluster".into()))?)
    }

    /// The source of a partition's calls.
    pub fn calls(&self, partition: i32) -> Source {
        self.source(partition, "")
    }

    /// The source that says how far a partition has been read.
    pub fn read_mark(&self, partition: i32) -> Source {
        self.source(partition, ":read")
    }

    /// The source that says how far another writer's use of a partition's ids has been accepted.
    pub fn used_mark(&self, partition: i32) -> Source {
        self.source(partition, ":used")
    }

    fn last_mark(&self, partition: i32) -> Source {
        self.source(partition, ":last")
    }

    fn void_mark(&self, partition: i32) -> Source {
        self.source(partition, ":void")
    }

    fn lost_mark(&self, partition: i32) -> Source {
        self.source(partition, ":lost")
    }

    fn term_mark(&self, partition: i32) -> Source {
        self.source(partition, ":term")
    }

    fn skip_mark(&self, partition: i32) -> Source {
        self.source(partition, ":skip")
    }

    fn beginning_mark(&self, partition: i32) -> Source {
        self.source(partition, ":from")
    }

    fn fed_mark(&self, cluster: ClusterId) -> Source {
        Source::new(format!("{}:{cluster:.7}:fed", self.topic)).expect("it is as long as the longest name")
    }

    /// Takes these partitions' sources, so that no other token can use up a quiet partition's ids.
    ///
    /// A feed makes its marks before it uses any id. So ids that are used without them were another writer's, whoever
    /// owns the source by now, and the records at those offsets would be passed over.
    pub async fn claim(&self, partitions: &[i32]) -> Result<(), Error> {
        let listed = self.list().await?;
        self.ensure_unused(partitions, &listed)?;
        // Another writer may use an id until the first mark is closed, so only a look after that is sure. The one before
        // spares a writer that has these names from being shut out by a feed that cannot run.
        if partitions.iter().any(|&partition| !self.is_claimed(partition, &listed)) {
            let announced = persist(|| self.client.close(self.lost_mark(0), 0)).await;
            let announced = announced.map_err(|error| self.explain_foreign(error.into(), partitions, &listed))?;
            self.ensure_unused(partitions, &self.list_from(announced).await?)?;
        }
        let claims = stream::iter(partitions).map(Ok).try_for_each_concurrent(CLOSINGS_AT_ONCE, async |&partition| {
            let highest = listed.get(&self.calls(partition)).and_then(|status| status.highest);
            if let Some(accepted) = highest.filter(|_| !self.is_claimed(partition, &listed)) {
                self.close_below(self.used_mark(partition), accepted.saturating_add(1)).await?;
            }
            let skip_mark = Some(self.skip_mark(partition));
            let skip_mark = skip_mark.filter(|mark| listed.contains_key(mark) || !self.is_claimed(partition, &listed));
            let first = [Self::calls, Self::lost_mark, Self::last_mark, Self::term_mark].map(|it| it(self, partition));
            let last = [self.void_mark(partition), self.read_mark(partition)];
            for source in first.into_iter().chain(skip_mark).chain(last) {
                self.close_below(source, 0).await?;
            }
            Ok::<_, Error>(())
        });
        claims.await.map_err(|error| self.explain_foreign(error, partitions, &listed))
    }

    /// An operator may have made the `:read` mark, but has no cause to make the `:void` one. A handover makes neither.
    fn is_claimed(&self, partition: i32, listed: &BTreeMap<Source, SourceStatus>) -> bool {
        listed.contains_key(&self.read_mark(partition)) && listed.contains_key(&self.void_mark(partition))
    }

    fn ensure_unused(&self, partitions: &[i32], listed: &BTreeMap<Source, SourceStatus>) -> Result<(), Error> {
        for &partition in partitions.iter().filter(|&&it| !self.is_claimed(it, listed)) {
            let (calls, mark) = (self.calls(partition), self.read_mark(partition));
            let Some(highest) = listed.get(&calls).and_then(|status| status.highest) else { continue };
            let (loss, below) = match listed.get(&mark).map(|status| status.highest) {
                None => ("those records", 0),
                // The operator meant to skip less than that.
                Some(Some(skipped)) if skipped < highest => ("any record up to there", highest.saturating_add(1)),
                Some(_) => continue,
            };
            return Err(Error::Stuck(format!(
                "something other than a feed has used or closed ids of {calls}, up to {highest}, so records would \
                 be taken for repeats. Give the feed a new --source, and have that skip any history that this one \
                 was to skip. Or to go on without {loss}, run:\n  tidewater sources close {mark} --below {below}"
            )));
        }
        Ok(())
    }

    /// The cluster's own advice is a handover. But any writer can leave marks like a feed's, and only an operator knows
    /// whose token has.
    fn explain_foreign(&self, error: Error, partitions: &[i32], listed: &BTreeMap<Source, SourceStatus>) -> Error {
        let sources = partitions.iter().flat_map(|&partition| [self.calls(partition), self.read_mark(partition)]);
        let used = Vec::from_iter(sources.filter_map(|source| {
            let SourceStatus { owner, highest, .. } = listed.get(&source)?;
            Some(format!("\n  {source}, of the token {}, up to {}", owner.as_deref()?, (*highest)?))
        }));
        if !error.is_foreign() || used.is_empty() {
            return error;
        }
        Error::Stuck(format!(
            "another token has sources of {}, and the records at their used ids would be passed over. Only if that token \
             was this topic's feed, have an admin move each with `tidewater sources hand-over`. Otherwise give the feed \
             a new --source, and have that skip any history that this one was to skip. These ids are used:{}",
            self.topic,
            used.concat()
        ))
    }

    /// The topic whose offsets these ids are, once any feed has said.
    pub async fn bound_topic(&self) -> Result<Option<TopicId>, Error> {
        let listed = self.list().await?;
        Ok(listed.get(&self.topic).and_then(|status| TopicId::new(status.lowest_open?)))
    }

    /// Puts a topic forward, and returns whether the ids are its own or may become so.
    ///
    /// Of two closings the greater wins, and not the first. So each topic first closes one id that stands for it, and
    /// goes on only if it then finds no other's. Of two that do so at once, at least one sees the other.
    pub async fn propose(&self, topic: TopicId) -> Result<bool, Error> {
        let token = topic.get() - 1;
        let runs = [token..=token];
        let position = persist(|| self.client.close_runs(self.topic.clone(), &runs)).await?;
        Ok(self.list_from(position).await?.get(&self.topic).is_some_and(|status| match status.lowest_open {
            Some(0) => status.gaps == 1 && status.highest == Some(token),
            bound => bound == Some(topic.get()),
        }))
    }

    /// Says which topic's offsets these ids are, unless another has been put forward. Returns the one that they are.
    pub async fn bind(&self, topic: TopicId) -> Result<Option<TopicId>, Error> {
        if self.bound_topic().await?.is_none() && self.propose(topic).await? {
            self.close_below(self.topic.clone(), topic.get()).await?;
            return Ok(Some(topic));
        }
        self.bound_topic().await
    }

    /// Whether the cluster has any source of this name.
    pub async fn exists(&self) -> Result<bool, Error> {
        let partitions = format!("{}:", self.topic);
        Ok(self.list().await?.keys().any(|source| *source == self.topic || source.as_str().starts_with(&partitions)))
    }

    /// The other names by which the cluster knows this topic.
    pub async fn other_sources(&self, topic: TopicId) -> Result<Vec<String>, Error> {
        let listed = self.list_under(Source::new("kafka:").expect("it is a name"), 0).await?;
        let others = listed.values().filter(|it| it.source != self.topic && it.lowest_open == Some(topic.get()));
        Ok(others.filter_map(|it| it.source.as_str().strip_prefix("kafka:")).map(String::from).collect())
    }

    /// Notes the cluster's present identity. It must come before any dead letter that names it.
    pub async fn note_cluster(&self) -> Result<(), Error> {
        self.close_below(self.fed_mark(self.cluster()?), 0).await
    }

    /// Whether a feed has run under this identity, in this cluster or in one that it was restored from.
    pub async fn was_fed_as(&self, cluster: ClusterId) -> Result<bool, Error> {
        Ok(self.list_under(self.fed_mark(cluster), 0).await?.contains_key(&self.fed_mark(cluster)))
    }

    /// As of now, for each of these partitions.
    pub async fn standings(&self, partitions: impl Iterator<Item = i32>) -> Result<Standings, Error> {
        let listed = self.list().await?;
        Ok(partitions.map(|partition| (partition, self.standing(partition, &listed))).collect())
    }

    fn standing(&self, partition: i32, listed: &BTreeMap<Source, SourceStatus>) -> Standing {
        let closed_below = |source| listed.get(&source).map(|status| status.lowest_open.unwrap_or(u64::MAX));
        let (lowest_open, calls) = (|source| closed_below(source).unwrap_or(0), listed.get(&self.calls(partition)));
        let marked_below = lowest_open(self.read_mark(partition));
        let above_highest = |source| Some(listed.get(&source)?.highest?.saturating_add(1));
        let seen_below = above_highest(self.calls(partition)).unwrap_or(0);
        // In a cluster that has gone back to a copy, a mark may have a gap.
        let noted_below = above_highest(self.last_mark(partition)).map(|last| Fingerprint(last).offset() + 1);
        let marks =
            [Self::void_mark, Self::read_mark, Self::used_mark].map(|mark| above_highest(mark(self, partition)));
        let passed = marks.into_iter().fold(noted_below, Ord::max);
        let was_skipped = calls.is_some_and(|status| status.read_again.is_some())
            || ReadAgain::mark_of(&self.calls(partition)).is_some_and(|mark| listed.contains_key(&mark));
        Standing {
            read_below: lowest_open(self.calls(partition)).max(marked_below),
            gaps: calls.map_or(0, |status| status.gaps),
            last_record: Some(lowest_open(self.last_mark(partition))).filter(|&it| it > 0).map(Fingerprint),
            void_below: lowest_open(self.void_mark(partition)),
            marked_below,
            seen_below,
            has_unmarked_ids: seen_below > passed.unwrap_or(0) && !was_skipped,
            leader_epoch: listed.get(&self.term_mark(partition)).and_then(|status| status.highest?.try_into().ok()),
            skipped_below: closed_below(self.skip_mark(partition)),
            beginning: lowest_open(self.beginning_mark(partition)),
            read_again: calls.and_then(|status| status.read_again),
            has_rows: listed.contains_key(&rows_of(&self.calls(partition))),
        }
    }

    /// Closes the ids of the history that an operator has skipped, so that no dead letter can bring it back. Returns
    /// the standings after that.
    ///
    /// A skip over records that Kafka has deleted only accepts their loss, so their letters may still apply. Without the
    /// `topic` that cannot be told, and only a skip before the first record is dealt with.
    pub async fn close_skipped(
        &self,
        partitions: impl Iterator<Item = i32>,
        topic: Option<&Topic>,
    ) -> Result<Standings, Error> {
        let mut standings = self.standings(partitions).await?;
        for (&partition, standing) in standings.iter_mut().filter(|(_, it)| it.has_skip_to_note()) {
            // A long list has pages of different moments, between which a feed's own progress looks like a skip.
            let marks = self.standing(partition, &self.list_under(self.source(partition, ":"), 0).await?);
            let skipped = marks.newly_skipped();
            if skipped.is_empty() {
                self.close_below(self.skip_mark(partition), 0).await?;
            } else if marks.skipped_below.is_some() {
                let is_history = match topic {
                    _ if marks.last_record.is_none() => true,
                    Some(topic) => topic.offsets(partition).await?.start < skipped.end,
                    None => continue,
                };
                tracing::warn!("passing over the offsets {skipped:?} of partition {partition}, as its :read mark says");
                if is_history {
                    // Some other cluster's letter may have several rows, though no record here has had yet.
                    self.close_gaps(partition, &[skipped.start..=skipped.end - 1], true).await?;
                    standing.has_rows = true;
                }
                if marks.last_record.is_none() && skipped.start == marks.beginning {
                    self.close_below(self.beginning_mark(partition), skipped.end).await?;
                }
                self.close_below(self.skip_mark(partition), skipped.end).await?;
                standing.skipped_below = Some(skipped.end);
            }
        }
        Ok(standings)
    }

    /// Notes that Kafka has deleted the records below `oldest`, before the operator is asked to accept that. Before a
    /// partition's first record, that closing would otherwise pass for a skip of history, and void their letters.
    pub async fn note_deleted(&self, partition: i32, standing: Standing, oldest: u64) -> Result<(), Error> {
        if standing.last_record.is_some() || standing.skipped_below.is_none() {
            return Ok(());
        }
        self.close_below(self.skip_mark(partition), oldest).await
    }

    /// The closings that note a partition's last record. They must not come after the use of any id up to that record's,
    /// so that whenever a feed is killed, the loss of a record whose id is used is also the loss of the one that is noted.
    ///
    /// The mark moves by one step. In a cluster that has gone back to a copy from before the step's start, that leaves a
    /// gap, and the mark stays where the copy has it.
    pub fn last_record_marks(&self, partition: i32, last: LastRecord) -> impl Iterator<Item = SourceChange> + use<> {
        let LastRecord { fingerprint: Fingerprint(below), previous, leader_epoch } = last;
        let term = leader_epoch
            .map(|epoch| SourceChange::Close { source: self.term_mark(partition), below: u64::from(epoch) + 1 });
        let source = self.last_mark(partition);
        term.into_iter().chain([match previous {
            Some(Fingerprint(first)) => SourceChange::CloseRuns { source, runs: vec![first..=below - 1] },
            None => SourceChange::Close { source, below },
        }])
    }

    /// Logs marks that go with no calls.
    pub async fn note(&self, marks: impl Iterator<Item = SourceChange>) -> Result<(), Error> {
        let batch = Batch { closings: marks.collect(), ..Batch::default() };
        Ok(persist(|| self.client.write(&batch)).await.map(drop)?)
    }

    /// Notes that a partition's calls have been sent again since this position was skipped.
    pub async fn note_read_again(&self, partition: i32, skipped: Position) -> Result<(), Error> {
        let mark = ReadAgain::mark_of(&self.calls(partition)).expect("it is as long as the longest name");
        self.close_runs(&mark, &[skipped..=skipped]).await
    }

    /// Notes that no record follows the last one below this offset. It must come before those ids are closed.
    pub async fn note_void(&self, partition: i32, below: u64) -> Result<(), Error> {
        self.close_below(self.void_mark(partition), below).await
    }

    /// Closes the ids of offsets at which a partition has no record, and those of their rows if it `has_rows`.
    pub async fn close_gaps(&self, partition: i32, gaps: &[RangeInclusive<u64>], has_rows: bool) -> Result<(), Error> {
        // This comes first, since the cluster refuses it if it has gone back to where those offsets were unread.
        self.close_runs(&self.calls(partition), gaps).await?;
        let rows = Vec::from_iter(gaps.iter().cloned().map(row_ids).filter(|_| has_rows));
        self.close_runs(&rows_of(&self.calls(partition)), &rows).await
    }

    /// Closes the ids of all dead letters among these offsets, which can then never be applied.
    pub async fn give_up(&self, partition: i32, offsets: Range<u64>, has_rows: bool) -> Result<(), Error> {
        self.close_below(self.lost_mark(partition), offsets.end).await?;
        if offsets.start > 0 {
            return self.close_gaps(partition, &[offsets.start..=offsets.end - 1], has_rows).await;
        }
        self.close_below(self.calls(partition), offsets.end).await?;
        if has_rows {
            self.close_below(rows_of(&self.calls(partition)), *row_ids(offsets.end..=offsets.end).start()).await?;
        }
        Ok(())
    }

    /// The offset below which a partition's dead letters may have been given up.
    pub async fn lost_below(&self, partition: i32) -> Result<u64, Error> {
        let listed = self.list().await?;
        Ok(listed.get(&self.lost_mark(partition)).map_or(0, |status| status.lowest_open.unwrap_or(u64::MAX)))
    }

    pub async fn close_below(&self, source: Source, below: u64) -> Result<(), Error> {
        Ok(persist(|| self.client.close(source.clone(), below)).await.map(drop)?)
    }

    pub async fn close_runs(&self, source: &Source, runs: &[RangeInclusive<u64>]) -> Result<(), Error> {
        for runs in runs.chunks(BATCH_UPDATES_MAX) {
            persist(|| self.client.close_runs(source.clone(), runs)).await?;
        }
        Ok(())
    }

    /// All of the topic's sources.
    pub async fn list(&self) -> Result<BTreeMap<Source, SourceStatus>, Error> {
        self.list_from(0).await
    }

    /// As of this position or a later one.
    async fn list_from(&self, position: Position) -> Result<BTreeMap<Source, SourceStatus>, Error> {
        self.list_under(self.topic.clone(), position).await
    }

    async fn list_under(&self, prefix: Source, position: Position) -> Result<BTreeMap<Source, SourceStatus>, Error> {
        let listed = persist(|| self.client.sources(Some(prefix.clone()), position)).await?;
        Ok(listed.into_iter().map(|status| (status.source.clone(), status)).collect())
    }

    /// Whether the id of this record's last possible row, or a later one, has been used in a source of rows.
    pub async fn has_passed_rows(&self, source: &Source, offset: u64) -> Result<bool, Error> {
        let listed = self.list_under(source.clone(), 0).await?;
        Ok(listed.get(source).and_then(|it| it.highest) >= Some(*row_ids(offset..=offset).end()))
    }

    /// Another source of the topic, unless its name would be too long.
    pub fn named(&self, rest: std::fmt::Arguments<'_>) -> Option<Source> {
        Source::new(format!("{}:{rest}", self.topic)).ok()
    }

    fn source(&self, partition: i32, suffix: &str) -> Source {
        Source::new(format!("{}:{partition}{suffix}", self.topic)).expect("the longest name was tried")
    }
}

/// The source of the calls in those records of a partition that have several rows.
pub(crate) fn rows_of(calls: &Source) -> Source {
    Source::new(format!("{calls}:rows")).expect("it is as long as the longest name")
}

/// The ids of all rows that the records at these offsets could have.
pub(crate) fn row_ids(offsets: RangeInclusive<u64>) -> RangeInclusive<u64> {
    let first = |offset: u64| offset.saturating_mul(RECORD_ROWS_MAX as u64);
    first(*offsets.start())..=first(*offsets.end()).saturating_add(RECORD_ROWS_MAX as u64 - 1)
}

/// A topic of such a name would keep its own id among the ids of that partition, or of its mark.
fn ends_like_a_partition(name: &str) -> bool {
    let unmarked = [":read", ":lost", ":last", ":void", ":term", ":skip", ":from", ":redo", ":used", ":rows"]
        .iter()
        .find_map(|mark| name.strip_suffix(mark));
    unmarked.unwrap_or(name).rsplit_once(':').is_some_and(|(_, partition)| partition.parse::<u32>().is_ok())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::sync::mpsc;

    use serde_json::{Value, json};

    use super::*;

    /// A gateway whose log has another writer's call at position 1, which the leader has yet to read.
    fn answer(mut stream: &TcpStream, closed: &mpsc::Sender<String>) {
        let mut request = BufReader::new(stream);
        let head = Vec::from_iter(request.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let body = if let Some(length) = head.iter().find_map(|line| line.strip_prefix("content-length: ")) {
            let closing: Value = serde_json::from_reader(request.take(length.parse().unwrap())).unwrap();
            closed.send(closing["source"].as_str().unwrap().into()).unwrap();
            json!({ "position": 2 })
        } else if head.iter().any(|line| line.contains("min_cutoff=2")) {
            let used = json!({ "source": "kafka:calls:1", "lowest_open": 1, "highest": 0, "gaps": 0, "repeats": 0 });
            json!({ "position": 2, "sources": [used] })
        } else {
            json!({ "position": 0, "sources": [] })
        };
        drop(write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}"));
    }

    #[test]
    fn no_feed_takes_a_name_whose_source_is_a_partitions_or_a_mark_of_another() {
        let client = Client::new(["http://127.0.0.1:1"]).unwrap();
        let is_fit = |name| Ledger::new(&client, name).is_ok();
        assert_eq!(["calls:2", "calls:2:read", "a:b:0:last"].map(is_fit), [false; 3]);
        assert_eq!(["2", "calls-2", "calls:new", "2:read", "calls:read"].map(is_fit), [true; 5]);
    }

    #[test]
    fn a_mark_that_skips_history_hides_no_ids_that_were_used_above_it() {
        let client = Client::new(["http://127.0.0.1:1"]).unwrap();
        let ledger = Ledger::new(&client, "calls").unwrap();
        let check = |closed_below: &[(&str, u64)]| {
            let status = |&(suffix, below): &(&str, u64)| {
                let (source, highest) = (ledger.source(1, suffix), below.checked_sub(1));
                let status =
                    json!({ "source": source, "lowest_open": below, "highest": highest, "gaps": 0, "repeats": 0 });
                (source, serde_json::from_value(status).unwrap())
            };
            ledger.ensure_unused(&[1], &closed_below.iter().map(status).collect()).map_err(|error| error.to_string())
        };
        let refusal = check(&[("", 9), (":read", 8)]).unwrap_err();
        assert!(refusal.ends_with("sources close kafka:calls:1:read --below 9"), "{refusal}");
        assert_eq!(check(&[("", 9), (":read", 9)]), Ok(()));
        assert_eq!(check(&[("", 9), (":read", 0)]), Ok(()), "an operator has accepted the loss");
        assert_eq!(check(&[("", 9), (":read", 8), (":void", 0)]), Ok(()), "a feed has used them");
    }

    #[tokio::test]
    async fn a_feed_finds_ids_that_were_used_between_its_first_look_and_its_first_mark() {
        let (listener, (closed, closings)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let client = Client::new([&format!("http://{}", listener.local_addr().unwrap())]).unwrap();
        std::thread::spawn(move || listener.incoming().flatten().for_each(|stream| answer(&stream, &closed)));
        let error = Ledger::new(&client, "calls").unwrap().claim(&[0, 1]).await.unwrap_err().to_string();
        assert!(error.contains("has used or closed ids of kafka:calls:1"), "{error}");
        // After a `:read` mark, the next start would take those ids for its own.
        assert!(closings.try_iter().all(|source| source == "kafka:calls:0:lost"));
    }
}
