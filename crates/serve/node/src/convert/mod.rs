//! Giving each seat all that a stopped cluster's old logs have.
//!
//! Every record keeps its position, so the identity, the checkpoints and what clients hold all stay true. The old logs
//! lose nothing, and a conversion that is interrupted anywhere is simply made again.

mod anchors;
mod draft;
mod folder;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use tidewater_cluster::control::Control;
use tidewater_host::{Entry, Host, Log, LogError, LogName, LogReader, PerLog};
use tidewater_model::Position;
use tidewater_protocol::log_fault::trial;
use tidewater_settings::Settings;
use tidewater_storage::{LogLabel, LogSpec, open_log};
use tokio::runtime::Handle;
use tokio::time::timeout;

use self::draft::Step;
pub use self::draft::{Drafter, Target};
pub use self::folder::convert_folder;

const BATCH_BYTES: usize = 4 << 20;
/// What a record counts for besides its bytes, so that a batch of empty ones ends too.
const RECORD_OVERHEAD_BYTES: usize = 32;
/// How long the old logs may keep a record that they are known to have.
const READ_LIMIT: Duration = Duration::from_secs(120);

/// A world whose logs are an earlier release's.
pub fn old_host(settings: &Settings, logs: &LogSpec) -> Result<Host> {
    ensure!(
        !matches!(logs, LogSpec::Replicated(_)),
        "only Kafka or a folder is converted. For other voters, back up and restore"
    );
    let open = |name| open_log(logs, name, &Handle::current());
    crate::host_on(settings, open("updates")?, open("control")?)
}

/// Who can tell how far the old logs had come, besides the store.
pub enum Witnesses {
    /// Those whose folders the seats are given, which must be most.
    InSeats,
    /// Those that have shown these notes, which must be most.
    Shown(Vec<Bytes>),
    /// The logs are voters', which have none.
    None,
}

/// A copy of some logs to each seat.
pub struct Conversion<'a> {
    /// Has the logs to copy.
    pub old: &'a Host,
    /// What their cluster must be called, if they could be another's.
    pub name: Option<String>,
    /// Who knows how far they had come.
    pub witnesses: Witnesses,
    /// In their order.
    pub seats: &'a [Target],
    /// That of the new logs.
    pub label: &'a LogLabel,
    /// Whether to copy logs that may lack acknowledged writes.
    pub accepts_loss: bool,
}

impl Conversion<'_> {
    /// Returns where the logs end.
    pub async fn run(self) -> Result<PerLog<Position>> {
        let (&Self { old, seats, label, .. }, origin) = (&self, getrandom::u64()? | 1);
        let on_all = async |step: Step| try_join_all(seats.iter().map(|seat| seat.take(origin, step.clone()))).await;
        let notes = on_all(Step::ShowAnchors).await?;
        let (mut firsts, mut ends) = (PerLog::default(), PerLog::default());
        for name in LogName::BOTH {
            ends[name] = name.of(old).proven_end(trial(name)).await.with_context(|| cannot_read(name))?;
            firsts[name] = first_kept(&**name.of(old), ends[name]).await.with_context(|| cannot_read(name))?;
        }
        self.check(origin, ends, &notes).await?;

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
            let still = ensure_still(&**name.of(old), ends[name]).await;
            still.with_context(|| format!("cannot convert {}", describe(name)))?;
        }
        on_all(Step::Clear).await?;
        on_all(Step::Install).await?;
        Ok(ends)
    }

    /// Makes sure that logs with these `ends` are this cluster's, and whole. `notes` are from the seats' folders.
    async fn check(&self, origin: u64, ends: PerLog<Position>, notes: &[Bytes]) -> Result<()> {
        let control = timeout(READ_LIMIT, Control::read_to(self.old, ends.control)).await;
        let control =
            control.context("the old control log does not answer")?.with_context(|| cannot_read(LogName::Control))?;
        if let Some((logged, own)) = control.read(|state| state.name().map(String::from)).zip(self.name.as_ref()) {
            crate::ensure_same_name(&logged, own)?;
        }
        let checked = match &self.witnesses {
            Witnesses::InSeats => {
                // The store hears of the seats' own writes up to a second late.
                let unused = try_join_all(self.seats.iter().map(|seat| seat.take(origin, Step::EnsureWithin(ends))));
                anchors::check(&control, ends, notes, true).await.and(unused.await.map(drop))
            }
            Witnesses::Shown(notes) => anchors::check(&control, ends, notes, true).await,
            Witnesses::None => anchors::check(&control, ends, &[], false).await,
        };
        match checked {
            Err(error) if self.accepts_loss => tracing::warn!("taking the old logs as they are, though {error:#}"),
            outcome => outcome.context(
                "the old logs may lack acknowledged writes, so nothing is converted. Put back what is missing, run the \
                 earlier release's `tidewater rebuild`, or give --accept-loss",
            )?,
        }
        Ok(())
    }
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
    format!("cannot read {}. If it is damaged, run the earlier release's `tidewater rebuild` first", describe(log))
}
