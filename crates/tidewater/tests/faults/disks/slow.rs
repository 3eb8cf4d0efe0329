//! Disks hang or are slow, while their machines go on answering.

use std::fs;
use std::path::Path;

use rustix::process::Signal;

use super::machines::{ALL, Machines, PRELOADED};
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
}

int fdatasync(int file) {
    return fsync(file);
}"#;

fn provide_bad_disks(folder: &Path) {
    fs::write(folder.join("disk.c"), BAD_DISK).unwrap();
    shell(&format!("cd '{}'; cc -shared -fPIC -o {PRELOADED} disk.c", folder.display()));
}

#[test]
fn writes_go_on_without_a_hung_slow_frozen_or_dead_leader() {
    let mut machines = Machines::found(provide_bad_disks);
    for harm in ["hung", "slow"] {
        let mark = machines.disk(machines.await_whole()).join(harm);
        fs::write(&mark, "").unwrap();
        machines.carry_on(&format!("the leader's disk is {harm}"));
        fs::remove_file(mark).unwrap();
    }
    // One of these leads the control log, and one is the active coordinator.
    for other in ALL {
        let frozen = [machines.await_whole(), other];
        frozen.into_iter().for_each(|machine| machines.signal(machine, Signal::STOP));
        machines.carry_on(&format!("freezing {frozen:?}"));
        frozen.into_iter().for_each(|machine| machines.signal(machine, Signal::CONT));
    }
    machines.kill(&[machines.await_whole()]);
    machines.carry_on("killing the leader");
    machines.assert_promises_held();
}

#[test]
fn coordinators_whose_disks_are_all_slow_elect_a_leader_in_the_place_of_a_lost_one() {
    let mut machines = Machines::found(provide_bad_disks);
    let leader = machines.await_whole();
    ALL.into_iter().for_each(|machine| fs::write(machines.disk(machine).join("slower"), "").unwrap());
    machines.kill(&[leader, (leader + 1) % ALL.len()]);
    machines.carry_on("losing the leader and another");
    machines.assert_promises_held();
}
