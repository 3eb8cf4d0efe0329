//! How much each token may add to the audit log, so that none can fill its disk and have the others refused.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::limits::{AUDIT_BURST_BYTES, AUDIT_BYTES_PER_SECOND};

/// A leaky bucket for each token's name: the bytes in it, and when it was last drained.
#[derive(Default)]
pub struct Allowances(HashMap<Arc<str>, (u64, Instant)>);

impl Allowances {
    /// Takes `bytes` from an allowance, if it has that many.
    pub fn take(&mut self, name: &Arc<str>, bytes: u64, now: Instant) -> bool {
        let (used, drained_at) = self.0.entry(name.clone()).or_insert((0, now));
        let seconds = now.duration_since(*drained_at).as_secs();
        *used = used.saturating_sub(seconds * AUDIT_BYTES_PER_SECOND);
        *drained_at += Duration::from_secs(seconds);
        let fits = *used + bytes <= AUDIT_BURST_BYTES;
        if fits {
            *used += bytes;
        }
        fits
    }

    /// Returns bytes that were not written after all, so that retries against a full disk cost nothing.
    pub fn give_back(&mut self, name: &str, bytes: u64) {
        if let Some((used, _)) = self.0.get_mut(name) {
            *used = used.saturating_sub(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_fills_the_log_slows_only_itself() {
        let (mut allowances, start) = (Allowances::default(), Instant::now());
        let (greedy, other) = ("greedy".into(), "other".into());
        assert!(allowances.take(&greedy, AUDIT_BURST_BYTES, start));
        let attempts = (0..11_000).map(|milliseconds| start + Duration::from_millis(milliseconds));
        let granted = attempts.filter(|&now| allowances.take(&greedy, 1024, now)).count() as u64;
        assert_eq!(granted * 1024, 10 * AUDIT_BYTES_PER_SECOND);
        assert!(allowances.take(&other, AUDIT_BURST_BYTES, start));
    }
}
