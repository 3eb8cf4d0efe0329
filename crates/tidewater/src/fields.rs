//! The options that say how call records are written, which `import`, the feed, `run` and `train` share.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use tidewater_model::{Edge, VertexId};
use tidewater_records::{
    CallFile, Decoder, Encoding, Flaw, Mapping, Numbering, Place, TimeFormat, TimePattern, TimeUnit, UtcOffset, Weight,
    read_numbers,
};

/// The most of a bad row that a message shows.
const QUOTED_BYTES_MAX: usize = 200;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Fields {
    /// The caller. In JSON, a dot leads into a nested object
    #[arg(long, value_name = "FIELD", default_value = "src", help_heading = "Fields")]
    src: String,
    /// The one called
    #[arg(long, value_name = "FIELD", default_value = "dst", help_heading = "Fields")]
    dst: String,
    /// The number of calls [default: `weight` if it is there, or else 1]
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    weight: Option<String>,
    /// Count each row as one call, whatever its weight says
    #[arg(long, conflicts_with = "weight", help_heading = "Fields")]
    ignore_weights: bool,
    /// Unix seconds or an RFC 3339 time [default: `time`, or in a feed the record's timestamp if there is none]
    #[arg(long, value_name = "FIELD", help_heading = "Fields")]
    time: Option<String>,
    /// That field counts milliseconds
    #[arg(long, help_heading = "Fields")]
    milliseconds: bool,
    /// That field is written in this way, as in "%d/%m/%Y %H:%M:%S" or "%Y%m%d%H%M%S"
    #[arg(long, value_name = "PATTERN", conflicts_with = "milliseconds", help_heading = "Fields")]
    time_format: Option<TimePattern>,
    /// The offset of times that are written without one, such as +01:00
    #[arg(long, value_name = "OFFSET", allow_hyphen_values = true, help_heading = "Fields")]
    utc_offset: Option<UtcOffset>,
    /// The records are lines of CSV with these columns, and no header
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', help_heading = "Fields")]
    csv: Option<Vec<String>>,
    #[command(flatten)]
    pub region: Region,
    /// The field with each record's own id. Only `import` has an option for it.
    #[arg(skip)]
    pub id: Option<String>,
}

/// How subscribers' numbers are written.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Region {
    /// The country of numbers that are written without their +, such as GB, or `none` for ids that are padded with zeros
    /// [default: digits are an id as they stand]
    #[arg(long, env = "TIDEWATER_REGION", value_name = "COUNTRY", help_heading = "Fields")]
    region: Option<Numbering>,
}

impl Fields {
    pub fn open(&self, path: &Path) -> Result<CallFile> {
        Ok(CallFile::open(path, &self.mapping(), self.csv.as_deref())?)
    }

    /// For records that come one at a time.
    pub fn decoder(&self) -> Result<Decoder> {
        Ok(Decoder::new(self.mapping(), self.csv.clone().map_or(Encoding::Json, Encoding::csv))?)
    }

    /// All the rows of a file, for the commands that need no cluster. What they write can be made again, so a last
    /// line without its end gets only a warning.
    pub fn for_each_call(&self, path: &Path, mut visit: impl FnMut(Edge)) -> Result<()> {
        let mut read = || {
            let mut file = self.open(path)?;

            while let Some(row) = file.next_row()? {
                visit(row.call.map_err(|flaw| anyhow!(describe_row(row.place, &flaw, &file.text())))?);
                if row.is_unfinished {
                    eprintln!("{}: {} has no line end, and is taken to be whole.", path.display(), row.place);
                }
            }
            anyhow::Ok(())
        };
        read().with_context(|| path.display().to_string())
    }

    fn mapping(&self) -> Mapping {
        let weight = match &self.weight {
            Some(name) => Weight::Field(name.clone()),
            None if self.ignore_weights => Weight::Ignored,
            None => Weight::Usual,
        };
        let unit = if self.milliseconds { TimeUnit::Milliseconds } else { TimeUnit::Seconds };
        Mapping {
            src: self.src.clone(),
            dst: self.dst.clone(),
            weight,
            time: self.time.clone(),
            id: self.id.clone(),
            numbering: self.region.numbering(),
            time_format: TimeFormat { unit, offset: self.utc_offset, pattern: self.time_format.clone() },
        }
    }
}

impl Region {
    /// A subscriber who is named on the command line.
    pub fn parse(self, number: &str) -> Result<VertexId> {
        self.numbering().parse(number.trim().as_bytes()).map_err(|expected| anyhow!("{number:?} is not {expected}"))
    }

    /// A file with one number a line.
    pub fn read_numbers(self, path: &Path) -> Result<Vec<VertexId>> {
        read_numbers(path, self.numbering()).with_context(|| path.display().to_string())
    }

    fn numbering(self) -> Numbering {
        self.region.unwrap_or_default()
    }
}

/// Where a bad row is, what is wrong with it, and how it begins.
pub fn describe_row(place: Place, flaw: &Flaw, text: &str) -> String {
    let beginning = text[..text.floor_char_boundary(QUOTED_BYTES_MAX)].replace(char::is_control, " ");
    format!("{place}: {flaw}:\n    {beginning}")
}
