//! `tidewater verify`: one superstep, recomputed from the log on this machine and compared with what the cluster says.

// Its `println` and `eprintln` take the place of the standard ones.
#[macro_use]
extern crate tidewater_command;

mod compare;
mod observed;
pub mod one_machine;
mod past;
mod replay;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_backup::hold::holding;
use tidewater_client::{Client, Error, ProgramInfo, Recomputation, Status, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;
use tidewater_compute::Catalog;
use tidewater_model::Position;
use tidewater_programs::{ModelFile, ProgramSpec};
use tokio::task::spawn_blocking;

pub use self::compare::Verdict;
use self::observed::Observed;
use self::one_machine::OneMachine;
use self::replay::{Replayed, replay};

const PATIENCE: Duration = Duration::from_secs(120);
/// For a pin from one of several replicas that is not in step, and may be down for good.
const STRAGGLER_PATIENCE: Duration = Duration::from_secs(30);
const PIN_GONE_STATUS: u16 = 410;

/// What to verify.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Wait for a superstep that includes this position of the log
    #[arg(long, default_value_t = 0, value_name = "POSITION", conflicts_with = "cutoff")]
    min_cutoff: Position,
    /// Compare nothing, but recompute the results of the past superstep that had this cutoff, with the programs and model of then
    #[arg(long, requires = "out", value_name = "POSITION")]
    cutoff: Option<Position>,
    #[command(flatten)]
    past: past::Options,
    /// For a graph too large for this machine: have the cluster itself compute from scratch, and compare digests
    #[arg(long, conflicts_with_all = ["cutoff", "min_cutoff"])]
    full_run: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

/// Prints the verdict, and fails if anything is wrong.
pub async fn run(arguments: Arguments, catalog: &Catalog) -> Result<()> {
    let client = arguments.connection.client()?;
    if let Some(cutoff) = arguments.cutoff {
        return past::recompute(&client, catalog, cutoff, arguments.past).await;
    }
    if arguments.full_run {
        let both = client.recompute().await?;
        arguments.output.print(&both, |Recomputation { cutoff, incremental_digest, full_run_digest, .. }| {
            format!("At cutoff {cutoff} the results' digest was {incremental_digest}, and from scratch it is {full_run_digest}.")
        })?;
        let Recomputation { replica, unchecked_replicas, .. } = &both;
        ensure!(both.copies_agree, "the two copies of the results differed in replica {replica}");
        ensure!(!both.is_wrong(), "the incremental results were wrong in replica {replica}");
        ensure!(unchecked_replicas.is_empty(), "the replicas {unchecked_replicas:?} could not be checked; try again");
        return Ok(());
    }
    let verdict = verify(&client, catalog, Wanted::including(arguments.min_cutoff)).await?;
    arguments.output.print(&verdict, ToString::to_string)?;
    ensure!(!verdict.is_wrong(), "superstep {} is not what the log says it should be", verdict.superstep);
    Ok(())
}

/// Checks every result, edge, ring and owner of the latest superstep that satisfies `wanted`, in each replica that
/// answers reads. The verdict is that of the first replica that is wrong, or else of the last that was checked.
///
/// An error means that the check could not be made. Whether it passed is in the verdict.
pub async fn verify(client: &Client, catalog: &Catalog, wanted: Wanted) -> Result<Verdict> {
    let status = client.status(wanted).await?.value;
    let (mut last, mut replicas, mut failures) = (None, Vec::new(), Vec::new());
    for replica in status.replicas.iter().filter(|it| !it.shadow && !it.disputed).map(|it| it.replica) {
        match verify_replica(client, catalog, &status, replica, wanted).await {
            Ok(verdict) => {
                replicas.push(replica);
                if last.insert(verdict).is_wrong() {
                    break;
                }
            }
            Err(error) if error.is::<NoPin>() => failures.push((replica, error)),
            Err(error) => return Err(error),
        }
    }
    let unchecked_replicas = failures.iter().map(|(replica, _)| *replica).collect();
    let failure = || failures.pop().map_or_else(|| anyhow!("no replica answers reads"), |(_, error)| error);
    Ok(Verdict { replicas, unchecked_replicas, ..last.ok_or_else(failure)? })
}

#[derive(Debug, thiserror::Error)]
#[error("replica {0} did not hold a superstep still")]
struct NoPin(usize);

async fn verify_replica(
    client: &Client,
    catalog: &Catalog,
    status: &Status,
    replica: usize,
    wanted: Wanted,
) -> Result<Verdict> {
    let client = client.with_patience(PATIENCE);
    let gathering = async |held: tidewater_protocol::control::Held| {
        let saved = held.checkpoints.first().map_or(0, |newest| newest.cutoff);
        let wanted = Wanted { min_cutoff: wanted.min_cutoff.max(saved), ..wanted };
        // All of the superstep is downloaded before the long replay, so that it is pinned only briefly.
        let observed = observe(&client, catalog, status, replica, wanted).await?;
        let later = client.status(Wanted::LATEST).await?.value;
        // Whether a program has converged is a fact about one superstep.
        let programs = |status: &Status| {
            Vec::from_iter(status.programs.iter().map(|it| ProgramInfo { converged: true, ..it.clone() }))
        };
        ensure!(programs(&later) == programs(status), "the cluster's programs changed meanwhile; try again");
        Ok((replay(&client, &held, observed.stamp.cutoff).await?, observed))
    };
    let (Replayed { graph, trusted, skipped }, observed) = holding(&client, gathering).await?;
    Ok(Verdict { trusted, ..spawn_blocking(move || compare::compare(&graph, skipped, observed)).await? })
}

/// A recovery ends every pin, so a download that was cut short begins again with a new one. Nothing else is retried.
async fn observe(
    client: &Client,
    catalog: &Catalog,
    status: &Status,
    replica: usize,
    wanted: Wanted,
) -> Result<Observed> {
    let is_interruption = |error: &Error| {
        error.is_temporary() || matches!(error, Error::Refused(problem) if problem.status == PIN_GONE_STATUS)
    };
    let is_straggler = status.replicas.len() > 1 && !status.replicas[replica].in_step;
    let (began, pinner) =
        (Instant::now(), client.with_patience(if is_straggler { STRAGGLER_PATIENCE } else { PATIENCE }));
    loop {
        let (pin, copies_agree) = pinner.pin_to_check(replica, wanted).await.context(NoPin(replica))?;
        let observed = Observed::download(client, catalog, &pin, &status.programs, copies_agree).await;
        pin.release().await;
        match observed {
            Err(error) if error.downcast_ref().is_some_and(is_interruption) && began.elapsed() < PATIENCE => {
                eprintln!("Beginning again: {error:#}");
            }
            observed => return observed,
        }
    }
}

/// A program that the cluster runs, with the cluster's own parameters and model, unless this binary lacks it.
async fn reference_for(client: &Client, catalog: &Catalog, program: &ProgramInfo) -> Result<Option<OneMachine>> {
    if catalog.type_of(&program.name).is_none() {
        return Ok(None);
    }
    let mut spec = ProgramSpec::from(program.name.as_str());
    spec.parameters.extend(program.parameters.clone());
    if let Some(digest) = &program.model {
        spec.model =
            Some(ModelFile::new(&client.model_text(digest).await.context("cannot fetch the cluster's model")?));
    }
    OneMachine::new(catalog, spec).map(Some)
}
