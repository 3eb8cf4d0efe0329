//! A feed's searches of the homes' histories. One that takes many requests keeps its progress between them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_host::Host;
use tidewater_model::Superstep;
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::results::{CROSSINGS_MAX, CrossingSearch, Crossings, Proof, Trigger};
use tidewater_protocol::rpc::ask;

use crate::limits::subscribe::SEARCH_LIMIT;
use crate::read::{ReadError, ReplicaView};

#[derive(Default)]
pub(super) struct Searches {
    /// By replica.
    unfinished: Mutex<BTreeMap<usize, Unfinished>>,
    spent: Mutex<Duration>,
}

struct Unfinished {
    proof: Proof,
    after: Superstep,
    homes: Vec<CrossingSearch>,
}

impl Searches {
    /// Asks each home that has not finished once more. It is [`ReadError::NotYet`] if any needs further requests.
    pub(super) async fn advance(
        &self,
        host: &Host,
        replica: &ReplicaView,
        trigger: Trigger,
        after: Superstep,
    ) -> Result<Crossings, ReadError> {
        let (epoch, proof) = (&replica.layout().epoch, replica.proof());
        let earlier = self.unfinished.lock().remove(&replica.number());
        let earlier = earlier.filter(|it| it.after == after && it.proof.has_layout_of(proof));
        let mut earlier = earlier.map(|it| it.homes).unwrap_or_default().into_iter();
        let asking = Vec::from_iter(epoch.ranks().map(|rank| {
            let (earlier, trigger) = (earlier.next(), trigger.clone());
            async move {
                let (after, searched) = match earlier.as_ref().map(CrossingSearch::rest) {
                    None => (after, None),
                    Some(Some((after, searched))) => (after, Some(searched)),
                    Some(None) => return Some((earlier?, Duration::ZERO)),
                };
                let request = to_worker::Crossings { proof, trigger, after, searched };
                let (search, spent) = ask(host, &epoch.member(rank).address, &request, SEARCH_LIMIT).await??;
                let Some(mut whole) = earlier else { return Some((search, spent)) };
                whole.extend(search);
                if whole.found.crossings.len() * epoch.members.len() > CROSSINGS_MAX {
                    whole = Crossings::gap(whole.found.through).into();
                }
                Some((whole, spent))
            }
        }));
        let answers = join_all(asking).await;
        *self.spent.lock() +=
            answers.iter().flatten().map(|&(_, spent)| spent.min(SEARCH_LIMIT)).max().unwrap_or_default();
        let homes: Option<Vec<_>> = answers.into_iter().map(|answer| Some(answer?.0)).collect();
        let homes = homes.ok_or(ReadError::Unavailable)?;
        if homes.iter().any(|home| home.stopped_at.is_some()) {
            self.unfinished.lock().insert(replica.number(), Unfinished { proof, after, homes });
            return Err(ReadError::NotYet);
        }
        Crossings::merge(homes.into_iter().map(|home| home.found).collect()).ok_or(ReadError::Unavailable)
    }

    /// How many crossings the unfinished searches have found, if there are any such.
    pub(super) fn crossings_held(&self) -> Option<usize> {
        self.unfinished
            .lock()
            .values()
            .flat_map(|it| &it.homes)
            .map(|home| home.found.crossings.len())
            .reduce(usize::saturating_add)
    }

    pub(super) fn forget(&self) {
        self.unfinished.lock().clear();
    }

    pub(super) fn take_spent(&self) -> Duration {
        std::mem::take(&mut self.spent.lock())
    }
}
