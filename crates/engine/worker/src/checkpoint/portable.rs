//! A checkpoint outside its cluster: in a backup, or on the machine that verifies.
//!
//! There an object has only the last part of its key, its *name*. An object holds its own key, so it is sealed anew on the
//! way out and on the way in. Its contents stay as they are.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_compute::Shape;
use tidewater_host::{LANES_MAX, Lanes};
use tidewater_lanes::Clock;
use tidewater_model::format::FormatError;
use tidewater_model::{Activity, Change, Edge, Mark, MarkNote, Time, VertexId, Window};
use tidewater_protocol::control::Checkpoint;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::sources::Sources;
use tidewater_protocol::store::checkpoint_keys::{Kind, name};
use tidewater_protocol::store::checkpoint_objects::{
    OBJECT, open, open_envelope, seal_envelope, split_part, without_key,
};

use super::unpack::{Compressed, Unpacking};
use crate::leader::Sequencer;

/// Checks an object from the store. Returns it sealed under its name, and the names of any further parts.
pub fn take_out(
    checkpoint: &Checkpoint,
    object_name: &str,
    stored: &[u8],
) -> Result<(Bytes, Vec<String>), FormatError> {
    let key = checkpoint.key_of(object_name);
    let mut further = Vec::new();
    let is_first_part = |&rank: &usize| object_name == name(checkpoint.base, Kind::Base(rank, 0));
    if let Some(rank) = object_name.rsplit('-').next().and_then(|rank| rank.parse().ok()).filter(is_first_part) {
        let (parts, _) = split_part(&open(&key, stored)?)?;
        further.extend((1..parts).map(|part| name(checkpoint.base, Kind::Base(rank, part))));
    }
    Ok((rename(stored, &key, object_name)?, further))
}

/// The inverse of [`take_out`]: the object as it is to be stored under [`Checkpoint::key_of`].
pub fn take_in(checkpoint: &Checkpoint, name: &str, object: &[u8]) -> Result<Bytes, FormatError> {
    rename(object, name, &checkpoint.key_of(name))
}

/// Reads the object that was taken out under [`Checkpoint::sequencer_name`].
pub fn read_sequencer(checkpoint: &Checkpoint, object: &[u8]) -> Result<Sequencer, FormatError> {
    let sequencer = Sequencer::decode(open(&checkpoint.sequencer_name(), object)?)?;
    if sequencer.position() == checkpoint.cutoff { Ok(sequencer) } else { Err(FormatError::Malformed(OBJECT.name)) }
}

/// Reads the sources from that object, as it is stored.
pub fn read_sources(checkpoint: &Checkpoint, stored: &[u8]) -> Result<Sources, FormatError> {
    let (object, _) = take_out(checkpoint, &checkpoint.sequencer_name(), stored)?;
    Ok(Sources::clone(read_sequencer(checkpoint, &object)?.sources()))
}

/// One of the things that make up a checkpoint's graph.
pub enum Saved<'a> {
    /// Some calls, or a mark.
    Change(Change),
    /// A caller's activity, which no change can express.
    Activity(VertexId, Activity<'a>),
    /// The note of a mark.
    Note(VertexId, MarkNote),
}

/// Gives `visit` all that makes up its graph, from all the objects that were taken out.
pub fn contents(
    checkpoint: &Checkpoint,
    objects: &BTreeMap<String, Bytes>,
    window: Option<Time>,
    mut visit: impl FnMut(Saved<'_>),
) -> Result<(), EpochError> {
    let window = window.map(Window::new);
    let sequencer = objects.get(&checkpoint.sequencer_name()).ok_or(FormatError::Malformed(OBJECT.name))?;
    let now = read_sequencer(checkpoint, sequencer)?.stream_time();
    // A lane's size is limited, and a worker may have filled any number of them.
    let (shape, clock) = (Shape { lanes: Lanes::in_turn(LANES_MAX), window }, Clock { window, now });
    let read = |barrier, kind| {
        let name = name(barrier, kind);
        Compressed::of(&name, objects.get(&name).ok_or(FormatError::Malformed(OBJECT.name))?)
    };
    for rank in checkpoint.epoch.ranks() {
        let parts = read(checkpoint.base, Kind::Base(rank, 0))?.part_count()?;
        let base = (0..parts).map(|part| read(checkpoint.base, Kind::Base(rank, part))).collect::<Result<_, _>>()?;
        let mut unpacking = Unpacking::of_base(base, &shape, |_| Ok(()))?;
        for barrier in checkpoint.base + 1..=checkpoint.head {
            unpacking.replay(read(barrier, Kind::Delta(rank))?)?;
        }
        let store = unpacking.finish(rank)?;
        for slot in store.owned() {
            let (lane, src) = (store.lane(slot), store.head(slot).id());
            for tie in lane.ties(slot).iter() {
                let dst = store.head(tie.other).id();
                for (weight, time) in clock.calls(src, lane.edge_pair(slot, tie).made) {
                    visit(Saved::Change(Change::Insert(Edge { src, dst, weight, time })));
                }
            }
            match lane.head(slot).mark() {
                Some(Mark::Flagged) => visit(Saved::Change(Change::Flag(src))),
                Some(Mark::Cleared) => visit(Saved::Change(Change::Clear(src))),
                None => {}
            }
            if let Some(note) = MarkNote::unpack(lane.stored(slot)) {
                visit(Saved::Note(src, note));
            }
            if let (bytes @ [_, ..], Some(window)) = (MarkNote::split(lane.stored(slot)).1, window) {
                visit(Saved::Activity(src, Activity::new(src, window, bytes)));
            }
        }
    }
    Ok(())
}

fn rename(object: &[u8], old: &str, new: &str) -> Result<Bytes, FormatError> {
    Ok(seal_envelope(new, without_key(old, &open_envelope(object)?)?))
}
