//! Tidewater as its users run it: separate processes, updates over HTTP and synced to a log, results read back.
//!
//! The CPU and memory are those of every node, gateways and coordinators included.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::process::Process;
use tidewater_client::{Client, Export, ExportOptions, Wanted};
use tidewater_harness::Cluster;
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Change, Edge, Source};
use tidewater_workload::START_TIME;

use crate::figures::{Cpu, Figures, resident_bytes};
use crate::task::{Algorithm, Delta, ROUNDS, Task};

const SETTLE_INTERVAL: Duration = Duration::from_secs(5);
const SETTLE_CHECKS_MAX: usize = 24;

/// A search from a number that nobody has. It computes next to nothing, so it shows what all the rest of a cluster costs.
const IDLE_PROGRAM: &str = "bfs:source=0";

/// After the phases come two restarts from a checkpoint: with all the rounds, and with one. Nothing else makes a
/// cluster compute everything exactly once, and the difference between the two is the cost of the rounds alone.
/// Only label propagation has the second.
pub async fn run(task: &Task, binary: &Path, options: &[&str], is_idle: bool) -> Result<Vec<Figures>> {
    let programs = match task.algorithm {
        _ if is_idle => format!("--programs={IDLE_PROGRAM}"),
        Algorithm::Cdlp => format!("--programs=cdlp:{ROUNDS}"),
        Algorithm::Wcc => "--programs=wcc".into(),
        Algorithm::Bfs => format!("--programs=bfs:source={}", task.ids[task.source as usize]),
    };
    let cluster = Cluster::start(binary, &[options, &[&programs]].concat());
    let mut driver = Driver { client: cluster.client(), cluster, task, next_seq: 0 };
    driver.client.status(Wanted::LATEST).await?;

    let mut figures = vec![driver.measure(&[task.base.iter().map(|&edge| (edge, 1)).collect()]).await?];
    driver.settle().await?;
    for batches in &task.phases {
        figures.push(driver.measure(batches).await?);
    }
    driver.settle().await?;
    figures.push(driver.restart(&[options, &[&programs]].concat()).await?);
    if task.algorithm == Algorithm::Cdlp {
        figures.push(driver.restart(&[options, &["--programs=cdlp:1"]].concat()).await?);
    }
    Ok(figures)
}

struct Driver<'a> {
    cluster: Cluster,
    client: Client,
    task: &'a Task,
    next_seq: u64,
}

impl Driver<'_> {
    async fn measure(&mut self, batches: &[Vec<Delta>]) -> Result<Figures> {
        let (cpu_before, mut latencies) = (self.usage()?.0, Vec::new());
        for batch in batches {
            let began = Instant::now();
            self.commit(batch).await?;
            latencies.push(began.elapsed());
        }
        let (cpu, memory_bytes) = self.usage()?;
        Ok(Figures::new(latencies, cpu.since(cpu_before), memory_bytes, self.digest().await?))
    }

    /// Returns once a read shows all of it. More changes than one request holds may take several supersteps.
    async fn commit(&mut self, deltas: &[Delta]) -> Result<()> {
        let change = |&((src, dst), sign): &Delta| {
            let (src, dst) = (self.task.ids[src as usize], self.task.ids[dst as usize]);
            if sign > 0 {
                Change::Insert(Edge { src, dst, weight: 1, time: START_TIME })
            } else {
                Change::Expire { src, dst }
            }
        };
        let mut position = 0;
        for part in deltas.chunks(BATCH_UPDATES_MAX) {
            let batch = Batch::numbered(Source::new("peers")?, self.next_seq, part.iter().map(change));
            position = self.client.write(&batch).await?;
            self.next_seq += part.len() as u64;
        }
        self.client.status(Wanted::including(position)).await?;
        Ok(())
    }

    async fn restart(&mut self, options: &[&str]) -> Result<Figures> {
        let before = self.client.status(Wanted::LATEST).await?;
        self.cluster.supervisor().stop();
        let began = Instant::now();
        self.cluster.resume(options);
        self.client.status(Wanted::after(before.superstep)).await?;
        let (latency, (cpu, memory_bytes)) = (began.elapsed(), self.usage()?);
        Ok(Figures::new(vec![latency], cpu, memory_bytes, self.digest().await?))
    }

    /// Waits until vertices have stopped moving, and a checkpoint has had time to catch up.
    async fn settle(&self) -> Result<()> {
        let mut before = None;
        for _ in 0..SETTLE_CHECKS_MAX {
            // While a plan is being made, nothing moves for seconds on end.
            let status = self.client.status(Wanted::LATEST).await?.value;
            if before.replace(status.moves) == Some(status.moves) && !status.placing {
                break;
            }
            tokio::time::sleep(SETTLE_INTERVAL).await;
        }
        Ok(())
    }

    fn usage(&self) -> Result<(Cpu, u64)> {
        let nodes =
            self.cluster.nodes().into_iter().map(|node| Process::new(node.pid)).collect::<Result<Vec<_>, _>>()?;
        Ok((Cpu::of(&nodes)?, nodes.iter().map(resident_bytes).sum::<Result<_>>()?))
    }

    async fn digest(&self) -> Result<u64> {
        let options = ExportOptions { raw: true, ..ExportOptions::default() };
        let (task, mut sum) = (self.task, 0_u64);
        // A depth that is absent has all bits set, and so has its lower half.
        let result = |value| if task.algorithm == Algorithm::Bfs { value as u32 } else { task.rank(value) };
        let results = self.client.export(Export::Subscribers, &options, Wanted::LATEST).await?;
        results
            .for_each_row(|row| sum = sum.wrapping_add(task.algorithm.digest(task.rank(row[0]), result(row[1]))))
            .await?;
        Ok(sum)
    }
}
