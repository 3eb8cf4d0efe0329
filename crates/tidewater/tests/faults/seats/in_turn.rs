//! Each of five coordinators has its turn to fail, whatever it leads.

use tidewater_harness::{Node, wait_for};

use crate::fixture::{Fixture, WINDOW};
use crate::site::copy_folder;

#[test]
fn each_coordinator_freezes_and_dies() {
    let fixture = Fixture::start(&["--workers=3", WINDOW]);
    for name in fixture.named("coordinator") {
        let node = fixture.node(&name);
        node.freeze();
        fixture.carry_on(&format!("freezing {name}"));
        node.thaw();
        fixture.carry_on(&format!("thawing {name}"));
    }
    for name in fixture.named("coordinator") {
        fixture.end(&name, Node::kill);
        fixture.carry_on(&format!("killing {name}"));
    }
    fixture.assert_promises_held();
}

#[test]
fn coordinators_come_back_with_empty_or_old_disks() {
    let mut fixture = Fixture::start(&["--workers=3"]);
    let (coordinators, old_disk) = (fixture.named("coordinator"), tempfile::tempdir().unwrap());
    let restored = fixture.node(&coordinators[0]);
    restored.freeze();
    copy_folder(&restored.dir, old_disk.path());
    restored.thaw();

    fixture.node(&fixture.workers()[0]).kill();
    fixture.node(&coordinators[1]).wipe();
    fixture.carry_on("wiping a coordinator and killing the leader");
    fixture.node(&coordinators[4]).wipe();
    fixture.carry_on("wiping another");
    fixture.endure(1500);

    restored.freeze();
    copy_folder(old_disk.path(), &restored.dir);
    restored.kill();
    fixture.carry_on("restoring a coordinator");
    fixture.endure(1500);

    let lost = fixture.node(&coordinators[2]);
    lost.freeze();
    wait_for("a disk to be wiped", || std::fs::remove_dir_all(&lost.dir).ok());
    fixture.crash(&["--workers=3"]);
    fixture.carry_on("a crash of everything that took a coordinator's disk");
    fixture.assert_promises_held();
}
