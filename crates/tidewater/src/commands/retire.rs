//! `tidewater retire`: taking a worker out of the cluster, or letting it back in.

use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_client::{Client, Wanted};
use tokio::time::{Instant, timeout_at};

use crate::connection::Connection;
use crate::output::Output;

/// How long it waits for a worker that is giving up no vertices.
const HANDOVER_LIMIT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The worker's name, as `tidewater status --workers` shows it
    worker: String,
    /// Let a retired worker back in
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { worker, undo, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    let orders = client.retire(&worker, !undo).await?;
    if undo {
        return output.print(&orders, |_| format!("{worker} may work again."));
    }
    let left = departure(client.with_patience(HANDOVER_LIMIT), &worker).await?;
    output.print(&orders, |_| format!("{worker} is retired and may be switched off. {left} workers share the graph."))
}

/// Waits for a superstep that was made without the worker, and says how many workers made it.
async fn departure(client: Client, worker: &str) -> Result<usize> {
    let mut wanted = Wanted::LATEST;
    let mut deadline = Instant::now() + HANDOVER_LIMIT;
    let mut fewest_vertices = u64::MAX;
    loop {
        let status = timeout_at(deadline, client.status_by_worker(wanted)).await;
        let status =
            status.context("the order stands, but the others have not taken over yet; leave the worker on")??;
        let mut listed = status.value.workers.iter().chain(status.value.replicas.iter().flat_map(|it| &it.workers));
        if let Some(draining) = listed.find(|it| it.name == worker && it.vertices < fewest_vertices) {
            fewest_vertices = draining.vertices;
            deadline = Instant::now() + HANDOVER_LIMIT;
        }
        // The answer may be of another replica than the worker's, whose epoch shows only in who is left out.
        if status.value.replicas.len() > 1 && !status.value.left_out.contains_key(worker) {
            tokio::time::sleep(POLL_INTERVAL).await;
        } else if status.value.workers.iter().all(|working| working.name != worker) {
            return Ok(status.value.worker_count);
        } else {
            wanted = Wanted::after(status.superstep);
        }
    }
}
