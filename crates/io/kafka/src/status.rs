//! All that passes between a local cluster's supervisor and its owner.

use std::path::PathBuf;

use crate::{Error, Role};

/// The latest process of a node of a local cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Such as `broker-2`. A replacement takes over the name, the port and the disk.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Kafka's id for it.
    pub id: i32,
    /// Its process.
    pub pid: u32,
    /// Its own disk.
    pub dir: PathBuf,
    /// Its zone, if the cluster has zones.
    pub zone: Option<String>,
}

/// What the supervisor and its owner tell each other.
#[derive(Default)]
pub(crate) struct Status {
    pub members: Vec<Member>,
    pub health: Health,
    pub failure: Option<Error>,
    pub stopping: bool,
}

impl Status {
    /// A node that is between two processes stays listed with its last, so that nobody finds it missing.
    pub fn note_running(&mut self, running: Vec<Member>) {
        self.health.is_whole &= self.members == running;
        let last = self.members.iter().filter(|last| running.iter().all(|member| member.name != last.name));
        let mut members = Vec::from_iter(last.chain(&running).cloned());
        members.sort_by_key(|member| (member.role == Role::Broker, member.name.clone()));
        self.members = members;
    }
}

/// See [`crate::LocalKafka::is_writable`] and [`crate::LocalKafka::is_whole`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Health {
    pub is_writable: bool,
    pub is_whole: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_between_two_processes_stays_listed() {
        let broker = |number: i32, pid| {
            let name = format!("broker-{number}");
            Member { name, role: Role::Broker, id: number, pid, dir: PathBuf::new(), zone: None }
        };
        let mut status = Status::default();
        status.note_running(vec![broker(0, 100), broker(1, 101)]);
        status.health.is_whole = true;

        status.note_running(vec![broker(1, 101)]);
        assert_eq!(status.members, [broker(0, 100), broker(1, 101)]);
        assert!(!status.health.is_whole);
        status.note_running(vec![broker(0, 102), broker(1, 101)]);
        assert_eq!(status.members, [broker(0, 102), broker(1, 101)]);
    }
}
