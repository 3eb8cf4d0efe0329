//! Disks fill up: the workers', the store's, and a broker's.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use tidewater_audit::Plan;
use tidewater_harness::Node;

use crate::site::{copy_folder, in_namespaces, shell};
use crate::trial::{ALWAYS_CHECKPOINTING, Trial, WINDOW, on_kafka};

const OPTIONS: [&str; 3] = ["--workers=3", WINDOW, ALWAYS_CHECKPOINTING];

#[test]
fn workers_the_store_and_a_broker_run_out_of_disk() {
    in_namespaces(|| {
        let mut disks = Vec::new();
        let trial = Trial::start_with(&OPTIONS, |cluster| {
            let mut nodes = cluster.nodes();
            nodes.retain(|node| ["worker", "broker"].contains(&&*node.role));
            cluster.supervisor().stop();
            disks.extend(nodes.into_iter().map(|node| (node.role, SmallDisk::under(&node.dir))));
            disks.push(("store".into(), SmallDisk::under(&cluster.dir().join("data/store"))));
            cluster.resume(&on_kafka(&OPTIONS));
            Plan::new(cluster.gateways())
        });
        trial.carry_on("the start");
        let of = |wanted: &'static str| disks.iter().filter(move |(role, _)| role == wanted).map(|(_, disk)| disk);

        for role in ["worker", "store"] {
            of(role).for_each(SmallDisk::fill);
            trial.endure(200);
            trial.carry_on(&format!("filling every {role} disk"));
            trial.end(&trial.workers()[0], Node::kill);
            trial.carry_on("killing the lead as well");
        }
        of("worker").chain(of("store")).for_each(SmallDisk::free);
        trial.end(&trial.workers()[0], Node::kill);
        trial.carry_on("freeing them");

        // One of any two brokers has a replica of the updates.
        for broker in of("broker").take(2) {
            broker.fill();
            trial.endure(400);
            trial.carry_on("filling a broker's disk");
            broker.free();
        }
        trial.acquit();
    });
}

/// A folder that has been moved, with its content, onto a small file system in memory.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn under(folder: &Path) -> Self {
        let aside = tempfile::tempdir().unwrap();
        copy_folder(folder, aside.path());
        shell(&format!("mount -t tmpfs -o size=200m tmpfs '{}'", folder.display()));
        copy_folder(aside.path(), folder);
        Self(folder.into())
    }

    fn fill(&self) {
        let mut ballast = File::create(self.0.join("ballast")).unwrap();
        while ballast.write_all(&[1; 1 << 16]).is_ok() {}
    }

    fn free(&self) {
        fs::remove_file(self.0.join("ballast")).unwrap();
    }
}
