//! `tidewater bench`: the synthetic workload against a cluster, measured and then verified.

use std::convert::Infallible;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidewater_bench::{
    Abuse, Check, EarlierRun, Expected, Fault, Fingerprint, Greed, Plan, Progress, ReadMix, Report, Sender, Session,
    Start, await_quiet, can_sample, check_agreement,
};
use tidewater_client::{Client, Credentials, Error as ClientError, Stamped, Status, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;
use tidewater_compute::Catalog;
use tidewater_settings as settings;
use tidewater_workload::Share;
use tokio::task::spawn_blocking;

use super::up;
use super::up::scratch::{self, Scratch};
use crate::workload;
use tidewater_process::supervisor::stop_requested;
use tidewater_verify as verify;

/// How long a question may be refused before the benchmark gives up: enough for several recoveries of a large cluster.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(600);

#[derive(Debug, clap::Args)]
#[group(skip)]
#[command(mut_arg("url", |url| url.env(None).default_value(None).help(
    "Use this running cluster, and fill it with synthetic data, instead of starting one. Give several gateways, \
     separated by commas. If it runs on this machine, give its --dir too, to see its CPU and memory"
)))]
#[command(mut_arg("window", |window| window.help(
    "Give the cluster this window, as in 7d. A cluster that has one is sent only calls, spread over days that pass as \
     fast as the rate allows, and its edges leave by the window"
)))]
pub struct Arguments {
    /// How long the stream lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    duration: u32,
    /// Reads a second, of subscribers chosen by Zipf's law
    #[arg(long, default_value_t = 1_000)]
    reads: u32,
    #[command(flatten)]
    read_mix: ReadMix,
    /// How many substreams the stream has. Each has a thread
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=256))]
    writers: u32,
    /// How many batches each substream may have on their way. With 1, an update also waits for the batch before its own
    #[arg(long, value_name = "BATCHES", default_value = "8", env = "BENCH_IN_FLIGHT")]
    in_flight: NonZero<usize>,
    /// Send one part of the substreams and reads, such as 1/4. Give every machine the same other options. Part 0 verifies
    #[arg(long, value_name = "INDEX/COUNT", requires = "start_at")]
    share: Option<Share>,
    /// Start the stream at this time, in Unix seconds
    #[arg(long, value_name = "TIME", requires = "loaded")]
    start_at: Option<u32>,
    /// Record apart what is due from this second on, so that `judge` leaves it out of its percentiles
    #[arg(long, value_name = "SECOND")]
    overtime_from: Option<u32>,
    /// Load the graph as chunks in the object store, not through the log
    #[arg(long)]
    bulk: bool,
    /// Load one slice of the graph, such as 3/16, and stop. Many machines can load their slices at once
    #[arg(long, value_name = "INDEX/COUNT", conflicts_with = "loaded")]
    load_only: Option<Share>,
    /// The cluster has the graph already
    #[arg(long)]
    loaded: bool,
    /// It has had these runs too, with the same workload and writers. This one carries on where they stopped
    #[arg(long, value_name = "RATExSECONDS,...", value_delimiter = ',', requires = "loaded")]
    after: Vec<EarlierRun>,
    /// Before the stream, wait up to this long for vertices to stop moving
    #[arg(long, value_name = "SECONDS")]
    settle: Option<u32>,
    /// Download every edge, starting at this second
    #[arg(long, value_name = "SECOND")]
    export_at: Option<u32>,
    /// Harm nodes on this machine, as in kill:worker@20,freeze:gateway-0@30+8,slow:leader@healed+10,wipe:replica@healed.
    /// `worker`, `leader` and `replica` are of the replica that answers, `log-leader` and `log-follower` are coordinators,
    /// and `healed` waits out the fault before
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Set a greedy reader on the cluster during the stream. A cluster that is started for this has tokens
    #[arg(long, value_name = "ABUSE,...", value_delimiter = ',')]
    greedy: Vec<Abuse>,
    /// The greedy reader's own token, on a running cluster
    #[arg(long, env = "BENCH_GREEDY_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    greedy_token: Option<String>,
    /// How to check the answers at the end
    #[arg(long, value_name = "HOW", default_value = "full")]
    verify: Verification,
    /// How many subscribers --verify sampled works out from scratch. Each may depend on millions of contacts
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=1024))]
    samples: u32,
    /// Print the graph's fingerprint, for --fingerprint, and stop. This needs no cluster. With --window, or the --url of a
    /// cluster that has one, it is that of the graph after the stream, so give the run's workload, --writers and --duration
    #[arg(long, conflicts_with_all = ["loaded", "load_only", "fingerprint"])]
    fingerprint_only: bool,
    /// What --fingerprint-only printed. It saves verification a pass over the whole graph
    #[arg(long, value_name = "EDGES:CHECKSUM")]
    fingerprint: Option<Fingerprint>,
    /// A remark on how the cluster was set up, for the report and for `judge`
    #[arg(long = "note", value_name = "TEXT")]
    notes: Vec<String>,
    /// Also write the report here as JSON, with a line of figures for every second
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    workload: workload::Options,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    cluster: scratch::Options,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Verification {
    /// Recompute everything from the log, and compare the graph's checksum with the generator's
    Full,
    /// For graphs too big for one machine: the checksum, and some subscribers' results of `fraud` or `suspicion`
    Sampled,
    /// Not at all
    None,
}

#[derive(Serialize)]
struct Outcome {
    load_s: f64,
    /// Absent if there was no wait, or if vertices were still moving when it ended.
    settled_s: Option<f64>,
    /// Whether the cluster ran the default program, with the built-in model.
    shipped_score: bool,
    notes: Vec<String>,
    /// What was checked and found right.
    verified: Vec<String>,
    /// The kinds of those checks.
    passed: Vec<Check>,
    /// What was not checked.
    unverified: Vec<String>,
    /// Why the run does not count.
    failure: Option<String>,
    #[serde(flatten)]
    report: Report,
}

pub async fn run(arguments: Arguments, catalog: &Catalog) -> Result<()> {
    tidewater_process::open_files::reserve_descriptors();
    // Made before any cluster is started, to refuse bad options early.
    let plan = arguments.plan(arguments.workload.assumed_window())?;
    if arguments.fingerprint_only {
        return print_fingerprint(&arguments, &plan).await;
    }
    let stop = stop_requested()?;
    let mut scratch = None;
    let work = async {
        if arguments.connection.has_url() {
            ensure!(
                arguments.cluster.flags.is_empty(),
                "--url names a cluster that is running, so options for starting one do not apply"
            );
            let listing = arguments.cluster.dir.as_ref().map(|dir| dir.join(up::REPORT_FILE));
            let connection = &arguments.connection;
            let greedy = Credentials { token: arguments.greedy_token.clone(), ..connection.credentials()? };
            return measure(&arguments, catalog, connection.client()?, listing, (connection.urls(), &greedy)).await;
        }
        // The targets and the earlier figures are for `fraud`.
        let cluster = arguments.cluster.with_programs_unless_chosen("fraud");
        let (started, greedy) = if arguments.greedy.is_empty() {
            (Scratch::start(&cluster)?, Credentials::default())
        } else {
            Scratch::start_with_tokens(&cluster)?
        };
        let scratch = scratch.insert(started);
        let ((urls, client), listing) = (scratch.ready().await?, scratch.listing());
        scratch.during(measure(&arguments, catalog, client, Some(listing), (&urls, &greedy))).await
    };
    let outcome = tokio::select! {
        biased;
        () = stop => Err(anyhow::anyhow!("interrupted")),
        outcome = work => outcome,
    };
    if let Some(scratch) = scratch {
        scratch.stop().await;
    }
    outcome
}

async fn print_fingerprint(arguments: &Arguments, plan: &Plan) -> Result<()> {
    let window = if arguments.connection.has_url() {
        arguments.connection.client()?.status(Wanted::LATEST).await?.value.window_s
    } else {
        arguments.cluster.window
    };
    if let Some(window) = window {
        let expected = Expected::after(&arguments.plan(Some(window))?, None)?;
        eprintln!("The stream will leave {expected}.");
        println!("{}", expected.fingerprint());
    } else {
        ensure!(!arguments.workload.fields, "with --fields, give --window, or the --url of a cluster that has one");
        println!("{}", Fingerprint::of_base(&plan.world));
    }
    Ok(())
}

impl Arguments {
    fn plan(&self, window: Option<u32>) -> Result<Plan> {
        let seconds = |count: u32| Duration::from_secs(count.into());
        let sender = Sender {
            share: self.share.unwrap_or(Share::WHOLE),
            start: self.start_at.map(|time| SystemTime::UNIX_EPOCH + seconds(time)),
            overtime_from: self.overtime_from.map(seconds),
        };
        let plan = Plan {
            world: self.workload.world(window)?,
            traffic: self.workload.traffic()?,
            duration: seconds(self.duration),
            earlier: self.after.clone(),
            writers: self.writers,
            in_flight: self.in_flight,
            reads: f64::from(self.reads) / f64::from(sender.share.count()),
            read_mix: self.read_mix,
            export_at: self.export_at.map(seconds),
            faults: self.faults.clone(),
            sender,
        };
        let fixed_start = |fault: &Fault| if let Start::At(at) = fault.start { Some(at) } else { None };
        let mut starts = plan.faults.iter().filter_map(fixed_start).chain(plan.export_at);
        ensure!(starts.all(|at| at < plan.duration), "faults and exports must start within --duration");
        ensure!(self.overtime_from < Some(self.duration), "the overtime must start within --duration");
        Ok(plan)
    }

    fn save(&self, outcome: &Outcome) -> Result<()> {
        let Some(path) = &self.out else { return Ok(()) };
        std::fs::write(path, serde_json::to_vec(outcome)?).with_context(|| format!("cannot write {}", path.display()))
    }
}

async fn measure(
    arguments: &Arguments,
    catalog: &Catalog,
    client: Client,
    listing: Option<PathBuf>,
    (urls, greedy): (&[String], &Credentials),
) -> Result<()> {
    // A cluster that refuses is at least there, which one at a mistyped address never will be.
    if let Err(error @ ClientError::Unreachable { .. }) = client.status(Wanted::LATEST).await {
        return Err(error.into());
    }
    let client = client.with_patience(RECOVERY_PATIENCE);
    let status = client.status(Wanted::LATEST).await?.value;
    let plan = &arguments.plan(status.window_s)?;
    ensure!(
        status.vertices == 0 || arguments.loaded || arguments.load_only.is_some(),
        "the cluster is not empty; if it holds this very graph, give --loaded"
    );
    ensure!(
        arguments.verify != Verification::Sampled || status.programs.iter().any(can_sample),
        "--verify sampled can check none of this cluster's programs; give --verify full, or none"
    );
    if arguments.start_at.is_some() {
        // A run starts on a whole second of its session, so all senders' sessions begin on one of the clock's.
        let into_second = SystemTime::UNIX_EPOCH.elapsed()?.subsec_nanos();
        tokio::time::sleep(Duration::from_secs(1).saturating_sub(Duration::from_nanos(into_second.into()))).await;
    }
    let (session, began) = (Session::new(client.clone(), listing), Instant::now());
    if !arguments.loaded {
        let loaded = session.load(&plan.world, arguments.load_only.unwrap_or(Share::WHOLE), arguments.bulk).await?;
        eprintln!("Loaded in {:.1} s; the cluster has {} edges.", began.elapsed().as_secs_f64(), loaded.edges);
    }
    if arguments.load_only.is_some() {
        return Ok(());
    }
    let (load_s, mut settled_s) = (began.elapsed().as_secs_f64(), None);
    if let Some(limit) = arguments.settle {
        settled_s = session.settle(Duration::from_secs(limit.into())).await?.map(|took| took.as_secs_f64());
        eprintln!(
            "{}",
            settled_s.map_or("Vertices are still moving.".into(), |took| format!("Settled in {took:.0} s."))
        );
    }
    eprintln!("Streaming for {} s.", arguments.duration);
    let greed = (!arguments.greedy.is_empty()).then(|| Greed::start(&arguments.greedy, urls, greedy, &plan.world));
    let greed = greed.transpose()?;
    let report = tokio::select! {
        report = session.run(plan) => report?,
        never = report_progress(&session) => match never {},
    };
    let report = Report { greedy_reader: greed.map(Greed::stop).unwrap_or_default(), ..report };
    drop(session);

    let mut outcome = Outcome {
        load_s,
        settled_s,
        shipped_score: runs_shipped_score(&status, catalog),
        notes: arguments.notes.clone(),
        verified: Vec::new(),
        passed: Vec::new(),
        unverified: Vec::new(),
        failure: Some("its verification did not finish".into()),
        report,
    };
    // Verifying a large graph takes long, and the figures should outlast an interruption. An error shows at the end.
    _ = arguments.save(&outcome);
    let checked = check(arguments, catalog, plan, &client, &mut outcome).await;
    outcome.failure = checked.as_ref().err().map(|error| format!("{error:#}"));
    arguments.output.print(&outcome, |it| {
        let unverified = it.unverified.iter().map(|what| format!("NOT VERIFIED: {what}"));
        Vec::from_iter([it.report.to_string()].into_iter().chain(it.verified.clone()).chain(unverified)).join("\n")
    })?;
    arguments.save(&outcome)?;
    checked
}

fn runs_shipped_score(status: &Status, catalog: &Catalog) -> bool {
    let shipped = settings::Engine::default().programs(catalog).unwrap_or_default();
    shipped.first().is_some_and(|shipped| {
        let model = shipped.model.as_ref().map(|model| model.digest().to_string());
        status.programs.iter().any(|it| it.name == shipped.name && it.model == model && it.switched_off.is_none())
    })
}

/// Lets whoever watches a long run see that it has gone wrong.
async fn report_progress(session: &Session) -> Infallible {
    loop {
        tokio::time::sleep(Duration::from_secs(60)).await;
        let Progress { shown_updates, freshness_max, unanswered_reads } = session.take_progress();
        eprintln!(
            "In the last minute: {shown_updates} updates showed, up to {} ms late; {unanswered_reads} reads unanswered.",
            freshness_max.as_millis()
        );
    }
}

async fn check(
    arguments: &Arguments,
    catalog: &Catalog,
    plan: &Plan,
    client: &Client,
    outcome: &mut Outcome,
) -> Result<()> {
    let Arguments { verify: how, samples, fingerprint, .. } = *arguments;
    ensure!(outcome.report.is_complete(), "the cluster never caught up with the stream");
    let (tried, planned) = (outcome.report.faults.len(), plan.faults.len());
    ensure!(
        tried == planned,
        "the cluster healed so slowly that only {tried} of {planned} faults fell within the stream"
    );
    if how == Verification::None || plan.sender.share.index() > 0 {
        outcome.unverified.push("The graph, or any result.".into());
        return Ok(());
    }
    eprintln!("Verifying.");
    if plan.sender.share.count() > 1 {
        await_quiet(client).await?;
    }
    let began = Instant::now();
    let mut passed = |check: Check, what: String| {
        eprintln!("After {:.0} s: {what}", began.elapsed().as_secs_f64());
        outcome.verified.push(what);
        outcome.passed.push(check);
    };
    let Stamped { cutoff, value: status, .. } = client.status(Wanted::LATEST).await?;
    let plan = plan.clone();
    let expected = spawn_blocking(move || Expected::after(&plan, fingerprint)).await??;
    expected.check_graph(&status)?;
    passed(Check::Checksum, format!("The graph's checksum is the generator's, over {expected}."));
    if how == Verification::Sampled {
        let checked = expected.check_sample(client, cutoff, samples).await?;
        checked.verified.into_iter().for_each(|what| passed(Check::Results, what));
        outcome.unverified = checked.unverified;
    }
    if how == Verification::Full {
        let verdict = verify::verify(client, catalog, Wanted::LATEST).await?;
        if verdict.is_wrong() {
            bail!("{verdict}");
        }
        passed(Check::Results, verdict.to_string());
    }
    check_agreement(client, cutoff).await?.into_iter().for_each(|what| passed(Check::Digests, what));
    Ok(())
}
