//! How the engine's notion of health is shown to clients.

use tidewater_api as api;
use tidewater_api::State;
use tidewater_frontend::Health;

pub fn state(health: &Health) -> State {
    match health {
        Health::Halted(_) => State::Halted,
        Health::CutOff(_) => State::CutOff,
        Health::Disputed => State::Disputed,
        Health::Starting => State::Starting,
        Health::Recovering { .. } => State::Recovering,
        Health::LogDown(_) | Health::WorkerDown { .. } => State::Degraded,
        Health::Stale(_) => State::Stale,
        Health::Unstable { .. } => State::Unstable,
        Health::Running => State::Running,
    }
}

pub fn describe(health: &Health) -> api::Health {
    api::Health { state: state(health), detail: health.to_string() }
}
