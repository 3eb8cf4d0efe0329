//! A whole cluster on one thread, for examples and unit tests.

use std::time::Duration;

use futures::FutureExt;
use tidewater_compute::Catalog;
use tidewater_coordinator::{Coordinator, CoordinatorConfig};
use tidewater_host::MemoryCluster;
use tidewater_programs::Cdlp;
use tidewater_protocol::epoch::Member;
use tidewater_protocol::settings::Settings;
use tidewater_worker::{Worker, WorkerConfig};

/// Starts a coordinator and so many workers, which find communities. They run during [`MemoryCluster::block_on`].
pub fn example_cluster(workers: usize) -> MemoryCluster {
    let cluster = MemoryCluster::default();
    let config = CoordinatorConfig {
        zone: None,
        address: "coordinator".into(),
        machine: "coordinator".into(),
        expected_workers: workers,
        replicas: 1,
        repairs: true,
        is_trim_after_given: false,
        failure_timeout: Duration::from_secs(2),
        settings: Settings { programs: vec!["cdlp".into()], ..Settings::default() },
        programs_as_written: String::new(),
        seed: 0,
    };
    let (runtime, coordinator) = (cluster.host().runtime, Coordinator::new(cluster.host(), config));
    cluster.serve("coordinator".into(), coordinator.service());
    runtime.spawn(coordinator.run().map(drop).boxed());
    for name in (0..workers).map(|rank| format!("worker-{rank}")) {
        let config = WorkerConfig {
            build: 0,
            member: Member {
                name: name.clone(),
                machine: name.clone(),
                address: (&*name).into(),
                incarnation: 0,
                zone: None,
            },
            coordinators: vec!["coordinator".into()],
            is_spare: false,
            replica: 0,
            memory_limit: None,
            catalog: Catalog::default().with("cdlp", |_| Ok(Cdlp { rounds: 3 })),
            policy: None,
        };
        let worker = Worker::new(cluster.host(), config);
        cluster.serve(name.into(), worker.service());
        runtime.spawn(worker.run().map(drop).boxed());
    }
    cluster
}
