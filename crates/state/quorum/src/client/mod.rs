//! One log, as its writers and readers reach it.

mod reader;
mod voters;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use event_listener::Event;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tidewater_host::{
    Address, Log, LogCopies, LogError, LogName, LogReader, LogVoter, Network, Quota, RECORD_BYTES_MAX, RETRY_PAUSE,
    Runtime, race,
};
use tidewater_model::Position;
use tidewater_model::hash::{below, mix};

use self::reader::{Preference, Reader};
use self::voters::{STATUS_TIME, Voters, replaced};
use crate::frame::RecordId;
use crate::rules;
use crate::status::Status;
use crate::wire::{Answer, Append, Request, cluster_tag};

/// After this long, a call fails.
pub(crate) const CALL_TIME: Duration = Duration::from_secs(4);
/// A leader that has not answered by then may have been replaced, so the others are asked.
const SUSPICION_TIME: Duration = Duration::from_millis(50);
/// A record is sent again after this long, in case it was lost.
const RESEND_TIME: Duration = Duration::from_millis(1500);
const RESEND_PAUSE: Duration = Duration::from_millis(5);
/// With so many appends on their way, further ones wait for the next answer, and then share a packet,
const UNGATHERED_MAX: usize = 2;
/// but no longer than this.
const GATHERING_TIME: Duration = Duration::from_millis(5);
/// Beyond this much that waits for an answer, appends are refused at once. Otherwise under too much load all would be late.
const WAITING_BYTES_MAX: usize = 64 << 20;

/// One of the two logs, as a [`Log`]. It has no tasks of its own, and calls nobody until it is used.
///
/// It sends a record again when the leader changes, and an append that succeeds is in the log exactly once.
pub struct Client {
    voters: Arc<Voters>,
    writer: u64,
    appends: AtomicU64,
    waiting_bytes: AtomicUsize,
    under_way: AtomicUsize,
    answered: Event,
    preferred: Preference,
}

impl Client {
    /// No two clients may ever have the same `seed`. Panics if there are no `seats`.
    pub fn new(
        cluster: &str,
        seats: Vec<Address>,
        log: LogName,
        runtime: Arc<dyn Runtime>,
        network: Arc<dyn Network>,
        seed: u64,
    ) -> Self {
        assert!(!seats.is_empty(), "a log has at least one voter");
        let preferred = Preference { seat: below(mix(seed), seats.len()), spares_leader: log == LogName::Updates };
        let voters = Arc::new(Voters::new(cluster_tag(cluster), seats, log, runtime, network));
        let (appends, waiting_bytes, under_way, answered) = Default::default();
        Self { voters, writer: seed, appends, waiting_bytes, under_way, answered, preferred }
    }

    /// Its readers ask this seat first. Otherwise clients spread over all, and those of the update log over the followers.
    #[must_use]
    pub fn preferring(self, seat: usize) -> Self {
        Self { preferred: Preference { seat: seat % self.voters.seats, spares_leader: false }, ..self }
    }

    /// What each seat says of itself, if it answers within a second.
    pub async fn survey(&self) -> Vec<Option<Status>> {
        join_all((0..self.voters.seats).map(|seat| self.voters.status(seat))).await
    }

    /// [`Voter::vouch`](crate::Voter::vouch), for this log.
    pub async fn vouch(&self, seat: usize) -> Result<(), LogError> {
        if seat >= self.voters.seats {
            return Err(LogError::Unavailable(format!("there is no voter {seat}")));
        }
        match self.voters.runtime.within(CALL_TIME, self.voters.call(seat, Request::Vouch)).await.flatten() {
            Some(Answer::Done) => Ok(()),
            Some(Answer::Refused(reason)) => Err(LogError::Unavailable(reason)),
            _ => Err(LogError::Unavailable(format!("voter {seat} is not running"))),
        }
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T, LogError>>) -> Result<T, LogError> {
        let late = || Err(LogError::Unavailable("no quorum of its voters has answered in time".into()));
        self.voters.runtime.within(CALL_TIME, work).await.unwrap_or_else(late)
    }

    async fn send(&self, payload: Bytes, quota: Option<Quota>) -> Result<Option<Position>, LogError> {
        if payload.len() > RECORD_BYTES_MAX {
            return Err(LogError::Untrustworthy(format!("a record of {} bytes is too long for it", payload.len())));
        }
        let waiting = Waiting { total: &self.waiting_bytes, bytes: payload.len() };
        if waiting.total.fetch_add(waiting.bytes, Ordering::Relaxed) > WAITING_BYTES_MAX {
            return Err(LogError::Unavailable("too much is waiting to be appended".into()));
        }
        self.in_time(self.send_until_committed(payload, quota)).await
    }

    async fn send_until_committed(&self, payload: Bytes, quota: Option<Quota>) -> Result<Option<Position>, LogError> {
        let Self { voters, writer, .. } = self;
        let id = RecordId { writer: *writer, number: self.appends.fetch_add(1, Ordering::Relaxed) };
        let answered = self.answered.listen();
        if self.under_way.load(Ordering::Relaxed) >= UNGATHERED_MAX {
            voters.runtime.within(GATHERING_TIME, answered).await;
        }
        self.under_way.fetch_add(1, Ordering::Relaxed);
        let _under_way = UnderWay(self);
        // Set once a copy may be in the log.
        let mut sent_after = None;
        let mut last_term = 0;
        loop {
            let (leader, committed) = voters.leader().await?;
            let after = sent_after.unwrap_or(committed);
            last_term = leader.term.max(last_term);
            let quota = quota.map(|quota| (leader.term, quota));
            let request = Request::Append(Append { id, after, quota, payload: payload.clone() });
            let call = async { Some(voters.call(leader.seat, request).await) };
            let give_up = async {
                voters.runtime.sleep(SUSPICION_TIME).await;
                voters.runtime.within(RESEND_TIME, voters.succession(leader)).await;
                None
            };
            let Some(answer) = race(call, give_up).await else {
                sent_after = Some(after);
                continue;
            };
            match answer {
                Some(Answer::Appended(position)) => {
                    voters.note_committed(leader, position);
                    return Ok(Some(position));
                }
                // No earlier leader can commit a copy any more, and this one and later ones would refuse it too.
                Some(Answer::OverQuota) if quota.is_some() && leader.term == last_term => return Ok(None),
                Some(Answer::Refused(reason)) => return Err(LogError::Unavailable(reason)),
                Some(Answer::Forgotten) if sent_after.is_some() => {
                    return Err(LogError::Unavailable("its new leader cannot tell whether it has the record".into()));
                }
                Some(Answer::Busy) => voters.runtime.sleep(RETRY_PAUSE).await,
                Some(Answer::Forgotten) => voters.forget(leader),
                _ => {
                    sent_after = Some(after);
                    voters.forget(leader);
                }
            }
            voters.runtime.sleep(RESEND_PAUSE).await;
        }
    }

    /// The leader's own word, which may be a deposed one's. A node that reaches no voter at all is soon told so.
    async fn leaders_status(&self) -> Result<Status, LogError> {
        let is_cut_off = async {
            self.voters.runtime.sleep(SUSPICION_TIME).await;
            if self.survey().await.iter().any(Option::is_some) {
                std::future::pending::<()>().await;
            }
            Err(LogError::Unavailable("none of its voters answers".into()))
        };
        let ask = async {
            loop {
                let (leader, _) = self.voters.leader().await?;
                let give_up = async {
                    self.voters.runtime.sleep(SUSPICION_TIME).await;
                    self.voters.succession(leader).await;
                    None
                };
                match race(self.voters.status(leader.seat), give_up).await {
                    Some(status) if status.is_in_office && self.voters.accepts_origin(status.origin) => {
                        return Ok(status);
                    }
                    _ => self.voters.forget(leader),
                }
                self.voters.runtime.sleep(RESEND_PAUSE).await;
            }
        };
        self.in_time(race(ask, is_cut_off)).await
    }

    /// The end of the log by one round trip to all voters, if a leader answers and enough sure ones know no later term.
    async fn confirmed_end(&self) -> Option<Position> {
        let mut asked = FuturesUnordered::from_iter((0..self.voters.seats).map(|seat| self.voters.status(seat)));
        let mut heard = Vec::<Status>::new();
        while let Some(status) = asked.next().await {
            heard.extend(status.filter(|status| heard.iter().all(|other| other.seat != status.seat)));
            let is_ours = |it: &&Status| it.is_in_office && it.peers.len() == self.voters.seats;
            let Some(leader) = heard.iter().filter(is_ours).max_by_key(|it| it.term) else { continue };
            let ours = heard.iter().filter(|it| it.origin == leader.origin);
            let words = ours.map(|it| (it.term, it.standing, leader.peers[it.seat].marker));
            if rules::confirms(self.voters.seats, leader.term, words) {
                return self.voters.accepts_origin(leader.origin).then_some(leader.committed);
            }
        }
        None
    }
}

/// One append's part of a total, which it gives back however it ends.
struct Waiting<'a> {
    total: &'a AtomicUsize,
    bytes: usize,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

struct UnderWay<'a>(&'a Client);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.under_way.fetch_sub(1, Ordering::Relaxed);
        self.0.answered.notify(usize::MAX);
    }
}

#[async_trait]
impl Log for Client {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        Ok(self.send(payload, None).await?.expect("it has no quota to pass"))
    }

    async fn append_within(&self, payload: Bytes, quota: Quota) -> Result<Option<Position>, LogError> {
        self.send(payload, Some(quota)).await
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        Ok(self.leaders_status().await?.committed)
    }

    /// It appends `filler` only while the leader is changing, or too few voters are sure.
    async fn proven_end(&self, filler: Bytes) -> Result<Position, LogError> {
        // An attempt may be waiting for a leader that has been replaced since, or the voters may only be slow.
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(self.confirmed_end());
            match self.voters.runtime.within(SUSPICION_TIME, attempts.next()).await.flatten() {
                Some(Some(end)) => return Ok(end),
                Some(None) => return self.append(filler).await,
                None => {}
            }
        }
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        self.leaders_status().await?.refusal.map_or(Ok(()), |reason| Err(LogError::Unavailable(reason)))
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        Box::new(Reader::new(self.voters.clone(), self.preferred, position))
    }

    async fn trim_before(&self, before: Position) -> Result<(), LogError> {
        self.in_time(async {
            loop {
                let ask =
                    |seat| self.voters.runtime.within(STATUS_TIME, self.voters.call(seat, Request::Trim { before }));
                let (mut asked, mut foreign) = (FuturesUnordered::from_iter((0..self.voters.seats).map(ask)), 0);
                while let Some(answer) = asked.next().await {
                    match answer.flatten() {
                        Some(Answer::Done) => return Ok(()),
                        Some(Answer::Foreign) => foreign += 1,
                        _ => {}
                    }
                }
                if foreign >= rules::majority(self.voters.seats) {
                    return Err(replaced());
                }
                self.voters.runtime.sleep(RETRY_PAUSE).await;
            }
        })
        .await
    }

    async fn copies(&self) -> Option<LogCopies> {
        let in_sync = self.leaders_status().await.ok()?.peers.into_iter().filter(|seat| seat.is_in_sync);
        let zones = in_sync.map(|seat| seat.zone).collect();
        Some(LogCopies { zones, required: rules::majority(self.voters.seats) })
    }

    async fn is_filling(&self) -> bool {
        self.survey().await.iter().flatten().any(|status| status.is_filling)
    }

    async fn voters(&self) -> Option<Vec<LogVoter>> {
        let survey = self.survey().await;
        let leader = survey.iter().flatten().filter(|it| it.is_in_office).max_by_key(|it| it.term);
        let committed = survey.iter().flatten().map(|it| it.committed).max().unwrap_or(0);
        let describe = |(seat, status): (usize, &Option<Status>)| match status {
            None => LogVoter { address: self.voters.address(seat), ..LogVoter::default() },
            Some(status) => LogVoter {
                address: status.address.clone(),
                answers: true,
                zone: status.zone.clone(),
                // One that the leader cannot reach is as sure as ever, and takes no records.
                is_confirmed: leader
                    .and_then(|it| it.peers.get(seat))
                    .map_or(status.standing.is_sure(), |it| it.is_in_sync),
                leads: leader.is_some_and(|leader| leader.seat == seat),
                behind: committed.saturating_sub(status.last),
                spare_bytes: status.spare_bytes,
                awaits_newer_log: status.awaits_newer_log,
                problem: status.problem.clone(),
            },
        };
        Some(survey.iter().enumerate().map(describe).collect())
    }
}
