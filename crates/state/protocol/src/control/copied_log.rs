//! Folding a voter's copy of the control log, which may begin anywhere and have gaps before its last snapshot.

use tidewater_host::Entry;
use tidewater_model::Position;
use tidewater_model::format::FormatError;

use super::state::{ControlRecord, ControlState};

/// The last snapshot of a copy, and the records that it does not hold.
#[derive(Default)]
pub struct CopiedLog {
    state: Box<ControlState>,
    /// A snapshot is of a state some records before its own place.
    unfolded: Vec<(Position, ControlRecord)>,
}

impl CopiedLog {
    /// Takes the copy's next record.
    pub fn push(&mut self, entry: &Entry) -> Result<(), FormatError> {
        let record = ControlRecord::of_entry(entry)?;
        if let ControlRecord::Snapshot(snapshot) = &record
            && snapshot.position() > self.state.position()
        {
            self.state.clone_from(snapshot);
            self.unfolded.retain(|(position, _)| *position > snapshot.position());
        }
        self.unfolded.push((entry.position, record));
        Ok(())
    }

    /// The state at its end, or else the position that it lacks.
    pub fn fold(mut self) -> Result<ControlState, Position> {
        for (position, record) in self.unfolded {
            if position != self.state.position() + 1 {
                return Err(self.state.position() + 1);
            }
            self.state.apply(position, record);
        }
        Ok(*self.state)
    }
}
