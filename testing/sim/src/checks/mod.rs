//! One small check for each promise, judging the clients' history against the logs and a one-machine reference.

pub(crate) mod feed;
mod liveness;
pub(crate) mod oracle;
mod promises;
mod replicas;

use std::fmt;

use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::CANNOT_REPAIR;

pub(crate) use self::liveness::{PATIENCE, litter, progress, recovery, surplus_anchors};
pub(crate) use self::oracle::Oracle;
use self::promises::{durable, exact, forwards, kept, numbered, once, one_owner, saved, tagged, whole};
use self::replicas::{gated, one_definition, without_void_records};
use crate::cluster::{Cluster, GATEWAYS};
use crate::faults::{DAMAGED_CHECKPOINTS, PRIVATE_STORE};
use crate::seat_faults::{DAMAGED_SEATS, FULL_SEATS, HARMED_SEATS};
use crate::world::{CHECKPOINTS, FAILED_STORE_REQUESTS};

pub(crate) const FOREIGN_STORE: &str = "store is not the cluster's";

/// The engine heals from its own mistakes by ending the epoch, which would hide them. So of all that it may warn of,
/// only these pass: each is something that a fault outside it can cause.
const EXCUSES: &[(&str, &str)] = &[
    // The first that fits is counted, and the reason for a fallback may say that something was lost.
    (CANNOT_REPAIR, "epochs given up: a repair fell back"),
    ("was lost", "epochs given up: a frame was lost"),
    ("does not answer", "epochs given up: a peer was silent"),
    ("cannot reach its peers", "epochs given up: cut off"),
    ("the control log has ended this epoch", "epochs given up: superseded"),
    ("this leader cannot reach the logs", "leaders that made way"),
    ("was trimmed past this coordinator", "coordinators that started again"),
    ("could not read an import", "import reads retried"),
    ("falling back to an older checkpoint", "fallbacks to an older checkpoint"),
    ("is now the better way to recover", "replays given up for a checkpoint"),
    ("the control log is unavailable", "control appends retried"),
    ("could not save a checkpoint", "checkpoint writes retried"),
    ("could not cache a checkpoint", "checkpoints not cached"),
    ("could not collect old checkpoints", "collections of checkpoints put off"),
    (FOREIGN_STORE, "private stores found out"),
    ("has seen that its store is empty", "new clusters that waited for the store"),
    ("confirms the logs only once it has seen the cluster's store", "comparisons with the store put off"),
    ("too few workers are left to hold the graph", "replicas that waited for workers"),
    ("could not collect old imports", "collections of imports put off"),
    ("nothing is trimmed or collected", "collections put off for the store"),
    ("could not trim the logs", "trims of the logs put off"),
    ("giving up the lead of the", "leaders of the log that made way"),
    ("cannot use its disk: no space is left", "voters whose writes failed"),
    (".segment is damaged", "damaged segments found"),
];

pub(crate) const HINDERED_COORDINATORS: &str = "coordinators that were stopped, slowed or cut off";

/// These excuses hold only in a run that has had one of their causes.
const CAUSES: &[(&str, &[&str])] = &[
    ("giving up the lead of the", &[HARMED_SEATS]),
    ("cannot use its disk: no space is left", &[FULL_SEATS]),
    (".segment is damaged", &[DAMAGED_SEATS]),
    (FOREIGN_STORE, &[DAMAGED_CHECKPOINTS, PRIVATE_STORE]),
    ("only once it has seen the cluster's store", &[HINDERED_COORDINATORS, FAILED_STORE_REQUESTS, PRIVATE_STORE]),
    ("nothing is trimmed or collected", &[FAILED_STORE_REQUESTS, HINDERED_COORDINATORS]),
];

/// A check that failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The check's name.
    pub check: &'static str,
    /// What it saw.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{}] {}", self.check, self.detail)
    }
}

pub(crate) type Verdict = Result<(), Violation>;

/// Fails the named check unless the condition holds.
macro_rules! require {
    ($check:literal, $condition:expr, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::checks::Violation { check: $check, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use require;

/// Checks the five promises.
pub(crate) fn judge(cluster: &Cluster) -> Verdict {
    let (world, reads) = (&cluster.world, cluster.history.reads.lock());
    durable(&cluster.history.acknowledgements.lock(), &world.updates.records())?;
    let control_log = without_void_records(world.control.records());
    saved(&control_log, &world.store.past())?;
    tagged(&reads, &control_log)?;
    one_definition(&reads, &world.control.records())?;
    gated(&world.control.records())?;
    numbered(&reads, &world.control.records())?;
    forwards(&reads)?;
    let mut by_cutoff: Vec<_> = reads.iter().map(|read| &read.answer).collect();
    by_cutoff.sort_by_key(|answer| answer.stamp.superstep);
    let mut oracle = Oracle::new(cluster);
    for answer in by_cutoff {
        let truth = oracle.as_of(answer.stamp.cutoff);
        let verdict = once(answer, truth).and_then(|()| whole(answer, truth));
        verdict.and_then(|()| one_owner(answer, truth)).and_then(|()| exact(answer, truth)).map_err(|violation| {
            Violation { detail: format!("{:?}: {}", answer.stamp, violation.detail), ..violation }
        })?;
    }
    feed::told(cluster)
}

/// Checks that trimming and garbage collection have left every replica what it needs, as of now.
pub(crate) fn recoverable(cluster: &Cluster) -> Verdict {
    let world = &cluster.world;
    let objects = (world.observer.times(DAMAGED_CHECKPOINTS) == 0).then(|| world.store.objects.lock());
    kept(&cluster.control(), world.updates.last_trim().0, objects.as_deref())
}

/// Checks that no gateway takes a later time for the present than it is, nor one earlier than a slow answer explains.
pub(crate) fn present(cluster: &Cluster) -> Verdict {
    let truth = cluster.world.unix_time().as_secs();
    for time in GATEWAYS.into_iter().filter_map(|gateway| cluster.node(gateway).frontend?.reader.agreed_time()) {
        require!("present", (truth - 2..=truth).contains(&time.into()), "it is {truth}, and a gateway says {time}");
        cluster.world.observer.count("presents checked", 1_u64);
    }
    Ok(())
}

/// Checks that the nodes complained only of what was done to them.
pub(crate) fn consistent(cluster: &Cluster) -> Verdict {
    let observer = &cluster.world.observer;
    let is_store_damaged = observer.times(DAMAGED_CHECKPOINTS) > 0;
    let had_any = |causes: &[&str]| causes.iter().any(|cause| observer.times(cause) > 0);
    for warning in &observer.warnings() {
        let excuse = EXCUSES.iter().find(|(words, _)| warning.contains(words));
        let is_unexplained_fallback =
            warning.contains("falling back") && !is_store_damaged && !warning.contains("the store is unavailable");
        let is_false_alarm = CAUSES.iter().any(|(words, causes)| warning.contains(words) && !had_any(causes));
        require!("consistent", !is_false_alarm, "{warning}");
        require!("consistent", excuse.is_some() && !is_unexplained_fallback, "{warning}");
        excuse.inspect(|(_, what)| observer.count(what, 1_u64));
    }
    Ok(())
}

/// Where an epoch's checkpoints are in the store.
fn folder(epoch: &Epoch) -> String {
    format!("{CHECKPOINTS}{}-{}-{:016x}/", epoch.cluster, epoch.number, epoch.nonce)
}
