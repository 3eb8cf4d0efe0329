//! What a broker's process has logged about its own registration, of which the controllers know only their half.

use crate::ending::IMPATIENCE;

/// What Kafka says before it first asks to be registered.
const ASKING: &str = " is now STARTING.";

/// Whether a process that has `said` this has yet to hear that it was registered with this epoch. If the answer was
/// lost it will ask again, however much has happened under its id by then. On a full disk it says nothing at all.
pub(super) fn is_unanswered(said: &str, broker: i32, epoch: i64) -> bool {
    said.contains(ASKING)
        && !said.contains(&format!("Successfully registered broker {broker} with broker epoch {epoch}\n"))
}

/// Whether it has stopped asking, and is trying to end.
pub(super) fn has_given_up(said: &str) -> bool {
    said.contains(IMPATIENCE)
}
