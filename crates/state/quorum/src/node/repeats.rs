//! The ids of a log's latest records, so that a record which is sent again is not appended again.

use std::collections::{BTreeMap, VecDeque};

use tidewater_model::Position;

use crate::frame::{Frame, RecordId};

/// Several seconds of the busiest log. A client sends a record again for no longer than that.
const REMEMBERED_MAX: usize = 1 << 16;

pub struct Repeats {
    /// Every record after this position is remembered.
    horizon: Position,
    in_order: VecDeque<(Position, RecordId)>,
    positions: BTreeMap<RecordId, Position>,
}

impl Repeats {
    pub fn after(horizon: Position) -> Self {
        Self { horizon, in_order: VecDeque::new(), positions: BTreeMap::new() }
    }

    /// Takes the log's new last frame.
    pub fn note(&mut self, frame: &Frame) {
        let position = frame.at().index;
        while let Some((_, id)) = self.in_order.pop_back_if(|(replaced, _)| *replaced >= position) {
            self.positions.remove(&id);
        }
        self.horizon = self.horizon.min(position - 1);
        if let Some(id) = frame.record_id() {
            self.in_order.push_back((position, id));
            self.positions.insert(id, position);
        }
        if self.in_order.len() > REMEMBERED_MAX
            && let Some((position, id)) = self.in_order.pop_front()
        {
            self.positions.remove(&id);
            self.horizon = position;
        }
    }

    pub fn position_of(&self, id: RecordId) -> Option<Position> {
        self.positions.get(&id).copied()
    }

    pub fn remembers_all_after(&self, position: Position) -> bool {
        position >= self.horizon
    }
}
