//! What is balanced: not quite load, but the time that a worker takes.
//!
//! Loads being equal, a worker that shares a large town with others mirrors nearly twice as many vertices as most, and
//! every superstep waits for it. So mirrors well beyond the usual count as load. Having fewer earns no credit, since
//! load itself must stay within its limit too.

use crate::LoadReport;

/// A mirror takes about as much of a worker's time as this much load.
const MIRROR_LOAD: f32 = 2.0;
/// The mirrors that cost nothing extra, over the mean.
const USUAL_MIRRORS: f32 = 1.2;
/// The most that mirrors add, over the mean load. The other workers must be able to take up the difference.
const SURCHARGE_MAX: f32 = 0.15;

/// The mean load, and each worker's burden over it, with up to `leeway` of the surcharge forgiven.
pub(super) fn shares(loads: &[LoadReport], leeway: f32) -> (f32, Vec<f32>) {
    let mean = |figure| LoadReport::total(loads, figure) as f32 / loads.len() as f32;
    let (mean_load, mean_mirrors) = (mean(|standing| standing.load).max(1.0), mean(|standing| standing.mirrors));
    let share = |standing: &LoadReport| {
        let surcharge = MIRROR_LOAD * (standing.mirrors as f32 - USUAL_MIRRORS * mean_mirrors) / mean_load;
        standing.load as f32 / mean_load + (surcharge.clamp(0.0, SURCHARGE_MAX) - leeway).max(0.0)
    };
    (mean_load, loads.iter().map(share).collect())
}
