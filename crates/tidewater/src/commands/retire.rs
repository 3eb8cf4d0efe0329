//! `tidewater retire`: taking a worker out of the cluster, or letting it back in.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_client::{Client, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::Output;
use tidewater_protocol::results::PIN_LEASE;
use tokio::time::{Instant, timeout_at};

/// How long it waits for a worker that is giving up no vertices.
const DRAIN_LIMIT: Duration = Duration::from_secs(600);
/// A coordinator that has just started does not list a worker that is paused. Its pins lapse within this time.
const LISTING_LIMIT: Duration = PIN_LEASE;
/// A wait for readers is explained once it has lasted this long.
const NOTICE_DELAY: Duration = Duration::from_secs(3);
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
    let client = client.with_patience(DRAIN_LIMIT);
    let left = departure(&client, &worker).await?;
    await_readers(&client, &worker).await?;
    output.print(&orders, |_| format!("{worker} is retired and may be switched off. {left} workers share the graph."))
}

/// Waits for a superstep that was made without the worker, and says how many workers made it.
async fn departure(client: &Client, worker: &str) -> Result<usize> {
    let mut wanted = Wanted::LATEST;
    let mut deadline = Instant::now() + DRAIN_LIMIT;
    let mut fewest_vertices = u64::MAX;
    loop {
        let status = timeout_at(deadline, client.status_by_worker(wanted)).await;
        let status =
            status.context("the order stands, but the others have not taken over yet; leave the worker on")??;
        let mut listed = status.value.workers.iter().chain(status.value.replicas.iter().flat_map(|it| &it.workers));
        if let Some(draining) = listed.find(|it| it.name == worker && it.vertices < fewest_vertices) {
            fewest_vertices = draining.vertices;
            deadline = Instant::now() + DRAIN_LIMIT;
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

/// Waits until no pin is left of a superstep that the worker took part in. Gateways end each within hours.
async fn await_readers(client: &Client, worker: &str) -> Result<()> {
    let (mut last_listed, mut notice_due) = (Instant::now(), Some(Instant::now() + NOTICE_DELAY));
    loop {
        let status = client.status(Wanted::LATEST).await?.value;
        ensure!(status.orders.retired.iter().any(|name| name == worker), "{worker} has been let back in; leave it on");
        match status.left_out.get(worker) {
            Some(state) if state == "retired" => return Ok(()),
            Some(_) => last_listed = Instant::now(),
            None if last_listed.elapsed() > LISTING_LIMIT => return Ok(()),
            None => {}
        }
        if status.left_out.contains_key(worker) && notice_due.take_if(|due| *due < Instant::now()).is_some() {
            eprintln!("{worker} has left, and is waiting for the exports and pins that may still read from it.");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
