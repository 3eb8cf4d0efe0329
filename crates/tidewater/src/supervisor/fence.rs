//! Ends a node that is frozen while it holds a lock that others wait for.
//!
//! Writers of the local log hold a file lock for some microseconds at a time. One that is stopped just then would keep
//! every other from writing until it thawed. The log is built to survive a writer's death, and the node is restarted.

use std::fs;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

const INTERVAL: Duration = Duration::from_secs(2);

/// Watches this process's children from a thread of its own. Where there is no `/proc`, it finds nothing.
pub fn watch_for_frozen_lock_holders() {
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(INTERVAL);
            end_frozen_lock_holders();
        }
    });
}

fn end_frozen_lock_holders() {
    let locks = fs::read_to_string("/proc/locks").unwrap_or_default();
    // A lock's line names its holder in the fifth field. Those who wait for it follow, each marked with an arrow.
    let waited_for =
        locks.lines().zip(locks.lines().skip(1)).filter(|(lock, next)| !lock.contains("->") && next.contains("->"));
    let holders = waited_for
        .filter_map(|(lock, _)| Pid::from_raw(lock.split_whitespace().nth(4)?.parse::<u32>().ok()?.try_into().ok()?));
    for holder in holders.filter(|&holder| is_stopped_child(holder)) {
        tracing::warn!("ending process {holder}, which is frozen with a lock on the log");
        // It can only fail if the process has gone already.
        _ = kill_process(holder, Signal::KILL);
    }
}

fn is_stopped_child(process: Pid) -> bool {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(&format!("T {} ", std::process::id())))
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::process::Command;

    use tidewater_harness::wait_for;

    use super::*;

    #[test]
    fn a_frozen_holder_is_ended_once_somebody_waits() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut holder =
            Command::new("flock").arg("--no-fork").arg(file.path()).args(["sleep", "600"]).spawn().unwrap();
        let (pid, waiter) = (Pid::from_child(&holder), file.reopen().unwrap());
        wait_for("the lock to be held", || file.reopen().unwrap().try_lock().err());
        kill_process(pid, Signal::STOP).unwrap();
        let waiter = std::thread::spawn(move || waiter.lock().unwrap());
        wait_for("the holder to be ended", || {
            end_frozen_lock_holders();
            holder.try_wait().unwrap()
        });
        waiter.join().unwrap();
        holder.wait().unwrap();
    }
}
