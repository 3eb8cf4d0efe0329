//! The dialling end of one connection, from the first frame queued until it fails.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::connection::{Connection, Reader};
use crate::error::Failure;
use crate::frame::Frame;
use crate::limits::{BACKLOG_BYTES, FRAME_BYTES};
use crate::outbox::Outbox;
use crate::polling::Outlet;

type Callers = HashMap<u64, oneshot::Sender<Result<Bytes, String>>>;

#[derive(Default)]
struct SharedMemory {
    outlet: Option<Outlet>,
    /// How many messages have gone to the outbox instead.
    bypassed: u64,
}

pub struct Link {
    outbox: Outbox,
    shared_memory: Mutex<SharedMemory>,
    next_call: AtomicU64,
    /// Who waits for an answer, or why none will ever come.
    callers: Mutex<Result<Callers, String>>,
}

impl Link {
    pub fn new() -> Self {
        Self {
            outbox: Outbox::new(BACKLOG_BYTES),
            shared_memory: Mutex::default(),
            next_call: AtomicU64::new(1),
            callers: Mutex::new(Ok(Callers::new())),
        }
    }

    /// [`wake`](Self::wake) must follow.
    pub fn send(&self, message: Bytes) {
        let SharedMemory { outlet, bypassed } = &mut *self.shared_memory.lock();
        if !outlet.as_mut().is_some_and(|outlet| outlet.send(&message, *bypassed)) {
            *bypassed += 1;
            self.outbox.write(Frame::message(message));
        }
    }

    /// Wakes the receiver if shared memory has all the messages that it awaits. A socket wakes it by itself.
    pub fn wake(&self) {
        if let Some(outlet) = &self.shared_memory.lock().outlet {
            outlet.wake_if_due();
        }
    }

    pub async fn call(&self, request: Bytes) -> Result<Bytes, String> {
        let call = self.next_call.fetch_add(1, Ordering::Relaxed);
        let (caller, answer) = oneshot::channel();
        self.callers.lock().as_mut().map_err(|reason| reason.clone())?.insert(call, caller);
        let _waiting = Waiting { link: self, call };
        self.outbox.queue(Frame { call, payload: request });
        answer.await.expect("a caller that still waits is always answered")
    }

    /// Carries frames until the connection fails.
    pub async fn run(&self, connection: Connection, outlet: Option<Outlet>) -> Failure {
        let (reader, writer) = connection.split();
        self.shared_memory.lock().outlet = outlet;
        tokio::select! {
            failure = self.outbox.pump(writer) => failure,
            failure = self.hear_answers(reader) => failure,
        }
    }

    /// Fails every call, present and future.
    pub fn close(&self, failure: &Failure) {
        self.outbox.close();
        let callers = std::mem::replace(&mut *self.callers.lock(), Err(failure.to_string()));
        for caller in callers.into_iter().flat_map(Callers::into_values) {
            drop(caller.send(Err(failure.to_string())));
        }
    }

    /// A link for messages hears nothing, but this is how it learns at once that its peer has gone.
    async fn hear_answers(&self, mut reader: Reader) -> Failure {
        loop {
            match Frame::read(&mut reader, FRAME_BYTES).await {
                Ok(Frame { call, payload }) => drop(self.take_caller(call).map(|caller| caller.send(Ok(payload)))),
                Err(failure) => return failure,
            }
        }
    }

    fn take_caller(&self, call: u64) -> Option<oneshot::Sender<Result<Bytes, String>>> {
        self.callers.lock().as_mut().ok()?.remove(&call)
    }
}

/// Forgets a call whose caller has given up, so that a frozen peer leaks nothing, and spares the peer the work.
struct Waiting<'a> {
    link: &'a Link,
    call: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if self.link.take_caller(self.call).is_some() {
            self.link.outbox.queue(Frame::cancellation(self.call));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn an_abandoned_call_is_forgotten() {
        let link = Link::new();
        assert!(link.call(Bytes::new()).now_or_never().is_none());
        assert!(link.callers.lock().as_ref().unwrap().is_empty());
    }
}
