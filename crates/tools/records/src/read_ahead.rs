//! Decoding a file on all cores, with its rows still coming in order.
//!
//! One thread cuts the file into [`Block`]s, which is all that must be done in sequence. A pool decodes them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, LazyLock};

use rayon::{ThreadPool, ThreadPoolBuilder};
use tidewater_model::Time;

use crate::convention::Clue;
use crate::first_times::{FirstTimes, Spoilt};
use crate::{Error, Numbering, Preference, Row};

/// Enough to outweigh the waking of two threads, and few enough for the decoded rows to stay in a core's cache.
pub(crate) const BLOCK_ROWS: usize = 4096;
/// The blocks that may be cut and not yet being decoded, and the fewest that a file may have being decoded.
const BLOCKS_AHEAD_MIN: usize = 3;

/// Not rayon's global pool, whose own threads may be the ones that wait here for rows.
static DECODERS: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new().thread_name(|_| "decoding".into()).build().expect("the system allows more threads")
});
/// Open files share the pool's read-ahead, so that memory does not grow with their number.
static OPEN_FILES: AtomicUsize = AtomicUsize::new(0);

/// Some consecutive records of a file, as they are written.
pub(crate) trait Block: Send + Sync {
    fn len(&self) -> usize;

    /// `None` if the record is no row, such as a comment or a repeated header.
    fn row(&self, index: usize, preference: Option<Preference>) -> Option<Row>;

    /// What its caller and its callee show of how the file writes numbers.
    fn clues(&self, index: usize, numbering: Numbering) -> [Option<Clue>; 2];

    fn check_time(&self, index: usize, time: Time, first_times: &mut FirstTimes) -> Result<(), Spoilt>;

    fn text(&self, index: usize) -> String;
}

/// Gives a file's next block, or `None` at its end. It is not called again after that, or after an error.
pub(crate) type NextBlock = Box<dyn FnMut() -> Result<Option<SharedBlock>, Error> + Send>;

type SharedBlock = Arc<dyn Block>;
type Decode<T> = dyn Fn(&dyn Block, usize) -> T + Send + Sync;

/// What a function makes of each record of a file, in order.
pub(crate) struct ReadAhead<T> {
    /// `None` once the file has been cut to its end.
    cut: Option<Receiver<Result<Option<SharedBlock>, Error>>>,
    /// It is reported after the records that came before it.
    failure: Option<Error>,
    decode: Arc<Decode<T>>,
    decoding: VecDeque<(SharedBlock, Receiver<Vec<T>>)>,
    /// The block of the last record that was returned, and what was made of the rest of it.
    current: Option<SharedBlock>,
    rest: std::vec::IntoIter<T>,
}

impl<T: Send + 'static> ReadAhead<T> {
    pub(crate) fn start(
        mut next_block: NextBlock,
        decode: impl Fn(&dyn Block, usize) -> T + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let (sender, cut) = sync_channel(BLOCKS_AHEAD_MIN);
        std::thread::Builder::new().name("reading".into()).spawn(move || {
            loop {
                let block = next_block();
                let is_last = !matches!(block, Ok(Some(_)));
                if sender.send(block).is_err() || is_last {
                    return;
                }
            }
        })?;
        OPEN_FILES.fetch_add(1, Ordering::Relaxed);
        let rest = Vec::new().into_iter();
        Ok(Self {
            cut: Some(cut),
            failure: None,
            decode: Arc::new(decode),
            decoding: VecDeque::new(),
            current: None,
            rest,
        })
    }

    #[inline]
    pub(crate) fn next(&mut self) -> Result<Option<T>, Error> {
        while self.rest.len() == 0 && self.move_to_next_block()? {}
        Ok(self.rest.next())
    }

    /// Where the last record that was returned is.
    pub(crate) fn last_record(&self) -> Option<(&dyn Block, usize)> {
        let block = self.current.as_deref()?;
        Some((block, (block.len() - self.rest.len()).checked_sub(1)?))
    }

    /// Uses another function for all records that have not been returned.
    pub(crate) fn decode_rest_with(&mut self, decode: impl Fn(&dyn Block, usize) -> T + Send + Sync + 'static) {
        self.decode = Arc::new(decode);
        std::mem::take(&mut self.decoding).into_iter().for_each(|(block, _)| self.begin_decoding(block));
        if let Some(block) = &self.current {
            self.rest = decode_from(&**block, block.len() - self.rest.len(), &*self.decode).into_iter();
        }
    }

    fn move_to_next_block(&mut self) -> Result<bool, Error> {
        let ahead_max = BLOCKS_AHEAD_MIN + 2 * DECODERS.current_num_threads() / OPEN_FILES.load(Ordering::Relaxed);
        while let Some(cut) = self.cut.as_ref().filter(|_| self.decoding.len() < ahead_max) {
            let awaited = self.decoding.is_empty().then(|| cut.recv().expect("the reading thread reports its end"));
            match awaited.or_else(|| cut.try_recv().ok()) {
                Some(Ok(Some(block))) => self.begin_decoding(block),
                Some(end) => (self.cut, self.failure) = (None, end.err()),
                None => break,
            }
        }
        let Some((block, decoded)) = self.decoding.pop_front() else {
            return self.failure.take().map_or(Ok(false), Err);
        };
        self.rest = decoded.recv().expect("decoding does not panic").into_iter();
        self.current = Some(block);
        Ok(true)
    }

    fn begin_decoding(&mut self, block: SharedBlock) {
        let (sender, decoded) = sync_channel(1);
        self.decoding.push_back((Arc::clone(&block), decoded));
        // The work is left undone if the file is closed, or its function replaced, before a thread is free.
        let decode = Arc::downgrade(&self.decode);
        DECODERS.spawn(move || drop(decode.upgrade().map(|decode| sender.send(decode_from(&*block, 0, &*decode)))));
    }
}

impl<T> Drop for ReadAhead<T> {
    fn drop(&mut self) {
        OPEN_FILES.fetch_sub(1, Ordering::Relaxed);
    }
}

fn decode_from<T>(block: &dyn Block, first: usize, decode: &Decode<T>) -> Vec<T> {
    (first..block.len()).map(|index| decode(block, index)).collect()
}
