//! State that tasks share and wait on.

use event_listener::Event;
use parking_lot::Mutex;

/// A value that can be waited on until it satisfies a condition.
///
/// tokio's `watch` does this too, but wakes its waiters in a random order, which a simulation could not replay.
#[derive(Debug, Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Event,
}

impl<T> Watched<T> {
    /// Wraps a first value.
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), changed: Event::new() }
    }

    /// Uses the value in a way that no waiter cares about.
    pub fn with<R>(&self, use_value: impl FnOnce(&mut T) -> R) -> R {
        use_value(&mut self.value.lock())
    }

    /// Changes the value, and has every waiter look again.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = self.with(change);
        self.changed.notify(usize::MAX);
        result
    }

    /// Changes the value, and has every waiter look again if `change` says so.
    pub fn update_if(&self, change: impl FnOnce(&mut T) -> bool) {
        if self.with(change) {
            self.changed.notify(usize::MAX);
        }
    }

    /// Waits until `check` returns something.
    pub async fn until<R>(&self, mut check: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = {
                let mut value = self.value.lock();
                if let Some(result) = check(&mut value) {
                    return result;
                }
                self.changed.listen()
            };
            changed.await;
        }
    }
}
