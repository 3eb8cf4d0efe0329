//! The bytes that one query holds in its gateway.
//!
//! Any number of small queries may run at once. One that outgrows [`SMALL_BYTES_MAX`] first waits for its turn among the
//! large ones. So a query is refused only for its own size, and never for what others hold.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use crate::error::{QueryError, Result};

const SMALL_BYTES_MAX: usize = 4 << 20;
/// Enough for the most rows that an answer may have, with the most columns.
pub(crate) const LARGE_BYTES_MAX: usize = 256 << 20;

/// One query's memory. Clones share it.
#[derive(Clone)]
pub struct Memory {
    bytes: Arc<AtomicUsize>,
    turn: Shared<BoxFuture<'static, Arc<dyn Any + Send + Sync>>>,
}

/// Some of that memory, until this is dropped.
pub struct Charge {
    memory: Memory,
    bytes: usize,
}

impl Memory {
    /// `turn` is awaited only if the query becomes large. What it gives is held until the last clone is dropped.
    pub fn new<Permit: Any + Send + Sync>(turn: impl Future<Output = Permit> + Send + 'static) -> Self {
        Self { bytes: Arc::default(), turn: turn.map(|permit| Arc::new(permit) as _).boxed().shared() }
    }

    /// A charge of no bytes yet.
    pub fn charge(&self) -> Charge {
        Charge { memory: self.clone(), bytes: 0 }
    }

    pub(crate) async fn become_large(&self) {
        self.turn.clone().await;
    }

    /// What the pages that are on their way from the workers may take besides.
    pub(crate) fn page_bytes_max(&self) -> usize {
        (if self.turn.peek().is_some() { LARGE_BYTES_MAX } else { SMALL_BYTES_MAX }) / 2
    }
}

impl Charge {
    /// Waits until the query may hold so many bytes under this charge.
    pub async fn set(&mut self, bytes: usize) -> Result<()> {
        self.memory.bytes.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Ordering::Relaxed);
        let total = self.memory.bytes.fetch_add(bytes, Ordering::Relaxed) + bytes;
        if total > LARGE_BYTES_MAX {
            return Err(QueryError::Memory { mebibytes_max: LARGE_BYTES_MAX >> 20 });
        }
        if total > SMALL_BYTES_MAX {
            self.memory.become_large().await;
        }
        Ok(())
    }

    /// Leaves its bytes charged for the rest of the query.
    pub(crate) fn keep(mut self) {
        self.bytes = 0;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.memory.bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
