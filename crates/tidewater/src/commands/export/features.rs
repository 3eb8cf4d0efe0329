//! `tidewater export features`: what a round of the learned score sees of each subscriber, for fitting one's own trees.
//!
//! The workers keep no features, so they are counted here, from the tables of one pinned superstep.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use parquet::basic::Compression;
use parquet::data_type::{BoolType, DataType, FloatType, Int32Type, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use tempfile::{NamedTempFile, TempDir};
use tidewater_client::{Client, Export, ExportFormat, ExportOptions, Pin, Stamp, Wanted};
use tidewater_model::{Edge, VertexId};
use tidewater_programs::Prefixes;
use tidewater_suspicion::{ActivitiesBuilder, Evidence, FeatureRow, Input, Model};

use tidewater_offline::activity_file::ActivityFile;
use tidewater_offline::model;

const GROUP_ROWS: usize = 1 << 18;

#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Features")]
pub struct Options {
    /// The round to fit. It is seen as a model's last [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=8))]
    round: Option<u8>,
    /// The model with the rounds before that one [default: the built-in one]
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// Only so many subscribers at random, and some of the marked with their contacts. Each has a weight
    #[arg(long, value_name = "SUBSCRIBERS", value_parser = 1_000..)]
    sample: Option<i64>,
    /// Count the features as if nobody were flagged
    #[arg(long)]
    hide_flags: bool,
    /// The leading digits of the numbers that are costly to call, as in 371209+88216 [default: the model's]
    #[arg(long, value_name = "DIGITS+...", conflicts_with = "model")]
    costly: Option<Prefixes>,
}

/// The tables of one superstep, in a folder that goes when this does.
struct Tables {
    folder: TempDir,
    activity: ActivityFile,
}

/// Returns the superstep, and how many rows it has.
pub async fn export(client: &Client, options: Options, out: &Path) -> Result<(Stamp, usize)> {
    ensure!(super::is_parquet(out), "features are written as Parquet, so give --out a name that ends in .parquet");
    let earlier = options.costly.into_iter().fold(model::read(options.model.as_deref())?, Model::with_costly);
    let rounds = usize::from(options.round.unwrap_or(1)) - 1;
    ensure!(
        rounds <= earlier.rounds(),
        "round {} follows {rounds} rounds, and the model has {}",
        rounds + 1,
        earlier.rounds()
    );
    ensure!(earlier.scores_hubs(), "the model is of version 3, whose features differ; train it again");
    let cannot_write = || format!("cannot write {}", out.display());
    let folder = out.parent().with_context(cannot_write)?;
    let mut file = NamedTempFile::new_in(folder).with_context(cannot_write)?;

    let pin = client.pin(Wanted::LATEST).await?;
    let (stamp, tables) = (pin.stamp, Tables::download(&pin, TempDir::new_in(folder)?).await);
    pin.release().await;
    let evidence = tables?.evidence(options.sample, earlier.costly())?;
    let rows = write(evidence.feature_rows(&earlier, rounds, options.hide_flags), file.as_file_mut());
    let rows = rows.with_context(cannot_write)?;
    file.persist(out).with_context(cannot_write)?;
    Ok((stamp, rows))
}

impl Tables {
    async fn download(pin: &Pin, folder: TempDir) -> Result<Self> {
        for table in [Export::Edges, Export::Flags, Export::Cleared, Export::Activity] {
            let format = if table == Export::Activity { ExportFormat::Parquet } else { ExportFormat::Csv };
            let download = pin.export(table, &ExportOptions { format, ..ExportOptions::default() }).await?;
            super::save(download, &folder.path().join(table.name())).await?;
        }
        Ok(Self { activity: folder.path().join(Export::Activity.name()).into(), folder })
    }

    /// Shows the first numbers of each row.
    fn for_each_row<const COUNT: usize>(&self, table: Export, mut visit: impl FnMut([u64; COUNT])) -> Result<()> {
        for line in BufReader::new(File::open(self.folder.path().join(table.name()))?).lines().skip(1) {
            let numbers = line?.split(',').map_while(|cell| cell.parse().ok()).next_array();
            visit(numbers.with_context(|| format!("the gateway's export of {} cannot be read", table.name()))?);
        }
        Ok(())
    }

    fn for_each_edge(&self, mut visit: impl FnMut(Edge)) -> Result<()> {
        self.for_each_row(Export::Edges, |[src, dst, weight]| visit(Edge { src, dst, weight: weight as u32, time: 0 }))
    }

    fn marked(&self, table: Export) -> Result<Vec<VertexId>> {
        let mut ids = Vec::new();
        self.for_each_row(table, |[id]| ids.push(id)).map(|()| ids)
    }

    fn evidence(&self, sample: Option<i64>, costly: &Prefixes) -> Result<Evidence> {
        let (flagged, cleared) = (self.marked(Export::Flags)?, self.marked(Export::Cleared)?);
        let mut activities = ActivitiesBuilder::for_exported();
        if let Some(people) = sample {
            return Evidence::sample(people as usize, [&flagged, &cleared], Some((activities, costly)), |visit| {
                self.for_each_edge(|edge| visit(edge.into()))?;
                self.activity.for_each(|activity| visit(Input::Activity(activity)))
            });
        }
        let mut edges = Vec::new();
        self.for_each_edge(|edge| edges.push(edge))?;
        self.activity.for_each(|activity| activities.add(Input::Activity(activity)))?;
        Ok(Evidence::new(edges, &flagged, &cleared).with_fields(Some((activities, costly))))
    }
}

fn write(rows: impl Iterator<Item = FeatureRow>, file: &mut File) -> Result<usize> {
    let names = FeatureRow::names();
    let features = names.iter().map(|name| format!("required int32 {name} (INTEGER(8, false));")).join(" ");
    let schema = parse_message_type(&format!(
        "message features {{ required int64 id (INTEGER(64, false)); required float weight; \
         required boolean is_flagged; required boolean is_cleared; {features} }}"
    ))?;
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let (mut writer, mut count) = (SerializedFileWriter::new(file, Arc::new(schema), Arc::new(properties))?, 0);
    for rows in &rows.chunks(GROUP_ROWS) {
        let (rows, mut group) = (Vec::from_iter(rows), writer.next_row_group()?);
        write_column::<Int64Type>(&mut group, rows.iter().map(|row| row.id.cast_signed()))?;
        write_column::<FloatType>(&mut group, rows.iter().map(|row| row.weight))?;
        write_column::<BoolType>(&mut group, rows.iter().map(|row| row.is_flagged))?;
        write_column::<BoolType>(&mut group, rows.iter().map(|row| row.is_cleared))?;
        for feature in 0..names.len() {
            write_column::<Int32Type>(&mut group, rows.iter().map(|row| row.features[feature].into()))?;
        }
        group.close()?;
        count += rows.len();
    }
    writer.close()?;
    Ok(count)
}

fn write_column<Kind: DataType>(
    group: &mut SerializedRowGroupWriter<&mut File>,
    values: impl Iterator<Item = Kind::T>,
) -> Result<()> {
    let mut column = group.next_column()?.expect("the schema has this column");
    column.typed::<Kind>().write_batch(&Vec::from_iter(values), None, None)?;
    Ok(column.close()?)
}
