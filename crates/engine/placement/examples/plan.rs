//! Runs the partitioner over a graph in memory, with no engine, and counts what it would send.
//!
//! ```sh
//! tidewater simulate --subscribers 1000000 --duration 0 --out calls
//! cargo run --release -p tidewater-placement --example plan -- calls/base.csv --workers 42
//! ```

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use tidewater_model::hash::{below, mix};
use tidewater_placement::partitioner::{Batching, Mail, Messages, Partitioner, Stop, Task};

#[derive(Parser)]
struct Options {
    /// A CSV file with a header, whose rows begin `src,dst`.
    edges: PathBuf,
    #[arg(long, default_value_t = 42)]
    workers: usize,
    /// Decides the vertices' homes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Default)]
struct Traffic {
    bytes: usize,
    exchanges: usize,
}

fn main() -> Result<()> {
    let Options { edges, workers, seed } = Options::parse();
    let ends = |row: &str| {
        let mut fields = row.split(',').map(str::parse::<u64>);
        Some((fields.next()?.ok()?, fields.next()?.ok()?))
    };
    let edges: Option<Vec<_>> = std::fs::read_to_string(edges)?.lines().skip(1).map(ends).collect();
    let edges = edges.context("a row does not begin with two numbers")?;
    let home = move |id: u64| below(mix(id ^ mix(seed)), workers);

    #[expect(clippy::disallowed_methods, reason = "the time is only reported")]
    let now = Instant::now;
    let began = now();
    let mut traffic = Traffic::default();
    let mut partitioners =
        Vec::from_iter((0..workers).map(|rank| Partitioner::new(rank, workers, u64::MAX, Batching::Large)));
    for wave in edges.chunks(1_000_000) {
        let shares = wave.chunks(wave.len().div_ceil(workers)).chain(std::iter::repeat(&[][..]));
        let tasks = partitioners.iter_mut().zip(shares).map(|(it, share)| it.add_edges(share.iter().copied(), home));
        run(tasks.collect(), &mut traffic)?;
    }
    let hints = run(partitioners.into_iter().map(Partitioner::finish).collect(), &mut traffic)?;
    let took = now() - began;

    let mut ends = vec![0; workers];
    let mut cut = 0;
    for &(src, dst) in &edges {
        let owners = [src, dst].map(|id| hints[home(id)].owner(id).unwrap_or(home(id)));
        owners.iter().for_each(|&owner| ends[owner] += 1);
        cut += usize::from(owners[0] != owners[1]);
    }
    let per_edge = |amount: usize| amount as f64 / edges.len() as f64;
    println!(
        "cut {:.4}, fullest {:.3}, emptiest {:.3}, {:.0} bytes an edge, {} exchanges, {took:.1?}",
        per_edge(cut),
        per_edge(ends.iter().max().unwrap_or(&0) * workers) / 2.0,
        per_edge(ends.iter().min().unwrap_or(&0) * workers) / 2.0,
        per_edge(traffic.bytes),
        traffic.exchanges,
    );
    Ok(())
}

/// Runs every worker's task to its end.
fn run<T>(mut tasks: Vec<Task<'_, T>>, traffic: &mut Traffic) -> Result<Vec<T>> {
    let mut inboxes = vec![Messages::new(); tasks.len()];
    let (mut results, mut before, mut is_ahead) = (Vec::new(), Vec::new(), false);
    while results.is_empty() {
        let latest = std::mem::replace(&mut inboxes, vec![Messages::new(); tasks.len()]);
        let earlier = std::mem::replace(&mut before, latest.clone());
        let received = if is_ahead { earlier } else { latest };
        for (from, (task, received)) in tasks.iter_mut().zip(received).enumerate() {
            let mut stop = task.resume(received)?;
            while matches!(stop, Stop::Meet) {
                stop = task.resume(Messages::new())?;
            }
            match stop {
                Stop::Meet => unreachable!("a worker's only partitioner has nobody to wait for"),
                Stop::Done(result) => results.push(result),
                Stop::Exchange(Mail { messages, is_ahead: is_next_ahead, .. }) => {
                    is_ahead = is_next_ahead;
                    traffic.bytes += messages.iter().map(Vec::len).sum::<usize>() - messages[from].len();
                    inboxes.iter_mut().zip(messages).for_each(|(inbox, message)| inbox.push(message));
                }
            }
        }
        traffic.exchanges += usize::from(results.is_empty());
    }
    Ok(results)
}
