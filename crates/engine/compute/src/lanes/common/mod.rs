//! Counts of common neighbours.
