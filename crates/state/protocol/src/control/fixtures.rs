//! States that no records led to, for the tests of the roles. The product changes a state only by applying records.

use std::time::Duration;

use tidewater_model::Position;

use super::replica::{Declaration, ReplicaState};
use super::state::ControlState;

impl ControlState {
    /// This state, as if it were of that position.
    pub fn assuming_position(self, position: Position) -> Self {
        Self { position, ..self }
    }

    /// This state, as if that many coordinators had taken over.
    pub fn assuming_term(self, term: u64) -> Self {
        Self { term, ..self }
    }

    /// This state, as if that were the highest declaration.
    pub fn assuming_declared(self, declared: Declaration) -> Self {
        Self { declared, ..self }
    }

    /// This state, as if it had those replicas.
    pub fn assuming_replicas(self, replicas: Vec<ReplicaState>) -> Self {
        Self { replicas, ..self }
    }

    /// This state, which must have a configuration, as if the log were trimmed after that time.
    pub fn assuming_trim_after(mut self, age: Duration) -> Self {
        self.configured.as_mut().expect("a coordinator has logged its configuration").settings.trim_after = Some(age);
        self
    }
}
