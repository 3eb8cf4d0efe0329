//! Fields for a replay's calls. They have the sizes of real ones, and no meaning.

use tidewater_model::hash::mix_all;
use tidewater_model::{CallKind, CallRecord, Edge, GivenFields};

/// A quarter are texts, and one call in fifty is international. A caller uses eight cells, and one in five two handsets.
/// Of twenty callers, two share their handsets with about two others, and one reports a junk id.
pub fn record_of(call: Edge, subscribers: u32) -> CallRecord {
    let draw = |what: u64, bound: u64| mix_all([call.src, call.dst, call.time.into(), what]) % bound;
    let own = mix_all([call.src]);
    let handsets = match mix_all([own]) % 20 {
        0 | 1 => 2 + own % u64::from(subscribers.div_ceil(20)),
        2 => 1,
        _ => own,
    };
    let given = GivenFields {
        duration: Some(if draw(0, 4) == 0 { 0 } else { draw(1, 200) }),
        kind: (draw(2, 4) == 0).then_some(CallKind::Sms),
        answered: None,
        imei: Some(
            350_000_000_000_000 + mix_all([handsets, u64::from(handsets.is_multiple_of(5)) * draw(3, 2)]) % (1 << 43),
        ),
        cell: Some(own % (1 << 28) + mix_all([own, draw(4, 8)]) % (1 << 18)),
    };
    let record = CallRecord::new(call, given.resolve().expect("some fields are given"));
    CallRecord { dst: if draw(5, 50) == 0 { 37_120_900_000 + draw(6, 100_000) } else { call.src ^ 1 }, ..record }
}
