//! The cores and bytes that a run took, from what each machine noted of itself every second.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

const KIB: f64 = 1_024.0;
const MIB: f64 = KIB * KIB;

/// One second of one machine: a line of CSV with at least these columns.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs)]
pub struct UsageSample {
    /// In Unix seconds.
    pub time: f64,
    pub machine: String,
    pub role: String,
    /// How many it has.
    pub cores: f64,
    /// The CPU time that it used in that second.
    pub busy_ms: f64,
    pub resident_mib: f64,
    pub stored_mib: f64,
    pub sent_kib: f64,
}

/// What the machines of one role took. Each figure is the sum of the machines' own means or peaks.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Cost {
    /// `all` for the total.
    pub role: String,
    pub machines: usize,
    pub cores: f64,
    pub busy_cores_mean: f64,
    pub busy_cores_peak: f64,
    pub resident_bytes_peak: u64,
    pub stored_bytes_peak: u64,
    pub sent_bytes_per_s: u64,
}

/// The total comes last. A machine's means are over the seconds that it noted, so being down makes it no cheaper.
pub(super) fn by_role(samples: &[UsageSample], run: Range<f64>) -> Vec<Cost> {
    let mut machines = BTreeMap::<(&str, &str), Vec<&UsageSample>>::new();
    for sample in samples.iter().filter(|sample| run.contains(&sample.time)) {
        machines.entry((&sample.role, &sample.machine)).or_default().push(sample);
    }
    let named = |role: &str| Cost { role: role.into(), ..Cost::default() };
    let mut roles = BTreeMap::new();
    let mut total = None;
    for ((role, _), samples) in &machines {
        roles.entry(role).or_insert_with(|| named(role)).add_machine(samples);
        total.get_or_insert_with(|| named("all")).add_machine(samples);
    }
    roles.into_values().chain(total).collect()
}

impl Cost {
    fn add_machine(&mut self, samples: &[&UsageSample]) {
        let values = |figure: fn(&UsageSample) -> f64| samples.iter().copied().map(figure);
        let mean = |figure| values(figure).sum::<f64>() / samples.len() as f64;
        let peak = |figure| values(figure).fold(0.0, f64::max);
        self.machines += 1;
        self.cores += peak(|it| it.cores);
        self.busy_cores_mean += mean(|it| it.busy_ms) / 1e3;
        self.busy_cores_peak += peak(|it| it.busy_ms) / 1e3;
        self.resident_bytes_peak += (peak(|it| it.resident_mib) * MIB) as u64;
        self.stored_bytes_peak += (peak(|it| it.stored_mib) * MIB) as u64;
        self.sent_bytes_per_s += (mean(|it| it.sent_kib) * KIB) as u64;
    }
}
