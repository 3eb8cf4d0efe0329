//! How far the logs go, by the word of most witnesses.
//!
//! A broker that has been deposed, and a copy of the logs, go on saying where they end. But every acknowledged record is
//! with a majority of the witnesses, so the furthest end among any other majority is at or after it. Nothing is appended
//! or synced to find that out, so it works on full disks.

use std::collections::BTreeSet;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_host::{Address, PerLog};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, Depth, LogRange, Motion, Objection};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::rpc::ask;

use crate::control::Control;
use crate::limits::quorum::{CALL_LIMIT, STORE_DELAY};

/// Nothing after these had been acknowledged or shown when the witnesses were asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WitnessedEnds {
    /// The last records of the update log.
    pub updates: LogRange,
    /// The last position of the control log.
    pub control: Position,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Voter {
    Coordinator(u64),
    Store,
}

impl WitnessedEnds {
    /// Asks each witness once. One answers only if its logs have all that it has anchored, and the asker's `last_write`.
    pub async fn ask(control: &Control, last_write: Option<Anchors>) -> Result<Self, Objection> {
        let coordinators = control.read(ControlState::witnesses);
        let ranges = PerLog { updates: Some(LogRange::empty(0)), control: Some(LogRange::empty(0)) };
        let motion = Motion { ranges, depth: Depth::Read, may_be_old: true, last_write, proviso: None };
        let mut answers =
            FuturesUnordered::from_iter(coordinators.iter().map(|it| of_coordinator(control, it, motion).boxed()));
        if coordinators.len().is_multiple_of(2) && !coordinators.is_empty() {
            answers.push(of_store(control).boxed());
        }
        let (mut voters, mut furthest, mut objection) = (BTreeSet::new(), Self::default(), Objection::Silent);
        while voters.len() <= coordinators.len() / 2 {
            match answers.next().await.ok_or_else(|| objection.clone())? {
                Ok((voter, Self { updates, control })) => {
                    voters.insert(voter);
                    furthest = Self { updates: furthest.updates.max(updates), control: furthest.control.max(control) };
                }
                Err(own) => objection = objection.max(own),
            }
        }
        Ok(furthest)
    }
}

async fn of_coordinator(control: &Control, to: &Address, motion: Motion) -> Result<(Voter, WitnessedEnds), Objection> {
    let vote = ask(control.host(), to, &to_coordinator::Attest { motion }, CALL_LIMIT).await;
    let vote = vote.unwrap_or(Err(Objection::Silent))?;
    Ok((Voter::Coordinator(vote.witness), WitnessedEnds { updates: vote.last_updates, control: vote.control_end }))
}

/// A store without this cluster's anchors may be a share that is not mounted, and so says nothing.
async fn of_store(control: &Control) -> Result<(Voter, WitnessedEnds), Objection> {
    let host = control.host();
    host.runtime.sleep(STORE_DELAY).await;
    let listing = host.runtime.within(CALL_LIMIT, Anchors::list(&*host.store)).await;
    let mut stored = listing.and_then(Result::ok).unwrap_or_default();
    control.read(|state| stored.retain(|anchors| anchors.binds(state)));
    let updates = stored.iter().map(|it| it.ranges.updates).max().ok_or(Objection::Silent)?;
    let control = stored.iter().map(|it| it.ranges.control.until).max().unwrap_or(0);
    Ok((Voter::Store, WitnessedEnds { updates, control }))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use async_trait::async_trait;
    use bytes::Bytes;
    use tidewater_host::{MemoryCluster, Service};
    use tidewater_protocol::anchor::Vote;
    use tidewater_protocol::messages::ToCoordinator;
    use tidewater_protocol::rpc::serve;
    use tidewater_protocol::site::Site;

    use super::*;

    /// A witness with this id, which has read the update log this far.
    struct Reader(u64, Position);

    #[async_trait]
    impl Service for Reader {
        fn receive(&self, _message: Bytes) {}

        async fn answer(&self, request: Bytes) -> Bytes {
            let vote = Vote { witness: self.0, last_updates: LogRange::empty(self.1), ..Vote::default() };
            serve(request, async |request| match request {
                ToCoordinator::Attest { reply, .. } => reply.with(Ok(vote)),
                _ => std::future::pending().await,
            })
            .await
        }
    }

    fn end(listed: usize, answering: &[(u64, Position)], stored: Option<Position>) -> Option<Position> {
        let cluster = MemoryCluster::default();
        let addresses = Vec::from_iter((0..listed).map(|number| format!("coordinator-{number}")));
        for (address, &(id, end)) in addresses.iter().zip(answering) {
            cluster.serve(address.as_str().into(), Arc::new(Reader(id, end)));
        }
        cluster.block_on(async {
            let control = Control::connect(&cluster.host()).await.unwrap();
            crate::site::impose(&Site { coordinators: addresses, store: String::new() }, &control).await.unwrap();
            if let Some(updates) = stored.map(LogRange::empty) {
                let anchors = Anchors { ranges: PerLog { updates, ..PerLog::default() }, ..Anchors::default() };
                control.host().store.put(&anchors.key(), Bytes::new()).await.unwrap();
            }
            WitnessedEnds::ask(&control, None).await.ok().map(|ends| ends.updates.until)
        })
    }

    #[test]
    fn the_end_is_the_furthest_among_witnesses_of_whom_one_was_in_every_majority() {
        assert_eq!(end(1, &[(1, 5)], None), Some(5));
        assert_eq!(end(2, &[(1, 5), (2, 9)], None), Some(9));
        assert_eq!(end(2, &[(1, 5)], Some(9)), Some(9));
        assert_eq!(end(3, &[(1, 9), (2, 5)], None), Some(9));
        assert_eq!(end(4, &[(1, 9), (2, 5)], Some(7)), Some(9));
        assert_eq!(end(2, &[(1, 5)], None), None, "the other and the store may have anchored more");
        assert_eq!(end(2, &[], Some(9)), None);
        assert_eq!(end(3, &[(1, 5)], Some(5)), None, "the store has no vote among three");
        assert_eq!(end(3, &[(1, 5), (1, 5)], None), None, "one coordinator is listed twice");
    }
}
