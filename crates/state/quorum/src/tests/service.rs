//! What a client is promised, and what voters do with input that no voter or client would send.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tidewater_host::{Disk, Log, LogError, LogName, Quota, RECORD_BYTES_MAX, Service};

use super::cluster::{CLIENTS, Cluster, LOG, MARGIN_BYTES, ms};
use crate::frame::RecordId;
use crate::rules::Point;
use crate::wire::{ANSWER, Answer, Append, Body, Envelope, Kind};
use crate::{Client, SeatWriter, Seating};

#[test]
fn any_number_of_seats_keeps_records_of_any_size_across_a_power_cut() {
    for seats in [1, 3, 5, 7] {
        let mut cluster = Cluster::new(seats);
        for bytes in [0, 1, 999, RECORD_BYTES_MAX] {
            cluster.append(vec![7; bytes]);
        }
        assert!(matches!(cluster.try_append(vec![7; RECORD_BYTES_MAX + 1]), Err(LogError::Untrustworthy(_))));
        (0..seats).for_each(|machine| cluster.reboot(machine));
        cluster.assert_nothing_lost(1);
    }
}

#[test]
fn the_two_logs_are_apart_and_full_disks_take_control_records() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.logs = LogName::BOTH.into();
    let mut cluster = cluster.started();
    let last = cluster.fill(20);
    cluster.trim(last);
    cluster.run(ms(100));
    (0..3).for_each(|machine| cluster.disk(machine).leave_free(MARGIN_BYTES / 4));
    cluster.run(ms(200));
    assert!(cluster.try_append(vec![7; 200]).is_err());
    let control = Arc::new(cluster.new_client(LogName::Control));
    let writer = control.clone();
    let position = cluster.finish(cluster.spawn(async move { writer.append(vec![8; 200].into()).await })).unwrap();
    let read = cluster.read(&control, 0, position).unwrap();
    assert_eq!(Vec::from_iter(read.into_values().filter(|payload| !payload.is_empty())), [vec![8; 200]]);
}

#[test]
fn appends_that_come_together_share_a_sync() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.machines.iter_mut().for_each(|machine| machine.config.segment_bytes = 1 << 20);
    let mut cluster = cluster.started();
    let syncs = cluster.disk(1).syncs;
    let appends = cluster.ask(|client| async move { join_all((0..500).map(|_| client.append("one".into()))).await });
    assert!(appends.iter().all(Result::is_ok));
    assert!(cluster.disk(1).syncs - syncs < 20);
}

#[test]
fn a_leaders_messages_and_syncs_do_not_grow_with_its_writers() {
    let mut cluster = Cluster::stopped(5, 1);
    cluster.machines.iter_mut().for_each(|machine| machine.config.segment_bytes = 1 << 20);
    let mut cluster = cluster.started();
    let (leader, messages) = (cluster.leader().unwrap(), Arc::new(AtomicU64::new(0)));
    let (counted, syncs) = (messages.clone(), cluster.disk(leader).syncs);
    cluster.filter(move |envelope| {
        counted.fetch_add(u64::from(envelope.to_seat == leader || envelope.from.seat == leader), Ordering::Relaxed);
        true
    });
    // Ten thousand in a second, each from a writer that has no other on its way.
    let clients = Vec::from_iter((0..200).map(|_| Arc::new(cluster.new_client(LOG))));
    let appends = Vec::from_iter((0..10_000).map(|number| {
        let (client, due) = (clients[number % clients.len()].clone(), cluster.world.sleep(ms(number as u64) / 10));
        cluster.spawn(due.then(async move |()| client.append("one".into()).await))
    }));
    appends.into_iter().for_each(|append| _ = cluster.finish(append).unwrap());
    let (messages, syncs) = (messages.load(Ordering::Relaxed), cluster.disk(leader).syncs - syncs);
    assert!(messages < 8_000 && syncs < 1_000, "{messages} messages and {syncs} syncs");
}

#[test]
fn the_end_is_proven_without_an_append_by_voters_that_are_slow_or_have_replaced_a_frozen_leader() {
    for is_frozen in [false, true] {
        let mut cluster = Cluster::new(5);
        let before = cluster.append("before");
        match is_frozen {
            true => cluster.pause(cluster.leader().unwrap(), ms(2000)),
            false => (0..5).for_each(|machine| cluster.pause(machine, ms(90))),
        }
        let began = cluster.world.now();
        assert!(cluster.ask(|client| async move { client.proven_end("filler".into()).await }).unwrap() >= before);
        assert!(cluster.world.now() < began + ms(400));
        cluster.settle();
        assert!(cluster.committed.values().all(|frame| frame.to_record().payload != "filler"));
    }
}

#[test]
fn readers_of_updates_leave_the_leader_alone_while_followers_answer() {
    let mut cluster = Cluster::new(5);
    let leader = cluster.leader().unwrap();
    let clients = Vec::from_iter((0..20).map(|_| Arc::new(cluster.new_client(LOG))));
    let end = cluster.fill(3);
    for client in clients {
        let probing = client.clone();
        cluster.finish(cluster.spawn(async move { probing.end_hint().await })).unwrap();
        // A reader that asked the leader would have to wait for its second choice.
        cluster.world.links.lock().cuts = [(CLIENTS, leader)].into();
        let began = cluster.world.now();
        cluster.read(&client, 0, end).unwrap();
        assert!(cluster.world.now() < began + ms(15));
        cluster.heal();
    }
}

#[test]
fn a_record_whose_answer_was_lost_with_its_leader_is_not_appended_again() {
    let mut cluster = Cluster::new(5);
    let (client, before) = (cluster.client.clone(), cluster.append("before"));
    cluster.world.links.lock().cuts = [(0, CLIENTS)].into();
    let appended = cluster.spawn(async move { client.append("once".into()).await });
    cluster.run(ms(20));
    cluster.kill(0);
    assert_eq!(cluster.finish(appended), Ok(before + 1));
    assert_eq!(cluster.committed.values().filter(|frame| frame.to_record().payload == "once").count(), 1);
}

/// Each writer counts the log when it is turned away, and stops once it finds the room used up.
#[test]
fn writers_that_share_some_room_take_exactly_that_through_changes_of_leader() {
    const ROOM: usize = 150;
    async fn keep_taking(client: Client) {
        let (mut counted, mut taken) = (0, 0);
        let mut reader = client.read_after(0);
        while taken < ROOM {
            let quota = Quota { cost: [0, 1], counted, slack: [0, (ROOM - taken - 1) as u64] };
            if client.append_within("takes one".into(), quota).await == Ok(None) {
                let end = client.end_hint().await.unwrap_or(0);
                while counted < end {
                    let entry = reader.next().await.unwrap();
                    (counted, taken) = (entry.position, taken + usize::from(entry.payload == "takes one"));
                }
            }
        }
    }
    for seed in 0..10 {
        let mut cluster = Cluster::stopped(5, seed).started();
        let taken =
            |cluster: &Cluster| cluster.committed.values().filter(|it| it.to_record().payload == "takes one").count();
        let writing = cluster.spawn(join_all((0..8).map(|_| keep_taking(cluster.new_client(LOG)))));
        for share in [ROOM / 4, ROOM / 2, ROOM - 20] {
            cluster.until(|cluster| taken(cluster) >= share && cluster.leader().is_some());
            let leader = cluster.leader().unwrap();
            if seed % 2 == 0 {
                cluster.reboot(leader)
            } else {
                cluster.pause(leader, ms(400))
            }
            cluster.run(ms(10));
        }
        cluster.finish(writing);
        cluster.settle();
        assert_eq!(taken(&cluster), ROOM, "seed {seed}");
    }
}

/// Otherwise a deposed leader of a term between the two could refuse, for good, a record that this one has taken.
#[test]
fn a_leader_takes_no_record_with_a_quota_that_was_meant_for_an_earlier_term() {
    let mut cluster = Cluster::new(3);
    let (counted, leader) = (cluster.append("before"), cluster.leader().unwrap());
    let (term, quota) = (cluster.status(leader).term, Quota { cost: [1, 0], counted, slack: [9, 0] });
    for (number, (term, is_taken)) in (0..).zip([(term - 1, false), (term, true)]) {
        let (id, quota) = (RecordId { writer: 7, number }, Some((term, quota)));
        let append = Append { id, after: counted, quota, payload: "record".into() };
        let answer = cluster.voter(leader).groups[LOG].with(|node| node.append(append)).unwrap();
        assert_eq!(matches!(cluster.finish(answer), Answer::Appended(_)), is_taken);
    }
}

#[test]
fn a_leader_without_a_quorum_and_its_client_each_hold_only_so_much() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.machines.iter_mut().for_each(|machine| machine.config.segment_bytes = 1 << 20);
    let mut cluster = cluster.started();
    cluster.append("before");
    cluster.filter(|envelope| envelope.body.as_ref().is_none_or(|body| body.kind != Kind::Append));
    let record = Bytes::from(vec![7; RECORD_BYTES_MAX]);
    let client = cluster.client.clone();
    let other = Arc::new(cluster.new_client(LOG));
    for client in [client.clone(), other] {
        let record = record.clone();
        drop(cluster.spawn(async move { join_all((0..40).map(|_| client.append(record.clone()))).await }));
    }
    cluster.run(ms(10));
    assert!((60 << 20..68 << 20).contains(&cluster.status(0).bytes), "{}", cluster.status(0).bytes);
    assert!(matches!(client.append(record).now_or_never(), Some(Err(LogError::Unavailable(_)))));
    cluster.heal();
    cluster.run(ms(1000));
    cluster.append("once they have been answered");
}

#[test]
fn the_leader_asks_its_function_about_each_record() {
    let mut cluster = Cluster::stopped(3, 1);
    for machine in &mut cluster.machines {
        machine.config.admit =
            Arc::new(|it| if it.payload == b"bad" { Err(format!("no at {}", it.position)) } else { Ok(()) });
    }
    let mut cluster = cluster.started();
    let good = cluster.append("good");
    assert_eq!(cluster.try_append("bad"), Err(LogError::Unavailable(format!("no at {}", good + 1))));
    assert_eq!(cluster.append("good again"), good + 1);
}

#[test]
fn the_end_is_proven_in_one_round_trip_without_a_record() {
    let mut cluster = Cluster::new(5);
    let last = cluster.append("the last");
    (3..5).for_each(|machine| cluster.pause(machine, ms(1000)));
    let began = cluster.world.now();
    assert_eq!(cluster.ask(|client| async move { client.proven_end("filler".into()).await }), Ok(last));
    assert!(cluster.world.now() - began <= ms(5) && cluster.status(0).last == last);
    assert_eq!(cluster.ask(|client| async move { client.end_hint().await }), Ok(last));
}

#[test]
fn a_reader_soon_leaves_a_voter_that_is_frozen_or_behind() {
    for is_frozen in [true, false] {
        let mut cluster = Cluster::new(5);
        let mut reader = cluster.new_client(LOG).preferring(3).read_after(cluster.status(0).last);
        if is_frozen {
            cluster.pause(3, ms(10_000))
        } else {
            cluster.split(&[3])
        }
        for turn in 0..20 {
            let read = cluster.spawn(async move { (reader.next().await, reader) });
            cluster.run(ms(if turn == 0 { 200 } else { turn * 70 }));
            let position = cluster.append("news");
            let began = cluster.world.now();
            let (entry, returned) = cluster.finish(read);
            assert!(entry.unwrap().position == position && cluster.world.now() - began <= ms(25), "turn {turn}");
            reader = returned;
        }
    }
}

#[test]
fn a_trim_frees_every_disk_and_a_reader_behind_it_is_told() {
    let mut cluster = Cluster::new(3);
    let last = cluster.fill(100);
    cluster.trim(last - 10);
    cluster.run(ms(200));
    assert!((0..3).all(|machine| cluster.disk(machine).used() < 5000));
    assert_eq!(cluster.read(&cluster.new_client(LOG), 0, last), Err(LogError::Trimmed(1)));
    // A trim beyond the end was meant for another log, and takes nothing, now or later.
    assert!(cluster.ask(|client| async move { client.trim_before(last + 20).await }).is_err());
    cluster.fill(30);
    cluster.assert_nothing_lost(last - 10);
}

#[test]
fn a_converted_log_has_its_records_at_their_positions() {
    for (first, count) in [(1, 0), (1, 50), (1000, 0), (1000, 50)] {
        let mut cluster = Cluster::stopped(5, 1);
        cluster.may_found = false;
        for seat in 0..5 {
            let disk: Arc<dyn Disk> = cluster.machines[seat].disk.clone();
            let convert = async move {
                let seating = Seating { seat, seats: 5, origin: 7 };
                let mut writer = SeatWriter::create(disk.clone(), LOG, seating, first).await?;
                for position in first..first + count {
                    assert_eq!(writer.append(position.to_string().as_bytes()).await?, position);
                }
                // The last is interrupted.
                if seat < 4 {
                    writer.finish().await?;
                    assert!(SeatWriter::create(disk, LOG, seating, first).await.is_err());
                }
                Ok::<_, tidewater_host::DiskError>(())
            };
            cluster.finish(cluster.spawn(convert)).unwrap();
        }
        let mut cluster = cluster.started();
        let last = cluster.append("new");
        let read = cluster.read(&cluster.new_client(LOG), first - 1, last).unwrap();
        assert!((first..first + count).all(|position| read[&position] == position.to_string()));
        assert_eq!(cluster.read_disk(4).unwrap().first_key_value().unwrap().0, &first);
        cluster.assert_nothing_lost(first);
    }
}

#[test]
fn a_folder_of_a_log_with_more_seats_is_refused_and_left_alone() {
    let mut five = Cluster::new(5);
    five.fill(3);
    five.kill(0);
    let mut three = Cluster::stopped(3, 1);
    three.reboot_with(0, five.copy_disk(0));
    three.run(ms(1000));
    assert!(three.status(0).problem.unwrap().contains("5 voters"));
    assert_eq!(three.read_disk(0), five.read_disk(0));
}

#[test]
fn garbage_and_impossible_messages_change_nothing() {
    let mut cluster = Cluster::new(3);
    let captured = Arc::new(parking_lot::Mutex::new(Vec::<Envelope>::new()));
    let seen = captured.clone();
    cluster.filter(move |envelope| {
        seen.lock().push(envelope.clone());
        true
    });
    cluster.fill(3);
    cluster.heal();
    let term = cluster.status(0).term;
    for envelope in std::mem::take(&mut *captured.lock()) {
        let (voter, bytes) = (cluster.voter(envelope.to_seat), envelope.encode());
        voter.receive(bytes.slice(..bytes.len() / 2));
        let answer = voter.answer(bytes).now_or_never().unwrap();
        assert!(matches!(ANSWER.decode(&answer), Ok(Answer::Refused(_))));
        let far = Point { term, index: u64::MAX };
        let frames = envelope.body.as_ref().map(|body| body.frames.clone()).unwrap_or_default();
        let bodies = [
            Body::new(Kind::Vote, 0, far),
            Body::new(Kind::AppendAnswer, term, far),
            Body::new(Kind::Snapshot, term, far),
            Body { commit: far, ..Body::new(Kind::Heartbeat, term, Point::default()) },
            Body { frames, ..Body::new(Kind::Append, term, far) },
        ];
        bodies.into_iter().for_each(|body| voter.receive(Envelope { body: Some(body), ..envelope.clone() }.encode()));
        let mut foreign = Envelope { cluster: 1, ..envelope.clone() };
        foreign.from.term += 10;
        voter.receive(foreign.encode());
        (foreign.cluster, foreign.from.seat) = (envelope.cluster, 9);
        voter.receive(foreign.encode());
    }
    cluster.assert_nothing_lost(1);
    assert_eq!(cluster.status(0).term, term);
}

#[test]
fn a_client_that_reaches_no_voter_is_soon_told() {
    let mut cluster = Cluster::new(3);
    cluster.append("before");
    cluster.split(&[CLIENTS]);
    let began = cluster.world.now();
    assert!(cluster.ask(|client| async move { client.end_hint().await }).is_err());
    assert!(cluster.world.now() - began <= ms(1100));
}
