//! Bases, deltas and pins of the lanes.
