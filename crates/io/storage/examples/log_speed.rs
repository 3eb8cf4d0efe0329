//! Measures a log: how soon a record is acknowledged, how soon a separate reader has it, and how much it carries.
//!
//! `cargo run --release -p tidewater-storage --example log_speed -- FOLDER|kafka://HOST:PORT/PREFIX`
//!
//! It appends gigabytes of filler, so give it a folder or prefix of its own.

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_storage::{LogSpec, open_log};
use tokio::runtime::Handle;

const UPDATE_BYTES: usize = 24;
const RUN: Duration = Duration::from_secs(5);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let spec: LogSpec = std::env::args().nth(1).ok_or("name a log")?.parse()?;
    if let LogSpec::Kafka(kafka) = &spec {
        kafka.prepare(Duration::from_secs(30))?;
    }
    let mut firsts = Vec::new();
    for _ in 0..20 {
        let (log, started) = (open_log(&spec, "updates", &Handle::current())?, Instant::now());
        log.append(Bytes::new()).await?;
        firsts.push(started.elapsed());
    }
    println!("a new connection's first append, p50/p99 ms: {}", quantiles(firsts));
    println!("writers  updates a record  updates/s  acknowledged p50/p99 ms  read p50/p99 ms");
    for (writers, updates) in [(1, 1), (1, 1_000), (8, 1_000), (8, 10_000)] {
        measure(&spec, writers, updates).await?;
    }
    Ok(())
}

/// Each writer appends its next record when the last is acknowledged. They share two connections, as gateways would.
async fn measure(spec: &LogSpec, writers: usize, updates: usize) -> Result<(), Box<dyn Error>> {
    let open = || open_log(spec, "updates", &Handle::current());
    let (logs, reading) = ([open()?, open()?], open()?);
    logs[0].append(Bytes::new()).await?;
    let mut reader = reading.read_after(logs[1].append(Bytes::new()).await? - 1);
    reader.next().await?;

    let started = Instant::now();
    let following = tokio::spawn(async move {
        let mut delays = Vec::new();
        while let Some(sent) = reader.next().await.ok()?.payload.first_chunk() {
            delays.push(started.elapsed() - Duration::from_nanos(u64::from_le_bytes(*sent)));
        }
        Some(delays)
    });
    let write = async |writer: usize| {
        let mut delays = Vec::new();
        while started.elapsed() < RUN {
            let sent = started.elapsed();
            let payload = (sent.as_nanos() as u64).to_le_bytes().repeat(updates * UPDATE_BYTES / 8);
            logs[writer % 2].append(payload.into()).await?;
            delays.push(started.elapsed() - sent);
        }
        Ok::<_, Box<dyn Error>>(delays)
    };
    let acknowledged = futures::future::try_join_all((0..writers).map(write)).await?.concat();
    let rate = (acknowledged.len() * updates) as f64 / started.elapsed().as_secs_f64();
    let end = logs[0].append(Bytes::new()).await?;
    let read = following.await?.ok_or("the reader failed")?;
    println!("{writers:7}  {updates:16}  {rate:9.0}  {:>23}  {:>15}", quantiles(acknowledged), quantiles(read));
    Ok(logs[0].trim_before(end).await?)
}

fn quantiles(mut delays: Vec<Duration>) -> String {
    delays.sort();
    let [median, tail] = [50, 99].map(|percent| delays[delays.len() * percent / 100].as_secs_f64() * 1e3);
    format!("{median:.2} / {tail:.2}")
}
