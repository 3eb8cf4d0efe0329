//! A cluster's two logs.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Host, Log};

/// One of a cluster's two logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LogName {
    /// The log of updates.
    Updates,
    /// The log of epochs, supersteps and checkpoints.
    Control,
}

impl LogName {
    /// Both logs.
    pub const BOTH: [Self; 2] = [Self::Updates, Self::Control];

    /// This log, as the host reaches it.
    pub fn of(self, host: &Host) -> &Arc<dyn Log> {
        match self {
            Self::Updates => &host.updates,
            Self::Control => &host.control,
        }
    }
}

/// A value for each log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerLog<T> {
    /// For the log of updates.
    pub updates: T,
    /// For the control log.
    pub control: T,
}

impl<T> PerLog<T> {
    /// The value that a function gives for each log.
    pub fn from_fn(value: impl Fn(LogName) -> T) -> Self {
        Self { updates: value(LogName::Updates), control: value(LogName::Control) }
    }
}

impl<T> Index<LogName> for PerLog<T> {
    type Output = T;

    fn index(&self, log: LogName) -> &T {
        match log {
            LogName::Updates => &self.updates,
            LogName::Control => &self.control,
        }
    }
}

impl<T> IndexMut<LogName> for PerLog<T> {
    fn index_mut(&mut self, log: LogName) -> &mut T {
        match log {
            LogName::Updates => &mut self.updates,
            LogName::Control => &mut self.control,
        }
    }
}
