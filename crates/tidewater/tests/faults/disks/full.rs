//! A disk that is only full keeps its data, and its node comes back once there is room.

use std::fs;

use tidewater_harness::wait_for;

use super::machines::{BROKERS, CONTROLLERS, Machines};
use super::traffic::Traffic;
use crate::full_disks::SmallDisk;
use crate::site::in_namespaces;

const VICTIMS: [u16; 2] = [BROKERS[3], CONTROLLERS[2]];

#[test]
fn a_broker_and_a_controller_outlast_their_full_disks() {
    in_namespaces(|| {
        let mut kafka = Machines::found(|folder| {
            for disk in VICTIMS.map(|machine| folder.join(machine.to_string())) {
                fs::create_dir(&disk).unwrap();
                SmallDisk::under(&disk);
            }
            // A controller meets the end of its disk only once its log needs another page.
            vec!["metadata.max.idle.interval.ms=150".into()]
        });
        let mut traffic = Traffic::start(&kafka.url("tidewater"));
        traffic.flows("at first");
        kafka.await_whole();

        let disks = VICTIMS.map(|machine| SmallDisk(kafka.disk(machine)));
        disks.iter().for_each(SmallDisk::fill);
        // So many failures on a disk that has room are taken for damage.
        VICTIMS.into_iter().for_each(|machine| kafka.await_words(machine, "Kafka ended", 3));
        disks.iter().for_each(SmallDisk::free);
        kafka.await_whole();
        wait_for("the controller to start again", || {
            kafka.output(VICTIMS[1]).rsplit_once("Kafka ended")?.1.contains("is starting on").then_some(())
        });

        // This broker can be dropped only with the vote of the controller that was full.
        kafka.kill(&[CONTROLLERS[0], BROKERS[0]]);
        kafka.await_in_sync(VICTIMS[0], 3);
        traffic.flows("on the disks that were full");
        assert!(disks.iter().all(|disk| !disk.0.join("damaged").exists()), "sound data was set aside");
        traffic.assert_nothing_lost();
    });
}
