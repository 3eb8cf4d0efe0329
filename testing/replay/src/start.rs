//! What a replay starts from: rows to import, or the graphs that an earlier replay saved after its import.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tidewater_model::format::{append, take};
use tidewater_model::{Edge, Time};
use tidewater_workload::{Share, World};

/// A worker's graph, as the parts of a checkpoint's base.
pub type Base = Vec<Vec<u8>>;

/// One worker's share of the first graph.
pub enum Start {
    Rows(Share, Vec<Edge>),
    Saved(Base),
}

/// Each worker's rows, and the time of the latest.
pub fn generate(world: &World, workers: u16) -> (Vec<Start>, Time) {
    let rows_of = |share| (share, Vec::from_iter(world.base(share).filter(|row| row.src != row.dst)));
    let shares = std::thread::scope(|scope| {
        let threads = Vec::from_iter(Share::WHOLE.split(workers.into()).map(|it| scope.spawn(move || rows_of(it))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().expect("the workload does not panic")))
    });
    let latest = shares.iter().flat_map(|(_, rows)| rows).map(|row| row.time).max().unwrap_or(0);
    (shares.into_iter().map(|(share, rows)| Start::Rows(share, rows)).collect(), latest)
}

/// `workload` names all that the graphs depend on.
pub fn save(path: &Path, workload: &str, bases: &[Base], latest: Time) -> Result<()> {
    let mut bytes = Vec::new();
    append(&mut bytes, &(workload, bases, latest));
    std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// The inverse of [`save`].
pub fn load(path: &Path, workload: &str) -> Result<(Vec<Start>, Time)> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (saved, bases, latest): (String, Vec<Base>, Time) = take(&mut &bytes[..])?;
    ensure!(saved == workload, "{} was saved for {saved}", path.display());
    Ok((bases.into_iter().map(Start::Saved).collect(), latest))
}
