//! `tidewater status`: the state of the cluster.

use std::time::Duration;

use anyhow::Result;
use indicatif::{BinaryBytes, HumanCount};
use itertools::Itertools;
use tidewater_client::{LogStatus, ProgramInfo, Repairs, ReplicaStatus, Stamped, State, Status, Wanted, WorkerStatus};
use tidewater_command::connection::Connection;
use tidewater_command::output::{Output, listing, table};
use tidewater_model::{Until, date};

use super::migration::describe_cap;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Show each worker too
    #[arg(long)]
    workers: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { workers, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let answer =
        if workers { client.status_by_worker(Wanted::LATEST).await } else { client.status(Wanted::LATEST).await };
    // An operator needs the state most when the logs are out of reach.
    let answer = match answer {
        Err(error) if error.is_temporary() => {
            let known = client.with_patience(Duration::from_millis(1)).last_known_status(workers).await;
            let known = known.map_err(|_| error.clone())?;
            eprintln!("These are the last figures that one gateway knows, and the cluster may be further: {error}");
            known
        }
        answer => answer?,
    };
    output.print(&answer, |answer| {
        let mut parts = vec![overview(answer)];
        parts.extend(answer.value.log.as_ref().map(by_voter));
        match &answer.value.replicas[..] {
            [] | [_] => parts.extend(workers.then(|| by_worker(&answer.value.workers))),
            replicas => {
                parts.push(by_replica(replicas));
                let listed = replicas.iter().filter(|replica| !replica.workers.is_empty());
                parts.extend(listed.map(|it| format!("Replica {}:\n{}", it.replica, by_worker(&it.workers))));
            }
        }
        parts.join("\n\n")
    })
}

fn overview(Stamped { superstep, cutoff, value: status }: &Stamped<Status>) -> String {
    let state = match status.health.state {
        State::Running | State::Stale if status.loading => {
            format!("loading the first updates, which have waited {} s", status.behind_ms / 1000)
        }
        state if state != State::Running => format!("{}: {}", state.name().to_uppercase(), status.health.detail),
        _ if status.memory_full => "refusing inserts, because memory is full".into(),
        _ if status.checkpoints_failing => "running, but the store is refusing checkpoints".into(),
        _ => "running".into(),
    };
    let off = status.programs.iter().filter_map(|program| {
        program.switched_off.as_ref().map(|off| format!("{} is OFF, since it {}", program.name, off.reason))
    });
    let log_warning = status.log.as_ref().and_then(|log| log.warning.clone());
    let state = [state].into_iter().chain(status.replicas_warning.clone()).chain(log_warning).chain(off).join("; ");
    let retired = status.orders.retired.iter().map(|name| format!("; {name} is retired"));
    let left_out = status.left_out.iter().filter(|(name, _)| !status.orders.retired.contains(name));
    let left_out = left_out.map(|(name, why)| format!("; {name} is left out ({why})"));
    let sick = status.sick_at_work.iter().map(|(name, why)| format!("; {name} is sick ({why}), but needed"));
    let others = retired.chain(left_out).chain(sick).join("");
    let window = |seconds: u32| humantime::format_duration(Duration::from_secs(seconds.into())).to_string();
    let skipped = status.skipped.iter().map(|skipped| {
        let loss = if skipped.may_lose_updates { " (updates may be lost)" } else { "" };
        format!("; position {} is skipped{loss}", skipped.position)
    });
    let skipped = skipped.format("");
    let replica = match status.replicas.len() {
        0 | 1 => String::new(),
        count => format!(", of replica {} among {count}", status.replica),
    };
    listing([
        ("state", state),
        ("superstep", format!("{superstep} (cutoff {cutoff}), which took {:.1} ms{skipped}", status.superstep_ms)),
        ("graph", graph(status)),
        ("sources", sources(status)),
        (
            "window",
            status
                .window_s
                .map_or("none".into(), |seconds| window(seconds) + &stream_time(status) + &time_jumps(status)),
        ),
        ("clocks", clocks(status)),
        ("programs", status.programs.iter().map(describe_program).join(", ")),
        ("workers", format!("{} in epoch {}{replica}{others}", status.worker_count, status.epoch)),
        ("epoch", epoch(status)),
        ("zones", zones(status)),
        ("repairs", repairs(status)),
        ("memory", BinaryBytes(status.resident_bytes).to_string()),
        ("cut", format!("{:.1}%, with an imbalance of {:.2}", 100.0 * status.cut, status.imbalance)),
        ("migration", format!("{}; {} moves", describe_cap(&status.orders), HumanCount(status.moves))),
        ("sent", status.bytes_by_kind.iter().map(|(kind, &bytes)| format!("{kind} {}", BinaryBytes(bytes))).join(", ")),
    ])
}

fn epoch(status: &Status) -> String {
    let resizing = status.resizing.iter().map(|why| format!("; it is being resized, since {why}"));
    format!("began because {}{}", status.epoch_reason, resizing.format(""))
}

fn repairs(status: &Status) -> String {
    let Repairs { protected_workers, completed, fallbacks, last_fallback } = &status.repairs;
    let why = last_fallback.iter().map(|why| format!(", the last because {why}"));
    let protected = format!("{protected_workers} of {} workers are protected", status.worker_count);
    format!("{protected}; {completed} repairs, and {fallbacks} fell back to a new epoch{}", why.format(""))
}

fn by_replica(replicas: &[ReplicaStatus]) -> String {
    let rows = replicas.iter().map(|replica| {
        let standing = match (replica.shadow, replica.in_step) {
            _ if replica.disputed => "DISPUTED",
            (true, true) => "SHADOW, in step",
            (true, false) => "SHADOW, catching up",
            (false, true) => "in step",
            (false, false) => "OUT OF STEP",
        };
        [
            replica.replica.to_string(),
            standing.into(),
            replica.health.state.name().into(),
            replica.epoch.to_string(),
            replica.worker_count.to_string(),
            replica.cutoff.to_string(),
            replica.agreed_cutoff.map_or("-".into(), |cutoff| cutoff.to_string()),
            format!("{:.1}%", 100.0 * replica.cut),
            BinaryBytes(replica.resident_bytes).to_string(),
        ]
    });
    table(["replica", "standing", "state", "epoch", "workers", "cutoff", "agreed at", "cut", "memory"], rows)
}

fn by_voter(log: &LogStatus) -> String {
    let rows = log.voters.iter().map(|voter| {
        let state = [voter.state.words()].into_iter().chain(voter.problem.as_deref()).join(": ");
        [
            voter.address.clone(),
            voter.zone.clone().unwrap_or_default(),
            state,
            voter.leads.join(", "),
            voter.behind.to_string(),
        ]
    });
    let voters = table(["coordinator", "zone", "state", "leads", "records behind"], rows);
    format!("A write is acknowledged once {} of these have it on disk:\n{voters}", log.copies)
}

fn zones(status: &Status) -> String {
    if status.zones.is_empty() {
        return "none are known, so the loss of one may stop everything".into();
    }
    let verdicts = status.zones.iter().map(|it| {
        let name = it.zone.as_deref().unwrap_or("the nodes with no zone");
        match &it.harms[..] {
            [] => format!("survives the loss of {name}"),
            harms => format!("WITHOUT {name}, {}", harms.join(", and ")),
        }
    });
    let unjudged = status.zones.iter().flat_map(|it| &it.unjudged).unique().join(", ");
    verdicts.chain((!unjudged.is_empty()).then(|| format!("NOT JUDGED: {unjudged}"))).join("; ")
}

fn graph(status: &Status) -> String {
    if status.loading {
        return "not served until the first updates are loaded".into();
    }
    format!("{} vertices, {} edges", HumanCount(status.vertices), HumanCount(status.edges))
}

fn stream_time(status: &Status) -> String {
    let latest = match (status.stream_time, status.stream_time_advanced) {
        (0, _) => ", counted back from the latest call once there is one".into(),
        (time, false) => format!(", up to {}", date(time)),
        (time, true) => format!(", up to {} (moved on while memory was full)", date(time)),
    };
    let end = status.window_end.map(|end| {
        let until = if end.is_now { Until::Now } else { Until::Date(end.until) };
        format!("; takes calls until {until}{}", if end.take_old_calls { ", however old" } else { "" })
    });
    latest + &end.unwrap_or_default()
}

/// Says which calls an earlier release has left waiting, and how to get back a graph that its time jump has ended.
fn time_jumps(status: &Status) -> String {
    // A window that ends now cannot be given a date any more.
    let end = status.window_end.filter(|end| !end.is_now).map(|end| end.until);
    let reaching = |time| end.map_or(Until::Now, |end| Until::Date(end.max(time)));
    let waiting = status.waiting_calls.map(|calls| {
        format!(
            "; WAITING: {} {}, dated {} or later, too far ahead to count yet. If that is right, run `tidewater advance {}`",
            HumanCount(calls.count),
            if calls.count == 1 { "call" } else { "calls" },
            date(calls.earliest),
            reaching(calls.latest)
        )
    });
    let time_jump = status.position_before_leap.map(|position| {
        let until = reaching(0);
        format!(
            "; JUMPED, which ended many calls. If the dates were wrong, restore `tidewater backup --up-to {position}`, \
             and otherwise free the old graph with `tidewater advance {until} --forget-leaps`"
        )
    });
    waiting.into_iter().chain(time_jump).collect()
}

fn clocks(status: &Status) -> String {
    match (status.present, &status.wrong_clocks[..]) {
        (None, _) => "too few agree".into(),
        (_, []) => "agree".into(),
        (_, wrong) => wrong.iter().map(|clock| format!("{} is off by {:+} s", clock.node, clock.ahead_s)).join(", "),
    }
}

fn sources(status: &Status) -> String {
    let [sources, gaps, repeats] = [status.sources, status.gaps, status.repeats].map(HumanCount);
    let over_budget = match status.sources_over_budget {
        0 => String::new(),
        count => format!(" ({count} over their budget)"),
    };
    format!("{sources}, with {gaps} gaps{over_budget}; {repeats} updates skipped as seen")
}

fn by_worker(workers: &[WorkerStatus]) -> String {
    let rows = workers.iter().enumerate().map(|(number, worker)| {
        [
            number.to_string(),
            worker.name.clone(),
            worker.machine.clone(),
            HumanCount(worker.vertices).to_string(),
            HumanCount(worker.edges).to_string(),
            format!("{:.1}%", 100.0 * worker.cut_edges as f64 / worker.edges.max(1) as f64),
            HumanCount(worker.mirrors).to_string(),
            BinaryBytes(worker.resident_bytes).to_string(),
            format!("{:.1} s", worker.late_ms as f64 / 1e3),
        ]
    });
    table(["worker", "name", "machine", "vertices", "edges", "cut", "mirrors", "memory", "waited for"], rows)
}

fn describe_program(program: &ProgramInfo) -> String {
    if program.converged { program.to_string() } else { format!("{program} (NOT converged)") }
}
