//! What a voter makes of the store's anchor, which its host shows it.

use tidewater_model::Position;

use super::Node;
use crate::rules::{self, Anchoring, Point, Standing};

impl Node {
    /// The host has read the files, which may have changed since. `end` is where they ended.
    pub fn note_anchoring(&mut self, end: Point, anchoring: Anchoring) {
        let is_current = match anchoring {
            Anchoring::Holds(point) => self.store().holds(point),
            Anchoring::Unanswered => self.anchoring == Anchoring::Unknown,
            _ => end == self.store().end(),
        };
        // A look that the log has outrun, as it may every time, is as good as no answer.
        let (is_current, anchoring) = match self.anchoring {
            Anchoring::Unknown if !is_current => (true, Anchoring::Unanswered),
            _ => (is_current, anchoring),
        };
        if is_current && std::mem::replace(&mut self.anchoring, anchoring) != anchoring {
            self.others().for_each(|seat| self.greet(seat));
        }
    }

    /// A log that has a peer's entry has the anchor if that one does.
    pub(super) fn hear_anchoring(&mut self, peer: Anchoring) {
        if let Anchoring::Holds(point) = peer
            && !matches!(self.anchoring, Anchoring::Holds(_))
            && self.anchoring.accepts(peer)
            && self.store().holds(point)
        {
            self.anchoring = peer;
        }
    }

    /// What has been committed since stands for the anchor too, and a peer that has trimmed the anchor still has that.
    pub(super) fn anchoring_to_show(&self) -> Anchoring {
        match (self.anchoring, self.store().point_at(self.committed())) {
            (Anchoring::Holds(point), Some(committed)) => Anchoring::Holds(point.max(committed)),
            (anchoring, _) => anchoring,
        }
    }

    /// Whether it may stand with a log of this kind, vote for it and follow it.
    pub(super) fn may_back(&self, log: Anchoring) -> bool {
        rules::may_back(self.standing(), self.anchoring, log) || self.is_anchor_given_up()
    }

    /// On an operator's word, logs go on without the anchor once every seat has shown that it has none. The cluster then
    /// halts, and can be backed up.
    fn is_anchor_given_up(&self) -> bool {
        let has_none = |anchoring| matches!(anchoring, Anchoring::Lacks { .. } | Anchoring::Unbound);
        self.standing() == Standing::Vouched
            && has_none(self.anchoring)
            && self.others().all(|seat| self.live_peer(seat).is_some_and(|peer| has_none(peer.anchoring)))
    }

    /// The anchor's position, if this voter can do nothing until a log with that returns.
    pub(super) fn missing_anchor(&self) -> Option<Position> {
        let Anchoring::Lacks { position } = self.anchoring else { return None };
        let mut peers = self.others().filter_map(|seat| self.live_peer(seat));
        let is_hopeful =
            peers.any(|peer| self.anchoring.accepts(peer.anchoring) || peer.anchoring == Anchoring::Unknown);
        (!is_hopeful && !self.may_back(self.anchoring)).then_some(position)
    }
}
