//! The Kafka that `--log kafka` starts. It keeps its own processes running, since some must never simply be restarted.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_kafka::{Error, Jars, LocalKafka, LocalOptions, Member};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::folder::Folder;
use crate::supervisor::Running;

/// Its ports start this far above the first gateway's.
const PORT_OFFSET: u16 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Founds or resumes the cluster, and waits until it takes writes.
///
/// While the `rebuild` of some number is pending, nothing in the old Kafka is needed. So one that has lost too many disks to
/// go on is then set aside.
pub async fn start(
    folder: &Folder,
    port: u16,
    jars: Jars,
    options: LocalOptions,
    rebuild: Option<u32>,
) -> Result<LocalKafka> {
    let home = folder.join("kafka");
    match (start_in(home.clone(), port, jars.clone(), options.clone()).await, rebuild) {
        (Err(error), Some(number)) if matches!(error.downcast_ref(), Some(Error::Unsafe(_))) => {
            let aside = folder.join(format!("kafka.old-{number}"));
            fs::rename(&home, &aside)
                .with_context(|| format!("{error}, and it cannot be moved to {}", aside.display()))?;
            tracing::warn!("the rebuilt logs get a new Kafka, and the old one is left in {}: {error}", aside.display());
            start_in(home, port, jars, options).await
        }
        (outcome, _) => outcome,
    }
}

async fn start_in(home: PathBuf, port: u16, jars: Jars, options: LocalOptions) -> Result<LocalKafka> {
    tracing::info!("starting three Kafka controllers and five brokers in {}", home.display());
    let kafka = spawn_blocking(move || LocalKafka::start_with(&home, port + PORT_OFFSET, jars, options)).await??;
    while !kafka.is_writable() {
        kafka.check()?;
        sleep(POLL_INTERVAL).await;
    }
    Ok(kafka)
}

/// Its processes, as `cluster.json` lists them.
pub fn report(kafka: Option<&LocalKafka>) -> Vec<Running> {
    let node =
        |Member { name, role, pid, dir, zone, .. }| Running { name, role: role.name(), replica: None, zone, pid, dir };
    kafka.into_iter().flat_map(LocalKafka::members).map(node).collect()
}

/// Waits until its processes are no longer those `reported`, or it has stopped for good.
pub async fn changed(kafka: Option<&LocalKafka>, reported: &[Running]) -> Result<()> {
    let Some(kafka) = kafka else { return std::future::pending().await };
    while report(Some(kafka)) == reported {
        kafka.check()?;
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
