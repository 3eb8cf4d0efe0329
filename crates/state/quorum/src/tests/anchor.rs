//! The store's anchor, and the host that holds each voter against it.

use std::sync::Arc;

use parking_lot::Mutex;

use super::cluster::{LOG, ms};
use super::world::World;
use crate::rules::Point;
use crate::{Anchoring, Voter};

#[derive(Clone, Default)]
pub struct Anchor {
    pub at: Point,
    /// For the checks: the first entry of each term in the log that was anchored.
    pub terms: Vec<Point>,
    pub is_store_out: bool,
}

impl Anchor {
    /// Whether the anchored log has this entry before the anchor.
    pub fn follows(&self, point: Point) -> bool {
        let first = self.terms.iter().rfind(|first| first.index <= point.index);
        point.index <= self.at.index && first.is_some_and(|first| first.term == point.term)
    }
}

/// Like the real one, it takes a while at first, and asks nothing while the voter has the anchor and a leader.
pub async fn host(world: Arc<World>, voter: Arc<Voter>, anchor: Arc<Mutex<Anchor>>) {
    world.sleep(ms(20 + world.below(400))).await;
    loop {
        let (status, Anchor { at, is_store_out, .. }) = (voter.status(LOG), anchor.lock().clone());
        if !matches!(status.anchoring, Anchoring::Holds(_)) || status.leader.is_none() {
            voter.groups[LOG].with(|node| {
                let anchoring = match node.store().point_at(at.index) {
                    _ if is_store_out => Anchoring::Unanswered,
                    Some(point) if point == at || point.index > at.index => Anchoring::Holds(point),
                    _ => Anchoring::Lacks { position: at.index },
                };
                node.note_anchoring(node.store().end(), anchoring);
            });
        }
        world.sleep(ms(1000)).await;
    }
}
