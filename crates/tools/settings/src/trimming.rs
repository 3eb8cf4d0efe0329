//! Whether the update log is trimmed, if the settings do not say.
//!
//! Trimming leaves acknowledged updates in the store alone. So by default it is done only where the store is known to
//! be at least as safe as the log.

use std::str::FromStr;
use std::time::Duration;

use tidewater_storage::StoreSpec;

use super::values::Period;
use super::{LogPlace, Settings};

/// Long enough to outlast most mishaps with the store, and at 200,000 updates a second under 20 GB of log.
pub const DEFAULT_TRIM_AFTER: Duration = Duration::from_secs(3600);

/// How long updates stay in the log once checkpoints hold them. `None` is for ever.
#[derive(Clone, Copy, Debug)]
pub struct TrimAfter(pub Option<Duration>);

impl FromStr for TrimAfter {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "never" => Ok(Self(None)),
            _ => text.parse().map(|Period(time)| Self(Some(time))).map_err(|why| format!("{why}, or never")),
        }
    }
}

impl Settings {
    /// What was given, or else the default for this log and store.
    pub fn trim_after(&self) -> Option<Duration> {
        let default = self.doubt_about_store().is_none().then_some(DEFAULT_TRIM_AFTER);
        self.engine.trim_after.as_ref().map_or(default, |given| given.0)
    }

    /// Tells the operator whether the log is trimmed, and why.
    pub fn announce_trimming(&self) {
        match (self.trim_after().map(humantime::format_duration), self.doubt_about_store()) {
            (Some(time), None) => {
                tracing::info!("updates leave the log {time} after checkpoints have come to hold them")
            }
            (Some(time), Some(doubt)) => tracing::warn!(
                "updates leave the log {time} after checkpoints have come to hold them, as `trim_after` asks, \
                 and are then only as safe as the store: {doubt}"
            ),
            (None, Some(doubt)) => tracing::warn!(
                "the log is not trimmed, and will grow without end: {doubt}. \
                 If the store does keep three synced copies, set `trim_after`"
            ),
            (None, None) => tracing::warn!("the log is not trimmed, and will grow without end: `trim_after` is never"),
        }
    }

    fn doubt_about_store(&self) -> Option<&'static str> {
        let is_in_folder = matches!(self.cluster.log_place(), Ok(LogPlace::Folder(_)));
        match self.cluster.store.as_deref()? {
            // That log is on one disk, and no store is on fewer.
            _ if is_in_folder || self.cluster.promises_one_disk() => None,
            store if store.spans_zones() => None,
            StoreSpec::Folder(_) => Some("the coordinators keep several copies, and a folder may be only one"),
            StoreSpec::S3 { .. } => {
                Some("the coordinators keep several copies, and it is not known how many this bucket keeps, or where")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_the_log_is_trimmed_only_into_a_store_that_is_as_safe() {
        let trims = |log: &str, store: &str, given: &str| {
            let text = format!("[cluster]\nlog = '{log}'\nstore = '{store}'\n[engine]\n{given}");
            Settings::parse(&text).unwrap().trim_after().is_some()
        };
        let own_server = "s3://bucket?endpoints=http://s3:8333";
        assert!(trims("/log", "/store", "") && trims("/log", own_server, ""));
        assert!(trims("replicated", "s3://bucket?endpoints=https://s3.eu-west-2.amazonaws.com", ""));
        assert!(!trims("replicated", "/store", "") && !trims("replicated", own_server, ""));
        assert!(trims("replicated", "/store", "trim_after = '2d'"));
        assert!(!trims("/log", "/store", "trim_after = 'never'"));
    }

    #[test]
    fn a_replicated_log_is_trimmed_into_any_store_only_if_it_stands_for_one_disk() {
        let trims = |host: &str, seats: u16, store: &str| {
            let coordinators = Vec::from_iter((0..seats).map(|seat| format!("{host}:{}", 7402 + seat)));
            let text = format!("[cluster]\nlog = 'replicated'\nstore = '{store}'\ncoordinators = {coordinators:?}");
            Settings::parse(&text).unwrap().trim_after().is_some()
        };
        assert!(trims("127.0.0.1", 3, "/store"));
        assert!(!trims("127.0.0.1", 5, "/store") && !trims("ash", 3, "/store") && !trims("ash", 5, "/store"));
        assert!(trims("ash", 5, "s3://bucket?endpoints=https://s3.eu-west-2.amazonaws.com"));
    }

    #[test]
    fn only_s3s_own_hosts_count_and_only_with_a_bucket_that_spans_zones() {
        let trims = |bucket: &str, host: &str| {
            let text = format!("[cluster]\nlog = 'replicated'\nstore = 's3://{bucket}?endpoints=https://{host}'");
            Settings::parse(&text).unwrap().trim_after().is_some()
        };
        for host in [
            "s3.amazonaws.com",
            "S3.eu-west-2.amazonaws.com:443/",
            "s3-us-gov-west-1.amazonaws.com",
            "s3-fips.dualstack.us-east-1.amazonaws.com",
            "tide.s3.cn-north-1.amazonaws.com.cn",
            "bucket.vpce-1a2b3c4d-5e6f.s3.us-east-1.vpce.amazonaws.com",
        ] {
            assert!(trims("tide", host) && !trims("tide--use1-az4--x-s3", host), "{host}");
        }
        for host in [
            "minio-1234.eu-west-2.elb.amazonaws.com",
            "s3.eu-west-2.elb.amazonaws.com",
            "s3-1234.elb.eu-west-2.amazonaws.com",
            "ec2-192-0-2-1.compute-1.amazonaws.com",
            "s3express-use1-az4.us-east-1.amazonaws.com",
            "s3-outposts.us-east-1.amazonaws.com",
            "s3.amazonaws.com.example.net",
            "s3.amazonaws.com,https://minio.example.net",
        ] {
            assert!(!trims("tide", host), "{host}");
        }
    }
}
