//! Percentiles in which a miss counts as slower than any answer.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

/// A summary of some latencies. A percentile is absent if it falls among the misses, or if nothing was measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Latency {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    /// Misses included.
    pub count: u64,
    pub misses: u64,
}

pub(crate) struct Latencies {
    microseconds: Histogram<u64>,
    misses: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self { microseconds: Histogram::new(3).expect("three digits are allowed"), misses: 0 }
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration, count: u64) {
        self.microseconds.record_n(latency.as_micros() as u64, count).expect("the histogram grows as needed");
    }

    pub fn miss(&mut self, count: u64) {
        self.misses += count;
    }

    pub fn summary(&self) -> Latency {
        let answered = self.microseconds.len();
        let count = answered + self.misses;
        let at = |quantile: f64| {
            let among_answered = quantile * count as f64 / answered as f64;
            (among_answered <= 1.0).then(|| self.microseconds.value_at_quantile(among_answered) as f64 / 1e3)
        };
        Latency { p50_ms: at(0.5), p99_ms: at(0.99), max_ms: at(1.0), count, misses: self.misses }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_push_percentiles_up_and_then_out() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.summary().p50_ms, None);
        latencies.record(Duration::from_millis(1), 990);
        latencies.record(Duration::from_millis(2), 8);
        assert_eq!((latencies.summary().p99_ms, latencies.summary().max_ms), (Some(1.0), Some(2.0)));
        latencies.miss(5);
        assert_eq!((latencies.summary().p99_ms, latencies.summary().max_ms), (Some(2.0), None));
        latencies.miss(20);
        assert_eq!((latencies.summary().p50_ms, latencies.summary().p99_ms), (Some(1.0), None));
    }
}
