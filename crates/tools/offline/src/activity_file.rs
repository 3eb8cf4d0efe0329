//! What `export activity` wrote, for `run` and `train`.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use tidewater_client::PACKED_ACTIVITY_COLUMN;
use tidewater_model::Activity;
use tidewater_reference::Snapshot;

const ADVICE: &str = "the score needs whole activities, which only Parquet carries; use the file of `tidewater export \
                      activity --out activity.parquet`";

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct ActivityFile {
    /// The Parquet file of `export activity`, which has the fields that exported edges lack
    #[arg(long, value_name = "FILE", conflicts_with_all = ["duration", "kind", "answered", "imei", "cell"])]
    activity: Option<PathBuf>,
}

impl From<PathBuf> for ActivityFile {
    fn from(path: PathBuf) -> Self {
        Self { activity: Some(path) }
    }
}

impl ActivityFile {
    pub fn path(&self) -> Option<&Path> {
        self.activity.as_deref()
    }

    /// Goes through the file, if one was given.
    pub fn for_each(&self, visit: impl FnMut(Activity<'_>)) -> Result<()> {
        let Some(path) = self.path() else { return Ok(()) };
        read(path, visit).with_context(|| path.display().to_string())
    }

    /// The same graph, with the file's activities if it has any.
    pub fn add_to(&self, graph: Snapshot) -> Result<Snapshot> {
        let mut window = None;
        let mut activities = BTreeMap::new();
        self.for_each(|activity| {
            window = Some(activity.window().length());
            activities.insert(activity.caller(), activity.into());
        })?;
        Ok(if window.is_some() { graph.with_activities(window, activities) } else { graph })
    }
}

fn read(path: &Path, mut visit: impl FnMut(Activity<'_>)) -> Result<()> {
    let reader = SerializedFileReader::new(File::open(path)?).context(ADVICE)?;
    let columns = reader.metadata().file_metadata().schema().get_fields();
    let column = |name| columns.iter().position(|column| column.name() == name).context(ADVICE);
    let id = column("id")?;
    let packed = column(PACKED_ACTIVITY_COLUMN)?;
    for (row, number) in reader.get_row_iter(None)?.zip(1..) {
        let row = row?;
        let activity = Activity::from_exported(row.get_ulong(id)?, row.get_bytes(packed)?.data());
        visit(activity.with_context(|| format!("row {number} has been changed, or is from a later release"))?);
    }
    Ok(())
}
