//! Whether the workers have the memory for a write.
//!
//! Whatever is logged must be applied, by this epoch and by every later one. So each write is charged the most that it
//! can make a worker hold, until a superstep has it and the workers have reported what it really took.
//!
//! A gateway allows for what it knows of, and the log's leader [adds up the rest](Quota). Only if that might not fit does the
//! gateway read the log, to charge those records more closely. A stream that leaves plenty of room therefore never does.
//!
//! A first import must be taken whole to be placed, and most of its rows repeat an edge. So it is charged for the graph
//! that all waiting rows make together.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use parking_lot::Mutex;
use tidewater_host::{Log, Quota};
use tidewater_model::{BATCH_UPDATES_MAX, Position, Record};
use tidewater_protocol::graph_sketch::GraphSketch;
use tidewater_protocol::memory::{
    ASSUMED_LIMIT_BYTES, CHARGE_PER_SLOT, Demand, GraphShape, first_import_bytes_each, is_fair_share_of_marks,
    marks_max, room_for_marks, room_in_slots,
};
use tidewater_protocol::results::Summary;

use super::log_tail::LogTail;
use crate::refusal::Refusal;

/// One gateway's account of the workers' memory.
#[derive(Default)]
pub struct MemoryAdmission {
    ledger: Mutex<Ledger>,
    tail: tokio::sync::Mutex<LogTail>,
}

/// What is known to be on its way to the workers.
#[derive(Default)]
struct Ledger {
    logged: BTreeMap<Position, Charge>,
    /// The sum of those, and of the writes that are being logged.
    waiting: Charge,
    /// The last cutoff.
    applied: Position,
    /// Up to here, other gateways' records are counted too.
    counted: Position,
    /// Vertices that those records have been charged for, so that an import pays for each only once.
    vertices: GraphSketch,
    /// The edges of every waiting record that has a sketch, and of some that have been applied since.
    waiting_graph: GraphSketch,
}

#[derive(Clone, Copy, Default)]
struct Charge {
    /// On each worker.
    bytes: u64,
    /// The same without what its sketch stands for, if it has one.
    bytes_beside_sketch: u64,
    marks: u64,
}

/// Room that is set aside for a write, until it is logged or this is dropped.
pub struct Reservation<'a> {
    room: &'a MemoryAdmission,
    charge: Charge,
    sketch: Option<GraphSketch>,
    pub quota: Quota,
}

impl MemoryAdmission {
    /// Sets room aside, if the workers of `summary` have it beside all that was logged after it. There is no
    /// reservation if the write takes nothing that is bounded. It has a `shape` if it is part of an import
    /// which the workers will place as a whole.
    pub fn reserve(
        &self,
        demand: Demand,
        sketch: Option<GraphSketch>,
        shape: Option<GraphShape>,
        summary: &Summary,
    ) -> Result<Option<Reservation<'_>>, Refusal> {
        let workers = summary.workers.len() as u64;
        let demand = demand.with_programs_of(summary);
        let demand = sketch.as_ref().map_or(demand, |sketch| demand.with_vertices(sketch.vertices()));
        let (room, limit) = match demand.room_in(summary).zip(summary.limit_bytes()) {
            Some(limited) => limited,
            // Marks never leave the window, so they are bounded even if nothing else is.
            None if demand.marks > 0 => (room_for_marks(summary), ASSUMED_LIMIT_BYTES),
            None if demand.inserts > 0 => (u64::MAX, ASSUMED_LIMIT_BYTES),
            None => return Ok(None),
        };
        let slot_room = |ledger: &Ledger| {
            // An import's charges leave out the hubs in other gateways' chunks, and price its own below their slots.
            let hub_degree = sketch.as_ref().map_or(0, |sketch| ledger.waiting_graph.union(sketch).hub_degree());
            if demand.inserts > 0 {
                room_in_slots(summary).saturating_sub(hub_degree * CHARGE_PER_SLOT)
            } else {
                u64::MAX
            }
        };
        if summary.is_memory_full && demand.inserts > 0 && !demand.makes_room {
            return Err(Refusal::busy(
                "the workers' memory is full (memory_limit), so inserts are refused until edges expire or workers \
                 are added (batches without inserts are still taken)",
            ));
        }
        if demand.bytes_each(workers) == 0 {
            return Ok(None);
        }
        if demand.peak_bytes_each(workers) > room && demand.inserts > BATCH_UPDATES_MAX as u64 {
            let (rows, fitting) = (demand.inserts, demand.inserts * room / demand.peak_bytes_each(workers));
            let detail = format!(
                "the workers' memory has room for about {fitting} rows at once (memory_limit), and this has {rows}; \
                 send them in smaller chunks or in batches"
            );
            return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
        }
        let mut ledger = self.ledger.lock();
        ledger.forget_until(summary.stamp.cutoff);
        let charge = ledger.charge(demand, sketch.as_ref(), summary);
        let spare_marks = spare_marks(demand, ledger.waiting.marks, summary, limit)?;
        let bytes = ledger.bytes_with(charge, sketch.as_ref().zip(shape), summary);
        let spare_bytes = if summary.limit_bytes().is_some() { spare_bytes(bytes, room)? } else { u64::MAX };
        let spare_slots = slot_room(&ledger).checked_sub(bytes).ok_or_else(|| {
            Refusal::busy(
                "this write and those that wait for a superstep may give one worker more vertices and mirrors than it can \
                 number, whatever its memory_limit",
            )
        })?;
        let slack = [spare_bytes.min(spare_slots), spare_marks];
        let quota = Quota { cost: [charge.bytes, charge.marks], counted: ledger.counted, slack };
        ledger.waiting.add(charge);
        Ok(Some(Reservation { room: self, charge, sketch, quota }))
    }

    /// Drops what is known of the records up to a superstep's cutoff.
    pub fn forget_until(&self, cutoff: Position) {
        self.ledger.lock().forget_until(cutoff);
        if let Ok(mut tail) = self.tail.try_lock() {
            tail.forget_until(cutoff);
        }
    }

    /// Reads the log to its end, and charges what other gateways have put there.
    pub async fn count(&self, log: &dyn Log, summary: &Summary, sketch_key: u64) -> Result<(), Refusal> {
        let mut tail = self.tail.lock().await;
        let end = log.end_hint().await?;
        loop {
            let counted = self.ledger.lock().counted;
            if counted >= end {
                return Ok(());
            }
            let entry = tail.entry_after(counted, log).await?;
            let is_own = self.ledger.lock().logged.contains_key(&entry.position);
            // One that cannot be read is never applied.
            let record = if is_own { None } else { Record::decode(&entry.payload).ok() };
            let sketch = record.as_ref().and_then(|record| GraphSketch::of_record(record, sketch_key));
            let demand = record.map(|record| Demand::of(&record, entry.payload.len())).unwrap_or_default();
            let mut ledger = self.ledger.lock();
            let charge = ledger.charge(demand, sketch.as_ref(), summary);
            ledger.note_counted(entry.position, charge, sketch);
        }
    }
}

fn spare_bytes(bytes: u64, room: u64) -> Result<u64, Refusal> {
    if bytes <= room {
        return Ok(room - bytes);
    }
    Err(Refusal::busy(format!(
        "this write and those that wait for a superstep may take {} KiB of each worker, and the workers' memory has room \
         for {} (memory_limit)",
        bytes >> 10,
        room >> 10
    )))
}

/// How many more marks others may log first. Those that are `waiting` for a superstep are all taken to be this token's.
fn spare_marks(demand: Demand, waiting: u64, summary: &Summary, limit: u64) -> Result<u64, Refusal> {
    let (new, marks) = (demand.weighed_marks, summary.marks() + waiting);
    let marks_max = marks_max(limit, summary.workers.len() as u64);
    if new == 0 {
        return Ok(u64::MAX);
    }
    let Some(left) = marks_max.checked_sub(marks + new) else {
        return Err(Refusal::busy(format!(
            "{marks} numbers are flagged or cleared, and {new} more would pass the budget of {marks_max} marks that \
             memory_limit allows (4GiB if none is set, and a long reason counts twice); unflag some, add workers, or \
             raise the limit"
        )));
    };
    match demand.marking_token.map(|token| summary.marks_of(token) + waiting + new) {
        Some(held) if !is_fair_share_of_marks(held, left) => Err(Refusal::busy(format!(
            "this token would have set {held} of the budget of {marks_max} marks that memory_limit allows, and the last \
             of them are kept for other tokens; unflag some, add workers, or raise the limit"
        ))),
        Some(held) if is_fair_share_of_marks(held + left / 2, left / 2) => Ok(left / 2),
        Some(_) => Ok(0),
        None => Ok(left),
    }
}

impl Ledger {
    /// What each worker would hold for all that waits and one more write, which may be part of a first import.
    fn bytes_with(&self, charge: Charge, first_import: Option<(&GraphSketch, GraphShape)>, summary: &Summary) -> u64 {
        let bytes = self.waiting.bytes + charge.bytes;
        let Some((sketch, shape)) = first_import else { return bytes };
        let graph_bytes = first_import_bytes_each(&self.waiting_graph.union(sketch), shape, summary);
        bytes.min(graph_bytes + self.waiting.bytes_beside_sketch + charge.bytes_beside_sketch)
    }

    fn charge(&self, demand: Demand, sketch: Option<&GraphSketch>, summary: &Summary) -> Charge {
        let (workers, marks) = (summary.workers.len() as u64, demand.weighed_marks);
        let demand = demand.with_programs_of(summary);
        let Some(sketch) = sketch else {
            return Charge {
                bytes: demand.bytes_each(workers),
                bytes_beside_sketch: demand.bytes_each(workers),
                marks,
            };
        };
        let new_vertices = self.vertices.union(sketch).vertices().saturating_sub(self.vertices.vertices());
        let demand = demand.with_vertices(new_vertices);
        let bytes = demand.bytes_each(workers);
        Charge { bytes, bytes_beside_sketch: demand.bytes_each_beside_sketch(workers), marks }
    }

    fn keep(&mut self, position: Position, charge: Charge, sketch: Option<GraphSketch>) {
        self.logged.insert(position, charge);
        if let Some(sketch) = sketch {
            self.vertices.merge(&sketch);
            self.waiting_graph.merge(&sketch);
        }
    }

    fn forget_until(&mut self, cutoff: Position) {
        while let Some(entry) = self.logged.first_entry().filter(|entry| *entry.key() <= cutoff) {
            self.waiting.remove(entry.remove());
        }
        self.counted = self.counted.max(cutoff);
        if cutoff > self.applied {
            // Those vertices may have left the window since, so they are paid for again.
            self.vertices = GraphSketch::default();
            self.applied = cutoff;
            if self.logged.is_empty() {
                self.waiting_graph = GraphSketch::default();
            }
        }
    }

    fn note_counted(&mut self, position: Position, charge: Charge, sketch: Option<GraphSketch>) {
        if position <= self.counted {
            return;
        }
        self.counted = position;
        if !self.logged.contains_key(&position) {
            self.keep(position, charge, sketch);
            self.waiting.add(charge);
        }
    }
}

impl Charge {
    fn add(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.bytes_beside_sketch += other.bytes_beside_sketch;
        self.marks += other.marks;
    }

    fn remove(&mut self, other: Self) {
        self.bytes -= other.bytes;
        self.bytes_beside_sketch -= other.bytes_beside_sketch;
        self.marks -= other.marks;
    }
}

impl Reservation<'_> {
    /// Keeps the room until a superstep has this position.
    pub fn logged_at(mut self, position: Position) {
        let mut ledger = self.room.ledger.lock();
        // Otherwise it has been read from the log, or applied, before the log answered.
        if position > ledger.counted {
            ledger.keep(position, std::mem::take(&mut self.charge), self.sketch.take());
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.room.ledger.lock().waiting.remove(self.charge);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;
    use tidewater_model::hash::mix;
    use tidewater_model::{Batch, BulkChunk, Change, Edge, Source};
    use tidewater_protocol::memory::EndCounts;
    use tidewater_protocol::results::{Stamp, WorkerReport};

    use super::*;

    const KEY: u64 = 7;

    /// Workers that use so many MiB of 1,000 each.
    fn summary(workers: usize, resident_mebibytes: u64, cutoff: Position) -> Summary {
        let worker = WorkerReport { resident_mebibytes, limit_mebibytes: Some(1000), ..WorkerReport::default() };
        let (stamp, is_memory_full) = (Stamp { cutoff, ..Stamp::default() }, resident_mebibytes >= 800);
        Summary { stamp, is_memory_full, workers: vec![worker; workers], ..Summary::default() }
    }

    fn batch(change: Change) -> Record {
        Record::Batch(Batch::numbered(Source::new("a").unwrap(), 0, [change; 10_000]))
    }

    fn inserts() -> Record {
        chunk(0, 10_000, None)
    }

    /// A chunk, with a sketch if its rows are to be drawn from so many subscribers.
    fn chunk(first: u64, rows: u64, subscribers: Option<u64>) -> Record {
        let sketch = subscribers.map(|count| {
            let call = |row| Edge { src: mix(2 * row) % count, dst: mix(2 * row + 1) % count, weight: 1, time: 0 };
            GraphSketch::of_edges((first..first + rows).map(call), KEY).into_bytes()
        });
        let (empty, _) = BulkChunk::pack(Source::new("a").unwrap(), first, &[]);
        Record::Bulk(BulkChunk { rows, latest: Some(0), sketch: sketch.unwrap_or_default(), ..empty })
    }

    async fn write(room: &MemoryAdmission, record: &Record, summary: &Summary, log: &dyn Log) -> Result<(), Refusal> {
        write_as(None, room, record, summary, log).await
    }

    async fn write_as(
        shape: Option<GraphShape>,
        room: &MemoryAdmission,
        record: &Record,
        summary: &Summary,
        log: &dyn Log,
    ) -> Result<(), Refusal> {
        let sketch = GraphSketch::of_record(record, KEY);
        write_for(Demand::of(record, 0), sketch, shape, room, record, summary, log).await
    }

    async fn write_for(
        demand: Demand,
        sketch: Option<GraphSketch>,
        shape: Option<GraphShape>,
        room: &MemoryAdmission,
        record: &Record,
        summary: &Summary,
        log: &dyn Log,
    ) -> Result<(), Refusal> {
        while let Some(reservation) = room.reserve(demand, sketch.clone(), shape, summary)? {
            if let Some(position) = log.append_within(record.encode(), reservation.quota).await? {
                reservation.logged_at(position);
                return Ok(());
            }
            drop(reservation);
            room.count(log, summary, KEY).await?;
        }
        Ok(log.append(record.encode()).await.map(drop)?)
    }

    #[tokio::test]
    async fn gateways_share_the_room_and_get_it_back_with_each_superstep() {
        let (log, rooms) = (MemoryCluster::default().host().updates, <[MemoryAdmission; 4]>::default());
        let (record, mut taken) = (inserts(), 0);
        let fitting = (340 << 20) / Demand::of(&record, 0).bytes_each(1);
        for _ in 0..2 {
            let (summary, before) = (summary(1, 500, taken), taken);
            for room in rooms.iter().cycle().take(2 * fitting as usize) {
                taken += u64::from(write(room, &record, &summary, &*log).await.is_ok());
            }
            assert_eq!(taken - before, fitting);
        }
    }

    /// A zone is lost with the log's leader, and with a replica whose figures were just behind the other's.
    #[tokio::test]
    async fn a_count_satisfies_a_new_leader_though_the_figures_have_gone_back_to_a_slower_replicas() {
        let (log, room, record) = (MemoryCluster::default().host().updates, MemoryAdmission::default(), inserts());
        for _ in 0..3 {
            log.append(record.encode()).await.unwrap();
        }
        room.forget_until(2);
        let slower = summary(1, 500, 1);
        room.count(&*log, &slower, KEY).await.unwrap();
        let quota = room.reserve(Demand::of(&record, 0), None, None, &slower).unwrap().unwrap().quota;
        assert!(tidewater_host::Spending::after(3).take(quota, 4));
    }

    #[tokio::test]
    async fn workers_that_have_no_edge_to_give_up_still_have_a_little_room_for_marks_and_ids() {
        let flags = batch(Change::Flag(1));
        for (edges, marks, sources, is_taken) in
            [(0, 0, 0, true), (1, 0, 0, false), (0, 40_000, 0, false), (0, 0, 50_000, false)]
        {
            let (log, mut summary) = (MemoryCluster::default().host().updates, summary(1, 1000, 0));
            (summary.workers[0].share.edges, summary.workers[0].marks, summary.sources.count) = (edges, marks, sources);
            assert_eq!(write(&MemoryAdmission::default(), &flags, &summary, &*log).await.is_ok(), is_taken);
        }
    }

    #[tokio::test]
    async fn forty_gateways_take_the_room_once() {
        let record = inserts();
        for (workers, writes_in_a_row) in [(1, 1), (20, 1), (20, 50)] {
            let (log, summary) = (MemoryCluster::default().host().updates, summary(workers, 500, 0));
            let rooms = Vec::from_iter((0..40).map(|_| MemoryAdmission::default()));
            let fitting = (340 << 20) / Demand::of(&record, 0).bytes_each(workers as u64);
            let mut taken = 0;
            for number in 0..4 * fitting as usize {
                taken +=
                    u64::from(write(&rooms[number / writes_in_a_row % 40], &record, &summary, &*log).await.is_ok());
            }
            assert_eq!(taken, fitting);
        }
    }

    /// A hundredth of three billion edges among 400M subscribers, on workers of the size that the sizing guide gives.
    #[tokio::test]
    async fn a_first_import_that_fits_is_taken_whole_and_one_with_as_many_rows_of_strangers_is_not() {
        const ROWS: u64 = 100_000;
        for (subscribers, fits) in [(4_000_000, true), (u64::MAX, false)] {
            let (log, rooms) = (MemoryCluster::default().host().updates, <[MemoryAdmission; 2]>::default());
            let (summary, mut taken) = (summary(11, 25, 0), 0);
            while taken < 300 {
                let record = chunk(taken * ROWS, ROWS, Some(subscribers));
                if write(&rooms[taken as usize % 2], &record, &summary, &*log).await.is_err() {
                    break;
                }
                taken += 1;
            }
            assert!(if fits { taken == 300 } else { taken < 110 }, "{taken} chunks were taken");
        }
    }

    /// The full size is 400M subscribers and 2.4 billion pairs of them, on 56 workers of 4 GiB.
    #[tokio::test]
    async fn a_first_import_is_charged_for_its_graph_and_is_taken_to_divide_only_on_an_operators_word() {
        // Every chunk has the whole graph's sketch, and a thousandth of its calls.
        let sketch_of = |vertices: u64, pairs: u64| {
            let rank = |count: u64, register: u64| {
                let uniform = (mix(count + register) >> 11) as f64 / (1_u64 << 53) as f64;
                (count as f64 / 4096.0 / -uniform.ln()).log2().ceil() as u8
            };
            let ranks = [vertices, pairs].into_iter().flat_map(|count| (0..4096).map(move |it| rank(count, it)));
            Vec::from_iter(ranks.chain(8_000_000_u64.to_le_bytes()).chain([0; 128 * size_of::<u64>()]))
        };
        let chunks_taken = async |scale: u64, pairs: u64, shape| {
            let (log, rooms) = (MemoryCluster::default().host().updates, <[MemoryAdmission; 2]>::default());
            let mut summary = summary(56, 25, 0);
            summary.workers.iter_mut().for_each(|worker| worker.limit_mebibytes = Some(4096 / scale));
            let Record::Bulk(chunk) = chunk(0, 1 << 20, None) else { unreachable!() };
            let record = Record::Bulk(BulkChunk { sketch: sketch_of(400_000_000 / scale, pairs / scale), ..chunk });
            let mut taken = 0;
            while taken < 1_000 && write_as(shape, &rooms[taken % 2], &record, &summary, &*log).await.is_ok() {
                taken += 1;
            }
            taken
        };
        let [communities, unknown] = [GraphShape::Communities, GraphShape::Unknown].map(Some);
        assert_eq!(chunks_taken(1, 2_400_000_000, communities).await, 1_000);
        assert!(chunks_taken(1, 5_000_000_000, communities).await < 400, "it would not fit");
        assert!(chunks_taken(1, 2_400_000_000, None).await < 400, "it would not be placed");
        for scale in [1, 2, 4] {
            assert!(
                chunks_taken(scale, 2_400_000_000, unknown).await < 400 / scale as usize,
                "it would not fit by hash"
            );
        }
    }

    #[tokio::test]
    async fn repeated_rows_do_not_hide_a_first_imports_hub() {
        const LEAVES: u64 = 2_500;
        let chunks_taken = async |callee: fn(u64) -> u64| {
            let (log, rooms) = (MemoryCluster::default().host().updates, <[MemoryAdmission; 2]>::default());
            let mut summary = summary(16, 25, 0);
            summary.workers.iter_mut().for_each(|worker| worker.limit_mebibytes = Some(128));
            for taken in 0..600 {
                let new = (taken * LEAVES..(taken + 1) * LEAVES).map(|leaf| (1 << 40 | leaf, callee(1 << 40 | leaf)));
                let repeats = (0..15 * LEAVES).map(|row| (row % 997, 1_000 + row % 997));
                let calls = new.chain(repeats).map(|(src, dst)| Edge { src, dst, weight: 1, time: 0 });
                let Record::Bulk(chunk) = chunk(0, 16 * LEAVES, None) else { unreachable!() };
                let record =
                    Record::Bulk(BulkChunk { sketch: GraphSketch::of_edges(calls, KEY).into_bytes(), ..chunk });
                if write_as(Some(GraphShape::Unknown), &rooms[taken as usize % 2], &record, &summary, &*log)
                    .await
                    .is_err()
                {
                    return taken;
                }
            }
            600
        };
        assert_eq!(chunks_taken(|leaf| leaf + 1).await, 600);
        // A worker of this size holds a hub of about 750,000.
        let leaves = chunks_taken(|_| 7).await * LEAVES;
        assert!((400_000..750_000).contains(&leaves), "{leaves}");
    }

    #[tokio::test]
    async fn a_hub_is_refused_before_its_owner_runs_out_of_slots_however_much_memory_it_has() {
        const ROWS: u64 = 1 << 20;
        let mut ends = EndCounts::default();
        (0..ROWS).for_each(|leaf| ends.add(Edge { src: 7, dst: 8 + leaf, weight: 1, time: 0 }));
        let record = chunk(0, ROWS, None);
        let demand = Demand::of(&record, 0).with_ends(&ends);
        for (workers, limit_mebibytes, mirrors) in [(2, None, 0), (100, None, 90_000_000), (100, Some(1 << 20), 0)] {
            let (log, room) = (MemoryCluster::default().host().updates, MemoryAdmission::default());
            let mut summary = summary(workers, 25, 0);
            summary.workers.iter_mut().for_each(|worker| worker.limit_mebibytes = limit_mebibytes);
            summary.workers[1].share.mirrors = mirrors;
            let mut contacts = mirrors;
            while write_for(demand, None, None, &room, &record, &summary, &*log).await.is_ok() {
                contacts += ROWS;
                assert!(contacts < 1 << 27, "the hub's owner would crash");
            }
            assert!(contacts > mirrors + 15_000_000, "only {contacts} were taken");
        }
    }

    /// A gateway learns of the hub in another's chunks, and in those of a first import, only from their sketches.
    #[tokio::test]
    async fn an_imported_hub_is_refused_before_its_owner_runs_out_of_slots_through_any_number_of_gateways() {
        const ROWS: u64 = 1 << 20;
        let mut ends = EndCounts::default();
        (0..ROWS).for_each(|leaf| ends.add(Edge { src: 7, dst: 8 + leaf, weight: 1, time: 0 }));
        let Record::Bulk(chunk) = chunk(0, ROWS, None) else { unreachable!() };
        // Each chunk has 2^20 new leaves, as drawn registers say, and one bucket has the hub's ends too.
        let records = Vec::from_iter((0..128).map(|number: u64| {
            let ranks = (0..2 * 4096).map(|register| {
                let uniform = (mix(number << 32 | register) >> 11) as f64 / (1_u64 << 53) as f64;
                (ROWS as f64 / 4096.0 / -uniform.ln()).log2().ceil() as u8
            });
            let counts = [ROWS, ROWS + ROWS / 128].into_iter().chain([ROWS / 128; 127]).flat_map(u64::to_le_bytes);
            Record::Bulk(BulkChunk { sketch: ranks.chain(counts).collect(), ..chunk.clone() })
        }));
        for (gateways, is_placed) in [(1, true), (4, true), (4, false)] {
            let (log, rooms) = (MemoryCluster::default().host().updates, <[MemoryAdmission; 4]>::default());
            let (mut summary, mut taken) = (summary(100, 25, 0), 0);
            summary.workers.iter_mut().for_each(|worker| worker.limit_mebibytes = Some(1 << 20));
            for (record, room) in records.iter().zip(rooms[..gateways].iter().cycle()) {
                let (demand, sketch) = (Demand::of(record, 0).with_ends(&ends), GraphSketch::of_record(record, KEY));
                let shape = is_placed.then_some(GraphShape::Communities);
                if write_for(demand, sketch, shape, room, record, &summary, &*log).await.is_err() {
                    break;
                }
                taken += 1;
            }
            assert!((40..115).contains(&taken), "{gateways} gateways took {taken} chunks; placed: {is_placed}");
        }
    }

    #[test]
    fn any_one_batch_is_taken_until_memory_is_full() {
        let calls = Demand::of(&batch(Change::Insert(Edge { src: 1, dst: 2, weight: 1, time: 0 })), 0);
        let with_fields = calls.with_call_records(10_000);
        for demand in [calls, with_fields, with_fields.with_gaps(10_000), with_fields.with_gaps(20_000)] {
            for (workers, resident_mebibytes) in (1..=8).flat_map(|workers| (90..=102).map(move |it| (workers, it))) {
                let (room, mut summary) = (MemoryAdmission::default(), summary(workers, resident_mebibytes, 0));
                summary.workers.iter_mut().for_each(|worker| worker.limit_mebibytes = Some(128));
                let first = room.reserve(demand, None, None, &summary);
                assert!(first.is_ok(), "{demand:?} on {workers} workers with {resident_mebibytes} MiB");
                if (workers, resident_mebibytes) == (1, 102) {
                    assert!(room.reserve(demand, None, None, &summary).is_err());
                }
            }
        }
    }

    #[tokio::test]
    async fn full_workers_take_expiries_and_marks_within_their_budget_but_no_inserts() {
        let (log, room) = (MemoryCluster::default().host().updates, MemoryAdmission::default());
        let mut full = summary(1, 800, 0);
        let refusal = async |record, summary: &Summary| write(&room, &record, summary, &*log).await.err();
        assert!(refusal(inserts(), &full).await.unwrap().detail.contains("memory is full"));
        full.workers[0].marks = marks_max(1000 << 20, 1) - 15_000;
        assert_eq!(refusal(batch(Change::Flag(1)), &full).await, None);
        assert!(refusal(batch(Change::Clear(1)), &full).await.unwrap().detail.contains("marks"));
        for change in [Change::Unflag(1), Change::Expire { src: 1, dst: 2 }] {
            assert_eq!(refusal(batch(change), &summary(1, 1100, 0)).await, None);
        }
    }

    #[tokio::test]
    async fn full_workers_take_calls_that_are_all_far_ahead_and_with_no_room_at_all_only_those_that_end_every_call() {
        let is_taken = async |resident_mebibytes, times: [u32; 2]| {
            let full = summary(1, resident_mebibytes, 0);
            let calls = times.map(|time| Change::Insert(Edge { src: 1, dst: 2, weight: 1, time }));
            let record = Record::Batch(Batch::numbered(Source::new("a").unwrap(), 0, calls));
            let demand = Demand::of(&record, 0).with_window(Some(700), &full);
            MemoryAdmission::default().reserve(demand, None, None, &full).is_ok()
        };
        assert!(is_taken(850, [71, 71]).await && !is_taken(850, [70, 9000]).await);
        assert!(is_taken(950, [800, 800]).await && !is_taken(950, [799, 9000]).await);
    }
}
