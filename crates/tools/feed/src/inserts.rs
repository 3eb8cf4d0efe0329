//! Writing calls, each under the id of its record, whether that was read from its topic or from a dead letter.
//!
//! The log's order keeps a feed and an import from missing each other. A batch is [based on](Batch::based_on) the files
//! that it was held against, and has no effect if a claim has come in between and its times meet some file's.
//! One that comes before the claim is the importer's to find. So that a feed need not wait for the leader after each
//! batch, it keeps those that are *unconfirmed*.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_client::{Client, ImportOverlap};
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Change, Edge, Fields, Position, Screening, Source, Update};
use tokio::time::{Instant, sleep, timeout};

use crate::imported::{EqualCalls, ImportedCalls, Obstacle};
use crate::{Error, persist};

/// How long calls wait to hear whether there are new files. Silence only risks that they must be sent again.
const NEWS_WAIT: Duration = Duration::from_millis(500);
/// For how long the cluster is then left in peace.
const SILENCE_PAUSE: Duration = Duration::from_secs(2);
/// They take about 130 bytes each.
const UNCONFIRMED_CALLS_MAX: usize = 250_000;
/// How often a feed looks at an import that it waits for, and how often it says so.
const IMPORT_POLL: Duration = Duration::from_millis(500);
const IMPORT_WARNING_EVERY: Duration = Duration::from_secs(10);

/// A call, its id, and whatever the caller knows it by.
pub(crate) struct Insert<T> {
    pub source: Source,
    pub offset: u64,
    pub call: Edge,
    pub fields: Option<Fields>,
    pub origin: T,
}

pub(crate) struct CallWriter<'a> {
    client: &'a Client,
    imported: ImportedCalls<'a>,
    /// In the log's order.
    unconfirmed: VecDeque<Logged>,
    unconfirmed_calls: usize,
    silent_since: Option<Instant>,
}

/// A batch that has been acknowledged.
struct Logged {
    position: Position,
    based_on: Screening,
    inserts: Vec<Insert<()>>,
}

impl Logged {
    fn has_had_effect(&self, news: &ImportOverlap) -> bool {
        self.position <= news.position
            && (news.files_changed_at <= self.based_on.position || news.outdated_at < self.position)
    }
}

impl<'a> CallWriter<'a> {
    pub fn new(client: &'a Client, equal_calls: EqualCalls) -> Self {
        let imported = ImportedCalls::new(client, equal_calls);
        Self { client, imported, unconfirmed: VecDeque::new(), unconfirmed_calls: 0, silent_since: None }
    }

    /// Returns the origins of those that the cluster will not take. The others count only once they are
    /// [confirmed](Self::confirm), and until then no mark may pass them.
    pub async fn write<T>(&mut self, inserts: Vec<Insert<T>>) -> Result<Vec<T>, Error> {
        if self.unconfirmed_calls > UNCONFIRMED_CALLS_MAX {
            self.confirm().await?;
        } else if !inserts.is_empty()
            && let Some(news) = self.news().await
            && self.take_in(&news)
        {
            self.send_again().await?;
        }
        self.send(inserts).await
    }

    /// Returns once every batch so far has had its effect.
    pub async fn confirm(&mut self) -> Result<(), Error> {
        while let Some(last) = self.unconfirmed.back() {
            // A list is as of the log's end. The batch's own position may never come in a cluster that has gone back.
            let source = &last.inserts[0].source;
            let (end, _) = persist(|| self.client.sources_as_of(Some(source.clone()), 0)).await?;
            let news = persist(|| self.client.import_overlap(end)).await?;
            if self.take_in(&news) || !self.unconfirmed.is_empty() {
                self.send_again().await?;
            }
        }
        Ok(())
    }

    async fn news(&mut self) -> Option<ImportOverlap> {
        self.imported.listed_at()?;
        if self.silent_since.is_some_and(|since| since.elapsed() < SILENCE_PAUSE) {
            return None;
        }
        let news = timeout(NEWS_WAIT, self.client.import_overlap(0)).await.ok().and_then(Result::ok);
        self.silent_since = news.is_none().then(Instant::now);
        news
    }

    /// Forgets the batches that have had their effect, and says whether the list of files is out of date.
    fn take_in(&mut self, news: &ImportOverlap) -> bool {
        while let Some(confirmed) = self.unconfirmed.pop_front_if(|logged| logged.has_had_effect(news)) {
            self.unconfirmed_calls -= confirmed.inserts.len();
        }
        Some(news.files_changed_at) > self.imported.listed_at()
    }

    /// Lists the files anew, and sends what is unconfirmed as that list has it. Any call that did apply is a repeat.
    async fn send_again(&mut self) -> Result<(), Error> {
        self.imported.list().await?;
        self.unconfirmed_calls = 0;
        // The fewer requests they take, the likelier they all come before the next claim.
        let mut calls = std::mem::take(&mut self.unconfirmed).into_iter().flat_map(|logged| logged.inserts).peekable();
        while calls.peek().is_some() {
            let inserts = Vec::from_iter(calls.by_ref().take(BATCH_UPDATES_MAX));
            if !Box::pin(self.send(inserts)).await?.is_empty() {
                let why =
                    "calls that had to be sent again are now too far ahead of the cluster's clocks. Restart the feed";
                return Err(Error::Stuck(why.into()));
            }
        }
        Ok(())
    }

    /// All that the cluster can object to in one call is a time too far ahead, and then it would object to every later
    /// time too.
    async fn send<T>(&mut self, mut inserts: Vec<Insert<T>>) -> Result<Vec<T>, Error> {
        self.screen(&mut inserts).await?;
        let (mut refused, based_on) = (Vec::new(), self.screening(&inserts));
        while !inserts.is_empty() {
            let batch = batch(&inserts, based_on);
            let error = match (persist(|| self.client.write(&batch)).await, based_on) {
                (Err(error), _) => error,
                (Ok(_), None) => break,
                (Ok(position), Some(based_on)) => {
                    let inserts = Vec::from_iter(inserts.into_iter().map(Insert::without_origin));
                    self.unconfirmed_calls += inserts.len();
                    self.unconfirmed.push_back(Logged { position, based_on, inserts });
                    break;
                }
            };
            let row = if let tidewater_client::Error::Refused(problem) = &error { problem.row } else { None };
            let early = row.and_then(|row| inserts.get(row.checked_sub(1)?)).ok_or(error)?.call.time;
            refused.extend(inserts.extract_if(.., |insert| insert.call.time >= early).map(|insert| insert.origin));
        }
        Ok(refused)
    }

    /// Its times cover the unconfirmed batches too, so that it has no effect if they have had none. A successor takes
    /// all calls up to the last applied one for done.
    fn screening<T>(&self, inserts: &[Insert<T>]) -> Option<Screening> {
        let before = self.unconfirmed.back().map(|Logged { based_on, .. }| [based_on.earliest, based_on.latest]);
        let times = inserts.iter().map(|insert| insert.call.time).chain(before.into_iter().flatten());
        Some(Screening { position: self.imported.listed_at()?, earliest: times.clone().min()?, latest: times.max()? })
    }

    /// Holds the calls against the files, and waits for any import that has yet to decide on one of them.
    async fn screen<T>(&mut self, inserts: &mut [Insert<T>]) -> Result<(), Error> {
        let (mut last, mut next_warning) = (None, Instant::now() + IMPORT_WARNING_EVERY);
        while !inserts.is_empty()
            && let Some(obstacle) = self.imported.screen(inserts).await?
        {
            self.confirm().await?;
            match &obstacle {
                // The list may only be old.
                Obstacle::Unfinished { .. } if last.is_none() => {}
                Obstacle::Unfinished { file_name, closing } => {
                    if Instant::now() >= next_warning {
                        next_warning = Instant::now() + IMPORT_WARNING_EVERY;
                        tracing::warn!(
                            "waiting for the import of {file_name}, which has claimed some of these calls. If it has \
                             stopped, run it again, or give up its other rows by `{closing}` with its token"
                        );
                    }
                    sleep(IMPORT_POLL).await;
                }
                Obstacle::Unreadable { file_name, .. } if last.as_ref() == Some(&obstacle) => {
                    return Err(Error::Stuck(format!(
                        "it is not known whether some calls are also in the imported file {file_name}, because its \
                         index is lost, damaged or of release 0.1.0. Import that file with --reindex and its own \
                         token, or start the feed with --anyway if they are all different calls"
                    )));
                }
                Obstacle::Unreadable { .. } => self.imported.follow_window().await?,
            }
            last = Some(obstacle);
            self.imported.list().await?;
        }
        Ok(())
    }
}

impl<T> Insert<T> {
    fn without_origin(self) -> Insert<()> {
        let Self { source, offset, call, fields, .. } = self;
        Insert { source, offset, call, fields, origin: () }
    }
}

fn batch<T>(inserts: &[Insert<T>], based_on: Option<Screening>) -> Batch {
    let mut batch = Batch { based_on, ..Batch::default() };
    let mut numbers = BTreeMap::new();
    for insert in inserts {
        let next = batch.sources.len() as u16;
        let source = *numbers.entry(&insert.source).or_insert(next);
        if source == next {
            batch.sources.push(insert.source.clone());
        }
        batch.fields.add(batch.updates.len(), insert.fields);
        batch.updates.push(Update { source, seq: insert.offset, change: Change::Insert(insert.call) });
    }
    batch
}
