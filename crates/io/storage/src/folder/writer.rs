//! A process's one writing thread. Whatever queues up during one sync shares the next.

use std::sync::{Arc, mpsc};

use bytes::Bytes;
use tidewater_host::LogError;
use tidewater_model::Position;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::segment::{Commit, Segment};
use super::segments::Segments;
use crate::QUEUED_BYTES_MAX;

struct Request {
    payload: Bytes,
    reply: oneshot::Sender<Result<Position, LogError>>,
    _room: OwnedSemaphorePermit,
}

pub(super) struct Writer {
    queue: mpsc::Sender<Request>,
    room: Arc<Semaphore>,
}

impl Writer {
    pub fn start(segments: Segments) -> Self {
        let (queue, requests) = mpsc::channel();
        std::thread::spawn(move || serve(&segments, &requests));
        Self { queue, room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)) }
    }

    pub async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        let room = self.room.clone().try_acquire_many_owned((payload.len() + size_of::<Request>()) as u32);
        let room = room.map_err(|_| LogError::Unavailable("too much is waiting for the disk".into()))?;
        let (reply, outcome) = oneshot::channel();
        // If the thread has gone, the reply is dropped with the request.
        drop(self.queue.send(Request { payload, reply, _room: room }));
        outcome.await.map_err(|_| LogError::Untrustworthy("its writer has stopped".into()))?
    }
}

fn serve(segments: &Segments, requests: &mpsc::Receiver<Request>) {
    let mut segment = None;
    while let Ok(first) = requests.recv() {
        let group: Vec<Request> = std::iter::once(first).chain(requests.try_iter()).collect();
        let payloads: Vec<Bytes> = group.iter().map(|request| request.payload.clone()).collect();
        let outcome = commit(segments, &mut segment, &payloads);
        // The files are judged anew for each commit, so that a refusal ends when they are put back.
        segment.take_if(|_| matches!(outcome, Err(LogError::Untrustworthy(_))));
        for (request, index) in group.into_iter().zip(1..) {
            drop(request.reply.send(outcome.clone().map(|before| before + index)));
        }
    }
}

/// Commits to the newest segment, starting another if that is full or sealed.
/// Returns the position before the first payload.
pub(super) fn commit(
    segments: &Segments,
    current: &mut Option<Segment>,
    payloads: &[Bytes],
) -> Result<Position, LogError> {
    loop {
        if current.as_ref().map(Segment::is_displaced).transpose()? == Some(true) {
            *current = None;
        }
        let segment = match current {
            Some(segment) => segment,
            None => current.insert(segments.newest_for_writing()?),
        };
        match segment.commit(payloads)? {
            // What is in a file that has lost its name will never be read.
            Commit::After(_) if segment.is_displaced()? => {
                return Err(LogError::Unavailable("its file was replaced while this was written".into()));
            }
            Commit::After(before) => return Ok(before.position),
            Commit::Full(end) => segments.continue_after(segment, end.position)?,
            Commit::Sealed(written) => match (written, segments.end_of_sealed(segment)?) {
                (None, _) => {}
                (Some(before), Some(end)) if end <= before.position => {}
                (Some(before), Some(end)) if end >= before.position + payloads.len() as u64 => {
                    return Ok(before.position);
                }
                // Writing them again would put a copy in the log before the position that their writers are told.
                (Some(_), _) => return Err(LogError::Unavailable("the log moved on while this was written".into())),
            },
        }
        *current = None;
    }
}
