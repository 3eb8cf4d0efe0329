//! Milestones that workers keep on their disks in the store's place, while that is out.
//!
//! A gateway entrusts them with its last write, and a leader with the superstep that it is about to complete. Workers
//! tell the coordinators of these as they do of their own, so logs that have lost them are refused in the same way.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, ready};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use itertools::Itertools;
use tidewater_host::Host;

use crate::calls::ask;
use crate::protocol::to_worker;
use crate::watched::Watched;
use crate::{Member, Milestone};

/// Within the folder of a worker's own milestones, so that one listing finds both.
const FOLDER: &str = "milestones/entrusted";
/// An empty object that a worker's disk should have from its start. A disk that is wholly full may take no new object,
/// but lets one be renamed. Writes depend on that if the store is on the same disk.
pub const SPARE_NOTE: &str = "milestones/entrusted/spare";
/// The longest that workers are waited for at a time.
const LIMIT: Duration = Duration::from_secs(1);
/// The wait for a second copy, which outlasts the loss of any one. It is short, so that a frozen replica stays hidden.
const SECOND_COPY_LIMIT: Duration = Duration::from_millis(250);

/// Returns once the milestone is on two machines, or on two disks if there is only one machine, or else on all that
/// take it in time, since a worker that is away must stop nothing. Returns whether any has.
pub(crate) async fn entrust(host: &Host, workers: &[Member], milestone: Milestone) -> bool {
    let is_one_machine = workers.iter().map(|worker| &worker.machine).all_equal();
    let asking = workers.iter().map(|worker| async move {
        // A gateway that its cluster has left behind must not get another run of the worker left out.
        let request = to_worker::Keep { incarnation: worker.incarnation, milestone };
        let is_kept = ask(host, &worker.address, &request, LIMIT).await == Some(true);
        is_kept.then_some(if is_one_machine { &worker.name } else { &worker.machine })
    });
    await_copies(host, FuturesUnordered::from_iter(asking).filter_map(ready)).await
}

/// Waits for two keepers that differ, and returns whether there was one.
async fn await_copies<T: PartialEq>(host: &Host, mut keepers: impl Stream<Item = T> + Unpin) -> bool {
    let Some(first) = keepers.next().await else { return false };
    let second = async { while keepers.next().await.is_some_and(|keeper| keeper == first) {} };
    host.runtime.within(SECOND_COPY_LIMIT, second).await;
    true
}

/// What one worker has been entrusted with. Neither kind implies the other.
#[derive(Default)]
pub(crate) struct Entrusted {
    write: Newest,
    superstep: Newest,
}

impl Entrusted {
    /// Takes its own from among the names of the objects on the disk.
    pub(crate) fn recall(&self, keys: &[String]) {
        let names = keys.iter().filter_map(|key| key.strip_prefix(FOLDER)?.strip_prefix('/'));
        for milestone in names.filter_map(Milestone::from_name) {
            self.like(milestone).0.with(|known| known.on_disk.push(milestone));
        }
    }

    pub(crate) fn remembered(&self) -> impl Iterator<Item = Milestone> {
        [&self.write, &self.superstep].into_iter().flat_map(|newest| newest.0.with(|known| known.on_disk.clone()))
    }

    /// Returns whether the disk has taken this milestone, or a later one, in time.
    pub(crate) async fn keep(&self, host: &Host, milestone: Milestone) -> bool {
        host.runtime.within(LIMIT, self.like(milestone).keep(milestone)).await == Some(true)
    }

    pub(crate) async fn keep_saving(&self, host: &Host) -> Infallible {
        join(self.write.keep_saving(host, Some(SPARE_NOTE)), self.superstep.keep_saving(host, None)).await.0
    }

    fn like(&self, milestone: Milestone) -> &Newest {
        if milestone.acknowledged > 0 { &self.write } else { &self.superstep }
    }
}

/// The newest milestone of one kind.
#[derive(Default)]
struct Newest(Watched<Known>);

#[derive(Default)]
struct Known {
    /// Until the disk has taken or refused it.
    wanted: Option<Milestone>,
    on_disk: Vec<Milestone>,
}

impl Newest {
    async fn keep(&self, milestone: Milestone) -> bool {
        let covers = |other: &Milestone| {
            other.cluster == milestone.cluster
                && (other.acknowledged, other.superstep) >= (milestone.acknowledged, milestone.superstep)
        };
        self.0.update(|known| {
            if !known.wanted.iter().chain(&known.on_disk).any(covers) {
                known.wanted = Some(milestone);
            }
        });
        let outcome = |known: &mut Known| match known.on_disk.iter().any(covers) {
            true => Some(true),
            false => known.wanted.is_none().then_some(false),
        };
        self.0.until(outcome).await
    }

    async fn keep_saving(&self, host: &Host, spare: Option<&str>) -> Infallible {
        let key = |milestone: Milestone| format!("{FOLDER}/{}", milestone.name());
        loop {
            let newest = self.0.until(|known| known.wanted).await;
            // What stops every node at once is likely to be a power cut.
            let mut is_saved = host.cache.put_synced(&key(newest), Bytes::new()).await.is_ok();
            let older = self.0.with(|known| known.on_disk.first().copied());
            for needless in older.map(key).as_deref().into_iter().chain(spare) {
                is_saved = is_saved || host.cache.rename_synced(needless, &key(newest)).await.is_ok();
            }
            let replaced = self.0.update(|known| {
                known.wanted.take_if(|wanted| *wanted == newest);
                if is_saved { std::mem::replace(&mut known.on_disk, vec![newest]) } else { Vec::new() }
            });
            for older in replaced.into_iter().filter(|older| *older != newest) {
                drop(host.cache.delete(&key(older)).await);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use async_trait::async_trait;
    use tidewater_host::{MemoryCluster, Store, StoreError};

    use super::*;
    use crate::tasks::race;
    use crate::{Epoch, Landmark};

    /// A disk that takes no new object.
    struct Full(Arc<dyn Store>);

    #[async_trait]
    impl Store for Full {
        async fn put(&self, _key: &str, _object: Bytes) -> Result<(), StoreError> {
            Err(StoreError::Unavailable("it is full".into()))
        }

        async fn rename_synced(&self, from: &str, to: &str) -> Result<(), StoreError> {
            self.0.rename_synced(from, to).await
        }

        async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
            self.0.get(key).await
        }

        async fn contains(&self, key: &str) -> Result<bool, StoreError> {
            self.0.contains(key).await
        }

        async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
            self.0.list(folder).await
        }

        async fn delete(&self, key: &str) -> Result<(), StoreError> {
            self.0.delete(key).await
        }
    }

    #[test]
    fn a_disk_that_takes_no_new_object_still_notes_one_write_after_another() {
        let (cluster, epoch) = (MemoryCluster::default(), Epoch::on_machines(["m"]));
        let write = |position| Milestone::of_write(&epoch, Landmark::new(position, b"write"));
        let (disk, before, after) = (cluster.host().cache, Entrusted::default(), Entrusted::default());
        let host = Host { cache: Arc::new(Full(Arc::clone(&disk))), ..cluster.host() };
        let keeping = async {
            assert!(!before.keep(&host, write(1)).await);
            disk.put(SPARE_NOTE, Bytes::new()).await.unwrap();
            assert!(!before.keep(&host, Milestone::new(&epoch, 1)).await);
            assert!(before.keep(&host, write(2)).await && before.keep(&host, write(3)).await);
        };
        cluster.block_on(race(keeping, async { match before.keep_saving(&host).await {} }));
        after.recall(&cluster.block_on(disk.list("milestones")).unwrap());
        assert_eq!(Vec::from_iter(after.remembered()), [write(3)]);
    }

    #[test]
    fn a_second_keeper_is_waited_for_but_not_a_frozen_one() {
        let cluster = MemoryCluster::default();
        let host = &cluster.host();
        let wait = |answers: &[(char, u64)]| {
            let answering = answers.iter().map(|&(keeper, milliseconds)| async move {
                host.runtime.sleep(Duration::from_millis(milliseconds)).await;
                keeper
            });
            let began = host.runtime.now();
            let is_kept = cluster.block_on(await_copies(host, FuturesUnordered::from_iter(answering)));
            is_kept.then(|| (host.runtime.now() - began).as_millis())
        };
        assert_eq!(wait(&[('a', 10), ('a', 20), ('b', 200), ('c', 220)]), Some(200));
        assert_eq!(wait(&[('a', 10), ('b', 1_000)]), Some(260));
        assert_eq!(wait(&[('a', 900)]), Some(900));
        assert_eq!(wait(&[]), None);
    }

    #[test]
    fn the_disk_has_the_last_write_and_the_last_superstep_in_whatever_order_they_came() {
        let (cluster, epoch) = (MemoryCluster::default(), Epoch::on_machines(["m"]));
        let write = |position| Milestone::of_write(&epoch, Landmark::new(position, b"write"));
        let superstep = |number| Milestone::new(&epoch, number);
        let (host, before, after) = (cluster.host(), Entrusted::default(), Entrusted::default());
        let keeping = async {
            for milestone in [write(5), superstep(3), write(7), superstep(4), write(6), superstep(2)] {
                assert!(before.keep(&host, milestone).await);
            }
        };
        cluster.block_on(race(keeping, async { match before.keep_saving(&host).await {} }));
        after.recall(&cluster.block_on(host.cache.list("milestones")).unwrap());
        assert_eq!(Vec::from_iter(after.remembered()), [write(7), superstep(4)]);
    }
}
