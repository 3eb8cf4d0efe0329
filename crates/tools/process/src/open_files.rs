//! Room for many open files, and so for many connections.

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More than a gateway's budgets for connections. Each takes eight bytes of the kernel's.
const RESERVED_DESCRIPTORS: u64 = 1 << 15;

/// The usual soft limit of 1,024 open files is too few for a node with a thousand peers.
pub fn raise_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!("cannot raise the limit on open files: {error}");
    }
}

/// Grows the table of descriptors now. Linux doubles it on demand, and each time nothing can be opened for tens of
/// milliseconds, just when clients are opening connections to catch up.
pub fn reserve_descriptors() {
    let highest = reserved_count().saturating_sub(1);
    if let Err(error) = fcntl_dupfd_cloexec(std::io::stderr(), highest as i32) {
        tracing::debug!("cannot grow the table of descriptors: {error}");
    }
}

fn reserved_count() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(RESERVED_DESCRIPTORS)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_table_of_descriptors_stays_grown() {
        reserve_descriptors();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= reserved_count(), "{size}");
    }
}
