//! Percentiles in which a miss counts as slower than any answer.

use std::iter::Sum;
use std::time::Duration;

use hdrhistogram::{Histogram, RecordError};
use serde::{Deserialize, Serialize};

/// A summary of some latencies. A percentile is absent if it falls among the misses, or if nothing was measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Latency {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    /// Misses included.
    pub count: u64,
    pub misses: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Buckets", try_from = "Buckets")]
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

    pub fn answered(&self) -> u64 {
        self.microseconds.len()
    }

    pub fn count(&self) -> u64 {
        self.answered() + self.misses
    }

    /// It is absent if it falls among the misses, or if nothing was measured.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let among_answered = quantile * self.count() as f64 / self.answered() as f64;
        (among_answered <= 1.0).then(|| self.microseconds.value_at_quantile(among_answered) as f64 / 1e3)
    }

    pub fn summary(&self) -> Latency {
        let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0].map(|quantile| self.quantile_ms(quantile));
        Latency { p50_ms, p99_ms, max_ms, count: self.count(), misses: self.misses }
    }
}

impl<'a> Sum<&'a Self> for Latencies {
    fn sum<Parts: Iterator<Item = &'a Self>>(parts: Parts) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            microseconds: total.microseconds + &part.microseconds,
            misses: total.misses + part.misses,
        })
    }
}

/// Latencies as a report has them.
#[derive(Serialize, Deserialize)]
struct Buckets {
    /// Each bucket's highest latency, and its count.
    microseconds: Vec<(u64, u64)>,
    misses: u64,
}

impl From<Latencies> for Buckets {
    fn from(Latencies { microseconds, misses }: Latencies) -> Self {
        let buckets = microseconds.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        Self { microseconds: buckets.collect(), misses }
    }
}

impl TryFrom<Buckets> for Latencies {
    type Error = RecordError;

    fn try_from(Buckets { microseconds, misses }: Buckets) -> Result<Self, RecordError> {
        let mut latencies = Self { misses, ..Self::default() };
        microseconds.into_iter().try_for_each(|(value, count)| latencies.microseconds.record_n(value, count))?;
        Ok(latencies)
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
