//! The options that say how call records are written, which `import`, the feed, `run` and `train` share.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::IgnoredAny;
use tidewater_client::{Client, LOOKUP_IDS_MAX, Wanted};
use tidewater_model::VertexId;
use tidewater_records::{
    CallFile, Charset, Decoder, Edition, Encoding, Epoch, FieldMapping, Flaw, Layout, List, Listed, Mapping,
    NumberFlaw, Numbering, Partition, Place, Preference, Reading, TimeFormat, TimePattern, TimeUnit, Weight, Zone,
    read_numbers,
};

/// The most of a bad row that a message shows.
const QUOTED_BYTES_MAX: usize = 200;

/// How call records are written.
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
    /// The day, if that field has only the time of day. The two are read as one, with a space between them
    #[arg(long, value_name = "FIELD", conflicts_with_all = ["milliseconds", "time_unit"], help_heading = "Fields")]
    date: Option<String>,
    /// The time counts milliseconds
    #[arg(long, help_heading = "Fields")]
    milliseconds: bool,
    /// What the time counts: seconds, milliseconds, microseconds, nanoseconds, minutes, hours, ntp-seconds, days or spreadsheet-days
    #[arg(long, value_name = "UNIT", conflicts_with_all = ["milliseconds", "time_format"], help_heading = "Fields")]
    time_unit: Option<TimeUnit>,
    /// The time is written in this way, as in "%d/%m/%Y %H:%M:%S" or "%Y%m%d%H%M%S"
    #[arg(long, value_name = "PATTERN", conflicts_with = "milliseconds", help_heading = "Fields")]
    time_format: Option<TimePattern>,
    /// The offset of times that are written without one, such as +01:00
    #[arg(long, value_name = "OFFSET", allow_hyphen_values = true, value_parser = Zone::at_offset)]
    #[arg(help_heading = "Fields")]
    utc_offset: Option<Zone>,
    /// Their zone, such as Europe/London. A time that its clocks skipped or showed twice is a bad row
    #[arg(long, value_name = "NAME", conflicts_with = "utc_offset", value_parser = Zone::named, help_heading = "Fields")]
    time_zone: Option<Zone>,
    /// Whether times that are counts, or INT96 in Parquet, are UTC or follow that zone's own clock [default: utc, but
    /// with a zone they are refused until this says]
    #[arg(long, value_name = "utc|local", help_heading = "Fields")]
    epoch: Option<Epoch>,
    /// The encoding of files that have no byte-order mark, such as windows-1252 [default: UTF-8]
    #[arg(long, value_name = "NAME", help_heading = "Fields")]
    encoding: Option<Charset>,
    /// The records are lines of CSV with these columns, and no header
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', help_heading = "Fields")]
    csv: Option<Vec<String>>,
    /// The country whose national numbers they have.
    #[command(flatten)]
    pub region: Region,
    /// The field with each record's own id. Only `import` has an option for it.
    #[arg(skip)]
    pub id: Option<String>,
    /// What [`CallFields`](crate::call_fields::CallFields) names, for the commands that have those options.
    #[arg(skip)]
    pub of_call: FieldMapping,
    /// Whether the command makes no use of the calls' times, so that a plain list of edges will do.
    #[arg(skip)]
    pub ignores_times: bool,
    /// Which release's rules they are read by.
    #[arg(skip)]
    pub edition: Edition,
}

/// How subscribers' numbers are written.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Region {
    /// The country of numbers that are written without their +, such as GB, or `none` for plain ids, which may be padded
    /// with zeros [default: the cluster's. Without one, digits are an id as they stand]
    #[arg(long, env = "TIDEWATER_REGION", value_name = "COUNTRY", help_heading = "Fields")]
    region: Option<Numbering>,
    /// How to read digits that are as good a national number as an international one without its + [default: as
    /// the file's other numbers show, or else refuse them, as a feed does]
    #[arg(long, env = "TIDEWATER_IF_AMBIGUOUS", value_name = "national|international", help_heading = "Fields")]
    if_ambiguous: Option<Preference>,
}

impl Fields {
    /// The same, but with times that name no zone read as UTC. `None` if no zone was given for those.
    pub fn in_utc(&self) -> Option<Self> {
        self.time_zone.as_ref().or(self.utc_offset.as_ref())?;
        Some(Self { time_zone: None, utc_offset: Zone::at_offset("+00:00").ok(), ..self.clone() })
    }

    /// Opens a file of calls that is written in this way.
    pub fn open(&self, path: &Path) -> Result<CallFile> {
        Ok(CallFile::open(path, &self.mapping(), &self.layout())?)
    }

    /// For records that come one at a time.
    pub fn decoder(&self) -> Result<Decoder> {
        ensure!(self.encoding.is_none(), "--encoding is for files; the records of a topic are read as UTF-8");
        Ok(Decoder::new(self.mapping(), self.csv.clone().map_or(Encoding::Json, Encoding::csv))?)
    }

    fn layout(&self) -> Layout {
        Layout { columns: self.csv.clone(), charset: self.encoding }
    }

    fn mapping(&self) -> Mapping {
        let weight = match &self.weight {
            Some(name) => Weight::Field(name.clone()),
            None if self.ignore_weights => Weight::Ignored,
            None => Weight::Usual,
        };
        let time_format = TimeFormat {
            unit: self.time_unit.or(self.milliseconds.then_some(TimeUnit::Milliseconds)),
            zone: self.time_zone.clone().or_else(|| self.utc_offset.clone()),
            epoch: self.epoch,
            pattern: self.time_format.clone(),
        };
        Mapping {
            src: self.src.clone(),
            dst: self.dst.clone(),
            weight,
            time: self.time.clone(),
            date: self.date.clone(),
            id: self.id.clone(),
            fields: self.of_call.clone(),
            numbering: self.region.numbering(),
            if_ambiguous: self.region.if_ambiguous,
            needs_times: !self.ignores_times,
            time_format,
            edition: self.edition,
            partition: Partition::default(),
        }
    }
}

impl Region {
    /// Whether a region was named.
    pub fn is_given(self) -> bool {
        self.region.is_some()
    }

    /// Takes the cluster's region, unless one was given.
    pub async fn default_to_clusters(&mut self, client: &Client) -> Result<()> {
        if self.region.is_none() {
            self.region = client.region().await?.map(|name| name.parse()).transpose()?;
        }
        Ok(())
    }

    /// The subscriber of a cluster who is named on the command line.
    pub async fn subscriber(self, client: &Client, number: String) -> Result<VertexId> {
        Ok(self.subscribers(client, &[number], None).await?[0])
    }

    /// Those who are named on the command line, and then those in a file. Plain digits that are the id of a subscriber in
    /// the cluster name that subscriber, so that whatever Tidewater prints is read back as it was meant.
    pub async fn subscribers(self, client: &Client, numbers: &[String], file: Option<&Path>) -> Result<Vec<VertexId>> {
        self.resolve(client, numbers, file, false).await
    }

    /// The same for a command that may take them out of the cluster. It refuses digits for which the cluster would choose
    /// between two subscribers, since it would choose the other when the command is run again.
    pub async fn subscribers_to_remove(
        self,
        client: &Client,
        numbers: &[String],
        file: Option<&Path>,
    ) -> Result<Vec<VertexId>> {
        self.resolve(client, numbers, file, true).await
    }

    async fn resolve(
        mut self,
        client: &Client,
        numbers: &[String],
        file: Option<&Path>,
        removes: bool,
    ) -> Result<Vec<VertexId>> {
        self.default_to_clusters(client).await?;
        let named = Vec::from_iter(numbers.iter().map(|number| self.read(number)));
        let list = file.map(|path| self.read_list(path)).transpose()?.unwrap_or_default();
        let readings = || named.iter().chain(list.numbers.iter().map(|listed| &listed.reading));
        let namesakes = readings().filter(|_| removes).filter_map(|&reading| self.national_of_tie(reading));
        let asked = Vec::from_iter(readings().filter_map(|reading| reading.as_printed).chain(namesakes));
        let known = known_among(client, &asked).await?;
        let resolve = |reading: Reading, by_rule: Result<VertexId>| {
            let Some(id) = reading.as_printed.filter(|id| known.contains(id)) else { return by_rule };
            // A tie is refused once its id has gone, so it is unsafe only while the cluster has both.
            let other = || reading.by_rule.ok().or(self.national_of_tie(reading).filter(|it| known.contains(it)));
            match removes.then(other).flatten() {
                None => Ok(id),
                Some(other) => Err(anyhow!(
                    "{id} is ambiguous: it is a subscriber's id, and also the national number of +{other}. Nothing was \
                     changed. Write id:{id} or +{other}, or give `--region none` if all of the numbers are ids"
                )),
            }
        };

        let named = numbers.iter().zip(&named).map(|(number, &reading)| resolve(reading, self.parse(number)));
        let list = &list;
        let listed = file
            .into_iter()
            .flat_map(|path| list.numbers.iter().map(move |it| resolve(it.reading, listed_by_rule(path, list, it))));
        named.chain(listed).collect()
    }

    /// The national reading of plain digits that fit both.
    fn national_of_tie(self, reading: Reading) -> Option<VertexId> {
        let id = reading.as_printed.filter(|_| reading.by_rule == Err(NumberFlaw::Ambiguous))?;
        self.numbering().parse(id.to_string().as_bytes(), Some(Preference::National)).ok()
    }

    /// Takes `numbering`, unless a region was given.
    pub fn or(self, numbering: Option<Numbering>) -> Self {
        Self { region: self.region.or(numbering), ..self }
    }

    /// The id that a number's digits are as they stand, if [`Self::parse`] reads them otherwise.
    pub fn as_printed(self, number: &str) -> Option<VertexId> {
        self.read(number).as_printed
    }

    /// A number on the command line, where there is no cluster to ask.
    pub fn parse(self, number: &str) -> Result<VertexId> {
        self.read(number).by_rule.map_err(|flaw| unreadable(number, flaw))
    }

    /// The same for a file with one number a line.
    pub fn read_numbers(self, path: &Path) -> Result<Vec<VertexId>> {
        let list = self.read_list(path)?;
        list.numbers.iter().map(|listed| listed_by_rule(path, &list, listed)).collect()
    }

    /// A number, as it is read in this region.
    pub fn read(self, number: &str) -> Reading {
        self.numbering().read(number.trim().as_bytes(), self.if_ambiguous)
    }

    fn read_list(self, path: &Path) -> Result<List> {
        let list =
            read_numbers(path, self.numbering(), self.if_ambiguous).with_context(|| path.display().to_string())?;
        // The graph may yet settle what the list cannot, so only a convention that was found is worth a line.
        if let Some(convention) = list.convention.filter(|convention| convention.preference().is_some()) {
            eprintln!("{}: {}", path.display(), convention.describe());
        }
        Ok(list)
    }

    fn numbering(self) -> Numbering {
        self.region.unwrap_or_default()
    }
}

/// Those of the ids that have a call or a flag in a cluster's graph.
pub async fn in_graph(client: &Client, ids: &[VertexId]) -> Result<HashSet<VertexId>> {
    let mut found = HashSet::new();
    for ids in ids.chunks(LOOKUP_IDS_MAX) {
        let answer = client.neighbourhoods(ids, 0, Wanted::LATEST).await?;
        found.extend(answer.value.subscribers.iter().map(|subscriber| subscriber.id));
    }
    Ok(found)
}

/// The same with those that are only cleared, which make no vertex.
async fn known_among(client: &Client, ids: &[VertexId]) -> Result<HashSet<VertexId>> {
    let mut known = in_graph(client, ids).await?;
    let missing = Vec::from_iter(ids.iter().copied().filter(|id| !known.contains(id)));
    if missing.is_empty() {
        return Ok(known);
    }
    // A lookup is of one program, and any that is on will do.
    let programs = client.status(Wanted::LATEST).await?.value.programs;
    let Some(program) = programs.iter().find(|program| program.switched_off.is_none()) else { return Ok(known) };
    for ids in missing.chunks(LOOKUP_IDS_MAX) {
        known.extend(client.lookup_for::<IgnoredAny>(&program.name, ids, Wanted::LATEST).await?.value.cleared);
    }
    Ok(known)
}

fn unreadable(number: &str, flaw: NumberFlaw) -> anyhow::Error {
    anyhow!("{number:?} is not {}", flaw.expected())
}

fn listed_by_rule(path: &Path, list: &List, &Listed { place, reading }: &Listed) -> Result<VertexId> {
    let by_rule = if list.may_be_ids && reading.is_national() { Err(NumberFlaw::MayBeId) } else { reading.by_rule };
    by_rule.map_err(|flaw| anyhow!("{}: {place}: {}", path.display(), flaw.in_list()))
}

/// The message with which a file's last row stops a command.
pub fn stop_at_row(file: &CallFile, place: Place, flaw: &Flaw) -> anyhow::Error {
    let row = describe_row(place, flaw, &file.text());
    match file.convention().filter(|_| flaw.is_ambiguous()) {
        Some(convention) => anyhow!("{row}\n{}", convention.describe()),
        None => anyhow!("{row}\nMend it, or set bad rows aside with --rejects FILE"),
    }
}

/// Where a bad row is, what is wrong with it, and how it begins.
pub fn describe_row(place: Place, flaw: &Flaw, text: &str) -> String {
    let beginning = text[..text.floor_char_boundary(QUOTED_BYTES_MAX)].replace(char::is_control, " ");
    format!("{place}: {flaw}:\n    {beginning}")
}
