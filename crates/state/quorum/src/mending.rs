//! Reading old segments back, finding damage in them, and mending it from the other voters.
//!
//! The summary knows each settled entry's term and each segment's length. So a voter with a damaged or missing segment
//! has forgotten no promise: it goes on voting, and writes its peers' frames over the bad ones.

use std::time::Duration;

use bytes::Bytes;
use tidewater_host::RETRY_PAUSE;
use tidewater_model::Position;
use tidewater_model::format::Format;

use crate::frame::{Frame, concatenate};
use crate::group::Group;
use crate::store::{Extent, Store, log_name, segment_name};
use crate::wire::{ANSWER, Answer, Call, Request, cluster_tag};

/// One pass over a log is followed by this many of the pauses between its segments.
const PAUSES_BETWEEN_PASSES: u32 = 60;
const FETCH_TIME: Duration = Duration::from_secs(2);
const DAMAGE: Format = Format { name: "note of damaged segments", tag: *b"TWqd", version: 1 };

impl Group {
    /// Some committed frames, from memory or the disk. `first` must be committed.
    pub async fn frames_from(&self, first: Position, bytes_max: u64) -> Result<Vec<Frame>, Answer> {
        let look = |recalled: Option<Vec<Frame>>| {
            let found = self.with(|node| {
                recalled.into_iter().for_each(|frames| node.store_mut().recall(frames));
                let frames = node.store().frames(first, node.committed(), bytes_max);
                let extent = frames.is_empty().then(|| node.store().extent_of(first)).flatten();
                (first > node.store().summary().base.index).then_some((frames, extent)).ok_or(Answer::Trimmed)
            });
            found.unwrap_or(Err(Answer::Elsewhere))
        };
        match look(None)? {
            (frames, _) if !frames.is_empty() => Ok(frames),
            (_, None) => Err(Answer::Elsewhere),
            (_, Some(extent)) => {
                let (frames, _) = look(Some(self.check(extent).await))?;
                if frames.is_empty() { Err(Answer::Damaged) } else { Ok(frames) }
            }
        }
    }

    /// Reads a segment up to its first damage, and has any damage mended.
    async fn check(&self, extent: Extent) -> Vec<Frame> {
        let mut frames = Vec::new();
        self.extend(&mut frames, extent, Store::parse(extent.first, self.read_extent(extent).await));
        if !is_whole(&frames, extent) && self.is_kept(extent.first) && self.damaged.lock().insert(extent.first) {
            tracing::warn!("{} is damaged at position {}", segment_name(self.log, extent.first), next(&frames, extent));
            self.found_damage.notify(1);
        }
        frames
    }

    /// A file that cannot be read is as good as missing.
    async fn read_extent(&self, extent: Extent) -> Bytes {
        self.disk.read(&segment_name(self.log, extent.first), 0, extent.bytes).await.unwrap_or_default()
    }

    /// Adds as many of `more` as are the segment's next frames.
    fn extend(&self, frames: &mut Vec<Frame>, extent: Extent, more: Vec<Frame>) {
        self.with(|node| {
            let expected = more.into_iter().zip(next(frames, extent)..=extent.last);
            frames.extend(expected.map_while(|(frame, index)| node.store().has(&frame, index).then_some(frame)));
        });
    }

    fn extent_of(&self, position: Position) -> Option<Extent> {
        self.with(|node| node.store().extent_of(position)).flatten()
    }

    fn is_kept(&self, position: Position) -> bool {
        self.extent_of(position).is_some()
    }

    /// Reads every segment in turn, so that damage is found while there are other copies.
    pub async fn scrub(&self) {
        let mut position = 0;
        loop {
            self.runtime.sleep(self.config.scrub_pause).await;
            let first = self.with(|node| node.store().summary().base.index + 1).unwrap_or(1);
            let extent = self.extent_of(position.max(first));
            if let Some(extent) = extent {
                self.check(extent).await;
            }
            // A segment that is still growing is the pass's last.
            let following = extent.and_then(|it| self.extent_of(it.last + 1).filter(|next| next.first > it.first));
            position = following.map_or(0, |next| next.first);
            if following.is_none() {
                self.runtime.sleep(self.config.scrub_pause * PAUSES_BETWEEN_PASSES).await;
            }
        }
    }

    /// A mend whose sync failed looks done for as long as the system's cache has it. So a note tells the next process.
    pub async fn mend(&self) {
        let note = format!("{}-damage", log_name(self.log));
        let noted = self.disk.note(&note).and_then(|bytes| DAMAGE.decode::<Vec<Position>>(&bytes).ok());
        self.damaged.lock().extend(noted.into_iter().flatten());
        self.find_missing().await;
        loop {
            let listener = self.found_damage.listen();
            let damaged = self.damaged.lock().clone();
            self.disk.set_note(&note, &DAMAGE.encode(&damaged));
            if damaged.is_empty() {
                listener.await;
                continue;
            }
            for first in damaged {
                if self.mend_segment(first).await {
                    self.damaged.lock().remove(&first);
                }
            }
            self.runtime.sleep(5 * RETRY_PAUSE).await;
        }
    }

    /// A file that is missing or short need not wait for the scrubber.
    async fn find_missing(&self) {
        let Some(summary) = self.with(|node| node.store().summary().clone()) else { return };
        let Ok(files) = self.disk.list().await else { return };
        let files = std::collections::BTreeMap::from_iter(files);
        for extent in summary.segments.iter().filter_map(|segment| self.extent_of(segment.first)) {
            let is_short = files.get(&segment_name(self.log, extent.first)) < Some(&extent.bytes);
            if is_short || extent.last >= summary.settled {
                self.check(extent).await;
            }
        }
    }

    /// Whether nothing is left to mend in it.
    async fn mend_segment(&self, first: Position) -> bool {
        let Some(extent) = self.extent_of(first) else { return true };
        let (own, mut frames) = (self.read_extent(extent).await, Vec::new());
        loop {
            // Its own frames after the damage are used too, since the others' copies may be damaged further on.
            let offset = (frames.iter().map(Frame::size).sum::<u64>() as usize).min(own.len());
            let more = Store::parse(next(&frames, extent), own.slice(offset..));
            self.extend(&mut frames, extent, more);
            if is_whole(&frames, extent) {
                break;
            }
            if !self.fetch(&mut frames, extent).await {
                return false;
            }
        }
        let name = segment_name(self.log, first);
        let is_written = self.disk.write(&name, 0, concatenate(&frames)).await.is_ok();
        if !self.is_kept(first) {
            return self.disk.remove(&name).await.is_ok();
        }
        if is_written {
            tracing::info!("the {} log's segment from position {first} has been mended", log_name(self.log));
        }
        is_written
    }

    /// Whether some peer has added to `frames`.
    async fn fetch(&self, frames: &mut Vec<Frame>, extent: Extent) -> bool {
        let (count, seats) = (frames.len(), self.config.seats.len());
        let request = Request::Fetch { after: next(frames, extent) - 1 };
        let Some((origin, mut peers)) = self.with(|node| (node.origin(), node.status().peers)) else { return false };
        let call = Call { cluster: cluster_tag(&self.config.cluster), log: self.log, origin, relay_to: None, request }
            .encode();
        peers.rotate_left(self.config.seat);
        for peer in peers[1..seats].iter().filter(|peer| peer.is_live) {
            let answer = self.runtime.within(FETCH_TIME, self.network.call(&peer.address, call.clone())).await;
            if let Some(Answer::Records { frames: more, .. }) = answer.and_then(|it| ANSWER.decode(&it.ok()?).ok()) {
                self.extend(frames, extent, more);
            }
            if frames.len() > count {
                return true;
            }
        }
        false
    }
}

fn next(frames: &[Frame], extent: Extent) -> Position {
    extent.first + frames.len() as u64
}

fn is_whole(frames: &[Frame], extent: Extent) -> bool {
    next(frames, extent) > extent.last
}
