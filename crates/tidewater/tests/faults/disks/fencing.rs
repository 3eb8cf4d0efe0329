//! Kafka's own limits are an hour here, so a failed broker leaves the in-sync set only if the watchers have it fenced.

use std::fs;
use std::path::Path;

use super::machines::{BROKERS, CLIENT_PROPERTIES, CONTROLLERS, Machines, PRELOADED, secure_controllers};
use super::traffic::Traffic;
use crate::site::shell;

/// A machine's syncs hang while its disk has the file `hung`, and take longer while it has `slow` or `slower`.
const BAD_DISK: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("MACHINE_DISK"), name);
    return access(path, F_OK) == 0;
}

int fsync(int file) {
    while (has("hung")) usleep(10000);
    if (has("slow")) usleep(100000);
    if (has("slower")) usleep(200000);
    return syscall(SYS_fsync, file);
}"#;

fn provide_bad_disks(folder: &Path) {
    fs::write(folder.join("disk.c"), BAD_DISK).unwrap();
    shell(&format!("cd '{}'; cc -shared -fPIC -o {PRELOADED} disk.c", folder.display()));
}

/// Every listener demands TLS and a password, which the probes must get past.
fn patient_and_secured(folder: &Path) -> Vec<String> {
    provide_bad_disks(folder);
    let client = "security.protocol=SASL_SSL\nenable.ssl.certificate.verification=false\nsasl.mechanism=PLAIN\n\
                  sasl.username=ann\nsasl.password=open\nsocket.timeout.ms=300000";
    fs::write(folder.join(CLIENT_PROPERTIES), client).unwrap();

    let mut settings = secure_controllers(folder);
    let login = settings.iter().find(|line| line.contains("jaas")).unwrap().replace(".controller.", ".plaintext.");
    settings.extend([
        login,
        "listener.security.protocol.map=CONTROLLER:SASL_SSL,PLAINTEXT:SASL_SSL".into(),
        "inter.broker.listener.name=PLAINTEXT".into(),
        "sasl.mechanism.inter.broker.protocol=PLAIN".into(),
        "broker.session.timeout.ms=3600000".into(),
        "replica.lag.time.max.ms=3600000".into(),
    ]);
    settings
}

#[test]
fn a_frozen_hung_slow_or_dead_leader_is_fenced_though_kafka_would_wait() {
    let mut kafka = Machines::found(patient_and_secured);
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    traffic.flows("at first");
    let leader = |kafka: &Machines| {
        kafka.await_whole();
        kafka.leader()
    };
    let mut goes_on_without = |kafka: &Machines, broker: u16, harm: &str| {
        kafka.await_in_sync(BROKERS.into_iter().find(|&other| other != broker).unwrap(), 3);
        traffic.flows(&format!("while broker {broker} is {harm}"));
    };

    for harm in ["hung", "slow"] {
        let broker = leader(&kafka);
        let mark = kafka.disk(broker).join(harm);
        fs::write(&mark, "").unwrap();
        goes_on_without(&kafka, broker, harm);
        fs::remove_file(mark).unwrap();
    }
    // One of these is the active controller.
    for controller in CONTROLLERS {
        let machines = [leader(&kafka), controller];
        machines.iter().for_each(|&machine| kafka.signal(machine, "STOP"));
        goes_on_without(&kafka, machines[0], &format!("frozen with controller {controller}"));
        machines.iter().for_each(|&machine| kafka.signal(machine, "CONT"));
    }
    let broker = leader(&kafka);
    kafka.kill(&[broker]);
    goes_on_without(&kafka, broker, "dead");
    traffic.assert_nothing_lost();
}

#[test]
fn a_broker_that_fails_while_the_active_controller_is_already_silent_is_fenced() {
    let kafka = Machines::found(|_| {
        let limits = ["broker.session.timeout.ms", "replica.lag.time.max.ms", "controller.quorum.fetch.timeout.ms"];
        limits.map(|limit| format!("{limit}=3600000")).into()
    });
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    traffic.flows("at first");
    kafka.await_whole();
    let broker = kafka.leader();
    let active = active_controller(&kafka);
    let words = format!("controller {active} does not answer");
    let others = CONTROLLERS.into_iter().filter(|&other| other != active);
    let others = Vec::from_iter(others.map(|other| (other, kafka.output(other).matches(&words).count())));

    kafka.signal(active, "STOP");
    others.iter().for_each(|&(other, said)| kafka.await_words(other, &words, said + 1));
    kafka.signal(broker, "STOP");
    traffic.flows("while both are frozen");
    [active, broker].into_iter().for_each(|machine| kafka.signal(machine, "CONT"));
    traffic.assert_nothing_lost();
}

#[test]
fn controllers_whose_disks_are_all_slow_elect_a_leader_and_replace_a_lost_broker() {
    let kafka = Machines::found(|folder| {
        provide_bad_disks(folder);
        Vec::new()
    });
    lose_the_leader_under_slow_controllers(kafka, |kafka| Some(active_controller(kafka)));
}

#[test]
fn controllers_in_zones_whose_disks_are_all_slow_replace_a_lost_broker() {
    let kafka = Machines::found(|folder| {
        provide_bad_disks(folder);
        vec!["broker.rack=east".into()]
    });
    lose_the_leader_under_slow_controllers(kafka, |_| None);
}

fn lose_the_leader_under_slow_controllers(mut kafka: Machines, lost_with_it: fn(&Machines) -> Option<u16>) {
    let mut traffic = Traffic::start(&kafka.url("tidewater"));
    traffic.flows("at first");
    kafka.await_whole();
    let broker = kafka.leader();
    CONTROLLERS.into_iter().for_each(|controller| fs::write(kafka.disk(controller).join("slower"), "").unwrap());
    kafka.kill(&Vec::from_iter([broker].into_iter().chain(lost_with_it(&kafka))));
    traffic.flows("without the leading broker");
    traffic.assert_nothing_lost();
}

fn active_controller(kafka: &Machines) -> u16 {
    // Each line of Kafka's log begins with its time.
    let active = CONTROLLERS.into_iter().max_by_key(|&controller| {
        let log = fs::read_to_string(kafka.disk(controller).join("kafka.log")).unwrap();
        log.lines().rfind(|line| line.contains("Becoming the active controller")).map(String::from)
    });
    active.unwrap()
}
