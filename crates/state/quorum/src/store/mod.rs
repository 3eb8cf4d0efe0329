//! One voter's copy of one log. It holds the log's end in memory, and says what is to be written; it does no I/O itself.

mod batch;
mod for_raft;
mod opening;
mod summary;

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_host::LogName;
use tidewater_model::Position;

pub use batch::Batch;
use batch::Change;
pub use opening::read_summary;
use summary::summary_name;
pub use summary::{Segment, Summary, log_name, segment_name};

use crate::frame::{Frame, Marker, concatenate};
use crate::rules::{Note, Point, Progress, Standing};

/// How many old segments stay in memory while they are being read: one for each follower, and some for readers.
const RECALLED_MAX: usize = 6;
/// What a frame in memory costs beyond its bytes.
const FRAME_OVERHEAD_BYTES: u64 = 64;
/// A summary's file has this much room for it to grow, so that a disk which is full can still vote and trim.
const SPARE_BYTES: usize = 256;

/// The settled part of a segment, which never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub first: Position,
    pub last: Position,
    pub bytes: u64,
}

pub struct Store {
    log: LogName,
    /// The voter's. The summary keeps its own until the voter is sure in this one, so a slip in the settings can be undone.
    seat: usize,
    segment_bytes: u64,
    cache_bytes: u64,
    /// Here its terms and segments go on to the log's end. Only their settled part is saved.
    summary: Summary,
    /// Every frame that is not settled, and as many before those as the cache holds.
    tail: VecDeque<Frame>,
    tail_bytes: u64,
    unsettled_bytes: u64,
    unsettled_markers: VecDeque<(usize, Marker)>,
    /// Runs of old frames that have been read back.
    recalled: VecDeque<Vec<Frame>>,
    /// A position that Raft has asked for and that is not in memory.
    wanted: Cell<Option<Position>>,
    /// The marker by which the voter is sure.
    marker: Option<Point>,

    /// The last frame that has been put into a batch, and the last of a batch that has ended.
    handed: Position,
    synced: Position,
    /// What the next batch does before its summary and its frames.
    cuts: Vec<Change>,
    /// Segments before the base, each with the batch after which no summary names it.
    trimmed: VecDeque<(u64, Position)>,
    /// Segments that no summary explains. They stay until a leader sends something better.
    orphans: Vec<Position>,
    must_save: bool,
    must_note: bool,
    /// The summary's latest file, and the settled position in it.
    saved: Option<(String, Bytes)>,
    saved_settled: Position,
    must_check: bool,
    /// The length that each of the summary's files has been given.
    reserved: [usize; 2],
    batches_begun: u64,
    batches_ended: u64,
}

impl Store {
    /// A store whose frames after the settled ones are still to be pushed.
    pub fn new(log: LogName, summary: Summary, segment_bytes: u64, cache_bytes: u64) -> Self {
        Self {
            log,
            seat: summary.seat,
            segment_bytes,
            cache_bytes,
            tail: VecDeque::new(),
            tail_bytes: 0,
            unsettled_bytes: 0,
            unsettled_markers: VecDeque::new(),
            recalled: VecDeque::new(),
            wanted: Cell::new(None),
            marker: None,
            handed: summary.settled,
            synced: summary.settled,
            cuts: Vec::new(),
            trimmed: VecDeque::new(),
            orphans: Vec::new(),
            must_save: false,
            must_note: false,
            saved: None,
            saved_settled: summary.settled,
            must_check: false,
            reserved: [0; 2],
            batches_begun: 0,
            batches_ended: 0,
            summary,
        }
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    pub fn seats(&self) -> usize {
        self.summary.markers.len()
    }

    pub fn standing(&self) -> Standing {
        match self.marker {
            Some(marker) => Standing::Sure { marker },
            None if self.is_misplaced() => Standing::Damaged,
            None => self.summary.standing,
        }
    }

    /// Whether the folder is another seat's.
    pub fn is_misplaced(&self) -> bool {
        self.summary.seat != self.seat && self.summary.standing != Standing::Empty
    }

    pub fn last(&self) -> Position {
        self.tail.back().map_or(self.summary.settled, |frame| frame.at().index)
    }

    pub fn end(&self) -> Point {
        Point { term: self.summary.terms.last().unwrap_or(&self.summary.base).term, index: self.last() }
    }

    pub fn synced(&self) -> Position {
        self.synced
    }

    pub fn unsettled_bytes(&self) -> u64 {
        self.unsettled_bytes
    }

    pub fn has_orphans(&self) -> bool {
        !self.orphans.is_empty()
    }

    /// The term of an entry from the base to the last.
    pub fn term_of(&self, index: Position) -> Option<u64> {
        let Summary { base, terms, .. } = &self.summary;
        let begun = &terms[..terms.partition_point(|first| first.index <= index)];
        (base.index..=self.last()).contains(&index).then(|| begun.last().unwrap_or(base).term)
    }

    /// The entry at `index`, or the base if that is later.
    pub fn point_at(&self, index: Position) -> Option<Point> {
        let index = index.max(self.summary.base.index);
        Some(Point { term: self.term_of(index)?, index })
    }

    /// Whether the log has this very entry, and so all before it that any other log with it has.
    pub fn holds(&self, point: Point) -> bool {
        self.term_of(point.index) == Some(point.term)
    }

    /// Whether it is committed or not.
    pub fn last_marker(&self, seat: usize) -> &Marker {
        let committed = &self.summary.markers[seat];
        let unsettled = self.unsettled_markers.iter().rfind(|(of, it)| *of == seat && it.at > committed.at);
        unsettled.map_or(committed, |(_, marker)| marker)
    }

    /// The frames from `first` to `last`, as far as they are in memory. It stops once it has `bytes_max`.
    pub fn frames(&self, first: Position, last: Position, bytes_max: u64) -> Vec<Frame> {
        let place = |run: Option<&Frame>| Some(first.checked_sub(run?.at().index)? as usize);
        let (mut frames, mut bytes) = (Vec::new(), 0);
        let mut take = |run: &mut dyn Iterator<Item = &Frame>| {
            for frame in run.take_while(|frame| frame.at().index <= last) {
                frames.push(frame.clone());
                bytes += frame.size();
                if bytes >= bytes_max {
                    break;
                }
            }
        };
        if let Some(place) = place(self.tail.front()) {
            take(&mut self.tail.range(place.min(self.tail.len())..));
        } else if let Some(run) =
            self.recalled.iter().find_map(|it| it.get(place(it.first())?..).filter(|it| !it.is_empty()))
        {
            take(&mut run.iter());
        }
        frames
    }

    /// Adds a frame at the end, or in the place of an uncommitted one and all after that.
    pub fn append(&mut self, frame: Frame) {
        self.cut_from(frame.at().index);
        self.remove_orphans();
        let begins_segment = self.summary.segments.last().is_none_or(|segment| segment.bytes >= self.segment_bytes);
        self.push(frame, begins_segment);
    }

    fn push(&mut self, frame: Frame, begins_segment: bool) {
        let at = frame.at();
        assert!(at.index == self.last() + 1 && at.term >= self.end().term, "{at:?} cannot follow {:?}", self.end());
        if begins_segment {
            self.summary.segments.push(Segment { first: at.index, bytes: 0 });
        }
        self.summary.segments.last_mut().expect("one has been begun").bytes += frame.size();
        if at.term != self.end().term {
            self.summary.terms.push(at);
        }
        self.unsettled_markers.extend(frame.as_marker().filter(|(seat, _)| *seat < self.summary.markers.len()));
        self.tail_bytes += frame.size();
        self.unsettled_bytes += frame.size();
        self.tail.push_back(frame);
    }

    fn cut_from(&mut self, index: Position) {
        assert!(index > self.summary.settled, "a committed entry is never replaced");
        let cuts_files = index <= self.handed;
        if cuts_files {
            // A restart in the middle of the cut must not take it for a loss.
            self.cuts.push(Change::Note(Some(self.note(self.synced.min(index - 1)))));
        }
        while let Some(frame) = self.tail.pop_back_if(|frame| frame.at().index >= index) {
            self.tail_bytes -= frame.size();
            self.unsettled_bytes -= frame.size();
            self.summary.segments.last_mut().expect("each frame is in one").bytes -= frame.size();
            self.summary.terms.pop_if(|first| *first == frame.at());
            self.unsettled_markers.pop_back_if(|(_, marker)| marker.at == frame.at());
            if let Some(emptied) = self.summary.segments.pop_if(|segment| segment.bytes == 0) {
                self.cuts.push(Change::Remove(segment_name(self.log, emptied.first)));
            }
        }
        if cuts_files {
            (self.handed, self.synced, self.must_save) = (index - 1, self.synced.min(index - 1), true);
            self.truncate_last_segment();
        }
    }

    fn truncate_last_segment(&mut self) {
        if let Some(&Segment { first, bytes }) = self.summary.segments.last() {
            self.cuts.push(Change::Truncate { name: segment_name(self.log, first), length: bytes });
        }
    }

    fn remove_orphans(&mut self) {
        self.cuts.extend(self.orphans.drain(..).map(|first| Change::Remove(segment_name(self.log, first))));
    }

    /// Gives up the whole log, which the leader's has left behind, and goes on after `base`.
    pub fn skip_to(&mut self, base: Point, markers: Vec<Marker>) {
        // What lies after `base` is another leader's, and must be gone before a start could take it for the new log.
        self.cut_from(base.index + 1);
        self.remove_orphans();
        self.trimmed.extend(self.summary.segments.drain(..).map(|segment| (self.batches_begun + 1, segment.first)));
        for (known, marker) in self.summary.markers.iter_mut().zip(markers).filter(|(known, it)| it.at > known.at) {
            *known = marker;
        }
        self.synced = self.synced.min(self.summary.settled);
        (self.summary.base, self.summary.settled, self.handed) = (base, base.index, self.synced);
        self.summary.terms.clear();
        self.tail.clear();
        self.unsettled_markers.clear();
        (self.tail_bytes, self.unsettled_bytes, self.must_save) = (0, 0, true);
    }

    /// Takes in that everything up to `committed` is so. `start` is this voter's.
    pub fn settle(&mut self, committed: Position, start: u64) {
        let settled = committed.min(self.synced).max(self.summary.settled);
        let newly = self.after(self.summary.settled).take_while(|frame| frame.at().index <= settled);
        self.unsettled_bytes -= newly.map(Frame::size).sum::<u64>();
        self.summary.settled = settled;
        while let Some((seat, marker)) = self.unsettled_markers.pop_front_if(|(_, it)| it.at.index <= settled) {
            self.adopt_origin(marker.start);
            if marker.at > self.summary.markers[seat].at {
                self.summary.markers[seat] = marker;
            }
        }
        let own = &self.summary.markers[self.seat];
        if own.start == start && own.at.index <= settled.min(self.synced) && self.marker != Some(own.at) {
            (self.marker, self.must_note) = (Some(own.at), true);
            self.trust_disk();
        }
        while self.tail_bytes + FRAME_OVERHEAD_BYTES * self.tail.len() as u64 > self.cache_bytes
            && let Some(frame) = self.tail.pop_front_if(|frame| frame.at().index <= settled)
        {
            self.tail_bytes -= frame.size();
        }
        self.drop_trimmed();
    }

    fn after(&self, index: Position) -> impl Iterator<Item = &Frame> {
        self.tail.range(self.tail.len() - (self.last() - index) as usize..)
    }

    pub fn allow_trim(&mut self, before: Position) {
        self.summary.trim = self.summary.trim.max(before);
    }

    /// Takes over a peer's trim, as far as this log is known to be the one that it was meant for.
    pub fn share_trim(&mut self, last: Point) {
        if self.holds(last) || (self.end().term == last.term && self.last() < last.index) {
            self.allow_trim(last.index.min(self.last()) + 1);
        }
    }

    /// The last committed entry that may be deleted.
    pub fn trim_point(&self) -> Point {
        self.point_at(self.summary.trim.saturating_sub(1).min(self.summary.settled)).expect("it is in the log")
    }

    fn drop_trimmed(&mut self) {
        let kept_from = self.summary.trim.min(self.summary.settled + 1);
        let count = self.summary.segments.partition_point(|segment| segment.first <= kept_from).saturating_sub(1);
        if count == 0 {
            return;
        }
        let index = self.summary.segments[count].first - 1;
        self.summary.base = Point { term: self.term_of(index).expect("it is in the log"), index };
        self.summary.terms.retain(|first| first.index > index);
        self.trimmed
            .extend(self.summary.segments.drain(..count).map(|segment| (self.batches_begun + 1, segment.first)));
        self.must_save = true;
    }

    pub fn has_trimmed(&self) -> bool {
        self.trimmed.front().is_some_and(|(batch, _)| *batch <= self.batches_ended)
    }

    /// A file to remove. That is no part of a batch, since a trim of thousands would hold up the appends of all voters at once.
    pub fn take_trimmed(&mut self) -> Option<String> {
        let (_, first) = self.trimmed.pop_front_if(|(batch, _)| *batch <= self.batches_ended)?;
        Some(segment_name(self.log, first))
    }

    pub fn set_vote(&mut self, term: u64, vote: u64) {
        self.must_save |= (term, vote) != (self.summary.term, self.summary.vote);
        (self.summary.term, self.summary.vote) = (term, vote);
    }

    pub fn adopt_origin(&mut self, origin: u64) {
        if self.summary.origin == 0 && origin != 0 {
            (self.summary.origin, self.must_save) = (origin, true);
        }
    }

    /// The disk is no longer known to lack anything.
    pub fn trust_disk(&mut self) {
        self.must_save |= std::mem::replace(&mut self.summary.standing, Standing::InDoubt) != Standing::InDoubt;
        self.must_save |= std::mem::replace(&mut self.summary.seat, self.seat) != self.seat;
    }

    /// Gives up being sure by an earlier start's marker.
    pub fn drop_marker(&mut self) {
        self.must_note |= self.marker.take().is_some();
    }

    /// Has the summary catch up, so that a start has little to read, and makes sure that the folder is still this one.
    pub fn save_progress(&mut self) {
        self.must_check = true;
        self.must_save |= self.saved_settled != self.summary.settled;
    }

    /// Has the next batch write the summary, whatever has changed.
    pub fn save_again(&mut self) {
        self.must_save = true;
    }

    /// The number of the batch after which all changes so far are durable, unless they are already.
    pub fn awaited_batch(&self) -> Option<u64> {
        let awaited = self.batches_begun + u64::from(self.has_changes());
        (awaited > self.batches_ended).then_some(awaited)
    }

    pub fn batches_ended(&self) -> u64 {
        self.batches_ended
    }

    pub fn has_batch(&self) -> bool {
        self.batches_begun == self.batches_ended && self.has_changes()
    }

    fn has_changes(&self) -> bool {
        self.must_save || self.must_note || self.must_check || self.handed < self.last()
    }

    /// All changes since the last batch, once that has ended. So many appends share a sync.
    pub fn begin_batch(&mut self) -> Option<Batch> {
        if !self.has_batch() {
            return None;
        }
        let expected = self.saved.clone().filter(|_| self.must_check || self.must_save);
        let mut changes = Vec::from_iter(expected.map(|(name, bytes)| Change::Expect { name, bytes }));
        changes.append(&mut self.cuts);
        if std::mem::take(&mut self.must_save) {
            self.save(&mut changes);
        }
        let written = changes.len();
        let mut unwritten = Vec::from_iter(self.after(self.handed.max(self.summary.settled)));
        for segment in self.summary.segments.iter().rev() {
            let frames = unwritten.split_off(unwritten.partition_point(|frame| frame.at().index < segment.first));
            if frames.is_empty() {
                break;
            }
            let (name, bytes) = (segment_name(self.log, segment.first), concatenate(frames));
            changes.insert(written, Change::Write { name, offset: segment.bytes - bytes.len() as u64, bytes });
        }
        (self.handed, self.must_note, self.must_check) = (self.last(), false, false);
        changes.push(Change::Note(Some(self.note(self.handed))));

        self.batches_begun += 1;
        Some(Batch { log: self.log, changes })
    }

    pub fn end_batch(&mut self) {
        (self.batches_ended, self.synced) = (self.batches_begun, self.handed);
    }

    fn save(&mut self, changes: &mut Vec<Change>) {
        self.summary.sequence += 1;
        self.saved_settled = self.summary.settled;
        let mut saved = self.summary.clone();
        saved.terms.retain(|first| first.index <= saved.settled);
        saved.segments.retain(|segment| segment.first <= saved.settled);
        if let Some(last) = saved.segments.last_mut() {
            last.bytes = self.extent_of(saved.settled).expect("it is settled").bytes;
        }
        let (name, bytes) = self.saved.insert((summary_name(self.log, saved.sequence), saved.encode())).clone();
        let (length, reserved) = (bytes.len(), &mut self.reserved[saved.sequence as usize % 2]);
        changes.push(Change::Write { name: name.clone(), offset: 0, bytes });
        if length + SPARE_BYTES > *reserved {
            *reserved = length + 2 * SPARE_BYTES;
            changes.push(Change::Reserve { name, offset: length as u64, length: 2 * SPARE_BYTES });
        }
    }

    fn note(&self, last: Position) -> Note {
        let progress = Progress { lineage: self.summary.lineage, sequence: self.summary.sequence, last };
        Note { progress, marker: self.marker }
    }

    /// Where a settled entry is on the disk, unless it has been trimmed.
    pub fn extent_of(&self, index: Position) -> Option<Extent> {
        let Summary { segments, settled, .. } = &self.summary;
        let place =
            segments.partition_point(|segment| segment.first <= index).checked_sub(1).filter(|_| index <= *settled)?;
        let Segment { first, bytes } = segments[place];
        let last = segments.get(place + 1).map_or(self.last(), |next| next.first - 1);
        let unsettled = self.after(*settled).take_while(|frame| frame.at().index <= last);
        Some(Extent { first, last: last.min(*settled), bytes: bytes - unsettled.map(Frame::size).sum::<u64>() })
    }

    /// Whether this is the frame that the log has at that index. A checksum alone would pass another file's.
    pub fn has(&self, frame: &Frame, index: Position) -> bool {
        frame.at().index == index && self.holds(frame.at())
    }

    /// The sound frames at the front of `bytes`, which should begin with the one at `first`.
    pub fn parse(first: Position, mut bytes: Bytes) -> Vec<Frame> {
        (first..).map_while(|index| Frame::take(&mut bytes).filter(|frame| frame.at().index == index)).collect()
    }

    /// Keeps old frames in memory for a while.
    pub fn recall(&mut self, frames: Vec<Frame>) {
        self.recalled.retain(|run| run.first().map(Frame::at) != frames.first().map(Frame::at));
        self.recalled.truncate(RECALLED_MAX - 1);
        self.recalled.push_front(frames);
    }

    /// Lets go of the run that was recalled longest ago.
    pub fn forget_a_run(&mut self) {
        self.recalled.pop_back();
    }

    pub fn wanted(&self) -> &Cell<Option<Position>> {
        &self.wanted
    }
}
