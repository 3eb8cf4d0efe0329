//! Under `tidewater kafka node`, each broker and each controller returns from a full stop with a bad disk.
//!
//! Each scene is the worst for it. The broker is the one that Kafka missed last, and so the one that Kafka would elect.
//! The controller shares a majority with one that was down, and the only one that has everything is the last to return.

mod fencing;
mod full;
mod late_orders;
mod machines;
mod traffic;

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use machines::{BROKERS, CONTROLLERS, FIFTH_BROKER, Machines};
use tidewater_harness::{PATIENCE, wait_for};
use traffic::Traffic;

use crate::site::copy_folder;

const UPDATES: &str = "data/tidewater-updates-0";
const METADATA: &str = "data/__cluster_metadata-0";

/// `harm` is given a node's disk, an older copy of it, and the folder of its most precious log.
fn each_in_turn(harm: impl Fn(&Path, &Path, &str)) -> (Machines, Traffic) {
    let mut kafka = Machines::found(|_| Vec::new());
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    for (round, broker) in BROKERS.into_iter().enumerate() {
        let [controller, laggard, sound] = [0, 1, 2].map(|step| CONTROLLERS[(round + step) % 3]);
        traffic.flows("with every node up");
        kafka.await_whole();
        kafka.kill(&[laggard]);
        let copies = [broker, controller].map(|id| (id, kafka.snapshot(id)));
        // These topics are news to the laggard and to the copy.
        let late = Traffic::start(&kafka.url(&format!("round-{round}"))).end();
        traffic.flows("after the copies");

        kafka.stop_all(broker);
        for ((id, copy), log) in copies.iter().zip([UPDATES, METADATA]) {
            harm(&kafka.disk(*id), copy.path(), log);
        }
        kafka.start(&[controller, laggard]);
        kafka.await_listening(&[controller, laggard]);
        kafka.start(&[sound]);
        kafka.start(&BROKERS);
        kafka.await_votes(&CONTROLLERS);
        traffic.flows(&format!("after harming broker {broker} and controller {controller}"));
        kafka.await_whole();
        traffic.assert_nothing_lost();
        late.assert_nothing_lost();
    }
    (kafka, traffic)
}

/// Flips a bit in the records of the batch that is in the middle of a log.
fn flip_bit(log: &Path) {
    let segment = log.join(format!("{:020}.log", 0));
    let (bytes, mut end) = (fs::read(&segment).unwrap(), 0);
    while end < bytes.len() / 2 {
        end += 12 + u32::from_be_bytes(bytes[end + 8..end + 12].try_into().unwrap()) as usize;
    }
    let file = fs::File::options().write(true).open(segment).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[bytes[end - 2] ^ 1], end as u64 - 2).unwrap();
}

#[test]
fn an_old_disk_erases_nothing() {
    let (mut kafka, mut traffic) = each_in_turn(|disk, copy, _| copy_folder(copy, disk));

    // However long the sound controller takes, the two that agree on an old story must not make a majority.
    let [old, laggard, sound] = CONTROLLERS;
    kafka.kill(&[laggard]);
    let copy = kafka.snapshot(old);
    let late = Traffic::start(&kafka.url("late")).end();
    kafka.stop_all(BROKERS[0]);
    copy_folder(copy.path(), &kafka.disk(old));
    kafka.start(&[old, laggard]);
    kafka.start(&BROKERS);
    // It says so every ten seconds, and two that lack nothing would go on after thirty.
    kafka.await_words(old, "a controller is absent", 4);
    kafka.start(&[sound]);
    kafka.await_votes(&CONTROLLERS);
    traffic.flows("once the sound controller has come");
    traffic.assert_nothing_lost();
    late.assert_nothing_lost();
}

/// Every start has `--new`, so these disks are formatted again under their old ids.
#[test]
fn an_empty_disk_erases_nothing() {
    let (mut kafka, traffic) = each_in_turn(|disk, _, _| fs::remove_dir_all(disk).unwrap());

    // With three disks lost, nothing can vouch for a broker that stopped first, until an operator does.
    let (written, [left, lost @ ..]) = (traffic.end(), BROKERS);
    kafka.await_whole();
    kafka.kill(&[left]);
    kafka.await_in_sync(lost[0], 3);
    kafka.stop_all(lost[0]);
    lost.iter().for_each(|&id| fs::remove_dir_all(kafka.disk(id)).unwrap());
    kafka.start(&CONTROLLERS);
    kafka.start(&BROKERS);
    kafka.await_votes(&CONTROLLERS);
    kafka.await_words(left, "4 of its brokers", 1);
    kafka.kill(&[left]);
    kafka.start_with(left, left, &["--lead-anyway"]);
    kafka.await_whole();
    written.assert_nothing_lost();
}

#[test]
fn a_damaged_disk_erases_nothing() {
    let (mut kafka, mut traffic) = each_in_turn(|disk, _, log| flip_bit(&disk.join(log)));

    // Kafka serves a bad record as it is, to every reader, for as long as this broker leads.
    flip_bit(&kafka.disk(kafka.leader()).join(UPDATES));
    traffic.assert_nothing_lost();
    kafka.await_whole();

    // With this file garbled, Kafka ends at every start.
    kafka.stop_all(BROKERS[0]);
    fs::write(kafka.disk(BROKERS[0]).join(UPDATES).join("leader-epoch-checkpoint"), "garbled").unwrap();
    kafka.start(&CONTROLLERS);
    kafka.start(&BROKERS);
    kafka.await_votes(&CONTROLLERS);
    traffic.flows("with a broker that cannot start");
    (1..=3).for_each(|times| kafka.await_words(BROKERS[0], "Kafka ended", times));
    kafka.await_whole();
    traffic.assert_nothing_lost();
}

#[test]
fn a_damaged_index_of_the_leader_hides_no_record() {
    let kafka = Machines::found(|_| Vec::new());
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    traffic.flows("at first");
    kafka.await_whole();
    let leader = kafka.leader();
    // The first entry now sends a reader of the first record to a later one.
    let index = fs::File::options().write(true).open(kafka.disk(leader).join(UPDATES).join(format!("{:020}.index", 0)));
    std::os::unix::fs::FileExt::write_all_at(&index.unwrap(), &[0; 4], 0).unwrap();
    traffic.assert_nothing_lost();
    kafka.await_words(leader, "is damaged", 1);
    kafka.await_words(leader, "is starting on", 2);
    kafka.await_whole();
    traffic.assert_nothing_lost();
}

#[test]
fn brokers_that_were_stopped_one_at_a_time_start_without_the_zone_of_the_last_two() {
    let mut kafka = Machines::found_in_zones();
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    traffic.flows("at first");
    let order = [BROKERS[0], BROKERS[1], FIFTH_BROKER, BROKERS[2], BROKERS[3]];
    for (stopped, broker) in order.into_iter().enumerate() {
        kafka.await_in_sync(BROKERS[3], order.len() - stopped);
        std::thread::sleep(std::time::Duration::from_secs(5));
        kafka.kill(&[broker]);
    }
    kafka.kill(&CONTROLLERS);
    kafka.start_in_zones(&CONTROLLERS[..2]);
    kafka.start_in_zones(&order[..3]);
    traffic.flows("without that zone");
    traffic.assert_nothing_lost();
}

/// Whether or not this broker is elected at once, it leads in the end.
#[test]
fn a_wrong_note_of_where_the_log_starts_erases_nothing() {
    let mut kafka = Machines::found(|_| Vec::new());
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    traffic.flows("at first");
    kafka.await_whole();
    kafka.stop_all(BROKERS[0]);

    let note = kafka.disk(BROKERS[0]).join("data/log-start-offset-checkpoint");
    fs::write(note, "0\n1\ntidewater-updates 0 9000000\n").unwrap();
    kafka.start(&CONTROLLERS);
    kafka.start(&BROKERS);
    kafka.await_votes(&CONTROLLERS);
    traffic.flows("after the full stop");
    kafka.await_whole();
    kafka.kill(&BROKERS[1..]);
    kafka.await_in_sync(BROKERS[0], 1);
    kafka.start(&BROKERS[1..]);
    kafka.await_whole();
    traffic.assert_nothing_lost();

    // Nor may a log start later because it has lost its oldest file. The others would trim theirs once it led.
    let log = kafka.disk(BROKERS[1]).join(UPDATES);
    kafka.kill(&[BROKERS[1]]);
    kafka.await_in_sync(BROKERS[0], 3);
    let first = lose_first_batch(&log);
    kafka.start(&[BROKERS[1]]);
    kafka.await_whole();
    assert!(fs::read(log.join(format!("{:020}.log", 0))).is_ok_and(|fetched| fetched.starts_with(&first)));

    lose_a_file_as_the_last_leader_starts(&mut kafka);
    kafka.await_whole();
    traffic.assert_nothing_lost();
}

/// The file goes after its keeper's last look, and every keeper is then paused, so that Kafka elects by itself.
fn lose_a_file_as_the_last_leader_starts(kafka: &mut Machines) {
    let [last, others @ ..] = BROKERS;
    kafka.kill(&others);
    kafka.await_in_sync(last, 1);
    kafka.kill(&[last]);
    let disk = kafka.disk(last);
    let loads = || fs::read_to_string(disk.join("kafka.log")).unwrap().matches("Completed load of Log(").count();
    let earlier_loads = loads();

    kafka.start(&[last]);
    kafka.await_words(last, "has no leader", 1);
    kafka.start(&others);
    kafka.await_words(last, "is starting on", 1);
    kafka.signal_keeper(last, "STOP");
    lose_first_batch(&disk.join(UPDATES));
    // Neither wait is sure to end. A broker may need a leader to start, and on a starved machine Kafka may give up.
    let deadline = Instant::now() + PATIENCE / 6;
    let allow =
        |is_done: &dyn Fn() -> bool| wait_for("a start", || (is_done() || Instant::now() > deadline).then_some(()));
    allow(&|| others.iter().all(|&id| kafka.output(id).contains("is starting on")));
    others.iter().for_each(|&id| kafka.signal_keeper(id, "STOP"));
    allow(&|| loads() > earlier_loads);
    // The pause is the fault, and nothing must come of it.
    thread::sleep(Duration::from_secs(4));
    BROKERS.into_iter().for_each(|id| kafka.signal_keeper(id, "CONT"));
}

#[test]
fn late_orders_and_a_lost_replacement_erase_nothing() {
    let mut kafka = Machines::found(|_| Vec::new());
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    traffic.flows("at first");
    kafka.await_whole();
    late_orders::erase_nothing(&mut kafka, &mut traffic);

    // No later replacement may act on this, which one that was given the wrong id leaves behind.
    late_orders::declare_lost(&kafka, BROKERS[1]);

    // A broker's replacement is lost before it has copied anything, and only that one is named to the next.
    let [machine, first, second] = [BROKERS[0], BROKERS[3] + 1, BROKERS[3] + 2];
    for (id, lost, words) in [(first, machine, "is starting on"), (second, first, "has taken over")] {
        kafka.kill(&[machine]);
        fs::remove_dir_all(kafka.disk(machine)).unwrap();
        kafka.start_with(machine, id, &[&format!("--replaces={lost}")]);
        kafka.await_words(machine, words, 1);
    }
    assert!(kafka.disk(machine).join(UPDATES).exists(), "it took over nothing");
    kafka.await_whole();
    traffic.assert_nothing_lost();
}

/// Leaves a log as if its first batch had had a file of its own, which is gone. Returns that batch.
fn lose_first_batch(log: &Path) -> Vec<u8> {
    let segment = log.join(format!("{:020}.log", 0));
    let mut first = fs::read(&segment).unwrap();
    let rest = first.split_off(12 + u32::from_be_bytes(first[8..12].try_into().unwrap()) as usize);
    let start = u64::from_be_bytes(rest[..8].try_into().unwrap());
    fs::write(log.join(format!("{start:020}.log")), rest).unwrap();
    fs::remove_file(segment).unwrap();
    first
}

/// The controllers demand TLS and a password here, which everything that mends the cluster must get past.
#[test]
fn a_secured_kafka_goes_on_without_the_machine_of_its_last_leader() {
    let mut kafka = Machines::found(machines::secure_controllers);
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    traffic.flows("at first");
    kafka.await_whole();
    kafka.stop_all(BROKERS[0]);

    kafka.start(&CONTROLLERS[1..]);
    kafka.await_listening(&CONTROLLERS[1..]);
    kafka.assert_strangers_learn_nothing(CONTROLLERS[1]);
    kafka.start(&BROKERS[1..]);
    kafka.await_votes(&CONTROLLERS[1..]);
    traffic.flows("without the last leader and a controller");
    traffic.assert_nothing_lost();

    kafka.replace(CONTROLLERS[0], CONTROLLERS[0]);
    kafka.replace(BROKERS[0], BROKERS[3] + 1);
    kafka.await_whole();
    traffic.assert_nothing_lost();
}
