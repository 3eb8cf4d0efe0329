//! The crate `reference` holds activities to their definition. These tests are of their bytes.

use super::*;
use crate::hash::{checksum, mix_all};
use crate::{CallKind, CallRecord, GivenFields};

const CALLER: VertexId = 447_700_900_123;
const START: Time = 1_800_000_000;

/// Calls that are up to `span` seconds after the start, from more handsets and cells than are kept.
fn calls(seed: u64, count: u64, span: u64) -> Vec<CallRecord> {
    let call = |number: u64| {
        let draw = |what: u64, bound: u64| mix_all([seed, number, what]) % bound;
        let given = GivenFields {
            duration: Some(draw(0, 3) * draw(1, 900)),
            kind: (draw(2, 4) == 0).then_some(CallKind::Sms),
            answered: None,
            imei: Some(mix_all([draw(3, 24)])),
            cell: Some(draw(4, 12)),
        };
        let dst = [CALLER + 1, CALLER + 2, 37_120_912_345][draw(5, 3) as usize];
        CallRecord { src: CALLER, dst, time: START + draw(6, span) as Time, fields: given.resolve().unwrap() }
    };
    (0..count).map(call).collect()
}

fn add_in_waves(window: Window, calls: &[CallRecord], wave_calls: usize) -> Vec<u8> {
    let mut editor = ActivityEditor::default();
    let mut bytes = Vec::new();
    let mut now = 0;
    for wave in calls.chunks(wave_calls) {
        now = wave.iter().map(|call| call.time).fold(now, Time::max);
        let edited = editor.edit(Activity::new(CALLER, window, &bytes), now, wave);
        let [old, new] = [&bytes, edited.bytes].map(|bytes| Activity::new(CALLER, window, bytes));
        assert_eq!(edited.has_lasting_changed, old.lasting() != new.lasting());
        assert!(edited.may_have_other_handsets || old.lasting().handsets().eq(new.lasting().handsets()));
        assert_eq!(edited.new_recent_end, new.next_recent_end().filter(|&end| Some(end) != old.next_recent_end()));
        assert!(edited.bytes.ends_with(&bytes[edited.kept_tail]));
        bytes = edited.bytes.to_vec();
    }
    bytes
}

#[test]
fn the_bytes_depend_on_neither_the_order_of_the_calls_nor_their_waves() {
    let mut capped = 0;
    for seed in 0..60 {
        let length = [50, 5_000, 604_800][seed as usize % 3];
        let window = Window::new(length);
        let mut calls = calls(seed, [9, 90, 900, 3_000][seed as usize % 4], 2 * u64::from(length));
        let at_once = add_in_waves(window, &calls, calls.len());
        assert_eq!(add_in_waves(window, &calls, 1), at_once);
        calls.sort_by_key(|call| call.time);
        assert_eq!(add_in_waves(window, &calls, 7), at_once);
        assert_eq!(add_in_waves(window, &calls, 1), at_once);
        assert_eq!(ActivityContents::from(Activity::new(CALLER, window, &at_once)).pack(CALLER, window), at_once);
        capped += usize::from(Activity::new(CALLER, window, &at_once).recent().len() == Activity::RECENT_CALLS_MAX);
    }
    assert!(capped > 0);
}

#[test]
fn handsets_that_were_logged_in_several_forms_are_read_as_one_with_its_latest_use() {
    const IMEI: u64 = 352_099_001_761_481;
    let window = Window::new(604_800);
    let logged = |(day, imei): (Time, u64)| {
        let call = calls(0, 1, 1)[0];
        CallRecord { time: START + day * 86_400, fields: crate::Fields { imei, ..call.fields }, ..call }
    };
    let forms = [IMEI, IMEI + 8, IMEI - 1, IMEI / 10 * 100 + 7, IMEI / 10];
    let bytes = add_in_waves(window, &Vec::from_iter((0..).zip(forms).map(logged)), 1);
    let activity = Activity::new(CALLER, window, &bytes);
    let days = Vec::from_iter(activity.buckets().map(|(time, _)| time));
    let expected = [Link { value: IMEI, time: days[4] }, Link { value: IMEI + 8, time: days[1] }];
    assert_eq!(Vec::from_iter(activity.handsets()), expected);
    assert_eq!((activity.totals().handsets, activity.has_all_handsets()), (2, true));

    let versions = Vec::from_iter((0..20).map(|version| logged((0, IMEI / 10 * 100 + version))));
    let bytes = add_in_waves(window, &versions, 1);
    let activity = Activity::new(CALLER, window, &bytes);
    assert_eq!((activity.totals().handsets, activity.has_all_handsets()), (1, false));
}

#[test]
fn the_largest_bucket_fits_its_section() {
    let mut bytes = Vec::new();
    let largest = Bucket {
        records_by_hour: [u32::MAX; 24],
        texts: u64::MAX,
        unanswered: u64::MAX,
        short_calls: u64::MAX,
        seconds: u64::MAX,
        international_calls: u64::MAX,
        international_seconds: u64::MAX,
        longest_international: (u16::MAX, u64::MAX),
    };
    varint::put_section(&mut bytes, |bytes| largest.pack(bytes));
    assert_eq!(Bucket::unpack(varint::take_section(&mut &*bytes)), largest);
}

#[test]
fn a_changed_byte_causes_no_panic() {
    let window = Window::new(5_000);
    let calls = calls(1, 40, 5_000);
    let bytes = add_in_waves(window, &calls, 1);
    for (index, byte) in (0..bytes.len()).flat_map(|index| [0, 1, 0x80, 0xFF].map(|byte| (index, byte))) {
        let mut changed = bytes.clone();
        changed[index] = byte;
        let activity = Activity::new(CALLER, window, &changed);
        assert_eq!(activity.totals().days, activity.buckets().count() as u64);
        assert_eq!(activity.totals().cells, activity.cells().count() as u64);
        assert!(ActivityEditor::default().edit(activity, START + 5_000, &calls).kept_tail.end <= changed.len());
    }
}

/// Checkpoints hold these bytes, and the calls that made them may have left the log.
#[test]
fn an_activity_keeps_its_layout() {
    assert_eq!(checksum(0, &add_in_waves(Window::new(604_800), &calls(1, 900, 604_800), 900)), 0xCFEB_EC93_FD0D_65AD);
}
