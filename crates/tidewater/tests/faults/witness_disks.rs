//! The witnesses' disks fill, on real file systems.

mod nodes;
mod rebuilds;

use bytes::Bytes;
use tidewater_harness::{Cluster, wait_for};
use tidewater_host::{Anchor, LogName, PerLog, Room, WitnessDisk, WitnessedRecord};
use tidewater_storage::FolderWitnessDisk;
use tokio::runtime::Runtime;

use crate::BINARY;
use crate::fixture::{agent, get};
use crate::full_disks::SmallDisk;
use crate::site::in_namespaces;

/// Fills a disk but for its margin of 40 MiB, and so many more.
fn leave_above_margin(disk: &SmallDisk, mebibytes: u64) {
    disk.leave((40 + mebibytes) << 20);
}

#[test]
fn writes_that_a_full_store_has_stopped_resume_once_it_has_room() {
    in_namespaces(|| {
        let options = ["--workers=1", "--checkpoint-interval=100ms"];
        let mut cluster = Cluster::start(BINARY, &options);
        let coordinators = cluster.coordinators();
        cluster.supervisor().stop();
        // The first segment was begun on the large disk, and can be freed only once it has its 32 MiB.
        coordinators
            .iter()
            .for_each(|node| leave_above_margin(&SmallDisk::under(&cluster.dir().join("data").join(&node.name)), 60));
        let store = SmallDisk::under(&cluster.dir().join("data/store"));
        cluster.resume(&options);
        let url = &cluster.gateways()[0];
        let rows = (0..10_000_u64)
            .map(|seq| format!("a,{seq},expire,{},{},,\n", u64::MAX / (seq + 2), u64::MAX / 3 + seq + 1));
        let body = format!("source,seq,op,src,dst,weight,time\n{}", String::from_iter(rows));
        let await_answer = |words: &str| {
            wait_for(words, || {
                let mut answer = agent().post(format!("{url}/v1/updates")).content_type("text/csv").send(&body).ok()?;
                answer.body_mut().read_to_string().ok().filter(|text| text.contains(words))
            })
        };

        store.fill();
        await_answer("too few coordinators have room");
        let health = || Some(get(&format!("{url}/v1/status")).ok()?["health"].to_string());
        wait_for("the status to tell", || health().filter(|health| health.contains("writes wait for a checkpoint")));
        store.free();
        await_answer("\"position\"");
    });
}

#[test]
fn control_records_among_kept_updates_do_not_use_up_the_margin() {
    in_namespaces(|| {
        let (folder, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        leave_above_margin(&SmallDisk::under(folder.path()), 0);
        let open = || FolderWitnessDisk::open(folder.path(), runtime.handle()).unwrap().unwrap();
        let record = |position, bytes| WitnessedRecord {
            anchor: Anchor { position, checksum: 0 },
            payload: vec![7; bytes].into(),
        };
        runtime.block_on(async {
            let disk = open();
            for position in 1..=100 {
                let batch = PerLog { updates: vec![record(position, 30)], control: vec![record(position, 1 << 20)] };
                disk.append(batch, Bytes::new()).await.unwrap();
                assert_eq!(disk.room(), Room::Margin);
                disk.keep_only(PerLog { updates: vec![0..=u64::MAX], control: vec![position..=u64::MAX] })
                    .await
                    .unwrap();
            }
            drop(disk);
            let disk = open();
            for position in 1..=100 {
                assert_eq!(disk.read_after(LogName::Updates, position - 1).await.unwrap()[0], record(position, 30));
            }
        });
    });
}
