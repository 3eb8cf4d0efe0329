//! `tidewater convert`: gives each seat of a replicated log all that a stopped cluster's old logs have.
//!
//! Every record keeps its position, so the identity, the checkpoints and what clients hold all stay true. The old logs
//! lose nothing, and a conversion that is interrupted anywhere is simply made again.

mod anchors;
mod draft;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tidewater_cluster::control::Control;
use tidewater_host::{Entry, Host, Log, LogError, LogName, LogReader, PerLog};
use tidewater_model::Position;
use tidewater_protocol::log_fault::trial;
use tidewater_settings::{self as settings, Settings, Written, required};
use tidewater_storage::{LogLabel, LogSpec};
use tokio::time::timeout;

use self::draft::Step;
pub use self::draft::{Drafter, Target};
use crate::node;

const BATCH_BYTES: usize = 4 << 20;
/// What a record counts for besides its bytes, so that a batch of empty ones ends too.
const RECORD_OVERHEAD_BYTES: usize = 32;
/// How long the old logs may keep a record that they are known to have.
const READ_LIMIT: Duration = Duration::from_secs(120);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The old logs, as `log` named them: kafka://HOST:PORT,... or a folder
    ///
    /// Stop every node but Kafka. In the settings, list five coordinators, of which three are the old ones, and set
    /// `log = "replicated"`. Start those five with --await-conversion, run this, and then start all nodes as usual.
    #[arg(long, value_name = "LOG")]
    from: Written<LogSpec>,
    /// Write to a stopped coordinator's `dir`, and do not ask the coordinators. Give it once for each, in their order
    #[arg(long, value_name = "DIR")]
    into: Vec<PathBuf>,
    /// Take the old logs as they are, though they may lack acknowledged writes
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    common: settings::CommonFlags,
}

pub async fn run(Arguments { from, into, accept_loss, common }: Arguments) -> Result<()> {
    let mut settings = common.resolve(Settings::default())?;
    let LogSpec::Replicated(label) = (**required(&settings.cluster.log, "cluster", "log")?).clone() else {
        bail!("the settings must be those that the cluster is to have; set `log = \"replicated\"` under [cluster]");
    };
    let seats = settings.cluster.seats()?;
    ensure!(into.is_empty() || into.len() == seats.len(), "give --into for each of the {} coordinators", seats.len());
    match &*from {
        // Opening it would make a blank one.
        LogSpec::Folder(folder) => ensure!(folder.join("control").is_dir(), "there are no logs in {from}"),
        LogSpec::Kafka(_) => node::prepare(&from, node::KAFKA_PATIENCE)?,
        LogSpec::Replicated(_) => bail!("--from must be Kafka or a folder. For other seats, back up and restore"),
    }
    settings.cluster.log = Some(from.clone());
    let old = node::host(&settings, None)?;
    let control = timeout(READ_LIMIT, Control::connect(&old)).await.context("the old logs take no records")??;
    ensure!(control.read(|state| state.name().is_some() || state.term() > 0), "no cluster has run on {from}");
    node::ensure_own_topics(&settings, &control).await?;
    let targets = match into.is_empty() {
        true => {
            seats.into_iter().map(|address| Target::Coordinator { address, network: old.network.clone() }).collect()
        }
        false => try_join_all(into.iter().map(|dir| Target::folder(dir, &label))).await?,
    };
    let ends = convert(&old, &control, &targets, &label, accept_loss).await?;
    println!("{} coordinators now have the updates to position {}.", targets.len(), ends.updates);
    println!("Start them without --await-conversion, and start the other nodes, all with these settings.");
    println!(
        "The old logs have lost nothing, but start no node on them again. Once the cluster runs, you may delete them."
    );
    Ok(())
}

/// Copies the logs of the `old` host, which `control` follows, to each of the seats. Returns where they end.
pub async fn convert(
    old: &Host,
    control: &Control,
    seats: &[Target],
    label: &LogLabel,
    accepts_loss: bool,
) -> Result<PerLog<Position>> {
    let origin = getrandom::u64()? | 1;
    let on_all = async |step: Step| try_join_all(seats.iter().map(|seat| seat.take(origin, step.clone()))).await;
    let notes = on_all(Step::ShowAnchors).await?;
    let (mut firsts, mut ends) = (PerLog::default(), PerLog::default());
    for name in LogName::BOTH {
        ends[name] = name.of(old).proven_end(trial(name)).await.with_context(|| cannot_read(name))?;
        firsts[name] = first_kept(&**name.of(old), ends[name]).await.with_context(|| cannot_read(name))?;
    }
    match anchors::check(control, ends, &notes).await {
        Err(error) if accepts_loss => tracing::warn!("taking the old logs as they are, though {error:#}"),
        outcome => outcome.context(
            "the old logs may lack acknowledged writes, so nothing is converted. Put back what is missing, run \
             `tidewater rebuild` on the old settings, or give --accept-loss",
        )?,
    }

    let begin = |seat| Step::Begin { label: label.as_str().into(), seat, seats: seats.len(), firsts };
    try_join_all(seats.iter().enumerate().map(|(number, seat)| seat.take(origin, begin(number)))).await?;
    for log in LogName::BOTH {
        tracing::info!("copying positions {} to {} of {}", firsts[log], ends[log], describe(log));
        let (mut reader, mut payloads, mut bytes) = (log.of(old).read_after(firsts[log] - 1), Vec::new(), 0);
        for position in firsts[log]..=ends[log] {
            let entry = next(&mut *reader).await.with_context(|| cannot_read(log))?;
            ensure!(entry.position == position, "{} has no position {position}", describe(log));
            bytes += entry.payload.len() + RECORD_OVERHEAD_BYTES;
            payloads.push(entry.payload);
            if bytes >= BATCH_BYTES || position == ends[log] {
                on_all(Step::Append { log, payloads: std::mem::take(&mut payloads) }).await?;
                bytes = 0;
            }
        }
    }
    on_all(Step::Finish).await?;
    for name in LogName::BOTH {
        ensure_still(&**name.of(old), ends[name])
            .await
            .with_context(|| format!("cannot convert {}", describe(name)))?;
    }
    on_all(Step::Clear).await?;
    on_all(Step::Install).await?;
    Ok(ends)
}

/// The first position that has not been trimmed.
async fn first_kept(log: &dyn Log, end: Position) -> Result<Position, LogError> {
    let (mut trimmed, mut kept) = (0, end + 1);
    while trimmed + 1 < kept {
        let position = if trimmed == 0 { 1 } else { trimmed.midpoint(kept) };
        match next(&mut *log.read_after(position - 1)).await {
            Err(LogError::Trimmed(_)) => trimmed = position,
            outcome => kept = outcome.map(|_| position)?,
        }
    }
    Ok(kept)
}

/// Fails if some node has appended after `end`. What the log adds by itself is of no account.
async fn ensure_still(log: &dyn Log, end: Position) -> Result<()> {
    let mut reader = log.read_after(end);
    for _ in end..log.end_hint().await? {
        ensure!(
            next(&mut *reader).await?.payload.is_empty(),
            "a node still writes to it; stop all, and run this again"
        );
    }
    Ok(())
}

async fn next(reader: &mut dyn LogReader) -> Result<Entry, LogError> {
    let silence = |_| Err(LogError::Unavailable(format!("no record in {READ_LIMIT:?}")));
    timeout(READ_LIMIT, reader.next()).await.unwrap_or_else(silence)
}

fn describe(log: LogName) -> &'static str {
    match log {
        LogName::Updates => "the update log",
        LogName::Control => "the control log",
    }
}

fn cannot_read(log: LogName) -> String {
    format!("cannot read {}. If it is damaged, run `tidewater rebuild` first", describe(log))
}
