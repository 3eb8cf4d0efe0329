//! What a client knows of the voters: where they are, which one leads, and whose log they keep.
//!
//! A leader keeps its office for as long as the voters hear it. So a client that cannot reach it goes through one that does.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, select_ok};
use tidewater_host::{Address, LogError, LogName, Network, Runtime, Watched, race};
use tidewater_model::Position;

use super::SUSPICION_TIME;
use crate::status::Status;
use crate::wire::{ANSWER, Answer, Call, Request};

/// How long one voter may take to tell its status.
pub const STATUS_TIME: Duration = Duration::from_secs(1);
/// The pause between two questions to one voter, while the leader is sought. It grows with the search.
const SEARCH_PAUSE: std::ops::Range<Duration> = Duration::from_millis(10)..Duration::from_millis(250);
/// How long after one search has stopped another may take over.
const TURN_TIME: Duration = Duration::from_millis(10);
/// A leader that has not been heard from for this long is looked for again before it is sent a record.
const FRESH_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Leader {
    pub seat: usize,
    pub term: u64,
}

/// A second way to the leader.
#[derive(Clone, Copy)]
struct Relay {
    leader: usize,
    /// The last follower to say that it hears that one.
    via: usize,
    /// Whether the leader's last status came sooner this way.
    is_used: bool,
}

#[derive(Default)]
struct View {
    addresses: Vec<Address>,
    /// That of the first log that answered, or 0.
    origin: u64,
    /// Whether the last leader to answer had another.
    is_replaced: bool,
    leader: Option<Leader>,
    relay: Option<Relay>,
    heard_at: Duration,
    committed: Position,
    /// However many wait for a leader, one of them asks. A lock would not do, since its holder may not be polled again.
    sought_until: Duration,
}

pub struct Voters {
    cluster: u64,
    log: LogName,
    pub seats: usize,
    pub runtime: Arc<dyn Runtime>,
    network: Arc<dyn Network>,
    view: Watched<View>,
}

pub fn replaced() -> LogError {
    LogError::Untrustworthy("the voters now keep another log than the one that this node has used".into())
}

impl Voters {
    pub fn new(
        cluster: u64,
        addresses: Vec<Address>,
        log: LogName,
        runtime: Arc<dyn Runtime>,
        network: Arc<dyn Network>,
    ) -> Self {
        let seats = addresses.len();
        let view = View { addresses, ..View::default() };
        Self { cluster, log, seats, runtime, network, view: Watched::new(view) }
    }

    pub fn address(&self, seat: usize) -> Address {
        self.view.with(|view| view.addresses[seat].clone())
    }

    /// The seat that was last known to lead.
    pub fn leading_seat(&self) -> Option<usize> {
        self.view.with(|view| view.leader.map(|leader| leader.seat))
    }

    /// It has no limit of time.
    pub async fn call(&self, seat: usize, request: Request) -> Option<Answer> {
        self.call_via(self.relay_to(seat).filter(|it| it.is_used).map(|it| it.via), seat, request).await
    }

    fn relay_to(&self, seat: usize) -> Option<Relay> {
        self.view.with(|view| view.relay.filter(|relay| relay.leader == seat))
    }

    async fn call_via(&self, via: Option<usize>, seat: usize, request: Request) -> Option<Answer> {
        let (address, origin) = self.view.with(|view| (view.addresses[via.unwrap_or(seat)].clone(), view.origin));
        let call = Call { cluster: self.cluster, log: self.log, origin, relay_to: via.and(Some(seat)), request };
        ANSWER.decode(&self.network.call(&address, call.encode()).await.ok()?).ok()
    }

    /// Asks a seat itself, and if it leads and is slow, through a follower too. Later calls take the way that answers first.
    async fn ask_both_ways(&self, seat: usize) -> Option<Box<Status>> {
        let ask = |via| {
            self.call_via(via, seat, Request::Status).map(move |answer| match answer {
                Some(Answer::Status(status)) => Ok((via, status)),
                _ => Err(()),
            })
        };
        let Some(relay) = self.relay_to(seat) else { return Some(ask(None).await.ok()?.1) };
        let direct = ask(None).shared();
        let relayed = async {
            if !relay.is_used {
                self.runtime.within(SUSPICION_TIME, direct.clone()).await;
            }
            ask(Some(relay.via)).await
        };
        let ((via, status), _) = select_ok([direct.clone().boxed(), relayed.boxed()]).await.ok()?;
        self.view.with(|view| {
            view.relay.iter_mut().filter(|it| it.leader == seat).for_each(|it| it.is_used = via.is_some())
        });
        Some(status)
    }

    pub async fn status(&self, seat: usize) -> Option<Status> {
        let status = self.runtime.within(STATUS_TIME, self.ask_both_ways(seat)).await??;
        // A list of addresses in another order must not make one voter count as two.
        (status.seat < self.seats).then(|| self.learn(&status))?;
        Some(*status)
    }

    fn learn(&self, status: &Status) {
        let (now, leader) = (self.runtime.now(), Leader { seat: status.seat, term: status.term });
        self.view.update_if(|view| {
            let is_foreign = view.origin != 0 && status.origin != view.origin;
            if status.is_in_office {
                view.is_replaced = is_foreign;
            }
            // Disks that have gone back may never reach the term of a leader that has since fallen silent.
            let is_outdated = view.leader.is_some_and(|it| it.term > status.term) && now < view.heard_at + FRESH_TIME;
            if is_foreign || status.peers.len() != self.seats || is_outdated {
                return status.is_in_office;
            }
            for (seat, peer) in status.peers.iter().enumerate() {
                let is_news = (status.is_in_office || status.leader == Some(seat)) && peer.is_live;
                if is_news {
                    view.addresses[seat] = peer.address.clone();
                }
            }
            let is_heard = |seat: &usize| *seat != status.seat && status.peers.get(*seat).is_some_and(|it| it.is_live);
            if let Some(leader) = status.leader.filter(is_heard) {
                let is_used = view.relay.is_some_and(|relay| relay.leader == leader && relay.is_used);
                view.relay = Some(Relay { leader, via: status.seat, is_used });
            }
            if status.is_in_office {
                (view.origin, view.leader, view.heard_at) = (status.origin, Some(leader), now);
                view.committed = view.committed.max(status.committed);
            }
            status.is_in_office
        });
    }

    /// Whether records of this origin are of the log that this client has used so far.
    pub fn accepts_origin(&self, origin: u64) -> bool {
        self.view.with(|view| {
            if view.origin == 0 {
                view.origin = origin;
            }
            view.origin == origin
        })
    }

    /// The leader, and a position that was committed lately. It waits for as long as there is none.
    pub async fn leader(&self) -> Result<(Leader, Position), LogError> {
        let known = self.view.until(|view| match view.leader {
            _ if view.is_replaced => Some(Err(replaced())),
            Some(leader) if self.runtime.now() < view.heard_at + FRESH_TIME => Some(Ok((leader, view.committed))),
            _ => None,
        });
        let found = race(known, self.search()).await;
        // The next caller asks again, since the right voters may be back by then.
        self.view.with(|view| view.is_replaced = false);
        found
    }

    /// Waits until another voter leads, or the same one in a later term.
    pub async fn succession(&self, leader: Leader) {
        race(self.view.until(|view| view.leader.filter(|it| it.term > leader.term).map(drop)), self.search()).await;
    }

    async fn search<T>(&self) -> T {
        while !self.view.with(|view| view.sought_until <= self.runtime.now()) {
            self.runtime.sleep(TURN_TIME).await;
        }
        let keep_turn = async {
            loop {
                self.view.with(|view| view.sought_until = self.runtime.now() + TURN_TIME);
                self.runtime.sleep(TURN_TIME / 2).await;
            }
        };
        let began = self.runtime.now();
        let keep_asking = async |seat| {
            loop {
                self.status(seat).await;
                let pause = ((self.runtime.now() - began) / 16).clamp(SEARCH_PAUSE.start, SEARCH_PAUSE.end);
                self.runtime.sleep(pause).await;
            }
        };
        join(keep_turn, join_all((0..self.seats).map(keep_asking))).await;
        std::future::pending().await
    }

    pub fn note_committed(&self, leader: Leader, position: Position) {
        let now = self.runtime.now();
        self.view.with(|view| {
            view.committed = view.committed.max(position);
            if view.leader == Some(leader) {
                view.heard_at = now;
            }
        });
    }

    pub fn forget(&self, leader: Leader) {
        self.view.with(|view| view.leader.take_if(|known| *known == leader));
    }
}
