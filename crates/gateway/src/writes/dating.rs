//! What a gateway logs of the time with each write, by which the leader decides whether stream time may leap.

use tidewater_model::leap::stride;
use tidewater_model::{Batch, Change, Dating, Sender, Time, TimeBasis};

use crate::cluster::Cluster;
use crate::parse::Clock;

/// For a write whose times were held against `clock`. `None` without a window, where time ends no call.
pub fn dating(cluster: &Cluster, clock: Clock, is_import: bool) -> Option<Dating> {
    let basis = match clock {
        Clock { time_max: Time::MAX, .. } => return None,
        _ if cluster.connected().is_none_or(|reader| reader.is_present_unproven()) => TimeBasis::Unproven,
        Clock { is_in_doubt: true, .. } => TimeBasis::SurelyReached,
        _ => TimeBasis::Present,
    };
    Some(Dating { time_max: clock.time_max, basis, sender: if is_import { Sender::Importer } else { Sender::Writer } })
}

/// How many of a batch's calls may have to wait, by the newest superstep that this gateway has heard of.
pub fn count_early(cluster: &Cluster, batch: &Batch, dating: Option<Dating>) -> u64 {
    let Some((latest, dating)) = cluster.latest().zip(dating) else { return 0 };
    let (stream_time, Some(window)) = (latest.value.stream_time, latest.layout.epoch.settings.window) else { return 0 };
    if !dating.may_wait(stream_time.is_live) || stream_time.time == 0 {
        return 0;
    }
    let mut near_max = stream_time.time.saturating_add(stride(window));
    let mut early = 0;
    for update in &batch.updates {
        match update.change {
            Change::Insert(call) if call.src == call.dst => {}
            Change::Insert(call) if call.time > near_max => early += 1,
            Change::Insert(call) => near_max = near_max.max(call.time.saturating_add(stride(window))),
            _ => {}
        }
    }
    early
}
