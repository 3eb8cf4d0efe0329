//! How a [`Record`] is serialised. A batch with fields or a note has a variant of its own, so one without keeps the bytes
//! that it always had, and a reader that knows nothing of those refuses the record and does not drop them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::time_jump::Count;
use crate::{
    Batch, BulkChunk, FieldColumn, Forgetting, Imported, MarkNote, Omission, Record, Screening, Source, SourceChange,
    Time, Update,
};

#[derive(Serialize, Deserialize)]
enum Stored<'a> {
    Batch(Cow<'a, [Source]>, Cow<'a, [Update]>),
    Bulk(Cow<'a, BulkChunk>),
    Advance(Time),
    Source(Cow<'a, SourceChange>),
    Omitted(Cow<'a, Omission>),
    ConsistencyCheck,
    Restored,
    BatchWithFields(Cow<'a, [Source]>, Cow<'a, [Update]>, Cow<'a, FieldColumn>),
    BatchWithNote(Cow<'a, [Source]>, Cow<'a, [Update]>, Cow<'a, FieldColumn>, Cow<'a, MarkNote>),
    BulkWithSlices(Cow<'a, BulkChunk>, Cow<'a, BTreeMap<Time, Count>>),
    BatchBasedOn(Cow<'a, [Source]>, Cow<'a, [Update]>, Cow<'a, FieldColumn>, Option<Cow<'a, MarkNote>>, Screening),
    BulkWithEarliest(Cow<'a, BulkChunk>, Cow<'a, BTreeMap<Time, Count>>, Time),
    BatchWithRule(
        Cow<'a, [Source]>,
        Cow<'a, [Update]>,
        Cow<'a, FieldColumn>,
        Option<Cow<'a, MarkNote>>,
        Option<Imported>,
        Cow<'a, [SourceChange]>,
    ),
    BulkWithRule(Cow<'a, BulkChunk>, Cow<'a, BTreeMap<Time, Count>>, Time, (Imported, [Time; 2])),
    /// It has only marks, so no fields.
    BatchWithForgets(
        Cow<'a, [Source]>,
        Cow<'a, [Update]>,
        Option<Cow<'a, MarkNote>>,
        Option<Imported>,
        Cow<'a, [SourceChange]>,
        Forgetting,
    ),
    /// Its rule is [`Imported::Count`].
    CountedBasedOn(
        Cow<'a, [Source]>,
        Cow<'a, [Update]>,
        Cow<'a, FieldColumn>,
        Option<Cow<'a, MarkNote>>,
        Cow<'a, [SourceChange]>,
        Screening,
    ),
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let stored = match self {
            Self::Batch(Batch {
                sources, updates, fields, note, imported, closings, forgetting: Some(rule), ..
            }) if fields.is_empty() => {
                let note = note.as_deref().map(Cow::Borrowed);
                Stored::BatchWithForgets(sources.into(), updates.into(), note, *imported, closings.into(), *rule)
            }
            Self::Batch(batch @ Batch { imported: Some(Imported::Count), based_on: Some(screening), .. }) => {
                let Batch { sources, updates, fields, note, closings, .. } = batch;
                let (fields, note) = (Cow::Borrowed(fields), note.as_deref().map(Cow::Borrowed));
                Stored::CountedBasedOn(sources.into(), updates.into(), fields, note, closings.into(), *screening)
            }
            Self::Batch(Batch { sources, updates, fields, note, imported, closings, .. })
                if imported.is_some() || !closings.is_empty() =>
            {
                let (fields, note) = (Cow::Borrowed(fields), note.as_deref().map(Cow::Borrowed));
                Stored::BatchWithRule(sources.into(), updates.into(), fields, note, *imported, closings.into())
            }
            Self::Batch(Batch { sources, updates, fields, note, based_on: Some(screening), .. }) => {
                let note = note.as_deref().map(Cow::Borrowed);
                Stored::BatchBasedOn(sources.into(), updates.into(), Cow::Borrowed(fields), note, *screening)
            }
            Self::Batch(Batch { sources, updates, fields, note: Some(note), based_on: None, .. }) => {
                Stored::BatchWithNote(sources.into(), updates.into(), Cow::Borrowed(fields), Cow::Borrowed(note))
            }
            Self::Batch(Batch { sources, updates, fields, note: None, based_on: None, .. }) if fields.is_empty() => {
                Stored::Batch(sources.into(), updates.into())
            }
            Self::Batch(Batch { sources, updates, fields, note: None, based_on: None, .. }) => {
                Stored::BatchWithFields(sources.into(), updates.into(), Cow::Borrowed(fields))
            }
            Self::Bulk(chunk @ BulkChunk { imported: Some(imported), .. }) => {
                Stored::BulkWithRule(Cow::Borrowed(chunk), Cow::Borrowed(&chunk.slices), chunk.earliest, *imported)
            }
            Self::Bulk(chunk) if chunk.earliest > 0 => {
                Stored::BulkWithEarliest(Cow::Borrowed(chunk), Cow::Borrowed(&chunk.slices), chunk.earliest)
            }
            Self::Bulk(chunk) if chunk.slices.is_empty() => Stored::Bulk(Cow::Borrowed(chunk)),
            Self::Bulk(chunk) => Stored::BulkWithSlices(Cow::Borrowed(chunk), Cow::Borrowed(&chunk.slices)),
            Self::Advance(time) => Stored::Advance(*time),
            Self::Source(change) => Stored::Source(Cow::Borrowed(change)),
            Self::Omitted(omission) => Stored::Omitted(Cow::Borrowed(omission)),
            Self::ConsistencyCheck => Stored::ConsistencyCheck,
            Self::Restored => Stored::Restored,
        };
        stored.serialize(to)
    }
}

impl<'a> Deserialize<'a> for Record {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let batch = |sources: Cow<'_, [Source]>,
                     updates: Cow<'_, [Update]>,
                     fields: Cow<'_, FieldColumn>,
                     note: Option<Cow<'_, MarkNote>>| Batch {
            sources: sources.into_owned(),
            updates: updates.into_owned(),
            fields: fields.into_owned(),
            note: note.map(|note| Box::new(note.into_owned())),
            ..Batch::default()
        };
        Ok(match Stored::deserialize(from)? {
            Stored::Batch(sources, updates) => Self::Batch(batch(sources, updates, Cow::default(), None)),
            Stored::BatchWithFields(sources, updates, fields) => Self::Batch(batch(sources, updates, fields, None)),
            Stored::BatchWithNote(sources, updates, fields, note) => {
                Self::Batch(batch(sources, updates, fields, Some(note)))
            }
            Stored::BatchBasedOn(sources, updates, fields, note, screening) => {
                Self::Batch(Batch { based_on: Some(screening), ..batch(sources, updates, fields, note) })
            }
            Stored::BatchWithRule(sources, updates, fields, note, imported, closings) => Self::Batch(Batch {
                imported,
                closings: closings.into_owned(),
                ..batch(sources, updates, fields, note)
            }),
            Stored::BatchWithForgets(sources, updates, note, imported, closings, rule) => Self::Batch(Batch {
                imported,
                closings: closings.into_owned(),
                forgetting: Some(rule),
                ..batch(sources, updates, Cow::default(), note)
            }),
            Stored::CountedBasedOn(sources, updates, fields, note, closings, screening) => Self::Batch(Batch {
                imported: Some(Imported::Count),
                based_on: Some(screening),
                closings: closings.into_owned(),
                ..batch(sources, updates, fields, note)
            }),
            Stored::BulkWithRule(chunk, slices, earliest, imported) => {
                let (slices, imported) = (slices.into_owned(), Some(imported));
                Self::Bulk(BulkChunk { slices, earliest, imported, ..chunk.into_owned() })
            }
            Stored::BulkWithEarliest(chunk, slices, earliest) => {
                Self::Bulk(BulkChunk { slices: slices.into_owned(), earliest, ..chunk.into_owned() })
            }
            Stored::Bulk(chunk) => Self::Bulk(chunk.into_owned()),
            Stored::BulkWithSlices(chunk, slices) => {
                Self::Bulk(BulkChunk { slices: slices.into_owned(), ..chunk.into_owned() })
            }
            Stored::Advance(time) => Self::Advance(time),
            Stored::Source(change) => Self::Source(change.into_owned()),
            Stored::Omitted(omission) => Self::Omitted(omission.into_owned()),
            Stored::ConsistencyCheck => Self::ConsistencyCheck,
            Stored::Restored => Self::Restored,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::{CHUNK, RECORD};
    use super::*;
    use crate::{CallKind, Change, Edge, Fields, Inserts};

    const CALL: Edge = Edge { src: 1, dst: 2, weight: 1, time: 3 };
    const FIELDS: Fields = Fields { duration: 4, kind: CallKind::Voice, is_answered: true, imei: 5, cell: 6 };

    fn record(change: Change, position: usize, fields: Fields) -> Record {
        let mut batch = Batch::numbered(Source::new("s").unwrap(), 9, [change]);
        batch.fields.add(position, Some(fields));
        Record::Batch(batch)
    }

    #[test]
    fn a_batch_with_fields_keeps_its_layout() {
        let record = record(Change::Insert(CALL), 0, FIELDS);
        let payload = [0, 7, 1, 1, b's', 1, 0, 9, 0, 1, 2, 1, 3, 1, 1, 4, 0, 1, 5, 6];
        assert_eq!(*RECORD.open(&record.encode()).unwrap(), payload);
        assert_eq!(Record::decode(&record.encode()), Ok(record));
    }

    #[test]
    fn a_chunks_slices_follow_it_and_keep_their_layout() {
        let chunk = BulkChunk::pack(Source::new("s").unwrap(), 0, &[CALL]).0;
        let plain = RECORD.open(&Record::Bulk(chunk.clone()).encode()).unwrap().to_vec();
        let record = Record::Bulk(BulkChunk { slices: [(7, Count { calls: 5, in_order: 4 })].into(), ..chunk });
        assert_eq!(*RECORD.open(&record.encode()).unwrap(), [&[0, 9], &plain[2..], &[1, 7, 5, 4]].concat());
        assert_eq!(Record::decode(&record.encode()), Ok(record));
    }

    #[test]
    fn a_batchs_basis_and_a_chunks_earliest_time_keep_their_layout() {
        let source = || Source::new("s").unwrap();
        let based_on = Some(Screening { position: 8, earliest: 2, latest: 4 });
        let batch = Record::Batch(Batch { based_on, ..Batch::numbered(source(), 9, [Change::Insert(CALL)]) });
        assert_eq!(*RECORD.open(&batch.encode()).unwrap(), [0, 10, 1, 1, b's', 1, 0, 9, 0, 1, 2, 1, 3, 0, 0, 8, 2, 4]);
        assert_eq!(Record::decode(&batch.encode()), Ok(batch));

        let chunk = BulkChunk::pack(source(), 0, &[CALL]).0;
        let plain = RECORD.open(&Record::Bulk(chunk.clone()).encode()).unwrap().to_vec();
        let record = Record::Bulk(BulkChunk { earliest: 3, ..chunk });
        assert_eq!(*RECORD.open(&record.encode()).unwrap(), [&[0, 11], &plain[2..], &[0, 3]].concat());
        assert_eq!(Record::decode(&record.encode()), Ok(record));
    }

    #[test]
    fn the_rule_for_spans_and_a_batchs_closings_keep_their_layout() {
        let source = || Source::new("s").unwrap();
        let batch = |closing| {
            let plain = Batch::numbered(source(), 9, [Change::Insert(CALL)]);
            Record::Batch(Batch { imported: Some(Imported::Skip), closings: vec![closing], ..plain })
        };
        let closed = batch(SourceChange::Close { source: source(), below: 7 });
        let payload = [0, 12, 1, 1, b's', 1, 0, 9, 0, 1, 2, 1, 3, 0, 0, 1, 1, 1, 0, 1, b's', 7];
        assert_eq!(*RECORD.open(&closed.encode()).unwrap(), payload);
        assert_eq!(Record::decode(&closed.encode()), Ok(closed));
        assert!(Record::decode(&batch(SourceChange::EndImport { began: 1 }).encode()).is_err());

        let chunk = BulkChunk::pack(source(), 0, &[CALL]).0;
        let plain = RECORD.open(&Record::Bulk(chunk.clone()).encode()).unwrap().to_vec();
        let record = Record::Bulk(BulkChunk { earliest: 3, imported: Some((Imported::Count, [3, 4])), ..chunk });
        assert_eq!(*RECORD.open(&record.encode()).unwrap(), [&[0, 13], &plain[2..], &[0, 3, 2, 3, 4]].concat());
        assert_eq!(Record::decode(&record.encode()), Ok(record));
    }

    #[test]
    fn a_batch_with_forgets_keeps_its_layout() {
        let plain = Batch::numbered(Source::new("s").unwrap(), 9, [Change::Forget(crate::Forget::before(5, 7))]);
        let record = Record::Batch(Batch { forgetting: Some(Forgetting::ByCalls), ..plain });
        assert_eq!(*RECORD.open(&record.encode()).unwrap(), [0, 14, 1, 1, b's', 1, 0, 9, 6, 5, 7, 1, 0, 0, 0, 1]);
        assert_eq!(Record::decode(&record.encode()), Ok(record));
    }

    #[test]
    fn only_an_insert_of_one_call_can_have_fields() {
        for malformed in [
            record(Change::Flag(1), 0, FIELDS),
            record(Change::Insert(CALL), 1, FIELDS),
            record(Change::Insert(Edge { weight: 2, ..CALL }), 0, FIELDS),
            record(Change::Insert(CALL), 0, Fields { kind: CallKind::Sms, ..FIELDS }),
        ] {
            assert!(Record::decode(&malformed.encode()).is_err(), "{malformed:?}");
        }
    }

    #[test]
    fn a_chunk_with_fields_has_a_version_of_its_own() {
        let pack = |edge| {
            let rows = Inserts::from_iter([(CALL, None), (edge, Some(FIELDS))]);
            (BulkChunk::pack_with_fields(Source::new("s").unwrap(), 0, &rows.edges, &rows.fields), rows)
        };
        let ((chunk, object), rows) = pack(CALL);
        assert_eq!(chunk.unpack(&object), Ok(rows));
        assert!(CHUNK.open(&object).is_err());
        let ((chunk, object), _) = pack(Edge { weight: 2, ..CALL });
        assert!(chunk.unpack(&object).is_err());
    }
}
