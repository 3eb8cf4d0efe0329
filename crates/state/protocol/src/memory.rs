//! What things take of a worker's memory, and the lines that are drawn under its limit.
//!
//! Every estimate of bytes is here or in `memory/`, so these are the files to measure again when the layout of the graph changes.
//! `journal/admission.md` and `journal/layout.md` say how each was measured. One that is too high holds writers back early, and one that is
//! too low leaves more to the worker's last defence.

mod first_import;

use std::sync::Arc;

use tidewater_graph::IdIndex;
use tidewater_host::Runtime;
use tidewater_model::time_jump::{WAITING_CALLS_MAX, stride};
use tidewater_model::{BATCH_UPDATES_MAX, Change, Edge, KnownFile, MarkNote, Record, SourceChange, Time, Window};
use tidewater_placement::LoadReport;
use tidewater_programs::Schema;

pub use self::first_import::{GraphShape, first_import_bytes_each};
use crate::error::EpochError;
use crate::limits::memory::MIRRORS_PER_VERTEX_MAX;
use crate::results::Summary;

/// An insert that makes a new edge, at the peak, with its share of the mirrors under hash placement.
const EDGE_BYTES: u64 = 224;
/// Likewise a new vertex, with its results.
const VERTEX_BYTES: u64 = 320;
/// Edges and vertices are charged for programs that keep this much for each slot, as one score does. More costs extra.
pub const SCORE_SLOT_BYTES: u64 = 192;
/// What any program keeps for a slot besides its values and its rows: margins, sets and routes.
const PROGRAM_SLOT_BYTES: u64 = 32;
/// The values of a program that has no fixed rounds: a short history, or counts of triangles.
const UNFIXED_VALUE_BYTES: u64 = 80;
/// The copies of a row at the peak: at its home and its backup, and on its way there.
const ROW_COPIES: u64 = 3;
/// A new contact of a hub, on the hub's owner, with its mirror. No number of workers divides this.
const HUB_END_BYTES: u64 = 256;
/// An edge that leaves the window in an incremental superstep, with what the programs then compute.
const EXPIRED_EDGE_BYTES: u64 = 256;
/// A flag or a clear on a number that has no calls, at the peak.
const MARK_BYTES: u64 = 512;
/// The copies of a mark's note at the peak: with its vertex, in the journal, and on their way to other machines.
const NOTE_COPIES: u64 = 4;
/// A forgotten number on the leader, with its copy in a checkpoint that is being saved.
const FORGOTTEN_BYTES: u64 = 128;
/// A gap in a source's ids, on the leader, with its copy in a checkpoint that is being saved.
const GAP_BYTES: u64 = 80;
/// Likewise a source with the longest name.
const SOURCE_BYTES: u64 = 400;
/// What the leader may keep of any other record about sources, for each byte of it that was logged.
const KEPT_BYTES_PER_LOGGED_BYTE: u64 = 3;
/// Such a record is free up to this size, so that gaps can be closed and imports ended however full memory is.
const FREE_RECORD_BYTES: u64 = 256;
/// A row of a bulk chunk on the one worker that reads it, until the rows have been passed on.
pub const CHUNK_ROW_BYTES: u64 = 128;
/// What its fields add to that.
const CHUNK_ROW_FIELDS_BYTES: u64 = 160;
/// The fields of a call on its caller's owner, if they begin a new activity, with their entry in the journal.
pub const CALL_RECORD_BYTES: u64 = 160;
/// The activity of a subscriber who calls on every day of the window.
const ACTIVITY_BYTES: u64 = 200;
/// An arc in the partitioner, with its share of the coarser levels and the messages. A vertex counts as three arcs.
pub const ARC_BYTES: u64 = 16;
/// A graph that is being loaded, for each slot. Indexing it takes about as much again.
pub const LOADED_SLOT_BYTES: u64 = 60;
/// A vertex of a call graph, packed for another worker.
pub const PACKED_VERTEX_BYTES: usize = 200;
/// One step of computing or publishing, for each new vertex. A full run computes a slice at a step, and publishes all.
const STEP_VERTEX_BYTES: u64 = 80;
/// What a mirror's change takes in a program that converges, for each byte that it was sent in: an entry in its history,
/// and a few neighbours on the agenda.
pub const HISTORY_BYTES_PER_SENT_BYTE: u64 = 8;
/// Likewise a list of neighbours in a program that counts triangles, if each of them is credited.
pub const CREDIT_BYTES_PER_SENT_BYTE: u64 = 4;
/// No step of this size can matter.
const SMALL_STEP_BYTES: u64 = 1 << 20;
/// An index that grows while updates are applied, for each slot.
pub const REHASH_SLOT_BYTES: u64 = 8;
/// What a full run takes for each vertex beyond the settled size, with the results before it still kept for readers.
const FULL_RUN_VERTEX_BYTES: u64 = 128;
/// What saving, loading or growing a hub takes in one step, for each of those.
const HUB_MIRROR_BYTES: u64 = 128;

/// What a worker with no edges at all may take.
pub const EMPTY_BYTES_MAX: u64 = 40 << 20;
/// The window cannot free that, and one batch needs room beside it.
pub const LIMIT_BYTES_MIN: u64 = 128 << 20;
/// From this share of the limit, in percent, pins that hold memory give way, and no more huge pages are made.
pub const SHORT_PERCENT: u64 = 75;
/// A plan for a graph that is far from placed is begun only below this share. Making it and moving the vertices take up
/// to half as much again, which must not make memory full.
pub const PLAN_PERCENT: u64 = FULL_PERCENT * 2 / 3;
/// From this share, memory is full and inserts are refused. The rest is for what is in the log, and for a recovery.
pub const FULL_PERCENT: u64 = 80;
/// Inserts that wait for a superstep may take a worker up to this share.
const INSERTS_PERCENT: u64 = 84;
/// Marks and ids, which are still taken while memory is full, may take it up to this one.
const OTHERS_PERCENT: u64 = 90;
/// While the graph has no edges, they may in any case take this much between them.
const WITHOUT_EDGES_PERCENT: u64 = 2;
/// From this share, the allocator keeps no freed memory for later.
pub const PURGE_PERCENT: u64 = 85;
/// What a full run may take beyond the settled size. A graph whose full run would take more is full earlier.
const FULL_RUN_PERCENT: u64 = 25;
/// Beyond this share, a worker gives up its epoch. No step between two checks takes it past 125%.
const STOP_PERCENT: u64 = 115;
// Calls that wait for stream time are not charged, so they must fit in the smallest worker when they all come at once.
const _: () = assert!(
    WAITING_CALLS_MAX * (EDGE_BYTES + 2 * VERTEX_BYTES) <= LIMIT_BYTES_MIN / 100 * (STOP_PERCENT - OTHERS_PERCENT)
);
/// The leader's read-ahead, and one instalment of an exchange, may each take this share. Each is copied about twice.
const BUFFER_PERCENT: u64 = 2;
/// The undo records of the graph may take this share, and so may those of each kind of the programs' state.
const UNDO_PERCENT: u64 = 3;
/// The changes since the last checkpoint may take this share. Saving them takes up to three times as much, while the
/// next ones gather.
const JOURNAL_PERCENT: u64 = 5;
/// What the calls that end in an incremental superstep may take. Any more make it a full run.
const EXPIRY_PERCENT: u64 = 10;
/// The pages of all queries may take this share. A table that grows can double that before its page is ended.
pub const QUERIES_PERCENT: u64 = 10;
/// Marks never leave the window, so they may take only this share.
const MARKS_PERCENT: u64 = 12;
/// The leader remembers every forgotten number, and those may take this share of its limit.
const FORGOTTEN_PERCENT: u64 = 10;
/// For each so many marks that a token holds, it must leave room for one of another's.
const MARKS_PER_MARK_LEFT: u64 = 15;
/// Nor do sources and their gaps. Beyond this share of the leader's limit, each token may have only a few.
const IDS_PERCENT: u64 = 20;
/// A program whose long histories take more is switched off. They can grow with the square of the calls that were
/// admitted, so they would stop a worker in every epoch. Twice this fits between a full worker and one that stops.
pub const LONG_HISTORIES_PERCENT: u64 = 15;
/// Slots run out however much memory there is. From this share of them, a worker is full,
const FULL_SLOTS_PERCENT: u64 = 75;
/// and inserts that wait for a superstep may take it up to this one.
const INSERTS_SLOTS_PERCENT: u64 = 85;
/// The least that inserts are charged for each slot that they may take: two vertices and their mirrors, or a hub's contact.
pub const CHARGE_PER_SLOT: u64 = (EDGE_BYTES + 2 * VERTEX_BYTES) / 4;
const _: () = assert!(CHARGE_PER_SLOT <= HUB_END_BYTES);
/// Workers without a limit may hold as many marks as this one would allow, which is about a million each.
pub const ASSUMED_LIMIT_BYTES: u64 = 4 << 30;

/// What a record brings, and the most that it can make workers hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demand {
    /// Its updates of every kind.
    pub updates: u64,
    /// Its inserts, self-calls apart.
    pub inserts: u64,
    /// Those of them that have fields.
    pub call_records: u64,
    /// Its flags and clears.
    pub marks: u64,
    /// The same, where one with a long note counts twice.
    pub weighed_marks: u64,
    /// [The hash](MarkNote::token_hash) of the token that sets them.
    pub marking_token: Option<u64>,
    /// Its unflags.
    pub unflags: u64,
    /// Its expiries.
    pub expiries: u64,
    /// Whether its inserts are taken while memory is full, since they count only once older calls have gone.
    pub makes_room: bool,
    /// The time of its earliest insert, if it is a batch.
    earliest: Option<Time>,
    /// The vertices that its inserts may make.
    vertices: u64,
    /// About how many of its inserts meet at one vertex.
    hub_ends: u64,
    /// What the notes of its marks would take.
    note_bytes: u64,
    /// What the programs keep for each slot beyond what one score does.
    extra_slot_bytes: u64,
    /// What the leader alone would hold.
    leader_bytes: u64,
    /// What one worker needs for a moment to read it.
    reading_bytes: u64,
}

impl Demand {
    /// That of a record which takes so many bytes in the log, not counting any gaps that its updates open.
    pub fn of(record: &Record, logged_bytes: usize) -> Self {
        // A replacement may be what frees memory, and its rows take none until then.
        let is_staged = |source| KnownFile::staged_under(source).is_some();
        let makes_room = record.first_source().is_some_and(is_staged) && record.sources().into_iter().all(is_staged);
        let mut demand = Self { updates: record.updates(), makes_room, ..Self::default() };
        match record {
            Record::Batch(batch) => {
                let mut ends = EndCounts::default();
                for update in &batch.updates {
                    match update.change {
                        Change::Insert(edge) if edge.src == edge.dst => {}
                        Change::Insert(edge) => {
                            demand.inserts += 1;
                            demand.earliest = Some(demand.earliest.map_or(edge.time, |time| time.min(edge.time)));
                            ends.add(edge);
                        }
                        Change::Flag(_) | Change::Clear(_) | Change::MarkIf { mark: Some(_), .. } => demand.marks += 1,
                        Change::Unflag(_) | Change::MarkIf { mark: None, .. } | Change::Forget(_) => {
                            demand.unflags += 1
                        }
                        Change::Expire { .. } => demand.expiries += 1,
                    }
                }
                demand.call_records = batch.fields.iter().count() as u64;
                demand.note_bytes =
                    batch.note.as_ref().map_or(0, |note| note.heap_bytes() as u64) * demand.marks * NOTE_COPIES;
                demand.weighed_marks = demand.marks * batch.note.as_ref().map_or(1, |it| MarkNote::weight(&it.pack()));
                demand.marking_token = batch.note.as_ref().and_then(|note| note.token_hash());
                demand = demand.with_ends(&ends);
            }
            Record::Bulk(chunk) => {
                demand.inserts = if chunk.latest.is_some() { chunk.rows } else { 0 };
                demand.reading_bytes = chunk.rows * CHUNK_ROW_BYTES;
            }
            // One new source is free, so that a new writer can expire edges however full memory is.
            Record::Source(SourceChange::Claim { sources, .. }) => {
                demand.leader_bytes = (sources.len() as u64).saturating_sub(1) * SOURCE_BYTES;
            }
            Record::Source(_) => {
                let bytes = (logged_bytes as u64).saturating_sub(FREE_RECORD_BYTES);
                demand.leader_bytes = bytes * KEPT_BYTES_PER_LOGGED_BYTE;
            }
            _ => {}
        }
        demand.with_vertices(2 * demand.inserts)
    }

    /// That of so many inserts, of which nothing else is known.
    pub fn of_inserts(inserts: u64) -> Self {
        Self { updates: inserts, inserts, vertices: 2 * inserts, ..Self::default() }
    }

    /// The same, if its inserts are known to make only so many vertices, and not two each.
    pub fn with_vertices(self, vertices: u64) -> Self {
        Self { vertices, ..self }
    }

    /// The same, if its inserts have these ends. A chunk's record does not say.
    pub fn with_ends(self, ends: &EndCounts) -> Self {
        Self { hub_ends: ends.most_at_one_vertex().min(self.inserts), ..self }
    }

    /// The same for a chunk in which so many rows have fields. Its record does not say that either.
    pub fn with_call_records(self, call_records: u64) -> Self {
        Self { call_records, reading_bytes: self.reading_bytes + call_records * CHUNK_ROW_FIELDS_BYTES, ..self }
    }

    /// The same in a cluster with this window, as after an outage. Inserts that are all far ahead of stream time
    /// move the window. That may end few calls, so a worker with no room at all takes them only if it ends every call.
    pub fn with_window(self, window: Option<Time>, summary: &Summary) -> Self {
        let Some((window, earliest)) = window.zip(self.earliest) else { return self };
        let lead = earliest.saturating_sub(summary.stream_time.time);
        let ends_every_call = lead >= window.saturating_add(Window::new(window).step());
        let has_some_room = summary.room_bytes(OTHERS_PERCENT).is_some_and(|room| room > 0);
        Self { makes_room: self.makes_room || ends_every_call || (lead > stride(window) && has_some_room), ..self }
    }

    /// The same on the workers of `summary`, with the programs that they run.
    pub fn with_programs_of(self, summary: &Summary) -> Self {
        Self { extra_slot_bytes: extra_slot_bytes(summary), ..self }
    }

    /// The same, with so many more gaps.
    pub fn with_gaps(self, gaps: u64) -> Self {
        Self { leader_bytes: self.leader_bytes + gaps * GAP_BYTES, ..self }
    }

    /// Whether it has nothing but flags, clears and unflags.
    pub fn is_only_marks(&self) -> bool {
        self.marks + self.unflags == self.updates
    }

    /// What the fullest of so many workers would hold: its even share, unless one hub takes more.
    pub fn bytes_each(&self, workers: u64) -> u64 {
        let graph_bytes = self.inserts * EDGE_BYTES + self.vertices * VERTEX_BYTES + self.marks * MARK_BYTES;
        let graph_bytes = graph_bytes + self.call_records * CALL_RECORD_BYTES + self.note_bytes;
        let mirrors = if workers > 1 { 2 * self.inserts } else { 0 };
        let graph_bytes = graph_bytes + (self.vertices + mirrors + self.marks) * self.extra_slot_bytes;
        let hub_bytes = self.hub_ends * (HUB_END_BYTES + self.extra_slot_bytes);
        graph_bytes.div_ceil(workers.max(1)).max(hub_bytes) + self.leader_bytes
    }

    /// The same without its edges and vertices, for a record that is in the sketch of a [first import](first_import_bytes_each).
    pub fn bytes_each_beside_sketch(&self, workers: u64) -> u64 {
        // An import has dozens of calls for each caller, and they make one activity.
        let activity_bytes = if self.call_records > 0 { self.vertices * ACTIVITY_BYTES } else { 0 };
        (self.marks * MARK_BYTES + self.note_bytes + activity_bytes).div_ceil(workers.max(1)) + self.leader_bytes
    }

    /// The room that the fullest worker of `summary` has for the likes of this, if any has a limit. Until memory is
    /// full there is room for any one batch, or inserts would be refused with nothing to move the window.
    pub fn room_in(&self, summary: &Summary) -> Option<u64> {
        if self.inserts == 0 {
            return Some(summary.room_bytes(OTHERS_PERCENT)?.max(room_without_edges(summary)));
        }
        let (rows, workers) = (BATCH_UPDATES_MAX as u64, summary.workers.len() as u64);
        let plain = Self { inserts: rows, vertices: 2 * rows, hub_ends: rows, ..Self::default() }.with_gaps(rows);
        // Fields, marks and new sources make a batch take more than a plain one.
        let own_bytes = if self.updates <= rows { self.bytes_each(workers) } else { 0 };
        Some(summary.room_bytes(INSERTS_PERCENT)?.max(plain.bytes_each(workers)).max(own_bytes))
    }

    /// The room that each of so many workers needs for it, even when nothing else is waiting.
    pub fn peak_bytes_each(&self, workers: u64) -> u64 {
        self.bytes_each(workers).max(self.reading_bytes)
    }
}

/// The ends of some calls, counted in buckets of vertices. A hub shows as a bucket that is fuller than the rest.
pub struct EndCounts([u32; 256]);

impl Default for EndCounts {
    fn default() -> Self {
        Self([0; 256])
    }
}

impl EndCounts {
    /// Counts both ends of a call.
    #[inline]
    pub fn add(&mut self, edge: Edge) {
        for id in [edge.src, edge.dst] {
            self.0[(id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize] += 1;
        }
    }

    fn most_at_one_vertex(&self) -> u64 {
        let mean = self.0.iter().sum::<u32>() / self.0.len() as u32;
        self.0.iter().max().map_or(0, |most| u64::from(most - mean))
    }
}

/// Whether sources and their gaps have passed their share of the leader's memory.
pub fn are_ids_over_share(summary: &Summary) -> bool {
    summary.limit_bytes().is_some_and(|limit| ids_bytes(summary) > limit / 100 * IDS_PERCENT)
}

fn ids_bytes(summary: &Summary) -> u64 {
    summary.sources.count * SOURCE_BYTES + summary.sources.gaps * GAP_BYTES
}

/// The room that marks and ids have whatever the workers hold. With no edge left to expire, a refusal would last for
/// ever, and no import could even name its files.
fn room_without_edges(summary: &Summary) -> u64 {
    let Some(limit) = summary.limit_bytes().filter(|_| summary.edges() == 0) else { return 0 };
    let marks_bytes = summary.marks() * MARK_BYTES / summary.workers.len() as u64;
    (limit / 100 * WITHOUT_EDGES_PERCENT).saturating_sub(ids_bytes(summary) + marks_bytes)
}

/// What counts against a worker's limit: all that it holds, and what a recovery would need beyond the share that is
/// left for one. Only a graph with very few edges for its vertices, or an enormous hub, needs more than that share.
pub fn committed_bytes(resident_bytes: u64, load: &LoadReport, limit_bytes: u64) -> u64 {
    let hub_mirrors = load.mirrors.saturating_sub(load.vertices * MIRRORS_PER_VERTEX_MAX);
    let recovery_bytes = load.vertices * FULL_RUN_VERTEX_BYTES + hub_mirrors * HUB_MIRROR_BYTES;
    resident_bytes + recovery_bytes.saturating_sub(limit_bytes / 100 * FULL_RUN_PERCENT)
}

/// Whether a worker has so few slots left that inserts must be refused, with a limit on its memory or without.
pub fn are_slots_full(load: &LoadReport) -> bool {
    load.vertices + load.mirrors >= IdIndex::SLOTS_MAX / 100 * FULL_SLOTS_PERCENT
}

/// The slots that some workers need, in percent of one worker's room, of which [`FULL_PERCENT`] is full. On fewer
/// workers the fullest would grow with the rest, so each counts as that one.
pub fn slots_percent(loads: &[LoadReport]) -> u64 {
    // No worker has more slots than the graph has vertices.
    if loads.iter().map(|load| load.vertices).sum::<u64>() < IdIndex::SLOTS_MAX {
        return 0;
    }
    let fullest = loads.iter().map(|load| load.vertices + load.mirrors).max().unwrap_or(0);
    fullest * loads.len() as u64 * FULL_PERCENT / (IdIndex::SLOTS_MAX / 100 * FULL_SLOTS_PERCENT)
}

/// The slots that the fullest worker has left, as the bytes that inserts would be charged for them.
pub fn room_in_slots(summary: &Summary) -> u64 {
    let used = summary.workers.iter().map(|worker| worker.share.vertices + worker.share.mirrors).max().unwrap_or(0);
    (IdIndex::SLOTS_MAX / 100 * INSERTS_SLOTS_PERCENT).saturating_sub(used) * CHARGE_PER_SLOT
}

/// How many flags and clears so many workers with this limit may hold.
pub fn marks_max(limit_bytes: u64, workers: u64) -> u64 {
    limit_bytes / 100 * MARKS_PERCENT / MARK_BYTES * workers
}

/// How many forgotten numbers workers with this limit may remember. Gateways hold them too, and waves of chunks carry them,
/// so no limit allows more than the assumed one.
pub fn forgotten_max(limit_bytes: Option<u64>) -> u64 {
    limit_bytes.map_or(ASSUMED_LIMIT_BYTES, |limit| limit.min(ASSUMED_LIMIT_BYTES)) / 100 * FORGOTTEN_PERCENT
        / FORGOTTEN_BYTES
}

/// Whether a token may hold so many marks, if the budget then has room for so many more. None can take the last of it,
/// and the others need not be counted.
pub fn is_fair_share_of_marks(held: u64, left: u64) -> bool {
    held / MARKS_PER_MARK_LEFT <= left
}

/// What a program keeps for each slot, given the bytes of its values in all rounds, if their number is fixed.
pub fn program_slot_bytes(value_bytes: Option<usize>, schema: &Schema) -> u64 {
    value_bytes.map_or(UNFIXED_VALUE_BYTES, |bytes| bytes as u64)
        + PROGRAM_SLOT_BYTES
        + schema.row_bytes() as u64 * ROW_COPIES
}

fn extra_slot_bytes(summary: &Summary) -> u64 {
    summary.program_slot_bytes().saturating_sub(SCORE_SLOT_BYTES)
}

/// What more marks may take of each of some workers that have no limit.
pub fn room_for_marks(summary: &Summary) -> u64 {
    let workers = summary.workers.len().max(1) as u64;
    marks_max(ASSUMED_LIMIT_BYTES, workers).saturating_sub(summary.marks()) * MARK_BYTES / workers
}

/// A worker's last defence against running out of memory.
///
/// Estimates can be wrong, a replica can lose workers, and what is logged cannot be skipped. So a worker looks at its
/// memory between the steps of its work, and gives up the epoch rather than be killed. Nothing of the unfinished
/// superstep has been published by then.
#[derive(Clone)]
pub struct MemoryGuard {
    runtime: Arc<dyn Runtime>,
    limit_bytes: Option<u64>,
}

impl MemoryGuard {
    /// A guard for this process. Without a limit it allows everything.
    pub fn new(runtime: &Arc<dyn Runtime>, limit_bytes: Option<u64>) -> Self {
        Self { runtime: Arc::clone(runtime), limit_bytes }
    }

    /// The worker's memory limit, if it has one.
    pub fn limit_bytes(&self) -> Option<u64> {
        self.limit_bytes
    }

    /// How much more the worker may take before it is at its limit.
    pub fn room_bytes(&self) -> Option<u64> {
        self.limit_bytes.map(|limit| limit.saturating_sub(self.runtime.resident_bytes()))
    }

    /// The most that the leader's read-ahead, or one instalment of an exchange, may take.
    pub fn buffer_bytes_max(&self) -> u64 {
        self.limit_bytes.map_or(u64::MAX, |limit| limit / 100 * BUFFER_PERCENT)
    }

    /// The most that one kind of undo records may take. A superstep that needs more cannot be undone.
    pub fn undo_bytes_max(&self) -> usize {
        (self.limit_bytes().unwrap_or(ASSUMED_LIMIT_BYTES) / 100 * UNDO_PERCENT) as usize
    }

    /// The most that one worker's tail may take, at that worker and again at its holder.
    pub fn tail_bytes_max(&self) -> usize {
        self.undo_bytes_max()
    }

    /// The most that the changes since the last checkpoint may take. Any more are saved as a base, a part at a time.
    pub fn journal_bytes_max(&self) -> usize {
        self.limit_bytes.map_or(usize::MAX, |limit| (limit / 100 * JOURNAL_PERCENT) as usize)
    }

    /// How many edges may leave the window at one step.
    pub fn expired_edges_max(&self) -> u64 {
        self.limit_bytes.map_or(u64::MAX, |limit| limit / 100 * EXPIRY_PERCENT / EXPIRED_EDGE_BYTES)
    }

    /// Fails if the worker must stop. With a limit this costs a system call.
    pub fn check(&self) -> Result<(), EpochError> {
        self.ensure_room(0)
    }

    /// The same before a step that takes so many bytes, and cannot be broken off.
    pub fn ensure_room(&self, bytes: u64) -> Result<(), EpochError> {
        let Some(limit) = self.limit_bytes else { return Ok(()) };
        let needed = self.runtime.resident_bytes() + bytes;
        if needed > limit / 100 * STOP_PERCENT {
            return Err(EpochError::OutOfMemory { needed_mebibytes: needed >> 20, limit_mebibytes: limit >> 20 });
        }
        Ok(())
    }

    /// The same before a step of computing or publishing that has so many new vertices.
    pub fn ensure_room_for_step(&self, vertices: usize) -> Result<(), EpochError> {
        self.ensure_room_unless_small(vertices as u64 * STEP_VERTEX_BYTES)
    }

    /// A small step is left to the check in the next exchange, which spares an ordinary superstep the system calls.
    pub fn ensure_room_unless_small(&self, bytes: u64) -> Result<(), EpochError> {
        if bytes < SMALL_STEP_BYTES { Ok(()) } else { self.ensure_room(bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hubs_mirrors_count_against_the_limit_twice_and_a_call_graphs_do_not() {
        let committed = |vertices| {
            committed_bytes(100 << 20, &LoadReport { vertices, mirrors: 1 << 20, ..LoadReport::default() }, 200 << 20)
        };
        assert_eq!(committed(70_000), 100 << 20);
        assert!(committed(1) > 160 << 20);
    }
}
