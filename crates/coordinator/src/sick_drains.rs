//! Whether a sick worker may leave by being drained, which spares all the others a reload.
//!
//! It takes part in every superstep until it is empty, which takes longer than a reload. So only one that computes at
//! full speed is drained, and a drain that gets nowhere gives way to a new epoch.

use std::time::Duration;

use tidewater_protocol::sickness::Sickness;

use crate::limits::sick_drains::{DRAIN_MAX, STALL_MAX};

/// One replica's patience with the sick workers that are to leave it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SickDrains {
    /// Since when there have been some.
    since: Option<Duration>,
    is_patient: bool,
}

impl SickDrains {
    /// `declared_at` is when the replica last declared a superstep.
    pub(crate) fn note(&mut self, is_any_to_leave: bool, declared_at: Duration, now: Duration) {
        let since = is_any_to_leave.then(|| self.since.unwrap_or(now));
        let is_patient = since.is_some_and(|since| now < (since + DRAIN_MAX).min(since.max(declared_at) + STALL_MAX));
        *self = Self { since, is_patient };
    }

    pub(crate) fn allow(self, sickness: Sickness) -> bool {
        self.is_patient && !sickness.stops_supersteps() && !sickness.is_slowness()
    }
}
