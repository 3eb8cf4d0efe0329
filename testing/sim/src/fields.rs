//! Fields for the calls of any stream, and clusters that count them.

use fastrand::Rng;
use tidewater_model::{BulkChunk, CallKind, Change, Edge, Fields, GivenFields, Inserts, MarkNote, Record};
use tidewater_programs::{ModelFile, ProgramSpec};
use tidewater_reference::model_of_every_field;

use crate::setup::{Setup, pick};
use crate::stream::Write;

/// The same cluster with the programs that count, and a window. In the longer ones a call stops being recent before it
/// leaves the window.
pub(crate) fn setup(mut setup: Setup, rng: &mut Rng) -> Setup {
    setup.has_fields = true;
    setup.settings.window = Some(pick(rng, [30, 200, 5_000, 20_000]));
    setup.settings.programs.truncate(rng.usize(..=1));
    setup.settings.programs.extend(["degrees", "activity", "recent:prefixes=1+42949673"].map(Into::into));
    rng.shuffle(&mut setup.settings.programs);
    setup
}

/// The same cluster with a window, and with `suspicion` alone, under a model that asks about every feature of fields.
pub(crate) fn scored_setup(plain: Setup, rng: &mut Rng) -> Setup {
    let mut setup = setup(plain, rng);
    let model = ModelFile::new(&model_of_every_field(rng.u64(1..=3), rng.u64(..)));
    setup.settings.programs = vec![ProgramSpec { model: Some(model), .."suspicion".into() }];
    setup
}

/// The same write, in which most inserts of one call have fields, and any marks a note. One that is sent again gets
/// other fields, which must not count.
pub(crate) fn add_to(write: Write, rng: &mut Rng) -> Write {
    match write {
        Write { record: Record::Batch(mut batch), object } => {
            for (position, update) in batch.updates.iter().enumerate() {
                if let Change::Insert(call) = update.change {
                    batch.fields.add(position, draw(call, rng));
                }
            }
            batch.note = batch.updates.iter().find(|update| update.change.is_mark()).map(|mark| {
                let reason = (mark.seq % 3 > 0).then(|| "why".repeat(mark.seq as usize % 60));
                Box::new(MarkNote { token: None, time: mark.seq as u32, reason })
            });
            Write { record: Record::Batch(batch), object }
        }
        Write { object: Some((chunk, object)), .. } => {
            let plain = chunk.unpack(&object).expect("the stream makes sound chunks");
            let rows = Inserts::from_iter(plain.edges.into_iter().map(|call| (call, draw(call, rng))));
            let (chunk, object) = BulkChunk::pack_with_fields(chunk.source, chunk.seq, &rows.edges, &rows.fields);
            Write { record: Record::Bulk(chunk.clone()), object: Some((chunk, object)) }
        }
        other => other,
    }
}

/// There are more handsets and cells than an activity keeps.
fn draw(call: Edge, rng: &mut Rng) -> Option<Fields> {
    let given = GivenFields {
        duration: pick(rng, [None, Some(0), Some(5), Some(50), Some(1_400), Some(70_000)]),
        kind: (rng.u8(..4) == 0).then_some(CallKind::Sms),
        answered: pick(rng, [None, None, Some(false), Some(true)]),
        imei: Some(rng.u64(..24).wrapping_sub(1)),
        cell: Some(rng.u64(..12) << 20),
    };
    // Older releases logged a handset in whichever form it came.
    let in_some_form = |fields: Fields| {
        let identity = 35_209_900_176_100 + fields.imei % 8;
        let forms = [identity, 10 * identity, 100 * identity + 7, Fields::handset(identity)];
        Fields { imei: if fields.imei % 2 == 1 { forms[(call.dst % 4) as usize] } else { fields.imei }, ..fields }
    };
    given.resolve().map(in_some_form).filter(|_| call.weight == 1 && rng.u8(..8) > 0)
}
