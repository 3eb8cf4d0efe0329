//! The options by which a file is read, in the form in which the cluster keeps them.
//!
//! They are taken from the command line by name, so an option that the reader gains is kept with no change here.

use std::collections::BTreeMap;
use std::fmt;

use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use itertools::Itertools;
use tidewater_command::call_fields::CallFields;
use tidewater_command::fields::Fields;
use tidewater_model::{KnownFile, Provenance};
use tidewater_records::{Convention, FieldMapping, Preference};

const ID: &str = "id";
const REGION: &str = "region";
const IF_AMBIGUOUS: &str = "if-ambiguous";
const ZONES: [&str; 2] = ["time-zone", "utc-offset"];
/// Whether times that are counts have a zone.
const EPOCH: &str = "epoch";
const IGNORE_WEIGHTS: &str = "ignore-weights";

#[derive(clap::Args)]
#[group(skip)]
struct Options {
    /// The field that holds each record's own id. It tells equal calls apart, and no two calls may share one
    #[arg(long, value_name = "FIELD")]
    id: Option<String>,
    #[command(flatten)]
    fields: Fields,
    #[command(flatten)]
    call_fields: CallFields,
}

impl Options {
    fn command() -> Command {
        Self::augment_args(Command::new("reading").no_binary_name(true).disable_help_flag(true))
    }

    fn into_fields(self) -> Fields {
        let Self { id, mut fields, call_fields } = self;
        fields.id = id;
        fields.of_call = call_fields.into();
        fields
    }
}

/// The options of a command line that say how its files are read: ready for use, and as they were given.
#[derive(Debug)]
pub struct GivenReading {
    pub fields: Fields,
    pub reading: Reading,
}

impl FromArgMatches for GivenReading {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let command = Options::command();
        let given = command.get_arguments().filter_map(|option| {
            let id = option.get_id().as_str();
            matches.value_source(id).filter(|&source| source != ValueSource::DefaultValue)?;
            let values = matches.get_raw(id)?.filter(|_| option.get_action().takes_values());
            Some((option.get_long()?.into(), values.map(|value| value.to_string_lossy()).join(",")))
        });
        Ok(Self { reading: Reading(given.collect()), fields: Options::from_arg_matches(matches)?.into_fields() })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

impl Args for GivenReading {
    fn augment_args(command: Command) -> Command {
        Options::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Options::augment_args_for_update(command)
    }
}

/// Values by the long names of their options.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading(BTreeMap<String, String>);

impl Reading {
    /// `None` if an earlier release imported the file.
    pub fn of(file: &KnownFile) -> Option<Self> {
        file.provenance.as_ref().map(|provenance| Self(provenance.reading.clone()))
    }

    /// Takes the cluster's region, unless one was given.
    pub fn default_region(&mut self, region: String) {
        self.0.entry(REGION.into()).or_insert(region);
    }

    /// The same, with what a file's own numbers have settled.
    pub fn following(&self, convention: Option<Convention>) -> Self {
        let mut reading = self.clone();
        if let Some(preference) = convention.and_then(Convention::preference) {
            let name = if preference == Preference::National { "national" } else { "international" };
            reading.0.entry(IF_AMBIGUOUS.into()).or_insert(name.into());
        }
        reading
    }

    /// What the cluster keeps. Only a long list of columns can pass its bound, and is then left out.
    pub fn into_kept(mut self) -> BTreeMap<String, String> {
        while Provenance::reading_bytes(&self.0) > Provenance::READING_BYTES_MAX {
            let longest = self.0.values().map(String::len).max();
            self.0.retain(|_, value| Some(value.len()) != longest);
        }
        self.0
    }

    /// The options that decide which calls and ids the rows have.
    pub fn of_calls(&self) -> Self {
        let is_of_fields = |name: &str| FieldMapping::OPTIONS.iter().any(|field| name.starts_with(field));
        self.only(|name| !is_of_fields(name) && !["sms-values", "weight", IGNORE_WEIGHTS].contains(&name))
    }

    /// Those that say where the calls were made, which nothing in a file can check: the zone and the region.
    pub fn locale(&self) -> Self {
        self.only(is_of_locale)
    }

    /// Whether a file that both read alike shows that they fit. It does not if only `other` needed a zone, or only one a region.
    pub fn is_comparable_with(&self, other: &Self) -> bool {
        (self.has_zone() || !other.has_zone()) && self.0.contains_key(REGION) == other.0.contains_key(REGION)
    }

    pub fn has_zone(&self) -> bool {
        ZONES.iter().any(|&name| self.0.contains_key(name))
    }

    /// Whether both take the caller and the callee from the same columns.
    pub fn has_same_ends(&self, other: &Self) -> bool {
        ["src", "dst", "csv"].iter().all(|&name| self.0.get(name) == other.0.get(name))
    }

    /// The fields of calls that it names and `other` does not.
    pub fn fields_beyond(&self, other: &Self) -> Self {
        self.only(|name| FieldMapping::OPTIONS.contains(&name) && !other.0.contains_key(name))
    }

    /// Whether both take the fields of calls from the same columns.
    pub fn has_same_fields(&self, other: &Self) -> bool {
        FieldMapping::OPTIONS.iter().all(|&name| self.0.get(name) == other.0.get(name))
    }

    pub fn ignores_weights(&self) -> bool {
        self.0.contains_key(IGNORE_WEIGHTS)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether no line can be one record by these options and another by those. A file that needed no convention had no
    /// number that one could change, and a file without ids is compared by its calls.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let is_of_one = |name: &str| !(self.0.contains_key(name) && other.0.contains_key(name));
        let [own, other] = [self, other]
            .map(|reading| reading.of_calls().only(|name| !([ID, IF_AMBIGUOUS].contains(&name) && is_of_one(name))));
        own == other
    }

    /// The ways to read a file as `other` would have: wholly, or if it has other columns, only in that locale.
    pub fn as_if(&self, other: &Self) -> impl Iterator<Item = Fields> {
        let is_local = |name: &str| name == IF_AMBIGUOUS || is_of_locale(name);
        let mut moved = self.of_calls().only(|name| !is_local(name));
        moved.0.extend(other.only(is_local).0);
        [other.of_calls(), moved].into_iter().filter_map(Self::parse)
    }

    fn parse(mut self) -> Option<Fields> {
        self.0.insert(IGNORE_WEIGHTS.into(), String::new());
        // What this process's environment says was no part of that reading.
        let command = Options::command().mut_args(|option| option.env(None));
        let words = self.0.iter().map(|(name, value)| match value.as_str() {
            "" => format!("--{name}"),
            value => format!("--{name}={value}"),
        });
        Some(Options::from_arg_matches(&command.try_get_matches_from(words).ok()?).ok()?.into_fields())
    }

    fn only(&self, is_kept: impl Fn(&str) -> bool) -> Self {
        Self(self.0.clone().into_iter().filter(|(name, _)| is_kept(name)).collect())
    }
}

fn is_of_locale(name: &str) -> bool {
    name == REGION || name == EPOCH || ZONES.contains(&name)
}

/// As it would be typed. Another token may have chosen the text, so it is escaped.
impl fmt::Display for Reading {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_plain = |value: &str| value.chars().all(|it| it.is_ascii_alphanumeric() || "+-_./:,".contains(it));
        let mut options = self.0.iter().map(|(name, value)| match value.as_str() {
            "" => format!("--{}", name.escape_debug()),
            value if is_plain(value) => format!("--{} {value}", name.escape_debug()),
            value => format!("--{} {value:?}", name.escape_debug()),
        });
        if self.is_empty() { formatter.write_str("no options") } else { write!(formatter, "`{}`", options.join(" ")) }
    }
}
