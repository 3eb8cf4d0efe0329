//! A node's [`Status`].

use tidewater_host::Address;

use super::Node;
use super::peers::SILENCE_TICKS;
use crate::config::NO_ROOM;
use crate::rules::{Standing, Weight};
use crate::status::{Room, Status, VoterStatus};
use crate::store::log_name;

impl Node {
    pub fn status(&self) -> Status {
        let summary = self.store().summary();
        let bytes = summary.segments.iter().map(|segment| segment.bytes).sum();
        Status {
            seat: self.config.seat,
            address: self.address_of(self.config.seat),
            zone: self.config.zone.clone(),
            origin: summary.origin,
            standing: self.standing(),
            anchoring: self.anchoring,
            awaits_newer_log: self.missing_anchor().is_some(),
            room: self.room(),
            spare_bytes: self.free_bytes.saturating_sub(self.config.margin_bytes),
            // A trim may have to wait for two checkpoints, which take longer the more has been logged.
            is_filling: summary.segments.len() > 1
                && self.free_bytes < self.config.margin_bytes.saturating_add(self.config.margin_bytes.max(bytes)),
            term: self.raft.term,
            leader: (self.raft.leader_id as usize).checked_sub(1),
            is_in_office: self.is_in_office(),
            first: summary.base.index + 1,
            committed: self.committed(),
            last: self.store().last(),
            bytes,
            problem: self.problem(),
            refusal: self.refusal(),
            peers: (0..self.peers.len()).map(|seat| self.seat_status(seat)).collect(),
        }
    }

    pub fn address_of(&self, seat: usize) -> Address {
        self.peers[seat].as_ref().map_or(&self.config.seats[seat], |peer| &peer.profile.address).clone()
    }

    fn seat_status(&self, seat: usize) -> VoterStatus {
        let is_own = seat == self.config.seat;
        let last = if is_own { Some(self.store().synced()) } else { self.live_peer(seat).map(|peer| peer.end.index) };
        VoterStatus {
            address: self.address_of(seat),
            zone: if is_own {
                self.config.zone.clone()
            } else {
                self.peers[seat].as_ref().and_then(|it| it.profile.zone.clone())
            },
            is_live: last.is_some(),
            is_in_sync: last >= Some(self.committed_before[0]) && self.weight_of(seat) == Weight::Sure,
            marker: self.store().last_marker(seat).at,
        }
    }

    fn refusal(&self) -> Option<String> {
        if !self.leads() {
            return None;
        }
        if !self.reaches_quorum() {
            return Some("too few of the log's voters are up and have caught up".into());
        }
        let refuses = if self.log == tidewater_host::LogName::Updates {
            self.is_short_of_room()
        } else {
            self.room() == Room::Full
        };
        refuses.then(|| NO_ROOM.into())
    }

    fn problem(&self) -> Option<String> {
        let holder = &self.store().summary().markers[self.config.seat];
        if let Some(position) = self.contradicted_at {
            Some(format!(
                "the leader's log contradicts the committed record at position {position}; this copy is kept as it is"
            ))
        } else if let Some(position) = self.missing_anchor() {
            Some(format!(
                "its {} log lacks what the store knows of position {position}, so it waits for a coordinator with a newer \
                 one. If there is none, it was wiped or rolled back: put the coordinators' newer disks back, run \
                 `tidewater rebuild`, or restore a backup. To go back to a cold copy, put back its store too",
                log_name(self.log)
            ))
        } else if self.is_stuck() {
            Some("its disk does not finish a write".into())
        } else if let Some((seat, _)) = self.stranger.filter(|(_, at)| self.now < at + SILENCE_TICKS) {
            Some(format!("voter {seat} has another cluster's log than voter {}", self.config.seat))
        } else if matches!(self.standing(), Standing::Sure { marker } if marker < holder.at && holder.start != self.start)
        {
            Some(format!("{} has taken its place", holder.address))
        } else if self.store().is_misplaced() {
            let (found, set) = (self.store().summary().seat, self.config.seat);
            Some(format!("its folder is that of voter {found}, and the order of the coordinators makes it voter {set}"))
        } else if self.room() != Room::Ample {
            Some("its disk is nearly full".into())
        } else {
            None
        }
    }
}
