//! The part of the owners: they find the slots of the rows that have come, stage their ends, and edit their activities.

use itertools::izip;
use tidewater_exchange::Inbox;
use tidewater_exchange::sorting::in_stages;
use tidewater_host::{Lanes, Mail, Post};
use tidewater_lanes::{Clock, Layout, MINUTE, Slot, VertexRef};
use tidewater_model::{ActivityEditor, CallRecord, Rank, Window};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{MemoryGuard, REHASH_SLOT_BYTES};

use super::staging::{ByTick, Calls, Staging};
use super::wire::{Reader, Run};
use super::{Recent, TO_OWNERS};
use crate::apply::{Editor, Shard};
use crate::limits::bulk::{STAGED_ENDS_MIN, STAGED_ENDS_PER_VERTEX};
use crate::limits::shard::STEPS_BETWEEN_CHECKS;

const MISSENT: EpochError = EpochError::Inconsistent("a row has come to a worker that owns neither end");

/// A vertex that one lane has sent to another, which answers with its slot at the same position.
#[derive(Clone, Copy)]
struct Sent {
    lane: u32,
    at: u32,
}

/// For the lane of an owned vertex.
#[derive(Clone, Copy)]
struct End {
    at: u32,
    other: Sent,
    calls: Calls,
}

/// Likewise. Its calls are a stretch of the sender's records.
#[derive(Clone, Copy)]
struct Caller {
    at: u32,
    records: [u32; 2],
}

/// All but `staged` is kept from step to step only for its memory.
pub(super) struct Owner {
    vertices: Post<VertexRef>,
    slots: Post<Slot>,
    ends: Post<End>,
    callers: Post<Caller>,
    records: Vec<Vec<CallRecord>>,
    staged: Vec<Staging>,
}

/// One lane, as it reads its share of the messages.
struct Sender<'a> {
    rank: Rank,
    layout: Layout,
    window: Option<Window>,
    recent: Recent<Sent>,
    vertices: &'a mut Mail<VertexRef>,
    ends: &'a mut Mail<End>,
    callers: &'a mut Mail<Caller>,
    records: Vec<CallRecord>,
}

impl Owner {
    pub(super) fn new(lanes: &Lanes) -> Self {
        Self {
            vertices: Post::new(lanes),
            slots: Post::new(lanes),
            ends: Post::new(lanes),
            callers: Post::new(lanes),
            records: vec![Vec::new(); lanes.count()],
            staged: (0..lanes.count()).map(|_| Staging::default()).collect(),
        }
    }

    /// Takes in the rows that have come. No tie shows them before [`Owner::write_ties`].
    pub(super) fn receive(&mut self, shard: &mut Shard, inbox: &Inbox) -> Result<(), EpochError> {
        if inbox.bytes(TO_OWNERS) == 0 {
            return Ok(());
        }
        let Self { vertices, slots, ends, callers, records, staged } = self;
        let (lanes, memory) = (&shard.lanes.clone(), &shard.memory.clone());
        let (rank, layout, Clock { window, now }) = (shard.store.rank(), shard.store.layout(), shard.store.clock());
        let senders = izip!(vertices.senders(), ends.senders(), callers.senders(), &mut *records);
        lanes.try_each(senders, |lane, (vertices, ends, callers, kept)| {
            let (recent, records) = (Recent::default(), std::mem::take(kept));
            let mut sender = Sender { rank, layout, window, recent, vertices, ends, callers, records };
            sender.records.clear();
            inbox.shared_messages(TO_OWNERS, lanes, lane).try_for_each(|(_, message)| sender.read(message))?;
            *kept = sender.records;
            Ok::<_, EpochError>(())
        })?;
        shard.edit(slots.senders(), |mut editor, slots| editor.admit_all(vertices, slots, memory))?;
        shard.edit(&mut *staged, |mut editor, staged| {
            let (lane, mut runs) = (editor.lane.number(), Vec::new());
            for (from, records) in records.iter().enumerate() {
                let own = slots.between(lane, from);
                for &End { at, other, calls } in ends.between(from, lane) {
                    let other = slots.between(other.lane as usize, from)[other.at as usize];
                    staged.add(layout.local(own[at as usize]), other, calls);
                }
                runs.extend(callers.between(from, lane).iter().map(|&Caller { at, records: [start, end] }| {
                    (own[at as usize], &records[start as usize..end as usize])
                }));
            }
            editor.add_calls(&mut runs, now, memory)?;
            editor.lane.tidy();
            Ok::<_, EpochError>(())
        })?;
        let count = self.staged.iter().map(Staging::len).sum::<usize>() as u64;
        let is_large = count > STAGED_ENDS_MIN.max(shard.counts().owned_slots * STAGED_ENDS_PER_VERTEX);
        // The lists take less than their ends did, but those may not go back to the system at once.
        let is_short = memory.room_bytes().is_some_and(|room| room < count * Staging::END_BYTES * 2);
        if is_large || is_short { self.write_ties(shard) } else { Ok(()) }
    }

    /// Makes ties of all that is staged.
    pub(super) fn write_ties(&mut self, shard: &mut Shard) -> Result<(), EpochError> {
        while self.staged.iter().any(|staged| staged.len() > 0) {
            let Shard { lanes, store, memory, .. } = &*shard;
            memory.check()?;
            lanes.each(&mut self.staged, |lane, staged| staged.merge_piece(store, &store.lanes()[lane]));
            shard.edit(&mut self.staged, |mut editor, staged| {
                staged.write_piece(&mut editor);
                Ok::<_, EpochError>(())
            })?;
        }
        Ok(())
    }
}

impl Sender<'_> {
    fn read(&mut self, message: &[u8]) -> Result<(), EpochError> {
        let mut reader = Reader::new(message);
        while let Some((ends, run)) = reader.run()? {
            let [caller, callee] = ends.map(|vertex| self.send(vertex));
            let received = match run {
                Run::Rows(count) if ends[0].place.owner() == self.rank => {
                    self.read_rows(&mut reader, count, ends, [caller, callee])?
                }
                Run::Received(weight @ 1..) if ends[1].place.owner() == self.rank => weight,
                _ => return Err(MISSENT),
            };
            if ends[1].place.owner() == self.rank {
                let end = End { at: callee.at, other: caller, calls: Calls::received(received) };
                self.ends.send(callee.lane as usize, end);
            }
        }
        Ok(())
    }

    #[inline]
    fn send(&mut self, vertex: VertexRef) -> Sent {
        self.recent.get_or_insert_with(vertex.id, || {
            let lane = self.layout.lane_of_id(vertex.id);
            let sent = self.vertices.to(lane);
            sent.push(vertex);
            Sent { lane: lane as u32, at: sent.len() as u32 - 1 }
        })
    }

    /// Returns their weight.
    #[inline]
    fn read_rows(
        &mut self,
        reader: &mut Reader<'_>,
        count: usize,
        ends: [VertexRef; 2],
        [caller, callee]: [Sent; 2],
    ) -> Result<u32, EpochError> {
        let ([src, dst], first_record) = (ends.map(|end| end.id), self.records.len() as u32);
        let (ends, end) = (self.ends.to(caller.lane as usize), |calls| End { at: caller.at, other: callee, calls });
        let (mut by_tick, mut total, mut latest) = (ByTick::default(), 0_u32, 0);
        for _ in 0..count {
            let (time, weight, fields) = reader.row()?;
            (total, latest) = (total.saturating_add(weight), time.max(latest));
            let Some(window) = self.window else { continue };
            let tick = (window.last_tick(src, time) % Window::TICKS as u64) as u32;
            if !by_tick.add(tick, weight) {
                ends.extend(Calls::made(tick, weight).map(end));
            }
            self.records.extend(fields.map(|fields| CallRecord { src, dst, time, fields }));
        }
        match self.window {
            Some(_) => ends.extend(by_tick.calls().map(end)),
            None => ends.extend(Calls::made(latest / MINUTE, total).map(end)),
        }
        let (callers, records) = (self.callers.to(caller.lane as usize), [first_record, self.records.len() as u32]);
        match callers.last_mut() {
            _ if records[0] == records[1] => {}
            Some(last) if last.at == caller.at && last.records[1] == records[0] => last.records[1] = records[1],
            _ => callers.push(Caller { at: caller.at, records }),
        }
        Ok(total)
    }
}

impl Editor<'_> {
    /// Finds or makes the slots of the vertices that have been sent to this lane.
    fn admit_all(
        &mut self,
        vertices: &Post<VertexRef>,
        slots: &mut Mail<Slot>,
        memory: &MemoryGuard,
    ) -> Result<(), EpochError> {
        for (from, vertices) in vertices.batches(self.lane.number()).enumerate() {
            for (step, [far, near, now]) in in_stages(vertices).enumerate() {
                far.inspect(|vertex| self.lane.fetch_bucket(vertex.id));
                near.inspect(|vertex| _ = self.lane.fetch_guess(vertex.id));
                if let Some(&vertex) = now {
                    slots.send(from, self.admit(vertex)?);
                }
                if step % STEPS_BETWEEN_CHECKS == STEPS_BETWEEN_CHECKS - 1 {
                    let slots = self.lane.heads().len() * self.lane.layout().count();
                    memory.ensure_room(slots as u64 * REHASH_SLOT_BYTES)?;
                }
            }
        }
        Ok(())
    }

    /// Makes each caller's activity anew once, for all of its runs of calls.
    fn add_calls(
        &mut self,
        runs: &mut [(Slot, &[CallRecord])],
        now: u32,
        memory: &MemoryGuard,
    ) -> Result<(), EpochError> {
        runs.sort_unstable_by_key(|run| run.0);
        let callers = Vec::from_iter(runs.chunk_by(|run, next| run.0 == next.0));
        let (mut editor, mut joined) = (ActivityEditor::default(), Vec::new());
        for (step, [far, near, runs]) in in_stages(&callers).enumerate() {
            far.inspect(|runs| self.lane.fetch_head(runs[0].0));
            if let Some(runs) = near {
                self.lane.fetch_stored(runs[0].0);
                runs.iter().for_each(|run| tidewater_lanes::prefetch_all(&run.1[..run.1.len().min(8)]));
            }
            let Some(runs) = runs else { continue };
            let calls = match runs {
                [(_, calls)] => calls,
                _ => {
                    joined.clear();
                    runs.iter().for_each(|run| joined.extend_from_slice(run.1));
                    &joined[..]
                }
            };
            self.replace_stored(runs[0].0, |note, old| editor.edit_after(note, old, now, calls));
            if step % STEPS_BETWEEN_CHECKS == STEPS_BETWEEN_CHECKS - 1 {
                memory.check()?;
            }
        }
        Ok(())
    }
}
