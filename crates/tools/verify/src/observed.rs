//! Everything that the cluster says of one superstep.

use std::cell::Cell;

use anyhow::{Context, Result, ensure};
use tidewater_client::{Client, Export, ExportOptions, Pin, ProgramInfo, Stamp};
use tidewater_compute::Catalog;
use tidewater_model::{Mark, Time, VertexId};
use tidewater_programs::Row;

use crate::one_machine::OneMachine;

/// The tables of one superstep, in the order in which they came.
#[derive(Clone)]
pub struct Observed {
    pub stamp: Stamp,
    pub edges: Vec<((VertexId, VertexId), (u32, Time))>,
    pub activities: Vec<(VertexId, [u64; 8])>,
    /// Each with the checksum of its note.
    pub marks: Vec<(VertexId, (Mark, u64))>,
    /// Each vertex and its worker, by the account of the workers that hold them.
    pub owners: Vec<(VertexId, u64)>,
    /// The same, by the record of their homes.
    pub directory: Vec<(VertexId, u64)>,
    pub programs: Vec<Published>,
    /// Whether the second copies of the results are the same as those that were exported.
    pub copies_agree: bool,
    /// Programs that this binary lacks.
    pub unchecked: Vec<String>,
}

/// What one program published.
#[derive(Clone)]
pub struct Published {
    pub name: String,
    pub reference: OneMachine,
    pub rows: Vec<(VertexId, Row)>,
    pub ranking: Vec<Row>,
    pub has_converged: bool,
}

pub fn padded<const N: usize>(values: &[u64]) -> [u64; N] {
    std::array::from_fn(|column| values.get(column).copied().unwrap_or(0))
}

impl Observed {
    pub async fn download(
        client: &Client,
        catalog: &Catalog,
        pin: &Pin,
        programs: &[ProgramInfo],
        copies_agree: bool,
    ) -> Result<Self> {
        let edge = |row: &[u64]| Some(((row[0], row[1]), (row[2].try_into().ok()?, row[3].try_into().ok()?)));
        let owner = |row: &[u64]| Some((row[0], row[row.len() - 1]));
        let first = programs.iter().find(|program| program.switched_off.is_none());
        let first = first.context("every program of the cluster is switched off")?;
        let (edges, owners, directory) = tokio::try_join!(
            table(pin, Export::Edges, None, 4, edge),
            table(pin, Export::Owners, None, 2, owner),
            table(pin, Export::Subscribers, Some(&first.name), first.columns.len() + 2, owner),
        )?;
        let mut marks = Vec::new();
        for (export, mark) in [(Export::Flags, Mark::Flagged), (Export::Cleared, Mark::Cleared)] {
            marks.extend(table(pin, export, None, 2, |row| Some((row[0], (mark, row[1])))).await?);
        }
        let mut observed = Self {
            stamp: pin.stamp,
            edges,
            activities: table(pin, Export::Activity, None, 9, |row| Some((row[0], padded(&row[1..])))).await?,
            marks,
            owners,
            directory,
            programs: Vec::new(),
            copies_agree,
            unchecked: Vec::new(),
        };
        for program in programs.iter().filter(|program| program.switched_off.is_none()) {
            match super::reference_for(client, catalog, program).await? {
                Some(reference) => observed.programs.push(Published::download(pin, &program.name, reference).await?),
                None => observed.unchecked.push(program.name.clone()),
            }
        }
        Ok(observed)
    }
}

impl Published {
    async fn download(pin: &Pin, name: &str, reference: OneMachine) -> Result<Self> {
        let columns = reference.columns().len();
        let has_converged = Cell::new(true);
        let result = |row: &[u64]| {
            has_converged.set(row.len() == columns + 2 || !reference.schema.caps().is_empty());
            Some((row[0], padded(&row[1..=columns])))
        };
        let rows = table(pin, Export::Subscribers, Some(name), columns + 2, result).await?;
        let ranking = match reference.schema.group_columns.len() {
            0 => Vec::new(),
            width => table(pin, Export::Rings, Some(name), width, |row| Some(padded(row))).await?,
        };
        Ok(Self { name: name.into(), reference, rows, ranking, has_converged: has_converged.get() })
    }
}

async fn table<T>(
    pin: &Pin,
    table: Export,
    program: Option<&str>,
    width: usize,
    convert: impl Fn(&[u64]) -> Option<T>,
) -> Result<Vec<T>> {
    let options =
        ExportOptions { program: program.map(Into::into), raw: true, notes: true, ..ExportOptions::default() };
    let failed = || format!("cannot download the {} of superstep {}", table.name(), pin.stamp.superstep);
    let download = pin.export(table, &options).await.with_context(failed)?;
    ensure!(download.stamp()? == pin.stamp, "a pinned export came from another superstep");
    let (mut rows, mut malformed) = (Vec::new(), 0);
    // The results of a program that has not converged, or has reached a cap, have one more column, which says so.
    let widths = width..=width + usize::from(table == Export::Subscribers);
    let visit = |row: &[u64]| match Some(row).filter(|row| widths.contains(&row.len())).and_then(&convert) {
        Some(row) => rows.push(row),
        None => malformed += 1,
    };
    download.for_each_row(visit).await.with_context(failed)?;
    ensure!(malformed == 0, "{malformed} rows of the {} are malformed", table.name());
    Ok(rows)
}
