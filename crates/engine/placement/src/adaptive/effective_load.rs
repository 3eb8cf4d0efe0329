//! What is balanced: not quite load, but the time that a worker takes.
//!
//! Loads being equal, a worker that shares a large community with others mirrors nearly twice as many vertices as most,
//! and every superstep waits for it. So mirrors well beyond the usual count as load. Having fewer earns no credit,
//! since load itself must stay within its limit too.

use crate::LoadReport;

/// A mirror takes about as much of a worker's time as this much load.
const MIRROR_LOAD: f32 = 2.0;
/// The mirrors that cost nothing extra, over the mean.
const USUAL_MIRRORS: f32 = 1.2;
/// The most that mirrors add, over the mean load. The other workers must be able to take up the difference.
const MIRROR_SHARE_MAX: f32 = 0.15;

/// The mean load, and each worker's effective load over it. Up to `tolerance` of what mirrors add is ignored.
pub(super) fn shares(loads: &[LoadReport], tolerance: f32) -> (f32, Vec<f32>) {
    let mean = |figure| LoadReport::total(loads, figure) as f32 / loads.len() as f32;
    let (mean_load, mean_mirrors) = (mean(|report| report.load).max(1.0), mean(|report| report.mirrors));
    let share = |report: &LoadReport| {
        let mirror_share = MIRROR_LOAD * (report.mirrors as f32 - USUAL_MIRRORS * mean_mirrors) / mean_load;
        report.load as f32 / mean_load + (mirror_share.clamp(0.0, MIRROR_SHARE_MAX) - tolerance).max(0.0)
    };
    (mean_load, loads.iter().map(share).collect())
}
