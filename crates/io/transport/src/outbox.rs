//! The sending end of a connection.
//!
//! A computing thread sends one message to each peer, and nearly always the socket has room, so [`Outbox::write`] makes
//! the system call itself and wakes nobody. Calls come many to a connection, and are better off sharing a system call,
//! so [`Outbox::queue`] leaves them to [`Outbox::pump`] on the I/O thread.
//! That also takes whatever a full socket refused.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::Buf;
use parking_lot::Mutex;

use crate::connection::Writer;
use crate::error::Failure;
use crate::frame::{Frame, HEADER_BYTES};
use crate::limits::{FRAME_BYTES, TURN_BYTES};

/// The most slices in one system call. A frame is two.
const SLICES_PER_WRITE: usize = 64;

type Unsent = bytes::buf::Chain<io::Cursor<[u8; HEADER_BYTES]>, bytes::Bytes>;

pub struct Outbox {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    backlog: VecDeque<Unsent>,
    backlog_bytes: usize,
    writer: Option<Writer>,
    pump: Option<Waker>,
    /// The pump has written everything, and waits to be woken.
    idle: bool,
    is_just_woken: bool,
    closed: bool,
    /// Why it was closed, until the pump has been told.
    failure: Option<Failure>,
}

enum Progress {
    Finished,
    Partial,
}

impl Outbox {
    /// An outbox that gives up once more than `limit_bytes` are waiting.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, state: Mutex::default() }
    }

    /// Sends a frame after all earlier ones, unless the connection fails.
    pub fn queue(&self, frame: Frame) {
        let mut state = self.state.lock();
        state.admit(frame, self.limit_bytes);
        if state.idle {
            state.is_just_woken = true;
            state.wake_pump();
        }
    }

    /// The same, but on this thread if that takes no waiting.
    pub fn write(&self, frame: Frame) {
        let mut state = self.state.lock();
        state.admit(frame, self.limit_bytes);
        if state.idle {
            match state.write(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(Ok(Progress::Finished)) => {}
                Poll::Ready(Ok(Progress::Partial)) | Poll::Pending => state.wake_pump(),
                Poll::Ready(Err(error)) => state.close(error.into()),
            }
        }
    }

    /// Drops what is waiting, and all that is sent later.
    pub fn close(&self) {
        self.state.lock().close(Failure::Closed);
    }

    /// Writes whatever is waiting, until the outbox is closed.
    pub async fn pump(&self, writer: Writer) -> Failure {
        self.state.lock().writer = Some(writer);
        loop {
            match poll_fn(|context| self.state.lock().poll_turn(context)).await {
                Ok(()) => tokio::task::yield_now().await,
                Err(failure) => return failure,
            }
        }
    }
}

impl State {
    fn admit(&mut self, frame: Frame, limit_bytes: usize) {
        let length = frame.payload.len();
        if length > FRAME_BYTES {
            self.close(Failure::Oversized { length, limit: FRAME_BYTES });
        } else if self.backlog_bytes > limit_bytes {
            self.close(Failure::Backlog);
        } else if !self.closed {
            self.backlog_bytes += HEADER_BYTES + length;
            self.backlog.push_back(io::Cursor::new(frame.header()).chain(frame.payload));
        }
    }

    /// Ready when the pump has had its turn and there is more to write, and when it has just been woken. Tokio runs a task
    /// right after the one that woke it, so without giving way first it would send each of many answers by itself.
    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Failure>> {
        if self.closed {
            return Poll::Ready(Err(self.failure.take().unwrap_or(Failure::Closed)));
        }
        self.pump = Some(context.waker().clone());
        if std::mem::take(&mut self.is_just_woken) {
            return Poll::Ready(Ok(()));
        }
        if !self.idle {
            match ready!(self.write(context))? {
                Progress::Partial => return Poll::Ready(Ok(())),
                Progress::Finished => self.idle = true,
            }
        }
        Poll::Pending
    }

    /// Makes one write, of one turn's bytes at most.
    fn write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Progress>> {
        let mut writer = Pin::new(self.writer.as_mut().expect("only an open, connected outbox writes").as_mut());
        if !self.backlog.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
            let count = gather(&self.backlog, &mut slices);
            let written = ready!(writer.as_mut().poll_write_vectored(context, &slices[..count]))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.backlog_bytes -= written;
            discard(&mut self.backlog, written);
        }
        if self.backlog.is_empty() {
            writer.poll_flush(context).map_ok(|()| Progress::Finished)
        } else {
            Poll::Ready(Ok(Progress::Partial))
        }
    }

    fn wake_pump(&mut self) {
        self.idle = false;
        if let Some(pump) = self.pump.take() {
            pump.wake();
        }
    }

    fn close(&mut self, failure: Failure) {
        self.wake_pump();
        let failure = self.failure.take().or(Some(failure));
        *self = Self { closed: true, failure, ..Self::default() };
    }
}

/// Points `slices` at the front of the backlog, and returns how many it used.
fn gather<'a>(backlog: &'a VecDeque<Unsent>, slices: &mut [IoSlice<'a>]) -> usize {
    let waiting = backlog.iter().flat_map(|frame| [frame.first_ref().chunk(), frame.last_ref().chunk()]);
    let (mut count, mut room) = (0, TURN_BYTES);
    for (slice, bytes) in slices.iter_mut().zip(waiting) {
        *slice = IoSlice::new(&bytes[..bytes.len().min(room)]);
        room -= slice.len();
        count += 1;
    }
    count
}

fn discard(backlog: &mut VecDeque<Unsent>, mut written: usize) {
    while let Some(frame) = backlog.front_mut() {
        if written < frame.remaining() {
            return frame.advance(written);
        }
        written -= frame.remaining();
        backlog.pop_front();
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn frames_survive_any_pattern_of_short_writes(
            pushes in vec((vec(any::<u8>(), 0..100), any::<[bool; 2]>()), 0..100),
            socket_bytes in 1..200_usize,
        ) {
            let frames: Vec<_> = pushes.iter().map(|(payload, _)| Frame::message(payload.clone().into())).collect();
            let (near, mut far) = tokio::io::duplex(socket_bytes);
            let outbox = Outbox::new(usize::MAX);
            let push = async {
                for (frame, (_, [at_once, pause])) in frames.iter().zip(&pushes) {
                    if *at_once { outbox.write(frame.clone()) } else { outbox.queue(frame.clone()) }
                    if *pause {
                        tokio::task::yield_now().await;
                    }
                }
            };
            let read = async {
                for frame in &frames {
                    assert_eq!(&Frame::read(&mut far, FRAME_BYTES).await.unwrap(), frame);
                }
                outbox.close();
            };
            futures::executor::block_on(async { tokio::join!(outbox.pump(Box::new(near)), push, read) });
        }
    }

    #[tokio::test]
    async fn a_peer_that_stops_reading_is_given_up() {
        let (near, _far) = tokio::io::duplex(64);
        let outbox = Outbox::new(1000);
        let overfill = async { (0..20).for_each(|_| outbox.write(Frame::message(vec![0; 100].into()))) };
        let (failure, ()) = tokio::join!(outbox.pump(Box::new(near)), overfill);
        assert!(matches!(failure, Failure::Backlog));
        assert!(outbox.state.lock().backlog.is_empty());
    }
}
