//! The seats' disks fill, on real file systems.

mod nodes;
mod rebuilds;

use tidewater_harness::{Cluster, wait_for};

use crate::BINARY;
use crate::fixture::{agent, get};
use crate::full_disks::SmallDisk;
use crate::site::in_namespaces;

/// Fills a disk but for its margin of 25 MiB, and so many more.
fn leave_above_margin(disk: &SmallDisk, mebibytes: u64) {
    disk.leave((25 + mebibytes) << 20);
}

#[test]
fn writes_that_a_full_store_has_stopped_resume_once_it_has_room() {
    in_namespaces(|| {
        let options = ["--workers=1", "--checkpoint-interval=100ms"];
        let mut cluster = Cluster::start(BINARY, &options);
        let coordinators = cluster.coordinators();
        cluster.supervisor().stop();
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
        await_answer("no room for more of the log");
        let tells = |status: &String| status.contains("takes no writes") && status.contains("its disk is nearly full");
        wait_for("the status to tell", || Some(get(&format!("{url}/v1/status")).ok()?.to_string()).filter(tells));
        store.free();
        await_answer("\"position\"");
    });
}
