//! A snapshot as a Parquet file: rows of `subscribers` in the order of their ids, and metadata that says what they are.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use itertools::Itertools;
use parquet::basic::{Compression, ConvertedType, Encoding, LogicalType, Type as PhysicalType, ZstdLevel};
use parquet::data_type::{BoolType, Int64Type};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    FileMetaData, FooterTail, KeyValue, ParquetMetaData, ParquetMetaDataReader, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::statistics::Statistics;
use parquet::file::writer::SerializedFileWriter;
use parquet::record::{Field, Row, RowAccessor};
use parquet::schema::types::Type;
use serde::Serialize;
use serde_json::{Map, Value};
use tidewater_model::{ClusterId, Position, Superstep, Time, VertexId};
use tidewater_programs::ABSENT;
use utoipa::ToSchema;

use crate::saved_file::{ALGORITHM, ENTRY, Format, SavedFile, add_checksum};

/// Where in a place the files are.
pub const FOLDER: &str = "snapshots";
/// Finding a number decodes one group.
const GROUP_ROWS: usize = 1 << 15;
/// The checksum is the last entry of the metadata, after which come only a few bytes for each column.
const TAIL_BYTES: usize = 64 << 10;

/// When a snapshot was taken. Its file is named after this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[schema(as = SnapshotMoment)]
pub struct Moment {
    /// Stream time.
    #[schema(value_type = u32)]
    pub time: Time,
    /// The superstep that was served.
    #[schema(value_type = u64)]
    pub superstep: Superstep,
}

/// What a snapshot is of.
#[derive(Debug, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = SnapshotMetadata)]
pub struct Metadata {
    /// The cluster that served it.
    #[serde(skip)]
    pub cluster: ClusterId,
    /// The cutoff of its superstep.
    #[schema(value_type = u64)]
    pub cutoff: Position,
    /// The digest of the model that gave the scores.
    pub model: Option<String>,
    /// It has those who reach this score, and all who are flagged.
    pub min_score: u64,
    /// The region in which the cluster read numbers, which is empty if it had none. Older files do not say.
    #[serde(skip)]
    pub region: Option<String>,
    /// The ids in the graph, whatever their scores, whose digits are also the national number of one of its rows.
    #[serde(skip)]
    pub namesakes: Vec<VertexId>,
    /// By series, and then by threshold, how many alerts the cluster had counted. Older files have none.
    #[serde(skip)]
    pub rises: BTreeMap<String, Vec<u64>>,
}

/// What some snapshots say of one number.
#[derive(Serialize, ToSchema)]
pub struct History {
    /// Whose.
    pub id: u64,
    /// Oldest first.
    pub history: Vec<Entry>,
}

/// What one snapshot says of one number.
#[derive(Serialize, ToSchema)]
#[schema(as = HistoryEntry)]
pub struct Entry {
    #[serde(flatten)]
    #[allow(missing_docs)]
    pub moment: Moment,
    #[serde(flatten)]
    #[allow(missing_docs)]
    pub metadata: Metadata,
    /// Null if the number was below the snapshot's `min_score`, or not in the graph.
    #[schema(value_type = Option<Object>)]
    pub row: Option<Map<String, Value>>,
}

/// One column. The first is `id`.
#[allow(missing_docs)]
pub struct Column {
    pub name: String,
    pub kind: Kind,
    /// Whether [`ABSENT`] stands for an empty result.
    pub has_nulls: bool,
    pub values: Vec<u64>,
}

/// What a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Ids and hashes, which need all 64 bits.
    Unsigned,
    /// Scores and counts. The difference of two unsigned ones would wrap in pandas.
    Signed,
    /// Marks.
    Boolean,
}

/// What one row says of an alert.
#[allow(missing_docs)]
pub struct Scored {
    pub id: VertexId,
    pub score: u64,
    pub is_flagged: bool,
}

impl Moment {
    /// The name of its file.
    pub fn key(self) -> String {
        format!("{FOLDER}/{}-{}.parquet", self.time, self.superstep)
    }

    /// The snapshots among some files, by stream time.
    pub fn among(keys: &[String]) -> impl DoubleEndedIterator<Item = Self> + use<> {
        keys.iter().filter_map(|key| Self::of_key(key)).sorted()
    }

    /// The same, oldest first. An undo can take stream time back, so a cluster's own go by their supersteps, which say
    /// nothing between clusters. `cluster_of` is asked only where the two orders disagree.
    pub async fn in_order<F: Future<Output = Option<ClusterId>>>(
        keys: &[String],
        cluster_of: impl Fn(Self) -> F,
    ) -> Vec<Self> {
        let mut moments = Vec::from_iter(Self::among(keys));
        let by_superstep = Vec::from_iter(moments.iter().copied().sorted_by_key(|moment| moment.superstep));
        let mut places = BTreeMap::<ClusterId, Vec<usize>>::new();
        let mut highest = 0;
        for (place, moment) in moments.clone().into_iter().enumerate() {
            highest = moment.superstep.max(highest);
            if (by_superstep[place] != moment || highest > moment.superstep)
                && let Some(cluster) = cluster_of(moment).await
            {
                places.entry(cluster).or_default().push(place);
            }
        }
        for places in places.into_values() {
            let own = places.iter().map(|&place| moments[place]).sorted_by_key(|moment| moment.superstep);
            places.into_iter().zip(own).for_each(|(place, moment)| moments[place] = moment);
        }
        moments
    }

    fn of_key(key: &str) -> Option<Self> {
        let (time, superstep) =
            key.strip_prefix(FOLDER)?.strip_prefix('/')?.strip_suffix(".parquet")?.split_once('-')?;
        Some(Self { time: time.parse().ok()?, superstep: superstep.parse().ok()? })
    }
}

/// The file of some rows, which may be in any order.
pub fn encode(moment: Moment, metadata: &Metadata, columns: &[Column]) -> Result<Bytes> {
    add_checksum(&moment.key(), encode_plain(metadata, columns)?)
}

pub(crate) fn encode_plain(metadata: &Metadata, columns: &[Column]) -> Result<Bytes> {
    let field = |column: &Column| match column.kind {
        Kind::Boolean => Type::primitive_type_builder(&column.name, PhysicalType::BOOLEAN).build(),
        kind => Type::primitive_type_builder(&column.name, PhysicalType::INT64)
            .with_logical_type(Some(LogicalType::integer(64, kind == Kind::Signed)))
            .build(),
    };
    let fields = columns.iter().map(|column| field(column).map(Arc::new)).collect::<Result<_, _>>()?;
    let schema = Type::group_type_builder("snapshot").with_fields(fields).build()?;
    let entries = [
        ("cluster", metadata.cluster.to_string()),
        ("cutoff", metadata.cutoff.to_string()),
        ("model", metadata.model.clone().unwrap_or_default()),
        ("min_score", metadata.min_score.to_string()),
        ("namesakes", metadata.namesakes.iter().join(",")),
        ("rises", serde_json::to_string(&metadata.rises)?),
    ];
    let entries = entries.into_iter().chain(metadata.region.clone().map(|region| ("region", region)));
    let properties = WriterProperties::builder()
        .set_key_value_metadata(Some(entries.map(|(key, value)| KeyValue::new(key.into(), value)).collect()))
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_column_dictionary_enabled("id".into(), false)
        .set_column_encoding("id".into(), Encoding::DELTA_BINARY_PACKED);
    let mut writer = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties.build()))?;

    let mut order = Vec::from_iter(0..columns[0].values.len());
    order.sort_unstable_by_key(|&row| columns[0].values[row]);
    for rows in order.chunks(GROUP_ROWS) {
        let mut group = writer.next_row_group()?;
        for column in columns {
            let cells =
                rows.iter().map(|&row| Some(column.values[row]).filter(|&it| it != ABSENT || !column.has_nulls));
            let levels = Vec::from_iter(cells.clone().map(|cell| i16::from(cell.is_some())));
            let mut sink = group.next_column()?.expect("the schema was made from these columns");
            if column.kind == Kind::Boolean {
                let values = Vec::from_iter(cells.flatten().map(|value| value != 0));
                sink.typed::<BoolType>().write_batch(&values, Some(&levels), None)?;
            } else {
                let values = Vec::from_iter(cells.flatten().map(u64::cast_signed));
                sink.typed::<Int64Type>().write_batch(&values, Some(&levels), None)?;
            }
            sink.close()?;
        }
        group.close()?;
    }
    Ok(writer.into_inner()?.into())
}

/// Which kind of integers each column of a query's answer has, given that answer as Parquet.
pub fn integer_kinds(answer: Bytes) -> Result<Vec<Kind>> {
    let footer = ParquetMetaDataReader::new().parse_and_finish(&answer)?;
    let columns = footer.file_metadata().schema_descr().columns().iter();
    let is_unsigned = columns.map(|column| column.converted_type() == ConvertedType::UINT_64);
    Ok(is_unsigned.map(|is_unsigned| if is_unsigned { Kind::Unsigned } else { Kind::Signed }).collect())
}

/// A file's metadata.
pub fn metadata(file: SavedFile) -> Result<Metadata> {
    metadata_of(&SerializedFileReader::new(file.bytes())?)
}

/// A file's metadata, and one number's row if it has that.
pub fn find(file: SavedFile, id: VertexId) -> Result<(Metadata, Option<Map<String, Value>>)> {
    let reader = SerializedFileReader::new(file.bytes())?;
    let metadata = metadata_of(&reader)?;
    for group in (0..reader.num_row_groups()).filter(|&group| may_have(reader.metadata().row_group(group), id)) {
        for row in reader.get_row_group(group)?.get_row_iter(None)? {
            let cells = row?.into_columns();
            if cells.first().is_some_and(|(_, first)| *first == Field::ULong(id)) {
                let row = cells.into_iter().map(|(name, field)| Ok((name, json_of(&field)?)));
                return Ok((metadata, Some(row.collect::<Result<_>>()?)));
            }
        }
    }
    Ok((metadata, None))
}

/// A file's metadata, and the score of every row that has one.
pub fn scores(file: SavedFile) -> Result<(Metadata, Vec<Scored>)> {
    let reader = SerializedFileReader::new(file.bytes())?;
    let metadata = metadata_of(&reader)?;
    let columns = reader.metadata().file_metadata().schema_descr().columns();
    let position = |name| columns.iter().position(|it| it.name() == name).with_context(|| format!("it has no {name}"));
    let score = position("score")?;
    let flagged = position("flagged")?;
    let is_unscored = |row: &Row| row.get_column_iter().nth(score).is_some_and(|(_, cell)| *cell == Field::Null);
    let rows = reader.get_row_iter(None)?.filter_ok(|row| !is_unscored(row)).map(|row| {
        let row = row?;
        // Earlier releases wrote every integer as unsigned.
        let score = row.get_long(score).map(i64::cast_unsigned).or_else(|_| row.get_ulong(score))?;
        Ok(Scored { id: row.get_ulong(0)?, score, is_flagged: row.get_bool(flagged)? })
    });
    Ok((metadata, rows.collect::<Result<_>>()?))
}

/// The checksum is an entry of the metadata, in the footer.
pub(crate) struct Parquet;

impl Format for Parquet {
    fn find_digits(&self, file: &[u8]) -> Option<usize> {
        let tail = file.len().saturating_sub(TAIL_BYTES);
        let found = file[tail..].windows(ALGORITHM.len()).rposition(|bytes| bytes == ALGORITHM.as_bytes())?;
        Some(tail + found + ALGORITHM.len())
    }

    fn has_entry(&self, file: &Bytes) -> Result<bool> {
        let footer = ParquetMetaDataReader::new().parse_and_finish(file)?;
        Ok(footer.file_metadata().key_value_metadata().into_iter().flatten().any(|entry| entry.key == ENTRY))
    }

    /// Only the footer is written anew, so the rows keep their bytes and their offsets.
    fn add_entry(&self, file: Bytes, value: &str) -> Result<Vec<u8>> {
        let footer = ParquetMetaDataReader::new().parse_and_finish(&file)?;
        let footer_bytes = FooterTail::try_new(file.last_chunk().context("it has no footer")?)?.metadata_length();
        let old = footer.file_metadata();
        let entries = old.key_value_metadata().into_iter().flatten().cloned();
        let new = FileMetaData::new(
            old.version(),
            old.num_rows(),
            old.created_by().map(String::from),
            Some(entries.chain([KeyValue::new(ENTRY.into(), value.to_owned())]).collect()),
            old.schema_descr_ptr(),
            old.column_orders().cloned(),
        );
        let mut file = Vec::from(file);
        file.truncate(file.len() - FOOTER_SIZE - footer_bytes);
        ParquetMetaDataWriter::new(&mut file, &ParquetMetaData::new(new, footer.row_groups().to_vec())).finish()?;
        Ok(file)
    }

    fn read_whole(&self, file: &SavedFile) -> Result<()> {
        let reader = SerializedFileReader::new(file.bytes())?;
        metadata_of(&reader)?;
        Ok(reader.get_row_iter(None)?.try_for_each(|row| row.map(drop))?)
    }

    /// One that is taken again in its superstep has the same rows, or more if its `min_score` is lower. Without a
    /// checksum, a lower one may as well be damage.
    fn supersedes(&self, file: &SavedFile, other: &SavedFile) -> bool {
        let known = |file: &SavedFile| metadata(file.clone()).ok().filter(|_| file.has_checksum());
        known(file)
            .zip(known(other))
            .is_some_and(|(own, other)| own.cluster == other.cluster && own.min_score <= other.min_score)
    }
}

fn metadata_of(reader: &SerializedFileReader<Bytes>) -> Result<Metadata> {
    let entry = |key: &str| {
        let mut entries = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let found = entries.find(|entry| entry.key == key).and_then(|entry| entry.value.clone());
        found.with_context(|| format!("it is not a snapshot, since its metadata has no {key}"))
    };
    Ok(Metadata {
        cluster: entry("cluster")?.parse()?,
        cutoff: entry("cutoff")?.parse()?,
        model: Some(entry("model")?).filter(|digest| !digest.is_empty()),
        min_score: entry("min_score")?.parse()?,
        region: entry("region").ok(),
        namesakes: entry("namesakes").unwrap_or_default().split_terminator(',').map(str::parse).try_collect()?,
        rises: entry("rises").map_or(Ok(BTreeMap::new()), |text| serde_json::from_str(&text))?,
    })
}

fn may_have(group: &RowGroupMetaData, id: VertexId) -> bool {
    let Some(Statistics::Int64(ids)) = group.columns().first().and_then(|ids| ids.statistics()) else { return true };
    ids.min_opt().is_none_or(|min| min.cast_unsigned() <= id)
        && ids.max_opt().is_none_or(|max| id <= max.cast_unsigned())
}

fn json_of(field: &Field) -> Result<Value> {
    Ok(match *field {
        Field::Null => Value::Null,
        Field::Bool(value) => value.into(),
        Field::ULong(value) => value.into(),
        Field::Long(value) => value.cast_unsigned().into(),
        _ => bail!("it has a column of a type that no snapshot has"),
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_row_is_found_in_any_group_whatever_its_id() {
        let ids = Vec::from_iter((0..40_000).flat_map(|number| [u64::MAX - 2 * number, 2 * number]));
        let column = |name: &str, value: fn(u64) -> u64| Column {
            name: name.into(),
            kind: match name {
                "id" => Kind::Unsigned,
                "odd" => Kind::Boolean,
                _ => Kind::Signed,
            },
            has_nulls: name == "same",
            values: ids.iter().copied().map(value).collect(),
        };
        let metadata = Metadata {
            rises: BTreeMap::from([("series".into(), vec![0, 2, 1])]),
            cluster: "00ff00ff00ff00ff".parse().unwrap(),
            cutoff: 4,
            model: None,
            min_score: 300,
            region: Some("GB".into()),
            namesakes: vec![7, 9],
        };
        let columns = [column("id", |id| id), column("odd", |id| id % 2), column("same", |id| id)];
        let moment = Moment { time: 70, superstep: 5 };
        let file = SavedFile::check(&moment.key(), encode(moment, &metadata, &columns).unwrap()).unwrap();
        for id in [0, 65_534, 65_536, u64::MAX - 79_998, u64::MAX] {
            let row = find(file.clone(), id).unwrap().1;
            assert_eq!(json!(row), json!({ "id": id, "odd": id % 2 == 1, "same": (id != ABSENT).then_some(id) }));
        }
        assert_eq!(find(file, 7).unwrap(), (metadata, None));
    }
}
