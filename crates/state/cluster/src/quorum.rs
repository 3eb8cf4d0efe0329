//! Asking the witnesses whether they hold some records of the logs.
//!
//! The witnesses are the coordinators, and the store too if their number is even. Any two majorities share a witness, so
//! a log that has lost what one majority anchored gets no other. A time limit changes who is asked, never how many must vote.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_host::{Address, LogError, PerLog, RETRY_PAUSE, Room, race};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Depth, LogRange, Motion, Objection, Vote};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::record_id::RecordId;
use tidewater_protocol::rpc::{ask, ask_all};

use crate::control::Control;
use crate::limits::quorum::{CALL_LIMIT, STORE_DELAY, WATCH_PAUSE};

/// What the coordinators that have carried a motion said.
#[derive(Clone, Debug, Default)]
pub struct Majority {
    /// Their ids, which last for one run.
    pub voters: BTreeSet<u64>,
    /// How far they have read the control log.
    pub control_end: Position,
    /// How many losses operators had accepted.
    pub losses_accepted: usize,
    /// That of the fullest disk.
    pub room: Room,
}

impl Majority {
    fn add(&mut self, vote: Vote) {
        self.voters.insert(vote.witness);
        self.control_end = self.control_end.max(vote.control_end);
        self.losses_accepted = self.losses_accepted.max(vote.losses_accepted);
        self.room = self.room.max(vote.room);
    }
}

/// Asks each witness once, and succeeds if a majority votes for the motion.
pub async fn put_to_vote(control: &Control, motion: Motion) -> Result<Majority, Objection> {
    let (host, coordinators) = (control.host(), control.read(ControlState::witnesses));
    let ask_one = |to: Address, depth| async move {
        let request = to_coordinator::Attest { motion: Motion { depth, ..motion } };
        let answer = ask(host, &to, &request, CALL_LIMIT).await;
        answer.unwrap_or(Err(Objection::Silent)).map(|vote| (to, vote))
    };
    let mut answers = FuturesUnordered::from_iter(coordinators.iter().map(|to| ask_one(to.clone(), motion.depth)));
    let mut voters = BTreeMap::new();
    let mut objection = Objection::Silent;
    let mut majority = Majority::default();
    while voters.len() < coordinators.len().div_ceil(2) {
        match answers.next().await.ok_or_else(|| objection.clone())? {
            Ok((address, vote)) => {
                voters.insert(vote.witness, address);
                majority.add(vote);
            }
            Err(own) => objection = objection.max(own),
        }
    }
    // The store reads no log, so it has no part in a vote on what has been read.
    let needs_one_more = coordinators.len() % 2 == 0 && motion.depth > Depth::Read;
    let Some(voter) = voters.values().next().filter(|_| needs_one_more) else { return Ok(majority) };
    let mut by_coordinator = pin!(async {
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((_, vote)) if !voters.contains_key(&vote.witness) => return Ok(()),
                Ok(_) => {}
                Err(own) => objection = objection.max(own),
            }
        }
        Err(objection)
    });
    let by_store = async { Box::pin(ask_one(voter.clone(), Depth::Store)).await.map(drop) };
    let outcome = match host.runtime.within(STORE_DELAY, &mut by_coordinator).await {
        Some(Ok(())) => Ok(()),
        Some(Err(objection)) => by_store.await.map_err(|own| objection.max(own)),
        None => first_success(by_coordinator, by_store).await,
    };
    outcome.map(|()| majority)
}

/// Whether any witness that answers is short of room on its disk. A majority's votes may not include that one's.
pub async fn is_any_witness_filling(control: &Control) -> bool {
    let motion = Motion { ranges: PerLog::default(), ..Motion::on_updates(LogRange::empty(0), Depth::Read) };
    let witnesses = control.read(ControlState::witnesses);
    let votes = ask_all(control.host(), &witnesses, &to_coordinator::Attest { motion }, CALL_LIMIT).await;
    votes.into_iter().flatten().flatten().any(|vote| vote.room > Room::Ample)
}

/// Asks until a majority votes for the motion, through any outage. It fails if a witness has read other records.
pub async fn await_majority(control: &Control, motion: Motion) -> Result<Majority, Objection> {
    loop {
        match put_to_vote(control, motion).await {
            Err(Objection::Silent | Objection::Halted(_)) => control.host().runtime.sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
}

/// Waits until a majority has anchored a control record that this node has logged, and a range of the update log.
/// Returns false if they have other logs.
///
/// After a long outage the record may be older than all that a witness remembers. A new greeting then stands for it.
pub async fn await_anchored(control: &Control, record: RecordId, updates: LogRange) -> Result<bool, ControlError> {
    let mut newest = record;
    loop {
        let ranges = PerLog { updates: Some(updates), control: Some(LogRange::of(newest)) };
        match await_majority(control, Motion { ranges, ..Motion::on_updates(updates, Depth::Disk) }).await {
            Err(Objection::TooOld) => {}
            outcome => return Ok(outcome.is_ok()),
        }
        control.host().runtime.sleep(RETRY_PAUSE).await;
        let greeting = control.greet().await?;
        // If even a new record is too old, this log is a copy that the cluster has long left.
        if let Err(Objection::TooOld) = put_to_vote(control, Motion::on_control(greeting, Depth::Read)).await {
            return Ok(false);
        }
        // The greeting proves nothing if its log has lost the record meanwhile.
        match control.host().runtime.within(CALL_LIMIT, record.is_in(&*control.host().control)).await {
            Some(Ok(true)) => newest = greeting,
            None | Some(Err(LogError::Unavailable(_))) => {}
            Some(Ok(false) | Err(_)) => return Ok(false),
        }
    }
}

impl Control {
    /// Waits until the witnesses refuse the control log for having gone back, which is normally never. Returns their words.
    pub async fn refusal_by_witnesses(&self) -> String {
        loop {
            match put_to_vote(self, Motion::on_control(self.last_record(), Depth::Read)).await {
                Err(Objection::Halted(reason)) => return reason,
                _ => self.host().runtime.sleep(WATCH_PAUSE).await,
            }
        }
    }
}

async fn first_success(
    first: impl Future<Output = Result<(), Objection>>,
    second: impl Future<Output = Result<(), Objection>>,
) -> Result<(), Objection> {
    let (mut first, mut second) = (pin!(first), pin!(second));
    match race(async { (first.as_mut().await, true) }, async { (second.as_mut().await, false) }).await {
        (Ok(()), _) => Ok(()),
        (Err(earlier), true) => second.await.map_err(|later| earlier.max(later)),
        (Err(earlier), false) => first.await.map_err(|later| earlier.max(later)),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use async_trait::async_trait;
    use bytes::Bytes;
    use tidewater_host::{MemoryCluster, Service};
    use tidewater_protocol::messages::ToCoordinator;
    use tidewater_protocol::rpc::serve;
    use tidewater_protocol::site::Site;

    use super::*;

    /// A witness with this id, which votes for every motion up to this depth.
    struct Voter(u64, Depth);

    #[async_trait]
    impl Service for Voter {
        fn receive(&self, _message: Bytes) {}

        async fn answer(&self, request: Bytes) -> Bytes {
            serve(request, async |request| match request {
                ToCoordinator::Attest { motion, reply } if motion.depth <= self.1 => {
                    reply.with(Ok(Vote { witness: self.0, ..Vote::default() }))
                }
                _ => std::future::pending().await,
            })
            .await
        }
    }

    fn passes(coordinators: &[(u64, Depth)]) -> bool {
        let cluster = MemoryCluster::default();
        let addresses = Vec::from_iter((0..coordinators.len()).map(|number| format!("coordinator-{number}")));
        for (address, &(id, depth)) in addresses.iter().zip(coordinators) {
            cluster.serve(address.as_str().into(), Arc::new(Voter(id, depth)));
        }
        cluster.block_on(async {
            let control = Control::connect(&cluster.host()).await.unwrap();
            crate::site::impose(&Site { coordinators: addresses, store: String::new() }, &control).await.unwrap();
            put_to_vote(&control, Motion::on_updates(LogRange::empty(0), Depth::Disk)).await.is_ok()
        })
    }

    #[test]
    fn a_motion_needs_most_coordinators_and_the_store_only_breaks_a_tie() {
        use Depth::{Disk, Read, Store};
        assert!(passes(&[(1, Disk)]));
        assert!(passes(&[(1, Disk), (2, Disk)]));
        assert!(passes(&[(1, Read), (2, Store)]));
        assert!(passes(&[(1, Disk), (2, Read), (3, Disk)]));
        assert!(passes(&[(1, Store), (2, Store), (3, Read), (4, Read)]));
        assert!(!passes(&[(1, Read)]));
        assert!(!passes(&[(1, Read), (2, Disk)]));
        assert!(!passes(&[(1, Store), (2, Read), (3, Read)]));
        assert!(!passes(&[(1, Store), (2, Read), (3, Read), (4, Read)]));
    }

    /// A witness that remembers only the control records after this position.
    struct LateStarter(Position);

    #[async_trait]
    impl Service for LateStarter {
        fn receive(&self, _message: Bytes) {}

        async fn answer(&self, request: Bytes) -> Bytes {
            serve(request, async |request| match request {
                ToCoordinator::Attest { motion, reply } => reply.with(match motion.ranges.control {
                    Some(range) if range.until <= self.0 => Err(Objection::TooOld),
                    _ => Ok(Vote { witness: 1, ..Vote::default() }),
                }),
                _ => std::future::pending().await,
            })
            .await
        }
    }

    #[test]
    fn a_record_from_before_all_that_the_witnesses_remember_is_anchored_only_if_the_log_has_it() {
        let cluster = MemoryCluster::default();
        cluster.block_on(async {
            let control = Control::connect(&cluster.host()).await.unwrap();
            let site = Site { coordinators: vec!["coordinator".into()], store: String::new() };
            crate::site::impose(&site, &control).await.unwrap();
            let logged = control.greet().await.unwrap();
            cluster.serve("coordinator".into(), Arc::new(LateStarter(logged.position)));
            assert!(await_anchored(&control, logged, LogRange::empty(0)).await.unwrap());
            let lost = RecordId::new(logged.position, b"another record has taken its place");
            assert!(!await_anchored(&control, lost, LogRange::empty(0)).await.unwrap());
            cluster.serve("coordinator".into(), Arc::new(LateStarter(logged.position + 100)));
            assert!(!await_anchored(&control, logged, LogRange::empty(0)).await.unwrap(), "this log is an old copy");
        });
    }

    #[test]
    fn a_coordinator_that_is_listed_twice_has_one_vote() {
        assert!(!passes(&[(1, Depth::Disk), (1, Depth::Disk)]));
        assert!(!passes(&[(1, Depth::Store), (1, Depth::Store), (2, Depth::Read)]));
    }
}
