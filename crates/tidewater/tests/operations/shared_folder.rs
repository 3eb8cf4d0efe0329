//! A folder as `log`, whose seats one of several coordinators hosts.

use rustix::process::{Pid, Signal, kill_process};
use tidewater_harness::{Process, await_page, wait_for};

use crate::extend_and_check;
use crate::roles::{Site, await_output};

const HOSTING: &str = "this coordinator keeps the log in";

/// Waits until a host has two keepers, none of which is among the `former`.
fn keepers(host: &Process, former: &[Pid]) -> Vec<Pid> {
    let pid = host.pid().as_raw_nonzero();
    wait_for("two keepers", || {
        let listed = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
        let pids = Vec::from_iter(listed.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)));
        (pids.len() == 2 && !pids.iter().any(|pid| former.contains(pid))).then_some(pids)
    })
}

#[tokio::test]
async fn the_log_goes_on_while_any_one_process_is_frozen_and_a_standby_takes_it_over() {
    let site = Site::new("");
    let addresses = [1, 2].map(|offset| format!("127.0.0.1:{}", site.ports.at(offset)));
    let listed = format!("--coordinators={}", addresses.join(","));
    let coordinator = |number: usize| site.start(&["coordinator", &listed, "--listen", &addresses[number]]);
    let host = coordinator(0);
    await_output(&host, HOSTING);
    let first_keepers = keepers(&host, &[]);
    let (standby, _others) = (coordinator(1), ["gateway", "worker"].map(|role| site.start(&[role, &listed])));
    let client = site.client();
    extend_and_check(&client, 0).await;

    for (number, frozen) in (1..).zip([host.pid(), first_keepers[0], first_keepers[1]]) {
        await_page(&format!("127.0.0.1:{}", site.ports.at(0)), "/metrics", "tidewater_log_voters_at_work 3");
        kill_process(frozen, Signal::STOP).unwrap();
        extend_and_check(&client, number).await;
        kill_process(frozen, Signal::CONT).unwrap();
    }
    first_keepers.iter().for_each(|&keeper| kill_process(keeper, Signal::KILL).unwrap());
    extend_and_check(&client, 4).await;

    // Frozen keepers go with their host, or they would keep their seats from the next.
    keepers(&host, &first_keepers).into_iter().for_each(|keeper| kill_process(keeper, Signal::STOP).unwrap());
    assert!(!standby.output().contains(HOSTING));
    drop(host);
    extend_and_check(&client, 5).await;
    await_output(&standby, HOSTING);
}
