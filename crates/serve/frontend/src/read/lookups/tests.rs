use std::sync::OnceLock;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tidewater_host::{MemoryCluster, Service};
use tidewater_protocol::messages::ToWorker;
use tidewater_protocol::results::Stamp;
use tidewater_protocol::rpc::serve;

use super::*;

/// A worker that has the even vertices, in every superstep of term 0.
#[derive(Default)]
struct Worker {
    is_frozen: bool,
    /// How long each answer takes, by this clock.
    delay: OnceLock<(Host, Duration)>,
    calls: Mutex<usize>,
}

#[async_trait]
impl Service for Worker {
    fn receive(&self, _message: Bytes) {}

    async fn answer(&self, request: Bytes) -> Bytes {
        *self.calls.lock() += 1;
        if let Some((host, delay)) = self.delay.get() {
            host.runtime.sleep(*delay).await;
        }
        let find = |id: VertexId| id.is_multiple_of(2).then_some(VertexResult { id, owner: 0, rows: Vec::new() });
        serve(request, async |request| match request {
            ToWorker::Vertices { proof, ids, reply } if !self.is_frozen => {
                let stamp = Stamp { superstep: proof.superstep, ..Stamp::default() };
                reply.with((proof.term == 0).then(|| (stamp, ids.into_iter().map(find).collect())))
            }
            _ => std::future::pending().await,
        })
        .await
    }
}

fn start(workers: &[Arc<Worker>]) -> (MemoryCluster, Epoch) {
    let cluster = MemoryCluster::default();
    let mut epoch = Epoch::on_machines(0..workers.len());
    for (member, worker) in epoch.members.iter_mut().zip(workers) {
        member.address = member.machine.as_str().into();
        cluster.serve(member.address.clone(), worker.clone());
    }
    (cluster, epoch)
}

#[test]
fn reads_of_one_layout_share_a_call_and_each_gets_its_own_vertex_from_a_recent_enough_superstep() {
    let workers = [Arc::default()];
    let (cluster, epoch) = start(&workers);
    let lookups = Lookups::new(&cluster.host());
    let proof_for = |id: VertexId| Proof { epoch: 1, term: u64::from(id == 50), superstep: id % 7 };
    let answers = cluster.block_on(join_all((0..100).map(|id| lookups.find(&epoch, proof_for(id), id, None))));
    for (answer, id) in answers.into_iter().zip(0_u64..) {
        let found = answer.map(|(stamp, result)| (stamp.superstep, result.map(|result| result.id)));
        assert_eq!(found, (id != 50).then_some((6, id.is_multiple_of(2).then_some(id))));
    }
    assert_eq!(*workers[0].calls.lock(), 2);
}

#[test]
fn only_the_first_read_waits_for_a_frozen_home() {
    let (cluster, epoch) = start(&[Arc::new(Worker { is_frozen: true, ..Worker::default() }), Arc::default()]);
    let host = cluster.host();
    let lookups = Lookups::new(&host);
    let began = host.runtime.now();
    for id in 0..100 {
        assert!(cluster.block_on(lookups.find(&epoch, Proof::new(&epoch, 1), id, None)).is_some());
    }
    assert_eq!(host.runtime.now() - began, HEDGE_DELAY);
    cluster.block_on(host.runtime.sleep(2 * READ_LIMIT));
    assert!(lookups.0.queues.lock().is_empty());
}

#[test]
fn a_late_home_is_asked_again_only_for_another_layout() {
    for (term, calls) in [(0, 1), (1, 2)] {
        let workers = [Arc::new(Worker { is_frozen: true, ..Worker::default() })];
        let (cluster, epoch) = start(&workers);
        let lookups = Lookups::new(&cluster.host());
        let proof = Proof::new(&epoch, 1);
        let late = cluster.block_on(lookups.find_at_home(&epoch, proof, 2)).err();
        assert!(late.is_some());
        assert!(cluster.block_on(lookups.find(&epoch, Proof { term, superstep: 2, ..proof }, 2, late)).is_none());
        assert_eq!(*workers[0].calls.lock(), calls);
    }
}

#[test]
fn homes_that_are_all_far_away_are_soon_asked_only_once() {
    let workers: [Arc<Worker>; 2] = Default::default();
    let (cluster, epoch) = start(&workers);
    workers.iter().for_each(|worker| _ = worker.delay.set((cluster.host(), 3 * HEDGE_DELAY)));
    let lookups = Lookups::new(&cluster.host());
    for id in 0..100 {
        assert!(cluster.block_on(lookups.find(&epoch, Proof::new(&epoch, 1), id, None)).is_some());
    }
    assert!(workers.iter().map(|worker| *worker.calls.lock()).sum::<usize>() < 110);
}
