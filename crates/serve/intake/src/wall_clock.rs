//! This machine's clock, which dates the audit log and evidence. Writes go by the cluster's agreed time instead.

use std::time::SystemTime;

use tidewater_model::Time;

/// The seconds since 1970.
pub fn unix_time() -> Time {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since_1970.as_secs().try_into().unwrap_or(Time::MAX)
}
