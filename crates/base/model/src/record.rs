//! The records of the update log. The graph as of a cutoff is the result of applying them in order.

mod layout;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::{Format, FormatError, append, take};
use crate::hash::Digest;
use crate::time_jump::Count;
use crate::{Batch, ClusterId, Dating, Edge, FieldColumn, Imported, Inserts, Omission, Source, SourceChange, Time};

pub(crate) const RECORD: Format = Format { name: "update record", tag: *b"TWup", version: 3 };
/// Release 0.1.0's records, which are the same without the [`Dating`] that begins a record.
const UNDATED_RECORD: Format = RECORD.at_version(2);
const CHUNK: Format = Format { name: "import chunk", tag: *b"TWim", version: 2 };
/// The fields follow the rows. A reader of the plain version would ignore them, so they need one of their own.
const CHUNK_WITH_FIELDS: Format = CHUNK.at_version(3);
/// A chunk is read six times on its way into two replicas, so its rows are compressed, at zstd's quickest level.
const CHUNK_LEVEL: i32 = 1;
/// The most that its rows may take before that. A million of the largest fit.
const CHUNK_PLAIN_BYTES_MAX: usize = 32 << 20;

/// One record of the update log.
///
/// ```
/// # use tidewater_model::{Batch, Change, Record, Source};
/// let record = Record::Batch(Batch::numbered(Source::new("analyst").unwrap(), 1, [Change::Flag(8)]));
/// let bytes = record.encode();
/// assert_eq!(Record::decode(&bytes), Ok(record));
/// assert!(Record::decode(&bytes[..bytes.len() - 1]).is_err());
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// Ordinary updates.
    Batch(Batch),
    /// Inserts that workers fetch from the object store, because there are too many to pass through the leader.
    Bulk(BulkChunk),
    /// Raises stream time as an insert would. A cluster too full to take inserts logs this, so that the window moves.
    Advance(Time),
    /// Closes or reserves the ids of a source, or gives it an owner.
    Source(SourceChange),
    /// Nothing, in place of a record that could not be read. Only a restore logs it.
    Omitted(Omission),
    /// Changes nothing. Every replica ends a superstep here, so that their results can be compared.
    ConsistencyCheck,
    /// Changes nothing. It begins a restored cluster's own log, which is then never taken for a whole history.
    Restored,
}

/// A record, and the name of the token whose write it is, if the gateway used tokens.
///
/// The name follows the record in the same envelope. The record has no effect at all if that token has been
/// [shut out](SourceChange::ShutOut) of one of its [sources](Record::sources). A [piece of a chunk](crate::ChunkPiece)
/// or [a request's id](Attributed::encode_for_request) may follow all of these.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Attributed {
    pub record: Record,
    pub token: Option<String>,
    /// Its writer is no feed, and has used a name like a feed's. Then the record has no effect at all if a feed has
    /// announced itself for one of its sources, by a [closing](SourceChange::Close) of its first partition's mark.
    pub yields_to_feeds: bool,
    /// What its gateway knew of the time, if it may move a window.
    pub dating: Option<Dating>,
}

impl Attributed {
    /// The record as it is logged. If it yields to feeds, a flag follows the name, which is empty without a token.
    pub fn encode(&self) -> Bytes {
        let token = self.token.as_deref();
        if self.yields_to_feeds {
            RECORD.encode(&(self.dating, &self.record, token.unwrap_or_default(), true))
        } else {
            self.record.encode_dated(token, self.dating)
        }
    }

    /// The same, followed by the id of the request that has sent it. No reader looks at that, but a retry of the request
    /// is then another record, with another checksum.
    pub fn encode_for_request(&self, request: &str) -> Bytes {
        let token = self.token.as_deref().unwrap_or_default();
        RECORD.encode(&(self.dating, &self.record, token, self.yields_to_feeds, request))
    }

    /// Reads and checks a logged record. A position with no bytes at all reads as a record that changes nothing.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        if bytes.is_empty() {
            return Ok(Record::Advance(0).into());
        }
        let malformed = || FormatError::Malformed(RECORD.name);
        let payload = open_record(bytes)?;
        let rest = &mut &*payload;
        let dating = take(rest).map_err(|_| malformed())?;
        let record = match take(rest).map_err(|_| malformed())? {
            Record::Batch(batch) if !batch.is_well_formed() => return Err(malformed()),
            Record::Bulk(chunk) if chunk.seqs().is_none() || matches!(chunk.imported, Some((Imported::Skip, _))) => {
                return Err(malformed());
            }
            record => record,
        };
        let token: Option<String> = if rest.is_empty() { None } else { Some(take(rest).map_err(|_| malformed())?) };
        let yields_to_feeds = !rest.is_empty() && take(rest).map_err(|_| malformed())?;
        Ok(Self { record, token: token.filter(|name| !name.is_empty()), yields_to_feeds, dating })
    }
}

/// A logged record's payload, in today's layout.
pub(crate) fn open_record(bytes: &[u8]) -> Result<Cow<'_, [u8]>, FormatError> {
    if !UNDATED_RECORD.labels(bytes) {
        return RECORD.open(bytes);
    }
    let mut payload = Vec::new();
    append(&mut payload, &None::<Dating>);
    payload.extend_from_slice(&UNDATED_RECORD.open(bytes)?);
    Ok(payload.into())
}

impl From<Record> for Attributed {
    fn from(record: Record) -> Self {
        Self { record, token: None, yields_to_feeds: false, dating: None }
    }
}

impl Record {
    /// The record as it is logged.
    pub fn encode(&self) -> Bytes {
        self.encode_for(None)
    }

    /// The same, [attributed](Attributed) to the token of this name.
    pub fn encode_for(&self, token: Option<&str>) -> Bytes {
        self.encode_dated(token, None)
    }

    /// The same, with what its gateway knows of the time.
    pub fn encode_dated(&self, token: Option<&str>, dating: Option<Dating>) -> Bytes {
        token.map_or_else(|| RECORD.encode(&(dating, self)), |token| RECORD.encode(&(dating, self, token)))
    }

    /// The sources that its writer must own. Some may come more than once.
    pub fn sources(&self) -> Vec<&Source> {
        match self {
            Self::Batch(batch) => {
                let closed = batch.closings.iter().flat_map(SourceChange::sources);
                batch.runs().map(|(source, ..)| source).chain(closed).collect()
            }
            Self::Bulk(chunk) => vec![&chunk.source],
            Self::Source(change) => change.sources(),
            _ => Vec::new(),
        }
    }

    /// From its earliest call to its latest, if it is to be [refused](Imported::Refuse) for one within a file's span.
    pub fn guarded_times(&self) -> Option<[Time; 2]> {
        match self {
            Self::Batch(batch) if batch.imported == Some(Imported::Refuse) => {
                let times = batch.updates.iter().filter_map(|update| update.change.call_time());
                times.map(|time| [time; 2]).reduce(|[first, last], [time, _]| [first.min(time), last.max(time)])
            }
            Self::Bulk(BulkChunk { imported: Some((Imported::Refuse, times)), .. }) => Some(*times),
            _ => None,
        }
    }

    /// How many updates it brings.
    pub fn updates(&self) -> u64 {
        match self {
            Self::Batch(batch) => batch.updates.len() as u64,
            Self::Bulk(chunk) => chunk.rows,
            Self::Advance(_) | Self::Source(_) | Self::Omitted(_) | Self::ConsistencyCheck | Self::Restored => 0,
        }
    }

    /// The source of its first update. A record is part of an import if that source is.
    pub fn first_source(&self) -> Option<&Source> {
        match self {
            Self::Batch(batch) => batch.updates.first().map(|update| &batch.sources[usize::from(update.source)]),
            Self::Bulk(chunk) => Some(&chunk.source),
            _ => None,
        }
    }

    /// Reads and checks a record, whoever wrote it. To apply the log, use [`Attributed::decode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        Attributed::decode(bytes).map(|attributed| attributed.record)
    }
}

/// Names an immutable object full of inserts. They apply in order, and have the ids that
/// [`Batch::numbered`] would give them, so a row applies once whether it comes in a chunk, in a batch or in both.
///
/// ```
/// # use tidewater_model::{BulkChunk, Edge, Source};
/// let edges = [Edge { src: 7, dst: 8, weight: 3, time: 1_700_000_000 }];
/// let (chunk, object) = BulkChunk::pack(Source::new("import").unwrap(), 1, &edges);
/// assert_eq!(chunk.unpack(&object).unwrap().edges, edges);
/// assert!(chunk.unpack(b"another object").is_err());
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkChunk {
    /// The source of every row.
    pub source: Source,
    /// The number of the first row. The others count up from it.
    pub seq: u64,
    /// The digest of the object.
    pub digest: Digest,
    /// The generation of chunks that it was stored in, which the gateway fills in. Generations are collected whole.
    pub generation: u64,
    /// How many inserts it holds.
    pub rows: u64,
    /// The greatest time of an insert that is not a self-call, so that stream time is known without reading it,
    /// unless only some of its rows are new.
    pub latest: Option<Time>,
    /// By which gateways estimate the memory that its rows take, without reading them. It may be empty.
    pub sketch: Vec<u8>,
    /// How many of its calls are dated in each slice of the window, by which the leader judges jumps. It may be empty.
    /// Only a [`Record`] stores it.
    #[serde(skip)]
    pub slices: BTreeMap<Time, Count>,
    /// No call is dated before this. The gateway fills it in, and only a [`Record`] stores it.
    #[serde(skip)]
    pub earliest: Time,
    /// As for [a batch](Batch::imported), with the times of its earliest and its latest call. Those alone are held
    /// against files' spans, so no call can be skipped.
    #[serde(skip)]
    pub imported: Option<(Imported, [Time; 2])>,
}

impl BulkChunk {
    /// Packs inserts into an object, to be stored under [`BulkChunk::key`] before the chunk is logged.
    pub fn pack(source: Source, seq: u64, edges: &[Edge]) -> (Self, Bytes) {
        Self::pack_with_fields(source, seq, edges, &FieldColumn::default())
    }

    /// The same for inserts that may have fields.
    pub fn pack_with_fields(source: Source, seq: u64, edges: &[Edge], fields: &FieldColumn) -> (Self, Bytes) {
        let mut plain = Vec::new();
        append(&mut plain, &edges);
        let mut format = CHUNK;
        if !fields.is_empty() {
            append(&mut plain, fields);
            format = CHUNK_WITH_FIELDS;
        }
        let compressed = zstd::bulk::compress(&plain, CHUNK_LEVEL).expect("any bytes can be compressed");
        let object = format.seal(compressed.len() + size_of::<u64>(), |bytes| {
            append(bytes, &plain.len());
            bytes.extend_from_slice(&compressed);
        });
        let latest = edges.iter().filter(|edge| edge.src != edge.dst).map(|edge| edge.time).max();
        (
            Self {
                source,
                seq,
                digest: Digest::of(&object),
                generation: 0,
                rows: edges.len() as u64,
                latest,
                sketch: Vec::new(),
                slices: BTreeMap::new(),
                earliest: 0,
                imported: None,
            },
            object,
        )
    }

    /// The record as workers need it. Only gateways read the sketch, which is nearly all of its bytes.
    pub fn without_sketch(&self) -> Self {
        Self { source: self.source.clone(), sketch: Vec::new(), slices: BTreeMap::new(), earliest: 0, ..*self }
    }

    /// The numbers of its rows, unless they run out of 64 bits. A chunk in the log always has them.
    pub fn seqs(&self) -> Option<Range<u64>> {
        Some(self.seq..self.seq.checked_add(self.rows)?)
    }

    /// Where the object is in the store. Only the same bytes have the same key, so storing one never harms another.
    pub fn key(&self, cluster: ClusterId) -> String {
        format!("log/{cluster}/{}/imports/{}", self.generation, self.digest)
    }

    /// Where an empty object is put before the chunk is logged. Without one, it is collected as never logged.
    pub fn marker_key(&self, cluster: ClusterId) -> String {
        format!("log/{cluster}/{}/logged/{}", self.generation, self.digest)
    }

    /// Checks that `object` is the one that was logged.
    pub fn check(&self, object: &[u8]) -> Result<(), FormatError> {
        if Digest::of(object) == self.digest { Ok(()) } else { Err(FormatError::Checksum(CHUNK.name)) }
    }

    /// Checks `object`, and reads it.
    pub fn unpack(&self, object: &[u8]) -> Result<Inserts, FormatError> {
        self.unpack_up_to(usize::MAX, object).map(Option::unwrap_or_default)
    }

    /// The same, or `None` if it has more rows than this. They are then not read, since each can take six times its bytes.
    pub fn unpack_up_to(&self, rows_max: usize, object: &[u8]) -> Result<Option<Inserts>, FormatError> {
        self.check(object)?;
        let plain = decompress(object)?;
        if take::<usize>(&mut &*plain).is_ok_and(|rows| rows > rows_max) {
            return Ok(None);
        }
        let malformed = || FormatError::Malformed(CHUNK.name);
        let rest = &mut &*plain;
        let edges: Vec<Edge> = take(rest).map_err(|_| malformed())?;
        let mut fields = FieldColumn::default();
        if Self::has_fields(object) {
            take::<usize>(&mut &**rest).ok().filter(|&count| count <= edges.len()).ok_or_else(malformed)?;
            fields = take(rest).map_err(|_| malformed())?;
        }
        let is_sound = edges.iter().all(|edge| edge.weight > 0) && fields.suits(|row| edges.get(row).copied());
        if is_sound { Ok(Some(Inserts { edges, fields })) } else { Err(malformed()) }
    }

    /// Checks `object`, and reads its rows without their fields.
    pub fn unpack_edges(&self, object: &[u8]) -> Result<Vec<Edge>, FormatError> {
        self.check(object)?;
        take(&mut &*decompress(object)?).map_err(|_| FormatError::Malformed(CHUNK.name))
    }

    /// Whether an object claims that its rows have fields.
    pub fn has_fields(object: &[u8]) -> bool {
        CHUNK_WITH_FIELDS.labels(object)
    }

    /// How many bytes [`BulkChunk::unpack`] would have to go through. A small object may stand for many.
    pub fn plain_bytes(object: &[u8]) -> usize {
        open_chunk(object).and_then(|payload| take(&mut &*payload)).unwrap_or(0).min(CHUNK_PLAIN_BYTES_MAX)
    }
}

fn open_chunk(object: &[u8]) -> Result<Cow<'_, [u8]>, FormatError> {
    if BulkChunk::has_fields(object) { CHUNK_WITH_FIELDS.open(object) } else { CHUNK.open(object) }
}

fn decompress(object: &[u8]) -> Result<Vec<u8>, FormatError> {
    let payload = open_chunk(object)?;
    let compressed = &mut &*payload;
    let plain_bytes = take::<usize>(compressed)?.min(CHUNK_PLAIN_BYTES_MAX);
    zstd::bulk::decompress(compressed, plain_bytes).map_err(|_| FormatError::Malformed(CHUNK.name))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;
    use crate::hash::checksum;

    /// The payload of an undated record, without the byte that says so.
    fn undated_payload(bytes: &[u8]) -> Vec<u8> {
        RECORD.open(bytes).unwrap().strip_prefix(&[0]).unwrap().to_vec()
    }

    #[test]
    fn a_dating_comes_before_its_record_and_keeps_its_layout() {
        let dating = Some(Dating {
            time_max: 300,
            basis: crate::TimeBasis::SurelyReached,
            sender: crate::Sender::ReleasedOperator,
        });
        let attributed = Attributed { dating, ..Record::Advance(7).into() };
        assert_eq!(*RECORD.open(&attributed.encode()).unwrap(), [1, 0xAC, 2, 1, 2, 2, 7]);
        assert_eq!(Attributed::decode(&attributed.encode()), Ok(attributed));
    }

    #[test]
    fn a_record_of_the_first_release_is_undated_and_keeps_its_token_and_its_piece() {
        let piece = crate::ChunkPiece { earlier: vec![7], bytes: "rows".into() };
        let logged = UNDATED_RECORD.encode(&(Record::ConsistencyCheck, "loader", true, &piece));
        let expected =
            Attributed { token: Some("loader".into()), yields_to_feeds: true, ..Record::ConsistencyCheck.into() };
        assert_eq!(Attributed::decode(&logged), Ok(expected));
        assert_eq!(crate::ChunkPiece::decode(&logged), Ok(piece));
    }

    /// The log and its chunks cannot be made again, so a change of layout must come with a new version and a way to
    /// read the old one. Nothing else would notice a field being added or moved.
    #[test]
    fn what_is_logged_keeps_its_layout() {
        let (source, edge) = (Source::new("switch-7").unwrap(), Edge { src: 1, dst: u64::MAX, weight: 300, time: 4 });
        let changes = [Change::Insert(edge), Change::Expire { src: 5, dst: 6 }, Change::Flag(7), Change::Unflag(8)];
        let (chunk, object) = BulkChunk::pack(source.clone(), 9, &[edge]);
        // Another release of zstd may compress the same rows differently. This is the object as version 1 had it.
        let object = Format { version: 1, ..CHUNK }.seal(0, |bytes| bytes.extend(decompress(&object).unwrap()));
        let chunk = BulkChunk { digest: Digest::of(&object), ..chunk };
        let records = [Record::Batch(Batch::numbered(source, 10, changes)), Record::Bulk(chunk), Record::Advance(11)];
        let released = records.map(|record| UNDATED_RECORD.seal(0, |it| it.extend(undated_payload(&record.encode()))));
        let bytes = [released.concat(), object.into()].concat();
        assert_eq!((RECORD.version, CHUNK.version, checksum(0, &bytes)), (3, 2, 0xFA65_8891_BA66_A459));
    }

    #[test]
    fn a_small_object_cannot_make_its_reader_hold_more_than_it_says_or_than_the_limit() {
        let unpack = |rows: usize, stated_bytes: usize| {
            let mut plain = Vec::new();
            append(&mut plain, &rows);
            plain.resize(plain.len() + 4 * rows, 1);
            let object = CHUNK.seal(0, |bytes| {
                append(bytes, &stated_bytes);
                bytes.extend(zstd::bulk::compress(&plain, CHUNK_LEVEL).unwrap());
            });
            let empty = BulkChunk::pack(Source::new("import").unwrap(), 0, &[]).0;
            BulkChunk { digest: Digest::of(&object), ..empty }.unpack(&object).map(|edges| edges.edges.len())
        };
        assert_eq!(unpack(100, 401), Ok(100));
        assert!(unpack(100, 400).is_err());
        assert!(unpack(CHUNK_PLAIN_BYTES_MAX / 4, usize::MAX).is_err());
    }

    #[test]
    fn a_chunk_with_too_many_rows_is_not_read() {
        // Reading its rows would find them malformed.
        let rows = [Edge { src: 1, dst: 2, weight: 0, time: 0 }; 3];
        let (chunk, object) = BulkChunk::pack(Source::new("import").unwrap(), 0, &rows);
        assert_eq!(chunk.unpack_up_to(2, &object), Ok(None));
        assert!(chunk.unpack_up_to(3, &object).is_err());
    }

    /// Chunks gained two fields within version 2, whose batches stayed as they were.
    #[test]
    fn a_chunk_as_it_was_logged_before_generations_is_refused_and_never_misread() {
        for latest in [None, Some(0), Some(1), Some(127), Some(256), Some(1_700_000_000), Some(Time::MAX)] {
            for rows in [0_u64, 1, 1 << 20] {
                let old = UNDATED_RECORD.encode(&(
                    1_u8,
                    Source::new("import").unwrap(),
                    9_u64,
                    Digest::of(b""),
                    rows,
                    latest,
                ));
                assert_eq!(Record::decode(&old), Err(FormatError::Malformed(RECORD.name)));
            }
        }
    }

    /// Where four bytes equal those of xxh3's published key, the next four are only added up, so two such can swap.
    #[test]
    fn a_chunk_made_to_have_anothers_checksum_cannot_take_its_place() {
        let [(ours, our_object), (theirs, their_object)] = [[2, 3], [3, 2]].map(|[first, second]| {
            let crafted = CHUNK.seal(0, |bytes| {
                bytes.push(100);
                bytes.extend([1; 404]);
                bytes[8..13].copy_from_slice(&[0x7C, 0x01, 0x81, 0x2C, first]);
                bytes[72..77].copy_from_slice(&[0xDE, 0xD4, 0x6D, 0xE9, second]);
            });
            let empty = BulkChunk::pack(Source::new("import").unwrap(), 0, &[]).0;
            (BulkChunk { digest: Digest::of(&crafted), ..empty }, crafted)
        });
        assert_ne!(our_object, their_object);
        assert_eq!(ours.check(&our_object), Ok(()));
        assert_eq!(checksum(0, &our_object), checksum(0, &their_object));
        assert_ne!(ours.key(ClusterId::default()), theirs.key(ClusterId::default()));
        assert!(ours.check(&their_object).is_err());
    }

    #[test]
    fn what_importers_log_keeps_its_layout() {
        let source = || Source::new("f").unwrap();
        let sample = |hash| crate::RowSample { smallest: vec![hash], first: vec![hash + 1], last: vec![hash + 2] };
        let file = crate::KnownFile {
            name: "n".into(),
            versions: vec![crate::FileVersion { rows: 5, hash: [6, 7] }],
            provenance: None,
            samples: Some(crate::FileSamples { calls: sample(10), lines: sample(20), runs: Vec::new() }),
            index: None,
            claim: None,
        };
        let mut with_runs = file.clone();
        with_runs.samples.as_mut().unwrap().runs = vec![30];
        let with_runs = Record::Source(SourceChange::Files { based_on: 4, files: vec![(source(), with_runs)] });
        assert_eq!(undated_payload(&with_runs.encode())[12..], [2, 1, 10, 1, 11, 1, 12, 1, 20, 1, 21, 1, 22, 1, 30]);
        assert_eq!(Record::decode(&with_runs.encode()), Ok(with_runs));
        let changes = [
            SourceChange::BeginImport(crate::Import { sources: vec![source()], rows: 300, latest: Some(2) }),
            SourceChange::EndImport { began: 3 },
            SourceChange::Files { based_on: 4, files: vec![(source(), file)] },
        ];
        let payloads = changes.map(|change| undated_payload(&Record::Source(change).encode()));
        assert_eq!(payloads[0], [3, 5, 1, 1, b'f', 0xAC, 2, 1, 2]);
        assert_eq!(payloads[1], [3, 6, 3]);
        assert_eq!(
            payloads[2],
            [3, 7, 4, 1, 1, b'f', 1, b'n', 1, 5, 6, 7, 1, 1, 10, 1, 11, 1, 12, 1, 20, 1, 21, 1, 22]
        );
    }

    #[test]
    fn a_token_follows_its_record_and_a_shutting_out_keeps_its_layout() {
        let record = Record::Source(SourceChange::ShutOut { source: Source::new("s").unwrap(), handed_over: 7 });
        for (token, payload) in [(None, &[3, 8, 1, b's', 7][..]), (Some("t"), &[3, 8, 1, b's', 7, 1, b't'])] {
            let bytes = record.encode_for(token);
            assert_eq!(undated_payload(&bytes), payload);
            assert_eq!(
                Attributed::decode(&bytes),
                Ok(Attributed { token: token.map(Into::into), ..record.clone().into() })
            );
        }
    }

    #[test]
    fn a_record_that_yields_to_feeds_keeps_its_layout() {
        for (token, payload) in [(None, &[2, 7, 0, 1][..]), (Some("t".into()), &[2, 7, 1, b't', 1])] {
            let attributed = Attributed { token, yields_to_feeds: true, ..Record::Advance(7).into() };
            assert_eq!(undated_payload(&attributed.encode()), payload);
            assert_eq!(Attributed::decode(&attributed.encode()), Ok(attributed));
        }
    }

    #[test]
    fn an_undo_keeps_its_layout() {
        let files = vec![crate::UndoneFile { source: Source::new("f").unwrap(), began: 5, closed_below: 6 }];
        let record = Record::Source(SourceChange::Undo(crate::Undo { based_on: 4, files, accepts_loss: true }));
        assert_eq!(undated_payload(&record.encode()), [3, 11, 4, 1, 1, b'f', 5, 6, 1]);
    }

    #[test]
    fn changes_of_sources_keep_their_layout() {
        let source = || Source::new("switch-7").unwrap();
        let changes = [
            SourceChange::Close { source: source(), below: 300 },
            SourceChange::Reserve { source: source(), count: 2 },
            SourceChange::Claim { token: Some("feed".into()), sources: vec![source()], sources_max: 3 },
            SourceChange::HandOver { source: source(), token: "other".into() },
        ];
        let mut bytes = Vec::new();
        crate::format::append(&mut bytes, &changes.map(Record::Source));
        assert_eq!(checksum(0, &bytes), 0x03A8_0F4D_E165_1CE3);
    }
}
