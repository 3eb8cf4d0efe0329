//! What happens to the cluster besides updates and reads: faults, and a large export.

use std::time::Duration;

use futures::future::try_join_all;
use sysinfo::Signal;
use tidewater_client::{Export, ExportOptions, Status, VoterStatus, Wanted};
use tokio::time::{sleep, timeout_at};

use crate::plan::{Harm, Start};
use crate::processes::Node;
use crate::state::{SECOND, SessionState};
use crate::{Error, Exported, Fault, Plan};

/// A cluster has healed once it has been whole, with no new epoch, for this long. That is longer than it takes to
/// notice a fault.
const HEALED_SPAN: Duration = Duration::from_secs(5);
/// A slowed process runs for the first of these, and is stopped for the second. It is never silent for long.
const SLOWED_TURNS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(90));

/// A fault that is over.
pub(crate) struct Injected {
    pub what: String,
    /// From the start of the session.
    pub at: Duration,
}

/// Whether there is something of this name to harm.
pub(crate) fn has_target(state: &SessionState, target: &str) -> bool {
    let role = match target {
        "leader" | "replica" => "worker",
        "log-leader" | "log-follower" => "coordinator",
        name => name,
    };
    state.processes().find(role).is_some()
}

/// Injects a plan's faults, and returns them in its order. One that waits for healing follows the one before it, and
/// is left out if the stream ends first.
pub(crate) async fn inject(
    state: &SessionState,
    plan: &Plan,
    start: Duration,
    whole: &Status,
) -> Result<Vec<Injected>, Error> {
    let series = plan.faults.chunk_by(|_, next| next.start == Start::Healed).map(async |faults| {
        let mut injected = Vec::new();
        for fault in faults {
            match fault.start {
                Start::At(at) => state.sleep_until(start + at).await,
                Start::Healed => {
                    if timeout_at(state.instant(start + plan.duration), await_healing(state, whole)).await.is_err() {
                        break;
                    }
                }
            }
            injected.push(harm(state, fault).await?);
        }
        Ok::<_, Error>(injected)
    });
    Ok(try_join_all(series).await?.into_iter().flatten().collect())
}

/// Waits until every replica is in step, with as many workers as it had when the cluster was `whole`, and every voter of
/// the log is at work.
async fn await_healing(state: &SessionState, whole: &Status) {
    let mut steady = (state.now(), Vec::new());
    while state.now() < steady.0 + HEALED_SPAN {
        sleep(SECOND / 4).await;
        let status = state.client().status(Wanted::LATEST).await.map(|it| it.value).ok();
        let is_log_whole = |status: &Status| status.log.as_ref().is_none_or(|log| log.warning.is_none());
        let replicas = status.filter(is_log_whole).map(|it| it.replicas).unwrap_or_default();
        let epochs = Vec::from_iter(replicas.iter().map(|replica| replica.epoch));
        let mut pairs = replicas.iter().zip(&whole.replicas);
        let is_whole =
            !replicas.is_empty() && pairs.all(|(now, was)| now.in_step && now.worker_count >= was.worker_count);
        if !is_whole || epochs != steady.1 {
            steady = (state.now(), epochs);
        }
    }
}

async fn harm(state: &SessionState, fault: &Fault) -> Result<Injected, Error> {
    let (nodes, name) = victims(state, &fault.target).await?;
    let signal = |signal| nodes.iter().filter(|node| state.processes().signal(node, signal)).count();
    let at = state.now();
    let first = match fault.harm {
        Harm::Kill => Signal::Kill,
        Harm::Stop => Signal::Term,
        Harm::Wipe | Harm::Freeze(_) | Harm::Slow(_) => Signal::Stop,
    };
    if signal(first) == 0 {
        return Err(Error::NoSuchNode(fault.target.clone()));
    }
    let what = match fault.harm {
        Harm::Kill => format!("killed {name}"),
        Harm::Stop => format!("stopped {name}"),
        Harm::Wipe => {
            // A process takes a moment to stop, and may add a file meanwhile.
            sleep(SLOWED_TURNS.0).await;
            let wiped = nodes.iter().try_for_each(|node| std::fs::remove_dir_all(&node.dir));
            signal(Signal::Kill);
            wiped.map_err(|error| Error::NotWiped(name.clone(), error))?;
            format!("wiped {name}")
        }
        Harm::Freeze(length) => {
            sleep(length).await;
            signal(Signal::Continue);
            format!("froze {name} for {length:?}")
        }
        Harm::Slow(length) => {
            while state.now() < at + length {
                signal(Signal::Stop);
                sleep(SLOWED_TURNS.1).await;
                signal(Signal::Continue);
                sleep(SLOWED_TURNS.0).await;
            }
            signal(Signal::Continue);
            format!("slowed {name} to a tenth for {length:?}")
        }
    };
    Ok(Injected { what, at })
}

/// The nodes that a target names just now, and what to call them.
///
/// Workers are taken from the replica that answers, so that no harm is spent on one that is idle or that nobody reads.
async fn victims(state: &SessionState, target: &str) -> Result<(Vec<Node>, String), Error> {
    let missing = || Error::NoSuchNode(target.into());
    let node = if matches!(target, "worker" | "leader" | "replica") {
        let status = state.client().status_by_worker(Wanted::LATEST).await?.value;
        let names = Vec::from_iter(status.workers.iter().map(|worker| &worker.name));
        let mut members = state.processes().nodes();
        members.retain(|node| names.contains(&&node.name));
        match target {
            "replica" => return Ok((members, format!("replica {}", status.replica))),
            "leader" => members.into_iter().find(|node| names.first() == Some(&&node.name)),
            _ => members.pop(),
        }
    } else if matches!(target, "log-leader" | "log-follower") {
        let voters = state.client().status(Wanted::LATEST).await?.value.log.ok_or_else(missing)?.voters;
        let is_meant = |voter: &VoterStatus| match target {
            "log-leader" => voter.leads.iter().any(|log| log == "updates"),
            _ => voter.leads.is_empty(),
        };
        voters.iter().position(is_meant).and_then(|voter| state.processes().find(&format!("coordinator-{voter}")))
    } else {
        state.processes().find(target)
    };
    node.map(|node| (vec![node.clone()], node.name)).ok_or_else(missing)
}

/// Downloads every edge, and throws it away.
pub(crate) async fn export(state: &SessionState, at: Duration) -> Exported {
    state.sleep_until(at).await;
    let mut bytes = 0;
    let download = async {
        let mut download = state.client().export(Export::Edges, &ExportOptions::default(), Wanted::LATEST).await?;
        while let Some(part) = download.next_bytes().await? {
            bytes += part.len() as u64;
        }
        Ok::<_, Error>(())
    };
    let error = download.await.err().map(|error| error.to_string());
    Exported { bytes, seconds: (state.now() - at).as_secs_f64(), error }
}
