//! Where frames wait between the network's thread and the computing one.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_host::Watched;
use tidewater_model::Rank;
use tidewater_protocol::messages::Hop;
use tidewater_protocol::route::Route;

use super::frame::{Packet, Timing};
use crate::frame;

/// Every exchange is a barrier, so no peer can be further ahead than this. It bounds what the mailbox holds.
const HOPS_AHEAD_MAX: u64 = 2 * Route::LEGS_MAX;

/// A frame that has come.
#[derive(Debug)]
pub(super) struct Arrival {
    pub time: Duration,
    pub timing: Timing,
    pub contents: Bytes,
}

/// A worker's incoming frames. It outlives epochs, since peers may start the next one first.
#[derive(Debug, Default)]
pub struct Mailbox(Watched<State>);

#[derive(Debug, Default)]
struct State {
    /// The hop being collected. Frames of its epoch's earlier ones are dropped. An older epoch may be another replica's,
    /// which this worker is about to join, so its first frames wait until the next hop is collected.
    current: Hop,
    awaited_frames: usize,
    frames: BTreeMap<Hop, BTreeMap<Rank, Arrival>>,
    /// The senders that have said that they are past the current hop.
    past_current: Vec<Rank>,
    /// The last sender of the first hop to be completed since this was taken.
    straggler: Option<Rank>,
    sent: Hop,
    /// The frames that may not have arrived yet, by hop and receiver.
    kept: Vec<((Hop, Rank), Bytes)>,
}

impl Mailbox {
    /// Takes a frame from the network, at a time by the worker's own clock.
    pub fn receive(&self, message: &Bytes, time: Duration) {
        match frame::decode(message) {
            Ok(Packet::Frame(hop, from, timing, contents)) => {
                self.0.update_if(|state| state.file(hop, from, Arrival { time, timing, contents }))
            }
            Ok(Packet::Progress(hop, from)) => self.0.with(|state| {
                if hop.epoch == state.current.epoch && hop >= state.current {
                    state.past_current.push(from);
                }
            }),
            // The frame counts as lost, which its receiver will find out.
            Err(error) => tracing::warn!("dropped a message from a peer: {error}"),
        }
    }

    /// How many frames the hop that is being collected still lacks.
    pub fn frames_awaited(&self) -> usize {
        self.0.with(|state| state.frames_missing())
    }

    /// The peer that held up the hop in which this was last called. Calls at regular times thus name each peer in
    /// proportion to how long it is waited for.
    pub fn take_straggler(&self) -> Option<Rank> {
        self.0.with(|state| state.straggler.take())
    }

    /// The last hop whose frames this worker has sent, and a message that says so on behalf of `rank`.
    pub fn progress(&self, rank: Rank) -> (Hop, Bytes) {
        let sent = self.0.with(|state| state.sent);
        (sent, frame::encode_progress(sent, rank))
    }

    pub(super) fn keep(&self, hop: Hop, to: Rank, frame: Bytes) {
        self.0.with(|state| state.kept.push(((hop, to), frame)));
    }

    /// Forgets the frames that were sent before a hop of the present term, which all workers are known to have reached.
    pub(super) fn forget_before(&self, hop: Hop) {
        self.0.with(|state| state.kept.retain(|&((sent, _), _)| sent.is_in_term_of(hop) && sent >= hop));
    }

    /// A recent frame, to be sent again.
    pub fn kept(&self, hop: Hop, to: Rank) -> Option<Bytes> {
        self.0.with(|state| state.kept.iter().rfind(|(key, _)| *key == (hop, to)).map(|(_, frame)| frame.clone()))
    }

    /// Forgets that a sender's frame is lost, since it is about to be sent again.
    pub(super) fn expect_again(&self, sender: Rank) {
        self.0.with(|state| state.past_current.retain(|&past| past != sender));
    }

    /// Notes that this worker has sent its frames of `hop`, and waits for that many from others.
    pub(super) async fn collect(&self, hop: Hop, count: usize) -> BTreeMap<Rank, Arrival> {
        self.0.with(|state| {
            (state.sent, state.current, state.awaited_frames) = (hop, hop, count);
            state.frames.retain(|&filed, _| filed >= hop);
            state.past_current.clear();
        });
        let take_all = |state: &mut State| {
            state.awaited_frames = 0;
            state.frames.remove(&hop).unwrap_or_default()
        };
        self.0.until(|state| (state.frames_missing() == 0).then(|| take_all(state))).await
    }

    /// The first of `senders` whose frame of the current hop is missing, and whether that frame is known to be lost.
    pub(super) fn first_missing(&self, mut senders: impl Iterator<Item = Rank>) -> Option<(Rank, bool)> {
        self.0.with(|state| {
            let arrived = state.frames.get(&state.current);
            let missing = senders.find(|sender| arrived.is_none_or(|frames| !frames.contains_key(sender)))?;
            Some((missing, state.past_current.contains(&missing)))
        })
    }
}

impl State {
    fn frames_missing(&self) -> usize {
        self.awaited_frames.saturating_sub(self.frames.get(&self.current).map_or(0, BTreeMap::len))
    }

    /// Returns whether the frame completes the current hop.
    fn file(&mut self, hop: Hop, from: Rank, frame: Arrival) -> bool {
        let reached = if hop.is_in_term_of(self.current) { self.current.number } else { 0 };
        if (hop.epoch == self.current.epoch && hop < self.current) || hop.number > reached + HOPS_AHEAD_MAX {
            return false;
        }
        let frames = self.frames.entry(hop).or_default();
        frames.insert(from, frame);
        let is_complete = hop == self.current && frames.len() >= self.awaited_frames;
        self.straggler = self.straggler.or(is_complete.then_some(from));
        is_complete
    }
}
