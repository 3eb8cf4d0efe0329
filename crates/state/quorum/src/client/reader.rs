//! Following a log. Any voter serves committed records, so one that is behind is late and never wrong.
//!
//! A reader cannot tell a quiet log from a voter that is frozen or behind. So it soon asks a second and a third as well,
//! and stays with whichever has records first. That would be the leader, which has most to send, so it is asked last.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_host::{Entry, LogError, LogReader, RETRY_PAUSE};
use tidewater_model::Position;

use super::voters::{Voters, replaced};
use crate::frame::Frame;
use crate::group::POLL_TIME;
use crate::rules::majority;
use crate::wire::{Answer, Request};

/// How long the first voter has before a second is asked, when only a few new records are expected.
const FIRST_HEDGE: Duration = Duration::from_millis(15);
/// The same for later ones, and when a long answer is expected.
const LATER_HEDGE: Duration = Duration::from_millis(150);
/// A poll ends by itself well before this, so these voters are not answering.
const SILENCE: Duration = POLL_TIME.saturating_mul(3);
/// How long a reader stays away from the seat that it prefers.
const ABSENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Preference {
    pub seat: usize,
    pub spares_leader: bool,
}

#[derive(Clone, Copy)]
struct Source {
    seat: usize,
    /// Whether it has more than it sent.
    is_ahead: bool,
}

type Fetched = Result<(Source, Vec<Frame>), LogError>;

pub struct Reader {
    voters: Arc<Voters>,
    preferred: Preference,
    source: Source,
    returns_at: Duration,
    /// The last position that has been fetched.
    position: Position,
    fetched: VecDeque<Frame>,
    /// It is kept here so that a caller who often gives up does not start it again each time.
    fetch: Option<BoxFuture<'static, Fetched>>,
}

impl Reader {
    pub fn new(voters: Arc<Voters>, preferred: Preference, position: Position) -> Self {
        let source = Source { seat: preferred.seat, is_ahead: true };
        Self { voters, preferred, source, returns_at: Duration::ZERO, position, fetched: VecDeque::new(), fetch: None }
    }
}

#[async_trait]
impl LogReader for Reader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        loop {
            if let Some(frame) = self.fetched.pop_front() {
                return Ok(frame.to_record());
            }
            let now = self.voters.runtime.now();
            if self.fetch.is_none() && now >= self.returns_at {
                (self.source.seat, self.returns_at) = (self.preferred.seat, now + ABSENCE);
            }
            let start = || fetch(self.voters.clone(), self.source, self.preferred.spares_leader, self.position).boxed();
            let fetched = self.fetch.get_or_insert_with(start).await;
            self.fetch = None;
            let (source, frames) = fetched?;
            (self.source, self.position) = (source, self.position + frames.len() as u64);
            self.fetched.extend(frames);
        }
    }
}

/// Waits for some records after that position, through any outage.
async fn fetch(voters: Arc<Voters>, mut source: Source, spares_leader: bool, after: Position) -> Fetched {
    loop {
        match ask_around(&voters, source, voters.leading_seat().filter(|_| spares_leader), after).await {
            Ok((answered, frames)) if frames.is_empty() => source = answered,
            Ok(fetched) => return Ok(fetched),
            Err(refusals) => {
                let is_damaged = refusals.iter().any(|it| matches!(it, Answer::Damaged));
                let lacking = if is_damaged { count_lacking(&voters, after + 1).await } else { 0 };
                judge(&refusals, lacking, voters.seats, after + 1)?;
                source.seat = (source.seat + 1) % voters.seats;
                // The voters may have moved.
                voters.runtime.within(RETRY_PAUSE, voters.leader()).await;
                voters.runtime.sleep(RETRY_PAUSE / 4).await;
            }
        }
    }
}

/// The first answer with records, or that says that there are none yet. Otherwise, what the voters said instead.
async fn ask_around(
    voters: &Voters,
    first: Source,
    spared: Option<usize>,
    after: Position,
) -> Result<(Source, Vec<Frame>), Vec<Answer>> {
    let mut seats = Vec::from_iter((0..voters.seats).map(|turn| (first.seat + turn) % voters.seats));
    seats.sort_by_key(|seat| Some(*seat) == spared);
    let mut unasked = seats.into_iter();
    let (mut asked, mut refusals) = (FuturesUnordered::new(), Vec::new());
    loop {
        asked.extend(unasked.next().map(|seat| voters.call(seat, Request::Read { after }).map(move |it| (seat, it))));
        // Any majority has a voter that is up to date.
        let is_enough = unasked.len() == 0 || asked.len() >= majority(voters.seats);
        let patience = match asked.len() {
            _ if is_enough => SILENCE,
            1 if !first.is_ahead => FIRST_HEDGE,
            _ => LATER_HEDGE,
        };
        match voters.runtime.within(patience, asked.next()).await {
            Some(Some((seat, Some(Answer::Records { origin, frames, committed })))) => {
                let follows = frames.iter().zip(after + 1..).all(|(frame, index)| frame.at().index == index);
                let is_quiet = frames.is_empty();
                if is_quiet && refusals.iter().any(|it| matches!(it, Answer::Trimmed)) {
                    return Err(refusals);
                }
                if follows && voters.accepts_origin(origin) {
                    return Ok((Source { seat, is_ahead: committed > after + frames.len() as u64 }, frames));
                }
            }
            Some(Some((_, refusal))) => refusals.extend(refusal),
            Some(None) => return Err(refusals),
            None if is_enough => return Err(refusals),
            None => {}
        }
    }
}

/// How many seats say that their logs end before this position. They can only get the record from another.
async fn count_lacking(voters: &Voters, position: Position) -> usize {
    let statuses = join_all((0..voters.seats).map(|seat| voters.status(seat))).await;
    statuses.iter().flatten().filter(|it| !it.peers.is_empty() && it.last < position).count()
}

/// Fails if asking again will not help.
fn judge(refusals: &[Answer], lacking: usize, seats: usize, position: Position) -> Result<(), LogError> {
    let count = |is_such: fn(&Answer) -> bool| refusals.iter().filter(|it| is_such(it)).count();
    if count(|it| matches!(it, Answer::Trimmed)) > 0 {
        Err(LogError::Trimmed(position))
    } else if count(|it| matches!(it, Answer::Foreign)) >= majority(seats) {
        Err(replaced())
    } else if count(|it| matches!(it, Answer::Damaged)) + lacking == seats {
        Err(LogError::Untrustworthy(format!("every copy of the record at position {position} is damaged")))
    } else {
        Ok(())
    }
}
