//! Kafka's nodes fail. Clients cannot tell which broker leads, so each has its turn.

use tidewater_harness::Node;

use crate::site::{copy_folder, hold_still};
use crate::trial::{Trial, WINDOW};

#[test]
fn each_broker_and_controller_freezes_and_dies() {
    let trial = Trial::start(&["--workers=3", WINDOW]);
    for name in [trial.named("broker"), trial.named("controller")].concat() {
        let node = trial.node(&name);
        node.freeze();
        trial.carry_on(&format!("freezing {name}"));
        node.thaw();
        trial.carry_on(&format!("thawing {name}"));
    }
    for name in [trial.named("broker"), trial.named("controller")].concat() {
        trial.end(&name, Node::kill);
        trial.carry_on(&format!("killing {name}"));
    }
    trial.acquit();
}

#[test]
fn brokers_and_a_controller_come_back_with_empty_or_old_disks() {
    let mut trial = Trial::start(&["--workers=3"]);
    let (brokers, old_disk) = (trial.named("broker"), tempfile::tempdir().unwrap());
    let restored = trial.node(&brokers[0]);
    hold_still(&restored);
    copy_folder(&restored.dir, old_disk.path());
    restored.thaw();

    trial.node(&trial.workers()[0]).kill();
    trial.node(&brokers[1]).wipe();
    trial.carry_on("wiping a broker and killing the leader");
    trial.node(&trial.named("controller")[0]).wipe();
    trial.carry_on("wiping a controller");
    trial.endure(1500);

    hold_still(&restored);
    copy_folder(old_disk.path(), &restored.dir);
    restored.kill();
    trial.carry_on("restoring a broker");
    trial.endure(1500);

    let lost = trial.node(&brokers[2]);
    hold_still(&lost);
    std::fs::remove_dir_all(&lost.dir).unwrap();
    trial.crash(&["--workers=3"]);
    trial.carry_on("a crash of everything that took a broker's disk");
    trial.acquit();
}
