//! Runs a policy over a graph in memory, with no engine: the quick way to try a change to it.
//!
//! ```sh
//! tidewater simulate --subscribers 200000 --rate 30000 --duration 100 --retries 0 --late 0 --out calls
//! cargo run --release -p tidewater-placement --example replay -- calls/base.csv --stream calls/stream.csv
//! ```

#[path = "../tests/cluster/mod.rs"]
mod cluster;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Parser;
use cluster::Cluster;
use tidewater_placement::Strategy;

#[derive(Parser)]
struct Options {
    /// A CSV file with a header, whose rows begin `src,dst`.
    edges: PathBuf,
    /// A workload's `stream.csv` without retries, to apply once the placement has settled.
    #[arg(long)]
    stream: Option<PathBuf>,
    /// The updates in each superstep of the stream.
    #[arg(long, default_value_t = 10_000)]
    batch: usize,
    /// Finally, start a new epoch on this many workers, which must be no fewer.
    #[arg(long)]
    resize: Option<usize>,
    #[arg(long, default_value_t = 16)]
    workers: usize,
    #[arg(long, default_value_t)]
    placement: Strategy,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Of every step: 0.1 to 0.4 while updates flow, and up to 8 when none do.
    #[arg(long, default_value_t = 1.0)]
    effort: f32,
    /// Report after every pass of building.
    #[arg(long)]
    passes: bool,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let edges: Vec<_> = read(&options.edges)?.lines().skip(1).map(|row| ends(row, 0)).collect::<Result<_>>()?;
    let mut cluster = Cluster::new(options.placement, options.workers, options.seed, &edges);
    cluster.effort = options.effort;
    let mut passes = 0;
    while cluster.superstep() {
        if options.passes && std::mem::replace(&mut passes, cluster.loads[0].signal.passes) < passes {
            println!(
                "pass {passes}: cut {:.4} after {} steps and {} moves",
                cluster.cut(),
                cluster.steps,
                cluster.moves
            );
        }
    }
    report("built", &mut cluster);

    if let Some(stream) = &options.stream {
        let stream = read(stream)?;
        let rows: Vec<&str> =
            stream.lines().filter(|row| row.contains(",insert,") || row.contains(",expire,")).collect();
        for batch in rows.chunks(options.batch) {
            for row in batch {
                let (src, dst) = ends(row, 4)?;
                cluster.set_edge(src, dst, row.contains(",insert,"));
            }
            cluster.superstep();
        }
        println!("as the stream ends: cut {:.4}", cluster.cut());
        while cluster.superstep() {}
        report(&format!("{} updates", rows.len()), &mut cluster);
    }

    if let Some(workers) = options.resize {
        cluster.restart(options.placement, workers, options.seed + 1);
        while cluster.superstep() {}
        report(&format!("{workers} workers"), &mut cluster);
    }
    Ok(())
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn ends(row: &str, first_column: usize) -> Result<(u64, u64)> {
    let mut ids = row.split(',').skip(first_column).map(|id| id.parse().ok());
    ids.next().flatten().zip(ids.next().flatten()).with_context(|| format!("no edge in {row:?}"))
}

/// Prints the state of the cluster, with the moves since the last report.
fn report(title: &str, cluster: &mut Cluster) {
    let (moves, returns) = (std::mem::take(&mut cluster.moves), std::mem::take(&mut cluster.returns));
    cluster.last_moves.clear();
    println!(
        "{title}: cut {:.4}, imbalance {:.3}, at most {} mirrors, \
         {moves} moves ({:.2} a vertex, {returns} undone); by now {} steps, {} passes",
        cluster.cut(),
        cluster.imbalance(),
        cluster.loads.iter().map(|report| report.mirrors).max().unwrap_or(0),
        moves as f64 / cluster.vertices() as f64,
        cluster.steps,
        cluster.loads[0].signal.passes,
    );
}
