//! What is kept of the fields of one caller's calls.
//!
//! Sums and maxima commute, and a cap always drops what would end first. So an activity, and each of its bytes, depends
//! only on the calls and on stream time, and not on their order or on where supersteps end.
//!
//! The bytes are stored in checkpoints. In order, they are:
//!
//! 0. only if its caller [stands](Activity::stands), two bytes that say so, and after their length each tick in
//!    which a forget has taken calls, with how many;
//! 1. the number of the first tick that has a bucket, and a byte with a bit for each such tick from there on;
//! 2. those buckets, the handsets and the cells, each after its length;
//! 3. the recent calls, of which the last ends first.

mod bucket;
mod contents;
mod editor;
mod exported;
mod links;
mod recent;
#[cfg(test)]
mod tests;
mod varint;

use serde::{Deserialize, Serialize};

pub use self::bucket::Bucket;
pub use self::contents::ActivityContents;
pub use self::editor::{ActivityEditor, Edited};
pub use self::links::Link;
use self::links::StoredLink;
use self::recent::PackedCall;
pub use self::recent::RecentCall;
use crate::{Time, VertexId, Window};

/// No true tick is greater, and the time of no smaller one overflows.
const TICK_MAX: u64 = 2 << Time::BITS;
/// No other activity begins so, since its second byte would have a bit for its first bucket. Nor does a note.
const STANDS: [u8; 2] = [0, 2];

/// One caller's tallies for each of its ticks, its handsets and cells, and its calls of the last hour. This is a view of
/// the packed bytes, and decodes only what is asked for. Wrong bytes give wrong figures, but never a panic.
///
/// ```
/// use tidewater_model::{Activity, ActivityEditor, CallRecord, GivenFields, Window};
///
/// let week = Window::new(7 * 86_400);
/// let fields = GivenFields { duration: Some(95), cell: Some(12), ..GivenFields::default() }.resolve().unwrap();
/// let call = CallRecord { src: 7, dst: 8, time: 1_800_000_000, fields };
///
/// let mut editor = ActivityEditor::default();
/// let edited = editor.edit(Activity::new(7, week, &[]), call.time, &[call, call]);
/// let activity = Activity::new(7, week, edited.bytes);
/// assert_eq!((activity.totals().seconds, activity.cells().count(), activity.recent().count()), (190, 1, 2));
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Activity<'a> {
    caller: VertexId,
    window: Window,
    bytes: &'a [u8],
}

/// An activity's figures over the whole window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivityTotals {
    /// Answered or not.
    pub voice_calls: u64,
    /// The voice calls that were not answered.
    pub unanswered: u64,
    /// The sum of the durations.
    pub seconds: u64,
    /// The texts that were sent.
    pub texts: u64,
    /// At most [`Activity::HANDSETS_MAX`].
    pub handsets: u64,
    /// At most [`Activity::CELLS_MAX`].
    pub cells: u64,
    /// The buckets in use. With a window of a week, each spans a day.
    pub days: u64,
    /// The most records in one bucket.
    pub busiest_day: u64,
}

impl ActivityTotals {
    /// The names of the figures, in the order of [`ActivityTotals::values`].
    pub const NAMES: [&str; 8] =
        ["voice_calls", "unanswered", "seconds", "texts", "handsets", "cells", "days", "busiest_day"];

    /// The figures as a row.
    pub fn values(self) -> [u64; 8] {
        let Self { voice_calls, unanswered, seconds, texts, handsets, cells, days, busiest_day } = self;
        [voice_calls, unanswered, seconds, texts, handsets, cells, days, busiest_day]
    }
}

/// Where each part of an activity lies in its bytes.
struct Sections<'a> {
    forgotten: &'a [u8],
    first_tick: u64,
    /// From the first tick on. One that is not in use is empty.
    buckets: [&'a [u8]; Window::TICKS],
    handsets: &'a [u8],
    cells: &'a [u8],
    recent: &'a [PackedCall],
}

/// An [`Activity`]'s buckets and links, without their times.
pub struct LastingActivity<'a> {
    bytes: &'a [u8],
    sections: Sections<'a>,
}

impl PartialEq for LastingActivity<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl LastingActivity<'_> {
    /// The buckets in use, oldest first, each with how many steps of the window it comes after the first.
    #[inline]
    pub fn buckets(&self) -> impl Iterator<Item = (usize, Bucket)> {
        let used = self.sections.buckets.iter().enumerate().filter(|(_, bytes)| !bytes.is_empty());
        used.map(
            #[inline(always)]
            |(steps, bytes)| (steps, Bucket::unpack(bytes)),
        )
    }

    /// The bucket so many steps after the first, if it is in use. If it has few records, `visit` is given the hour of each
    /// in order, and the bucket comes without them, and with `true`.
    #[inline(always)]
    pub fn visit_bucket(&self, steps: usize, visit: impl FnMut(usize)) -> Option<(Bucket, bool)> {
        let bytes = Some(self.sections.buckets[steps]).filter(|bytes| !bytes.is_empty())?;
        Some(Bucket::unpack_few(bytes, visit).map_or_else(|| (Bucket::unpack(bytes), false), |bucket| (bucket, true)))
    }

    /// In order.
    #[inline]
    pub fn handsets(&self) -> impl Iterator<Item = u64> {
        links::handsets(self.sections.handsets, 0).map(|link| link.value)
    }

    /// In order.
    #[inline]
    pub fn cells(&self) -> impl Iterator<Item = u64> {
        links::unpack(self.sections.cells, 0).map(|link| link.value)
    }
}

impl Default for Activity<'_> {
    fn default() -> Self {
        Self::new(0, Window::new(1), &[])
    }
}

impl<'a> Activity<'a> {
    /// The most handsets that are kept. The greatest by tick, and then by value, stay.
    pub const HANDSETS_MAX: usize = 16;
    /// The same for cells.
    pub const CELLS_MAX: usize = 8;
    /// The most recent calls that are kept. Those that end last stay.
    pub const RECENT_CALLS_MAX: usize = 1024;

    /// A view of bytes that an [`ActivityEditor`] made for this caller and window. No bytes are no activity.
    #[inline]
    pub fn new(caller: VertexId, window: Window, bytes: &'a [u8]) -> Self {
        Self { caller, window, bytes }
    }

    /// The packed form.
    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Whose it is.
    #[inline]
    pub fn caller(self) -> VertexId {
        self.caller
    }

    /// That of the cluster which kept it.
    pub fn window(self) -> Window {
        self.window
    }

    /// The part that lasts for the window, for reading all of it quickly.
    #[inline]
    pub fn lasting(self) -> LastingActivity<'a> {
        let sections = self.sections();
        LastingActivity { bytes: &self.bytes[..self.bytes.len() - size_of_val(sections.recent)], sections }
    }

    /// Whether no call with fields counts.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.bytes.is_empty()
    }

    /// Whether its caller is a vertex even without an edge, because a forget has taken calls of which this still has tallies.
    #[inline]
    pub fn stands(self) -> bool {
        self.bytes.starts_with(&STANDS)
    }

    /// The times of the buckets in which forgets have taken calls from its edges, in order, each with how many.
    pub fn forgotten(self) -> impl Iterator<Item = (Time, u64)> {
        take_forgotten(self.sections().forgotten)
            .map(move |(tick, calls)| (self.window.earliest_call(self.caller, tick), calls))
    }

    /// The buckets in use, oldest first, each with the earliest time that a call in it may have.
    pub fn buckets(self) -> impl Iterator<Item = (Time, Bucket)> {
        let Sections { first_tick, buckets, .. } = self.sections();
        let used = buckets.into_iter().zip(first_tick..).filter(|(bytes, _)| !bytes.is_empty());
        used.map(move |(bytes, tick)| (self.window.earliest_call(self.caller, tick), Bucket::unpack(bytes)))
    }

    /// The handsets that it has called from, in the order of their values.
    pub fn handsets(self) -> impl Iterator<Item = Link> {
        let sections = self.sections();
        self.dated(links::handsets(sections.handsets, sections.first_tick))
    }

    /// The same as they are kept, where one handset may still be in several forms.
    fn kept_handsets(self) -> impl Iterator<Item = Link> {
        let sections = self.sections();
        self.dated(links::unpack(sections.handsets, sections.first_tick))
    }

    /// Whether no handset can have been dropped for want of room. Their count does not tell, since several forms of one
    /// may each have taken a place.
    pub fn has_all_handsets(self) -> bool {
        self.kept_handsets().count() < Self::HANDSETS_MAX
    }

    /// The same for cells.
    pub fn has_all_cells(self) -> bool {
        self.cells().count() < Self::CELLS_MAX
    }

    /// The same for recent calls.
    pub fn has_all_recent(self) -> bool {
        self.recent().len() < Self::RECENT_CALLS_MAX
    }

    /// The cells that it has called from, in the order of their values.
    pub fn cells(self) -> impl Iterator<Item = Link> {
        let sections = self.sections();
        self.dated(links::unpack(sections.cells, sections.first_tick))
    }

    /// The calls that ended less than an hour ago and are still in the window. The first of them stays longest.
    pub fn recent(self) -> impl DoubleEndedIterator<Item = RecentCall> + ExactSizeIterator + Clone {
        self.sections().recent.iter().map(RecentCall::unpack)
    }

    /// The stream time at which a call next stops being recent.
    pub fn next_recent_end(self) -> Option<u64> {
        self.recent().next_back().map(|call| call.end(self.caller, self.window))
    }

    /// The figures over the whole window.
    pub fn totals(self) -> ActivityTotals {
        let lasting = self.lasting();
        let mut totals = ActivityTotals {
            handsets: lasting.handsets().count() as u64,
            cells: lasting.cells().count() as u64,
            ..ActivityTotals::default()
        };
        for (_, bucket) in lasting.buckets() {
            totals.voice_calls = totals.voice_calls.saturating_add(bucket.voice_calls());
            totals.unanswered = totals.unanswered.saturating_add(bucket.unanswered);
            totals.seconds = totals.seconds.saturating_add(bucket.seconds);
            totals.texts = totals.texts.saturating_add(bucket.texts);
            totals.days += 1;
            totals.busiest_day = totals.busiest_day.max(bucket.records());
        }
        totals
    }

    fn dated(self, links: impl Iterator<Item = StoredLink>) -> impl Iterator<Item = Link> {
        links.map(move |link| Link { value: link.value, time: self.window.earliest_call(self.caller, link.tick) })
    }

    #[inline]
    fn sections(self) -> Sections<'a> {
        let rest = &mut { self.bytes };
        let forgotten = rest.strip_prefix(&STANDS).map_or(&[][..], |after| {
            *rest = after;
            varint::take_section(rest)
        });
        let first_tick = varint::take(rest).min(TICK_MAX);
        let used = varint::take_byte(rest);
        let buckets = std::array::from_fn(|bit| if used >> bit & 1 == 1 { varint::take_section(rest) } else { &[] });
        let handsets = varint::take_section(rest);
        let cells = varint::take_section(rest);
        Sections { forgotten, first_tick, buckets, handsets, cells, recent: rest.as_chunks().0 }
    }
}

fn take_forgotten(mut bytes: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    let next = move || (!bytes.is_empty()).then(|| (varint::take(&mut bytes).min(TICK_MAX), varint::take(&mut bytes)));
    std::iter::from_fn(next).take(Window::TICKS)
}

#[inline]
fn put_forgotten(bytes: &mut Vec<u8>, by_tick: impl Iterator<Item = (u64, u64)>) {
    let mut by_tick = by_tick.peekable();
    if by_tick.peek().is_some() {
        bytes.extend_from_slice(&STANDS);
        varint::put_section(bytes, |bytes| {
            by_tick.flat_map(|(tick, calls)| [tick, calls]).for_each(|it| varint::put(bytes, it))
        });
    }
}
