//! Applying updates to the lanes of a worker.
