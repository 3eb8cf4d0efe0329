//! Measures the replicated log alone. Writers append on a fixed schedule, and each time is counted from when the record
//! was due. A reader must find every record exactly once, at the position that its writer was told.

mod voters;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use rustix::process::Signal;
use tidewater_host::{Address, Log};
use tidewater_model::Position;
use tidewater_model::hash::checksum;
use tidewater_quorum::rules::elections;
use tidewater_quorum::{Client, Status};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use self::voters::Voters;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const UPDATE_BYTES: u64 = 37;
/// How often each writer sends what it has gathered, as a gateway does.
const BATCH_TIME: Duration = Duration::from_millis(4);
const OUTAGE: Duration = Duration::from_secs(2);
/// The reader trims what is further behind it than this.
const KEPT_BYTES: usize = 256 << 20;
const LAST_RECORD: &[u8] = b"the end";

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 5)]
    seats: usize,
    /// Updates a second, of 37 bytes each.
    #[arg(long, default_value_t = 200_000)]
    rate: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = 8)]
    writers: u32,
    /// Where the voters' folders are made.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// What happens to one voter after a third of the time. It is back two seconds later.
    #[arg(long)]
    fault: Option<Fault>,
    /// Harms a follower, and not the leader.
    #[arg(long)]
    follower: bool,
    #[arg(long, hide = true)]
    serve: Option<usize>,
    #[arg(long, hide = true, value_delimiter = ',')]
    at: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Fault {
    Kill,
    Freeze,
    Wipe,
}

/// A record's checksum, and when it was due or read.
type Sighting = (u64, Instant);

fn main() -> Result<()> {
    let options = Options::parse();
    // A coordinator gives its voter one thread.
    let threads = if options.serve.is_some() { 1 } else { 2 };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    match options.serve {
        Some(seat) => {
            runtime.block_on(voters::serve(options.at.into_iter().map(Address::from).collect(), seat, &options.dir))
        }
        None => runtime.block_on(measure(options)),
    }
}

async fn measure(options: Options) -> Result<()> {
    let mut voters = Voters::start(options.seats, &options.dir)?;
    let client = voters.client()?;
    let before = all_sure(&client).await?;
    let reader = tokio::spawn(read(voters.client()?));
    let (began, duration) = (Instant::now() + Duration::from_millis(100), Duration::from_secs(options.seconds));
    let (cpu_before, mut writers) = (voters.cpu_time(), JoinSet::new());
    for writer in 0..options.writers {
        let bytes = (options.rate * UPDATE_BYTES) as f64 * BATCH_TIME.as_secs_f64() / f64::from(options.writers);
        let first_due = began + BATCH_TIME * writer / options.writers;
        writers.spawn(write(voters.client()?, (bytes as usize).max(16), first_due, began + duration));
    }
    if let Some(fault) = options.fault {
        sleep_until(began + duration / 3).await;
        let seat = (all_sure(&client).await?.seat + usize::from(options.follower)) % options.seats;
        harm(&mut voters, &client, seat, fault).await?;
    }
    let written =
        Vec::from_iter(writers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten());
    let cores = voters.cpu_time().saturating_sub(cpu_before).div_duration_f64(began.elapsed());
    client.append(LAST_RECORD.into()).await?;
    let read = reader.await??;

    ensure!(read.len() == written.len(), "{} records were written, and {} read", written.len(), read.len());
    let mut delays = Vec::new();
    for (position, (sum, due), _) in &written {
        let (_, seen) =
            read.get(position).filter(|it| it.0 == *sum).context("a record is not where it was said to be")?;
        delays.push(seen.saturating_duration_since(*due));
    }
    println!("acknowledged: {}", percentiles(written.iter().map(|it| it.2).collect()));
    println!("read:         {}", percentiles(delays));
    let elections = elections(all_sure(&client).await?.term) - elections(before.term);
    println!("{} records verified, {elections} elections, {cores:.2} cores in the voters", written.len());
    Ok(())
}

/// Waits until every voter is sure, and returns the leader's status.
async fn all_sure(client: &Client) -> Result<Status> {
    let wait = async {
        loop {
            let statuses = client.survey().await.into_iter().map(|it| it.filter(|status| status.standing.is_sure()));
            if let Some(leader) = statuses.collect::<Option<Vec<_>>>().into_iter().flatten().find(|it| it.is_in_office)
            {
                return leader;
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.context("the voters have not all become sure")
}

async fn harm(voters: &mut Voters, client: &Client, seat: usize, fault: Fault) -> Result<()> {
    voters.signal(seat, if fault == Fault::Freeze { Signal::STOP } else { Signal::KILL })?;
    sleep(OUTAGE).await;
    if fault == Fault::Freeze {
        return voters.signal(seat, Signal::CONT);
    }
    tokio::task::block_in_place(|| voters.restart(seat, fault == Fault::Wipe))?;
    let restarted = Instant::now();
    let bytes = all_sure(client).await?.bytes;
    println!("sure again after {:.2?}, with {} MB in the log", restarted.elapsed(), bytes / 1_000_000);
    Ok(())
}

/// Returns each record's position, and how long after it was due it was acknowledged.
async fn write(
    client: Arc<Client>,
    bytes: usize,
    mut due: Instant,
    end: Instant,
) -> Result<Vec<(Position, Sighting, Duration)>> {
    let (mut random, mut appends) = (fastrand::Rng::with_seed(getrandom::u64()?), JoinSet::new());
    while due < end {
        let mut payload = vec![0; bytes];
        random.fill(&mut payload);
        let (client, sum) = (client.clone(), checksum(0, &payload));
        sleep_until(due).await;
        appends.spawn(async move { Ok((client.append(Bytes::from(payload)).await?, (sum, due), due.elapsed())) });
        due += BATCH_TIME;
    }
    appends.join_all().await.into_iter().collect()
}

async fn read(client: Arc<Client>) -> Result<BTreeMap<Position, Sighting>> {
    let (mut reader, mut read) = (client.read_after(0), BTreeMap::new());
    let (mut bytes, mut trims_before) = (0, 0);
    loop {
        let entry = reader.next().await?;
        if entry.payload == LAST_RECORD {
            return Ok(read);
        }
        if !entry.payload.is_empty() {
            read.insert(entry.position, (checksum(0, &entry.payload), Instant::now()));
        }
        bytes += entry.payload.len();
        if bytes > KEPT_BYTES / 2 {
            let (client, before) = (client.clone(), std::mem::replace(&mut trims_before, entry.position));
            tokio::spawn(async move { client.trim_before(before).await });
            bytes = 0;
        }
    }
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let ms = |share: f64| times[((times.len() - 1) as f64 * share) as usize].as_secs_f64() * 1000.0;
    format!("p50 {:.1} ms, p99 {:.1}, p99.9 {:.1}, longest {:.1}", ms(0.5), ms(0.99), ms(0.999), ms(1.0))
}
