//! One module a command. Each has its `Arguments`, and a `run` that takes them.

mod advance;
mod bench;
mod certificates;
mod completions;
mod convert;
mod coordinator;
mod demo;
mod evidence;
mod explain;
mod export;
mod feed;
mod flag;
mod forget;
mod gateway;
mod get;
mod init;
mod judge;
mod kafka;
mod mark;
mod migration;
mod program;
mod query;
mod rebuild;
mod restore;
mod retire;
mod review;
mod rings;
mod rule;
mod shadow;
mod simulate;
mod skip;
mod sources;
mod status;
mod token;
mod trust;
mod up;
mod worker;

use anyhow::{Context, Result};
use tidewater_command::help::Heading;
use tidewater_compute::Catalog;
use tidewater_inquiry::Scorers;
use tidewater_model::Change;
use tidewater_node::seat::folder::{KEEPER_COMMAND, keep_seat};
use tidewater_offline::{model, run, train};
use tokio::runtime::{Builder, Runtime};
use {tidewater_backup as backup, tidewater_import as import, tidewater_snapshots as past, tidewater_verify as verify};

/// How the help and the manual list the commands.
pub const HEADINGS: &[Heading] = &[
    ("Everyday commands", "demo up import feed status get explain rings flag query export backup"),
    ("Investigating", "clear unflag forget mark review rule evidence case snapshot history threshold"),
    ("Scores and programs", "train model shadow program run"),
    ("Deploying", "init coordinator worker gateway certificates token"),
    ("Operating", "advance retire imports sources migration verify checksum"),
    ("Recovering", "restore rebuild convert skip trust"),
    ("Other tools", "simulate bench judge kafka completions"),
];

/// Everything that `tidewater` can be asked to do.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Watch a cluster score a simulated stream of calls
    Demo(Box<demo::Arguments>),
    /// Load calls from files of CSV, JSON lines or Parquet, each row once
    Import(Box<import::Arguments>),
    /// List the imported files, or undo an import
    #[command(subcommand)]
    Imports(import::undo::Arguments),
    /// Take calls from a Kafka topic, or send alerts to one
    #[command(subcommand)]
    Feed(Box<feed::Arguments>),
    /// Show the state of a cluster
    Status(status::Arguments),
    /// Show a subscriber's community and score
    Get(get::Arguments),
    /// Say why a subscriber has its score
    Explain(explain::Arguments),
    /// Show the most suspicious communities
    Rings(rings::Arguments),
    /// Show the numbers to review next, or save the verdicts on them
    Review(review::Arguments),
    /// Print a ring as evidence: its members, their calls and the reasons for their scores, as JSON
    Evidence(evidence::Arguments),
    /// Mark subscribers as known fraud
    Flag(flag::Arguments),
    /// Mark subscribers as known to be honest
    Clear(flag::Arguments),
    /// Take either mark away
    Unflag(flag::Arguments),
    /// Drop a number's calls, activity and mark, and ignore its late calls, as when it gets a new owner
    Forget(forget::Arguments),
    /// Show who flagged or cleared a subscriber, when and why
    Mark(mark::Arguments),
    /// Ask a question in SQL, which one superstep answers
    Query(query::Arguments),
    /// Store, try, list or drop the rules that raise alerts
    #[command(subcommand)]
    Rule(rule::Arguments),
    /// Save the present scores of suspects, so that `history` can tell them later
    Snapshot(past::snapshot::Arguments),
    /// Show a number's results in past snapshots
    History(past::history::Arguments),
    /// Choose the score at which to alert, by how many alerts a day a team can review
    Threshold(past::threshold::Arguments),
    /// Check every snapshot and case, and give a checksum to those that earlier releases saved without one
    Checksum(past::checksum::Arguments),
    /// Save a ring as a case, and follow it through changes of label
    #[command(subcommand)]
    Case(past::case::Arguments),
    /// Write a whole table of one superstep, as CSV or Parquet
    Export(export::Arguments),
    /// Recompute a superstep from the log on this machine, and compare every value and owner
    Verify(verify::Arguments),
    /// Copy a cluster, running or halted, to a folder or S3: a checkpoint, the log since, and the settings
    Backup(backup::Arguments),
    /// Make a new cluster from a backup, before its nodes start. On one machine, use `up --restore`
    Restore(Box<restore::Arguments>),
    /// Give a cluster new logs when its own have lost updates, from a checkpoint and the coordinators' copies
    Rebuild(Box<rebuild::Arguments>),
    /// Move a stopped cluster's logs from Kafka or a folder to its coordinators. On one machine, `up` does so itself
    Convert(Box<convert::Arguments>),
    /// Have a halted cluster go on without the record that it cannot read
    ///
    /// That position of the log then counts as empty for ever: in every recovery, in backups and in `verify`. So first
    /// try to put back what is missing and restart a worker, and take a backup.
    Skip(skip::Arguments),
    /// List the sources of updates, close their gaps, or hand one to another token
    #[command(subcommand)]
    Sources(sources::Arguments),
    /// Take a worker out of a cluster
    Retire(retire::Arguments),
    /// Try programs, a model or a release on one replica, compare it with the others, and promote it
    #[command(subcommand)]
    Shadow(shadow::Arguments),
    /// Have a replica served again although its results have differed from another's
    ///
    /// Nothing says which of two is right, so check it with `tidewater verify` at once. The other stays halted, with its
    /// own checkpoints, until one of its workers is restarted. It then starts from this one's.
    Trust(trust::Arguments),
    /// Move the end of a cluster's window, to a date or to now
    ///
    /// Calls are taken up to there. Until its first call a cluster may be given any date, and then only later ones.
    ///
    /// `now` also says that the clocks are right, which a cluster doubts after a long stop. Check the date on the workers'
    /// machines first. If it is ahead, the next call without a time empties the graph for good.
    Advance(advance::Arguments),
    #[command(hide = true)]
    ConfirmTime {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        ignored: Vec<String>,
    },
    /// Switch one of a cluster's programs off, or on again after it has failed
    #[command(subcommand)]
    Program(program::Arguments),
    /// Pause, cap or resume the movement of vertices
    Migration(migration::Arguments),
    /// Measure a cluster under a simulated load, and verify its answers
    Bench(Box<bench::Arguments>),
    /// Judge a drill: hold the reports of `bench` and a log of faults against the targets
    Judge(judge::Arguments),
    /// Write a synthetic call graph and its stream to a folder
    Simulate(Box<simulate::Arguments>),
    /// Compute a program on a file of calls, on this machine and with no cluster
    Run(Box<run::Arguments>),
    /// Make a model for the learned score from calls, flags and known outcomes
    Train(Box<train::Arguments>),
    /// Bring your own model for the learned score
    #[command(subcommand)]
    Model(model::Arguments),
    /// Run a whole cluster on this machine
    Up(Box<up::Arguments>),
    /// Write the settings, certificates and first tokens for a cluster of several machines
    Init(Box<init::Arguments>),
    /// Run a worker, which holds a part of the graph and computes on it
    Worker(Box<worker::Arguments>),
    /// Run a coordinator, which decides which workers make up the cluster
    Coordinator(Box<coordinator::Arguments>),
    #[command(name = KEEPER_COMMAND, hide = true)]
    KeepSeat,
    /// Run a gateway, which serves the HTTP API
    Gateway(Box<gateway::Arguments>),
    /// Start Kafka, to try a feed on
    #[command(subcommand)]
    Kafka(kafka::Arguments),
    /// Make the certificates for TLS between nodes and on the gateways
    Certificates(certificates::Arguments),
    /// Make a bearer token for the gateways
    Token(token::Arguments),
    /// Print a completion script for a shell
    Completions(completions::Arguments),
}

impl Command {
    /// Carries the command out.
    pub fn run(self, catalog: Catalog, scorers: Scorers) -> Result<()> {
        match self {
            Self::Import(arguments) => block_on(import::run(*arguments)),
            Self::Imports(arguments) => block_on(import::undo::run(arguments)),
            Self::Feed(arguments) => block_on(feed::run(*arguments)),
            Self::Status(arguments) => block_on(status::run(arguments)),
            Self::Get(arguments) => block_on(get::run(arguments)),
            Self::Explain(arguments) => block_on(explain::run(arguments)),
            Self::Review(arguments) => block_on(review::run(arguments)),
            Self::Rings(arguments) => block_on(rings::run(arguments)),
            Self::Evidence(arguments) => block_on(evidence::run(arguments)),
            Self::Flag(arguments) => block_on(flag::run(arguments, Change::Flag)),
            Self::Clear(arguments) => block_on(flag::run(arguments, Change::Clear)),
            Self::Unflag(arguments) => block_on(flag::run(arguments, Change::Unflag)),
            Self::Forget(arguments) => block_on(forget::run(arguments)),
            Self::Mark(arguments) => block_on(mark::run(arguments)),
            Self::Query(arguments) => block_on(query::run(arguments)),
            Self::Snapshot(arguments) => block_on(past::snapshot::run(arguments)),
            Self::Threshold(arguments) => block_on(past::threshold::run(arguments)),
            Self::History(arguments) => block_on(past::history::run(arguments)),
            Self::Checksum(arguments) => block_on(past::checksum::run(arguments)),
            Self::Case(arguments) => block_on(past::case::run(arguments)),
            Self::Export(arguments) => block_on(export::run(arguments)),
            Self::Verify(arguments) => block_on(verify::run(arguments, &catalog)),
            Self::Backup(arguments) => block_on(backup::run(arguments)),
            Self::Restore(arguments) => block_on_this_thread(restore::run(*arguments, &catalog)),
            Self::Rebuild(arguments) => block_on_this_thread(rebuild::run(*arguments)),
            Self::Convert(arguments) => block_on_this_thread(convert::run(*arguments)),
            Self::Skip(arguments) => block_on(skip::run(arguments)),
            Self::Sources(arguments) => block_on(sources::run(arguments)),
            Self::Retire(arguments) => block_on(retire::run(arguments)),
            Self::Shadow(arguments) => block_on(shadow::run(arguments)),
            Self::Trust(arguments) => block_on(trust::run(arguments)),
            Self::Advance(arguments) => block_on(advance::run(arguments)),
            Self::ConfirmTime { .. } => advance::confirm_time(),
            Self::Rule(arguments) => block_on(rule::run(arguments)),
            Self::Program(arguments) => block_on(program::run(arguments)),
            Self::Migration(arguments) => block_on(migration::run(arguments)),
            Self::Demo(arguments) => block_on(demo::run(*arguments)),
            Self::Bench(arguments) => block_on(bench::run(*arguments, &catalog)),
            Self::Judge(arguments) => judge::run(&arguments),
            Self::Simulate(arguments) => simulate::run(*arguments),
            Self::Run(arguments) => run::run(*arguments, &catalog, &scorers),
            Self::Model(arguments) => model::run(arguments),
            Self::Train(arguments) => train::run(*arguments),
            Self::Up(arguments) => block_on_this_thread(up::run(*arguments, &catalog)),
            Self::Init(arguments) => init::run(*arguments),
            Self::Worker(arguments) => block_on_this_thread(worker::run(*arguments, catalog)),
            Self::Coordinator(arguments) => block_on_this_thread(coordinator::run(*arguments, &catalog)),
            Self::KeepSeat => block_on_this_thread(keep_seat()),
            Self::Gateway(arguments) => block_on(gateway::run(*arguments, catalog, scorers)),
            Self::Kafka(arguments) => block_on_this_thread(kafka::run(arguments)),
            Self::Certificates(arguments) => certificates::run(arguments),
            Self::Token(arguments) => token::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}

/// Runs an asynchronous command on all cores.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_last(Runtime::new().context("cannot start threads")?, command)
}

/// Runs an asynchronous command on this thread alone, for processes of which a machine may hold a thousand.
fn block_on_this_thread(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_last(Builder::new_current_thread().enable_all().build().context("cannot start I/O")?, command)
}

/// Leaves the runtime to end with the process. Shutting it down would pull the timers from under any thread that outlives
/// the command, such as a worker's computing thread, a feed's monitor or an importer's reader, and that would panic.
fn run_last(runtime: Runtime, command: impl Future<Output = Result<()>>) -> Result<()> {
    let outcome = runtime.block_on(command);
    std::mem::forget(runtime);
    outcome
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_thread_that_outlives_its_command_keeps_its_timers() {
        let ((ended, has_ended), mut thread) = (mpsc::channel(), None);
        let command = async {
            let runtime = tokio::runtime::Handle::current();
            thread = Some(std::thread::spawn(move || {
                has_ended.recv().unwrap();
                runtime.block_on(async { tokio::time::sleep(Duration::from_millis(200)).await });
            }));
            Ok(())
        };
        block_on(command).unwrap();
        ended.send(()).unwrap();
        thread.unwrap().join().unwrap();
    }
}
