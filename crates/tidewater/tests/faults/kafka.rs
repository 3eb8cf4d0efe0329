//! Kafka's nodes fail. Clients cannot tell which broker leads, so each has its turn.

use tidewater_harness::{Node, wait_for};

use crate::fixture::{Fixture, WINDOW};
use crate::site::copy_folder;

#[test]
fn each_broker_and_controller_freezes_and_dies() {
    let fixture = Fixture::start(&["--workers=3", WINDOW]);
    for name in [fixture.named("broker"), fixture.named("controller")].concat() {
        let node = fixture.node(&name);
        node.freeze();
        fixture.carry_on(&format!("freezing {name}"));
        node.thaw();
        fixture.carry_on(&format!("thawing {name}"));
    }
    for name in [fixture.named("broker"), fixture.named("controller")].concat() {
        fixture.end(&name, Node::kill);
        fixture.carry_on(&format!("killing {name}"));
    }
    fixture.assert_promises_held();
}

#[test]
fn brokers_and_a_controller_come_back_with_empty_or_old_disks() {
    let mut fixture = Fixture::start(&["--workers=3"]);
    let (brokers, old_disk) = (fixture.named("broker"), tempfile::tempdir().unwrap());
    let restored = fixture.node(&brokers[0]);
    restored.freeze();
    copy_folder(&restored.dir, old_disk.path());
    restored.thaw();

    fixture.node(&fixture.workers()[0]).kill();
    fixture.node(&brokers[1]).wipe();
    fixture.carry_on("wiping a broker and killing the leader");
    fixture.node(&fixture.named("controller")[0]).wipe();
    fixture.carry_on("wiping a controller");
    fixture.endure(1500);

    restored.freeze();
    copy_folder(old_disk.path(), &restored.dir);
    restored.kill_with_corrupt_disk();
    fixture.carry_on("restoring a broker");
    fixture.endure(1500);

    let lost = fixture.node(&brokers[2]);
    lost.freeze();
    wait_for("a disk to be wiped", || std::fs::remove_dir_all(&lost.dir).ok());
    fixture.crash(&["--workers=3"]);
    fixture.carry_on("a crash of everything that took a broker's disk");
    fixture.assert_promises_held();
}
