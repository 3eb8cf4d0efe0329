//! A way to a gateway on which a test holds back one kind of request, and so decides the order of two clients' steps.

use std::sync::{Arc, Condvar, Mutex};

use super::imports::relay;
use super::*;

pub struct Gate {
    pub url: String,
    shared: Arc<(Mutex<State>, Condvar)>,
}

#[derive(Default)]
struct State {
    /// How the requests that are held back begin.
    held: Option<&'static str>,
    has_caught: bool,
}

impl Gate {
    pub fn to(cluster: &Cluster) -> Self {
        let shared = Arc::<(Mutex<State>, Condvar)>::default();
        let relayed = Arc::clone(&shared);
        let url = relay(cluster, move |piece| {
            let (state, changed) = &*relayed;
            let mut state = state.lock().unwrap();
            while state.held.is_some_and(|held| piece.starts_with(held.as_bytes())) {
                state.has_caught = true;
                state = changed.wait(state).unwrap();
            }
        });
        Self { url, shared }
    }

    /// From now on holds the requests that begin so, and lets any others go on.
    pub fn hold(&self, held: &'static str) {
        self.set(Some(held));
    }

    pub fn open(&self) {
        self.set(None);
    }

    pub async fn await_request(&self) {
        eventually("a request to be held", async || self.shared.0.lock().unwrap().has_caught).await;
    }

    fn set(&self, held: Option<&'static str>) {
        *self.shared.0.lock().unwrap() = State { held, has_caught: false };
        self.shared.1.notify_all();
    }
}
